//! A cluster in which machine `a` has nodes 1 and 2, and so a majority of every host, and machine `b`
//! has node 3.

use std::fs;
use std::time::Duration;

use serde_json::{Value, json};
use tessel::{HostId, TVar, Tessel};

use crate::ledger::Ledger;
use crate::replacements::{override_until_served, replace};
use crate::rig::{Rig, eventually, in_time, read};

fn two_machines() -> Rig {
    Rig::on_machines(&["a", "a", "b"])
}

fn status_once(rig: &Rig, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
    let status = || serde_json::from_slice(&rig.tessel(&["status", "--json"]).output().stdout);
    eventually(what, || status().ok().filter(&holds))
}

fn succeed(rig: &Rig, args: &[&str]) {
    eventually(args[0], || rig.tessel(args).output().status.success().then_some(()));
}

fn await_full_list(rig: &Rig, index: usize) {
    eventually("a node lists every node", || {
        let status = rig.tessel(&["status", "--json", "--address", rig.node(index).address()]);
        let status: Value = serde_json::from_slice(&status.output().stdout).ok()?;
        (status["nodes"].as_array()?.len() == rig.nodes().len()).then_some(())
    });
}

/// Destroys machine `a`, and follows "Recover from a lost majority" in `docs/recovery.md`.
fn lose_machine_a(rig: &mut Rig) {
    for index in [0, 1] {
        rig.node_mut(index).kill();
        fs::remove_dir_all(rig.node(index).dir()).unwrap();
    }
    for index in (2..rig.nodes().len()).chain([1]) {
        rig.node_mut(index).restart().unwrap();
    }
    await_full_list(rig, 2);
    override_until_served(rig, &["--gone", "1"]);
    succeed(rig, &["remove", "1", "--gone", "--no-wait"]);
}

/// Waits until the nodes on empty folders have asked for an operator, who must be told of the risk.
pub fn expect_refusal(rig: &Rig) {
    status_once(rig, "an operator is asked for", |now| {
        assert_ne!(now["healthy"], true, "a stale value was served");
        now["problems"].to_string().contains("only an operator can accept the loss")
    });
    let refusal = String::from_utf8(rig.tessel(&["override"]).output().stderr).unwrap();
    assert!(refusal.contains("one that `tessel status` does not list"), "{refusal}");
}

