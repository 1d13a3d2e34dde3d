//! The messages between the replicas of one host.
//!
//! Raft's messages travel as these types, so its protobuf parser never sees the network.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::log::{Configuration, Entry, Point};
use crate::{Estimate, NodeId, Replication, Runs, Term};

/// One run of a replica, from a start to a crash. Drawn at random, since the disk may be an old one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation(#[serde(with = "crate::codec::fixed")] pub u64);

/// A host's replicas, as far as one of them knows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "EncodedReplicas", into = "EncodedReplicas")]
pub struct KnownReplicas {
    /// The newest configuration known to be committed.
    pub since: Point,
    /// The nodes that this configuration or any later one names.
    pub nodes: BTreeSet<NodeId>,
    /// Whether one of those configurations is a pair, whose third member is logged out, or three of
    /// five. Since format 0.3.
    pub has_pair: bool,
    /// Whether each of those configurations has at least five voters. Since format 0.3.
    pub has_five: bool,
    /// How far the log of the replica that knows this can be trusted. Since format 0.4.
    pub footing: Footing,
    /// Whether the replica that knows this has a stop mark that its log has not passed. Since format 0.5.
    pub is_marked: bool,
}

/// What a replica knows about the age of its own log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Footing {
    /// It has restarted on what it takes for its own folder, or the format does not let it say.
    #[default]
    Unchecked,
    /// Its folder was empty, damaged or a copy, and it has yet to catch up.
    Rebuilding,
    /// It has caught up since it started.
    Current,
}

impl KnownReplicas {
    /// Adds what another knows.
    pub fn merge(&mut self, other: Self) {
        if other.since > self.since {
            *self = other;
        } else if other.since == self.since {
            self.nodes.extend(other.nodes);
            self.has_pair |= other.has_pair;
            self.has_five &= other.has_five;
        }
    }
}

impl From<&Configuration> for KnownReplicas {
    fn from(committed: &Configuration) -> Self {
        Self {
            since: committed.at,
            nodes: committed.nodes().collect(),
            has_pair: false,
            has_five: committed.voters.len() >= Replication::Five.count(),
            footing: Footing::Unchecked,
            is_marked: false,
        }
    }
}

/// [`KnownReplicas`] in the layout of format 0.2. Each flag is a number that no node has. None is
/// set in a cluster whose format is older than the flag.
#[derive(Serialize, Deserialize)]
struct EncodedReplicas {
    since: Point,
    nodes: BTreeSet<NodeId>,
}

const HAS_PAIR: NodeId = NodeId(u32::MAX);
const HAS_FIVE: NodeId = NodeId(0);
const IS_REBUILDING: NodeId = NodeId(u32::MAX - 1);
const IS_CURRENT: NodeId = NodeId(u32::MAX - 2);
/// Release 0.5 sets this until it has heard that the upgrade to it is finalised. It means nothing now.
const LACKS_SEEDS: NodeId = NodeId(u32::MAX - 3);
const IS_MARKED: NodeId = NodeId(u32::MAX - 4);

impl From<KnownReplicas> for EncodedReplicas {
    fn from(
        KnownReplicas { since, mut nodes, has_pair, has_five, footing, is_marked }: KnownReplicas,
    ) -> Self {
        nodes.extend(has_pair.then_some(HAS_PAIR).into_iter().chain(has_five.then_some(HAS_FIVE)));
        nodes.extend((footing == Footing::Rebuilding).then_some(IS_REBUILDING));
        nodes.extend((footing == Footing::Current).then_some(IS_CURRENT));
        nodes.extend(is_marked.then_some(IS_MARKED));
        Self { since, nodes }
    }
}

