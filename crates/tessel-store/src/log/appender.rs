//! The log's hot path. It never waits for the maintainer: if no new segment is ready, the current
//! one grows.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use super::batch::{self, Batch, HEADER_BYTES, Header};
use super::ledger::SharedLedger;
use super::manifest::{FIRST_OFFSET, Segment};
use super::replay::Replay;
use crate::error::{Doing, Result};
use crate::file::{self, OwnedDir};

/// The most memory that is kept from one batch to the next.
const BUFFER_BYTES: usize = 1 << 20;

/// Appends batches to the log. After an error it must not be used again, because a second flush can
/// succeed although the data is gone.
pub struct Appender {
    dir: OwnedDir,
    ledger: SharedLedger,
    tail: Tail,
    next_batch: u64,
    buffer: Vec<u8>,
}

impl Appender {
    /// Makes what was read back durable, and seals it.
    pub fn resume(dir: &OwnedDir, Replay { ledger, unsealed, .. }: Replay) -> Result<Self> {
        let ((segment, end), next_batch) = (ledger.tail(), ledger.next_batch());
        let tail = Tail::open(dir, segment, end)?;
        if !unsealed.is_empty() {
            // Write the unsealed batch again, since a failed flush leaves pages that can be read
            // but that the kernel treats as clean.
            tail.write(&unsealed, end - unsealed.len() as u64)?;
            tail.flush()?;
        }
        // A torn batch must not come back when a later write happens to complete it. So a seal
        // overwrites its header, which is at the log's end or at the start of the next segment.
        let empty = ledger.ready().map(|segment| Tail::open(dir, segment, FIRST_OFFSET));
        for place in empty.collect::<Result<Vec<_>>>()?.iter().chain([&tail]) {
            place.seal(next_batch)?;
            place.flush()?;
        }
        let ledger = SharedLedger::new(ledger);
        Ok(Self { dir: dir.clone(), ledger, tail, next_batch, buffer: Vec::new() })
    }

    pub fn ledger(&self) -> &SharedLedger {
        &self.ledger
    }

    /// Makes a batch durable. Returns whether the maintainer may now have something to do.
    pub fn append(&mut self, batch: &Batch) -> Result<bool> {
        let header = batch::encode(self.next_batch, batch, &mut self.buffer);
        let rolled = self.make_room()?;
        self.buffer[..HEADER_BYTES].copy_from_slice(&header.to_bytes(self.tail.segment.salt));
        self.tail.write(&self.buffer, self.tail.end)?;
        self.tail.flush()?;
        self.tail.end += self.buffer.len() as u64;
        self.next_batch += 1;
        self.tail.seal(self.next_batch)?;
        self.buffer.clear();
        self.buffer.shrink_to(BUFFER_BYTES);

        let mut ledger = self.ledger.lock();
        ledger.note_batch(batch, self.tail.end);
        Ok(rolled || ledger.wants_segment())
    }

    /// Makes the last seal durable.
    pub fn settle(&self) -> Result<()> {
        self.tail.flush()
    }

    fn make_room(&mut self) -> Result<bool> {
        if self.tail.end + (self.buffer.len() + HEADER_BYTES) as u64 <= self.tail.segment.size {
            return Ok(false);
        }
        let Some(next) = self.ledger.lock().roll() else { return Ok(false) };
        self.tail = Tail::open(&self.dir, next, FIRST_OFFSET)?;
        Ok(true)
    }
}

/// The segment in use.
struct Tail {
    segment: Segment,
    path: PathBuf,
    file: File,
    end: u64,
}

impl Tail {
    fn open(dir: &OwnedDir, segment: Segment, end: u64) -> Result<Self> {
        let path = dir.path.join(segment.name());
        let file = File::options().write(true).open(&path).doing("open", &path)?;
        Ok(Self { segment, path, file, end })
    }

    fn write(&self, bytes: &[u8], offset: u64) -> Result<()> {
        self.file.write_all_at(bytes, offset).doing("write", &self.path)
    }

    fn seal(&self, next_batch: u64) -> Result<()> {
        self.write(&Header::seal(next_batch).to_bytes(self.segment.salt), self.end)
    }

    fn flush(&self) -> Result<()> {
        file::flush(&self.file, &self.path, File::sync_data)
    }
}
