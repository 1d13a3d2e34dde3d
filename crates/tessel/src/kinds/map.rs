//! Maps.
//!
//! A map is a [table](Shape::Table), and a key's entry is the element at the key's 64-bit hash. A
//! missing key thus has a cell of its own to conflict and park on. Two counters, which are only
//! ever added to, give the length and tell a listing that it is stale. `docs/values.md` specifies
//! the layout.

use std::borrow::Borrow;
use std::marker::PhantomData;
use std::rc::Rc;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessel_wire::{Key, Shape, Value, VarId};

use crate::handle::typed_handle;
use crate::key::{Place, Places};
use crate::{AnyHandle, Attempt, Dynamic, Kind, Result, Tessel, Tx};

/// The index of the counter of keys that have been added or removed. It is the table's head.
const TURNOVER: u64 = 0;
/// The index of the counter of keys that have been removed.
const REMOVALS: u64 = 1;

/// Millions of entries on one host, under one reference.
///
/// Transactions conflict only if they use the same key, and a transaction that parks on a missing
/// key is not woken by changes to other keys. Two keys are the same if they are encoded alike,
/// whatever the types of their numbers, and the order of their fields, maps and sets. A removed key
/// keeps a few dozen bytes for about a minute.
///
/// ```
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let replies = tessel.tmap::<u64, String>().await?;
/// let (reply, _) = tokio::try_join!(
///     tessel.atomically(async |tx| replies.wait_for(tx, 7).await), // Parks until it is there.
///     tessel.atomically(async |tx| replies.insert(tx, 7, "done".to_owned()).await),
/// )?;
/// assert_eq!(tessel.atomically(async |tx| replies.entries(tx).await).await?, [(7, reply)]);
/// # Ok(()) }
/// ```
pub struct TMap<K, V> {
    any: AnyHandle,
    holds: PhantomData<fn(&mut (K, V))>,
}

typed_handle!([K, V] TMap<K, V>, Kind::Map);

/// What a [`TMap`] takes as a key of the type `K`: anything that is stored exactly as a `K` is.
pub trait AsKey<K>: Serialize {}

impl<K: Serialize> AsKey<K> for K {}
impl<K: Serialize> AsKey<K> for &K {}
impl<K: Serialize> AsKey<K> for &mut K {}
impl<K: Serialize> AsKey<K> for Box<K> {}
impl<K: Serialize> AsKey<K> for Rc<K> {}
impl<K: Serialize> AsKey<K> for Arc<K> {}
impl AsKey<String> for &str {}
impl<T: Serialize> AsKey<Vec<T>> for &[T] {}

/// Where a [page](TMap::page) of a map starts. The default is the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor(pub(super) u64);

/// Some of a map's entries, and where the next page starts.
pub(super) type Page<K, V> = (Vec<(K, V)>, Option<Cursor>);

/// The cell that a key hashes to, as read, with the key's own entry taken out.
struct Slot<V> {
    cell: Key,
    key: Dynamic,
    value: Option<V>,
    others: Vec<(Dynamic, V)>,
}

impl<K, V: Serialize + DeserializeOwned> TMap<K, V> {
    /// The value for `key`, if there is one. Like the others, it takes a `K`, a `&K`, or a
    /// `&str` for a `String`.
    pub fn get(&self, tx: &Tx, key: impl AsKey<K>) -> impl Future<Output = Attempt<Option<V>>> {
        tx.operation("`TMap::get`", async move { Ok(self.slot(tx, &key).await?.value) })
    }

    /// As [`get`](Self::get), but [retries](Tx::retry) while there is none.
    pub fn wait_for(&self, tx: &Tx, key: impl AsKey<K>) -> impl Future<Output = Attempt<V>> {
        tx.operation("`TMap::wait_for`", async move {
            self.get(tx, key).await?.map_or_else(|| tx.retry(), Ok)
        })
    }

    /// Sets the value for `key`, and returns the one that it replaces.
    pub fn insert(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
        value: impl Borrow<V>,
    ) -> impl Future<Output = Attempt<Option<V>>> {
        tx.operation("`TMap::insert`", async move {
            let slot = self.slot(tx, &key).await?;
            slot.store(tx, Some(value.borrow()))?;
            if slot.value.is_none() {
                note_turnover(tx, slot.cell.var, false)?;
            }
            Ok(slot.value)
        })
    }

    /// Removes `key`, and returns the value that it had.
    pub fn remove(&self, tx: &Tx, key: impl AsKey<K>) -> impl Future<Output = Attempt<Option<V>>> {
        tx.operation("`TMap::remove`", async move {
            let slot = self.slot(tx, &key).await?;
            if slot.value.is_some() {
                slot.store(tx, None)?;
                note_turnover(tx, slot.cell.var, true)?;
            }
            Ok(slot.value)
        })
    }

    pub(super) async fn has(&self, tx: &Tx, key: &impl Serialize) -> Attempt<bool> {
        Ok(self.slot(tx, key).await?.value.is_some())
    }

