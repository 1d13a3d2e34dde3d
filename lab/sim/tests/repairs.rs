//! Stories of nodes that cannot keep up, and are replaced with no operator.

use tessel_io::Fullness;
use tessel_sim::Step::*;
use tessel_sim::check::Verdict;
use tessel_sim::check::residue::Fences;
use tessel_sim::history::End;
use tessel_sim::{Comeback, Fault, Hardware, Order, World, ms};
use tessel_wire::placement::Wish;
use tessel_wire::worker::{Request, Response};
use tessel_wire::{HostId, Key, NodeId, Standing, VarId};

const A: Key = VarId::root(HostId(1)).at(0);
const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);
const THREE: NodeId = NodeId(3);

/// Host 1 is on nodes 1 to 3, and worker 3 is on node 4, which is spare.
fn tell(story: impl Fn(&mut World) -> Verdict) {
    let world = &mut World::ready(4, 4, 1).unwrap();
    world.complete(3, [Append(A)]).unwrap();
    story(world).and_then(|()| world.judge(Fences::MayStay)).unwrap();
}

fn is_served(world: &mut World) -> Verdict {
    let call = world.complete(3, [Append(A)])?;
    assert!(matches!(world.history().calls[call].end, Some((_, End::Done))));
    Ok(())
}

fn commits_within_a_second(world: &mut World) -> bool {
    let call = world.call(3, [Append(A)]);
    world.run_for(ms(1000));
    matches!(world.history().calls[call].end, Some((_, End::Done)))
}

/// Stops `node` cleanly. The simulator starts it again a second later.
fn stop(world: &mut World, node: NodeId) -> Verdict {
    world.inflict(Fault::Retire(node));
    world.run_until("the node to stop", |world| world.node(node).is_none())
}

#[test]
fn a_restart_ten_seconds_after_a_death_needs_nothing_from_the_dead_node() {
    for (dead, restarted) in [(1, 2), (2, 1), (3, 2)] {
        tell(|world| {
            world.inflict(Fault::PowerOff(NodeId(dead)));
            world.run_for(ms(10_000));
            world.inflict(Fault::Kill(NodeId(restarted)));
            world.inflict(Fault::Restart(NodeId(restarted), Comeback::Intact));
            is_served(world)
        });
    }
}

#[test]
fn a_node_that_is_told_to_stop_has_a_dead_neighbour_replaced_first() {
    for (dead, stopped) in [(1, 2), (2, 1), (3, 2)] {
        tell(|world| {
            world.inflict(Fault::PowerOff(NodeId(dead)));
            stop(world, NodeId(stopped))?;
            assert!(!world.map().hosts[&A.host()].contains(&NodeId(dead)));
            is_served(world)
        });
    }
}

#[test]
fn a_reboot_after_a_clean_stop_moves_nothing_unless_it_takes_too_long() {
    tell(|world| {
        stop(world, ONE)?;
        world.inflict(Fault::Isolate(ONE));
        world.run_for(ms(40_000));
        assert_eq!(world.map().epoch, 1);
        world.run_for(ms(20_000));
        assert_eq!(world.map().replicas_on(ONE).count(), 0);
        Ok(())
    });
}

#[test]
fn nodes_that_are_shut_down_together_wait_for_no_repair() {
    tell(|world| {
        let began = world.now();
        [ONE, TWO].into_iter().try_for_each(|node| stop(world, node))?;
        assert!(world.now() - began < ms(1500) && world.map().epoch == 1);
        Ok(())
    });
}

#[test]
fn a_node_that_keeps_crashing_is_replaced_once_and_gets_its_host_back_when_it_stays_up() {
    tell(|world| {
        let mut epochs = Vec::new();
        for _second in 0..30 {
            world.inflict(Fault::Kill(ONE));
            world.inflict_after(ms(100), Fault::Restart(ONE, Comeback::Intact));
            world.run_for(ms(1000));
            epochs.push(world.map().epoch);
        }
        assert_eq!((world.map().replicas_on(ONE).count(), epochs[9]), (0, epochs[29]));
        world.run_until("its host to go home", |world| world.leader(A.host()) == Some(ONE))
    });
}

