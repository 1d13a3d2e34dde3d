//! The whole cluster's hottest and most awaited variables, oldest transactions and most crowded parks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde_json::{Value, json};
use tessel_launch::Survey;
use tessel_wire::activity::{Awaited, Hot, LINES, Parking, Running, Stage, Worker};
use tessel_wire::{Key, NodeId};

use super::Names;
use super::names::Label;
use crate::output::{listed, say, table};

/// A terminal has less room than a page.
const PRINTED_LINES: usize = 5;

/// The nodes' lists, merged.
pub struct Activity {
    hot: Vec<Hot>,
    pub awaited: Vec<Awaited>,
    oldest: Vec<(NodeId, Running)>,
    parked: Vec<(NodeId, Parking)>,
}

impl Activity {
    pub fn of(survey: &Survey) -> Self {
        let (mut hot, mut oldest, mut crowds) = (Vec::new(), Vec::new(), BTreeMap::new());
        for report in survey.nodes.values().flatten() {
            let (node, activity) = (report.node, &report.activity);
            hot.extend(&activity.hot);
            oldest.extend(activity.oldest.iter().map(|running| (node, running.clone())));
            for parking in &activity.parked {
                let none = Parking { count: 0, ..parking.clone() };
                let (via, all) = crowds.entry(parking.key).or_insert((node, none));
                all.count += parking.count;
                if parking.longest_us > all.longest_us {
                    (*via, *all) = (node, Parking { count: all.count, ..parking.clone() });
                }
            }
        }
        let mut parked: Vec<_> = crowds.into_values().collect();
        hot.sort_by(|a: &Hot, b| b.heat().total_cmp(&a.heat()));
        oldest.sort_by_key(|(_, running)| Reverse(running.age_us));
        parked.sort_by_key(|(_, parking)| Reverse((parking.count, parking.longest_us)));
        hot.truncate(LINES);
        oldest.truncate(LINES);
        parked.truncate(LINES);
        let awaited = survey.nodes.values().flatten().flat_map(|it| &it.activity.awaited);
        Self { hot, awaited: Awaited::worst(awaited.copied()), oldest, parked }
    }

    /// The keys that it lists, each once.
    pub fn keys(&self) -> Vec<Key> {
        let parked = self.parked.iter().map(|(_, parking)| parking.key);
        let awaited = self.awaited.iter().map(|it| it.key);
        let keys: BTreeSet<_> =
            self.hot.iter().map(|hot| hot.key).chain(awaited).chain(parked).collect();
        keys.into_iter().collect()
    }

    pub fn print(&self, names: &Names) -> io::Result<()> {
        let hot = self.hot.iter().map(|Hot { key, writes_per_s, conflicts_per_s }| {
            let Label { path, kind } = names.of(*key);
            format!("{path}\t{kind}\t{}\t{writes_per_s:.0}\t{conflicts_per_s:.0}", key.host())
        });
        let awaited = self.awaited.iter().map(|Awaited { key, count, longest_us }| {
            let Label { path, kind } = names.of(*key);
            format!("{path}\t{kind}\t{}\t{count}\t{}", key.host(), span(*longest_us))
        });
        let oldest = self.oldest.iter().map(|(node, it)| {
            let (who, age, hosts) = (who(*node, &it.worker), span(it.age_us), &it.hosts);
            format!("{who}\t{age}\t{}\t{}\t{}", it.attempt, doing(it.stage), listed("host", hosts))
        });
        let parked = self.parked.iter().map(|(node, Parking { key, count, first, longest_us })| {
            let Label { path, kind } = names.of(*key);
            format!("{path}\t{kind}\t{count}\t{}\t{}", span(*longest_us), who(*node, first))
        });
        section("hottest variable\tkind\thost\twrites/s\tconflicts/s", hot)?;
        section("waiting for\tkind\thost\trequests\tlongest", awaited)?;
        section("oldest transaction\tage\tattempt\tdoing\ton", oldest)?;
        section("parked on\tkind\ttransactions\tlongest\twhose", parked)
    }

    /// Adds its lists to a status.
    pub fn add_to(&self, status: &mut Value, names: &Names) {
        let hot = self.hot.iter().map(|hot| {
            let Label { path, kind } = names.of(hot.key);
            json!({
                "variable": path,
                "kind": kind,
                "id": hot.key.var.to_string(),
                "host": hot.key.host(),
                "writes_per_s": hot.writes_per_s,
                "conflicts_per_s": hot.conflicts_per_s,
            })
        });
        let awaited = self.awaited.iter().map(|it| {
            let Label { path, kind } = names.of(it.key);
            json!({
                "variable": path,
                "kind": kind,
                "id": it.key.var.to_string(),
                "host": it.key.host(),
                "requests": it.count,
                "longest_ms": it.longest_us as f64 / 1e3,
            })
        });
        let oldest = self.oldest.iter().map(|(node, running)| {
            json!({
                "worker": who(*node, &running.worker),
                "age_ms": running.age_us as f64 / 1e3,
                "attempt": running.attempt,
                "doing": doing(running.stage),
                "hosts": running.hosts,
            })
        });
        let parked = self.parked.iter().map(|(node, parking)| {
            let Label { path, kind } = names.of(parking.key);
            json!({
                "variable": path,
                "kind": kind,
                "id": parking.key.var.to_string(),
                "host": parking.key.host(),
                "transactions": parking.count,
                "longest_ms": parking.longest_us as f64 / 1e3,
                "worker": who(*node, &parking.first),
            })
        });
        status["hottest"] = hot.collect();
        status["awaited"] = awaited.collect();
        status["oldest"] = oldest.collect();
        status["parked"] = parked.collect();
    }
}

fn section(heading: &str, rows: impl ExactSizeIterator<Item = String>) -> io::Result<()> {
    if rows.len() == 0 {
        return Ok(());
    }
    say("")?;
    table([heading.to_owned()].into_iter().chain(rows.take(PRINTED_LINES)))
}

fn who(node: NodeId, worker: &Worker) -> String {
    match &worker.process {
        Some(process) => {
            format!("pid {} on {}, via node {node}", process.pid, process.machine.escape_debug())
        }
        None => format!("session {}, via node {node}", worker.session),
    }
}

fn doing(stage: Stage) -> &'static str {
    match stage {
        Stage::Body => "running its body",
        Stage::Reading => "waiting to read",
        Stage::Committing => "committing",
    }
}

pub fn span(us: u64) -> String {
    match us / 1000 {
        ..1000 => format!("{:.1} ms", us as f64 / 1e3),
        ms => format!("{:.1} s", ms as f64 / 1e3),
    }
}
