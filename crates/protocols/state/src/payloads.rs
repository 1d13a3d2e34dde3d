//! Keeping and logging each job's payload once, in format 0.4.
//!
//! - A step of a job is logged without the payload, which each replica takes from the job's record.
//! - A dead job's payload is in its letter, and its record is **bare**.
//! - Answers, the feed and backups have plain mutations and whole records. But the feed has the extension of a lease as
//!   it was logged, since only a replay needs that.

use tessel_wire::feed::Change;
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
        let step = Job::of(&header)?;
        let new = cell_of(step.with_payload_of(old), version);
        let is_extension = old.stage.lease().is_some() && old.stage.lease() == step.stage.lease();
        let inverse = Mutation::JobStep(key, cell_of(old.without_payload(), self.version(key)));
        if is_extension && self.backlog.is_in_part() {
            self.backlog.record_as_logged(key.var, &Mutation::JobStep(key, cell_of(step, version)));
            self.variables.swap_cell(key, &mut { new });
        } else {
            self.exchange(Mutation::Cell(key, new));
        }
        Some(Undo::Mutation(inverse))
    }

    /// The change of a whole record that a [`Mutation::JobStep`] would make.
    pub(super) fn change_by_step(
        &self,
        key: Key,
        Cell { version, content }: Cell,
    ) -> Option<Change> {
        let Content::Value(header) = content else { return None };
        let content = Content::Value(Job::of(&header)?.with_payload_of(self.job(key)?).to_value());
        let (form, old) =
            (self.variable(key.var)?.outline().into(), self.cell(key)?.content.clone());
        Some(Change::Cell { key, form, old, new: Cell { version, content } })
    }

    /// Applies a [`Mutation::DeadLetter`].
    pub(super) fn add_dead_letter(&mut self, letter: Key, record: u64) -> Option<Undo> {
        let payload = self.job(bag_of(letter.var).at(record))?.payload();
        Some(self.exchange(Mutation::Item(letter, Some(payload))))
    }
}
