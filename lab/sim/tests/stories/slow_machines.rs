//! One machine is slow but alive. The workers on the others hardly notice.

use tessel_sim::{Hardware, Weather};
use tessel_wire::status::{ReplicaStatus, Role};

use super::*;

fn leader_of_a(world: &World) -> Option<NodeId> {
    let leads = |&node: &NodeId| {
        let replicas = world.node(node).into_iter().flat_map(|node| node.status().copies);
        replicas.into_iter().any(|it| it.host == A.host() && it.replica.role == Role::Leader)
    };
    world.nodes().into_iter().find(leads)
}

/// A worker on node 2 writes `A` for `span`. Returns its slowest call.
fn slowest_write(world: &mut World, span: Duration) -> Verdict<Duration> {
    let (over, mut slowest) = (world.now() + span, Duration::ZERO);
    while world.now() < over {
        let call = world.complete(1, [Set(A)])?;
        slowest = slowest.max(the_call(world, call).ended() - the_call(world, call).began);
        world.run_for(ms(7));
    }
    Ok(slowest)
}

#[test]
fn a_lead_leaves_a_slow_machine_and_comes_back_when_it_is_well() {
    for fault in [Fault::SlowFlushes, Fault::HalveCpu, Fault::SlowLinks] {
        tell(|world| {
            world.inflict(fault(ONE, ms(30)));
            slowest_write(world, ms(4000))?;
            let stand_in = leader_of_a(world);
            assert!(stand_in.is_some_and(|node| node != ONE));
            let slowest = slowest_write(world, ms(15_000))?;
            assert!(slowest < ms(10), "a write took {slowest:?}");
            world.inflict(fault(ONE, ms(0)));
            slowest_write(world, ms(9000))?;
            assert_eq!(leader_of_a(world), stand_in);
            slowest_write(world, ms(3000))?;
            assert_eq!(leader_of_a(world), Some(ONE));
            Ok(())
        });
    }
}

#[test]
fn a_lead_leaves_a_machine_whose_round_trips_outlast_an_election_timeout() {
    for one_way in [ms(100), ms(200)] {
        tell(|world| {
            world.inflict(Fault::SlowLinks(ONE, one_way));
            slowest_write(world, ms(10_000))?;
            let slowest = slowest_write(world, ms(30_000))?;
            assert!(slowest < ms(10), "a write took {slowest:?}, with {one_way:?} each way");
            world.inflict(Fault::SlowLinks(ONE, ms(0)));
            Ok(())
        });
    }
}

#[test]
fn a_home_that_restarts_on_a_slow_network_is_not_tried_again_and_again() {
    tell(|world| {
        world.inflict(Fault::Kill(ONE));
        world.inflict(Fault::SlowLinks(ONE, ms(90)));
        world.inflict(Fault::Restart(ONE, Comeback::Intact));
        slowest_write(world, ms(8000))?;
        let slowest = slowest_write(world, ms(20_000))?;
        assert!(slowest < ms(10), "a write took {slowest:?}");
        world.inflict(Fault::SlowLinks(ONE, ms(0)));
        slowest_write(world, ms(13_000))?;
        assert_eq!(leader_of_a(world), Some(ONE));
        Ok(())
    });
}

#[test]
fn a_slow_disk_delays_no_write_even_before_its_lead_leaves() {
    tell(|world| {
        slowest_write(world, ms(500))?;
        world.inflict(Fault::SlowFlushes(ONE, ms(30)));
        let slowest = slowest_write(world, ms(1500))?;
        assert!(slowest < ms(10) && leader_of_a(world) == Some(ONE), "a write took {slowest:?}");
        world.inflict(Fault::SlowFlushes(ONE, ms(0)));
        Ok(())
    });
}

#[test]
fn no_lead_moves_when_every_machine_is_slow() {
    for fault in [Fault::SlowFlushes, Fault::HalveCpu, Fault::SlowLinks] {
        tell(|world| {
            for (node, span) in world.nodes().into_iter().zip([40, 30, 25]) {
                world.inflict(fault(node, ms(span)));
            }
            for _ in 0..10 {
                slowest_write(world, ms(1000))?;
                assert_eq!(leader_of_a(world), Some(ONE));
            }
            Ok(())
        });
    }
}

