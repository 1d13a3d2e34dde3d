//! Maps.
//!
//! A map is a [table](Shape::Table), and a key's entry is the element at the key's 64-bit hash. A
//! missing key thus has a cell of its own to conflict and park on. Two counters, which are only
//! ever added to, give the length and tell a listing that it is stale.
//!
//! The hash is the XXH64, with seed 0, of the key's canonical form, or 2 if that is less. An element holds an array of
//! `[key, value]` pairs, or no bytes. Index 0 counts the keys that were ever added or removed, and index 1 those removed.

use std::borrow::Borrow;
use std::marker::PhantomData;
use std::rc::Rc;
use std::sync::Arc;
use std::time::SystemTime;

use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use tessel_wire::{Due, Key, Shape, Value, VarId};

use super::spread::place_of;
use crate::handle::typed_handle;
use crate::key::listed::Extent;
use crate::key::{Place, Places};
use crate::{AnyHandle, AnyMap, Attempt, Dynamic, Error, Id, Kind, Result, Tessel, Tx, value};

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

/// The cells in which a key's entry may be, each with the form that the key has there.
struct Search {
    /// Where earlier versions put the entry, in the order in which to look.
    earlier: Vec<(Key, Place)>,
    canonical: (Key, Place),
}

impl Search {
    fn new(tx: &Tx, parts: &[Id], key: &impl Serialize) -> Result<Self> {
        let Places { canonical, earlier, earlier_spread } = Places::of(tx, key, parts[0])?;
        let table = |index| parts[place_of(index, parts.len())].var;
        let (home, mut cells) = (table(canonical.index), Vec::new());
        for table in earlier_spread.into_iter().map(table).filter(|&it| it != home) {
            cells.extend(
                earlier.iter().chain([&canonical]).map(|it| (table.at(it.index), it.clone())),
            );
        }
        cells.extend(earlier.into_iter().map(|it| (home.at(it.index), it)));
        Ok(Self { earlier: cells, canonical: (home.at(canonical.index), canonical) })
    }

    fn cells(&self) -> impl Iterator<Item = Key> {
        self.earlier.iter().chain([&self.canonical]).map(|(cell, _)| *cell)
    }

    /// Reads the cells of all these searches in one round.
    async fn read_all(tx: &Tx, searches: Result<Vec<Self>>) -> Attempt<Vec<Self>> {
        let searches = searches?;
        let cells = Vec::from_iter(searches.iter().flat_map(Self::cells));
        tx.core.read_many(&cells).await?;
        Ok(searches)
    }
}

impl<K, V: Serialize + DeserializeOwned> AnyMap for TMap<K, V> {
    type Key = K;
    type Value = V;

    fn replace_many(
        &self,
        tx: &Tx,
        entries: &[(impl Serialize, impl Borrow<V>)],
    ) -> impl Future<Output = Attempt<Vec<Option<V>>>> {
        tx.operation("`TMap::insert_many`", async move {
            self.replace_among(tx, &[tx.admit(self)?], entries).await
        })
    }

