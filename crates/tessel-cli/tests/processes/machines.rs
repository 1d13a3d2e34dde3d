//! A cluster is founded on one machine or on at least three, and stays so.

use std::fs;
use std::io::Write;
use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use tessel::{NodeId, TSpreadMap, Tessel};
use tessel_launch::{Claim, Plan};

use crate::replacements::{override_until_served, replace};
use crate::rig::{BINARY, Process, Rig, eventually, tessel, text};

fn three_machines() -> Rig {
    Rig::on_machines(&["a", "b", "c"])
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

/// Waits until the nodes on empty folders have asked for an operator, who must be told of the risk.
pub fn expect_refusal(rig: &Rig) {
    status_once(rig, "an operator is asked for", |now| {
        assert_ne!(now["healthy"], true, "a stale value was served");
        now["problems"].to_string().contains("only an operator can accept the loss")
    });
    let refusal = String::from_utf8(rig.tessel(&["override"]).output().stderr).unwrap();
    assert!(refusal.contains("one that `tessel status` does not list"), "{refusal}");
}

/// Waits until a node's disk has every host's whole log. The other two replicas can commit without it.
fn await_all_flushed(rig: &Rig, node: NodeId) {
    eventually("a node has flushed every log", || {
        let survey = rig.survey().ok()?;
        let is_flushed = |&host| {
            let end = survey.replica(host, survey.leader(host)?)?.replica.last_index;
            (survey.replica(host, node)?.replica.applied_index >= end).then_some(())
        };
        survey.map.hosts.keys().try_for_each(is_flushed)
    });
}

/// Node 3 is down while the node at index `heir` takes over its replicas and acknowledges a write, so
/// node 3 has neither the write nor the map. Then nodes 1 and 2 lose their disks, and the heir is the last
/// to start again.
async fn lose_two_after_a_repair(mut rig: Rig, heir: impl FnOnce(&mut Rig) -> usize) {
    rig.tessel(&["set", "--create", "stock", "7"]).ok();
    rig.node_mut(2).kill();
    let heir = heir(&mut rig);
    succeed(&rig, &["drain", "3"]);
    succeed(&rig, &["set", "stock", "8"]);
    await_all_flushed(&rig, rig.node(heir).id());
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
    let mut rig = three_machines();
    let heir = rig.add_node(&["--machine", "c"]).unwrap();
    // So that every host has its replica of machine `c` on node 3.
    succeed(&rig, &["drain", "4"]);
    lose_two_after_a_repair(rig, |rig| {
        succeed(rig, &["undrain", "4", "--no-wait"]);
        heir
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_waits_for_a_node_that_joined_during_the_outage() {
    let join = |rig: &mut Rig| rig.add_node(&["--machine", "d"]).unwrap();
    lose_two_after_a_repair(three_machines(), join).await;
}

/// Only the lost disks, and the replacement that is down, know that node 3's first folder is retired.
#[test]
fn a_recovery_does_not_begin_from_a_retired_folder() {
    let mut rig = three_machines();
    rig.tessel(&["set", "--create", "stock", "7"]).ok();
    let retired = replace(&mut rig, 2);
    succeed(&rig, &["set", "stock", "8"]);
    await_all_flushed(&rig, rig.node(2).id());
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

#[test]
fn no_cluster_is_founded_or_restored_on_two_machines() {
    let (old, dir) = (Rig::new(1), tempfile::tempdir().unwrap());
    let file = old.dir.path().join("backup");
    old.tessel(&["backup", text(&file)]).ok();
    let mut nodes = Plan::new(BINARY, dir.path(), 3).lay_out().unwrap();
    for (index, machine) in ["a", "a", "b"].into_iter().enumerate() {
        nodes.node_mut(index).add_flags(&["--machine", machine]);
        nodes.node_mut(index).restart().unwrap();
    }
    let addresses = nodes.addresses().join(",");
    for words in [&["init"][..], &["restore", text(&file)]] {
        tessel(&[words, &[&addresses, "--timeout", "60"]].concat())
            .fails_with("the nodes are on two machines, a and b");
    }
}

#[test]
fn a_cluster_on_one_machine_takes_no_node_from_another_and_keeps_its_one_replica() {
    let mut rig = Rig::on_machines(&["a"]);
    let (dir, seed) = (rig.dir.path().join("elsewhere"), rig.addresses().remove(0));
    let flags = ["--dir", text(&dir), "--listen", "127.0.0.1:0", "--join", &seed];
    tessel(&[&["node", "--machine", "b"], &flags[..]].concat())
        .fails_with("takes no node from another");
    (0..4).for_each(|_| _ = rig.add_node(&["--machine", "a"]).unwrap());
    rig.tessel(&["replicas", "5"]).fails_with("founded with one replica keeps one");
    rig.tessel(&["drain", "1"]).ok();
    assert!(rig.settle().map.hosts.values().all(|replicas| replicas.len() == 1));
}

#[test]
fn a_node_that_moves_beside_another_takes_no_part_until_it_moves_away() {
    let mut rig = three_machines();
    rig.node_mut(1).kill();
    rig.node_mut(1).set_flag("--machine", "a");
    rig.node_mut(1).restart().unwrap();
    let words = "Nodes 1 and 2 are now on one machine";
    status_once(&rig, "they are named", |now| now["problems"].to_string().contains(words));
    succeed(&rig, &["set", "--create", "stock", "7"]);
    rig.node_mut(2).kill();
    let set = rig.tessel(&["set", "stock", "8", "--timeout", "2"]).output();
    assert!(!set.status.success(), "one machine acknowledged a commit");

    rig.node_mut(1).kill();
    rig.node_mut(1).set_flag("--machine", "d");
    rig.start().unwrap();
    succeed(&rig, &["set", "stock", "9"]);
}

/// The node runs in a network namespace of its own, whose only link leads back into it.
#[test]
fn an_address_that_can_be_bound_is_not_therefore_this_machines() {
    let network = "ip link set lo up && ip link add out type veth peer name back && ip link set out up \
        && ip link set back up && echo 1 | tee /proc/sys/net/ipv[46]/ip_nonlocal_bind >/dev/null \
        && for own in 192.0.2.1/24 192.0.2.2/24 '2001:db8::1/64 nodad'; do ip addr add $own dev out; done";
    let unshare = |script: &str| {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "sh", "-c", script]);
        command
    };
    if !unshare(network).status().is_ok_and(|status| status.success()) {
        let notice = "SKIPPED: this system lets no one set up a network namespace.";
        return writeln!(std::io::stderr(), "{notice}").unwrap();
    }
    let mut rig = Rig::new(1);
    rig.node_mut(0).stop();
    let (dir, address) = (text(rig.node(0).dir()), rig.node(0).address());
    // The node names the first of its peers that it refuses.
    for other in ["192.0.2.9:7400", "[2001:db8::9]:7400"] {
        let peers = format!("192.0.2.1:7400,192.0.2.2:7400,[2001:db8::1]:7400,{other}");
        let node = format!("{BINARY} node --dir {dir} --listen {address} --peers '{peers}'");
        Process::start(&mut unshare(&format!("{network} && exec {node}")))
            .fails_with(&format!("but {other} is neither"));
    }
}

/// Follows "Move from one machine to three" in `docs/operating.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_moves_a_cluster_to_three_machines_with_all_its_hosts() {
    let old = Rig::new(3);
    let worker = old.worker(0).await;
    let map = worker.spread_map::<u32, u32>().await.unwrap();
    let fill = worker.atomically(async |tx| {
        for key in 0..100 {
            map.insert(tx, &key, &key).await?;
        }
        Ok(())
    });
    fill.await.unwrap();
    worker.register("numbers", &map).await.unwrap();
    let hosts = Vec::from_iter(old.survey().unwrap().map.hosts.keys().copied());
    assert_eq!(hosts.len(), 1 + 9);
    let (backup, dump) = (old.dir.path().join("backup"), old.dir.path().join("dump"));
    old.tessel(&["backup", text(&backup)]).ok();
    fs::write(&dump, old.tessel(&["dump"]).ok()).unwrap();

    for file in [backup, dump] {
        let dir = tempfile::tempdir().unwrap();
        let mut nodes = Plan::new(BINARY, dir.path(), 3).lay_out().unwrap();
        for (index, machine) in ["a", "b", "c"].into_iter().enumerate() {
            nodes.node_mut(index).add_flags(&["--machine", machine]);
            nodes.node_mut(index).restart().unwrap();
        }
        tessel(&["restore", text(&file), &nodes.addresses().join(","), "--timeout", "60"]).ok();
        let new = nodes.survey().unwrap().map;
        assert!(new.hosts.keys().eq(&hosts));
        assert!(new.hosts.values().all(|it| new.machines(it.iter().copied()).len() == 3));

        nodes.node_mut(0).kill();
        let worker = Tessel::connect(nodes.node(1).address()).await.unwrap();
        let map: TSpreadMap<u32, u32> = worker.lookup("numbers").await.unwrap();
        for key in 0..100 {
            let taken = worker.atomically(async |tx| map.remove(tx, &key).await).await;
            assert_eq!(taken.unwrap(), Some(key));
        }
    }
}

/// Follows "Go on with one machine" in `docs/recovery.md`.
#[test]
fn the_last_of_three_machines_goes_on_as_a_cluster_of_one() {
    let mut rig = three_machines();
    rig.tessel(&["set", "--create", "stock", "7"]).ok();
    eventually("node 1 has it", || {
        let survey = rig.survey().ok()?;
        let end = |host, node| Some(survey.replica(host, node)?.replica.last_index);
        let is_level =
            |&host: &_| end(host, NodeId(1)) >= end(host, NodeId(2)).max(end(host, NodeId(3)));
        survey.map.hosts.keys().all(is_level).then_some(())
    });
    (1..3).for_each(|index| rig.node_mut(index).kill());
    let (first, dir) = (rig.addresses().remove(0), rig.dir.path().join("stand-in"));
    let port = Claim::any(1).unwrap().remove(0);
    let flags = ["node", "--dir", text(&dir), "--listen", &port.address(), "--peers", &first];
    let stand_in = |more: &[&str]| tessel(&[&flags[..], &["--machine", "b"], more].concat());
    let enrolling = stand_in(&["--advertise", rig.node(1).address()]);
    eventually("it is node 2", || {
        tessel_server::fetch_map(&port.address(), Duration::from_secs(1)).ok()
    });
    drop(enrolling);
    let _stand_in = stand_in(&[]);
    eventually("every host is served", || {
        let order = ["override", "--gone", "3", "--accept-data-loss"];
        let refusal = String::from_utf8(rig.tessel(&order).output().stderr).unwrap();
        if let Some((_, processes)) = refusal.trim_end().rsplit_once("--stopped ") {
            rig.tessel(&[&order[..], &["--stopped", processes]].concat()).output();
        }
        (rig.tessel(&["status", "--json"]).json()["served"] == true).then_some(())
    });

    let file = rig.dir.path().join("backup");
    rig.tessel(&["backup", text(&file)]).ok();
    let dir = tempfile::tempdir().unwrap();
    let mut alone = Plan::new(BINARY, dir.path(), 1).lay_out().unwrap();
    alone.node_mut(0).restart().unwrap();
    let address = alone.node(0).address();
    tessel(&["restore", text(&file), address, "--timeout", "60"]).ok();
    assert!(alone.survey().unwrap().map.is_on_one_machine());
    assert_eq!(tessel(&["get", "stock", "--address", address]).ok(), "7");
}
