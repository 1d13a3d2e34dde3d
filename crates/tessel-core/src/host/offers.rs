//! Choosing the nodes that are offered a bag's or a queue's items.
//!
//! A node **stands by** while it has takers parked. Each new item is offered to one such node, in
//! rotation. If it is still free a moment later it is offered to the next, until every node has had
//! its chance since the last change. An offer is only advice: whoever asks first gets the item.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::{Key, NodeId};

use super::Asker;
use crate::Time;

/// How long a node has an offer to itself.
const HEAD_START: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Default)]
struct Rota {
    /// Whoever is next is first.
    nodes: VecDeque<Asker>,
    /// How many of them, from the first, have had no offer since the last change.
    unoffered: usize,
    /// The number of items as of that change.
    items: usize,
    review_at: Option<Time>,
}

#[derive(Clone, Debug, Default)]
pub struct Offers {
    rotas: FxHashMap<Key, Rota>,
    reviews: BTreeSet<(Time, Key)>,
}

impl Offers {
    /// Says whether the standby is new.
    pub fn join(&mut self, key: Key, asker: Asker, items: usize, now: Time) -> bool {
        let rota = self.rotas.entry(key).or_default();
        if rota.nodes.contains(&asker) {
            return false;
        }
        rota.nodes.insert(rota.unoffered, asker);
        (rota.unoffered, rota.items) = (rota.unoffered + 1, items);
        if rota.review_at.is_none() {
            self.book(key, now);
        }
        true
    }

    /// Says whether there was such a standby.
    pub fn quit(&mut self, key: Key, asker: Asker) -> bool {
        let Some(rota) = self.rotas.get_mut(&key) else { return false };
        let Some(at) = rota.nodes.iter().position(|&it| it == asker) else { return false };
        rota.nodes.remove(at);
        rota.unoffered -= usize::from(at < rota.unoffered);
        if rota.nodes.is_empty() {
            rota.review_at.map(|at| self.reviews.remove(&(at, key)));
            self.rotas.remove(&key);
        }
        true
    }

    pub fn all(&self) -> impl Iterator<Item = (Key, Asker)> {
        self.rotas.iter().flat_map(|(&key, rota)| rota.nodes.iter().map(move |&asker| (key, asker)))
    }

    /// Notes that `key` has changed. If nodes stand by for it, returns how many items are new.
    pub fn note_change(&mut self, key: Key, items: impl FnOnce() -> usize) -> Option<usize> {
        let rota = self.rotas.get_mut(&key)?;
        let before = std::mem::replace(&mut rota.items, items());
        rota.unoffered = rota.nodes.len();
        Some(rota.items.saturating_sub(before))
    }

    /// Shares `items` among the next nodes that are listening.
    pub fn deal(
        &mut self,
        key: Key,
        items: usize,
        listens: impl Fn(NodeId) -> bool,
        now: Time,
    ) -> Vec<(Asker, u32)> {
        let Some(rota) = self.rotas.get_mut(&key) else { return Vec::new() };
        let mut chosen = Vec::new();
        while chosen.len() < items && rota.unoffered > 0 {
            chosen.extend(rota.nodes.front().filter(|asker| listens(asker.node)).copied());
            rota.nodes.rotate_left(1);
            rota.unoffered -= 1;
        }
        if items > 0 || rota.review_at.is_none() {
            self.book(key, now + HEAD_START);
        }
        let nodes = chosen.len();
        let part = |place| items / nodes + usize::from(place < items % nodes);
        chosen.into_iter().enumerate().map(|(place, asker)| (asker, part(place) as u32)).collect()
    }

    /// A key whose free items are to be dealt again.
    pub fn next_review(&mut self, now: Time) -> Option<Key> {
        let &(at, key) = self.reviews.first().filter(|(at, _)| *at <= now)?;
        self.reviews.remove(&(at, key));
        self.rotas.get_mut(&key).expect("a review ends with its rota").review_at = None;
        Some(key)
    }

    pub fn next_timer(&self) -> Time {
        self.reviews.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    /// There is no review, and so no timer, once there is nothing to offer or no one to offer it to.
    fn book(&mut self, key: Key, at: Time) {
        let rota = self.rotas.get_mut(&key).expect("a review is of a rota");
        let at = (rota.items > 0 && rota.unoffered > 0).then_some(at);
        if let Some(old) = std::mem::replace(&mut rota.review_at, at) {
            self.reviews.remove(&(old, key));
        }
        self.reviews.extend(at.map(|at| (at, key)));
    }
}
