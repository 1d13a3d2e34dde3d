//! Garbage that is kept for longer than is promised, or that costs too much to delete.

use tessel_base::Pace;
use tessel_wire::log::{Entry, Mutation};
use tessel_wire::{Content, Delivery, Due, Shape, Value, frame, replica};
use tessel_worker::Items;

use crate::*;

const FOUR: NodeId = NodeId(4);

fn ready(nodes: usize) -> World {
    World::ready(nodes, nodes, 0).unwrap()
}

/// Kills a node, and starts it again.
fn crash(world: &mut World, node: NodeId) {
    world.inflict(Fault::Kill(node));
    world.inflict(Fault::Restart(node, Comeback::Intact));
    world.run_for(ms(5000));
}

/// Has the only holder of `var` exit, and checks that `var` is then deleted in time.
fn assert_goes_with(world: &mut World, holder: usize, var: VarId) {
    world.inflict(Fault::ExitWorker(holder));
    world.run_for(PROMISED);
    let residence = world.residence(var);
    assert!(residence == Residence::Gone, "the garbage is still {residence:?}");
}

fn carries_deletion(packet: &Packet) -> bool {
    let deletes = |entry: &Entry| {
        let mutations = frame::decode::<Vec<Mutation>>(&entry.data).unwrap_or_default();
        mutations.iter().any(|it| matches!(it, Mutation::Free(_)))
    };
    let PeerMessage::Replica(_, replica::Message::Linked { body, .. }) = &packet.message else {
        return false;
    };
    matches!(body, replica::Body::Append { entries, .. } if entries.iter().any(deletes))
}

/// The leader is deposed before a follower has its deletion, and leads again before the next collection.
#[test]
fn a_cycle_is_deleted_though_its_first_deletion_is_taken_back() {
    holds(3, |world| {
        let bag = world.create(1, [Create(A.host(), Shape::Bag)])?[0];
        let (name, cycle) = (A.var.at(VarId::ROOT_LEN - 1), [bag, make(world, 2, 1)?]);
        // The item that closes the cycle is beyond what a collection reads of the bag at first.
        transact(world, 1, vec![Put(Items::Bag(bag)); 2500])?;
        transact(world, 2, [Post(0, Items::Bag(bag))])?;
        transact(world, 1, [Grab(name)])?;
        transact(world, 1, [Pass(0, cycle[1].head()), Set(name)])?;
        world.inflict(Fault::ExitWorker(1));
        world.inflict(Fault::ExitWorker(2));
        hold_next(world, carries_deletion);
        world.inflict(Fault::Isolate(ONE));
        world.run_for(ms(1000));
        world.held().clear();
        world.settle()?;
        assert_eq!(cycle.map(|var| world.residence(var)), [Residence::Live; 2]);
        world.run_for(PROMISED);
        assert_eq!(cycle.map(|var| world.residence(var)), [Residence::Gone; 2]);
        Ok(())
    });
}

/// The worker's machine has no node, so its goodbye is the only proof that it has gone.
#[test]
fn a_goodbye_outlasts_a_restart_of_its_node() {
    let world = &mut ready(4);
    let garbage = make(world, 2, 2).unwrap();
    let worker = world.start_worker_on("app".into(), ONE);
    make(world, worker, 2).unwrap();
    world.inflict(Fault::ExitWorker(worker));
    world.run_for(ms(20));
    restart(world, ONE);
    assert_goes_with(world, 2, garbage);
}

/// With two nodes, host 2 is away whenever node 2 is. A worker that has used it exits meanwhile.
fn say_goodbye_to_an_absent_host() -> (World, VarId) {
    let mut world = ready(2);
    let garbage = make(&mut world, 1, 2).unwrap();
    let worker = world.start_worker_on("app".into(), ONE);
    make(&mut world, worker, 2).unwrap();
    world.run_for(MINUTE);
    world.inflict(Fault::Kill(TWO));
    world.inflict(Fault::ExitWorker(worker));
    world.run_for(ms(20));
    (world, garbage)
}

#[test]
fn a_goodbye_is_repeated_until_its_host_is_back() {
    let (world, garbage) = &mut say_goodbye_to_an_absent_host();
    world.inflict(Fault::Restart(TWO, Comeback::Intact));
    world.run_for(ms(1000));
    world.inflict(Fault::Kill(ONE));
    world.inflict(Fault::Restart(ONE, Comeback::Intact));
    assert_goes_with(world, 1, *garbage);
}

#[test]
fn a_node_that_is_stopping_waits_for_a_goodbye_to_be_logged() {
    let (world, garbage) = &mut say_goodbye_to_an_absent_host();
    world.inflict(Fault::Retire(ONE));
    world.run_for(ms(300));
    world.inflict(Fault::Restart(TWO, Comeback::Intact));
    restart(world, ONE);
    assert_goes_with(world, 1, *garbage);
}

