//! The operator, who adds, drains and removes nodes.
//!
//! An order that the command line would refuse does nothing here: one that leaves too few nodes, or
//! gives up on a node while a host cannot do without it.

use std::sync::Arc;

use tessel_base::ConnId;
use tessel_io::Input;
use tessel_placement as placement;
use tessel_wire::log::Record;
use tessel_wire::placement::Wish;
use tessel_wire::status::{self, ReplicaStatus};
use tessel_wire::worker::{FromWorker, Request};
use tessel_wire::{
    ClusterMap, Format, HostId, Member, NodeId, Replication, RequestId, Role, Standing,
};

use super::disk::Disk;
use super::machine::Machine;
use super::network::configuration_in;
use super::{Comeback, Fault, World};
use crate::dice::ms;

const MOST_NODES: usize = 8;
/// The operator's connection. Nothing reads the answers on it.
const OPERATOR: ConnId = ConnId(u64::MAX);

/// A change to the map.
#[derive(Clone, Copy, Debug)]
pub enum Order {
    /// A new machine joins.
    Join,
    /// The node is drained, removed or declared gone.
    Stand(NodeId, Standing),
    /// It is no longer drained.
    Undrain(NodeId),
    /// It is noted as absent, as the placement controller would after a while.
    Miss(NodeId),
    /// It is declared gone, even amid a move.
    GoneAnyway(NodeId),
    /// It becomes the home of this host.
    Give(NodeId, HostId),
    /// A new machine joins, however many there are.
    Grow,
    /// Each host is to have this many replicas.
    Replicas(Replication),
    /// The next of the two steps that finalise an upgrade.
    Finalise,
}

pub(super) fn member(n: usize) -> Member {
    let (address, machine) = (format!("node{n}:7400"), format!("machine{n}"));
    Member { address, machine, zone: String::new(), permanent: true, token: n as u64 }
}

impl World {
    /// Every node that there has ever been.
    pub(super) fn all_nodes(&self) -> Vec<NodeId> {
        (1..=self.machines.len() as u32).map(NodeId).collect()
    }

    /// Whether every node knows that no replica is moving, and none needs to move.
    pub fn is_in_shape(&self) -> bool {
        let mut next = ClusterMap::clone(&self.map);
        placement::plan(&mut next);
        let is_informed = |id| self.node(id).is_some_and(|node| *node.map() == self.map);
        next == *self.map
            && next.moves.is_empty()
            && next.hosting.unborn.is_empty()
            && next.absent.iter().all(|&node| next.has_dismissed(node))
            && self.nodes().into_iter().all(|id| is_informed(id) && !self.is_paired(id))
    }

    pub(super) fn give(&mut self, order: Order) {
        let Some(leader) = self.leader(HostId::DIRECTORY) else { return };
        let Some(mut map) = self.node(leader).map(|node| ClusterMap::clone(node.map())) else {
            return;
        };
        if map.epoch < self.map.epoch || !self.carry_out_order(order, &mut map) {
            return;
        }
        (self.ordered, self.mended) = (true, false);
        let now = self.now();
        if let Some(process) = self.process(leader).filter(|process| !process.schedule.paused) {
            process.node.amend_map(&map, process.clock.read(now));
            self.run_node_at(leader, now);
        }
    }

    fn carry_out_order(&mut self, order: Order, map: &mut ClusterMap) -> bool {
        let is_staying = |node: &NodeId| map.members.contains_key(node) && !map.is_leaving(*node);
        match order {
            Order::Join if self.machines.len() >= MOST_NODES => return false,
            Order::Give(node, host) if is_staying(&node) => {
                _ = map.hosting.heirs.insert(host, node)
            }
            Order::Join | Order::Grow => {
                let joiner = self.hardware.member(self.machines.len() + 1);
                return placement::enrolment::admit(map, joiner, &[]).is_ok();
            }
            Order::Stand(node, Standing::Gone) if !self.may_condemn(node) => return false,
            Order::Stand(node, standing) if is_staying(&node) => {
                let needed = map.hosts.keys().map(|&host| map.wanted(host).len().min(3)).max();
                if standing != Standing::Drained && Some(map.places(|other| other != node)) < needed
                {
                    return false;
                }
                map.standings.insert(node, standing);
            }
            Order::Undrain(node) if is_staying(&node) => drop(map.standings.remove(&node)),
            Order::Miss(node) if is_staying(&node) => drop(map.absent.insert(node)),
            Order::GoneAnyway(node) => {
                self.machine(node).condemned = true;
                map.standings.insert(node, Standing::Gone);
            }
            Order::Replicas(count) => map.set_replication(count),
            Order::Finalise if map.formats.required < Format::NEWEST => {
                map.formats.required = Format::NEWEST;
            }
            Order::Finalise if map.formats.in_use < Format::NEWEST && self.have_all_saved(map) => {
                map.formats.in_use = Format::NEWEST
            }
            _ => return false,
        }
        map.epoch += 1;
        true
    }

