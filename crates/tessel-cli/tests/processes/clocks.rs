//! A node whose wall clock is corrected while it runs.

use std::time::{Duration, SystemTime};

use tessel::Tessel;
use tessel_launch::Plan;
use tessel_torture::Shim;

use crate::rig::{BINARY, in_time};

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
