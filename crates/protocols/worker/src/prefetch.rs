//! Predicting what an attempt will ask, so that it can be fetched in one round or sent with a
//! wakeup.
//!
//! A wrong prediction costs only time, because nothing counts as read until the body asks for it.

use std::hint::cold_path;

use rustc_hash::FxHashMap;
use tessel_wire::{Access, Ask, Key, Want};

use super::locks::Locks;
use super::small_map::{SmallMap, clear};
use super::view::View;
use super::{Kind, rules};

/// How many sequences of takes a session remembers, and how long each may be.
const MAX_SEQUENCES: usize = 64;
const TAKES: usize = 8;
/// How many kinds of transaction a session remembers the patterns of.
const MAX_KINDS: usize = 1024;

/// What the last attempt suggests that the next will need.
#[derive(Default)]
pub struct Prefetch {
    /// The first thing that the body asked of each key, items aside.
    pub asks: SmallMap<Key, Want>,
    /// The bags and queues that it asked for an item, in that order.
    takes: Vec<Key>,
    pub changes: Vec<(Key, Access)>,
    /// Whether the attempt is likely to end in a commit that a batch could take.
    pub may_batch: bool,
}

impl Prefetch {
    /// Makes it as new, but for its buffers.
    #[inline(always)]
    pub fn clear(&mut self) {
        let Self { asks, takes, changes, may_batch } = self;
        asks.clear();
        clear(takes);
        clear(changes);
        *may_batch = false;
    }

    pub fn note(&mut self, key: Key, want: &Want) {
        // A rerun draws other ids, and no job is reserved for a call until its body asks for one.
        if want.is_claim() || matches!(want, Want::Jobs(question) if !question.own.is_empty()) {
            return;
        }
        if !matches!(want, Want::Item { .. }) {
            self.asks.entry(key).or_insert_with(|| want.clone());
        } else if self.takes.len() < TAKES && !self.takes.contains(&key) {
            self.takes.push(key);
        }
    }

    /// Asks for the exact count wherever the attempt with this `view` found one out of bounds. A host
    /// takes no shared lock for that answer, since a call that gets it usually parks.
    pub fn lock_shortfalls(&mut self, view: &View) {
        for (&key, want) in self.asks.iter_mut() {
            if matches!(want, Want::Within(_))
                && view.known(key).is_some_and(|it| it.exact.is_some())
            {
                *want = Want::Exact;
            }
        }
    }

    /// Reserves no item for the rerun.
    pub fn forget_takes(&mut self) {
        self.takes.clear();
    }

    /// Whether its asks may have to wait behind other consumers.
    pub fn may_queue_up(&self) -> bool {
        !self.takes.is_empty() && rules::TakesQueueUpInReruns.kept()
    }

    pub fn takes(&self) -> &[Key] {
        &self.takes
    }

    /// The takes, split wherever the body turned to another host.
    ///
    /// Only one of these runs is asked for at a time. Otherwise a consumer could hold an item on one host,
    /// while it waited at another for an item whose holder was waiting for the first.
    pub fn runs(&self) -> impl DoubleEndedIterator<Item = &[Key]> {
        self.takes.chunk_by(|a, b| a.host() == b.host())
    }

    /// The asks for an attempt with these locks. Speculative takes go last, since the answer may
    /// stop there.
    pub fn asks(&self, locks: &mut Locks) -> Vec<Ask> {
        let asks = self.asks.iter().map(|(&key, want)| locks.ask(key, want.clone()));
        let mut asks: Vec<_> = asks.collect();
        locks.cover(&self.changes, &mut asks);
        asks.extend(locks.speculative_takes(self.runs().next_back().unwrap_or_default()));
        if self.may_batch && self.takes.is_empty() {
            locks.offer_to_batch(&mut asks);
        }
        asks
    }
}

/// For each bag or queue, the ones that this session tried next when it last found that one empty.
#[derive(Default)]
pub struct TakeHistory(FxHashMap<Key, Vec<Key>>);

impl TakeHistory {
    pub fn after(&self, first: Key) -> &[Key] {
        self.0.get(&first).map_or(&[], Vec::as_slice)
    }

    #[inline(always)]
    pub fn learn(&mut self, first: Key, rest: &[Key]) {
        if self.after(first) != rest {
            if self.0.len() == MAX_SEQUENCES {
                self.0.clear();
            }
            self.0.insert(first, rest.to_vec());
        }
    }
}

/// How a kind of transaction has lately read. The default is what a new kind is expected to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pattern {
    /// Its last call wrote nothing, and needed one answer from one host. That answer can come confirmed.
    pub is_read_only: bool,
    /// The last of its attempts that ran to its end wrote nothing.
    pub only_reads: bool,
    /// A [guess](crate::guess) would be of no use, as when its last call wrote nothing.
    pub reads_afresh: bool,
    /// The last of its calls that began by popping an item could not have been a member of a batch,
    /// usually because it went on to read more.
    pub pops_alone: bool,
    /// Its last call had several reads under way at once.
    pub joins_reads: bool,
}

/// The pattern of each kind of transaction that the session has run.
#[derive(Default)]
pub struct Patterns(FxHashMap<Kind, Pattern>);

impl Patterns {
    #[inline(always)]
    pub fn of(&self, kind: Kind) -> Pattern {
        self.0.get(&kind).copied().unwrap_or_default()
    }

    pub fn learn(&mut self, kind: Kind, pattern: Pattern) {
        if self.of(kind) != pattern {
            cold_path();
            if self.0.len() == MAX_KINDS {
                self.0.clear();
            }
            self.0.insert(kind, pattern);
        }
    }
}
