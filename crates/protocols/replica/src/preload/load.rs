//! One commit's values, and which of their slices each follower has.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use tessel_wire::preload::{Message, Run};
use tessel_wire::{NodeId, TxId, Value};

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
    /// Its values, which it keeps so that their addresses stay theirs, and all their bytes in a row.
    pub values: Vec<Value>,
    bytes: Bytes,
    /// The values that each entry has, by the entry's index.
    uses: BTreeMap<u64, Vec<Use>>,
    deliveries: BTreeMap<NodeId, Delivery>,
}

/// The bytes of an entry that start `at` this place are the load's `source`.
struct Use {
    at: usize,
    source: Range<usize>,
}

#[derive(Default)]
struct Delivery {
    sent: usize,
    acknowledged: BTreeSet<u64>,
}

impl Load {
    pub fn new(commit: TxId, first_number: u64, values: Vec<Value>) -> Self {
        let bytes = Bytes::from(Vec::from_iter(values.iter().map(Value::bytes)).concat());
        Self {
            commit,
            numbers: first_number..first_number + bytes.len().div_ceil(SLICE_BYTES) as u64,
            is_awaited: true,
            idle_ticks: 0,
            values,
            bytes,
            uses: BTreeMap::new(),
            deliveries: BTreeMap::new(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// The next slice to send to `node`, if its window has room.
    pub fn next_slice(&mut self, node: NodeId) -> Option<Message> {
        let (bytes, delivery) = (&self.bytes, self.deliveries.entry(node).or_default());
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

    /// Notes that the entry with this `index` has, `at` this place, the `value` that starts at `start` here.
    pub fn note_use(&mut self, index: u64, at: usize, value: &[u8], start: usize) {
        // The address alone would not do, since the entry's value may have died before this load took it.
        let source = start..start + value.len();
        if self.bytes.get(source.clone()) == Some(value) {
            self.uses.entry(index).or_default().push(Use { at, source });
        }
    }

    /// Adds a reference for each part of the entry with this `index` that `node` has in a slice.
    pub fn add_references(&self, node: NodeId, index: u64, references: &mut Vec<Reference>) {
        let (Some(uses), Some(delivery)) = (self.uses.get(&index), self.deliveries.get(&node))
        else {
            return;
        };
        for (mut at, mut source) in uses.iter().map(|it| (it.at, it.source.clone())) {
            while !source.is_empty() {
                let number = self.numbers.start + (source.start / SLICE_BYTES) as u64;
                let start = source.start % SLICE_BYTES;
                let len = source.len().min(SLICE_BYTES - start);
                if delivery.acknowledged.contains(&number) {
                    references.push(Reference { at, number, range: start..start + len });
                }
                (at, source.start) = (at + len, source.start + len);
            }
        }
    }
}

/// The bytes of an entry that start `at` this place are this `range` of the slice with this `number`.
pub struct Reference {
    at: usize,
    number: u64,
    range: Range<usize>,
}

/// The runs that stand for `data`, with these `references` in it.
pub fn shorten(data: &Bytes, mut references: Vec<Reference>) -> Vec<Run> {
    references.sort_by_key(|it| it.at);
    let (mut runs, mut covered) = (Vec::new(), 0);
    for Reference { at, number, range } in references {
        runs.extend((covered < at).then(|| Run::Literal(data.slice(covered..at))));
        covered = at + range.len();
        runs.push(Run::InSlice(number, range));
    }
    runs.extend((covered < data.len()).then(|| Run::Literal(data.slice(covered..))));
    runs
}

/// The bytes that `runs` stand for, unless `slices` lacks some of them.
pub fn expand(runs: &[Run], slices: &BTreeMap<u64, Bytes>) -> Option<Bytes> {
    let parts = runs.iter().map(|run| match run {
        Run::Literal(bytes) => Some(&bytes[..]),
        Run::InSlice(number, range) => slices.get(number)?.get(range.clone()),
    });
    Some(parts.collect::<Option<Vec<_>>>()?.concat().into())
}
