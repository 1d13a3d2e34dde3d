//! The layout in memory of a table: an array with an element at every index there is.
//!
//! Only the elements that have been written take room. One that is emptied again stays, since its
//! version must never go back to one that a reader or a parked transaction has seen.

use std::iter::once;

use imbl::OrdMap;
use tessel_wire::log::Mutation;
use tessel_wire::{Cell, Content, Listing, Shape, Timestamp, Value, VarId};

/// How many written elements one listing covers.
const LISTING_CELLS: usize = 1024;

/// The elements of a table that have been written.
#[derive(Clone, Debug, PartialEq)]
pub struct Table {
    /// What an unwritten counter and an unwritten value hold.
    zero: Cell,
    empty: Cell,
    pub(super) written: OrdMap<u64, Cell>,
}

impl Table {
    pub(super) fn new(version: Timestamp) -> Self {
        let cell = |content| Cell { version, content };
        let (zero, empty) = (cell(Content::Count(0)), cell(Content::Value(Value::default())));
        Self { zero, empty, written: OrdMap::new() }
    }

    /// The values that are not empty, among some of those at `from` and after.
    pub fn list(&self, from: u64) -> Listing {
        let mut rest = self.written.range(from.max(Shape::TABLE_COUNTERS)..);
        let covered = rest.by_ref().take(LISTING_CELLS);
        let filled = covered.filter(|(_, cell)| cell.content != self.empty.content);
        let indexes = filled.map(|(&index, _)| index).collect();
        Listing { indexes, items: Vec::new(), next: rest.next().map(|(&index, _)| index) }
    }

    /// Every value that has been written, empty or not.
    pub fn values(&self) -> impl Iterator<Item = &Value> {
        self.written.values().filter_map(|cell| match &cell.content {
            Content::Value(value) => Some(value),
            Content::Count(_) => None,
        })
    }

    pub(super) fn get(&self, index: u64) -> &Cell {
        self.written.get(&index).unwrap_or_else(|| self.unwritten(index))
    }

    /// Returns what was there. Taking back an element's first write leaves no trace of it.
    pub(super) fn replace(&mut self, index: u64, new: Cell) -> Cell {
        let old = match new == *self.unwritten(index) {
            true => self.written.remove(&index),
            false => self.written.insert(index, new),
        };
        old.unwrap_or_else(|| self.unwritten(index).clone())
    }

    pub(super) fn into_mutations(self, var: VarId) -> impl Iterator<Item = Mutation> + Send {
        let cells = self.written.into_iter();
        once(Mutation::Create(var, Shape::Table, self.empty.version))
            .chain(cells.map(move |(index, cell)| Mutation::Cell(var.at(index), cell)))
    }

    fn unwritten(&self, index: u64) -> &Cell {
        if index < Shape::TABLE_COUNTERS { &self.zero } else { &self.empty }
    }
}
