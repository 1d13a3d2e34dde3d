//! Followers that are slow to get their entries, and logs that stop.

use tessel_base::Time;
use tessel_io::disk::DiskEvent;
use tessel_wire::log::Record;
use tessel_wire::replica::Body;

use super::disk::Image;
use super::group::{Group, HOST, Packet};
use super::leading::body;
use super::{A, B, C};

fn is_append(packet: &Packet) -> bool {
    matches!(body(packet), Some(Body::Append { .. }))
}

fn has_entries(packet: &Packet) -> bool {
    matches!(body(packet), Some(Body::Append { entries, .. }) if !entries.is_empty())
}

fn stalled(group: &mut Group) -> [bool; 3] {
    [A, B, C].map(|member| group.replica(member).status().stalled)
}

#[test]
fn heartbeats_that_overtake_appends_make_the_leader_send_no_more_entries() {
    // After a restart the leader is still probing for the end of the follower's log.
    for restarts in [false, true] {
        let mut group = Group::running(1);
        group.block(|packet| packet.to == C && is_append(packet));
        if restarts {
            group.restart(C);
        }
        group.load = 0.2;
        group.run(500);
        group.sent.clear();
        group.run(1000);
        assert_eq!(group.sent.iter().filter(|it| it.to == C && has_entries(it)).count(), 0);
        // They were lost, as it turns out.
        group.converge();
    }
}

#[test]
fn a_snapshot_transfer_ends_though_more_is_logged_meanwhile_than_is_usually_kept() {
    let mut group = Group::running(1);
    group.load = 1.0;
    group.run(1000);
    let sizes = &mut group.replica(A).sizes;
    (sizes.tail_bytes, sizes.catch_up_bytes) = (0, 2000);
    group.restart_from(C, Image::default());
    // Saving a snapshot takes 100 ms, in which several times the allowance is logged.
    group.machines[C].disk.save_ms = Some(100);
    group.run(2000);
    let snapshots = group.sent.iter().filter_map(|packet| match body(packet) {
        Some(Body::Chunk(chunk)) => Some(chunk.stream),
        _ => None,
    });
    assert_eq!(snapshots.max(), Some(1));
    group.converge();
}

#[test]
fn every_replica_notices_a_log_that_stops_while_heartbeats_go_on() {
    let mut group = Group::running(1);
    group.run(10_000);
    assert_eq!(stalled(&mut group), [false; 3], "an idle log has not stopped");
    group.block(is_append);
    group.write(A);
    group.run(4000);
    assert_eq!(stalled(&mut group), [false; 3]);
    group.run(3000);
    assert_eq!(stalled(&mut group), [true; 3]);
    group.converge();
    assert_eq!(stalled(&mut group), [false; 3]);
}

#[test]
fn a_follower_notices_that_its_own_log_has_stopped() {
    let mut group = Group::running(1);
    group.block(|packet| packet.to == C && is_append(packet));
    group.load = 0.01;
    group.run(7000);
    assert_eq!(stalled(&mut group), [false, false, true]);
}

#[test]
fn a_lone_replica_wakes_to_notice_that_its_disk_has_stopped() {
    let mut group = Group::new(1, [Image::founded()]);
    group.converge();
    group.run(100);
    group.machines[A].disk.stalled = true;
    group.write(A);
    group.run(10);
    let timer = group.replica(A).next_timer();
    assert!(timer != Time::NEVER);
    group.replica(A).poll(timer, &mut Vec::new());
    assert!(group.replica(A).status().stalled);
}

#[test]
fn a_waiting_replica_lets_go_of_the_old_log_and_loses_nothing() {
    let mut group = Group::running(1);
    group.crash(B, 0);
    group.restart(C);
    group.run(6000);
    let before = group.image(C);
    group.replica(C).handle_disk(DiskEvent::WantSnapshot(HOST), Time::default());
    group.run(10);
    let mut after = group.image(C);
    after.records.drain(..before.records.len());
    assert!(matches!(after.records[..], [Record::Rewrite(..)]));
    assert!(!before.read().entries.is_empty());
    assert_eq!(after.read().entries, before.read().entries);
    [B, C].into_iter().for_each(|member| group.restart(member));
    group.converge();
}
