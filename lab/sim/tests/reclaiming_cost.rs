//! What reclaiming costs each node in messages, as the cluster grows. Every node has one worker.
//!
//! `TESSEL_NODES=1000 cargo test --release -p tessel-sim --test reclaiming_cost -- --ignored --nocapture`
//! prints the figures of journal/reclaiming.md.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use tessel_sim::Step::*;
use tessel_sim::check::Verdict;
use tessel_sim::{World, ms};
use tessel_wire::peer::PeerMessage;
use tessel_wire::reclaim::Residence;
use tessel_wire::{HostId, Shape, VarId};

const SECOND: Duration = Duration::from_secs(1);
/// As shipped.
const PERIOD: Duration = Duration::from_secs(20);

struct Cluster {
    world: World,
    nodes: usize,
    random: fastrand::Rng,
    /// The messages that each node has sent or been sent: reclaiming's, and the rest.
    counts: Rc<RefCell<Vec<[u64; 2]>>>,
}

/// Messages a second, at the busiest node and at the average one.
#[derive(Debug)]
struct Rate {
    most: f64,
    mean: f64,
}

impl Cluster {
    /// Each worker holds a variable of its own host, and has had references from `spread` others.
    fn new(nodes: usize, spread: usize) -> Verdict<Self> {
        let mut world = World::ready(nodes, nodes, 0)?;
        let counts = Rc::new(RefCell::new(vec![[0; 2]; nodes]));
        let counted = counts.clone();
        world.hold(move |packet| {
            let kind = usize::from(!matches!(packet.message, PeerMessage::Reclaim(_)));
            for node in [packet.from, packet.to] {
                counted.borrow_mut()[node.0 as usize - 1][kind] += 1;
            }
            false
        });
        let mut cluster = Self { world, nodes, random: fastrand::Rng::with_seed(0), counts };
        for worker in 0..nodes {
            let others = cluster.random.choose_multiple(1..=nodes as u32, spread);
            let garbage = others.into_iter().map(|host| Create(HostId(host), Shape::Bag));
            let steps: Vec<_> = garbage.chain([Make(HostId(worker as u32 + 1))]).collect();
            cluster.world.call(worker, steps);
        }
        cluster.world.run_for(5 * PERIOD);
        Ok(cluster)
    }

    fn any_host(&mut self) -> HostId {
        HostId(self.random.u32(1..=self.nodes as u32))
    }

    /// Reclaiming's messages, and the rest, while `work` runs.
    fn measure(&mut self, work: impl FnOnce(&mut Self)) -> [Rate; 2] {
        self.counts.borrow_mut().fill([0; 2]);
        let start = self.world.now();
        work(self);
        let seconds = (self.world.now() - start).as_secs_f64();
        [0, 1].map(|kind| {
            let rates =
                Vec::from_iter(self.counts.borrow().iter().map(|it| it[kind] as f64 / seconds));
            let mean = rates.iter().sum::<f64>() / rates.len() as f64;
            Rate { most: rates.into_iter().fold(0.0, f64::max), mean }
        })
    }

    fn idle(&mut self) {
        self.world.run_for(2 * PERIOD);
    }

    /// Every two seconds, each worker replaces a variable on any host that its own host refers to.
    fn make_garbage(&mut self) {
        for _ in 0..30 {
            for worker in 0..self.nodes {
                let (key, host) = (VarId::root(HostId(worker as u32 + 1)).at(0), self.any_host());
                self.world.call(worker, [Link(key, host)]);
            }
            self.world.run_for(2 * SECOND);
        }
    }

    /// For a fifth of a second, each worker makes 100 calls a second that each write to one host.
    fn make_calls(&mut self) {
        for _ in 0..20 {
            for worker in 0..self.nodes {
                let key = VarId::root(self.any_host()).at(self.random.u64(1..16));
                self.world.call(worker, [Append(key)]);
            }
            self.world.run_for(ms(10));
        }
    }
}

/// Every worker is enrolled at every host, as in `dispatch`.
#[test]
fn an_idle_node_costs_the_same_among_more_and_none_costs_much_more_than_another() -> Verdict {
    let [small, _] = Cluster::new(20, 20)?.measure(Cluster::idle);
    let [large, _] = Cluster::new(60, 60)?.measure(Cluster::idle);
    assert!(large.mean < small.mean * 1.2 && large.most < large.mean * 1.3, "{small:?} {large:?}");
    Ok(())
}

#[test]
#[ignore = "a measurement, which takes minutes among 1,000 nodes"]
fn figures() -> Verdict {
    let number = |name, or| std::env::var(name).map_or(or, |it| it.parse().expect("a number"));
    let nodes = number("TESSEL_NODES", 80);
    let mut cluster = Cluster::new(nodes, number("TESSEL_SPREAD", 16))?;
    println!("idle: {:.1?}", cluster.measure(Cluster::idle));
    println!("calls: {:.1?}", cluster.measure(Cluster::make_calls));
    cluster.make_garbage();
    println!("garbage: {:.1?}", cluster.measure(Cluster::make_garbage));
    let held = Vec::from_iter(cluster.world.history().handles.iter().map(|handle| handle.var));
    assert!(
        held.len() == nodes
            && held.iter().all(|&var| cluster.world.residence(var) == Residence::Live)
    );
    Ok(())
}
