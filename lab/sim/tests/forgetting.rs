//! Tests each rule for dropping the outcome records of workers that are gone, at the default
//! collection period.
//!
//! There are two nodes, so each host has one replica and is away whenever its node is. Workers 0 and 2
//! start on node 1, and worker 1 on node 2.

use std::time::Duration;

use tessel_base::{Pace, Rule};
use tessel_sim::Step::*;
use tessel_sim::check::residue::Fences;
use tessel_sim::check::{Promise, Verdict};
use tessel_sim::rules;
use tessel_sim::{Comeback, Fault, Hardware, Patience, Step, World, ms};
use tessel_wire::host::{Reply, Request};
use tessel_wire::{HostId, Key, NodeId, Query, TxId, VarId};
use tessel_worker::Resolution::{self, Committed, Forgotten, NotApplied};

const A: Key = VarId::root(HostId(1)).at(0);
const B: Key = VarId::root(HostId(2)).at(0);
const TWO: NodeId = NodeId(2);
/// Fifteen periods.
const PROMISED: Duration = Duration::from_secs(300);

type Story = fn(&mut World) -> Verdict;

fn tell(seed: u64, story: Story) -> Verdict {
    let mut world = World::ready(2, 3, seed)?;
    story(&mut world)?;
    world.judge(Fences::MustGo)
}

fn holds(story: Story) {
    (0..3).for_each(|seed| assert_eq!(tell(seed, story), Ok(()), "seed {seed}"));
}

/// Without the rule a commit is applied twice or in part, or someone is told that it was not applied.
fn needs(rule: Rule, story: Story) {
    holds(story);
    for seed in 0..3 {
        let verdict = rule.broken_in(|| tell(seed, story));
        let is_wrong = verdict.as_ref().is_err_and(|it| it.promise == Promise::Saved);
        assert!(is_wrong, "with the rule off, seed {seed}: {verdict:?}");
    }
}

fn last_commit(world: &World) -> TxId {
    *world.history().commits.iter().max_by_key(|(_, commit)| commit.sent).expect("one was sent").0
}

fn resolve(world: &mut World, worker: usize, id: TxId) -> Verdict<Resolution> {
    let asked = world.history().resolutions.len();
    world.resolve(worker, id);
    world.run_until("an answer", |world| world.history().resolutions.len() > asked)?;
    Ok(world.history().resolutions[asked].1)
}

fn is_remembered(world: &World, host: u32, id: TxId) -> bool {
    let state = world.node(NodeId(host)).and_then(|node| node.state(HostId(host)));
    state.expect("the host is up").state().outcome(id).is_some()
}

/// Has a worker commit, and kills it before it can release the commit.
fn commit_and_die(world: &mut World, worker: usize, steps: &[Step]) -> Verdict<TxId> {
    world.complete(worker, steps)?;
    world.inflict(Fault::KillWorker(worker));
    Ok(last_commit(world))
}

/// Worker 0's commit is applied at host 2, and the worker is paused and cut off before it hears.
fn commit_unheard(world: &mut World) -> Verdict {
    world.hold(|packet| matches!(packet.reply(), Some(Reply::Vote(_))));
    world.call(0, [Append(B)]);
    world.run_for(ms(20));
    world.inflict(Fault::PauseWorker(0));
    world.inflict(Fault::Disconnect(0));
    world.run_for(ms(20));
    world.release();
    Ok(())
}

#[test]
fn forgotten_is_not_refused() {
    needs(rules::ForgottenIsNotRefused, |world| {
        let id = commit_and_die(world, 0, &[Append(A), Append(B)])?;
        world.run_for(PROMISED / 2);
        assert!(matches!(resolve(world, 1, id)?, Committed(_)));
        world.run_for(PROMISED / 2);
        assert!(!is_remembered(world, 1, id) && !is_remembered(world, 2, id));
        assert!(matches!(resolve(world, 1, id)?, Forgotten | NotApplied));
        Ok(())
    });
}

/// A worker's request to enrol at host 2 arrives when host 1 has long dropped the record of its commit.
#[test]
fn late_enrolment_proves_nothing() {
    needs(rules::LateEnrolmentProvesNothing, |world| {
        world.hold(|packet| matches!(packet.request(), Some(Request::Query(..))));
        world.call_with(0, [Make(HostId(2))], Patience::Deadline(ms(10)));
        world.run_for(ms(20));
        let slow = world.held().remove(0);
        world.release();
        let id = commit_and_die(world, 0, &[Append(A)])?;
        world.run_for(PROMISED);
        assert!(!is_remembered(world, 1, id));
        world.pass(slow);
        world.run_for(ms(20));
        resolve(world, 1, id).map(drop)
    });
}

