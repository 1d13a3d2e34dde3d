//! What the times of puts and takes prove about one queue.

use crate::clock::Micros;
use crate::record::{Serial, Timing};

/// The bounds on when a commit took effect.
#[derive(Clone, Copy, Debug, Default)]
pub struct Commit {
    pub sent: Micros,
    pub ended: Micros,
}

impl From<Timing> for Commit {
    fn from(Timing { sent, ended, .. }: Timing) -> Self {
        Self { sent, ended }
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
}

/// The items that overtook another: one that was certainly put earlier was certainly taken later.
pub fn overtakers(stays: &[Stay], clock_error: Micros) -> Vec<Serial> {
    let mut earlier: Vec<_> = stays.iter().map(|stay| (stay.put.ended, stay.until())).collect();
    earlier.sort_unstable();
    // Each entry now gets the latest take of all the items that were put by then.
    let mut latest = Micros::MIN;
    for (_, taken) in &mut earlier {
        latest = latest.max(*taken);
        *taken = latest;
    }
    let overtaker = |&Stay { item, put, take }: &Stay| {
        let before = earlier.partition_point(|&(ended, _)| ended + clock_error < put.sent);
        let (_, latest) = earlier[..before].last()?;
        (*latest > take?.ended + clock_error).then_some(item)
    };
    stays.iter().filter_map(overtaker).collect()
}

/// The most items that were certainly in the queue at one time.
pub fn peak_length(stays: &[Stay], clock_error: Micros) -> i64 {
    let spans = stays.iter().map(|stay| (stay.put.ended + clock_error, stay.until()));
    let spans = spans.filter(|(from, until)| from < until);
    let mut changes: Vec<_> = spans.flat_map(|(from, until)| [(from, 1), (until, -1)]).collect();
    changes.sort_unstable();
    let sum = |length: &mut i64, (_, change): (Micros, i64)| {
        *length += change;
        Some(*length)
    };
    changes.into_iter().scan(0, sum).max().unwrap_or(0)
}
