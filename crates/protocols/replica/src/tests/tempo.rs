//! How soon a busy host fails over, what must not make it, and what an idle one sends.

use tessel_wire::replica::Body;

use super::group::{Group, node};
use super::leading::body;
use super::{A, B, C};

/// A host that has had this `load` for five seconds.
fn settled(seed: u64, load: f64) -> Group {
    let mut group = Group::running(seed);
    group.load = load;
    group.run(5000 + 13 * seed % 600);
    group.sent.clear();
    group
}

fn pause(group: &mut Group, members: &[usize], millis: u64) {
    members.iter().for_each(|&member| group.machines[member].paused = true);
    group.run(millis);
    members.iter().for_each(|&member| group.machines[member].paused = false);
}

fn failover(group: &mut Group) -> u64 {
    group.machines[A].paused = true;
    group.run_until(|group| group.serves(B) || group.serves(C))
}

/// How many times the lead moves while `act` runs.
fn elections(group: &mut Group, act: impl FnOnce(&mut Group)) -> u64 {
    let before = group.replica(A).term().0;
    act(group);
    group.converge();
    group.replica(A).term().0 - before
}

#[test]
fn a_busy_hosts_frozen_leader_is_soon_replaced() {
    let worst = (0..50).map(|seed| failover(&mut settled(seed, 0.2))).max();
    assert!(worst <= Some(105), "{worst:?} ms");
}

#[test]
fn a_pause_of_the_followers_or_of_the_whole_machine_deposes_no_busy_leader() {
    for millis in (10..330).step_by(8) {
        for (members, millis) in [(&[B, C][..], millis / 2), (&[A, B, C], millis)] {
            let act = |group: &mut Group| {
                pause(group, members, millis);
                // The leader is the last to run again.
                pause(group, &[A], 20);
                group.run(500);
            };
            assert_eq!(elections(&mut settled(millis, 0.2), act), 0, "{members:?} for {millis} ms");
        }
    }
}

#[test]
fn a_starved_leader_gets_the_usual_timeout() {
    for seed in 0..10 {
        let mut group = Group::running(seed);
        group.load = 0.2;
        let starve = |group: &mut Group| {
            for _ in 0..100 {
                let (runs, stalls) = (group.rng.u64(150..600), group.rng.u64(..150));
                group.run(runs);
                pause(group, &[A], stalls);
            }
        };
        assert_eq!(elections(&mut group, starve), 0, "seed {seed}");
    }
}

#[test]
fn a_stall_that_recurs_soon_stops_causing_elections() {
    let mut group = settled(1, 0.2);
    let mut stall = |times| {
        let before = group.replica(A).term().0;
        for _ in 0..times {
            pause(&mut group, &[A], 130);
            group.run(15_000);
            group.sent.clear();
        }
        group.replica(A).term().0 - before
    };
    assert_eq!([stall(2), stall(8)], [4, 0]);
}

#[test]
fn no_follower_deposes_a_leader_by_itself_at_any_tempo() {
    for (load, cut) in [(0.0, B), (0.0, C), (0.2, B), (0.2, C)] {
        let act = |group: &mut Group| {
            group.block(move |packet| packet.from == A && packet.to == cut);
            group.run(3000);
        };
        assert_eq!(elections(&mut settled(1, load), act), 0);
    }
}

#[test]
fn a_host_that_falls_idle_or_becomes_busy_keeps_its_leader() {
    let act = |group: &mut Group| {
        for round in 0..40 {
            group.load = [0.0, 0.3, 0.001, 0.06][round % 4];
            let millis = group.rng.u64(..5000);
            group.run(millis);
        }
    };
    assert_eq!(elections(&mut settled(1, 0.2), act), 0);
}

#[test]
fn an_idle_leader_speaks_once_in_each_rest_and_is_seldom_answered() {
    let mut group = settled(1, 0.0);
    group.run(18_000);
    let count =
        |test: fn(&Body) -> bool| group.sent.iter().filter_map(body).filter(|it| test(it)).count();
    let heartbeats = count(|it| matches!(it, Body::Heartbeat { .. }));
    assert_eq!((heartbeats, group.sent.len()), (20, 160));
    assert!(!group.replica(B).status().lagging);
}

#[test]
fn an_idle_hosts_frozen_leader_is_replaced_sooner_if_anyone_waits() {
    let worst = |prepare: fn(&mut Group)| {
        let took = |seed| {
            let mut group = settled(seed, 0.0);
            prepare(&mut group);
            failover(&mut group)
        };
        (0..50).map(took).max().unwrap_or_default()
    };
    assert!(worst(|_| {}) <= 515);
    let probe = |group: &mut Group| {
        group.machines[A].paused = true;
        group.run(100);
        [B, C].into_iter().for_each(|member| group.replica(member).rouse());
    };
    assert!(worst(probe) <= 215);
    let write = |group: &mut Group| (_ = group.write(A), group.run(1)).0;
    assert!(worst(write) <= 315);
    assert!(worst(|group| (group.replica(A).rouse(), group.run(100)).0) <= 315);
}

#[test]
fn so_is_an_idle_leader_that_cannot_hear() {
    for seed in 0..20 {
        let mut group = settled(seed, 0.0);
        group.block(|packet| packet.to == A);
        group.run(100);
        [B, C].into_iter().for_each(|member| group.replica(member).rouse());
        assert!(group.run_until(|group| group.serves(B) || group.serves(C)) <= 600);
    }
}

#[test]
fn a_leader_notices_a_follower_that_stops_in_a_rest() {
    let mut group = settled(1, 0.0);
    group.machines[C].paused = true;
    let is_missed = |group: &Group| {
        group.machines[A].replica.iter().any(|it| it.silent_replicas().eq([node(C)]))
    };
    assert!(group.run_until(is_missed) <= 2500);
}
