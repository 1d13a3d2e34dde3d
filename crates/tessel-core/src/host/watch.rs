//! Telling gateways that keys have changed.
//!
//! A watch fires once, when the key's next change is durable, and the news is repeated until the
//! gateway has heard it. Watches die with the leader. The log says only which nodes are
//! *subscribers*, so that the next leader can announce itself to them and they can watch again.
//!
//! - A node is told that its watch is set only once it is durably a subscriber.
//! - No version is reported before it is durable.
//! - A key's many watchers are told one after another, so that neither the news nor the reads and
//!   watches that answer it come in a burst. That is over within [`SPREAD`] of the commit.
//!
//! News also carries [offers](super::offers) of items. A subscriber that has gone deaf is made none,
//! and is sent only its oldest news, slowly. It gets the rest as soon as it hears that.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::host::{Change, News, Reply};
use tessel_wire::log::Mutation;
use tessel_wire::{Key, NodeId, RequestId, limits};

use super::lines::Lines;
use super::offers::Offers;
use super::outbox::Outbox;
use super::{Asker, Step};
use crate::Time;
use crate::rules::Rule;
use crate::state::{Items, Position};

const REPEAT_AFTER: Duration = Duration::from_millis(100);
/// After this many repeats a subscriber counts as deaf. It must still hear soon after it recovers.
const DEAF_AFTER: u32 = 3;
const REPEAT_WHEN_DEAF: Duration = Duration::from_millis(400);
/// This many of a key's watchers are told at once, and the others this far apart at most.
const AT_ONCE: usize = 4;
const APART: Duration = Duration::from_millis(1);
const SPREAD: Duration = Duration::from_millis(100);
/// The most items that a second round of offers is made for.
const REVIEWED: usize = 1024;
/// How long a node stays a subscriber with nothing watched.
const SUBSCRIBER_LIFE: Duration = Duration::from_secs(60);

/// A change, and the earliest that it may have been committed.
type Fired = (Change, Option<Time>);

#[derive(Clone, Debug, Default)]
struct Subscriber {
    watches: usize,
    last_used: Time,
    deaf: bool,
}

#[derive(Clone, Debug)]
struct Unheard {
    changes: Vec<Fired>,
    send_at: Time,
    sent: u32,
}

#[derive(Clone, Debug, Default)]
pub struct Watches {
    /// Oldest first.
    watchers: FxHashMap<Key, Vec<Asker>>,
    offers: Offers,
    /// The bags and queues that have changed in this lock, and how many items each has gained.
    changed: BTreeMap<Key, usize>,
    subscribers: BTreeMap<NodeId, Subscriber>,
    /// Each with the earliest that it is to be sent.
    for_disk: VecDeque<(Position, NodeId, Time, Fired)>,
    unheard: BTreeMap<(NodeId, u64), Unheard>,
    numbered: u64,
    /// No later than the earliest `send_at`.
    send_at: Option<Time>,
    swept: Time,
}

