//! Time as the driver tells it, and the logical clock that follows it.

use std::ops::{Add, Sub};
use std::time::Duration;

use tessel_wire::{Timestamp, WallTime, micros};

/// Microseconds on one process's monotonic clock. No safety rule rests on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

impl Time {
    /// The time of a timer that is not set.
    pub const NEVER: Self = Self(u64::MAX);

    /// Rounded down to a multiple of `step`.
    #[must_use]
    pub fn floor(self, step: Duration) -> Self {
        Self(self.0 - self.0 % micros(step))
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(micros(span)))
    }
}

impl Sub<Duration> for Time {
    type Output = Self;

    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(micros(span)))
    }
}

impl Sub for Time {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// A reading of the machine's wall clock, and when it was taken.
#[derive(Clone, Copy, Debug, Default)]
pub struct WallClock {
    /// What the wall clock showed.
    pub reading: WallTime,
    /// What the monotonic clock showed then.
    pub at: Time,
}

impl WallClock {
    /// What the wall clock shows `now`, unless it has jumped since the reading.
    pub fn read(self, now: Time) -> WallTime {
        self.reading + (now - self.at)
    }
}

/// One reading of the machine's clocks, by which timers are kept. It is taken after a turn's input.
#[derive(Clone, Copy, Debug, Default)]
pub struct MachineTime {
    /// The wall clock, which may be wrong and may be set.
    pub wall: WallTime,
    /// The boot clock (`CLOCK_BOOTTIME`), which cannot be set, and runs on while the machine is
    /// suspended. Only its differences within one process are used.
    pub boot: Time,
    /// The monotonic clock.
    pub at: Time,
}

/// A logical clock that keeps running between the timestamps it is shown.
///
/// Every message carries one, so the clocks of processes that talk stay within a message's delay
/// of each other, whatever their wall clocks say.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    timestamp: Timestamp,
    at: Time,
}

impl Clock {
    /// The clock's reading. It is never less than a timestamp that the clock has observed.
    pub fn read(&self, now: Time) -> Timestamp {
        Timestamp(self.timestamp.0 + now.0.saturating_sub(self.at.0))
    }

    /// Advances the clock to `timestamp`, if the clock is behind it.
    pub fn observe(&mut self, timestamp: Timestamp, now: Time) {
        *self = Self { timestamp: self.read(now).max(timestamp.min(Timestamp::LIMIT)), at: now };
    }

    /// Returns a timestamp later than any that the clock has returned or observed.
    pub fn draw(&mut self, now: Time) -> Timestamp {
        *self = Self { timestamp: self.read(now).next(), at: now };
        self.timestamp
    }
}
