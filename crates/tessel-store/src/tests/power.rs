//! The power is cut at every flush, and every flush is failed.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tessel_io::disk::{DiskJob, Stored};
use tessel_placement as placement;
use tessel_wire::log::{Ballot, Record};
use tessel_wire::{ClusterId, ClusterMap, Member, NodeId};

use super::disk::{Cut, Disk};
use super::workload::{HOSTS, Sizes, Workload};
use crate::archive::{self, Archive, Contents};
use crate::error::Result;
use crate::file::{self, OwnedDir, Owner};
use crate::log::{self, Appender};
use crate::{Folder, Identity, Store, StoreError};

const IDENTITY: Identity = Identity { node: NodeId(1), token: 7 };

fn map(nodes: u64) -> ClusterMap {
    let member = |token| Member {
        address: String::new(),
        machine: format!("m{token}"),
        zone: String::new(),
        permanent: true,
        token,
    };
    placement::found(ClusterId(9), (0..nodes).map(member).collect())
}

/// With one node, anything taken for damage fails the start.
fn enrolled(nodes: u64) -> TempDir {
    let root = TempDir::new().unwrap();
    Folder::open(root.path()).unwrap().enrol(IDENTITY, &map(nodes), &HOSTS).unwrap();
    root
}

fn read_back(path: &Path) -> Result<Stored> {
    Ok(Folder::open(path)?.start(|_| {})?.1)
}

/// What the store's threads and the test's share.
struct Run {
    workload: Workload,
    sizes: Sizes,
    errors: Vec<StoreError>,
    /// Collected rather than asserted, since most are found on the store's threads.
    faults: Vec<String>,
}

#[derive(Clone)]
struct Shared(Arc<(Mutex<Run>, Condvar)>);

impl Shared {
    fn new(stored: &Stored, sizes: Sizes) -> Self {
        let run =
            Run { workload: Workload::new(stored, sizes), sizes, errors: vec![], faults: vec![] };
        Self(Arc::new((Mutex::new(run), Condvar::new())))
    }

    fn with<T>(&self, change: impl FnOnce(&mut Run) -> T) -> T {
        let result = change(&mut self.0.0.lock().unwrap());
        self.0.1.notify_all();
        result
    }

    /// Checks what a cut leaves against what had been reported before it.
    fn check(&self, cut: impl FnOnce() -> TempDir) -> TempDir {
        let (workload, image) = self.with(|run| (run.workload.clone(), cut()));
        // Recovery changes the folder, so it runs on a scratch copy of the image.
        let scratch = Disk::new(image, 0);
        let (image, stored) = (scratch.cut_power(), read_back(scratch.path()));
        let stored = stored.map_err(|error| error.to_string());
        let fault = stored.and_then(|stored| workload.check(&stored)).err();
        self.with(|run| run.faults.extend(fault));
        image
    }

    fn start(&self, disk: &Disk) -> Result<Store> {
        let mut folder = Folder::open(disk.path())?;
        folder.set_log_limit(64 << 10);
        let shared = self.clone();
        let (store, stored) = folder.start(move |event| {
            shared.with(|run| match event {
                _ if !run.errors.is_empty() => run.faults.push(format!("{event:?} after an error")),
                Ok(event) => run.workload.hear(event),
                Err(error) => run.errors.push(error),
            })
        })?;
        self.with(|run| {
            run.faults.extend(run.workload.check(&stored).err());
            run.workload = Workload::new(&stored, run.sizes);
        });
        Ok(store)
    }

    /// Submits this many rounds of jobs, each after the last is flushed, unless the store fails.
    fn work(&self, store: Store, mut rounds: usize, rng: &mut SmallRng) {
        while rounds > 0 && self.with(|run| run.errors.is_empty()) {
            let count = rng.random_range(1..4);
            let mut jobs: Vec<_> =
                self.with(|run| (0..count).filter_map(|_| run.workload.draw(rng)).collect());
            rounds -= usize::from(!jobs.is_empty());
            jobs.extend(rng.random_bool(0.05).then(|| DiskJob::Map(Arc::new(map(1)))));
            store.submit(jobs);
            let busy = |run: &mut Run| run.errors.is_empty() && run.workload.is_waiting();
            let (run, changed) = &*self.0;
            let timeout = Duration::from_secs(120);
            let waited = changed.wait_timeout_while(run.lock().unwrap(), timeout, busy).unwrap().1;
            assert!(!waited.timed_out());
        }
    }

