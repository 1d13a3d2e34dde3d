//! Moving replicas, and one story for each rule of it.

use std::collections::BTreeSet;

use tessel_base::Time;
use tessel_placement as placement;
use tessel_wire::status::Role;
use tessel_wire::{ClusterMap, Member, Move, NodeId};

use super::coming_back::{needs, settle};
use super::disk::Image;
use super::group::{Group, HOST, Machine, Packet, node};
use super::{A, B, C};
use crate::Assignment;
use crate::rules;

/// Two more machines, which start blank.
pub const D: usize = 3;
pub const E: usize = 4;

fn nodes(replicas: &[usize]) -> Vec<NodeId> {
    replicas.iter().map(|&member| node(member)).collect()
}

fn voters(group: &Group, member: usize) -> Vec<NodeId> {
    group.machines[member].replica.as_ref().map_or(Vec::new(), |it| it.status().voters)
}

fn tell(group: &mut Group, member: usize, map: &ClusterMap) {
    let is_new = member == group.machines.len();
    group.machines.extend(is_new.then(Machine::default));
    group.machines[member].map = map.clone();
    match &mut group.machines[member].replica {
        Some(replica) => {
            replica.set_assignment(Assignment::of(map, HOST, node(member)), Time::default())
        }
        None if is_new => group.restart(member),
        None => {}
    }
}

/// Tells the replicas that are to have the host, and those that have it, of a new order.
pub fn order(group: &mut Group, to: &[usize]) -> ClusterMap {
    let mut map = group.machines[A].map.clone();
    map.epoch += 1;
    let visited = BTreeSet::from_iter(nodes(to));
    map.moves.insert(HOST, Move { order: map.epoch, to: nodes(to), visited });
    for member in 0..group.machines.len().max(to.iter().max().unwrap() + 1) {
        tell(group, member, &map);
    }
    map
}

pub fn finish(group: &mut Group, mut map: ClusterMap, member: usize) -> ClusterMap {
    let arrival = |group: &Group| group.machines[member].replica.as_ref()?.arrival();
    group.run_until(|group| arrival(group).is_some());
    placement::arrive(&mut map, HOST, &arrival(group).unwrap());
    map.epoch += 1;
    map
}

pub fn move_to(group: &mut Group, to: &[usize]) {
    let map = order(group, to);
    let map = finish(group, map, to[0]);
    (0..group.machines.len()).for_each(|member| tell(group, member, &map));
}

fn crosses(packet: &Packet, side: &[usize]) -> bool {
    side.contains(&packet.from) != side.contains(&packet.to)
}

#[test]
fn every_replica_moves_under_load() {
    for seed in 0..20 {
        let mut group = Group::running(seed);
        group.load = 0.3;
        for to in [&[D, E, A][..], &[C, B, D], &[E], &[A]] {
            move_to(&mut group, to);
            group.run_until(|group| group.serves(to[0]));
            group.load = 0.0;
            group.run(50);
            settle(&mut group, to[0]);
            group.load = 0.3;
        }
    }
}

#[test]
fn a_dead_replica_is_replaced_and_no_one_waits_for_it_again() {
    let mut group = Group::running(1);
    group.crash(C, 0);
    move_to(&mut group, &[A, B, D]);
    group.crash(A, 0);
    group.restart(B);
    group.run(1000);
    assert_eq!(group.role(B), Some(Role::Waiting(nodes(&[A]))));
    group.restart(A);
    group.run_until(|group| group.serves(A));
}

#[test]
fn a_replica_keeps_its_vote_while_its_replacement_cannot_be_reached() {
    let mut group = Group::running(1);
    group.block(|packet| packet.touches(C) || packet.touches(D));
    order(&mut group, &[A, B, D]);
    group.run(5000);
    assert_eq!(voters(&group, A), nodes(&[A, B, C]));
}

#[test]
fn a_retiring_leader_hands_over_and_is_not_handed_back_to() {
    let mut group = Group::running(1);
    group.load = 0.3;
    group.replica(A).retire();
    assert!(group.run_until(|group| group.serves(B)) < 200);
    for _ in 0..2000 {
        group.run(1);
        assert!(group.serves(B));
    }
}

#[test]
fn an_old_disk_asks_the_replicas_that_there_are_now() {
    needs(rules::AskCurrentReplicas, || {
        let mut group = Group::running(1);
        let (old, old_map) = (group.image(B), group.machines[B].map.clone());
        move_to(&mut group, &[A, B, D]);
        group.block(|packet| packet.touches(A));
        group.run_until(|group| group.serves(B));
        settle(&mut group, B);

        group.block(|packet| packet.touches(D));
        group.machines[B].map = old_map;
        group.restart_from(B, old);
        group.run(3000);
        group.block(|_| false);
        group.run_until(|group| group.serves(A));
    });
}

