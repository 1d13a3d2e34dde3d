//! Which hosts depend on one machine, and which nodes are on a machine where they cannot take part.
//!
//! A dependence is a risk and not a problem. Nothing is broken, and scripts that wait for `healthy`
//! between restarts must also work on one machine.

use std::collections::{BTreeMap, BTreeSet};

use tessel_launch::Survey;
use tessel_wire::{ClusterMap, HostId, NodeId};

use crate::output::{listed, one_line};

/// A sentence on the hosts that one machine's loss would stop, if there are any.
pub fn risks(survey: &Survey) -> Vec<String> {
    let map = &survey.map;
    if map.is_on_one_machine() {
        let risk = "Every node is on one machine, so its loss would lose every host. Keep a `tessel \
                    backup` elsewhere, or restore one into a cluster of three machines.";
        return vec![risk.into()];
    }
    let hosts = Vec::from_iter(map.hosts.keys().filter(|&&host| !vital(survey, host).is_empty()));
    let machines = BTreeSet::from_iter(hosts.iter().flat_map(|&&host| vital(survey, host)));
    let machines = Vec::from_iter(machines.into_iter().map(one_line)).join(" or ");
    Vec::from_iter((!hosts.is_empty()).then(|| {
        format!(
            "One machine's loss ({machines}) would stop {}, while a replica is out. Stop no other \
             node until it is back.",
            listed("host", hosts)
        )
    }))
}

/// The machines whose loss would stop `host`, as its replicas are now. Empty if it has stopped already.
pub fn vital(survey: &Survey, host: HostId) -> Vec<&str> {
    let Some(leader) = survey.leader(host).and_then(|node| survey.replica(host, node)) else {
        return Vec::new();
    };
    let (map, backers) = (&survey.map, survey.backers(host, leader));
    let fit = Vec::from_iter(backers.iter().filter(|&&it| survey.unfit(host, it).is_none()));
    let is_vital = |machine: &&str| {
        let others = fit.iter().filter(|&&&it| !map.machines([it]).contains(machine));
        2 * others.count() <= leader.replica.voters.len()
    };
    map.machines(backers.iter().copied()).into_iter().filter(is_vital).collect()
}

/// A sentence for each two nodes that a move to another machine has brought together, or has parted.
pub fn misplaced(map: &ClusterMap) -> Vec<String> {
    let mut pairs = BTreeMap::<(NodeId, NodeId), BTreeSet<HostId>>::new();
    for &host in map.hosts.keys() {
        for node in map.holders(host) {
            if let Some(other) = map.misplaced_beside(host, node) {
                pairs.entry((node.min(other), node.max(other))).or_default().insert(host);
            }
        }
    }
    let (place, remedy) = match map.is_on_one_machine() {
        true => {
            ("different machines", "The cluster is on one machine, so start all its nodes on one")
        }
        false => ("one machine", "Start one of them on another machine, or add a node on one"),
    };
    let line = |((one, other), hosts)| {
        format!(
            "Nodes {one} and {other} are now on {place}, so neither rejoins {} after a restart. \
             {remedy}, or correct --machine.",
            listed("host", hosts)
        )
    };
    pairs.into_iter().map(line).collect()
}

#[cfg(test)]
mod tests {
    use tessel_placement as placement;
    use tessel_wire::status::{CopyStatus, NodeStatus, ReplicaStatus, Role};
    use tessel_wire::{ClusterId, Member};

    use super::*;

    /// A cluster with one node for each letter, which is its machine's name. The first running
    /// replica of each host leads it.
    fn survey(letters: &str, down: &[u32]) -> Survey {
        let member = |it: char| Member { machine: it.into(), permanent: true, ..Member::default() };
        let map = placement::found(ClusterId(1), letters.chars().map(member).collect());
        let is_up = |node: &&NodeId| !down.contains(&node.0);
        let copy = |node: NodeId, host: HostId| {
            let voters = map.hosts[&host].clone();
            let first = voters.iter().find(is_up).copied();
            let leads = first == Some(node);
            let role = if leads { Role::Leader } else { Role::Follower };
            let leader = leads.then(Default::default);
            let replica = ReplicaStatus { role, voters, leader: first, ..Default::default() };
            CopyStatus { host, replica, leader, ..Default::default() }
        };
        let report = |&node: &NodeId| {
            let copies = map.replicas_on(node).map(|host| copy(node, host)).collect();
            (node, Ok(NodeStatus { copies, ..Default::default() }))
        };
        let nodes = map.members.keys().filter(is_up).map(report).collect();
        Survey { nodes, map: map.into(), served_unseen: [].into() }
    }

    #[test]
    fn a_machine_is_vital_if_the_other_replicas_are_too_few() {
        let vital_to = |letters, down| vital(&survey(letters, down), HostId(1)).concat();
        assert_eq!(vital_to("abc", &[]), "");
        assert_eq!(vital_to("abc", &[2]), "ac");
        assert_eq!(vital_to("aaa", &[]), "a");
    }

    #[test]
    fn each_cause_gets_one_sentence_however_many_hosts_it_affects() {
        for (letters, down, words) in [
            ("aaaaaaaa", &[][..], "Every node is on one machine"),
            ("abc", &[3], "(a or b) would stop hosts 0, 1, 2 and 3, while a replica is out"),
        ] {
            let risks = risks(&survey(letters, down));
            assert!(matches!(&risks[..], [only] if only.contains(words)), "{risks:?}");
        }
        assert_eq!(risks(&survey("aabbcc", &[])), [""; 0]);
    }

    #[test]
    fn nodes_that_a_move_has_brought_together_or_parted_are_named() {
        for (letters, words) in [("abc", "1 and 2 are now on one"), ("aaa", "on different")] {
            let mut map = ClusterMap::clone(&survey(letters, &[]).map);
            assert_eq!(misplaced(&map), [""; 0]);
            map.members.get_mut(&NodeId(1)).unwrap().machine = "b".into();
            assert!(misplaced(&map)[0].contains(words), "{:?}", misplaced(&map));
        }
    }
}
