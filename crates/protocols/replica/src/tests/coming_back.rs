//! One story for each rule of rejoining. Each must fail when its rule is switched off.

use std::panic::catch_unwind;

use tessel_base::{Rule, Time};
use tessel_wire::Member;
use tessel_wire::replica::{Body, ElectionKind, Message};
use tessel_wire::status::Role;

use super::disk::Image;
use super::group::{Group, Packet, node};
use super::{A, B, C};
use crate::{Credentials, rules};

#[track_caller]
pub fn needs(rule: Rule, story: fn()) {
    story();
    assert!(catch_unwind(|| rule.broken_in(story)).is_err(), "{rule:?} made no difference");
}

pub fn settle(group: &mut Group, leader: usize) {
    let number = group.write(leader);
    group.run_until(|group| group.history.len() == number);
}

/// A write that B never got, and that C has forgotten. Only A has it.
pub fn only_on_a(blocks: fn(&Packet) -> bool) -> Group {
    let mut group = Group::running(1);
    let old = group.image(C);
    group.block(|packet| packet.touches(A) && packet.touches(B));
    settle(&mut group, A);
    group.block(blocks);
    group.restart_from(C, old);
    group.run(2000);
    group
}

#[test]
fn a_replica_waits_for_every_answer() {
    needs(rules::AskBeforeVoting, || {
        let mut group = only_on_a(|packet| packet.touches(A));
        assert_eq!(group.role(C), Some(Role::Waiting(vec![node(A)])));
        group.converge();
    });
}

#[test]
fn a_replica_backs_no_one_behind_the_end_it_learnt() {
    needs(rules::BackNoOneBehind, || {
        let mut group = only_on_a(|packet| packet.touches(A) && packet.is_linked());
        assert_eq!(group.role(C), Some(Role::Waiting(vec![node(A)])));
        group.converge();
    });
}

#[test]
fn a_replica_does_not_follow_a_leader_it_helped_depose() {
    needs(rules::NoVoteInLearntTerm, || {
        let mut group = Group::running(1);
        let old = group.image(C);
        group.machines[A].paused = true;
        group.block(|packet| packet.touches(A));
        group.run_until(|group| group.serves(B));
        settle(&mut group, B);

        group.block(|packet| packet.touches(B) && packet.is_linked());
        group.restart_from(C, old);
        group.machines[A].paused = false;
        group.write(A);
        group.run(1000);
        group.converge();
    });
}

#[test]
fn a_replica_never_votes_in_the_term_it_learnt() {
    needs(rules::NoVoteInLearntTerm, || {
        // B runs for a term, but C restarts before the request for its vote can get through.
        let canvass = |packet: &Packet| {
            matches!(
                packet.message,
                Message::Linked {
                    body: Body::RequestVote { kind: ElectionKind::Election, .. },
                    ..
                }
            )
        };
        let mut group = Group::running(1);
        group.block(move |packet| canvass(packet) || (packet.touches(A) && packet.is_linked()));
        group.run_until(|group| group.blocked.iter().any(canvass));
        let Some(Packet { message: Message::Linked { term, body, .. }, .. }) =
            group.blocked.drain(..).find(canvass)
        else {
            unreachable!()
        };
        group.restart(C);
        group.run(10);

        let link = group.replica(B).peers.seal(node(C), term, body);
        group.deliver(Packet { from: B, to: C, message: link.expect("B and C have met") });
        group.run(50);
        assert!(!group.serves(B));
    });
}

#[test]
fn a_replica_is_not_held_back_by_an_entry_that_was_never_flushed() {
    needs(rules::AskUntilCaughtUp, || {
        let mut group = Group::running(1);
        group.block(Packet::is_linked);
        group.machines[A].disk.stalled = true;
        group.write(A);
        group.restart(C);
        group.run(20);
        group.restart(A);
        group.run(20);
        group.crash(B, 0);
        group.converge();
    });
}

fn carries_entries(packet: &Packet) -> bool {
    matches!(packet.message, Message::Linked { body: Body::Append { .. }, .. })
}

#[test]
fn a_leader_forgets_what_a_restarted_replica_acknowledged() {
    needs(rules::LeaderForgetsAcks, || {
        let mut group = Group::running(1);
        let old = group.image(C);
        group.block(|packet| packet.to == B && carries_entries(packet));
        group.machines[A].disk.stalled = true;
        let number = group.write(A);
        group.run(20);
        group.block(carries_entries);
        group.restart_from(C, old);
        group.run(20);
        group.machines[A].disk.stalled = false;
        group.run(100);
        assert!(group.history.len() < number, "a write settled with one disk holding it");
        group.converge();
    });
}

