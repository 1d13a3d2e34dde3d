//! Who gets into a cluster that has certificates, and what each role may do there.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use rustix::process::Signal;
use tempfile::TempDir;
use tessel_launch::Claim;
use tessel_tls::{Authority, Identity};
use tessel_wire::handshake::{Hello, LinkId};
use tessel_wire::worker::{Request, Response};
use tessel_wire::*;

use crate::raw::Raw;
use crate::rig::{Process, Rig, Up, UpNode, command, eventually, signal, tessel, text};

/// What `tessel certs` made.
pub struct Certs(TempDir);

impl Certs {
    pub fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        tessel(&["certs", text(dir.path())]).ok();
        Self(dir)
    }

    pub fn folder(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn identity(&self, name: &str) -> Identity {
        Identity::read(&self.folder(name)).unwrap()
    }

    fn add_expired(&self, role: Role) {
        let authority = Authority::open(&self.folder("authority")).unwrap();
        let until = SystemTime::now() - Duration::from_secs(60);
        authority.issue(&self.folder("expired"), role, until).unwrap();
    }

    /// Runs a command that stays on TCP, as it would on another machine.
    pub fn run(&self, name: &str, args: &[&str]) -> Process {
        Process::start(command(args).env("TESSEL_TLS", self.folder(name)).env("TESSEL_TCP", "1"))
    }
}

/// Three nodes that use TLS.
pub struct Guarded {
    _up: Process,
    pub nodes: Vec<UpNode>,
    pub certs: Certs,
}

impl Guarded {
    pub fn new() -> Self {
        Self::with_settings(&[])
    }

    pub fn with_settings(env: &[(&str, &str)]) -> Self {
        let certs = Certs::new();
        let (data, node) = (certs.folder("data"), certs.folder("node"));
        let args = ["up", "--json", "--dir", text(&data), "--tls", text(&node)];
        let mut up = Process::start(command(&args).envs(env.iter().copied()));
        let mut ready: serde_json::Value = serde_json::from_str(&up.line()).unwrap();
        Self { _up: up, nodes: serde_json::from_value(ready["nodes"].take()).unwrap(), certs }
    }

    pub fn address(&self) -> &str {
        &self.nodes[0].address
    }

    pub fn run(&self, name: &str, args: &[&str]) -> Process {
        self.certs.run(name, &[args, &["--address", self.address()]].concat())
    }

    pub fn is_unharmed(&self) {
        self.run("worker", &["set", "--create", "proof", "1"]).ok();
        eventually("all is well", || {
            self.run("operator", &["status", "--json"]).json()["healthy"].as_bool()?.then_some(())
        });
    }
}

#[test]
fn workers_and_nodes_speak_tls_through_a_failover() {
    let cluster = Guarded::new();
    let certs = text(cluster.certs.0.path());
    tessel(&["certs", certs, "--add", "worker", "--name", "picker"]).ok();
    let large = format!("\"{}\"", "0123456789".repeat(10_000));
    cluster.run("picker", &["set", "--create", "manifest", &large]).ok();
    assert!(cluster.run("worker", &["get", "manifest"]).ok() == large);

    cluster.run("picker", &["set", "--create", "stock", "7"]).ok();
    let mut watch = cluster.run("worker", &["watch", "stock"]);
    assert_eq!(watch.line(), "7");
    signal(cluster.nodes[0].pid, Signal::KILL);
    cluster.certs.run("picker", &["set", "stock", "8", "-a", &cluster.nodes[1].address]).ok();
    assert_eq!(watch.line(), "8");
}

#[test]
fn plaintext_a_stranger_and_an_expired_certificate_are_refused() {
    let (cluster, stranger) = (Guarded::new(), Certs::new());
    cluster.certs.add_expired(Role::Worker);
    for ask in [&["status"][..], &["set", "--create", "stock", "7"]] {
        let args = [ask, &["--address", cluster.address()]].concat();
        tessel(&args).fails_with("requires TLS");
        cluster.certs.run("expired", &args).fails_with("our certificate has expired");
        stranger.run("node", &args).fails_with("not from our authority");
    }
    // A stranger that is willing to trust the cluster is still not trusted by it.
    fs::copy(cluster.certs.folder("node/ca.pem"), stranger.folder("node/ca.pem")).unwrap();
    stranger
        .run("node", &["set", "stock", "7", "--address", cluster.address()])
        .fails_with("not from the other side's authority");
    cluster.is_unharmed();
    assert!(!cluster.run("worker", &["names"]).ok().contains("stock"));
}

