//! Keeps every acknowledged commit on two machines, although one machine may hold a majority of the
//! replicas.
//!
//! An entry is **saved** once it is committed and, if its host *needs two machines*, voters on two
//! machines have flushed it. The invariant is that **a leader shows only saved entries as durable**.
//! Results, votes, outcomes, confirmed reads and wakeups all wait for durability, so none of them
//! rests on one machine's disks. Four steps keep that true, and useful:
//!
//! 1. A leader that serves applies, and counts as durable, no entry beyond the last saved one. Its read
//!    indexes need two machines too, since the host may have recovered from the loss of the leader's.
//! 2. A new leader may inherit entries that were committed and never saved. So it serves only once all
//!    that is committed, including its own first entry, is saved.
//! 3. A move ends only once its last configuration is saved. The replica that leaves is discarded
//!    then, and until then it may be the second machine's only copy.
//! 4. When a machine with a majority is lost, no survivor need know of the last configurations, and
//!    `rejoin` would not find a replica that they brought in. So a restarted replica that finds a
//!    majority's disks gone also asks every node that the map's unfinished orders name. The orders may
//!    have been lost with the machine too, so if the disks were on one, it asks every permanent node
//!    on the others.
//!
//! Raft's commits do not wait. A leader that no longer hears a second machine steps down, and its
//! successor serves no one, so callers find the host unavailable as in any other outage. But that
//! successor still changes the configuration, and so can bring in a replica on another machine.
//!
//! The leader's link to the second machine may be all that is broken. That machine's replica then keeps
//! polling for votes. The leader's neighbour hears that, stands itself, and keeps the lead for a while.
//!
//! A host needs two machines while its voters are on two. It also does while the map has it settled on
//! two and has not ordered it onto one, because a silent voter is removed before its replacement gets
//! a vote. A node that was declared gone counts for nothing, and the planner orders a host onto one
//! machine only when the others are drained or removed. So only an operator ends the need.
//!
//! A host of five that has only three voters left (`logging_out`) must still survive two lost disks. So by the same
//! steps, its entries are saved only once three voters have flushed them.
//!
//! All this goes by the map. So a node that has been started on another machine joins no host until the directory has
//! recorded that.
//!
//! The directory is exempt from that and from the first two steps, since a repair needs its commits. It holds only
//! the map, which every node saves, and its leader writes back a newer map that it has lost.

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::{ClusterMap, HostId, NodeId};

use super::Replica;
use super::election::ELECTION_TIMEOUT_TICKS;
use super::leader_state::LeaderState;
use crate::{rules, timing};

/// A machine, named after its first node.
type Machine = NodeId;

/// Where the members are that have not been dismissed.
#[derive(Clone, Debug)]
pub struct Machines {
    by_node: BTreeMap<NodeId, Machine>,
    /// Those that a repair may give a replica.
    permanent: Vec<NodeId>,
}

impl Machines {
    pub fn of(map: &ClusterMap) -> Self {
        let mut firsts = BTreeMap::new();
        let members = map.members.iter().filter(|(node, _)| !map.has_dismissed(**node));
        let permanent = members.clone().filter(|(_, it)| it.permanent).map(|(&node, _)| node);
        let by_node = members.map(|(&node, it)| (node, *firsts.entry(&it.machine).or_insert(node)));
        Self { by_node: by_node.collect(), permanent: permanent.collect() }
    }

    /// The permanent nodes on other machines, if all of `nodes` are on one.
    fn away_from(&self, nodes: &[NodeId]) -> impl Iterator<Item = NodeId> {
        let theirs = BTreeSet::from_iter(nodes.iter().filter_map(|node| self.by_node.get(node)));
        let is_away =
            move |node: &NodeId| theirs.len() == 1 && !theirs.contains(&self.by_node[node]);
        self.permanent.iter().copied().filter(is_away)
    }

    pub fn are_together(&self, one: NodeId, other: NodeId) -> bool {
        self.by_node.get(&one).is_some_and(|machine| self.by_node.get(&other) == Some(machine))
    }

    pub fn are_apart(&self, nodes: &[NodeId]) -> bool {
        differ(nodes.iter().filter_map(|node| self.by_node.get(node)))
    }

