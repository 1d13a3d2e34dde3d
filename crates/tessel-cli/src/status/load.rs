//! How busy each node and each host is.

use serde_json::{Value, json};
use tessel_launch::Survey;
use tessel_wire::placement::HostLoad;
use tessel_wire::{HostId, NodeId};

/// The share of a core that the node's event loop has lately used.
pub fn of_node(survey: &Survey, node: NodeId) -> Option<f32> {
    Some(survey.report(node)?.load.as_ref()?.busy)
}

/// What the leader of `host` reported.
fn of_host(survey: &Survey, host: HostId) -> Option<&HostLoad> {
    survey.report(survey.leader(host)?)?.load.as_ref()?.hosts.iter().find(|it| it.host == host)
}

/// The host's commits a second, size and busy share, as three cells of a table.
pub fn cells(survey: &Survey, host: HostId) -> String {
    of_host(survey, host).map_or("-\t-\t-".into(), |load| {
        format!("{:.0}\t{}\t{}", load.commits_per_s, mebibytes(load.bytes), percent(load.busy))
    })
}

pub fn to_json(survey: &Survey, host: HostId) -> Option<Value> {
    let HostLoad { commits, commits_per_s, bytes, busy, .. } = of_host(survey, host)?;
    Some(
        json!({ "commits": commits, "commits_per_s": commits_per_s, "bytes": bytes, "busy": busy }),
    )
}

pub fn percent(share: f32) -> String {
    format!("{:.0}%", 100.0 * share)
}

pub fn mebibytes(bytes: u64) -> String {
    format!("{:.1} MiB", bytes as f64 / f64::from(1 << 20))
}
