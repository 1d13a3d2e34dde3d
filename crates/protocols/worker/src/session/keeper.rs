//! Decides when to tell the gateway that a slow body is running, and not paused.
//!
//! The keeper is a thread of the driver's. Once woken it keeps ticking for as long as bodies keep
//! starting, so that a busy worker does not wake it for each body. Even those ticks are expensive
//! with thousands of workers. So after a run of quick bodies it is left asleep until a body turns
//! out to be slow. That body may lose its locks, and have to rerun.

use std::mem;
use std::time::Duration;

use tessel_base::Time;

use crate::timing;

/// How many quick bodies in a row show that the keeper is not needed.
const QUICK_RUN: u32 = 4;

#[derive(Default)]
pub struct Keeper {
    /// The bodies now running that hold locks or reservations.
    bodies: usize,
    awake: bool,
    /// Whether a body has started since the last tick.
    needed: bool,
    quick_in_a_row: u32,
}

impl Keeper {
    /// Returns whether the keeper must be woken.
    pub fn body_started(&mut self) -> bool {
        self.bodies += 1;
        self.needed |= self.quick_in_a_row < QUICK_RUN;
        self.needed && !mem::replace(&mut self.awake, true)
    }

    pub fn body_stopped(&mut self, ran: Duration) {
        self.bodies -= 1;
        self.quick_in_a_row =
            if ran < timing::KEEPALIVE { self.quick_in_a_row.saturating_add(1) } else { 0 };
    }

    /// Returns whether to send a keepalive now, and when to tick again.
    pub fn tick(&mut self, last_sent: Time, now: Time) -> (bool, Option<Time>) {
        self.awake = mem::take(&mut self.needed) || self.bodies > 0;
        let due = last_sent + timing::KEEPALIVE;
        match self.bodies {
            1.. if now < due => (false, Some(due)),
            1.. => (true, Some(now + timing::KEEPALIVE)),
            0 => (false, self.awake.then_some(now + timing::KEEPALIVE)),
        }
    }
}
