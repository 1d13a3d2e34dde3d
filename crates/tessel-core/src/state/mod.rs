//! The replicated state of one host: its variables, and what it remembers of transactions,
//! subscribers, holders, exports and its own replicas.
//!
//! It changes only by [`Mutation`]s and makes no decisions. A clone shares its memory with the
//! original, so a snapshot is written from a clone while commits go on.

mod digest;
mod dormant;
mod fetch;
mod heap;
mod living;
mod pages;
mod speculative;
mod table;
mod timers;
mod variable;

use std::collections::BTreeSet;

use imbl::OrdMap;
use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;
use tessel_wire::log::{Configuration, Mutation, Outcome};
use tessel_wire::reclaim::{Holder, TraceId};
use tessel_wire::{
    Cell, Content, HostId, Key, NodeId, Recollection, Schedule, SessionId, Shape, Timestamp, TxId,
    Value, VarId,
};

pub use dormant::{Bundle, Spilled};
pub use fetch::{Fetch, Fetched};
use heap::Place;
pub use heap::{Chores, Heap, Scan};
pub use speculative::{FULL_BATCH_BYTES, Position, SpeculativeState};
pub use table::Table;
pub use timers::{Armed, ArmedTimers, Deadline};
pub use variable::{Items, Variable};

/// See the [module](self). The default is what a snapshot's mutations are applied to.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    variables: Heap,
    timers: ArmedTimers,
    /// Packed, so that they take little of the cache however many there once were.
    outcomes: IndexMap<TxId, Outcome, FxBuildHasher>,
    subscribers: BTreeSet<NodeId>,
    timestamp_bound: Timestamp,
    watermark: Timestamp,
    forgotten: Timestamp,
    trace: TraceId,
    led_ms: u64,
    holders: OrdMap<SessionId, Holder>,
    exports: OrdMap<VarId, u64>,
    configuration: Box<Configuration>,
}

/// Takes back one mutation.
#[derive(Clone, Debug)]
enum Undo {
    Mutation(Mutation),
    Create(VarId, Option<Place>),
    Places(Vec<(VarId, Place)>),
    Nothing,
}

