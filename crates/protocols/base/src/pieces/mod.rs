//! The frames on one link between two nodes. A large message travels in pieces, and small messages
//! pass between the pieces.
//!
//! - A message of any size can be sent, because only a piece has to fit in a frame.
//! - A small message, such as a heartbeat or a vote, is written at once. The `Window` keeps the
//!   pieces that are ahead of it, in every buffer along the way, to about 50 ms of the link's time.
//! - Large messages wait in *streams*: one for each host's log, one for its preloads, one for requests, one
//!   for replies and one for the rest. Each stream keeps its order, and the streams take turns, a piece each.
//! - A request or a reply that takes a detour is treated as if it had no envelope.
//! - A small append joins its stream if that is not empty, so appends keep their order.
//! - A waiting message is not yet encoded, so it shares its values with the host's state.
//! - No message is lost while the link lasts. A repeat of a message that is still waiting is sent
//!   once. A stream that is too long hands requests and reads back to their gateway, and
//!   [reports](Overrun) anything else. Frames are numbered, so the receiver notices if something
//!   between the nodes drops one.
//!
//! ```text
//! message          length:4  number:1  an encoded PeerMessage
//! piece            length:4  number:1  MORE or LAST:1  stream:8  part of an encoded PeerMessage
//! acknowledgement  length:4  number:1  ACK:1  bytes of pieces received so far:8
//! ```

pub mod responses;
mod stream;
#[cfg(test)]
mod tests;
mod window;

use std::collections::BTreeMap;
use std::num::Wrapping;
use std::ops::Bound;

use tessel_wire::frame::{self, FrameError};
use tessel_wire::peer::PeerMessage;

use self::stream::{Stream, StreamId};
use self::window::Window;
use crate::Time;

/// A message that encodes to more than this is large.
pub const SMALL_BYTES: usize = 4 << 10;
const PIECE_BYTES: usize = 32 << 10;

/// The byte after the number, in a frame that is not a whole message. No `PeerMessage` starts with one of these.
const MORE: u8 = 0x7d;
const LAST: u8 = 0x7e;
const ACK: u8 = 0x7f;

/// The peer is too far behind to be sent a message. The driver must break the link, so that the core
/// hears of the loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the peer is not keeping up with its messages")]
pub struct Overrun;

/// One end of a link. It lasts as long as the connection. See the [module](self).
#[derive(Default)]
pub struct Pieces {
    /// The numbers of the next frame to be written, and of the next to be read.
    next_out: Wrapping<u8>,
    next_in: Wrapping<u8>,
    /// The streams that have something to send.
    streams: BTreeMap<StreamId, Stream>,
    last_served: StreamId,
    window: Window,
    reply_limit: Option<usize>,
    /// The start of the message that is arriving on each of the peer's streams.
    arriving: BTreeMap<StreamId, Vec<u8>>,
    /// The bytes of the peer's pieces that have arrived, and how many of those the peer has been told of.
    received: u64,
    acknowledged: u64,
}

impl Pieces {
    /// Appends a small message to `out`, or keeps a large one for [`Self::poll`].
    pub fn send(&mut self, message: &PeerMessage, out: &mut Vec<u8>) -> Result<(), Overrun> {
        let id = StreamId::of(message);
        let must_follow = self.streams.contains_key(&id) && stream::keeps_order(message);
        if !must_follow && frame::put_within(&(self.next_out.0, message), SMALL_BYTES, out) {
            self.next_out += 1;
            return Ok(());
        }
        let pushed = self.streams.entry(id).or_default().push(id.limit(self.reply_limit), message);
        pushed.or_else(|Overrun| self.send(&stream::stand_in(message).ok_or(Overrun)?, out))
    }

    /// Hands reads back to their gateway while this many `bytes` of large replies are waiting.
    pub fn limit_replies(&mut self, bytes: usize) {
        self.reply_limit = Some(bytes);
    }

    /// Whether any large replies are waiting.
    pub fn has_replies(&self) -> bool {
        self.streams.contains_key(&StreamId::REPLIES)
    }

    /// Whether [`Self::poll`] has anything to write. Only `send` and `receive` can make this true.
    pub fn is_ready(&self, now: Time) -> bool {
        self.owes_acknowledgement() || (!self.streams.is_empty() && self.window.has_room(now))
    }

    /// Appends an acknowledgement to `out` if one is due, and then up to about `room` bytes of pieces.
    pub fn poll(&mut self, room: usize, now: Time, out: &mut Vec<u8>) {
        if self.owes_acknowledgement() {
            self.acknowledged = self.received;
            frame::put_raw(&[&[self.next_out.0, ACK], &self.received.to_le_bytes()], out);
            self.next_out += 1;
        }
        let full = out.len().saturating_add(room);
        while out.len() < full
            && let Some(id) = self.next_stream()
            && self.window.has_room(now)
        {
            let stream = self.streams.get_mut(&id).expect("the stream was just found");
            let bytes = stream.cut(PIECE_BYTES, |piece, is_last| {
                let head = [self.next_out.0, if is_last { LAST } else { MORE }];
                frame::put_raw(&[&head, &id.0.to_le_bytes(), piece], out)
            });
            self.next_out += 1;
            if stream.is_empty() {
                self.streams.remove(&id);
            }
            self.window.note_sent(bytes, now);
            self.last_served = id;
        }
    }

    /// Takes in the body of one frame, and returns the message that it completes, if any.
    pub fn receive(&mut self, body: &[u8], now: Time) -> Result<Option<PeerMessage>, FrameError> {
        let body = body.strip_prefix(&[self.next_in.0]).ok_or(FrameError::Gap)?;
        self.next_in += 1;
        let [kind @ (MORE | LAST | ACK), rest @ ..] = body else {
            return frame::decode(body).map(Some);
        };
        let (number, piece) = rest.split_first_chunk().ok_or(FrameError::Trailing(rest.len()))?;
        let number = u64::from_le_bytes(*number);
        if *kind == ACK {
            self.window.note_acknowledged(number, now);
            return Ok(None);
        }
        self.received += piece.len() as u64;
        if *kind == MORE {
            self.arriving.entry(StreamId(number)).or_default().extend_from_slice(piece);
            return Ok(None);
        }
        match self.arriving.remove(&StreamId(number)) {
            None => frame::decode(piece).map(Some),
            Some(mut whole) => {
                whole.extend_from_slice(piece);
                frame::decode(&whole).map(Some)
            }
        }
    }

    fn owes_acknowledgement(&self) -> bool {
        self.received - self.acknowledged >= PIECE_BYTES as u64
    }

    fn next_stream(&self) -> Option<StreamId> {
        let later = self.streams.range((Bound::Excluded(self.last_served), Bound::Unbounded));
        later.chain(&self.streams).next().map(|(&id, _)| id)
    }
}
