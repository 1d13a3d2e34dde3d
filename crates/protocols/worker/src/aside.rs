//! Keeping code and state out of the path that every transaction takes.
//!
//! A worker that has just been woken finds nothing of its own in the processor's caches. So its time goes
//! by how much code and memory it touches, more than by how many instructions it runs. Each jump that it
//! takes for the first time is mispredicted, too. So the usual path is laid out by hand: its steps that have
//! one caller are `#[inline(always)]`, and what it seldom does is `cold_path` or [`rarely`]. See
//! `journal/short-path-in-the-worker.md`.

use std::pin::Pin;

/// Runs `work` from a function of its own, so that its code is not among that of the usual case.
#[cold]
#[inline(never)]
pub fn rarely<T>(work: impl FnOnce() -> T) -> T {
    work()
}

/// Puts a future on the heap, so that it does not enlarge the futures around it. Unlike `Box::pin`, this
/// lets the compiler build the future in place.
pub fn boxed<F: Future>(make: impl FnOnce() -> F) -> Pin<Box<F>> {
    Box::into_pin(Box::write(Box::new_uninit(), make()))
}
