//! What a machine has cost its work over the last few seconds, and when one is much slower than another.
//!
//! A replica keeps its machine's last [`WINDOWS`] measurements, whether it leads or follows, so evidence outlives a
//! good moment and an election. Every figure is a mean that leaves out the worst windows, since one stall says little
//! about the next. A leader leaves out more of them than its followers do. So among machines that are alike, however
//! much they stall, it finds itself the quicker one. That also holds while a load begins or ends on all of them.

use std::collections::VecDeque;
use std::time::Duration;

use tessel_wire::replica::{Conditions, Delays};

use crate::timing;

const WINDOWS: usize = 8;
/// With fewer windows than this, nothing is known of a machine's cores and disk.
const FEWEST_WINDOWS: usize = 5;
/// How many of its worst windows a machine leaves out when it reports, and when it judges itself as a leader.
const LEFT_OUT_OF_REPORTS: usize = 1;
const LEFT_OUT_BY_LEADERS: usize = 2;
const SLOW_FACTOR: u32 = 3;
/// A flush counts for only this part. A busy leader's flushes are larger, and any two disks commit anyway.
const FLUSH_DIVISOR: u32 = 8;

/// What a node has measured of its own machine, in one window.
#[derive(Clone, Copy, Debug, Default)]
pub struct Measures {
    /// Its waits for a core and for the disk.
    pub delays: Delays,
    /// Its round trip to a quorum of this host, which is zero if it is unknown, and how busy it is.
    pub conditions: Conditions,
    /// The part of that round trip that the node's own work does not explain.
    pub network_delay: Duration,
    /// The share of the event loop that would go with this host's leadership, and with any that would leave first.
    pub lead_percent: u8,
}

/// The mean waits of a commit that a machine leads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waits {
    /// For its event loop to run.
    pub core: Duration,
    pub flush: Duration,
    /// For a quorum to answer.
    pub round_trip: Duration,
}

fn micros(count: u32) -> Duration {
    Duration::from_micros(count.into())
}

impl Waits {
    pub fn of(delays: Delays, conditions: Conditions) -> Self {
        let (core, flush) = (micros(delays.stall_us), micros(delays.flush_us));
        Self { core, flush, round_trip: micros(conditions.round_trip_us) }
    }

    /// The time that this machine adds to a commit. A round trip counts only if it is far longer than the `other`
    /// machine's, since it is otherwise distance or noise. It then includes the wait for a core.
    pub fn cost_beside(self, other: Self) -> Duration {
        let is_far = self.round_trip >= other.far();
        let network = if is_far { self.round_trip - other.round_trip } else { Duration::ZERO };
        self.core.max(network) + self.flush / FLUSH_DIVISOR
    }

    /// A round trip of this length is far longer than this machine's.
    fn far(self) -> Duration {
        timing::MIN_SLOW_ROUND_TRIP.max(SLOW_FACTOR * self.round_trip)
    }

    /// Whether this machine is much slower than the `other`, even if work would meet a `queue` there.
    pub fn is_much_slower_than(self, other: Self, queue: Duration) -> bool {
        let least = timing::MIN_SLOW_DELAY + SLOW_FACTOR * other.cost_beside(self) + queue;
        self.cost_beside(other) >= least
    }

    /// Whether this machine would not be much slower even with twice its waits. One that is neither keeps its role.
    pub fn is_about_as_quick_as(self, other: Self) -> bool {
        let (core, flush, round_trip) = (2 * self.core, 2 * self.flush, 2 * self.round_trip);
        !Self { core, flush, round_trip }.is_much_slower_than(other, Duration::ZERO)
    }
}

/// See the [module](self).
#[derive(Default)]
pub struct Evidence {
    /// Each window, and whether it counts against this machine as a leader.
    windows: VecDeque<(Measures, bool)>,
    /// What this machine tells its leaders. It has no delays to tell until it has measured enough.
    pub delays: Option<Delays>,
    pub conditions: Conditions,
    /// What it holds against itself as a leader.
    pub proven: Waits,
}

/// The mean of all but the `left_out` largest `values`. It keeps at least one.
fn trimmed_mean(values: impl Iterator<Item = u32>, left_out: usize) -> u32 {
    let mut values = Vec::from_iter(values.map(u64::from));
    values.sort_unstable();
    let kept = values.len().saturating_sub(left_out).max(1);
    (values.iter().take(kept).sum::<u64>() / kept as u64) as u32
}

impl Evidence {
    pub fn add(&mut self, measures: Measures, counts: bool) {
        if self.windows.len() == WINDOWS {
            self.windows.pop_front();
        }
        self.windows.push_back((measures, counts));
        let all = || self.windows.iter().map(|(it, _)| it);
        let reported = |of: fn(&Measures) -> u32| trimmed_mean(all().map(of), LEFT_OUT_OF_REPORTS);
        let proven = |of: fn(&Measures) -> u32| {
            let values = self.windows.iter().map(|(it, counts)| if *counts { of(it) } else { 0 });
            micros(trimmed_mean(values, LEFT_OUT_BY_LEADERS))
        };
        let round_trips = all().map(|it| it.conditions.round_trip_us).filter(|&it| it > 0);
        let round_trip_us = trimmed_mean(round_trips, LEFT_OUT_OF_REPORTS);
        self.conditions = Conditions { round_trip_us, ..measures.conditions };
        if self.windows.len() >= FEWEST_WINDOWS {
            self.delays = Some(Delays {
                stall_us: reported(|it| it.delays.stall_us),
                flush_us: reported(|it| it.delays.flush_us),
            });
            self.proven = Waits {
                core: proven(|it| it.delays.stall_us),
                flush: proven(|it| it.delays.flush_us),
                round_trip: proven(|it| it.network_delay.as_micros() as u32),
            };
        }
    }

    /// This machine's waits as it reports them.
    pub fn reported(&self) -> Waits {
        Waits::of(self.delays.unwrap_or_default(), self.conditions)
    }

    pub fn latest(&self) -> Option<&Measures> {
        self.windows.back().map(|(measures, _)| measures)
    }
}
