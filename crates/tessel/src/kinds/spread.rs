//! A map and an array that are spread over several hosts.
//!
//! Each is a variable that lists its *parts*, which are ordinary maps or arrays. Here that list is
//! called its *directory*, which has nothing to do with the cluster's directory host. It changes only
//! when the collection is [spread anew](super::respread), so a connection reads it once and remembers it.
//! From then on an operation involves only the host of the part that it uses.

use std::borrow::Borrow;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::SystemTime;

use futures_util::future::try_join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::forward::Moved;
use tessel_wire::{Content, Due, HostId, Shape, Value};

use super::counter::starting_at;
use super::map::{AsKey, Cursor, Page, all_pages};
use crate::handle::typed_handle;
use crate::key::Places;
use crate::key::listed::Extent;
use crate::{
    AnyHandle, AnyMap, Attempt, Dynamic, Element, Error, Handle, Id, Kind, Result, TArray,
    TCounter, TMap, TVar, Tessel, Tx, binding, value,
};

/// A [`TMap`] whose entries are spread evenly over several hosts, by the hash of their keys.
///
/// It can hold as much, and commit as fast, as those hosts together. A transaction that uses one key
/// involves one host. Its hosts move to the nodes that are added later.
///
/// ```
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let prices = tessel.spread_map::<String, u32>().await?;
/// tessel.atomically(async |tx| prices.insert(tx, "tea".to_owned(), 3).await).await?;
/// assert_eq!(tessel.atomically(async |tx| prices.get(tx, "tea".to_owned()).await).await?, Some(3));
/// # Ok(()) }
/// ```
pub struct TSpreadMap<K, V> {
    any: AnyHandle,
    holds: PhantomData<fn(&mut (K, V))>,
}

typed_handle!([K, V] TSpreadMap<K, V>, Kind::SpreadMap);

impl<K, V: Serialize + DeserializeOwned> TSpreadMap<K, V> {
    /// See [`TMap::get`].
    pub fn get(&self, tx: &Tx, key: impl AsKey<K>) -> impl Future<Output = Attempt<Option<V>>> {
        tx.operation("`TSpreadMap::get`", async move {
            self.part_for(tx, &key).await?.get(tx, key).await
        })
    }

    /// See [`TMap::wait_for`].
    pub fn wait_for(&self, tx: &Tx, key: impl AsKey<K>) -> impl Future<Output = Attempt<V>> {
        tx.operation("`TSpreadMap::wait_for`", async move {
            self.part_for(tx, &key).await?.wait_for(tx, key).await
        })
    }

    /// See [`TMap::insert`].
    pub fn insert(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
        value: impl Borrow<V>,
    ) -> impl Future<Output = Attempt<Option<V>>> {
        tx.operation("`TSpreadMap::insert`", async move {
            self.part_for(tx, &key).await?.insert(tx, key, value).await
        })
    }

    /// See [`TMap::remove`].
    pub fn remove(&self, tx: &Tx, key: impl AsKey<K>) -> impl Future<Output = Attempt<Option<V>>> {
        tx.operation("`TSpreadMap::remove`", async move {
            self.part_for(tx, &key).await?.remove(tx, key).await
        })
    }

    /// See [`TMap::insert_many`].
    pub fn insert_many(
        &self,
        tx: &Tx,
        entries: &[(impl AsKey<K>, impl Borrow<V>)],
    ) -> impl Future<Output = Attempt<usize>> {
        tx.insert_many(self, entries)
    }

    /// See [`TMap::get_many`].
    pub fn get_many(
        &self,
        tx: &Tx,
        keys: &[impl AsKey<K>],
    ) -> impl Future<Output = Attempt<Vec<Option<V>>>> {
        tx.operation("`TSpreadMap::get_many`", async move {
            let parts = tx.parts_of(&self.any).await?;
            self.any.part(parts[0]).cast::<TMap<K, V>>()?.get_among(tx, &parts, keys).await
        })
    }

