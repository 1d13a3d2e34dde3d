//! Which connection holds a handle's variable.
//!
//! `serde` passes no context, so a handle that is being decoded finds its connection here. If an
//! attempt has read the handle, that is the attempt's connection. Any other handle has come from
//! outside, and its sender may let go at any moment. So it is held by a session that is already sure
//! of its variable, even one that only [lingers](crate::link::anchor), or else it waits for the
//! variable's host through an [escort](super::escort).

use std::cell::Cell;
use std::future::poll_fn;
use std::mem;
use std::panic::{RefUnwindSafe, UnwindSafe};
use std::pin::Pin;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tessel_wire::{ClusterId, Key, VarId};
use tessel_worker::{Hold, Worker};

use super::escort::Escort;
use crate::link::Routes;
use crate::link::anchor::Anchor;
use crate::per_process::PerProcess;
use crate::thread_locals::{self, Scoped};
use crate::tx::Notes;
use crate::{Error, Result, Tx};

static SESSIONS: PerProcess<Mutex<Vec<Session>>> = PerProcess::new();

#[derive(Clone)]
struct Session {
    cluster: ClusterId,
    worker: Worker,
    anchor: Weak<Anchor>,
    /// It has one while its connection is open.
    escort: Option<Arc<Escort>>,
}

/// What keeps a handle's variable.
#[derive(Clone)]
#[expect(dead_code, reason = "they are only kept")]
pub(crate) enum Keeper {
    Now(Hold),
    /// Several holds, or what a binding keeps the variable with.
    Other(Arc<dyn Opaque>),
}

/// Anything that a handle can keep without looking at it.
pub trait Opaque: Send + Sync + UnwindSafe + RefUnwindSafe {}

impl<T: Send + Sync + UnwindSafe + RefUnwindSafe> Opaque for T {}

/// The attempt whose body a thread is running.
struct Running {
    cluster: ClusterId,
    worker: Worker,
    notes: Arc<Mutex<Notes>>,
}

impl Running {
    fn of(tx: &Tx) -> Self {
        let (worker, notes) = (tx.core.worker().clone(), tx.notes.clone());
        Self { cluster: tx.welcome.cluster, worker, notes }
    }
}

thread_local! {
    static NEEDS_NO_HOLDS: Cell<bool> = const { Cell::new(false) };
    static DECODING: Scoped<Worker> = const { thread_locals::unset() };
    static RUNNING: Scoped<Running> = const { thread_locals::unset() };
}

/// Lists a connection as open, for as long as this lasts.
pub(crate) struct Listed(Worker);

impl Listed {
    pub(crate) fn new(
        cluster: ClusterId,
        routes: Routes,
        worker: &Worker,
        anchor: &Arc<Anchor>,
    ) -> Self {
        let escort = Some(Arc::new(Escort::new(cluster, routes, worker)));
        let anchor = Arc::downgrade(anchor);
        let mut sessions = SESSIONS.get().lock();
        sessions.retain(|it| it.anchor.strong_count() > 0);
        sessions.push(Session { cluster, worker: worker.clone(), anchor, escort });
        Self(worker.clone())
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        SESSIONS.get().lock().retain_mut(|it| {
            it.escort.take_if(|_| it.worker == self.0);
            it.anchor.strong_count() > 0
        });
    }
}

/// Where the element is that a handle names by `key`, as far as this process's connections know.
pub(super) fn locate(cluster: ClusterId, key: Key) -> Key {
    let sessions = SESSIONS.get().lock();
    let ours = sessions.iter().filter(|it| it.cluster == cluster);
    ours.map(|it| it.worker.locate(key)).find(|&it| it != key).unwrap_or(key)
}

/// Has `worker` hold the handles that `decode` makes.
pub(crate) fn decoding_for<T>(worker: &Worker, decode: impl FnOnce() -> T) -> T {
    let _outer = thread_locals::set(&DECODING, worker.clone());
    decode()
}

