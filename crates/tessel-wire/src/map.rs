//! The cluster map: which nodes are members, and where each host's replicas are.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::log::Point;
use crate::{ClusterId, Formats, HostId, Key, NodeId, VarId};

/// The directory's one value. It changes by ordinary transactions, and nodes pass it on.
///
/// Addresses are the exception, since the directory cannot commit while its replicas cannot find
/// each other. A node puts a member's [`AddressClaim`] into its own copy at once, and the directory
/// follows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// It comes first, so that a later format can lay the rest out differently.
    pub formats: Formats,
    pub cluster: ClusterId,
    /// The map's version number, which rises by one with every change.
    pub epoch: u64,
    pub members: BTreeMap<NodeId, Member>,
    /// Where each host's replicas were when they last stopped moving. The first is its home.
    pub hosts: BTreeMap<HostId, Vec<NodeId>>,
    /// The hosts whose tables hold the names. Fixed when the cluster is founded.
    pub name_hosts: Vec<HostId>,
    /// The moves that are under way.
    pub moves: BTreeMap<HostId, Move>,
    /// For each host that has moved, the entry in its log that made `hosts` true.
    pub arrivals: BTreeMap<HostId, Point>,
    /// The members that operators have drained, removed or declared gone.
    pub standings: BTreeMap<NodeId, Standing>,
    /// The members that have long been silent.
    pub absent: BTreeSet<NodeId>,
    #[serde(with = "crate::hosting::as_heirs")]
    pub hosting: crate::Hosting,
    /// The [`AddressClaim::generation`] of each member that has changed its address.
    pub generations: BTreeMap<NodeId, u64>,
    /// The members whose addresses here are later than the directory's were at this epoch.
    pub unrecorded: BTreeSet<NodeId>,
}

/// A member's own word on where it is. Of two claims, every node takes the greater.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AddressClaim {
    /// Zero for the address that it joined with, and higher with each change.
    pub generation: u64,
    pub address: String,
}

/// One run of a node, from a start to the next stop. Of two runs, only the greater counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run {
    /// The generation of the node's [`AddressClaim`]. A run at an address that the node has left is
    /// about to be shut out, so it must not displace the run at the new address.
    pub claim: u64,
    pub generation: u64,
    /// Random, since two copies of a folder may reach the same generation.
    pub nonce: u64,
}

/// The greatest run that is known of each of some nodes.
pub type Runs = BTreeMap<NodeId, Run>;

/// An order for a host's leader to take its replicas elsewhere. A later one replaces it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// The epoch that it was given in.
    pub order: u64,
    /// The home comes first.
    pub to: Vec<NodeId>,
    /// Every node in this order or in those that it replaced. Any of them may have a vote by now.
    pub visited: BTreeSet<NodeId>,
}

/// Why a member must lead nothing and hold no replica. Each is stronger than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// It is emptied temporarily.
    Drained,
    /// It is dropped from the map once its replicas have moved.
    Leaving,
    /// Like `Leaving`, and the other nodes ignore it meanwhile.
    Gone,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// `host:port`, or nothing for a lone program that does not listen.
    pub address: String,
    /// The same for nodes that fail together.
    pub machine: String,
    /// The same for machines that may fail together, or empty.
    pub zone: String,
    /// Whether it may be given followers of other hosts.
    pub permanent: bool,
    /// Drawn at random by the node, so that it can tell whether its request to join succeeded.
    pub token: u64,
}

impl ClusterMap {
    /// Where the directory keeps it, encoded. The value is empty until the first change.
    pub const KEY: Key = VarId::root(HostId::DIRECTORY).head();

    /// Where `node` is, if it is a member.
    pub fn claim(&self, node: NodeId) -> Option<AddressClaim> {
        let generation = self.generations.get(&node).copied().unwrap_or(0);
        Some(AddressClaim { generation, address: self.members.get(&node)?.address.clone() })
    }

    /// Whether `node` is a member, and `claim` is greater than the one here.
    pub fn is_news(&self, node: NodeId, claim: &AddressClaim) -> bool {
        self.claim(node).is_some_and(|known| known < *claim)
    }

