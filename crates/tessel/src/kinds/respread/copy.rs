//! Bringing a collection's new parts level with its old ones.
//!
//! The copier remembers all that it has written, so each pass writes only what has changed since the last.
//! But a host may itself remove an entry that expires. So an entry is always written together with its
//! counts, and a cell that has been written before is read first.

use std::cell::{Cell, RefCell};
use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use futures_util::future::join_all;
use tessel_wire::snapshot::Contents;
use tessel_wire::{Content, Key, Value, VarId, limits};

use crate::key::{Places, has_one_form};
use crate::kinds::map::note_turnover;
use crate::kinds::record_map::layout::RecordLayout;
use crate::kinds::spread::place_of;
use crate::{AnyHandle, Attempt, Dynamic, Error, Id, Kind, Result, Tessel, Tx, value};

const SNAPSHOT_LIFE: Duration = Duration::from_secs(3600);
/// How often a pass starts again because its snapshot was lost. What it has written need not be written again.
const RESTARTS: usize = 8;

pub(super) struct Copier<'a> {
    tessel: &'a Tessel,
    whole: Id,
    old: &'a [Id],
    new: &'a [AnyHandle],
    /// What the elements of the new parts held at first, if those are arrays.
    fill: Option<Content>,
    /// Each cell that has been written, with the number of the last pass that has found its original.
    written: RefCell<HashMap<Key, (Content, u32)>>,
    /// Why a write has failed. The new parts then lack some of what is `written`.
    failure: Cell<Option<Error>>,
    passes: Cell<u32>,
    changes: Cell<u64>,
}

/// A cell of a new part, and what its original holds.
type Found = (Key, Content);

#[derive(Clone)]
struct Change {
    key: Key,
    before: Content,
    after: Content,
}

/// A scan of a table's values. It is much quicker than reading them, but does not give their indexes.
struct Values {
    ahead: VecDeque<Value>,
    next: Option<u64>,
}

impl Values {
    async fn take(&mut self, snapshot: &Tx, table: VarId, count: usize) -> Attempt<Vec<Value>> {
        while self.ahead.len() < count {
            let mislabelled = || Error::Mislabelled(table.head());
            let page = snapshot.core.scan(table.at(self.next.ok_or_else(mislabelled)?)).await?;
            snapshot.core.scan_ahead(page.next.map(|next| table.at(next)))?;
            let Contents::Values(values) = page.contents else { return Err(mislabelled().into()) };
            self.ahead.extend(values);
            self.next = page.next;
        }
        Ok(self.ahead.drain(..count).collect())
    }
}

impl<'a> Copier<'a> {
    pub fn new(
        tessel: &'a Tessel,
        whole: Id,
        old: &'a [Id],
        new: &'a [AnyHandle],
        fill: Option<Content>,
    ) -> Self {
        let (written, failure, passes, changes) = Default::default();
        Self { tessel, whole, old, new, fill, written, failure, passes, changes }
    }

    /// Gives the new parts what the old ones hold in one snapshot. Returns how many cells it has changed.
    pub async fn pass(&self) -> Result<u64> {
        for restarts in 0.. {
            self.passes.update(|passes| passes + 1);
            // No part's copying is dropped when another's fails, since its commit would be in doubt.
            let copy = async |snapshot: &Tx| {
                let parts = (0..self.old.len()).map(|place| self.copy_part(snapshot, place));
                join_all(parts).await.into_iter().collect()
            };
            let read = self.tessel.snapshot_for(SNAPSHOT_LIFE, copy).await;
            self.failure.take().map_or(Ok(()), Err)?;
            match read {
                Ok(()) => break,
                Err(Error::Snapshot(_) | Error::Unreachable(_)) if restarts < RESTARTS => {}
                Err(error) => return Err(error),
            }
        }
        let is_gone = |_: &Key, (_, pass): &mut (Content, u32)| *pass != self.passes.get();
        let empty = |(key, (before, _))| Change { key, after: self.blank(&before), before };
        let removals = Vec::from_iter(self.written.borrow_mut().extract_if(is_gone).map(empty));
        self.write(&removals).await?;
        Ok(self.changes.take())
    }

