//! Two ends of a link, with a pipe between them that has a fixed speed and an unlimited buffer.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use tessel_wire::host::{FromHost, Reply, Request, ToHost};
use tessel_wire::log::{Entry, Point};
use tessel_wire::peer::{Carried, Envelope};
use tessel_wire::replica::{Body, Chunk, Message};
use tessel_wire::{Answer, Found, HostId, RequestId, Seen, Term, Timestamp, TxId, Value, limits};

use super::*;

/// Times are in milliseconds.
#[derive(Default)]
struct Pipe {
    ends: [Pieces; 2],
    /// What each end has written and the pipe has yet to carry.
    buffers: [VecDeque<u8>; 2],
    /// What the pipe has carried from each end, with the time that it arrives.
    carried: [VecDeque<(u64, Vec<u8>)>; 2],
    partial: [Vec<u8>; 2],
    bytes_per_ms: usize,
    latency: u64,
    now: u64,
    arrived: Vec<(u64, PeerMessage)>,
}

impl Pipe {
    fn new(mbit_per_second: usize, latency: u64) -> Self {
        Self { bytes_per_ms: mbit_per_second * 125, latency, ..Self::default() }
    }

    fn send(&mut self, message: &PeerMessage) {
        let mut out = Vec::new();
        self.ends[0].send(message, &mut out).unwrap();
        self.buffers[0].extend(out);
    }

    fn step(&mut self) {
        self.now += 1;
        let now = Time(self.now * 1000);
        for (from, to) in [(0, 1), (1, 0)] {
            let (buffer, mut out) = (&mut self.buffers[from], Vec::new());
            self.ends[from].poll(usize::MAX, now, &mut out);
            buffer.extend(out);
            let bytes = buffer.drain(..buffer.len().min(self.bytes_per_ms)).collect();
            self.carried[from].push_back((self.now + self.latency, bytes));
            while let Some((_, bytes)) = self.carried[from].pop_front_if(|it| it.0 <= self.now) {
                self.partial[from].extend(bytes);
            }
            let mut rest = &self.partial[from][..];
            while let Some(body) = frame::take_raw(&mut rest, limits::FRAME_BYTES).unwrap() {
                let message = self.ends[to].receive(body, now).unwrap();
                self.arrived.extend(message.map(|message| (self.now, message)));
            }
            self.partial[from] = rest.to_vec();
        }
    }

    fn drain(&mut self) -> Vec<PeerMessage> {
        while !self.ends[0].streams.is_empty() || !self.buffers[0].is_empty() {
            self.step();
        }
        (0..=self.latency).for_each(|_| self.step());
        self.arrived.drain(..).map(|(_, message)| message).collect()
    }
}

fn to_replica(host: u32, body: Body) -> PeerMessage {
    PeerMessage::Replica(HostId(host), Message::Linked { link: 1, term: Term(1), body })
}

fn append(host: u32, bytes: usize) -> PeerMessage {
    let data = (0..bytes).map(|place| (place % 251) as u8).collect();
    let entries = vec![Entry { point: Point::default(), data }];
    to_replica(host, Body::Append { after: Point::default(), entries, commit: 0 })
}

fn request(id: u64, request: Request) -> PeerMessage {
    let (host, clock) = (HostId(1), Timestamp(1));
    PeerMessage::ToHost(ToHost { host, id: RequestId(id), clock, request })
}

#[test]
fn messages_of_every_size_arrive_whole_and_appends_keep_their_order() {
    let around = |size: usize| size - 40..size + 2;
    let sizes = around(SMALL_BYTES).chain(around(PIECE_BYTES)).chain([limits::FRAME_BYTES + 1, 0]);
    let (mut pipe, sent) = (Pipe::new(10_000, 0), Vec::from_iter(sizes.map(|it| append(1, it))));
    sent.iter().for_each(|message| pipe.send(message));
    assert!(pipe.drain() == sent);
}

#[test]
fn a_large_message_fills_the_link_and_hardly_delays_a_heartbeat() {
    for (mbit_per_second, latency) in [(10, 1), (50, 0), (50, 20), (200, 50), (1000, 5)] {
        let mut pipe = Pipe::new(mbit_per_second, latency);
        // It takes two seconds at the link's full speed.
        pipe.send(&append(1, 2000 * pipe.bytes_per_ms.min(10_000)));
        while !pipe.ends[0].streams.is_empty() {
            if pipe.now.is_multiple_of(50) {
                pipe.send(&to_replica(1, Body::Heartbeat { commit: pipe.now, leaders_commit: 0 }));
            }
            pipe.step();
        }
        let delays = pipe.arrived.iter().filter_map(|(at, message)| match message {
            PeerMessage::Replica(
                _,
                Message::Linked { body: Body::Heartbeat { commit, .. }, .. },
            ) => Some(at - commit - latency),
            _ => None,
        });
        let (worst, took) = (delays.max().unwrap(), pipe.now);
        assert!(worst <= 140 && took <= 2200, "{mbit_per_second} Mbit/s: {worst} ms, {took} ms");
    }
}

#[test]
fn one_hosts_large_entry_does_not_hold_up_anothers() {
    let (mut pipe, sent) = (Pipe::new(1000, 0), [append(1, 1 << 20), append(2, 100_000)]);
    sent.iter().for_each(|message| pipe.send(message));
    assert!(pipe.drain().iter().eq(sent.iter().rev()));
}

