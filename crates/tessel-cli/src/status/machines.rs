//! Which hosts depend on one machine, and which wait for a second.
//!
//! A dependence is a risk and not a problem. Nothing is broken, and scripts that wait for `healthy`
//! between restarts must also work on one machine or two.

use std::collections::{BTreeMap, BTreeSet};

use tessel_launch::Survey;
use tessel_wire::{ClusterMap, HostId, NodeId};

use crate::output::{listed, one_line};

/// Why one machine's loss would stop a host.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    OneMachine,
    TwoMachines,
    ReplicaIsOut,
}

pub fn is_one_machine(map: &ClusterMap) -> bool {
    machines(map, map.members.keys().copied()).len() < 2
}

/// One sentence for each cause, with its hosts and its remedy.
pub fn risks(survey: &Survey) -> Vec<String> {
    let map = &survey.map;
    if is_one_machine(map) {
        let risk = "Every node is on one machine, so its loss would lose every host. Add nodes on two \
                    more machines, or keep a `tessel backup` elsewhere.";
        return vec![risk.into()];
    }
    let mut causes = BTreeMap::<Cause, (Vec<HostId>, BTreeSet<&str>)>::new();
    for (&host, replicas) in &map.hosts {
        let cause = match machines(map, replicas.iter().copied()).len() {
            ..2 => Cause::OneMachine,
            2 => Cause::TwoMachines,
            _ => Cause::ReplicaIsOut,
        };
        let vital = vital(survey, host);
        if !vital.is_empty() {
            let (hosts, machines) = causes.entry(cause).or_default();
            hosts.push(host);
            machines.extend(vital);
        }
    }
    let staying = map.members.iter().filter(|(node, it)| it.permanent && !map.is_leaving(**node));
    let spread = match machines(map, staying.map(|(&node, _)| node)).len() {
        ..3 => "Add nodes with `tessel node --join`, until three machines have one.",
        _ => "They spread to three by themselves, once every node is up and in service.",
    };
    let line = |(cause, (hosts, machines)): (Cause, (Vec<HostId>, BTreeSet<&str>))| {
        let (why, remedy) = match cause {
            Cause::OneMachine => ("and lose data, since the replicas are on one machine", spread),
            Cause::TwoMachines => ("since the replicas are on only two machines", spread),
            Cause::ReplicaIsOut => {
                ("while a replica is out", "Stop no other node until it is back.")
            }
        };
        let machines = Vec::from_iter(machines.into_iter().map(one_line)).join(" or ");
        format!(
            "One machine's loss ({machines}) would stop {}, {why}. {remedy}",
            listed("host", hosts)
        )
    };
    causes.into_iter().map(line).collect()
}

/// The machines whose loss would stop `host`, as its replicas are now. Empty if it has stopped already.
pub fn vital(survey: &Survey, host: HostId) -> Vec<&str> {
    let Some(leader) = survey.leader(host).and_then(|node| survey.replica(host, node)) else {
        return Vec::new();
    };
    let (map, backers) = (&survey.map, survey.backers(host, leader));
    let is_vital = |machine: &&str| {
        let others =
            || backers.iter().copied().filter(|&it| !machines(map, [it]).contains(machine));
        2 * others().count() <= leader.replica.voters.len()
            || (host != HostId::DIRECTORY && machines(map, others()).len() < 2)
    };
    machines(map, backers.iter().copied()).into_iter().filter(is_vital).collect()
}

/// Whether `host` has a leader that serves no one, because all the replicas behind it are on its own
/// machine.
pub fn awaits_second_machine(survey: &Survey, host: HostId) -> bool {
    let (map, Some((_, leader))) = (&survey.map, survey.elected(host)) else { return false };
    leader.leader.is_none()
        && host != HostId::DIRECTORY
        && machines(map, survey.backers(host, leader)).len() < 2
        && machines(map, map.holders(host)).len() >= 2
}

