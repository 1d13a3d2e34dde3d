//! Stories of dead nodes that are replaced with no operator.

use tessel_sim::Step::*;
use tessel_sim::check::Verdict;
use tessel_sim::check::residue::Fences;
use tessel_sim::history::End;
use tessel_sim::{Comeback, Fault, World, ms};
use tessel_wire::{HostId, Key, NodeId, VarId};

const A: Key = VarId::root(HostId(1)).at(0);
const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);

/// Host 1 is on nodes 1 to 3, and worker 3 is on node 4, which is spare.
fn tell(story: impl Fn(&mut World) -> Verdict) {
    let world = &mut World::ready(4, 4, 1).unwrap();
    world.complete(3, [Append(A)]).unwrap();
    story(world).and_then(|()| world.judge(Fences::MayStay)).unwrap();
}

fn is_served(world: &mut World) -> Verdict {
    let call = world.complete(3, [Append(A)])?;
    assert!(matches!(world.history().calls[call].end, Some((_, End::Done))));
    Ok(())
}

/// Stops `node` cleanly. The simulator starts it again a second later.
fn stop(world: &mut World, node: NodeId) -> Verdict {
    world.inflict(Fault::Retire(node));
    world.run_until("the node to stop", |world| world.node(node).is_none())
}

#[test]
fn a_restart_ten_seconds_after_a_death_needs_nothing_from_the_dead_node() {
    for (dead, restarted) in [(1, 2), (2, 1), (3, 2)] {
        tell(|world| {
            world.inflict(Fault::PowerOff(NodeId(dead)));
            world.run_for(ms(10_000));
            world.inflict(Fault::Kill(NodeId(restarted)));
            world.inflict(Fault::Restart(NodeId(restarted), Comeback::Intact));
            is_served(world)
        });
    }
}

#[test]
fn a_node_that_is_told_to_stop_has_a_dead_neighbour_replaced_first() {
    for (dead, stopped) in [(1, 2), (2, 1), (3, 2)] {
        tell(|world| {
            world.inflict(Fault::PowerOff(NodeId(dead)));
            stop(world, NodeId(stopped))?;
            assert!(!world.map().hosts[&A.host()].contains(&NodeId(dead)));
            is_served(world)
        });
    }
}

#[test]
fn a_reboot_after_a_clean_stop_moves_nothing_unless_it_takes_too_long() {
    tell(|world| {
        stop(world, ONE)?;
        world.inflict(Fault::Isolate(ONE));
        world.run_for(ms(40_000));
        assert_eq!(world.map().epoch, 1);
        world.run_for(ms(20_000));
        assert_eq!(world.map().replicas_on(ONE).count(), 0);
        Ok(())
    });
}

#[test]
fn nodes_that_are_shut_down_together_wait_for_no_repair() {
    tell(|world| {
        let began = world.now();
        [ONE, TWO].into_iter().try_for_each(|node| stop(world, node))?;
        assert!(world.now() - began < ms(1500) && world.map().epoch == 1);
        Ok(())
    });
}

#[test]
fn a_node_that_keeps_crashing_is_replaced_once_and_gets_its_host_back_when_it_stays_up() {
    tell(|world| {
        let mut epochs = Vec::new();
        for _second in 0..30 {
            world.inflict(Fault::Kill(ONE));
            world.inflict_after(ms(100), Fault::Restart(ONE, Comeback::Intact));
            world.run_for(ms(1000));
            epochs.push(world.map().epoch);
        }
        assert_eq!((world.map().replicas_on(ONE).count(), epochs[9]), (0, epochs[29]));
        world.run_until("its host to go home", |world| world.leader(A.host()) == Some(ONE))
    });
}
