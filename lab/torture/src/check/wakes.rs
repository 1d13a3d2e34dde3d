//! Checks both halves of P4: a parked transaction reruns within a second of a change, and never
//! without one.
//!
//! A deferred take that prefers another host's queue reads its sources only as it parks, for which it gets
//! a second. An item that comes in that second need not wake it, if another call takes that item in time.

use std::collections::HashMap;

use tessel::Reason;

use super::containers::{Stay, stays};
use super::health::{Health, Limit};
use crate::clock::{Nanos, SECOND};
use crate::depot::PLACES;
use crate::findings::{Findings, Promise};
use crate::journal::{Attempt, Job};
use crate::record::{Call, Fate, Record};
use crate::world::{CONTAINERS, PLAIN_CONTAINERS};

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
    let stays =
        Vec::from_iter((0..CONTAINERS).map(|it| stays(record, it, &mut Findings::default())));
    for call in &record.calls {
        for (place, attempt) in call.attempts.iter().enumerate().filter(|(_, each)| each.saw.parked)
        {
            let rerun = call.attempts.get(place + 1).map_or(call.ended(), |next| next.start);
            let (stalls, excuses) = (health.stalls_of(call.process), health.excuses(call.process));
            let standing = attempt.end..attempt.end + SECOND;
            let sources = guarded_sources(&call.job).filter(|_| rerun > standing.end);
            let beside = sources.into_iter().flatten().flat_map(|&it| &stays[it]);
            for Stay { item, put, take } in beside.filter(|it| standing.contains(&it.put.start)) {
                let what = || format!("{call} stayed parked beside item {item}");
                let wait = put.known..rerun.min(taken_at(take, health));
                Health::time_beside(stalls, wait, excuses, &WAKE, findings, what);
            }
            let copied = attempt.saw.copied.map(|seen| (Watched::Copied, seen.cast_unsigned()));
            let first_unseen =
                watches(call, attempt).into_iter().chain(copied).filter_map(|(watched, seen)| {
                    let changes = changes.get(&watched)?;
                    Some(changes.get(changes.partition_point(|&(mark, _)| mark < seen))?.1)
                });
            let Some(changed) = first_unseen.min() else { continue };
            findings.count("wakes_timed");
            let what = || format!("{call} stayed parked after a commit at {changed}");
            let wait = changed.max(attempt.end)..rerun;
            Health::time_beside(stalls, wait, excuses, &WAKE, findings, what);
        }
    }
}

/// When a call took its item. After a doubt or a fault of its own, that may be long before it ended.
fn taken_at(take: &Call, health: &Health) -> Nanos {
    let sent = take.attempts.last().map_or(take.start, |last| last.end);
    let was_troubled = health.excuses(take.process).touches(&(sent..take.ended()));
    if was_troubled || take.doubt().is_some() { sent } else { take.ended() }
}

/// The sources of a deferred take, if they are on several hosts.
fn guarded_sources(job: &Job) -> Option<&[usize]> {
    let Job::TakeLater { containers, .. } = job else { return None };
    let place = |container: usize| PLACES[container - PLAIN_CONTAINERS];
    containers.iter().any(|&it| place(it) != place(containers[0])).then_some(containers)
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
    let read = attempt.end + guarded_sources(&call.job).map_or(0, |_| SECOND);
    let container = |&container: &usize| (Watched::Container(container), read);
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
