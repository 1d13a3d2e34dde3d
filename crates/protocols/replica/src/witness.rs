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
//! The nodes of one machine may all be old at once, however they were started. So replicas that are all on
//! one machine are treated as one replica, and a node of that machine is not enough of a witness for a move
//! to another. A machine that has only a majority of the replicas waits for its seeds too, since the other
//! replicas that it remembers may have been removed, and know no better.
//!
//! An old disk may have the host on any of the machine's nodes. So the host leaves only once each of them has
//! answered that its own seeds name another machine.

use std::collections::BTreeSet;

use tessel_wire::status::Hindrance;
use tessel_wire::{ClusterMap, HostId, Member, NodeId};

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
    /// The machine that this node was started on, until a map has it there.
    pub new_machine: Option<NewMachine>,
}

/// A node's machine, which the map of this epoch did not show.
#[derive(Clone, Debug)]
pub struct NewMachine {
    node: NodeId,
    name: String,
    epoch: u64,
}

impl Seeds {
    /// The seeds of a node whose disk may be old. None has been heard from yet.
    pub fn unheard(named: impl IntoIterator<Item = String>) -> Self {
        let named: BTreeSet<_> = named.into_iter().collect();
        Self { unheard: named.clone(), named, ..Self::default() }
    }

    /// Notes that this node, `me`, is on `machine`, which `map` may not show yet.
    pub fn start_on(&mut self, me: NodeId, machine: String, map: &ClusterMap) {
        let is_new = map.members.get(&me).is_some_and(|it| it.machine != machine);
        self.new_machine =
            is_new.then_some(NewMachine { node: me, name: machine, epoch: map.epoch });
    }

    /// Returns whether `map` is the first to show this node on its new machine. It need not be the newest map,
    /// since a neighbour may have renamed that machine again.
    pub fn note_machine(&mut self, map: &ClusterMap) -> bool {
        let is_shown = |it: &mut NewMachine| {
            map.epoch >= it.epoch
                && map.members.get(&it.node).is_some_and(|me| me.machine == it.name)
        };
        self.new_machine.take_if(is_shown).is_some()
    }

    /// Has each unheard seed that is a member's address in `before` follow that member to its address in `after`.
    pub fn follow(&mut self, before: &ClusterMap, after: &ClusterMap) {
        self.note_machine(after);
        let moved =
            |seed: &String| Some(after.members.get(&before.member_at(seed)?)?.address.clone());
        self.unheard =
            self.unheard.iter().map(|seed| moved(seed).unwrap_or(seed.clone())).collect();
    }
}

/// The witnesses of one node, according to one map.
#[derive(Clone, Debug)]
pub struct Witnesses {
    me: NodeId,
    /// The nodes of this machine.
    here: BTreeSet<NodeId>,
    /// The other nodes that hold the directory's replicas.
    keepers: BTreeSet<NodeId>,
    /// The other permanent nodes.
    permanent: BTreeSet<NodeId>,
    /// The members that are seeds, and those of them that have not shown a map yet.
    named: BTreeSet<NodeId>,
    unheard: BTreeSet<NodeId>,
    /// The seeds that have not shown a map yet, and that are no member's address.
    pub strangers: Vec<String>,
    /// Whether the directory is on this machine alone, and whether it is on this node alone.
    has_directory: bool,
    is_sole_keeper: bool,
}

impl Witnesses {
    pub fn of(map: &ClusterMap, me: NodeId, seeds: &Seeds) -> Self {
        let spent = map.spent();
        let counts =
            |&node: &NodeId| node != me && !map.has_dismissed(node) && !spent.contains(&node);
        let others = |test: &dyn Fn(&Member) -> bool| -> BTreeSet<NodeId> {
            let members = map.members.iter().filter(|(node, it)| counts(node) && test(it));
            members.map(|(&node, _)| node).collect()
        };
        let own = map.members.get(&me);
        let machine = own.filter(|_| rules::MachineIsOneDisk.kept() || !seeds.siblings.is_empty());
        let mut here = others(&|it| machine.is_some_and(|my| my.machine == it.machine));
        here.insert(me);
        let stays =
            |node: &NodeId| *node == me || counts(node) || !rules::DismissedAreNoWitnesses.kept();
        let directory = map.hosts.get(&HostId::DIRECTORY).into_iter().flatten().copied();
        let directory = BTreeSet::from_iter(directory.filter(stays));
        let is_sole_keeper = directory == [me].into();
        // Only the directory's only replica needs a sibling to tell it that its map is old.
        let is_stranger = |seed: &&String| {
            !map.members.iter().any(|(node, it)| it.address == **seed && stays(node))
                && (is_sole_keeper || !seeds.siblings.contains(*seed))
        };
        Self {
            me,
            keepers: map.holders(HostId::DIRECTORY).filter(counts).collect(),
            permanent: others(&|it| it.permanent),
            named: others(&|it| seeds.named.contains(&it.address)),
            unheard: others(&|it| seeds.unheard.contains(&it.address)),
            strangers: seeds.unheard.iter().filter(is_stranger).cloned().collect(),
            has_directory: !directory.is_empty() && directory.is_subset(&here),
            is_sole_keeper,
            here,
        }
    }

    pub fn is_here(&self, node: NodeId) -> bool {
        self.here.contains(&node)
    }

    pub fn has_seed_elsewhere(&self) -> bool {
        !self.named.is_subset(&self.here)
    }

