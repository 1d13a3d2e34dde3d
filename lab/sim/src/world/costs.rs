//! The time that work takes, so that a run can be overloaded.
//!
//! A node has one core, and does not run again until the cost of its last turn has elapsed. All
//! nodes share one network, which carries one packet at a time from an unbounded queue. As over
//! TCP, one turn's messages to one peer share a packet, so a busy node pays less per message.
//! A **weak** node also has a slow link of its own, through which all its packets pass, both ways.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_wire::NodeId;

/// What work costs. By default it is free.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Costs {
    /// The CPU time that a node spends on each input.
    pub input: Duration,
    /// The CPU time that a node spends on sending a packet.
    pub send: Duration,
    /// How long each packet occupies the network.
    pub packet: Duration,
}

/// Until when each core, and the network, is occupied.
#[derive(Default)]
pub struct Occupancy {
    cores: FxHashMap<NodeId, Time>,
    network: Time,
    /// How long a packet occupies each weak node's link, and until when that link is occupied.
    pub weak_links: FxHashMap<NodeId, (Duration, Time)>,
    /// When each packet of the current turn leaves the network's queue, by receiver.
    packets: FxHashMap<NodeId, Time>,
}

impl Occupancy {
    /// The earliest time at which `node` can begin a turn.
    pub fn core_free_at(&self, node: NodeId) -> Time {
        self.cores.get(&node).copied().unwrap_or_default()
    }

    pub fn begin_turn(&mut self, node: NodeId, inputs: usize, costs: Costs, now: Time) {
        self.cores.insert(node, now + costs.input * inputs as u32);
        self.packets.clear();
    }

    /// Charges for a message of the current turn, and returns when it leaves the network's queue.
    pub fn send(&mut self, from: NodeId, to: NodeId, costs: Costs, now: Time) -> Time {
        *self.packets.entry(to).or_insert_with(|| {
            let core = self.cores.get_mut(&from).expect("a node sends only during its turn");
            *core = *core + costs.send;
            let mut leaves = *core;
            if !costs.packet.is_zero() {
                self.network = self.network.max(leaves) + costs.packet;
                leaves = self.network;
            }
            for node in [from, to] {
                if let Some((cost, until)) = self.weak_links.get_mut(&node) {
                    *until = now.max(*until) + *cost;
                    leaves = leaves.max(*until);
                }
            }
            leaves
        })
    }
}
