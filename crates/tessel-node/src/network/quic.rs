//! Links between nodes over QUIC, to compare with TCP. `TESSEL_QUIC=1` turns them on, under TLS.
//!
//! A pair of nodes has one connection with one stream, which carries the same frames as TCP does. The
//! lower node dials. The higher one *knocks*, with a datagram that holds only its number.
//!
//! It is a trial: it does not notice a peer that has died until that peer comes back.

use std::collections::BTreeSet;
use std::io;
use std::mem;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use mio::Interest;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, Connection, ConnectionHandle, DatagramEvent, Dir, Endpoint,
    Event, ServerConfig, StreamId, TransportConfig,
};
use rustc_hash::FxHashMap;
use socket2::{Domain, Socket, Type};
use tessel_core::Time;
use tessel_core::node::Input;
use tessel_core::pieces::Pieces;
use tessel_tls::Identity;
use tessel_wire::peer::PeerMessage;
use tessel_wire::{ClusterMap, NodeId, frame, limits};

use crate::reactor::{Owner, Registry};
use crate::system;

const KNOCK_EVERY: Duration = Duration::from_millis(200);
/// A knock on a link that is older than this is from a peer that has restarted.
const SETTLED: Duration = Duration::from_secs(10);
const TURN_BYTES: usize = 256 << 10;

struct Link {
    connection: Connection,
    peer: Option<NodeId>,
    stream: Option<StreamId>,
    pieces: Pieces,
    unsent: Vec<u8>,
    partial: Vec<u8>,
    timer: Option<Instant>,
    started: Instant,
}

pub struct QuicLinks {
    me: NodeId,
    pub map: Arc<ClusterMap>,
    socket: UdpSocket,
    endpoint: Endpoint,
    client: ClientConfig,
    links: FxHashMap<ConnectionHandle, Link>,
    by_peer: FxHashMap<NodeId, ConnectionHandle>,
    /// Messages for the peers that have been knocked at, with the time of the next knock.
    held: FxHashMap<NodeId, (Instant, Vec<PeerMessage>)>,
    timers: BTreeSet<(Instant, usize)>,
    touched: BTreeSet<usize>,
    pub is_readable: bool,
    buffer: Box<[u8]>,
    out: Vec<u8>,
}

/// A local launcher marks a node's TCP port by binding the same UDP port, so this uses another.
fn address_of(map: &ClusterMap, node: NodeId) -> Option<SocketAddr> {
    let mut address = system::resolve(&map.members.get(&node)?.address).ok()?[0];
    address.set_port(address.port() ^ 0x8000);
    Some(address)
}

impl QuicLinks {
    pub fn new(
        me: NodeId,
        map: Arc<ClusterMap>,
        registry: &Registry,
        identity: &Identity,
    ) -> io::Result<Self> {
        let port = address_of(&map, me).ok_or(io::ErrorKind::AddrNotAvailable)?.port();
        let socket = Socket::new(Domain::IPV4, Type::DGRAM.nonblocking(), None)?;
        socket.set_recv_buffer_size(4 << 20)?;
        socket.set_send_buffer_size(4 << 20)?;
        socket.bind(&SocketAddr::from(([0; 4], port)).into())?;
        registry.add(&socket, Owner::Quic, Interest::READABLE)?;

        let (mut transport, mut acks) = (TransportConfig::default(), AckFrequencyConfig::default());
        acks.ack_eliciting_threshold(8_u32.into());
        transport.ack_frequency_config(Some(acks)).max_idle_timeout(None);
        transport.initial_mtu(1452).mtu_discovery_config(None);
        transport.initial_rtt(Duration::from_millis(50));
        let transport = Arc::new(transport);
        let server = QuicServerConfig::try_from(identity.server_config());
        let mut server = ServerConfig::with_crypto(Arc::new(server.map_err(io::Error::other)?));
        server.transport_config(transport.clone()).migration(false);
        let client = QuicClientConfig::try_from(identity.client_config());
        let mut client = ClientConfig::new(Arc::new(client.map_err(io::Error::other)?));
        client.transport_config(transport);
        Ok(Self {
            me,
            map,
            socket: socket.into(),
            endpoint: Endpoint::new(Arc::default(), Some(Arc::new(server)), false, None),
            client,
            links: FxHashMap::default(),
            by_peer: FxHashMap::default(),
            held: FxHashMap::default(),
            timers: BTreeSet::new(),
            touched: BTreeSet::new(),
            is_readable: true,
            buffer: vec![0; 2048].into(),
            out: Vec::new(),
        })
    }