    async fn copy_part(&self, snapshot: &Tx, place: usize) -> Attempt<()> {
        let (mut next, mut values) = (Some(0), Values { ahead: VecDeque::new(), next: Some(0) });
        while let Some(from) = next {
            let found;
            (found, next) = match self.fill {
                Some(_) => self.read_elements(snapshot, place, from).await?,
                None => self.read_entries(snapshot, place, from, &mut values).await?,
            };
            if let Err(error) = self.write(&self.compare(found)?).await {
                self.failure.set(Some(error));
                break;
            }
        }
        Ok(())
    }

    async fn read_elements(
        &self,
        snapshot: &Tx,
        place: usize,
        from: u64,
    ) -> Attempt<(Vec<Found>, Option<u64>)> {
        let (part, count) = (self.old[place].var, self.new.len() as u64);
        let page = snapshot.core.scan(part.at(from)).await?;
        snapshot.core.scan_ahead(page.next.map(|next| part.at(next)))?;
        let indexes = (from..).map(|index| index * self.old.len() as u64 + place as u64);
        let keys = indexes.map(|it| self.new[(it % count) as usize].id().var.at(it / count));
        let found = match page.contents {
            Contents::Counts(counts) => keys.zip(counts.into_iter().map(Content::Count)).collect(),
            Contents::Values(values) => keys.zip(values.into_iter().map(Content::Value)).collect(),
        };
        Ok((found, page.next))
    }

    async fn read_entries(
        &self,
        snapshot: &Tx,
        place: usize,
        from: u64,
        values: &mut Values,
    ) -> Attempt<(Vec<Found>, Option<u64>)> {
        let part = self.old[place].var;
        let listing = snapshot.core.list(part, from).await?;
        let values = values.take(snapshot, part, listing.indexes.len()).await?;
        let (mut found, mut counts) = (Vec::new(), Vec::new());
        for (cell, stored) in listing.indexes.iter().map(|&index| part.at(index)).zip(values) {
            let entry = entries_in(&stored).into_iter().next();
            let (key, mut record) = entry.ok_or(Error::Mislabelled(cell))?;
            let hash = self.hash_of(snapshot, cell.index, &key)?;
            let table = self.new[place_of(hash, self.new.len())].id().var;
            if self.whole.kind == Kind::RecordMap {
                counts.extend(RecordLayout::pointers(&mut record).map(|it| table.at(it.0)));
            }
            found.push((table.at(cell.index), Content::Value(stored)));
        }
        let originals = Vec::from_iter(counts.iter().map(|count| part.at(count.index)));
        let stored = snapshot.core.count_many(&originals).await?;
        found.extend(counts.into_iter().zip(stored.into_iter().map(Content::Count)));
        Ok((found, listing.next))
    }

    /// The hash that chooses a part for the entry at `index`. Earlier versions had two for some keys.
    fn hash_of(&self, tx: &Tx, index: u64, key: &Dynamic) -> Result<u64> {
        if self.whole.kind == Kind::RecordMap {
            return Ok(RecordLayout::first_hash_at(index));
        }
        if has_one_form(key) {
            return Ok(index);
        }
        let Places { earlier, earlier_spread, .. } = Places::of(tx, key, self.whole)?;
        Ok(if earlier.iter().any(|it| it.index == index) { earlier_spread[0] } else { index })
    }

