//! An override that loses the end of a host's log harms nothing that has survived.

use std::cell::RefCell;

use tessel_sim::KindStep::*;
use tessel_sim::deferred::Deferred;
use tessel_sim::{Order, rules};
use tessel_wire::reclaim::Residence;
use tessel_wire::{ClusterMap, Standing, Value, worker};
use tessel_worker::{Copied, Copies, HostCopy, Stop, Store, Tx};

use super::jobs::transact_as;
use super::*;

pub fn give_override(world: &mut World, gone: NodeId) {
    for host in Vec::from_iter(world.map().hosts.keys().copied()) {
        world.tell_nodes(&worker::Request::Override { host, gone });
    }
    world.run_for(ms(5000));
}

/// Takes `host` back to before `lost`, on two old disks. Returns the third node, for which they now wait.
pub fn roll_back(world: &mut World, host: HostId, lost: impl FnOnce(&mut World)) -> NodeId {
    world.run_for(ms(500));
    let nodes = world.map().hosts[&host].to_vec();
    nodes[1..].iter().for_each(|&node| world.inflict(Fault::BackUp(node)));
    lost(world);
    nodes.iter().for_each(|&node| world.inflict(Fault::Kill(node)));
    nodes[1..].iter().for_each(|&node| world.inflict(Fault::Restart(node, Comeback::OldAnyway)));
    world.run_for(ms(4000));
    nodes[0]
}

/// A variable whose root is on host 2, and which has a copy on host 6.
fn world_with_copy() -> (World, Copied) {
    let mut world = World::ready(7, 7, 0).unwrap();
    // As in a spread, a worker makes calls of its own.
    world.expect_spreads();
    let var = transact_as(&mut world, 4, async |tx| {
        let var = Copied::create(tx, B.host(), &[HostId(6)], &b"old"[..].into())?;
        tx.write(B, Value::new(b"", vec![var.0])).map(|()| var)
    });
    (world, var)
}

pub fn write(world: &mut World, var: Copied, value: &'static [u8]) {
    transact_as(world, 4, async move |tx| var.write(tx, value.into()).await);
}

/// Worker 5 reads the variable beside host 6 and at its root's host, before and after a reader has had time to mend it.
pub fn reads(world: &mut World, var: Copied) -> Vec<Value> {
    let mut values = Vec::new();
    for _ in 0..3 {
        values.push(read_beside_host_6(world, 5, var));
        values.push(transact_as(world, 4, async move |tx| {
            tx.read(B).await?;
            var.read(tx).await
        }));
        world.run_for(ms(1100));
    }
    values.dedup();
    values
}

#[test]
fn copies_agree_whichever_host_has_lost_a_write() {
    for (lost, value) in [(B.host(), b"old"), (HostId(6), b"new")] {
        let story = || {
            let (mut world, var) = world_with_copy();
            let gone = roll_back(&mut world, lost, |world| {
                write(world, var, b"new");
                read_beside_host_6(world, 5, var);
                world.run_for(ms(500));
            });
            give_override(&mut world, gone);
            (reads(&mut world, var), listed(&mut world, var).len())
        };
        assert_eq!(story(), (vec![value[..].into()], 2));
        assert!(rules::OverridesVoidCopies.broken_in(story).0.len() > 1);
        assert!(rules::OverridesSkipTerms.broken_in(story).0.len() > 1);
    }
}

/// Host 6 has its replicas on nodes 6, 7 and 1.
#[test]
fn an_override_waits_for_no_other_host_and_one_that_was_down_follows_it_before_it_serves() {
    let story = || {
        let (mut world, var) = world_with_copy();
        let down = world.map().hosts[&HostId(6)].to_vec();
        let gone = roll_back(&mut world, B.host(), |world| {
            write(world, var, b"new");
            read_beside_host_6(world, 5, var);
            world.run_for(ms(500));
            down.iter().for_each(|&node| world.inflict(Fault::Kill(node)));
        });
        give_override(&mut world, gone);
        let own = transact_as(&mut world, 4, async move |tx| {
            tx.read(B).await?;
            var.read(tx).await
        });
        assert_eq!(own.bytes(), b"old");
        down.iter().for_each(|&node| world.inflict(Fault::Restart(node, Comeback::Intact)));
        read_beside_host_6(&mut world, 5, var)
    };
    assert_eq!(story().bytes(), b"old");
    assert_eq!(rules::OverridesArePassedOn.broken_in(story).bytes(), b"new");
}

