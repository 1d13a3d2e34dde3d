//! B and C go on without A, and then lose their disks together. Once the host has recovered, B comes back
//! on a copy of its folder from just before the loss.

use tessel_wire::Member;
use tessel_wire::log::{Entry, Point, Record};
use tessel_wire::overrides::TERM_GAP;
use tessel_wire::status::Role;

use super::disk::Image;
use super::group::{Group, node};
use super::{A, B, C};
use crate::{Credentials, rules};

/// B and C elect several leaders, whose entries no caller hears of. Returns the copy.
fn go_on_without_a(group: &mut Group) -> Image {
    group.crash(A, 0);
    for _ in 0..6 {
        group.block(|_| true);
        group.run_until(|group| !group.serves(B) && !group.serves(C));
        group.block(|_| false);
        group.run_until(|group| group.serves(B) || group.serves(C));
        group.run(300);
    }
    group.replica(B).free_old_log();
    group.run(100);
    group.image(B)
}

/// B and C come back on replacement folders, and wait until an operator accepts the loss.
fn replace_both(group: &mut Group) {
    let credentials = Credentials { is_rebuilding: true, ..Credentials::IN_PLACE };
    group.restart(A);
    for member in [B, C] {
        group.restart_from(member, Image::default());
        group.replica(member).set_credentials(credentials);
    }
    group.run(2000);
    for member in [B, C] {
        assert_eq!(group.role(member), Some(Role::Waiting(vec![Role::OPERATOR])));
        group.replica(member).override_wait(Role::OPERATOR, Default::default());
    }
}

fn recover_and_bring_back(group: &mut Group, copy: Image) {
    replace_both(group);
    group.converge();
    group.restart_from(B, copy);
    group.run(2000);
}

#[test]
fn no_lost_term_is_used_again_though_the_replacements_are_on_two_machines() {
    let group = &mut Group::running(1);
    let copy = go_on_without_a(group);
    let last_lost = copy.read().ballot.term;
    recover_and_bring_back(group, copy);
    assert!(group.replica(A).end().term.0 > last_lost.0 + 2 * TERM_GAP, "they did not leap");
}

/// Each entry that the copy took for committed has the place of one that A logged before the leap.
#[test]
fn the_copy_is_discarded_though_only_the_survivors_old_tail_contradicts_it() {
    let group = &mut Group::running(1);
    let shared = group.replica(A).end();
    group.crash(A, 0);
    let entry = |index| Entry { point: Point { index, ..shared }, data: Default::default() };
    let tail = Vec::from_iter((shared.index + 1..shared.index + 40).map(entry));
    group.machines[A].disk.image.records.push(Record::Entries(tail));
    let copy = go_on_without_a(group);
    assert!(copy.read().snapshot.is_some_and(|it| it.point.index > shared.index));
    recover_and_bring_back(group, copy);
    assert!(group.replica(B).has_lost_commits(), "the copy can never catch up");
}

#[test]
fn the_copy_waits_for_a_survivor_that_only_the_lost_logs_had_dropped() {
    let waits = || {
        let group = &mut Group::running(1);
        group.crash(A, 0);
        group.run(47_000);
        let copy = group.image(B);
        replace_both(group);
        group.converge();
        group.crash(A, 0);
        group.restart(C);
        group.restart_from(B, copy);
        group.run(2000);
        !group.replica(B).has_joined()
    };
    assert!(waits() && !rules::LostConfigurationsAreDoubted.broken_in(waits));
}

fn expect_recovery_by_replacements(group: &mut Group, copy: &Image) {
    replace_both(group);
    group.run_until(|group| group.serves(A));
    assert!(group.replica(A).end().term > copy.read().ballot.term);
}

#[test]
fn replacements_wait_and_leap_though_the_survivor_has_no_entry_of_any_leader() {
    let group = &mut Group::new(1, vec![Image::founded(); 3]);
    group.block(|packet| packet.is_linked());
    group.run(200);
    let copy = go_on_without_a(group);
    expect_recovery_by_replacements(group, &copy);
}

#[test]
fn so_they_do_though_the_map_has_both_as_newcomers() {
    let group = &mut Group::running(1);
    let copy = go_on_without_a(group);
    for machine in &mut group.machines[B..] {
        machine.map.hosts.values_mut().for_each(|replicas| replicas.truncate(1));
        let on = |name: &str| Member { machine: name.into(), ..Member::default() };
        machine.map.members = [(node(A), on("a")), (node(B), on("b")), (node(C), on("c"))].into();
    }
    expect_recovery_by_replacements(group, &copy);
}

/// All three join on empty folders, with nothing to go on from. The loss shows only once the survivor's folder is back.
#[test]
fn so_they_do_if_they_had_joined_before_the_survivor_came_back() {
    let group = &mut Group::running(1);
    let survivor = group.image(A);
    let copy = go_on_without_a(group);
    let credentials = Credentials { is_rebuilding: true, ..Credentials::IN_PLACE };
    for member in [A, B, C] {
        group.restart_from(member, Image::default());
        group.replica(member).set_credentials(credentials);
    }
    group.run(2000);
    group.restart_from(A, survivor);
    group.run(2000);
    for member in [B, C] {
        assert!(group.replica(member).has_joined() && !group.serves(A));
        group.replica(member).override_wait(Role::OPERATOR, Default::default());
    }
    group.run_until(|group| group.serves(A));
    let last_lost = copy.read().ballot.term;
    assert!(group.replica(A).end().term.0 > last_lost.0 + 2 * TERM_GAP, "they did not leap");
}
