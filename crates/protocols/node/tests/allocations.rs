//! How often a gateway and its leaders allocate for one commit, with every message encoded and decoded on its way.
//! The hosts have no followers. Each record in a `BoxedMap` counts, though it saves time.

use std::sync::Arc;
use std::time::Duration;

use tessel_base::{ConnId, Time, WallClock};
use tessel_io::disk::{DiskEvent, DiskJob, Snapshot, StoredReplica};
use tessel_io::{Effect, Input};
use tessel_node::{Fence, Node};
use tessel_wire::worker::{FromWorker, Receipt, Request, Response, ToWorker};
use tessel_wire::*;

const CONN: ConnId = ConnId(1);
const SECRET: Secret = Secret(1);
/// How many commits are sent together, as on a busy node.
const TOGETHER: u64 = 16;

/// Three nodes, and a worker at the first.
struct Cluster {
    nodes: Vec<Node>,
    now: Time,
    effects: Vec<Effect>,
    responses: Vec<ToWorker>,
    bytes: Vec<u8>,
    clock: Timestamp,
    allocations: u64,
}

impl Cluster {
    fn new() -> Self {
        let map = Arc::new(tessel_placement::found(ClusterId(1), vec![Member::default(); 3]));
        let founded =
            |host| StoredReplica { snapshot: Some(Snapshot::founding(host)), ..Default::default() };
        let start = |&id: &NodeId| {
            let stored = map.replicas_on(id).map(|host| (host, founded(host))).collect();
            let began = WallClock { reading: WallTime(1), at: Time(0) };
            let fence = Fence::new(id, Runs::new(), began, id.0.into());
            Node::start(id, map.clone(), stored, fence, None, id.0.into(), Time(0))
        };
        let nodes = map.members.keys().map(start).collect();
        let (now, effects, responses, bytes, clock, allocations) = Default::default();
        let mut cluster = Self { nodes, now, effects, responses, bytes, clock, allocations };
        cluster.nodes[0].handle(Input::WorkerJoined(CONN, Role::Worker, String::new()), now);
        cluster.send(RequestId(0), Request::Identify(SECRET));
        (0..4000).for_each(|_| cluster.turn());
        cluster.responses.clear();
        cluster
    }

    fn send(&mut self, id: RequestId, request: Request) {
        let bytes = frame::encode(&FromWorker { id, request });
        self.count(|it| {
            it.nodes[0].handle(Input::Worker(CONN, frame::decode(&bytes).unwrap()), it.now)
        });
    }

    fn turn(&mut self) {
        self.now = self.now + Duration::from_micros(250);
        self.count(|it| (1..=3).for_each(|node| it.poll(NodeId(node))));
    }

    fn count(&mut self, work: impl FnOnce(&mut Self)) {
        let counted = allocation_counter::measure(|| work(self));
        self.allocations += counted.count_total;
    }

    fn poll(&mut self, node: NodeId) {
        self.nodes[node.0 as usize - 1].poll(self.now, &mut self.effects);
        for effect in self.effects.drain(..) {
            let (to, input) = match effect {
                Effect::Peer(to, message) => {
                    self.bytes.clear();
                    frame::encode_into(&message, &mut self.bytes);
                    (to, Input::Peer(node, frame::decode(&self.bytes).unwrap()))
                }
                Effect::Disk(DiskJob::Append { host, number, .. }) => {
                    (node, Input::Disk(DiskEvent::Flushed(host, number)))
                }
                Effect::Disk(DiskJob::Runs(runs)) => {
                    (node, Input::Disk(DiskEvent::RunsSaved(runs)))
                }
                Effect::Worker(_, message) if message.id != RequestId(0) => {
                    self.responses.push(message);
                    continue;
                }
                _ => continue,
            };
            self.nodes[to.0 as usize - 1].handle(input, self.now);
        }
    }

    /// Commits and releases some transactions, each of which adds to a counter on every one of `hosts`.
    fn add(&mut self, hosts: &[HostId]) {
        self.commit(TOGETHER, hosts, |host, index| Part {
            writes: [Write::Add(counters(host).at(index), 1)].into_iter().collect(),
            ..Part::default()
        });
    }

    fn commit(&mut self, count: u64, hosts: &[HostId], part: impl Fn(HostId, u64) -> Part) {
        let id_of = |born| TxId::new(Timestamp(born), SECRET.session(), hosts.iter().copied());
        for index in 0..count {
            self.clock = self.clock.next();
            let priority = Priority { drawn: self.clock, session: SECRET.session() };
            let parts = hosts.iter().map(|&host| (host, part(host, index))).collect();
            self.send(
                RequestId(self.clock.0),
                Request::Commit { id: id_of(self.clock.0), priority, parts },
            );
        }
        while self.responses.len() < count as usize {
            self.turn();
        }
        for ToWorker { id, response, .. } in self.responses.split_off(0) {
            let Response::Committed(timestamp) = response else { panic!("{response:?}") };
            let receipt =
                Receipt { id: id_of(id.0), hosts: hosts.into(), timestamp, secret: SECRET };
            self.send(RequestId(0), Request::Release(receipt));
        }
    }
}

fn counters(host: HostId) -> VarId {
    VarId { host, maker: SECRET.session().0, serial: 1 }
}

fn allocations_per_commit(hosts: &[HostId]) -> f64 {
    const ROUNDS: u64 = 500;
    let mut cluster = Cluster::new();
    let shape = Shape::Array { len: TOGETHER, fill: Content::Count(0) };
    cluster.commit(1, hosts, |host, _| Part {
        creates: vec![(counters(host), shape.clone())],
        ..Part::default()
    });
    (0..ROUNDS).for_each(|_| cluster.add(hosts));
    cluster.allocations = 0;
    (0..ROUNDS).for_each(|_| cluster.add(hosts));
    cluster.allocations as f64 / (ROUNDS * TOGETHER) as f64
}

#[test]
fn a_commit_on_one_host_allocates_little() {
    let count = allocations_per_commit(&[HostId(2)]);
    assert!(count < 15.0, "{count}");
}

#[test]
fn a_commit_on_two_hosts_allocates_little() {
    let count = allocations_per_commit(&[HostId(2), HostId(3)]);
    assert!(count < 29.0, "{count}");
}
