//! How old a call counts as, and how long it may keep its locks.
//!
//! A worker's word is taken for neither. Both are earned, by time that the gateway has seen pass.
//!
//! - Hosts know a call by its **rank**: its priority, unless that is older than can be believed of a
//!   newcomer. So whoever has waited that long is ahead of every forgery that is yet to come.
//! - A first attempt takes no locks, and may be slow. A priority that was believed as one of its requests
//!   came is still believed for a while after the answer, but for one call only.
//! - Any age is believed just after an **upset**, which no worker can cause: a restart or a change of
//!   leader. Workers then move between nodes, and would lose their places in line each time.
//! - Its locks outlast any silence shorter than its **grace**. An attempt that lasts longer than that
//!   and fails may have lost them, so the next has twice as much. No machine or link is too slow.
//! - It may work with locks for its **allowance**. Then it goes to the back of every line, with four
//!   times as much. So any body that ends can commit, and the others go first each time it has not.

use std::time::Duration;

use rustc_hash::FxHashSet;
use tessel_wire::{Priority, Timestamp};

use crate::{Clock, Time};

/// How old a priority may be when the gateway first sees it.
const BELIEVED_AGE: Duration = Duration::from_millis(250);
/// For this long after an upset there is no such limit. A clock that leapt would defeat any.
const MOVING_TIME: Duration = Duration::from_secs(10);
/// A priority that has aged here is remembered for this long after its last answer, or up to twice as long.
const MEMORY: Duration = Duration::from_secs(1);
/// Three missed signs of life.
const FIRST_GRACE: Duration = Duration::from_millis(65);
const FIRST_ALLOWANCE: Duration = Duration::from_secs(1);

/// Gives newcomers their ranks.
#[derive(Clone, Debug, Default)]
pub struct Registrar {
    /// The last timestamp that it put in place of a priority's own.
    last: Timestamp,
    moving_until: Time,
    /// The priorities that it has seen grow old, each set until its time. The later set is first.
    aged: [(Time, FxHashSet<Priority>); 2],
}

impl Registrar {
    pub fn note_upset(&mut self, now: Time) {
        self.moving_until = now + MOVING_TIME;
    }

    pub fn believes(&self, priority: Priority, clock: Timestamp, now: Time) -> bool {
        now < self.moving_until
            || priority.drawn >= oldest_believed(clock)
            || self.knows(priority, now)
    }

    /// A request with this priority has ended, which came at `since`.
    pub fn note_answer(&mut self, priority: Priority, since: Time, clock: Timestamp, now: Time) {
        let age = Duration::from_micros(clock.0.saturating_sub(priority.drawn.0));
        if age > BELIEVED_AGE / 2
            && (age <= BELIEVED_AGE + (now - since) || self.knows(priority, now))
        {
            if self.aged[0].0 < now + MEMORY {
                self.aged[1] = std::mem::take(&mut self.aged[0]);
                self.aged[0].0 = now + 2 * MEMORY;
            }
            self.aged[0].1.insert(priority);
        }
    }

    /// Its call has its rank. Otherwise it could leave and come back for ever, each time the oldest.
    pub fn forget(&mut self, priority: Priority) {
        self.aged.iter_mut().for_each(|(_, priorities)| _ = priorities.remove(&priority));
    }

    fn knows(&self, priority: Priority, now: Time) -> bool {
        self.aged.iter().any(|(until, priorities)| now < *until && priorities.contains(&priority))
    }

    pub fn rank(&mut self, priority: Priority, clock: Timestamp, now: Time) -> Priority {
        if self.believes(priority, clock, now) {
            return priority;
        }
        self.last = oldest_believed(clock).max(self.last.next());
        Priority { drawn: self.last, ..priority }
    }
}

fn oldest_believed(clock: Timestamp) -> Timestamp {
    Timestamp(clock.0.saturating_sub(BELIEVED_AGE.as_micros() as u64))
}

#[derive(Clone, Debug)]
pub struct Standing {
    pub rank: Priority,
    pub attempt: u32,
    attempt_began: Time,
    pub grace: Duration,
    /// Whether a batch has had to leave without it. Each later one would too.
    pub is_slow: bool,
    allowance: Duration,
    worked: Duration,
}

impl Standing {
    pub fn new(rank: Priority, attempt: u32, now: Time) -> Self {
        let (grace, allowance, worked) = (FIRST_GRACE, FIRST_ALLOWANCE, Duration::ZERO);
        Self { rank, attempt, attempt_began: now, grace, is_slow: false, allowance, worked }
    }

    pub fn note_attempt(&mut self, attempt: u32, now: Time) {
        if attempt != self.attempt {
            if now - self.attempt_began > self.grace {
                self.grace *= 2;
            }
            (self.attempt, self.attempt_began) = (attempt, now);
        }
    }

    /// The wait is part of neither attempt, and so earns no grace.
    pub fn put_off(&mut self, attempt: u32, until: Time, now: Time) {
        self.note_attempt(attempt, now);
        self.attempt_began = until;
    }

    /// The lease that hosts are to give it, if their usual one is too short.
    pub fn long_lease(&self) -> Option<Duration> {
        (self.grace > FIRST_GRACE).then_some(self.grace * 3 / 2)
    }

    /// Says whether that has used up its allowance.
    pub fn work(&mut self, span: Duration) -> bool {
        self.worked += span;
        self.worked > self.allowance
    }

    pub fn go_to_the_back(&mut self, clock: &mut Clock, now: Time) {
        self.rank.drawn = clock.draw(now);
        (self.allowance, self.worked) = (self.allowance * 4, Duration::ZERO);
    }
}

#[test]
fn an_old_priority_is_believed_only_just_after_an_upset() {
    let (mut registrar, priority, clock) =
        (Registrar::default(), Priority::default(), Timestamp(1 << 40));
    assert_ne!(registrar.rank(priority, clock, Time(0)), priority);
    registrar.note_upset(Time(0));
    assert_eq!(registrar.rank(priority, clock, Time(0) + MOVING_TIME / 2), priority);
    assert_ne!(registrar.rank(priority, clock, Time(0) + MOVING_TIME), priority);
}

#[test]
fn a_priority_is_believed_for_a_while_if_it_grew_old_during_a_request() {
    let (mut registrar, now, clock) = (Registrar::default(), Time(900_000), Timestamp(1 << 40));
    let aged = |micros| Priority { drawn: Timestamp(clock.0 - micros), ..Priority::default() };
    let (honest, forged) = (aged(1_000_000), aged(1_200_000));
    [honest, forged].into_iter().for_each(|it| registrar.note_answer(it, Time(0), clock, now));
    assert!(registrar.believes(honest, clock, now + MEMORY));
    assert!(!registrar.believes(honest, clock, now + 2 * MEMORY));
    assert!(!registrar.believes(forged, clock, now));
}
