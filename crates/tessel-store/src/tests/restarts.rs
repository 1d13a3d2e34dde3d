//! The log alone, through a thousand short lives. Each life ends at a flush, often in recovery.
//!
//! No thread is started, so a seed always gives the same run. An entry that is lost is sent again
//! with the same bytes, so one torn write often holds the sectors that another lacked.

use std::io::ErrorKind;
use std::path::Path;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tessel_wire::log::{Entry, Point, Record};
use tessel_wire::{HostId, Term};

use super::disk::{Cut, Disk};
use crate::error::{Result, StoreError};
use crate::file::{self, OwnedDir, Owner};
use crate::log::{self, Appender, Limit, Maintainer, Replay};
use crate::snapshot::Saved;

const HOST: HostId = HostId(0);
/// A segment has room for only one of the larger entries, so most batches begin a segment.
const ENTRY_BYTES: [usize; 4] = [1_000, 15_000, 15_000, 15_000];
/// An entry is zeros but for this byte, which is never in the same sector as the batch's header.
const MARK: usize = 600;
/// A snapshot is taken to cover all but this many entries, so that segments are reused.
const KEPT_ENTRIES: usize = 3;
/// How many flushes succeed in a recovery, which takes up to three.
const FLUSHES_IN_RECOVERY: [usize; 8] = [0, 1, 2, 3, 3, 3, 3, 3];
/// How many succeed after it. Most lives end at their first batch.
const FLUSHES_AFTERWARDS: [usize; 8] = [0, 0, 0, 0, 0, 2, 4, 7];
const LIVES: u64 = 50;
const CUTS_PER_LIFE: usize = 3;

/// What the log must hold. Each batch is one entry.
#[derive(Default)]
struct Expected {
    /// The entries that were flushed, or that a finished recovery found.
    present: Vec<Entry>,
    /// The entry whose flush failed, until a recovery finishes and so decides its fate.
    in_doubt: Option<Entry>,
}

impl Expected {
    /// Reads the log, checks it, and returns it with the entries that it stands for.
    fn read(&self, folder: &Path) -> Result<(Replay, Vec<Entry>), String> {
        let replay = log::read(&dir(folder)).map_err(|error| error.to_string())?;
        let count = replay.ledger.next_batch() as usize;
        let entries: Vec<_> =
            self.present.iter().chain(&self.in_doubt).take(count).cloned().collect();
        let records: Vec<_> = entries.iter().map(record).collect();
        let found = replay.histories.get(&HOST).map_or(&[][..], |history| &history.records);
        let found: Vec<_> =
            found.iter().filter(|it| matches!(it, Record::Entries(_))).cloned().collect();
        if count < self.present.len() || found.len() < count.min(KEPT_ENTRIES) {
            return Err(format!("an entry has vanished from a log of {count} batches"));
        }
        if count > entries.len() || !records.ends_with(&found) {
            return Err(format!("an entry has come back in a log of {count} batches"));
        }
        Ok((replay, entries))
    }

    /// Appends entries until a flush fails.
    fn append(
        &mut self,
        dir: &OwnedDir,
        mut log: Appender,
        term: Term,
        rng: &mut SmallRng,
    ) -> Result<()> {
        let mut maintainer = Maintainer::new(dir.clone(), log.ledger().clone(), Limit::Fixed(0));
        loop {
            let index = self.present.len() as u64 + 1;
            let mut data = vec![0; *ENTRY_BYTES.choose(rng).unwrap()];
            data[MARK] = index as u8;
            let entry = Entry { point: Point { term, index }, data: data.into() };
            log.append(&vec![(HOST, vec![record(self.in_doubt.insert(entry))])])?;
            self.present.extend(self.in_doubt.take());
            if let Some(covered) = self.present.iter().nth_back(KEPT_ENTRIES) {
                log.ledger().lock().note_saved(HOST, Saved { point: covered.point, bytes: 0 });
            }
            if rng.random_bool(0.8) {
                maintainer.tidy()?;
            }
        }
    }
}

fn record(entry: &Entry) -> Record {
    Record::Entries(vec![entry.clone()])
}

fn dir(folder: &Path) -> OwnedDir {
    OwnedDir::new(folder, Owner::default())
}

/// Lets one of these numbers of flushes succeed, and fails the next.
fn fail_after(disk: &Disk, counts: &[usize], rng: &mut SmallRng) {
    let mut flushes = 0..*counts.choose(rng).unwrap();
    disk.before_flush(move |_| flushes.next().map(drop).ok_or(ErrorKind::StorageFull.into()));
}

fn run(cut: Cut, seed: u64) -> Result<(), String> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut disk = Disk::with(cut, TempDir::new().unwrap(), rng.random());
    log::create(&dir(disk.path())).unwrap();
    let mut expected = Expected::default();
    for life in 1..=LIVES {
        disk.before_flush(|_| Ok(()));
        file::sync_folder(disk.path()).unwrap();
        let (replay, found) = expected.read(disk.path())?;
        // The kernel may drop the pages of a failed flush after recovery has read them.
        if rng.random() {
            disk = Disk::with(cut, disk.cut_power(), rng.random());
        }

        fail_after(&disk, &FLUSHES_IN_RECOVERY, &mut rng);
        let dir = dir(disk.path());
        let ended = Appender::resume(&dir, replay).and_then(|log| {
            expected = Expected { present: found, in_doubt: None };
            fail_after(&disk, &FLUSHES_AFTERWARDS, &mut rng);
            expected.append(&dir, log, Term(life), &mut rng)
        });
        assert!(matches!(ended, Err(StoreError::Io { action: "flush", .. })), "{ended:?}");

        for _ in 0..CUTS_PER_LIFE {
            expected.read(disk.cut_power().path())?;
        }
        // Otherwise only the process restarts, and it can read what was never flushed.
        if rng.random_bool(0.8) {
            disk = Disk::with(cut, disk.cut_power(), rng.random());
        }
    }
    Ok(())
}

#[test]
fn what_a_recovery_finds_present_or_absent_stays_so() {
    for seed in 0..20 {
        assert_eq!(run(Cut::KeepsSectors, seed), Ok(()), "seed {seed}");
    }
}

#[test]
fn a_recovery_puts_no_flushed_batch_at_risk() {
    for seed in 0..20 {
        assert_eq!(run(Cut::RuinsBlocks, seed), Ok(()), "seed {seed}");
    }
}
