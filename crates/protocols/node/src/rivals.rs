//! Has a peer prove that a replacement is unrivalled, so that it can join a pair with no operator.
//!
//! An empty folder knows nothing of its node's earlier runs, and a copy knows nothing of those since it was
//! made. But no run joins a pair without its peer's answer, and the peer refuses every earlier folder once it
//! has heard of the replacement. So the peer keeps a **trail**: each run that it has heard of, from the last
//! one that called itself unrivalled. It **vouches** for the replacement if every other run in the trail is
//! over, by one of these proofs:
//!
//! - The run has ended: it stopped cleanly while it was unrivalled. It says so itself, once its replicas hear
//!   nothing more. So does a folder that was moved or copied after that stop.
//! - The replacement excludes it, by being on the same machine (`seat.rs`).
//!
//! Each stays true for ever, so an old disk or a late message may report it. Only the trail could mislead,
//! by lacking a run that has joined. Then the peer's disk is old, and so is the replacement's, which lacks
//! what that run did. That is two old disks at once.
//!
//! Trails are saved while the node is in a pair. One that does not end with the last saved run is dropped.

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::peer::PeerMessage;
use tessel_wire::{Format, HostId, NodeId, Run, RunState, Seat, Trail};

use crate::{Node, rules, seat};

/// A longer trail loses its first run, and with it the right to vouch.
const LONGEST_TRAIL: usize = 16;

/// See the [module](self).
#[derive(Default)]
pub struct Rivals {
    trails: BTreeMap<NodeId, Trail>,
    /// The peers that have vouched for this node's run.
    guarantors: BTreeSet<NodeId>,
}

impl Node {
    /// Notes a later run of `node`. Call this before that run is the known one.
    pub(crate) fn extend_trail(&mut self, node: NodeId, run: Run) {
        let trail = self.trail(node);
        trail.seats.retain(|&nonce, _| trail.runs.iter().any(|run| run.nonce == nonce));
        trail.runs.push(run);
        if trail.runs.len() > LONGEST_TRAIL {
            trail.runs.remove(0);
            trail.first = None;
        }
        self.save_trail(node);
    }

    fn trail(&mut self, node: NodeId) -> &mut Trail {
        let (known, saved) = (self.fence.run_of(node), self.fence.predecessors.trails.get(&node));
        self.rivals.trails.entry(node).or_insert_with(|| {
            let saved = saved.filter(|trail| trail.runs.last() == known.as_ref());
            saved.cloned().unwrap_or(Trail { runs: Vec::from_iter(known), ..Trail::default() })
        })
    }

    fn save_trail(&mut self, node: NodeId) {
        let (trail, predecessors) = (&self.rivals.trails[&node], &mut self.fence.predecessors);
        if self.replicas.values().any(|hosted| hosted.replica.is_paired_with(node))
            && predecessors.trails.insert(node, trail.clone()).as_ref() != Some(trail)
        {
            self.outbox.save_predecessors(predecessors.clone());
        }
    }

    /// Tells the other replicas' nodes that this run has ended, and returns whether there are any to tell.
    pub(crate) fn announce_end(&mut self) -> bool {
        let (map, news) = (self.map().clone(), PeerMessage::RunState(self.run(), RunState::Ended));
        let mut peers = BTreeSet::from_iter(self.replicas.keys().flat_map(|&it| map.holders(it)));
        let may_tell = map.formats.in_use >= Format::V0_3 && self.predecessors().is_empty();
        peers.retain(|&peer| may_tell && peer != self.id);
        peers.iter().for_each(|&peer| self.outbox.send(peer, news.clone()));
        !peers.is_empty()
    }

    /// `peer` has just answered the replica of `host`. If they are a pair, this tells it that this run is
    /// unrivalled, or else asks it to vouch for that.
    pub(crate) fn compare_rivals(&mut self, peer: NodeId, host: HostId) {
        let Some(replica) = self.replicas.get(&host).map(|hosted| &hosted.replica) else { return };
        if replica.guarantors().is_some() || replica.is_paired_with(peer) {
            self.outbox.send(peer, PeerMessage::Seat(self.run(), self.fence.seat.into()));
        }
        if replica.guarantors().is_some() {
            if let Some(run) = self.fence.predecessors.ended {
                self.outbox.send(peer, PeerMessage::RunState(run, RunState::Ended));
            }
            self.outbox.send(peer, PeerMessage::AskToVouch);
        } else if replica.is_paired_with(peer) {
            if self.predecessors().is_empty() {
                self.outbox.send(peer, PeerMessage::RunState(self.run(), RunState::Unrivalled));
            }
            // The peer may have said as much before this replica's log had the pair.
            self.trail(peer);
            self.save_trail(peer);
        }
    }

    pub(crate) fn handle_run_state(&mut self, from: NodeId, run: Run, state: RunState) {
        let trail = self.trail(from);
        let Some(place) = trail.runs.iter().position(|&it| it == run) else { return };
        trail.runs.drain(..place);
        trail.first = trail.first.filter(|_| place == 0).max(Some(state));
        if state == RunState::Ended && trail.runs.len() == 1 {
            self.replicas.values_mut().for_each(|hosted| hosted.replica.note_clean_stop(from));
        }
        self.save_trail(from);
    }

    pub(crate) fn handle_seat(&mut self, from: NodeId, run: Run, seat: Seat) {
        self.trail(from).seats.insert(run.nonce, seat);
        self.save_trail(from);
    }

    pub(crate) fn handle_ask_to_vouch(&mut self, from: NodeId) {
        let trail @ Trail { runs, first: Some(state), .. } = &*self.trail(from) else { return };
        let Some((&latest, earlier)) = runs.split_last() else { return };
        // A run that confirms its claim is still the same process.
        let is_over = |&run: &Run| {
            Run { claim: latest.claim, ..run } == latest
                || seat::excludes(latest, run, trail)
                || !rules::EveryRunSinceMustBeOver.kept()
        };
        if earlier.iter().skip(usize::from(*state == RunState::Ended)).all(is_over) {
            self.outbox.send(from, PeerMessage::Vouch(latest));
        }
    }

    pub(crate) fn handle_vouch(&mut self, from: NodeId, run: Run) {
        if run == self.run() {
            self.rivals.guarantors.insert(from);
            let given = self.rivals.guarantors.clone();
            let suffices = |needed: BTreeSet<_>| needed.contains(&from) && needed.is_subset(&given);
            self.fence_hosts(|replica| replica.guarantors().is_some_and(suffices));
        }
    }
}
