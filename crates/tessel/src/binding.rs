//! What a binding for another language needs, or a tool such as `tessel get`. A Rust program does
//! not need this module.
//!
//! Such a language runs bodies and branches on its own stack, and its values are [`Dynamic`].

use std::sync::{Arc, Weak};

pub use tessel_process::LivenessLock;
use tessel_wire::{Key, Value, VarId};
use tessel_worker::{self as worker, Forking, Stop};

pub use crate::cells::{keeping_expiry, version_of_name};
use crate::handle::EXTENSION;
use crate::handle::holding::Keeper;
pub use crate::handle::holding::Opaque;
use crate::key::index_of;
pub use crate::key::listed::{Extent, check as check_listed, check_in_feed as check_key_in_feed};
pub use crate::key::orders::may_lose_key;
pub use crate::key::sorting::Collation;
pub use crate::key::{Mark, Placing};
pub use crate::kinds::ordered_map::alter::Findings;
pub use crate::kinds::ordered_map::layout::{Order, OrderedLayout, Pending};
pub use crate::kinds::record_map::fields::check_fields;
pub use crate::kinds::record_map::layout::RecordLayout;
pub use crate::kinds::respread::{Respread, parts_of_spread, respread};
pub use crate::kinds::spread::place_of as part_of_spread_map;
pub use crate::later::dynamic::{
    add_later, number_result, numbered_result, numbered_results, park_before,
};
pub use crate::later::unresolved::Record;
pub use crate::limited::{is_in_doubt, until};
pub use crate::link::anchor::prepare_to_exit;
use crate::link::{Link, random};
pub use crate::load::{Loader, next_chunk_len};
pub use crate::taking::{give_back, take};
pub use crate::thread_locals::with_thread_locals;
pub use crate::unknown::forget_losses;
pub use crate::value::comparison::{Change, Loss, excuse_unsteady, losses};
use crate::{
    Abort, AnyHandle, Attempt, ClusterId, Dynamic, Error, Failure, Id, Kind, Tessel, Tx, value,
};

/// A part of a body that may be abandoned. Dropping it keeps its writes.
///
/// Nothing outside it may use the attempt while it is open. It does not cover
/// [`Tx::after_commit`].
pub struct Branch(worker::Tx, worker::Branch);

impl Branch {
    /// Starts a branch at this point in the body.
    pub fn open(tx: &Tx) -> Self {
        Self(tx.core.clone(), tx.core.branch())
    }

    /// Ends the first branch of an `or_else`. Returns whether the second is to run.
    pub fn abandon_if_retried(self) -> bool {
        self.0.abandon_if_retried(self.1)
    }

    /// Ends the body of a `catch`, which has failed. Returns whether the handler is to run.
    pub fn abandon_failed(self) -> bool {
        self.0.abandon_failed(self.1)
    }
}

/// A handle on the attempt for a body that runs on another stack. Unlike the result of [`Tx::on`],
/// it need not be dropped before the commit.
pub fn share(tx: &Tx) -> Tx {
    tx.share()
}

/// The timestamp of a [shared](share) attempt that wrote something, once its call has succeeded.
/// Commits take effect in the order of their timestamps.
pub fn committed_at(tx: &Tx) -> Option<u64> {
    tx.notes.lock().committed_at.map(|timestamp| timestamp.0)
}

/// The id of a [shared](share) attempt's claim, once its call has been given up and has begun to
/// withdraw that claim.
pub fn withdrawing(tx: &Tx) -> Option<crate::DoubtId> {
    tx.notes.lock().withdrawing.clone().map(|claim| crate::DoubtId::new(claim, &[]))
}

/// The record of a [shared](share) attempt's commit, if that keeps the variables in its results. Keep it until
/// the program has those.
pub fn take_record(tx: &Tx) -> Option<Record> {
    tx.notes.lock().record.take()
}

