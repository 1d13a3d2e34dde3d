//! Giving a map's entry an [expiry](tessel_wire::expiry). That is an ordinary write of its cell.

use tessel_wire::{Key, Schedule, expiry};

use super::{Error, Stop, Tx};

impl Tx {
    /// When the entry in `cell`, which the attempt has read, expires. A new expiry then wakes the call if it parks.
    pub fn expiry(&self, cell: Key) -> Result<Option<Schedule>, Stop> {
        self.with(|state| {
            state.attempt.view.show_expiry(cell);
            Ok(())
        })?;
        Ok(expiry::of(&self.reread(cell)?))
    }

    /// Has the entry in `cell`, which the attempt has read, removed when it is due.
    pub fn expire(&self, cell: Key, due: impl Into<Schedule>) -> Result<(), Stop> {
        let is_shared = || Error::Invalid("a key that has another key's hash cannot expire".into());
        self.write(cell, expiry::with(&self.reread(cell)?, Some(due.into())).ok_or_else(is_shared)?)
    }
}
