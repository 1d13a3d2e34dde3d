//! Backups of a cluster under load, and the clusters that they are restored into.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;
use std::{fs, thread};

use tessel::{
    Error, HostId, Lease, TArray, TBag, TCounter, TMap, TQueue, TSpreadMap, TVar, TWorkQueue,
    Tessel,
};
use tessel_launch::{Cluster, Plan};

use crate::ledger::Ledger;
use crate::rig::{BINARY, PATIENCE, Rig, Up, command, in_time, read, tessel, text};

fn back_up(rig: &Rig, file: &Path) {
    rig.tessel(&["backup", text(file), "--timeout", "50"]).ok();
}

/// Nodes that wait to be made a cluster.
pub fn candidates(dir: &Path, nodes: usize) -> Cluster {
    let mut cluster = Plan::new(BINARY, dir, nodes).lay_out().unwrap();
    (0..nodes).for_each(|index| cluster.node_mut(index).restart().unwrap());
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_taken_under_load_restores_with_every_unit_of_stock() {
    let mut rig = Rig::new(4);
    let ledger = Ledger::start(&rig.addresses()).await;
    ledger.register(&rig.worker(0).await).await;
    let mut backups = Vec::new();
    for (number, nodes) in [4, 3, 5, 1, 4].into_iter().enumerate() {
        ledger.expect_progress();
        if number == 4 {
            rig.node_mut(1).kill();
        }
        let (file, before) = (rig.dir.path().join(format!("{number}")), ledger.acknowledged());
        back_up(&rig, &file);
        backups.push((file, nodes, before, ledger.acknowledged()));
    }
    ledger.expect_progress();
    ledger.audit(&rig.worker(0).await).await;

    for (file, nodes, before, after) in backups {
        let dir = tempfile::tempdir().unwrap();
        let up = Up::with_flags(dir.path(), nodes, &["--restore", text(&file)]);
        let auditor = Tessel::connect(up.addresses()).await.unwrap();
        Ledger::audit_restored(&auditor, &before, &after).await;
    }
}

#[test]
fn a_restore_never_merges_two_variables() {
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("dump");
    let start = r#"{"tessel_dump":1,"cluster":"07","taken_at":0}
        {"create":"1.a.1","kind":"cell","value":"north"}"#;
    for line in [
        r#"{"create":"2.a.1","kind":"cell","value":"south"}"#,
        r#"{"create":"1.a.2","kind":"cell","value":{"$ref":"var:2.a.1"}}"#,
        r#"{"name":"south","is":"var:2.a.1"}"#,
    ] {
        fs::write(&file, format!("{start}\n{line}\n{{\"end\":true}}")).unwrap();
        tessel(&["restore", text(&file), "--check"]).fails_with("1.a.1 and 2.a.1 differ only");
        let folder = tempfile::tempdir().unwrap();
        let cluster = candidates(folder.path(), 1);
        let restore =
            ["restore", text(&file), cluster.node(0).address(), "--hosts=1", "--timeout=90"];
        tessel(&restore).fails_with("1.a.1 and 2.a.1 differ only");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn timers_leases_and_spread_maps_go_on_in_a_smaller_cluster() {
    const HOUR: Duration = Duration::from_secs(3600);
    let rig = Rig::new(5);
    let old = rig.worker(4).await;
    let (jobs, map) = (
        old.work_queue::<TVar<i64>>(2).await.unwrap(),
        old.spread_map::<u32, u32>().await.unwrap(),
    );
    let stock = old.on(HostId(4)).var(8_i64).await.unwrap();
    let fill = old.atomically(async |tx| {
        jobs.put(tx, &stock)?;
        tx.register("lease", &jobs.claim(tx, HOUR).await?.lease).await?;
        // No one refers to this timer, which comes due only after the backup unless that is slow.
        jobs.put_later(tx, &stock, Duration::from_secs(3))?;
        for key in 0..50_u32 {
            map.insert(tx, key, key).await?;
        }
        tx.register("map", &map).await?;
        tx.register("jobs", &jobs).await
    });
    fill.await.unwrap();
    let file = rig.dir.path().join("backup");
    back_up(&rig, &file);

    let dir = tempfile::tempdir().unwrap();
    let up = Up::with_flags(dir.path(), 3, &["--restore", text(&file)]);
    let new = Tessel::connect(up.addresses()).await.unwrap();
    let jobs: TWorkQueue<TVar<i64>> = in_time(new.lookup("jobs")).await.unwrap();
    let lease: Lease = new.lookup("lease").await.unwrap();
    for tries in [1, 2] {
        let claim = in_time(new.atomically(async |tx| jobs.claim(tx, HOUR).await)).await.unwrap();
        assert_eq!((read(&new, &claim.job.unwrap()).await, claim.tries), (8, tries));
        let ending = if tries == 1 { &lease } else { &claim.lease };
        new.atomically(async |tx| ending.put_back(tx, Duration::ZERO).await).await.unwrap();
    }
    let dead = jobs.dead_letters::<TVar<i64>>();
    let dead = in_time(new.atomically(async |tx| dead.pop(tx).await?.read(tx).await)).await;
    assert_eq!(dead.unwrap(), 8);
    let map: TSpreadMap<u32, u32> = new.lookup("map").await.unwrap();
    for key in 0..50 {
        assert_eq!(new.atomically(async |tx| map.get(tx, key).await).await.unwrap(), Some(key));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_kind_and_every_reference_comes_back_in_a_smaller_cluster_of_its_own() {
    let rig = Rig::new(5);
    let old = rig.worker(4).await;
    let (near, far) = (old.var(7).await.unwrap(), old.on(HostId(2)).var(8).await.unwrap());
    let array = old.on(HostId(4)).array(200_000, near.clone()).await.unwrap();
    let (queue, bag) =
        (old.bounded_queue::<TVar<i64>>(3).await.unwrap(), old.bag::<TCounter>().await.unwrap());
    let counter = old.counter(41).await.unwrap();
    let map = old.tmap::<TVar<i64>, u8>().await.unwrap();
    let fill = old.atomically(async |tx| {
        (0..200_000).step_by(100).try_for_each(|at| array.at(at + 1)?.write(tx, &far))?;
        queue.push(tx, &far).await?;
        queue.push(tx, &near).await?;
        bag.put(tx, &counter)?;
        map.insert(tx, &near, 9).await?;
        tx.register("map", &map).await?;
        tx.register("array", &array).await?;
        tx.register("queue", &queue).await?;
        tx.register("bag", &bag).await
    });
    fill.await.unwrap();
    let file = rig.dir.path().join("backup");
    back_up(&rig, &file);

    let dir = tempfile::tempdir().unwrap();
    let mut cluster = candidates(dir.path(), 3);
    tessel(&["restore", text(&file), &cluster.addresses().join(",")]).ok();
    // Each replica has the data on its own disk.
    cluster.kill_all();
    cluster.start().unwrap();
    cluster.node_mut(0).kill();
    cluster.wait_until_served(PATIENCE).unwrap();

    let new = Tessel::connect(cluster.addresses()).await.unwrap();
    let array: TArray<TVar<TVar<i64>>> = in_time(new.lookup("array")).await.unwrap();
    let queue: TQueue<TVar<i64>> = new.lookup("queue").await.unwrap();
    let bag: TBag<TCounter> = new.lookup("bag").await.unwrap();
    let found = new.atomically(async |tx| {
        queue.push(tx, array.at(199_900)?.read(tx).await?).await?;
        let mut vars = vec![array.at(199_901)?.read(tx).await?];
        for _ in 0..3 {
            vars.push(queue.pop(tx).await?);
        }
        Ok((tx.read_many(&vars).await?, bag.take(tx).await?.get(tx).await?))
    });
    assert_eq!(in_time(found).await.unwrap(), (vec![8, 8, 7, 7], 41));
    let map: TMap<TVar<i64>, u8> = new.lookup("map").await.unwrap();
    let by_handle = new.atomically(async |tx| map.get(tx, array.at(0)?.read(tx).await?).await);
    assert_eq!(by_handle.await.unwrap(), Some(9));
    assert_eq!(new.names("").await.unwrap().len(), 4);

    let foreign = new.atomically(async |tx| near.read(tx).await).await;
    assert!(matches!(foreign, Err(Error::WrongCluster { .. })), "{foreign:?}");
    assert_eq!(read(&old, &near).await, 7);
}

#[test]
fn a_damaged_backup_restores_nothing_and_a_whole_one_replaces_nothing() {
    let mut rig = Rig::new(3);
    rig.tessel(&["set", "--create", "dock", "7"]).ok();
    let (file, bad) = (rig.dir.path().join("backup"), rig.dir.path().join("bad"));
    back_up(&rig, &file);
    tessel(&["restore", text(&file), "--check"]).ok();
    rig.tessel(&["backup", text(&file)]).fails_with("exists already");
    rig.tessel(&["backup", text(&bad.join("backup"))]).fails_with("there is no folder");
    tessel(&["restore", text(&file), &rig.addresses().join(",")]).fails_with("already in cluster");

    let dir = tempfile::tempdir().unwrap();
    let cluster = candidates(dir.path(), 3);
    let (addresses, whole) = (cluster.addresses().join(","), fs::read(&file).unwrap());
    let mut flipped = whole.clone();
    flipped[whole.len() - 20] ^= 1;
    for (bytes, words) in [
        (&flipped[..], "a checksum is wrong"),
        (&whole[..whole.len() - 9], "cut short"),
        (&[7; 100], "its header is garbled"),
    ] {
        fs::write(&bad, bytes).unwrap();
        tessel(&["restore", text(&bad), "--check"]).fails_with(words);
        tessel(&["restore", text(&bad), &addresses]).fails_with(words);
    }
    tessel(&["restore", text(&file), &addresses]).ok();
    assert_eq!(tessel(&["get", "dock", "--address", &addresses]).ok(), "7");

    rig.node_mut(0).kill();
    rig.node_mut(1).kill();
    let none = rig.dir.path().join("none");
    rig.tessel(&["backup", text(&none), "--timeout", "1"]).fails_with("is not served");
    assert!(!none.exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_that_meets_a_dying_leader_is_right_or_leaves_no_file() {
    let mut rig = Rig::new(4);
    let ledger = Ledger::start(&rig.addresses()).await;
    ledger.register(&rig.worker(0).await).await;
    let (dir, mut backups) = (tempfile::tempdir().unwrap(), Vec::new());
    for round in 0..8 {
        ledger.expect_progress();
        let (file, before) = (dir.path().join(round.to_string()), ledger.acknowledged());
        let mut backup = command(&["backup", text(&file), "-a", &rig.addresses().join(",")]);
        let mut backup = backup.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        // The delay grows each round, so that the kill hits the backup's survey, its cut and its
        // reading.
        thread::sleep(Duration::from_millis(3 * round as u64));
        rig.node_mut(round % 4).restart().unwrap();
        assert_eq!(backup.wait().unwrap().success(), file.exists());
        backups.extend(file.exists().then(|| (file, before, ledger.acknowledged())));
        rig.settle();
    }
    ledger.audit(&rig.worker(0).await).await;
    assert!(!backups.is_empty());
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), backups.len(), "a draft was left");

    for (file, before, after) in backups {
        let dir = tempfile::tempdir().unwrap();
        let up = Up::with_flags(dir.path(), 1, &["--restore", text(&file)]);
        let auditor = Tessel::connect(up.addresses()).await.unwrap();
        Ledger::audit_restored(&auditor, &before, &after).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_raises_its_limit_on_files_and_leaves_none_when_it_is_stopped() {
    let (data, out) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let cluster = Plan { hosts: Some(24), ..Plan::new(BINARY, data.path(), 1) }.start().unwrap();
    let address = cluster.node(0).address();
    let worker = Tessel::connect(address).await.unwrap();
    let mut ballast = Vec::new();
    for _ in 0..40 {
        ballast.push(worker.var("x".repeat(500_000)).await.unwrap());
    }
    let back_up = |name| {
        let mut shell = std::process::Command::new("sh");
        shell.args(["-c", r#"ulimit -Sn 20 && exec "$@""#, "sh", BINARY, "backup", name]);
        crate::rig::Process::start(shell.args(["--timeout", "50", "-a", address]).current_dir(&out))
    };
    let files = || Vec::from_iter(fs::read_dir(&out).unwrap().map(|it| it.unwrap().path()));
    let stopped = back_up("first");
    crate::rig::eventually("it writes", || files().pop());
    crate::rig::signal(stopped.pid(), rustix::process::Signal::TERM);
    stopped.output();
    back_up("second").ok();
    assert!(files().iter().all(|it| it.extension().is_none()), "{:?}", files());
}

#[test]
fn a_restore_that_does_not_fit_in_memory_is_refused_and_changes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let args = vec!["--memory-limit".into(), "128MiB".into()];
    let plan = Plan { args, ..Plan::new(BINARY, dir.path(), 1) };
    let (mut cluster, file) = (plan.lay_out().unwrap(), dir.path().join("dump"));
    cluster.node_mut(0).restart().unwrap();
    let restore = |cells: usize| {
        let value = "x".repeat(100_000);
        let cell = |n| format!(r#"{{"create":"1.a.{n}","kind":"cell","value":"{value}"}}"#);
        let cells = Vec::from_iter((1..=cells).map(cell)).join("\n");
        let start = r#"{"tessel_dump":1,"cluster":"07","taken_at":0}"#;
        fs::write(&file, format!("{start}\n{cells}\n{{\"end\":true}}")).unwrap();
        tessel(&["restore", text(&file), cluster.node(0).address(), "--timeout", "90"])
    };
    restore(1600).fails_with("too little memory");
    restore(10).ok();
}
