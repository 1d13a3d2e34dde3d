//! A [queue of jobs](tessel_wire::jobs) that outlive their workers.
//!
//! - A job is in exactly one place: a plain item, a record, or the item of a timer. A dead job has both a
//!   record and a dead letter.
//! - A lease's index is never used again, so a lease that is lost stays lost.
//!
//! A lease that was granted in format 0.2 [is a timer](timed).

mod by_id;
mod lease;
mod letters;
mod listing;
mod records;
mod runs;
mod timed;

use std::time::Duration;

use tessel_wire::deferred::Returned;
use tessel_wire::jobs::*;
use tessel_wire::{Delivery, Due, HostId, Shape, Value, VarId, limits};

pub use self::lease::Lease;
pub use self::listing::{JobCounts, JobInfo};
pub(crate) use self::records::JobUse;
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

/// How a job is to be queued. The default is a job with no options.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JobOptions {
    /// While a job with this id is in the queue, submitting another does nothing. If it is not given, an
    /// id is generated. It has at most 256 bytes, and may not begin with `#`.
    pub id: Option<String>,
    /// For how long a given id stays taken once its job has been finished or cancelled.
    pub remember: Duration,
    /// Jobs with a higher priority are claimed first. The default is zero.
    pub priority: i32,
    /// The job's group, such as a customer or an aisle. Its name has at most 256 bytes.
    pub group: Option<String>,
    /// The job is claimed only while fewer than this many of its group are out. The default is one.
    pub limit: u32,
    /// The job is not claimed before this.
    pub due: Option<Due>,
}

impl Default for JobOptions {
    fn default() -> Self {
        Self { id: None, remember: Duration::ZERO, priority: 0, group: None, limit: 1, due: None }
    }
}

impl JobOptions {
    fn check(&self) -> Result<(), Error> {
        let fits =
            |name: &Option<String>| name.iter().all(|it| (1..=NAME_BYTES).contains(&it.len()));
        Err(Error::Invalid(match self {
            _ if !fits(&self.id) => format!("a job's id must have 1 to {NAME_BYTES} bytes"),
            _ if !fits(&self.group) => format!("a group's name must have 1 to {NAME_BYTES} bytes"),
            Self { id: Some(id), .. } if id.starts_with('#') => {
                format!(
                    "a job cannot be given the id {id:?}, since only generated ids begin with `#`"
                )
            }
            Self { id: None, remember, .. } if !remember.is_zero() => {
                "only a job that is given an id can have it remembered".into()
            }
            Self { limit: 0, .. } => "a group's limit must be at least 1".into(),
            Self { group: None, limit: 2.., .. } => "only a job in a group can have a limit".into(),
            _ => return Ok(()),
        }))
    }
}

/// A job that has been claimed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The job, as it was put.
    pub job: Value,
    /// The job's id.
    pub id: String,
    /// How many times the job has been claimed, this time included.
    pub tries: u32,
    /// The claim's lease.
    pub lease: Lease,
}

impl Claim {
    /// The claim that a deferred take has made, if it took from a work queue.
    pub fn of(result: Returned) -> Option<Self> {
        let Granted { lease: (var, index), tries, job: (at, id) } = *result.lease?;
        let id = if id.is_empty() && index != 0 { Listed::At(at).id() } else { id };
        Some(Self { job: result.value, id, tries, lease: Lease { var, index } })
    }
}

impl WorkQueue {
    /// Makes an empty work queue, which exists once the transaction commits.
    pub fn create(tx: &Tx, host: HostId, max_tries: u32) -> Result<Self, Stop> {
        if max_tries == 0 {
            return Err(Error::Invalid("a work queue must allow at least one try".into()).into());
        }
        let [dead, ready, root] = tx.worker().session().names.variables(host);
        tx.create_as(dead, Shape::Queue { capacity: None })?;
        tx.create_as(ready, Shape::Bag)?;
        tx.create_as(root, Shape::One(root_content(ready)))?;
        Ok(Self { root, max_tries })
    }

