//! Decides which hosts should leave a node that is too busy, or is short of memory.
//!
//! - A move must leave its destination less busy than its source was. So while the loads stay as they
//!   are, no move is ever undone.
//! - A node's own host stays with its workers, and a pinned host stays where it was put.
//! - Repairs come first. A node that any move involves is left alone, and so is a host that lacks a
//!   replica.
//! - A report counts only if it agrees with the map on what its node leads. Otherwise it is out of date.

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::placement::{HostLoad, NodeLoad};
use tessel_wire::{ClusterMap, HostId, NodeId};

use super::{crowding, plan};

/// A node is overloaded if its event loop is busier than this, and this many times as busy as the mean.
/// A busier loop works in larger batches, so a small difference in time stands for a large one in work.
const BUSY: f32 = 0.3;
const ABOVE_MEAN: f32 = 1.1;
/// A move must lower the load of the busier of its two nodes by this share of a core.
const LEAST_GAIN: f32 = 0.03;
/// The most moves in one plan, since each takes a search of all the nodes.
const MAX_SHIFTS: usize = 32;

/// What each node last reported.
pub type Reports = BTreeMap<NodeId, NodeLoad>;

/// A move that would relieve a node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shift {
    /// The host that moves.
    pub host: HostId,
    /// The node that is relieved.
    pub from: NodeId,
    /// The node that takes its place.
    pub to: NodeId,
    /// What it is relieved of.
    pub relief: Relief,
}

/// What a [`Shift`] takes off a node.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Relief {
    /// The host's lead, which takes this share of a core.
    Lead(f32),
    /// Its replica, which takes this many bytes.
    Replica(u64),
}

impl Shift {
    /// Orders the move. The order carries the map's epoch, so the caller must raise the epoch first.
    pub fn order(self, map: &mut ClusterMap) {
        let Self { host, from, to, relief } = self;
        if map.hosts[&host][0] == from {
            map.hosting.heirs.insert(host, to);
        }
        if let Relief::Replica(_) = relief {
            let replaced = map.hosts[&host].iter().map(|&it| if it == from { to } else { it });
            plan::order(map, host, replaced.collect());
        }
    }
}

/// The nodes that are much busier than the rest, or are short of memory.
pub fn overloaded(reports: &Reports) -> BTreeSet<NodeId> {
    let limit = busy_limit(reports);
    let over = reports.iter().filter(|(_, load)| load.busy > limit || room(load) < 0);
    over.map(|(&node, _)| node).collect()
}

/// The nodes that might have no room for another replica. A node stays one until it has room for two.
pub fn full(map: &ClusterMap, reports: &Reports) -> BTreeSet<NodeId> {
    let sizes = reports.values().flat_map(|load| &load.hosts).map(|host| host.bytes);
    let largest = sizes.fold(1, u64::max) as i64;
    let is_full = |node: &NodeId| {
        let was_full = map.hosting.full.contains(node);
        reports.get(node).map_or(was_full, |it| room(it) >> u8::from(was_full) < largest)
    };
    map.members.keys().copied().filter(is_full).collect()
}

/// The moves that would relieve the `sources`. Each node is the destination of at most one.
pub fn shifts(
    map: &ClusterMap,
    reports: &Reports,
    sources: &BTreeSet<NodeId>,
    may_move: impl Fn(HostId) -> bool,
) -> Vec<Shift> {
    let (mut targets, limit) = (at_rest(map, reports), busy_limit(reports));
    let mut sources = Vec::from_iter(sources.iter().filter_map(|it| targets.remove_entry(it)));
    sources.sort_by(|a, b| b.1.busy.total_cmp(&a.1.busy));
    let mut shifts = Vec::new();
    for (from, load) in sources {
        let is_free = |it: &&HostLoad| may_move(it.host) && can_leave(map, it.host, from);
        let mut hosts = Vec::from_iter(load.hosts.iter().filter(is_free));
        let (mut busy, mut room) = (load.busy, room(load));
        while shifts.len() < MAX_SHIFTS {
            let choice = Choice { map, from, hosts: &hosts, targets: &targets };
            let for_memory = (room < 0).then(|| choice.replica()).flatten();
            let for_load = || (busy > limit).then(|| choice.lead(busy)).flatten();
            let Some(shift) = for_memory.or_else(for_load) else { break };
            match shift.relief {
                Relief::Lead(share) => busy -= share,
                Relief::Replica(bytes) => room += bytes as i64,
            }
            hosts.retain(|it| it.host != shift.host);
            targets.remove(&shift.to);
            shifts.push(shift);
        }
    }
    shifts
}

