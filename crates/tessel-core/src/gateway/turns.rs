//! Keeping turns alive for the workers that are using them, and for no others.
//!
//! A host lets a ticket's turns lapse unless its gateway renews them. The gateway renews them while
//! the call is waiting for a host or its worker is being heard from, so a paused or dead worker
//! soon loses them. So does a call whose host has gone silent, since others may still reach theirs,
//! and a body that never ends. How soon depends on the call's [standing](super::standing).
//!
//! A call that only stands in line needs no renewing: its query is repeated, and that keeps its place.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::activity::Stage;
use tessel_wire::host::Request;
use tessel_wire::worker::Response;
use tessel_wire::{Ask, HostId, Key, Query, Stamp, Ticket, Turn, Want, limits};

use super::activity::Glimpse;
use super::standing::{Registrar, Standing};
use super::{Caller, Gateway, Open, straddle};
use crate::Time;
use crate::node::ConnId;

const RENEW_EVERY: Duration = Duration::from_millis(20);
/// The most that one connection counts for in a crowd, so that it cannot slow the others by itself.
const MOST_OF_A_CROWD: usize = 8;

/// A call that may hold turns.
#[derive(Clone, Debug)]
struct Call {
    conn: ConnId,
    standing: Standing,
    hosts: Vec<HostId>,
    /// The hosts that it has sent anything to, turns or not.
    needs: Vec<HostId>,
    began: Time,
    /// How many turns it has asked for.
    asked: usize,
    /// Whether its ticket was too old to believe, and it has had no answer since.
    is_doubted: bool,
    /// Whether it has no turn to keep, but only a query in its hosts' lines.
    is_in_line: bool,
    open: u32,
    answered: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Turns {
    calls: FxHashMap<Ticket, Call>,
    /// The calls whose turns were taken away, and that have not asked for more.
    lapsed: FxHashMap<Ticket, (ConnId, Standing)>,
    registrar: Registrar,
    swept: Time,
    /// How many reruns have turns at each host, or stand in line for them, as of the last sweep.
    crowds: BTreeMap<HostId, usize>,
}

impl Turns {
    pub fn note_request<T>(&mut self, ticket: Ticket, parts: &[(HostId, T)]) {
        if let Some(call) = self.calls.get_mut(&ticket) {
            (call.open, call.is_in_line) = (call.open + 1, false);
            parts.iter().for_each(|&(host, _)| add_once(&mut call.needs, host));
        }
    }

    pub fn note_response(&mut self, ticket: Ticket, now: Time) {
        if let Some(call) = self.calls.get_mut(&ticket) {
            (call.open, call.answered) = (call.open.saturating_sub(1), now);
            (call.is_doubted, call.is_in_line) = (false, false);
        }
    }

    /// It keeps what it has been granted, while it asks for more.
    pub fn note_through(&mut self, ticket: Ticket) {
        if let Some(call) = self.calls.get_mut(&ticket) {
            call.is_in_line = false;
        }
    }

    pub fn has(&self, ticket: Ticket) -> bool {
        self.calls.contains_key(&ticket)
    }

    /// Has an attempt count as begun at `until`. Says whether it had yet to begin.
    pub fn put_off_attempt(
        &mut self,
        ticket: Ticket,
        attempt: u32,
        until: Time,
        now: Time,
    ) -> bool {
        let call = self.calls.get_mut(&ticket).filter(|call| call.standing.attempt != attempt);
        call.map(|call| call.standing.put_off(attempt, until, now)).is_some()
    }

    pub fn is_slow(&self, ticket: Ticket) -> bool {
        self.calls.get(&ticket).is_some_and(|call| call.standing.is_slow)
    }

    pub fn note_slow(&mut self, ticket: Ticket) {
        if let Some(call) = self.calls.get_mut(&ticket) {
            call.standing.is_slow = true;
        }
    }

    pub fn of(&self, conn: ConnId) -> Vec<Ticket> {
        let calls = self.calls.iter().map(|(&ticket, call)| (ticket, call.conn));
        let lapsed = self.lapsed.iter().map(|(&ticket, &(conn, _))| (ticket, conn));
        calls.chain(lapsed).filter(|&(_, of)| of == conn).map(|(ticket, _)| ticket).collect()
    }

