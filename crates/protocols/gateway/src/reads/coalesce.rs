//! Coalesced reads: calls that were woken in one wave share their fetches.
//!
//! Calls that are woken together usually ask the same things in the same order. The first to ask
//! has its query sent, and the others get the same answer, whether it is still on its way or has
//! already arrived. So no call waits for another, and the host's load does not depend on how the
//! workers are scheduled.
//!
//! A call may share a fetch only if the fetch is **fresh** for it, which means that the call could
//! have sent it itself. The fetch must have been sent after the call was woken, and after the
//! arrival of every answer that the call has been given.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use tessel_base::ConnId;
use tessel_wire::{Answer, HostId, Lock, Priority, Query, Want};

use crate::ids::{Caller, FetchId, WaveId};
use crate::rules;

/// The most fetches that one wave shares. Calls that need more distinct fetches have little in
/// common.
const MAX_SHARED: usize = 16;

/// A woken call that may share fetches.
#[derive(Clone, Copy, Debug)]
pub struct Member {
    pub wave: WaveId,
    conn: ConnId,
    /// Only the fetches after this one are fresh for the call.
    fresh_after: FetchId,
}

#[derive(Clone, Debug)]
struct SharedFetch {
    id: FetchId,
    host: HostId,
    query: Arc<Query>,
    /// The answer, and the last fetch that had been sent when it arrived.
    answer: Option<(Answer, FetchId)>,
}

#[derive(Clone, Debug)]
struct Wave {
    calls: Vec<Priority>,
    running: usize,
    fetches: Vec<SharedFetch>,
}

/// The waves of more than one call, and their members.
#[derive(Clone, Debug, Default)]
pub struct Coalescer {
    waves: FxHashMap<WaveId, Wave>,
    members: FxHashMap<Priority, Member>,
}

impl Coalescer {
    /// Registers a wave that was woken when `last` was the last fetch sent.
    pub fn start(
        &mut self,
        wave: WaveId,
        calls: impl ExactSizeIterator<Item = (Priority, Caller)>,
        last: FetchId,
    ) {
        let running = calls.len();
        if running == 1 {
            return calls.for_each(|(priority, _)| _ = self.members.remove(&priority));
        }
        let enrol = |(priority, Caller { conn, .. })| {
            self.members.insert(priority, Member { wave, conn, fresh_after: last });
            priority
        };
        let calls = calls.map(enrol).collect();
        self.waves.insert(wave, Wave { calls, running, fetches: Vec::new() });
    }

    pub fn leave(&mut self, priority: Priority) {
        let Some(member) = self.members.remove(&priority) else { return };
        let wave = self.waves.get_mut(&member.wave).expect("a wave outlasts its members");
        wave.running -= 1;
        if wave.running == 0 {
            self.waves.remove(&member.wave);
        }
    }

    pub fn end(&mut self, wave: WaveId) {
        for priority in self.waves.remove(&wave).into_iter().flat_map(|wave| wave.calls) {
            if self.members.get(&priority).is_some_and(|member| member.wave == wave) {
                self.members.remove(&priority);
            }
        }
    }

    /// A call shares fetches only on the connection on which it was woken. On any other, it may
    /// have had answers that this gateway has not seen.
    pub fn member(&self, priority: Priority, conn: ConnId) -> Option<Member> {
        self.members.get(&priority).filter(|member| member.conn == conn).copied()
    }

    /// Finds a fresh fetch of the same query. Returns it, with its answer if that has arrived.
    pub fn join(
        &mut self,
        priority: Priority,
        member: Member,
        host: HostId,
        query: &Query,
    ) -> Option<(FetchId, Option<Answer>)> {
        let is_fresh = |fetch: &&SharedFetch| {
            fetch.id > member.fresh_after || !rules::SharedReadsAreFresh.kept()
        };
        let mut fresh = self.waves.get(&member.wave)?.fetches.iter().filter(is_fresh);
        let fetch = fresh.find(|fetch| (fetch.host, &*fetch.query) == (host, query))?;
        let (id, answer) = (fetch.id, fetch.answer.clone());
        if let Some((_, last)) = answer {
            self.advance(priority, last);
        }
        Some((id, answer.map(|(answer, _)| answer)))
    }

    /// Records that a call has been given an answer which arrived when `last` was the last fetch.
    pub fn advance(&mut self, priority: Priority, last: FetchId) {
        if let Some(member) = self.members.get_mut(&priority) {
            member.fresh_after = member.fresh_after.max(last);
        }
    }

    /// Offers a new fetch to the rest of a wave. Returns whether there was room for it.
    pub fn share(&mut self, wave: WaveId, id: FetchId, host: HostId, query: &Arc<Query>) -> bool {
        let wave = self.waves.get_mut(&wave).filter(|wave| wave.fetches.len() < MAX_SHARED);
        let fetch = || SharedFetch { id, host, query: query.clone(), answer: None };
        wave.map(|wave| wave.fetches.push(fetch())).is_some()
    }

    /// Records how a shared fetch ended. If it has no answer, the next call to ask sends another.
    pub fn settle(&mut self, wave: WaveId, id: FetchId, answer: Option<&Answer>, last: FetchId) {
        let Some(Wave { fetches, .. }) = self.waves.get_mut(&wave) else { return };
        let Some(index) = fetches.iter().position(|fetch| fetch.id == id) else { return };
        match answer {
            Some(answer) => fetches[index].answer = Some((answer.clone(), last)),
            None => drop(fetches.remove(index)),
        }
    }
}

/// Whether a query takes no lock and no item, so that its answer is the same for every call.
pub fn is_shareable(query: &Query) -> bool {
    match query {
        Query::Read { asks, .. } => asks
            .iter()
            .all(|ask| ask.lock == Lock::None && matches!(ask.want, Want::Exact | Want::Within(_))),
        Query::Confirm { conditions, .. } => conditions.is_empty(),
        _ => false,
    }
}
