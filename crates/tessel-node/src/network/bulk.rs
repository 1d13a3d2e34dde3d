//! Keeping large answers from crowding out everything else.
//!
//! A read costs its asker a few bytes, and may bring megabytes. Sent as they come, a thousand such
//! answers would hold up heartbeats and votes, outlast their requests' patience, and be asked for again.
//!
//! - For a peer they wait in a [`Siding`], where they share their values with the host's state, and
//!   other messages pass them. A request that is repeated meanwhile keeps its one place.
//! - A worker that is far behind is [spared](spare) them, and asks again once it has caught up.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use tessel_wire::host::{FromHost, Reply};
use tessel_wire::peer::PeerMessage;
use tessel_wire::worker::{Response, ToWorker};
use tessel_wire::{Answer, RequestId, Seen};

/// All the lighter answers that a worker may be owed come to a few tens of megabytes.
const HEAVY_BYTES: usize = 4 << 10;
/// Beyond this a siding drops answers, since they may be all that keeps old values in memory.
const SIDING_BYTES: usize = 256 << 20;

fn weight(answer: &Answer) -> usize {
    let Answer::Read { seen, .. } = answer else { return 0 };
    seen.iter().map(Seen::weight).sum()
}

/// The heavy answers for one peer, oldest first.
#[derive(Default)]
pub struct Siding {
    order: VecDeque<RequestId>,
    answers: FxHashMap<RequestId, (usize, PeerMessage)>,
    bytes: usize,
}

impl Siding {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// Takes charge of a message if it is a heavy answer, and says whether it was.
    pub fn divert(&mut self, message: &PeerMessage) -> bool {
        let PeerMessage::FromHost(FromHost { id, reply: Reply::Answer(answer), .. }) = message
        else {
            return false;
        };
        let bytes = weight(answer);
        if bytes >= HEAVY_BYTES && self.bytes < SIDING_BYTES {
            self.bytes += bytes;
            match self.answers.insert(*id, (bytes, message.clone())) {
                Some((older, _)) => self.bytes -= older,
                None => self.order.push_back(*id),
            }
        }
        bytes >= HEAVY_BYTES
    }

    pub fn pop(&mut self) -> Option<PeerMessage> {
        let (bytes, message) = self.answers.remove(&self.order.pop_front()?)?;
        self.bytes -= bytes;
        Some(message)
    }
}

/// What to tell a worker in place of a heavy message, so that it asks for the values later.
pub fn spare(message: &ToWorker) -> Option<ToWorker> {
    let (answers, response) = match &message.response {
        Response::Answers(answers) => (answers, Response::Later),
        Response::Rerun(reason, answers) => (answers, Response::Rerun(*reason, Vec::new())),
        _ => return None,
    };
    let is_heavy = answers.iter().map(weight).sum::<usize>() >= HEAVY_BYTES;
    is_heavy.then_some(ToWorker { response, ..*message })
}