/// The others forget its crashes. Node 1 must stay out even when a second failure leaves no other spare.
#[test]
fn it_stays_out_though_all_the_others_lose_power() {
    for (life_ms, second_failure) in [(1000, None), (8000, None), (8000, Some(Fault::Pause(TWO)))] {
        tell(|world| {
            let crash = |world: &mut World| {
                world.inflict(Fault::Kill(ONE));
                world.inflict_after(ms(100), Fault::Restart(ONE, Comeback::Intact));
                world.run_for(ms(life_ms));
            };
            (0..15).for_each(|_| crash(world));
            for node in [TWO, THREE, NodeId(4)] {
                world.inflict(Fault::Kill(node));
                world.inflict(Fault::Restart(node, Comeback::Intact));
            }
            second_failure.iter().for_each(|fault| world.inflict_after(ms(2000), fault.clone()));
            for _ in 0..15 {
                crash(world);
                assert!(world.map().absent.contains(&ONE), "it is back in service");
            }
            world.inflict(Fault::Resume(TWO));
            world.run_until("its host to go home", |world| world.leader(A.host()) == Some(ONE))
        });
    }
}

/// Restarts node 1 in each of these seconds in which it has a replica, and returns those.
fn crash_with_replicas(world: &mut World, seconds: u32) -> Vec<u32> {
    let mut crashes = Vec::new();
    for second in 0..seconds {
        if world.map().replicas_on(ONE).next().is_some() {
            world.inflict(Fault::Kill(ONE));
            world.inflict_after(ms(100), Fault::Restart(ONE, Comeback::Intact));
            crashes.push(second);
        }
        world.run_for(ms(1000));
    }
    crashes
}

#[test]
fn a_node_on_probation_takes_a_dead_ones_place_if_no_other_can() {
    tell(|world| {
        assert!(crash_with_replicas(world, 90).last() < Some(&70));
        world.inflict(Fault::PowerOff(TWO));
        world.run_for(ms(12_000));
        assert_eq!(world.map().replicas_on(TWO).count(), 0);
        Ok(())
    });
}

#[test]
fn a_node_that_crashes_whenever_it_has_a_replica_is_tried_less_and_less_often() {
    tell(|world| {
        let crashes = crash_with_replicas(world, 380);
        assert_eq!(crashes.chunk_by(|a, b| a + 1 == *b).count(), 4, "{crashes:?}");
        stop(world, ONE)?;
        world.run_for(ms(10_000));
        assert_eq!(world.leader(A.host()), Some(ONE), "a clean restart ends the wait");
        Ok(())
    });
}

#[test]
fn so_is_one_whose_supervisor_is_slow_to_restart_it() {
    tell(|world| {
        let mut crashes = 0;
        for _ in 0..60 {
            if world.map().replicas_on(ONE).next().is_some() {
                world.inflict(Fault::Kill(ONE));
                world.inflict_after(ms(15_000), Fault::Restart(ONE, Comeback::Intact));
                crashes += 1;
            }
            world.run_for(ms(20_000));
        }
        assert!(crashes <= 20, "it had replicas at {crashes} looks of 60");
        stop(world, ONE)
    });
}

#[test]
fn a_pair_that_has_restarted_takes_a_spare_in_place_of_its_dead_member() {
    tell(|world| {
        world.inflict(Fault::Order(Order::Stand(NodeId(4), Standing::Drained)));
        world.run_until("the drain", |world| world.map().replicas_on(NodeId(4)).count() == 0)?;
        world.inflict(Fault::Isolate(NodeId(4)));
        world.run_for(ms(60_000));
        world.inflict(Fault::PowerOff(THREE));
        stop(world, ONE)?;
        world.inflict(Fault::Heal);
        world.run_for(ms(15_000));
        assert_eq!(world.map().replicas_on(THREE).count(), 0);
        Ok(())
    });
}

/// The faults that make the disk of `node` hang for a hundred seconds, and fill it.
fn stuck_disks(node: NodeId) -> [Fault; 2] {
    [Fault::StallDisk(node, ms(100_000)), Fault::Fill(node, Fullness::Exhausted)]
}