#[test]
fn nor_does_one_that_its_own_worker_sent() {
    needs(rules::LateEnrolmentProvesNothing, |world| {
        world.hold(|packet| match packet.request() {
            Some(Request::Query(_, query)) => {
                packet.to == TWO && matches!(**query, Query::Enrol(..))
            }
            _ => false,
        });
        world.call(0, [Link(B, B.host())]);
        world.run_for(ms(20));
        let id = commit_and_die(world, 0, &[Append(A)])?;
        world.run_for(PROMISED);
        assert!(!is_remembered(world, 1, id));
        world.release();
        world.run_for(ms(20));
        resolve(world, 1, id).map(drop)
    });
}

/// The host restarts from a snapshot, which must say how far it has forgotten.
#[test]
fn what_was_forgotten_is_still_called_so_after_a_snapshot() {
    let mut world = World::new(Hardware { log_limit: 4, ..Hardware::plain(2, 3) }, 0);
    world.settle().unwrap();
    let id = commit_and_die(&mut world, 0, &[Append(B)]).unwrap();
    world.run_for(PROMISED);
    (0..20).for_each(|_| _ = world.complete(1, [Append(B)]).unwrap());
    world.run_for(ms(1000));
    world.inflict(Fault::Kill(TWO));
    world.settle().unwrap();
    assert_eq!(resolve(&mut world, 1, id), Ok(Forgotten));
}

#[test]
fn only_the_gone_are_forgotten() {
    needs(rules::OnlyTheGoneAreForgotten, |world| {
        commit_unheard(world)?;
        world.run_for(4 * PROMISED);
        Ok(())
    });
}

/// Worker 1's commit is applied at host 1, and its machine goes quiet before it hears. An operator
/// takes that machine for lost, but the worker comes back.
#[test]
fn forgotten_is_not_rerun() {
    let times_applied = || {
        let world = &mut World::ready(2, 3, 0).unwrap();
        world.hold(|packet| matches!(packet.reply(), Some(Reply::Vote(_))));
        world.call(1, [Append(A)]);
        world.run_for(ms(20));
        world.inflict(Fault::PauseWorker(1));
        world.inflict(Fault::Disconnect(1));
        world.run_for(ms(20));
        world.release();
        let id = last_commit(world);
        assert!(is_remembered(world, 1, id));
        world.run_for(PROMISED / 2);
        world.condemn("machine2");
        world.run_for(PROMISED);
        assert!(!is_remembered(world, 1, id));
        world.inflict(Fault::ResumeWorker(1));
        world.run_for(ms(2000));
        let history = world.history();
        assert!(history.calls[0].end.is_some(), "the call has not ended");
        let reruns = history.commits.iter().filter(|(other, _)| **other != id);
        1 + reruns.filter(|(_, commit)| commit.timestamp().is_some()).count()
    };
    assert_eq!([times_applied(), rules::ForgottenIsNotRerun.broken_in(times_applied)], [1, 2]);
}

/// Worker 0 is enrolled only at host 1. Its commit never reaches host 2, which forgets a later one.
#[test]
fn a_worker_that_was_only_paused_reruns_a_commit_that_was_never_applied() {
    holds(|world| {
        world.complete(0, [Append(A)])?;
        world.hold(|packet| {
            matches!(packet.request(), Some(Request::Commit(_) | Request::Prepare(_)))
        });
        world.call(0, [Append(B)]);
        world.run_for(ms(20));
        world.inflict(Fault::PauseWorker(0));
        world.inflict(Fault::Kill(NodeId(1)));
        world.run_for(ms(20));
        world.held().clear();
        world.release();
        world.inflict(Fault::Restart(NodeId(1), Comeback::Intact));
        let later = commit_and_die(world, 1, &[Append(B)])?;
        world.run_for(PROMISED);
        assert!(!is_remembered(world, 2, later));
        world.inflict(Fault::ResumeWorker(0));
        world.run_for(ms(2000));
        assert!(world.history().commits[&last_commit(world)].timestamp().is_some());
        assert_ne!(last_commit(world), later);
        Ok(())
    });
}

/// The worker has never held a reference, so nothing else would have enrolled it.
#[test]
fn committers_enrol() {
    needs(rules::CommittersEnrol, |world| {
        commit_unheard(world)?;
        world.run_for(PROMISED);
        Ok(())
    });
}

/// Host 1 has applied the commit of a worker that is gone, and host 2 still has it prepared.
fn leave_prepared(world: &mut World) -> Verdict<TxId> {
    world.hold(|packet| {
        matches!(packet.request(), Some(Request::Decide(..) | Request::QueryAndFence(_)))
    });
    let id = commit_and_die(world, 0, &[Append(A), Append(B)])?;
    world.run_for(ms(20));
    Ok(id)
}

