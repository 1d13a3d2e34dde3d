//! B and C go on without A, and then lose their disks together. Once the host has recovered, B comes back
//! on a copy of its folder from just before the loss. The map does not say that they shared a machine.

use tessel_wire::log::{Entry, Point, Record};

use super::disk::Image;
use super::group::Group;
use super::{A, B, C};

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

fn recover_and_bring_back(group: &mut Group, copy: Image) {
    [B, C].into_iter().for_each(|member| group.restart_from(member, Image::default()));
    group.restart(A);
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
    assert!(group.replica(A).end().term > last_lost);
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
