//! Protects a host with only one replica from an old disk.
//!
//! Such a replica has no other to ask whether its disk is old, and its host may have gained
//! replicas since that disk was written. So other nodes act as its **witnesses**:
//!
//! - The replica starts on an order to move only once the map with that order is saved on every
//!   node that any of the replica's disks, old or new, could take for a witness.
//! - After a restart, the replica takes no part until its map is as new as each witness's. That map
//!   names the other replicas, if there may be any, and `rejoin` continues from there.
//!
//! The nodes that hold the directory's replicas are witnesses. If the directory's only replica is
//! on this node, the permanent nodes are witnesses too. But a disk may be older than all of those
//! nodes, and then the knowledge must come from outside the disk. So the node's [`Seeds`] (its
//! `--peers`) are also witnesses, and nothing moves until one of them is a member.

use std::collections::BTreeSet;

use tessel_wire::status::Hindrance;
use tessel_wire::{ClusterMap, HostId, NodeId};

use super::Replica;
use crate::rules::Rule;

/// The addresses of other nodes that this one was started with.
#[derive(Clone, Debug, Default)]
pub struct Seeds {
    /// All the addresses.
    pub named: BTreeSet<String>,
    /// The addresses that have not shown a map yet, and that no operator has given up on.
    pub unheard: BTreeSet<String>,
}

impl Seeds {
    /// The seeds of a node whose disk may be old. None has been heard from yet.
    pub fn unheard(named: impl IntoIterator<Item = String>) -> Self {
        let named: BTreeSet<_> = named.into_iter().collect();
        Self { unheard: named.clone(), named }
    }
}

/// The witnesses of one node, according to one map.
#[derive(Clone, Debug)]
pub struct Witnesses {
    /// The nodes that a restarted replica waits for.
    asked: BTreeSet<NodeId>,
    /// The seeds that it also waits for, which are not in the map.
    strangers: Vec<String>,
    /// The nodes that must have saved an order before the replica starts on it.
    told: BTreeSet<NodeId>,
    /// The members that are seeds, if a move needs at least one such member.
    anchors: Option<BTreeSet<NodeId>>,
}

impl Witnesses {
    pub fn of(map: &ClusterMap, me: NodeId, seeds: &Seeds) -> Self {
        let counts = |&node: &NodeId| node != me && !map.has_dismissed(node) && !map.is_spent(node);
        let others = || map.members.iter().filter(|(node, _)| counts(node));
        let keepers: BTreeSet<_> = map.holders(HostId::DIRECTORY).filter(counts).collect();
        let named = others().filter(|(_, it)| seeds.named.contains(&it.address));
        let named: BTreeSet<_> = named.map(|(&node, _)| node).collect();
        let permanent = others().filter(|(_, it)| it.permanent).map(|(&node, _)| node);
        let mut told: BTreeSet<_> = permanent.chain(keepers.iter().copied()).collect();
        if map.hosts.get(&HostId::DIRECTORY).is_none_or(|replicas| *replicas != [me]) {
            return Self { asked: keepers, strangers: Vec::new(), told, anchors: None };
        }
        told.extend(&named);
        let is_stranger = |seed: &&String| map.members.values().all(|it| it.address != **seed);
        let strangers = seeds.unheard.iter().filter(is_stranger).cloned().collect();
        Self { asked: told.clone(), strangers, told, anchors: Some(named) }
    }
}

impl Replica {
    pub(super) fn is_alone(&self) -> bool {
        self.configuration().voters == [self.me]
    }

    /// Notes that `node` has the map of `epoch` on its disk.
    pub(super) fn note_witness_epoch(&mut self, node: NodeId, epoch: u64) {
        let newest = self.witness_epochs.entry(node).or_default();
        *newest = epoch.max(*newest);
    }

    /// The witnesses that may know of a newer map than this replica does.
    pub(super) fn unheard_witnesses(&self) -> impl Iterator<Item = NodeId> {
        let is_unheard = |node: &NodeId| {
            let is_heard =
                self.witness_epochs.get(node).is_some_and(|&it| it <= self.assignment.epoch);
            self.needs_witnesses() && !is_heard && !self.rejoin.is_waived(*node)
        };
        self.assignment.witnesses.asked.iter().copied().filter(is_unheard)
    }

    /// The unheard witnesses that are known only by a seed's address.
    pub(super) fn unheard_seeds(&self) -> &[String] {
        if self.needs_witnesses() { &self.assignment.witnesses.strangers } else { &[] }
    }

    fn needs_witnesses(&self) -> bool {
        self.rejoin.is_asking() && self.is_alone() && Rule::LoneReplicaAsksWitnesses.kept()
    }

    /// What keeps this replica from starting on the map's order, if it is the only one.
    pub(super) fn hindrance(&self) -> Option<Hindrance> {
        let would_grow = self.is_alone() && self.assignment.replicas != [self.me];
        let order = self
            .assignment
            .order
            .filter(|&order| would_grow && order > self.configuration().order)?;
        let Witnesses { told, anchors, .. } = &self.assignment.witnesses;
        let is_waived = |node: &NodeId| self.rejoin.is_waived(*node);
        let lacks_seeds = anchors.as_ref().is_some_and(|anchors| anchors.iter().all(is_waived));
        if lacks_seeds && Rule::GrowthNeedsSeeds.kept() {
            return Some(Hindrance::NoSeeds);
        }
        let is_behind =
            |node: &NodeId| self.witness_epochs.get(node) < Some(&order) && !is_waived(node);
        let behind: Vec<_> = told.iter().copied().filter(is_behind).collect();
        (!behind.is_empty() && Rule::GrowthIsWitnessed.kept())
            .then_some(Hindrance::Witnesses(behind))
    }
}
