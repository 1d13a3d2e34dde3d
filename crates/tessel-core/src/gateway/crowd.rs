//! How soon to wake each of the workers that are parked on one key.
//!
//! Every one of them must rerun within a second of a change, but if a change suits only one, waking
//! them all at once would only swamp the host. So each gets a deadline, and is woken sooner, longest
//! parked first, for as long as the woken ones are getting somewhere.

use std::collections::BTreeSet;
use std::time::Duration;

use tessel_wire::Stamp;
use tessel_wire::host::{Change, Offer};

use super::parks::ParkId;

/// A crowd of this size or less is woken all at once.
const FEW: usize = 16;
/// The rest of the second is left for delivering the news and starting the rerun.
const LAST_WAVE: Duration = Duration::from_millis(750);
const WAVES: u32 = 3;
/// How many more are woken for each that finishes.
const WIDENING: u32 = 8;

/// Why a worker is parked on a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interest {
    /// It found a bag or queue empty. The host knows how many such workers can go on.
    Item,
    /// Anything else. Only rerunning can tell.
    Value,
}

impl Interest {
    /// How long after a change the worker at `place` of `count` is woken, at the latest.
    pub fn deadline(self, place: usize, count: usize) -> Duration {
        let wave = (place * WAVES as usize / count) as u32;
        match self {
            Self::Value if count <= FEW => Duration::ZERO,
            Self::Value => LAST_WAVE / WAVES * (wave + 1),
            Self::Item => LAST_WAVE,
        }
    }
}

/// The parks with one interest in one key that are due a rerun.
#[derive(Clone, Debug, Default)]
pub struct Crowd {
    pub due: BTreeSet<ParkId>,
    /// How many may be rerunning at once, and how many are.
    width: u32,
    running: u32,
    /// The version that `width` was set for.
    version: Stamp,
}

impl Crowd {
    pub fn note_change(&mut self, interest: Interest, change: &Change) {
        if change.version < self.version {
            return;
        }
        self.width = match (interest, change.offer) {
            (Interest::Item, Offer::Items(items)) => items,
            (Interest::Item, Offer::Later) => 0,
            (Interest::Value, _) if change.version == self.version => self.width,
            (Interest::Value, _) => self.width.max(1),
        };
        self.version = change.version;
    }

    /// The next to wake ahead of its deadline.
    pub fn next(&mut self) -> Option<ParkId> {
        (self.running < self.width).then(|| self.due.first().copied()).flatten()
    }

    /// Whether enough are rerunning together that their reads are worth merging.
    pub fn is_large(&self) -> bool {
        self.due.len() + self.running as usize > FEW
    }

    pub fn note_woken(&mut self) {
        self.running += 1;
    }

    /// A woken worker used what the key held as of `version`, or found nothing there.
    pub fn note_spent(&mut self, interest: Interest, version: Stamp) {
        self.note_stopped();
        match interest {
            Interest::Item if version >= self.version => self.width = 0,
            Interest::Item => {}
            Interest::Value => self.width = self.width.saturating_sub(1),
        }
    }

    /// A woken worker finished, and may have left the key as it was for the others.
    pub fn note_finished(&mut self, interest: Interest) {
        self.note_stopped();
        if interest == Interest::Value {
            self.width =
                self.width.saturating_add(WIDENING).min(self.due.len() as u32 + self.running);
        }
    }

    /// A woken worker left or went quiet, so another gets its chance.
    pub fn note_stopped(&mut self) {
        self.running = self.running.saturating_sub(1);
    }
}
