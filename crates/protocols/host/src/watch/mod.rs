//! Telling gateways that keys have changed.
//!
//! A watch fires once, when the key's next change is durable. The [`News`] of it is kept until the
//! gateway acknowledges it, and sent again if the link breaks. Watches are only in the leader's
//! memory, so a change of leader ends them. The log records only which nodes are subscribers, so
//! that the next leader can announce itself to them and they can watch again. A split may keep that from
//! them, so the old leader tells them too.
//!
//! - A node is told that its watch is set only once it is durably a subscriber.
//! - No change is reported before it is certain, and no version before it is durable.
//! - A new watch is told of a durable version at once, whatever else is waiting for the log.
//! - A key's many watchers are notified one after another, so that neither the news nor the reads
//!   that follow it come in a burst. The last is notified within [`timing::MAX_NOTIFY_SPREAD`] of the commit.
//!
//! News also carries [`offers`] of items. A subscriber that is suspected gets no offers.

mod ahead;
mod inheritance;
mod offers;
mod recent;
mod sweep;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tessel_base::detector::Detector;
use tessel_base::{Haste, Time, WalkableMap};
use tessel_state::{Items, Position};
use tessel_wire::host::{Change, Inherited, News, Reply};
use tessel_wire::log::Mutation;
use tessel_wire::{Freeze, HostId, Key, NodeId, RequestId, Timestamp, limits};

use self::inheritance::Inheritance;
pub use self::inheritance::drop_outdated as drop_outdated_inheritance;
use self::offers::Offers;
use self::recent::RecentChanges;
use self::sweep::Sweep;
use super::Step;
use super::participant::{Intents, Outbox, Participant, Prepared};
use super::request::Asker;
use crate::freezing::Frozen;
use crate::overrides::was_dropped;
use crate::reclaiming::purge::last_emptied;
use crate::rules;
use crate::timing;

/// This many of a key's watchers are notified at once.
const MAX_NOTIFIED_AT_ONCE: usize = 4;
/// The most items that a second round of offers is made for.
const MAX_REOFFERED: usize = 1024;

/// A change, and the earliest time at which it may have been committed.
type Fired = (Change, Option<Time>);

#[derive(Clone, Debug, Default)]
struct Subscriber {
    watches: usize,
    last_used: Time,
    /// The node is durably a subscriber once this position is durable.
    logged_at: Position,
    /// Whether the node has news to acknowledge, and the failure detector suspects it.
    unresponsive: bool,
    /// Whether the link to the node has broken since its unacknowledged news was sent.
    may_have_missed_news: bool,
}

#[derive(Clone, Debug)]
struct Unacked {
    changes: Vec<Fired>,
    /// When the news is to be sent, or when it was last sent.
    at: Time,
    is_sent: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Watches {
    /// Each key's watches, oldest first.
    watchers: WalkableMap<Key, SmallVec<[Asker; 1]>>,
    /// The version that a dropped copy is said to have. It is above any that the copy has had.
    pub dropped_by: Timestamp,
    offers: Offers,
    pub inheritance: Inheritance,
    recent: RecentChanges,
    /// The bags and queues that have changed since the last poll, and how many items each has gained.
    changed: BTreeMap<Key, usize>,
    subscribers: BTreeMap<NodeId, Subscriber>,
    /// The changes that are not yet durable, each with the earliest time at which to send it.
    for_disk: VecDeque<(Position, NodeId, Time, Fired)>,
    /// What has been [foretold](Self::foretell) of each key, for the watches that are set later.
    foretold: FxHashMap<Key, Change>,
    /// The keys and versions in `foretold`, each with the position of its decision, in log order.
    foretold_until: VecDeque<(Position, Key, Timestamp)>,
    unacked: BTreeMap<(NodeId, u64), Unacked>,
    /// The number of the latest news.
    last_number: u64,
    /// No later than the earliest time at which some news is to be sent.
    send_at: Option<Time>,
    /// When to look at the subscribers that owe an acknowledgement.
    check_at: Option<Time>,
    sweep: Sweep,
}

impl Watches {
    pub fn new(inherited: &Intents, step: &Step) -> Self {
        let inheritance = Inheritance::new(inherited, step.state(), step.now);
        let mut watches = Self { inheritance, sweep: Sweep::new(step.now), ..Self::default() };
        for &node in step.state().subscribers() {
            watches
                .subscribers
                .insert(node, Subscriber { last_used: step.now, ..Subscriber::default() });
            watches.post(node, Vec::new(), step.now);
        }
        watches
    }

