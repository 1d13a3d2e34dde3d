//! Checks both halves of P4: a parked transaction reruns within a second of a change, and never
//! without one.

use std::collections::HashMap;

use tessel::Reason;

use super::health::{Health, Limit};
use crate::clock::{Nanos, SECOND};
use crate::findings::{Findings, Promise};
use crate::journal::{Attempt, Job};
use crate::record::{Call, Fate, Record};

const WAKE: Limit = Limit { promise: Promise::P4, most: SECOND, figure: "slowest_wake_ms" };

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Watched {
    Trigger(usize),
    Container(usize),
    Tank,
    Copied,
}

/// A number that rises with each change of a variable, and the time when that change was known to
/// be done. For a trigger the number is the count that the change found. For a container it is the
/// change's start time.
type Change = (u64, Nanos);

pub fn check_delays(record: &Record, health: &Health, findings: &mut Findings) {
    let changes = changes(record);
    for call in &record.calls {
        for (place, attempt) in call.attempts.iter().enumerate().filter(|(_, each)| each.saw.parked)
        {
            let copied = attempt.saw.copied.map(|seen| (Watched::Copied, seen.cast_unsigned()));
            let first_unseen =
                watches(call, attempt).into_iter().chain(copied).filter_map(|(watched, seen)| {
                    let changes = changes.get(&watched)?;
                    Some(changes.get(changes.partition_point(|&(mark, _)| mark < seen))?.1)
                });
            let Some(changed) = first_unseen.min() else { continue };
            let rerun = call.attempts.get(place + 1).map_or(call.ended(), |next| next.start);
            findings.count("wakes_timed");
            let what = || format!("{call} stayed parked after a commit at {changed}");
            let wait = changed.max(attempt.end)..rerun;
            Health::time_beside(
                health.stalls_of(call.process),
                wait,
                health.excuses(call.process),
                &WAKE,
                findings,
                what,
            );
        }
    }
}

/// Each variable's changes in order, each with the earliest time at which it or a later one was done.
fn changes(record: &Record) -> HashMap<Watched, Vec<Change>> {
    let mut all: HashMap<_, Vec<Change>> = HashMap::new();
    for call in record.committed().filter(|call| call.saw().tallied) {
        let mut note = |watched, mark| all.entry(watched).or_default().push((mark, call.known));
        match &call.job {
            Job::Raise { triggers } => counts(triggers, &call.saw().counts)
                .for_each(|(trigger, count)| note(trigger, count)),
            Job::Put { container, .. } | Job::Send { container, .. } => {
                note(Watched::Container(*container), call.start)
            }
            Job::TakeLater { outbox, .. } => {
                (call.saw().taken.iter().map(|it| &it.0).chain(outbox))
                    .for_each(|&container| note(Watched::Container(container), call.start))
            }
            Job::Pour { .. } => note(Watched::Tank, call.start),
            Job::Recopy => call
                .saw()
                .copied
                .into_iter()
                .for_each(|seen| note(Watched::Copied, seen.cast_unsigned())),
            // Taking from a container and putting back into it leaves its count as it was.
            Job::Take { pass_on, .. } => match (call.saw().taken, pass_on) {
                (Some((from, _)), Some((to, _))) if from == *to => {}
                (taken, put) => taken
                    .iter()
                    .chain(put)
                    .for_each(|&(container, _)| note(Watched::Container(container), call.start)),
            },
            _ => {}
        }
    }
    for changes in all.values_mut() {
        changes.sort_unstable();
        let mut earliest = Nanos::MAX;
        for (_, done) in changes.iter_mut().rev() {
            earliest = earliest.min(*done);
            *done = earliest;
        }
    }
    all
}

/// The variables that a parked attempt read, each with the lowest change number that it cannot have
/// seen.
fn watches(call: &Call, attempt: &Attempt) -> Vec<(Watched, u64)> {
    let container = |&container: &usize| (Watched::Container(container), attempt.end);
    match &call.job {
        Job::Wait { triggers } => counts(triggers, &attempt.saw.counts).collect(),
        Job::Take { containers, .. } | Job::TakeLater { containers, .. } => {
            containers.iter().map(container).collect()
        }
        Job::Put { container: full, .. } | Job::Send { container: full, .. } => {
            vec![container(full)]
        }
        Job::Pour { .. } => vec![(Watched::Tank, attempt.end)],
        _ => Vec::new(),
    }
}

fn counts(triggers: &[usize], counts: &[i64]) -> impl Iterator<Item = (Watched, u64)> {
    triggers
        .iter()
        .zip(counts)
        .map(|(&trigger, count)| (Watched::Trigger(trigger), count.cast_unsigned()))
}

/// A waiter may rerun only if it then sees a different count, or if an increment was in flight,
/// which it may have seen before it was durable. This holds whatever reason the rerun reports.
pub fn check_causes(record: &Record, findings: &mut Findings) {
    let raises = record.calls.iter().filter(|call| call.fate != Fate::Fail).filter_map(|call| {
        match &call.job {
            Job::Raise { triggers } => Some((triggers, call)),
            _ => None,
        }
    });
    let raises: Vec<_> = raises.collect();
    for call in &record.calls {
        let mut parked = false;
        for attempt in &call.attempts {
            if attempt.reason == Reason::Woken && !parked {
                findings.broke(Promise::P4, format!("{call} was woken without having parked"));
            }
            parked = attempt.saw.parked;
        }
        let Job::Wait { triggers } = &call.job else { continue };
        let whole: Vec<_> =
            call.attempts.iter().filter(|each| each.saw.counts.len() == triggers.len()).collect();
        for (before, after) in
            whole.iter().zip(whole.iter().skip(1)).filter(|(before, _)| before.saw.parked)
        {
            findings.count("wakes_explained");
            let was_being_raised = raises.iter().any(|(raised, raise)| {
                raise.start < after.end
                    && raise.known > before.start
                    && raised.iter().any(|trigger| triggers.contains(trigger))
            });
            if before.saw.counts == after.saw.counts && !was_being_raised {
                let what = format!(
                    "{call} reran at {} as {:?}, though nothing had changed",
                    after.start, after.reason
                );
                findings.broke(Promise::P4, what);
            }
        }
    }
}
