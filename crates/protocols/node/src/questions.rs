//! Spacing the repeats of replicas' questions in a large cluster.
//!
//! A replica repeats a question at every tick until it has caught up. Each question and each answer carries
//! the runs of the whole cluster (`fencing.rs`), so after a mass restart they would leave a node no time
//! for anything else. A repeat that comes too soon is dropped, which is safe because any message may be lost.

use std::collections::BTreeMap;

use tessel_base::{FEW_MEMBERS, Time};
use tessel_io::Effect;
use tessel_wire::peer::PeerMessage;
use tessel_wire::replica::Message;
use tessel_wire::{HostId, NodeId};

use crate::timing;

/// The questions that were sent recently, by receiver, host and number, and when each may be repeated.
#[derive(Default)]
pub struct RecentQuestions(BTreeMap<(NodeId, HostId, u64), Time>);

impl RecentQuestions {
    /// Drops the early repeats among `effects`, from index `first` on. Each would carry this many `runs`.
    pub fn drop_repeats(
        &mut self,
        effects: &mut Vec<Effect>,
        first: usize,
        runs: usize,
        now: Time,
    ) {
        if runs <= FEW_MEMBERS {
            return;
        }
        self.0.retain(|_, until| now < *until);
        let until = now + timing::QUESTION_INTERVAL_PER_RUN * runs as u32;
        let is_early = |effect: &mut Effect| match *effect {
            Effect::Peer(to, PeerMessage::Replica(host, Message::Ask { question, .. })) => {
                let is_repeat = self.0.contains_key(&(to, host, question));
                self.0.entry((to, host, question)).or_insert(until);
                is_repeat
            }
            _ => false,
        };
        effects.extract_if(first.., is_early).for_each(drop);
    }

    /// Notes that there is a new link to `peer`, so the questions that it was sent may have been lost.
    pub fn forget(&mut self, peer: NodeId) {
        self.0.retain(|&(to, ..), _| to != peer);
    }
}

#[test]
fn only_the_repeats_of_a_large_question_are_spaced() {
    let mut recent = RecentQuestions::default();
    let mut sent = |runs, question: fn(u64) -> u64| {
        let mut effects = Vec::new();
        for tick in 0..40 {
            let (incarnation, question) = (tessel_wire::replica::Incarnation(1), question(tick));
            let ask = Message::Ask { incarnation, question, runs: Default::default() };
            let first = effects.len();
            effects.push(Effect::Peer(NodeId(2), PeerMessage::Replica(HostId(1), ask)));
            recent.drop_repeats(&mut effects, first, runs, Time(tick * 50_000));
        }
        effects.len()
    };
    assert_eq!([sent(9, |_| 100), sent(1000, |_| 100), sent(1000, |tick| tick)], [40, 2, 40]);
}
