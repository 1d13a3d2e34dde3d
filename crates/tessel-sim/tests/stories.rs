//! Promises about load, crowds and long waits, which random seeds are too short or too small to try.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessel_core::worker::Items;
use tessel_sim::Step::*;
use tessel_sim::check::Verdict;
use tessel_sim::check::residue::Fences;
use tessel_sim::history::{Call, End};
use tessel_sim::{Comeback, Fault, Packet, Patience, Step, World, ms};
use tessel_wire::host::{Reply, Request};
use tessel_wire::peer::PeerMessage;
use tessel_wire::worker::Reason;
use tessel_wire::{Content, HostId, Key, NodeId, Shape, VarId};

const A: Key = VarId::root(HostId(1)).at(0);
const B: Key = VarId::root(HostId(2)).at(0);
const C: Key = VarId::root(HostId(3)).at(0);
const ONE: NodeId = NodeId(1);

/// Tells a story on three nodes, each with a worker, and holds it to every promise.
fn tell(story: impl Fn(&mut World) -> Verdict) {
    for seed in 0..4 {
        let verdict = World::ready(3, 3, seed).and_then(|mut world| {
            story(&mut world)?;
            world.judge(Fences::MustGo)
        });
        verdict.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

fn the_call(world: &World, call: usize) -> Call {
    world.history().calls[call].clone()
}

/// Every worker runs `load` flat out for `span`, and `steps` must commit before that is over.
fn commits_under(
    world: &mut World,
    load: &[Step],
    span: Duration,
    steps: &[Step],
) -> Verdict<Call> {
    let over = world.now() + span;
    for worker in [0, 1, 1, 2] {
        world.repeat(worker, load, span);
    }
    world.run_for(ms(20));
    let call = world.complete(2, steps)?;
    assert!(world.now() < over, "it starved until the load was over");
    world.run_for(over - world.now());
    Ok(the_call(world, call))
}

#[test]
fn a_long_transaction_commits_under_writes() {
    tell(|world| {
        let long =
            [Read(A), Sleep(ms(10)), Choose(B, vec![Read(C), Read(A)]), Sleep(ms(10)), Append(C)];
        let call = commits_under(world, &[Append(A), Set(B), Set(C)], ms(300), &long)?;
        assert!(call.attempts.len() <= 5, "{call:?}");
        Ok(())
    });
}

#[test]
fn a_slow_body_keeps_its_turn_for_longer_each_time() {
    tell(|world| {
        let slow = [Read(A), Sleep(ms(4500)), Append(A)];
        commits_under(world, &[Sleep(ms(100)), Set(A)], ms(20_000), &slow).map(drop)
    });
}

#[test]
fn a_call_keeps_its_place_in_a_long_line_when_its_worker_moves() {
    const THREE: NodeId = NodeId(3);
    for fault in [Fault::Kill(THREE), Fault::PowerOff(THREE), Fault::Pause(THREE)] {
        tell(|world| {
            // Twice round, so that every worker has heard the fastest clock.
            for worker in [0, 1, 2].repeat(2) {
                world.complete(worker, [Set(A)])?;
            }
            let slow = [Read(A), Sleep(ms(200)), Append(A)];
            let join = |world: &mut World, worker, count| {
                let calls: Vec<_> = (0..count).map(|_| world.call(worker, slow.clone())).collect();
                world.run_for(ms(300));
                calls
            };
            join(world, 0, 25);
            let mover = join(world, 2, 1)[0];
            let later = join(world, 1, 5);
            world.run_for(ms(500));
            world.inflict(fault.clone());
            world.run_for(ms(12_000));
            let ended = |call| the_call(world, call).ended();
            assert!(later.iter().all(|&call| ended(mover) < ended(call)), "after {fault:?}");
            Ok(())
        });
    }
}

#[test]
fn a_call_keeps_the_age_of_a_slow_first_attempt() {
    tell(|world| {
        for worker in [0, 1, 2].repeat(2) {
            world.complete(worker, [Set(A)])?;
        }
        occupy(world, 0, A, ms(900))?;
        let dawdle = (0..10).flat_map(|at| [Read(B.var.at(at)), Sleep(ms(60))]);
        let slow = world.call(2, Vec::from_iter(dawdle.chain([Append(A)])));
        world.run_for(ms(100));
        let later = world.call(1, [Append(A)]);
        world.run_for(ms(3000));
        assert!(the_call(world, slow).ended() < the_call(world, later).ended());
        Ok(())
    });
}

#[test]
fn convoys_commit_many_times_a_round_and_starve_no_one() {
    for load in [vec![Rewrite(A), Set(A)], vec![Rewrite(A), Set(A), Rewrite(B), Set(B)]] {
        tell(|world| {
            for worker in [1, 2].repeat(20) {
                world.repeat(worker, load.clone(), ms(200));
            }
            let call =
                commits_under(world, &[Append(A)], ms(200), &[Read(B), Append(A), Append(C)])?;
            assert!(call.attempts.len() <= 3, "{call:?}");
            let attempts: Vec<_> = world.history().attempts().map(|(_, it)| it.clone()).collect();
            let drafts = attempts.iter().filter(|it| !it.drafts.is_empty()).count();
            assert!(drafts * 3 > attempts.len(), "{drafts} drafts in {} attempts", attempts.len());
            Ok(())
        });
    }
}

#[test]
fn a_body_that_is_too_slow_for_a_convoy_tries_only_one() {
    tell(|world| {
        let calls = line_up(world, &vec![vec![Read(A), Sleep(ms(50)), Append(A)]; 10])?;
        world.run_for(ms(2000));
        let attempts: Vec<_> = calls.iter().map(|&it| the_call(world, it).attempts.len()).collect();
        assert_eq!(attempts.iter().max(), Some(&3), "{attempts:?}");
        Ok(())
    });
}

/// Has these calls of node 3 all lose `A` to a slow one. They then go as a convoy.
fn line_up(world: &mut World, bodies: &[Vec<Step>]) -> Verdict<Vec<usize>> {
    let holder = world.call(0, [Read(A), Sleep(ms(30)), Append(A)]);
    // This sets the worker's clock, so that its tickets are the younger.
    world.call(2, [Read(A)]);
    world.run_for(ms(10));
    world.complete(1, [Set(A)])?;
    world.run_until("a rerun", |world| the_call(world, holder).attempts.len() == 2)?;
    Ok(bodies.iter().map(|steps| world.call(2, steps.clone())).collect())
}

#[test]
fn a_call_that_does_otherwise_with_a_draft_runs_again() {
    for otherwise in [vec![], vec![Read(B)], vec![Set(B)], vec![Retry], vec![Fail]] {
        tell(|world| {
            let first = vec![Append(A)];
            let fickle = Catch(vec![OrElse(vec![AwaitChange(A), Fail], first)], otherwise.clone());
            let calls = line_up(world, &[vec![Append(A)], vec![Append(A)], vec![fickle]])?;
            world.run_for(ms(200));
            let call = the_call(world, calls[2]);
            assert!(!call.attempts[1].drafts.is_empty(), "{call:?}");
            assert_eq!(call.attempts.len(), 3);
            Ok(())
        });
    }
}

#[test]
fn a_change_that_its_convoy_undoes_still_wakes() {
    tell(|world| {
        let ten = Shape::One(Content::Value("10".as_bytes().into()));
        let accounts = world.create(0, vec![Create(HostId(2), ten); 2])?;
        let (x, y) = (accounts[0].head(), accounts[1].head());
        let parked = world.call(1, [AwaitChange(x)]);
        let there_and_back = [(x, y), (y, x), (x, y), (y, x)];
        line_up(world, &there_and_back.map(|(from, to)| vec![Append(A), Transfer(from, to, 1)]))?;
        world.run_for(ms(1000));
        assert_eq!(world.history().riders.len(), 4);
        assert_eq!(the_call(world, parked).attempts.len(), 2);
        Ok(())
    });
}

/// Its gateway, or one of its hosts, fails at each moment of its round.
#[test]
fn a_convoy_commits_whole_or_not_at_all_and_is_forgotten() {
    let faults = |node| [Fault::PowerOff(node), Fault::Pause(node), Fault::Isolate(node)];
    for fault in [ONE, NodeId(3)].into_iter().flat_map(faults) {
        for delay in (0..8).map(|step| ms(step) / 4) {
            tell(|world| {
                line_up(
                    world,
                    &[vec![Append(A), Append(B)], vec![Append(A)], vec![Append(A), Read(B)]],
                )?;
                world.run_until("its prepare", |world| !world.history().riders.is_empty())?;
                world.inflict_after(delay, fault.clone());
                world.run_for(ms(12_000));
                Ok(())
            });
        }
    }
}

#[test]
fn a_call_whose_other_host_has_gone_silent_holds_up_few_convoys() {
    tell(|world| {
        let mut bodies = vec![vec![Append(A)]; 30];
        bodies.push(vec![Append(A), Append(B)]);
        let calls = line_up(world, &bodies)?;
        world.run_for(ms(18));
        world.hold(|it| it.from == NodeId(3) && it.to == NodeId(2) && it.request().is_some());
        world.run_for(ms(250));
        assert!(calls[..30].iter().all(|&call| the_call(world, call).end.is_some()));
        world.release();
        Ok(())
    });
}

/// Has `worker` keep the turn on `key` for `span`, with a ticket older than any that follows.
fn occupy(world: &mut World, worker: usize, key: Key, span: Duration) -> Verdict<usize> {
    let first = OrElse(vec![AwaitChange(key), Fail], vec![Sleep(ms(10)), Append(key)]);
    let holder = world.call(worker, [Catch(vec![first], vec![Sleep(span), Append(key)])]);
    world.run_for(ms(3));
    world.complete(worker, [Set(key)])?;
    world.run_until("a rerun", |world| the_call(world, holder).attempts.len() == 2)?;
    world.complete(2, [Read(key)])?;
    Ok(holder)
}

#[test]
fn a_convoy_of_one_busy_key_among_several_does_not_wait_for_the_others() {
    let [b2, c2] = [B, C].map(|key| key.var.at(1));
    tell(|world| {
        occupy(world, 1, B, ms(400))?;
        occupy(world, 1, b2, ms(400))?;
        for _ in 0..8 {
            world.call(2, [ReadMany(vec![b2, c2]), Append(b2), Append(c2)]);
        }
        let mut bodies = vec![vec![Append(A)]; 5];
        bodies.push(vec![ReadMany(vec![A, B]), Append(A), Append(B)]);
        let calls = line_up(world, &bodies)?;
        world.run_for(ms(55));
        assert!(calls[..5].iter().all(|&call| the_call(world, call).end.is_some()));
        assert_eq!(world.history().attempts().filter(|(_, it)| !it.drafts.is_empty()).count(), 4);
        Ok(())
    });
}

#[test]
fn a_call_that_stands_in_one_line_keeps_no_other_key_of_that_host() {
    let a2 = A.var.at(1);
    tell(|world| {
        occupy(world, 1, a2, ms(400))?;
        let both = world.call(2, [ReadMany(vec![A, a2]), Append(A), Append(a2)]);
        world.run_for(ms(20));
        world.complete(2, [Append(A)])?;
        assert!(the_call(world, both).end.is_none());
        Ok(())
    });
}

#[test]
fn calls_that_stand_in_line_cost_few_messages() {
    tell(|world| {
        occupy(world, 0, A, ms(950))?;
        let calls = [0; 5].map(|_| world.call(2, [Append(A), Append(B)]));
        world.run_for(ms(300));
        let sent = Rc::new(Cell::new(0));
        let count = sent.clone();
        world.hold(move |it| {
            let is_upkeep = matches!(it.request(), Some(Request::Renew(_) | Request::Probe));
            count.set(count.get() + u32::from(is_upkeep && it.from == NodeId(3)));
            false
        });
        world.run_for(ms(600));
        assert!(sent.get() <= 6, "{} renewals and probes", sent.get());
        assert!(calls.iter().all(|&call| the_call(world, call).end.is_none()));
        world.release();
        Ok(())
    });
}

#[test]
fn the_calls_of_a_silent_node_hold_up_a_line_once_and_not_once_each() {
    tell(|world| {
        let holder = occupy(world, 0, A, ms(400))?;
        (0..20).for_each(|_| _ = world.call(2, [Append(A)]));
        world.run_for(ms(50));
        world.inflict(Fault::PauseWorker(2));
        world.inflict(Fault::Pause(NodeId(3)));
        world.complete(1, [Read(A)])?;
        let call = world.complete(1, [Append(A)])?;
        let took = the_call(world, call).ended() - the_call(world, holder).ended();
        assert!(took < ms(120), "{took:?}");
        Ok(())
    });
}

#[test]
fn a_call_that_waits_for_one_host_does_not_hold_up_another() {
    tell(|world| {
        world.call(1, [Read(A), Sleep(ms(200)), Append(A)]);
        world.run_for(ms(150));
        let both = world.call(2, [Append(A), Append(B), Sleep(ms(60))]);
        world.run_for(ms(10));
        world.complete(0, [Set(A)])?;
        world.run_for(ms(90));
        let other = world.complete(0, [Append(B)])?;
        let other = the_call(world, other);
        assert!(other.ended() - other.began < ms(20), "{other:?}");
        world.run_for(ms(400));
        let both = the_call(world, both);
        assert!(both.end.is_some() && both.attempts.len() == 2, "{both:?}");
        Ok(())
    });
}

/// Each of them gives `B` back while it waits for `A`, and then takes it from the younger call.
#[test]
fn a_call_does_not_lose_an_attempt_to_each_of_a_long_line_of_older_ones() {
    tell(|world| {
        for _ in 0..100 {
            world.call(2, [Read(A), Sleep(ms(8)), Append(A), Set(B)]);
        }
        world.run_for(ms(50));
        let call = world.complete(2, [Read(B), Sleep(ms(12)), Append(B)])?;
        let attempts = the_call(world, call).attempts.len();
        assert!(attempts <= 16, "{attempts} attempts");
        Ok(())
    });
}

#[test]
fn readers_of_a_variable_do_not_hold_up_the_vote_of_its_writer() {
    tell(|world| {
        for _ in 0..4 {
            world.repeat(0, [Read(A)], ms(200));
        }
        for _ in 0..10 {
            let call = world.complete(2, [Set(A), Set(B)])?;
            let call = the_call(world, call);
            assert!(call.ended() - call.began < ms(15), "{call:?}");
        }
        Ok(())
    });
}

#[test]
fn a_prepare_that_is_aborted_before_its_flush_casts_no_doubt_on_its_leader() {
    tell(|world| {
        world.hold(|packet| packet.reply() == Some(&Reply::Unknown));
        let call = world.call(2, [Read(A), Sleep(ms(20)), Set(B)]);
        world.run_for(ms(10));
        world.complete(0, [Set(A)])?;
        world.inflict(Fault::StallDisk(NodeId(2), ms(30)));
        world.run_for(ms(100));
        assert_eq!(the_call(world, call).attempts.len(), 2);
        assert!(world.held().is_empty());
        Ok(())
    });
}

#[test]
fn pushes_slow_down_for_a_long_line_of_takers() {
    tell(|world| {
        let shape = Shape::Queue { capacity: None };
        let queue = Items::Queue(world.create(0, [Create(HostId(1), shape)])?[0]);
        world.complete(0, vec![Put(queue); 100])?;
        for _ in 0..100 {
            world.call(1, [Pop(queue), Sleep(ms(1))]);
        }
        world.run_for(ms(5));
        let push = world.complete(2, [Put(queue)])?;
        let push = the_call(world, push);
        assert!((ms(6)..ms(20)).contains(&(push.ended() - push.began)), "{push:?}");
        Ok(())
    });
}

#[test]
fn readers_do_not_starve_a_writer() {
    tell(|world| commits_under(world, &[Read(A), Set(B)], ms(200), &[Set(A), Set(C)]).map(drop));
}

#[test]
fn changes_do_not_starve_an_exact_count() {
    tell(|world| {
        let counter = |host| Create(HostId(host), Shape::One(Content::Count(0)));
        let keys: Vec<_> =
            world.create(0, [counter(1), counter(2)])?.into_iter().map(VarId::head).collect();
        let exact = [Count(keys[0]), Count(keys[1]), Set(C)];
        commits_under(world, &[Add(keys[0], 1), Add(keys[1], 1)], ms(200), &exact).map(drop)
    });
}

#[test]
fn a_paused_or_dead_worker_soon_loses_its_turn() {
    for fault in [Fault::PauseWorker(1), Fault::KillWorker(1)] {
        tell(|world| {
            let holder = world.call(1, [Read(A), Sleep(ms(50)), Append(A)]);
            world.run_for(ms(10));
            world.complete(0, [Set(A)])?;
            world.run_until("a rerun", |world| the_call(world, holder).attempts.len() == 2)?;
            world.inflict(fault.clone());
            let call = world.complete(2, [Append(A)])?;
            let call = the_call(world, call);
            assert!(call.ended() - call.began < ms(120), "{call:?}");
            Ok(())
        });
    }
}

/// Worker 0 writes `A` flat out, while `hinder` is done again and again to a call of worker 1.
fn commits_though(world: &mut World, steps: &[Step], hinder: impl Fn(&mut World)) -> Verdict {
    let over = world.now() + ms(8000);
    world.repeat(0, [Set(A), Sleep(ms(10))], ms(8000));
    let call = world.call(1, steps);
    while the_call(world, call).end.is_none() {
        assert!(world.now() < over, "it starved until the load was over");
        hinder(world);
    }
    assert!(the_call(world, call).attempts.len() <= 8);
    world.run_for(over - world.now());
    Ok(())
}

#[test]
fn a_worker_that_seldom_gets_to_run_keeps_its_turn_for_longer_each_time() {
    tell(|world| {
        commits_though(world, &[Read(A), Sleep(ms(30)), Append(A)], |world| {
            world.run_for(ms(5));
            world.inflict(Fault::PauseWorker(1));
            world.run_for(ms(300));
            world.inflict(Fault::ResumeWorker(1));
        })
    });
}

#[test]
fn a_call_behind_a_slow_link_keeps_its_turn_for_longer_each_time() {
    for steps in [vec![Append(A)], vec![Append(A), Append(C)]] {
        tell(|world| {
            world.hold(|it| it.from == NodeId(2) && it.to == ONE && it.request().is_some());
            commits_though(world, &steps, |world| {
                world.run_for(ms(300));
                std::mem::take(world.held()).into_iter().for_each(|packet| world.pass(packet));
            })
        });
    }
}

/// Its hosts wait longer before they fence it out, but not before they look whether it has committed.
#[test]
fn a_slow_call_whose_node_dies_before_its_decision_still_wakes_others_in_time() {
    tell(|world| {
        let parked = world.call(1, [AwaitChange(B)]);
        world.hold(|it| it.from == NodeId(3) && matches!(it.request(), Some(Request::Decide(..))));
        world.repeat(0, [Set(A), Sleep(ms(10))], ms(8000));
        let slow = world.call(2, [Read(A), Sleep(ms(30)), Append(A), Append(B)]);
        for attempt in 2..=4 {
            world.run_until("a rerun", |world| the_call(world, slow).attempts.len() == attempt)?;
            world.inflict(Fault::PauseWorker(2));
            world.run_for(ms(400));
            world.inflict(Fault::ResumeWorker(2));
        }
        world.run_until("its commit", |world| the_call(world, slow).end.is_some())?;
        world.inflict(Fault::KillWorker(2));
        world.inflict(Fault::PowerOff(NodeId(3)));
        let committed = world.now();
        world.run_until("the wake", |world| the_call(world, parked).end.is_some())?;
        let took = world.now() - committed;
        assert!(took < ms(1000), "the wake took {took:?}");
        Ok(())
    });
}

#[test]
fn a_call_that_cannot_hear_a_host_soon_loses_its_turns() {
    let [two, three] = [NodeId(2), NodeId(3)];
    for cut in [Fault::Cut(vec![three], vec![two]), Fault::Cut(vec![ONE, three], vec![two])] {
        tell(|world| {
            let holder = world.call(1, [Read(A), Sleep(ms(50)), Read(B), Read(C), Append(A)]);
            world.run_for(ms(10));
            world.complete(0, [Set(A), Set(B)])?;
            world.run_until("a rerun", |world| the_call(world, holder).attempts.len() == 2)?;
            world.inflict(cut.clone());
            world.inflict_after(ms(3000), Fault::Heal);
            let call = world.complete(0, [Append(A)])?;
            let call = the_call(world, call);
            assert!(call.ended() - call.began < ms(400), "{call:?}");
            Ok(())
        });
    }
}

#[test]
fn marks_do_not_wait_for_the_link_between_two_participants() {
    tell(|world| {
        world.complete(0, [Read(B)])?;
        world.hold(|packet| {
            packet.from == NodeId(2) && packet.to == ONE && packet.reply().is_some()
        });
        world.call(0, [Set(A), Set(B)]);
        world.run_for(ms(20));
        world.inflict(Fault::Cut(vec![ONE], vec![NodeId(2)]));
        world.inflict(Fault::Cut(vec![NodeId(2)], vec![ONE]));
        world.inflict_after(ms(3000), Fault::Heal);
        let call = world.complete(2, [Append(B)])?;
        let call = the_call(world, call);
        assert!(call.ended() - call.began < ms(600), "{call:?}");
        Ok(())
    });
}

#[test]
fn outcomes_and_fences_do_not_pile_up_behind_a_paused_worker() {
    tell(|world| {
        world.call(1, [Set(A), Set(B)]);
        world.run_until("its commit to leave", |world| !world.history().commits.is_empty())?;
        world.inflict(Fault::PauseWorker(1));
        world.repeat(2, [Set(A), Set(B), Sleep(ms(5))], ms(2000));
        for _ in 0..10 {
            world.run_for(ms(200));
            world.inflict(Fault::Disconnect(2));
        }
        world.run_for(ms(20_000));
        let copies =
            world.nodes().into_iter().flat_map(|id| world.node(id).unwrap().status().copies);
        assert!(copies.map(|copy| copy.outcomes).max() <= Some(1));
        Ok(())
    });
}

#[test]
fn a_doubt_is_resolved_by_another_worker_much_later_and_twice() {
    tell(|world| {
        world.complete(0, [Read(B)])?;
        world.hold(|packet| packet.reply().is_some());
        let call = world.call_with(0, [Set(A), Set(B)], Patience::Deadline(ms(50)));
        world.run_for(ms(60));
        let Some((_, End::InDoubt(id))) = the_call(world, call).end else {
            panic!("it is not in doubt")
        };
        world.mend();
        for worker in [1, 2] {
            world.run_for(ms(60_000));
            world.nodes().into_iter().for_each(|node| world.inflict(Fault::PowerOff(node)));
            world.settle()?;
            world.resolve(worker, id);
        }
        world
            .run_until("both answers", |world| world.history().commits[&id].verdicts.len() >= 2)?;
        assert!(world.history().commits[&id].stamp().is_some());
        Ok(())
    });
}

#[test]
fn a_crowd_wakes_in_time_though_the_host_dies_right_after_the_commit() {
    for fault in [Fault::Kill(ONE), Fault::PowerOff(ONE), Fault::Pause(ONE), Fault::Isolate(ONE)] {
        tell(|world| {
            let bag = Items::Bag(world.create(0, [Create(HostId(1), Shape::Bag)])?[0]);
            for worker in [1, 2].repeat(40) {
                world.call(worker, [AwaitChange(A)]);
                world.call(worker, [AwaitChange(A), Retry]);
                world.call(worker, [Pop(bag)]);
            }
            world.run_for(ms(1500));
            world.complete(2, [Set(A), Put(bag), Set(B)])?;
            world.inflict(fault.clone());
            world.run_for(ms(2000));
            Ok(())
        });
    }
}

#[test]
fn a_long_park_sleeps_through_restarts_and_wakes_for_a_change() {
    tell(|world| {
        let parked = world.call(1, [AwaitChange(A)]);
        for node in world.nodes() {
            world.run_for(ms(70_000));
            world.inflict(Fault::Kill(node));
            world.inflict_after(ms(1000), Fault::Restart(node, Comeback::Empty));
        }
        world.run_for(ms(70_000));
        world.complete(0, [Rewrite(A), Set(B)])?;
        world.run_for(ms(1000));
        assert_eq!(the_call(world, parked).attempts.len(), 1);
        world.complete(0, [Set(A)])?;
        world.run_for(ms(1000));
        assert_eq!(the_call(world, parked).attempts[1].reason, Reason::Woken);
        Ok(())
    });
}

/// The stand-in's own gateway seeks the outcome, and has never had a reason to learn who leads.
#[test]
fn a_stand_in_drops_an_aborted_prepare_while_the_home_stays_silent() {
    tell(|world| {
        world.hold(|packet| match packet.request() {
            Some(Request::Commit(proposal)) => proposal.share.writes.len() == 2,
            request => packet.from == NodeId(3) && matches!(request, Some(Request::Decide(..))),
        });
        world.call(2, [Set(A), Set(B), Set(B.var.at(1))]);
        world.run_for(ms(20));
        world.inflict(Fault::KillWorker(2));
        world.inflict(Fault::Pause(ONE));
        world.run_for(ms(1000));
        let stand_in = world.node(world.leader(HostId(1)).unwrap()).unwrap();
        assert!(stand_in.status().copies.iter().all(|copy| copy.undecided == 0));
        Ok(())
    });
}

#[test]
fn a_body_sees_the_lost_commits_of_only_one_of_two_cut_off_leaders() {
    const A2: Key = VarId::root(HostId(1)).at(1);
    // With a slow clock, a leader takes seconds to notice.
    let strand = |world: &mut World, node| {
        world.inflict(Fault::Skew(node, Duration::ZERO, 100));
        world.inflict(Fault::Isolate(node));
    };
    tell(|world| {
        world.complete(0, [Set(A)])?;
        strand(world, ONE);
        world.run_for(ms(600));
        world.complete(1, [Set(A)])?;
        strand(world, NodeId(2));
        for key in [A, A2] {
            world.call(1, [Set(key)]);
            world.run_for(ms(100));
        }
        world.call(1, [ReadMany(vec![A, A2])]);
        // The first leader's stamps run past its ceiling, and in among the second's.
        for _ in 0..40 {
            world.call(0, [Set(A)]);
            world.run_for(ms(30));
        }
        world.inflict(Fault::Heal);
        world.inflict(Fault::Isolate(NodeId(2)));
        world.complete(2, [Set(A)]).map(drop)
    });
}

#[test]
fn a_fence_is_swept_by_a_later_leader_that_no_one_speaks_to() {
    let outcomes = |world: &World| {
        let copy = world.node(NodeId(3)).and_then(|node| node.state(HostId(2)));
        copy.expect("node 3 mirrors host 2").state().outcomes().count()
    };
    tell(|world| {
        world.inflict(Fault::SkewWorker(0, Duration::from_secs(86_400)));
        world.hold(|packet| matches!(packet.request(), Some(Request::Commit(_))));
        world.call_with(0, [Set(B)], Patience::Deadline(ms(20)));
        world.run_until("a fence", |world| outcomes(world) > 0)?;
        world.run_for(ms(2000));
        world.inflict(Fault::Kill(NodeId(2)));
        world.run_for(ms(1000));
        world.inflict(Fault::Restart(NodeId(2), Comeback::Intact));
        world.run_until("the fence to go", |world| outcomes(world) == 0)
    });
}

#[test]
fn a_silent_leader_is_seldom_probed_and_its_successor_answers_unasked() -> Verdict {
    let mut world = World::ready(5, 5, 0)?;
    let has_no_copy = |node: &NodeId| world.map().holders(HostId(1)).all(|it| it != *node);
    let stranger = world.nodes().into_iter().find(has_no_copy).expect("two nodes have none");
    let is_probe = move |packet: &Packet| {
        let is_for_host =
            matches!(&packet.message, PeerMessage::ToHost(it) if it.host == HostId(1));
        packet.from == stranger && is_for_host && packet.request() == Some(&Request::Probe)
    };
    world.inflict(Fault::PowerOff(ONE));
    world.hold(is_probe);
    let call = world.call(stranger.0 as usize - 1, [Set(A)]);
    world.run_for(ms(200));
    let probes = std::mem::take(world.held());
    assert_eq!(probes.len(), 2 * 3, "each copy is asked twice");
    // No election is over yet, and no later probe arrives.
    probes.into_iter().for_each(|probe| world.pass(probe));
    world.run_for(ms(400));
    assert!(matches!(the_call(&world, call).end, Some((_, End::Done))));
    Ok(())
}

#[test]
fn a_node_that_is_cut_off_from_many_hosts_says_little_and_is_soon_back() -> Verdict {
    const NODES: u32 = 40;
    let mut world = World::ready(NODES as usize, 1, 0)?;
    let everywhere: Vec<_> = (1..=NODES).map(|host| VarId::root(HostId(host)).at(0)).collect();
    world.hold(|packet| packet.from == ONE && packet.request().is_some());
    let call = world.call(0, [ReadMany(everywhere)]);
    world.run_for(ms(2000));
    world.held().clear();
    world.run_for(ms(1000));
    let sent = std::mem::take(world.held()).len();
    assert!(sent < 100, "{sent} requests in a second");
    world.release();
    world.run_for(ms(200));
    assert!(matches!(the_call(&world, call).end, Some((_, End::Done))));
    Ok(())
}
