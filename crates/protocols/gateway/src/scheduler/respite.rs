//! Exponential backoff for a call that keeps losing its locks. The wait is called a **respite**.
//!
//! While a call waits in a long queue for a busy key, it releases its locks on its other keys (see
//! `reads/straddle.rs`), and takes them again when it reaches the front. A younger call that uses
//! one of those other keys could lose an attempt to every call in that queue. So the gateway spaces
//! out the younger call's reruns while the queue drains. The call keeps its priority meanwhile.

use std::collections::BTreeMap;

use tessel_base::Time;
use tessel_wire::Priority;
use tessel_wire::worker::Request;

use super::Scheduler;
use crate::ids::Caller;
use crate::timing;

const FROM_ATTEMPT: u32 = 8;
const MAX_DOUBLINGS: u32 = 6;

/// The requests that are waiting out a respite. Each counts towards its connection's limit on open
/// requests, which bounds their number.
#[derive(Clone, Debug, Default)]
pub struct Respites(BTreeMap<(Time, Caller), Request>);

impl Respites {
    pub fn add(&mut self, until: Time, caller: Caller, request: Request) {
        self.0.insert((until, caller), request);
    }

    pub fn withdraw(&mut self, caller: Caller) {
        self.0.retain(|&(_, other), _| other != caller);
    }

    pub fn next_timer(&self) -> Time {
        self.0.keys().next().map_or(Time::NEVER, |&(until, _)| until)
    }
}

impl Scheduler {
    /// If the request is the first of a rerun that must wait, returns its call and when it may
    /// start.
    pub(super) fn respite_for(&mut self, request: &Request, now: Time) -> Option<(Priority, Time)> {
        let &Request::Query { priority, attempt: attempt @ FROM_ATTEMPT.., .. } = request else {
            return None;
        };
        let until = now + timing::FIRST_RESPITE * (1 << MAX_DOUBLINGS.min(attempt - FROM_ATTEMPT));
        let call = self.calls.get_mut(&priority).filter(|call| call.attempt != attempt)?;
        // The wait is part of neither attempt, and so does not lengthen the idle timeout.
        call.begin_attempt(attempt, now);
        call.attempt_began = until;
        Some((priority, until))
    }

    /// The next request whose respite is over.
    pub fn next_rested(&mut self, now: Time) -> Option<(Caller, Request)> {
        let first = self.respites.0.first_entry().filter(|first| first.key().0 <= now)?;
        let ((_, caller), request) = first.remove_entry();
        Some((caller, request))
    }
}
