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
mod collector;
mod connection;
mod errors;
mod local;
mod reference;
mod task;
mod tx;
mod values;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use super::{
        bell::Bell,
        call::Call,
        collector::{aged_since, on_collection, young_awaitables},
        connection::Connection,
        local::{after_fork, before_fork, forked, prepare_to_exit},
        reference::Reference,
        task::Task,
        tx::{Branch, Delay, Tx},
        values::{Key, as_stored, decode_job},
    };

    #[pymodule_init]
    fn init(module: &pyo3::Bound<pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        super::errors::classes(module.py()).map(drop)
    }
}

/// Runs `work`, which needs thread-local values, on a new thread if this one has lost its own. C's
/// `exit` destroys them, and then runs the program's exit hooks.
fn with_thread_locals<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    if !tokio::runtime::Handle::try_current().is_err_and(|it| it.is_thread_local_destroyed()) {
        return work();
    }
    let result = std::thread::scope(|threads| threads.spawn(work).join());
    result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// A panic reaches Python as an exception, and leaves nothing half done under these locks.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