impl From<EncodedReplicas> for KnownReplicas {
    fn from(EncodedReplicas { since, mut nodes }: EncodedReplicas) -> Self {
        let footing = match (nodes.remove(&IS_REBUILDING), nodes.remove(&IS_CURRENT)) {
            (true, _) => Footing::Rebuilding,
            (false, true) => Footing::Current,
            (false, false) => Footing::Unchecked,
        };
        let (has_pair, has_five) = (nodes.remove(&HAS_PAIR), nodes.remove(&HAS_FIVE));
        nodes.remove(&LACKS_SEEDS);
        let is_marked = nodes.remove(&IS_MARKED);
        Self { since, nodes, has_pair, has_five, footing, is_marked }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Asks for the other's term and the end of its log. `runs` has the sender's, and those of
    /// the cluster's other nodes as far as it knows. Their nodes fill it in and check it.
    Ask { incarnation: Incarnation, question: u64, runs: Runs },
    /// `end` counts unflushed entries too. `saved_epoch` is of the map on the sender's disk.
    /// `runs` is as in `Ask`.
    Answer {
        incarnation: Incarnation,
        question: u64,
        term: Term,
        end: Point,
        /// It is boxed, since every message between nodes takes the room of the largest.
        known_replicas: Box<KnownReplicas>,
        saved_epoch: u64,
        runs: Runs,
    },
    /// Valid only between the two incarnations that `link` was made from.
    Linked {
        #[serde(with = "crate::codec::fixed")]
        link: u64,
        term: Term,
        body: Body,
    },
    /// The sender's estimate, ahead of its `Answer`, since the asker may have lost its own. Since format 0.4.
    Estimate(Estimate),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    Append {
        after: Point,
        entries: Vec<Entry>,
        commit: u64,
    },
    /// The sender's log is the leader's up to here, and flushed.
    Appended {
        index: u64,
    },
    /// The sender does not have the entry at `index`. The logs may agree at `hint`.
    Mismatch {
        index: u64,
        hint: Point,
    },
    Heartbeat {
        /// How much of the receiver's log is committed.
        commit: u64,
        /// How much of the sender's is.
        leaders_commit: u64,
    },
    /// Answers a heartbeat.
    Alive,
    /// Asks for a vote, for a replica whose log ends at `end`.
    RequestVote {
        kind: ElectionKind,
        end: Point,
    },
    /// `binding` is false in answer to a [`ElectionKind::PreVote`].
    Vote {
        binding: bool,
        granted: bool,
    },
    /// The leader tells its successor to call an election now.
    TakeOver,
    /// The leader has stepped down, because it hears no follower or its disk is stuck.
    Resign,
    /// A read index request, which asks whether the leader's term is still the newest.
    Check {
        round: u64,
    },
    /// The leader's term is still the newest.
    Checked {
        round: u64,
    },
    Chunk(Chunk),
    /// The sender has this many chunks in a row. The last counts once the snapshot is installed.
    Received {
        stream: u64,
        chunks: u64,
    },
    /// The sender is about to stop, and will not take the lead.
    Retiring,
    Consistency(crate::consistency::Message),
    /// The leader's log ends here, and the receiver has acknowledged none of the rest for a while.
    Behind {
        end: u64,
    },
    /// How slow the sender's machine has lately been. If the sender gave the lead away for being slow,
    /// it asks not to get the lead back until it has been quick for `probation_ticks`.
    Slowness {
        delays: Delays,
        probation_ticks: u32,
    },
    /// What the leader's clock for delays shows. Since format 0.3.
    Time {
        delays_us: u64,
    },
    /// Goes just ahead of a vote for the receiver. Since format 0.3.
    Estimate(Estimate),
    /// Since format 0.4.
    Preload(crate::preload::Message),
    /// Goes just behind `Slowness`. Since format 0.5.
    Conditions(Conditions),
    /// The leader is there, and will speak this often. It has no answer. Since format 0.5.
    Tempo(Tempo),
    /// A follower asks its leader to end a rest. Since format 0.5.
    Rouse,
}

/// How often a leader speaks to its followers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tempo {
    /// The tempo of a host that is neither busy nor idle.
    #[default]
    Usual,
    /// That of a busy host.
    Quick,
    /// That of an idle host.
    Resting,
}

/// How near a node has recently been to the others, and how much more work it could take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conditions {
    /// The mean round trip to a quorum of the host's replicas. Release 0.5 gives that to its nearest neighbour.
    pub round_trip_us: u32,
    /// The share of the time in which its event loop had work. It is 100 if the node is short of memory or disk.
    pub busy_percent: u8,
}

/// How long a machine has recently made a node's work wait, on average.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delays {
    /// The wait of an event loop that had work to do and was not running.
    pub stall_us: u32,
    /// The wait for one flush of the log.
    pub flush_us: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ElectionKind {
    /// Raft's pre-vote, which changes no one's term.
    PreVote,
    Election,
    /// An election that the leader itself asked for.
    LeaderTransfer,
}

/// Part of a snapshot, for a replica that the leader's log no longer reaches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chunk {
    /// Rises with each snapshot that the leader sends in its term.
    pub stream: u64,
    /// The last entry that the snapshot includes.
    pub point: Point,
    /// From 0.
    pub number: u64,
    pub last: bool,
    /// An encoded `Vec<Mutation>`.
    pub data: Bytes,
}
