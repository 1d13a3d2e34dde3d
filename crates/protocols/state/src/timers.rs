//! The index of a host's armed timers, by deadline and by target.
//!
//! It is derived from the timers' cells as mutations change them, and is never logged. So it follows
//! rollbacks, snapshots and restores with no code of its own.

use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use tessel_wire::{HostId, Schedule, Span, Value, VarId, WallTime};

/// The clock that a timer goes by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TimerClock {
    /// The leader's wall clock, for a timer that was set for a date and time.
    Wall,
    /// The host's clock for delays.
    Delays,
    /// The host's clock for leases.
    Leases,
    /// None as yet, since the timer was restored or was stored by format 0.2. A leader moves such a
    /// timer to one of the host's clocks. Until format 0.3 is in use, each leader times it for itself.
    Unassigned,
}

impl TimerClock {
    /// Each is at the index that is its number.
    pub const ALL: [Self; 4] = [Self::Wall, Self::Delays, Self::Leases, Self::Unassigned];
}

/// What the clocks for timers show at one moment, in microseconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Readings {
    /// The leader's wall clock.
    pub wall: WallTime,
    /// See [`TimerClock::Delays`].
    pub delays_us: u64,
    /// See [`TimerClock::Leases`].
    pub leases_us: u64,
    /// Whether the cluster's format lets the host log its clocks.
    pub are_logged: bool,
}

impl Readings {
    /// What one clock shows.
    pub fn of(self, clock: TimerClock) -> u64 {
        match clock {
            TimerClock::Wall | TimerClock::Unassigned => self.wall.0,
            TimerClock::Delays => self.delays_us,
            TimerClock::Leases => self.leases_us,
        }
    }

    /// Whether the timer is to be moved to one of the host's clocks.
    pub fn needs_clock(self, deadline: Deadline) -> bool {
        self.are_logged && deadline.clock == TimerClock::Unassigned
    }

    /// Whether the timer is to deliver its item.
    pub fn is_due(self, deadline: Deadline) -> bool {
        deadline.at_us <= self.of(deadline.clock) && !self.needs_clock(deadline)
    }
}

/// When a timer is due. The timers of one clock are ordered as they come due.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Deadline {
    /// The clock that the timer goes by.
    pub clock: TimerClock,
    /// What that clock shows when the timer is due.
    pub at_us: u64,
    /// The timer.
    pub timer: VarId,
}

impl Deadline {
    /// A bound that comes before every deadline on `clock`.
    pub fn earliest(clock: TimerClock) -> Self {
        Self { clock, at_us: 0, timer: VarId::root(HostId(0)) }
    }

    fn of(timer: VarId, schedule: Schedule) -> Self {
        let (clock, at_us) = match schedule {
            Schedule::At(time) => (TimerClock::Wall, time.0),
            Schedule::Running { span: Span::Delay, ends_us, .. } => (TimerClock::Delays, ends_us),
            Schedule::Running { span: Span::Lease, ends_us, .. } => (TimerClock::Leases, ends_us),
            other => (TimerClock::Unassigned, other.expected(WallTime(0)).0),
        };
        Self { clock, at_us, timer }
    }
}

/// The index's entry for an armed timer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Armed {
    /// When the timer is due.
    pub deadline: Deadline,
    /// The bag or queue that gets the timer's item.
    pub target: VarId,
    /// The whole length of a delay or lease that is stored as format 0.2 has it.
    pub old_length: Option<Duration>,
}

/// Every armed timer of a host, whether in memory or dormant. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ArmedTimers {
    by_timer: OrdMap<VarId, Armed>,
    by_deadline: OrdSet<Deadline>,
    by_target: OrdSet<(VarId, Deadline)>,
}

impl ArmedTimers {
    /// The entry for `timer`, if that is an armed timer.
    pub fn get(&self, timer: VarId) -> Option<Armed> {
        self.by_timer.get(&timer).copied()
    }

    /// Whether any timer that goes by `clock` is still to come due when that shows `now_us`.
    pub fn awaits(&self, clock: TimerClock, now_us: u64) -> bool {
        let later = Deadline { at_us: now_us.saturating_add(1), ..Deadline::earliest(clock) };
        self.by_deadline.get_next(&later).is_some_and(|next| next.clock == clock)
    }

    /// The first deadline in the order, on whichever clock.
    pub fn first(&self) -> Option<Deadline> {
        self.by_deadline.get_min().copied()
    }

    /// The next deadline on the same clock.
    pub fn after(&self, deadline: Deadline) -> Option<Deadline> {
        let next = self.by_deadline.range((Excluded(deadline), Unbounded)).next();
        next.filter(|next| next.clock == deadline.clock).copied()
    }

    /// The deadlines of the timers of `target` in order, from `first` on if that is given.
    pub fn of_target(
        &self,
        target: VarId,
        first: Option<Deadline>,
    ) -> impl Iterator<Item = Deadline> {
        let first = first.unwrap_or(Deadline::earliest(TimerClock::Wall));
        let rest = self.by_target.range((target, first)..);
        rest.take_while(move |it| it.0 == target).map(|it| it.1)
    }

    /// As [`Self::of_target`], but only those that are due.
    pub fn due_at(
        &self,
        target: VarId,
        first: Option<Deadline>,
        now: Readings,
    ) -> impl Iterator<Item = Deadline> {
        TimerClock::ALL.into_iter().flat_map(move |clock| {
            let rest = self.of_target(target, first.max(Some(Deadline::earliest(clock))));
            rest.take_while(move |&it| it.clock == clock && now.is_due(it))
        })
    }

    /// Notes what a timer's cell holds now.
    pub(super) fn update(&mut self, timer: VarId, cell: &Value) {
        if let Some(Armed { deadline, target, .. }) = self.by_timer.remove(&timer) {
            self.by_target.remove(&(target, deadline));
            self.by_deadline.remove(&deadline);
        }
        if let Some(schedule) = Schedule::of(cell) {
            let (deadline, target) = (Deadline::of(timer, schedule), cell.refs()[0]);
            let old_length = match schedule {
                Schedule::ByWallClock { length, .. } => Some(length),
                _ => None,
            };
            self.by_timer.insert(timer, Armed { deadline, target, old_length });
            self.by_target.insert((target, deadline));
            self.by_deadline.insert(deadline);
        }
    }
}