    /// What is older than an override is reclaimed only once the upgrade is finalised, so the operator sees to that.
    pub(crate) fn finalise_after_an_override(&mut self) -> crate::Verdict {
        // It takes two steps, and the second is refused until every node has saved the first.
        for _ in 0..10 {
            if self.has_ordered_override && self.map().formats.in_use < Format::NEWEST {
                self.inflict(Fault::Order(Order::Finalise));
                self.settle()?;
            }
        }
        Ok(())
    }

    fn have_all_saved(&self, map: &ClusterMap) -> bool {
        map.members.keys().all(|&node| {
            self.machines
                .get(node.0 as usize - 1)
                .is_some_and(|it| it.disk.durable_state.map.formats == map.formats)
                && self.node(node).is_some()
        })
    }

    fn may_condemn(&mut self, node: NodeId) -> bool {
        let is_whole = |other: NodeId| {
            let is_short = self.machines[other.0 as usize - 1].suspect || self.is_dying(other);
            !is_short && !self.is_newborn(other)
        };
        let may = self.map.moves.is_empty()
            && self.map.hosts.values().all(|replicas| replicas.len() > 1)
            && self.all_nodes().into_iter().all(is_whole);
        self.machine(node).condemned |= may;
        may
    }

    /// Whether it may have been declared gone, and its replicas are yet to be rebuilt.
    pub(super) fn is_dying(&self, node: NodeId) -> bool {
        self.machines[node.0 as usize - 1].condemned && self.map.members.contains_key(&node)
    }

    /// Whether the node's host is so far stored only on that node's disk.
    pub(super) fn is_newborn(&self, node: NodeId) -> bool {
        let host = self.map.own_host(node);
        let is_unowned = self.map.hosting.numbers.is_some() && self.map.owner(host) != Some(node);
        if is_unowned || self.map.hosting.adopters.contains(&node) {
            return false;
        }
        let has_it = |other: NodeId| self.machines[other.0 as usize - 1].disk.has_snapshot(host);
        self.map.hosts[&host].len() > 1
            && !self.map.hosts[&host].iter().copied().all(has_it)
            && !self.machines[node.0 as usize - 1].suspect
            && node.0 as usize > self.hardware.nodes
    }

    /// A node has adopted `map`. The machines that it adds start at once.
    pub(super) fn note_map(&mut self, id: NodeId, map: Arc<ClusterMap>) {
        if map.epoch <= self.map.epoch {
            return;
        }
        self.trace.note(self.now(), format_args!("MAP {map:?}"));
        self.sight("map changed", id, id);
        if self.map.hosting.unborn.keys().any(|host| map.hosts.contains_key(host)) {
            self.probes.hit("host made");
        }
        if map.hosting.adopters.len() > self.map.hosting.adopters.len() {
            self.probes.hit("host taken over");
        }
        // No one asks a removed node for its images, though its process may not have ended yet.
        if self.map.members.keys().any(|node| !map.members.contains_key(node)) {
            self.history.borrow_mut().upsets.push(self.now());
        }
        self.map = map.clone();
        for &node in map.members.keys() {
            if node.0 as usize > self.machines.len() {
                let new =
                    Some(map.own_host(node)).filter(|_| !map.hosting.adopters.contains(&node));
                let disk = Disk::founding(&map, new.into_iter());
                self.machines.push(Machine::new(disk));
                self.boot(node);
                self.probes.hit("node joined");
            }
        }
        self.review_health();
    }

    pub(super) fn stop_if_retired(&mut self, id: NodeId) {
        if let Some(marks) = self.node(id).filter(|it| it.has_retired()).map(|it| it.stop_marks()) {
            self.machine(id).disk.durable_state.stop_marks = marks;
            self.probes.hit(if self.map.has_dismissed(id) {
                "node removed"
            } else {
                "node retired"
            });
            self.crash(id, true);
            if !self.stay_stopped {
                self.inflict_after(ms(1000), Fault::Restart(id, Comeback::Intact));
            }
            self.review_health();
        }
    }

