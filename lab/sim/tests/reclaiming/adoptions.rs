//! Handles that come from no transaction: by a pickle, a fork or an import.

use tessel_worker::WorkQueue;

use crate::*;

/// Worker 2 gets a handle in a pickle, and uses it. Its gateway's word of that never reaches the
/// variable's host, and the worker is paused before it can tell another gateway.
fn use_pickled_handle(world: &mut World, steps: &[Step]) -> Verdict {
    transact(world, 2, [Set(B)])?;
    make(world, 0, 1)?;
    world.hold(|packet| matches!(packet.collecting(), Some(reclaim::Request::Enrol(_))));
    world.send_handles(0, 2);
    transact(world, 2, steps)?;
    transact(world, 0, [Discard(0)])?;
    world.inflict(Fault::PauseWorker(2));
    world.run_for(2 * MINUTE);
    Ok(())
}

#[test]
fn a_call_enrols_what_was_adopted() {
    needs(rules::CallsEnrolAdoptions, 3, |world| use_pickled_handle(world, &[Visit(0)]));
    needs(rules::CallsEnrolAdoptions, 3, |world| use_pickled_handle(world, &[Visit(0), Set(B)]));
}

/// Worker 2 gets a handle in a pickle and uses it, while one of its calls is parked with the same
/// reference. That call read it from `B` without enrolling there, and will never be confirmed.
#[test]
fn a_hold_of_a_discarded_attempt_does_not_stand_in_for_an_adoption() {
    needs(rules::UnconfirmedHoldsAreAdopted, 3, |world| {
        transact(world, 2, [Set(VarId::root(HostId(3)).at(0))])?;
        make(world, 0, 1)?;
        transact(world, 0, [Pass(0, B)])?;
        world.call(2, [AwaitChange(B)]);
        world.run_for(ms(20));
        world.send_handles(0, 2);
        transact(world, 2, [Visit(0)])?;
        transact(world, 0, [Set(B), Discard(0)])?;
        world.run_for(2 * MINUTE);
        Ok(())
    });
}

/// As above, but worker 2 never uses the handle, and the sender keeps its own for only a second.
#[test]
fn a_pickle_is_adopted_though_a_parked_call_holds_its_variable() {
    needs(rules::OutsideHandlesAreAdopted, 3, |world| {
        transact(world, 2, [Set(VarId::root(HostId(3)).at(0))])?;
        make(world, 0, 1)?;
        transact(world, 0, [Pass(0, B)])?;
        world.call(2, [AwaitChange(B)]);
        world.run_for(ms(20));
        world.unpickle_handles(0, 2);
        world.run_for(ms(1000));
        transact(world, 0, [Set(B), Discard(0)])?;
        world.run_for(2 * MINUTE);
        Ok(())
    });
}

/// As above, but the session cannot tell that the handle has not come from the parked call.
#[test]
fn a_handle_that_shares_a_parked_calls_hold_is_adopted_though_it_is_never_used() {
    needs(rules::OverdueHoldsAreAdopted, 3, |world| {
        transact(world, 2, [Set(VarId::root(HostId(3)).at(0))])?;
        make(world, 0, 1)?;
        transact(world, 0, [Pass(0, B)])?;
        world.call(2, [AwaitChange(B)]);
        world.run_for(ms(20));
        world.send_handles(0, 2);
        world.run_for(ms(25_000));
        transact(world, 0, [Set(B), Discard(0)])?;
        world.run_for(2 * MINUTE);
        Ok(())
    });
}

/// Worker 2 gets a handle on a variable that worker 0 commits only later, and never uses it. From
/// before that commit, worker 2 is paused and its node answers no collector.
fn send_before_commit(world: &mut World, meanwhile: Story) -> Verdict {
    let last = make(world, 0, 2)?;
    transact(world, 0, [Discard(0)])?;
    // The commit may be that of a later attempt, which takes a later id.
    let next = [1, 2, 3].map(|step| VarId { serial: last.serial + step, ..last });
    let _holds = world.adopt(2, &next);
    world.run_for(ms(1000));
    world.inflict(Fault::PauseWorker(2));
    world.hold(|packet| is_request(packet, Party::Gateway(THREE), |_| true));
    meanwhile(world)?;
    world.run_for(ms(5000));
    assert!(next.contains(&make(world, 0, 2)?));
    // This only tells the checkers of the handle, since the worker has the hold already.
    world.send_handles(0, 2);
    let later =
        make(world, 0, 2).and_then(|_| make(world, 0, 2)).and_then(|_| make(world, 0, 2))?;
    transact(world, 0, [Discard(0), Discard(1), Discard(2), Discard(3)])?;
    world.run_for(PROMISED);
    assert_eq!(world.residence(later), Residence::Gone);
    Ok(())
}

