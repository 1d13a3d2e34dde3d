//! The replicated state of one host: its variables, and what it remembers of transactions,
//! subscribers, holders, exports and its own copies.
//!
//! It changes only by [`Edit`]s and makes no decisions. A clone shares its memory with the
//! original, so a snapshot is written from a clone while commits go on.

mod dormant;
mod fetch;
mod heap;
mod living;
mod overlay;
mod pages;
mod table;
mod variable;

use std::collections::BTreeSet;

use imbl::OrdMap;
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use tessel_wire::log::{Edit, Outcome, Roster};
use tessel_wire::reclaim::{Holder, TraceId};
use tessel_wire::{
    Cell, Content, HostId, Key, NodeId, SessionId, Shape, Stamp, TxId, Value, VarId,
};

pub use dormant::{Bundle, Shelved};
pub use fetch::{Fetch, Fetched};
use heap::Place;
pub use heap::{Chores, Heap, Scan};
pub use overlay::{Overlay, Position};
pub use table::Table;
pub use variable::{Items, Variable};

/// See the [module](self). The default is what a snapshot's edits are applied to.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    variables: Heap,
    /// Packed, so that they take little of the cache however many there once were.
    outcomes: IndexMap<TxId, Outcome, FxBuildHasher>,
    subscribers: BTreeSet<NodeId>,
    ceiling: Stamp,
    watermark: Stamp,
    trace: TraceId,
    led_ms: u64,
    holders: OrdMap<SessionId, Holder>,
    exports: OrdMap<VarId, u64>,
    roster: Box<Roster>,
}

/// Takes back one edit.
#[derive(Clone, Debug)]
enum Undo {
    Edit(Edit),
    Create(VarId, Option<Place>),
    Places(Vec<(VarId, Place)>),
    Nothing,
}

impl State {
    /// A new host, with only its root array and its table of names.
    pub fn founding(host: HostId) -> Self {
        let mut state = Self::default();
        let shape = Shape::Array { len: VarId::ROOT_LEN, fill: Content::Value(Value::default()) };
        state.apply(Edit::Create(VarId::root(host), shape, Stamp(1)));
        state.apply(Edit::Create(VarId::names(host), Shape::Table, Stamp(1)));
        state.apply(Edit::Ceiling(Stamp(1)));
        state
    }

    /// The variable with this id, of whatever shape, unless it is dormant.
    pub fn variable(&self, var: VarId) -> Option<&Variable> {
        self.variables.live(var)
    }

    /// All the variables, live and dormant.
    pub fn heap(&self) -> &Heap {
        &self.variables
    }

    /// What `key` holds, unless it is an item or does not exist.
    pub fn cell(&self, key: Key) -> Option<&Cell> {
        self.variable(key.var)?.cell(key.index)
    }

    /// The version of a cell or an item; [`Stamp::NEVER`] if there is none.
    pub fn version(&self, key: Key) -> Stamp {
        match self.variable(key.var) {
            Some(variable) => variable.version(key.index),
            None => {
                self.variables.dormant(key.var).map_or(Stamp::NEVER, |it| it.version(key.index))
            }
        }
    }