/// The cluster is idle, so no commit shows that the disk is stuck.
#[test]
fn no_restart_waits_for_a_node_whose_disk_is_stuck() {
    for (nodes, stuck, restarted) in
        [(3, ONE, TWO), (3, THREE, ONE), (4, ONE, TWO), (4, THREE, TWO)]
    {
        for (fault, is_clean) in stuck_disks(stuck).iter().flat_map(|it| [(it, true), (it, false)])
        {
            let world = &mut World::ready(nodes, 4, 1).unwrap();
            world.inflict(fault.clone());
            if is_clean {
                world.run_for(ms(if matches!(fault, Fault::Fill(..)) { 1000 } else { 15_000 }));
                stop(world, restarted).unwrap();
            } else {
                world.run_for(ms(if nodes == 3 { 45_000 } else { 25_000 }));
                world.inflict(Fault::Kill(restarted));
                world.inflict(Fault::Restart(restarted, Comeback::Intact));
            }
            world.run_for(ms(3000));
            assert!(commits_within_a_second(world), "{nodes} nodes, {fault:?}, clean: {is_clean}");
        }
    }
}

#[test]
fn a_node_whose_disk_is_stuck_stays_out_of_service_until_it_can_write() {
    for fault in [Fault::StallDisk(ONE, ms(250_000)), Fault::Fill(ONE, Fullness::Exhausted)] {
        tell(|world| {
            world.inflict(fault.clone());
            world.run_for(ms(25_000));
            let epoch = world.map().epoch;
            for _power_cut in 0..20 {
                for node in [TWO, THREE, NodeId(4)] {
                    world.inflict(Fault::Kill(node));
                    world.inflict(Fault::Restart(node, Comeback::Intact));
                }
                world.run_for(ms(11_050));
            }
            assert_eq!((world.map().replicas_on(ONE).count(), world.map().epoch), (0, epoch));
            world.inflict(Fault::Fill(ONE, Fullness::Roomy));
            world.run_until("its host to go home", |world| world.leader(A.host()) == Some(ONE))
        });
    }
}

#[test]
fn no_node_is_replaced_for_a_hiccup_or_for_a_fault_that_most_disks_share() {
    let hiccup = vec![Fault::StallDisk(THREE, ms(8000))];
    let shared = |kind: usize| (1..=4).map(|it| stuck_disks(NodeId(it))[kind].clone()).collect();
    for faults in [hiccup, shared(0), shared(1)] {
        let world = &mut World::ready(4, 4, 1).unwrap();
        faults.iter().for_each(|fault| world.inflict(fault.clone()));
        world.call(3, [Append(A)]);
        for second in 0..110 {
            world.run_for(ms(1000));
            assert!(world.map().absent.is_empty(), "after {second} s of {faults:?}");
            assert!(!world.is_paired(ONE), "after {second} s of {faults:?}");
        }
    }
}

#[test]
fn a_hiccup_of_one_disk_does_not_make_a_node_that_stops_one_of_a_pair() {
    for fault in [Fault::StallDisk(THREE, ms(6000)), Fault::SlowFlushes(THREE, ms(1200))] {
        let world = &mut World::ready(3, 4, 1).unwrap();
        world.inflict(fault);
        world.call(3, [Append(A)]);
        stop(world, TWO).unwrap();
        world.inflict(Fault::Isolate(TWO));
        world.run_for(ms(20_000));
        is_served(world).unwrap();
    }
}

/// Nodes on quick links, of which node 3 receives only 1 Mbit/s.
fn beside_slow_link(nodes: usize) -> World {
    let hardware = Hardware { mbit_per_second: Some(1000), ..Hardware::plain(nodes, 1) };
    let mut world = World::ready_on(hardware, 1).unwrap();
    world.slow_links_to(THREE, 1);
    world
}

/// Writes to host 1 at this rate.
fn write_for(world: &mut World, seconds: u64, kbit_per_second: usize) {
    for _ in 0..20 * seconds {
        world.call(0, [Fill(A, kbit_per_second * 1000 / 8 / 20)]);
        world.run_for(ms(50));
    }
}

#[test]
fn no_drain_waits_for_a_replica_that_trails() {
    for drained in [THREE, TWO] {
        let world = &mut beside_slow_link(4);
        write_for(world, 5, 1300);
        world.inflict(Fault::Order(Order::Stand(drained, Standing::Drained)));
        write_for(world, 20, 1300);
        assert_eq!(Vec::from_iter(world.map().replicas_on(drained)), [], "node {drained}");
    }
}

