//! Decides which time counts against a promise's time limit.
//!
//! A limit starts afresh whenever a fault that the promise excuses ends, so what counts is the
//! longest period without such a fault. If that period exceeds the limit by less than the machine
//! itself stalled during it, the run reports that, and does not fail.

use std::collections::HashMap;
use std::ops::Range;

use crate::clock::{MILLISECOND, Nanos};
use crate::findings::{Findings, Promise, Violation};
use crate::record::{Record, Scope};

/// Sorted, and not overlapping.
#[derive(Default)]
pub struct Spans(Vec<Range<Nanos>>);

pub struct Health {
    excuses: HashMap<usize, Spans>,
    /// The periods in which a node was missing or the cluster had not settled.
    pub unsettled: Spans,
    /// The periods in which some host may have had no majority, or messages were being lost.
    pub outages: Spans,
    pub slow_links: Spans,
    /// The machine's stalls. An overloaded run has none, since its own load delays the probes.
    pub stalls: Spans,
    /// When each process waited for a core.
    without_core: HashMap<usize, Spans>,
}

/// A promise's limit, and the figure that reports how close the run came.
pub struct Limit {
    pub promise: Promise,
    pub most: Nanos,
    pub figure: &'static str,
}

impl Health {
    pub fn of(record: &Record) -> Option<Self> {
        let troubles = record.troubles.as_ref()?;
        let mut excuses = HashMap::new();
        for call in &record.calls {
            let scopes = [Scope::Cluster, Scope::Process(call.process)];
            let felt = troubles.iter().filter(|trouble| scopes.contains(&trouble.scope));
            let spans = felt.map(|trouble| trouble.span.clone());
            excuses.entry(call.process).or_insert_with(|| Spans::of(spans));
        }
        let of_nodes =
            troubles.iter().filter(|trouble| !matches!(trouble.scope, Scope::Process(_)));
        let unsettled = Spans::of(of_nodes.map(|trouble| trouble.span.clone()));
        let [outages, slow_links] = [Scope::Cluster, Scope::SlowLinks].map(|scope| {
            Spans::of(troubles.iter().filter(|it| it.scope == scope).map(|it| it.span.clone()))
        });
        let waits = |process| record.without_core.get(process).into_iter().flatten().cloned();
        let waits = excuses.keys().map(|process| (*process, Spans::of(waits(process))));
        let without_core = waits.collect();
        let stalls = Spans::of(record.stalls.iter().filter(|_| record.flood.is_none()).cloned());
        Some(Self { excuses, unsettled, outages, slow_links, stalls, without_core })
    }

    /// The periods in which `process` was paused or cut off, or a host may have had no majority.
    pub fn excuses(&self, process: usize) -> &Spans {
        &self.excuses[&process]
    }

    /// The only stalls that can explain a late wakeup of `process`: its own waits for a core.
    pub fn stalls_of(&self, process: usize) -> &Spans {
        &self.without_core[&process]
    }

    /// Checks a wait against a limit.
    pub fn time(
        &self,
        wait: Range<Nanos>,
        excuses: &Spans,
        limit: &Limit,
        findings: &mut Findings,
        what: impl Fn() -> String,
    ) {
        Self::time_beside(&self.stalls, wait, excuses, limit, findings, what);
    }

    /// Like `time`, but a wait is as long as its settled parts together, and starts afresh after an
    /// outage.
    pub fn time_settled(
        &self,
        wait: Range<Nanos>,
        limit: &Limit,
        findings: &mut Findings,
        what: impl Fn() -> String,
    ) {
        let stretches = self.outages.gaps(wait).into_iter().map(|it| self.unsettled.gaps(it));
        Self::judge(&self.stalls, stretches.collect(), limit, findings, what);
    }

    /// Like `time`, but with the given `stalls` in place of the machine's.
    pub fn time_beside(
        stalls: &Spans,
        wait: Range<Nanos>,
        excuses: &Spans,
        limit: &Limit,
        findings: &mut Findings,
        what: impl Fn() -> String,
    ) {
        let stretches = excuses.gaps(wait).into_iter().map(|it| vec![it]);
        Self::judge(stalls, stretches.collect(), limit, findings, what);
    }

    /// Holds each stretch, which is as long as its parts together, to the limit.
    fn judge(
        stalls: &Spans,
        stretches: Vec<Vec<Range<Nanos>>>,
        limit: &Limit,
        findings: &mut Findings,
        what: impl Fn() -> String,
    ) {
        let length = |parts: &[Range<Nanos>]| parts.iter().map(|it| it.end - it.start).sum();
        let Some::<Nanos>(gross) = stretches.iter().map(|it| length(it)).max() else { return };
        let unstalled = |parts: Vec<_>| parts.into_iter().map(|it| length(&stalls.gaps(it))).sum();
        let net: Nanos = stretches.into_iter().map(unstalled).max().unwrap_or(0);
        findings.most(limit.figure, gross / MILLISECOND);
        if gross <= limit.most {
            return;
        }
        let stalled_ms = (gross - net) / MILLISECOND;
        let what = format!(
            "{} for {} ms, and the machine stalled for {stalled_ms}",
            what(),
            gross / MILLISECOND
        );
        if net > limit.most {
            findings.violations.push(Violation { promise: limit.promise, timed: true, what });
        } else {
            findings.starved.push(what);
        }
    }
}

impl Spans {
    fn of(spans: impl Iterator<Item = Range<Nanos>>) -> Self {
        let mut spans: Vec<_> = spans.filter(|span| !span.is_empty()).collect();
        spans.sort_by_key(|span| span.start);
        spans.dedup_by(|next, last| {
            let overlaps = next.start <= last.end;
            last.end = if overlaps { last.end.max(next.end) } else { last.end };
            overlaps
        });
        Self(spans)
    }

    pub fn touches(&self, span: &Range<Nanos>) -> bool {
        self.after(span.start).first().is_some_and(|next| next.start < span.end)
    }

    /// The parts of `span` that these do not cover.
    fn gaps(&self, mut span: Range<Nanos>) -> Vec<Range<Nanos>> {
        let mut gaps = Vec::new();
        for covered in self.after(span.start).iter().take_while(|covered| covered.start < span.end)
        {
            gaps.push(span.start..covered.start);
            span.start = covered.end;
        }
        gaps.push(span);
        gaps.retain(|gap| !gap.is_empty());
        gaps
    }

    /// How much of `span` they cover.
    pub fn overlap(&self, span: &Range<Nanos>) -> Nanos {
        let touched = self.after(span.start).iter().take_while(|it| it.start < span.end);
        touched.map(|it| it.end.min(span.end).saturating_sub(it.start.max(span.start))).sum()
    }

    fn after(&self, at: Nanos) -> &[Range<Nanos>] {
        &self.0[self.0.partition_point(|span| span.end <= at)..]
    }
}
