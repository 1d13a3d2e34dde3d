//! Decides where replicas go when a cluster is founded and when a node joins. `plan` decides all
//! later moves.

pub mod balance;
pub mod enrolment;
pub mod hosts;
mod loads;
mod plan;
pub mod room;
#[cfg(test)]
mod tests;
mod whereabouts;

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::reclaim::Sponsors;
use tessel_wire::{ClusterId, ClusterMap, HostId, Member, NodeId};

pub use self::plan::{arrive, can_replace, plan, recall};
pub use self::whereabouts::Whereabouts;

const FOLLOWERS: usize = 2;
const REPLICAS: usize = FOLLOWERS + 1;
const FALLBACKS: usize = 4;

/// The map of a new cluster. Its members are numbered from 1, in the order given.
pub fn found(cluster: ClusterId, members: Vec<Member>) -> ClusterMap {
    found_as(ClusterMap { cluster, ..ClusterMap::default() }, members)
}

/// As [`found`], with the id, the formats and the settings of a map that is otherwise `blank`.
pub fn found_as(blank: ClusterMap, members: Vec<Member>) -> ClusterMap {
    let members: BTreeMap<_, _> = (1..).map(NodeId).zip(members).collect();
    let name_hosts: Vec<_> = members.keys().map(|node| HostId(node.0)).collect();
    let mut map = ClusterMap { epoch: 1, members, name_hosts, ..blank };
    map.record_kind();
    for host in map.name_hosts.clone() {
        place(&mut map, host, NodeId(host.0), ClusterMap::is_active);
    }
    place(&mut map, HostId::DIRECTORY, NodeId(1), ClusterMap::is_active);
    map
}

/// Adds a node, which takes over a host that no member owns, or else gets a new one.
pub fn join(map: &mut ClusterMap, member: Member) -> NodeId {
    join_avoiding(map, member, &[])
}

/// As [`join`], with no follower on the `silent` nodes. A new host would wait for them.
pub fn join_avoiding(map: &mut ClusterMap, member: Member, silent: &[NodeId]) -> NodeId {
    let (node, new_host) = hosts::admit(map, member.permanent, silent);
    map.members.insert(node, member);
    if let Some(host) = new_host {
        let away = silent.iter().copied().collect();
        place(map, host, node, |map, it| hosts::can_follow(map, it, &away));
    }
    map.epoch += 1;
    node
}

/// The sponsors of the workers of `node`: its own host, and the one half way round from that. Replicas
/// are placed on neighbours, so the two are unlikely to be away together.
pub fn sponsors(map: &ClusterMap, node: NodeId) -> Sponsors {
    let home = map.own_host(node);
    let round = map.hosts.range(home..).chain(map.hosts.range(..home)).map(|(&host, _)| host);
    let mut round = round.filter(|&host| host != HostId::DIRECTORY).peekable();
    let first = round.peek().copied().unwrap_or(home);
    Sponsors([first, round.nth(map.hosts.len().saturating_sub(1) / 2).unwrap_or(first)])
}

/// The addresses of a few nodes that the workers of `node` can use if it fails. They are the next
/// nodes in order, on different machines where possible.
pub fn fallbacks(map: &ClusterMap, node: NodeId) -> Vec<String> {
    let others = map.members.range(NodeId(node.0 + 1)..).chain(map.members.range(..node));
    let staying = others.filter(|(node, member)| member.permanent && !map.is_leaving(**node));
    let (mut machines, mut apart, mut rest) = (BTreeSet::new(), Vec::new(), Vec::new());
    for (_, member) in staying {
        if machines.insert(&member.machine) { &mut apart } else { &mut rest }.push(member);
        if apart.len() == FALLBACKS {
            break;
        }
    }
    apart.into_iter().chain(rest).take(FALLBACKS).map(|member| member.address.clone()).collect()
}

/// Gives `host` the replicas that it should have, or fewer if there are too few nodes. The number is odd,
/// since one more would tolerate no more failures. A node that is drained or full is the last choice.
fn place(
    map: &mut ClusterMap,
    host: HostId,
    home: NodeId,
    can_follow: impl Fn(&ClusterMap, NodeId) -> bool,
) {
    let mut load = BTreeMap::<NodeId, usize>::new();
    for &follower in map.hosts.values().flat_map(|replicas| &replicas[1..]) {
        *load.entry(follower).or_default() += 1;
    }
    let mut replicas = vec![home];
    let followers = map.wanted_count(host) - 1;
    for _ in 0..followers {
        let best = (map.members.iter())
            .filter(|(node, member)| {
                (member.permanent && can_follow(map, **node) && !replicas.contains(node))
                    && fits(map, **node, &replicas)
            })
            .min_by_key(|(node, _)| {
                let (_, in_zone) = crowding(map, **node, &replicas);
                // Break ties in favour of the next nodes in order, wrapping around.
                (
                    (!map.is_active(**node), in_zone, map.hosting.full.contains(node)),
                    load.get(node).map_or(0, |n| n / followers),
                    node.0.wrapping_sub(home.0),
                )
            });
        replicas.extend(best.map(|(&node, _)| node));
    }
    if replicas.len().is_multiple_of(2) {
        replicas.pop();
    }
    map.hosts.insert(host, replicas);
}

/// Whether `node` may have a replica beside the other `replicas`.
fn fits(map: &ClusterMap, node: NodeId, replicas: &[NodeId]) -> bool {
    map.is_on_one_machine() || crowding(map, node, replicas).0 == 0
}

/// How many of the other `replicas` share a machine with `node`, and how many share a zone.
fn crowding(map: &ClusterMap, node: NodeId, replicas: &[NodeId]) -> (usize, usize) {
    let Member { machine, zone, .. } = &map.members[&node];
    let others =
        || replicas.iter().filter(|&&replica| replica != node).map(|replica| &map.members[replica]);
    let on_machine = others().filter(|other| other.machine == *machine).count();
    (on_machine, others().filter(|other| !zone.is_empty() && other.zone == *zone).count())
}
