//! Keeping code and state out of the path that every transaction takes.
//!
//! A worker that has just been woken finds nothing of its own in the processor's caches. So its time goes
//! by how much code and memory it touches, more than by how many instructions it runs. Each jump that it
//! takes for the first time is mispredicted, too. So the usual path is laid out by hand: its steps that have
//! one caller are `#[inline(always)]`, and what it seldom does is `cold_path` or [`rarely`]. See
//! `journal/short-path-in-the-worker.md`.

use std::pin::Pin;
use std::task::{Context, Poll};

use crate::Span;

/// Runs `work` from a function of its own, so that its code is not among that of the usual case.
#[cold]
#[inline(never)]
pub fn rarely<T>(work: impl FnOnce() -> T) -> T {
    work()
}

/// Puts a future on the heap, so that it does not enlarge the futures around it. Unlike `Box::pin`, this
/// lets the compiler build the future in place, and [warms](crate::warm) it whenever it is polled.
pub fn boxed<F: Future>(make: impl FnOnce() -> F) -> Boxed<F> {
    Boxed(Box::into_pin(Box::write(Box::new_uninit(), make())))
}

/// See [`boxed`].
pub struct Boxed<F>(Pin<Box<F>>);

impl<F: Future> Future for Boxed<F> {
    type Output = F::Output;

    #[inline(always)]
    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<F::Output> {
        Span::of::<F>(&self.0).warm();
        self.0.as_mut().poll(cx)
    }
}