    /// See [`TMap::expire`].
    pub fn expire(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
        due: impl Into<Due>,
    ) -> impl Future<Output = Attempt<bool>> {
        let due = due.into();
        tx.operation("`TSpreadMap::expire`", async move {
            self.part_for(tx, &key).await?.expire(tx, key, due).await
        })
    }

    /// See [`TMap::expires`].
    pub fn expires(
        &self,
        tx: &Tx,
        key: impl AsKey<K>,
    ) -> impl Future<Output = Attempt<Option<SystemTime>>> {
        tx.operation("`TSpreadMap::expires`", async move {
            self.part_for(tx, &key).await?.expires(tx, key).await
        })
    }

    pub(crate) async fn part_for(&self, tx: &Tx, key: &impl Serialize) -> Attempt<TMap<K, V>> {
        let places = Places::of(tx, key, self.id())?;
        let parts = tx.parts_of(&self.any).await?;
        let part = |index| self.any.part(parts[place_of(index, parts.len())]).cast::<TMap<K, V>>();
        let canonical = part(places.canonical.index)?;
        let mut tried = Vec::new();
        for index in places.earlier_spread {
            let earlier = part(index)?;
            if earlier != canonical && !tried.contains(&earlier) {
                if earlier.has(tx, key).await? {
                    return Ok(earlier);
                }
                tried.push(earlier);
            }
        }
        Ok(canonical)
    }
}

impl<K, V: Serialize + DeserializeOwned> TSpreadMap<K, V> {
    /// See [`TMap::len`]. It involves every host of the map.
    pub fn len(&self, tx: &Tx) -> impl Future<Output = Attempt<u64>> {
        tx.listing("`TSpreadMap::len`", move || async move {
            let parts = self.parts(tx).await?;
            Ok(try_join_all(parts.iter().map(|part| part.len(tx))).await?.iter().sum())
        })
    }

    /// See [`TMap::entries`]. It involves every host of the map.
    pub fn entries(&self, tx: &Tx) -> impl Future<Output = Attempt<Vec<(K, V)>>>
    where
        K: Serialize + DeserializeOwned,
    {
        tx.listing("`TSpreadMap::entries`", move || async move {
            let parts = self.parts(tx).await?;
            let each = parts.iter().map(|part| all_pages(|cursor| part.stored_page(tx, cursor)));
            let entries = try_join_all(each).await?.into_iter().flatten().collect();
            tx.typed_keys(&self.any, entries, Extent::Whole).await
        })
    }

    /// See [`TMap::page`]. A page is from one host, and may be empty though it is not the last.
    pub fn page(&self, tx: &Tx, from: Cursor) -> impl Future<Output = Attempt<Page<K, V>>>
    where
        K: Serialize + DeserializeOwned,
    {
        tx.operation("`TSpreadMap::page`", async move {
            let parts = self.parts(tx).await?;
            let place = place_of(from.0, parts.len());
            let (entries, next) = parts[place].stored_page(tx, from).await?;
            let entries = tx.typed_keys(&self.any, entries, Extent::Part).await?;
            Ok((entries, next.or_else(|| first_index(place + 1, parts.len()).map(Cursor))))
        })
    }

    async fn parts(&self, tx: &Tx) -> Attempt<Vec<TMap<K, V>>> {
        tx.parts_of(&self.any).await?.iter().map(|&id| Ok(self.any.part(id).cast()?)).collect()
    }
}

impl<K, V: Serialize + DeserializeOwned> AnyMap for TSpreadMap<K, V> {
    type Key = K;
    type Value = V;

    fn replace_many(
        &self,
        tx: &Tx,
        entries: &[(impl Serialize, impl Borrow<V>)],
    ) -> impl Future<Output = Attempt<Vec<Option<V>>>> {
        tx.operation("`TSpreadMap::insert_many`", async move {
            let parts = tx.parts_of(&self.any).await?;
            self.any.part(parts[0]).cast::<TMap<K, V>>()?.replace_among(tx, &parts, entries).await
        })
    }