/// The gateway that knows the outcome restarts, so host 2 can only learn it from host 1's record.
fn restart_both(world: &mut World) {
    world.inflict(Fault::Kill(NodeId(1)));
    world.inflict(Fault::Kill(TWO));
    world.held().clear();
}

#[test]
fn forgetting_waits_for_decisions() {
    needs(rules::ForgettingWaitsForDecisions, |world| {
        leave_prepared(world)?;
        world.run_for(2 * PROMISED);
        restart_both(world);
        Ok(())
    });
}

#[test]
fn forgetting_needs_every_host() {
    needs(rules::ForgettingNeedsEveryHost, |world| {
        leave_prepared(world)?;
        world.inflict(Fault::Kill(TWO));
        world.run_for(2 * PROMISED);
        restart_both(world);
        Ok(())
    });
}

/// Host 2 has forgotten a later commit, and the live worker is enrolled only at host 1.
#[test]
fn a_live_workers_doubt_is_never_called_forgotten() {
    holds(|world| {
        world.complete(0, [Append(A)])?;
        world.hold(|packet| {
            matches!(packet.request(), Some(Request::Commit(_) | Request::Prepare(_)))
        });
        world.call_with(0, [Set(B)], Patience::Deadline(ms(10)));
        world.run_for(ms(20));
        let doubt = last_commit(world);
        world.held().clear();
        world.release();
        world.inflict(Fault::PauseWorker(0));
        world.run_for(ms(5000));
        let later = commit_and_die(world, 2, &[Append(B)])?;
        world.run_for(PROMISED);
        assert!(later.born > doubt.born);
        assert_eq!(resolve(world, 1, later)?, Forgotten);
        assert_eq!(resolve(world, 1, doubt)?, NotApplied);
        world.inflict(Fault::ResumeWorker(0));
        assert_eq!(resolve(world, 0, doubt)?, NotApplied);

        world.inflict(Fault::Kill(TWO));
        world.settle()?;
        assert_eq!(resolve(world, 1, later)?, Forgotten);
        Ok(())
    });
}

/// A backup takes a missing record to mean that its commit is not included. Collections are
/// frequent here, so the record falls due while the backup has paused forgetting.
#[test]
fn nothing_is_forgotten_during_a_backup() {
    let is_kept = |seed| -> Verdict<bool> {
        let mut world = World::new(Hardware { pace: Pace(ms(100)), ..Hardware::plain(2, 3) }, seed);
        world.settle()?;
        let id = commit_and_die(&mut world, 0, &[Append(A), Append(B)])?;
        let (mut requests, mut is_kept) = (0, false);
        let backup = world.back_up(|world| {
            // The first two requests pause forgetting at the two hosts.
            if requests == 2 {
                world.run_for(ms(4000));
                is_kept = is_remembered(world, 1, id) && is_remembered(world, 2, id);
            }
            requests += 1;
        });
        backup.expect("nothing spoils it");
        world.run_for(ms(4000));
        assert!(!is_remembered(&world, 1, id) && !is_remembered(&world, 2, id));
        world.judge(Fences::MustGo).map(|()| is_kept)
    };
    for seed in 0..3 {
        assert_eq!(is_kept(seed), Ok(true), "seed {seed}");
        assert_eq!(rules::BackupKeepsRecords.broken_in(|| is_kept(seed)), Ok(false), "seed {seed}");
    }
}

/// Host 2 is away when the worker releases a commit. The worker goes on using host 1, and its node
/// then dies.
#[test]
fn a_release_outlasts_its_node_while_its_host_is_away() {
    let world = &mut World::ready(2, 3, 0).unwrap();
    world.complete(0, [Append(B)]).unwrap();
    let id = last_commit(world);
    world.inflict(Fault::Kill(TWO));
    world.run_for(ms(4000));
    world.complete(0, [Append(A)]).unwrap();
    world.inflict(Fault::Kill(NodeId(1)));
    for node in [NodeId(1), TWO] {
        world.inflict(Fault::Restart(node, tessel_sim::Comeback::Intact));
    }
    world.complete(0, [Append(B)]).unwrap();
    world.run_for(PROMISED);
    assert!(!is_remembered(world, 2, id), "the record of a released commit is kept");
}

/// Host 2 took no part in the commit, but is asked whether the worker still lives.
#[test]
#[should_panic(expected = "`resolve` waits for a host that took no part")]
fn known_issue_a_forgotten_commit_is_called_so_while_another_host_is_down() {
    let world = &mut World::ready(2, 3, 0).unwrap();
    let id = commit_and_die(world, 0, &[Append(A)]).unwrap();
    world.run_for(PROMISED);
    assert_eq!(resolve(world, 2, id), Ok(Forgotten));
    world.inflict(Fault::Kill(TWO));
    world.resolve(2, id);
    world.run_for(ms(20_000));
    assert!(world.history().resolutions.len() == 2, "`resolve` waits for a host that took no part");
}
