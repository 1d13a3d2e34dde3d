//! A and B share a machine, which goes on without C and is then destroyed. Once the host has recovered, B
//! comes back on a copy of its folder from just before the loss.

use tessel_sim::{Order, Packet, rules};
use tessel_wire::replica::Body;
use tessel_wire::{Format, Standing};

use tessel_wire::peer::PeerMessage;
use tessel_wire::replica::Message;

use super::*;

const D: NodeId = NodeId(4);

fn on(layout: &'static str) -> Hardware {
    Hardware { layout, ..Hardware::plain(layout.len(), 1) }
}

/// A and B commit a write that is never acknowledged, and then elect a dozen leaders.
fn go_on_without_c(world: &mut World) {
    world.inflict(Fault::PowerOff(C));
    world.call(0, [Set(KEY)]);
    world.run_for(ms(100));
    world.inflict(Fault::KillWorker(0));
    elect_leaders(world);
}

fn elect_leaders(world: &mut World) {
    for _ in 0..12 {
        happen(world, [Fault::Isolate(A)], 1000);
        happen(world, [Fault::Heal], 1000);
    }
}

fn lose_machine(world: &mut World) {
    happen(world, [Fault::BackUp(B), Fault::Destroy(A)], 100);
    assert!(world.node(B).is_none());
    happen(world, [A, B, C].map(|node| Fault::Restart(node, Comeback::Intact)), 3000);
}

#[test]
fn the_copy_does_not_win_an_election_by_its_lost_terms() {
    needs(rules::LostTermsAreLeapt, &on("aab"), |world| {
        go_on_without_c(world);
        lose_machine(world);
        write(world, A)?;
        happen(world, [A, B, C].map(Fault::Kill), 0);
        world.inflict(Fault::Restart(B, Comeback::Old));
        happen(world, [A, C].map(|node| Fault::Restart(node, Comeback::Intact)), 2000);
        attempt(world, B, Read(KEY), 1000);
        Ok(())
    });
}

