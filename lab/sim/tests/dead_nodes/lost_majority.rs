//! A and B go on without C, and then both lose their disks. Once the host has recovered, B
//! comes back on a copy of its folder from just before the loss.

use tessel_sim::{Order, Packet, rules};
use tessel_wire::Standing;
use tessel_wire::replica::Body;

use super::*;

const D: NodeId = NodeId(4);

fn on(layout: &'static str) -> Hardware {
    Hardware { layout, ..Hardware::plain(layout.len(), 1) }
}

/// A and B elect a dozen leaders.
fn go_on_without_c(world: &mut World) {
    world.inflict(Fault::PowerOff(C));
    elect_leaders(world);
}

fn elect_leaders(world: &mut World) {
    for _ in 0..12 {
        happen(world, [Fault::Isolate(A)], 1000);
        happen(world, [Fault::Heal], 1000);
    }
}

fn lose_both(world: &mut World) {
    world.inflict(Fault::BackUp(B));
    world.empty_together(&[A, B]);
    world.run_for(ms(100));
    assert!(world.node(B).is_none());
    happen(world, [A, B, C].map(|node| Fault::Restart(node, Comeback::Intact)), 3000);
}

#[test]
fn the_copy_does_not_win_an_election_by_its_lost_terms() {
    needs(rules::LostTermsAreLeapt, &on("abc"), |world| {
        go_on_without_c(world);
        // The recovery's override skips some terms anyway, so the lost history has skipped more.
        for _ in 0..4 {
            happen(world, [Fault::Kill(B), Fault::Restart(B, Comeback::Intact)], 100);
            happen(world, [Fault::Override(B, C)], 1000);
        }
        lose_both(world);
        write(world, A)?;
        happen(world, [A, B, C].map(Fault::Kill), 0);
        world.inflict(Fault::Restart(B, Comeback::Old));
        happen(world, [A, C].map(|node| Fault::Restart(node, Comeback::Intact)), 2000);
        attempt(world, B, Read(KEY), 1000);
        Ok(())
    });
}

/// The copy's snapshot has entries that C never had.
#[test]
fn the_copy_does_not_keep_lost_writes_in_its_snapshot() {
    let hardware = Hardware { log_limit: 2, ..on("abc") };
    let story = |world: &mut World| {
        go_on_without_c(world);
        lose_both(world);
        write(world, A)?;
        happen(world, restart(B, Comeback::Old), 0);
        // The node has no replica for a moment, while it discards the copy.
        world.run_until("the copy to catch up", |world| {
            world.node(B).is_some_and(|node| node.state(HOST).is_some())
                && replica(world, B).role == Role::Follower
        })
    };
    holds(&hardware, story);
    assert!(rules::LostCommitsAreDiscarded.broken_in(|| tell(&hardware, 0, story)).is_err());
}

#[test]
fn the_copy_waits_for_a_node_that_only_a_lost_configuration_dropped() {
    only_the_copy_has_dropped_c(Comeback::Old, |packet| packet.configurations().next().is_some());
}

#[test]
fn so_it_does_if_its_peer_has_leapt_but_has_no_entry_from_after_the_leap() {
    only_the_copy_has_dropped_c(Comeback::OldAnyway, |packet| {
        matches!(packet.body(), Some(Body::Append { .. } | Body::Chunk(_)))
    });
}

/// By the copy, C has been dropped for D. But only B and C have the last write, since A `misses` packets.
fn only_the_copy_has_dropped_c(copy: Comeback, misses: fn(&Packet) -> bool) {
    holds(&Hardware { log_limit: 2, ..on("abcc") }, |world| {
        happen(world, [Fault::Kill(C)], 1000);
        world.hold(|packet| is_for(packet, D));
        happen(world, [Fault::Order(Order::Miss(C))], 0);
        world.run_until("C to be dropped", |world| replica(world, B).voters.len() == 2)?;
        // Otherwise the move would be called off when C returns.
        happen(world, [], 2000);
        happen(world, [Fault::Order(Order::Stand(C, Standing::Drained))], 100);
        elect_leaders(world);
        world.hold(move |packet| is_for(packet, A) && misses(packet));
        lose_both(world);
        write(world, C)?;
        regroup(world, &[C]);
        happen(world, restart(B, copy), 2000);
        world.held().clear();
        world.release();
        happen(world, restart(C, Comeback::Intact).into_iter().chain([Fault::Heal]), 2000);
        happen(world, [Fault::Kill(C)], 1000);
        happen(world, [Fault::Order(Order::Miss(C))], 3000);
        attempt(world, A, Read(KEY), 1000);
        Ok(())
    });
}

/// C's disk is from before D joined, and D is down when A and B come back with C's old map.
#[test]
fn no_recovery_begins_by_itself_since_an_unknown_node_may_have_the_last_write() {
    needs(rules::LostMajorityAwaitsOperator, &on("abc"), |world| {
        happen(world, [Fault::Order(Order::Join)], 3000);
        world.run_until("the moves to end", |world| world.map().moves.is_empty())?;
        write(world, A)?;
        happen(world, [], 1000);
        world.empty_together(&[A, B]);
        happen(world, [Fault::Kill(C), Fault::Kill(D)], 100);
        assert!(world.node(B).is_none());
        happen(world, [A, B, C].map(|node| Fault::Restart(node, Comeback::OldAnyway)), 2000);
        attempt(world, C, Read(KEY), 1000);
        Ok(())
    });
}

/// D takes over from C without an operator, and neither C nor the map learns of that.
#[test]
fn a_recovery_finds_the_replica_that_the_lost_majority_brought_in() {
    needs(rules::LostMajorityAsksAllVisited, &on("abcc"), |world| {
        happen(world, [Fault::Kill(C)], 1000);
        world.inflict(Fault::Order(Order::Miss(C)));
        world.run_until("an order", |world| world.map().moves.contains_key(&HOST))?;
        world.hold(|packet| matches!(packet.message, PeerMessage::Replica(HostId::DIRECTORY, _)));
        world.run_until("D to have a vote", |world| replica(world, B).voters.contains(&D))?;
        write(world, A)?;
        happen(world, [], 300);
        assert!(world.map().moves.contains_key(&HOST));
        world.empty_together(&[A, B]);
        world.inflict(Fault::Isolate(D));
        happen(world, [A, B, C].map(|node| Fault::Restart(node, Comeback::Intact)), 3000);
        attempt(world, C, Read(KEY), 2000);
        world.held().clear();
        Ok(())
    });
}

/// No operator has accepted a loss. If the copies were old, a leap would have newer replicas discarded.
#[test]
fn copies_of_a_host_that_is_all_on_one_machine_do_not_leap() {
    holds(&on("aaa"), |world| {
        [A, B, C].into_iter().for_each(|node| world.restart_on_copy(node));
        write(world, A)?;
        assert!(replica(world, A).term.0 < 1000, "they leapt");
        Ok(())
    });
}
