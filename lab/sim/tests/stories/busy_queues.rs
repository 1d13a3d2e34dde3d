//! Queues that far more calls want than can use them at once.

use std::time::Duration;

use tessel_sim::deferred::Deferred;
use tessel_sim::rules;
use tessel_sim::{Costs, Hardware, us};

use super::*;

const PRODUCERS: usize = 30;

fn busy_world(nodes: usize, workers: usize) -> World {
    let mut world = World::ready_on(Hardware::plain(nodes, workers), 0).unwrap();
    world.set_costs(Costs { input: us(20), send: us(20), packet: us(0) });
    world
}

/// However long the load lasts, a consumer waits for only a few turns of the others.
#[test]
fn no_consumer_of_a_hot_queue_is_passed_over_for_long() {
    const CONSUMERS: usize = 200;
    let (mut world, span) = (busy_world(20, 2 * CONSUMERS), ms(3000));
    let shape = Shape::Queue { capacity: None };
    let queue = Items::Queue(world.create(0, [Create(HostId(1), shape)]).unwrap()[0]);
    world.complete(0, vec![Put(queue); 1000]).unwrap();
    for worker in 0..CONSUMERS {
        world.repeat(worker, [Pop(queue), Sleep(us(500))], span);
        world.repeat(CONSUMERS + worker, [Put(queue), Sleep(ms(5))], span);
    }
    world.run_for(span);

    let history = world.history();
    let pops = Vec::from_iter(history.calls.iter().filter(|call| call.worker < CONSUMERS));
    let mut ends = Vec::from_iter(pops.iter().map(|pop| pop.ended()));
    ends.sort();
    let ended_by = |time| ends.partition_point(|&end| end < time);
    let passed_by = pops.iter().map(|pop| ended_by(pop.ended()) - ended_by(pop.began));
    let most = passed_by.max().unwrap();
    assert!(pops.len() > 6 * CONSUMERS, "{} pops are too few to tell", pops.len());
    assert!(most <= 3 * CONSUMERS, "one consumer waited for {most} others' pops");
}

/// A flush takes as long as on a starved machine, and each taker reads after its pop, so they go one
/// at a time. The limit is that of `tessel torture`.
#[test]
#[should_panic(expected = "a taker waited for")]
fn known_issue_a_taker_in_a_long_line_ends_within_two_seconds() {
    let longest_wait = |takers: usize| {
        let hardware = Hardware { flush: ms(30), ..Hardware::plain(5, takers) };
        let mut world = World::ready_on(hardware, 0).unwrap();
        let create = Create(HostId(1), Shape::Queue { capacity: None });
        let queue = Items::Queue(world.create(0, [create]).unwrap()[0]);
        world.complete(0, vec![Put(queue); takers]).unwrap();
        let take = |worker| world.call(worker, [Pop(queue), Append(B.var.at(worker as u64))]);
        let calls = Vec::from_iter((0..takers).map(take));
        world.run_for(ms(20_000));
        let calls = Vec::from_iter(calls.into_iter().map(|call| the_call(&world, call)));
        assert!(calls.iter().all(|call| matches!(call.end, Some((_, End::Done)))));
        calls.iter().map(|call| call.ended() - call.began).max().unwrap()
    };
    assert!(longest_wait(10) <= ms(2000));
    let wait = longest_wait(120);
    assert!(wait <= ms(2000), "a taker waited for {wait:?}");
}

/// This is the dock of `tessel torture`, with its limit. Each round trip takes as long as on a busy machine.
#[test]
fn consumers_that_pop_dozens_of_items_keep_no_one_waiting_for_long() {
    let longest_wait = || {
        let hardware = Hardware { latency: ms(10), ..Hardware::plain(3, 24) };
        let (mut world, span) = (World::ready_on(hardware, 0).unwrap(), ms(6000));
        let shapes = [(1, Shape::Queue { capacity: None }), (2, Shape::One(Content::Count(0)))];
        let made = world.create(0, shapes.map(|(host, it)| Create(HostId(host), it))).unwrap();
        let (queue, count) = (Items::Queue(made[0]), made[1].head());
        world.complete(0, [vec![Put(queue); 5000], vec![Add(count, 5000)]].concat()).unwrap();
        for worker in 0..6 {
            let unload = [vec![Read(A)], vec![Pop(queue); 32], vec![Set(A), Add(count, 1)]];
            world.repeat(worker, unload.concat(), span);
        }
        for worker in 6..24 {
            world.repeat(worker, [Put(queue), Add(count, 1), Sleep(ms(20))], span);
        }
        world.run_for(2 * span);
        world.judge(Fences::MayStay).unwrap();
        world.history().calls.iter().map(|call| call.ended() - call.began).max().unwrap()
    };
    let waits = [longest_wait(), rules::PopsReadAhead.broken_in(longest_wait)];
    assert!(waits[0] <= ms(2000) && waits[1] > ms(4000), "{waits:?}");
}

