//! A commit across hosts is decided late, so its old timestamp enters the log behind a large entry
//! on a slow link. No wakeup waits for that entry.

use tessel_sim::Hardware;

use super::large::largest;
use super::*;

/// Three nodes on slow links, a bag on the first host, and no decision getting through.
fn world_with_held_decisions() -> (World, Items) {
    let mut world = World::new(Hardware { mbit_per_second: Some(50), ..Hardware::plain(3, 3) }, 1);
    world.run_for(ms(1000));
    let bag = Items::Bag(world.create(0, [Create(A.host(), Shape::Bag)]).unwrap()[0]);
    world.hold(|it| matches!(it.request(), Some(Request::Decide(..) | Request::QueryAndFence(_))));
    (world, bag)
}

#[track_caller]
fn assert_wakes_in_time(mut world: World, parked: usize, writer: usize) {
    world.run_for(ms(20));
    world.release();
    world.run_for(ms(6000));
    let took = the_call(&world, parked).attempts[1].began - the_call(&world, writer).ended();
    assert!(took < ms(1000), "the wakeup took {took:?}");
}

/// The change is durable before the large entry is logged, and its key is watched only afterwards.
#[test]
fn a_durable_change_wakes_though_an_older_timestamp_is_not_durable() {
    for changes_again in [false, true] {
        let ((mut world, _), flag) = (world_with_held_decisions(), A.var.at(100));
        world.hold(|it| matches!(it.request(), Some(Request::Watch(_))));
        let parked = world.call(2, [AwaitChange(flag)]);
        world.run_for(ms(20));
        world.complete(1, [Set(A), Set(B)]).unwrap();
        let writer = world.complete(0, [Set(flag)]).unwrap();
        world.call(0, largest(A, 0));
        world.run_for(ms(20));
        let is_decision = |it: &mut Packet| matches!(it.request(), Some(Request::Decide(..)));
        for decision in Vec::from_iter(world.held().extract_if(.., is_decision)) {
            world.pass(decision);
        }
        if changes_again {
            world.call(1, [Set(flag)]);
        }
        assert_wakes_in_time(world, parked, writer);
    }
}

#[test]
fn a_decision_wakes_though_its_key_has_another_change_that_is_not_durable() {
    let (mut world, bag) = world_with_held_decisions();
    let parked = world.call(2, [Pop(bag)]);
    world.run_for(ms(400));
    let writer = world.complete(1, [Put(bag), Set(B)]).unwrap();
    world.call(0, largest(A, 0));
    world.run_for(ms(20));
    world.call(1, [Put(bag)]);
    assert_wakes_in_time(world, parked, writer);
}
