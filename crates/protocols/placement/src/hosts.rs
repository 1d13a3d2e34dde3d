//! Hosts beyond one for each node: spare ones, those that programs ask for, and who takes them over.
//!
//! A host that a program asks for is **unborn** at first. Its nodes found its replicas, and the map
//! lists it among the hosts only once all of those take part.
//!
//! - Nothing is routed to an unborn host, so it has no data. It is dropped if one of its nodes is
//!   **away**: stopped, silent or unable to keep up, though the map may not show that yet.
//! - An outage delays a new host, rather than leave it with fewer replicas or machines.
//! - No number is used twice, so a replica of a dropped host can never pass for one of another.
//! - A node that founds a replica late, by an old map, has only an old disk. Rejoining allows for that.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tessel_wire::placement::Wish;
use tessel_wire::{ClusterMap, HostId, NodeId, Numbers, Standing, limits};

use super::loads::Loads;
use super::{REPLICAS, place};

/// The most hosts for each permanent node. Every replica has a file, and a share of each turn.
const HOSTS_PER_NODE: usize = 64;
/// A spread collection can use this many times the nodes that it was made on. `journal/placement.md` has
/// the cost of each choice.
const SPREAD_HOSTS_PER_NODE: usize = 3;
/// The most spare hosts that one change of the map adds, since each takes a search of all the nodes.
const SPARES_AT_ONCE: usize = 64;

/// How many hosts the cluster may have, besides the directory.
pub fn most_hosts(map: &ClusterMap) -> usize {
    limits::HOSTS.min(HOSTS_PER_NODE * map.members.values().filter(|it| it.permanent).count())
}

/// Says why the cluster cannot have `more` hosts than it has, if it cannot.
pub fn check_room(map: &ClusterMap, more: usize) -> Result<(), String> {
    let limit = most_hosts(map);
    if (map.hosts.len() + map.hosting.unborn.len()).saturating_add(more) > limit + 1 {
        return Err(format!(
            "this cluster may have at most {limit} hosts: {HOSTS_PER_NODE} for each permanent \
             node, and {} in all",
            limits::HOSTS
        ));
    }
    Ok(())
}

/// Gives the map of a cluster that is yet to be founded `count` hosts in all.
pub fn add_spares(map: &mut ClusterMap, count: usize) -> Result<(), String> {
    let nodes = Vec::from_iter(map.members.keys().copied());
    let spares = (count.checked_sub(nodes.len()))
        .ok_or_else(|| format!("{} nodes need at least as many hosts", nodes.len()))?;
    if spares > 0 {
        check_room(map, spares)?;
    }
    for &home in nodes.iter().cycle().take(spares) {
        let host = add_on(map, home, &BTreeSet::new());
        map.hosting.heirs.insert(host, home);
    }
    Ok(())
}

/// The host, perhaps still unborn, that was made for the request with this `token`.
pub fn made_for(map: &ClusterMap, token: u64) -> Option<HostId> {
    map.hosting.requested.iter().find(|(_, it)| **it == token).map(|(&host, _)| host)
}

/// How many more hosts the cluster should make for a new spread collection, and could make now.
pub fn spares_lacking(map: &ClusterMap, away: &BTreeSet<NodeId>) -> usize {
    let nodes = map.staying().count();
    let wanted = (SPREAD_HOSTS_PER_NODE * nodes).min(limits::HOSTS / 2);
    let lacking = (wanted + 1).saturating_sub(map.hosts.len() + map.hosting.unborn.len());
    if check_room(map, lacking).is_ok() && can_found(map, away) { lacking } else { 0 }
}

/// Whether a new host would have as many replicas, on as many machines, as when no node is away.
fn can_found(map: &ClusterMap, away: &BTreeSet<NodeId>) -> bool {
    let reach = |counts: &dyn Fn(NodeId) -> bool| {
        let members = || map.members.iter().filter(|(node, it)| it.permanent && counts(**node));
        let machines = BTreeSet::from_iter(members().map(|(_, member)| &member.machine));
        [members().count(), machines.len()].map(|it| it.min(map.replication().count()))
    };
    let has_home = map.staying().any(|(node, _)| map.is_active(*node) && !away.contains(node));
    has_home && reach(&|node| can_follow(map, node, away)) == reach(&|_| true)
}

