//! The network on real sockets. Each test runs the event loop's turns by hand, to pick its own
//! interleaving.

mod links;
mod shm_channels;
mod workers;

use std::io::{ErrorKind, Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{Domain, Socket, Type};
use tessel_io::Input;
use tessel_placement as placement;
use tessel_wire::frame::{self, FrameError};
use tessel_wire::handshake::{self, Greeting, Hello};
use tessel_wire::{
    Answer, ClusterId, ClusterMap, Found, Member, NodeId, Seen, Term, Timestamp, Value, limits,
};

use super::Network;
use crate::acceptor::Acceptor;
use crate::reactor::Reactor;
use crate::{Listener, system};

const CLUSTER: ClusterId = ClusterId(7);
const PATIENCE: Duration = Duration::from_secs(60);

/// On a loopback address of its own, so that no one else takes its port once it is closed.
fn listener() -> Listener {
    let [a, b, c, ..] = system::random().to_le_bytes();
    Listener::bind(&format!("127.{}.{b}.{}:0", a | 1, c % 250 + 1)).unwrap()
}

pub(super) fn map_of(addresses: &[&str]) -> Arc<ClusterMap> {
    let member = |address: &&str| Member {
        address: address.to_string(),
        machine: String::new(),
        zone: String::new(),
        permanent: true,
        token: 0,
    };
    Arc::new(placement::found(CLUSTER, addresses.iter().map(member).collect()))
}

/// Repeats `step` until it says that it is done.
#[track_caller]
fn until(mut step: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !step() {
        assert!(Instant::now() < deadline, "it never happened");
    }
}

/// A network, and all that it has handed over.
struct Rig {
    network: Network,
    address: String,
    inputs: Vec<Input>,
}

impl Rig {
    fn new(me: NodeId, listener: Listener, map: &Arc<ClusterMap>) -> Self {
        let address = listener.address().to_owned();
        let reactor = Reactor::new().unwrap();
        let acceptor = Acceptor::new(Some(listener), reactor.registry().unwrap()).unwrap();
        let network = Network::new(me, map.clone(), reactor, acceptor).unwrap();
        Self { network, address, inputs: Vec::new() }
    }

    /// Node 1, of a cluster whose other members are at these addresses.
    fn first(others: &[&str]) -> Self {
        let listener = listener();
        let map = map_of(&[&[listener.address()], others].concat());
        Self::new(NodeId(1), listener, &map)
    }

    fn turn(&mut self) -> &mut Self {
        self.network.flush(Instant::now());
        self.network.wait(Some(Instant::now() + Duration::from_millis(1))).unwrap();
        self.network.receive(|inputs, _| self.inputs.append(inputs)).unwrap();
        self
    }

    fn count(&self, wanted: impl Fn(&Input) -> bool) -> usize {
        self.inputs.iter().filter(|input| wanted(input)).count()
    }

    fn connect(&self) -> Remote {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.connect(&self.address.parse::<std::net::SocketAddr>().unwrap().into()).unwrap();
        Remote::new(socket)
    }

    fn greet(&mut self, hello: Hello) -> (Remote, Greeting) {
        let mut remote = self.connect();
        remote.open(&hello);
        let greeting = remote.opening(self);
        (remote, greeting)
    }
}

/// The far end of a connection, played by the test.
struct Remote {
    socket: Socket,
    input: Vec<u8>,
}

impl Remote {
    fn new(socket: Socket) -> Self {
        socket.set_nonblocking(true).unwrap();
        Self { socket, input: Vec::new() }
    }

    fn open(&mut self, opening: &impl Serialize) {
        let mut bytes = Vec::new();
        handshake::put(opening, &mut bytes);
        self.socket.write_all(&bytes).unwrap();
    }

    fn send(&mut self, message: &impl Serialize) {
        self.socket.write_all(&framed(message)).unwrap();
    }

    /// Whether the connection is still open.
    fn fill(&mut self) -> bool {
        self.socket.read_to_end(&mut self.input).is_err_and(|e| e.kind() == ErrorKind::WouldBlock)
    }

    fn opening<T: DeserializeOwned>(&mut self, rig: &mut Rig) -> T {
        self.next(rig, handshake::take)
    }

    fn message<T: DeserializeOwned>(&mut self, rig: &mut Rig) -> T {
        self.next(rig, frame::take)
    }

    fn next<T>(
        &mut self,
        rig: &mut Rig,
        take: fn(&mut &[u8], usize) -> Result<Option<T>, FrameError>,
    ) -> T {
        let mut taken = None;
        until(|| {
            let mut rest = &self.input[..];
            taken = take(&mut rest, limits::FRAME_BYTES).unwrap();
            self.input.drain(..self.input.len() - rest.len());
            if taken.is_none() {
                rig.turn();
                self.fill();
            }
            taken.is_some()
        });
        taken.unwrap()
    }

    fn expect_close(&mut self, rig: &mut Rig) {
        until(|| {
            rig.turn();
            !self.fill()
        });
    }
}

/// A read of a value of the largest size.
fn heavy_answer() -> Answer {
    let found = Found::Value(Value::from(&vec![7; limits::VALUE_BYTES][..]));
    let seen = Seen { found, version: Timestamp(1), since: Timestamp(1), durable: true };
    Answer::Read { seen: vec![seen], clock: Timestamp(1), term: Term(1) }
}

fn framed(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::put(message, &mut bytes);
    bytes
}

#[test]
fn a_crowded_node_keeps_a_pace_only_while_another_is_on_its_machine() {
    let mut rig = Rig::first(&["127.0.0.1:1", "127.0.0.1:2"]);
    let mut is_paced_among = |machines: [&str; 3]| {
        let mut map = ClusterMap::clone(rig.network.links.map());
        map.members.values_mut().zip(machines).for_each(|(it, name)| it.machine = name.into());
        rig.network.set_map(map.into());
        let reactor = &mut rig.network.reactor;
        (reactor.is_crowded, reactor.workload.is_streaming) = (true, true);
        reactor.is_paced()
    };
    assert!(!is_paced_among(["a", "b", "b"]));
    assert!(is_paced_among(["a", "b", "a"]));
}
