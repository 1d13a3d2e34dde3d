//! Maps of records in which some fields are counters.

mod bulk;
mod cursors;
pub(crate) mod fields;
pub(crate) mod layout;
mod partition;
pub(crate) mod slot;
#[cfg(test)]
mod spoilt_tests;
mod width;

use std::borrow::Borrow;
use std::collections::BTreeSet;
use std::marker::PhantomData;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::SystemTime;

use futures_util::future::try_join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::{Content, Due, HostId, Key, Shape, Value};
use tessel_worker::FieldChange;

use self::layout::RecordLayout;
use self::slot::{Loaded, Slot, Tables, entries_in, fill_counts, read_fields};
use super::map::{AsKey, Cursor, Page, all_pages, decode_cell, expiry_at, len_of};
use super::spread::place_of;
use crate::handle::typed_handle;
use crate::key::listed::Extent;
use crate::later::{self, Integer};
use crate::{AnyHandle, Attempt, Collection, Dynamic, Error, Kind, Result, Tessel, Tx, value};

/// A map of records, on one host or spread over several, in which some fields are counters.
///
/// Those fields are named when the map is created, and are plain integers in the record's type.
/// [`add`](Self::add), [`take`](Self::take) and [`deduct`](Self::deduct) change one as they would a
/// [`TCounter`](crate::TCounter), without reading or rewriting its record. Reading a whole record
/// gives its exact counts, and so conflicts with those changes. [`field`](Self::field) reads another
/// field without that conflict.
///
/// ```
/// #[derive(serde::Serialize, serde::Deserialize)]
/// struct Bin {
///     sku: String,
///     count: i64,
///     #[serde(flatten)]
///     unknown: std::collections::BTreeMap<String, tessel::Dynamic>,
/// }
///
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let bins = tessel.record_map::<String, Bin>(&["count"]).await?;
/// let tea = Bin { sku: "tea".into(), count: 10, unknown: Default::default() };
/// tessel.atomically(async |tx| bins.insert(tx, "A1", &tea).await).await?;
/// tessel.atomically(async |tx| bins.take(tx, "A1", "count", 3).await).await?;
/// assert_eq!(tessel.atomically(async |tx| bins.wait_for(tx, "A1").await).await?.count, 7);
/// # Ok(()) }
/// ```
pub struct TRecordMap<K, V> {
    any: AnyHandle,
    holds: PhantomData<fn(&mut (K, V))>,
    /// The layout, if this is the record map that one of an ordered map's operations uses.
    given: Option<Arc<RecordLayout>>,
}

typed_handle!([K, V] TRecordMap<K, V>, Kind::RecordMap, given);

impl<K, V> TRecordMap<K, V> {
    /// The record map of an ordered map that has these `tables`.
    pub(super) fn with_tables(any: AnyHandle, tables: Arc<RecordLayout>) -> Self {
        Self { any, holds: PhantomData, given: Some(tables) }
    }

    pub(super) async fn tables(&self, tx: &Tx) -> Attempt<Tables> {
        match &self.given {
            Some(layout) => Ok((self.id(), layout.clone())),
            None => Ok((self.id(), tx.layout_of(&self.any).await?)),
        }
    }
}

/// Each of these fails with [`Error::Invalid`] if there is no such record or field.
impl<K, V> TRecordMap<K, V> {
    /// Raises a counter field. Like [`deduct`](Self::deduct), a first attempt leaves it to the commit
    /// to find out whether the record exists.
    ///
    /// It fails with [`Error::Overflow`] if the field's type could not hold the sum. If the field is in an enum or
    /// a flattened struct, it reads the record to learn that type, though not the record's counts.
    pub fn add(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
        field: &str,
        amount: i64,
    ) -> impl Future<Output = Attempt<()>>
    where
        V: DeserializeOwned,
    {
        tx.operation("`TRecordMap::add`", async move {
            let slot = Slot::of(tx, self.tables(tx).await?, &key).await?;
            slot.change(field, FieldChange::Add(amount), slot.most_in::<V>(field).await?).await
        })
    }

    /// As [`add`](Self::add), for a binding whose type of field holds at `most` this.
    #[doc(hidden)]
    pub fn add_within(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
        field: &str,
        amount: i64,
        most: i64,
    ) -> impl Future<Output = Attempt<()>> {
        tx.operation("`TRecordMap::add`", async move {
            Slot::of(tx, self.tables(tx).await?, &key)
                .await?
                .change(field, FieldChange::Add(amount), most)
                .await
        })
    }

