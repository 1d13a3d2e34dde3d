//! Judges which followers cannot keep up. Nothing here affects safety.
//!
//! | a follower | if | and then |
//! | --- | --- | --- |
//! | **trails** | it has not been caught up for a second | no move waits for it to catch up |
//! | is **slow** | for 30 seconds it has taken in under half of what was committed, or it keeps restarting or needing snapshots before it has caught up | it is replaced |
//! | is **lost** | it is silent, or its node says that its disk is **stuck**, which means full or hung | it is logged out and replaced |
//!
//! A lost follower cannot answer a replica that restarts, so it must be out of the host by then. A slow
//! one can, and it could still stand in for a failure, so it keeps its vote until another replica is ready.
//!
//! Each measure is relative, so a load or a stall that all the replicas share condemns none of them.

use std::collections::BTreeSet;

use tessel_wire::NodeId;

use super::Replica;
use super::leader_state::Follower;
use crate::timing::{LAGGARD_TICKS, LOST_TICKS, PACE_TICKS, UNNOTICED_TICKS};

/// A follower is slow after this many measurements in a row, or this many restarts or snapshots without catching up.
const SLOW_MEASUREMENTS: usize = 6;
const FRUITLESS_TRIES: usize = 4;

/// How a follower has fared since it was last caught up.
#[derive(Default)]
pub struct Pace {
    behind_ticks: usize,
    restarts: usize,
    snapshots: usize,
    /// How much the follower had taken in, and how much had been committed, as this measurement began.
    began: (u64, u64),
    /// Whether the follower is being sent a snapshot, so that those are in bytes and not in entries.
    counts_bytes: bool,
    /// Whether this measurement is void, because the follower was silent, or a snapshot began or ended.
    is_excused: bool,
    slow_measurements: usize,
}

impl Pace {
    pub fn note_restart(&mut self) {
        self.restarts += 1;
    }

    pub fn note_snapshot(&mut self) {
        (self.snapshots, self.is_excused) = (self.snapshots + 1, true);
    }

    fn tick_behind(&mut self, matched: u64, committed: u64) {
        if self.behind_ticks.is_multiple_of(PACE_TICKS) {
            let (had, was_committed) = std::mem::replace(&mut self.began, (matched, committed));
            let is_slow = 2 * matched.saturating_sub(had) < committed.saturating_sub(was_committed);
            // A snapshot that stands still may be waiting behind other hosts', or be on its way to the disk.
            self.is_excused |= self.counts_bytes && matched <= had;
            if !std::mem::take(&mut self.is_excused) && self.behind_ticks > 0 {
                self.slow_measurements = if is_slow { self.slow_measurements + 1 } else { 0 };
            }
        }
        self.behind_ticks += 1;
    }
}

impl Follower {
    pub fn trails(&self) -> bool {
        self.pace.behind_ticks >= LAGGARD_TICKS
    }

    fn is_slow(&self) -> bool {
        self.pace.slow_measurements >= SLOW_MEASUREMENTS
            || self.pace.restarts.max(self.pace.snapshots) >= FRUITLESS_TRIES
    }

    pub fn is_silent(&self) -> bool {
        self.silent_ticks >= LOST_TICKS
    }

    pub fn is_lost(&self) -> bool {
        self.is_silent() || self.stuck_disk_ticks > 0
    }

    /// For how long the follower may have been silent, or its disk stuck.
    pub fn lost_ticks(&self) -> usize {
        self.silent_ticks.max(self.stuck_disk_ticks)
    }

    pub fn is_well(&self) -> bool {
        self.is_caught_up() && !self.has_stuck_disk
    }
}

impl Replica {
    /// Notes which nodes' disks are stuck now. This replica's own may be among them.
    pub fn set_stuck_disks(&mut self, nodes: &BTreeSet<NodeId>) {
        // A report may only be late. So a member stays out until it answers again, with no report ahead of its answer.
        if !self.stuck_disks.is_subset(nodes) {
            self.unlink_logged_out();
        }
        self.stuck_disks.clone_from(nodes);
    }

