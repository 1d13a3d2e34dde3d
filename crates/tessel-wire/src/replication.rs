//! How many replicas the hosts of a cluster should have.

use std::collections::BTreeSet;
use std::str::FromStr;

use crate::log::Point;
use crate::{ClusterMap, HostId, Member, NodeId};

/// The cluster's setting for the number of replicas of each host. Since format 0.3.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Replication {
    #[default]
    Three = 3,
    Five = 5,
}

impl Replication {
    pub const fn count(self) -> usize {
        self as usize
    }
}

impl FromStr for Replication {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "3" => Ok(Self::Three),
            "5" => Ok(Self::Five),
            _ => Err("expected 3 or 5"),
        }
    }
}

/// The key in [`ClusterMap::arrivals`] under which the setting is kept. No host has this number.
/// The map cannot gain a field, since older clients decode it, and write it back.
const SETTING: HostId = HostId(u32::MAX);

impl ClusterMap {
    /// The number of replicas that the operator has asked for.
    pub fn replication(&self) -> Replication {
        match self.arrivals.get(&SETTING) {
            Some(setting) if setting.index == Replication::Five as u64 => Replication::Five,
            _ => Replication::Three,
        }
    }

    /// Changes the setting.
    pub fn set_replication(&mut self, replication: Replication) {
        self.arrivals.remove(&SETTING);
        if replication != Replication::default() {
            self.arrivals.insert(SETTING, Point { index: replication as u64, ..Point::default() });
        }
    }

    /// Says why the hosts of this cluster cannot have five replicas, if they cannot.
    pub fn check_room_for_five(&self) -> Result<(), String> {
        let (nodes, machines) = (self.staying().count(), self.places(|_| true));
        if self.keeps_one_replica(HostId::DIRECTORY) {
            Err("five replicas need five permanent nodes from the start, and a cluster that was \
                 founded with one replica keeps one; restore a backup into a larger cluster"
                .into())
        } else if nodes < 5 {
            Err(format!("five replicas need five permanent nodes, not {nodes}"))
        } else if machines < 5 {
            Err(format!("five replicas need five machines, or else one, and not {machines}"))
        } else {
            Ok(())
        }
    }

    /// How many replicas `host` should have. The directory has five wherever five machines are in service,
    /// since every repair needs it. An absent member counts for the hosts that it has, so that an outage
    /// shrinks none.
    pub fn wanted_count(&self, host: HostId) -> usize {
        let five = Replication::Five.count();
        let counts = |node| !self.absent.contains(&node) || self.holders(host).any(|it| it == node);
        let is_set = || self.replication() == Replication::Five && self.places(counts) == five;
        let is_vital = || {
            (host == HostId::DIRECTORY && !self.is_on_one_machine())
                && self.places(|node| counts(node) && !self.standings.contains_key(&node)) == five
        };
        match self.keeps_one_replica(host) {
            true => 1,
            false if is_set() || is_vital() => five,
            false => Replication::Three.count(),
        }
    }

    /// Whether `host` has only one replica, and so never gets another. A new host is like the directory.
    fn keeps_one_replica(&self, host: HostId) -> bool {
        let replicas = self.settled(host).or_else(|| self.settled(HostId::DIRECTORY));
        replicas.is_some_and(|it| it.len() == 1) && self.is_on_one_machine()
    }

    /// How many replicas of one host, up to five, the staying members that pass `test` could keep.
    pub fn places(&self, test: impl Fn(NodeId) -> bool) -> usize {
        let (may_share, mut machines) = (self.is_on_one_machine(), BTreeSet::new());
        let members = self.staying().filter(|(node, _)| test(**node));
        let apart = members.filter(|(_, member)| may_share || machines.insert(&member.machine));
        apart.take(Replication::Five.count()).count()
    }

    /// The permanent members that are not leaving.
    pub fn staying(&self) -> impl Iterator<Item = (&NodeId, &Member)> {
        self.members.iter().filter(|(node, member)| member.permanent && !self.is_leaving(**node))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Standing, frame};

    /// A cluster with a node for each letter, which is its machine's name. Node 2 is absent, and has a
    /// replica of the directory and of host 1.
    fn cluster(letters: &str) -> ClusterMap {
        let member = |it: char| Member { machine: it.into(), permanent: true, ..Member::default() };
        let members = (1..).map(NodeId).zip(letters.chars().map(member)).collect();
        let hosts =
            [HostId::DIRECTORY, HostId(1)].map(|host| (host, [2, 3, 4].map(NodeId).into())).into();
        ClusterMap { members, hosts, absent: [NodeId(2)].into(), ..ClusterMap::default() }
    }

    #[test]
    fn five_replicas_are_wanted_only_while_five_members_stay() {
        let mut map = cluster("aaaaa");
        assert_eq!(map.wanted_count(HostId(1)), 3);
        map.set_replication(Replication::Five);
        let mut map: ClusterMap = frame::decode(&frame::encode(&map)).unwrap();
        map.standings.insert(NodeId(1), Standing::Drained);
        assert_eq!((map.wanted_count(HostId(1)), map.check_room_for_five()), (5, Ok(())));
        assert_eq!(map.wanted_count(HostId(2)), 3);
        map.standings.insert(NodeId(1), Standing::Gone);
        assert_eq!(map.wanted_count(HostId(1)), 3);
        assert!(map.check_room_for_five().is_err_and(|why| why.ends_with("not 4")));
    }

    #[test]
    fn the_directory_has_five_replicas_on_five_machines_and_no_host_has_on_fewer() {
        assert_eq!(cluster("aabbccdd").wanted_count(HostId::DIRECTORY), 3);
        let mut map = cluster("abcde");
        assert_eq!([HostId::DIRECTORY, HostId(1)].map(|host| map.wanted_count(host)), [5, 3]);
        map.members.get_mut(&NodeId(5)).unwrap().machine = "a".into();
        map.set_replication(Replication::Five);
        assert_eq!([HostId::DIRECTORY, HostId(1)].map(|host| map.wanted_count(host)), [3, 3]);
        assert!(map.check_room_for_five().is_err_and(|why| why.contains("five machines")));
    }
}
