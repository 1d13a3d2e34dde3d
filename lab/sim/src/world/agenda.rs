//! The event queue in true time, and each process's own clock.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use tessel_base::{Allowance, Time};

use crate::dice::Dice;

/// Future events, by time. Events at the same time happen in the order in which they were added.
pub struct Agenda<E> {
    now: Time,
    added: u64,
    events: BTreeMap<(Time, u64), Box<E>>,
}

impl<E> Agenda<E> {
    pub fn new() -> Self {
        Self { now: Time(0), added: 0, events: BTreeMap::new() }
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn at(&mut self, time: Time, event: E) {
        self.added += 1;
        self.events.insert((time.max(self.now), self.added), Box::new(event));
    }

    pub fn after(&mut self, wait: Duration, event: E) {
        self.at(self.now + wait, event);
    }

    pub fn retain(&mut self, keep: impl Fn(&E) -> bool) {
        self.events.retain(|_, event| keep(event));
    }

    /// Takes out the events that `picks` chooses, in their order.
    pub fn extract(&mut self, picks: impl Fn(&E) -> bool) -> Vec<E> {
        self.events.extract_if(.., |_, event| picks(event)).map(|(_, event)| *event).collect()
    }

    /// Moves on to the next event, or to `limit` if that comes first.
    pub fn advance(&mut self, limit: Time) -> Option<E> {
        let due = self.events.first_entry().filter(|first| first.key().0 <= limit);
        self.now = due.as_ref().map_or(limit.max(self.now), |first| first.key().0);
        due.map(|first| *first.remove())
    }
}

/// One process's monotonic clock. It starts anywhere, and runs a little fast or slow.
pub struct LocalClock {
    reading: Time,
    read_at: Time,
    /// Ticks for each thousand true ones.
    pace: u64,
}

impl LocalClock {
    const ORDINARY_PACE: RangeInclusive<u64> = 990..=1010;

    pub fn start(now: Time, dice: &mut Dice) -> Self {
        let reading = Time(dice.pick(&[0, 0, 1_000, 86_400_000_000]));
        Self { reading, read_at: now, pace: dice.within(Self::ORDINARY_PACE) }
    }

    pub fn read(&self, now: Time) -> Time {
        Time(self.reading.0 + (now.0 - self.read_at.0) * self.pace / 1000)
    }

    /// The true time at which it will show `reading`.
    pub fn reaches(&self, reading: Time) -> Time {
        if reading == Time::NEVER {
            return Time::NEVER;
        }
        let ticks = reading.0.saturating_sub(self.reading.0);
        Time(self.read_at.0 + (ticks * 1000).div_ceil(self.pace))
    }

    pub fn keeps_time(&self) -> bool {
        Self::ORDINARY_PACE.contains(&self.pace)
    }

    /// Jumps ahead, and then runs at `pace`.
    pub fn skew(&mut self, now: Time, leap: Duration, pace: u64) {
        *self = Self { reading: self.read(now) + leap, read_at: now, pace };
    }
}

/// When a process next runs. It sleeps until its timer or until input comes, and not while paused.
pub struct Schedule {
    next: Time,
    pub paused: bool,
    /// How many times in a row it has asked to run again at once, with nothing new to work on.
    spins: u32,
    /// Its progress when it last asked so.
    progress: u64,
    /// The steps that it has taken meanwhile under a lowered allowance, in which a small load takes many turns.
    /// As many as one shipped allowance are progress too.
    pub steps: u64,
    counted_steps: u64,
}

impl Schedule {
    const MOST_SPINS: u32 = 100;

    pub fn new() -> Self {
        Self { next: Time::NEVER, paused: false, spins: 0, progress: 0, steps: 0, counted_steps: 0 }
    }

    /// Whether a run at `time` needs an event: it does not if an earlier one is coming.
    pub fn book(&mut self, time: Time) -> bool {
        let sooner = time < self.next;
        self.next = self.next.min(time);
        sooner
    }

    /// Whether the event at `now` is the one booked, and the process can run.
    pub fn claim(&mut self, now: Time) -> bool {
        let booked = self.next <= now;
        if booked {
            self.next = Time::NEVER;
        }
        booked && !self.paused
    }

    /// `progress` counts the work that a process may rightly do in many turns, with no input.
    pub fn watch_for_spin(
        &mut self,
        had_input: bool,
        timer: Time,
        now: Time,
        progress: impl FnOnce() -> u64,
    ) {
        if had_input || timer > now {
            (self.spins, self.steps, self.counted_steps) = (0, 0, 0);
            return;
        }
        // The progress may date from an earlier turn, so this turn counts either way.
        let progress = progress();
        let steps = self.steps.min(Allowance::STEPS as u64);
        let has_stepped = std::mem::replace(&mut self.counted_steps, steps) < steps;
        let has_advanced = std::mem::replace(&mut self.progress, progress) < progress;
        self.spins = if has_advanced || has_stepped { 1 } else { self.spins + 1 };
        assert!(self.spins < Self::MOST_SPINS, "an idle process's timer does not move forward");
    }
}

#[test]
#[should_panic(expected = "does not move forward")]
fn a_process_that_spins_once_its_work_is_done_is_noticed() {
    let mut schedule = Schedule::new();
    for turn in 1..1000 + u64::from(Schedule::MOST_SPINS) {
        schedule.watch_for_spin(false, Time(0), Time(1), || turn.min(1000));
    }
}
