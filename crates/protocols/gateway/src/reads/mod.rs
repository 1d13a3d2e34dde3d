//! Scatter and gather: sending a worker's queries to their hosts, and collecting the answers into
//! one response.
//!
//! One query to one host is a **fetch**. Calls that were woken together may [share](coalesce) one.

mod coalesce;
mod rivals;
mod straddle;

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};
use tessel_base::{Clock, Time};
use tessel_wire::host::Request;
use tessel_wire::{Answer, HostId, Key, Priority, Query, RequestId, Seen, limits};

use self::coalesce::Coalescer;
use self::rivals::Rivals;
pub use self::straddle::Refetch;
use self::straddle::Straddle;
use super::ids::{Caller, FetchId, WaveId};
use super::transport::{Purpose, Transport};
use crate::timing;

/// A worker's request, and the index of one query in it.
type Slot = (Caller, usize);

/// The answers to all the queries of one request.
#[derive(Clone, Debug)]
pub struct Gathered {
    pub caller: Caller,
    pub priority: Priority,
    pub answers: Vec<Answer>,
    /// Whether the answers confirm a read-only transaction, whose call has therefore finished.
    pub is_confirmed: bool,
}

/// What the reads have to tell the rest of the gateway.
#[derive(Clone, Debug)]
pub enum Event {
    Gathered(Gathered),
    /// The request has failed, because one of its hosts cannot be reached.
    Unreachable(Caller, HostId),
    /// A [straddle] releases its lock on this key.
    Unlock(Priority, Key),
    /// A [straddle] needs a fresh answer. Pass this to [`Reads::refetch`].
    Refetch(Priority, Refetch),
}

#[derive(Clone, Debug)]
struct Fetch {
    /// The queries that this fetch will answer.
    slots: SmallVec<[Slot; 1]>,
    request: RequestId,
    /// The wave that shares it. More calls may join a shared fetch, so it is never cancelled.
    wave: Option<WaveId>,
    /// The keys that it asks to lock exclusively.
    exclusive: Box<[Key]>,
}

/// A worker's request. Each of its queries has a fetch, and a slot for the answer.
#[derive(Clone, Debug)]
struct Gather {
    priority: Priority,
    is_confirmation: bool,
    fetches: SmallVec<[FetchId; 2]>,
    answers: Vec<Option<Answer>>,
    straddle: Option<Straddle>,
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Reads {
    gathers: FxHashMap<Caller, Gather>,
    fetches: FxHashMap<FetchId, Fetch>,
    last_fetch: FetchId,
    pub rivals: Rivals,
    coalescer: Coalescer,
    /// When each straddle starts to yield. No timer is needed: the transport polls while it waits.
    straddles: VecDeque<(Time, Caller)>,
    events: VecDeque<Event>,
}

impl Reads {
    /// Starts the queries of the call with `priority`. `host_priority` gives the priority that each
    /// fetch carries. Returns the answers at once if shared fetches have already brought them all.
    pub fn scatter(
        &mut self,
        caller: Caller,
        priority: Priority,
        queries: Vec<(HostId, Query)>,
        mut host_priority: impl FnMut(&mut Clock) -> Priority,
        transport: &mut Transport,
        now: Time,
    ) -> Option<Gathered> {
        let member = self.coalescer.member(priority, caller.conn);
        let is_confirmation = matches!(queries[0].1, Query::Confirm { .. });
        let straddle = Straddle::of(&queries);
        if straddle.is_some() {
            self.straddles.push_back((now + timing::YIELD_TIMEOUT, caller));
        }
        let mut fetches = SmallVec::with_capacity(queries.len());
        let mut answers = Vec::with_capacity(queries.len());
        for (index, (host, query)) in queries.into_iter().enumerate() {
            let slot = (caller, index);
            let member = member.filter(|_| coalesce::is_shareable(&query));
            let shared = member.and_then(|it| self.coalescer.join(priority, it, host, &query));
            if let Some((id, None)) = shared {
                self.fetches.get_mut(&id).expect("an unanswered fetch is open").slots.push(slot);
            }
            let (id, answer) = shared.unwrap_or_else(|| {
                let query = (host, host_priority(&mut transport.clock), query);
                (self.fetch(slot, query, member.map(|it| it.wave), transport, now), None)
            });
            fetches.push(id);
            answers.push(answer);
        }
        let gather = Gather { priority, is_confirmation, fetches, answers, straddle };
        self.gathers.insert(caller, gather);
        self.take_if_complete(caller)
    }

