//! What a gateway believes about who leads one host.
//!
//! It believes only a leader's own word. A follower's would often name a node that has just died,
//! and a commit sent there could never be sent again.

use std::time::Duration;

use tessel_wire::{NodeId, Term};

use super::ration::Ration;
use crate::Time;

/// After this much silence, all the copies are asked who leads.
const PROBE_AFTER: Duration = Duration::from_millis(50);
/// A silent leader is mostly just busy, and every gateway is asking. If it is replaced, its successor
/// answers the last probe again.
const PROBE_EVERY: Duration = Duration::from_millis(100);
const PROBE_EVERY_WHEN_LOST: Duration = Duration::from_millis(20);
/// After this much, new prepares are held back, so as not to leave marks on healthy hosts.
const SUSPECT_AFTER: Duration = Duration::from_millis(100);
/// After this much, probes slow down and even a leader of an earlier term is believed: an operator
/// may have brought the host back from an old disk.
const LONG: Duration = Duration::from_secs(1);
/// After this much, what can safely fail does.
const UNREACHABLE_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct Route {
    pub leader: Option<NodeId>,
    pub term: Term,
    /// Since when an answer has been wanted and none has come from a leader.
    silent_since: Option<Time>,
    pub probed: Option<Time>,
    heard: Option<Time>,
}

impl Route {
    pub fn new(home: Option<NodeId>) -> Self {
        Self { leader: home, term: Term(0), silent_since: None, probed: None, heard: None }
    }

    /// `node` has answered as the leader in `term`. Says whether it is believed.
    pub fn hear_leader(&mut self, node: NodeId, term: Term, now: Time) -> bool {
        let believed = term >= self.term || self.is_long_silent(now);
        if believed {
            *self = Self { leader: Some(node), term, heard: Some(now), ..Self::new(None) };
        }
        believed
    }

    /// `node` has said that it does not lead, as of `term`.
    pub fn hear_denial(&mut self, node: NodeId, term: Term) {
        if self.leader == Some(node) || (term > self.term && self.term != Term(0)) {
            self.leader = None;
        }
    }

    pub fn expect_answer(&mut self, now: Time) {
        self.silent_since.get_or_insert(now);
    }

    pub fn was_heard_within(&self, span: Duration, now: Time) -> bool {
        self.leader.is_some() && self.heard.is_some_and(|at| now - at < span)
    }

    pub fn is_expected(&self) -> bool {
        self.silent_since.is_some()
    }

    pub fn expect_nothing(&mut self) {
        self.silent_since = None;
    }

    /// Whether to ask the copies who leads. If so, they count as asked.
    pub fn start_probe(&mut self, ration: &mut Ration, now: Time) -> bool {
        let is_just_lost = self.leader.is_none() && !self.is_long_silent(now);
        let every = if is_just_lost { PROBE_EVERY_WHEN_LOST } else { PROBE_EVERY };
        let in_doubt = self.leader.is_none() || self.silence(now) > PROBE_AFTER;
        let due = self.silent_since.is_some()
            && in_doubt
            && self.probed.is_none_or(|at| now - at >= every)
            && ration.take(now);
        if due {
            self.probed = Some(now);
        }
        due
    }

    pub fn is_sound(&self, now: Time) -> bool {
        self.leader.is_some() && self.silence(now) < SUSPECT_AFTER
    }

    pub fn is_long_silent(&self, now: Time) -> bool {
        self.silence(now) > LONG
    }

    pub fn is_unreachable(&self, now: Time) -> bool {
        self.silence(now) > UNREACHABLE_AFTER
    }

    fn silence(&self, now: Time) -> Duration {
        self.silent_since.map_or(Duration::ZERO, |since| now - since)
    }
}