/// One sentence for all the hosts that wait for the same nodes.
pub fn waits(survey: &Survey) -> Vec<String> {
    let map = &survey.map;
    let mut waits = BTreeMap::<Vec<NodeId>, Vec<HostId>>::new();
    for &host in map.hosts.keys().filter(|&&host| awaits_second_machine(survey, host)) {
        let Some((leader, _)) = survey.elected(host) else { continue };
        let is_elsewhere = |&node: &NodeId| machines(map, [leader, node]).len() == 2;
        waits.entry(map.holders(host).filter(is_elsewhere).collect()).or_default().push(host);
    }
    let line = |(nodes, hosts): (Vec<NodeId>, Vec<HostId>)| {
        let advice = match nodes.iter().find(|&&node| survey.report(node).is_none()) {
            None => "If this lasts, check the network and the disk there.".to_owned(),
            Some(node) => format!(
                "Start node {node}. Or add a node on another machine, which can take its place after 45 \
                 seconds. If node {node} is gone for good, `tessel remove {node} --gone` lets commits go on \
                 with one machine, whose loss would then lose them."
            ),
        };
        format!(
            "Commits to {} wait for a second machine, and so do reads: they need {} to take part. \
             {advice}",
            listed("host", hosts),
            Vec::from_iter(nodes.iter().map(|node| format!("node {node}"))).join(" or "),
        )
    };
    waits.into_iter().map(line).collect()
}

/// The machines of those `nodes` that are still members in good standing.
fn machines(map: &ClusterMap, nodes: impl IntoIterator<Item = NodeId>) -> BTreeSet<&str> {
    let members = nodes.into_iter().filter(|&node| !map.has_dismissed(node));
    members.filter_map(|node| Some(map.members.get(&node)?.machine.as_str())).collect()
}

#[cfg(test)]
mod tests {
    use tessel_placement as placement;
    use tessel_wire::status::{CopyStatus, NodeStatus, ReplicaStatus, Role};
    use tessel_wire::{ClusterId, Member};

    use super::*;

    /// A cluster with one node for each letter, which is its machine's name. The first running
    /// replica of each host leads it, and serves it if `serves`.
    fn survey(letters: &str, down: &[u32], serves: bool) -> Survey {
        let member = |it: char| Member { machine: it.into(), permanent: true, ..Member::default() };
        let map = placement::found(ClusterId(1), letters.chars().map(member).collect());
        let is_up = |node: &&NodeId| !down.contains(&node.0);
        let copy = |node: NodeId, host: HostId| {
            let voters = map.hosts[&host].clone();
            let leads = voters.iter().find(is_up) == Some(&node);
            let role = if leads { Role::Leader } else { Role::Follower };
            let leader = (leads && (serves || host == HostId::DIRECTORY)).then(Default::default);
            let replica = ReplicaStatus { role, voters, ..Default::default() };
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
    fn a_machine_is_vital_if_the_other_replicas_are_too_few_or_on_one_machine() {
        let vital_to = |letters, down, host| vital(&survey(letters, down, true), host).concat();
        assert_eq!(vital_to("abc", &[], HostId(1)), "");
        assert_eq!(vital_to("abc", &[2], HostId(1)), "ac");
        assert_eq!(vital_to("aab", &[], HostId(1)), "ab");
        assert_eq!(vital_to("aab", &[], HostId::DIRECTORY), "a");
        assert_eq!(vital_to("ab", &[], HostId(2)), "b");
    }

    #[test]
    fn each_cause_gets_one_sentence_however_many_hosts_it_affects() {
        for (letters, down, words) in [
            ("aaaaaaaa", &[][..], "Every node is on one machine"),
            ("ab", &[], "(a or b) would stop hosts 0, 1 and 2, and lose data"),
            ("aabb", &[], "on only two machines. Add nodes with `tessel node --join`"),
            ("abc", &[3], "(a or b) would stop hosts 0, 1, 2 and 3, while a replica is out"),
        ] {
            let risks = risks(&survey(letters, down, true));
            assert!(matches!(&risks[..], [only] if only.contains(words)), "{risks:?}");
        }
        assert_eq!(risks(&survey("aabbcc", &[], true)), [""; 0]);
    }

    #[test]
    fn only_a_leader_whose_followers_share_its_machine_waits_for_another() {
        let waiting = waits(&survey("aab", &[3], false)).concat();
        assert!(waiting.starts_with("Commits to hosts 1, 2 and 3 wait for a second"), "{waiting}");
        assert!(waiting.contains("`tessel remove 3 --gone`"), "{waiting}");
        for (letters, down) in [("aaa", &[3][..]), ("abc", &[3]), ("aab", &[1]), ("aab", &[1, 3])] {
            assert_eq!(waits(&survey(letters, down, false)), [""; 0], "{letters} {down:?}");
        }
    }
}
