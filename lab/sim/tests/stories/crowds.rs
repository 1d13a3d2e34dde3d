//! More calls at once than a connection or a link has room for.

use tessel_sim::Hardware;
use tessel_wire::limits;

use super::*;

fn count_done(world: &World, calls: &[usize]) -> usize {
    let history = world.history();
    calls.iter().filter(|&&call| matches!(history.calls[call].end, Some((_, End::Done)))).count()
}

/// One write wakes them all, and so they do not wait for credits.
#[test]
fn a_lock_holder_commits_though_more_calls_wait_for_it_than_its_connection_has_requests() {
    let mut world = World::ready(3, 3, 0).unwrap();
    let body = [AwaitChange(C), Rewrite(A), Set(A)];
    let calls = Vec::from_iter((0..12_000).map(|_| world.call(0, body.clone())));
    world.run_for(ms(2000));
    world.complete(1, [Set(C)]).unwrap();
    world.run_for(ms(3000));
    assert_eq!(count_done(&world, &calls), calls.len());
}

#[test]
fn large_commits_wait_for_room_on_their_connection() {
    let mut world =
        World::ready_on(Hardware { encodes: false, ..Hardware::plain(3, 3) }, 0).unwrap();
    let count = limits::CONNECTION_BYTES / limits::VALUE_BYTES / 7 + 2;
    let fill = Vec::from_iter((0..7).map(|at| Fill(A.var.at(at), limits::VALUE_BYTES)));
    let body = [vec![Sleep(ms(100))], fill].concat();
    let calls = Vec::from_iter((0..count).map(|_| world.call(1, body.clone())));
    world.run_for(ms(3000));
    assert_eq!(count_done(&world, &calls), count);
}

/// The wait for the lock is near the time after which a call goes to the back for waiting behind its
/// own worker. A call that does get the lock must still have time for its body.
#[test]
fn a_long_queue_of_one_workers_calls_commits_as_fast_as_a_short_one() {
    let commits = |tasks: usize| {
        let mut world = World::ready(3, 3, 0).unwrap();
        (0..tasks).for_each(|_| world.repeat(1, [Read(A), Sleep(ms(200)), Set(A)], ms(60_000)));
        world.run_for(ms(60_000));
        let calls = Vec::from_iter(0..world.history().calls.len());
        count_done(&world, &calls)
    };
    let short = commits(10);
    for (tasks, long) in [30, 45, 60].map(|tasks| (tasks, commits(tasks))) {
        assert!(long * 10 > short * 9, "{tasks} tasks made {long} commits, and ten made {short}");
    }
}

/// Each body takes longer than a first hold limit, so the queue is full of calls that overrun.
#[test]
fn a_crowd_of_slow_bodies_keeps_committing() {
    let mut world = World::ready(3, 0, 0).unwrap();
    for _ in 0..30 {
        let worker = world.start_worker(NodeId(2));
        world.repeat(worker, [Read(A), Sleep(ms(1500)), Set(A)], ms(240_000));
    }
    world.run_for(ms(240_000));
    let calls = Vec::from_iter(0..world.history().calls.len());
    // If each call wasted one whole limit, there would be 96.
    let commits = count_done(&world, &calls);
    assert!(commits > 90, "only {commits} commits");
}
