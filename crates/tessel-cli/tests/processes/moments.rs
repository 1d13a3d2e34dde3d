//! What a continuous backup restores after outages, lost histories and wrong clocks.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use tempfile::TempDir;
use tessel::feed::Position;
use tessel::{Error, HostId, JobCursor, JobState, TCounter, TWorkQueue, Tessel};
use tessel_launch::Cluster;
use tessel_store::changes::{ChangeFolder, ChangeReader};
use tessel_wire::Format;
use tokio::time::sleep;

use crate::backup::candidates;
use crate::feed::{await_progress, follow, now, stop};
use crate::rig::{PATIENCE, Process, Rig, command, eventually, in_time, read, tessel, text};

/// A node that has been restored from a file or a folder, and a worker of it.
pub async fn restored(source: &Path, flags: &[&str]) -> (Tessel, (Cluster, TempDir)) {
    let dir = tempfile::tempdir().unwrap();
    let new = candidates(dir.path(), 1);
    let address = new.node(0).address();
    tessel(&[&["restore", text(source), address, "--timeout", "50"], flags].concat()).ok();
    (Tessel::connect(address).await.unwrap(), (new, dir))
}

pub fn resume(rig: &Rig, folder: &Path) -> Process {
    let follower = rig.tessel(&["backup", "--follow", text(folder), "--timeout", "50"]);
    await_progress(folder);
    follower
}

async fn add(worker: &Tessel, counter: &TCounter) {
    in_time(async { while worker.atomically(async |tx| counter.add(tx, 1)).await.is_err() {} })
        .await
}

async fn count(worker: &Tessel, name: &str) -> i64 {
    worker.atomically(async |tx| tx.lookup::<TCounter>(name).await?.get(tx).await).await.unwrap()
}

