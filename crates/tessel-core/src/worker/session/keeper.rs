//! When to tell the gateway that a slow body is running, not paused.
//!
//! The keeper is a thread of the driver's. Once woken it keeps ticking for as long as bodies keep
//! starting, so a busy worker does not wake it for each.

use std::mem;
use std::time::Duration;

use crate::Time;

/// The longest silence while a body that holds turns is running.
const ALIVE_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Keeper {
    /// The bodies now running that hold turns or loans.
    bodies: usize,
    awake: bool,
    /// Whether a body has started since the last tick.
    needed: bool,
}

impl Keeper {
    /// Returns whether the keeper must be woken.
    pub fn body_started(&mut self) -> bool {
        (self.bodies, self.needed) = (self.bodies + 1, true);
        !mem::replace(&mut self.awake, true)
    }

    pub fn body_stopped(&mut self) {
        self.bodies -= 1;
    }

    /// Returns whether to speak now, and when to tick again.
    pub fn tick(&mut self, last_sent: Time, now: Time) -> (bool, Option<Time>) {
        self.awake = mem::take(&mut self.needed) || self.bodies > 0;
        let due = last_sent + ALIVE_EVERY;
        match self.bodies {
            1.. if now < due => (false, Some(due)),
            1.. => (true, Some(now + ALIVE_EVERY)),
            0 => (false, self.awake.then_some(now + ALIVE_EVERY)),
        }
    }
}