impl Watches {
    pub fn new(step: &Step) -> Self {
        let mut watches = Self { swept: step.now, ..Self::default() };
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

    /// Returns the keys' versions now, which the gateway compares with what its workers saw.
    pub fn set(&mut self, asker: Asker, keys: Vec<Key>, step: &mut Step) -> Vec<Change> {
        self.subscribe(asker.node, step);
        for &key in &keys {
            let watchers = self.watchers.entry(key).or_default();
            if !watchers.contains(&asker) {
                watchers.push(asker);
                self.subscriber(asker.node).watches += 1;
            }
        }
        keys.into_iter().map(|key| current(key, asker, step)).collect()
    }

    /// As [`Self::set`], for a node that wants offers of these keys' items.
    pub fn stand_by(&mut self, asker: Asker, keys: Vec<Key>, step: &mut Step) -> Vec<Change> {
        self.subscribe(asker.node, step);
        for &key in &keys {
            if self.offers.join(key, asker, length(key, step), step.now) {
                self.subscriber(asker.node).watches += 1;
            }
        }
        keys.into_iter().map(|key| Change { stands: true, ..current(key, asker, step) }).collect()
    }

    pub fn withdraw(&mut self, node: NodeId, watches: Vec<(Key, RequestId)>, now: Time) {
        for (key, id) in watches {
            if self.unwatch(key, Asker { node, id }) || self.offers.quit(key, Asker { node, id }) {
                self.note_ended(node, now);
            }
        }
    }

    /// `key` has just changed.
    pub fn fire(&mut self, key: Key, began: Option<Time>, step: &Step) {
        self.end_watches(key, began, step);
        if let Some(new) = self.offers.note_change(key, || length(key, step)) {
            *self.changed.entry(key).or_default() += new;
        }
    }

    /// Offers the new items that no taker in line has been lent.
    pub fn offer_new(&mut self, lines: &Lines, step: &Step) {
        while let Some((key, new)) = self.changed.pop_first() {
            let newest =
                items(key, step).into_iter().flat_map(|it| it.items.keys().rev().take(new));
            self.offer(
                key,
                newest.filter(|&&it| lines.holder(key.var.at(it)).is_none()).count(),
                step,
            );
        }
    }

    /// Forgets the subscribers that will never hear anything again.
    pub fn drop_subscribers(&mut self, is_gone: impl Fn(NodeId) -> bool, step: &mut Step) {
        for node in self.subscribers.keys().copied().filter(|&it| is_gone(it)).collect::<Vec<_>>() {
            let watches =
                self.watchers.iter().flat_map(|(&key, all)| all.iter().map(move |&it| (key, it)));
            let its = watches.chain(self.offers.all()).filter(|(_, asker)| asker.node == node);
            self.withdraw(node, its.map(|(key, asker)| (key, asker.id)).collect(), step.now);
            self.for_disk.retain(|(_, to, ..)| *to != node);
            self.unheard.retain(|(to, _), _| *to != node);
            self.subscribers.remove(&node);
            step.speculative.mutation(Mutation::Subscriber(node, false));
        }
    }

    /// Passes on the items that the nodes they were offered to have not borrowed.
    pub fn offer_again(&mut self, lines: &Lines, step: &Step) {
        while let Some(key) = self.offers.next_review(step.now) {
            // An offer that is still waiting for the disk has not had its chance.
            let unsent = self.for_disk.iter().any(|(.., (it, _))| it.key == key && it.offer > 0);
            let indexes = items(key, step).into_iter().flat_map(|items| items.items.keys());
            let free = indexes.filter(|&&index| lines.holder(key.var.at(index)).is_none());
            self.offer(key, if unsent { 0 } else { free.take(REVIEWED).count() }, step);
        }
    }

    pub fn heard(&mut self, node: NodeId, number: u64, now: Time) {
        self.unheard.remove(&(node, number));
        if self
            .subscribers
            .get_mut(&node)
            .is_some_and(|subscriber| std::mem::take(&mut subscriber.deaf))
        {
            for (_, unheard) in self.unheard.range_mut((node, 0)..=(node, u64::MAX)) {
                (unheard.send_at, unheard.sent) = (now, 0);
            }
            self.send_at = Some(now);
        }
        if self.unheard.is_empty() {
            self.send_at = None;
        }
    }

    /// Sends the news that has become durable, and again the news that has not been heard.
    pub fn tell(&mut self, durable: Position, now: Time, outbox: &mut Outbox) {
        let mut fresh = BTreeMap::<(NodeId, Time), Vec<Fired>>::new();
        while let Some((_, node, at, fired)) = self.for_disk.pop_front_if(|it| it.0 <= durable) {
            fresh.entry((node, at.max(now))).or_default().push(fired);
        }
        fresh.into_iter().for_each(|((node, at), changes)| self.post(node, changes, at));
        if self.send_at.is_none_or(|at| now < at) {
            return;
        }
        let mut last = None;
        for (&(node, number), unheard) in &mut self.unheard {
            let is_oldest = last.replace(node) != Some(node);
            if now < unheard.send_at {
                continue;
            }
            let subscriber = self.subscribers.get_mut(&node).expect("news is for a subscriber");
            subscriber.deaf |= is_oldest && unheard.sent > DEAF_AFTER;
            if subscriber.deaf && !is_oldest {
                unheard.send_at = Time::NEVER;
                continue;
            }
            unheard.sent = unheard.sent.saturating_add(1);
            unheard.send_at = now + if subscriber.deaf { REPEAT_WHEN_DEAF } else { REPEAT_AFTER };
            let age = |began: Time| (now - began).as_micros() as u64;
            let changes = unheard
                .changes
                .iter()
                .map(|&(change, began)| Change { age_us: began.map(age), ..change });
            let news = News { number, changes: changes.collect() };
            outbox.now(Asker { node, id: RequestId::default() }, Reply::News(news));
        }
        self.send_at = self.unheard.values().map(|unheard| unheard.send_at).min();
    }

    /// Drops the subscribers that have long been idle, and the watches that no one wants any more.
    pub fn sweep(&mut self, step: &mut Step) {
        if step.now < self.swept + SUBSCRIBER_LIFE {
            return;
        }
        self.swept = step.now;
        // A watch is left behind if its gateway restarts, or if its withdrawal overtakes it. News of
        // the same version wakes no one, and has the gateway set again those that it still wants.
        // A dormant variable's versions are on the disk, so its watches wait for it to wake or go.
        let is_awake = |key: &Key| !step.state().heap().is_dormant(key.var);
        for key in self.watchers.keys().copied().filter(is_awake).collect::<Vec<_>>() {
            self.end_watches(key, None, step);
        }
        // An offer of nothing has it withdraw the standbys that it does not want.
        let standbys = self
            .offers
            .all()
            .filter(|(key, asker)| is_awake(key) && !self.subscribers[&asker.node].deaf);
        for (key, asker) in standbys.collect::<Vec<_>>() {
            let change = Change { stands: true, ..current(key, asker, step) };
            self.announce(asker, (change, None), step.now, step);
        }
        let is_idle = |&node: &NodeId, subscriber: &mut Subscriber| {
            subscriber.watches == 0
                && step.now - subscriber.last_used >= SUBSCRIBER_LIFE
                && self.for_disk.is_empty()
                && self.unheard.range((node, 0)..=(node, u64::MAX)).next().is_none()
        };
        for (node, _) in self.subscribers.extract_if(.., is_idle).collect::<Vec<_>>() {
            step.speculative.mutation(Mutation::Subscriber(node, false));
        }
    }

    pub fn is_awaited(&self) -> bool {
        !self.for_disk.is_empty()
    }

    pub fn next_timer(&self) -> Time {
        let sweep_at =
            if self.subscribers.is_empty() { Time::NEVER } else { self.swept + SUBSCRIBER_LIFE };
        sweep_at.min(self.offers.next_timer()).min(self.send_at.unwrap_or(Time::NEVER))
    }

    fn subscribe(&mut self, node: NodeId, step: &mut Step) {
        if !step.state().subscribers().contains(&node) {
            step.speculative.mutation(Mutation::Subscriber(node, true));
        }
        self.subscribers.entry(node).or_default().last_used = step.now;
    }

    fn unwatch(&mut self, key: Key, asker: Asker) -> bool {
        let Some(watchers) = self.watchers.get_mut(&key) else { return false };
        let found = watchers.extract_if(.., |other| *other == asker).count() > 0;
        if watchers.is_empty() {
            self.watchers.remove(&key);
        }
        found
    }

    fn end_watches(&mut self, key: Key, began: Option<Time>, step: &Step) {
        let Some(mut watchers) = self.watchers.remove(&key) else { return };
        let count = watchers.len();
        // Whoever is told first also watches again first, and would stay ahead of the others.
        if count > AT_ONCE {
            watchers.rotate_left(step.now.0 as usize % count);
        }
        let left = began.map_or(Duration::ZERO, |began| began + SPREAD - step.now);
        let apart = APART.min(left / count as u32);
        for (place, asker) in watchers.into_iter().enumerate() {
            let at = step.now + apart * (place + 1).saturating_sub(AT_ONCE) as u32;
            self.announce(asker, (current(key, asker, step), began), at, step);
            self.note_ended(asker.node, step.now);
        }
    }

    fn offer(&mut self, key: Key, items: usize, step: &Step) {
        let listens = |node| !self.subscribers[&node].deaf;
        for (asker, offer) in self.offers.deal(key, items, listens, step.now) {
            let change = Change { stands: true, offer, ..current(key, asker, step) };
            self.announce(asker, (change, None), step.now, step);
        }
    }

    fn announce(&mut self, to: Asker, fired: Fired, at: Time, step: &Step) {
        let position = if Rule::WakeWaitsForDisk.kept() {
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
        self.numbered += 1;
        self.unheard.insert((node, self.numbered), Unheard { changes, send_at: at, sent: 0 });
        self.send_at = Some(self.send_at.map_or(at, |earlier| earlier.min(at)));
    }

    fn note_ended(&mut self, node: NodeId, now: Time) {
        let subscriber = self.subscriber(node);
        (subscriber.watches, subscriber.last_used) = (subscriber.watches - 1, now);
    }

    fn subscriber(&mut self, node: NodeId) -> &mut Subscriber {
        self.subscribers.get_mut(&node).expect("a watcher is a subscriber")
    }
}

fn current(key: Key, asker: Asker, step: &Step) -> Change {
    let version = step.state().version(key);
    Change { key, watch: asker.id, stands: false, version, age_us: None, offer: 0 }
}

fn items<'a>(key: Key, step: &'a Step) -> Option<&'a Items> {
    step.state().variable(key.var)?.items()
}

fn length(key: Key, step: &Step) -> usize {
    items(key, step).map_or(0, |items| items.items.len())
}
