//! Machines that have several nodes, and so can lose several disks at once.
//!
//! P1 covers the loss of a whole machine if every host is on two. The nodes come back with empty
//! disks, and the usual checkers then find any result, read or wakeup that rested on the old ones.

use tessel_wire::{Member, NodeId};

use super::disk::Disk;
use super::{Hardware, World, membership};
use tessel_node::Origin;

impl Hardware {
    /// The map's entry for node number `n`.
    pub(super) fn member(&self, n: usize) -> Member {
        let own = membership::member(n);
        Member { machine: self.layout.get(n - 1..n).map_or(own.machine.clone(), Into::into), ..own }
    }
}

impl World {
    /// The nodes on the machine of `node`, which is one of them.
    pub fn nodes_beside(&self, node: NodeId) -> Vec<NodeId> {
        self.nodes().into_iter().filter(|other| !self.are_apart([&node, other])).collect()
    }

    pub(super) fn are_apart<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeId>) -> bool {
        let machine = |node: &NodeId| self.hardware.layout.as_bytes().get(node.0 as usize - 1);
        let mut machines = nodes.into_iter().map(|node| machine(node).ok_or(node));
        machines.next().is_some_and(|first| machines.any(|other| other != first))
    }

    /// Notes which hosts the newest map leaves to one machine. A host that an operator has once put
    /// there stays listed until it has settled on two again. A silent node excuses nothing.
    pub(super) fn note_spread(&mut self) {
        let map = self.map.clone();
        for (&host, settled) in &map.hosts {
            let is_ordered = settled.iter().any(|node| map.standings.contains_key(node));
            let was_apart = self.are_apart(settled.iter().filter(|it| !map.has_dismissed(**it)));
            if !was_apart || (is_ordered && !self.are_apart(map.wanted(host))) {
                self.on_one_machine.insert(host);
            } else if !map.moves.contains_key(&host) {
                self.on_one_machine.remove(&host);
            }
        }
    }

    pub(super) fn destroy(&mut self, node: NodeId) {
        let lost = self.nodes_beside(node);
        let is_sound = |&other: &NodeId| {
            let has_its_disk =
                !self.machines[other.0 as usize - 1].suspect || lost.contains(&other);
            has_its_disk && !self.is_dying(other) && !self.is_newborn(other)
        };
        if !self.on_one_machine.is_empty() || !self.all_nodes().iter().all(is_sound) {
            return;
        }
        self.probes.hit("machine destroyed");
        self.has_lost_two = true;
        self.forget_checks_among(&lost);
        for node in lost {
            // A replaced process is on the machine that its node had before, and so lives on.
            if self.runs_original(node) {
                self.swap(node);
            }
            self.crash(node, false);
            let empty = Disk::founding(&self.map, std::iter::empty());
            let machine = self.machine(node);
            (machine.disk, machine.origin) = (empty, Origin::Empty);
            (machine.suspect, machine.is_exact_copy) = (true, false);
        }
    }
}
