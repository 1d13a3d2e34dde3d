//! A cluster in which machine `a` has nodes 1 and 2, and so a majority of every host, and machine `b`
//! has node 3.

use std::fs;
use std::time::Duration;

use serde_json::{Value, json};
use tessel::{HostId, TVar, Tessel};

use crate::ledger::Ledger;
use crate::rig::{Rig, eventually, in_time, read};

fn two_machines() -> Rig {
    Rig::on_machines(&["a", "a", "b"])
}

fn status_once(rig: &Rig, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
    eventually(what, || Some(rig.tessel(&["status", "--json"]).json()).filter(&holds))
}

fn succeed(rig: &Rig, args: &[&str]) {
    eventually(args[0], || rig.tessel(args).output().status.success().then_some(()));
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
    eventually("node 3 lists every node", || {
        let status = rig.tessel(&["status", "--json", "--address", rig.node(2).address()]).output();
        let status: Value = serde_json::from_slice(&status.stdout).ok()?;
        (status["nodes"].as_array()?.len() == rig.nodes().len()).then_some(())
    });
    eventually("every host is served again", || {
        let order = ["override", "--gone", "1", "--accept-data-loss"];
        let refusal = String::from_utf8(rig.tessel(&order).output().stderr).unwrap();
        if let Some((_, processes)) = refusal.trim_end().rsplit_once("--stopped ") {
            rig.tessel(&[&order[..], &["--stopped", processes]].concat()).output();
        }
        rig.survey().ok().filter(|survey| survey.is_served())
    });
    succeed(rig, &["remove", "1", "--gone", "--no-wait"]);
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
