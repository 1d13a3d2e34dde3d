//! Bags with a bound on their number of items.

use std::borrow::Borrow;
use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::Shape;
use tessel_worker::Items;

use super::queue::as_count;
use crate::handle::typed_handle;
use crate::{AnyHandle, Attempt, Error, Kind, Result, Storable, Tessel, Tx};

/// A [`TBag`](crate::TBag) that makes producers wait while it is full.
///
/// A put relies only on there being room, so puts conflict only when the last places are at stake.
///
/// ```
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let dock = tessel.bounded_bag::<u32>(1).await?;
/// tessel.atomically(async |tx| dock.put(tx, 1).await).await?;
/// let (first, ()) = tokio::try_join!(
///     tessel.atomically(async |tx| dock.take(tx).await),
///     tessel.atomically(async |tx| dock.put(tx, 2).await), // Parks until there is room.
/// )?;
/// assert_eq!(first, 1);
/// # Ok(()) }
/// ```
pub struct TBoundedBag<T> {
    any: AnyHandle,
    holds: PhantomData<fn(T) -> T>,
}

typed_handle!([T] TBoundedBag<T>, Kind::BoundedBag);

impl<T> TBoundedBag<T> {
    /// Adds an item, or [retries](Tx::retry) if the bag is full. Takes a `T` or a `&T`.
    pub fn put(&self, tx: &Tx, item: impl Borrow<T>) -> impl Future<Output = Attempt<()>>
    where
        T: Storable,
    {
        tx.operation("`TBoundedBag::put`", async move {
            let (items, item) = (self.items(tx)?, tx.encode(item.borrow())?);
            Ok(tx.core.put_bounded(items, as_count(self.capacity()), item).await?)
        })
    }

    /// Removes the oldest free item, or [retries](Tx::retry) if the bag is empty.
    pub fn take(&self, tx: &Tx) -> impl Future<Output = Attempt<T>>
    where
        T: Serialize + DeserializeOwned,
    {
        tx.operation("`TBoundedBag::take`", async move { tx.pop(self.items(tx)?, self.id()).await })
    }

    /// How many items it holds. This conflicts with every put and take.
    pub fn len(&self, tx: &Tx) -> impl Future<Output = Attempt<u64>> {
        tx.operation("`TBoundedBag::len`", async move {
            Ok(tx.core.len(self.items(tx)?).await?.cast_unsigned())
        })
    }

    /// The most items that it can hold.
    pub fn capacity(&self) -> u64 {
        self.id().extent
    }

    fn items(&self, tx: &Tx) -> Result<Items> {
        Ok(Items::Bag(tx.admit(self)?.var))
    }
}

impl Tx {
    /// Creates an empty bag on [`home`](Self::home) with room for `capacity` items, which must be
    /// at least one. It comes to exist if the transaction commits.
    pub fn bounded_bag<T>(&self, capacity: u64) -> Attempt<TBoundedBag<T>> {
        if capacity == 0 {
            return Err(Error::Invalid("a bag needs room for at least one item".into()).into());
        }
        self.create(Kind::BoundedBag, capacity, Shape::BoundedBag { capacity: as_count(capacity) })
    }
}

impl Tessel {
    /// As [`Tx::bounded_bag`], in a transaction of its own.
    pub async fn bounded_bag<T>(&self, capacity: u64) -> Result<TBoundedBag<T>> {
        self.atomically(async |tx| tx.bounded_bag(capacity)).await
    }
}