    /// Whether `voters` are this node and at most its neighbours, so that no other disk would know if
    /// theirs were old.
    pub fn is_one_disk(&self, voters: &[NodeId]) -> bool {
        voters.contains(&self.me) && voters.iter().all(|&node| self.is_here(node))
    }

    /// Whether this node is among `voters`, and its machine has most of them.
    pub fn has_majority(&self, voters: &[NodeId]) -> bool {
        let here = voters.iter().filter(|&&node| self.is_here(node));
        voters.contains(&self.me) && 2 * here.count() > voters.len()
    }

    /// Whether the seeds are witnesses. A lone replica can leave that to keepers on other machines.
    pub fn needs_seeds(&self, voters: &[NodeId]) -> bool {
        self.has_directory || (voters != [self.me] && rules::DismissedAreNoWitnesses.kept())
    }

    /// Whether `node` could know more than the fellow `voters`, which a replica asks anyway.
    fn is_outsider(&self, node: NodeId, voters: &[NodeId]) -> bool {
        voters == [self.me] || !self.is_here(node)
    }

    /// The members that a restarted replica waits for, if its machine has most of the `voters`.
    pub fn asked(&self, voters: &[NodeId]) -> BTreeSet<NodeId> {
        let mut asked = BTreeSet::new();
        if self.needs_seeds(voters) {
            asked.extend(&self.unheard);
        }
        if self.is_one_disk(voters) && self.has_directory {
            asked.extend(&self.permanent | &self.named);
        }
        asked.retain(|&node| self.is_sole_keeper || !self.is_here(node));
        if self.is_one_disk(voters) {
            asked.extend(&self.keepers);
        }
        asked.retain(|&node| self.is_outsider(node, voters));
        asked
    }

    /// The seeds of which one must be a member before the `voters` of one disk move to `wanted`, if one must.
    pub fn anchors(&self, voters: &[NodeId], wanted: &[NodeId]) -> Option<BTreeSet<NodeId>> {
        let leaves_machine = wanted.iter().any(|&node| !self.is_here(node));
        let is_one_machine =
            !leaves_machine && (&self.permanent | &self.keepers).is_subset(&self.here);
        (self.is_sole_keeper || (leaves_machine && self.needs_seeds(voters)))
            .then(|| if is_one_machine { self.named.clone() } else { &self.named - &self.here })
    }
}

impl Replica {
    pub(super) fn is_alone(&self) -> bool {
        self.configuration().voters == [self.me]
    }

    pub(super) fn has_one_disk(&self) -> bool {
        self.assignment.witnesses.is_one_disk(&self.configuration().voters)
    }

    pub(super) fn is_outsider(&self, node: NodeId) -> bool {
        self.assignment.witnesses.is_outsider(node, &self.configuration().voters)
    }

    /// Whether `node` must get no answer from this one yet, since their machine's disk may be old.
    pub fn holds_back(&self, node: NodeId) -> bool {
        self.rejoin.is_asking()
            && self.assignment.witnesses.is_here(node)
            && self.knowledge().holds_neighbours_back()
    }

    /// Notes that `node` has the map of `epoch` on its disk, and whether it lacks a seed on another machine.
    pub(super) fn note_witness(&mut self, node: NodeId, epoch: u64, lacks_seeds: bool) {
        match lacks_seeds {
            true => self.unseeded.insert(node),
            false => self.unseeded.remove(&node),
        };
        let newest = self.witness_epochs.entry(node).or_default();
        *newest = epoch.max(*newest);
    }

    pub(super) fn unheard_seeds(&self) -> &[String] {
        if self.rejoin.is_asking() { self.knowledge().unheard_seeds() } else { &[] }
    }

    /// What keeps this replica from starting on the map's order, if its host has only one disk.
    pub(super) fn hindrance(&self) -> Option<Hindrance> {
        let is_new_disk = |&node: &NodeId| node != self.me && self.is_outsider(node);
        let would_grow = self.has_one_disk() && self.assignment.replicas.iter().any(is_new_disk);
        let order = self
            .assignment
            .order
            .filter(|&order| would_grow && order > self.configuration().order)?;
        let witnesses = &self.assignment.witnesses;
        let anchors = witnesses.anchors(&self.configuration().voters, &self.assignment.replicas);
        let mut told = &witnesses.permanent | &witnesses.keepers;
        told.extend(witnesses.named.iter().filter(|_| anchors.is_some()));
        let is_waived = |node: &NodeId| self.rejoin.is_waived(*node);
        let lacks_seeds = anchors.as_ref().is_some_and(|anchors| anchors.iter().all(is_waived));
        if lacks_seeds && rules::GrowthNeedsSeeds.kept() {
            return Some(Hindrance::NoSeeds);
        }
        let leaves_machine = self.assignment.replicas.iter().any(|&it| !witnesses.is_here(it));
        let is_unseeded = |node: &NodeId| {
            witnesses.is_here(*node) && self.unseeded.contains(node) && !is_waived(node)
        };
        let unseeded = Vec::from_iter(told.iter().copied().filter(is_unseeded));
        if anchors.is_some() && leaves_machine && !unseeded.is_empty() {
            return Some(Hindrance::NeighboursLackSeeds(unseeded));
        }
        let is_behind =
            |node: &NodeId| self.witness_epochs.get(node) < Some(&order) && !is_waived(node);
        let behind: Vec<_> = told.iter().copied().filter(is_behind).collect();
        (!behind.is_empty() && rules::GrowthIsWitnessed.kept())
            .then_some(Hindrance::Witnesses(behind))
    }
}
