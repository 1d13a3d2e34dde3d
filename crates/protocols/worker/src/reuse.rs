//! Reusing the memory of attempts, so that a short transaction allocates none for its reads and writes.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};

use super::attempt::Attempt;

/// How many empty attempts a thread keeps. One is usually taken soon after another is left.
const MAX_SPARES: usize = 4;

thread_local! {
    #[expect(clippy::vec_box, reason = "it is the boxes that are reused")]
    static SPARES: RefCell<Vec<Box<Attempt>>> = const { RefCell::new(Vec::new()) };
}

/// An attempt that leaves its emptied buffers to a later one when it is dropped.
pub struct Reused(Option<Box<Attempt>>);

impl Default for Reused {
    fn default() -> Self {
        let spare = SPARES.try_with(|spares| spares.borrow_mut().pop());
        Self(Some(spare.ok().flatten().unwrap_or_default()))
    }
}

impl Drop for Reused {
    #[inline(never)]
    fn drop(&mut self) {
        let Some(mut attempt) = self.0.take() else { return };
        *attempt = attempt.emptied();
        _ = SPARES.try_with(|spares| {
            let mut spares = spares.borrow_mut();
            if spares.len() < MAX_SPARES {
                spares.push(attempt);
            }
        });
    }
}

impl Deref for Reused {
    type Target = Attempt;

    fn deref(&self) -> &Attempt {
        self.0.as_ref().expect("it is there until the drop")
    }
}

impl DerefMut for Reused {
    fn deref_mut(&mut self) -> &mut Attempt {
        self.0.as_mut().expect("it is there until the drop")
    }
}
