//! What every release wrote and spoke, against this build. `scripts/test-upgrade` has the rolling
//! upgrade.
//!
//! Each folder of `tests/releases` is from one release, and `scripts/freeze-release` wrote it:
//!
//! | file | holds |
//! | --- | --- |
//! | `folders.tar.gz` | the data folders of three nodes, which were killed with the [`sample`] in them |
//! | `backup`, `dump.jsonl` | the same data, as `tessel backup` and `tessel dump` wrote it |
//! | `formats.json` | the release's [`Fingerprint`] |
//!
//! The folder `0.1` has only the first two files. The binary of commit c7ac247 wrote them.
//! `0.2/4bc972f` has the data that this commit wrote, which is an early build of 0.2.
//!
//! Folders that are too old for this build are there again as `upgraded.tar.gz`. To make that, the
//! last release's nodes ran on them, and were killed after `tessel upgrade finalise` (`scripts/upgrade-samples`).
//!
//! A release counts only once the changelog gives it a date. Until then its formats may still grow, so the
//! tests use a sample that they write afresh.

mod fingerprint;
mod freeze;
mod sample;
mod sample_0_3;
mod schema;
mod tracer;

use std::collections::BTreeMap;
use std::fs;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;
use tessel::Tessel;
use tessel_wire::Format;

use self::fingerprint::Fingerprint;
use crate::rig::{Process, Rig, Up, eventually, in_time, tessel, text};

/// The stored clusters run at the addresses that their folders remember.
const ADDRESSES: [&str; 3] = ["127.84.0.1:7400", "127.84.0.2:7400", "127.84.0.3:7400"];

struct Release {
    /// Its major and minor numbers.
    number: (u8, u8),
    path: PathBuf,
}

impl Release {
    fn root() -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases")
    }

    fn named(name: &str) -> Self {
        let mut numbers = name.split('.').map(|number| number.parse().unwrap());
        let number = (numbers.next().unwrap(), numbers.next().unwrap());
        Self { number, path: Self::root().join(format!("{}.{}", number.0, number.1)) }
    }

    fn this() -> Self {
        Self::named(env!("CARGO_PKG_VERSION"))
    }

    /// Those that the changelog has dated, and all older ones. The oldest is first.
    fn all() -> Vec<Self> {
        let names = fs::read_dir(Self::root()).unwrap().map(|entry| entry.unwrap().file_name());
        let mut all: Vec<_> = names.map(|name| Self::named(name.to_str().unwrap())).collect();
        all.retain(|it| it.number < Self::this().number || it.is_dated());
        all.sort_by_key(|release| release.number);
        all
    }

    fn is_dated(&self) -> bool {
        let changelog = fs::read_to_string(Self::root().join("../../../../CHANGELOG.md")).unwrap();
        freeze::is_dated(&changelog, self.number)
    }

    /// The release from which this one is an upgrade.
    fn last() -> Self {
        Self::all().into_iter().rfind(|it| it.number < Self::this().number).unwrap()
    }

    /// Every release, after the early build whose data must open too.
    fn all_with_data() -> Vec<Self> {
        let early = Self { number: (0, 2), path: Self::root().join("0.2/4bc972f") };
        [early].into_iter().chain(Self::all()).collect()
    }

    fn fingerprint(&self) -> Option<Fingerprint> {
        let path = Self::root().join(format!("{}.{}/formats.json", self.number.0, self.number.1));
        let read = || fs::read(path).unwrap();
        (self.number >= (0, 2)).then(|| serde_json::from_slice(&read()).unwrap())
    }

    /// Whether this build should run on its folders.
    fn is_recent(&self) -> bool {
        self.fingerprint().is_some_and(|frozen| frozen.format >= Format::OLDEST)
    }

    fn unpack_folders(&self) -> TempDir {
        self.unpack("folders.tar.gz")
    }

    fn unpack(&self, name: &str) -> TempDir {
        let (dir, archive) = (tempfile::tempdir().unwrap(), self.path.join(name));
        let tar = ["--extract", "--file", text(&archive), "--directory", text(dir.path())];
        Process::start(Command::new("tar").args(tar)).ok();
        dir
    }

    async fn audit(&self, addresses: &[String]) {
        println!("auditing the data in {}", self.path.display());
        let tessel = Tessel::connect(addresses).await.unwrap();
        in_time(sample::audit_0_1(&tessel)).await.unwrap();
        if self.number >= (0, 2) {
            in_time(sample::audit_0_2(&tessel)).await.unwrap();
        }
        if self.number >= (0, 3) {
            in_time(sample_0_3::audit(&tessel)).await.unwrap();
        }
    }
}

