//! Calls that share a key without conflicting on it do not take turns.

use tessel_sim::check::Promise;
use tessel_sim::{Hardware, rules};

use super::*;

const WORKERS: usize = 24;
const SETTING: Key = VarId::root(HostId(3)).at(1);

/// Has every worker repeat its body for half a second, and returns the calls that committed meanwhile.
fn commits(world: &mut World, body: impl Fn(usize) -> Vec<Step>) -> Vec<Call> {
    let (first, over) = (world.history().calls.len(), world.now() + ms(500));
    (0..WORKERS).for_each(|worker| world.repeat(worker, body(worker), ms(500)));
    world.run_for(ms(3000));
    let mut calls = world.history().calls[first..].to_vec();
    assert!(calls.iter().all(|call| matches!(call.end, Some((_, End::Done)))));
    calls.retain(|call| call.ended() <= over);
    calls
}

fn crowded(seed: u64) -> World {
    World::ready_on(Hardware::plain(3, WORKERS), seed).unwrap()
}

fn create(world: &mut World, host: u32, shape: Shape) -> VarId {
    world.create(0, [Create(HostId(host), shape)]).unwrap()[0]
}

/// Each pair of workers fights over two keys of its own, so their attempts are often cut short.
#[test]
fn the_readers_of_a_setting_do_not_take_turns() {
    let mut world = crowded(0);
    let rewrite = |worker: usize| {
        let [here, there] = [A, B].map(|key| key.var.at(worker as u64 / 2));
        vec![Read(here), Sleep(ms(3)), Read(there), Sleep(ms(3)), Append(here), Append(there)]
    };
    let alone = commits(&mut world, rewrite).len();
    let beside =
        commits(&mut world, |worker| [vec![Read(SETTING)], rewrite(worker)].concat()).len();
    assert!(beside * 10 >= alone * 7, "{beside} commits with the setting, and {alone} without");
    world.judge(Fences::MustGo).unwrap();
}

/// Two counts, on two hosts, that all but the first worker keep changing for half a second.
fn busy_counts(world: &mut World) -> [Key; 2] {
    let counts = [1, 2].map(|host| create(world, host, Shape::One(Content::Count(100))).head());
    (1..WORKERS).for_each(|worker| world.repeat(worker, [Add(counts[worker % 2], 1)], ms(500)));
    world.run_for(ms(100));
    counts
}

#[test]
fn a_body_that_takes_from_busy_counts_one_after_another_runs_once() {
    let mut world = crowded(0);
    let [first, second] = busy_counts(&mut world);
    let body = [Take(first, 1), Sleep(ms(20)), Take(second, 1), Sleep(ms(20)), Take(first, 1)];
    for _ in 0..5 {
        let call = world.complete(0, body.clone()).unwrap();
        assert_eq!(the_call(&world, call).attempts.len(), 1);
    }
    world.judge(Fences::MustGo).unwrap();
}

#[test]
fn a_body_that_only_reads_may_end_with_a_busy_count() {
    let mut world = crowded(0);
    let [count, _] = busy_counts(&mut world);
    let call = world.complete(0, [Read(SETTING), Count(count), Sleep(ms(10))]).unwrap();
    assert_eq!(the_call(&world, call).attempts.len(), 1);
    world.judge(Fences::MustGo).unwrap();
}

/// Each body reads on for a while before its first write, so it may not know what it will write.
#[test]
fn calls_that_write_only_at_their_end_need_few_attempts() {
    for seed in 0..4 {
        let mut world = crowded(seed);
        let chain = Vec::from_iter((0..12).map(|at| [A, B, C][at % 3].var.at(2 + at as u64)));
        let reads = chain.iter().flat_map(|&key| [Read(key), Sleep(ms(1))]);
        let body = Vec::from_iter(reads.chain(chain.iter().map(|&key| Set(key))));
        let calls = Vec::from_iter((0..WORKERS).map(|worker| world.call(worker, body.clone())));
        world.run_for(ms(5000));
        for call in calls.into_iter().map(|call| the_call(&world, call)) {
            assert!(matches!(call.end, Some((_, End::Done))));
            assert!(call.attempts.len() <= 7, "seed {seed}: {} attempts", call.attempts.len());
        }
        world.judge(Fences::MustGo).unwrap();
    }
}

