//! Telling hosts that they may forget a commit.
//!
//! A release needs no packet of its own if anything else is sent within a second. It is not
//! acknowledged, so the recent ones are repeated on the next connection. A release counts as recent
//! until each of its hosts has been seen to be up some time afterwards. A lost release only costs a
//! host a little memory.
//!
//! A commit's record keeps the variables that its results refer to. Its release is therefore sent only
//! on a connection that has declared its holds, and that the decider has enrolled.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_wire::worker::{Receipt, Request};
use tessel_wire::{HostId, Secret, Timestamp, TxId};

use super::Hosts;
use crate::{rules, timing};

/// Beyond this many, sent releases are dropped sooner, so that a worker's memory does not grow with
/// its speed. An overloaded node may still lose a release a second after it was sent, so this is more
/// than a second's commits of a worker that floods.
const MAX_KEPT: usize = 1 << 16;

#[derive(Default)]
pub struct Releases {
    /// The recent releases, in the order in which they are to be reviewed.
    recent: VecDeque<Release>,
    /// How many of them have been sent on this connection.
    sent: usize,
    /// The sent releases that a flood has pushed out while one of their hosts was silent, oldest first.
    stranded: VecDeque<Release>,
    /// The releases that wait for the connection to be enrolled.
    held_back: Vec<Release>,
    /// When each host last answered.
    heard: FxHashMap<HostId, Time>,
    /// Reused for the hosts of each release that is sent.
    buffer: Vec<HostId>,
}

struct Release {
    /// When its commit was known, and when it is next to be reviewed.
    known: Time,
    review_at: Time,
    id: TxId,
    timestamp: Timestamp,
    hosts: Hosts,
    /// The decider, if the commit's results hold references.
    keeper: Option<HostId>,
}

impl Releases {
    pub fn push(&mut self, id: TxId, hosts: Hosts, timestamp: Timestamp, now: Time) {
        let review_at = now + timing::RELEASE_KEPT;
        self.recent.push_back(Release {
            known: now,
            review_at,
            id,
            timestamp,
            hosts,
            keeper: None,
        });
    }

    /// Notes that the results of the commit that was last pushed hold references, from `keeper`.
    pub fn note_references(&mut self, keeper: HostId) {
        self.recent.back_mut().expect("a release has just been pushed").keeper = Some(keeper);
    }

    /// Sets aside the unsent releases whose keepers are `unenrolled`, and brings back the others.
    pub fn hold_back(&mut self, unenrolled: impl Fn(HostId) -> bool, now: Time) {
        let waits =
            |it: &Release| it.keeper.is_some_and(&unenrolled) && rules::ReleasesFollowHolds.kept();
        if self.held_back.is_empty() && !self.recent.range(self.sent..).any(waits) {
            return;
        }
        let mut unsent = Vec::from_iter(self.recent.drain(self.sent..));
        let review_at = now + timing::RELEASE_KEPT;
        unsent.extend(self.held_back.drain(..).map(|it| Release { known: now, review_at, ..it }));
        for release in unsent {
            if waits(&release) {
                self.held_back.push(release)
            } else {
                self.recent.push_back(release)
            }
        }
    }

    /// When the oldest unsent release has waited long enough.
    pub fn due(&self) -> Time {
        self.recent.get(self.sent).map_or(Time::NEVER, |it| it.known + timing::RELEASE_LINGER)
    }

    /// Emits the releases that this connection has not been sent.
    pub fn tell(&mut self, secret: Secret, mut say: impl FnMut(&Request)) {
        while let Some(&Release { id, timestamp, ref hosts, .. }) = self.recent.get(self.sent) {
            let mut listed = std::mem::take(&mut self.buffer);
            listed.clear();
            listed.extend(hosts.iter().copied());
            let request = Request::Release(Receipt { id, hosts: listed, timestamp, secret });
            say(&request);
            let Request::Release(receipt) = request else { unreachable!() };
            (self.buffer, self.sent) = (receipt.hosts, self.sent + 1);
        }
    }

    /// Records that the node has delivered this host's answer. The node's own answer would not be
    /// enough, since it may have been removed from the cluster.
    #[inline(never)]
    pub fn note_service(&mut self, host: HostId, now: Time) {
        *self.heard.entry(host).or_default() = now;
    }