    pub fn len(&self) -> usize {
        self.subscribers.values().map(|subscriber| subscriber.watches).sum()
    }

    /// Sets watches. The reply has the keys' versions, for the gateway to compare with what it has seen.
    pub fn watch(
        &mut self,
        asker: Asker,
        keys: Vec<Key>,
        is_log_slow: bool,
        step: &mut Step,
        participant: &mut Participant,
    ) {
        self.add_subscriber(asker.node, step);
        // The gateway may have read a version from a log that has been lost, and has sent its clock since.
        self.dropped_by = participant.clock.next(Timestamp::NEVER, step.now);
        let mut is_new = false;
        for &key in &keys {
            let watchers = self.watchers.entry(key).or_default();
            if !watchers.contains(&asker) {
                watchers.push(asker);
                is_new = true;
                self.subscriber(asker.node).watches += 1;
            }
        }
        let versions: Vec<_> = keys.into_iter().map(|key| self.current(key, asker, step)).collect();
        if is_new && is_log_slow {
            self.announce_when_durable(asker.node, &versions, step, participant);
        }
        self.reply_with_versions(asker, versions, is_new, step, participant);
    }

    /// As [`Self::watch`], for a node that wants offers of these keys' items.
    pub fn subscribe_to_items(
        &mut self,
        asker: Asker,
        keys: Vec<Key>,
        is_log_slow: bool,
        step: &mut Step,
        participant: &mut Participant,
    ) {
        self.add_subscriber(asker.node, step);
        let mut is_new = false;
        for &key in &keys {
            if self.offers.subscribe(key, asker, length(key, step), step.now) {
                is_new = true;
                self.subscriber(asker.node).watches += 1;
            }
        }
        let version = |key| Change { stands: true, ..self.current(key, asker, step) };
        let versions: Vec<_> = keys.into_iter().map(version).collect();
        if is_new && is_log_slow {
            self.announce_when_durable(asker.node, &versions, step, participant);
        }
        self.reply_with_versions(asker, versions, is_new, step, participant);
    }

    /// Replies once these versions and the node's subscription to this host are durable. If that means
    /// waiting for the log, which may hold large entries, the versions that are durable go ahead as news.
    ///
    /// Only a request that `is_new` makes news, and a repeated one does not. When a gateway gets
    /// news, it repeats the requests that a broken link lost. So on a link that kept breaking, each
    /// repeat would otherwise cause more repeats.
    fn reply_with_versions(
        &mut self,
        asker: Asker,
        versions: Vec<Change>,
        is_new: bool,
        step: &Step,
        participant: &mut Participant,
    ) {
        // A deletion leaves no version by which to tell whether it is durable.
        let is_durable = |it: &&Change| {
            it.version != Timestamp::NEVER && participant.is_durable(it.version)
                || !rules::WakeWaitsForDisk.kept()
        };
        let durable = versions.iter().filter(is_durable);
        let is_subscriber = self.subscriber(asker.node).logged_at <= step.speculative.durable();
        if is_subscriber && durable.clone().count() == versions.len() {
            return participant.outbox().now(asker, Reply::Versions(versions));
        }
        let news: Vec<_> = durable.map(|&change| (unnamed(change), None)).collect();
        if is_new && !news.is_empty() && rules::DurableVersionsGoAhead.kept() {
            self.post(asker.node, news, step.now);
        }
        participant.outbox().when_durable(asker, Reply::Versions(versions), step);
    }

    pub fn withdraw(&mut self, node: NodeId, watches: Vec<(Key, RequestId)>, now: Time) {
        for (key, id) in watches {
            if self.unwatch(key, Asker { node, id })
                || self.offers.unsubscribe(key, Asker { node, id })
            {
                self.note_ended(node, now);
            }
        }
    }

    /// Notes that `key` has just changed, in a commit that began no earlier than `began`.
    pub fn fire(&mut self, key: Key, began: Option<Time>, step: &Step) {
        self.inheritance.on_change(key, step.state());
        self.end_watches(key, began, step);
        if key == Freeze::key(key.host()) {
            self.end_watches_on_deleted(key.host(), began, step);
        }
        if let Some(new) = self.offers.note_change(key, || length(key, step)) {
            *self.changed.entry(key).or_default() += new;
        }
    }

