//! The clock that all the processes of a machine share, and the offset between two machines'
//! clocks.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tokio::net::unix::pipe;

/// A length of time, or a moment on a machine's monotonic clock.
pub type Micros = i64;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

pub fn now() -> Micros {
    read(ClockId::Monotonic)
}

/// The CPU time that this process has used, in the kernel and out of it.
pub fn cpu_time() -> Micros {
    read(ClockId::ProcessCPUTime)
}

fn read(clock: ClockId) -> Micros {
    let time = clock_gettime(clock);
    time.tv_sec * SECOND + time.tv_nsec / 1_000
}

/// How long it is until `moment`.
pub fn until(moment: Micros) -> Duration {
    Duration::from_micros((moment - now()).max(0) as u64)
}

pub fn in_ms(time: Micros) -> f64 {
    time as f64 / MILLISECOND as f64
}

/// A timer with microsecond resolution. Tokio's timers round up to the next millisecond. Latency
/// counts from when a call was due, so that rounding would add more than a commit takes.
pub struct Alarm {
    /// A timerfd, which becomes readable just as a pipe does.
    timer: pipe::Receiver,
    set_for: Micros,
}

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        Ok(Self { timer: pipe::Receiver::from_owned_fd_unchecked(timer)?, set_for: 0 })
    }

    /// Returns once it is `moment`. Cancel safe.
    pub async fn wait(&mut self, moment: Micros) -> io::Result<()> {
        while now() < moment {
            if self.set_for != moment {
                self.set(moment)?;
            }
            self.timer.readable().await?;
            // Each expiry is a new edge, so readiness can be cleared without reading the timer.
            _ = self.timer.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        }
        Ok(())
    }

    fn set(&mut self, moment: Micros) -> io::Result<()> {
        let it_value = Timespec { tv_sec: moment / SECOND, tv_nsec: moment % SECOND * 1_000 };
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)?;
        self.set_for = moment;
        Ok(())
    }
}

/// How far another machine's clock is ahead of this one's, estimated from the quickest recent round
/// trip.
///
/// The other clock was read at some point during the trip, so the error is at most half of it.
/// Clocks drift, so a trip counts as longer the older it is.
#[derive(Default)]
pub struct Offset {
    /// Recent round trips, each with the time at which it ended.
    trips: VecDeque<(Micros, Trip)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Trip {
    pub took: Micros,
    pub ahead: Micros,
}

impl Offset {
    const TRIPS: usize = 50;
    /// Clocks that differ by 50 parts in a million add a microsecond to a trip's error in this time.
    const DRIFT_TIME: Micros = 10 * MILLISECOND;

    /// The other clock read `theirs` between `sent` and `back` on this one.
    pub fn add(&mut self, sent: Micros, theirs: Micros, back: Micros) {
        if self.trips.len() == Self::TRIPS {
            self.trips.pop_front();
        }
        let trip = Trip { took: back - sent, ahead: theirs - sent.midpoint(back) };
        self.trips.push_back((back, trip));
    }

    pub fn best(&self) -> Trip {
        let best =
            self.trips.iter().min_by_key(|(ended, trip)| trip.took - ended / Self::DRIFT_TIME);
        best.map(|&(_, trip)| trip).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_offset_comes_from_the_quickest_recent_trip() {
        let mut offset = Offset::default();
        offset.add(0, 5_900, 1_000);
        offset.add(2_000, 7_050, 2_100);
        assert_eq!(offset.best(), Trip { took: 100, ahead: 5_000 });
        (0..Offset::TRIPS).for_each(|_| offset.add(3_000, 8_300, 3_400));
        assert_eq!(offset.best(), Trip { took: 400, ahead: 5_100 });
        offset.add(10 * SECOND, 10 * SECOND + 5_500, 10 * SECOND + 600);
        assert_eq!(
            offset.best(),
            Trip { took: 600, ahead: 5_200 },
            "the others are ten seconds old"
        );
    }

    #[tokio::test]
    async fn an_alarm_is_never_early_and_can_be_set_again() {
        let mut alarm = Alarm::new().unwrap();
        for _ in 0..20 {
            let moment = now() + 300;
            alarm.wait(moment).await.unwrap();
            assert!(now() >= moment);
        }
    }
}
