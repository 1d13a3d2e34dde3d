//! An outage of one host stops only the calls that need that host, or a key of an undecided commit.

use tessel_wire::{Value, limits};
use tessel_worker::Error;

use super::*;

/// A cluster in which host 4 has lost its majority, while hosts 1 and 7 have theirs.
struct Outage {
    /// A worker on node 1, whose commit is undecided.
    writer: usize,
    /// Two workers on node 7, whose gateway knows nothing of the outage.
    workers: [usize; 2],
}

const LOST: Key = VarId::root(HostId(4)).at(0);
const ELSEWHERE: Key = VarId::root(HostId(7)).at(0);
const BESIDE_A: Key = A.var.at(100);

/// Leaves a commit of `steps` undecided, by having it write to the lost host too.
fn during_outage(steps: &[Step], story: impl Fn(&mut World, Outage) -> Verdict) {
    let verdict = World::ready(7, 0, 0).and_then(|mut world| {
        let [writer, workers @ ..] = [1, 7, 7].map(|node| world.start_worker(NodeId(node)));
        for worker in [writer, workers[0], workers[1]].repeat(2) {
            world.complete(worker, [Set(A), Set(ELSEWHERE), Set(LOST)])?;
        }
        world.run_for(ms(100));
        let hosts = world.map().hosts.clone();
        let is_needed = |node| [A, ELSEWHERE].iter().any(|key| hosts[&key.host()].contains(node));
        let lost = hosts[&LOST.host()].iter().filter(|node| !is_needed(node));
        lost.take(2).for_each(|&node| world.inflict(Fault::Pause(node)));
        let undecided = world.call(writer, [steps, &[Set(LOST)]].concat());
        world.run_for(ms(20));
        story(&mut world, Outage { writer, workers })?;
        assert!(the_call(&world, undecided).end.is_none(), "the commit was decided");
        world.judge(Fences::MustGo)
    });
    verdict.unwrap_or_else(|violation| panic!("{:.2000}", violation.to_string()));
}

#[test]
fn an_undecided_large_commit_holds_up_no_other_to_a_healthy_host() {
    let large = Vec::from_iter((1..=5).map(|at| Fill(A.var.at(at), limits::VALUE_BYTES)));
    during_outage(&large, |world, Outage { writer, .. }| {
        world.run_for(ms(1000));
        assert!(ends_within(world, ms(100), writer, &[Fill(BESIDE_A, 40_000)]));
        Ok(())
    });
}

#[test]
fn a_rerun_that_waits_for_an_undecided_commit_keeps_no_other_lock() {
    // The rerun's first read takes the lock on `other`, on the same host or on another.
    for other in [BESIDE_A, ELSEWHERE] {
        during_outage(&[Set(A.var.at(200))], |world, Outage { workers, .. }| {
            let waiting = world.call(workers[0], [Append(other), Set(A.var.at(200))]);
            world.run_for(ms(3000));
            assert!(ends_within(world, ms(100), workers[1], &[Append(other)]), "{other:?}");
            assert!(the_call(world, waiting).end.is_none());
            Ok(())
        });
    }
}

#[test]
fn a_later_read_that_waits_for_an_undecided_commit_keeps_no_other_lock() {
    for other in [BESIDE_A, ELSEWHERE] {
        during_outage(&[Set(A)], |world, Outage { workers, .. }| {
            // The first attempt loses `other` before it gets as far as `A`.
            let both = [Append(other), Sleep(ms(20)), Read(B), Append(A)];
            let waiting = world.call(workers[0], both);
            world.run_for(ms(10));
            world.complete(workers[1], [Set(other), Set(B)])?;
            world.run_for(ms(3000));
            assert_eq!(the_call(world, waiting).attempts.len(), 2);
            assert!(ends_within(world, ms(100), workers[1], &[Append(other)]), "{other:?}");
            Ok(())
        });
    }
}