    /// Notes that a transaction has been decided. If it was inherited, the watchers of its keys may be
    /// waiting to hear of that, even if it has changed nothing.
    pub fn on_decided(&mut self, prepared: &Prepared, step: &mut Step) {
        for key in self.inheritance.on_decided(prepared, step) {
            if rules::InheritedDecisionsAreTold.kept() {
                self.end_watches(key, None, step);
            }
        }
    }

    /// Offers the free items to subscribers, and runs the timers.
    pub fn poll(
        &mut self,
        is_reserved: impl Fn(Key) -> bool,
        detector: &mut Detector,
        step: &mut Step,
    ) {
        self.check_subscribers(detector, step.now);
        self.offer_new(&is_reserved, step);
        self.offer_again(&is_reserved, step);
        self.sweep(step);
        for key in self.inheritance.take_overdue(step.state(), step.now) {
            self.end_watches(key, None, step);
        }
    }

    /// Offers the new items that no waiting consumer has reserved.
    fn offer_new(&mut self, is_reserved: impl Fn(Key) -> bool, step: &Step) {
        while let Some((key, new)) = self.changed.pop_first() {
            if let Some(free) = free_jobs(key, new, &is_reserved, step) {
                self.offer(key, free, step);
                continue;
            }
            let newest =
                items(key, step).into_iter().flat_map(|it| it.items.keys().rev().take(new));
            self.offer(key, newest.filter(|&&it| !is_reserved(key.var.at(it))).count(), step);
        }
    }

    /// Forgets the subscribers that have left the cluster.
    pub fn drop_subscribers(&mut self, is_gone: impl Fn(NodeId) -> bool, step: &mut Step) {
        for node in self.subscribers.keys().copied().filter(|&it| is_gone(it)).collect::<Vec<_>>() {
            let watches =
                self.watchers.iter().flat_map(|(&key, all)| all.iter().map(move |&it| (key, it)));
            let its = watches.chain(self.offers.all()).filter(|(_, asker)| asker.node == node);
            self.withdraw(node, its.map(|(key, asker)| (key, asker.id)).collect(), step.now);
            self.for_disk.retain(|(_, to, ..)| *to != node);
            self.unacked.retain(|(to, _), _| *to != node);
            self.subscribers.remove(&node);
            step.speculative.mutation(Mutation::Subscriber(node, false));
        }
    }

    /// Offers to the next subscribers the items that earlier ones have not reserved.
    fn offer_again(&mut self, is_reserved: impl Fn(Key) -> bool, step: &Step) {
        while let Some(key) = self.offers.next_review(step.now) {
            // An offer that is still waiting for the disk has not been sent, so it is too early to
            // repeat it.
            let unsent = self.for_disk.iter().any(|(.., (it, _))| it.key == key && it.offer > 0);
            let indexes = items(key, step).into_iter().flat_map(|items| items.items.keys());
            let free = indexes.filter(|&&index| !is_reserved(key.var.at(index)));
            let free = || {
                let jobs = free_jobs(key, MAX_REOFFERED, &is_reserved, step);
                jobs.unwrap_or_else(|| free.take(MAX_REOFFERED).count())
            };
            self.offer(key, if unsent { 0 } else { free() }, step);
        }
    }

    pub fn on_acknowledged(&mut self, node: NodeId, number: u64) {
        self.unacked.remove(&(node, number));
        self.subscribers.entry(node).and_modify(|subscriber| subscriber.unresponsive = false);
    }

    pub fn on_broken_link(&mut self, node: NodeId, now: Time) {
        if let Some(subscriber) = self.subscribers.get_mut(&node)
            && self.unacked.range((node, 0)..=(node, u64::MAX)).any(|(_, news)| news.is_sent)
        {
            (subscriber.may_have_missed_news, self.check_at) = (true, Some(now));
        }
    }

    /// Sends news again to each subscriber that is up and may have missed it. News that has long
    /// been unacknowledged is sent again too, because a leader may refuse an acknowledgement while
    /// it is transferring its leadership.
    fn check_subscribers(&mut self, detector: &mut Detector, now: Time) {
        if self.check_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        for (&node, subscriber) in &mut self.subscribers {
            let its = (node, 0)..=(node, u64::MAX);
            let sent = self.unacked.range(its.clone()).filter(|(_, news)| news.is_sent);
            let Some(oldest) = sent.map(|(_, news)| news.at).next() else { continue };
            self.check_at = Some(now + timing::SWEEP_INTERVAL);
            subscriber.unresponsive =
                detector.suspects(node, oldest + timing::LINGER, Haste::Urgent, now);
            if !subscriber.unresponsive
                && (std::mem::take(&mut subscriber.may_have_missed_news)
                    || now - oldest > timing::LOST_AFTER)
            {
                self.unacked.range_mut(its).for_each(|(_, news)| news.is_sent = false);
                self.send_at = Some(now);
            }
        }
    }

