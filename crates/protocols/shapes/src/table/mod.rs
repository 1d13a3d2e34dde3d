//! A table: an array with an element at every index there is.
//!
//! Only the elements that have been written take room. An element that is emptied again stays for a
//! while as a *tombstone*, so that readers and parked transactions can tell when it changed. The
//! leader then purges it, which leaves it as if it had never been written. So if an element takes
//! no room, the table knows only that it has been empty since the last purged tombstone.
//!
//! In a record table, a field's count of zero is empty in this sense too.

mod trie;

use std::iter::once;

use imbl::{OrdMap, OrdSet};
use tessel_wire::inspect::Outline;
use tessel_wire::log::Mutation;
use tessel_wire::{Cell, Content, Listing, Shape, Timestamp, Value, VarId, expiry};

pub(crate) use self::trie::{Trie, prefetch as prefetch_tries};
use crate::behaviour::value_of;
use crate::paging::{Refers, scan_page};
use crate::{Behaviour, Mutations, TimerClock};

/// How many written elements one listing covers.
const LISTING_CELLS: usize = 1024;

/// The elements of a table that have been written.
#[derive(Clone, Debug, PartialEq)]
pub struct Table {
    shape: Shape,
    /// What an unwritten counter and an unwritten value hold.
    zero: Cell,
    empty: Cell,
    written: Trie,
    /// The version and the index of each written value that is empty.
    tombstones: OrdSet<(Timestamp, u64)>,
    /// The deadline and the index of each entry that [expires](expiry).
    expiries: OrdSet<((TimerClock, u64), u64)>,
    renewals: Renewals,
    /// See [`Mutation::Purged`].
    purged: Timestamp,
    refers: Refers,
}

/// See [`Table::renewed_since`]. It is not stored, so replicas may differ in how much of it they know.
#[derive(Clone, Debug, Default)]
struct Renewals(OrdMap<u64, Timestamp>);

impl PartialEq for Renewals {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Table {
    pub(crate) fn new(shape: Shape, version: Timestamp) -> Self {
        let cell = |content| Cell { version, content };
        let (zero, empty) = (cell(Content::Count(0)), cell(Content::Value(Value::default())));
        Self {
            shape,
            zero,
            empty,
            written: Trie::default(),
            tombstones: OrdSet::new(),
            expiries: OrdSet::new(),
            renewals: Renewals::default(),
            purged: Timestamp::NEVER,
            refers: Refers::default(),
        }
    }

    /// The version and the index of each tombstone, oldest first.
    pub fn tombstones(&self) -> impl Iterator<Item = (Timestamp, u64)> {
        self.tombstones.iter().copied()
    }

    /// Whether it is a [record table](Shape::RecordTable).
    pub fn has_records(&self) -> bool {
        self.shape == Shape::RecordTable
    }

    /// Whether the table has any tombstones.
    pub fn has_tombstones(&self) -> bool {
        !self.tombstones.is_empty()
    }

    /// Whether any of its entries expires.
    pub fn has_expiries(&self) -> bool {
        !self.expiries.is_empty()
    }

    /// The deadline and the index of each entry that expires by `clock`, soonest first.
    pub fn expiries(&self, clock: TimerClock) -> impl Iterator<Item = (u64, u64)> {
        let on_clock = self.expiries.range(((clock, 0), 0)..=((clock, u64::MAX), u64::MAX));
        on_clock.map(|&((_, at_us), index)| (at_us, index))
    }

    /// A version after which only the expiry of the entry at `index` has changed, if one is known.
    pub fn renewed_since(&self, index: u64) -> Option<Timestamp> {
        self.renewals.0.get(&index).copied()
    }

    /// The first of the entries' deadlines on each clock.
    pub fn alarms(&self) -> [Option<u64>; TimerClock::ALL.len()] {
        TimerClock::ALL.map(|clock| {
            let &((next, at_us), _) = self.expiries.get_next(&((clock, 0), 0))?;
            (next == clock).then_some(at_us)
        })
    }

    /// The latest version that the value at `index` may have had. It is `None` unless the value
    /// takes no room and the table has purged a tombstone.
    pub fn purged(&self, index: u64) -> Option<Timestamp> {
        (self.purged != Timestamp::NEVER && self.is_unwritten(index)).then_some(self.purged)
    }

    /// The latest version of any tombstone that has been purged.
    pub fn last_purged(&self) -> Timestamp {
        self.purged
    }

    /// Whether this is the index of a value that takes no room.
    pub fn is_unwritten(&self, index: u64) -> bool {
        index >= Shape::TABLE_COUNTERS && self.written.get(index).is_none()
    }

    /// Whether this is the index of a value that is a tombstone or takes no room.
    pub fn is_empty(&self, index: u64) -> bool {
        self.get(index).content.is_blank_at(index)
    }

    /// The mutations that purge these tombstones of `var`, which is this table. The oldest comes first.
    pub fn purge(&self, var: VarId, tombstones: &[(Timestamp, u64)]) -> Vec<Mutation> {
        let purged =
            tombstones.last().map(|&(last, _)| Mutation::Purged(var, last.max(self.purged)));
        let unwrite = |&(_, index)| Mutation::Cell(var.at(index), self.unwritten(index).clone());
        purged.into_iter().chain(tombstones.iter().map(unwrite)).collect()
    }

