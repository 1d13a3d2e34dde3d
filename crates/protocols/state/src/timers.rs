//! The index of a host's armed timers, by due time and by target.
//!
//! It is derived from the timers' cells as mutations change them, and is never logged. So it follows
//! rollbacks, snapshots and restores with no code of its own.

use std::ops::Bound::{Excluded, Unbounded};

use imbl::{OrdMap, OrdSet};
use tessel_base::timing;
use tessel_wire::{HostId, Schedule, Value, VarId, WallTime};

use crate::rules;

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
        now + timing::WALL_CLOCK_TOLERANCE < self.started && rules::DelaysRestart.kept()
    }
}

/// Every armed timer of a host, whether in memory or dormant. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ArmedTimers {
    by_timer: OrdMap<VarId, Armed>,
    by_time: OrdSet<Deadline>,
    by_target: OrdSet<(VarId, Deadline)>,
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

    /// The deadlines of the timers of `target` in order, from `first` on if that is given.
    pub fn of_target(
        &self,
        target: VarId,
        first: Option<Deadline>,
    ) -> impl Iterator<Item = Deadline> {
        let earliest = Deadline { time: WallTime(0), timer: VarId::root(HostId(0)) };
        let rest = self.by_target.range((target, first.unwrap_or(earliest))..);
        rest.take_while(move |it| it.0 == target).map(|it| it.1)
    }

    /// Notes what a timer's cell holds now.
    pub(super) fn update(&mut self, timer: VarId, cell: &Value) {
        if let Some(Armed { time, target, .. }) = self.by_timer.remove(&timer) {
            self.by_target.remove(&(target, Deadline { time, timer }));
            self.by_time.remove(&Deadline { time, timer });
        }
        if let Some(schedule) = Schedule::of(cell) {
            let (time, started, target) = (schedule.time(), schedule.started, cell.refs()[0]);
            self.by_timer.insert(timer, Armed { time, started, target });
            self.by_target.insert((target, Deadline { time, timer }));
            self.by_time.insert(Deadline { time, timer });
        }
    }
}