/// Keeps other tests, in any process, off [`ADDRESSES`] until it is dropped.
fn claim_addresses() -> UnixListener {
    let name = SocketAddr::from_abstract_name("tessel-stored-releases").unwrap();
    eventually("the addresses are free", || UnixListener::bind_addr(&name).ok())
}

fn folder_of(dir: &Path, index: usize) -> PathBuf {
    dir.join(format!("node-{}", index + 1))
}

fn start_node(dir: &Path, index: usize) -> Process {
    start_node_on("sample", dir, index)
}

fn start_node_on(machine: &str, dir: &Path, index: usize) -> Process {
    let folder = folder_of(dir, index);
    let flags = ["--log-limit", "1MiB", "--machine", machine];
    tessel(&[&["node", "--dir", text(&folder), "--listen", ADDRESSES[index]], &flags[..]].concat())
}

/// Starts a command that is pointed at [`ADDRESSES`].
fn operate(args: &[&str]) -> Process {
    tessel(&[args, &["--address", &ADDRESSES.join(","), "--timeout", "50"]].concat())
}

/// Every file in a node's folder. The lock only says which process opened it last.
fn files_of(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_of(&entry.unwrap().path())).collect(),
        Err(_) if path.ends_with("lock") => BTreeMap::new(),
        Err(_) => BTreeMap::from([(path.into(), fs::read(path).unwrap())]),
    }
}

