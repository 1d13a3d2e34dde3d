//! Measuring how slow this node's machine is, for its replicas to compare with their peers' machines.
//!
//! Only delay that the machine imposes counts. If a node is slow because it is busy, moving its
//! leaderships would only move the load. So the driver leaves the node's own CPU time out of every
//! stall, and times a flush on the thread that makes it.
//!
//! The stalls are also left out of the round trips that admission goes by. Sending less would not
//! shorten them, and would only leave this node's workers with a backlog.

use std::time::Duration;

use tessel_base::Time;
use tessel_wire::replica::Delays;

use crate::timing;

/// A round trip waits this many times as long for stalls as the event loop does at one wakeup. It waits
/// in the kernel too, in both directions, and the loop does not notice short stalls.
const STALLS_IN_A_ROUND_TRIP: u32 = 16;

/// See the [module](self).
#[derive(Default)]
pub struct DelayMeter {
    window_began: Time,
    /// The wait for a stall to end, summed over every moment of this window, in square seconds.
    waiting: f64,
    /// A moving average of the windows' mean waits.
    mean_wait: Duration,
    flushes: u32,
    flushing: Duration,
    /// The mean flush in the last window that had any, and when that window ended.
    last_flush: (Duration, Time),
}

impl DelayMeter {
    /// Adds a stall of `length`, which followed a sleep of `slept`. Work that arrived during the
    /// stall waited for half of it on average. Nothing was measured during the sleep, so the wait
    /// of the work that ended the sleep is used for all of it.
    pub fn note_stall(&mut self, slept: Duration, length: Duration) {
        self.waiting += length.as_secs_f64() * (slept + length / 2).as_secs_f64();
    }

    pub fn note_flush(&mut self, took: Duration) {
        self.flushes += 1;
        self.flushing += took;
    }

    /// The part of a round trip's queueing `delay` that this machine's stalls do not explain. Load can
    /// cause stalls too, so they excuse only so much.
    pub fn without_stalls(&self, delay: Duration) -> Duration {
        delay.saturating_sub(timing::MAX_EXCUSED_DELAY.min(STALLS_IN_A_ROUND_TRIP * self.mean_wait))
    }

    /// Returns the window's delays, if it is over.
    pub fn poll(&mut self, now: Time) -> Option<Delays> {
        let window = Some(now - self.window_began).filter(|&it| it >= timing::SLOWNESS_WINDOW)?;
        let stall = self.waiting / window.as_secs_f64();
        let last_flush = match self.flushing.checked_div(self.flushes) {
            Some(mean) => (mean, now),
            None if now - self.last_flush.1 < timing::PROBATION => self.last_flush,
            None => Default::default(),
        };
        let mean_wait = (self.mean_wait + Duration::from_secs_f64(stall)) / 2;
        *self = Self { window_began: now, mean_wait, last_flush, ..Self::default() };
        let micros = |seconds: f64| (seconds * 1e6).round() as u32;
        Some(Delays { stall_us: micros(stall), flush_us: micros(last_flush.0.as_secs_f64()) })
    }
}

#[test]
fn long_stalls_count_for_more_than_many_short_ones_and_an_idle_disk_is_forgotten() {
    let (mut meter, ms) = (DelayMeter::default(), Duration::from_millis);
    (0..5).for_each(|_| meter.note_stall(ms(0), ms(50)));
    [ms(1), ms(3)].into_iter().for_each(|took| meter.note_flush(took));
    assert_eq!(meter.poll(Time(0) + ms(499)), None);
    assert_eq!(meter.poll(Time(0) + ms(500)), Some(Delays { stall_us: 12_500, flush_us: 2000 }));
    (0..250).for_each(|_| meter.note_stall(ms(0), ms(1)));
    assert_eq!(meter.poll(Time(0) + ms(1000)), Some(Delays { stall_us: 250, flush_us: 2000 }));
    (0..10).for_each(|_| meter.note_stall(ms(45), ms(10)));
    assert_eq!(meter.poll(Time(0) + ms(1500)).map(|it| it.stall_us), Some(10_000));
    assert_eq!(meter.poll(Time(0) + ms(11_000)), Some(Delays::default()));
}
