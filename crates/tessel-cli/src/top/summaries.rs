//! Asking every node how its workers' calls have gone, and the warnings that follow from that.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tessel_launch::{Probe, Survey, in_parallel};
use tessel_wire::calls::{Figures, Phase, SLOW, Summary};
use tessel_wire::worker::{Request, Response};
use tessel_wire::{Key, NodeId};

use crate::output::{counted, listed, one_line};
use crate::status::span;

/// How many slow kinds of call get a warning.
const WARNED_NAMES: usize = 3;

/// The summary of each node that has given one.
pub struct Summaries(pub BTreeMap<NodeId, Summary>);

impl Summaries {
    pub fn take(survey: &Survey, timeout: Duration) -> Self {
        let summary = |(node, response)| match response {
            Response::Calls(summary) => Some((node, *summary)),
            _ => None,
        };
        Self(ask_all(survey, &Request::Calls, timeout).filter_map(summary).collect())
    }

    /// The index of the record that has this counter field, if its host has said.
    pub fn record_of(&self, count: Key) -> Option<u64> {
        self.0.values().flat_map(|it| &it.records).find(|it| it.0 == count).map(|it| it.1)
    }

    /// Each name's recent figures over all nodes, and its calls a second.
    pub fn by_name(&self) -> BTreeMap<&str, (Figures, f64)> {
        let mut all = BTreeMap::<&str, (Figures, f64)>::new();
        for summary in self.0.values() {
            for (name, figures) in summary.recent.iter().filter(|it| it.1.latency.count() > 0) {
                let (sum, rate) = all.entry(name).or_default();
                sum.add(figures);
                *rate += figures.latency.count() as f64 / seconds(summary);
            }
        }
        all
    }

    /// A sentence about the requests that have long been waiting, and one for each name whose calls were slow.
    pub fn warnings(&self) -> Vec<String> {
        let overdue = || self.0.iter().filter(|(_, it)| it.overdue > 0);
        let waiting = overdue().map(|(_, it)| it.oldest_us).max().map(|oldest_us| {
            format!(
                "Calls are waiting: {} at {}, for up to {}.",
                counted(overdue().map(|(_, it)| it.overdue).sum(), "request"),
                listed("node", overdue().map(|(node, _)| node).take(8)),
                span(oldest_us),
            )
        });
        let mut slow = Vec::from_iter(self.by_name());
        slow.retain(|(_, (it, _))| Duration::from_micros(it.longest_us) >= SLOW);
        slow.sort_by_key(|(_, (it, _))| Reverse(it.longest_us));
        let warn = |(name, (it, _)): &(&str, (Figures, f64))| {
            let (name, longest) = (one_line(name), span(it.longest_us));
            format!(
                "Calls of `{name}` have lately taken up to {longest}. They spend the most time {}.",
                doing(it)
            )
        };
        waiting.into_iter().chain(slow.iter().take(WARNED_NAMES).map(warn)).collect()
    }
}

/// The span of a summary's recent figures.
pub fn seconds(summary: &Summary) -> f64 {
    (summary.recent_us as f64 / 1e6).max(1.0)
}

/// The phase that these calls spend the most time in.
pub fn main_phase(figures: &Figures) -> Phase {
    Phase::ACTIVE.into_iter().max_by_key(|&it| figures.spent.of(it)).expect("there are phases")
}

fn doing(figures: &Figures) -> &'static str {
    match main_phase(figures) {
        Phase::Admission => "waiting for admission",
        Phase::Reads => "waiting for reads",
        Phase::Locks => "on conflicts and locks",
        Phase::Disks => "waiting for commits to reach the disks",
        Phase::Body | Phase::Parked => "in their body",
    }
}

/// The responses of the nodes that answer.
pub fn ask_all(
    survey: &Survey,
    request: &Request,
    timeout: Duration,
) -> impl Iterator<Item = (NodeId, Response)> + use<> {
    let nodes = survey.nodes.values().flatten().map(|it| it.node);
    let ask = |node| {
        let (address, cluster) = (&survey.map.members[&node].address, survey.map.cluster);
        let mut line = Probe { address, cluster, node, timeout }.open().ok()?;
        Some((node, line.ask(request.clone()).ok()?))
    };
    in_parallel(nodes, ask).into_iter().flatten()
}