/// A drained node that is running can, as it keeps any replica that has no other machine to go to.
pub(crate) fn can_follow(map: &ClusterMap, node: NodeId, away: &BTreeSet<NodeId>) -> bool {
    (map.members.contains_key(&node) && map.standings.get(&node) <= Some(&Standing::Drained))
        && !(map.absent.contains(&node) || away.contains(&node))
}

/// Adds the unborn hosts that these wishes lack, each on the node that leads the fewest.
pub fn conceive(
    map: &mut ClusterMap,
    wishes: impl IntoIterator<Item = Wish>,
    away: &BTreeSet<NodeId>,
) {
    // The unborn hosts are listed with the others meanwhile, so that they count as load.
    let mut unborn = Vec::from_iter(map.hosting.unborn.keys().copied());
    map.hosts.append(&mut map.hosting.unborn);
    for wish in wishes {
        let lacking = match wish {
            Wish::Own(token) => usize::from(
                made_for(map, token).is_none()
                    && check_room(map, 1).is_ok()
                    && can_found(map, away),
            ),
            Wish::Spares => spares_lacking(map, away).min(SPARES_AT_ONCE),
        };
        for _ in 0..lacking {
            let Some(home) = Loads::of(map).least_leading(away) else { break };
            let host = add_on(map, home, away);
            if let Wish::Own(token) = wish {
                map.hosting.requested.insert(host, token);
            }
            unborn.push(host);
        }
    }
    map.hosting.unborn = unborn.iter().filter_map(|host| map.hosts.remove_entry(host)).collect();
}

/// Lists the unborn hosts whose replicas all take part, and drops those that have lost a node.
pub fn deliver(
    map: &mut ClusterMap,
    away: &BTreeSet<NodeId>,
    takes_part: impl Fn(HostId, NodeId) -> bool,
) {
    for (host, replicas) in std::mem::take(&mut map.hosting.unborn) {
        if replicas.iter().any(|&node| !can_follow(map, node, away)) {
            map.hosting.requested.remove(&host);
        } else if replicas.iter().all(|&node| takes_part(host, node)) {
            map.hosting.heirs.insert(host, replicas[0]);
            map.hosts.insert(host, replicas);
        } else {
            map.hosting.unborn.insert(host, replicas);
        }
    }
}

/// Numbers a node that joins, and gives it its own host. Returns that host too if it is a new one,
/// which has yet to be placed.
pub(crate) fn admit(
    map: &mut ClusterMap,
    is_permanent: bool,
    silent: &[NodeId],
) -> (NodeId, Option<HostId>) {
    let node = NodeId(map.numbers().last_node.0 + 1);
    let adopted = vacant(map, silent).filter(|_| is_permanent);
    if adopted.is_none() && map.hosting.numbers.is_none() {
        return (node, Some(HostId(node.0)));
    }
    map.hosting.numbers = Some(Numbers { last_node: node, ..map.numbers() });
    let host = adopted.unwrap_or_else(|| next_host(map));
    map.hosting.owners.insert(host, node);
    map.hosting.heirs.remove(&host);
    map.hosting.adopters.extend(adopted.map(|_| node));
    (node, adopted.is_none().then_some(host))
}

/// A spare host, or that of a departed node, from the node that leads the most. It must be able to move.
fn vacant(map: &ClusterMap, silent: &[NodeId]) -> Option<HostId> {
    let (hosting, loads) = (&map.hosting, Loads::of(map));
    let vacant = map.hosts.iter().filter(|&(&host, replicas)| {
        (host != HostId::DIRECTORY && map.owner(host).is_none())
            && !(hosting.requested.contains_key(&host) || hosting.pinned.contains(&host))
            && replicas.len() >= REPLICAS
            && replicas.iter().all(|node| map.is_active(*node) && !silent.contains(node))
    });
    vacant.map(|(&host, _)| host).min_by_key(|&host| Reverse(loads.leads(map.wanted(host)[0])))
}

/// Places a new host. The hosts of one node name their followers in different orders, so that different
/// nodes take over their leads if it fails.
fn add_on(map: &mut ClusterMap, home: NodeId, away: &BTreeSet<NodeId>) -> HostId {
    let (host, led) = (next_host(map), map.hosts.iter());
    let led = led.filter(|&(&it, replicas)| it != HostId::DIRECTORY && replicas[0] == home);
    let successors = Vec::from_iter(led.filter_map(|(_, replicas)| replicas.get(1).copied()));
    place(map, host, home, |map, node| can_follow(map, node, away));
    let turns = |node: &NodeId| successors.iter().filter(|it| *it == node).count();
    map.hosts.entry(host).and_modify(|replicas| replicas[1..].sort_by_key(turns));
    host
}

