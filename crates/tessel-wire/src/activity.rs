//! What a node is busy with, for an operator. It is sampled, and limited to a few lines.

use std::cmp::Reverse;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::reclaim::Process;
use crate::{HostId, Key, SessionId};

/// The most lines in each of a node's lists.
pub const LINES: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    /// The time from a commit's arrival at the gateway until the gateway knows that it succeeded.
    pub latency: Histogram,
    /// The hot keys of the hosts that are led here, hottest first.
    pub hot: Vec<Hot>,
    /// The running transactions of the gateway's workers, oldest first.
    pub oldest: Vec<Running>,
    /// The keys that transactions are parked on, those with the most first.
    pub parked: Vec<Parking>,
    /// This is no part of the message. A probe fills it in from a request of its own.
    #[serde(skip)]
    pub awaited: Vec<Awaited>,
}

/// Durations since the node started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    /// How many were up to each [bound](Self::bound_us) and over the one before.
    pub counts: Vec<u64>,
    pub sum_us: u64,
}

impl Histogram {
    /// The bounds run from 64 microseconds to 16 seconds, two to each doubling. One more bucket
    /// takes the rest.
    pub const BOUNDS: usize = 37;

    pub const fn bound_us(bucket: usize) -> u64 {
        (64 + 32 * (bucket as u64 % 2)) << (bucket / 2)
    }

    pub fn record(&mut self, us: u64) {
        let doublings = (us.saturating_sub(1) / 64).max(1).ilog2() as usize;
        let bucket = (2 * doublings..Self::BOUNDS).find(|&bucket| us <= Self::bound_us(bucket));
        self.counts.resize(Self::BOUNDS + 1, 0);
        self.counts[bucket.unwrap_or(Self::BOUNDS)] += 1;
        self.sum_us += us;
    }

    pub fn add(&mut self, other: &Self) {
        self.counts.resize(self.counts.len().max(other.counts.len()), 0);
        self.counts.iter_mut().zip(&other.counts).for_each(|(sum, count)| *sum += count);
        self.sum_us = self.sum_us.saturating_add(other.sum_us);
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// The duration that this fraction were within, if each bucket's are evenly spread up to `longest_us`.
    pub fn quantile_us(&self, fraction: f64, longest_us: u64) -> Option<f64> {
        let (mut rank, mut from) = (fraction * self.count() as f64, 0.0);
        for (bucket, &count) in self.counts.iter().enumerate() {
            let bound = if bucket < Self::BOUNDS { Self::bound_us(bucket) } else { u64::MAX };
            let (to, count) = (bound.min(longest_us) as f64, count as f64);
            if count > 0.0 && rank <= count {
                return Some(from + (to - from) * rank / count);
            }
            (rank, from) = (rank - count, to);
        }
        None
    }
}

/// How often commits have recently tried to change a key, and how often they had read an outdated
/// version of it. A bag or queue is identified by its head.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hot {
    pub key: Key,
    pub writes_per_s: f32,
    pub conflicts_per_s: f32,
}

impl Hot {
    /// The figure by which hot keys are ranked.
    pub fn heat(&self) -> f32 {
        self.writes_per_s + self.conflicts_per_s
    }
}

/// The reads and commits that are waiting for other transactions to finish with one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Awaited {
    pub key: Key,
    pub count: u64,
    pub longest_us: u64,
}

impl Awaited {
    /// The few that have the most waiters, in that order.
    pub fn worst(all: impl Iterator<Item = Self>) -> Vec<Self> {
        let mut all = Vec::from_iter(all);
        all.sort_by_key(|it| (Reverse((it.count, it.longest_us)), it.key));
        all.truncate(LINES);
        all
    }
}

/// A transaction that is committing, or has taken locks or reservations.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Running {
    pub worker: Worker,
    /// Since its first lock or reservation, or else since its commit was sent.
    pub age_us: u64,
    pub attempt: u32,
    pub stage: Stage,
    pub hosts: Vec<HostId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    Body,
    /// It is waiting for an answer, perhaps in a wait queue.
    Reading,
    Committing,
}

/// The transactions that are parked on one key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parking {
    pub key: Key,
    /// An estimate, if the node has thousands of parks.
    pub count: u64,
    /// The worker whose transaction has been parked longest, and for how long on its present
    /// connection.
    pub first: Worker,
    pub longest_us: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Worker {
    pub session: SessionId,
    /// Known once the worker has held a reference.
    pub process: Option<Arc<Process>>,
}

#[test]
fn a_duration_is_counted_under_the_least_bound_that_covers_it() {
    let edges = (0..Histogram::BOUNDS).map(Histogram::bound_us).flat_map(|us| [us - 1, us, us + 1]);
    for us in edges.chain([0, u64::MAX]) {
        let mut histogram = Histogram::default();
        histogram.record(us);
        let below = (0..Histogram::BOUNDS).filter(|&it| Histogram::bound_us(it) < us).count();
        assert_eq!(histogram.counts[below], 1, "{us}");
    }
}
