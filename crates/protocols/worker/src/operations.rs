//! The operations that a body has started and not finished.
//!
//! A future does nothing until it is polled, so a body that forgets to await a take would commit
//! the other half of a transfer. The library therefore reports each operation when it makes the
//! future, and again when that future completes. An attempt that would commit with an operation
//! unfinished fails with [`Error::Unawaited`].
//!
//! Nothing is lost by an unfinished operation if the writes around it are discarded. So the rule
//! does not apply to an attempt that retries or fails, nor to the operations of an abandoned
//! branch.

use std::collections::BTreeSet;
use std::hint::cold_path;
use std::ops::Range;

use super::aside::rarely;
use super::small_map::SmallMap;
use super::{Error, Tx};

/// Identifies an operation within its attempt. Later operations have greater ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct OperationId(u64);

#[derive(Default)]
pub struct Operations {
    next: OperationId,
    /// The name of each unfinished operation.
    unfinished: SmallMap<OperationId, &'static str>,
    /// Those that stand for a task, which goes on even if the future that started it is dropped.
    tasks: BTreeSet<OperationId>,
}

impl Operations {
    /// The id that the next operation will get.
    pub fn next_id(&self) -> OperationId {
        self.next
    }

    /// Whether a task is running that got the id `first`, or a later one.
    pub fn has_task_from(&self, first: OperationId) -> bool {
        self.tasks.last().is_some_and(|&last| last >= first)
    }

    /// Lets these operations stay unfinished.
    pub fn excuse(&mut self, ids: Range<OperationId>) {
        while let Some((&id, _)) = self.unfinished.iter_from(ids.start).next()
            && id < ids.end
        {
            self.unfinished.remove(&id);
        }
    }

    #[inline(always)]
    pub fn clear(&mut self) {
        let Self { next, unfinished, tasks } = self;
        *next = OperationId::default();
        if !(unfinished.is_empty() & tasks.is_empty()) {
            rarely(|| *self = Self::default());
        }
    }
}

impl Tx {
    /// Keeps the attempt from committing until [`Self::finish_operation`] is called with the
    /// result. The error then names the operation as `name`.
    pub fn start_operation(&self, name: &'static str) -> OperationId {
        let started = self.with(|state| {
            let Operations { next, unfinished, .. } = &mut state.attempt.operations;
            unfinished.insert(*next, name);
            Ok(std::mem::replace(next, OperationId(next.0 + 1)))
        });
        // Otherwise the attempt can no longer commit, and ids do not matter.
        started.unwrap_or_default()
    }

    /// As [`Self::start_operation`], for a task that may use the attempt at any time until then.
    pub fn start_task(&self, name: &'static str) -> OperationId {
        let id = self.start_operation(name);
        _ = self.with(|state| Ok(state.attempt.operations.tasks.insert(id)));
        id
    }

    /// Records that an operation has given the body its result, whether a value or an error.
    pub fn finish_operation(&self, id: OperationId) {
        _ = self.with(|state| {
            let Operations { unfinished, tasks, .. } = &mut state.attempt.operations;
            if !tasks.is_empty() {
                rarely(|| tasks.remove(&id));
            }
            Ok(unfinished.remove(&id))
        });
    }

    /// Fails an attempt whose body has succeeded, if it would commit with an operation unfinished.
    #[inline(always)]
    pub(super) fn require_finished_operations(&self) {
        _ = self.with(|state| {
            if state.noted.is_none()
                && let Some((_, &name)) = state.attempt.operations.unfinished.iter().next()
            {
                cold_path();
                state.note(Error::Unawaited(name).into());
            }
            Ok(())
        });
    }
}
