//! What is owed to a worker that is paused or cut off.

use crate::*;

/// The workers of a node stay where they are, cut off with it.
fn cut_off(world: &mut World, node: NodeId) {
    world.inflict(Fault::Isolate(node));
    world.inflict(Fault::PauseWorker(node.0 as usize - 1));
}

/// An operator's override loses the end of host 1's log, with the enrolment of a worker on node 4.
/// What the worker reads there afterwards is kept for it, even before its gateway has enrolled it again.
#[test]
fn enrol_in_each_term() {
    let story = || {
        let mut world = World::ready(5, 5, 0)?;
        let var = plant(&mut world, 4, 1, A)?;
        world.inflict(Fault::BackUp(ONE));
        world.inflict(Fault::Kill(TWO));
        transact(&mut world, 3, [Grab(A)])?;
        transact(&mut world, 3, [Discard(0)])?;
        world.inflict(Fault::Kill(THREE));
        world.inflict(Fault::Kill(ONE));
        world.inflict(Fault::Restart(ONE, Comeback::Old));
        world.inflict(Fault::Restart(TWO, Comeback::Intact));
        for host in (0..=5).map(HostId) {
            world.tell_nodes(&tessel_wire::worker::Request::Override { host, gone: THREE });
        }
        world.run_for(ms(5000));
        world.inflict(Fault::Order(tessel_sim::Order::GoneAnyway(THREE)));
        transact(&mut world, 3, [Grab(A)])?;
        transact(&mut world, 4, [Set(A)])?;
        world.run_for(2 * MINUTE);
        Verdict::Ok(world.residence(var))
    };
    let story = || rules::OverridesReenrol.broken_in(story);
    assert_eq!(story().unwrap(), Residence::Live);
    assert_eq!(rules::EnrolInEachTerm.broken_in(story).unwrap(), Residence::Gone);
}

fn hands_over(packet: &Packet) -> bool {
    use tessel_wire::replica::{Body, Message};
    matches!(packet.message, PeerMessage::Replica(_, Message::Linked { body: Body::TakeOver, .. }))
}

/// An override loses the end of host 1's log, where a silent worker's horizon was withdrawn. Only node 1
/// is given the order. If its disk is older than node 2's, then node 2 is elected, and stays. Node 2 may
/// still be cut off when the order is given.
#[test]
fn overrides_void_horizons() {
    let story = |(is_older, is_cut_off): (bool, bool)| {
        let world = &mut World::ready(5, 5, 0)?;
        make(world, 3, 1)?;
        world.hold(move |packet| {
            is_request(packet, Party::Gateway(NodeId(4)), |_| true) || hands_over(packet)
        });
        world.run_for(2 * MINUTE);
        let var = plant(world, 4, 1, A)?;
        world.inflict(Fault::BackUp(ONE));
        if is_older {
            transact(world, 4, [Append(A.var.at(1))])?;
            world.run_for(ms(1000));
        }
        world.inflict(Fault::Isolate(TWO));
        transact(world, 3, [Grab(A)])?;
        world.inflict(Fault::PauseWorker(3));
        [THREE, ONE].into_iter().for_each(|node| world.inflict(Fault::Kill(node)));
        world.inflict(Fault::Restart(ONE, Comeback::OldAnyway));
        if !is_cut_off {
            world.inflict(Fault::Heal);
        }
        world.run_for(ms(2000));
        for host in (0..=5).map(HostId) {
            world.tell_node(ONE, &tessel_wire::worker::Request::Override { host, gone: THREE });
        }
        if is_cut_off {
            world.run_for(MINUTE);
            world.inflict(Fault::Heal);
        }
        world.run_for(ms(5000));
        assert!(!is_older || world.leader(A.host()) == Some(TWO));
        transact(world, 4, [Set(A)])?;
        world.run_for(2 * MINUTE);
        Verdict::Ok(world.residence(var))
    };
    for case in [(false, false), (true, false), (true, true)] {
        // Either of these rules would keep the variable too.
        let alone = || rules::OverridesReenrol.broken_in(|| story(case));
        let alone = rules::DeletionsAwaitReenrolment.broken_in(alone);
        assert_eq!(alone.unwrap(), Residence::Dormant, "{case:?}");
        let broken = rules::OverridesSkipTerms.broken_in(|| story(case));
        assert_eq!(broken.unwrap(), Residence::Gone);
    }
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
    needs(rules::EnrolFirst, 2, outlive_node);
}

#[test]
fn silent_keeps_horizon() {
    needs(rules::SilentKeepsHorizon, 2, outlive_node);
}

#[test]
fn quiet_keeps_holds() {
    needs(rules::QuietKeepsHolds, 2, |world| {
        make(world, 1, 1)?;
        world.inflict(Fault::PauseWorker(1));
        world.inflict(Fault::Disconnect(1));
        world.run_for(PROMISED);
        Ok(())
    });
}

/// Node 3 answers no collector, but its worker goes on making variables on host 2.
#[test]
fn contact_moves_horizon() {
    needs(rules::ContactMovesHorizon, 3, |world| {
        make(world, 2, 2)?;
        world.hold(|packet| is_request(packet, Party::Gateway(THREE), |_| true));
        world.run_for(2 * MINUTE);
        make(world, 2, 2)?;
        world.run_for(2 * MINUTE);
        Ok(())
    });
}

/// Node 4 answers no collector, so host 1 logs its worker's horizon. The worker then reads a later
/// reference there, and the host's leader dies at once.
#[test]
fn contact_withdraws_horizon() {
    needs_on(rules::ContactWithdrawsHorizon, &Hardware::plain(4, 4), |world| {
        make(world, 3, 1)?;
        world.hold(|packet| is_request(packet, Party::Gateway(NodeId(4)), |_| true));
        world.run_for(2 * MINUTE);
        plant(world, 1, 1, A)?;
        world.complete(3, [Grab(A)])?;
        world.inflict(Fault::PauseWorker(3));
        world.inflict(Fault::Kill(ONE));
        transact(world, 1, [Set(A)])?;
        world.run_for(PROMISED);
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

/// They are woken by a new leader's watch, by a read, by a commit and by a collection, on every replica.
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

/// `tessel gone` of release 0.4 repeats such an order. Meanwhile a worker enrols from that machine, and falls silent.
#[test]
fn an_order_for_a_whole_machine_is_refused_and_spares_later_sessions() {
    holds(3, |world| {
        let order = tessel_wire::worker::Request::Condemn("machine3".into());
        world.tell_nodes(&order);
        world.run_for(ms(100));
        let held = make(world, 2, 1)?;
        cut_off(world, THREE);
        world.tell_nodes(&order);
        world.run_for(PROMISED);
        assert_eq!(world.residence(held), Residence::Dormant);
        world.settle()?;
        transact(world, 2, [Visit(0)])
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

/// The worker's park goes to its new node ahead of its holds. It wakes, and what it alone holds is kept.
#[test]
fn movers_declare_holds() {
    needs(rules::MoversDeclareHolds, 3, |world| {
        make(world, 2, 1)?;
        let call = world.call(2, [AwaitChange(B)]);
        world.run_for(ms(500));
        world.inflict(Fault::Kill(THREE));
        transact(world, 1, [Set(B)])?;
        world.run_for(ms(1000));
        assert!(world.history().calls[call].end.is_some(), "the wakeup was late");
        world.inflict(Fault::Restart(THREE, Comeback::Intact));
        world.run_for(PROMISED);
        transact(world, 2, [Visit(0)])
    });
}
