//! The rules of spreading a collection anew.

use std::cell::Cell;
use std::rc::Rc;

use futures_util::future::try_join;
use rayon::prelude::*;
use tessel_sim::check::Promise;
use tessel_sim::{Fault, Options, Step, World, list, ms, rules, run};
use tessel_state::State;
use tessel_wire::forward::Moved;
use tessel_wire::host::Request;
use tessel_wire::snapshot::Message;
use tessel_wire::{Content, Due, Freeze, HostId, Key, NodeId, Shape, Timestamp, Value, VarId};
use tessel_worker::Tx;
use tessel_worker::respread::{Cells, Parts, Plan};

use super::jobs::{transact, transact_as};

#[test]
fn seeds_need_the_rules_of_spreading() {
    for (rule, promise, evidence) in [
        (rules::CopiesAwaitTheSwitch, Promise::Saved, "a table's length was wrong"),
        // The reprieve after a freeze covers a copy that is early, so this rule shows by one that is late.
        (rules::DelaysAreCopiedAsDelays, Promise::Woken, "a record has still not expired"),
        (rules::FirstPartsForward, Promise::Saved, "NotFound"),
        (rules::ImagesKeepDeletedParts, Promise::Saved, "NotFound"),
    ] {
        let options = Options { spreads: true, ..Options::default() };
        let fails = |&seed: &u64| {
            let verdict = run(seed, Options { broken: Some(rule), ..options }).verdict;
            verdict.is_err_and(|it| it.promise == promise && it.evidence.contains(evidence))
        };
        let seed = (0..3000).into_par_iter().find_any(fails);
        let seed = seed.unwrap_or_else(|| panic!("no seed needs {rule:?}"));
        run(seed, options).verdict.unwrap();
    }
}

const ENTRY: u64 = 1 << 40;

fn parts(var: VarId) -> Parts {
    Parts { vars: vec![var], list: Value::new(b"", vec![var]) }
}

/// Makes a map with one entry on host 1. Returns its own variable, its part, and a new part on host 2.
fn map_of_one(world: &mut World) -> [VarId; 3] {
    world.expect_spreads();
    transact(world, async move |tx| {
        let (old, new) = (tx.create(HostId(1), Shape::Table)?, tx.create(HostId(2), Shape::Table)?);
        let whole = tx.create(HostId(1), Shape::One(Content::Value(parts(old).list)))?;
        tx.write(old.at(ENTRY), b"\x91\x92\x01\x01"[..].into())?;
        let names = VarId::root(HostId(1)).head();
        let kept = [tx.read(names).await?.refs(), &[whole, new]].concat();
        tx.write(names, Value::new(b"", kept)).map(|()| [whole, old, new])
    })
}

fn start_spread(world: &mut World, [whole, old, new]: [VarId; 3]) -> Rc<Cell<bool>> {
    let is_done = Rc::new(Cell::new(false));
    let told = is_done.clone();
    world.spawn(0, async move |context| {
        let cells = Cells::Entries { has_counts: false, place: &|_, _| Ok(0) };
        let plan = Plan { whole, old: parts(old), new: parts(new), cells };
        plan.run(&context.worker, async |span| context.sleep(span).await).await.unwrap();
        told.set(true);
    });
    is_done
}

fn spread(world: &mut World, map: [VarId; 3]) {
    let is_done = start_spread(world, map);
    world.run_until("the spread", |_| is_done.get()).unwrap();
}

fn state(world: &World, host: HostId) -> &State {
    world.node(NodeId(host.0)).unwrap().state(host).unwrap().state()
}

/// Starts a spread, and holds up the last pass of its copy for 400 ms.
fn stall_in_freeze(world: &mut World, map: [VarId; 3]) {
    start_spread(world, map);
    let freeze = Freeze::key(HostId(1));
    world
        .run_until("the freeze", |it| state(it, HostId(1)).version(freeze) > Timestamp(1))
        .unwrap();
    world.hold(|it| matches!(it.request(), Some(Request::Snapshot(it)) if **it == Message::Pace));
    world.run_for(ms(400));
}

