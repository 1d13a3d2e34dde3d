//! Making new transactions wait their turn when a host has enough to do.
//!
//! Past a host's capacity, more requests in flight only make each one slower. Once that passes the
//! timeouts, they are repeated, fenced and rerun, and throughput collapses. So each host has a
//! [**window**](super::window) of new requests, and the rest wait here, in order, where waiting costs nothing.
//!
//! - Only a call's first request waits. One that holds locks, or has read something that may go
//!   stale, is let through to finish.
//! - A request that is slow gives up its place, so those stuck on one key do not shut out the rest.
//! - A refusal is quick too, and makes a rerun, which does not wait here. So while many reruns stand in a
//!   host's lines, its window is narrow.
//! - One that needs a host that seems to be down waits for that host, and so holds up no other.
//! - Large commits fill a log and its links long before a window. They have a [`Gate`] of their own,
//!   which counts bytes, so that small ones pass them.
//! - A request that waits has had no effect. To drop it is as if it had never been read.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::worker::Request;
use tessel_wire::{HostId, Lock, Part, Query, ReadCondition, Timestamp, Want, frame};

use super::window::{self, Window};
use super::{Scheduler, Submitted};
use crate::Time;
use crate::gateway::ids::Caller;
use crate::gateway::transport::Transport;

const SLOW_AFTER: Duration = Duration::from_millis(400);
const SWEEP: Duration = Duration::from_millis(50);

const LARGE_BYTES: usize = 32 << 10;
/// No more large commits go to a host while this much of them is on its way.
const FREIGHT_BYTES: usize = 4 << 20;

/// Where a request waits, and what it counts against.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Gate {
    host: HostId,
    is_for_freight: bool,
}

/// In the order of arrival.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Place(u64);

/// A request, with its bytes.
type Waiter = (Caller, Request, usize);

#[derive(Clone, Debug, Default)]
pub struct Admission {
    /// Each with its bytes, if it is freight.
    admitted: FxHashMap<Caller, (HostId, Time, Option<usize>)>,
    windows: FxHashMap<HostId, Window>,
    freight: FxHashMap<HostId, usize>,
    /// Only open requests, so the limits on connections bound it. No line is empty.
    waiting: BTreeMap<Gate, BTreeMap<Place, Waiter>>,
    places: FxHashMap<Caller, (Gate, Place)>,
    last: Place,
    swept: Time,
}

impl Admission {
    pub fn note_closed(&mut self, caller: Caller, now: Time) {
        let counted = "an admitted request is counted";
        match self.admitted.remove(&caller) {
            Some((host, _, Some(bytes))) => *self.freight.get_mut(&host).expect(counted) -= bytes,
            Some((host, since, None)) => {
                let others_wait = self.waiting.contains_key(&Gate { host, is_for_freight: false });
                self.windows.get_mut(&host).expect(counted).note_left(since, others_wait, now);
            }
            None => {}
        }
    }

    /// Says whether the request was waiting here.
    pub fn withdraw(&mut self, caller: Caller) -> bool {
        self.places.get(&caller).copied().map(|(gate, place)| self.take(gate, place)).is_some()
    }

    fn wait(&mut self, gate: Gate, place: Place, waiter: Waiter) {
        self.places.insert(waiter.0, (gate, place));
        self.waiting.entry(gate).or_default().insert(place, waiter);
    }

    fn take(&mut self, gate: Gate, place: Place) -> Waiter {
        let line = self.waiting.get_mut(&gate).expect("a waiting request has a line");
        let waiter = line.remove(&place).expect("a waiting request has a place");
        if line.is_empty() {
            self.waiting.remove(&gate);
        }
        self.places.remove(&waiter.0);
        waiter
    }

    pub fn next_timer(&self) -> Time {
        if self.waiting.is_empty() { Time::NEVER } else { self.swept + SWEEP }
    }

    fn admit(&mut self, caller: Caller, host: HostId, freight: Option<usize>, now: Time) {
        self.admitted.insert(caller, (host, now, freight));
        match freight {
            Some(bytes) => *self.freight.entry(host).or_default() += bytes,
            None => self.windows.entry(host).or_default().in_flight += 1,
        }
    }