/// The undecided commit only read its key, so the last call waits for a writer and not for an intent.
#[test]
fn a_rerun_that_is_queued_behind_a_stuck_one_keeps_no_other_lock() {
    let undecided = A.var.at(200);
    during_outage(&[Read(undecided)], |world, Outage { workers, .. }| {
        world.call(workers[0], [Set(undecided)]);
        world.run_for(ms(500));
        // A commit on one host passes the writer, so only one on two hosts has to rerun.
        assert!(ends_within(
            world,
            ms(100),
            workers[0],
            &[Append(BESIDE_A), Read(undecided), Set(A)]
        ));
        let waiting =
            world.call(workers[0], [Append(BESIDE_A), Read(undecided), Set(A), Set(ELSEWHERE)]);
        world.run_for(ms(3000));
        assert!(ends_within(world, ms(100), workers[1], &[Append(BESIDE_A)]));
        assert!(the_call(world, waiting).end.is_none());
        Ok(())
    });
}

/// The calls that wait beside a stuck rerun have it tried again, and so take its locks again.
#[test]
fn a_stream_of_reruns_that_wait_for_an_undecided_commit_keeps_no_other_lock() {
    for other in [BESIDE_A, ELSEWHERE] {
        during_outage(&[Set(A)], |world, Outage { writer, workers }| {
            for _ in 0..80 {
                world.call(workers[0], [Append(other), Set(A)]);
                world.call(workers[0], [Append(other), Sleep(ms(10)), Append(A)]);
                let began = world.now();
                let call = world.call(writer, [Append(other)]);
                while the_call(world, call).end.is_none() {
                    assert!(world.now() - began < ms(2500), "{other:?} was held up");
                    world.run_for(ms(80));
                }
            }
            Ok(())
        });
    }
}

fn another_call_starts_beside_blocked_ones(blocked: usize) {
    during_outage(&[Set(A)], |world, Outage { workers: [worker, _], .. }| {
        (0..blocked).for_each(|_| _ = world.call(worker, [Read(A)]));
        world.run_for(ms(12_000));
        let has_ended = ends_within(world, ms(1000), worker, &[Append(BESIDE_A)]);
        assert!(has_ended, "the blocked calls kept another from starting");
        Ok(())
    });
}

#[test]
fn calls_that_wait_for_an_undecided_commit_use_no_credits() {
    another_call_starts_beside_blocked_ones(2000);
}

/// A connection's room in bytes runs out long before its number of requests does.
#[test]
fn wide_reads_that_are_blocked_stop_no_other_wide_call() {
    during_outage(&[Set(A)], |world, Outage { workers: [worker, _], .. }| {
        let keys = |first, count| Vec::from_iter((first..first + count).map(|at| A.var.at(at)));
        assert!(ends_within(world, ms(100), worker, &[ReadMany(keys(4050, 20))]));
        (0..200).for_each(|_| _ = world.call(worker, [ReadMany(keys(0, 4000))]));
        world.run_for(ms(2000));
        assert!(ends_within(world, ms(500), worker, &[Append(ELSEWHERE)]));
        let has_ended = ends_within(world, ms(1000), worker, &[ReadMany(keys(4050, 20))]);
        assert!(has_ended, "the blocked reads kept a wide call from ending");
        Ok(())
    });
}

#[test]
fn more_blocked_calls_than_a_connection_has_requests_stop_no_other() {
    another_call_starts_beside_blocked_ones(limits::OPEN_REQUESTS + 1);
}

/// The calls that wait in their worker all end once the outage has, as the judge checks.
#[test]
fn more_blocked_reruns_than_a_connection_has_room_for_stop_no_other_rerun() {
    during_outage(&[Set(A)], |world, Outage { workers: [worker, other], .. }| {
        (0..5000).for_each(|_| _ = world.call(worker, [Set(A)]));
        world.run_for(ms(8000));
        let call = world.call(worker, [Read(BESIDE_A), Sleep(ms(50)), Append(BESIDE_A)]);
        world.run_for(ms(20));
        world.complete(other, [Set(BESIDE_A)])?;
        world.run_for(ms(1000));
        let call = the_call(world, call);
        assert!(call.attempts.len() == 2 && call.end.is_some(), "the rerun waited: {call:?}");
        Ok(())
    });
}

