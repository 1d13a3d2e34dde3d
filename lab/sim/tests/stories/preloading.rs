//! A large commit's values reach the followers before the commit enters the log.

use tessel_sim::deferred::Deferred;
use tessel_sim::{Hardware, rules};
use tessel_wire::preload::Message;
use tessel_wire::replica::Body;
use tessel_worker::Store;

use super::large::largest;
use super::*;

fn on_links_of(mbit_per_second: u64) -> World {
    let mbit_per_second = Some(mbit_per_second);
    let mut world = World::new(Hardware { mbit_per_second, ..Hardware::plain(3, 3) }, 1);
    world.run_for(ms(1000));
    world
}

fn is_done(world: &World, call: usize) -> bool {
    matches!(world.history().calls[call].end, Some((_, End::Done)))
}

/// The longest that a small commit on the same host takes, from when `large` begins until after it is decided.
fn slowest_commit_beside(world: &mut World, large: Vec<Step>) -> Duration {
    let large = world.call(0, large);
    let mut slowest = Duration::ZERO;
    for _ in 0..100 {
        world.run_for(ms(100));
        let began = world.now();
        world.complete(1, [Set(A.var.at(100))]).unwrap();
        slowest = slowest.max(world.now() - began);
    }
    assert!(is_done(world, large));
    slowest
}

#[test]
fn a_call_does_not_wait_for_a_large_commit_to_cross_a_slow_link() {
    for also in [A, B] {
        let large = [largest(A, 0), vec![Set(also)]].concat();
        let story = || slowest_commit_beside(&mut on_links_of(10), large.clone());
        let took = [story(), rules::LargeValuesArePreloaded.broken_in(story)];
        assert!(took[0] < ms(500) && took[1] > ms(5000), "{took:?}");
    }
}

#[test]
#[should_panic(expected = "the small commit took")]
fn known_issue_nor_does_it_wait_for_megabytes_of_short_values() {
    let world = &mut on_links_of(10);
    let shape = Shape::Array { len: 20_000, fill: Content::Value(Default::default()) };
    let array = world.create(0, [Create(A.host(), shape)]).unwrap()[0];
    let took =
        slowest_commit_beside(world, (0..20_000).map(|at| Fill(array.at(at), 200)).collect());
    assert!(took < ms(2000), "the small commit took {took:?}");
}

/// The large commit is at the host of the take's item, of its guard, or of the cell that gets its result.
#[test]
fn a_deferred_take_gets_its_item_in_time_beside_a_large_commit() {
    let delay = |busy: Key| {
        let world = &mut on_links_of(50);
        let queues = [A, B].map(|it| Create(it.host(), Shape::Queue { capacity: None }));
        let queues = Vec::from_iter(world.create(0, queues).unwrap().into_iter().map(Items::Queue));
        let (jobs, take) = (queues[1], [Later(Deferred::Take(queues, vec![Store::Cell(C)]))]);
        world.complete(0, [Put(jobs)]).unwrap();
        world.complete(2, take.clone()).unwrap();
        let claim = world.call(2, take);
        world.run_for(ms(50));
        world.hold(|it| matches!(it.reply(), Some(Reply::Ready)));
        world.complete(0, [Put(jobs)]).unwrap();
        let put = world.now();
        world.call(busy.host().0 as usize - 1, largest(busy, 0));
        world.run_for(ms(20));
        world.release();
        world.run_for(ms(5000));
        assert!(is_done(world, claim));
        the_call(world, claim).ended() - put
    };
    let delays = [A, B, C].map(delay);
    assert!(delays.iter().all(|&it| it < ms(500)), "{delays:?}");
    let delays = rules::LargeValuesArePreloaded.broken_in(|| [B, C].map(delay));
    assert!(delays.iter().all(|&it| it > ms(1000)), "{delays:?}");
}