#[test]
fn a_goodbye_outlasts_a_restart_while_a_host_is_away() {
    let (world, away) = (&mut ready(6), [FOUR, NodeId(5)]);
    let garbage = make(world, 2, 4).unwrap();
    let worker = world.start_worker_on("app".into(), ONE);
    make(world, worker, 4).unwrap();
    world.run_for(MINUTE);
    away.into_iter().for_each(|node| world.inflict(Fault::Kill(node)));
    world.inflict(Fault::ExitWorker(worker));
    world.run_for(ms(20));
    restart(world, ONE);
    away.into_iter().for_each(|node| world.inflict(Fault::Restart(node, Comeback::Intact)));
    assert_goes_with(world, 2, garbage);
}

/// Node 1 waits in vain for host 4 to log a goodbye. Its other worker uses only host 2.
#[test]
fn a_node_that_waits_for_a_goodbye_to_be_logged_goes_on_serving() {
    let world = &mut ready(7);
    let worker = world.start_worker_on("app".into(), ONE);
    make(world, worker, 5).unwrap();
    [5, 6].into_iter().for_each(|node| world.inflict(Fault::Kill(NodeId(node))));
    transact(world, 0, [Append(B)]).unwrap();
    world.inflict(Fault::ExitWorker(worker));
    world.run_for(ms(20));
    world.inflict(Fault::Retire(ONE));
    while world.node(ONE).is_some() {
        let began = world.now();
        transact(world, 0, [Append(B)]).unwrap();
        let took = world.now() - began;
        assert!(took < ms(750), "a call took {took:?}");
    }
}

#[test]
fn a_goodbye_outlasts_a_crash_while_a_host_is_away() {
    let (world, garbage) = &mut say_goodbye_to_an_absent_host();
    crash(world, ONE);
    world.inflict(Fault::Restart(TWO, Comeback::Intact));
    assert_goes_with(world, 1, *garbage);
}

/// Host 2's node is cut off, so its silence is all that shows it to be away.
#[test]
fn a_goodbye_outlasts_a_crash_while_a_host_is_silent() {
    let world = &mut ready(2);
    let garbage = make(world, 1, 2).unwrap();
    let worker = world.start_worker_on("app".into(), ONE);
    make(world, worker, 2).unwrap();
    world.hold(|it| matches!(it.collecting(), Some(reclaim::Request::Goodbyes(_))));
    world.inflict(Fault::ExitWorker(worker));
    world.run_for(ms(500));
    world.held().clear();
    crash(world, ONE);
    assert_goes_with(world, 1, garbage);
}

/// Host 2 answers nothing about goodbyes, while its workers leave one after another. It has a replica on
/// their node, so it is also asked to keep each goodbye.
#[test]
fn goodbyes_for_a_silent_host_do_not_hold_up_one_for_another() {
    use reclaim::Request::{Goodbyes, KeepGoodbyes};

    let world = &mut ready(3);
    let mut start = |host| {
        let worker = world.start_worker_on("app".into(), ONE);
        make(world, worker, host).unwrap();
        worker
    };
    let (crowd, last) = ([2; 40].map(&mut start), start(3));
    let is_goodbye = |it: &reclaim::Request| matches!(it, Goodbyes(_) | KeepGoodbyes(_));
    world.hold(move |it| is_request(it, Party::Host(HostId(2)), is_goodbye));
    for worker in crowd {
        world.inflict(Fault::ExitWorker(worker));
        world.run_for(ms(300));
    }
    let enrolled = |world: &World| {
        world.node(THREE).and_then(|node| node.state(HostId(3))).unwrap().state().holders().len()
    };
    let before = enrolled(world);
    world.inflict(Fault::ExitWorker(last));
    world.run_for(ms(100));
    assert_eq!(enrolled(world), before - 1);
}

#[test]
#[should_panic(expected = "the garbage is still Dormant")]
fn known_issue_a_goodbye_outlasts_a_crash_that_follows_it_at_once() {
    let world = &mut ready(2);
    let garbage = make(world, 1, 2).unwrap();
    let worker = world.start_worker_on("app".into(), ONE);
    make(world, worker, 2).unwrap();
    world.inflict(Fault::ExitWorker(worker));
    crash(world, ONE);
    assert_goes_with(world, 1, garbage);
}

/// Every node has been given a name with `--machine`. A worker on each other machine uses node 1.
#[test]
fn the_node_on_a_killed_workers_machine_is_asked_in_time_whatever_its_name() {
    let hardware = Hardware { renames_machines: true, ..Hardware::plain(40, 1) };
    let world = &mut World::ready_on(hardware, 0).unwrap();
    let leave_garbage = |node| {
        let worker = world.start_worker_beside(NodeId(node), ONE);
        let garbage = make(world, worker, 1).unwrap();
        world.inflict(Fault::KillWorker(worker));
        (node, garbage)
    };
    let all = Vec::from_iter((2..=40).map(leave_garbage));
    world.run_for(PROMISED);
    for (node, garbage) in all {
        assert_eq!(world.residence(garbage), Residence::Gone, "node {node} was not asked in time");
    }
}

