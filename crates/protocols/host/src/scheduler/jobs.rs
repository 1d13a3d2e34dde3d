//! Reserving a work queue's jobs for the calls that claim them in place, as a bag's [items](super::items) are.
//!
//! A claim passes over a job that another transaction is claiming or changing. It waits for those that have only
//! looked the job up, and later ones wait behind it. It passes over the job only once such a reader is stuck.

use tessel_state::Items;
use tessel_wire::{Access, Ask, Key, Priority, VarId};

use super::Scheduler;
use super::items::wait_for_item;
use crate::jobs::access::awaits_earlier_job;
use crate::participant::View;
use crate::request::Wait;
use crate::{rules, timing};

impl Scheduler {
    /// Reserves the first job that is free, or else the one with the youngest holder. Returns its index.
    pub(super) fn reserve_job(
        &mut self,
        priority: Priority,
        ask: &Ask,
        bag: &Items,
        view: View,
    ) -> Result<u64, Wait> {
        let var = ask.key.var;
        let of_younger = || {
            let jobs = bag.candidates(&[]).map(|it| var.at(it.index));
            let reserved = jobs.filter(|&key| is_decided(key, bag, view));
            let (holder, key) =
                reserved.filter_map(|it| Some((self.locks.holder(it)?, it))).max()?;
            (holder > priority).then_some(key.index)
        };
        let index = self.free_job(priority, var, bag, view).or_else(of_younger);
        self.reservations.cover(var);
        self.reserve(priority, ask, index.ok_or(wait_for_item(ask))?, view)
    }

    /// The first job that no other transaction is using.
    pub(super) fn free_job(
        &self,
        priority: Priority,
        var: VarId,
        bag: &Items,
        view: View,
    ) -> Option<u64> {
        bag.candidates(&[]).map(|it| it.index).find(|&index| {
            self.locks.writer(var.at(index)).is_none_or(|holder| holder == priority)
                && is_decided(var.at(index), bag, view)
        })
    }

    /// Whether a deferred take should choose this item or job.
    pub fn is_free_item(&self, key: Key, view: View) -> bool {
        self.locks.writer(key).is_none() && is_worth_awaiting(key, view)
    }
}

/// Whether no undecided transaction keeps a claim from choosing the job at `key`.
fn is_decided(key: Key, bag: &Items, view: View) -> bool {
    is_worth_awaiting(key, view) && !awaits_earlier_job(key, bag, view.intents)
}

/// Whether the undecided transactions that use `key`, if any do, only read it and are likely to end soon.
fn is_worth_awaiting(key: Key, View { intents, now, .. }: View) -> bool {
    intents.oldest_conflict(key, Access::WRITE).is_none_or(|since| {
        now - since < timing::JOB_READER_TIMEOUT
            && !intents.conflict_with(key, Access::READ)
            && rules::ClaimsAwaitReaders.kept()
    })
}
