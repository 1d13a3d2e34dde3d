//! Five replicas, of which a restarted one skips another.

use tessel_sim::{Order, Packet, rules};
use tessel_wire::replica::{Body, ElectionKind, Message};
use tessel_wire::worker::Request;
use tessel_wire::{Format, Replication};

use super::*;

pub const D: NodeId = NodeId(4);
pub const E: NodeId = NodeId(5);
/// Long enough for a restarted replica to skip a node, and for an election.
const SKIP_MS: u64 = 6500;

pub fn five() -> Hardware {
    Hardware { replication: Replication::Five, ..Hardware::plain(5, 1) }
}

/// Whether `packet` could tell `node` of another node's later run.
fn could_tell(packet: &Packet, node: NodeId) -> bool {
    let PeerMessage::Replica(_, message) = &packet.message else { return false };
    packet.to == node && !matches!(message, Message::Linked { .. })
}

/// Slows the clock of `node` so that none of its timeouts ends within a story.
fn stand_still(node: NodeId) -> Fault {
    Fault::Skew(node, ms(0), 1)
}

fn give_up_on(world: &mut World, gone: NodeId) {
    for node in world.nodes() {
        world.stop_predecessors(node);
    }
    for host in Vec::from_iter(world.map().hosts.keys().copied()) {
        world.tell_nodes(&Request::Override { host, gone });
    }
}

#[test]
fn a_node_comes_back_with_any_disk_beside_one_that_stays_away() {
    for comeback in ANY_DISK {
        holds(&five(), |world| {
            world.repeat(0, [Set(KEY)], ms(200));
            world.run_for(ms(100));
            happen(world, [A, B].map(Fault::PowerOff), 100);
            happen(world, [Fault::Restart(B, comeback)], 4900);
            assert!(is_waiting(world, B), "everyone gets five seconds");
            world.run_for(ms(1100));
            happen(world, [Fault::PowerOff(C)], 1000);
            assert!(world.map().hosts.keys().all(|&host| world.leader(host).is_some()));
            write(world, B)
        });
    }
}

#[test]
fn after_a_power_cut_an_override_loses_nothing_though_one_of_the_four_has_any_disk() {
    for comeback in ANY_DISK {
        holds(&five(), |world| {
            world.repeat(0, [Set(KEY)], ms(200));
            world.run_for(ms(100));
            happen(world, [A, B, C, D, E].map(Fault::PowerOff), 100);
            world.inflict(Fault::Restart(B, comeback));
            happen(world, [C, D, E].map(|node| Fault::Restart(node, Comeback::Intact)), SKIP_MS);
            assert_eq!(replica(world, C).role, Role::Waiting(vec![A]));
            give_up_on(world, A);
            world.run_for(ms(1100));
            assert!(world.map().hosts.keys().all(|&host| world.leader(host).is_some()));
            write(world, B)
        });
    }
}

#[test]
fn all_the_others_restart_beside_one_or_two_that_have_long_been_dead() {
    for dead in [&[E][..], &[D, E]] {
        holds(&five(), |world| {
            happen(world, dead.iter().copied().map(Fault::PowerOff), 45_000);
            let rest = Vec::from_iter(world.nodes().into_iter().filter(|it| !dead.contains(it)));
            assert_eq!(replica(world, A).voters, rest);
            happen(world, rest.iter().copied().map(Fault::PowerOff), 100);
            world.inflict(Fault::Restart(B, Comeback::Empty));
            happen(world, rest.iter().map(|&it| Fault::Restart(it, Comeback::Intact)), 1000);
            assert_eq!((world.needs_word(B), world.needs_consent(B)), (dead.len() == 2, false));
            world.stop_predecessors(B);
            world.run_for(ms(2000));
            assert!(world.map().hosts.keys().all(|&host| world.leader(host).is_some()));
            write(world, B)?;
            world.inflict(Fault::Restart(E, Comeback::Intact));
            world.run_until("E to be taken back", |world| replica(world, A).voters.contains(&E))
        });
    }
}

