//! A node that runs out of descriptors. This is alone in its process, whose limit it lowers.

use std::fs::File;
use std::io::{Read, Write};
use std::iter;
use std::net::TcpStream;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, setrlimit};
use socket2::{Domain, Socket, Type};
use tessel_server::{Config, Listener, Node, fetch_map, found_cluster};
use tessel_store::Folder;
use tessel_wire::handshake::{self, Greeting, Hello, Rejection};

const PATIENCE: Duration = Duration::from_secs(60);

fn greeting(stream: &mut TcpStream) -> Greeting {
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    let (mut input, mut byte) = (Vec::new(), [0]);
    loop {
        stream.read_exact(&mut byte).unwrap();
        input.extend(byte);
        if let Some(greeting) = handshake::take(&mut &*input, usize::MAX).unwrap() {
            return greeting;
        }
    }
}

#[test]
fn callers_are_turned_away_or_kept_waiting_and_the_node_lives() {
    setrlimit(Resource::Nofile, Rlimit { current: Some(256), maximum: Some(256) }).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let listener = Listener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr();
    let config = Config { listener: Some(listener), ..Config::default() };
    let node = Node::start(Folder::open(folder.path()).unwrap(), config).unwrap();
    found_cluster(&[address.to_string()], PATIENCE).unwrap();
    node.wait_serving().unwrap();
    let mut hello = Vec::new();
    handshake::put(&Hello::Worker, &mut hello);

    let mut workers = Vec::new();
    let rejection = loop {
        let mut worker = TcpStream::connect(address).unwrap();
        worker.write_all(&hello).unwrap();
        match greeting(&mut worker) {
            Greeting::Refused(rejection) => break rejection,
            _ => workers.push(worker),
        }
    };
    assert_eq!(rejection, Rejection::Full);

    let late = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    let rest: Vec<_> = iter::from_fn(|| File::open("/dev/null").ok()).collect();
    assert!(rest.len() > 32, "only {} descriptors were left for the disk", rest.len());
    late.connect(&address.into()).unwrap();
    std::thread::sleep(Duration::from_millis(200));
    // No new caller comes to remind the node of this one.
    drop(rest);
    assert_eq!(greeting(&mut late.into()), Greeting::Refused(Rejection::Full));

    drop(workers);
    fetch_map(&address.to_string(), PATIENCE).unwrap();
}
