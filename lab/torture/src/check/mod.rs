//! Checks a run's record against the promises. Nothing here talks to a cluster.

mod bank;
pub mod chains;
mod containers;
mod dock;
pub mod fates;
mod health;
pub mod history;
mod hot;
mod lists;
pub mod outside;
mod overload;
mod progress;
mod restored;
mod results;
mod setting;
mod tank;
#[cfg(test)]
mod tests;
mod timer_groups;
mod wakes;

use self::health::Health;
use self::history::Entry;
use crate::findings::Findings;
use crate::record::Record;

/// Runs every check of our own, and `adya`. Returns the list-append history.
pub fn judge(record: &mut Record, findings: &mut Findings) -> Vec<Entry> {
    fates::settle(record, findings);
    results::settle(record, findings);
    let history = history::of(record);
    lists::check(&history, record.final_read.as_ref().map(|final_read| final_read.start), findings);
    outside::adya(&history, findings);
    bank::check(record, findings);
    containers::check(record, findings);
    dock::check(record, findings);
    setting::check(record, findings);
    tank::check(record, findings);
    timer_groups::check(record, findings);
    hot::check(record, findings);
    restored::check(record, findings);
    wakes::check_causes(record, findings);
    chains::check_walks(record, findings);
    if let Some(health) = Health::of(record) {
        wakes::check_delays(record, &health, findings);
        chains::check_stays(record, &health, findings);
        chains::check_reclaim_waits(record, &health, findings);
        progress::check(record, &health, findings);
        record.flood.iter().for_each(|flood| overload::check(flood, &health, findings));
    }
    history
}
