//! The difference between two cluster maps. Since format 0.4.
//!
//! A change carries a digest of the map that it leads to. So whichever map it is applied to, the result is
//! either that very map or nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use crate::log::Point;
use crate::{ClusterMap, HostId, Member, Move, NodeId, frame};

/// What turns one map into another. Its size follows what has changed, and not the size of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapChange {
    /// The new map, without the tables below, and without its name hosts, which never change.
    rest: ClusterMap,
    members: Edits<NodeId, Member>,
    hosts: Edits<HostId, Vec<NodeId>>,
    moves: Edits<HostId, Move>,
    arrivals: Edits<HostId, Point>,
    heirs: Edits<HostId, NodeId>,
    owners: Edits<HostId, NodeId>,
    generations: Edits<NodeId, u64>,
    digest: u64,
}

/// The entries of a table that have been set, or removed.
type Edits<K, V> = Vec<(K, Option<V>)>;

impl MapChange {
    pub fn between(old: &ClusterMap, new: &ClusterMap) -> Self {
        let mut rest = ClusterMap { name_hosts: Vec::new(), ..new.clone() };
        Self {
            members: take_edits(&old.members, &mut rest.members),
            hosts: take_edits(&old.hosts, &mut rest.hosts),
            moves: take_edits(&old.moves, &mut rest.moves),
            arrivals: take_edits(&old.arrivals, &mut rest.arrivals),
            heirs: take_edits(&old.hosting.heirs, &mut rest.hosting.heirs),
            owners: take_edits(&old.hosting.owners, &mut rest.hosting.owners),
            generations: take_edits(&old.generations, &mut rest.generations),
            digest: digest(new),
            rest,
        }
    }

    /// The epoch of the new map.
    pub fn epoch(&self) -> u64 {
        self.rest.epoch
    }

    /// The new map, unless `old` is not the map that it was compared with.
    pub fn apply(&self, old: &ClusterMap) -> Option<ClusterMap> {
        let mut new = ClusterMap { name_hosts: old.name_hosts.clone(), ..self.rest.clone() };
        new.members = edited(&old.members, &self.members);
        new.hosts = edited(&old.hosts, &self.hosts);
        new.moves = edited(&old.moves, &self.moves);
        new.arrivals = edited(&old.arrivals, &self.arrivals);
        new.hosting.heirs = edited(&old.hosting.heirs, &self.heirs);
        new.hosting.owners = edited(&old.hosting.owners, &self.owners);
        new.generations = edited(&old.generations, &self.generations);
        (digest(&new) == self.digest).then_some(new)
    }
}

fn digest(map: &ClusterMap) -> u64 {
    XxHash64::oneshot(0, &frame::encode(map))
}

/// Empties `new`, and returns how it differed from `old`.
fn take_edits<K: Copy + Ord, V: PartialEq>(
    old: &BTreeMap<K, V>,
    new: &mut BTreeMap<K, V>,
) -> Edits<K, V> {
    let mut edits =
        Vec::from_iter(old.keys().filter(|it| !new.contains_key(it)).map(|&it| (it, None)));
    let set = std::mem::take(new).into_iter().filter(|(key, value)| old.get(key) != Some(value));
    edits.extend(set.map(|(key, value)| (key, Some(value))));
    edits
}

fn edited<K: Copy + Ord, V: Clone>(old: &BTreeMap<K, V>, edits: &Edits<K, V>) -> BTreeMap<K, V> {
    let mut new = old.clone();
    for (key, value) in edits {
        match value {
            Some(value) => new.insert(*key, value.clone()),
            None => new.remove(key),
        };
    }
    new
}

#[test]
fn a_change_is_small_and_leads_only_to_its_own_map() {
    let member = |n| Member { address: format!("machine-{n}:7400"), ..Member::default() };
    let first = ClusterMap {
        members: (1..=1000).map(|n| (NodeId(n), member(n))).collect(),
        hosts: (1..=1000).map(|n| (HostId(n), vec![NodeId(n)])).collect(),
        name_hosts: (1..=1000).map(HostId).collect(),
        ..ClusterMap::default()
    };
    let mut second = ClusterMap { epoch: 2, absent: [NodeId(7)].into(), ..first.clone() };
    second.members.remove(&NodeId(8));
    second.hosts.insert(HostId(8), vec![NodeId(9)]);
    let mut third = ClusterMap { epoch: 3, ..second.clone() };
    third.members.insert(NodeId(1001), member(1001));
    third.hosting.owners.insert(HostId(8), NodeId(1001));

    for (old, new) in [(&first, &second), (&second, &third), (&first, &third)] {
        let sent = frame::encode(&MapChange::between(old, new));
        assert!(sent.len() < 100, "{} bytes", sent.len());
        assert_eq!(frame::decode::<MapChange>(&sent).unwrap().apply(old).as_ref(), Some(new));
    }
    assert_eq!(MapChange::between(&second, &third).apply(&first), None);
}
