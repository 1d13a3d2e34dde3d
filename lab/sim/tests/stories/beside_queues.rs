//! Calls that share a host, a bag or a setting with the callers of a busy key, and need not share their wait.

use tessel_sim::KindStep::ReadCopied;
use tessel_sim::rules;

use super::*;

/// Reads more keys beside `A` than a member of a batch may use.
fn read_widely() -> Step {
    ReadMany((1..=20).map(|index| A.var.at(index)).collect())
}

#[test]
fn a_wide_call_that_stands_in_one_line_keeps_no_other_key_of_that_host() {
    let passes = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let [quiet, busy] = [1, 30].map(|index| A.var.at(index));
        occupy(world, 1, busy, ms(400)).unwrap();
        let wide = world.call(2, [read_widely(), Append(quiet), Append(busy)]);
        world.run_for(ms(150));
        let passes = ends_within(world, ms(20), 2, &[Append(quiet)]);
        assert!(the_call(world, wide).end.is_none());
        world.judge(Fences::MayStay).unwrap();
        passes
    };
    assert_eq!([passes(), rules::WaitingRerunsHoldNoLocks.broken_in(passes)], [true, false]);
}

#[test]
fn a_commit_that_would_lose_to_wide_waiting_calls_reaches_no_host() {
    let is_sent = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        occupy(world, 0, A, ms(500)).unwrap();
        (0..2).for_each(|_| _ = world.call(1, [read_widely(), Append(A)]));
        world.run_for(ms(150));
        world.hold(|it| it.to == NodeId(3) && it.request().and_then(Request::proposal).is_some());
        world.call(1, [Append(A), Set(C)]);
        world.run_for(ms(20));
        let is_sent = !world.held().is_empty();
        world.release();
        world.judge(Fences::MayStay).unwrap();
        is_sent
    };
    assert_eq!([is_sent(), rules::DoomedCommitsAreNotSent.broken_in(is_sent)], [false, true]);
}

#[test]
fn a_wide_call_that_has_read_a_copy_loses_only_once() {
    let attempts = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let setting = Kind(ReadCopied(copied::create(world, &[1, 2, 3]).unwrap()));
        world.complete(1, [setting.clone(), Set(B)]).unwrap();
        occupy(world, 0, A, ms(100)).unwrap();
        let call = world.complete(1, [setting, read_widely(), Append(A), Set(B)]).unwrap();
        world.judge(Fences::MayStay).unwrap();
        the_call(world, call).attempts.len()
    };
    assert_eq!([attempts(), rules::WideCallsLockAtOnce.broken_in(attempts)], [2, 3]);
}

/// A slow rerun has locked the empty bag for its put, and a consumer is waiting for that.
#[test]
fn a_consumer_that_waits_for_one_put_holds_up_no_other() {
    let attempts = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let bag = Items::Bag(world.create(0, [Create(B.host(), Shape::Bag)]).unwrap()[0]);
        let slow = world.call(0, [Read(A), Sleep(ms(40)), Append(A), Put(bag)]);
        world.run_for(ms(10));
        world.complete(0, [Set(A)]).unwrap();
        world.run_until("a rerun", |world| the_call(world, slow).attempts.len() == 2).unwrap();
        world.call(0, [Pop(bag)]);
        world.run_for(ms(5));
        let put = world.complete(0, [Put(bag), Set(C)]).unwrap();
        world.judge(Fences::MayStay).unwrap();
        the_call(world, put).attempts.len()
    };
    assert_eq!([attempts(), rules::WaitingConsumersHoldUpNoPut.broken_in(attempts)], [1, 2]);
}

/// Whether a call that reads `A` and then `second` is prompt, while fifty writers queue to change `A` and `beside`. Its
/// first answer is stale by the time that it has its second. If that is of `beside`, its body is cut short.
fn is_reader_prompt(second: Key, beside: Key) -> bool {
    let world = &mut World::ready(3, 3, 0).unwrap();
    let reading = [Read(A), Sleep(ms(10)), Read(second)];
    world.complete(2, reading.clone()).unwrap();
    for worker in [0, 1].repeat(25) {
        let writing = [read_widely(), Read(A), Sleep(ms(3)), Append(A), Append(beside)];
        world.repeat(worker, writing, ms(500));
    }
    world.run_for(ms(300));
    let reader = world.complete(2, reading).unwrap();
    world.judge(Fences::MayStay).unwrap();
    let reader = the_call(world, reader);
    assert_eq!(reader.attempts.len(), 2);
    reader.ended() - reader.began < ms(30)
}

#[test]
fn a_reader_of_one_host_does_not_queue_behind_writers() {
    let [changed, unchanged] = [30, 31].map(|index| A.var.at(index));
    for second in [changed, unchanged] {
        let is_prompt = || is_reader_prompt(second, changed);
        assert_eq!([is_prompt(), rules::ReadersPassQueues.broken_in(is_prompt)], [true, false]);
    }
}

#[test]
#[should_panic(expected = "the reader waited for every older writer")]
fn known_issue_a_reader_of_two_hosts_does_not_queue_behind_writers() {
    assert!(is_reader_prompt(B, A.var.at(30)), "the reader waited for every older writer");
}
