//! Snapshots, and slow bodies that are rerun on cuts.
//!
//! Worker `i` starts on node `i + 1`, and hosts are led by their homes. So node 1 makes the cuts.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use rayon::prelude::*;
use tessel_base::Rule;
use tessel_sim::Step::*;
use tessel_sim::check::residue::Fences;
use tessel_sim::check::{Promise, Verdict};
use tessel_sim::history::End;
use tessel_sim::{Comeback, Fault, Hardware, Options, Packet, World, ms, rules, run};
use tessel_wire::backup::Order;
use tessel_wire::host::Request;
use tessel_wire::peer::PeerMessage;
use tessel_wire::snapshot::{Failure, Message};
use tessel_wire::{Content, HostId, Key, NodeId, Shape, Standing, VarId};
use tessel_worker::{Error, Items};

const A: Key = VarId::root(HostId(1)).at(0);
const B: Key = VarId::root(HostId(2)).at(0);
const C: Key = VarId::root(HostId(3)).at(0);
const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);
const THREE: NodeId = NodeId(3);

fn tell(nodes: usize, seed: u64, story: impl Fn(&mut World) -> Verdict) -> Verdict {
    let mut world = World::ready(nodes, 3, seed)?;
    story(&mut world)?;
    world.judge(Fences::MayStay)
}

fn holds(nodes: usize, story: impl Fn(&mut World) -> Verdict) {
    (0..4).for_each(|seed| tell(nodes, seed, &story).unwrap_or_else(|it| panic!("{seed}: {it}")));
}

fn end_of(world: &mut World, call: usize) -> Verdict<End> {
    world.run_until("a call to end", |world| world.history().calls[call].end.is_some())?;
    Ok(world.history().calls[call].end.clone().expect("it has ended").1)
}

fn message(packet: &Packet) -> Option<&Message> {
    if let Request::Snapshot(message) = packet.request()? { Some(message) } else { None }
}

/// Whether each of a call's attempts was on a cut.
fn attempts(world: &World, call: usize) -> Vec<bool> {
    world.history().calls[call].attempts.iter().map(|it| it.is_on_cut).collect()
}

/// Fails if a call of `worker` took longer than this.
fn assert_prompt(world: &World, worker: usize, limit_ms: u64) {
    for call in world.history().calls.iter().filter(|it| it.worker == worker) {
        assert!(call.ended().min(world.now()) - call.began < ms(limit_ms), "{call:?}");
    }
}

#[test]
fn a_node_may_die_before_any_step_of_a_cut() {
    for (victim, step) in [ONE, TWO].into_iter().flat_map(|it| (0..8).map(move |step| (it, step))) {
        holds(3, |world| {
            (0..4).for_each(|_| world.repeat(0, [Read(A), Set(A), Set(B), Set(C)], ms(150)));
            world.run_for(ms(50));
            let count = Cell::new(0);
            world.hold(move |packet| {
                packet.to == TWO
                    && message(packet).is_some()
                    && count.replace(count.get() + 1) >= step
            });
            let call = world.snapshot(2, [Read(C), Read(B), Read(A)]);
            while world.held().is_empty() {
                world.run_for(ms(1));
            }
            world.inflict(Fault::PowerOff(victim));
            world.release();
            let lost = End::Error(Error::Snapshot(Failure::Lost(HostId(victim.0))));
            // The eighth message is the first read, and by then the cut cannot start again.
            assert_eq!(end_of(world, call)?, if step < 7 { End::Done } else { lost }, "{step}");
            let again = world.snapshot(2, [Read(A), Read(B), Read(C)]);
            assert_eq!(end_of(world, again)?, End::Done);
            Ok(())
        });
    }
}

#[test]
fn a_snapshot_outlasts_a_change_of_leader_and_its_connection() {
    holds(3, |world| {
        let steps = [Read(A), Sleep(ms(5000)), Read(C), Sleep(ms(100_000)), Read(B)];
        let call = world.snapshot(2, steps);
        world.run_for(ms(100));
        world.inflict(Fault::Pause(TWO));
        world.complete(0, [Set(A), Set(B)])?;
        world.inflict(Fault::Resume(TWO));
        world.direct(2, ONE);
        world.inflict(Fault::Disconnect(2));
        world.run_for(ms(106_000));
        assert_eq!(end_of(world, call)?, End::Done);
        Ok(())
    });
}

#[test]
fn a_snapshot_outlasts_the_replica_that_it_was_taken_from() {
    holds(4, |world| {
        let call = world.snapshot(2, [Read(A), Sleep(ms(100_000)), Read(B)]);
        world.run_for(ms(100));
        world.complete(0, [Set(A), Set(B)])?;
        world.inflict(Fault::Order(tessel_sim::Order::Stand(TWO, Standing::Drained)));
        world.run_for(ms(101_000));
        assert!(world.is_in_shape());
        assert_eq!(end_of(world, call)?, End::Done);
        Ok(())
    });
}

