//! A data folder, through its public interface and with real flushes.

mod damage;
mod membership;
mod running;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use tempfile::TempDir;
use tessel_io::disk::{DiskEvent, DiskJob, Snapshot, Stored};
use tessel_placement as placement;
use tessel_store::{Folder, Identity, Store, StoreError};
use tessel_wire::log::{Ballot, Entry, Point, Record};
use tessel_wire::{ClusterId, ClusterMap, HostId, Member, NodeId, Term};

const IDENTITY: Identity = Identity { node: NodeId(1), token: 7 };
const BUSY: HostId = HostId(1);
const QUIET: HostId = HostId(0);
const BALLOT: Ballot = Ballot { term: Term(5), vote: Some(NodeId(1)) };
const LOG_LIMIT: u64 = 128 << 10;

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

fn enrolled(map: &ClusterMap) -> TempDir {
    let root = TempDir::new().unwrap();
    Folder::open(root.path()).unwrap().enrol(IDENTITY, map, &[QUIET, BUSY]).unwrap();
    root
}

fn read_back(root: &TempDir) -> Result<Stored, StoreError> {
    Ok(Folder::open(root.path())?.start(|_| {})?.1)
}

fn stored_file(root: &TempDir, name: &str) -> PathBuf {
    root.path().join("store").join(name)
}

/// The store's files, by name.
fn contents(root: &TempDir) -> BTreeMap<String, Vec<u8>> {
    let paths = fs::read_dir(stored_file(root, "")).unwrap().map(|entry| entry.unwrap().path());
    let name = |path: &Path| path.file_name().unwrap().to_str().unwrap().to_owned();
    paths.filter_map(|path| Some((name(&path), fs::read(&path).ok()?))).collect()
}

fn entry(index: u64, bytes: usize) -> Entry {
    Entry { point: Point { term: Term(1), index }, data: vec![index as u8 | 1; bytes].into() }
}

fn snapshot_at(host: HostId, index: u64) -> Snapshot {
    Snapshot { point: Point { term: Term(1), index }, ..Snapshot::founding(host) }
}

/// A store, whose jobs are done one at a time.
struct Running {
    store: Store,
    events: Receiver<Result<DiskEvent, StoreError>>,
    appends: u64,
    wanted: Vec<HostId>,
}

impl Running {
    fn start(root: &TempDir) -> Self {
        let mut folder = Folder::open(root.path()).unwrap();
        folder.set_log_limit(LOG_LIMIT);
        let (sender, events) = channel();
        let (store, _) = folder.start(move |event| _ = sender.send(event)).unwrap();
        Self { store, events, appends: 0, wanted: Vec::new() }
    }

    fn next(&self) -> Result<DiskEvent, StoreError> {
        self.events.recv_timeout(Duration::from_secs(120)).unwrap()
    }

    fn run(&mut self, job: DiskJob, done: DiskEvent) {
        self.store.submit([job]);
        loop {
            match self.next().unwrap() {
                DiskEvent::WantSnapshot(host) => self.wanted.push(host),
                event => return assert_eq!(event, done),
            }
        }
    }

    fn log(&mut self, host: HostId, record: Record) {
        self.appends += 1;
        let job = DiskJob::Append { host, number: self.appends, records: vec![record] };
        self.run(job, DiskEvent::Flushed(host, self.appends));
    }

    fn append(&mut self, host: HostId, index: u64, bytes: usize) {
        self.log(host, Record::Entries(vec![entry(index, bytes)]));
    }

    fn save(&mut self, host: HostId, snapshot: Snapshot) {
        let done = DiskEvent::Saved(host, snapshot.point);
        self.run(DiskJob::Snapshot(host, snapshot.into()), done);
    }
}
