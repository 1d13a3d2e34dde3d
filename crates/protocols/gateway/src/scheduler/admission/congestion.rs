//! Congestion control: how much the gateway may have in flight, in all and at each node.
//!
//! - The **budget** is a congestion [window](Window), counted in requests to hosts.
//! - Each node has its own window too, so an overloaded node is sent less while the others are not
//!   slowed.
//! - If a host's wait queues are long, each new call that conflicts makes them longer. So while
//!   many of this gateway's reruns wait at a node, only a few new requests at a time are sent there.

use std::ops::RangeInclusive;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_wire::NodeId;

use super::window::{Policy, Window};
use crate::transport::Transport;
use crate::{rules, timing};

pub const BUDGET: Policy = Policy { target: timing::TARGET_DELAY, least: 4.0, initial: 32.0 };
/// The gateways of a small cluster have at least this budget in total. That many requests are too
/// few to cause a long queue, so sending fewer would not help a machine that is slow for some other
/// reason.
const MIN_FOR_A_CLUSTER: f64 = 128.0;
const NODE_WINDOW: Policy = Policy { target: timing::TARGET_NODE_DELAY, least: 8.0, initial: 32.0 };
/// All the gateways' smallest windows at one node come to about this. Were it more, a large cluster could not
/// relieve a node that has a hot key. Each gateway's share is kept within `LEAST_SHARE`.
const LEAST_AT_A_NODE: f64 = 48.0;
const LEAST_SHARE: RangeInclusive<f64> = 2.0..=NODE_WINDOW.least;
/// A node is **crowded** once this many reruns from the whole cluster wait there. A gateway sees
/// only its own reruns, so it divides this number by the number of gateways, and keeps the result
/// within `CROWDED_SHARE`. For its own node, a gateway uses the top of that range.
const CROWDED_RERUNS: usize = 1152;
const CROWDED_SHARE: RangeInclusive<usize> = 24..=128;
/// What a gateway may have in flight at a crowded node. Calls that need no hot key still get
/// through.
const CROWDED_WINDOW: usize = 4;
/// What the gateway has outstanding at one node.
#[derive(Clone, Debug)]
pub struct Destination {
    pub window: Window,
    /// The reruns that have asked the node for locks, and how many of them make it crowded.
    pub reruns: usize,
    max_reruns: usize,
}

impl Destination {
    fn is_crowded(&self) -> bool {
        self.reruns > self.max_reruns
    }

    pub fn has_room(&self) -> bool {
        timing::fo('w') || self.window.has_room(0) && !(self.is_crowded() && self.window.in_flight() >= CROWDED_WINDOW)
    }
}

/// See the [module](self).
#[derive(Clone, Debug)]
pub struct Congestion {
    pub budget: Window,
    /// The work in flight that no worker requested, such as recovery.
    pub background: usize,
    nodes: FxHashMap<NodeId, Destination>,
}

impl Default for Congestion {
    fn default() -> Self {
        Self { budget: Window::new(BUDGET), background: 0, nodes: FxHashMap::default() }
    }
}

impl Congestion {
    pub fn has_budget(&self) -> bool {
        timing::fo('b') || self.budget.has_room(self.background)
    }

    pub fn node(&mut self, node: NodeId) -> &mut Destination {
        let max_reruns = *CROWDED_SHARE.end();
        let new = || Destination { window: Window::new(NODE_WINDOW), reruns: 0, max_reruns };
        self.nodes.entry(node).or_insert_with(new)
    }

    /// Notes that a request is waiting for a node's window, and returns whether that has room now.
    pub fn is_open_for_waiter(&mut self, node: NodeId) -> bool {
        let node = self.node(node);
        if !node.is_crowded() {
            node.window.note_full();
        }
        node.has_room()
    }

    /// Records the queueing delay of a round trip to `node`.
    ///
    /// Some queueing raises throughput, because each message and flush then carries more. But a
    /// call that waits for a lock pays the delay again for each call ahead of it. So the delay is
    /// given more weight if `is_contended`, which says that calls have recently waited long for
    /// locks at either node.
    pub fn observe(&mut self, node: NodeId, delay: Duration, is_contended: bool, now: Time) {
        let weight = timing::TARGET_DELAY.div_duration_f64(timing::CONTENDED_TARGET_DELAY);
        self.budget.observe(if is_contended { delay.mul_f64(weight) } else { delay }, now);
        self.node(node).window.observe(delay, now);
    }

    /// Fits the limits to the size of the cluster, and to the number of sessions that are active.
    pub fn scale(&mut self, sessions: usize, transport: &Transport) {
        let gateways = transport.map.members.len().max(1);
        self.budget.set_sessions(sessions);
        self.budget.set_least((MIN_FOR_A_CLUSTER / gateways as f64).max(BUDGET.least));
        let share = (CROWDED_RERUNS / gateways).clamp(*CROWDED_SHARE.start(), *CROWDED_SHARE.end());
        let others = self.nodes.iter_mut().filter(|&(&node, _)| node != transport.node);
        others.for_each(|(_, other)| other.max_reruns = share);
        if rules::GatewaysShareTheLeastWindow.kept() {
            let least =
                (LEAST_AT_A_NODE / gateways as f64).clamp(*LEAST_SHARE.start(), *LEAST_SHARE.end());
            self.nodes.values_mut().for_each(|node| node.window.set_least(least));
        }
    }
}
