//! A node is started a second time while its first process is only paused.

use std::fs;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use tessel::status::Role;
use tessel::{HostId, NodeId, Tessel};
use tessel_launch::{Claim, Probe, Survey};

use crate::ledger::Ledger;
use crate::rig::{PATIENCE, Rig, eventually, freeze, signal, tessel, text};

pub fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Two processes cannot listen on one port, so the replacement only advertises the address.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_replaced_under_its_own_address_stops_when_it_wakes_and_stays_stopped() {
    for (is_copy, has_taken_part) in [(false, true), (true, true), (true, false)] {
        let mut rig = Rig::new(3);
        let (folder, port) = (rig.dir.path().join("second"), Claim::any(1).unwrap().remove(0));
        let (addresses, cluster) = (rig.addresses(), rig.settle().map.cluster);
        let ledger = Ledger::start(&addresses[1..]).await;
        ledger.expect_progress();
        if !has_taken_part {
            rig.kill_all();
            rig.node_mut(0).restart().unwrap();
            eventually("it is up", || tessel_server::fetch_map(&addresses[0], PATIENCE).ok());
        }
        freeze(rig.node(0).pid().unwrap());
        if !has_taken_part {
            (1..3).for_each(|index| rig.node_mut(index).restart().unwrap());
        }
        if is_copy {
            copy(rig.node(0).dir(), &folder);
        }
        let (listen, peers) = (port.address(), addresses[1..].join(","));
        let place = ["--listen", &listen, "--advertise", &addresses[0], "--peers", &peers];
        let mut replacement = tessel(&[&["node", "--dir", text(&folder)], &place[..]].concat());
        eventually("the replacement leads", || {
            let probe = Probe { address: &listen, cluster, node: NodeId(1), timeout: PATIENCE };
            let status = probe.status().ok()?;
            status.copies.iter().any(|it| it.host == HostId(1) && it.leader.is_some()).then_some(())
        });

        rig.node(0).resume();
        let ended = eventually("the original stops", || rig.node_mut(0).exit_status());
        assert_eq!(ended.code(), Some(1));
        let log = fs::read_to_string(rig.node(0).log()).unwrap();
        assert!(log.contains("node 1 has since been started elsewhere"), "{log}");
        let again = ["node", "--dir", text(rig.node(0).dir()), "--listen", &addresses[0]];
        tessel(&again).fails_with("superseded");
        assert!(replacement.is_running());

        // The operator goes back to the first folder, which is then just an old one.
        drop(replacement);
        fs::remove_file(rig.node(0).dir().join("superseded")).unwrap();
        rig.start().unwrap();
        ledger.expect_progress();
        ledger.audit(&Tessel::connect(addresses).await.unwrap()).await;
    }
}

#[test]
fn a_copy_of_a_hosts_only_replica_starts_only_once_the_original_is_dead() {
    let mut rig = Rig::new(1);
    rig.tessel(&["set", "--create", "stock", "7"]).ok();
    let (folder, port) = (rig.dir.path().join("copy"), Claim::any(1).unwrap().remove(0));
    let (old, new) = (rig.node(0).address().to_owned(), port.address());
    freeze(rig.node(0).pid().unwrap());
    copy(rig.node(0).dir(), &folder);
    let moved = ["node", "--dir", text(&folder), "--listen", &new, "--new-address"];
    let refusal = format!("node 1 may still be running at {old}");
    tessel(&moved).fails_with(&refusal);
    tessel(&["node", "--dir", text(&folder), "--listen", &new, "--advertise", &old])
        .fails_with(&refusal);

    // An operator may declare the original dead.
    let declared = rig.dir.path().join("declared");
    copy(&folder, &declared);
    fs::remove_file(declared.join("running")).unwrap();
    let serves = |flags: &[&str]| {
        let _node = tessel(flags);
        eventually("the copy serves", || Survey::take(&[port.address()], PATIENCE).ok());
        assert_eq!(tessel(&["get", "stock", "--address", &new]).ok(), "7");
    };
    serves(&["node", "--dir", text(&declared), "--listen", &new, "--new-address"]);

    // On its own machine, the node can see that for itself.
    rig.node_mut(0).kill();
    serves(&moved);
}

/// The node moves, and then starts at a third address, on a folder from before that move, while no
/// peer is up to tell it of the move. Of two claims of one generation, the earlier would win here.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_folder_can_take_a_new_address_before_its_peers_are_up() {
    let mut rig = Rig::new(3);
    let ledger = Ledger::start(&rig.addresses()).await;
    let (old, ports) = (rig.dir.path().join("old"), Claim::any(2).unwrap());
    let mut addresses: Vec<_> = ports.iter().map(Claim::address).collect();
    addresses.sort();
    rig.node_mut(0).kill();
    copy(rig.node(0).dir(), &old);
    rig.node_mut(0).set_flag("--listen", &addresses[1]);
    rig.start().unwrap();
    crate::addresses::await_record(&rig, NodeId(1), &addresses[1]);
    let peers = rig.addresses().join(",");
    (1..3).for_each(|index| rig.node_mut(index).set_flag("--peers", &peers));

    rig.kill_all();
    ledger.stop();
    fs::remove_dir_all(rig.node(0).dir()).unwrap();
    fs::rename(&old, rig.node(0).dir()).unwrap();
    rig.node_mut(0).set_flag("--listen", &addresses[0]);
    rig.node_mut(0).restart().unwrap();
    eventually("it has claimed", || tessel_server::fetch_map(&addresses[0], PATIENCE).ok());
    rig.start().unwrap();
    crate::addresses::await_record(&rig, NodeId(1), &addresses[0]);
    ledger.audit(&rig.worker(0).await).await;
}

/// The original starts last, and at first reaches only a node that has not heard of the move.
#[test]
fn an_original_that_restarts_at_its_old_address_does_not_stop_the_node_that_has_moved() {
    let mut rig = Rig::new(3);
    let (folder, port) = (rig.dir.path().join("moved"), Claim::any(1).unwrap().remove(0));
    let (addresses, new, cluster) = (rig.addresses(), port.address(), rig.settle().map.cluster);
    rig.kill_all();
    copy(rig.node(0).dir(), &folder);
    let peers = addresses[1..].join(",");
    let mut moved = tessel(&["node", "--dir", text(&folder), "--listen", &new, "--peers", &peers]);
    eventually("it has moved", || tessel_server::fetch_map(&new, PATIENCE).ok());
    freeze(moved.pid());

    [0, 2].into_iter().for_each(|index| rig.node_mut(index).restart().unwrap());
    eventually("the original has answered node 3", || {
        let probe = Probe { address: &addresses[2], cluster, node: NodeId(3), timeout: PATIENCE };
        let waits_for_node_2 = Role::Waiting(vec![NodeId(2)]);
        probe
            .status()
            .ok()?
            .copies
            .iter()
            .all(|it| it.replica.role == waits_for_node_2)
            .then_some(())
    });
    signal(moved.pid(), Signal::CONT);
    rig.node_mut(1).restart().unwrap();
    eventually("the original stops", || rig.node_mut(0).exit_status());
    eventually("the moved node leads", || {
        assert!(moved.is_running(), "the moved node has stopped too");
        let probe = Probe { address: &new, cluster, node: NodeId(1), timeout: PATIENCE };
        let status = probe.status().ok()?;
        status.copies.iter().any(|it| it.replica.role == Role::Leader).then_some(())
    });
}