/// Leaves worker 0, which has used host 2, paused while its node goes through `ordeal`.
fn silence_a_worker(world: &mut World, ordeal: fn(&mut World, NodeId)) {
    make(world, 0, 2).unwrap();
    world.inflict(Fault::PauseWorker(0));
    ordeal(world, ONE);
}

#[test]
fn a_silent_worker_keeps_no_later_garbage_after_a_failover() {
    for ordeal in [restart, crash] {
        let world = &mut ready(4);
        silence_a_worker(world, ordeal);
        let garbage = make(world, 2, 2).unwrap();
        ordeal(world, TWO);
        assert_goes_with(world, 2, garbage);
    }
}

/// The worker's node also led the host, so no leader sees its link break.
#[test]
fn a_silent_worker_keeps_no_later_garbage_after_two_failovers() {
    let world = &mut ready(4);
    make(world, 1, 2).unwrap();
    world.inflict(Fault::PauseWorker(1));
    world.inflict(Fault::Kill(TWO));
    world.run_for(ms(1000));
    let garbage = make(world, 0, 2).unwrap();
    world.inflict(Fault::Restart(TWO, Comeback::Intact));
    world.run_for(ms(5000));
    restart(world, TWO);
    assert_goes_with(world, 0, garbage);
}

#[test]
fn a_silent_sponsored_worker_keeps_no_later_garbage_after_a_failover() {
    let hardware = Hardware { direct_enrolments: Some(0), ..Hardware::plain(6, 3) };
    let world = &mut World::ready_on(hardware, 0).unwrap();
    make(world, 1, 1).unwrap();
    world.send_handles(1, 2);
    world.run_for(MINUTE);
    world.inflict(Fault::PauseWorker(2));
    crash(world, THREE);
    world.inflict(Fault::ExitWorker(1));
    world.run_for(MINUTE);
    let maker = world.start_worker(TWO);
    let garbage = make(world, maker, 1).unwrap();
    restart(world, ONE);
    assert_goes_with(world, maker, garbage);
}

#[test]
fn a_paused_worker_whose_node_restarts_keeps_only_what_it_held() {
    let world = &mut ready(4);
    let garbage = make(world, 2, 2).unwrap();
    silence_a_worker(world, restart);
    assert_goes_with(world, 2, garbage);
}

#[test]
#[should_panic(expected = "the garbage is still Dormant")]
fn known_issue_a_paused_worker_whose_node_crashes_keeps_only_what_it_held() {
    let world = &mut ready(4);
    let garbage = make(world, 2, 2).unwrap();
    silence_a_worker(world, crash);
    assert_goes_with(world, 2, garbage);
}

/// The paused worker has never used host 1, but another with the same sponsors has.
#[test]
fn a_silent_sponsored_worker_keeps_nothing_on_a_host_that_it_never_used() {
    let hardware = Hardware { direct_enrolments: Some(0), ..Hardware::plain(6, 3) };
    let world = &mut World::ready_on(hardware, 0).unwrap();
    let (garbage, neighbour) = (make(world, 0, 1).unwrap(), world.start_worker(THREE));
    make(world, 2, 3).unwrap();
    make(world, 1, 1).unwrap();
    world.send_handles(1, neighbour);
    world.run_for(MINUTE);
    world.inflict(Fault::PauseWorker(2));
    restart(world, THREE);
    assert_goes_with(world, 0, garbage);
}

#[test]
#[should_panic(expected = "the garbage is still Dormant")]
fn known_issue_an_absent_host_keeps_nothing_that_it_stopped_referring_to() {
    let (world, key) = (&mut ready(6), VarId::root(HostId(4)).at(0));
    let garbage = make(world, 0, 1).unwrap();
    transact(world, 0, [Pass(0, key)]).unwrap();
    transact(world, 0, [Set(key)]).unwrap();
    world.run_for(PROMISED);
    world.inflict(Fault::Kill(FOUR));
    world.inflict(Fault::Kill(NodeId(5)));
    assert_goes_with(world, 0, garbage);
}

