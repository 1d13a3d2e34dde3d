//! Nodes restart beside one that is dead: among five replicas, and in a pair.

use std::fs;

use serde_json::json;
use tessel_launch::Claim;

use crate::ledger::Ledger;
use crate::machines::expect_refusal;
use crate::replacements::{override_until_served, refusal, start_on, vouch_until_served};
use crate::rig::{PATIENCE, Rig, eventually, freeze, tessel, text};
use crate::twins::copy;

fn sizes(status: &serde_json::Value) -> Vec<usize> {
    let hosts = status["hosts"].as_array().unwrap().iter();
    hosts.map(|host| host["copies"].as_array().unwrap().len()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_grows_to_five_replicas_restarts_a_node_beside_a_dead_one_and_shrinks() {
    let mut rig = Rig::on_machines(&["a", "b", "c", "d", "e"]);
    let ledger = Ledger::start(&rig.addresses()).await;
    assert_eq!(sizes(&rig.tessel(&["status", "--json"]).json()), [5, 3, 3, 3, 3, 3]);
    assert_eq!(rig.tessel(&["replicas", "5"]).ok(), "Each host is to have 5 replicas.");
    assert_eq!(sizes(&rig.tessel(&["status", "--json"]).json()), [5; 6]);

    rig.settle();
    [0, 1].into_iter().for_each(|index| rig.node_mut(index).kill());
    rig.node_mut(1).restart().unwrap();
    rig.settle();
    ledger.expect_progress();

    rig.kill_all();
    (1..5).for_each(|index| rig.node_mut(index).restart().unwrap());
    override_until_served(&rig, &["--gone", "1"]);
    ledger.expect_progress();

    rig.start().unwrap();
    rig.tessel(&["replicas", "3"]).ok();
    assert_eq!(sizes(&rig.tessel(&["status", "--json"]).json()), [5, 3, 3, 3, 3, 3]);
    ledger.audit(&rig.worker(0).await).await;
}

#[test]
fn a_cluster_is_founded_with_five_replicas_only_on_five_nodes() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), Claim::any(5).unwrap());
    let addresses = Vec::from_iter(ports.iter().map(Claim::address));
    let start = |address: &String| {
        tessel(&["node", "--dir", text(&dir.path().join(address)), "--listen", address])
    };
    let _nodes = Vec::from_iter(addresses.iter().map(start));
    let init = |nodes: &[String], count| tessel(&["init", &nodes.join(","), "--replicas", count]);
    init(&addresses, "4").fails_with("expected 3 or 5");
    init(&addresses[..4], "5").fails_with("five permanent nodes, not 4");
    init(&addresses, "5").ok();
    assert_eq!(sizes(&tessel(&["status", "--json", "--address", &addresses[0]]).json()), [5; 6]);
}

#[test]
fn a_cluster_of_three_refuses_five_replicas() {
    let rig = Rig::new(3);
    rig.tessel(&["replicas", "5"]).fails_with("five permanent nodes, not 3");
    let shown = rig.tessel(&["replicas", "--json"]).json();
    assert_eq!([&shown["replicas"], &shown["done"]], [&json!(3), &json!(true)]);
}

/// A cluster of three with one value, whose node 3 is dead and has been logged out.
fn pair() -> Rig {
    let mut rig = Rig::new(3);
    rig.node_mut(2).kill();
    rig.node_mut(1).stop();
    rig.node_mut(1).restart().unwrap();
    rig.settle();
    rig.tessel(&["set", "--create", "stock", "7"]).ok();
    rig
}

#[test]
fn both_of_a_pair_come_back_from_a_crash_by_themselves_and_on_copies_with_an_operator() {
    let mut rig = pair();
    for is_clean in [false, true] {
        for index in [0, 1] {
            let node = rig.node_mut(index);
            if is_clean {
                node.stop();
                let original = node.dir().with_extension("old");
                fs::rename(node.dir(), &original).unwrap();
                copy(&original, node.dir());
            } else {
                node.kill();
            }
        }
        [0, 1].into_iter().for_each(|index| rig.node_mut(index).restart().unwrap());
        if is_clean {
            override_until_served(&rig, &["--gone", "3"]);
        }
        rig.settle();
        assert_eq!(rig.tessel(&["get", "stock"]).ok(), "7");
    }
}

