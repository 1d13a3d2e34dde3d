//! Admission, as a gateway's workers and hosts see it.

use std::sync::Arc;

use tessel_base::detector::Detector;
use tessel_wire::host::{self, FromHost, Reply, ToHost, Vote};
use tessel_wire::peer::PeerMessage;
use tessel_wire::worker::{FromWorker, Response};
use tessel_wire::*;

use super::congestion::BUDGET;
use super::large::MAX_LARGE_BYTES;
use super::*;
use crate::Gateway;

const FLOOD: ConnId = ConnId(1);
const LIGHT: ConnId = ConnId(2);
const A: HostId = HostId(1);
const B: HostId = HostId(2);
const HOSTS: u32 = 40;
const MS: Duration = Duration::from_millis(1);

/// A gateway among forty nodes, and the time.
struct Rig {
    /// Whether every node says that calls wait long for its locks.
    is_contended: bool,
    gateway: Gateway,
    now: Time,
    last: u64,
}

impl Rig {
    fn new() -> Self {
        let hosts = (1..=HOSTS).map(|host| (HostId(host), vec![NodeId(host)])).collect();
        let members = (1..=HOSTS).map(|node| (NodeId(node), Member::default())).collect();
        let map = Arc::new(ClusterMap { hosts, members, ..ClusterMap::default() });
        let mut gateway = Gateway::new(NodeId(HOSTS), map, 0);
        [FLOOD, LIGHT]
            .into_iter()
            .for_each(|conn| gateway.handle_joined(conn, Role::Worker, Time(0)));
        let mut rig = Self { is_contended: false, gateway, now: Time(0), last: 0 };
        for conn in [FLOOD, LIGHT] {
            rig.send(conn, Request::Identify(Secret(conn.0)));
        }
        rig
    }

    /// A gateway that has been sent many more commits for `A` than it has room for, and those it
    /// sent.
    fn swamped() -> (Self, Vec<ToHost>) {
        let mut rig = Self::new();
        (0..100).for_each(|_| _ = rig.commit(FLOOD, &[A]));
        let sent = rig.sent();
        assert_eq!(sent.len(), BUDGET.initial as usize);
        (rig, sent)
    }

    fn send(&mut self, conn: ConnId, request: Request) -> RequestId {
        let id = RequestId(self.last);
        self.gateway.handle_worker(conn, FromWorker { id, request }, self.now);
        id
    }

    fn commit(&mut self, conn: ConnId, hosts: &[HostId]) -> RequestId {
        self.write(conn, hosts, |key| Write::Add(key, 1))
    }

    fn write(&mut self, conn: ConnId, hosts: &[HostId], write: impl Fn(Key) -> Write) -> RequestId {
        self.last += 1;
        let part = |host| Part { writes: vec![write(VarId::root(host).head())], ..Part::default() };
        let id = TxId::new(Timestamp(self.last), Secret(conn.0).session(), hosts.iter().copied());
        let parts = hosts.iter().map(|&host| (host, part(host))).collect();
        self.send(conn, Request::Commit { id, priority: Priority::default(), parts })
    }

    fn read(&mut self, conn: ConnId, lock: Lock) {
        self.last += 1;
        let asks = vec![Ask { key: VarId::root(A).head(), want: Want::Exact, lock }];
        let queries = vec![(A, Query::Read { asks, at: Timestamp::NEVER })];
        let priority = Priority { drawn: Timestamp(self.last), session: Secret(conn.0).session() };
        self.send(conn, Request::Query { priority, attempt: 2, queries });
    }

    /// Polls, with a detector that suspects no one, and returns the commits that have left.
    fn sent(&mut self) -> Vec<ToHost> {
        let mut out = Vec::new();
        self.gateway.poll(&mut Detector::default(), self.now);
        self.gateway.take_outgoing(self.now, &mut out);
        let commit = |message| match message {
            PeerMessage::ToHost(
                it @ ToHost {
                    request: host::Request::Commit(_) | host::Request::Prepare(_), ..
                },
            ) => Some(it),
            _ => None,
        };
        out.into_iter().filter_map(|outgoing| commit(outgoing.message)).collect()
    }

    fn answer(&mut self, &ToHost { host, id, .. }: &ToHost) {
        self.reply(host, id, Reply::Vote(Vote::Committed(Timestamp(9))));
    }

    fn vote(&mut self, &ToHost { host, id, .. }: &ToHost) {
        self.reply(host, id, Reply::Vote(Vote::Yes(Timestamp(9))));
    }

