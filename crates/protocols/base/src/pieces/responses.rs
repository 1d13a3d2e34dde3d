//! The large responses on a worker's connection. They travel in pieces too, so that a wakeup passes them.
//!
//! Only the answers to reads do. Those come in any order anyway, and every other response keeps its place.

use std::collections::VecDeque;

use tessel_wire::frame::{self, FrameError};
use tessel_wire::worker::{Response, ToWorker};
use tessel_wire::{RequestId, Timestamp, limits};

use super::PIECE_BYTES;
use super::window::Window;
use crate::Time;

/// The node's end.
#[derive(Default)]
pub struct Outgoing {
    /// The encoded responses, oldest first, and how much of the first has been cut.
    waiting: VecDeque<(RequestId, Vec<u8>)>,
    offset: usize,
    unsent: usize,
    window: Window,
    /// The clock and the credits of the latest message. A piece must not bring back older ones.
    latest: (Timestamp, u32),
}

impl Outgoing {
    /// Appends a message to `out`, or keeps a large answer for [`Self::poll`]. A wakeup goes without large answers.
    pub fn send(&mut self, message: &ToWorker, out: &mut Vec<u8>) {
        self.latest = (message.clock, message.credits);
        if frame::put_within(message, PIECE_BYTES, out) {
            return;
        }
        match message.response {
            Response::Answers(_) | Response::Snapshot(_) => {
                let encoded = frame::encode(&message.response);
                self.unsent += encoded.len();
                self.waiting.push_back((message.id, encoded));
            }
            Response::Rerun(reason, _) => {
                let response = Response::Rerun(reason, Vec::new());
                frame::put(&ToWorker { response, ..*message }, out)
            }
            _ => frame::put(message, out),
        }
    }

    /// Appends to `out` the pieces that the window has room for.
    pub fn poll(&mut self, now: Time, out: &mut Vec<u8>) {
        while let Some(&(id, ref encoded)) = self.waiting.front()
            && self.window.has_room(now)
        {
            let end = encoded.len().min(self.offset + PIECE_BYTES);
            let (bytes, is_last) = (encoded[self.offset..end].to_vec(), end == encoded.len());
            self.window.note_sent(bytes.len(), now);
            (self.unsent, self.offset) = (self.unsent - bytes.len(), end);
            let response = Response::Piece { bytes: bytes.into(), is_last };
            let (clock, credits) = self.latest;
            frame::put(&ToWorker { id, clock, credits, response }, out);
            if is_last {
                self.waiting.pop_front();
                self.offset = 0;
            }
        }
    }

    /// Notes that the worker has had this many bytes of pieces.
    pub fn note_received(&mut self, bytes: u64, now: Time) {
        self.window.note_acknowledged(bytes, now);
    }

    /// How many bytes have yet to be cut.
    pub fn unsent(&self) -> usize {
        self.unsent
    }
}

/// The worker's end.
#[derive(Default)]
pub struct Incoming {
    arriving: Vec<u8>,
    received: u64,
    acknowledged: Option<u64>,
}

impl Incoming {
    /// Takes in a message, and returns the whole one that it is or completes, if any.
    pub fn receive(&mut self, message: ToWorker) -> Result<Option<ToWorker>, FrameError> {
        let Response::Piece { bytes, is_last } = &message.response else {
            return Ok(Some(message));
        };
        let (size, limit) = (self.arriving.len() + bytes.len(), limits::FRAME_BYTES);
        if size > limit {
            return Err(FrameError::TooLarge { size, limit });
        }
        self.received += bytes.len() as u64;
        self.arriving.extend_from_slice(bytes);
        let whole = is_last.then(|| frame::decode(&std::mem::take(&mut self.arriving)));
        Ok(whole.transpose()?.map(|response| ToWorker { response, ..message }))
    }

    /// The count of bytes to tell the node, if it has not been told. The first count asks for pieces.
    pub fn take_acknowledgement(&mut self) -> Option<u64> {
        Some(self.received).filter(|&bytes| self.acknowledged.replace(bytes) != Some(bytes))
    }
}

#[test]
fn small_responses_pass_large_answers_and_those_arrive_whole() {
    use tessel_wire::worker::Reason;
    use tessel_wire::{Answer, Found, Seen, Term};

    let answers = |bytes: usize| {
        let (found, version) = (Found::Value(vec![7; bytes][..].into()), Timestamp(1));
        let seen = vec![Seen { found, version, since: version, durable: true }];
        vec![Answer::Read { seen, clock: version, term: Term(1) }]
    };
    let message = |id, credits, response| ToWorker {
        id: RequestId(id),
        clock: Timestamp(1),
        credits,
        response,
    };
    let (mut node, mut worker, mut wire) = (Outgoing::default(), Incoming::default(), Vec::new());
    let large = [1_000_000, PIECE_BYTES].map(|bytes| Response::Answers(answers(bytes)));
    let wakeup = |answers| Response::Rerun(Reason::Woken, answers);
    for (id, response) in (1..).zip([large[0].clone(), large[1].clone(), wakeup(answers(100_000))])
    {
        node.send(&message(id, id as u32, response), &mut wire);
        node.poll(Time(0), &mut wire);
    }
    assert!(wire.len() < 5 * PIECE_BYTES);
    let mut arrived = Vec::new();
    while !wire.is_empty() {
        let mut bytes = &std::mem::take(&mut wire)[..];
        while let Some(next) = frame::take(&mut bytes, limits::FRAME_BYTES).unwrap() {
            arrived.extend(worker.receive(next).unwrap());
        }
        node.note_received(worker.take_acknowledgement().unwrap(), Time(0));
        node.poll(Time(0), &mut wire);
    }
    let [first, second] = large;
    let expected = [(3, wakeup(Vec::new())), (1, first), (2, second)];
    assert!(arrived == expected.map(|(id, response)| message(id, 3, response)));
    assert_eq!((node.unsent(), worker.take_acknowledgement()), (0, None));
}
