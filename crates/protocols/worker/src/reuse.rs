//! Reusing the memory of attempts, so that a short transaction allocates none for its reads and writes.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};

use super::tx::State;

/// How many empty attempts a thread keeps. Its calls begin and end in bursts, if it serves many.
const MAX_SPARES: usize = 64;

thread_local! {
    #[expect(clippy::vec_box, reason = "it is the boxes that are reused")]
    static SPARES: RefCell<Vec<Box<State>>> = const { RefCell::new(Vec::new()) };
}

/// The state of an attempt. It leaves its emptied buffers to a later one when it is dropped.
pub(super) struct Reused(Option<Box<State>>);

impl Default for Reused {
    #[inline(always)]
    fn default() -> Self {
        let spare = SPARES.try_with(|spares| spares.borrow_mut().pop());
        Self(Some(spare.ok().flatten().unwrap_or_else(|| crate::rarely(Box::default))))
    }
}

impl Drop for Reused {
    #[inline(never)]
    fn drop(&mut self) {
        let Some(mut attempt) = self.0.take() else { return };
        attempt.clear();
        _ = SPARES.try_with(|spares| {
            let mut spares = spares.borrow_mut();
            if spares.len() < MAX_SPARES {
                spares.push(attempt);
            }
        });
    }
}

impl Deref for Reused {
    type Target = State;

    #[inline(always)]
    fn deref(&self) -> &State {
        self.0.as_ref().expect("it is there until the drop")
    }
}

impl DerefMut for Reused {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut State {
        self.0.as_mut().expect("it is there until the drop")
    }
}
