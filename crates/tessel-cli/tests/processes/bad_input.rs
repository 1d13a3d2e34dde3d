//! Mistakes and garbage get a clear error, and harm nothing.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use tessel_launch::Claim;
use tessel_wire::frame;
use tessel_wire::handshake::{self, Hello};

use crate::rig::{PATIENCE, Rig, eventually, tessel, text};

#[test]
fn bad_flags_and_files_are_explained() {
    let dir = tempfile::tempdir().unwrap();
    let (data, file) = (dir.path().join("data"), dir.path().join("node.toml"));
    tessel(&["node"]).fails_with("--dir");
    tessel(&["node", "--dir", text(&data), "--listen", "7400"]).fails_with("HOST:PORT");
    tessel(&["node", "--dir", text(&data), "--log-limit", "lots"]).fails_with("such as 64MiB");
    tessel(&["node", "--dir", text(&data), "--core", "99999"]).fails_with("core 99999");
    tessel(&["node", "--config", text(&file)]).fails_with("could not read");
    fs::write(&file, "folder = 'data'").unwrap();
    tessel(&["node", "--config", text(&file)]).fails_with("unknown field `folder`");
    tessel(&["node", "--dir", text(dir.path())]).fails_with("not a Tessel folder");
    tessel(&["up", "--nodes", "0", "--dir", text(&data)]).fails_with("--nodes");
    assert!(!data.exists());
}

#[test]
fn an_address_with_no_node_is_named() {
    let port = Claim::any(1).unwrap().remove(0);
    let address = port.address();
    tessel(&["status", "--address", &address]).fails_with(&address);
    tessel(&["get", "stock", "--address", &address]).fails_with(&address);
    tessel(&["init", &address, "--timeout", "0.1"]).fails_with(&address);
    for ask in [&["status"][..], &["get", "stock"]] {
        tessel(&[ask, &["--address", &address]].concat()).fails_with("nothing listens there");
        tessel(&[ask, &["--address", "localhost"]].concat()).fails_with("HOST:PORT");
    }
}

#[test]
fn a_folder_that_is_in_use_or_from_another_cluster_is_refused() {
    let (mut ours, mut theirs) = (Rig::new(3), Rig::new(1));
    ours.tessel(&["set", "--create", "stock", "7"]).ok();
    let spare = Claim::any(1).unwrap().remove(0);
    tessel(&["node", "--dir", text(ours.node(0).dir()), "--listen", &spare.address()])
        .fails_with("is in use");

    theirs.kill_all();
    let (stranger, address) = (text(theirs.node(0).dir()), ours.node(0).address().to_owned());
    let node = || tessel(&["node", "--dir", stranger, "--listen", &address]);
    node().fails_with(&address);
    ours.node_mut(0).kill();
    node().fails_with("belongs to node 1 of cluster");

    ours.start().unwrap();
    assert_eq!(ours.tessel(&["get", "stock"]).ok(), "7");
}

#[test]
fn garbage_ends_its_connection_and_leaves_the_node_up() {
    let mut rig = Rig::new(1);
    rig.tessel(&["set", "--create", "stock", "7"]).ok();
    let mut hello = Vec::new();
    handshake::put(&Hello::Worker, &mut hello);
    let (oversized, garbled) = (&[0xff; 4][..], &[3, 0, 0, 0, 0xff, 0xff, 0xff][..]);
    let inputs = [
        (b"GET / HTTP/1.1\r\n\r\n".to_vec(), "does not speak"),
        (b"TESSEL\x04\x00".to_vec(), "version 4"),
        ([&frame::preamble(), oversized].concat(), "over the limit"),
        ([&hello, oversized].concat(), "over the limit"),
        ([&hello, garbled].concat(), "could not be decoded"),
    ];
    for (input, complaint) in inputs {
        let mut stream = TcpStream::connect(rig.node(0).address()).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.write_all(&input).unwrap();
        let mut answer = Vec::new();
        stream.read_to_end(&mut answer).unwrap();
        let answer = String::from_utf8_lossy(&answer);
        assert!(answer.contains(complaint), "{} got {answer:?}", input.escape_ascii());
    }
    assert_eq!(rig.node_mut(0).exit_status(), None);
    assert_eq!(rig.tessel(&["get", "stock"]).ok(), "7");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_disk_fails_exits_with_an_error() {
    let mut rig = Rig::with_flags(1, &["--log-limit", "1MiB"]);
    let worker = rig.worker(0).await;
    let bulk = worker.var(String::new()).await.unwrap();
    // Its open files still work, but the next one that it needs cannot be created.
    // The node may create a file while the folder is being emptied.
    eventually("its folder is gone", || fs::remove_dir_all(rig.node(0).dir()).ok());
    tokio::spawn(async move {
        for round in 0.. {
            let write = async |tx: &_| bulk.write(tx, format!("{round:08}").repeat(8 << 10));
            _ = worker.atomically(write).await;
        }
    });
    let status = eventually("it exits", || rig.node_mut(0).exit_status());
    assert_eq!(status.code(), Some(1));
    assert!(fs::read_to_string(rig.node(0).log()).unwrap().contains("error: "));
}

#[test]
fn the_map_is_not_taken_for_garbage() {
    let said = Rig::new(1).tessel(&["why", "0.0.0"]).ok();
    assert!(said.contains("never deleted") && !said.contains("soon be deleted"), "{said}");
}
