//! A stand-in gives the lead back to the home, where the host's own workers are.
//!
//! It waits until the home has kept up for a moment, stops taking edits, lets the last ones settle,
//! and tells the home to call an election. No edit is rolled back, so no transaction is left in
//! doubt. If that takes too long it serves again, and waits twice as long before the next try.

use tessel_wire::replica::Body;

use super::Replica;

/// How long the home must have kept up, at the first try.
const STEADY_TICKS: u32 = 6;
/// How long the first try may take. Each later one gets a tick more.
const DRAIN_TICKS: u32 = 3;
const DOUBLINGS: u32 = 6;

/// See the [module](self).
#[derive(Default)]
pub struct HandBack {
    phase: Phase,
    /// Spent draining, or else with the home keeping up.
    ticks: u32,
    failures: u32,
    /// Where the log ended at the last tick.
    last_end: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Watching,
    Draining,
    Offered,
}

impl HandBack {
    pub fn is_draining(&self) -> bool {
        self.phase != Phase::Watching
    }

    fn tick(&mut self, home_keeps_up: bool) {
        self.ticks += 1;
        if self.is_draining() {
            if self.ticks >= DRAIN_TICKS + self.failures {
                (self.phase, self.ticks) = (Phase::Watching, 0);
                self.failures = (self.failures + 1).min(DOUBLINGS);
            }
        } else if !home_keeps_up {
            self.ticks = 0;
        } else if self.ticks >= STEADY_TICKS << self.failures {
            (self.phase, self.ticks) = (Phase::Draining, 0);
        }
    }
}

impl Replica {
    pub(super) fn tick_hand_back(&mut self) {
        let (home, end) = (self.copies[0], self.end().index);
        let matched = self.progress(home).matched;
        let Some(office) = self.office.as_mut().filter(|office| office.serving) else { return };
        let Some(mirror) = office.mirrors.get(&home) else { return };
        // Level with the log as of the last tick, or with what is committed if round trips are long.
        let last_end = std::mem::replace(&mut office.hand_back.last_end, end);
        let level = matched >= last_end.min(self.raft.raft_log.committed);
        office.hand_back.tick(level && mirror.silent_ticks <= 2);
    }

    pub(super) fn hand_over_if_drained(&mut self) {
        if self.office.as_ref().is_none_or(|office| office.hand_back.phase != Phase::Draining) {
            return;
        }
        let home = self.copies[0];
        let drained = self.overlay.head() == self.overlay.durable()
            && self.checked() == self.wanted_round
            && self.progress(home).matched == self.end().index;
        if let Some(office) = self.office.as_mut().filter(|_| drained) {
            office.hand_back.phase = Phase::Offered;
            self.tell(home, Body::TakeOver);
        }
    }
}
