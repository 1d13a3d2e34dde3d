//! Noticing that the event loop stood still. The core moves leads off a machine where that keeps
//! happening, and the log explains the election that may follow a long stall.

use std::time::{Duration, Instant};

use crate::system;

/// A little longer, and a node loses its leads.
const LONG_STALL: Duration = Duration::from_millis(250);
/// Reading the thread's CPU time is a system call, so most turns skip it.
const LOOK_EVERY: Duration = Duration::from_millis(4);
/// The reactor rounds a sleep up to this.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

pub struct Stalls {
    looked: Instant,
    cpu: Duration,
    last_turn: Instant,
}

/// One that took little CPU was spent paused, or waiting for a core or for memory.
#[derive(Debug)]
pub struct Stall {
    pub length: Duration,
    pub cpu: Duration,
}

impl Stall {
    pub fn is_long(&self) -> bool {
        self.length > LONG_STALL
    }

    /// How much of it was certainly not the node's own work.
    pub fn imposed(&self) -> Duration {
        self.length.saturating_sub(self.cpu + TIMER_RESOLUTION)
    }
}

impl Stalls {
    /// For this thread.
    pub fn new(now: Instant) -> Self {
        Self { looked: now, cpu: system::thread_cpu(), last_turn: now }
    }

    /// Call it at each turn, with the time until which the loop meant to sleep before it.
    pub fn check(&mut self, now: Instant, slept_until: Option<Instant>) -> Option<Stall> {
        let last_turn = std::mem::replace(&mut self.last_turn, now);
        if now - self.looked < LOOK_EVERY {
            return None;
        }
        let before = std::mem::replace(self, Self::new(now));
        let cpu = self.cpu - before.cpu;
        let late = slept_until.map_or(Duration::ZERO, |until| now - until.max(last_turn));
        Some(Stall { length: late.max(cpu), cpu })
    }
}

#[test]
fn a_late_turn_is_a_stall_and_a_long_sleep_is_not() {
    let start = Instant::now();
    let mut stalls = Stalls::new(start);
    let at = |count| start + count * LONG_STALL;
    assert!(stalls.check(at(4), Some(at(4))).unwrap().imposed().is_zero());
    assert!(!stalls.check(at(8), None).unwrap().is_long());
    let stall = stalls.check(at(12), Some(at(9))).unwrap();
    assert_eq!(stall.length, 3 * LONG_STALL);
    assert!(stall.is_long() && stall.imposed() > 2 * LONG_STALL);
}

#[test]
fn a_turn_that_is_long_with_the_nodes_own_work_is_not_imposed_on_it() {
    let (start, work) = (Instant::now(), 5 * LOOK_EVERY);
    let mut stalls = Stalls::new(start);
    while system::thread_cpu() - stalls.cpu < work {}
    assert!(stalls.check(start + work, Some(start)).unwrap().imposed().is_zero());
}
