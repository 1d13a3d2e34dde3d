//! The requests that cannot be answered yet, and the order in which they are attempted again.
//!
//! A request waits on one key. Whatever ends an intent, a lock or a read barrier notifies its key.
//! The key's blocked requests are then retried, and after them its wait queue, oldest first.
//!
//! An attempt that fails can notify keys too, since it takes locks and gives them up. So requests can wake
//! each other in a cycle. A request is therefore retried only [`MAX_RETRIES`] times in a **round**, which
//! ends when some request is answered or no key is left to visit. After that its key is notified later.

use std::collections::{BTreeMap, BTreeSet, btree_set};

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_base::detector::Detector;
use tessel_wire::activity::Awaited;
use tessel_wire::host::Reply;
use tessel_wire::{Access, Key, Priority, TxId, limits};

use super::Scheduler;
use super::copies::CopyWriters;
use super::items::Patience;
use super::leases::Sweep;
use super::locks::Tidied;
use super::stuck::WaitingQuery;
use crate::participant::View;
use crate::request::{Asker, Wait, Work};
use crate::timing;

/// How often one request may be retried in one [round](self).
const MAX_RETRIES: u8 = 8;

/// How often a request was retried in the last round that retried it.
#[derive(Clone, Copy, Debug, Default)]
struct Retries {
    round: u64,
    count: u8,
}

/// A request that is to be attempted now, and then given to [`Scheduler::on_attempted`].
pub struct Pending {
    pub asker: Asker,
    pub work: Work,
    pub arrived: Time,
    /// Where it was waiting, unless this is its first attempt.
    waited: Option<Wait>,
    retries: Retries,
}

impl Pending {
    fn new(asker: Asker, work: Work, now: Time) -> Self {
        Self { asker, work, arrived: now, waited: None, retries: Retries::default() }
    }

    /// Whether this is the first attempt at a gateway's request.
    pub fn is_new_request(&self) -> bool {
        self.waited.is_none() && !matches!(self.work, Work::Fire(_))
    }
}

#[derive(Clone, Debug)]
struct Waiter {
    work: Work,
    arrived: Time,
    wait: Wait,
    /// When to attempt the request again even if its key is not notified.
    deadline: Option<Time>,
    retries: Retries,
}

#[derive(Clone, Debug, Default)]
pub struct Waiters {
    by_asker: FxHashMap<Asker, Waiter>,
    deadlines: BTreeSet<(Time, Asker)>,
    /// The prepares among them, which are few.
    prepares: BTreeMap<Asker, TxId>,
    pub(super) copy_writers: CopyWriters,
    /// The requests whose first attempt is delayed, and until when.
    delayed: BTreeMap<(Time, Asker), Work>,
    swept_at: Time,
    /// The number of the current [round](self).
    round: u64,
    /// Whether a request has waited long for a lock since the detector was last told.
    has_waited_long: bool,
}

impl Waiters {
    pub fn next_timer(&self) -> Time {
        let deadline = self.deadlines.first().map(|&(deadline, _)| deadline);
        let delayed = self.delayed.keys().next().map(|&(until, _)| until);
        deadline.into_iter().chain(delayed).fold(self.next_sweep(), Time::min)
    }

    fn next_sweep(&self) -> Time {
        if self.by_asker.is_empty() {
            Time::NEVER
        } else {
            self.swept_at + timing::BLOCKED_QUERY_TIMEOUT
        }
    }

    pub fn has(&self, asker: Asker) -> bool {
        self.by_asker.contains_key(&asker)
    }

    fn is_at(&self, asker: Asker, wait: Wait) -> bool {
        self.by_asker.get(&asker).is_some_and(|waiter| waiter.wait == wait)
    }

    /// Every query that is waiting, if a sweep is due.
    fn sweep(&mut self, now: Time) -> Vec<WaitingQuery> {
        if now < self.next_sweep() {
            return Vec::new();
        }
        self.swept_at = now;
        self.by_asker.keys().filter_map(|&asker| self.query(asker)).collect()
    }

