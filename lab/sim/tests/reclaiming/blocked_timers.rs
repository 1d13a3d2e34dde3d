//! Timers that wait for room. No checker knows of these timers, so the stories look at the host's state.

use tessel_state::State;
use tessel_wire::{Delivery, Due, Shape, Value};
use tessel_worker::Items;

use crate::*;

/// Where a story's first [`World::create`] stores its variables.
const NAME: Key = A.var.at(VarId::ROOT_LEN - 1);

fn state(world: &World) -> &State {
    world.node(ONE).and_then(|node| node.state(A.host())).expect("node 1 is up").state()
}

/// Leaves worker 0 with the only handle on a full queue, for which `count` timers are about to come due.
/// [`NAME`] refers to the timers. Returns the queue, and a variable that only those timers' items refer to.
fn block(world: &mut World, count: usize) -> [VarId; 2] {
    let queue = Create(A.host(), Shape::Queue { capacity: Some(1) });
    let queue = world.create(0, [queue]).unwrap()[0];
    transact(world, 0, [Grab(NAME), PutBounded(queue, 1)]).unwrap();
    let parcel = make(world, 1, 1).unwrap();
    let (schedule, item) = (Due::After(2 * MINUTE).into(), Value::new(&[1], vec![parcel]));
    let timer = Shape::Timer(Delivery { schedule, target: queue, item }.to_cell());
    transact(world, 0, [vec![Create(A.host(), timer); count], vec![Name(NAME)]].concat()).unwrap();
    world.inflict(Fault::ExitWorker(1));
    [queue, parcel]
}

/// The queue's holder is paused for long enough that everything goes dormant, and then makes room.
#[test]
fn targets_keep_blocked_timers() {
    let story = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let [queue, parcel] = block(world, 1);
        world.run_for(PROMISED);
        transact(world, 0, [Set(NAME)]).unwrap();
        world.inflict(Fault::PauseWorker(0));
        world.run_for(PROMISED);
        let meanwhile = world.residence(parcel);
        world.inflict(Fault::ResumeWorker(0));
        transact(world, 0, [Pop(Items::Queue(queue))]).unwrap();
        world.run_for(PROMISED);
        assert_eq!(state(world).variable(queue).unwrap().items().unwrap().items.len(), 1);
        [meanwhile, world.residence(parcel)]
    };
    assert_eq!(story(), [Residence::Dormant, Residence::Live]);
    assert_eq!(rules::TargetsKeepBlockedTimers.broken_in(story), [Residence::Gone; 2]);
}

/// There are several pages of timers. Their queue is dropped before they come due, or long after, or
/// by a worker that has been paused.
#[test]
fn blocked_timers_go_with_their_target_and_no_sooner() {
    const TIMERS: usize = 5000;
    for (wait, is_paused) in [(MINUTE, false), (PROMISED, false), (PROMISED, true)] {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let before = state(world).heap().live_count();
        let [queue, parcel] = block(world, TIMERS);
        transact(world, 0, [Set(NAME)]).unwrap();
        if is_paused {
            world.inflict(Fault::PauseWorker(0));
        }
        world.run_for(wait);
        assert_eq!(state(world).timers().of_target(queue, None).count(), TIMERS);
        assert_ne!(world.residence(parcel), Residence::Gone);
        world.inflict(Fault::KillWorker(0));
        world.run_for(PROMISED);
        let heap = state(world).heap();
        assert_eq!((heap.live_count(), heap.dormant_count()), (before, 0));
        assert_eq!(state(world).timers().first(), None);
    }
}

/// The second timer is a root until it comes due, and is then never tried, since the first still waits.
#[test]
fn a_full_queue_is_deleted_though_its_timers_come_due_one_after_another() {
    let world = &mut World::ready(3, 3, 0).unwrap();
    let [queue, _] = block(world, 1);
    let (schedule, item) = (Due::After(PROMISED).into(), Value::default());
    let timer = Shape::Timer(Delivery { schedule, target: queue, item }.to_cell());
    transact(world, 0, [Create(A.host(), timer), Set(NAME)]).unwrap();
    world.inflict(Fault::ExitWorker(0));
    world.run_for(2 * PROMISED);
    assert_eq!((world.residence(queue), state(world).timers().first()), (Residence::Gone, None));
}

#[test]
fn a_timer_that_stays_blocked_logs_nothing_more() {
    let world = &mut World::ready(3, 3, 0).unwrap();
    let [queue, _] = block(world, 1);
    transact(world, 0, [Pass(0, A), Discard(0)]).unwrap();
    world.run_for(PROMISED);
    assert_eq!(state(world).timers().of_target(queue, None).count(), 1);
    let head = |world: &World| world.node(ONE).unwrap().state(A.host()).unwrap().head();
    let before = head(world);
    world.run_for(PROMISED);
    assert_eq!(head(world), before);
}

#[test]
#[should_panic(expected = "only a timer keeps the queue")]
fn known_issue_a_timer_that_is_not_yet_due_does_not_keep_a_queue_that_no_one_can_reach() {
    let world = &mut World::ready(3, 3, 0).unwrap();
    let queue = world.create(0, [Create(A.host(), Shape::Queue { capacity: None })]).unwrap()[0];
    let (schedule, item) = (Due::After(600 * MINUTE).into(), Value::default());
    let timer = Shape::Timer(Delivery { schedule, target: queue, item }.to_cell());
    transact(world, 0, [Create(A.host(), timer), Name(NAME)]).unwrap();
    transact(world, 0, [Set(NAME)]).unwrap();
    world.run_for(PROMISED);
    assert_eq!(world.residence(queue), Residence::Gone, "only a timer keeps the queue");
}
