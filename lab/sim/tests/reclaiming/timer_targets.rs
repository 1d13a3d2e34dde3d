//! Timers whose targets do not exist yet. No checker knows of these timers, so the stories look at the
//! host's state.

use tessel_sim::history::End;
use tessel_state::State;
use tessel_wire::log::Outcome;
use tessel_wire::{Delivery, Due, Shape, Value};
use tessel_worker::Error;

use crate::*;

fn timer_for(target: VarId) -> Step {
    let (schedule, item) = (Due::After(ms(1)).into(), Value::from(&[1][..]));
    Create(A.host(), Shape::Timer(Delivery { schedule, target, item }.to_cell()))
}

/// The queue is created by a commit across two hosts. Its worker hears of that before its host does.
#[test]
fn firing_waits_for_target() {
    let delivered = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
        let queue = Create(A.host(), Shape::Queue { capacity: None });
        let queue = world.create(1, [queue, Set(B)]).unwrap()[0];
        transact(world, 1, [timer_for(queue)]).unwrap();
        assert_eq!(world.residence(queue), Residence::Gone, "the host has heard too soon");
        world.release();
        world.run_for(ms(1000));
        let state = world.node(ONE).and_then(|node| node.state(A.host())).unwrap().state();
        state.variable(queue).unwrap().items().unwrap().items.len()
    };
    assert_eq!(delivered(), 1);
    assert_eq!(rules::FiringWaitsForTarget.broken_in(delivered), 0);
}

/// A handle can be sent to another process before the commit that creates its variable.
#[test]
fn timers_need_targets() {
    let is_refused = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let queue = VarId { host: A.host(), maker: 7, serial: 0 };
        let _handle = world.adopt(0, &[queue]);
        let call = world.call(0, [timer_for(queue)]);
        world.run_for(ms(1000));
        match &world.history().calls[call].end.as_ref().expect("the call has ended").1 {
            End::Done => false,
            End::Error(Error::NotFound(key)) if *key == queue.head() => true,
            other => panic!("the call ended with {other:?}"),
        }
    };
    assert!(is_refused());
    assert!(!rules::TimersNeedTargets.broken_in(is_refused));
}

/// Leaves a firing waiting for its queue, whose creation is saved. Decisions are held back.
fn leave_firing_waiting(world: &mut World) -> VarId {
    world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
    let queue = Create(A.host(), Shape::Queue { capacity: None });
    let queue = world.create(1, [queue, Set(B)]).unwrap()[0];
    transact(world, 1, [timer_for(queue), timer_for(queue)]).unwrap();
    assert_eq!(world.residence(queue), Residence::Gone, "the host has heard too soon");
    queue
}

fn state(world: &World) -> &State {
    let leader = world.leader(A.host()).and_then(|it| world.node(it)).expect("the host is led");
    leader.state(A.host()).unwrap().state()
}

fn length(world: &World, queue: VarId) -> usize {
    state(world).variable(queue).unwrap().items().unwrap().items.len()
}

#[test]
fn a_firing_waits_for_its_target_through_failovers_and_collections() {
    for victim in [None, Some(ONE), Some(TWO)] {
        for wait in [ms(0), PROMISED] {
            let world = &mut World::ready(3, 3, 0).unwrap();
            let queue = leave_firing_waiting(world);
            victim.into_iter().for_each(|it| world.inflict(Fault::Kill(it)));
            world.run_for(wait);
            world.release();
            world.run_for(PROMISED);
            assert_eq!(length(world, queue), 2, "{victim:?}, {wait:?}");
        }
    }
}

#[test]
fn a_backup_keeps_a_firing_that_waits_for_its_target() {
    let world = &mut World::ready(3, 3, 0).unwrap();
    let queue = leave_firing_waiting(world);
    let backup = world.back_up(|_| {}).expect("the backup is taken");
    assert_eq!(world.residence(queue), Residence::Gone, "the host has heard too soon");
    let world = &mut World::restored(Hardware::plain(3, 3), 0, &backup);
    world.run_for(MINUTE);
    assert_eq!(length(world, queue), 2);
}

/// If the wall clock is set back, the leader first writes the timer's cell again to restart its delay.
#[test]
fn a_timer_is_disarmed_if_the_creation_of_its_target_is_aborted() {
    for step in [0, -3_600_000] {
        let world = &mut World::ready(3, 3, 0).unwrap();
        // The other host's part is never delivered.
        world.hold(|packet| {
            packet.to == TWO
                && matches!(packet.request(), Some(Request::Commit(_) | Request::Prepare(_)))
        });
        world.call(2, [Create(A.host(), Shape::Queue { capacity: None }), Set(B)]);
        world.run_for(ms(20));
        let queue = state(world).outcomes().find_map(|(_, outcome)| match outcome {
            Outcome::Prepared(proposal) => Some(proposal.part.creates[0].0),
            _ => None,
        });
        let queue = queue.expect("the creation is undecided");
        transact(world, 0, [timer_for(queue)]).unwrap();
        world.inflict(Fault::KillWorker(2));
        world.inflict(Fault::Kill(THREE));
        world.inflict(Fault::SetWallClock(ONE, step));
        world.run_for(PROMISED);
        assert_eq!(world.residence(queue), Residence::Gone);
        assert_eq!(state(world).timers().first(), None, "with a step of {step} ms");
    }
}

#[test]
fn a_timer_can_be_armed_for_a_dormant_target() {
    let world = &mut World::ready(3, 3, 0).unwrap();
    let name = A.var.at(VarId::ROOT_LEN - 1);
    let queue = world.create(0, [Create(A.host(), Shape::Queue { capacity: None })]).unwrap()[0];
    transact(world, 0, [Grab(name)]).unwrap();
    transact(world, 0, [Set(name)]).unwrap();
    world.inflict(Fault::PauseWorker(0));
    world.run_for(PROMISED);
    assert_eq!(world.residence(queue), Residence::Dormant);
    transact(world, 1, [timer_for(queue)]).unwrap();
    world.inflict(Fault::ResumeWorker(0));
    world.run_for(MINUTE);
    assert_eq!(length(world, queue), 1);
}
