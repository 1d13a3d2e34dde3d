//! Operations that a host runs at the commit. This is the typed wrapper of the worker's deferred steps.

pub(crate) mod dynamic;
mod take;
pub(crate) mod unresolved;
mod update;

use std::fmt;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::deferred::Returned;
use tessel_wire::{HostId, VarId};
use tessel_worker::{self as worker, Items, Store};

pub use self::take::Source;
pub use self::update::Integer;
pub(crate) use self::update::bounds;
use crate::handle::holding;
use crate::handle::sealed::Wrap;
use crate::key::marking::SOME_OF_NIL;
use crate::{
    AnyHandle, Attempt, DoubtId, Error, Id, Kind, Lease, NoValue, Outcome, Result, TBag,
    TBoundedBag, TQueue, TVar, Tessel, Tx, unknown, value,
};

/// The result of an operation that a host runs at the commit, such as [`Tx::take_later`] or
/// [`TVar::add_later`].
///
/// The body can store it or return it, but not look at it. So the transaction holds no key while its
/// worker thinks, and any number of them can use one queue or number at once without conflict.
///
/// Such an operation means just what reading and then writing would, and composes in the same way. It is
/// fastest if the body does its other reads first, and if its operations are all on one host. A body
/// that reads after an operation that could have retried is run again, and then does it all itself.
///
/// ```
/// # #[tokio::main(flavor = "current_thread")]
/// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
/// # let folder = tempfile::tempdir()?;
/// # let tessel = tessel::Tessel::open(folder.path()).await?;
/// let (rush, routine) = (tessel.queue::<u32>().await?, tessel.bag::<u32>().await?);
/// let hand = tessel.var(None::<u32>).await?;
/// tessel.atomically(async |tx| routine.put(tx, 7)).await?;
///
/// let claim = async |tx: &tessel::Tx| {
///     let job = tx.take_later(&[&rush, &routine]).await?;
///     hand.write_result(tx, &job).await?;
///     Ok(job)
/// };
/// assert_eq!(tessel.atomically(claim).await?.get()?, 7);
/// assert_eq!(tessel.atomically(async |tx| hand.read(tx).await).await?, Some(7));
/// # Ok(()) }
/// ```
pub struct Later<T> {
    pub(crate) core: worker::Later,
    tx: Tx,
    /// The variable to name if the result is not a `T`, unless it came from another.
    from: Id,
    decode: fn(&Tx, Returned, Id) -> Result<T>,
    /// Whether nil is a `T`.
    reads_nil: fn() -> bool,
}

impl<T> Later<T> {
    /// The result, once its transaction has committed.
    ///
    /// An item of another type has been taken all the same, and [`NoValue::Undecodable`] has it.
    pub fn get(&self) -> Result<T, NoValue> {
        let item = self.untyped()?;
        let from = Id { var: item.result.source.unwrap_or(self.from.var), ..self.from };
        (self.decode)(&self.tx, item.result.clone(), from).map_err(|why| item.undecodable(why))
    }

    /// The result, as [`Tessel::resolve_with_results`] would give it.
    pub fn untyped(&self) -> Result<AnyResult, NoValue> {
        let result = self.core.get().ok_or(NoValue::Uncommitted)?;
        let (cluster, worker) = (self.tx.welcome.cluster, self.tx.core.worker().clone());
        Ok(AnyResult { result, _holds: self.core.clone(), cluster, worker })
    }
}

impl<T: Serialize + DeserializeOwned> Later<T> {
    fn plain(tx: &Tx, core: worker::Later, from: Id) -> Self {
        let reads_nil = || rmp_serde::from_slice::<T>(&[rmp::Marker::Null.to_u8()]).is_ok();
        Self {
            core,
            tx: tx.share(),
            from,
            reads_nil,
            decode: |tx, result, id| tx.decode(&result.value, id),
        }
    }
}

impl<T> fmt::Debug for Later<T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Later").field("from", &self.from).finish_non_exhaustive()
    }
}

/// A type of variable in which a `T` can be stored as it is.
pub trait Holds<T> {
    #[doc(hidden)]
    const IS_IN_SOME: bool = false;
}

impl<T> Holds<T> for T {}

impl<T> Holds<T> for Option<T> {
    const IS_IN_SOME: bool = true;
}

impl Tx {
    fn store_later<T>(
        &self,
        name: &'static str,
        to: Result<Store>,
        result: &Later<T>,
    ) -> impl Future<Output = Attempt<()>> {
        self.operation(name, async move { Ok(self.core.store_later(to?, &result.core).await?) })
    }
}