#[test]
fn a_snapshot_fails_soon_if_a_host_has_no_leader_and_pauses_no_one() {
    holds(2, |world| {
        world.inflict(Fault::Kill(TWO));
        world.repeat(0, [Sleep(ms(20)), Set(A)], ms(5000));
        let (began, call) = (world.now(), world.snapshot(2, [Read(A)]));
        assert_eq!(end_of(world, call)?, End::Error(Error::Unreachable(Some(HostId(2)))));
        assert!(world.now() - began < ms(6000));
        assert_prompt(world, 0, 40);
        Ok(())
    });
}

#[test]
fn a_crowd_of_readers_shares_its_cuts_and_pauses_writers_for_under_a_hundredth_of_the_time() {
    let mut world = World::ready_on(Hardware::plain(3, 3), 0).unwrap();
    let orders = Rc::new(RefCell::new(Vec::new()));
    let seen = orders.clone();
    world.hold(move |packet| {
        if let (TWO, Some(Message::Order(_, order))) = (packet.to, message(packet)) {
            seen.borrow_mut().push(order.clone());
        }
        false
    });
    let (began, mut calls) = (world.now(), Vec::new());
    let (mut cuts, mut held_at, mut paused) = (0, began, ms(0));
    while world.now() - began < ms(20_000) {
        calls.push(world.snapshot(calls.len() % 3, [Read(B)]));
        let next = world.now() + ms(2);
        while world.step(next) {
            for order in orders.take() {
                match order {
                    Order::HoldAndTell => (cuts, held_at) = (cuts + 1, world.now()),
                    Order::ReleaseAbove(_) => paused += world.now() - held_at,
                    _ => {}
                }
            }
        }
    }
    assert!(calls.iter().all(|&call| end_of(&mut world, call) == Ok(End::Done)));
    assert!(cuts > 10 && cuts * 5 < calls.len(), "{cuts} cuts for {} readers", calls.len());
    assert!(paused < ms(200), "{paused:?}");
}

#[test]
fn a_slow_reader_is_rerun_on_a_cut_and_holds_up_no_writer() {
    holds(3, |world| {
        world.repeat(0, [Sleep(ms(10)), Set(A), Set(B), Set(C)], ms(2500));
        let own_hosts = world.call(1, [Read(A), Sleep(ms(500)), Read(B)]);
        let one_more = world.call(2, [Read(A), Sleep(ms(500)), Read(B), Sleep(ms(100)), Read(C)]);
        assert_eq!([end_of(world, own_hosts)?, end_of(world, one_more)?], [End::Done, End::Done]);
        assert_eq!(attempts(world, own_hosts), [false, true]);
        assert!(matches!(attempts(world, one_more)[..], [false, true] | [false, true, true]));
        assert_prompt(world, 0, 40);
        Ok(())
    });
}

#[test]
fn a_rerun_whose_cut_is_slow_to_come_takes_locks() {
    holds(3, |world| {
        world.hold(|packet| matches!(message(packet), Some(Message::Pace)));
        world.repeat(0, [Sleep(ms(10)), Set(A), Set(B)], ms(300));
        let call = world.call(1, [Read(A), Sleep(ms(100)), Read(B)]);
        assert_eq!(end_of(world, call)?, End::Done);
        assert!(attempts(world, call).starts_with(&[false, false]));
        assert_prompt(world, 1, 1200);
        world.release();
        Ok(())
    });
}

/// Such a rerun names no host, so its node takes the cut for a program's snapshot, which waits without limit.
#[test]
#[should_panic(expected = "it is still waiting for its cut")]
fn known_issue_so_does_one_that_was_held_up_before_its_first_read() {
    let mut world = World::ready(3, 3, 0).unwrap();
    world.hold(|packet| matches!(message(packet), Some(Message::Pace)));
    world.repeat(0, [Sleep(ms(5)), Set(A), Set(B)], ms(300));
    world.run_for(ms(20));
    let (attempts, is_done) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(false)));
    let (begun, done) = (attempts.clone(), is_done.clone());
    world.spawn(1, |context| async move {
        let body = async |tx: &tessel_worker::Tx| {
            if begun.replace(begun.get() + 1) == 1 {
                context.sleep(ms(100)).await;
            }
            tx.read(A).await?;
            context.sleep(ms(20)).await;
            tx.read(B).await
        };
        done.set(context.worker.atomically(body, std::future::pending()).await.result.is_ok());
    });
    world.run_for(ms(3000));
    assert!(attempts.get() >= 2, "it met no conflict");
    assert!(is_done.get(), "it is still waiting for its cut");
}

