//! What the times of puts and takes prove about one queue.
//!
//! A take may wait at its host long after it was sent, so real time says little about when it took
//! effect. Each check is therefore made twice: by real time, and by the commits' timestamps.

use std::cmp::{Reverse, max_by_key};
use std::collections::BinaryHeap;
use std::num::NonZeroU64;

use crate::clock::Micros;
use crate::record::{Serial, Timing};

/// The bounds on when a commit took effect.
#[derive(Clone, Copy, Debug, Default)]
pub struct Commit {
    pub sent: Micros,
    pub ended: Micros,
    pub timestamp: Option<NonZeroU64>,
}

impl Commit {
    /// Its bounds among the timestamps. Without one, it may be anywhere.
    fn by_timestamp(self) -> Self {
        let at = self.timestamp.map(|it| it.get().cast_signed());
        Self { sent: at.unwrap_or(0), ended: at.unwrap_or(Micros::MAX), ..self }
    }
}

impl From<Timing> for Commit {
    fn from(Timing { sent, ended, timestamp, .. }: Timing) -> Self {
        Self { sent, ended, timestamp }
    }
}

/// The time that one item spent in a queue.
#[derive(Clone, Copy, Debug)]
pub struct Stay {
    pub item: Serial,
    pub put: Commit,
    pub take: Option<Commit>,
}

impl Stay {
    /// The item was certainly still in the queue until this time.
    fn until(&self) -> Micros {
        self.take.map_or(Micros::MAX, |take| take.sent)
    }

    fn by_timestamp(&self) -> Self {
        Self { put: self.put.by_timestamp(), take: self.take.map(Commit::by_timestamp), ..*self }
    }
}

/// Finds an item that was certainly in a queue from before one commit until after another.
pub struct Occupancy {
    by_time: Timeline,
    by_timestamp: Timeline,
}

impl Occupancy {
    pub fn new(stays: &[Stay], clock_error: Micros) -> Self {
        Self {
            by_time: Timeline::new(stays.iter().copied(), clock_error),
            by_timestamp: Timeline::new(stays.iter().map(Stay::by_timestamp), 0),
        }
    }

    pub fn throughout(&self, from: Commit, until: Commit) -> Option<Serial> {
        self.by_time.throughout(from.sent, until.ended).or_else(|| {
            self.by_timestamp.throughout(from.by_timestamp().sent, until.by_timestamp().ended)
        })
    }
}

struct Timeline {
    /// When each put ended, in order, with the stay that lasted longest of those put by then.
    longest: Vec<(Micros, Stay)>,
    clock_error: Micros,
}

impl Timeline {
    fn new(stays: impl Iterator<Item = Stay>, clock_error: Micros) -> Self {
        let mut longest: Vec<_> = stays.map(|stay| (stay.put.ended, stay)).collect();
        longest.sort_unstable_by_key(|(put, _)| *put);
        for at in 1..longest.len() {
            longest[at].1 = max_by_key(longest[at - 1].1, longest[at].1, Stay::until);
        }
        Self { longest, clock_error }
    }

    /// An item that was certainly put before `from`, and certainly not taken by `until`.
    fn throughout(&self, from: Micros, until: Micros) -> Option<Serial> {
        let before = self.longest.partition_point(|(put, _)| put + self.clock_error < from);
        let (_, stay) = self.longest[..before].last()?;
        (stay.until() > until + self.clock_error).then_some(stay.item)
    }
}

/// The items that overtook another: one that was certainly put earlier was certainly taken later.
pub fn overtakers(stays: &[Stay], clock_error: Micros) -> Vec<Serial> {
    let occupancy = Occupancy::new(stays, clock_error);
    let overtaker =
        |&Stay { item, put, take }: &Stay| occupancy.throughout(put, take?).map(|_| item);
    stays.iter().filter_map(overtaker).collect()
}

/// The items that certainly overtook more than `allowed` others, by real time alone.
pub fn far_overtakers(stays: &[Stay], allowed: usize, clock_error: Micros) -> Vec<Serial> {
    let [mut ahead, mut behind] = [stays.to_vec(), stays.to_vec()];
    ahead.sort_unstable_by_key(|stay| Reverse(stay.put.ended));
    behind.sort_unstable_by_key(|stay| stay.put.sent);
    // The ends of the longest stays that were put earlier. One more than `allowed` are enough.
    let mut longest = BinaryHeap::new();
    behind.retain(|stay| {
        while let Some(earlier) = ahead.pop_if(|it| it.put.ended + clock_error < stay.put.sent) {
            longest.push(Reverse(earlier.until()));
            if longest.len() > allowed + 1 {
                longest.pop();
            }
        }
        let shortest = longest.peek().filter(|_| longest.len() > allowed);
        shortest.zip(stay.take).is_some_and(|(until, take)| until.0 > take.ended + clock_error)
    });
    behind.into_iter().map(|stay| stay.item).collect()
}

/// The most items that were certainly in the queue at one time.
pub fn peak_length(stays: &[Stay], clock_error: Micros) -> i64 {
    peak(stays.iter().copied(), clock_error).max(peak(stays.iter().map(Stay::by_timestamp), 0))
}

fn peak(stays: impl Iterator<Item = Stay>, clock_error: Micros) -> i64 {
    let spans = stays.map(|stay| (stay.put.ended + clock_error, stay.until()));
    let spans = spans.filter(|(from, until)| from < until);
    let mut changes: Vec<_> = spans.flat_map(|(from, until)| [(from, 1), (until, -1)]).collect();
    changes.sort_unstable();
    let sum = |length: &mut i64, (_, change): (Micros, i64)| {
        *length += change;
        Some(*length)
    };
    changes.into_iter().scan(0, sum).max().unwrap_or(0)
}
