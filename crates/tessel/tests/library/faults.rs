//! Workers whose connections and nodes fail: one outcome, and the caller learns it.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::time::{Duration, Instant};

use futures_util::future::{join_all, try_join_all};
use tempfile::TempDir;
use tessel::{
    DoubtId, Error, Failure, HostId, NodeId, NodeOptions, Outcome, Reason, TVar, Tessel, Tx,
};
use tessel_launch::Claim;
use tokio::join;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::support::*;

/// A worker behind a [`Cable`], a worker that connects directly, and a variable on each of two
/// hosts.
async fn cabled(cluster: &Cluster) -> (Cable, Tessel, Tessel, [TVar<u32>; 2]) {
    cluster.settle().await;
    let cable = Cable::to(cluster.address(0)).await;
    let (behind, direct) =
        (Tessel::connect(&cable.address).await.unwrap(), cluster.worker(1).await);
    let vars = [behind.var(0).await.unwrap(), direct.var(0).await.unwrap()];
    (cable, behind, direct, vars)
}

/// The folder and port of a lone node, that node, a cable to it, and a worker behind the cable.
async fn lone_node_behind(
    lay: impl AsyncFnOnce(String) -> Cable,
) -> ((TempDir, Vec<Claim>), Tessel, Cable, Tessel) {
    let (folder, port) = (tempfile::tempdir().unwrap(), Claim::any(1).unwrap());
    let node = NodeOptions::new(folder.path()).listen(port[0].address()).open().await.unwrap();
    let cable = lay(port[0].address()).await;
    let behind = Tessel::connect(&cable.address).await.unwrap();
    ((folder, port), node, cable, behind)
}

#[tokio::test]
async fn a_commit_whose_request_or_answer_is_lost_applies_once() {
    let cluster = Cluster::start();
    for (flow, hosts) in
        [Flow::RequestsOnly, Flow::Nothing].into_iter().flat_map(|it| [(it, 1), (it, 2)])
    {
        let (cable, behind, direct, vars) = cabled(&cluster).await;
        let attempts = behind.atomically(async |tx| {
            for var in &vars[..hosts] {
                var.modify(tx, |n| n + 1).await?;
            }
            cable.allow(flow);
            Ok(tx.attempt())
        });
        assert_eq!(in_time(attempts).await.unwrap() > 1, flow == Flow::Nothing);
        for var in &vars[..hosts] {
            assert_eq!(get(&direct, var).await, 1);
        }
    }
}

/// The worker's pings wait behind the value for longer than it allows a node to answer them. There is
/// no other node for it to move to.
#[tokio::test]
async fn a_large_value_crosses_a_slow_link_each_way_while_another_call_is_parked() {
    let (_place, node, cable, behind) = lone_node_behind(Cable::to).await;
    let (flag, var) = (node.var(false).await.unwrap(), node.var(String::new()).await.unwrap());
    let wait = behind.atomically(async |tx| tx.check(flag.read(tx).await?));
    let transfer = async {
        parked(&node, 1).await;
        cable.allow(Flow::Slow);
        let value = "x".repeat(1_000_000);
        set(&behind, &var, value.clone()).await;
        assert!(get(&behind, &var).await == value);
        set(&node, &flag, true).await;
    };
    in_time(async { join!(wait, transfer) }).await.0.unwrap();
}

/// The answer to the large read takes several seconds to cross the link. On a busy machine a wakeup may
/// get ahead of it by chance, so there are three rounds.
#[tokio::test]
async fn a_wakeup_overtakes_a_large_answer_on_a_slow_link() {
    for _ in 0..3 {
        let took = delay_of_wakeup_beside_a_large_read().await;
        assert!(took.as_secs() < 1, "the wakeup waited behind the large answer, for {took:?}");
    }
}

async fn delay_of_wakeup_beside_a_large_read() -> Duration {
    let (_place, node, cable, behind) = lone_node_behind(Cable::to).await;
    let flag = node.var(false).await.unwrap();
    let vars = try_join_all((0..4).map(|_| node.var("x".repeat(1_000_000)))).await.unwrap();
    let wait = behind.atomically(async |tx| {
        let began = Instant::now();
        tx.check(flag.read(tx).await?)?;
        Ok(began)
    });
    let commit = async {
        parked(&node, 1).await;
        cable.allow(Flow::Slow);
        let read =
            behind.atomically(async |tx| try_join_all(vars.iter().map(|var| var.read(tx))).await);
        let raise = async {
            sleep(2 * A_WHILE).await;
            set(&node, &flag, true).await;
            Instant::now()
        };
        join!(read, raise).1
    };
    let (rerun, committed) = in_time(async { join!(wait, commit) }).await;
    rerun.unwrap().saturating_duration_since(committed)
}

