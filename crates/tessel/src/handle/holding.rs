//! Which connection holds a handle's variable.
//!
//! `serde` passes no context, so a handle that is being decoded finds its connection here: that of
//! the transaction that read it, or else any that this process has open to its cluster. If there
//! is none, the next to be opened holds it. That connection's word takes time to reach the variable's
//! host, so any other session that is holding the variable holds the new handle too, even one that
//! only [lingers](crate::link::anchor).

use std::cell::RefCell;
use std::panic::{RefUnwindSafe, UnwindSafe};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tessel_core::worker::{Hold, Worker};
use tessel_wire::{ClusterId, VarId};

use crate::link::anchor::Anchor;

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
    is_open: bool,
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
    pub(crate) fn new(cluster: ClusterId, worker: &Worker, anchor: &Arc<Anchor>) -> Self {
        let mut all = ALL.lock();
        let anchor = Arc::downgrade(anchor);
        all.sessions.retain(|it| it.anchor.strong_count() > 0);
        all.sessions.push(Session { cluster, worker: worker.clone(), anchor, is_open: true });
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
            it.is_open &= it.worker != self.0;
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
    let oldest = sessions.iter().find(|it| it.is_open).map(|it| &it.worker);
    let later = oldest.is_none().then(|| await_connection(&mut all, cluster, var));
    drop(all);
    let holds = |it: &&Session| oldest.is_none_or(|w| *w == it.worker) || it.worker.is_holding(var);
    let holds = Vec::from_iter(sessions.iter().filter(holds).map(|it| it.worker.adopt(var)));
    Keeper::Other(Arc::new((holds, later)))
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
