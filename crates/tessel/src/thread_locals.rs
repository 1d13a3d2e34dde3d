//! Making calls on a thread that has lost its local values.
//!
//! C's `exit` destroys those, and then runs the program's hooks. The library's own are [`Scoped`], and so
//! are never destroyed. Tokio's are, so another thread does whatever needs them.

use std::cell::RefCell;
use std::mem::ManuallyDrop;
use std::panic::resume_unwind;
use std::thread::{self, LocalKey};

/// A thread-local value that is set only during some call, and so needs no destructor.
pub(crate) type Scoped<T> = RefCell<ManuallyDrop<Option<T>>>;

/// What a [`Scoped`] value starts as.
pub(crate) const fn unset<T>() -> Scoped<T> {
    RefCell::new(ManuallyDrop::new(None))
}

/// Sets `key` until the result is dropped.
pub(crate) fn set<T>(key: &'static LocalKey<Scoped<T>>, value: T) -> impl Drop {
    let replace = |new| ManuallyDrop::into_inner(key.replace(ManuallyDrop::new(new)));
    scopeguard::guard(replace(Some(value)), move |outer| drop(replace(outer)))
}

/// Whether Tokio can no longer be used on this thread.
pub(crate) fn are_lost() -> bool {
    tokio::runtime::Handle::try_current().is_err_and(|it| it.is_thread_local_destroyed())
}

/// Runs `work`, which needs Tokio, on a new thread if this one has lost its local values.
pub fn with_thread_locals<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    if !are_lost() {
        return work();
    }
    thread::scope(|threads| threads.spawn(work).join()).unwrap_or_else(|panic| resume_unwind(panic))
}
