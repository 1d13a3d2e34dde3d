//! Which nodes are running out of disk or memory.

use bytesize::ByteSize;
use tessel_launch::Survey;
use tessel_wire::capacity::Headroom;

/// The problems: each resource of a node that has made its hosts refuse growth.
pub fn shortages(survey: &Survey) -> impl Iterator<Item = String> {
    let effect = "Transactions that would store more on its hosts are refused, and the rest go on.";
    describe(survey, Headroom::is_short, "nearly full", effect)
}

/// The risks: each resource that is not yet short, but is getting there.
pub fn warnings(survey: &Survey) -> impl Iterator<Item = String> {
    let effect = "Once only that is left, transactions that would store more are refused.";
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
        format!(
            "The {0} of node {node} is {state}: it has {free} free, and needs {reserve} for its own \
             work. {effect} Take or delete something, or give the node more {0}.",
            it.resource
        )
    })
}
