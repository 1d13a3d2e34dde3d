//! Joins that are cut short, and joiners whose folders are lost.

use std::fs;
use std::time::Duration;

use tessel::{HostId, NodeId, NodeOptions, Tessel};
use tessel_launch::Claim;
use tessel_placement as placement;
use tessel_wire::Member;
use tessel_wire::status::Role;

use crate::rig::{Process, Rig, eventually, in_time, tessel, text};

/// Starts a node with `--join`, on the folder `joiner`.
fn join(rig: &Rig, port: &Claim) -> Process {
    let (dir, seeds) = (rig.dir.path().join("joiner"), rig.addresses().join(","));
    tessel(&["node", "--dir", text(&dir), "--listen", &port.address(), "--join", &seeds])
}

/// Takes every step of a join, and then loses the folder before its node has run.
async fn join_and_lose_folder(rig: &Rig, port: &Claim) {
    let dir = tempfile::tempdir().unwrap();
    let options = NodeOptions::new(dir.path()).listen(port.address()).join(rig.addresses());
    in_time(options.enrol()).await.unwrap();
}

fn wait_until_served(rig: &Rig, host: HostId) {
    eventually("the host is served", || rig.survey().ok()?.leader(host));
}

fn back_up(rig: &Rig) {
    rig.tessel(&["backup", text(&rig.dir.path().join("backup")), "--timeout", "50"]).ok();
}

fn port() -> Claim {
    Claim::any(1).unwrap().remove(0)
}

#[tokio::test(flavor = "multi_thread")]
async fn programs_that_join_and_close_at_once_leave_their_hosts_served() {
    let rig = Rig::new(3);
    for _ in 0..5 {
        let dir = tempfile::tempdir().unwrap();
        let program = NodeOptions::new(dir.path()).join(rig.addresses()).open().await.unwrap();
        let host = program.home();
        program.close().await;
        wait_until_served(&rig, host);
    }
    back_up(&rig);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_joiner_that_lost_its_folder_before_it_ran_comes_back_on_an_empty_one() {
    let (rig, port) = (Rig::new(3), port());
    join_and_lose_folder(&rig, &port).await;
    let _node = join(&rig, &port);
    wait_until_served(&rig, HostId(4));
    back_up(&rig);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_joiner_that_lost_its_folder_before_it_ran_can_be_removed() {
    let (rig, port) = (Rig::new(3), port());
    join_and_lose_folder(&rig, &port).await;
    eventually("both followers wait for node 4", || {
        let survey = rig.survey().ok()?;
        let waits = |role: &Role| *role == Role::Waiting(vec![NodeId(4)]);
        let waiting = survey.replicas(HostId(4)).filter(|(_, it)| waits(&it.replica.role));
        (waiting.count() == 2).then_some(())
    });
    rig.tessel(&["override", "--gone", "4", "--accept-data-loss"]).ok();
    wait_until_served(&rig, HostId(4));
    eventually("node 4 is removed", || {
        rig.tessel(&["remove", "4", "--gone"]).output().status.success().then_some(())
    });
    back_up(&rig);
}

/// Leaves what a join does that dies just after the map has admitted it. Returns the node's number.
async fn admit(rig: &Rig, port: &Claim) -> u32 {
    let operator = Tessel::connect(rig.addresses()).await.unwrap();
    let admit = |map: &mut tessel::ClusterMap| {
        placement::join(map, Member { address: port.address(), ..Member::default() });
        Ok(())
    };
    let node = in_time(operator.amend_map(admit)).await.unwrap().members.len() as u32;
    eventually("status says what to do", || {
        let said = rig.tessel(&["status"]).ok();
        said.contains(&format!("`tessel refound {node}`")).then_some(())
    });
    node
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_that_never_had_data_is_refounded_with_three_replicas_or_with_one() {
    for nodes in [3, 1] {
        let (rig, port) = (Rig::new(nodes), port());
        let node = admit(&rig, &port).await;
        let (number, dir) = (node.to_string(), rig.dir.path().join("joiner"));
        let refound = ["refound", &number, "--dir", text(&dir), "--accept-data-loss"];
        eventually("it explains the risk", || {
            let said = rig.tessel(&refound[..4]).output().stderr;
            String::from_utf8_lossy(&said).contains("--accept-data-loss").then_some(())
        });
        assert!(!dir.exists());
        eventually("it is refounded", || {
            rig.tessel(&refound).output().status.success().then_some(())
        });
        let _node = join(&rig, &port);
        wait_until_served(&rig, HostId(node));
        back_up(&rig);
    }
}

#[test]
fn a_node_that_runs_with_join_comes_back_empty_while_the_directory_waits_for_it() {
    let mut rig = Rig::new(3);
    rig.tessel(&["set", "--create", "stock", "7", "--timeout", "50"]).ok();
    rig.kill_all();
    fs::remove_dir_all(rig.node(2).dir()).unwrap();
    (0..2).for_each(|index| rig.node_mut(index).restart().unwrap());
    eventually("the others answer", || rig.survey().ok());
    let seeds = rig.addresses()[..2].join(",");
    let (dir, address) = (text(rig.node(2).dir()), rig.node(2).address());
    let _node = tessel(&["node", "--dir", dir, "--listen", address, "--join", &seeds]);
    eventually("every host is served", || rig.survey().ok()?.is_settled().then_some(()));
    assert_eq!(rig.tessel(&["get", "stock", "--timeout", "50"]).ok(), "7");
}

#[test]
fn a_host_that_has_had_data_is_not_refounded() {
    let mut rig = Rig::new(3);
    rig.add_node(&[]).unwrap();
    rig.settle();
    let dir = rig.dir.path().join("again");
    for (index, node) in [(3, "4"), (0, "1")] {
        rig.node_mut(index).kill();
        rig.tessel(&["refound", node, "--dir", text(&dir), "--accept-data-loss"])
            .fails_with("nothing was changed");
    }
}

#[test]
fn a_join_that_would_share_a_machine_is_refused_though_the_lost_machine_is_given_up() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), Claim::any(4).unwrap());
    let addresses = Vec::from_iter(ports.iter().map(Claim::address));
    let start = |index: usize, machine: &str, more: &[&str]| {
        let (dir, listen) = (dir.path().join(index.to_string()), &addresses[index]);
        let flags = ["node", "--dir", text(&dir), "--listen", listen, "--machine", machine];
        tessel(&[&flags, more].concat())
    };
    let [_a, _b, c] = [(0, "a"), (1, "b"), (2, "c")].map(|(index, it)| start(index, it, &[]));
    tessel(&["init", "--timeout", "60", &addresses[0], &addresses[1], &addresses[2]]).ok();
    drop(c);

    let join = |machine| start(3, machine, &["--join", &addresses[0]]);
    eventually("node 3 is given up", || {
        let remove = tessel(&["remove", "3", "--gone", "--address", &addresses[0]]);
        remove.output().status.success().then_some(())
    });
    join("a").fails_with("fewer than three of the cluster's machines are running");
    let _joiner = join("d");
    eventually("node 4 has joined", || {
        let map = tessel_server::fetch_map(&addresses[3], Duration::from_secs(1)).ok()?;
        map.members.contains_key(&NodeId(4)).then_some(())
    });
}

