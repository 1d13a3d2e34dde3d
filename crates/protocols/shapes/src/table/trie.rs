//! The written elements of a table, in a burst trie (Heinz, Zobel and Williams) that clones share.
//!
//! A table's indexes are hashes, so their leading bits say where an element is without any search.
//! A lookup among millions then misses the processor's cache about three times, where a B-tree's
//! misses it a dozen times. Indexes that are not spread evenly cost a longer path, of at most
//! twelve branches, and a scan of one leaf.

use std::iter::{from_fn, repeat_n};
use std::mem;

use smallvec::SmallVec;
use tessel_wire::{Cell, Content, Timestamp};
use triomphe::Arc;

use crate::sharing::{prefetch_shared, unshare};

/// How many bits of an index each branch looks at.
const BRANCH_BITS: u32 = 5;
const CHILDREN: usize = 1 << BRANCH_BITS;
/// A leaf that would grow past this becomes a branch. A write to a shared leaf copies all of it.
const LEAF_ENTRIES: usize = 64;

type Entry = (u64, Cell);

/// What a leaf's spare room holds.
const UNUSED: Entry = (0, Cell { version: Timestamp::NEVER, content: Content::Count(0) });

#[derive(Clone, Debug, Default)]
pub struct Trie {
    root: Node,
    len: usize,
}

#[derive(Clone, Debug, Default)]
enum Node {
    #[default]
    Empty,
    /// `len` entries in order, and then room for more.
    Leaf { len: u8, entries: Arc<[Entry]> },
    /// At least one child is not empty.
    Branch(Arc<[Node; CHILDREN]>),
}

/// The child to follow, given the bits of an index that no branch has looked at yet.
fn child_for(rest: u64) -> usize {
    (rest >> (u64::BITS - BRANCH_BITS)) as usize
}

/// Where those bits would be among `len` entries that are spread evenly.
fn likely_place(rest: u64, len: usize) -> usize {
    ((u128::from(rest) * len as u128) >> u64::BITS) as usize
}

/// Where `index` is in a leaf, or else where it belongs.
fn search(entries: &[Entry], index: u64, rest: u64) -> Result<usize, usize> {
    let mut place = likely_place(rest, entries.len());
    while place > 0 && entries[place - 1].0 >= index {
        place -= 1;
    }
    place += entries[place..].iter().take_while(|entry| entry.0 < index).count();
    if entries.get(place).is_some_and(|entry| entry.0 == index) { Ok(place) } else { Err(place) }
}

impl Trie {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, index: u64) -> Option<&Cell> {
        let (mut node, mut rest) = (&self.root, index);
        while let Node::Branch(children) = node {
            (node, rest) = (&children[child_for(rest)], rest << BRANCH_BITS);
        }
        let entries = node.entries();
        search(entries, index, rest).ok().map(|place| &entries[place].1)
    }

    pub fn insert(&mut self, index: u64, cell: Cell) -> Option<Cell> {
        let old = self.root.insert((index, cell), 0);
        self.len += usize::from(old.is_none());
        old
    }

    pub fn remove(&mut self, index: u64) -> Option<Cell> {
        let old = self.root.remove(index, index);
        self.len -= usize::from(old.is_some());
        old
    }

    /// The entries from `first` on, in order.
    pub fn iter_from(&self, first: u64) -> impl Iterator<Item = &Entry> {
        let mut next = Some(first);
        from_fn(move || self.next_run(&mut next)).flatten()
    }

    /// All the entries, in order. The iterator drops each leaf as it goes, so that later writes to a
    /// clone copy nothing there.
    pub fn into_entries(self) -> impl Iterator<Item = Entry> + Send {
        let mut left = vec![self.root];
        let next_node = move || {
            let node = left.pop()?;
            if let Node::Branch(children) = &node {
                left.extend(children.iter().rev().cloned());
            }
            Some(node.entries().to_vec())
        };
        from_fn(next_node).flatten()
    }

    /// The entries of one leaf from the index `next` on. It moves `next` past them.
    fn next_run(&self, next: &mut Option<u64>) -> Option<&[Entry]> {
        let run = next.and_then(|first| self.root.run_from(first, first))?;
        *next = run.last()?.0.checked_add(1);
        Some(run)
    }
}

/// The same entries may lie in different leaves, since removals join none.
impl PartialEq for Trie {
    fn eq(&self, other: &Self) -> bool {
        self.len == other.len && self.iter_from(0).eq(other.iter_from(0))
    }
}

impl Node {
    /// None unless it is a leaf.
    fn entries(&self) -> &[Entry] {
        if let Self::Leaf { len, entries } = self { &entries[..usize::from(*len)] } else { &[] }
    }

