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
//!
//! The nodes of `--nodes` are **siblings**. They share a folder, so all their disks may be old at
//! once. Replicas that are all on siblings are therefore treated as one replica, and a sibling is
//! not enough of a witness for a move to another machine.

use std::collections::BTreeSet;

use tessel_wire::status::Hindrance;
use tessel_wire::{ClusterMap, HostId, NodeId};

use super::Replica;
use crate::rules;

/// The addresses of other nodes that this one was started with.
#[derive(Clone, Debug, Default)]
pub struct Seeds {
    /// All the addresses.
    pub named: BTreeSet<String>,
    /// The addresses that have not shown a map yet, and that no operator has given up on.
    pub unheard: BTreeSet<String>,
    /// The addresses of this node and its siblings, if it is one of several in a folder.
    pub siblings: BTreeSet<String>,
}

impl Seeds {
    /// The seeds of a node whose disk may be old. None has been heard from yet.
    pub fn unheard(named: impl IntoIterator<Item = String>) -> Self {
        let named: BTreeSet<_> = named.into_iter().collect();
        Self { unheard: named.clone(), named, siblings: BTreeSet::new() }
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
    /// This node and its siblings.
    on_this_disk: BTreeSet<NodeId>,
}

impl Witnesses {
    pub fn of(map: &ClusterMap, me: NodeId, seeds: &Seeds) -> Self {
        let spent = map.spent();
        let counts =
            |&node: &NodeId| node != me && !map.has_dismissed(node) && !spent.contains(&node);
        let others = || map.members.iter().filter(|(node, _)| counts(node));
        let keepers: BTreeSet<_> = map.holders(HostId::DIRECTORY).filter(counts).collect();
        let named = others().filter(|(_, it)| seeds.named.contains(&it.address));
        let named: BTreeSet<_> = named.map(|(&node, _)| node).collect();
        let permanent = others().filter(|(_, it)| it.permanent).map(|(&node, _)| node);
        let mut told: BTreeSet<_> = permanent.chain(keepers.iter().copied()).collect();
        // Siblings are known by their machine, since an old map may have their old addresses.
        let machine = map.members.get(&me).filter(|_| !seeds.siblings.is_empty());
        let siblings =
            others().filter(|(_, it)| machine.is_some_and(|my| my.machine == it.machine));
        let on_this_disk: BTreeSet<_> = siblings.map(|(&node, _)| node).chain([me]).collect();
        let is_elsewhere = |node: &NodeId| !on_this_disk.contains(node);
        let directory = map.hosts.get(&HostId::DIRECTORY);
        let Some(directory) = directory.filter(|replicas| !replicas.iter().any(is_elsewhere))
        else {
            let strangers = Vec::new();
            return Self { asked: keepers, strangers, told, anchors: None, on_this_disk };
        };
        let is_one_machine = !told.iter().any(is_elsewhere);
        told.extend(&named);
        let anchors = named.into_iter().filter(|it| is_one_machine || is_elsewhere(it)).collect();
        // Only the directory's only replica needs a sibling to tell it that its map is old.
        let is_stranger = |seed: &&String| {
            map.members.values().all(|it| it.address != **seed)
                && (*directory == [me] || !seeds.siblings.contains(*seed))
        };
        let strangers = seeds.unheard.iter().filter(is_stranger).cloned().collect();
        Self { asked: told.clone(), strangers, told, anchors: Some(anchors), on_this_disk }
    }
}

impl Replica {
    pub(super) fn is_alone(&self) -> bool {
        self.configuration().voters == [self.me]
    }

    /// Whether the voters are this replica and at most its siblings', so that no other disk would
    /// know if theirs were old.
    pub(super) fn has_one_disk(&self) -> bool {
        let (voters, here) =
            (&self.configuration().voters, &self.assignment.witnesses.on_this_disk);
        voters.contains(&self.me) && voters.iter().all(|node| here.contains(node))
    }

    /// Whether `node` could know more than this replica's fellow voters, which it asks anyway.
    pub(super) fn is_outsider(&self, node: NodeId) -> bool {
        self.is_alone() || !self.assignment.witnesses.on_this_disk.contains(&node)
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
        let asked = self.assignment.witnesses.asked.iter().copied();
        asked.filter(is_unheard).filter(|&node| self.is_outsider(node))
    }

    /// The unheard witnesses that are known only by a seed's address.
    pub(super) fn unheard_seeds(&self) -> &[String] {
        if self.needs_witnesses() { &self.assignment.witnesses.strangers } else { &[] }
    }

    fn needs_witnesses(&self) -> bool {
        self.rejoin.is_asking() && self.has_one_disk() && rules::LoneReplicaAsksWitnesses.kept()
    }

    /// What keeps this replica from starting on the map's order, if its host has only one disk.
    pub(super) fn hindrance(&self) -> Option<Hindrance> {
        let is_new_disk = |&node: &NodeId| node != self.me && self.is_outsider(node);
        let would_grow = self.has_one_disk() && self.assignment.replicas.iter().any(is_new_disk);
        let order = self
            .assignment
            .order
            .filter(|&order| would_grow && order > self.configuration().order)?;
        let Witnesses { told, anchors, .. } = &self.assignment.witnesses;
        let is_waived = |node: &NodeId| self.rejoin.is_waived(*node);
        let lacks_seeds = anchors.as_ref().is_some_and(|anchors| anchors.iter().all(is_waived));
        if lacks_seeds && rules::GrowthNeedsSeeds.kept() {
            return Some(Hindrance::NoSeeds);
        }
        let is_behind =
            |node: &NodeId| self.witness_epochs.get(node) < Some(&order) && !is_waived(node);
        let behind: Vec<_> = told.iter().copied().filter(is_behind).collect();
        (!behind.is_empty() && rules::GrowthIsWitnessed.kept())
            .then_some(Hindrance::Witnesses(behind))
    }
}
