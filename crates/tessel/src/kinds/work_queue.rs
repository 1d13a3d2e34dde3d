//! Work queues. This is the typed wrapper of [`worker::WorkQueue`], which has the logic.

use std::borrow::Borrow;
use std::fmt;
use std::marker::PhantomData;
use std::time::{Duration, SystemTime};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::Due;
use tessel_worker as worker;

use crate::handle::sealed::Wrap;
use crate::handle::typed_handle;
use crate::{AnyHandle, Attempt, Error, Id, Kind, Result, Storable, TQueue, TTimer, Tessel, Tx};

/// Jobs that outlive their workers.
///
/// A worker [claims](Self::claim) a job in one transaction, works on it outside any, and
/// [finishes](Lease::finish) it in another, together with the job's effects. A claim is a [`Lease`].
/// If it runs out first, the job comes again and the late worker's finish fails, so the effects
/// apply once. A job that has had all its tries goes to the [dead letters](Self::dead_letters).
///
/// [`submit`](Self::submit) gives a job a priority, an id, a group or a due time.
///
/// ```
/// use std::time::Duration;
///
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let (orders, shipped) = (tessel.work_queue::<i64>(5).await?, tessel.counter(0).await?);
/// tessel.atomically(async |tx| orders.put(tx, 3)).await?;
///
/// let minute = Duration::from_secs(60);
/// let claim = tessel.atomically(async |tx| orders.claim(tx, minute).await).await?;
/// if let Ok(units) = claim.job {
///     // The slow part goes here.
///     let finish = async |tx: &tessel::Tx| {
///         claim.lease.finish(tx).await?; // Fails with `Error::LeaseLost` if it is too late.
///         shipped.add(tx, units)
///     };
///     tessel.atomically(finish).await?;
/// }
/// assert_eq!(tessel.atomically(async |tx| shipped.get(tx).await).await?, 3);
/// # Ok(()) }
/// ```
pub struct TWorkQueue<T> {
    any: AnyHandle,
    holds: PhantomData<fn(T) -> T>,
}

typed_handle!([T] TWorkQueue<T>, Kind::WorkQueue);

/// A job that has been claimed.
#[derive(Debug)]
pub struct Claim<T> {
    /// The job, unless it is not a `T`. Such a job is claimed all the same, so that it does not stay
    /// at the front. Leave its lease to run out, and it goes to another worker or the dead letters.
    pub job: Result<T, Undecodable>,
    /// How many times the job has been claimed, this time included.
    pub tries: u32,
    /// The right to finish it.
    pub lease: Lease,
}

impl<T> Claim<T> {
    /// The job's id.
    pub fn id(&self) -> &str {
        &self.lease.holds
    }
}

impl<T: Serialize + DeserializeOwned> Claim<T> {
    pub(crate) fn new(tx: &Tx, claim: worker::Claim, queue: Id) -> Self {
        let worker::Claim { job, id, tries, lease } = claim;
        let lease = Lease { holds: id, ..tx.handle_on(Kind::Lease, lease.var, lease.index) };
        Self { job: tx.decode(&job, queue).map_err(Undecodable), tries, lease }
    }
}

/// Why a claimed job could not be decoded.
///
/// It does not implement `Error`, so that `?` cannot fail the claiming transaction with it. That
/// would leave the job where it was, for every worker to fail on again.
#[derive(Debug)]
pub struct Undecodable(pub Error);

impl fmt::Display for Undecodable {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The right to finish one claim of a job. Like any handle, it can be stored and passed on.
///
/// Each operation that changes it fails with [`Error::LeaseLost`] once it has run out or been ended.
/// Dropping it does nothing: the job comes again when the lease runs out.
pub struct Lease {
    any: AnyHandle,
    /// The job's id, if this handle is a claim's own.
    holds: String,
}

typed_handle!([] Lease, Kind::Lease);

impl<T> TWorkQueue<T> {
    /// Adds a job that has no [options](Self::submit). Takes a `T` or a `&T`.
    pub fn put(&self, tx: &Tx, job: impl Borrow<T>) -> Attempt<()>
    where
        T: Storable,
    {
        Ok(self.core(tx)?.put(&tx.core, &tx.encode(job.borrow())?)?)
    }

    /// Adds a job when it is `due`, by a new [`TTimer`].
    pub fn put_later(&self, tx: &Tx, job: impl Borrow<T>, due: impl Into<Due>) -> Attempt<TTimer>
    where
        T: Storable,
    {
        let timer = self.core(tx)?.put_later(&tx.core, &tx.encode(job.borrow())?, due.into())?;
        Ok(tx.handle_on(Kind::Timer, timer, 0))
    }

