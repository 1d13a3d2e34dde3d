//! The sequential model of variables: what each operation means to one transaction at a time.
//!
//! This is the specification that runs are checked against. It shares no logic with the hosts.

use std::collections::VecDeque;
use std::ops::Range;

use tessel_wire::{Content, Key, Shape, Value, VarId};

use crate::deferred::NUMBERS;

/// The only values of a table that programs use. Its counters come before them.
pub const SLOTS: Range<u64> = Shape::TABLE_COUNTERS..Shape::TABLE_COUNTERS + 4;

/// The only records of a record table that programs use. Each has one counter field.
pub const RECORDS: Range<u64> = Shape::FIELD_COUNTS.end..Shape::FIELD_COUNTS.end + 2;

/// The count of the record at `cell`.
pub fn field_of(cell: Key) -> Key {
    cell.var.at(cell.index - RECORDS.start + Shape::FIELD_COUNTS.start)
}

/// The records and counts of a new variable of this shape, by index.
pub fn records_of(shape: &Shape) -> Vec<(u64, Thing)> {
    let both =
        |(record, count)| [(record, Thing::Value(Value::default())), (count, Thing::Count(0))];
    RECORDS
        .zip(Shape::FIELD_COUNTS)
        .filter(|_| *shape == Shape::RecordTable)
        .flat_map(both)
        .collect()
}

/// What one key holds. A bag or queue is one thing, at its head.
#[derive(Clone, Debug, PartialEq)]
pub enum Thing {
    /// Not yet created.
    Missing,
    /// A variable's value.
    Value(Value),
    /// A counter's count. Only a committed count must fit in 64 bits.
    Count(i128),
    /// A bag's items, in no order.
    Bag(Vec<Value>),
    /// A queue's items, front first, and its capacity.
    Queue(VecDeque<Value>, Option<i64>),
}

/// One thing that a body did, with what it was told.
#[derive(Clone, Debug, PartialEq)]
pub enum Op {
    /// An operation on one key.
    On(Key, Act),
    /// A branch begins.
    Branch,
    /// The innermost branch ends, and keeps its writes.
    Keep,
    /// The innermost branch ends, and its writes are dropped.
    Undo,
}

/// An operation on one key.
#[derive(Clone, Debug, PartialEq)]
pub enum Act {
    /// Created the key with these contents.
    Create(Thing),
    /// Read this.
    Read(Value),
    /// Was told that there is no such variable.
    NotFound,
    /// Wrote this.
    Write(Value),
    /// Added to a counter.
    Add(i64),
    /// Took from a counter.
    Take(i64),
    /// Took from a counter, perhaps without having been shown that there was enough.
    Deduct(i64),
    /// Went on as if this were true of a record, without having been shown so.
    Presume(tessel_wire::fields::Expected),
    /// Found less than this in a counter.
    Short(i64),
    /// Found that a counter could not hold this much more, on top of the body's own adds.
    Overflow(i64),
    /// Found a number that would leave [its guard](NUMBERS) if this were added.
    Guarded(i64),
    /// Found a number that would stay within its guard if this were added.
    Unguarded(i64),
    /// Found that a bag or queue has an item.
    Stocked,
    /// Found exactly this count or length.
    Count(i64),
    /// Added an item.
    Put(Value),
    /// Found room in a queue, or none.
    Room(bool),
    /// Removed this item.
    Pop(Value),
    /// Saw this item at the front of a queue.
    Peek(Value),
}

impl Thing {
    /// What `key` holds in a new cluster.
    pub fn at_first(key: Key) -> Self {
        if key.var == VarId::root(key.host()) {
            Self::Value(Value::default())
        } else {
            Self::Missing
        }
    }

