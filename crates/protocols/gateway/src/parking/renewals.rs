//! Pacing the watches that a gateway sets again, once their host has a new leader.
//!
//! The hosts take turns at the gateway's allowance. Each has only a window of watches in flight, since other
//! requests to the same node would wait behind the rest.

use std::collections::VecDeque;

use tessel_base::{Allowance, Cursor};
use tessel_wire::{HostId, RequestId};

use crate::transport::Transport;

/// A walk over one host's watches.
#[derive(Clone, Debug)]
pub struct Renewal {
    pub host: HostId,
    pub cursor: Cursor,
    /// The unanswered requests for watches, each with its number of keys.
    in_flight: Vec<(RequestId, usize)>,
}

impl Renewal {
    fn has_room(&self) -> bool {
        self.in_flight.iter().map(|&(_, keys)| keys).sum::<usize>() < WINDOW_KEYS
    }
}

/// No further slice is sent to a host while it has this many keys to answer for.
pub const WINDOW_KEYS: usize = Allowance::STEPS;

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Renewals(VecDeque<Renewal>);

impl Renewals {
    /// Begins a host's renewal, or begins it again.
    pub fn begin(&mut self, host: HostId, cursor: Cursor) {
        match self.0.iter_mut().find(|it| it.host == host) {
            Some(renewal) => renewal.cursor = cursor,
            None => self.0.push_front(Renewal { host, cursor, in_flight: Vec::new() }),
        }
    }

    pub fn note_sent(&mut self, host: HostId, id: RequestId, keys: usize) {
        if let Some(renewal) = self.0.iter_mut().find(|it| it.host == host) {
            renewal.in_flight.push((id, keys));
        }
    }

    pub fn note_answers(&mut self, transport: &Transport) {
        for renewal in &mut self.0 {
            renewal.in_flight.retain(|&(id, _)| transport.pending(id).is_some());
        }
    }

    /// Takes the next renewal that may go on. The caller [puts it back](Self::put_back).
    pub fn take_ready(&mut self) -> Option<Renewal> {
        self.0.remove(self.0.iter().position(Renewal::has_room)?)
    }

    pub fn put_back(&mut self, renewal: Renewal) {
        self.0.extend((!renewal.cursor.is_done()).then_some(renewal));
    }

    pub fn is_any_ready(&self) -> bool {
        self.0.iter().any(Renewal::has_room)
    }
}
