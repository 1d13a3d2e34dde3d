//! Keeping and logging each job's payload once, in format 0.4.
//!
//! - A step of a job is logged without the payload, which each replica takes from the job's record.
//! - A dead job's payload is in its letter, and its record is **bare**.
//! - Neither leaves the host. Answers, the feed and backups have plain mutations and whole records.

use tessel_wire::jobs::{Job, Stage, bag_of, dead_letters_of};
use tessel_wire::log::Mutation;
use tessel_wire::{Cell, Content, Key, Value};

use super::{State, Undo};

/// What a host shows of the `value` that a bag has at `key`. If that is a bare record, `item` finds its letter.
pub fn whole(key: Key, value: &Value, item: impl FnOnce(Key) -> Option<Value>) -> Value {
    match Job::of(value) {
        Some(job @ Job { stage: Stage::Dead { letter }, bytes: [], .. })
            if let Some(letter) = item(dead_letters_of(key.var).at(letter)) =>
        {
            job.with_payload_of(Job::new(&letter)).to_value()
        }
        _ => value.clone(),
    }
}

impl State {
    /// An item of a bag or queue that is in memory.
    pub fn item(&self, key: Key) -> Option<Value> {
        self.variable(key.var)?.item(key.index)
    }

    fn job(&self, key: Key) -> Option<Job<'_>> {
        self.variable(key.var)?.jobs()?.job(key.index)
    }

    /// Applies a [`Mutation::JobStep`]. Its inverse has no payload either, so that the old record is dropped at once.
    pub(super) fn step_job(&mut self, key: Key, Cell { version, content }: Cell) -> Option<Undo> {
        let (Content::Value(header), Some(old)) = (content, self.job(key)) else { return None };
        let cell_of = |job: Job, version| Cell { version, content: Content::Value(job.to_value()) };
        let new = cell_of(Job::of(&header)?.with_payload_of(old), version);
        let inverse = Mutation::JobStep(key, cell_of(old.without_payload(), self.version(key)));
        self.exchange(Mutation::Cell(key, new));
        Some(Undo::Mutation(inverse))
    }

    /// Applies a [`Mutation::DeadLetter`].
    pub(super) fn add_dead_letter(&mut self, letter: Key, record: u64) -> Option<Undo> {
        let payload = self.job(bag_of(letter.var).at(record))?.payload();
        Some(self.exchange(Mutation::Item(letter, Some(payload))))
    }
}