/// The same, but host 4 is then forced back from disks that still have the reference. The variable is
/// there only because host 4 was never unlisted.
#[test]
fn an_absent_host_that_is_forced_back_finds_what_it_once_referred_to() {
    let (world, key) = (&mut ready(6), VarId::root(HostId(4)).at(0));
    let (var, [lost, other]) = (make(world, 0, 1).unwrap(), [5, 6].map(NodeId));
    transact(world, 0, [Pass(0, key)]).unwrap();
    world.run_for(MINUTE);
    [FOUR, other].into_iter().for_each(|node| world.inflict(Fault::BackUp(node)));
    transact(world, 0, [Set(key)]).unwrap();
    world.run_for(PROMISED);
    [FOUR, lost, other].into_iter().for_each(|node| world.inflict(Fault::Kill(node)));
    world.inflict(Fault::ExitWorker(0));
    world.run_for(PROMISED);
    for node in [FOUR, other] {
        world.inflict(Fault::Restart(node, Comeback::OldAnyway));
    }
    world.run_for(ms(2000));
    for host in (0..=6).map(HostId) {
        world.tell_nodes(&tessel_wire::worker::Request::Override { host, gone: lost });
    }
    world.run_for(ms(5000));
    world.inflict(Fault::Order(tessel_sim::Order::GoneAnyway(lost)));
    world.run_for(PROMISED);
    let state = world.node(FOUR).and_then(|node| node.state(key.host())).unwrap().state();
    assert_eq!(state.cell(key).unwrap().content.refs(), [var]);
    assert_ne!(world.residence(var), Residence::Gone);
}

/// The timer waits for room, which no one can make once the queue has lost its name.
#[test]
fn a_full_queue_is_deleted_though_a_timer_is_due_for_it() {
    let world = &mut ready(3);
    let queue = Shape::Queue { capacity: Some(1) };
    let queue = world.create(0, [Create(A.host(), queue)]).unwrap()[0];
    let name = A.var.at(VarId::ROOT_LEN - 1);
    transact(world, 0, [Grab(name), PutBounded(queue, 1)]).unwrap();
    let schedule = Due::After(ms(100)).into();
    let cell = Delivery { schedule, target: queue, item: Value::default() }.to_cell();
    transact(world, 0, [Create(A.host(), Shape::Timer(cell)), Set(name)]).unwrap();
    let state = world.node(ONE).and_then(|node| node.state(queue.host)).unwrap().state();
    assert!(state.timers().first().is_some() && state.heap().references().counts(queue).named == 0);
    assert_goes_with(world, 0, queue);
}

/// A turn's length grows with the references that it removes from the host's counts.
#[test]
fn a_large_bag_is_deleted_in_slices() {
    const ITEMS: u64 = 40_000;
    let world = &mut ready(1);
    let target = make(world, 0, 1).unwrap();
    let bag = world.create(0, [Create(HostId(1), Shape::Bag)]).unwrap()[0];
    let name = VarId::root(HostId(1)).at(VarId::ROOT_LEN - 2);
    for _ in 0..ITEMS / 1000 {
        transact(world, 0, vec![Post(0, Items::Bag(bag)); 1000]).unwrap();
    }
    let references = |world: &World| {
        let state = world.node(ONE).and_then(|node| node.state(target.host)).unwrap().state();
        state.heap().references().counts(target).in_memory
    };
    assert_eq!(references(world), ITEMS);
    world.call(0, [Set(name)]);
    let (mut left, limit) = (ITEMS, world.now() + PROMISED);
    while left > 0 {
        assert!(world.step(limit), "the bag was not deleted");
        let removed = std::mem::replace(&mut left, references(world)) - left;
        assert!(removed <= ITEMS / 2, "the leader removed {removed} references in one turn");
    }
}

/// The array is in a cycle, so a collection reads all its pages, 16 to a request. It asks only its own
/// node, so only the collector itself can end a turn. It is behind its schedule after 50 requests.
#[test]
fn a_hurried_collection_reads_a_large_array_over_many_turns() {
    const PAGES: u64 = 8000;
    let hardware = Hardware { pace: Pace::QUICKEST, ..Hardware::plain(1, 1) };
    let (world, host) = (&mut World::ready_on(hardware, 0).unwrap(), HostId(1));
    let shape = Shape::Array { len: 128 * PAGES, fill: Content::Value(Value::default()) };
    let array = world.create(0, [Create(host, shape)]).unwrap()[0];
    let name = VarId::root(host).at(VarId::ROOT_LEN - 1);
    transact(world, 0, [Grab(name)]).unwrap();
    for page in (0..PAGES).step_by(1000) {
        let links = (page..page + 1000).map(|page| Pass(0, array.at(128 * page)));
        transact(world, 0, Vec::from_iter(links)).unwrap();
    }
    transact(world, 0, [Set(name)]).unwrap();
    world.inflict(Fault::ExitWorker(0));
    let (mut turns, limit) = (0, world.now() + PROMISED);
    while world.residence(array) == Residence::Live {
        assert!(world.step(limit), "the array was not collected");
        turns += 1;
    }
    assert!(turns >= PAGES / 16, "the array was read in {turns} turns");
}
