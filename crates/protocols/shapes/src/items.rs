//! Bags and queues.
//!
//! The head is a count of the items, so puts and takes use escrow as a counter's changes do. Each
//! item is a key of its own, which its taker has alone. A bag's users conflict in no other way. A
//! queue keeps an order, so two undecided pushes conflict, and so do two pops.
//!
//! A bag that is a work queue also has [`Jobs`], and its head counts those that can be claimed too.

use imbl::OrdMap;
use tessel_wire::inspect::Outline;
use tessel_wire::jobs::JobKey;
use tessel_wire::log::Mutation;
use tessel_wire::*;

use crate::behaviour::added;
use crate::jobs::{Jobs, NO_JOBS, UNWRITTEN};
use crate::paging::{PAGE, Refers, page, scan_page};
use crate::{Behaviour, Effect, KeyAccess, Mutations};

/// A bag or a queue: a counter of its length, and items that are each a key of their own.
#[derive(Clone, Debug, PartialEq)]
pub struct Items {
    /// [`Shape::Bag`], [`Shape::BoundedBag`] or [`Shape::Queue`].
    pub shape: Shape,
    /// The count of the items.
    pub head: Cell,
    /// The items, by index. An item's index is the head's version when it was put, so the oldest
    /// comes first.
    pub items: OrdMap<u64, Value>,
    pub(crate) jobs: Option<Box<Jobs>>,
    refers: Refers,
}

impl Items {
    pub(crate) fn new(shape: Shape, version: Timestamp) -> Self {
        let head = Cell { version, content: Content::Count(0) };
        Self { shape, head, items: OrdMap::new(), jobs: None, refers: Refers::default() }
    }

    pub(crate) fn is_creatable(shape: &Shape) -> bool {
        shape.capacity().unwrap_or(0) >= 0
    }

    /// Whether items leave strictly in order.
    pub fn is_queue(&self) -> bool {
        matches!(self.shape, Shape::Queue { .. })
    }

    /// Whether it is the kind of bag that a work queue has.
    pub fn may_have_jobs(&self) -> bool {
        matches!(self.shape, Shape::Bag)
    }

    /// Whether it keeps records of jobs.
    pub fn has_jobs(&self) -> bool {
        self.jobs.is_some()
    }

    /// Its records of jobs, of which it may have none.
    pub fn jobs(&self) -> &Jobs {
        self.jobs.as_deref().unwrap_or_else(|| &NO_JOBS)
    }

    /// How many items or jobs could be taken now.
    pub fn len(&self) -> usize {
        self.items.len() + self.jobs.as_ref().map_or(0, |it| it.order().claimable() as usize)
    }

    /// Whether none could.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether there is no room for another item.
    pub fn is_full(&self) -> bool {
        self.shape.capacity().is_some_and(|capacity| self.items.len() as i64 >= capacity)
    }
}

impl Behaviour for Items {
    fn add_accesses(&self, write: &Write, accesses: &mut Vec<KeyAccess>) -> Result<(), Refusal> {
        let at = |end| if self.is_queue() { end } else { Access::CHANGE };
        match *write {
            Write::Put(var, _) => accesses.push(KeyAccess::adding(var.head(), at(Access::PUSH), 1)),
            Write::Take(item) => {
                accesses.push(KeyAccess::adding(item.var.head(), at(Access::POP), -1));
                accesses.push(KeyAccess::new(item, Access::WRITE));
            }
            // `APPEND` marks an item that need not be at the front of its queue.
            Write::Job(item, _) => {
                accesses.push(KeyAccess::adding(item.var.head(), at(Access::POP), -1));
                accesses.push(KeyAccess::new(item, Access::WRITE | Access::APPEND));
            }
            Write::Set(key, _) if key.index != 0 => return Err(Refusal::Missing(key)),
            _ => return Err(Refusal::WrongKind(write.cell())),
        }
        Ok(())
    }

    fn capacity(&self, _: u64) -> i64 {
        self.shape.capacity().unwrap_or(i64::MAX)
    }

