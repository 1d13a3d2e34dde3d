//! Spacing the messages that replicas repeat.
//!
//! A replica repeats a question, a poll or a read index request at every tick until it has the answers that it needs.
//! After a mass restart all replicas do that at once, which takes several times the messages of a healthy cluster. If
//! that congests the network, the answers are late, and the repeats never end. Each question and each answer also
//! carries the runs of the whole cluster (`fencing.rs`).
//!
//! So a repeat that comes too soon is dropped. That is safe, because any message between replicas may be lost.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_base::{FEW_MEMBERS, Time};
use tessel_io::Effect;
use tessel_wire::peer::PeerMessage;
use tessel_wire::replica::{Body, ElectionKind, Message};
use tessel_wire::{HostId, NodeId, Term};

use crate::timing;

/// The least time between repeats, if each question carries this many `runs`.
pub fn pause(runs: usize, congestion: Duration) -> Duration {
    let counted = if runs > FEW_MEMBERS { runs as u32 } else { 0 };
    congestion.max(timing::QUESTION_INTERVAL_PER_RUN * counted)
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Question(u64),
    Poll(Term),
    ReadIndex(Term, u64),
}

impl Subject {
    fn of(message: &Message) -> Option<Self> {
        match *message {
            Message::Ask { question, .. } => Some(Self::Question(question)),
            Message::Linked { term, body: Body::RequestVote { kind, .. }, .. } => {
                (kind == ElectionKind::PreVote).then_some(Self::Poll(term))
            }
            Message::Linked { term, body: Body::Check { round }, .. } => {
                Some(Self::ReadIndex(term, round))
            }
            _ => None,
        }
    }
}

/// When each such message was last sent, by its receiver and host.
#[derive(Default)]
pub struct Repeats(BTreeMap<(NodeId, HostId, Subject), Time>);

impl Repeats {
    /// Drops the repeats among `effects`, from index `first` on, that come within `pause` of the last.
    pub fn drop_early(
        &mut self,
        effects: &mut Vec<Effect>,
        first: usize,
        pause: Duration,
        now: Time,
    ) {
        if pause.is_zero() {
            return;
        }
        self.0.retain(|_, sent| now < *sent + pause);
        let is_early = |effect: &mut Effect| {
            let Effect::Peer(to, PeerMessage::Replica(host, message)) = effect else {
                return false;
            };
            Subject::of(message).is_some_and(|subject| {
                let is_repeat = self.0.contains_key(&(*to, *host, subject));
                self.0.entry((*to, *host, subject)).or_insert(now);
                is_repeat
            })
        };
        effects.extract_if(first.., is_early).for_each(drop);
    }

    /// Notes that there is a new link to `peer`, so what it was sent may have been lost.
    pub fn forget(&mut self, peer: NodeId) {
        self.0.retain(|&(to, ..), _| to != peer);
    }
}

#[test]
fn only_repeats_are_spaced_and_only_if_they_are_large_or_the_network_is_congested() {
    let sent = |runs, congestion_ms, question: fn(u64) -> u64| {
        let (mut repeats, mut effects) = (Repeats::default(), Vec::new());
        let pause = pause(runs, Duration::from_millis(congestion_ms));
        for tick in 0..40 {
            let (incarnation, question) = (tessel_wire::replica::Incarnation(1), question(tick));
            let ask = Message::Ask { incarnation, question, runs: Default::default() };
            let first = effects.len();
            effects.push(Effect::Peer(NodeId(2), PeerMessage::Replica(HostId(1), ask)));
            repeats.drop_early(&mut effects, first, pause, Time(tick * 50_000));
        }
        effects.len()
    };
    assert_eq!([sent(9, 0, |_| 100), sent(1000, 0, |_| 100), sent(9, 500, |_| 100)], [40, 2, 4]);
    assert_eq!(sent(1000, 500, |tick| tick), 40);
}