    /// The replicas that do not answer, if this replica leads. They include one that is logged out.
    pub fn silent_replicas(&self) -> impl Iterator<Item = NodeId> {
        self.leader_state.iter().flat_map(|leader_state| {
            let followers = &leader_state.followers;
            let silent = followers.iter().filter(|(_, it)| it.is_silent()).map(|(&node, _)| node);
            let is_out = |node: &NodeId| {
                *node != self.me && !followers.contains_key(node) && !self.peers.is_linked(*node)
            };
            silent.chain(self.assignment.settled.voters.iter().copied().filter(is_out))
        })
    }

    /// The followers that are slow, if this replica leads.
    pub fn slow_followers(&self) -> impl Iterator<Item = NodeId> {
        let followers = self.leader_state.iter().flat_map(|leader_state| &leader_state.followers);
        followers.filter(|(_, follower)| follower.is_slow()).map(|(&node, _)| node)
    }

    /// Whether `node` has answered, and could answer a replica that restarts.
    pub(super) fn can_take_part(&self, node: NodeId) -> bool {
        self.peers.is_linked(node) && !self.stuck_disks.contains(&node)
    }

    /// Whether `node` owes this replica an answer, or its disk is stuck while this replica's is not.
    pub(super) fn may_be_lost(&self, node: NodeId) -> bool {
        self.peers.owes_answer(node)
            || (self.stuck_disks.contains(&node) && !self.stuck_disks.contains(&self.me))
    }

    pub(super) fn judge_followers(&mut self) {
        let Some(leader_state) = &mut self.leader_state else { return };
        let is_stuck_here = self.stuck_disks.contains(&self.me);
        for (node, follower) in &mut leader_state.followers {
            follower.has_stuck_disk = self.stuck_disks.contains(node);
            let is_stuck = follower.has_stuck_disk && !is_stuck_here;
            follower.stuck_disk_ticks =
                if is_stuck { follower.stuck_disk_ticks.max(UNNOTICED_TICKS) + 1 } else { 0 };
            if follower.is_caught_up() {
                follower.pace = Pace::default();
            } else {
                let counts_bytes = follower.snapshot_transfer.is_some();
                let has_switched = std::mem::replace(&mut follower.pace.counts_bytes, counts_bytes)
                    != counts_bytes;
                follower.pace.is_excused |= follower.is_silent() || has_switched || is_stuck_here;
                let (taken, made) = match counts_bytes {
                    true => (follower.snapshot_bytes as u64, self.consensus.log().appended_bytes()),
                    false => (self.consensus.progress(*node).matched, self.consensus.committed()),
                };
                follower.pace.tick_behind(taken, made);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many seconds, within five minutes, a follower that starts far behind is slow. It takes in
    /// `taken` entries at each tick, and `made` more are committed.
    fn seconds_until_slow(taken: u64, made: u64) -> Option<u64> {
        let mut follower = Follower::default();
        let is_slow_at = |tick: &u64| {
            follower.pace.tick_behind(tick * taken, 1_000_000 + tick * made);
            follower.is_slow()
        };
        (0..6000).find(is_slow_at).map(|tick| tick / 20)
    }

    #[test]
    fn a_follower_is_slow_only_if_it_takes_in_far_less_than_is_committed() {
        for (taken, made, expected) in [
            (0, 1, Some(30)),
            (0, 0, None),
            (4, 10, Some(30)),
            (7, 10, None),
            (11, 10, None),
            (1, 0, None),
        ] {
            assert_eq!(seconds_until_slow(taken, made), expected);
        }
    }

    #[test]
    fn so_is_one_that_keeps_starting_afresh() {
        for start in [Pace::note_restart, Pace::note_snapshot] {
            let mut follower = Follower::default();
            let verdicts = [(); 4].map(|()| {
                start(&mut follower.pace);
                follower.is_slow()
            });
            assert_eq!(verdicts, [false, false, false, true]);
        }
    }
}