    fn item_ahead(&self, index: u64) -> Option<u64> {
        let before = index.checked_sub(1).filter(|_| self.is_queue())?;
        self.items.get_prev(&before).map(|(&ahead, _)| ahead)
    }

    fn effect(&self, write: &Write, timestamp: Timestamp) -> Option<Effect> {
        let (cell, item) = match write {
            Write::Put(var, value) => {
                let cell = added(&self.head, 1, timestamp)?;
                let item = Mutation::Item(var.at(cell.version.0), Some(value.clone()));
                (cell, item)
            }
            Write::Take(item) | Write::Job(item, _) => {
                (added(&self.head, -1, timestamp)?, Mutation::Item(*item, None))
            }
            _ => unreachable!("a valid part suits its variables"),
        };
        Some(Effect { cell, besides: Some(item) })
    }

    fn cell(&self, index: u64) -> Option<&Cell> {
        self.head.cell(index).or_else(|| self.may_have_jobs().then(|| self.jobs().cell(index))?)
    }

    fn version(&self, index: u64) -> Timestamp {
        match self.cell(index) {
            Some(cell) => cell.version,
            None if self.items.contains_key(&index) => Timestamp(index),
            None => Timestamp::NEVER,
        }
    }

    /// The items come oldest first.
    fn list(&self, from: u64) -> Option<Listing> {
        let all = self.items.range(from..).map(|(&index, item)| (index, item));
        let (items, next) = page(all, (PAGE, limits::VALUE_BYTES), |_| true);
        let (indexes, items) = items.into_iter().unzip();
        Some(Listing { indexes, items, next })
    }

    fn outline(&self) -> Outline {
        let (len, capacity) = (self.len() as u64, self.shape.capacity());
        if self.is_queue() {
            Outline::Queue { len, capacity }
        } else {
            Outline::Bag { len, capacity }
        }
    }

    fn swap_cell(&mut self, index: u64, new: &mut Cell) -> Option<()> {
        if index == 0 || !self.may_have_jobs() {
            return self.head.swap_cell(index, new);
        }
        self.refers.note(new.content.refs());
        // The tally is written first, and taken back last.
        let swapped = self.jobs.get_or_insert_default().swap_cell(index, new);
        self.jobs.take_if(|jobs| jobs.is_unwritten());
        swapped
    }

    fn set_purged(&mut self, version: Timestamp) -> Option<Timestamp> {
        self.jobs.as_mut()?.named.set_purged(version)
    }

    fn set_item(&mut self, index: u64, value: Option<Value>) -> Option<Value> {
        let Some(value) = value else { return self.items.remove(&index) };
        self.refers.note(value.refs());
        self.items.insert(index, value)
    }

    fn mutations(&self, var: VarId) -> Mutations {
        let Self { shape, head, items, jobs, .. } = self.clone();
        let start = [Mutation::Create(var, shape, head.version), Mutation::Cell(var.head(), head)];
        let item = move |(index, value)| Mutation::Item(var.at(index), Some(value));
        let jobs = jobs.into_iter().flat_map(move |jobs| jobs.mutations(var));
        Box::new(start.into_iter().chain(jobs).chain(items.into_iter().map(item)))
    }

    fn is_stored(&self, index: u64) -> bool {
        index == 0 || self.cell(index).is_none_or(|cell| cell.version != UNWRITTEN)
    }

    fn weight(&self) -> usize {
        let each = |(_, first): &(_, Value)| size_of::<Cell>() + first.weight();
        self.items.len() * self.items.get_min().map_or(0, each) + self.jobs().weight()
    }

    fn may_refer(&self) -> bool {
        self.refers.ever()
    }

    fn scan(&self, first: u64, found: &mut dyn FnMut(&[VarId])) -> Option<u64> {
        const RECORDS: u64 = JobKey::Generated.at(0);
        if first >= RECORDS {
            return self.jobs().scan(first, found);
        }
        let rest = self.may_refer().then(|| self.items.range(first..))?;
        let next = scan_page(rest.map(|(&index, value)| (index, value.refs())), found);
        next.or(self.jobs.is_some().then_some(RECORDS))
    }
}