/// The call has read the flag, and parks just after a large commit has left.
#[tokio::test]
#[should_panic(expected = "the park waited behind the large commit")]
async fn known_issue_a_park_overtakes_a_large_commit_on_a_slow_link() {
    let (_place, node, cable, behind) = lone_node_behind(Cable::to).await;
    let (flag, bag) = (behind.var(false).await.unwrap(), behind.bag::<String>().await.unwrap());
    let (has_read, has_sent) = (Notify::new(), Notify::new());
    let wait = behind.atomically(async |tx| {
        let began = Instant::now();
        if tx.reason() == tessel::Reason::First && !flag.read(tx).await? {
            has_read.notify_one();
            has_sent.notified().await;
            return tx.retry();
        }
        Ok(began)
    });
    let send = async {
        has_read.notified().await;
        cable.allow(Flow::Slow);
        let fill = behind
            .atomically(async |tx| (0..4).try_for_each(|_| bag.put(tx, "x".repeat(1_000_000))));
        let raise = async {
            sleep(2 * A_WHILE).await;
            has_sent.notify_one();
            set(&node, &flag, true).await;
            Instant::now()
        };
        join!(fill, raise).1
    };
    let (rerun, committed) = in_time(async { join!(wait, send) }).await;
    let took = rerun.unwrap().saturating_duration_since(committed);
    assert!(took.as_secs() < 1, "the park waited behind the large commit, for {took:?}");
}

/// There is no other node for the worker to move to.
#[tokio::test]
#[should_panic(expected = "the large value did not get through")]
async fn known_issue_a_worker_is_served_on_a_path_that_loses_large_packets() {
    let (_place, node, _cable, behind) = lone_node_behind(Cable::that_loses_large_packets).await;
    let var = node.var(String::new()).await.unwrap();
    set(&behind, &var, "x".into()).await;
    let write = async |tx: &Tx| var.write(tx, "x".repeat(10_000));
    let written = tokio::time::timeout(10 * A_WHILE, behind.atomically(write)).await;
    assert!(written.is_ok(), "the large value did not get through");
}

#[tokio::test]
async fn a_doubt_is_resolved_truly_by_anyone_and_any_number_of_times() {
    let cluster = Cluster::start();
    for (flow, outcome) in
        [(Flow::RequestsOnly, Outcome::Committed), (Flow::Nothing, Outcome::NotApplied)]
    {
        let (cable, behind, direct, vars) = cabled(&cluster).await;
        cable.allow(flow);
        let write = async |tx: &Tx| vars.iter().try_for_each(|var| var.write(tx, 1));
        let result = behind.atomically_until(sleep(A_WHILE / 10), write).await;
        let Err(Failure::InDoubt(id)) = result else { panic!("{result:?}") };
        if outcome == Outcome::Committed {
            eventually(async || get(&direct, &vars[0]).await == 1).await;
        }
        let id: DoubtId = id.to_string().parse().unwrap();
        for asker in [&direct, &behind, &direct] {
            assert_eq!(in_time(asker.resolve(&id)).await.unwrap(), outcome);
        }
        for var in &vars {
            assert_eq!(get(&direct, var).await, u32::from(outcome == Outcome::Committed));
        }
    }
}

#[tokio::test]
async fn a_parked_worker_outlives_its_node_and_is_woken_only_by_the_change() {
    let mut cluster = Cluster::start();
    cluster.settle().await;
    let (waiter, waker) = (cluster.worker(0).await, cluster.worker(1).await);
    let (flag, wakes) = (waiter.var(false).await.unwrap(), AtomicU32::new(0));
    let wait = waiter.atomically(async |tx| {
        let raised = flag.read(tx).await?;
        wakes.fetch_add(u32::from(tx.reason() == Reason::Woken && !raised), SeqCst);
        tx.check(raised)
    });
    let disturb = async {
        parked(&waiter, 1).await;
        cluster.stop(0);
        parked(&waiter, 1).await;
        assert_ne!(waiter.node(), NodeId(1));
        sleep(A_WHILE).await;
        set(&waker, &flag, true).await;
    };
    in_time(async { join!(wait, disturb) }).await.0.unwrap();
    assert_eq!(wakes.into_inner(), 0);
}