impl<T> TVar<T> {
    /// Sets it to the result of one of this attempt's operations.
    ///
    /// As for [`write`](Self::write), a `Some` of `None` or `()` is refused. So if the variable is an `Option` of a
    /// type that has such values, the worker runs the operation, and not its host.
    pub fn write_result<U>(&self, tx: &Tx, result: &Later<U>) -> impl Future<Output = Attempt<()>>
    where
        T: Holds<U>,
    {
        tx.operation("`TVar::write_result`", async move {
            let to = Store::Cell(tx.admit(self)?.key());
            if T::IS_IN_SOME && (result.reads_nil)() && tx.core.is_nil(&result.core)? {
                return Err(Error::Unencodable(SOME_OF_NIL.into()).into());
            }
            Ok(tx.core.store_later(to, &result.core).await?)
        })
    }
}

fn room(capacity: u64) -> i64 {
    capacity.try_into().unwrap_or(i64::MAX)
}

impl<T> TQueue<T> {
    /// [Pushes](Self::push) the result of one of this attempt's operations.
    pub fn push_result(&self, tx: &Tx, item: &Later<T>) -> impl Future<Output = Attempt<()>> {
        let to = |id: Id| Store::Items(Items::Queue(id.var), self.capacity().map(room));
        tx.store_later("`TQueue::push_result`", tx.admit(self).map(to), item)
    }
}

impl<T> TBag<T> {
    /// [Puts](Self::put) the result of one of this attempt's operations.
    pub fn put_result(&self, tx: &Tx, item: &Later<T>) -> impl Future<Output = Attempt<()>> {
        let to = |id: Id| Store::Items(Items::Bag(id.var), None);
        tx.store_later("`TBag::put_result`", tx.admit(self).map(to), item)
    }
}

impl<T> TBoundedBag<T> {
    /// [Puts](Self::put) the result of one of this attempt's operations.
    pub fn put_result(&self, tx: &Tx, item: &Later<T>) -> impl Future<Output = Attempt<()>> {
        let to = |id: Id| Store::Items(Items::Bag(id.var), Some(room(self.capacity())));
        tx.store_later("`TBoundedBag::put_result`", tx.admit(self).map(to), item)
    }
}

/// The result of an operation of a transaction that has committed, of whatever type.
#[derive(Clone)]
pub struct AnyResult {
    pub(crate) result: Returned,
    _holds: worker::Later,
    cluster: crate::ClusterId,
    worker: worker::Worker,
}

impl AnyResult {
    /// The item or job that was taken, or the number after its update.
    pub fn get<T: Serialize + DeserializeOwned>(&self) -> Result<T, NoValue> {
        let var = self.result.source.unwrap_or(VarId::root(HostId::DIRECTORY));
        let id = Id { kind: Kind::Bag, var, extent: 0 };
        holding::decoding_for(&self.worker, || unknown::decode(&self.result.value, id))
            .map_err(|why| self.clone().undecodable(why))
    }

    fn undecodable(self, why: Error) -> NoValue {
        NoValue::Undecodable { reason: why.to_string(), item: Box::new(self) }
    }

    /// The cluster that it came from.
    pub fn cluster(&self) -> crate::ClusterId {
        self.cluster
    }

    /// Whether it has any handle in it, or a lease.
    pub fn has_handles(&self) -> bool {
        !self.result.value.refs().is_empty() || self.result.lease.is_some()
    }

    /// If it is a claimed job, its id.
    pub fn job_id(&self) -> Option<String> {
        Some(worker::Claim::of(self.result.clone())?.id)
    }

    /// If it is a claimed job, its lease and how many times it has been claimed.
    pub fn lease(&self) -> Option<(Lease, u32)> {
        let granted = self.result.lease.as_ref()?;
        let ((var, extent), tries) = (granted.lease, granted.tries);
        let id = Id { kind: Kind::Lease, var, extent };
        Some((Lease::wrap(AnyHandle::new(self.cluster, id, &self.worker)), tries))
    }
}

impl fmt::Debug for AnyResult {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.result.fmt(f)
    }
}

impl Tessel {
    /// As [`resolve`](Self::resolve). If the commit was applied, it also gives the results of its
    /// [`Later`] operations, in the order in which the body made them. It says [`Outcome::Forgotten`] if a host
    /// may have dropped those, even while `resolve` still has an answer.
    pub async fn resolve_with_results(&self, id: &DoubtId) -> Result<(Outcome, Vec<AnyResult>)> {
        let (worker, carried) = (&self.link().worker, id.results()?);
        // This is boxed so that it does not enlarge every future that might need it.
        let resolving =
            Box::pin(worker.resolve_with_results(&id.commit, carried, value::with_refs));
        let (resolution, results) = resolving.await.map_err(Error::from_core)?;
        let outcome = Outcome::of(resolution);
        self.note_outcome(id, outcome);
        unresolved::let_go(id.commit.id);
        let untyped = |later: worker::Later| {
            Some(AnyResult {
                result: later.get()?,
                _holds: later,
                cluster: self.cluster(),
                worker: worker.clone(),
            })
        };
        Ok((outcome, results.into_iter().filter_map(untyped).collect()))
    }
}