    /// Every value that has been written, empty or not.
    pub fn values(&self) -> impl Iterator<Item = &Value> {
        self.written.iter_from(0).filter_map(|(_, cell)| value_of(cell))
    }

    /// When the entry at `index` expires, if it does.
    pub fn expiry_at(&self, index: u64) -> Option<tessel_wire::Schedule> {
        expiry::of(value_of(self.get(index))?)
    }

    fn get(&self, index: u64) -> &Cell {
        self.written.get(index).unwrap_or_else(|| self.unwritten(index))
    }

    /// Replaces an element, and returns the old one. Undoing an element's first write leaves no
    /// trace of it.
    fn replace(&mut self, index: u64, new: Cell) -> Cell {
        let takes_room = new != *self.unwritten(index);
        let tombstone =
            |cell: &Cell| cell.content.is_blank_at(index).then_some((cell.version, index));
        let added = tombstone(&new).filter(|_| takes_room);
        let deadline = |cell: &Cell| Some((TimerClock::of(expiry::of(value_of(cell)?)?), index));
        let new_deadline = deadline(&new);
        let old = match takes_room {
            true => self.written.insert(index, new),
            false => self.written.remove(index),
        };
        old.as_ref().and_then(tombstone).inspect(|old| _ = self.tombstones.remove(old));
        self.tombstones.extend(added);
        if self.has_expiries() || new_deadline.is_some() || !self.renewals.0.is_empty() {
            self.note_renewal(index, old.as_ref());
            old.as_ref().and_then(deadline).inspect(|old| _ = self.expiries.remove(old));
        }
        self.expiries.extend(new_deadline);
        old.unwrap_or_else(|| self.unwritten(index).clone())
    }

    /// Replaces a written cell with an equal one.
    pub(crate) fn put_back(&mut self, index: u64, cell: Cell) {
        self.written.insert(index, cell);
    }

    /// Notes whether the cell that has just replaced `old` holds the same entry.
    fn note_renewal(&mut self, index: u64, old: Option<&Cell>) {
        let cells = old.and_then(value_of).zip(value_of(self.get(index)));
        match old.filter(|_| cells.is_some_and(|(old, new)| expiry::have_same_entry(old, new))) {
            Some(old) => _ = self.renewals.0.entry(index).or_insert(old.version),
            None => _ = self.renewals.0.remove(&index),
        }
    }

    fn unwritten(&self, index: u64) -> &Cell {
        if index < self.shape.first_value() { &self.zero } else { &self.empty }
    }
}

/// Starts to load these elements into the processor's cache.
pub fn prefetch<'a>(elements: impl Iterator<Item = (&'a Table, u64)>) {
    trie::prefetch(elements.map(|(table, index)| (&table.written, index)));
}

impl Behaviour for Table {
    fn cell(&self, index: u64) -> Option<&Cell> {
        Some(self.get(index))
    }

    /// The values that are not empty, among some of those at `from` and after.
    fn list(&self, from: u64) -> Option<Listing> {
        let mut rest = self.written.iter_from(from.max(self.shape.first_value()));
        let covered = rest.by_ref().take(LISTING_CELLS);
        let filled = covered.filter(|(_, cell)| cell.content != self.empty.content);
        let indexes = filled.map(|&(index, _)| index).collect();
        Some(Listing { indexes, items: Vec::new(), next: rest.next().map(|&(index, _)| index) })
    }

    fn outline(&self) -> Outline {
        Outline::Table
    }

    fn values_from(&self, from: u64) -> Box<dyn Iterator<Item = (u64, &Value)> + '_> {
        Box::new(
            self.written
                .iter_from(from.max(self.shape.first_value()))
                .filter_map(|(at, cell)| Some((*at, value_of(cell)?))),
        )
    }

    fn swap_cell(&mut self, index: u64, new: &mut Cell) -> Option<()> {
        self.refers.note(new.content.refs());
        *new = self.replace(index, new.clone());
        Some(())
    }

    fn set_purged(&mut self, version: Timestamp) -> Option<Timestamp> {
        Some(std::mem::replace(&mut self.purged, version))
    }

    fn mutations(&self, var: VarId) -> Mutations {
        let create = Mutation::Create(var, self.shape.clone(), self.empty.version);
        let purged =
            (self.purged != Timestamp::NEVER).then_some(Mutation::Purged(var, self.purged));
        let cell = move |(index, cell)| Mutation::Cell(var.at(index), cell);
        Box::new(once(create).chain(purged).chain(self.written.clone().into_entries().map(cell)))
    }

    fn is_stored(&self, index: u64) -> bool {
        !self.is_unwritten(index)
    }

    fn weight(&self) -> usize {
        let sample = self.written.iter_from(self.shape.first_value()).next();
        self.written.len() * sample.map_or(&self.zero, |(_, cell)| cell).weight()
    }

    fn may_refer(&self) -> bool {
        self.refers.ever()
    }

    fn scan(&self, first: u64, found: &mut dyn FnMut(&[VarId])) -> Option<u64> {
        let rest = self
            .may_refer()
            .then(|| self.written.iter_from(first.max(self.shape.first_value())))?;
        scan_page(rest.map(|(index, cell)| (*index, cell.content.refs())), found)
    }
}
