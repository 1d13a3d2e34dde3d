//! Reading a copied variable adds no host to a transaction, and writing one is not starved.

use tessel_sim::KindStep::*;
use tessel_sim::deferred::Deferred;
use tessel_wire::Value;
use tessel_worker::{Copied, Copies, HostCopy, Stop, Tx};

use super::jobs::transact_as;
use super::*;

fn create(world: &mut World, hosts: &[u32]) -> Verdict<Key> {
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

/// A variable has its root on host 2, and a copy on host 1. It is set to "new", and `lose` then does to the copy on
/// host 1 what an override can. Returns what a running worker there reads, once `again` has been written.
fn read_after_an_override(
    lose: impl AsyncFn(&Tx, Copied, &[HostCopy]) -> Result<(), Stop> + 'static,
    again: &'static [u8],
) -> Value {
    let world = &mut World::ready(3, 2, 0).unwrap();
    let var = transact_as(world, 1, async |tx| {
        let var = Copied::create(tx, B.host(), &[A.host()], &b"old"[..].into())?;
        tx.write(B, Value::new(b"", vec![var.0])).map(|()| var)
    });
    transact_as(world, 1, async move |tx| var.write(tx, b"new"[..].into()).await);
    transact_as(world, 0, async move |tx| var.read(tx).await);
    transact_as(world, 1, async move |tx| {
        lose(tx, var, Copies::listed_in(&tx.read(var.0.head()).await?).unwrap().all()).await
    });
    transact_as(world, 0, async move |tx| var.read(tx).await);
    transact_as(world, 1, async move |tx| var.write(tx, again.into()).await);
    transact_as(world, 0, async move |tx| var.read(tx).await)
}

#[test]
fn a_value_that_one_copy_has_lost_reaches_its_readers_when_it_is_written_again() {
    let lose_write = async |tx: &Tx, _, copies: &[HostCopy]| {
        tx.take(copies[0].stamp, tx.count(copies[0].stamp).await?).await?;
        tx.write(copies[0].value, b"old"[..].into())
    };
    let story = || read_after_an_override(lose_write, b"new");
    assert_eq!(story().bytes(), b"new");
    assert_eq!(tessel_sim::rules::WritesLevelCopies.broken_in(story).bytes(), b"old");
}

/// Host 6 gains a copy, and the root's host then comes back from two disks that are older than that.
#[test]
fn a_write_reaches_a_copy_that_an_override_has_made_its_root_forget() {
    let reads = || {
        let world = &mut World::ready(7, 7, 0).unwrap();
        let steps = [Create(B.host(), Shape::Bag), Kind(CreateCopied(B.host(), Vec::new()))];
        let key = world.create(4, steps).unwrap()[1].head();
        let ops_of = |world: &mut World, worker, steps: &[Step]| {
            let call = world.complete(worker, steps).unwrap();
            the_call(world, call).attempts.last().unwrap().ops.clone()
        };
        let elsewhere = VarId::root(HostId(6)).head();
        let read = |world: &mut World| {
            ops_of(world, 5, &[Kind(ReadCopied(key)), Set(elsewhere)]).remove(0)
        };
        world.run_for(ms(500));
        let nodes @ [gone, old @ ..] = &[2, 3, 4].map(NodeId);
        old.iter().for_each(|&node| world.inflict(Fault::BackUp(node)));
        let [_, mut last] = [(); 2].map(|()| read(world));
        nodes.iter().for_each(|&node| world.inflict(Fault::Kill(node)));
        old.iter().for_each(|&node| world.inflict(Fault::Restart(node, Comeback::OldAnyway)));
        world.run_for(ms(4000));
        for host in (0..=7).map(HostId) {
            world.tell_nodes(&tessel_wire::worker::Request::Override { host, gone: *gone });
        }
        world.run_for(ms(5000));
        [(); 2].map(|()| {
            ops_of(world, 4, &[Kind(SetCopied(key))]);
            std::mem::replace(&mut last, read(world)) != last
        })
    };
    assert_eq!(reads(), [true; 2], "the worker read a copy that no write reaches");
    assert_eq!(tessel_sim::rules::WritesListOrphans.broken_in(reads), [false; 2]);
}

/// A variable has its root on host 2. Host 6 gains a copy, which worker 5 reads. Then `lost` comes back from two disks
/// that are older than that.
fn lose_a_new_copy_at(lost: HostId) -> (World, Copied) {
    let mut world = World::ready(7, 7, 0).unwrap();
    // As in a spread, a worker makes calls of its own.
    world.expect_spreads();
    let var = transact_as(&mut world, 4, async |tx| {
        let var = Copied::create(tx, B.host(), &[], &b"old"[..].into())?;
        tx.write(B, Value::new(b"", vec![var.0])).map(|()| var)
    });
    world.run_for(ms(500));
    let nodes = world.map().hosts[&lost].to_vec();
    nodes[1..].iter().for_each(|&node| world.inflict(Fault::BackUp(node)));
    for _ in 0..2 {
        read_beside_host_6(&mut world, 5, var);
    }
    assert_eq!(listed(&mut world, var).len(), 2);
    nodes.iter().for_each(|&node| world.inflict(Fault::Kill(node)));
    nodes[1..].iter().for_each(|&node| world.inflict(Fault::Restart(node, Comeback::OldAnyway)));
    world.run_for(ms(4000));
    for host in (0..=7).map(HostId) {
        world.tell_nodes(&tessel_wire::worker::Request::Override { host, gone: nodes[0] });
    }
    world.run_for(ms(5000));
    (world, var)
}

fn read_beside_host_6(world: &mut World, worker: usize, var: Copied) -> Value {
    transact_as(world, worker, async move |tx| {
        let beside = VarId::root(HostId(6)).head();
        tx.read(beside).await?;
        let value = var.read(tx).await?;
        tx.write(beside, value.clone()).map(|()| value)
    })
}

fn listed(world: &mut World, var: Copied) -> Vec<HostCopy> {
    let root = transact_as(world, 4, async move |tx| tx.read(var.0.head()).await);
    Copies::listed_in(&root).unwrap().all().to_vec()
}

fn write_as_release_0_3_beside_an_orphan() -> (World, Copied) {
    let (mut world, var) = lose_a_new_copy_at(B.host());
    let [copy] = listed(&mut world, var)[..] else { panic!("the root has not forgotten a copy") };
    transact_as(&mut world, 4, async move |tx| {
        tx.add(copy.stamp, 1).and(tx.write(copy.value, b"by 0.3"[..].into()))
    });
    (world, var)
}

#[test]
#[should_panic(expected = "the worker read its orphan")]
fn known_issue_a_write_by_release_0_3_reaches_an_orphan() {
    let (mut world, var) = write_as_release_0_3_beside_an_orphan();
    assert_eq!(
        read_beside_host_6(&mut world, 5, var).bytes(),
        b"by 0.3",
        "the worker read its orphan"
    );
}

#[test]
fn a_write_reaches_an_orphan_though_release_0_3_has_written_first() {
    let (mut world, var) = write_as_release_0_3_beside_an_orphan();
    transact_as(&mut world, 4, async move |tx| var.write(tx, b"new"[..].into()).await);
    assert_eq!(read_beside_host_6(&mut world, 5, var).bytes(), b"new");

    // Later writes ask no host that has no copy.
    world.hold(|packet| {
        let Some(Request::Query(_, query)) = packet.request() else { return false };
        query.asks().iter().any(|ask| ![2, 6].contains(&ask.key.host().0))
    });
    for value in [b"1", b"2"] {
        transact_as(&mut world, 4, async move |tx| var.write(tx, value[..].into()).await);
    }
}

#[test]
#[should_panic(expected = "the write asked a host that has no copy")]
fn known_issue_a_variable_that_is_newer_than_an_override_needs_only_its_own_hosts() {
    let (mut world, _) = lose_a_new_copy_at(B.host());
    let var = transact_as(&mut world, 4, async |tx| {
        let var = Copied::create(tx, B.host(), &[], &b"old"[..].into())?;
        tx.write(B, Value::new(b"", vec![var.0])).map(|()| var)
    });
    let asked = Rc::new(Cell::new(false));
    let witness = asked.clone();
    world.hold(move |packet| {
        if let Some(Request::Query(_, query)) = packet.request() {
            witness.set(witness.get() || query.asks().iter().any(|it| it.key.host() != B.host()));
        }
        false
    });
    transact_as(&mut world, 4, async move |tx| var.write(tx, b"new"[..].into()).await);
    assert!(!asked.get(), "the write asked a host that has no copy");
}

#[test]
fn a_listed_copy_that_an_override_has_lost_stops_no_call_and_is_made_again() {
    for (first_reader, value) in [(None, b"new"), (Some(5), b"old"), (Some(3), b"old")] {
        let (mut world, var) = lose_a_new_copy_at(HostId(6));
        let world = &mut world;
        // A body that has read the root goes by that, and not by its session's list.
        let read = transact_as(world, 2, async move |tx| {
            let _ = tx.read_many(&[var.0.head(), VarId::root(HostId(6)).head()]).await?;
            var.read(tx).await
        });
        assert_eq!(read.bytes(), b"old");
        if first_reader.is_none() {
            transact_as(world, 4, async move |tx| var.write(tx, value[..].into()).await);
        }
        for _ in 0..5 {
            assert_eq!(read_beside_host_6(world, first_reader.unwrap_or(5), var).bytes(), value);
            world.run_for(ms(1100));
        }
        // The collector must know that the root refers to the new copy.
        world.run_for(ms(300_000));
        let [_, copy] = listed(world, var)[..] else { panic!("host 6 has no copy") };
        assert_eq!(transact_as(world, 4, async move |tx| tx.read(copy.value).await).bytes(), value);
        transact_as(world, 4, async move |tx| var.write(tx, b"last"[..].into()).await);
        assert_eq!(read_beside_host_6(world, 5, var).bytes(), b"last");
    }
}