    pub fn glimpses(&self) -> impl Iterator<Item = Glimpse<'_>> {
        self.calls.iter().map(|(&ticket, call)| Glimpse {
            ticket,
            conn: Some(call.conn),
            since: call.began,
            attempt: call.standing.attempt,
            stage: if call.open == 0 { Stage::Body } else { Stage::Reading },
            hosts: &call.needs,
        })
    }

    fn count_crowds(&self) -> BTreeMap<HostId, usize> {
        let mut of_conn = FxHashMap::<(HostId, ConnId), usize>::default();
        for call in self.calls.values().filter(|call| call.standing.attempt > 1) {
            call.hosts.iter().for_each(|&host| *of_conn.entry((host, call.conn)).or_default() += 1);
        }
        let mut reruns = BTreeMap::<HostId, usize>::new();
        for ((host, _), count) in of_conn {
            *reruns.entry(host).or_default() += count.min(MOST_OF_A_CROWD);
        }
        reruns
    }

    pub fn crowd(&self, host: HostId) -> usize {
        self.crowds.get(&host).map_or(0, |&crowd| crowd.min(self.calls.len()))
    }

    /// The connections that have more than their share.
    fn greedy(&self) -> Vec<ConnId> {
        let asked = self.calls.values().map(|call| (call.conn, call.asked));
        let asked = asked.chain(self.lapsed.values().map(|&(conn, _)| (conn, 1)));
        if self.calls.values().map(|it| it.asked).sum::<usize>() + self.lapsed.len()
            <= limits::TURNS
        {
            return Vec::new();
        }
        let mut totals = BTreeMap::<ConnId, usize>::new();
        asked.for_each(|(conn, count)| *totals.entry(conn).or_default() += count);
        totals.retain(|_, total| *total > limits::TURNS);
        totals.into_keys().collect()
    }

    pub fn next_timer(&self) -> Time {
        if self.calls.is_empty() { Time::NEVER } else { self.swept + RENEW_EVERY }
    }
}

impl Call {
    fn new(conn: ConnId, standing: Standing, now: Time) -> Self {
        let (hosts, needs) = Default::default();
        let (asked, open, is_doubted, is_in_line) = Default::default();
        let (began, answered) = (now, now);
        Self { conn, standing, hosts, needs, began, asked, is_doubted, is_in_line, open, answered }
    }

    /// Whether its body runs or its reads flow. If not, it is being kept waiting.
    fn is_working(&self, now: Time) -> bool {
        self.open == 0 || now - self.answered < RENEW_EVERY
    }
}

fn wants_turn(ask: &Ask) -> bool {
    ask.turn != Turn::None || matches!(ask.want, Want::Item { .. } | Want::Guess | Want::Turn(_))
}

/// Whether a call with turns at no host but `hosts` has none to renew until these are answered.
fn holds_nothing_meanwhile(queries: &[(HostId, Query)], hosts: &[HostId]) -> bool {
    let is_first = |(_, query): &(_, Query)| matches!(query, Query::Read { at: Stamp::NEVER, .. });
    (matches!(queries, [only] if is_first(only)) || straddle::is_straddle(queries))
        && queries.iter().filter(|(host, _)| hosts.contains(host)).count() == hosts.len()
}

fn add_once<T: PartialEq>(list: &mut Vec<T>, item: T) {
    if !list.contains(&item) {
        list.push(item);
    }
}

impl Gateway {
    /// Workers may be about to move here, with calls that have long stood in line.
    pub fn expect_movers(&mut self, now: Time) {
        self.turns.registrar.note_upset(now);
    }

    /// A query or a commit has ended, which began at `since`.
    pub(super) fn note_answer(&mut self, ticket: Ticket, since: Time, now: Time) {
        match self.turns.has(ticket) {
            true => self.turns.note_response(ticket, now),
            false => self.turns.registrar.note_answer(ticket, since, self.clock.read(now), now),
        }
    }

    /// The ticket that hosts know a call by.
    pub(super) fn rank(&mut self, ticket: Ticket, now: Time) -> Ticket {
        match self.turns.calls.get(&ticket) {
            Some(call) => call.standing.rank,
            None => self.turns.registrar.rank(ticket, self.clock.read(now), now),
        }
    }

    /// One that has no turns is as young as can be, however long it waited to be sent. Otherwise it
    /// would go through the gaps that hosts keep for their readers.
    pub(super) fn commit_rank(&mut self, ticket: Ticket, now: Time) -> Ticket {
        match self.turns.calls.get(&ticket) {
            Some(call) => call.standing.rank,
            None => Ticket { drawn: self.clock.draw(now), ..ticket },
        }
    }

