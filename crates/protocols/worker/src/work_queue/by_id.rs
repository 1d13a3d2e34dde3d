//! Finding a job by its id, and changing it.
//!
//! | id | the job is |
//! | --- | --- |
//! | any text but these | a record, at one of the two indexes for that text |
//! | `#` and a number | the record with that number, or else the plain item with that index |
//! | `#dead-` and a number | the dead letter with that index |
//! | `#timer-` and two numbers | the item of that timer |
//!
//! A job that has no record is given one when it is changed, and keeps its id. But a timer keeps its job
//! for as long as that is delayed, so that the timer can still cancel or reschedule it.

use tessel_wire::jobs::*;
use tessel_wire::{Delivery, Due, Key, Value};

use super::{JobInfo, WorkQueue};
use crate::attempt::{Attempt, Halt, each};
use crate::{Error, Items, Stop, Tx};

/// A job that has been found.
struct Located {
    /// Where its record is, or is to be.
    key: Key,
    record: Value,
    /// If it has no record yet, the plain item or the timer that holds it.
    holder: Option<Key>,
}

/// What the two indexes for a given id have.
enum Slot {
    Taken(Located),
    Free(Key),
}

impl Attempt {
    pub(super) fn add_named_job(&mut self, queue: WorkQueue, job: Job) -> Result<bool, Halt> {
        self.settle_endings(queue.ready())?;
        let Slot::Free(key) = self.slot(queue, job.id)? else { return Ok(false) };
        self.add_job(key, job);
        Ok(true)
    }

    /// The dead letter at `index`, unless it has been taken.
    pub(super) fn letter(&self, queue: WorkQueue, index: u64) -> Result<Option<Value>, Halt> {
        match self.ask_about(queue.dead_letters().head(), About::Item(index))? {
            Report::Item(letter) if !self.has_taken_letter(queue, index) => Ok(Some(letter)),
            _ => Ok(None),
        }
    }

    pub(super) fn has_taken_letter(&self, queue: WorkQueue, index: u64) -> bool {
        let letters = Items::Queue(queue.dead_letters());
        let popped = &self.stored_items(letters)[..self.changes.traffic(letters).stored_taken];
        popped.last().is_some_and(|last| index <= last.0)
            || self.has_removed(letters.var().at(index))
    }

    /// The record at `key`. That of a dead letter which has been taken only waits to be dropped.
    fn record(&self, queue: WorkQueue, key: Key) -> Result<Option<Located>, Halt> {
        let record = self.read(key)?;
        let is_there = match Job::of(&record).map(|job| job.stage) {
            Some(Stage::Dead { letter: index @ 1.. }) => self.letter(queue, index)?.is_some(),
            stage => stage.is_some(),
        };
        Ok(is_there.then_some(Located { key, record, holder: None }))
    }

    fn slot(&self, queue: WorkQueue, id: &str) -> Result<Slot, Halt> {
        let keys = JobKey::slots(id).map(|index| queue.ready().at(index));
        let mut free = None;
        for (key, found) in keys.into_iter().zip(each(&keys, |key| self.record(queue, key))?) {
            match found {
                Some(it) if Job::of(&it.record).is_some_and(|job| job.id == id) => {
                    return Ok(Slot::Taken(it));
                }
                Some(_) => {}
                None => _ = free.get_or_insert(key),
            }
        }
        let clash =
            || format!("the ids of two other jobs have the same hash as {id:?}; use another");
        Ok(Slot::Free(free.ok_or_else(|| Error::Invalid(clash()))?))
    }

    fn locate(&mut self, queue: WorkQueue, id: &str) -> Result<Option<Located>, Halt> {
        let bag = queue.ready();
        self.settle_endings(bag)?;
        let listed = Listed::parse(id, bag);
        if let Some(Listed::At(number)) = listed {
            return self.locate_by_number(queue, number);
        }
        let key = match self.slot(queue, id)? {
            Slot::Taken(job) => return Ok(Some(job)),
            Slot::Free(key) => key,
        };
        let named =
            |job: Job, holder| Located { key, record: Job { id, ..job }.to_value(), holder };
        Ok(match listed {
            Some(Listed::Letter(index)) => {
                self.letter(queue, index)?.map(|it| named(Job::of_letter(index, &it), None))
            }
            Some(Listed::Timer(timer)) => match self.read(timer.head()) {
                Err(Halt::Stop(Stop::Error(_))) => None,
                cell => Delivery::of(&cell?)
                    .and_then(|it| Some(named(Job::of_delivery(bag, &it)?, Some(timer.head())))),
            },
            _ => None,
        })
    }