#[test]
fn a_replica_is_replaced_only_if_it_is_far_too_slow() {
    for (nodes, kbit_per_second, is_replaced) in
        [(4, 1300, false), (4, 4000, true), (3, 4000, false)]
    {
        let world = &mut beside_slow_link(nodes);
        write_for(world, 45, kbit_per_second);
        assert_eq!(!world.map().hosts[&A.host()].contains(&THREE), is_replaced);
        assert_eq!(world.map().epoch > 1, is_replaced);
    }
}

/// The snapshot would take minutes either way.
#[test]
fn so_it_is_while_it_receives_a_snapshot() {
    for (kbit_per_second, is_replaced) in [(300, false), (4000, true)] {
        let world = &mut beside_slow_link(4);
        world.slow_links_to(THREE, 1000);
        for nth in 1..=400 {
            world.complete(0, [Fill(A.var.at(nth), 50_000)]).unwrap();
        }
        world.slow_links_to(THREE, 1);
        world.inflict(Fault::Kill(THREE));
        world.inflict(Fault::Restart(THREE, Comeback::Empty));
        write_for(world, 70, kbit_per_second);
        assert_eq!(!world.map().hosts[&A.host()].contains(&THREE), is_replaced);
    }
}

#[test]
fn a_slow_replica_keeps_its_vote_until_its_replacement_has_been_filled() {
    let world = &mut beside_slow_link(4);
    world.slow_links_to(NodeId(4), 20);
    for nth in 1..=10 {
        world.complete(0, [Fill(A.var.at(nth), 1_000_000)]).unwrap();
    }
    let mut seconds_as_pair = 0;
    for _second in 0..80 {
        write_for(world, 1, 4000);
        let mut copies = world.node(ONE).unwrap().status().copies.into_iter();
        seconds_as_pair +=
            u32::from(copies.any(|it| it.host == A.host() && it.replica.voters.len() == 2));
    }
    assert!(seconds_as_pair <= 1 && !world.map().hosts[&A.host()].contains(&THREE));
}

#[test]
fn a_request_for_spare_hosts_does_not_wait_for_a_node_that_is_away() {
    let [hang, fill] = stuck_disks(THREE);
    for (nodes, made) in [(3, 0), (4, 8)] {
        for fault in [Fault::Retire(THREE), Fault::PowerOff(THREE), hang.clone(), fill.clone()] {
            let world = &mut World::ready(nodes, 4, 1).unwrap();
            world.inflict(fault.clone());
            world.run_for(ms(if matches!(fault, Fault::StallDisk(..)) { 12_000 } else { 500 }));
            if world.node(THREE).is_none() {
                world.inflict(Fault::Isolate(THREE));
            }
            let began = world.now();
            while world.ask(3, Request::NewHost(Wish::Spares)).unwrap() == Response::Host(None) {
                world.run_for(ms(25));
                assert!(world.now() - began < ms(4500), "{nodes} nodes, {fault:?}");
            }
            assert_eq!(world.map().hosts.len(), 1 + nodes + made);
        }
    }
}

#[test]
#[should_panic(expected = "the restart waited for the disk")]
fn known_issue_no_restart_waits_for_a_disk_that_has_just_hung() {
    let world = &mut World::ready(3, 4, 1).unwrap();
    world.inflict(Fault::StallDisk(THREE, ms(100_000)));
    stop(world, TWO).unwrap();
    world.run_for(ms(30_000));
    assert!(commits_within_a_second(world), "the restart waited for the disk");
}

#[test]
fn no_request_for_spare_hosts_waits_for_a_disk_that_has_just_hung() {
    let world = &mut World::ready(4, 4, 1).unwrap();
    world.inflict(Fault::StallDisk(THREE, ms(100_000)));
    let began = world.now();
    while world.ask(3, Request::NewHost(Wish::Spares)).unwrap() == Response::Host(None) {
        world.run_for(ms(25));
        assert!(world.now() - began < ms(5000), "the request waited for the disk");
    }
}
