//! What a leader sends to its quickest follower, and what to its spare.

use tessel_wire::replica::Body;

use super::coming_back::settle;
use super::group::{Group, Packet};
use super::leading::body;
use super::{A, B, C};
use crate::SIZES;
use crate::timing;

/// A leader that has measured its round trips, and whose appends are of the usual size.
pub fn measured(seed: u64) -> Group {
    let mut group = Group::running(seed);
    group.replica(A).sizes = SIZES;
    group.replica(A).consensus.set_message_bytes(SIZES.message_bytes);
    group.load = 0.3;
    group.run(1000);
    group.load = 0.0;
    group.run(300 + seed % 100);
    group.sent.clear();
    group
}

fn count(group: &Group, to: usize, test: fn(&Body) -> bool) -> usize {
    group.sent.iter().filter(|it| it.to == to && body(it).is_some_and(test)).count()
}

fn appends(group: &Group, to: usize) -> usize {
    count(group, to, |body| matches!(body, Body::Append { .. }))
}

fn write_often(group: &mut Group, times: usize) {
    for _ in 0..times {
        group.write(A);
        group.run(10);
    }
}

#[test]
fn a_busy_leader_sends_no_heartbeats_and_few_appends_to_its_spare() {
    let mut group = measured(1);
    write_often(&mut group, 20);
    group.sent.clear();
    write_often(&mut group, 1000);
    let is_heartbeat = |packet: &Packet| matches!(body(packet), Some(Body::Heartbeat { .. }));
    assert!(!group.sent.iter().any(is_heartbeat));
    let (to_b, to_c) = (appends(&group, B), appends(&group, C));
    assert!(to_b.max(to_c) == 1000 && (100..250).contains(&to_b.min(to_c)), "{to_b} and {to_c}");
}

#[test]
fn a_write_or_a_check_takes_one_more_round_trip_if_either_follower_stops() {
    for (seed, stopped) in (0..100).zip([B, C].into_iter().cycle()) {
        let mut group = measured(seed);
        group.machines[stopped].paused = true;
        let start = group.now;
        if seed % 4 < 2 {
            settle(&mut group, A);
        } else {
            let round = group.request_read_index(A);
            let is_checked = |group: &Group| {
                group.machines[A].replica.iter().all(|replica| replica.checked() >= round)
            };
            group.run_until(is_checked);
        }
        assert!(group.now - start <= 9, "seed {seed}: {} ms", group.now - start);
    }
}

#[test]
fn the_follower_with_the_slower_disk_becomes_the_spare() {
    for (slow, quick) in [(B, C), (C, B)] {
        let mut group = measured(1);
        group.machines[slow].disk.extra_ms = 5;
        write_often(&mut group, 50);
        group.sent.clear();
        write_often(&mut group, 100);
        assert!(appends(&group, quick) == 100 && appends(&group, slow) < 25);
    }
}

#[test]
fn a_spare_takes_over_without_losing_what_it_was_never_sent() {
    for (seed, survivor) in (0..100).zip([B, C].into_iter().cycle()) {
        let mut group = measured(seed);
        write_often(&mut group, 5);
        group.crash(A, 0);
        group.run(group.delay);
        group.report_lost(A);
        assert!(group.run_until(|group| group.serves(B) || group.serves(C)) <= 75);
        group.crash(B + C - survivor, 0);
        [A, B + C - survivor].into_iter().for_each(|member| group.restart(member));
        group.converge();
    }
}

#[test]
fn under_load_a_spare_does_not_depose_a_leader_that_stalls_for_less_than_the_timeout() {
    for seed in 0..100 {
        let mut group = measured(seed);
        // A follower now waits for 400 to 450 ms.
        [A, B, C].into_iter().for_each(|it| group.replica(it).set_timeout(timing::MAX_TIMEOUT));
        let term = group.replica(A).term();
        write_often(&mut group, 20);
        group.machines[A].paused = true;
        group.run(330);
        group.machines[A].paused = false;
        group.converge();
        assert_eq!(group.replica(A).term(), term, "seed {seed}");
    }
}
