//! How many bytes of pieces may be on their way over one link.
//!
//! A byte that has been written delays every later byte, whether it waits in this kernel, a router, a
//! proxy or the peer's kernel. No socket option covers all of those, so the peer itself acknowledges
//! pieces. The window is what the peer acknowledged during the last round trip plus [`PIECE_QUEUE_DELAY`].
//! On a link with room to spare, that grows with every round trip. On a full link, it settles where
//! the queue is that long. LEDBAT (RFC 6817) aims at a queueing delay in the same way.

use std::collections::VecDeque;
use std::time::Duration;

use super::PIECE_BYTES;
use crate::Time;
use crate::timing::PIECE_QUEUE_DELAY;

/// The smallest window. It is more than the peer leaves unacknowledged, so a full window always
/// gets an acknowledgement. A link of 10 Mbit/s takes 105 ms to carry it.
const MIN_BYTES: u64 = 4 * PIECE_BYTES as u64;
/// Limits the queue that is left when a fast link suddenly becomes slow.
const MAX_BYTES: u64 = 8 << 20;

/// See the [module](self). Positions count the bytes of all the pieces since the link was made.
#[derive(Default)]
pub struct Window {
    sent: u64,
    acknowledged: u64,
    /// Where each unacknowledged piece ends, and when it was sent.
    in_flight: VecDeque<(u64, Time)>,
    /// When each recent acknowledgement came, and the position that had been acknowledged before it.
    recent: VecDeque<(Time, u64)>,
    min_round_trip: Option<Duration>,
}

impl Window {
    pub fn has_room(&self, now: Time) -> bool {
        let first = self.recent.get(self.stale_count(now));
        let lately = first.map_or(0, |&(_, before)| self.acknowledged - before);
        self.sent - self.acknowledged < lately.clamp(MIN_BYTES, MAX_BYTES)
    }

    pub fn note_sent(&mut self, bytes: usize, now: Time) {
        self.sent += bytes as u64;
        self.in_flight.push_back((self.sent, now));
    }

    pub fn note_acknowledged(&mut self, position: u64, now: Time) {
        self.recent.drain(..self.stale_count(now));
        self.recent.push_back((now, self.acknowledged));
        while let Some((end, sent_at)) = self.in_flight.pop_front_if(|piece| piece.0 <= position) {
            let round_trip = now - sent_at;
            self.min_round_trip = Some(self.min_round_trip.unwrap_or(round_trip).min(round_trip));
            self.acknowledged = end;
        }
    }

    /// How many of the acknowledgements in `recent` are too old to count.
    fn stale_count(&self, now: Time) -> usize {
        let since = now - (self.min_round_trip.unwrap_or_default() + PIECE_QUEUE_DELAY);
        self.recent.partition_point(|&(at, _)| at < since)
    }
}