    /// Lowers a counter field, or [retries](Tx::retry) if it is less than `amount`.
    pub fn take(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
        field: &str,
        amount: i64,
    ) -> impl Future<Output = Attempt<()>> {
        tx.operation("`TRecordMap::take`", self.change(tx, key, field, FieldChange::Take(amount)))
    }

    /// As [`take`](Self::take), but it saves a round trip, as
    /// [`TCounter::deduct`](crate::TCounter::deduct) does.
    pub fn deduct(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
        field: &str,
        amount: i64,
    ) -> impl Future<Output = Attempt<()>> {
        let change = self.change(tx, key, field, FieldChange::Deduct(amount));
        tx.operation("`TRecordMap::deduct`", change)
    }

    /// [Retries](Tx::retry) unless a field holds a whole number in `range`, such as an expiry that is
    /// still ahead. Like [`deduct`](Self::deduct), a first attempt leaves that to the commit, and so
    /// saves a round trip.
    pub fn check_field<N: Integer>(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
        field: &str,
        range: impl RangeBounds<N>,
    ) -> impl Future<Output = Attempt<()>> {
        let bounds = later::bounds(&range);
        tx.operation("`TRecordMap::check_field`", async move {
            Slot::of(tx, self.tables(tx).await?, &key).await?.check(field, bounds).await
        })
    }

    /// One field of a record. This does not conflict with changes to its other counter fields.
    pub fn field<T: Serialize + DeserializeOwned>(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
        field: &str,
    ) -> impl Future<Output = Attempt<T>> {
        tx.operation("`TRecordMap::field`", async move {
            let slot = [Slot::of(tx, self.tables(tx).await?, &key).await?];
            Ok(self.typed(tx, &read_fields(tx, &slot, field).await?[0])?)
        })
    }

    /// The same field of several records, in one request. Use it to read busy counts together: joined
    /// reads are separate answers, which must all still be true at the end.
    pub fn field_many<T: Serialize + DeserializeOwned>(
        &self,
        tx: &Tx,
        keys: &[impl AsKey<K>],
        field: &str,
    ) -> impl Future<Output = Attempt<Vec<T>>> {
        tx.operation("`TRecordMap::field_many`", async move {
            let slots = Slot::all(tx, self.tables(tx).await?, keys).await?;
            let fields = read_fields(tx, &slots, field).await?;
            fields.iter().map(|field| Ok(self.typed(tx, field)?)).collect()
        })
    }

    async fn change(
        &self,
        tx: &Tx,
        key: impl Serialize,
        field: &str,
        change: FieldChange,
    ) -> Attempt<()> {
        Slot::of(tx, self.tables(tx).await?, &key).await?.change(field, change, i64::MAX).await
    }

    fn typed<T: Serialize + DeserializeOwned>(&self, tx: &Tx, value: &Dynamic) -> Result<T> {
        tx.decode(&value::encode(value, tx.welcome.cluster)?, self.id())
    }
}

impl<K, V: Serialize + DeserializeOwned> TRecordMap<K, V> {
    /// The record for `key`, with its exact counts, if there is one.
    pub fn get(&self, tx: &Tx, key: impl AsKey<K>) -> impl Future<Output = Attempt<Option<V>>> {
        tx.operation("`TRecordMap::get`", async move {
            Ok(self
                .record_of(tx, &Slot::of(tx, self.tables(tx).await?, &key).await?.load().await?)?)
        })
    }

    /// As [`get`](Self::get), but [retries](Tx::retry) while there is none.
    pub fn wait_for(&self, tx: &Tx, key: impl AsKey<K>) -> impl Future<Output = Attempt<V>> {
        tx.operation("`TRecordMap::wait_for`", async move {
            self.get(tx, key).await?.map_or_else(|| tx.retry(), Ok)
        })
    }

    /// Sets the record for `key`, counts included, and returns the one that it replaces.
    pub fn insert(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
        record: impl Borrow<V>,
    ) -> impl Future<Output = Attempt<Option<V>>> {
        tx.operation("`TRecordMap::insert`", self.replace(tx, key, Some(record)))
    }

    /// Removes `key`, and returns the record that it had.
    pub fn remove(&self, tx: &Tx, key: impl AsKey<K>) -> impl Future<Output = Attempt<Option<V>>> {
        tx.operation("`TRecordMap::remove`", self.replace(tx, key, None::<V>))
    }

    /// See [`TMap::expire`](crate::TMap::expire). A change to a counter field keeps the expiry.
    pub fn expire(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
        due: impl Into<Due>,
    ) -> impl Future<Output = Attempt<bool>> {
        let due = due.into();
        tx.operation("`TRecordMap::expire`", async move {
            let cell = Slot::of(tx, self.tables(tx).await?, &key).await?.occupied_cell().await?;
            Ok(cell.map(|cell| tx.core.expire(cell, due)).transpose()?.is_some())
        })
    }

