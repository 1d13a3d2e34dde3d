//! Tests that each check of wakeups and progress rejects a record that violates it.

use super::*;
use crate::journal::Event;

pub fn timed(record: &Record) -> (Vec<Promise>, usize) {
    let (health, mut starved) = (Health::of(record).unwrap(), 0);
    let promises = broken(|findings| {
        wakes::check_delays(record, &health, findings);
        progress::check(record, &health, findings);
        starved = findings.starved.len();
    });
    (promises, starved)
}

/// Parks at 1 ms, having seen no raise, and reruns at `at` to see `count`.
pub fn waiter(at: u64, count: i64) -> Call {
    let saw = Saw { counts: vec![0], parked: true, ..Saw::default() };
    let mut call = ok(1..at + 1, Job::Wait { triggers: vec![0] }, saw);
    call.attempts.push(attempt(at..at, Reason::Woken, wrote(&[count])));
    call
}

pub fn raise() -> Call {
    ok(90..100, Job::Raise { triggers: vec![0] }, wrote(&[0]))
}

#[test]
fn a_wakeup_has_one_second() {
    assert_eq!(timed(&record([raise(), waiter(1_100, 1)])), (vec![], 0));
    assert_eq!(timed(&record([raise(), waiter(1_101, 1)])), (vec![P4], 0));

    let take = Job::Take { containers: vec![3, 4], wait: true, pass_on: None };
    let put = ok(90..100, Job::Put { container: 4, items: vec![1] }, wrote(&[]));
    let never_woken = ok(1..1_500, take, Saw { parked: true, ..Saw::default() });
    assert_eq!(timed(&record([put, never_woken])), (vec![P4], 0));
}

#[test]
fn a_woken_body_that_is_killed_halfway_is_timed_as_a_wakeup_and_then_as_a_call() {
    let judged = |woken: Option<u64>, killed| {
        let Call { job, start: at, mut attempts, .. } = waiter(0, 0);
        let (task, reason) = (0, Reason::Woken);
        let parks = [
            Event::Begin { task, at, job },
            Event::Attempt { task, attempt: attempts.remove(0).into() },
        ];
        let resumed = woken.map(|ms| Event::Resumed { task, at: ms * MILLISECOND, reason });
        let mut record = record([raise()]);
        record.add(2, parks.into_iter().chain(resumed).collect());
        let span = killed * MILLISECOND..u64::MAX;
        record.troubles = Some(vec![Trouble { scope: Scope::Process(2), span }]);
        timed(&record).0
    };
    assert_eq!(judged(Some(1_100), 3_100), []);
    assert_eq!(judged(Some(1_101), 3_100), [P4]);
    assert_eq!(judged(Some(1_100), 3_101), [P6]);
    assert_eq!(judged(None, 1_101), [P4]);
}

#[test]
fn only_the_troubles_that_the_promise_names_put_the_second_off() {
    let judged = |scope, until| {
        let mut record = record([raise(), waiter(3_000, 1)]);
        record.troubles = Some(vec![Trouble { scope, span: nanos(200..until) }]);
        timed(&record).0
    };
    for scope in [Scope::Cluster, Scope::Process(1)] {
        assert_eq!(judged(scope, 2_000), []);
        assert_eq!(judged(scope, 1_999), [P4]);
    }
    for scope in [Scope::Failover, Scope::SlowLinks, Scope::Process(2)] {
        assert_eq!(judged(scope, 2_900), [P4]);
    }
}

#[test]
fn a_stall_of_the_machine_explains_only_its_own_length_and_is_reported() {
    let judged = |stall: Range<u64>| {
        timed(&Record { stalls: vec![nanos(stall)], ..record([bump(0..2_300)]) })
    };
    assert_eq!(judged(500..800), (vec![], 1));
    assert_eq!(judged(500..799), (vec![P6], 0));
}