    /// What each key of a new variable of this shape holds.
    pub fn of_shape(shape: &Shape) -> Vec<Self> {
        let holding = |content: &Content| match content {
            Content::Value(value) => Self::Value(value.clone()),
            Content::Count(count) => Self::Count((*count).into()),
        };
        match shape {
            Shape::One(content) => vec![holding(content)],
            Shape::Array { len, fill } => vec![holding(fill); *len as usize],
            Shape::Bag => vec![Self::Bag(Vec::new())],
            Shape::Queue { capacity } => vec![Self::Queue(VecDeque::new(), *capacity)],
            // The model knows nothing of firings, so a story with a timer cannot be judged.
            Shape::Timer(cell) => vec![Self::Value(cell.clone())],
            Shape::BoundedBag { .. } => unreachable!("no step creates {shape:?}"),
            Shape::RecordTable => vec![Self::Count(0)],
            Shape::Table => {
                let counters = (0..SLOTS.start).map(|_| Self::Count(0));
                counters.chain(SLOTS.map(|_| Self::Value(Value::default()))).collect()
            }
        }
    }

    /// What `key` holds after `ops` if it held this before, or `None` if their observations are
    /// impossible.
    pub fn after(&self, key: Key, ops: &[Op]) -> Option<Self> {
        let (mut thing, mut branches) = (self.clone(), Vec::new());
        for op in ops {
            match op {
                Op::On(on, act) if *on == key => thing.allows(act).then_some(())?,
                Op::On(..) => {}
                Op::Branch => branches.push(thing.clone()),
                Op::Keep => drop(branches.pop()),
                Op::Undo => thing = branches.pop().expect("only a branch that began can end"),
            }
        }
        Some(thing)
    }

    /// Whether `ops` may change which item a bag gives next. The model keeps a bag's items in no order.
    pub fn may_be_reordered(&self, key: Key, ops: &[Op]) -> bool {
        matches!(self, Self::Bag(items) if items.iter().any(|item| *item != items[0]))
            && ops.iter().any(|op| matches!(op, Op::On(on, Act::Pop(_)) if *on == key))
    }

    /// The variables that it refers to.
    pub fn refs(&self) -> Vec<VarId> {
        match self {
            Self::Missing | Self::Count(_) => Vec::new(),
            Self::Value(value) => value.refs().to_vec(),
            Self::Bag(items) => items.iter().flat_map(Value::refs).copied().collect(),
            Self::Queue(items, _) => items.iter().flat_map(Value::refs).copied().collect(),
        }
    }

    /// Whether a commit may leave this behind.
    pub fn fits(&self) -> bool {
        !matches!(self, Self::Count(count) if *count > i64::MAX.into())
    }

    /// Applies `act`, and returns whether its observation was possible.
    fn allows(&mut self, act: &Act) -> bool {
        let is_full = |len: usize, capacity: Option<i64>| capacity.is_some_and(|c| len as i64 >= c);
        match (&mut *self, act) {
            (Self::Missing, Act::Create(thing)) => *self = thing.clone(),
            (Self::Missing, Act::NotFound) => {}
            (Self::Value(value), Act::Read(seen)) => return value == seen,
            (Self::Value(value), Act::Presume(expected)) => return expected.is_true_of(value),
            (Self::Value(value), Act::Guarded(amount)) => {
                return !(NUMBERS.min..=NUMBERS.max)
                    .contains(&(i64::from(value.bytes()[0]) + amount));
            }
            (Self::Value(_), &Act::Unguarded(amount)) => {
                return !self.allows(&Act::Guarded(amount));
            }
            (Self::Bag(_) | Self::Queue(..), Act::Stocked) => return !self.allows(&Act::Count(0)),
            (Self::Value(value), Act::Write(new)) => *value = new.clone(),
            (Self::Count(count), Act::Add(amount)) => *count += i128::from(*amount),
            (Self::Count(count), Act::Take(amount) | Act::Deduct(amount))
                if *count >= (*amount).into() =>
            {
                *count -= i128::from(*amount);
            }
            (Self::Count(count), Act::Short(amount)) => return *count < (*amount).into(),
            (Self::Count(count), Act::Overflow(more)) => return *count > (i64::MAX - more).into(),
            (Self::Count(count), Act::Count(seen)) => return *count == (*seen).into(),
            (Self::Bag(items), Act::Count(seen)) => return items.len() as i64 == *seen,
            (Self::Bag(items), Act::Put(item)) => items.push(item.clone()),
            (Self::Bag(items), Act::Pop(item)) => match items.iter().position(|it| it == item) {
                Some(place) => drop(items.remove(place)),
                None => return false,
            },
            (Self::Queue(items, _), Act::Count(seen)) => return items.len() as i64 == *seen,
            (Self::Queue(items, capacity), Act::Room(room)) => {
                return is_full(items.len(), *capacity) != *room;
            }
            (Self::Queue(items, capacity), Act::Put(item)) if !is_full(items.len(), *capacity) => {
                items.push_back(item.clone());
            }
            (Self::Queue(items, _), Act::Pop(item)) => {
                return items.pop_front().as_ref() == Some(item);
            }
            (Self::Queue(items, _), Act::Peek(item)) => return items.front() == Some(item),
            _ => return false,
        }
        true
    }
}

