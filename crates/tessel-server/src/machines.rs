//! Refuses a start that does not suit the cluster's kind (`tessel-wire/src/machines.rs`).

use tessel_wire::{ClusterMap, NodeId};

use crate::NodeError;
use crate::listener::is_local;

/// Fails if the folder's `map` is on one machine and a seed is on another.
pub fn check(map: &ClusterMap, node: NodeId, seeds: &[String]) -> Result<(), NodeError> {
    // A node in a container may be reached at a host that is not its own, and so may a sibling that has yet to join.
    let host_of = |address: &str| address.rsplit_once(':').map(|(host, _)| host.to_owned());
    let members = map.members.iter().filter(|(node, _)| !map.has_dismissed(**node));
    let hosts = Vec::from_iter(members.map(|(_, member)| host_of(&member.address)));
    let is_elsewhere = |seed: &&String| !hosts.contains(&host_of(seed)) && !is_local(seed);
    match map.is_on_one_machine().then(|| seeds.iter().find(is_elsewhere)).flatten() {
        Some(seed) => Err(NodeError::PeerElsewhere { node, seed: seed.clone() }),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use tessel_wire::{ClusterId, Member};

    use super::*;

    /// The addresses are reserved for documentation, and nothing is sent to them.
    fn refusal(machines: &str, seed: &str) -> Option<String> {
        let member = |(nth, machine): (usize, char)| Member {
            address: format!("192.0.2.{nth}:7400"),
            machine: machine.into(),
            permanent: true,
            ..Member::default()
        };
        let blank = ClusterMap { cluster: ClusterId(1), ..<_>::default() };
        let members = machines.chars().enumerate().map(member).collect();
        let map = tessel_placement::found_as(blank, members);
        check(&map, NodeId(1), &[seed.into()]).err().map(|it| it.to_string())
    }

    #[test]
    fn a_node_of_a_cluster_on_one_machine_refuses_a_peer_on_another() {
        let words = refusal("aaa", "192.0.2.9:7400").expect("it is refused");
        assert!(words.contains("192.0.2.9:7400") && words.contains("restore"), "{words}");
        assert_eq!(refusal("aaa", "192.0.2.1:7400"), None);
        assert_eq!(refusal("aaa", "192.0.2.1:7404"), None);
        assert_eq!(refusal("aaa", "127.0.0.1:7409"), None);
        assert_eq!(refusal("abc", "192.0.2.9:7400"), None);
    }
}