/// A consumer of the feed follows the new part only from the switch on, and would miss an earlier removal.
#[test]
fn a_copy_expires_only_after_the_switch() {
    let is_there_before_and_after = || {
        let world = &mut World::ready(3, 1, 1).unwrap();
        let map @ [_, old, new] = map_of_one(world);
        let due = Due::At(world.wall_time(NodeId(1)) + ms(200));
        transact(world, async move |tx| {
            tx.read(old.at(ENTRY)).await?;
            tx.expire(old.at(ENTRY), due)
        });
        let is_there = |world: &World| {
            state(world, new.host).cell(new.at(ENTRY)).is_some_and(|it| it.content.weight() > 0)
        };
        stall_in_freeze(world, map);
        let before = is_there(world);
        world.release();
        world.run_for(ms(3000));
        [before, is_there(world)]
    };
    assert_eq!(is_there_before_and_after(), [true, false]);
    assert_eq!(rules::CopiesAwaitTheSwitch.broken_in(is_there_before_and_after), [false, false]);
}

/// Whenever the session does not read the list of parts, it is taken to remember the old one.
#[test]
fn no_remembered_list_of_parts_makes_an_entry_missing() {
    let finds = |writes: bool| {
        let world = &mut World::ready(3, 1, 1).unwrap();
        let map @ [whole, old, _] = map_of_one(world);
        spread(world, map);
        let has_found = Rc::new(Cell::new(false));
        let told = has_found.clone();
        world.spawn(0, async move |context| {
            let body = async |tx: &Tx, _: &_| {
                let cell = match tx.layout_generation()? {
                    Some(_) => old.at(ENTRY),
                    None => tx.read(whole.head()).await?.refs()[0].at(ENTRY),
                };
                if writes {
                    tx.write(cell, Value::default())
                } else {
                    try_join(tx.read(cell), tx.read(cell.var.at(ENTRY + 1))).await.map(drop)
                }
            };
            told.set(context.call_with_timer_events(body, ms(5000)).await.is_some());
        });
        world.run_for(ms(5000));
        has_found.get()
    };
    assert_eq!([false, true].map(finds), [true; 2]);
    assert_eq!(
        rules::RememberedLayoutsAreDoubted.broken_in(|| [false, true].map(finds)),
        [false; 2]
    );
}

#[test]
fn a_parked_call_leaves_a_part_whose_deletion_its_host_has_forgotten() {
    let world = &mut World::ready(3, 2, 1).unwrap();
    let map @ [whole, old, _] = map_of_one(world);
    let has_ended = Rc::new(Cell::new(false));
    let told = has_ended.clone();
    world.spawn(1, async move |context| {
        let body = async |tx: &Tx, _: &_| match tx.layout_generation()? {
            Some(_) => tx.read(old.at(ENTRY)).await.and_then(|_| Err(tx.retry())),
            None => tx.read(whole.head()).await,
        };
        told.set(context.call_with_timer_events(body, ms(3_600_000)).await.is_some());
    });
    world.run_for(ms(100));
    world.inflict(Fault::PauseWorker(1));
    world.inflict(Fault::Disconnect(1));
    spread(world, map);
    for _ in 0..=Freeze::DELETIONS_KEPT {
        let other = map_of_one(world);
        spread(world, other);
    }
    world.inflict(Fault::ResumeWorker(1));
    world.run_until("the call to end", |_| has_ended.get()).unwrap();
}

/// The entry has 200 ms to live, and is renewed every 20 ms. The first renewal after the freeze is slow.
#[test]
fn an_entry_does_not_expire_because_its_renewal_waits_for_a_freeze() {
    let survives = |stall: u64, lingers: u64| {
        let world = &mut World::ready(3, 1, 1).unwrap();
        let map @ [whole, old, _] = map_of_one(world);
        let is_there = Rc::new(Cell::new(true));
        let told = is_there.clone();
        world.spawn(0, async move |context| {
            let has_lingered = Cell::new(false);
            let renew = async |tx: &Tx, _: &_| {
                tx.layout_generation()?;
                let cell = tx.read(whole.head()).await?.refs()[0].at(ENTRY);
                if cell.var != old && !has_lingered.replace(true) {
                    context.sleep(ms(lingers)).await;
                }
                Ok(tx.read(cell).await?.weight() > 0
                    && tx.expire(cell, Due::After(ms(200))).is_ok())
            };
            while context.call_with_timer_events(renew, ms(5000)).await.unwrap() {
                context.sleep(ms(20)).await;
            }
            told.set(false);
        });
        stall_in_freeze(world, map);
        world.run_for(ms(stall - 400));
        world.release();
        world.run_for(ms(3000));
        assert!(state(world, old.host).variable(old).is_none());
        is_there.get()
    };
    assert!(survives(400, 300));
    // Only the mover's extension covers a renewal that is slower than the host's reprieve.
    let outlasts_reprieve = || survives(1800, 2400);
    assert_eq!(
        [outlasts_reprieve(), rules::FreezesStopDelays.broken_in(outlasts_reprieve)],
        [true, false]
    );
}

