//! What the holder of a lease can do with it.
//!
//! A first attempt whose body has been told nothing yet presumes that the lease is held, and its commit
//! checks that. So finishing a job takes one round trip.

use std::time::Duration;

use tessel_wire::jobs::{Ending, Job, JobKey, REASON_BYTES};
use tessel_wire::{Due, Key, Schedule, VarId, Want, limits};

use super::records::HELD;
use super::{WorkQueue, timed};
use crate::attempt::{Attempt, Halt};
use crate::tx::State;
use crate::{Error, Stop, Tx, rules};

/// The right to finish a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lease {
    /// The queue's root, or in format 0.2 the [timer](timed).
    pub var: VarId,
    /// The lease's index in the queue's bag, or zero for a timer.
    pub index: u64,
}

/// Each of these methods but the last fails with [`Error::LeaseLost`] if the lease has expired or been ended.
impl Lease {
    /// Ends the lease and the job.
    pub async fn finish(self, tx: &Tx) -> Result<(), Stop> {
        self.end(tx, Ending::Finish).await
    }

    /// Makes the lease expire `duration` after the commit.
    pub async fn extend(self, tx: &Tx, duration: Duration) -> Result<(), Stop> {
        self.end(tx, Ending::Extend(duration)).await
    }

    /// Ends the lease as a failed try. The job comes again after `delay`, unless that was its last.
    pub async fn put_back(self, tx: &Tx, delay: Duration) -> Result<(), Stop> {
        self.end(tx, Ending::Fail { reason: "", delay, doubles: false }).await
    }

    /// As [`Self::put_back`], but the job keeps the `reason`, and the delay doubles with each try.
    pub async fn fail(self, tx: &Tx, reason: &str, backoff: Duration) -> Result<(), Stop> {
        let reason = &reason[..reason.floor_char_boundary(REASON_BYTES)];
        self.end(tx, Ending::Fail { reason, delay: backoff, doubles: true }).await
    }

    /// Ends the lease without using a try. The job comes again when it is `due`.
    pub async fn put_off(self, tx: &Tx, due: Due) -> Result<(), Stop> {
        // Only records can say that the attempt put them before this job.
        self.key()?.map_or(Ok(()), |key| tx.record_own_puts(key.var))?;
        self.end(tx, Ending::PutOff(due.into())).await
    }

    /// When the lease runs out, if it is held.
    pub async fn expires(self, tx: &Tx) -> Result<Option<Schedule>, Stop> {
        let Some(key) = self.key()? else {
            return Ok(tx.pending(self.var).await?.map(|delivery| delivery.schedule));
        };
        let expiry = |attempt: &mut Attempt| {
            attempt.settle_endings(key.var)?;
            let Some((_, record)) = attempt.leased_job(key)? else { return Ok(None) };
            Ok(Job::of(&record).and_then(|mut job| Some(*job.stage.end()?.0)))
        };
        tx.run(|attempt| expiry(attempt).inspect(|_| attempt.unwatch_if_gone(key))).await
    }

    /// The lease's key, unless it is a timer.
    fn key(self) -> Result<Option<Key>, Error> {
        let bag = WorkQueue { root: self.var, max_tries: 0 }.ready();
        match (self.index, JobKey::of(self.index)) {
            (0, _) => Ok(None),
            (index, JobKey::Lease) => Ok(Some(bag.at(index))),
            _ => Err(Error::LeaseLost),
        }
    }

    async fn end(self, tx: &Tx, ending: Ending<'_>) -> Result<(), Stop> {
        let presume = |key, state: &mut State| {
            state.was_held_as_assumed(self, tx.worker()) && state.presume_ending(key, ending)
        };
        let ended = match self.key()? {
            None => Box::pin(timed::end(tx, self.var, ending)).await,
            Some(key) if tx.with(|state| Ok(presume(key, state)))? => Ok(()),
            Some(key) => {
                // A call that has lost a conflict must lock the job, and so must read it.
                let has_locks = tx.with(|state| Ok(state.locks.attempt > 1))?;
                tx.run(|attempt| attempt.end_lease(key, ending, has_locks)).await
            }
        };
        match ended {
            // A commit's record does not keep its lease, so a doubt may be resolved after that has expired
            // and been reclaimed.
            Err(Stop::Error(Error::NotFound(_))) => Err(Error::LeaseLost.into()),
            other => other,
        }
    }
}

impl State {
    fn presume_ending(&mut self, lease: Key, ending: Ending) -> bool {
        let is_untold = self.rounds_open == 0;
        let attempt = &mut self.attempt;
        let may_presume = attempt.may_presume && is_untold && attempt.view.is_empty();
        if !may_presume || !attempt.can_leave_to_host(lease) {
            return false;
        }
        attempt.presumed.insert(lease, HELD);
        attempt.job_use.presumed.push(lease);
        attempt.leave_to_host(lease, ending);
        true
    }
}

impl Attempt {
    fn can_leave_to_host(&self, lease: Key) -> bool {
        !self.job_use.seen.contains_key(&lease.var) && self.changes.cell(lease).is_none()
    }

    fn leave_to_host(&mut self, lease: Key, ending: Ending) {
        if matches!(ending, Ending::PutOff(_) | Ending::Fail { .. }) {
            self.changes.order_job(lease, self.changes.moment());
        }
        self.changes.change_job(lease, ending.to_value());
    }

    fn end_lease(&mut self, lease: Key, ending: Ending, has_locks: bool) -> Result<(), Halt> {
        // Whatever else it has done, an attempt must not become too large by reading jobs that the host has.
        let is_large =
            self.changes.written_bytes >= limits::VALUE_BYTES && self.changes.cell(lease).is_none();
        if is_large || (!has_locks && self.can_leave_to_host(lease)) {
            match self.stored_count(lease)? {
                None => return Err(Halt::Ask(vec![(lease, Want::Exact)])),
                Some(0) => {}
                Some(job) if self.changes.cell(lease.var.at(job.cast_unsigned())).is_some() => {}
                Some(_) => {
                    self.leave_to_host(lease, ending);
                    return Ok(());
                }
            }
        }
        self.settle_endings(lease.var)?;
        match self.leased_job(lease)? {
            Some(job) => self.apply_ending(self.changes.moment(), job, ending),
            None if ending == Ending::Finish && !rules::FinishNeedsLease.kept() => {}
            None => {
                self.unwatch_if_gone(lease);
                return Err(Error::LeaseLost.into());
            }
        }
        Ok(())
    }

    /// A lease or a drawn id that has gone never comes again, so no park need watch it.
    pub(super) fn unwatch_if_gone(&mut self, key: Key) {
        let stored = self.view.known(key).and_then(|known| known.exact.as_ref()?.as_ref());
        if stored.is_some_and(|content| content.is_blank_at(key.index)) {
            self.view.leave_unwatched(key);
        }
    }
}
