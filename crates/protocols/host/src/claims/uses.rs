//! Which keys have been used since a **mark**. It is recorded only while some mark is in force.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use tessel_wire::deferred::TakeFirst;
use tessel_wire::jobs::{Job, JobKey, Stage, TALLY};
use tessel_wire::{Ask, Bounds, Key, Part, Query, ReadCondition, VarId, Want, Write};

/// The record is not pruned until it has at least this many keys.
const MIN_PRUNED: usize = 4096;

/// The latest mark that came before each kind of use of one key.
#[derive(Clone, Copy, Debug, Default)]
struct LastUse {
    read: u64,
    written: u64,
    /// A put, and a reliance on a count being at most some number. Both commute with a take of an
    /// older item.
    put: u64,
    bounded: u64,
}

impl LastUse {
    fn of_any_kind(&self) -> u64 {
        self.read.max(self.written).max(self.put).max(self.bounded)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Uses {
    in_force: BTreeSet<u64>,
    latest: u64,
    keys: FxHashMap<Key, LastUse>,
    prune_at: usize,
}

impl Uses {
    pub fn mark(&mut self) -> u64 {
        self.latest += 1;
        self.in_force.insert(self.latest);
        self.latest
    }

    pub fn is_in_force(&self, mark: u64) -> bool {
        self.in_force.contains(&mark)
    }

    pub fn end(&mut self, mark: u64) {
        self.in_force.remove(&mark);
        let Some(&oldest) = self.in_force.first() else { return self.keys.clear() };
        if self.keys.len() > self.prune_at.max(MIN_PRUNED) {
            self.keys.retain(|_, it| it.of_any_kind() >= oldest);
            self.prune_at = 2 * self.keys.len();
        }
    }

    /// Ends every mark, as if all keys had been read.
    pub fn end_all(&mut self) {
        self.in_force.clear();
        self.keys.clear();
    }

    /// Notes a query that has been answered. A count is shown exactly unless it is within the bounds.
    pub fn note_query(&mut self, query: &Query, is_within: impl Fn(Key, Bounds) -> bool) {
        if self.in_force.is_empty() {
            return;
        }
        let conditions = match query {
            Query::Extend { conditions, .. } | Query::Confirm { conditions, .. } => &conditions[..],
            _ => &[],
        };
        conditions.iter().for_each(|&condition| self.note_condition(condition));
        for &Ask { key, ref want, .. } in query.asks() {
            match *want {
                Want::Lock(_) => {}
                Want::Within(bounds) if is_within(key, bounds) => {
                    self.note_condition(ReadCondition::Within(key, bounds))
                }
                _ => self.keys.entry(key).or_default().read = self.latest,
            }
        }
    }

    /// Notes that another host has been told that these bags and queues are empty.
    pub fn note_empty(&mut self, vars: &[VarId]) {
        if !self.in_force.is_empty() {
            vars.iter().for_each(|var| self.keys.entry(var.head()).or_default().read = self.latest);
        }
    }

    fn note_condition(&mut self, condition: ReadCondition) {
        let last = self.keys.entry(condition.key()).or_default();
        match condition {
            ReadCondition::Within(_, bounds) if bounds.min <= 0 => last.bounded = self.latest,
            _ => last.read = self.latest,
        }
    }

    /// Notes a key that a timer's firing has changed. Only its target can be a claim's source.
    pub fn note_firing(&mut self, key: Key) {
        if !self.in_force.is_empty() {
            self.keys.entry(key).or_default().put = self.latest;
        }
    }

    pub fn note_part(&mut self, part: &Part) {
        if self.in_force.is_empty() {
            return;
        }
        part.conditions.iter().for_each(|&condition| self.note_condition(condition));
        for write in &part.writes {
            if let Some((key, value)) = write.job() {
                // What ends a lease or adds a job takes nothing from a claim of an older job.
                let is_put = JobKey::of(key.index) == JobKey::Lease
                    || Job::of(value).is_some_and(|job| job.stage == Stage::Ready);
                let head = self.keys.entry(key.var.head()).or_default();
                *if is_put { &mut head.put } else { &mut head.written } = self.latest;
            }
            let last = self.keys.entry(write.cell()).or_default();
            match write {
                Write::Put(..) | Write::PutResult(..) => last.put = self.latest,
                Write::Expect(..) => last.read = self.latest,
                _ => last.written = self.latest,
            }
        }
        for (var, _) in &part.creates {
            self.keys.entry(var.head()).or_default().written = self.latest;
        }
    }

    /// Whether a bag or queue has been neither read nor taken from since `mark`.
    pub fn is_only_fed_since(&self, mark: u64, source: VarId) -> bool {
        self.keys.get(&source.head()).is_none_or(|last| last.read.max(last.written) < mark)
    }

    /// Whether `part`, which is what `take` has come to, commutes with every use since `mark`. The
    /// item that it takes must be from before the mark.
    pub fn commutes_since(&self, mark: u64, part: &Part, take: &TakeFirst) -> bool {
        let is_clear = |key: Key, is_changed: bool| {
            self.keys.get(&key).is_none_or(|last| {
                let is_source = take.sources.iter().any(|it| it.var.head() == key);
                last.written < mark
                    && (last.read < mark || !is_changed)
                    && (last.put < mark || is_source)
            })
        };
        let is_clear_to_write = |write: &Write| match write {
            Write::Take(item) => is_clear(write.cell(), true) && is_clear(*item, true),
            Write::Job(key, _) => {
                [key.index, 0, TALLY].into_iter().all(|index| is_clear(key.var.at(index), true))
            }
            Write::Expect(key, _) => is_clear(*key, false),
            _ => self.keys.get(&write.cell()).is_none_or(|it| it.of_any_kind() < mark),
        };
        part.conditions.iter().all(|condition| is_clear(condition.key(), false))
            && part.creates.iter().all(|(var, _)| is_clear(var.head(), true))
            && part.writes.iter().all(is_clear_to_write)
    }
}
