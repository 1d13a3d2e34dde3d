//! The fetches that the members of a wave share.
//!
//! Workers that are woken together ask the same things in the same order. The first to ask has the
//! query sent, and the others get its answer, whether that is still on its way or already here. So
//! no one waits for company, and the host's load does not depend on how the workers are scheduled.
//!
//! A call may share a fetch only if it could have made it itself, had it been quick enough: the
//! fetch left after the call was woken, and after every answer that the call has been given came in.

use std::sync::Arc;

use tessel_wire::{Answer, HostId, Lock, Query, Want};

use super::queries::FetchId;

/// Members that have asked this many different things have little in common.
const SIZE: usize = 16;

#[derive(Clone, Debug)]
pub struct Shared {
    pub fetch: FetchId,
    host: HostId,
    query: Arc<Query>,
    /// With the latest fetch at the time that it came in.
    pub answer: Option<(Answer, FetchId)>,
}

#[derive(Clone, Debug, Default)]
pub struct Pool(Vec<Shared>);

impl Pool {
    /// A fetch of the same thing, later than `after`.
    pub fn find(&self, host: HostId, query: &Query, after: FetchId) -> Option<&Shared> {
        self.0.iter().find(|it| it.fetch > after && (it.host, &*it.query) == (host, query))
    }

    /// Says whether there was room.
    pub fn add(&mut self, fetch: FetchId, host: HostId, query: &Arc<Query>) -> bool {
        let has_room = self.0.len() < SIZE;
        if has_room {
            self.0.push(Shared { fetch, host, query: query.clone(), answer: None });
        }
        has_room
    }

    /// A fetch has ended. If it has no answer, whoever asks next tries again.
    pub fn settle(&mut self, fetch: FetchId, answer: Option<&Answer>, last: FetchId) {
        let Some(at) = self.0.iter().position(|shared| shared.fetch == fetch) else { return };
        match answer {
            Some(answer) => self.0[at].answer = Some((answer.clone(), last)),
            None => drop(self.0.remove(at)),
        }
    }
}

/// Whether the answer would be the same whoever asked.
pub fn is_impersonal(query: &Query) -> bool {
    match query {
        Query::Read { asks, .. } => asks
            .iter()
            .all(|ask| ask.lock == Lock::None && matches!(ask.want, Want::Exact | Want::Within(_))),
        Query::Confirm { conditions, .. } => conditions.is_empty(),
        _ => false,
    }
}
