//! The checks of `tessel bench orders`.

use rustc_hash::FxHashMap;
use tessel::JobCounts;

use super::catalogue::{Catalogue, START};
use super::shop::{Lot, Order, key_of};
use crate::clock::Micros;
use crate::harness::ledger::{Ledger, Wait};
use crate::record::{Call, Line, Operation, Outcome, Serial};
use crate::report::Check;

/// What the workers were told about each order. Their records arrive in any order.
pub struct Book {
    catalogue: Catalogue,
    entries: FxHashMap<Serial, Entry>,
    /// The orders that were placed, minus the picks.
    unpicked: i64,
}

#[derive(Default)]
struct Entry {
    /// The lines of each call that found the key free.
    placed: Vec<Vec<Line>>,
    /// The lines of each call that found the key taken.
    found: Vec<Vec<Line>>,
    /// When the order's commit was sent, and by which worker.
    sent: Option<(Micros, u32)>,
    /// When each claim ended.
    claims: Vec<Micros>,
    picks: u32,
}

/// What the cluster holds at the end.
pub struct Contents {
    pub lots: Vec<((u32, u32), Lot)>,
    pub orders: Vec<(String, Order)>,
    pub jobs: JobCounts,
}

impl Ledger for Book {
    fn enter(&mut self, call: &Call) -> Option<Wait> {
        if call.outcome != Outcome::Done {
            return None;
        }
        match &call.operation {
            Operation::Order(id, lines) => {
                self.unpicked += 1;
                let entry = self.entries.entry(*id).or_default();
                entry.placed.push(lines.clone());
                entry.sent = Some((call.timing.sent, call.worker));
                return entry.wait();
            }
            Operation::Claim(id, _) => {
                let entry = self.entries.entry(*id).or_default();
                entry.claims.push(call.timing.ended);
                return entry.wait();
            }
            Operation::OrderAgain(id, lines) => {
                self.entries.entry(*id).or_default().found.push(lines.clone());
            }
            Operation::Pick(id, _) => {
                self.unpicked -= 1;
                self.entries.entry(*id).or_default().picks += 1;
            }
            _ => {}
        }
        None
    }

    fn is_settled(&self) -> bool {
        self.unpicked == 0 && self.entries.values().all(|entry| entry.picks > 0)
    }

    fn unclaimed(&self) -> Vec<Micros> {
        let waiting = self.entries.values().filter(|entry| entry.claims.is_empty());
        waiting.filter_map(|entry| Some(entry.sent?.0)).collect()
    }
}

impl Entry {
    fn wait(&self) -> Option<Wait> {
        let ((from, submitter), &until) = (self.sent?, self.claims.first()?);
        Some(Wait { from, until, submitter, host: 0 })
    }
}

impl Book {
    pub fn new(catalogue: Catalogue) -> Self {
        Self { catalogue, entries: FxHashMap::default(), unpicked: 0 }
    }

    pub fn checks(&self, contents: Contents) -> [Check; 5] {
        [
            self.check_keys(),
            self.check_expiry(),
            self.check_lots(contents.lots),
            self.check_orders(contents.orders),
            self.check_jobs(contents.jobs),
        ]
    }

    fn lines(&self) -> impl Iterator<Item = &Line> {
        self.entries.values().flat_map(|entry| &entry.placed).flatten()
    }

    fn check_keys(&self) -> Check {
        let faults = self.entries.iter().filter_map(|(&id, Entry { placed, found, .. })| {
            let is_right = placed.len() == 1 && found.iter().all(|lines| *lines == placed[0]);
            (!is_right).then(|| format!("{} placed {placed:?}, and found {found:?}", key_of(id)))
        });
        Check::none_of("each key placed one order, and every repeat found that order", faults)
    }

    fn check_expiry(&self) -> Check {
        let wrong = self.lines().filter(|it| it.lot != self.catalogue.first_to_expire(it.sku));
        let faults = wrong.map(|line| format!("{line:?} did not"));
        Check::none_of("every line took from the lot that expires first", faults)
    }

    fn check_lots(&self, found: Vec<((u32, u32), Lot)>) -> Check {
        let lots = self.catalogue.lots().map(|(key, expires)| (key, Lot { expires, count: START }));
        let mut expected: FxHashMap<_, _> = lots.collect();
        for line in self.lines() {
            expected.entry((line.sku, line.lot)).and_modify(|lot| lot.count -= line.units);
        }
        Check::none_of(
            "every lot ends at its start minus exactly the acknowledged lines",
            differences(expected, found),
        )
    }

