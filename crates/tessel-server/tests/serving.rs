//! A whole node, as the program that it runs in sees it.

use std::fs;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tessel_placement as placement;
use tessel_server::{Config, Node, NodeError};
use tessel_store::{Folder, Identity};
use tessel_wire::handshake::{self, Greeting, Hello};
use tessel_wire::worker::{FromWorker, Request, Response, ToWorker};
use tessel_wire::{ClusterId, ClusterMap, Member, NodeId, RequestId, frame};

/// Starts the only node of a new cluster, which listens on nothing.
fn lone_node(path: &Path) -> (Node, ClusterMap) {
    let mut folder = Folder::open(path).unwrap();
    let (node, token) = (NodeId(1), folder.token().unwrap());
    let member = Member {
        address: String::new(),
        machine: String::new(),
        zone: String::new(),
        permanent: true,
        token,
    };
    let map = placement::found(ClusterId(7), vec![member]);
    let founded: Vec<_> = map.replicas_on(node).collect();
    folder.enrol(Identity { node, token }, &map, &founded).unwrap();
    (Node::start(folder, Config::default()).unwrap(), map)
}

fn receive<T: DeserializeOwned>(stream: &mut UnixStream) -> T {
    let mut length = [0; 4];
    stream.read_exact(&mut length).unwrap();
    let mut body = vec![0; u32::from_le_bytes(length) as usize];
    stream.read_exact(&mut body).unwrap();
    frame::decode(&body).unwrap()
}

fn attach(node: &Node) -> UnixStream {
    let mut stream = node.attach().unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let mut hello = Vec::new();
    handshake::put(&Hello::Worker, &mut hello);
    stream.write_all(&hello).unwrap();
    stream.read_exact(&mut [0; frame::PREAMBLE_BYTES]).unwrap();
    assert_eq!(receive::<Greeting>(&mut stream), Greeting::Worker { socket: None });
    assert!(matches!(receive::<ToWorker>(&mut stream).response, Response::Welcome(_)));
    stream
}

#[test]
fn an_attached_worker_is_served_until_the_node_stops() {
    let folder = tempfile::tempdir().unwrap();
    let (node, map) = lone_node(folder.path());
    let mut worker = attach(&node);
    let newer = Arc::new(ClusterMap { epoch: 2, ..map });
    node.offer_map(newer.clone());
    let mut request = Vec::new();
    frame::put(&FromWorker { id: RequestId(1), request: Request::Map }, &mut request);
    worker.write_all(&request).unwrap();
    assert_eq!(receive::<ToWorker>(&mut worker).response, Response::Map(newer));

    node.stop();
    node.wait().unwrap();
    for mut stream in [worker, node.attach().unwrap()] {
        assert_eq!(stream.read(&mut [0]).unwrap(), 0);
    }
    Folder::open(folder.path()).unwrap();
}

#[test]
fn a_failed_write_stops_the_node() {
    let parent = tempfile::tempdir().unwrap();
    let folder = parent.path().join("node");
    let (node, map) = lone_node(&folder);
    fs::rename(&folder, parent.path().join("elsewhere")).unwrap();
    node.offer_map(Arc::new(ClusterMap { epoch: 2, ..map }));
    let error = node.wait().unwrap_err();
    assert!(matches!(error, NodeError::Store(_)), "{error}");
}
