//! The two kinds of cluster. **A cluster is founded on one machine or on at least three, and stays so.**
//!
//! - A cluster **on one machine** takes no node from another, and a host with one replica keeps one.
//! - A cluster **on several** has three replicas of each host or five, and never two on one machine.
//!
//! So every folder that a host has ever had names all that must answer before it may serve: other
//! machines if the cluster has any, and none if it has not. Release 0.4 let a cluster grow from one
//! machine, and nothing on an old disk of that machine could show that it had.
//!
//! A machine's name may change, so the map records the kind. A map of format 0.4 is judged by its names, since a node of
//! release 0.4 may still change its kind. If this release makes those names mislead, it leaves a **provisional** record
//! with a hash of them. That lapses once release 0.4 has changed a member.

use std::collections::BTreeSet;

use twox_hash::XxHash64;

use crate::log::Point;
use crate::{ClusterMap, Format, HostId, NodeId, Replication, Term, frame};

/// The key in [`ClusterMap::arrivals`] under which the kind is kept. No host has this number.
const KIND: HostId = HostId(u32::MAX - 1);

/// The `hash` is zero unless the record is provisional.
fn record(is_on_one_machine: bool, hash: Term) -> Point {
    Point { index: if is_on_one_machine { 1 } else { 3 }, term: hash }
}

impl ClusterMap {
    /// Whether the cluster was founded on one machine.
    pub fn is_on_one_machine(&self) -> bool {
        match self.recorded_kind() {
            Some(kind) => kind.index == 1,
            None => self.machines(self.members.keys().copied()).len() <= 1,
        }
    }

    fn recorded_kind(&self) -> Option<&Point> {
        self.arrivals.get(&KIND).filter(|it| it.term == Term(0) || it.term == self.hash_of_names())
    }

    fn hash_of_names(&self) -> Term {
        let names = Vec::from_iter(self.members.iter().map(|(node, it)| (node, &it.machine)));
        Term(XxHash64::oneshot(0, &frame::encode(&names)) | 1)
    }

    /// Has `edit` add, remove or rename members, and leaves the cluster of the kind that it was.
    pub fn keeping_kind<T>(&mut self, edit: impl FnOnce(&mut Self) -> T) -> T {
        if self.arrivals.get(&KIND).is_some_and(|it| it.term == Term(0)) {
            return edit(self);
        }
        let kind = |map: &Self| map.check_kind().ok().map(|()| map.is_on_one_machine());
        let Some(is_one) = kind(self) else { return edit(self) };
        self.arrivals.insert(KIND, record(is_one, Term(0)));
        let result = edit(self);
        self.arrivals.remove(&KIND);
        if kind(self) != Some(is_one) {
            self.arrivals.insert(KIND, record(is_one, self.hash_of_names()));
        }
        result
    }

    /// Records the cluster's kind for good, unless nodes of release 0.4 may still change it.
    pub fn record_kind(&mut self) {
        if self.formats.required >= Format::V0_5 {
            self.arrivals.insert(KIND, record(self.is_on_one_machine(), Term(0)));
        }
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

    /// Says what to do, if this is a map of format 0.4 whose cluster is of neither kind.
    pub fn check_kind(&self) -> Result<(), String> {
        if self.recorded_kind().is_some() || self.is_on_one_machine() {
            return Ok(());
        }
        let is_crowded = |(_, replicas): &(&HostId, &Vec<NodeId>)| {
            replicas.len() < Replication::Three.count()
                || replicas.iter().any(|&node| self.clash(node, replicas).is_some())
        };
        let Some((host, _)) = self.hosts.iter().find(is_crowded) else { return Ok(()) };
        let machines = self.machines(self.staying().map(|(&node, _)| node)).len();
        let remedy = match machines {
            ..3 => "add permanent nodes with `tessel node --join` until three machines have one",
            ..5 if self.replication() == Replication::Five => {
                "add nodes until five machines have one, or run `tessel replicas 3`"
            }
            _ => "start every node, and undrain any that is drained",
        };
        Err(format!(
            "release 0.5 needs every node on one machine, or else each host's replicas on three \
             machines or five, one on each, and those of host {host} are not. With release 0.4 on \
             every node, {remedy}. Do what `tessel status` asks until no replica is moving, and \
             delete every copy of a folder from before then. Or take a `tessel backup`, and \
             restore it into a new cluster"
        ))
    }

    /// Whether this map is from before the cluster grew to the machines of a `later` one.
    pub fn is_outgrown_by(&self, later: &Self) -> bool {
        self.is_on_one_machine() && !later.is_on_one_machine()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Member, Standing};

    /// A map of format 0.4 with a node for each letter, and a host on the first three.
    fn cluster(letters: &str) -> ClusterMap {
        let member = |it: char| Member { machine: it.into(), permanent: true, ..Member::default() };
        let members = (1..).map(NodeId).zip(letters.chars().map(member)).collect();
        let replicas = (1..=if letters.len() < 3 { 1 } else { 3 }).map(NodeId).collect();
        let (hosts, formats) = ([(HostId(1), replicas)].into(), Format::V0_4.into());
        ClusterMap { members, hosts, formats, ..ClusterMap::default() }
    }

    #[test]
    fn a_cluster_of_release_0_4_is_upgraded_only_if_it_is_of_one_kind() {
        for letters in ["a", "aa", "aaaa", "abc", "abca"] {
            assert_eq!(cluster(letters).check_kind(), Ok(()), "{letters}");
        }
        for letters in ["ab", "aab", "aaab"] {
            assert!(cluster(letters).check_kind().unwrap_err().contains("until three machines"));
        }
        assert!(cluster("aabc").check_kind().unwrap_err().contains("start every node"));
        let mut map = cluster("aab");
        map.standings.insert(NodeId(3), Standing::Gone);
        assert!(map.check_kind().is_ok() && map.is_on_one_machine());
    }

    #[test]
    fn a_provisional_record_lasts_until_release_0_4_changes_a_member() {
        let rename = |map: &mut ClusterMap, node, name: &str| {
            map.members.get_mut(&NodeId(node)).unwrap().machine = name.into();
        };
        for (letters, is_one) in [("aaa", true), ("abc", false)] {
            let mut map = cluster(letters);
            map.keeping_kind(|map| rename(map, 1, "c"));
            assert_eq!((map.check_kind(), map.is_on_one_machine()), (Ok(()), is_one));
            assert!(map.misplaced_beside(HostId(1), NodeId(1)).is_some());

            let mut changed = map.clone();
            rename(&mut changed, 2, "c");
            assert_eq!(changed.is_on_one_machine(), !is_one);

            let mut finalised = ClusterMap { formats: Format::V0_5.into(), ..map.clone() };
            finalised.record_kind();
            rename(&mut finalised, 2, "c");
            assert_eq!(finalised.is_on_one_machine(), is_one);

            map.keeping_kind(|map| rename(map, 1, "a"));
            assert_eq!(map, cluster(letters));
        }
    }

    #[test]
    fn a_recorded_kind_outlasts_the_names_of_the_machines() {
        for (letters, name, is_one) in [("aaa", "b", true), ("abb", "b", false)] {
            let mut map = ClusterMap { formats: Format::V0_5.into(), ..cluster(letters) };
            map.record_kind();
            map.members.get_mut(&NodeId(1)).unwrap().machine = name.into();
            assert_eq!(map.is_on_one_machine(), is_one);
            assert_eq!(map.misplaced_beside(HostId(1), NodeId(1)), Some(NodeId(2)));
        }
    }
}
