//! What keeps a caller with the role of reader from holding up anyone else.
//!
//! [`Request::needs`] refuses it whatever writes or reserves. A call that only reads may still ask for locks, and
//! a reader gets none. No safety rule rests on those, and its calls make progress by rerunning on cuts.
//!
//! Its holds and enrolments are a worker's, since its handles keep their variables too.

use tessel_base::{ConnId, Time};
use tessel_wire::worker::{FromWorker, Request, Response};
use tessel_wire::{Lock, Query, Refusal};

use crate::Node;

impl Node {
    /// Takes the locks out of a reader's request. Returns whether that has dealt with all of it.
    pub(super) fn answer_reader(
        &mut self,
        conn: ConnId,
        message: &mut FromWorker,
        now: Time,
    ) -> bool {
        match &mut message.request {
            Request::Query { queries, .. } => queries.iter_mut().for_each(|it| disarm(&mut it.1)),
            Request::Park(park) => park.prefetch.clear(),
            // The refusal of its commit was lost with a connection. No node has taken that commit.
            Request::Resolve { id, .. } if Some(id.session) == self.gateway.session(conn) => {
                self.gateway.respond(conn, message.id, Response::Refused(Refusal::Conflict), now);
                return true;
            }
            _ => {}
        }
        false
    }
}

fn disarm(query: &mut Query) {
    if let Query::Read { asks, .. } | Query::ConfirmedRead(asks) = query {
        asks.iter_mut().for_each(|ask| ask.lock = Lock::None);
    }
}
