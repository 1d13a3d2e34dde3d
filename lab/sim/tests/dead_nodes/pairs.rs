//! Three nodes, of which C is logged out.

use tessel_io::Fullness;
use tessel_sim::{Order, rules};
use tessel_wire::Standing;
use tessel_wire::replica::Body;
use tessel_wire::worker::Request;

use super::*;

pub fn three() -> Hardware {
    Hardware::plain(3, 1)
}

/// Kills C, and has it logged out by a clean restart of B.
pub fn pair_up(world: &mut World) -> Verdict {
    world.inflict(Fault::Kill(C));
    stop(world, B)?;
    world.run_for(ms(2000));
    assert_eq!(replica(world, A).voters, [A, B]);
    Ok(())
}

#[test]
fn after_45_seconds_both_survivors_come_back_from_a_power_cut_and_one_may_have_lost_its_disk() {
    for comeback in [Comeback::Intact, Comeback::Old, Comeback::Empty] {
        holds(&three(), |world| {
            happen(world, [Fault::PowerOff(C)], 39_000);
            assert_eq!(replica(world, A).voters, [A, B, C]);
            world.run_for(ms(5500));
            write(world, A)?;
            happen(world, [A, B].map(Fault::PowerOff), 100);
            happen(world, [Fault::Restart(A, comeback), Fault::Restart(B, Comeback::Intact)], 1000);
            let is_lost = comeback == Comeback::Empty;
            assert_eq!([world.needs_word(A), world.needs_consent(A)], [is_lost; 2]);
            [A, B].into_iter().for_each(|node| world.consent(node));
            write(world, B)
        });
    }
}

/// B has kept running, but knows nothing of the later pair. So the operator must accept the loss.
#[test]
fn a_member_of_an_earlier_pair_cannot_vouch_for_a_pair_that_has_lost_a_disk() {
    holds(&three(), |world| {
        pair_up(world)?;
        world.inflict(Fault::Restart(C, Comeback::Intact));
        // B never gets the entry that gives C its vote.
        world.hold(|packet| is_for(packet, B));
        let limit = world.now() + ms(10_000);
        while replica(world, A).voters == [A, B] {
            std::mem::take(world.held()).into_iter().for_each(|packet| world.pass(packet));
            assert!(world.step(limit), "C never got a vote");
        }
        world.held().clear();
        world.release();
        happen(world, [Fault::Isolate(B)], 6000);
        stop(world, C)?;
        world.run_for(ms(2000));
        assert_eq!([A, B].map(|node| replica(world, node).voters), [[A, C], [A, B]]);
        happen(world, [A, C].map(Fault::PowerOff), 100);
        let restarts = [Fault::Restart(A, Comeback::Intact), Fault::Restart(C, Comeback::Empty)];
        happen(world, restarts.into_iter().chain([Fault::Heal]), 1000);
        assert!(world.needs_consent(A) && world.leader(HOST).is_none());
        assert_eq!(replica(world, B).role, Role::Follower);
        world.settle()
    });
}

#[test]
fn beside_a_partner_that_has_kept_running_an_empty_folder_needs_no_loss_accepted() {
    holds(&three(), |world| {
        pair_up(world)?;
        happen(world, restart(B, Comeback::Empty), 1000);
        assert!(world.needs_word(B) && !world.needs_consent(B));
        world.stop_predecessors(B);
        write(world, B)
    });
}

#[test]
fn both_survivors_stop_together_and_come_back_on_other_machines_once_the_third_is_back() {
    holds(&three(), |world| {
        happen(world, [Fault::PowerOff(C), Fault::Retire(A), Fault::Retire(B)], 0);
        world
            .run_until("both to exit", |world| [A, B].iter().all(|&it| world.node(it).is_none()))?;
        happen(world, [A, B].map(|node| Fault::Restart(node, Comeback::Moved)), 1000);
        for node in [A, B] {
            assert_eq!(replica(world, node).role, Role::Waiting(vec![C]));
        }
        happen(world, [Fault::Restart(C, Comeback::Intact)], 0);
        write(world, B)
    });
}