    fn reply(&mut self, host: HostId, id: RequestId, reply: Reply) {
        let (term, clock) = (Term(2), Timestamp(9));
        self.gateway.handle_host(
            NodeId(host.0),
            FromHost { host, id, term, clock, reply },
            self.now,
        );
    }

    /// Keeps the gateway flooded with commits for `hosts` in turn, and answers each after a control
    /// interval. Returns how many were in flight after each round.
    fn run(
        &mut self,
        hosts: u32,
        rounds: usize,
        delay: impl Fn(NodeId) -> Duration,
    ) -> Vec<Vec<ToHost>> {
        let mut history = vec![self.sent()];
        for _ in 0..rounds {
            let sent = history.last().expect("there is one").clone();
            while self.gateway.scheduler.admission.entries.len() < 4000 {
                self.commit(FLOOD, &[HostId(1 + self.last as u32 % hosts)]);
            }
            self.now = self.now + timing::CONTROL_INTERVAL;
            for node in (1..HOSTS).map(NodeId) {
                self.gateway.handle_delay(node, delay(node), self.is_contended, self.now);
            }
            let mut next = self.sent();
            sent.iter().for_each(|commit| self.answer(commit));
            next.extend(self.sent());
            history.push(next);
        }
        history
    }

    fn credits(&mut self, conn: ConnId) -> Option<u32> {
        let its = self.gateway.take_responses().filter(|(to, _)| *to == conn);
        its.last().map(|(_, message)| message.credits)
    }
}

/// The number of the connection that sent a commit, and when the commit was born.
fn born(commit: &ToHost) -> (u64, u64) {
    let host::Request::Commit(proposal) = &commit.request else { panic!("{commit:?}") };
    let sender =
        [FLOOD, LIGHT].into_iter().find(|it| Secret(it.0).session() == proposal.id.session);
    (sender.expect("there are two sessions").0, proposal.id.born.0)
}

#[test]
fn an_answer_lets_in_the_next_request_that_is_still_wanted() {
    let (mut rig, sent) = Rig::swamped();
    let next = sent.len() as u64 + 1;
    let cancel = FromWorker { id: RequestId(next), request: Request::Cancel };
    rig.gateway.handle_worker(FLOOD, cancel, rig.now);
    rig.answer(&sent[0]);
    assert_eq!(Vec::from_iter(rig.sent().iter().map(born)), [(FLOOD.0, next + 1)]);
}

#[test]
fn a_cancelled_request_is_neither_kept_nor_run_under_its_reused_id() {
    let (mut rig, sent) = Rig::swamped();
    rig.commit(LIGHT, &[A, B]);
    rig.send(LIGHT, Request::Cancel);
    rig.last -= 1;
    rig.commit(LIGHT, &[A]);
    assert_eq!(rig.gateway.scheduler.admission.entries.len(), 101);
    sent.iter().for_each(|commit| rig.answer(commit));
    let its = rig.sent().into_iter().filter(|commit| born(commit).0 == LIGHT.0);
    assert_eq!(Vec::from_iter(its.map(|commit| commit.host)), [A]);
}

#[test]
fn a_light_session_goes_ahead_of_a_flood() {
    let (mut rig, sent) = Rig::swamped();
    rig.commit(LIGHT, &[A]);
    sent[..2].iter().for_each(|commit| rig.answer(commit));
    assert_eq!(born(&rig.sent()[1]).0, LIGHT.0);
}

#[test]
fn slow_requests_keep_their_places() {
    let (mut rig, _) = Rig::swamped();
    rig.now = rig.now + 3000 * MS;
    assert!(rig.sent().is_empty());
}

/// Host `A` answers nothing, as when its disk has stalled, and its node still answers pings.
#[test]
fn a_stalled_host_soon_holds_up_no_other_not_even_one_that_shares_its_commits() {
    let mut rig = Rig::new();
    (0..100).for_each(|_| _ = rig.commit(FLOOD, &[A, B]));
    for _ in 0..12 {
        rig.sent().iter().filter(|it| it.host == B).for_each(|commit| rig.vote(commit));
        rig.now = rig.now + timing::MIN_TIMEOUT / 2;
    }
    (0..20).for_each(|_| _ = rig.commit(FLOOD, &[B]));
    assert_eq!(Vec::from_iter(rig.sent().iter().map(|it| it.host)), [B; 20]);
}

/// The commits for `A` have used the whole budget. They give it back after two timeouts, at the
/// next sweep.
#[test]
fn a_busy_host_holds_up_no_other_for_more_than_three_timeouts() {
    let (mut rig, _) = Rig::swamped();
    rig.commit(FLOOD, &[B]);
    let mut sent = Vec::new();
    for _ in 0..3 {
        rig.now = rig.now + timing::MIN_TIMEOUT;
        sent.extend(rig.sent());
    }
    assert!(matches!(sent[..], [ToHost { host: B, .. }]));
}

