//! Runs of claims from one queue in one attempt.
//!
//! A question carries all the attempt's writes to its queue, so a question for each of *n* claims would cost
//! *n*². Instead the attempt asks for half as many jobs as it has claimed in a row. The host chooses each as
//! if those before it had been claimed, and the attempt uses them for as long as its own writes bear that out.

use std::collections::VecDeque;

use tessel_wire::Key;
use tessel_wire::jobs::{Job, Offer, Run, Stage};

/// The claims that an attempt has made in a row, and the jobs that are reserved for its next ones.
pub struct Claims {
    /// The record of the latest.
    pub last: Key,
    count: u32,
    is_in_group: bool,
    /// What the host assumed as it chose the `spare` jobs.
    frees_places: bool,
    spare: VecDeque<Offer>,
    /// The highest priority among the jobs that the attempt has added since the host chose those.
    added: Option<i32>,
}

/// Where a claim is to get its job.
pub enum Next {
    Spare(Offer),
    Ask(Run),
}

impl Claims {
    pub fn new(last: Key) -> Self {
        let (count, is_in_group, frees_places, spare, added) = Default::default();
        Self { last, count, is_in_group, frees_places, spare, added }
    }

    /// `last` is what the attempt has by now made of the job that it claimed last.
    pub fn next(&mut self, last: Option<Job>) -> Next {
        let is_freed = !last.is_some_and(|job| job.stage.is_out());
        let first = self.spare.front().and_then(Offer::job);
        if last.is_some_and(|job| job.stage == Stage::Ready)
            || first.is_some_and(|(_, job)| Some(job.priority) < self.added)
            || (self.is_in_group && is_freed != self.frees_places)
        {
            *self = Self { frees_places: is_freed, ..Self::new(self.last) };
        }
        self.added = self.added.filter(|_| !self.spare.is_empty());
        let more = (self.count / 2).saturating_sub(1);
        let run = Run { more, frees_places: self.frees_places && more > 0 };
        self.spare.pop_front().map_or(Next::Ask(run), Next::Spare)
    }

    /// Notes a claim of `job`, whose record is at `key`, and the other jobs that were offered with it.
    pub fn add(&mut self, key: Key, job: &Job, spare: impl Iterator<Item = Offer>) {
        (self.last, self.count, self.is_in_group) = (key, self.count + 1, !job.group.is_empty());
        self.spare.extend(spare);
    }

    /// Notes a new job, which comes before any spare job of a lower priority.
    pub fn give_way_to(&mut self, priority: i32) {
        self.added = self.added.max(Some(priority));
    }
}