    /// Drops the releases that need not be repeated.
    pub fn review(&mut self, now: Time) {
        while self.sent > 0 && (self.recent[0].review_at < now || self.recent.len() > MAX_KEPT) {
            let is_crowded = self.recent.len() > MAX_KEPT;
            let release = self.recent.pop_front().expect("one has been sent");
            if self.is_delivered(&release) {
                self.sent -= 1;
            } else if is_crowded {
                self.sent -= 1;
                if !self.were_up_after(&release, self.recent[MAX_KEPT / 2].known) {
                    self.stranded.push_back(release);
                }
            } else {
                let review_at = now + timing::RELEASE_KEPT;
                self.recent.insert(self.sent - 1, Release { review_at, ..release });
            }
        }
        while self.stranded.len() > MAX_KEPT
            || self.stranded.front().is_some_and(|it| self.is_delivered(it))
        {
            self.stranded.pop_front();
        }
    }

    fn is_delivered(&self, release: &Release) -> bool {
        self.were_up_after(release, release.known + timing::RELEASE_DELIVERED)
    }

    fn were_up_after(&self, release: &Release, time: Time) -> bool {
        release.hosts.iter().all(|host| self.heard.get(host).is_some_and(|&heard| heard > time))
    }

    pub fn disconnected(&mut self) {
        self.sent = 0;
        self.stranded.drain(..).rev().for_each(|it| self.recent.push_front(it));
    }
}

#[cfg(test)]
impl Releases {
    fn hear(&mut self, host: HostId, now: Time) {
        self.note_service(host, now);
        self.review(now);
    }

    fn count_told(&mut self) -> usize {
        let mut count = 0;
        self.tell(Secret(1), |_| count += 1);
        count
    }
}

#[test]
fn a_seconds_releases_of_a_flood_are_all_repeated() {
    const FLOOD: u32 = 30_000;
    let (mut releases, secret, hosts) = (Releases::default(), Secret(1), [HostId(1)]);
    for number in 0..FLOOD {
        let now = Time(0) + std::time::Duration::from_secs(1) * number / FLOOD;
        let timestamp = Timestamp(number.into());
        let id = TxId::new(timestamp, secret.session(), hosts);
        releases.hear(hosts[0], now);
        releases.push(id, hosts[..].into(), timestamp, now);
        assert_eq!(releases.count_told(), 1);
    }
    releases.disconnected();
    assert_eq!(releases.count_told(), FLOOD as usize);
}

#[test]
fn a_release_is_repeated_until_its_own_host_has_answered_later() {
    let at = |seconds| Time(0) + std::time::Duration::from_secs(seconds);
    let (mut releases, secret, timestamp) = (Releases::default(), Secret(1), Timestamp(1));
    for hosts in [vec![HostId(1)], vec![HostId(1), HostId(2)]] {
        let id = TxId::new(timestamp, secret.session(), hosts.iter().copied());
        releases.push(id, hosts.into(), timestamp, at(0));
    }
    assert_eq!(releases.count_told(), 2);
    for (seconds, host, repeated) in [(1, 2, 2), (4, 1, 1), (60, 1, 1), (61, 2, 1), (64, 1, 0)] {
        releases.hear(HostId(host), at(seconds));
        assert_eq!(releases.count_told(), 0);
        releases.disconnected();
        assert_eq!(releases.count_told(), repeated, "after {seconds} s");
    }
}

#[test]
fn a_release_for_an_absent_host_outlasts_a_flood_on_another() {
    let (mut releases, secret, [away, up]) = (Releases::default(), Secret(1), [1, 2].map(HostId));
    for number in 0..2 * MAX_KEPT as u32 {
        let now = Time(0) + std::time::Duration::from_micros(10) * number;
        let (timestamp, hosts) = (Timestamp(number.into()), [if number == 0 { away } else { up }]);
        let id = TxId::new(timestamp, secret.session(), hosts);
        releases.hear(up, now);
        releases.push(id, hosts[..].into(), timestamp, now);
        releases.count_told();
    }
    releases.disconnected();
    assert!(releases.count_told() <= MAX_KEPT + 2);
    assert!(releases.recent.iter().any(|it| it.hosts[0] == away), "the release was dropped");
}