#[test]
fn an_acknowledgement_from_an_earlier_incarnation_does_not_count() {
    needs(rules::OldIncarnationsAreIgnored, || {
        let mut group = Group::running(1);
        let old = group.image(C);
        group.block(|packet| packet.from == C || (packet.to == B && carries_entries(packet)));
        let number = group.write(A);
        group.run(20);
        let stale = std::mem::take(&mut group.blocked);
        group.block(carries_entries);
        group.restart_from(C, old);
        group.run(20);
        stale.into_iter().filter(|it| it.from == C).for_each(|packet| group.deliver(packet));
        group.run(100);
        assert!(group.history.len() < number, "a write settled with one disk holding it");
        group.converge();
    });
}

#[test]
fn a_heartbeat_for_an_earlier_incarnation_commits_nothing() {
    needs(rules::OldIncarnationsAreIgnored, || {
        // A's old disk ends in entries that no one else ever had.
        let mut group = Group::running(1);
        group.block(|packet| packet.touches(A));
        for _ in 0..2 {
            group.write(A);
            group.run(5);
        }
        let old = group.image(A);
        group.run_until(|group| group.serves(B));
        settle(&mut group, B);
        group.block(|_| false);
        group.run(150);
        group.blocked.clear();
        group.block(|packet| packet.to == A && packet.is_linked());
        group.run(60);

        let stale = std::mem::take(&mut group.blocked);
        group.restart_from(A, old);
        group.run(20);
        stale.into_iter().for_each(|packet| group.deliver(packet));
        group.run(20);
        group.converge();
    });
}

#[test]
fn a_follower_acknowledges_only_what_is_flushed() {
    needs(rules::AckWaitsForDisk, || {
        let mut group = Group::running(1);
        group.machines[B].disk.stalled = true;
        group.machines[C].disk.stalled = true;
        group.write(A);
        group.run(100);
        group.restart(B);
        group.restart(C);
        group.restart_from(A, Image::default());
        group.converge();
    });
}

#[test]
fn a_new_host_fills_its_blank_followers() {
    let mut group = Group::new(1, [Image::founded(), Image::default(), Image::default()]);
    assert!(group.run_until(|group| group.serves(A)) < 100);
    group.converge();
}

#[test]
fn founded_followers_serve_a_new_host_whose_home_is_blank() {
    let mut group = Group::new(1, vec![Image::default(); 3]);
    for member in [B, C] {
        group.replica(member).found();
    }
    group.converge();
}

#[test]
fn a_late_order_to_found_loses_nothing() {
    for delay in 0..20 {
        let mut group = Group::running(delay);
        group.write(A);
        group.converge();
        for member in [A, B] {
            group.restart_from(member, Image::default());
        }
        group.run(delay);
        for member in [A, B, C] {
            group.replica(member).found();
        }
        group.converge();
    }
}

#[test]
fn blank_replicas_wait_for_ever_and_say_so() {
    for replicas in [1, 3] {
        let mut group = Group::new(1, vec![Image::default(); replicas]);
        group.run(5000);
        assert!((0..replicas).all(|member| group.role(member) == Some(Role::Blank)));
    }
}

#[test]
fn an_operator_brings_a_host_back_from_one_disk() {
    let mut group = Group::running(1);
    group.crash(B, 0);
    group.restart(C);
    group.restart_from(A, Image::default());
    group.run(5000);
    for member in [A, C] {
        assert_eq!(group.role(member), Some(Role::Waiting(vec![node(B)])));
        group.replica(member).override_wait(node(B), Time::default());
    }
    group.converge();
}

/// B has joined and has A's log. C loses its folder before it has answered B for the second time.
#[test]
fn a_replacement_that_follows_a_leader_catches_up_though_another_folder_is_lost() {
    needs(rules::LeaderMakesUpForLostLogs, || {
        let group = &mut Group::running(1);
        let replace = |group: &mut Group, member: usize| {
            let on_own_machine =
                |it| (node(it), Member { machine: it.to_string(), ..Member::default() });
            group.machines[member].map.members = [A, B, C].map(on_own_machine).into();
            group.restart_from(member, Image::default());
            let credentials = Credentials { is_rebuilding: true, ..Credentials::IN_PLACE };
            group.replica(member).set_credentials(credentials);
        };
        replace(group, B);
        group.block(|packet| packet.from == A && packet.to == B);
        group.run(100);
        group.block(|packet| packet.from == C && packet.to == B);
        group.run(500);
        replace(group, C);
        group.block(|_| false);
        group.run(2000);
        assert_eq!([B, C].map(|it| group.role(it)), [const { Some(Role::Follower) }; 2]);
    });
}
