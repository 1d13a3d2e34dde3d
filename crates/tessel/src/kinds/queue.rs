//! Queues.

use std::borrow::Borrow;
use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::Shape;
use tessel_worker::Items;

use crate::handle::typed_handle;
use crate::{AnyHandle, Attempt, Error, Kind, Result, Storable, Tessel, Tx};

/// Items in a strict order, first in and first out, with or without a bound on their number.
///
/// No operation's cost grows with the length. Two transactions that both pop conflict, so where
/// the order need not be strict a [`TBag`](crate::TBag) is faster.
///
/// ```
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let belt = tessel.bounded_queue::<char>(1).await?;
/// let offer = async |item: char| {
///     let push = async |tx: &tessel::Tx| belt.push(tx, item).await.map(|()| true);
///     tessel.atomically(async |tx| tx.or_else(push, async |_| Ok(false)).await).await
/// };
/// assert!(offer('a').await?);
/// assert!(!offer('b').await?); // It is full.
/// assert_eq!(tessel.atomically(async |tx| belt.pop(tx).await).await?, 'a');
/// # Ok(()) }
/// ```
pub struct TQueue<T> {
    any: AnyHandle,
    holds: PhantomData<fn(T) -> T>,
}

typed_handle!([T] TQueue<T>, Kind::Queue);

impl<T> TQueue<T> {
    /// Adds an item at the back, or [retries](Tx::retry) if the queue is full. Takes a `T` or a
    /// `&T`.
    pub fn push(&self, tx: &Tx, item: impl Borrow<T>) -> impl Future<Output = Attempt<()>>
    where
        T: Storable,
    {
        tx.operation("`TQueue::push`", async move {
            let (items, item) = (self.items(tx)?, tx.encode(item.borrow())?);
            match self.capacity() {
                Some(most) => Ok(tx.core.put_bounded(items, as_count(most), item).await?),
                None => Ok(tx.core.put(items, item)?),
            }
        })
    }

    /// Removes the item at the front, or [retries](Tx::retry) if the queue is empty.
    pub fn pop(&self, tx: &Tx) -> impl Future<Output = Attempt<T>>
    where
        T: Serialize + DeserializeOwned,
    {
        tx.operation("`TQueue::pop`", async move { tx.pop(self.items(tx)?, self.id()).await })
    }

    /// As [`pop`](Self::pop), but leaves the item there.
    pub fn peek(&self, tx: &Tx) -> impl Future<Output = Attempt<T>>
    where
        T: Serialize + DeserializeOwned,
    {
        tx.operation("`TQueue::peek`", async move {
            Ok(tx.decode(&tx.core.peek(self.items(tx)?).await?, self.id())?)
        })
    }

    /// How many items it holds. This conflicts with every push and pop.
    pub fn len(&self, tx: &Tx) -> impl Future<Output = Attempt<u64>> {
        tx.operation("`TQueue::len`", async move {
            Ok(tx.core.len(self.items(tx)?).await?.cast_unsigned())
        })
    }

    /// The most items that it can hold, if it is bounded.
    pub fn capacity(&self) -> Option<u64> {
        Some(self.id().extent).filter(|&capacity| capacity > 0)
    }

    fn items(&self, tx: &Tx) -> Result<Items> {
        Ok(Items::Queue(tx.admit(self)?.var))
    }
}

pub(super) fn as_count(capacity: u64) -> i64 {
    capacity.try_into().unwrap_or(i64::MAX)
}

impl Tx {
    /// Creates an unbounded queue on [`home`](Self::home). It comes to exist if the transaction
    /// commits.
    pub fn queue<T>(&self) -> Attempt<TQueue<T>> {
        self.create(Kind::Queue, 0, Shape::Queue { capacity: None })
    }

    /// As [`queue`](Self::queue), with room for `capacity` items, which must be at least one.
    pub fn bounded_queue<T>(&self, capacity: u64) -> Attempt<TQueue<T>> {
        if capacity == 0 {
            return Err(Error::Invalid("a queue needs room for at least one item".into()).into());
        }
        self.create(Kind::Queue, capacity, Shape::Queue { capacity: Some(as_count(capacity)) })
    }
}

impl Tessel {
    /// Creates an unbounded queue on [`home`](Self::home), in a transaction of its own.
    pub async fn queue<T>(&self) -> Result<TQueue<T>> {
        self.atomically(async |tx| tx.queue()).await
    }

    /// As [`queue`](Self::queue), with room for `capacity` items, which must be at least one.
    pub async fn bounded_queue<T>(&self, capacity: u64) -> Result<TQueue<T>> {
        self.atomically(async |tx| tx.bounded_queue(capacity)).await
    }
}
