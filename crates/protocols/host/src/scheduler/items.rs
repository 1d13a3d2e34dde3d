//! Reserving the items of bags and queues for consumers.
//!
//! An item is a key, and a reservation is a lock on that key, so it expires and yields to an older
//! priority. A bag reserves a different item for each consumer, so that they do not conflict. A
//! queue can offer only its front item, so its consumers wait in the wait queue of its head key.

use std::ops::RangeInclusive;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_state::{Items, State, Variable};
use tessel_wire::host::Proposal;
use tessel_wire::*;

use super::Scheduler;
use super::read::requested_lock;
use crate::participant::View;
use crate::request::{Commit, Wait, Work};
use crate::{rules, timing};

/// A consumer that finds no free item looks for a younger holder among this many reservations.
/// There may be thousands, and the oldest transaction is older than the holder of any of them.
const MAX_WOUND_CANDIDATES: usize = 8;

/// A queue's consumers commit one at a time, and its producers all at once. So that producers do
/// not starve consumers of CPU, a push is delayed once this many consumers are waiting.
const MIN_CONSUMERS_FOR_DELAY: usize = 32;

/// Where to start looking for each bag's free items.
#[derive(Clone, Debug, Default)]
pub struct Reservations {
    /// For each bag with reservations, an index below which no item is free.
    first_free: FxHashMap<VarId, u64>,
}

impl Reservations {
    /// Whether `key` is an item of a bag that has reservations.
    pub fn covers(&self, key: Key) -> bool {
        key.index != 0 && self.first_free.contains_key(&key.var)
    }

    /// If `key` is an item of a bag, notes that it may be free again or gone, and returns true.
    /// Either way the bag's next consumer should try again.
    pub fn on_item_notified(&mut self, key: Key, state: &State) -> bool {
        let Some(first_free) = self.first_free.get_mut(&key.var).filter(|_| key.index != 0) else {
            return false;
        };
        match state.variable(key.var).and_then(Variable::items) {
            Some(bag) if bag.items.contains_key(&key.index) => {
                *first_free = key.index.min(*first_free)
            }
            Some(bag) if !bag.is_empty() => {}
            _ => self.forget(key.var),
        }
        true
    }

    /// Notes that some of a work queue's jobs may be reserved.
    pub fn cover(&mut self, bag: VarId) {
        self.first_free.entry(bag).or_default();
    }

    pub fn forget(&mut self, bag: VarId) {
        self.first_free.remove(&bag);
    }
}

/// How a consumer treats items that are all reserved for others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Patience {
    /// It wounds a younger holder, or leaves a speculative take unanswered.
    None,
    /// It waits behind older consumers of a queue, even for a speculative take. If it came back to
    /// wait at that queue alone, it would neglect the earlier branches meanwhile, and waste its turn
    /// if one of them had gained an item.
    ForQueues,
    /// It waits for any holder, of a bag's item too, since that is most likely about to commit. Any
    /// consumer that has taken nothing yet does so at first.
    ForAll,
}

impl Patience {
    pub fn of(query: &Query, arrived: Time, now: Time) -> Self {
        let is_early = now < arrived + timing::FREE_ITEM_TIMEOUT;
        match query.asks().last().map(|ask| (&ask.want, ask.lock)) {
            Some((Want::SpeculativeTake, _)) if is_early => Self::ForAll,
            Some((Want::SpeculativeTake, _)) => Self::ForQueues,
            Some((Want::Item { taken }, Lock::None)) if is_early && taken == Taken::NONE => {
                Self::ForAll
            }
            Some((want @ Want::Jobs(it), Lock::None))
                if is_early && want.is_claim() && it.own.is_empty() =>
            {
                Self::ForAll
            }
            _ => Self::None,
        }
    }

    /// When to attempt a waiting query again, as a whole. It then takes from an earlier branch if
    /// that has gained an item.
    pub fn next_attempt(self, arrived: Time, now: Time) -> Option<Time> {
        match self {
            Self::None => None,
            Self::ForQueues => Some(now + timing::FREE_ITEM_TIMEOUT),
            Self::ForAll => Some(arrived + timing::FREE_ITEM_TIMEOUT),
        }
    }
}