    pub fn next_timer(&self, now: Instant) -> Option<Instant> {
        let knocks = self.held.values().map(|(at, _)| *at);
        let soonest = knocks.chain(self.timers.first().map(|(at, _)| *at)).min();
        if self.is_readable || !self.touched.is_empty() { Some(now) } else { soonest }
    }

    pub fn expect(&mut self, peer: NodeId, now: Instant) {
        if !self.by_peer.contains_key(&peer) {
            self.held.entry(peer).or_insert((now + KNOCK_EVERY * (peer.0 % 64) / 16, Vec::new()));
        }
    }

    pub fn send(&mut self, peer: NodeId, message: &PeerMessage, now: Instant) {
        let Some(handle) = self.by_peer.get(&peer) else {
            let (knock_at, held) = self.held.entry(peer).or_insert((now, Vec::new()));
            *knock_at = if held.is_empty() { now } else { *knock_at };
            return held.push(message.clone());
        };
        let link = self.links.get_mut(handle).expect("a peer's link exists");
        if link.pieces.send(message, &mut link.unsent).is_err() {
            link.connection.close(now, 0_u32.into(), Default::default());
        }
        self.touched.insert(handle.0);
    }

    pub fn poll(&mut self, now: Instant, inputs: &mut Vec<Input>) {
        for _ in 0..if self.is_readable { 1024 } else { 0 } {
            let Ok((count, from)) = self.socket.recv_from(&mut self.buffer) else {
                self.is_readable = false;
                break;
            };
            self.handle_datagram(count, from, now, inputs);
        }
        while let Some(&(_, index)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.timers.pop_first();
            if let Some(link) = self.links.get_mut(&ConnectionHandle(index)) {
                link.timer = None;
                link.connection.handle_timeout(now);
                self.touched.insert(index);
            }
        }
        for index in self.touched.clone() {
            if self.receive(ConnectionHandle(index), now, inputs).is_none() {
                self.unlink(ConnectionHandle(index), inputs);
            }
        }
    }

