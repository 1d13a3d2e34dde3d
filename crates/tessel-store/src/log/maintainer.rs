//! The log's slow background work: preparing the next segment, retiring old ones, and asking for
//! the snapshots that allow that. While the log runs, only the maintainer writes the manifest.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use tessel_wire::HostId;

use super::ledger::{Ledger, SharedLedger};
use super::manifest::SMALLEST_SEGMENT;
use crate::error::{Doing, Result};
use crate::file::{self, OwnedDir};
use crate::snapshot::{self, Saved};

const LARGEST_SEGMENT: u64 = 8 << 20;
/// Files kept for reuse beyond those that the limit fills, since the log grows during a snapshot.
const SPARE_SLOTS: u64 = 8;

/// How large the log may grow before snapshots are asked for.
#[derive(Clone, Copy, Debug, Default)]
pub enum Limit {
    /// Four times the size of the snapshots, since the log's flushes are slower while a snapshot is
    /// being written. It is bounded, so that snapshots are not too frequent and a restart is not
    /// too slow.
    #[default]
    Balanced,
    Fixed(u64),
}

impl Limit {
    fn bytes(self, ledger: &Ledger) -> u64 {
        match self {
            Self::Balanced => (4 * ledger.snapshot_bytes()).clamp(64 << 20, 256 << 20),
            Self::Fixed(bytes) => bytes,
        }
    }

    fn full_segment(self, ledger: &Ledger) -> u64 {
        (self.bytes(ledger) / 8).clamp(SMALLEST_SEGMENT, LARGEST_SEGMENT)
    }
}

pub struct Maintainer {
    dir: OwnedDir,
    ledger: SharedLedger,
    limit: Limit,
    asked: BTreeMap<HostId, Instant>,
}

impl Maintainer {
    pub fn new(dir: OwnedDir, ledger: SharedLedger, limit: Limit) -> Self {
        Self { dir, ledger, limit, asked: BTreeMap::new() }
    }

    pub fn tidy(&mut self) -> Result<()> {
        self.retire()?;
        self.extend()
    }

    /// Records where the log ends, so that the loss of any of it will be noticed.
    pub fn close(self) -> Result<()> {
        self.save_manifest()
    }

    /// Deletes the snapshot of a host whose entries are dropped, once the manifest no longer asks for it.
    pub fn discard(&self, host: HostId) -> Result<()> {
        self.ledger.lock().note_saved(host, Saved::default());
        self.save_manifest()?;
        let path = self.dir.path.join(snapshot::name(host));
        if path.exists() {
            fs::remove_file(&path).doing("remove", &path)?;
        }
        file::sync_folder(&self.dir.path)
    }

    pub fn is_over_limit(&self) -> bool {
        let ledger = self.ledger.lock();
        // Rewritten entries are not asked for again until more than their size has been logged.
        ledger.closed_bytes() > self.limit.bytes(&ledger) + 2 * ledger.rewritten_bytes()
    }

    /// The hosts to ask for a snapshot now. No host is asked twice within `gap` about the same
    /// segment.
    pub fn snapshot_requests(&mut self, gap: Duration) -> Vec<HostId> {
        if !self.is_over_limit() {
            return Vec::new();
        }
        self.asked.retain(|_, asked| asked.elapsed() < gap);
        let ledger = self.ledger.lock();
        let hosts: Vec<_> = ledger.laggards().filter(|it| !self.asked.contains_key(it)).collect();
        self.asked.extend(hosts.iter().map(|&host| (host, Instant::now())));
        hosts
    }

    fn retire(&mut self) -> Result<()> {
        let (retired, slots) = {
            let mut ledger = self.ledger.lock();
            let filled = self.limit.bytes(&ledger) / self.limit.full_segment(&ledger);
            (ledger.retire(), filled + SPARE_SLOTS)
        };
        if retired.is_empty() {
            return Ok(());
        }
        self.asked.clear();
        self.save_manifest()?;
        for surplus in retired.iter().filter(|segment| segment.slot >= slots) {
            let path = self.dir.path.join(surplus.name());
            let file = file::private().open(&path).doing("open", &path)?;
            fs::remove_file(&path).doing("remove", &path)?;
            file::free(file);
        }
        Ok(())
    }

    /// Segments grow with use, so that a node with little to log takes little room.
    fn extend(&self) -> Result<()> {
        let (manifest, size) = {
            let ledger = self.ledger.lock();
            if !ledger.wants_segment() {
                return Ok(());
            }
            let (segment, end) = ledger.tail();
            let grown = 4 * segment.size.max(end).next_power_of_two();
            (ledger.manifest(), grown.min(self.limit.full_segment(&ledger)))
        };
        let segment = manifest.extend(&self.dir, size)?;
        self.ledger.lock().add_ready(segment);
        Ok(())
    }

    fn save_manifest(&self) -> Result<()> {
        let manifest = self.ledger.lock().manifest();
        manifest.save(&self.dir)
    }
}
