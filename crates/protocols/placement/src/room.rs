//! Keeps the planner from giving a node a replica that it has no room for.
//!
//! **A node is given a replica only if it would then be short of neither disk nor memory,** counting the replicas
//! that are still on their way to it. Otherwise the replica goes to another node, or stays where it is.
//!
//! Only the controller has the nodes' measurements. So it notes in the map each refusal that changed its
//! plan, and the plan remains a function of the map alone.

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::capacity::{Headroom, Resource};
use tessel_wire::placement::{Room, Size};
use tessel_wire::{ClusterMap, HostId, NodeId};

use super::plan::{is_there, plan};

/// Replicas up to this size may take a quarter of a node's reserve, so that a shortage leaves no small host unrepaired.
const SMALL_BYTES: u64 = 1 << 20;
/// A repair may take this much of a reserve, so that a node which was full can be replaced by one of its size.
const REPAIR_SLACK_BYTES: u64 = 16 << 20;

/// What each node last measured.
pub type Rooms = BTreeMap<NodeId, Room>;

/// As [`plan()`], within the nodes' `rooms`. Where a measurement is missing, the map's last verdict stands.
pub fn plan_within(map: &mut ClusterMap, rooms: &Rooms) {
    if rooms.is_empty() {
        return plan(map);
    }
    let budget = Budget::of(map, rooms);
    map.hosting.no_room.clear();
    loop {
        let mut planned = map.clone();
        plan(&mut planned);
        map.hosting.no_room.extend(budget.clone().refusals(map, &planned));
        if map.hosting.no_room.len() == planned.hosting.no_room.len() {
            return *map = planned;
        }
    }
}

/// The nodes' rooms, and what has been promised out of them.
#[derive(Clone)]
pub struct Budget<'a> {
    rooms: &'a Rooms,
    /// The size of each host's largest replica.
    sizes: BTreeMap<HostId, Size>,
    promised: BTreeMap<NodeId, Promised>,
    refused_before: BTreeSet<(HostId, NodeId)>,
    /// The hosts that have lost a replica.
    damaged: BTreeSet<HostId>,
}

/// What a node is to hold, and did not when it measured its room.
#[derive(Clone, Copy, Default)]
struct Promised {
    more: Size,
    largest_disk_bytes: u64,
}

impl Promised {
    fn add(&mut self, size: Size, held: Size) {
        self.more.memory_bytes += size.memory_bytes.saturating_sub(held.memory_bytes);
        self.more.disk_bytes += size.disk_bytes.saturating_sub(held.disk_bytes);
        self.largest_disk_bytes = self.largest_disk_bytes.max(size.disk_bytes);
    }

    /// The reserve grows too. In memory it is half of the data, and on disk the largest snapshot.
    fn needs(self, resource: Resource, room: &Room) -> u64 {
        let largest = || room.replicas.values().map(|it| it.disk_bytes).max().unwrap_or(0);
        match resource {
            // Dormant variables are in memory until the copy is complete.
            Resource::Memory => self.more.disk_bytes.max(self.more.memory_bytes / 2 * 3),
            Resource::Disk => {
                self.more.disk_bytes + self.largest_disk_bytes.saturating_sub(largest())
            }
        }
    }
}

impl<'a> Budget<'a> {
    /// Counts all that `map` has ordered so far.
    pub fn of(map: &ClusterMap, rooms: &'a Rooms) -> Self {
        let size = |&host: &HostId| {
            let sizes = map.holders(host).filter_map(|it| rooms.get(&it)?.replicas.get(&host));
            Some((host, *sizes.max_by_key(|it| (it.memory_bytes, it.disk_bytes))?))
        };
        let is_lost = |node: &NodeId| !is_there(map, *node);
        let damaged = map.hosts.iter().filter(|(_, replicas)| replicas.iter().any(is_lost));
        let mut budget = Self {
            rooms,
            sizes: map.hosts.keys().filter_map(size).collect(),
            promised: BTreeMap::new(),
            refused_before: map.hosting.no_room.clone(),
            damaged: damaged.map(|(&host, _)| host).collect(),
        };
        for &host in map.hosts.keys() {
            map.wanted(host).iter().for_each(|&node| budget.promise(host, node));
        }
        budget
    }

    /// Whether `node` may be given a replica of `host`. The directory is small, and no move ends without it.
    pub fn fits(&self, host: HostId, node: NodeId) -> bool {
        let Some(promised) = self.with(host, node) else {
            return !self.refused_before.contains(&(host, node));
        };
        let (room, size) = (&self.rooms[&node], self.sizes[&host]);
        let slack = match size.memory_bytes.max(size.disk_bytes) {
            ..=SMALL_BYTES => u64::MAX,
            _ if self.damaged.contains(&host) => REPAIR_SLACK_BYTES,
            _ => 0,
        };
        let suffices = |it: &Headroom| {
            let kept = it.reserve_bytes - slack.min(it.reserve_bytes / 4);
            kept + promised.needs(it.resource, room) < it.free_bytes
        };
        host == HostId::DIRECTORY || room.headroom.iter().all(suffices)
    }

    /// What `node` would have been promised with `host`, if both have been measured.
    fn with(&self, host: HostId, node: NodeId) -> Option<Promised> {
        let held = self.rooms.get(&node)?.replicas.get(&host).copied().unwrap_or_default();
        let mut promised = self.promised.get(&node).copied().unwrap_or_default();
        promised.add(*self.sizes.get(&host)?, held);
        Some(promised)
    }

    fn promise(&mut self, host: HostId, node: NodeId) {
        self.promised.extend(self.with(host, node).map(|promised| (node, promised)));
    }