#[test]
fn a_pair_needs_an_operator_after_a_crash_in_which_one_loses_its_folder() {
    let mut rig = pair();
    rig.node_mut(1).kill();
    eventually("status names the pair", || {
        rig.tessel(&["status"]).ok().contains("it needs both of nodes 1 and 2").then_some(())
    });
    fs::remove_dir_all(rig.node(1).dir()).unwrap();
    [0, 1].into_iter().for_each(|index| rig.node_mut(index).restart().unwrap());
    expect_refusal(&rig);
    override_until_served(&rig, &["--stopped-nodes", "3"]);
    assert_eq!(rig.tessel(&["get", "stock"]).ok(), "7");
}

/// The operator's word turns out to be wrong, and the only disk that knew of the replacement is lost.
#[test]
fn a_retired_folder_does_not_rebuild_its_partner_in_a_pair() {
    let mut rig = pair();
    let [retired, latest] = ["retired", "latest"].map(|it| rig.node(0).dir().with_extension(it));
    // After a clean stop, the retired folder would wait for node 3 in any case.
    rig.node_mut(0).kill();
    fs::rename(rig.node(0).dir(), &retired).unwrap();
    rig.node_mut(0).restart().unwrap();
    vouch_until_served(&rig);
    rig.tessel(&["set", "--create", "stock", "8"]).ok();

    rig.kill_all();
    fs::remove_dir_all(rig.node(1).dir()).unwrap();
    fs::rename(rig.node(0).dir(), &latest).unwrap();
    fs::rename(&retired, rig.node(0).dir()).unwrap();
    [0, 1].into_iter().for_each(|index| rig.node_mut(index).restart().unwrap());
    expect_refusal(&rig);

    rig.node_mut(0).kill();
    fs::remove_dir_all(rig.node(0).dir()).unwrap();
    fs::rename(&latest, rig.node(0).dir()).unwrap();
    rig.node_mut(0).restart().unwrap();
    override_until_served(&rig, &["--stopped-nodes", "3"]);
    assert_eq!(rig.tessel(&["get", "stock"]).ok(), "8");
}

#[test]
fn the_replacement_of_a_frozen_member_of_a_pair_waits_for_the_word_that_it_has_stopped() {
    let mut rig = pair();
    let (old, port) = (rig.addresses(), Claim::any(1).unwrap().remove(0));
    let folder = rig.dir.path().join("copy");
    freeze(rig.node(1).pid().unwrap());
    copy(rig.node(1).dir(), &folder);
    let _replacement = start_on(&folder, &port.address(), &old[..1]);
    let run = |words: &[&str]| tessel(&[words, &["--address", &old[0]]].concat());
    eventually("status asks for the word", || {
        let asked = "no part in hosts 0, 1, 2 and 3 while its earlier process may be running";
        run(&["status"]).ok().contains(asked).then_some(())
    });
    let (said, id) = refusal(run(&["override"]));
    assert!(said.contains(&format!("was node 2 at {}", old[1])), "{said}");
    rig.node_mut(1).kill();
    run(&["override", "--stopped", &id]).ok();
    eventually("it serves", || (run(&["status", "--json"]).json()["served"] == true).then_some(()));
    assert_eq!(run(&["get", "stock"]).ok(), "7");
    run(&["override"]).fails_with("no node is waiting");
}

#[test]
fn a_node_that_was_declared_gone_is_logged_out_at_once() {
    let mut rig = Rig::new(3);
    rig.node_mut(2).kill();
    rig.settle();
    rig.tessel(&["remove", "3", "--gone"]).ok();
    eventually("every host is a pair", || {
        let survey = rig.survey().ok()?;
        survey.map.hosts.keys().all(|&host| survey.pair(host).is_some()).then_some(())
    });
    rig.tessel(&["set", "--create", "stock", "7"]).ok();
    rig.node_mut(1).restart().unwrap();
    rig.wait_until_served(PATIENCE).unwrap();
    assert_eq!(rig.tessel(&["get", "stock"]).ok(), "7");
}

/// Scripts give the two commands back to back, so the second may come before the elections that the first allows.
#[test]
fn a_node_is_declared_gone_though_its_hosts_have_yet_to_elect_leaders() {
    let mut rig = Rig::new(3);
    rig.kill_all();
    (0..2).for_each(|index| rig.node_mut(index).restart().unwrap());
    let began = std::time::Instant::now();
    while (0..2).any(|index| std::net::TcpStream::connect(rig.node(index).address()).is_err()) {
        assert!(began.elapsed() < PATIENCE, "a restarted node does not listen");
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    rig.tessel(&["remove", "3", "--gone", "--timeout", "1"]).fails_with("would not be served");
    let removal = rig.tessel(&["remove", "3", "--gone", "--no-wait", "--timeout", "60"]);
    std::thread::sleep(std::time::Duration::from_secs(1));
    override_until_served(&rig, &["--gone", "3"]);
    removal.ok();
}
