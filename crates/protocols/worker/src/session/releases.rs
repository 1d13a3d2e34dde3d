//! Telling hosts that they may forget a commit.
//!
//! A release needs no packet of its own if anything else is sent within a second. It is not
//! acknowledged, so the recent ones are repeated on the next connection. A release counts as recent
//! until each of its hosts has been seen to be up some time afterwards. Most lost releases only cost a
//! host a little memory.
//!
//! A commit's record keeps the variables that its results refer to. Three rules follow:
//!
//! - Its release waits for its [`Record`], until the program has the results. It is never sent if the program is
//!   given the commit's id in their place, since any process may then ask for them.
//! - Its release is sent only on a connection that has declared its holds, and that the decider has enrolled.
//! - To lose that release would keep garbage for as long as the worker lives. So it stays recent until each of
//!   its hosts has made [`BEATS`] of the session's commits durable since it was last sent, each well after the one
//!   before. One pause or leap of a clock cannot pass for that, nor can a host that only answers reads.

use std::collections::VecDeque;
use std::hint::cold_path;

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_wire::worker::{Receipt, Request};
use tessel_wire::{ClusterId, HostId, Secret, Timestamp, TxId};

use super::Hosts;
use crate::{InDoubt, Record, rules, timing};

/// Beyond this many, sent releases are dropped sooner, so that a worker's memory does not grow with
/// its speed. An overloaded node may still lose a release a second after it was sent, so this is more
/// than a second's commits of a worker that floods.
const MAX_KEPT: usize = 1 << 16;

/// How many later commits show that a host has logged a release. They are `RELEASE_LINGER` apart.
const BEATS: usize = 3;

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
    /// The times of each host's last such commits, oldest first. Only hosts whose records have held variables are here.
    beats: FxHashMap<HostId, [Time; BEATS]>,
    /// Reused for the hosts of each release that is sent.
    buffer: Vec<HostId>,
    paused_until: Time,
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
    /// Whether the commit's records hold variables.
    is_holding: bool,
    /// If so, this says whether the program may still need them. It goes once the release has been sent.
    record: Option<Record>,
    last_sent: Time,
}

impl Releases {
    #[inline(always)]
    pub fn push(&mut self, id: TxId, hosts: Hosts, timestamp: Timestamp, now: Time) {
        for host in hosts.iter() {
            if let Some(beats) = self.beats.get_mut(host)
                && beats[BEATS - 1] + timing::RELEASE_LINGER <= now
            {
                beats.rotate_left(1);
                beats[BEATS - 1] = now;
            }
        }
        let review_at = now + timing::RELEASE_KEPT;
        self.recent.push_back(Release {
            known: now,
            review_at,
            id,
            timestamp,
            hosts,
            keeper: None,
            is_holding: false,
            record: None,
            last_sent: Time::NEVER,
        });
    }

    /// Notes that the records of the commit that was last pushed hold variables.
    #[cold]
    pub fn note_holding(&mut self, cluster: ClusterId) -> Record {
        let release = self.recent.back_mut().expect("a release has just been pushed");
        release.is_holding = true;
        release.hosts.iter().for_each(|&host| _ = self.beats.entry(host).or_default());
        let commit = InDoubt { cluster, id: release.id, hosts: release.hosts.to_vec() };
        release.record.insert(Record::new(commit)).share()
    }

    /// Notes that the results of the commit that was last pushed hold references, from `keeper`.
    pub fn note_references(&mut self, keeper: HostId) {
        self.recent.back_mut().expect("a release has just been pushed").keeper = Some(keeper);
    }

