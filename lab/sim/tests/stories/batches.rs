//! Batches, and the calls that they leave behind.

use tessel_base::timing::FENCE_LIFETIME;
use tessel_sim::Weather;
use tessel_sim::model::SLOTS;
use tessel_sim::rules;

use super::*;

#[test]
fn batches_commit_many_times_a_round_and_starve_no_one() {
    for load in [vec![Rewrite(A), Set(A)], vec![Rewrite(A), Set(A), Rewrite(B), Set(B)]] {
        tell(|world| {
            for worker in [1, 2].repeat(20) {
                world.repeat(worker, load.clone(), ms(200));
            }
            let call =
                commits_under(world, &[Append(A)], ms(200), &[Read(B), Append(A), Append(C)])?;
            assert!(call.attempts.len() <= 3, "{call:?}");
            let attempts: Vec<_> = world.history().attempts().map(|(_, it)| it.clone()).collect();
            let speculative_values =
                attempts.iter().filter(|it| !it.speculative_values.is_empty()).count();
            assert!(
                speculative_values * 3 > attempts.len(),
                "{speculative_values} speculative values in {} attempts",
                attempts.len()
            );
            Ok(())
        });
    }
}

#[test]
fn a_body_that_is_too_slow_for_a_batch_tries_only_one() {
    tell(|world| {
        let calls = line_up(world, &vec![vec![Read(A), Sleep(ms(50)), Append(A)]; 10])?;
        world.run_for(ms(2000));
        let attempts: Vec<_> = calls.iter().map(|&it| the_call(world, it).attempts.len()).collect();
        assert_eq!(attempts.iter().max(), Some(&3), "{attempts:?}");
        Ok(())
    });
}

/// Makes these calls of node 3 all lose `A` to a slow call. They then commit as a batch.
fn line_up(world: &mut World, bodies: &[Vec<Step>]) -> Verdict<Vec<usize>> {
    let holder = world.call(0, [Read(A), Sleep(ms(30)), Append(A)]);
    // This sets the worker's clock, so that its priorities are the younger.
    world.call(2, [Read(A)]);
    world.run_for(ms(10));
    world.complete(1, [Set(A)])?;
    world.run_until("a rerun", |world| the_call(world, holder).attempts.len() == 2)?;
    Ok(bodies.iter().map(|steps| world.call(2, steps.clone())).collect())
}

#[test]
fn a_call_that_does_otherwise_with_a_speculative_value_runs_again() {
    for otherwise in [vec![], vec![Read(B)], vec![Set(B)], vec![Retry], vec![Fail]] {
        tell(|world| {
            let first = vec![Append(A)];
            let fickle = Catch(vec![OrElse(vec![AwaitChange(A), Fail], first)], otherwise.clone());
            let calls = line_up(world, &[vec![Append(A)], vec![Append(A)], vec![fickle]])?;
            world.run_for(ms(200));
            let call = the_call(world, calls[2]);
            assert!(!call.attempts[1].speculative_values.is_empty(), "{call:?}");
            assert_eq!(call.attempts.len(), 3);
            Ok(())
        });
    }
}

#[test]
fn a_change_that_its_batch_undoes_still_wakes() {
    tell(|world| {
        let ten = Shape::One(Content::Value("10".as_bytes().into()));
        let accounts = world.create(0, vec![Create(HostId(2), ten); 2])?;
        let (x, y) = (accounts[0].head(), accounts[1].head());
        let parked = world.call(1, [AwaitChange(x)]);
        let there_and_back = [(x, y), (y, x), (x, y), (y, x)];
        line_up(world, &there_and_back.map(|(from, to)| vec![Append(A), Transfer(from, to, 1)]))?;
        world.run_for(ms(1000));
        assert_eq!(world.history().members.len(), 4);
        assert_eq!(the_call(world, parked).attempts.len(), 2);
        Ok(())
    });
}

/// The batch's gateway, or one of its hosts, fails at each moment of its commit.
#[test]
fn a_batch_commits_whole_or_not_at_all_and_is_forgotten() {
    let faults = |node| [Fault::PowerOff(node), Fault::Pause(node), Fault::Isolate(node)];
    for fault in [ONE, NodeId(3)].into_iter().flat_map(faults) {
        for delay in (0..8).map(|step| ms(step) / 4) {
            tell(|world| {
                line_up(
                    world,
                    &[vec![Append(A), Append(B)], vec![Append(A)], vec![Append(A), Read(B)]],
                )?;
                world.run_until("its prepare", |world| !world.history().members.is_empty())?;
                world.inflict_after(delay, fault.clone());
                world.run_for(ms(12_000));
                Ok(())
            });
        }
    }
}

