//! A hash map for large records that last about as long as a request.
//!
//! A table that held the records themselves would be as large as its busiest moment had made it, and each new record
//! would be copied to a random part of it, which is never in the processor's cache. A box takes the memory that the
//! last record has just given up.

// The methods are those of the standard map.
#![allow(missing_docs)]

use std::hash::Hash;
use std::ops::Index;

use rustc_hash::FxHashMap;

/// See the [module](self).
#[derive(Clone, Debug)]
pub struct BoxedMap<K, V>(FxHashMap<K, Box<V>>);

impl<K, V> Default for BoxedMap<K, V> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<K: Eq + Hash, V> BoxedMap<K, V> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn contains_key(&self, key: &K) -> bool {
        self.0.contains_key(key)
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.0.get(key).map(Box::as_ref)
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.0.get_mut(key).map(Box::as_mut)
    }

    pub fn get_or_insert_with(&mut self, key: K, new: impl FnOnce() -> V) -> &mut V {
        self.0.entry(key).or_insert_with(|| Box::new(new()))
    }

    #[inline]
    pub fn insert(&mut self, key: K, value: impl Into<Box<V>>) -> Option<Box<V>> {
        self.0.insert(key, value.into())
    }

    #[inline]
    pub fn remove(&mut self, key: &K) -> Option<Box<V>> {
        self.0.remove(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.0.iter().map(|(key, value)| (key, &**value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.0.iter_mut().map(|(key, value)| (key, &mut **value))
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.0.values().map(Box::as_ref)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.0.values_mut().map(Box::as_mut)
    }
}

impl<K: Eq + Hash, V> Index<&K> for BoxedMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        &self.0[key]
    }
}
