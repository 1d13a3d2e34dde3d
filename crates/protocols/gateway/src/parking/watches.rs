//! One watch for each key, however many transactions are parked on it.
//!
//! The host reports the key's durable version when the watch is set, and again when it next
//! changes. A park is **due** once a reported version is newer than the version that it read. So no
//! change is lost between a read and its park, and setting every watch again after a failover wakes
//! only the parks whose keys did change.
//!
//! - While some park on a key is not due, the key's watch is set or about to be. A park that is due
//!   needs no more reports.
//! - While a **consumer** is parked on an empty bag or queue, the gateway also subscribes to the
//!   key, and the host then offers it items.
//! - A report is compared with a crowd's reads over several turns. A newer report starts that again, so each park is
//!   compared with the latest. Its deadline still counts from the first change.
//! - After a change of leader, a watch is **renewed** before any park or report is compared with it. So a new park
//!   does not wait for the [walk](super::renewals) that renews the idle ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_base::{Allowance, Cursor, Time, WalkableMap};
use tessel_wire::host::{Change, Inherited, Request};
use tessel_wire::worker::{Parked, Reason};
use tessel_wire::{HostId, Key, RequestId, Term, Timestamp, expiry, limits};

use super::renewals::Renewals;
use crate::ids::ParkId;
use crate::rules;
use crate::timing;
use crate::transport::{Purpose, Transport};

/// Up to this many readers of one key are woken all at once.
const SMALL_GROUP: usize = 16;
/// How many deadlines a large group of readers is spread over.
const WAVES: u32 = 3;

/// A key, and what a park is waiting for there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Interest {
    pub key: Key,
    /// Whether the park is a consumer, which found a bag or queue empty. Every other park is a
    /// reader. The host knows how many consumers can proceed, but not how many readers.
    pub wants_item: bool,
}

impl Interest {
    pub fn of(read: &Parked) -> Self {
        Self { key: read.key, wants_item: read.wants_item }
    }

    pub fn consumers(key: Key) -> Self {
        Self { key, wants_item: true }
    }

    pub fn readers(key: Key) -> Self {
        Self { key, wants_item: false }
    }

    /// The longest delay between a change and the wake of the park at `place` among `count`.
    fn max_delay(self, place: usize, count: usize) -> Duration {
        match self.wants_item {
            true => timing::MAX_WAKE_DELAY,
            false if count <= SMALL_GROUP => Duration::ZERO,
            false => timing::MAX_WAKE_DELAY / WAVES * (1 + (place * WAVES as usize / count) as u32),
        }
    }
}

/// A park that must be woken within `max_delay` of the change.
#[derive(Clone, Copy, Debug)]
pub struct Due {
    pub park: ParkId,
    pub interest: Interest,
    pub reason: Reason,
    pub max_delay: Duration,
    /// The earliest time at which the change may have been made, if the host knows it.
    pub changed: Option<Time>,
}

/// How far a report has been compared with the reads of one interest's parks.
#[derive(Clone, Copy, Debug)]
struct Comparison {
    /// The park to go on from, unless it has ended.
    next: Option<ParkId>,
    /// How many parks it has made due, and how many there were.
    made_due: usize,
    parks: usize,
    changed: Option<Time>,
}

/// The parks with one interest.
#[derive(Clone, Debug, Default)]
struct Waiters {
    asleep: BTreeMap<ParkId, Parked>,
    due: BTreeSet<ParkId>,
}

impl Waiters {
    fn len(&self) -> usize {
        self.asleep.len() + self.due.len()
    }

    fn comparison(&self, first: ParkId, changed: Option<Time>) -> Comparison {
        Comparison { next: Some(first), made_due: 0, parks: self.len(), changed }
    }

