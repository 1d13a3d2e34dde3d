//! Sending a worker's queries to their hosts, and giving it all the answers at once.
//!
//! Workers that are woken together ask the same thing together. Such queries share one *fetch*, so
//! long as it has not been sent: an answer from before a query was made could be stale for it.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::host::Request;
use tessel_wire::worker::Response;
use tessel_wire::{Answer, HostId, Query, RequestId, Ticket, Turn, Want};

use super::links::{Links, Purpose};
use super::parks::Ending;
use super::{Caller, Gateway};
use crate::Time;

/// How long the first of a crowd's queries waits for the others.
const GATHER_FOR: Duration = Duration::from_millis(2);
/// How many different queries may be waiting for company.
const UNSENT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FetchId(u64);

/// One query to one host, and whose it is.
#[derive(Clone, Debug)]
struct Fetch {
    askers: Vec<(Caller, usize)>,
    request: Option<RequestId>,
}

#[derive(Clone, Debug)]
struct Unsent {
    id: FetchId,
    host: HostId,
    ticket: Ticket,
    query: Query,
    send_at: Time,
}

/// One worker's request.
#[derive(Clone, Debug)]
struct Gather {
    ticket: Ticket,
    confirms: bool,
    parts: Vec<(FetchId, Option<Answer>)>,
}

#[derive(Clone, Debug, Default)]
pub struct Queries {
    gathers: FxHashMap<Caller, Gather>,
    fetches: FxHashMap<FetchId, Fetch>,
    unsent: Vec<Unsent>,
    numbered: u64,
}

impl Queries {
    pub fn abandon(&mut self, caller: Caller, links: &mut Links) {
        for (id, _) in self.gathers.remove(&caller).into_iter().flat_map(|gather| gather.parts) {
            let Some(fetch) = self.fetches.get_mut(&id) else { continue };
            fetch.askers.retain(|(asker, _)| *asker != caller);
            if fetch.askers.is_empty() {
                fetch.request.inspect(|&request| links.cancel(request));
                self.fetches.remove(&id);
                self.unsent.retain(|unsent| unsent.id != id);
            }
        }
    }

    pub fn next_timer(&self) -> Time {
        self.unsent.first().map_or(Time::NEVER, |unsent| unsent.send_at)
    }

    /// Adds an asker to an unsent fetch of the same thing, if there is one.
    fn merge(&mut self, asker: (Caller, usize), host: HostId, query: &Query) -> Option<FetchId> {
        let unsent = self.unsent.iter_mut().find_map(|unsent| match (&mut unsent.query, query) {
            _ if unsent.host != host => None,
            (Query::Read { asks, at }, Query::Read { asks: same, .. }) if asks == same => {
                Some((unsent.id, at))
            }
            (Query::Confirm { facts, at }, Query::Confirm { facts: same, .. })
                if facts.is_empty() && same.is_empty() =>
            {
                Some((unsent.id, at))
            }
            _ => None,
        });
        let (id, at) = unsent?;
        *at = query.at().max(*at);
        self.fetches.get_mut(&id).expect("an unsent fetch exists").askers.push(asker);
        Some(id)
    }

    fn fetch(&mut self, asker: (Caller, usize)) -> FetchId {
        self.numbered += 1;
        self.fetches.insert(FetchId(self.numbered), Fetch { askers: vec![asker], request: None });
        FetchId(self.numbered)
    }

    fn send(
        &mut self,
        Unsent { id, host, ticket, query, .. }: Unsent,
        links: &mut Links,
        now: Time,
    ) {
        let request =
            links.ask(host, Request::Query(ticket, Arc::new(query)), Purpose::Query(id), now);
        self.fetches.get_mut(&id).expect("an unsent fetch exists").request = Some(request);
    }
}

/// Whether the answer would be the same whoever asked.
fn is_impersonal(query: &Query) -> bool {
    match query {
        Query::Read { asks, .. } => asks
            .iter()
            .all(|ask| ask.turn == Turn::None && matches!(ask.want, Want::Exact | Want::Within(_))),
        Query::Confirm { facts, .. } => facts.is_empty(),
        Query::Extend { .. } => false,
    }
}

impl Gateway {
    pub(super) fn scatter(
        &mut self,
        caller: Caller,
        ticket: Ticket,
        queries: Vec<(HostId, Query)>,
        now: Time,
    ) {
        let in_crowd = self.parks.is_in_crowd(ticket);
        let confirms = matches!(queries[0].1, Query::Confirm { .. });
        let mut parts = Vec::with_capacity(queries.len());
        for (slot, (host, query)) in queries.into_iter().enumerate() {
            let may_merge = in_crowd && is_impersonal(&query);
            let merged =
                may_merge.then(|| self.queries.merge((caller, slot), host, &query)).flatten();
            let id = merged.unwrap_or_else(|| {
                let id = self.queries.fetch((caller, slot));
                let unsent = Unsent { id, host, ticket, query, send_at: now + GATHER_FOR };
                match may_merge && self.queries.unsent.len() < UNSENT {
                    true => self.queries.unsent.push(unsent),
                    false => self.queries.send(unsent, &mut self.links, now),
                }
                id
            });
            parts.push((id, None));
        }
        self.queries.gathers.insert(caller, Gather { ticket, confirms, parts });
    }

    pub(super) fn poll_queries(&mut self, now: Time) {
        while self.queries.next_timer() <= now {
            let unsent = self.queries.unsent.remove(0);
            self.queries.send(unsent, &mut self.links, now);
        }
    }

    /// Takes in a host's answer, or the host that could not be reached.
    pub(super) fn gather(&mut self, id: FetchId, answer: Result<Answer, HostId>, now: Time) {
        let Some(Fetch { askers, .. }) = self.queries.fetches.remove(&id) else { return };
        let answers = std::iter::repeat_n(answer, askers.len());
        for ((caller, slot), answer) in askers.into_iter().zip(answers) {
            match answer {
                Ok(answer) => self.fill(caller, slot, answer, now),
                Err(host) => {
                    self.queries.abandon(caller, &mut self.links);
                    self.answer(caller, Response::Unreachable(host), now);
                }
            }
        }
    }

    fn fill(&mut self, caller: Caller, slot: usize, answer: Answer, now: Time) {
        let Some(gather) = self.queries.gathers.get_mut(&caller) else { return };
        gather.parts[slot].1 = Some(answer);
        if gather.parts.iter().any(|(_, answer)| answer.is_none()) {
            return;
        }
        let Gather { ticket, confirms, parts } =
            self.queries.gathers.remove(&caller).expect("it is there");
        let answers: Vec<_> = parts.into_iter().filter_map(|(_, answer)| answer).collect();
        let confirmed = confirms && !answers.contains(&Answer::Conflict);
        self.answer(caller, Response::Answers(answers), now);
        if confirmed {
            self.note_rerun_ended(ticket, Ending::Finished { took: Vec::new() }, now);
        }
    }
}