/// An id that any program resolves as committed, with these `results`. It is for a call that has succeeded,
/// but whose caller was interrupted before it could hear that. If the commit has a `record`, the id names
/// that, so the results' variables outlast this process.
pub fn id_of_committed<'a>(
    cluster: crate::ClusterId,
    record: Option<&Record>,
    results: impl IntoIterator<Item = &'a crate::AnyResult>,
) -> crate::DoubtId {
    let unique = getrandom::u64().expect("the system has random numbers");
    let results = Vec::from_iter(results.into_iter().map(|it| it.result.clone()));
    let commit = record.map_or_else(|| worker::InDoubt::committed(cluster, unique), Record::keep);
    crate::DoubtId::new(commit, &results)
}

/// Ends an attempt whose call has passed its limit. Its operations fail from now on, and no
/// [`Branch`] can catch that.
pub fn time_out(tx: &Tx) {
    tx.core.time_out();
}

/// Ends an attempt because the binding has refused one of its operations. The call fails with the
/// error that this returns, even if the body swallows it.
pub fn refuse(tx: &Tx, why: String) -> Abort {
    tx.core.fail(worker::Error::Refused(why)).into()
}

/// Fails the attempt with this objection to a write, unless it has called [`Tx::drop_unknown_fields`].
pub fn refuse_to_drop(tx: &Tx, why: String) -> Result<(), Error> {
    tx.refuse_to_drop(why)
}

/// The present value of a variable that the attempt has read before. It never waits, so a binding's
/// `modify` can read, change and write in one step.
pub fn reread(tx: &Tx, var: &AnyHandle) -> Attempt<Dynamic> {
    let id = tx.admit(var)?;
    Ok(tx.decode(&tx.core.reread(id.key())?, id)?)
}

/// What a variable or an mvar holds at this call, if anything, even if the attempt writes it before the
/// result is awaited. So a binding can write at once, and look later at what that has replaced.
pub fn content(
    tx: &Tx,
    cell: &AnyHandle,
) -> Attempt<impl Future<Output = Attempt<Option<Dynamic>>> + use<>> {
    let reading = tx.core.read_as_of_now(tx.admit(cell)?.key());
    let (tx, cell) = (tx.share(), cell.clone());
    Ok(async move {
        let value = reading.await?;
        Ok((!value.bytes().is_empty()).then(|| tx.decode(&value, cell.id())).transpose()?)
    })
}

/// As [`Tessel::atomically_until`], for a binding. Under overload, the calls of different bodies
/// take turns. All of a binding's bodies have the same Rust type, so it tells them apart by `code`.
/// `name` is from [`call_name`]. If the call meets conflicts, their keys are left in `conflicts`.
pub async fn atomically(
    tessel: &Tessel,
    (code, name): (u64, &'static str),
    conflicts: &std::sync::OnceLock<String>,
    stop: impl Future<Output = ()>,
    body: impl AsyncFnOnce(&Tx) -> Attempt<()> + Clone,
) -> Result<(), Failure> {
    let label =
        crate::call_names::Label { kind: worker::Kind(code), name, conflicts: Some(conflicts) };
    tessel.transact(label, body, None, stop, || Error::Cancelled).await
}

/// A lasting copy of a call's [name](Tessel::named).
pub fn call_name(name: &str) -> &'static str {
    crate::call_names::intern(name)
}

/// Runs `work`, and only then sends the requests that it made, so that they share one write.
pub fn batch<T>(tessel: &Tessel, work: impl FnOnce() -> T) -> T {
    tessel.link().then_flush(work)
}

/// Has a connection move to the node at `address` within a few seconds. Its calls carry on.
pub fn move_to(tessel: &Tessel, address: String) {
    tessel.link().move_to(address);
}

/// The error that stopped an operation, or none if it was a retry or a conflict.
pub fn error_of(abort: Abort) -> Option<Error> {
    (!abort.is::<Stop>()).then(|| abort.into_error())
}

/// The handle that `value` is, if it is one. It keeps nothing from being reclaimed.
pub fn unheld(value: &Dynamic) -> Option<AnyHandle> {
    let (_, data) = value.as_ext().filter(|&(tag, _)| tag == EXTENSION)?;
    AnyHandle::unpack(data)
}