#[test]
fn a_small_request_passes_a_large_one_which_is_sent_once() {
    let mut pipe = Pipe::new(1000, 0);
    let tx = TxId::new(Timestamp(1), tessel_wire::SessionId(1), [HostId(1)]);
    let large = request(1, Request::Forget(vec![tx; 10_000]));
    let small = request(2, Request::QueryAndFence(tx));
    [&large, &small, &large].into_iter().for_each(|message| pipe.send(message));
    assert!(pipe.drain() == [small, large]);
}

#[test]
fn a_chunk_is_sent_again_only_once_it_has_left() {
    let (point, data) = (Point::default(), Bytes::from(vec![1; 100_000]));
    let chunk = to_replica(1, Body::Chunk(Chunk { stream: 1, point, number: 0, last: true, data }));
    let mut pipe = Pipe::new(1000, 0);
    for _ in 0..2 {
        (0..5).for_each(|_| pipe.send(&chunk));
        assert_eq!(pipe.drain().len(), 1);
    }
}

#[test]
fn a_full_stream_drops_nothing_in_silence() {
    let (mut end, mut out) = (Pieces::default(), Vec::new());
    let found = Found::Value(Value::from(&vec![7; limits::VALUE_BYTES][..]));
    let seen = vec![Seen { found, version: Timestamp(1), since: Timestamp(1), durable: true }];
    let reply = Reply::Answer(Answer::Read { seen, clock: Timestamp(1), term: Term(1) });
    for id in (0..=256).map(RequestId) {
        let (host, term, clock, reply) = (HostId(1), Term(1), Timestamp(1), reply.clone());
        end.send(&PeerMessage::FromHost(FromHost { host, id, term, clock, reply }), &mut out)
            .unwrap();
    }
    let told = frame::take::<(u8, PeerMessage)>(&mut &out[..], SMALL_BYTES).unwrap().unwrap().1;
    assert!(matches!(
        told,
        PeerMessage::FromHost(FromHost { id: RequestId(256), reply: Reply::Busy, .. })
    ));

    let (mut short, mut out) = (Pieces::default(), Vec::new());
    short.limit_replies(3 * limits::VALUE_BYTES);
    let is_handed_back = |id| {
        let (host, term, clock, reply) = (HostId(1), Term(1), Timestamp(1), reply.clone());
        let answer = PeerMessage::FromHost(FromHost { host, id, term, clock, reply });
        short.send(&answer, &mut out).is_ok() && !out.is_empty()
    };
    assert_eq!((0..9).map(RequestId).position(is_handed_back), Some(3));

    let hosts = [(HostId(1), vec![tessel_wire::NodeId(1); 1 << 20])].into();
    let map = PeerMessage::Map(Arc::new(tessel_wire::ClusterMap { hosts, ..Default::default() }));
    assert_eq!((0..100).position(|_| end.send(&map, &mut out).is_err()), Some(64));
}

#[test]
fn requests_that_overflow_their_stream_are_handed_back_and_the_link_lasts() {
    let (mut end, mut out) = (Pieces::default(), Vec::new());
    let tx = TxId::new(Timestamp(1), tessel_wire::SessionId(1), [HostId(1)]);
    let large = |id| request(id, Request::Forget(vec![tx; limits::BATCH]));
    let fitting = (64_usize << 20).div_ceil(frame::encoded_len(&large(1))) as u64;
    (1..=fitting + 1).for_each(|id| end.send(&large(id), &mut out).unwrap());
    let told = frame::take::<(u8, PeerMessage)>(&mut &out[..], SMALL_BYTES).unwrap().unwrap().1;
    assert_eq!(told, request(fitting + 1, Request::Probe));
}

fn enclose(from: u32, to: u32, message: PeerMessage) -> PeerMessage {
    let PeerMessage::ToHost(it) = message else { panic!("not a request") };
    let (from, to) = (tessel_wire::NodeId(from), tessel_wire::NodeId(to));
    PeerMessage::Envelope(Box::new(Envelope { from, to, carried: Carried::ToHost(it) }))
}

#[test]
fn so_are_requests_that_take_a_detour() {
    let (mut end, mut out) = (Pieces::default(), Vec::new());
    let tx = TxId::new(Timestamp(1), tessel_wire::SessionId(1), [HostId(1)]);
    let large = |id| enclose(1, 2, request(id, Request::Forget(vec![tx; limits::BATCH])));
    let fitting = (64_usize << 20).div_ceil(frame::encoded_len(&large(1))) as u64;
    (1..=fitting + 1).for_each(|id| end.send(&large(id), &mut out).unwrap());
    let told = frame::take::<(u8, PeerMessage)>(&mut &out[..], SMALL_BYTES).unwrap().unwrap().1;
    assert_eq!(told, enclose(1, 2, request(fitting + 1, Request::Probe)));
}

#[test]
fn a_request_that_takes_a_detour_repeats_only_one_between_the_same_nodes() {
    let mut pipe = Pipe::new(1000, 0);
    let tx = TxId::new(Timestamp(1), tessel_wire::SessionId(1), [HostId(1)]);
    let bare = request(1, Request::Forget(vec![tx; 10_000]));
    let mut sent = vec![bare.clone()];
    sent.extend([(1, 2), (1, 3), (4, 2)].map(|(from, to)| enclose(from, to, bare.clone())));
    sent.iter().chain(&sent).for_each(|message| pipe.send(message));
    assert!(pipe.drain() == sent);
}
