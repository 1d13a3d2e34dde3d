//! Who is in the cluster, and where each host's copies are.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ClusterId, HostId, Key, NodeId, VarId};

/// The directory's one value. It changes by ordinary transactions, and nodes pass it on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub cluster: ClusterId,
    /// One more with every change.
    pub epoch: u64,
    pub members: BTreeMap<NodeId, Member>,
    /// Each host's copies. The first is its home.
    pub hosts: BTreeMap<HostId, Vec<NodeId>>,
    /// The hosts whose root arrays hold the names. Fixed when the cluster is founded.
    pub name_hosts: Vec<HostId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// `host:port`, or nothing for a lone program that does not listen.
    pub address: String,
    /// The same for nodes that fail together.
    pub machine: String,
    /// Whether it may be given mirrors of other hosts.
    pub permanent: bool,
    /// Drawn at random by the node, so that it can tell whether its joining went through.
    pub token: u64,
}

impl Member {
    /// As the map of a restored cluster lists it: with another token, so that the map alone never
    /// makes it found its hosts.
    #[must_use]
    pub fn restored(&self) -> Self {
        Self { token: !self.token, ..self.clone() }
    }
}

impl ClusterMap {
    /// Where the directory keeps it, encoded. The value is empty until the first change.
    pub const KEY: Key = VarId::root(HostId::DIRECTORY).head();

    /// The hosts that `node` has a copy of.
    pub fn copies_on(&self, node: NodeId) -> impl Iterator<Item = HostId> {
        self.hosts.iter().filter(move |(_, copies)| copies.contains(&node)).map(|(&host, _)| host)
    }
}