    /// Notes what these cells are to hold, and returns those that do not hold it yet.
    fn compare(&self, found: Vec<Found>) -> Result<Vec<Change>> {
        let (mut written, mut changes) = (self.written.borrow_mut(), Vec::new());
        let pass = self.passes.get();
        for (key, after) in found {
            let before = match written.entry(key) {
                Entry::Occupied(entry) if entry.get().1 == pass => {
                    let why = "two keys with the same hash would be in one part";
                    return Err(Error::Invalid(format!("{why}; try another number of hosts")));
                }
                Entry::Occupied(mut entry) => entry.insert((after.clone(), pass)).0,
                Entry::Vacant(_) if self.fill.as_ref() == Some(&after) => continue,
                Entry::Vacant(entry) => self.blank(&entry.insert((after.clone(), pass)).0),
            };
            changes.push(Change { key, before, after });
        }
        let wholes = changes.chunk_by(|_, next| self.is_field(next));
        let changed = wholes.filter(|whole| whole.iter().any(|it| it.before != it.after));
        Ok(changed.flatten().cloned().collect())
    }

    /// Whether this is a count of the record before it.
    fn is_field(&self, change: &Change) -> bool {
        self.fill.is_none() && matches!(change.after, Content::Count(1..))
    }

    /// What a new part holds at first, in a cell that is of the same kind as `content`.
    fn blank(&self, content: &Content) -> Content {
        self.fill.clone().unwrap_or_else(|| match content {
            Content::Count(_) => Content::Count(0),
            Content::Value(_) => Content::Value(Value::default()),
        })
    }

    async fn write(&self, mut changes: &[Change]) -> Result<()> {
        while !changes.is_empty() {
            let mut bytes = 0;
            let fits = |change: &&Change| {
                let had_room = bytes < limits::VALUE_BYTES / 8;
                bytes += size_of::<Change>() + change.after.weight();
                had_room || self.is_field(change)
            };
            let batch;
            (batch, changes) = changes.split_at(changes.iter().take_while(fits).count());
            let refs = batch.iter().flat_map(|change| change.after.refs());
            let _holds = Vec::from_iter(refs.map(|&var| self.tessel.link().worker.adopt(var)));
            self.tessel.atomically(async |tx| self.apply(tx, batch).await).await?;
            self.changes.update(|changes| changes + batch.len() as u64);
        }
        Ok(())
    }

    async fn apply(&self, tx: &Tx, changes: &[Change]) -> Attempt<()> {
        let is_rewrite = |change: &Change| change.before != self.blank(&change.before);
        let keys = |of_counts| {
            let suits = |it: &&Change| matches!(it.before, Content::Count(_)) == of_counts;
            Vec::from_iter(
                changes.iter().filter(|it| is_rewrite(it)).filter(suits).map(|it| it.key),
            )
        };
        // This fetches them all in one round.
        tx.core.read_records(&keys(false), &keys(true)).await?;
        for change @ &Change { key, .. } in changes {
            match (&change.before, &change.after) {
                (&Content::Count(blank), &Content::Count(after)) => {
                    let before = if is_rewrite(change) { tx.core.count(key).await? } else { blank };
                    match after - before {
                        more @ 0.. => tx.core.add(key, more)?,
                        less => tx.core.deduct(key, -less).await?,
                    }
                }
                (_, Content::Value(after)) if self.fill.is_some() => {
                    tx.core.write(key, after.clone())?
                }
                (_, Content::Value(after)) => {
                    let had =
                        if is_rewrite(change) { count_entries(&tx.core.reread(key)?) } else { 0 };
                    let has = count_entries(after);
                    (0..had.abs_diff(has))
                        .try_for_each(|_| note_turnover(tx, key.var, has < had))?;
                    tx.core.write(key, after.clone())?;
                }
                _ => return Err(Error::Mislabelled(self.whole.var.head()).into()),
            }
        }
        Ok(())
    }
}

fn entries_in(cell: &Value) -> Vec<(Dynamic, Dynamic)> {
    value::parse(cell).unwrap_or_default()
}

fn count_entries(cell: &Value) -> u32 {
    rmp::decode::read_array_len(&mut cell.bytes()).unwrap_or(0)
}
