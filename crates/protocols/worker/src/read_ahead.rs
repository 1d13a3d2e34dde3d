//! Fetching a queue's next items along with the one that the body wants.
//!
//! A body holds the front of a queue from its first pop to its commit. If each pop were a round trip, one that pops
//! dozens would keep every other consumer waiting for as many. So from its third pop on, it also asks for the items
//! that follow. Those are [prefetched](crate::prefetch): none counts as read until the body asks for it.

use tessel_wire::{Ask, Found, Key, Lock, Seen, Taken, Want};

use crate::tx::State;
use crate::view::Sighting;
use crate::{Items, Tx, rules};

/// An attempt reads ahead once it has this many of a queue's items.
const FROM_ITEMS: usize = 2;
/// It then asks for this many for each that it has.
const GROWTH: usize = 16;

impl Tx {
    /// Adds an ask for the following items, if `asks` end with a further pop from a queue.
    pub(super) fn read_ahead(&self, asks: &mut Vec<Ask>) {
        let Some(&Ask { key, want: Want::Item { ref taken }, .. }) = asks.last() else {
            return;
        };
        let (&[after], queue) = (&taken[..], Items::Queue(key.var)) else { return };
        let count = self.inspect(|state| match state.consumers.get(&queue) {
            Some(_) => state.attempt.stored_items(queue).len(),
            None => 0,
        });
        if count >= FROM_ITEMS && rules::PopsReadAhead.kept() {
            let most = u32::try_from(GROWTH * count).unwrap_or(u32::MAX);
            asks.push(Ask { key, want: Want::Following { after, most }, lock: Lock::None });
        }
    }
}

/// Where the prefetched answer to this question is kept. A further item's is under the item before it.
pub fn slot_of(key: Key, want: &Want) -> Key {
    match want {
        Want::Item { taken } if let [last] = taken[..] => key.var.at(last),
        _ => key,
    }
}

impl State {
    /// Keeps the answer to a [`Want::Following`], as the answers to the pops that would get its items.
    pub(super) fn keep_following(&mut self, sighting: Sighting) {
        let Sighting {
            key,
            seen: Seen { found: Found::Front(items), version, since, durable },
            ..
        } = sighting
        else {
            return;
        };
        let mut last = None;
        for (index, value) in items {
            let Some(last) = last.replace(index) else { continue };
            let want = Want::Item { taken: Taken::from_iter([last]) };
            let seen = Seen { found: Found::Item { index, value }, version, since, durable };
            self.prefetched.insert(slot_of(key, &want), Sighting { want, seen, ..sighting });
        }
    }
}