#[test]
fn a_node_restarts_beside_one_that_was_stopped_at_any_time_before() {
    for (node, gap_ms) in [A, B].into_iter().flat_map(|it| [0, 5, 50, 800, 5500].map(|ms| (it, ms)))
    {
        holds(&three(), |world| {
            world.stay_stopped = true;
            happen(world, [Fault::Retire(C)], gap_ms);
            stop(world, node)?;
            happen(world, [Fault::Restart(node, Comeback::Intact)], 2000);
            assert!(!is_waiting(world, node), "{gap_ms} ms: {:?}", replica(world, node));
            write(world, node)
        });
    }
}

#[test]
fn a_member_that_stalls_while_another_stops_goes_on_serving() {
    let cases = [[A, B], [B, A], [B, C]].into_iter().flat_map(|it| [700, 1500].map(|ms| (it, ms)));
    for ([stops, stalls], stall_ms) in cases {
        let serves = || {
            let world = &mut World::ready_on(three(), 0).unwrap();
            world.stay_stopped = true;
            world.complete(0, [Set(KEY)]).unwrap();
            happen(world, [Fault::Pause(stalls), Fault::Retire(stops)], stall_ms);
            happen(world, [Fault::Resume(stalls)], 0);
            world.run_until("the node to exit", |world| world.node(stops).is_none()).unwrap();
            let writer = world.start_worker(stalls);
            let call = world.call(writer, [Set(KEY)]);
            world.run_for(ms(2000));
            matches!(world.history().calls[call].end, Some((_, End::Done)))
        };
        assert!(serves(), "{stops} stopped, and {stalls} stalled for {stall_ms} ms");
        assert!(stall_ms < 1000 || !rules::StopsOutwaitStalls.broken_in(serves));
    }
}

#[test]
fn a_member_that_is_declared_gone_is_logged_out_before_it_is_missed() {
    holds(&three(), |world| {
        happen(world, [Fault::Kill(C), Fault::Order(Order::GoneAnyway(C))], 300);
        happen(world, restart(A, Comeback::Intact), 1000);
        assert!(!is_waiting(world, A));
        happen(world, [Fault::Order(Order::Join)], 1000);
        write(world, A)
    });
}

/// The order is taken on the far side of a cut, while A and B log C out.
#[test]
fn an_override_lets_the_third_stand_in_for_one_of_a_pair_that_was_declared_gone() {
    holds(&Hardware::plain(6, 1), |world| {
        regroup(world, &[A, B]);
        stop(world, B)?;
        world.run_for(ms(2000));
        world.complete(0, [Set(KEY)])?;
        happen(world, [Fault::Order(Order::Stand(B, Standing::Gone))], 500);
        happen(world, [Fault::Kill(B), Fault::Heal], 2000);
        assert_eq!((world.leader(HOST), replica(world, A).voters), (None, vec![A, B]));
        world.tell_nodes(&Request::Override { host: HOST, gone: B });
        write(world, A)
    });
}