#[test]
fn a_call_that_is_parked_on_a_dropped_copy_is_woken() {
    for lost in [B.host(), HostId(6)] {
        let story = || {
            let (mut world, var) = world_with_copy();
            let seen = Rc::new(RefCell::new(None));
            let result = seen.clone();
            let gone = roll_back(&mut world, lost, |world| {
                write(world, var, b"new");
                // Node 5 outlives both overrides.
                world.spawn(4, async move |context| {
                    let body = async |tx: &Tx, _: &_| {
                        tx.read(VarId::root(HostId(6)).at(1)).await?;
                        let value = var.read(tx).await?;
                        if value.bytes() == b"last" { Ok(value) } else { Err(tx.retry()) }
                    };
                    result.replace(context.call_with_timer_events(body, ms(60_000)).await);
                });
                world.run_for(ms(500));
            });
            give_override(&mut world, gone);
            write(&mut world, var, b"last");
            world.run_for(ms(1000));
            seen.borrow().is_some()
        };
        assert!(story(), "after host {lost} went back");
        assert!(!rules::DroppedCopiesWake.broken_in(story));
    }
}

/// A reader's commit is undecided at host 6 when that hears of the override. If the copy went at once, a write could
/// come between that reader's read and its commit.
#[test]
fn a_void_copy_is_closed_until_its_undecided_transactions_have_ended() {
    let (mut world, var) = world_with_copy();
    let copy = listed(&mut world, var)[1].stamp.var;
    read_beside_host_6(&mut world, 5, var);
    world.hold(|packet| {
        matches!(packet.request(), Some(Request::Decide(..) | Request::QueryAndFence(_)))
            || matches!(packet.reply(), Some(Reply::Undecided(..)))
    });
    transact_as(&mut world, 4, async move |tx| {
        tx.read(VarId::root(HostId(6)).at(1)).await?;
        tx.write(VarId::root(HostId(7)).at(1), var.read(tx).await?)
    });
    let gone = roll_back(&mut world, B.host(), |_| {});
    give_override(&mut world, gone);
    assert_eq!(world.residence(copy), Residence::Live);
    let has_read = Rc::new(Cell::new(false));
    let result = has_read.clone();
    world.spawn(5, async move |context| {
        let body = async |tx: &Tx, _: &_| Ok(tx.count(copy.head()).await.is_ok());
        result.set(context.call_with_timer_events(body, ms(60_000)).await == Some(true));
    });
    world.run_for(ms(1000));
    world.release();
    world.run_for(ms(3000));
    assert_eq!((world.residence(copy), has_read.get()), (Residence::Gone, false));
}

/// Host 2 loses the commit that moved a handle on one of its variables to host 6, and with it that host's place in the list.
#[test]
fn a_variable_that_outlives_an_override_is_kept_for_a_name_on_another_host() {
    let story = || {
        let world = &mut World::ready(7, 7, 0).unwrap();
        let (name, other_name) = (B.var.at(1), VarId::root(HostId(6)).at(1));
        let var = transact_as(world, 4, async move |tx| {
            let var = tx.create(B.host(), Shape::One(Content::Count(0)))?;
            tx.write(name, Value::new(b"", vec![var])).map(|()| var)
        });
        let gone = roll_back(world, B.host(), |world| {
            transact_as(world, 4, async move |tx| tx.write(other_name, tx.read(name).await?));
            world.run_for(ms(500));
        });
        give_override(world, gone);
        world.inflict(Fault::Order(Order::GoneAnyway(gone)));
        transact_as(world, 4, async move |tx| tx.write(name, Value::default()));
        world.run_for(ms(120_000));
        let kept = world.residence(var);
        transact_as(world, 4, async move |tx| tx.write(other_name, Value::default()));
        world.run_for(ms(120_000));
        [kept, world.residence(var)]
    };
    assert_eq!(story(), [Residence::Live, Residence::Gone]);
    assert_eq!(rules::OverridesVoidLists.broken_in(story)[0], Residence::Gone);
}