#[test]
fn more_calls_for_a_lost_host_than_a_connection_has_requests_stop_no_other() {
    for step in [Read(LOST), Set(LOST)] {
        during_outage(&[], |world, Outage { workers: [worker, _], .. }| {
            let calls = Vec::from_iter((0..9000).map(|_| world.call(worker, [step.clone()])));
            world.run_for(ms(2000));
            assert!(ends_within(world, ms(1000), worker, &[Append(BESIDE_A)]), "{step:?}");
            world.run_for(ms(7000));
            // The few commits that left before the gateway knew of the outage stay in doubt.
            let open = calls.iter().filter(|&&call| the_call(world, call).end.is_none()).count();
            assert!(open < 100, "{open} calls of {step:?} did not fail");
            Ok(())
        });
    }
}

/// A hundred reruns queue for one key. Each takes the steps of `rest` once it has the lock.
fn another_call_gets_the_key_of_a_queue_that_goes_on_to(rest: &[Step]) {
    during_outage(&[Set(A)], |world, Outage { workers: [worker, other], .. }| {
        world.run_for(ms(1500));
        let steps = [&[Append(BESIDE_A), Sleep(ms(10)), Read(B)], rest].concat();
        (0..100).for_each(|_| _ = world.call(worker, steps.clone()));
        world.run_for(ms(5));
        world.complete(other, [Set(BESIDE_A), Set(B)])?;
        for _ in 0..3 {
            let has_ended = ends_within(world, ms(2500), other, &[Append(BESIDE_A)]);
            assert!(has_ended, "it waited behind calls that go on to {rest:?}");
        }
        Ok(())
    });
}

#[test]
fn reruns_that_turn_to_a_lost_host_do_not_each_hold_up_a_queue() {
    for rest in [Append(LOST), Set(LOST), ReadMany(vec![BESIDE_A.var.at(101), LOST])] {
        another_call_gets_the_key_of_a_queue_that_goes_on_to(&[rest]);
    }
}

#[test]
fn reruns_that_leave_a_batch_for_an_undecided_key_do_not_each_hold_up_a_queue() {
    another_call_gets_the_key_of_a_queue_that_goes_on_to(&[Append(A)]);
}

/// These commits rely on reads, so they are admitted at once, and then wait to be sent.
#[test]
fn more_unsent_commits_than_a_connection_has_requests_stop_no_other_call() {
    during_outage(&[], |world, Outage { workers: [worker, _], .. }| {
        assert!(ends_within(world, ms(100), worker, &[Append(BESIDE_A)]));
        (0..9000).for_each(|_| _ = world.call(worker, [Read(A), Set(LOST)]));
        world.run_for(ms(2500));
        let has_ended = ends_within(world, ms(1000), worker, &[Append(BESIDE_A)]);
        assert!(has_ended, "the unsent commits kept another call from starting");
        Ok(())
    });
}

/// A commit that was never sent is not in doubt, so its call need not wait for the outage to end.
#[test]
fn an_unsent_commit_that_is_handed_back_fails_during_the_outage() {
    tessel_gateway::with_stuck_limit(Some(1), || {
        let mut world = World::ready(5, 5, 0).unwrap();
        // The first commit enrols the worker, so the next one needs no query.
        assert!(ends_within(&mut world, ms(100), 4, &[Append(B)]));
        let call = world.call(4, [Append(B), Sleep(ms(500))]);
        world.run_for(ms(100));
        [2, 3].into_iter().for_each(|node| world.inflict(Fault::Pause(NodeId(node))));
        world.call(4, [Read(B)]);
        world.run_for(ms(15_000));
        let end = the_call(&world, call).end;
        assert!(matches!(end, Some((_, End::Error(Error::Unreachable(_))))), "{end:?}");
        world.judge(Fences::MustGo).unwrap();
    });
}

