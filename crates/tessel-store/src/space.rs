//! How much room a data folder has, and how much of that it needs for its own work.
//!
//! A snapshot is written beside the one that it replaces, and all that is in the log may be new data
//! that the next snapshots will hold. So the *reserve* is the largest snapshot, the log once for the
//! snapshots that will grow, and the log again for the one that is being written. The log's limit is
//! kept to a small share of the room, so that most of a small disk is left for data too. The
//! [pacer](crate::log::Pacer) keeps the log within the reserve.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use tessel_wire::HostId;
use tessel_wire::capacity::{Headroom, Resource};

use crate::log::{Limit, SharedLedger};

/// A disk with less than this free is full: a node cannot even start on it.
pub const LEAST_FREE_BYTES: u64 = 1 << 20;
/// Room for what is committed before a shortage has been noticed.
const MARGIN_BYTES: u64 = 16 << 20;
/// A short node still keeps 16 MiB for the feed, which is in both the old snapshot and the new one.
const LEAST_RESERVE_BYTES: u64 = 40 << 20;
/// The log's limit is at most one part in this many of the disk, and of the memory that a restart
/// reads it into.
const LOG_SHARE: u64 = 16;
/// During a shortage, the pause between two rounds of snapshots is this many times as long as the
/// last round took, and at least [`LEAST_REST`].
const REST_FACTOR: u32 = 3;
const LEAST_REST: Duration = Duration::from_secs(1);

/// What is left on the file system at `path`, if that says.
pub(crate) fn free_bytes(path: &Path) -> Option<u64> {
    let system = rustix::fs::statvfs(path).ok().filter(|system| system.f_blocks > 0)?;
    Some(system.f_bavail.saturating_mul(system.f_frsize))
}

/// Measures a running store's disk. It may block.
pub struct DiskGauge {
    path: PathBuf,
    ledger: SharedLedger,
    limit: Limit,
    /// When the round of snapshots that is under way was asked for.
    asked: Option<Instant>,
    next_round: Instant,
}

impl DiskGauge {
    pub(crate) fn new(path: PathBuf, ledger: SharedLedger, limit: Limit) -> Self {
        Self { path, ledger, limit, asked: None, next_round: Instant::now() }
    }

    /// The size of the snapshots and the log.
    pub fn stored_bytes(&self) -> u64 {
        let ledger = self.ledger.lock();
        ledger.snapshot_bytes() + ledger.closed_bytes()
    }

    /// Measures the disk, and fits the log's limit to it and to `memory_bytes`.
    pub fn measure(&mut self, memory_bytes: u64) -> Option<Headroom> {
        let free_bytes = free_bytes(&self.path)?;
        let room = free_bytes.saturating_add(self.stored_bytes()).min(memory_bytes);
        let mut ledger = self.ledger.lock();
        // Whole megabytes keep the segments' sizes steady, and multiples of a block.
        ledger.ceiling_bytes = (room / LOG_SHARE).max(1).next_multiple_of(1 << 20);
        // The log goes on growing while snapshots are written.
        let log = ledger.closed_bytes().max(2 * self.limit.bytes(&ledger));
        let borrowed = ledger
            .room_bytes(free_bytes)
            .saturating_sub(free_bytes.saturating_add(ledger.log_bytes()));
        let snapshot = ledger.largest_snapshot_bytes().saturating_sub(borrowed);
        // Even the smallest disk has some room for data.
        let least = LEAST_RESERVE_BYTES.min(room / 3 * 2);
        let reserve_bytes = snapshot + least.max(2 * log + MARGIN_BYTES);
        Some(Headroom { resource: Resource::Disk, free_bytes, reserve_bytes })
    }

    /// The hosts to ask for snapshots now. Only a snapshot frees the room of what has been taken or
    /// deleted, and takes log too little to cause one.
    pub fn snapshots_wanted(&mut self, is_short: bool, now: Instant) -> Vec<HostId> {
        let ledger = self.ledger.lock();
        if let Some(asked) = self.asked.take_if(|_| !ledger.is_saving()) {
            self.next_round = now + LEAST_REST.max((now - asked) * REST_FACTOR);
        }
        if !is_short || ledger.is_saving() || now < self.next_round {
            return Vec::new();
        }
        self.asked = Some(now);
        ledger.changed_hosts().into_iter().collect()
    }
}
