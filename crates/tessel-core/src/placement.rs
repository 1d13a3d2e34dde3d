//! Where copies go.

use std::collections::BTreeMap;

use tessel_wire::{ClusterId, ClusterMap, HostId, Member, NodeId};

const MIRRORS: usize = 2;

/// The map of a new cluster. Its members are numbered from 1, in the order given.
pub fn found(cluster: ClusterId, members: Vec<Member>) -> ClusterMap {
    let members: BTreeMap<_, _> = (1..).map(NodeId).zip(members).collect();
    let name_hosts: Vec<_> = members.keys().map(|&node| home_host(node)).collect();
    let mut map = ClusterMap { cluster, epoch: 1, members, hosts: BTreeMap::new(), name_hosts };
    for host in map.name_hosts.clone() {
        place(&mut map, host, NodeId(host.0));
    }
    place(&mut map, HostId::DIRECTORY, NodeId(1));
    map
}

/// Adds a node, and a host for it to be the home of.
pub fn join(map: &mut ClusterMap, member: Member) -> NodeId {
    let node = NodeId(map.hosts.last_key_value().map_or(1, |(host, _)| host.0 + 1));
    map.members.insert(node, member);
    place(map, home_host(node), node);
    map.epoch += 1;
    node
}

/// The host that was made for `node`.
pub fn home_host(node: NodeId) -> HostId {
    HostId(node.0)
}

/// Gives `host` three copies, or one where three cannot be had: two would tolerate no failure.
fn place(map: &mut ClusterMap, host: HostId, home: NodeId) {
    let mut load = BTreeMap::<NodeId, usize>::new();
    for &mirror in map.hosts.values().flat_map(|copies| &copies[1..]) {
        *load.entry(mirror).or_default() += 1;
    }
    let mut copies = vec![home];
    for _ in 0..MIRRORS {
        let crowded = |member: &Member| {
            copies.iter().filter(|copy| map.members[copy].machine == member.machine).count()
        };
        let best = (map.members.iter())
            .filter(|(node, member)| member.permanent && !copies.contains(node))
            .min_by_key(|(node, member)| {
                // Among equals, the next nodes round the ring.
                (
                    crowded(member),
                    load.get(node).map_or(0, |n| n / MIRRORS),
                    node.0.wrapping_sub(home.0),
                )
            });
        copies.extend(best.map(|(&node, _)| node));
    }
    if copies.len() <= MIRRORS {
        copies.truncate(1);
    }
    map.hosts.insert(host, copies);
}
