//! Interns the states of the state machines, and memoises their steps.
//!
//! Millions of cluster states are combinations of a few thousand states of its state machines. So
//! each machine state is stored once for the life of the process, with the result of each step from
//! it.
//!
//! A state is identified by its `Debug` text, so the shipped types need no extra traits. A new
//! field becomes part of the state automatically, so it can slow the check but cannot escape it.

use std::cmp::Ordering;
use std::fmt::{self, Debug};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Deref;

use dashmap::DashMap;
use rustc_hash::FxBuildHasher;

/// A deterministic state machine.
pub trait Machine: Clone + Debug + 'static {
    type Input: Copy + Eq + Hash;
    type Output: 'static;
    /// Fields that affect no output. States that differ only in these are treated as equal.
    const IDLE_FIELDS: &[&str];

    fn step(&mut self, input: Self::Input) -> Vec<Self::Output>;
}

/// A value that is copied, compared and hashed as cheaply as a number.
pub struct Interned<T: 'static> {
    fingerprint: u64,
    value: &'static T,
}

impl<T: Debug> Interned<T> {
    pub fn new(value: T) -> Self {
        Self { fingerprint: fingerprint(&value, &[]), value: Box::leak(Box::new(value)) }
    }
}

type Stepped<M> = (Interned<M>, &'static [<M as Machine>::Output]);

/// Every state of one kind of machine that has been reached, and every step that has been taken.
pub struct Table<M: Machine> {
    states: DashMap<u64, &'static M, FxBuildHasher>,
    steps: DashMap<(Interned<M>, M::Input), Stepped<M>, FxBuildHasher>,
}

impl<M: Machine> Table<M> {
    pub fn new() -> Self {
        Self { states: DashMap::default(), steps: DashMap::default() }
    }

    pub fn keep(&self, machine: M) -> Interned<M> {
        let fingerprint = fingerprint(&machine, M::IDLE_FIELDS);
        let value = *self.states.entry(fingerprint).or_insert_with(|| Box::leak(Box::new(machine)));
        Interned { fingerprint, value }
    }

    pub fn step(&self, from: Interned<M>, input: M::Input) -> Stepped<M> {
        if let Some(stepped) = self.steps.get(&(from, input)) {
            return *stepped;
        }
        let mut machine = from.value.clone();
        let outputs = machine.step(input);
        *self.steps.entry((from, input)).or_insert((self.keep(machine), outputs.leak()))
    }
}

fn fingerprint(value: &impl Debug, idle: &[&str]) -> u64 {
    hash_items(&mut format!("{value:?}").as_bytes(), false, idle)
}

/// Hashes the text up to the closing bracket. Braces enclose maps, sets and named fields, whose
/// order is ignored.
fn hash_items(text: &mut &[u8], unordered: bool, idle: &[&str]) -> u64 {
    let mut items = Vec::new();
    loop {
        *text = text.trim_ascii_start();
        let is_idle = idle.iter().any(|field| text.starts_with(field.as_bytes()));
        let mut item = DefaultHasher::new();
        let end = loop {
            match text.split_off_first().copied() {
                end @ (None | Some(b',' | b')' | b']' | b'}')) => break end,
                Some(open @ (b'(' | b'[' | b'{')) => {
                    item.write_u64(hash_items(text, open == b'{', idle))
                }
                Some(b' ') => {}
                Some(byte) => item.write_u8(byte),
            }
        };
        items.extend((!is_idle).then(|| item.finish()));
        if end != Some(b',') {
            break;
        }
    }
    if unordered {
        items.sort_unstable();
    }
    let mut all = DefaultHasher::new();
    items.hash(&mut all);
    all.finish()
}

impl<T> Deref for Interned<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value
    }
}

impl<T> Clone for Interned<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Interned<T> {}

impl<T> PartialEq for Interned<T> {
    fn eq(&self, other: &Self) -> bool {
        self.fingerprint == other.fingerprint
    }
}

impl<T> Eq for Interned<T> {}

impl<T> PartialOrd for Interned<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> Ord for Interned<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.fingerprint.cmp(&other.fingerprint)
    }
}

impl<T> Hash for Interned<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.fingerprint);
    }
}

impl<T: Debug> Debug for Interned<T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.value.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash(text: &str) -> u64 {
        hash_items(&mut text.as_bytes(), false, &["count:"])
    }

    #[test]
    fn a_fingerprint_ignores_only_idle_fields_and_the_order_of_a_map() {
        let state = hash("S { map: {1: [2, 3], 4: []}, count: C(1, 2) }");
        assert_eq!(state, hash("S { map: {4: [], 1: [2, 3]}, count: C(7, 7) }"));
        assert_ne!(state, hash("S { map: {1: [3, 2], 4: []}, count: C(1, 2) }"));
        assert_ne!(state, hash("S { map: {4: [2, 3], 1: []}, count: C(1, 2) }"));
        assert_ne!(state, hash("S { map: {1: [2], 4: [3]}, count: C(1, 2) }"));
    }
}