/// C is being replaced. B has the entry that drops C, and hears no more. A gives the newcomer a vote, commits
/// a write with it, and is lost. B and C must not outvote the newcomer.
#[test]
fn an_override_does_not_pass_over_a_learner_that_the_gone_node_gave_a_vote() {
    needs(rules::EveryPossibleVoterStandsIn, &Hardware::plain(7, 1), |world| {
        happen(world, [Fault::Isolate(C)], 1000);
        world.inflict(Fault::Order(Order::Miss(C)));
        let limit = world.now() + ms(10_000);
        while replica(world, B).voters != [A, B] {
            assert!(world.step(limit), "C was never dropped");
        }
        world.hold(|packet| is_for(packet, B));
        while replica(world, A).voters == [A, B] {
            assert!(world.step(limit), "the newcomer never got a vote");
        }
        let newcomer = replica(world, A).voters.into_iter().max().unwrap();
        regroup(world, &[A, newcomer]);
        write(world, A)?;
        happen(world, [Fault::Kill(A)], 0);
        world.held().clear();
        world.release();
        // The directory may need the newcomer's vote.
        world.hold(move |packet| {
            [packet.from, packet.to].contains(&newcomer)
                && !matches!(packet.message, PeerMessage::Replica(HostId::DIRECTORY, _))
        });
        happen(world, [Fault::Heal], 2000);
        happen(world, [Fault::Order(Order::GoneAnyway(A))], 500);
        assert!(world.map().has_dismissed(A));
        world.tell_nodes(&Request::Override { host: HOST, gone: A });
        attempt(world, B, Read(KEY), 2000);
        Ok(())
    });
}

#[test]
fn a_power_cut_at_any_step_of_logging_out_or_in_loses_nothing() {
    for (out_ms, in_ms) in (0..16).flat_map(|step| [(600 + 10 * step, 0), (2500, 25 * step)]) {
        let verdict = tell(&three(), out_ms + in_ms, |world| {
            world.repeat(0, [Set(KEY)], ms(out_ms + in_ms));
            happen(world, [Fault::Kill(C), Fault::Retire(B)], out_ms);
            happen(world, [Fault::Restart(C, Comeback::Intact)], in_ms);
            happen(world, [A, B, C].map(Fault::PowerOff), 0);
            world.inflict(Fault::Restart(A, Comeback::Old));
            Ok(())
        });
        verdict.unwrap_or_else(|it| panic!("after {out_ms} and {in_ms} ms: {it}"));
    }
}

/// A write is tried with A's replacement, and then the original wakes.
fn write_and_wake_the_original(world: &mut World) {
    attempt(world, B, Set(KEY), 1000);
    wake_the_original(world);
}

/// B's disk goes back, and only A's original answers it.
pub fn wake_the_original(world: &mut World) {
    happen(world, [Fault::Kill(B), Fault::Swap(A), Fault::Restart(B, Comeback::Old)], 1000);
    attempt(world, B, Read(KEY), 1000);
}

/// Whether the replacement of A has joined. If so, it soon has all that the original had.
fn replace_in_pair(world: &mut World, comeback: Comeback) -> bool {
    happen(world, [Fault::BackUp(B), Fault::ReplaceFolder(A, comeback)], 2000);
    assert!(world.has_twin(A));
    !world.needs_word(A)
}

#[test]
fn a_replacement_does_not_join_a_pair_while_its_original_may_wake() {
    needs(rules::PairNeedsEndedRuns, &three(), |world| {
        pair_up(world)?;
        replace_in_pair(world, Comeback::Intact);
        write_and_wake_the_original(world);
        Ok(())
    });
}

/// The clone has the firmware id of A's machine, so it passes for a reboot.
#[test]
fn nor_does_it_on_a_clone_of_the_originals_machine() {
    for third_returns in [false, true] {
        needs(rules::PairNeedsEndedRuns, &three(), |world| {
            pair_up(world)?;
            write(world, A)?;
            happen(world, [Fault::BackUp(B), Fault::CloneMachine(A)], 0);
            happen(world, third_returns.then_some(Fault::Restart(C, Comeback::Intact)), 2000);
            attempt(world, B, Set(KEY), 1000);
            happen(world, [Fault::Kill(C)], 0);
            wake_the_original(world);
            Ok(())
        });
    }
}

/// The original knows that the pair is committed, and would not send an old B to C.
#[test]
fn nor_does_it_if_the_third_node_has_come_back_and_answered_it() {
    holds(&three(), |world| {
        pair_up(world)?;
        happen(world, [Fault::ReplaceFolder(A, Comeback::Empty)], 0);
        happen(world, [Fault::Restart(C, Comeback::Intact)], 2000);
        assert!(world.needs_word(A));
        world.stop_predecessors(A);
        write(world, C)
    });
}

