//! Tests P5 at the default collection period: each rule of reclaiming, and what is promised while a
//! node or a worker stays away.
//!
//! Worker `i` starts on node `i + 1`, and hosts are led by their homes. With two nodes
//! each host has one replica, so a host is away whenever its node is.

mod absent_nodes;
mod adoptions;
mod barrier;
mod blocked_timers;
mod cuts;
mod deposits;
mod escapes;
mod late_commits;
mod leaks;
mod lists;
mod revivals;
mod silent_workers;
mod sponsors;
mod timer_targets;
mod turns;
mod why;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessel_base::Rule;
use tessel_sim::Step::*;
use tessel_sim::check::residue::Fences;
use tessel_sim::check::{Promise, Verdict};
use tessel_sim::rules;
use tessel_sim::{Comeback, Fault, Hardware, Packet, Patience, Step, World, ms};
use tessel_wire::host::{Reply, Request};
use tessel_wire::peer::PeerMessage;
use tessel_wire::reclaim::{self, Body, Party, Residence};
use tessel_wire::{HostId, Key, NodeId, RequestId, VarId};

const A: Key = VarId::root(HostId(1)).at(0);
const B: Key = VarId::root(HostId(2)).at(0);
const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);
const THREE: NodeId = NodeId(3);
const MINUTE: Duration = Duration::from_secs(60);
const PROMISED: Duration = Duration::from_secs(300);

type Story = fn(&mut World) -> Verdict;

fn tell(hardware: &Hardware, seed: u64, story: Story) -> Verdict {
    let mut world = World::ready_on(hardware.clone(), seed)?;
    story(&mut world)?;
    world.judge(Fences::MayStay)
}

fn holds(nodes: usize, story: Story) {
    holds_on(&Hardware::plain(nodes, 3), story);
}

fn holds_on(hardware: &Hardware, story: Story) {
    for seed in 0..3 {
        tell(hardware, seed, story).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

/// Without the rule, something reachable is deleted, or a program is told that it was.
fn needs(rule: Rule, nodes: usize, story: Story) {
    needs_on(rule, &Hardware::plain(nodes, 3), story);
}

fn needs_on(rule: Rule, hardware: &Hardware, story: Story) {
    holds_on(hardware, story);
    for seed in 0..3 {
        let verdict = rule.broken_in(|| tell(hardware, seed, story));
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

/// Stops a node cleanly, and starts it again.
fn restart(world: &mut World, node: NodeId) {
    world.inflict(Fault::Retire(node));
    world.run_until("the node to stop", |world| world.node(node).is_none()).unwrap();
    world.inflict(Fault::Restart(node, Comeback::Intact));
    world.run_for(ms(5000));
}

/// Whether it is a collector's request to `party`, of a kind that `is_kind` picks.
fn is_request(packet: &Packet, party: Party, is_kind: fn(&reclaim::Request) -> bool) -> bool {
    matches!(&packet.message, PeerMessage::Reclaim(reclaim::Message { body: Body::Request(to, it), .. })
        if *to == party && is_kind(it))
}

/// Lets time pass until a packet that `filter` picks has been held back, and then a little more.
fn hold_next(world: &mut World, filter: impl Fn(&Packet) -> bool + 'static) {
    world.hold(filter);
    let limit = world.now() + 2 * MINUTE;
    while world.held().is_empty() {
        assert!(world.now() < limit, "no such packet was sent");
        world.run_for(ms(10));
    }
    world.run_for(ms(20));
}

/// Has a worker tell its gateway at once of what it has dropped.
fn report_drops(world: &mut World, worker: usize) {
    world.inflict(Fault::SkewWorker(worker, MINUTE));
    world.run_for(ms(20));
}
