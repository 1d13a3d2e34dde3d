//! `tessel feed`, continuous backups, and restoring to a moment.

use std::fs;
use std::path::Path;

use rustix::process::Signal;
use serde_json::{Value, json};
use tessel::{HostId, Tessel};
use tessel_launch::Plan;

use crate::backup::candidates;
use crate::inside::{get, metric};
use crate::ledger::Ledger;
use crate::rig::{BINARY, PATIENCE, Process, Rig, Up, eventually, in_time, signal, tessel, text};

/// Returns once the folder has a base.
pub fn follow(rig: &Rig, folder: &Path, flags: &[&str]) -> Process {
    let mut follower =
        rig.tessel(&[&["backup", "--follow", text(folder), "--timeout", "50"], flags].concat());
    assert!(follower.line().contains("can restore"));
    follower
}

pub fn stop(follower: Process) {
    signal(follower.pid(), Signal::TERM);
    follower.ok();
}

/// The last moment that a folder can restore.
fn reach(folder: &Path) -> String {
    eventually("the folder has a moment, and can be read between two writes", || {
        let output = tessel(&["restore", text(folder), "--check", "--json"]).output();
        let report = serde_json::from_slice::<Value>(&output.stdout).ok()?;
        report["at"].as_str().filter(|_| output.status.success()).map(String::from)
    })
}

/// Waits until a running follower has come some way.
pub fn await_progress(folder: &Path) {
    let before = reach(folder);
    eventually("the backup goes on", || (reach(folder) > before).then_some(()));
}

pub fn now() -> String {
    let output = std::process::Command::new("date").args(["-u", "+%FT%T.%6NZ"]).output().unwrap();
    String::from_utf8(output.stdout).unwrap().trim().into()
}

