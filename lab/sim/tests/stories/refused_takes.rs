//! Deferred takes that no host will run, so that their workers run them in place.

use tessel_base::timing::MAX_WAKE_DELAY;
use tessel_gateway::with_operations_refused;
use tessel_sim::KindStep::ReadCopied;
use tessel_sim::deferred::Deferred;
use tessel_sim::rules;
use tessel_worker::Store;

use super::*;

/// An empty queue on host 1, and a step that takes from it into `cell`.
fn take_into(world: &mut World, cell: Key) -> (Items, Step) {
    let create = Create(A.host(), Shape::Queue { capacity: None });
    let jobs = Items::Queue(world.create(0, [create]).unwrap()[0]);
    (jobs, Later(Deferred::Take(vec![jobs], vec![Store::Cell(cell)])))
}

/// A step that adds to a new number on host 1.
fn addition(world: &mut World) -> Step {
    let zero = Create(A.host(), Shape::One(Content::Value([0][..].into())));
    Later(Deferred::Add(world.create(0, [zero]).unwrap()[0].head(), 1))
}

/// The gateway hands back the take's read at its queue's host, or the query with which it waits for its cell's host.
#[test]
fn a_take_that_was_set_aside_ends_soon_after_the_outage() {
    let is_in_time = |is_queue_lost: bool, outage_ms| {
        let world = &mut World::ready(7, 1, 0).unwrap();
        let cell = VarId::root(HostId(4)).at(0);
        let (jobs, take) = take_into(world, cell);
        let worker = world.start_worker(NodeId(7));
        world.complete(0, [Put(jobs), Put(jobs)]).unwrap();
        world.complete(worker, [take.clone()]).unwrap();
        let (lost, nodes) = if is_queue_lost { (A, [2, 3]) } else { (cell, [4, 5]) };
        nodes.into_iter().for_each(|it| world.inflict(Fault::Kill(NodeId(it))));
        world.call(worker, [Read(lost)]);
        world.run_for(ms(1500));
        let call = world.call(worker, [take]);
        world.run_for(ms(outage_ms));
        nodes
            .into_iter()
            .for_each(|it| world.inflict(Fault::Restart(NodeId(it), Comeback::Intact)));
        let writer = world.start_worker(NodeId(nodes[0]));
        world.complete(writer, [Set(lost.var.at(1))]).unwrap();
        world.run_for(MAX_WAKE_DELAY);
        matches!(the_call(world, call).end, Some((_, End::Done)))
    };
    for is_queue_lost in [false, true] {
        let all_outages = || (500..1500).step_by(100).all(|it| is_in_time(is_queue_lost, it));
        let story = || tessel_gateway::with_stuck_limit(Some(0), all_outages);
        let results = [story(), rules::RefusedStepsAreUrgent.broken_in(story)];
        assert_eq!(results, [true, false], "{is_queue_lost}");
    }
}

/// The gateway hands the addition back. An older call has the lock on a cell that the body also writes.
#[test]
fn an_addition_whose_own_commit_is_refused_reruns_before_it_waits_for_locks() {
    let reruns_in_time = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let add = addition(world);
        occupy(world, 0, C, ms(3000)).unwrap();
        let call = world.call(1, [Read(A), Set(C), add]);
        world.run_for(ms(900));
        let has_rerun = the_call(world, call).attempts.len() > 1;
        has_rerun && world.judge(Fences::MayStay).map(|()| true).unwrap()
    };
    let story = || with_operations_refused(reruns_in_time);
    let results = [story(), rules::RefusedStepsAreUrgent.broken_in(story)];
    assert_eq!(results, [true, false]);
}

/// The gateway hands the take back. Slow consumers are in line at its queue.
#[test]
fn a_take_waits_behind_other_consumers_only_once_it_has_rerun() {
    let reruns_in_time = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let (jobs, take) = take_into(world, C);
        world.complete(0, vec![Put(jobs); 5]).unwrap();
        (0..3).for_each(|_| _ = world.call(0, [Read(A), Pop(jobs), Sleep(ms(600))]));
        world.run_for(ms(50));
        let call = world.call(1, [Read(A), take]);
        world.run_for(ms(5));
        world.complete(2, [Put(jobs)]).unwrap();
        world.run_for(ms(400));
        let has_rerun = the_call(world, call).attempts.len() > 1;
        has_rerun && world.judge(Fences::MayStay).map(|()| true).unwrap()
    };
    let story = || with_operations_refused(reruns_in_time);
    let results = [story(), rules::TakesQueueUpInReruns.broken_in(story)];
    assert_eq!(results, [true, false]);
}

