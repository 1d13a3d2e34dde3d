//! The scheduler's policy for reads: which locks a read takes, and how long it waits.

use std::ops::RangeInclusive;
use std::time::Duration;

use tessel_base::Time;
use tessel_state::Items;
use tessel_wire::*;

use super::items::Patience;
use super::{Scheduler, barrier};
use crate::participant::{ReadPolicy, View, passes_unvoted};
use crate::request::{Asker, Wait};
use crate::{rules, timing};

/// A count below this is far from overflowing, and a bound above it only guards against overflow.
const FAR_FROM_OVERFLOW: i64 = i64::MAX / 2;

/// The policy for one attempt at a query.
pub struct ReadAttempt<'a> {
    pub(super) scheduler: &'a mut Scheduler,
    priority: Priority,
    patience: Patience,
    /// The asks whose locks were taken [in earlier turns](super::wide).
    locked: &'a [Ask],
}

impl Scheduler {
    /// Returns the policy to read with, unless the query must wait before it reads anything.
    pub fn start_read<'a>(
        &'a mut self,
        reader: Asker,
        priority: Priority,
        query: &'a Query,
        arrived: Time,
        now: Time,
    ) -> Result<ReadAttempt<'a>, Wait> {
        if let Some(wait) = self.stand_back(priority, query, now) {
            self.relax_barrier(reader, now - arrived);
            return Err(wait);
        }
        let (patience, locked) =
            (Patience::of(query, arrived, now), self.wide.locked(reader, query.asks()));
        Ok(ReadAttempt { scheduler: self, priority, patience, locked })
    }

    /// Whether a query that has met `wait` waits there, rather than being refused. If it is blocked
    /// on a count, a read barrier is raised for it.
    ///
    /// Only a count is read past intents that have not voted. Any other reader with a barrier would
    /// be waiting for the very vote that its barrier holds.
    pub fn read_may_wait(
        &mut self,
        reader: Asker,
        query: &Query,
        wait: Wait,
        arrived: Time,
        view: View,
    ) -> bool {
        #[cfg(feature = "sabotage")]
        if super::random::refuses_read() {
            return false;
        }
        let Wait::Blocked(key) = wait else {
            self.relax_barrier(reader, view.now - arrived);
            return true;
        };
        // A claim is better served by the job than by hearing that there is none. It is attempted again as it ends
        // this wait, so one that would pass over a busy queue does not starve.
        let is_claim = |ask: &Ask| ask.key == key && ask.want.is_claim();
        if query.asks().iter().any(is_claim)
            && Patience::of(query, arrived, view.now) == Patience::ForAll
            && rules::NewClaimsRaiseNoBarrier.kept()
        {
            return true;
        }
        let counts = exact_counts(query, view);
        if counts.contains(&key) {
            self.barriers.raise(reader, key, counts, arrived, view);
            return true;
        }
        self.lift_barrier(reader);
        view.now - arrived <= timing::UNLOCKED_READ_TIMEOUT
            || !barrier::is_overtaken(key, arrived, view)
    }

    /// A queued reader must not keep other transactions out or hold their votes, since it may be waiting for one
    /// of them. But one that is blocked and queued by turns would starve, so it keeps its hold once it is old.
    fn relax_barrier(&mut self, reader: Asker, waited: Duration) {
        let is_old = waited >= timing::OLD_READER_AGE && rules::OldReadersKeepBarriers.kept();
        match is_old || !rules::QueuedReadersHoldNoVotes.kept() {
            true => self.notified.extend(self.barriers.reopen(reader)),
            false => self.lift_barrier(reader),
        }
    }

    /// Takes the lock that `ask` requests, if any, for an answer that uses its key with `access`.
    pub(super) fn acquire_for(
        &mut self,
        priority: Priority,
        ask: &Ask,
        access: Access,
        view: View,
    ) -> Result<(), Wait> {
        requested_lock(ask, access).map_or(Ok(()), |it| self.acquire(priority, ask.key, it, view))
    }
}

