//! A node is started on another folder, and its earlier process wakes or its earlier machine boots.

use std::fs;
use std::path::{Path, PathBuf};

use tessel::{HostId, NodeId};
use tessel_launch::{Claim, Probe, Survey};

use crate::rig::{PATIENCE, Process, Rig, eventually, freeze, tessel, text};
use crate::twins::copy;

/// Runs `order`, which must be refused for the sake of an earlier process. Returns what it said, and
/// the value that it asked for in `--stopped`.
pub fn refusal(order: Process) -> (String, String) {
    let output = order.output();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success(), "the order was taken: {said}");
    let (_, ids) = said.trim().split_once("with --stopped ").unwrap_or_else(|| panic!("{said}"));
    (said.clone(), ids.into())
}

/// Overrides the wait of a node that is on a new folder, and whose earlier process the test has killed.
pub fn override_after_replacing(rig: &Rig, gone: &str) {
    let order = ["override", "--gone", gone, "--accept-data-loss"];
    let (_, ids) = refusal(rig.tessel(&order));
    rig.tessel(&[&order[..], &["--stopped", &ids]].concat()).ok();
}

/// Accepts every risk that `tessel override` names with these `flags`, until all hosts are served.
pub fn override_until_served(rig: &Rig, flags: &[&str]) {
    order_until_served(rig, &[&["override", "--accept-data-loss"], flags].concat());
}

/// Says that the earlier processes have stopped, and accepts no loss, until all hosts are served.
pub fn vouch_until_served(rig: &Rig) {
    order_until_served(rig, &["override"]);
}

fn order_until_served(rig: &Rig, order: &[&str]) {
    let mut has_waited = false;
    eventually("every host is served again", || {
        let output = rig.tessel(order).output();
        let refusal = String::from_utf8(output.stderr).unwrap();
        has_waited |= !output.stdout.is_empty();
        if let Some((_, processes)) = refusal.trim_end().rsplit_once("--stopped ") {
            has_waited = true;
            rig.tessel(&[order, &["--stopped", processes]].concat()).output();
        }
        rig.survey().ok().filter(|survey| survey.is_served())
    });
    assert!(has_waited, "the hosts resumed with no operator");
}

pub fn start_on(folder: &Path, address: &str, peers: &[String]) -> Process {
    tessel(&["node", "--dir", text(folder), "--listen", address, "--peers", &peers.join(",")])
}

#[test]
fn an_override_waits_for_the_word_that_the_frozen_original_has_stopped() {
    for is_copy_of_stopped_node in [false, true] {
        let mut rig = Rig::new(3);
        rig.tessel(&["set", "--create", "stock", "7"]).ok();
        let (folder, port) = (rig.dir.path().join("copy"), Claim::any(1).unwrap().remove(0));
        let (old, new, cluster) = (rig.addresses(), port.address(), rig.settle().map.cluster);
        if is_copy_of_stopped_node {
            rig.node_mut(0).stop();
            copy(rig.node(0).dir(), &folder);
            rig.start().unwrap();
        }
        let pid = rig.node(0).pid().unwrap();
        [pid, rig.node(2).pid().unwrap()].into_iter().for_each(freeze);
        if !is_copy_of_stopped_node {
            copy(rig.node(0).dir(), &folder);
        }

        let here = format!("{new},{}", old[1]);
        let run = |words: &[&str]| tessel(&[words, &["--address", &here]].concat());
        let order = ["override", "--gone", "3", "--accept-data-loss"];
        let probe = Probe { address: &new, cluster, node: NodeId(1), timeout: PATIENCE };
        let start = || {
            let replacement = start_on(&folder, &new, &old[1..]);
            eventually("the copy waits", || {
                run(&["status"]).ok().contains("Node 1 has restarted").then_some(())
            });
            replacement
        };
        // A restart in place proves nothing about the original.
        drop(start());
        let _replacement = start();
        let (said, id) = refusal(run(&order));
        assert!(said.contains(&format!("was node 1 at {}, on machine ", old[0])), "{said}");
        assert_eq!(said.contains(&format!("pid {pid}, started 2")), !is_copy_of_stopped_node);
        refusal(run(&[&order[..], &["--stopped", "0"]].concat()));
        let refused = probe.stop_waiting(HostId(1), NodeId(3));
        assert!(refused.is_err_and(|why| why.contains("may still be running")));

        rig.node_mut(0).kill();
        run(&[&order[..], &["--stopped", &id]].concat()).ok();
        eventually("it serves", || {
            (run(&["status", "--json"]).json()["served"] == true).then_some(())
        });
        run(&["set", "stock", "8"]).ok();
        rig.node(2).resume();
        assert_eq!(tessel(&["get", "stock", "--address", &old[2]]).ok(), "8");
    }
}