/// A deferred take moves a handle on a variable of host 7 from a bag of host 2 to host 6. Only host 2 lists that, and loses it.
fn pass_on_and_lose() -> Residence {
    let world = &mut World::ready(7, 7, 0).unwrap();
    let bag = Items::Bag(world.create(4, [Create(B.host(), Shape::Bag)]).unwrap()[0]);
    world.complete(4, [Make(HostId(7))]).unwrap();
    let var = world.history().handles.last().unwrap().var;
    world.complete(4, [Post(0, bag), Discard(0)]).unwrap();
    let take = |world: &mut World, stores| {
        world.complete(4, [Later(Deferred::Take(vec![bag], stores))]).unwrap();
        world.complete(4, [Discard(0)]).unwrap();
        world.run_for(ms(500));
    };
    let cell = Store::Cell(VarId::root(HostId(6)).at(1));
    let gone = roll_back(world, B.host(), |world| take(world, vec![cell]));
    give_override(world, gone);
    world.inflict(Fault::Order(Order::GoneAnyway(gone)));
    take(world, Vec::new());
    world.run_for(ms(300_000));
    world.residence(var)
}

#[test]
fn so_is_a_variable_of_another_host_that_a_lost_take_passed_on() {
    assert_eq!(pass_on_and_lose(), Residence::Live);
    let untold = rules::OverridesArePassedOn.broken_in(pass_on_and_lose);
    assert_eq!(untold, Residence::Gone);
}

/// The nodes that were given the order crash as soon as they have a leader, before it has logged anything of its own. The third
/// node is then rebuilt, so no second order is needed.
#[test]
fn an_override_outlives_the_processes_that_were_given_it() {
    let (mut world, var) = world_with_copy();
    let gone = roll_back(&mut world, B.host(), |world| {
        write(world, var, b"new");
        world.run_for(ms(500));
    });
    let mark = |world: &World, node| {
        let state = world.node(node).and_then(|it| it.state(B.host())).unwrap();
        state.state().version(Key::override_mark(B.host()))
    };
    let ordered = world.map().hosts[&B.host()][1..].to_vec();
    world.tell_nodes(&worker::Request::Override { host: B.host(), gone });
    // A leader has its first entry committed in the very step in which it follows the override.
    while ordered.iter().all(|&node| mark(&world, node).0 == 1) {
        assert!(world.step(world.now() + ms(5000)));
    }
    ordered.iter().for_each(|&node| world.inflict(Fault::PowerOff(node)));
    // No other host may have the news in its log, or in its node's memory.
    let others = Vec::from_iter(world.nodes().into_iter().filter(|&it| world.node(it).is_some()));
    others.iter().for_each(|&node| world.inflict(Fault::Kill(node)));
    world.run_for(ms(100));
    others
        .iter()
        .chain(&ordered)
        .for_each(|&it| world.inflict(Fault::Restart(it, Comeback::Intact)));
    world.inflict(Fault::Restart(gone, Comeback::Empty));
    world.run_for(ms(5000));
    assert_eq!(reads(&mut world, var), [b"old"[..].into()]);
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
    assert_eq!(rules::WritesLevelCopies.broken_in(story).bytes(), b"old");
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
    assert_eq!(rules::OverridesArePassedOn.broken_in(reads), [false; 2]);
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
    let gone = roll_back(&mut world, lost, |world| {
        for _ in 0..2 {
            read_beside_host_6(world, 5, var);
        }
        assert_eq!(listed(world, var).len(), 2);
    });
    give_override(&mut world, gone);
    (world, var)
}

