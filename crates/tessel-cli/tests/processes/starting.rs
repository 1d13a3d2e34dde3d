//! `tessel up`, `node` and `init`.

use std::fs;
use std::io::{self, Write};
use std::net::TcpStream;
use std::path::Path;

use rustix::process::Signal;
use tessel_launch::Claim;

use crate::rig::{Process, Rig, Up, command, eventually, signal, tessel, text};

fn is_listening(address: &str) -> bool {
    TcpStream::connect(address).is_ok()
}

#[test]
fn up_stops_its_nodes_on_a_signal_and_finds_its_data_again() {
    let dir = tempfile::tempdir().unwrap();
    let mut addresses = None;
    for (round, stop) in [Signal::INT, Signal::TERM].into_iter().enumerate() {
        let up = Up::start(dir.path(), 3);
        let addresses = addresses.get_or_insert(up.addresses());
        assert_eq!(*addresses, up.addresses());
        if round == 0 {
            tessel(&["set", "--create", "stock", "7", "--address", &addresses[0]]).ok();
        }
        assert_eq!(tessel(&["get", "stock", "--address", &addresses[1]]).ok(), "7");
        signal(up.process.pid(), stop);
        assert_eq!(up.process.ok(), "");
        assert!(!addresses.iter().any(|address| is_listening(address)));
    }
}

#[test]
fn a_folder_that_up_has_stopped_starts_on_another_machine() {
    for nodes in ["1", "3"] {
        let dir = tempfile::tempdir().unwrap();
        let (original, copy) = (dir.path().join("original"), dir.path().join("copy"));
        let run = |dir: &Path, machine: &str, words: &[&str]| {
            let mut up = command(&["up", "--json", "--nodes", nodes, "--dir", text(dir)]);
            let mut up = Process::start(up.env("TESSEL_MACHINE_ID", machine));
            let ready: serde_json::Value = serde_json::from_str(&up.line()).unwrap();
            let address = ready["nodes"][0]["address"].as_str().unwrap();
            let answer = tessel(&[words, &["--address", address]].concat()).ok();
            signal(up.pid(), Signal::INT);
            up.ok();
            answer
        };
        run(&original, "old", &["set", "--create", "stock", "7"]);
        let copied = std::process::Command::new("cp").arg("-a").args([&original, &copy]).status();
        assert!(copied.unwrap().success());
        assert_eq!(run(&copy, "new", &["get", "stock"]), "7");
    }
}

#[test]
fn up_starts_again_without_a_node_that_was_removed() {
    // Of two, the one that is left has the only replicas.
    [2, 4].into_iter().for_each(remove_the_last_and_start_again);
}

fn remove_the_last_and_start_again(nodes: usize) {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path(), nodes);
    let (kept, removed) = (&up.nodes[0].address, &up.nodes[nodes - 1].address);
    tessel(&["set", "--create", "stock", "7", "--address", removed]).ok();
    tessel(&["remove", &nodes.to_string(), "--address", kept]).ok();
    eventually("the node exits", || (!is_listening(removed)).then_some(()));
    signal(up.process.pid(), Signal::TERM);
    up.process.ok();

    let _again = Up::start(dir.path(), nodes);
    assert_eq!(tessel(&["get", "stock", "--address", kept]).ok(), "7");
}

#[test]
fn nodes_do_not_outlive_an_up_that_is_killed() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path(), 2);
    signal(up.process.pid(), Signal::KILL);
    for node in &up.nodes {
        eventually("the node exits", || (!is_listening(&node.address)).then_some(()));
    }
}

#[test]
fn a_core_is_for_the_event_loop_alone() {
    let allowed = |task: &Path| {
        let status = fs::read_to_string(task.join("status")).unwrap_or_default();
        status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:\t")).map(String::from)
    };
    let ours = allowed(Path::new("/proc/self")).unwrap();
    let core = ours.split([',', '-']).next().unwrap();
    let mut rig = Rig::with_flags(1, &["--core", core]);
    let node = rig.node_mut(0);
    let names = ["tessel-log", "tessel-node", "tessel-ringer", "tessel-snapshot"];
    // A new thread has its parent's name until it first runs.
    let threads = eventually("every thread has its own name", || {
        let tasks = fs::read_dir(format!("/proc/{}/task", node.pid().unwrap())).unwrap();
        let named =
            |task: &Path| Some((fs::read_to_string(task.join("comm")).ok()?, allowed(task)?));
        let mut threads: Vec<_> = tasks.filter_map(|task| named(&task.unwrap().path())).collect();
        threads.retain(|(name, _)| names.contains(&name.trim()));
        threads.sort();
        threads.iter().map(|(name, _)| name.trim()).eq(names).then_some(threads)
    });
    let cores: Vec<_> = threads.iter().map(|(_, cores)| cores).collect();
    assert_eq!(cores, [&ours, core, &ours, &ours]);

    node.kill();
    tessel(&["node", "--dir", text(node.dir()), "--listen", node.address(), "--core", "99999"])
        .fails_with("cannot run on core 99999");
}

