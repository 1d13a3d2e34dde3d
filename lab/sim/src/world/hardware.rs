//! The machines, disks and links of a simulated cluster.

use std::time::Duration;

use tessel_base::{Pace, Time};
use tessel_reclaim::Retention;
use tessel_wire::{Format, NodeId, Replication};

use super::costs::Costs;
use crate::dice::us;

/// The machines of one run.
#[derive(Clone, Debug)]
pub struct Hardware {
    /// With fewer than three nodes, each host has one replica.
    pub nodes: usize,
    /// Nodes treat late and silent peers as they would in a cluster of at least this many.
    pub as_if_among: usize,
    /// When the nodes lend their replicas.
    pub lending: Lending,
    /// How many more hosts than nodes the cluster is founded with.
    pub spare_hosts: usize,
    /// The format that the cluster is founded in.
    pub format: Format,
    /// The number of replicas that it is founded with.
    pub replication: Replication,
    /// Worker `i` first connects to node `i + 1`, wrapping round.
    pub workers: usize,
    /// The longest that a message takes between healthy nodes.
    pub latency: Duration,
    /// Whether messages overtake each other even between healthy nodes. Over TCP that takes a
    /// broken link, but reordering may cost the protocols only time.
    pub reorders: bool,
    /// The speed of each link between nodes, each way. Without one, size costs a message no time.
    pub mbit_per_second: Option<u64>,
    /// The longest that a healthy disk takes to flush.
    pub flush: Duration,
    /// How many records a host logs before its disk asks for a snapshot.
    pub log_limit: usize,
    /// Whether messages and snapshots pass through their encoding.
    pub encodes: bool,
    /// How often each host collects garbage. A run of seconds needs a far shorter period than the
    /// default.
    pub pace: Pace,
    /// How long nodes and the network take over their work.
    pub costs: Costs,
    /// For how many periods a dead worker's outcomes are kept. With few, they are dropped during
    /// the faults.
    pub retention: Retention,
    /// How many hosts a worker may need before it takes sponsors, if fewer than as shipped.
    pub direct_enrolments: Option<usize>,
    /// After how many refusals a call takes firm registrations, if sooner than as shipped.
    pub firm_after: Option<u32>,
    /// Whether workers guess their first reads, however often they are wrong.
    pub guesses_recklessly: bool,
    /// Whether the map has other names for the machines than their own, as with `--machine`.
    pub renames_machines: bool,
    /// A letter for each of the first nodes, joiners included. Nodes with the same letter share a
    /// machine, and each later node has its own.
    pub layout: &'static str,
}

impl Hardware {
    /// Fast, ordinary machines, for stories.
    pub fn plain(nodes: usize, workers: usize) -> Self {
        Self {
            nodes,
            as_if_among: 0,
            lending: Lending::Never,
            spare_hosts: 0,
            format: Format::NEWEST,
            replication: Replication::Three,
            workers,
            latency: us(400),
            reorders: false,
            mbit_per_second: None,
            flush: us(400),
            log_limit: 1000,
            encodes: true,
            pace: Pace::default(),
            costs: Costs::default(),
            retention: Retention::default(),
            direct_enrolments: None,
            firm_after: None,
            guesses_recklessly: false,
            renames_machines: false,
            layout: "",
        }
    }
}

/// When nodes lend their replicas to other threads, as an overloaded node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lending {
    /// Each node does all its work in its polls.
    Never,
    /// Each node lends after every poll.
    Always,
    /// Each node does for 10 ms, and then does not for as long.
    Fitfully,
}

impl Lending {
    pub(super) fn is_on(self, node: NodeId, now: Time) -> bool {
        let is_due = (now.0 / 10_000 + u64::from(node.0)).is_multiple_of(2);
        self == Self::Always || self == Self::Fitfully && is_due
    }
}