pub fn read_beside_host_6(world: &mut World, worker: usize, var: Copied) -> Value {
    transact_as(world, worker, async move |tx| {
        let beside = VarId::root(HostId(6)).head();
        tx.read(beside).await?;
        let value = var.read(tx).await?;
        tx.write(beside, value.clone()).map(|()| value)
    })
}

pub fn listed(world: &mut World, var: Copied) -> Vec<HostCopy> {
    let root = transact_as(world, 4, async move |tx| tx.read(var.0.head()).await);
    Copies::listed_in(&root).unwrap().all().to_vec()
}

fn write_only_the_listed_copy() -> (World, Copied) {
    let (mut world, var) = lose_a_new_copy_at(B.host());
    let [copy] = listed(&mut world, var)[..] else { panic!("the root has not forgotten a copy") };
    transact_as(&mut world, 4, async move |tx| {
        tx.add(copy.stamp, 1).and(tx.write(copy.value, b"listed"[..].into()))
    });
    (world, var)
}

#[test]
fn no_reader_uses_a_copy_that_its_root_has_forgotten() {
    let (mut world, var) = write_only_the_listed_copy();
    assert_eq!(
        read_beside_host_6(&mut world, 5, var).bytes(),
        b"listed",
        "the worker read a forgotten copy"
    );
}

#[test]
fn writes_after_an_override_reach_every_reader_and_ask_no_host_that_has_no_copy() {
    let (mut world, var) = write_only_the_listed_copy();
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
fn a_variable_that_is_newer_than_an_override_needs_only_its_own_hosts() {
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

/// The directory loses the commit by which a node joined, so only that node's own map remembers it.
#[test]
fn a_node_whose_join_the_directory_has_lost_is_still_a_member() {
    let (world, joiner) = (&mut World::ready(3, 3, 0).unwrap(), NodeId(4));
    let gone = roll_back(world, HostId::DIRECTORY, |world| {
        world.inflict(Fault::Order(Order::Join));
        world.run_for(ms(2000));
    });
    world.tell_nodes(&worker::Request::Override { host: HostId::DIRECTORY, gone });
    world.run_for(ms(1500));
    let leader = world.leader(HostId::DIRECTORY).and_then(|it| world.node(it)).unwrap();
    let stored = leader.state(HostId::DIRECTORY).unwrap().state().cell(ClusterMap::KEY).cloned();
    let Some(Content::Value(stored)) = stored.map(|it| it.content) else { panic!("no map") };
    let stored: ClusterMap = tessel_wire::frame::decode(stored.bytes()).expect("no map");
    assert!(stored.members.contains_key(&joiner));

    world.inflict(Fault::Order(Order::Stand(joiner, Standing::Drained)));
    world.run_until("the order to be taken", |world| world.map().epoch > stored.epoch).unwrap();
}

/// No node that has a replica of host 6 hears of the override, and worker 5 reaches only those.
#[test]
#[should_panic(expected = "the variable had two values")]
fn known_issue_copies_agree_though_the_network_splits_just_as_the_order_is_given() {
    let (mut world, var) = world_with_copy();
    let gone = roll_back(&mut world, B.host(), |world| {
        write(world, var, b"new");
        read_beside_host_6(world, 5, var);
        world.run_for(ms(500));
    });
    let beyond = world.map().hosts[&HostId(6)].to_vec();
    world.keep_in_place(4);
    world.keep_in_place(5);
    world.hold(move |packet| beyond.contains(&packet.from) != beyond.contains(&packet.to));
    give_override(&mut world, gone);
    let near = transact_as(&mut world, 4, async move |tx| {
        tx.read(B).await?;
        var.read(tx).await
    });
    assert_eq!(near.bytes(), b"old");
    assert_eq!(read_beside_host_6(&mut world, 5, var), near, "the variable had two values");
}
