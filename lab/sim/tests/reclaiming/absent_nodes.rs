//! What is kept, and what is still deleted, while nodes or hosts are away.

use crate::*;

#[test]
fn absent_referrer_keeps() {
    needs(rules::AbsentReferrerKeeps, 2, |world| {
        make(world, 0, 1)?;
        transact(world, 0, [Pass(0, B), Discard(0)])?;
        world.inflict(Fault::PowerOff(TWO));
        world.run_for(PROMISED);
        Ok(())
    });
}

#[test]
fn a_dead_node_whose_workers_have_moved_holds_nothing_up() {
    holds(3, |world| {
        make(world, 2, 1)?;
        let cycle = litter(world, 0, [1, 3])?;
        world.inflict(Fault::Kill(THREE));
        world.run_for(PROMISED);
        assert_eq!(cycle.map(|var| world.residence(var)), [Residence::Gone; 2]);
        Ok(())
    });
}

#[test]
fn cycles_are_collected_while_a_host_is_away() {
    holds(6, |world| {
        let older = litter(world, 0, [1, 2])?;
        world.inflict(Fault::PowerOff(NodeId(5)));
        world.inflict(Fault::PowerOff(NodeId(6)));
        world.run_for(MINUTE);
        assert_eq!(world.leader(HostId(5)), None);
        let newer = litter(world, 0, [1, 2])?;
        world.run_for(PROMISED);
        assert!(older.iter().all(|&var| world.residence(var) != Residence::Live));
        assert_eq!(newer.map(|var| world.residence(var)), [Residence::Gone; 2]);
        Ok(())
    });
}

#[test]
fn requests_go_round_two_nodes_that_cannot_talk() {
    holds(3, |world| {
        let kept = plant(world, 0, 3, B)?;
        let cycle = litter(world, 0, [2, 3])?;
        world.inflict(Fault::Cut(vec![TWO, THREE], vec![TWO, THREE]));
        world.run_for(PROMISED);
        assert_eq!(world.residence(kept), Residence::Live);
        assert_eq!(cycle.map(|var| world.residence(var)), [Residence::Gone; 2]);
        Ok(())
    });
}

/// Nothing that the lost nodes' workers or hosts have had to do with is deleted, and all else is.
#[test]
fn older_garbage_that_never_involved_an_absent_host_is_deleted() {
    for away in [[1, 2], [5, 6]] {
        for seed in 0..3 {
            let mut world = World::ready(6, 0, seed).unwrap();
            let is_away = |node: &&NodeId| away.contains(&node.0);
            let stays = |host: &HostId| {
                !away.contains(&host.0)
                    && world.map().hosts[host].iter().filter(is_away).count() < 2
            };
            let hosts: Vec<_> = (1..=6).map(HostId).filter(stays).collect();
            let (key, worker) =
                (VarId::root(hosts[0]).at(0), world.start_worker(NodeId(hosts[0].0)));
            let cycle = [0, 1].map(|nth| make(&mut world, worker, hosts[nth].0).unwrap());
            let steps = [Tie(0, 1), Tie(1, 0), Pass(0, key), Discard(0), Discard(1)];
            transact(&mut world, worker, steps).unwrap();
            world.run_for(MINUTE);
            away.into_iter().for_each(|node| world.inflict(Fault::PowerOff(NodeId(node))));
            world.run_for(5 * MINUTE);
            transact(&mut world, worker, [Set(key)]).unwrap();
            world.run_for(PROMISED);
            assert!(world.map().hosts.keys().any(|&host| world.leader(host).is_none()));
            assert_eq!(cycle.map(|var| world.residence(var)), [Residence::Gone; 2]);
            world.judge(Fences::MayStay).unwrap();
        }
    }
}
