//! The messages by which a host's replicas compare their states. Each counts only in its own term.

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// A hash of a host's whole state, which does not depend on how a replica has laid it out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "crate::codec::fixed")] pub u64);

/// `check` numbers the leader's consistency checks, and rises.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// From the leader: hash the state as it is once the entry at `index` has been applied.
    Ask { check: u64, index: u64 },
    /// To the leader. There is no digest if the follower could not take its state at that entry.
    Answer { check: u64, digest: Option<Digest> },
    /// From the leader: what the check showed. It says nothing of a replica that is in neither
    /// list.
    Verdict { check: u64, sound: Vec<NodeId>, divergent: Vec<NodeId> },
}