    fn in_flight(&self, host: HostId) -> usize {
        self.windows.get(&host).map_or(0, |window| window.in_flight)
    }

    fn load(&self, host: HostId) -> usize {
        let line = self.waiting.get(&Gate { host, is_for_freight: false });
        self.in_flight(host) + line.map_or(0, BTreeMap::len)
    }

    fn first_place(&self, gate: Gate) -> Option<Place> {
        self.waiting.get(&gate)?.keys().next().copied()
    }

    fn pass_over_slow(&mut self, now: Time) {
        self.swept = now;
        let slow = self.admitted.iter().filter(|(_, (_, since, _))| now - *since > SLOW_AFTER);
        for caller in slow.map(|(&caller, _)| caller).collect::<Vec<_>>() {
            self.note_closed(caller, now);
        }
    }
}

impl Scheduler {
    /// Lets a query or a commit start, or queues it until its host has room.
    pub(super) fn admit(
        &mut self,
        caller: Caller,
        request: Request,
        bytes: usize,
        transport: &mut Transport,
        now: Time,
    ) -> Submitted {
        let freight = self.freight(&request, bytes);
        if freight.is_some() || self.is_new(&request) {
            let host = self.bottleneck(&request, freight.is_some(), transport, now);
            let gate = Gate { host, is_for_freight: freight.is_some() };
            if self.admission.waiting.contains_key(&gate) || !self.has_room_at(gate, transport) {
                self.admission.last.0 += 1;
                self.admission.wait(gate, self.admission.last, (caller, request, bytes));
                return Submitted::Queued;
            }
            self.admission.admit(caller, host, freight, now);
        }
        Submitted::Start(request)
    }

    /// Returns the gates at which requests wait, to be passed to [`Self::next_admitted`].
    pub fn poll_admission(&mut self, now: Time) -> Vec<Gate> {
        if now >= self.admission.next_timer() {
            self.admission.pass_over_slow(now);
        }
        self.admission.waiting.keys().copied().collect()
    }

    /// The next request at `gate` that may start.
    pub fn next_admitted(
        &mut self,
        gate: Gate,
        transport: &mut Transport,
        now: Time,
    ) -> Option<(Caller, Request)> {
        // Those for a host that cannot be reached go on, to be told so.
        while self.has_room_at(gate, transport) || transport.is_unreachable(gate.host, now) {
            let place = self.admission.first_place(gate)?;
            let (caller, request, bytes) = self.admission.take(gate, place);
            // Another of its hosts may have gone down while it waited.
            let worst = self.bottleneck(&request, gate.is_for_freight, transport, now);
            if !transport.is_sound(worst, now) && transport.is_sound(gate.host, now) {
                self.admission.wait(Gate { host: worst, ..gate }, place, (caller, request, bytes));
                continue;
            }
            self.admission.admit(caller, gate.host, self.freight(&request, bytes), now);
            return Some((caller, request));
        }
        None
    }

    fn has_room_at(&self, Gate { host, is_for_freight }: Gate, transport: &Transport) -> bool {
        match is_for_freight {
            true => self.admission.freight.get(&host).is_none_or(|&bytes| bytes < FREIGHT_BYTES),
            false => self.admission.in_flight(host) < self.window(host, transport),
        }
    }

    /// What a large commit weighs, if it may wait: it holds no lock, and has no references.
    fn freight(&self, request: &Request, bytes: usize) -> Option<usize> {
        let Request::Commit { priority, parts, .. } = request else { return None };
        let may_wait =
            || parts.iter().all(|(_, it)| has_no_refs(it)) && !self.calls.contains_key(priority);
        (bytes >= LARGE_BYTES && may_wait()).then_some(bytes)
    }

