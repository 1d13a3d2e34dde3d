//! The scheduler, which decides when requests run so that every transaction makes progress.
//!
//! It may delay a request or a vote, refuse with `Conflict`, or choose which item of a bag a
//! consumer gets. It sees the kernel only through a [`View`], so a mistake here costs speed and
//! never safety.
//!
//! Progress rests on wound-wait (Rosenkrantz, Stearns and Lewis, 1978): an older transaction takes
//! [`locks`] from younger ones, and a younger one waits in the [`queue`]. Locks last as long as
//! their [`leases`]. A [`barrier`] lets a busy counter be read, and [`items`] are reserved for
//! consumers.
//!
//! There is no deadlock. A request waits only for older priorities, for intents, and for read
//! barriers, which wait only for intents. A prepare waits for none of these, and its vote waits
//! only for the decisions of transactions that were sent before it. A [`large`] commit may also
//! wait for the log. The prepare that writes one of a variable's [`copies`] waits for its readers, but only
//! for a limited time.

mod barrier;
mod commit;
mod copies;
mod first_reads;
mod items;
mod jobs;
mod large;
mod leases;
mod locks;
mod queue;
#[cfg(feature = "sabotage")]
pub mod random;
mod read;
mod stuck;
mod wide;

use std::collections::BTreeSet;

use tessel_base::Time;
use tessel_wire::host::{Proposal, Reply};
use tessel_wire::{Access, Key, Priority, VarId};

use self::barrier::Barriers;
pub use self::commit::gives_way;
use self::items::Reservations;
use self::large::LargeCommits;
use self::leases::Leases;
use self::locks::Locks;
use self::queue::Waiters;
pub use self::queue::{Pass, Pending};
use self::wide::WideWork;
use super::participant::{OwedVote, Prepared, View};
use super::request::{Asker, Wait};
use crate::timing;

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Scheduler {
    locks: Locks,
    leases: Leases,
    waiters: Waiters,
    pub(crate) barriers: Barriers,
    reservations: Reservations,
    pub large: LargeCommits,
    wide: WideWork,
    /// The keys whose waiters may now be able to proceed.
    notified: Vec<Key>,
    /// When to notify some more keys, and those keys. They are a set because one notification can
    /// cause several later ones, which would otherwise multiply.
    notified_later: Option<(Time, BTreeSet<Key>)>,
    messages: Vec<(Asker, Reply)>,
}

impl Scheduler {
    pub fn new(view: View) -> Self {
        let mut scheduler = Self::default();
        view.intents.transactions().for_each(|inherited| scheduler.on_vote(&inherited.proposal));
        scheduler
    }

    /// Takes a lock, wounding younger holders if need be, and then waits for conflicting intents.
    fn acquire(
        &mut self,
        priority: Priority,
        key: Key,
        access: Access,
        view: View,
    ) -> Result<(), Wait> {
        let wait = Err(Wait::Queued(key, access));
        if self.locks.has_older(key, access, priority) || self.is_shut_out(priority, key, access) {
            return wait;
        }
        let grant = self.locks.grant(key, access, priority);
        if grant.wounded {
            self.notify(key);
        }
        if grant.is_new || self.wide.is_releasing(priority) {
            self.leases.add_lock(priority, key, access, view.now);
        }
        if view.intents.conflict_with(key, access) { wait } else { Ok(()) }
    }

    /// Whether a closed read barrier keeps this access out. It lets in the holders of locks on the
    /// key.
    fn is_shut_out(&self, priority: Priority, key: Key, access: Access) -> bool {
        self.barriers.is_closed(key)
            && access.is_change()
            && !self.leases.locked_keys(priority).any(|held| held == key)
    }

    /// Releases all of a transaction's locks, and drops its queued requests.
    pub fn release(&mut self, priority: Priority) {
        let Some(lease) = self.leases.remove(priority) else { return };
        if lease.locks.len() > wide::SLICE_KEYS {
            self.wide.release_later(priority, lease.locks);
        } else {
            lease.locks.into_iter().for_each(|(key, access)| self.unlock(priority, key, access));
        }
        lease.queued.into_iter().for_each(|asker| self.cancel(asker));
    }

    /// Releases a transaction's locks on one key.
    pub fn release_key(&mut self, priority: Priority, key: Key) {
        for (key, access) in self.leases.remove_locks(priority, key) {
            self.unlock(priority, key, access);
        }
    }

    fn unlock(&mut self, priority: Priority, key: Key, access: Access) {
        if self.locks.unlock(key, access, priority) || self.reservations.covers(key) {
            self.notify(key);
        }
    }

    /// Takes the scheduler's own messages for gateways.
    pub fn take_messages(&mut self) -> impl Iterator<Item = (Asker, Reply)> {
        self.messages.drain(..)
    }

    /// Makes the key's waiters try again.
    pub fn notify(&mut self, key: Key) {
        self.notified.push(key);
    }

    /// Makes the key's waiters try again soon, but not in this turn.
    fn notify_later(&mut self, key: Key, now: Time) {
        let at = now + timing::SWEEP_INTERVAL;
        self.notified_later.get_or_insert((at, BTreeSet::new())).1.insert(key);
    }

    /// Notifies a key that has changed, if it is in use.
    pub fn on_changed(&mut self, key: Key, view: View) {
        if self.locks.has_entry(key) || self.barriers.is_closed(key) || view.intents.any_on(key) {
            self.notify(key);
        }
    }

    pub fn on_deleted(&mut self, vars: &[VarId]) {
        vars.iter().for_each(|&var| self.reservations.forget(var));
    }

    /// Whether an item of a bag or queue is reserved for a consumer.
    pub fn is_reserved(&self, item: Key) -> bool {
        self.locks.holder(item).is_some()
    }

    /// Whether the call with this priority has been granted locks that it has not released.
    pub fn has_locks(&self, priority: Priority) -> bool {
        self.leases.locked_keys(priority).next().is_some()
    }

    /// Whether a request is waiting for this key.
    pub fn awaits(&self, key: Key) -> bool {
        self.locks.has_waiters(key)
    }

    /// Whether a vote may be cast now. If not, it comes back from [`Self::take_held_votes`].
    pub fn may_vote(&mut self, vote: OwedVote, prepared: &Prepared, now: Time) -> bool {
        self.barriers.may_vote(vote, prepared, now)
    }

    /// Notes a vote that was cast without [`Self::may_vote`].
    pub fn on_vote(&mut self, proposal: &Proposal) {
        self.barriers.on_vote(proposal);
    }

    /// Takes the held votes, if any of them may now be free to go.
    pub fn take_held_votes(&mut self, now: Time) -> Vec<OwedVote> {
        self.barriers.take_held_votes(now)
    }

    pub fn drain_held_votes(&mut self) -> Vec<OwedVote> {
        self.barriers.drain_held_votes()
    }

    /// Removes the read barrier of a query that has ended, if it had one.
    pub fn lift_barrier(&mut self, reader: Asker) {
        self.notified.extend(self.barriers.lift(reader));
    }

    /// How many requests and votes are being delayed.
    pub fn backlog(&self) -> usize {
        self.waiting_count() + self.barriers.held_count()
    }

    pub fn next_timer(&self) -> Time {
        if self.large.is_ready() {
            return Time(0);
        }
        let notify_at = self.notified_later.as_ref().map_or(Time::NEVER, |&(at, _)| at);
        (self.barriers.next_timer().min(notify_at))
            .min(self.leases.next_timer())
            .min(self.waiters.next_timer())
            .min(self.wide.next_timer())
    }
}