    async fn part_count(&self, _: &Tx) -> Attempt<usize> {
        Ok(1)
    }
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
            self.slot(tx, &key).await?.replace(tx, value.borrow())
        })
    }

    /// The value for each of `keys`, in one round trip.
    pub fn get_many(
        &self,
        tx: &Tx,
        keys: &[impl AsKey<K>],
    ) -> impl Future<Output = Attempt<Vec<Option<V>>>> {
        tx.operation("`TMap::get_many`", async move {
            self.get_among(tx, &[tx.admit(self)?], keys).await
        })
    }

    /// Inserts these in order, in one round trip, and returns how many of their keys are new. For more
    /// than fit in a transaction, use [`Tessel::load`].
    pub fn insert_many(
        &self,
        tx: &Tx,
        entries: &[(impl AsKey<K>, impl Borrow<V>)],
    ) -> impl Future<Output = Attempt<usize>> {
        tx.insert_many(self, entries)
    }

    /// Removes `key`, and returns the value that it had.
    pub fn remove(&self, tx: &Tx, key: impl AsKey<K>) -> impl Future<Output = Attempt<Option<V>>> {
        tx.operation("`TMap::remove`", async move {
            let slot = self.slot(tx, &key).await?;
            if slot.value.is_some() {
                slot.store(tx, None)?;
                tx.core.note_turnover(slot.cell, true)?;
            }
            Ok(slot.value)
        })
    }

    /// Has the map's host remove `key` once it is `due`, which is a `Duration` or a `SystemTime`, as for a
    /// [timer](crate::TTimer). Returns whether there is such a key.
    ///
    /// This replaces any earlier expiry. To insert the key again ends its expiry.
    ///
    /// ```
    /// # #[tokio::main(flavor = "current_thread")]
    /// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
    /// # let folder = tempfile::tempdir()?;
    /// # let tessel = tessel::Tessel::open(folder.path()).await?;
    /// let sessions = tessel.tmap::<u64, bool>().await?;
    /// let open = tessel.atomically(async |tx| {
    ///     sessions.insert(tx, 7, true).await?;
    ///     sessions.expire(tx, 7, std::time::Duration::from_millis(50)).await
    /// });
    /// open.await?;
    /// tessel.atomically(async |tx| tx.check(sessions.get(tx, 7).await?.is_none())).await?;
    /// # Ok(()) }
    /// ```
    pub fn expire(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
        due: impl Into<Due>,
    ) -> impl Future<Output = Attempt<bool>> {
        let due = due.into();
        tx.operation("`TMap::expire`", async move {
            let slot = self.slot(tx, &key).await?;
            if slot.value.is_some() {
                tx.core.expire(slot.cell, due)?;
            }
            Ok(slot.value.is_some())
        })
    }

    /// When `key` is due to be removed, if it is there and has an expiry.
    pub fn expires(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
    ) -> impl Future<Output = Attempt<Option<SystemTime>>> {
        tx.operation("`TMap::expires`", async move {
            let slot = self.slot(tx, &key).await?;
            if slot.value.is_some() { expiry_at(tx, slot.cell) } else { Ok(None) }
        })
    }

    /// The cell that holds the entry of `key`, if there is one.
    pub(crate) async fn cell_of(&self, tx: &Tx, key: &impl Serialize) -> Attempt<Option<Key>> {
        let slot = self.slot(tx, key).await?;
        Ok(slot.value.map(|_| slot.cell))
    }

    pub(super) async fn has(&self, tx: &Tx, key: &impl Serialize) -> Attempt<bool> {
        Ok(self.slot(tx, key).await?.value.is_some())
    }

    async fn slot(&self, tx: &Tx, key: &impl Serialize) -> Attempt<Slot<V>> {
        let search = Search::new(tx, &[tx.admit(self)?], key)?;
        if search.earlier.is_empty() {
            let (cell, place) = search.canonical;
            return self.slot_in(tx, cell, &tx.core.read(cell).await?, place);
        }
        tx.core.read_many(&Vec::from_iter(search.cells())).await?;
        self.find(tx, search)
    }

    /// The values for these keys, in a map that has these parts.
    pub(super) async fn get_among(
        &self,
        tx: &Tx,
        parts: &[Id],
        keys: &[impl Serialize],
    ) -> Attempt<Vec<Option<V>>> {
        let searches = keys.iter().map(|key| Search::new(tx, parts, key)).collect();
        let searches = Search::read_all(tx, searches).await?;
        searches.into_iter().map(|search| Ok(self.find(tx, search)?.value)).collect()
    }

    /// As [`AnyMap::replace_many`], in a map that has these parts.
    pub(super) async fn replace_among(
        &self,
        tx: &Tx,
        parts: &[Id],
        entries: &[(impl Serialize, impl Borrow<V>)],
    ) -> Attempt<Vec<Option<V>>> {
        let searches = entries.iter().map(|(key, _)| Search::new(tx, parts, key)).collect();
        let searches = Search::read_all(tx, searches).await?;
        let values = entries.iter().map(|(_, value)| value.borrow());
        let replace = |(search, value)| self.find(tx, search)?.replace(tx, value);
        tx.all_or_nothing(|| searches.into_iter().zip(values).map(replace).collect())
    }

    /// Ends a search whose cells have been read.
    fn find(&self, tx: &Tx, Search { earlier, canonical }: Search) -> Attempt<Slot<V>> {
        let slot_at = |(cell, place)| self.slot_in(tx, cell, &tx.core.reread(cell)?, place);
        for candidate in earlier {
            let slot = slot_at(candidate)?;
            if slot.value.is_some() {
                return Ok(slot);
            }
        }
        slot_at(canonical)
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
        tx.listing("`TMap::entries`", move || async move {
            let entries = all_pages(|cursor| self.stored_page(tx, cursor)).await?;
            tx.typed_keys(&self.any, entries, Extent::Whole).await
        })
    }

    /// Up to about a thousand entries, and where the next page starts unless this is the last.
    ///
    /// Each page may be read in a transaction of its own. A key that is there throughout is then
    /// seen exactly once.
    pub fn page(&self, tx: &Tx, from: Cursor) -> impl Future<Output = Attempt<Page<K, V>>>
    where
        K: Serialize + DeserializeOwned,
    {
        tx.operation("`TMap::page`", async move {
            let (entries, next) = self.stored_page(tx, from).await?;
            Ok((tx.typed_keys(&self.any, entries, Extent::Part).await?, next))
        })
    }

    /// As [`Self::page`], with the keys as they are stored.
    pub(super) fn stored_page(
        &self,
        tx: &Tx,
        from: Cursor,
    ) -> impl Future<Output = Attempt<Page<Dynamic, V>>> {
        tx.listing("`TMap::page`", move || async move {
            let table = tx.admit(self)?.var;
            let listing = tx.core.list(table, from.0).await?;
            let cells: Vec<_> = listing.indexes.iter().map(|&index| table.at(index)).collect();
            let mut entries = Vec::with_capacity(cells.len());
            let values = tx.core.read_many(&cells).await?;
            for stored in &values {
                entries.append(&mut self.entries_in(tx, stored)?);
            }
            Ok((entries, listing.next.map(Cursor)))
        })
    }

    fn entries_in<Q: Serialize + DeserializeOwned>(
        &self,
        tx: &Tx,
        stored: &Value,
    ) -> Result<Vec<(Q, V)>> {
        if stored.bytes().is_empty() { Ok(Vec::new()) } else { decode_cell(tx, stored, self.id()) }
    }
}