#[test]
fn what_piled_up_in_an_outage_takes_its_turn_with_other_sessions() {
    let mut rig = Rig::new();
    rig.gateway.transport.leader(B);
    rig.gateway.handle_broken_link(NodeId(B.0), true, rig.now);
    (0..500).for_each(|_| _ = rig.commit(FLOOD, &[B]));
    (0..100).for_each(|_| _ = rig.commit(FLOOD, &[A]));
    for _ in 0..4 {
        rig.sent().iter().for_each(|commit| rig.answer(commit));
    }
    rig.reply(B, RequestId::default(), Reply::Serving);
    rig.commit(LIGHT, &[A]);
    assert!(rig.sent().iter().any(|commit| born(commit).0 == LIGHT.0));
}

#[test]
fn a_light_session_goes_ahead_of_a_flood_at_a_node_that_has_fallen_behind() {
    let (mut rig, sent) = Rig::swamped();
    rig.now = rig.now + 3000 * MS;
    (0..200).for_each(|_| _ = rig.commit(FLOOD, &[B]));
    for _ in 0..20 {
        rig.sent().iter().for_each(|commit| rig.answer(commit));
    }
    rig.commit(LIGHT, &[A]);
    sent[..2].iter().for_each(|commit| rig.answer(commit));
    assert!(rig.sent()[..2].iter().any(|commit| born(commit).0 == LIGHT.0));
}

/// Eight hosts catch up after a stall. The light session needs only another host.
#[test]
fn a_light_session_does_not_wait_for_the_backlogs_of_other_nodes() {
    let (mut rig, mut sent) = (Rig::new(), Vec::new());
    (0..4000).for_each(|nth| _ = rig.commit(FLOOD, &[HostId(3 + nth % 8)]));
    for _ in 0..60 {
        rig.now = rig.now + timing::MIN_TIMEOUT;
        sent.extend(rig.sent());
    }
    // Meanwhile, the light session is served as usual.
    for _ in 0..1000 {
        rig.commit(LIGHT, &[A]);
        rig.sent().iter().for_each(|commit| rig.answer(commit));
    }
    rig.commit(LIGHT, &[A]);
    let mut passed_by = 0;
    while passed_by < 1000 && !sent.iter().any(|commit| born(commit).0 == LIGHT.0) {
        sent.iter().for_each(|commit| rig.answer(commit));
        sent = rig.sent();
        assert!(!sent.is_empty());
        passed_by += sent.len();
    }
    assert!(passed_by < 1000, "the light session waited behind the flood");
}

/// The flood has a backlog at eight nodes that were slow, and another that waits only for the budget.
/// The second gets few of the admissions, so its queue moves slowly.
#[test]
fn a_light_session_goes_ahead_of_a_backlog_that_shares_the_budget_with_others() {
    let (mut rig, mut sent) = (Rig::new(), Vec::new());
    (0..4000).for_each(|nth| _ = rig.commit(FLOOD, &[HostId(3 + nth % 8)]));
    for _ in 0..60 {
        rig.now = rig.now + timing::MIN_TIMEOUT;
        sent.extend(rig.sent());
    }
    (0..3000).for_each(|nth| _ = rig.commit(FLOOD, &[HostId(11 + nth % 20)]));
    // Answers one commit at a time, and returns whether that let the light session's in.
    let mut answer_one = |rig: &mut Rig| {
        rig.answer(&sent.remove(0));
        let next = rig.sent();
        let is_light = next.iter().any(|commit| born(commit).0 == LIGHT.0);
        sent.extend(next);
        is_light
    };
    (0..1500).for_each(|_| _ = answer_one(&mut rig));
    rig.commit(LIGHT, &[A]);
    let passed_by = (0..).take_while(|_| !answer_one(&mut rig)).count();
    assert!(passed_by < 10, "the light session waited behind {passed_by} commits");
}

#[test]
fn a_host_that_asks_about_a_lock_is_not_taken_to_be_down() {
    let (mut rig, mut detector, mut out) = (Rig::new(), Detector::default(), Vec::new());
    rig.reply(A, RequestId::default(), Reply::Serving);
    rig.read(LIGHT, Lock::Exclusive);
    while rig.gateway.transport.is_sound(A, rig.now) {
        rig.now = rig.now + 10 * MS;
        rig.gateway.poll(&mut detector, rig.now);
    }
    let priority = Priority { drawn: Timestamp(rig.last), session: Secret(LIGHT.0).session() };
    rig.reply(A, RequestId::default(), Reply::Holding(vec![priority]));
    rig.gateway.take_outgoing(rig.now, &mut out);
    let leave = host::Request::Leave(priority);
    let is_leave = |message| matches!(message, PeerMessage::ToHost(it) if it.request == leave);
    assert!(!out.into_iter().any(|outgoing| is_leave(outgoing.message)));
}