    /// The branches above have looked at `bits_used` bits.
    fn insert(&mut self, new: Entry, bits_used: u32) -> Option<Cell> {
        let rest = new.0 << bits_used;
        let (len, entries) = match self {
            Self::Branch(children) => {
                let child = &mut Arc::make_mut(children)[child_for(rest)];
                return child.insert(new, bits_used + BRANCH_BITS);
            }
            Self::Empty => {
                *self = Self::Leaf { len: 1, entries: [new].into_iter().collect() };
                return None;
            }
            Self::Leaf { len, entries } => (len, entries),
        };
        let used = usize::from(*len);
        match search(&entries[..used], new.0, rest) {
            Ok(place) => return Some(mem::replace(&mut unshare(entries)[place], new).1),
            Err(_) if used == LEAF_ENTRIES => {
                let mut branch = Self::Branch(Arc::default());
                drain(entries).chain([new]).for_each(|entry| _ = branch.insert(entry, bits_used));
                *self = branch;
            }
            Err(place) => {
                if used == entries.len() {
                    *entries = drain(entries).chain(repeat_n(UNUSED, room_after(used))).collect();
                }
                let moved = &mut unshare(entries)[place..=used];
                moved.rotate_right(1);
                moved[0] = new;
                *len += 1;
            }
        }
        None
    }

    fn remove(&mut self, index: u64, rest: u64) -> Option<Cell> {
        let (old, is_empty) = match self {
            Self::Empty => return None,
            Self::Branch(children) => {
                let children = Arc::make_mut(children);
                let old = children[child_for(rest)].remove(index, rest << BRANCH_BITS)?;
                (old, children.iter().all(|child| matches!(child, Self::Empty)))
            }
            Self::Leaf { len, entries } => {
                let used = usize::from(*len);
                let place = search(&entries[..used], index, rest).ok()?;
                let moved = &mut unshare(entries)[place..used];
                let (_, old) = mem::replace(&mut moved[0], UNUSED);
                moved.rotate_left(1);
                *len -= 1;
                (old, *len == 0)
            }
        };
        if is_empty {
            *self = Self::Empty;
        }
        Some(old)
    }

    /// The entries from the index `first` on, of the first leaf that has any.
    fn run_from(&self, first: u64, rest: u64) -> Option<&[Entry]> {
        let Self::Branch(children) = self else {
            let entries = self.entries();
            let run = &entries[entries.partition_point(|entry| entry.0 < first)..];
            return (!run.is_empty()).then_some(run);
        };
        let (child, later) = children[child_for(rest)..].split_first()?;
        let run = child.run_from(first, rest << BRANCH_BITS);
        run.or_else(|| later.iter().find_map(|child| child.run_from(first, 0)))
    }
}

/// How much a full leaf of `used` entries grows.
fn room_after(used: usize) -> usize {
    used.div_ceil(3).min(LEAF_ENTRIES - used)
}

/// Moves the entries out. Cloning them would touch the reference count of every value.
fn drain(entries: &mut Arc<[Entry]>) -> impl Iterator<Item = Entry> {
    unshare(entries).iter_mut().map(|entry| mem::replace(entry, UNUSED))
}

/// Prefetches these elements into the processor's cache. All go down one level at a time.
pub fn prefetch<'a>(elements: impl Iterator<Item = (&'a Trie, u64)>) {
    let mut paths: SmallVec<[_; 64]> = elements.map(|(trie, index)| (&trie.root, index)).collect();
    while !paths.is_empty() {
        paths.retain(|path| match *path {
            (Node::Branch(children), rest) => {
                prefetch_shared(&children[..], child_for(rest));
                *path = (&children[child_for(rest)], rest << BRANCH_BITS);
                true
            }
            (leaf, rest) => {
                prefetch_shared(leaf.entries(), likely_place(rest, leaf.entries().len()));
                false
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    /// Hashes, and runs of neighbours at both ends of the range.
    fn index() -> impl Strategy<Value = u64> {
        let hashed = (0..300_u64).prop_map(|it| it.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        prop_oneof![hashed, 0..150_u64, (0..150_u64).prop_map(|it| u64::MAX - it)]
    }

    proptest! {
        #[test]
        fn it_agrees_with_a_sorted_map_and_its_clones_keep_what_they_had(
            steps in prop::collection::vec((index(), prop::option::weighted(0.8, 0..9_i64)), 0..900),
        ) {
            let (mut trie, mut model, mut clones) = (Trie::default(), BTreeMap::new(), Vec::new());
            for (step, (index, count)) in steps.into_iter().enumerate() {
                match count.map(|it| Cell { version: Timestamp(1), content: Content::Count(it) }) {
                    Some(cell) => assert_eq!(trie.insert(index, cell.clone()), model.insert(index, cell)),
                    None => assert_eq!(trie.remove(index), model.remove(&index)),
                }
                prefetch([(&trie, index)].into_iter());
                assert_eq!((trie.get(index), trie.len()), (model.get(&index), model.len()));
                if step % 50 == 0 {
                    assert!(trie.iter_from(index).map(|it| (&it.0, &it.1)).eq(model.range(index..)));
                    clones.push((trie.clone(), model.clone()));
                }
            }
            model.into_iter().for_each(|(index, cell)| assert_eq!(trie.remove(index), Some(cell)));
            assert!(matches!(trie.root, Node::Empty), "an empty trie takes no room");
            for (clone, model) in clones {
                assert!(clone.into_entries().eq(model));
            }
        }
    }
}
