//! Maps that are sorted by their keys, and by any indexes on their records' fields.

pub(crate) mod alter;
mod counts;
pub(crate) mod layout;
pub(super) mod old_order;
mod only;
mod range;
mod search;
mod spans;
mod stored;
mod twin;
mod typed_fields;
mod uuids;
pub(crate) mod whole;
mod writing;

use std::borrow::Borrow;
use std::collections::BTreeSet;
use std::marker::PhantomData;
use std::ops::RangeBounds;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::{Content, HostId, Shape};

pub use self::alter::{Alteration, Progress, Step};
use self::layout::OrderedLayout;
pub use self::only::Only;
pub use self::range::{Bookmark, Range};
use self::search::{Search, cells_of};
use self::typed_fields::TypedFields;
use self::whole::WholeLayout;
use super::map::{Cursor, Page};
use crate::handle::typed_handle;
use crate::key::listed::Extent;
use crate::key::marking::marked;
use crate::key::sorting::{Collation, SORTED_BYTES};
use crate::{
    AnyHandle, AsKey, Attempt, Collection, Dynamic, Error, Integer, Kind, Result, TRecordMap,
    Tessel, Tx,
};

/// The most indexes on one map.
const MAX_INDEXES: usize = 16;
/// The entries in a page of a range that has no limit.
const PAGE_ENTRIES: usize = 1000;

/// Some of a range's entries, and where they end if there may be more.
type RangePage<K, V> = (Vec<(K, V)>, Option<Bookmark>);

/// A map that can be read in the order of its keys, or of an index, on one host or spread over several.
///
/// A key is text, bytes, a number, a time or a tuple of those. Reading a [`Range`] is serializable like any other
/// read: it conflicts with a key that is added to the range, and a transaction can [retry](Tx::retry) until one is.
///
/// Indexes are declared when the map is created or [altered](Tessel::alter), and every change to an entry updates them
/// in the same commit. A map may also have counter fields, as a [`TRecordMap`] does.
///
/// ```
/// use tessel::{Range, Schema};
///
/// #[derive(serde::Serialize, serde::Deserialize)]
/// struct Lot {
///     expires: String,
///     #[serde(flatten)]
///     unknown: std::collections::BTreeMap<String, tessel::Dynamic>,
/// }
///
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let schema = Schema::new().index("expiry", &["expires"]);
/// let lots = tessel.ordered_map::<(u32, u32), Lot>(&schema).await?;
/// for (bin, expires) in [((12, 1), "2031-05-01"), ((12, 2), "2031-03-01"), ((13, 1), "2031-04-01")] {
///     let lot = Lot { expires: expires.into(), unknown: Default::default() };
///     tessel.atomically(async |tx| lots.insert(tx, bin, &lot).await).await?;
/// }
/// let aisle = tessel.atomically(async |tx| lots.range(tx, Range::all().prefix((12,))).await).await?;
/// let oldest = tessel.atomically(async |tx| lots.first(tx, Range::by("expiry")).await).await?;
/// assert_eq!((aisle.len(), oldest.map(|(bin, _)| bin)), (2, Some((12, 2))));
/// # Ok(()) }
/// ```
pub struct TOrderedMap<K, V> {
    any: AnyHandle,
    holds: PhantomData<fn(&mut (K, V))>,
}

typed_handle!([K, V] TOrderedMap<K, V>, Kind::OrderedMap);

/// The indexes, the counter fields and the partitioning of a [`TOrderedMap`].
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Schema {
    indexes: Vec<(String, Vec<String>)>,
    counters: Vec<String>,
    numbers: Vec<String>,
    decimals: Vec<String>,
    defaulted: Vec<String>,
    prefix_len: usize,
}

impl Schema {
    /// No indexes and no counter fields. The map's values may then be of any type.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds an index, which sorts the records by these fields. A record that lacks one sorts first. If the records' type
    /// would read such a field as a default other than `None`, the map refuses that record instead.
    pub fn index(mut self, name: &str, fields: &[&str]) -> Self {
        self.indexes.push((name.into(), fields.iter().map(|&field| field.into()).collect()));
        self
    }

    /// Makes a field a counter. No index may have it.
    pub fn counter(mut self, field: &str) -> Self {
        self.counters.push(field.into());
        self
    }

    /// Has the indexes sort a field as a number. A decimal needs this, since it is stored as text, unless the
    /// records' type shows it. It holds for later indexes too.
    pub fn number(mut self, field: &str) -> Self {
        self.numbers.push(field.into());
        self
    }

