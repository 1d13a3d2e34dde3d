//! Reclaiming does a bounded amount of work in each turn of a node's event loop.

use std::sync::Arc;

use tessel_core::state::{HOLDERS_AT_ONCE, State};
use tessel_wire::SessionId;
use tessel_wire::log::Mutation;
use tessel_wire::reclaim::{Holder, Process, Sponsors};

use crate::*;

const CROWD: u64 = 130_000;
const MACHINE: &str = "a machine with no node";

/// Host 1's state at its home.
fn state(world: &World) -> &State {
    world.node(ONE).and_then(|node| node.state(HostId(1))).unwrap().state()
}

/// Enrols workers at host 1, which has one replica, that its gateway has never heard of. They share
/// the process that is returned, so its reference count shows how many copies of them there are.
fn enrol_unheard(world: &mut World, count: u64, sponsors: Option<Sponsors>) -> Arc<Process> {
    let process = Arc::new(Process { machine: MACHINE.into(), ..Process::default() });
    world.inflict(Fault::Kill(ONE));
    for session in (1..=count).map(SessionId) {
        let holder = Holder { session, connection: 1, node: ONE, process: process.clone() };
        world.tamper(ONE, HostId(1), Mutation::Holder(session, Some(holder)));
        world.tamper(ONE, HostId(1), Mutation::Sponsored(session, sponsors));
    }
    sponsors.inspect(|&it| world.tamper(ONE, HostId(1), Mutation::Sponsors(it, true)));
    world.inflict(Fault::Restart(ONE, Comeback::Intact));
    world.run_for(ms(1000));
    process
}

/// Has host 1 collect some garbage, and checks how many copies of the workers each turn makes.
fn collect_beside(world: &mut World, process: &Arc<Process>) {
    let var = make(world, 1, 1).unwrap();
    world.inflict(Fault::ExitWorker(1));
    let (mut copies, limit) = (Arc::strong_count(process), world.now() + MINUTE);
    while world.step(limit) {
        let before = std::mem::replace(&mut copies, Arc::strong_count(process));
        let made = copies.saturating_sub(before) as u64;
        assert!(made < CROWD / 3, "one turn copied {made} enrolled workers");
    }
    assert_ne!(world.residence(var), Residence::Live);
}

#[test]
fn a_collection_lists_only_so_many_workers_in_one_turn() {
    let world = &mut World::ready(2, 2, 0).unwrap();
    let process = enrol_unheard(world, CROWD, None);
    collect_beside(world, &process);

    world.condemn(MACHINE);
    let (mut left, limit) = (state(world).holders().len(), world.now() + PROMISED);
    while left > 1 {
        assert!(world.step(limit), "the workers stayed enrolled");
        let retired = std::mem::replace(&mut left, state(world).holders().len()).abs_diff(left);
        assert!(retired <= 2 * HOLDERS_AT_ONCE, "one turn retired {retired} workers");
    }
}

#[test]
#[should_panic(expected = "one turn copied")]
fn known_issue_a_sponsor_lists_only_so_many_workers_in_one_turn() {
    let world = &mut World::ready(2, 2, 0).unwrap();
    let process = enrol_unheard(world, CROWD, Some(Sponsors([HostId(1), HostId(2)])));
    collect_beside(world, &process);
}

/// A worker is paused while its node restarts. Its enrolment is not on the host's first page.
#[test]
fn every_enrolment_is_read() {
    let story = || {
        let world = &mut World::ready(2, 2, 0).unwrap();
        enrol_unheard(world, 3 * HOLDERS_AT_ONCE as u64, None);
        let var = make(world, 1, 1).unwrap();
        world.inflict(Fault::PauseWorker(1));
        world.inflict(Fault::Kill(TWO));
        world.inflict(Fault::Restart(TWO, Comeback::Intact));
        world.run_for(PROMISED);
        world.residence(var)
    };
    assert_eq!(story(), Residence::Dormant);
    assert_eq!(Rule::EveryEnrolmentIsRead.broken_in(story), Residence::Gone);
}
