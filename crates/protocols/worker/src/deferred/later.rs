//! The result of a deferred operation.

use std::sync::{Arc, Mutex};

use tessel_wire::deferred::Returned;

use crate::{Hold, lock};

/// A result that can be had only once its transaction has committed. Its clones share it.
#[derive(Clone, Debug, Default)]
pub struct Later(Arc<Mutex<Stage>>);

#[derive(Debug, Default)]
enum Stage {
    #[default]
    Unknown,
    /// The worker has run the operation itself, and the commit is still to come.
    Provisional(Returned),
    /// The holds keep the variables that the result refers to.
    Final(Returned, #[expect(dead_code, reason = "they are only kept")] Vec<Hold>),
}

impl PartialEq for Later {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Later {
    /// The result, if its operation was part of a transaction whose call has returned success.
    pub fn get(&self) -> Option<Returned> {
        if let Stage::Final(result, _) = &*lock(&self.0) { Some(result.clone()) } else { None }
    }

    /// The result of an operation that the worker has run itself, before the commit. No body may see it.
    pub fn provisional(&self) -> Option<Returned> {
        if let Stage::Provisional(it) = &*lock(&self.0) { Some(it.clone()) } else { None }
    }

    pub(crate) fn provide(&self, result: Option<Returned>) {
        *lock(&self.0) = result.map_or(Stage::Unknown, Stage::Provisional);
    }

    pub(crate) fn finalise(&self, result: Returned, holds: Vec<Hold>) {
        *lock(&self.0) = Stage::Final(result, holds);
    }
}