/// The handle that has this id in `cluster`. It keeps nothing from being reclaimed.
pub fn handle(cluster: ClusterId, id: Id) -> AnyHandle {
    AnyHandle::unheld(cluster, id)
}

/// As [`Tessel::handle`], but it does not wait for the variable's host. Something else must keep the
/// variable until [`enrol_hold`] returns, or until a call on `tessel` that uses the handle does.
pub fn adopt(tessel: &Tessel, id: Id) -> AnyHandle {
    AnyHandle::adopted(tessel.cluster(), id, &tessel.link().worker)
}

/// The same handle, which keeps `keeper` and nothing else. So do its clones, and the handles that
/// are derived from it.
pub fn kept_by(handle: &AnyHandle, keeper: Arc<dyn Opaque>) -> AnyHandle {
    handle.kept_by(keeper)
}

/// Has the attempt keep `keeper` until it ends, as it does the handles that it encodes.
pub fn keep_for(tx: &Tx, keeper: Arc<dyn Opaque>) {
    tx.notes.lock().encoded.push(Keeper::Other(keeper));
}

/// What a handle keeps from being reclaimed. For an element, that is its array.
pub type Variable = (ClusterId, VarId);

/// The variable that `handle` refers to.
pub fn variable(handle: &AnyHandle) -> Variable {
    handle.variable()
}

/// Where a name is kept, in the table of names that has it.
pub fn index_of_name(name: &str) -> Result<u64, Error> {
    crate::names::check(name)?;
    value::encode(name, ClusterId::default()).map(index_of)
}

/// The form in which a new entry stores a marked key.
pub fn canonical_key(tx: &Tx, key: &Dynamic) -> Result<Dynamic, Error> {
    Ok(crate::key::Canonical::of(tx, key)?.place.key)
}

/// A stored value, unless it is not MessagePack or is nested too deeply.
pub fn decode(value: &Value) -> Option<Dynamic> {
    value::parse(value).ok()
}

/// The bytes in any cell that is not a count.
pub async fn read(tx: &Tx, cell: Key) -> Attempt<Value> {
    Ok(tx.core.read(tx.core.locate(cell)).await?)
}

/// As [`read`], for the value of a copied variable.
pub async fn read_copied(tx: &Tx, root: tessel_wire::VarId) -> Attempt<Value> {
    Ok(tessel_worker::Copied(root).read(&tx.core).await?)
}

/// The oldest items of a bag or queue, at most `limit` of them, for showing to a person.
///
/// This conflicts with every put and take, but reserves no item and waits for no consumer. It
/// leaves out the attempt's own changes.
pub async fn items(tx: &Tx, handle: &AnyHandle, limit: usize) -> Attempt<Vec<Dynamic>> {
    let (id, mut items, mut next) = (tx.admit(handle)?, Vec::new(), Some(0));
    while let Some(from) = next.filter(|_| items.len() < limit) {
        let listing = tx.core.list_items(id.var, from).await?;
        for item in listing.items.iter().take(limit - items.len()) {
            items.push(value::decode(item, id)?);
        }
        next = listing.next;
    }
    Ok(items)
}

/// Lets a caller hold variables through a connection. Unlike a clone of the connection, it does not
/// keep the connection open.
pub struct Holder(ClusterId, Arc<Link>);

impl Holder {
    /// The holder of the connection `tessel`.
    pub fn of(tessel: &Tessel) -> Self {
        Self(tessel.cluster(), tessel.link().clone())
    }

    /// The same handle, held by this connection, unless it is of another cluster.
    pub fn hold(&self, handle: &AnyHandle) -> Option<AnyHandle> {
        let held = AnyHandle::new(self.0, handle.id_in(self.0).ok()?, &self.1.worker);
        // The node must hear of it even if the program makes no call.
        self.1.leave_unattended();
        Some(held)
    }

    /// Has the variable's host told of this connection's hold, unless an attempt of this connection
    /// has confirmed it. Call it for a handle that came from outside any attempt.
    pub fn adopt(&self, handle: &AnyHandle) {
        drop(self.1.worker.adopt(handle.id().var));
        self.1.leave_unattended();
    }