/// A large commit that only creates a variable has nothing to read or lock on the lost host.
#[test]
fn a_commit_that_is_handed_back_does_not_rerun_while_its_host_is_lost() {
    let mut world = World::ready(5, 5, 0).unwrap();
    let value = Content::Value(Value::new(&vec![0; limits::VALUE_BYTES / 2], Vec::new()));
    let create = [Create(B.host(), Shape::One(value))];
    assert!(ends_within(&mut world, ms(500), 4, &create));
    [2, 3].into_iter().for_each(|node| world.inflict(Fault::Pause(NodeId(node))));
    world.call(4, [Read(B)]);
    world.run_for(ms(500));
    let calls = Vec::from_iter((0..40).map(|_| world.call(4, create.clone())));
    world.run_for(ms(3000));
    let attempts = calls.iter().map(|&call| the_call(&world, call).attempts.len()).max();
    assert_eq!(attempts, Some(1), "a call reran while its host was lost");
    [2, 3].into_iter().for_each(|node| world.inflict(Fault::Resume(NodeId(node))));
    world.run_for(ms(3000));
    let ends = calls.iter().map(|&call| the_call(&world, call).end.map(|(_, end)| end));
    assert!(ends.eq(vec![Some(End::Done); 40]));
    assert!(calls.iter().any(|&call| the_call(&world, call).attempts.len() == 2));
}

/// A worker that reconnects cannot know that its commits were never sent, so they stay in doubt.
#[test]
fn commits_that_are_in_doubt_for_a_whole_outage_stop_no_other_call() {
    for (count, bytes) in [(9000, 8), (150, 700_000)] {
        during_outage(&[], |world, Outage { workers: [worker, _], .. }| {
            assert!(ends_within(world, ms(100), worker, &[Append(BESIDE_A)]));
            world.call(worker, [Read(LOST)]);
            world.run_for(ms(300));
            (0..count).for_each(|_| _ = world.call(worker, [Fill(LOST, bytes)]));
            world.run_for(ms(400));
            world.inflict(Fault::Disconnect(worker));
            world.run_for(ms(8000));
            let has_ended = ends_within(world, ms(1000), worker, &[Fill(BESIDE_A, bytes)]);
            assert!(has_ended, "{count} commits in doubt kept another call from ending");
            Ok(())
        });
    }
}

/// The last call holds a lock at another host than the one where it waits.
#[test]
fn a_rerun_that_is_queued_behind_a_stuck_one_keeps_no_lock_elsewhere() {
    during_outage(&[Read(A)], |world, Outage { workers, .. }| {
        world.call(workers[0], [Set(A)]);
        world.run_for(ms(500));
        let waiting = world.call(workers[0], [Append(ELSEWHERE), Read(A)]);
        world.run_for(ms(3000));
        assert!(ends_within(world, ms(100), workers[1], &[Append(ELSEWHERE)]));
        assert!(the_call(world, waiting).end.is_none());
        Ok(())
    });
}

/// Whether a call ends promptly, if only a branch that has no stock goes on to `step`.
fn passes_a_branch_with_no_stock(step: Step) -> bool {
    let mut world = World::ready(7, 1, 0).unwrap();
    let stock = world.create(0, [Create(A.host(), Shape::One(Content::Count(0)))]).unwrap()[0];
    [4, 5].into_iter().for_each(|node| world.inflict(Fault::Kill(NodeId(node))));
    world.call(0, [Read(LOST)]);
    world.run_for(ms(1500));
    let branches = OrElse(vec![Deduct(stock.head(), 1), step], vec![Set(A)]);
    ends_within(&mut world, ms(50), 0, &[branches])
}

#[test]
fn a_commit_whose_deduction_cannot_succeed_does_not_wait_for_a_lost_host() {
    let story = || passes_a_branch_with_no_stock(Set(LOST));
    assert!(story() && !tessel_sim::rules::VainCommitsDoNotWait.broken_in(story));
}

#[test]
#[should_panic(expected = "the read waited")]
fn known_issue_nor_does_a_read_that_follows_such_a_deduction() {
    assert!(passes_a_branch_with_no_stock(Read(LOST)), "the read waited for the lost host");
}