#[test]
fn this_release_is_stored_once_it_has_a_date() {
    let this = Release::this();
    assert!(
        !this.is_dated() || this.path.exists(),
        "take the date away, and run scripts/freeze-release"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_this_build_writes_is_served_and_restored() {
    let (dir, _claim) = (tempfile::tempdir().unwrap(), claim_addresses());
    let release = Release { path: dir.path().join("sample"), ..Release::this() };
    freeze::write(&release).await;
    serve_and_audit(&release, "folders.tar.gz").await;
    restore_and_audit(&release, &release.path.join("backup"), 3).await;
    restore_and_audit(&release, &release.path.join("dump.jsonl"), 2).await;
}

#[test]
fn no_released_format_has_changed_without_a_new_one() {
    for release in Release::all() {
        let Some(frozen) = release.fingerprint() else { continue };
        let violations = frozen.violations(&release);
        assert!(
            violations.is_empty(),
            "This build does not keep to the format of release {:?}:\n  {}\nSee CONTRIBUTING.md.",
            release.number,
            violations.join("\n  ")
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_folders_of_each_release_are_served_or_else_refused_unchanged() {
    let (releases, _claim) = (Release::all_with_data(), claim_addresses());
    assert!(Release::last().is_recent(), "one step must be possible");
    for release in releases {
        let dir = release.unpack_folders();
        if release.is_recent() {
            serve_and_audit(&release, "folders.tar.gz").await;
        } else {
            let before = files_of(&folder_of(dir.path(), 0));
            let way_in = match release.number {
                (0, 1) => "run `tessel backup` with the build that wrote it".into(),
                (major, minor) => format!("run release {major}.{} on every node", minor + 1),
            };
            start_node(dir.path(), 0).fails_with(&way_in);
            assert!(files_of(&folder_of(dir.path(), 0)) == before);
            if release.number >= (0, 2) {
                serve_and_audit(&release, "upgraded.tar.gz").await;
            }
        }
    }
}

/// An audit takes items, so the one before finalising and the one after each get a fresh copy.
async fn serve_and_audit(release: &Release, archive: &str) {
    for finalises in [false, true] {
        let dir = release.unpack(archive);
        let _nodes = [0, 1, 2].map(|index| start_node(dir.path(), index));
        operate(&["upgrade", "wait"]).ok();
        if finalises {
            operate(&["upgrade", "finalise"]).ok();
        }
        release.audit(&ADDRESSES.map(String::from)).await;
    }
}

/// The first node is started under a new name, and the others follow only once the map has that.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_machine_can_be_renamed_before_finalising() {
    let (_claim, dir) = (claim_addresses(), Release::last().unpack_folders());
    let start =
        |machines: [&str; 3]| [0, 1, 2].map(|it| start_node_on(machines[it], dir.path(), it));
    let nodes = start(["renamed", "sample", "sample"]);
    eventually("the stray node is named", || {
        let status = String::from_utf8(operate(&["status"]).output().stdout).unwrap();
        status.contains("Nodes 1 and 2 are now on different machines").then_some(())
    });
    drop(nodes);
    let _nodes = start(["renamed"; 3]);
    operate(&["upgrade", "wait"]).ok();
    operate(&["upgrade", "finalise"]).ok();
    Release::last().audit(&ADDRESSES.map(String::from)).await;
}

#[test]
fn the_last_release_can_read_only_what_a_continuous_backup_got_before_finalising() {
    let (_claim, dir) = (claim_addresses(), Release::last().unpack_folders());
    let _nodes = [0, 1, 2].map(|index| start_node(dir.path(), index));
    operate(&["upgrade", "wait"]).ok();
    let folder = tessel_store::changes::ChangeFolder(dir.path().join("followed"));
    let mut follower = operate(&["backup", "--follow", text(&folder.0)]);
    follower.line();
    operate(&["upgrade", "finalise"]).ok();
    operate(&["set", "--create", "after-finalising", "1"]).ok();
    crate::feed::stop(follower);
    let files = Vec::from_iter(folder.numbers().unwrap().into_iter().map(|number| {
        let has_change = String::from_utf8_lossy(&fs::read(folder.changes(number)).unwrap())
            .contains("after-finalising");
        (folder.open(number).unwrap().format, has_change)
    }));
    assert!(
        files[0] == (Format::OLDEST, false) && files.contains(&(Format::NEWEST, true)),
        "{files:?}"
    );
    tessel(&["restore", text(&folder.0), "--check"]).ok();
}

async fn restore_and_audit(release: &Release, file: &Path, nodes: usize) {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::with_flags(dir.path(), nodes, &["--restore", text(file)]);
    release.audit(&up.addresses()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_backup_and_the_dump_of_each_release_are_restored() {
    for release in Release::all_with_data() {
        restore_and_audit(&release, &release.path.join("backup"), 3).await;
        if release.number >= (0, 2) {
            restore_and_audit(&release, &release.path.join("dump.jsonl"), 2).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_backup_of_each_release_can_be_dumped_read_and_loaded() {
    for release in Release::all_with_data() {
        let dump = tessel(&["dump", text(&release.path.join("backup"))]).ok();
        let readable = [r#"{"name":"hall","is":"var:"#, r#""at":700,"value":"péché"}"#];
        assert!(readable.iter().all(|words| dump.contains(words)), "{dump}");
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, dump).unwrap();
        restore_and_audit(&release, file.path(), 1).await;
    }
}

/// This is a node that was put back on its old build just as the upgrade was finalised.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_stops_rather_than_save_a_map_that_requires_a_later_format() {
    let mut rig = Rig::new(1);
    let operator = rig.worker(0).await;
    let require = operator.amend_map(|map| {
        map.formats.required = Format(Format::NEWEST.0 + 1);
        Ok(())
    });
    // The node may stop before it answers.
    let stopped = async {
        while rig.node_mut(0).exit_status().is_none() {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    let never = async { (require.await, std::future::pending::<()>().await) };
    in_time(async {
        tokio::select! { _ = never => {}, () = stopped => {} }
    })
    .await;
    let log = fs::read_to_string(rig.node(0).log()).unwrap();
    assert!(log.contains("error: the cluster is in format"), "{log}");
    assert!(tessel_store::Folder::open(rig.node(0).dir()).unwrap().membership().is_some());
}

#[test]
fn waiting_to_stop_the_next_node_ends_only_once_the_last_is_back() {
    let mut rig = Rig::new(3);
    rig.node_mut(2).stop();
    rig.tessel(&["upgrade", "wait", "--timeout", "1"]).fails_with("the time ran out");
    let waiting = rig.tessel(&["upgrade", "wait", "--timeout", "50"]);
    rig.node_mut(2).restart().unwrap();
    waiting.ok();
    assert_eq!(
        rig.tessel(&["upgrade", "status", "--json"]).json()["nodes"][2]["release"],
        env!("CARGO_PKG_VERSION")
    );
}