    /// Makes due each of the next `most` parks whose read is out of date according to `report`.
    fn compare(
        &mut self,
        interest: Interest,
        (report, comparison): (Report, &mut Comparison),
        most: usize,
    ) -> Vec<Due> {
        let Comparison { next: Some(first), made_due, parks, changed } = *comparison else {
            return Vec::new();
        };
        let (mut rest, mut due) = (self.asleep.range_mut(first..), Vec::new());
        for (&park, read) in rest.by_ref().take(most) {
            let Some(reason) = report.wake_reason(read) else { continue };
            let max_delay = match reason {
                Reason::Woken => interest.max_delay(made_due + due.len(), parks),
                Reason::Conflict => Duration::ZERO,
                // A look that must be repeated leaves time to hear of real changes to the other keys.
                Reason::First => timing::WAVE_TIMEOUT,
            };
            due.push(Due { park, interest, reason, max_delay, changed });
        }
        comparison.next = rest.next().map(|(&park, _)| park);
        comparison.made_due += due.len();
        for Due { park, .. } in &due {
            self.asleep.remove(park);
            self.due.insert(*park);
        }
        due
    }

    /// As [`Self::compare`], for as many parks as the allowance covers.
    fn compare_slice(
        &mut self,
        interest: Interest,
        with: (Report, &mut Comparison),
        allowance: &mut Allowance,
        now: Time,
    ) -> Vec<Due> {
        let most = allowance.reach(now);
        allowance.spend(most.min(self.asleep.len()));
        self.compare(interest, with, most)
    }
}

/// A key's durable version, as the leader of `term` reported it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Report {
    term: Term,
    version: Timestamp,
    /// See [`Change::is_purged`].
    is_purged: bool,
    /// Whether no inherited transaction would still change the key. Of two reports of one version, the
    /// settled one is the later.
    is_settled: bool,
    inherited: Option<Inherited>,
}

impl Report {
    /// Why the transaction that made this read should rerun, if it should.
    fn wake_reason(self, read: &mut Parked) -> Option<Reason> {
        if let Some(Inherited::Committed { before, digest }) = self.inherited
            && read.unsure_in.is_some_and(|read_in| read_in < self.term)
            && read.version > before
            && read.digest == Some(digest)
        {
            // The call has seen this very change, under the version that an earlier leader gave it.
            read.version = self.version;
        }
        if let Some(Inherited::Renewed { since }) = self.inherited
            && read.digest == expiry::UNSEEN
            && read.unsure_in.is_none_or(|read_in| read_in == self.term)
            && read.version >= since
        {
            read.version = read.version.max(self.version);
        }
        // No commit that began after the read has changed the key, though its version differs.
        let is_doubt = read.unsure_in.is_some_and(|read_in| read_in < self.term)
            && match self.inherited {
                Some(Inherited::Committed { before, .. }) => before < read.version,
                _ => self.version < read.version || !rules::LaterCommitsAreNoDoubt.kept(),
            };
        let is_same = match self.is_purged {
            // The value may have been filled and emptied again, though the host cannot be sure of it.
            true if read.was_empty
                && self.version > read.version
                && rules::PurgeRerunsEarlierReaders.kept() =>
            {
                return Some(Reason::Conflict);
            }
            true if read.was_empty => true,
            true => !rules::PurgeWakesWhoSawValue.kept(),
            false => self.version == read.version,
        };
        if is_same {
            read.unsure_in = None;
            None
        } else if !self.is_settled
            && self.version < read.version
            && rules::InheritedChangesAreAwaited.kept()
        {
            // The read may have seen a commit whose decision the new leader has yet to learn.
            None
        } else if is_doubt && read.digest == Some(self.version.0) {
            // The worker has taken a second look at this version.
            None
        } else if is_doubt && read.digest == Parked::LOOKING {
            Some(Reason::First)
        } else if read.unsure_in.is_some_and(|read_in| read_in < self.term) {
            // The version that was read may never have been durable, so there may have been no
            // commit.
            Some(Reason::Conflict)
        } else {
            (self.version > read.version).then_some(Reason::Woken)
        }
    }
}

