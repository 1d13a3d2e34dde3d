//! Machines that have several nodes, and so can lose several disks at once.
//!
//! P1 covers the loss of a whole machine if the cluster is on several. The nodes come back with empty
//! disks, and the usual checkers then find any result, read or wakeup that rested on the old ones.

use tessel_wire::log::Record;
use tessel_wire::{HostId, Member, NodeId};

use super::disk::Disk;
use super::network::configuration_in;
use super::{Hardware, World, membership};
use tessel_node::Origin;

impl Hardware {
    /// The map's entry for node number `n`. A cluster of under three nodes can only be on one machine.
    pub(super) fn member(&self, n: usize) -> Member {
        let own = membership::member(n);
        let name = if self.nodes < 3 { Some("a") } else { self.layout.get(n - 1..n) };
        Member { machine: name.map_or(own.machine.clone(), Into::into), ..own }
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

    /// Asserts that no configuration among a replica's `records` gives one of several machines two votes.
    pub(super) fn check_voters(&self, host: HostId, records: &[Record]) {
        let entries = records.iter().flat_map(|record| match record {
            Record::Entries(entries) => &entries[..],
            _ => &[],
        });
        for configuration in entries.filter_map(configuration_in) {
            let voters = &configuration.voters;
            let clash = voters.iter().find_map(|&node| self.map.clash(node, voters));
            assert!(clash.is_none(), "host {host} has two voters on one machine: {voters:?}");
        }
    }

    pub(super) fn destroy(&mut self, node: NodeId) {
        let lost = self.nodes_beside(node);
        let is_sound = |&other: &NodeId| {
            let has_its_disk =
                !self.machines[other.0 as usize - 1].suspect || lost.contains(&other);
            has_its_disk && !self.is_dying(other) && !self.is_newborn(other)
        };
        if self.map.is_on_one_machine() || !self.all_nodes().iter().all(is_sound) {
            return;
        }
        self.probes.hit("machine destroyed");
        self.empty_together(&lost);
    }

    /// Stops the `lost` nodes, and empties their disks. No promise covers that if they have most of a host.
    pub fn empty_together(&mut self, lost: &[NodeId]) {
        let is_lost = |node: &NodeId| lost.contains(node);
        let has_two = |&host: &HostId| self.map.holders(host).filter(is_lost).count() > 1;
        self.has_lost_two |= self.map.hosts.keys().any(has_two);
        self.forget_checks_among(lost);
        for &node in lost {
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
