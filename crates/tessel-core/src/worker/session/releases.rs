//! Telling hosts that they may forget a commit.
//!
//! A release costs no packet of its own if anything else is sent within a second. It is not
//! acknowledged, so the recent ones are repeated on the next connection. Losing one costs a host a
//! little memory and nothing more.

use std::collections::VecDeque;

use smallvec::SmallVec;
use tessel_wire::HostId;
use tessel_wire::worker::{Receipt, Request};

use crate::{Time, timing};

/// Beyond this many, sent ones go sooner, so that a worker's memory does not grow with its speed.
const MAX_KEPT: usize = 4_000;

#[derive(Default)]
pub struct Releases {
    /// Oldest first, each with when its commit was known. Its hosts are kept beside it: memory that
    /// is freed seconds later has left the cache, and is the next to be handed out.
    recent: VecDeque<(Time, Receipt, SmallVec<[HostId; 4]>)>,
    /// How many of them have been sent on this connection.
    sent: usize,
}

impl Releases {
    pub fn push(&mut self, mut receipt: Receipt, now: Time) {
        let hosts = SmallVec::from_slice(&std::mem::take(&mut receipt.hosts));
        self.recent.push_back((now, receipt, hosts));
    }

    /// When the oldest unsent release has waited long enough.
    pub fn due(&self) -> Time {
        self.recent
            .get(self.sent)
            .map_or(Time::NEVER, |&(known, ..)| known + timing::RELEASE_LINGER)
    }

    pub fn take_unsent(&mut self) -> impl Iterator<Item = Request> {
        let first = std::mem::replace(&mut self.sent, self.recent.len());
        self.recent.range(first..).map(|(_, receipt, hosts)| {
            Request::Release(Receipt { hosts: hosts.to_vec(), ..*receipt })
        })
    }

    /// The node has brought a host's answer. Its own word is not enough: it may have been removed.
    pub fn note_service(&mut self, now: Time) {
        while self.sent > 0
            && (self.recent[0].0 + timing::RELEASE_KEPT < now || self.recent.len() > MAX_KEPT)
        {
            self.recent.pop_front();
            self.sent -= 1;
        }
    }

    pub fn disconnected(&mut self) {
        self.sent = 0;
    }
}