    /// For each new order in `planned` that does not fit, all the nodes that have no room for its host.
    fn refusals(mut self, map: &ClusterMap, planned: &ClusterMap) -> Vec<(HostId, NodeId)> {
        let mut refusals = Vec::new();
        for (&host, order) in &planned.moves {
            let is_new =
                |it: &&NodeId| !map.hosts[&host].contains(it) && !map.wanted(host).contains(it);
            if order.to.iter().filter(is_new).all(|&node| self.fits(host, node)) {
                order.to.iter().filter(is_new).for_each(|&node| self.promise(host, node));
            } else {
                let others = map.members.keys().filter(is_new).map(|&node| (host, node));
                refusals.extend(others.filter(|&(host, node)| !self.fits(host, node)));
            }
        }
        refusals
    }
}

#[cfg(test)]
mod tests {
    use tessel_wire::log::Configuration;
    use tessel_wire::{ClusterId, Member, Replication, Standing};

    use super::*;

    const MIB: u64 = 1 << 20;

    /// A cluster whose nodes each have so much of one resource, and whose hosts each take so much.
    struct Model {
        map: ClusterMap,
        resource: Resource,
        capacities: Vec<u64>,
        sizes: Vec<u64>,
    }

    fn member(rng: &mut fastrand::Rng) -> Member {
        Member { machine: rng.u8(..12).to_string(), permanent: true, ..Member::default() }
    }

    impl Model {
        fn new(rng: &mut fastrand::Rng) -> Self {
            Self {
                map: crate::found(ClusterId(1), (0..rng.u8(2..9)).map(|_| member(rng)).collect()),
                resource: if rng.bool() { Resource::Disk } else { Resource::Memory },
                capacities: (0..64).map(|_| rng.u64(100..600) * MIB).collect(),
                sizes: (0..64).map(|host| host.min(1) * rng.u64(2..100) * MIB).collect(),
            }
        }

        fn room(&self, node: NodeId, holds: impl Fn(HostId) -> bool) -> Room {
            let hosts = Vec::from_iter(self.map.hosts.keys().copied().filter(|&it| holds(it)));
            let bytes = || hosts.iter().map(|host| self.sizes[host.0 as usize]);
            let reserve_bytes = match self.resource {
                Resource::Memory => bytes().sum::<u64>() / 2,
                Resource::Disk => bytes().max().unwrap_or(0),
            };
            let free_bytes = self.capacities[node.0 as usize].saturating_sub(bytes().sum());
            let sizes = bytes().map(|it| Size { memory_bytes: it, disk_bytes: it });
            Room {
                headroom: vec![Headroom { resource: self.resource, free_bytes, reserve_bytes }],
                replicas: hosts.iter().copied().zip(sizes).collect(),
            }
        }

        fn disturb(&mut self, rng: &mut fastrand::Rng) {
            let map = &mut self.map;
            let node = *rng.choice(map.members.keys()).unwrap();
            match rng.u8(..12) {
                0 => map.absent = [node].into(),
                1 => map.standings = [(node, Standing::Drained)].into(),
                2 => _ = crate::join(map, member(rng)),
                3 => _ = map.hosting.heirs.insert(HostId(1), node),
                4 if map.members.len() > 5 => map.set_replication(Replication::Five),
                _ => {
                    for (host, it) in map.moves.clone().into_iter().filter(|_| rng.bool()) {
                        let (order, voters) = (it.order, it.to);
                        let logged = Configuration { order, voters, ..Configuration::default() };
                        crate::arrive(map, host, &logged);
                    }
                }
            }
        }

        /// Returns the nodes that were given replicas. The directory is exempt from the rule.
        fn plan(&mut self) -> Vec<NodeId> {
            let before = self.map.clone();
            let room = |&node| (node, self.room(node, |host| before.hosts[&host].contains(&node)));
            let rooms = before.members.keys().map(room).collect();
            self.map.epoch += 1;
            plan_within(&mut self.map, &rooms);
            let had =
                |host, it| before.hosts[host].contains(it) || before.wanted(*host).contains(it);
            let moves = self.map.moves.iter().filter(|(host, _)| **host != HostId::DIRECTORY);
            let given = moves.flat_map(|(host, it)| it.to.iter().filter(|node| !had(host, node)));
            given.copied().collect()
        }
    }

    #[test]
    fn no_order_makes_a_node_short_and_room_ends_every_refusal() {
        let (mut given, mut refused) = (0, 0);
        for seed in 0..500 {
            let rng = &mut fastrand::Rng::with_seed(seed);
            let mut model = Model::new(rng);
            for _ in 0..20 {
                model.disturb(rng);
                for node in model.plan() {
                    let room = model.room(node, |host| model.map.wanted(host).contains(&node));
                    let slack = if model.map.absent.is_empty() { 0 } else { REPAIR_SLACK_BYTES };
                    let Headroom { free_bytes, reserve_bytes, .. } = room.headroom[0];
                    assert!(free_bytes + slack > reserve_bytes, "seed {seed}: node {node}");
                    given += 1;
                }
                // The directory may still be under an earlier order to shrink.
                for (&host, order) in model.map.moves.range(HostId(1)..) {
                    let fewest = model.map.hosts[&host].len().min(model.map.wanted_count(host));
                    assert!(order.to.len() >= fewest && order.to.len() % 2 == 1, "seed {seed}");
                }
                refused += model.map.hosting.no_room.len();
            }
            model.capacities.fill(MIB << 20);
            model.plan();
            assert_eq!(model.map.hosting.no_room, [].into(), "seed {seed}");
        }
        assert!(given > 1000 && refused > 1000, "{given} given, {refused} refused");
    }
}