/// Where a consumer waits for an item of a bag. It conflicts with no other request there.
pub(super) fn wait_for_item(ask: &Ask) -> Wait {
    Wait::Queued(ask.key, Access::empty())
}

impl Scheduler {
    /// Reserves the item at `index`, which is the next in its queue.
    pub(super) fn reserve_front(
        &mut self,
        priority: Priority,
        ask: &Ask,
        index: u64,
        view: View,
    ) -> Result<(), Wait> {
        self.acquire_for(priority, ask, Access::POP, view)?;
        self.acquire(priority, ask.key, Access::POP, view)?;
        self.acquire(priority, ask.key.var.at(index), Access::WRITE, view)
    }

    /// Reserves some item of a bag that is not in `taken`, and returns its index.
    pub(super) fn reserve_any(
        &mut self,
        priority: Priority,
        ask: &Ask,
        items: &Items,
        taken: &Taken,
        view: View,
    ) -> Result<u64, Wait> {
        let bag = ask.key.var;
        let index = (self.already_reserved(priority, bag, items, taken))
            .or_else(|| self.oldest_free(bag, items, taken, view))
            .or_else(|| self.reserved_by_younger(priority, bag, items, taken, view))
            .ok_or(wait_for_item(ask))?;
        self.reserve(priority, ask, index, view)
    }

    /// Reserves the first item of a bag in `window` that is not in `taken`, and is free or reserved
    /// for this transaction already. A transaction that drains a bag so examines each item about
    /// once.
    pub(super) fn reserve_in(
        &mut self,
        priority: Priority,
        ask: &Ask,
        items: &Items,
        window: RangeInclusive<u64>,
        taken: &Taken,
        view: View,
    ) -> Result<Option<u64>, Wait> {
        let is_available = |item| match self.locks.holder(item) {
            Some(holder) => holder == priority,
            None => !view.intents.any_on(item),
        };
        let indexes = items.items.range(*window.start()..).map(|(&index, _)| index);
        let index = (indexes.take_while(|index| index <= window.end()))
            .find(|&index| !taken.has(index) && is_available(ask.key.var.at(index)));
        index.map(|index| self.reserve(priority, ask, index, view)).transpose()
    }

    pub(super) fn reserve(
        &mut self,
        priority: Priority,
        ask: &Ask,
        index: u64,
        view: View,
    ) -> Result<u64, Wait> {
        self.acquire_for(priority, ask, Access::CHANGE, view)?;
        self.acquire(priority, ask.key.var.at(index), Access::WRITE, view)?;
        Ok(index)
    }

    /// Where to wait, if `ask` is for an item and every item that it could get is reserved for
    /// someone else, or has yet to be put.
    pub(super) fn wait_for_free_item(
        &mut self,
        priority: Priority,
        ask: &Ask,
        patience: Patience,
        view: View,
    ) -> Option<Wait> {
        let var = ask.want.is_take().then_some(ask.key.var)?;
        let items = view.state.variable(var)?.items()?;
        if items.is_empty() {
            // A commit that relied on "empty" would have to give way to the older put. A younger put's item
            // would serve the consumer as well, so it does not wait as a reader.
            let is_doomed = patience == Patience::ForAll
                && self.locks.has_older(ask.key, Access::READ, priority);
            return is_doomed.then(|| match rules::WaitingConsumersHoldUpNoPut.kept() {
                true => wait_for_item(ask),
                false => Wait::Queued(ask.key, Access::READ),
            });
        }
        if items.is_queue() {
            // Only for a moment does it wait for a younger holder, which may be waiting for it.
            let is_free = match patience {
                Patience::ForAll => self.locks.is_free(ask.key, Access::POP, priority),
                _ => !self.locks.has_older(ask.key, Access::POP, priority),
            } && !view.intents.conflict_with(ask.key, Access::POP);
            return (!is_free).then_some(Wait::Queued(ask.key, Access::POP));
        }
        if patience != Patience::ForAll {
            return None;
        }
        if ask.want.is_claim() {
            self.reservations.cover(var);
            return self.free_job(priority, var, items, view).is_none().then(|| wait_for_item(ask));
        }
        if items.len() > items.items.len() {
            return None;
        }
        let own = self.already_reserved(priority, var, items, Taken::NONE);
        own.or(self.oldest_free(var, items, Taken::NONE, view))
            .is_none()
            .then(|| wait_for_item(ask))
    }