#[derive(Clone, Debug, Default)]
struct Watch {
    readers: Waiters,
    consumers: Waiters,
    report: Report,
    /// The last report for which a canary was woken.
    canary_sent_for: Report,
    /// The request ids by which the host knows this watch and this subscription.
    set_by: Option<RequestId>,
    subscription: Option<RequestId>,
    /// When to set the watch, if it is not set.
    set_at: Option<Time>,
    /// The [`HostWatches::leader`] that all this is about.
    leader: u64,
}

#[derive(Clone, Debug, Default)]
struct HostWatches {
    watches: WalkableMap<Key, Watch>,
    /// How many times the host has had a new leader.
    leader: u64,
}

impl Watch {
    fn waiters(&mut self, interest: Interest) -> &mut Waiters {
        if interest.wants_item { &mut self.consumers } else { &mut self.readers }
    }

    fn needs_setting(&self) -> bool {
        self.set_by.is_none() && self.readers.asleep.len() + self.consumers.asleep.len() > 0
    }

    fn needs_subscription(&self) -> bool {
        self.subscription.is_none() && self.consumers.len() > 0
    }
}

/// The keys to watch and to subscribe to at one host.
#[derive(Default)]
struct HostRequests {
    watch: Vec<Key>,
    subscribe: Vec<Key>,
}

#[derive(Clone, Debug, Default)]
pub struct Watches {
    hosts: FxHashMap<HostId, HostWatches>,
    renewals: Renewals,
    unfinished: BTreeMap<Interest, Comparison>,
    /// When to check whether each key needs its watch set or a subscription.
    reviews: BTreeSet<(Time, Key)>,
    /// The watches and subscriptions that each host is yet to be told to drop.
    withdrawn: BTreeMap<HostId, Vec<(Key, RequestId)>>,
}

impl Watches {
    pub fn len(&self) -> usize {
        self.hosts.values().map(|host| host.watches.len()).sum()
    }

    /// Adds a park to a key's watch. The park is due at once if its read is known to be stale.
    pub fn join(&mut self, park: ParkId, read: &Parked, now: Time) -> Option<Due> {
        let HostWatches { watches, leader } = self.hosts.entry(read.key.host()).or_default();
        watches.entry(read.key).or_insert_with(|| Watch { leader: *leader, ..Watch::default() });
        let interest = Interest::of(read);
        let watch = self.renewed(read.key).expect("the key has a watch by now");
        let report = watch.report;
        watch.waiters(interest).asleep.insert(park, *read);
        let mut comparison = watch.waiters(interest).comparison(park, None);
        let due = watch.waiters(interest).compare(interest, (report, &mut comparison), 1).pop();
        self.plan(read.key, now);
        due
    }

    /// Takes a park out of a key's watch, if it is still there.
    pub fn leave(&mut self, park: ParkId, interest: Interest) {
        let Some(host) = self.hosts.get_mut(&interest.key.host()) else { return };
        let Some(watch) = host.watches.get_mut(&interest.key) else { return };
        watch.waiters(interest).asleep.remove(&park);
        watch.waiters(interest).due.remove(&park);
        let subscription = watch.subscription.take_if(|_| watch.consumers.len() == 0);
        if watch.consumers.len() + watch.readers.len() == 0 {
            let set_by = host.watches.swap_remove(&interest.key).and_then(|watch| watch.set_by);
            self.withdraw(interest.key, set_by);
        }
        self.withdraw(interest.key, subscription);
    }

