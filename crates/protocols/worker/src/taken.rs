//! Telling a host which items of a bag or queue an attempt has been given already.
//!
//! Listing them all in every ask would take time quadratic in their number. So an attempt that has
//! many items asks for an item whose index is a little above that of its last item, and lists only
//! the few items that it already has in that range. The attempt sends the whole list only when the
//! host has no free item in the range.

use std::collections::BTreeSet;

use tessel_wire::Taken;

/// The most indexes that an ask lists, unless the last window had no free item.
const MAX_LISTED: usize = 32;

/// The indexes of the items that an attempt has been given from one bag or queue.
#[derive(Default)]
pub struct TakenIndexes {
    /// All but the latest, so that an attempt with one item allocates nothing.
    earlier: BTreeSet<u64>,
    latest: Option<u64>,
    is_window_empty: bool,
}

impl TakenIndexes {
    pub fn insert(&mut self, index: u64) {
        self.earlier.extend(self.latest.replace(index));
        self.is_window_empty = false;
    }

    /// Notes that the host found no free item in the window.
    pub fn on_empty_window(&mut self) {
        self.is_window_empty = true;
    }

    /// What to send with the next ask of a queue, whose items come in order.
    pub fn for_queue(&self) -> Taken {
        self.latest.into_iter().collect()
    }

    /// What to send with the next ask of a bag.
    pub fn for_bag(&self) -> Taken {
        let Some(latest) = self.latest else { return Taken::default() };
        let from_latest = [latest].into_iter().chain(self.earlier.range(latest..).copied());
        if self.earlier.len() < MAX_LISTED || self.is_window_empty {
            return self.earlier.range(..latest).copied().chain(from_latest).collect();
        }
        let indexes: Vec<_> = from_latest.take(MAX_LISTED).collect();
        let end = indexes.get(MAX_LISTED - 1).copied().unwrap_or(u64::MAX);
        Taken { indexes, window: Some(latest..=end) }
    }
}
