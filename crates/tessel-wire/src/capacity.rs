//! How much disk and memory a node has left.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// What a node can run out of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resource {
    Disk,
    Memory,
}

impl fmt::Display for Resource {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Disk => "disk",
            Self::Memory => "memory",
        })
    }
}

/// A node has less of a resource free than it keeps in reserve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "the {resource} of node {node} is nearly full, so a transaction that would store more was \
     refused; take or delete something, or give the node more {resource}"
)]
pub struct Shortage {
    pub node: NodeId,
    pub resource: Resource,
}

/// What is left of one resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headroom {
    pub resource: Resource,
    pub free_bytes: u64,
    /// How much of that the node needs for its own work, such as a snapshot.
    pub reserve_bytes: u64,
}

impl Headroom {
    /// How much more may be used before growth is refused.
    pub fn spare_bytes(self) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes)
    }

    /// Whether growth is refused.
    pub fn is_short(self) -> bool {
        self.spare_bytes() == 0
    }

    /// Whether to warn the operator.
    pub fn is_low(self) -> bool {
        self.spare_bytes() < self.reserve_bytes
    }
}
