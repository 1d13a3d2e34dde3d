//! Snapshots, and scans of whole collections in them.

use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessel_wire::Value;
use tessel_wire::pointers::pointers_in;
use tessel_wire::snapshot::{self as wire, Contents};
use tessel_worker::SNAPSHOT_LIFETIME;

use crate::handle::holding;
use crate::key::listed::Extent;
use crate::{
    AnyHandle, Attempt, Element, Error, Handle, Id, Kind, Reason, Result, TArray, TBag,
    TBoundedBag, TMap, TQueue, TSpreadArray, TSpreadMap, Tessel, Tx,
};

/// How many parts of a collection a scan reads side by side.
const PARTS_AT_ONCE: usize = 32;

impl Tessel {
    /// Runs `read` once, on one state of the whole cluster. That state has every commit that returned
    /// before this call.
    ///
    /// Any function that only reads can take the snapshot for its `tx`. It takes no locks, meets no
    /// conflict and has no limit of size, and it can [scan](Tx::scan) whole collections. Since
    /// `read` never runs again, it may have side effects, and may run transactions of its own.
    ///
    /// Reads fail with [`Error::Snapshot`] after five minutes, if a node that has part of the snapshot
    /// fails, or if the snapshot keeps too much memory that has since been overwritten.
    ///
    /// ```
    /// # #[tokio::main(flavor = "current_thread")]
    /// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
    /// # let folder = tempfile::tempdir()?;
    /// # let tessel = tessel::Tessel::open(folder.path()).await?;
    /// let bins = tessel.spread_counters(1_000_000, 3).await?;
    /// let stock = tessel.snapshot(async |s| {
    ///     let (mut scan, mut sum) = (s.scan(&bins), 0);
    ///     while let Some(page) = scan.next_page().await? {
    ///         sum += page.iter().map(|(_index, count)| count).sum::<i64>();
    ///     }
    ///     Ok(sum)
    /// });
    /// assert_eq!(stock.await?, 3_000_000);
    /// # Ok(()) }
    /// ```
    pub async fn snapshot<T>(&self, read: impl AsyncFnOnce(&Tx) -> Attempt<T>) -> Result<T> {
        self.snapshot_for(SNAPSHOT_LIFETIME, read).await
    }

    /// As [`snapshot`](Self::snapshot), with a `lifetime` of up to an hour.
    pub async fn snapshot_for<T>(
        &self,
        lifetime: Duration,
        read: impl AsyncFnOnce(&Tx) -> Attempt<T>,
    ) -> Result<T> {
        let snapshot = self.link().worker.snapshot(lifetime).await.map_err(Error::from_core)?;
        let tx = self.tx(snapshot.tx(), (1, Reason::First), None);
        let result = holding::running(&tx, pin!(read(&tx))).await;
        let result = match (result.map_err(|abort| abort.into_error()), snapshot.finish()) {
            // The snapshot's own error would say that a call in `read` had applied nothing.
            (Err(Error::Aborted(own)), _) if own.is::<crate::Failure>() => Err(Error::Aborted(own)),
            (result, finished) => finished.map_err(Error::from_core).and(result),
        }?;
        crate::client::run_actions(&tx.notes);
        Ok(result)
    }
}

impl Tx {
    /// Goes through all that a map, array, bag or queue holds in a [snapshot](Tessel::snapshot).
    ///
    /// The hosts of a spread collection are read side by side, so its pages come in no useful order.
    /// A plain array's elements and a queue's items come in their order.
    pub fn scan<'a, C: Collection>(&'a self, collection: &'a C) -> Scan<'a, C> {
        Scan { tx: self, collection, position: ScanPosition::default() }
    }

    /// The collection itself, or its parts if it is spread.
    async fn parts_to_scan(&self, collection: &AnyHandle) -> Attempt<Vec<Id>> {
        Ok(match collection.kind() {
            Kind::SpreadMap | Kind::SpreadVarArray | Kind::SpreadCounterArray => {
                self.parts_of(collection).await?.to_vec()
            }
            Kind::RecordMap => self.layout_of(collection).await?.parts.clone(),
            Kind::OrderedMap => self.whole_layout_of(collection).await?.tables.parts.clone(),
            _ => vec![self.admit(collection)?],
        })
    }
}

/// A pass through one collection in a snapshot. See [`Tx::scan`].
#[must_use = "a scan reads nothing until `next_page` is called"]
pub struct Scan<'a, C> {
    tx: &'a Tx,
    collection: &'a C,
    #[doc(hidden)]
    pub position: ScanPosition,
}

/// The parts that a scan has yet to finish, each with its next index, once the scan has begun.
#[doc(hidden)]
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ScanPosition(Option<VecDeque<(usize, u64)>>);