    /// Like `are_apart`, but a node that is not listed is taken to be on another machine.
    pub fn may_be_apart(&self, nodes: impl Iterator<Item = NodeId>) -> bool {
        differ(nodes.map(|node| self.by_node.get(&node)))
    }
}

fn differ<T: PartialEq>(mut items: impl Iterator<Item = T>) -> bool {
    items.next().is_some_and(|first| items.any(|item| item != first))
}

/// Where the voters are, by the current configuration and map.
#[derive(Default)]
pub struct Spread {
    needs_two: bool,
    /// How many voters must have an entry, if that is more than a majority of them.
    pub disks: Option<usize>,
    /// Whether the host needs two machines, and one of them has a majority of the voters.
    pub is_lopsided: bool,
    voters: Vec<(NodeId, Machine)>,
    /// The other voters on this replica's machine, if the host needs two.
    pub neighbours: Vec<NodeId>,
}

/// How a follower takes over from a neighbour that cannot reach the second machine.
#[derive(Default)]
pub struct Rescue {
    /// It rises by one for each tick in which another machine polls, and falls by one for any other.
    polled_ticks: usize,
    /// For how much longer this replica hands no lead back to the home.
    pub keep_ticks: usize,
}

impl Rescue {
    pub fn tick(&mut self) {
        self.polled_ticks = self.polled_ticks.saturating_sub(1);
        self.keep_ticks = self.keep_ticks.saturating_sub(1);
    }
}

impl Replica {
    /// Notes that `node` polls for votes, although this replica hears a leader.
    pub(super) fn note_stray_poll(&mut self, node: NodeId) {
        let Spread { is_lopsided, neighbours, voters, .. } = &self.spread;
        let is_needed = *is_lopsided
            && self.waits_for_second_machine()
            && voters.iter().any(|voter| voter.0 == node && !neighbours.contains(&node));
        if is_needed && self.leader().is_some_and(|leader| neighbours.contains(&leader)) {
            self.rescue.polled_ticks += 2;
            if self.rescue.polled_ticks > ELECTION_TIMEOUT_TICKS {
                self.rescue = Rescue { polled_ticks: 0, keep_ticks: timing::RESCUE_TICKS };
                self.expire_election_timer();
            }
        }
    }

    /// Call this whenever the configuration or the map has changed.
    pub(super) fn review_spread(&mut self) {
        let (configuration, assignment) = (self.configuration(), &self.assignment);
        let machines = &assignment.machines;
        let is_to_stay_apart = if self.is_ahead_of_map() {
            machines.may_be_apart(configuration.nodes())
        } else {
            machines.are_apart(&assignment.settled.voters)
                && machines.may_be_apart(assignment.replicas.iter().copied())
        };
        // A repair leaves at least two voters.
        let needs_two = (is_to_stay_apart && configuration.voters.len() > 1)
            || machines.are_apart(&configuration.voters);
        let voters = configuration.voters.iter();
        let voters =
            Vec::from_iter(voters.filter_map(|it| Some((*it, *machines.by_node.get(it)?))));
        let is_neighbour = |(node, machine): &&(NodeId, Machine)| {
            needs_two && *node != self.me && machines.by_node.get(&self.me) == Some(machine)
        };
        let neighbours = voters.iter().filter(is_neighbour).map(|&(node, _)| node).collect();
        let has_majority = |&(_, machine): &(NodeId, Machine)| {
            2 * voters.iter().filter(|voter| voter.1 == machine).count()
                > configuration.voters.len()
        };
        let is_lopsided = needs_two && voters.iter().any(has_majority);
        let disks = Some(assignment.fewest_members()).filter(|&disks| {
            disks > (configuration.voters.len() / 2 + 1).max(2)
                && !self.is_ahead_of_map()
                && rules::FiveReplicasKeepThreeDisks.kept()
        });
        self.spread = Spread { needs_two, disks, is_lopsided, voters, neighbours };
    }

    /// If this replica leads, notes what has been saved, and so what is durable.
    pub(super) fn note_saved(&mut self) {
        let Some(leader_state) = &mut self.leader_state else { return };
        let committed = self.consensus.committed();
        if leader_state.saved < committed {
            let matched = |node| self.consensus.progress(node).matched;
            leader_state.saved = leader_state.saved.max(self.spread.reach(matched).min(committed));
        }
        leader_state.was_all_saved |= leader_state.saved >= committed.max(leader_state.first_index);
        let durable = self.apply_limit().min(committed);
        let leader_state = self.leader_state.as_mut().expect("it leads");
        leader_state.note_durable(durable, &mut self.speculative);
    }

