//! How long failover and leader transfer take in simulated time, and what a leader sends.

use tessel_wire::replica::{Body, Message};
use tessel_wire::status::Role;

use super::disk::Image;
use super::group::{Group, Packet};
use super::{A, B, C};

/// The longest that a loaded host goes without an interim leader after `fault` strikes its home.
fn worst_failover(fault: fn(&mut Group)) -> u64 {
    let failover = |seed| {
        let mut group = Group::running(seed);
        (group.load, group.delay, group.flush) = ([0.0, 0.5][seed as usize % 2], 2, 2);
        group.run(100 + seed % 50);
        fault(&mut group);
        group.run_until(|group| group.serves(B) || group.serves(C))
    };
    let worst = (0..500).map(failover).max().unwrap_or_default();
    println!("at worst {worst} ms");
    worst
}

#[test]
fn a_silent_leader_is_replaced() {
    assert!(worst_failover(|group| group.machines[A].paused = true) <= 375);
}

#[test]
fn a_leader_that_cannot_be_heard_is_replaced() {
    assert!(worst_failover(|group| group.block(|packet| packet.from == A)) <= 375);
}

#[test]
fn a_leader_that_cannot_hear_is_replaced() {
    assert!(worst_failover(|group| group.block(|packet| packet.to == A)) <= 375);
}

#[test]
fn a_leader_known_to_be_dead_is_replaced_at_once() {
    let kill = |group: &mut Group| {
        group.crash(A, 0);
        group.run(group.delay);
        group.report_lost(A);
    };
    assert!(worst_failover(kill) <= 75);
}

#[test]
fn a_leader_with_a_stuck_disk_is_replaced() {
    let stall = |group: &mut Group| {
        group.machines[A].disk.stalled = true;
        group.write(A);
    };
    assert!(worst_failover(stall) <= 1100);
}

#[test]
fn the_home_leads_promptly() {
    for (seed, replicas) in (0..200).zip([1, 3].into_iter().cycle()) {
        let mut group = Group::new(seed, vec![Image::founded(); replicas]);
        assert!(group.run_until(|group| group.serves(A)) <= 5 * replicas as u64);
        group.converge();
    }
}

#[test]
fn a_host_with_slow_disks_and_long_links_still_elects() {
    for seed in 0..50 {
        let mut group = Group::running(seed);
        (group.delay, group.flush) = (100, 600);
        group.crash(A, 0);
        group.run_until(|group| group.serves(B) || group.serves(C));
    }
}

#[test]
fn pauses_and_false_alarms_do_not_depose_a_leader() {
    let mut group = Group::running(1);
    let term = group.replica(A).term();
    group.load = 0.3;
    for paused in [&[B][..], &[C], &[A, B, C]] {
        paused.iter().for_each(|&member| group.machines[member].paused = true);
        group.run(2000);
        paused.iter().for_each(|&member| group.machines[member].paused = false);
        group.run(500);
    }
    group.block(|packet| packet.touches(A) && packet.touches(B));
    group.run(2000);
    group.converge();
    group.replica(B).handle_peer_lost(super::group::node(A), Default::default());
    group.run(500);
    assert_eq!(group.replica(A).term(), term);
}

fn interim_leader(seed: u64) -> Group {
    let mut group = Group::running(seed);
    group.load = 1.0;
    group.crash(A, 0);
    group.run(1000);
    group.restart(A);
    group
}

fn is_served(group: &Group) -> bool {
    (0..3).any(|member| group.serves(member))
}

#[test]
fn a_stand_in_hands_back_in_a_few_round_trips() {
    for seed in 0..100 {
        let mut group = interim_leader(seed);
        assert!(group.run_until(|group| !is_served(group)) < 1000);
        assert!(group.run_until(|group| group.serves(A)) <= 15);
        group.converge();
    }
}

pub fn body(packet: &Packet) -> Option<&Body> {
    if let Message::Linked { body, .. } = &packet.message { Some(body) } else { None }
}

#[test]
fn a_stand_in_serves_on_if_the_home_does_not_take_over() {
    let mut group = interim_leader(1);
    group.block(|packet| body(packet) == Some(&Body::TakeOver));
    let mut idle = 0;
    for _ in 0..20_000 {
        group.run(1);
        idle += u32::from(!is_served(&group));
    }
    assert!((1..2000).contains(&idle), "{idle} ms");
    group.converge();
}

#[test]
fn a_blank_replica_catches_up_under_load_with_one_snapshot() {
    for seed in 0..50 {
        let mut group = Group::running(seed);
        group.load = 1.0;
        group.run(1000);
        group.restart_from(C, Image::default());
        (group.loss, group.flush) = (0.02, 20);
        group.run_until(|group| group.role(C) == Some(Role::CatchingUp));
        group.run_until(|group| group.role(C) == Some(Role::Follower));
        group.run(1000);
        let is_second = |packet| matches!(body(packet), Some(Body::Chunk(it)) if it.stream > 1);
        assert!(!group.sent.iter().any(is_second), "seed {seed}");
        group.converge();
    }
}

/// How many packets `act` causes, heartbeats aside.
fn cost(act: fn(&mut Group)) -> usize {
    let mut group = Group::running(1);
    group.sent.clear();
    act(&mut group);
    group.run(200);
    let idle =
        |packet: &&Packet| matches!(body(packet), Some(Body::Heartbeat { .. } | Body::Alive));
    group.sent.len() - group.sent.iter().filter(idle).count()
}

#[test]
fn a_write_costs_a_round_trip_to_each_follower_and_a_check_to_only_one() {
    assert_eq!(cost(|_| {}), 0);
    assert_eq!(cost(|group| _ = group.write(A)), 4);
    assert_eq!(cost(|group| _ = (group.request_read_index(A), group.request_read_index(A))), 2);
    assert_eq!(cost(|group| _ = (group.request_read_index(A), group.write(A))), 4);
}

#[test]
fn every_round_is_checked_whatever_is_lost() {
    let mut group = Group::running(1);
    (group.load, group.loss) = (0.05, 0.1);
    for _ in 0..200 {
        let round = group.request_read_index(A);
        group.run_until(|group| group.machines[A].replica.iter().all(|it| it.checked() >= round));
    }
}

/// The followers accepted the entry before the round was asked for, and may since have elected another.
#[test]
fn an_entry_does_not_confirm_a_round_that_was_asked_for_after_it_was_sent() {
    let mut group = Group::running(1);
    [B, C].into_iter().for_each(|member| group.machines[member].disk.stalled = true);
    let number = group.write(A);
    group.run(20);
    group.block(|packet| matches!(body(packet), Some(Body::Check { .. })));
    let round = group.request_read_index(A);
    group.run(5);
    [B, C].into_iter().for_each(|member| group.machines[member].disk.stalled = false);
    group.run_until(|group| group.history.len() == number);
    assert!(group.replica(A).checked() < round);
}

#[test]
fn a_follower_that_does_not_answer_is_sent_only_so_much() {
    let mut group = Group::running(1);
    group.machines[C].paused = true;
    group.sent.clear();
    group.load = 1.0;
    group.run(5000);
    let appends =
        group.sent.iter().filter(|it| it.to == C && matches!(body(it), Some(Body::Append { .. })));
    assert!(appends.count() <= 20);
    assert!(group.replica(A).consensus.log().base().index > 1000, "nothing more is kept for it");
    group.machines[C].paused = false;
    group.converge();
}