impl<C: Collection> Scan<'_, C> {
    /// The next thousand or so items, which may be none, or `None` at the end.
    pub fn next_page(&mut self) -> impl Future<Output = Attempt<Option<Vec<C::Item>>>> {
        let Self { tx, collection, position: ScanPosition(position) } = self;
        tx.operation("`Scan::next_page`", async {
            let parts = tx.parts_to_scan(collection.any()).await?;
            let left = position.get_or_insert_with(|| (0..parts.len()).map(|it| (it, 0)).collect());
            left.retain(|&(place, _)| place < parts.len());
            let key = |&(place, from): &(usize, u64)| wire::Scan {
                from: parts[place].var.at(from),
                fills_counts: true,
            };
            tx.core.scan_ahead(left.iter().take(PARTS_AT_ONCE).map(key))?;
            let Some(&(place, from)) = left.front() else { return Ok(None) };
            let page = tx.core.scan(key(&(place, from))).await?;
            let next = page.next.map(|next| (place, next));
            tx.core.scan_ahead(next.as_ref().map(key))?;
            let step = parts.len() as u64;
            let first = from.wrapping_mul(step).wrapping_add(place as u64);
            let page = Page { contents: page.contents, part: parts[place], from, first, step };
            let items = collection.decode(tx, page).await?;
            left.pop_front();
            next.inspect(|&next| left.insert(left.len().min(PARTS_AT_ONCE - 1), next));
            Ok(Some(items))
        })
    }
}

/// What [`Tx::scan`] can go through.
pub trait Collection: Handle {
    /// A map's key and value, an array's index and content, or an item of a bag or queue.
    type Item;

    #[doc(hidden)]
    fn decode(&self, tx: &Tx, page: Page) -> impl Future<Output = Attempt<Vec<Self::Item>>>;
}

/// A page of one part of a collection.
#[doc(hidden)]
pub struct Page {
    contents: Contents,
    pub(crate) part: Id,
    /// For an array, the index of the first element in its part and in the whole collection, and how far
    /// apart the elements are in the latter.
    from: u64,
    first: u64,
    step: u64,
}

impl Page {
    pub(crate) fn counts(self) -> Result<Vec<i64>> {
        match self.contents {
            Contents::Counts(counts) => Ok(counts),
            Contents::Values(none) if none.is_empty() => Ok(Vec::new()),
            Contents::Values(_) => Err(Error::Mislabelled(self.part.var.head())),
        }
    }

    pub(crate) fn elements<T: Serialize + DeserializeOwned>(self, tx: &Tx) -> Result<Vec<T>> {
        let id = |extent| Id { kind: Kind::Var, var: self.part.var, extent };
        self.values()?.iter().zip(self.from..).map(|(it, index)| tx.decode(it, id(index))).collect()
    }

    /// Leaves out each record whose counts the host could not fill in.
    pub(crate) fn without_spoilt(mut self) -> Self {
        if let Contents::Values(values) = &mut self.contents {
            values.retain(|stored| pointers_in(stored).next().is_none());
        }
        self
    }

    pub(crate) fn values(&self) -> Result<&[Value]> {
        match &self.contents {
            Contents::Values(values) => Ok(values),
            Contents::Counts(_) => Err(Error::Mislabelled(self.part.var.head())),
        }
    }

    fn indexed<E: Element>(self, tx: &Tx) -> Result<Vec<(u64, E::Content)>> {
        let (first, step) = (self.first, self.step);
        let contents = E::from_page(tx, self)?.into_iter().enumerate();
        Ok(contents.map(|(nth, content)| (first + nth as u64 * step, content)).collect())
    }

    pub(crate) async fn entries<K, V>(self, tx: &Tx, map: &AnyHandle) -> Attempt<Vec<(K, V)>>
    where
        K: Serialize + DeserializeOwned,
        V: Serialize + DeserializeOwned,
    {
        let mut entries = Vec::with_capacity(self.values()?.len());
        for stored in self.values()? {
            entries.append(&mut crate::kinds::map::decode_cell(tx, stored, self.part)?);
        }
        tx.typed_keys(map, entries, Extent::Part).await
    }

    fn items<T: Serialize + DeserializeOwned>(self, tx: &Tx) -> Result<Vec<T>> {
        self.values()?.iter().map(|item| tx.decode(item, self.part)).collect()
    }
}

/// Makes each of these kinds a collection whose pages `decode` turns into items.
macro_rules! collections {
    ($($kind:ident<$($param:ident: $bound:path),+> => $item:ty, $decode:expr;)+) => {$(
        impl<$($param: $bound + Serialize),+> Collection for $kind<$($param),+> {
            type Item = $item;

            async fn decode(&self, tx: &Tx, page: Page) -> Attempt<Vec<$item>> {
                Ok($decode(page, tx)?)
            }
        }
    )+};
}

impl<K: Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> Collection for TMap<K, V> {
    type Item = (K, V);

    async fn decode(&self, tx: &Tx, page: Page) -> Attempt<Vec<(K, V)>> {
        page.entries(tx, &self.erase()).await
    }
}

impl<K: Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> Collection
    for TSpreadMap<K, V>
{
    type Item = (K, V);

    async fn decode(&self, tx: &Tx, page: Page) -> Attempt<Vec<(K, V)>> {
        page.entries(tx, &self.erase()).await
    }
}

collections! {
    TArray<E: Element> => (u64, E::Content), Page::indexed::<E>;
    TSpreadArray<E: Element> => (u64, E::Content), Page::indexed::<E>;
    TBag<T: DeserializeOwned> => T, Page::items;
    TBoundedBag<T: DeserializeOwned> => T, Page::items;
    TQueue<T: DeserializeOwned> => T, Page::items;
}
