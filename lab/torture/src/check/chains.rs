//! Checks both halves of P5: an owner finds its chain whole, and a chain with no owner is reclaimed
//! in time.

use std::collections::HashMap;

use super::health::{Health, Limit};
use crate::chain::Action;
use crate::clock::{COLLECT_EVERY, MILLISECOND, Nanos};
use crate::findings::{Findings, Promise, Violation};
use crate::reclaim_wait::Goal;
use crate::record::{ChainRecord, Record};

/// With the default collection period, five minutes are this many periods.
const LIMIT: Nanos = 15 * COLLECT_EVERY;
const OUT_OF_MEMORY: Limit =
    Limit { promise: Promise::P5, most: LIMIT, figure: "slowest_eviction_ms" };
const DELETED: Limit = Limit { promise: Promise::P5, most: LIMIT, figure: "slowest_deletion_ms" };

pub fn check_walks(record: &Record, findings: &mut Findings) {
    let built = built(record);
    for ChainRecord { process, at, id, action } in &record.actions {
        let Action::Walked(met) = action else { continue };
        findings.count("wreaths_walked");
        let links = built.get(id.as_str());
        if !met.as_ref().is_ok_and(|met| links == Some(&&met[..])) {
            let what = format!("process {process} held {links:?}, but at {at} it met {met:?}");
            findings.broke(Promise::P5, what);
        }
    }
}

/// Times each link from when it was owed. The time of a node's fault is only reported: a collector
/// waits up to nine of these short periods for a silent node, but about one of the default periods.
pub fn check_stays(record: &Record, health: &Health, findings: &mut Findings) {
    for (link, stay) in &record.stays {
        findings.count("evictions_timed");
        let what = || format!("{link}, with no live owner from {}, stayed in memory", stay.start);
        findings.most("longest_stay_ms", (stay.end - stay.start) / MILLISECOND);
        health.time_settled(stay.clone(), &OUT_OF_MEMORY, findings, what);
    }
}

pub fn check_reclaim_waits(record: &Record, health: &Health, findings: &mut Findings) {
    for reclaim_wait in &record.reclaim_waits {
        let (limit, still) = match reclaim_wait.goal {
            Goal::OutOfMemory => (&OUT_OF_MEMORY, "in memory"),
            Goal::Deleted => (&DELETED, "not deleted"),
        };
        findings.most("knots_judged", reclaim_wait.links as u64);
        if let Some(first) = reclaim_wait.left.first() {
            let what =
                format!("{} links are still {still}, such as {first}", reclaim_wait.left.len());
            findings.broke(Promise::P5, what);
            continue;
        }
        let what = || format!("some links with no live owner were {still}");
        health.time(reclaim_wait.span.clone(), &health.unsettled, limit, findings, what);
    }
    // If nothing was ever reclaimed, no walk could have failed, and the run proves nothing.
    if let Some(first) = record.reclaim_waits.first() {
        findings.most("knots_deleted_in_run", first.deleted_before as u64);
        if first.deleted_before == 0 {
            let what = "nothing was reclaimed while the faults went on".into();
            findings.violations.push(Violation { promise: Promise::Run, timed: true, what });
        }
    }
}

/// Every link that any attempt created.
pub fn all_links(record: &Record) -> Vec<&str> {
    built(record).into_values().flatten().map(String::as_str).collect()
}

/// The links that were dropped, or whose owner is not among the `running` processes.
pub fn unattended<'a>(record: &'a Record, running: &[usize]) -> Vec<&'a str> {
    let mut last = HashMap::<&str, &ChainRecord>::new();
    for done in record.actions.iter().filter(|done| !matches!(done.action, Action::Walked(_))) {
        let last = last.entry(&done.id).or_insert(done);
        *last = if done.at >= last.at { done } else { last };
    }
    last.retain(|_, done| match done.action {
        Action::Dropped => true,
        Action::Held => !running.contains(&done.process),
        _ => false,
    });
    let built = built(record).into_iter().filter(|(id, _)| last.contains_key(id));
    built.flat_map(|(_, links)| links).map(String::as_str).collect()
}

fn built(record: &Record) -> HashMap<&str, &[String]> {
    let built = record.actions.iter().filter_map(|done| match &done.action {
        Action::Built(links) => Some((done.id.as_str(), &links[..])),
        _ => None,
    });
    built.collect()
}