/// Kills the node, and starts it on an empty folder. Returns where its old folder now is.
pub fn replace(rig: &mut Rig, index: usize) -> PathBuf {
    let old = rig.node(index).dir().with_extension("old");
    rig.node_mut(index).kill();
    fs::rename(rig.node(index).dir(), &old).unwrap();
    rig.start().unwrap();
    old
}

#[test]
fn a_replacement_that_has_joined_restarts_in_place_with_a_plain_override() {
    let mut rig = Rig::new(3);
    replace(&mut rig, 1);
    rig.node_mut(2).kill();
    rig.node_mut(1).kill();
    rig.node_mut(1).restart().unwrap();
    crate::recovery::await_wait_for_node_3(&rig, NodeId(2));
    rig.tessel(&["override", "--gone", "3", "--accept-data-loss"]).ok();
    rig.settle();
}

/// No node is running when the old machines boot, so only the disks know of the replacements.
#[test]
fn old_machines_that_boot_are_refused_at_any_address_while_their_replacements_are_down() {
    for has_new_addresses in [false, true] {
        let mut rig = Rig::new(3);
        rig.tessel(&["set", "--create", "stock", "7"]).ok();
        let folders = [0, 1].map(|index| replace(&mut rig, index));
        rig.node_mut(2).kill();
        rig.settle();
        rig.tessel(&["set", "stock", "8"]).ok();
        rig.kill_all();

        let (peers, ports) = (rig.addresses(), Claim::any(2).unwrap());
        let address =
            |it: usize| if has_new_addresses { ports[it].address() } else { peers[it].clone() };
        let mut booted = [0, 1].map(|it| start_on(&folders[it], &address(it), &peers));
        for (index, node) in booted.iter_mut().enumerate() {
            let is_up = || tessel_server::fetch_map(&address(index), PATIENCE).is_ok();
            eventually("it has started", || (!node.is_running() || is_up()).then_some(()));
        }
        rig.node_mut(2).restart().unwrap();
        booted.into_iter().for_each(|node| node.fails_with("this folder is retired"));
        start_on(&folders[0], &address(0), &peers).fails_with("this folder is retired");

        rig.start().unwrap();
        assert_eq!(rig.tessel(&["get", "stock"]).ok(), "8");

        // Once it has been emptied, the old folder is a replacement like any other.
        rig.node_mut(0).kill();
        fs::remove_dir_all(&folders[0]).unwrap();
        let _emptied = start_on(&folders[0], &peers[0], &peers);
        eventually("it has joined", || {
            Survey::take(&peers, PATIENCE).ok().filter(Survey::is_whole)
        });
    }
}

/// Node 1 only advertises its address, as when its old machine has taken the name back. It dials the
/// others, so it still leads its host.
#[test]
fn status_does_not_call_a_host_unserved_because_its_leaders_address_leads_elsewhere() {
    let mut rig = Rig::new(3);
    let (peers, port) = (rig.addresses(), Claim::any(1).unwrap().remove(0));
    rig.node_mut(0).stop();
    rig.node_mut(0).set_flag("--advertise", &peers[0]);
    rig.node_mut(0).set_flag("--listen", &port.address());
    rig.node_mut(0).restart().unwrap();
    let status = || tessel(&["status", "--json", "--address", &peers[2]]).json();
    eventually("host 1 is served out of sight", || {
        let status = status();
        (status["served"] == true && status["hosts"][1]["leader"].is_null()).then_some(())
    });
    (0..2).for_each(|index| rig.node_mut(index).kill());
    assert_eq!(status()["served"], false);
}
