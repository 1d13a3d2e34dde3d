//! Pacing the snapshots that a node receives, so that its calls keep their latency meanwhile.
//!
//! A node takes in one large chunk at a time, with a pause after each. A sender waits for its chunks
//! to be acknowledged, so that paces the sender too. The lowest host goes first. Snapshots therefore
//! finish one after another, and yet one that stalls holds up no other.

use std::collections::BTreeMap;

use tessel_base::Time;
use tessel_wire::replica::{Body, Message};
use tessel_wire::{HostId, NodeId, Term};

use super::Node;
use crate::timing;

/// A smaller chunk takes no longer to apply than an ordinary entry does.
const LARGE_CHUNK_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Intake {
    /// The chunks by host, term, stream and number. One that is sent again replaces itself.
    waiting: BTreeMap<(HostId, Term, u64, u64), (NodeId, Message)>,
    pause_ends: Time,
}

impl Intake {
    pub fn next_timer(&self) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.pause_ends }
    }
}

impl Node {
    /// Takes in a message from another node's replica, now or in its turn.
    pub(super) fn take_in(&mut self, from: NodeId, host: HostId, message: Message, now: Time) {
        match &message {
            Message::Linked { term, body: Body::Chunk(chunk), .. }
                if chunk.data.len() >= LARGE_CHUNK_BYTES =>
            {
                let place = (host, *term, chunk.stream, chunk.number);
                self.intake.waiting.insert(place, (from, message));
            }
            _ => self.screen(from, host, message, now),
        }
    }

    pub(super) fn take_in_next_chunk(&mut self, now: Time) {
        if now >= self.intake.next_timer()
            && let Some(((host, ..), (from, message))) = self.intake.waiting.pop_first()
            && !self.map().has_dismissed(from)
        {
            self.intake.pause_ends = now + timing::CHUNK_INTERVAL;
            self.screen(from, host, message, now);
        }
    }
}
