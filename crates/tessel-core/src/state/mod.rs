//! The replicated state of one host: its variables, and what it remembers of transactions.
//!
//! It changes only by [`Edit`]s and makes no decisions. A clone shares its memory with the
//! original, so a snapshot is written from a clone while commits go on.

mod overlay;
mod variable;

use std::collections::BTreeSet;

use rustc_hash::{FxBuildHasher, FxHashMap};
use tessel_wire::log::{Edit, Outcome};
use tessel_wire::{Cell, Content, HostId, Key, NodeId, Shape, Stamp, TxId, Value, VarId};

pub use overlay::{Overlay, Position};
pub use variable::{Items, Variable};

type Variables =
    imbl::GenericHashMap<VarId, Variable, FxBuildHasher, imbl::shared_ptr::DefaultSharedPtr>;

/// See the [module](self). The default is what a snapshot's edits are applied to.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    variables: Variables,
    outcomes: FxHashMap<TxId, Outcome>,
    readers: BTreeSet<NodeId>,
    ceiling: Stamp,
    watermark: Stamp,
}

/// Takes back one edit.
#[derive(Clone, Debug)]
enum Undo {
    Edit(Edit),
    Variable(VarId, Option<Variable>),
    Nothing,
}

impl State {
    /// A new host, with only its root array.
    pub fn founding(host: HostId) -> Self {
        let mut state = Self::default();
        let shape = Shape::Array { len: VarId::ROOT_LEN, fill: Content::Value(Value::default()) };
        state.apply(Edit::Create(VarId::root(host), shape, Stamp(1)));
        state.apply(Edit::Ceiling(Stamp(1)));
        state
    }

    /// The variable, array, bag or queue with this id.
    pub fn variable(&self, var: VarId) -> Option<&Variable> {
        self.variables.get(&var)
    }

    /// How many variables there are. An array, bag or queue counts as one.
    pub fn variable_count(&self) -> usize {
        self.variables.len()
    }

    /// What `key` holds, unless it is an item or does not exist.
    pub fn cell(&self, key: Key) -> Option<&Cell> {
        self.variable(key.var)?.cell(key.index)
    }

    /// The version of a cell or an item; [`Stamp::NEVER`] if there is none.
    pub fn version(&self, key: Key) -> Stamp {
        self.variable(key.var).map_or(Stamp::NEVER, |variable| variable.version(key.index))
    }

    /// What is remembered of a transaction.
    pub fn outcome(&self, id: TxId) -> Option<&Outcome> {
        self.outcomes.get(&id)
    }

    /// Everything remembered of transactions, in no order.
    pub fn outcomes(&self) -> impl ExactSizeIterator<Item = (TxId, &Outcome)> {
        self.outcomes.iter().map(|(&id, outcome)| (id, outcome))
    }

    /// The nodes that a new leader announces itself to.
    pub fn readers(&self) -> &BTreeSet<NodeId> {
        &self.readers
    }

    /// See [`Edit::Ceiling`].
    pub fn ceiling(&self) -> Stamp {
        self.ceiling
    }

    /// See [`Edit::Watermark`].
    pub fn watermark(&self) -> Stamp {
        self.watermark
    }

    /// Applies an edit for good. One that names no existing key does nothing.
    pub fn apply(&mut self, edit: Edit) {
        self.exchange(edit);
    }

    /// The edits that build this state from the default one. None is much larger than a transaction.
    pub fn into_edits(self) -> impl Iterator<Item = Edit> + Send {
        let outcomes = self.outcomes.into_iter().map(|(id, kept)| Edit::Outcome(id, Some(kept)));
        [Edit::Ceiling(self.ceiling), Edit::Watermark(self.watermark)]
            .into_iter()
            .chain(self.readers.into_iter().map(|node| Edit::Reader(node, true)))
            .chain(outcomes)
            .chain(self.variables.into_iter().flat_map(|(var, variable)| variable.into_edits(var)))
    }

    fn exchange(&mut self, edit: Edit) -> Undo {
        use std::mem::replace;
        let inverse = match edit {
            Edit::Create(var, shape, stamp) => {
                return Undo::Variable(
                    var,
                    self.variables.insert(var, Variable::new(shape, stamp)),
                );
            }
            Edit::Cell(key, cell) => (self.variables.get_mut(&key.var))
                .and_then(|variable| variable.cell_mut(key.index))
                .map(|old| Edit::Cell(key, replace(old, cell))),
            Edit::Cells(first, mut cells) => self.variables.get_mut(&first.var).map(|variable| {
                variable.swap_cells(first.index, &mut cells);
                Edit::Cells(first, cells)
            }),
            Edit::Item(key, value) => (self.variables.get_mut(&key.var))
                .map(|variable| Edit::Item(key, variable.set_item(key.index, value))),
            Edit::Outcome(id, Some(new)) => Some(Edit::Outcome(id, self.outcomes.insert(id, new))),
            Edit::Outcome(id, None) => Some(Edit::Outcome(id, self.outcomes.remove(&id))),
            Edit::Reader(node, true) => Some(Edit::Reader(node, !self.readers.insert(node))),
            Edit::Reader(node, false) => Some(Edit::Reader(node, self.readers.remove(&node))),
            Edit::Ceiling(new) => Some(Edit::Ceiling(replace(&mut self.ceiling, new))),
            Edit::Watermark(new) => Some(Edit::Watermark(replace(&mut self.watermark, new))),
        };
        inverse.map_or(Undo::Nothing, Undo::Edit)
    }

    fn undo(&mut self, undo: Undo) {
        match undo {
            Undo::Edit(inverse) => self.apply(inverse),
            Undo::Variable(var, Some(old)) => drop(self.variables.insert(var, old)),
            Undo::Variable(var, None) => drop(self.variables.remove(&var)),
            Undo::Nothing => {}
        }
    }
}
