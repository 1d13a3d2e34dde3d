//! Making a call that keeps losing its locks wait before it tries again.
//!
//! Older calls give back their quiet keys while they stand in a long line ([`super::straddle`]), and
//! take them again one after another. A younger call on those keys could lose an attempt to each.
//! So its reruns are spaced out, twice as far each time, while that line drains. It keeps its rank.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_wire::worker::Request;

use super::{Caller, Gateway, Open};
use crate::Time;

const FROM_ATTEMPT: u32 = 8;
const FIRST: Duration = Duration::from_millis(8);
const MOST_DOUBLINGS: u32 = 6;

/// Only open requests, so the limits on connections bound it.
#[derive(Clone, Debug, Default)]
pub struct Respites(BTreeMap<(Time, Caller), Request>);

impl Respites {
    pub fn end(&mut self, until: Time, caller: Caller) {
        self.0.remove(&(until, caller));
    }

    pub fn next_timer(&self) -> Time {
        self.0.keys().next().map_or(Time::NEVER, |&(until, _)| until)
    }
}

impl Gateway {
    /// Hands the request back, unless it is the first of such a rerun.
    pub(super) fn unless_resting(
        &mut self,
        caller: Caller,
        request: Request,
        now: Time,
    ) -> Option<Request> {
        let Request::Query { priority, attempt: attempt @ FROM_ATTEMPT.., .. } = request else {
            return Some(request);
        };
        let until = now + FIRST * (1 << MOST_DOUBLINGS.min(attempt - FROM_ATTEMPT));
        if !self.locks.put_off_attempt(priority, attempt, until, now) {
            return Some(request);
        }
        self.lapse(priority);
        self.open(caller, Open::Resting(until));
        self.respites.0.insert((until, caller), request);
        None
    }

    pub(super) fn poll_respites(&mut self, now: Time) {
        while let Some(first) = self.respites.0.first_entry()
            && first.key().0 <= now
        {
            let ((_, caller), request) = first.remove_entry();
            self.start(caller, request, now);
        }
    }
}
