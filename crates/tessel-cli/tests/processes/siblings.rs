//! `tessel node --nodes`: several nodes on one machine, behind one address.

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::time::Duration;

use rustix::process::Signal;
use tessel::{TVar, Tessel};
use tessel_launch::{Claim, Survey};

use crate::rig::{PATIENCE, Process, Rig, eventually, freeze, in_time, read, signal, tessel, text};
use crate::twins::copy;

const NODES: usize = 3;

struct Machine {
    process: Process,
    /// The shared port, and then each node's.
    ports: Vec<Claim>,
}

impl Machine {
    fn start(dir: &Path, name: &str, more: &[&str]) -> Self {
        Self::start_on(ports_in_a_row(), dir, name, more)
    }

    fn start_on(ports: Vec<Claim>, dir: &Path, name: &str, more: &[&str]) -> Self {
        Self::start_with(&NODES.to_string(), ports, dir, name, more)
    }

    fn start_with(nodes: &str, ports: Vec<Claim>, dir: &Path, name: &str, more: &[&str]) -> Self {
        let (dir, listen) = (dir.join(name), ports[0].address());
        let flags = ["--dir", text(&dir), "--listen", &listen, "--machine", name];
        Self { process: tessel(&[&["node", "--nodes", nodes], &flags[..], more].concat()), ports }
    }

    /// Founds a cluster of this many nodes, on one machine.
    fn found(nodes: usize, dir: &Path) -> Self {
        let machine = Self::start_with(&nodes.to_string(), ports_in_a_row(), dir, "a", &[]);
        tessel(&["init", "--timeout", "60", &machine.address()]).ok();
        machine.settle(nodes);
        machine
    }

    fn stop(self) -> Vec<Claim> {
        signal(self.process.pid(), Signal::TERM);
        self.process.ok();
        self.ports
    }

    fn address(&self) -> String {
        self.ports[0].address()
    }

    fn nodes(&self) -> Vec<u32> {
        let pid = self.process.pid();
        let is_child = |other: &u32| {
            let status = fs::read_to_string(format!("/proc/{other}/status")).unwrap_or_default();
            status.contains(&format!("\nPPid:\t{pid}\n"))
        };
        let number = |entry: fs::DirEntry| entry.file_name().to_str()?.parse().ok();
        fs::read_dir("/proc").unwrap().flatten().filter_map(number).filter(is_child).collect()
    }

    fn settle(&self, members: usize) -> Survey {
        eventually("every node serves", || {
            let survey = Survey::take(&[self.address()], PATIENCE).ok()?;
            let answered = survey.nodes.values().flatten().count();
            (answered == members && survey.is_settled()).then_some(survey)
        })
    }
}

fn ports_in_a_row() -> Vec<Claim> {
    let in_a_row = |it: &Vec<Claim>| it[0].port() + NODES as u16 == it[NODES].port();
    std::iter::repeat_with(|| Claim::any(NODES + 1).unwrap()).find(in_a_row).unwrap()
}

/// Waits until every thread of a process, which need not be this one's child, is in `state`.
fn await_threads(pid: u32, state: &str) {
    eventually(&format!("its threads are in the state {state}"), || {
        let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        let mut reports = threads.flat_map(|it| fs::read_to_string(it.path().join("status")));
        reports.all(|it| it.contains(state)).then_some(())
    });
}

fn is_listening(port: &Claim) -> bool {
    TcpStream::connect(port.address()).is_ok()
}

#[tokio::test]
async fn three_machines_are_founded_by_three_addresses_and_survive_the_loss_of_one() {
    let dir = tempfile::tempdir().unwrap();
    let [a, b, c] = ["a", "b", "c"].map(|name| Machine::start(dir.path(), name, &[]));
    tessel(&["init", "--timeout", "60", &a.address(), &b.address(), &c.address()]).ok();
    let map = a.settle(3 * NODES).map;
    for replicas in map.hosts.values() {
        let machines = BTreeSet::from_iter(replicas.iter().map(|it| &map.members[it].machine));
        assert_eq!(machines.len(), 3);
    }

    // The chance that sixty workers miss one of three nodes is under one in ten billion.
    let mut workers: Vec<(Tessel, TVar<i64>)> = Vec::new();
    for number in 0..60 {
        let worker = Tessel::connect(a.address()).await.unwrap();
        let var = worker.var(number).await.unwrap();
        workers.push((worker, var));
    }
    let used = BTreeSet::from_iter(workers.iter().map(|(worker, _)| worker.node().0));
    assert_eq!(used, [1, 2, 3].into());

    // Its nodes do not outlive the command.
    signal(a.process.pid(), Signal::KILL);
    eventually("the nodes exit", || (!a.ports.iter().any(is_listening)).then_some(()));
    for (number, (worker, var)) in (0..).zip(&workers) {
        assert_eq!(read(worker, var).await, number);
    }
}

