//! The dead letters, as an attempt finds them after what it has done to jobs.
//!
//! They are the stored letters without those whose jobs it has cancelled or revived. After those come its own
//! pushes and the jobs that it has made dead, in the order in which it did those things.

use tessel_wire::jobs::{Job, Stage, bag_of};
use tessel_wire::{Key, Value};

use crate::Items;
use crate::attempt::{Attempt, Halt};

impl Attempt {
    /// Whether the attempt has removed this stored item by its job's id.
    pub(crate) fn has_removed(&self, item: Key) -> bool {
        self.changes.cell(item).is_some()
    }

    /// The moment, key and record of each job that the attempt has made dead, if `items` are dead letters.
    pub(super) fn deaths(&mut self, items: Items) -> Result<Vec<(u32, Key, Value)>, Halt> {
        let bag = bag_of(items.var());
        if matches!(items, Items::Bag(_)) || !self.changes.has_job_writes(bag) {
            return Ok(Vec::new());
        }
        self.settle_endings(bag)?;
        let is_dead =
            |record| Job::of(record).is_some_and(|it| it.stage == Stage::Dead { letter: 0 });
        let dead = self.changes.job_writes(bag).filter(|it| is_dead(it.1));
        Ok(dead
            .map(|(at, it)| (self.changes.moment_of(bag.at(at)), bag.at(at), it.clone()))
            .collect())
    }

    /// How many letters the attempt has added other than by pushes and pops.
    pub(crate) fn growth_by_jobs(&mut self, items: Items) -> Result<i64, Halt> {
        let popped = &self.stored_items(items)[..self.changes.traffic(items).stored_taken];
        let last_popped = popped.last().map_or(0, |it| it.0);
        let removed = self.changes.job_writes(items.var()).filter(|it| it.0 > last_popped).count();
        Ok(self.deaths(items)?.len() as i64 - removed as i64)
    }

    /// The key and the letter of the first job that the attempt has made dead, unless a push comes before it.
    pub(crate) fn death_before_pushes(
        &mut self,
        items: Items,
    ) -> Result<Option<(Key, Value)>, Halt> {
        let first = self.deaths(items)?.into_iter().min_by_key(|it| it.0);
        let is_next =
            |moment| self.changes.moments_of_puts(items).next().is_none_or(|it| moment < it);
        Ok(first
            .filter(|it| is_next(it.0))
            .and_then(|(_, key, it)| Some((key, Job::of(&it)?.payload()))))
    }
}
