//! Commits that store a reference, and arrive after their workers have let go of it.

use crate::*;

/// A commit outlives its worker and its gateway, and arrives when its reference has been deleted.
fn late_commit(world: &mut World, host: u32) -> Verdict {
    make(world, 0, host)?;
    world.hold(|packet| matches!(packet.request(), Some(Request::Commit(_) | Request::Prepare(_))));
    world.call(0, [Pass(0, B)]);
    world.run_for(ms(20));
    let slow = world.held().remove(0);
    world.inflict(Fault::KillWorker(0));
    world.inflict(Fault::Kill(ONE));
    world.settle()?;
    world.run_for(2 * MINUTE);
    world.pass(slow);
    Ok(())
}

#[test]
fn late_refs_are_refused() {
    needs(rules::LateRefsAreRefused, 2, |world| late_commit(world, 2));
    holds(2, |world| late_commit(world, 1));
}

/// A worker gives up on a commit that is slow to reach a host, and drops the reference in it.
#[test]
fn commits_in_flight_are_roots() {
    needs(rules::CommitsInFlightAreRoots, 2, |world| {
        make(world, 0, 2)?;
        world.hold(|packet| {
            matches!(
                packet.request(),
                Some(Request::Commit(_) | Request::Prepare(_) | Request::QueryAndFence(_))
            )
        });
        world.call_with(0, [Pass(0, B)], Patience::Deadline(ms(10)));
        world.run_for(ms(20));
        transact(world, 0, [Discard(0)])?;
        world.run_for(2 * MINUTE);
        world.release();
        Ok(())
    });
}

/// A commit lies unread at a gateway that is cut off, while its worker gives up, moves on and drops
/// the reference. Long after the variable has gone, the gateway comes back and reads it.
#[test]
fn a_commit_from_an_earlier_connection_stores_no_reference() {
    needs(rules::LateRefsAreRefused, 3, |world| {
        let var = make(world, 2, 1)?;
        let unstalled = world.now() + 20 * MINUTE;
        world.inflict(Fault::StallConnection(2, 20 * MINUTE));
        world.inflict(Fault::Isolate(THREE));
        world.direct(2, TWO);
        world.call_with(2, [Pass(0, A)], Patience::Deadline(ms(10)));
        transact(world, 2, [Discard(0)])?;
        world.call_with(2, [Read(A)], Patience::Deadline(MINUTE));
        world.run_for(16 * MINUTE);
        assert_eq!(world.residence(var), Residence::Gone);
        world.run_for(unstalled - world.now() - ms(100));
        world.inflict(Fault::Heal);
        let newcomer = world.start_worker(THREE);
        make(world, newcomer, 1)?;
        world.run_for(ms(200));
        Ok(())
    });
}

/// Whether it is a commit from node 3, or a question that would fence one out.
fn is_slow_commit(packet: &Packet) -> bool {
    let request = packet.request().filter(|_| packet.from == THREE);
    matches!(request, Some(Request::Commit(_) | Request::Prepare(_) | Request::QueryAndFence(_)))
}

/// Leaves worker 2 with a handle on a variable of host 1, which it has got from `B`.
fn share_through_b(world: &mut World) -> Verdict {
    make(world, 0, 1)?;
    transact(world, 0, [Pass(0, B), Discard(0)])?;
    transact(world, 2, [Grab(B)])?;
    world.run_for(MINUTE);
    Ok(())
}

/// Lets only the held commit arrive.
pub fn deliver_slow_commit(world: &mut World) -> Verdict {
    let is_commit = |packet: &Packet| {
        matches!(packet.request(), Some(Request::Commit(_) | Request::Prepare(_)))
    };
    let slow = std::mem::take(world.held()).into_iter().find(is_commit).expect("one was sent");
    world.pass(slow);
    world.run_for(ms(200));
    Ok(())
}

