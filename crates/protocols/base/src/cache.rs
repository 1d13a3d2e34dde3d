//! Loading records into the processor's cache before they are used.
//!
//! A request's records were last touched a turn or more ago, and each leads to the next. Taken one request at a time,
//! every step waits for memory. A short loop that takes the same step for many requests waits only once.

use prefetch_index::prefetch_index;

const LINE_BYTES: usize = 64;
/// No more than this much of one value is loaded.
const MAX_BYTES: usize = 6 * LINE_BYTES;

/// Starts to load the beginning of `value`. It has no other effect.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    // An index may be out of bounds, so it can lead from any slice to any address.
    let origin: &[u8] = &[];
    let first = std::ptr::from_ref(value).addr().wrapping_sub(origin.as_ptr().addr());
    let Some(last) = size_of_val(value).min(MAX_BYTES).checked_sub(1) else { return };
    for offset in (0..last).step_by(LINE_BYTES) {
        prefetch_index(origin, first.wrapping_add(offset));
    }
    prefetch_index(origin, first.wrapping_add(last));
}

/// As [`prefetch`], for the result of a lookup.
#[inline]
pub fn prefetch_any<T>(found: Option<&T>) {
    found.inspect(|&value| prefetch(value));
}