#[test]
fn a_leader_takes_one_step_at_a_time() {
    needs(rules::OneStepAtATime, || {
        let mut group = Group::running(1);
        group.load = 0.1;
        group.block(|packet| packet.is_linked() && crosses(packet, &[B, C]));
        let old_map = group.machines[B].map.clone();
        order(&mut group, &[A, D, E]);
        [B, C].into_iter().for_each(|member| tell(&mut group, member, &old_map));
        group.run(3000);
        assert!(group.serves(B) || group.serves(C));
    });
}

#[test]
fn a_learner_does_not_vouch_for_its_leader() {
    needs(rules::CheckNeedsMajority, || {
        let mut group = Group::running(1);
        // Neither learner gets a vote until both have caught up.
        group.block(|packet| packet.is_linked() && packet.touches(E));
        order(&mut group, &[A, D, E]);
        group.run(1000);
        group.block(|packet| packet.touches(E) || crosses(packet, &[B, C]));
        group.machines[A].paused = true;
        group.run_until(|group| group.serves(B) || group.serves(C));
        group.machines[A].paused = false;
        group.request_read_index(A);
        group.run(100);
    });
}

#[test]
fn a_leader_with_an_old_map_does_not_undo_a_move() {
    needs(rules::OldMapsAreIgnored, || {
        let mut group = Group::running(1);
        let old_map = order(&mut group, &[A, B, D]);
        let map = finish(&mut group, old_map.clone(), A);
        tell(&mut group, A, &map);
        move_to(&mut group, &[A, B, C]);
        group.machines[A].map = old_map;
        group.restart(A);
        group.run(3000);
        assert_eq!(voters(&group, B), nodes(&[A, B, C]));
    });
}

#[test]
fn a_sole_replica_starts_on_no_order_to_grow() {
    let mut group = Group::new(1, [Image::founded()]);
    order(&mut group, &[A, B, C]);
    group.run(3000);
    assert!(group.serves(A) && voters(&group, A) == nodes(&[A]));
}

/// A leader of release 0.4 may leave such voters behind.
#[test]
fn a_machine_with_most_of_the_voters_serves_nothing_by_itself() {
    let mut group = Group::running(1);
    let mut map = group.machines[A].map.clone();
    let on = |(it, name): (_, &str)| (node(it), Member { machine: name.into(), ..<_>::default() });
    map.members = [(A, "a"), (B, "a"), (C, "b")].map(on).into();
    [A, B, C].into_iter().for_each(|member| tell(&mut group, member, &map));
    group.block(|packet| packet.touches(C));
    group.run(3000);
    assert!(!group.serves(A) && !group.serves(B));
    group.block(|_| false);
    group.run_until(|group| group.serves(A));
}

#[test]
fn a_sole_replica_does_not_wait_for_the_one_it_replaced() {
    let mut group = Group::new(1, [Image::founded()]);
    let map = order(&mut group, &[B]);
    finish(&mut group, map, B);
    group.crash(A, 0);
    group.restart(B);
    group.run_until(|group| group.serves(B));
}

/// Its snapshot has no configuration, so it starts from the map's, which is later than the one in its log.
#[test]
fn a_disk_from_the_middle_of_a_move_has_no_one_wait_for_the_replica_that_left() {
    let mut group = Group::running(1);
    let map = order(&mut group, &[A, B, D]);
    group.block(|packet| packet.is_linked() && packet.touches(D));
    group.run(500);
    let old = group.image(B);
    group.block(|_| false);
    let map = finish(&mut group, map, A);
    (0..group.machines.len()).for_each(|member| tell(&mut group, member, &map));
    group.crash(C, 0);
    group.restart_from(B, old);
    [A, D].into_iter().for_each(|member| group.restart(member));
    group.run_until(|group| group.serves(A) && group.role(B) == Some(Role::Follower));
}

/// The restarted replica has had the first answer of the one that dies, and never gets the second.
#[test]
fn a_replica_that_dies_between_its_two_answers_is_replaced() {
    let mut group = Group::running(1);
    group.block(|packet| packet.touches(A) && packet.touches(B));
    group.restart(B);
    group.run(20);
    group.crash(C, 0);
    group.block(|_| false);
    move_to(&mut group, &[A, B, D]);
    group.run_until(|group| group.role(B) == Some(Role::Follower));
}