    /// Takes in a key's version, and returns the first parks that it makes due.
    pub fn report(
        &mut self,
        term: Term,
        change: &Change,
        allowance: &mut Allowance,
        now: Time,
    ) -> Vec<Due> {
        let &Change { key, version, is_purged, inherited, age_us, .. } = change;
        let is_settled = inherited != Some(Inherited::Undecided);
        let report = Report { term, version, is_purged, is_settled, inherited };
        let mut due = Vec::new();
        if self.renewed(key).is_none_or(|watch| report < watch.report) {
            return due;
        }
        let watch = watch_in(&mut self.hosts, key).expect("it was just renewed");
        let is_news = std::mem::replace(&mut watch.report, report) != report;
        let changed = age_us.map(|age| now - Duration::from_micros(age));
        for interest in [Interest::consumers(key), Interest::readers(key)] {
            let waiters = watch.waiters(interest);
            let mut comparison = match self.unfinished.remove(&interest) {
                Some(earlier) if !is_news => earlier,
                Some(earlier) => waiters.comparison(ParkId(0), earlier.changed),
                None if waiters.asleep.is_empty() => continue,
                None => waiters.comparison(ParkId(0), changed),
            };
            due.extend(waiters.compare_slice(interest, (report, &mut comparison), allowance, now));
            self.unfinished.extend(comparison.next.map(|_| (interest, comparison)));
        }
        due
    }

    /// Whether more parks with this interest may be about to become due.
    pub fn is_comparing(&self, interest: Interest) -> bool {
        self.unfinished.contains_key(&interest)
    }

    /// Goes on with a comparison, if any is unfinished. Returns its key, and the parks that are now due.
    pub fn resume(&mut self, allowance: &mut Allowance, now: Time) -> Option<(Key, Vec<Due>)> {
        let (interest, mut comparison) = self.unfinished.pop_first()?;
        let Some(watch) = watch_in(&mut self.hosts, interest.key) else {
            return Some((interest.key, Vec::new()));
        };
        let with = (watch.report, &mut comparison);
        let due = watch.waiters(interest).compare_slice(interest, with, allowance, now);
        self.unfinished.extend(comparison.next.map(|_| (interest, comparison)));
        Some((interest.key, due))
    }

    /// Takes in a host's notification, which ends a watch but not a subscription. A subscription
    /// that this gateway no longer wants is withdrawn.
    pub fn on_news(&mut self, change: &Change, now: Time) {
        match self.renewed(change.key) {
            Some(watch) if watch.subscription == Some(change.watch) => {}
            Some(watch) if watch.set_by == Some(change.watch) => {
                watch.set_by = None;
                self.plan(change.key, now);
            }
            _ => self.withdraw(change.key, change.stands.then_some(change.watch)),
        }
    }

    /// The due parks with this interest, longest parked first.
    pub fn due(&self, interest: Interest) -> impl Iterator<Item = ParkId> {
        let watch =
            self.hosts.get(&interest.key.host()).and_then(|it| it.watches.get(&interest.key));
        let waiters =
            watch.map(|watch| if interest.wants_item { &watch.consumers } else { &watch.readers });
        waiters.into_iter().flat_map(|waiters| &waiters.due).copied()
    }

    /// Returns true once for each new version that makes a large group of readers due.
    pub fn needs_canary(&mut self, key: Key) -> bool {
        watch_in(&mut self.hosts, key).is_some_and(|watch| {
            watch.readers.len() > SMALL_GROUP
                && !watch.readers.due.is_empty()
                && std::mem::replace(&mut watch.canary_sent_for, watch.report) != watch.report
        })
    }

    /// Sets all of a host's watches and subscriptions again, since its new leader knows of none.
    pub fn on_new_leader(&mut self, host: HostId) {
        if let Some(its) = self.hosts.get_mut(&host) {
            its.leader += 1;
            self.renewals.begin(host, Cursor::over(&its.watches));
        }
    }

    /// A key's watch. If an earlier leader had it, it is first made ready to be set again.
    fn renewed(&mut self, key: Key) -> Option<&mut Watch> {
        let host = self.hosts.get_mut(&key.host())?;
        let watch = host.watches.get_mut(&key)?;
        if std::mem::replace(&mut watch.leader, host.leader) != host.leader {
            let old = watch.set_by.take().into_iter().chain(watch.subscription.take());
            self.withdrawn.entry(key.host()).or_default().extend(old.map(|id| (key, id)));
            watch.set_at = Some(Time(0));
            // After an override, the new leader's term may be lower than that of the last report.
            watch.report = Report::default();
            self.reviews.insert((Time(0), key));
        }
        Some(watch)
    }

