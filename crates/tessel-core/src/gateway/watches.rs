//! One watch for each key, however many workers are parked on it.
//!
//! The host reports the key's durable version when the watch is set and when it next changes, and a
//! park is *due* once a reported version is newer than the one it saw. So nothing is lost between a
//! read and its park, and setting every watch again after a failover wakes only those whose keys did
//! change.
//!
//! - While a park is not yet due, the watch is set or about to be. Those that are due need no news.
//! - While a taker is parked, the node also *stands by* at the host, which then offers it items.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::host::{Change, Request};
use tessel_wire::worker::{Parked, Reason};
use tessel_wire::{HostId, Key, RequestId, Term, Timestamp, limits};

use super::links::{Links, Purpose};
use super::parks::ParkId;
use crate::Time;

/// This many readers or fewer are woken all at once.
const FEW: usize = 16;
/// The rest of the second is for the handover, the delivery and a busy machine.
const LAST_WAVE: Duration = Duration::from_millis(590);
const WAVES: u32 = 3;
/// Takers hear of items by offers, so theirs is a watch that can wait. Their deadlines run meanwhile.
const TAKERS_WATCH_AFTER: Duration = Duration::from_millis(250);

/// The parks that want the same of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Crowd {
    pub key: Key,
    /// They found a bag or queue empty, so its host knows how many can go on. The others are readers.
    pub takers: bool,
}

impl Crowd {
    pub fn of(read: &Parked) -> Self {
        Self { key: read.key, takers: read.wants_item }
    }

    pub fn takers(key: Key) -> Self {
        Self { key, takers: true }
    }

    pub fn readers(key: Key) -> Self {
        Self { key, takers: false }
    }

    /// How long after a change the park at `place` of `count` is woken, at the latest.
    fn grace(self, place: usize, count: usize) -> Duration {
        match self.takers {
            true => LAST_WAVE,
            false if count <= FEW => Duration::ZERO,
            false => LAST_WAVE / WAVES * (1 + (place * WAVES as usize / count) as u32),
        }
    }
}

/// A park that is owed a rerun, within `grace` of the change.
#[derive(Clone, Copy, Debug)]
pub struct Due {
    pub park: ParkId,
    pub crowd: Crowd,
    pub reason: Reason,
    pub grace: Duration,
}

#[derive(Clone, Debug, Default)]
struct Members {
    asleep: BTreeMap<ParkId, Parked>,
    due: BTreeSet<ParkId>,
}

impl Members {
    fn len(&self) -> usize {
        self.asleep.len() + self.due.len()
    }

    /// Makes due those among `ids` that saw something other than `report`.
    fn compare(&mut self, crowd: Crowd, ids: (ParkId, ParkId), report: Report) -> Vec<Due> {
        let (count, mut due) = (self.len(), Vec::new());
        for (&park, read) in self.asleep.range_mut(ids.0..=ids.1) {
            let Some(reason) = report.judge(read) else { continue };
            let paced = reason == Reason::Woken;
            let grace = if paced { crowd.grace(due.len(), count) } else { Duration::ZERO };
            due.push(Due { park, crowd, reason, grace });
        }
        for Due { park, .. } in &due {
            self.asleep.remove(park);
            self.due.insert(*park);
        }
        due
    }
}

/// A key's durable version, as a leader told it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Report {
    term: Term,
    version: Timestamp,
}

impl Report {
    /// Why one who made this read should rerun, if it should.
    fn judge(self, read: &mut Parked) -> Option<Reason> {
        if self.version == read.version {
            read.unsure_in = None;
            None
        } else if read.unsure_in.is_some_and(|read_in| read_in < self.term) {
            // What it read may never have been durable, so there may have been no commit at all.
            Some(Reason::Conflict)
        } else {
            (self.version > read.version).then_some(Reason::Woken)
        }
    }
}

#[derive(Clone, Debug, Default)]
struct Watch {
    readers: Members,
    takers: Members,
    report: Report,
    /// The last report that a scout was sent for.
    scouted: Report,
    /// The requests that the host knows this watch and this standby by.
    set_by: Option<RequestId>,
    standby: Option<RequestId>,
    /// When it is to be set, if it is not.
    set_at: Option<Time>,
}

impl Watch {
    fn members(&mut self, crowd: Crowd) -> &mut Members {
        if crowd.takers { &mut self.takers } else { &mut self.readers }
    }

    fn wants_setting(&self) -> bool {
        self.set_by.is_none() && self.readers.asleep.len() + self.takers.asleep.len() > 0
    }

    fn wants_standby(&self) -> bool {
        self.standby.is_none() && self.takers.len() > 0
    }
}

/// What to ask of one host.
#[derive(Default)]
struct Errands {
    watch: Vec<Key>,
    stand_by: Vec<Key>,
}

#[derive(Clone, Debug, Default)]
pub struct Watches {
    watches: FxHashMap<Key, Watch>,
    /// When to see whether each key's host has all that it should.
    reviews: BTreeSet<(Time, Key)>,
    withdrawn: BTreeMap<HostId, Vec<(Key, RequestId)>>,
}

impl Watches {
    pub fn len(&self) -> usize {
        self.watches.len()
    }

    /// Adds a park to a key's watch. It is due at once if what it read is known to be stale.
    pub fn join(&mut self, park: ParkId, read: &Parked, now: Time) -> Option<Due> {
        let (crowd, watch) = (Crowd::of(read), self.watches.entry(read.key).or_default());
        let report = watch.report;
        watch.members(crowd).asleep.insert(park, *read);
        let due = watch.members(crowd).compare(crowd, (park, park), report).pop();
        self.plan(read.key, now);
        due
    }

