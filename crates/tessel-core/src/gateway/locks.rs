//! Keeping locks alive for the workers that are using them, and for no others.
//!
//! A host lets a priority's locks lapse unless its gateway renews them. The gateway renews them while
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
use tessel_wire::{Ask, HostId, Key, Lock, Priority, Query, Timestamp, Want, limits};

use super::activity::Glimpse;
use super::standing::{Registrar, Standing};
use super::{Caller, Gateway, Open, straddle};
use crate::Time;
use crate::io::ConnId;

const RENEW_EVERY: Duration = Duration::from_millis(20);
/// The most that one connection counts for in a crowd, so that it cannot slow the others by itself.
const MOST_OF_A_CROWD: usize = 8;

/// A call that may hold locks.
#[derive(Clone, Debug)]
struct Call {
    conn: ConnId,
    standing: Standing,
    hosts: Vec<HostId>,
    /// The hosts that it has sent anything to, locks or not.
    needs: Vec<HostId>,
    began: Time,
    /// How many turns it has asked for.
    asked: usize,
    /// Whether its priority was too old to believe, and it has had no answer since.
    is_doubted: bool,
    /// Whether it has no lock to keep, but only a query in its hosts' lines.
    is_in_line: bool,
    open: u32,
    answered: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Locks {
    calls: FxHashMap<Priority, Call>,
    /// The calls whose locks were taken away, and that have not asked for more.
    lapsed: FxHashMap<Priority, (ConnId, Standing)>,
    registrar: Registrar,
    swept: Time,
    /// How many reruns have locks at each host, or stand in line for them, as of the last sweep.
    crowds: BTreeMap<HostId, usize>,
}

impl Locks {
    pub fn note_request<T>(&mut self, priority: Priority, parts: &[(HostId, T)]) {
        if let Some(call) = self.calls.get_mut(&priority) {
            (call.open, call.is_in_line) = (call.open + 1, false);
            parts.iter().for_each(|&(host, _)| add_once(&mut call.needs, host));
        }
    }

    pub fn note_response(&mut self, priority: Priority, now: Time) {
        if let Some(call) = self.calls.get_mut(&priority) {
            (call.open, call.answered) = (call.open.saturating_sub(1), now);
            (call.is_doubted, call.is_in_line) = (false, false);
        }
    }

    /// It keeps what it has been granted, while it asks for more.
    pub fn note_through(&mut self, priority: Priority) {
        if let Some(call) = self.calls.get_mut(&priority) {
            call.is_in_line = false;
        }
    }

    pub fn has(&self, priority: Priority) -> bool {
        self.calls.contains_key(&priority)
    }

    /// Has an attempt count as begun at `until`. Says whether it had yet to begin.
    pub fn put_off_attempt(
        &mut self,
        priority: Priority,
        attempt: u32,
        until: Time,
        now: Time,
    ) -> bool {
        let call = self.calls.get_mut(&priority).filter(|call| call.standing.attempt != attempt);
        call.map(|call| call.standing.put_off(attempt, until, now)).is_some()
    }

    pub fn is_slow(&self, priority: Priority) -> bool {
        self.calls.get(&priority).is_some_and(|call| call.standing.is_slow)
    }

    pub fn note_slow(&mut self, priority: Priority) {
        if let Some(call) = self.calls.get_mut(&priority) {
            call.standing.is_slow = true;
        }
    }

    pub fn of(&self, conn: ConnId) -> Vec<Priority> {
        let calls = self.calls.iter().map(|(&priority, call)| (priority, call.conn));
        let lapsed = self.lapsed.iter().map(|(&priority, &(conn, _))| (priority, conn));
        calls.chain(lapsed).filter(|&(_, of)| of == conn).map(|(priority, _)| priority).collect()
    }