#[test]
fn a_handle_that_is_sent_before_its_variable_is_committed_keeps_it() {
    needs(rules::EarlyAdoptionsDateBirths, 3, |world| send_before_commit(world, |_| Ok(())));
    needs(rules::EarlyAdoptionsDateBirths, 3, |world| {
        send_before_commit(world, |world| {
            world.inflict(Fault::Kill(TWO));
            world.inflict(Fault::Restart(TWO, Comeback::Intact));
            Ok(())
        })
    });
}

/// Worker 1 adopts as many variables that never come to exist as a host keeps apart.
#[test]
fn an_early_handle_keeps_its_variable_behind_a_flood_of_missing_ones() {
    holds(3, |world| {
        send_before_commit(world, |world| {
            let missing = (0..1 << 18).map(|serial| VarId { host: HostId(2), maker: 7, serial });
            let _holds = world.adopt(1, &Vec::from_iter(missing));
            world.run_for(ms(5000));
            Ok(())
        })
    });
}

/// Three variables stand for a work queue on host 1. Worker 2 reads the queue at host 2, and so is
/// enrolled only there. It then takes the dead letters and drops the queue, while its gateway's word
/// of that adoption is held up.
#[test]
fn a_work_queue_is_held_until_its_host_has_heard_of_its_dead_letters() {
    needs(rules::QueueWaitsForDeadLetters, 3, |world| {
        let [dead_letters, _, root] = [make(world, 0, 1)?, make(world, 0, 1)?, make(world, 0, 1)?];
        assert_eq!(WorkQueue::root_of(dead_letters), root);
        transact(world, 0, [Tie(0, 2), Pass(2, B), Discard(1), Discard(2)])?;
        transact(world, 2, [Grab(B)])?;
        world.hold(|packet| matches!(packet.collecting(), Some(reclaim::Request::Enrol(_))));
        world.unpickle_handles(0, 2);
        transact(world, 0, [Set(B), Discard(0)])?;
        transact(world, 2, [Discard(0)])?;
        world.run_for(PROMISED);
        world.release();
        world.run_for(PROMISED);
        assert_eq!(world.residence(root), Residence::Gone);
        Ok(())
    });
}

/// As above, but nothing is held up. Worker 1 takes the dead letters while one of its calls holds
/// them, as a claim of a job's last try does. That call is parked, and is never confirmed.
#[test]
fn a_work_queue_is_held_for_dead_letters_that_a_parked_call_held_first() {
    needs(rules::QueueWaitsForDeadLetters, 3, |world| {
        let elsewhere = VarId::root(HostId(3)).at(0);
        let [_, _, root] = [make(world, 0, 1)?, make(world, 0, 1)?, make(world, 0, 1)?];
        transact(world, 0, [Tie(0, 2), Pass(2, B), Pass(0, elsewhere), Discard(1), Discard(2)])?;
        transact(world, 1, [Grab(B)])?;
        world.call(1, [AwaitChange(elsewhere)]);
        world.run_for(ms(20));
        world.send_handles(0, 1);
        transact(world, 0, [Set(elsewhere), Set(B), Discard(0)])?;
        transact(world, 1, [Discard(0)])?;
        world.run_for(PROMISED);
        assert_eq!(world.residence(root), Residence::Gone);
        Ok(())
    });
}

/// Forks worker 1, and stops the child before it has run at all.
fn fork_and_stop(world: &mut World) -> usize {
    let child = world.fork_worker(1, ms(1000));
    world.inflict(Fault::PauseWorker(child));
    child
}

