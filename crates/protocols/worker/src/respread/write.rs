//! Writing copies to a collection's new parts.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_wire::{Content, Key, Schedule, Span, Value, expiry, limits};

use super::{Cells, Plan};
use crate::{Error, Stop, Tx, rules};

/// An element, or an entry with its expiry and its counts.
#[derive(Clone, PartialEq)]
pub(super) struct Whole {
    pub content: Content,
    /// The index of each counter field's cell, and what that holds.
    pub counts: Box<[(u64, i64)]>,
}

impl Whole {
    /// The cells that it takes up if it is at `key`.
    pub fn cells(&self, key: Key) -> impl Iterator<Item = Key> {
        self.counts.iter().map(move |it| key.var.at(it.0)).chain([key])
    }
}

/// The original that a cell was last given a copy of, and the one that it is to have a copy of now.
pub(super) struct Change {
    pub key: Key,
    pub before: Option<Whole>,
    pub after: Option<Whole>,
}

impl Change {
    /// What the cell of each count is to hold.
    fn counts(&self) -> BTreeMap<Key, i64> {
        let [before, after] =
            [&self.before, &self.after].map(|it| it.iter().flat_map(|it| &it.counts));
        let all = before.map(|&(index, _)| (index, 0)).chain(after.copied());
        all.map(|(index, count)| (self.key.var.at(index), count)).collect()
    }
}

/// As many changes as suit one transaction, unless there are none left.
pub(super) fn next_batch(changes: &mut impl Iterator<Item = Change>) -> Option<Vec<Change>> {
    const CELL_BYTES: usize = 64;
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < limits::VALUE_BYTES / 8
        && let Some(change) = changes.next()
    {
        let weight = |it: &Whole| it.content.weight() + CELL_BYTES * (1 + it.counts.len());
        bytes += change.before.iter().chain(&change.after).map(weight).sum::<usize>();
        batch.push(change);
    }
    Some(batch).filter(|it| !it.is_empty())
}

impl Plan<'_> {
    /// When an original expires by its host's clock for delays, if it does.
    pub(super) fn delay_end_us(&self, whole: &Whole) -> Option<u64> {
        let (Cells::Entries { .. }, Content::Value(entry)) = (&self.cells, &whole.content) else {
            return None;
        };
        if let Schedule::Running { ends_us, .. } = expiry::of(entry)? {
            Some(ends_us)
        } else {
            None
        }
    }

    /// Makes these changes. `left` says how much is left of a delay that has the given end.
    pub(super) async fn apply(
        &self,
        tx: &Tx,
        changes: &[Change],
        left: impl Fn(u64) -> Duration,
    ) -> Result<(), Stop> {
        let mut counts = Vec::new();
        for change in changes {
            match change.before.as_ref().map(|it| &it.content) {
                Some(Content::Count(_)) => counts.push(change.key),
                Some(Content::Value(_)) => counts.extend(change.counts().into_keys()),
                None => {}
            }
        }
        // This fetches them all in one round.
        tx.count_many(&counts).await?;
        for change @ Change { key, before, after } in changes {
            let content = after.as_ref().map(|it| &it.content);
            match (&self.cells, content) {
                (Cells::Elements { fill, .. }, _) => match (fill, content.unwrap_or(fill)) {
                    (&Content::Count(fill), &Content::Count(count)) => {
                        set_count(tx, *key, before.is_none().then_some(fill), count).await?
                    }
                    (_, Content::Value(value)) => tx.write(*key, value.clone())?,
                    _ => return Err(Error::WrongKind(*key).into()),
                },
                (_, None) => set_entry(tx, change, Value::default()).await?,
                (_, Some(Content::Value(entry))) => {
                    let end_us = after.as_ref().and_then(|it| self.delay_end_us(it));
                    let end_us = end_us.filter(|_| rules::DelaysAreCopiedAsDelays.kept());
                    let rest = |end_us| Some(Schedule::Unstarted(Span::Delay, left(end_us)));
                    let restarted = end_us.and_then(|it| expiry::with(entry, rest(it)));
                    set_entry(tx, change, restarted.unwrap_or_else(|| entry.clone())).await?
                }
                _ => return Err(Error::WrongKind(*key).into()),
            }
        }
        Ok(())
    }
}

async fn set_entry(tx: &Tx, change: &Change, entry: Value) -> Result<(), Stop> {
    let (key, is_new) = (change.key, change.before.is_none());
    for (cell, count) in change.counts() {
        set_count(tx, cell, is_new.then_some(0), count).await?;
    }
    tx.write(key, entry)
}

/// It reads the cell unless what that holds is `known`.
async fn set_count(tx: &Tx, key: Key, known: Option<i64>, count: i64) -> Result<(), Stop> {
    let before = if let Some(known) = known { known } else { tx.count(key).await? };
    match count - before {
        0 => Ok(()),
        more @ 1.. => tx.add(key, more),
        less => tx.deduct(key, -less).await,
    }
}
