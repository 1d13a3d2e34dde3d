//! Tracks which incarnation of each other replica this one is talking to. An **incarnation** is one
//! run of a replica, from a start to the next stop.
//!
//! A message can outlast its sender or its receiver. An acknowledgement from a replica's last
//! incarnation may refer to entries that its disk has since lost. A heartbeat meant for that
//! incarnation may commit entries that are not the leader's. So every message, except a question
//! and its answer, names both incarnations, and is dropped unless both are current.
//!
//! Incarnations are random numbers with no order, and a question can be as stale as any other
//! message. So hearing of a different incarnation only takes the link down. The link comes up when
//! that incarnation answers a question that was drawn afterwards, which no earlier incarnation can
//! do.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use tessel_wire::replica::{Body, Incarnation, Message};
use tessel_wire::{NodeId, Runs, Term};

use crate::rules;

/// See the [module](self). Any node may become a peer, since it may be in a configuration that this replica
/// has yet to hear of.
pub struct Peers {
    incarnation: Incarnation,
    peers: BTreeMap<NodeId, Peer>,
    /// The peers whose current questions are sure to carry the latest runs (`node/fencing.rs`).
    briefed: BTreeSet<NodeId>,
}

struct Peer {
    /// The peer's last incarnation that this replica has heard of.
    incarnation: Incarnation,
    question: u64,
    /// Whether that incarnation has answered any question since the link was last taken down.
    linked: bool,
    /// Whether it has answered the current question.
    answered: bool,
    /// The messages that wait for that answer, if any must (`skipping`).
    withheld: Option<Vec<Message>>,
}

/// Beyond this many withheld messages, those to one peer are dropped, as a broken link would drop them.
const MAX_WITHHELD: usize = 64;

impl Peers {
    pub fn new(seed: u64, me: NodeId) -> Self {
        Self {
            incarnation: Incarnation(FxBuildHasher.hash_one((seed, me))),
            peers: BTreeMap::new(),
            briefed: BTreeSet::new(),
        }
    }

    /// This replica's own incarnation.
    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    pub fn is_linked(&self, node: NodeId) -> bool {
        self.link(node).is_some()
    }

    /// Notes that `node` has or had this incarnation. Returns whether it differs from the last one
    /// heard of.
    pub fn meet(&mut self, node: NodeId, incarnation: Incarnation) -> bool {
        let question = match self.peers.get(&node) {
            Some(peer) if peer.incarnation == incarnation => return false,
            Some(peer) => peer.question.wrapping_add(1),
            None => self.incarnation.0,
        };
        let peer = Peer { incarnation, question, linked: false, answered: false, withheld: None };
        self.peers.insert(node, peer);
        true
    }

    pub fn question(&self, node: NodeId) -> Message {
        let question = self.peers.get(&node).map_or(self.incarnation.0, |peer| peer.question);
        Message::Ask { incarnation: self.incarnation, question, runs: Runs::new() }
    }

    /// Draws a new question for `node`. Answers to earlier questions no longer count.
    pub fn renew_question(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node) {
            (peer.question, peer.answered) = (peer.question.wrapping_add(1), false);
        }
    }

    /// Takes the link down, until `node` answers a new question.
    pub fn unlink(&mut self, node: NodeId) {
        self.renew_question(node);
        self.peers.entry(node).and_modify(|peer| peer.linked = false);
    }

    /// Draws a new question for `node`, unless the current one is sure to carry the latest runs.
    /// Returns whether it did.
    pub fn brief(&mut self, node: NodeId) -> bool {
        let is_due = self.is_linked(node) && self.briefed.insert(node);
        if is_due {
            self.renew_question(node);
        }
        is_due
    }

    /// Whether `node` has answered such a question, and so has saved those runs.
    pub fn is_briefed(&self, node: NodeId) -> bool {
        self.briefed.contains(&node) && self.peers[&node].answered
    }

    /// Whether `node` must be asked again, because its link is down or its question is new.
    pub fn owes_answer(&self, node: NodeId) -> bool {
        !self.peers.get(&node).is_some_and(|peer| peer.linked && peer.answered)
    }

    /// Draws a new question for each linked peer, and has messages wait for its answer. Returns those peers.
    pub fn begin_withholding(&mut self) -> Vec<NodeId> {
        let linked = Vec::from_iter(self.peers.keys().copied().filter(|&it| self.is_linked(it)));
        for &node in &linked {
            self.renew_question(node);
            self.peers.entry(node).and_modify(|peer| _ = peer.withheld.get_or_insert_default());
        }
        linked
    }

    /// Gives `message` back, unless it must wait for an answer from `to`.
    pub fn withhold(&mut self, to: NodeId, message: Message) -> Option<Message> {
        let Some(withheld) = self.peers.get_mut(&to).and_then(|peer| peer.withheld.as_mut()) else {
            return Some(message);
        };
        withheld.extend((withheld.len() < MAX_WITHHELD).then_some(message));
        None
    }

    /// The messages that waited for the answer which `node` has just given.
    pub fn release(&mut self, node: NodeId) -> Vec<Message> {
        self.peers.get_mut(&node).and_then(|peer| peer.withheld.take()).unwrap_or_default()
    }

    /// Notes that a question would now carry a run that earlier ones did not.
    pub fn forget_briefings(&mut self) {
        self.briefed.clear();
    }

    /// Brings the link up, if `question` is the current one. Returns whether it is.
    pub fn confirm(&mut self, node: NodeId, question: u64) -> bool {
        let peer = self.peers.get_mut(&node).filter(|peer| peer.question == question);
        peer.map(|peer| (peer.linked, peer.answered) = (true, true)).is_some()
    }

    pub fn accepts(&self, from: NodeId, link: u64) -> bool {
        self.link(from) == Some(link) || !rules::OldIncarnationsAreIgnored.kept()
    }

    /// Addresses a message to the current incarnation of `to`. Returns `None` if the link is down.
    pub fn seal(&self, to: NodeId, term: Term, body: Body) -> Option<Message> {
        Some(Message::Linked { link: self.link(to)?, term, body })
    }

    fn link(&self, node: NodeId) -> Option<u64> {
        self.peers
            .get(&node)
            .filter(|peer| peer.linked)
            .map(|peer| peer.incarnation.0 ^ self.incarnation.0)
    }
}
