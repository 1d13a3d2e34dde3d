//! The shapes of variables. Each has one module, which says how it is laid out in memory, which
//! writes it takes, how those conflict, and what they change.
//!
//! The rest of a host sees a [`Variable`] only through [`Behaviour`]. So a new shape is a module here,
//! and a case in each `match` of this file.

mod array;
mod behaviour;
mod items;
mod jobs;
mod lone;
mod paging;
mod sharing;
mod table;
mod timer;

use std::ops::Deref;

use smallvec::SmallVec;
use tessel_wire::{Cell, Content, Shape, Timestamp, Value, VarId};
use triomphe::Arc;

pub use self::array::Array;
pub use self::behaviour::{Behaviour, Effect, KeyAccess, Mutations, is_storable};
pub use self::items::Items;
pub use self::jobs::{Candidate, Jobs, Order, TimerClock};
pub use self::paging::{SCAN_REFS, page};
pub use self::table::Table;
pub use self::timer::Timer;

/// One variable of any shape. It is cheap to clone: the clones share whatever neither has changed.
#[derive(Clone, Debug, PartialEq)]
pub enum Variable {
    /// A single value or counter. It alone is not boxed, since a host may have millions.
    One(Cell),
    /// An array of values or counters.
    Array(Arc<Array>),
    /// A bag or a queue.
    Items(Arc<Items>),
    /// A table, which is what a map is stored in.
    Table(Arc<Table>),
    /// A timer.
    Timer(Arc<Timer>),
}

impl Variable {
    /// A new variable of this shape, created at `version`.
    pub fn new(shape: Shape, version: Timestamp) -> Self {
        match shape {
            Shape::One(content) => Self::One(Cell { version, content }),
            Shape::Array { len, fill } => Self::Array(Arc::new(Array::new(len, fill, version))),
            Shape::Bag | Shape::BoundedBag { .. } | Shape::Queue { .. } => {
                Self::Items(Arc::new(Items::new(shape, version)))
            }
            Shape::Table | Shape::RecordTable => Self::Table(Arc::new(Table::new(shape, version))),
            Shape::Timer(cell) => Self::Timer(Arc::new(Timer::new(cell, version))),
        }
    }

    /// Whether a correct worker could ask for `var` to be created with this shape.
    pub fn is_creatable(var: VarId, shape: &Shape) -> bool {
        match shape {
            Shape::One(content) => lone::is_creatable(content),
            Shape::Array { len, fill } => Array::is_creatable(*len, fill),
            Shape::Bag | Shape::BoundedBag { .. } | Shape::Queue { .. } => {
                Items::is_creatable(shape)
            }
            Shape::Table | Shape::RecordTable => true,
            Shape::Timer(cell) => Timer::is_creatable(var, cell),
        }
    }

    /// The variable, to change. Whatever it shares with a clone is copied first.
    pub fn make_mut(&mut self) -> &mut dyn Behaviour {
        match self {
            Self::One(cell) => cell,
            Self::Array(array) => Arc::<Array>::make_mut(array),
            Self::Items(items) => Arc::<Items>::make_mut(items),
            Self::Table(table) => Arc::<Table>::make_mut(table),
            Self::Timer(timer) => Arc::<Timer>::make_mut(timer),
        }
    }

    /// The values that take memory of their own, from the index `from` on. A work queue's records are left out.
    pub fn stored_values(&self, from: u64) -> Box<dyn Iterator<Item = (u64, &Value)> + '_> {
        match self {
            Self::Array(array) => Box::new(array.written_values(from)),
            Self::Items(it) => Box::new(it.items.range(from..).map(|(&index, item)| (index, item))),
            Self::One(_) | Self::Table(_) | Self::Timer(_) => self.values_from(from),
        }
    }

    /// Moves one of the [stored values](Self::stored_values) to a new allocation, and returns the original.
    pub fn relocate(&mut self, index: u64) -> Value {
        if let Self::Items(items) = self {
            return Arc::make_mut(items).items.get_mut(&index).expect("it is stored").relocate();
        }
        let mut cell = self.cell(index).expect("it is stored").clone();
        let Content::Value(value) = &mut cell.content else { unreachable!("it is a value") };
        let original = value.relocate();
        match self {
            // A table would take the write for a renewal of its entry.
            Self::Table(table) => Arc::make_mut(table).put_back(index, cell),
            _ => _ = self.make_mut().swap_cell(index, &mut cell),
        }
        original
    }

    /// The variable's items, if it is a bag or a queue.
    pub fn items(&self) -> Option<&Items> {
        if let Self::Items(items) = self { Some(items) } else { None }
    }

    /// The item at `index`, if it is a bag or a queue that has one.
    pub fn item(&self, index: u64) -> Option<Value> {
        self.items()?.items.get(&index).cloned()
    }

    /// The variable's elements, if it is a table. A work queue has a table of the jobs with given ids.
    pub fn table(&self) -> Option<&Table> {
        if let Self::Table(table) = self { Some(table) } else { Some(&self.jobs()?.named) }
    }

    /// As [`Self::table`], but not for the table of ids that a work queue has.
    pub fn map(&self) -> Option<&Table> {
        if let Self::Table(table) = self { Some(table) } else { None }
    }

    /// The variable's jobs, if it is a bag that is known to be a work queue.
    pub fn jobs(&self) -> Option<&Jobs> {
        self.items()?.jobs.as_deref()
    }

    /// What the variable's cell holds, if it is a timer.
    pub fn timer(&self) -> Option<&Value> {
        if let Self::Timer(timer) = self { timer.delivery() } else { None }
    }
}

/// Starts to load these elements into the processor's cache, if they are of arrays, tables or work queues.
pub fn prefetch<'a>(elements: impl Iterator<Item = (&'a Variable, u64)>) {
    let (mut of_arrays, mut of_tables) = (SmallVec::<[_; 64]>::new(), SmallVec::<[_; 64]>::new());
    let mut of_jobs = Vec::new();
    elements.for_each(|(variable, index)| match variable {
        Variable::Array(array) => of_arrays.push((&array.pages, index as usize)),
        _ => {
            of_tables.extend(variable.table().map(|table| (table, index)));
            of_jobs.extend(variable.jobs().map(|jobs| (jobs, index)));
        }
    });
    array::prefetch(&of_arrays);
    table::prefetch(of_tables.iter().copied());
    jobs::prefetch(&of_jobs);
}

impl Deref for Variable {
    type Target = dyn Behaviour;

    #[inline]
    fn deref(&self) -> &Self::Target {
        match self {
            Self::One(cell) => cell,
            Self::Array(array) => &**array,
            Self::Items(items) => &**items,
            Self::Table(table) => &**table,
            Self::Timer(timer) => &**timer,
        }
    }
}