    fn assert_faultless(&self, seed: u64) {
        assert_eq!(self.with(|run| run.faults.clone()), [""; 0], "seed {seed}");
    }
}

#[test]
fn a_power_cut_at_any_flush_loses_nothing_that_was_reported() {
    cut_at_every_flush(Cut::KeepsSectors, Sizes::Mixed, 6);
}

#[test]
fn a_power_cut_that_ruins_the_blocks_being_written_loses_nothing_that_was_reported() {
    cut_at_every_flush(Cut::RuinsBlocks, Sizes::Mixed, 6);
}

/// Two hosts replace entries, save snapshots and restart their logs, while the maintainer packs.
#[test]
fn a_power_cut_at_any_flush_of_a_log_that_is_being_packed_loses_nothing_that_was_reported() {
    let packed = cut_at_every_flush(Cut::RuinsBlocks, Sizes::Packable, 2);
    assert!(packed >= 20, "only {packed} cuts met a packed segment");
}

/// Each run starts from a power cut in the middle of the run before, with its torn writes.
/// Returns how many cuts left a packed segment.
fn cut_at_every_flush(cut: Cut, sizes: Sizes, seeds: u64) -> usize {
    let mut packed = 0;
    for seed in 0..seeds {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut root = enrolled(1);
        let mut shared = Shared::new(&read_back(root.path()).unwrap(), sizes);
        for _life in 0..6 {
            let disk = Disk::with(cut, root, rng.random());
            let images = Arc::new(Mutex::new(Vec::new()));
            let (checker, kept) = (shared.clone(), images.clone());
            disk.before_flush(move |platter| {
                kept.lock().unwrap().push(checker.check(|| platter.cut_power()));
                Ok(())
            });
            shared.work(shared.start(&disk).unwrap(), 25, &mut rng);
            shared.assert_faultless(seed);
            assert_eq!(shared.with(|run| run.errors.len()), 0);

            let mut images = images.lock().unwrap();
            let is_packed = |image: &&TempDir| image.path().join("store/segment-1000000").exists();
            packed += images.iter().filter(is_packed).count();
            let chosen = rng.random_range(images.len() / 2..images.len());
            let copy = Disk::new(images.swap_remove(chosen), 0);
            root = copy.cut_power();
            shared = Shared::new(&read_back(copy.path()).unwrap(), sizes);
        }
    }
    packed
}

/// The restart sees what the failed flush left in memory, and must not lose it to a later cut.
#[test]
fn a_failed_flush_is_reported_once_and_what_is_read_back_after_it_is_durable() {
    for failing in 0..120 {
        let mut rng = SmallRng::seed_from_u64(failing);
        let disk = Disk::new(enrolled(1), failing);
        let shared = Shared::new(&read_back(disk.path()).unwrap(), Sizes::Mixed);
        let mut flushes = 0..;
        disk.before_flush(move |_| match flushes.next() == Some(failing) {
            true => Err(ErrorKind::StorageFull.into()),
            false => Ok(()),
        });
        match shared.start(&disk) {
            Ok(store) => shared.work(store, 200, &mut rng),
            Err(error) => shared.with(|run| run.errors.push(error)),
        }
        let errors = shared.with(|run| std::mem::take(&mut run.errors));
        assert!(matches!(errors[..], [StoreError::Io { action: "flush", .. }]), "{errors:?}");
        shared.check(|| disk.cut_power());

        let checker = shared.clone();
        disk.before_flush(move |platter| {
            checker.check(|| platter.cut_power());
            Ok(())
        });
        drop(shared.start(&disk).unwrap());
        shared.check(|| disk.cut_power());
        shared.assert_faultless(failing);
    }
}

/// Runs `action`, and returns what a cut could leave at each flush and at the end.
fn cuts_during(disk: &Disk, action: impl FnOnce()) -> (Vec<TempDir>, Vec<TempDir>) {
    let images = Arc::new(Mutex::new(Vec::new()));
    let kept = images.clone();
    disk.before_flush(move |platter| {
        kept.lock().unwrap().extend((0..8).map(|_| platter.cut_power()));
        Ok(())
    });
    action();
    let during = std::mem::take(&mut *images.lock().unwrap());
    (during, (0..8).map(|_| disk.cut_power()).collect())
}

