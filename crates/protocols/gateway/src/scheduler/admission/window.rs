//! A congestion window: how much may be in flight, judged by the queueing delay in round trips.
//!
//! The control law is that of TCP Vegas and Swift. The window grows while it is the limit and the
//! delay is under a target, and shrinks while the delay is over the target. The delay excludes
//! waits for a disk or a lock, because sending less would not shorten those.

use std::time::Duration;

use tessel_base::Time;

use crate::timing;

/// The largest fraction of a window that one interval can take away.
const MAX_CUT: f64 = 0.4;
/// The most by which many sessions multiply the target.
const MAX_TARGET_SCALE: f64 = 3.0;
/// If the delay stays over the target for this many intervals while the window is at its smallest,
/// this gateway is not the cause. The window then raises its base delay.
const INTERVALS_TO_REBASE: u32 = 5;
/// The fraction of the base delay that remains after an interval in which the window was well above
/// its minimum.
const BASE_DECAY: f64 = 0.98;

/// What a window aims for.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    pub target: Duration,
    pub least: f64,
    pub initial: f64,
}

#[derive(Clone, Debug)]
pub struct Window {
    policy: Policy,
    limit: f64,
    /// How many sessions share the window.
    sessions: usize,
    in_flight: usize,
    /// The delay that remains however little is sent. The target is on top of it.
    base: Duration,
    /// The last interval's mean delay above the base, as a multiple of the target.
    load: f64,
    /// How many intervals in a row have been over the target at the smallest window.
    intervals_at_least: u32,
    /// How much work has finished recently. It converges on the amount that finishes in
    /// `MAX_BACKLOG`.
    finished: f64,
    interval: Interval,
}

/// What has happened since the window was last adjusted.
#[derive(Clone, Copy, Debug, Default)]
struct Interval {
    began: Time,
    delays: Duration,
    samples: u32,
    peak_in_flight: usize,
    was_full: bool,
}

impl Window {
    pub fn new(policy: Policy) -> Self {
        let (in_flight, base, load, intervals_at_least, finished, interval) = Default::default();
        let limit = policy.initial;
        Self {
            policy,
            limit,
            sessions: 0,
            in_flight,
            base,
            load,
            intervals_at_least,
            finished,
            interval,
        }
    }

    pub fn set_least(&mut self, least: f64) {
        self.policy.least = least;
        self.policy.initial = self.policy.initial.max(least);
        self.limit = self.limit.max(least);
    }

    pub fn set_sessions(&mut self, sessions: usize) {
        self.sessions = sessions;
    }

    /// The target is higher while each session has less than one request of the window, as in
    /// Swift's flow scaling. A gateway whose delay is a little longer than the others' then gets a
    /// smaller share. With one target for all, it would be cut to its least window and starve its
    /// workers.
    fn target(&self) -> Duration {
        let scale = (self.sessions as f64 / self.limit).sqrt();
        self.policy.target.mul_f64(scale.clamp(1.0, MAX_TARGET_SCALE))
    }

    pub fn limit(&self) -> usize {
        self.limit as usize
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    /// Whether more may be sent, given the `background` work that is in flight as well.
    pub fn has_room(&self, background: usize) -> bool {
        self.in_flight + background < self.limit()
    }

    pub fn add(&mut self, amount: usize) {
        self.in_flight += amount;
        self.interval.peak_in_flight = self.interval.peak_in_flight.max(self.in_flight);
    }

    /// Stops counting work that has finished, or that now waits without causing any load.
    pub fn remove(&mut self, amount: usize, now: Time) {
        self.adjust(now);
        self.in_flight -= amount;
        self.finished += amount as f64;
        if self.interval.was_full {
            // With no queue anywhere this doubles the window each round trip, as in slow start.
            let headroom = 1.0 - self.load.max(self.mean_load()).min(1.0);
            self.limit =
                (self.limit + amount as f64 * headroom * headroom).min(self.backlog_bound());
        }
    }

    /// Notes that a request is waiting for room.
    pub fn note_full(&mut self) {
        self.interval.was_full = true;
    }

    /// Records the queueing delay of one round trip. It counts as at most twice the target, so the
    /// mean is over the target only if most round trips are.
    pub fn observe(&mut self, delay: Duration, now: Time) {
        self.adjust(now);
        self.interval.delays += delay.min(self.base + 2 * self.target());
        self.interval.samples += 1;
    }

    fn adjust(&mut self, now: Time) {
        let Interval { began, peak_in_flight, was_full, .. } = self.interval;
        if now - began < timing::CONTROL_INTERVAL {
            return;
        }
        self.load = self.mean_load();
        if self.load > 1.0 {
            let used = self.limit.min(peak_in_flight as f64);
            self.limit = (used * (1.0 - MAX_CUT * (self.load - 1.0))).max(self.policy.least);
        } else if was_full {
            // Every gateway adds the same step, which makes their shares converge.
            self.limit += 1.0;
        }
        self.finished /= 1.0 + (now - began).div_duration_f64(timing::MAX_BACKLOG);
        self.limit = self.limit.min(self.backlog_bound());
        self.rebase(was_full);
        self.interval =
            Interval { began: now, peak_in_flight: self.in_flight, ..Interval::default() };
    }

    fn rebase(&mut self, was_full: bool) {
        let is_squeezed = was_full && self.load > 1.0 && self.limit <= self.policy.least;
        self.intervals_at_least = if is_squeezed { self.intervals_at_least + 1 } else { 0 };
        let Some(mean) = self.mean_delay() else { return };
        self.base = if self.intervals_at_least >= INTERVALS_TO_REBASE {
            // Raise the base only until the delay is just on target. With a higher base this
            // gateway would send more, and the other gateways would then raise their bases too.
            mean.saturating_sub(self.target())
        } else if self.limit > 2.0 * self.policy.least {
            self.base.mul_f64(BASE_DECAY).min(mean)
        } else {
            self.base.min(mean)
        };
    }

    /// The largest that the window may be: about as much work as finishes in `MAX_BACKLOG`. By
    /// Little's law, that bounds the wait even where round trips show no queueing, as at a
    /// saturated disk.
    fn backlog_bound(&self) -> f64 {
        self.policy.initial + self.finished
    }

    fn mean_delay(&self) -> Option<Duration> {
        self.interval.delays.checked_div(self.interval.samples)
    }

    fn mean_load(&self) -> f64 {
        let excess = self.mean_delay().unwrap_or_default().saturating_sub(self.base);
        excess.div_duration_f64(self.target())
    }
}

#[test]
fn a_window_that_many_sessions_share_is_not_starved_by_a_delay_just_over_the_target() {
    let limit_with = |sessions| {
        let target = timing::TARGET_DELAY;
        let mut window = Window::new(Policy { target, least: 4.0, initial: 300.0 });
        window.set_sessions(sessions);
        window.add(300);
        for step in 0..50 {
            window.observe(target * 3 / 2, Time(0) + timing::CONTROL_INTERVAL * step);
        }
        window.limit()
    };
    assert_eq!(limit_with(4), 4);
    assert!((100..150).contains(&limit_with(300)), "{}", limit_with(300));
}
