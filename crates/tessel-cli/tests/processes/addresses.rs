//! Nodes change their addresses, and copies of their folders try to.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use tessel::{HostId, NodeId, Tessel};
use tessel_launch::{Claim, Survey};

use crate::ledger::Ledger;
use crate::rig::{PATIENCE, Process, Rig, eventually, tessel, text};

/// Waits until every running node has the directory's own word that `node` is at `address`.
pub fn await_record(rig: &Rig, node: NodeId, address: &str) {
    for asked in rig.nodes().iter().filter(|it| it.pid().is_some()) {
        eventually("the address is recorded", || {
            let map = tessel_server::fetch_map(asked.address(), PATIENCE).ok()?;
            (map.members[&node].address == address && map.unrecorded.is_empty()).then_some(())
        });
    }
}

/// Stops the node at `index`, copies its folder to `copy`, and starts it again.
fn copy_folder(rig: &mut Rig, index: usize, copy: &Path) {
    rig.node_mut(index).stop();
    let folders = [rig.node(index).dir(), copy];
    assert!(Command::new("cp").arg("-a").args(folders).status().unwrap().success());
    rig.start().unwrap();
}

fn start(folder: &Path, address: &str) -> Process {
    tessel(&["node", "--dir", text(folder), "--listen", address, "--new-address"])
}

/// Each clerk was given one address, and in the end no node is at any of them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_node_in_turn_moves_under_load_and_the_workers_follow() {
    let mut rig = Rig::new(4);
    let ledger = Ledger::start(&rig.addresses()).await;
    let ports = Claim::any(4).unwrap();
    for (index, port) in ports.iter().enumerate() {
        ledger.expect_progress();
        // Half of them are killed, and so hand nothing over.
        if index % 2 == 0 {
            rig.node_mut(index).stop()
        } else {
            rig.node_mut(index).kill()
        }
        rig.node_mut(index).set_flag("--listen", &port.address());
        rig.start().unwrap();
        await_record(&rig, rig.node(index).id(), &port.address());
    }
    ledger.expect_progress();
    assert_eq!(rig.tessel(&["status", "--json"]).json()["healthy"], true);
    ledger.audit(&rig.worker(0).await).await;
}