    fn check_orders(&self, found: Vec<(String, Order)>) -> Check {
        let expected = self.entries.iter().filter_map(|(&id, entry)| {
            Some((key_of(id), Order { lines: entry.placed.first()?.clone(), picks: entry.picks }))
        });
        Check::none_of(
            "exactly the acknowledged orders are stored, with their lines and marks",
            differences(expected.collect(), found),
        )
    }

    fn check_jobs(&self, JobCounts { ready, delayed, leased, dead, .. }: JobCounts) -> Check {
        let wrong = self.entries.iter().filter(|(_, it)| it.claims.len() != 1 || it.picks != 1);
        let faults = wrong.map(|(&id, it)| {
            format!("{} had {} claims and {} picks", key_of(id), it.claims.len(), it.picks)
        });
        let left = ready + delayed + leased + dead;
        let left = (left > 0).then(|| format!("{left} jobs are left"));
        Check::none_of("every order's job was claimed and finished once", faults.chain(left))
    }
}

/// Describes each key that is wrong, extra or missing in `found`.
fn differences<K, V>(mut expected: FxHashMap<K, V>, found: Vec<(K, V)>) -> Vec<String>
where
    K: std::hash::Hash + Eq + std::fmt::Debug,
    V: PartialEq + std::fmt::Debug,
{
    let mut faults = Vec::new();
    for (key, value) in found {
        let right = expected.remove(&key);
        if right.as_ref() != Some(&value) {
            faults.push(format!("{key:?} has {value:?}, and not {right:?}"));
        }
    }
    faults.extend(expected.keys().map(|key| format!("{key:?} is missing")));
    faults
}

#[cfg(test)]
mod tests {
    use super::*;

    const CATALOGUE: Catalogue = Catalogue { skus: 1, seed: 7 };
    const ID: Serial = Serial { worker: 0, count: 0 };

    /// The indexes of the checks that fail, when one order takes from `lot` and `spoil` has changed
    /// the calls or the contents.
    fn failures(lot: u32, spoil: impl FnOnce(&mut Vec<Operation>, &mut Contents)) -> Vec<usize> {
        let lines = vec![Line { sku: 0, lot, units: 2 }];
        let mut calls = vec![
            Operation::Order(ID, lines.clone()),
            Operation::OrderAgain(ID, lines.clone()),
            Operation::Claim(ID, 0),
            Operation::Pick(ID, Vec::new()),
        ];
        let count = |key| START - if key == (0, lot) { 2 } else { 0 };
        let lots = CATALOGUE.lots().map(|(key, expires)| (key, Lot { expires, count: count(key) }));
        let orders = vec![(key_of(ID), Order { lines, picks: 1 })];
        let mut contents = Contents { lots: lots.collect(), orders, jobs: JobCounts::default() };
        spoil(&mut calls, &mut contents);
        let mut book = Book::new(CATALOGUE);
        for operation in calls {
            book.enter(&Call::at(0, 0, operation));
        }
        (0..)
            .zip(book.checks(contents))
            .filter(|(_, it)| !it.ok())
            .map(|(index, _)| index)
            .collect()
    }

    #[test]
    fn each_check_notices_its_fault() {
        let first = CATALOGUE.first_to_expire(0);
        assert!(failures(first, |_, _| {}).is_empty());
        assert_eq!(failures(first, |calls, _| calls[1] = calls[0].clone()), [0, 2]);
        assert_eq!(failures(first, |calls, _| calls[1] = Operation::OrderAgain(ID, vec![])), [0]);
        assert_eq!(failures(u32::from(first == 0), |_, _| {}), [1]);
        assert_eq!(failures(first, |_, end| end.lots[0].1.count += 1), [2]);
        assert_eq!(failures(first, |_, end| end.lots.truncate(1)), [2]);
        assert_eq!(failures(first, |_, end| end.orders[0].1.picks = 0), [3]);
        assert_eq!(failures(first, |_, end| end.orders.clear()), [3]);
        assert_eq!(failures(first, |_, end| end.orders.push(end.orders[0].clone())), [3]);
        assert_eq!(failures(first, |calls, _| calls.push(calls[2].clone())), [4]);
        assert_eq!(failures(first, |calls, _| calls.truncate(3)), [3, 4]);
        assert_eq!(failures(first, |_, end| end.jobs.ready = 1), [4]);
    }
}