    /// Sends the news that has become durable, or is to be sent again.
    pub fn send_news(&mut self, durable: Position, now: Time, outbox: &mut Outbox) {
        self.recent.settle(durable);
        while let Some((_, key, version)) = self.foretold_until.pop_front_if(|it| it.0 <= durable) {
            if self.foretold.get(&key).is_some_and(|change| change.version == version) {
                self.foretold.remove(&key);
            }
        }
        let mut fresh = BTreeMap::<(NodeId, Time), Vec<Fired>>::new();
        while let Some((_, node, at, fired)) = self.for_disk.pop_front_if(|it| it.0 <= durable) {
            fresh.entry((node, at.max(now))).or_default().push(fired);
        }
        fresh.into_iter().for_each(|((node, at), changes)| self.post(node, changes, at));
        if self.send_at.is_none_or(|at| now < at) {
            return;
        }
        self.send_at = None;
        for (&(node, number), unacked) in self.unacked.iter_mut().filter(|(_, it)| !it.is_sent) {
            if now < unacked.at {
                self.send_at = Some(self.send_at.map_or(unacked.at, |at| at.min(unacked.at)));
                continue;
            }
            (unacked.at, unacked.is_sent) = (now, true);
            self.check_at.get_or_insert(now + timing::LINGER + timing::MIN_TIMEOUT);
            let age = |began: Time| (now - began).as_micros() as u64;
            let changes = unacked.changes.iter();
            let changes = changes.map(|&(it, began)| Change { age_us: began.map(age), ..it });
            let news = News { number, changes: changes.collect() };
            outbox.now(Asker::unprompted(node), Reply::News(news));
        }
    }

    /// Tells each node that has watches that they have ended with this leader.
    pub fn tell_of_deposition(self, outbox: &mut Outbox) {
        let watching = self.subscribers.into_iter().filter(|(_, it)| it.watches > 0);
        for (node, _) in watching.filter(|_| rules::DeposedLeadersTellSubscribers.kept()) {
            outbox.now(Asker::unprompted(node), Reply::NotLeader);
        }
    }

    /// Whether some node has consumers parked on the bag or queue with this head.
    pub fn has_consumers(&self, key: Key) -> bool {
        self.offers.has_subscribers(key)
    }

    /// Whether a change to this key would be news for some node.
    pub fn is_watched(&self, key: Key) -> bool {
        self.watchers.contains_key(&key) || self.has_consumers(key)
    }

    pub fn is_awaited(&self) -> bool {
        !self.for_disk.is_empty()
    }

    pub fn next_timer(&self) -> Time {
        let sweep_at =
            if self.subscribers.is_empty() { Time::NEVER } else { self.sweep.next_timer() };
        let news =
            self.send_at.into_iter().chain(self.check_at).chain([self.inheritance.next_timer()]);
        news.fold(sweep_at.min(self.offers.next_timer()), Time::min)
    }

    fn add_subscriber(&mut self, node: NodeId, step: &mut Step) {
        if !step.state().subscribers().contains(&node) {
            step.speculative.mutation(Mutation::Subscriber(node, true));
            self.subscribers.entry(node).or_default().logged_at = step.speculative.head();
        }
        self.subscribers.entry(node).or_default().last_used = step.now;
    }

    fn unwatch(&mut self, key: Key, asker: Asker) -> bool {
        let Some(watchers) = self.watchers.get_mut(&key) else { return false };
        let Some(place) = watchers.iter().position(|other| *other == asker) else { return false };
        watchers.remove(place);
        if watchers.is_empty() {
            self.watchers.swap_remove(&key);
        }
        true
    }