/// The same for consumers of one queue, which also push, write blindly and change a counter.
#[test]
fn a_batch_of_pops_takes_each_item_once_whatever_fails() {
    let faults = |node| [Fault::PowerOff(node), Fault::Pause(node), Fault::Isolate(node)];
    for fault in [ONE, NodeId(3)].into_iter().flat_map(faults) {
        for delay in (0..8).map(|step| ms(step) / 4) {
            tell(|world| {
                let shapes = [Shape::Queue { capacity: None }, Shape::One(Content::Count(0))];
                let vars = world.create(0, shapes.map(|shape| Create(A.host(), shape)))?;
                let (queue, tally) = (Items::Queue(vars[0]), vars[1].head());
                world.complete(0, vec![Put(queue); 13])?;
                // This teaches the worker that its calls need only one round of reads.
                world.complete(2, [Set(C)])?;
                world.call(0, [Pop(queue), Sleep(ms(10))]);
                world.run_for(ms(3));
                for rest in [Add(tally, 1), Set(B), Put(queue)].iter().cycle().take(12) {
                    world.call(2, [Pop(queue), rest.clone()]);
                }
                world.run_until("a batch", |world| !world.history().batched_pops.is_empty())?;
                world.inflict_after(delay, fault.clone());
                world.run_for(ms(12_000));
                Ok(())
            });
        }
    }
}

#[test]
fn a_call_whose_other_host_has_gone_silent_holds_up_few_batches() {
    tell(|world| {
        let mut bodies = vec![vec![Append(A)]; 30];
        bodies.push(vec![Append(A), Append(B)]);
        let calls = line_up(world, &bodies)?;
        world.run_for(ms(18));
        world.hold(|it| it.from == NodeId(3) && it.to == NodeId(2) && it.request().is_some());
        world.run_for(ms(250));
        assert!(calls[..30].iter().all(|&call| the_call(world, call).end.is_some()));
        world.release();
        Ok(())
    });
}

#[test]
fn a_batch_of_one_busy_key_among_several_does_not_wait_for_the_others() {
    let [b2, c2] = [B, C].map(|key| key.var.at(1));
    tell(|world| {
        occupy(world, 1, B, ms(400))?;
        occupy(world, 1, b2, ms(400))?;
        for _ in 0..8 {
            world.call(2, [ReadMany(vec![b2, c2]), Append(b2), Append(c2)]);
        }
        let mut bodies = vec![vec![Append(A)]; 5];
        bodies.push(vec![ReadMany(vec![A, B]), Append(A), Append(B)]);
        let calls = line_up(world, &bodies)?;
        world.run_for(ms(55));
        assert!(calls[..5].iter().all(|&call| the_call(world, call).end.is_some()));
        assert_eq!(
            world.history().attempts().filter(|(_, it)| !it.speculative_values.is_empty()).count(),
            4
        );
        Ok(())
    });
}

/// Host 4 loses its majority just as a batch, of which one member writes to it, is sent.
#[test]
#[should_panic(expected = "a member waited for a host that it does not need")]
fn known_issue_a_member_of_a_batch_waits_only_for_its_own_hosts() {
    let (mut world, far) = (World::ready(7, 3, 0).unwrap(), VarId::root(HostId(4)).at(0));
    let is_for_far = move |packet: &Packet| {
        matches!(&packet.message, PeerMessage::ToHost(it) if it.host == far.host())
            && matches!(packet.request(), Some(Request::Commit(_) | Request::Prepare(_)))
    };
    world.hold(is_for_far);
    let bodies = [vec![Append(A)], vec![Append(A)], vec![Append(A), Append(far)]];
    let calls = line_up(&mut world, &bodies).unwrap();
    world.run_until("the batch", |world| world.history().members.len() == 3).unwrap();
    let lost = world.map().hosts[&far.host()].clone();
    lost.into_iter().filter(|node| node.0 > 3).for_each(|node| world.inflict(Fault::Pause(node)));
    world.run_for(ms(10_000));
    let has_ended = the_call(&world, calls[0]).end.is_some();
    assert!(has_ended, "a member waited for a host that it does not need");
}