    /// Says that the records' type has a decimal in this field.
    #[doc(hidden)]
    pub fn decimal(mut self, field: &str) -> Self {
        self.decimals.push(field.into());
        self
    }

    /// Says that the records' type reads this field as a default other than nil, where it is not stored.
    #[doc(hidden)]
    pub fn defaulted(mut self, field: &str) -> Self {
        self.defaulted.push(field.into());
        self
    }

    /// Has the first `items` of each key choose its part of a spread map, so that a range of keys which share those
    /// involves one host. Every key must be a tuple of at least that many. A client of release 0.4 cannot use the map.
    pub fn partition_by(self, items: usize) -> Self {
        Self { prefix_len: items, ..self }
    }

    /// Every field that it names.
    #[doc(hidden)]
    pub fn fields(&self) -> Vec<&str> {
        let indexed = self.indexes.iter().flat_map(|(_, fields)| fields);
        indexed.chain(&self.counters).chain(&self.numbers).map(String::as_str).collect()
    }

    /// The name of a new map's first order, and its number fields, if its records' type has shown this of them.
    fn declarations(&self, typed: &TypedFields) -> (String, BTreeSet<String>) {
        let is_indexed = |field: &&String| self.indexes.iter().any(|it| it.1.contains(field));
        let numbers = self.numbers.iter().chain(&self.decimals).chain(&typed.decimals);
        let required = self.defaulted.iter().chain(&typed.defaulted).filter(is_indexed);
        let inferred = numbers.clone().filter(|it| !self.numbers.contains(it));
        let name =
            stored::name_of_keys(BTreeSet::from_iter(required), BTreeSet::from_iter(inferred));
        (name, numbers.cloned().collect())
    }

    fn check(&self) -> Result<(), String> {
        if self.indexes.len() > MAX_INDEXES {
            return Err(format!("a map has at most {MAX_INDEXES} indexes"));
        }
        if self.prefix_len >= SORTED_BYTES {
            return Err(format!("no key has the {} items to partition by", self.prefix_len));
        }
        let mut names = BTreeSet::from([""]);
        for (name, fields) in &self.indexes {
            if !names.insert(name) || fields.is_empty() {
                return Err(format!(
                    "the index `{name}` needs a name of its own, and at least one field"
                ));
            }
            if let Some(field) = fields.iter().find(|field| self.counters.contains(field)) {
                return Err(format!(
                    "the counter field `{field}` cannot be in an index, since it changes without being read"
                ));
            }
        }
        Ok(())
    }
}

/// Defines the methods that only read, and so are those of the record map. `spell`
/// gives their key or keys as that map has them.
macro_rules! as_in_a_record_map {
    ($spell:ident: $(
        $name:ident $(<$T:ident: $bound:ident $(+ $more:ident)?>)?
        ($key:ident: $given:ty $(, $arg:ident: $type:ty)*) -> $result:ty;
    )*) => {$(
        #[doc = concat!("See [`TRecordMap::", stringify!($name), "`].")]
        pub fn $name$(<$T: $bound $(+ $more)?>)?(
            &self, tx: &Tx, $key: $given, $($arg: $type),*
        ) -> impl Future<Output = Attempt<$result>> {
            tx.operation(concat!("`TOrderedMap::", stringify!($name), "`"), async move {
                let (layout, records) = self.open::<Dynamic>(tx).await?;
                let $key = layout.$spell(&$key)?;
                let result = records.$name(tx, &$key, $($arg),*).await;
                tx.unless_outdated(&self.any, &layout, result).await
            })
        }
    )*};
}

impl OrderedLayout {
    /// A key with its marks, as the record map has it.
    fn key(&self, key: &impl Serialize) -> Result<Dynamic> {
        Ok(self.orders[0].collation.spell(&marked(key)?))
    }

    fn keys(&self, keys: &[impl Serialize]) -> Result<Vec<Dynamic>> {
        keys.iter().map(|key| self.key(key)).collect()
    }
}

impl<K, V: Serialize + DeserializeOwned> TOrderedMap<K, V> {
    as_in_a_record_map! { key:
        get(key: impl AsKey<K>) -> Option<V>;
        wait_for(key: impl AsKey<K>) -> V;
        check_field<N: Integer>(key: impl AsKey<K>, field: &str, range: impl RangeBounds<N>) -> ();
        field<T: Serialize + DeserializeOwned>(key: impl AsKey<K>, field: &str) -> T;
    }

