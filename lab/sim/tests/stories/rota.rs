//! Calls that each read and change several busy counts, and the rota in which they wait.

use tessel_sim::rules;

use super::*;

/// Six counts, on all three hosts.
fn stock(world: &mut World) -> Verdict<Vec<Key>> {
    let count = |key: &Key| Create(key.host(), Shape::One(Content::Count(1 << 30)));
    let vars = world.create(0, Vec::from_iter([A, B, C].repeat(2).iter().map(count)))?;
    Ok(vars.into_iter().map(VarId::head).collect())
}

/// Each worker keeps twelve calls open. Each call reads two counts and takes from them, and half want the first.
fn place_orders(world: &mut World, counts: &[Key], span: Duration) {
    for (nth, worker) in world.workers().repeat(12).into_iter().enumerate() {
        let lines = [if nth % 2 == 0 { 0 } else { 1 + nth % 5 }, 1 + (nth + 1) % 5];
        let steps = lines.map(|at| [Count(counts[at]), Take(counts[at], 1)]).concat();
        world.repeat(worker, steps, span);
    }
}

#[test]
fn the_rota_commits_more_calls_that_want_several_busy_counts() {
    let commits = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let counts = stock(world).unwrap();
        place_orders(world, &counts, ms(600));
        world.run_for(ms(600));
        let commits = world.history().calls.iter().filter(|it| it.end.is_some()).count();
        world.judge(Fences::MustGo).unwrap();
        commits
    };
    let [with, without] = [commits(), rules::RerunsJoinTheRota.broken_in(commits)];
    assert!(with * 10 > without * 13, "{with} commits with the rota, and {without} without");
}

/// No batch takes a call that stores a reference, or one that is slow.
#[test]
fn the_rota_starves_no_call_that_runs_alone() {
    for rest in [Link(A, B.host()), Sleep(ms(40))] {
        tell(|world| {
            let counts = stock(world)?;
            place_orders(world, &counts, ms(600));
            world.run_for(ms(100));
            for count in [counts[0], counts[3]] {
                let steps = [Count(count), Take(count, 1), Append(C), rest.clone()];
                assert!(ends_within(world, ms(220), 2, &steps), "{rest:?} has starved");
            }
            world.run_for(ms(200));
            Ok(())
        });
    }
}

#[test]
fn calls_in_the_rota_commit_once_whatever_fails() {
    let faults = |node| [Fault::PowerOff(node), Fault::Pause(node), Fault::Isolate(node)];
    for fault in [ONE, NodeId(3)].into_iter().flat_map(faults).chain([Fault::PauseWorker(1)]) {
        for delay in [ms(60), ms(61), ms(63)] {
            tell(|world| {
                let counts = stock(world)?;
                place_orders(world, &counts, ms(100));
                world.inflict_after(delay, fault.clone());
                world.run_for(ms(12_000));
                Ok(())
            });
        }
    }
}

/// A commit on the rota's key stays undecided. Calls that have joined the rota do not all need that key.
#[test]
fn calls_leave_a_rota_that_has_stopped() {
    tell(|world| {
        let counts = stock(world)?;
        place_orders(world, &counts, ms(150));
        world.run_for(ms(100));
        world.hold(|it| it.to == ONE && matches!(it.request(), Some(Request::Decide(..))));
        let others = [(); 6].map(|()| world.call(1, [Append(B), Append(C)]));
        world.run_for(ms(1200));
        assert!(others.iter().all(|&call| the_call(world, call).end.is_some()));
        world.release();
        Ok(())
    });
}

/// The call is cut short at `B`, after it has changed `A`. Its next attempt is as slow.
#[test]
fn a_call_that_was_cut_short_finds_its_other_keys_without_locks() {
    let holds_up_others = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let wide = ReadMany((1..10).map(|at| A.var.at(at)).collect());
        let call = world.call(0, [wide, Append(A), Sleep(ms(40)), Append(B)]);
        world.run_for(ms(10));
        world.complete(1, [Set(A), Set(B)]).unwrap();
        world.run_until("a rerun", |world| the_call(world, call).attempts.len() == 2).unwrap();
        let holds_up = !ends_within(world, ms(20), 1, &[Set(A)]);
        world.judge(Fences::MayStay).unwrap();
        holds_up
    };
    let without = rules::CallsSeeTheirEndFirst.broken_in(holds_up_others);
    assert_eq!([holds_up_others(), without], [false, true]);
}