    pub fn glimpses(&self) -> impl Iterator<Item = Glimpse<'_>> {
        self.calls.iter().map(|(&priority, call)| Glimpse {
            priority,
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
            <= limits::LOCKS
        {
            return Vec::new();
        }
        let mut totals = BTreeMap::<ConnId, usize>::new();
        asked.for_each(|(conn, count)| *totals.entry(conn).or_default() += count);
        totals.retain(|_, total| *total > limits::LOCKS);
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

fn wants_lock(ask: &Ask) -> bool {
    ask.lock != Lock::None || matches!(ask.want, Want::Item { .. } | Want::Guess | Want::Lock(_))
}

/// Whether a call with locks at no host but `hosts` has none to renew until these are answered.
fn holds_nothing_meanwhile(queries: &[(HostId, Query)], hosts: &[HostId]) -> bool {
    let is_first =
        |(_, query): &(_, Query)| matches!(query, Query::Read { at: Timestamp::NEVER, .. });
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
        self.locks.registrar.note_upset(now);
    }

    /// A query or a commit has ended, which began at `since`.
    pub(super) fn note_answer(&mut self, priority: Priority, since: Time, now: Time) {
        match self.locks.has(priority) {
            true => self.locks.note_response(priority, now),
            false => self.locks.registrar.note_answer(priority, since, self.clock.read(now), now),
        }
    }

    /// The priority that hosts know a call by.
    pub(super) fn rank(&mut self, priority: Priority, now: Time) -> Priority {
        match self.locks.calls.get(&priority) {
            Some(call) => call.standing.rank,
            None => self.locks.registrar.rank(priority, self.clock.read(now), now),
        }
    }

    /// One that has no locks is as young as can be, however long it waited to be sent. Otherwise it
    /// would go through the gaps that hosts keep for their readers.
    pub(super) fn commit_rank(&mut self, priority: Priority, now: Time) -> Priority {
        match self.locks.calls.get(&priority) {
            Some(call) => call.standing.rank,
            None => Priority { drawn: self.clock.draw(now), ..priority },
        }
    }

    /// These queries are about to be sent.
    pub(super) fn note_query(
        &mut self,
        conn: ConnId,
        (priority, attempt): (Priority, u32),
        queries: &[(HostId, Query)],
        now: Time,
    ) {
        for (host, query) in queries {
            let Query::Read { asks, .. } = query else { continue };
            if let asked @ 1.. = asks.iter().filter(|ask| wants_lock(ask)).count() {
                let call = self.enlist(conn, (priority, attempt), now);
                call.asked += asked;
                add_once(&mut call.hosts, *host);
            }
        }
        let Some(call) = self.locks.calls.get_mut(&priority) else { return };
        call.conn = conn;
        call.standing.note_attempt(attempt, now);
        if let Some(length) = call.standing.long_lease() {
            let prolong = Request::Prolong(call.standing.rank, length);
            queries.iter().for_each(|&(host, _)| self.links.tell(host, prolong.clone()));
        }
        let is_in_line = call.open == 0 && holds_nothing_meanwhile(queries, &call.hosts);
        self.locks.note_request(priority, queries);
        self.locks.calls.entry(priority).and_modify(|call| call.is_in_line = is_in_line);
    }

    /// A rerun's priority was drawn when it parked. If it were that old, it would take the loans of
    /// those who are about to commit.
    pub(super) fn note_woken(&mut self, priority: Priority, now: Time) {
        if let Some(call) = self.locks.calls.get_mut(&priority) {
            (call.standing.rank.drawn, call.is_doubted) = (self.clock.draw(now), false);
        }
    }

    pub(super) fn return_lock(&mut self, priority: Priority, key: Key) {
        if let Some(call) = self.locks.calls.get(&priority) {
            self.links.tell(key.host(), Request::Return(call.standing.rank, key));
        }
    }

    /// Ends a priority's locks, and its standing. The hosts in `ended` have seen to it themselves.
    pub(super) fn end_locks(&mut self, priority: Priority, ended: &[HostId]) {
        self.vacate(priority, ended);
        self.locks.lapsed.remove(&priority);
    }

    /// Ends a priority's locks, but not its standing.
    pub(super) fn lapse(&mut self, priority: Priority) {
        if let Some(Call { conn, standing, .. }) = self.vacate(priority, &[]) {
            self.locks.lapsed.insert(priority, (conn, standing));
        }
    }

    pub(super) fn poll_locks(&mut self, now: Time) {
        if now < self.locks.next_timer() {
            return;
        }
        (self.locks.swept, self.locks.crowds) = (now, self.locks.count_crowds());
        self.reconsider(now);
        self.renew(now);
        let (mut silent, mut overrun) = (BTreeSet::new(), BTreeSet::new());
        for (&priority, call) in &mut self.locks.calls {
            let quiet = now - call.answered.max(self.conns[&call.conn].heard);
            if call.open == 0 && quiet > call.standing.grace {
                silent.insert(call.conn);
            }
            if call.is_working(now) && call.standing.work(RENEW_EVERY) {
                overrun.insert((priority, call.conn));
            }
        }
        for (priority, conn) in overrun {
            self.bounce(conn, [priority].into(), now);
            let (_, standing) = self.locks.lapsed.get_mut(&priority).expect("it has just lapsed");
            standing.go_to_the_back(&mut self.clock, now);
        }
        // Its calls that are only in line go too, or each would hold that line up in its lock.
        // On a starved machine most workers are silent at once, so one pass finds the calls of all.
        let mut unheard = BTreeMap::<ConnId, BTreeSet<Priority>>::new();
        for (&priority, Call { conn, standing, .. }) in &self.locks.calls {
            if silent.contains(conn) && now - self.conns[conn].heard > standing.grace {
                unheard.entry(*conn).or_default().insert(priority);
            }
        }
        unheard.into_iter().for_each(|(conn, priorities)| self.bounce(conn, priorities, now));
        for conn in self.locks.greedy() {
            self.bounce(conn, self.locks.of(conn).into_iter().collect(), now);
            self.locks.lapsed.retain(|_, (of, _)| *of != conn);
        }
    }

    fn enlist(
        &mut self,
        conn: ConnId,
        (priority, attempt): (Priority, u32),
        now: Time,
    ) -> &mut Call {
        let Locks { calls, lapsed, registrar, .. } = &mut self.locks;
        calls.entry(priority).or_insert_with(|| match lapsed.remove(&priority) {
            Some((_, earned)) => Call::new(conn, earned, now),
            None => {
                let rank = registrar.rank(priority, self.clock.read(now), now);
                registrar.forget(priority);
                let call = Call::new(conn, Standing::new(rank, attempt, now), now);
                Call { is_doubted: rank != priority, ..call }
            }
        })
    }

    /// A worker may notice an upset before its new node does. Its calls then start afresh.
    fn reconsider(&mut self, now: Time) {
        let (Locks { calls, registrar, .. }, clock) = (&self.locks, self.clock.read(now));
        let doubted = calls.iter().filter(|(_, call)| call.is_doubted);
        let wronged = doubted.filter(|&(&priority, _)| registrar.believes(priority, clock, now));
        for (priority, conn) in wronged.map(|(&it, call)| (it, call.conn)).collect::<Vec<_>>() {
            self.bounce(conn, [priority].into(), now);
            self.locks.lapsed.remove(&priority);
        }
    }

    fn renew(&mut self, now: Time) {
        let mut renewals = BTreeMap::<HostId, Vec<Priority>>::new();
        let is_due = |call: &&Call| !call.is_in_line && now - call.began >= RENEW_EVERY;
        for call in self.locks.calls.values().filter(is_due) {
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
    fn bounce(&mut self, conn: ConnId, chosen: BTreeSet<Priority>, now: Time) {
        let in_line = self.conns[&conn].open.iter().filter_map(|(&id, open)| match open {
            Open::Query(priority, _) if chosen.contains(priority) => Some(Caller { conn, id }),
            _ => None,
        });
        for caller in in_line.collect::<Vec<_>>() {
            self.queries.abandon(caller, &mut self.links);
            self.answer(caller, Response::Again, now);
        }
        chosen.into_iter().for_each(|priority| self.lapse(priority));
    }

    fn vacate(&mut self, priority: Priority, ended: &[HostId]) -> Option<Call> {
        self.batches.go_on_without(priority);
        let call = self.locks.calls.remove(&priority)?;
        for &host in call.hosts.iter().filter(|host| !ended.contains(host)) {
            self.links.tell(host, Request::Leave(call.standing.rank));
        }
        Some(call)
    }
}

#[test]
fn a_priority_that_has_left_cannot_go_first_again() {
    use tessel_wire::worker::{FromWorker, Request};
    use tessel_wire::{ClusterMap, NodeId, RequestId, Role, VarId};

    let (host, conn, priority) = (HostId(1), ConnId(1), Priority::default());
    let map = ClusterMap { hosts: [(host, vec![NodeId(1)])].into(), ..ClusterMap::default() };
    let mut gateway = Gateway::new(NodeId(2), map.into(), 0);
    gateway.handle_joined(conn, Role::Worker, Time(0));
    let query = |lock| {
        let asks = vec![Ask { key: VarId::root(host).head(), want: Want::Exact, lock }];
        let queries = vec![(host, Query::Read { asks, at: Timestamp::NEVER })];
        Request::Query { priority, attempt: 1, queries }
    };
    let mut goes_first_after = |request, now| {
        gateway.handle_worker(conn, FromWorker { id: RequestId(1), request }, now);
        gateway.rank(priority, now) == priority
    };
    assert!(goes_first_after(query(Lock::None), Time(0)));
    let later = Time(0) + Duration::from_secs(1);
    for request in [Request::Cancel, query(Lock::Exclusive), Request::Cancel] {
        assert!(goes_first_after(request, later));
    }
    for request in
        [Request::Leave(priority), query(Lock::None), Request::Cancel, query(Lock::Exclusive)]
    {
        assert!(!goes_first_after(request, later));
    }
}
