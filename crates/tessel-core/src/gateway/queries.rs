//! Sending a worker's queries to their hosts, and giving it all the answers at once.
//!
//! One query to one host is a **fetch**. Workers that were woken together may [share](super::pool) one.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tessel_wire::host::Request;
use tessel_wire::worker::Response;
use tessel_wire::{Answer, HostId, Priority, Query, RequestId, Seen, limits};

use super::links::{Links, Purpose};
use super::pool::{self, Shared};
use super::straddle::{self, Straddle};
use super::waves::{Ending, WaveId};
use super::{Caller, Gateway, Open};
use crate::Time;

/// In the order of sending.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FetchId(u64);

/// A worker's request, and the place of one query in it.
type Asker = (Caller, usize);

#[derive(Clone, Debug)]
struct Fetch {
    askers: Vec<Asker>,
    request: RequestId,
    /// The wave whose pool it is in. More askers may come, so it is never cancelled.
    wave: Option<WaveId>,
}

/// One worker's request.
#[derive(Clone, Debug)]
struct Gather {
    priority: Priority,
    confirms: bool,
    fetches: Vec<FetchId>,
    answers: Vec<Option<Answer>>,
    straddle: Option<Straddle>,
}

#[derive(Clone, Debug, Default)]
pub struct Queries {
    gathers: FxHashMap<Caller, Gather>,
    fetches: FxHashMap<FetchId, Fetch>,
    last: FetchId,
    /// When each straddle runs out of patience. It needs no timer: the links sweep while it waits.
    straddles: VecDeque<(Time, Caller)>,
}

impl Queries {
    pub fn last_fetch(&self) -> FetchId {
        self.last
    }

    pub fn abandon(&mut self, caller: Caller, links: &mut Links) {
        for id in self.gathers.remove(&caller).into_iter().flat_map(|gather| gather.fetches) {
            let Some(fetch) = self.fetches.get_mut(&id) else { continue };
            fetch.askers.retain(|(asker, _)| *asker != caller);
            if fetch.wave.is_none() {
                links.cancel(fetch.request);
                self.fetches.remove(&id);
            }
        }
    }
}

impl Gateway {
    pub(super) fn scatter(
        &mut self,
        caller: Caller,
        priority: Priority,
        queries: Vec<(HostId, Query)>,
        now: Time,
    ) {
        let company = self.waves.company(priority, caller.conn);
        let confirms = matches!(queries[0].1, Query::Confirm { .. });
        let straddle = Straddle::of(&queries);
        if straddle.is_some() {
            self.queries.straddles.push_back((now + straddle::PATIENCE, caller));
        }
        let mut parts = (Vec::with_capacity(queries.len()), Vec::with_capacity(queries.len()));
        for (slot, (host, query)) in queries.into_iter().enumerate() {
            let company = company.filter(|_| pool::is_impersonal(&query));
            let shared =
                company.and_then(|it| self.share((caller, slot), priority, host, &query, it));
            parts.extend([shared.unwrap_or_else(|| {
                let wave = company.map(|(wave, _)| wave);
                (self.fetch((caller, slot), priority, host, Arc::new(query), wave, now), None)
            })]);
        }
        let (fetches, answers) = parts;
        self.queries
            .gathers
            .insert(caller, Gather { priority, confirms, fetches, answers, straddle });
        self.deliver_if_whole(caller, now);
    }

    /// Takes in a host's answer, or the host that could not be reached.
    pub(super) fn gather(&mut self, id: FetchId, answer: Result<Answer, HostId>, now: Time) {
        let Some(Fetch { askers, wave, .. }) = self.queries.fetches.remove(&id) else { return };
        let last = self.queries.last;
        if let Some(pool) = wave.and_then(|wave| self.waves.pool(wave)) {
            pool.settle(id, answer.as_ref().ok(), last);
        }
        let answers = std::iter::repeat_n(answer, askers.len());
        for ((caller, slot), answer) in askers.into_iter().zip(answers) {
            let Some(gather) = self.queries.gathers.get_mut(&caller) else { continue };
            match answer {
                Ok(answer) => {
                    gather.answers[slot] = Some(answer);
                    self.waves.note_answer(gather.priority, last);
                    self.steer_straddle((caller, slot), now);
                    self.deliver_if_whole(caller, now);
                }
                Err(host) => {
                    self.queries.abandon(caller, &mut self.links);
                    self.deliver(caller, Err(host), now);
                }
            }
        }
    }