/// The entries in a cell of the map `id`. An error names the key, unless that cannot be read either.
pub(crate) fn decode_cell<K, V>(tx: &Tx, stored: &Value, id: Id) -> Result<Vec<(K, V)>>
where
    K: Serialize + DeserializeOwned,
    V: Serialize + DeserializeOwned,
{
    tx.decode(stored, id).map_err(|error| {
        match value::parse::<Vec<(Dynamic, IgnoredAny)>>(stored).as_deref() {
            Ok([(key, _)]) => error.at_key(key),
            _ => error,
        }
    })
}

/// The stored key of the entry that each of `keys` finds, in a map that has these parts.
pub(crate) async fn stored_keys_in(
    tx: &Tx,
    parts: &[Id],
    keys: &[Dynamic],
) -> Attempt<Vec<Option<Dynamic>>> {
    let searches = keys.iter().map(|key| Search::new(tx, parts, key)).collect();
    let found = |Search { earlier, canonical }| {
        for (cell, place) in earlier.into_iter().chain([canonical]) {
            let entries = value::parse::<Vec<(Dynamic, IgnoredAny)>>(&tx.core.reread(cell)?);
            let mut keys = entries.into_iter().flatten().map(|(key, _)| key);
            if let Some(key) = keys.find(|it| place.matches(tx, it)) {
                return Ok(Some(key));
            }
        }
        Ok(None)
    };
    Search::read_all(tx, searches).await?.into_iter().map(found).collect()
}

/// When the entry in a cell that has been read expires, if it does.
pub(super) fn expiry_at(tx: &Tx, cell: Key) -> Attempt<Option<SystemTime>> {
    let schedule = tx.core.expiry(cell)?;
    Ok(schedule.map(|it| it.expected(SystemTime::now().into()).into()))
}

pub(super) async fn len_of(tx: &Tx, table: VarId) -> Attempt<u64> {
    let counts =
        tx.core.count_many(&[table.at(Shape::TURNOVER), table.at(Shape::REMOVALS)]).await?;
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

impl<V: Serialize + DeserializeOwned> Slot<V> {
    fn replace(self, tx: &Tx, value: &V) -> Attempt<Option<V>> {
        self.store(tx, Some(value))?;
        if self.value.is_none() {
            tx.core.note_turnover(self.cell, false)?;
        }
        Ok(self.value)
    }

    fn store(&self, tx: &Tx, value: Option<&V>) -> Attempt<()> {
        if !self.others.is_empty() && expiry_at(tx, self.cell)?.is_some() {
            let why = format!("the key {} has the same hash as a key that expires", self.key);
            return Err(Error::Invalid(why).into());
        }
        let own = value.map(|value| (&self.key, value));
        let stored = match own {
            None if self.others.is_empty() => Value::default(),
            // Nearly every cell has one entry, which needs no list on the heap.
            Some(own) if self.others.is_empty() => tx.encode_as::<[(Dynamic, V); 1]>(&[own])?,
            _ => {
                let entries = self.others.iter().map(|(key, value)| (key, value)).chain(own);
                tx.encode_as::<Vec<(Dynamic, V)>>(&Vec::from_iter(entries))?
            }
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