/// A call is shown `B` beside the members' new `A`, and then leaves the batch. If another commit
/// changed `B` before the batch's, what the call saw would never be the state.
#[test]
fn a_call_that_leaves_a_batch_has_seen_a_state_in_the_order_of_commits() {
    let mut world = World::ready(3, 3, 0).unwrap();
    let first = vec![Append(A), Append(B)];
    let fickle = Catch(vec![OrElse(vec![AwaitChange(A), Fail], first)], vec![]);
    let bodies = [vec![Append(A)], vec![Append(A)], vec![ReadMany(vec![A, B]), fickle]];
    let calls = line_up(&mut world, &bodies).unwrap();
    let is_shown = |world: &World| {
        the_call(world, calls[2]).attempts.iter().any(|it| !it.speculative_values.is_empty())
    };
    world.run_until("a speculative answer", is_shown).unwrap();
    world.hold(|it| {
        it.from == NodeId(3)
            && matches!(it.request(), Some(Request::Commit(_) | Request::Prepare(_)))
    });
    world.run_for(ms(50));
    let change = world.call(1, [Set(B)]);
    world.run_for(ms(50));
    let has_changed = the_call(&world, change).end.is_some();
    let has_batch_ended = the_call(&world, calls[0]).end.is_some();
    world.release();
    world.run_for(ms(1000));
    let has_batch_committed = the_call(&world, calls[0]).attempts.len() == 2;
    assert!(
        !(has_changed && !has_batch_ended && has_batch_committed),
        "an attempt saw the later of two commits without the earlier"
    );
}

/// `B`'s host takes part only for a call that has left. It must still decide the batch, and forget it.
#[test]
fn a_host_with_no_member_of_a_batch_forgets_it_whatever_fails() {
    let faults = |node| [Fault::PowerOff(node), Fault::Pause(node), Fault::Isolate(node)];
    for fault in [ONE, NodeId(2), NodeId(3)].into_iter().flat_map(faults) {
        for delay in (0..8).map(|step| ms(step) / 4).chain([ms(20), ms(60), ms(120)]) {
            tell(|world| {
                let first = vec![Append(A), Append(B)];
                let fickle = Catch(vec![OrElse(vec![AwaitChange(A), Fail], first)], vec![]);
                let leaver = vec![ReadMany(vec![A, B]), fickle];
                line_up(world, &[vec![Append(A)], vec![Append(A)], leaver])?;
                world.run_until("its prepare", |world| !world.history().members.is_empty())?;
                world.inflict_after(delay, fault.clone());
                world.run_for(ms(12_000));
                Ok(())
            });
        }
    }
}

/// A call that does `look` and changes `A` in its first attempt. Once `A` has changed, it does
/// `look` and then only `instead`.
fn leaver(look: &[Step], instead: Vec<Step>) -> Vec<Step> {
    let changed = [&[AwaitChange(A)], look, &[Fail]].concat();
    vec![Catch(vec![OrElse(changed, [look, &[Append(A)]].concat())], instead)]
}

fn is_batch(packet: &Packet) -> bool {
    matches!(packet.request(), Some(Request::Commit(it) | Request::Prepare(it)) if !it.members.is_empty())
}

/// A call sees a count, a count's bounds or a table's empty slot beside the members' new `A`, and
/// leaves. What it saw changes while the batch is on its way.
#[test]
fn a_batch_validates_every_kind_of_answer_that_it_shows() {
    for (seed, kind) in (0..4).flat_map(|seed| (0..3).map(move |kind| (seed, kind))) {
        let story = || {
            let mut world = World::ready(3, 3, seed)?;
            let shapes = [Shape::One(Content::Count(1)), Shape::Table];
            let vars = world.create(1, shapes.map(|shape| Create(B.host(), shape)))?;
            let (count, slot) = (vars[0].head(), vars[1].at(SLOTS.start));
            let (look, change) = match kind {
                0 => (Count(count), Add(count, 1)),
                1 => (Take(count, 1), Take(count, 1)),
                _ => (Read(slot), Insert(slot)),
            };
            world.hold(is_batch);
            let leaver = leaver(&[look], vec![Sleep(ms(2000))]);
            line_up(&mut world, &[vec![Append(A)], vec![Append(A)], leaver])?;
            world.run_for(ms(100));
            assert!(!world.held().is_empty(), "no batch is on its way");
            world.complete(1, [change])?;
            world.release();
            world.judge(Fences::MustGo)
        };
        story().unwrap_or_else(|violation| panic!("seed {seed}, kind {kind}: {violation}"));
        let verdict = rules::BatchValidatesWhatItShows.broken_in(story);
        assert!(verdict.is_err(), "seed {seed}, kind {kind}: the change came too late to matter");
    }
}