    /// See [`TMap::expires`](crate::TMap::expires).
    pub fn expires(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
    ) -> impl Future<Output = Attempt<Option<SystemTime>>> {
        tx.operation("`TRecordMap::expires`", async move {
            let cell = Slot::of(tx, self.tables(tx).await?, &key).await?.occupied_cell().await?;
            cell.map_or(Ok(None), |cell| expiry_at(tx, cell))
        })
    }

    /// The cell that holds the record of `key`, if there is one.
    pub(crate) async fn cell_of(
        &self,
        tx: &Tx,
        key: &impl Serialize,
    ) -> Attempt<Option<tessel_wire::Key>> {
        Slot::of(tx, self.tables(tx).await?, key).await?.occupied_cell().await
    }

    async fn replace(
        &self,
        tx: &Tx,
        key: impl Serialize,
        new: Option<impl Borrow<V>>,
    ) -> Attempt<Option<V>> {
        let slot = Slot::of(tx, self.tables(tx).await?, &key).await?;
        let mut loaded = slot.load().await?;
        if loaded.has_only_counts() {
            slot.drop_stray_counts().await?;
            loaded = slot.reload()?;
        }
        self.exchange(tx, &slot, loaded, new)
    }

    pub(super) fn record_of(&self, tx: &Tx, loaded: &Loaded) -> Result<Option<V>> {
        loaded.record()?.map(|record| self.typed(tx, &record)).transpose()
    }

    fn exchange(
        &self,
        tx: &Tx,
        slot: &Slot,
        loaded: Loaded,
        new: Option<impl Borrow<V>>,
    ) -> Attempt<Option<V>> {
        // The old record is decoded first, so that a write which would drop its fields is refused.
        let old = if loaded.is_spoilt() { None } else { self.record_of(tx, &loaded)? };
        slot.replace(loaded, new.map(|new| self.untyped(tx, new.borrow())).transpose()?)?;
        Ok(old)
    }

    /// A record that is about to be stored.
    fn untyped(&self, tx: &Tx, record: &V) -> Result<Dynamic> {
        value::decode(&tx.encode(record)?, self.id())
    }

    /// See [`TMap::len`](crate::TMap::len). It involves every host of the map.
    pub fn len(&self, tx: &Tx) -> impl Future<Output = Attempt<u64>> {
        tx.listing("`TRecordMap::len`", move || async move {
            let layout = self.tables(tx).await?.1;
            let lens = try_join_all(layout.parts.iter().map(|part| len_of(tx, part.var)));
            Ok(lens.await?.iter().sum())
        })
    }
}

impl<K: Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> TRecordMap<K, V> {
    /// See [`TMap::entries`](crate::TMap::entries). Each counter field counts as an entry towards
    /// that limit.
    pub fn entries(&self, tx: &Tx) -> impl Future<Output = Attempt<Vec<(K, V)>>> {
        tx.listing("`TRecordMap::entries`", move || async move {
            let entries = all_pages(|cursor| self.stored_page(tx, cursor)).await?;
            tx.typed_keys(&self.any, entries, Extent::Whole).await
        })
    }

