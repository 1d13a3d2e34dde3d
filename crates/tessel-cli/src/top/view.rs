//! The nodes' summaries, merged into what `tessel top` prints and the live page draws.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Serialize;
use tessel_launch::Survey;
use tessel_wire::activity::Histogram;
use tessel_wire::calls::{Figures, KeyUse, Phase, REPORT_KEYS};
use tessel_wire::worker::{Request, Response};
use tessel_wire::{HostId, Key, NodeId};

use super::summaries::{Summaries, ask_all, main_phase, seconds};
use crate::output::listed;
use crate::status::{Activity, Names};

/// The most disks that are printed.
pub const DISKS: usize = 5;
/// The most pairs of a key and a name, and the most writers of each key.
const CONTENDED: usize = 16;
const WRITERS: usize = 4;
/// A disk is called slow if half its flushes take this long.
const SLOW_FLUSH_MS: f64 = 25.0;

/// The fields' names are those of the JSON.
#[derive(Serialize)]
pub struct View {
    /// About how far back the figures go.
    pub seconds: f64,
    /// How many nodes the cluster has.
    pub nodes: usize,
    pub calls: Vec<Call>,
    pub contended: Vec<Contended>,
    pub waiting: Vec<Waiting>,
    pub disks: Vec<Disk>,
    pub warnings: Vec<String>,
    /// Which nodes' calls are left out, and why.
    pub gaps: Vec<String>,
}

/// The calls of one name. Attempts and times are for each call.
#[derive(Serialize)]
pub struct Call {
    pub name: String,
    pub calls: u64,
    pub calls_per_s: f64,
    pub attempts: f64,
    pub conflicts: u64,
    pub failures: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub longest_ms: f64,
    pub mean_ms: BTreeMap<&'static str, f64>,
    pub mostly: &'static str,
    pub parked_ms: f64,
}

/// A key, and the names of the calls that have been seen to change it.
#[derive(Serialize)]
pub struct Place {
    pub variable: String,
    pub kind: String,
    pub host: HostId,
    pub written_by: Vec<String>,
}

/// A key on which the calls of one name have conflicted, and what each conflict made them wait.
#[derive(Serialize)]
pub struct Contended {
    #[serde(flatten)]
    pub key: Place,
    pub call: String,
    pub conflicts_per_s: f64,
    pub wait_ms: f64,
}

/// A key for which requests are waiting now.
#[derive(Serialize)]
pub struct Waiting {
    #[serde(flatten)]
    pub key: Place,
    pub requests: u64,
    pub longest_ms: f64,
}