/// D and E are logged out, and C is cut off. If A and B confirm a write, no other disk has it.
#[test]
fn three_that_are_left_of_five_all_have_each_write() {
    needs(rules::FiveReplicasKeepThreeDisks, &five(), |world| {
        happen(world, [Fault::PowerOff(D), Fault::PowerOff(E), Fault::Retire(C)], 4000);
        assert_eq!(replica(world, A).voters, [A, B, C]);
        happen(world, [Fault::BackUp(A), Fault::BackUp(B), Fault::Isolate(C)], 0);
        attempt(world, A, Set(KEY), 1000);
        happen(world, [A, B].into_iter().flat_map(|it| restart(it, Comeback::OldAnyway)), 0);
        happen(world, [Fault::Heal], 2000);
        attempt(world, A, Read(KEY), 1000);
        Ok(())
    });
}

#[test]
fn members_that_are_back_take_the_place_of_one_of_those_three() {
    holds(&five(), |world| {
        happen(world, [Fault::Isolate(D), Fault::Isolate(E), Fault::Retire(C)], 4000);
        assert_eq!(replica(world, A).voters, [A, B, C]);
        happen(world, [Fault::PowerOff(C), Fault::Heal], 3000);
        assert_eq!(replica(world, A).voters, [A, B, D, E]);
        write(world, A)
    });
}

#[test]
fn nodes_restart_in_turn_beside_a_dead_one_in_the_oldest_format() {
    holds(&Hardware { format: Format::OLDEST, ..five() }, |world| {
        happen(world, [Fault::PowerOff(E)], 1000);
        for node in [A, B, C, D] {
            happen(world, restart(node, Comeback::Intact), SKIP_MS);
            assert!(!is_waiting(world, node));
        }
        write(world, B)
    });
}

/// Only A has the last entry. It shows that to the others, and is gone before any of them can get it.
#[test]
fn nor_does_it_if_the_fifth_machine_first_comes_back_for_a_moment() {
    holds(&five(), |world| {
        regroup(world, &[A]);
        attempt(world, A, Set(KEY), 50);
        happen(world, [A, B, C, D, E].map(Fault::PowerOff).into_iter().chain([Fault::Heal]), 0);
        world.hold(|packet| packet.from == A && packet.body().is_some());
        happen(world, [A, B, C, D, E].map(|node| Fault::Restart(node, Comeback::Intact)), 500);
        happen(world, [Fault::PowerOff(A)], SKIP_MS);
        give_up_on(world, A);
        write(world, B)
    });
}

#[test]
fn the_directory_alone_skips_a_node_on_five_machines_whatever_the_setting() {
    holds(&Hardware::plain(5, 1), |world| {
        happen(world, [A, B].map(Fault::PowerOff), 100);
        happen(world, [Fault::Restart(B, Comeback::Intact)], SKIP_MS);
        happen(world, [Fault::PowerOff(C)], 1000);
        assert!(world.leader(HostId::DIRECTORY).is_some() && world.leader(HOST).is_none());
        Ok(())
    });
}

/// The directory has no machine to move to.
#[test]
fn five_machines_serve_every_host_after_two_are_lost_a_minute_apart() {
    holds(&Hardware::plain(5, 1), |world| {
        happen(world, [Fault::PowerOff(A)], 60_000);
        assert!(world.map().replicas_on(A).all(|host| host == HostId::DIRECTORY));
        happen(world, [Fault::PowerOff(B)], 2000);
        assert!(world.map().hosts.keys().all(|&host| world.leader(host).is_some()));
        write(world, C)
    });
}

#[test]
fn two_dead_members_are_replaced_at_once() {
    holds(&Hardware { nodes: 7, ..five() }, |world| {
        happen(world, [D, E].map(Fault::PowerOff), 1000);
        [D, E].into_iter().for_each(|node| happen(world, [Fault::Order(Order::Miss(node))], 50));
        world.run_until("the host to move", |world| {
            world.map().holders(HOST).all(|node| node != D && node != E)
        })?;
        assert_eq!(replica(world, A).voters.len(), 5);
        Ok(())
    });
}

