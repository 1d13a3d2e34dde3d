//! The scheduler's policy for commits.
//!
//! A commit gives way to older transactions that hold or await locks on its keys. A one-host commit
//! may wait for them. Any other is refused instead, because the older transaction may be waiting
//! for its intents on another host. The holder of a queue's front does not give way to the consumers
//! that await it.
//!
//! A part that commits in one step leaves no intent. So it is in no one's way on the keys that it only reads,
//! and passes their locks.

use std::time::Duration;

use tessel_base::Time;
use tessel_wire::{Access, Priority};

use super::Scheduler;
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
            matches!(wait, Wait::Queued(key, access) if locks.has_older(key, access, priority))
                && rules::DecidersAwaitNoLock.kept()
        };
        view.now < arrived + timing::COMMIT_WAIT_TIMEOUT
            && (self.commit.is_alone()
                || (self.commit.proposal.part.has_operations() && !awaits_lock())
                || awaits_only_bounds(wait, view))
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

/// Whether a commit would rewrite a count that undecided transactions merely rely on, as every transaction
/// does on a copied variable's stamp. There is never a moment without those. So if it were refused, its
/// worker would lock the count on every host, and keep them all waiting while it thinks.
fn awaits_only_bounds(wait: Wait, view: View) -> bool {
    let Wait::Queued(key, access) = wait else { return false };
    let is_allowed = |other| !view.intents.conflict_with(key, other);
    access.contains(Access::WRITE)
        && is_allowed(Access::READ)
        && is_allowed(Access::CHANGE)
        && view.intents.any_on(key)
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
        if !self.scheduler.locks.has_older(key, access, self.commit.proposal.priority) {
            Ok(())
        } else if is_exact {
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
        match access.is_change() && self.scheduler.locks.has_older(key, access, self.priority) {
            true => Err(Objection::Wait(Wait::Queued(key, access))),
            false => Ok(()),
        }
    }
}
