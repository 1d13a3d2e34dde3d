//! Passing maps between nodes.
//!
//! A new map spreads by gossip: each node that adopts it passes it to a few others, so no node sends
//! it to all. A node that the gossip misses catches up at its next roll call, or at its next new link.
//!
//! A member's new address spreads in the same way, but under the old epoch: every node keeps the
//! greatest claim that it has seen, and the placement controller then has the directory record it.
//! Until then the epoch does not show who is behind, so such a map is sent whenever epochs are
//! compared.
//!
//! A large map is otherwise sent whole only on request. Gossip carries its changes, and a node that seems
//! to be behind is told only that there is a newer map. A node that needs the whole map asks one peer at
//! a time, since hundreds may offer it to a node that has been away.

use std::sync::Arc;

use tessel_base::{FEW_MEMBERS, Time};
use tessel_wire::peer::PeerMessage;
use tessel_wire::{ClusterMap, MapChange, NodeId};

use super::Node;
use crate::{rules, timing};

/// How many nodes each one passes a new map to.
pub const FAN_OUT: usize = 4;
/// No map is this old. A node gives it as its epoch to ask for the whole map.
const NO_EPOCH: u64 = 0;

/// A node's search for a map that it has been told of.
#[derive(Default)]
pub struct CatchUp {
    /// The highest epoch that has been offered since the last request, and who offered it.
    offer: Option<(u64, NodeId)>,
    /// When to ask for it. Gossip, or the answer to the last request, will usually have brought it by then.
    request_at: Time,
}

impl CatchUp {
    pub fn note_offer(&mut self, from: NodeId, epoch: u64, now: Time) {
        if self.offer.is_none() {
            self.request_at = now + timing::MAP_REQUEST_DELAY;
        }
        self.offer = self.offer.filter(|&(best, _)| best > epoch).or(Some((epoch, from)));
    }

    pub fn next_timer(&self) -> Time {
        self.offer.map_or(Time::NEVER, |_| self.request_at)
    }
}

impl Node {
    /// Compares maps with a peer, so that the node with the newer map ends up sending it.
    pub(super) fn compare_epochs(&mut self, peer: NodeId, theirs: u64) {
        let map = self.gateway.map();
        if theirs < map.epoch {
            let message = match theirs == NO_EPOCH || is_sent_whole(map) {
                true => PeerMessage::Map(map.clone()),
                false => PeerMessage::NewerMap(map.epoch),
            };
            return self.outbox.send(peer, message);
        }
        self.share_unrecorded(peer);
        if theirs > self.map().epoch {
            self.redirect(peer);
        }
    }

    pub(super) fn share_unrecorded(&mut self, peer: NodeId) {
        if !self.map().unrecorded.is_empty() && peer != self.id {
            self.outbox.send(peer, PeerMessage::Map(self.map().clone()));
        }
    }

    /// Compares maps with `peer`, which expects something of this node that the map here does not.
    /// One of the two maps is out of date.
    pub(super) fn redirect(&mut self, peer: NodeId) {
        if peer != self.id {
            self.outbox.send(peer, PeerMessage::Epoch(self.map().epoch));
        }
    }

    pub(super) fn handle_map_change(&mut self, from: NodeId, change: &MapChange, now: Time) {
        if change.epoch() > self.map().epoch {
            match change.apply(self.map()) {
                Some(map) => self.adopt(Arc::new(map), now),
                None => self.catch_up.note_offer(from, change.epoch(), now),
            }
        }
    }

    /// Asks for the newest map that has been offered, unless it has arrived meanwhile.
    pub(super) fn ask_for_map(&mut self, now: Time) {
        let CatchUp { offer, request_at } = &mut self.catch_up;
        if let Some((epoch, peer)) = offer.take_if(|_| *request_at <= now)
            && epoch > self.gateway.map().epoch
        {
            self.outbox.send(peer, PeerMessage::Epoch(NO_EPOCH));
        }
    }

    /// Passes on the map that has replaced the one `before` it.
    pub(super) fn spread_change(&mut self, before: &ClusterMap) {
        let map = self.gateway.map();
        match is_sent_whole(before) || is_sent_whole(map) {
            true => self.spread_map(),
            false => self.spread(&PeerMessage::MapChange(MapChange::between(before, map).into())),
        }
    }

    pub(super) fn spread_map(&mut self) {
        self.spread(&PeerMessage::Map(self.map().clone()));
    }

    /// Sends `message` to a few members.
    pub(super) fn spread(&mut self, message: &PeerMessage) {
        for peer in hearers(self.gateway.map(), self.id) {
            self.outbox.send(peer, message.clone());
        }
    }
}

