//! The handles that a worker's program keeps between its transactions.

use std::cell::RefCell;

use tessel_base::Time;
use tessel_wire::VarId;
use tessel_worker::{Hold, Later};

use crate::history::{Handle, History};

/// The oldest handle is dropped to make room.
const CAPACITY: usize = 5;

/// Oldest first, each with its place in the history.
#[derive(Default)]
pub struct KeptHandles(Vec<(VarId, Hold, usize)>);

/// What one attempt does with handles.
#[derive(Default)]
pub struct HandleUse {
    /// How many handles the history had when the call began. A body cannot capture a later one.
    pub known: usize,
    /// Clones of those that it uses.
    pub borrowed: RefCell<Vec<Hold>>,
    /// What the program keeps and lets go of, if the call succeeds.
    pub kept: RefCell<Vec<(VarId, Hold)>>,
    pub dropped: RefCell<Vec<VarId>>,
    /// The results of its deferred operations. The program keeps the handles in those too.
    pub results: RefCell<Vec<Later>>,
}

impl KeptHandles {
    /// The `nth` handle, modulo their number, if there is any.
    pub fn lend(&self, nth: usize, handle_use: &HandleUse) -> Option<VarId> {
        let captured = self.0.partition_point(|(.., place)| *place < handle_use.known);
        let (var, hold, _) = self.0[..captured].get(nth % captured.max(1))?;
        handle_use.borrowed.borrow_mut().push(hold.clone());
        Some(*var)
    }

    pub fn vars(&self) -> impl Iterator<Item = VarId> {
        self.0.iter().map(|(var, ..)| *var)
    }

    pub fn settle(&mut self, handle_use: &HandleUse, worker: usize, history: &mut History) {
        for (var, hold) in handle_use.kept.take() {
            self.0.push((var, hold, history.handles.len()));
            history.handles.push(Handle { worker, var, from: history.now, until: Time::NEVER });
        }
        let (dropped, mut excess) =
            (handle_use.dropped.take(), 0..self.0.len().saturating_sub(CAPACITY));
        for (.., place) in
            self.0.extract_if(.., |(var, ..)| excess.next().is_some() || dropped.contains(var))
        {
            history.handles[place].until = history.now;
        }
    }
}
