//! What a host remembers of transactions, in a hash table whose slots can be prefetched.
//!
//! Every replica adds and removes a record for each commit, and finds none of them in the processor's cache. A
//! standard map misses several times in a row, and cannot be told in advance which keys will be used.
//!
//! - The table is probed linearly: no slot is empty between a record's **home** and the record.
//! - At most half of the slots are used, and a large table shrinks once few are.
//! - The order of the records depends only on the calls that were made, so a seed replays.

use prefetch_index::prefetch_index;
use tessel_wire::TxId;
use tessel_wire::log::Outcome;

const MIN_SLOTS: usize = 16;
/// The records come and go in waves. So the table shrinks only if it has more slots than both of these allow.
const KEPT_SLOTS: usize = 1 << 14;
const MAX_SLOTS_EACH: usize = 16;

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Outcomes {
    /// There are none, or a power of two.
    slots: Vec<Option<(TxId, Outcome)>>,
    len: usize,
}

impl Outcomes {
    /// Starts to load the slots where a search for `id` will begin.
    #[inline]
    pub fn prefetch(&self, id: TxId) {
        let home = self.home(id);
        prefetch_index(&self.slots, home);
        prefetch_index(&self.slots, home + 1);
    }

    pub fn get(&self, id: TxId) -> Option<&Outcome> {
        self.slots.get(self.find(id))?.as_ref().map(|(_, outcome)| outcome)
    }

    pub fn insert(&mut self, id: TxId, outcome: Outcome) -> Option<Outcome> {
        if 2 * self.len >= self.slots.len() {
            self.resize(2 * self.slots.len());
        }
        let at = self.find(id);
        let old = self.slots[at].replace((id, outcome));
        self.len += usize::from(old.is_none());
        old.map(|(_, outcome)| outcome)
    }

    pub fn remove(&mut self, id: TxId) -> Option<Outcome> {
        let mut hole = self.find(id);
        let (_, outcome) = self.slots.get_mut(hole)?.take()?;
        // Each record that follows moves into the hole, unless that is before its home.
        let mask = self.slots.len() - 1;
        let mut next = (hole + 1) & mask;
        while let Some((id, _)) = self.slots[next] {
            if next.wrapping_sub(self.home(id)) & mask >= next.wrapping_sub(hole) & mask {
                self.slots.swap(hole, next);
                hole = next;
            }
            next = (next + 1) & mask;
        }
        self.len -= 1;
        if self.slots.len() > KEPT_SLOTS.max(MAX_SLOTS_EACH * self.len) {
            self.resize(self.slots.len() / 2);
        }
        Some(outcome)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (TxId, &Outcome)> {
        let mut records = self.slots.iter().flatten();
        (0..self.len).map(move |_| {
            let (id, outcome) = records.next().expect("`len` counts the records");
            (*id, outcome)
        })
    }

    pub fn into_records(self) -> impl Iterator<Item = (TxId, Outcome)> + Send {
        self.slots.into_iter().flatten()
    }

    /// Each size of table has a hash of its own. Otherwise a snapshot's records, which come in the order of
    /// one table's slots, would crowd together in the smaller tables that they are first put in.
    #[inline]
    fn home(&self, id: TxId) -> usize {
        const MIX: u64 = 0x9e37_79b9_7f4a_7c15;
        let size = self.slots.len() as u64;
        let word =
            id.born.0 ^ id.session.0 ^ id.seal.rotate_left(32) ^ (size + 1).wrapping_mul(MIX);
        ((u128::from(word.wrapping_mul(MIX)) * u128::from(size)) >> u64::BITS) as usize
    }

    /// The slot that has `id`, or else the one where it belongs.
    #[inline]
    fn find(&self, id: TxId) -> usize {
        let mut at = self.home(id);
        while matches!(self.slots.get(at), Some(Some((other, _))) if *other != id) {
            at = (at + 1) & (self.slots.len() - 1);
        }
        at
    }

    #[cold]
    fn resize(&mut self, slots: usize) {
        let old = std::mem::replace(&mut self.slots, vec![None; slots.max(MIN_SLOTS)]);
        for record in old.into_iter().flatten() {
            let at = self.find(record.0);
            self.slots[at] = Some(record);
        }
    }
}

impl PartialEq for Outcomes {
    fn eq(&self, other: &Self) -> bool {
        self.len == other.len && self.iter().all(|(id, outcome)| other.get(id) == Some(outcome))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tessel_wire::{HostId, SessionId, Timestamp};

    use super::*;

    fn id(number: u64) -> TxId {
        TxId::new(Timestamp(number), SessionId(1), [HostId(1)])
    }

    #[test]
    fn it_acts_as_a_map_while_it_grows_and_shrinks() {
        let (mut table, mut plain) = (Outcomes::default(), BTreeMap::new());
        let mut rng = fastrand::Rng::with_seed(1);
        for (keys, inserts_in_100) in [(12, 50), (20_000, 90), (20_000, 1), (40, 50), (20_000, 0)] {
            for step in 0..300_000 {
                let (id, new) = (id(rng.u64(..keys)), Outcome::Committed(Timestamp(step)));
                assert_eq!(table.get(id), plain.get(&id));
                match rng.u32(..100) < inserts_in_100 {
                    true => assert_eq!(table.insert(id, new.clone()), plain.insert(id, new)),
                    false => assert_eq!(table.remove(id), plain.remove(&id)),
                }
            }
            assert_eq!(BTreeMap::from_iter(table.iter().map(|(id, it)| (id, it.clone()))), plain);
        }
        assert_eq!((table.len, table.slots.len()), (0, KEPT_SLOTS));
    }

    #[test]
    fn records_that_come_in_another_tables_order_stay_near_their_homes() {
        let (mut table, mut copy) = (Outcomes::default(), Outcomes::default());
        (0..100_000).for_each(|number| _ = table.insert(id(number), Outcome::Fenced));
        for (id, outcome) in table.into_records() {
            copy.insert(id, outcome);
            assert!(copy.find(id).wrapping_sub(copy.home(id)) % copy.slots.len() < 100);
        }
    }
}
