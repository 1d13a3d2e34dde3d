//! The commits that arrive while a cut has paused them.
//!
//! The leader would hand them back, and their gateways would wait many times as long as the pause
//! before they tried again. So they wait here instead, as if the network had been slow.

use rustc_hash::FxHashSet;
use tessel_base::Time;
use tessel_host::Leader;
use tessel_wire::host::{Request, ToHost};
use tessel_wire::{NodeId, TxId};

/// No more commits are held once they name this many keys, since one turn serves them all.
const MAX_KEYS: usize = 1 << 13;

#[derive(Default)]
pub struct HeldCommits {
    requests: Vec<(NodeId, ToHost)>,
    ids: FxHashSet<TxId>,
    keys: usize,
}

impl HeldCommits {
    /// Whether a request is to wait. What is said of a held commit does not overtake it.
    pub fn must_hold(&self, request: &Request, leader: &Leader, now: Time) -> bool {
        match request {
            Request::Decide(id, _) | Request::QueryAndFence(id) => self.ids.contains(id),
            _ => {
                now < leader.commits_resume_by()
                    && request.proposal().is_some()
                    && self.keys < MAX_KEYS
            }
        }
    }

    pub fn hold(&mut self, from: NodeId, message: ToHost) {
        self.ids.extend(message.request.proposal().map(|proposal| proposal.id));
        self.keys += 1 + crate::key_count(&message.request);
        self.requests.push((from, message));
    }

    /// When the requests are to be served, or handed back if there is no leader.
    pub fn due(&self, leader: Option<&Leader>) -> Time {
        match self.requests.is_empty() {
            true => Time::NEVER,
            false => leader.map_or(Time(0), Leader::commits_resume_by),
        }
    }

    pub fn take(&mut self) -> Vec<(NodeId, ToHost)> {
        std::mem::take(self).requests
    }
}
