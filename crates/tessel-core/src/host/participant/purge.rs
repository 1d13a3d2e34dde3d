//! Purging the tombstones of tables, so that a map frees what is removed from it.
//!
//! A purged value is as if it had never been written, so its version goes back to the version with
//! which its table was created. A commit that relies on that version relies only on the value being
//! empty, which is all that it saw. But a validity interval claims that the value stayed empty, and
//! that is known only since the table's last purge. Gateways are told of purges too, so that they
//! can [check](crate::gateway) what parked calls saw.
//!
//! A tombstone's age is counted in rounds of purging, so that one jump of a clock cannot get a new
//! tombstone purged.

use std::collections::{BTreeSet, VecDeque};

use tessel_wire::{Key, ReadCondition, Timestamp, VarId};

use super::{Participant, View};
use crate::host::Step;
use crate::rules::Rule;
use crate::state::{Position, State, Table, Variable};
use crate::{Time, timing};

/// A tombstone is kept for at least this many rounds.
const ROUNDS: usize = 6;
/// The most tombstones that are purged at a time. The next slice waits until that one is durable.
const SLICE: usize = 1024;

/// See the [module](self).
#[derive(Clone, Debug)]
pub struct Purger {
    /// The tables that may have tombstones.
    tables: BTreeSet<VarId>,
    /// The host's clock at the start of each recent round, oldest first, and how many to keep.
    rounds: VecDeque<Timestamp>,
    kept_rounds: usize,
    next_round: Time,
    /// The tables that this round has yet to finish, and the latest version that it purges.
    unfinished: Vec<VarId>,
    through: Timestamp,
    last_slice: Position,
    is_flushing: bool,
}

impl Purger {
    pub fn new(state: &State) -> Self {
        let has_tombstones =
            |(_, it): &(_, &Variable)| it.table().is_some_and(Table::has_tombstones);
        Self {
            tables: state.heap().collections().filter(has_tombstones).map(|(var, _)| var).collect(),
            rounds: VecDeque::new(),
            kept_rounds: ROUNDS,
            next_round: Time(0),
            unfinished: Vec::new(),
            through: Timestamp::NEVER,
            last_slice: Position::default(),
            is_flushing: false,
        }
    }

    /// Notes that a value of `table` has been emptied.
    pub fn on_emptied(&mut self, table: VarId) {
        self.tables.insert(table);
    }

    /// Notes how much of the log is durable.
    pub fn settle(&mut self, durable: Position) {
        self.is_flushing &= durable < self.last_slice;
    }

    pub fn next_timer(&self) -> Time {
        match (self.is_flushing || self.tables.is_empty(), self.unfinished.is_empty()) {
            (true, _) => Time::NEVER,
            (false, true) => self.next_round,
            (false, false) => Time(0),
        }
    }

    fn start_round(&mut self, clock: Timestamp, now: Time) {
        self.next_round = now + timing::PURGE_INTERVAL;
        self.rounds.push_back(clock);
        if self.rounds.len() > self.kept_rounds {
            self.through = self.rounds.pop_front().expect("one was just added");
            self.unfinished.extend(&self.tables);
        }
    }

    fn purge_slice(&mut self, step: &mut Step) {
        let mut left = SLICE;
        while left > 0
            && let Some(&var) = self.unfinished.last()
        {
            let table = step.state().table(var);
            let tombstones = table.into_iter().flat_map(Table::tombstones);
            let old: Vec<_> = tombstones.take_while(|it| it.0 <= self.through).take(left).collect();
            for mutation in table.map(|table| table.purge(var, &old)).unwrap_or_default() {
                step.speculative.mutation(mutation);
                (self.last_slice, self.is_flushing) = (step.speculative.head(), true);
            }
            if old.len() < left {
                self.unfinished.pop();
                if !step.state().table(var).is_some_and(Table::has_tombstones) {
                    self.tables.remove(&var);
                }
            }
            left -= old.len().max(1);
        }
    }
}

impl Participant {
    /// Purges a slice of the tombstones that are old enough, if it is time to.
    pub fn purge(&mut self, step: &mut Step) {
        if step.now < self.purger.next_timer() {
            return;
        }
        if self.purger.unfinished.is_empty() {
            self.purger.start_round(self.clock.last(), step.now);
        }
        self.purger.purge_slice(step);
    }

    /// The start of the validity interval of an exact read of `key`, whose cell has this version.
    pub(super) fn unchanged_since(&self, key: Key, version: Timestamp, view: View) -> Timestamp {
        let table = (key.index != 0).then(|| view.state.table(key.var)).flatten();
        let Some(table) = table.filter(|_| Rule::EmptySincePurge.kept()) else { return version };
        // Start the interval later than is necessary, so that the reader can finish before a purge
        // passes its start.
        let margin = (timing::PURGE_INTERVAL * ROUNDS as u32 / 2).as_micros() as u64;
        let recent = Timestamp(self.clock.last().0.saturating_sub(margin));
        let recent = (table.has_tombstones() && table.is_unwritten(key.index)).then_some(recent);
        table.purged(key.index).into_iter().chain(recent).fold(version, Timestamp::max)
    }

    /// Whether a purge makes it impossible to tell if one of these conditions has held since `at`.
    /// If so, tombstones are kept twice as long from now on, so that even a slow reader can finish.
    pub(super) fn is_overtaken_by_purge(
        &mut self,
        conditions: &[ReadCondition],
        at: Timestamp,
        state: &State,
    ) -> bool {
        let purged = |key: Key| state.table(key.var)?.purged(key.index);
        let keys = conditions.iter().map(|condition| condition.key()).filter(|key| key.index != 0);
        let is_overtaken = keys.filter_map(purged).any(|purged| at < purged);
        // Several readers that one purge has overtaken double the time only once.
        if is_overtaken && self.purger.rounds.len() >= self.purger.kept_rounds {
            self.purger.kept_rounds *= 2;
        }
        is_overtaken && Rule::EmptySincePurge.kept()
    }
}