async fn write(worker: &Tessel, var: &TVar<i64>, value: i64) {
    in_time(async {
        while worker.atomically(async |tx| var.write(tx, value)).await.is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_acknowledged_commit_is_lost_with_the_machine_that_has_two_replicas() {
    let mut rig = two_machines();
    let ledger = Ledger::start(&rig.addresses()).await;
    ledger.expect_progress();
    rig.node_mut(2).kill();
    // Time for machine `a` to elect leaders of its own, and to acknowledge whatever it is going to.
    tokio::time::sleep(Duration::from_secs(2)).await;
    lose_machine_a(&mut rig);
    ledger.expect_progress();
    ledger.audit(&rig.worker(2).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commits_wait_for_the_second_machine_until_an_operator_gives_it_up() {
    let mut rig = two_machines();
    let status = status_once(&rig, "it is healthy", |now| now["healthy"] == true);
    assert_eq!(status["hosts"][1]["stopped_by_loss_of"], json!(["a", "b"]));
    let words = rig.tessel(&["status"]).ok();
    assert!(words.contains("is healthy, but would not survive the loss of one machine"), "{words}");
    assert!(
        words.contains("One machine's loss (a or b) would stop hosts 0, 1, 2 and 3"),
        "{words}"
    );

    let worker = rig.worker(0).await;
    let var = worker.on(HostId(1)).var(0).await.unwrap();
    for (value, gives_up) in [(1, false), (2, true)] {
        rig.node_mut(2).kill();
        let advice = "Commits to hosts 1, 2 and 3 wait for a second machine";
        status_once(&rig, "commits wait", |now| now["problems"].to_string().contains(advice));
        let early = tokio::time::timeout(Duration::from_secs(1), write(&worker, &var, -1)).await;
        assert!(early.is_err(), "one machine acknowledged a commit");
        match gives_up {
            true => succeed(&rig, &["remove", "3", "--gone", "--no-wait"]),
            false => rig.node_mut(2).restart().unwrap(),
        }
        write(&worker, &var, value).await;
        assert_eq!(read(&worker, &var).await, value);
    }
}

/// The directory records the join on machine `a` alone, so only the joiner's own map remembers it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_machine_that_joined_during_an_outage_is_still_a_member_after_the_recovery() {
    let mut rig = two_machines();
    // The directory stores no map until the first change.
    succeed(&rig, &["drain", "2"]);
    succeed(&rig, &["undrain", "2"]);
    rig.node_mut(2).kill();
    let joiner = rig.add_node(&["--machine", "c"]).unwrap();
    let worker = rig.worker(joiner).await;
    let var = in_time(worker.on(HostId(4)).var(0)).await.unwrap();
    write(&worker, &var, 7).await;

    lose_machine_a(&mut rig);
    let is_removed =
        |now: &Value| now["nodes"][0]["standing"] == "gone" || now["nodes"][0]["node"] == 2;
    let status = status_once(&rig, "node 1 is removed", is_removed);
    assert!(
        status["nodes"].as_array().unwrap().iter().any(|node| node["machine"] == "c"),
        "{status}"
    );
    assert_eq!(read(&worker, &var).await, 7);
}

/// Node 3 is down while the node at index `heir` takes over its replicas and acknowledges a write, so
/// node 3 has neither the write nor the map. Then machine `a` loses its disks, and the heir is the last
/// to start again.
async fn lose_machine_a_after_a_repair(mut rig: Rig, heir: impl FnOnce(&mut Rig) -> usize) {
    rig.tessel(&["set", "stock", "7"]).ok();
    rig.node_mut(2).kill();
    let heir = heir(&mut rig);
    succeed(&rig, &["drain", "3"]);
    succeed(&rig, &["set", "stock", "8"]);
    rig.kill_all();
    for index in (0..rig.nodes().len()).filter(|&index| index != heir) {
        if index != 2 {
            fs::remove_dir_all(rig.node(index).dir()).unwrap();
        }
        rig.node_mut(index).restart().unwrap();
    }
    // Time to elect leaders without the heir, if they are going to.
    tokio::time::sleep(Duration::from_secs(3)).await;
    let get = |rig: &Rig| {
        let got = rig.tessel(&["get", "stock", "--timeout", "2"]).output();
        got.status.success().then(|| String::from_utf8(got.stdout).unwrap())
    };
    assert_eq!(get(&rig), None, "a stale value was served");
    rig.node_mut(heir).restart().unwrap();
    (0..heir).for_each(|index| await_full_list(&rig, index));
    expect_refusal(&rig);
    override_until_served(&rig, &[]);
    assert_eq!(eventually("it is served", || get(&rig)), "8");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_waits_for_the_node_that_has_the_only_map_of_a_repair() {
    let mut rig = two_machines();
    let heir = rig.add_node(&["--machine", "b"]).unwrap();
    // So that every host has its replica of machine `b` on node 3.
    succeed(&rig, &["drain", "4"]);
    lose_machine_a_after_a_repair(rig, |rig| {
        succeed(rig, &["undrain", "4", "--no-wait"]);
        heir
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_waits_for_a_node_that_joined_during_the_outage() {
    let join = |rig: &mut Rig| rig.add_node(&["--machine", "c"]).unwrap();
    lose_machine_a_after_a_repair(two_machines(), join).await;
}

/// Only the lost disks, and the replacement that is down, know that node 3's first folder is retired.
#[test]
fn a_recovery_does_not_begin_from_a_retired_folder() {
    let mut rig = two_machines();
    rig.tessel(&["set", "stock", "7"]).ok();
    let retired = replace(&mut rig, 2);
    succeed(&rig, &["set", "stock", "8"]);
    rig.kill_all();
    rig.nodes()[..2].iter().for_each(|node| fs::remove_dir_all(node.dir()).unwrap());
    let latest = rig.node(2).dir().with_extension("latest");
    fs::rename(rig.node(2).dir(), &latest).unwrap();
    fs::rename(retired, rig.node(2).dir()).unwrap();
    (0..3).for_each(|index| rig.node_mut(index).restart().unwrap());
    expect_refusal(&rig);

    rig.node_mut(2).kill();
    fs::remove_dir_all(rig.node(2).dir()).unwrap();
    fs::rename(latest, rig.node(2).dir()).unwrap();
    rig.node_mut(2).restart().unwrap();
    await_full_list(&rig, 2);
    override_until_served(&rig, &[]);
    assert_eq!(rig.tessel(&["get", "stock"]).ok(), "8");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_is_replaced_beside_another_no_longer_counts_as_a_second_machine() {
    let mut rig = Rig::on_machines(&["a", "b", "c"]);
    rig.node_mut(1).kill();
    fs::remove_dir_all(rig.node(1).dir()).unwrap();
    rig.node_mut(1).set_flag("--machine", "a");
    rig.start().unwrap();
    status_once(&rig, "node 2 is on machine a", |now| now["nodes"][1]["machine"] == "a");

    let ledger = Ledger::start(&rig.addresses()).await;
    ledger.expect_progress();
    rig.node_mut(2).kill();
    tokio::time::sleep(Duration::from_secs(2)).await;
    lose_machine_a(&mut rig);
    ledger.expect_progress();
    ledger.audit(&rig.worker(2).await).await;
}
