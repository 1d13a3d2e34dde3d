//! Bags.

use std::borrow::Borrow;
use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::Shape;
use tessel_worker::Items;

use crate::handle::typed_handle;
use crate::{AnyHandle, Attempt, Kind, Result, Storable, Tessel, Tx};

/// Items that many transactions can put and take at once.
///
/// Each consumer reserves a different item, the oldest that is free, so consumers almost never
/// conflict. For a strict order there is [`TQueue`](crate::TQueue), and for jobs that must outlive
/// their workers there is [`TWorkQueue`](crate::TWorkQueue).
///
/// ```
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let jobs = tessel.bag::<u32>().await?;
/// let (job, ()) = tokio::try_join!(
///     tessel.atomically(async |tx| jobs.take(tx).await), // Parks until there is one.
///     tessel.atomically(async |tx| jobs.put(tx, 42)),
/// )?;
/// assert_eq!(job, 42);
/// # Ok(()) }
/// ```
pub struct TBag<T> {
    any: AnyHandle,
    holds: PhantomData<fn(T) -> T>,
}

typed_handle!([T] TBag<T>, Kind::Bag);

impl<T> TBag<T> {
    /// Adds an item. Takes a `T` or a `&T`.
    pub fn put(&self, tx: &Tx, item: impl Borrow<T>) -> Attempt<()>
    where
        T: Storable,
    {
        Ok(tx.core.put(self.items(tx)?, tx.encode(item.borrow())?)?)
    }

    /// Removes the oldest free item, or [retries](Tx::retry) if the bag is empty.
    pub fn take(&self, tx: &Tx) -> impl Future<Output = Attempt<T>>
    where
        T: Serialize + DeserializeOwned,
    {
        tx.operation("`TBag::take`", async move { tx.pop(self.items(tx)?, self.id()).await })
    }

    /// How many items it holds. This conflicts with every put and take.
    pub fn len(&self, tx: &Tx) -> impl Future<Output = Attempt<u64>> {
        tx.operation("`TBag::len`", async move {
            Ok(tx.core.len(self.items(tx)?).await?.cast_unsigned())
        })
    }

    fn items(&self, tx: &Tx) -> Result<Items> {
        Ok(Items::Bag(tx.admit(self)?.var))
    }
}

impl Tx {
    /// Creates an empty bag on [`home`](Self::home). It comes to exist if the transaction commits.
    pub fn bag<T>(&self) -> Attempt<TBag<T>> {
        self.create(Kind::Bag, 0, Shape::Bag)
    }
}

impl Tessel {
    /// Creates an empty bag on [`home`](Self::home), in a transaction of its own.
    pub async fn bag<T>(&self) -> Result<TBag<T>> {
        self.atomically(async |tx| tx.bag()).await
    }
}
