//! The keys that this gateway's calls are waiting to lock exclusively. Only speed rests on this.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use tessel_wire::{HostId, Key, Lock, Part, Query, ReadCondition};

use crate::rules;

/// How many unanswered fetches ask for an exclusive lock on each key.
#[derive(Clone, Debug, Default)]
pub struct Rivals(FxHashMap<Key, u32>);

impl Rivals {
    /// Counts a fetch. Returns the keys to [remove](Self::remove) when it ends.
    pub fn add(&mut self, query: &Query) -> Box<[Key]> {
        let exclusive = query.asks().iter().filter(|ask| ask.lock >= Lock::Exclusive);
        exclusive.map(|ask| ask.key).inspect(|&key| *self.0.entry(key).or_default() += 1).collect()
    }

    pub fn remove(&mut self, keys: &[Key]) {
        for &key in keys {
            let Entry::Occupied(mut count) = self.0.entry(key) else {
                unreachable!("it was added")
            };
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    /// Whether a commit with no locks has read a key that several calls are queuing to write. Its host
    /// would refuse it for them, but only after its other hosts had logged their parts and left intents.
    pub fn doom(&self, parts: &[(HostId, Part)]) -> bool {
        let is_contested = |key| self.0.get(key).is_some_and(|&count| count > 1);
        let mut conditions = parts.iter().flat_map(|(_, part)| &part.conditions);
        !self.0.is_empty()
            && rules::DoomedCommitsAreNotSent.kept()
            && !parts.iter().any(|(_, part)| part.has_operations())
            && conditions
                .any(|it| matches!(it, ReadCondition::Version(key, _) if is_contested(key)))
    }
}
