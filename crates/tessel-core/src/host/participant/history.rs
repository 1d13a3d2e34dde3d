//! The recent range of each busy count. This is only an optimisation.
//!
//! A busy counter's version is always recent. If "there is enough" were known to be true only from
//! that version, its validity interval would seldom overlap another host's, and most transfers would
//! pay for an extra round. Counts that seldom change are left out, to keep the tables in the cache.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::{Bounds, Key, Timestamp};

use super::access::KeyAccess;
use super::{View, escrow};
use crate::Time;

/// How far back the history reaches, at least.
const MIN_HISTORY: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default)]
pub struct History {
    /// Two generations, the older first. Since the timestamp, the count has stayed within the bounds.
    ranges: [FxHashMap<Key, (Timestamp, Bounds)>; 2],
    rotated_at: Time,
}

impl History {
    /// Records where a count may go, now that `access` is accepted and the clock is at `clock`.
    pub fn record(&mut self, access: &KeyAccess, clock: Timestamp, view: View) {
        if access.delta == 0 {
            return;
        }
        let Some((version, range)) = escrow::range(access.key, view) else { return };
        let range = escrow::widen(range, access.delta);
        if view.now - self.rotated_at > MIN_HISTORY {
            self.rotated_at = view.now;
            self.ranges.swap(0, 1);
            self.ranges[1].clear();
        }
        let [older, newer] = &mut self.ranges;
        let is_busy = clock.0 < version.0 + MIN_HISTORY.as_micros() as u64;
        let newer = match is_busy {
            true => Some(newer.entry(access.key).or_insert((version, range))),
            false => newer.get_mut(&access.key),
        };
        for (_, known) in older.get_mut(&access.key).into_iter().chain(newer) {
            *known = Bounds { min: known.min.min(range.min), max: known.max.max(range.max) };
        }
    }

    /// A timestamp since which the count is known to have stayed within `bounds`.
    pub fn within_since(&self, key: Key, bounds: Bounds) -> Option<Timestamp> {
        let mut known = self.ranges.iter().filter_map(|ranges| ranges.get(&key));
        known.find(|(_, range)| bounds.covers(*range)).map(|&(since, _)| since)
    }
}
