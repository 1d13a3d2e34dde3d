//! Asking again, a few at a time, for large answers that the node had no room for.
//!
//! If the worker asked for them all at once, the node would fetch them all again and turn most away
//! again.

use std::collections::VecDeque;

use tessel_base::Time;
use tessel_wire::RequestId;

use crate::aside::rarely;
use crate::timing;

/// This many of the largest values fit in the space that a node keeps for a worker.
const AT_ONCE: usize = 6;

#[derive(Default)]
pub struct DeferredReads {
    waiting: VecDeque<RequestId>,
    /// The requests that have been sent again, oldest first, each with the time at which it was
    /// sent.
    out: VecDeque<(RequestId, Time)>,
}

impl DeferredReads {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn put(&mut self, id: RequestId) {
        self.waiting.push_back(id);
    }

    /// The request has had a response, or is no longer wanted.
    pub fn note_back(&mut self, id: RequestId) {
        if !self.out.is_empty() {
            rarely(|| self.out.retain(|&(out, _)| out != id));
        }
    }

    pub fn cancel(&mut self, id: RequestId) {
        self.waiting.retain(|&waiting| waiting != id);
        self.note_back(id);
    }

    /// Moves the requests that may now be sent again to `unsent`.
    pub fn let_go(&mut self, unsent: &mut VecDeque<RequestId>, now: Time) {
        if !self.waiting.is_empty() || !self.out.is_empty() {
            self.let_some_go(unsent, now);
        }
    }

    #[cold]
    fn let_some_go(&mut self, unsent: &mut VecDeque<RequestId>, now: Time) {
        if self.out.front().is_some_and(|&(_, since)| now - since >= timing::LARGE_READ_TIMEOUT) {
            self.out.clear();
            unsent.append(&mut self.waiting);
        }
        while self.out.len() < AT_ONCE
            && let Some(id) = self.waiting.pop_front()
        {
            self.out.push_back((id, now));
            unsent.push_back(id);
        }
    }
}
