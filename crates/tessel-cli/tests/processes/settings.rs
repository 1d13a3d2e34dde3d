//! How a node's flags, environment and file combine, and which settings are refused.

use std::fs;

use tempfile::TempDir;
use tessel::{NodeId, NodeOptions};
use tessel_launch::Claim;

use crate::rig::{PATIENCE, Process, command, eventually, tessel, text};

/// A folder and a port for one node.
struct Site {
    dir: TempDir,
    port: Claim,
}

impl Site {
    fn new() -> Self {
        Self { dir: tempfile::tempdir().unwrap(), port: Claim::any(1).unwrap().remove(0) }
    }

    /// Starts a node whose file has these `lines` beside its folder and address.
    fn start(&self, lines: &str, variables: &[(&str, &str)], flags: &[&str]) -> Process {
        let (file, dir) = (self.dir.path().join("node.toml"), text(self.dir.path()));
        let address = self.port.address();
        fs::write(&file, format!("dir = '{dir}/data'\nlisten = '{address}'\n{lines}")).unwrap();
        let mut node = command(&["node", "--config", text(&file)]);
        Process::start(node.args(flags).envs(variables.iter().copied()))
    }

    fn init(&self, node: &mut Process) -> Process {
        eventually("the node listens", || {
            assert!(node.is_running(), "{}", node.line());
            std::net::TcpStream::connect(self.port.address()).ok()
        });
        tessel(&["init", &self.port.address()])
    }
}

#[test]
fn every_blank_variable_counts_as_unset() {
    let help = tessel(&["node", "--help"]).ok();
    let words = help.split(|it: char| !it.is_ascii_uppercase() && it != '_');
    let all = Vec::from_iter(words.filter(|it| it.starts_with("TESSEL_")));
    assert!(all.contains(&"TESSEL_ZONE"));
    let own = tessel_server::machine_identity();
    for names in [&["TESSEL_MACHINE", "TESSEL_MACHINE_ID"], &all[..]] {
        for (blank, lines, machine) in
            [("", "", &*own), (" ", "", &own), ("", "machine = 'm'", "m")]
        {
            let (site, variables) = (Site::new(), names.iter().map(|&name| (name, blank)));
            let mut node = site.start(lines, &Vec::from_iter(variables), &[]);
            site.init(&mut node).ok();
            let map = tessel_server::fetch_map(&site.port.address(), PATIENCE).unwrap();
            assert_eq!(map.members[&NodeId(1)].machine, machine);
        }
    }
}

#[test]
fn an_empty_variable_leaves_the_files_tls_on() {
    let site = Site::new();
    let certs = site.dir.path().join("certs");
    tessel(&["certs", text(&certs)]).ok();
    let mut node =
        site.start(&format!("tls = '{}/node'", text(&certs)), &[("TESSEL_TLS", "")], &[]);
    site.init(&mut node).fails_with("requires TLS");
}

#[test]
fn a_switch_is_turned_off_by_whatever_overrides_it() {
    let site = Site::new();
    // No machine has this address, so a node that tried to listen there would fail in other words.
    let exposed = ("TESSEL_LISTEN", "192.0.2.1:7400");
    let start =
        |value, flags| site.start("insecure = true", &[exposed, ("TESSEL_INSECURE", value)], flags);
    start("false", &[]).fails_with("there is no TLS");
    start("true", &["--insecure=false"]).fails_with("there is no TLS");
    start("false", &["--insecure"]).fails_with("cannot listen");
    start("", &[]).fails_with("cannot listen");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_list_does_not_hide_the_files() {
    let first = Site::new();
    let founder = NodeOptions::new(first.dir.path()).listen(first.port.address());
    let _founder = founder.open().await.unwrap();
    let second = Site::new();
    let _node =
        second.start(&format!("join = '{}'", first.port.address()), &[("TESSEL_JOIN", ",")], &[]);
    eventually("the node joins", || {
        let map = tessel_server::fetch_map(&first.port.address(), PATIENCE).ok()?;
        map.member_at(&second.port.address())
    });
}

#[tokio::test]
async fn a_program_and_the_command_refuse_the_same_values() {
    let site = Site::new();
    let options = || NodeOptions::new(site.dir.path().join("data")).listen(site.port.address());
    for (flag, set, value, cause) in [
        ("--machine", NodeOptions::machine as fn(_, &'static str) -> _, "", "is empty"),
        ("--machine", NodeOptions::machine, " ", "is empty"),
        ("--zone", NodeOptions::zone, "", "is empty"),
        ("--advertise", NodeOptions::advertise, "", "HOST:PORT"),
        ("--advertise", NodeOptions::advertise, ":7400", "HOST:PORT"),
        ("--advertise", NodeOptions::advertise, "0.0.0.0:7400", "cannot dial"),
        ("--advertise", NodeOptions::advertise, "[::]:7400", "cannot dial"),
        ("--advertise", NodeOptions::advertise, "localhost:0", "cannot dial"),
    ] {
        let error = set(options(), value).open().await.map(drop).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
        site.start("", &[], &[flag, value]).fails_with(cause);
        assert!(!site.dir.path().join("data").exists());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_node_joins_on_loopback_if_a_member_is_on_another_machine() {
    let (first, second) = (Site::new(), Site::new());
    let seed = first.port.address();
    let founder = NodeOptions::new(first.dir.path()).listen(&seed);
    let founder = founder.advertise("elsewhere.invalid:7400").open().await.unwrap();
    let joiner = NodeOptions::new(second.dir.path().join("data")).join(seed.as_str());
    let unheard = joiner.clone().advertise("joiner.invalid:7400");
    for joiner in [joiner.clone(), unheard, joiner.advertise(second.port.address())] {
        let error = joiner.enrol().await.unwrap_err().to_string();
        assert!(error.contains("is on loopback"), "{error}");
    }
    second.start("", &[], &["--join", &seed]).fails_with("is on loopback");
    assert_eq!(founder.map().await.unwrap().members.len(), 1);
}
