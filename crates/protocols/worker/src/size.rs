//! Failing a transaction as soon as it is too large to commit, and not only once its body has ended.

use tessel_wire::{frame, limits};

use super::tx::State;
use super::{Error, Stop};

/// What a write is taken to add to a request, besides its value. Writes this small reach the limits
/// on keys and on bytes together.
pub const WRITE_BYTES: usize = limits::TRANSACTION_BYTES / limits::KEYS;

impl State {
    pub(super) fn check_reads_fit(&mut self) -> Result<(), Stop> {
        self.require_at_most(self.attempt.view.condition_count(), limits::KEYS)
    }

    /// Writes may replace each other, so they are measured only once they could be over a limit.
    #[inline(always)]
    pub(super) fn check_writes_fit(&mut self) -> Result<(), Stop> {
        let written = self.attempt.changes.written_bytes;
        if written <= self.measure_after { Ok(()) } else { self.measure_writes(written) }
    }

    #[cold]
    fn measure_writes(&mut self, written: usize) -> Result<(), Stop> {
        let parts = self.attempt.changes.parts(&self.attempt.view);
        let bytes: usize = parts.values().map(frame::encoded_len).sum();
        let keys: usize = parts.values().map(|it| it.creates.len() + it.writes.len()).sum();
        let room = limits::TRANSACTION_BYTES.saturating_sub(bytes.max(keys * WRITE_BYTES));
        self.measure_after = written + room.max(limits::VALUE_BYTES / 4);
        self.require_at_most(bytes, limits::TRANSACTION_BYTES)?;
        self.require_at_most(keys, limits::KEYS)
    }

    fn require_at_most(&mut self, size: usize, limit: usize) -> Result<(), Stop> {
        if size <= limit {
            return Ok(());
        }
        let stop = Stop::from(Error::TooLarge { size, limit });
        self.note(stop.clone());
        Err(stop)
    }
}