/// `A` is written until its lead leaves node 1, which must be within `limit`. The lead must then stay where it went.
/// `weather` is called every half second, with the number of that call.
fn lead_leaves(world: &mut World, limit: Duration, weather: impl Fn(&mut World, u32)) -> Verdict {
    slowest_write(world, ms(5000))?;
    let (began, mut terms) = (world.now(), Vec::new());
    for step in 0..40 {
        weather(world, step);
        slowest_write(world, (began + ms(500) * (step + 1)).max(world.now()) - world.now())?;
        if world.now() - began >= limit {
            assert_ne!(leader_of_a(world), Some(ONE), "it leads after {:?}", world.now() - began);
            terms.push(term_of(world, A.host()));
        }
    }
    assert_eq!(terms.first(), terms.last(), "the lead moved again");
    Ok(())
}

fn term_of(world: &World, host: HostId) -> Option<tessel_wire::Term> {
    let nodes = world.nodes().into_iter().filter_map(|node| world.node(node));
    let copies = nodes.flat_map(|node| node.status().copies);
    copies.filter(|it| it.host == host).map(|it| it.replica.term).max()
}

#[test]
fn a_lead_leaves_a_machine_that_loses_over_a_quarter_of_its_cpu_within_three_seconds() {
    for (stall, run) in [(30, 80), (60, 160), (20, 20)] {
        tell(|world| {
            lead_leaves(world, ms(3000), |it, _| {
                it.inflict(Fault::Stutter(ONE, ms(stall), ms(run)))
            })
        });
    }
}

#[test]
fn a_lead_leaves_a_machine_that_is_slow_in_bursts() {
    for (slow_steps, steps) in [(3, 5), (1, 2)] {
        tell(|world| {
            lead_leaves(world, ms(3500), |world, step| {
                let stall = if step % steps < slow_steps { 50 } else { 0 };
                world.inflict(Fault::Stutter(ONE, ms(stall), ms(30)));
            })
        });
    }
}

#[test]
fn a_lead_leaves_a_slow_machine_for_a_mildly_slow_one() {
    tell(|world| {
        world.inflict(Fault::Stutter(NodeId(2), ms(20), ms(100)));
        world.inflict(Fault::Stutter(NodeId(3), ms(20), ms(107)));
        lead_leaves(world, ms(3000), |it, _| it.inflict(Fault::Stutter(ONE, ms(50), ms(30))))
    });
}

/// Each stall outlasts the election timeout, so no term on that machine is long enough to judge it by.
#[test]
fn a_home_that_is_deposed_for_its_stalls_is_not_given_the_lead_back() {
    tell(|world| {
        lead_leaves(world, ms(3000), |it, _| it.inflict(Fault::Stutter(ONE, ms(400), ms(500))))?;
        world.inflict(Fault::HalveCpu(ONE, ms(0)));
        Ok(())
    });
}

/// Node 5 is a neighbour of node 1, and is near it, but has no replica of `A`.
#[test]
fn a_lead_leaves_a_rack_whose_uplink_is_slow() -> Verdict {
    let slow_down = |it: &mut World, _| it.inflict(Fault::SlowUplink(vec![ONE, NodeId(5)], ms(50)));
    lead_leaves(&mut World::ready(5, 3, 0)?, ms(4000), slow_down)
}

#[test]
fn a_lead_leaves_a_slow_link_that_sometimes_carries_a_large_value() {
    tell(|world| {
        lead_leaves(world, ms(5000), |world, step| {
            world.inflict(Fault::SlowLinks(ONE, ms(50)));
            if step % 2 == 0 {
                world.call(2, [Fill(A, 300_000)]);
            }
        })?;
        world.inflict(Fault::SlowLinks(ONE, ms(0)));
        Ok(())
    });
}

/// Each machine has the same bursts of long stalls among short ones, but at other times.
#[test]
fn no_lead_moves_among_machines_that_stutter_alike() {
    const STALLS: [u64; 12] = [50, 40, 40, 20, 0, 4, 0, 10, 6, 0, 30, 4];
    tell(|world| {
        let term = term_of(world, A.host());
        for step in 0..120 {
            for node in world.nodes() {
                let stall = STALLS[(step + 4 * node.0 as usize) % STALLS.len()];
                world.inflict(Fault::Stutter(node, ms(stall), ms(47 + u64::from(node.0))));
            }
            slowest_write(world, ms(250))?;
        }
        assert_eq!(term_of(world, A.host()), term);
        Ok(())
    });
}

/// Each machine's stalls are drawn afresh four times a second. Most are short, and a few are ten times as long.
/// A leader's bad spell then cannot be told from a slow machine (journal/evidence-of-slowness.md).
#[test]
#[should_panic(expected = "a lead moved for nothing")]
fn known_issue_no_lead_moves_among_machines_that_stutter_at_random() {
    for seed in 0..40 {
        let world = &mut World::ready(3, 3, seed).unwrap();
        let (mut dice, term) = (fastrand::Rng::with_seed(seed), term_of(world, A.host()));
        for _ in 0..240 {
            for node in world.nodes() {
                let stall = ms([0, 0, 4, 4, 6, 6, 10, 10, 20, 50][dice.usize(..10)]);
                world.inflict(Fault::Stutter(node, stall, ms(dice.u64(20..80))));
            }
            slowest_write(world, ms(250)).unwrap();
        }
        assert_eq!(term_of(world, A.host()), term, "a lead moved for nothing");
    }
}

