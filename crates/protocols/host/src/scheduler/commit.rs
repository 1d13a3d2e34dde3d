//! The scheduler's policy for commits.
//!
//! A commit gives way to older transactions that hold or await locks on its keys. A one-host commit
//! may wait for them. Any other is refused instead, because the older transaction may be waiting
//! for its intents on another host. The holder of a queue's front does not give way to the consumers
//! that await it. Nor does a deferred take, which never holds the front, and so delays none of them.
//!
//! A part that commits in one step leaves no intent. So it is in no one's way on the keys that it only reads,
//! and passes their locks.

use std::time::Duration;

use tessel_base::Time;
use tessel_wire::host::Proposal;
use tessel_wire::{Access, Key, Priority};

use super::Scheduler;
use super::copies::written_copies;
use crate::jobs::exposed::Submit;
use crate::participant::{CommitPolicy, KeyAccess, Objection, View};
use crate::request::{Commit, Wait};
use crate::{rules, timing};

/// The policy for one attempt at a commit.
pub struct CommitAttempt<'a> {
    scheduler: &'a Scheduler,
    commit: &'a Commit,
}

impl Scheduler {
    pub fn start_commit<'a>(&'a self, commit: &'a Commit) -> CommitAttempt<'a> {
        CommitAttempt { scheduler: self, commit }
    }
}

impl CommitAttempt<'_> {
    /// Whether the commit waits for whatever is in its way, rather than being refused. A decider that
    /// runs operations waits for intents, since its worker would otherwise soon be holding the same busy
    /// key. But it never waits for a lock, whose holder may be waiting for its intents on other hosts.
    pub fn may_wait(&self, wait: Wait, arrived: Time, view: View) -> bool {
        let (locks, priority) = (&self.scheduler.locks, self.commit.proposal.priority);
        let awaits_lock = || {
            let is_lock = match wait {
                Wait::Queued(key, access) => locks.has_older(key, access, priority),
                // Once the holder of a queue's front has prepared, it asks for nothing more.
                Wait::Blocked(key) => {
                    locks.has_older_at_front(key, Access::POP, priority)
                        && !view.intents.conflict_with(key, Access::POP)
                }
            };
            is_lock && rules::DecidersAwaitNoLock.kept()
        };
        let (waited, has_operations) =
            (view.now - arrived, self.commit.proposal.part.has_operations());
        let awaits_readers = || {
            matches!(wait, Wait::Queued(key, _)
                if !view.intents.conflict_with(key, Access::READ) && self.awaits_readers(key))
        };
        (waited < timing::COMMIT_WAIT_TIMEOUT
            && (self.commit.is_alone() || (has_operations && !awaits_lock())))
            || (waited < timing::COPY_WRITE_TIMEOUT && awaits_readers())
    }

    /// Whether `key` is of a [copy](super::copies) that the commit writes, and no older transaction is to change it.
    fn awaits_readers(&self, key: Key) -> bool {
        let Proposal { priority, part, .. } = &*self.commit.proposal;
        key.index == 0
            && !self.scheduler.locks.has_older(key, Access::READ, *priority)
            && written_copies(part).contains(&key)
    }
}

/// Whether a commit that has `waited` for the [exposed submits](crate::jobs::exposed) `ahead` of it is refused.
/// Those may be waiting for it at another host, and then the youngest in the cycle gives way.
pub fn gives_way(
    commit: &Commit,
    mut ahead: impl Iterator<Item = Submit>,
    waited: Duration,
) -> bool {
    (commit.is_exposed || commit.votes.is_some())
        && waited >= timing::COMMIT_WAIT_TIMEOUT
        && ahead.any(|it| it.priority <= commit.proposal.priority)
}

impl CommitPolicy for CommitAttempt<'_> {
    fn refuses(&self, accesses: &[KeyAccess]) -> bool {
        let is_shut_out = |it: &KeyAccess| {
            self.scheduler.is_shut_out(self.commit.proposal.priority, it.key, it.access)
        };
        self.commit.is_prepare() && accesses.iter().any(is_shut_out)
    }

    fn check(&self, &KeyAccess { key, access, .. }: &KeyAccess) -> Result<(), Objection> {
        if !(self.commit.is_prepare() || access.is_change()) {
            return Ok(());
        }
        let is_exact = access.contains(Access::READ);
        // A stream of transactions that rely on a bag being empty must not starve its producer.
        let access = if access == Access::BOUND { Access::READ } else { access };
        let (Scheduler { locks, waiters, .. }, priority) =
            (self.scheduler, self.commit.proposal.priority);
        if waiters.copy_writers.has_older(key, priority) {
            Err(Objection::Conflict)
        } else if !locks.has_older(key, access, priority) {
            Ok(())
        } else if is_exact && !self.awaits_readers(key) {
            // What the transaction read is about to change, so there is nothing to wait for.
            Err(Objection::Conflict)
        } else {
            Err(Objection::Wait(Wait::Queued(key, access)))
        }
    }
}

/// The policy for a timer's firing, or for deferred operations. It waits for older transactions' locks,
/// and never refuses: the part is made afresh at each attempt, so it has read nothing that could go stale.
pub struct FreshAttempt<'a> {
    scheduler: &'a Scheduler,
    priority: Priority,
}

impl Scheduler {
    pub fn start_fresh(&self, priority: Priority) -> FreshAttempt<'_> {
        FreshAttempt { scheduler: self, priority }
    }
}

impl CommitPolicy for FreshAttempt<'_> {
    fn refuses(&self, _: &[KeyAccess]) -> bool {
        false
    }

    fn check(&self, &KeyAccess { key, access, .. }: &KeyAccess) -> Result<(), Objection> {
        let (locks, priority) = (&self.scheduler.locks, self.priority);
        let wait = match access.contains(Access::POP) && rules::TakesPassTheLine.kept() {
            // Blocked requests are retried before the next in line is given the front.
            true => locks.has_older_at_front(key, access, priority).then_some(Wait::Blocked(key)),
            false => (access.is_change() && locks.has_older(key, access, priority))
                .then_some(Wait::Queued(key, access)),
        };
        wait.map_or(Ok(()), |wait| Err(Objection::Wait(wait)))
    }
}
