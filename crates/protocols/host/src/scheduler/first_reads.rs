//! Two optional adjustments to wound-wait, for a rerun's first read.
//! Each has one caller, in [`read`](super::read), and nothing else depends on them.

use tessel_base::Time;
use tessel_wire::{Access, Ask, Lock, Priority, Query, Timestamp, Want};

use super::Scheduler;
use super::read::requested_lock;
use super::wide::SLICE_KEYS;
use crate::participant::View;
use crate::request::Wait;
use crate::rules;

impl Scheduler {
    /// A rerun that is to rewrite some keys has read nothing yet, so it holds no lock while it waits
    /// behind an older transaction. Otherwise each of its keys would grow a queue as long as the
    /// longest.
    ///
    /// The rerun checks every key before it locks any, and yields its locks at most once at any
    /// instant. Taking and releasing a lock notifies the key, so two queries of one priority could
    /// otherwise wake each other for ever.
    pub(super) fn stand_back(
        &mut self,
        priority: Priority,
        query: &Query,
        now: Time,
    ) -> Option<Wait> {
        let Query::Read { asks, at: Timestamp::NEVER } = query else { return None };
        let is_plain =
            |ask: &Ask| matches!(ask.want, Want::Exact | Want::Within(_) | Want::Lock(_));
        let mut reads = asks.iter().filter(|ask| ask.want == Want::Exact);
        if !reads.clone().any(|ask| ask.lock >= Lock::Exclusive)
            || asks.len() > SLICE_KEYS
            || !asks.iter().all(is_plain)
            || !rules::WaitingRerunsHoldNoLocks.kept()
        {
            return None;
        }
        let wait = reads.find_map(|ask| {
            let access = requested_lock(ask, Access::READ)?;
            self.locks.has_older(ask.key, access, priority).then_some(Wait::Queued(ask.key, access))
        })?;
        if self.leases.try_yield(priority, now) {
            asks.iter().for_each(|ask| self.release_key(priority, ask.key));
        }
        Some(wait)
    }

    /// A read that may join a batch, and that holds its lock and waits only for an intent, takes its remaining
    /// locks meanwhile. Otherwise new intents would arrive on those keys, and it would wait for each in turn.
    pub(super) fn claim_ahead(
        &mut self,
        priority: Priority,
        unread: &[Ask],
        wait: Wait,
        view: View,
    ) {
        if self.locks.holder(wait.key()) != Some(priority) {
            return;
        }
        for ask in unread.iter().filter(|ask| ask.lock == Lock::Batch && ask.want == Want::Exact) {
            _ = self.acquire(priority, ask.key, Access::WRITE, view);
        }
    }
}
