//! Stories of the operations that hosts run at the commit.
//!
//! Worker `i` starts on node `i + 1`, and hosts are led by their homes.

use std::time::Duration;

use tessel_base::Rule;
use tessel_sim::Step::*;
use tessel_sim::check::residue::Fences;
use tessel_sim::check::{Promise, Verdict};
use tessel_sim::deferred::Deferred;
use tessel_sim::history::End;
use tessel_sim::{Fault, Hardware, KindStep, Patience, Step, World, ms, rules};
use tessel_wire::host::{Reply, Request};
use tessel_wire::{HostId, Key, NodeId, Query, Shape, TxId, VarId, reclaim};
use tessel_worker::{Items, Store};

const A: Key = VarId::root(HostId(1)).at(0);
const C: Key = VarId::root(HostId(3)).at(0);
const MINUTE: Duration = Duration::from_secs(60);

fn tell(seed: u64, story: impl Fn(&mut World) -> Verdict) -> Verdict {
    let mut world = World::ready(3, 3, seed)?;
    story(&mut world)?;
    world.judge(Fences::MayStay)
}

fn holds(story: impl Fn(&mut World) -> Verdict) {
    for seed in 0..4 {
        tell(seed, &story).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

/// The story keeps every promise with the rule, and breaks one of `promises` without it.
fn needs(rule: Rule, promises: &[Promise], story: impl Fn(&mut World) -> Verdict) {
    holds(&story);
    for seed in 0..4 {
        let verdict = rule.broken_in(|| tell(seed, &story));
        let is_broken = verdict.as_ref().is_err_and(|it| promises.contains(&it.promise));
        assert!(is_broken, "with the rule off, seed {seed}: {verdict:?}");
    }
}

fn transact(world: &mut World, worker: usize, steps: impl Into<Vec<Step>>) -> Verdict {
    world.complete(worker, steps)?;
    world.run_for(ms(5));
    Ok(())
}

/// Starts a transaction, and lets it get as far as it can.
fn begin(world: &mut World, worker: usize, steps: impl Into<Vec<Step>>) -> usize {
    let call = world.call(worker, steps);
    world.run_for(ms(10));
    call
}

fn is_done(world: &World, call: usize) -> bool {
    matches!(world.history().calls[call].end, Some((_, End::Done)))
}

/// An empty queue on each of these hosts.
fn queues<const N: usize>(world: &mut World, hosts: [u32; N]) -> Verdict<[Items; N]> {
    let vars =
        world.create(0, hosts.map(|it| Create(HostId(it), Shape::Queue { capacity: None })))?;
    world.run_for(ms(20));
    Ok(std::array::from_fn(|at| Items::Queue(vars[at])))
}

fn claim(sources: &[Items]) -> Step {
    Later(Deferred::Take(sources.into(), Vec::new()))
}

fn claim_into(sources: &[Items], store: Store) -> Step {
    Later(Deferred::Take(sources.into(), vec![store]))
}

fn hold_sights(world: &mut World) {
    world.hold(|packet| matches!(packet.reply(), Some(Reply::Sight(_))));
}

fn release(world: &mut World) -> Verdict {
    assert!(!world.held().is_empty(), "nothing was held");
    world.release();
    world.run_for(ms(50));
    Ok(())
}

/// Leaves an item in `jobs` that has the only handle on a variable of the same host.
fn post_only_handle(world: &mut World, jobs: Items) -> Verdict {
    transact(world, 0, [Make(jobs.var().host)])?;
    transact(world, 0, [Post(0, jobs), Discard(0)])
}

// Guards.

/// The claim that a look was made for is withdrawn. Another begins after a rush job has been put.
#[test]
fn guarded_claims_are_old() {
    needs(rules::GuardedClaimsAreOld, &[Promise::InOrder], |world| {
        let [rush, jobs] = queues(world, [2, 1])?;
        transact(world, 0, [Put(jobs)])?;
        hold_sights(world);
        world.call_with(0, [claim(&[rush, jobs])], Patience::WalksAway(ms(10)));
        world.run_for(ms(15));
        transact(world, 1, [Put(rush)])?;
        begin(world, 2, [claim(&[rush, jobs])]);
        release(world)
    });
}

/// A rush job is put after the look, and then a job that the claim prefers to the one that it came for.
#[test]
fn guarded_items_are_old() {
    needs(rules::GuardedItemsAreOld, &[Promise::InOrder], |world| {
        let [rush, own, overflow] = queues(world, [2, 1, 1])?;
        transact(world, 0, [Put(overflow)])?;
        hold_sights(world);
        begin(world, 0, [claim(&[rush, own, overflow])]);
        transact(world, 1, [Put(rush)])?;
        transact(world, 2, [Put(own)])?;
        release(world)
    });
}

/// Each claim moves a job into the other's guard. Both looks find their guards empty, but whichever
/// claim comes second must take the job that the first has moved.
#[test]
fn looks_count_as_uses() {
    needs(rules::LooksCountAsUses, &[Promise::InOrder], |world| {
        let [rush_one, jobs_one, rush_two, jobs_two] = queues(world, [1, 1, 2, 2])?;
        transact(world, 0, [Put(jobs_one), Put(jobs_two)])?;
        world.hold(|packet| matches!(packet.request(), Some(Request::Look(_))));
        begin(world, 0, [claim_into(&[rush_two, jobs_one], Store::Items(rush_one, None))]);
        begin(world, 1, [claim_into(&[rush_one, jobs_two], Store::Items(rush_two, None))]);
        hold_sights(world);
        for look in std::mem::take(world.held()) {
            world.pass(look);
        }
        world.run_for(ms(5));
        release(world)
    });
}

/// Another take gets the rush job: one that stands at the rush queue's host, or an older one of the same kind.
#[test]
fn a_take_over_two_hosts_is_woken_by_an_item_that_comes_and_goes_at_the_first() {
    for (rivals_sources, pause) in [(1, 30), (1, 400), (2, 30), (2, 400)] {
        needs(rules::GuardsWake, &[Promise::Woken], |world| {
            let sources @ [rush, _] = queues(world, [2, 1])?;
            let rival = begin(world, 1, [claim(&sources[..rivals_sources])]);
            let early = begin(world, 2, [claim(&sources)]);
            world.run_for(ms(pause));
            transact(world, 0, [Put(rush)])?;
            world.run_until("the rival's take", |it| is_done(it, rival))?;
            let late = begin(world, 0, [claim(&sources)]);
            world.run_for(ms(900));
            match [early, late].map(|call| world.history().calls[call].attempts.len()) {
                [2, 1] => Ok(()),
                runs => Promise::Woken.broken(format!("the bodies ran {runs:?} times")),
            }
        });
    }
}

/// The claim is served, but must wait for an undecided write, and a pop takes its item meanwhile. The decision
/// comes within the claim's patience, or just after.
#[test]
fn lost_items_wake() {
    for pause in [30, 475] {
        needs(rules::LostItemsWake, &[Promise::Woken], |world| {
            let [jobs] = queues(world, [1])?;
            let call = begin(world, 0, [Set(A), claim(&[jobs])]);
            world.run_for(ms(pause - 10));
            world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
            transact(world, 2, [Set(A), Set(C)])?;
            transact(world, 0, [Put(jobs)])?;
            transact(world, 0, [Pop(jobs)])?;
            world.run_for(ms(10));
            release(world)?;
            world.run_for(ms(900));
            match world.history().calls[call].attempts.len() {
                2 => Ok(()),
                runs => Promise::Woken.broken(format!("the body ran {runs} times")),
            }
        });
    }
}

/// A look takes only microseconds, and the claim must wait for an undecided write.
#[test]
fn vain_checks_rest() {
    let messages_in_wait = || {
        let world = &mut World::ready_on(
            Hardware { spare_hosts: 3, latency: tessel_sim::us(5), ..Hardware::plain(3, 3) },
            0,
        )
        .unwrap();
        let led = |world: &World| {
            let copies = world.node(NodeId(1)).unwrap().status().copies.into_iter();
            copies.filter_map(|it| Some((it.host, it.leader?.messages))).next_back().unwrap()
        };
        let spare = led(world).0;
        assert!(spare > C.host());
        let sources @ [_, jobs] = queues(world, [spare.0, 1]).unwrap();
        transact(world, 0, [Put(jobs)]).unwrap();
        world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
        transact(world, 2, [Set(A), Set(C)]).unwrap();
        let before = led(world).1;
        let call = begin(world, 0, [Set(A), claim(&sources)]);
        let messages = led(world).1 - before;
        release(world).unwrap();
        assert!(is_done(world, call));
        messages
    };
    let (with, without) = (messages_in_wait(), rules::VainChecksRest.broken_in(messages_in_wait));
    assert!(with < 100 && without >= 100, "{with}, {without}");
}

// What a body may learn.

/// `A` is set together with the first put, so no state has an item and the old `A`.
#[test]
fn deferred_steps_come_last() {
    needs(rules::DeferredStepsComeLast, &[Promise::Consistent], |world| {
        let [jobs] = queues(world, [1])?;
        begin(world, 1, [claim(&[jobs]), Read(A)]);
        transact(world, 0, [Put(jobs), Set(A)])
    });
}

/// The claim's host has a copy of the setting, or has none.
#[test]
fn a_standing_claim_reruns_when_a_setting_that_it_read_changes() {
    for (host, pause) in [(1, 0), (1, 1500), (3, 0), (3, 1500)] {
        holds(|world| {
            let setting = Kind(KindStep::CreateCopied(HostId(1), vec![HostId(2)]));
            let vars = world.create(0, [Create(HostId(host), Shape::Bag), setting])?;
            let (jobs, setting) = (Items::Bag(vars[0]), vars[1].head());
            transact(world, 1, [Kind(KindStep::ReadCopied(setting))])?;
            let call = begin(world, 1, [Kind(KindStep::ReadCopied(setting)), claim(&[jobs])]);
            world.complete(0, [Kind(KindStep::SetCopied(setting))])?;
            world.run_for(ms(pause));
            transact(world, 0, [Put(jobs)])?;
            world.run_for(ms(1000));
            assert!(is_done(world, call) && world.history().calls[call].attempts.len() > 1);
            Ok(())
        });
    }
}

/// A write to a setting relies on its list of copies, and a reader on a new host adds to that list.
#[test]
fn a_new_copy_of_a_setting_wakes_no_claim() {
    holds(|world| {
        let setting = Kind(KindStep::CreateCopied(HostId(1), Vec::new()));
        let vars = world.create(0, [Create(HostId(1), Shape::Bag), setting])?;
        let (jobs, setting) = (Items::Bag(vars[0]), vars[1].head());
        begin(world, 1, [Kind(KindStep::SetCopied(setting)), claim(&[jobs])]);
        transact(world, 2, [Kind(KindStep::ReadCopied(setting)), Set(C)])
    });
}

// Results.

/// The host that stores the result misses the decision. The worker's receipt then reaches it through a
/// gateway that has never seen the result.
#[test]
fn decisions_carry_results() {
    needs(rules::DecisionsCarryResults, &[Promise::Saved], |world| {
        let [jobs] = queues(world, [1])?;
        transact(world, 0, [Put(jobs)])?;
        world.hold(|it| matches!(it.request(), Some(Request::DecideWith(..))));
        transact(world, 1, [claim_into(&[jobs], Store::Cell(C))])?;
        world.direct(1, NodeId(1));
        world.inflict(Fault::Disconnect(1));
        world.run_for(ms(2000));
        release(world)
    });
}

/// The result is on its way to its worker for minutes, and nothing else refers to its variable.
#[test]
fn results_keep_variables() {
    needs(rules::ResultsKeepVariables, &[Promise::Reclaimed], |world| {
        let [jobs] = queues(world, [1])?;
        post_only_handle(world, jobs)?;
        world.keep_in_place(1);
        world.hold(|packet| matches!(packet.reply(), Some(Reply::Returned(_))));
        let call = begin(world, 1, [claim(&[jobs])]);
        world.run_for(3 * MINUTE);
        release(world)?;
        world.run_until("the result", |world| is_done(world, call))?;
        transact(world, 1, [Visit(0)])
    });
}

/// Worker 1 is paused as it takes the only handle on a variable of host 1.
fn pause_with_a_result(hardware: Hardware) -> Verdict {
    let world = &mut World::ready_on(hardware, 0)?;
    let [jobs] = queues(world, [1])?;
    post_only_handle(world, jobs)?;
    let var = world.history().handles[0].var;
    transact(world, 1, [claim(&[jobs])])?;
    world.inflict(Fault::PauseWorker(1));
    world.run_for(5 * MINUTE);
    assert_eq!(world.residence(var), reclaim::Residence::Dormant, "it has not left memory");
    world.inflict(Fault::ResumeWorker(1));
    transact(world, 1, [Visit(0)])?;
    world.judge(Fences::MayStay)
}

#[test]
fn a_paused_workers_result_leaves_memory() -> Verdict {
    pause_with_a_result(Hardware::plain(3, 3))
}

#[test]
fn a_paused_sponsored_workers_result_leaves_memory() {
    pause_with_a_result(Hardware { direct_enrolments: Some(0), ..Hardware::plain(6, 3) }).unwrap();
}

/// Host 1 has passed on a handle of host 2. Whichever node crashes during the sweep, host 1 drops its list.
#[test]
fn a_passed_on_list_goes_with_its_variable_through_a_failover() {
    for node in [1, 2, 3].map(NodeId) {
        holds(|world| {
            let [jobs] = queues(world, [1])?;
            transact(world, 0, [Make(HostId(2))])?;
            let var = world.history().handles[0].var;
            transact(world, 0, [Post(0, jobs), Discard(0)])?;
            transact(world, 1, [claim_into(&[jobs], Store::Cell(C))])?;
            transact(world, 1, [Discard(0)])?;
            world.run_for(2 * MINUTE);
            let has_list = |world: &World| {
                let state = world.node(NodeId(1)).unwrap().state(A.host()).unwrap().state();
                state.heap().references().referrers(var).next().is_some()
            };
            assert!(has_list(world));
            world.hold(|it| {
                it.to == NodeId(1) && matches!(it.collecting(), Some(reclaim::Request::Sweep(_)))
            });
            transact(world, 1, [Set(C)])?;
            world
                .run_until("the sweep", |world| world.residence(var) == reclaim::Residence::Gone)?;
            world.run_for(ms(100));
            assert!(!world.held().is_empty());
            world.held().clear();
            world.release();
            world.inflict(Fault::Kill(node));
            world.run_for(MINUTE);
            world.settle()?;
            world.run_for(2 * MINUTE);
            assert_eq!((world.residence(var), has_list(world)), (reclaim::Residence::Gone, false));
            Ok(())
        });
    }
}

/// In the end only another host's cell refers to the item's variable.
#[test]
fn results_are_listed() {
    needs(rules::ResultsAreListed, &[Promise::Reclaimed], |world| {
        let [jobs] = queues(world, [1])?;
        post_only_handle(world, jobs)?;
        transact(world, 1, [claim_into(&[jobs], Store::Cell(C))])?;
        transact(world, 1, [Discard(0)])?;
        world.run_for(5 * MINUTE);
        Ok(())
    });
}

/// A handle on a variable of host 2 goes from a queue of host 1 to a cell of host 3. Host 2 takes no part.
#[test]
fn passed_on_is_followed() {
    needs(rules::PassedOnIsFollowed, &[Promise::Reclaimed], |world| {
        let [jobs] = queues(world, [1])?;
        transact(world, 0, [Make(HostId(2))])?;
        transact(world, 0, [Post(0, jobs), Discard(0)])?;
        let call = world.complete(1, [claim_into(&[jobs], Store::Cell(C))])?;
        for commit in world.history().commits.values().filter(|it| it.attempt.0 == call) {
            assert_eq!(commit.hosts, [A.host(), C.host()], "the worker popped the item itself");
        }
        transact(world, 1, [Discard(0)])?;
        world.run_for(5 * MINUTE);
        Ok(())
    });
}

/// The worker learns the result through a new gateway, while the decider still asks the old one what
/// the worker holds.
#[test]
fn releases_follow_holds() {
    needs(rules::ReleasesFollowHolds, &[Promise::Reclaimed], |world| {
        let [jobs] = queues(world, [1])?;
        post_only_handle(world, jobs)?;
        world.run_for(2 * MINUTE);
        world.hold(|it| it.to == NodeId(2) && matches!(it.reply(), Some(Reply::Returned(_))));
        let call = begin(world, 1, [claim(&[jobs])]);
        world.hold(|it| matches!(it.request(), Some(Request::Query(_, query)) if matches!(**query, Query::Enrol(_))));
        world.hold(|packet| matches!(packet.collecting(), Some(reclaim::Request::Enrol(_))));
        world.direct(1, NodeId(3));
        world.inflict(Fault::StallConnection(1, 5 * MINUTE));
        world.run_until("the result", |world| is_done(world, call))?;
        world.run_for(4 * MINUTE);
        release(world)?;
        transact(world, 1, [Visit(0)])
    });
}

/// Worker 1 takes the only handle on a variable, is left in doubt, and dies. Returns the commit and the variable.
fn die_in_doubt(world: &mut World, is_in_worker: bool) -> Verdict<(TxId, VarId)> {
    let [jobs] = queues(world, [1])?;
    post_only_handle(world, jobs)?;
    world.hold(|it| matches!(it.reply(), Some(Reply::Returned(_) | Reply::Vote(_))));
    let steps = is_in_worker.then_some(Len(jobs)).into_iter().chain([claim(&[jobs])]);
    let call = world.call_with(1, Vec::from_iter(steps), Patience::Deadline(ms(50)));
    world.run_for(ms(60));
    let Some((_, End::InDoubt(id))) = world.history().calls[call].end else { panic!("no doubt") };
    assert_eq!(world.history().own_results[&id].len(), usize::from(is_in_worker));
    world.inflict(Fault::KillWorker(1));
    release(world)?;
    let var = world.history().handles[0].var;
    Ok((id, var))
}

/// Has worker 2 read the variables in a commit's results. Returns how many it was given.
fn read_results(world: &mut World, id: TxId) -> usize {
    let before = world.history().handles.len();
    world.read_results(2, id);
    world.run_for(ms(500));
    world.history().handles.len() - before
}

/// Another process may have the id of a dead worker's commit, and ask for its item.
#[test]
fn a_dead_workers_item_keeps_its_variable_as_long_as_its_outcome() -> Verdict {
    let cases = [(false, 8), (true, 8), (false, 40), (true, 40)];
    for ((is_in_worker, periods), fails_over) in
        cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let retention = tessel_reclaim::Retention(periods);
        let world = &mut World::ready_on(Hardware { retention, ..Hardware::plain(3, 3) }, 0)?;
        let (id, var) = die_in_doubt(world, is_in_worker)?;
        world.run_for(world.pace().0 * periods);
        assert_eq!(read_results(world, id), 1);
        if fails_over {
            // The new leader starts the outcome's time again, but only once.
            world.inflict(Fault::Kill(world.leader(HostId(1)).expect("the host is led")));
            world.run_for(ms(1000));
            world.mend();
            world.run_for(world.pace().0 * periods - ms(1000));
        }
        world.run_for(world.pace().0 * 7 - ms(1000));
        assert_eq!(world.residence(var), reclaim::Residence::Gone);
        assert_eq!(read_results(world, id), 0);
        world.judge(Fences::MayStay)?;
    }
    Ok(())
}

/// The worker's clock leaps, and host 1 answers it, while its node still has the release. Then that node dies.
#[test]
fn a_release_that_frees_a_variable_is_repeated_until_it_is_logged() {
    for is_in_worker in [false, true] {
        holds(|world| {
            let [jobs] = queues(world, [1])?;
            post_only_handle(world, jobs)?;
            world.hold(|it| {
                it.from == NodeId(2) && matches!(it.request(), Some(Request::Forget(_)))
            });
            let steps = is_in_worker.then_some(Len(jobs)).into_iter().chain([claim(&[jobs])]);
            transact(world, 1, Vec::from_iter(steps))?;
            transact(world, 1, [Discard(0), Read(A)])?;
            world.inflict(Fault::SkewWorker(1, MINUTE));
            transact(world, 1, [Set(A)])?;
            world.inflict(Fault::Kill(NodeId(2)));
            world.held().clear();
            world.release();
            world.settle()?;
            world.run_for(15 * world.pace().0);
            let var = world.history().handles[0].var;
            assert_eq!(world.residence(var), reclaim::Residence::Gone);
            Ok(())
        });
    }
}

#[test]
fn own_results_are_held() {
    needs(rules::OwnResultsAreHeld, &[Promise::Reclaimed], |world| {
        let (id, _) = die_in_doubt(world, true)?;
        world.inflict(Fault::Kill(NodeId(1)));
        world.settle()?;
        world.run_for(2 * MINUTE);
        assert_eq!(read_results(world, id), 1);
        Ok(())
    });
}

/// The outcome is dropped after it has been resolved, and before the resolver's hold has reached the variable's host.
#[test]
fn results_need_their_record() {
    for is_in_worker in [false, true] {
        needs(rules::ResultsNeedTheirRecord, &[Promise::Reclaimed], |world| {
            let (id, _) = die_in_doubt(world, is_in_worker)?;
            world.read_results(2, id);
            world.hold(|it| {
                it.to == NodeId(3)
                    && matches!(it.reply(), Some(Reply::Returned(_) | Reply::Vote(_)))
            });
            world.run_for(5 * MINUTE);
            release(world)?;
            world.run_for(ms(500));
            Ok(())
        });
    }
}

// Standing.

/// A claim has been told of an item, and its other host is preparing when a newer claim arrives.
#[test]
fn items_are_promised() {
    needs(rules::ItemsArePromised, &[Promise::Progress], |world| {
        let [jobs] = queues(world, [1])?;
        let older = begin(world, 1, [claim_into(&[jobs], Store::Cell(C))]);
        world.hold(|packet| matches!(packet.request(), Some(Request::CommitLast(..))));
        world.complete(0, [Put(jobs)])?;
        begin(world, 0, [claim(&[jobs])]);
        release(world)?;
        match is_done(world, older) {
            true => Ok(()),
            false => Promise::Progress.broken("a newer claim took the item".into()),
        }
    });
}

/// Every round trip is slow, and an undecided commit writes the cell that is to get the result.
#[test]
fn a_take_that_keeps_losing_on_slow_links_is_rerun_in_time() {
    needs(rules::LosersRerun, &[Promise::Woken], |world| {
        let [jobs] = queues(world, [1])?;
        let call = begin(world, 1, [claim_into(&[jobs], Store::Cell(C))]);
        world.hold(|it| {
            matches!(it.request(), Some(Request::Decide(..) | Request::QueryAndFence(_)))
        });
        transact(world, 0, [Set(A), Set(C)])?;
        let is_slow = |it: &tessel_sim::Packet| {
            it.to == NodeId(2) && matches!(it.reply(), Some(Reply::Ready | Reply::Vote(_)))
        };
        world.hold(is_slow);
        transact(world, 0, [Put(jobs)])?;
        for _ in 0..4 {
            world.run_for(ms(240));
            let replies = Vec::from_iter(world.held().extract_if(.., |it| is_slow(it)));
            replies.into_iter().for_each(|reply| world.pass(reply));
        }
        if world.history().calls[call].attempts.len() == 1 {
            return Promise::Woken.broken("the take has neither ended nor rerun".into());
        }
        release(world)
    });
}

/// The take is sent to the rush queue, where a pop has got the job by the time that it arrives.
#[test]
fn a_take_that_has_lost_its_item_is_rerun_before_it_parks() {
    needs(rules::LosersRerun, &[Promise::Woken], |world| {
        let [rush, jobs] = queues(world, [2, 1])?;
        let call = begin(world, 2, [claim(&[rush, jobs])]);
        world.hold(|it| it.from == NodeId(3) && it.to == NodeId(2) && it.request().is_some());
        transact(world, 0, [Put(rush)])?;
        transact(world, 0, [Pop(rush)])?;
        release(world)?;
        world.run_for(ms(900));
        match world.history().calls[call].attempts.len() {
            1 => Promise::Woken.broken("the take slept through the job".into()),
            _ => Ok(()),
        }
    });
}

#[test]
fn consumers_that_pass_items_to_another_hosts_queue_do_not_stall_each_other() {
    let slow_moves = |consumers: usize, is_mutual: bool| {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let both = queues(world, [1, 2]).unwrap();
        both.iter().for_each(|&it| transact(world, 0, vec![Put(it); 2000]).unwrap());
        for nth in 0..consumers {
            let from = nth % 2 * usize::from(is_mutual);
            world.repeat(
                nth % 3,
                [claim_into(&[both[from]], Store::Items(both[1 - from], None))],
                ms(1000),
            );
        }
        world.run_for(ms(3000));
        world.history().calls.iter().filter(|it| it.ended() - it.began > ms(90)).count()
    };
    let cases = [(2, false), (3, false), (8, false), (2, true), (8, true)];
    assert_eq!(cases.map(|(consumers, is_mutual)| slow_moves(consumers, is_mutual)), [0; 5]);
    assert!(
        rules::DecidersAwaitNoLock.broken_in(|| slow_moves(2, false) + slow_moves(3, false)) > 0
    );
}

/// The claim's commit stands while its host looks at the preferred queue, and the request that went before it comes again.
#[test]
fn a_late_repeat_of_an_await_leaves_no_commit_unanswered() {
    holds(|world| {
        let [rush, jobs] = queues(world, [2, 1])?;
        transact(world, 0, [Put(jobs)])?;
        world.hold(|it| matches!(it.request(), Some(Request::Await(_) | Request::Look(_))));
        let call = begin(world, 1, [Set(C), claim(&[rush, jobs])]);
        let awaiting = world.held().remove(0);
        world.pass(awaiting.clone());
        world.run_for(ms(10));
        assert!(matches!(world.held()[0].request(), Some(Request::Look(_))));
        world.pass(awaiting);
        world.run_for(ms(1));
        world.release();
        world.run_until("the claim to end", |it| is_done(it, call))
    });
}

/// The item comes a moment after the claim has been given up, and long before its patience would end.
#[test]
fn a_claim_that_no_one_waits_for_takes_no_item() {
    let endings = [
        (Patience::Deadline(ms(50)), None),
        (Patience::WalksAway(ms(50)), None),
        (Patience::WalksAway(ms(50)), Some(Fault::Disconnect(1))),
        (Patience::WalksAway(ms(50)), Some(Fault::Kill(NodeId(2)))),
        (Patience::Endless, Some(Fault::KillWorker(1))),
        (Patience::Endless, Some(Fault::ExitWorker(1))),
    ];
    for (patience, fault) in endings {
        for stores in [vec![], vec![Store::Cell(C)]] {
            holds(|world| {
                let [jobs] = queues(world, [1])?;
                world.call_with(1, [Later(Deferred::Take(vec![jobs], stores.clone()))], patience);
                world.run_for(ms(49));
                fault.iter().for_each(|fault| world.inflict(fault.clone()));
                world.run_for(ms(30));
                transact(world, 0, [Put(jobs)])?;
                world.run_for(ms(1000));
                let next = begin(world, 0, [Pop(jobs)]);
                world.run_for(ms(1000));
                assert!(is_done(world, next), "the item is gone: {patience:?}, {fault:?}");
                Ok(())
            });
        }
    }
}

/// A call is dropped while its claim's result is on its way. The question that was to withdraw the
/// claim is delayed until the host has forgotten the commit.
#[test]
fn withdrawal_ends_before_release() {
    needs(rules::WithdrawalEndsBeforeRelease, &[Promise::Saved], |world| {
        let [jobs] = queues(world, [1])?;
        world.keep_in_place(1);
        world.call_with(1, [claim(&[jobs])], Patience::WalksAway(ms(50)));
        world.run_for(ms(30));
        world.inflict(Fault::StallConnection(1, ms(30)));
        world.hold(|packet| matches!(packet.request(), Some(Request::QueryAndFence(_))));
        transact(world, 0, [Put(jobs)])?;
        world.run_for(ms(2000));
        release(world)
    });
}

/// The claim's own undecided put keeps its guard from being seen to be empty.
#[test]
fn a_claim_that_moves_its_item_into_its_guard_is_prompt() {
    holds(|world| {
        let [rush, jobs] = queues(world, [2, 1])?;
        transact(world, 0, [Put(jobs)])?;
        let call = begin(world, 2, [claim_into(&[rush, jobs], Store::Items(rush, None))]);
        world.run_for(ms(40));
        assert!(is_done(world, call));
        Ok(())
    });
}

/// Claims stand all the time, and each item would be theirs in the turn in which it comes.
#[test]
fn a_parked_pop_gets_an_item_though_newer_claims_stand() {
    holds(|world| {
        let [jobs] = queues(world, [1])?;
        let pop = begin(world, 1, [Pop(jobs)]);
        for worker in [0, 2, 2] {
            world.repeat(worker, [claim(&[jobs])], ms(3000));
        }
        for _ in 0..100 {
            transact(world, 0, [Put(jobs)])?;
            world.run_for(ms(15));
        }
        assert!(is_done(world, pop), "the pop starved");
        Ok(())
    });
}

/// Only a pop on the last host that its body tries earns a place in the line.
#[test]
#[should_panic(expected = "the pop starved")]
fn known_issue_so_does_one_that_would_otherwise_pop_on_another_host() {
    holds(|world| {
        let [rush, routine] = queues(world, [1, 2])?;
        let pop = begin(world, 1, [OrElse(vec![Pop(rush)], vec![Pop(routine)])]);
        for worker in [0, 2, 2] {
            world.repeat(worker, [claim(&[rush])], ms(6000));
        }
        for _ in 0..200 {
            transact(world, 0, [Put(rush)])?;
            world.run_for(ms(15));
        }
        assert!(is_done(world, pop), "the pop starved");
        Ok(())
    });
}

/// The pop is woken for each item that is left for it, and then retries after all.
#[test]
fn a_pop_that_leaves_its_items_seldom_holds_up_the_claims() {
    holds(|world| {
        let [jobs] = queues(world, [1])?;
        begin(world, 1, [Pop(jobs), Retry]);
        let mut prompt = 0;
        for _ in 0..200 {
            let call = begin(world, 2, [claim(&[jobs])]);
            transact(world, 0, [Put(jobs)])?;
            prompt += usize::from(is_done(world, call));
        }
        assert!(prompt >= 170, "only {prompt} claims were served at once");
        world.inflict(Fault::KillWorker(1));
        Ok(())
    });
}

/// Twelve claims wait, so each is sent back to rerun several times before its turn comes.
#[test]
fn claims_keep_their_places_in_line_when_they_rerun() {
    holds(|world| {
        let [jobs] = queues(world, [1])?;
        let calls = Vec::from_iter((0..12).map(|_| {
            let worker = world.start_worker(NodeId(2));
            world.run_for(ms(25));
            begin(world, worker, [claim(&[jobs])])
        }));
        for call in calls {
            transact(world, 0, [Put(jobs)])?;
            assert!(is_done(world, call), "a later claim has passed call {call}");
            world.run_for(ms(200));
        }
        Ok(())
    });
}

/// Takes an item from a bag or queue that has `count`, and puts it back. Returns whether that wakes a call.
fn putting_back_wakes(world: &mut World, items: Items, count: usize) -> Verdict<bool> {
    transact(world, 0, vec![Put(items); count])?;
    let worker = world.start_worker(NodeId(2));
    let parked = begin(world, worker, [Pop(items), Retry]);
    world.run_for(ms(100));
    let put_back = claim_into(&[items], Store::Items(items, None));
    transact(world, 2, [put_back.clone()])?;
    transact(world, 2, [Set(C), put_back])?;
    world.run_for(ms(1500));
    world.inflict(Fault::KillWorker(worker));
    Ok(world.history().calls[parked].attempts.len() > 1)
}

#[test]
fn putting_an_item_back_wakes_no_one_unless_that_changes_the_order() {
    for count in [1, 2] {
        holds(|world| {
            let [queue] = queues(world, [1])?;
            let bag = Items::Bag(world.create(0, [Create(HostId(1), Shape::Bag)])?[0]);
            for items in [queue, bag] {
                assert_eq!(putting_back_wakes(world, items, count)?, count > 1);
            }
            Ok(())
        });
    }
}

/// The claim's connection breaks while its host is down, so its worker must ask whether it has committed.
/// A claim that begins only then must first enrol there.
#[test]
fn a_claim_that_was_handed_back_gets_an_item_in_time_once_the_outage_ends() {
    for (outage_ms, is_early) in (3000..4000).step_by(25).flat_map(|it| [(it, true), (it, false)]) {
        let story = |world: &mut World| {
            let [jobs] = queues(world, [1])?;
            let early = is_early.then(|| begin(world, 2, [claim(&[jobs])]));
            [1, 2].into_iter().for_each(|it| world.inflict(Fault::Kill(NodeId(it))));
            world.inflict(Fault::Disconnect(2));
            let call = early.unwrap_or_else(|| begin(world, 2, [claim(&[jobs])]));
            world.run_for(ms(outage_ms));
            for node in [1, 2].map(NodeId) {
                world.inflict(Fault::Restart(node, tessel_sim::Comeback::Intact));
            }
            let producer = world.start_worker(NodeId(1));
            transact(world, producer, [Put(jobs)])?;
            world.run_for(tessel_base::timing::MAX_WAKE_DELAY);
            assert!(is_done(world, call), "the claim was late after {outage_ms} ms");
            Ok(())
        };
        tessel_gateway::with_stuck_limit(Some(0), || tell(0, story)).unwrap();
    }
}

/// An older claim gets the item. The other's patience ends while a large entry is in the log.
#[test]
fn a_claim_hears_of_a_durable_change_though_a_large_entry_follows() {
    let mut world = World::new(Hardware { mbit_per_second: Some(50), ..Hardware::plain(3, 3) }, 1);
    world.run_for(ms(1000));
    let [jobs] = queues(&mut world, [1]).unwrap();
    let [_, second] = [1, 2].map(|worker| begin(&mut world, worker, [claim(&[jobs])]));
    transact(&mut world, 0, [Put(jobs)]).unwrap();
    world.run_for(ms(400));
    world.call(0, Vec::from_iter((1..=8).map(|at| Fill(A.var.at(at), 1_000_000))));
    world.run_for(ms(595));
    let attempts = &world.history().calls[second].attempts;
    assert!(attempts.len() > 1 || attempts[0].retried.is_some(), "the claim still stands");
}
