//! Both halves of P5: an owner finds its wreath whole, and what has no owner is reclaimed in time.

use std::collections::HashMap;

use super::health::{Health, Limit};
use crate::clock::{Nanos, TRACE_EVERY};
use crate::findings::{Findings, Promise, Violation};
use crate::inquest::Aim;
use crate::record::{Done, Record};
use crate::wreath::Deed;

/// As shipped, five minutes are this many periods.
const LIMIT: Nanos = 15 * TRACE_EVERY;
const OUT_OF_MEMORY: Limit =
    Limit { promise: Promise::P5, most: LIMIT, figure: "slowest_eviction_ms" };
const DELETED: Limit = Limit { promise: Promise::P5, most: LIMIT, figure: "slowest_deletion_ms" };

pub fn check_walks(record: &Record, findings: &mut Findings) {
    let tied = tied(record);
    for Done { process, at, id, deed } in &record.deeds {
        let Deed::Walked(met) = deed else { continue };
        findings.count("wreaths_walked");
        let knots = tied.get(id.as_str());
        if !met.as_ref().is_ok_and(|met| knots == Some(&&met[..])) {
            let what = format!("process {process} held {knots:?}, but at {at} it met {met:?}");
            findings.broke(Promise::P5, what);
        }
    }
}

pub fn check_inquests(record: &Record, health: &Health, findings: &mut Findings) {
    for inquest in &record.inquests {
        let (limit, still) = match inquest.aim {
            Aim::OutOfMemory => (&OUT_OF_MEMORY, "in memory"),
            Aim::Deleted => (&DELETED, "not deleted"),
        };
        findings.most("knots_judged", inquest.knots as u64);
        if let Some(first) = inquest.left.first() {
            let what = format!("{} knots are still {still}, such as {first}", inquest.left.len());
            findings.broke(Promise::P5, what);
            continue;
        }
        let what = || format!("some knots with no live owner were {still}");
        health.time(inquest.span.clone(), &health.unsettled, limit, findings, what);
    }
    // Or else no walk could have failed.
    if let Some(first) = record.inquests.first() {
        findings.most("knots_deleted_in_run", first.deleted_before as u64);
        if first.deleted_before == 0 {
            let what = "nothing was reclaimed while the faults went on".into();
            findings.violations.push(Violation { promise: Promise::Run, timed: true, what });
        }
    }
}

/// Every knot that any attempt created.
pub fn all_knots(record: &Record) -> Vec<&str> {
    tied(record).into_values().flatten().map(String::as_str).collect()
}

/// The knots that were dropped, or whose owner is not among the `running` processes.
pub fn unattended<'a>(record: &'a Record, running: &[usize]) -> Vec<&'a str> {
    let mut last = HashMap::<&str, &Done>::new();
    for done in record.deeds.iter().filter(|done| !matches!(done.deed, Deed::Walked(_))) {
        let last = last.entry(&done.id).or_insert(done);
        *last = if done.at >= last.at { done } else { last };
    }
    last.retain(|_, done| match done.deed {
        Deed::Dropped => true,
        Deed::Held => !running.contains(&done.process),
        _ => false,
    });
    let tied = tied(record).into_iter().filter(|(id, _)| last.contains_key(id));
    tied.flat_map(|(_, knots)| knots).map(String::as_str).collect()
}

fn tied(record: &Record) -> HashMap<&str, &[String]> {
    let tied = record.deeds.iter().filter_map(|done| match &done.deed {
        Deed::Tied(knots) => Some((done.id.as_str(), &knots[..])),
        _ => None,
    });
    tied.collect()
}