/// A dead worker's last commit is slow, and its gateway stops answering collectors. Host 2, where it
/// got the reference, has retired it. Host 1 has not, but last heard from it before the variable was made.
pub fn outlive_silent_worker(world: &mut World) -> Verdict {
    make(world, 2, 1)?;
    transact(world, 2, [Discard(0)])?;
    share_through_b(world)?;
    let asks_gateway = |packet: &Packet| is_request(packet, Party::Gateway(THREE), |_| true);
    let is_from_one = |packet: &Packet| matches!(&packet.message, PeerMessage::Reclaim(message) if message.origin == ONE);
    world.hold(move |it| is_slow_commit(it) || asks_gateway(it) && is_from_one(it));
    world.call(2, [Pass(0, A)]);
    world.run_for(ms(20));
    world.inflict(Fault::KillWorker(2));
    world.run_for(2 * MINUTE);
    world.hold(move |it| is_slow_commit(it) || asks_gateway(it));
    transact(world, 0, [Set(B)])?;
    world.run_for(2 * MINUTE);
    deliver_slow_commit(world)
}

#[test]
fn silent_are_revoked() {
    needs(rules::SilentAreRevoked, 3, outlive_silent_worker);
}

/// Between the snapshots of hosts 1 and 2, a worker enrols at host 1, sends it a slow commit, gives up
/// and moves to another node. So neither snapshot names the gateway that has the commit.
fn late_enrolment(world: &mut World) -> Verdict {
    share_through_b(world)?;
    transact(world, 0, [Grab(B)])?;
    transact(world, 0, [Pass(0, A), Discard(0)])?;
    transact(world, 0, [Set(A)])?;
    report_drops(world, 0);
    hold_next(world, examines_host_2);
    let examine = world.held().remove(0);
    world.release();
    let enrols = |it: &reclaim::Request| matches!(it, reclaim::Request::Enrol(_));
    world.hold(move |it| is_slow_commit(it) || is_request(it, Party::Host(HostId(1)), enrols));
    transact(world, 0, [Set(B)])?;
    world.call_with(2, [Pass(0, A)], Patience::Deadline(ms(10)));
    world.run_for(ms(15));
    transact(world, 2, [Discard(0)])?;
    world.direct(2, TWO);
    world.inflict(Fault::Disconnect(2));
    transact(world, 2, [Read(B)])?;
    world.pass(examine);
    world.run_for(ms(500));
    deliver_slow_commit(world)
}

#[test]
fn late_enrolments_are_revoked() {
    needs(rules::LateEnrolmentsAreRevoked, 3, late_enrolment);
}

#[test]
fn firm_registrations_keep() {
    let hardware = Hardware { firm_after: Some(0), ..Hardware::plain(3, 3) };
    needs_on(rules::FirmRegistrationsKeep, &hardware, late_enrolment);
}

/// Node 3 answers no collector, so each collection revokes its worker's registration. Each of that
/// worker's commits is on its way for longer than a period.
#[test]
fn a_slow_commit_that_stores_a_reference_takes_three_attempts_at_most() {
    let attempts = |firm_after| {
        let mut world = World::ready_on(Hardware { firm_after, ..Hardware::plain(3, 3) }, 0)?;
        make(&mut world, 2, 1)?;
        world.hold(|it| is_slow_commit(it) || is_request(it, Party::Gateway(THREE), |_| true));
        let call = world.call(2, [Pass(0, A)]);
        for _ in 0..6 {
            world.run_for(MINUTE);
            if world.history().calls[call].end.is_some() {
                return Ok(Some(world.history().calls[call].attempts.len()));
            }
            deliver_slow_commit(&mut world)?;
        }
        Verdict::Ok(None)
    };
    assert_eq!([None, Some(u32::MAX)].map(|it| attempts(it).unwrap()), [Some(3), None]);
}

fn examines_host_2(packet: &Packet) -> bool {
    let examines = |it: &reclaim::Request| matches!(it, reclaim::Request::Examine(..));
    is_request(packet, Party::Host(HostId(2)), examines)
}
