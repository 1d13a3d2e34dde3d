//! The allocator, and giving what it no longer needs back to the system.
//!
//! Left to itself, it does that on whichever thread allocates next. A node's event loop then stalls
//! for as long as it takes, and a node that has fallen quiet gives nothing back at all.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::c_long;
use std::sync::LazyLock;
use std::thread;
use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t, mi_thread_init};
use mimalloc::MiMalloc;

const GIVE_BACK_EVERY: Duration = Duration::from_secs(10);
/// `mi_option_purge_delay`, which the bindings leave out, and a delay that is never reached.
const PURGE_DELAY: mi_option_t = 15;
const HOUR_MS: c_long = 3_600_000;

/// A node frees messages by the hundred, which the system's allocator is slow at. But a benchmark's
/// worker does little each time that it wakes, and the system's touches less memory to do it.
struct Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

// SAFETY: the first allocation comes before there is another thread to change the environment.
static IS_SYSTEM: LazyLock<bool> =
    LazyLock::new(|| unsafe { !libc::getenv(tessel_bench::WORKER_VARIABLE.as_ptr()).is_null() });

// SAFETY: every call of a process goes to the same one of two allocators.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { if *IS_SYSTEM { System.alloc(layout) } else { MiMalloc.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if *IS_SYSTEM { System.alloc_zeroed(layout) } else { MiMalloc.alloc_zeroed(layout) }
        }
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            match *IS_SYSTEM {
                true => System.realloc(old, layout, size),
                false => MiMalloc.realloc(old, layout, size),
            }
        }
    }

    unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
        unsafe {
            if *IS_SYSTEM { System.dealloc(old, layout) } else { MiMalloc.dealloc(old, layout) }
        }
    }
}

/// Call it before starting any other thread.
pub fn give_back_in_background() {
    // SAFETY: no other thread can be reading the option.
    unsafe { mi_option_set(PURGE_DELAY, HOUR_MS) };
    thread::spawn(|| {
        // Collecting does nothing on a thread that the allocator has not been told of.
        // SAFETY: any thread may call it at any time.
        unsafe { mi_thread_init() };
        loop {
            thread::sleep(GIVE_BACK_EVERY);
            // SAFETY: any thread may call it at any time, and it touches only what has been freed.
            unsafe { mi_collect(true) };
        }
    });
}
