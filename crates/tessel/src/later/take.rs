//! Takes and claims that a host runs.

use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::deferred::Returned;
use tessel_worker::{self as worker, Items, Supply};

use super::Later;
use crate::handle::sealed::Wrap;
use crate::{
    AnyHandle, Attempt, Claim, Id, Kind, Result, TBag, TBoundedBag, TQueue, TWorkQueue, Tx,
};

/// A bag or a queue of `T`.
pub trait Source<T>: Sync {
    #[doc(hidden)]
    fn handle(&self) -> &AnyHandle;
}

macro_rules! sources {
    ($($kind:ident),*) => {$(
        impl<T> Source<T> for $kind<T> {
            fn handle(&self) -> &AnyHandle {
                self.any()
            }
        }
    )*};
}

sources!(TQueue, TBag, TBoundedBag);

impl Tx {
    /// Takes an item from the first of `sources` that has one, or [retries](Self::retry) if none has.
    ///
    /// Their host chooses the item as it commits, so takers never conflict. See [`Later`]. The first few
    /// sources may be on another host than the rest, as a rush queue that every worker tries first is.
    pub fn take_later<T: Serialize + DeserializeOwned>(
        &self,
        sources: &[&dyn Source<T>],
    ) -> impl Future<Output = Attempt<Later<T>>> {
        self.operation("`Tx::take_later`", async move {
            let id = |source: &&dyn Source<T>| source.handle().id_in(self.welcome.cluster);
            let supply = |Id { kind, var, .. }| {
                Supply::Items(if kind == Kind::Queue { Items::Queue(var) } else { Items::Bag(var) })
            };
            let supplies = sources.iter().map(|it| id(it).map(supply)).collect::<Result<_>>()?;
            let core = self.take_first(supplies).await?;
            Ok(Later::plain(self, core, id(&sources[0])?))
        })
    }

    /// As [`take_later`](Self::take_later), but it [claims](TWorkQueue::claim) a job.
    pub fn claim_later<T: Serialize + DeserializeOwned>(
        &self,
        queues: &[&TWorkQueue<T>],
        duration: Duration,
    ) -> impl Future<Output = Attempt<Later<Claim<T>>>> {
        self.operation("`Tx::claim_later`", async move {
            let supply = |queue: &&TWorkQueue<T>| Ok(Supply::Jobs(queue.core(self)?, duration));
            let core = self.take_first(queues.iter().map(supply).collect::<Result<_>>()?).await?;
            Ok(Later {
                core,
                tx: self.share(),
                from: queues[0].id(),
                decode: decode_claim,
                reads_nil: || false,
            })
        })
    }

    async fn take_first(&self, supplies: Vec<Supply>) -> Attempt<worker::Later> {
        if let Some(deadline) = self.deadline {
            super::dynamic::park_before(self, deadline.into_std());
        }
        Ok(self.core.take_later(supplies).await?)
    }
}

fn decode_claim<T: Serialize + DeserializeOwned>(
    tx: &Tx,
    result: Returned,
    bag: Id,
) -> Result<Claim<T>> {
    let claim = worker::Claim::of(result).expect("a claim has a lease");
    Ok(Claim::new(tx, claim, Id { var: tessel_wire::jobs::root_of(bag.var), ..bag }))
}

impl<T: Serialize + DeserializeOwned> Later<Claim<T>> {
    /// The claim's job alone, which can be stored.
    pub fn job(&self) -> Later<T> {
        Later::plain(&self.tx, self.core.clone(), Id { kind: Kind::Bag, extent: 0, ..self.from })
    }
}
