//! Replicas whose states differ, and the old folders and overrides that can lead there.
//!
//! Worker `i` starts on node `i + 1`, and hosts are led by their homes.

use std::time::Duration;

use tessel_base::Pace;
use tessel_sim::Step::*;
use tessel_sim::check::Verdict;
use tessel_sim::check::residue::Fences;
use tessel_sim::history::End;
use tessel_sim::{Comeback, Fault, Hardware, World, ms};
use tessel_wire::log::Mutation;
use tessel_wire::peer::PeerMessage;
use tessel_wire::reclaim::Residence;
use tessel_wire::replica;
use tessel_wire::status::ReplicaStatus;
use tessel_wire::worker::Request;
use tessel_wire::{Content, HostId, Key, NodeId, Timestamp, Value, VarId};

const HOST: HostId = HostId(1);
const A: Key = VarId::root(HOST).at(0);
/// No commit writes this, so what is planted here stays.
const PLANTED: Key = VarId::root(HOST).at(1);
const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);
const THREE: NodeId = NodeId(3);
const SECOND: Duration = Duration::from_secs(1);

fn tell(story: impl Fn(&mut World) -> Verdict) {
    for seed in 0..8 {
        let verdict = World::ready(3, 3, seed).and_then(|mut world| {
            world.complete(1, [Append(A)])?;
            story(&mut world)?;
            world.forget_divergence();
            world.judge(Fences::MayStay)
        });
        verdict.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

fn restart(world: &mut World, node: NodeId, comeback: Comeback) {
    world.inflict(Fault::Kill(node));
    world.inflict(Fault::Restart(node, comeback));
}

/// Restarts `node` with a value in its replica that no other has.
fn corrupt(world: &mut World, node: NodeId) {
    let content = Content::Value(Value::from(&node.0.to_le_bytes()[..]));
    let cell = tessel_wire::Cell { version: Timestamp(1), content };
    world.tamper(node, HOST, Mutation::Cell(PLANTED, cell));
    restart(world, node, Comeback::Intact);
}

fn planted(world: &World, node: NodeId) -> Option<&tessel_wire::Cell> {
    world.node(node)?.state(HOST)?.state().cell(PLANTED)
}

fn replica(world: &World, node: NodeId) -> ReplicaStatus {
    let replicas = world.node(node).expect("it is up").status().copies;
    replicas.into_iter().find(|replica| replica.host == HOST).expect("it has the host").replica
}

fn await_verdict(world: &mut World, at: &[NodeId], divergent: &[NodeId]) -> Verdict {
    let knows = |world: &World, node| replica(world, node).divergent == divergent;
    world.run_until("a verdict", |world| at.iter().all(|&node| knows(world, node)))
}

/// Lets time pass, in which none of `nodes` may serve the host.
fn run_unserved_by(world: &mut World, nodes: &[NodeId], span: Duration) {
    let end = world.now() + span;
    while world.step(end) {
        assert!(world.leader(HOST).is_none_or(|leader| !nodes.contains(&leader)));
    }
}

/// The checkers fail the story if this is shown a planted value.
fn use_host(world: &mut World) -> Verdict {
    world.run_until("a leader", |world| world.leader(HOST).is_some())?;
    world.run_for(2 * SECOND);
    let call = world.complete(1, [Read(PLANTED), Append(A)])?;
    assert!(matches!(world.history().calls[call].end, Some((_, End::Done))));
    Ok(())
}

fn repair(world: &mut World, node: NodeId) -> Verdict {
    restart(world, node, Comeback::Empty);
    await_verdict(world, &[ONE, TWO, THREE], &[])?;
    world.run_until("a passed check", |world| replica(world, node).checks_passed > 0)?;
    world.run_until("the home to lead", |world| world.leader(HOST) == Some(ONE))
}

#[test]
fn a_divergent_home_is_reported_and_serves_nothing_until_it_is_rebuilt() {
    tell(|world| {
        corrupt(world, ONE);
        await_verdict(world, &[ONE, TWO, THREE], &[ONE])?;
        run_unserved_by(world, &[ONE], 2 * SECOND);
        use_host(world)?;
        // The node forgets that it was found divergent. Its state is kept for an operator to
        // inspect.
        restart(world, ONE, Comeback::Intact);
        run_unserved_by(world, &[ONE], 2 * SECOND);
        assert_eq!(replica(world, ONE).divergent, [ONE]);
        assert_ne!(planted(world, ONE), planted(world, TWO));
        repair(world, ONE)
    });
}

#[test]
fn a_divergent_replica_still_makes_a_majority_with_a_sound_one() {
    tell(|world| {
        corrupt(world, THREE);
        await_verdict(world, &[ONE, TWO, THREE], &[THREE])?;
        // Only the divergent replica has the last entry, so it must be elected, and hand over.
        world.inflict(Fault::Isolate(TWO));
        world.complete(0, [Append(A)])?;
        world.inflict(Fault::Kill(ONE));
        world.inflict(Fault::Heal);
        run_unserved_by(world, &[THREE], 2 * SECOND);
        use_host(world)?;
        world.inflict(Fault::Restart(ONE, Comeback::Intact));
        world.settle()?;
        repair(world, THREE)
    });
}

#[test]
fn two_replicas_that_differ_both_stop_until_the_third_shows_which_is_right() {
    tell(|world| {
        // The third must answer the restarted one, but it gets no request for a digest.
        world.hold(|packet| {
            let PeerMessage::Replica(_, replica::Message::Linked { body, .. }) = &packet.message
            else {
                return false;
            };
            packet.to == THREE && matches!(body, replica::Body::Consistency(_))
        });
        corrupt(world, TWO);
        world.run_for(ms(400));
        world.inflict(Fault::Pause(THREE));
        await_verdict(world, &[ONE, TWO], &[ONE, TWO])?;
        run_unserved_by(world, &[ONE, TWO], 2 * SECOND);
        world.release();
        world.inflict(Fault::Resume(THREE));
        await_verdict(world, &[ONE, TWO, THREE], &[TWO])?;
        use_host(world)?;
        repair(world, TWO)
    });
}

#[test]
fn three_replicas_that_all_differ_serve_nothing_and_rebuild_no_one() {
    let mut world = World::ready(3, 3, 0).unwrap();
    [TWO, THREE].into_iter().for_each(|node| corrupt(&mut world, node));
    await_verdict(&mut world, &[ONE, TWO, THREE], &[ONE, TWO, THREE]).unwrap();
    restart(&mut world, TWO, Comeback::Empty);
    run_unserved_by(&mut world, &[ONE, TWO, THREE], 5 * SECOND);
    assert_eq!(replica(&world, TWO).applied_index, 0);
}

#[test]
fn a_divergent_replica_that_falls_behind_is_not_overwritten_by_a_snapshot() {
    let mut world = World::new(Hardware { log_limit: 4, ..Hardware::plain(3, 3) }, 0);
    world.settle().unwrap();
    corrupt(&mut world, THREE);
    await_verdict(&mut world, &[ONE, TWO, THREE], &[THREE]).unwrap();
    world.hold(|packet| match &packet.message {
        PeerMessage::Replica(HOST, replica::Message::Linked { .. }) => packet.to == THREE,
        _ => false,
    });
    (0..20).for_each(|_| _ = world.complete(0, [Append(A)]).unwrap());
    // After a restart, the leader's log goes back only as far as its last snapshot.
    restart(&mut world, ONE, Comeback::Intact);
    world.run_until("the home to lead", |world| world.leader(HOST) == Some(ONE)).unwrap();
    world.held().clear();
    world.release();
    world.run_for(5 * SECOND);
    assert!(replica(&world, THREE).applied_index < replica(&world, ONE).applied_index);
    assert_ne!(planted(&world, THREE), planted(&world, ONE));
    repair(&mut world, THREE).unwrap();
    world.forget_divergence();
    world.judge(Fences::MayStay).unwrap();
}

#[test]
fn checks_go_on_at_their_period() {
    let mut world = World::ready(3, 3, 0).unwrap();
    world.run_for(2 * SECOND);
    let before = [ONE, TWO, THREE].map(|node| replica(&world, node).checks_passed);
    world.run_for(3 * world.pace().consistency_period());
    let after = [ONE, TWO, THREE].map(|node| replica(&world, node).checks_passed);
    assert_eq!(after, before.map(|passed| passed + 3));
}

/// Its log shares only the founding entry with the restored ones, so it is rebuilt.
#[test]
fn a_replica_that_is_founded_empty_in_a_restored_cluster_loses_nothing() {
    for seed in 0..4 {
        let mut old = World::ready(3, 3, seed).unwrap();
        old.complete(0, [Append(A)]).unwrap();
        let backup = old.back_up(|_| {}).unwrap();
        let mut world = World::restored(Hardware::plain(3, 3), seed + 100, &backup);
        world.settle().unwrap();
        restart(&mut world, ONE, Comeback::Refounded);
        world.run_until("the home to lead", |world| world.leader(HOST) == Some(ONE)).unwrap();
        world.complete(0, [Append(A)]).unwrap();
        world.judge(Fences::MayStay).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    }
}

/// The directory's replicas are on nodes 1 to 3. Host 4 has two of its own on nodes 4 and 5, and
/// loses nothing, so every promise still applies to it.
#[test]
fn garbage_is_still_collected_after_an_override_has_lowered_the_directorys_term() {
    let mut world = World::new(Hardware { pace: Pace(ms(200)), ..Hardware::plain(5, 5) }, 0);
    world.settle().unwrap();
    world.inflict(Fault::BackUp(ONE));
    world.inflict(Fault::Kill(TWO));
    for _election in 0..10 {
        world.inflict(Fault::Pause(THREE));
        world.run_for(SECOND);
        world.inflict(Fault::Resume(THREE));
        world.run_for(3 * SECOND);
    }
    world.run_for(5 * SECOND);

    world.inflict(Fault::Kill(THREE));
    restart(&mut world, ONE, Comeback::Old);
    world.inflict(Fault::Restart(TWO, Comeback::Intact));
    for host in (0..=5).map(HostId) {
        world.tell_nodes(&Request::Override { host, gone: THREE });
    }
    world.run_for(5 * SECOND);
    let link = VarId::root(HostId(4)).at(0);
    let garbage = world.create(3, [Link(link, HostId(4))]).unwrap()[0];
    world.complete(3, [Set(link)]).unwrap();
    world.run_for(20 * SECOND);
    assert_ne!(world.residence(garbage), Residence::Live);
}
