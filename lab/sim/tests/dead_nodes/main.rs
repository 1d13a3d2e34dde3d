//! Stories in which nodes restart beside one that is dead, or seems so, and no operator helps.

mod blanks;
mod five;
mod lost_majority;
mod pairs;
mod planned_stops;

use tessel_base::Rule;
use tessel_sim::Step::*;
use tessel_sim::check::residue::Fences;
use tessel_sim::check::{Promise, Serial, Verdict, order};
use tessel_sim::history::End;
use tessel_sim::{Comeback, Fault, Hardware, World, catching, ms};
use tessel_wire::peer::PeerMessage;
use tessel_wire::status::{ReplicaStatus, Role};
use tessel_wire::{HostId, Key, NodeId, VarId};

const HOST: HostId = HostId(1);
const KEY: Key = VarId::root(HOST).at(0);
const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const C: NodeId = NodeId(3);
const ANY_DISK: [Comeback; 4] = [Comeback::Intact, Comeback::Moved, Comeback::Old, Comeback::Empty];
const SEEDS: u64 = 4;

/// Tells a story of a cluster in which node A leads the host, and its worker 0 has committed one write.
fn tell(hardware: &Hardware, seed: u64, story: impl Fn(&mut World) -> Verdict) -> Verdict {
    catching(|| {
        let mut world = World::ready_on(hardware.clone(), seed)?;
        world.complete(0, [Set(KEY)])?;
        world.run_for(ms(300));
        story(&mut world)?;
        order::check(&world.history(), &Serial::replay(&world.history())?)?;
        world.judge(Fences::MayStay)
    })
}

fn holds(hardware: &Hardware, story: impl Fn(&mut World) -> Verdict) {
    for seed in 0..SEEDS {
        tell(hardware, seed, &story).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    }
}

fn needs(rule: Rule, hardware: &Hardware, story: impl Fn(&mut World) -> Verdict) {
    holds(hardware, &story);
    let verdicts =
        Vec::from_iter((0..SEEDS).map(|it| rule.broken_in(|| tell(hardware, it, &story))));
    let mut broken = verdicts.iter().filter_map(|verdict| verdict.as_ref().err());
    assert!(
        broken.any(|it| matches!(it.promise, Promise::Saved | Promise::InOrder)),
        "without {rule:?}, no answer was wrong: {verdicts:?}"
    );
}

fn happen(world: &mut World, faults: impl IntoIterator<Item = Fault>, then_ms: u64) {
    faults.into_iter().for_each(|fault| world.inflict(fault));
    world.run_for(ms(then_ms));
}

fn restart(node: NodeId, comeback: Comeback) -> [Fault; 2] {
    [Fault::Kill(node), Fault::Restart(node, comeback)]
}

fn stop(world: &mut World, node: NodeId) -> Verdict {
    world.inflict(Fault::Retire(node));
    world.run_until("the node to exit", |world| world.node(node).is_none())
}

/// Ends every cut, and then cuts `group` off from the other nodes.
fn regroup(world: &mut World, group: &[NodeId]) {
    let rest = Vec::from_iter(world.nodes().into_iter().filter(|node| !group.contains(node)));
    let cuts = [Fault::Cut(group.to_vec(), rest.clone()), Fault::Cut(rest, group.to_vec())];
    happen(world, [Fault::Heal].into_iter().chain(cuts), 0);
}

/// Commits a write through `node`, or fails the story.
fn write(world: &mut World, node: NodeId) -> Verdict {
    let writer = world.start_worker(node);
    let call = world.complete(writer, [Set(KEY)])?;
    let end = &world.history().calls[call].end;
    assert!(matches!(end, Some((_, End::Done))), "the write ended as {end:?}");
    Ok(())
}

/// Gives a call on `node` this long, and then kills its worker so that it cannot end elsewhere.
fn attempt(world: &mut World, node: NodeId, step: tessel_sim::Step, for_ms: u64) {
    let worker = world.start_worker(node);
    world.call(worker, [step]);
    world.run_for(ms(for_ms));
    world.inflict(Fault::KillWorker(worker));
}

fn replica(world: &World, node: NodeId) -> ReplicaStatus {
    let copies = world.node(node).expect("the node is up").status().copies;
    copies.into_iter().find(|it| it.host == HOST).expect("the node has a replica").replica
}

/// Whether `packet` is for the host's replica on `node`, and is neither a question nor an answer.
fn is_for(packet: &tessel_sim::Packet, node: NodeId) -> bool {
    let is_of_host = matches!(packet.message, PeerMessage::Replica(HOST, _));
    is_of_host && packet.to == node && packet.body().is_some()
}

fn is_waiting(world: &World, node: NodeId) -> bool {
    matches!(replica(world, node).role, Role::Waiting(_))
}