#[test]
fn only_the_workers_own_wait_for_a_core_explains_a_late_wakeup() {
    let judged = |process, without_core: Range<u64>| {
        let mut record = record([raise(), waiter(1_400, 1)]);
        record.stalls = vec![nanos(0..2_000)];
        record.without_core.insert(process, vec![nanos(without_core)]);
        timed(&record)
    };
    assert_eq!(judged(1, 500..800), (vec![], 1));
    assert_eq!(judged(1, 500..799), (vec![P4], 0));
    assert_eq!(judged(2, 500..800), (vec![P4], 0));
}

#[test]
fn nothing_wakes_no_one() {
    let judged = |calls: &[Call]| broken(|findings| wakes::check_causes(&record(calls), findings));
    let failed = ending(90..100, raise().job, wrote(&[0]), Ending::Failed(String::new()));
    assert_eq!(judged(&[raise(), waiter(200, 1)]), []);
    assert_eq!(judged(&[waiter(200, 0)]), [P4]);
    assert_eq!(judged(&[failed, waiter(200, 0)]), [P4]);
    let mut never_parked = waiter(200, 1);
    never_parked.attempts[0].saw.parked = false;
    assert_eq!(judged(&[never_parked]), [P4]);
}

pub fn bump(ms: Range<u64>) -> Call {
    ok(ms, Job::Bump { long: false }, wrote(&[0]))
}

#[test]
fn no_call_starves() {
    assert_eq!(timed(&record([bump(0..2_000)])).0, []);
    assert_eq!(timed(&record([bump(0..2_001)])).0, [P6]);
    assert_eq!(timed(&record([bump(0..1_500), bump(1..2_201)])).0, [], "behind an older one");
    assert_eq!(timed(&record([bump(0..1_500), bump(1..2_202)])).0, [P6], "a line that crawls");
    assert_eq!(timed(&record([bump(0..50), bump(1..2_100)])).0, [P6], "stuck at its front");
    assert_eq!(timed(&record([bump(2..1_500), bump(1..2_201)])).0, [P6], "overtaken");
    let read = |ms, key| ok(ms, Job::Lists(vec![Step { key, append: None }]), Saw::default());
    assert_eq!(timed(&record([read(0..1_500, 7), read(1..2_201, 7)])).0, []);
    assert_eq!(timed(&record([read(0..1_500, 8), read(1..2_201, 7)])).0, [P6], "a stranger");
    let after = |attempts| {
        let mut call = bump(0..100);
        call.attempts
            .extend((1..attempts).map(|at| attempt(at..at, Reason::Conflict, wrote(&[0]))));
        timed(&record([call])).0
    };
    assert_eq!(after(20), []);
    assert_eq!(after(21), [P6]);
}

#[test]
fn slow_links_allow_a_call_only_the_time_that_they_need_for_the_large_transaction() {
    let judged = |ms| {
        let troubles = Some(vec![Trouble { scope: Scope::SlowLinks, span: nanos(0..9_000) }]);
        timed(&Record { troubles, ..record([bump(ms)]) }).0
    };
    assert_eq!(judged(0..4_684), []);
    assert_eq!(judged(0..4_685), [P6]);
    assert_eq!(judged(9_000..11_001), [P6]);
    assert_eq!(judged(8_900..11_000), []);
    assert_eq!(judged(8_900..11_001), [P6], "the links were fast again");
}

/// Takes from container 1, which is a queue.
fn take(ms: Range<u64>) -> Call {
    let job = Job::Take { containers: vec![1], wait: true, pass_on: None };
    ok(ms, job, Saw { taken: Some((1, 7)), ..wrote(&[]) })
}

#[test]
fn a_taker_has_two_seconds_however_many_are_ahead_of_it() {
    let judged = |end| timed(&record([take(0..1_500), take(10..end)])).0;
    assert_eq!(judged(2_010), []);
    assert_eq!(judged(2_011), [P6]);
}

#[test]
fn a_halted_holder_delays_others_briefly() {
    let judged = |next| timed(&Record { halts: vec![0], ..record([bump(next - 1..next)]) }).0;
    assert_eq!(judged(120), []);
    assert_eq!(judged(600), [P6]);
}
