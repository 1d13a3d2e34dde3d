//! The requests that wait for admission, and the order in which they get it.
//!
//! The sessions are served by start-time fair queueing, so a session that floods delays only itself.
//! Requests wait in a separate queue for each thing that they lack (a [`Gate`]), and every such queue
//! is fair. So is the choice between the queues.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tessel_base::ConnId;
use tessel_wire::{HostId, NodeId};

use super::Waiting;
use super::credits::Accounts;

/// A **gate** is what a request is waiting for. Each gate has its own queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gate {
    /// Only room in the budget. Requests at the other gates need that too.
    Budget,
    /// Room in this node's window.
    Node(NodeId),
    /// Room among the large commits for this host.
    Large(HostId),
    /// A leader for this host.
    Leader(HostId),
}

/// A request's start tag in its gate's queue, and its number in the order of arrival. The tags of
/// two gates cannot be compared.
pub type Place = (u64, u64);

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Queues {
    /// The waiting requests at each gate. Each connection's limit on open requests bounds their
    /// number. No queue is empty.
    pub by_gate: BTreeMap<Gate, BTreeMap<Place, Waiting>>,
    /// For each queue at a node or for large commits, the last tag that each session has had there.
    gate_tags: BTreeMap<Gate, FxHashMap<ConnId, u64>>,
    arrivals: u64,
    /// How many requests have been admitted from a queue, and which of them each gate last let through.
    admissions: u64,
    served: BTreeMap<Gate, u64>,
}

impl Queues {
    /// Numbers a request that has just begun to wait.
    pub fn arrive(&mut self) -> u64 {
        self.arrivals += 1;
        self.arrivals
    }

    pub fn enqueue(
        &mut self,
        gate: Gate,
        arrival: u64,
        waiting: Waiting,
        accounts: &mut Accounts,
    ) -> Place {
        let place = match gate {
            Gate::Budget => (accounts.next_tag(waiting.caller.conn), arrival),
            Gate::Node(_) | Gate::Large(_) => self.place_at(gate, waiting.caller.conn, arrival),
            // This queue is emptied all at once.
            Gate::Leader(_) => (0, arrival),
        };
        self.by_gate.entry(gate).or_default().insert(place, waiting);
        place
    }

    /// Chooses a request's place in the queue of a slow gate. That queue does not keep up with the
    /// virtual time, so a tag from anywhere else would put the request behind everything there, or a
    /// flood's whole backlog ahead of it. Instead, each session's requests are numbered from the front
    /// of that queue, so the sessions take turns.
    fn place_at(&mut self, gate: Gate, conn: ConnId, arrival: u64) -> Place {
        let front = self.by_gate.get(&gate).and_then(|queue| queue.keys().next());
        let front = front.map_or(0, |&(front, _)| front);
        let last = self.gate_tags.entry(gate).or_default().entry(conn).or_default();
        *last = front.max(*last + 1);
        (*last, arrival)
    }

    pub fn dequeue(&mut self, gate: Gate, place: Place) -> Waiting {
        let queue = self.by_gate.get_mut(&gate).expect("a waiting request has a queue");
        let waiting = queue.remove(&place).expect("a waiting request has a place");
        if queue.is_empty() {
            self.by_gate.remove(&gate);
            self.gate_tags.remove(&gate);
        }
        waiting
    }

    /// The open gate whose first request is from the session that has lately been served least. The
    /// gates of one session take turns, since others may be waiting behind it at any of them.
    pub fn next(
        &self,
        accounts: &Accounts,
        mut is_open: impl FnMut(Gate) -> bool,
    ) -> Option<(Gate, Place)> {
        let fronts =
            self.by_gate.iter().filter(|&(&gate, _)| is_open(gate)).map(|(&gate, queue)| {
                let (&place, first) = queue.first_key_value().expect("no queue is empty");
                ((accounts.next_turn(first.caller.conn), self.served.get(&gate)), (gate, place))
            });
        fronts.min_by_key(|&(rank, _)| rank).map(|(_, front)| front)
    }

    pub fn on_admitted(&mut self, gate: Gate) {
        self.admissions += 1;
        self.served.insert(gate, self.admissions);
    }

    pub fn on_left(&mut self, conn: ConnId) {
        self.gate_tags.values_mut().for_each(|tags| _ = tags.remove(&conn));
    }
}
