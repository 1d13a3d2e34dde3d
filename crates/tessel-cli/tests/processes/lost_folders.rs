//! Several nodes come back at once on folders that are empty, damaged or old.

use std::fs;
use std::path::{Path, PathBuf};

use tessel::{HostId, NodeId, NodeOptions};
use tessel_launch::Claim;
use tessel_wire::Member;
use tessel_wire::status::Role;

use crate::machines::expect_refusal;
use crate::replacements::{override_until_served, start_on};
use crate::rig::{Rig, eventually};
use crate::twins::copy;

fn old_folder(folder: &Path) -> PathBuf {
    folder.with_extension("old")
}

fn put_back(folder: &Path) {
    fs::remove_dir_all(folder).unwrap();
    fs::rename(old_folder(folder), folder).unwrap();
}

/// Kills the first `count` nodes, does `work` on each one's folder, and starts them again.
fn restart_after(rig: &mut Rig, count: usize, work: impl Fn(&Path)) {
    (0..count).for_each(|index| rig.node_mut(index).kill());
    (0..count).for_each(|index| work(rig.node(index).dir()));
    (0..count).for_each(|index| rig.node_mut(index).restart().unwrap());
}

fn keep_copies(rig: &mut Rig, count: usize) {
    restart_after(rig, count, |folder| copy(folder, &old_folder(folder)));
    eventually("it serves", || rig.survey().ok().filter(|survey| survey.is_served()));
}

/// Only nodes 1 and 2 have the last write when `spoil` is done to their folders.
fn two_folders_need_an_operator(spoil: impl Fn(&Path)) {
    let mut rig = Rig::on_machines(&["a", "b", "c"]);
    rig.tessel(&["set", "stock", "7"]).ok();
    keep_copies(&mut rig, 2);
    rig.settle();
    rig.node_mut(2).stop();
    rig.tessel(&["set", "stock", "8"]).ok();
    restart_after(&mut rig, 2, spoil);
    rig.node_mut(2).restart().unwrap();
    expect_refusal(&rig);
    override_until_served(&rig, &[]);
    assert_eq!(rig.tessel(&["get", "stock"]).ok(), "7");
}

#[test]
fn two_empty_folders_drop_a_commit_only_once_an_operator_accepts_that() {
    two_folders_need_an_operator(|folder| fs::remove_dir_all(folder).unwrap());
}

#[test]
fn so_do_two_old_copies() {
    two_folders_need_an_operator(put_back);
}

#[test]
fn so_do_two_old_copies_of_only_the_store() {
    two_folders_need_an_operator(|folder| {
        fs::remove_dir_all(folder).unwrap();
        fs::create_dir(folder).unwrap();
        fs::rename(old_folder(folder).join("store"), folder.join("store")).unwrap();
    });
}

#[test]
fn so_do_two_folders_whose_logs_are_damaged() {
    two_folders_need_an_operator(|folder| {
        for file in fs::read_dir(folder.join("store")).unwrap().map(Result::unwrap) {
            if file.file_name().to_string_lossy().starts_with("segment") {
                fs::remove_file(file.path()).unwrap();
            }
        }
    });
}

#[test]
fn one_restarted_machine_rebuilds_the_other_only_once_an_operator_accepts_the_risk() {
    let mut rig = Rig::on_machines(&["a", "a", "b"]);
    rig.tessel(&["set", "stock", "7"]).ok();
    rig.kill_all();
    fs::remove_dir_all(rig.node(2).dir()).unwrap();
    (0..3).for_each(|index| rig.node_mut(index).restart().unwrap());
    expect_refusal(&rig);
    override_until_served(&rig, &[]);
    assert_eq!(rig.tessel(&["get", "stock"]).ok(), "7");
}

/// Spreads every host from the first `count` nodes to three machines. Those nodes then come back on
/// their old folders, while the other machines are down.
fn grow_and_go_back(mut rig: Rig, count: usize) {
    keep_copies(&mut rig, count);
    let joiners = ["x", "y"].map(|machine| rig.add_node(&["--machine", machine]).unwrap());
    let peers = joiners.map(|index| rig.node(index).address()).join(",");
    (0..count).for_each(|index| rig.node_mut(index).set_flag("--peers", &peers));
    restart_after(&mut rig, count, |_| {});
    eventually("every host is on three machines", || {
        let map = rig.survey().ok()?.map;
        let has_both =
            |nodes: &Vec<_>| joiners.iter().all(|&it| nodes.contains(&rig.node(it).id()));
        (map.moves.is_empty() && map.hosts.values().all(has_both)).then_some(())
    });
    rig.tessel(&["set", "stock", "8"]).ok();

    rig.kill_all();
    restart_after(&mut rig, count, put_back);
    eventually("every replica waits for the other machines", || {
        let survey = rig.survey().ok()?;
        assert!(!survey.is_served(), "the old folders served");
        let reports = Vec::from_iter(survey.nodes.values().flatten());
        let mut replicas = reports.iter().flat_map(|report| &report.copies).map(|it| &it.replica);
        let all_wait =
            replicas.all(|it| matches!(it.role, Role::Waiting(_)) && it.unheard_seeds.len() == 2);
        (reports.len() == count && all_wait).then_some(())
    });
    let said = rig.tessel(&["status"]).ok();
    assert!(!said.contains("check the network between them"), "{said}");
    joiners.into_iter().for_each(|index| rig.node_mut(index).restart().unwrap());
    eventually("it serves", || rig.survey().ok().filter(|survey| survey.is_served()));
    assert_eq!(rig.tessel(&["get", "stock"]).ok(), "8");
}

