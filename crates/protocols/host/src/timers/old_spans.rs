//! Timing the delays and leases that are stored as format 0.2 has them: a length, and what some
//! leader's wall clock showed at their start. Nothing here is logged.
//!
//! - One that this leader started ends by its boot clock, whatever its wall clock does.
//! - One that it inherited ends once this leader has led for its whole length, or sooner if its wall
//!   clock says so. That clock must be [`timing::WALL_CLOCK_TOLERANCE`] past the end, both as it reads now
//!   and as counted on from the takeover. So only a leader that takes over with a clock that is further
//!   ahead than that can end one early.
//! - One that seems to have started after the takeover is started again, so that it ends even if no
//!   leader lasts for its whole length.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_base::{MachineTime, Time};
use tessel_state::Armed;
use tessel_wire::{VarId, WallTime};

use crate::timing;

/// See the [module](self).
#[derive(Clone, Debug)]
pub struct OldSpans {
    /// The machine's clocks when this leader started the host's.
    pub took_over: MachineTime,
    /// When each span that this leader started ends, by the boot clock.
    own: FxHashMap<VarId, Time>,
}

impl OldSpans {
    pub fn new(took_over: MachineTime) -> Self {
        Self { took_over, own: FxHashMap::default() }
    }

    /// Notes that this leader has just written a timer's cell.
    pub fn on_changed(&mut self, timer: VarId, armed: Option<Armed>, now: MachineTime) {
        match armed.and_then(|it| it.old_length) {
            Some(length) => self.own.insert(timer, now.boot + length),
            None => self.own.remove(&timer),
        };
    }

    /// How much is left of a span of this length, which ends when its starter's wall clock shows `end`.
    pub fn left(
        &self,
        timer: VarId,
        length: Duration,
        end: WallTime,
        now: MachineTime,
    ) -> Duration {
        if let Some(&end) = self.own.get(&timer) {
            return end - now.boot;
        }
        let led = now.boot - self.took_over.boot;
        let wall = now.wall.min(self.took_over.wall + led);
        let by_wall = Time((end + timing::WALL_CLOCK_TOLERANCE).0) - Time(wall.0);
        by_wall.min(length.saturating_sub(led))
    }

    /// Whether such a span was started by a wall clock well ahead of this leader's.
    pub fn is_ahead(&self, timer: VarId, length: Duration, end: WallTime) -> bool {
        self.took_over.wall + timing::WALL_CLOCK_TOLERANCE + length < end
            && !self.own.contains_key(&timer)
    }
}