    async fn part_count(&self, tx: &Tx) -> Attempt<usize> {
        Ok(tx.parts_of(&self.any).await?.len())
    }
}

/// Each part has an equal range of the indexes, so a cursor also says which part it is in.
pub fn place_of(index: u64, parts: usize) -> usize {
    ((u128::from(index) * parts as u128) >> u64::BITS) as usize
}

/// The first index of the part at `place`, unless that is past the last part.
pub(super) fn first_index(place: usize, parts: usize) -> Option<u64> {
    ((place as u128) << u64::BITS).div_ceil(parts as u128).try_into().ok()
}

/// A [`TArray`] whose elements are spread round-robin over several hosts, so that neighbours are on
/// different hosts.
///
/// Its hosts move to the nodes that are added later.
///
/// ```
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let bins = tessel.spread_counters(30_000_000, 1_000).await?;
/// let moved = tessel.atomically(async |tx| {
///     let (from, to) = (bins.at(tx, 7).await?, bins.at(tx, 8).await?);
///     from.take(tx, 5).await?;
///     to.add(tx, 5)?;
///     to.get(tx).await
/// });
/// assert_eq!(moved.await?, 1_005);
/// # Ok(()) }
/// ```
pub struct TSpreadArray<E> {
    any: AnyHandle,
    holds: PhantomData<fn(E) -> E>,
}

typed_handle!([E: Element] TSpreadArray<E>, E::SPREAD);

impl<E: Element> TSpreadArray<E> {
    /// A handle on one element, or [`Error::OutOfRange`]. Only a connection's first use of the
    /// array sends a message. The handle stays the same, and keeps working, if the array is spread anew.
    pub fn at(&self, tx: &Tx, index: u64) -> impl Future<Output = Attempt<E>> {
        tx.operation("`TSpreadArray::at`", async move {
            if index >= self.len() {
                return Err(Error::OutOfRange { index, len: self.len() }.into());
            }
            let Directory { first, moved, .. } = &*tx.directory_of(&self.any).await?;
            moved.iter().try_for_each(|moved| tx.core.note_moved(self.id().var, moved))?;
            let count = first.len() as u64;
            let part: TArray<E> = self.any.part(first[(index % count) as usize]).cast()?;
            Ok(part.at(index / count)?)
        })
    }

    /// How many elements it has, which never changes.
    pub fn len(&self) -> u64 {
        self.id().extent
    }

    /// Whether it has no elements.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

impl Tx {
    /// Creates an empty map with a part on each of `hosts`. It comes to exist if the transaction
    /// commits.
    pub fn spread_map<K, V>(&self, hosts: &[HostId]) -> Attempt<TSpreadMap<K, V>> {
        self.spread(Kind::SpreadMap, 0, hosts, |tx, _| tx.tmap::<K, V>())
    }

    /// Creates `len` variables that each hold `fill`, with a part on each of `hosts`. They come to
    /// exist if the transaction commits.
    pub fn spread_array<T: Serialize + DeserializeOwned>(
        &self,
        hosts: &[HostId],
        len: u64,
        fill: T,
    ) -> Attempt<TSpreadArray<TVar<T>>> {
        self.spread_filled(hosts, len, &Content::Value(self.encode(&fill)?))
    }

    /// As [`spread_array`](Self::spread_array), but of counters.
    pub fn spread_counters(
        &self,
        hosts: &[HostId],
        len: u64,
        fill: i64,
    ) -> Attempt<TSpreadArray<TCounter>> {
        self.spread_filled(hosts, len, &starting_at(fill)?)
    }

    fn spread_filled<E: Element>(
        &self,
        hosts: &[HostId],
        len: u64,
        fill: &Content,
    ) -> Attempt<TSpreadArray<E>> {
        let share = |place: u64| len.saturating_sub(place).div_ceil(hosts.len() as u64);
        self.spread(E::SPREAD, len, hosts, |tx, place| tx.filled::<E>(share(place), fill.clone()))
    }

