//! The roles of callers, and which requests each may make.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::HostId;
use crate::handshake::Hello;
use crate::worker::{Park, Request};

/// The role that a caller has proved that it has. Each may do everything that the one before may.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Runs transactions, and reads the map and the status.
    #[default]
    Worker,
    /// Also founds the cluster, changes its map and gives orders.
    Operator,
    /// Also links to other nodes, and sends them peer messages.
    Node,
}

impl Role {
    pub const ALL: [Self; 3] = [Self::Worker, Self::Operator, Self::Node];
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Worker => "worker",
            Self::Operator => "operator",
            Self::Node => "node",
        })
    }
}

impl Hello {
    /// The lowest role that may send this.
    pub fn needs(&self) -> Role {
        match self {
            Self::Worker | Self::LocalWorker | Self::Map => Role::Worker,
            Self::Founder => Role::Operator,
            Self::Peer { .. } => Role::Node,
        }
    }
}

impl Request {
    /// The lowest role that may ask this. The match has no wildcard, so each new request must be
    /// given a role.
    pub fn needs(&self) -> Role {
        match self {
            Self::Override { .. }
            | Self::OverrideSeed(_)
            | Self::Found(_)
            | Self::Condemn(_)
            | Self::Backup(..) => Role::Operator,
            Self::Commit { parts, .. }
                if parts.iter().any(|(host, _)| *host == HostId::DIRECTORY) =>
            {
                Role::Operator
            }
            // A read can take a lock, and so keep the map from changing.
            Self::Query { queries, .. } | Self::Park(Park { prefetch: queries, .. })
                if queries.iter().any(|(host, query)| {
                    *host == HostId::DIRECTORY && !query.asks().is_empty()
                }) =>
            {
                Role::Operator
            }
            Self::Query { .. }
            | Self::Commit { .. }
            | Self::Resolve { .. }
            | Self::Park { .. }
            | Self::Cancel
            | Self::Leave(_)
            | Self::Return(..)
            | Self::Release(_)
            | Self::Holds { .. }
            | Self::Attach(_)
            | Self::Enrol(..)
            | Self::Goodbye
            | Self::Why(_)
            | Self::Residences(_)
            | Self::Alive
            | Self::Ping
            | Self::Map
            | Self::Status => Role::Worker,
        }
    }
}
