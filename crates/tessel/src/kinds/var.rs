//! Plain variables.

use std::borrow::Borrow;
use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::{Content, Shape};

use crate::handle::typed_handle;
use crate::{AnyHandle, Attempt, Kind, Result, Storable, Tessel, Tx};

/// A variable that holds any `serde` value of up to 1 MiB, which may contain other handles.
///
/// Two transactions conflict when one writes what the other read.
///
/// ```
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let (left, right) = (tessel.var('a').await?, tessel.var('b').await?);
/// tessel
///     .atomically(async |tx| {
///         let (a, b) = tokio::try_join!(left.read(tx), right.read(tx))?; // One round trip.
///         left.write(tx, b)?;
///         right.write(tx, a)
///     })
///     .await?;
/// assert_eq!(tessel.atomically(async |tx| left.read(tx).await).await?, 'b');
/// # Ok(()) }
/// ```
pub struct TVar<T> {
    any: AnyHandle,
    holds: PhantomData<fn(T) -> T>,
}

typed_handle!([T] TVar<T>, Kind::Var);

impl<T> TVar<T> {
    /// Its value, with this transaction's own writes taken into account.
    pub fn read(&self, tx: &Tx) -> impl Future<Output = Attempt<T>>
    where
        T: Serialize + DeserializeOwned,
    {
        tx.operation("`TVar::read`", async move {
            let id = tx.admit(self)?;
            Ok(tx.decode(&tx.core.read(id.key()).await?, id)?)
        })
    }

    /// Sets it, if the transaction commits. Takes a `T` or a `&T`.
    pub fn write(&self, tx: &Tx, value: impl Borrow<T>) -> Attempt<()>
    where
        T: Storable,
    {
        Ok(tx.core.write(tx.admit(self)?.key(), tx.encode(value.borrow())?)?)
    }

    /// Reads it, and writes what `change` makes of that.
    ///
    /// No other thread can use the attempt while `change` runs, so it must not wait for one that does.
    pub fn modify(&self, tx: &Tx, change: impl FnOnce(T) -> T) -> impl Future<Output = Attempt<()>>
    where
        T: Serialize + DeserializeOwned,
    {
        tx.operation("`TVar::modify`", async move { self.write(tx, change(self.read(tx).await?)) })
    }
}

impl Tx {
    /// Creates a variable on [`home`](Self::home). It comes to exist if the transaction commits.
    pub fn var<T: Storable>(&self, value: T) -> Attempt<TVar<T>> {
        self.var_from(&value)
    }

    fn var_from<T: Storable>(&self, value: &T) -> Attempt<TVar<T>> {
        self.create(Kind::Var, 0, Shape::One(Content::Value(self.encode(value)?)))
    }
}

impl Tessel {
    /// Creates a variable on [`home`](Self::home), in a transaction of its own.
    pub async fn var<T: Storable>(&self, value: T) -> Result<TVar<T>> {
        self.atomically(async |tx| tx.var_from(&value)).await
    }
}
