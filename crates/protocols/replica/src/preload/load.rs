//! One commit's values, and which of their slices each follower has.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use tessel_wire::preload::{Message, Run};
use tessel_wire::{NodeId, TxId};

use super::dictionary::{Dictionary, Match};

const SLICE_BYTES: usize = 64 << 10;
/// The most slices of one load that a follower may leave unacknowledged.
const SLICES_IN_FLIGHT: usize = 32;

/// See the [module](self).
pub struct Load {
    pub commit: TxId,
    /// The numbers of its slices.
    pub numbers: Range<u64>,
    /// Whether its commit is still waiting for it.
    pub is_awaited: bool,
    /// The ticks since its commit last waited, or was undecided.
    pub idle_ticks: usize,
    dictionary: Dictionary,
    deliveries: BTreeMap<NodeId, Delivery>,
}

#[derive(Default)]
struct Delivery {
    sent: usize,
    acknowledged: BTreeSet<u64>,
}

impl Load {
    pub fn new(commit: TxId, first_number: u64, bytes: Bytes) -> Self {
        Self {
            commit,
            numbers: first_number..first_number + bytes.len().div_ceil(SLICE_BYTES) as u64,
            is_awaited: true,
            idle_ticks: 0,
            dictionary: Dictionary::new(bytes),
            deliveries: BTreeMap::new(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.dictionary.bytes.len()
    }

    /// The next slice to send to `node`, if its window has room.
    pub fn next_slice(&mut self, node: NodeId) -> Option<Message> {
        let (bytes, delivery) = (&self.dictionary.bytes, self.deliveries.entry(node).or_default());
        let (number, start) =
            (self.numbers.start + delivery.sent as u64, delivery.sent * SLICE_BYTES);
        if start >= bytes.len() || delivery.sent >= delivery.acknowledged.len() + SLICES_IN_FLIGHT {
            return None;
        }
        delivery.sent += 1;
        let data = bytes.slice(start..bytes.len().min(start + SLICE_BYTES));
        Some(Message::Slice { number, data })
    }

    /// Notes that `node` has a slice. Returns whether that is news, and of this load.
    pub fn note_arrived(&mut self, node: NodeId, number: u64) -> bool {
        self.numbers.contains(&number)
            && self.deliveries.get_mut(&node).is_some_and(|it| it.acknowledged.insert(number))
    }

    pub fn has_reached(&self, node: NodeId) -> bool {
        let count = self.numbers.end - self.numbers.start;
        self.deliveries.get(&node).is_some_and(|it| it.acknowledged.len() as u64 == count)
    }

    pub fn forget(&mut self, node: NodeId) {
        self.deliveries.remove(&node);
    }

    /// The same bytes as `run`, with references to the slices that `node` has.
    pub fn shorten(&self, node: NodeId, run: Run) -> Vec<Run> {
        let (Run::Literal(data), Some(delivery)) = (&run, self.deliveries.get(&node)) else {
            return vec![run];
        };
        let (mut runs, mut covered) = (Vec::new(), 0);
        for Match { mut at, mut source } in self.dictionary.matches(data) {
            while !source.is_empty() {
                let number = self.numbers.start + (source.start / SLICE_BYTES) as u64;
                let start = source.start % SLICE_BYTES;
                let len = source.len().min(SLICE_BYTES - start);
                if delivery.acknowledged.contains(&number) {
                    runs.extend((covered < at).then(|| Run::Literal(data.slice(covered..at))));
                    runs.push(Run::InSlice(number, start..start + len));
                    covered = at + len;
                }
                (at, source.start) = (at + len, source.start + len);
            }
        }
        runs.extend((covered < data.len()).then(|| Run::Literal(data.slice(covered..))));
        runs
    }
}

/// The bytes that `runs` stand for, unless `slices` lacks some of them.
pub fn expand(runs: &[Run], slices: &BTreeMap<u64, Bytes>) -> Option<Bytes> {
    let parts = runs.iter().map(|run| match run {
        Run::Literal(bytes) => Some(&bytes[..]),
        Run::InSlice(number, range) => slices.get(number)?.get(range.clone()),
    });
    Some(parts.collect::<Option<Vec<_>>>()?.concat().into())
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    const FOLLOWER: NodeId = NodeId(2);

    /// Random bytes, which may repeat with a short period.
    fn bytes(rng: &mut Rng, len: Range<usize>) -> Vec<u8> {
        let len = rng.usize(len);
        let period = if rng.bool() { len } else { rng.usize(1..200) };
        let pattern = Vec::from_iter((0..period).map(|_| rng.u8(..)));
        pattern.into_iter().cycle().take(len).collect()
    }

    /// Preloads `values`, of whose slices those that `arrives` selects get through, and then sends `entry`.
    /// Returns how many of its bytes had to travel.
    fn send(values: &[Vec<u8>], entry: Vec<u8>, mut arrives: impl FnMut() -> bool) -> usize {
        let (born, session) = (Default::default(), tessel_wire::SessionId(1));
        let mut load = Load::new(TxId { born, session, seal: 0 }, 7, values.concat().into());
        let mut slices = BTreeMap::new();
        while let Some(Message::Slice { number, data }) = load.next_slice(FOLLOWER) {
            if arrives() && load.note_arrived(FOLLOWER, number) {
                slices.insert(number, data);
            }
        }
        let runs = load.shorten(FOLLOWER, Run::Literal(entry.clone().into()));
        assert!(expand(&runs, &slices).is_some_and(|it| it == entry), "the entry has changed");
        tessel_wire::frame::encoded_len(&runs)
    }

    #[test]
    fn an_entry_arrives_unchanged_whatever_it_shares_with_the_slices_that_arrived() {
        for seed in 0..300 {
            let rng = &mut Rng::with_seed(seed);
            let values = Vec::from_iter((0..rng.usize(1..8)).map(|_| bytes(rng, 0..100_000)));
            let mut entry = Vec::new();
            for _ in 0..rng.usize(0..8) {
                let value = &values[rng.usize(..values.len())];
                let end = if rng.bool() { value.len() } else { rng.usize(..=value.len()) };
                entry.extend(&value[if rng.bool() { 0 } else { rng.usize(..=end) }..end]);
                entry.extend(bytes(rng, 0..1 << rng.clone().usize(..12)));
            }
            send(&values, entry, || rng.u8(..4) > 0);
        }
    }

    #[test]
    fn values_that_were_preloaded_do_not_travel_again() {
        for (seed, len) in (0..).zip([256..300, 1000..5000, 500_000..1_000_000]) {
            let rng = &mut Rng::with_seed(seed);
            let values = Vec::from_iter((0..4_000_000 / len.end).map(|_| bytes(rng, len.clone())));
            let logged = values.iter().flat_map(|it| [bytes(rng, 20..30), it.clone()].concat());
            let sent = send(&values, logged.collect(), || true);
            assert!(sent < 2000 + 60 * values.len(), "{sent} bytes for values of {len:?}");
        }
    }
}
