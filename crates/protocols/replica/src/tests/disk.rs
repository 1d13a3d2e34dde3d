//! A disk that takes its time, and loses what it has not flushed.

use std::collections::VecDeque;

use tessel_io::disk::{DiskEvent, DiskJob, Snapshot, StoredReplica};
use tessel_wire::log::Record;

use super::group::HOST;

/// What is durable. The default is an empty disk.
#[derive(Clone, Default)]
pub struct Image {
    snapshot: Option<Snapshot>,
    pub records: Vec<Record>,
}

impl Image {
    pub fn founded() -> Self {
        Self { snapshot: Some(Snapshot::founding(HOST)), records: Vec::new() }
    }

    pub fn read(&self) -> StoredReplica {
        StoredReplica::replay(self.snapshot.clone(), self.records.clone())
            .expect("the log has no gap")
    }
}

#[derive(Default)]
pub struct Disk {
    pub image: Image,
    pub stalled: bool,
    /// Whether no snapshot fits.
    pub is_full: bool,
    /// How much longer each flush takes than on the other disks.
    pub extra_ms: u64,
    /// How many more appends it finishes, if there is a limit.
    pub trickle: Option<usize>,
    /// How long a snapshot takes to save, if not ten times as long as a flush.
    pub save_ms: Option<u64>,
    /// Each is due at its millisecond. The two queues overtake each other.
    appends: VecDeque<(u64, u64, Vec<Record>)>,
    snapshots: VecDeque<(u64, Snapshot)>,
    is_loading: bool,
}

impl Disk {
    pub fn start(&mut self, job: DiskJob, now: u64, takes: u64) {
        match job {
            DiskJob::Append { number, records, .. } => {
                self.appends.push_back((now + takes + self.extra_ms, number, records))
            }
            DiskJob::Snapshot(_, snapshot) => {
                self.snapshots.push_back((now + self.save_ms.unwrap_or(10 * takes), *snapshot))
            }
            DiskJob::Load(_) => self.is_loading = true,
            DiskJob::Dispose(_) => {}
            DiskJob::Map(_)
            | DiskJob::Runs(_)
            | DiskJob::Predecessors(_)
            | DiskJob::Spill(_)
            | DiskJob::Fetch(..)
            | DiskJob::Digest(..)
            | DiskJob::Discard(_) => {
                unreachable!("only a node asks for this")
            }
        }
    }

    pub fn finish(&mut self, now: u64) -> Option<DiskEvent> {
        if self.stalled || self.trickle == Some(0) {
            return None;
        }
        if let Some((_, number, records)) = self.appends.pop_front_if(|job| job.0 <= now) {
            self.trickle = self.trickle.map(|left| left - 1);
            self.image.records.extend(records);
            return Some(DiskEvent::Flushed(HOST, number));
        }
        if std::mem::take(&mut self.is_loading) {
            return Some(DiskEvent::Loaded(HOST, self.image.snapshot.clone()?.into()));
        }
        let (_, snapshot) = self.snapshots.pop_front_if(|job| job.0 <= now)?;
        if self.is_full {
            return Some(DiskEvent::Unsaved(HOST, snapshot.point));
        }
        Some(DiskEvent::Saved(HOST, self.image.snapshot.insert(snapshot).point))
    }

    /// Only the first `lucky` unflushed records survive.
    pub fn crash(&mut self, lucky: usize) {
        self.image.records.extend(self.appends.drain(..).flat_map(|job| job.2).take(lucky));
        self.snapshots.clear();
        (self.stalled, self.is_loading) = (false, false);
    }

    pub fn is_idle(&self) -> bool {
        self.appends.is_empty() && self.snapshots.is_empty()
    }
}