#[test]
fn up_never_takes_a_used_folder_for_another_cluster() {
    let dir = tempfile::tempdir().unwrap();
    let again = |nodes| tessel(&["up", "--nodes", nodes, "--dir", text(dir.path())]);
    let up = Up::start(dir.path(), 2);
    again("2").fails_with("in use by a running cluster");
    signal(up.process.pid(), Signal::TERM);
    up.process.ok();
    again("3").fails_with("a cluster of 2 nodes, not 3");

    let (layout, aside) = (dir.path().join("cluster.json"), dir.path().join("aside"));
    fs::rename(&layout, &aside).unwrap();
    again("2").fails_with("cluster.json is missing");
    fs::rename(&aside, &layout).unwrap();

    up.nodes.iter().for_each(|node| fs::remove_dir_all(&node.dir).unwrap());
    again("2").fails_with("all its data is gone");
}

#[test]
fn nodes_set_up_by_flags_the_environment_and_a_file_are_founded_once() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), Claim::any(3).unwrap());
    let [a, b, c] = [0, 1, 2].map(|index| ports[index].address());
    let (folder, file) = (|name| dir.path().join(name), dir.path().join("node.toml"));
    let settings = format!("dir = {:?}\nlisten = {c:?}\nmachine = 'overridden'\n", folder("c"));
    fs::write(&file, settings).unwrap();
    let nodes = [
        tessel(&["node", "--dir", text(&folder("a")), "--listen", &a]),
        Process::start(
            command(&["node"])
                .env("TESSEL_DIR", folder("b"))
                .env("TESSEL_LISTEN", &b)
                .env("TESSEL_MACHINE", "rack-2"),
        ),
        tessel(&["node", "--config", text(&file), "--machine", "rack-3"]),
    ];
    eventually("a node listens", || is_listening(&a).then_some(()));
    tessel(&["status", "--address", &a]).fails_with("tessel init");

    let founded = tessel(&["init", &a, &b, &c, "--json", "--timeout", "60"]).json();
    tessel(&["init", &a, &b, &c]).fails_with("already");
    let status = eventually("it is healthy", || {
        Some(tessel(&["status", "--json", "--address", &b]).json())
            .filter(|now| now["healthy"] == true)
    });
    assert_eq!(status["cluster"], founded["cluster"]);
    assert_eq!(status["nodes"][2]["machine"], "rack-3");

    for node in nodes {
        signal(node.pid(), Signal::TERM);
        node.ok();
    }
}

#[test]
fn a_new_cluster_can_lose_a_node_as_soon_as_init_or_restore_has_returned() {
    let dir = tempfile::tempdir().unwrap();
    let backup = dir.path().join("backup");
    for founding in [&["init"][..], &["restore", text(&backup)]] {
        let ports = Claim::any(3).unwrap();
        let [a, b, c] = [0, 1, 2].map(|index| ports[index].address());
        let [_first, _second, third] = [&a, &b, &c].map(|address| {
            let folder = dir.path().join(founding[0]).join(address);
            tessel(&["node", "--dir", text(&folder), "--listen", address])
        });
        tessel(&[founding, &[&a, &b, &c, "--timeout", "90"]].concat()).ok();
        drop(third);
        eventually("two nodes serve", || {
            let status = tessel(&["status", "--json", "--address", &a]).json();
            (status["served"] == true).then_some(())
        });
        if !backup.exists() {
            tessel(&["backup", text(&backup), "--address", &a, "--timeout", "90"]).ok();
        }
    }
}

#[test]
fn a_node_whose_log_no_one_reads_serves_and_stops() {
    let (dir, port) = (tempfile::tempdir().unwrap(), Claim::any(1).unwrap());
    let (address, (_unread, mut pipe)) = (port[0].address(), io::pipe().unwrap());
    rustix::io::ioctl_fionbio(&pipe, true).unwrap();
    while pipe.write(b"\n").is_ok() {}
    rustix::io::ioctl_fionbio(&pipe, false).unwrap();
    let mut node = command(&["node", "--dir", text(dir.path()), "--listen", &address]);
    let node = node.stderr(pipe).spawn().unwrap();
    let mut node = scopeguard::guard(node, |mut node| _ = node.kill().and_then(|()| node.wait()));

    tessel(&["init", &address]).ok();
    tessel(&["set", "--create", "stock", "7", "--address", &address]).ok();
    signal(node.id(), Signal::TERM);
    assert!(eventually("it stops", || node.try_wait().unwrap()).success());
}
