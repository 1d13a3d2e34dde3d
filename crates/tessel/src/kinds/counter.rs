//! Counters.

use std::marker::PhantomData;

use tessel_wire::{Content, Shape};

use crate::handle::typed_handle;
use crate::{AnyHandle, Attempt, Error, Kind, Result, Tessel, Tx};

/// A count from zero to `i64::MAX`, which many transactions can change at once.
///
/// Adding and taking record a change and the bound that it needs, not the count that they saw, so
/// they conflict only when a bound is at stake or another transaction reads the exact count.
///
/// ```
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let (shelf, cart) = (tessel.counter(10).await?, tessel.counter(0).await?);
/// tessel
///     .atomically(async |tx| {
///         shelf.take(tx, 3).await?; // Parks while there are fewer than three.
///         cart.add(tx, 3)
///     })
///     .await?;
/// assert_eq!(tessel.atomically(async |tx| tx.read_many([&shelf, &cart]).await).await?, [7, 3]);
/// # Ok(()) }
/// ```
pub struct TCounter {
    any: AnyHandle,
    holds: PhantomData<i64>,
}

typed_handle!([] TCounter, Kind::Counter);

impl TCounter {
    /// Raises the count. If it would pass `i64::MAX`, the commit fails with [`Error::Overflow`].
    pub fn add(&self, tx: &Tx, amount: i64) -> Attempt<()> {
        Ok(tx.core.add(tx.admit(self)?.key(), amount)?)
    }

    /// Lowers the count, or [retries](Tx::retry) if it is less than `amount`.
    pub fn take(&self, tx: &Tx, amount: i64) -> impl Future<Output = Attempt<()>> {
        tx.operation("`TCounter::take`", async move {
            Ok(tx.core.take(tx.admit(self)?.key(), amount).await?)
        })
    }

    /// As [`take`](Self::take), but it saves a round trip by not asking whether there is enough.
    ///
    /// The commit checks instead. If the count is short, the body runs again and this time retries
    /// here, so the transaction has the same result either way. But on a first attempt this returns
    /// even if the count is short, so the rest of the body must not conclude that there was enough.
    pub fn deduct(&self, tx: &Tx, amount: i64) -> impl Future<Output = Attempt<()>> {
        tx.operation("`TCounter::deduct`", async move {
            Ok(tx.core.deduct(tx.admit(self)?.key(), amount).await?)
        })
    }

    /// The exact count. This conflicts with every change to it.
    pub fn get(&self, tx: &Tx) -> impl Future<Output = Attempt<i64>> {
        tx.operation(
            "`TCounter::get`",
            async move { Ok(tx.core.count(tx.admit(self)?.key()).await?) },
        )
    }
}

/// What a new counter holds.
pub(super) fn starting_at(count: i64) -> Result<Content> {
    if count < 0 { Err(Error::Negative(count)) } else { Ok(Content::Count(count)) }
}

impl Tx {
    /// Creates a counter on [`home`](Self::home). It comes to exist if the transaction commits.
    pub fn counter(&self, count: i64) -> Attempt<TCounter> {
        self.create(Kind::Counter, 0, Shape::One(starting_at(count)?))
    }
}

impl Tessel {
    /// Creates a counter on [`home`](Self::home), in a transaction of its own.
    pub async fn counter(&self, count: i64) -> Result<TCounter> {
        self.atomically(async |tx| tx.counter(count)).await
    }
}
