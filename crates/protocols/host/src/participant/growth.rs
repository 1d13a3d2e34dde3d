//! Refusing the parts that would make a host larger, while one of its nodes is nearly full.
//!
//! A part *grows* if what it stores is larger than what it replaces or takes. Sizes are counted so
//! that all that drains a host goes on:
//!
//! - A timer or a job's record counts as the item that it holds, so claiming a job, extending its lease, putting it
//!   back and firing the timer change nothing.
//! - All small values count the same, so a number or a status may be rewritten with a longer one.
//! - Lowering a count is never growth.
//!
//! A refusal is like any other, so no safety rule rests on this.

use rustc_hash::FxHashMap;
use tessel_state::{State, Variable};
use tessel_wire::jobs::{Job, Stage, TRIES_BYTES};
use tessel_wire::{Delivery, Format, HostId, Key, Part, Refusal, Shape, Write};

use super::Participant;
use super::job_access::Transition;

/// The least that anything stored counts for, which is about what it costs to keep.
const LEAST_BYTES: usize = 64;

impl Participant {
    /// Refuses a valid part if it grows during a shortage. The directory may always grow, since an
    /// operator needs it to add nodes.
    pub(super) fn check_growth(&self, part: &Part, state: &State) -> Result<(), Refusal> {
        match self.shortage.filter(|_| self.host != HostId::DIRECTORY && grows(part, state)) {
            None => Ok(()),
            Some(_) if self.timer_clocks.format() < Format::V0_3 => Err(Refusal::Malformed),
            Some(shortage) => Err(Refusal::Full(shortage)),
        }
    }
}

fn grows(part: &Part, state: &State) -> bool {
    let created = |shape: &Shape| size(shape.weight(), matches!(shape, Shape::Timer(_)));
    let mut added: usize = part.creates.iter().map(|(_, shape)| created(shape)).sum();
    let mut freed = 0;
    // Each member of a batch may write the same cell, and only the last write stays.
    let mut cells = FxHashMap::default();
    for write in &part.writes {
        match *write {
            Write::Put(_, ref item) => added += size(item.weight(), false),
            Write::Take(key) => freed += item_size(key, state),
            Write::Job(key, _) if write.taken().is_some() => freed += item_size(key, state),
            Write::Job(key, ref value) => {
                let bag = state.variable(key.var).and_then(Variable::items);
                let step = bag.and_then(|it| Transition::of(key, value, it.jobs()).ok());
                let job_size = |job: Option<Job>| {
                    let job = job.filter(|it| !matches!(it.stage, Stage::Ended { .. }));
                    let weight = |it: Job| it.bytes.len() + size_of_val(it.refs) + TRIES_BYTES;
                    job.map_or(0, |it| size(weight(it), false))
                };
                freed += job_size(step.as_ref().and_then(|it| it.old));
                added += job_size(step.and_then(|it| it.new));
            }
            Write::Set(key, ref value) => _ = cells.insert(key, value.weight()),
            Write::Add(key, delta @ 1..) => _ = cells.insert(key, size_of_val(&delta)),
            // The size of a result that another host has yet to give is unknown.
            Write::PutResult(..) => added += LEAST_BYTES,
            Write::SetResult(key, _) => _ = cells.insert(key, LEAST_BYTES),
            Write::Add(..) | Write::TakeFirst(_) | Write::Update(_) | Write::Expect(..) => {}
        }
    }
    for (key, weight) in cells {
        let variable = state.variable(key.var);
        let is_timer = matches!(variable, Some(Variable::Timer(_)));
        let cell_size = |weight| if weight == 0 { 0 } else { size(weight, is_timer) };
        let old = variable.filter(|it| it.is_stored(key.index)).and_then(|it| it.cell(key.index));
        freed += old.map_or(0, |cell| cell_size(cell.content.weight()));
        added += cell_size(weight);
    }
    added > freed
}

fn item_size(key: Key, state: &State) -> usize {
    let item = state.variable(key.var).and_then(|variable| variable.items()?.items.get(&key.index));
    item.map_or(0, |item| size(item.weight(), false))
}

fn size(weight: usize, is_timer: bool) -> usize {
    let overhead = if is_timer { Delivery::OVERHEAD_BYTES } else { 0 };
    weight.saturating_sub(overhead).max(LEAST_BYTES)
}

#[test]
fn a_part_grows_only_if_it_stores_more_than_it_frees() {
    use Write::*;
    use tessel_wire::log::Mutation;
    use tessel_wire::{Content, Schedule, Timestamp, Value, VarId, WallTime};

    let [bag, small, large, timer, values, counts, table, new] =
        std::array::from_fn(|n| VarId { host: HostId(1), maker: 1, serial: n as _ });
    let bytes = |len| Value::from(&vec![7; len][..]);
    let schedule = Schedule::At(WallTime(1));
    let armed = |len| Delivery { schedule, target: bag, item: bytes(len) }.to_cell();
    let mut state = State::default();
    for (var, shape) in [
        (bag, Shape::Bag),
        (small, Shape::One(Content::Value(bytes(1)))),
        (large, Shape::One(Content::Value(bytes(500)))),
        (timer, Shape::Timer(armed(500))),
        (values, Shape::Array { len: 9, fill: Content::Value(bytes(500)) }),
        (counts, Shape::Array { len: 9, fill: Content::Count(5) }),
        (table, Shape::Table),
    ] {
        state.apply(Mutation::Create(var, shape, Timestamp(1)));
    }
    state.apply(Mutation::Item(bag.at(2), Some(bytes(500))));
    let (take, finish) = (|| Take(bag.at(2)), || Set(timer.head(), bytes(0)));
    let lease = || Some(Shape::Timer(armed(500)));
    let shrink = || Set(large.head(), bytes(200));
    for (what, is_growth, create, writes) in [
        ("a put", true, None, vec![Put(bag, bytes(0))]),
        ("a new variable", true, Some(Shape::Bag), vec![]),
        ("a longer value", true, None, vec![Set(large.head(), bytes(501))]),
        ("a new entry", true, None, vec![Set(table.at(99), bytes(1))]),
        ("a first write of an element", true, None, vec![Set(values.at(3), bytes(400))]),
        ("a first add to an element", true, None, vec![Add(counts.at(3), 1)]),
        ("a larger item for a smaller", true, None, vec![take(), Put(bag, bytes(501))]),
        ("one saving used twice", true, None, vec![shrink(), shrink(), Put(bag, bytes(400))]),
        ("a take", false, None, vec![take()]),
        ("a claim", false, lease(), vec![take()]),
        ("an extension", false, None, vec![Set(timer.head(), armed(500))]),
        ("a job put back", false, lease(), vec![finish()]),
        ("a firing", false, None, vec![finish(), Put(bag, bytes(500))]),
        ("a finish with a result", false, None, vec![finish(), Set(table.at(99), bytes(100))]),
        ("a longer small value", false, None, vec![Set(small.head(), bytes(9))]),
        ("a take from an element", false, None, vec![Add(counts.at(3), -1)]),
    ] {
        let creates = Vec::from_iter(create.map(|shape| (new, shape)));
        let part = Part { creates, writes, ..Part::default() };
        assert_eq!(grows(&part, &state), is_growth, "{what}");
    }
}