/// The last of the two rounds has every node take the address of the next.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_nodes_move_at_once_and_find_each_other_through_one_peer() {
    let mut rig = Rig::new(7);
    let ports = Claim::any(7).unwrap();
    let mut addresses: Vec<_> = ports.iter().map(Claim::address).collect();
    for _ in 0..2 {
        let ledger = Ledger::start(&rig.addresses()).await;
        ledger.expect_progress();
        rig.kill_all();
        ledger.stop();
        for (index, address) in addresses.iter().enumerate() {
            rig.node_mut(index).set_flag("--listen", address);
            rig.node_mut(index).set_flag("--peers", &addresses[6]);
        }
        rig.start().unwrap();
        rig.nodes().iter().for_each(|node| await_record(&rig, node.id(), node.address()));
        ledger.audit(&Tessel::connect(rig.addresses()).await.unwrap()).await;
        addresses.rotate_left(1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_moves_while_another_is_dead_which_then_finds_it() {
    let mut rig = Rig::new(3);
    let ledger = Ledger::start(&rig.addresses()).await;
    let port = Claim::any(1).unwrap().remove(0);
    rig.node_mut(2).kill();
    ledger.expect_progress();
    rig.node_mut(1).stop();
    rig.node_mut(1).set_flag("--listen", &port.address());
    rig.node_mut(1).restart().unwrap();
    await_record(&rig, NodeId(2), &port.address());
    ledger.expect_progress();
    rig.start().unwrap();
    await_record(&rig, NodeId(2), &port.address());
    ledger.audit(&rig.worker(2).await).await;
}

#[test]
fn a_lone_node_moves() {
    let mut rig = Rig::new(1);
    rig.tessel(&["set", "--create", "stock", "7"]).ok();
    let port = Claim::any(1).unwrap().remove(0);
    rig.node_mut(0).stop();
    let elsewhere = ["node", "--dir", text(rig.node(0).dir()), "--listen", &port.address()];
    tessel(&elsewhere).fails_with("give --new-address");
    // Peers in another cluster show that the folder is not the one that was meant.
    let others = Rig::new(1);
    tessel(&[&elsewhere[..], &["--peers", others.node(0).address()]].concat())
        .fails_with("is in cluster");
    tessel(&elsewhere).fails_with("give --new-address");

    rig.node_mut(0).set_flag("--listen", &port.address());
    rig.node_mut(0).add_flags(&["--new-address"]);
    rig.start().unwrap();
    await_record(&rig, NodeId(1), &port.address());
    assert_eq!(rig.tessel(&["get", "stock"]).ok(), "7");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_of_a_folder_does_not_start_while_its_node_runs() {
    let mut rig = Rig::new(3);
    let (copy, ports) = (rig.dir.path().join("copy"), Claim::any(2).unwrap());
    let ledger = Ledger::start(&rig.addresses()).await;
    copy_folder(&mut rig, 0, &copy);
    let is_running_at = |address: &str| format!("node 1 is still running at {address}");
    start(&copy, &ports[0].address()).fails_with(&is_running_at(rig.node(0).address()));

    // The copy is now too old to know where its node is.
    let first_address = rig.node(0).address().to_owned();
    rig.node_mut(0).stop();
    rig.node_mut(0).set_flag("--listen", &ports[1].address());
    rig.start().unwrap();
    start(&copy, &ports[0].address()).fails_with(&is_running_at(&ports[1].address()));
    start(&copy, &first_address).fails_with("has since been started at");
    ledger.expect_progress();
    ledger.audit(&rig.worker(0).await).await;
}

/// The original is a leader with workers of its own, and wakes after its copy has taken its place.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_paused_node_whose_copy_has_taken_over_stops_when_it_wakes_and_stays_stopped() {
    let mut rig = Rig::new(3);
    let (copy, port) = (rig.dir.path().join("copy"), Claim::any(1).unwrap().remove(0));
    let ledger = Ledger::start(&rig.addresses()).await;
    copy_folder(&mut rig, 0, &copy);
    ledger.expect_progress();
    rig.node(0).pause();

    let mut successor = start(&copy, &port.address());
    let addresses = [port.address()];
    let survey = || Survey::take(&addresses, PATIENCE).ok();
    eventually("the copy leads", || {
        survey().filter(|it| it.is_settled() && it.leader(HostId(1)) == Some(NodeId(1)))
    });
    ledger.expect_progress();
    rig.node(0).resume();
    let ended = eventually("the original stops", || rig.node_mut(0).exit_status());
    assert_eq!(ended.code(), Some(1));
    ledger.expect_progress();

    assert!(successor.is_running());
    ledger.audit(&Tessel::connect(port.address()).await.unwrap()).await;

    // Even with the copy down, a supervisor that restarts the original does not bring it back.
    drop(successor);
    start(rig.node(0).dir(), rig.node(0).address()).fails_with("has since been started at");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_moves_while_the_directory_is_down_is_no_second_machine() {
    let machines = ["a", "b", "c", "d", "e"];
    let mut rig = Rig::on_machines(&machines);
    let replicas = rig.settle().map.hosts[&HostId(1)].clone();
    let index_of = |node| rig.nodes().iter().position(|it| it.id() == node).unwrap();
    let [stays, moves, third] = [0, 1, 2].map(|nth| index_of(replicas[nth]));
    let worker = rig.worker(stays).await;
    let var = worker.on(HostId(1)).var(0).await.unwrap();

    for index in (0..5).filter(|it| ![stays, third].contains(it)) {
        rig.node_mut(index).kill();
    }
    rig.node_mut(moves).set_flag("--machine", machines[stays]);
    rig.node_mut(moves).restart().unwrap();
    // Time for it to rejoin, if it is going to.
    tokio::time::sleep(Duration::from_secs(3)).await;
    rig.node_mut(third).kill();
    let write = worker.atomically_within(Duration::from_secs(2), async |tx| var.write(tx, 1));
    assert!(write.await.is_err(), "one machine acknowledged a commit");

    rig.start().unwrap();
    assert_eq!(rig.settle().map.members[&replicas[1]].machine, machines[stays]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_serves_after_all_its_machines_have_been_renamed() {
    let mut rig = Rig::on_machines(&["a", "b", "c"]);
    let ledger = Ledger::start(&rig.addresses()).await;
    ledger.expect_progress();
    rig.kill_all();
    for (index, name) in ["b", "x", "y"].into_iter().enumerate() {
        rig.node_mut(index).set_flag("--machine", name);
    }
    rig.start().unwrap();
    ledger.expect_progress();
    ledger.audit(&rig.worker(0).await).await;
}
