//! A node whose wall clock is corrected while it runs.

use std::time::{Duration, SystemTime};

use tessel::Tessel;
use tessel_launch::Plan;
use tessel_torture::Shim;

use crate::feed::{await_progress, now, stop};
use crate::moments::restored;
use crate::rig::{BINARY, PATIENCE, in_time, tessel, text};

#[tokio::test]
async fn a_timer_follows_the_wall_clock_when_that_is_set() {
    let dir = tempfile::tempdir().unwrap();
    let shim = Shim::install(dir.path()).unwrap();
    let plan = Plan { env: shim.env(), ..Plan::new(BINARY, dir.path().join("cluster"), 1) };
    let cluster = plan.start().unwrap();
    let tessel = Tessel::connect(cluster.addresses()).await.unwrap();
    let queue = tessel.queue::<u32>().await.unwrap();
    let due = SystemTime::now() + Duration::from_secs(3600);
    tessel.atomically(async |tx| queue.put_later(tx, 7, due)).await.unwrap();

    shim.set_wall_clock(cluster.node(0).pid().unwrap(), 7200).unwrap();
    assert_eq!(in_time(tessel.atomically(async |tx| queue.pop(tx).await)).await.unwrap(), 7);
}

#[tokio::test]
async fn a_delay_and_a_lease_ignore_the_wall_clock() {
    let dir = tempfile::tempdir().unwrap();
    let shim = Shim::install(dir.path()).unwrap();
    let plan = Plan { env: shim.env(), ..Plan::new(BINARY, dir.path().join("cluster"), 1) };
    let cluster = plan.start().unwrap();
    let tessel = Tessel::connect(cluster.addresses()).await.unwrap();
    let (jobs, hour) = (tessel.work_queue::<u32>(3).await.unwrap(), Duration::from_secs(3600));
    let arm = tessel.atomically(async |tx| {
        jobs.put(tx, 1)?;
        let lease = jobs.claim(tx, hour).await?.lease;
        jobs.put_later(tx, 3, SystemTime::now() + hour + hour / 2)?;
        Ok((lease, jobs.put_later(tx, 2, hour)?))
    });
    let (lease, delay) = arm.await.unwrap();

    // By the wall clock, the dated job would be the last of the three.
    shim.set_wall_clock(cluster.node(0).pid().unwrap(), 7200).unwrap();
    let claim = in_time(tessel.atomically(async |tx| jobs.claim(tx, hour).await)).await.unwrap();
    assert_eq!(claim.job.ok(), Some(3));
    assert!(tessel.atomically(async |tx| delay.cancel(tx).await).await.unwrap());
    tessel.atomically(async |tx| lease.finish(tx).await).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_wrong_clock_ends_no_restored_delay() {
    let dir = tempfile::tempdir().unwrap();
    let (shim, folder) = (Shim::install(dir.path()).unwrap(), dir.path().join("folder"));
    let plan = Plan {
        env: shim.env(),
        timeout: PATIENCE,
        ..Plan::new(BINARY, dir.path().join("cluster"), 2)
    };
    let cluster = plan.start().unwrap();
    // Each host of two nodes has one replica, so the wrong clock stays that of host 2.
    shim.set_wall_clock(cluster.node(1).pid().unwrap(), 7200).unwrap();
    let address = cluster.node(0).address();
    let mut follower =
        tessel(&["backup", "--follow", text(&folder), "--timeout", "50", "-a", address]);
    follower.line();
    let worker = Tessel::connect(address).await.unwrap();
    let arm = worker.atomically(async |tx| {
        let timer = tx.bag::<u8>()?.put_later(tx, 1, Duration::from_secs(3600))?;
        tx.register("timer", &timer).await
    });
    arm.await.unwrap();
    stop(follower);

    let (_, (restored, _dir)) = restored(&folder, &[]).await;
    let dump = tessel(&["dump", "--timeout", "50", "-a", restored.node(0).address()]).ok();
    let mut lines =
        dump.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let left_us = lines.find_map(|line| line["delay_us"].as_u64());
    assert!(left_us.is_some_and(|it| (3000..=3600).contains(&(it / 1_000_000))), "{dump}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_clock_that_is_wrong_while_the_follower_is_away_spoils_no_moment() {
    const ERROR_S: u64 = 10;
    let dir = tempfile::tempdir().unwrap();
    let (shim, folder) = (Shim::install(dir.path()).unwrap(), dir.path().join("folder"));
    let plan = Plan::new(BINARY, dir.path().join("cluster"), 1);
    let cluster = Plan { env: shim.env(), timeout: PATIENCE, ..plan }.start().unwrap();
    let (address, pid) = (cluster.node(0).address(), cluster.node(0).pid().unwrap());
    let run = |args: &[&str]| tessel(&[args, &["--timeout", "50", "-a", address]].concat());
    let mut follower = run(&["backup", "--follow", text(&folder)]);
    follower.line();
    stop(follower);

    shim.set_wall_clock(pid, ERROR_S as i64).unwrap();
    run(&["set", "--create", "sold", "1"]).ok();
    let moment = now();
    shim.set_wall_clock(pid, 0).unwrap();
    tokio::time::sleep(Duration::from_secs(ERROR_S + 1)).await;
    let follower = run(&["backup", "--follow", text(&folder)]);
    await_progress(&folder);
    stop(follower);

    let has_sold = async |flags: &[&str]| {
        let (worker, _node) = restored(&folder, flags).await;
        !worker.names("sold").await.unwrap().is_empty()
    };
    assert!(has_sold(&[]).await);
    let refusal = tessel(&["restore", text(&folder), "--check", "--at", &moment]);
    refusal.fails_with("add `--trust-clocks` if they were right");
    assert!(!has_sold(&["--at", &moment, "--trust-clocks"]).await);
}
