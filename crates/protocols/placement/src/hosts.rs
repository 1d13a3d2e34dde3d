//! Hosts beyond one for each node: spare ones, those that programs ask for, and who takes them over.
//!
//! A host that a program asks for is **unborn** at first. Its nodes found its replicas, and the map
//! lists it among the hosts only once all of those take part.
//!
//! - Nothing is routed to an unborn host, so it has no data. If one of its nodes dies, it is dropped.
//! - No number is used twice, so a replica of a dropped host can never pass for one of another.
//! - A node that founds a replica late, by an old map, has only an old disk. Rejoining allows for that.

use std::cmp::Reverse;

use tessel_wire::{ClusterMap, Format, HostId, NodeId, Numbers, limits};

use super::loads::Loads;
use super::{REPLICAS, place};

/// The most hosts for each permanent node. Every replica has a file, and a share of each turn.
const HOSTS_PER_NODE: usize = 64;

/// Says why the cluster cannot have `more` hosts than it has, if it cannot.
pub fn check_room(map: &ClusterMap, more: usize) -> Result<(), String> {
    check_format(map, "more hosts than nodes")?;
    let nodes = map.members.values().filter(|member| member.permanent).count();
    let limit = limits::HOSTS.min(HOSTS_PER_NODE * nodes);
    if (map.hosts.len() + map.hosting.unborn.len()).saturating_add(more) > limit + 1 {
        return Err(format!(
            "this cluster may have at most {limit} hosts: {HOSTS_PER_NODE} for each permanent \
             node, and {} in all",
            limits::HOSTS
        ));
    }
    Ok(())
}

/// Says that `what` needs a finalised upgrade, if the cluster has not had one.
pub fn check_format(map: &ClusterMap, what: &str) -> Result<(), String> {
    match map.formats.in_use >= Format::V0_3 {
        true => Ok(()),
        false => Err(format!(
            "a cluster can have {what} only with release 0.3 on every node, and after `tessel \
             upgrade finalise`"
        )),
    }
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
        let host = next_host(map);
        place(map, host, home, &[]);
        map.hosting.heirs.insert(host, home);
    }
    Ok(())
}

/// The host, perhaps still unborn, that was made for the request with this `token`.
pub fn made_for(map: &ClusterMap, token: u64) -> Option<HostId> {
    map.hosting.requested.iter().find(|(_, it)| **it == token).map(|(&host, _)| host)
}

/// Adds an unborn host for each new request, on the node that leads the fewest.
pub fn conceive(map: &mut ClusterMap, tokens: impl IntoIterator<Item = u64>) {
    // The unborn hosts are listed with the others meanwhile, so that they count as load.
    let mut unborn = Vec::from_iter(map.hosting.unborn.keys().copied());
    map.hosts.append(&mut map.hosting.unborn);
    for token in tokens {
        if made_for(map, token).is_none()
            && check_room(map, 1).is_ok()
            && let Some(home) = Loads::of(map).least_leading()
        {
            let host = next_host(map);
            place(map, host, home, &[]);
            map.hosting.requested.insert(host, token);
            unborn.push(host);
        }
    }
    map.hosting.unborn = unborn.iter().filter_map(|host| map.hosts.remove_entry(host)).collect();
}

/// Lists the unborn hosts whose replicas all take part, and drops those that have lost a node.
pub fn deliver(map: &mut ClusterMap, takes_part: impl Fn(HostId, NodeId) -> bool) {
    for (host, replicas) in std::mem::take(&mut map.hosting.unborn) {
        if replicas.iter().any(|&node| !map.is_active(node)) {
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
    let may_adopt = is_permanent && map.formats.in_use >= Format::V0_3;
    let adopted = vacant(map, silent).filter(|_| may_adopt);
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

fn next_host(map: &mut ClusterMap) -> HostId {
    let last_host = HostId(map.numbers().last_host.0 + 1);
    map.hosting.numbers = Some(Numbers { last_host, ..map.numbers() });
    last_host
}
