//! Workers that get references at a host which lists only their sponsors.
//!
//! There are six nodes, and every worker takes sponsors. Those of node 3's workers are hosts 3 and 6.

use tessel_wire::reclaim::Sponsors;

use crate::*;

const SPONSORS: Sponsors = Sponsors([HostId(3), HostId(6)]);

fn hardware() -> Hardware {
    Hardware { direct_enrolments: Some(0), ..Hardware::plain(6, 3) }
}

/// Leaves `worker` with the only handle on a new variable of host 1, which it got in a pickle.
fn hand_over(world: &mut World, worker: usize) -> Verdict<VarId> {
    let maker = world.start_worker(ONE);
    let var = make(world, maker, 1)?;
    world.send_handles(maker, worker);
    world.run_for(MINUTE);
    world.inflict(Fault::ExitWorker(maker));
    Ok(var)
}

fn is_listed(world: &World) -> bool {
    let state = world.node(ONE).and_then(|node| node.state(HostId(1))).expect("node 1 is up");
    state.state().sponsors().contains(&SPONSORS)
}

fn asks_sponsor(packet: &Packet, host: u32) -> bool {
    is_request(packet, Party::Host(HostId(host)), |it| {
        matches!(it, reclaim::Request::Sponsored(..))
    })
}

fn reply_in(packet: &Packet) -> Option<&reclaim::Reply> {
    match &packet.message {
        PeerMessage::Reclaim(reclaim::Message { body: Body::Reply(reply), .. }) => reply.as_deref(),
        _ => None,
    }
}

/// The leader on `node` loses its followers, and its clock is too slow for it to notice.
fn depose_unawares(world: &mut World, node: NodeId) {
    let followers = world.map().hosts[&HostId(node.0)][1..].to_vec();
    world.inflict(Fault::Skew(node, ms(0), 1));
    world.inflict(Fault::Cut(vec![node], followers.clone()));
    world.inflict(Fault::Cut(followers, vec![node]));
    world.run_for(ms(2000));
}

#[test]
fn sponsors_are_listed() {
    needs_on(rules::SponsorsAreListed, &hardware(), |world| {
        hand_over(world, 2)?;
        world.run_for(2 * MINUTE);
        Ok(())
    });
    needs_on(rules::SponsorsAreListed, &hardware(), |world| {
        transact(world, 2, [Set(B)])?;
        plant(world, 0, 1, A)?;
        transact(world, 2, [Grab(A)])?;
        transact(world, 0, [Set(A)])?;
        world.run_for(2 * MINUTE);
        Ok(())
    });
}

/// The second sponsor never hears of the worker, and collectors never hear from the first.
#[test]
fn sponsors_come_first() {
    needs_on(rules::SponsorsComeFirst, &hardware(), |world| {
        let enrols = |it: &reclaim::Request| matches!(it, reclaim::Request::Enrol(_));
        world.hold(move |it| is_request(it, Party::Host(HostId(6)), enrols) || asks_sponsor(it, 3));
        hand_over(world, 2)?;
        world.run_for(PROMISED);
        Ok(())
    });
}

/// The worker moves to another node, which only the first sponsor's new leader knows.
#[test]
fn sponsor_proves_lead() {
    needs_on(rules::SponsorProvesLead, &hardware(), |world| {
        hand_over(world, 2)?;
        depose_unawares(world, THREE);
        world.direct(2, NodeId(4));
        world.inflict(Fault::Disconnect(2));
        transact(world, 2, [Read(B)])?;
        world.run_for(ms(15_000));
        hand_over(world, 2)?;
        world.run_for(MINUTE);
        Ok(())
    });
}

/// Node 4 is not cut off from host 1's old leader, whose barrier no collection will ever read.
#[test]
fn adoption_proves_lead() {
    let is_acknowledged = || {
        let mut world = World::ready_on(hardware(), 0)?;
        let worker = world.start_worker(NodeId(4));
        hand_over(&mut world, worker)?;
        make(&mut world, 0, 1)?;
        depose_unawares(&mut world, ONE);
        world.hold(|it| it.from == ONE && reply_in(it) == Some(&reclaim::Reply::Done));
        world.send_handles(0, worker);
        world.run_for(ms(100));
        Verdict::Ok(!world.held().is_empty())
    };
    assert!(!is_acknowledged().unwrap());
    assert!(rules::AdoptionProvesLead.broken_in(is_acknowledged).unwrap());
}

#[test]
fn absent_sponsors_keep() {
    needs_on(rules::AbsentSponsorsKeep, &hardware(), |world| {
        world.hold(|packet| asks_sponsor(packet, 3) || asks_sponsor(packet, 6));
        let var = hand_over(world, 2)?;
        world.run_for(PROMISED);
        assert_ne!(world.residence(var), Residence::Live);
        Ok(())
    });
}

