//! Purging the tombstones of tables, so that a map frees what is removed from it.
//!
//! A table is the shape that stores a map, and a **tombstone** is an element that has been emptied
//! but still has the version of that change.
//!
//! Purging an element resets its version to the one with which its table was created, as if it had
//! never been written. That is safe for a commit: one that read this version saw only that the
//! element was empty, and the element is empty again. A validity interval claims more, namely that
//! the element *stayed* empty, and the host knows that only for the time since the table's last
//! purge. Gateways are told of purges too, so that they can check what parked
//! calls saw.
//!
//! A call that is parked on an empty value must learn whether that very value has changed, however long
//! the call is cut off. So its gateway has the host log a **pin**, which keeps that value's own version
//! while others are purged. A pin is dropped when its park ends, when its session ends, or when a later
//! change to its value is purged. Without a pin the call is told of the table's last purge, and reruns
//! if that came after its read. So losing a pin can never lose a wakeup. Nor need a late one cause a rerun,
//! since the log has the keys and versions of the host's latest purges.
//!
//! A tombstone's age is counted in rounds of purging, so that one jump of a clock cannot get a new
//! tombstone purged.

use std::collections::{BTreeMap, VecDeque};

use tessel_base::Time;
use tessel_state::{Position, State, Table};
use tessel_wire::host::{Pin, Reply};
use tessel_wire::log::Mutation;
use tessel_wire::{Key, ReadCondition, Timestamp, VarId};

use crate::Step;
use crate::jobs::writes::last_vacated;
use crate::participant::{Participant, View};
use crate::reclaiming::barrier::wake_dormant;
use crate::request::Asker;
use crate::rules;
use crate::timing;

/// A tombstone is kept for at least this many rounds.
const ROUNDS: usize = 6;
/// The most tombstones that are purged at a time. The next slice waits until that one is durable.
const SLICE: usize = 1024;
/// How many purged tombstones a host remembers.
const REMEMBERED_PURGES: usize = 1 << 15;

/// As [`State::purged`], but this does not rise as other values are purged, even without a pin, for as
/// long as the host remembers which those were.
pub fn last_emptied(key: Key, state: &State) -> Option<Timestamp> {
    if let Some(version) = last_vacated(key, state) {
        return Some(version);
    }
    let (bound, recent) = (state.purged(key)?, state.purged_keys());
    let remembered = recent.get(key).or(recent.get(key.var.head()));
    let remembered = remembered.filter(|_| rules::PurgeSparesWhoSawNothing.kept());
    Some(remembered.map_or(bound, |it| it.max(state.version(key)).min(bound)))
}

/// Logs that a tombstone of `table` is about to be purged.
fn remember(table: VarId, (version, index): (Timestamp, u64), step: &mut Step) {
    if step.state().purged_keys().get(table.head()).is_none() {
        let earlier = step.state().table(table).map(Table::last_purged);
        step.speculative.mutation(Mutation::PurgedKey(table.head(), earlier));
    }
    step.speculative.mutation(Mutation::PurgedKey(table.at(index), Some(version)));
}

/// Forgets the oldest purged tombstones, as far as there are too many.
fn forget_oldest(step: &mut Step) {
    let mut forgotten = BTreeMap::new();
    while let Some((version, key)) = step.state().purged_keys().beyond(REMEMBERED_PURGES) {
        step.speculative.mutation(Mutation::PurgedKey(key, None));
        forgotten.insert(key.var, version);
    }
    for (table, version) in forgotten {
        let recent = step.state().purged_keys();
        let earlier =
            recent.get(table.head()).max(Some(version)).filter(|_| recent.has_any_of(table));
        step.speculative.mutation(Mutation::PurgedKey(table.head(), earlier));
    }
}

/// See the [module](self).
#[derive(Clone, Debug)]
pub struct Purger {
    /// Whether any table has tombstones.
    has_tombstones: bool,
    /// The host's clock at the start of each recent round, oldest first, and how many to keep.
    rounds: VecDeque<Timestamp>,
    kept_rounds: usize,
    next_round: Time,
    /// The table that this round goes on with, and then with those of lower ids. The round purges the
    /// tombstones whose versions are at most `through`.
    next_table: Option<VarId>,
    through: Timestamp,
    last_slice: Position,
    is_flushing: bool,
}

impl Purger {
    pub fn new() -> Self {
        Self {
            has_tombstones: false,
            rounds: VecDeque::new(),
            kept_rounds: ROUNDS,
            next_round: Time(0),
            next_table: None,
            through: Timestamp::NEVER,
            last_slice: Position::default(),
            is_flushing: false,
        }
    }

    /// Notes how much of the log is durable, and whether there is anything to purge.
    pub fn settle(&mut self, step: &Step) {
        self.is_flushing &= step.speculative.durable() < self.last_slice;
        self.has_tombstones = !step.state().heap().purgeable().is_empty();
    }

    pub fn next_timer(&self) -> Time {
        match (self.is_flushing || !self.has_tombstones, self.next_table.is_none()) {
            (true, _) => Time::NEVER,
            (false, true) => self.next_round,
            (false, false) => Time(0),
        }
    }

