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