/// The hosts that could leave one node, and the nodes that could take them.
struct Choice<'a> {
    map: &'a ClusterMap,
    from: NodeId,
    hosts: &'a [&'a HostLoad],
    targets: &'a BTreeMap<NodeId, &'a NodeLoad>,
}

impl Choice<'_> {
    /// The lead whose move gains most. A follower's node is preferred, since it needs no copy.
    fn lead(&self, busy: f32) -> Option<Shift> {
        let options = self.hosts.iter().filter(|it| it.busy >= LEAST_GAIN).filter_map(|it| {
            let follows = |node: &NodeId| self.map.hosts[&it.host].contains(node);
            let roomy = self.targets.iter().filter(|(_, load)| fits(it, load));
            let idlest = roomy.min_by(|a, b| a.1.busy.total_cmp(&b.1.busy));
            let followers = self.map.hosts[&it.host].iter();
            let followers = followers.filter_map(|node| self.targets.get_key_value(node));
            let cost = |(node, load): &(&NodeId, &&NodeLoad)| {
                load.busy + if follows(node) { 0.0 } else { 2.0 * LEAST_GAIN }
            };
            let (&to, load) = followers.chain(idlest).min_by(|a, b| cost(a).total_cmp(&cost(b)))?;
            let shift = Shift { host: it.host, from: self.from, to, relief: Relief::Lead(it.busy) };
            Some((it.busy.min(busy - load.busy - it.busy), shift))
        });
        let best = options.max_by(|a, b| a.0.total_cmp(&b.0));
        best.filter(|&(gain, _)| gain >= LEAST_GAIN).map(|(_, shift)| shift)
    }

    /// The largest replica that another node has room for, and would keep as safe.
    fn replica(&self) -> Option<Shift> {
        let Self { map, from, .. } = *self;
        let mut hosts = Vec::from_iter(self.hosts.iter().filter(|it| it.bytes > 0));
        hosts.sort_by_key(|it| it.bytes);
        hosts.into_iter().rev().find_map(|it| {
            let others = Vec::from_iter(map.holders(it.host).filter(|&node| node != from));
            let mut roomy = Vec::from_iter(self.targets.iter().filter(|(_, load)| fits(it, load)));
            roomy.sort_by_key(|(_, load)| room(load));
            let to = roomy.into_iter().map(|(&node, _)| node).rfind(|&node| {
                !others.contains(&node)
                    && crowding(map, node, &others) <= crowding(map, from, &others)
            })?;
            Some(Shift { host: it.host, from, to, relief: Relief::Replica(it.bytes) })
        })
    }
}

/// The permanent nodes in service that no move involves, and whose reports are up to date.
fn at_rest<'a>(map: &ClusterMap, reports: &'a Reports) -> BTreeMap<NodeId, &'a NodeLoad> {
    let moving = BTreeSet::from_iter(map.moves.keys().flat_map(|&host| map.holders(host)));
    let leads = BTreeSet::from_iter(map.hosts.iter().map(|(&host, replicas)| (replicas[0], host)));
    let is_at_rest = |&(node, load): &(NodeId, &NodeLoad)| {
        let mapped = leads.range((node, HostId(0))..=(node, HostId(u32::MAX))).map(|it| it.1);
        (map.is_active(node) && map.members[&node].permanent && !moving.contains(&node))
            && mapped.eq(load.hosts.iter().filter(|it| it.leads).map(|it| it.host))
    };
    reports.iter().map(|(&node, load)| (node, load)).filter(is_at_rest).collect()
}

fn can_leave(map: &ClusterMap, host: HostId, node: NodeId) -> bool {
    let Some(replicas) = map.hosts.get(&host) else { return false };
    let is_tied = map.owner(host) == Some(node) || map.hosting.pinned.contains(&host);
    (host != HostId::DIRECTORY && replicas.contains(&node) && !(replicas[0] == node && is_tied))
        && replicas.iter().all(|&it| map.is_active(it))
}

fn busy_limit(reports: &Reports) -> f32 {
    let total: f32 = reports.values().map(|load| load.busy).sum();
    BUSY.max(ABOVE_MEAN * total / reports.len().max(1) as f32)
}

