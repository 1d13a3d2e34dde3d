//! The cells that make a bag a [work queue](tessel_wire::jobs).
//!
//! Only cells are logged. The [`order`] of the jobs is derived from those as they change, so it follows
//! rollbacks, snapshots and restores with no code of its own.
//!
//! - A lease's cell names a job exactly while that job's record names the lease.
//! - The tally's version is at least that of every other cell here.
//! - A given id may come and go any number of times, so its cell is a table's, and leaves a tombstone.
//!   A generated id and a lease come once and go once, so they leave nothing.

mod numbered;
mod order;
mod prefetch;
mod ready;
mod turns;

use std::iter::once;
use std::sync::LazyLock;

use tessel_wire::jobs::{Job, JobKey, Stage, TALLY};
use tessel_wire::log::Mutation;
use tessel_wire::{Cell, Content, Shape, Timestamp, Value, VarId};

use self::numbered::Numbered;
pub use self::order::{Order, TimerClock};
pub(crate) use self::prefetch::prefetch;
pub use self::turns::Candidate;
use crate::behaviour::value_of;
use crate::paging::scan_page;
use crate::{Behaviour, Mutations, Table};

/// The version of a cell that takes no room.
pub(crate) const UNWRITTEN: Timestamp = Timestamp(1);
static ZERO: Cell = Cell { version: UNWRITTEN, content: Content::Count(0) };
static EMPTY: LazyLock<Cell> =
    LazyLock::new(|| Cell { version: UNWRITTEN, content: Content::Value(Value::default()) });
/// What a bag has until its tally is first written.
pub(crate) static NO_JOBS: LazyLock<Jobs> = LazyLock::new(Jobs::default);

/// See the [module](self).
#[derive(Clone, Debug, PartialEq)]
pub struct Jobs {
    tally: Cell,
    generated: Numbered,
    pub(crate) named: Table,
    leases: Numbered,
    order: Order,
}

impl Default for Jobs {
    fn default() -> Self {
        let [generated, leases] = [JobKey::Generated, JobKey::Lease].map(Numbered::new);
        let named = Table::new(Shape::Table, UNWRITTEN);
        Self { tally: ZERO.clone(), generated, named, leases, order: Order::default() }
    }
}

impl Jobs {
    /// The version of the latest change to any job.
    pub fn version(&self) -> Timestamp {
        self.tally.version
    }

    /// The indexes over the records.
    pub fn order(&self) -> &Order {
        &self.order
    }

    /// The job whose record is at `index`.
    pub fn job(&self, index: u64) -> Option<Job<'_>> {
        Job::of(value_of(self.cell(index)?)?)
    }

    /// Since when a job has been ready, if it was so before `new` is written at `index`, and stays so.
    pub fn ready_since(&self, index: u64, new: &Job) -> Option<Timestamp> {
        (new.stage == Stage::Ready).then_some(())?;
        let Some(old) = self.job(index) else {
            let was_plain_item = index == JobKey::Generated.at(new.place.0.0);
            return was_plain_item.then_some(new.place.0);
        };
        ((old.stage, old.place, old.tries) == (new.stage, new.place, new.tries))
            .then_some(old.ready_since.unwrap_or(self.cell(index)?.version))
    }

    /// The index of the job that this lease is on, if it is held.
    pub fn leased(&self, lease: u64) -> Option<u64> {
        let Content::Count(index) = self.leases.get(lease)?.content else { return None };
        Some(index.cast_unsigned())
    }

    /// How many jobs of the group with this index are out.
    pub fn out(&self, group: u64) -> i64 {
        self.order.groups.get(&group).map_or(0, |it| it.out().cast_signed())
    }

    pub(crate) fn is_unwritten(&self) -> bool {
        self.tally == ZERO
    }

    pub(crate) fn cell(&self, index: u64) -> Option<&Cell> {
        match JobKey::of(index) {
            JobKey::Item => (index == TALLY).then_some(&self.tally),
            JobKey::Generated => Some(self.generated.get(index).unwrap_or(&EMPTY)),
            JobKey::Named => self.named.cell(index),
            JobKey::Lease => Some(self.leases.get(index).unwrap_or(&ZERO)),
            JobKey::Group => Some(self.order.groups.get(&index).map_or(&ZERO, |it| &it.out)),
        }
    }

    pub(crate) fn swap_cell(&mut self, index: u64, cell: &mut Cell) -> Option<()> {
        let new = cell.clone();
        match JobKey::of(index) {
            JobKey::Item if index == TALLY => std::mem::swap(&mut self.tally, cell),
            JobKey::Item | JobKey::Group => return None,
            JobKey::Generated => self.generated.swap(index, cell, &EMPTY),
            JobKey::Named => self.named.swap_cell(index, cell)?,
            JobKey::Lease => self.leases.swap(index, cell, &ZERO),
        }
        self.order.replace(index, cell, &new, self.tally.version);
        Some(())
    }

    /// The cell to store at `index` for it to hold `content`.
    pub fn cell_for(index: u64, content: Content, version: Timestamp) -> Cell {
        let leaves_nothing = JobKey::of(index).is_used_once()
            && (content == ZERO.content || content == EMPTY.content);
        Cell { version: if leaves_nothing { UNWRITTEN } else { version }, content }
    }

    pub(crate) fn mutations(self, var: VarId) -> Mutations {
        let cells = once((TALLY, self.tally))
            .chain(self.generated.into_entries())
            .chain(self.leases.into_entries());
        // The first of a table's mutations would create it.
        let named = self.named.mutations(var).skip(1);
        Box::new(cells.map(move |(index, cell)| Mutation::Cell(var.at(index), cell)).chain(named))
    }

    pub(crate) fn weight(&self) -> usize {
        let each = self.generated.iter_from(0).next().map_or(0, |(_, sample)| sample.weight());
        self.generated.len() * each + self.named.weight()
    }

    pub(crate) fn scan(&self, first: u64, found: &mut dyn FnMut(&[VarId])) -> Option<u64> {
        const NAMED: u64 = JobKey::Named.at(0);
        if first >= NAMED {
            return self.named.scan(first, found);
        }
        let rest = self.generated.iter_from(first);
        scan_page(rest.map(|(position, cell)| (position, cell.content.refs())), found)
            .or(Some(NAMED))
    }
}