/// The mover stands still for 3.5 s, at each millisecond of its last steps in turn.
#[test]
fn a_renewal_outlasts_a_mover_that_is_held_up_near_its_end() {
    for millis in 0.. {
        let world = &mut World::ready(3, 2, 1).unwrap();
        let map @ [whole, old, _] = map_of_one(world);
        let renew = |world: &mut World| {
            transact_as(world, 1, async move |tx| {
                let cell = tx.read(whole.head()).await?.refs()[0].at(ENTRY);
                Ok(tx.read(cell).await?.weight() > 0
                    && tx.expire(cell, Due::After(ms(200))).is_ok())
            })
        };
        let has_switched = |world: &World| state(world, old.host).variable(old).is_none();
        assert!(renew(world));
        stall_in_freeze(world, map);
        world.release();
        world.run_for(ms(millis));
        world.inflict(Fault::PauseWorker(0));
        world.run_for(ms(100));
        if has_switched(world) {
            return assert!(millis > 0);
        }
        world.run_for(ms(3400));
        world.inflict(Fault::ResumeWorker(0));
        world.run_until("the switch", has_switched).unwrap();
        world.run_for(ms(300));
        assert!(renew(world), "it expired after a pause at {millis} ms");
    }
}

/// The entry's time passes during the freeze. Its host then changes its leader before the renewal comes.
#[test]
fn a_renewal_that_waited_for_a_freeze_outlasts_failovers() {
    for (is_killed, failovers) in [(false, 1), (true, 1), (false, 3)] {
        let world = &mut World::ready(5, 5, 1).unwrap();
        let map @ [whole, old, new] = map_of_one(world);
        let part = if is_killed { old } else { new };
        let is_there = |world: &mut World, due: Option<Due>| {
            transact_as(world, 4, async move |tx| {
                let cell = tx.read(whole.head()).await?.refs()[0].at(ENTRY);
                Ok(tx.read(cell).await?.weight() > 0
                    && due.is_none_or(|it| tx.expire(cell, it).is_ok()))
            })
        };
        let soon = |world: &mut World| Some(Due::At(world.wall_time(NodeId(5)) + ms(200)));
        let fail_over = |world: &mut World| {
            let leader = world.leader(part.host).unwrap();
            world.inflict(Fault::Kill(leader));
            world.run_until("a new leader", |it| it.leader(part.host).is_some()).unwrap();
            world.inflict(Fault::Restart(leader, tessel_sim::Comeback::Intact));
        };
        let due = soon(world);
        assert!(is_there(world, due));
        stall_in_freeze(world, map);
        if is_killed {
            world.inflict(Fault::KillWorker(0));
        }
        world.release();
        let record = |world: &World| state(world, old.host).version(Freeze::key(old.host));
        let frozen = record(world);
        world.run_until("the freeze to end", |world| record(world) != frozen).unwrap();
        for _ in 0..failovers {
            world.run_for(ms(1000));
            fail_over(world);
        }
        world.run_for(ms(300));
        let due = soon(world);
        assert!(is_there(world, due), "it expired before its renewal could commit");

        // A later failover gives no reprieve.
        world.run_for(ms(300));
        assert!(is_there(world, Some(Due::After(ms(4000)))));
        world.run_for(ms(3900));
        fail_over(world);
        world.run_for(ms(1000));
        assert!(!is_there(world, None));
    }
}

/// The expiry is a date, or the mover is killed.
#[test]
fn a_renewal_outlasts_a_freeze_however_that_ends() {
    let survives = |is_date: bool, is_killed: bool| {
        let world = &mut World::ready(3, 2, 1).unwrap();
        let map @ [whole, old, new] = map_of_one(world);
        let due = |world: &mut World, length| match is_date {
            true => Due::At(world.wall_time(NodeId(1)) + length),
            false => Due::After(length),
        };
        let renew = |world: &mut World, length| {
            let due = due(world, length);
            transact_as(world, 1, async move |tx| {
                let cell = tx.read(whole.head()).await?.refs()[0].at(ENTRY);
                Ok(tx.read(cell).await?.weight() > 0 && tx.expire(cell, due).is_ok())
            })
        };
        assert!(renew(world, ms(200)));
        stall_in_freeze(world, map);
        if is_killed {
            world.inflict(Fault::KillWorker(0));
        }
        world.release();
        let record = |world: &World| state(world, old.host).version(Freeze::key(old.host));
        let frozen = record(world);
        world.run_until("the freeze to end", |world| record(world) != frozen).unwrap();
        world.run_for(ms(300));
        let has_survived = renew(world, ms(200));
        world.run_for(ms(2000));
        let part = if is_killed { old } else { new };
        assert_eq!(state(world, part.host).cell(part.at(ENTRY)).unwrap().content.weight(), 0);
        has_survived
    };
    let all = || [(true, false), (true, true), (false, true)].map(|(a, b)| survives(a, b));
    assert_eq!([all(), rules::RenewalsOutlastFreezes.broken_in(all)], [[true; 3], [false; 3]]);
}