#[test]
fn enrolments_use_up_none_of_a_connections_bytes() {
    let (mut rig, adopted) = (Rig::new(), vec![VarId::root(A); limits::BATCH]);
    for _ in 0..40 {
        rig.send(LIGHT, Request::Enrol(A, adopted.clone(), None));
    }
    let value = Value::from(&[0; 4000][..]);
    rig.write(LIGHT, &[A], |key| Write::Set(key, value.clone()));
    assert_eq!(rig.sent().len(), 1);
}

#[test]
fn large_commits_that_are_cancelled_still_count_against_their_link() {
    let (mut rig, value) = (Rig::new(), Value::from(&vec![0; limits::VALUE_BYTES][..]));
    let mut sent = Vec::new();
    for _ in 0..100 {
        rig.write(FLOOD, &[A], |key| Write::Set(key, value.clone()));
        sent.extend(rig.sent());
        rig.send(FLOOD, Request::Cancel);
    }
    assert_eq!(sent.len() * limits::VALUE_BYTES, 2 * limits::TRANSACTION_BYTES);
    rig.commit(LIGHT, &[A]);
    assert_eq!(rig.sent().len(), 1);
    rig.answer(&sent[0]);
    assert_eq!(rig.sent().len(), 1);
}

#[test]
fn the_budget_grows_while_round_trips_are_quick_and_shrinks_once_most_are_slow() {
    let mut rig = Rig::new();
    let in_flight = |history: Vec<Vec<ToHost>>| history.last().map_or(0, Vec::len);
    let slow = |count| move |node: NodeId| if node.0 <= count { 500 * MS } else { MS };
    assert!(in_flight(rig.run(30, 8, slow(0))) > 500);
    assert!(in_flight(Rig::new().run(30, 8, |node| slow(10)(NodeId(HOSTS - node.0)))) > 64);
    assert!(in_flight(Rig::new().run(30, 8, slow(HOSTS))) <= 5);
}

#[test]
fn a_short_queue_is_allowed_only_while_no_call_waits_long_for_a_lock() {
    let in_flight = |is_contended| {
        let history = Rig { is_contended, ..Rig::new() }.run(30, 8, |_| 18 * MS);
        history.last().map_or(0, Vec::len)
    };
    assert!(in_flight(false) >= BUDGET.initial as usize);
    assert!(in_flight(true) <= 8);
}

#[test]
fn a_light_session_may_spend_the_turns_that_it_has_saved() {
    let mut rig = Rig::new();
    // Both sessions use several hosts, so that they wait for the budget.
    let sent = rig.run(30, 8, |_| 500 * MS).pop().expect("there were rounds");
    (1..=4).for_each(|host| _ = rig.commit(LIGHT, &[HostId(host)]));
    sent.iter().for_each(|commit| rig.answer(commit));
    let next = rig.sent();
    assert!(rig.gateway.scheduler.admission.accounts.grant(LIGHT, 1) > limits::MIN_CREDITS as u32);
    assert!(next.len() >= 3 && next[..3].iter().all(|commit| born(commit).0 == LIGHT.0));
}

/// Among this many nodes, one node's least window is smaller than the least budget. Sessions only alternate there.
#[test]
#[should_panic(expected = "it spent no saved turns")]
fn known_issue_it_may_spend_them_at_one_nodes_window_too() {
    let mut rig = Rig::new();
    let sent = rig.run(1, 6, |_| 500 * MS).pop().expect("there were rounds");
    (0..4).for_each(|_| _ = rig.commit(LIGHT, &[A]));
    sent.iter().for_each(|commit| rig.answer(commit));
    let next = rig.sent();
    assert!(rig.gateway.scheduler.admission.accounts.grant(LIGHT, 1) > limits::MIN_CREDITS as u32);
    let goes_first = next.len() >= 3 && next[..3].iter().all(|commit| born(commit).0 == LIGHT.0);
    assert!(goes_first, "it spent no saved turns");
}

#[test]
fn a_swamped_node_is_sent_little_and_holds_up_no_other() {
    let history = Rig::new().run(4, 8, |node| if node.0 == A.0 { 500 * MS } else { MS });
    let to = |host| history[8].iter().filter(|commit| commit.host == host).count();
    assert!(to(A) <= 10 && to(B) > 100, "{} and {}", to(A), to(B));
}

