//! The log's hot path. It never waits for the maintainer: if no new segment is ready, the current
//! one grows.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use rustix::fs::{Advice, fadvise};
use tessel_wire::HostId;

use super::batch::{self, BLOCK_BYTES, Batch, HEADER_BYTES, Header};
use super::ledger::SharedLedger;
use super::manifest::{FIRST_OFFSET, Manifest, SMALLEST_SEGMENT, Segment};
use super::replay::Replay;
use super::seal::Seal;
use crate::descriptors::with_descriptor;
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
    seal: Seal,
    next_batch: u64,
    buffer: Vec<u8>,
}

impl Appender {
    /// Makes what was read back durable, and marks its end.
    pub fn resume(dir: &OwnedDir, Replay { mut ledger, unsealed, .. }: Replay) -> Result<Self> {
        let ((segment, end), next_batch) = (ledger.tail(), ledger.next_batch());
        let mut tail = Tail::open(dir, segment, end)?;
        if !unsealed.is_empty() {
            tail.make_durable(&unsealed)?;
        }
        // Release 0.2 ended its batches inside blocks, and the rest of such a block is never used.
        if !end.is_multiple_of(BLOCK_BYTES as u64) {
            tail.flush()?;
            if ledger.ready().next().is_none() {
                ledger.add_ready(Manifest::load(dir)?.extend(dir, SMALLEST_SEGMENT)?);
            }
            tail = Tail::open(dir, ledger.roll().expect("one is ready"), FIRST_OFFSET)?;
        }
        // A torn batch must not come back when a later write happens to complete it. So an empty
        // one overwrites its header, which is at the log's end or at the start of the next segment.
        // That also vouches for the last batch while the seal is made anew.
        let empty = ledger.ready().map(|segment| Tail::open(dir, segment, FIRST_OFFSET));
        for place in empty.collect::<Result<Vec<_>>>()?.iter().chain([&tail]) {
            place.write(&Header::empty(next_batch).to_bytes(place.segment.salt), place.end)?;
            place.flush()?;
        }
        let (seal, ledger) = (Seal::create(dir)?, SharedLedger::new(ledger));
        Ok(Self { dir: dir.clone(), ledger, tail, seal, next_batch, buffer: Vec::new() })
    }

    pub fn ledger(&self) -> &SharedLedger {
        &self.ledger
    }

    /// Makes a batch durable. Returns whether the maintainer may now have something to do.
    pub fn append(&mut self, batch: &Batch) -> Result<bool> {
        let header = batch::encode(self.next_batch, batch, &mut self.buffer);
        let rolled = self.make_room()?;
        self.buffer[..HEADER_BYTES].copy_from_slice(&header.to_bytes(self.tail.segment.salt));
        self.dir.with_room(|| self.tail.write(&self.buffer, self.tail.end))?;
        self.tail.flush()?;
        self.tail.end += self.buffer.len() as u64;
        self.next_batch += 1;
        self.dir.with_room(|| self.seal.write(self.tail.segment, self.next_batch))?;
        self.buffer.clear();
        self.buffer.shrink_to(BUFFER_BYTES);

        let mut ledger = self.ledger.lock();
        ledger.note_batch(batch, self.tail.end);
        Ok(rolled || ledger.wants_segment())
    }

    /// Moves on from a segment that has outgrown its size, so that snapshots can free it. Returns whether it
    /// did. It logs no records for `host`, since the seal must name a segment that stays in the log.
    pub fn leave_full_segment(&mut self, host: HostId) -> Result<bool> {
        let is_due =
            self.tail.end > self.tail.segment.size && self.ledger.lock().ready().count() > 0;
        if is_due { self.append(&vec![(host, Vec::new())]) } else { Ok(false) }
    }

    /// Makes the seal durable.
    pub fn settle(&self) -> Result<()> {
        self.seal.flush()
    }

    fn make_room(&mut self) -> Result<bool> {
        // One block is left, so that a recovery needs no more of the disk to mark the end.
        if self.tail.end + (self.buffer.len() + BLOCK_BYTES) as u64 <= self.tail.segment.size {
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
        let file = with_descriptor(|| File::options().read(true).write(true).open(&path))
            .doing("open", &path)?;
        Ok(Self { segment, path, file, end })
    }

    fn write(&self, bytes: &[u8], offset: u64) -> Result<()> {
        file::write_at(&self.file, &self.path, bytes, offset)
    }

    /// Makes the last batch durable, which was read back but may never have reached the disk.
    ///
    /// A failed flush leaves pages that can be read but that the kernel treats as clean. Writing
    /// the batch again would put it at risk if it has been acknowledged. So the kernel is told to
    /// drop its clean pages, and the batch is written only if the disk then turns out to lack it.
    fn make_durable(&self, batch: &[u8]) -> Result<()> {
        let (offset, mut stored) = (self.end - batch.len() as u64, vec![0; batch.len()]);
        let dropped = fadvise(&self.file, 0, None, Advice::DontNeed).map_err(Into::into);
        dropped.doing("drop the cached pages of", &self.path)?;
        if self.file.read_exact_at(&mut stored, offset).is_err() || stored != batch {
            self.write(batch, offset)?;
        }
        self.flush()
    }

    fn flush(&self) -> Result<()> {
        file::flush(&self.file, &self.path, File::sync_data)
    }
}
