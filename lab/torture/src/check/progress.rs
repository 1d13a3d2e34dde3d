//! Checks P6: every call commits or parks soon and in few attempts, whichever process is paused or
//! killed.

use std::mem;
use std::ops::Range;

use tessel::Reason;
use tessel_wire::limits::TRANSACTION_BYTES;

use super::containers;
use super::health::{Health, Limit};
use crate::clock::{MILLISECOND, Nanos, SECOND};
use crate::faults::SLOW_MBIT_PER_SECOND;
use crate::findings::{Findings, Promise, Violation};
use crate::journal::{Attempt, Job};
use crate::record::{Call, Record};

/// The limit from a call's start or wakeup until it returns, parks or moves up in its [`Queue`]. It
/// allows for one failover.
const CALL: Limit =
    Limit { promise: Promise::P6, most: 2 * SECOND, figure: "longest_standstill_ms" };
/// The total wait may be longer by this much for each commit ahead of the call. So a queue that
/// moves too slowly fails, as well as one that stands still.
const PER_COMMIT_AHEAD: Nanos = 200 * MILLISECOND;
/// On slow links a wait may be longer by the time that they need for the large transaction ahead of
/// it in its host's log. That is logged twice, as it is prepared and as it is decided. A wait that
/// has less time on slow links is allowed only that much.
const ON_SLOW_LINKS: Nanos =
    2 * 8 * TRANSACTION_BYTES as Nanos * 1_000 / SLOW_MBIT_PER_SECOND as Nanos;
/// The limit from the halt of a lock's holder to the next commit of that variable. The lock expires
/// within 100 ms. The next call in the wait queue, which may be a long transaction, must then run
/// and commit.
const HANDOVER: Limit =
    Limit { promise: Promise::P6, most: 500 * MILLISECOND, figure: "slowest_handover_ms" };
/// A rerun loses only to an older transaction, and few are older.
const ATTEMPTS: u64 = 20;

pub fn check(record: &Record, health: &Health, findings: &mut Findings) {
    let line = Queue::of(record);
    for call in &record.calls {
        check_call(call, &line, health, findings);
    }
    check_standing(record, health, findings);
    let bumps: Vec<_> =
        record.committed().filter(|call| matches!(call.job, Job::Bump { .. })).collect();
    for &halt in &record.halts {
        let later =
            bumps.iter().filter(|call| call.attempts.last().is_some_and(|last| last.end > halt));
        let Some(next) = later.map(|call| call.known).min() else { continue };
        findings.count("handovers");
        let what = || format!("a holder that halted at {halt} kept everyone from the hot variable");
        health.time(halt..next, &health.unsettled, &HANDOVER, findings, what);
    }
}

fn usual(health: &Health, wait: &Range<Nanos>) -> Nanos {
    CALL.most + ON_SLOW_LINKS.min(health.slow_links.overlap(wait))
}

/// The limit for a call that waits at a host: a second to wake, and then the time of any call.
pub fn served(health: &Health, wait: &Range<Nanos>) -> Limit {
    Limit { most: SECOND + usual(health, wait), figure: "slowest_service_ms", ..CALL }
}

/// Every attempt that may wait at a host counts as parked. But it must not wait beside the item that
/// it gets, and only a wakeup starts the count of its attempts afresh.
fn check_standing(record: &Record, health: &Health, findings: &mut Findings) {
    let puts = containers::puts(record);
    for call in record.calls.iter().filter(|call| call.job.hand().is_some()) {
        for run in call.attempts.chunk_by(|_, next| next.reason != Reason::Woken) {
            check_attempts(call, run, health, findings);
        }
        let put = call.saw().taken.and_then(|taken| puts.get(&taken));
        let Some(put) = put.filter(|put| put.known < call.ended()) else { continue };
        let wait = put.known.max(call.start)..call.ended();
        let (limit, what) = (served(health, &wait), || format!("{call} stood beside its item"));
        health.time(wait, health.excuses(call.process), &limit, findings, what);
    }
}

/// The acknowledged commits that contend with a call, in order. A call may wait for older calls in
/// its wait queue, as long as they keep committing. The commit of a younger or unrelated call is no
/// excuse.
struct Queue<'a>(Vec<&'a Call>);

impl<'a> Queue<'a> {
    fn of(record: &'a Record) -> Self {
        let mut commits: Vec<_> =
            record.committed().filter(|call| call.doubt().is_none()).collect();
        commits.sort_by_key(|call| call.known);
        Self(commits)
    }

    /// Splits a call's wait at each commit of a call that was ahead of it.
    fn split(&self, call: &Call, wait: Range<Nanos>) -> Vec<Range<Nanos>> {
        let later = &self.0[self.0.partition_point(|other| other.known <= wait.start)..];
        let meanwhile = later.iter().take_while(|other| other.known < wait.end);
        let ahead =
            meanwhile.filter(|other| other.start < call.start && contend(&call.job, &other.job));
        let mut start = wait.start;
        let ends = ahead.map(|other| other.known).chain([wait.end]);
        ends.map(|end| mem::replace(&mut start, end)..end).collect()
    }
}

fn contend(one: &Job, other: &Job) -> bool {
    // Long transactions join all the accounts and the hot variable into one wait queue.
    let joined =
        |job: &Job| matches!(job, Job::Transfer { .. } | Job::Audit { .. } | Job::Bump { .. });
    match (one, other) {
        (Job::Lists(one), Job::Lists(other)) => {
            one.iter().any(|a| other.iter().any(|b| a.key == b.key))
        }
        (Job::Dock(_), Job::Dock(_)) | (Job::Pour { .. }, Job::Pour { .. }) => true,
        _ => joined(one) && joined(other),
    }
}

fn check_call(call: &Call, line: &Queue, health: &Health, findings: &mut Findings) {
    let excuses = health.excuses(call.process);
    let time = |wait: Range<Nanos>, findings: &mut Findings| {
        let places = line.split(call, wait.clone());
        let ahead = places.len() as u64 - 1;
        if ahead > 0 {
            let most = usual(health, &wait) + ahead * PER_COMMIT_AHEAD;
            let whole = Limit { most, figure: "longest_wait_in_line_ms", ..CALL };
            health.time(wait, excuses, &whole, findings, || format!("{call} stood behind {ahead}"));
        }
        for wait in places {
            let limit = Limit { most: usual(health, &wait), ..CALL };
            health.time(wait, excuses, &limit, findings, || format!("{call} made no progress"));
        }
    };
    if call.attempts.is_empty() {
        time(call.start..call.ended(), findings);
    }
    for (place, run) in call.attempts.split_inclusive(|attempt| attempt.saw.parked).enumerate() {
        let (first, last) = (&run[0], &run[run.len() - 1]);
        let start = if place == 0 { call.start } else { first.start };
        time(start..if last.saw.parked { last.end } else { call.ended() }, findings);
        check_attempts(call, run, health, findings);
    }
}

fn check_attempts(call: &Call, run: &[Attempt], health: &Health, findings: &mut Findings) {
    // An attempt that overlapped a fault or a stall may have lost its locks for that reason, so
    // it is not counted.
    let lost = run.windows(2).map(|pair| pair[0].start..pair[1].start);
    let disturbances = [health.excuses(call.process), &health.unsettled, &health.stalls];
    let attempts = 1 + lost
        .filter(|span| !disturbances.iter().any(|spans| spans.touches(span)))
        .count() as u64;
    findings.most("most_attempts", attempts);
    if attempts > ATTEMPTS {
        let what = format!("{call} took {attempts} attempts in calm");
        findings.violations.push(Violation { promise: Promise::P6, timed: true, what });
    }
}