#[test]
fn large_commits_go_a_few_at_a_time_and_small_ones_pass_them() {
    let (mut rig, value) = (Rig::new(), Value::from(&vec![0; MAX_LARGE_BYTES / 4][..]));
    (0..10).for_each(|_| _ = rig.write(FLOOD, &[A], |key| Write::Set(key, value.clone())));
    let sent = rig.sent();
    assert_eq!(sent.len(), 4);
    rig.commit(FLOOD, &[A]);
    assert_eq!(rig.sent().len(), 1);
    rig.answer(&sent[0]);
    assert_eq!(rig.sent().len(), 1);
}

#[test]
fn calls_that_wait_for_a_hot_key_use_no_budget_and_only_so_many_credits() {
    let mut rig = Rig::new();
    (0..100).for_each(|_| rig.read(FLOOD, Lock::Exclusive));
    (0..20).for_each(|_| _ = rig.commit(LIGHT, &[A]));
    assert_eq!(rig.sent().len(), 20);
    assert!(rig.credits(FLOOD) > Some(100));
    (0..1000).for_each(|_| rig.read(FLOOD, Lock::Exclusive));
    rig.send(FLOOD, Request::Ping);
    assert!(rig.credits(FLOOD) < Some(1000));
}

#[test]
fn a_node_with_many_waiting_reruns_is_sent_few_new_calls_until_those_end() {
    let mut rig = Rig::new();
    (0..200).for_each(|_| rig.read(FLOOD, Lock::Exclusive));
    (0..10).for_each(|_| [A, B].into_iter().for_each(|host| _ = rig.commit(LIGHT, &[host])));
    let sent = rig.sent();
    assert_eq!([A, B].map(|host| sent.iter().filter(|it| it.host == host).count()), [4, 10]);
    rig.gateway.handle_left(FLOOD, rig.now);
    assert_eq!(rig.sent().len(), 6);
}

#[test]
fn requests_for_a_dead_host_use_neither_the_budget_nor_their_sessions_credits() {
    let mut rig = Rig::new();
    (0..1000).for_each(|_| _ = rig.commit(FLOOD, &[A, B]));
    rig.sent();
    rig.gateway.handle_broken_link(NodeId(B.0), true, rig.now);
    (0..1000).for_each(|_| _ = rig.commit(FLOOD, &[A, B]));
    rig.now = rig.now + timing::MIN_TIMEOUT;
    assert!(rig.sent().is_empty());
    assert!(rig.credits(FLOOD) > Some(2000));
    (0..20).for_each(|_| _ = rig.commit(FLOOD, &[A]));
    assert_eq!(rig.sent().len(), 20);
}

#[test]
fn a_dead_nodes_requests_leave_the_budget_as_soon_as_its_link_closes() {
    let (mut rig, _) = Rig::swamped();
    rig.commit(LIGHT, &[B]);
    assert!(rig.sent().is_empty());
    rig.gateway.handle_broken_link(NodeId(A.0), true, rig.now);
    assert_eq!(Vec::from_iter(rig.sent().iter().map(|it| it.host)), [B]);
}

#[test]
fn a_long_queue_does_not_delay_word_that_its_host_is_unreachable() {
    let mut rig = Rig::new();
    rig.commit(FLOOD, &[B]);
    rig.gateway.handle_broken_link(NodeId(B.0), true, rig.now);
    (0..7000).for_each(|_| _ = rig.commit(FLOOD, &[B]));
    for _ in 0..130 {
        rig.now = rig.now + 50 * MS;
        rig.sent();
    }
    let answers = rig.gateway.take_responses().filter(|(_, it)| it.id != RequestId::default());
    let responses = answers.map(|(_, message)| message.response);
    assert_eq!(responses.filter(|it| *it == Response::Unreachable(B)).count(), 7000);
}

impl Rig {
    fn resolve(&mut self, hosts: &[HostId]) {
        self.last += 1;
        let id = TxId::new(Timestamp(self.last), Secret(FLOOD.0).session(), hosts.iter().copied());
        self.send(FLOOD, Request::Resolve { id, hosts: hosts.to_vec() });
    }

    /// Polls, and returns how many status queries have left for `host`.
    fn status_queries(&mut self, host: HostId) -> usize {
        let mut out = Vec::new();
        self.gateway.poll(&mut Detector::default(), self.now);
        self.gateway.take_outgoing(self.now, &mut out);
        out.retain(|it| matches!(&it.message, PeerMessage::ToHost(it) if it.host == host && matches!(it.request, host::Request::QueryAndFence(_))));
        out.len()
    }
}

