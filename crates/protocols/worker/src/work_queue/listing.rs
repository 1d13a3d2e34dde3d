//! Counts and pages of a work queue's jobs.
//!
//! Each is one round of reads, which reserve nothing. They rely on the queue's tally and on both its heads,
//! so a call that retries on them is woken by any change to any job.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_wire::jobs::*;
use tessel_wire::{Delivery, Key, Schedule, Timestamp, Value, VarId, WallTime};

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
            tries: job.known_tries(),
            due: job.stage.end().map(|(end, _)| *end),
            reason: text(job.reason),
        })
    }
}

/// A job's cursor among the delayed jobs, or among the dead ones if its letter is stored.
fn cursor_of(listed: Listed, mut job: Job, now: WallTime) -> Cursor {
    let at_us = job.stage.end().map_or(0, |(end, _)| end.expected(now).0);
    let job = job.placed_at(Timestamp::LIMIT);
    match (job.stage, listed) {
        (Stage::Dead { letter }, _) | (_, Listed::Letter(letter)) => Cursor::Item(letter),
        (_, Listed::At(index)) => Cursor::Due(0, at_us, job.rank(index)),
        (_, Listed::Timer(timer)) => Cursor::Timer(0, at_us, job.place.0, timer),
    }
}

/// Whether a job's delay starts only at the commit. A host cannot tell when that job is due.
fn is_unstarted(job: &Job) -> bool {
    matches!(job.stage, Stage::Delayed { due: Schedule::Unstarted(..), .. })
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

    /// The queue's timers that the attempt has changed, each with the job that it held and the one that it holds.
    /// A question carries only records, so the host's answer does not allow for these.
    fn own_timers(&self, queue: WorkQueue) -> BTreeMap<VarId, [Option<Value>; 2]> {
        let job_in = |cell: Result<Value, Halt>| {
            let delivery = Delivery::of(&cell.ok()?)?;
            Some(Job::of_delivery(queue.ready(), &delivery)?.to_value())
        };
        let is_near = |key: &Key| key.index == 0 && key.host() == queue.root.host;
        (self.changes.changed_cells().filter(is_near))
            .map(|it| (it.var, [job_in(self.read_stored(it)), job_in(self.read(it))]))
            .filter(|(_, jobs)| jobs.iter().any(Option::is_some))
            .collect()
    }

    /// The attempt's jobs in a state that a host's page leaves out or misplaces, each with its cursor.
    fn own_jobs(
        &mut self,
        queue: WorkQueue,
        state: State,
        now: WallTime,
    ) -> Result<Vec<(Cursor, Listed, Value)>, Halt> {
        if state == State::Dead {
            let deaths = self.deaths(Items::Queue(queue.dead_letters()))?.into_iter();
            let last = |moment| Cursor::Item(Timestamp::LIMIT.0 + u64::from(moment));
            return Ok(deaths
                .map(|(moment, key, it)| (last(moment), Listed::At(key.index), it))
                .collect());
        }
        let timers = self.own_timers(queue).into_iter();
        let armed = timers.filter_map(|(timer, [_, now])| Some((Listed::Timer(timer), now?)));
        let records = self
            .changes
            .job_writes(queue.ready())
            .filter(|it| Job::of(it.1).as_ref().is_some_and(is_unstarted));
        let placed = |(listed, record): (Listed, Value)| {
            let job = Job::of(&record).filter(|job| job.stage.state() == state)?;
            Some((cursor_of(listed, job, now), listed, record))
        };
        Ok(records
            .map(|(at, it)| (Listed::At(at), it.clone()))
            .chain(armed)
            .filter_map(placed)
            .collect())
    }

    fn list_jobs(
        &mut self,
        queue: WorkQueue,
        (state, from, most): (State, Cursor, usize),
        now: WallTime,
    ) -> Result<(Vec<JobInfo>, Option<Cursor>), Halt> {
        let Report::Page(jobs, mut next) =
            self.survey(queue, About::Page(state, from, most as u16))?
        else {
            return Err(Error::WrongKind(queue.root.head()).into());
        };
        let (now, timers) = (*self.job_use.listed_at.get_or_insert(now), self.own_timers(queue));
        let confirmed = |(listed, record): (Listed, Value)| {
            // The host was sent the attempt's own records without their payloads.
            let own = match listed {
                Listed::At(index) => {
                    self.changes.cell(queue.ready().at(index)).and_then(Change::value)
                }
                _ => None,
            };
            let job = Job::of(&record)?;
            let is_wrong = match (listed, job.stage) {
                (Listed::Timer(timer), _) => timers.contains_key(&timer),
                (_, Stage::Dead { letter }) => self.has_taken_letter(queue, letter),
                _ => own.is_some() && is_unstarted(&job),
            };
            (!is_wrong)
                .then(|| (cursor_of(listed, job, now), listed, own.unwrap_or(&record).clone()))
        };
        let mut page = Vec::from_iter(jobs.into_iter().filter_map(confirmed));
        let mut own = self.own_jobs(queue, state, now)?;
        if state == State::Leased {
            page.extend(own.into_iter().filter(|_| next.is_none()));
        } else if !own.is_empty() {
            let is_before = |first: Cursor, second: Cursor| first.position() < second.position();
            own.retain(|it| {
                !is_before(it.0, from) && next.is_none_or(|next| is_before(it.0, next))
            });
            page.append(&mut own);
            page.sort_by_key(|it| it.0.position());
            next = page.get(most).map(|it| it.0).or(next);
            page.truncate(most);
        }
        Ok((
            page.iter().filter_map(|(_, listed, record)| JobInfo::of(*listed, record)).collect(),
            next,
        ))
    }

    fn count_jobs(&mut self, queue: WorkQueue) -> Result<Counts, Halt> {
        let Report::Counts(mut counts) = self.survey(queue, About::Counts)? else {
            return Err(Error::WrongKind(queue.root.head()).into());
        };
        counts.dead = self.len(Items::Queue(queue.dead_letters()))?.cast_unsigned();
        let puts = self.changes.traffic(Items::Bag(queue.ready())).kept().len() as u64;
        (counts.ready, counts.claimable) = (counts.ready + puts, counts.claimable + puts);
        for [before, now] in self.own_timers(queue).into_values() {
            for (job, step) in [now.zip(Some(1)), before.zip(Some(-1))].into_iter().flatten() {
                let is_leased = Job::of(&job).is_some_and(|it| it.stage.state() == State::Leased);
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
        tx.run(|attempt| match attempt.changes.has_job_writes(self.ready()) {
            true => Ok(attempt.count_jobs(self)?.claimable),
            false => Ok(attempt.len(Items::Bag(self.ready()))?.cast_unsigned()),
        })
        .await
    }

    /// How many jobs are in each state.
    pub async fn counts(self, tx: &Tx) -> Result<JobCounts, Stop> {
        let mut counts = tx.run(|attempt| attempt.count_jobs(self)).await?;
        counts.now = counts.now.max(tx.priority().drawn);
        let Counts { ready, delayed, leased, dead, .. } = counts;
        Ok(JobCounts { ready, delayed, leased, dead, oldest: counts.oldest() })
    }

    /// At most `most` of the jobs in a state, and where the next page starts if there may be more. A delay
    /// that starts at the commit is listed as if it started `now`.
    pub async fn page(
        self,
        tx: &Tx,
        state: State,
        from: Cursor,
        most: usize,
        now: WallTime,
    ) -> Result<(Vec<JobInfo>, Option<Cursor>), Stop> {
        if state == State::Ended || !(1..=PAGE_JOBS).contains(&most) {
            let why =
                format!("a page has 1 to {PAGE_JOBS} jobs that are ready, delayed, leased or dead");
            return Err(Error::Invalid(why).into());
        }
        if state == State::Dead {
            // A letter that has no record gets its id only at the commit.
            tx.record_own_items(self.ready(), Items::Queue(self.dead_letters()))?;
        }
        self.run_on_records(tx, |attempt| attempt.list_jobs(self, (state, from, most), now)).await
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