#[test]
fn pushes_that_also_write_on_another_host_do_not_take_turns() {
    let mut world = crowded(0);
    let bag = Items::Bag(create(&mut world, 1, Shape::Bag));
    let queue = Items::Queue(create(&mut world, 1, Shape::Queue { capacity: None }));
    let [puts, pushes] = [bag, queue].map(|items| {
        commits(&mut world, |worker| vec![Set(B.var.at(worker as u64)), Put(items), Sleep(ms(2))])
    });
    assert!(pushes.len() * 2 >= puts.len(), "{} pushes, and {} puts", pushes.len(), puts.len());
    assert!(pushes[pushes.len() / 2..].iter().all(|call| call.attempts.len() == 1));
    world.judge(Fences::MustGo).unwrap();
}

/// Every answer about the queue is newer than a push that is not yet durable.
#[test]
fn a_consumer_of_many_items_does_not_wait_a_flush_for_each() {
    let hardware = Hardware { flush: ms(10), ..Hardware::plain(3, WORKERS) };
    let mut world = World::ready_on(hardware, 0).unwrap();
    let queue = Items::Queue(create(&mut world, 1, Shape::Queue { capacity: None }));
    world.complete(0, vec![Put(queue); 32]).unwrap();
    for worker in 1..WORKERS {
        let pause = Sleep(ms(worker as u64));
        world.repeat(worker, [pause, Set(B.var.at(worker as u64)), Put(queue)], ms(2000));
    }
    world.run_for(ms(1000));
    let consumer = world.complete(0, vec![Pop(queue); 32]).unwrap();
    let consumer = the_call(&world, consumer);
    let took = consumer.ended() - consumer.began;
    assert!(took < ms(10) * 16, "it took {took:?}");
    world.run_for(ms(2000));
    world.judge(Fences::MustGo).unwrap();
}

/// Pushes onto the queues of two hosts leave intents, and must get their turn among those that do not.
#[test]
fn pushes_onto_two_hosts_and_onto_one_all_commit() {
    for seed in 0..4 {
        let mut world = crowded(seed);
        let queue = |host| Items::Queue(create(&mut world, host, Shape::Queue { capacity: None }));
        let [one, two] = [1, 2].map(queue);
        let calls = commits(&mut world, |worker| match worker % 4 {
            0 => vec![Put(one), Put(two)],
            1 => vec![Put(one)],
            2 => vec![Put(one), Set(C.var.at(worker as u64))],
            _ => vec![Put(two), Set(C.var.at(worker as u64))],
        });
        assert!((0..WORKERS).all(|worker| calls.iter().any(|call| call.worker == worker)));
        assert!(calls.iter().all(|call| call.attempts.len() <= 10), "seed {seed}");
        world.judge(Fences::MustGo).unwrap();
    }
}

/// The decider applies its part, and loses its lead before any follower has that. A body reads there
/// meanwhile, and then at the other participant, which has aborted.
#[test]
fn no_body_sees_a_deciders_part_that_a_failover_takes_back() {
    let story = || {
        let mut world = crowded(0);
        let queue = Items::Queue(create(&mut world, 1, Shape::Queue { capacity: None }));
        commits(&mut world, |worker| vec![Set(C.var.at(worker as u64)), Put(queue), Sleep(ms(9))]);
        // After a quiet spell, any answer would wait for a new timestamp bound to be logged.
        world.complete(1, [Set(A)])?;
        let is_replication =
            |packet: &Packet| matches!(packet.message, PeerMessage::Replica(HostId(1), _));
        world.hold(move |packet| packet.from == ONE && is_replication(packet));
        world.call_with(1, [Set(A), Set(B), Put(queue)], Patience::WalksAway(ms(100)));
        world.run_for(ms(20));
        world.call(2, [Read(A), Sleep(ms(2000)), Read(B)]);
        world.run_for(ms(20));
        world.inflict(Fault::PowerOff(ONE));
        world.run_for(ms(5000));
        world.judge(Fences::MustGo)
    };
    story().unwrap();
    let violation = rules::DecidersShowOnlyDurable.broken_in(story).unwrap_err();
    assert_eq!(violation.promise, Promise::Consistent, "{violation}");
}
