//! Transfers the leadership. An interim leader transfers it back to the home, where the host's own
//! workers are. A leader transfers it to any other replica when it is about to stop or to be
//! removed, or when its machine is slow or its disk is stuck.
//!
//! The leader waits until its successor has kept up for a moment, stops taking mutations, lets the last ones
//! settle, and tells the successor to call an election. No mutation is rolled back, so no transaction is left
//! in doubt. If that takes too long it serves again, and waits twice as long before the next try.

use tessel_wire::NodeId;
use tessel_wire::replica::Body;

use super::Replica;
use crate::timing::{DRAIN_TICKS, STEADY_TICKS};

/// How often the wait for a steady successor may double, after failed tries.
const DOUBLINGS: u32 = 6;

/// See the [module](self).
#[derive(Default)]
pub struct LeaderTransfer {
    phase: Phase,
    /// The ticks spent draining. Before draining starts, the ticks for which a successor has kept
    /// up.
    ticks: u32,
    failures: u32,
    was_offered: bool,
    /// Whether the successor was chosen because this machine is slow.
    is_slow: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Watching,
    Draining(NodeId),
    Offered,
}

impl LeaderTransfer {
    pub fn is_draining(&self) -> bool {
        self.phase != Phase::Watching
    }

    /// Whether a successor has been told to call an election in this term.
    pub fn was_offered(&self) -> bool {
        self.was_offered
    }

    fn tick(&mut self, successor: Option<NodeId>, hurried: bool, round_trip_ticks: u32) {
        self.ticks += 1;
        let drain_ticks = DRAIN_TICKS + self.failures + 3 * round_trip_ticks;
        let steady_ticks = if hurried { 1 } else { STEADY_TICKS << self.failures };
        match successor {
            _ if self.is_draining() && self.ticks >= drain_ticks => {
                (self.phase, self.ticks) = (Phase::Watching, 0);
                self.failures = (self.failures + 1).min(DOUBLINGS);
            }
            _ if self.is_draining() => {}
            None => self.ticks = 0,
            Some(successor) if self.ticks >= steady_ticks => {
                (self.phase, self.ticks) = (Phase::Draining(successor), 0);
            }
            Some(_) => {}
        }
    }
}

impl Replica {
    /// Notes that the node is about to stop. From now on this replica gives up the leadership, and
    /// declines to take it.
    pub fn retire(&mut self) {
        self.retiring = true;
        self.rouse();
        self.call_roll();
    }

    /// Whether this replica leads, and another replica could.
    pub fn has_lead_to_give(&self) -> bool {
        self.leader_state.as_ref().is_some_and(|leader_state| leader_state.has_successor())
    }

    pub(super) fn tick_leader_transfer(&mut self) {
        let (successor, hurried) = (self.successor(), self.retiring || self.is_divergent());
        let round_trip_ticks = self.round_trip_ticks();
        let is_slow = self.much_quicker_followers().any(|(_, node)| Some(node) == successor);
        if let Some(leader_state) =
            self.leader_state.as_mut().filter(|leader_state| leader_state.is_open)
        {
            let transfer = &mut leader_state.leader_transfer;
            if !transfer.is_draining() {
                transfer.is_slow = is_slow;
            }
            transfer.tick(successor, hurried, round_trip_ticks);
        }
    }

    fn successor(&self) -> Option<NodeId> {
        let (followers, wanted) = (&self.leader_state.as_ref()?.followers, self.wanted());
        let is_stuck = self.stuck_disks.contains(&self.me);
        let is_fit = |node: &NodeId| {
            followers.get(node).is_some_and(|it| it.votes && it.is_caught_up() && !it.retiring)
                && !self.checker.is_divergent(*node)
                && (!self.stuck_disks.contains(node) || self.retiring && is_stuck)
        };
        if self.retiring || is_stuck || self.is_divergent() || !self.consensus.is_voter() {
            wanted.iter().chain(&self.configuration().voters).copied().find(is_fit)
        } else if wanted.contains(&self.me) {
            let quicker = self.much_quicker_followers();
            let quickest = quicker.filter(|(_, node)| is_fit(node) && wanted.contains(node)).min();
            let is_back = |home: &NodeId| is_fit(home) && !self.is_home_too_slow();
            Some(wanted[0]).filter(is_back).or(quickest.map(|(_, node)| node))
        } else {
            wanted.iter().copied().find(is_fit)
        }
    }

    pub(super) fn hand_over_if_drained(&mut self) {
        let phase =
            self.leader_state.as_ref().map(|leader_state| leader_state.leader_transfer.phase);
        let Some(Phase::Draining(successor)) = phase else { return };
        let drained = self.speculative.head() == self.speculative.durable()
            && self.checked() == self.wanted_round
            && self.consensus.progress(successor).matched == self.end().index;
        if let Some(leader_state) = self.leader_state.as_mut().filter(|_| drained) {
            leader_state.leader_transfer.phase = Phase::Offered;
            leader_state.leader_transfer.was_offered = true;
            let is_slow = leader_state.leader_transfer.is_slow;
            self.note_offer(successor, is_slow);
            self.tell(successor, Body::TakeOver);
        }
    }
}
