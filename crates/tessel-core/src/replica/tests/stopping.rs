//! Clean stops, and one story for each rule of the stop note.

use tessel_wire::replica::{Body, CleanStop};
use tessel_wire::status::Role;

use super::coming_back::{needs, only_on_a, settle};
use super::disk::Image;
use super::group::{Group, Packet, node};
use super::leading::body;
use super::moving::{D, E, finish, move_to, order};
use super::{A, B, C};
use crate::Time;
use crate::replica::codec;
use crate::rules::Rule;

fn is_between(packet: &Packet, one: usize, other: usize) -> bool {
    packet.touches(one) && packet.touches(other)
}

fn is_about_stopping(packet: &Packet) -> bool {
    matches!(body(packet), Some(Body::CleanStop(_)))
}

/// Has `member` leave its note if it can, and then exit.
fn stop(group: &mut Group, member: usize) {
    group.replica(member).begin_clean_stop();
    group.run(20);
    group.crash(member, 0);
}

/// A running group, less B, which has left its note with C.
fn b_has_left_a_note_with_c() -> Group {
    let mut group = Group::running(1);
    group.block(|packet| packet.touches(A) && is_about_stopping(packet));
    stop(&mut group, B);
    group
}

/// B and A settle a write that `lagging` lacks. B then comes back from before it, while A is cut
/// off. A stale note would now let B elect `lagging`.
fn forget_a_write(group: &mut Group, lagging: usize) {
    group.run(300);
    let old = group.image(B);
    group.block(move |packet| packet.touches(lagging) || is_between(packet, B, C));
    settle(group, A);
    come_back_without_a(group, old);
}

fn come_back_without_a(group: &mut Group, image: Image) {
    group.block(|packet| packet.touches(A));
    group.restart_from(B, image);
    group.run(2000);
    group.block(|_| false);
    group.run_until(|group| group.serves(A));
    settle(group, A);
}

#[test]
fn with_one_replica_dead_the_other_two_restart_in_turn_under_load() {
    for (seed, dead) in (0..30).zip([A, B, C].into_iter().cycle()) {
        let mut group = Group::running(seed);
        group.load = 0.3;
        group.crash(dead, 0);
        let (one, other) = ((dead + 1) % 3, (dead + 2) % 3);
        for member in [one, other, other, one, one] {
            let written = group.history.len();
            group.run_until(|group| group.history.len() > written + 10);
            stop(&mut group, member);
            group.run(seed * 20);
            group.restart(member);
        }
        group.run_until(|group| group.serves(one) || group.serves(other));
        group.restart(dead);
        group.converge();
    }
}

#[test]
fn an_old_or_empty_disk_is_refilled_by_the_custodian_alone() {
    for is_empty in [false, true] {
        let mut group = Group::running(1);
        let old = if is_empty { Image::default() } else { group.image(B) };
        group.crash(C, 0);
        settle(&mut group, A);
        stop(&mut group, B);
        group.run(1000);
        group.restart_from(B, old);
        group.converge();
    }
}

#[test]
fn a_custodian_that_has_restarted_has_no_note() {
    let mut group = b_has_left_a_note_with_c();
    group.restart(C);
    group.run(100);
    group.crash(A, 0);
    group.restart(B);
    group.run(2000);
    assert_eq!(group.role(B), Some(Role::Waiting(vec![node(A)])));
}

#[test]
fn a_note_whose_answer_is_lost_is_handed_over_again() {
    let mut group = b_has_left_a_note_with_c();
    group.crash(A, 0);
    group.block(|packet| packet.to == B);
    group.restart(B);
    group.run(500);
    group.block(|_| false);
    group.run_until(|group| group.serves(B) || group.serves(C));
}

#[test]
fn a_replica_stops_at_once_if_its_peers_are_stopping_or_dead() {
    let mut group = Group::running(1);
    group.crash(C, 0);
    for member in [A, B] {
        group.replica(member).retire();
        group.replica(member).begin_clean_stop();
    }
    group.run(5);
    group.report_lost(C);
    assert!(group.replica(A).has_stopped() && group.replica(B).has_stopped());
}

/// Otherwise its own disk would fall short of its note, and it would wait for the dead replica.
#[test]
fn a_note_waits_for_the_flush_of_the_last_entry() {
    let mut group = Group::running(1);
    group.crash(C, 0);
    group.block(|packet| packet.to == B && !is_about_stopping(packet));
    group.machines[A].disk.extra_ms = 100;
    group.write(A);
    group.replica(A).begin_clean_stop();
    group.run_until(|group| group.machines[A].replica.as_ref().unwrap().has_stopped());
    group.restart(A);
    group.converge();
}

/// The lost entry was never committed, and only the other replicas' answers can show that.
#[test]
fn a_note_that_ends_in_a_lost_entry_holds_no_one_back_once_all_have_answered() {
    let mut group = Group::running(1);
    let old = group.image(A);
    group.block(|packet| packet.is_linked() && !is_about_stopping(packet));
    group.write(A);
    stop(&mut group, A);
    group.restart_from(A, old);
    group.run(20);
    group.crash(C, 0);
    group.block(|_| false);
    group.run_until(|group| group.serves(A) || group.serves(B));
}

#[test]
fn an_operator_brings_a_host_back_when_only_a_dead_replica_reaches_the_note() {
    let mut group = Group::running(1);
    group.block(|packet| packet.to == B && !is_about_stopping(packet));
    group.crash(C, 0);
    group.write(A);
    stop(&mut group, A);
    group.block(|_| false);
    group.restart_from(A, Image::default());
    group.run(2000);
    assert_eq!(group.role(A), Some(Role::Waiting(vec![node(C)])));
    group.replica(A).override_wait(node(C), Time::default());
    group.converge();
}

