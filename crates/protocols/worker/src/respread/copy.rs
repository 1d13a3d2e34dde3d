//! Finding what a collection's new parts lack of its old ones.
//!
//! The copier remembers all that it has written, so each pass writes only what has changed since the last.
//!
//! - An entry, its counts and its expiry are one [`Whole`]. They are compared and [written](super::write) together.
//! - An entry that expires after a delay is written with what is left of that, by its old host's clock.
//! - Renewals wait while the old parts are frozen. So the delays that are about to end get that time back.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures_util::future::join_all;
use rustc_hash::{FxHashMap, FxHashSet};
use tessel_base::Time;
use tessel_wire::expiry::count_entries;
use tessel_wire::forward::element_of;
use tessel_wire::pointers::pointers_in;
use tessel_wire::snapshot::Contents;
use tessel_wire::{Content, HostId, Key, Value, VarId};

use super::write::{Change, Whole, next_batch};
use super::{Cells, Plan, error_of, transact};
use crate::{Error, Stop, Tx, Worker, rules};

const SNAPSHOT_LIFE: Duration = Duration::from_secs(3600);
/// How often a pass starts again because its snapshot was lost. What it has written need not be written again.
const RESTARTS: usize = 8;
/// The time that is allowed for the last commit, and for the calls that have waited to run again.
const THAW_ALLOWANCE: Duration = Duration::from_millis(500);
const MAX_EXTENSION: Duration = Duration::from_secs(60);

pub(super) struct Copier<'a> {
    worker: &'a Worker,
    plan: &'a Plan<'a>,
    /// The original of each entry or element that has been written, by its cell in a new part.
    written: RefCell<FxHashMap<Key, Whole>>,
    /// The cells of the new parts for which this pass has found an original.
    found: RefCell<FxHashSet<Key>>,
    changes: Cell<u64>,
}

/// A scan of a table's values. It is much quicker than reading them, but does not give their indexes.
struct Values {
    ahead: VecDeque<Value>,
    next: Option<u64>,
}

impl Values {
    async fn take(
        &mut self,
        snapshot: &Tx,
        table: VarId,
        count: usize,
    ) -> Result<Vec<Value>, Stop> {
        while self.ahead.len() < count {
            let mislabelled = || Error::WrongKind(table.head());
            let page = snapshot.scan(table.at(self.next.ok_or_else(mislabelled)?)).await?;
            snapshot.scan_ahead(page.next.map(|next| table.at(next)))?;
            let Contents::Values(values) = page.contents else { return Err(mislabelled().into()) };
            self.ahead.extend(values);
            self.next = page.next;
        }
        Ok(self.ahead.drain(..count).collect())
    }
}

/// Some originals, each with its cell in a new part, and where the next page starts.
type Page = (Vec<(Key, Whole)>, Option<u64>);

impl<'a> Copier<'a> {
    pub fn new(worker: &'a Worker, plan: &'a Plan<'a>) -> Self {
        let (written, found, changes) = Default::default();
        Self { worker, plan, written, found, changes }
    }

    /// Gives the new parts what the old ones hold in one snapshot. Returns how many cells it has changed.
    pub async fn pass(&self, frozen_since: Option<Time>) -> Result<u64, Error> {
        for restarts in 0.. {
            match self.try_pass(frozen_since).await.map_err(error_of) {
                Ok(()) => break,
                Err(Error::Snapshot(_) | Error::Unreachable(_)) if restarts < RESTARTS => {}
                Err(error) => return Err(error),
            }
        }
        Ok(self.changes.take())
    }

    /// How many entries each new part has, if the parts are tables.
    pub fn lengths(&self) -> BTreeMap<VarId, i64> {
        let mut lengths = BTreeMap::from_iter(self.plan.tables().map(|table| (table, 0)));
        for (key, Whole { content, .. }) in self.written.borrow().iter() {
            if let (Some(len), Content::Value(entry)) = (lengths.get_mut(&key.var), content) {
                *len += count_entries(entry);
            }
        }
        lengths
    }

    async fn try_pass(&self, frozen_since: Option<Time>) -> Result<(), Stop> {
        self.found.borrow_mut().clear();
        let snapshot = self.worker.snapshot(SNAPSHOT_LIFE).await?;
        let (snapshot, old) = (snapshot.tx(), &self.plan.old.vars);
        // No part's copying is dropped when another's fails, since its commit would be in doubt.
        let parts = join_all((0..old.len()).map(|place| self.copy_part(snapshot, place))).await;
        let delayed = parts.into_iter().collect::<Result<Vec<_>, _>>()?;
        let is_gone = |key: &&Key| !self.found.borrow().contains(key);
        let gone =
            Vec::from_iter(self.written.borrow().keys().filter(is_gone).map(|&it| (it, None)));
        self.write(snapshot, old[0].host, gone, Duration::ZERO).await?;
        let Some(since) = frozen_since.filter(|_| rules::FreezesStopDelays.kept()) else {
            return Ok(());
        };
        // These writes prolong the freeze, by less than the pass has taken.
        let extra = ((self.worker.0.driver.now() - since) * 2 + THAW_ALLOWANCE).min(MAX_EXTENSION);
        let extend =
            |(part, keys): (&VarId, _)| self.extend_delays(snapshot, part.host, keys, extra);
        join_all(old.iter().zip(delayed).map(extend)).await.into_iter().collect()
    }