#[tokio::test]
async fn a_worker_parked_through_a_remote_node_that_falls_silent_is_woken_through_another() {
    let cluster = Cluster::start();
    cluster.settle().await;
    let cable = Cable::to(cluster.address(0)).await;
    let (waiter, waker) = (Tessel::connect(&cable.address).await.unwrap(), cluster.worker(1).await);
    let flag = waker.var(false).await.unwrap();
    let wait = waiter.atomically(async |tx| {
        tx.check(flag.read(tx).await?)?;
        Ok(tx.reason())
    });
    let disturb = async {
        parked(&waiter, 1).await;
        cable.allow(Flow::Nothing);
        set(&waker, &flag, true).await;
    };
    assert_eq!(in_time(async { join!(wait, disturb) }).await.0.unwrap(), Reason::Woken);
}

#[tokio::test]
async fn a_worker_that_had_to_move_goes_back_to_its_node() {
    let mut cluster = Cluster::start();
    cluster.settle().await;
    let worker = cluster.worker(0).await;
    let var = worker.var(1).await.unwrap();
    cluster.stop(0);
    assert_eq!(in_time(get(&worker, &var)).await, 1);
    assert_ne!(worker.node(), NodeId(1));
    cluster.restart(0);
    eventually(async || get(&worker, &var).await == 1 && worker.node() == NodeId(1)).await;
}

#[tokio::test]
async fn a_worker_does_not_take_another_cluster_at_its_address_for_its_own() {
    let mut cluster = Cluster::start();
    cluster.settle().await;
    let (worker, folder) = (cluster.worker(0).await, tempfile::tempdir().unwrap());
    let var = worker.var(1).await.unwrap();
    cluster.stop(0);
    let impostor = tessel::NodeOptions::new(folder.path()).listen(cluster.address(0));
    let _impostor = impostor.open().await.unwrap();
    for value in 2..50 {
        in_time(set(&worker, &var, value)).await;
        sleep(A_WHILE / 3).await;
        assert_eq!(in_time(get(&worker, &var)).await, value);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_acknowledged_commit_and_no_other_survives_restarts_under_load() {
    let mut cluster = Cluster::start();
    cluster.settle().await;
    let workers = join_all((0..6).map(|worker| cluster.worker(worker % 3))).await;
    let (var, counter) = (workers[0].var(0).await.unwrap(), workers[1].counter(0).await.unwrap());
    let bag = workers[2].bag::<()>().await.unwrap();
    let (acknowledged, done) = (AtomicU32::new(0), AtomicBool::new(false));
    let step = async |tx: &Tx| {
        var.modify(tx, |n| n + 1).await.and(counter.add(tx, 1)).and(bag.put(tx, ()))
    };
    let load = join_all(workers.iter().map(async |worker| {
        while !done.load(SeqCst) {
            match worker.atomically(step).await {
                Ok(()) => _ = acknowledged.fetch_add(1, SeqCst),
                Err(error) => assert!(matches!(error, Error::Unreachable(_)), "{error}"),
            }
        }
    }));
    let progress = async || {
        let target = acknowledged.load(SeqCst) + 30;
        eventually(async || acknowledged.load(SeqCst) >= target).await;
    };
    let faults = async {
        for node in 0..3 {
            progress().await;
            cluster.stop(node);
            progress().await;
            cluster.restart(node);
            cluster.settle().await;
        }
        (0..3).for_each(|node| cluster.stop(node));
        (0..3).for_each(|node| cluster.restart(node));
        progress().await;
        done.store(true, SeqCst);
    };
    in_time(async { join!(load, faults) }).await;
    let totals = workers[0].atomically(async |tx| {
        Ok([var.read(tx).await?, counter.get(tx).await? as u32, bag.len(tx).await? as u32])
    });
    assert_eq!(totals.await.unwrap(), [acknowledged.into_inner(); 3]);
}

#[tokio::test]
async fn a_host_with_no_replica_running_is_unreachable_and_nothing_applies() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let here =
        tessel::NodeOptions::new(folders[0].path()).listen("127.0.0.1:0").open().await.unwrap();
    let join = || tessel::NodeOptions::new(folders[1].path()).join(here.address().unwrap()).open();
    let there = join().await.unwrap();
    let vars = [here.var(0).await.unwrap(), there.var(0).await.unwrap()];
    there.close().await;

    let read = in_time(here.atomically(async |tx| vars[1].read(tx).await)).await;
    assert!(matches!(read, Err(Error::Unreachable(HostId(2)))), "{read:?}");
    let write = async |tx: &Tx| vars.iter().try_for_each(|var| var.write(tx, 1));
    let write = in_time(here.atomically(write)).await;
    assert!(matches!(write, Err(Error::Unreachable(HostId(2)))), "{write:?}");

    let there = join().await.unwrap();
    assert_eq!((get(&there, &vars[0]).await, get(&there, &vars[1]).await), (0, 0));
}
