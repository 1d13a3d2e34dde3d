//! A queue of jobs that outlive their workers. It is built from a bag, a queue and timers, and
//! hosts know nothing of it.
//!
//! A claim takes a job from the *ready* bag, and creates a timer that will put it back. That timer is
//! the **lease**: it is held for exactly as long as the timer is armed. Finishing empties the timer in
//! the worker's own transaction, and so conflicts with the firing. Only one of the two can happen.
//!
//! - A job is in exactly one place: the ready bag, an armed timer, or the dead-letter queue.
//! - A lease's timer is never armed again once it is empty, so a lease that is lost stays lost.

use std::time::Duration;

use tessel_wire::deferred::Returned;
use tessel_wire::{
    Content, Delivery, Due, HostId, LeaseTerms, Schedule, Shape, Span, TRIES_BYTES, Value, VarId,
    limits, with_tries,
};

use super::error::check_size;
use super::{Error, Items, Stop, Tx};
use crate::rules;

/// See the module.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkQueue {
    /// A variable that refers to the bag and the queue, so that one reference keeps both. Their ids
    /// come just before its own, so it is never read.
    pub root: VarId,
    /// A job is dead once this many claims of it have not been finished.
    pub max_tries: u32,
}

/// A job that has been claimed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The job, as it was put.
    pub job: Value,
    /// How many times the job has been claimed, this time included.
    pub tries: u32,
    /// The claim's lease.
    pub lease: Lease,
}

impl Claim {
    /// The claim that a deferred take has made, if it took from a work queue.
    pub fn of(result: Returned) -> Option<Self> {
        result.lease.map(|(timer, tries)| Self { job: result.value, tries, lease: Lease(timer) })
    }
}

/// The right to finish a job. It is the timer that would put the job back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lease(pub VarId);

impl WorkQueue {
    /// Makes an empty work queue, which exists once the transaction commits.
    pub fn create(tx: &Tx, host: HostId, max_tries: u32) -> Result<Self, Stop> {
        if max_tries == 0 {
            return Err(Error::Invalid("a work queue must allow at least one try".into()).into());
        }
        let [dead, ready, root] = tx.worker().session().names.variables(host);
        tx.create_as(dead, Shape::Queue { capacity: None })?;
        tx.create_as(ready, Shape::Bag)?;
        tx.create_as(root, Shape::One(Content::Value(Value::new(&[], vec![dead, ready]))))?;
        Ok(Self { root, max_tries })
    }

    /// The bag of the jobs that can be claimed.
    pub fn ready(self) -> VarId {
        VarId { serial: self.root.serial.wrapping_sub(1), ..self.root }
    }

    /// The queue of the jobs that have had all their tries. Each is as it was put.
    pub fn dead_letters(self) -> VarId {
        VarId { serial: self.root.serial.wrapping_sub(2), ..self.root }
    }

    /// The root of the work queue that has these dead letters, if that is what they are.
    pub fn root_of(dead_letters: VarId) -> VarId {
        VarId { serial: dead_letters.serial.wrapping_add(2), ..dead_letters }
    }

    /// The root of the work queue that has this bag of ready jobs.
    pub fn root_of_ready(ready: VarId) -> VarId {
        VarId { serial: ready.serial.wrapping_add(1), ..ready }
    }

    /// Adds a job.
    pub fn put(self, tx: &Tx, job: &Value) -> Result<(), Stop> {
        tx.put(Items::Bag(self.ready()), new_job(job)?)
    }

    /// Adds a job later. Returns the timer that will do so.
    pub fn put_later(self, tx: &Tx, job: &Value, due: Due) -> Result<VarId, Stop> {
        tx.schedule(&Delivery { schedule: due.into(), target: self.ready(), item: new_job(job)? })
    }

    /// Claims the oldest free job for `duration`. Retries while there is none.
    pub async fn claim(self, tx: &Tx, duration: Duration) -> Result<Claim, Stop> {
        let item = tx.pop(Items::Bag(self.ready())).await?;
        Ok(Claim::of(self.lease(tx, &item, duration)?).expect("it has just been given a lease"))
    }

    /// Takes a lease on an `item` that the attempt has taken from the ready bag.
    pub(crate) fn lease(self, tx: &Tx, item: &Value, duration: Duration) -> Result<Returned, Stop> {
        let timer = tx.worker().session().names.variable(self.root.host);
        let (shape, claim) = self.terms(timer, duration).grant(self.ready(), item);
        tx.create_as(timer, shape).map(|()| claim)
    }

    pub(crate) fn terms(self, timer: VarId, duration: Duration) -> LeaseTerms {
        let max_tries = if rules::LastTryIsDeadLettered.kept() { self.max_tries } else { u32::MAX };
        LeaseTerms { timer, duration, max_tries, dead_letters: self.dead_letters() }
    }
}

/// Each of these methods fails with [`Error::LeaseLost`] if the lease has expired or been ended.
impl Lease {
    /// Ends the lease and the job.
    pub async fn finish(self, tx: &Tx) -> Result<(), Stop> {
        let is_held = tx.cancel(self.0).await.map_err(lost_if_reclaimed)?.is_some()
            || !rules::FinishNeedsLease.kept();
        if is_held { Ok(()) } else { Err(Error::LeaseLost.into()) }
    }

    /// Makes the lease expire `duration` after the commit.
    pub async fn extend(self, tx: &Tx, duration: Duration) -> Result<(), Stop> {
        let is_held = tx
            .reschedule(self.0, Schedule::Unstarted(Span::Lease, duration))
            .await
            .map_err(lost_if_reclaimed)?;
        if is_held { Ok(()) } else { Err(Error::LeaseLost.into()) }
    }

    /// Ends the lease now. After `delay` the job is treated as if the lease had just expired.
    pub async fn put_back(self, tx: &Tx, delay: Duration) -> Result<(), Stop> {
        let delivery =
            tx.cancel(self.0).await.map_err(lost_if_reclaimed)?.ok_or(Error::LeaseLost)?;
        tx.schedule(&Delivery { schedule: Due::After(delay).into(), ..delivery }).map(drop)
    }
}

/// A commit's record does not keep its lease, so a doubt may be resolved after that has expired and
/// been reclaimed.
fn lost_if_reclaimed(stop: Stop) -> Stop {
    if let Stop::Error(Error::NotFound(_)) = stop { Error::LeaseLost.into() } else { stop }
}

/// A job that was too large for its lease could never be claimed, and would block the jobs behind it.
fn new_job(job: &Value) -> Result<Value, Error> {
    check_size(job.weight(), limits::VALUE_BYTES - TRIES_BYTES - Delivery::OVERHEAD_BYTES)?;
    Ok(with_tries(job, 0))
}
