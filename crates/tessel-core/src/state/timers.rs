//! The index of a host's armed timers, by due time.
//!
//! It is derived from the timers' cells as mutations change them, and is never logged. So it follows
//! rollbacks, snapshots and restores with no code of its own.

use std::ops::Bound::{Excluded, Unbounded};

use imbl::{OrdMap, OrdSet};
use tessel_wire::{Schedule, Value, VarId, WallTime};

use crate::rules::Rule;
use crate::timing;

/// When a timer is due. The order is the order in which timers come due.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Deadline {
    /// When the timer is due.
    pub time: WallTime,
    /// The timer.
    pub timer: VarId,
}

/// The index's entry for an armed timer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Armed {
    /// When the timer is due.
    pub time: WallTime,
    /// When the timer's delay started, or zero if the timer was given an absolute time.
    pub started: WallTime,
    /// The bag or queue that gets the timer's item.
    pub target: VarId,
}

impl Armed {
    /// Whether the timer is due, or is [ahead](Self::is_ahead), when the wall clock shows `now`.
    pub fn needs_firing(self, now: WallTime) -> bool {
        self.time <= now || self.is_ahead(now)
    }

    /// Whether the timer's delay was started by a clock well ahead of the one that shows `now`.
    pub fn is_ahead(self, now: WallTime) -> bool {
        now + timing::WALL_CLOCK_TOLERANCE < self.started && Rule::DelaysRestart.kept()
    }
}

/// Every armed timer of a host, whether in memory or dormant. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ArmedTimers {
    by_timer: OrdMap<VarId, Armed>,
    by_time: OrdSet<Deadline>,
}

impl ArmedTimers {
    /// The entry for `timer`, if that is an armed timer.
    pub fn get(&self, timer: VarId) -> Option<Armed> {
        self.by_timer.get(&timer).copied()
    }

    /// The earliest deadline.
    pub fn first(&self) -> Option<Deadline> {
        self.by_time.get_min().copied()
    }

    /// The earliest deadline that is later in the order than `deadline`.
    pub fn after(&self, deadline: Deadline) -> Option<Deadline> {
        self.by_time.range((Excluded(deadline), Unbounded)).next().copied()
    }

    /// Notes what a timer's cell holds now.
    pub(super) fn update(&mut self, timer: VarId, cell: &Value) {
        if let Some(Armed { time, .. }) = self.by_timer.remove(&timer) {
            self.by_time.remove(&Deadline { time, timer });
        }
        if let Some(schedule) = Schedule::of(cell) {
            let (time, started) = (schedule.time(), schedule.started);
            self.by_timer.insert(timer, Armed { time, started, target: cell.refs()[0] });
            self.by_time.insert(Deadline { time, timer });
        }
    }
}
