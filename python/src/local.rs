//! Keeping a forked child away from its parent's connections.
//!
//! The child shares the parent's sockets and has none of its threads. Using a connection there
//! would send messages as the parent, and even dropping one would end the parent's session.

use std::sync::atomic::{AtomicU32, Ordering};

use pyo3::prelude::*;
use tessel_ffi::holds;

use crate::errors::raise;

/// How many forks lie between the first process and this one.
static GENERATION: AtomicU32 = AtomicU32::new(0);

/// Disowns everything that was created so far. A forked child calls this first.
#[pyfunction]
pub fn forked() {
    GENERATION.fetch_add(1, Ordering::Relaxed);
    holds::disown();
}

/// See [`holds::before_fork`].
#[pyfunction]
pub fn before_fork() {
    holds::before_fork();
}

/// See [`holds::after_fork`].
#[pyfunction]
pub fn after_fork() {
    holds::after_fork();
}

/// See [`tessel::binding::prepare_to_exit`].
#[pyfunction]
pub fn prepare_to_exit() {
    tessel::binding::prepare_to_exit();
}

/// Something that only the process that made it may use or drop.
pub struct Local<T> {
    generation: u32,
    value: Option<T>,
}

impl<T> Local<T> {
    pub fn new(value: T) -> Self {
        Self { generation: GENERATION.load(Ordering::Relaxed), value: Some(value) }
    }

    pub fn get(&self) -> PyResult<&T> {
        let inherited = || raise("Misuse", "a transaction cannot be carried across a fork");
        self.value.as_ref().filter(|_| self.is_ours()).ok_or_else(inherited)
    }

    fn is_ours(&self) -> bool {
        self.generation == GENERATION.load(Ordering::Relaxed)
    }
}

impl<T> Drop for Local<T> {
    fn drop(&mut self) {
        if !self.is_ours() {
            std::mem::forget(self.value.take());
        }
    }
}
