//! How many new requests one gateway may have in flight at one host.
//!
//! No fixed number suits both one busy gateway and eighty. So each has its part of what a host can
//! always take, and more on top for as long as that is needed and the answers stay quick. A slow answer
//! never takes it below its part: the delay may be a disk's, which a smaller batch would not cure.

use std::time::Duration;

use crate::Time;

/// How many a host can always take from all gateways together: about ten milliseconds' work.
pub const HOST_WINDOW: usize = 384;
/// However many gateways there are, each has this many, or this many at its own node's host.
const LEAST_SHARE: usize = 8;
const LEAST_HOME_SHARE: usize = 128;
/// Of one gateway's reruns. Among many gateways, fewer make one.
const CROWD: usize = 128;
/// While a host's lines are crowded. Calls that have nothing to do with them still get through.
pub const NARROWEST: usize = 4;
/// Far enough under the time after which a request is taken for lost.
pub const QUICK: Duration = Duration::from_millis(40);
/// So it grows by a quarter in a round trip.
const ANSWERS_A_PLACE: usize = 4;

#[derive(Clone, Copy, Debug, Default)]
pub struct Window {
    pub in_flight: usize,
    /// The quick answers that it has to its credit.
    earned: usize,
    cut: Time,
}

pub fn share(gateways: usize, is_home: bool) -> usize {
    let least = if is_home { LEAST_HOME_SHARE } else { LEAST_SHARE };
    least.max(HOST_WINDOW / gateways.max(1))
}

impl Window {
    /// The places that it has beyond its part.
    pub fn extra(self) -> usize {
        self.earned / ANSWERS_A_PLACE
    }

    /// A request that was let in at `since` has left.
    pub fn note_left(&mut self, since: Time, others_wait: bool, now: Time) {
        self.in_flight -= 1;
        if now - since <= QUICK {
            let is_idle = !others_wait && self.in_flight < self.extra() / 2;
            self.earned = (self.earned + usize::from(others_wait)) - usize::from(is_idle);
        } else if since >= self.cut {
            // Those let in before this have nothing more to say.
            (self.earned, self.cut) = (self.earned / 2, now);
        }
    }
}

/// Whether this many of a gateway's reruns in a host's lines are too many.
pub fn is_crowd(reruns: usize, share: usize) -> bool {
    reruns > CROWD.min(3 * share)
}
