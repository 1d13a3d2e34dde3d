//! The earlier processes of a node that may still be running.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{HostId, NodeId, Run, Term};

/// What an operator calls a [`Predecessor`], in saying that it has stopped. It is drawn at random,
/// so that a word on one process can never be taken for a word on another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PredecessorId(pub u32);

impl fmt::Display for PredecessorId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:08x}", self.0)
    }
}

impl FromStr for PredecessorId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u32::from_str_radix(text, 16).map(Self)
    }
}

/// A process that ran as a node before that node's present folder did, and is not known to have
/// ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    pub id: PredecessorId,
    /// The address that it advertised.
    pub address: String,
    /// Its machine's name, if the folder was copied or moved from that machine.
    pub machine: Option<String>,
    /// Its process id there, if it was running then and may still be.
    pub pid: Option<u32>,
    /// What its wall clock read as it started, if the folder or a peer knows.
    pub started_us: Option<u64>,
}

/// What a node keeps on its disk about its predecessors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessors {
    /// The oldest comes first.
    pub processes: Vec<Predecessor>,
    /// The hosts in which none of them can count again. Either every other replica has answered a
    /// later process, or some replica has and an operator has said that they have stopped.
    pub fenced: BTreeSet<HostId>,
    /// A run on an earlier folder that stopped cleanly. Only release 0.3 uses it.
    pub ended: Option<Run>,
    /// The generation of the folder's claim, for as long as that is tentative.
    pub tentative: Option<u64>,
    /// The runs of this node's partners in pairs. Only release 0.3 uses them.
    pub trails: BTreeMap<NodeId, Trail>,
}

/// The term that each replica of a node was marked with at a clean stop. Since format 0.5.
pub type StopMarks = BTreeMap<HostId, Term>;

/// A number that no host has. It is kept among the fenced hosts, where release 0.3 ignores it.
const REBUILDING: HostId = HostId(u32::MAX);
/// No host's number has this bit. There, it marks each host in which a rebuilding folder has caught up. Since format 0.5.
const CAUGHT_UP: u32 = 1 << 31;

impl Predecessors {
    /// Whether the folder was empty, damaged or a copy, and has yet to catch up in all its hosts.
    pub fn is_rebuilding(&self) -> bool {
        self.fenced.contains(&REBUILDING)
    }

    /// Whether it has yet to catch up in `host`.
    pub fn is_rebuilding_in(&self, host: HostId) -> bool {
        self.is_rebuilding()
            && (host.0 >= CAUGHT_UP || !self.fenced.contains(&HostId(host.0 | CAUGHT_UP)))
    }

    /// Applies to every host, even one in which the folder had caught up.
    pub fn set_rebuilding(&mut self, is_rebuilding: bool) {
        self.take_rebuilding();
        self.fenced.extend(is_rebuilding.then_some(REBUILDING));
    }

    /// Records that a rebuilding folder has caught up in `host`.
    pub fn set_rebuilt_in(&mut self, host: HostId) {
        self.fenced.insert(HostId(host.0 | CAUGHT_UP));
    }

    /// Removes all that `fenced` says of rebuilding, and returns it.
    pub fn take_rebuilding(&mut self) -> BTreeSet<HostId> {
        self.fenced.split_off(&HostId(CAUGHT_UP))
    }
}

/// Consecutive runs of another node, as one node has heard of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    /// The oldest comes first, and the greatest that is known comes last.
    pub runs: Vec<Run>,
    /// What the first of them has said of itself, if anything.
    pub first: Option<RunState>,
    /// Where each of them that has said so is, by its nonce.
    pub seats: BTreeMap<u64, Seat>,
}

/// What a node has found out about its run's machine. The default proves nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// Identifies the running machine, if no other process on it has this node's lock.
    pub lock: Option<u64>,
    /// Identifies the hardware and its current boot, if the machine shows both.
    pub boot: Option<(u64, u64)>,
}

/// What can become true of a run, and then stays so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RunState {
    /// No earlier run of its node can count in any of its hosts.
    Unrivalled,
    /// It was unrivalled, and has stopped cleanly.
    Ended,
}