impl ReadPolicy for ReadAttempt<'_> {
    fn before(&mut self, ask: &Ask, view: View) -> Result<(), Wait> {
        let wait = (self.patience != Patience::None)
            .then(|| self.scheduler.wait_for_free_item(self.priority, ask, self.patience, view));
        wait.flatten().map_or(Ok(()), Err)
    }

    fn acquire(&mut self, ask: &Ask, access: Access, view: View) -> Result<(), Wait> {
        // The answer "out of bounds" seldom has to last, and a read lock on a busy count would hold
        // up every change.
        if access == Access::READ
            && matches!((&ask.want, ask.lock), (Want::Within(_), Lock::Shared))
        {
            return Ok(());
        }
        if self.locked.as_ptr_range().contains(&std::ptr::from_ref(ask))
            && requested_lock(ask, access)
                .is_some_and(|it| !view.intents.conflict_with(ask.key, it))
        {
            return Ok(());
        }
        self.scheduler.acquire_for(self.priority, ask, access, view)
    }

    fn lock(&mut self, key: Key, access: Access, view: View) -> Result<(), Wait> {
        // An addition that could overflow, or break an intent's bound, must wait for the intents.
        let content = view.state.cell(key).map(|cell| &cell.content);
        let is_tight = matches!(content, Some(&Content::Count(count)) if count > FAR_FROM_OVERFLOW)
            || view.intents.margins(key).is_some_and(|it| it.may_stop_below(FAR_FROM_OVERFLOW));
        let access = if is_tight { access | Access::WRITE } else { access };
        self.scheduler.acquire(self.priority, key, access, view)
    }

    fn is_free(&self, ask: &Ask, view: View) -> bool {
        let access = if ask.lock <= Lock::Shared { Access::READ } else { Access::WRITE };
        self.scheduler.locks.is_free(ask.key, access, self.priority)
            && !view.intents.conflict_with(ask.key, access)
    }

    fn reserve_front(&mut self, ask: &Ask, index: u64, view: View) -> Result<(), Wait> {
        self.scheduler.reserve_front(self.priority, ask, index, view)
    }

    fn choose(&mut self, ask: &Ask, bag: &Items, taken: &Taken, view: View) -> Result<u64, Wait> {
        self.scheduler.reserve_any(self.priority, ask, bag, taken, view)
    }

    fn choose_in(
        &mut self,
        ask: &Ask,
        bag: &Items,
        window: RangeInclusive<u64>,
        taken: &Taken,
        view: View,
    ) -> Result<Option<u64>, Wait> {
        self.scheduler.reserve_in(self.priority, ask, bag, window, taken, view)
    }

    fn choose_job(&mut self, ask: &Ask, bag: &Items, view: View) -> Result<u64, Wait> {
        self.scheduler.reserve_job(self.priority, ask, bag, view)
    }

    fn choose_free_job(&mut self, ask: &Ask, bag: &Items, view: View) -> Option<u64> {
        let index = self.scheduler.free_job(self.priority, ask.key.var, bag, view)?;
        self.scheduler.reserve(self.priority, ask, index, view).ok()
    }

    fn on_wait(&mut self, unread: &[Ask], wait: Wait, view: View) {
        self.scheduler.claim_ahead(self.priority, unread, wait, view);
    }

    fn on_item(&mut self, asks: &[Ask], seen: &[Seen], view: View) {
        self.scheduler.keep_empty(self.priority, asks, seen, view);
    }
}

/// The access of the lock that `ask` requests, for an answer that uses its key with `access`.
pub fn requested_lock(ask: &Ask, access: Access) -> Option<Access> {
    match ask.lock {
        Lock::None => None,
        Lock::Batch if matches!(ask.want, Want::Item { .. } | Want::Front(_)) => None,
        Lock::Shared => Some(access),
        Lock::Exclusive | Lock::Batch => Some(Access::WRITE),
    }
}

/// The counts that a query reads past the intents that have not voted.
fn exact_counts(query: &Query, view: View) -> Vec<Key> {
    let passes = |ask: &&Ask| {
        view.state.cell(ask.key).is_some_and(|cell| passes_unvoted(&ask.want, &cell.content))
    };
    query.asks().iter().filter(passes).map(|ask| ask.key).collect()
}