#[test]
fn a_certificate_can_do_no_more_than_its_role() {
    let cluster = Guarded::new();
    let [worker, operator] = ["worker", "operator"].map(|name| cluster.certs.identity(name));
    let mut raw = Raw::worker(cluster.address(), Some(&worker));
    let Response::Map(map) = raw.ask(Request::Map) else { panic!("anyone may read the map") };

    let (link, claim) = (LinkId { run: 1, serial: 1 }, map.claim(NodeId(2)).unwrap());
    let peer = Hello::Peer { cluster: map.cluster, from: NodeId(2), to: NodeId(1), link, claim };
    for identity in [&worker, &operator] {
        let refusal = Raw::hail(cluster.address(), Some(identity), peer.clone()).err().unwrap();
        assert!(refusal.to_string().contains("role of node"), "{refusal}");
    }
    cluster.certs.run("worker", &["init", cluster.address()]).fails_with("role of operator");

    let order = Request::Override { host: HostId(1), gone: NodeId(9) };
    raw.is_refused(order.clone(), "role of operator");
    let vandalism = Write::Set(ClusterMap::KEY, Value::from(&b"no map"[..]));
    let parts = vec![(HostId::DIRECTORY, Part { writes: vec![vandalism], ..Part::default() })];
    let id = TxId::new(Timestamp(1), SessionId(1), [HostId::DIRECTORY]);
    raw.is_refused(
        Request::Commit { id, priority: Priority::default(), parts },
        "role of operator",
    );
    let obeyed = Raw::worker(cluster.address(), Some(&operator)).ask(order);
    assert!(matches!(obeyed, Response::Status(_)), "{obeyed:?}");
    cluster.is_unharmed();
}

#[test]
fn a_client_with_certificates_never_falls_back_to_plaintext() {
    let (rig, certs) = (Rig::new(1), Certs::new());
    let args = ["set", "--create", "stock", "7", "--address", rig.node(0).address()];
    certs.run("worker", &args).fails_with("does not use TLS");
}

#[test]
fn a_node_starts_only_with_a_sound_certificate_or_on_loopback_or_when_told_to() {
    let (certs, port) = (Certs::new(), Claim::any(1).unwrap().remove(0));
    certs.add_expired(Role::Node);
    let (data, everywhere) = (certs.folder("data"), format!("0.0.0.0:{}", port.port()));
    let node = ["node", "--dir", text(&data), "--listen", &everywhere, "--advertise", "a:1"];
    tessel(&node).fails_with("--insecure");
    certs.run("worker", &node).fails_with("a node's certificate");
    certs.run("expired", &node).fails_with("expired");
    certs.run("", &node).fails_with("cert.pem");

    let config = certs.folder("node.toml");
    fs::write(&config, format!("tls = {:?}", certs.folder("node"))).unwrap();
    let guarded = tessel(&[&node[..], &["--config", text(&config)]].concat());
    certs.run("operator", &["init", "--timeout", "60", &port.address()]).ok();
    drop(guarded);
    let _open = tessel(&[&node[..], &["--insecure"]].concat());
    eventually("it serves", || Raw::hail(&port.address(), None, Hello::Worker).ok());

    for private in ["data", "authority", "authority/key.pem", "worker/key.pem"] {
        let mode = fs::metadata(certs.folder(private)).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{private}");
    }
    tessel(&["certs", text(certs.0.path())]).fails_with("already");
}

#[test]
fn an_operator_can_back_up_and_restore_and_a_worker_cannot() {
    let (cluster, dir) = (Guarded::new(), tempfile::tempdir().unwrap());
    let (file, new) = (dir.path().join("backup"), dir.path().join("new"));
    cluster.run("worker", &["set", "--create", "dock", "7"]).ok();
    let backup = |timeout| ["backup", text(&file), "--timeout", timeout];
    cluster.run("worker", &backup("3600")).fails_with("the role of operator");
    cluster.run("operator", &backup("50")).ok();

    let tls = cluster.certs.folder("node");
    let up = Up::with_flags(&new, 3, &["--restore", text(&file), "--tls", text(&tls)]);
    let get = ["get", "dock", "--address", &up.addresses()[0]];
    assert_eq!(cluster.certs.run("worker", &get).ok(), "7");
}

/// A certificate names a role and no address, so the node needs no new one.
#[test]
fn a_node_changes_its_address_with_the_certificate_that_it_has() {
    let cluster = Guarded::new();
    let (node, port) = (&cluster.nodes[2], Claim::any(1).unwrap().remove(0));
    let (address, folder) = (port.address(), cluster.certs.folder("copy"));
    cluster.run("worker", &["set", "--create", "stock", "7"]).ok();

    signal(node.pid, Signal::TERM);
    eventually("it exits", || (!fs::exists(format!("/proc/{}", node.pid)).unwrap()).then_some(()));
    let copied = std::process::Command::new("cp").args(["-a", &node.dir, text(&folder)]).status();
    assert!(copied.unwrap().success());
    let start = |dir: &str, at: &str| {
        let args = ["node", "--dir", dir, "--listen", at, "--peers", cluster.address()];
        cluster.certs.run("node", &args)
    };
    let _moved = start(&node.dir, &address);
    eventually("the cluster is whole", || {
        let status = cluster.run("operator", &["status", "--json"]).output().stdout;
        let status: serde_json::Value = serde_json::from_slice(&status).ok()?;
        (status["healthy"] == true && status["nodes"][2]["address"] == *address).then_some(())
    });
    assert_eq!(cluster.certs.run("worker", &["get", "stock", "--address", &address]).ok(), "7");

    let spare = Claim::any(1).unwrap().remove(0);
    start(text(&folder), &spare.address()).fails_with("is still running at");
}