    /// The last entry that may be applied, once it is committed.
    pub(super) fn apply_limit(&self) -> u64 {
        self.saving_leader().map_or(u64::MAX, |leader_state| leader_state.saved)
    }

    /// Whether this replica leads, and has inherited nothing that must still be saved.
    pub(super) fn may_serve(&self) -> bool {
        self.leader_state
            .as_ref()
            .is_some_and(|it| it.was_all_saved || !self.waits_for_second_machine())
    }

    /// Whether this replica serves, and can have no more entries saved.
    pub(super) fn has_lost_second_machine(&self) -> bool {
        let Some(leader_state) = self.saving_leader().filter(|it| it.is_open) else { return false };
        let is_heard = |node| {
            leader_state.followers.get(&node).is_none_or(|it| it.silent_ticks < self.timeout_ticks)
        };
        self.spread.reach(|node| is_heard(node).into()) == 0
    }

    /// Whether the voters that have confirmed a read index `round` are on the machines that a write needs.
    pub(super) fn is_checked_on_two_machines(&self, round: u64) -> bool {
        let Some(leader_state) = &self.leader_state else { return false };
        let checked = |node| leader_state.followers.get(&node).map_or(round, |it| it.checked_round);
        self.spread.reach(checked) >= round
            || !self.waits_for_second_machine()
            || !rules::ReadsWaitForSecondMachine.kept()
    }

    /// Whether this replica knows that the committed configuration at `index` is saved. A follower
    /// knows that only if no machine has a majority of the voters.
    pub(super) fn knows_saved(&self, index: u64) -> bool {
        !self.spread.is_lopsided
            || self.leader_state.as_ref().is_some_and(|it| it.saved >= index)
            || !rules::MovesEndOnTwoMachines.kept()
    }

    /// Has a restarted replica wait for every node that may have a replica, if most of the settled
    /// replicas have no log.
    pub(super) fn widen_search_if_majority_is_lost(&mut self) {
        let settled = &self.assignment.settled;
        let is_lost = |&node: &NodeId| {
            self.rejoin.shows_no_log(node) || (node == self.me && self.consensus.log().is_blank())
        };
        let lost = Vec::from_iter(settled.voters.iter().copied().filter(is_lost));
        if lost.len() > (settled.voters.len() / 2).max(1)
            && rules::LostMajorityAsksAllVisited.kept()
        {
            let (machines, visited) = (&self.assignment.machines, &self.assignment.visited);
            let was_apart = machines.are_apart(&settled.voters);
            let others = machines.away_from(&lost).filter(|_| was_apart);
            self.rejoin.suspect(&Vec::from_iter(others.chain(visited.iter().copied())));
            self.rejoin.hear_of(self.me, settled.into());
        }
    }

    /// The leader's state, if only saved entries may be durable from now on.
    fn saving_leader(&self) -> Option<&LeaderState> {
        self.leader_state.as_ref().filter(|it| it.was_all_saved && self.waits_for_second_machine())
    }

    fn waits_for_second_machine(&self) -> bool {
        self.host != HostId::DIRECTORY && rules::CommitsWaitForSecondMachine.kept()
    }
}

impl Spread {
    /// The highest `level` that enough voters have reached. It has no limit if any majority is enough.
    pub(super) fn reach(&self, level: impl Fn(NodeId) -> u64) -> u64 {
        let on_disks = self.disks.map_or(u64::MAX, |disks| {
            let mut levels = Vec::from_iter(self.voters.iter().map(|&(node, _)| level(node)));
            levels.sort_unstable();
            levels.into_iter().nth_back(disks - 1).unwrap_or(0)
        });
        on_disks.min(self.reach_on_two_machines(level))
    }

    fn reach_on_two_machines(&self, level: impl Fn(NodeId) -> u64) -> u64 {
        if !self.needs_two {
            return u64::MAX;
        }
        let levels = self.voters.iter().map(|&(node, machine)| (level(node), machine));
        let foremost = levels.clone().max().map(|(_, machine)| machine);
        levels.filter(|it| Some(it.1) != foremost).map(|(level, _)| level).max().unwrap_or(0)
    }
}
