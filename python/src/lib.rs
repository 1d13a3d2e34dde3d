//! The native half of the Python package, `tessel._native`.
//!
//! The protocol and every kind of variable are the Rust library's, and [`tessel_ffi`] has what all
//! the clients in other languages share. This crate turns its futures
//! into [`Task`](task::Task)s, which Python either blocks on or polls from an event loop.
//!
//! - Python code is only ever run by the thread that called in, so no thread of ours takes the GIL.
//! - The GIL is released for every wait.
//! - A forked child neither uses nor drops anything that it inherited: see [`local`].

mod bell;
mod call;
mod commit;
mod connection;
mod errors;
mod local;
mod pattern;
mod reader;
mod reference;
mod task;
mod tx;
mod values;

use pyo3::prelude::*;
use pyo3::types::{PyList, PyTraceback};
use tessel::binding::with_thread_locals;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use super::{
        bell::Bell,
        call::Call,
        commit::Commit,
        connection::Connection,
        local::{after_fork, before_fork, forked, prepare_to_exit},
        pattern::Pattern,
        reader::{Plan, Reader},
        reference::Reference,
        task::Task,
        tracebacks,
        tx::{Branch, Delay, Tx},
        values::{Key, as_stored, check_in_feed, decode_job, is_plain, losses},
    };

    #[pymodule_init]
    fn init(module: &pyo3::Bound<pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        super::errors::classes(module.py()).map(drop)
    }
}

/// The tracebacks in the garbage collector's generations, up to `oldest`.
///
/// No Python code may run while the collector's list exists. Another thread could then be building
/// a tuple, which fails if that list refers to the tuple.
#[pyfunction]
fn tracebacks(py: Python<'_>, oldest: u8) -> PyResult<Vec<Bound<'_, PyAny>>> {
    let (gc, mut found) = (py.import("gc")?, Vec::new());
    for generation in 0..=oldest {
        let objects = gc.call_method1("get_objects", (generation,))?.cast_into::<PyList>()?;
        found.extend(objects.iter().filter(|it| it.is_exact_instance_of::<PyTraceback>()));
    }
    Ok(found)
}

/// A panic reaches Python as an exception, and leaves nothing half done under these locks.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
