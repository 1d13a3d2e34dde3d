//! Bags and queues.
//!
//! The head is a count of the items, so puts and takes use escrow as a counter's changes do. Each
//! item is a key of its own, which its taker has alone. A bag's users conflict in no other way. A
//! queue keeps an order, so two undecided pushes conflict, and so do two pops.

use imbl::OrdMap;
use tessel_wire::inspect::Outline;
use tessel_wire::log::Mutation;
use tessel_wire::*;

use crate::behaviour::added;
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
    refers: Refers,
}

impl Items {
    pub(crate) fn new(shape: Shape, version: Timestamp) -> Self {
        let head = Cell { version, content: Content::Count(0) };
        Self { shape, head, items: OrdMap::new(), refers: Refers::default() }
    }

    pub(crate) fn is_creatable(shape: &Shape) -> bool {
        shape.capacity().unwrap_or(0) >= 0
    }

    /// Whether items leave strictly in order.
    pub fn is_queue(&self) -> bool {
        matches!(self.shape, Shape::Queue { .. })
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
            Write::Take(item) => (added(&self.head, -1, timestamp)?, Mutation::Item(*item, None)),
            _ => unreachable!("a valid part suits its variables"),
        };
        Some(Effect { cell, besides: Some(item) })
    }

    fn cell(&self, index: u64) -> Option<&Cell> {
        self.head.cell(index)
    }

    fn version(&self, index: u64) -> Timestamp {
        if self.items.contains_key(&index) { Timestamp(index) } else { self.head.version(index) }
    }

    /// The items come oldest first.
    fn list(&self, from: u64) -> Option<Listing> {
        let all = self.items.range(from..).map(|(&index, item)| (index, item));
        let (items, next) = page(all, (PAGE, limits::VALUE_BYTES), |_| true);
        let (indexes, items) = items.into_iter().unzip();
        Some(Listing { indexes, items, next })
    }

    fn outline(&self) -> Outline {
        let (len, capacity) = (self.items.len() as u64, self.shape.capacity());
        if self.is_queue() {
            Outline::Queue { len, capacity }
        } else {
            Outline::Bag { len, capacity }
        }
    }

    fn swap_cell(&mut self, index: u64, new: &mut Cell) -> Option<()> {
        self.head.swap_cell(index, new)
    }

    fn set_item(&mut self, index: u64, value: Option<Value>) -> Option<Value> {
        let Some(value) = value else { return self.items.remove(&index) };
        self.refers.note(value.refs());
        self.items.insert(index, value)
    }

    fn mutations(&self, var: VarId) -> Mutations {
        let Self { shape, head, items, .. } = self.clone();
        let start = [Mutation::Create(var, shape, head.version), Mutation::Cell(var.head(), head)];
        let item = move |(index, value)| Mutation::Item(var.at(index), Some(value));
        Box::new(start.into_iter().chain(items.into_iter().map(item)))
    }

    fn weight(&self) -> usize {
        let each = |(_, first): &(_, Value)| size_of::<Cell>() + first.weight();
        self.items.len() * self.items.get_min().map_or(0, each)
    }

    fn may_refer(&self) -> bool {
        self.refers.ever()
    }

    fn scan(&self, first: u64, found: &mut dyn FnMut(&[VarId])) -> Option<u64> {
        let rest = self.may_refer().then(|| self.items.range(first..))?;
        scan_page(rest.map(|(&index, value)| (index, value.refs())), found)
    }
}
