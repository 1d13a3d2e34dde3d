//! Noticing that the event loop stood still, so that the log explains the election that may follow.

use std::time::{Duration, Instant};

use crate::system;

/// A little longer, and a node loses its leads.
const STALL: Duration = Duration::from_millis(250);
/// Reading the thread's CPU time is a system call, so most turns skip it.
const LOOK_EVERY: Duration = Duration::from_millis(20);

pub struct Stalls {
    looked: Instant,
    cpu: Duration,
}

/// One that took little CPU was spent paused, or waiting for a core or for memory.
#[derive(Debug)]
pub struct Stall {
    pub length: Duration,
    pub cpu: Duration,
}

impl Stalls {
    /// For this thread.
    pub fn new(now: Instant) -> Self {
        Self { looked: now, cpu: system::thread_cpu() }
    }

    /// Call it at each turn, with the time until which the loop meant to sleep before it.
    pub fn check(&mut self, now: Instant, slept_until: Option<Instant>) -> Option<Stall> {
        if now - self.looked < LOOK_EVERY {
            return None;
        }
        let before = std::mem::replace(self, Self::new(now));
        let cpu = self.cpu - before.cpu;
        let late = slept_until.map_or(Duration::ZERO, |until| now - until.max(before.looked));
        (late.max(cpu) > STALL).then_some(Stall { length: late.max(cpu), cpu })
    }
}

#[test]
fn a_late_turn_is_a_stall_and_a_long_sleep_is_not() {
    let start = Instant::now();
    let mut stalls = Stalls::new(start);
    assert!(stalls.check(start + 4 * STALL, Some(start + 4 * STALL)).is_none());
    assert!(stalls.check(start + 8 * STALL, None).is_none());
    let stall = stalls.check(start + 12 * STALL, Some(start + 9 * STALL)).unwrap();
    assert_eq!(stall.length, 3 * STALL);
}
