//! A follower catches up by a snapshot, while its memory or its leader's is strained.

use tessel_io::Fullness;
use tessel_wire::capacity::Resource;
use tessel_wire::replica::Body;

use super::group::{Group, Packet};
use super::leading::body;
use super::{A, C};

fn is_later_chunk(packet: &Packet) -> bool {
    matches!(body(packet), Some(Body::Chunk(chunk)) if chunk.number > 0)
}

/// The third replica has only the first chunk of a snapshot, and the rest are blocked.
fn in_transfer(seed: u64, strained: usize) -> Group {
    let mut group = Group::running(seed);
    group.load = 0.3;
    group.run(500);
    group.replica(strained).set_fullness(Fullness::Strained);
    group.block(|packet| packet.touches(C));
    group.run(4000);
    group.block(is_later_chunk);
    group.run(1000);
    group
}

#[test]
fn a_follower_drops_its_state_to_take_in_a_snapshot() {
    let mut group = in_transfer(1, C);
    assert_eq!(group.replica(C).speculative().state().heap().live_count(), 0);
    group.converge();
}

#[test]
fn a_shelved_state_comes_back_if_the_leader_goes() {
    let mut group = in_transfer(1, C);
    assert!(group.replica(C).is_shelved());
    group.block(|packet| packet.touches(C));
    group.run(6000);
    assert!(group.replica(C).speculative().state().heap().live_count() > 0);
    group.converge();
}

#[test]
fn a_shelved_state_is_not_lost_whatever_interrupts_the_transfer() {
    for seed in 0..30 {
        let mut group = in_transfer(seed, C);
        assert!(group.replica(C).is_shelved());
        for _ in 0..3 {
            let (member, millis) = (group.rng.usize(..3), group.rng.u64(..400));
            match group.rng.u8(..5) {
                0 => group.restart(member),
                1 => group.block(move |packet| packet.touches(member)),
                2 => group.machines[C].disk.is_full = true,
                _ => group.block(|_| false),
            }
            group.run(millis);
        }
        group.machines[C].disk.is_full = false;
        group.converge();
    }
}

#[test]
fn a_snapshot_that_does_not_fit_is_followed_by_a_later_one() {
    let mut group = in_transfer(1, C);
    let newest = |group: &Group| {
        let chunks = group.sent.iter().filter_map(|packet| match body(packet) {
            Some(Body::Chunk(chunk)) => Some(chunk.point),
            _ => None,
        });
        chunks.max()
    };
    let first = newest(&group);
    group.machines[C].disk.is_full = true;
    group.block(|_| false);
    group.run(20_000);
    assert!(newest(&group) > first);
    group.machines[C].disk.is_full = false;
    group.converge();
}

#[test]
fn a_leader_gives_up_a_transfer_that_keeps_too_much_of_its_log() {
    let mut group = in_transfer(1, A);
    group.replica(A).follower(super::group::node(C)).unwrap().snapshot_bytes = 100 << 10;
    for _ in 0..100 {
        group.run(100);
        assert!(group.replica(A).consensus.log().bytes() < 30 << 10);
    }
    group.converge();
}

#[test]
fn a_short_leader_slows_its_writers_and_keeps_the_entries_that_a_follower_lacks() {
    let mut group = Group::running(1);
    group.replica(A).set_fullness(Fullness::Short(Resource::Memory));
    (group.load, group.machines[C].disk.stalled) = (0.5, true);
    group.run(1000);
    assert!(group.replica(A).must_slow_writers());
    group.machines[C].disk.stalled = false;
    group.converge();
    group.replica(A).set_fullness(Fullness::Short(Resource::Memory));
    assert!(!group.replica(A).must_slow_writers());
    assert!(!group.sent.iter().any(|packet| matches!(body(packet), Some(Body::Chunk(_)))));
}
