//! The hot variable, and what a set of transaction bodies must do to it.

use anyhow::Result;
use tessel::{AnyHandle, Attempt, TBag, TCounter, TQueue, TVar, Tx};

use super::Kind;
use super::hand::Hand;
use crate::record::{Operation, Serial};

pub enum Variable {
    Var(TVar<i64>),
    Queue(TQueue<Serial>),
    Bag(TBag<Serial>),
    Counter(TCounter),
}

impl Variable {
    pub fn open(handle: &AnyHandle, kind: Kind) -> Result<Self> {
        Ok(match kind {
            Kind::Var => Self::Var(handle.cast()?),
            Kind::Queue => Self::Queue(handle.cast()?),
            Kind::Bag => Self::Bag(handle.cast()?),
            Kind::Counter => Self::Counter(handle.cast()?),
        })
    }

    pub async fn size(&self, tx: &Tx) -> Attempt<i64> {
        match self {
            Self::Var(var) => var.read(tx).await,
            Self::Queue(queue) => Ok(queue.len(tx).await? as i64),
            Self::Bag(bag) => Ok(bag.len(tx).await? as i64),
            Self::Counter(counter) => counter.get(tx).await,
        }
    }
}

pub trait Bodies {
    /// What a take's body returns. It is converted to the item only after the commit, so it may
    /// stand for an item that the body has not seen. A counter's units are no items.
    type Taken;

    /// Increments the variable, or adds an item to it.
    async fn put(&self, tx: &Tx, item: Serial) -> Attempt<Operation>;

    /// Takes an item and writes it to `hand`, or retries if there is none.
    async fn take(&self, tx: &Tx, hand: Option<&Hand>) -> Attempt<Self::Taken>;

    /// The item of a take that has committed.
    fn item(taken: Self::Taken) -> tessel::Result<Option<Serial>>;
}