#[test]
fn a_quick_reader_whose_confirmation_is_late_needs_no_cut() {
    holds(3, |world| {
        let call = world.call(2, [Read(A), Read(B), Sleep(ms(30))]);
        world.run_for(ms(20));
        world.hold(|packet| {
            packet.from == THREE && matches!(packet.request(), Some(Request::Query(..)))
        });
        world.complete(0, [Set(A)])?;
        world.run_for(ms(100));
        world.release();
        assert_eq!((end_of(world, call)?, attempts(world, call)), (End::Done, vec![false, false]));
        Ok(())
    });
}

#[test]
fn a_slow_reader_needs_only_its_own_hosts() {
    holds(2, |world| {
        world.inflict(Fault::Kill(TWO));
        world.repeat(0, [Sleep(ms(10)), Set(A), Set(A.var.at(1))], ms(1500));
        let call = world.call(2, [Read(A), Sleep(ms(500)), Read(A.var.at(1))]);
        assert_eq!((end_of(world, call)?, attempts(world, call)), (End::Done, vec![false, true]));
        Ok(())
    });
}

#[test]
fn a_rerun_that_writes_or_retries_on_its_cut_goes_back_to_locks() {
    for last in [Append(B), AwaitChange(C)] {
        holds(3, |world| {
            world.repeat(0, [Sleep(ms(10)), Set(A), Set(B)], ms(1000));
            let call = world.call(1, [Read(A), Sleep(ms(60)), Read(B), last.clone()]);
            world.run_for(ms(700));
            let on_cuts = attempts(world, call);
            assert!(on_cuts.starts_with(&[false, true]) && on_cuts[2..].contains(&false));
            world.complete(2, [Set(C)])?;
            assert_eq!(end_of(world, call)?, End::Done);
            Ok(())
        });
    }
}

#[test]
fn a_rerun_whose_cut_is_lost_goes_back_to_locks() {
    holds(3, |world| {
        let call = world.call(2, [Read(A), Sleep(ms(500)), Read(B)]);
        world.run_for(ms(100));
        world.complete(0, [Set(A), Set(B)])?;
        world.run_until("a rerun", |world| attempts(world, call).len() == 2)?;
        world.inflict(Fault::Kill(TWO));
        world.inflict(Fault::Restart(TWO, Comeback::Intact));
        assert_eq!(end_of(world, call)?, End::Done);
        assert_eq!(attempts(world, call)[..3], [false, true, false]);
        Ok(())
    });
}

fn needs(rule: Rule, story: impl Fn(&mut World) -> Verdict) {
    holds(3, &story);
    for seed in 0..4 {
        let verdict = rule.broken_in(|| tell(3, seed, &story));
        assert!(verdict.as_ref().is_err_and(|it| it.promise == Promise::InOrder), "{verdict:?}");
    }
}

/// Node 2 still believes that it leads host 2, and so does node 1, which makes the cut.
#[test]
fn cut_proves_lead() {
    needs(rules::CutProvesLead, |world| {
        world.complete(0, [Set(B)])?;
        world.run_for(ms(3000));
        // This ends the host's rest. A call to end it would be held, and break a link just as the cut is made.
        world.complete(0, [Read(B)])?;
        world.inflict(Fault::Skew(TWO, ms(0), 10));
        world.hold(|packet| match packet.message {
            PeerMessage::Replica(HostId(2), _) => [packet.from, packet.to].contains(&TWO),
            _ => {
                (packet.from, packet.to) == (THREE, TWO) || (packet.from, packet.to) == (TWO, THREE)
            }
        });
        world.complete(2, [Set(B)])?;
        world.snapshot(0, [Read(B)]);
        world.run_for(ms(100));
        Ok(())
    });
}

/// A reader of the counter waits for one transfer's decision, and so has host 2 hold back the vote of
/// a second. The snapshot has the second. A later reader would be ordered before it.
#[test]
fn images_cast_votes() {
    needs(rules::ImagesCastVotes, |world| {
        let zero = Create(HostId(2), Shape::One(Content::Count(0)));
        let counter = world.create(0, [zero])?[0].head();
        world.run_for(ms(100));
        world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
        for steps in
            [vec![Add(counter, 1), Set(A)], vec![Count(counter)], vec![Add(counter, 2), Set(C)]]
        {
            world.call(0, steps);
            world.run_for(ms(6));
        }
        let snapshot = world.snapshot(0, [Count(counter)]);
        end_of(world, snapshot)?;
        world.call(2, [Count(counter)]);
        world.run_for(ms(2));
        world.release();
        Ok(())
    });
}