    /// Returns the cells of the copies that expire after a delay.
    async fn copy_part(&self, snapshot: &Tx, place: usize) -> Result<Vec<Key>, Stop> {
        let (part, mut delayed) = (self.plan.old.vars[place], Vec::new());
        let (mut next, mut values) = (Some(0), Values { ahead: VecDeque::new(), next: Some(0) });
        while let Some(from) = next {
            let found;
            (found, next) = match self.plan.cells {
                Cells::Elements { ref fill, .. } => {
                    self.read_elements(snapshot, place, from, fill).await?
                }
                Cells::Entries { has_counts, place } => {
                    self.read_entries(snapshot, part.at(from), &mut values, has_counts, place)
                        .await?
                }
            };
            delayed.extend(
                found.iter().filter(|it| self.plan.delay_end_us(&it.1).is_some()).map(|it| it.0),
            );
            self.write(snapshot, part.host, self.compare(found)?, Duration::ZERO).await?;
        }
        Ok(delayed)
    }

    /// Leaves out the elements that hold the `fill` of the new parts.
    async fn read_elements(
        &self,
        snapshot: &Tx,
        place: usize,
        from: u64,
        fill: &Content,
    ) -> Result<Page, Stop> {
        let Plan { old, new, .. } = self.plan;
        let page = snapshot.scan(old.vars[place].at(from)).await?;
        snapshot.scan_ahead(page.next.map(|next| old.vars[place].at(next)))?;
        let contents = match page.contents {
            Contents::Counts(counts) => Vec::from_iter(counts.into_iter().map(Content::Count)),
            Contents::Values(values) => values.into_iter().map(Content::Value).collect(),
        };
        let copy = |(index, content): (u64, _)| {
            let key = element_of(&new.vars, index * old.vars.len() as u64 + place as u64);
            (key, Whole { content, counts: Box::default() })
        };
        Ok(((from..).zip(contents).filter(|it| it.1 != *fill).map(copy).collect(), page.next))
    }

    async fn read_entries(
        &self,
        snapshot: &Tx,
        Key { var: part, index: from }: Key,
        values: &mut Values,
        has_counts: bool,
        place: impl Fn(Key, &Value) -> Result<usize, Error>,
    ) -> Result<Page, Stop> {
        let listing = snapshot.list(part, from).await?;
        let values = values.take(snapshot, part, listing.indexes.len()).await?;
        let fields = |stored: &Value| match has_counts {
            true => Vec::from_iter(pointers_in(stored).map(|(_, index)| index)),
            false => Vec::new(),
        };
        let cells = Vec::from_iter(values.iter().flat_map(fields).map(|index| part.at(index)));
        let (mut all_counts, mut found) =
            (snapshot.count_many(&cells).await?.into_iter(), Vec::new());
        for (&index, stored) in listing.indexes.iter().zip(values) {
            let key = self.plan.new.vars[place(part.at(index), &stored)?].at(index);
            let counts = fields(&stored).into_iter().zip(&mut all_counts).collect();
            found.push((key, Whole { content: Content::Value(stored), counts }));
        }
        Ok((found, listing.next))
    }

    /// Notes these originals, and returns those that have not been copied as they are now.
    fn compare(&self, page: Vec<(Key, Whole)>) -> Result<Vec<(Key, Option<Whole>)>, Error> {
        let (written, mut found) = (self.written.borrow(), self.found.borrow_mut());
        if !page.iter().flat_map(|(key, whole)| whole.cells(*key)).all(|cell| found.insert(cell)) {
            let why = "two keys with the same hash would be in one part";
            return Err(Error::Invalid(format!("{why}; try another number of hosts")));
        }
        let changed = page.into_iter().filter(|(key, whole)| written.get(key) != Some(whole));
        Ok(changed.map(|(key, whole)| (key, Some(whole))).collect())
    }

    /// Writes again, with `extra` time, those of these copies whose delays would end within that time.
    async fn extend_delays(
        &self,
        snapshot: &Tx,
        origin: HostId,
        keys: Vec<Key>,
        extra: Duration,
    ) -> Result<(), Stop> {
        if keys.is_empty() {
            return Ok(());
        }
        let limit = Time(snapshot.snapshot_reader()?.delay_clock_us(origin).await?) + extra;
        let copies = keys.into_iter().map(|key| (key, self.written.borrow()[&key].clone()));
        let soon = copies.filter(|(_, whole)| self.plan.delay_end_us(whole) <= Some(limit.0));
        self.write(snapshot, origin, soon.map(|(key, it)| (key, Some(it))).collect(), extra).await
    }

    /// Gives each cell a copy of an original from the host `origin`, or empties it.
    async fn write(
        &self,
        snapshot: &Tx,
        origin: HostId,
        cells: Vec<(Key, Option<Whole>)>,
        extra: Duration,
    ) -> Result<(), Stop> {
        let change =
            |(key, after)| Change { key, before: self.written.borrow().get(&key).cloned(), after };
        let mut changes = cells.into_iter().map(change);
        while let Some(batch) = next_batch(&mut changes) {
            let mut originals = batch.iter().flat_map(|change| &change.after);
            let clock_us = match originals.any(|it| self.plan.delay_end_us(it).is_some()) {
                true => snapshot.snapshot_reader()?.delay_clock_us(origin).await?,
                false => 0,
            };
            let left =
                |end_us| Duration::from_micros((Time(end_us) + extra).0.saturating_sub(clock_us));
            transact(self.worker, async |tx: &Tx| self.plan.apply(tx, &batch, left).await).await?;
            let mut written = self.written.borrow_mut();
            for Change { key, after, .. } in batch {
                self.changes
                    .update(|it| it + 1 + after.as_ref().map_or(0, |it| it.counts.len() as u64));
                match after {
                    Some(whole) => written.insert(key, whole),
                    None => written.remove(&key),
                };
            }
        }
        Ok(())
    }
}
