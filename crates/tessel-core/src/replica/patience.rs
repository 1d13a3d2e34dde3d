//! Lengthens the election timeout while elections keep throwing large entries away. Nothing here
//! affects safety.
//!
//! A node handles a large entry in one turn of its event loop. On a slow enough machine that turn
//! outlasts the election timeout, so the entry costs its leader the term, and arrives too late to
//! be accepted. The next leader would fare no better. So from the second such term on, each doubles
//! the timeout, until an entry gets through. A leader that is known to have died is still replaced
//! at once.

use tessel_wire::Term;

use crate::rules::Rule;
use crate::timing::{ELECTION_TICKS, PATIENCE_TICKS};

/// How often the election timeout may double.
const DOUBLINGS: u32 = 6;

/// See the [module](self).
#[derive(Default)]
pub struct Patience {
    /// How many terms have recently ended with a large entry on its way, and the last that did.
    wasted_terms: u32,
    last_wasted: Term,
    /// The ticks since this replica learnt of that one.
    calm_ticks: usize,
}

impl Patience {
    /// Notes that `term` ended before one of its large entries had arrived.
    pub fn note_wasted(&mut self, term: Term) {
        if term > self.last_wasted && Rule::ElectionsWaitForLargeEntries.kept() {
            *self = Self { wasted_terms: self.wasted_terms + 1, last_wasted: term, calm_ticks: 0 };
        }
    }

    pub fn tick(&mut self) {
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
