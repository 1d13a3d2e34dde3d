//! Which nodes are running out of disk or memory.

use bytesize::ByteSize;
use tessel_launch::Survey;
use tessel_wire::capacity::{Headroom, Resource};

/// The problems: each resource of a node of which only the reserve is left.
pub fn shortages(survey: &Survey) -> impl Iterator<Item = String> {
    let effect = "Transactions that would store more on its hosts are refused";
    describe(survey, Headroom::is_short, "nearly full", effect)
}

/// The risks: each resource that is not yet short, but is getting there.
pub fn warnings(survey: &Survey) -> impl Iterator<Item = String> {
    let effect = "Once only that is left, transactions that would store more are refused";
    describe(survey, |it| it.is_low() && !it.is_short(), "filling up", effect)
}

fn describe(
    survey: &Survey,
    is_listed: fn(Headroom) -> bool,
    state: &str,
    effect: &str,
) -> impl Iterator<Item = String> {
    let reports = survey.nodes.values().flatten();
    let all = reports.flat_map(|report| report.headroom.iter().map(|&it| (report.node, it)));
    all.filter(move |&(_, it)| is_listed(it)).map(move |(node, it)| {
        let (free, reserve) = (ByteSize(it.free_bytes), ByteSize(it.reserve_bytes));
        let unless = match it.resource {
            Resource::Disk => ", unless their hosts can go on without this node",
            Resource::Memory => "",
        };
        format!(
            "The {0} of node {node} is {state}: it has {free} free, and needs {reserve} for its own \
             work. {effect}{unless}. Take or delete something, or give the node more {0}.",
            it.resource
        )
    })
}
