//! Undoing one operation, whose result its caller could not decode.

use crate::changes::Savepoint;
use crate::{Error, Stop, Tx};

/// The writes of one operation.
pub struct Writes {
    start: Savepoint,
    /// How many writes the attempt had made or undone after them.
    mutations: u64,
    /// How many times it had looked at its own changes by then.
    looks: u64,
}

impl Tx {
    /// Runs `step` while no other thread can use the attempt. Gives its writes too, if the attempt can go on.
    pub fn noting_writes<T>(&self, step: impl FnOnce() -> T) -> (T, Option<Writes>) {
        self.alone(|| {
            let start = self.with(|state| Ok(state.attempt.changes.savepoint())).ok();
            let result = step();
            let end = self.with(|state| {
                Ok((state.attempt.changes.mutations(), state.attempt.changes.looks()))
            });
            let writes = |(start, (mutations, looks))| Writes { start, mutations, looks };
            (result, start.zip(end.ok()).map(writes))
        })
    }

    /// Undoes `writes`. If there are none to give, or another operation has written or seen them since, it fails the attempt instead.
    pub fn undo(&self, writes: Option<Writes>) -> Result<(), Stop> {
        let is_undone = self.with(|state| {
            let changes = &mut state.attempt.changes;
            let latest = writes.filter(|it| {
                it.mutations == changes.mutations()
                    && !changes.was_seen(it.start, changes.savepoint(), it.looks)
            });
            Ok(latest.map(|it| changes.roll_back(it.start)).is_some())
        })?;
        let why = "an operation removed a value of the wrong type, and cannot be undone since another ran beside it";
        if is_undone { Ok(()) } else { Err(self.fail(Error::Refused(why.into()))) }
    }
}