/// A worker that lives through an outage takes its host's logical clock ahead of the others.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_moment_has_exactly_the_commits_before_it_though_the_logical_clocks_are_apart() {
    let mut rig = Rig::new(3);
    let (folder, old) = (rig.dir.path().join("folder"), rig.worker(0).await);
    let make = async |name, host| {
        let counter = old.atomically(async |tx| tx.on(HostId(host)).counter(0)).await.unwrap();
        old.register(name, &counter).await.map(|()| counter).unwrap()
    };
    let (sold, visits) = (make("sold", 1).await, make("visits", 2).await.id());
    stop(follow(&rig, &folder, &[]));
    rig.kill_all();
    sleep(Duration::from_secs(5)).await;
    rig.start().unwrap();

    let (new, mut moments) = (rig.worker(1).await, Vec::new());
    let visits = tessel::binding::adopt(&new, visits).cast().unwrap();
    for _ in 0..3 {
        add(&new, &visits).await;
        add(&old, &sold).await;
        moments.push(now());
    }
    stop(resume(&rig, &folder));
    for (moment, expected) in moments.iter().zip(1..) {
        let (worker, _node) = restored(&folder, &["--at", moment, "--trust-clocks"]).await;
        assert_eq!([count(&worker, "sold").await, count(&worker, "visits").await], [expected; 2]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_consumer_goes_on_from_a_history_that_was_lost() {
    let (mut rig, dir) = (Rig::new(1), tempfile::tempdir().unwrap());
    let (folder, copy, data) =
        (dir.path().join("folder"), dir.path().join("copy"), rig.node(0).dir().to_owned());
    let set = |rig: &Rig, name| rig.tessel(&["set", "--create", name, "1", "--timeout", "50"]).ok();
    set(&rig, "before");
    stop(follow(&rig, &folder, &[]));
    rig.worker(0).await.feed("mirror", []).await.unwrap();
    rig.kill_all();
    assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
    rig.start().unwrap();

    set(&rig, "lost");
    stop(resume(&rig, &folder));
    let worker = rig.worker(0).await;
    let of_feed =
        in_time(worker.feed("mirror", []).await.unwrap().next()).await.unwrap()[0].position;
    let of_snapshot = worker.snapshot(async |tx| tx.position().await).await.unwrap();
    worker.close().await;
    rig.kill_all();
    std::fs::remove_dir_all(data.join("store")).unwrap();
    std::fs::rename(copy.join("store"), data.join("store")).unwrap();
    rig.start().unwrap();

    set(&rig, "after");
    let worker = rig.worker(0).await;
    let position =
        async || -> Position { worker.snapshot(async |tx| tx.position().await).await.unwrap() };
    let busy = worker.counter(0).await.unwrap();
    in_time(async {
        while position().await <= of_snapshot {
            add(&worker, &busy).await
        }
    })
    .await;
    let feed = worker.feed("mirror", []).await.unwrap();
    for lost in [of_feed, of_snapshot] {
        assert!(matches!(feed.seek(lost).await, Err(Error::FeedLost(_))));
    }
    stop(resume(&rig, &folder));
    let (worker, _node) = restored(&folder, &[]).await;
    let names = worker.names("").await.unwrap().into_iter().map(|it| it.0);
    assert_eq!(Vec::from_iter(names.filter(|it| !it.starts_with("tessel/"))), ["after", "before"]);
}

/// The time that is left of each lease in a cluster, in order.
fn leases_left(cluster: &Cluster) -> Vec<Duration> {
    let dump = tessel(&["dump", "--timeout", "50", "-a", cluster.node(0).address()]).ok();
    let lines = dump.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let mut left =
        Vec::from_iter(lines.filter_map(|it| it["lease_us"].as_u64().map(Duration::from_micros)));
    left.sort();
    left
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_lease_is_charged_for_the_followers_absence_and_not_for_an_outage() {
    let mut rig = Rig::new(1);
    let (folder, worker) = (rig.dir.path().join("folder"), rig.worker(0).await);
    let (jobs, probe) = (worker.work_queue::<u8>(1).await.unwrap(), worker.var(0).await.unwrap());
    worker.register("jobs", &jobs).await.unwrap();
    let claim = async |seconds| {
        worker.atomically(async |tx| jobs.put(tx, 0)).await.unwrap();
        worker
            .atomically(async |tx| jobs.claim(tx, Duration::from_secs(seconds)).await)
            .await
            .unwrap()
    };
    claim(1000).await;
    stop(follow(&rig, &folder, &[]));
    claim(2000).await;
    sleep(Duration::from_secs(3)).await;
    rig.kill_all();
    sleep(Duration::from_secs(4)).await;
    rig.start().unwrap();
    read(&worker, &probe).await;

    let (follower, before) = (resume(&rig, &folder), leases_left(&rig));
    let began = std::time::Instant::now();
    stop(follower);
    let after = leases_left(&restored(&folder, &[]).await.1.0);
    assert_eq!([before.len(), after.len()], [2, 2]);
    // A reading is recorded once a clock has drifted by a tenth of a second, and is logged four times a second.
    let precision = Duration::from_millis(500);
    for (before, after) in before.into_iter().zip(after) {
        assert!(
            (before - began.elapsed() - precision..before + precision).contains(&after),
            "{before:?} {after:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pushed_letter_that_is_given_a_priority_is_restored_as_itself() {
    let rig = Rig::new(1);
    let (folder, worker) = (rig.dir.path().join("folder"), rig.worker(0).await);
    let jobs = worker.work_queue::<u8>(1).await.unwrap();
    worker.register("jobs", &jobs).await.unwrap();
    let dead = async |worker: &Tessel| {
        let page = worker.atomically(async |tx| {
            let jobs = tx.lookup::<TWorkQueue<u8>>("jobs").await?;
            jobs.page(tx, JobState::Dead, JobCursor::default(), 10).await
        });
        Vec::from_iter(
            page.await.unwrap().0.into_iter().map(|it| (it.id, it.job.unwrap(), it.priority)),
        )
    };
    let follower = follow(&rig, &folder, &[]);
    for letter in [1, 2, 1, 3] {
        worker
            .atomically(async |tx| jobs.dead_letters::<u8>().push(tx, letter).await)
            .await
            .unwrap();
    }
    let id = dead(&worker).await.remove(2).0;
    worker.atomically(async |tx| jobs.set_priority(tx, &id, 5).await).await.unwrap();
    stop(follower);
    assert_eq!(dead(&restored(&folder, &[]).await.0).await, dead(&worker).await);
}

#[test]
fn a_follower_mends_a_broken_folder_though_its_first_node_and_its_reader_have_gone() {
    let mut rig = Rig::new(3);
    let folder = rig.dir.path().join("folder");
    stop(follow(&rig, &folder, &[]));
    stop(resume(&rig, &folder));
    std::fs::remove_file(folder.join("00000002.changes")).unwrap();
    let litter = folder.join("00000001.base.7.partial");
    std::fs::write(&litter, "").unwrap();

    let (reader, writer) = std::io::pipe().unwrap();
    // Its own saved positions take longer than the test waits to add up to that size.
    let mut follower = command(&["backup", "--follow", text(&folder), "--base-every", "90KiB"]);
    let follower = follower.args(["--timeout", "50", "-a", rig.node(0).address()]).stdout(writer);
    let _follower =
        scopeguard::guard(follower.spawn().unwrap(), |mut it| _ = it.kill().and(it.wait()));
    drop(reader);
    let bases = || {
        std::fs::read_dir(&folder)
            .unwrap()
            .flatten()
            .filter(|it| text(&it.path()).ends_with(".base"))
            .count()
    };
    eventually("it takes a new base", || (bases() == 2).then_some(()));
    rig.node_mut(0).kill();
    rig.wait_until_served(PATIENCE).unwrap();
    let large = format!("{:?}", "x".repeat(100_000));
    eventually("a change commits", || {
        rig.tessel(&["set", "--create", "large", &large]).output().status.success().then_some(())
    });
    eventually("it takes another", || (bases() > 2).then_some(()));
    assert!(!litter.exists());
}

#[test]
fn a_damaged_base_is_not_named_as_a_moment_that_can_be_restored() {
    let (rig, early) = (Rig::new(1), now());
    let folder = rig.dir.path().join("folder");
    stop(follow(&rig, &folder, &[]));
    std::fs::write(folder.join("00000001.base"), "").unwrap();
    tessel(&["restore", text(&folder), "--check", "--at", &early])
        .fails_with("no moment can be restored");
}

#[test]
fn a_follower_that_gets_no_further_says_why() {
    let mut rig = Rig::new(1);
    let (folder, log) = (rig.dir.path().join("folder"), rig.dir.path().join("log"));
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"exec "$@" 2>"$0""#, text(&log), crate::rig::BINARY]);
    let mut follower = Process::start(shell.args([
        "backup",
        "--follow",
        text(&folder),
        "-a",
        rig.node(0).address(),
    ]));
    follower.line();
    let has_said = || std::fs::read_to_string(&log).unwrap().contains("is backed up yet, since");
    std::thread::sleep(Duration::from_secs(17));
    assert!(!has_said());
    rig.kill_all();
    eventually("it says that it is stalled", || has_said().then_some(()));
}

#[test]
fn a_base_that_no_checkpoint_follows_is_not_restored_as_a_moment() {
    let rig = Rig::new(1);
    let path = rig.dir.path().join("folder");
    let follower = follow(&rig, &path, &[]);
    rig.tessel(&["set", "--create", "later", "1", "--timeout", "50"]).ok();
    stop(follower);
    let folder = ChangeFolder(path.clone());
    let ChangeReader { cluster, start, .. } = folder.open(1).unwrap();
    std::fs::remove_file(folder.changes(1)).unwrap();
    folder.create(1, cluster, Format::NEWEST, &start).unwrap().flush().unwrap();

    let refusal = tessel(&["restore", text(&path), "--check"]).output().stderr;
    let refusal = String::from_utf8(refusal).unwrap();
    let time = refusal.split_whitespace().find(|it| it.ends_with('Z')).unwrap();
    let base = folder.base(1);
    tessel(&["restore", text(&path), "--check", "--at", time]).fails_with(text(&base));
    tessel(&["restore", text(&base), "--check"]).ok();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_leaves_no_file_after_a_hangup() {
    let rig = Rig::new(1);
    let (worker, mut ballast) = (rig.worker(0).await, Vec::new());
    for _ in 0..40 {
        ballast.push(worker.var("x".repeat(500_000)).await.unwrap());
    }
    // A backup may end before its signal comes.
    for _ in 0..50 {
        let (out, mut command) = (tempfile::tempdir().unwrap(), Command::new("env"));
        command.args([
            "--default-signal=HUP",
            crate::rig::BINARY,
            "backup",
            "file",
            "--timeout",
            "50",
        ]);
        let backup = Process::start(command.args(["-a", rig.node(0).address()]).current_dir(&out));
        let files =
            || Vec::from_iter(std::fs::read_dir(&out).unwrap().map(|it| it.unwrap().path()));
        eventually("it writes", || files().pop());
        crate::rig::signal(backup.pid(), rustix::process::Signal::HUP);
        backup.output();
        assert!(files().iter().all(|it| it.extension().is_none()), "a partial file is left");
    }
}
