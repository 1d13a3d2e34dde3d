//! Telling gateways that keys have changed.
//!
//! A watch fires once, when the key's next change is durable, and the news is repeated until the
//! gateway has heard it. Watches die with the leader. The log says only which nodes are *readers*,
//! so that the next leader can announce itself to them and they can watch again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::host::{Change, News, Offer, Reply};
use tessel_wire::log::Edit;
use tessel_wire::{Key, NodeId, RequestId};

use super::outbox::Outbox;
use super::{Asker, Step};
use crate::Time;
use crate::rules::Rule;
use crate::state::Position;

const REPEAT_AFTER: Duration = Duration::from_millis(100);
/// How long a node stays a reader with nothing watched.
const READER_LIFE: Duration = Duration::from_secs(60);

/// A change, and the earliest that it may have been committed.
type Fired = (Change, Option<Time>);

#[derive(Clone, Debug, Default)]
struct Reader {
    watches: usize,
    last_used: Time,
}

#[derive(Clone, Debug)]
struct Unheard {
    changes: Vec<Fired>,
    send_at: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Watches {
    /// Oldest first.
    watchers: FxHashMap<Key, Vec<Asker>>,
    readers: BTreeMap<NodeId, Reader>,
    for_disk: VecDeque<(Position, NodeId, Fired)>,
    unheard: BTreeMap<(NodeId, u64), Unheard>,
    numbered: u64,
    /// No later than the earliest `send_at`.
    send_at: Option<Time>,
    swept: Time,
}

impl Watches {
    pub fn new(step: &Step) -> Self {
        let mut watches = Self { swept: step.now, ..Self::default() };
        for &node in step.state().readers() {
            watches.readers.insert(node, Reader { watches: 0, last_used: step.now });
            watches.post(node, Vec::new(), step.now);
        }
        watches
    }

    pub fn len(&self) -> usize {
        self.readers.values().map(|reader| reader.watches).sum()
    }

    /// Returns the keys' versions now, which the gateway compares with what its workers saw.
    pub fn set(&mut self, asker: Asker, keys: Vec<Key>, step: &mut Step) -> Vec<Change> {
        if !step.state().readers().contains(&asker.node) {
            step.overlay.edit(Edit::Reader(asker.node, true));
        }
        let reader = self.readers.entry(asker.node).or_default();
        reader.last_used = step.now;
        let watch = |key| {
            let watchers = self.watchers.entry(key).or_default();
            if !watchers.contains(&asker) {
                watchers.push(asker);
                reader.watches += 1;
            }
            let (version, offer) = (step.state().version(key), Offer::Items(items(key, step)));
            Change { key, watch: asker.id, version, age_us: None, offer }
        };
        keys.into_iter().map(watch).collect()
    }

    pub fn withdraw(&mut self, node: NodeId, watches: Vec<(Key, RequestId)>, now: Time) {
        for (key, id) in watches {
            let Some(watchers) = self.watchers.get_mut(&key) else { continue };
            let Some(at) = watchers.iter().position(|&asker| asker == Asker { node, id }) else {
                continue;
            };
            watchers.remove(at);
            if watchers.is_empty() {
                self.watchers.remove(&key);
            }
            self.note_ended(node, now);
        }
    }

    /// `key` has just changed. Its items are shared among the nodes that have watched longest.
    pub fn fire(&mut self, key: Key, began: Option<Time>, step: &Step) {
        let Some(watchers) = self.watchers.remove(&key) else { return };
        let (version, items, nodes) =
            (step.state().version(key), items(key, step), watchers.len() as u32);
        let position =
            if Rule::WakeWaitsForDisk.kept() { step.overlay.head() } else { Position::default() };
        for (place, asker) in (0..).zip(watchers) {
            let offer = match items / nodes + u32::from(place < items % nodes) {
                0 if items > 0 => Offer::Later,
                share => Offer::Items(share),
            };
            let change = Change { key, watch: asker.id, version, age_us: None, offer };
            self.for_disk.push_back((position, asker.node, (change, began)));
            self.note_ended(asker.node, step.now);
        }
    }

    pub fn heard(&mut self, node: NodeId, number: u64) {
        self.unheard.remove(&(node, number));
        if self.unheard.is_empty() {
            self.send_at = None;
        }
    }

    /// Sends the news that has become durable, and again the news that has not been heard.
    pub fn tell(&mut self, durable: Position, now: Time, outbox: &mut Outbox) {
        let mut fresh = BTreeMap::<NodeId, Vec<Fired>>::new();
        while let Some((_, node, fired)) = self.for_disk.pop_front_if(|(at, ..)| *at <= durable) {
            fresh.entry(node).or_default().push(fired);
        }
        fresh.into_iter().for_each(|(node, changes)| self.post(node, changes, now));
        if self.send_at.is_none_or(|at| now < at) {
            return;
        }
        for (&(node, number), unheard) in
            self.unheard.iter_mut().filter(|(_, it)| it.send_at <= now)
        {
            unheard.send_at = now + REPEAT_AFTER;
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

    /// Drops the readers that have long been idle, and the watches that no one wants any more.
    pub fn sweep(&mut self, step: &mut Step) {
        if step.now < self.swept + READER_LIFE {
            return;
        }
        self.swept = step.now;
        // A watch is left behind if its gateway restarts, or if its withdrawal overtakes it. News of
        // the same version wakes no one, and has the gateway set again those that it still wants.
        for key in self.watchers.keys().copied().collect::<Vec<_>>() {
            self.fire(key, None, step);
        }
        let is_idle = |&node: &NodeId, reader: &mut Reader| {
            reader.watches == 0
                && step.now - reader.last_used >= READER_LIFE
                && self.for_disk.is_empty()
                && self.unheard.range((node, 0)..=(node, u64::MAX)).next().is_none()
        };
        for (node, _) in self.readers.extract_if(.., is_idle).collect::<Vec<_>>() {
            step.overlay.edit(Edit::Reader(node, false));
        }
    }

    pub fn next_timer(&self) -> Time {
        let sweep_at = if self.readers.is_empty() { Time::NEVER } else { self.swept + READER_LIFE };
        sweep_at.min(self.send_at.unwrap_or(Time::NEVER))
    }

    fn post(&mut self, node: NodeId, changes: Vec<Fired>, now: Time) {
        self.numbered += 1;
        self.unheard.insert((node, self.numbered), Unheard { changes, send_at: now });
        self.send_at = Some(now);
    }

    fn note_ended(&mut self, node: NodeId, now: Time) {
        let reader = self.readers.get_mut(&node).expect("a watcher is a reader");
        *reader = Reader { watches: reader.watches - 1, last_used: now };
    }
}

/// How many items the bag or queue at `key` has.
fn items(key: Key, step: &Step) -> u32 {
    let items = step.state().variable(key.var).and_then(|variable| variable.items());
    items.map_or(0, |items| items.items.len().try_into().unwrap_or(u32::MAX))
}