    /// Takes `claim` as the address of `node`, if it is news. The epoch stays as it is.
    pub fn accept(&mut self, node: NodeId, claim: AddressClaim) {
        if self.is_news(node, &claim) {
            self.generations.insert(node, claim.generation);
            self.members.entry(node).and_modify(|member| member.address = claim.address);
            self.unrecorded.insert(node);
        }
    }

    /// The claims in this map that are news to `other`.
    pub fn news_to(&self, other: &Self) -> Vec<(NodeId, AddressClaim)> {
        let claims = self.generations.keys().filter_map(|&node| Some((node, self.claim(node)?)));
        claims.filter(|(node, claim)| other.is_news(*node, claim)).collect()
    }

    /// The one member at `address` that has not been dismissed. There are two, and so no answer, if
    /// a member has moved to the address of another that has yet to start elsewhere.
    pub fn member_at(&self, address: &str) -> Option<NodeId> {
        let there = self.members.iter().filter(|(_, member)| member.address == address);
        let mut there = there.map(|(&node, _)| node).filter(|&node| !self.has_dismissed(node));
        there.next().filter(|_| there.next().is_none())
    }

    /// The hosts that `node` has a replica of, or is to get one of.
    pub fn replicas_on(&self, node: NodeId) -> impl Iterator<Item = HostId> {
        self.hosts.keys().copied().filter(move |&host| self.holders(host).any(|it| it == node))
    }

    /// Every node that may have a replica of `host`, once each.
    pub fn holders(&self, host: HostId) -> impl Iterator<Item = NodeId> {
        let settled = self.settled(host).unwrap_or_default();
        let visited = self.moves.get(&host).into_iter().flat_map(|under_way| &under_way.visited);
        settled.iter().chain(visited.filter(|node| !settled.contains(node))).copied()
    }

    /// Where the replicas of `host`, which must be in the map, should be. The first should lead.
    pub fn wanted(&self, host: HostId) -> &[NodeId] {
        let ordered = self.moves.get(&host).map(|under_way| &under_way.to[..]);
        ordered.or_else(|| self.settled(host)).expect("the host is in the map")
    }

    /// Every member except `node`, starting at index `first` and wrapping round.
    pub fn others_from(&self, first: usize, node: NodeId) -> impl Iterator<Item = NodeId> {
        let all = self.members.keys().copied();
        all.clone().skip(first).chain(all.take(first)).filter(move |&other| other != node)
    }

    /// Whether `node` is a member that is neither absent, drained nor leaving.
    pub fn is_active(&self, node: NodeId) -> bool {
        self.members.contains_key(&node)
            && !self.standings.contains_key(&node)
            && !self.absent.contains(&node)
    }

    pub fn is_leaving(&self, node: NodeId) -> bool {
        self.standings.get(&node) >= Some(&Standing::Leaving)
    }

    /// Whether `node` is leaving, and has no replicas left.
    pub fn is_spent(&self, node: NodeId) -> bool {
        self.is_leaving(node) && self.replicas_on(node).next().is_none()
    }

    /// Every node that [is spent](Self::is_spent), found in one pass over the hosts.
    pub fn spent(&self) -> BTreeSet<NodeId> {
        let leaving = self.standings.keys().copied().filter(|&node| self.is_leaving(node));
        let mut spent = BTreeSet::from_iter(leaving);
        if !spent.is_empty() {
            self.hosts.keys().flat_map(|&it| self.holders(it)).for_each(|it| _ = spent.remove(&it));
        }
        spent
    }

    /// Whether `node` has been removed or declared gone. That is permanent, because no number is
    /// used again.
    pub fn has_dismissed(&self, node: NodeId) -> bool {
        match self.members.contains_key(&node) {
            true => self.standings.get(&node) == Some(&Standing::Gone),
            false => match self.hosting.numbers {
                Some(numbers) => node <= numbers.last_node,
                None => self.hosts.contains_key(&HostId(node.0)),
            },
        }
    }
}