/// The worker is paused while its node restarts. Others with the same sponsors go on using host 1.
#[test]
fn a_silent_sponsored_worker_keeps_what_it_held_but_no_later_garbage() {
    needs_on(rules::SilentSponsoredKeep, &hardware(), |world| {
        let held = hand_over(world, 2)?;
        world.inflict(Fault::PauseWorker(2));
        world.inflict(Fault::Kill(THREE));
        world.inflict(Fault::Restart(THREE, Comeback::Intact));
        world.run_for(PROMISED);
        assert_ne!(world.residence(held), Residence::Live);
        let other = world.start_worker(THREE);
        let later = hand_over(world, other)?;
        transact(world, other, [Discard(0)])?;
        world.run_for(PROMISED);
        assert_eq!(world.residence(later), Residence::Gone);
        Ok(())
    });
}

/// A worker that has been found silent gets a second reference at host 1, whose leader then dies.
#[test]
fn contact_withdraws_horizon() {
    needs_on(rules::ContactWithdrawsHorizon, &hardware(), |world| {
        world.hold(|it| asks_sponsor(it, 3) || is_request(it, Party::Gateway(THREE), |_| true));
        hand_over(world, 2)?;
        world.run_for(PROMISED);
        hand_over(world, 2)?;
        world.inflict(Fault::Kill(ONE));
        world.inflict(Fault::Restart(ONE, Comeback::Intact));
        world.run_for(PROMISED);
        Ok(())
    });
}

/// Node 3 answers no collector, but its worker goes on getting references at host 1.
#[test]
fn contact_moves_the_horizon_of_a_silent_sponsored_worker() {
    needs_on(rules::ContactMovesHorizon, &hardware(), |world| {
        world.hold(|it| asks_sponsor(it, 3) || is_request(it, Party::Gateway(THREE), |_| true));
        for _ in 0..2 {
            hand_over(world, 2)?;
            world.run_for(PROMISED);
        }
        Ok(())
    });
}

/// A worker enrols after its sponsors have said that they have no sessions, and before host 1 is told so.
#[test]
fn sponsors_in_use_stay() {
    needs_on(rules::SponsorsInUseStay, &hardware(), |world| {
        hand_over(world, 2)?;
        make(world, 0, 1)?;
        world.inflict(Fault::PauseWorker(2));
        world.inflict(Fault::ExitWorker(2));
        world.hold(
            |it| matches!(reply_in(it), Some(reclaim::Reply::Sponsored(it)) if it.sessions == 0),
        );
        while world.held().is_empty() {
            let maker = world.start_worker(ONE);
            make(world, maker, 1)?;
            world.inflict(Fault::ExitWorker(maker));
            world.run_for(ms(100));
        }
        let newcomer = world.start_worker(THREE);
        world.send_handles(0, newcomer);
        world.run_for(ms(50));
        world.release();
        transact(world, 0, [Discard(0)])?;
        world.run_for(2 * MINUTE);
        Ok(())
    });
}

#[test]
fn a_host_unlists_sponsors_that_have_no_sessions() {
    holds_on(&hardware(), |world| {
        hand_over(world, 2)?;
        assert!(is_listed(world));
        world.inflict(Fault::ExitWorker(2));
        world.run_for(MINUTE);
        litter(world, 0, [1, 1])?;
        world.run_for(MINUTE);
        assert!(!is_listed(world));
        Ok(())
    });
}

#[test]
fn garbage_is_deleted_while_one_sponsor_is_away() {
    holds_on(&hardware(), |world| {
        let older = plant(world, 0, 1, A)?;
        let held = hand_over(world, 2)?;
        world.inflict(Fault::PowerOff(NodeId(4)));
        world.inflict(Fault::PowerOff(NodeId(5)));
        world.run_for(MINUTE);
        assert!(world.leader(HostId(3)).is_none() && is_listed(world));
        transact(world, 0, [Set(A)])?;
        world.run_for(PROMISED);
        assert_eq!([older, held].map(|it| world.residence(it)), [Residence::Gone, Residence::Live]);
        Ok(())
    });
}

/// Host 1 is served throughout, and no other host has ever referred to the garbage.
#[test]
#[should_panic(expected = "the garbage is still Dormant")]
fn known_issue_garbage_is_deleted_while_both_sponsors_are_away() {
    let residence_of_garbage = |is_sponsored: bool| {
        let world = &mut World::ready_on(hardware(), 0).unwrap();
        let garbage = plant(world, 0, 1, A).unwrap();
        if is_sponsored {
            hand_over(world, 2).unwrap();
        }
        [2, 4, 5, 6].into_iter().for_each(|node| world.inflict(Fault::PowerOff(NodeId(node))));
        world.run_for(MINUTE);
        assert!(SPONSORS.0.iter().all(|&host| world.leader(host).is_none()));
        transact(world, 0, [Set(A)]).unwrap();
        world.run_for(PROMISED);
        world.residence(garbage)
    };
    assert_eq!(residence_of_garbage(false), Residence::Gone);
    let residence = residence_of_garbage(true);
    assert!(residence == Residence::Gone, "the garbage is still {residence:?}");
}