#[test]
fn enrolling_is_all_or_nothing() {
    let disk = Disk::new(TempDir::new().unwrap(), 0);
    let mut folder = Folder::open(&disk.path().join("node")).unwrap();
    let token = folder.token().unwrap();
    let identity = Identity { token, ..IDENTITY };
    let (during, after) = cuts_during(&disk, || folder.enrol(identity, &map(1), &HOSTS).unwrap());
    let open = |image: &TempDir| Folder::open(&image.path().join("node")).unwrap();
    assert!(after.iter().all(|image| open(image).membership().is_some()));
    for image in during.iter().chain(&after) {
        let mut folder = open(image);
        assert_eq!(folder.token().unwrap(), token);
        if folder.membership().is_none() {
            let other = ClusterMap { cluster: ClusterId(10), ..map(1) };
            folder.enrol(identity, &other, &HOSTS).unwrap();
        }
        let (_store, stored) = folder.start(|_| {}).unwrap();
        assert!(HOSTS.iter().all(|host| stored[host].snapshot.is_some()));
    }
}

#[test]
fn a_power_cut_during_a_repair_never_brings_part_of_a_replica_back() {
    for (victim, lost) in [("segment-0", &HOSTS[..]), ("snapshot-1", &HOSTS[1..])] {
        let disk = Disk::new(enrolled(3), 0);
        let mut stored = read_back(disk.path()).unwrap();
        stored.retain(|host, _| HOSTS.contains(host));
        let (mut workload, mut rng) =
            (Workload::new(&stored, Sizes::Mixed), SmallRng::seed_from_u64(1));
        let (store, _) = Folder::open(disk.path()).unwrap().start(|_| {}).unwrap();
        let jobs = (0..20).filter_map(|_| workload.draw(&mut rng));
        store.submit(jobs.filter(|job| matches!(job, DiskJob::Append { .. })));
        drop(store);
        let root = disk.cut_power();
        fs::write(root.path().join("store").join(victim), "garbage").unwrap();

        let disk = Disk::new(root, 0);
        let (during, after) = cuts_during(&disk, || drop(read_back(disk.path()).unwrap()));
        for image in during.iter().chain(&after) {
            let stored = read_back(image.path()).unwrap();
            for host in HOSTS {
                let copy = &stored[&host];
                assert_eq!(copy.snapshot.is_none(), lost.contains(&host), "{victim}, host {host}");
                assert_eq!(copy.entries.is_empty(), lost.contains(&host), "{victim}, host {host}");
            }
        }
    }
}

#[test]
fn a_backup_is_whole_or_absent_after_a_power_cut() {
    let disk = Disk::new(TempDir::new().unwrap(), 0);
    let contents = Contents { cluster: ClusterId(1), hosts: HOSTS.into(), taken_at: 0 };
    let parts = (0..500).map(|_| Ok::<_, StoreError>((HOSTS[0], Vec::new())));
    let write = || {
        _ = archive::write(
            &disk.path().join("backup"),
            tessel_wire::Format::NEWEST,
            &contents,
            parts,
        )
        .unwrap()
    };
    let (during, after) = cuts_during(&disk, write);
    let files = during.iter().map(|image| image.path().join("backup")).filter(|it| it.exists());
    for file in files.chain(after.iter().map(|image| image.path().join("backup"))) {
        let mut archive = Archive::open(&file).unwrap();
        assert_eq!(std::iter::from_fn(|| archive.next_part().unwrap()).count(), 500);
    }
}

#[test]
fn once_the_log_is_idle_its_last_batch_is_vouched_for_through_a_power_cut() {
    let disk = Disk::with(Cut::RuinsBlocks, TempDir::new().unwrap(), 0);
    let dir = OwnedDir::new(disk.path(), Owner::default());
    log::create(&dir).unwrap();
    let mut log = Appender::resume(&dir, log::read(&dir).unwrap()).unwrap();
    file::sync_folder(disk.path()).unwrap();
    log.append(&vec![(HOSTS[0], vec![Record::Ballot(Ballot::default())])]).unwrap();
    log.settle().unwrap();
    for image in (0..8).map(|_| disk.cut_power()) {
        let segment = file::private().open(image.path().join("segment-0")).unwrap();
        segment.write_all_at(&[0; 4096], 4096).unwrap();
        let read = log::read(&OwnedDir::new(image.path(), Owner::default()));
        assert!(matches!(read, Err(StoreError::Damaged { .. })));
    }
}
