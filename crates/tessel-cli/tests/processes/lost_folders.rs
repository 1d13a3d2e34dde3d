//! Several nodes come back at once on folders that are empty, damaged or old.

use std::fs;
use std::path::{Path, PathBuf};

use tessel::{NodeId, NodeOptions};
use tessel_launch::Claim;
use tessel_wire::Member;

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
    rig.tessel(&["set", "--create", "stock", "7"]).ok();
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
