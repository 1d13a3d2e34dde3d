//! Copied variables that earlier releases made. Their copies have ordinary ids, so no host would drop them.

use std::cell::RefCell;

use tessel_sim::rules;
use tessel_wire::Value;
use tessel_worker::{Copied, Error, Stop, Tx};

use super::jobs::transact_as;
use super::overrides::{give_override, listed, read_beside_host_6, reads, roll_back, write};
use super::*;

/// Has worker 1 make one with its root on the first of `hosts`.
fn create(world: &mut World, hosts: &'static [u32]) -> Copied {
    // As in a spread, a worker makes calls of its own.
    world.expect_spreads();
    transact_as(world, 1, async move |tx| {
        let mut refs = Vec::new();
        for &host in hosts {
            for content in [Content::Count(0), Content::Value(b"on"[..].into())] {
                refs.push(tx.create(HostId(host), Shape::One(content))?);
            }
        }
        refs.sort();
        let root =
            tx.create(HostId(hosts[0]), Shape::One(Content::Value(Value::new(b"", refs))))?;
        tx.write(A, Value::new(b"", vec![root])).map(|()| Copied(root))
    })
}

#[test]
fn one_that_has_been_read_still_takes_the_largest_value_for_its_hosts() {
    let world = &mut World::ready(7, 2, 0).unwrap();
    let var = create(world, &[3, 1, 2, 4, 5, 6, 7]);
    for worker in 0..2 {
        transact_as(world, worker, async move |tx| var.read(tx).await);
    }
    world.settle().unwrap();
    transact_as(world, 0, async move |tx| var.write(tx, vec![0; 1 << 20][..].into()).await);
}

#[test]
fn one_is_read_by_a_new_worker_while_its_makers_host_is_down() {
    let world = &mut World::ready(7, 2, 0).unwrap();
    let var = create(world, &[4, 1]);
    transact_as(world, 1, async move |tx| var.read(tx).await);
    world.settle().unwrap();
    let majority = world.map().hosts[&HostId(4)][..2].to_vec();
    majority.into_iter().for_each(|node| world.inflict(Fault::Kill(node)));
    let read = transact_as(world, 0, async move |tx| match var.read(tx).await {
        Err(Stop::Error(Error::Unreachable(_))) => panic!("the read needed the root's host"),
        read => read,
    });
    assert_eq!(read.bytes(), b"on");
}

fn disposables(world: &mut World, var: Copied) -> Vec<u32> {
    let stamps = listed(world, var).into_iter().map(|it| it.stamp.var);
    stamps.filter(|it| it.is_disposable()).map(|it| it.host.0).collect()
}

fn seven_nodes() -> World {
    World::ready(7, 7, 0).unwrap()
}

#[test]
fn its_first_reader_replaces_all_its_copies() {
    let world = &mut seven_nodes();
    let var = create(world, &[2, 4, 6]);
    let copies = listed(world, var);
    assert_eq!(disposables(world, var), []);
    assert_eq!(reads(world, var), [b"on"[..].into()]);
    assert_eq!((disposables(world, var), listed(world, var).len()), (vec![4, 6], 3));
    // A reader that has the old list must not go on with a copy that no write reaches.
    for old in copies.into_iter().filter(|it| it.stamp.host() != B.host()) {
        let read = transact_as(world, 4, async move |tx| Ok(tx.read(old.value).await));
        assert_eq!(read, Err(Error::NotFound(old.value).into()));
    }
    write(world, var, b"off");
    assert_eq!(read_beside_host_6(world, 5, var).bytes(), b"off");
}

#[test]
fn a_reader_that_is_parked_on_a_replaced_copy_is_woken() {
    let story = || {
        let world = &mut World::ready(7, 7, 0).unwrap();
        let var = create(world, &[2, 6]);
        let (old, has_woken) = (listed(world, var)[1].value, Rc::new(Cell::new(false)));
        let result = has_woken.clone();
        world.spawn(4, async move |context| {
            let body = async |tx: &Tx, _: &_| match tx.read(old).await {
                Ok(_) => Err(tx.retry()),
                Err(_) => Ok(()),
            };
            result.set(context.call_with_timer_events(body, ms(60_000)).await.is_some());
        });
        world.run_for(ms(500));
        // The news is lost with its leader, so the next one must still know of the copy.
        world.hold(|packet| matches!(packet.reply(), Some(Reply::News(..))));
        read_beside_host_6(world, 0, var);
        world.inflict(Fault::Kill(NodeId(6)));
        world.held().clear();
        world.release();
        world.run_for(ms(2000));
        has_woken.get()
    };
    assert!(story());
    assert!(!rules::DroppedCopiesWake.broken_in(story));
}

#[test]
fn an_override_before_its_first_read_leaves_readers_one_value() {
    for (lost, value) in [(B.host(), &b"on"[..]), (HostId(6), b"off")] {
        let story = || {
            let world = &mut seven_nodes();
            let var = create(world, &[2, 6]);
            let copies = listed(world, var);
            let gone = roll_back(world, lost, |world| {
                // The library's own write would replace the copies first.
                let copies = copies.clone();
                transact_as(world, 4, async move |tx| {
                    copies.iter().try_for_each(|it| {
                        tx.add(it.stamp, 1).and(tx.write(it.value, b"off"[..].into()))
                    })
                });
                world.run_for(ms(500));
            });
            give_override(world, gone);
            // The first attempt replaces the copies, and may then rerun. What its body was shown counts too.
            let shown = Rc::new(RefCell::new(Vec::new()));
            let noted = shown.clone();
            transact_as(world, 5, async move |tx| {
                tx.read(VarId::root(HostId(6)).head()).await?;
                var.read(tx).await.map(|value| noted.borrow_mut().push(value))
            });
            let mut values = [shown.take(), reads(world, var)].concat();
            values.dedup();
            values
        };
        assert_eq!(story(), [value.into()]);
        assert!(rules::OutdatedCopiesAreNotRead.broken_in(story).len() > 1);
    }
}