    /// The bag that has the jobs.
    pub fn ready(self) -> VarId {
        VarId { serial: self.root.serial.wrapping_sub(1), ..self.root }
    }

    /// The queue of the jobs that have had all their tries. Each is as it was put.
    pub fn dead_letters(self) -> VarId {
        dead_letters_of(self.ready())
    }

    /// The root of the work queue that has these dead letters, if that is what they are.
    pub fn root_of(dead_letters: VarId) -> VarId {
        root_of(bag_of(dead_letters))
    }

    /// Adds a job that has no options.
    pub fn put(self, tx: &Tx, job: &Value) -> Result<(), Stop> {
        tx.put(Items::Bag(self.ready()), with_tries(checked(job)?, 0))?;
        // Only records can say in which order one transaction put them.
        match tx.with(|state| Ok(state.attempt.changes.has_ordered_jobs()))? {
            true => tx.record_own_puts(self.ready()),
            false => Ok(()),
        }
    }

    /// Adds a job later. Returns the timer that will do so.
    pub fn put_later(self, tx: &Tx, job: &Value, due: Due) -> Result<VarId, Stop> {
        let item = with_tries(checked(job)?, 0);
        tx.schedule(&Delivery { schedule: due.into(), target: self.ready(), item })
    }

    /// Adds a job, and returns its id. Returns `None`, and does nothing, if the given id is taken.
    pub async fn submit(
        self,
        tx: &Tx,
        job: &Value,
        options: &JobOptions,
    ) -> Result<Option<String>, Stop> {
        options.check()?;
        let job = Job {
            id: options.id.as_deref().unwrap_or_default(),
            group: options.group.as_deref().unwrap_or_default(),
            limit: options.limit,
            priority: options.priority,
            remember: options.remember,
            stage: options.due.map_or(Stage::Ready, |due| Stage::waiting(due.into(), false)),
            ..Job::new(checked(job)?)
        };
        tx.hold(job.refs);
        tx.record_own_puts(self.ready())?;
        if options.id.is_some() {
            let is_new = tx.run(|attempt| attempt.add_named_job(self, job)).await?;
            return Ok(options.id.clone().filter(|_| is_new));
        }
        let key = self.ready().at(JobKey::Generated.at(tx.draw_job_numbers(1)));
        tx.with(|state| {
            state.attempt.add_job(key, job);
            Ok(Some(Listed::At(key.index).id()))
        })
    }

    /// Claims the next job for `duration`. Retries while there is none.
    pub async fn claim(self, tx: &Tx, duration: Duration) -> Result<Claim, Stop> {
        self.try_claim(tx, duration).await?.and_then(Claim::of).ok_or_else(|| tx.retry())
    }

    pub(crate) async fn try_claim(
        self,
        tx: &Tx,
        duration: Duration,
    ) -> Result<Option<Returned>, Stop> {
        tx.record_own_puts(self.ready())?;
        let terms = self.terms(tx.draw_job_numbers(1), duration);
        tx.run_as_consumer(Items::Bag(self.ready()), |it| it.claim_job(self.ready(), terms)).await
    }

    /// The terms of a claim whose lease has this `number`.
    pub(crate) fn terms(self, number: u64, duration: Duration) -> LeaseTerms {
        let max_tries = if rules::LastTryIsDeadLettered.kept() { self.max_tries } else { u32::MAX };
        LeaseTerms { lease: JobKey::Lease.at(number), duration, max_tries }
    }
}

/// A job that was too large for a timer could not be claimed by a client of format 0.2, and would block the
/// jobs behind it.
fn checked(job: &Value) -> Result<&Value, Error> {
    check_size(job.weight(), limits::VALUE_BYTES - TRIES_BYTES - Delivery::OVERHEAD_BYTES)?;
    Ok(job)
}