fn lines(output: String) -> Vec<Value> {
    output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn the_command_prints_each_transaction_once_and_metrics_show_the_lag() {
    let dir = tempfile::tempdir().unwrap();
    let plan = Plan { pages: true, timeout: PATIENCE, ..Plan::new(BINARY, dir.path(), 1) };
    let cluster = plan.start().unwrap();
    let run = |args: &[&str]| {
        tessel(&[args, &["--timeout", "50", "-a", cluster.node(0).address()]].concat())
    };
    let read = || lines(run(&["feed", "dock", "--consumer", "report", "--once"]).ok());
    run(&["set", "--create", "dock", "1"]).ok();
    assert_eq!(read(), [(); 0].map(|()| Value::Null));
    run(&["set", "dock", r#"{"open": "\u001b"}"#]).ok();
    run(&["set", "--create", "other", "3"]).ok();

    let lag = || {
        metric(
            &get(cluster.node(0), "/metrics").1,
            r#"tessel_feed_lag_seconds{consumer="report",host="1"}"#,
        )
    };
    eventually("the metrics show a lag", || lag().filter(|&seconds| seconds > 0.0));
    let listed = run(&["feed", "--list", "--json"]).json();
    assert!(listed["consumer"] == "report" && listed["kept_bytes"].as_u64() > Some(0), "{listed}");
    let [line] = &read()[..] else { panic!("one transaction has changed the dock") };
    let id = run(&["get", "dock", "--json"]).json()["id"].take();
    let change = json!({ "variable": id, "name": "dock", "op": "set", "value": { "open": "\u{1b}" }, "old": 1 });
    assert_eq!(line["changes"], json!([change]));
    assert!(read().is_empty());

    run(&["feed", "nothing"]).fails_with("nothing is registered");
    run(&["feed", "--consumer", "report", "--after", "7"]).fails_with("not a position");
    run(&["feed", "--drop", "report"]).ok();
    assert_eq!((run(&["feed", "--list", "--json"]).ok(), lag()), (String::new(), None));
}

/// Runs the commands under "Undo a bad deploy" in `docs/backups.md`, with this test's own places and times.
#[test]
fn the_documented_steps_undo_a_bad_deploy() {
    let mut sections = include_str!("../../../../docs/backups.md").split("\n## ");
    let page = sections.find(|it| it.starts_with("Undo a bad deploy")).unwrap();
    let steps = Vec::from_iter(
        page.lines().filter_map(|line| line.split('#').next()?.trim().strip_prefix("tessel ")),
    );
    let [keep, check, restore, look] = steps[..] else { panic!("the steps are now {steps:?}") };
    let (rig, dir) = (Rig::new(3), tempfile::tempdir().unwrap());
    let (folder, new) = (dir.path().join("folder"), candidates(&dir.path().join("new"), 3));
    let run = |step: &str, time: &str| {
        let step =
            step.replace("/backups/shop", text(&folder)).replace("2031-02-03T11:04:00Z", time);
        let places = ["d:7400", "e:7400", "f:7400"].into_iter().zip(new.addresses());
        let step = places.fold(step, |step, (name, address)| step.replace(name, &address));
        rig.tessel(&Vec::from_iter(step.split_whitespace().chain(["--timeout", "50"])))
    };
    run("set --create price 10", "").ok();
    let mut follower = run(keep, "");
    follower.line();
    run("set price 12", "").ok();
    let deployed = now();
    run("set price 0", "").ok();
    run("set --create litter 1", "").ok();
    stop(follower);

    run(check, &deployed).ok();
    run(restore, &deployed).ok();
    assert_eq!(run(look, "").ok(), "12");
    run(&look.replace("price", "litter"), "").fails_with("nothing is registered");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_moment_restores_whole_though_the_follower_and_a_node_are_killed_and_a_host_joins() {
    let mut rig = Rig::new(3);
    let (ledger, folder) = (Ledger::start(&rig.addresses()).await, rig.dir.path().join("folder"));
    let worker = rig.worker(2).await;
    ledger.register(&worker).await;
    let (mut follower, mut moments) = (follow(&rig, &folder, &[]), Vec::new());
    for step in 0..3 {
        match step {
            0 => {
                drop(follower);
                ledger.expect_progress();
                follower = rig.tessel(&["backup", "--follow", text(&folder), "--timeout", "50"]);
            }
            1 => {
                rig.add_node(&[]).unwrap();
                rig.settle();
                let name =
                    async |tx: &tessel::Tx| tx.register("late", &tx.on(HostId(4)).var(4)?).await;
                in_time(async { while worker.atomically(name).await.is_err() {} }).await;
            }
            _ => rig.node_mut(0).kill(),
        }
        ledger.expect_progress();
        await_progress(&folder);
        // Unrelated commits may be out of the order of their times, by as much as one takes.
        let before = ledger.acknowledged();
        ledger.expect_progress();
        moments.push((before, now(), ledger.acknowledged()));
    }
    ledger.audit(&worker).await;
    stop(follower);

    for (step, (before, time, after)) in moments.into_iter().enumerate() {
        let dir = tempfile::tempdir().unwrap();
        let new = candidates(dir.path(), 1);
        let address = new.node(0).address();
        let flags = ["--at", &time, "--trust-clocks", "--timeout", "50"];
        tessel(&[&["restore", text(&folder), address], &flags[..]].concat()).ok();
        let auditor = Tessel::connect(address).await.unwrap();
        Ledger::audit_restored(&auditor, &before, &after).await;
        assert_eq!(auditor.lookup::<tessel::AnyHandle>("late").await.is_ok(), step > 0);
    }
}

#[test]
fn a_damaged_or_missing_file_is_refused_with_the_last_moment_that_can_be_restored() {
    let (rig, early) = (Rig::new(1), now());
    let folder = rig.dir.path().join("folder");
    stop(follow(&rig, &folder, &[]));
    let mut ends = vec![reach(&folder)];
    for value in ["2", "3"] {
        rig.tessel(&["set", "--create", "price", value, "--timeout", "50"]).ok();
        let follower = rig.tessel(&["backup", "--follow", text(&folder), "--timeout", "50"]);
        await_progress(&folder);
        rig.tessel(&["backup", "--follow", text(&folder)]).fails_with("another `tessel backup`");
        stop(follower);
        ends.push(reach(&folder));
    }
    let check = |flags: &[&str]| tessel(&[&["restore", text(&folder), "--check"], flags].concat());
    check(&["--at", &early]).fails_with("the first moment that can be restored is");
    check(&["--at", &now()]).fails_with(&format!("can be restored is {}", ends[2]));
    check(&["--at", "11:04"]).fails_with("expected a time with its offset");

    type Harm = fn(&Path, Vec<u8>);
    let (remove, flip): (Harm, Harm) = (
        |path, _| fs::remove_file(path).unwrap(),
        |path, mut bytes| {
            bytes[40] ^= 1;
            fs::write(path, bytes).unwrap()
        },
    );
    let cut: Harm = |path, bytes| fs::write(path, &bytes[..bytes.len() - 1]).unwrap();
    for (name, harm, words) in [
        (
            "00000002.changes",
            remove,
            format!("it is missing; the last moment that can be restored is {}", ends[0]),
        ),
        (
            "00000002.changes",
            flip,
            format!("wrong; the last moment that can be restored is {}", ends[0]),
        ),
        (
            "00000003.changes",
            remove,
            format!("missing; the last moment that can be restored is {}", ends[1]),
        ),
        ("00000003.changes", cut, "cut short; the last moment that can be restored is".into()),
        (
            "head",
            remove,
            format!("it is missing; the last moment that can be restored is {}", ends[2]),
        ),
        ("00000001.base", cut, "cut short; no moment can be restored".into()),
    ] {
        let (path, whole) = (folder.join(name), fs::read(folder.join(name)).unwrap());
        harm(&path, whole.clone());
        check(&[]).fails_with(&words);
        assert_eq!(check(&["--at", &ends[0]]).output().status.success(), !name.ends_with("base"));
        fs::write(path, whole).unwrap();
    }
    Rig::new(1).tessel(&["backup", "--follow", text(&folder)]).fails_with("name a new folder");
}

/// The files that lead to the latest state are then all older than that base, and pruning would delete them.
#[test]
fn a_check_fails_at_a_damaged_base_that_an_earlier_one_stands_in_for() {
    let rig = Rig::new(1);
    let folder = tessel_store::changes::ChangeFolder(rig.dir.path().join("folder"));
    let follower = follow(&rig, &folder.0, &["--base-every", "90KiB"]);
    let bases = || {
        Vec::from_iter(
            folder
                .numbers()
                .unwrap()
                .into_iter()
                .map(|it| folder.base(it))
                .filter(|it| it.exists()),
        )
    };
    let large = format!("{:?}", "x".repeat(100_000));
    rig.tessel(&["set", "--create", "large", &large, "--timeout", "50"]).ok();
    eventually("it takes a new base", || (bases().len() == 2).then_some(()));
    stop(follower);
    let check = || tessel(&["restore", text(&folder.0), "--check"]);
    check().ok();
    let newest = bases().pop().unwrap();
    let mut bytes = fs::read(&newest).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(newest, bytes).unwrap();
    check().fails_with("delete no earlier file");
    Up::with_flags(&rig.dir.path().join("new"), 1, &["--restore", text(&folder.0)]);
}

/// The head is a pipe, so the check waits there while the follower's next file appears.
#[test]
fn a_check_passes_though_the_follower_begins_a_file_meanwhile() {
    let rig = Rig::new(1);
    let folder = rig.dir.path().join("folder");
    stop(follow(&rig, &folder, &[]));
    rig.tessel(&["set", "--create", "price", "2", "--timeout", "50"]).ok();
    let follower = rig.tessel(&["backup", "--follow", text(&folder), "--timeout", "50"]);
    await_progress(&folder);
    stop(follower);
    let [head, newest, aside] = ["head", "00000002.changes", "../aside"].map(|it| folder.join(it));
    let later_head = fs::read(&head).unwrap();
    fs::rename(&newest, &aside).and(fs::remove_file(&head)).unwrap();
    Process::start(std::process::Command::new("mkfifo").arg(&head)).ok();

    let check = tessel(&["restore", text(&folder), "--check"]);
    let mut pipe = fs::File::options().write(true).open(&head).unwrap();
    fs::rename(aside, newest).unwrap();
    std::io::Write::write_all(&mut pipe, &later_head).unwrap();
    drop(pipe);
    check.ok();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dump_and_a_followed_folder_keep_the_hosts_that_have_no_variable_yet() {
    let rig = Rig::new(1);
    let [dump, folder] = ["dump.jsonl", "folder"].map(|name| rig.dir.path().join(name));
    let (follower, worker) = (follow(&rig, &folder, &[]), rig.worker(0).await);
    worker.new_host().await.unwrap();
    let hosts = worker.hosts().await.unwrap();
    assert_eq!(hosts.len(), 2);
    stop(follower);
    fs::write(&dump, rig.tessel(&["dump", "--timeout", "50"]).ok()).unwrap();
    for source in [dump, folder] {
        let dir = tempfile::tempdir().unwrap();
        let up = Up::with_flags(dir.path(), 1, &["--restore", text(&source)]);
        let restored = Tessel::connect(up.addresses()).await.unwrap();
        assert_eq!(restored.hosts().await.unwrap(), hosts, "from {}", source.display());
    }
}

#[test]
fn a_follower_that_has_fallen_behind_takes_a_new_base_and_the_gap_is_refused() {
    let rig = Rig::new(1);
    let folder = rig.dir.path().join("folder");
    stop(follow(&rig, &folder, &["--keep", "64KiB"]));
    let end = reach(&folder);
    rig.tessel(&[
        "set",
        "--create",
        "large",
        &format!("{:?}", "x".repeat(100_000)),
        "--timeout",
        "50",
    ])
    .ok();
    let in_gap = now();
    stop(follow(&rig, &folder, &[]));
    tessel(&["restore", text(&folder), "--check", "--at", &in_gap])
        .fails_with(&format!(" is {end}"));

    for old in ["00000001.base", "00000001.changes"] {
        fs::remove_file(folder.join(old)).unwrap();
    }
    let up = Up::with_flags(&rig.dir.path().join("new"), 1, &["--restore", text(&folder)]);
    assert!(
        tessel(&["get", "large", "--timeout", "50", "-a", &up.addresses()[0]]).ok().len() > 100_000
    );
}