/// Runs of pops read ahead. They meet each other, deferred takes, pushes that span hosts, and the loss of a node.
#[test]
fn runs_of_pops_keep_every_promise_amid_faults() {
    for seed in 0..100 {
        let (world, mut random) =
            (&mut World::ready(3, 6, seed).unwrap(), fastrand::Rng::with_seed(seed));
        let creates = [1, 2].map(|host| Create(HostId(host), Shape::Queue { capacity: None }));
        let queues =
            Vec::from_iter(world.create(0, creates).unwrap().into_iter().map(Items::Queue));
        world.complete(0, queues.repeat(30).into_iter().map(Put).collect::<Vec<_>>()).unwrap();
        for call in 0..150 {
            let mut part = || {
                let (queue, count) = (queues[random.usize(..2)], random.usize(1..12));
                let pops = vec![OrElse(vec![Pop(queue)], vec![]); count];
                match random.u32(..10) {
                    0..3 => vec![Put(queue); count],
                    3..6 => pops,
                    6 => vec![OrElse([pops, vec![Retry]].concat(), vec![])],
                    7 => vec![Len(queue)],
                    8 => vec![Sleep(ms(count as u64))],
                    _ => vec![Append(C)],
                }
            };
            let steps = match call % 10 {
                9 => vec![OrElse(vec![Later(Deferred::Take(queues.clone(), vec![]))], vec![])],
                _ => [part(), part(), part()].concat(),
            };
            world.call(call % 6, steps);
            world.run_for(ms(random.u64(..12)));
            if call % 60 == 30 {
                let node = NodeId(random.u32(1..=3));
                world.inflict(Fault::Kill(node));
                world.inflict_after(ms(100), Fault::Restart(node, Comeback::Intact));
            }
        }
        world.run_for(ms(5000));
        world.judge(Fences::MayStay).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    }
}

/// Each consumer pops its own queue or else the last one, and a producer begins a push at each `gap`.
/// Returns the most attempts that a call took to commit or park.
fn most_attempts_in_a_row(
    mut world: World,
    consumers: usize,
    (hosts, capacity): (&[HostId], i64),
    (gap, span): (Duration, Duration),
) -> usize {
    let create = |&host| Create(host, Shape::Queue { capacity: Some(capacity) });
    let queues = world.create(0, Vec::from_iter(hosts.iter().map(create))).unwrap();
    let shared = queues.len() - 1;
    let pop = |queue: usize| vec![Pop(Items::Queue(queues[queue]))];
    for worker in 0..consumers {
        world.repeat(worker, [OrElse(pop(worker % shared), pop(shared)), Sleep(ms(3))], span);
    }
    let (mut random, end) = (fastrand::Rng::with_seed(0), world.now() + span);
    while world.now() < end {
        let queue = queues[random.usize(..=shared)];
        world.call(random.usize(consumers..consumers + PRODUCERS), [PutBounded(queue, capacity)]);
        world.run_for(gap);
    }

    let history = world.history();
    let runs = history.calls.iter().flat_map(|call| {
        call.attempts.split_inclusive(|attempt| attempt.retried.is_some()).map(<[_]>::len)
    });
    runs.max().unwrap()
}

#[test]
fn a_call_at_full_queues_commits_or_parks_within_a_few_attempts() {
    let world = busy_world(3, 300 + PRODUCERS);
    let most = most_attempts_in_a_row(world, 300, (&[HostId(1); 17], 16), (us(125), ms(2000)));
    assert!(most <= 8, "a call took {most} attempts to commit or park");
}

#[test]
fn a_call_at_queues_on_two_hosts_commits_or_parks_within_a_few_attempts() {
    let (world, hosts) = (busy_world(8, 600 + PRODUCERS), [1, 2, 3, 4, 5].map(HostId));
    let most = most_attempts_in_a_row(world, 600, (&hosts, 256), (us(500), ms(4000)));
    assert!(most <= 8, "a call took {most} attempts to commit or park");
}

/// An older consumer comes to a queue whose front a younger one holds. The younger one then does
/// `rest`. Returns how many attempts the younger one took, and how long the older one took.
fn meet_at_the_front(rest: impl Fn(Items) -> Vec<Step>) -> (usize, Duration) {
    let mut world = World::ready(3, 1, 0).unwrap();
    let create = Create(HostId(1), Shape::Queue { capacity: None });
    let queue = Items::Queue(world.create(0, [create]).unwrap()[0]);
    world.complete(0, vec![Put(queue); 4]).unwrap();
    // A pop that is its call's first read is offered to batches, and does not wait.
    let older = world.call(0, [Read(C), Sleep(ms(10)), Pop(queue)]);
    world.run_for(ms(1));
    let younger = world.call(0, [vec![Pop(queue), Sleep(ms(20))], rest(queue)].concat());
    world.run_for(ms(2000));
    let (older, younger) = (the_call(&world, older), the_call(&world, younger));
    world.judge(Fences::MustGo).unwrap();
    (younger.attempts.len(), older.ended() - older.began)
}

#[test]
fn front_holder_goes_first() {
    let rests: [fn(Items) -> Vec<Step>; 4] =
        [|_| vec![], |queue| vec![Pop(queue)], |queue| vec![Put(queue)], |_| vec![Set(B)]];
    for rest in rests {
        let (attempts, wait) = meet_at_the_front(rest);
        assert!(attempts == 1 && wait < ms(50), "{attempts} attempts, and a wait of {wait:?}");
        let (attempts, _) = rules::FrontHolderGoesFirst.broken_in(|| meet_at_the_front(rest));
        assert!(attempts > 1, "the rule made no difference");
    }
}

#[test]
fn a_slow_holder_of_the_front_still_loses_it_to_an_older_consumer() {
    let (attempts, wait) = meet_at_the_front(|_| vec![Sleep(ms(300))]);
    assert!(attempts == 2 && wait < ms(150), "{attempts} attempts, and a wait of {wait:?}");
}