/// The members that `me` gossips to. The member at position `p` has the four from position `4p + 1` on,
/// wrapping around. That is a de Bruijn graph, so a map from any node reaches 1,000 nodes in five steps,
/// and each hears it from four others. Absent members have no positions, or the loss of a zone would
/// leave some nodes with no one to hear from.
fn hearers(map: &ClusterMap, me: NodeId) -> Vec<NodeId> {
    let is_present = |node: &NodeId| map.members.len() <= FEW_MEMBERS || !map.absent.contains(node);
    let mut ring = Vec::from_iter(map.members.keys().copied().filter(is_present));
    let first = (FAN_OUT * ring.partition_point(|&it| it < me) + 1) % ring.len().max(1);
    ring.rotate_left(first);
    let mut hearers = Vec::from_iter(ring.iter().copied().filter(|&it| it != me).take(FAN_OUT));
    for peer in bridges(map, &ring, me) {
        if peer != me && !hearers.contains(&peer) && rules::GossipCrossesMachines.kept() {
            hearers.push(peer);
        }
    }
    hearers
}

/// More members to gossip to, if some of those that are `present` may fail together. A node's four hearers may then
/// be lost at once, and it takes seconds before they are absent.
///
/// In a ring that is sorted by zone and machine, each such loss is one arc. The survivors form a line, so they stay
/// connected if each tells both its neighbours. The members a third of the way round, each way, are short cuts.
fn bridges(map: &ClusterMap, present: &[NodeId], me: NodeId) -> Vec<NodeId> {
    let place = |&node: &NodeId| (&*map.members[&node].zone, &*map.members[&node].machine, node);
    let mut ring = Vec::from_iter(present.iter().map(place));
    ring.sort_unstable();
    let fail_together =
        |[a, b]: &[(&str, &str, NodeId); 2]| a.1 == b.1 || a.0 == b.0 && !a.0.is_empty();
    match ring.iter().position(|it| it.2 == me) {
        Some(at) if ring.array_windows().any(fail_together) && !map.is_on_one_machine() => {
            let steps = [1, ring.len() - 1, ring.len() / 3, 2 * ring.len() / 3];
            steps.map(|step| ring[(at + step) % ring.len()].2).into()
        }
        _ => Vec::new(),
    }
}

/// A small map fits in a packet or two, and sending it whole saves a node that is behind a round trip.
fn is_sent_whole(map: &ClusterMap) -> bool {
    map.members.len() <= FEW_MEMBERS || !map.unrecorded.is_empty()
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use tessel_wire::Member;

    use super::*;

    /// The most steps that gossip takes to reach every survivor, whichever place is lost and whoever begins. The nodes
    /// are in so many `places`, which are zones or machines. Each place gets a `run` of them in its turn.
    fn most_steps(nodes: u32, places: u32, run: u32, are_zones: bool) -> Option<usize> {
        let place = |node: NodeId| (node.0 - 1) / run % places;
        let member = |node: NodeId| {
            let (zone, machine) = match are_zones {
                true => (place(node).to_string(), node.to_string()),
                false => (String::new(), place(node).to_string()),
            };
            (node, Member { address: String::new(), machine, zone, permanent: true, token: 0 })
        };
        let members = (1..=nodes).map(NodeId).map(member).collect();
        let map = ClusterMap { members, ..ClusterMap::default() };
        let edges = BTreeMap::from_iter(map.members.keys().map(|&it| (it, hearers(&map, it))));
        let steps = |lost, first| {
            let mut untold = BTreeSet::from_iter(edges.keys().filter(|&&it| place(it) != lost));
            let (mut told, mut steps) = (Vec::from_iter(untold.take(&first)), 0);
            while !told.is_empty() && !untold.is_empty() {
                told =
                    told.iter().flat_map(|it| &edges[it]).filter(|it| untold.remove(it)).collect();
                steps += 1;
            }
            (untold.is_empty() || place(first) == lost).then_some(steps)
        };
        let mut cases = (0..places).flat_map(|lost| edges.keys().map(move |&first| (lost, first)));
        cases.try_fold(0, |most, (lost, first)| Some(most.max(steps(lost, first)?)))
    }

    #[test]
    fn gossip_soon_reaches_every_survivor_of_a_lost_machine_or_zone() {
        for (places, each) in [(3, 6), (3, 8), (3, 32), (3, 100), (4, 8), (5, 4), (12, 8)] {
            for (run, are_zones) in [(each, false), (each, true), (1, false), (1, true)] {
                let steps = most_steps(places * each, places, run, are_zones);
                assert!(
                    steps.is_some_and(|it| it <= 8),
                    "{places} of {each}, in runs of {run}: {steps:?}"
                );
            }
        }
    }
}
