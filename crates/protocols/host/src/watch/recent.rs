//! Where in the log each key's latest versions become durable.
//!
//! Timestamps cannot always tell. A commit across hosts is logged when it is decided, which may be
//! after commits with later timestamps have become durable. So this indexes the log's undurable
//! changes by key. The index is brought up to date only when it is asked, and then reads each
//! mutation about once.

use rustc_hash::FxHashMap;
use tessel_state::{Changed, Position, SpeculativeState};
use tessel_wire::{Key, Timestamp, VarId};

/// One version that a key has had.
#[derive(Clone, Copy, Debug)]
pub struct Version {
    pub timestamp: Timestamp,
    pub is_empty: bool,
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct RecentChanges {
    /// Each key's changes in order, with the version that each replaced if that is known.
    replaced: FxHashMap<Key, Vec<(Position, Option<Version>)>>,
    created: FxHashMap<VarId, Position>,
    indexed_to: Position,
    /// Once this is durable the index is built afresh, so that it does not grow for ever.
    stale_at: Position,
}

impl RecentChanges {
    pub fn settle(&mut self, durable: Position) {
        if self.stale_at <= durable && self.indexed_to != Position::default() {
            *self = Self::default();
        }
    }

    /// The versions of `key` that have been replaced but not yet durably, oldest first, each with the
    /// position at which it becomes durable itself. Also returns that position for its current version.
    pub fn history(
        &mut self,
        key: Key,
        speculative: &SpeculativeState,
    ) -> (impl Iterator<Item = (Position, Option<Version>)>, Position) {
        self.catch_up(speculative);
        let durable = speculative.durable();
        let all = self.replaced.get(&key).map_or(&[][..], Vec::as_slice);
        let changes = &all[all.partition_point(|&(at, _)| at <= durable)..];
        let first = self.created.get(&key.var).map_or(durable, |&at| at.max(durable));
        let written = [first].into_iter().chain(changes.iter().map(|&(at, _)| at));
        let current = changes.last().map_or(first, |&(at, _)| at);
        (written.zip(changes.iter().map(|&(_, old)| old)), current)
    }

    fn catch_up(&mut self, speculative: &SpeculativeState) {
        if self.indexed_to == Position::default() {
            self.stale_at = speculative.head();
        }
        for (at, changed) in speculative.changes_after(self.indexed_to) {
            let version = |cell: &tessel_wire::Cell| Version {
                timestamp: cell.version,
                is_empty: cell.content.weight() == 0,
            };
            let mut replace = |key, old: Option<_>| {
                self.replaced.entry(key).or_default().push((at, old.map(version)))
            };
            match changed {
                Changed::Created(var) => _ = self.created.insert(var, at),
                Changed::Key(key, old) => replace(key, old),
                Changed::JobStep(key, old) => replace(key, Some(old)),
            }
        }
        self.indexed_to = speculative.head();
    }
}
