//! Keeps every acknowledged commit on enough disks and machines, where a majority of the voters is not enough.
//!
//! An entry is **saved** once it is committed, and these have flushed it:
//!
//! - three voters, in a host of five that has only three left (`logging_out`), since it must still survive two
//!   lost disks;
//! - voters on two machines, if one of several has most of them. No leader of this release makes such a
//!   configuration, but one of release 0.4 may leave it behind in a move.
//!
//! The invariant is that **a leader shows only saved entries as durable**. Two steps keep it:
//!
//! 1. A leader that serves applies, and counts as durable, no entry beyond the last saved one. Its read
//!    indexes need the same voters.
//! 2. A new leader may inherit entries that were committed and never saved. So it serves only once all
//!    that is committed, including its own first entry, is saved.
//!
//! Raft's commits do not wait. A leader that can have nothing more saved steps down, and its successor serves no
//! one, so callers find the host unavailable as in any other outage. That successor still changes the configuration.
//!
//! The directory is exempt, since a repair needs its commits. It holds only the map, which every node saves, and its
//! leader writes back a newer map that it has lost.

use tessel_wire::{HostId, NodeId};

use super::Replica;
use super::leader_state::LeaderState;
use crate::rules;

/// What an entry needs beyond a majority, by the current configuration and map.
#[derive(Default)]
pub struct Spread {
    /// How many voters must have an entry, if that is more than a majority of them.
    disks: Option<usize>,
    voters: Vec<NodeId>,
    /// The voters on the other machines, if one of several has a majority.
    outnumbered: Option<Vec<NodeId>>,
}

impl Spread {
    pub fn is_any_majority_enough(&self) -> bool {
        self.disks.is_none() && self.outnumbered.is_none()
    }

    /// The highest `level` that enough voters have reached. It has no limit if any majority is enough.
    pub(super) fn reach(&self, level: impl Fn(NodeId) -> u64) -> u64 {
        let nth = |nodes: &[NodeId], count: usize| {
            let mut levels = Vec::from_iter(nodes.iter().map(|&node| level(node)));
            levels.sort_unstable();
            levels.into_iter().nth_back(count - 1).unwrap_or(0)
        };
        let on_disks = self.disks.map_or(u64::MAX, |disks| nth(&self.voters, disks));
        on_disks.min(self.outnumbered.as_ref().map_or(u64::MAX, |nodes| nth(nodes, 1)))
    }
}

impl Replica {
    /// Call this whenever the configuration or the map has changed.
    pub(super) fn review_spread(&mut self) {
        let (voters, assignment) = (self.configuration().voters.clone(), &self.assignment);
        let disks = Some(assignment.fewest_members()).filter(|&disks| {
            disks > (voters.len() / 2 + 1).max(2)
                && !self.is_ahead_of_map()
                && rules::FiveReplicasKeepThreeDisks.kept()
        });
        let apart_from = |&node: &NodeId| {
            let is_apart = |&other: &NodeId| other != node && !assignment.must_part(node, other);
            Vec::from_iter(voters.iter().copied().filter(is_apart))
        };
        let outnumbered = voters.iter().map(apart_from).find(|rest| 2 * rest.len() < voters.len());
        let outnumbered = outnumbered.filter(|_| voters.len() > 1);
        self.spread = Spread { disks, voters, outnumbered };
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
        self.leader_state.as_ref().is_some_and(|it| it.was_all_saved || self.is_exempt())
    }

    /// Whether this replica serves, and can have no more entries saved.
    pub(super) fn cannot_save(&self) -> bool {
        let Some(leader_state) = self.saving_leader().filter(|it| it.is_open) else { return false };
        let is_heard = |node| {
            leader_state.followers.get(&node).is_none_or(|it| it.silent_ticks < self.timeout_ticks)
        };
        self.spread.reach(|node| is_heard(node).into()) == 0
    }

    /// Whether the voters that have confirmed a read index `round` could save a write.
    pub(super) fn is_checked_widely(&self, round: u64) -> bool {
        let Some(leader_state) = &self.leader_state else { return false };
        let checked = |node| leader_state.followers.get(&node).map_or(round, |it| it.checked_round);
        self.spread.reach(checked) >= round || self.is_exempt()
    }

    /// The leader's state, if only saved entries may be durable from now on.
    fn saving_leader(&self) -> Option<&LeaderState> {
        self.leader_state.as_ref().filter(|it| it.was_all_saved && !self.is_exempt())
    }

    fn is_exempt(&self) -> bool {
        self.host == HostId::DIRECTORY
    }
}