    /// The request of `asker`, if it is a query that is waiting.
    pub(super) fn query(&self, asker: Asker) -> Option<WaitingQuery> {
        #[cfg(test)]
        crate::tests::QUERIES_EXAMINED.with(|count| count.set(count.get() + 1));
        let &Waiter { ref work, wait, arrived, .. } = self.by_asker.get(&asker)?;
        let Work::Query(priority, _) = *work else { return None };
        Some(WaitingQuery { asker, priority, wait, arrived })
    }
}

/// How far [`Scheduler::next_ready`] has got with the waiters of one notified key.
#[derive(Default)]
pub struct Pass(Option<(Key, Stage)>);

enum Stage {
    /// Retrying the requests that are blocked on the key's intents.
    Blocked(btree_set::IntoIter<Asker>),
    /// Retrying the readers that votes are being held for, even if the other blocked requests are
    /// not.
    Readers(std::vec::IntoIter<Asker>),
    /// Retrying the wait queue. Whatever stops the oldest request with some access also stops the
    /// younger ones, so that access is `stuck` and they are not tried.
    Queue { stuck: Vec<Access>, last: Option<(Access, Asker)> },
}

impl Scheduler {
    /// Receives a new request, and returns it if it is to be attempted now.
    pub fn submit(&mut self, asker: Asker, work: Work, now: Time) -> Option<Pending> {
        if let Some(delay) = self.push_delay(&work) {
            self.waiters.delayed.insert((now + delay, asker), work);
            None
        } else if let Work::Commit(commit) = &work
            && self.large.must_wait(&commit.proposal)
        {
            match self.large.is_full() {
                true => self.messages.push((asker, Reply::Busy)),
                false => self.large.add_waiter(asker, commit.clone()),
            }
            None
        } else if self.waiters.by_asker.contains_key(&asker) {
            // A gateway repeats its queries after a broken link. The original query is still
            // waiting.
            None
        } else {
            if let Work::Query(priority, query) = &work {
                self.stop_keeping_empty(*priority, query.asks());
            }
            Some(Pending::new(asker, work, now))
        }
    }

    /// The keys that gateways' requests are waiting for.
    pub fn awaited(&self, now: Time) -> impl Iterator<Item = Awaited> {
        let mut by_key = BTreeMap::new();
        for waiter in self.waiters.by_asker.values().filter(|it| !matches!(it.work, Work::Fire(_)))
        {
            let key = waiter.wait.key();
            let awaited = by_key.entry(key).or_insert(Awaited { key, count: 0, longest_us: 0 });
            awaited.count += 1;
            awaited.longest_us = awaited.longest_us.max((now - waiter.arrived).as_micros() as u64);
        }
        by_key.into_values()
    }

    /// Records that a request has been answered, or else makes it wait at `wait`.
    pub fn on_attempted(&mut self, pending: Pending, wait: Option<Wait>, view: View) {
        let Pending { asker, work, arrived, waited, retries } = pending;
        let (priority, now) = (priority_of(&work), view.now);
        if let Work::Query(..) = work {
            self.leases.on_query(priority, asker, matches!(wait, Some(Wait::Queued(..))), now);
            if let Some(wait) = wait {
                self.yield_if_stuck(WaitingQuery { asker, priority, wait, arrived }, view);
            }
        }
        if let Some(wait) = wait {
            let deadline = deadline_of(&work, arrived, now).filter(|&deadline| now < deadline);
            self.add_waiter(asker, Waiter { work, arrived, wait, deadline, retries });
        } else {
            self.waiters.round += 1;
        }
        let Some(waited) = waited else { return };
        self.waiters.has_waited_long |=
            matches!(waited, Wait::Queued(..)) && now - arrived >= timing::CONTENDED_WAIT;
        if wait != Some(waited) {
            self.notify(waited.key());
        }
    }

    /// The next waiting request that something has changed for. The caller attempts it, and calls
    /// again with the same `pass` until there is none.
    pub fn next_ready(&mut self, pass: &mut Pass, view: View) -> Option<Pending> {
        loop {
            let Some((key, stage)) = &mut pass.0 else {
                let next = self.barriers.next_retry(view.now).or_else(|| self.notified.pop());
                let Some(key) = next else {
                    self.waiters.round += 1;
                    return None;
                };
                pass.0 = self.first_stage(key, view).map(|stage| (key, stage));
                continue;
            };
            match self.next_waiter(*key, stage, view) {
                Some(asker) => {
                    if let Some(pending) = self.take_for_retry(asker, view.now) {
                        return Some(pending);
                    }
                }
                None => {
                    self.tidy(*key, view);
                    pass.0 = None;
                }
            }
        }
    }

