//! P5 at the shipped pace: each rule of reclaiming, and what is owed while someone stays away.
//!
//! Worker `i` starts on node `i + 1`, hosts are led by their homes, and node 1 conducts. With two
//! nodes each host has one replica, so a host is away whenever its node is.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessel_core::reclaim::Pace;
use tessel_core::rules::Rule;
use tessel_sim::Step::*;
use tessel_sim::check::residue::Fences;
use tessel_sim::check::{Promise, Verdict};
use tessel_sim::{Comeback, Fault, Hardware, Packet, Patience, Step, World, ms};
use tessel_wire::host::{Reply, Request};
use tessel_wire::peer::PeerMessage;
use tessel_wire::reclaim::{Body, Errand, Order, Residence};
use tessel_wire::replica;
use tessel_wire::{HostId, Key, NodeId, VarId};

const A: Key = VarId::root(HostId(1)).at(0);
const B: Key = VarId::root(HostId(2)).at(0);
const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);
const THREE: NodeId = NodeId(3);
const MINUTE: Duration = Duration::from_secs(60);
const PROMISED: Duration = Duration::from_secs(300);

type Story = fn(&mut World) -> Verdict;

fn tell(nodes: usize, seed: u64, story: Story) -> Verdict {
    let mut world = World::ready(nodes, 3, seed)?;
    story(&mut world)?;
    world.judge(Fences::MayStay)
}

