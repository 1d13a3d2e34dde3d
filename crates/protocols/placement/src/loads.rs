//! How many replicas and leads each node is to have, indexed so that the best node for a new
//! replica is found without visiting them all.

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::{ClusterMap, HostId, NodeId};

use super::crowding;

/// Each zone has a group of its own, up to this many. Further zones share them.
const GROUPS: usize = 8;
/// A node that is full counts as having this many more replicas, so that any other is chosen first.
const FULL_LOAD: usize = 1 << 20;

/// The loads of the nodes that may be given replicas. The directory is not counted.
pub struct Loads<'a> {
    map: &'a ClusterMap,
    nodes: BTreeMap<NodeId, Load>,
    groups: Vec<Group<'a>>,
}

struct Load {
    group: usize,
    replicas: usize,
    leads: usize,
}

#[derive(Default)]
struct Group<'a> {
    zones: BTreeSet<&'a str>,
    machines: BTreeSet<&'a str>,
    by_replicas: BTreeSet<(usize, NodeId)>,
    leads: usize,
}

impl<'a> Loads<'a> {
    pub fn of(map: &'a ClusterMap) -> Self {
        let (mut nodes, mut zones) = (BTreeMap::new(), BTreeMap::new());
        let mut groups = Vec::from_iter((0..GROUPS).map(|_| Group::default()));
        for (&node, member) in &map.members {
            if member.permanent && map.is_active(node) {
                let next = zones.len() % GROUPS;
                let group = *zones.entry(&member.zone).or_insert(next);
                groups[group].zones.insert(&member.zone);
                groups[group].machines.insert(&member.machine);
                let replicas = if map.hosting.full.contains(&node) { FULL_LOAD } else { 0 };
                groups[group].by_replicas.insert((replicas, node));
                nodes.insert(node, Load { group, replicas, leads: 0 });
            }
        }
        groups.truncate(zones.len());
        let mut loads = Self { map, nodes, groups };
        map.hosts.keys().for_each(|&host| loads.shift(host, &[], map.wanted(host)));
        loads
    }

    pub fn replicas(&self, node: NodeId) -> Option<usize> {
        self.nodes.get(&node).map(|load| load.replicas)
    }

    /// How many hosts `node` is to lead, and how many its whole zone is.
    pub fn leads(&self, node: NodeId) -> Option<(usize, usize)> {
        self.nodes.get(&node).map(|load| (load.leads, self.groups[load.group].leads))
    }

    /// The node that is to lead the fewest hosts, and that has room to spare if any does.
    pub fn least_leading(&self, away: &BTreeSet<NodeId>) -> Option<NodeId> {
        let cost =
            |(&node, load): (_, &Load)| (self.map.hosting.full.contains(&node), load.leads, node);
        self.nodes
            .iter()
            .filter(|(node, _)| !away.contains(node))
            .map(cost)
            .min()
            .map(|(.., node)| node)
    }

    /// Keeps [`Self::least_crowded`] from choosing `node` again.
    pub fn withdraw(&mut self, node: NodeId) {
        if let Some(load) = self.nodes.remove(&node) {
            self.groups[load.group].by_replicas.remove(&(load.replicas, node));
        }
    }

    /// Of the nodes with room for `host`, the one that shares least with `replicas`, and then has the fewest replicas.
    pub fn least_crowded(&self, host: HostId, replicas: &[NodeId]) -> Option<NodeId> {
        let best = self.groups.iter().filter_map(|group| self.best_of(group, host, replicas)).min();
        best.map(|(_, _, node)| node)
    }

    /// Visits the group's nodes in order of load, until one shares as little as any of them could.
    fn best_of(
        &self,
        group: &Group,
        host: HostId,
        replicas: &[NodeId],
    ) -> Option<((usize, usize), usize, NodeId)> {
        let members = Vec::from_iter(replicas.iter().map(|node| &self.map.members[node]));
        let zones = members.iter().map(|it| &*it.zone).filter(|zone| !zone.is_empty());
        let machines = members.iter().map(|it| &*it.machine);
        let floor = (least_used(&group.machines, machines), least_used(&group.zones, zones));
        let mut best = None;
        let can_take = |node: &NodeId| !replicas.contains(node) && self.map.has_room(host, *node);
        for &(load, node) in group.by_replicas.iter().filter(|(_, it)| can_take(it)) {
            let cost = (crowding(self.map, node, replicas), load, node);
            best = Some(best.map_or(cost, |best| cost.min(best)));
            if cost.0 == floor {
                break;
            }
        }
        best
    }

    /// Notes that `host` is to have its replicas on `to`, and no longer on `from`.
    pub fn shift(&mut self, host: HostId, from: &[NodeId], to: &[NodeId]) {
        for (nodes, by) in [(to, 1), (from, -1)].into_iter().filter(|_| host != HostId::DIRECTORY) {
            for (place, &node) in nodes.iter().enumerate() {
                let Some(load) = self.nodes.get_mut(&node) else { continue };
                let group = &mut self.groups[load.group];
                group.by_replicas.remove(&(load.replicas, node));
                load.replicas = load.replicas.saturating_add_signed(by);
                group.by_replicas.insert((load.replicas, node));
                if place == 0 {
                    load.leads = load.leads.saturating_add_signed(by);
                    group.leads = group.leads.saturating_add_signed(by);
                }
            }
        }
    }
}

/// How often the least used of `names` is among `used`.
fn least_used<'a>(names: &BTreeSet<&str>, used: impl Iterator<Item = &'a str> + Clone) -> usize {
    let counts = names.iter().map(|name| used.clone().filter(|it| it == name).count());
    counts.take(used.clone().count() + 1).min().unwrap_or(0)
}