    as_in_a_record_map! { keys:
        get_many(keys: &[impl AsKey<K>]) -> Vec<Option<V>>;
        field_many<T: Serialize + DeserializeOwned>(keys: &[impl AsKey<K>], field: &str) -> Vec<T>;
    }

    /// See [`TRecordMap::len`].
    pub fn len(&self, tx: &Tx) -> impl Future<Output = Attempt<u64>> {
        tx.operation("`TOrderedMap::len`", async move { self.open::<K>(tx).await?.1.len(tx).await })
    }

    /// Sets the value for `key`, and returns the one that it replaces.
    pub fn insert(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
        value: impl Borrow<V>,
    ) -> impl Future<Output = Attempt<Option<V>>> {
        tx.operation("`TOrderedMap::insert`", async move {
            Ok(Box::pin(self.replace(tx, &[(&key, Some(value.borrow()))])).await?.pop().flatten())
        })
    }

    /// See [`TMap::insert_many`](crate::TMap::insert_many).
    pub fn insert_many(
        &self,
        tx: &Tx,
        entries: &[(impl AsKey<K>, impl Borrow<V>)],
    ) -> impl Future<Output = Attempt<usize>> {
        tx.insert_many(self, entries)
    }

    /// Removes `key`, and returns the value that it had.
    pub fn remove(&self, tx: &Tx, key: impl AsKey<K>) -> impl Future<Output = Attempt<Option<V>>> {
        tx.operation("`TOrderedMap::remove`", async move {
            Ok(Box::pin(self.replace(tx, &[(&key, None)])).await?.pop().flatten())
        })
    }

    async fn open<Q>(&self, tx: &Tx) -> Attempt<(Arc<WholeLayout>, TRecordMap<Q, V>)> {
        let layout = tx.whole_layout_of(&self.any).await?;
        let records = self.records(&layout);
        Ok((layout, records))
    }

    fn records<Q, T>(&self, layout: &WholeLayout) -> TRecordMap<Q, T> {
        TRecordMap::with_tables(self.any.part(layout.records), layout.tables.clone())
    }
}

impl<K: Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> TOrderedMap<K, V> {
    /// See [`TRecordMap::page`].
    pub fn page(&self, tx: &Tx, from: Cursor) -> impl Future<Output = Attempt<Page<K, V>>> {
        tx.operation("`TOrderedMap::page`", async move {
            let (layout, records) = self.open::<K>(tx).await?;
            let page = records.stored_page(tx, from).await;
            let (entries, next) = tx.unless_outdated(&self.any, &layout, page).await?;
            Ok((tx.typed_keys(&self.any, entries, Extent::Part).await?, next))
        })
    }

    /// The entries in a range, in its order. It involves every host of the map, unless it lies within one
    /// [partition](Schema::partition_by).
    pub fn range(&self, tx: &Tx, range: Range) -> impl Future<Output = Attempt<Vec<(K, V)>>> {
        tx.operation(
            "`TOrderedMap::range`",
            async move { Ok(self.read(tx, &range, None).await?.0) },
        )
    }

    /// The entry at which a range begins, unless it is empty.
    pub fn first(&self, tx: &Tx, range: Range) -> impl Future<Output = Attempt<Option<(K, V)>>> {
        tx.operation("`TOrderedMap::first`", async move {
            Ok(self.read(tx, &range.limit(1), None).await?.0.pop())
        })
    }

    /// The entry at which a range ends, whatever its limit, unless it is empty.
    pub fn last(&self, tx: &Tx, range: Range) -> impl Future<Output = Attempt<Option<(K, V)>>> {
        self.first(tx, range.reverse())
    }

    /// Every entry, in the order of the keys.
    pub fn entries(&self, tx: &Tx) -> impl Future<Output = Attempt<Vec<(K, V)>>> {
        self.range(tx, Range::all())
    }

    /// The entries in a range up to its limit, or else up to a thousand. If there may be more, it also says where to
    /// [resume](Range::resume). Each page may be read in a transaction of its own, or all in one snapshot.
    pub fn range_page(
        &self,
        tx: &Tx,
        range: Range,
    ) -> impl Future<Output = Attempt<RangePage<K, V>>> {
        tx.operation("`TOrderedMap::range_page`", async move {
            self.read(tx, &self.one_page(tx, range).await?, None).await
        })
    }