fn holds(nodes: usize, story: Story) {
    for seed in 0..3 {
        tell(nodes, seed, story).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

/// Without the rule, something reachable is deleted, or a program is told that it was.
fn needs(rule: Rule, nodes: usize, story: Story) {
    holds(nodes, story);
    for seed in 0..3 {
        let verdict = rule.broken_in(|| tell(nodes, seed, story));
        let is_loss = verdict.as_ref().is_err_and(|it| {
            it.promise == Promise::Reclaimed && it.evidence.contains("deleted")
                || it.evidence.contains("NotFound")
        });
        assert!(is_loss, "with the rule off, seed {seed}: {verdict:?}");
    }
}

fn transact(world: &mut World, worker: usize, steps: impl Into<Vec<Step>>) -> Verdict {
    world.complete(worker, steps)?;
    world.run_for(ms(20));
    Ok(())
}

/// Has `worker` make a variable on `host`, and keep a handle on it.
fn make(world: &mut World, worker: usize, host: u32) -> Verdict<VarId> {
    transact(world, worker, [Make(HostId(host))])?;
    Ok(world.history().handles.last().expect("it has a handle").var)
}

/// Leaves a variable on `host` that only `key` refers to.
fn plant(world: &mut World, worker: usize, host: u32, key: Key) -> Verdict<VarId> {
    let var = make(world, worker, host)?;
    transact(world, worker, [Pass(0, key), Discard(0)])?;
    world.run_for(MINUTE);
    Ok(var)
}

/// Has `worker` make a cycle across two hosts, and drop it.
fn litter(world: &mut World, worker: usize, hosts: [u32; 2]) -> Verdict<[VarId; 2]> {
    let cycle = [make(world, worker, hosts[0])?, make(world, worker, hosts[1])?];
    transact(world, worker, [Tie(0, 1), Tie(1, 0), Discard(0), Discard(1)])?;
    Ok(cycle)
}

fn order(packet: &Packet) -> Option<&Order> {
    match &packet.message {
        PeerMessage::Reclaim(message) => match &message.body {
            Body::Order { order, .. } => Some(order),
            _ => None,
        },
        _ => None,
    }
}

/// Lets the next trace run until it has frozen every node but the second.
fn freeze_all_but_two(world: &mut World) -> Verdict {
    world.hold(|packet| packet.to == TWO && order(packet) == Some(&Order::Freeze));
    while world.held().is_empty() {
        world.run_for(ms(10));
    }
    world.run_for(ms(20));
    Ok(())
}

/// The workers of a node stay where they are, cut off with it.
fn cut_off(world: &mut World, node: NodeId) {
    world.inflict(Fault::Isolate(node));
    world.inflict(Fault::PauseWorker(node.0 as usize - 1));
}

/// A reference moves from a host that is yet to freeze to one that has, and its mover drops it.
#[test]
fn drops_wait_for_report() {
    needs(Rule::DropsWaitForReport, 2, |world| {
        plant(world, 0, 1, B)?;
        freeze_all_but_two(world)?;
        transact(world, 0, [Grab(B), Set(B)])?;
        transact(world, 0, [Pass(0, A), Discard(0)])?;
        world.inflict(Fault::SkewWorker(0, MINUTE));
        world.run_for(ms(20));
        world.release();
        world.run_for(MINUTE);
        Ok(())
    });
}

/// The answer to a read is on its way for so long that what it refers to is deleted.
fn slow_answer(world: &mut World, steps: Vec<Step>) -> Verdict {
    plant(world, 1, 2, B)?;
    world.call(0, steps);
    world.hold(|packet| matches!(packet.reply(), Some(Reply::Answer(_))));
    world.run_for(ms(20));
    world.inflict(Fault::PauseWorker(0));
    world.release();
    transact(world, 1, [Set(B)])?;
    world.run_for(2 * MINUTE);
    Ok(())
}

#[test]
fn refs_are_confirmed() {
    needs(Rule::RefsAreConfirmed, 2, |world| slow_answer(world, vec![Grab(B)]));
}

/// The attempt is bound to rerun, but its body would first see a reference that leads nowhere.
#[test]
fn missing_since_sweep() {
    needs(Rule::MissingSinceSweep, 2, |world| slow_answer(world, vec![Follow(B)]));
}

/// The only reference is in a commit that its host has not heard the outcome of.
#[test]
fn undecided_are_roots() {
    needs(Rule::UndecidedAreRoots, 2, |world| {
        make(world, 0, 1)?;
        world.hold(|packet| {
            matches!(packet.request(), Some(Request::Decide(..) | Request::QueryAndFence(_)))
        });
        transact(world, 0, [Pass(0, B), Set(A), Discard(0)])?;
        world.run_for(2 * MINUTE);
        Ok(())
    });
}

/// A commit outlives its worker and its gateway, and arrives when its reference has been deleted.
#[test]
fn late_refs_are_refused() {
    needs(Rule::LateRefsAreRefused, 2, |world| {
        make(world, 0, 1)?;
        world.hold(|packet| matches!(packet.request(), Some(Request::Commit(_))));
        world.call(0, [Pass(0, B)]);
        world.run_for(ms(20));
        let slow = world.held().remove(0);
        world.inflict(Fault::KillWorker(0));
        world.inflict(Fault::Kill(ONE));
        world.settle()?;
        world.run_for(2 * MINUTE);
        world.pass(slow);
        Ok(())
    });
}

/// A commit lies unread at a gateway that misses every trace, while its worker gives up, moves on
/// and drops the reference. Then the gateway hears of the latest trace, and only then reads it.
#[test]
fn roll_call() {
    needs(Rule::RollCall, 3, |world| {
        let var = make(world, 2, 1)?;
        let unstalled = world.now() + 20 * MINUTE;
        world.inflict(Fault::StallConnection(2, 20 * MINUTE));
        world.hold(|packet| packet.to == THREE && order(packet).is_some());
        world.inflict(Fault::Isolate(THREE));
        world.direct(2, TWO);
        world.call_with(2, [Pass(0, A)], Patience::Deadline(ms(10)));
        transact(world, 2, [Discard(0)])?;
        world.call_with(2, [Read(A)], Patience::Deadline(MINUTE));
        world.run_for(16 * MINUTE);
        assert_eq!(world.residence(var), Residence::Gone);
        world.run_for(unstalled - world.now() - ms(100));
        world.inflict(Fault::Heal);
        let newcomer = world.start_worker(THREE);
        make(world, newcomer, 1)?;
        world.run_for(ms(200));
        Ok(())
    });
}

/// A worker is paused while its node restarts, so nothing but a log can say that it exists.
fn outlive_node(world: &mut World) -> Verdict {
    let var = make(world, 1, 1)?;
    world.inflict(Fault::PauseWorker(1));
    world.inflict(Fault::Kill(TWO));
    world.inflict(Fault::Restart(TWO, Comeback::Intact));
    world.run_for(PROMISED);
    assert_ne!(world.residence(var), Residence::Live);
    Ok(())
}

#[test]
fn enrol_first() {
    needs(Rule::EnrolFirst, 2, outlive_node);
}

#[test]
fn silent_keeps_horizon() {
    needs(Rule::SilentKeepsHorizon, 2, outlive_node);
}

#[test]
fn quiet_keeps_holds() {
    needs(Rule::QuietKeepsHolds, 2, |world| {
        make(world, 1, 1)?;
        world.inflict(Fault::PauseWorker(1));
        world.inflict(Fault::Disconnect(1));
        world.run_for(PROMISED);
        Ok(())
    });
}

/// Forks worker 1, and stops the child before it has run at all.
fn fork_and_stop(world: &mut World) -> usize {
    let child = world.fork_worker(1, ms(1000));
    world.inflict(Fault::PauseWorker(child));
    child
}

#[test]
fn fork_keeps_holds() {
    needs(Rule::ForkKeepsHolds, 2, |world| {
        make(world, 1, 1)?;
        fork_and_stop(world);
        let later = make(world, 1, 1)?;
        transact(world, 1, [Discard(0), Discard(1)])?;
        world.run_for(PROMISED);
        assert_eq!(world.residence(later), Residence::Gone);
        Ok(())
    });
}

#[test]
fn goodbye_waits_for_children() {
    needs(Rule::GoodbyeWaitsForChildren, 2, |world| {
        make(world, 1, 1)?;
        fork_and_stop(world);
        let later = make(world, 1, 1)?;
        world.inflict(Fault::ExitWorker(1));
        world.run_for(PROMISED);
        assert_eq!(world.residence(later), Residence::Gone);
        Ok(())
    });
}

#[test]
fn a_stopped_child_outlives_its_parent_and_their_node_and_then_holds_its_own() {
    holds(2, |world| {
        let var = make(world, 1, 1)?;
        let child = fork_and_stop(world);
        world.inflict(Fault::KillWorker(1));
        for _ in 0..2 {
            world.inflict(Fault::PauseWorker(child));
            world.inflict(Fault::Kill(TWO));
            world.inflict(Fault::Restart(TWO, Comeback::Intact));
            world.run_for(PROMISED);
            assert_eq!(world.residence(var), Residence::Dormant);
            world.inflict(Fault::ResumeWorker(child));
            world.run_for(2 * MINUTE);
        }
        world.inflict(Fault::KillWorker(child));
        world.run_for(PROMISED);
        assert_eq!(world.residence(var), Residence::Gone);
        Ok(())
    });
}

/// An importer whose clock is behind reads an export that a trace has found expired, after the
/// trace has taken the reports and before it sweeps.
#[test]
fn host_confirms_import() {
    needs(Rule::HostConfirmsImport, 2, |world| {
        let (voucher, var) = (make(world, 0, 2)?, make(world, 0, 2)?);
        world.export(0, voucher, 2 * MINUTE);
        transact(world, 0, [Tie(1, 0), Discard(0), Discard(1)])?;
        world.run_for(MINUTE);
        world.import(2, voucher);
        world.run_for(ms(50));
        assert_eq!(world.history().handles.last().map(|it| (it.worker, it.var)), Some((2, var)));
        transact(world, 2, [Discard(0)])?;

        world.run_for(MINUTE);
        assert_eq!(world.residence(var), Residence::Live);
        world.hold(|packet| packet.to == TWO && matches!(order(packet), Some(Order::Sweep(_))));
        while world.held().is_empty() {
            world.run_for(ms(10));
        }
        world.import(1, voucher);
        world.run_for(ms(50));
        world.release();
        world.run_for(MINUTE);
        assert_eq!(world.residence(var), Residence::Gone);
        Ok(())
    });
}

#[test]
fn an_export_outlasts_snapshots_and_restarts() {
    let mut world = World::new(Hardware { log_limit: 4, ..Hardware::plain(2, 3) }, 0);
    world.settle().unwrap();
    let var = make(&mut world, 0, 2).unwrap();
    world.export(0, var, 60 * MINUTE);
    transact(&mut world, 0, [Discard(0)]).unwrap();
    (0..20).for_each(|_| transact(&mut world, 0, [Append(B)]).unwrap());
    world.inflict(Fault::Kill(TWO));
    world.settle().unwrap();
    world.run_for(PROMISED);
    assert_eq!(world.residence(var), Residence::Live);
    world.run_for(60 * MINUTE);
    assert_eq!(world.residence(var), Residence::Gone);
}

#[test]
fn absent_keeps_horizon() {
    needs(Rule::AbsentKeepsHorizon, 2, |world| {
        plant(world, 0, 1, B)?;
        world.inflict(Fault::PowerOff(TWO));
        world.run_for(PROMISED);
        Ok(())
    });
}

/// Node 3 cannot reach the conductor, but its worker goes on making variables on host 2.
#[test]
fn contact_moves_horizon() {
    needs(Rule::ContactMovesHorizon, 3, |world| {
        make(world, 2, 2)?;
        world.hold(|packet| packet.to == THREE && order(packet).is_some());
        world.run_for(2 * MINUTE);
        make(world, 2, 2)?;
        world.run_for(2 * MINUTE);
        Ok(())
    });
}

/// A chain runs from node 1 to node 2 and back twice over, and each hop of the marking is slow.
#[test]
fn marking_ends_everywhere() {
    needs(Rule::MarkingEndsEverywhere, 2, |world| {
        for host in [2, 1, 2, 1, 2] {
            make(world, 0, host)?;
        }
        let ties = (0..4).map(|nth| Tie(nth + 1, nth));
        let steps: Vec<_> = ties.chain([Pass(0, A)]).chain((0..5).map(Discard)).collect();
        transact(world, 0, steps)?;
        world.hold(|packet| {
            matches!(&packet.message, PeerMessage::Reclaim(it)
                if matches!(it.body, Body::Errand { errand: Errand::Marks(..), .. }))
        });
        for _ in 0..2400 {
            world.run_for(ms(25));
            std::mem::take(world.held()).into_iter().for_each(|packet| world.pass(packet));
        }
        Ok(())
    });
}

#[test]
fn a_worker_paused_for_an_hour_finds_what_it_held_and_meanwhile_that_is_dormant() {
    holds(2, |world| {
        let held = make(world, 1, 1)?;
        let behind = make(world, 1, 2)?;
        transact(world, 1, [Tie(1, 0), Discard(1)])?;
        world.call(1, [AwaitChange(held.head())]);
        world.run_for(ms(20));
        world.inflict(Fault::PauseWorker(1));
        let killed = make(world, 2, 2)?;
        world.inflict(Fault::KillWorker(2));
        for wait in [PROMISED, 55 * MINUTE] {
            world.run_for(wait);
            assert_eq!([held, behind].map(|var| world.residence(var)), [Residence::Dormant; 2]);
            assert_eq!(world.residence(killed), Residence::Gone);
        }
        world.inflict(Fault::ResumeWorker(1));
        transact(world, 1, [Visit(0)])?;
        transact(world, 1, [Visit(1)])
    });
}

/// They are woken by a new leader's watch, by a read, by a commit and by a trace, on every replica.
#[test]
fn no_node_waits_for_its_disk_to_wake_a_variable() {
    holds(3, |world| {
        let vars = [make(world, 2, 2)?, make(world, 2, 2)?, make(world, 2, 2)?, make(world, 2, 2)?];
        world.call(2, [AwaitChange(vars[0].head())]);
        world.run_for(ms(20));
        world.inflict(Fault::PauseWorker(2));
        world.run_for(PROMISED);
        world.inflict(Fault::Kill(TWO));
        world.inflict(Fault::Restart(TWO, Comeback::Intact));
        world.run_for(PROMISED);
        assert_eq!(vars.map(|var| world.residence(var)), [Residence::Dormant; 4]);
        world.inflict(Fault::ResumeWorker(2));
        transact(world, 2, [Visit(1)])?;
        transact(world, 2, [Tie(1, 2)])?;
        world.run_for(MINUTE);
        assert_eq!(vars.map(|var| world.residence(var)), [Residence::Live; 4]);
        assert_eq!(world.dormant_stalls(), 0);
        Ok(())
    });
}

#[test]
fn a_machine_cut_off_for_an_hour_keeps_what_it_held_but_no_later_garbage() {
    holds(3, |world| {
        let held = make(world, 2, 1)?;
        cut_off(world, THREE);
        world.run_for(MINUTE);
        let cycle = litter(world, 0, [1, 3])?;
        for wait in [PROMISED, 55 * MINUTE] {
            world.run_for(wait);
            assert_eq!(world.residence(held), Residence::Dormant);
            assert_eq!(cycle.map(|var| world.residence(var)), [Residence::Gone; 2]);
        }
        world.settle()?;
        transact(world, 2, [Visit(0)])
    });
}

#[test]
fn a_dead_node_whose_workers_have_moved_holds_nothing_up() {
    holds(3, |world| {
        make(world, 2, 1)?;
        let cycle = litter(world, 0, [1, 3])?;
        world.inflict(Fault::Kill(THREE));
        world.run_for(PROMISED);
        assert_eq!(cycle.map(|var| world.residence(var)), [Residence::Gone; 2]);
        Ok(())
    });
}

#[test]
fn cycles_are_collected_while_a_host_is_away() {
    holds(6, |world| {
        let older = litter(world, 0, [1, 2])?;
        world.inflict(Fault::PowerOff(NodeId(5)));
        world.inflict(Fault::PowerOff(NodeId(6)));
        world.run_for(MINUTE);
        assert_eq!(world.leader(HostId(5)), None);
        let newer = litter(world, 0, [1, 2])?;
        world.run_for(PROMISED);
        assert!(older.iter().all(|&var| world.residence(var) != Residence::Live));
        assert_eq!(newer.map(|var| world.residence(var)), [Residence::Gone; 2]);
        Ok(())
    });
}

#[test]
fn only_an_operator_ends_the_holds_of_a_machine_that_never_returns() {
    holds(3, |world| {
        let held = make(world, 2, 1)?;
        world.inflict(Fault::PowerOff(THREE));
        world.inflict(Fault::KillWorker(2));
        world.run_for(2 * PROMISED);
        assert_eq!(world.residence(held), Residence::Dormant);
        world.condemn("machine3");
        world.run_for(PROMISED);
        assert_eq!(world.residence(held), Residence::Gone);
        Ok(())
    });
}

#[test]
fn marks_go_round_two_nodes_that_cannot_talk() {
    holds(3, |world| {
        let kept = plant(world, 0, 3, B)?;
        let cycle = litter(world, 0, [2, 3])?;
        world.inflict(Fault::Cut(vec![TWO, THREE], vec![TWO, THREE]));
        world.run_for(PROMISED);
        assert_eq!(world.residence(kept), Residence::Live);
        assert_eq!(cycle.map(|var| world.residence(var)), [Residence::Gone; 2]);
        Ok(())
    });
}

/// A node that took an order of one trace for another's would send its marks to the wrong leaders.
#[test]
fn a_hand_over_that_comes_to_nothing_repeats_no_trace() {
    let repeats = || {
        let mut world = World::new(Hardware { pace: Pace(ms(200)), ..Hardware::plain(3, 3) }, 0);
        world.settle().unwrap();
        let (newest, repeats) = (Cell::default(), Rc::new(Cell::new(false)));
        let noted = repeats.clone();
        world.hold(move |packet| match &packet.message {
            PeerMessage::Replica(_, replica::Message::Linked { body, .. }) => {
                *body == replica::Body::TakeOver
            }
            PeerMessage::Reclaim(it) if matches!(it.body, Body::Order { .. }) => {
                noted.set(noted.get() || it.trace < newest.replace(it.trace));
                false
            }
            _ => false,
        });
        world.inflict(Fault::Kill(ONE));
        world.run_for(ms(2000));
        world.inflict(Fault::Restart(ONE, Comeback::Intact));
        world.run_for(ms(5000));
        repeats.get()
    };
    assert!(!repeats());
    assert!(Rule::OneConductorPerTerm.broken_in(repeats));
}