    pub fn quit(&mut self, park: ParkId, crowd: Crowd) {
        let Some(watch) = self.watches.get_mut(&crowd.key) else { return };
        watch.members(crowd).asleep.remove(&park);
        watch.members(crowd).due.remove(&park);
        let standby = watch.standby.take_if(|_| watch.takers.len() == 0);
        if watch.takers.len() + watch.readers.len() == 0 {
            let set_by = self.watches.remove(&crowd.key).and_then(|watch| watch.set_by);
            self.withdraw(crowd.key, set_by);
        }
        self.withdraw(crowd.key, standby);
    }

    /// Takes in a key's version, and returns the parks that it makes due.
    pub fn report(&mut self, term: Term, &Change { key, version, .. }: &Change) -> Vec<Due> {
        let report = Report { term, version };
        let Some(watch) = self.watches.get_mut(&key).filter(|watch| watch.report <= report) else {
            return Vec::new();
        };
        watch.report = report;
        let crowds = [Crowd::takers(key), Crowd::readers(key)].into_iter();
        crowds.flat_map(|crowd| watch.members(crowd).compare(crowd, ParkId::ALL, report)).collect()
    }

    /// News ends a watch, but not a standby. One that no one here wants has been left behind.
    pub fn note_news(&mut self, change: &Change, now: Time) {
        let watch = self.watches.get_mut(&change.key);
        match watch {
            Some(watch) if watch.standby == Some(change.watch) => {}
            Some(watch) if watch.set_by == Some(change.watch) => {
                watch.set_by = None;
                self.plan(change.key, now);
            }
            _ => self.withdraw(change.key, change.stands.then_some(change.watch)),
        }
    }

    /// Longest parked first.
    pub fn due(&self, crowd: Crowd) -> impl Iterator<Item = ParkId> {
        let watch = self.watches.get(&crowd.key);
        let members = watch.map(|watch| if crowd.takers { &watch.takers } else { &watch.readers });
        members.into_iter().flat_map(|members| &members.due).copied()
    }

    /// True once for each version that a crowd of readers is due to see.
    pub fn wants_scout(&mut self, key: Key) -> bool {
        self.watches.get_mut(&key).is_some_and(|watch| {
            watch.readers.len() > FEW
                && !watch.readers.due.is_empty()
                && std::mem::replace(&mut watch.scouted, watch.report) != watch.report
        })
    }

    /// The host has a new leader, which knows of no watch.
    pub fn start_over(&mut self, host: HostId) {
        for (&key, watch) in self.watches.iter_mut().filter(|(key, _)| key.host() == host) {
            let old = watch.set_by.take().into_iter().chain(watch.standby.take());
            self.withdrawn.entry(host).or_default().extend(old.map(|id| (key, id)));
            watch.set_at = Some(Time(0));
            self.reviews.insert((Time(0), key));
        }
    }

    pub fn next_timer(&self) -> Time {
        self.reviews.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    /// Sends each host what has come up since the last poll.
    pub fn poll(&mut self, links: &mut Links, now: Time) {
        for (host, Errands { watch, stand_by }) in self.review(now) {
            for watch in watch.chunks(limits::BATCH) {
                let id = links.ask(host, Request::Watch(watch.into()), Purpose::Watch, now);
                watch.iter().for_each(|key| self.watch(key).set_by = Some(id));
            }
            for stand_by in stand_by.chunks(limits::BATCH) {
                let id = links.ask(host, Request::StandBy(stand_by.into()), Purpose::Watch, now);
                stand_by.iter().for_each(|key| self.watch(key).standby = Some(id));
            }
        }
        for (host, ended) in std::mem::take(&mut self.withdrawn) {
            for ended in ended.chunks(limits::BATCH) {
                links.ask(host, Request::Unwatch(ended.into()), Purpose::Tidy, now);
            }
        }
    }

    fn review(&mut self, now: Time) -> BTreeMap<HostId, Errands> {
        let mut errands = BTreeMap::<HostId, Errands>::new();
        let mut keys = BTreeSet::new();
        while self.next_timer() <= now {
            keys.extend(self.reviews.pop_first().map(|(_, key)| key));
        }
        for key in keys {
            let Some(watch) = self.watches.get_mut(&key) else { continue };
            if watch.set_at.take_if(|at| *at <= now).is_some() && watch.wants_setting() {
                errands.entry(key.host()).or_default().watch.push(key);
            }
            if watch.wants_standby() {
                errands.entry(key.host()).or_default().stand_by.push(key);
            }
        }
        errands
    }

    fn plan(&mut self, key: Key, now: Time) {
        let watch = self.watches.get_mut(&key).expect("only a watch is planned for");
        let at = if watch.readers.asleep.is_empty() { now + TAKERS_WATCH_AFTER } else { now };
        if watch.wants_setting() && watch.set_at.is_none_or(|old| at < old) {
            watch.set_at = Some(at);
            self.reviews.insert((at, key));
        }
        if watch.wants_standby() {
            self.reviews.insert((now, key));
        }
    }

    fn withdraw(&mut self, key: Key, id: Option<RequestId>) {
        if let Some(id) = id {
            self.withdrawn.entry(key.host()).or_default().push((key, id));
        }
    }

    fn watch(&mut self, key: &Key) -> &mut Watch {
        self.watches.get_mut(key).expect("it was there a moment ago")
    }
}
