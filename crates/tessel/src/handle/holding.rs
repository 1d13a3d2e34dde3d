//! Which connection holds a handle's variable.
//!
//! `serde` passes no context, so a handle that is being decoded finds its connection here: that of
//! the transaction that read it, or else any that this process has open to its cluster. If there
//! is none, the next to be opened holds it.

use std::cell::RefCell;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tessel_core::worker::{Hold, Worker};
use tessel_wire::{ClusterId, VarId};

static ALL: Mutex<All> = Mutex::new(All { open: Vec::new(), awaiting: Vec::new() });

struct All {
    open: Vec<(ClusterId, Worker)>,
    awaiting: Vec<(ClusterId, VarId, Weak<OnceLock<Hold>>)>,
}

/// What keeps a handle's variable.
#[derive(Clone)]
#[expect(dead_code, reason = "they are only kept")]
pub(super) enum Keeper {
    Now(Hold),
    /// The next connection to its cluster fills this in.
    Later(Arc<OnceLock<Hold>>),
}

thread_local! {
    static DECODING: RefCell<Option<Worker>> = const { RefCell::new(None) };
}

/// Lists a connection as open, for as long as this lasts.
pub(crate) struct Listed(Worker);

impl Listed {
    pub(crate) fn new(cluster: ClusterId, worker: &Worker) -> Self {
        let mut all = ALL.lock();
        all.open.push((cluster, worker.clone()));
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
        ALL.lock().open.retain(|(_, worker)| *worker != self.0);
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
    if let Some(oldest) = all.open.iter().find(|it| it.0 == cluster).map(|it| it.1.clone()) {
        drop(all);
        return Keeper::Now(oldest.hold(var));
    }
    let (awaiting, later) = (&mut all.awaiting, Arc::default());
    if awaiting.len() == awaiting.capacity() {
        awaiting.retain(|it| it.2.strong_count() > 0);
        awaiting.reserve(awaiting.len());
    }
    awaiting.push((cluster, var, Arc::downgrade(&later)));
    Keeper::Later(later)
}