    /// Takes a waiting request, unless it has had all its retries in this round.
    fn take_for_retry(&mut self, asker: Asker, now: Time) -> Option<Pending> {
        let round = self.waiters.round;
        let waiter = self.waiters.by_asker.get_mut(&asker)?;
        let count = if waiter.retries.round == round { waiter.retries.count } else { 0 };
        if count < MAX_RETRIES {
            waiter.retries = Retries { round, count: count + 1 };
            return self.take_waiter(asker);
        }
        // The pass has taken the blocked requests out of the lock table.
        let wait = waiter.wait;
        self.locks.add_waiter(wait, priority_of(&waiter.work), asker);
        self.notify_later(wait.key(), now);
        None
    }

    fn first_stage(&mut self, key: Key, view: View) -> Option<Stage> {
        if self.reservations.on_item_notified(key, view.state) {
            self.on_changed(key.var.head(), view);
        }
        if self.tidy(key, view) != Tidied::HasWaiters {
            return None;
        }
        let may_retry = |count| self.barriers.may_retry_blocked(key, count, view);
        Some(Stage::Blocked(self.locks.take_blocked(key, may_retry).into_iter()))
    }

    fn next_waiter(&self, key: Key, stage: &mut Stage, view: View) -> Option<Asker> {
        loop {
            *stage = match stage {
                Stage::Blocked(blocked) => match blocked.next() {
                    Some(asker) => return Some(asker),
                    None => {
                        let mut readers = self.barriers.unblocked_readers(key, view).to_vec();
                        readers.retain(|&reader| self.waiters.is_at(reader, Wait::Blocked(key)));
                        Stage::Readers(readers.into_iter())
                    }
                },
                Stage::Readers(readers) => match readers.next() {
                    Some(asker) => return Some(asker),
                    None => Stage::Queue { stuck: Vec::new(), last: None },
                },
                Stage::Queue { stuck, last } => {
                    if let Some((access, asker)) = *last
                        && self.waiters.is_at(asker, Wait::Queued(key, access))
                    {
                        stuck.push(access);
                    }
                    *last = self.locks.front(key, stuck);
                    return last.map(|(_, asker)| asker);
                }
            };
        }
    }

    /// Drops what is kept about a key once it has no locks, waiters, intents or closed barrier.
    fn tidy(&mut self, key: Key, view: View) -> Tidied {
        let keep = || view.intents.any_on(key) || self.barriers.is_closed(key);
        let tidied = self.locks.tidy(key, keep);
        if tidied == Tidied::Removed {
            self.barriers.on_idle(key);
        }
        tidied
    }

    /// Ends the leases and the waits that have expired. If a gateway still wants a dropped request
    /// it sends it again, and the request's priority restores its position.
    pub fn expire(&mut self, detector: &mut Detector, view: View) {
        let now = view.now;
        self.release_slice(now);
        if let Some((_, keys)) = self.notified_later.take_if(|(at, _)| *at <= now) {
            self.notified.extend(keys);
        }
        if std::mem::take(&mut self.waiters.has_waited_long) {
            detector.note_contention(now);
        }
        for query in self.waiters.sweep(now) {
            self.yield_if_stuck(query, view);
            // No lease covers a blocked query.
            let is_old = now - query.arrived >= timing::BLOCKED_QUERY_TIMEOUT;
            if is_old && matches!(query.wait, Wait::Blocked(_)) {
                self.cancel(query.asker);
            }
        }
        let Sweep { expired, reminders } = self.leases.sweep(detector, now);
        expired.into_iter().for_each(|priority| self.release(priority));
        for (node, priorities) in reminders {
            let reminders = priorities.chunks(limits::BATCH).map(|few| Reply::Holding(few.into()));
            self.messages.extend(reminders.map(|reply| (Asker::unprompted(node), reply)));
        }
    }