#[derive(Serialize)]
pub struct Disk {
    pub node: NodeId,
    pub address: String,
    pub flushes_per_s: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl View {
    /// A sentence about the slowest disk, if it is slow enough to matter.
    pub fn slow_disk(&self) -> Option<String> {
        let Disk { node, p50_ms, .. } = self.disks.iter().find(|it| it.p50_ms >= SLOW_FLUSH_MS)?;
        Some(format!(
            "The disk of node {node} is slow: half its flushes take over {p50_ms:.0} ms. Commits that \
             need it wait, and so do reads of what they write."
        ))
    }

    /// The keys that a view would list, each once.
    pub fn keys(summaries: &Summaries, activity: &Activity) -> Vec<Key> {
        let contended = most_contended(summaries).into_iter().map(|((key, _), _)| key);
        let keys = BTreeSet::from_iter(contended.chain(activity.awaited.iter().map(|it| it.key)));
        keys.into_iter().take(REPORT_KEYS).collect()
    }

    /// This asks the nodes who writes the keys.
    pub fn of(
        survey: &Survey,
        summaries: &Summaries,
        activity: &Activity,
        names: &Names,
        timeout: Duration,
    ) -> Self {
        let writers = writers(survey, Self::keys(summaries, activity), timeout);
        let place = |key: Key| {
            let (label, written_by) =
                (names.of(key), writers.get(&key).cloned().unwrap_or_default());
            Place { variable: label.path, kind: label.kind, host: key.host(), written_by }
        };
        let contended = most_contended(summaries).into_iter().map(|((key, name), (it, rate))| {
            let wait_ms = ms(it.waited_us) / it.conflicts as f64;
            Contended { key: place(key), call: name.to_owned(), conflicts_per_s: rate, wait_ms }
        });
        let waiting = activity.awaited.iter().map(|it| Waiting {
            key: place(it.key),
            requests: it.count,
            longest_ms: ms(it.longest_us),
        });
        let mut calls = Vec::from_iter(summaries.by_name());
        calls.sort_by_key(|(_, (it, _))| Reverse(it.spent.active()));
        Self {
            seconds: summaries.0.values().map(seconds).fold(0.0, f64::max),
            nodes: survey.nodes.len(),
            calls: calls.iter().map(|(name, (it, rate))| call(name, it, *rate)).collect(),
            contended: contended.collect(),
            waiting: waiting.collect(),
            disks: disks(survey, summaries),
            warnings: summaries.warnings(),
            gaps: gaps(survey, summaries),
        }
    }
}

fn call(name: &str, it: &Figures, calls_per_s: f64) -> Call {
    let calls = it.latency.count();
    let mean_ms = |phase| ms(it.spent.of(phase)) / calls as f64;
    Call {
        name: name.to_owned(),
        calls,
        calls_per_s,
        attempts: it.attempts as f64 / calls as f64,
        conflicts: it.conflicts,
        failures: it.failures,
        p50_ms: quantile_ms(&it.latency, 0.5, it.longest_us),
        p99_ms: quantile_ms(&it.latency, 0.99, it.longest_us),
        longest_ms: ms(it.longest_us),
        mean_ms: Phase::ACTIVE.map(|phase| (phase.word(), mean_ms(phase))).into(),
        mostly: main_phase(it).word(),
        parked_ms: mean_ms(Phase::Parked),
    }
}

/// What one name has lost to one key, and its conflicts there each second.
type Losses = (KeyUse, f64);

/// The keys and names that have lost the most time.
fn most_contended(summaries: &Summaries) -> Vec<((Key, &str), Losses)> {
    let mut all = BTreeMap::<_, Losses>::new();
    for summary in summaries.0.values() {
        for (name, key, it) in &summary.contended {
            let (sum, rate) = all.entry((*key, name.as_str())).or_default();
            sum.add(*it);
            *rate += it.conflicts as f64 / seconds(summary);
        }
    }
    let mut all = Vec::from_iter(all);
    all.sort_by_key(|(_, (it, _))| Reverse((it.waited_us, it.conflicts)));
    all.truncate(CONTENDED);
    all
}

/// The names that have been seen to change each key most often.
fn writers(survey: &Survey, keys: Vec<Key>, timeout: Duration) -> BTreeMap<Key, Vec<String>> {
    if keys.is_empty() {
        return BTreeMap::new();
    }
    let mut counts = BTreeMap::<Key, BTreeMap<String, u64>>::new();
    for (_, response) in ask_all(survey, &Request::Writers(keys), timeout) {
        let Response::Writers(writers) = response else { continue };
        for (key, name, writes) in writers {
            let count = counts.entry(key).or_default().entry(name).or_default();
            *count = count.saturating_add(writes);
        }
    }
    let busiest = |(key, names): (Key, BTreeMap<String, u64>)| {
        let mut names = Vec::from_iter(names);
        names.sort_by_key(|&(_, count)| Reverse(count));
        (key, names.into_iter().take(WRITERS).map(|(name, _)| name).collect())
    };
    counts.into_iter().map(busiest).collect()
}

/// The disks that have been flushed lately, slowest first.
fn disks(survey: &Survey, summaries: &Summaries) -> Vec<Disk> {
    let used = summaries.0.iter().filter(|(_, it)| it.flushes.count() > 0);
    let mut disks = Vec::from_iter(used.map(|(&node, it)| Disk {
        node,
        address: survey.map.members[&node].address.clone(),
        flushes_per_s: it.flushes.count() as f64 / seconds(it),
        p50_ms: quantile_ms(&it.flushes, 0.5, it.flushes.sum_us),
        p99_ms: quantile_ms(&it.flushes, 0.99, it.flushes.sum_us),
    }));
    disks.sort_by(|a, b| (b.p50_ms + b.p99_ms).total_cmp(&(a.p50_ms + a.p99_ms)));
    disks
}

fn gaps(survey: &Survey, summaries: &Summaries) -> Vec<String> {
    let silent = survey.nodes.keys().copied().filter(|node| !summaries.0.contains_key(node));
    let silent = Vec::from_iter(silent);
    Vec::from_iter((!silent.is_empty()).then(|| {
        format!(
            "The calls through {} are left out, since there was no answer.",
            listed("node", silent)
        )
    }))
}

fn quantile_ms(times: &Histogram, fraction: f64, longest_us: u64) -> f64 {
    times.quantile_us(fraction, longest_us).unwrap_or(0.0) / 1e3
}

fn ms(us: u64) -> f64 {
    us as f64 / 1e3
}