#[test]
fn an_old_disk_backs_no_one_behind_its_note() {
    needs(Rule::NoteSetsFloor, || {
        let mut group = Group::running(1);
        let old = group.image(B);
        group.block(|packet| packet.touches(A) && (packet.touches(C) || is_about_stopping(packet)));
        settle(&mut group, A);
        stop(&mut group, B);
        come_back_without_a(&mut group, old);
    });
}

#[test]
fn an_old_disk_takes_on_the_term_of_its_note() {
    needs(Rule::NoVoteInLearntTerm, || {
        let mut group = Group::running(1);
        let old = group.image(C);
        group.machines[A].paused = true;
        group.block(|packet| packet.touches(A));
        group.run_until(|group| group.serves(B));
        settle(&mut group, B);
        stop(&mut group, C);

        group.block(|packet| packet.touches(B) && packet.is_linked());
        group.restart_from(C, old);
        group.run(10);
        group.machines[A].paused = false;
        group.write(A);
        group.run(1000);
        group.converge();
    });
}

#[test]
fn a_replica_that_has_not_caught_up_leaves_no_note() {
    needs(Rule::NoteNeedsCaughtUpWriter, || {
        let mut group = only_on_a(|packet| packet.touches(A) && packet.is_linked());
        stop(&mut group, C);
        group.restart(C);
        group.run(2000);
        group.converge();
    });
}

#[test]
fn a_replica_acknowledges_nothing_after_its_note() {
    needs(Rule::SilentAfterNote, || {
        let mut group = Group::running(1);
        let old = group.image(B);
        group.block(|packet| packet.touches(A) && (packet.touches(C) || is_about_stopping(packet)));
        group.replica(B).begin_clean_stop();
        group.run(20);
        group.write(A);
        group.run(150);
        come_back_without_a(&mut group, old);
    });
}

#[test]
fn a_note_is_left_with_one_replica_only() {
    needs(Rule::NoteHasOneCustodian, || {
        let mut group = Group::running(1);
        stop(&mut group, B);
        group.block(|packet| is_between(packet, B, C));
        group.restart(B);
        forget_a_write(&mut group, C);
    });
}

/// This is also what two copies of one disk meet, if each is started in turn.
#[test]
fn a_note_is_handed_to_one_incarnation_only() {
    needs(Rule::NoteIsGivenOnce, || {
        let mut group = b_has_left_a_note_with_c();
        group.restart(B);
        forget_a_write(&mut group, C);
    });
}

#[test]
fn a_note_that_arrives_after_the_next_start_is_not_kept() {
    needs(Rule::OldIncarnationsAreIgnored, || {
        let is_note = |it: &Packet| matches!(body(it), Some(Body::CleanStop(CleanStop::Leave(_))));
        let mut group = Group::running(1);
        group.block(move |it| is_note(it) || (it.touches(A) && is_about_stopping(it)));
        stop(&mut group, B);
        group.restart(B);
        group.run(100);
        let late = group.blocked.drain(..).find(is_note).expect("B sent C its note");
        group.deliver(late);
        forget_a_write(&mut group, C);
    });
}

/// C keeps B's note while it is removed. B comes back without asking it, and then C is a voter
/// again.
#[test]
fn a_note_does_not_outlast_its_configuration() {
    needs(Rule::NoteNeedsSameConfiguration, || {
        let mut group = b_has_left_a_note_with_c();
        group.block(|packet| is_between(packet, B, C));
        move_to(&mut group, &[A, C, D]);
        move_to(&mut group, &[A, D, E]);
        group.restart_from(B, Image::default());
        move_to(&mut group, &[A, B, D]);
        move_to(&mut group, &[A, B, C]);
        forget_a_write(&mut group, C);
    });
}

/// A and D remove C, and neither B nor C hears of it before B stops.
#[test]
fn no_note_is_kept_among_four_voters() {
    needs(Rule::NoteNeedsFewVoters, || {
        let removes_c = |packet: &Packet| match body(packet) {
            Some(Body::Append { entries, .. }) => {
                entries.iter().filter_map(codec::configuration).any(|it| !it.names(node(C)))
            }
            _ => false,
        };
        let mut group = Group::new(1, vec![Image::founded(); 4]);
        group.converge();
        group.block(move |packet| match packet.to {
            B => removes_c(packet) || (packet.from != C && is_about_stopping(packet)),
            _ => false,
        });
        let map = order(&mut group, &[A, B, D]);
        finish(&mut group, map, A);
        stop(&mut group, B);
        group.block(|packet| is_between(packet, B, C));
        group.restart(B);
        forget_a_write(&mut group, D);
    });
}

/// B is cut off while it and C are removed. C's old disk then has the same configuration as B.
#[test]
fn a_replica_that_has_not_caught_up_keeps_no_note() {
    needs(Rule::NoteNeedsCaughtUpCustodian, || {
        let mut group = Group::running(1);
        let (old, old_map) = (group.image(C), group.machines[C].map.clone());
        group.block(|packet| packet.touches(B) && packet.is_linked());
        move_to(&mut group, &[A, C, D]);
        move_to(&mut group, &[A, D, E]);
        group.machines[C].map = old_map.clone();
        group.restart_from(C, old);
        group.run(300);
        group.block(|packet| packet.touches(B) && !packet.touches(C));
        stop(&mut group, B);
        group.block(|packet| is_between(packet, B, C));
        group.restart_from(B, Image::default());
        move_to(&mut group, &[A, B, D]);
        group.run(300);
        group.block(|packet| packet.touches(D) || is_between(packet, B, C));
        settle(&mut group, A);
        group.machines[B].map = old_map;
        come_back_without_a(&mut group, Image::founded());
    });
}
