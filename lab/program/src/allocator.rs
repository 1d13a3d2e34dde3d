//! The allocator: the system's in a benchmark's worker, as in most programs that use the library,
//! and mimalloc in the processes that drive a run and check it.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::LazyLock;

use mimalloc::MiMalloc;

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