impl State {
    /// A new host, with only its root array and its table of names.
    pub fn founding(host: HostId) -> Self {
        let mut state = Self::default();
        let shape = Shape::Array { len: VarId::ROOT_LEN, fill: Content::Value(Value::default()) };
        state.apply(Mutation::Create(VarId::root(host), shape, Timestamp(1)));
        state.apply(Mutation::Create(VarId::names(host), Shape::Table, Timestamp(1)));
        state.apply(Mutation::TimestampBound(Timestamp(1)));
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

    /// The table with this id, unless it is dormant.
    pub fn table(&self, var: VarId) -> Option<&Table> {
        self.variable(var)?.table()
    }

    /// The timers that are armed.
    pub fn timers(&self) -> &ArmedTimers {
        &self.timers
    }

    /// What `key` holds, unless it is an item or does not exist.
    pub fn cell(&self, key: Key) -> Option<&Cell> {
        self.variable(key.var)?.cell(key.index)
    }

    /// The version of a cell or an item; [`Timestamp::NEVER`] if there is none.
    pub fn version(&self, key: Key) -> Timestamp {
        match self.variable(key.var) {
            Some(variable) => variable.version(key.index),
            None => {
                self.variables.dormant(key.var).map_or(Timestamp::NEVER, |it| it.version(key.index))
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

    /// See [`Mutation::TimestampBound`].
    pub fn timestamp_bound(&self) -> Timestamp {
        self.timestamp_bound
    }

    /// See [`Mutation::Watermark`].
    pub fn watermark(&self) -> Timestamp {
        self.watermark
    }

    /// See [`Mutation::Forgotten`].
    pub fn forgotten(&self) -> Timestamp {
        self.forgotten
    }

    /// The answer to [`Query::Recollect`](tessel_wire::Query::Recollect).
    pub fn recollect(&self, id: TxId) -> Recollection {
        match self.outcome(id) {
            Some(&Outcome::Committed(timestamp)) => Recollection::Committed(timestamp),
            _ if self.holders.contains_key(&id.session) => Recollection::SessionLasts,
            _ if id.born >= self.forgotten => Recollection::NoneForgotten,
            _ => Recollection::PerhapsForgotten,
        }
    }

    /// See [`Mutation::Trace`].
    pub fn trace(&self) -> TraceId {
        self.trace
    }

    /// See [`Mutation::Trace`].
    pub fn led_ms(&self) -> u64 {
        self.led_ms
    }

    /// See [`Mutation::Holder`].
    pub fn holders(&self) -> &OrdMap<SessionId, Holder> {
        &self.holders
    }

    /// See [`Mutation::Export`].
    pub fn exports(&self) -> &OrdMap<VarId, u64> {
        &self.exports
    }

    /// Nothing if the host's replicas have never moved.
    pub fn configuration(&self) -> Option<&Configuration> {
        Some(&*self.configuration).filter(|configuration| !configuration.voters.is_empty())
    }

    /// Applies a mutation for good. One that names no existing key does nothing.
    pub fn apply(&mut self, mutation: Mutation) {
        self.exchange(mutation);
    }

    /// Outcomes bear on no other mutation, so they are applied while the cells are being fetched.
    fn apply_all(&mut self, mut mutations: Vec<Mutation>) {
        let cell = |mutation: &Mutation| {
            if let Mutation::Cell(key, _) = *mutation { Some(key) } else { None }
        };
        self.prefetch(mutations.iter().filter_map(cell));
        for mutation in &mut mutations {
            if let Mutation::Outcome(id, outcome) = mutation {
                self.set_outcome(*id, outcome.take());
            }
        }
        mutations.retain(|mutation| !matches!(mutation, Mutation::Outcome(..)));
        for mutation in mutations {
            let undo = self.exchange(mutation);
            self.settle(undo);
        }
    }

    fn set_outcome(&mut self, id: TxId, outcome: Option<Outcome>) -> Option<Outcome> {
        match outcome {
            Some(new) => self.outcomes.insert(id, new),
            None => self.outcomes.swap_remove(&id),
        }
    }

    /// The mutations that build this state from the default one. None is much larger than a transaction.
    pub fn into_mutations(self) -> impl Iterator<Item = Mutation> + Send {
        let outcomes =
            self.outcomes.into_iter().map(|(id, kept)| Mutation::Outcome(id, Some(kept)));
        [
            Mutation::TimestampBound(self.timestamp_bound),
            Mutation::Watermark(self.watermark),
            Mutation::Forgotten(self.forgotten),
            Mutation::Configuration(self.configuration),
        ]
        .into_iter()
        .chain([Mutation::Trace(self.trace, self.led_ms)])
        .chain(self.holders.into_iter().map(|(id, holder)| Mutation::Holder(id, Some(holder))))
        .chain(self.exports.into_iter().map(|(var, until)| Mutation::Export(var, Some(until))))
        .chain(self.subscribers.into_iter().map(|node| Mutation::Subscriber(node, true)))
        .chain(outcomes)
        .chain(self.variables.into_mutations())
    }

    fn exchange(&mut self, mutation: Mutation) -> Undo {
        self.index_timer(&mutation);
        use std::mem::replace;
        let inverse = match mutation {
            Mutation::Create(var, shape, timestamp) => {
                let old = self.variables.create(var, Variable::new(shape, timestamp), self.trace);
                return Undo::Create(var, old);
            }
            Mutation::Cell(key, mut cell) => (self.variables.live_mut(key.var))
                .and_then(|variable| variable.swap_cell(key.index, &mut cell))
                .map(|()| Mutation::Cell(key, cell)),
            Mutation::Cells(first, mut cells) => {
                self.variables.live_mut(first.var).map(|variable| {
                    variable.swap_cells(first.index, &mut cells);
                    Mutation::Cells(first, cells)
                })
            }
            Mutation::Item(key, value) => (self.variables.live_mut(key.var))
                .map(|variable| Mutation::Item(key, variable.set_item(key.index, value))),
            Mutation::Outcome(id, new) => Some(Mutation::Outcome(id, self.set_outcome(id, new))),
            Mutation::Subscriber(node, true) => {
                Some(Mutation::Subscriber(node, !self.subscribers.insert(node)))
            }
            Mutation::Subscriber(node, false) => {
                Some(Mutation::Subscriber(node, self.subscribers.remove(&node)))
            }
            Mutation::TimestampBound(new) => {
                Some(Mutation::TimestampBound(replace(&mut self.timestamp_bound, new)))
            }
            Mutation::Watermark(new) => {
                Some(Mutation::Watermark(replace(&mut self.watermark, new)))
            }
            Mutation::Forgotten(new) => {
                Some(Mutation::Forgotten(replace(&mut self.forgotten, new)))
            }
            Mutation::Trace(trace, led_ms) => Some(Mutation::Trace(
                replace(&mut self.trace, trace),
                replace(&mut self.led_ms, led_ms),
            )),
            Mutation::Born(var, born) => {
                self.variables.backdate(var, born).map(|old| Mutation::Born(var, old))
            }
            Mutation::Holder(id, Some(new)) => {
                Some(Mutation::Holder(id, self.holders.insert(id, new)))
            }
            Mutation::Holder(id, None) => Some(Mutation::Holder(id, self.holders.remove(&id))),
            Mutation::Export(var, Some(new)) => {
                Some(Mutation::Export(var, self.exports.insert(var, new)))
            }
            Mutation::Export(var, None) => Some(Mutation::Export(var, self.exports.remove(&var))),
            Mutation::Sleep(vars) => return Undo::Places(self.variables.sleep(vars)),
            Mutation::Wake(vars) => return Undo::Places(self.variables.wake(vars)),
            Mutation::Free(vars) => return Undo::Places(self.variables.free(vars)),
            Mutation::Purged(var, new) => (self.variables.live_mut(var))
                .and_then(|table| table.set_purged(new))
                .map(|old| Mutation::Purged(var, old)),
            Mutation::Configuration(new) => {
                Some(Mutation::Configuration(replace(&mut self.configuration, new)))
            }
        };
        inverse.map_or(Undo::Nothing, Undo::Mutation)
    }

    /// Keeps the index of timers in step with a mutation that is about to be applied.
    fn index_timer(&mut self, mutation: &Mutation) {
        match mutation {
            Mutation::Create(var, Shape::Timer(cell), _) => self.timers.update(*var, cell),
            // Most writes are ruled out without looking up their variable.
            Mutation::Cell(Key { var, index: 0 }, Cell { content: Content::Value(cell), .. })
                if (cell.weight() == 0 || Schedule::of(cell).is_some())
                    && self.variable(*var).and_then(Variable::timer).is_some() =>
            {
                self.timers.update(*var, cell)
            }
            _ => {}
        }
    }

    /// The mutation that `undo` would take back is there to stay.
    fn settle(&mut self, undo: Undo) {
        if let Undo::Places(old) = undo {
            self.variables.forget(old);
        }
    }

    fn undo(&mut self, undo: Undo) {
        match undo {
            Undo::Mutation(inverse) => self.apply(inverse),
            Undo::Create(var, Some(old)) => self.variables.put(var, old),
            Undo::Create(var, None) => {
                self.timers.update(var, &Value::default());
                self.variables.take(var);
            }
            Undo::Places(old) => {
                old.into_iter().for_each(|(var, place)| self.variables.put(var, place))
            }
            Undo::Nothing => {}
        }
    }
}
