//! Letting the write of a copied variable through, among the transactions that read it.
//!
//! Every transaction may read such a variable, so a copy is never without intents. If the writer were refused for
//! those, its worker would lock the copy on every host, and keep all readers waiting through several round trips.
//!
//! - The writer's prepare waits for the intents and the older locks that only read a copy.
//! - Younger prepares that read the copy are refused meanwhile, so the wait is for a fixed set.
//! - A reader uses one copy, and its prepare does not wait there. So it never waits for a writer that waits for it,
//!   except by way of other transactions. The wait of one of those then ends after a tenth of a second.

use rustc_hash::{FxHashMap, FxHashSet};
use tessel_wire::host::Proposal;
use tessel_wire::{Key, Part, Priority, ReadCondition, Write};

use crate::request::Asker;
use crate::rules;

/// The keys of the copies that each waiting prepare writes.
#[derive(Clone, Debug, Default)]
pub struct CopyWriters(FxHashMap<Asker, (Priority, FxHashSet<Key>)>);

impl CopyWriters {
    pub fn add(&mut self, asker: Asker, proposal: &Proposal) {
        let keys = written_copies(&proposal.part);
        if !keys.is_empty() {
            self.0.insert(asker, (proposal.priority, keys));
        }
    }

    pub fn remove(&mut self, asker: Asker) {
        if !self.0.is_empty() {
            self.0.remove(&asker);
        }
    }

    /// Whether an older writer is waiting for `key`. It is in the wait queue of only one of its keys.
    pub fn has_older(&self, key: Key, priority: Priority) -> bool {
        self.0.values().any(|(writer, keys)| *writer < priority && keys.contains(&key))
    }
}

/// The stamps and values of the copies that a part writes. It reads and raises a stamp, and sets the next variable.
pub fn written_copies(part: &Part) -> FxHashSet<Key> {
    let read = part.conditions.iter().filter_map(|it| match *it {
        ReadCondition::Version(key, _) if key.index == 0 => Some(key),
        _ => None,
    });
    let read = FxHashSet::from_iter(read);
    let (mut values, mut copies) = (FxHashSet::default(), Vec::new());
    for write in part.writes.iter().filter(|_| !read.is_empty()) {
        match *write {
            Write::Add(key, _) if read.contains(&key) => copies.push(key.var.copy()),
            Write::Set(key, _) => _ = values.insert(key),
            _ => {}
        }
    }
    copies.retain(|[_, value]| values.contains(&value.head()));
    let is_kept = rules::WritersOfCopiesAwaitReaders.kept();
    copies.into_iter().flatten().filter(|_| is_kept).map(|var| var.head()).collect()
}