#[test]
fn requests_to_resolve_outlast_an_outage_and_then_take_turns_as_soon_as_any_host_is_back() {
    let mut rig = Rig::new();
    for host in [A, B] {
        rig.gateway.transport.leader(host);
        rig.gateway.handle_broken_link(NodeId(host.0), true, rig.now);
    }
    (0..1000).for_each(|_| rig.resolve(&[A, B]));
    for _ in 0..200 {
        rig.now = rig.now + 50 * MS;
        rig.sent();
    }
    assert!(rig.gateway.take_responses().all(
        |(_, it)| it.id == RequestId::default() || matches!(it.response, Response::Welcome(_))
    ));
    rig.now = rig.now + timing::MIN_TIMEOUT;
    rig.reply(B, RequestId::default(), Reply::Serving);
    assert_eq!(rig.status_queries(B), BUDGET.initial as usize / 2);
}

#[test]
fn queued_requests_to_resolve_are_bounded_and_leave_with_their_worker() {
    let endings: [fn(&mut Rig); 2] = [
        |rig| rig.gateway.handle_left(FLOOD, rig.now),
        |rig| {
            for id in (1..=rig.last).map(RequestId) {
                let cancel = FromWorker { id, request: Request::Cancel };
                rig.gateway.handle_worker(FLOOD, cancel, rig.now);
            }
        },
    ];
    for end in endings {
        let mut rig = Rig::without_b(2 * timing::LOST_AFTER);
        (0..limits::OPEN_REQUESTS + 10).for_each(|_| rig.resolve(&[B]));
        let queue = &rig.gateway.scheduler.admission.queues.by_gate[&Gate::Leader(B)];
        assert_eq!(queue.len(), limits::OPEN_REQUESTS);
        rig.wait(timing::LOST_AFTER);
        assert!(rig.gateway.scheduler.admission.stuck.has_any(FLOOD));

        end(&mut rig);
        let admission = &rig.gateway.scheduler.admission;
        assert!(admission.queues.by_gate.is_empty() && admission.entries.is_empty());
        assert!(!admission.stuck.has_any(FLOOD));
        let status = rig.gateway.status();
        assert_eq!((status.queued, status.in_flight, status.rounds), (0, 0, 0));
        rig.reply(B, RequestId::default(), Reply::Serving);
        assert_eq!(rig.status_queries(B), 0);
    }
}

#[test]
fn a_request_to_resolve_at_many_unknown_hosts_is_put_off_until_the_map_has_them() {
    let unknown = Vec::from_iter((1..=5).map(|nth| HostId(HOSTS + nth)));
    for hosts in [unknown.clone(), [&[B], &unknown[..]].concat()] {
        let mut rig = Rig::new();
        rig.resolve(&hosts);
        assert!(rig.gateway.take_responses().any(|(_, it)| it.response == Response::Again));
        let status = rig.gateway.status();
        assert_eq!((status.queued, status.in_flight, status.rounds), (0, 0, 0));

        let mut out = Vec::new();
        rig.gateway.poll(&mut Detector::default(), rig.now);
        rig.gateway.take_outgoing(rig.now, &mut out);
        assert!(out.iter().any(|it| matches!(it.message, PeerMessage::Epoch(_))));
        let mut map = ClusterMap::clone(rig.gateway.map());
        map.hosts.extend(unknown.iter().map(|&host| (host, vec![NodeId(host.0)])));
        rig.gateway.transport.set_map(Arc::new(map));
        rig.resolve(&hosts);
        assert_eq!(rig.status_queries(unknown[0]), 1);
    }
}

/// A node that is cut off gets no newer map, so only another node can answer.
#[test]
fn a_worker_that_is_put_off_for_long_is_told_to_look_for_another_node() {
    let (mut rig, unknown) = (Rig::new(), Vec::from_iter((1..=5).map(|nth| HostId(HOSTS + nth))));
    let mut told = Vec::new();
    while rig.now < Time(0) + timing::UNREACHABLE_AFTER {
        rig.resolve(&unknown);
        rig.wait(50 * MS);
        let is_hint = |response: &Response| matches!(response, Response::OutOfReach(..));
        let hints = rig.gateway.take_responses().filter(|(_, it)| is_hint(&it.response));
        told.extend(hints.map(|(conn, it)| (conn, it.id)));
    }
    told.dedup();
    assert_eq!(told, [(FLOOD, RequestId::default())]);
}

