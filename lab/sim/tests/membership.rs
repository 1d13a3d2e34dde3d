//! Stories of nodes that join and leave. Most are longer than a seeded run.

use std::time::Duration;

use tessel_base::Rule;
use tessel_sim::Step::*;
use tessel_sim::check::Verdict;
use tessel_sim::check::residue::Fences;
use tessel_sim::history::End;
use tessel_sim::rules;
use tessel_sim::{Comeback, Fault, Order, World, catching, ms};
use tessel_wire::peer::PeerMessage;
use tessel_wire::{HostId, Key, NodeId, Standing, VarId};

const A: Key = VarId::root(HostId(1)).at(0);
const B: Key = VarId::root(HostId(2)).at(0);
const ONE: NodeId = NodeId(1);
const MINUTE: Duration = Duration::from_secs(60);

/// Worker `i` starts on node `i + 1`.
fn tell(nodes: usize, story: impl Fn(&mut World) -> Verdict) -> Verdict {
    catching(|| {
        let mut world = World::ready(nodes, 3, 1)?;
        story(&mut world)?;
        world.judge(Fences::MayStay)
    })
}

fn story_needs(rule: Rule, nodes: usize, story: impl Fn(&mut World) -> Verdict) {
    tell(nodes, &story).unwrap();
    assert!(rule.broken_in(|| tell(nodes, &story)).is_err(), "{rule:?} made no difference");
}

fn order(world: &mut World, order: Order) -> Verdict {
    let epoch = world.map().epoch;
    world.inflict(Fault::Order(order));
    world.run_until("the order to be taken", |world| world.map().epoch > epoch)
}

#[test]
fn a_lost_machine_is_done_without_within_ten_seconds() {
    tell(6, |world| {
        world.complete(1, [Append(A), Append(B)])?;
        world.inflict(Fault::PowerOff(ONE));
        world.run_for(ms(4000));
        assert_eq!(world.map().epoch, 1, "a short outage moves nothing");
        world.run_for(ms(6000));
        assert_eq!(world.map().replicas_on(ONE).count(), 0);

        // Host 1 and the directory have now lost two of their first three replicas.
        world.inflict(Fault::PowerOff(NodeId(2)));
        let call = world.complete(2, [Append(A), Append(B)])?;
        assert!(matches!(world.history().calls[call].end, Some((_, End::Done))));
        world.settle()?;
        world.run_until("its host to go home", |world| world.leader(HostId(1)) == Some(ONE))
    })
    .unwrap();
}

/// Node 2 is half of the cluster, so it is never marked absent, and no move to it can end.
#[test]
fn undraining_calls_off_the_move_of_the_directory() {
    tell(2, |world| {
        world.complete(0, [Append(A)])?;
        world.inflict(Fault::Kill(NodeId(2)));
        order(world, Order::Stand(ONE, Standing::Drained))?;
        world.run_for(MINUTE);
        assert_eq!(Vec::from_iter(world.map().moves.keys()), [&HostId::DIRECTORY, &A.host()]);
        order(world, Order::Undrain(ONE))?;
        world.run_for(MINUTE);
        assert!(world.map().moves.is_empty(), "{:?}", world.map().moves);
        world.settle()?;
        assert_eq!(world.map().hosts[&HostId::DIRECTORY], [ONE]);
        world.complete(0, [Append(A), Append(B)]).map(drop)
    })
    .unwrap();
}

#[test]
fn a_gateway_that_slept_finds_a_host_whose_replicas_all_moved() {
    tell(7, |world| {
        let sleeper = world.start_worker(NodeId(7));
        world.complete(sleeper, [Append(A)])?;
        world.inflict(Fault::Isolate(NodeId(7)));
        order(world, Order::Miss(NodeId(7)))?;
        for node in (1..=3).map(NodeId) {
            world.run_until("the moves to end", |world| world.map().moves.is_empty())?;
            world.run_for(ms(1000));
            order(world, Order::Stand(node, Standing::Leaving))?;
            world.run_until("it to leave", |world| world.map().has_dismissed(node))?;
        }
        world.inflict(Fault::Heal);
        let call = world.complete(sleeper, [Append(A)])?;
        assert!(matches!(world.history().calls[call].end, Some((_, End::Done))));
        Ok(())
    })
    .unwrap();
}

#[test]
fn a_node_declared_gone_is_not_listened_to() {
    story_needs(rules::DismissedAreIgnored, 7, |world| {
        let (gone, worker) = (NodeId(6), world.start_worker(NodeId(6)));
        world.keep_in_place(worker);
        world.complete(worker, [Append(A)])?;
        world
            .hold(move |packet| packet.to == gone && matches!(packet.message, PeerMessage::Map(_)));
        order(world, Order::Stand(gone, Standing::Gone))?;
        world.run_for(ms(100));
        let call = world.call(worker, [Set(A)]);
        world.run_for(ms(2000));
        assert!(world.history().calls[call].end.is_none());
        Ok(())
    });
}

#[test]
fn a_controller_on_the_small_side_moves_nothing() {
    story_needs(rules::MinorityMovesNothing, 9, |world| {
        let nodes = world.nodes();
        let (few, most) = nodes.split_at(3);
        world.inflict(Fault::Cut(few.into(), most.into()));
        world.inflict(Fault::Cut(most.into(), few.into()));
        world.run_for(MINUTE);
        assert_eq!(world.map().epoch, 1);
        Ok(())
    });
}

#[test]
fn a_crash_as_a_node_is_removed_leaves_no_one_waiting_for_it() {
    tell(2, |world| {
        world.complete(0, [Append(A)])?;
        order(world, Order::Stand(ONE, Standing::Leaving))?;
        while !world.map().has_dismissed(ONE) {
            world.run_for(ms(1) / 10);
        }
        world.inflict(Fault::PowerOff(NodeId(2)));
        world.inflict(Fault::PowerOff(ONE));
        world.inflict(Fault::Isolate(ONE));
        world.inflict(Fault::Restart(NodeId(2), Comeback::Intact));
        world.run_until("its host to be led", |world| world.leader(HostId(1)).is_some())
    })
    .unwrap();
}

#[test]
fn a_leaver_that_misses_its_removal_finds_out() {
    tell(4, |world| {
        let leaver = NodeId(4);
        order(world, Order::Stand(leaver, Standing::Leaving))?;
        world.run_until("its replicas to go", |world| {
            world.node(leaver).is_some_and(|node| node.map().is_spent(leaver))
        })?;
        world.inflict(Fault::Isolate(leaver));
        world.run_until("it to be dropped", |world| world.map().has_dismissed(leaver))?;
        world.run_for(ms(2000));
        world.inflict(Fault::Heal);
        world.run_until("it to stop", |world| world.node(leaver).is_none())
    })
    .unwrap();
}
