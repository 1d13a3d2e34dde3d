//! Requests that cannot be answered yet.
//!
//! A request is tried as a whole. If something is in its way it waits on that one key, and is
//! tried again from the start when the key is stirred. So there is no half-done request to resume,
//! and an answer always comes from one state.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::host::{Proposal, Reply};
use tessel_wire::{Access, Key, Lock, Part, Priority, Query, Timestamp, Want, Write, limits};

use super::lines::Wait;
use super::{Asker, Leader, Step, commit, read, reclaim};
use crate::Time;

/// How often the queries that have waited this long for a mark are handed back. A gateway does not
/// say when it gives one up, and a mark lasts for as long as another participant is down.
const HAND_BACK_AFTER: Duration = Duration::from_secs(1);

/// A queue's takers go one at a time, and pushes all at once. So as not to crowd the takers off the
/// machines, a push is put off by this much for each beyond the first few, up to the most.
const PUSH_DELAY: Duration = Duration::from_micros(100);
const FEW_TAKERS: usize = 32;
const MOST_PUSH_DELAY: Duration = Duration::from_millis(150);

#[derive(Clone, Debug)]
pub enum Work {
    Query(Priority, Arc<Query>),
    Commit(Arc<Proposal>),
}

#[derive(Clone, Debug)]
struct Waiter {
    work: Work,
    arrived: Time,
    wait: Wait,
    deadline: Option<Time>,
}

impl Work {
    fn priority(&self) -> Priority {
        match self {
            Self::Query(priority, _) => *priority,
            Self::Commit(proposal) => proposal.priority,
        }
    }

