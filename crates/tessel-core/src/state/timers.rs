//! The index of a host's armed timers, by due time.
//!
//! It is derived from the timers' cells as mutations change them, and is never logged. So it follows
//! rollbacks, snapshots and restores with no code of its own.

use std::ops::Bound::{Excluded, Unbounded};

use imbl::{OrdMap, OrdSet};
use tessel_wire::{Due, Value, VarId, WallTime};

/// An armed timer. The order is the order in which timers come due.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Deadline {
    /// When the timer is due.
    pub time: WallTime,
    /// The timer.
    pub timer: VarId,
}

/// Every armed timer of a host, whether in memory or dormant. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ArmedTimers {
    /// Each timer's due time and target.
    by_timer: OrdMap<VarId, (WallTime, VarId)>,
    by_time: OrdSet<Deadline>,
}

impl ArmedTimers {
    /// The deadline and the target of `timer`, if that is an armed timer.
    pub fn get(&self, timer: VarId) -> Option<(Deadline, VarId)> {
        self.by_timer.get(&timer).map(|&(time, target)| (Deadline { time, timer }, target))
    }

    /// The earliest deadline.
    pub fn first(&self) -> Option<Deadline> {
        self.by_time.get_min().copied()
    }

    /// The earliest deadline that is later in the order than `deadline`.
    pub fn after(&self, deadline: Deadline) -> Option<Deadline> {
        self.by_time.range((Excluded(deadline), Unbounded)).next().copied()
    }

    /// All the armed timers.
    pub fn into_vars(self) -> impl Iterator<Item = VarId> + Send {
        self.by_timer.into_iter().map(|(timer, _)| timer)
    }

    /// Notes what a timer's cell holds now.
    pub(super) fn update(&mut self, timer: VarId, cell: &Value) {
        if let Some((time, _)) = self.by_timer.remove(&timer) {
            self.by_time.remove(&Deadline { time, timer });
        }
        if let Some(Due::At(time)) = Due::of(cell) {
            self.by_timer.insert(timer, (time, cell.refs()[0]));
            self.by_time.insert(Deadline { time, timer });
        }
    }
}