    pub(super) fn poll_straddles(&mut self, now: Time) {
        while let Some((_, caller)) = self.queries.straddles.pop_front_if(|(at, _)| *at <= now) {
            if let Some(Gather { priority, answers, straddle: Some(straddle), .. }) =
                self.queries.gathers.get_mut(&caller)
            {
                let (priority, keys) = (*priority, straddle.lose_patience(answers));
                keys.into_iter().for_each(|key| self.return_lock(priority, key));
            }
        }
    }

    /// One part of a request has been answered.
    fn steer_straddle(&mut self, (caller, slot): Asker, now: Time) {
        let Some(Gather { priority, answers, straddle: Some(straddle), .. }) =
            self.queries.gathers.get_mut(&caller)
        else {
            return;
        };
        let (priority, again) = (*priority, straddle.freshen(answers, slot));
        let keys: Vec<_> = straddle.to_give_back(slot).collect();
        keys.into_iter().for_each(|key| self.return_lock(priority, key));
        for (slot, host, query) in again {
            self.locks.note_through(priority);
            let id = self.fetch((caller, slot), priority, host, Arc::new(query), None, now);
            let gather = self.queries.gathers.get_mut(&caller).expect("it is there");
            (gather.fetches[slot], gather.answers[slot]) = (id, None);
        }
    }

    /// Joins a fetch of the same thing, and returns its answer if that has come.
    fn share(
        &mut self,
        asker: Asker,
        priority: Priority,
        host: HostId,
        query: &Query,
        (wave, after): (WaveId, FetchId),
    ) -> Option<(FetchId, Option<Answer>)> {
        let Shared { fetch, answer, .. } = self.waves.pool(wave)?.find(host, query, after)?.clone();
        match answer {
            Some((_, last)) => self.waves.note_answer(priority, last),
            None => self.queries.fetches.get_mut(&fetch).expect("it is out").askers.push(asker),
        }
        Some((fetch, answer.map(|(answer, _)| answer)))
    }

    fn fetch(
        &mut self,
        asker: Asker,
        priority: Priority,
        host: HostId,
        query: Arc<Query>,
        wave: Option<WaveId>,
        now: Time,
    ) -> FetchId {
        self.queries.last.0 += 1;
        let id = self.queries.last;
        let wave =
            wave.filter(|&it| self.waves.pool(it).is_some_and(|it| it.add(id, host, &query)));
        let request = Request::Query(self.rank(priority, now), query);
        let request = self.links.ask(host, request, Purpose::Query(id), now);
        self.queries.fetches.insert(id, Fetch { askers: vec![asker], request, wave });
        id
    }

    fn deliver_if_whole(&mut self, caller: Caller, now: Time) {
        if self.queries.gathers[&caller].answers.iter().any(Option::is_none) {
            return;
        }
        let Gather { priority, confirms, answers, .. } =
            self.queries.gathers.remove(&caller).expect("it is there");
        if self.lead_batch(caller, now) {
            return;
        }
        let mut answers: Vec<_> = answers.into_iter().flatten().collect();
        fit_in_frame(&mut answers);
        let confirmed = confirms && !answers.contains(&Answer::Conflict);
        self.deliver(caller, Ok(answers), now);
        if confirmed {
            self.end_rerun(priority, Ending::Finished, now);
        }
    }

    fn deliver(&mut self, caller: Caller, answers: Result<Vec<Answer>, HostId>, now: Time) {
        let response = match (self.opened(caller), answers) {
            (Some(Open::Waking(_, reason)), answers) => {
                Response::Rerun(reason, answers.unwrap_or_default())
            }
            (_, Ok(answers)) => Response::Answers(answers),
            (_, Err(host)) => Response::Unreachable(host),
        };
        self.answer(caller, response, now);
    }
}

/// Each host keeps its own answer small, but there may be many. The worker asks again for the rest.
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
    let found = Found::Listing(Listing { indexes: vec![u64::MAX; 1024], next: None }.into());
    let seen = Seen { found, version: Timestamp(1), since: Timestamp(1), durable: true };
    // Each host's answer is within its own limit.
    let answer = Answer::Read { seen: vec![seen; 1000], clock: Timestamp(1), term: Term(1) };
    let mut answers = vec![answer; 5];
    fit_in_frame(&mut answers);
    assert!(frame::encoded_len(&answers) < limits::FRAME_BYTES);
}
