//! A host's logical clock, and the ceiling that keeps it from running back after a failover.
//!
//! A read promises that nothing will commit here at or below the timestamp it shows. The next leader
//! must keep that promise without knowing of the read, so a timestamp is shown only once a ceiling
//! above it is durable, and a new leader starts above the ceiling.

use std::collections::VecDeque;

use tessel_wire::Timestamp;
use tessel_wire::log::Mutation;

use super::Step;
use crate::rules::Rule;
use crate::state::Position;
use crate::{Clock, Time};

/// How far ahead the ceiling is put. A busy host logs a new one when half of this is used.
const HEADROOM: u64 = 1_000_000;

#[derive(Clone, Debug)]
pub struct HostClock {
    timestamp: Timestamp,
    /// Where the rest of the cluster is. Keeping up with it makes hosts' spans overlap.
    pace: Clock,
    first: Timestamp,
    durable_ceiling: Timestamp,
    ceilings: VecDeque<(Position, Timestamp)>,
    /// The lowest version among the commits up to each position that are not yet durable, rising.
    unflushed: VecDeque<(Position, Timestamp)>,
}

impl HostClock {
    pub fn new(step: &mut Step) -> Self {
        let durable_ceiling = step.state().ceiling();
        let first =
            if Rule::ClockUnderCeiling.kept() { durable_ceiling.next() } else { Timestamp(1) };
        let (pace, ceilings, unflushed) = Default::default();
        let mut clock =
            Self { timestamp: first, pace, first, durable_ceiling, ceilings, unflushed };
        clock.raise(first, step);
        clock
    }

    /// Above every timestamp that an earlier leader showed.
    pub fn first(&self) -> Timestamp {
        self.first
    }

    /// No version is above this.
    pub fn last(&self) -> Timestamp {
        self.timestamp
    }

    pub fn pace(&self, now: Time) -> Timestamp {
        self.pace.read(now)
    }

    pub fn follow(&mut self, timestamp: Timestamp, now: Time) {
        self.pace.observe(timestamp, now);
    }

    /// The end of a read's span. It keeps pace only as far as it can without waiting for the disk.
    pub fn show(&mut self, step: &mut Step) -> Timestamp {
        let pace = self.pace(step.now);
        self.timestamp = self.timestamp.max(pace.min(self.durable_ceiling));
        self.make_room(pace, step);
        self.timestamp
    }

    /// Whether the clock may be shown at once.
    pub fn is_under_ceiling(&self) -> bool {
        self.timestamp <= self.durable_ceiling || !Rule::ClockUnderCeiling.kept()
    }

    /// A timestamp for a commit: above `after`, and above all that this host has shown.
    pub fn next(&self, after: Timestamp, now: Time) -> Timestamp {
        self.timestamp.max(after).max(self.pace(now)).next()
    }

    pub fn raise(&mut self, timestamp: Timestamp, step: &mut Step) {
        self.timestamp = self.timestamp.max(timestamp);
        self.pace.observe(timestamp, step.now);
        self.make_room(timestamp, step);
    }

    /// A commit has just given keys this version, or later ones.
    pub fn note_unflushed(&mut self, version: Timestamp, step: &Step) {
        while self.unflushed.pop_back_if(|(_, other)| *other >= version).is_some() {}
        self.unflushed.push_back((step.speculative.head(), version));
    }

    /// Whether every version up to this one that a key has now is durable.
    pub fn is_durable(&self, version: Timestamp) -> bool {
        self.unflushed.front().is_none_or(|&(_, lowest)| version < lowest)
    }

    pub fn settle(&mut self, durable: Position) {
        while self.unflushed.pop_front_if(|(at, _)| *at <= durable).is_some() {}
        while let Some((_, ceiling)) = self.ceilings.pop_front_if(|(at, _)| *at <= durable) {
            self.durable_ceiling = ceiling;
        }
    }

    fn make_room(&mut self, timestamp: Timestamp, step: &mut Step) {
        if timestamp.0 + HEADROOM / 2 > step.state().ceiling().0 {
            let ceiling = Timestamp(timestamp.0 + HEADROOM);
            step.speculative.mutation(Mutation::TimestampBound(ceiling));
            self.ceilings.push_back((step.speculative.head(), ceiling));
        }
    }
}
