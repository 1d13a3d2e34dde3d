//! The holds that a node leaves with other nodes while it restarts.

use crate::*;

fn is_deposit(packet: &Packet) -> bool {
    [TWO, THREE].into_iter().any(|node| {
        is_request(packet, Party::Gateway(node), |it| matches!(it, reclaim::Request::Deposit(..)))
    })
}

#[test]
fn a_paused_worker_keeps_just_what_it_held_through_two_rolling_restarts() {
    holds(3, |world| {
        let (garbage, held) = (make(world, 1, 2)?, make(world, 0, 2)?);
        world.inflict(Fault::PauseWorker(0));
        for node in [ONE, TWO, THREE, ONE, TWO, THREE] {
            restart(world, node);
        }
        world.inflict(Fault::ExitWorker(1));
        world.run_for(2 * PROMISED);
        assert_eq!(
            [garbage, held].map(|it| world.residence(it)),
            [Residence::Gone, Residence::Dormant]
        );
        world.inflict(Fault::ResumeWorker(0));
        transact(world, 0, [Visit(0)])
    });
}

/// A worker asks for a reference while its node waits for a deposit to arrive, and is then paused.
#[test]
fn deposit_ends_connections() {
    needs(rules::DepositEndsConnections, 3, |world| {
        make(world, 0, 2)?;
        plant(world, 1, 2, B)?;
        world.inflict(Fault::Retire(ONE));
        hold_next(world, is_deposit);
        world.call(0, [Grab(B)]);
        world.run_for(ms(50));
        world.inflict(Fault::PauseWorker(0));
        world.release();
        restart(world, ONE);
        transact(world, 1, [Set(B)])?;
        world.run_for(PROMISED);
        Ok(())
    });
}

/// A worker gives up on a slow commit, drops the reference in it, and is paused. The commit arrives
/// long after its node has restarted.
#[test]
fn deposit_waits_for_commits() {
    needs(rules::DepositWaitsForCommits, 3, |world| {
        make(world, 0, 2)?;
        world.hold(|packet| {
            matches!(
                packet.request(),
                Some(Request::Commit(_) | Request::Prepare(_) | Request::QueryAndFence(_))
            )
        });
        world.call_with(0, [Pass(0, B)], Patience::Deadline(ms(10)));
        world.run_for(ms(20));
        let slow = world.held().remove(0);
        transact(world, 0, [Discard(0)])?;
        report_drops(world, 0);
        world.inflict(Fault::PauseWorker(0));
        restart(world, ONE);
        world.held().clear();
        world.release();
        world.run_for(2 * MINUTE);
        world.pass(slow);
        Ok(())
    });
}