/// The image gives a queue the version that it had when a put was placed. An undecided reader of that queue, which
/// the leader had applied before, is then applied to the image.
#[test]
fn an_image_applies_a_reader_whose_version_a_placing_has_passed() {
    holds(3, |world| {
        let shapes = [Shape::Queue { capacity: None }, Shape::Bag];
        let vars = world.create(0, shapes.map(|shape| Create(HostId(2), shape)))?;
        let (letters, bag) = (Items::Queue(vars[0]), Items::Bag(vars[1]));
        world.run_for(ms(100));
        world.hold(|it| it.to == TWO && matches!(it.request(), Some(Request::Decide(..))));
        world.complete(0, [Len(letters), Set(A)])?;
        world.complete(0, [Put(bag), Set(C)])?;
        let snapshot = world.snapshot(0, [Len(letters), Len(bag)]);
        world.run_for(ms(20));
        let first = world.held().remove(0);
        world.pass(first);
        world.complete(1, [Put(letters)])?;
        world.release();
        assert_eq!(end_of(world, snapshot)?, End::Done);
        Ok(())
    });
}

/// Host 1 has its image, and host 2 has not. A write to host 2 follows one to host 1, if that returns.
#[test]
fn cut_holds_commits() {
    needs(rules::BackupHoldsCommits, |world| {
        world.hold(|packet| {
            packet.to == TWO
                && matches!(message(packet), Some(Message::Order(_, Order::HoldAndTell)))
        });
        let snapshot = world.snapshot(0, [Read(A), Read(B)]);
        while world.held().is_empty() {
            world.run_for(ms(1));
        }
        let first = world.call(0, [Set(A)]);
        world.run_for(ms(10));
        if world.history().calls[first].end.is_some() {
            world.complete(1, [Set(B)])?;
        }
        world.release();
        end_of(world, snapshot).map(drop)
    });
}

#[test]
fn seeds_need_cuts_that_are_fresh() {
    let broken = Some(rules::ReadersAwaitFreshCut);
    let options = Options { snapshots: true, broken, ..Options::default() };
    let fails = |seed| run(seed, options).verdict.is_err_and(|it| it.promise == Promise::InOrder);
    assert!((0..3000).into_par_iter().any(fails), "no seed needs the rule");
}

#[test]
#[should_panic(expected = "a snapshot took")]
fn known_issue_snapshots_in_a_row_open_promptly_beside_a_starved_node() {
    holds(3, |world| {
        world.inflict(Fault::HalveCpu(TWO, ms(20)));
        world.inflict(Fault::HalveCpu(THREE, ms(30)));
        for _ in 0..20 {
            let (began, call) = (world.now(), world.snapshot(0, [Read(A), Read(B), Read(C)]));
            assert_eq!(end_of(world, call)?, End::Done);
            let took = world.now() - began;
            assert!(took < ms(2000), "a snapshot took {took:?}");
        }
        Ok(())
    });
}

/// Host 3 is told to keep its outcomes for a cut, and never hears that the cut has been given up. The outcome of a
/// deferred take then has the last reference to a variable.
#[test]
fn a_cut_that_has_lost_its_link_keeps_no_garbage() {
    let is_reclaimed = || {
        let pace = tessel_base::Pace(ms(200));
        let world = &mut World::ready_on(Hardware { pace, ..Hardware::plain(3, 3) }, 0).unwrap();
        let jobs = Items::Bag(world.create(2, [Create(C.host(), Shape::Bag)]).unwrap()[0]);
        world.complete(2, [Make(C.host())]).unwrap();
        let var = world.history().handles[0].var;
        world.complete(2, [Post(0, jobs), Discard(0)]).unwrap();
        world.hold(|it| matches!(message(it), Some(Message::Order(_, Order::HoldAndTell))));
        world.snapshot(0, [Read(A), Read(C)]);
        world.run_for(ms(20));
        assert!(!world.held().is_empty());
        world.inflict(Fault::Isolate(ONE));
        world.inflict(Fault::KillWorker(0));
        world.held().clear();
        world.release();
        world.run_for(ms(500));
        world.inflict(Fault::Heal);
        let take = tessel_sim::deferred::Deferred::Take(vec![jobs], Vec::new());
        world.complete(2, [Later(take)]).unwrap();
        world.complete(2, [Discard(0)]).unwrap();
        world.run_for(15 * pace.0);
        world.residence(var) == tessel_wire::reclaim::Residence::Gone
    };
    assert!(is_reclaimed() && !rules::PausesEndWithTheirLink.broken_in(is_reclaimed));
}
