//! Asking for memory before it is used.
//!
//! With hundreds of workers to a core, none of a worker's data is still in the caches when it wakes. It would
//! find that out one line at a time, and wait for each. So each step asks for all that the next will use, and waits
//! once. Nothing here affects what a call does. See `journal/waking-cold.md`.

use std::future::poll_fn;
use std::pin::Pin;

use prefetch_index::prefetch_index;

const LINE: usize = 64;
/// The most that is asked for of one value. A body's future may be mostly a buffer that it seldom uses.
const MAX_BYTES: usize = 4096;

/// Some memory. It borrows nothing, since a prefetch of any address is harmless.
#[derive(Clone, Copy)]
pub struct Span {
    start: usize,
    bytes: usize,
}

impl Span {
    /// The memory of `value` itself, without what it points to.
    #[inline(always)]
    pub fn of<T: ?Sized>(value: &T) -> Self {
        Self { start: std::ptr::from_ref(value).addr(), bytes: size_of_val(value).min(MAX_BYTES) }
    }

    /// The place of the item at `index`, which need not be there yet.
    #[inline(always)]
    pub fn of_item<T>(items: &[T], index: usize) -> Self {
        Self { start: items.as_ptr().wrapping_add(index).addr(), bytes: size_of::<T>() }
    }

    /// Has the processor fetch it, and does not wait.
    #[inline(always)]
    pub fn warm(self) {
        const NOTHING: &[u8] = &[];
        let first = self.start.wrapping_sub(NOTHING.as_ptr().addr());
        for line in 0..self.bytes.div_ceil(LINE) {
            prefetch_index(NOTHING, first.wrapping_add(line * LINE));
        }
        prefetch_index(NOTHING, first.wrapping_add(self.bytes));
    }

    /// Runs `work`, and warms this each time that it is woken.
    #[inline(always)]
    pub fn warm_during<F: Future>(self, mut work: Pin<&mut F>) -> impl Future<Output = F::Output> {
        poll_fn(move |cx| {
            self.warm();
            work.as_mut().poll(cx)
        })
    }
}