    /// When a commit stops waiting, or a query's guesses do.
    fn deadline(&self, arrived: Time) -> Option<Time> {
        match self {
            Self::Query(_, query) => read::patience(query, arrived),
            Self::Commit(_) => Some(arrived + commit::PATIENCE),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Waiting {
    waiters: FxHashMap<Asker, Waiter>,
    deadlines: BTreeSet<(Time, Asker)>,
    put_off: BTreeMap<(Time, Asker), Work>,
    swept: Time,
}

impl Waiting {
    pub fn len(&self) -> usize {
        self.waiters.len() + self.put_off.len()
    }

    pub fn askers(&self) -> impl Iterator<Item = Asker> {
        self.waiters.keys().copied().chain(self.put_off.keys().map(|&(_, asker)| asker))
    }

    pub fn next_timer(&self) -> Time {
        let sweep_at =
            if self.waiters.is_empty() { Time::NEVER } else { self.swept + HAND_BACK_AFTER };
        let deadline = self.deadlines.first().map(|&(deadline, _)| deadline);
        let put_off = self.put_off.keys().next().map(|&(until, _)| until);
        deadline.into_iter().chain(put_off).fold(sweep_at, Time::min)
    }

    /// The old queries that no lease will end.
    fn stale(&mut self, now: Time) -> Vec<Asker> {
        if self.waiters.is_empty() || now < self.swept + HAND_BACK_AFTER {
            return Vec::new();
        }
        self.swept = now;
        let is_stale = |waiter: &Waiter| {
            matches!((&waiter.work, waiter.wait), (Work::Query(..), Wait::Aside(_)))
                && now - waiter.arrived >= HAND_BACK_AFTER
        };
        self.waiters
            .iter()
            .filter(|(_, waiter)| is_stale(waiter))
            .map(|(&asker, _)| asker)
            .collect()
    }
}

impl Leader {
    pub(super) fn begin(&mut self, asker: Asker, work: Work, step: &mut Step) {
        if let Some(delay) = self.push_delay(&work) {
            self.waiting.put_off.insert((step.now + delay, asker), work);
        } else if self.waiting.waiters.contains_key(&asker) {
            // A gateway repeats a query that has gone long unanswered.
            self.lines.renew(&[work.priority()], step.now);
        } else {
            self.attempt(asker, work, step.now, step);
        }
    }

    /// Gives every waiter that something has changed for another try.
    pub(super) fn serve_lines(&mut self, step: &mut Step) {
        while let Some(key) = self.lines.next_stirred(step.now) {
            self.notice_loan_ended(key, step);
            if !self.lines.tidy(key) {
                continue;
            }
            for asker in self.lines.take_aside(key, step.now) {
                self.retry(asker, step);
            }
            self.serve_gap(key, step);
            self.serve_in_order(key, step);
            self.lines.tidy(key);
        }
    }

    /// Ends the leases and the waits that have run out.
    pub(super) fn expire(&mut self, step: &mut Step) {
        let mut lapsed = self.waiting.stale(step.now);
        for priority in self.lines.expired(step.now) {
            lapsed.extend(self.lines.end_lease(priority));
        }
        for asker in lapsed {
            // If its gateway still wants it, it will ask again and get its place back.
            if let Some(priority) = self.dismiss(asker) {
                self.lines.call_up(priority, step.now);
                self.outbox.now(asker, Reply::Busy);
            }
        }
        while let Some(&(deadline, asker)) = self.waiting.deadlines.first()
            && deadline <= step.now
        {
            self.retry(asker, step);
        }
        while let Some(first) = self.waiting.put_off.first_entry()
            && first.key().0 <= step.now
        {
            let ((_, asker), work) = first.remove_entry();
            self.attempt(asker, work, step.now, step);
        }
    }

    pub(super) fn leave(&mut self, priority: Priority) {
        for asker in self.lines.end_lease(priority) {
            self.dismiss(asker);
        }
    }

    /// Only a commit that read nothing is put off, since it has nothing to go stale or to hold up.
    fn push_delay(&self, work: &Work) -> Option<Duration> {
        let Work::Commit(proposal) = work else { return None };
        let Proposal { hosts, part: Part { conditions, writes, .. }, priority, .. } = &**proposal;
        let ([_], [], [Write::Put(queue, _)]) = (&hosts[..], &conditions[..], &writes[..]) else {
            return None;
        };
        let takers = self.lines.waiting_for(queue.head(), Access::POP).checked_sub(FEW_TAKERS)?;
        let has_locks = self.lines.locks_of(*priority).next().is_some();
        (!has_locks).then(|| MOST_PUSH_DELAY.min(PUSH_DELAY * takers as u32))
    }

    /// Votes are being held for these readers, so they do not rest with their crowd once they can read.
    fn serve_gap(&mut self, key: Key, step: &mut Step) {
        if self.votes.readers(key).is_empty() || self.has_voted_change(key) {
            return;
        }
        let waits_here = |reader: &Asker| {
            self.waiting.waiters.get(reader).is_some_and(|waiter| waiter.wait == Wait::Aside(key))
        };
        let readers: Vec<_> = self.votes.readers(key).iter().copied().filter(waits_here).collect();
        for reader in readers {
            self.retry(reader, step);
        }
    }

    /// Whatever stops the oldest with some access stops the younger ones too, so they are not tried.
    fn serve_in_order(&mut self, key: Key, step: &mut Step) {
        let mut stuck = Vec::new();
        while let Some((access, asker)) = self.lines.front(key, &stuck) {
            if self.retry(asker, step) == Some(Wait::InLine(key, access)) {
                stuck.push(access);
            }
        }
    }

    /// Answers the request, or has it wait and says where.
    fn attempt(
        &mut self,
        asker: Asker,
        work: Work,
        arrived: Time,
        step: &mut Step,
    ) -> Option<Wait> {
        if !reclaim::rouse_for(&work, step) {
            self.stop_making_room(asker);
            self.outbox.now(asker, Reply::Busy);
            return None;
        }
        let wait = match &work {
            Work::Query(priority, query) => match self.stand_back(*priority, query, step.now) {
                Some(wait) => {
                    // The older call may be waiting for its bar.
                    self.lines.unbar(asker);
                    wait
                }
                None => self.query(asker, *priority, query, arrived, step).err()?,
            },
            Work::Commit(proposal) => self.commit(asker, proposal, arrived, step).err()?,
        };
        self.lines.join(wait, work.priority(), asker);
        let deadline = work.deadline(arrived).filter(|&deadline| step.now < deadline);
        self.waiting.deadlines.extend(deadline.map(|deadline| (deadline, asker)));
        if let (Work::Query(priority, _), Wait::InLine(..)) = (&work, wait) {
            self.lines.tie_to_lease(*priority, asker, step.now);
        }
        self.waiting.waiters.insert(asker, Waiter { work, arrived, wait, deadline });
        Some(wait)
    }

    /// A rerun that could ride has read nothing yet, so it keeps no lock while it stands behind an older
    /// one. Otherwise a line would form at each of its keys, as long as the longest.
    ///
    /// It looks before it takes any. To take one and give it back would stir that key, perhaps for ever.
    fn stand_back(&mut self, priority: Priority, query: &Query, now: Time) -> Option<Wait> {
        let Query::Read { asks, at: Timestamp::NEVER } = query else { return None };
        let could_ride = asks.len() <= limits::BATCH_MEMBER_KEYS
            && asks.iter().any(|ask| ask.lock == Lock::Batch)
            && asks.iter().all(|ask| ask.want == Want::Exact);
        let wait = asks.iter().filter(|_| could_ride).find_map(|ask| {
            let access = match ask.lock {
                Lock::None => return None,
                Lock::Shared => Access::READ,
                Lock::Exclusive | Lock::Batch => Access::WRITE,
            };
            self.lines.has_older(ask.key, access, priority).then_some(Wait::InLine(ask.key, access))
        })?;
        self.lines.give_back(priority, asks.iter().map(|ask| ask.key), now);
        Some(wait)
    }

    fn retry(&mut self, asker: Asker, step: &mut Step) -> Option<Wait> {
        let Waiter { work, arrived, wait, .. } = self.remove_waiter(asker)?;
        let priority = work.priority();
        let next = self.attempt(asker, work, arrived, step);
        if next.is_none() {
            self.lines.call_up(priority, step.now);
        }
        if next != Some(wait) {
            self.lines.stir(wait.key());
        }
        next
    }

    fn dismiss(&mut self, asker: Asker) -> Option<Priority> {
        self.stop_making_room(asker);
        let waiter = self.remove_waiter(asker)?;
        self.lines.stir(waiter.wait.key());
        Some(waiter.work.priority())
    }

    fn remove_waiter(&mut self, asker: Asker) -> Option<Waiter> {
        let waiter = self.waiting.waiters.remove(&asker)?;
        self.lines.quit(waiter.wait, waiter.work.priority(), asker);
        if let Some(deadline) = waiter.deadline {
            self.waiting.deadlines.remove(&(deadline, asker));
        }
        Some(waiter)
    }
}