    /// Claims the next job until `duration` after the commit, or [retries](Tx::retry) if there is none.
    ///
    /// The next job has the highest priority of those whose groups have room. Groups take turns, and each
    /// group's jobs go in the order of their commits. A job that another transaction is using is passed over.
    pub fn claim(&self, tx: &Tx, duration: Duration) -> impl Future<Output = Attempt<Claim<T>>>
    where
        T: Serialize + DeserializeOwned,
    {
        tx.operation("`TWorkQueue::claim`", async move {
            Ok(Claim::new(tx, self.core(tx)?.claim(&tx.core, duration).await?, self.id()))
        })
    }

    /// How many jobs can be claimed now. This conflicts with every put and claim.
    pub fn len(&self, tx: &Tx) -> impl Future<Output = Attempt<u64>> {
        tx.operation("`TWorkQueue::len`", async move { Ok(self.core(tx)?.len(&tx.core).await?) })
    }

    /// How many times a job may be claimed.
    pub fn max_tries(&self) -> u32 {
        self.id().extent.try_into().unwrap_or(u32::MAX)
    }

    /// The jobs that have had all their tries, oldest first. Some may be there because they are not
    /// a `T`, so `U` is usually [`Dynamic`](crate::Dynamic). This sends no message.
    pub fn dead_letters<U>(&self) -> TQueue<U> {
        let var = self.untyped().dead_letters();
        TQueue::wrap(self.any.part(Id { kind: Kind::Queue, var, extent: 0 }))
    }

    pub(crate) fn core(&self, tx: &Tx) -> Result<worker::WorkQueue> {
        tx.admit(self).map(|_| self.untyped())
    }

    fn untyped(&self) -> worker::WorkQueue {
        worker::WorkQueue { root: self.id().var, max_tries: self.max_tries() }
    }
}

impl Lease {
    /// Ends the job. Make its effects in the same transaction, and they apply exactly once.
    pub fn finish(&self, tx: &Tx) -> impl Future<Output = Attempt<()>> {
        tx.operation("`Lease::finish`", async move { Ok(self.core(tx)?.finish(&tx.core).await?) })
    }

    /// Has the lease run out `duration` after the commit.
    pub fn extend(&self, tx: &Tx, duration: Duration) -> impl Future<Output = Attempt<()>> {
        tx.operation("`Lease::extend`", async move {
            Ok(self.core(tx)?.extend(&tx.core, duration).await?)
        })
    }

    /// Ends the lease, and has the job come again after `delay`. The claim still counts as a try,
    /// so after the last one the job goes to the dead letters instead.
    pub fn put_back(&self, tx: &Tx, delay: Duration) -> impl Future<Output = Attempt<()>> {
        tx.operation("`Lease::put_back`", async move {
            Ok(self.core(tx)?.put_back(&tx.core, delay).await?)
        })
    }

    /// As [`put_back`](Self::put_back), but the job keeps the first 4,096 bytes of `reason`. Its delay is
    /// `backoff` after its first try, and doubles after each further one, up to an hour.
    ///
    /// A job still counts against its group's limit while it backs off, so the group stays in order.
    pub fn fail(
        &self,
        tx: &Tx,
        reason: &str,
        backoff: Duration,
    ) -> impl Future<Output = Attempt<()>> {
        tx.operation("`Lease::fail`", async move {
            Ok(self.core(tx)?.fail(&tx.core, reason, backoff).await?)
        })
    }

    /// Ends the lease without using a try, and has the job come again when it is `due`. It goes behind the
    /// jobs that are queued now, and the rest of its group may go ahead.
    pub fn put_off(&self, tx: &Tx, due: impl Into<Due>) -> impl Future<Output = Attempt<()>> {
        let due = due.into();
        tx.operation(
            "`Lease::put_off`",
            async move { Ok(self.core(tx)?.put_off(&tx.core, due).await?) },
        )
    }

    /// When it runs out, if it is still held.
    pub fn expires(&self, tx: &Tx) -> impl Future<Output = Attempt<Option<SystemTime>>> {
        tx.operation("`Lease::expires`", async move {
            let ends = self.core(tx)?.expires(&tx.core).await?;
            Ok(ends.map(|it| it.expected(SystemTime::now().into()).into()))
        })
    }

    fn core(&self, tx: &Tx) -> Result<worker::Lease> {
        tx.admit(self).map(|id| worker::Lease { var: id.var, index: id.extent })
    }
}

impl Tx {
    /// Creates an empty work queue on [`home`](Self::home), whose jobs may each be claimed
    /// `max_tries` times. It comes to exist if the transaction commits.
    pub fn work_queue<T>(&self, max_tries: u32) -> Attempt<TWorkQueue<T>> {
        let queue = worker::WorkQueue::create(&self.core, self.creating_host()?, max_tries)?;
        Ok(self.handle_on(Kind::WorkQueue, queue.root, max_tries.into()))
    }
}

impl Tessel {
    /// As [`Tx::work_queue`], in a transaction of its own.
    pub async fn work_queue<T>(&self, max_tries: u32) -> Result<TWorkQueue<T>> {
        self.atomically(async |tx| tx.work_queue(max_tries)).await
    }
}