    /// See [`TSpreadMap::page`](crate::TSpreadMap::page).
    pub fn page(&self, tx: &Tx, from: Cursor) -> impl Future<Output = Attempt<Page<K, V>>> {
        tx.operation("`TRecordMap::page`", async move {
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
        tx.listing("`TRecordMap::page`", move || async move {
            let layout = self.tables(tx).await?.1;
            let (from, most) = (layout.hash_at(from)?, layout.page_len());
            let (place, table) = (place_of(from, layout.parts.len()), layout.table_for(from));
            let listing = tx.core.list(table, RecordLayout::record_index(from)).await?;
            let next = listing
                .indexes
                .get(most)
                .copied()
                .or(listing.next)
                .map(RecordLayout::first_hash_at);
            let next = next.map(|next| layout.cursor_up_to(from, next)).transpose()?;
            let is_before_next =
                |index: &&u64| next.is_none_or(|it| **index < RecordLayout::record_index(it.0));
            let cells = Vec::from_iter(
                listing.indexes.iter().take_while(is_before_next).map(|&index| table.at(index)),
            );
            let entries = self.entries_at(tx, &cells, None).await?;
            Ok((entries, next.or_else(|| layout.cursor_of_part(place + 1))))
        })
    }

    /// Reads the entries in these cells, with their counts. If it gives `only` some fields, it reads no other count.
    pub(super) async fn entries_at(
        &self,
        tx: &Tx,
        cells: &[Key],
        only: Option<&[&str]>,
    ) -> Attempt<Vec<(Dynamic, V)>> {
        let (layout, values) = (self.tables(tx).await?.1, tx.core.read_many(cells).await?);
        if layout.counters.is_empty() && only.is_none() {
            // With no counts to fill in, each record is decoded only once.
            let mut entries = Vec::new();
            for stored in values.iter().filter(|stored| !stored.bytes().is_empty()) {
                entries.append(&mut decode_cell(tx, stored, self.id())?);
            }
            return Ok(entries);
        }
        let (mut entries, mut tables) = (Vec::with_capacity(cells.len()), Vec::new());
        for (cell, stored) in cells.iter().zip(&values) {
            entries.append(&mut entries_in(stored, self.id())?);
            tables.resize(entries.len(), cell.var);
        }
        if let Some(names) = only {
            entries.iter_mut().try_for_each(|(key, record)| fields::keep(names, key, record))?;
        }
        fill_counts(tx, &tables, &mut entries).await?;
        let typed = |(key, record)| {
            let record = self.typed(tx, &record).map_err(|error| error.at_key(&key))?;
            Ok((key, record))
        };
        entries.into_iter().map(typed).collect()
    }
}

impl<K: Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> Collection
    for TRecordMap<K, V>
{
    type Item = (K, V);

    async fn decode(&self, tx: &Tx, page: crate::snapshot::Page) -> Attempt<Vec<(K, V)>> {
        page.without_spoilt().entries(tx, &self.any).await
    }
}

impl Tx {
    /// Creates an empty map on [`home`](Self::home), for records in which the fields that `counters`
    /// names are counters. It comes to exist if the transaction commits.
    pub fn record_map<K, V: DeserializeOwned>(
        &self,
        counters: &[&str],
    ) -> Attempt<TRecordMap<K, V>> {
        self.spread_record_map(&[self.home], counters)
    }

    /// As [`record_map`](Self::record_map), with a part on each of `hosts`.
    pub fn spread_record_map<K, V: DeserializeOwned>(
        &self,
        hosts: &[HostId],
        counters: &[&str],
    ) -> Attempt<TRecordMap<K, V>> {
        if hosts.is_empty() || counters.is_empty() {
            let why = "a record map needs at least one host, and at least one counter field";
            return Err(Error::Invalid(why.into()).into());
        }
        fields::check_fields_of::<V>(counters)?;
        self.record_map_on(hosts, counters, 0)
    }

    pub(super) fn record_map_on<K, V>(
        &self,
        hosts: &[HostId],
        counters: &[&str],
        prefix_len: usize,
    ) -> Attempt<TRecordMap<K, V>> {
        let (parts, counters) =
            (self.record_tables(hosts)?, BTreeSet::from_iter(counters.iter().copied()));
        let layout = match prefix_len {
            0 => self.encode(&(parts, counters))?,
            _ => self.encode(&(parts, counters, prefix_len))?,
        };
        self.create(Kind::RecordMap, 0, Shape::One(Content::Value(layout)))
    }

    /// Creates a record table on each of `hosts`.
    pub(super) fn record_tables(&self, hosts: &[HostId]) -> Attempt<Vec<AnyHandle>> {
        hosts.iter().map(|&host| self.on(host).create(Kind::Map, 0, Shape::RecordTable)).collect()
    }

    pub(crate) async fn layout_of(&self, map: &AnyHandle) -> Attempt<Arc<RecordLayout>> {
        let var = self.admit(map)?.var;
        let decode = |stored: &Value| {
            RecordLayout::stored_in(stored).map(Arc::new).ok_or(Error::Mislabelled(var.head()))
        };
        self.directories.layouts.get(self, var, decode).await
    }
}

impl Tessel {
    /// As [`Tx::record_map`], in a transaction of its own.
    pub async fn record_map<K, V: DeserializeOwned>(
        &self,
        counters: &[&str],
    ) -> Result<TRecordMap<K, V>> {
        self.atomically(async |tx| tx.record_map(counters)).await
    }

    /// As [`record_map`](Self::record_map), with a part on [every host](Self::spread_hosts).
    pub async fn spread_record_map<K, V: DeserializeOwned>(
        &self,
        counters: &[&str],
    ) -> Result<TRecordMap<K, V>> {
        let hosts = self.spread_hosts().await?;
        self.atomically(async |tx| tx.spread_record_map(&hosts, counters)).await
    }
}
