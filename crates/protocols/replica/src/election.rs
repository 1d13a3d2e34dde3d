//! Decides when a replica stands for election. Raft decides who may win. Only one rule here affects
//! safety: a restarted replica votes for no candidate whose log ends below its floor (see
//! `rejoin`).
//!
//! Raft's own timers are never run, because they use a thread's randomness, and settle a split vote
//! by waiting for another timeout. Instead, both followers time out after the same silence and
//! **poll** the others (Raft's pre-vote). A replica that would make the better leader answers a
//! poll by standing itself. "Better" is a strict order, so the two do not split the vote.

use std::cmp::Reverse;
use std::time::Duration;

use tessel_wire::log::Point;
use tessel_wire::replica::{Body, ElectionKind};
use tessel_wire::{NodeId, Term};

use super::Replica;
use super::consensus::Stance;
use crate::timing;

/// A follower stands after this much silence from its leader: 250 to 300 ms. It waits longer by as
/// much as the failure detector's timeout has risen, so that load alone causes no election. A busy
/// or an idle host has another timeout (`tempo`).
pub const ELECTION_TIMEOUT_TICKS: usize = timing::ELECTION_TICKS as usize;
/// A follower votes for no other candidate until its leader has been silent for this long. It is
/// one tick less than the election timeout, since replicas tick out of step. It rises with the
/// failure detector's timeout, so a spare, which hears from its leader less often, cannot depose
/// the leader by itself.
pub const LEADER_LEASE_TICKS: usize = ELECTION_TIMEOUT_TICKS - 1;
/// How often a candidate's wait for votes may double.
const CANDIDATE_DOUBLINGS: u32 = 4;

impl Replica {
    /// Uses the failure detector's latest timeout.
    pub fn set_timeout(&mut self, timeout: Duration) {
        let extra = timeout.saturating_sub(timing::MIN_TIMEOUT).div_duration_f32(timing::HEARTBEAT);
        self.timeout_ticks = self.patience.timeout_ticks() + extra as usize;
    }

    pub(super) fn tick_election(&mut self) {
        if self.leader().is_some() {
            self.failed_elections = 0;
        }
        if let Some(leader) = self.leader().filter(|_| self.retiring) {
            self.tell(leader, Body::Retiring);
        }
        // A candidate's requests leave only once its own vote is flushed.
        if self.tick_listener()
            && (self.consensus.stance() != Stance::Candidate || self.is_flushed())
        {
            self.consensus.set_silent_ticks(self.consensus.silent_ticks() + 1);
        }
        let candidate_ticks =
            (timing::CANDIDATE_TICKS + self.rank(self.me)) << self.failed_elections;
        match self.consensus.stance() {
            Stance::PreCandidate => self.campaign(),
            Stance::Candidate if self.consensus.silent_ticks() >= candidate_ticks => {
                self.failed_elections = (self.failed_elections + 1).min(CANDIDATE_DOUBLINGS);
                self.campaign();
            }
            _ => {}
        }
    }

    pub(super) fn campaign_if_due(&mut self) {
        if self.consensus.stance() == Stance::Follower
            && self.consensus.silent_ticks() >= self.timeout_ticks
        {
            self.campaign();
        }
    }

    /// If `node` leads, stops waiting for it and polls the others. A false alarm costs only that
    /// poll, which they ignore.
    pub(super) fn doubt(&mut self, node: NodeId) {
        self.handle_broken_link(node);
        if self.leader_state.is_none() && self.leader() == Some(node) {
            self.expire_election_timer();
        }
    }

    /// If this replica leads, it stops, and the next election is for a term after `term`.
    pub fn step_down(&mut self, term: Term) {
        if self.leader_state.is_none() {
            return;
        }
        self.tell_all(&Body::Resign);
        if term > self.term() {
            self.consensus.abstain(term);
        } else {
            self.consensus.resign();
        }
        self.keep_up();
    }

    pub(super) fn expire_election_timer(&mut self) {
        self.consensus.set_silent_ticks(self.consensus.silent_ticks().max(u32::MAX as usize));
    }

    pub(super) fn handle_vote_request(
        &mut self,
        from: NodeId,
        term: Term,
        kind: ElectionKind,
        end: Point,
    ) {
        self.prepare_for_poll();
        // A replica that granted both the others' pre-votes, and then cast no vote, would split the
        // election.
        let cannot_vote = kind == ElectionKind::PreVote
            && self.writer.stalled_ticks() >= timing::DISK_STALL_TICKS;
        // Raft makes the same check, but its lease is fixed.
        let is_loyal = kind == ElectionKind::PreVote
            && term > self.term()
            && self.leader().is_some()
            && !self.is_unattached();
        if cannot_vote || is_loyal || !self.rejoin.may_back(end) {
            return;
        }
        let better = (self.end(), Reverse(self.rank(self.me))) > (end, Reverse(self.rank(from)));
        if kind == ElectionKind::PreVote && better && self.is_unattached() && self.may_campaign() {
            return self.campaign();
        }
        self.consensus.step(from, term, Body::RequestVote { kind, end });
        // This replica has just refused a candidate, so the group is likely to need another.
        if self.end() > end && self.is_unattached() {
            self.expire_election_timer();
        }
    }

    /// Whether this replica may stand now. Raft requires a new leader's log to be flushed. A
    /// learner may stand too, without a vote of its own: it may hold the end of the log, and then a
    /// restarted replica will vote for no other candidate.
    pub(super) fn may_campaign(&self) -> bool {
        self.rejoin.may_back(self.end())
            && self.configuration().names(self.me)
            && !self.consensus.log().is_blank()
            && !self.is_installing()
            && !self.is_shelved()
            && self.is_flushed()
    }

    fn campaign(&mut self) {
        if self.may_campaign() {
            self.consensus.campaign();
        }
    }

    /// Whether this replica has not recently heard from a leader, or supported a candidate.
    pub(super) fn is_unattached(&self) -> bool {
        let backs_another = self.consensus.ballot().vote.is_some_and(|node| node != self.me);
        let attached = self.leader().is_some() || backs_another;
        let lease_ticks = LEADER_LEASE_TICKS + self.timeout_ticks - ELECTION_TIMEOUT_TICKS;
        match self.consensus.stance() {
            Stance::Follower => !attached || self.consensus.silent_ticks() >= lease_ticks,
            Stance::PreCandidate => true,
            Stance::Candidate | Stance::Leader => false,
        }
    }

    /// How good a leader `node` would make: lower is better, and the home is zero. The rank follows
    /// the configuration, which replicas with equal logs agree on, except that divergent replicas
    /// come last.
    fn rank(&self, node: NodeId) -> usize {
        let nodes = || self.configuration().nodes();
        let penalty = if self.checker.is_divergent(node) { nodes().count() } else { 0 };
        nodes().take_while(|&replica| replica != node).count() + penalty
    }
}