    /// A replica that restarts before a gone node is logged out waits for that node, until an operator
    /// overrides it. So does the gone node's partner in a pair. No other host gets an override.
    pub(super) fn stop_waiting_for_the_gone(&mut self) {
        let map = self.map.clone();
        for &gone in map.members.keys().filter(|&&node| map.has_dismissed(node)) {
            let waits = |replica: ReplicaStatus| {
                matches!(replica.role, status::Role::Waiting(on) if on.contains(&gone))
                    || (replica.voters.len() == 2 && replica.voters.contains(&gone))
            };
            for host in map.replicas_on(gone) {
                if self.replicas_of(host).any(waits) {
                    map.holders(host).for_each(|node| self.stop_predecessors(node));
                    self.tell_nodes(&Request::Override { host, gone });
                }
            }
        }
    }

    /// The map of `other`, if it would answer a call from `id` now.
    pub(super) fn map_in_reach(&self, id: NodeId, other: NodeId) -> Option<Arc<ClusterMap>> {
        let is_cut = [(id, other), (other, id)].iter().any(|it| self.network.cuts.contains(it));
        let process = self.machines[other.0 as usize - 1].process.as_ref();
        process.filter(|it| !it.schedule.paused && !is_cut).map(|it| it.node.map().clone())
    }

    /// Switches off the machines whose nodes were removed, and their remaining workers.
    pub(crate) fn scrap_removed_machines(&mut self) {
        for worker in self.workers() {
            if self.map.has_dismissed(self.clients[worker].seat) {
                self.inflict(Fault::KillWorker(worker));
            }
        }
    }

    /// A removed machine has no node left that could find out that its workers have died.
    pub(crate) fn give_up_on_removed_machines(&mut self) {
        let map = self.map.clone();
        for node in self.all_nodes().into_iter().filter(|&node| map.has_dismissed(node)) {
            let orders = self.orders_to_condemn(&member(node.0 as usize).machine);
            orders.iter().for_each(|order| self.tell_nodes(order));
        }
    }

    /// Gives every node an operator's request.
    pub fn tell_nodes(&mut self, request: &Request) {
        self.nodes().into_iter().for_each(|node| self.tell_node(node, request));
    }

    /// Asks for hosts once, as a worker does. Like an order, that may make any two nodes share a host.
    pub fn wish(&mut self, wish: Wish) {
        self.ordered = true;
        self.tell_nodes(&Request::NewHost(wish));
    }

    /// Gives one node an operator's request.
    pub fn tell_node(&mut self, node: NodeId, request: &Request) {
        self.has_ordered_override |= matches!(request, Request::Override { .. });
        let message = FromWorker { id: RequestId::default(), request: request.clone() };
        self.feed(node, Input::WorkerJoined(OPERATOR, Role::Operator, String::new()));
        self.feed(node, Input::Worker(OPERATOR, message));
        self.feed(node, Input::WorkerLeft(OPERATOR));
    }

    /// The voters of each host that is moving or may have a member logged out, by the log of each of its replicas.
    pub(super) fn moving_voters(&self) -> impl Iterator<Item = Vec<NodeId>> {
        let may_differ =
            |host: &&HostId| self.paired.contains(host) || self.map.moves.contains_key(host);
        self.map.hosts.keys().filter(may_differ).flat_map(|&host| self.voters(host))
    }

    pub(super) fn note_pairs(&mut self, host: HostId, records: &[Record]) {
        let majority = || self.map.wanted(host).len() / 2 + 1;
        let is_pair =
            |entry| configuration_in(entry).is_some_and(|it| it.nodes().count() <= majority());
        let mut logged = records.iter().flat_map(|record| match record {
            Record::Entries(entries) => &entries[..],
            _ => &[],
        });
        if logged.any(is_pair) && self.map.wanted(host).len() > 2 {
            self.paired.insert(host);
            self.probes.hit("member logged out");
        }
    }

    /// Whether some replica's log has `node` as one of only two voters.
    pub fn is_paired(&self, node: NodeId) -> bool {
        !self.paired.is_empty()
            && self.moving_voters().any(|it| it.len() == 2 && it.contains(&node))
    }

    pub(super) fn has_vote(&self, host: HostId, node: NodeId) -> bool {
        self.map.hosts.get(&host).is_some_and(|replicas| replicas.contains(&node))
            || (self.map.moves.contains_key(&host)
                && self.voters(host).any(|it| it.contains(&node)))
    }

    fn voters(&self, host: HostId) -> impl Iterator<Item = Vec<NodeId>> {
        self.replicas_of(host).map(|replica| replica.voters)
    }

    pub(super) fn replicas_of(&self, host: HostId) -> impl Iterator<Item = ReplicaStatus> {
        let reports = self.map.holders(host).filter_map(|node| Some(self.node(node)?.status()));
        let replicas =
            reports.flat_map(|report| report.copies).filter(move |hosted| hosted.host == host);
        replicas.map(|hosted| hosted.replica)
    }
}
