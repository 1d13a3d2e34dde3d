//! Growing, draining, replacing and removing, under load.

use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use tessel::{HostId, NodeId};

use crate::ledger::Ledger;
use crate::replacements::override_after_replacing;
use crate::rig::{PATIENCE, Process, Rig, command, eventually, read, tessel, text};
use crate::{built, verdict};

fn add(rig: &mut Rig, flags: &[&str]) {
    rig.add_node(flags).unwrap();
    rest(rig);
}

/// Waits until nothing is wrong, and nothing has moved for a moment.
fn rest(rig: &mut Rig) {
    eventually("the replicas stop moving", || {
        let before = rig.settle().map.epoch;
        thread::sleep(Duration::from_millis(300));
        (rig.settle().map.epoch == before).then_some(())
    });
}

fn roll(rig: &mut Rig, index: usize) {
    rig.node_mut(index).stop();
    assert!(rig.node_mut(index).exit_status().unwrap().success());
    rig.node_mut(index).restart().unwrap();
    rig.settle();
}

fn copy(from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

fn snapshots(rig: &Rig, index: usize) -> usize {
    let files = fs::read_dir(rig.node(index).dir().join("store")).unwrap().flatten();
    files.filter(|file| file.file_name().to_string_lossy().starts_with("snapshot-")).count()
}

#[test]
fn dispatch_passes_while_the_cluster_grows_replaces_a_node_and_restarts() {
    // The load is run by `tessel-lab`.
    built::tessel();
    let mut rig = Rig::new(3);
    // However slow the machine, the load outlasts the changes: a run that ends is followed by
    // another.
    let mut changes = (0..10).peekable();
    while changes.peek().is_some() {
        let running = rig.nodes().iter().filter(|node| node.pid().is_some());
        let addresses = running.map(|node| node.address()).collect::<Vec<_>>().join(",");
        let flags =
            "bench dispatch --bins 20000 --workers 12 --rate 300 --warm-up 0 --seconds 20 --json";
        let before = commits(&rig);
        let mut run =
            Process::start(command(&[]).args(flags.split(' ')).args(["--address", &addresses]));
        eventually("the load begins", || (commits(&rig) > before + 200).then_some(()));
        while let Some(change) = changes.next_if(|_| run.is_running()) {
            match change {
                0..3 => add(&mut rig, &[]),
                3 => {
                    rig.node_mut(1).kill();
                    rig.wait_until_served(PATIENCE).unwrap();
                    rig.add_node(&[]).unwrap();
                    let said = rig.tessel(&["replace", "2", "--with", "7", "--gone"]).ok();
                    assert_eq!(said, "Node 2 has been removed.");
                }
                _ => roll(&mut rig, [0, 2, 3, 4, 5, 6][change - 4]),
            }
        }
        verdict::of_benchmark(&run.output());
    }
    let survey = rig.settle();
    assert_eq!(survey.map.members.len(), 6);
    assert_eq!(survey.leader(HostId(2)), Some(NodeId(7)));
}

/// Each is given only the address of node 1, which goes last.
#[tokio::test(flavor = "multi_thread")]
async fn workers_and_a_continuous_backup_outlast_every_node_that_they_began_with() {
    let mut rig = Rig::new(3);
    let (worker, folder) = (rig.worker(0).await, rig.dir.path().join("backup"));
    let order = ["backup", "--follow", text(&folder), "--timeout", "50", "--address"];
    let mut follower = tessel(&[&order[..], &[rig.node(0).address()]].concat());
    assert!(follower.line().contains("can restore"));
    let var = worker.var(7).await.unwrap();
    for (old, new) in [("2", "4"), ("3", "5")] {
        rig.add_node(&[]).unwrap();
        rig.tessel(&["replace", old, "--with", new]).ok();
    }
    [1, 2].into_iter().for_each(|index| rig.node_mut(index).kill());
    rig.wait_until_settled(PATIENCE).unwrap();
    rig.node_mut(0).kill();
    assert_eq!(read(&worker, &var).await, 7);
    crate::feed::stop(follower);
}

fn commits(rig: &Rig) -> u64 {
    rig.survey().unwrap().nodes.values().flatten().map(|report| report.gateway.commits).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_nowhere_to_send_its_replicas_is_drained_and_then_done_without() {
    let mut lone = Rig::new(1);
    add(&mut lone, &[]);
    lone.tessel(&["remove", "2", "--gone"]).fails_with("host 2 would not be served");

    let mut rig = Rig::new(3);
    let ledger = Ledger::start(&rig.addresses()[..1]).await;
    rig.tessel(&["remove", "1"]).fails_with("add one first");
    rig.tessel(&["drain", rig.node(0).address()]).fails_with("a node's number");
    ledger.expect_progress();
    assert_eq!(ledger.failures(), 0);

    // With nowhere else for its replicas, a drained node only stops leading.
    rig.tessel(&["drain", "1"]).ok();
    assert!(
        rig.survey()
            .unwrap()
            .report(NodeId(1))
            .unwrap()
            .copies
            .iter()
            .all(|it| it.leader.is_none())
    );

    ledger.stop();
    rig.node_mut(0).kill();
    let auditor = rig.worker(1).await;
    ledger.audit(&auditor).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn draining_restarting_and_removing_fail_no_call() {
    let mut rig = Rig::new(4);
    let ledger = Ledger::start(&rig.addresses()).await;
    (0..4).for_each(|index| roll(&mut rig, index));
    ledger.expect_progress();

    assert!(rig.tessel(&["drain", "1"]).ok().starts_with("Node 1 is drained"));
    eventually("its files are deleted", || (snapshots(&rig, 0) == 0).then_some(()));
    assert!(rig.tessel(&["status"]).ok().contains("up, drained"));
    roll(&mut rig, 0);
    assert_eq!(rig.tessel(&["undrain", "1"]).ok(), "Node 1 is in service.");
    assert_eq!(rig.settle().leader(HostId(1)), Some(NodeId(1)));
    ledger.expect_progress();

    assert_eq!(rig.tessel(&["remove", "1"]).ok(), "Node 1 has been removed.");
    assert!(eventually("it stops", || rig.node_mut(0).exit_status()).success());
    let again: Vec<_> = rig.node(0).command()[1..].iter().map(String::as_str).collect();
    Process::start(&mut command(&again)).fails_with("was removed from its cluster");
    ledger.expect_progress();
    assert_eq!(ledger.failures(), 0);
    ledger.audit(&rig.worker(1).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_majority_comes_back_from_the_last_replica() {
    let mut rig = Rig::new(3);
    let ledger = Ledger::start(&rig.addresses()).await;
    ledger.expect_progress();
    ledger.stop();
    eventually("node 1 has everything", || {
        let survey = rig.survey().unwrap();
        let is_level = |&host: &HostId| {
            let ends: Vec<_> = survey.replicas(host).map(|(_, it)| it.replica.last_index).collect();
            ends == [ends[0]; 3]
        };
        survey.map.hosts.keys().all(is_level).then_some(())
    });
    rig.node_mut(1).kill();
    rig.node_mut(2).kill();
    fs::remove_dir_all(rig.node(1).dir()).unwrap();
    rig.node_mut(1).restart().unwrap();
    eventually("it waits", || {
        rig.tessel(&["status"]).ok().contains("waits for node 3").then_some(())
    });
    override_after_replacing(&rig, "3");
    rig.settle();
    rig.tessel(&["remove", "3", "--gone"]).ok();
    rig.add_node(&[]).unwrap();
    eventually("node 3 is dropped", || {
        (rig.survey().unwrap().map.members.len() == 3).then_some(())
    });

    rig.node_mut(2).restart().unwrap();
    eventually("its old disk is turned away", || rig.node_mut(2).exit_status());
    ledger.audit(&rig.worker(3).await).await;
}

#[test]
fn a_removed_node_that_knows_only_removed_nodes_learns_of_it_from_its_peers() {
    let mut rig = Rig::new(3);
    let (folder, old) = (rig.node(2).dir().to_owned(), rig.dir.path().join("old"));
    rig.node_mut(2).kill();
    copy(&folder, &old);
    rig.start().unwrap();
    (0..3).for_each(|_| _ = rig.add_node(&[]).unwrap());
    // A removal is refused while a host that needs the node has no leader, as a new host has not.
    rig.wait_until_served(PATIENCE).unwrap();
    for index in 0..3 {
        rig.tessel(&["remove", &(index + 1).to_string()]).ok();
        eventually("it stops", || rig.node_mut(index).exit_status());
    }
    copy(&old, &folder);
    let member = rig.node(5).address().to_owned();
    rig.node_mut(2).add_flags(&["--peers", &member]);
    rig.node_mut(2).restart().unwrap();
    eventually("it stops again", || rig.node_mut(2).exit_status());
}

#[test]
fn a_removal_that_cannot_finish_fails() {
    let rig = Rig::new(4);
    // A drained node counts as room for the replicas, but is not given them while node 4 runs.
    rig.tessel(&["drain", "1"]).ok();
    let ordered = rig.tessel(&["remove", "4", "--no-wait", "--json"]).json();
    assert_eq!(ordered["done"], false);
    rig.tessel(&["remove", "4"]).fails_with("node 4 has not been removed");
    rig.tessel(&["undrain", "1"]).ok();
    assert_eq!(rig.tessel(&["remove", "4", "--json"]).json()["done"], true);
}

#[test]
fn a_program_makes_a_host_and_an_operator_moves_and_pins_it() {
    let rig = Rig::new(4);
    let tessel = tessel::blocking::Tessel::connect(rig.addresses()).unwrap();
    assert_eq!(tessel.new_host().unwrap(), HostId(5));
    rig.tessel(&["move", "9", "--to", "4"]).fails_with("no host 9");
    rig.tessel(&["move", "5", "--to", "4", "--pin"]).ok();
    eventually("status shows the move", || {
        let status = rig.tessel(&["status"]).ok().to_string();
        status
            .lines()
            .any(|it| it.starts_with("5 (pinned)") && it.contains("node 4") && it.contains("MiB"))
            .then_some(())
    });
    assert!(rig.tessel(&["rebalance", "--plan"]).ok().contains("No node is much busier"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_array_is_spread_anew_though_a_handle_on_an_element_is_stored() {
    let rig = Rig::new(3);
    let tessel = tessel::Tessel::connect(rig.addresses()).await.unwrap();
    let create = async |tx: &tessel::Tx| {
        let stock = tx.spread_counters(&[HostId(1)], 100, 1)?;
        let element = stock.at(tx, 7).await?;
        element.add(tx, 41)?;
        tx.register("stock", &stock).await?;
        tx.register("two\nlines", &stock).await?;
        tx.register("tea", &element).await
    };
    tessel.atomically(create).await.unwrap();
    rig.tessel(&["spread", "tea"]).fails_with("is not a spread map");
    rig.tessel(&["spread", "stock", "--hosts", "1, 77"]).fails_with("no host 77");
    let whole = tessel.lookup::<tessel::AnyHandle>("stock").await.unwrap().id().variable();
    rig.tessel(&["set", &format!("var:{whole}"), "3"]).fails_with("is of another kind");
    assert_eq!(rig.tessel(&["spread", "stock", "--json"]).json()["copied"], 1);
    assert!(rig.tessel(&["spread", "stock"]).ok().contains("already"));
    assert_eq!(rig.tessel(&["spread", "two\nlines"]).ok().lines().count(), 1);
    assert_eq!(rig.tessel(&["get", "stock[7]"]).ok().trim(), "42");
    assert_eq!(rig.tessel(&["get", "tea"]).ok().trim(), "42");
}