    /// Takes in the answer to a fetch, or the host that could not be reached.
    pub fn on_answer(
        &mut self,
        id: FetchId,
        answer: Result<Answer, HostId>,
        transport: &mut Transport,
    ) {
        let Some(Fetch { slots, wave, exclusive, .. }) = self.fetches.remove(&id) else { return };
        self.rivals.remove(&exclusive);
        if let Some(wave) = wave {
            self.coalescer.settle(wave, id, answer.as_ref().ok(), self.last_fetch);
        }
        let answers = std::iter::repeat_n(answer, slots.len());
        for ((caller, index), answer) in slots.into_iter().zip(answers) {
            let Some(gather) = self.gathers.get_mut(&caller) else { continue };
            match answer {
                Ok(answer) => {
                    gather.answers[index] = Some(answer);
                    self.coalescer.advance(gather.priority, self.last_fetch);
                    straddle::steer(gather, (caller, index), &mut self.events);
                    if let Some(gathered) = self.take_if_complete(caller) {
                        self.events.push_back(Event::Gathered(gathered));
                    }
                }
                Err(host) => {
                    self.cancel(caller, transport);
                    self.events.push_back(Event::Unreachable(caller, host));
                }
            }
        }
    }

    /// The requests that wait for a fetch, and their calls.
    pub fn waiting_for(&self, id: FetchId) -> impl Iterator<Item = (Caller, Priority)> {
        let slots = self.fetches.get(&id).into_iter().flat_map(|fetch| &fetch.slots);
        slots.filter_map(|&(caller, _)| Some((caller, self.gathers.get(&caller)?.priority)))
    }

    /// Drops a request, and those of its fetches that are not shared.
    pub fn cancel(&mut self, caller: Caller, transport: &mut Transport) {
        for id in self.gathers.remove(&caller).into_iter().flat_map(|gather| gather.fetches) {
            let Some(fetch) = self.fetches.get_mut(&id) else { continue };
            fetch.slots.retain(|(other, _)| *other != caller);
            if fetch.wave.is_none() {
                transport.cancel(fetch.request);
                self.rivals.remove(&fetch.exclusive);
                self.fetches.remove(&id);
            }
        }
    }

    /// Lets calls that have just been woken together share the fetches that are sent from now on.
    pub fn start_wave(
        &mut self,
        wave: WaveId,
        calls: impl ExactSizeIterator<Item = (Priority, Caller)>,
    ) {
        self.coalescer.start(wave, calls, self.last_fetch);
    }

    /// A woken call has finished, left or parked again.
    pub fn leave_wave(&mut self, priority: Priority) {
        self.coalescer.leave(priority);
    }

    /// Drops a wave's shared answers, although some of its calls are still running.
    pub fn end_wave(&mut self, wave: WaveId) {
        self.coalescer.end(wave);
    }

    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Sends one query, and offers its answer to the rest of `wave`.
    fn fetch(
        &mut self,
        slot: Slot,
        (host, priority, query): (HostId, Priority, Query),
        wave: Option<WaveId>,
        transport: &mut Transport,
        now: Time,
    ) -> FetchId {
        self.last_fetch.0 += 1;
        let (id, query) = (self.last_fetch, Arc::new(query));
        let wave = wave.filter(|&wave| self.coalescer.share(wave, id, host, &query));
        let exclusive = self.rivals.add(&query);
        let request = transport.ask(host, Request::Query(priority, query), Purpose::Query(id), now);
        self.fetches.insert(id, Fetch { slots: smallvec![slot], request, wave, exclusive });
        id
    }

    fn take_if_complete(&mut self, caller: Caller) -> Option<Gathered> {
        if self.gathers[&caller].answers.iter().any(Option::is_none) {
            return None;
        }
        let Gather { priority, is_confirmation, answers, .. } = self.gathers.remove(&caller)?;
        // Unlike `flatten`, this reuses the vector.
        let mut answers: Vec<_> = answers.into_iter().map_while(|answer| answer).collect();
        fit_in_frame(&mut answers);
        let is_confirmed = is_confirmation && !answers.contains(&Answer::Conflict);
        Some(Gathered { caller, priority, answers, is_confirmed })
    }
}

/// Truncates the answers to fit one frame. Each host limits its own answer, but a request may name
/// many hosts. The worker asks again for what is left out.
fn fit_in_frame(answers: &mut [Answer]) {
    let mut room = limits::FRAME_BYTES / 2;
    for answer in answers {
        let Answer::Read { seen, .. } = answer else { continue };
        let fits = |seen: &&Seen| room.checked_sub(seen.weight()).map(|left| room = left).is_some();
        seen.truncate(seen.iter().take_while(fits).count());
    }
}

#[test]
fn listings_from_many_hosts_are_cut_to_fit_a_frame() {
    use tessel_wire::{Found, Listing, Term, Timestamp, frame};
    let found =
        Found::Listing(Listing { indexes: vec![u64::MAX; 1024], ..Listing::default() }.into());
    let seen = Seen { found, version: Timestamp(1), since: Timestamp(1), durable: true };
    // Each host's answer is within its own limit.
    let answer = Answer::Read { seen: vec![seen; 1000], clock: Timestamp(1), term: Term(1) };
    let mut answers = vec![answer; 5];
    fit_in_frame(&mut answers);
    assert!(frame::encoded_len(&answers) < limits::FRAME_BYTES);
}
