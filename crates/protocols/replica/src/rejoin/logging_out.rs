//! Logs lost members out of a host, so that the others can restart without them.
//!
//! ```text
//! A B C      ──►  A B      ──►  A B      ──►  A B (C)  ──►  A B C
//! A B C D E  ──►  A B C D  ──►  A B C D  ──►  A B C    ──►  A B C  ──►  A B C (E)  ──►  A B C E
//! ```
//!
//! The leader does this by itself, and the map goes on naming every member. There is one rule for any number:
//!
//! - A member is **due** once it has been lost for 40 seconds, or was declared gone. It is due at once if it is
//!   lost and another is told to stop, or has come back. So a cluster that is shut down node by node leaves pairs
//!   behind, and `stop_marks` brings those back. But a stop gives a member that is merely silent two seconds to
//!   answer, since once it is logged out it cannot serve in place of the one that stops.
//! - Due members are dropped one at a time, while those that stay are well and are a majority of the map's.
//! - The result is logged twice, since only a later configuration shows a restarted replica that one was committed.
//! - A member keeps its replica, and is a learner again as soon as it can take part. Until then it cannot stand in
//!   for a further failure.
//!
//! The invariant is that **logging out leaves a commit on as many disks as before**. Any quorum of a pair is two, and
//! any of four voters is three. If only three of five are left, a commit waits for all of them (`saving`).
//!
//! Each step is one that an ordered move may take too, under the same conditions, so `asking` and `skipping` hold
//! as they are. But a bare majority has too few disks to fence an earlier run, and `pairing` has the rule for that.

use std::collections::BTreeMap;

use tessel_wire::log::Configuration;
use tessel_wire::{NodeId, Replication};

use crate::consensus::Stance;
use crate::timing::{LOG_OUT_TICKS, LOST_TICKS, RETIRING_TICKS, ROLL_TICKS, STALL_TICKS};
use crate::{Assignment, Replica, rules};

/// The stops that a replica knows of.
#[derive(Default)]
pub struct Stops {
    /// The nodes that have said that they are stopping, and whether each goes before this one.
    others: BTreeMap<NodeId, bool>,
    /// The ticks since this replica's node was told to stop.
    retiring_ticks: usize,
}

impl Stops {
    pub fn forget(&mut self, node: NodeId) {
        self.others.remove(&node);
    }
}

impl Assignment {
    /// A majority of the replicas that the host is to keep, if it has more than one.
    pub(crate) fn fewest_members(&self) -> usize {
        let kept = self.replicas.iter().filter(|node| !self.gone.contains(node)).count();
        kept.min(self.settled.voters.len()).max(Replication::Three.count()) / 2 + 1
    }

    /// Whether `count` of a configuration's `members` may be logged out.
    pub(crate) fn can_spare(&self, count: usize, members: usize) -> bool {
        self.replicas.len() >= Replication::Three.count()
            && members >= count + self.fewest_members()
    }
}

impl Replica {
    /// Notes that `node` is stopping. Of two that were told to at the same moment, the higher number goes first.
    pub fn note_stopping(&mut self, node: NodeId) {
        let is_tie = self.rejoin.stops.retiring_ticks < ROLL_TICKS && self.peers.owes_answer(node);
        self.rejoin.stops.others.insert(node, !self.retiring || (is_tie && node > self.me));
    }

    /// A replica that is stopping keeps calling the roll, so it misses a member before its leader can.
    pub(crate) fn tick_stop(&mut self) {
        self.rejoin.stops.retiring_ticks += usize::from(self.retiring);
        if self.retiring
            && self.rejoin.stops.retiring_ticks.is_multiple_of(ROLL_TICKS)
            && !self.misses_member()
        {
            self.call_roll();
        }
    }

    /// Whether the host is a pair, or its leader might propose one as this replica stops.
    pub(crate) fn may_become_pair(&self) -> bool {
        // A restart cannot tell that the last configuration was committed, so a pair with a learner is a pair to it.
        let has_few_voters = self.configuration().voters.len() <= self.assignment.fewest_members();
        let was_pair = self.assignment.replicas.len() > 2
            && (has_few_voters || self.known_replicas().has_pair);
        self.is_replicated() && (self.is_short() || self.misses_member() || was_pair)
    }

    fn misses_member(&self) -> bool {
        self.configuration().nodes().any(|node| node != self.me && self.may_be_lost(node))
    }

    /// Whether the node, which is to stop, should wait for a lost member to be logged out.
    pub fn awaits_logging_out(&self) -> bool {
        let (configuration, log) = (self.configuration(), self.consensus.log());
        let others = || configuration.nodes().filter(|&node| node != self.me);
        let is_saved = (log.is_repeated() || configuration.at <= log.base())
            && configuration.at.index <= self.consensus.flushed();
        let can_spare = |count| self.assignment.can_spare(count, configuration.nodes().count());
        let going =
            others().filter(|node| self.rejoin.stops.others.get(node) == Some(&true)).count();
        let patience = match others().filter(|&node| self.may_be_lost(node)).count() {
            _ if !self.is_replicated() || !self.has_joined() => 0,
            _ if others().all(|node| self.rejoin.stops.others.contains_key(&node)) => 0,
            _ if self.is_short() && !is_saved => RETIRING_TICKS,
            0 if going == 0 || !can_spare(going) => 0,
            silent if can_spare(silent) => RETIRING_TICKS,
            _ if !self.is_short() => LOST_TICKS,
            _ if self.leader().is_some() => RETIRING_TICKS,
            _ => 0,
        };
        self.rejoin.stops.retiring_ticks < patience
    }

