//! A few weak nodes that fall behind in a burst catch up once it is over (P6).
//!
//! Their links carry a few times what the ordinary load needs. So they stay behind only if the other nodes'
//! suspicion of them takes up the rest.

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_sim::Step::{Add, Count, Create};
use tessel_sim::{Hardware, World, ms};
use tessel_wire::{Content, HostId, Shape, VarId};

const NODES: usize = 60;
const SECOND: Duration = Duration::from_secs(1);
const BINS: u64 = 100_000;
/// The calls that each node starts in an ordinary second.
const CALLS: usize = 10;
/// The packets that a weak node can send and receive in a second.
const WEAK_PACKETS: u32 = 650;

struct Cluster {
    world: World,
    bins: Vec<VarId>,
    random: fastrand::Rng,
}

/// What happened in some seconds.
struct Figures {
    /// Of the calls that began in them. A call that is still open counts as ending now.
    p99: Duration,
    /// The share of all packets that suspicion caused.
    suspicion: f64,
}

impl Cluster {
    /// One node in ten is weak.
    fn new(hardware: Hardware) -> Self {
        let hardware = Hardware { encodes: false, log_limit: 1 << 30, ..hardware };
        let mut world = World::ready_on(hardware, 1).unwrap();
        let shape = Shape::Array { len: BINS, fill: Content::Count(0) };
        let create = |at| world.create(at, [Create(HostId(at as u32 + 1), shape.clone())]);
        let bins = (0..NODES).map(create).map(|made| made.unwrap()[0]).collect();
        let mut cluster = Self { world, bins, random: fastrand::Rng::with_seed(0) };
        cluster.run(3, 2 * CALLS);
        for node in cluster.world.nodes().into_iter().skip(8).step_by(10) {
            cluster.world.weaken(node, WEAK_PACKETS);
        }
        cluster
    }

    /// Most calls change one bin, and the others read one or change several.
    fn call(&mut self) -> usize {
        let Self { world, bins, random } = self;
        let (kind, worker) = (random.u32(..12), random.usize(..NODES));
        let width = if kind >= 9 { random.usize(2..=8) } else { 1 };
        let keys = (0..width).map(|_| bins[random.usize(..NODES)].at(random.u64(..BINS)));
        let steps = keys.map(|key| if kind == 0 { Count(key) } else { Add(key, 1) });
        world.call(worker, Vec::from_iter(steps))
    }

    /// Has each node start this many `calls` a second, and prints what each sends in a second.
    fn run(&mut self, seconds: usize, calls: usize) -> Figures {
        let (before, began) = (self.packets(), self.world.now());
        let started = Vec::from_iter((0..seconds * calls * NODES).map(|_| {
            self.world.run_for(SECOND / (calls * NODES) as u32);
            self.call()
        }));
        let (history, now) = (self.world.history(), self.world.now());
        let took = |&call: &usize| history.calls[call].ended().min(now) - history.calls[call].began;
        let mut times = Vec::from_iter(started.iter().map(took));
        times.sort();
        let mut sent = self.packets();
        sent.iter_mut().for_each(|(kind, count)| *count -= before[kind]);
        let suspicion: u64 = sent.iter().filter(|(kind, _)| kind.0).map(|it| it.1).sum();
        let suspicion = suspicion as f64 / sent.values().sum::<u64>() as f64;
        let each = sent.iter().map(|((_, name), count)| (name, count / (seconds * NODES) as u64));
        let p99 = times[times.len() * 99 / 100];
        println!("{began:?}: p99 {p99:?}, suspicion {suspicion:.2}, {:?}", Vec::from_iter(each));
        Figures { p99, suspicion }
    }

    /// The packets that all nodes have sent, by whether their kind is suspicion and by its name.
    fn packets(&self) -> BTreeMap<(bool, &'static str), u64> {
        let mut all = BTreeMap::new();
        for node in self.world.nodes() {
            for (kind, name, count) in self.world.node(node).unwrap().packets().iter() {
                *all.entry((kind.is_suspicion(), name)).or_default() += count;
            }
        }
        all
    }

    /// Returns the figures of a burst and the ten seconds after it, and then those of the next three.
    fn burst(&mut self) -> [Figures; 3] {
        assert!(self.run(2, CALLS).p99 < ms(200), "the weak nodes can carry the ordinary load");
        [self.run(4, 4 * CALLS), self.run(10, CALLS), self.run(3, CALLS)]
    }
}

#[test]
fn weak_nodes_catch_up_after_a_burst() {
    let [burst, _, after] = Cluster::new(Hardware::plain(NODES, NODES)).burst();
    assert!(after.p99 < ms(200), "they are still behind");
    assert!(burst.suspicion < 0.05, "suspicion took {}", burst.suspicion);
}
