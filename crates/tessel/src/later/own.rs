//! The results that a worker has worked out itself, for commits that were left in doubt.
//!
//! No host has them. Closing a connection is one way to leave a commit in doubt, so they outlast the connection,
//! and any other in the process can give them.

use std::collections::HashMap;

use parking_lot::Mutex;
use tessel_wire::TxId;
use tessel_wire::deferred::Returned;
use tessel_worker::{Later, Worker};

use crate::per_process::PerProcess;

static OF_PROCESS: PerProcess<Mutex<HashMap<TxId, Vec<Returned>>>> = PerProcess::new();

/// Those of one connection, which keep the variables that they refer to.
#[derive(Default)]
pub(crate) struct OwnResults(Mutex<HashMap<TxId, Vec<Later>>>);

impl OwnResults {
    pub(crate) fn keep(&self, id: TxId, results: Vec<Later>) {
        OF_PROCESS.get().lock().insert(id, results.iter().filter_map(Later::get).collect());
        self.0.lock().insert(id, results);
    }

    pub(super) fn get(&self, id: TxId, worker: &Worker) -> Vec<Later> {
        let own = self.0.lock().get(&id).cloned();
        own.unwrap_or_else(|| {
            let results = OF_PROCESS.get().lock().get(&id).cloned().unwrap_or_default();
            results.iter().map(|it| worker.adopt_result(it)).collect()
        })
    }

    pub(super) fn forget(&self, id: TxId) {
        OF_PROCESS.get().lock().remove(&id);
        self.0.lock().remove(&id);
    }

    /// Stops keeping their variables.
    pub(crate) fn let_go(&self) {
        self.0.lock().clear();
    }
}
