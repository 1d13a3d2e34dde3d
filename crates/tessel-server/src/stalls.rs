//! Detects that the event loop did not run when it should have. The core moves leaders off a
//! machine where that keeps happening, and the log explains the election that may follow a long
//! stall.

use std::time::{Duration, Instant};

use tessel_base::timing::LONG_STALL;

use crate::system;

/// Reading the thread's CPU time is a system call, so most turns skip it.
const LOOK_EVERY: Duration = Duration::from_millis(4);
/// The reactor rounds a sleep up to this.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// Only a timer shows a stall, and a quiet node has few. So after a stall this long, the loop sleeps
/// for at most [`WATCH_EVERY`] at a time, until [`WATCH_FOR`] has passed without another.
const SUSPICIOUS_STALL: Duration = Duration::from_millis(4);
const WATCH_EVERY: Duration = Duration::from_millis(15);
const WATCH_FOR: Duration = Duration::from_secs(1);
/// A loop that inputs keep waking never reaches a distant timer, so it would miss every stall that ends before one.
/// It would then seem quicker than a leader beside it, whose timers are near. So it is watched this closely.
const WATCH_WOKEN_EVERY: Duration = Duration::from_millis(3);

pub struct Stalls {
    looked: Instant,
    cpu: Duration,
    /// For how long since then the loop has waited for its node's other threads while they worked.
    elsewhere: Duration,
    last_turn: Instant,
    watch_until: Instant,
    /// Whether the last turn began before its timer.
    was_woken: bool,
}

/// A time for which the loop did not turn. If it used little CPU, the node was paused, or was
/// waiting for a core or for memory.
#[derive(Debug)]
pub struct Stall {
    pub length: Duration,
    pub cpu: Duration,
    /// How long the loop meant to sleep before the stall.
    pub slept: Duration,
}

impl Stall {
    pub fn is_long(&self) -> bool {
        self.length > LONG_STALL
    }

    /// How much of the stall was certainly not the node's own work.
    pub fn imposed(&self) -> Duration {
        self.length.saturating_sub(self.cpu + TIMER_RESOLUTION)
    }
}

impl Stalls {
    /// Starts to measure the calling thread.
    pub fn new(now: Instant) -> Self {
        let (cpu, elsewhere) = (system::thread_cpu(), Duration::ZERO);
        Self { looked: now, cpu, elsewhere, last_turn: now, watch_until: now, was_woken: false }
    }

    /// Counts a wait for the node's other threads as the loop's own work.
    pub fn note_work_elsewhere(&mut self, cpu: Duration) {
        self.elsewhere += cpu;
    }

    /// When to wake, if only to see whether the machine lets the loop run.
    pub fn next_timer(&self) -> Option<Instant> {
        let sleep = if self.was_woken { WATCH_WOKEN_EVERY } else { WATCH_EVERY };
        (self.last_turn < self.watch_until).then_some(self.last_turn + sleep)
    }

    /// Call it at each turn, with the time until which the loop meant to sleep before it.
    pub fn check(&mut self, now: Instant, slept_until: Option<Instant>) -> Option<Stall> {
        let last_turn = std::mem::replace(&mut self.last_turn, now);
        self.was_woken = slept_until.is_none_or(|timer| now < timer);
        if now - self.looked < LOOK_EVERY {
            return None;
        }
        let cpu_before = std::mem::replace(&mut self.cpu, system::thread_cpu());
        let cpu = self.cpu - cpu_before + std::mem::take(&mut self.elsewhere);
        let due = slept_until.unwrap_or(now).max(last_turn);
        let stall = Stall { length: (now - due).max(cpu), cpu, slept: due - last_turn };
        self.looked = now;
        if stall.imposed() >= SUSPICIOUS_STALL {
            self.watch_until = now + WATCH_FOR;
        }
        Some(stall)
    }
}

#[test]
fn a_late_turn_is_a_stall_and_a_long_sleep_is_not() {
    let start = Instant::now();
    let mut stalls = Stalls::new(start);
    let at = |count| start + count * LONG_STALL;
    assert!(stalls.check(at(4), Some(at(4))).unwrap().imposed().is_zero());
    assert!(!stalls.check(at(8), None).unwrap().is_long());
    assert_eq!(stalls.next_timer(), None);
    let stall = stalls.check(at(12), Some(at(9))).unwrap();
    assert_eq!(stall.length, 3 * LONG_STALL);
    assert!(stall.is_long() && stall.imposed() > 2 * LONG_STALL);
    assert_eq!(stalls.next_timer(), Some(at(12) + WATCH_EVERY));
    stalls.check(at(12) + LOOK_EVERY, stalls.next_timer());
    assert_eq!(stalls.next_timer(), Some(at(12) + LOOK_EVERY + WATCH_WOKEN_EVERY));
    stalls.check(at(12) + WATCH_FOR, None);
    assert_eq!(stalls.next_timer(), None);
}

#[test]
fn a_turn_that_is_long_with_the_nodes_own_work_is_not_imposed_on_it() {
    let (start, work) = (Instant::now(), 5 * LOOK_EVERY);
    let mut stalls = Stalls::new(start);
    while system::thread_cpu() - stalls.cpu < work {}
    assert!(stalls.check(start + work, Some(start)).unwrap().imposed().is_zero());
}
