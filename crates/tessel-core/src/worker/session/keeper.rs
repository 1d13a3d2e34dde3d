//! When to tell the gateway that a slow body is running, not paused.
//!
//! The keeper is a thread of the driver's. Once woken it keeps ticking for as long as bodies keep
//! starting, so a busy worker does not wake it for each. To wake it takes longer than a quick body
//! does, and other calls are waiting for that body's locks. So the keeper is left asleep until a body
//! turns out to be slow. That one may lose its locks, and have to rerun.

use std::mem;
use std::time::Duration;

use crate::{Time, timing};

/// How many quick bodies in a row show that the keeper is no longer needed.
const QUICK_RUN: u32 = 4;

#[derive(Default)]
pub struct Keeper {
    /// The bodies now running that hold locks or reservations.
    bodies: usize,
    awake: bool,
    /// Whether a body has started since the last tick.
    needed: bool,
    /// How many more quick bodies it takes before the keeper is left asleep again.
    wary_for: u32,
}

impl Keeper {
    /// Returns whether the keeper must be woken.
    pub fn body_started(&mut self) -> bool {
        self.bodies += 1;
        self.needed |= self.wary_for > 0;
        self.needed && !mem::replace(&mut self.awake, true)
    }

    pub fn body_stopped(&mut self, ran: Duration) {
        self.bodies -= 1;
        self.wary_for =
            if ran < timing::KEEPALIVE { self.wary_for.saturating_sub(1) } else { QUICK_RUN };
    }

    /// Returns whether to speak now, and when to tick again.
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
