//! What it takes to keep an **image**, which is a clone of a host's variables, while commits go on.

use tessel_wire::{Cell, VarId};

use super::{ArmedTimers, Fetch, Fetched, Heap, State, Variable};

/// Something that has left the live variables, and that an image may still have.
#[derive(Clone, Debug)]
pub enum Displaced {
    /// A cell that was overwritten, or an item that was taken.
    Cell(VarId, Cell),
    /// A variable of about this many bytes that was deleted, or went dormant.
    Variable(VarId, usize),
    /// A part of a collection that is deleted by a spread. Unlike garbage, an image may still lead to it.
    Part(VarId),
}

impl State {
    /// A clone of the variables and their clocks alone, which is as quick to make on a busy host as on an idle one.
    #[must_use]
    pub fn clone_variables(&self) -> Self {
        let Self { variables, timers, time, timestamp_bound, .. } = self;
        let (variables, timers) = (variables.clone(), timers.clone());
        Self {
            variables,
            timers,
            time: *time,
            timestamp_bound: *timestamp_bound,
            ..Self::default()
        }
    }
}

/// A host's variables as they were at a cut.
#[derive(Debug)]
pub struct Image {
    heap: Heap,
    timers: ArmedTimers,
    /// Only one fetch is under way at a time.
    is_fetching: bool,
}

impl Image {
    /// An image of a state's variables.
    pub fn new(state: &State) -> Self {
        Self { heap: state.heap().clone(), timers: state.timers().clone(), is_fetching: false }
    }

    /// The timers that were armed.
    pub fn timers(&self) -> &ArmedTimers {
        &self.timers
    }

    /// Whether `var` must be fetched before it is read.
    pub fn is_on_disk(&self, var: VarId) -> bool {
        self.heap.is_spilled(var)
    }

    /// A variable, whether it was live or dormant.
    pub fn variable(&self, var: VarId) -> Option<Variable> {
        self.heap.live(var).cloned().or_else(|| self.heap.dormant(var))
    }

    /// The work that brings these variables into memory, unless some is under way. Its result
    /// [has](Fetched::image) the `number` that is given here.
    pub fn start_fetch(&mut self, number: u64, vars: Vec<VarId>) -> Option<Fetch> {
        let Fetch(sleepers, _) = self.heap.fetch(vars).filter(|_| !self.is_fetching)?;
        self.is_fetching = true;
        Some(Fetch(sleepers, Some(number)))
    }

    /// Takes in the result of that work, and returns about how many bytes it has.
    pub fn end_fetch(&mut self, fetched: Fetched) -> usize {
        self.is_fetching = false;
        fetched.bundle.mean_weight() * self.heap.take_in(fetched).len()
    }
}
