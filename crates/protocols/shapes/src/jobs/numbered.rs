//! The cells of generated ids or of leases, which are found by number and never in order.
//!
//! A worker draws numbers in a row, and a [`Trie`] is quick only if its keys are spread evenly. So each key
//! is a number times an odd constant, which another multiplication undoes.

use tessel_wire::Cell;
use tessel_wire::jobs::JobKey;

use crate::table::Trie;

const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;
const GATHER: u64 = 0xf1de_83e1_9937_733d;
const _: () = assert!(SPREAD.wrapping_mul(GATHER) == 1);
/// How many leading bits of an index say which range it is in.
const RANGE_BITS: u32 = u64::BITS - JobKey::BITS;

/// The cells in one range of a work queue's indexes.
#[derive(Clone, Debug, PartialEq)]
pub struct Numbered {
    range: JobKey,
    cells: Trie,
}

fn key_of(index: u64) -> u64 {
    index.wrapping_mul(SPREAD) << RANGE_BITS
}

impl Numbered {
    pub fn new(range: JobKey) -> Self {
        Self { range, cells: Trie::default() }
    }

    pub fn len(&self) -> usize {
        self.cells.len()
    }

    pub fn get(&self, index: u64) -> Option<&Cell> {
        self.cells.get(key_of(index))
    }

    /// Where the cell at `index` is or would be.
    pub fn place_of(&self, index: u64) -> (&Trie, u64) {
        (&self.cells, key_of(index))
    }

    /// Exchanges `cell` with the one at `index`. A cell that is `unwritten` takes no room.
    pub fn swap(&mut self, index: u64, cell: &mut Cell, unwritten: &Cell) {
        let (key, new) = (key_of(index), std::mem::replace(cell, unwritten.clone()));
        let old =
            if new == *unwritten { self.cells.remove(key) } else { self.cells.insert(key, new) };
        if let Some(old) = old {
            *cell = old;
        }
    }

    /// The cells from a position on, each with its position. Positions are in the same range as the indexes.
    pub fn iter_from(&self, position: u64) -> impl Iterator<Item = (u64, &Cell)> {
        let cells = self.cells.iter_from(position << RANGE_BITS);
        cells.map(|(key, cell)| (self.range.at(key >> RANGE_BITS), cell))
    }

    /// Every cell, with its index.
    pub fn into_entries(self) -> impl Iterator<Item = (u64, Cell)> + Send {
        let index = move |key: u64| self.range.at((key >> RANGE_BITS).wrapping_mul(GATHER));
        self.cells.into_entries().map(move |(key, cell)| (index(key), cell))
    }
}
