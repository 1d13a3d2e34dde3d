//! Two followers commit an entry that their leader has yet to flush.

use tessel_wire::replica::{Body, Message};
use tessel_wire::status::Role;

use super::coming_back::{needs, settle};
use super::disk::Image;
use super::fanning_out::measured;
use super::group::{Group, Packet};
use super::leading::body;
use super::{A, B, C};
use crate::rules;

/// A write that its caller has been told of, and that the leader's disk does not have.
fn only_on_followers(seed: u64) -> Group {
    let mut group = Group::running(seed);
    let term = group.replica(A).term();
    group.machines[A].disk.stalled = true;
    settle(&mut group, A);
    assert!(group.serves(A) && group.replica(A).term() == term);
    group
}

#[test]
fn a_leaders_slow_disk_does_not_slow_its_writes_or_its_checks() {
    for seed in 0..20 {
        let mut group = measured(seed);
        group.machines[A].disk.extra_ms = 30;
        for nth in 0..100 {
            let (start, round) = (group.now, group.request_read_index(A));
            settle(&mut group, A);
            assert!(group.replica(A).checked() >= round);
            // Only the first write waits to find out that the spare is needed.
            let took = group.now - start;
            assert!(took <= if nth == 0 { 9 } else { 4 }, "write {nth} took {took} ms");
        }
        group.converge();
    }
}

#[test]
fn such_a_write_survives_a_crash_of_every_replica_and_the_loss_of_any_one_disk() {
    for (seed, lost) in (0..60).zip([A, B, C].into_iter().cycle()) {
        let mut group = only_on_followers(seed);
        [A, B, C].into_iter().for_each(|member| group.restart(member));
        group.restart_from(lost, Image::default());
        group.converge();
    }
}

#[test]
fn a_leader_that_lost_such_a_write_backs_no_one_who_lost_it_too() {
    needs(rules::BackNoOneBehind, || {
        let old = Group::running(1).image(B);
        let mut group = only_on_followers(1);
        group.block(|packet| packet.touches(C) && packet.is_linked());
        group.restart(A);
        group.restart_from(B, old);
        group.run(2000);
        group.converge();
    });
}

#[test]
fn a_deposed_leader_applies_such_a_write_from_its_log() {
    let mut group = only_on_followers(1);
    group.run_until(|group| group.serves(B) || group.serves(C));
    group.machines[A].disk.stalled = false;
    group.converge();
}

#[test]
fn a_snapshot_holds_only_what_the_leader_has_flushed() {
    needs(rules::SnapshotsWaitForOwnDisk, || {
        let before = Group::running(1).replica(A).applied_snapshot();
        let after = only_on_followers(1).replica(A).applied_snapshot();
        assert!(after.point == before.point && after.state == before.state);
    });
}

#[test]
fn a_leader_runs_only_so_far_ahead_of_a_disk_that_cannot_keep_up() {
    needs(rules::LeaderStaysNearOwnDisk, || {
        let mut group = Group::running(1);
        group.load = 1.0;
        // The disk finishes a few appends in every half second, so it is never taken for stuck.
        for _ in 0..10 {
            group.machines[A].disk.stalled = true;
            group.run(500);
            group.machines[A].disk.trickle = Some(10);
            group.machines[A].disk.stalled = false;
            group.run(1);
            let status = group.replica(A).status();
            assert!(status.role == Role::Leader && status.last_index - status.applied_index < 520);
        }
        group.machines[A].disk.trickle = None;
        group.converge();
    });
}

#[test]
fn a_replica_is_not_caught_up_without_a_write_that_its_lost_acknowledgement_committed() {
    needs(rules::AskAgainOnceAllHaveAnswered, || {
        let is_append = |packet: &Packet| matches!(body(packet), Some(Body::Append { .. }));
        let is_about_b = |packet: &Packet| packet.touches(A) && packet.touches(B);
        let mut group = Group::running(1);
        let old = group.image(B);
        // B acknowledges a write, forgets it, and hears from C, which has yet to get it.
        group.machines[A].disk.stalled = true;
        group.block(move |packet| packet.to == C && is_append(packet));
        let number = group.write(A);
        group.run(20);
        group.block(move |packet| is_about_b(packet) || (packet.to == C && is_append(packet)));
        group.restart_from(B, old);
        group.run(10);
        // A has not heard of B's restart, so C's acknowledgement commits the write.
        let is_answer = |packet: &Packet| matches!(packet.message, Message::Answer { .. });
        group.block(move |packet| is_about_b(packet) || (packet.to == B && is_answer(packet)));
        group.run_until(|group| group.history.len() == number);
        // A loses the write too, and answers B.
        group.block(|packet| packet.is_linked() || (packet.from == C && packet.to == B));
        group.restart(A);
        group.run(200);
        // Another disk may be lost as soon as B says that it has caught up.
        if group.role(B) != Some(Role::Follower) {
            group.block(|_| false);
            group.run_until(|group| matches!(group.role(B), Some(Role::Follower | Role::Leader)));
            group.run(5);
        }
        group.restart_from(C, Image::default());
        group.converge();
    });
}
