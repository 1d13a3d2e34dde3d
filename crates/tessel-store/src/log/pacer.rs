//! Holds the log back, so that the next snapshot always fits on the disk.
//!
//! A snapshot is written beside the one that it replaces, and is larger than that by at most what has been
//! logged. So the log's **allowance** is half of the room that the largest snapshot leaves. The log may use half
//! of its allowance at once, and the rest as the snapshots that will free it are written. Writers thus slow
//! down to the pace of the snapshots, and do not stand still until those end.
//!
//! Only entries with data wait. A replica that has restarted must log a vote and the first entry of a term
//! before it knows what is committed, and so before it can take any snapshot. It may need its leader's last entries
//! for that too, so a batch stops waiting if no replica begins a snapshot.
//!
//! Another program may have left too little room for any snapshot. Entries then trickle on, since takes may
//! make a later one small enough. They never use the last of the disk, which that snapshot needs.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use tessel_wire::log::Record;

use super::batch::{self, BLOCK_BYTES, Batch};
use super::ledger::SharedLedger;
use super::maintainer::Limit;
use crate::space;

/// The room that entries leave for small files and votes.
const LAST_BYTES: u64 = 4 << 20;
const TRICKLE_BYTES_PER_SECOND: f64 = 256e3;
/// How long a replica that can take a snapshot needs to begin one.
const PATIENCE: Duration = Duration::from_secs(1);
/// The disk is measured again once this much has been logged.
const CREDIT_BYTES: u64 = 256 << 10;

/// See the [module](self).
pub struct Pacer {
    path: PathBuf,
    ledger: SharedLedger,
    limit: Limit,
    /// How much may be logged before the disk is measured again.
    credit_bytes: u64,
    /// Since when the next batch has waited, and whether a snapshot has been under way since then.
    wait: Option<(Instant, bool)>,
}

impl Pacer {
    pub fn new(path: PathBuf, ledger: SharedLedger, limit: Limit) -> Self {
        Self { path, ledger, limit, credit_bytes: 0, wait: None }
    }

    /// Notes that no batch is waiting any more.
    pub fn end_wait(&mut self) {
        self.wait = None;
    }

    /// Whether the next batch may be logged now.
    pub fn admits(&mut self, batch: &Batch) -> bool {
        let bytes = batch::packed_len(batch).next_multiple_of(BLOCK_BYTES as u64);
        if bytes <= self.credit_bytes || !has_data(batch) {
            self.credit_bytes = self.credit_bytes.saturating_sub(bytes);
            return true;
        }
        let free_bytes = space::free_bytes(&self.path).unwrap_or(u64::MAX / 2);
        let ledger = self.ledger.lock();
        let usage = Usage {
            free_bytes,
            room_bytes: ledger.room_bytes(free_bytes),
            log_bytes: ledger.log_bytes(),
            limit_bytes: self.limit.bytes(&ledger),
            ceiling_bytes: ledger.ceiling_bytes,
            snapshot_bytes: ledger.largest_snapshot_bytes(),
            progress: ledger.progress(),
        };
        self.credit_bytes = usage.spare_bytes().saturating_sub(bytes).min(CREDIT_BYTES);
        let (since, has_seen_saving) = self.wait.get_or_insert((Instant::now(), false));
        *has_seen_saving |= ledger.is_saving();
        let is_vain = since.elapsed() >= PATIENCE && !*has_seen_saving;
        usage.admits(bytes, if is_vain { Duration::MAX } else { since.elapsed() })
    }
}

fn has_data(batch: &Batch) -> bool {
    batch.iter().flat_map(|(_, records)| records).any(|record| {
        matches!(record, Record::Entries(entries) if entries.iter().any(|it| !it.data.is_empty()))
    })
}

/// One measurement of the disk. The [ledger](super::ledger) explains its fields.
struct Usage {
    free_bytes: u64,
    room_bytes: u64,
    log_bytes: u64,
    limit_bytes: u64,
    ceiling_bytes: u64,
    snapshot_bytes: u64,
    progress: f64,
}

impl Usage {
    /// How much more the log may take now.
    fn spare_bytes(&self) -> u64 {
        let half = self.room_bytes.saturating_sub(self.snapshot_bytes + LAST_BYTES) / 2;
        // A restart reads the whole log into memory, which the ceiling allows for.
        let allowance = half.min(self.ceiling_bytes.saturating_mul(4)).max(self.limit_bytes);
        let allowed = allowance as f64 * (1.0 + self.progress) / 2.0;
        (allowed as u64).saturating_sub(self.log_bytes).min(self.usable_bytes())
    }

    fn usable_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(LAST_BYTES)
    }

    fn admits(&self, bytes: u64, waited: Duration) -> bool {
        // Snapshots cannot make a log much shorter than this, so a large batch would wait in vain.
        let is_short = self.log_bytes <= self.limit_bytes / 4;
        let has_trickled = bytes as f64 <= waited.as_secs_f64() * TRICKLE_BYTES_PER_SECOND;
        bytes <= self.spare_bytes() || ((is_short || has_trickled) && bytes <= self.usable_bytes())
    }
}

/// The writers are as fast as the pacer allows, and all that they log is new data.
#[test]
fn the_next_snapshot_fits_however_fast_the_writers_are() {
    const MIB: u64 = 1 << 20;
    let disks = [100, 200, 500, 10_000].map(|it| it * MIB);
    let states = disks.into_iter().flat_map(|disk| (0..=33).map(move |it| (disk, disk * it / 100)));
    for ((disk, snapshot_bytes), bytes) in states.flat_map(|it| [(it, 4096), (it, 2 * MIB)]) {
        let (room_bytes, ceiling_bytes, mut log_bytes) = (disk - snapshot_bytes, disk / 16, 0);
        let usage = |log_bytes, progress| Usage {
            free_bytes: room_bytes - log_bytes - (snapshot_bytes as f64 * progress) as u64,
            room_bytes,
            log_bytes,
            limit_bytes: ceiling_bytes,
            ceiling_bytes,
            snapshot_bytes,
            progress,
        };
        let lengths = [0.0, 1.0].map(|progress| {
            while usage(log_bytes, progress).admits(bytes, Duration::ZERO) {
                log_bytes += bytes;
            }
            log_bytes
        });
        assert!(lengths[0] < lengths[1], "the log stood still during a snapshot");
        assert!(snapshot_bytes + log_bytes < room_bytes - log_bytes);
    }
}