    /// Renews as many watches as the allowance covers, and their hosts have room for.
    pub fn renew_slice(&mut self, transport: &Transport, allowance: &mut Allowance, now: Time) {
        self.renewals.note_answers(transport);
        while allowance.has_left(now)
            && let Some(mut renewal) = self.renewals.take_ready()
        {
            while !renewal.cursor.is_done() && allowance.take(1, now) {
                let key = renewal.cursor.next(&self.hosts[&renewal.host].watches);
                key.and_then(|key| self.renewed(key));
            }
            self.renewals.put_back(renewal);
        }
    }

    /// Whether some work waits only for the allowance.
    pub fn is_behind(&self) -> bool {
        !self.unfinished.is_empty() || self.renewals.is_any_ready()
    }

    pub fn next_timer(&self) -> Time {
        self.reviews.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    /// Sends each host the watches, subscriptions and withdrawals that are ready.
    pub fn poll(&mut self, transport: &mut Transport, now: Time) {
        if now < self.next_timer() && self.withdrawn.is_empty() {
            return;
        }
        for (host, HostRequests { watch, subscribe }) in self.review(now) {
            for watch in watch.chunks(limits::BATCH) {
                let id = transport.ask(host, Request::Watch(watch.into()), Purpose::Watch, now);
                watch.iter().for_each(|&key| self.watch(key).set_by = Some(id));
                self.renewals.note_sent(host, id, watch.len());
            }
            for subscribe in subscribe.chunks(limits::BATCH) {
                let id =
                    transport.ask(host, Request::StandBy(subscribe.into()), Purpose::Watch, now);
                subscribe.iter().for_each(|&key| self.watch(key).subscription = Some(id));
            }
        }
        for (host, ended) in std::mem::take(&mut self.withdrawn) {
            for ended in ended.chunks(limits::BATCH) {
                transport.ask(host, Request::Unwatch(ended.into()), Purpose::Tidy, now);
            }
        }
    }

    fn review(&mut self, now: Time) -> BTreeMap<HostId, HostRequests> {
        let mut requests = BTreeMap::<HostId, HostRequests>::new();
        let mut keys = BTreeSet::new();
        while self.next_timer() <= now {
            keys.extend(self.reviews.pop_first().map(|(_, key)| key));
        }
        for key in keys {
            let Some(watch) = watch_in(&mut self.hosts, key) else { continue };
            if watch.set_at.take_if(|at| *at <= now).is_some() && watch.needs_setting() {
                requests.entry(key.host()).or_default().watch.push(key);
            }
            if watch.needs_subscription() {
                requests.entry(key.host()).or_default().subscribe.push(key);
            }
        }
        requests
    }

    fn plan(&mut self, key: Key, now: Time) {
        let watch = self.watch(key);
        let at =
            if watch.readers.asleep.is_empty() { now + timing::CONSUMER_WATCH_DELAY } else { now };
        let needs_subscription = watch.needs_subscription();
        if watch.needs_setting() && watch.set_at.is_none_or(|old| at < old) {
            watch.set_at = Some(at);
            self.reviews.insert((at, key));
        }
        if needs_subscription {
            self.reviews.insert((now, key));
        }
    }

    fn withdraw(&mut self, key: Key, id: Option<RequestId>) {
        if let Some(id) = id {
            self.withdrawn.entry(key.host()).or_default().push((key, id));
        }
    }

    fn watch(&mut self, key: Key) -> &mut Watch {
        watch_in(&mut self.hosts, key).expect("a key that is being planned for or set has a watch")
    }
}

fn watch_in(hosts: &mut FxHashMap<HostId, HostWatches>, key: Key) -> Option<&mut Watch> {
    hosts.get_mut(&key.host())?.watches.get_mut(&key)
}