    /// The next request whose deadline has come or whose delay is over, or a large commit that may
    /// now be logged.
    pub fn next_due(&mut self, now: Time) -> Option<Pending> {
        if let Some(&(deadline, asker)) = self.waiters.deadlines.first()
            && deadline <= now
        {
            return self.take_waiter(asker);
        }
        if let Some((asker, commit)) = self.large.next_ready() {
            return Some(Pending::new(asker, Work::Commit(commit), now));
        }
        let first = self.waiters.delayed.first_entry().filter(|first| first.key().0 <= now)?;
        let ((_, asker), work) = first.remove_entry();
        Some(Pending::new(asker, work, now))
    }

    /// Every request that is waiting.
    pub fn waiting(&self) -> impl Iterator<Item = Asker> {
        let delayed = self.waiters.delayed.keys().map(|&(_, asker)| asker);
        self.waiters.by_asker.keys().copied().chain(delayed).chain(self.large.waiting())
    }

    pub fn waiting_count(&self) -> usize {
        self.waiters.by_asker.len() + self.waiters.delayed.len() + self.large.waiting().len()
    }

    /// Drops a request if it is still waiting, and tells its gateway so.
    pub fn cancel(&mut self, asker: Asker) {
        self.lift_barrier(asker);
        if let Some(pending) = self.take_waiter(asker) {
            self.notified.extend(pending.waited.map(Wait::key));
            self.messages.push((asker, Reply::Dropped));
        }
    }

    /// Drops the prepare of a transaction that has aborted, if that is still waiting.
    pub fn cancel_prepare(&mut self, id: TxId) {
        if let Some((&asker, _)) = self.waiters.prepares.iter().find(|it| *it.1 == id) {
            self.cancel(asker);
        }
    }

    /// Has a request that was not attempted after all wait where it was, until `deadline`.
    pub(super) fn put_back(&mut self, pending: Pending, deadline: Time) {
        let Pending { asker, work, arrived, waited, retries } = pending;
        let wait = waited.expect("only a request that has waited is put back");
        self.add_waiter(asker, Waiter { work, arrived, wait, deadline: Some(deadline), retries });
    }

    fn add_waiter(&mut self, asker: Asker, waiter: Waiter) {
        self.locks.add_waiter(waiter.wait, priority_of(&waiter.work), asker);
        self.waiters.deadlines.extend(waiter.deadline.map(|deadline| (deadline, asker)));
        if let Work::Commit(commit) = &waiter.work
            && commit.is_prepare()
        {
            self.waiters.prepares.insert(asker, commit.proposal.id);
            self.waiters.copy_writers.add(asker, &commit.proposal);
        }
        self.waiters.by_asker.insert(asker, waiter);
    }

    pub(super) fn take_waiter(&mut self, asker: Asker) -> Option<Pending> {
        let Waiter { work, arrived, wait, deadline, retries } =
            self.waiters.by_asker.remove(&asker)?;
        self.locks.remove_waiter(wait, priority_of(&work), asker);
        self.waiters.prepares.remove(&asker);
        self.waiters.copy_writers.remove(asker);
        if let Some(deadline) = deadline {
            self.waiters.deadlines.remove(&(deadline, asker));
        }
        Some(Pending { asker, work, arrived, waited: Some(wait), retries })
    }
}

fn priority_of(work: &Work) -> Priority {
    match work {
        Work::Query(priority, _) => *priority,
        Work::Commit(commit) => commit.proposal.priority,
        Work::Fire(firing) => firing.priority,
    }
}

/// When a commit stops waiting, or a consumer is attempted again.
fn deadline_of(work: &Work, arrived: Time, now: Time) -> Option<Time> {
    match work {
        Work::Query(_, query) => {
            Patience::of(query, arrived, now).next_attempt(arrived, now).or_else(|| {
                // A claim that is waiting for a job's readers goes on to another job once they are stuck.
                let is_claim = query.asks().iter().any(|ask| ask.want.is_claim());
                is_claim.then(|| now + timing::COMMIT_WAIT_TIMEOUT)
            })
        }
        Work::Commit(_) => {
            let limits = [timing::COMMIT_WAIT_TIMEOUT, timing::COPY_WRITE_TIMEOUT];
            limits.into_iter().map(|limit| arrived + limit).find(|&end| now < end)
        }
        Work::Fire(_) => None,
    }
}
