//! Counting the work in each of a node's turns, without a clock.
//!
//! `scripts/limits` has the compiler put a call of [`__sanitizer_cov_trace_pc`] in every basic block (LLVM's
//! SanitizerCoverage). So every loop is counted, in Tessel or in a library's collections, and a run's counts
//! repeat on any machine and under any load. In other builds they are zero.

use std::backtrace::Backtrace;
use std::cell::{Cell, RefCell};
use std::ops::Range;

thread_local! {
    static BLOCKS: Cell<u64> = const { Cell::new(0) };
    static LONGEST: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
    static SAMPLE_AT: Cell<u64> = const { Cell::new(u64::MAX) };
    static SAMPLE: RefCell<String> = const { RefCell::new(String::new()) };
}

/// The compiler does not instrument a function of this name.
// SAFETY: nothing else defines the symbol, since no sanitizer's runtime is linked.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
extern "C" fn __sanitizer_cov_trace_pc() {
    // Any call that is not inlined would come back here. Of a thread-local's methods, this one is.
    let blocks = BLOCKS.try_with(|blocks| blocks.replace(blocks.get() + 1));
    if blocks == SAMPLE_AT.try_with(Cell::get) {
        take_sample();
    }
}

#[cold]
#[inline(never)]
fn take_sample() {
    SAMPLE.set(Backtrace::force_capture().to_string());
}

/// How many blocks this thread has run since the measurement began.
pub(crate) fn blocks() -> u64 {
    BLOCKS.get()
}

/// Notes the end of a turn that `began` at that count.
pub(crate) fn end_turn(began: u64) {
    let ((first, last), ended) = (LONGEST.get(), blocks());
    if ended - began > last - first {
        LONGEST.set((began, ended));
    }
}

/// The counts at which the longest turn in `story` began and ended.
pub fn longest_turn(story: impl FnOnce()) -> Range<u64> {
    BLOCKS.set(0);
    LONGEST.set((0, 0));
    story();
    assert!(blocks() > 0, "this build counts nothing: use scripts/limits");
    let (began, ended) = LONGEST.get();
    began..ended
}

/// The stack at the moment when `story` has run this many `blocks`.
pub fn stack_at(blocks: u64, story: impl FnOnce()) -> String {
    longest_turn(|| {
        SAMPLE_AT.set(blocks);
        story();
        SAMPLE_AT.set(u64::MAX);
    });
    SAMPLE.take()
}
