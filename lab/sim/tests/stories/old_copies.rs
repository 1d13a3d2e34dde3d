//! Copied variables that release 0.3 made. The ids of their copies do not follow from the root's.

use tessel_wire::Value;
use tessel_worker::{Copied, Error, Stop};

use super::jobs::transact_as;
use super::*;

/// Has worker 1 make one with its root on the first of `hosts`.
fn create(world: &mut World, hosts: &'static [u32]) -> Copied {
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
#[should_panic(expected = "the read needed the root's host")]
fn known_issue_one_is_read_by_a_new_worker_while_its_makers_host_is_down() {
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
