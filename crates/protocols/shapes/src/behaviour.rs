//! What a shape must say of itself. The defaults are those of plain cells, each of which holds a
//! value or a count.

use tessel_wire::inspect::Outline;
use tessel_wire::log::Mutation;
use tessel_wire::*;

/// One transaction's whole use of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyAccess {
    /// The key.
    pub key: Key,
    /// The ways in which it is used.
    pub access: Access,
    /// For a count, the range that it must be in beforehand.
    pub bounds: Bounds,
    /// For a count, what is added to it.
    pub delta: i64,
}

impl KeyAccess {
    /// A use that has no bounds, and adds nothing.
    pub fn new(key: Key, access: Access) -> Self {
        Self::adding(key, access, 0)
    }

    /// A use that adds `delta` to a count.
    pub fn adding(key: Key, access: Access, delta: i64) -> Self {
        Self { key, access, bounds: Bounds::ANY, delta }
    }
}

/// What a write changes.
#[derive(Clone, Debug, PartialEq)]
pub struct Effect {
    /// The new content and version of the [write's cell](Write::cell).
    pub cell: Cell,
    /// What else must be logged, such as an item that comes or goes.
    pub besides: Option<Mutation>,
}

/// The mutations that would build a variable from nothing.
pub type Mutations = Box<dyn Iterator<Item = Mutation> + Send>;

/// The behaviour of one shape of variable.
pub trait Behaviour {
    // How it conflicts, validates and applies.

    /// Adds the keys that a write uses, and how. Fails if the write does not suit the variable.
    fn add_accesses(&self, write: &Write, accesses: &mut Vec<KeyAccess>) -> Result<(), Refusal> {
        accesses.push(cell_access(write, self.cell(write.cell().index))?);
        Ok(())
    }

    /// The most that the count at `index` may reach.
    fn capacity(&self, _index: u64) -> i64 {
        i64::MAX
    }

    /// The item that a transaction must take too, if it takes the one at `index`.
    fn item_ahead(&self, _index: u64) -> Option<u64> {
        None
    }

    /// What a valid write changes at `timestamp`. Writing what is already there changes nothing.
    fn effect(&self, write: &Write, timestamp: Timestamp) -> Option<Effect> {
        let old = self.cell(write.cell().index).expect("a valid part writes to cells that exist");
        let cell = match write {
            Write::Set(_, value) => replaced(old, Content::Value(value.clone()), timestamp)?,
            Write::Add(_, delta) => added(old, *delta, timestamp)?,
            _ => unreachable!("a valid part suits its variables"),
        };
        Some(Effect { cell, besides: None })
    }

    // Reading it.

    /// The head, or an element.
    fn cell(&self, index: u64) -> Option<&Cell>;

    /// The version of a cell or an item; [`Timestamp::NEVER`] if there is none.
    fn version(&self, index: u64) -> Timestamp {
        self.cell(index).map_or(Timestamp::NEVER, |cell| cell.version)
    }

    /// A page of what it holds from the index `from` on, if it is a shape that can be listed.
    fn list(&self, _from: u64) -> Option<Listing> {
        None
    }

    /// Its shape and size, for an operator.
    fn outline(&self) -> Outline;

    /// The values in its cells from the index `from` on, for an operator.
    fn values_from(&self, from: u64) -> Box<dyn Iterator<Item = (u64, &Value)> + '_> {
        Box::new((from..u64::MAX).map_while(|at| Some((at, value_of(self.cell(at)?)?))))
    }

    // Storing it.

    /// Exchanges a cell with `new`, if there is one at `index`.
    fn swap_cell(&mut self, index: u64, new: &mut Cell) -> Option<()>;

    /// Sets or removes an item, and returns the old one.
    fn set_item(&mut self, _index: u64, _value: Option<Value>) -> Option<Value> {
        None
    }

    /// Carries out a [`Mutation::Purged`]. Returns the old version, if the shape has one.
    fn set_purged(&mut self, _version: Timestamp) -> Option<Timestamp> {
        None
    }

    /// The mutations that would build it as `var`.
    fn mutations(&self, var: VarId) -> Mutations;

    /// Whether the cell at `index` takes room of its own, as an array's does only once it is written.
    fn is_stored(&self, _index: u64) -> bool {
        true
    }

    /// A quick estimate of how many bytes it takes.
    fn weight(&self) -> usize;

    // Finding its references.

    /// Whether any value in it may refer to a variable.
    fn may_refer(&self) -> bool;

    /// Passes `found` the references in about one page of the variable, from index `first` on.
    /// Returns the index at which to continue.
    fn scan(&self, first: u64, found: &mut dyn FnMut(&[VarId])) -> Option<u64>;

    /// The references that a scan finds in a cell with this content.
    fn counted<'a>(&self, content: &'a Content) -> &'a [VarId] {
        content.refs()
    }

    /// The references that a scan finds apart from those of single cells.
    fn shared_refs(&self) -> &[VarId] {
        &[]
    }
}

/// Whether a value is within the limits.
pub fn is_storable(value: &Value) -> bool {
    value.bytes().len() <= limits::VALUE_BYTES && value.refs().len() <= limits::VALUE_REFS
}

/// A value is replaced whole, which excludes everyone else. Changes to a count commute.
pub fn cell_access(write: &Write, cell: Option<&Cell>) -> Result<KeyAccess, Refusal> {
    match (write, cell.map(|cell| &cell.content)) {
        (&Write::Set(key, _), Some(Content::Value(_))) => Ok(KeyAccess::new(key, Access::WRITE)),
        (&Write::Add(key, delta), Some(Content::Count(_))) => {
            Ok(KeyAccess::adding(key, Access::CHANGE, delta))
        }
        (Write::Set(..) | Write::Add(..), None) => Err(Refusal::Missing(write.cell())),
        _ => Err(Refusal::WrongKind(write.cell())),
    }
}

/// The cell that follows `old`, unless `content` is what it holds already.
fn replaced(old: &Cell, content: Content, timestamp: Timestamp) -> Option<Cell> {
    // Changes to a count may be decided out of the order of their timestamps.
    (content != old.content).then(|| Cell { version: timestamp.max(old.version.next()), content })
}

/// The same, for an addition to a count.
pub fn added(old: &Cell, delta: i64, timestamp: Timestamp) -> Option<Cell> {
    let Content::Count(count) = old.content else {
        unreachable!("a valid part adds only to counts")
    };
    replaced(old, Content::Count(count.saturating_add(delta)), timestamp)
}

pub fn value_of(cell: &Cell) -> Option<&Value> {
    if let Content::Value(value) = &cell.content { Some(value) } else { None }
}
