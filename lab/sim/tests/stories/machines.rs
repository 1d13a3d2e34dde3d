//! Nodes 1 and 2 share a machine, and so have a majority of host 1. Its third replica is on node 3.

use tessel_base::Rule;

use tessel_sim::{Hardware, Order, rules};
use tessel_wire::Standing;
use tessel_wire::replica::{Body, Message};

use super::*;

const TWO: NodeId = NodeId(2);
const THREE: NodeId = NodeId(3);
const FOUR: NodeId = NodeId(4);

fn tell_on(layout: &'static str, seed: u64, story: impl Fn(&mut World) -> Verdict) -> Verdict {
    let mut world = World::ready_on(Hardware { layout, ..Hardware::plain(layout.len(), 3) }, seed)?;
    assert_eq!(world.map().hosts[&A.host()], [ONE, THREE, TWO]);
    world.complete(0, [Set(A)])?;
    story(&mut world)?;
    world.judge(Fences::MayStay)
}

/// The story keeps every promise with the rule on. With the rule off, some seed shows a commit that
/// is then lost, or leaves its host without the data to serve.
fn needs(rule: Rule, layout: &'static str, story: impl Fn(&mut World) -> Verdict) {
    for seed in 0..8 {
        tell_on(layout, seed, &story).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    }

    assert!((0..8).any(|seed| rule.broken_in(|| tell_on(layout, seed, &story)).is_err()));
}

fn is_append(packet: &Packet, to: NodeId) -> bool {
    let PeerMessage::Replica(HostId(1), Message::Linked { body, .. }) = &packet.message else {
        return false;
    };
    packet.to == to && matches!(body, Body::Append { .. })
}

#[test]
fn a_new_leader_shows_nothing_that_only_its_machine_has() {
    needs(rules::NewLeaderWaitsForSecondMachine, "aab", |world| {
        world.call(1, [AwaitChange(A)]);
        world.run_for(ms(100));
        world.inflict(Fault::Kill(THREE));
        world.call(0, [Set(A)]);
        world.run_for(ms(100));
        world.call(1, [Read(A)]);
        world.run_for(ms(2000));
        world.inflict(Fault::Destroy(ONE));
        Ok(())
    });
}

/// Node 4 takes over from node 3, and is sent nothing once it has a vote.
#[test]
fn a_replica_that_leaves_is_kept_until_its_successor_has_every_commit() {
    needs(rules::MovesEndOnTwoMachines, "aabb", |world| {
        world.inflict(Fault::Order(Order::Stand(THREE, Standing::Drained)));
        let has_vote = |world: &World| {
            let copies = world.node(FOUR).unwrap().status().copies;
            copies.iter().any(|it| it.host == A.host() && it.replica.voters.contains(&FOUR))
        };
        let limit = world.now() + ms(10_000);
        while !has_vote(world) {
            assert!(world.step(limit), "node 4 never got a vote");
        }
        world.hold(|packet| is_append(packet, FOUR));
        world.call(0, [Set(A)]);
        world.run_for(ms(8000));
        world.inflict(Fault::Destroy(ONE));
        world.held().clear();
        Ok(())
    });
}

/// Node 4 takes over from node 3 without an operator, and neither node 3 nor the map learns of that.
#[test]
fn a_recovery_finds_the_replica_that_a_lost_machine_brought_in() {
    needs(rules::LostMajorityAsksAllVisited, "aabb", |world| {
        world.inflict(Fault::Kill(THREE));
        world.run_for(ms(1000));
        world.inflict(Fault::Order(Order::Miss(THREE)));
        world.run_until("an order", |world| world.map().moves.contains_key(&A.host()))?;
        world.hold(|packet| matches!(packet.message, PeerMessage::Replica(HostId::DIRECTORY, _)));
        world.run_until("host 1 to be served", |world| world.leader(A.host()).is_some())?;
        assert!(ends_within(world, ms(2000), 0, &[Set(A)]));
        world.inflict(Fault::Destroy(ONE));
        world.inflict(Fault::Isolate(FOUR));
        for node in [ONE, TWO, THREE] {
            world.inflict(Fault::Restart(node, Comeback::Intact));
        }
        world.run_for(ms(1000));
        world.call(2, [Read(A)]);
        world.run_for(ms(2000));
        world.held().clear();
        Ok(())
    });
}

#[test]
fn only_an_operator_lets_one_machine_acknowledge_commits() {
    for standing in [Standing::Gone, Standing::Drained] {
        let story = |world: &mut World| {
            world.inflict(Fault::Kill(THREE));
            world.run_for(ms(1000));
            world.inflict(Fault::Order(Order::Miss(THREE)));
            assert!(!ends_within(world, ms(60_000), 0, &[Set(A)]));
            world.inflict(Fault::Order(Order::Stand(THREE, standing)));
            world.run_for(ms(3000));
            assert!(ends_within(world, ms(1000), 0, &[Set(A)]));
            Ok(())
        };
        tell_on("aaba", 0, story).unwrap_or_else(|it| panic!("{standing:?}: {it}"));
    }
}

#[test]
fn a_leader_sends_each_entry_at_once_to_the_other_machine_though_its_neighbour_is_quicker() {
    let story = |world: &mut World| {
        world.inflict(Fault::SlowFlushes(THREE, ms(2)));
        world.repeat(0, [Set(A)], ms(2000));
        world.run_for(ms(1000));
        let appends = Rc::new([Cell::new(0), Cell::new(0)]);
        let counts = appends.clone();
        world.hold(move |packet| {
            for (count, to) in counts.iter().zip([TWO, THREE]) {
                count.set(count.get() + u32::from(is_append(packet, to)));
            }
            false
        });
        world.run_for(ms(1000));
        let [near, far] = [appends[0].get(), appends[1].get()];
        assert!(far > 200 && 3 * near < far, "{near} and {far}");
        Ok(())
    };
    tell_on("aab", 0, story).unwrap();
}

/// Node 2 reaches both the others, and could lead.
#[test]
fn a_host_is_served_though_its_leader_cannot_reach_the_second_machine() {
    let story = |world: &mut World| {
        world.inflict(Fault::Cut(vec![ONE], vec![THREE]));
        world.inflict(Fault::Cut(vec![THREE], vec![ONE]));
        world.run_for(ms(3000));
        for _ in 0..20 {
            assert!(ends_within(world, ms(1000), 1, &[Set(A)]), "one broken link stopped the host");
            world.run_for(ms(250));
        }
        Ok(())
    };
    (0..8).for_each(|seed| tell_on("aab", seed, story).unwrap());
}
