//! Counts and pages of a work queue's jobs.
//!
//! Each is one round of reads, which reserve nothing. They rely on the queue's tally and on both its heads,
//! so a call that retries on them is woken by any change to any job.

use std::time::Duration;

use tessel_wire::jobs::*;
use tessel_wire::{Schedule, Value};

use super::WorkQueue;
use super::by_id::id_of;
use crate::attempt::{Attempt, Halt, each};
use crate::{Error, Items, Stop, Tx};

/// How many jobs a work queue has in each state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct JobCounts {
    /// The jobs that are due, and wait for a worker or for room in their groups.
    pub ready: u64,
    /// The jobs that are not yet due, have been put off, or are backing off.
    pub delayed: u64,
    /// The jobs that workers have claimed.
    pub leased: u64,
    /// The dead letters.
    pub dead: u64,
    /// For how long the oldest ready job has been ready, to within a second. It is zero if there is none.
    pub oldest: Duration,
}

/// All that is known of one job.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the library's `JobInfo` describes each field")]
pub struct JobInfo {
    pub id: String,
    pub state: State,
    pub job: Value,
    pub priority: i32,
    pub group: Option<String>,
    pub tries: u32,
    pub due: Option<Schedule>,
    pub reason: Option<String>,
}

impl JobInfo {
    pub(super) fn of(listed: Listed, record: &Value) -> Option<Self> {
        let mut job = Job::of(record)?;
        let text = |text: &str| (!text.is_empty()).then(|| text.to_owned());
        Some(Self {
            id: text(job.id).unwrap_or_else(|| id_of(listed)),
            state: job.stage.state(),
            job: job.payload(),
            priority: job.priority,
            group: text(job.group),
            tries: job.tries,
            due: job.stage.end().map(|(end, _)| *end),
            reason: text(job.reason),
        })
    }
}

impl Attempt {
    fn survey(&mut self, queue: WorkQueue, about: About) -> Result<Report, Halt> {
        let (bag, tally) = (queue.ready(), queue.ready().at(TALLY));
        self.settle_endings(bag)?;
        let mut answers = each(&[bag.head(), queue.dead_letters().head(), tally], |key| {
            if key == tally {
                self.ask_about(key, about)
            } else {
                self.count(key).map(|_| Report::Nothing)
            }
        })?;
        Ok(answers.pop().expect("each key has an answer"))
    }

    /// The jobs that the attempt itself has made dead, and that have no letters until it commits.
    fn own_dead(&self, queue: WorkQueue) -> impl Iterator<Item = (Listed, Value)> {
        let is_dead =
            |record| Job::of(record).is_some_and(|it| it.stage == Stage::Dead { letter: 0 });
        let records = self.changes.sets_from(queue.ready().head());
        records.filter(move |it| is_dead(it.1)).map(|(at, record)| (Listed::At(at), record.clone()))
    }

    fn count_jobs(&mut self, queue: WorkQueue) -> Result<Counts, Halt> {
        let Report::Counts(mut counts) = self.survey(queue, About::Counts)? else {
            return Err(Error::WrongKind(queue.root.head()).into());
        };
        let letters = queue.dead_letters();
        let added = self.changes.traffic(Items::Queue(letters)).growth()
            + self.own_dead(queue).count() as i64
            - self.changes.sets_from(letters.head()).count() as i64;
        counts.dead = counts.dead.saturating_add_signed(added);
        Ok(counts)
    }
}

impl WorkQueue {
    /// How many jobs can be claimed now.
    pub async fn len(self, tx: &Tx) -> Result<u64, Stop> {
        if tx.with(|state| Ok(state.attempt.changes.has_job_writes(self.ready())))? {
            tx.record_own_puts(self.ready())?;
            return Ok(tx.run(|attempt| attempt.count_jobs(self)).await?.claimable);
        }
        Ok(tx.len(Items::Bag(self.ready())).await?.cast_unsigned())
    }

    /// How many jobs are in each state.
    pub async fn counts(self, tx: &Tx) -> Result<JobCounts, Stop> {
        tx.require_job_records().await?;
        tx.record_own_puts(self.ready())?;
        let mut counts = tx.run(|attempt| attempt.count_jobs(self)).await?;
        counts.now = counts.now.max(tx.priority().drawn);
        let Counts { ready, delayed, leased, dead, .. } = counts;
        Ok(JobCounts { ready, delayed, leased, dead, oldest: counts.oldest() })
    }

    /// At most `most` of the jobs in a state, and where the next page starts if there may be more.
    pub async fn page(
        self,
        tx: &Tx,
        state: State,
        from: Cursor,
        most: usize,
    ) -> Result<(Vec<JobInfo>, Option<Cursor>), Stop> {
        if state == State::Ended || !(1..=PAGE_JOBS).contains(&most) {
            let why =
                format!("a page has 1 to {PAGE_JOBS} jobs that are ready, delayed, leased or dead");
            return Err(Error::Invalid(why).into());
        }
        tx.require_job_records().await?;
        tx.record_own_puts(self.ready())?;
        tx.run(|attempt| {
            let about = About::Page(state, from, most as u16);
            let Report::Page(mut jobs, next) = attempt.survey(self, about)? else {
                return Err(Error::WrongKind(self.root.head()).into());
            };
            if state == State::Dead {
                jobs.retain(|(_, record)| match Job::of(record).map(|job| job.stage) {
                    Some(Stage::Dead { letter }) => !attempt.has_taken_letter(self, letter),
                    _ => false,
                });
                jobs.extend(attempt.own_dead(self).filter(|_| next.is_none()));
            }
            Ok((jobs.iter().filter_map(|(at, record)| JobInfo::of(*at, record)).collect(), next))
        })
        .await
    }
}