    /// When a consumer skips empty bag A and takes from B, it relies on A staying empty. A busy bag
    /// seldom would, so the consumer read-locks A, and puts to A wait for its commit.
    pub(super) fn keep_empty(
        &mut self,
        priority: Priority,
        asks: &[Ask],
        seen: &[Seen],
        view: View,
    ) {
        for (ask, seen) in asks.iter().zip(seen) {
            if let (Want::Item { .. } | Want::SpeculativeTake, Found::Count(0)) =
                (&ask.want, &seen.found)
            {
                _ = self.acquire(priority, ask.key, Access::READ, view);
            }
        }
    }

    /// Drops those locks as the consumer asks again. If it waited with them, it would hold up a put, for
    /// which the holder of its item may be waiting.
    pub(super) fn stop_keeping_empty(&mut self, priority: Priority, asks: &[Ask]) {
        for ask in asks.iter().filter(|ask| requested_lock(ask, Access::READ).is_none()) {
            if matches!(ask.want, Want::Item { .. } | Want::SpeculativeTake)
                && self.leases.remove_lock(priority, ask.key, Access::READ)
            {
                self.unlock(priority, ask.key, Access::READ);
            }
        }
    }

    /// How long to delay `work`, if it is a push to a queue with many waiting consumers. Only a
    /// commit with no reads and no locks is delayed, since it has nothing to go stale and holds no
    /// one up.
    pub(super) fn push_delay(&self, work: &Work) -> Option<Duration> {
        let Work::Commit(Commit { proposal, .. }) = work else { return None };
        let Proposal { hosts, part: Part { conditions, writes, .. }, priority, .. } = &**proposal;
        let ([_], [], [Write::Put(queue, _)]) = (&hosts[..], &conditions[..], &writes[..]) else {
            return None;
        };
        let consumers = self.locks.queue_len(queue.head(), Access::POP);
        let excess = consumers.checked_sub(MIN_CONSUMERS_FOR_DELAY)?;
        let has_locks = self.leases.locked_keys(*priority).next().is_some();
        (!has_locks).then(|| timing::MAX_PUSH_DELAY.min(timing::PUSH_DELAY_EACH * excess as u32))
    }

    /// An item that was reserved by an earlier attempt, or by a query whose answer was lost.
    fn already_reserved(
        &self,
        priority: Priority,
        bag: VarId,
        items: &Items,
        taken: &Taken,
    ) -> Option<u64> {
        (self.leases.locked_keys(priority))
            .filter(|key| key.var == bag && !taken.has(key.index))
            .find(|&key| {
                items.items.contains_key(&key.index) && self.locks.holder(key) == Some(priority)
            })
            .map(|key| key.index)
    }

    fn oldest_free(&mut self, bag: VarId, items: &Items, taken: &Taken, view: View) -> Option<u64> {
        let first_free = self.reservations.first_free.entry(bag).or_default();
        let is_free = |&index: &u64| {
            self.locks.holder(bag.at(index)).is_none() && !view.intents.any_on(bag.at(index))
        };
        let mut free =
            items.items.range(*first_free..).map(|(&index, _)| index).filter(is_free).peekable();
        *first_free = free.peek().copied().or(items.items.get_max().map(|(last, _)| *last))?;
        free.find(|&index| !taken.has(index))
    }

    fn reserved_by_younger(
        &self,
        priority: Priority,
        bag: VarId,
        items: &Items,
        taken: &Taken,
        view: View,
    ) -> Option<u64> {
        (items.items.keys().rev())
            .filter(|&index| !taken.has(*index) && !view.intents.any_on(bag.at(*index)))
            .filter_map(|&index| Some((self.locks.holder(bag.at(index))?, index)))
            .take(MAX_WOUND_CANDIDATES)
            .max()
            .and_then(|(holder, index)| (holder > priority).then_some(index))
    }
}
