//! A cluster and its workers in one thread, on simulated time.
//!
//! Everything that happens is an event in one queue, and every choice comes from a seeded
//! generator. So the same calls on a [`World`] always give the same run.

mod agenda;
mod backup;
mod bandwidth;
mod client;
mod connection;
mod consistency;
mod costs;
mod disk;
mod dormant;
mod fault;
mod filling;
mod hardware;
mod health;
mod lineage;
mod machine;
mod membership;
mod network;
mod search;
mod shared_machines;
mod twins;

use std::cell::{Ref, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_base::{ConnId, Pace, Time};
use tessel_io::Input;
use tessel_io::disk::{DiskEvent, Snapshot};
use tessel_node::Node;
use tessel_placement as placement;
use tessel_wire::{ClusterId, ClusterMap, HostId, NodeId, TxId, VarId};
use tessel_worker::InDoubt;

use self::agenda::Agenda;
pub use self::backup::Backup;
use self::backup::Operator;
use self::bandwidth::{Ends, Frame};
use self::client::{Arrival, Client};
use self::connection::Connection;
use self::consistency::Digests;
pub use self::costs::Costs;
use self::costs::Occupancy;
use self::disk::Disk;
use self::dormant::DormantReads;
pub use self::fault::{Comeback, Fault};
pub use self::hardware::{Hardware, Lending};
use self::health::Health;
use self::machine::Machine;
pub use self::membership::Order;
use self::network::Network;
pub use self::network::{Packet, Weather};
use crate::dice::Dice;
use crate::history::History;
use crate::report::{Probes, Trace};
use crate::work::{Patience, Step};

enum Event {
    RunNode(NodeId),
    RunWorker(usize),
    Packet(Packet),
    Frame(Frame),
    Up(ConnId, Input),
    Down(ConnId, Arrival),
    /// It applies only to this incarnation of the node.
    Flushed(NodeId, u32),
    Saved(NodeId, u32),
    Chores(NodeId, u32),
    Fetched(NodeId, u32, DiskEvent),
    Lost {
        node: NodeId,
        peer: NodeId,
    },
    Overdue {
        from: NodeId,
        to: NodeId,
        number: u64,
    },
    Fault(Fault),
    ReviewHealth,
}

/// A protocol step at which a fault could do harm, and the nodes that take part in it.
#[derive(Clone, Copy)]
pub(crate) struct Sighting {
    pub moment: &'static str,
    pub nodes: [NodeId; 2],
}

/// A simulated cluster and its workers.
pub struct World {
    hardware: Hardware,
    /// The newest map that any node has seen.
    map: Arc<ClusterMap>,
    /// Whether an operator has ever given an order.
    ordered: bool,
    /// Whether the faults have been ended since the last order.
    mended: bool,
    /// The hosts whose leaders have ever logged a pair, or three of five.
    paired: BTreeSet<HostId>,
    /// Whether two folders have ever been in doubt at once: with a machine, or as one was taken back.
    has_lost_two: bool,
    /// Whether an override has been sent, and whether any replica has obeyed one.
    has_ordered_override: bool,
    pub(crate) has_overridden: bool,
    /// Whether half of the nodes that start read a wall clock of zero.
    pub(crate) loses_clocks: bool,
    /// Whether a node that has stopped cleanly stays down. Otherwise its supervisor restarts it after a second.
    pub stay_stopped: bool,
    dice: Dice,
    agenda: Agenda<Event>,
    machines: Vec<Machine>,
    network: Network,
    occupancy: Occupancy,
    ends: Ends,
    clients: Vec<Client>,
    connections: Vec<Connection>,
    health: Health,
    history: Rc<RefCell<History>>,
    /// The node, and its incarnation, that each commit's release last reached.
    releases: FxHashMap<TxId, (NodeId, u32)>,
    dormant_reads: DormantReads,
    digests: Digests,
    operator: Operator,
    /// The protocol steps that were seen during the last event.
    pub(crate) sightings: Vec<Sighting>,
    pub(crate) probes: Probes,
    pub(crate) trace: Trace,
}

impl World {
    /// Founds a cluster and starts its nodes and workers. No time has passed yet.
    pub fn new(hardware: Hardware, seed: u64) -> Self {
        let mut blank = ClusterMap { cluster: ClusterId(seed), ..ClusterMap::default() };
        blank.formats = hardware.format.into();
        blank.set_replication(hardware.replication);
        let members = (1..=hardware.nodes).map(|n| hardware.member(n)).collect();
        let mut map = placement::found_as(blank, members);
        placement::hosts::add_spares(&mut map, hardware.nodes + hardware.spare_hosts)
            .expect("there is room for the spare hosts");
        Self::start(hardware, seed, map, Snapshot::founding)
    }

    /// Starts a cluster in which each replica has its host's `first` snapshot.
    fn start(
        hardware: Hardware,
        seed: u64,
        map: ClusterMap,
        first: impl Fn(HostId) -> Snapshot,
    ) -> Self {
        let map = Arc::new(map);
        let machine = |&node| Machine::new(Disk::starting(&map, map.replicas_on(node), &first));
        let mut world = Self {
            machines: map.members.keys().map(machine).collect(),
            map,
            ordered: false,
            mended: false,
            paired: BTreeSet::new(),
            has_lost_two: false,
            has_ordered_override: false,
            has_overridden: false,
            loses_clocks: false,
            stay_stopped: false,
            hardware,
            dice: Dice::new(seed),
            agenda: Agenda::new(),
            network: Network::default(),
            occupancy: Occupancy::default(),
            ends: Ends::default(),
            clients: Vec::new(),
            connections: Vec::new(),
            health: Health::default(),
            history: Rc::default(),
            releases: FxHashMap::default(),
            dormant_reads: DormantReads::default(),
            digests: Digests::default(),
            operator: Operator::default(),
            sightings: Vec::new(),
            probes: Probes::default(),
            trace: Trace::default(),
        };
        let nodes = world.nodes();
        nodes.iter().for_each(|&node| world.boot(node));
        for &node in nodes.iter().cycle().take(world.hardware.workers) {
            world.start_worker(node);
        }
        world.review_health();
        world
    }

    /// True time, which no process knows.
    pub fn now(&self) -> Time {
        self.agenda.now()
    }

    /// How often each host collects garbage.
    pub fn pace(&self) -> Pace {
        self.hardware.pace
    }

    /// Where the replicas are.
    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    /// Every node, up or down, that has not been dismissed.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.map.members.keys().copied().filter(|&node| !self.map.has_dismissed(node)).collect()
    }

    /// A node, if it is up.
    pub fn node(&self, id: NodeId) -> Option<&Node> {
        self.machines[id.0 as usize - 1].process.as_ref().map(|process| &process.node)
    }

    /// The leader of `host` with the highest term.
    pub fn leader(&self, host: HostId) -> Option<NodeId> {
        let reigns = self.map.holders(host).filter_map(|id| {
            let hosted = self.node(id)?.status().copies.into_iter().find(|c| c.host == host)?;
            hosted.leader.map(|_| (hosted.replica.term, id))
        });
        reigns.max().map(|(_, id)| id)
    }

    /// The workers that are alive.
    pub fn workers(&self) -> Vec<usize> {
        (0..self.clients.len()).filter(|&worker| self.clients[worker].tasks.is_some()).collect()
    }

    /// What the workers have sent and got so far.
    pub fn history(&self) -> Ref<'_, History> {
        self.history.borrow()
    }

    /// Lets tasks use the trees in these tables, by calls that the usual checkers do not judge.
    pub fn expect_trees(&mut self, trees: Vec<VarId>) {
        self.history.borrow_mut().trees = trees;
    }

    /// Notes that workers will spread collections anew, by calls that the history is not told of.
    pub fn expect_spreads(&mut self) {
        self.history.borrow_mut().has_spreads = true;
    }

    /// See [`History::has_few_last_chances`].
    pub(crate) fn excuse_lost_last_chances(&mut self, is_excused: bool) {
        self.history.borrow_mut().has_few_last_chances = is_excused;
    }

    /// Changes what work costs from now on.
    pub fn set_costs(&mut self, costs: Costs) {
        self.hardware.costs = costs;
    }

    /// Limits how many packets `node` can send and receive in a second.
    pub fn weaken(&mut self, node: NodeId, packets: u32) {
        self.occupancy.weak_links.insert(node, (Duration::from_secs(1) / packets, self.now()));
    }

    /// Returns the events since this was last called, a line each. None are kept until it first is.
    pub fn take_trace(&mut self) -> String {
        self.trace.lines.replace(String::new()).unwrap_or_default()
    }

    /// Holds back, from now on, the messages between nodes that `filter` picks.
    pub fn hold(&mut self, filter: impl Fn(&Packet) -> bool + 'static) {
        self.network.filters.push(Box::new(filter));
        self.review_health();
    }

    /// The messages held back so far. Take one out to lose it, or to [`Self::pass`] it.
    pub fn held(&mut self) -> &mut Vec<Packet> {
        &mut self.network.held
    }

    /// Delivers a message now, whatever is cut or held.
    pub fn pass(&mut self, packet: Packet) {
        self.agenda.at(self.now(), Event::Packet(packet));
    }

    /// Stops holding messages back, and delivers those that were.
    pub fn release(&mut self) {
        self.network.filters.clear();
        std::mem::take(self.held()).into_iter().for_each(|packet| self.pass(packet));
    }

    /// Lets time pass.
    pub fn run_for(&mut self, span: Duration) {
        let end = self.now() + span;
        while self.step(end) {}
    }

    /// Handles the next event, unless `limit` comes first.
    pub fn step(&mut self, limit: Time) -> bool {
        self.sightings.clear();
        let Some(event) = self.agenda.advance(limit) else { return false };
        match event {
            Event::RunNode(node) => self.run_node(node),
            Event::RunWorker(worker) => self.run_worker(worker),
            Event::Packet(packet) => self.deliver(packet),
            Event::Frame(frame) => self.finish_frame(frame),
            Event::Up(conn, input) => self.arrive_up(conn, input),
            Event::Down(conn, arrival) => self.arrive_down(conn, arrival),
            Event::Flushed(node, life) if self.machine(node).life == life => {
                self.finish_flush(node);
            }
            Event::Saved(node, life) if self.machine(node).life == life => self.finish_save(node),
            Event::Chores(node, life) if self.machine(node).life == life => {
                self.finish_chores(node)
            }
            Event::Fetched(node, life, runs @ DiskEvent::RunsSaved(_))
                if self.is_exhausted(node) =>
            {
                self.agenda.after(filling::RETRY_AFTER, Event::Fetched(node, life, runs))
            }
            Event::Fetched(node, life, event) if self.machine(node).life == life => {
                if let DiskEvent::RunsSaved(runs) = &event {
                    self.machine(node).disk.durable_state.runs = runs.clone();
                }
                self.feed(node, Input::Disk(event))
            }
            Event::Flushed(..) | Event::Saved(..) | Event::Chores(..) | Event::Fetched(..) => {}
            Event::Lost { node, peer } => self.tell_lost(node, peer),
            Event::Overdue { from, to, number } => self.check_overdue(from, to, number),
            Event::Fault(fault) => self.inflict(fault),
            Event::ReviewHealth => self.review_health_as_booked(),
        }
        true
    }

    /// Has `worker` start a transaction. Returns the call's place in the history.
    pub fn call(&mut self, worker: usize, steps: impl Into<Vec<Step>>) -> usize {
        self.call_with(worker, steps, Patience::Endless)
    }

    /// Like [`Self::call`], for a caller that may give up.
    pub fn call_with(
        &mut self,
        worker: usize,
        steps: impl Into<Vec<Step>>,
        patience: Patience,
    ) -> usize {
        self.history.borrow_mut().now = self.now();
        let (call, steps) = (self.history.borrow_mut().begin_call(worker), steps.into());
        self.spawn(worker, async move |context| {
            context.finish_call(call, &steps, patience).await;
        });
        call
    }

    /// Has `worker` read a snapshot. Returns the call's place in the history.
    pub fn snapshot(&mut self, worker: usize, steps: impl Into<Vec<Step>>) -> usize {
        self.history.borrow_mut().now = self.now();
        let (call, steps) = (self.history.borrow_mut().begin_call(worker), steps.into());
        self.spawn(worker, async move |context| context.snapshot(call, &steps).await);
        call
    }

    /// Has `worker` run the same transaction over and over, for this long.
    pub fn repeat(&mut self, worker: usize, steps: impl Into<Vec<Step>>, span: Duration) {
        let (steps, end) = (steps.into(), self.now() + span);
        self.spawn(worker, async move |context| {
            while context.now() < end {
                context.call(&steps, Patience::Endless).await;
            }
        });
    }

    /// Has `worker` ask what became of a commit.
    pub fn resolve(&mut self, worker: usize, id: TxId) {
        let hosts = self.history().commits[&id].hosts.clone();
        let doubt = InDoubt { cluster: self.map.cluster, id, hosts };
        self.spawn(worker, async move |context| context.resolve(&doubt).await);
    }

    /// Has `worker` ask for the results of a commit, and read each variable in them.
    pub fn read_results(&mut self, worker: usize, id: TxId) {
        let hosts = self.history().commits[&id].hosts.clone();
        let doubt = InDoubt { cluster: self.map.cluster, id, hosts };
        self.spawn(worker, async move |context| context.read_results(&doubt).await);
    }

    /// Has `worker` export a variable that it holds.
    pub fn export(&mut self, worker: usize, var: VarId, life: Duration) {
        self.spawn(worker, async move |context| drop(context.worker.export(var, life).await));
    }

    /// Has `worker` import an export as the library does, with a clock by which it has not expired.
    /// If that succeeds it keeps a handle on what `voucher` refers to.
    pub fn import(&mut self, worker: usize, voucher: VarId) {
        self.spawn(worker, async move |context| context.import(voucher).await);
    }

    /// Cancels every call that a worker is in, or makes from now on.
    pub(crate) fn cancel_calls(&mut self, worker: usize) {
        self.clients[worker].context.cancel_calls();
        self.run_worker_at(worker, self.now());
    }

    /// Whether a node that is still up was told that the hosts may forget this commit.
    pub(crate) fn holds_release(&self, id: TxId) -> bool {
        let life = |node: NodeId| self.machines[node.0 as usize - 1].life;
        self.releases.get(&id).is_some_and(|&(node, then)| life(node) == then)
    }

    /// Whether one of the worker's connections has ever ended.
    pub fn was_disconnected(&self, worker: usize) -> bool {
        self.connections.iter().any(|it| it.worker == worker && it.broken && !it.is_probe)
    }

    fn sight(&mut self, moment: &'static str, from: NodeId, to: NodeId) {
        self.probes.hit(moment);
        self.sightings.push(Sighting { moment, nodes: [from, to] });
    }
}
