//! The two kinds of cluster. **A cluster is founded on one machine or on at least three, and stays so.**
//!
//! - A cluster **on one machine** takes no node from another, and a host with one replica keeps one.
//! - A cluster **on several** has three replicas of each host or five, and never two on one machine.
//!
//! So every folder that a host has ever had names all that must answer before it may serve: other
//! machines if the cluster has any, and none if it has not. Release 0.4 let a cluster grow from one
//! machine, and nothing on an old disk of that machine could show that it had.
//!
//! A machine's name may change, so the map records the kind.

use std::collections::BTreeSet;

use crate::log::Point;
use crate::{ClusterMap, HostId, NodeId, Term};

/// The key in [`ClusterMap::arrivals`] under which the kind is kept. No host has this number.
const KIND: HostId = HostId(u32::MAX - 1);

impl ClusterMap {
    /// Whether the cluster was founded on one machine.
    pub fn is_on_one_machine(&self) -> bool {
        match self.arrivals.get(&KIND) {
            Some(kind) => kind.index == 1,
            None => self.machines(self.members.keys().copied()).len() <= 1,
        }
    }

    /// Records the kind of a new cluster for good.
    pub fn record_kind(&mut self) {
        let index = if self.is_on_one_machine() { 1 } else { 3 };
        self.arrivals.insert(KIND, Point { index, term: Term(0) });
    }

    /// The machines of those `nodes` that are members, and have not been dismissed.
    pub fn machines(&self, nodes: impl IntoIterator<Item = NodeId>) -> BTreeSet<&str> {
        nodes.into_iter().filter_map(|node| self.machine(node)).collect()
    }

    fn machine(&self, node: NodeId) -> Option<&str> {
        let member = self.members.get(&node).filter(|_| !self.has_dismissed(node))?;
        Some(&member.machine)
    }

    /// One of the other `replicas` beside which `node` may not have a replica: one on its machine if the
    /// cluster is on several, and otherwise one on another.
    pub fn clash(&self, node: NodeId, replicas: &[NodeId]) -> Option<NodeId> {
        let (own, may_share) = (self.machine(node)?, self.is_on_one_machine());
        let clashes = |other| self.machine(other).is_some_and(|it| (it == own) != may_share);
        replicas.iter().copied().find(|&other| other != node && clashes(other))
    }

    /// A replica of `host` beside which that of `node` may not take part, since one of the two has moved.
    pub fn misplaced_beside(&self, host: HostId, node: NodeId) -> Option<NodeId> {
        let lists = [self.settled(host)?, self.wanted(host)];
        lists.into_iter().filter(|it| it.contains(&node)).find_map(|it| self.clash(node, it))
    }

    /// Whether this map is from before the cluster grew to the machines of a `later` one.
    pub fn is_outgrown_by(&self, later: &Self) -> bool {
        self.is_on_one_machine() && !later.is_on_one_machine()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Member;

    /// A map with a node for each letter, and a host on the first three.
    fn cluster(letters: &str) -> ClusterMap {
        let member = |it: char| Member { machine: it.into(), permanent: true, ..Member::default() };
        let members = (1..).map(NodeId).zip(letters.chars().map(member)).collect();
        let replicas = (1..=if letters.len() < 3 { 1 } else { 3 }).map(NodeId).collect();
        let hosts = [(HostId(1), replicas)].into();
        ClusterMap { members, hosts, ..ClusterMap::default() }
    }

    #[test]
    fn a_recorded_kind_outlasts_the_names_of_the_machines() {
        for (letters, name, is_one) in [("aaa", "b", true), ("abb", "b", false)] {
            let mut map = cluster(letters);
            map.record_kind();
            map.members.get_mut(&NodeId(1)).unwrap().machine = name.into();
            assert_eq!(map.is_on_one_machine(), is_one);
            assert_eq!(map.misplaced_beside(HostId(1), NodeId(1)), Some(NodeId(2)));
        }
    }
}
