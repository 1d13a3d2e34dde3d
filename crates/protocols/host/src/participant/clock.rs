//! A host's logical clock, and the timestamp bound that keeps it from running back after a failover.
//!
//! A read promises that nothing will commit here at or below the timestamp it shows. The next leader
//! must keep that promise without knowing of the read. So the clock never passes the logged bound, a
//! timestamp is shown only once a bound at or above it is durable, and a new leader starts above it.

use std::collections::VecDeque;
use std::time::Duration;

use tessel_base::{Clock, Time};
use tessel_state::Position;
use tessel_wire::Timestamp;
use tessel_wire::log::Mutation;

use crate::Step;
use crate::{rules, timing};

/// How far ahead of the clock the bound is set. A busy host logs a new one when half of this is used.
const HEADROOM: u64 = 1_000_000;
/// The leader counts the time that it sees pass in stretches of at least this length.
const STRETCH: Duration = Duration::from_secs(1);
const STRETCHES_KEPT: usize = timing::MAX_WATERMARK_PAUSE.as_secs() as usize;

#[derive(Clone, Debug)]
pub struct HostClock {
    timestamp: Timestamp,
    /// The cluster's time. Keeping up with it makes different hosts' validity intervals overlap.
    cluster: Clock,
    /// The latest stretches, each with the cluster's time at its end and the length that it counts for.
    stretches: VecDeque<(Timestamp, Duration)>,
    stretch_began: Time,
    first: Timestamp,
    durable_bound: Timestamp,
    /// The bounds that are logged but not yet durable.
    pending_bounds: VecDeque<(Position, Timestamp)>,
    /// The commits that are not yet durable: for each log position, the lowest version given up to
    /// there.
    unflushed: VecDeque<(Position, Timestamp)>,
}

impl HostClock {
    pub fn new(step: &mut Step) -> Self {
        let durable_bound = step.state().timestamp_bound();
        let first = if rules::ClockUnderBound.kept() { durable_bound.next() } else { Timestamp(1) };
        let (cluster, pending_bounds, unflushed) = Default::default();
        let mut clock = Self {
            timestamp: first,
            cluster,
            stretches: VecDeque::new(),
            stretch_began: step.now,
            first,
            durable_bound,
            pending_bounds,
            unflushed,
        };
        clock.raise(first, step);
        clock
    }

    /// A timestamp above every one that an earlier leader showed.
    pub fn first(&self) -> Timestamp {
        self.first
    }

    /// The clock's reading. No version on this host is above it.
    pub fn last(&self) -> Timestamp {
        self.timestamp
    }

    pub fn cluster_time(&self, now: Time) -> Timestamp {
        self.cluster.read(now)
    }

    /// For how long this leader has run since the cluster's time was `timestamp`. That leaves out the
    /// leaps of other clocks, and most of any time for which the leader stood still or its own clock leapt.
    pub fn age(&self, timestamp: Timestamp, now: Time) -> Duration {
        let part_after = |(end, length): (Timestamp, Duration)| {
            length.min(Duration::from_micros(end.0.saturating_sub(timestamp.0)))
        };
        self.stretches.iter().copied().chain([self.current_stretch(now)]).map(part_after).sum()
    }

    /// Notes that the leader is running.
    pub fn tick(&mut self, now: Time) {
        if now - self.stretch_began >= STRETCH {
            self.stretches.push_front(self.current_stretch(now));
            self.stretches.truncate(STRETCHES_KEPT);
            self.stretch_began = now;
        }
    }

    /// A leader that has fences runs at least once in each lifetime of a fence.
    fn current_stretch(&self, now: Time) -> (Timestamp, Duration) {
        (self.cluster_time(now), (now - self.stretch_began).min(timing::FENCE_LIFETIME))
    }

    pub fn observe(&mut self, timestamp: Timestamp, now: Time) {
        self.cluster.observe(timestamp, now);
    }

    /// Returns the end of a read's validity interval. The clock catches up with the cluster's time
    /// only as far as it can without waiting for the disk.
    pub fn show(&mut self, step: &mut Step) -> Timestamp {
        let cluster = self.cluster_time(step.now);
        self.timestamp = self.timestamp.max(cluster.min(self.durable_bound));
        self.extend_bound(cluster, step);
        self.timestamp
    }

    /// Whether the clock may be shown at once.
    pub fn is_under_bound(&self) -> bool {
        self.timestamp <= self.durable_bound || !rules::ClockUnderBound.kept()
    }

    /// Returns a timestamp for a commit. It is above `after`, and above every timestamp that this
    /// host has shown to a reader.
    pub fn next(&self, after: Timestamp, now: Time) -> Timestamp {
        self.timestamp.max(after).max(self.cluster_time(now)).next()
    }

    pub fn raise(&mut self, timestamp: Timestamp, step: &mut Step) {
        self.timestamp = self.timestamp.max(timestamp);
        self.observe(timestamp, step.now);
        self.extend_bound(timestamp, step);
    }

    /// Notes that a commit, which is not yet durable, has just given its keys this version or later
    /// ones.
    pub fn note_unflushed(&mut self, version: Timestamp, step: &Step) {
        while self.unflushed.pop_back_if(|(_, other)| *other >= version).is_some() {}
        self.unflushed.push_back((step.speculative.head(), version));
    }

    /// Whether every current version at or below this one is durable.
    pub fn is_durable(&self, version: Timestamp) -> bool {
        self.unflushed.front().is_none_or(|&(_, lowest)| version < lowest)
    }

    /// A position by which this version, if it is a current one and not yet durable, will be.
    pub fn durable_at(&self, version: Timestamp) -> Option<Position> {
        let at_or_below = self.unflushed.partition_point(|&(_, lowest)| lowest <= version);
        Some(self.unflushed[at_or_below.checked_sub(1)?].0)
    }

    pub fn settle(&mut self, durable: Position) {
        while self.unflushed.pop_front_if(|(at, _)| *at <= durable).is_some() {}
        while let Some((_, bound)) = self.pending_bounds.pop_front_if(|(at, _)| *at <= durable) {
            assert!(bound > self.durable_bound, "the durable bound only rises");
            self.durable_bound = bound;
        }
    }

    /// Logs a new bound if `timestamp` is getting near the current bound.
    fn extend_bound(&mut self, timestamp: Timestamp, step: &mut Step) {
        if timestamp.0 + HEADROOM / 2 > step.state().timestamp_bound().0 {
            let bound = Timestamp(timestamp.0 + HEADROOM);
            step.speculative.mutation(Mutation::TimestampBound(bound));
            self.pending_bounds.push_back((step.speculative.head(), bound));
        }
        assert!(
            self.timestamp <= step.state().timestamp_bound(),
            "the clock is under the logged bound"
        );
    }
}
