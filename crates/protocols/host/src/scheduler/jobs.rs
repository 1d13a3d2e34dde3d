//! Reserving a work queue's jobs for the calls that claim them in place, as a bag's [items](super::items) are.

use tessel_state::Items;
use tessel_wire::{Ask, Key, Priority, VarId};

use super::Scheduler;
use super::items::wait_for_item;
use crate::jobs::access::awaits_earlier_job;
use crate::participant::View;
use crate::request::Wait;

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
            self.locks.holder(var.at(index)).is_none_or(|holder| holder == priority)
                && is_decided(var.at(index), bag, view)
        })
    }
}

/// Whether no undecided transaction bears on a claim of the job at `key`.
fn is_decided(key: Key, bag: &Items, view: View) -> bool {
    !view.intents.any_on(key) && !awaits_earlier_job(key, bag, view.intents)
}
