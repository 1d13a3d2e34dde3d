//! What keeps a caller with the role of reader from holding up anyone else.
//!
//! [`Request::needs`] refuses it whatever writes or reserves. A call that only reads may still ask for locks and
//! declare holds, and a reader gets neither:
//!
//! - Its reads take no locks. No safety rule rests on those, and its calls make progress by rerunning on cuts.
//! - It is never enrolled, and its holds are not recorded. So it keeps no variable from being reclaimed, and leaves
//!   nothing behind if it dies. Its calls stay correct, since an attempt that has read a reference confirms all its reads.

use tessel_base::{ConnId, Time};
use tessel_wire::worker::{FromWorker, Request, Response};
use tessel_wire::{Lock, Query, Refusal, RequestId, Timestamp};

use crate::Node;

impl Node {
    /// Takes the locks and holds out of a reader's request. Returns whether that has dealt with all of it.
    pub(super) fn answer_reader(
        &mut self,
        conn: ConnId,
        message: &mut FromWorker,
        now: Time,
    ) -> bool {
        match &mut message.request {
            Request::Query { queries, .. } => queries.iter_mut().for_each(|it| disarm(&mut it.1)),
            Request::Park(park) => park.prefetch.clear(),
            Request::Holds { .. }
            | Request::HoldsInBlocks(_)
            | Request::Attach(_)
            | Request::Goodbye => {
                message.request = Request::Alive;
            }
            &mut Request::Enrol(host, ..) => {
                self.gateway.respond(conn, RequestId::default(), Response::Enrolled(host), now);
                return true;
            }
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
    match query {
        Query::Read { asks, .. } | Query::ConfirmedRead(asks) => {
            asks.iter_mut().for_each(|ask| ask.lock = Lock::None);
        }
        // This has the same kind of answer, and logs nothing.
        Query::Enrol(_) => *query = Query::Confirm { conditions: Vec::new(), at: Timestamp::NEVER },
        _ => {}
    }
}
