//! Reading a copied variable adds no host to a transaction, and writing one is not starved.

use tessel_sim::KindStep::*;
use tessel_sim::deferred::Deferred;
use tessel_sim::rules;
use tessel_wire::Value;
use tessel_worker::Copied;

use super::jobs::transact_as;
use super::*;

pub fn create(world: &mut World, hosts: &[u32]) -> Verdict<Key> {
    let hosts = hosts.iter().copied().map(HostId).collect();
    let steps = [Create(HostId(1), Shape::Bag), Kind(CreateCopied(HostId(1), hosts))];
    Ok(world.create(0, steps)?[1].head())
}

/// The hosts of the commit that these steps make on worker 0, whose home is host 1.
fn hosts_of(world: &mut World, steps: &[Step]) -> Verdict<Vec<HostId>> {
    let call = world.complete(0, steps)?;
    let history = world.history();
    let mut commits = history.commits.values();
    Ok(commits.find(|it| it.attempt.0 == call && it.timestamp().is_some()).unwrap().hosts.clone())
}

#[test]
fn a_read_adds_no_host_wherever_it_comes_in_a_body() {
    tell(|world| {
        let keys = [create(world, &[2, 3])?, create(world, &[2, 3])?];
        let [read, other] = keys.map(|key| move || Kind(ReadCopied(key)));
        for steps in [
            vec![read(), Set(B)],
            vec![read(), Append(B)],
            vec![Append(B), read()],
            vec![read(), other(), Set(B)],
        ] {
            for changed in keys {
                world.complete(2, [Kind(SetCopied(changed))])?;
                // The first call finds its cached value out of date, and the second does not.
                assert_eq!(hosts_of(world, &steps)?, [B.host()], "{steps:?}");
                assert_eq!(hosts_of(world, &steps)?, [B.host()], "{steps:?}");
            }
        }
        Ok(())
    });
}

#[test]
fn a_host_with_no_copy_gets_one() {
    tell(|world| {
        let key = create(world, &[])?;
        let steps = [Kind(ReadCopied(key)), Set(C)];
        assert_eq!(hosts_of(world, &steps)?, [A.host(), C.host()]);
        assert_eq!(hosts_of(world, &steps)?, [C.host()]);
        world.complete(1, [Kind(SetCopied(key))])?;
        assert_eq!(hosts_of(world, &steps)?, [C.host()]);
        Ok(())
    });
}

#[test]
fn neither_a_writer_nor_a_reader_is_starved() {
    tell(|world| {
        let key = create(world, &[2, 3])?;
        let counters = [1, 2, 3].map(|host| Create(HostId(host), Shape::One(Content::Count(0))));
        let adds = world.create(0, counters)?.into_iter().map(|var| Add(var.head(), 1));
        let reads = Vec::from_iter([Kind(ReadCopied(key))].into_iter().chain(adds));
        let writes = [Kind(SetCopied(key))];
        assert!(commits_under(world, &reads, ms(300), &writes)?.attempts.len() <= 4);
        assert!(commits_under(world, &writes, ms(300), &reads)?.attempts.len() <= 8);
        Ok(())
    });
}

#[test]
fn a_write_among_a_crowd_of_readers_drives_no_call_to_take_locks() {
    let mut world = World::ready_on(tessel_sim::Hardware::plain(3, 24), 0).unwrap();
    let key = create(&mut world, &[2, 3]).unwrap();
    let first = world.history().calls.len();
    for worker in 1..24 {
        let [here, there] = [B, C].map(|key| Set(key.var.at(worker as u64)));
        world.repeat(worker, [Kind(ReadCopied(key)), here, there], ms(200));
    }
    world.run_for(ms(100));
    let writer = world.complete(0, [Kind(SetCopied(key))]).unwrap();
    world.run_for(ms(200));
    assert_eq!(the_call(&world, writer).attempts.len(), 1);
    assert!(world.history().calls[first..].iter().all(|call| call.attempts.len() <= 2));
    world.judge(Fences::MustGo).unwrap();
}

