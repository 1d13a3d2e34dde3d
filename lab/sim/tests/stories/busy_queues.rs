//! Queues that far more calls want than can use them at once.

use tessel_sim::{Costs, Hardware, us};

use super::*;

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

/// Each consumer pops its own queue or else a shared one, and the producers keep them all full.
#[test]
fn a_call_at_full_queues_commits_or_parks_within_a_few_attempts() {
    const QUEUES: usize = 16;
    const CAPACITY: i64 = 16;
    let (mut world, span) = (busy_world(3, 330), ms(2000));
    let create = Create(HostId(1), Shape::Queue { capacity: Some(CAPACITY) });
    let queues = world.create(0, vec![create; QUEUES + 1]).unwrap();
    let pop = |queue: usize| vec![Pop(Items::Queue(queues[queue]))];
    for worker in 0..300 {
        world.repeat(worker, [OrElse(pop(worker % QUEUES), pop(QUEUES)), Sleep(ms(3))], span);
    }
    let (mut random, end) = (fastrand::Rng::with_seed(0), world.now() + span);
    while world.now() < end {
        let queue = queues[random.usize(..=QUEUES)];
        world.call(random.usize(300..330), [PutBounded(queue, CAPACITY)]);
        world.run_for(us(125));
    }

    let history = world.history();
    let runs = history.calls.iter().flat_map(|call| {
        call.attempts.split_inclusive(|attempt| attempt.retried.is_some()).map(<[_]>::len)
    });
    let most = runs.max().unwrap();
    assert!(most <= 8, "a call took {most} attempts to commit or park");
}
