//! Making a call that keeps losing its locks wait before it tries again.
//!
//! Older calls give back their quiet keys while they stand in a long line (straddles), and
//! take them again one after another. A younger call on those keys could lose an attempt to each.
//! So its reruns are spaced out, twice as far each time, while that line drains. It keeps its rank.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_wire::Priority;
use tessel_wire::worker::Request;

use super::Scheduler;
use crate::Time;
use crate::gateway::ids::Caller;

const FROM_ATTEMPT: u32 = 8;
const FIRST: Duration = Duration::from_millis(8);
const MAX_DOUBLINGS: u32 = 6;

/// Only open requests, so the limits on connections bound it.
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
    /// If the request is the first of such a rerun: its call, and when it may start.
    pub(super) fn respite_for(&mut self, request: &Request, now: Time) -> Option<(Priority, Time)> {
        let &Request::Query { priority, attempt: attempt @ FROM_ATTEMPT.., .. } = request else {
            return None;
        };
        let until = now + FIRST * (1 << MAX_DOUBLINGS.min(attempt - FROM_ATTEMPT));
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