/// The copy shows a clean stop, but the original was started again after it.
#[test]
fn an_earlier_clean_stop_is_no_proof() {
    needs(rules::PairNeedsEndedRuns, &three(), |world| {
        pair_up(world)?;
        stop(world, A)?;
        happen(world, [Fault::BackUp(A)], 3000);
        replace_in_pair(world, Comeback::Old);
        write_and_wake_the_original(world);
        Ok(())
    });
}

#[test]
fn nor_is_the_stop_or_the_machine_of_a_replacement_that_never_joined() {
    for comeback in [Comeback::Moved, Comeback::Empty] {
        holds(&three(), |world| {
            pair_up(world)?;
            assert!(!replace_in_pair(world, Comeback::Empty));
            stop(world, A)?;
            happen(world, [Fault::Restart(A, comeback)], 2000);
            assert!(world.needs_word(A));
            Ok(())
        });
    }
}

/// Only A and B have the write. A majority without A, though its leader never restarted, would lose it.
#[test]
fn among_three_a_restarted_replica_skips_no_one() {
    needs(rules::SkipNeedsFiveVoters, &three(), |world| {
        happen(world, [Fault::BackUp(B), Fault::Isolate(C)], 0);
        write(world, A)?;
        regroup(world, &[A]);
        happen(world, restart(B, Comeback::Old), 7000);
        attempt(world, C, Read(KEY), 1000);
        Ok(())
    });
}

/// B has joined and follows A, but has yet to catch up when A loses its disk.
#[test]
fn a_survivor_that_was_catching_up_says_that_it_needs_an_operator() {
    holds(&three(), |world| {
        pair_up(world)?;
        write(world, A)?;
        happen(world, [Fault::PowerOff(B)], 0);
        attempt(world, A, Set(KEY), 30);
        happen(world, [Fault::Restart(B, Comeback::Intact)], 0);
        world.hold(|it| is_for(it, B) && matches!(it.body(), Some(Body::Append { .. })));
        world.run_until("B to follow A", |world| replica(world, B).role == Role::CatchingUp)?;
        happen(world, [Fault::PowerOff(A)], 10);
        world.held().clear();
        world.release();
        happen(world, [Fault::Restart(A, Comeback::Empty)], 2000);
        assert_eq!(replica(world, B).role, Role::Waiting(vec![Role::OPERATOR]));
        Ok(())
    });
}

/// C's disk has too little room for C to serve, and enough to answer. It is logged out, and stays out through `event`.
/// Its disk then fills entirely, and the pair loses power.
fn stays_out_with_a_full_disk(event: impl Fn(&mut World)) {
    holds(&three(), |world| {
        world.all_but_fill(C);
        world.run_for(ms(45_000));
        assert_eq!(replica(world, A).voters, [A, B]);
        event(world);
        world.inflict(Fault::Fill(C, Fullness::Exhausted));
        happen(world, [A, B].into_iter().flat_map(|node| restart(node, Comeback::Intact)), 2000);
        let is_led = |host: &HostId| world.leader(*host).is_some();
        assert!(world.map().hosts.keys().all(is_led), "the pair waits for the full disk");
        world.inflict(Fault::Fill(C, Fullness::Roomy));
        world.run_until("C to be taken back", |world| replica(world, A).voters.contains(&C))
    });
}

#[test]
fn a_leader_that_has_just_restarted_does_not_take_back_a_member_whose_disk_is_full() {
    stays_out_with_a_full_disk(|world| happen(world, restart(A, Comeback::Intact), 2000));
}

#[test]
fn nor_does_one_that_has_had_no_word_of_that_disk_for_a_while() {
    stays_out_with_a_full_disk(|world| {
        happen(world, [Fault::Pause(C)], 3000);
        happen(world, [Fault::Resume(C)], 1000);
    });
}
