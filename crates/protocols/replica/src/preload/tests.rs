use fastrand::Rng;
use tessel_wire::{SessionId, frame};

use super::*;

const FOLLOWER: NodeId = NodeId(2);

/// Random bytes, which may repeat with a short period.
fn value(rng: &mut Rng, len: std::ops::Range<usize>) -> Value {
    let len = rng.usize(len);
    let period = if rng.bool() { len } else { rng.usize(1..200) };
    let pattern = Vec::from_iter((0..period).map(|_| rng.u8(..)));
    Value::new(&Vec::from_iter(pattern.into_iter().cycle().take(len)), Vec::new())
}

/// Preloads each of `commits`, of whose slices those that `arrives` selects get through, and then sends an
/// entry that has the `logged` values. Returns how many of its bytes had to travel.
fn send(commits: &[Vec<Value>], logged: &[Value], mut arrives: impl FnMut() -> bool) -> usize {
    let (mut loads, mut slices) = (Loads::default(), BTreeMap::new());
    for values in commits {
        loads
            .add(TxId { born: Default::default(), session: SessionId(1), seal: 0 }, values.clone());
        let load = loads.all.back_mut().unwrap();
        while let Some(Message::Slice { number, data }) = load.next_slice(FOLLOWER) {
            if arrives() && load.note_arrived(FOLLOWER, number) {
                slices.insert(number, data);
            }
        }
    }
    let (mut data, mut copied) = (Vec::new(), Vec::new());
    frame::encode_noting(&logged, &mut data, &mut copied);
    let entry = Entry { point: Default::default(), data: data.into() };
    loads.note_entry(entry.point.index, &entry.data, &copied);
    let runs = loads.shorten(FOLLOWER, &entry);
    assert!(load::expand(&runs, &slices) == Some(entry.data), "the entry has changed");
    frame::encoded_len(&runs)
}

#[test]
fn an_entry_arrives_unchanged_whatever_it_shares_with_the_slices_that_arrived() {
    for seed in 0..300 {
        let rng = &mut Rng::with_seed(seed);
        let values = Vec::from_iter((0..12).map(|_| value(rng, 256..100_000)));
        let mut some =
            || Vec::from_iter((0..rng.usize(1..8)).map(|_| values[rng.usize(..12)].clone()));
        let (commits, logged) = ([some(), some(), some()], some());
        send(&commits, &logged, || rng.u8(..4) > 0);
    }
}

#[test]
fn values_that_were_preloaded_do_not_travel_again() {
    for (seed, len) in (0..).zip([256..300, 1000..5000, 500_000..1_000_000]) {
        let rng = &mut Rng::with_seed(seed);
        let values = Vec::from_iter((0..4_000_000 / len.end).map(|_| value(rng, len.clone())));
        let sent = send(std::slice::from_ref(&values), &values, || true);
        assert!(sent < 2000 + 30 * values.len(), "{sent} bytes for values of {len:?}");
    }
}

/// A search by content would find it, and would cost time for each load and each byte.
#[test]
fn a_value_that_only_equals_a_preloaded_one_is_not_looked_for() {
    let preloaded = value(&mut Rng::with_seed(0), 300_000..300_001);
    let twin = Value::new(preloaded.bytes(), Vec::new());
    assert!(send(&[vec![preloaded]], &[twin], || true) > 300_000);
}
