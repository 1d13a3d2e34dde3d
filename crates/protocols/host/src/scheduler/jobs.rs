//! Reserving a work queue's jobs for the calls that claim them in place, as a bag's [items](super::items) are.
//!
//! A claim passes over a job that another transaction is claiming or changing. It waits for those that have only
//! looked the job up, and later ones wait behind it. It passes over the job only once such a reader is stuck.
//!
//! Thousands of claims that each passed over all the earlier ones' jobs would take quadratic time. So once a turn's
//! claims have used up its [`Allowance`], the rest share one list of a queue's **spare** jobs.
//!
//! - A spare job is reserved only if it is unchanged and can still be claimed, so groups keep their limits and their order.
//! - A claim still gets a job that its own transaction has locked, but only if that comes before the first spare one.
//! - A claim that follows its attempt's own writes to the queue sees another order, so it has no use for the list.
//! - A list lasts for one turn. A claim may miss a job that was put, changed or released since the list was made, or a
//!   change of the groups' turns, as it would have if it had come earlier in that turn. If it then waits, it is soon attempted again.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use tessel_base::allowance::few;
use tessel_base::{Allowance, Time};
use tessel_shapes::Behaviour;
use tessel_state::{Items, Variable};
use tessel_wire::{Access, Ask, Key, Priority, Timestamp, VarId};

use super::Scheduler;
use super::items::wait_for_item;
use super::locks::Locks;
use crate::jobs::access::awaits_earlier_job;
use crate::participant::View;
use crate::request::Wait;
use crate::{rules, timing};

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct JobSearch {
    allowance: Allowance,
    spares: FxHashMap<VarId, Spares>,
    /// The turn in which the `spares` were listed.
    listed_at: Time,
}

/// The first of a queue's free jobs, in order.
#[derive(Clone, Debug, Default)]
struct Spares {
    jobs: VecDeque<u64>,
    /// The place in the queue's order, and the version, of every job up to the last of those, whether it is free or not.
    places: FxHashMap<u64, (usize, Timestamp)>,
    /// Whether the queue had no others.
    is_all: bool,
}

impl Spares {
    /// Lists as many free jobs as it passes over others, so that a turn's listings take linear time together.
    fn list(bag: &Items, is_free: impl Fn(u64) -> bool) -> Self {
        let (mut jobs, mut places, mut passed) = (VecDeque::new(), FxHashMap::default(), 0);
        for (place, index) in bag.candidates(&[]).map(|it| it.index).enumerate() {
            match is_free(index) {
                false => passed += 1,
                true if jobs.len() > passed => return Self { jobs, places, is_all: false },
                true => jobs.push_back(index),
            }
            places.insert(index, (place, bag.version(index)));
        }
        Self { jobs, places, is_all: true }
    }
}

impl JobSearch {
    /// How many jobs the next search may look at.
    fn reach(&mut self, now: Time) -> usize {
        if self.allowance.has_left(now) { usize::MAX } else { few() }
    }
}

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
        let index = (self.free_job(priority, var, bag, view))
            .or_else(|| self.job_of_younger(priority, var, bag, view));
        self.reservations.cover(var);
        self.reserve(priority, ask, index.ok_or(wait_for_item(ask))?, view)
    }

    fn job_of_younger(
        &mut self,
        priority: Priority,
        var: VarId,
        bag: &Items,
        view: View,
    ) -> Option<u64> {
        let jobs = bag.candidates(&[]).take(self.job_search.reach(view.now));
        let reserved = jobs.map(|it| var.at(it.index)).filter(|&key| is_decided(key, bag, view));
        let (holder, key) = reserved.filter_map(|it| Some((self.locks.holder(it)?, it))).max()?;
        (holder > priority).then_some(key.index)
    }

    /// The first job that no other transaction is using.
    pub(super) fn free_job(
        &mut self,
        priority: Priority,
        var: VarId,
        bag: &Items,
        view: View,
    ) -> Option<u64> {
        let stored = view.state.variable(var).and_then(Variable::items);
        let is_as_stored = stored.is_some_and(|it| std::ptr::eq(it, bag));
        let reach = if is_as_stored { self.job_search.reach(view.now) } else { usize::MAX };
        for (passed, index) in bag.candidates(&[]).map(|it| it.index).enumerate() {
            if passed == reach {
                return self.spare_job(priority, var, bag, view);
            } else if is_free(&self.locks, priority, var.at(index), bag, view) {
                return Some(index);
            }
            self.job_search.allowance.spend(1);
        }
        None
    }

    /// The first spare job, or an earlier one that this transaction has locked.
    fn spare_job(
        &mut self,
        priority: Priority,
        var: VarId,
        bag: &Items,
        view: View,
    ) -> Option<u64> {
        let is_free = |index| is_free(&self.locks, priority, var.at(index), bag, view);
        if std::mem::replace(&mut self.job_search.listed_at, view.now) != view.now {
            self.job_search.spares.clear();
        }
        let spares = self.job_search.spares.entry(var).or_default();
        let can_claim = |spares: &Spares, index| {
            let is_as_listed = || {
                spares.places.get(&index).is_some_and(|it| it.1 == bag.version(index))
                    && bag.is_candidate(index)
            };
            is_free(index) && (!rules::SpareJobsAreCheckedAgain.kept() || is_as_listed())
        };
        while spares.jobs.front().is_some_and(|&index| !can_claim(spares, index)) {
            spares.jobs.pop_front();
        }
        let is_used_up = spares.jobs.is_empty() && spares.is_all;
        if spares.jobs.is_empty() && !is_used_up {
            *spares = Spares::list(bag, is_free);
        }
        let own = self.leases.locked_keys(priority).filter(|key| key.var == var);
        let own = own.map(|key| key.index).filter(|it| spares.places.contains_key(it));
        let own = own.filter(|&it| can_claim(spares, it));
        let first = own.chain(spares.jobs.front().copied()).min_by_key(|it| spares.places[it]);
        if first.is_none() && is_used_up {
            self.notify_later(var.head(), view.now);
        }
        first
    }

    /// Whether a deferred take should choose this item or job.
    pub fn is_free_item(&self, key: Key, view: View) -> bool {
        self.locks.writer(key).is_none() && is_worth_awaiting(key, view)
    }
}

/// Whether no other transaction is using the job at `key`.
fn is_free(locks: &Locks, priority: Priority, key: Key, bag: &Items, view: View) -> bool {
    locks.writer(key).is_none_or(|holder| holder == priority) && is_decided(key, bag, view)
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
