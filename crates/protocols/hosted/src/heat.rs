//! Estimates which of a host's keys are the busiest.
//!
//! The more commits a window of time has seen, the fewer are sampled and the more weight each
//! sample has. So a quiet host counts exactly, and a busy host does little work for most commits. A
//! new window starts on the next use, so an idle host needs no timer.

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_state::State;
use tessel_wire::activity::Hot;
use tessel_wire::pointers::pointers_in;
use tessel_wire::{Content, Key, Part, ReadCondition, Shape};

use crate::timing;

/// The gap between samples grows by one commit each time that the window has seen this many more.
const THIN_EVERY: u32 = 256;
/// At this many keys, the colder half is dropped.
const KEYS: usize = 1024;
/// The most keys of one part that are counted, so that a huge part costs little and displaces no
/// other keys.
const KEYS_PER_PART: usize = 16;
/// A key that was sampled less often than this is not reported, since that may be chance.
const MIN_SAMPLES: u32 = 4;
/// The most counter fields whose records are reported.
const RECORDS: usize = 64;

#[derive(Clone, Copy, Default)]
struct Tally {
    samples: u32,
    writes: u32,
    conflicts: u32,
}

#[derive(Default)]
struct Window {
    start: Time,
    seen: u32,
    tallies: FxHashMap<Key, Tally>,
    /// The index of the record of each counter field that has been sampled often.
    records: FxHashMap<Key, u64>,
}

#[derive(Default)]
pub struct Heat {
    last: Window,
    current: Window,
    skipped: u32,
}

impl Heat {
    /// Notes a part that is about to be judged against `state`.
    pub fn note(&mut self, part: &Part, state: &State, now: Time) {
        self.skipped += 1;
        if self.skipped <= self.current.seen / THIN_EVERY
            && now < self.current.start + timing::HEAT_WINDOW
        {
            return;
        }
        if now >= self.current.start + timing::HEAT_WINDOW {
            self.last = std::mem::take(&mut self.current);
            (self.current.start, self.skipped) = (now, 1);
        }
        self.current.sample(part, state, std::mem::take(&mut self.skipped));
    }

    /// Rates over the last five to ten seconds, in no order.
    pub fn hot(&self, now: Time) -> impl Iterator<Item = Hot> {
        let (mut sums, mut start) = (FxHashMap::<Key, Tally>::default(), now);
        for window in [&self.last, &self.current] {
            if window.seen > 0 && now < window.start + timing::HEAT_WINDOW * 2 {
                start = start.min(window.start);
                window.tallies.iter().for_each(|(&key, &it)| sums.entry(key).or_default().add(it));
            }
        }
        let seconds = (now - start).as_secs_f32().max(1.0);
        sums.into_iter().filter(|(_, sum)| sum.samples >= MIN_SAMPLES).map(move |(key, sum)| Hot {
            key,
            writes_per_s: sum.writes as f32 / seconds,
            conflicts_per_s: sum.conflicts as f32 / seconds,
        })
    }
}

impl Heat {
    /// The hottest counter fields, each with the index of its record.
    pub fn records(&self, now: Time) -> impl Iterator<Item = (Key, u64)> {
        let mut hot = Vec::from_iter(self.hot(now));
        hot.sort_by(|a, b| b.heat().total_cmp(&a.heat()).then(a.key.cmp(&b.key)));
        let record = |key| self.current.records.get(&key).or(self.last.records.get(&key));
        hot.into_iter().filter_map(move |it| Some((it.key, *record(it.key)?))).take(RECORDS)
    }
}

/// The index of the record that has `count` as a field. A part that changes a count relies on its record.
fn record_of(count: Key, part: &Part, state: &State) -> Option<u64> {
    let used =
        part.writes.iter().map(|it| it.cell()).chain(part.conditions.iter().map(|it| it.key()));
    let has_count = |key: &Key| match state.cell(*key).map(|cell| &cell.content) {
        Some(Content::Value(record)) => pointers_in(record).any(|(_, index)| index == count.index),
        _ => false,
    };
    let records = used.filter(|key| key.var == count.var && key.index >= Shape::FIELD_COUNTS.end);
    records.take(2 * KEYS_PER_PART).find(has_count).map(|key| key.index)
}

impl Window {
    fn sample(&mut self, part: &Part, state: &State, weight: u32) {
        self.seen += weight;
        let writes = part.writes.iter().filter(|it| {
            !matches!(it, tessel_wire::Write::Expect(..) | tessel_wire::Write::Hold(..))
        });
        for write in writes.take(KEYS_PER_PART) {
            let tally = Tally { samples: 1, writes: weight, conflicts: 0 };
            let key = write.cell();
            let sum = self.tallies.entry(key).or_default();
            sum.add(tally);
            if sum.samples >= MIN_SAMPLES / 2
                && matches!(write, tessel_wire::Write::Add(..))
                && Shape::FIELD_COUNTS.contains(&key.index)
                && !self.records.contains_key(&key)
            {
                self.records.extend(record_of(key, part, state).map(|index| (key, index)));
            }
        }
        for condition in part.conditions.iter().take(KEYS_PER_PART) {
            if let ReadCondition::Version(key, version) = *condition
                && state.cell(key).is_some_and(|cell| cell.version != version)
            {
                let tally = Tally { samples: 1, writes: 0, conflicts: weight };
                self.tallies.entry(key).or_default().add(tally);
            }
        }
        if self.tallies.len() >= KEYS {
            let mut samples: Vec<_> = self.tallies.values().map(|tally| tally.samples).collect();
            let median = *samples.select_nth_unstable(KEYS / 2).1;
            self.tallies.retain(|_, tally| tally.samples > median);
            self.records.retain(|key, _| self.tallies.contains_key(key));
        }
    }
}

impl Tally {
    fn add(&mut self, other: Self) {
        self.samples += other.samples;
        self.writes += other.writes;
        self.conflicts += other.conflicts;
    }
}

#[test]
fn one_hot_key_stands_out_among_a_million_cold_ones_and_then_cools() {
    use tessel_wire::{HostId, VarId, Write};
    let (mut heat, mut rng) = (Heat::default(), fastrand::Rng::with_seed(1));
    let (array, state) = (VarId::root(HostId(1)), State::default());
    // For twelve seconds, 50,000 commits a second, of which a tenth change one key.
    let end = Time(12_000_000);
    for now in (0..end.0).step_by(20).map(Time) {
        let index = if rng.u8(..10) == 0 { 0 } else { rng.u64(1..1_000_000) };
        let part = Part { writes: vec![Write::Add(array.at(index), 1)], ..Part::default() };
        heat.note(&part, &state, now);
        assert!(heat.current.tallies.len() < KEYS);
    }
    let [hot] = heat.hot(end).collect::<Vec<_>>()[..] else { panic!("cold keys were named") };
    assert_eq!(hot.key, array.at(0));
    assert!((3500.0..6500.0).contains(&hot.writes_per_s), "{hot:?}");
    assert_eq!(heat.hot(end + timing::HEAT_WINDOW * 2).count(), 0);
}