/// Runs `decode`, whose handles are never used and so need not keep their variables.
pub(crate) fn without_holds<T>(decode: impl FnOnce() -> T) -> T {
    let _outer = scopeguard::guard(NEEDS_NO_HOLDS.replace(true), |it| NEEDS_NO_HOLDS.set(it));
    decode()
}

/// Runs the body of `tx`. A handle that it takes out of a value that it has read need not wait.
pub(crate) async fn running<F: Future>(tx: &Tx, mut body: Pin<&mut F>) -> F::Output {
    let mut running = Some(Running::of(tx));
    let swap =
        |with: &mut Option<Running>| RUNNING.with_borrow_mut(|it| mem::swap(&mut **it, with));
    poll_fn(|cx| {
        swap(&mut running);
        let _outer = scopeguard::guard(&mut running, swap);
        body.as_mut().poll(cx)
    })
    .await
}

/// Has `tx` keep the handles that `encode` meets, even on a task that its body has spawned.
pub(crate) fn encoding_for<T>(tx: &Tx, encode: impl FnOnce() -> T) -> T {
    let is_running =
        RUNNING.with_borrow(|running| running.iter().any(|it| Arc::ptr_eq(&it.notes, &tx.notes)));
    let _outer = (!is_running).then(|| thread_locals::set(&RUNNING, Running::of(tx)));
    encode()
}

/// Has the running attempt, if there is one, keep a handle that it encodes. The handle may have come through
/// another connection, and the variable's host hears of this one's hold only with the commit.
pub(super) fn keep_for_attempt(keeper: &Keeper) {
    RUNNING.with_borrow(|running| {
        running.iter().for_each(|it| it.notes.lock().encoded.push(keeper.clone()))
    });
}

/// Holds the variable of a handle that has been decoded. It blocks unless an attempt has read it.
pub(super) fn hold_decoded(cluster: ClusterId, var: VarId) -> Result<Keeper> {
    if NEEDS_NO_HOLDS.get() {
        return Ok(Keeper::Other(Arc::new(())));
    }
    let reader = DECODING.with_borrow(|it| Option::clone(it)).or_else(|| {
        RUNNING.with_borrow(|running| {
            let running = running.as_ref().filter(|it| it.cluster == cluster)?;
            let notes = running.notes.lock();
            let has_read = notes.referring.iter().rev().any(|it| it.refs().contains(&var));
            has_read.then(|| running.worker.clone())
        })
    });
    reader.map_or_else(|| hold_surely(cluster, var, None), |it| Ok(Keeper::Now(it.hold(var))))
}

/// Blocks until the variable is sure to be kept, whoever else lets go of it. It reaches the cluster
/// as the connection `through` does, or else as the newest open connection does.
pub(super) fn hold_surely(
    cluster: ClusterId,
    var: VarId,
    through: Option<&Worker>,
) -> Result<Keeper> {
    let mut sessions = SESSIONS.get().lock().clone();
    sessions.retain(|it| it.cluster == cluster);
    let holding = sessions.iter().map(|it| &it.worker).filter(|it| it.is_holding(var));
    let (workers, mut holds): (Vec<_>, Vec<_>) = holding.map(|it| (it, it.adopt(var))).unzip();
    if !workers.iter().any(|it| it.is_sure_of(var)) {
        let alone = || Error::Misuse("connect to its cluster before you receive a handle".into());
        let mut usable = sessions.iter().rev().filter(|it| through.is_none_or(|w| *w == it.worker));
        holds.push(usable.find_map(|it| it.escort.as_ref()).ok_or_else(alone)?.hold(var)?);
    }
    Ok(Keeper::Other(Arc::new(holds)))
}

/// Notes that the session of `worker` is an escort. It needs none of its own.
pub(crate) fn list_as_escort(worker: &Worker) {
    drop(Listed(worker.clone()));
}
