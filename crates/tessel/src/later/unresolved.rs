//! Keeping the results of commits in doubt until this process has asked for them.
//!
//! Results and their variables are kept only briefly once the session that made the commit has ended. Closing a
//! connection is one way to leave a commit in doubt, so such a session [lingers](crate::link::anchor),
//! as it does for a handle.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tessel_wire::TxId;
use tessel_worker::{self as worker, InDoubt, Later};

use crate::link::anchor::Anchor;
use crate::per_process::PerProcess;

/// A commit's session, and any results that its worker worked out.
type Kept = (Arc<Anchor>, Vec<Later>);

static ALL: PerProcess<Mutex<HashMap<TxId, Kept>>> = PerProcess::new();

pub(crate) fn keep(commit: TxId, session: &Arc<Anchor>, own_results: &[Later]) {
    ALL.get().lock().insert(commit, (session.clone(), own_results.to_vec()));
}

pub(crate) fn let_go(commit: TxId) {
    // To drop this may end a session, which is not done under the lock.
    let _kept = ALL.get().lock().remove(&commit);
}

/// A finished commit's record, which keeps the variables in its results, and the session that made the commit.
pub struct Record(pub(crate) worker::Record, pub(crate) Arc<Anchor>);

impl Record {
    /// Treats the commit as one in doubt, and returns its id.
    pub(crate) fn keep(&self) -> InDoubt {
        let commit = self.0.keep();
        keep(commit.id, &self.1, &[]);
        commit
    }
}
