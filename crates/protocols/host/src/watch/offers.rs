//! Choosing the nodes that are offered a bag's or a queue's items.
//!
//! A node subscribes to a bag or queue while it has consumers parked on it. Each new item is
//! offered to one subscriber, in rotation. If the item is still free a moment later it is offered
//! to the next, until every subscriber has had an offer since the last change. An offer is only
//! advice: whoever asks first gets the item.

use std::collections::{BTreeSet, VecDeque};

use tessel_base::{Time, WalkableMap};
use tessel_wire::{Key, NodeId};

use crate::request::Asker;
use crate::timing;

/// The subscribers of one bag or queue.
#[derive(Clone, Debug, Default)]
pub(super) struct Rotation {
    /// The subscriptions, in the order in which they get offers.
    nodes: VecDeque<Asker>,
    /// How many subscriptions at the front of `nodes` have had no offer since the bag or queue last
    /// changed.
    unoffered: usize,
    /// The number of items as of that change.
    items: usize,
    review_at: Option<Time>,
}

#[derive(Clone, Debug, Default)]
pub struct Offers {
    pub(super) rotations: WalkableMap<Key, Rotation>,
    reviews: BTreeSet<(Time, Key)>,
}

impl Offers {
    /// Adds a subscription, and returns whether it is new.
    pub fn subscribe(&mut self, key: Key, asker: Asker, items: usize, now: Time) -> bool {
        let rotation = self.rotations.entry(key).or_default();
        if rotation.nodes.contains(&asker) {
            return false;
        }
        rotation.nodes.insert(rotation.unoffered, asker);
        (rotation.unoffered, rotation.items) = (rotation.unoffered + 1, items);
        if rotation.review_at.is_none() {
            self.schedule_review(key, now);
        }
        true
    }

    /// Removes a subscription, and returns whether it existed.
    pub fn unsubscribe(&mut self, key: Key, asker: Asker) -> bool {
        let Some(rotation) = self.rotations.get_mut(&key) else { return false };
        let Some(at) = rotation.nodes.iter().position(|&it| it == asker) else { return false };
        rotation.nodes.remove(at);
        rotation.unoffered -= usize::from(at < rotation.unoffered);
        if rotation.nodes.is_empty() {
            rotation.review_at.map(|at| self.reviews.remove(&(at, key)));
            self.rotations.swap_remove(&key);
        }
        true
    }

    pub fn has_subscribers(&self, key: Key) -> bool {
        self.rotations.contains_key(&key)
    }

    pub fn subscribers(&self, key: Key) -> impl Iterator<Item = Asker> {
        self.rotations.get(&key).into_iter().flat_map(|rotation| &rotation.nodes).copied()
    }

    pub fn all(&self) -> impl Iterator<Item = (Key, Asker)> {
        self.rotations
            .iter()
            .flat_map(|(&key, rotation)| rotation.nodes.iter().map(move |&asker| (key, asker)))
    }

    /// Notes that `key` has changed. If it has subscribers, returns how many items are new.
    pub fn note_change(&mut self, key: Key, items: impl FnOnce() -> usize) -> Option<usize> {
        let rotation = self.rotations.get_mut(&key)?;
        let before = std::mem::replace(&mut rotation.items, items());
        rotation.unoffered = rotation.nodes.len();
        Some(rotation.items.saturating_sub(before))
    }

    /// Divides `items` offers among the next subscribers that are responsive.
    pub fn distribute(
        &mut self,
        key: Key,
        items: usize,
        is_responsive: impl Fn(NodeId) -> bool,
        now: Time,
    ) -> Vec<(Asker, u32)> {
        let Some(rotation) = self.rotations.get_mut(&key) else { return Vec::new() };
        let mut chosen = Vec::new();
        while chosen.len() < items && rotation.unoffered > 0 {
            chosen
                .extend(rotation.nodes.front().filter(|asker| is_responsive(asker.node)).copied());
            rotation.nodes.rotate_left(1);
            rotation.unoffered -= 1;
        }
        if items > 0 || rotation.review_at.is_none() {
            self.schedule_review(key, now + timing::OFFER_TIMEOUT);
        }
        let nodes = chosen.len();
        let portion = |place| items / nodes + usize::from(place < items % nodes);
        chosen
            .into_iter()
            .enumerate()
            .map(|(place, asker)| (asker, portion(place) as u32))
            .collect()
    }

    /// A key whose free items are to be offered again.
    pub fn next_review(&mut self, now: Time) -> Option<Key> {
        let &(at, key) = self.reviews.first().filter(|(at, _)| *at <= now)?;
        self.reviews.remove(&(at, key));
        self.rotations.get_mut(&key).expect("a review ends with its rotation").review_at = None;
        Some(key)
    }

    pub fn next_timer(&self) -> Time {
        self.reviews.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    /// Schedules the key's next *review*, at which items that are still free are offered again.
    /// Does not schedule one if there is no item, or no subscriber is left to offer it to.
    fn schedule_review(&mut self, key: Key, at: Time) {
        let rotation = self.rotations.get_mut(&key).expect("a review is of a rotation");
        let at = (rotation.items > 0 && rotation.unoffered > 0).then_some(at);
        if let Some(old) = std::mem::replace(&mut rotation.review_at, at) {
            self.reviews.remove(&(old, key));
        }
        self.reviews.extend(at.map(|at| (at, key)));
    }
}