    /// Says that these will soon be used. Most cells are cold, and memory can fetch many at once.
    pub fn prefetch(&self, keys: impl Iterator<Item = Key>) {
        let elements = keys.filter(|key| key.index != 0);
        let pages = |Key { var, index }| Some((self.variable(var)?.pages()?, index as usize));
        pages::prefetch(elements.filter_map(pages));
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
    pub fn subscribers(&self) -> &BTreeSet<NodeId> {
        &self.subscribers
    }

    /// See [`Edit::Ceiling`].
    pub fn ceiling(&self) -> Stamp {
        self.ceiling
    }

    /// See [`Edit::Watermark`].
    pub fn watermark(&self) -> Stamp {
        self.watermark
    }

    /// See [`Edit::Trace`].
    pub fn trace(&self) -> TraceId {
        self.trace
    }

    /// See [`Edit::Trace`].
    pub fn led_ms(&self) -> u64 {
        self.led_ms
    }

    /// See [`Edit::Holder`].
    pub fn holders(&self) -> &OrdMap<SessionId, Holder> {
        &self.holders
    }

    /// See [`Edit::Export`].
    pub fn exports(&self) -> &OrdMap<VarId, u64> {
        &self.exports
    }

    /// Nothing if the host's copies have never moved.
    pub fn roster(&self) -> Option<&Roster> {
        Some(&*self.roster).filter(|roster| !roster.voters.is_empty())
    }

    /// Applies an edit for good. One that names no existing key does nothing.
    pub fn apply(&mut self, edit: Edit) {
        self.exchange(edit);
    }

    /// Outcomes bear on no other edit, so they are applied while the cells are being fetched.
    fn apply_all(&mut self, mut edits: Vec<Edit>) {
        let cell = |edit: &Edit| if let Edit::Cell(key, _) = *edit { Some(key) } else { None };
        self.prefetch(edits.iter().filter_map(cell));
        for edit in &mut edits {
            if let Edit::Outcome(id, outcome) = edit {
                self.set_outcome(*id, outcome.take());
            }
        }
        edits.retain(|edit| !matches!(edit, Edit::Outcome(..)));
        for edit in edits {
            let undo = self.exchange(edit);
            self.settle(undo);
        }
    }

    fn set_outcome(&mut self, id: TxId, outcome: Option<Outcome>) -> Option<Outcome> {
        match outcome {
            Some(new) => self.outcomes.insert(id, new),
            None => self.outcomes.swap_remove(&id),
        }
    }

    /// The edits that build this state from the default one. None is much larger than a transaction.
    pub fn into_edits(self) -> impl Iterator<Item = Edit> + Send {
        let outcomes = self.outcomes.into_iter().map(|(id, kept)| Edit::Outcome(id, Some(kept)));
        [Edit::Ceiling(self.ceiling), Edit::Watermark(self.watermark), Edit::Roster(self.roster)]
            .into_iter()
            .chain([Edit::Trace(self.trace, self.led_ms)])
            .chain(self.holders.into_iter().map(|(id, holder)| Edit::Holder(id, Some(holder))))
            .chain(self.exports.into_iter().map(|(var, until)| Edit::Export(var, Some(until))))
            .chain(self.subscribers.into_iter().map(|node| Edit::Subscriber(node, true)))
            .chain(outcomes)
            .chain(self.variables.into_edits())
    }

    fn exchange(&mut self, edit: Edit) -> Undo {
        use std::mem::replace;
        let inverse = match edit {
            Edit::Create(var, shape, stamp) => {
                let old = self.variables.create(var, Variable::new(shape, stamp), self.trace);
                return Undo::Create(var, old);
            }
            Edit::Cell(key, mut cell) => (self.variables.live_mut(key.var))
                .and_then(|variable| variable.swap_cell(key.index, &mut cell))
                .map(|()| Edit::Cell(key, cell)),
            Edit::Cells(first, mut cells) => self.variables.live_mut(first.var).map(|variable| {
                variable.swap_cells(first.index, &mut cells);
                Edit::Cells(first, cells)
            }),
            Edit::Item(key, value) => (self.variables.live_mut(key.var))
                .map(|variable| Edit::Item(key, variable.set_item(key.index, value))),
            Edit::Outcome(id, new) => Some(Edit::Outcome(id, self.set_outcome(id, new))),
            Edit::Subscriber(node, true) => {
                Some(Edit::Subscriber(node, !self.subscribers.insert(node)))
            }
            Edit::Subscriber(node, false) => {
                Some(Edit::Subscriber(node, self.subscribers.remove(&node)))
            }
            Edit::Ceiling(new) => Some(Edit::Ceiling(replace(&mut self.ceiling, new))),
            Edit::Watermark(new) => Some(Edit::Watermark(replace(&mut self.watermark, new))),
            Edit::Trace(trace, led_ms) => Some(Edit::Trace(
                replace(&mut self.trace, trace),
                replace(&mut self.led_ms, led_ms),
            )),
            Edit::Born(var, born) => {
                self.variables.backdate(var, born).map(|old| Edit::Born(var, old))
            }
            Edit::Holder(id, Some(new)) => Some(Edit::Holder(id, self.holders.insert(id, new))),
            Edit::Holder(id, None) => Some(Edit::Holder(id, self.holders.remove(&id))),
            Edit::Export(var, Some(new)) => Some(Edit::Export(var, self.exports.insert(var, new))),
            Edit::Export(var, None) => Some(Edit::Export(var, self.exports.remove(&var))),
            Edit::Sleep(vars) => return Undo::Places(self.variables.sleep(vars)),
            Edit::Wake(vars) => return Undo::Places(self.variables.wake(vars)),
            Edit::Free(vars) => return Undo::Places(self.variables.free(vars)),
            Edit::Roster(new) => Some(Edit::Roster(replace(&mut self.roster, new))),
        };
        inverse.map_or(Undo::Nothing, Undo::Edit)
    }

    /// The edit that `undo` would take back is there to stay.
    fn settle(&mut self, undo: Undo) {
        if let Undo::Places(old) = undo {
            self.variables.forget(old);
        }
    }

    fn undo(&mut self, undo: Undo) {
        match undo {
            Undo::Edit(inverse) => self.apply(inverse),
            Undo::Create(var, Some(old)) => self.variables.put(var, old),
            Undo::Create(var, None) => drop(self.variables.take(var)),
            Undo::Places(old) => {
                old.into_iter().for_each(|(var, place)| self.variables.put(var, place))
            }
            Undo::Nothing => {}
        }
    }
}