/// The copy's snapshot has writes that no second machine ever had.
#[test]
fn the_copy_does_not_keep_lost_writes_in_its_snapshot() {
    let hardware = Hardware { log_limit: 2, ..on("aab") };
    let story = |world: &mut World| {
        go_on_without_c(world);
        lose_machine(world);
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
    holds(&Hardware { log_limit: 2, ..on("aabb") }, |world| {
        happen(world, [Fault::Kill(C)], 1000);
        world.hold(|packet| is_for(packet, D));
        happen(world, [Fault::Order(Order::Miss(C))], 0);
        world.run_until("C to be dropped", |world| replica(world, B).voters.len() == 2)?;
        // Otherwise the move would be called off when C returns.
        happen(world, [], 2000);
        happen(world, [Fault::Order(Order::Stand(C, Standing::Drained))], 100);
        elect_leaders(world);
        world.hold(move |packet| is_for(packet, A) && misses(packet));
        lose_machine(world);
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
    needs(rules::LostMajorityAwaitsOperator, &on("aab"), |world| {
        happen(world, [Fault::Order(Order::Join)], 3000);
        world.run_until("the moves to end", |world| world.map().moves.is_empty())?;
        write(world, A)?;
        happen(world, [], 1000);
        happen(world, [Fault::Destroy(A), Fault::Kill(C), Fault::Kill(D)], 100);
        assert!(world.node(B).is_none());
        happen(world, [A, B, C].map(|node| Fault::Restart(node, Comeback::OldAnyway)), 2000);
        attempt(world, C, Read(KEY), 1000);
        Ok(())
    });
}

/// A and B go back in place to before the last write, and C, the only other node that had it, is emptied.
#[test]
fn one_restarted_machine_rebuilds_no_other() {
    let waits = |format| {
        let world = &mut World::ready_on(Hardware { format, ..on("aab") }, 0).unwrap();
        happen(world, [A, B].map(Fault::BackUp), 0);
        write(world, A).unwrap();
        happen(world, [A, B, C].map(Fault::Kill), 0);
        world.inflict(Fault::Restart(C, Comeback::Empty));
        happen(world, [A, B].map(|node| Fault::Restart(node, Comeback::OldAnyway)), 10_000);
        [A, B, C].map(|node| replica(world, node).role == Role::Waiting(vec![Role::OPERATOR]))
    };
    for format in [Format::V0_3, Format::V0_4] {
        assert_eq!(waits(format), [true; 3]);
        assert_eq!(rules::OneDiskRebuildsNoOne.broken_in(|| waits(format)), [false; 3]);
    }
}

#[test]
fn one_that_has_kept_running_does() {
    for format in [Format::V0_3, Format::V0_4] {
        holds(&Hardware { format, ..on("aab") }, |world| {
            happen(world, restart(C, Comeback::Empty), 5000);
            assert_eq!(replica(world, C).role, Role::Follower);
            write(world, A)
        });
    }
}

/// Their clocks stand still, so the leader does not notice that C has fallen silent.
#[test]
fn a_machine_with_two_replicas_confirms_no_read_by_itself() {
    let story = |world: &mut World| {
        happen(world, [A, B].map(|node| Fault::Skew(node, ms(0), 1)), 0);
        regroup(world, &[C]);
        let read = world.call(0, [Read(KEY)]);
        world.run_for(ms(20));
        // This is long enough for the leader to ask its spare as well.
        happen(world, [Fault::Skew(A, ms(30), 1)], 100);
        assert!(world.history().calls[read].end.is_none(), "one machine confirmed a read");
        Ok(())
    };
    holds(&on("aab"), story);
    let verdict = rules::ReadsWaitForSecondMachine.broken_in(|| tell(&on("aab"), 0, story));
    assert!(verdict.is_err_and(|it| it.evidence.contains("one machine confirmed a read")));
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

fn spreads_though_a_node_lacks_peers(format: Format) -> bool {
    let world = &mut World::ready_on(Hardware { format, ..on("aaa") }, 0).unwrap();
    world.neglect_seeds(B);
    happen(world, [Fault::Order(Order::Join)], 20_000);
    world.map().hosts[&HOST].contains(&D)
}

#[test]
#[should_panic(expected = "the host has left")]
fn known_issue_no_host_leaves_a_machine_whose_nodes_lack_peers_before_finalising() {
    assert!(!spreads_though_a_node_lacks_peers(Format::V0_4));
    assert!(!spreads_though_a_node_lacks_peers(Format::V0_3), "the host has left");
}

/// As in [`one_restarted_machine_rebuilds_no_other`], while the host is moving to D, which has no entry yet.
#[test]
fn nor_beside_a_replica_that_a_move_has_yet_to_fill() {
    let world = &mut World::ready_on(on("aab"), 0).unwrap();
    world.hold(|it| {
        it.to == D && matches!(it.message, PeerMessage::Replica(_, Message::Linked { .. }))
    });
    happen(world, [Fault::Order(Order::Join)], 2000);
    assert_eq!(replica(world, D).last_index, 0);
    happen(world, [A, B].map(Fault::BackUp), 0);
    write(world, A).unwrap();
    happen(world, [A, B, C, D].map(Fault::Kill), 0);
    world.held().clear();
    world.release();
    happen(world, [Fault::Restart(C, Comeback::Empty), Fault::Restart(D, Comeback::Intact)], 0);
    happen(world, [A, B].map(|node| Fault::Restart(node, Comeback::OldAnyway)), 10_000);
    assert_eq!(
        [A, B, C].map(|node| replica(world, node).role),
        [(); 3].map(|()| Role::Waiting(vec![Role::OPERATOR]))
    );
}

#[test]
#[should_panic(expected = "the host waits for an operator")]
fn known_issue_a_replica_that_has_kept_running_rebuilds_another_before_finalising() {
    let waits = |format| {
        let world = &mut World::ready_on(Hardware { format, ..on("aab") }, 0).unwrap();
        write(world, A).unwrap();
        happen(world, [A, C].map(Fault::Kill), 1000);
        happen(
            world,
            [Fault::Restart(A, Comeback::Intact), Fault::Restart(C, Comeback::Empty)],
            10_000,
        );
        world.needs_consent(C)
    };
    assert!(!waits(Format::V0_4));
    assert!(!waits(Format::V0_3), "the host waits for an operator");
}