#[test]
fn separate_nodes_of_a_first_machine_serve_nothing_from_before_the_cluster_grew() {
    grow_and_go_back(Rig::on_machines(&["a", "a", "a"]), 3);
}

#[test]
fn nor_from_after_the_second_machine_was_declared_gone() {
    let mut rig = Rig::on_machines(&["a", "a", "b"]);
    rig.node_mut(2).kill();
    eventually("node 3 is declared gone", || {
        rig.tessel(&["remove", "3", "--gone"]).output().status.success().then_some(())
    });
    eventually("every host is a pair", || {
        let survey = rig.survey().ok()?;
        survey.map.hosts.keys().all(|&host| survey.pair(host).is_some()).then_some(())
    });
    let peers = rig.addresses()[..2].join(",");
    for index in [0, 1] {
        rig.node_mut(index).stop();
        rig.node_mut(index).set_flag("--peers", &peers);
    }
    grow_and_go_back(rig, 2);
}

#[test]
fn nor_if_the_first_node_to_get_the_new_peers_had_no_replica_then() {
    let (mut rig, host) = (Rig::on_machines(&["a"; 4]), HostId(2));
    keep_copies(&mut rig, 4);
    rig.settle();
    rig.tessel(&["move", "2", "--to", "1"]).ok();
    let joiners = ["x", "y"].map(|machine| rig.add_node(&["--machine", machine]).unwrap());
    let peers = joiners.map(|index| rig.node(index).address()).join(",");
    rig.node_mut(0).set_flag("--peers", &peers);
    restart_after(&mut rig, 1, |_| {});
    eventually("the other nodes are asked for peers too", || {
        let said = rig.tessel(&["status"]).output().stdout;
        let nodes = rig.survey().ok()?.map.hosts[&host].clone();
        assert!(nodes.iter().all(|node| node.0 <= 4), "host 2 has left its machine");
        String::from_utf8_lossy(&said).contains("4 to be restarted with --peers").then_some(())
    });
    (1..4).for_each(|index| rig.node_mut(index).set_flag("--peers", &peers));
    restart_after(&mut rig, 4, |_| {});
    eventually("host 2 is on three machines", || {
        let nodes = rig.survey().ok()?.map.hosts[&host].clone();
        joiners.iter().all(|&index| nodes.contains(&rig.node(index).id())).then_some(())
    });

    rig.kill_all();
    restart_after(&mut rig, 4, put_back);
    eventually("host 2 waits for the other machines", || {
        let survey = rig.survey().ok()?;
        assert!(survey.leader(host).is_none(), "host 2 was served from the old disk");
        let waiting = survey.replicas(host).filter(|it| it.1.replica.unheard_seeds.len() == 2);
        (waiting.count() == 3).then_some(())
    });
}

fn await_fourth(rig: &Rig, what: &str, holds: impl Fn(&Member) -> bool) {
    eventually(what, || {
        rig.survey().ok().filter(|survey| survey.map.members.get(&NodeId(4)).is_some_and(&holds))
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_program_that_is_rebuilt_stays_permanent_and_in_its_zone() {
    let (rig, port) = (Rig::on_machines(&["a", "b", "c"]), Claim::any(1).unwrap().remove(0));
    let on = |folder| {
        NodeOptions::new(rig.dir.path().join(folder)).listen(port.address()).join(rig.addresses())
    };
    on("lost").permanent(true).zone("north").open().await.unwrap().close().await;
    let rebuilt = on("empty").open().await.unwrap();
    let member = &rebuilt.map().await.unwrap().members[&NodeId(4)];
    assert!(member.permanent && member.zone == "north", "{member:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_programs_folder_takes_its_machine_at_each_start_and_is_permanent_under_tessel_node() {
    let (rig, port) = (Rig::on_machines(&["a", "b", "c"]), Claim::any(1).unwrap().remove(0));
    let folder = rig.dir.path().join("program");
    let options = NodeOptions::new(&folder).listen(port.address()).join(rig.addresses());
    options.clone().machine("elsewhere").open().await.unwrap().close().await;
    let moved = options.open().await.unwrap();
    await_fourth(&rig, "it is on this machine", |it| {
        it.machine == tessel_server::machine_identity()
    });
    moved.close().await;
    let _node = start_on(&folder, &port.address(), &rig.addresses());
    await_fourth(&rig, "it is permanent", |it| it.permanent);
}
