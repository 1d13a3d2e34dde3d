//! The jobs of a work queue: their options, their ids, and counts and pages of them.

use std::borrow::Borrow;
use std::fmt;
use std::str::FromStr;
use std::time::SystemTime;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::jobs::Cursor;
pub use tessel_wire::jobs::State as JobState;
use tessel_wire::{Due, frame};
pub use tessel_worker::{JobCounts, JobOptions};

use crate::{Attempt, Error, Result, TWorkQueue, Tx, Undecodable};

/// All that a [`TWorkQueue`] knows of one job.
#[derive(Debug)]
pub struct JobInfo<T> {
    /// The id that it was given, or else one that begins with `#`.
    pub id: String,
    /// Where it is in its life.
    pub state: JobState,
    /// The job, unless it has ended or is not a `T`.
    pub job: Result<T, Undecodable>,
    /// See [`JobOptions::priority`].
    pub priority: i32,
    /// See [`JobOptions::group`].
    pub group: Option<String>,
    /// How many tries it has used, including one that is under way.
    pub tries: u32,
    /// When its delay or its lease ends, or when an ended job's id is forgotten.
    pub due: Option<SystemTime>,
    /// Why its last try failed.
    pub reason: Option<String>,
}

/// Where a [page](TWorkQueue::page) of jobs starts. The default is the first page. It converts to and from text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct JobCursor(Cursor);

impl fmt::Display for JobCursor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        frame::encode(&self.0).iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl FromStr for JobCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let byte = |at| u8::from_str_radix(text.get(at..at + 2)?, 16).ok();
        let bytes: Option<Vec<u8>> = (0..text.len()).step_by(2).map(byte).collect();
        let cursor = bytes.and_then(|bytes| frame::decode(&bytes).ok());
        cursor
            .map(Self)
            .ok_or_else(|| Error::Invalid("that is not a cursor that `page` returned".into()))
    }
}

impl<T: Serialize + DeserializeOwned> TWorkQueue<T> {
    /// Adds a job, and returns its id. If `options` gives an id that is taken, it does nothing and returns
    /// `None`. Takes a `T` or a `&T`.
    ///
    /// ```
    /// use std::time::Duration;
    ///
    /// use tessel::JobOptions;
    ///
    /// # #[tokio::main(flavor = "current_thread")]
    /// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
    /// # let folder = tempfile::tempdir()?;
    /// # let tessel = tessel::Tessel::open(folder.path()).await?;
    /// let picks = tessel.work_queue::<u32>(5).await?;
    /// let rush = JobOptions { id: Some("order-7".into()), priority: 9, ..JobOptions::default() };
    /// tessel.atomically(async |tx| picks.put(tx, 6)).await?;
    /// assert!(tessel.atomically(async |tx| picks.submit(tx, 7, &rush).await).await?.is_some());
    /// assert!(tessel.atomically(async |tx| picks.submit(tx, 7, &rush).await).await?.is_none());
    ///
    /// let claim = tessel.atomically(async |tx| picks.claim(tx, Duration::from_secs(60)).await).await?;
    /// assert_eq!(claim.id(), "order-7");
    /// # Ok(()) }
    /// ```
    pub fn submit(
        &self,
        tx: &Tx,
        job: impl Borrow<T>,
        options: &JobOptions,
    ) -> impl Future<Output = Attempt<Option<String>>> {
        let job = tx.encode(job.borrow());
        tx.operation("`TWorkQueue::submit`", async move {
            Ok(self.core(tx)?.submit(&tx.core, &job?, options).await?)
        })
    }

    /// The job with this id, if the queue has it or still remembers it.
    pub fn job(&self, tx: &Tx, id: &str) -> impl Future<Output = Attempt<Option<JobInfo<T>>>> {
        tx.operation("`TWorkQueue::job`", async move {
            Ok(self.core(tx)?.job(&tx.core, id).await?.map(|job| self.typed(tx, job)))
        })
    }

    /// Ends a job, whatever its state. Returns whether there was one. If it was leased, its lease is lost.
    pub fn cancel(&self, tx: &Tx, id: &str) -> impl Future<Output = Attempt<bool>> {
        tx.operation("`TWorkQueue::cancel`", async move {
            Ok(self.core(tx)?.cancel(&tx.core, id).await?)
        })
    }

    /// Gives a job another priority. Returns whether there was one.
    pub fn set_priority(
        &self,
        tx: &Tx,
        id: &str,
        priority: i32,
    ) -> impl Future<Output = Attempt<bool>> {
        tx.operation("`TWorkQueue::set_priority`", async move {
            Ok(self.core(tx)?.set_priority(&tx.core, id, priority).await?)
        })
    }

    /// Gives a ready or delayed job another due time. Returns whether there was one. A job that has had its
    /// last try still goes to the dead letters when it is due.
    pub fn reschedule(
        &self,
        tx: &Tx,
        id: &str,
        due: impl Into<Due>,
    ) -> impl Future<Output = Attempt<bool>> {
        let due = due.into();
        tx.operation("`TWorkQueue::reschedule`", async move {
            Ok(self.core(tx)?.reschedule(&tx.core, id, due).await?)
        })
    }

    /// Takes a job out of the dead letters, and queues it again with all its tries. Returns whether it was dead.
    pub fn revive(&self, tx: &Tx, id: &str) -> impl Future<Output = Attempt<bool>> {
        tx.operation("`TWorkQueue::revive`", async move {
            Ok(self.core(tx)?.revive(&tx.core, id).await?)
        })
    }

    /// How many jobs are in each state.
    ///
    /// This holds up no claim if it is a whole body, or is read in a [snapshot](crate::Tessel::snapshot). A
    /// transaction that does more conflicts with every change to the queue.
    pub fn counts(&self, tx: &Tx) -> impl Future<Output = Attempt<JobCounts>> {
        tx.operation(
            "`TWorkQueue::counts`",
            async move { Ok(self.core(tx)?.counts(&tx.core).await?) },
        )
    }

    /// Up to `most` of the jobs in a state, which may be 1,000 at most. Unless that is the last page, it also
    /// returns where the next starts. It conflicts as [`counts`](Self::counts) does.
    ///
    /// Ready jobs come group by group, delayed and leased ones soonest first, and dead ones oldest first.
    pub fn page(
        &self,
        tx: &Tx,
        state: JobState,
        from: JobCursor,
        most: usize,
    ) -> impl Future<Output = Attempt<(Vec<JobInfo<T>>, Option<JobCursor>)>> {
        tx.operation("`TWorkQueue::page`", async move {
            let (jobs, next) = self
                .core(tx)?
                .page(&tx.core, state, from.0, most, SystemTime::now().into())
                .await?;
            Ok((jobs.into_iter().map(|job| self.typed(tx, job)).collect(), next.map(JobCursor)))
        })
    }

    fn typed(&self, tx: &Tx, job: tessel_worker::JobInfo) -> JobInfo<T> {
        let tessel_worker::JobInfo { id, state, job, priority, group, tries, due, reason } = job;
        let job = match state {
            JobState::Ended => {
                Err(Error::Invalid("the job has ended, and only its id is kept".into()))
            }
            _ => tx.decode(&job, self.id()),
        };
        let due = due.map(|it| it.expected(SystemTime::now().into()).into());
        JobInfo { id, state, job: job.map_err(Undecodable), priority, group, tries, due, reason }
    }
}
