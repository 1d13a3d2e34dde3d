//! Visiting a hash table's entries over many turns, while the table changes.

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

/// A hash table that a [`Cursor`] can walk. Entries must leave it by `swap_remove`.
pub type WalkableMap<K, V> = IndexMap<K, V, FxBuildHasher>;

/// How far a walk over a [`WalkableMap`] has come. The default one has ended.
///
/// A walk goes from the last entry to the first, and a removal moves only the last. So it reaches every entry that
/// is there throughout. It may also reach newer ones, and some twice, but it takes no more steps than there were entries.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cursor {
    unvisited: usize,
}

impl Cursor {
    /// Begins a walk.
    pub fn over<K, V>(map: &WalkableMap<K, V>) -> Self {
        Self { unvisited: map.len() }
    }

    /// Whether the walk has ended.
    pub fn is_done(self) -> bool {
        self.unvisited == 0
    }

    /// The next key.
    pub fn next<K: Copy, V>(&mut self, map: &WalkableMap<K, V>) -> Option<K> {
        let next = self.unvisited.min(map.len()).checked_sub(1);
        self.unvisited = next.unwrap_or(0);
        map.get_index(next?).map(|(&key, _)| key)
    }
}

#[test]
fn a_walk_reaches_every_entry_that_stays_whatever_else_comes_and_goes() {
    for stride in 1..20 {
        let mut map: WalkableMap<u32, ()> = (0..100).map(|key| (key, ())).collect();
        let (mut cursor, mut seen) = (Cursor::over(&map), Vec::new());
        while !cursor.is_done() {
            seen.extend(cursor.next(&map));
            let step = seen.len() as u32;
            map.swap_remove(&(step * stride % 100 * 2));
            map.extend(step.is_multiple_of(stride).then_some((1000 + step, ())));
        }
        assert!(seen.len() <= 100 && map.keys().all(|key| *key >= 100 || seen.contains(key)));
    }
}
