//! Small batches beside large snapshots.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tempfile::TempDir;
use tessel_wire::log::{Entry, Point, Record};
use tessel_wire::{HostId, Term};

use super::batch::{self, Batch};
use super::manifest::{FIRST_OFFSET, Manifest};
use super::{Appender, Limit, Maintainer, packing};
use crate::file::{self, OwnedDir, Owner};
use crate::snapshot::Saved;
use crate::tests::disk::{Cut, Disk};

const HOST: HostId = HostId(1);

fn point(index: u64) -> Point {
    Point { term: Term(1), index }
}

fn batch_at(index: u64) -> Batch {
    let entry = Entry { point: point(index), data: vec![index as u8; 200].into() };
    vec![(HOST, vec![Record::Entries(vec![entry])])]
}

fn dir(path: &Path) -> OwnedDir {
    OwnedDir::new(path, Owner::default())
}

fn new_log() -> TempDir {
    let root = TempDir::new().unwrap();
    super::create(&dir(root.path())).unwrap();
    root
}

/// A log whose host takes a snapshot as soon as it is asked to.
struct Host {
    log: Appender,
    maintainer: Maintainer,
    snapshot_bytes: u64,
    snapshots: u64,
}

impl Host {
    fn start(path: &Path, limit: u64, snapshot_bytes: u64) -> Self {
        let log = Appender::resume(&dir(path), super::read(&dir(path)).unwrap()).unwrap();
        log.ledger().lock().note_saved(HOST, Saved { point: point(0), bytes: snapshot_bytes });
        let maintainer = Maintainer::new(dir(path), log.ledger().clone(), Limit::Fixed(limit));
        Self { log, maintainer, snapshot_bytes, snapshots: 0 }
    }

    /// Logs one more entry, and returns its index.
    fn append(&mut self) -> u64 {
        let index = self.log.ledger().lock().next_batch() + 1;
        self.log.append(&batch_at(index)).unwrap();
        index
    }

    fn step(&mut self) {
        let index = self.append();
        self.tidy(index);
    }

    fn tidy(&mut self, index: u64) {
        self.maintainer.tidy().unwrap();
        if !self.maintainer.snapshot_requests(Duration::ZERO).is_empty() {
            let saved = Saved { point: point(index), bytes: self.snapshot_bytes };
            self.log.ledger().lock().note_saved(HOST, saved);
            self.snapshots += 1;
        }
    }
}

/// Checks that the log has each entry since its snapshot, and returns the index of the last.
fn last_entry(path: &Path) -> u64 {
    let mut replay = super::read(&dir(path)).unwrap();
    let history = replay.histories.remove(&HOST).unwrap_or_default();
    let (last, mut records) = (replay.ledger.next_batch(), history.records);
    records.retain(|record| !matches!(record, Record::Ballot(_)));
    let first = last + 1 - records.len() as u64;
    assert!(first <= history.floor + 1);
    assert!(records.into_iter().eq((first..=last).flat_map(|index| batch_at(index).remove(0).1)));
    last
}

fn has_packed(path: &Path) -> bool {
    Manifest::load(&dir(path)).unwrap().segments.iter().any(|it| it.slot >= packing::FIRST_SLOT)
}

#[test]
fn padding_brings_neither_large_snapshots_sooner_nor_a_larger_folder() {
    const LIMIT: u64 = 1 << 20;
    let root = new_log();
    let mut host = Host::start(root.path(), LIMIT, LIMIT);
    let batches = 4 * LIMIT / batch::packed_len(&batch_at(1));
    for _ in 0..batches {
        host.step();
        let sizes = fs::read_dir(&root).unwrap().map(|it| it.unwrap().metadata().unwrap().len());
        // The limit, and eight spare segments of an eighth of it.
        assert!(sizes.sum::<u64>() <= 2 * LIMIT + FIRST_OFFSET);
    }
    assert!((3..=5).contains(&host.snapshots), "{} snapshots", host.snapshots);
    assert_eq!(last_entry(root.path()), batches);
}

#[test]
fn a_log_is_not_packed_to_save_small_snapshots() {
    let root = new_log();
    let mut host = Host::start(root.path(), 1 << 20, 10_000);
    while host.snapshots < 2 {
        host.step();
        assert!(!has_packed(root.path()));
    }
}

