//! Lengthens the election timeout while elections keep throwing large entries away. Nothing here
//! affects safety.
//!
//! A node handles a large entry in one turn of its event loop. On a slow enough machine that turn
//! outlasts the election timeout, so the entry costs its leader the term, and arrives too late to
//! be accepted. The next leader would fare no better. So from the second such term on, each doubles
//! the timeout, until an entry gets through. A leader that is known to have died is still replaced
//! at once.
//!
//! Terms also end for other reasons, and those should not slow the next failover. So a term does not
//! count if, since the last one, an entry of about that size has got through and the host has been led
//! steadily for two seconds. Size alone proves little, since entries of one size can differ greatly
//! in cost. But a commit that is too slow is tried again at once, and so leaves no steady stretch.

use tessel_wire::Term;

use crate::rules;
use crate::timing::{ELECTION_TICKS, PATIENCE_TICKS, UNSTUCK_TICKS};

/// How often the election timeout may double.
const DOUBLINGS: u32 = 6;

/// See the [module](self).
#[derive(Default)]
pub struct Patience {
    /// How many terms have recently ended with a large entry on its way, and the last that did.
    wasted_terms: u32,
    last_wasted: Term,
    /// The ticks since this replica last counted such a term.
    calm_ticks: usize,
    /// The size of the largest entry that it has applied since it learnt of `last_wasted`.
    proven_bytes: usize,
    /// The ticks since then at which it led, or had just heard from a leader.
    led_ticks: usize,
}

impl Patience {
    /// Notes that `term` ended before a large entry of `bytes` had arrived.
    pub fn note_wasted(&mut self, term: Term, bytes: usize) {
        if term > self.last_wasted && rules::ElectionsWaitForLargeEntries.kept() {
            if bytes > self.proven_bytes + self.proven_bytes / 8 || self.led_ticks < UNSTUCK_TICKS {
                (self.wasted_terms, self.calm_ticks) = (self.wasted_terms + 1, 0);
            }
            (self.last_wasted, self.proven_bytes, self.led_ticks) = (term, 0, 0);
        }
    }

    pub fn note_applied(&mut self, bytes: usize) {
        self.proven_bytes = self.proven_bytes.max(bytes);
    }

    pub fn tick(&mut self, is_led: bool) {
        self.led_ticks += usize::from(is_led);
        self.calm_ticks += 1;
        if self.calm_ticks >= PATIENCE_TICKS {
            self.wasted_terms = 0;
        }
    }

    /// The election timeout, in ticks, before any allowance for long round trips.
    pub fn timeout_ticks(&self) -> usize {
        (ELECTION_TICKS as usize) << self.wasted_terms.saturating_sub(1).min(DOUBLINGS)
    }
}
