//! The index of a host's armed timers, by deadline and by target.
//!
//! It is derived from the timers' cells as mutations change them, and is never logged. So it follows
//! rollbacks, snapshots and restores with no code of its own.

use std::ops::Bound::{Excluded, Unbounded};

use imbl::{OrdMap, OrdSet};
use tessel_shapes::TimerClock;
use tessel_wire::jobs::{Cursor, HAS_PRIORITY, TRIES_BYTES, dead_letters_of};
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

    /// Whether the timer is to deliver its item.
    pub fn is_due(self, deadline: Deadline) -> bool {
        deadline.at_us <= self.of(deadline.clock) && !deadline.needs_clock()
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
    /// Whether the timer is to be moved to one of the host's clocks.
    pub fn needs_clock(self) -> bool {
        self.clock == TimerClock::Unassigned
    }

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
    /// See [`Schedule::listed_us`].
    listed_us: u64,
    holds: Holds,
}

/// What a timer's cell says of its item, if that is a work queue's job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Holds {
    Untried,
    /// A dead letter has no count of tries, so for one of those this says no more than `Untried`.
    Tried,
    Leased,
}

/// Every armed timer of a host, whether in memory or dormant. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ArmedTimers {
    by_timer: OrdMap<VarId, Armed>,
    by_deadline: OrdSet<Deadline>,
    by_target: OrdSet<(VarId, Deadline)>,
    /// The same timers, in the order in which a work queue lists them.
    listed: OrdSet<(VarId, Cursor)>,
    /// Each target's first deadline on each clock, with that target.
    firsts: OrdMap<Deadline, VarId>,
    /// How many timers each target has, by what each [`Holds`].
    counts: OrdMap<VarId, [u64; 3]>,
}

impl ArmedTimers {
    /// The entry for `timer`, if that is an armed timer.
    pub fn get(&self, timer: VarId) -> Option<Armed> {
        self.by_timer.get(&timer).copied()
    }

    /// Whether any timer that goes by `clock` is still to come due when that shows `now_us`.
    pub fn awaits(&self, clock: TimerClock, now_us: u64) -> bool {
        let later = Deadline { at_us: now_us.saturating_add(1), ..Deadline::earliest(clock) };
        !self.by_deadline.is_empty()
            && self.by_deadline.get_next(&later).is_some_and(|next| next.clock == clock)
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

    /// How many delayed jobs, and how many leased ones, timers hold for the work queue with this `bag`.
    pub fn count_jobs(&self, bag: VarId) -> [u64; 2] {
        let of = |target| self.counts.get(&target).copied().unwrap_or_default();
        let ([untried, tried, leased], letters) = (of(bag), of(dead_letters_of(bag)));
        let last_tries = letters[Holds::Leased as usize];
        [untried + letters.iter().sum::<u64>() - last_tries, tried + leased + last_tries]
    }

    /// The cursors of the timers of `target`, soonest first, from `first` on.
    pub fn listed_from(&self, target: VarId, first: Cursor) -> impl Iterator<Item = Cursor> {
        self.listed.range((target, first)..).take_while(move |it| it.0 == target).map(|it| it.1)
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
            let holds = match cell.bytes().last_chunk() {
                _ if schedule.is_lease() => Holds::Leased,
                Some(tries) if [[0; TRIES_BYTES], HAS_PRIORITY].contains(tries) => Holds::Untried,
                _ => Holds::Tried,
            };
            let (target, listed_us) = (cell.refs()[0], schedule.listed_us());
            let armed = Armed { deadline, target, listed_us, holds };
            self.by_timer.insert(timer, armed);
            self.list(armed, true);
        }
    }

    /// Adds a timer to the other indexes, or removes it from them.
    fn list(&mut self, Armed { deadline, target, listed_us, holds, .. }: Armed, is_added: bool) {
        let first = |this: &Self| {
            let &(of, first) =
                this.by_target.get_next(&(target, Deadline::earliest(deadline.clock)))?;
            (of == target && first.clock == deadline.clock).then_some(first)
        };
        let before = first(self);
        let counts = self.counts.entry(target).or_default();
        let listed = (target, Cursor::Timer(0, listed_us, deadline.armed, deadline.timer));
        if is_added {
            self.listed.insert(listed);
            counts[holds as usize] += 1;
            self.by_target.insert((target, deadline));
            self.by_deadline.insert(deadline);
        } else {
            counts[holds as usize] -= 1;
            if *counts == [0; 3] {
                self.counts.remove(&target);
            }
            self.listed.remove(&listed);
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
