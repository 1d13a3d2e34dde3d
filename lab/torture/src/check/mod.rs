//! Judging a record against the promises. Nothing here talks to a cluster.

mod bank;
mod chests;
mod desks;
pub mod fates;
mod health;
pub mod history;
mod hot;
mod lists;
pub mod outside;
mod overload;
mod progress;
mod restored;
#[cfg(test)]
mod tests;
mod wakes;
pub mod wreaths;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use self::health::Health;
use self::history::Entry;
use crate::record::Record;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    /// The run itself proved too little.
    Run,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    /// Whether it is about how long something took, so that a slow enough machine could cause it.
    pub timed: bool,
    pub what: String,
}

impl Violation {
    pub fn new(promise: Promise, what: String) -> Self {
        Self { promise, timed: false, what }
    }
}

#[derive(Default)]
pub struct Findings {
    pub violations: Vec<Violation>,
    /// Things that were late, but by less than the machine itself had stalled meanwhile.
    pub starved: Vec<String>,
    /// How much was checked, and how close it came.
    pub figures: BTreeMap<&'static str, u64>,
}

impl Findings {
    pub fn broke(&mut self, promise: Promise, what: String) {
        self.violations.push(Violation::new(promise, what));
    }

    pub fn count(&mut self, figure: &'static str) {
        *self.figures.entry(figure).or_default() += 1;
    }

    pub fn most(&mut self, figure: &'static str, value: u64) {
        let most = self.figures.entry(figure).or_default();
        *most = value.max(*most);
    }
}

/// Runs every check of our own, and `adya`. Returns the list-append history.
pub fn judge(record: &mut Record, findings: &mut Findings) -> Vec<Entry> {
    fates::settle(record, findings);
    let history = history::of(record);
    lists::check(&history, record.closing.as_ref().map(|closing| closing.start), findings);
    outside::adya(&history, findings);
    bank::check(record, findings);
    chests::check(record, findings);
    desks::check(record, findings);
    hot::check(record, findings);
    restored::check(record, findings);
    wakes::check_causes(record, findings);
    wreaths::check_walks(record, findings);
    if let Some(health) = Health::of(record) {
        wakes::check_delays(record, &health, findings);
        wreaths::check_inquests(record, &health, findings);
        progress::check(record, &health, findings);
        record.flood.iter().for_each(|flood| overload::check(flood, &health, findings));
    }
    history
}