    /// Sets aside the unsent releases whose records are needed or whose keepers are `unenrolled`, and brings back the others.
    #[inline(always)]
    pub fn hold_back(&mut self, unenrolled: impl Fn(HostId) -> bool, now: Time) {
        let waits = |it: &Release| {
            it.record.as_ref().is_some_and(Record::is_needed)
                || (it.keeper.is_some_and(&unenrolled) && rules::ReleasesFollowHolds.kept())
        };
        if self.held_back.is_empty() && !self.recent.range(self.sent..).any(waits) {
            return;
        }
        cold_path();
        let mut unsent = Vec::from_iter(self.recent.drain(self.sent..));
        let review_at = now + timing::RELEASE_KEPT;
        unsent.extend(self.held_back.drain(..).map(|it| Release { known: now, review_at, ..it }));
        unsent.retain(|it| !it.record.as_ref().is_some_and(Record::is_kept));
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
        self.recent.get(self.sent).map_or(Time::NEVER, |it| self.paused_until.max(it.known + timing::RELEASE_LINGER))
    }

    /// Emits the releases that this connection has not been sent.
    #[inline(always)]
    pub fn tell(&mut self, secret: Secret, now: Time, mut say: impl FnMut(&Request)) {
        while now >= self.paused_until && let Some(release) = self.recent.get_mut(self.sent) {
            (release.last_sent, release.record) = (now, None);
            let Release { id, timestamp, ref hosts, .. } = *release;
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
    #[inline(always)]
    pub fn note_service(&mut self, host: HostId, now: Time) {
        *self.heard.entry(host).or_default() = now;
    }

    /// Drops the releases that need not be repeated.
    #[inline(always)]
    pub fn review(&mut self, now: Time) {
        while self.sent > 0 && (self.recent[0].review_at < now || self.recent.len() > MAX_KEPT) {
            let is_crowded = self.recent.len() > MAX_KEPT;
            let release = self.recent.pop_front().expect("one has been sent");
            if self.is_delivered(&release) {
                self.sent -= 1;
            } else if is_crowded {
                cold_path();
                self.sent -= 1;
                if release.is_holding
                    || !self.were_up_after(&release, self.recent[MAX_KEPT / 2].known)
                {
                    self.stranded.push_back(release);
                }
            } else {
                cold_path();
                let review_at = now + timing::RELEASE_KEPT;
                self.recent.insert(self.sent - 1, Release { review_at, ..release });
            }
        }
        while self.stranded.len() > MAX_KEPT
            || self.stranded.front().is_some_and(|it| self.is_delivered(it))
        {
            cold_path();
            self.stranded.pop_front();
        }
    }

    fn is_delivered(&self, release: &Release) -> bool {
        match release.is_holding {
            true => release.hosts.iter().all(|host| self.beats[host][0] > release.last_sent),
            false => self.were_up_after(release, release.known + timing::RELEASE_DELIVERED),
        }
    }

    fn were_up_after(&self, release: &Release, time: Time) -> bool {
        release.hosts.iter().all(|host| self.heard.get(host).is_some_and(|&heard| heard > time))
    }

    pub fn pause(&mut self, seed: u64, now: Time) {
        if self.recent.len() > 4 && timing::fo('r') {
            self.paused_until = now + std::time::Duration::from_millis(250 + seed % 750);
        }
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
        self.tell(Secret(1), Time(0), |_| count += 1);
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

#[test]
fn a_release_that_frees_variables_is_kept_until_three_later_commits() {
    let at = |seconds| Time(0) + std::time::Duration::from_secs(seconds);
    let (mut releases, hosts) = (Releases::default(), [HostId(1)]);
    let ids = [0, 1].map(|born| TxId::new(Timestamp(born), Secret(1).session(), hosts));
    releases.push(ids[0], hosts[..].into(), Timestamp(1), at(0));
    drop(releases.note_holding(ClusterId(1)));
    for (seconds, is_kept) in [(100, true), (100, true), (200, true), (300, false)] {
        releases.count_told();
        releases.push(ids[1], hosts[..].into(), Timestamp(2), at(seconds));
        releases.hear(hosts[0], at(seconds + 50));
        assert_eq!(releases.recent.iter().any(|it| it.id == ids[0]), is_kept, "after {seconds} s");
    }
}