    /// Keeps `companion` until this connection's session ends. That may be long after it has been closed, if
    /// a call is still ending, or its results or doubts need the session. Only the first one is kept.
    pub fn keep_with_session(&self, companion: Arc<dyn Opaque>) {
        let anchor = self.1.anchor.get().and_then(Weak::upgrade);
        anchor.inspect(|it| _ = it.companion.set(companion));
    }

    /// The cluster that the connection is to.
    pub fn cluster(&self) -> ClusterId {
        self.0
    }

    /// Whether the handle may have come from this connection, which is holding its variable, or the work
    /// queue whose dead letters that is.
    pub fn may_have_given(&self, handle: &AnyHandle) -> bool {
        let (worker, var) = (&self.1.worker, handle.id().var);
        worker.is_holding(var)
            || (handle.kind() == Kind::Queue && worker.is_holding(worker::WorkQueue::root_of(var)))
    }

    /// Whether this connection is sure to keep the handle's variable, whoever else lets go of it.
    pub fn is_sure_of(&self, handle: &AnyHandle) -> bool {
        self.1.worker.is_sure_of(handle.id().var)
    }

    /// Whether this connection has made the handle's variable, in a branch or attempt that has not
    /// committed. It knows that only while it holds the variable.
    pub fn has_uncommitted(&self, handle: &AnyHandle) -> bool {
        self.1.worker.is_uncommitted(handle.id().var)
    }

    /// The lock that shows that this connection lasts. A forked child inherits a share of it.
    pub fn liveness(&self) -> Option<&Arc<LivenessLock>> {
        self.1.liveness.as_ref()
    }
}

/// Waits until the cluster has logged that `tessel` holds variables, if it holds any.
pub async fn enrol(tessel: &Tessel) -> Result<(), Error> {
    tessel.link().worker.enrol_holds().await.map_err(Error::from_core)
}

/// Waits until the variable's host has heard that `tessel` holds it.
pub async fn enrol_hold(tessel: &Tessel, handle: &AnyHandle) -> Result<(), Error> {
    let var = handle.id_in(tessel.cluster())?.var;
    tessel.link().worker.enrol_hold(var).await.map_err(Error::from_core)
}

/// Has a process's connections keep their variables for a child that is about to be forked.
///
/// The parent makes one before the fork, and drops it after. The child inherits a share of its
/// [lock](Self::liveness) and of each [connection's](Holder::liveness). The parent's connections
/// keep the variables until the child exits, calls `exec`, or releases those shares. It should
/// release them once it has a connection that [holds](Holder::hold) its handles and is
/// [enrolled](enrol). None of this sends a message, or waits.
pub struct Fork {
    /// The lock and its number, or `None` if no lock could be taken. The child is then assumed to
    /// need the variables for ever.
    lock: Option<(u64, Arc<LivenessLock>)>,
    forking: Vec<Forking>,
}

impl Fork {
    /// Starts to prepare for a fork. No connection is covered yet.
    pub fn begin() -> Self {
        let number = random();
        let lock = LivenessLock::take(number).ok().map(|lock| (number, Arc::new(lock)));
        Self { lock, forking: Vec::new() }
    }

    /// Has this connection keep its variables for the child.
    pub fn cover(&mut self, holder: &Holder) {
        let number = self.lock.as_ref().map(|(number, _)| *number);
        self.forking.push(holder.1.worker.fork(move || !number.is_some_and(LivenessLock::is_free)));
    }

    /// The lock by which the parent can tell that the child still relies on it.
    pub fn liveness(&self) -> Option<&Arc<LivenessLock>> {
        self.lock.as_ref().map(|(_, lock)| lock)
    }
}

/// The position in the feed of a backup's cut, which has this stamp and these hosts.
pub async fn position_of_cut(
    tessel: &Tessel,
    stamp: tessel_wire::Timestamp,
    hosts: &[crate::HostId],
) -> Result<tessel_wire::feed::Position, Error> {
    let has = |host| hosts.contains(&host);
    tessel.link().worker.position_of_cut(stamp, has).await.map_err(Error::from_core)
}
