//! Nodes die, pause, and come back with their own disk, an old one or none.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;
use tessel::status::Role;
use tessel::{HostId, NodeId, Tessel};
use tessel_launch::Survey;

use crate::ledger::Ledger;
use crate::rig::{PATIENCE, Process, Rig, Up, eventually, in_time, read, signal};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killing_every_process_in_mid_load_loses_nothing_and_leaves_nothing_partial() {
    let dir = tempfile::tempdir().unwrap();
    let mut up = Up::start(dir.path(), 5);
    for _ in 0..3 {
        let ledger = Ledger::start(&up.addresses()).await;
        ledger.expect_progress();
        // The processes are frozen first. Otherwise `up` would see the nodes die, and they would
        // see it die.
        signal(up.process.pid(), Signal::STOP);
        up.nodes.iter().for_each(|node| signal(node.pid, Signal::KILL));
        drop(up);
        ledger.stop();

        up = Up::start(dir.path(), 5);
        ledger.audit(&Tessel::connect(up.addresses()).await.unwrap()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn workers_carry_on_across_a_restart_of_the_whole_cluster() {
    let mut rig = Rig::new(3);
    let ledger = Ledger::start(&rig.addresses()).await;
    ledger.expect_progress();
    rig.kill_all();
    rig.start().unwrap();
    ledger.expect_progress();
    ledger.audit(&rig.worker(0).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_stands_in_for_each_home_in_turn_and_hands_back() {
    let mut rig = Rig::new(4);
    let ledger = Ledger::start(&rig.addresses()).await;
    for index in 0..4 {
        let home = rig.node(index).id();
        ledger.expect_progress();
        rig.node_mut(index).kill();
        assert_ne!(rig.settle().leader(HostId(home.0)).unwrap(), home);
        ledger.expect_progress();
        rig.node_mut(index).restart().unwrap();
        assert_eq!(rig.settle().leader(HostId(home.0)), Some(home));
    }
    ledger.audit(&rig.worker(0).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_paused_node_is_worked_around_and_does_no_harm_when_it_wakes() {
    let mut rig = Rig::new(3);
    let ledger = Ledger::start(&rig.addresses()).await;
    ledger.expect_progress();
    rig.node(0).pause();
    ledger.expect_progress();
    rig.node(0).resume();
    rig.settle();
    ledger.expect_progress();
    ledger.audit(&rig.worker(0).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_node_in_turn_is_rebuilt_after_its_command_restarts_it_on_an_emptied_folder() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path(), 3);
    let survey = || Survey::take(&up.addresses(), Duration::from_secs(2)).ok();
    let ledger = Ledger::start(&up.addresses()).await;
    let mut restarted = Vec::new();
    for (id, node) in (1..).map(NodeId).zip(&up.nodes) {
        ledger.expect_progress();
        signal(node.pid, Signal::KILL);
        eventually("`up` reaps it", || {
            (!Path::new(&format!("/proc/{}", node.pid)).exists()).then_some(())
        });
        fs::remove_dir_all(&node.dir).unwrap();
        ledger.expect_progress();
        assert!(survey().unwrap().report(id).is_none(), "a node that dies stays dead");

        restarted.push(Process::start(Command::new(&node.command[0]).args(&node.command[1..])));
        eventually("it is rebuilt", || {
            survey().filter(|now| now.report(id).is_some() && now.is_settled())
        });
    }
    // By now no disk that the ledger began on is left.
    ledger.audit(&Tessel::connect(up.addresses()).await.unwrap()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_disk_cannot_outvote_the_only_other_replica_of_a_commit() {
    let mut rig = Rig::new(3);
    let var = rig.worker(0).await.var(0).await.unwrap();
    let (disk, backup) = (rig.node(0).dir().to_owned(), rig.dir.path().join("backup"));
    rig.node_mut(0).kill();
    assert!(Command::new("cp").arg("-a").args([&disk, &backup]).status().unwrap().success());
    rig.start().unwrap();

    // Only nodes 1 and 2 have this commit, and then node 1 forgets it.
    rig.node_mut(2).kill();
    rig.settle();
    in_time(rig.worker(0).await.atomically(async |tx| var.write(tx, 7))).await.unwrap();
    rig.kill_all();
    fs::remove_dir_all(&disk).unwrap();
    fs::rename(&backup, &disk).unwrap();

    rig.node_mut(0).restart().unwrap();
    rig.node_mut(2).restart().unwrap();
    eventually("both wait for node 2", || {
        let survey = rig.survey().ok()?;
        let roles: Vec<_> =
            survey.replicas(HostId(1)).map(|(_, hosted)| &hosted.replica.role).collect();
        (roles == [&tessel::status::Role::Waiting(vec![NodeId(2)]); 2]).then_some(())
    });
    rig.tessel(&["get", &var.id().to_string(), "--timeout", "2"]).fails_with("");

    rig.start().unwrap();
    assert_eq!(read(&rig.worker(0).await, &var).await, 7);
}

#[test]
fn status_says_who_is_waited_for_and_only_an_explicit_override_ends_the_wait() {
    let mut rig = Rig::new(3);
    rig.tessel(&["set", "--create", "stock", "7"]).ok();
    rig.tessel(&["override", "--gone", "3", "--accept-data-loss"]).fails_with("is running");
    rig.node_mut(2).kill();
    rig.node_mut(1).restart().unwrap();

    let waiting = |rig: &Rig| {
        let status = rig.tessel(&["status", "--json"]).json();
        status["served"] == false && status["hosts"][2]["copies"][0]["waiting_for"] == json!([3])
    };
    eventually("node 2 waits for node 3", || waiting(&rig).then_some(()));
    let words = rig.tessel(&["status"]).ok();
    for expected in [
        "Node 3 does not report",
        "waits for node 3",
        "tessel override --gone 3",
        "Host 2 is not served",
    ] {
        assert!(words.contains(expected), "no {expected:?} in:\n{words}");
    }

    rig.tessel(&["override", "--gone", "3"]).fails_with("would be lost");
    assert!(waiting(&rig));
    rig.tessel(&["override", "--gone", "3", "--accept-data-loss"]).ok();
    rig.wait_until_served(PATIENCE).unwrap();
    assert_eq!(rig.tessel(&["get", "stock"]).ok(), "7");
    rig.tessel(&["set", "stock", "8"]).ok();
}

#[test]
fn an_override_needs_the_word_that_each_silent_node_has_stopped() {
    let mut rig = Rig::new(5);
    for index in [2, 4] {
        rig.node_mut(index).kill();
    }
    rig.node_mut(1).restart().unwrap();
    let is_waiting = || {
        let survey = rig.survey().unwrap();
        let role = survey.replica(HostId(1), NodeId(2)).map(|it| &it.replica.role);
        matches!(role, Some(Role::Waiting(on)) if on[..] == [NodeId(3)])
    };
    eventually("node 2 waits for node 3", || is_waiting().then_some(()));

    let order = ["override", "--gone", "3", "--accept-data-loss"];
    rig.tessel(&order).fails_with("node 5 did not answer");
    let with_word = |nodes| rig.tessel(&[&order[..], &["--stopped-nodes", nodes]].concat());
    with_word("4").fails_with("--stopped-nodes 5");
    assert!(is_waiting());
    with_word("5").ok();
    eventually("host 1 is served", || rig.survey().ok()?.leader(HostId(1)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn snapshots_bound_the_log_and_rebuild_a_replica_that_it_has_left_behind() {
    let mut rig = Rig::with_flags(3, &["--log-limit", "2MiB"]);
    let worker = rig.worker(0).await;
    let (bulk, count) = (worker.var(String::new()).await.unwrap(), worker.var(0).await.unwrap());
    rig.node_mut(2).kill();
    rig.settle();
    // 40 MiB, which is twenty times the limit.
    for round in 1..=640 {
        let write = worker.atomically(async |tx| {
            bulk.write(tx, format!("{round:04}").repeat(16 << 10))?;
            count.write(tx, round)
        });
        in_time(write).await.unwrap();
    }
    eventually("the log is small", || (bytes_in(rig.node(0).dir()) < 8 << 20).then_some(()));

    rig.start().unwrap();
    rig.kill_all();
    rig.start().unwrap();
    assert_eq!(read(&rig.worker(2).await, &count).await, 640);
}

fn bytes_in(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_in(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

pub fn await_wait_for_node_3(rig: &Rig, node: NodeId) {
    eventually("every replica waits for node 3", || {
        let survey = rig.survey().ok()?;
        let mut roles = survey.report(node)?.copies.iter().map(|it| &it.replica.role);
        roles.all(|role| *role == Role::Waiting(vec![NodeId(3)])).then_some(())
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_one_node_dead_the_other_two_restart_in_turn_under_load() {
    let mut rig = Rig::new(3);
    let ledger = Ledger::start(&rig.addresses()).await;
    rig.node_mut(2).kill();
    for index in [1, 0, 0, 1] {
        ledger.expect_progress();
        rig.node_mut(index).stop();
        rig.node_mut(index).restart().unwrap();
        rig.settle();
    }
    ledger.expect_progress();
    rig.start().unwrap();
    ledger.audit(&rig.worker(2).await).await;
}

/// The copy is made just after a clean stop, so only a peer can tell that it is old.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_one_node_dead_a_copy_from_an_earlier_clean_stop_waits_for_it_until_it_is_logged_out()
{
    let mut rig = Rig::new(3);
    let ledger = Ledger::start(&rig.addresses()).await;
    let (disk, copy) = (rig.node(1).dir().to_owned(), rig.dir.path().join("copy"));
    let copy_over = |from: &Path, to: &Path| {
        _ = fs::remove_dir_all(to);
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    };
    rig.node_mut(1).stop();
    copy_over(&disk, &copy);
    rig.start().unwrap();
    for is_clean in [false, true] {
        rig.node_mut(2).kill();
        ledger.expect_progress();
        if is_clean {
            rig.node_mut(1).stop()
        } else {
            rig.node_mut(1).kill()
        }
        copy_over(&copy, &disk);
        rig.node_mut(1).restart().unwrap();
        if is_clean {
            crate::replacements::vouch_until_served(&rig);
            ledger.expect_progress();
        } else {
            await_wait_for_node_3(&rig, NodeId(2));
        }
        rig.start().unwrap();
    }
    ledger.audit(&rig.worker(1).await).await;
}
