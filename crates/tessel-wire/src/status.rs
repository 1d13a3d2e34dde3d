//! What a node reports about itself.

use serde::{Deserialize, Serialize};

use crate::activity::{Activity, Histogram};
use crate::reclaim::Progress;
use crate::replica::{Conditions, Delays};
use crate::{Format, HostId, NodeId, Term};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub node: NodeId,
    pub release: Release,
    /// The epoch of the map on the node's disk.
    pub saved_epoch: u64,
    pub gateway: GatewayStatus,
    pub copies: Vec<CopyStatus>,
    pub activity: Activity,
    /// Only from the directory's leader.
    pub reclaiming: Option<Progress>,
    /// The core leaves this at zero, for whoever runs it to fill in.
    pub process: ProcessStatus,
    /// How long each write and flush of the log has taken. The core leaves this empty too.
    pub flushes: Histogram,
    /// This is no part of the message. A probe fills it in from a request of its own.
    #[serde(skip)]
    pub headroom: Vec<crate::capacity::Headroom>,
    /// The same goes for this.
    #[serde(skip)]
    pub load: Option<crate::placement::NodeLoad>,
    /// And for this.
    #[serde(skip)]
    pub slowness: Slowness,
    /// And for the followers that lag, of the hosts that the node leads.
    #[serde(skip)]
    pub laggards: Vec<(HostId, NodeId)>,
}

/// How slow a node's machine has recently been, and what has come of that. Since format 0.5.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Slowness {
    pub delays: Delays,
    pub conditions: Conditions,
    /// The hosts that the node leads because their homes have been slow.
    pub withheld: Vec<HostId>,
    /// The hosts that it leads only because no quicker replica may take over.
    pub kept: Vec<HostId>,
}

/// What a node runs. The default is this build.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Release {
    /// Such as `0.2.1`.
    pub version: String,
    /// The newest format that it knows.
    pub newest: Format,
}

impl Default for Release {
    fn default() -> Self {
        Self { version: env!("CARGO_PKG_VERSION").into(), newest: Format::NEWEST }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProcessStatus {
    /// User and system time of all its threads, since it started.
    pub cpu_us: u64,
    pub rss_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GatewayStatus {
    pub workers: u64,
    pub parked: u64,
    pub watches: u64,
    /// Reads and commits that wait here to be started.
    pub queued: u64,
    /// Reads and commits that have been started, and wait for a host's answer.
    pub in_flight: u64,
    /// Commits that are undecided, or not yet released.
    pub rounds: u64,
    /// Since the node started.
    pub commits: u64,
    pub conflicts: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CopyStatus {
    pub host: HostId,
    pub replica: ReplicaStatus,
    /// An array counts as one.
    pub variables: u64,
    /// Not among `variables`.
    pub dormant: u64,
    pub undecided: u64,
    /// Outcomes and fences remembered.
    pub outcomes: u64,
    /// Only on the leader.
    pub leader: Option<LeaderStatus>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub role: Role,
    pub term: Term,
    pub leader: Option<NodeId>,
    pub last_index: u64,
    pub applied_index: u64,
    /// By the last configuration in its log.
    pub voters: Vec<NodeId>,
    /// Only release 0.4 fills in this and the next.
    pub unheard_seeds: Vec<String>,
    pub hindrance: Option<Hindrance>,
    /// The host's replicas, perhaps this one too, whose states a consistency check found to differ.
    pub divergent: Vec<NodeId>,
    /// How many checks have found this replica with the majority, since it started.
    pub checks_passed: u64,
    /// Whether it has had entries to apply for several seconds, and has applied none, or its disk is stuck.
    pub stalled: bool,
    /// Whether it is a follower that may lack what its leader committed two seconds ago.
    pub lagging: bool,
}

/// Why a host that release 0.4 has on one machine has not started on an order to move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hindrance {
    /// Its node was not started with the address of any other member.
    NoSeeds,
    /// These nodes have yet to save the order.
    Witnesses(Vec<NodeId>),
    /// These nodes of its machine were not started with the address of a member on another. Since format 0.4.
    NeighboursLackSeeds(Vec<NodeId>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It has restarted, and may take no part until these replicas have answered it. Its own node is
    /// among them while it needs the word that an earlier process of that node has stopped, and
    /// [`Role::OPERATOR`] is while it needs someone to accept a loss.
    Waiting(Vec<NodeId>),
    CatchingUp,
    #[default]
    Follower,
    Leader,
    /// It has no data, and nor has any replica that it asked. Only a restored disk ends this.
    Blank,
}

impl Role {
    /// Stands for the operator among the nodes that a replica waits for. No node has this number. An
    /// override that names it accepts the loss of what no running replica has.
    pub const OPERATOR: NodeId = NodeId(0);
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LeaderStatus {
    pub watches: u64,
    /// The requests in wait queues.
    pub waiting: u64,
    /// Requests received and replies sent, in this term. Like pings and heartbeats, probes do not count.
    pub messages: u64,
}
