//! A leader on its own, and readers that meet its intents.

mod consumers;
mod freezing;
mod spare_jobs;
mod timers;
mod wide;

use std::time::Duration;

use tessel_base::MachineTime;
use tessel_wire::host::{Decision, Proposal, Vote};
use tessel_wire::log::Mutation;
use tessel_wire::*;

use super::*;

const GATEWAY: NodeId = NodeId(1);
const HOST: HostId = HostId(1);
const VALUE: Key = VarId::root(HOST).head();
const COUNT: Key = VarId { host: HOST, maker: 1, serial: 1 }.head();

const BAG: Key = VarId { host: HOST, maker: 1, serial: 2 }.head();

thread_local! {
    /// How many times the scheduler has looked up who holds a key.
    pub static HOLDER_LOOKUPS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
    /// How many intents have been examined, and how many of leases' locks.
    pub static INTENTS_EXAMINED: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
    pub static LOCKS_EXAMINED: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
    /// How many waiting queries have been examined.
    pub static QUERIES_EXAMINED: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// A leader whose disk takes no time. Request `n` has the `n`th oldest priority.
struct Bench {
    speculative: SpeculativeState,
    leader: Leader,
    /// The detector belongs to the gateway's own node, so it never suspects the gateway unless a
    /// test replaces it.
    detector: Detector,
    now: Time,
    /// How far the wall clock and the boot clock are ahead of `now`.
    wall_ahead_ms: i64,
    suspended: Duration,
    out: Vec<Output>,
}

fn priority(n: u64) -> Priority {
    Priority { drawn: Timestamp(n), session: SessionId(1) }
}

fn id(n: u64) -> TxId {
    TxId::new(Timestamp(n), SessionId(1), [HOST, HostId(2)])
}

impl Bench {
    fn new() -> Self {
        let mut state = State::founding(HOST);
        state.apply(Mutation::Create(COUNT.var, Shape::One(Content::Count(0)), Timestamp(1)));
        let mut speculative = SpeculativeState::new(state);
        let leader = Leader::new(
            HOST,
            Term(1),
            0,
            &mut Step { speculative: &mut speculative, now: Time(0) },
        );
        Self {
            speculative,
            leader,
            detector: Detector::new(GATEWAY),
            now: Time(0),
            wall_ahead_ms: 0,
            suspended: Duration::ZERO,
            out: Vec::new(),
        }
    }

    fn send(&mut self, n: u64, request: Request) {
        self.send_from(GATEWAY, n, request);
    }

    fn read_clocks(&mut self) {
        let wall = WallTime(self.now.0.saturating_add_signed(1000 * self.wall_ahead_ms));
        let time = MachineTime { wall, boot: self.now + self.suspended, at: self.now };
        self.leader.clocks().advance(time, Format::NEWEST);
    }

    fn send_from(&mut self, gateway: NodeId, n: u64, request: Request) {
        self.read_clocks();
        let message = ToHost { host: HOST, id: RequestId(n), clock: Timestamp::NEVER, request };
        let step = &mut Step { speculative: &mut self.speculative, now: self.now };
        self.leader.handle(gateway, message, step);
        self.poll();
        self.wait_ms(1);
    }

    fn prepare(&mut self, n: u64, write: Write) {
        self.prepare_with(priority(n), n, write);
    }

    fn prepare_with(&mut self, priority: Priority, n: u64, write: Write) {
        self.prepare_part(priority, n, Part { writes: vec![write], ..Part::default() });
    }

    fn prepare_part(&mut self, priority: Priority, n: u64, part: Part) {
        let proposal = Proposal {
            id: id(n),
            priority,
            hosts: vec![HOST, HostId(2)],
            part,
            members: Vec::new(),
        };
        self.send(n, Request::Commit(proposal.into()));
    }

    fn decide(&mut self, n: u64) {
        self.send(0, Request::Decide(id(n), Decision::Commit(Timestamp(n))));
    }

    fn ask(&mut self, n: u64, key: Key, want: Want, lock: Lock) {
        let read = Query::Read { asks: vec![Ask { key, want, lock }], at: Timestamp::NEVER };
        self.send(n, Request::Query(priority(n), read.into()));
    }

    fn poll(&mut self) {
        self.read_clocks();
        let step = &mut Step { speculative: &mut self.speculative, now: self.now };
        self.leader.poll(0, &mut self.detector, step, &mut self.out);
        step.speculative.settle(step.speculative.head());
        self.leader.release(0, step, &mut self.out);
    }

    /// Polls only when the leader asks, so that a timer that it forgot to set is missed.
    fn wait_ms(&mut self, ms: u64) {
        for _ in 0..ms {
            if self.leader.next_timer() <= self.now {
                self.poll();
            }
            self.now = self.now + Duration::from_millis(1);
        }
    }

    /// Each intent outlasts a barrier's hold on votes, and the next has voted by the time it resolves.
    fn outlast_vote_holds(&mut self) {
        for n in 11..=13 {
            self.prepare(n, Write::Add(COUNT, 1));
            self.wait_ms(210);
            self.decide(n - 1);
        }
    }

    /// The reply that ended request `n`.
    fn reply(&self, n: u64) -> Option<&Reply> {
        self.out.iter().find_map(|output| match output {
            Output::Send(_, it) | Output::SendLater(_, it) if it.id == RequestId(n) => {
                Some(&it.reply).filter(|reply| **reply != Reply::Stuck)
            }
            _ => None,
        })
    }

    fn has_said_stuck(&self) -> bool {
        self.out.iter().any(|output| {
            matches!(output, Output::Send(_, it) | Output::SendLater(_, it) if it.reply == Reply::Stuck)
        })
    }

    fn count_read_by(&self, n: u64) -> Option<&Found> {
        let Reply::Answer(Answer::Read { seen, .. }) = self.reply(n)? else { return None };
        Some(&seen[0].found)
    }
}

#[test]
fn reads_that_were_given_up_do_not_pile_up_behind_an_intent() {
    let mut b = Bench::new();
    b.prepare(2, Write::Set(VALUE, Value::default()));
    b.ask(3, VALUE, Want::Exact, Lock::None);
    assert_eq!(b.leader.status().waiting, 1);
    b.wait_ms(3000);
    assert_eq!(b.leader.status().waiting, 0);
    // A gateway that does still want it is asked to send it again.
    assert_eq!(b.reply(3), Some(&Reply::Dropped));
}

/// Asks for exclusive locks. Unlike an attempt's first read, it keeps some while it waits for the rest.
fn later_read(n: u64, keys: &[Key]) -> Request {
    let asks = keys.iter().map(|&key| Ask { key, want: Want::Exact, lock: Lock::Exclusive });
    Request::Query(priority(n), Query::Read { asks: asks.collect(), at: Timestamp(1) }.into())
}

#[test]
fn a_queued_query_keeps_its_other_locks_only_while_its_gateway_answers_pings() {
    let (mut b, other) = (Bench::new(), VarId::root(HOST).at(1));
    b.send(10, later_read(10, &[COUNT]));
    b.send(100, later_read(100, &[other, COUNT]));
    b.wait_ms(2400);
    b.send_from(NodeId(2), 101, later_read(101, &[other]));
    assert_eq!([100, 101].map(|n| b.reply(n)), [None; 2]);
    assert!(!b.has_said_stuck());
    b.detector = Detector::new(NodeId(2));
    // The older call moves, so only the queued query's own lease can have its gateway suspected.
    b.send_from(NodeId(2), 11, later_read(10, &[COUNT]));
    b.wait_ms(99);
    assert_eq!(b.reply(100), Some(&Reply::Dropped));
    // The younger query has another gateway, and is answered without being sent again.
    assert!(matches!(b.reply(101), Some(Reply::Answer(Answer::Read { .. }))));
}

#[test]
fn a_dead_gateways_locks_last_for_one_grace_though_its_call_is_granted_another() {
    let (mut b, other) = (Bench::new(), VarId::root(HOST).at(1));
    // The call loses its lock to so many suspicions that it has the longest grace.
    b.detector = Detector::new(NodeId(2));
    for n in 200..208 {
        b.send(n, later_read(100, &[other]));
        b.wait_ms(5200);
    }
    b.send_from(NodeId(2), 10, later_read(10, &[COUNT]));
    b.send(100, later_read(100, &[other, COUNT]));
    b.send_from(NodeId(2), 101, later_read(101, &[other]));
    b.wait_ms(4800);
    b.send_from(NodeId(2), 0, Request::Leave(priority(10)));
    assert!(matches!([100, 101].map(|n| b.reply(n)), [Some(Reply::Answer(_)), None]));
    b.wait_ms(400);
    assert!(matches!(b.reply(101), Some(Reply::Answer(_))), "the grace began again");
}

/// The sweep that makes the stuck query yield also drops the read, and that has the query tried again.
#[test]
fn a_stuck_query_keeps_no_other_lock_though_a_read_waits_beside_it() {
    let (mut b, other) = (Bench::new(), VarId::root(HOST).at(1));
    let asks = [other, VALUE].map(|key| Ask { key, want: Want::Exact, lock: Lock::Exclusive });
    b.prepare(10, Write::Set(VALUE, Value::default()));
    let read = Query::Read { asks: asks.into(), at: Timestamp::NEVER };
    b.send(20, Request::Query(priority(20), read.into()));
    for n in 30..35 {
        b.ask(n, VALUE, Want::Exact, Lock::None);
        b.wait_ms(1000);
    }
    b.ask(100, other, Want::Exact, Lock::Exclusive);
    assert!(matches!(b.reply(100), Some(Reply::Answer(_))), "the stuck query kept its lock");
    b.send(0, Request::Leave(priority(100)));
    b.decide(10);
    assert!(matches!(b.reply(20), Some(Reply::Answer(_))));
}

/// Each attempt at one of the queries takes the locks that the other two wait at, and gives them up.
#[test]
fn stuck_queries_of_one_call_do_not_wake_each_other_ever_more_often() {
    let (mut b, mut keys) = (Bench::new(), [0, 1, 2].map(|at| VarId::root(HOST).at(at)));
    let writes = keys.map(|key| Write::Set(key, Value::default())).into();
    b.prepare_part(priority(10), 10, Part { writes, ..Part::default() });
    b.wait_ms(1100);
    for n in 20..23 {
        let asks = keys.map(|key| Ask { key, want: Want::Exact, lock: Lock::Batch }).into();
        b.send(n, Request::Query(priority(20), Query::Read { asks, at: Timestamp::NEVER }.into()));
        keys.rotate_left(1);
    }
    for _ in 0..300 {
        b.out.clear();
        b.wait_ms(10);
        assert!(b.out.len() < 20, "{} attempts in 10 ms", b.out.len());
    }
    b.decide(10);
    assert!((20..23).all(|n| matches!(b.reply(n), Some(Reply::Answer(_)))));
}

/// Each attempt at the older query wounds the younger one at the job, and then gives that lock up. Whatever
/// notifies a job notifies the head of a bag that has had consumers, and the older query waits there.
#[test]
fn queries_that_wake_each_other_in_a_cycle_do_not_hang_the_leader() {
    let mut b = Bench::new();
    b.speculative.mutation(Mutation::Create(BAG.var, Shape::Bag, Timestamp(1)));
    b.prepare(5, Write::Put(BAG.var, Value::default()));
    b.decide(5);
    b.ask(6, BAG, Want::Item { taken: Taken::default() }, Lock::None);
    b.send(0, Request::Leave(priority(6)));
    let job = BAG.var.at(tessel_wire::jobs::JobKey::Named.at(2));
    let conditions = vec![ReadCondition::Version(job, b.speculative.state().version(job))];
    let writes = vec![Write::Put(BAG.var, Value::default())];
    b.prepare_part(priority(10), 10, Part { conditions, writes, ..Part::default() });
    b.wait_ms(1100);
    b.ask(21, job, Want::Exact, Lock::Exclusive);
    let asks = [BAG, job].map(|key| Ask { key, want: Want::Exact, lock: Lock::Batch }).into();
    b.send(20, Request::Query(priority(20), Query::Read { asks, at: Timestamp::NEVER }.into()));
    for _ in 0..300 {
        b.out.clear();
        b.wait_ms(1);
        assert!(b.out.len() < 40, "{} attempts in one turn", b.out.len());
    }
    b.decide(10);
    assert!(matches!(b.reply(20), Some(Reply::Answer(_))));
    b.send(0, Request::Leave(priority(20)));
    assert!(matches!(b.reply(21), Some(Reply::Answer(_))));
}

/// Only a hostile worker gives so many queries one priority.
#[test]
fn stuck_queries_of_one_call_do_not_each_examine_all_the_others() {
    const QUERIES: u64 = 500;
    let mut b = Bench::new();
    b.prepare(10, Write::Set(VALUE, Value::default()));
    b.wait_ms(1100);
    for n in 0..QUERIES {
        let asks = vec![Ask { key: VALUE, want: Want::Exact, lock: Lock::Exclusive }];
        let read = Query::Read { asks, at: Timestamp::NEVER };
        b.send(20 + n, Request::Query(priority(20), read.into()));
    }
    QUERIES_EXAMINED.set(0);
    b.wait_ms(1000);
    assert_eq!(b.leader.status().waiting, QUERIES);
    assert!(QUERIES_EXAMINED.get() < 50 * QUERIES as usize, "{} in 1 s", QUERIES_EXAMINED.get());
}

#[test]
fn a_query_outlasts_a_stream_of_slow_commits_on_its_two_keys() {
    let (mut b, keys) = (Bench::new(), [VALUE, VarId::root(HOST).at(1)]);
    let asks = keys.map(|key| Ask { key, want: Want::Exact, lock: Lock::Exclusive }).into();
    b.prepare(10, Write::Set(keys[0], Value::default()));
    b.send(1, Request::Query(priority(1), Query::Read { asks, at: Timestamp::NEVER }.into()));
    // Each commit takes three seconds, and the next is sent to the other key just before it ends.
    for n in 11..16 {
        b.wait_ms(3000);
        b.prepare(n, Write::Set(keys[n as usize % 2], Value::default()));
        b.decide(n - 1);
    }
    assert!(matches!(b.reply(1), Some(Reply::Answer(Answer::Read { .. }))), "{:?}", b.reply(1));
}

#[test]
fn a_read_barrier_holds_the_vote_of_a_rerun_however_old_its_priority() {
    let mut b = Bench::new();
    b.prepare(10, Write::Add(COUNT, 1));
    b.ask(100, COUNT, Want::Exact, Lock::None);
    b.prepare_with(priority(5), 11, Write::Add(COUNT, 1));
    assert_eq!(b.reply(11), None);

    b.decide(10);
    assert_eq!(b.count_read_by(100), Some(&Found::Count(1)));
    assert!(matches!(b.reply(11), Some(Reply::Vote(Vote::Yes(_)))));
}

#[test]
fn an_overtaken_reader_closes_the_count_until_all_its_readers_are_served() {
    let mut b = Bench::new();
    b.prepare(10, Write::Add(COUNT, 1));
    b.ask(100, COUNT, Want::Exact, Lock::None);
    b.outlast_vote_holds();
    b.ask(101, COUNT, Want::Exact, Lock::None);
    b.prepare(14, Write::Add(COUNT, 1));
    b.ask(15, COUNT, Want::Lock(Access::CHANGE), Lock::Shared);
    assert_eq!(b.reply(14), Some(&Reply::Vote(Vote::No(Refusal::Conflict))));
    assert_eq!([100, 101, 15].map(|n| b.reply(n)), [None; 3]);

    b.decide(13);
    assert_eq!([100, 101].map(|n| b.count_read_by(n)), [Some(&Found::Count(4)); 2]);
    assert_eq!(b.count_read_by(15), Some(&Found::Lock));
}

#[test]
fn a_reader_that_is_queued_behind_an_older_call_closes_nothing() {
    let mut b = Bench::new();
    let ask = |(key, lock)| Ask { key, want: Want::Exact, lock };
    let asks = [(COUNT, Lock::None), (VALUE, Lock::Batch)].map(ask).into();
    b.prepare(10, Write::Add(COUNT, 1));
    b.send(100, Request::Query(priority(100), Query::Read { asks, at: Timestamp::NEVER }.into()));
    b.outlast_vote_holds();
    b.ask(5, VALUE, Want::Exact, Lock::Exclusive);
    b.prepare(14, Write::Add(COUNT, 1));
    assert_eq!(b.reply(14), Some(&Reply::Vote(Vote::No(Refusal::Conflict))));
    b.decide(13);
    b.prepare(15, Write::Add(COUNT, 1));
    b.wait_ms(1);
    assert!(!matches!(b.reply(15), Some(Reply::Vote(Vote::No(_)))));
}

#[test]
fn a_reader_closes_nothing_for_an_intent_that_was_stuck_before_it_came() {
    let mut b = Bench::new();
    b.prepare(10, Write::Add(COUNT, 1));
    b.ask(100, COUNT, Want::Exact, Lock::None);
    for n in 11..=20 {
        b.prepare(n, Write::Add(COUNT, 1));
        b.wait_ms(90);
        assert!(matches!(b.reply(n), Some(Reply::Vote(Vote::Yes(_)))));
        b.decide(n);
    }
}

#[test]
fn paced_readers_are_still_served_as_soon_as_the_count_is_clear() {
    let mut b = Bench::new();
    (10..13).for_each(|n| b.prepare(n, Write::Add(COUNT, 1)));
    (100..300).for_each(|n| b.ask(n, COUNT, Want::Exact, Lock::None));
    (10..13).for_each(|n| b.decide(n));
    assert!((100..300).all(|n| b.count_read_by(n) == Some(&Found::Count(3))));
}

#[test]
fn paced_readers_that_were_notified_early_are_retried_when_the_interval_ends() {
    let mut b = Bench::new();
    (10..13).for_each(|n| b.prepare(n, Write::Add(COUNT, 1)));
    let two_or_more = Bounds { min: 2, ..Bounds::ANY };
    (100..200).for_each(|n| b.ask(n, COUNT, Want::Within(two_or_more), Lock::None));
    (10..12).for_each(|n| b.decide(n));
    assert_eq!(b.reply(100), None);
    b.wait_ms(5);
    assert!((100..200).all(|n| b.count_read_by(n) == Some(&Found::Within)));
}

#[test]
fn a_lock_to_add_to_a_count_that_may_overflow_waits_for_its_intents() {
    let mut b = Bench::new();
    b.prepare(10, Write::Add(COUNT, i64::MAX - 2));
    b.decide(10);
    b.prepare(11, Write::Add(COUNT, 2));
    b.ask(12, COUNT, Want::Lock(Access::CHANGE), Lock::Shared);
    assert_eq!(b.reply(12), None);
    b.decide(11);
    assert_eq!(b.count_read_by(12), Some(&Found::Lock));
}

/// One query takes again the lock that the other yields. If that went on, the leader would never return.
#[test]
fn two_queries_of_one_priority_do_not_wake_each_other_for_ever() {
    let mut b = Bench::new();
    b.prepare(2, Write::Set(VALUE, Value::default()));
    b.ask(5, COUNT, Want::Exact, Lock::Shared);
    for (n, lock) in [(10, Lock::Shared), (11, Lock::Batch)] {
        let asks = [COUNT, VALUE].map(|key| Ask { key, want: Want::Exact, lock }).into();
        b.send(n, Request::Query(priority(9), Query::Read { asks, at: Timestamp::NEVER }.into()));
    }
    b.decide(2);
    assert!(b.reply(10).is_some());
    b.send(0, Request::Leave(priority(5)));
    assert!(b.reply(11).is_some());
}

#[test]
fn a_lock_to_add_to_a_count_waits_for_an_intent_that_needs_it_low() {
    let mut b = Bench::new();
    let conditions = vec![ReadCondition::Within(COUNT, Bounds::exactly(0))];
    b.prepare_part(priority(11), 11, Part { conditions, ..Part::default() });
    b.ask(12, COUNT, Want::Lock(Access::CHANGE), Lock::Shared);
    assert_eq!(b.reply(12), None);
    b.decide(11);
    assert_eq!(b.count_read_by(12), Some(&Found::Lock));
}

#[test]
fn a_take_from_a_window_examines_few_items_and_skips_those_of_others() {
    const ITEMS: u64 = 8000;
    let mut b = Bench::new();
    b.speculative.mutation(Mutation::Create(BAG.var, Shape::Bag, Timestamp(1)));
    let writes = (0..ITEMS).map(|_| Write::Put(BAG.var, Value::default())).collect();
    b.prepare_part(priority(2), 2, Part { writes, ..Part::default() });
    b.decide(2);
    let mut take = |n, indexes, window| {
        b.out.clear();
        b.ask(n, BAG, Want::Item { taken: Taken { indexes, window } }, Lock::None);
        match b.count_read_by(n) {
            Some(&Found::Item { index, .. }) => Some(index),
            Some(Found::Busy) => None,
            other => panic!("{other:?}"),
        }
    };
    let first = take(10, vec![], None).unwrap();
    let others = take(11, vec![], None).unwrap();
    assert_eq!(take(10, vec![first], Some(first..=others)), None);

    let next = |&last: &u64| take(10, vec![last], Some(last..=u64::MAX));
    let taken: Vec<_> = std::iter::successors(Some(first), next).take(2 * ITEMS as usize).collect();
    assert_eq!(taken.len() as u64, ITEMS - 1);
    assert!(taken.is_sorted_by(|a, b| a < b) && !taken.contains(&others));
    // A take looks once to choose its item, and once more to check that no intent is on it.
    assert!(HOLDER_LOOKUPS.get() < 3 * ITEMS as usize, "{} lookups", HOLDER_LOOKUPS.get());
}

/// A read of the first `count` elements of the host's root array.
fn wide_read(count: u64, lock: Lock) -> Request {
    let ask = |index| Ask { key: VALUE.var.at(index), want: Want::Exact, lock };
    let read = Query::Read { asks: (0..count).map(ask).collect(), at: Timestamp::NEVER };
    Request::Query(priority(2), read.into())
}

#[test]
fn giving_back_a_lock_does_not_examine_the_others_of_its_call() {
    const LOCKS: u64 = 500;
    let mut b = Bench::new();
    b.send(2, wide_read(LOCKS, Lock::Exclusive));
    b.ask(3, VALUE.var.at(7), Want::Exact, Lock::Exclusive);
    for index in 0..LOCKS {
        assert_eq!(b.reply(3).is_some(), index > 7);
        b.send(0, Request::Return(priority(2), VALUE.var.at(index)));
    }
    assert_eq!(LOCKS_EXAMINED.get(), LOCKS as usize);
}

/// A commit's conditions cannot be split among requests, so the leader has to work in slices.
#[test]
#[should_panic(expected = "in one turn")]
fn known_issue_a_wide_commit_is_validated_over_several_turns() {
    const KEYS: u64 = 200_000;
    let (mut b, array) = (Bench::new(), BAG.var);
    let shape = Shape::Array { len: KEYS, fill: Content::Value(Value::default()) };
    b.speculative.mutation(Mutation::Create(array, shape, Timestamp(1)));
    let conditions = (0..KEYS).map(|it| ReadCondition::Version(array.at(it), Timestamp(1)));
    let part = Part { conditions: conditions.collect(), ..Part::default() };
    let (hosts, members) = (vec![HOST, HostId(2)], Vec::new());
    let proposal = Proposal { id: id(2), priority: priority(2), hosts, part, members };
    let request = Request::Commit(proposal.into());
    let message = ToHost { host: HOST, id: RequestId(2), clock: Timestamp::NEVER, request };
    b.leader.handle(GATEWAY, message, &mut Step { speculative: &mut b.speculative, now: b.now });
    let is_prepared = |b: &Bench| b.speculative.state().outcome(id(2)).is_some();
    assert!(!is_prepared(&b), "the leader validated {KEYS} keys in one turn");
    b.wait_ms(1000);
    assert!(is_prepared(&b));
}

#[test]
fn a_change_to_a_count_does_not_examine_each_of_its_intents() {
    const CROWD: u64 = 500;
    let mut b = Bench::new();
    (10..10 + CROWD).for_each(|n| b.prepare(n, Write::Add(COUNT, 1)));
    INTENTS_EXAMINED.set(0);
    b.prepare(1000, Write::Add(COUNT, 1));
    assert!(matches!(b.reply(1000), Some(Reply::Vote(Vote::Yes(_)))));
    let examined = INTENTS_EXAMINED.get();
    assert!(examined < CROWD as usize / 4, "one change examined {examined} intents");
}

fn megabyte(fill: u64) -> Value {
    Value::from(&vec![fill as u8; 1_000_000][..])
}

impl Bench {
    /// Hears these decisions together, and checks the size of the log entries that come of them.
    fn expect_small_entries_after(&mut self, decided: impl Iterator<Item = u64>) {
        while self.speculative.take_batch().is_some() {}
        decided.for_each(|n| self.decide(n));
        let sizes = std::iter::from_fn(|| self.speculative.take_batch().map(|it| it.0.len()));
        let sizes: Vec<_> = sizes.collect();
        assert!(sizes.iter().sum::<usize>() > limits::FRAME_BYTES);
        assert!(sizes.iter().all(|&size| size < 2 << 20), "{sizes:?}");
    }
}

#[test]
fn large_decisions_that_come_together_are_logged_in_several_entries() {
    let mut b = Bench::new();
    for n in 1..=34 {
        b.prepare(n, Write::Set(VALUE.var.at(n), megabyte(n)));
        b.speculative.take_batch();
    }
    b.expect_small_entries_after(1..=34);
}

#[test]
fn so_are_the_large_commits_that_waited_for_one_intent() {
    let mut b = Bench::new();
    let queue = VarId { serial: 2, ..COUNT.var };
    b.speculative.mutation(Mutation::Create(queue, Shape::Queue { capacity: None }, Timestamp(1)));
    b.prepare(1, Write::Put(queue, Value::default()));
    for n in 2..=35 {
        let part = Part { writes: vec![Write::Put(queue, megabyte(n))], ..Part::default() };
        let (id, priority, hosts, members) = (id(n), priority(n), vec![HOST], Default::default());
        b.send(n, Request::Commit(Proposal { id, priority, hosts, part, members }.into()));
    }
    b.expect_small_entries_after(1..=1);
}

/// A leader with a queue of three items, whose front is held by priority 100. Priority 10 is waiting
/// for the front with `want`, and priority 20 is waiting behind it to read the queue's length.
fn with_held_front(want: Want) -> (Bench, Key) {
    let (mut b, queue) = (Bench::new(), BAG.var);
    b.speculative.mutation(Mutation::Create(queue, Shape::Queue { capacity: None }, Timestamp(1)));
    let part = Part { writes: vec![Write::Put(queue, Value::default()); 3], ..Part::default() };
    b.prepare_part(priority(1), 1, part);
    b.send(0, Request::Decide(id(1), Decision::Commit(Timestamp(50_000))));
    b.ask(100, queue.head(), Want::Item { taken: Taken::default() }, Lock::None);
    let Some(&Found::Item { index, .. }) = b.count_read_by(100) else { panic!("no item") };
    b.ask(10, queue.head(), want, Lock::None);
    b.ask(20, queue.head(), Want::Exact, Lock::Shared);
    assert_eq!([10, 20].map(|n| b.reply(n)), [None; 2]);
    (b, queue.at(index))
}

#[test]
fn the_holder_of_a_front_passes_older_requests_with_only_one_commit() {
    let (mut b, front) = with_held_front(Want::Item { taken: Taken::default() });
    b.prepare_with(priority(100), 101, Write::Take(front));
    assert!(matches!(b.reply(101), Some(Reply::Vote(Vote::Yes(_)))));
    b.send(0, Request::Decide(id(101), Decision::Commit(Timestamp(60_000))));
    let Some(&Found::Item { index, .. }) = b.count_read_by(10) else { panic!("no item") };

    // A hostile worker uses the same priority again.
    b.prepare_with(priority(100), 102, Write::Take(front.var.at(index)));
    assert_eq!(b.reply(102), Some(&Reply::Vote(Vote::No(Refusal::Conflict))));
    b.ask(100, front.var.head(), Want::Lock(Access::POP), Lock::Shared);
    b.send(0, Request::Leave(priority(10)));
    assert_eq!(b.count_read_by(20), Some(&Found::Count(2)));
}

/// An aborted transaction keeps its locks, and so its next prepare may pass the wait queue too.
#[test]
fn a_holder_whose_prepares_keep_aborting_still_loses_the_front() {
    for want in [Want::Item { taken: Taken::default() }, Want::SpeculativeTake] {
        let (mut b, front) = with_held_front(want);
        for n in 101..=110 {
            b.prepare_with(priority(100), n, Write::Take(front));
            b.wait_ms(10);
            b.send(0, Request::Decide(id(n), Decision::Refused));
        }
        assert!(matches!(b.reply(101), Some(Reply::Vote(Vote::Yes(_)))));
        assert!(matches!(b.count_read_by(10), Some(Found::Item { .. })));
        assert_eq!(b.reply(110), Some(&Reply::Vote(Vote::No(Refusal::Conflict))));
    }
}

#[test]
fn a_watch_waits_for_the_log_only_if_its_own_version_or_subscriber_is_not_durable() {
    let mut b = Bench::new();
    let is_answered_at_once = |b: &mut Bench, n, request| {
        let message = ToHost { host: HOST, id: RequestId(n), clock: Timestamp::NEVER, request };
        let step = &mut Step { speculative: &mut b.speculative, now: b.now };
        b.leader.handle(GATEWAY, message, step);
        b.leader.release(0, step, &mut b.out);
        b.reply(n).is_some()
    };
    assert!(!is_answered_at_once(&mut b, 1, Request::Watch(vec![COUNT])));
    b.poll();
    b.prepare(2, Write::Set(VALUE, Value::from(&b"new"[..])));
    is_answered_at_once(&mut b, 0, Request::Decide(id(2), Decision::Commit(Timestamp(2))));
    assert!(is_answered_at_once(&mut b, 3, Request::Watch(vec![COUNT])));
    assert!(!is_answered_at_once(&mut b, 4, Request::Watch(vec![COUNT, VALUE])));
}

#[test]
fn a_commit_that_is_slower_than_the_watermark_gets_through_when_it_is_rerun() {
    let (mut bench, second) = (Bench::new(), 1_000_000);
    let mut is_accepted_after_twelve_seconds = || {
        let born = bench.now.0 + 1;
        for _ in 0..12 {
            bench.send(0, Request::QueryAndFence(id(bench.now.0 + second / 10)));
            bench.wait_ms(1000);
        }
        bench.prepare(born, Write::Add(COUNT, 1));
        matches!(
            bench.speculative.state().outcome(id(born)),
            Some(tessel_wire::log::Outcome::Prepared(_))
        )
    };
    assert!(!is_accepted_after_twelve_seconds());
    assert!(is_accepted_after_twelve_seconds());
}

#[test]
fn a_commit_from_before_a_leap_of_the_clock_keeps_no_fences() {
    for (leaps, seconds) in [(1, 90), (23, 4), (90, 1)] {
        let mut bench = Bench::new();
        bench.wait_ms(60_000);
        let born = bench.now.0;
        bench.send(0, Request::QueryAndFence(id(born + 1)));
        bench.wait_ms(4500);
        for leap in 1..=leaps {
            bench.send(0, Request::QueryAndFence(id(bench.now.0 + leap * seconds * 1_000_000)));
        }
        bench.wait_ms(1000);
        assert!(Timestamp(born) < bench.speculative.state().watermark());
        bench.prepare(born, Write::Add(COUNT, 1));
        bench.wait_ms(15_000);
        assert_eq!(bench.speculative.state().outcomes().len(), 0, "after {leaps} leaps");
    }
}

/// The leader's own clock jumps, or its process is paused.
#[test]
fn a_commit_from_before_a_standstill_of_the_leader_keeps_no_fences() {
    for seconds in [30, 86_400] {
        let mut bench = Bench::new();
        bench.wait_ms(10_000);
        let born = bench.now.0;
        bench.send(0, Request::QueryAndFence(id(born + 1)));
        bench.now = bench.now + Duration::from_secs(seconds);
        bench.send(0, Request::QueryAndFence(id(bench.now.0)));
        assert!(Timestamp(born) < bench.speculative.state().watermark());
        bench.prepare(born, Write::Add(COUNT, 1));
        bench.wait_ms(15_000);
        assert_eq!(bench.speculative.state().outcomes().len(), 0, "after {seconds} s");
    }
}

#[test]
fn a_slow_commit_gets_through_though_the_clock_keeps_leaping() {
    let (mut bench, second, mut leapt) = (Bench::new(), 1_000_000, 0);
    let mut is_accepted_after_twelve_seconds = || {
        let born = bench.now.0 + leapt + 1;
        for turn in 1..=12 {
            leapt += if turn % 4 == 0 { 6 * second } else { 0 };
            bench.send(0, Request::QueryAndFence(id(bench.now.0 + leapt + second / 10)));
            bench.wait_ms(1000);
        }
        bench.prepare(born, Write::Add(COUNT, 1));
        matches!(
            bench.speculative.state().outcome(id(born)),
            Some(tessel_wire::log::Outcome::Prepared(_))
        )
    };
    assert!(!is_accepted_after_twelve_seconds());
    assert!(is_accepted_after_twelve_seconds());
}

#[test]
fn an_older_consumer_waits_a_moment_before_it_takes_a_reserved_item() {
    let mut b = Bench::new();
    b.speculative.mutation(Mutation::Create(BAG.var, Shape::Bag, Timestamp(1)));
    b.prepare(2, Write::Put(BAG.var, Value::default()));
    b.decide(2);
    for consumer in [9, 8] {
        b.ask(consumer, BAG, Want::Item { taken: Taken::default() }, Lock::None);
    }
    assert!(b.reply(9).is_some() && b.reply(8).is_none());
    b.wait_ms(100);
    assert!(b.reply(8).is_some());
}

#[test]
fn a_long_wait_for_a_lock_marks_the_node_as_contended() {
    let is_contended_after = |wait_ms| {
        let mut b = Bench::new();
        [2, 3].into_iter().for_each(|n| b.ask(n, COUNT, Want::Exact, Lock::Exclusive));
        b.wait_ms(wait_ms);
        b.send(0, Request::Leave(priority(2)));
        b.poll();
        b.detector.is_contended(b.now)
    };
    assert!(!is_contended_after(100) && is_contended_after(300));
}

#[test]
fn a_full_wait_queue_turns_away_more_waiters_but_not_the_commit_that_they_wait_for() {
    let mut b = Bench::new();
    b.ask(2, COUNT, Want::Exact, Lock::Exclusive);
    let asks = vec![Ask { key: COUNT, want: Want::Exact, lock: Lock::Exclusive }];
    let read = std::sync::Arc::new(Query::Read { asks, at: Timestamp::NEVER });
    let last = 11 + MAX_WAITING as u64;
    for n in 10..=last {
        let request = Request::Query(priority(n), read.clone());
        let message = ToHost { host: HOST, id: RequestId(n), clock: Timestamp::NEVER, request };
        b.leader.handle(
            GATEWAY,
            message,
            &mut Step { speculative: &mut b.speculative, now: b.now },
        );
    }
    b.prepare_with(priority(2), 3, Write::Add(COUNT, 1));
    assert_eq!(b.reply(last), Some(&Reply::Busy));
    assert!(matches!(b.reply(3), Some(Reply::Vote(_))), "{:?}", b.reply(3));
    assert!(b.speculative.state().outcome(id(3)).is_some());
}

/// A scheduler that never makes a read wait, so that only the kernel can.
struct Careless;

impl participant::ReadPolicy for Careless {
    fn choose_job(
        &mut self,
        _: &Ask,
        _: &tessel_state::Items,
        _: participant::View,
    ) -> Result<u64, Wait> {
        unreachable!("these tests have no work queue")
    }

    fn before(&mut self, _: &Ask, _: participant::View) -> Result<(), Wait> {
        Ok(())
    }
    fn acquire(&mut self, _: &Ask, _: Access, _: participant::View) -> Result<(), Wait> {
        Ok(())
    }
    fn lock(&mut self, _: Key, _: Access, _: participant::View) -> Result<(), Wait> {
        Ok(())
    }
    fn is_free(&self, _: &Ask, _: participant::View) -> bool {
        true
    }
    fn reserve_front(&mut self, _: &Ask, _: u64, _: participant::View) -> Result<(), Wait> {
        Ok(())
    }
    fn choose(
        &mut self,
        _: &Ask,
        _: &tessel_state::Items,
        _: &Taken,
        _: participant::View,
    ) -> Result<u64, Wait> {
        unreachable!("only a queue is read")
    }
    fn choose_in(
        &mut self,
        _: &Ask,
        _: &tessel_state::Items,
        _: std::ops::RangeInclusive<u64>,
        _: &Taken,
        _: participant::View,
    ) -> Result<Option<u64>, Wait> {
        unreachable!("only a queue is read")
    }
    fn choose_free_job(
        &mut self,
        _: &Ask,
        _: &tessel_state::Items,
        _: participant::View,
    ) -> Option<u64> {
        unreachable!("only a queue is read")
    }

    fn on_wait(&mut self, _: &[Ask], _: Wait, _: participant::View) {}
    fn on_item(&mut self, _: &[Ask], _: &[Seen], _: participant::View) {}
}

#[test]
fn a_read_of_a_queues_front_waits_for_an_undecided_take_whatever_the_scheduler_says() {
    let (mut b, queue) = (Bench::new(), BAG.var);
    let creates = vec![(queue, Shape::Queue { capacity: None })];
    let writes = vec![Write::Put(queue, Value::default())];
    b.prepare_part(priority(1), 1, Part { creates, writes, ..Part::default() });
    b.decide(1);
    let items = b.speculative.state().variable(queue).and_then(|it| it.items()).unwrap();
    let item = queue.at(items.items.get_min().unwrap().0);
    b.prepare(2, Write::Take(item));
    for want in [Want::Front(2), Want::Item { taken: Taken::default() }] {
        let asks = vec![Ask { key: queue.head(), want, lock: Lock::Batch }];
        let read = Query::Read { asks, at: Timestamp::NEVER };
        let step = &mut Step { speculative: &mut b.speculative, now: b.now };
        let result = b.leader.participant().read(Asker::default(), &read, &mut Careless, step);
        assert_eq!(result, Err(Wait::Blocked(item)));
    }
}

/// The least delta is the one whose negation does not fit in a count.
#[test]
fn no_delta_takes_the_highest_count_below_zero() {
    let mut b = Bench::new();
    b.prepare(1, Write::Add(COUNT, i64::MAX));
    b.decide(1);
    b.prepare(2, Write::Add(COUNT, i64::MIN));
    assert_eq!(b.speculative.state().outcome(id(2)), None, "it was prepared");
    b.prepare(3, Write::Add(COUNT, -i64::MAX));
    assert!(matches!(b.reply(3), Some(Reply::Vote(Vote::Yes(_)))));
}

#[test]
fn a_new_leader_drops_in_slices_the_pins_that_ended_sessions_have_left() {
    let mut b = Bench::new();
    for index in 0..2000 {
        b.speculative.mutation(Mutation::Pin(BAG.var.at(index), priority(1), Some(Timestamp(1))));
    }
    b.leader =
        Leader::new(HOST, Term(2), 0, &mut Step { speculative: &mut b.speculative, now: b.now });
    b.wait_ms(1);
    assert!((1..2000).contains(&b.speculative.state().pins().len()));
    b.wait_ms(100);
    assert!(b.speculative.state().pins().is_empty());
}

/// A host remembers only so many purges, and then cannot tell which values came and went.
#[test]
#[should_panic(expected = "a late park would rerun for nothing")]
fn known_issue_a_missing_key_is_known_to_be_unchanged_after_any_number_of_purges() {
    let (mut b, table) = (Bench::new(), BAG.var);
    b.speculative.mutation(Mutation::Create(table, Shape::Table, Timestamp(1)));
    for index in 10..40_000 {
        let cell = Cell { version: Timestamp(index), content: Content::Value(Value::default()) };
        b.speculative.mutation(Mutation::Cell(table.at(index), cell));
    }
    b.speculative.mutation(Mutation::TimestampBound(Timestamp(40_000)));
    let step = &mut Step { speculative: &mut b.speculative, now: b.now };
    b.leader = Leader::new(HOST, Term(2), 0, step);
    b.wait_ms(80_000);
    let last_emptied =
        |index| crate::reclaiming::purge::last_emptied(table.at(index), b.speculative.state());
    assert_eq!(b.speculative.state().purged_keys().beyond(1 << 15), None);
    assert!((10..40_000).all(|index| last_emptied(index) >= Some(Timestamp(index))));
    assert_eq!(last_emptied(20_000), Some(Timestamp(20_000)));
    assert_eq!(last_emptied(5), Some(Timestamp(1)), "a late park would rerun for nothing");
}