    /// Asks the other replicas afresh. That shows whether one is dead.
    pub(crate) fn call_roll(&mut self) {
        let others = self.configuration().nodes().filter(|&it| it != self.me);
        for node in Vec::from_iter(others.filter(|_| self.is_replicated())) {
            self.peers.renew_question(node);
            self.send(node, self.peers.question(node));
        }
    }

    fn is_replicated(&self) -> bool {
        self.assignment.replicas.len() >= Replication::Three.count()
            && self.configuration().voters.len() > 1
    }

    /// The nodes that should have a replica, and that the configuration does not name.
    fn outsiders(&self) -> impl Iterator<Item = NodeId> {
        let wanted = self.assignment.replicas.iter().copied();
        wanted.filter(|&node| self.is_replicated() && !self.configuration().names(node))
    }

    /// Whether some member is logged out.
    pub(crate) fn is_short(&self) -> bool {
        let (now, Assignment { replicas, settled, order, .. }) =
            (self.configuration(), &self.assignment);
        let has_begun_order = order.is_none_or(|order| order == now.order);
        now.is_pair()
            || now.nodes().count() < replicas.len().min(settled.voters.len())
            || (has_begun_order && !self.is_ahead_of_map() && self.outsiders().next().is_some())
    }

    /// The configuration that this leader should log now, to log a member out or to show that it has. Or else
    /// the one in which a member stands in (`pairing`).
    pub(crate) fn next_log_out(&self) -> Option<Configuration> {
        let (now, log) = (self.configuration(), self.consensus.log());
        if let Some(stand_in) = log.stand_in() {
            Some(stand_in.clone())
        } else if self.is_replicated() && self.is_short() && !log.is_repeated() {
            Some(now.clone())
        } else {
            now.nodes().filter(|&node| self.is_due(node)).find_map(|node| self.without(node))
        }
    }

    fn is_due(&self, node: NodeId) -> bool {
        let follower = self.leader_state.as_ref().and_then(|it| it.followers.get(&node));
        follower.is_some_and(|follower| {
            let is_overdue = follower.lost_ticks() >= LOG_OUT_TICKS;
            let is_more_than_stalled = follower.has_hung_up
                || follower.retiring
                || follower.lost_ticks() >= STALL_TICKS
                || !rules::StopsOutwaitStalls.kept();
            let makes_way = self.has_retiring_member() && is_more_than_stalled;
            self.assignment.gone.contains(&node)
                || (follower.is_lost() && (is_overdue || makes_way || self.has_member_back()))
        })
    }

    /// Whether a member that was logged out is ready for its vote. It gets none while another is lost.
    fn has_member_back(&self) -> bool {
        let mut followers = self.leader_state.iter().flat_map(|it| &it.followers);
        followers.any(|(&node, it)| !it.votes && it.is_well() && self.may_stay_out(node))
    }

    /// The configuration without `due`, if the others can do without it now.
    fn without(&self, due: NodeId) -> Option<Configuration> {
        let (now, followers) = (self.configuration(), &self.leader_state.as_ref()?.followers);
        let mut next = now.clone();
        next.voters.retain(|&node| node != due);
        next.learners.retain(|&node| node != due);
        // Of five, two may be due. The second is not waited for, since it goes next.
        let had_five = now.voters.len() >= Replication::Five.count();
        let second = next.voters.iter().find(|&&node| had_five && self.is_due(node));
        let is_ready = |node| {
            Some(node) == second
                || followers.get(node).is_none_or(|it| self.is_ready_to_shrink(*node, it.is_well()))
        };
        let may_go = self.assignment.can_spare(1, now.nodes().count())
            && next.voters.len() > 1
            && next.voters.iter().all(is_ready);
        may_go.then_some(next)
    }

    /// The configuration in which the members that are back since they were logged out are learners.
    pub(crate) fn next_log_in(&self) -> Option<Configuration> {
        let is_back =
            |node: &NodeId| self.can_take_part(*node) && !self.assignment.gone.contains(node);
        let back = Vec::from_iter(self.outsiders().filter(is_back));
        (!back.is_empty() && !self.has_retiring_member()).then(|| {
            let mut next = self.configuration().clone();
            next.learners.extend(back);
            next
        })
    }

    /// Whether an order can begin without `node`, because that is a member which is logged out.
    pub(crate) fn may_stay_out(&self, node: NodeId) -> bool {
        self.is_replicated() && self.assignment.settled.names(node)
    }

    /// Whether `configuration` has a member logged out, and the map's order changes at most which member leads.
    /// Such an order need not wait for all of them.
    pub(crate) fn is_only_reordered(&self, configuration: &Configuration) -> bool {
        let (wanted, settled) = (&self.assignment.replicas, &self.assignment.settled);
        (2..wanted.len()).contains(&configuration.voters.len())
            && configuration.learners.is_empty()
            && configuration.voters.iter().all(|node| wanted.contains(node))
            && wanted.len() == settled.voters.len()
            && wanted.iter().all(|&node| settled.names(node))
    }

    /// Takes a leader's links with members that are logged out down, so that only a new answer shows one to be back.
    pub(crate) fn unlink_logged_out(&mut self) {
        if self.consensus.stance() == Stance::Leader {
            Vec::from_iter(self.outsiders()).into_iter().for_each(|node| self.peers.unlink(node));
        }
    }

    fn has_retiring_member(&self) -> bool {
        let mut followers = self.leader_state.iter().flat_map(|it| it.followers.values());
        self.retiring || followers.any(|follower| follower.retiring && !follower.is_lost())
    }
}
