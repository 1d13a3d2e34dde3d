//! Telling hosts that they may forget a commit.
//!
//! A release needs no packet of its own if anything else is sent within a second. It is not
//! acknowledged, so the recent ones are repeated on the next connection. A lost release only costs
//! a host a little memory.

use std::collections::VecDeque;

use smallvec::SmallVec;
use tessel_wire::HostId;
use tessel_wire::worker::{Receipt, Request};

use crate::{Time, timing};

/// Beyond this many, sent releases are dropped sooner, so that a worker's memory does not grow with
/// its speed. An overloaded node may still lose a release a second after it was sent, so this is more
/// than a second's commits of a worker that floods.
const MAX_KEPT: usize = 1 << 16;

#[derive(Default)]
pub struct Releases {
    /// The recent releases, oldest first, each with the time at which its commit was known. The
    /// hosts are stored inline, because memory that is freed seconds later has left the cache and
    /// is the next to be allocated.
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

    /// Records that the node has delivered a host's answer. The node's own answer would not be
    /// enough, since it may have been removed from the cluster.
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

#[test]
fn a_seconds_releases_of_a_flood_are_all_repeated() {
    use tessel_wire::{Secret, Timestamp, TxId};

    const FLOOD: u32 = 30_000;
    let (mut releases, secret, hosts) = (Releases::default(), Secret(1), [HostId(1)]);
    for number in 0..FLOOD {
        let now = Time(0) + std::time::Duration::from_secs(1) * number / FLOOD;
        let timestamp = Timestamp(number.into());
        let id = TxId::new(timestamp, secret.session(), hosts);
        releases.note_service(now);
        releases.push(Receipt { id, hosts: hosts.into(), timestamp, secret }, now);
        assert_eq!(releases.take_unsent().count(), 1);
    }
    releases.disconnected();
    assert_eq!(releases.take_unsent().count(), FLOOD as usize);
}
