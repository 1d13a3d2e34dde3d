//! An ordered map that is a sorted vector until it has many entries.
//!
//! Nearly every map of an attempt or a session has only a few entries. A vector of those takes a
//! fraction of a B-tree's code and memory, and its buffer can be used again.

use std::collections::{BTreeMap, btree_map};
use std::ops::{Bound, Index};
use std::slice;

use crate::aside::rarely;

/// The most entries that are kept in the vector.
const FEW: usize = 16;

/// Its methods do what those of [`BTreeMap`] do.
#[derive(Clone)]
pub struct SmallMap<K, V> {
    /// Empty while there is a tree.
    few: Vec<(K, V)>,
    #[expect(clippy::box_collection, reason = "it keeps the usual case small")]
    many: Option<Box<BTreeMap<K, V>>>,
}

/// Empties a vector, which keeps its buffer unless that is large.
#[inline(always)]
pub fn clear<T>(used: &mut Vec<T>) {
    if !used.is_empty() || used.capacity() > FEW {
        rarely(|| if used.capacity() > FEW { *used = Vec::new() } else { used.clear() });
    }
}

impl<K, V> Default for SmallMap<K, V> {
    fn default() -> Self {
        Self { few: Vec::new(), many: None }
    }
}

impl<K: Ord + Copy, V> SmallMap<K, V> {
    pub fn len(&self) -> usize {
        self.many.as_ref().map_or(self.few.len(), |many| many.len())
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.few.is_empty() & self.many.is_none()
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        match &self.many {
            None => self.few.iter().find(|it| it.0 == *key).map(|it| &it.1),
            Some(many) => rarely(|| many.get(key)),
        }
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        match &mut self.many {
            None => self.few.iter_mut().find(|it| it.0 == *key).map(|it| &mut it.1),
            Some(many) => rarely(|| many.get_mut(key)),
        }
    }

    pub fn entry(&mut self, key: K) -> Entry<'_, K, V> {
        Entry(self, key)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        match self.place(key) {
            Some(Ok(at)) => Some(std::mem::replace(&mut self.few[at].1, value)),
            Some(Err(at)) => {
                self.few.insert(at, (key, value));
                None
            }
            None => rarely(|| self.tree().insert(key, value)),
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        if self.many.is_none() {
            return Some(self.few.remove(self.few.iter().position(|it| it.0 == *key)?).1);
        }
        rarely(|| {
            let removed = self.tree().remove(key);
            self.many.take_if(|many| many.is_empty());
            removed
        })
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(&K, &mut V) -> bool) {
        self.few.retain_mut(|(key, value)| is_kept(key, value));
        self.many.take_if(|many| {
            many.retain(is_kept);
            many.is_empty()
        });
    }

    /// It keeps the vector's buffer. Most maps of an attempt are never used, and cost only this test.
    #[inline(always)]
    pub fn clear(&mut self) {
        if !self.is_empty() {
            rarely(|| {
                self.few.clear();
                self.many = None;
            });
        }
    }

    pub fn iter(&self) -> Iter<'_, K, V> {
        match &self.many {
            None => Iter::Few(self.few.iter()),
            Some(many) => rarely(|| Iter::Many(many.range(..))),
        }
    }

    /// The entries whose keys are `first` or greater.
    pub fn iter_from(&self, first: K) -> Iter<'_, K, V> {
        match &self.many {
            None => Iter::Few(self.few[self.few.partition_point(|it| it.0 < first)..].iter()),
            Some(many) => Iter::Many(many.range((Bound::Included(first), Bound::Unbounded))),
        }
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        let few = self.few.iter_mut().map(|(key, value)| (&*key, value));
        few.chain(self.many.iter_mut().flat_map(|many| many.iter_mut()))
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    /// The entries, in order.
    pub fn into_vec(self) -> Vec<(K, V)> {
        match self.many {
            None => self.few,
            Some(many) => rarely(|| many.into_iter().collect()),
        }
    }

    /// Where `key` is in the vector, or else where it goes. It is `None` if the key belongs in the tree.
    fn place(&self, key: K) -> Option<Result<usize, usize>> {
        let at = self.few.iter().take_while(|it| it.0 < key).count();
        match self.few.get(at) {
            Some(found) if found.0 == key => Some(Ok(at)),
            _ => (self.many.is_none() && self.few.len() < FEW).then_some(Err(at)),
        }
    }

    fn tree(&mut self) -> &mut BTreeMap<K, V> {
        self.many.get_or_insert_with(|| Box::new(self.few.drain(..).collect()))
    }
}

