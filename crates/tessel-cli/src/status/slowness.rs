//! Says which machines are too slow to lead.

use tessel_launch::Survey;
use tessel_wire::status::Slowness;
use tessel_wire::{HostId, NodeId};

use crate::output::listed;

/// The slow machines that still lead, and so slow their hosts' commits.
pub fn problems(survey: &Survey) -> impl Iterator<Item = String> {
    let leading = survey.nodes.keys().filter(|&&node| still_leads(survey, node));
    leading.filter_map(|&node| describe(survey, node))
}

/// The slow machines that lead nothing. A distant machine stays so, and its cluster is healthy.
pub fn risks(survey: &Survey) -> Vec<String> {
    let relieved = survey.nodes.keys().filter(|&&node| !still_leads(survey, node));
    relieved.filter_map(|&node| describe(survey, node)).collect()
}

/// Whether `leader` keeps `host` from its home on purpose.
pub fn is_withheld(survey: &Survey, host: HostId, leader: NodeId) -> bool {
    survey.report(leader).is_some_and(|it| it.slowness.withheld.contains(&host))
}

fn still_leads(survey: &Survey, node: NodeId) -> bool {
    survey.report(node).is_some_and(|it| !it.slowness.kept.is_empty())
}

/// What to say, if `node` is the home of a host that it is too slow to lead, or leads one for want of a successor.
fn describe(survey: &Survey, node: NodeId) -> Option<String> {
    let Slowness { delays, conditions, kept, .. } = &survey.report(node)?.slowness;
    let withheld = survey.nodes.values().flatten().flat_map(|report| &report.slowness.withheld);
    let is_home = |host: &&HostId| {
        survey.map.hosts.contains_key(host) && survey.map.wanted(**host).first() == Some(&node)
    };
    let given_up = Vec::from_iter(withheld.filter(is_home));
    let outcome = match (&given_up[..], &kept[..]) {
        ([], []) => return None,
        (_, []) => format!("has been slow, so other nodes lead {}", listed("host", given_up)),
        _ => format!(
            "is slow, but it still leads {}, since each other replica is too busy, is short of room or has \
             been slow too",
            listed("host", kept)
        ),
    };
    let [round_trip, flush, stall] = [conditions.round_trip_us, delays.flush_us, delays.stall_us]
        .map(|us| format!("{:.1} ms", f64::from(us) / 1e3));
    Some(format!(
        "The machine of node {node} {outcome}. It now takes {round_trip} for a round trip and {flush} for a \
         flush, and waits {stall} for a core. If this lasts, mend the machine or run `tessel drain {node}`."
    ))
}

#[test]
fn a_slow_machine_is_a_problem_only_where_it_should_lead_or_does() {
    use tessel_wire::replica::Conditions;
    use tessel_wire::status::NodeStatus;
    let said = |node, withheld: &[HostId], kept: &[HostId]| {
        let conditions = Conditions { round_trip_us: 200_400, busy_percent: 0 };
        let (withheld, kept) = (withheld.to_vec(), kept.to_vec());
        let slowness = Slowness { conditions, withheld, kept, ..Slowness::default() };
        let nodes = [(NodeId(node), Ok(NodeStatus { slowness, ..NodeStatus::default() }))].into();
        let hosts = [(HostId(1), [1, 2, 3].map(NodeId).to_vec())].into();
        let map = tessel_wire::ClusterMap { hosts, ..Default::default() }.into();
        describe(&Survey { map, nodes, served_unseen: [].into() }, NodeId(node)).unwrap_or_default()
    };
    assert_eq!(said(1, &[], &[]) + &said(2, &[HostId(1)], &[]), "");
    let expected =
        "node 1 has been slow, so other nodes lead host 1. It now takes 200.4 ms for a round";
    assert!(said(1, &[HostId(1)], &[]).contains(expected));
    assert!(said(2, &[], &[HostId(1)]).contains("node 2 is slow, but it still leads host 1"));
}

#[test]
fn a_cluster_is_healthy_once_its_slow_machine_leads_nothing() {
    use tessel_wire::status::{CopyStatus, NodeStatus, ReplicaStatus};
    let (host, nodes) = (HostId(1), [1, 2, 3].map(NodeId));
    let counts = |withheld: &[HostId], kept: &[HostId]| {
        let report = |node| {
            let replica = ReplicaStatus {
                voters: nodes.to_vec(),
                leader: Some(nodes[1]),
                ..Default::default()
            };
            let mut hosted = CopyStatus { host, replica, ..Default::default() };
            let mut slowness = Slowness::default();
            if node == nodes[1] {
                hosted.leader = Some(Default::default());
                (slowness.withheld, slowness.kept) = (withheld.to_vec(), kept.to_vec());
            }
            (node, Ok(NodeStatus { copies: vec![hosted], slowness, ..Default::default() }))
        };
        let hosts = [(host, nodes.to_vec())].into();
        let map = tessel_wire::ClusterMap { hosts, ..Default::default() }.into();
        let survey = Survey { map, nodes: nodes.map(report).into(), served_unseen: [].into() };
        (super::problems::find(&survey).len(), risks(&survey).len())
    };
    assert_eq!(counts(&[], &[]), (1, 0));
    assert_eq!(counts(&[host], &[]), (0, 1));
    assert_eq!(counts(&[host], &[host]), (1, 1));
}
