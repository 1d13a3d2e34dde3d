//! Checks P6 under overload. Overload may make callers wait, but it must not lower the rate of
//! commits for long, and it must end when the load does.

use std::collections::BTreeMap;
use std::ops::Range;

use super::health::{Health, Limit};
use crate::clock::{MILLISECOND, Nanos, SECOND};
use crate::findings::{Findings, Promise, Violation};
use crate::flood::output::TICK;
use crate::flood::{CALM, FloodRecord};

/// The longest gap between two commits of the flood, by any of its clients. It allows for one
/// failover.
const STANDSTILL: Limit =
    Limit { promise: Promise::P6, most: 2 * SECOND, figure: "flood_standstill_ms" };
/// The percentage of the capacity that every [`CALM`] of settled time must keep. The capacity is
/// measured for a few seconds only, and faults leave the clients unevenly spread over the nodes.
const MIN_RATE_PERCENT: u64 = 50;
/// The percentage of the capacity at which the backlog must drain. The last client may drain alone.
const MIN_DRAIN_PERCENT: u64 = 25;
/// A run was overloaded if the open calls were, on average, this many seconds' worth of commits.
const MIN_BACKLOG_SECONDS: u64 = 3;

/// The commits and the open calls of all clients together, by the start of each tick.
struct Totals(BTreeMap<Nanos, (u64, u64)>);

pub fn check(flood: &FloodRecord, health: &Health, findings: &mut Findings) {
    let totals = Totals::of(flood);
    let capacity = per_second(&totals.commits(&flood.baseline));
    findings.most("flood_capacity", capacity);
    findings.most("flood_commits", flood.ticks.iter().map(|tick| tick.commits).sum());
    if capacity == 0 {
        return findings.broke(Promise::Run, "the flood committed nothing before overload".into());
    }
    check_backlog(flood, &totals, findings);
    check_rate(flood, &totals, capacity, health, findings);
    check_standstills(flood, &totals, health, findings);
    check_errors(flood, health, findings);
    check_drain(flood, &totals, capacity, health, findings);
}

fn check_backlog(flood: &FloodRecord, totals: &Totals, findings: &mut Findings) {
    let (open, rate) = (totals.open(&flood.overload), per_second(&totals.commits(&flood.overload)));
    findings.most("flood_open_calls", open);
    if open < MIN_BACKLOG_SECONDS * rate {
        let what = format!("{open} open calls were no overload at {rate} commits a second");
        findings.broke(Promise::Run, what);
    }
}

/// Faults leave only short stretches of settled time, so the stretches are joined end to end.
fn check_rate(
    flood: &FloodRecord,
    totals: &Totals,
    capacity: u64,
    health: &Health,
    findings: &mut Findings,
) {
    let is_settled = |&start: &Nanos| !health.unsettled.touches(&(start..start + TICK));
    let starts: Vec<_> = ticks(&flood.overload).filter(is_settled).collect();
    let commits: Vec<_> = starts.iter().map(|&start| totals.at(start).0).collect();
    let stretch = ((CALM / TICK) as usize).min(commits.len()).max(1);
    let Some((rate, start)) = commits.windows(stretch).map(per_second).zip(starts).min() else {
        return findings.broke(Promise::Run, "the overloaded cluster was never settled".into());
    };
    let percent = 100 * rate / capacity;
    findings.most("flood_least_percent", percent);
    if percent < MIN_RATE_PERCENT {
        let what = format!(
            "overload lowered the rate from {capacity} to {rate} commits a second, over {} s of \
             settled time from {start}",
            stretch as Nanos * TICK / SECOND
        );
        findings.violations.push(Violation { promise: Promise::P6, timed: true, what });
    }
}

fn check_standstills(
    flood: &FloodRecord,
    totals: &Totals,
    health: &Health,
    findings: &mut Findings,
) {
    let busy = ticks(&flood.overload).filter(|&start| totals.at(start).0 > 0);
    let mut since = flood.overload.start;
    for next in busy.chain([flood.overload.end]) {
        let what = || format!("from {since} the whole flood committed nothing");
        health.time(since..next, &health.outages, &STANDSTILL, findings, what);
        since = next + TICK;
    }
}

/// Overload may make a call wait, but not fail.
fn check_errors(flood: &FloodRecord, health: &Health, findings: &mut Findings) {
    for tick in &flood.ticks {
        if let Some(since) = tick.failed_since
            && !health.unsettled.touches(&(since..tick.start + TICK))
        {
            let what = format!("a flood's call at {since} failed as unreachable, with no fault on");
            findings.violations.push(Violation { promise: Promise::P6, timed: true, what });
        }
    }
}

fn check_drain(
    flood: &FloodRecord,
    totals: &Totals,
    capacity: u64,
    health: &Health,
    findings: &mut Findings,
) {
    let end = flood.overload.end;
    let backlog = totals.open(&(end.saturating_sub(SECOND)..end));
    let work = backlog * 1_000 * 100 / (capacity * MIN_DRAIN_PERCENT) * MILLISECOND;
    let limit = Limit { most: STANDSTILL.most + work, figure: "flood_drain_ms", ..STANDSTILL };
    let what = || format!("after the load, its last {backlog} calls stayed open");
    health.time(end..flood.drained, &health.outages, &limit, findings, what);
}

impl Totals {
    fn of(flood: &FloodRecord) -> Self {
        let mut totals = BTreeMap::<_, (u64, u64)>::new();
        for tick in &flood.ticks {
            let (commits, open) = totals.entry(tick.start).or_default();
            *commits += tick.commits;
            *open += tick.open;
        }
        Self(totals)
    }

    fn at(&self, start: Nanos) -> (u64, u64) {
        self.0.get(&start).copied().unwrap_or_default()
    }

    fn commits(&self, span: &Range<Nanos>) -> Vec<u64> {
        ticks(span).map(|start| self.at(start).0).collect()
    }

    /// The average number of open calls.
    fn open(&self, span: &Range<Nanos>) -> u64 {
        ticks(span).map(|start| self.at(start).1).sum::<u64>() / ticks(span).count().max(1) as u64
    }
}

/// The starts of the ticks that lie wholly in `span`.
fn ticks(span: &Range<Nanos>) -> impl Iterator<Item = Nanos> + use<> {
    (span.start.div_ceil(TICK)..span.end / TICK).map(|tick| tick * TICK)
}

fn per_second(commits: &[u64]) -> u64 {
    commits.iter().sum::<u64>() * (SECOND / TICK) / commits.len().max(1) as u64
}
