//! What watchers need to know of the transactions that earlier leaders left undecided.
//!
//! The last leader may have applied such a transaction, and shown its write to a call that then parked.
//! This leader first has the key's older version, and then applies the write under a new one. Neither is
//! the version that the call read, and yet nothing has changed for it.

use rustc_hash::FxHashMap;
use tessel_wire::host::Inherited;
use tessel_wire::{Content, Key, Timestamp};

use crate::host::participant::{Intents, Prepared};
use crate::state::{State, content_digest};

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Inheritance {
    /// For each key, how many such transactions would still change it, and its version meanwhile.
    undecided: FxHashMap<Key, (usize, Timestamp)>,
    /// The version that the last such transaction gave each key.
    committed: FxHashMap<Key, (Timestamp, Inherited)>,
}

impl Inheritance {
    pub fn new(intents: &Intents, state: &State) -> Self {
        let mut undecided = FxHashMap::default();
        for key in intents.transactions().flat_map(keys_to_change) {
            undecided.entry(key).or_insert((0, state.version(key))).0 += 1;
        }
        Self { undecided, committed: FxHashMap::default() }
    }

    /// What to report with this `version` of the key. An earlier version than the current one is reported
    /// while the current one waits for a slow log.
    pub fn of(&self, key: Key, version: Timestamp) -> Option<Inherited> {
        match self.committed.get(&key) {
            Some(&(made, committed)) if version == made => Some(committed),
            Some(&(made, _)) => (version < made).then_some(Inherited::Undecided),
            None => self.undecided.contains_key(&key).then_some(Inherited::Undecided),
        }
    }

    pub fn on_change(&mut self, key: Key, state: &State) {
        if let Some((_, version)) = self.undecided.get_mut(&key) {
            *version = state.version(key);
        }
    }

    /// Takes in a transaction that has just been carried out or aborted. Returns the keys that now have no
    /// inherited transaction left.
    pub fn on_decided(&mut self, prepared: &Prepared, state: &State) -> Vec<Key> {
        let mut settled = Vec::new();
        for key in keys_to_change(prepared).take_while(|_| prepared.since.is_none()) {
            let (count, before) = self.undecided.get_mut(&key).expect("the change was counted");
            *count -= 1;
            if *count > 0 {
                continue;
            }
            if let Some(cell) = state.cell(key)
                && cell.version > *before
                && is_self_contained(key, &cell.content, state)
            {
                let (before, digest) = (*before, content_digest(&cell.content));
                self.committed.insert(key, (cell.version, Inherited::Committed { before, digest }));
            }
            self.undecided.remove(&key);
            settled.push(key);
        }
        settled
    }
}

/// Whether `content` is all that a reader of `key` can have seen. A collection's length is not, since a
/// write that was lost may have left as many items, but other ones.
fn is_self_contained(key: Key, content: &Content, state: &State) -> bool {
    let has_items = state.variable(key.var).is_some_and(|variable| variable.items().is_some());
    !matches!(content, Content::Count(1..)) || !(has_items || state.table(key.var).is_some())
}

fn keys_to_change(prepared: &Prepared) -> impl Iterator<Item = Key> {
    prepared.accesses.iter().filter(|it| it.access.is_change()).map(|it| it.key)
}
