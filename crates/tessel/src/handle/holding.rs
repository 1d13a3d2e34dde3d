//! Which connection holds a handle's variable.
//!
//! `serde` passes no context, so a handle that is being decoded finds its connection here: that of
//! the transaction that read it, or else any that this process has open to its cluster. If there
//! is none, the next to be opened holds it. That connection's word takes time to reach the variable's
//! host, so any other session that is holding the variable holds the new handle too, even one that
//! only [lingers](crate::link::anchor). A handle that is deserialized does not rely on that, and waits
//! for the host through an [escort](super::escort).

use std::cell::RefCell;
use std::panic::{RefUnwindSafe, UnwindSafe};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tessel_core::worker::{Hold, Worker};
use tessel_wire::{ClusterId, VarId};

use super::escort::Escort;
use crate::link::Routes;
use crate::link::anchor::Anchor;
use crate::{Error, Result};

static ALL: Mutex<All> = Mutex::new(All { sessions: Vec::new(), awaiting: Vec::new() });

struct All {
    sessions: Vec<Session>,
    awaiting: Vec<(ClusterId, VarId, Weak<OnceLock<Hold>>)>,
}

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
pub(super) enum Keeper {
    Now(Hold),
    /// Several holds, or what a binding keeps the variable with.
    Other(Arc<dyn Opaque>),
}

/// Anything that a handle can keep without looking at it.
pub trait Opaque: Send + Sync + UnwindSafe + RefUnwindSafe {}

impl<T: Send + Sync + UnwindSafe + RefUnwindSafe> Opaque for T {}

thread_local! {
    static DECODING: RefCell<Option<Worker>> = const { RefCell::new(None) };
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
        let mut all = ALL.lock();
        let anchor = Arc::downgrade(anchor);
        all.sessions.retain(|it| it.anchor.strong_count() > 0);
        all.sessions.push(Session { cluster, worker: worker.clone(), anchor, escort });
        let awaiting = Vec::from_iter(all.awaiting.extract_if(.., |it| it.0 == cluster));
        drop(all);
        for (_, var, later) in awaiting {
            later.upgrade().inspect(|later| _ = later.set(worker.hold(var)));
        }
        Self(worker.clone())
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        ALL.lock().sessions.retain_mut(|it| {
            it.escort.take_if(|_| it.worker == self.0);
            it.anchor.strong_count() > 0
        });
    }
}

/// Has `worker` hold the handles that `decode` makes.
pub(crate) fn decoding_for<T>(worker: &Worker, decode: impl FnOnce() -> T) -> T {
    let _outer = scopeguard::guard(DECODING.replace(Some(worker.clone())), |it| DECODING.set(it));
    decode()
}

pub(super) fn hold(cluster: ClusterId, var: VarId) -> Keeper {
    if let Some(hold) = DECODING.with_borrow(|worker| Some(worker.as_ref()?.hold(var))) {
        return Keeper::Now(hold);
    }
    let mut all = ALL.lock();
    let sessions = Vec::from_iter(all.sessions.iter().filter(|it| it.cluster == cluster).cloned());
    let oldest = sessions.iter().find(|it| it.escort.is_some()).map(|it| &it.worker);
    let later = oldest.is_none().then(|| await_connection(&mut all, cluster, var));
    drop(all);
    let holds = |it: &&Session| oldest.is_none_or(|w| *w == it.worker) || it.worker.is_holding(var);
    let holds = Vec::from_iter(sessions.iter().filter(holds).map(|it| it.worker.adopt(var)));
    Keeper::Other(Arc::new((holds, later)))
}

/// As [`hold`], but it blocks until the variable is sure to be kept, whoever else lets go of it.
pub(super) fn hold_surely(cluster: ClusterId, var: VarId) -> Result<Keeper> {
    if let Some(hold) = DECODING.with_borrow(|worker| Some(worker.as_ref()?.hold(var))) {
        return Ok(Keeper::Now(hold));
    }
    let mut sessions = ALL.lock().sessions.clone();
    sessions.retain(|it| it.cluster == cluster);
    let holding = sessions.iter().map(|it| &it.worker).filter(|it| it.is_holding(var));
    let (workers, mut holds): (Vec<_>, Vec<_>) = holding.map(|it| (it, it.adopt(var))).unzip();
    if !workers.iter().any(|it| it.is_sure_of(var)) {
        let alone = || Error::Misuse("connect to its cluster before you deserialize it".into());
        let escort = sessions.iter().find_map(|it| it.escort.as_ref()).ok_or_else(alone)?;
        holds.push(escort.hold(var)?);
    }
    Ok(Keeper::Other(Arc::new(holds)))
}

/// The next connection to `cluster` puts its hold on `var` in the result.
fn await_connection(all: &mut All, cluster: ClusterId, var: VarId) -> Arc<OnceLock<Hold>> {
    let (awaiting, later) = (&mut all.awaiting, Arc::default());
    if awaiting.len() == awaiting.capacity() {
        awaiting.retain(|it| it.2.strong_count() > 0);
        awaiting.reserve(awaiting.len());
    }
    awaiting.push((cluster, var, Arc::downgrade(&later)));
    later
}