fn room(load: &NodeLoad) -> i64 {
    load.room_bytes.unwrap_or(i64::MAX)
}

/// Whether a node has room for `host` twice over, since its size is only an estimate.
fn fits(host: &HostLoad, load: &NodeLoad) -> bool {
    room(load) / 2 >= host.bytes as i64
}

#[cfg(test)]
mod tests {
    use tessel_wire::{ClusterId, Member};

    use super::*;
    use crate::tests::settle;

    /// Six nodes, and twelve hosts. Node 1 leads hosts 1 and 7.
    fn cluster() -> ClusterMap {
        let member =
            |n: u8| Member { machine: n.to_string(), permanent: true, ..Member::default() };
        let mut map = crate::found(ClusterId(1), (0..6).map(member).collect());
        crate::hosts::add_spares(&mut map, 12).unwrap();
        settle(&mut map);
        map
    }

    /// The reports if each host takes this `share` of its leader's core, and a byte for its number.
    fn reports(map: &ClusterMap, share: impl Fn(HostId) -> f32) -> Reports {
        let load = |&node: &NodeId| {
            let hosts = Vec::from_iter(map.replicas_on(node).map(|host| {
                let leads = map.hosts[&host][0] == node;
                let busy = if leads { share(host) } else { 0.0 };
                HostLoad { host, leads, busy, bytes: host.0.into(), ..HostLoad::default() }
            }));
            (node, NodeLoad { busy: hosts.iter().map(|it| it.busy).sum(), room_bytes: None, hosts })
        };
        map.members.keys().map(load).collect()
    }

    fn rebalance(map: &mut ClusterMap, reports: &Reports) -> Vec<Shift> {
        let shifts = shifts(map, reports, &overloaded(reports), |_| true);
        map.hosting.full = full(map, reports);
        shifts.iter().for_each(|shift| shift.order(map));
        settle(map);
        shifts
    }

    #[test]
    fn steady_loads_come_to_rest_and_the_busiest_node_never_gets_busier() {
        let mut moves = 0;
        for seed in 0..300 {
            let (mut rng, mut map) = (fastrand::Rng::with_seed(seed), cluster());
            let shares = Vec::from_iter((0..13).map(|_| rng.f32().powi(3) / 2.0));
            let mut peak = f32::MAX;
            let is_at_rest = (0..6).any(|_| {
                let reports = reports(&map, |host| shares[host.0 as usize]);
                let busiest = reports.values().map(|it| it.busy).fold(0.0, f32::max);
                assert!(busiest <= std::mem::replace(&mut peak, busiest), "seed {seed}");
                let shifts = rebalance(&mut map, &reports);
                moves += shifts.len();
                shifts.is_empty()
            });
            assert!(is_at_rest, "seed {seed}");
        }
        assert!(moves > 200, "{moves}");
    }

    /// These were measured on real nodes, of which the first led six hosts and the others one each.
    #[test]
    fn a_node_with_most_of_the_leads_is_overloaded() {
        let loads = [0.55, 0.44, 0.44, 0.44].map(|busy| NodeLoad { busy, ..NodeLoad::default() });
        assert_eq!(overloaded(&(1..).map(NodeId).zip(loads).collect()), [NodeId(1)].into());
    }

    #[test]
    fn a_pin_or_an_old_report_moves_nothing() {
        let mut map = cluster();
        let reports = reports(&map, |host| if host.0 % 6 == 1 { 0.4 } else { 0.0 });
        map.hosting.pinned.insert(HostId(7));
        assert_eq!(rebalance(&mut map, &reports), []);
        map.hosting.pinned.clear();
        assert!(matches!(rebalance(&mut map, &reports)[..], [Shift { host: HostId(7), .. }]));
        assert_eq!(rebalance(&mut map, &reports), []);
    }

    #[test]
    fn a_node_that_is_short_of_memory_sheds_its_largest_replicas_and_gets_none_back() {
        let (mut map, node) = (cluster(), NodeId(1));
        let mut kept = Vec::from_iter(map.replicas_on(node));
        kept.truncate(kept.len() - 2);
        let mut reports = reports(&map, |_| 0.0);
        reports.entry(node).and_modify(|load| load.room_bytes = Some(-13));
        assert_eq!(rebalance(&mut map, &reports).len(), 2);
        assert_eq!(Vec::from_iter(map.replicas_on(node)), kept);
    }
}
