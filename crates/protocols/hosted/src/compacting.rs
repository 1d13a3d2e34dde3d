//! Decides when a replica [compacts](Compaction) its state: while its node is short of memory, and only if much has been
//! deleted since the last time.

use tessel_base::Time;
use tessel_state::{Compaction, SpeculativeState};

use crate::timing;

const WORTHWHILE_BYTES: usize = 2 << 20;
/// A replica rests for this many times as long as its last compaction took.
const REST_FACTOR: u32 = 2;

#[derive(Default)]
pub struct Compacting {
    pub is_wanted: bool,
    /// The compaction that is under way, and when it began.
    under_way: Option<(Compaction, Time)>,
    /// The earliest time for the next slice.
    due: Time,
}

impl Compacting {
    pub fn poll(&mut self, speculative: &mut SpeculativeState, now: Time) {
        if now < self.due {
            return;
        }
        let holes = &mut speculative.chores().uncompacted_bytes;
        if self.is_wanted && self.under_way.is_none() && *holes >= WORTHWHILE_BYTES {
            (*holes, self.under_way) = (0, Some((Compaction::default(), now)));
        }
        let Some((compaction, began)) = &mut self.under_way else { return };
        self.due = now + timing::COLLECTOR_REST;
        if !speculative.compact(compaction) {
            (self.due, self.under_way) = (now + REST_FACTOR * (now - *began), None);
        }
    }

    /// A node that is short of memory polls its replicas often, so a start needs no timer.
    pub fn next_timer(&self) -> Time {
        if self.under_way.is_some() { self.due } else { Time::NEVER }
    }
}