/// The large commit's worker reconnects during the preload, and asks for the outcome. The takes' item comes just after.
#[test]
fn so_it_does_if_someone_asks_about_the_large_commit() {
    let delay = || {
        let world = &mut on_links_of(50);
        let queues = [B, A].map(|it| Create(it.host(), Shape::Queue { capacity: None }));
        let queues = Vec::from_iter(world.create(0, queues).unwrap().into_iter().map(Items::Queue));
        let (jobs, take) = (queues[1], [Later(Deferred::Take(queues, vec![Store::Cell(C)]))]);
        world.complete(1, [Put(jobs)]).unwrap();
        world.complete(2, take.clone()).unwrap();
        world.hold(|it| matches!(it.body(), Some(Body::Preload(Message::Has(_)))));
        let large = world.call(0, [largest(A, 0), vec![Set(B)]].concat());
        while world.held().is_empty() {
            world.run_for(ms(1));
        }
        world.release();
        let claim = world.call(2, take);
        world.hold(|it| matches!(it.reply(), Some(Reply::Ready)));
        world.complete(1, [Put(jobs)]).unwrap();
        let put = world.now();
        world.direct(0, NodeId(2));
        world.inflict(Fault::Disconnect(0));
        world.run_for(ms(100));
        world.release();
        world.run_for(ms(5000));
        assert!(is_done(world, claim) && is_done(world, large));
        assert_eq!(the_call(world, large).attempts.len(), 1, "the question fenced the commit out");
        let claim = the_call(world, claim);
        claim.attempts.get(1).map_or(claim.ended(), |rerun| rerun.began) - put
    };
    let delays = [delay(), rules::QuestionsAwaitPreloads.broken_in(delay)];
    assert!(delays[0] < ms(700) && delays[1] > ms(1000), "{delays:?}");
}

#[test]
fn a_commit_whose_slices_never_arrive_is_replicated_whole() {
    let world = &mut on_links_of(1000);
    world.hold(|it| matches!(it.body(), Some(Body::Preload(Message::Slice { .. }))));
    let call = world.complete(1, largest(A, 0)).unwrap();
    assert!(is_done(world, call) && the_call(world, call).attempts.len() == 1);
    assert!(!world.held().is_empty());
    world.release();
    world.judge(Fences::MayStay).unwrap();
}

/// The followers drop their slices while the commit is undecided, and the leader does not know.
#[test]
fn a_follower_that_lacks_a_slice_is_sent_the_whole_entry() {
    let world = &mut on_links_of(1000);
    world.hold(|it| matches!(it.request(), Some(Request::Decide(..) | Request::QueryAndFence(_))));
    world.complete(2, [largest(A, 0), vec![Set(B)]].concat()).unwrap();
    world.run_for(ms(35_000));
    world.release();
    world.hold(|it| matches!(it.body(), Some(Body::Preload(Message::Lacks))));
    world.run_for(ms(100));
    assert!(!world.held().is_empty(), "no follower lacked a slice");
    world.release();
    let small = world.call(1, [Set(A)]);
    world.run_for(ms(1000));
    assert!(is_done(world, small));
    world.judge(Fences::MayStay).unwrap();
}

#[test]
fn a_commit_survives_a_fault_at_any_moment_of_its_preload() {
    let faults =
        [Fault::Kill(ONE), Fault::Kill(NodeId(2)), Fault::Isolate(NodeId(3)), Fault::Disconnect(2)];
    for (fault, after) in faults.iter().flat_map(|it| [70, 100, 130, 140].map(|after| (it, after)))
    {
        let world = &mut on_links_of(1000);
        let call = world.call(2, [largest(A, 0), vec![Set(B)]].concat());
        world.run_for(ms(after));
        world.inflict(fault.clone());
        world.inflict_after(ms(500), Fault::Heal);
        world.run_for(ms(3000));
        assert!(is_done(world, call), "{fault:?} after {after} ms");
        world.judge(Fences::MayStay).unwrap_or_else(|it| panic!("{:.500}", it.to_string()));
    }
}
