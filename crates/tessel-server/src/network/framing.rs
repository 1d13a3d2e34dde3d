//! Messages over one link's connection, by way of the core's [`Pieces`].

use std::io;
use std::time::Instant;

use tessel_base::Time;
use tessel_base::pieces::{Overrun, Pieces};
use tessel_wire::frame::FrameError;
use tessel_wire::limits;
use tessel_wire::peer::PeerMessage;

use crate::connection::{Broken, Connection};

/// If this much is unsent, the peer is not even reading small messages, and the link counts as
/// broken.
const BACKLOG_BYTES: usize = 64 << 20;
/// The most that one turn of the event loop adds in pieces to what is unsent.
const TURN_BYTES: usize = 256 << 10;

/// See the [module](self).
pub struct Framing {
    pub pieces: Pieces,
    /// Time zero for `pieces`.
    started: Instant,
    /// Set once a message has been lost. Nothing is sent after it, and the next flush fails.
    overrun: Option<Overrun>,
}

impl Framing {
    pub fn new() -> Self {
        Self { pieces: Pieces::default(), started: Instant::now(), overrun: None }
    }

    /// Queues a message for the next flush.
    pub fn send(&mut self, message: &PeerMessage, connection: &mut Connection) {
        self.overrun = match self.overrun {
            None if connection.unsent() < BACKLOG_BYTES => {
                self.pieces.send(message, connection.outbox()).err()
            }
            _ => Some(Overrun),
        };
    }

    /// Reads once, and delivers every message that is then whole.
    pub fn receive(
        &mut self,
        connection: &mut Connection,
        buffer: &mut [u8],
        now: Instant,
        mut deliver: impl FnMut(PeerMessage),
    ) -> Result<(), Broken> {
        let now = self.time(now);
        let received = connection.receive_raw(buffer, limits::FRAME_BYTES, |body| {
            self.pieces.receive(body, now).map(|whole| whole.into_iter().for_each(&mut deliver))
        });
        match received {
            // The fault is in the path and not in the peer, so another connection may work.
            Err(Broken::Garbled(gap @ FrameError::Gap)) => {
                Err(Broken::Failed(io::Error::other(gap)))
            }
            other => other,
        }
    }

    /// Whether a flush has anything to do, without waiting for the socket or the peer.
    pub fn can_flush(&self, connection: &Connection, now: Instant) -> bool {
        let has_pieces = connection.unsent() < TURN_BYTES && self.pieces.is_ready(self.time(now));
        has_pieces || connection.can_flush() || self.overrun.is_some()
    }

    /// Adds the pieces that there is room for, and writes once.
    pub fn flush(&mut self, connection: &mut Connection, now: Instant) -> Result<(), Broken> {
        if let Some(overrun) = self.overrun {
            return Err(Broken::Failed(io::Error::other(overrun)));
        }
        let room = TURN_BYTES.saturating_sub(connection.unsent());
        self.pieces.poll(room, self.time(now), connection.outbox());
        connection.flush()
    }

    fn time(&self, now: Instant) -> Time {
        Time(0) + (now - self.started)
    }
}