/// The take's patience ends, and the item comes while the host's answer is on its way.
#[test]
fn so_does_a_take_that_has_stood_in_vain() {
    let reruns_in_time = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let (jobs, take) = take_into(world, A);
        let call = world.call(1, [take]);
        world.run_for(ms(100));
        world.hold(|it| it.to == NodeId(2) && matches!(it.reply(), Some(Reply::Vote(_))));
        while world.held().is_empty() {
            world.run_for(ms(1));
        }
        world.complete(0, vec![Put(jobs); 5]).unwrap();
        (0..3).for_each(|_| _ = world.call(0, [Read(B), Pop(jobs), Sleep(ms(600))]));
        world.run_for(ms(10));
        world.release();
        world.run_for(ms(400));
        let has_rerun = the_call(world, call).attempts.len() > 1;
        has_rerun && world.judge(Fences::MayStay).map(|()| true).unwrap()
    };
    let results = [reruns_in_time(), rules::TakesQueueUpInReruns.broken_in(reruns_in_time)];
    assert_eq!(results, [true, false]);
}

/// Slow consumers, which are older, get in line and take the item while the body runs. A body that has read a
/// copied variable is rerun without locks, and asks for an item along with its other keys.
#[test]
fn a_consumer_that_has_lost_reruns_before_it_gets_in_line_again() {
    let reruns_in_time = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let (jobs, _) = take_into(world, A);
        world.complete(0, vec![Put(jobs); 5]).unwrap();
        let setting = Kind(ReadCopied(super::copied::create(world, &[2, 3]).unwrap()));
        world.complete(1, [setting.clone()]).unwrap();
        let slow = [Read(B), Sleep(ms(30)), Pop(jobs), Sleep(ms(600))];
        (0..3).for_each(|_| _ = world.call(0, slow.clone()));
        world.run_for(ms(5));
        let call = world.call(1, [setting, Pop(jobs), Read(C), Sleep(ms(150))]);
        world.run_for(ms(400));
        let has_rerun = the_call(world, call).attempts.len() > 1;
        has_rerun && world.judge(Fences::MayStay).map(|()| true).unwrap()
    };
    let results = [reruns_in_time(), rules::TakesQueueUpInReruns.broken_in(reruns_in_time)];
    assert_eq!(results, [true, false]);
}

/// The addition comes first, so the call has read its number by the time that it finds no item.
#[test]
fn a_take_that_follows_an_addition_is_woken_by_its_number() {
    let is_woken = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let (add, (_, take)) = (addition(world), take_into(world, A));
        let call = world.call(1, [add.clone(), take]);
        world.run_for(ms(200));
        world.complete(2, [add]).unwrap();
        world.run_for(ms(1000));
        the_call(world, call).attempts.len() > 1
    };
    assert_eq!([is_woken(), rules::OnlyLoneTakesStand.broken_in(is_woken)], [true, false]);
}

#[test]
fn a_take_does_not_wait_for_the_host_of_a_later_source() {
    let world = &mut World::ready(7, 1, 0).unwrap();
    let queues = [1, 4].map(|host| Create(HostId(host), Shape::Queue { capacity: None }));
    let sources = Vec::from_iter(world.create(0, queues).unwrap().into_iter().map(Items::Queue));
    let (rush, take) = (sources[0], [Later(Deferred::Take(sources.clone(), Vec::new()))]);
    // The session enrols at the last host, and learns to begin there.
    world.complete(0, [Put(sources[1])]).unwrap();
    world.complete(0, take.clone()).unwrap();
    world.complete(0, [Put(rush)]).unwrap();
    [4, 5].into_iter().for_each(|node| world.inflict(Fault::Kill(NodeId(node))));
    world.call(0, [Read(VarId::root(HostId(4)).at(0))]);
    world.run_for(ms(1500));
    assert!(ends_within(world, ms(100), 0, &take));
}
