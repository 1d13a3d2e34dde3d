//! A transaction has one outcome and its caller learns it, whatever is cut off meanwhile (P3).
//!
//! The worker's node has no replica of hosts 1 and 2. Pausing nodes 3 and 4 between a body and its
//! commit leaves host 1 served, and host 2 with a leader that can log but has no majority. So the
//! commit is sent, and stays undecided for as long as a test likes.

use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Once, OnceLock};
use std::time::Duration;

use tessel::{Attempt, DoubtId, Error, Failure, HostId, NodeId, Outcome, TVar, Tessel, Tx};
use tessel_launch::Node;
use tessel_wire::limits;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::rig::{Rig, freeze, in_time, read};

const FOLLOWERS: std::ops::Range<usize> = 2..4;
const GATEWAY: usize = 4;
/// Long enough for a commit to be answered, if it could be.
const A_WHILE: Duration = Duration::from_millis(500);

/// A cluster, a worker of its last node, and a variable on each of hosts 1 and 2.
async fn scene() -> (Rig, Tessel, [TVar<i64>; 2]) {
    let rig = Rig::new(5);
    let worker = rig.worker(GATEWAY).await;
    let map = worker.map().await.unwrap();
    assert_eq!(map.hosts[&HostId(1)], [1, 2, 3].map(NodeId));
    assert_eq!(map.hosts[&HostId(2)], [2, 3, 4].map(NodeId));
    let var = async |host| worker.on(HostId(host)).var(0).await.unwrap();
    let vars = [var(1).await, var(2).await];
    (rig, worker, vars)
}

async fn increment(tx: &Tx, vars: &[TVar<i64>]) -> Attempt<()> {
    let values = tx.read_many(vars).await?;
    vars.iter().zip(values).try_for_each(|(var, value)| var.write(tx, value + 1))
}

async fn values(rig: &Rig, vars: &[TVar<i64>; 2]) -> [i64; 2] {
    let reader = rig.worker(0).await;
    [read(&reader, &vars[0]).await, read(&reader, &vars[1]).await]
}

/// Pauses the followers at the end of a body's first run.
struct Trap {
    pids: Vec<u32>,
    once: Once,
    sprung: Notify,
}

impl Trap {
    fn new(rig: &Rig) -> Self {
        let pids = rig.nodes()[FOLLOWERS].iter().filter_map(Node::pid).collect();
        Self { pids, once: Once::new(), sprung: Notify::new() }
    }

    async fn increment(&self, tx: &Tx, vars: &[TVar<i64>]) -> Attempt<()> {
        increment(tx, vars).await?;
        self.once.call_once(|| {
            self.pids.iter().for_each(|&pid| freeze(pid));
            self.sprung.notify_one();
        });
        Ok(())
    }

    async fn until_stuck(&self) {
        self.sprung.notified().await;
        sleep(A_WHILE).await;
    }
}

fn resume_followers(rig: &mut Rig) {
    rig.nodes()[FOLLOWERS].iter().for_each(Node::resume);
    rig.settle();
}

