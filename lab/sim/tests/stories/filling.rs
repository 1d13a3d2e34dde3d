//! A node runs out of disk or memory.

use tessel_io::Fullness;
use tessel_wire::capacity::{Resource, Shortage};
use tessel_worker::Error;

use super::*;

fn bag_of_one(world: &mut World) -> Verdict<Items> {
    let bag = Items::Bag(world.create(0, [Create(A.host(), Shape::Bag)])?[0]);
    world.complete(0, [Put(bag)]).map(|_| bag)
}

/// The shortage for which a put is refused, or `None` if it commits.
fn refusal(world: &mut World, bag: Items) -> Verdict<Option<Shortage>> {
    let call = world.complete(2, [Put(bag)])?;
    match the_call(world, call).end {
        Some((_, End::Done)) => Ok(None),
        Some((_, End::Error(Error::Full(shortage)))) => Ok(Some(shortage)),
        other => panic!("the put ended as {other:?}"),
    }
}

#[test]
fn a_short_leader_or_follower_stops_puts_and_not_takes_until_it_has_room() {
    let resources = [Resource::Memory, Resource::Disk].into_iter();
    for (node, resource) in resources.flat_map(|it| [(ONE, it), (NodeId(2), it)]) {
        tell(|world| {
            let bag = bag_of_one(world)?;
            if resource == Resource::Disk {
                world.inflict(Fault::Fill(NodeId(3), Fullness::Short(resource)));
            }
            world.inflict(Fault::Fill(node, Fullness::Short(resource)));
            for wait in [ms(20), ms(10_000)] {
                world.run_for(wait);
                assert_eq!(refusal(world, bag)?, Some(Shortage { node, resource }));
            }
            assert!(ends_within(world, ms(100), 2, &[Pop(bag), Read(A)]));
            world.inflict(Fault::Fill(node, Fullness::Roomy));
            world.run_for(ms(20));
            assert_eq!(refusal(world, bag)?, None);
            Ok(())
        });
    }
}

#[test]
fn a_short_disk_stops_puts_only_once_the_host_needs_its_node() {
    for (node, is_killed) in [(ONE, true), (NodeId(2), true), (NodeId(2), false)] {
        tell(|world| {
            let (bag, resource) = (bag_of_one(world)?, Resource::Disk);
            world.inflict(Fault::Fill(node, Fullness::Short(resource)));
            world.run_for(ms(1000));
            assert_eq!(refusal(world, bag)?, None);
            world.inflict(match is_killed {
                true => Fault::Kill(NodeId(3)),
                false => Fault::Fill(NodeId(3), Fullness::Exhausted),
            });
            world.run_for(ms(3000));
            assert_eq!(refusal(world, bag)?, Some(Shortage { node, resource }));
            Ok(())
        });
    }
}

#[test]
fn a_shortage_outlasts_a_leader_and_not_its_own_node() {
    for (killed, is_refused) in [(ONE, true), (NodeId(2), false)] {
        tell(|world| {
            let bag = bag_of_one(world)?;
            world.inflict(Fault::Fill(NodeId(2), Fullness::Short(Resource::Memory)));
            world.run_for(ms(20));
            world.inflict(Fault::Kill(killed));
            assert!(refusal(world, bag)?.is_some());
            world.run_for(ms(3500));
            assert_eq!(refusal(world, bag)?.is_some(), is_refused);
            Ok(())
        });
    }
}

#[test]
fn the_others_go_on_without_a_node_whose_disk_is_exhausted() {
    for node in [ONE, NodeId(2)] {
        tell(|world| {
            let bag = bag_of_one(world)?;
            world.inflict(Fault::Fill(node, Fullness::Exhausted));
            for wait in [ms(4000), ms(20_000)] {
                world.run_for(wait);
                assert_eq!(refusal(world, bag)?, None);
            }
            Ok(())
        });
    }
}

/// Every node has a replica of both hosts, so the transaction makes no node any fuller.
#[test]
#[should_panic(expected = "the consumer was refused")]
fn known_issue_a_consumer_stores_its_result_on_another_host_that_is_short() {
    tell(|world| {
        let bag = bag_of_one(world)?;
        world.inflict(Fault::Fill(ONE, Fullness::Short(Resource::Memory)));
        world.run_for(ms(20));
        let call = world.complete(2, [Pop(bag), Set(B)])?;
        let is_refused = matches!(the_call(world, call).end, Some((_, End::Error(Error::Full(_)))));
        assert!(!is_refused, "the consumer was refused");
        Ok(())
    });
}

#[test]
fn a_dead_nodes_replica_is_rebuilt_where_there_is_room() {
    for short in [4, 5].map(NodeId) {
        let world = &mut World::ready(5, 1, 0).unwrap();
        let holds = |world: &World, node| world.map().hosts[&A.host()].contains(&node);
        assert!(!holds(world, short));
        world.inflict(Fault::Fill(short, Fullness::Short(Resource::Disk)));
        world.inflict(Fault::Kill(NodeId(3)));
        world.run_until("the repair", |world| !holds(world, NodeId(3))).unwrap();
        assert!(!holds(world, short), "the short node was given a replica");
    }
}
