//! What the commands say of a cluster in which two nodes cannot reach each other.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;
use tessel::NodeId;
use tessel_launch::{Cluster, Plan};
use tessel_wire::handshake::{self, Hello};
use tessel_wire::limits::FRAME_BYTES;

use crate::rig::{BINARY, PATIENCE, Process, eventually, tessel};

/// The hello that a connection begins with, and all the bytes that were read for it.
pub fn read_hello(socket: &mut TcpStream) -> Option<(Hello, Vec<u8>)> {
    let (mut bytes, mut chunk) = (Vec::new(), [0; 1024]);
    loop {
        if let Some(hello) = handshake::take(&mut &bytes[..], FRAME_BYTES).ok()? {
            return Some((hello, bytes));
        }
        let count = socket.read(&mut chunk).ok().filter(|&count| count > 0)?;
        bytes.extend(&chunk[..count]);
    }
}

/// Passes a connection on to `target`. While `is_broken` is set, nothing passes between nodes 2 and 3.
fn relay(mut caller: TcpStream, target: &str, is_broken: &AtomicBool) -> Option<()> {
    let (hello, bytes) = read_hello(&mut caller)?;
    let may_break = matches!(hello, Hello::Peer { from, to, .. } if from.min(to) == NodeId(2));
    let is_open = || !(may_break && is_broken.load(Ordering::Relaxed));
    let mut node = TcpStream::connect(target).ok().filter(|_| is_open())?;
    node.write_all(&bytes).ok()?;
    let carry = |mut from: &TcpStream, mut to: &TcpStream| {
        let mut chunk = vec![0; 64 << 10];
        _ = to.set_nodelay(true);
        while let Ok(count @ 1..) = from.read(&mut chunk)
            && is_open()
            && to.write_all(&chunk[..count]).is_ok()
        {}
        _ = to.shutdown(Shutdown::Both);
    };
    thread::scope(|scope| {
        scope.spawn(|| carry(&caller, &node));
        carry(&node, &caller);
    });
    Some(())
}

/// Three nodes on three machines, each behind a relay.
struct Site {
    cluster: Cluster,
    is_broken: Arc<AtomicBool>,
    _dir: TempDir,
}

impl Site {
    fn new() -> Self {
        let (dir, is_broken) = (tempfile::tempdir().unwrap(), Arc::new(AtomicBool::new(false)));
        let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let advertise = listeners.iter().map(|it| it.local_addr().unwrap().to_string()).collect();
        let plan =
            Plan { advertise, pages: true, timeout: PATIENCE, ..Plan::new(BINARY, dir.path(), 3) };
        let mut cluster = plan.lay_out().unwrap();
        for (index, listener) in listeners.into_iter().enumerate() {
            cluster.node_mut(index).add_flags(&["--machine", ["a", "b", "c"][index]]);
            let (target, is_broken) = (cluster.node(index).address().to_owned(), is_broken.clone());
            thread::spawn(move || {
                for caller in listener.incoming().flatten() {
                    let (target, is_broken) = (target.clone(), is_broken.clone());
                    thread::spawn(move || relay(caller, &target, &is_broken));
                }
            });
        }
        cluster.start().unwrap();
        Self { cluster, is_broken, _dir: dir }
    }

    fn run(&self, words: &[&str]) -> Process {
        tessel(&[words, &["--address", self.cluster.node(0).address()]].concat())
    }

    fn status(&self) -> Value {
        self.run(&["status", "--json"]).json()
    }

    fn is_ready(&self, index: usize) -> bool {
        crate::inside::get(self.cluster.node(index), "/ready").0 == 200
    }
}

#[test]
fn no_command_counts_on_a_follower_that_cannot_reach_its_leader() {
    let site = Site::new();
    eventually("it is healthy", || (site.status()["healthy"] == true).then_some(()));
    site.is_broken.store(true, Ordering::Relaxed);
    // Nodes 2 and 3 each follow the other, until an election or a logging out.
    let status = eventually("a node is not ready, before and after the status", || {
        let unready = (1..3).find(|&index| !site.is_ready(index))?;
        Some(site.status()).filter(|it| !site.is_ready(unready) && it["served"] == true)
    });
    assert_eq!(status["healthy"], false, "{status}");
    let mut hosts = status["hosts"].as_array().unwrap().iter();
    let needs_a =
        |host: &Value| host["stopped_by_loss_of"].as_array().unwrap().contains(&json!("a"));
    assert!(hosts.any(needs_a), "{status}");

    site.is_broken.store(false, Ordering::Relaxed);
    site.run(&["upgrade", "wait", "--timeout", "50"]).ok();
}

/// Node 1 leads every host, so nothing is sent between nodes 2 and 3.
#[test]
#[should_panic(expected = "stopping the node stopped the cluster")]
fn known_issue_a_broken_link_between_two_followers_is_noticed() {
    let mut site = Site::new();
    for node in ["2", "3"] {
        site.run(&["drain", node]).ok();
    }
    site.is_broken.store(true, Ordering::Relaxed);
    thread::sleep(Duration::from_secs(3));
    if site.run(&["upgrade", "wait", "--timeout", "50"]).output().status.success() {
        site.cluster.node_mut(0).kill();
        let served = site.cluster.wait_until_served(Duration::from_secs(3));
        assert!(served.is_ok(), "stopping the node stopped the cluster");
    }
}