/// Increments `vars`, killing the worker's node while the commit is undecided.
async fn lose_the_gateway_in_mid_commit(rig: &mut Rig, worker: &Tessel, vars: &[TVar<i64>]) {
    let trap = Trap::new(rig);
    let mut call = pin!(worker.atomically(async |tx| trap.increment(tx, vars).await));
    tokio::select! {
        early = &mut call => panic!("a commit was answered without a majority: {early:?}"),
        () = trap.until_stuck() => rig.node_mut(GATEWAY).kill(),
    }
    tokio::select! {
        early = &mut call => panic!("the call gave up while its outcome was unknown: {early:?}"),
        () = sleep(A_WHILE) => resume_followers(rig),
    }
    in_time(call).await.unwrap();
    assert_ne!(worker.node(), rig.node(GATEWAY).id());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_whose_node_dies_in_a_one_host_commit_learns_the_outcome_elsewhere() {
    let (mut rig, worker, vars) = scene().await;
    lose_the_gateway_in_mid_commit(&mut rig, &worker, &vars[1..]).await;
    assert_eq!(values(&rig, &vars).await, [0, 1]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_whose_node_dies_in_a_cross_host_commit_learns_the_outcome_elsewhere() {
    let (mut rig, worker, vars) = scene().await;
    lose_the_gateway_in_mid_commit(&mut rig, &worker, &vars).await;
    assert_eq!(values(&rig, &vars).await, [1, 1]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn why_says_to_ask_again_while_a_creation_is_undecided() {
    let (mut rig, worker, vars) = scene().await;
    let (trap, made) = (Trap::new(&rig), OnceLock::new());
    let mut call = pin!(worker.atomically(async |tx| {
        let var = tx.on(HostId(1)).var(0)?;
        made.get_or_init(|| var.id());
        trap.increment(tx, &vars[1..]).await.map(|()| var)
    }));
    tokio::select! {
        early = &mut call => panic!("a commit was answered without a majority: {early:?}"),
        () = trap.until_stuck() => {}
    }
    rig.tessel(&["why", &made.get().unwrap().to_string()]).fails_with("ask again");
    resume_followers(&mut rig);
    let var = in_time(call).await.unwrap();
    // A read waits until the host has heard the decision.
    assert_eq!(read(&rig.worker(0).await, &var).await, 0);
    assert_eq!(rig.tessel(&["why", "--json", &var.id().to_string()]).json()["state"], "live");
}

/// Makes more commits for a host without a majority than one connection has room for, and then one for
/// another host. Each of them must be applied exactly if its call succeeds.
async fn fill_a_connection_with_commits(kills_gateway: bool) {
    const CALLS: usize = limits::OPEN_REQUESTS + 1000;
    let (mut rig, worker, [read_only, on_host_two]) = scene().await;
    let counter = worker.on(HostId(2)).counter(0).await.unwrap();
    let other = worker.on(HostId(1)).var(0).await.unwrap();
    rig.nodes()[FOLLOWERS].iter().filter_map(Node::pid).for_each(freeze);
    let (mut calls, bodies) = (JoinSet::new(), Arc::new(AtomicUsize::new(0)));
    for _ in 0..CALLS {
        let (worker, bodies) = (worker.clone(), bodies.clone());
        let (read_only, counter) = (read_only.clone(), counter.clone());
        calls.spawn(async move {
            let body = async move |tx: &Tx| {
                // A commit that reads is admitted at once. But host 1 could settle its outcome alone.
                if !kills_gateway {
                    read_only.read(tx).await?;
                }
                bodies.fetch_add(1, Ordering::Relaxed);
                counter.add(tx, 1)
            };
            worker.atomically(body).await
        });
    }
    in_time(async {
        while bodies.load(Ordering::Relaxed) < limits::OPEN_REQUESTS {
            sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    if kills_gateway {
        rig.node_mut(GATEWAY).kill();
    }
    in_time(worker.atomically(async |tx| other.write(tx, 1))).await.unwrap();
    resume_followers(&mut rig);
    let mut applied = 0;
    for result in in_time(calls.join_all()).await {
        match result {
            Ok(()) => applied += 1,
            Err(error) => assert!(matches!(error, Error::Unreachable(_)), "{error}"),
        }
    }
    // This waits until the worker's node has heard that host 2 is served again.
    read(&worker, &on_host_two).await;
    let count = in_time(worker.atomically(async |tx| counter.get(tx).await)).await.unwrap();
    assert_eq!(count, applied);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_that_are_handed_back_in_an_outage_are_applied_at_most_once() {
    fill_a_connection_with_commits(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_that_are_in_doubt_for_a_whole_outage_stop_no_other_call() {
    fill_a_connection_with_commits(true).await;
}

async fn leave_in_doubt(rig: &Rig, worker: &Tessel, vars: &[TVar<i64>]) -> DoubtId {
    let trap = Trap::new(rig);
    let call =
        worker.atomically_until(trap.until_stuck(), async |tx| trap.increment(tx, vars).await);
    match in_time(call).await {
        Err(Failure::InDoubt(doubt)) => doubt,
        other => panic!("expected InDoubt, not {other:?}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_left_in_doubt_resolves_to_what_happened_even_after_a_restart() {
    let (mut rig, worker, vars) = scene().await;
    let doubt = leave_in_doubt(&rig, &worker, &vars).await;
    let (id, node) = (doubt.to_string(), rig.node(0).address());
    rig.tessel(&["resolve", &id, "--timeout", "1", "--address", node]).fails_with("still unknown");

    resume_followers(&mut rig);
    let committed = in_time(worker.resolve(&doubt)).await.unwrap() == Outcome::Committed;
    assert_eq!(values(&rig, &vars).await, [i64::from(committed); 2]);

    worker.close().await;
    rig.kill_all();
    rig.start().unwrap();
    assert_eq!(rig.tessel(&["resolve", &id, "--json"]).json()["committed"], committed);
    assert_eq!(values(&rig, &vars).await, [i64::from(committed); 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_reached_one_host_of_two_resolves_to_not_applied() {
    let (mut rig, worker, vars) = scene().await;
    // Host 2's leader logs its yes, but no follower lives to read it, and the leader loses its
    // disk.
    let doubt = leave_in_doubt(&rig, &worker, &vars).await;
    rig.kill_all();
    std::fs::remove_dir_all(rig.node(1).dir()).unwrap();
    rig.start().unwrap();
    assert_eq!(in_time(worker.resolve(&doubt)).await.unwrap(), Outcome::NotApplied);
    assert_eq!(values(&rig, &vars).await, [0, 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_host_without_a_majority_is_unreachable_and_nothing_is_applied() {
    let (mut rig, worker, vars) = scene().await;
    for index in 1..4 {
        rig.node_mut(index).kill();
    }
    let outcome = in_time(worker.atomically(async |tx| increment(tx, &vars).await)).await;
    assert!(matches!(outcome, Err(Error::Unreachable(HostId(1 | 2)))), "{outcome:?}");
    rig.start().unwrap();
    assert_eq!(values(&rig, &vars).await, [0, 0]);
}

#[test]
fn retrying_on_a_closed_connection_does_not_starve_the_runtime() {
    let rig = Rig::new(1);
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let worker = runtime().block_on(rig.worker(0));
    runtime().block_on(async {
        let bystander = tokio::spawn(async {});
        for _ in 0..10_000 {
            assert!(matches!(worker.var(0).await, Err(Error::Closed)));
        }
        assert!(bystander.is_finished());
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deadline_that_passes_while_parked_is_a_timeout_and_nothing_is_applied() {
    let (rig, worker, vars) = scene().await;
    let call = worker.atomically_within(A_WHILE, async |tx| {
        increment(tx, &vars).await?;
        tx.check(vars[0].read(tx).await? > 1)
    });
    let outcome = in_time(call).await;
    assert!(matches!(outcome, Err(Failure::NotApplied(Error::Timeout))), "{outcome:?}");
    in_time(worker.atomically(async |tx| vars[0].write(tx, 5))).await.unwrap();
    assert_eq!(values(&rig, &vars).await, [5, 0]);
}