#[test]
fn hosts_grow_to_five_and_shrink_to_three_under_load() {
    holds(&Hardware::plain(6, 1), |world| {
        for count in [Replication::Five, Replication::Three] {
            world.repeat(0, [Set(KEY)], ms(500));
            world.inflict(Fault::Order(Order::Replicas(count)));
            world.run_until("every host to have that many", |world| {
                world.map().hosts.range(HOST..).all(|(_, nodes)| nodes.len() == count.count())
            })?;
            world.settle()?;
        }
        Ok(())
    });
}

/// Commits a write that only A, B and C have.
fn write_on_three(world: &mut World) -> Verdict {
    happen(world, [B, C].map(Fault::BackUp), 0);
    regroup(world, &[A, B, C]);
    write(world, A)
}

#[test]
fn a_restarted_replica_does_not_skip_two() {
    needs(rules::OnlyOneIsSkipped, &five(), |world| {
        write_on_three(world)?;
        regroup(world, &[A, B]);
        happen(world, restart(C, Comeback::Old), SKIP_MS);
        attempt(world, D, Read(KEY), 1000);
        Ok(())
    });
}

/// The disks of B and C go back.
#[test]
fn nor_one_if_another_of_the_four_has_restarted_too() {
    for (layout, format) in [("abcde", Format::NEWEST), ("abcde", Format::OLDEST)] {
        needs(rules::SkipNeedsSoundDisks, &Hardware { layout, format, ..five() }, |world| {
            write_on_three(world)?;
            regroup(world, &[A]);
            happen(
                world,
                [B, C].into_iter().flat_map(|it| restart(it, Comeback::OldAnyway)),
                SKIP_MS,
            );
            attempt(world, D, Read(KEY), 1000);
            Ok(())
        });
    }
}

/// A and C have a write, and A's append to B is late. C forgets the write, and joins without A. B then
/// acknowledges it, and the other three elect a leader.
fn forgotten_acknowledgement(world: &mut World) -> Verdict {
    happen(world, [Fault::BackUp(C), stand_still(A)], 0);
    [B, D, E].into_iter().for_each(|node| world.inflict(stand_still(node)));
    world.hold(|packet| could_tell(packet, A) || (packet.from == A && packet.to != C));
    world.call(0, [Set(KEY)]);
    // A's clock moves just far enough for it to send to its spares as well.
    world.run_for(ms(20));
    happen(world, [Fault::Skew(A, ms(30), 1)], 20);
    happen(world, [Fault::Cut(vec![A, C], vec![A, C])], 0);
    happen(world, restart(C, Comeback::Old), SKIP_MS);

    let is_late = |packet: &mut Packet| packet.to == B && packet.body().is_some();
    let late = Vec::from_iter(world.held().extract_if(.., is_late));
    late.into_iter().for_each(|packet| world.pass(packet));
    pass_between(world, A, &[B], 30);
    regroup(world, &[A, B]);
    happen(world, [D, E].map(|node| Fault::Skew(node, ms(0), 1000)), 1500);
    attempt(world, D, Read(KEY), 1000);
    Ok(())
}

/// For this long, delivers what is held between `node` and `others`.
fn pass_between(world: &mut World, node: NodeId, others: &[NodeId], for_ms: u64) {
    let is_between = |it: &mut Packet| {
        (it.from == node && others.contains(&it.to)) || (it.to == node && others.contains(&it.from))
    };
    for _ in 0..for_ms {
        world.run_for(ms(1));
        let packets = Vec::from_iter(world.held().extract_if(.., is_between));
        packets.into_iter().for_each(|packet| world.pass(packet));
    }
}

#[test]
fn a_skipped_leader_is_told_of_the_restart_before_it_gets_another_acknowledgement() {
    needs(rules::RepliesWaitForRuns, &five(), forgotten_acknowledgement);
}

#[test]
fn it_then_discards_the_forgotten_one() {
    needs(rules::LaterRunsVoidAcks, &five(), forgotten_acknowledgement);
}