#[test]
#[should_panic(expected = "the entry is still there")]
fn known_issue_an_entry_expires_though_its_map_is_spread_again_and_again() {
    let world = &mut World::ready(3, 1, 1).unwrap();
    let [whole, mut old, mut new] = map_of_one(world);
    transact(world, async move |tx| {
        tx.read(old.at(ENTRY)).await?;
        tx.expire(old.at(ENTRY), Due::After(ms(200)))
    });
    let end = world.now() + ms(10_000);
    while world.now() < end {
        spread(world, [whole, old, new]);
        let next = transact(world, async move |tx| {
            let next = tx.create(old.host, Shape::Table)?;
            tx.write(VarId::root(old.host).at(9), Value::new(b"", vec![next])).map(|()| next)
        });
        (old, new) = (new, next);
    }
    let entry = transact(world, async move |tx| tx.read(old.at(ENTRY)).await);
    assert_eq!(entry.weight(), 0, "the entry is still there");
}

/// Leaves arrays of one counter as a spread from host 1 to host 2 does. Returns the key that a handle on each
/// element has, with its array's own variable.
fn moved_arrays(world: &mut World, count: usize) -> Vec<(Key, VarId)> {
    transact(world, async move |tx| {
        let mut all = Vec::new();
        for _ in 0..count {
            let whole = tx.create(HostId(1), Shape::One(Content::Value(Value::default())))?;
            let fill = Content::Value(Value::new(b"", vec![whole]));
            let first = tx.create(HostId(1), Shape::Array { len: 0, fill })?;
            let part = tx.create(HostId(2), Shape::Array { len: 1, fill: Content::Count(7) })?;
            tx.write(whole.head(), list(&[part], &[first]))?;
            all.push((first.head(), whole));
        }
        let wholes = Value::new(b"", all.iter().map(|it| it.1).collect());
        tx.write(VarId::root(HostId(1)).at(9), wholes).map(|()| all)
    })
}

#[test]
fn a_call_that_meets_many_spread_arrays_does_not_back_off() {
    for reads_lists in [false, true] {
        let world = &mut World::ready(3, 1, 1).unwrap();
        let (arrays, began) = (moved_arrays(world, 40), world.now());
        transact(world, async move |tx| {
            for &(element, whole) in &arrays {
                if reads_lists {
                    tx.note_moved(
                        whole,
                        &Moved::stored_in(&tx.read(whole.head()).await?).unwrap().into(),
                    )?;
                }
                assert_eq!(tx.count(tx.locate(element)).await?, 7);
            }
            Ok(())
        });
        let attempts = world.history().calls.last().unwrap().attempts.len();
        assert!(world.now() - began < ms(4000) && (attempts == 1 || !reads_lists), "{attempts}");
    }
}

#[test]
fn a_slow_reader_of_a_kept_element_ends_on_a_cut() {
    let (world, busy) = (&mut World::ready(3, 2, 1).unwrap(), VarId::root(HostId(2)).head());
    let (element, _) = moved_arrays(world, 1)[0];
    world.repeat(1, [Step::Sleep(ms(10)), Step::Set(busy)], ms(5000));
    let is_on_cut = Rc::new(Cell::new(None));
    let told = is_on_cut.clone();
    world.spawn(0, async move |context| {
        let body = async |tx: &Tx, _: &_| {
            tx.read(busy).await?;
            context.sleep(ms(300)).await;
            tx.count(tx.locate(element)).await.map(|count| (count, tx.is_on_cut()))
        };
        told.set(context.call_with_timer_events(body, ms(5000)).await);
    });
    world.run_for(ms(5000));
    assert_eq!(is_on_cut.get(), Some((7, true)));
}
