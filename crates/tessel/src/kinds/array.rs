//! Arrays, and the two kinds of variable that can be their elements.

use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::limits::ARRAY_LEN;
use tessel_wire::{Content, Key, Shape};

use super::counter::starting_at;
use crate::handle::typed_handle;
use crate::snapshot::Page;
use crate::{AnyHandle, Attempt, Error, Handle, Id, Kind, Result, TCounter, TVar, Tessel, Tx};

/// Up to 268 million [`TVar`]s or [`TCounter`]s on one host, under one reference.
///
/// Creating one takes the same time whatever its length. Its elements conflict separately.
///
/// ```
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let bins = tessel.counters(30_000_000, 1_000).await?;
/// let (from, to) = (bins.at(7)?, bins.at(29_999_999)?);
/// tessel
///     .atomically(async |tx| {
///         from.take(tx, 5).await?;
///         to.add(tx, 5)
///     })
///     .await?;
/// assert_eq!(tessel.atomically(async |tx| to.get(tx).await).await?, 1_005);
/// # Ok(()) }
/// ```
pub struct TArray<E> {
    any: AnyHandle,
    holds: PhantomData<fn(E) -> E>,
}

typed_handle!([E: Element] TArray<E>, E::ARRAY);

impl<E: Element> TArray<E> {
    /// A handle on one element, or [`Error::OutOfRange`]. This sends no message.
    pub fn at(&self, index: u64) -> Result<E> {
        match self.len() {
            len if index >= len => Err(Error::OutOfRange { index, len }),
            _ => Ok(self.element(index)),
        }
    }

    /// A handle on each element, in order.
    pub fn iter(&self) -> impl Iterator<Item = E> {
        (0..self.len()).map(|index| self.element(index))
    }

    /// How many elements it has, which never changes.
    pub fn len(&self) -> u64 {
        self.id().extent
    }

    /// Whether it has no elements.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn element(&self, index: u64) -> E {
        E::wrap(self.any.part(Id { kind: E::ALONE, var: self.id().var, extent: index }))
    }
}

/// A [`TVar`] or a [`TCounter`]: what a [`TArray`] holds, and what [`Tx::read_many`] reads.
pub trait Element: Handle {
    /// What reading one gives.
    type Content;

    #[doc(hidden)]
    const ALONE: Kind;
    #[doc(hidden)]
    const ARRAY: Kind;
    #[doc(hidden)]
    const SPREAD: Kind;
    #[doc(hidden)]
    fn read_all(tx: &Tx, ids: Vec<Id>) -> impl Future<Output = Attempt<Vec<Self::Content>>> + Send;
    #[doc(hidden)]
    fn from_page(tx: &Tx, page: Page) -> Result<Vec<Self::Content>>;
}

impl<T: Serialize + DeserializeOwned> Element for TVar<T> {
    type Content = T;

    const ALONE: Kind = Kind::Var;
    const ARRAY: Kind = Kind::VarArray;
    const SPREAD: Kind = Kind::SpreadVarArray;

    async fn read_all(tx: &Tx, ids: Vec<Id>) -> Attempt<Vec<T>> {
        let values = tx.core.read_many(&keys(&ids)).await?;
        values.iter().zip(ids).map(|(value, id)| Ok(tx.decode(value, id)?)).collect()
    }

    fn from_page(tx: &Tx, page: Page) -> Result<Vec<T>> {
        page.elements(tx)
    }
}

impl Element for TCounter {
    type Content = i64;

    const ALONE: Kind = Kind::Counter;
    const ARRAY: Kind = Kind::CounterArray;
    const SPREAD: Kind = Kind::SpreadCounterArray;

    async fn read_all(tx: &Tx, ids: Vec<Id>) -> Attempt<Vec<i64>> {
        Ok(tx.core.count_many(&keys(&ids)).await?)
    }

    fn from_page(_: &Tx, page: Page) -> Result<Vec<i64>> {
        page.counts()
    }
}

fn keys(ids: &[Id]) -> Vec<Key> {
    ids.iter().map(|id| id.key()).collect()
}

impl Tx {
    /// Creates `len` variables on [`home`](Self::home) that each hold `fill`. They come to exist if
    /// the transaction commits.
    pub fn array<T>(&self, len: u64, fill: T) -> Attempt<TArray<TVar<T>>>
    where
        T: Serialize + DeserializeOwned,
    {
        self.filled(len, Content::Value(self.encode(&fill)?))
    }

    /// As [`array`](Self::array), but of counters.
    pub fn counters(&self, len: u64, fill: i64) -> Attempt<TArray<TCounter>> {
        self.filled(len, starting_at(fill)?)
    }

    pub(super) fn filled<E: Element>(&self, len: u64, fill: Content) -> Attempt<TArray<E>> {
        if len > ARRAY_LEN {
            return Err(Error::TooLarge { size: len as usize, limit: ARRAY_LEN as usize }.into());
        }
        self.create(E::ARRAY, len, Shape::Array { len, fill })
    }
}

impl Tessel {
    /// Creates `len` variables on [`home`](Self::home) that each hold `fill`, in a transaction of
    /// their own.
    pub async fn array<T>(&self, len: u64, fill: T) -> Result<TArray<TVar<T>>>
    where
        T: Serialize + DeserializeOwned,
    {
        self.atomically(async |tx| tx.filled(len, Content::Value(tx.encode(&fill)?))).await
    }

    /// As [`array`](Self::array), but of counters.
    pub async fn counters(&self, len: u64, fill: i64) -> Result<TArray<TCounter>> {
        self.atomically(async |tx| tx.counters(len, fill)).await
    }
}