    fn end_watches(&mut self, key: Key, began: Option<Time>, step: &Step) {
        let Some(mut watchers) = self.watchers.swap_remove(&key) else { return };
        let count = watchers.len();
        // The watcher that is notified first also watches again first, so rotate them for fairness.
        if count > MAX_NOTIFIED_AT_ONCE {
            watchers.rotate_left(step.now.0 as usize % count);
        }
        let left =
            began.map_or(Duration::ZERO, |began| began + timing::MAX_NOTIFY_SPREAD - step.now);
        let apart = timing::MAX_NOTIFY_INTERVAL.min(left / count as u32);
        for (place, asker) in watchers.into_iter().enumerate() {
            let at = step.now + apart * (place + 1).saturating_sub(MAX_NOTIFIED_AT_ONCE) as u32;
            self.announce(asker, (self.current(key, asker, step), began), at, step);
            self.note_ended(asker.node, step.now);
        }
    }

    fn end_watches_on_deleted(&mut self, host: HostId, began: Option<Time>, step: &Step) {
        let frozen = Frozen::of(host, step.state(), step.now);
        let deleted = self.watchers.keys().filter(|key| frozen.deletion_of(key.var).is_some());
        for key in BTreeSet::from_iter(deleted.copied()) {
            self.end_watches(key, began, step);
        }
    }

    fn offer(&mut self, key: Key, items: usize, step: &Step) {
        let is_responsive = |node| !self.subscribers[&node].unresponsive;
        for (asker, offer) in self.offers.distribute(key, items, is_responsive, step.now) {
            let change = Change { stands: true, offer, ..self.current(key, asker, step) };
            self.announce(asker, (change, None), step.now, step);
        }
    }

    fn announce(&mut self, to: Asker, fired: Fired, at: Time, step: &Step) {
        let position = if rules::WakeWaitsForDisk.kept() {
            step.speculative.head()
        } else {
            Position::default()
        };
        self.for_disk.push_back((position, to.node, at, fired));
    }

    fn post(&mut self, node: NodeId, changes: Vec<Fired>, at: Time) {
        if changes.len() > limits::BATCH {
            return changes.chunks(limits::BATCH).for_each(|few| self.post(node, few.into(), at));
        }
        self.last_number += 1;
        self.unacked.insert((node, self.last_number), Unacked { changes, at, is_sent: false });
        self.send_at = Some(self.send_at.map_or(at, |earlier| earlier.min(at)));
    }

    fn current(&self, key: Key, asker: Asker, step: &Step) -> Change {
        let purged = last_emptied(key, step.state());
        let mut version = purged.unwrap_or_else(|| step.state().version(key));
        if version == Timestamp::NEVER {
            // A call that is parked on a part which has been replaced must look in the new one.
            let frozen = Frozen::of(key.host(), step.state(), step.now);
            version = frozen.possible_deletion_of(key.var).unwrap_or(version);
        }
        if version == Timestamp::NEVER
            && self.inheritance.of(key, version, step.state()).is_none()
            && was_dropped(key.var, step.state())
        {
            version = self.dropped_by;
        }
        let renewed = || {
            let table = step.state().table(key.var).filter(|_| rules::RenewalsAreTold.kept())?;
            Some(Inherited::Renewed { since: table.renewed_since(key.index)? })
        };
        Change {
            key,
            watch: asker.id,
            stands: false,
            version,
            is_purged: purged.is_some(),
            inherited: self.inheritance.of(key, version, step.state()).or_else(renewed),
            age_us: None,
            offer: 0,
        }
    }

    fn note_ended(&mut self, node: NodeId, now: Time) {
        let subscriber = self.subscriber(node);
        (subscriber.watches, subscriber.last_used) = (subscriber.watches - 1, now);
    }

    fn subscriber(&mut self, node: NodeId) -> &mut Subscriber {
        self.subscribers.get_mut(&node).expect("a watcher is a subscriber")
    }
}

/// Removes the watch's id from a change. The gateway then learns the version, but does not take any
/// of its watches to have fired.
fn unnamed(change: Change) -> Change {
    Change { watch: RequestId::default(), stands: false, ..change }
}

fn items<'a>(key: Key, step: &'a Step) -> Option<&'a Items> {
    step.state().variable(key.var)?.items()
}

/// How many of a work queue's jobs can be claimed and are not reserved, up to `most`.
fn free_jobs(
    key: Key,
    most: usize,
    is_reserved: impl Fn(Key) -> bool,
    step: &Step,
) -> Option<usize> {
    let jobs = items(key, step).filter(|it| it.len() > it.items.len())?.candidates(&[]);
    Some(jobs.filter(|job| !is_reserved(key.var.at(job.index))).take(most).count())
}

fn length(key: Key, step: &Step) -> usize {
    items(key, step).map_or(0, Items::len)
}