/// B stands, and has C's vote. C forgets that, and joins without B. A then commits a write with C, which
/// D had acknowledged before.
/// Only now does E, which lacks the write, get B's request.
#[test]
fn a_skipped_candidate_discards_a_forgotten_vote() {
    needs(rules::LaterRunsVoidVotes, &five(), |world| {
        let term = replica(world, A).term;
        happen(world, [Fault::BackUp(C), stand_still(A), stand_still(D)], 0);
        world.hold(|packet| {
            let kind = match packet.body() {
                Some(Body::RequestVote { kind, .. }) => *kind,
                _ => return could_tell(packet, B),
            };
            packet.from != B || (kind == ElectionKind::Election && packet.to == E)
        });
        regroup(world, &[A, D]);
        let call = world.call(0, [Set(KEY)]);
        world.run_for(ms(10));
        happen(world, [Fault::Skew(A, ms(30), 1)], 0);
        world.run_until("C's vote", |world| replica(world, C).term > term)?;
        happen(world, [stand_still(B), stand_still(E)], 10);

        regroup(world, &[B]);
        happen(world, [Fault::Cut(vec![A], vec![D, E])], 0);
        happen(world, restart(C, Comeback::Old), SKIP_MS);
        world.inflict(Fault::Skew(A, ms(0), 1000));
        world.run_until("the write", |world| world.history().calls[call].end.is_some())?;
        regroup(world, &[B, E]);
        pass_between(world, B, &[E], 30);
        regroup(world, &[B, D, E]);
        happen(world, [B, E].map(|node| Fault::Skew(node, ms(0), 1000)), 0);
        pass_between(world, B, &[D, E], 300);
        attempt(world, B, Read(KEY), 1000);
        Ok(())
    });
}

/// C is replaced, and joins without B. The host then shrinks to A, B and C, while nothing that could tell
/// B gets through. If that ends, the original and B are a majority.
#[test]
fn a_host_does_not_shrink_onto_a_skipped_node_and_an_original() {
    needs(rules::RepliesWaitForRuns, &five(), |world| {
        world.hold(|packet| {
            could_tell(packet, B) || matches!(packet.message, PeerMessage::Runs(..))
        });
        happen(world, [Fault::Replace(C, Comeback::Intact)], SKIP_MS);
        for order in [drain(D), drain(E), Order::Replicas(Replication::Three)] {
            happen(world, [Fault::Order(order)], 1500);
        }
        regroup(world, &[B]);
        write(world, A)?;
        regroup(world, &[B, C]);
        happen(world, [Fault::Swap(C)], 1500);
        attempt(world, B, Read(KEY), 1000);
        Ok(())
    });
}

/// C is replaced, and joins without B. If the host shrinks to A, B and C before B is told, only A knows of the
/// replacement. A's disk then goes back. No answer is wrong even so, since B was sent no configuration.
#[test]
fn nor_does_it_leave_one_disk_to_know_of_the_replacement() {
    let story = |voters: usize| {
        move |world: &mut World| {
            world.inflict(Fault::BackUp(A));
            world.hold(|packet| {
                could_tell(packet, B) || matches!(packet.message, PeerMessage::Runs(..))
            });
            happen(world, [Fault::Replace(C, Comeback::Intact)], SKIP_MS);
            happen(world, [Fault::Order(Order::Replicas(Replication::Three))], 1500);
            assert_eq!(replica(world, A).voters.len(), voters);
            write(world, A)?;
            regroup(world, &[A, B, C]);
            happen(world, [Fault::Kill(A), Fault::Swap(C)], 100);
            world.held().clear();
            world.release();
            happen(world, [Fault::Restart(A, Comeback::OldAnyway)], 2000);
            attempt(world, B, Read(KEY), 1000);
            Ok(())
        }
    };
    holds(&five(), story(5));
    rules::ShrinkingWaitsForRuns.broken_in(|| holds(&five(), story(3)));
}

fn drain(node: NodeId) -> Order {
    Order::Stand(node, tessel_wire::Standing::Drained)
}
