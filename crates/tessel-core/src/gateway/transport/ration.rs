//! How many probes a gateway may send.
//!
//! When many hosts are silent at once the fault is the network's, and asking them all again and again
//! would keep it congested. So probes are rationed, and each that is answered quickly earns two more.

use std::time::Duration;

use crate::Time;

const ONE_EVERY: Duration = Duration::from_millis(40);
/// Enough to look for one lost leader at full speed throughout an election.
const MOST_SAVED: u32 = 16;
/// Above any sound round trip, so that after a partition all the hosts are found in a few of them.
const QUICK: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Default)]
pub struct Ration {
    /// When it will have saved the most again.
    full_at: Time,
}

impl Ration {
    pub fn take(&mut self, now: Time) -> bool {
        let has_one = self.full_at < now + ONE_EVERY * MOST_SAVED;
        if has_one {
            self.full_at = self.full_at.max(now) + ONE_EVERY;
        }
        has_one
    }

    pub fn note_answer(&mut self, took: Duration) {
        if took <= QUICK {
            self.full_at.0 = self.full_at.0.saturating_sub(2 * ONE_EVERY.as_micros() as u64);
        }
    }
}