/// Starts three machines, and kills the third. Returns a way to start it again, and what a program on
/// the first machine would join with.
fn with_a_machine_down() -> (impl Fn() -> Process, NodeOptions) {
    let (dir, ports) = (tempfile::tempdir().unwrap(), Claim::any(3).unwrap());
    let addresses = Vec::from_iter(ports.iter().map(Claim::address));
    let options = NodeOptions::new(dir.path().join("joiner")).join(&addresses[0]).machine("0");
    let start = move |index: usize| {
        let (machine, listen) = (index.to_string(), ports[index].address());
        let dir = dir.path().join(&machine);
        tessel(&["node", "--dir", text(&dir), "--listen", &listen, "--machine", &machine])
    };
    let [first, second, _third] = [0, 1, 2].map(&start);
    tessel(&["init", "--timeout", "60", &addresses[0], &addresses[1], &addresses[2]]).ok();
    let restart = move || {
        let _kept_running = (&first, &second);
        start(2)
    };
    (restart, options)
}

#[tokio::test]
async fn a_join_waits_for_a_machine_that_is_restarting() {
    let (restart, options) = with_a_machine_down();
    let restart_soon = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        restart()
    };
    let (joined, _third) = tokio::join!(in_time(options.open()), restart_soon);
    let map = joined.unwrap().map().await.unwrap();
    assert_eq!(map.hosts[&HostId(4)][1..].iter().map(|node| node.0).sum::<u32>(), 2 + 3);
}

#[tokio::test]
async fn a_program_is_told_why_its_join_is_refused_and_can_use_the_same_folder_later() {
    let (restart, options) = with_a_machine_down();
    let refusal = in_time(options.clone().open()).await.unwrap_err();
    let is_clear = matches!(&refusal, tessel::Error::Open { reason, .. }
        if reason.starts_with("fewer than three of the cluster's machines are running"));
    assert!(is_clear, "{refusal}");
    let _third = restart();
    in_time(options.open()).await.unwrap();
}

#[tokio::test]
async fn a_join_does_not_count_on_a_drained_machine_that_has_been_switched_off() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), Claim::any(3).unwrap());
    let addresses = Vec::from_iter(ports.iter().map(Claim::address));
    let [_first, _second, third] = [0, 1, 2].map(|index: usize| {
        let (machine, listen) = (index.to_string(), &addresses[index]);
        let dir = dir.path().join(&machine);
        tessel(&["node", "--dir", text(&dir), "--listen", listen, "--machine", &machine])
    });
    tessel(&["init", "--timeout", "60", &addresses[0], &addresses[1], &addresses[2]]).ok();
    let drain = |map: &mut tessel_wire::ClusterMap| {
        map.standings.insert(NodeId(3), tessel_wire::Standing::Drained);
        Ok(())
    };
    let operator = in_time(Tessel::connect(&addresses[0])).await.unwrap();
    in_time(operator.amend_map(drain)).await.unwrap();
    drop(third);

    let options = NodeOptions::new(dir.path().join("joiner")).join(&addresses[0]).machine("0");
    let refusal = in_time(options.open()).await.unwrap_err().to_string();
    assert!(refusal.contains("fewer than three of the cluster's machines"), "{refusal}");
}
