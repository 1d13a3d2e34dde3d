//! How many replicas the hosts of a cluster should have.

use crate::log::Point;
use crate::{ClusterMap, HostId, Member};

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

/// The key in [`ClusterMap::arrivals`] under which the setting is kept. No host has this number.
/// The map cannot gain a field, since clients of 0.2 decode it, and write it back.
const SETTING: HostId = HostId(u32::MAX);

impl ClusterMap {
    /// The number of replicas that the operator has asked for.
    pub fn replication(&self) -> Replication {
        match self.arrivals.get(&SETTING) {
            Some(setting) if setting.index == Replication::Five as u64 => Replication::Five,
            _ => Replication::Three,
        }
    }

    /// Changes the setting. Only a cluster that has format 0.3 in use may be given five.
    pub fn set_replication(&mut self, replication: Replication) {
        self.arrivals.remove(&SETTING);
        if replication != Replication::default() {
            self.arrivals.insert(SETTING, Point { index: replication as u64, ..Point::default() });
        }
    }

    /// How many replicas `host` should have, given enough nodes for three. It is five only if
    /// five members could hold one. Absent members count, so that an outage shrinks no host.
    pub fn wanted_count(&self, _host: HostId) -> usize {
        let five = Replication::Five.count();
        let is_five =
            self.replication() == Replication::Five && self.keepers().nth(five - 1).is_some();
        if is_five { five } else { Replication::Three.count() }
    }

    /// The members that may be given replicas whenever they are up.
    fn keepers(&self) -> impl Iterator<Item = &Member> {
        let staying = self.members.iter().filter(|(node, _)| !self.standings.contains_key(node));
        staying.map(|(_, member)| member).filter(|member| member.permanent)
    }
}

#[test]
fn five_replicas_are_wanted_only_where_five_members_can_hold_them() {
    use crate::{NodeId, Standing, frame};

    let member = Member { permanent: true, ..Member::default() };
    let members = (1..=5).map(|n| (NodeId(n), member.clone())).collect();
    let mut map = ClusterMap { members, absent: [NodeId(2)].into(), ..ClusterMap::default() };
    assert_eq!(map.wanted_count(HostId(1)), 3);
    map.set_replication(Replication::Five);
    let mut map: ClusterMap = frame::decode(&frame::encode(&map)).unwrap();
    assert_eq!(map.wanted_count(HostId(1)), 5);
    map.standings.insert(NodeId(2), Standing::Drained);
    assert_eq!(map.wanted_count(HostId(1)), 3);
}
