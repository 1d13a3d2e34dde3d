//! Semaphores. A semaphore is a counter of the units that are free.

use std::marker::PhantomData;

use tessel_wire::Shape;

use super::counter::starting_at;
use crate::handle::typed_handle;
use crate::{AnyHandle, Attempt, Kind, Result, Tessel, Tx};

/// A semaphore: units that transactions wait for and give back. Transactions conflict only over the
/// last few units.
///
/// A unit has no owner, so if a process takes a unit and then dies, the unit is lost.
///
/// ```
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let doors = tessel.sem(2).await?;
/// tessel.atomically(async |tx| doors.wait(tx, 1).await).await?; // Parks while none is free.
/// assert_eq!(tessel.atomically(async |tx| doors.available(tx).await).await?, 1);
/// tessel.atomically(async |tx| doors.signal(tx, 1)).await?;
/// # Ok(()) }
/// ```
pub struct TSem {
    any: AnyHandle,
    holds: PhantomData<i64>,
}

typed_handle!([] TSem, Kind::Sem);

impl TSem {
    /// Takes `units`, or [retries](Tx::retry) if fewer are free.
    pub fn wait(&self, tx: &Tx, units: i64) -> impl Future<Output = Attempt<()>> {
        tx.operation("`TSem::wait`", async move {
            Ok(tx.core.take(tx.admit(self)?.key(), units).await?)
        })
    }

    /// Frees `units`.
    pub fn signal(&self, tx: &Tx, units: i64) -> Attempt<()> {
        Ok(tx.core.add(tx.admit(self)?.key(), units)?)
    }

    /// How many units are free. This conflicts with every wait and signal.
    pub fn available(&self, tx: &Tx) -> impl Future<Output = Attempt<i64>> {
        tx.operation(
            "`TSem::available`",
            async move { Ok(tx.core.count(tx.admit(self)?.key()).await?) },
        )
    }
}

impl Tx {
    /// Creates a semaphore on [`home`](Self::home). It comes to exist if the transaction commits.
    pub fn sem(&self, units: i64) -> Attempt<TSem> {
        self.create(Kind::Sem, 0, Shape::One(starting_at(units)?))
    }
}

impl Tessel {
    /// Creates a semaphore on [`home`](Self::home), in a transaction of its own.
    pub async fn sem(&self, units: i64) -> Result<TSem> {
        self.atomically(async |tx| tx.sem(units)).await
    }
}
