//! A cluster keeps its kind, and one on several machines never gives a machine two votes in a host.

use tessel_sim::{Hardware, Order, catching, rules};
use tessel_wire::Standing;

use super::*;

const TWO: NodeId = NodeId(2);
const THREE: NodeId = NodeId(3);
const FOUR: NodeId = NodeId(4);

fn tell_on(nodes: usize, layout: &'static str, story: impl Fn(&mut World) -> Verdict) -> Verdict {
    let mut world = World::ready_on(Hardware { layout, ..Hardware::plain(nodes, 3) }, 0)?;
    world.complete(0, [Set(A)])?;
    story(&mut world)?;
    world.judge(Fences::MayStay)
}

/// Node 4 is on the machine of node 3, and takes its replicas over.
#[test]
fn a_replica_that_leaves_loses_its_vote_before_its_neighbour_gets_one() {
    let story = |world: &mut World| {
        assert!(world.map().hosts[&A.host()].contains(&THREE));
        world.inflict(Fault::Order(Order::Stand(THREE, Standing::Drained)));
        world.run_until("the move to end", |world| world.map().replicas_on(THREE).count() == 0)?;
        assert!(world.map().hosts[&A.host()].contains(&FOUR));
        Ok(())
    };
    tell_on(4, "abcc", story).unwrap();
    let verdict = rules::VotersKeepApart.broken_in(|| catching(|| tell_on(4, "abcc", story)));
    assert!(verdict.is_err_and(|it| it.evidence.contains("two voters on one machine")));
}

#[test]
fn a_lost_machines_replicas_go_to_no_machine_that_has_one() {
    for standing in [Standing::Gone, Standing::Drained] {
        let story = |world: &mut World| {
            world.inflict(Fault::Kill(THREE));
            world.run_for(ms(1000));
            world.inflict(Fault::Order(Order::Stand(THREE, standing)));
            world.run_for(ms(60_000));
            assert!(ends_within(world, ms(1000), 0, &[Set(A)]));
            assert_eq!(world.map().hosts[&A.host()], [ONE, TWO, THREE]);
            world.inflict(Fault::Order(Order::Join));
            world.run_until("a repair", |world| world.map().replicas_on(THREE).count() == 0)
        };
        tell_on(4, "abca", story).unwrap_or_else(|it| panic!("{standing:?}: {it}"));
    }
}

#[test]
fn a_cluster_on_one_machine_takes_nodes_only_from_it_and_keeps_its_replicas() {
    for (nodes, layout, members, count) in [(3, "aaaab", 4, 3), (1, "", 4, 1), (2, "", 5, 1)] {
        let story = |world: &mut World| {
            for _ in 0..3 {
                world.inflict(Fault::Order(Order::Join));
                world.run_for(ms(3000));
            }
            assert_eq!(world.map().members.len(), members);
            assert!(world.map().hosts.values().all(|replicas| replicas.len() == count));
            Ok(())
        };
        tell_on(nodes, layout, story).unwrap();
    }
}