#[test]
fn a_power_cut_at_any_flush_of_a_packing_loses_nothing() {
    const LIMIT: u64 = 128 << 10;
    for seed in 0..4 {
        let disk = Disk::with(Cut::RuinsBlocks, new_log(), seed);
        let mut host = Host::start(disk.path(), LIMIT, LIMIT);
        let (reported, images) = (Arc::new(AtomicU64::new(0)), Arc::new(Mutex::new(Vec::new())));
        let (seen, kept) = (reported.clone(), images.clone());
        disk.before_flush(move |platter| {
            kept.lock().unwrap().push((seen.load(Ordering::SeqCst), platter.cut_power()));
            Ok(())
        });
        let mut was_packed = false;
        while host.snapshots == 0 || has_packed(disk.path()) {
            let index = host.append();
            reported.store(index, Ordering::SeqCst);
            host.tidy(index);
            was_packed |= has_packed(disk.path());
            let images = std::mem::take(&mut *images.lock().unwrap());
            for (reported, image) in images {
                let last = last_entry(image.path());
                assert!(last >= reported, "seed {seed}");
                Host::start(image.path(), LIMIT, LIMIT).append();
                assert_eq!(last_entry(image.path()), last + 1, "seed {seed}");
            }
        }
        assert!(was_packed);
    }
}

#[test]
fn the_loss_of_any_block_of_a_packed_segment_is_noticed() {
    let root = new_log();
    let mut host = Host::start(root.path(), 1 << 20, 1 << 20);
    while !has_packed(root.path()) {
        host.step();
    }
    let segment = Manifest::load(&dir(root.path())).unwrap().segments[0];
    let path = root.path().join(segment.name());
    let whole = fs::read(&path).unwrap();
    for start in (0..whole.len() - batch::HEADER_BYTES).step_by(batch::BLOCK_BYTES) {
        let mut bytes = whole.clone();
        bytes[start..].iter_mut().take(batch::BLOCK_BYTES).for_each(|byte| *byte = 0);
        fs::write(&path, bytes).unwrap();
        assert!(super::read(&dir(root.path())).is_err(), "at {start}");
    }
}

#[test]
fn damage_that_is_met_while_packing_is_ended_by_a_snapshot() {
    let root = new_log();
    let mut host = Host::start(root.path(), 1 << 20, 1 << 20);
    host.step();
    let segment = file::private().open(root.path().join("segment-0")).unwrap();
    segment.write_all_at(&[0; 64], FIRST_OFFSET).unwrap();
    (0..400).for_each(|_| host.step());
    assert_eq!((host.snapshots, last_entry(root.path())), (1, 401));
}

/// A start has to write a manifest, so it needs the room that the copy took.
#[test]
fn a_packing_that_fills_the_disk_leaves_no_copy_behind() {
    let disk = Disk::new(new_log(), 0);
    let mut host = Host::start(disk.path(), 1 << 20, 1 << 20);
    let copy = disk.path().join(format!("segment-{}", packing::FIRST_SLOT));
    let watched = copy.clone();
    disk.before_flush(move |_| match watched.exists() {
        true => Err(ErrorKind::StorageFull.into()),
        false => Ok(()),
    });
    let last = (0..1000).find_map(|_| {
        let index = host.append();
        host.maintainer.tidy().is_err().then_some(index)
    });
    assert!(!copy.exists());
    assert_eq!(Some(last_entry(disk.path())), last);
}

/// The log's thread goes on while the copy is written, so the run's entries may lose their use.
#[test]
fn what_is_logged_during_a_packing_decides_whether_the_copy_is_needed() {
    let replacing = |index| {
        let point = Point { term: Term(2), index };
        Record::Entries(vec![Entry { point, data: Vec::new().into() }])
    };
    let discard = Record::Restart(Point::default());
    for (record, is_needed) in [(discard, false), (replacing(3), false), (replacing(5), true)] {
        let root = new_log();
        let mut host = Host::start(root.path(), 1 << 20, 1 << 20);
        (0..100).for_each(|_| host.step());
        let ledger = host.log.ledger().clone();
        let run = ledger.lock().to_pack(|_, _| true, 8, u64::MAX);
        let (segment, end) = packing::pack(&dir(root.path()), &run, packing::FIRST_SLOT).unwrap();
        host.log.append(&vec![(HOST, vec![record])]).unwrap();
        let mut ledger = ledger.lock();
        ledger.note_saved(HOST, Saved { point: point(3), bytes: 0 });
        ledger.note_packed(&run, segment, end);
        assert!(run.len() > 1);
        assert_eq!(ledger.retire(), if is_needed { vec![] } else { vec![segment] });
    }
}