    fn window(&self, host: HostId, Transport { node, map, .. }: &Transport) -> usize {
        let is_home = map.hosts.get(&host).is_some_and(|it| it.first() == Some(node));
        let share = window::share(map.members.len(), is_home);
        if window::is_crowd(self.crowd(host), share) {
            return window::NARROWEST;
        }
        share + self.admission.windows.get(&host).map_or(0, |window| window.extra())
    }

    fn is_new(&self, request: &Request) -> bool {
        match request {
            Request::Query { priority, queries, .. } => {
                queries.iter().all(|(_, query)| is_first_read(query))
                    && !self.calls.contains_key(priority)
            }
            Request::Commit { priority, parts, .. } => {
                parts.iter().all(|(_, part)| is_blind(part)) && !self.calls.contains_key(priority)
            }
            _ => false,
        }
    }

    /// The one host that a request counts against: one that seems to be down, or else the busiest,
    /// or for freight the one that is sent most.
    fn bottleneck(
        &mut self,
        request: &Request,
        is_freight: bool,
        transport: &mut Transport,
        now: Time,
    ) -> HostId {
        let mut strain = |host, part: Option<&Part>| {
            let load = part.filter(|_| is_freight).map(frame::encoded_len);
            (!transport.is_sound(host, now), load.unwrap_or_else(|| self.admission.load(host)))
        };
        let host = match request {
            Request::Query { queries, .. } => {
                queries.iter().map(|it| it.0).max_by_key(|&host| strain(host, None))
            }
            Request::Commit { parts, .. } => {
                parts.iter().max_by_key(|(host, part)| strain(*host, Some(part))).map(|it| it.0)
            }
            _ => None,
        };
        host.expect("a query or a commit names a host")
    }
}

/// Takers are let through, since they work off a backlog and wait in the host's own lines.
fn is_first_read(query: &Query) -> bool {
    let Query::Read { asks, at: Timestamp::NEVER } = query else { return false };
    asks.iter()
        .all(|ask| ask.lock == Lock::None && matches!(ask.want, Want::Exact | Want::Within(_)))
}

fn is_blind(part: &Part) -> bool {
    part.conditions.iter().all(|condition| matches!(condition, ReadCondition::Within(..)))
        && has_no_refs(part)
}