fn next_host(map: &mut ClusterMap) -> HostId {
    let last_host = HostId(map.numbers().last_host.0 + 1);
    map.hosting.numbers = Some(Numbers { last_host, ..map.numbers() });
    last_host
}

#[cfg(test)]
mod tests {
    use tessel_wire::{ClusterId, Member};

    use super::*;
    use crate::tests::settle;

    fn member(number: u32) -> Member {
        Member { machine: number.to_string(), permanent: true, ..Member::default() }
    }

    fn three_nodes() -> ClusterMap {
        crate::found(ClusterId(1), (1..=3).map(member).collect())
    }

    /// For each member, how many hosts have it at this place among their replicas.
    fn counts(map: &ClusterMap, place: usize) -> Vec<usize> {
        let count = |node| map.hosts.values().skip(1).filter(|it| it[place] == node).count();
        map.members.keys().copied().map(count).collect()
    }

    #[test]
    fn no_host_is_made_while_it_would_have_only_one_replica() {
        let mut map = three_nodes();
        map.absent.insert(NodeId(2));
        conceive(&mut map, [Wish::Own(1), Wish::Spares], &[].into());
        assert!(map.hosting.unborn.is_empty());
        map.absent.clear();
        (0..2).for_each(|_| conceive(&mut map, [Wish::Own(1), Wish::Spares], &[].into()));
        assert_eq!(Vec::from_iter(map.hosting.unborn.values().map(Vec::len)), [3; 6]);
    }

    /// The replicas of the hosts that are made among `nodes`, if `befall` has happened to node 2.
    fn made_after(nodes: u32, befall: Mishap) -> Vec<Vec<NodeId>> {
        let mut map = crate::found(ClusterId(1), (1..=nodes).map(member).collect());
        let mut away = BTreeSet::new();
        befall(&mut map, &mut away);
        conceive(&mut map, [Wish::Own(1), Wish::Spares], &away);
        deliver(&mut map, &away, |_, _| true);
        map.hosts.split_off(&HostId(nodes + 1)).into_values().collect()
    }

    type Mishap = fn(&mut ClusterMap, &mut BTreeSet<NodeId>);
    const STOPPED: Mishap = |_, away| _ = away.insert(NodeId(2));
    const FULL: Mishap = |map, _| _ = map.hosting.full.insert(NodeId(2));
    const DRAINED: Mishap = |map, _| _ = map.standings.insert(NodeId(2), Standing::Drained);
    const GONE: Mishap = |map, _| _ = map.standings.insert(NodeId(2), Standing::Gone);

    #[test]
    fn new_hosts_avoid_a_node_that_cannot_take_them() {
        for befall in [STOPPED, FULL, DRAINED, GONE] {
            let made = made_after(4, befall);
            assert!(!made.is_empty());
            assert!(made.iter().all(|it| it.len() == 3 && !it.contains(&NodeId(2))), "{made:?}");
        }
    }

    #[test]
    fn with_no_other_machine_a_running_node_follows_and_one_that_is_down_is_waited_for() {
        for befall in [FULL, DRAINED] {
            let made = made_after(3, befall);
            assert!(!made.is_empty() && made.iter().all(|it| it[1..].contains(&NodeId(2))));
        }
        assert_eq!([STOPPED, GONE].map(|befall| made_after(3, befall).len()), [0, 0]);
    }

    #[test]
    fn leads_stay_even_as_a_cluster_triples_and_shrinks_again() {
        let mut map = three_nodes();
        add_spares(&mut map, 9).unwrap();
        let of_first = map.hosts.values().filter(|it| it[0] == NodeId(1));
        assert_eq!(BTreeSet::from_iter(of_first.map(|it| it[1])).len(), 2, "successors");
        for all_at_once in [false, true, false] {
            let joiners = Vec::from_iter((4..=9).map(|it| crate::join(&mut map, member(it))));
            settle(&mut map);
            assert_eq!(counts(&map, 0), [1; 9]);
            for leavers in joiners.chunks(if all_at_once { 6 } else { 1 }) {
                map.standings.extend(leavers.iter().map(|&node| (node, Standing::Leaving)));
                settle(&mut map);
            }
            assert_eq!(counts(&map, 0), [3; 3]);
        }
    }
}
