//! Keeping turns alive for the workers that are using them, and for no others.
//!
//! A host lets a ticket's turns lapse unless its gateway renews them. The gateway renews them while
//! the call is waiting for a host or its worker is being heard from, so a paused or dead worker
//! soon loses them. So does a call whose host has gone silent, since others may still reach theirs.
//! A body that never ends loses them too, but each attempt gets longer than the last.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::activity::Stage;
use tessel_wire::host::Request;
use tessel_wire::worker::Response;
use tessel_wire::{HostId, Query, Ticket, Turn, Want, limits};

use super::activity::Glimpse;
use super::{Caller, Gateway, Open};
use crate::Time;
use crate::node::ConnId;

const RENEW_EVERY: Duration = Duration::from_millis(20);
/// Three missed signs of life.
const SILENCE: Duration = Duration::from_millis(65);
/// How long a first attempt's body may run with turns. Each later one has four times as long.
const FIRST_ALLOWANCE: Duration = Duration::from_secs(1);

/// A call that may hold turns.
#[derive(Clone, Debug)]
struct Call {
    conn: ConnId,
    hosts: Vec<HostId>,
    /// The hosts that it has sent anything to, turns or not.
    needs: Vec<HostId>,
    began: Time,
    attempt: u32,
    /// How long this attempt's body has run.
    ran: Duration,
    /// How many turns it has asked for.
    asked: usize,
    open: u32,
    answered: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Turns {
    calls: FxHashMap<Ticket, Call>,
    swept: Time,
}

impl Turns {
    pub fn note_query(
        &mut self,
        conn: ConnId,
        ticket: Ticket,
        attempt: u32,
        queries: &[(HostId, Query)],
        now: Time,
    ) {
        for (host, query) in queries {
            let Query::Read { asks, .. } = query else { continue };
            for ask in asks {
                let takes = matches!(ask.want, Want::Item { .. } | Want::Guess);
                if takes || ask.turn != Turn::None || matches!(ask.want, Want::Turn(_)) {
                    let call = self.calls.entry(ticket).or_insert_with(|| Call::new(conn, now));
                    call.asked += 1;
                    add_once(&mut call.hosts, *host);
                }
            }
        }
        if let Some(call) = self.calls.get_mut(&ticket) {
            if call.attempt != attempt {
                call.ran = Duration::ZERO;
            }
            (call.conn, call.attempt) = (conn, attempt);
        }
        self.note_request(ticket, queries);
    }

    pub fn note_request<T>(&mut self, ticket: Ticket, parts: &[(HostId, T)]) {
        if let Some(call) = self.calls.get_mut(&ticket) {
            call.open += 1;
            parts.iter().for_each(|&(host, _)| add_once(&mut call.needs, host));
        }
    }

    pub fn note_response(&mut self, ticket: Ticket, now: Time) {
        if let Some(call) = self.calls.get_mut(&ticket) {
            (call.open, call.answered) = (call.open.saturating_sub(1), now);
        }
    }

    pub fn has(&self, ticket: Ticket) -> bool {
        self.calls.contains_key(&ticket)
    }

    pub fn of(&self, conn: ConnId) -> Vec<Ticket> {
        self.calls.iter().filter(|(_, call)| call.conn == conn).map(|(&ticket, _)| ticket).collect()
    }

    pub fn glimpses(&self) -> impl Iterator<Item = Glimpse<'_>> {
        self.calls.iter().map(|(&ticket, call)| Glimpse {
            ticket,
            conn: Some(call.conn),
            since: call.began,
            attempt: call.attempt,
            stage: if call.open == 0 { Stage::Body } else { Stage::Reading },
            hosts: &call.needs,
        })
    }

    /// The connections that have more than their share.
    fn greedy(&self) -> Vec<ConnId> {
        if self.calls.values().map(|call| call.asked).sum::<usize>() <= limits::TURNS {
            return Vec::new();
        }
        let mut asked = BTreeMap::<ConnId, usize>::new();
        self.calls.values().for_each(|call| *asked.entry(call.conn).or_default() += call.asked);
        asked
            .into_iter()
            .filter(|&(_, count)| count > limits::TURNS)
            .map(|(conn, _)| conn)
            .collect()
    }

    pub fn next_timer(&self) -> Time {
        if self.calls.is_empty() { Time::NEVER } else { self.swept + RENEW_EVERY }
    }
}

impl Call {
    fn new(conn: ConnId, now: Time) -> Self {
        let (hosts, needs) = Default::default();
        Self {
            conn,
            hosts,
            needs,
            began: now,
            attempt: 0,
            ran: Duration::ZERO,
            asked: 0,
            open: 0,
            answered: now,
        }
    }

    fn allowance(&self) -> Duration {
        FIRST_ALLOWANCE * 4u32.saturating_pow(self.attempt.saturating_sub(1))
    }
}

fn add_once<T: PartialEq>(list: &mut Vec<T>, item: T) {
    if !list.contains(&item) {
        list.push(item);
    }
}

impl Gateway {
    /// Ends a ticket's turns. The hosts in `ended` have seen to it themselves.
    pub(super) fn end_turns(&mut self, ticket: Ticket, ended: &[HostId], now: Time) {
        self.leave_chain(ticket, now);
        let hosts = self.turns.calls.remove(&ticket).into_iter().flat_map(|call| call.hosts);
        for host in hosts.filter(|host| !ended.contains(host)) {
            self.links.tell(host, Request::Leave(ticket));
        }
    }

    pub(super) fn poll_turns(&mut self, now: Time) {
        if now < self.turns.next_timer() {
            return;
        }
        self.turns.swept = now;
        let mut renewals = BTreeMap::<HostId, Vec<Ticket>>::new();
        let (mut silent, mut hung) = (BTreeSet::new(), Vec::new());
        for (&ticket, call) in
            self.turns.calls.iter_mut().filter(|(_, it)| now - it.began >= RENEW_EVERY)
        {
            if call.open == 0 {
                call.ran += RENEW_EVERY;
                if now - call.answered.max(self.conns[&call.conn].heard) > SILENCE {
                    silent.insert(call.conn);
                }
            }
            if call.ran > call.allowance() {
                hung.push(ticket);
            }
            if call.open > 0 && !call.needs.iter().all(|&host| self.links.is_sound(host, now)) {
                continue;
            }
            call.hosts.iter().for_each(|&host| renewals.entry(host).or_default().push(ticket));
        }
        renewals
            .into_iter()
            .for_each(|(host, tickets)| self.links.tell(host, Request::Renew(tickets)));
        hung.into_iter().for_each(|ticket| self.end_turns(ticket, &[], now));
        silent.extend(self.turns.greedy());
        silent.into_iter().for_each(|conn| self.bounce(conn, now));
    }

    /// Takes all of a silent worker's calls out of line, or each would hold it up in its turn.
    fn bounce(&mut self, conn: ConnId, now: Time) {
        let in_line = self.conns[&conn].open.iter().filter_map(|(&id, open)| match open {
            Open::Query(ticket) if self.turns.calls.contains_key(ticket) => {
                Some(Caller { conn, id })
            }
            _ => None,
        });
        for caller in in_line.collect::<Vec<_>>() {
            self.queries.abandon(caller, &mut self.links);
            self.answer(caller, Response::Again, now);
        }
        for ticket in self.turns.of(conn) {
            self.end_turns(ticket, &[], now);
        }
    }
}