/// One with references must not be overtaken by its worker's word that it has dropped them.
fn has_no_refs(part: &Part) -> bool {
    part.refs().next().is_none()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tessel_wire::host::{self, FromHost, Reply, ToHost, Vote};
    use tessel_wire::peer::PeerMessage;
    use tessel_wire::worker::{FromWorker, Response};
    use tessel_wire::*;

    use super::window::{HOST_WINDOW, QUICK};
    use super::*;
    use crate::gateway::Gateway;
    use crate::io::ConnId;

    const CONN: ConnId = ConnId(1);
    const BUSY: HostId = HostId(1);
    const IDLE: HostId = HostId(2);

    /// A gateway that has been sent three more commits for one host than it has room for.
    fn swamped() -> (Gateway, Vec<ToHost>) {
        let hosts = [BUSY, IDLE].map(|host| (host, vec![NodeId(host.0)])).into();
        let map = Arc::new(ClusterMap { hosts, ..ClusterMap::default() });
        let mut gateway = Gateway::new(NodeId(3), map, 0);
        gateway.handle_joined(CONN, Role::Worker, Time(0));
        (1..=HOST_WINDOW as u64 + 3).for_each(|number| commit(&mut gateway, number, BUSY));
        let sent = commits(&mut gateway, Time(0));
        assert_eq!(sent.len(), HOST_WINDOW);
        (gateway, sent)
    }

    fn commit(gateway: &mut Gateway, number: u64, host: HostId) {
        commit_on(gateway, number, &[host]);
    }

    fn commit_on(gateway: &mut Gateway, number: u64, hosts: &[HostId]) {
        let add = |host| vec![Write::Add(VarId::root(host).head(), 1)];
        let part = |&host| (host, Part { writes: add(host), ..Part::default() });
        let id = TxId::new(Timestamp(number), SessionId(1), hosts.iter().copied());
        let parts = hosts.iter().map(part).collect();
        let request = Request::Commit { id, priority: Priority::default(), parts };
        gateway.handle_worker(CONN, FromWorker { id: RequestId(number), request }, Time(0));
    }

    fn commits(gateway: &mut Gateway, now: Time) -> Vec<ToHost> {
        let mut out = Vec::new();
        gateway.poll(now);
        gateway.take_outgoing(now, &mut out);
        let commit = |message| match message {
            PeerMessage::ToHost(it @ ToHost { request: host::Request::Commit(_), .. }) => Some(it),
            _ => None,
        };
        out.into_iter().filter_map(|outgoing| commit(outgoing.message)).collect()
    }

    #[test]
    fn an_answer_lets_in_the_next_that_is_still_wanted() {
        let (mut gateway, sent) = swamped();
        let next = HOST_WINDOW as u64 + 1;
        let cancel = FromWorker { id: RequestId(next), request: Request::Cancel };
        gateway.handle_worker(CONN, cancel, Time(0));
        let reply = Reply::Vote(Vote::Committed(Timestamp(9)));
        let vote =
            FromHost { host: BUSY, id: sent[0].id, term: Term(2), clock: Timestamp(9), reply };
        gateway.handle_host(NodeId(1), vote, Time(0));

        let sent = commits(&mut gateway, Time(0));
        let [ToHost { request: host::Request::Commit(proposal), .. }] = &sent[..] else {
            panic!("one commit, not {sent:?}");
        };
        assert_eq!(proposal.id.born, Timestamp(next + 1));
    }

    #[test]
    fn a_window_grows_while_answers_are_quick_and_falls_back_to_its_share_when_they_are_slow() {
        let (mut gateway, mut sent) = swamped();
        (1000..8000).for_each(|number| commit(&mut gateway, number, BUSY));
        let (mut now, mut sizes) = (Time(0), Vec::new());
        for took in [[QUICK; 2].as_slice(), &[2 * QUICK; 8]].concat() {
            now = now + took;
            for ToHost { id, .. } in sent {
                let reply = Reply::Vote(Vote::Committed(Timestamp(9)));
                let vote = FromHost { host: BUSY, id, term: Term(2), clock: Timestamp(9), reply };
                gateway.handle_host(NodeId(1), vote, now);
            }
            sent = commits(&mut gateway, now);
            sizes.push(sent.len() - HOST_WINDOW);
        }
        assert_eq!(sizes, [96, 216, 108, 54, 27, 13, 6, 3, 1, 0]);
    }

    #[test]
    fn large_commits_go_a_few_at_a_time_and_small_ones_pass_them() {
        let (mut gateway, _) = swamped();
        let value = Value::from(&vec![0; FREIGHT_BYTES / 4][..]);
        for number in 1000..1010 {
            let writes = vec![Write::Set(VarId::root(IDLE).head(), value.clone())];
            let parts = vec![(IDLE, Part { writes, ..Part::default() })];
            let id = TxId::new(Timestamp(number), SessionId(1), [IDLE]);
            let request = Request::Commit { id, priority: Priority::default(), parts };
            gateway.handle_worker(CONN, FromWorker { id: RequestId(number), request }, Time(0));
        }
        let sent = commits(&mut gateway, Time(0));
        assert_eq!(sent.len(), 4);
        commit(&mut gateway, 2000, IDLE);
        assert_eq!(commits(&mut gateway, Time(0)).len(), 1);

        let reply = Reply::Vote(Vote::Committed(Timestamp(9)));
        let vote =
            FromHost { host: IDLE, id: sent[0].id, term: Term(2), clock: Timestamp(9), reply };
        gateway.handle_host(NodeId(2), vote, Time(0));
        assert_eq!(commits(&mut gateway, Time(0)).len(), 1);
    }

    #[test]
    fn a_busy_host_holds_up_no_other() {
        let (mut gateway, _) = swamped();
        commit(&mut gateway, 1000, IDLE);
        assert!(matches!(commits(&mut gateway, Time(0))[..], [ToHost { host: IDLE, .. }]));
    }

    /// How many of 20 new commits go to a host at which so many connections have 200 reruns in line.
    fn sent_beside_reruns(conns: u64) -> (Gateway, usize) {
        let (mut gateway, _) = swamped();
        (0..conns).for_each(|conn| gateway.handle_joined(ConnId(2 + conn), Role::Worker, Time(0)));
        for number in 2000..2200 {
            let ask =
                Ask { key: VarId::root(IDLE).head(), want: Want::Exact, lock: Lock::Exclusive };
            let queries = vec![(IDLE, Query::Read { asks: vec![ask], at: Timestamp::NEVER })];
            let priority = Priority { drawn: Timestamp(number), session: SessionId(1) };
            let request = Request::Query { priority, attempt: 2, queries };
            let message = FromWorker { id: RequestId(number), request };
            gateway.handle_worker(ConnId(2 + number % conns), message, Time(0));
        }
        gateway.poll(Time(0) + SWEEP);
        (3000..3020).for_each(|number| commit(&mut gateway, number, IDLE));
        let sent = commits(&mut gateway, Time(0) + SWEEP).len();
        (gateway, sent)
    }

    #[test]
    fn a_host_with_a_crowd_of_reruns_is_sent_few_new_calls_until_they_have_gone() {
        let (mut gateway, sent) = sent_beside_reruns(50);
        assert_eq!(sent, window::NARROWEST);
        (0..50).for_each(|conn| gateway.handle_left(ConnId(2 + conn), Time(0) + SWEEP));
        assert_eq!(commits(&mut gateway, Time(0) + SWEEP).len(), 20 - sent);
    }

    #[test]
    fn one_connection_is_no_crowd() {
        assert_eq!(sent_beside_reruns(1).1, 20);
    }

    #[test]
    fn slow_requests_give_up_their_places() {
        let (mut gateway, _) = swamped();
        assert_eq!(commits(&mut gateway, Time(0) + SLOW_AFTER + SWEEP).len(), 3);
    }

    #[test]
    fn a_cancelled_request_is_neither_kept_nor_run_under_its_reused_id() {
        let (mut gateway, _) = swamped();
        commit_on(&mut gateway, 1000, &[BUSY, IDLE]);
        let cancel = FromWorker { id: RequestId(1000), request: Request::Cancel };
        gateway.handle_worker(CONN, cancel, Time(0));
        commit(&mut gateway, 1000, BUSY);
        assert_eq!(gateway.scheduler.admission.load(BUSY), HOST_WINDOW + 4);
        let sent = commits(&mut gateway, Time(0) + SLOW_AFTER + SWEEP);
        assert_eq!(sent.iter().map(|it| it.host).collect::<Vec<_>>(), [BUSY; 4]);
    }

    #[test]
    fn requests_that_also_need_a_dead_host_hold_up_no_others() {
        let (mut gateway, _) = swamped();
        (1000..2000).for_each(|number| commit_on(&mut gateway, number, &[BUSY, IDLE]));
        gateway.handle_peer_lost(NodeId(IDLE.0), Time(0));
        (2000..3000).for_each(|number| commit_on(&mut gateway, number, &[BUSY, IDLE]));
        commit(&mut gateway, 3000, BUSY);
        assert_eq!(commits(&mut gateway, Time(0) + SLOW_AFTER + SWEEP).len(), 4);
    }

    #[test]
    fn a_long_line_does_not_delay_word_that_its_host_is_unreachable() {
        let (mut gateway, _) = swamped();
        commit(&mut gateway, 999, IDLE);
        gateway.handle_peer_lost(NodeId(IDLE.0), Time(0));
        (1000..8000).for_each(|number| commit(&mut gateway, number, IDLE));
        (1..=130).for_each(|sweep| drop(commits(&mut gateway, Time(0) + SWEEP * sweep)));
        let responses = gateway.take_responses().map(|(_, message)| message.response);
        assert_eq!(responses.filter(|it| *it == Response::Unreachable(IDLE)).count(), 7000);
    }
}
