//! Waiting out a lack of file descriptors, which the program around a node can cause at any moment.
//!
//! Only the threads of a running store wait. Anything else fails at once, since it has a caller to tell.

use std::cell::OnceCell;
use std::io;

use crate::file::{FULL_REST, OwnedDir};

/// `ENFILE` and `EMFILE`: the machine, or the process, has as many open files as it may.
const OUT_OF_DESCRIPTORS: [i32; 2] = [23, 24];

thread_local! {
    static STORE: OnceCell<OwnedDir> = const { OnceCell::new() };
}

/// Has this thread wait for descriptors, for as long as the store in `dir` runs.
pub fn wait_on_this_thread(dir: &OwnedDir) {
    STORE.with(|store| _ = store.set(dir.clone()));
}

/// Runs `open`, which needs a descriptor, and repeats it while there is none.
pub fn with_descriptor<T>(mut open: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let must_wait = |error: &io::Error| {
        error.raw_os_error().is_some_and(|code| OUT_OF_DESCRIPTORS.contains(&code))
            && STORE.with(|store| store.get().is_some_and(OwnedDir::waits_for_room))
    };
    let mut has_warned = false;
    loop {
        match open() {
            Err(error) if must_wait(&error) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!("{error}; waiting for a file descriptor");
                }
                std::thread::sleep(FULL_REST);
            }
            opened => return opened,
        }
    }
}