    /// The same range, with the limit of a page.
    async fn one_page(&self, tx: &Tx, range: Range) -> Attempt<Range> {
        let layout = tx.whole_layout_of(&self.any).await?;
        match range.limit.unwrap_or(PAGE_ENTRIES.min(layout.tables.page_len())) {
            // It would have no bookmark, and so would pass for the end of the range.
            0 => Err(Error::Invalid("a page's limit must be at least 1".into()).into()),
            most => Ok(range.limit(most)),
        }
    }

    /// Reads a range's records as a `T`, or `only` some of their fields.
    async fn read<T: Serialize + DeserializeOwned>(
        &self,
        tx: &Tx,
        range: &Range,
        only: Option<&[&str]>,
    ) -> Attempt<RangePage<K, T>> {
        let (layout, records) = self.open::<K>(tx).await?;
        let (most, tables) = (range.limit.unwrap_or(usize::MAX), &*layout.tables);
        let read = || async {
            let found = match layout.orders[0].collation {
                Collation::V0_3 => {
                    let map = (&self.any, &layout.ordered, tables);
                    Box::pin(old_order::search(tx, map, &records, range, most)).await?
                }
                Collation::V0_4 => Search::new(range, &layout)?.run(tx, tables, most).await?,
            };
            let cells = cells_of(tables, &found);
            let last = found.last().filter(|_| found.len() == most);
            let entries = self.records::<K, T>(&layout).entries_at(tx, &cells, only).await?;
            let entries = tx.typed_keys(&self.any, entries, Extent::Part).await?;
            let order = range.order(&layout)?;
            Ok((entries, last.map(|it| range.bookmark_at(it, order))))
        };
        let page = Box::pin(tx.listing("`TOrderedMap::range`", read)).await;
        tx.unless_outdated(&self.any, &layout, page).await
    }
}

impl<K: Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> Collection
    for TOrderedMap<K, V>
{
    type Item = (K, V);

    async fn decode(&self, tx: &Tx, page: crate::snapshot::Page) -> Attempt<Vec<(K, V)>> {
        page.without_spoilt().entries(tx, &self.any).await
    }
}

impl Tx {
    /// Creates an empty ordered map on [`home`](Self::home). It comes to exist if the transaction commits.
    pub fn ordered_map<K, V: Serialize + DeserializeOwned>(
        &self,
        schema: &Schema,
    ) -> Attempt<TOrderedMap<K, V>> {
        self.spread_ordered_map(&[self.home], schema)
    }

    /// As [`ordered_map`](Self::ordered_map), with a part on each of `hosts`. The hash of a key chooses its part,
    /// so using one key involves one host.
    pub fn spread_ordered_map<K, V: Serialize + DeserializeOwned>(
        &self,
        hosts: &[HostId],
        schema: &Schema,
    ) -> Attempt<TOrderedMap<K, V>> {
        if hosts.is_empty() {
            return Err(Error::Invalid("an ordered map needs at least one host".into()).into());
        }
        schema.check().map_err(Error::Invalid)?;
        let (name, numbers) = schema.declarations(&TypedFields::of::<V>(&schema.fields())?);
        let counters = Vec::from_iter(schema.counters.iter().map(String::as_str));
        let records = self.record_map_on::<K, V>(hosts, &counters, schema.prefix_len)?;
        let orders = [(name, Vec::new())].into_iter().chain(schema.indexes.clone());
        let orders = orders.map(|(name, fields)| Ok((name, fields, self.record_tables(hosts)?)));
        let orders = orders.collect::<Attempt<Vec<_>>>()?;
        let layout = self.encode(&(records, orders, numbers))?;
        self.create(Kind::OrderedMap, 0, Shape::One(Content::Value(layout)))
    }
}

impl Tessel {
    /// As [`Tx::ordered_map`], in a transaction of its own.
    pub async fn ordered_map<K, V: Serialize + DeserializeOwned>(
        &self,
        schema: &Schema,
    ) -> Result<TOrderedMap<K, V>> {
        self.atomically(async |tx| tx.ordered_map(schema)).await
    }

    /// As [`ordered_map`](Self::ordered_map), with a part on [every host](Self::spread_hosts).
    pub async fn spread_ordered_map<K, V: Serialize + DeserializeOwned>(
        &self,
        schema: &Schema,
    ) -> Result<TOrderedMap<K, V>> {
        let hosts = self.spread_hosts().await?;
        self.atomically(async |tx| tx.spread_ordered_map(&hosts, schema)).await
    }
}
