//! The log's slow background work: preparing the next segment, packing or retiring old ones, and
//! asking for the snapshots that allow that. While the log runs, only the maintainer writes the
//! manifest.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use tessel_wire::HostId;

use super::ledger::{Ledger, SharedLedger};
use super::manifest::{FIRST_OFFSET, SMALLEST_SEGMENT};
use super::packing::{self, Run};
use crate::descriptors::with_descriptor;
use crate::error::{Doing, Result, if_room, survivable};
use crate::file::{self, OwnedDir};
use crate::snapshot::{self, Saved};

const LARGEST_SEGMENT: u64 = 8 << 20;
/// Files kept for reuse beyond those that the limit fills, since the log grows during a snapshot.
const SPARE_SLOTS: u64 = 8;
/// The most segments that are packed at once, since the maintainer's other work waits meanwhile.
const LONGEST_RUN: usize = 8;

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
    pub fn bytes(self, ledger: &Ledger) -> u64 {
        ledger.ceiling_bytes.min(match self {
            Self::Balanced => (4 * ledger.snapshot_bytes()).clamp(64 << 20, 256 << 20),
            Self::Fixed(bytes) => bytes,
        })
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
    /// A segment could not be read for packing, or the copy did not fit. Only snapshots can now
    /// make it needless.
    cannot_pack: bool,
}

impl Maintainer {
    pub fn new(dir: OwnedDir, ledger: SharedLedger, limit: Limit) -> Self {
        Self { dir, ledger, limit, asked: BTreeMap::new(), cannot_pack: false }
    }

    pub fn tidy(&mut self) -> Result<()> {
        self.retire()?;
        self.extend()?;
        self.pack()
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
        self.is_over_limit_by(0)
    }

    fn is_over_limit_by(&self, segments: u64) -> bool {
        let ledger = self.ledger.lock();
        let limit = self.limit.bytes(&ledger) + segments * self.limit.full_segment(&ledger);
        // Rewritten entries are not asked for again until more than their size has been logged.
        ledger.closed_bytes() > limit + 2 * ledger.rewritten_bytes()
    }

    /// The hosts to ask for a snapshot now. No host is asked twice within `gap` about the same
    /// segment.
    pub fn snapshot_requests(&mut self, gap: Duration) -> Vec<HostId> {
        // Packing is waited for, unless the log outgrows it.
        let slack = if self.to_pack().is_some() { SPARE_SLOTS / 2 } else { 0 };
        if !self.is_over_limit_by(slack) {
            return Vec::new();
        }
        self.asked.retain(|_, asked| asked.elapsed() < gap);
        let ledger = self.ledger.lock();
        let hosts: Vec<_> = ledger.laggards().filter(|it| !self.asked.contains_key(it)).collect();
        self.asked.extend(hosts.iter().map(|&host| (host, Instant::now())));
        hosts
    }

    fn retire(&mut self) -> Result<()> {
        if self.ledger.lock().retire().is_empty() {
            return Ok(());
        }
        self.asked.clear();
        self.cannot_pack = false;
        self.unlist()
    }

    /// The segments to pack now, if that is a cheaper way than snapshots to get under the limit.
    fn to_pack(&self) -> Option<Run> {
        if self.cannot_pack || !self.is_over_limit() {
            return None;
        }
        let ledger = self.ledger.lock();
        let (limit, full) = (self.limit.bytes(&ledger), self.limit.full_segment(&ledger));
        // Each byte that stays in the log brings the next snapshots nearer by this much of a byte.
        let price = ledger.snapshot_bytes() as f64 / limit as f64;
        let is_worth = |content: u64, bytes: u64| {
            (content + FIRST_OFFSET) as f64 * (1.0 + price) < bytes as f64 * price
        };
        let has_room = ledger.packed_bytes() + full <= limit;
        Some(ledger.to_pack(is_worth, LONGEST_RUN, full)).filter(|run| has_room && !run.is_empty())
    }

    fn pack(&mut self) -> Result<()> {
        let Some(run) = self.to_pack() else { return Ok(()) };
        let slot = self.ledger.lock().manifest().free_slot(packing::FIRST_SLOT);
        match survivable(if_room(packing::pack(&self.dir, &run, slot)))? {
            Ok(None) => {
                self.cannot_pack = true;
                Ok(())
            }
            Ok(Some((segment, end))) => {
                self.ledger.lock().note_packed(&run, segment, end);
                self.unlist()
            }
            Err(damage) => {
                tracing::warn!("{damage}; taking snapshots, so that it is no longer needed");
                self.cannot_pack = true;
                Ok(())
            }
        }
    }

    /// Saves the manifest, and deletes the files that it no longer lists unless they will be reused.
    fn unlist(&self) -> Result<()> {
        let (manifest, slots, full) = {
            let ledger = self.ledger.lock();
            let room = self.limit.bytes(&ledger).saturating_sub(ledger.packed_bytes());
            let full = self.limit.full_segment(&ledger);
            (ledger.manifest(), (room / full + SPARE_SLOTS).min(packing::FIRST_SLOT), full)
        };
        manifest.save(&self.dir)?;
        // A segment grows while no other is ready, and its file would keep that room from the snapshots.
        let is_overgrown = |name| {
            fs::metadata(self.dir.path.join(name)).is_ok_and(|it| it.len() > full + full / 2)
        };
        let unlisted = manifest.unlisted(&self.dir)?;
        for (surplus, _) in unlisted.iter().filter(|it| it.1 >= Some(slots) || is_overgrown(&it.0))
        {
            let path = self.dir.path.join(surplus);
            let file = with_descriptor(|| file::private().open(&path)).doing("open", &path)?;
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
        // Without a new segment the last one grows, and so takes only the room that it needs.
        if crate::space::free_bytes(&self.dir.path).is_some_and(|free| free < 2 * size)
            && manifest.unlisted(&self.dir)?.is_empty()
        {
            return Ok(());
        }
        if let Some(segment) = if_room(manifest.extend(&self.dir, size))? {
            self.ledger.lock().add_ready(segment);
        }
        Ok(())
    }

    fn save_manifest(&self) -> Result<()> {
        let manifest = self.ledger.lock().manifest();
        manifest.save(&self.dir)
    }
}