/// The node that it found might not reach the hosts that it uses.
#[test]
fn a_worker_that_was_put_off_and_has_since_been_served_is_not_told_to_look_for_another_node() {
    let (mut rig, unknown) = (Rig::new(), Vec::from_iter((1..=5).map(|nth| HostId(HOSTS + nth))));
    let wait_for_b = |rig: &mut Rig, time: Duration| {
        let end = rig.now + time;
        while rig.now < end {
            rig.gateway.transport.is_sound(B, rig.now);
            rig.wait(50 * MS);
        }
    };
    rig.gateway.transport.leader(B);
    rig.gateway.handle_broken_link(NodeId(B.0), true, rig.now);
    wait_for_b(&mut rig, timing::UNREACHABLE_AFTER);
    assert!(matches!(rig.gateway.transport.out_of_reach(), [(B, _)]));

    rig.resolve(&unknown);
    assert!(rig.gateway.take_responses().any(|(_, it)| it.response == Response::Again));
    let mut map = ClusterMap::clone(rig.gateway.map());
    map.hosts.extend(unknown.iter().map(|&host| (host, vec![NodeId(host.0)])));
    rig.gateway.set_map(Arc::new(map), rig.now);
    // The request is repeated with the same id, taken in, and ends.
    rig.last -= 1;
    rig.resolve(&unknown);
    rig.send(FLOOD, Request::Cancel);
    rig.commit(FLOOD, &[A]);
    let sent = rig.sent();
    rig.answer(&sent[0]);

    wait_for_b(&mut rig, timing::MAX_TIMEOUT);
    let responses: Vec<_> = rig.gateway.take_responses().map(|(_, it)| it.response).collect();
    assert_eq!(responses, [Response::Committed(Timestamp(9))]);

    // No call waits for a release, which is put off if it is far ahead of the gateway's clock.
    let (secret, timestamp) = (Secret(FLOOD.0), Timestamp(1 << 60));
    let id = TxId::new(Timestamp(1), secret.session(), [A]);
    let receipt = tessel_wire::worker::Receipt { id, hosts: vec![A], timestamp, secret };
    rig.send(FLOOD, Request::Release(receipt));
    wait_for_b(&mut rig, timing::MAX_TIMEOUT);
    let responses: Vec<_> = rig.gateway.take_responses().map(|(_, it)| it.response).collect();
    assert_eq!(responses, [Response::Again]);
}

/// Each such round costs the gateway time in every sweep.
#[test]
fn many_connections_keep_no_more_rounds_at_unknown_hosts_than_one() {
    let (mut rig, hosts) = (Rig::new(), vec![HostId(HOSTS + 1)]);
    let mut rounds_after_a_flood = |conn: ConnId| {
        for _ in 0..limits::OPEN_REQUESTS {
            rig.last += 1;
            let id = TxId::new(Timestamp(rig.last), Secret(conn.0).session(), hosts.clone());
            rig.send(conn, Request::Resolve { id, hosts: hosts.clone() });
        }
        rig.gateway.status().rounds
    };
    let of_one = rounds_after_a_flood(FLOOD);
    assert!(rounds_after_a_flood(LIGHT) <= of_one, "every connection adds rounds");
}

#[test]
fn a_flood_at_unknown_hosts_delays_another_worker_only_until_the_map_has_its_hosts() {
    let (new, ghost) = (HostId(HOSTS + 1), HostId(HOSTS + 2));
    let is_put_off = |rig: &mut Rig, host: HostId| {
        rig.last += 1;
        let id = TxId::new(Timestamp(rig.last), Secret(LIGHT.0).session(), [host]);
        rig.send(LIGHT, Request::Resolve { id, hosts: vec![host] });
        let mut responses = rig.gateway.take_responses();
        responses.any(|(conn, it)| conn == LIGHT && it.response == Response::Again)
    };
    let mut rig = Rig::new();
    (0..1000).for_each(|_| rig.resolve(&[ghost]));
    assert!(is_put_off(&mut rig, new));
    assert!(!is_put_off(&mut rig, A));
    assert_eq!(rig.status_queries(A), 1);

    let mut map = ClusterMap::clone(rig.gateway.map());
    map.hosts.insert(new, vec![NodeId(new.0)]);
    rig.gateway.set_map(Arc::new(map), rig.now);
    rig.reply(new, RequestId::default(), Reply::Serving);
    assert!(!is_put_off(&mut rig, new));
    assert_eq!(rig.status_queries(new), 1);

    // The flood's requests give their places back as they end.
    assert!(is_put_off(&mut rig, ghost));
    rig.gateway.handle_left(FLOOD, rig.now);
    assert!(!is_put_off(&mut rig, ghost));
}