/// Node 3 takes in 1 Mbit/s, and `A` is written at three times that until node 3 is over four seconds behind.
fn with_a_replica_behind_a_narrow_link() -> Verdict<World> {
    let hardware = Hardware { mbit_per_second: Some(1000), ..Hardware::plain(3, 3) };
    let mut world = World::ready_on(hardware, 0)?;
    world.slow_links_to(NodeId(3), 1);
    let mut ends = Vec::new();
    for _ in 0..200 {
        world.complete(0, [Fill(A, 20_000)])?;
        world.run_for(ms(50));
        ends.push(replica_of_a(&world, ONE).applied_index);
    }
    assert!(replica_of_a(&world, NodeId(3)).last_index < ends[120]);
    Ok(world)
}

fn replica_of_a(world: &World, node: NodeId) -> ReplicaStatus {
    let replicas = world.node(node).expect("it runs").status().copies;
    replicas.into_iter().find(|it| it.host == A.host()).expect("it has a replica").replica
}

#[test]
fn a_leader_names_a_replica_that_is_seconds_behind_on_a_narrow_link() -> Verdict {
    let mut world = with_a_replica_behind_a_narrow_link()?;
    let laggards = |world: &World| world.node(ONE).expect("it runs").laggards();
    assert_eq!(laggards(&world), [(A.host(), NodeId(3))]);
    world.slow_links_to(NodeId(3), 1000);
    world.run_until("the replica to catch up", |world| laggards(world).is_empty())?;
    for _ in 0..200 {
        world.complete(0, [Fill(A, 20_000)])?;
        world.run_for(ms(20));
    }
    assert_eq!(laggards(&world), []);
    Ok(())
}

/// `/ready` goes by a node's own report.
#[test]
#[should_panic(expected = "it takes itself for ready")]
fn known_issue_a_replica_that_is_behind_on_a_narrow_link_knows_it() {
    let replica = replica_of_a(&with_a_replica_behind_a_narrow_link().unwrap(), NodeId(3));
    assert!(replica.lagging || replica.stalled, "it takes itself for ready");
}

/// Small packets cross such a link quickly, and the followers do not know how long large ones would take them.
#[test]
#[should_panic(expected = "the lead stayed behind the narrow link")]
fn known_issue_a_lead_leaves_a_narrow_link() {
    let hardware = Hardware { mbit_per_second: Some(1000), ..Hardware::plain(3, 3) };
    let mut world = World::ready_on(hardware, 0).unwrap();
    world.slow_links_to(ONE, 2);
    for _ in 0..50 {
        world.complete(1, [Fill(A, 20_000)]).unwrap();
        world.run_for(ms(400));
    }
    assert!(leader_of_a(&world) != Some(ONE), "the lead stayed behind the narrow link");
}

/// Node 2 is offered 3,000 calls in 3 s, while round trips take much longer than admission allows. Its
/// machine is stopped half the time, for a `stall` at a time. Returns how many calls end meanwhile.
fn calls_done_with_long_round_trips(stall: Duration) -> Verdict<usize> {
    let mut world = World::ready(3, 3, 0)?;
    let shape = Shape::Array { len: 3000, fill: Content::Count(0) };
    let bins = world.create(1, [Create(A.host(), shape)])?[0];
    world.inflict(Fault::HalveCpu(NodeId(2), stall));
    slowest_write(&mut world, ms(1500))?;
    world.inflict(Fault::Weather(Weather { lateness: 1.0, delay: ms(90), ..Weather::default() }));
    let mut calls = Vec::new();
    for bin in 0..3000 {
        calls.push(world.call(1, [Add(bins.at(bin), 1)]));
        world.run_for(ms(1));
    }
    Ok(calls.iter().filter(|&&call| the_call(&world, call).end.is_some()).count())
}

#[test]
fn a_machines_own_stalls_are_not_taken_for_congestion() -> Verdict {
    let congested = calls_done_with_long_round_trips(Duration::ZERO)?;
    let stalled = calls_done_with_long_round_trips(ms(24))?;
    assert!(stalled > 2500 && congested < 1500, "{stalled} and {congested} calls ended");
    Ok(())
}
