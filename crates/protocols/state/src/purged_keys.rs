//! The tombstones that a host has purged lately. See [`Mutation::PurgedKey`](tessel_wire::log::Mutation).

use imbl::{OrdMap, OrdSet};
use tessel_wire::{Key, Timestamp, VarId};

/// See the [module](self). Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PurgedKeys {
    pub(super) versions: OrdMap<Key, Timestamp>,
    /// Those that are not of a table's head.
    by_version: OrdSet<(Timestamp, Key)>,
}

impl PurgedKeys {
    /// The record for `key`.
    pub fn get(&self, key: Key) -> Option<Timestamp> {
        self.versions.get(&key).copied()
    }

    /// The oldest record of a tombstone, if there are more than `limit`.
    pub fn beyond(&self, limit: usize) -> Option<(Timestamp, Key)> {
        self.by_version.get_min().copied().filter(|_| self.by_version.len() > limit)
    }

    /// Whether any tombstone of this table has a record.
    pub fn has_any_of(&self, table: VarId) -> bool {
        self.versions.get_next(&table.at(1)).is_some_and(|(key, _)| key.var == table)
    }

    /// Returns the old record.
    pub(super) fn set(&mut self, key: Key, new: Option<Timestamp>) -> Option<Timestamp> {
        let old = match new {
            Some(version) => self.versions.insert(key, version),
            None => self.versions.remove(&key),
        };
        old.inspect(|&version| _ = self.by_version.remove(&(version, key)));
        self.by_version.extend(new.filter(|_| key != key.var.head()).map(|version| (version, key)));
        old
    }
}
