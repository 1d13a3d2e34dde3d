//! Undoing one operation, whose result its caller could not decode.

use std::ops::Range;

use crate::changes::{Changes, Savepoint};
use crate::{Error, Stop, Tx};

/// The writes of one operation, which may have taken several steps.
pub struct Writes {
    start: Savepoint,
    /// How many writes the attempt had made or undone before them, and after them.
    mutations: Range<u64>,
    /// How many times it had looked at its own changes by then.
    looks: u64,
    /// Whether another operation has written or seen them between two steps.
    is_tangled: bool,
}

impl Writes {
    /// Whether they are the attempt's latest writes, and nothing else has seen them.
    fn stand_alone(&self, changes: &Changes) -> bool {
        !self.is_tangled
            && self.mutations.end == changes.mutations()
            && !changes.was_seen(self.start, changes.savepoint(), self.looks)
    }
}

impl Tx {
    /// Runs a step of an operation while no other thread can use the attempt, and adds its writes to those of the
    /// earlier steps. There are none once the attempt cannot go on.
    pub fn noting_writes<T>(&self, writes: &mut Option<Writes>, step: impl FnOnce() -> T) -> T {
        self.alone(|| {
            let earlier = writes.take().filter(|it| !it.mutations.is_empty());
            let before = self.with(|state| {
                let changes = &state.attempt.changes;
                Ok(match &earlier {
                    Some(it) => (it.start, it.mutations.start, !it.stand_alone(changes)),
                    None => (changes.savepoint(), changes.mutations(), false),
                })
            });
            let result = step();
            let after = self.with(|state| {
                let ((start, first, is_tangled), changes) = (before?, &state.attempt.changes);
                let (mutations, looks) = (first..changes.mutations(), changes.looks());
                Ok(Writes { start, mutations, looks, is_tangled })
            });
            *writes = after.ok();
            result
        })
    }

    /// Undoes `writes`. If there are none to give, or another operation has written or seen them since, it fails the attempt instead.
    pub fn undo(&self, writes: Option<Writes>) -> Result<(), Stop> {
        let is_undone = self.with(|state| {
            let changes = &mut state.attempt.changes;
            let latest = writes.filter(|it| it.stand_alone(changes));
            Ok(latest.map(|it| changes.roll_back(it.start)).is_some())
        })?;
        let why = "an operation removed a value of the wrong type, and cannot be undone since another ran beside it";
        if is_undone { Ok(()) } else { Err(self.fail(Error::Refused(why.into()))) }
    }
}
