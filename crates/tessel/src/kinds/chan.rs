//! Channels.
//!
//! A channel's items are a list of *links*, each a variable that holds an item and the next link.
//! The last is a hole, which holds nothing, and the *tail* is a variable that points at it. A
//! `TChan` is an array of two: the tail, and the link that it will read next. Nothing points
//! backwards, so an item is reclaimed once every reader has passed it or is gone.

use std::borrow::Borrow;
use std::marker::PhantomData;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::{Content, Key, Shape, Value};

use crate::handle::typed_handle;
use crate::{AnyHandle, Attempt, Dynamic, Error, Kind, Result, Storable, TVar, Tessel, Tx, value};

const TAIL: u64 = 0;
/// The index of the reader's next link. It holds nothing in a channel that is only for writing.
const PLACE: u64 = 1;

/// A link holds an `Option<(T, Link)>`.
type Link = TVar<()>;
type Tail = TVar<Link>;

/// An unbounded stream of items, in a strict order, of which each reader gets every one.
///
/// A reader is made by [`dup`](Self::dup). Clones of one handle are the same reader, and share its
/// items out. Writers conflict with each other, but different readers do not.
///
/// ```
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let news = tessel.broadcast_chan::<u32>().await?;
/// let subscribe = async |tx: &tessel::Tx| news.dup(tx).await;
/// let readers = [tessel.atomically(subscribe).await?, tessel.atomically(subscribe).await?];
/// tessel.atomically(async |tx| news.write(tx, 7).await).await?;
/// for reader in readers {
///     assert_eq!(tessel.atomically(async |tx| reader.read(tx).await).await?, 7);
/// }
/// # Ok(()) }
/// ```
pub struct TChan<T> {
    any: AnyHandle,
    holds: PhantomData<fn(T) -> T>,
}

typed_handle!([T] TChan<T>, Kind::Chan);

impl<T> TChan<T> {
    /// Adds an item for every reader. Takes a `T` or a `&T`.
    pub fn write(&self, tx: &Tx, item: impl Borrow<T>) -> impl Future<Output = Attempt<()>>
    where
        T: Storable,
    {
        tx.operation("`TChan::write`", async move {
            let tail = self.tail(tx).await?;
            let (last, hole) = (tail.read(tx).await?, tx.on(tail.host()).var(())?);
            let item: Dynamic = value::decode(&tx.encode(item.borrow())?, self.id())?;
            tx.core.write(last.id().key(), value::encode(&(item, &hole), tx.welcome.cluster)?)?;
            tail.write(tx, hole)
        })
    }

    /// A new reader, on [`Tx::home`], which gets what is written from now on.
    pub fn dup(&self, tx: &Tx) -> impl Future<Output = Attempt<Self>> {
        tx.operation("`TChan::dup`", async move {
            let tail = self.tail(tx).await?;
            tx.reader(&tail, Some(&tail.read(tx).await?))
        })
    }

    /// As [`dup`](Self::dup), but the new reader also gets what this one has yet to read.
    pub fn fork(&self, tx: &Tx) -> impl Future<Output = Attempt<Self>> {
        tx.operation("`TChan::fork`", async move {
            tx.reader(&self.tail(tx).await?, Some(&self.place(tx).await?))
        })
    }

    /// Whether this reader has nothing to read.
    pub fn is_empty(&self, tx: &Tx) -> impl Future<Output = Attempt<bool>> {
        tx.operation("`TChan::is_empty`", async move {
            Ok(self.next_link(tx).await? == tx.encode(&())?)
        })
    }

    /// What the link at this reader's place holds.
    async fn next_link(&self, tx: &Tx) -> Attempt<Value> {
        loop {
            let link = self.place(tx).await?;
            let stored = tx.core.read(link.id().key()).await?;
            // A read that is joined with this one may have moved on meanwhile.
            if self.place(tx).await? == link {
                return Ok(stored);
            }
        }
    }

    async fn tail(&self, tx: &Tx) -> Attempt<Tail> {
        Ok(tx.decode(&tx.core.read(self.part(tx, TAIL)?).await?, self.id())?)
    }

    async fn place(&self, tx: &Tx) -> Attempt<Link> {
        let place: Option<Link> =
            tx.decode(&tx.core.read(self.part(tx, PLACE)?).await?, self.id())?;
        let only_for_writing = "a broadcast channel cannot be read; read a `dup` of it";
        Ok(place.ok_or_else(|| Error::Invalid(only_for_writing.into()))?)
    }

    fn part(&self, tx: &Tx, index: u64) -> Result<Key> {
        Ok(tx.admit(self)?.var.at(index))
    }
}

impl<T: Serialize + DeserializeOwned> TChan<T> {
    /// This reader's next item, or [retries](Tx::retry) if it has read them all.
    pub fn read(&self, tx: &Tx) -> impl Future<Output = Attempt<T>> {
        tx.operation("`TChan::read`", async move {
            let (item, next) = self.front(tx).await?;
            tx.core.write(self.part(tx, PLACE)?, tx.encode(&next)?)?;
            Ok(item)
        })
    }

    /// As [`read`](Self::read), but leaves the item to be read again.
    pub fn peek(&self, tx: &Tx) -> impl Future<Output = Attempt<T>> {
        tx.operation("`TChan::peek`", async move { Ok(self.front(tx).await?.0) })
    }

    async fn front(&self, tx: &Tx) -> Attempt<(T, Link)> {
        let front: Option<_> = tx.decode(&self.next_link(tx).await?, self.id())?;
        front.map_or_else(|| tx.retry(), Ok)
    }
}

impl Tx {
    /// Creates a channel on [`home`](Self::home) that is also its own first reader. It comes to
    /// exist if the transaction commits.
    pub fn chan<T>(&self) -> Attempt<TChan<T>> {
        let hole = self.var(())?;
        self.reader(&self.var(hole.clone())?, Some(&hole))
    }

    /// As [`chan`](Self::chan), but only for writing and for making readers. So it keeps no items
    /// while no one listens.
    pub fn broadcast_chan<T>(&self) -> Attempt<TChan<T>> {
        self.reader(&self.var(self.var(())?)?, None)
    }

    fn reader<T>(&self, tail: &Tail, place: Option<&Link>) -> Attempt<TChan<T>> {
        // One element always holds the fill, so that must not be a link.
        let fill = Content::Value(self.encode(tail)?);
        let chan: TChan<T> = self.create(Kind::Chan, 0, Shape::Array { len: 2, fill })?;
        self.core.write(chan.part(self, PLACE)?, self.encode(&place.cloned())?)?;
        Ok(chan)
    }
}

impl Tessel {
    /// [Creates a channel](Tx::chan), in a transaction of its own.
    pub async fn chan<T>(&self) -> Result<TChan<T>> {
        self.atomically(async |tx| tx.chan()).await
    }

    /// [Creates a broadcast channel](Tx::broadcast_chan), in a transaction of its own.
    pub async fn broadcast_chan<T>(&self) -> Result<TChan<T>> {
        self.atomically(async |tx| tx.broadcast_chan()).await
    }
}
