//! Guessing what an attempt will ask, so that it can be fetched in one round or sent with a wake.
//!
//! A wrong guess costs only time: nothing counts as read until the body asks for it.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};
use tessel_wire::{Access, Ask, Key, Want};

use super::Kind;
use super::locks::Locks;

/// How many sequences of takes a session remembers, and how long each may be.
const MAX_SEQUENCES: usize = 64;
const TAKES: usize = 8;
/// How many read-only kinds of transaction a session remembers.
const MAX_KINDS: usize = 1024;

/// What the last attempt suggests that the next will need.
#[derive(Default)]
pub struct Prefetch {
    /// The first thing that the body asked of each key, items aside.
    pub asks: BTreeMap<Key, Want>,
    /// The bags and queues that it asked for an item, in that order.
    takes: Vec<Key>,
    pub changes: Vec<(Key, Access)>,
    /// Whether it is likely to do no more than replace values that it reads.
    pub may_batch: bool,
}

impl Prefetch {
    pub fn note(&mut self, key: Key, want: &Want) {
        if !matches!(want, Want::Item { .. }) {
            self.asks.entry(key).or_insert_with(|| want.clone());
        } else if self.takes.len() < TAKES && !self.takes.contains(&key) {
            self.takes.push(key);
        }
    }

    pub fn takes(&self) -> &[Key] {
        &self.takes
    }

    /// The asks for an attempt with these locks. Guesses go last, since the answer may stop there.
    pub fn asks(&self, locks: &mut Locks) -> Vec<Ask> {
        let asks = self.asks.iter().map(|(&key, want)| locks.ask(key, want.clone()));
        let mut asks: Vec<_> = asks.collect();
        locks.cover(&self.changes, &mut asks);
        asks.extend(locks.speculative_takes(&self.takes));
        if self.may_batch && self.takes.is_empty() {
            locks.offer_to_ride(&mut asks);
        }
        asks
    }
}

/// For a bag or queue, those that this session went on to when it last found it empty.
#[derive(Default)]
pub struct TakeHistory(FxHashMap<Key, Vec<Key>>);

impl TakeHistory {
    pub fn after(&self, first: Key) -> &[Key] {
        self.0.get(&first).map_or(&[], Vec::as_slice)
    }

    pub fn learn(&mut self, first: Key, rest: &[Key]) {
        if self.after(first) != rest {
            if self.0.len() == MAX_SEQUENCES {
                self.0.clear();
            }
            self.0.insert(first, rest.to_vec());
        }
    }
}

/// The kinds of transaction whose last call only read, and needed just one answer from one host.
/// The next such call asks for that answer to be confirmed with it.
#[derive(Default)]
pub struct ReadOnlyKinds(FxHashSet<Kind>);

impl ReadOnlyKinds {
    pub fn contains(&self, kind: Kind) -> bool {
        self.0.contains(&kind)
    }

    pub fn learn(&mut self, kind: Kind, is_read_only: bool) {
        if !is_read_only {
            self.0.remove(&kind);
        } else if self.0.insert(kind) && self.0.len() > MAX_KINDS {
            self.0.clear();
        }
    }
}
