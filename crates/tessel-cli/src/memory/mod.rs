//! The allocator, and giving what it no longer needs back to the system.
//!
//! By default the allocator does that on whichever thread allocates next. A node's event loop then
//! stalls meanwhile, and a node that has fallen idle gives nothing back at all.

#![allow(unsafe_code)]

pub mod executor;
mod recycler;

use std::ffi::c_long;
use std::thread;
use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t, mi_thread_init};

use self::recycler::Recycler;

const GIVE_BACK_EVERY: Duration = Duration::from_secs(10);
/// `mi_option_purge_delay`, which the bindings leave out, and a delay that is never reached.
const PURGE_DELAY: mi_option_t = 15;
const HOUR_MS: c_long = 3_600_000;

/// A node frees messages by the hundred, which the system's allocator is slow at.
#[global_allocator]
static ALLOCATOR: Recycler = Recycler;

/// Starts the thread that gives memory back. Call this before starting any other thread.
pub fn give_back_in_background() {
    // SAFETY: no other thread can be reading the option.
    unsafe { mi_option_set(PURGE_DELAY, HOUR_MS) };
    thread::spawn(|| {
        loop {
            thread::sleep(GIVE_BACK_EVERY);
            give_back();
        }
    });
}

/// Gives the system what has been freed.
pub fn give_back() {
    // SAFETY: any thread may call these at any time, and they touch only what has been freed.
    unsafe {
        // Collecting does nothing on a thread that the allocator has not been told of.
        mi_thread_init();
        mi_collect(true);
    }
}
