//! Which life of each other copy this one is talking to.
//!
//! A message can outlast its sender or its receiver. An acknowledgement from a copy's last life may
//! speak of entries that its disk has since lost, and a heartbeat meant for that life may commit
//! entries that are not the leader's. So everything but a question and its answer names both lives,
//! and is dropped unless both are current.
//!
//! Lives are random and have no order, and a question can be as stale as anything else. Hearing of a
//! different life therefore only takes the link down. It comes up when that life answers a question
//! drawn afterwards, which no earlier life can do.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use tessel_wire::replica::{Body, Life, Message};
use tessel_wire::{NodeId, Term};

use crate::rules::Rule;

/// See the [module](self).
pub struct Peers {
    life: Life,
    peers: Vec<Peer>,
}

struct Peer {
    node: NodeId,
    /// The last one heard of.
    life: Option<Life>,
    question: u64,
    /// Whether that life has answered that question.
    linked: bool,
}

impl Peers {
    pub fn new(seed: u64, me: NodeId, others: impl Iterator<Item = NodeId>) -> Self {
        let life = FxBuildHasher.hash_one((seed, me));
        let peers = others.map(|node| Peer { node, life: None, question: life, linked: false });
        Self { life: Life(life), peers: peers.collect() }
    }

    /// This copy's own.
    pub fn life(&self) -> Life {
        self.life
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        let nodes = [self.peers.first(), self.peers.get(1)].map(|peer| Some(peer?.node));
        nodes.into_iter().flatten()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.peers.iter().any(|peer| peer.node == node)
    }

    pub fn is_linked(&self, node: NodeId) -> bool {
        self.peer(node).linked
    }

    /// Notes that `node` has or had this life. Returns whether that is news.
    pub fn meet(&mut self, node: NodeId, life: Life) -> bool {
        let peer = self.peer_mut(node);
        let known = peer.life.replace(life);
        if known.is_some_and(|known| known != life) {
            (peer.question, peer.linked) = (peer.question.wrapping_add(1), false);
        }
        known != Some(life)
    }

    pub fn question(&self, node: NodeId) -> Message {
        Message::Ask { life: self.life, question: self.peer(node).question }
    }

    /// Brings the link up, if `question` is the current one. Returns whether it is.
    pub fn confirm(&mut self, node: NodeId, question: u64) -> bool {
        let peer = self.peer_mut(node);
        peer.linked |= peer.question == question;
        peer.question == question
    }

    pub fn accepts(&self, from: NodeId, link: u64) -> bool {
        self.link(from) == Some(link) || !Rule::OldLivesAreIgnored.kept()
    }

    /// Nothing, if the link is down.
    pub fn seal(&self, to: NodeId, term: Term, body: Body) -> Option<Message> {
        Some(Message::Linked { link: self.link(to)?, term, body })
    }

    fn link(&self, node: NodeId) -> Option<u64> {
        let peer = self.peer(node);
        peer.life.filter(|_| peer.linked).map(|theirs| theirs.0 ^ self.life.0)
    }

    fn peer(&self, node: NodeId) -> &Peer {
        self.peers.iter().find(|peer| peer.node == node).expect("strangers are turned away")
    }

    fn peer_mut(&mut self, node: NodeId) -> &mut Peer {
        self.peers.iter_mut().find(|peer| peer.node == node).expect("strangers are turned away")
    }
}