impl Act {
    /// Whether it tells the body something about what was there.
    pub fn observes(&self) -> bool {
        !matches!(
            self,
            Self::Take(0)
                | Self::Deduct(_)
                | Self::Presume(_)
                | Self::Create(_)
                | Self::Write(_)
                | Self::Add(_)
                | Self::Put(_)
        )
    }
}

/// The operations on keys, without the branches around them.
pub fn acts(ops: &[Op]) -> impl Iterator<Item = (Key, &Act)> {
    ops.iter().filter_map(|op| if let Op::On(key, act) = op { Some((*key, act)) } else { None })
}

/// The `ops` that one state of `key` must explain. A last deduction that no one has checked is left
/// to the commit, if there is one.
pub fn as_seen(key: Key, ops: &[Op]) -> &[Op] {
    let is =
        |op: &Op, test: fn(&Act) -> bool| matches!(op, Op::On(on, act) if *on == key && test(act));
    let seen = ops.iter().rposition(|op| is(op, Act::observes)).unwrap_or(0);
    let unchecked = ops[seen..]
        .iter()
        .position(|op| is(op, |act| matches!(act, Act::Deduct(_) | Act::Presume(_))));
    &ops[..unchecked.map_or(ops.len(), |after| seen + after)]
}

/// The keys that `ops` looked at before they did anything else with them. Looking at one's own
/// write need not read the variable.
pub fn surely_read(ops: &[Op]) -> Vec<Key> {
    let mut read = keys(ops, Act::observes);
    read.retain(|key| acts(ops).find(|(on, _)| on == key).is_some_and(|(_, act)| act.observes()));
    read
}

/// Leaves out the reads that gave a body what it had written itself. Neither the write nor such a read
/// asks a host, so they do not even show that the variable exists in the state that the body sees.
pub fn without_reads_of_own_writes(ops: &[Op]) -> Vec<Op> {
    let (mut written, mut branches) = (Vec::new(), Vec::new());
    let mut kept = Vec::new();
    for op in ops {
        match op {
            Op::On(key, Act::Write(value)) => written.push((key, value)),
            Op::On(key, Act::Read(seen))
                if written.iter().rfind(|it| it.0 == key).is_some_and(|it| it.1 == seen) =>
            {
                continue;
            }
            Op::On(..) => {}
            Op::Branch => branches.push(written.len()),
            Op::Keep => drop(branches.pop()),
            Op::Undo => written.truncate(branches.pop().expect("only a branch that began can end")),
        }
        kept.push(op.clone());
    }
    kept
}

/// Each key on which `ops` do something that `counts`, once.
pub fn keys(ops: &[Op], counts: impl Fn(&Act) -> bool) -> Vec<Key> {
    let mut keys: Vec<_> = acts(ops).filter(|(_, act)| counts(act)).map(|(key, _)| key).collect();
    keys.sort_unstable();
    keys.dedup();
    keys
}
