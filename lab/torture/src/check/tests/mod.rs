//! Each check is run on a small correct record, and on one with a planted violation. Times are in
//! ms.

mod at_the_depot;
mod overloaded;
mod reclaiming;
mod restoring;
mod safety;
mod shipping;
mod timer_groups;
mod timing;

use std::ops::Range;

use tessel::Reason;

use super::*;
use crate::clock::MILLISECOND;
use crate::findings::Promise::{self, *};
use crate::journal::{Attempt, Ending, Job, Saw, Step};
use crate::record::{Call, FinalRead, Scope, Trouble};

const CLOSING: u64 = 10_000;
const LAST: Range<u64> = CLOSING..CLOSING + 1;

fn nanos(ms: Range<u64>) -> Range<u64> {
    ms.start * MILLISECOND..ms.end * MILLISECOND
}

fn attempt(ms: Range<u64>, reason: Reason, saw: Saw) -> Attempt {
    Attempt { start: nanos(ms.clone()).start, end: nanos(ms).end, reason, saw }
}

fn ending(ms: Range<u64>, job: Job, saw: Saw, ending: Ending) -> Call {
    // Each call has its own task, so that calls may overlap.
    let mut call = Call::new(1, (ms.start * 31 + ms.end) as usize, ms.start * MILLISECOND, job);
    call.attempts.push(attempt(ms.start..ms.start, Reason::First, saw));
    call.end(ms.end * MILLISECOND, ending);
    call
}

fn ok(ms: Range<u64>, job: Job, saw: Saw) -> Call {
    ending(ms, job, saw, Ending::Ok)
}

fn wrote(counts: &[i64]) -> Saw {
    Saw { counts: counts.into(), tallied: true, ..Saw::default() }
}

fn record(calls: impl Into<Vec<Call>>) -> Record {
    let final_read = Some(FinalRead { start: CLOSING * MILLISECOND, ..FinalRead::default() });
    Record { calls: calls.into(), final_read, troubles: Some(Vec::new()), ..Record::default() }
}

fn broken(check: impl FnOnce(&mut Findings)) -> Vec<Promise> {
    let mut findings = Findings::default();
    check(&mut findings);
    let mut promises: Vec<_> = findings.violations.iter().map(|each| each.promise).collect();
    promises.dedup();
    promises
}