    /// These queries are about to be sent.
    pub(super) fn note_query(
        &mut self,
        conn: ConnId,
        (ticket, attempt): (Ticket, u32),
        queries: &[(HostId, Query)],
        now: Time,
    ) {
        for (host, query) in queries {
            let Query::Read { asks, .. } = query else { continue };
            if let asked @ 1.. = asks.iter().filter(|ask| wants_turn(ask)).count() {
                let call = self.enlist(conn, (ticket, attempt), now);
                call.asked += asked;
                add_once(&mut call.hosts, *host);
            }
        }
        let Some(call) = self.turns.calls.get_mut(&ticket) else { return };
        call.conn = conn;
        call.standing.note_attempt(attempt, now);
        if let Some(length) = call.standing.long_lease() {
            let prolong = Request::Prolong(call.standing.rank, length);
            queries.iter().for_each(|&(host, _)| self.links.tell(host, prolong.clone()));
        }
        let is_in_line = call.open == 0 && holds_nothing_meanwhile(queries, &call.hosts);
        self.turns.note_request(ticket, queries);
        self.turns.calls.entry(ticket).and_modify(|call| call.is_in_line = is_in_line);
    }

    /// A rerun's ticket was drawn when it parked. If it were that old, it would take the loans of
    /// those who are about to commit.
    pub(super) fn note_woken(&mut self, ticket: Ticket, now: Time) {
        if let Some(call) = self.turns.calls.get_mut(&ticket) {
            (call.standing.rank.drawn, call.is_doubted) = (self.clock.draw(now), false);
        }
    }

    pub(super) fn return_turn(&mut self, ticket: Ticket, key: Key) {
        if let Some(call) = self.turns.calls.get(&ticket) {
            self.links.tell(key.host(), Request::Return(call.standing.rank, key));
        }
    }

    /// Ends a ticket's turns, and its standing. The hosts in `ended` have seen to it themselves.
    pub(super) fn end_turns(&mut self, ticket: Ticket, ended: &[HostId]) {
        self.vacate(ticket, ended);
        self.turns.lapsed.remove(&ticket);
    }

    /// Ends a ticket's turns, but not its standing.
    pub(super) fn lapse(&mut self, ticket: Ticket) {
        if let Some(Call { conn, standing, .. }) = self.vacate(ticket, &[]) {
            self.turns.lapsed.insert(ticket, (conn, standing));
        }
    }

    pub(super) fn poll_turns(&mut self, now: Time) {
        if now < self.turns.next_timer() {
            return;
        }
        (self.turns.swept, self.turns.crowds) = (now, self.turns.count_crowds());
        self.reconsider(now);
        self.renew(now);
        let (mut silent, mut overrun) = (BTreeSet::new(), BTreeSet::new());
        for (&ticket, call) in &mut self.turns.calls {
            let quiet = now - call.answered.max(self.conns[&call.conn].heard);
            if call.open == 0 && quiet > call.standing.grace {
                silent.insert(call.conn);
            }
            if call.is_working(now) && call.standing.work(RENEW_EVERY) {
                overrun.insert((ticket, call.conn));
            }
        }
        for (ticket, conn) in overrun {
            self.bounce(conn, [ticket].into(), now);
            let (_, standing) = self.turns.lapsed.get_mut(&ticket).expect("it has just lapsed");
            standing.go_to_the_back(&mut self.clock, now);
        }
        // Its calls that are only in line go too, or each would hold that line up in its turn.
        // On a starved machine most workers are silent at once, so one pass finds the calls of all.
        let mut unheard = BTreeMap::<ConnId, BTreeSet<Ticket>>::new();
        for (&ticket, Call { conn, standing, .. }) in &self.turns.calls {
            if silent.contains(conn) && now - self.conns[conn].heard > standing.grace {
                unheard.entry(*conn).or_default().insert(ticket);
            }
        }
        unheard.into_iter().for_each(|(conn, tickets)| self.bounce(conn, tickets, now));
        for conn in self.turns.greedy() {
            self.bounce(conn, self.turns.of(conn).into_iter().collect(), now);
            self.turns.lapsed.retain(|_, (of, _)| *of != conn);
        }
    }

