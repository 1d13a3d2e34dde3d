//! How old a call counts as, and how long it may keep its turns.
//!
//! A worker's word is taken for neither. Both are earned, by time that the gateway has seen pass.
//!
//! - Hosts know a call by its **rank**: its ticket, unless that is older than can be believed of a
//!   newcomer. So whoever has waited that long is ahead of every forgery that is yet to come.
//! - Its turns outlast any silence shorter than its **grace**. An attempt that lasts longer than that
//!   and fails may have lost them, so the next has twice as much. No machine or link is too slow.
//! - It may work with turns for its **allowance**. Then it goes to the back of every line, with four
//!   times as much. So any body that ends can commit, and the others go first each time it has not.

use std::time::Duration;

use tessel_wire::{Stamp, Ticket};

use crate::{Clock, Time};

/// How old a ticket may be when the gateway first sees it.
const BELIEVED_AGE: Duration = Duration::from_millis(250);
/// Three missed signs of life.
const FIRST_GRACE: Duration = Duration::from_millis(65);
const FIRST_ALLOWANCE: Duration = Duration::from_secs(1);

/// Gives newcomers their ranks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Registrar {
    /// The last stamp that it put in place of a ticket's own.
    last: Stamp,
}

impl Registrar {
    pub fn rank(&mut self, ticket: Ticket, clock: Stamp) -> Ticket {
        let oldest = Stamp(clock.0.saturating_sub(BELIEVED_AGE.as_micros() as u64));
        if ticket.drawn >= oldest {
            return ticket;
        }
        self.last = oldest.max(self.last.next());
        Ticket { drawn: self.last, ..ticket }
    }
}

#[derive(Clone, Debug)]
pub struct Standing {
    pub rank: Ticket,
    pub attempt: u32,
    attempt_began: Time,
    pub grace: Duration,
    allowance: Duration,
    worked: Duration,
}

impl Standing {
    pub fn new(rank: Ticket, attempt: u32, now: Time) -> Self {
        let (grace, allowance, worked) = (FIRST_GRACE, FIRST_ALLOWANCE, Duration::ZERO);
        Self { rank, attempt, attempt_began: now, grace, allowance, worked }
    }

    pub fn note_attempt(&mut self, attempt: u32, now: Time) {
        if attempt != self.attempt {
            if now - self.attempt_began > self.grace {
                self.grace *= 2;
            }
            (self.attempt, self.attempt_began) = (attempt, now);
        }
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
