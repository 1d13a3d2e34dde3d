//! The cost of parking, and its guarantees beyond the one-second limit that every run checks
//! anyway.
//!
//! Worker `i` starts on node `i + 1`, and hosts are led by their homes.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessel_sim::Step::*;
use tessel_sim::check::Verdict;
use tessel_sim::check::residue::Fences;
use tessel_sim::history::Call;
use tessel_sim::{Comeback, Fault, Packet, Patience, World, ms};
use tessel_wire::host::{Reply, Request};
use tessel_wire::worker::Reason;
use tessel_wire::{HostId, Key, NodeId, Shape, VarId};
use tessel_worker::Items;

const HOST: HostId = HostId(1);
const A: Key = VarId::root(HOST).at(0);
const B: Key = VarId::root(HostId(2)).at(0);
const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);
/// Well short of the deadline at which every due park is woken in any case.
const PROMPTLY: Duration = Duration::from_millis(250);

/// Runs a story on nodes that each have a worker, and checks every promise.
fn tell(nodes: usize, story: impl Fn(&mut World) -> Verdict) {
    for seed in 0..3 {
        let verdict = World::ready(nodes, nodes, seed).and_then(|mut world| {
            story(&mut world)?;
            world.judge(Fences::MustGo)
        });
        verdict.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

fn the_call(world: &World, call: usize) -> Call {
    world.history().calls[call].clone()
}

fn bag(world: &mut World) -> Verdict<Items> {
    Ok(Items::Bag(world.create(0, [Create(HOST, Shape::Bag)])?[0]))
}

fn messages(world: &World) -> u64 {
    let replicas = world.node(ONE).expect("it is up").status().copies;
    replicas
        .into_iter()
        .find(|replica| replica.host == HOST)
        .and_then(|it| it.leader)
        .unwrap()
        .messages
}

/// Counts the messages between nodes that `picks` selects, until the world is next mended.
fn count(world: &mut World, picks: fn(&Packet) -> bool) -> Rc<Cell<u64>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    world.hold(move |packet| {
        counter.update(|count| count + u64::from(picks(packet)));
        false
    });
    count
}

fn ended(world: &World, calls: &[usize]) -> usize {
    calls.iter().filter(|&&call| world.history().calls[call].end.is_some()).count()
}

#[test]
fn a_write_that_suits_all_costs_the_host_a_few_messages_a_node_however_slow_the_workers() {
    for slow in [false, true] {
        tell(4, |world| {
            let steps = |n: u64| [AwaitChange(A), Sleep(ms(if slow { n % 40 } else { 0 }))];
            let calls: Vec<_> =
                (0..1000).map(|n| world.call(n as usize % 4, steps(n / 4))).collect();
            world.run_for(ms(1500));
            let before = messages(world);
            world.complete(0, [Set(A)])?;
            world.run_for(PROMPTLY);
            assert_eq!(ended(world, &calls), calls.len());
            world.run_for(ms(1000));
            assert!(messages(world) - before <= 4 * 20, "{}", messages(world) - before);
            Ok(())
        });
    }
}

#[test]
fn a_write_that_suits_none_wakes_one_a_node_at_first_and_each_once() {
    tell(3, |world| {
        let calls: Vec<_> = (0..300).map(|n| world.call(n % 3, [Read(A), Retry])).collect();
        let reruns = |world: &World| -> usize {
            calls.iter().map(|&call| the_call(world, call).attempts.len() - 1).sum()
        };
        world.run_for(ms(1500));
        world.complete(0, [Set(A)])?;
        world.run_for(ms(100));
        assert_eq!(reruns(world), 3);
        world.run_for(ms(2000));
        assert_eq!(reruns(world), calls.len());
        Ok(())
    });
}

#[test]
fn many_nodes_are_told_of_a_change_one_after_another() {
    tell(24, |world| {
        let calls: Vec<_> = (0..24).map(|worker| world.call(worker, [AwaitChange(A)])).collect();
        world.run_for(ms(1500));
        let news = count(world, |it| matches!(it.reply(), Some(Reply::News(_))));
        world.call(0, [Set(A)]);
        for _ in 0..PROMPTLY.as_millis() {
            world.run_for(ms(1));
            assert!(news.take() <= 12);
        }
        assert_eq!(ended(world, &calls), calls.len());
        Ok(())
    });
}

#[test]
fn a_job_is_not_stranded_by_the_worker_that_was_woken_for_it() {
    // The next consumer is on the same node or on another.
    for (next_at, way) in [TWO, NodeId(3)].into_iter().flat_map(|at| (0..4).map(move |n| (at, n))) {
        tell(3, |world| {
            let bag = bag(world)?;
            let first = match way {
                0 => vec![Pop(bag), Sleep(ms(5000))],
                1 => vec![Pop(bag)],
                2 => vec![OrElse(vec![Pop(bag), Retry], vec![AwaitChange(A), Set(B)])],
                _ => vec![OrElse(vec![AwaitChange(A), Set(B)], vec![Pop(bag)])],
            };
            world.call(1, first);
            world.run_for(ms(50));
            let worker = world.start_worker(next_at);
            let next = world.call(worker, [Pop(bag)]);
            world.run_for(ms(500));
            match way {
                0 => world.inflict_after(ms(15), Fault::KillWorker(1)),
                1 => world.inflict(Fault::PauseWorker(1)),
                _ => {}
            }
            world.complete(0, [Put(bag), Set(A)])?;
            world.run_for(PROMPTLY);
            assert_eq!(ended(world, &[next]), 1, "way {way}, next at {next_at}");
            Ok(())
        });
    }
}

#[test]
fn a_job_is_handed_over_with_the_wake() {
    tell(3, |world| {
        let (own, overflow) = (bag(world)?, bag(world)?);
        // A worker's first commit also enrols it, with a query that is not the job's.
        world.complete(1, [Set(A)])?;
        let call = world.call(1, [OrElse(vec![Pop(own)], vec![Pop(overflow)])]);
        world.run_for(ms(500));
        let queries = count(world, |it| matches!(it.request(), Some(Request::Query(..))));
        world.complete(0, [Put(overflow)])?;
        world.run_for(PROMPTLY);
        assert_eq!((ended(world, &[call]), queries.get()), (1, 1));
        Ok(())
    });
}

#[test]
fn a_busy_bag_does_not_trouble_every_node_with_every_change() {
    const JOBS: usize = 100;
    tell(12, |world| {
        let bag = bag(world)?;
        let calls: Vec<_> = (0..20 * 12).map(|n| world.call(n % 12, [Pop(bag)])).collect();
        world.run_for(ms(500));
        let talk = count(world, |packet| {
            matches!(packet.request(), Some(Request::Watch(_) | Request::StandBy(_)))
                || matches!(packet.reply(), Some(Reply::News(_)))
        });
        for _ in 0..JOBS {
            world.complete(0, [Put(bag)])?;
        }
        world.run_for(ms(50));
        assert_eq!(ended(world, &calls), JOBS);
        assert!(talk.get() < 2 * JOBS as u64, "{}", talk.get());
        Ok(())
    });
}

#[test]
fn parks_cost_nothing_for_a_day_and_then_wake() {
    tell(3, |world| {
        let bag = bag(world)?;
        let calls = [world.call(0, [AwaitChange(A)]), world.call(0, [Pop(bag)])];
        world.run_for(ms(1000));
        let before = messages(world);
        world.run_for(ms(600_000));
        assert!(messages(world) - before <= 10 * 6, "{}", messages(world) - before);
        for node in world.nodes() {
            world.inflict(Fault::Skew(node, Duration::from_hours(24), 1000));
        }
        world.inflict(Fault::SkewWorker(0, Duration::from_hours(24)));
        world.run_for(ms(5000));
        assert!(calls.iter().all(|&call| the_call(world, call).attempts.len() == 1));
        world.complete(1, [Set(A), Put(bag)])?;
        world.run_for(PROMPTLY);
        assert_eq!(ended(world, &calls), 2);
        Ok(())
    });
}

#[test]
fn a_node_renews_its_lease_five_times_in_two_seconds_however_many_calls_are_parked() {
    tell(3, |world| {
        let calls = Vec::from_iter((0..100).map(|it| world.call(1, [AwaitChange(A.var.at(it))])));
        world.run_for(ms(1000));
        let probes = count(world, |packet| packet.request() == Some(&Request::Probe));
        world.run_for(ms(20_000));
        assert_eq!(probes.replace(0), 50);
        world.complete(0, Vec::from_iter((0..100).map(|it| Set(A.var.at(it)))))?;
        world.run_for(ms(20_000));
        assert_eq!((ended(world, &calls), probes.get()), (100, 0));
        Ok(())
    });
}

#[test]
fn a_wide_park_leaves_nothing_behind_however_it_ends() {
    let endings = [Patience::Deadline(ms(900)), Patience::WalksAway(ms(900)), Patience::Endless];
    for patience in endings {
        tell(3, |world| {
            let keys =
                (1..=3).flat_map(|host| (0..8).map(move |n| VarId::root(HostId(host)).at(n)));
            let steps = [ReadMany(keys.collect()), Pop(bag(world)?)];
            let held = |world: &World| -> u64 {
                let nodes = world.nodes().into_iter().map(|id| world.node(id).unwrap().status());
                let held = nodes.map(|node| {
                    let hosts = node.copies.iter().filter_map(|replica| replica.leader.as_ref());
                    node.gateway.parked
                        + node.gateway.watches
                        + hosts.map(|it| it.watches).sum::<u64>()
                });
                held.sum()
            };
            world.call_with(1, steps, patience);
            world.run_for(ms(800));
            assert!(held(world) > 2 * 24);
            if matches!(patience, Patience::Endless) {
                world.inflict(Fault::KillWorker(1));
            }
            world.run_for(ms(300));
            assert_eq!(held(world), 0);
            Ok(())
        });
    }
}

/// The worker's node is the host's leader too, so no one is left who knew of the park.
#[test]
fn a_change_made_while_both_the_node_and_the_leader_were_replaced_is_a_wakeup() {
    tell(3, |world| {
        let counter =
            world.create(0, [Create(HOST, Shape::One(tessel_wire::Content::Count(0)))])?;
        let counter = counter[0].head();
        let call = world.call(0, [Take(counter, 1)]);
        world.run_for(ms(500));
        world.inflict(Fault::PauseWorker(0));
        world.inflict(Fault::Kill(ONE));
        // It is changed back, too.
        world.complete(1, [Add(counter, 1)])?;
        world.complete(1, [Take(counter, 1)])?;
        world.inflict(Fault::Restart(ONE, Comeback::Intact));
        world.inflict(Fault::ResumeWorker(0));
        world.run_for(ms(2000));
        let reasons: Vec<_> = the_call(world, call).attempts.iter().map(|it| it.reason).collect();
        assert_eq!(reasons, [Reason::First, Reason::Woken]);
        Ok(())
    });
}

#[test]
fn a_node_that_hears_nothing_is_sent_little_and_told_all_when_it_recovers() {
    tell(5, |world| {
        let keys: Vec<_> = (0..10).map(|index| A.var.at(index)).collect();
        let deaf = *world.nodes().iter().find(|it| !world.map().hosts[&HOST].contains(it)).unwrap();
        let worker = deaf.0 as usize - 1;
        let calls: Vec<_> =
            keys.iter().map(|&key| world.call(worker, [AwaitChange(key)])).collect();
        world.run_for(ms(500));
        world.inflict(Fault::Cut(vec![ONE], vec![deaf]));
        keys.iter().try_for_each(|&key| world.complete(0, [Set(key)]).map(drop))?;
        world.run_for(ms(2000));
        let news = count(world, |packet| matches!(packet.reply(), Some(Reply::News(_))));
        world.run_for(ms(10_000));
        assert!(news.get() <= 26, "{}", news.get());
        world.inflict(Fault::Heal);
        world.run_for(ms(600));
        assert_eq!(ended(world, &calls), calls.len());
        Ok(())
    });
}

fn conflicts(world: &World, call: usize) -> usize {
    the_call(world, call).attempts.iter().filter(|it| it.reason == Reason::Conflict).count()
}

#[test]
fn a_consumer_that_goes_past_an_empty_bag_is_not_spoilt_by_a_put_in_it() {
    tell(3, |world| {
        let (first, second) = (bag(world)?, bag(world)?);
        let consumer = world.call(1, [OrElse(vec![Pop(first)], vec![Pop(second)]), Sleep(ms(40))]);
        world.run_for(ms(500));
        world.complete(2, [Put(second)])?;
        world.run_for(ms(10));
        world.complete(2, [Put(first)])?;
        world.run_for(PROMPTLY);
        assert_eq!((ended(world, &[consumer]), conflicts(world, consumer)), (1, 0));
        Ok(())
    });
}

#[test]
fn a_consumer_that_has_long_been_parked_takes_no_item_out_of_the_hands_of_another() {
    tell(3, |world| {
        let jobs = bag(world)?;
        let consumers = [1, 2].map(|worker| world.call(worker, [Pop(jobs), Sleep(ms(900))]));
        world.run_for(ms(500));
        // One is offered it. The other is woken at its deadline, while the first is still at work.
        world.complete(0, [Put(jobs)])?;
        world.run_for(ms(1200));
        assert_eq!(ended(world, &consumers), 1);
        world.complete(0, [Put(jobs)])?;
        world.run_for(ms(1200));
        assert_eq!(
            (ended(world, &consumers), consumers.map(|it| conflicts(world, it))),
            (2, [0, 0])
        );
        Ok(())
    });
}

#[test]
fn a_worker_that_reads_back_its_own_writes_misses_no_one_elses() {
    tell(3, |world| {
        let endings = [vec![Read(A)], vec![Read(A), Read(B)], vec![Read(A), Fail], vec![Append(A)]];
        let mut fewest = u64::MAX;
        for (ending, lag) in endings.iter().flat_map(|it| (0..12).map(move |lag| (it, lag))) {
            (0..4).try_for_each(|_| world.complete(1, [Append(A)]).map(drop))?;
            let before = messages(world);
            world.complete(1, [Append(A)])?;
            fewest = fewest.min(messages(world) - before);
            // For some lag, this lands just after the write that the ending reads back.
            world.call(0, [Sleep(ms(lag) / 4), Set(A), Set(B)]);
            world.complete(1, [Append(A)])?;
            world.call(1, ending.clone());
            world.run_for(ms(300));
        }
        assert_eq!(fewest, 4, "a read, a commit and their answers");
        Ok(())
    });
}