    fn enlist(&mut self, conn: ConnId, (ticket, attempt): (Ticket, u32), now: Time) -> &mut Call {
        let Turns { calls, lapsed, registrar, .. } = &mut self.turns;
        calls.entry(ticket).or_insert_with(|| match lapsed.remove(&ticket) {
            Some((_, earned)) => Call::new(conn, earned, now),
            None => {
                let rank = registrar.rank(ticket, self.clock.read(now), now);
                registrar.forget(ticket);
                let call = Call::new(conn, Standing::new(rank, attempt, now), now);
                Call { is_doubted: rank != ticket, ..call }
            }
        })
    }

    /// A worker may notice an upset before its new node does. Its calls then start afresh.
    fn reconsider(&mut self, now: Time) {
        let (Turns { calls, registrar, .. }, clock) = (&self.turns, self.clock.read(now));
        let doubted = calls.iter().filter(|(_, call)| call.is_doubted);
        let wronged = doubted.filter(|&(&ticket, _)| registrar.believes(ticket, clock, now));
        for (ticket, conn) in wronged.map(|(&it, call)| (it, call.conn)).collect::<Vec<_>>() {
            self.bounce(conn, [ticket].into(), now);
            self.turns.lapsed.remove(&ticket);
        }
    }

    fn renew(&mut self, now: Time) {
        let mut renewals = BTreeMap::<HostId, Vec<Ticket>>::new();
        let is_due = |call: &&Call| !call.is_in_line && now - call.began >= RENEW_EVERY;
        for call in self.turns.calls.values().filter(is_due) {
            if call.open > 0 && !call.needs.iter().all(|&host| self.links.is_sound(host, now)) {
                continue;
            }
            for &host in &call.hosts {
                renewals.entry(host).or_default().push(call.standing.rank);
            }
        }
        for (host, ranks) in renewals {
            self.links.tell(host, Request::Renew(ranks));
        }
    }

    /// Takes some of a connection's calls out of line, and their turns away. They keep their standing.
    fn bounce(&mut self, conn: ConnId, chosen: BTreeSet<Ticket>, now: Time) {
        let in_line = self.conns[&conn].open.iter().filter_map(|(&id, open)| match open {
            Open::Query(ticket, _) if chosen.contains(ticket) => Some(Caller { conn, id }),
            _ => None,
        });
        for caller in in_line.collect::<Vec<_>>() {
            self.queries.abandon(caller, &mut self.links);
            self.answer(caller, Response::Again, now);
        }
        chosen.into_iter().for_each(|ticket| self.lapse(ticket));
    }

    fn vacate(&mut self, ticket: Ticket, ended: &[HostId]) -> Option<Call> {
        self.convoys.go_on_without(ticket);
        let call = self.turns.calls.remove(&ticket)?;
        for &host in call.hosts.iter().filter(|host| !ended.contains(host)) {
            self.links.tell(host, Request::Leave(call.standing.rank));
        }
        Some(call)
    }
}

#[test]
fn a_ticket_that_has_left_cannot_go_first_again() {
    use tessel_wire::worker::{FromWorker, Request};
    use tessel_wire::{ClusterMap, NodeId, RequestId, Role, VarId};

    let (host, conn, ticket) = (HostId(1), ConnId(1), Ticket::default());
    let map = ClusterMap { hosts: [(host, vec![NodeId(1)])].into(), ..ClusterMap::default() };
    let mut gateway = Gateway::new(NodeId(2), map.into(), 0);
    gateway.handle_joined(conn, Role::Worker, Time(0));
    let query = |turn| {
        let asks = vec![Ask { key: VarId::root(host).head(), want: Want::Exact, turn }];
        let queries = vec![(host, Query::Read { asks, at: Stamp::NEVER })];
        Request::Query { ticket, attempt: 1, queries }
    };
    let mut goes_first_after = |request, now| {
        gateway.handle_worker(conn, FromWorker { id: RequestId(1), request }, now);
        gateway.rank(ticket, now) == ticket
    };
    assert!(goes_first_after(query(Turn::None), Time(0)));
    let later = Time(0) + Duration::from_secs(1);
    for request in [Request::Cancel, query(Turn::Sole), Request::Cancel] {
        assert!(goes_first_after(request, later));
    }
    for request in [Request::Leave(ticket), query(Turn::None), Request::Cancel, query(Turn::Sole)] {
        assert!(!goes_first_after(request, later));
    }
}
