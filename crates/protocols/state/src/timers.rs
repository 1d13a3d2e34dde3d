//! The index of a host's armed timers, by deadline and by target.
//!
//! It is derived from the timers' cells as mutations change them, and is never logged. So it follows
//! rollbacks, snapshots and restores with no code of its own.

use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use tessel_shapes::TimerClock;
use tessel_wire::jobs::TRIES_BYTES;
use tessel_wire::{HostId, Schedule, Timestamp, Value, VarId, WallTime};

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
    /// The version at which it was armed. Timers that are due together fire in that order.
    pub armed: Timestamp,
    /// The timer.
    pub timer: VarId,
}

impl Deadline {
    /// A bound that comes before every deadline on `clock`.
    pub fn earliest(clock: TimerClock) -> Self {
        Self { clock, at_us: 0, armed: Timestamp::NEVER, timer: VarId::root(HostId(0)) }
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
    /// If its item is a work queue's job, whether that has been claimed.
    is_tried: bool,
}

/// Every armed timer of a host, whether in memory or dormant. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ArmedTimers {
    by_timer: OrdMap<VarId, Armed>,
    by_deadline: OrdSet<Deadline>,
    by_target: OrdSet<(VarId, Deadline)>,
    /// Each target's first deadline on each clock, with that target.
    firsts: OrdMap<Deadline, VarId>,
    /// How many timers each target has, by [`Armed::is_tried`].
    counts: OrdMap<VarId, [u64; 2]>,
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

    /// How many timers `target` has. If it is a work queue's bag, the first number is of the jobs that have
    /// never been claimed, and the second of those that have.
    pub fn count_of_target(&self, target: VarId) -> [u64; 2] {
        self.counts.get(&target).copied().unwrap_or_default()
    }

    /// The first deadline of each target on one clock, from `from` on, with that target.
    pub fn firsts(&self, from: Deadline) -> impl Iterator<Item = (Deadline, VarId)> {
        let rest = self.firsts.range(from..).map(|(&deadline, &target)| (deadline, target));
        rest.take_while(move |it| it.0.clock == from.clock)
    }

    /// Notes what a timer's cell holds as of `version`.
    pub(super) fn update(&mut self, timer: VarId, cell: &Value, version: Timestamp) {
        if let Some(old) = self.by_timer.remove(&timer) {
            self.list(old, false);
        }
        if let Some(schedule) = Schedule::of(cell) {
            let (clock, at_us) = TimerClock::of(schedule);
            let deadline = Deadline { clock, at_us, armed: version, timer };
            let old_length = match schedule {
                Schedule::ByWallClock { length, .. } => Some(length),
                _ => None,
            };
            let is_tried = !cell.bytes().ends_with(&[0; TRIES_BYTES]);
            let armed = Armed { deadline, target: cell.refs()[0], old_length, is_tried };
            self.by_timer.insert(timer, armed);
            self.list(armed, true);
        }
    }

    /// Adds a timer to the other indexes, or removes it from them.
    fn list(&mut self, Armed { deadline, target, is_tried, .. }: Armed, is_added: bool) {
        let first = |this: &Self| {
            let &(of, first) =
                this.by_target.get_next(&(target, Deadline::earliest(deadline.clock)))?;
            (of == target && first.clock == deadline.clock).then_some(first)
        };
        let before = first(self);
        let counts = self.counts.entry(target).or_default();
        if is_added {
            counts[usize::from(is_tried)] += 1;
            self.by_target.insert((target, deadline));
            self.by_deadline.insert(deadline);
        } else {
            counts[usize::from(is_tried)] -= 1;
            if *counts == [0; 2] {
                self.counts.remove(&target);
            }
            self.by_target.remove(&(target, deadline));
            self.by_deadline.remove(&deadline);
        }
        let after = first(self);
        if before != after {
            before.inspect(|it| _ = self.firsts.remove(it));
            self.firsts.extend(after.map(|it| (it, target)));
        }
    }
}
