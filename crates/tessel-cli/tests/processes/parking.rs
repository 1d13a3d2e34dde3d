//! Waiting costs almost nothing. CPU time, unlike speed, means the same on a busy machine.

use std::time::Duration;

use tessel::{Reason, Tx};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::rig::{Rig, in_time};

const PARKS: u64 = 1000;
const WATCHED: Duration = Duration::from_secs(3);

#[tokio::test]
async fn a_parked_process_and_nodes_full_of_parks_use_almost_no_cpu() {
    let mut rig = Rig::new(3);
    rig.settle();
    let worker = rig.worker(0).await;
    let (gate, jobs) = (worker.var(false).await.unwrap(), worker.bag::<u32>().await.unwrap());
    let mut watcher = rig.tessel(&["watch", &jobs.id().to_string()]);
    watcher.line();
    let mut parks = JoinSet::new();
    for _ in 0..PARKS {
        let (worker, gate, jobs) = (worker.clone(), gate.clone(), jobs.clone());
        parks.spawn(async move {
            let job = async |tx: &Tx| jobs.take(tx).await.map(drop);
            let open = async |tx: &Tx| tx.check(gate.read(tx).await?);
            worker.atomically(async |tx| tx.or_else(job, open).await.map(|()| tx.reason())).await
        });
    }
    in_time(async {
        while worker.status().await.unwrap().gateway.parked <= PARKS {
            sleep(Duration::from_millis(10)).await;
        }
    })
    .await;

    let pid = watcher.pid();
    let used = || (rig.cpu_time(), tessel_launch::Usage::of(pid).cpu_time);
    let before = used();
    sleep(WATCHED).await;
    let (nodes, process) = (used().0 - before.0, used().1 - before.1);
    assert!(nodes < WATCHED * 3 / 20, "three nodes used {nodes:?}");
    assert!(process < WATCHED / 100, "a parked process used {process:?}");

    worker.atomically(async |tx| gate.write(tx, true)).await.unwrap();
    for reason in in_time(parks.join_all()).await {
        assert_eq!(reason.unwrap(), Reason::Woken);
    }
}

#[tokio::test]
async fn a_worker_that_is_only_parked_leaves_its_own_node_if_that_is_paused() {
    let mut rig = Rig::new(3);
    rig.settle();
    let (sleeper, other) = (rig.worker(0).await, rig.worker(1).await);
    let gate = other.var(false).await.unwrap();
    let parked = sleeper.atomically(async |tx| tx.check(gate.read(tx).await?));
    let open = async {
        while sleeper.status().await.unwrap().gateway.parked == 0 {
            sleep(Duration::from_millis(10)).await;
        }
        rig.node(0).pause();
        other.atomically(async |tx| gate.write(tx, true)).await
    };
    in_time(async { tokio::try_join!(parked, open) }).await.unwrap();
}