impl Rig {
    /// A gateway that has been looking for a leader of `B` for `time`.
    fn without_b(time: Duration) -> Self {
        let mut rig = Self::new();
        rig.gateway.transport.leader(B);
        rig.gateway.handle_broken_link(NodeId(B.0), true, rig.now);
        while rig.now < Time(0) + time {
            rig.gateway.transport.is_sound(B, rig.now);
            rig.wait(50 * MS);
        }
        rig
    }

    /// Lets `time` pass, and returns the commits that have left.
    fn wait(&mut self, time: Duration) -> Vec<ToHost> {
        let (until, mut sent) = (self.now + time, Vec::new());
        while self.now < until {
            self.now = self.now + 50 * MS;
            sent.extend(self.sent());
        }
        sent
    }

    /// Sends a commit that has read at `B`, and so starts without waiting for admission.
    fn commit_after_reading(&mut self) -> (RequestId, TxId) {
        self.last += 1;
        let key = VarId::root(B).head();
        let conditions = vec![ReadCondition::Version(key, Default::default())];
        let part = Part { conditions, writes: vec![Write::Add(key, 1)], ..Part::default() };
        let id = TxId::new(Timestamp(self.last), Secret(FLOOD.0).session(), [B]);
        let parts = vec![(B, part)];
        (self.send(FLOOD, Request::Commit { id, priority: Priority::default(), parts }), id)
    }
}

#[test]
fn a_held_commit_is_sent_whole_and_once_when_its_host_is_back() {
    let mut rig = Rig::without_b(2 * timing::LOST_AFTER);
    rig.commit_after_reading();
    assert!(rig.wait(timing::LOST_AFTER).is_empty());
    rig.reply(B, RequestId::default(), Reply::Serving);
    let sent = rig.wait(timing::LOST_AFTER);
    let [ToHost { request: host::Request::Commit(proposal), .. }] = &sent[..] else {
        panic!("{sent:?}")
    };
    assert_eq!((proposal.part.conditions.len(), proposal.part.writes.len()), (1, 1));
}

#[test]
fn a_held_commit_that_ends_in_any_other_way_is_never_sent_and_leaves_nothing_behind() {
    let endings: [fn(&mut Rig, RequestId, TxId); 4] = [
        |rig, _, _| _ = rig.wait(timing::UNREACHABLE_AFTER),
        |rig, _, _| rig.gateway.handle_left(FLOOD, rig.now),
        |rig, id, _| {
            rig.gateway.handle_worker(FLOOD, FromWorker { id, request: Request::Cancel }, rig.now)
        },
        |rig, _, id| _ = rig.send(LIGHT, Request::Resolve { id, hosts: vec![B] }),
    ];
    for end in endings {
        let mut rig = Rig::without_b(2 * timing::LOST_AFTER);
        let (request, id) = rig.commit_after_reading();
        assert!(rig.gateway.scheduler.admission.queues.by_gate.contains_key(&Gate::Leader(B)));
        end(&mut rig, request, id);
        assert!(rig.gateway.is_quiet() && rig.gateway.scheduler.admission.entries.is_empty());
        rig.reply(B, RequestId::default(), Reply::Serving);
        assert!(rig.wait(timing::LOST_AFTER).is_empty());
    }
}

/// Otherwise each such call in a wait queue would keep the lock for its own last chance.
#[test]
fn a_large_commit_gives_up_its_locks_before_it_waits_for_a_lost_host() {
    for outage in [2 * timing::UNREACHABLE_AFTER, 2 * timing::LOST_AFTER] {
        let mut rig = Rig::without_b(outage);
        rig.read(FLOOD, Lock::Exclusive);
        let session = Secret(FLOOD.0).session();
        let priority = Priority { drawn: Timestamp(rig.last), session };
        rig.last += 1;
        let part = |host| {
            let writes = (0..500).map(|at| Write::Add(VarId::root(host).at(at), 1)).collect();
            (host, Part { writes, ..Part::default() })
        };
        let id = TxId::new(Timestamp(rig.last), session, [A, B]);
        rig.send(FLOOD, Request::Commit { id, priority, parts: vec![part(A), part(B)] });
        let mut out = Vec::new();
        rig.gateway.take_outgoing(rig.now, &mut out);
        let is_leave = |it: &ToHost| it.host == A && matches!(it.request, host::Request::Leave(_));
        assert!(
            out.iter().any(|it| matches!(&it.message, PeerMessage::ToHost(it) if is_leave(it))),
            "after {outage:?}, the call keeps its lock"
        );
    }
}