/// Worker 1 takes the dead letters, drops the queue, forks and exits. Their host hears of the dead
/// letters from neither process: the parent's word is held up, or a parked call held them first.
#[test]
fn a_work_queue_is_held_for_dead_letters_that_a_child_inherits() {
    fn story(world: &mut World, is_parked: bool) -> Verdict {
        let elsewhere = VarId::root(HostId(3)).at(0);
        for _ in 0..3 {
            make(world, 0, 1)?;
        }
        transact(world, 0, [Tie(0, 2), Pass(2, B), Pass(0, elsewhere), Discard(1), Discard(2)])?;
        transact(world, 1, [Grab(B)])?;
        if is_parked {
            world.call(1, [AwaitChange(elsewhere)]);
            world.run_for(ms(20));
        } else {
            world.hold(|packet| matches!(packet.collecting(), Some(reclaim::Request::Enrol(_))));
        }
        world.send_handles(0, 1);
        transact(world, 1, [Discard(0)])?;
        fork_and_stop(world);
        world.inflict(Fault::ExitWorker(1));
        transact(world, 0, [Set(elsewhere), Set(B), Discard(0)])?;
        world.run_for(PROMISED);
        world.release();
        Ok(())
    }
    needs(rules::QueueWaitsForDeadLetters, 3, |world| story(world, true));
    needs(rules::QueueWaitsForDeadLetters, 3, |world| story(world, false));
}

#[test]
fn fork_keeps_holds() {
    needs(rules::ForkKeepsHolds, 2, |world| {
        make(world, 1, 1)?;
        fork_and_stop(world);
        let later = make(world, 1, 1)?;
        transact(world, 1, [Discard(0), Discard(1)])?;
        world.run_for(PROMISED);
        assert_eq!(world.residence(later), Residence::Gone);
        Ok(())
    });
}

#[test]
fn goodbye_waits_for_children() {
    needs(rules::GoodbyeWaitsForChildren, 2, |world| {
        make(world, 1, 1)?;
        fork_and_stop(world);
        let later = make(world, 1, 1)?;
        world.inflict(Fault::ExitWorker(1));
        world.run_for(PROMISED);
        assert_eq!(world.residence(later), Residence::Gone);
        Ok(())
    });
}

#[test]
fn a_stopped_child_outlives_its_parent_and_their_node_and_then_holds_its_own() {
    holds(2, |world| {
        let var = make(world, 1, 1)?;
        let child = fork_and_stop(world);
        world.inflict(Fault::KillWorker(1));
        for _ in 0..2 {
            world.inflict(Fault::PauseWorker(child));
            world.inflict(Fault::Kill(TWO));
            world.inflict(Fault::Restart(TWO, Comeback::Intact));
            world.run_for(PROMISED);
            assert_eq!(world.residence(var), Residence::Dormant);
            world.inflict(Fault::ResumeWorker(child));
            world.run_for(2 * MINUTE);
        }
        world.inflict(Fault::KillWorker(child));
        world.run_for(PROMISED);
        assert_eq!(world.residence(var), Residence::Gone);
        Ok(())
    });
}

/// An importer whose clock is behind reads an export that a collection has found expired, after the
/// collection has been validated at the export's host and before it sweeps.
#[test]
fn host_confirms_import() {
    needs(rules::HostConfirmsImport, 2, |world| {
        let (voucher, var) = (make(world, 0, 2)?, make(world, 0, 1)?);
        world.export(0, voucher, 2 * MINUTE);
        transact(world, 0, [Tie(1, 0), Discard(0), Discard(1)])?;
        world.run_for(MINUTE);
        world.import(2, voucher);
        world.run_for(ms(50));
        assert_eq!(world.history().handles.last().map(|it| (it.worker, it.var)), Some((2, var)));
        transact(world, 2, [Discard(0)])?;

        world.run_for(MINUTE);
        assert_eq!(world.residence(var), Residence::Live);
        hold_next(world, |packet| {
            matches!(packet.collecting(), Some(reclaim::Request::Validate(..)))
        });
        world.import(1, voucher);
        world.run_for(ms(50));
        world.release();
        world.run_for(MINUTE);
        assert_eq!(world.residence(var), Residence::Gone);
        Ok(())
    });
}

#[test]
fn an_export_outlasts_snapshots_and_restarts() {
    let mut world = World::new(Hardware { log_limit: 4, ..Hardware::plain(2, 3) }, 0);
    world.settle().unwrap();
    let var = make(&mut world, 0, 2).unwrap();
    world.export(0, var, 60 * MINUTE);
    transact(&mut world, 0, [Discard(0)]).unwrap();
    (0..20).for_each(|_| transact(&mut world, 0, [Append(B)]).unwrap());
    world.inflict(Fault::Kill(TWO));
    world.settle().unwrap();
    world.run_for(PROMISED);
    assert_eq!(world.residence(var), Residence::Live);
    world.run_for(60 * MINUTE);
    assert_eq!(world.residence(var), Residence::Gone);
}
