//! Nodes that take turns, and the bytes on their way between them.

use std::hash::Hasher;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tessel_base::{ConnId, MachineTime, Time, WallClock};
use tessel_io::disk::{DiskEvent, DiskJob, Snapshot, StoredReplica};
use tessel_io::{Effect, Input};
use tessel_node::{Fence, Node};
use tessel_wire::worker::{FromWorker, ToWorker};
use tessel_wire::*;
use twox_hash::XxHash64;

/// Frames in one buffer, each with the node or worker at its other end.
#[derive(Default)]
struct Frames {
    ends: Vec<u64>,
    bytes: Vec<u8>,
}

impl Frames {
    fn put(&mut self, end: u64, write: impl FnOnce(&mut Vec<u8>)) {
        self.ends.push(end);
        write(&mut self.bytes);
    }

    fn drain(&mut self, mut read: impl FnMut(u64, &[u8])) {
        let mut rest = &self.bytes[..];
        for end in self.ends.drain(..) {
            read(end, frame::take_raw(&mut rest, usize::MAX).unwrap().expect("it is whole"));
        }
        self.bytes.clear();
    }
}

/// A node, and what it will find at its next turn.
struct Machine {
    node: Node,
    from_workers: Frames,
    from_peers: Frames,
    from_disk: Vec<DiskEvent>,
}

/// What one turn has received, sent and logged.
#[derive(Default)]
struct Traffic {
    inputs: Vec<Input>,
    effects: Vec<Effect>,
    to_peers: Frames,
    to_workers: Frames,
    jobs: Vec<DiskJob>,
}

pub struct Cluster {
    machines: Vec<Machine>,
    pub now: Time,
    pub turn_length: Duration,
    traffic: Traffic,
    digest: XxHash64,
    /// The time that the measured turns have taken, and their number.
    measured: Option<(Duration, u64)>,
}

impl Cluster {
    pub fn new(nodes: u32, turn_length: Duration) -> Self {
        let members = vec![Member { permanent: true, ..Member::default() }; nodes as usize];
        let map = Arc::new(tessel_placement::found(ClusterId(1), members));
        let founded =
            |host| StoredReplica { snapshot: Some(Snapshot::founding(host)), ..Default::default() };
        let start = |&id: &NodeId| {
            let stored = map.replicas_on(id).map(|host| (host, founded(host))).collect();
            let began = WallClock { reading: WallTime(1), at: Time(0) };
            let fence = Fence::new(id, Runs::new(), began, id.0.into());
            let node = Node::start(id, map.clone(), stored, fence, None, id.0.into(), Time(0));
            let (from_workers, from_peers, from_disk) = Default::default();
            Machine { node, from_workers, from_peers, from_disk }
        };
        let machines = map.members.keys().map(start).collect();
        let (now, traffic, digest, measured) = Default::default();
        let mut cluster = Self { machines, now, turn_length, traffic, digest, measured };
        while cluster.now < Time(1_000_000) {
            cluster.turn(|_, _| {});
        }
        cluster
    }

    pub fn join(&mut self, node: usize, conn: ConnId) {
        let joined = Input::WorkerJoined(conn, Role::Worker, String::new());
        self.machines[node].node.handle(joined, self.now);
    }

    pub fn send(&mut self, node: usize, conn: ConnId, message: &FromWorker) {
        self.machines[node].from_workers.put(conn.0, |bytes| frame::put(message, bytes));
    }

    /// Gives every node one turn.
    pub fn turn(&mut self, mut respond: impl FnMut(ConnId, ToWorker)) {
        self.now = self.now + self.turn_length;
        for at in 0..self.machines.len() {
            let (machine, traffic) = (&mut self.machines[at], &mut self.traffic);
            if let Some((busy, turns)) = &mut self.measured {
                let began = Instant::now();
                measured_turn(machine, traffic, self.now);
                (*busy, *turns) = (*busy + began.elapsed(), *turns + 1);
            } else {
                machine.turn(traffic, self.now);
            }
            for job in traffic.jobs.drain(..) {
                machine.from_disk.extend(match job {
                    DiskJob::Append { host, number, records } => {
                        self.digest.write(&frame::encode(&records));
                        Some(DiskEvent::Flushed(host, number))
                    }
                    DiskJob::Runs(runs) => Some(DiskEvent::RunsSaved(runs)),
                    _ => None,
                });
            }
            self.digest.write(&traffic.to_peers.bytes);
            self.digest.write(&traffic.to_workers.bytes);
            traffic.to_peers.drain(|to, message| {
                let frames = &mut self.machines[to as usize - 1].from_peers;
                frames.put(at as u64 + 1, |bytes| frame::put_raw(&[message], bytes));
            });
            traffic.to_workers.drain(|to, it| respond(ConnId(to), frame::decode(it).unwrap()));
        }
    }

    #[inline(never)]
    pub fn start_measuring(&mut self) {
        self.measured = Some(Default::default());
    }

    /// Stops measuring. Returns the nodes' time, their turns, and the digest.
    #[inline(never)]
    pub fn report(&mut self) -> (Duration, u64, u64) {
        let (busy, turns) = self.measured.take().unwrap_or_default();
        (busy, turns, self.digest.finish())
    }

    /// The count at `key`, in each replica.
    pub fn counts(&self, key: Key) -> impl Iterator<Item = i64> {
        let states = self.machines.iter().filter_map(move |it| it.node.state(key.host()));
        states.map(move |it| match it.state().cell(key) {
            Some(&Cell { content: Content::Count(count), .. }) => count,
            other => panic!("{other:?} is no count"),
        })
    }
}

/// A profiler finds the measured work by this function's name.
#[inline(never)]
fn measured_turn(machine: &mut Machine, traffic: &mut Traffic, now: Time) {
    machine.turn(traffic, now);
    std::hint::black_box(traffic);
}

impl Machine {
    /// Does what a node's driver does.
    #[inline(never)]
    fn turn(&mut self, traffic: &mut Traffic, now: Time) {
        let (node, inputs) = (&mut self.node, &mut traffic.inputs);
        inputs.extend(self.from_disk.drain(..).map(Input::Disk));
        self.from_peers.drain(|from, message| {
            inputs.push(Input::Peer(NodeId(from as u32), frame::decode(message).unwrap()))
        });
        node.handle_all(inputs, now);
        self.from_workers.drain(|from, message| {
            inputs.push(Input::Worker(ConnId(from), frame::decode(message).unwrap()))
        });
        node.handle_all(inputs, now);
        node.set_machine_time(MachineTime { wall: WallTime(1 + now.0), boot: now, at: now });
        node.poll(now, &mut traffic.effects);
        for effect in traffic.effects.drain(..) {
            match effect {
                Effect::Peer(to, it) => {
                    traffic.to_peers.put(to.0.into(), |out| frame::put(&it, out))
                }
                Effect::Worker(to, it) => traffic.to_workers.put(to.0, |out| frame::put(&it, out)),
                Effect::Disk(job) => traffic.jobs.push(job),
                Effect::Expect(_) | Effect::Suspect(_) => {}
            }
        }
        std::hint::black_box(node.next_timer());
    }
}
