//! Counts and pages of a work queue's jobs.
//!
//! Each is one round of reads, which reserve nothing. They rely on the queue's tally and on both its heads,
//! so a call that retries on them is woken by any change to any job.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_wire::jobs::*;
use tessel_wire::{Delivery, Key, Schedule, Value, VarId};

use super::WorkQueue;
use crate::attempt::{Attempt, Halt, each};
use crate::changes::Change;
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
            id: text(job.id).unwrap_or_else(|| listed.id()),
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

    /// The queue's timers that the attempt has changed, each with the job that it held and the one that it holds.
    /// A question carries only records, so the host's answer does not allow for these.
    fn own_timers(&self, queue: WorkQueue) -> BTreeMap<VarId, [Option<JobInfo>; 2]> {
        let job_in = |timer: Key, cell: Result<Value, Halt>| {
            let delivery = Delivery::of(&cell.ok()?)?;
            let record = Job::of_delivery(queue.ready(), &delivery)?.to_value();
            JobInfo::of(Listed::Timer(timer.var), &record)
        };
        let is_near = |key: &Key| key.index == 0 && key.host() == queue.root.host;
        (self.changes.changed_cells().filter(is_near))
            .map(|it| (it.var, [job_in(it, self.read_stored(it)), job_in(it, self.read(it))]))
            .filter(|(_, jobs)| jobs.iter().any(Option::is_some))
            .collect()
    }

    fn list_jobs(
        &mut self,
        queue: WorkQueue,
        state: State,
        from: Cursor,
        most: u16,
    ) -> Result<(Vec<JobInfo>, Option<Cursor>), Halt> {
        let Report::Page(mut jobs, next) = self.survey(queue, About::Page(state, from, most))?
        else {
            return Err(Error::WrongKind(queue.root.head()).into());
        };
        if state == State::Dead {
            jobs.retain(|(_, record)| match Job::of(record).map(|job| job.stage) {
                Some(Stage::Dead { letter }) => !self.has_taken_letter(queue, letter),
                _ => false,
            });
            jobs.extend(self.own_dead(queue).filter(|_| next.is_none()));
        }
        let timers = self.own_timers(queue);
        let describe = |(listed, record): (Listed, Value)| match listed {
            Listed::Timer(timer) if timers.contains_key(&timer) => None,
            // The host was sent the attempt's own records without their payloads.
            Listed::At(index) => match self.changes.cell(queue.ready().at(index)) {
                Some(Change::Set(own)) => JobInfo::of(listed, own),
                _ => JobInfo::of(listed, &record),
            },
            _ => JobInfo::of(listed, &record),
        };
        let mut page = Vec::from_iter(jobs.into_iter().filter_map(describe));
        let armed = timers.into_values().filter_map(|[_, now]| now);
        page.extend(armed.filter(|job| job.state == state && next.is_none()));
        Ok((page, next))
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
        for [before, now] in self.own_timers(queue).into_values() {
            for (job, step) in [now.zip(Some(1)), before.zip(Some(-1))].into_iter().flatten() {
                let is_leased = job.state == State::Leased;
                let count = if is_leased { &mut counts.leased } else { &mut counts.delayed };
                *count = count.saturating_add_signed(step);
            }
        }
        Ok(counts)
    }
}

impl WorkQueue {
    /// How many jobs can be claimed now.
    pub async fn len(self, tx: &Tx) -> Result<u64, Stop> {
        let count_items = |attempt: &mut Attempt| match attempt.changes.has_job_writes(self.ready())
        {
            true => Ok(None),
            false => attempt.len(Items::Bag(self.ready())).map(Some),
        };
        match tx.run(count_items).await? {
            Some(len) => Ok(len.cast_unsigned()),
            None => {
                Ok(self.run_on_records(tx, |attempt| attempt.count_jobs(self)).await?.claimable)
            }
        }
    }

    /// How many jobs are in each state.
    pub async fn counts(self, tx: &Tx) -> Result<JobCounts, Stop> {
        tx.require_job_records().await?;
        let mut counts = self.run_on_records(tx, |attempt| attempt.count_jobs(self)).await?;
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
        self.run_on_records(tx, |attempt| attempt.list_jobs(self, state, from, most as u16)).await
    }

    /// Runs an operation that sees only records. A joined operation may put a plain job while it waits.
    async fn run_on_records<T>(
        self,
        tx: &Tx,
        operation: impl Fn(&mut Attempt) -> Result<T, Halt>,
    ) -> Result<T, Stop> {
        let unless_put = |attempt: &mut Attempt| {
            let has_no_puts = attempt.changes.traffic(Items::Bag(self.ready())).kept().is_empty();
            has_no_puts.then(|| operation(attempt)).transpose()
        };
        loop {
            tx.record_own_puts(self.ready())?;
            if let Some(result) = tx.run(unless_put).await? {
                return Ok(result);
            }
        }
    }
}