    fn spread<H: Handle, P: Handle>(
        &self,
        kind: Kind,
        extent: u64,
        hosts: &[HostId],
        part: impl Fn(&Self, u64) -> Attempt<P>,
    ) -> Attempt<H> {
        if hosts.is_empty() {
            return Err(Error::Invalid(format!("a {kind} needs at least one host")).into());
        }
        let parts = (0..).zip(hosts).map(|(place, &host)| part(&self.on(host), place));
        let parts = self.encode(&parts.collect::<Attempt<Vec<_>>>()?)?;
        self.create(kind, extent, Shape::One(Content::Value(parts)))
    }

    /// The parts that a directory lists, of which there is at least one.
    pub(crate) async fn parts_of(&self, directory: &AnyHandle) -> Attempt<Arc<[Id]>> {
        Ok(self.directory_of(directory).await?.parts.clone())
    }

    async fn directory_of(&self, collection: &AnyHandle) -> Attempt<Arc<Directory>> {
        let var = self.admit(collection)?.var;
        let decode = |stored: &Value| {
            Directory::stored_in(stored).map(Arc::new).ok_or(Error::Mislabelled(var.head()))
        };
        self.directories.parts.get(self, var, decode).await
    }
}

/// What the variable of a spread map or array holds.
pub(crate) struct Directory {
    pub parts: Arc<[Id]>,
    /// The parts by which handles name an array's elements. They differ from `parts` once it has `moved`.
    first: Arc<[Id]>,
    moved: Option<Arc<Moved>>,
}

impl Directory {
    pub fn stored_in(value: &Value) -> Option<Self> {
        let ids = |handles: &[Dynamic]| {
            let ids = handles.iter().map(|handle| Some(binding::unheld(handle)?.id()));
            ids.collect::<Option<Arc<_>>>().filter(|ids| !ids.is_empty())
        };
        let mut listed: Vec<Dynamic> = value::parse(value).ok()?;
        let first = listed.pop_if(|last| last.is_array());
        let first = ids(first.as_ref().and_then(Dynamic::as_array).unwrap_or(&listed))?;
        Some(Self { parts: ids(&listed)?, first, moved: Moved::stored_in(value).map(Arc::new) })
    }
}

impl Tessel {
    /// Creates an empty map with a part on [every host](Self::spread_hosts), in a transaction of its own.
    pub async fn spread_map<K, V>(&self) -> Result<TSpreadMap<K, V>> {
        let hosts = self.spread_hosts().await?;
        self.atomically(async |tx| tx.spread_map(&hosts)).await
    }

    /// Creates `len` variables that each hold `fill`, with a part on [every host](Self::spread_hosts), in a transaction of
    /// their own.
    pub async fn spread_array<T>(&self, len: u64, fill: T) -> Result<TSpreadArray<TVar<T>>>
    where
        T: Serialize + DeserializeOwned,
    {
        let hosts = self.spread_hosts().await?;
        self.atomically(async |tx| {
            tx.spread_filled(&hosts, len, &Content::Value(tx.encode(&fill)?))
        })
        .await
    }

    /// As [`spread_array`](Self::spread_array), but of counters.
    pub async fn spread_counters(&self, len: u64, fill: i64) -> Result<TSpreadArray<TCounter>> {
        let hosts = self.spread_hosts().await?;
        self.atomically(async |tx| tx.spread_counters(&hosts, len, fill)).await
    }
}

#[test]
fn each_part_starts_just_after_the_one_before() {
    for parts in [1, 2, 3, 7, 1000] {
        for place in 1..parts {
            let first = first_index(place, parts).unwrap();
            assert_eq!([first - 1, first].map(|index| place_of(index, parts)), [place - 1, place]);
        }
        assert_eq!((place_of(u64::MAX, parts), first_index(parts, parts)), (parts - 1, None));
    }
}