    fn locate_by_number(&mut self, queue: WorkQueue, number: u64) -> Result<Option<Located>, Halt> {
        let (bag, key) = (queue.ready(), queue.ready().at(JobKey::Generated.at(number)));
        if let found @ Some(_) = self.record(queue, key)? {
            return Ok(found);
        }
        self.unwatch_if_gone(key);
        if number & JobKey::DRAWN != 0 {
            return Ok(None);
        }
        let Report::Item(item) = self.ask_about(bag.head(), About::Item(number))? else {
            return Ok(None);
        };
        let record = Job::of_item(number, &item).to_value();
        Ok(Some(Located { key, record, holder: Some(bag.at(number)) }))
    }

    /// Replaces a job with `new`.
    fn replace_job(
        &mut self,
        queue: WorkQueue,
        old: &Located,
        new: Option<Job>,
    ) -> Result<(), Error> {
        let was = Job::of(&old.record).expect("only a job is located");
        if new == Some(was) {
            return Ok(());
        }
        self.job_use.runs.remove(&queue.ready());
        match old.holder {
            Some(item) if item.var == queue.ready() => self.store_job(item, None),
            Some(timer) => match new.and_then(|job| job.to_delivery(queue.ready())) {
                Some(delivery) => return self.write(timer, delivery.to_cell()),
                None => self.write(timer, Value::default())?,
            },
            None => {}
        }
        if let Stage::Dead { letter: index @ 1.. } = was.stage
            && new.is_none_or(|job| job.stage != was.stage)
        {
            self.store_job(queue.dead_letters().at(index), None);
        }
        self.step_job(self.changes.moment(), old.key, &was, new);
        Ok(())
    }
}

impl WorkQueue {
    /// The job with this id, if the queue has it or remembers it.
    pub async fn job(self, tx: &Tx, id: &str) -> Result<Option<JobInfo>, Stop> {
        let found = tx.run(|attempt| attempt.locate(self, id)).await?;
        Ok(found.and_then(|it| JobInfo::of(Listed::At(it.key.index), &it.record)))
    }

    /// Ends a job, whatever its state. Returns whether there was one to end.
    pub async fn cancel(self, tx: &Tx, id: &str) -> Result<bool, Stop> {
        self.change(tx, id, |job| (job.stage.state() != State::Ended).then(|| job.ended())).await
    }

    /// Gives a job another priority. Returns false if it has ended, or if a timer holds it as a lease or for
    /// the dead letters.
    pub async fn set_priority(self, tx: &Tx, id: &str, priority: i32) -> Result<bool, Stop> {
        if let Some(Listed::Timer(timer)) = Listed::parse(id, self.ready())
            && let Some(found) = tx.run(|attempt| attempt.locate(self, id)).await?
            && found.holder == Some(timer.head())
        {
            let stage = Job::of(&found.record).map(|job| job.stage);
            if !matches!(stage, Some(Stage::Delayed { dies: false, .. })) {
                return Ok(false);
            }
        }
        self.change(tx, id, |job| {
            (job.stage.state() != State::Ended).then_some(Some(Job { priority, ..job }))
        })
        .await
    }

    /// Gives a ready or delayed job another due time. Returns whether it was one.
    pub async fn reschedule(self, tx: &Tx, id: &str, due: Due) -> Result<bool, Stop> {
        self.change(tx, id, |job| {
            Some(Some(Job { stage: job.stage.rescheduled(due.into())?, ..job }))
        })
        .await
    }

    /// Makes a dead job ready, with all its tries. Returns whether it was dead.
    pub async fn revive(self, tx: &Tx, id: &str) -> Result<bool, Stop> {
        self.change(tx, id, |job| {
            let again = Job { stage: Stage::Ready, tries: 0, place: Default::default(), ..job };
            (job.stage.state() == State::Dead).then_some(Some(again))
        })
        .await
    }

    /// Replaces a job with what `change` makes of it, unless that is `None`. Returns whether it did.
    async fn change(
        self,
        tx: &Tx,
        id: &str,
        change: impl Fn(Job) -> Option<Option<Job>>,
    ) -> Result<bool, Stop> {
        tx.record_own_puts(self.ready())?;
        tx.run(|attempt| {
            let Some(old) = attempt.locate(self, id)? else { return Ok(false) };
            let Some(new) = Job::of(&old.record).and_then(&change) else { return Ok(false) };
            Ok(attempt.replace_job(self, &old, new).map(|()| true)?)
        })
        .await
    }
}
