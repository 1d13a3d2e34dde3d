//! An entry that cannot be decoded is never passed over.

use bytes::Bytes;
use tessel_wire::log::{Entry, Record};
use tessel_wire::replica::{Body, Message};

use super::group::Group;
use super::{A, B};

fn garble(entries: &mut [Entry]) {
    entries.iter_mut().for_each(|entry| entry.data = Bytes::from_static(&[0xff]));
}

#[test]
fn one_from_a_peer_is_refused() {
    let mut group = Group::running(0);
    group.converge();
    group.block(|packet| packet.to == B);
    group.write(A);
    group.run(10);
    let end = group.replica(B).status().last_index;
    let mut garbled = 0;
    for mut packet in std::mem::take(&mut group.blocked) {
        if let Message::Linked { body: Body::Append { entries, .. }, .. } = &mut packet.message {
            garble(entries);
            garbled += entries.len();
        }
        group.deliver(packet);
    }
    assert!(garbled > 0);
    group.run(10);
    assert_eq!(group.replica(B).status().last_index, end);
    group.converge();
}

#[test]
#[should_panic(expected = "is unreadable")]
fn one_from_the_disk_stops_the_node() {
    let mut group = Group::running(0);
    group.converge();
    let mut image = group.image(B);
    for record in &mut image.records {
        if let Record::Entries(entries) = record {
            garble(entries);
        }
    }
    group.restart_from(B, image);
    group.converge();
}