/// Some readers read the copy's value and not just its stamp. Others keep losing a variable, and so rerun with locks.
#[test]
fn a_write_is_brief_whatever_its_readers_do() {
    let is_brief = || {
        let mut world = World::ready_on(tessel_sim::Hardware::plain(3, 24), 0).unwrap();
        let read = Kind(ReadCopied(create(&mut world, &[2, 3]).unwrap()));
        let Kind(ReadCopied(key)) = read else { unreachable!() };
        for worker in 1..24 {
            let [here, there] = [B, C].map(|key| key.var.at(worker as u64));
            let steps = match worker % 2 {
                0 => vec![Append(here), read.clone(), Set(there)],
                _ => vec![read.clone(), Append(C), Sleep(ms(120))],
            };
            if worker % 2 == 0 || worker < 6 {
                world.repeat(worker, steps, ms(400));
            }
        }
        world.run_for(ms(290));
        let writer = world.complete(0, [Kind(SetCopied(key))]).unwrap();
        world.judge(Fences::MayStay).unwrap();
        let write = the_call(&world, writer);
        write.attempts.len() == 1 && write.ended() - write.began < ms(15)
    };
    assert!(is_brief());
    assert!(!rules::WritersOfCopiesAwaitReaders.broken_in(is_brief));
    assert!(!rules::SteadyCopiesAreNotLocked.broken_in(is_brief));
}

/// The writer waits for a reader on two hosts, whose decision is held up.
#[test]
fn a_reader_on_one_host_passes_a_writer_that_is_waiting() {
    tell(|world| {
        let key = create(world, &[2, 3])?;
        let on_one_host = [Kind(ReadCopied(key)), Set(B.var.at(1))];
        world.complete(1, on_one_host.clone())?;
        world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
        world.complete(2, [Kind(ReadCopied(key)), Set(B), Set(C)])?;
        assert!(!ends_within(world, ms(15), 0, &[Kind(SetCopied(key))]));
        assert!(ends_within(world, ms(10), 1, &on_one_host));
        world.release();
        Ok(())
    });
}

/// A reader's decision is held up, as it may be under overload or in an outage.
#[test]
fn a_writer_outwaits_a_slow_reader_but_does_not_hold_up_the_others_for_a_stuck_one() {
    for (held, is_refused) in [(ms(250), false), (ms(600), true)] {
        tell(|world| {
            let key = create(world, &[2, 3])?;
            world.hold(|packet| {
                let request = packet.request();
                packet.to == NodeId(2)
                    && matches!(request, Some(Request::Decide(..) | Request::QueryAndFence(_)))
                    || packet.from == NodeId(2)
                        && matches!(request, Some(Request::QueryAndFence(_)))
            });
            world.complete(2, [Kind(ReadCopied(key)), Set(B), Set(C)])?;
            let commits = world.history().commits.len();
            let writer = world.call(0, [Kind(SetCopied(key))]);
            world.run_for(held);
            world.release();
            world.run_until("the write", |world| the_call(world, writer).end.is_some())?;
            assert_eq!(world.history().commits.len() > commits + 1, is_refused);
            Ok(())
        });
    }
}

#[test]
fn a_change_wakes_a_crowd_of_claims_in_turn_but_no_item_waits_for_that() {
    for items in [0, 50] {
        tell(|world| {
            let key = create(world, &[2, 3])?;
            let jobs = Items::Bag(world.create(0, [Create(B.host(), Shape::Bag)])?[0]);
            let claim = [Kind(ReadCopied(key)), Later(Deferred::Take(vec![jobs], Vec::new()))];
            let calls = Vec::from_iter((0..60).map(|_| world.call(1, claim.clone())));
            let count = |world: &World, is: fn(&Call) -> bool| {
                calls.iter().filter(|&&call| is(&the_call(world, call))).count()
            };
            world.run_for(ms(50));
            world.complete(0, [Kind(SetCopied(key))])?;
            world.complete(0, vec![Put(jobs); items])?;
            world.run_for(ms(15));
            assert_eq!(count(world, |call| call.end.is_some()), items);
            assert!(items > 0 || (16..40).contains(&count(world, |call| call.attempts.len() > 1)));
            world.run_for(ms(50));
            assert_eq!(count(world, |call| call.attempts.len() > 1), calls.len());
            Ok(())
        });
    }
}

#[test]
fn a_copy_that_was_unreachable_is_used_in_a_later_outage_of_the_others() {
    let world = &mut World::ready(7, 1, 0).unwrap();
    let var = transact_as(world, 0, async |tx| {
        let var = Copied::create(tx, HostId(3), &[HostId(6)], &b"on"[..].into())?;
        tx.write(A, Value::new(b"", vec![var.0])).map(|()| var)
    });
    transact_as(world, 0, async move |tx| var.read(tx).await);
    for host in [3, 6, 3].map(HostId) {
        let majority = world.map().hosts[&host][..2].to_vec();
        majority.into_iter().for_each(|node| world.inflict(Fault::Kill(node)));
        assert_eq!(transact_as(world, 0, async move |tx| var.read(tx).await).bytes(), b"on");
        world.settle().unwrap();
    }
}
