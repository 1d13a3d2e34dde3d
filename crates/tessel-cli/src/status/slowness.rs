//! Says which machines are too slow to lead.

use tessel_launch::Survey;
use tessel_wire::status::Slowness;
use tessel_wire::{HostId, NodeId};

use crate::output::listed;

/// A problem, if `node` is the home of a host that it is too slow to lead, or leads one for want of a successor.
pub fn describe(survey: &Survey, node: NodeId) -> Option<String> {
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
