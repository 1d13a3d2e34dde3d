//! Which connection holds a handle's variable.
//!
//! `serde` passes no context, so a handle that is being decoded finds its connection here: that of
//! the transaction that read it, or else any that this process has open to its cluster.

use std::cell::RefCell;

use parking_lot::Mutex;
use tessel_core::worker::{Hold, Worker};
use tessel_wire::{ClusterId, VarId};

static OPEN: Mutex<Vec<(ClusterId, Worker)>> = Mutex::new(Vec::new());

thread_local! {
    static DECODING: RefCell<Option<Worker>> = const { RefCell::new(None) };
}

/// Lists a connection as open, for as long as this lasts.
pub(crate) struct Listed(Worker);

impl Listed {
    pub(crate) fn new(cluster: ClusterId, worker: &Worker) -> Self {
        OPEN.lock().push((cluster, worker.clone()));
        Self(worker.clone())
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        OPEN.lock().retain(|(_, worker)| *worker != self.0);
    }
}

/// Has `worker` hold the handles that `decode` makes.
pub(crate) fn decoding_for<T>(worker: &Worker, decode: impl FnOnce() -> T) -> T {
    let _outer = scopeguard::guard(DECODING.replace(Some(worker.clone())), |it| DECODING.set(it));
    decode()
}

pub(super) fn hold(cluster: ClusterId, var: VarId) -> Option<Hold> {
    DECODING.with_borrow(|worker| worker.as_ref().map(|worker| worker.hold(var))).or_else(|| {
        let oldest = OPEN.lock().iter().find(|(of, _)| *of == cluster).map(|it| it.1.clone());
        oldest.map(|worker| worker.hold(var))
    })
}
