//! Writes this release's folder of `tests/releases`. It is run by `scripts/freeze-release`.

use std::fs;
use std::process::Command;

use serde_json::Value;
use tessel::{Bytes, HostId, Tessel};

use super::{
    ADDRESSES, Fingerprint, Release, claim_addresses, folder_of, operate, sample, sample_0_3,
    start_node,
};
use crate::rig::{Process, tessel, text};

/// Whether the changelog's heading for a release has a date, such as `## 0.2.0 (2027-01-31)`.
pub fn is_dated(changelog: &str, (major, minor): (u8, u8)) -> bool {
    let mut headings =
        changelog.lines().filter_map(|it| it.strip_prefix(&format!("## {major}.{minor}")));
    headings.any(|rest| {
        !rest.starts_with(|it: char| it.is_ascii_digit())
            && rest.as_bytes().windows(4).any(|year| year.iter().all(u8::is_ascii_digit))
    })
}

#[test]
fn a_release_with_a_date_is_frozen() {
    let changelog =
        "## 0.3.0 (unreleased)\n## 0.2.1 (unreleased)\n## 0.2.0 (2027-01-31)\n## 0.40.0, 2030";
    assert_eq!([2, 3, 4].map(|minor| is_dated(changelog, (0, minor))), [true, false, false]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it writes to the repository"]
async fn write_this_release() {
    let (release, _claim) = (Release::this(), claim_addresses());
    assert!(
        !release.is_dated(),
        "CHANGELOG.md gives this release a date, so its formats are frozen and nothing was changed. \
         To begin the next release, raise the version in Cargo.toml."
    );
    write(&release).await;
}

/// Writes the files of `release` with this build. The caller has claimed the addresses.
pub async fn write(release: &Release) {
    let dir = tempfile::tempdir().unwrap();
    let nodes = [0, 1, 2].map(|index| start_node(dir.path(), index));
    tessel(&["init", &ADDRESSES.join(",")]).ok();
    operate(&["upgrade", "wait"]).ok();

    // The older kinds end up in snapshots, and the newer ones in the log.
    let worker = Tessel::connect(ADDRESSES[0]).await.unwrap();
    sample::stock_0_1(&worker).await.unwrap();
    for host in [1, 2, 3].map(HostId) {
        let path = folder_of(dir.path(), 0).join(format!("store/snapshot-{host}"));
        let (size, scratch) = (
            || fs::metadata(&path).unwrap().len(),
            worker.on(host).var(Bytes::new()).await.unwrap(),
        );
        let mut fills = [0, 1].into_iter().cycle();
        while size() < 200 {
            let filler = Bytes::from(vec![fills.next().unwrap(); 50_000]);
            worker.atomically(async |tx| scratch.write(tx, &filler)).await.unwrap();
        }
        worker.atomically(async |tx| scratch.write(tx, Bytes::new())).await.unwrap();
    }
    sample::stock_0_2(&worker).await.unwrap();
    sample_0_3::stock(&worker).await.unwrap();
    worker.close().await;

    _ = fs::remove_dir_all(&release.path);
    fs::create_dir_all(&release.path).unwrap();
    operate(&["backup", text(&release.path.join("backup"))]).ok();
    fs::write(release.path.join("dump.jsonl"), operate(&["dump"]).ok() + "\n").unwrap();
    drop(nodes);
    let archive = release.path.join("folders.tar.gz");
    let tar = [
        "--create",
        "--gzip",
        "--owner=0",
        "--group=0",
        "--exclude=boots",
        // Under any other boot, copies that have this file wait for the word that their originals have stopped.
        "--exclude=running",
        "--file",
        text(&archive),
        ".",
    ];
    Process::start(Command::new("tar").args(tar).current_dir(&dir)).ok();
    let fingerprint = serde_json::to_value(Fingerprint::take(release)).unwrap();
    fs::write(release.path.join("formats.json"), one_type_a_line(&fingerprint)).unwrap();
}

/// JSON with a line for each entry of its second level, so that a change shows well in a diff.
fn one_type_a_line(fingerprint: &Value) -> String {
    let section = |(name, section): (&String, &Value)| match section.as_object() {
        Some(entries) => {
            let lines: Vec<_> =
                entries.iter().map(|(key, it)| format!("  {key:?}: {it}")).collect();
            format!("{name:?}: {{\n{}\n}}", lines.join(",\n"))
        }
        None => format!("{name:?}: {section:#}"),
    };
    let sections: Vec<_> = fingerprint.as_object().unwrap().iter().map(section).collect();
    format!("{{\n{}\n}}\n", sections.join(",\n"))
}