/// A key's place in a map.
pub struct Entry<'a, K, V>(&'a mut SmallMap<K, V>, K);

impl<'a, K: Ord + Copy, V> Entry<'a, K, V> {
    pub fn or_insert_with(self, make: impl FnOnce() -> V) -> &'a mut V {
        let Self(map, key) = self;
        match map.place(key) {
            Some(Ok(at)) => &mut map.few[at].1,
            Some(Err(at)) => &mut map.few.insert_mut(at, (key, make())).1,
            None => rarely(|| map.tree().entry(key).or_insert_with(make)),
        }
    }

    pub fn or_insert(self, value: V) -> &'a mut V {
        self.or_insert_with(|| value)
    }

    pub fn or_default(self) -> &'a mut V
    where
        V: Default,
    {
        self.or_insert_with(V::default)
    }
}

pub enum Iter<'a, K, V> {
    Few(slice::Iter<'a, (K, V)>),
    Many(btree_map::Range<'a, K, V>),
}

impl<'a, K, V> Iterator for Iter<'a, K, V> {
    type Item = (&'a K, &'a V);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        match self {
            Self::Few(few) => few.next().map(|(key, value)| (key, value)),
            Self::Many(many) => rarely(|| many.next()),
        }
    }
}

impl<'a, K: Ord + Copy, V> IntoIterator for &'a SmallMap<K, V> {
    type Item = (&'a K, &'a V);
    type IntoIter = Iter<'a, K, V>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<K: Ord + Copy, V> Index<&K> for SmallMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the map has that key")
    }
}

#[test]
fn it_agrees_with_a_tree_as_it_grows_and_shrinks() {
    let mut dice = fastrand::Rng::with_seed(1);
    let (mut map, mut model) = (SmallMap::default(), BTreeMap::new());
    let mut changes_of_form = 0;
    for step in 0..50_000 {
        let (key, was_tree) = (dice.usize(..2 * FEW), map.many.is_some());
        match dice.u8(..4) {
            _ if step % 1700 == 0 => {
                map.clear();
                model.clear();
            }
            _ if step % 330 == 0 => {
                map.retain(|&it, _| it < key);
                model.retain(|&it, _| it < key);
            }
            _ if step % 500 >= 200 => assert_eq!(map.remove(&key), model.remove(&key)),
            0 => assert_eq!(map.remove(&key), model.remove(&key)),
            1 => assert_eq!(map.entry(key).or_insert(step), model.entry(key).or_insert(step)),
            _ => assert_eq!(map.insert(key, step), model.insert(key, step)),
        }
        changes_of_form += usize::from(was_tree != map.many.is_some());
        let key = dice.usize(..2 * FEW);
        assert_eq!((map.len(), map.is_empty()), (model.len(), model.is_empty()));
        assert_eq!(map.get(&key), model.get(&key));
        assert_eq!(map.get_mut(&key), model.get_mut(&key));
        assert!(map.iter().eq(&model) && map.iter_mut().eq(&mut model));
        assert!(map.iter_from(key).eq(model.range(key..)));
        assert_eq!(map.clone().into_vec(), Vec::from_iter(model.clone()));
    }
    assert!(changes_of_form > 100);
}