#[tokio::test]
async fn a_node_that_dies_is_started_again_and_a_signal_stops_them_all() {
    let dir = tempfile::tempdir().unwrap();
    let machine = Machine::start(dir.path(), "a", &[]);
    let address = machine.address();
    tessel(&["init", "--timeout", "60", &address]).ok();
    machine.settle(NODES);
    tessel(&["set", "--create", "stock", "7", "--address", &address]).ok();

    let victim = machine.nodes()[0];
    signal(victim, Signal::KILL);
    eventually("it is reaped", || (!machine.nodes().contains(&victim)).then_some(()));
    in_time(Tessel::connect(&address)).await.unwrap();
    machine.settle(NODES);

    let Machine { process, ports } = machine;
    signal(process.pid(), Signal::TERM);
    let output = process.output();
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && log.contains("\nnode-2 "), "{log}");
    assert!(!ports.iter().any(is_listening));

    // A node whose folder is lost learns from its siblings who it is.
    fs::remove_dir_all(dir.path().join("a/node-2")).unwrap();
    let again = Machine::start_on(ports, dir.path(), "a", &[]);
    again.settle(NODES);
    assert_eq!(tessel(&["get", "stock", "--address", &address]).ok(), "7");
}

#[test]
fn a_machine_joins_with_all_its_nodes() {
    let rig = Rig::on_machines(&["a", "b", "c"]);
    let machine =
        Machine::start(&rig.dir.path().join("more"), "d", &["--join", rig.node(0).address()]);
    eventually("its nodes have joined", || {
        rig.survey().ok().filter(|survey| survey.nodes.values().flatten().count() == 3 + NODES)
    });
    machine.settle(3 + NODES);
}

#[test]
fn a_mistake_that_stops_every_node_stops_the_command() {
    let mut rig = Rig::new(1);
    let node = rig.node_mut(0);
    node.stop();
    tessel(&["node", "--nodes", "2", "--dir", text(node.dir())])
        .fails_with("a single node's folder");
    let dir = tempfile::tempdir().unwrap();
    let flags = ["node", "--nodes", "2", "--dir", text(dir.path()), "--listen", "127.0.0.1:0"];
    tessel(&flags).fails_with("fixed ports");
}

#[test]
fn a_machine_of_two_nodes_grows_to_three() {
    let dir = tempfile::tempdir().unwrap();
    let ports = Machine::found(2, dir.path()).stop();
    let address = ports[0].address();
    Machine::start_on(ports, dir.path(), "a", &["--join", &address]).settle(NODES);
}

#[test]
fn auto_starts_a_last_node_whose_folder_is_lost() {
    let dir = tempfile::tempdir().unwrap();
    let ports = Machine::found(NODES, dir.path()).stop();
    fs::remove_dir_all(dir.path().join("a/node-3")).unwrap();
    Machine::start_with("auto", ports, dir.path(), "a", &[]).settle(NODES);
}

/// The copies would be a majority of every host, so no peer could shut the originals out.
#[test]
fn a_copy_of_a_whole_machine_starts_only_once_the_original_is_dead() {
    let dir = tempfile::tempdir().unwrap();
    let original = Machine::found(NODES, dir.path());
    tessel(&["set", "--create", "stock", "7", "--address", &original.address()]).ok();
    let nodes = original.nodes();
    for &node in &nodes {
        signal(node, Signal::STOP);
        await_threads(node, "T (stopped)");
    }
    copy(&dir.path().join("a"), &dir.path().join("copy"));
    let Machine { mut process, ports } = Machine::start(dir.path(), "copy", &["--new-address"]);
    eventually("the copy gives up", || {
        let survey = Survey::take(&[ports[0].address()], Duration::from_secs(1));
        assert!(!survey.is_ok_and(|it| it.is_served()), "the copy serves beside its original");
        (!process.is_running()).then_some(())
    });
    assert!(String::from_utf8_lossy(&process.output().stderr).contains("may still be running"));

    // With its first process paused, no node of the original is started again.
    freeze(original.process.pid());
    for &node in &nodes {
        signal(node, Signal::KILL);
        await_threads(node, "Z (zombie)");
    }
    let moved = Machine::start_on(ports, dir.path(), "copy", &["--new-address"]);
    moved.settle(NODES);
    assert_eq!(tessel(&["get", "stock", "--address", &moved.address()]).ok(), "7");
}
