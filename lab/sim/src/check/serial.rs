//! The committed transactions, replayed one at a time in the order of their timestamps.

use std::borrow::Cow;
use std::collections::BTreeMap;

use tessel_base::Time;
use tessel_wire::{Key, Timestamp, VarId};

use crate::history::{AttemptId, Commit, History};
use crate::model;
use crate::model::{Act, Op, Thing};
use crate::verdict::{Promise, Verdict};

/// Every value that each key has held.
pub struct Serial<'a> {
    history: &'a History,
    changes: BTreeMap<Key, Vec<Change<'a>>>,
    /// The commits that left a bag with the same items, but perhaps in another order.
    reorderings: BTreeMap<Key, Vec<Change<'a>>>,
}

/// A commit that left a key different.
pub struct Change<'a> {
    pub timestamp: Timestamp,
    pub commit: &'a Commit,
    pub(super) thing: Thing,
}

impl<'a> Serial<'a> {
    /// Fails if some commit saw a state that it could not have seen at its position in the order.
    pub fn replay(history: &'a History) -> Verdict<Self> {
        let mut commits: Vec<_> =
            history.commits.values().filter_map(|c| Some((c.timestamp()?, c))).collect();
        commits.sort_by_key(|(timestamp, _)| *timestamp);
        let mut serial = Self { history, changes: BTreeMap::new(), reorderings: BTreeMap::new() };
        for (timestamp, commit) in commits {
            let ops = &history.attempt(commit.attempt).ops;
            for key in model::keys(ops, |_| true) {
                let before = serial.at(key, timestamp);
                let Some(thing) = before.after(key, ops).filter(Thing::fits) else {
                    return Promise::InOrder.broken(format!(
                        "attempt {:?} committed at {timestamp}, when {key:?} held {before:?}, but did {ops:?}",
                        commit.attempt
                    ));
                };
                let list = match thing != *before {
                    true => &mut serial.changes,
                    false if thing.may_be_reordered(key, ops) => &mut serial.reorderings,
                    false => continue,
                };
                list.entry(key).or_default().push(Change { timestamp, commit, thing });
            }
        }
        Ok(serial)
    }

    pub(super) fn changes(&self, key: Key) -> &[Change<'a>] {
        self.changes.get(&key).map_or(&[], Vec::as_slice)
    }

    /// The commits that may wake a call which has read `key`.
    pub(super) fn news(&self, key: Key) -> impl Iterator<Item = &Change<'a>> {
        self.changes(key).iter().chain(self.reorderings.get(&key).into_iter().flatten())
    }

    /// Every key that some commit changed.
    pub(super) fn keys(&self) -> impl Iterator<Item = Key> {
        self.changes.keys().copied()
    }

    /// What `key` held once every commit up to `timestamp` was applied.
    pub fn at(&self, key: Key, timestamp: Timestamp) -> Cow<'_, Thing> {
        let changes = self.changes(key);
        match changes[..changes.partition_point(|change| change.timestamp <= timestamp)].last() {
            Some(change) => Cow::Borrowed(&change.thing),
            None => Cow::Owned(Thing::at_first(key)),
        }
    }

    /// The hosts' root arrays that have been written to.
    pub(super) fn roots(&self) -> impl Iterator<Item = VarId> {
        self.changes.keys().map(|key| key.var).filter(|&var| var == VarId::root(var.host))
    }

    /// What `var` referred to at `timestamp`.
    pub(super) fn refs(&self, var: VarId, timestamp: Timestamp) -> impl Iterator<Item = VarId> {
        let keys = self.changes.range(var.head()..=var.at(u64::MAX));
        keys.flat_map(move |(&key, _)| self.at(key, timestamp).refs())
            .chain(self.history.copied.listed_by(var))
    }

    /// One timestamp for each state of the keys that an attempt read, as far as it could have seen
    /// them. The latest comes first.
    pub(super) fn moments(&self, id: AttemptId, read: &[Key]) -> Vec<Timestamp> {
        let over = self.over_by(id);
        let changes = read.iter().flat_map(|&key| self.changes(key));
        let timestamps =
            changes.filter(|change| change.commit.sent <= over).map(|change| change.timestamp);
        let mut moments: Vec<_> = timestamps.chain([Timestamp::NEVER]).collect();
        moments.sort_unstable_by(|a, b| b.cmp(a));
        moments.dedup();
        moments
    }

    /// The latest timestamp at which all that an attempt saw was true.
    pub(super) fn place(&self, id: AttemptId) -> Option<Timestamp> {
        self.place_of(id, &self.history.attempt(id).ops)
    }

    /// Like `place`, as if the attempt had done `ops`.
    pub(super) fn place_of(&self, id: AttemptId, ops: &[Op]) -> Option<Timestamp> {
        let read = model::keys(ops, Act::observes);
        self.moments(id, &read).into_iter().find(|&timestamp| self.explains(ops, &read, timestamp))
    }

    fn explains(&self, ops: &[Op], read: &[Key], timestamp: Timestamp) -> bool {
        read.iter()
            .all(|&key| self.at(key, timestamp).after(key, model::as_seen(key, ops)).is_some())
    }

    fn over_by(&self, (call, nth): AttemptId) -> Time {
        let call = &self.history.calls[call];
        let next = call.attempts.get(nth + 1).map(|next| next.began);
        call.attempts[nth].retried.or(next).unwrap_or(call.ended())
    }
}