    fn start_round(&mut self, clock: Timestamp, step: &Step) {
        self.next_round = step.now + timing::PURGE_INTERVAL;
        self.rounds.push_back(clock);
        if self.rounds.len() > self.kept_rounds {
            self.through = self.rounds.pop_front().expect("one was just added");
            self.next_table = step.state().heap().purgeable().get_max().copied();
        }
    }

    fn purge_slice(&mut self, step: &mut Step) {
        let mut left = SLICE;
        while left > 0
            && let Some(var) = self.next_table
        {
            let table = step.state().table(var);
            let tombstones = table.into_iter().flat_map(Table::tombstones);
            let old: Vec<_> = tombstones.take_while(|it| it.0 <= self.through).take(left).collect();
            let purge = table.map(|table| table.purge(var, &old)).unwrap_or_default();
            old.iter().for_each(|&tombstone| remember(var, tombstone, step));
            forget_oldest(step);
            for mutation in outdated_pins(var, &old, step.state()).into_iter().chain(purge) {
                step.speculative.mutation(mutation);
                (self.last_slice, self.is_flushing) = (step.speculative.head(), true);
            }
            if old.len() < left {
                self.next_table = step.state().heap().purgeable().range(..var).next_back().copied();
            }
            left -= old.len().max(1);
        }
    }
}

/// The mutations that drop the outdated pins on these tombstones. A pin is outdated if its element
/// has changed since the pin was set.
fn outdated_pins(table: VarId, tombstones: &[(Timestamp, u64)], state: &State) -> Vec<Mutation> {
    let outdated = |&(version, index): &(Timestamp, u64)| {
        let pins = state.pins_on(table.at(index));
        let older = pins.filter(move |it| it.1 < version && rules::PurgeDropsOlderPins.kept());
        older.map(move |(call, _)| Mutation::Pin(table.at(index), call, None))
    };
    tombstones.iter().flat_map(outdated).collect()
}

impl Participant {
    /// Sets and drops pins. Only a session that is enrolled here may have pins, because the host
    /// would not learn when any other session ends, and could never drop them.
    pub fn pin(&mut self, asker: Asker, pins: &[Pin], step: &mut Step) {
        if !wake_dormant(pins.iter().filter(|it| it.is_wanted).map(|it| it.key.var), step) {
            return self.outbox.now(asker, Reply::Busy);
        }
        for &Pin { key, call, is_wanted } in pins {
            let state = step.state();
            let is_set = state.pins().contains_key(&(key, call));
            let may_set =
                state.table(key.var).is_some() && state.holders().contains_key(&call.session);
            if is_wanted && !is_set && may_set && rules::PurgeSparesWhoSawNothing.kept() {
                let version = last_emptied(key, state).unwrap_or_else(|| state.version(key));
                step.speculative.mutation(Mutation::Pin(key, call, Some(version)));
            } else if !is_wanted && is_set {
                step.speculative.mutation(Mutation::Pin(key, call, None));
            }
        }
        self.outbox.when_durable(asker, Reply::Done, step);
    }

    /// Purges a slice of the tombstones that are old enough, if it is time to, and of the pins that were left behind.
    pub fn purge(&mut self, step: &mut Step) {
        self.pin_sweep.poll(step);
        if step.now < self.purger.next_timer() {
            return;
        }
        if self.purger.next_table.is_none() {
            self.purger.start_round(self.clock.last(), step);
        }
        self.purger.purge_slice(step);
    }

    /// The start of the validity interval of an exact read of `key`, whose cell has this version.
    pub(crate) fn unchanged_since(&self, key: Key, version: Timestamp, view: View) -> Timestamp {
        if let Some(version) = last_vacated(key, view.state) {
            return version;
        }
        let table = view.state.table_at(key);
        let Some(table) = table.filter(|_| rules::EmptySincePurge.kept()) else { return version };
        // An interval that began long ago could be overtaken by the very next purge. So start it a
        // few rounds ago at the earliest, which gives the reader time to finish or to set a pin.
        let recent = self.purger.rounds.iter().nth_back(ROUNDS / 2).copied();
        let recent = recent.filter(|_| table.has_tombstones() && table.is_empty(key.index));
        table.purged(key.index).into_iter().chain(recent).fold(version, Timestamp::max)
    }

    /// Whether a purge makes it impossible to tell if one of these conditions has held since `at`.
    /// If so, tombstones are kept twice as long from now on, so that even a slow reader can finish.
    pub(crate) fn is_overtaken_by_purge(
        &mut self,
        conditions: &[ReadCondition],
        at: Timestamp,
        state: &State,
    ) -> bool {
        let purged = |key: Key| state.table_at(key)?.purged(key.index);
        let keys = conditions.iter().map(|condition| condition.key()).filter(|key| key.index != 0);
        let is_overtaken = keys.filter_map(purged).any(|purged| at < purged);
        // Several readers that one purge has overtaken double the time only once.
        if is_overtaken && self.purger.rounds.len() >= self.purger.kept_rounds {
            self.purger.kept_rounds *= 2;
        }
        is_overtaken && rules::EmptySincePurge.kept()
    }
}