    async fn slot(&self, tx: &Tx, key: &impl Serialize) -> Attempt<Slot<V>> {
        let id = tx.admit(self)?;
        let Places { canonical, earlier, .. } = Places::of(tx, key, id)?;
        let cell_of = |place: &Place| id.var.at(place.index);
        let cell = cell_of(&canonical);
        if earlier.is_empty() {
            return self.slot_in(tx, cell, &tx.core.read(cell).await?, canonical);
        }
        let cells: Vec<_> = earlier.iter().map(cell_of).chain([cell]).collect();
        let stored = tx.core.read_many(&cells).await?;
        for (place, stored) in earlier.into_iter().zip(&stored) {
            let slot = self.slot_in(tx, cell_of(&place), stored, place)?;
            if slot.value.is_some() {
                return Ok(slot);
            }
        }
        self.slot_in(tx, cell, &stored[cells.len() - 1], canonical)
    }

    fn slot_in(&self, tx: &Tx, cell: Key, stored: &Value, place: Place) -> Attempt<Slot<V>> {
        let mut others: Vec<(Dynamic, V)> = self.entries_in(tx, stored)?;
        let at = others.iter().position(|(other, _)| place.matches(tx, other));
        // An entry keeps the key that it was made with, so 2.0 does not replace 2.
        let (key, value) = at.map(|at| others.remove(at)).unzip();
        Ok(Slot { cell, key: key.unwrap_or(place.key), value, others })
    }
}

impl<K, V: Serialize + DeserializeOwned> TMap<K, V> {
    /// How many entries it has. This conflicts with the adding and removing of any key.
    pub fn len(&self, tx: &Tx) -> impl Future<Output = Attempt<u64>> {
        tx.operation("`TMap::len`", async move { len_of(tx, tx.admit(self)?.var).await })
    }

    /// Every entry, in an order that means nothing. This conflicts with every change.
    ///
    /// One transaction can read about 200,000 entries. Go through more by [`page`](Self::page).
    pub fn entries(&self, tx: &Tx) -> impl Future<Output = Attempt<Vec<(K, V)>>>
    where
        K: Serialize + DeserializeOwned,
    {
        tx.listing("`TMap::entries`", move || all_pages(|cursor| self.page(tx, cursor)))
    }

    /// Up to about a thousand entries, and where the next page starts unless this is the last.
    ///
    /// Each page may be read in a transaction of its own. A key that is there throughout is then
    /// seen exactly once.
    pub fn page(&self, tx: &Tx, from: Cursor) -> impl Future<Output = Attempt<Page<K, V>>>
    where
        K: Serialize + DeserializeOwned,
    {
        tx.listing("`TMap::page`", move || async move {
            let table = tx.admit(self)?.var;
            let listing = tx.core.list(table, from.0).await?;
            let cells: Vec<_> = listing.indexes.iter().map(|&index| table.at(index)).collect();
            let mut entries = Vec::with_capacity(cells.len());
            for stored in tx.core.read_many(&cells).await? {
                entries.append(&mut self.entries_in(tx, &stored)?);
            }
            Ok((entries, listing.next.map(Cursor)))
        })
    }

    fn entries_in<Q: Serialize + DeserializeOwned>(
        &self,
        tx: &Tx,
        stored: &Value,
    ) -> Result<Vec<(Q, V)>> {
        if stored.bytes().is_empty() {
            Ok(Vec::new())
        } else {
            tx.decode_with::<_, V>(stored, self.id())
        }
    }
}

/// Counts a key that has been added to `table`, or removed from it.
pub(super) fn note_turnover(tx: &Tx, table: VarId, is_removal: bool) -> Attempt<()> {
    tx.core.add(table.at(TURNOVER), 1)?;
    if is_removal {
        tx.core.add(table.at(REMOVALS), 1)?;
    }
    Ok(())
}

pub(super) async fn len_of(tx: &Tx, table: VarId) -> Attempt<u64> {
    let counts = tx.core.count_many(&[table.at(TURNOVER), table.at(REMOVALS)]).await?;
    Ok((counts[0] - 2 * counts[1]).cast_unsigned())
}

pub(super) async fn all_pages<K, V, F>(page: impl Fn(Cursor) -> F) -> Attempt<Vec<(K, V)>>
where
    F: Future<Output = Attempt<Page<K, V>>>,
{
    let (mut entries, mut next) = (Vec::new(), Some(Cursor::default()));
    while let Some(cursor) = next {
        let mut more;
        (more, next) = page(cursor).await?;
        entries.append(&mut more);
    }
    Ok(entries)
}

impl<V: Serialize> Slot<V> {
    fn store(&self, tx: &Tx, value: Option<&V>) -> Attempt<()> {
        let others = self.others.iter().map(|(key, value)| (key, value));
        let entries: Vec<_> = others.chain(value.map(|value| (&self.key, value))).collect();
        let stored = match entries.is_empty() {
            true => Value::default(),
            false => tx.encode_over(&entries, Some(self.cell.var))?.0,
        };
        Ok(tx.core.write(self.cell, stored)?)
    }
}

impl Tx {
    /// Creates an empty map on [`home`](Self::home). It comes to exist if the transaction commits.
    pub fn tmap<K, V>(&self) -> Attempt<TMap<K, V>> {
        self.create(Kind::Map, 0, Shape::Table)
    }
}

impl Tessel {
    /// Creates an empty map on [`home`](Self::home), in a transaction of its own.
    pub async fn tmap<K, V>(&self) -> Result<TMap<K, V>> {
        self.atomically(async |tx| tx.tmap()).await
    }
}