    fn handle_datagram(
        &mut self,
        count: usize,
        from: SocketAddr,
        now: Instant,
        inputs: &mut Vec<Input>,
    ) {
        if let Ok(knock) = self.buffer[..count].try_into() {
            let peer = NodeId(u32::from_le_bytes(knock));
            if self.by_peer.get(&peer).is_none_or(|it| now - self.links[it].started > SETTLED) {
                self.dial(peer, now, inputs);
            }
            return;
        }
        let datagram = BytesMut::from(&self.buffer[..count]);
        self.out.clear();
        match self.endpoint.handle(now, from, None, None, datagram, &mut self.out) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                if let Some(link) = self.links.get_mut(&handle) {
                    link.connection.handle_event(event);
                    self.touched.insert(handle.0);
                }
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                if let Ok((handle, it)) = self.endpoint.accept(incoming, now, &mut self.out, None) {
                    self.add(handle, it, Vec::new(), now);
                }
            }
            Some(DatagramEvent::Response(it)) => {
                _ = self.socket.send_to(&self.out[..it.size], it.destination);
            }
            None => {}
        }
    }

    fn dial(&mut self, peer: NodeId, now: Instant, inputs: &mut Vec<Input>) {
        let Some(address) = address_of(&self.map, peer) else { return };
        let name = tessel_tls::name_of(tessel_wire::Role::Node);
        if let Ok((handle, it)) = self.endpoint.connect(now, self.client.clone(), address, &name) {
            self.add(handle, it, self.me.0.to_le_bytes().into(), now);
            self.establish(peer, handle, now, inputs);
        }
    }

    fn add(
        &mut self,
        handle: ConnectionHandle,
        connection: Connection,
        unsent: Vec<u8>,
        now: Instant,
    ) {
        let (peer, stream, pieces, partial, timer) = Default::default();
        let link = Link { connection, peer, stream, pieces, unsent, partial, timer, started: now };
        self.links.insert(handle, link);
        self.touched.insert(handle.0);
    }

    fn establish(
        &mut self,
        peer: NodeId,
        handle: ConnectionHandle,
        now: Instant,
        inputs: &mut Vec<Input>,
    ) {
        self.by_peer.get(&peer).copied().into_iter().for_each(|old| self.unlink(old, inputs));
        self.by_peer.insert(peer, handle);
        self.links.entry(handle).and_modify(|link| link.peer = Some(peer));
        for message in self.held.remove(&peer).into_iter().flat_map(|(_, held)| held) {
            self.send(peer, &message, now);
        }
        inputs.push(Input::PeerLinked(peer));
    }

    fn unlink(&mut self, handle: ConnectionHandle, inputs: &mut Vec<Input>) {
        if let Some(peer) = self.links.remove(&handle).and_then(|link| link.peer) {
            self.by_peer.remove(&peer);
            inputs.push(Input::LinkBroken(peer));
        }
    }

    /// Returns nothing if the link has broken.
    fn receive(
        &mut self,
        handle: ConnectionHandle,
        now: Instant,
        inputs: &mut Vec<Input>,
    ) -> Option<()> {
        let Link { connection, stream, partial, peer, .. } = self.links.get_mut(&handle)?;
        while let Some(event) = connection.poll_endpoint_events() {
            let answer = self.endpoint.handle_event(handle, event);
            answer.into_iter().for_each(|answer| connection.handle_event(answer));
        }
        while connection.poll().is_some_and(|it| !matches!(it, Event::ConnectionLost { .. })) {}
        (!connection.is_closed()).then_some(())?;
        *stream = stream.or_else(|| match connection.side().is_client() {
            true => connection.streams().open(Dir::Bi),
            false => connection.streams().accept(Dir::Bi),
        });
        let Some(stream) = *stream else { return Some(()) };
        let mut incoming = connection.recv_stream(stream);
        let mut chunks = incoming.read(true).ok()?;
        while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
            partial.extend_from_slice(&chunk.bytes);
        }
        _ = chunks.finalize();
        if let (None, Some(&number)) = (*peer, partial.first_chunk()) {
            partial.drain(..4);
            self.establish(NodeId(u32::from_le_bytes(number)), handle, now, inputs);
        }
        let link = self.links.get_mut(&handle)?;
        let (mut rest, time) = (&link.partial[..], Time(0) + (now - link.started));
        while let Some(body) = frame::take_raw(&mut rest, limits::FRAME_BYTES).ok()? {
            let message = link.pieces.receive(body, time).ok()?;
            inputs.extend(link.peer.zip(message).map(|(peer, it)| Input::Peer(peer, it)));
        }
        let taken = link.partial.len() - rest.len();
        link.partial.drain(..taken);
        Some(())
    }

    pub fn flush(&mut self, now: Instant, inputs: &mut Vec<Input>) {
        let due = self.held.iter_mut().filter(|(_, (at, _))| *at <= now);
        let due = due.map(|(&peer, (at, _))| (peer, *at = now + KNOCK_EVERY).0);
        for peer in due.collect::<Vec<_>>() {
            if self.me < peer {
                self.dial(peer, now, inputs);
            } else if let Some(address) = address_of(&self.map, peer) {
                _ = self.socket.send_to(&self.me.0.to_le_bytes(), address);
            }
        }
        for index in mem::take(&mut self.touched) {
            let Some(link) = self.links.get_mut(&ConnectionHandle(index)) else { continue };
            let room = TURN_BYTES.saturating_sub(link.unsent.len());
            link.pieces.poll(room, Time(0) + (now - link.started), &mut link.unsent);
            if let Some(stream) = link.stream.filter(|_| !link.unsent.is_empty()) {
                let written = link.connection.send_stream(stream).write(&link.unsent);
                link.unsent.drain(..written.unwrap_or(0));
            }
            self.out.clear();
            while let Some(it) = link.connection.poll_transmit(now, 1, &mut self.out) {
                _ = self.socket.send_to(&self.out[..it.size], it.destination);
                self.out.clear();
            }
            let timer = link.connection.poll_timeout();
            if timer != link.timer {
                link.timer.into_iter().for_each(|at| _ = self.timers.remove(&(at, index)));
                self.timers.extend(timer.map(|at| (at, index)));
                link.timer = timer;
            }
        }
    }
}
