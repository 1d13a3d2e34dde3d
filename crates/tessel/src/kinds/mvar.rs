//! Boxes that are full or empty. A box is a plain variable, which holds no bytes while it is empty.

use std::borrow::Borrow;
use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::{Content, Shape, Value};

use crate::handle::typed_handle;
use crate::{AnyHandle, Attempt, Kind, Result, Storable, Tessel, Tx};

/// A box that holds one value or none: a reply slot, a mailbox, or a token to pass around.
///
/// ```
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let reply = tessel.mvar::<u32>(None).await?;
/// let (answer, ()) = tokio::try_join!(
///     tessel.atomically(async |tx| reply.take(tx).await), // Parks until it is full.
///     tessel.atomically(async |tx| reply.put(tx, 42).await),
/// )?;
/// assert_eq!(answer, 42);
/// # Ok(()) }
/// ```
pub struct TMVar<T> {
    any: AnyHandle,
    holds: PhantomData<fn(T) -> T>,
}

typed_handle!([T] TMVar<T>, Kind::MVar);

impl<T> TMVar<T> {
    /// Whether it holds nothing.
    pub fn is_empty(&self, tx: &Tx) -> impl Future<Output = Attempt<bool>> {
        tx.operation(
            "`TMVar::is_empty`",
            async move { Ok(self.stored(tx).await?.bytes().is_empty()) },
        )
    }

    async fn stored(&self, tx: &Tx) -> Attempt<Value> {
        Ok(tx.core.read(tx.admit(self)?.key()).await?)
    }
}

impl<T: Storable> TMVar<T> {
    /// Fills it, or [retries](Tx::retry) if it is full. Takes a `T` or a `&T`.
    pub fn put(&self, tx: &Tx, value: impl Borrow<T>) -> impl Future<Output = Attempt<()>> {
        tx.operation("`TMVar::put`", async move {
            tx.check(self.is_empty(tx).await?)?;
            self.write(tx, value)
        })
    }

    /// Fills it, in place of whatever it holds.
    pub fn write(&self, tx: &Tx, value: impl Borrow<T>) -> Attempt<()> {
        Ok(tx.core.write(tx.admit(self)?.key(), tx.encode(value.borrow())?)?)
    }
}

impl<T: Serialize + DeserializeOwned> TMVar<T> {
    /// Empties it and returns what it held, or [retries](Tx::retry) if it is empty.
    pub fn take(&self, tx: &Tx) -> impl Future<Output = Attempt<T>> {
        tx.operation("`TMVar::take`", async move {
            let value = self.read(tx).await?;
            tx.core.write(self.id().key(), Value::default())?;
            Ok(value)
        })
    }

    /// As [`take`](Self::take), but leaves it full.
    pub fn read(&self, tx: &Tx) -> impl Future<Output = Attempt<T>> {
        tx.operation("`TMVar::read`", async move {
            let stored = self.stored(tx).await?;
            tx.check(!stored.bytes().is_empty())?;
            Ok(tx.decode(&stored, self.id())?)
        })
    }
}

impl Tx {
    /// Creates a box on [`home`](Self::home), full or empty. It comes to exist if the transaction
    /// commits.
    pub fn mvar<T: Storable>(&self, value: Option<T>) -> Attempt<TMVar<T>> {
        self.mvar_from(value.as_ref())
    }

    fn mvar_from<T: Storable>(&self, value: Option<&T>) -> Attempt<TMVar<T>> {
        let value = value.map(|value| self.encode(value)).transpose()?.unwrap_or_default();
        self.create(Kind::MVar, 0, Shape::One(Content::Value(value)))
    }
}

impl Tessel {
    /// Creates a box on [`home`](Self::home), full or empty, in a transaction of its own.
    pub async fn mvar<T: Storable>(&self, value: Option<T>) -> Result<TMVar<T>> {
        self.atomically(async |tx| tx.mvar_from(value.as_ref())).await
    }
}