/// Host 1's clock leaps, so the batch's timestamp is ahead of host 2's clock. A write of `B` waits there
/// for the decision. It must be ordered after every member, though host 2 has only the first or none.
#[test]
fn a_host_orders_its_next_commit_after_the_members_that_it_lacks() {
    for first in [vec![Append(A)], vec![Append(A), Read(B)]] {
        tell(|world| {
            world.inflict(Fault::Weather(Weather { muffles_clocks: true, ..Weather::default() }));
            world.hold(|it| is_batch(it) && it.to == ONE);
            let mut bodies = vec![vec![Append(A)]; 6];
            bodies[0].clone_from(&first);
            bodies.push(leaver(&[Read(B)], vec![Sleep(ms(2000))]));
            let calls = line_up(world, &bodies)?;
            let is_prepared = |world: &World| {
                let replica = world.node(NodeId(2)).and_then(|node| node.state(B.host()));
                let mut outcomes = replica.expect("it is host 2's home").state().outcomes();
                // No worker has sent a commit with a batch's id.
                outcomes.any(|(id, _)| !world.history().commits.contains_key(&id))
            };
            world.run_until("host 2's prepare", is_prepared)?;
            let write = world.call(1, [Set(B)]);
            world.run_for(ms(5));
            world.inflict(Fault::Skew(ONE, ms(50), 1000));
            world.release();
            world.run_until("the write", |world| the_call(world, write).end.is_some())?;
            world.run_for(ms(20));
            let history = world.history();
            let timestamp_of = |call| {
                let commit = history.commits.values().rfind(|it| it.attempt.0 == call);
                commit.and_then(|it| it.timestamp()).expect("the call has committed")
            };
            assert!(calls[..6].iter().all(|&call| history.calls[call].attempts.len() == 2));
            assert!(calls[..6].iter().all(|&call| timestamp_of(call) < timestamp_of(write)));
            Ok(())
        });
    }
}

/// Host 1 forgets the batch, and its gateway dies before host 2 is told to. No worker's commit was
/// forgotten, so host 2 must not wait for a collector to drop the record as a dead worker's.
#[test]
fn a_host_with_no_member_of_a_batch_forgets_it_unasked() {
    tell(|world| {
        world.hold(|it| {
            it.from == NodeId(3)
                && it.to == NodeId(2)
                && matches!(it.request(), Some(Request::Forget(_)))
        });
        let leaver = leaver(&[Read(B)], vec![]);
        line_up(world, &[vec![Append(A)], vec![Append(A)], leaver])?;
        world.run_until("its prepare", |world| !world.history().members.is_empty())?;
        let (batch, _) = *world.history().members.values().next().expect("it has members");
        let has_record = |world: &World, host: HostId| {
            let replica = world.node(NodeId(2)).and_then(|node| node.state(host));
            replica.expect("node 2 has every host").state().outcome(batch).is_some()
        };
        world.run_for(ms(1000));
        assert!(!has_record(world, A.host()) && has_record(world, B.host()));
        world.inflict(Fault::PowerOff(NodeId(3)));
        world.held().clear();
        world.run_for(3 * FENCE_LIFETIME);
        assert!(!has_record(world, B.host()), "the batch's record is still there");
        world.release();
        Ok(())
    });
}

/// Each call that leaves has seen the bounds of a count that an older call has locked, so its batch
/// is refused. A call that keeps losing in batches goes alone.
#[test]
fn calls_that_leave_batches_starve_no_member() {
    tell(|world| {
        let count = Create(B.host(), Shape::One(Content::Count(1000)));
        let take = Take(world.create(1, [count])?[0].head(), 1);
        let slowly = |span| vec![take.clone(), Sleep(span), Append(C)];
        let first = OrElse(vec![AwaitChange(C), Fail], slowly(ms(10)));
        let holder = world.call(1, [Catch(vec![first], slowly(ms(3000)))]);
        world.run_for(ms(3));
        world.complete(1, [Set(C)])?;
        world.run_until("a rerun", |world| the_call(world, holder).attempts.len() == 2)?;
        world.run_for(ms(5));
        // This sets the worker's clock, so that its priorities are the younger.
        let last_before = world.complete(2, [Read(C)])?;
        for _ in 0..10 {
            world.repeat(2, [Append(A)], ms(1000));
            world.repeat(2, leaver(std::slice::from_ref(&take), vec![]), ms(1000));
        }
        world.run_for(ms(1200));
        let history = world.history();
        let calls = &history.calls[last_before..];
        assert!(calls.iter().any(|call| call.attempts.len() > 3), "no batch was refused");
        for call in calls {
            assert!(call.attempts.len() <= 8 && call.ended() < call.began + ms(200), "{call:?}");
        }
        Ok(())
    });
}

/// An older call has the lock, and two calls of the same node are waiting for it.
#[test]
fn a_commit_that_would_lose_to_waiting_calls_reaches_no_host() {
    let is_sent = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        occupy(world, 0, A, ms(500)).unwrap();
        (0..2).for_each(|_| _ = world.call(1, [Append(A)]));
        world.run_for(ms(20));
        world.hold(|it| it.to == NodeId(3) && it.request().and_then(Request::proposal).is_some());
        world.call(1, [Append(A), Set(C)]);
        world.run_for(ms(20));
        let is_sent = !world.held().is_empty();
        world.release();
        world.judge(Fences::MayStay).unwrap();
        is_sent
    };
    let results = [is_sent(), tessel_sim::rules::DoomedCommitsAreNotSent.broken_in(is_sent)];
    assert_eq!(results, [false, true]);
}
