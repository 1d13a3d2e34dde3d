//! Promises about load, many callers and long waits, which random seeds are too short or too small
//! to test.

mod altering;
mod backlogs;
mod barriers;
mod batches;
mod beside_queues;
mod busy_queues;
mod copied;
mod crowds;
mod deciders;
mod epochs;
mod expiry;
mod failures;
mod faults;
mod filling;
mod hot_data;
mod job_order;
mod jobs;
mod large;
mod late_decisions;
mod locks;
mod machines;
mod old_copies;
mod outages;
mod overridden_holds;
mod overrides;
mod passed_over;
mod preloading;
mod refused_takes;
mod runs_of_claims;
mod slow_machines;
mod spreading;
mod timestamps;
mod trees;
mod wait_queues;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessel_sim::Step::*;
use tessel_sim::check::Verdict;
use tessel_sim::check::residue::Fences;
use tessel_sim::history::{Call, End};
use tessel_sim::{Comeback, Fault, Packet, Patience, Step, World, ms};
use tessel_wire::host::{Reply, Request};
use tessel_wire::peer::PeerMessage;
use tessel_wire::worker::Reason;
use tessel_wire::{Content, HostId, Key, NodeId, Shape, VarId};
use tessel_worker::Items;

const A: Key = VarId::root(HostId(1)).at(0);
const B: Key = VarId::root(HostId(2)).at(0);
const C: Key = VarId::root(HostId(3)).at(0);
const ONE: NodeId = NodeId(1);

/// Runs a story on three nodes, each with a worker, and checks every promise.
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

fn ends_within(world: &mut World, span: Duration, worker: usize, steps: &[Step]) -> bool {
    let call = world.call(worker, steps);
    world.run_for(span);
    the_call(world, call).end.as_ref().is_some_and(|(_, end)| *end == End::Done)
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

/// Has `worker` keep the lock on `key` for `span`, with a priority older than any that follows.
fn occupy(world: &mut World, worker: usize, key: Key, span: Duration) -> Verdict<usize> {
    let first = OrElse(vec![AwaitChange(key), Fail], vec![Sleep(ms(10)), Append(key)]);
    let holder = world.call(worker, [Catch(vec![first], vec![Sleep(span), Append(key)])]);
    world.run_for(ms(3));
    world.complete(worker, [Set(key)])?;
    world.run_until("a rerun", |world| the_call(world, holder).attempts.len() == 2)?;
    world.complete(2, [Read(key)])?;
    Ok(holder)
}
