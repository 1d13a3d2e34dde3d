//! Logs a dead member out of a host of three, so that the other two can restart without it.
//!
//! ```text
//! A B C  ──►  A B  ──►  A B  ──►  A B (C)  ──►  A B C
//! ```
//!
//! The leader does this by itself, and the map goes on naming all three. It logs the **pair** twice, since
//! only a later configuration shows a restarted replica that one was committed. C keeps its replica, and
//! is a learner again as soon as it answers. Until then it cannot stand in for a second failure. So it is
//! logged out only after 45 seconds of silence, or when A or B is told to stop. A C that stopped cleanly
//! keeps its 45 seconds, so a cluster that is shut down node by node logs no one out.
//!
//! # Why it is safe
//!
//! As everywhere, at most one node at a time is **old**: back on an old or empty disk, or replaced, and
//! not yet caught up. Any process may be paused for any time. The invariants are that a restart hears of
//! every quorum that its node was part of, and that two runs of one node never both count. One rule is new:
//!
//! > While any configuration that a restarted replica has heard of is a pair, be it committed or only
//! > proposed, the replica joins only once its run is **unrivalled**: no earlier run of its node can
//! > count in this host (`node/overrides.rs`). On any folder but the last, or after a reboot, that takes
//! > an operator's word that the earlier process has stopped, and that its folder will not be started again.
//!
//! *Quorums.* Each step changes one voter, so Raft's own argument holds. A replica stops waiting for C
//! only on hearing that the pair is committed. That entry, and so every one before it, is then on both
//! disks, and every later quorum is both A and B. If A is old then B is not, so B's answer shows each term
//! and entry that A has forgotten. If B too is restarting, it answers from its disk, which has all that
//! it ever acknowledged. An old disk that predates the pair asks for C as well, until B tells it of the
//! pair. One that remembers the pair after its end is told of C by B, since B had to commit that step.
//!
//! *Runs.* Among three, C's answer tells an old B of A's latest run (`node/fencing.rs`). In a pair no one
//! would, and B could join a paused A1 that lacks what B had committed with A2. So let A2 have joined while
//! A1 lives, and let a later run of B be answered by A1. A2 was not unrivalled, so it heard of no pair, and
//! C answered it. Nor can A1 take a pair for its newest committed configuration. B would have acknowledged
//! that pair before it answered A2, since it refuses A1 from then on. So B's answer would have named the
//! pair, unless the step after it was committed, and that step is then in A1's log too. Hence B's new run
//! waits for C, which tells it of A2. Or else B's own disk has a later pair, and with it A2's run.
//!
//! C is a voter again only after a briefing, like any newcomer. Meanwhile it can elect no one: its log
//! lacks the pair, and so ends before the log, or the floor, of A and of B.
//!
//! # What it costs
//!
//! A survivor that is replaced, or whose machine reboots, has no proof, and waits for an operator's word
//! even if C is back. If a survivor is lost for good, C cannot take its place until it has been replaced.
//!
//! A survivor that was declared gone can never be replaced. An operator's override then lets C **stand in**:
//! the other survivor counts C's vote again, and logs that once it leads. All its quorums include itself, as
//! do the pair's. What the operator accepts is that the gone node might return beside an old disk.

use std::collections::BTreeSet;

use tessel_wire::log::Configuration;
use tessel_wire::{NodeId, Replication};

use super::Replica;
use crate::rules;
use crate::timing::{LOG_OUT_TICKS, LOST_TICKS, PAIRING_TICKS};

/// What a replica knows that bears on logging a member out.
#[derive(Default)]
pub struct Pairing {
    /// The nodes whose latest runs have stopped cleanly.
    pub stopped: BTreeSet<NodeId>,
    /// The ticks since this replica's node was told to stop.
    pub retiring_ticks: usize,
}

impl Replica {
    /// Notes that the latest run of `node` has stopped cleanly.
    pub fn note_clean_stop(&mut self, node: NodeId) {
        self.pairing.stopped.insert(node);
    }

    /// Whether the node, which is to stop, should wait for a dead member to be logged out.
    pub fn awaits_pairing(&self) -> bool {
        let (configuration, log) = (self.configuration(), self.consensus.log());
        let others = || configuration.nodes().filter(|&node| node != self.me);
        let patience = match others().filter(|&node| self.peers.owes_answer(node)).count() {
            _ if !self.may_pair() || !self.has_joined() => 0,
            _ if others().any(|node| self.pairing.stopped.contains(&node)) => 0,
            silent if configuration.is_pair() => {
                let is_saved = (log.is_repeated() || configuration.at <= log.base())
                    && configuration.at.index <= self.consensus.flushed();
                if is_saved && (silent == 0 || self.leader().is_none()) { 0 } else { PAIRING_TICKS }
            }
            0 => 0,
            1 => PAIRING_TICKS,
            _ => LOST_TICKS,
        };
        self.pairing.retiring_ticks < patience
    }

    /// Asks the other replicas afresh. That shows whether one is dead.
    pub(super) fn call_roll(&mut self) {
        let others = self.configuration().nodes().filter(|&it| it != self.me && self.may_pair());
        for node in Vec::from_iter(others) {
            self.peers.renew_question(node);
            self.send(node, self.peers.question(node));
        }
    }

    fn may_pair(&self) -> bool {
        let three = Replication::Three.count();
        self.assignment.replicas.len() >= three
            && self.configuration().nodes().count() <= three
            && self.configuration().voters.len() > 1
    }

    /// The pair that this leader should log now, for the first time or the second, or else the
    /// configuration in which the third member stands in.
    pub(super) fn next_pair(&self) -> Option<Configuration> {
        let (now, followers) = (self.configuration(), &self.leader_state.as_ref()?.followers);
        if let Some(stand_in) = self.consensus.log().stand_in() {
            return Some(stand_in.clone());
        }
        if now.is_pair() {
            let is_due = self.may_pair() && !self.consensus.log().is_repeated();
            return is_due.then(|| now.clone());
        }
        let (&dead, follower) = followers.iter().find(|(_, follower)| follower.is_lost())?;
        let machines = &self.assignment.machines;
        let is_due = follower.lost_ticks() >= LOG_OUT_TICKS
            || self.assignment.gone.contains(&dead)
            || (self.has_retiring_member() && !self.pairing.stopped.contains(&dead));
        if !is_due || !self.may_pair() {
            return None;
        }
        let mut pair = now.clone();
        pair.voters.retain(|&node| node != dead);
        pair.learners.retain(|&node| node != dead);
        let is_well = |node| followers.get(node).is_none_or(|it| it.is_well());
        // The dead member may be all that a second machine has of the host (`second_machine`).
        let keeps_machines =
            machines.are_apart(&pair.voters) || !machines.are_apart(&self.assignment.visited);
        (pair.is_pair() && pair.voters.iter().all(is_well) && keeps_machines).then_some(pair)
    }

    /// Whether `configuration` is a pair, and the map's order changes at most which of its three nodes leads.
    /// Such an order need not wait for the third.
    pub(super) fn is_reordered_pair(&self, configuration: &Configuration) -> bool {
        let (wanted, settled) = (&self.assignment.replicas, &self.assignment.settled);
        configuration.is_pair()
            && configuration.voters.iter().all(|node| wanted.contains(node))
            && wanted.len() == settled.voters.len()
            && wanted.iter().all(|&node| settled.names(node))
    }

    /// The pair with its third member as a learner, if that has answered since it was logged out.
    pub(super) fn pair_with_learner(&self) -> Option<Configuration> {
        let now = self.configuration();
        let out = self.assignment.replicas.iter().copied().filter(|&node| !now.names(node));
        let learners = Vec::from_iter(out);
        let are_back = !learners.is_empty() && learners.iter().all(|&it| self.can_take_part(it));
        (are_back && !self.has_retiring_member()).then(|| Configuration { learners, ..now.clone() })
    }

    /// Takes the link with a member that is logged out down, so that only a new answer shows it to be back.
    pub(super) fn unlink_logged_out(&mut self) {
        let configuration = self.consensus.log().configuration();
        if configuration.is_pair() {
            let out = self.assignment.replicas.iter().filter(|&&node| !configuration.names(node));
            out.for_each(|&node| self.peers.unlink(node));
        }
    }

    /// Lets the third member stand in, if this replica's partner is `gone` and was declared so.
    pub(super) fn replace_partner(&mut self, gone: NodeId) {
        let (now, assignment) = (self.configuration(), &self.assignment);
        // Until the pair is committed, the third member's quorums may still count. Once it is, the partner may
        // have given the next learner a vote. If those are two nodes, every quorum must have both.
        let is_out = |node: &NodeId| !now.voters.contains(node);
        let before = self.consensus.log().settled_configuration();
        let dropped = before.voters.iter().copied().find(is_out);
        let next = now.learners.last().copied();
        let next = next.filter(|_| dropped.is_none() || rules::EveryPossibleVoterStandsIn.kept());
        let mut stand_ins = BTreeSet::from_iter(dropped.into_iter().chain(next));
        if stand_ins.is_empty() {
            stand_ins.extend(before.nodes().chain(assignment.visited.iter().copied()).find(is_out));
        }
        let are_partners = now.voters == [self.me, gone] || now.voters == [gone, self.me];
        if !stand_ins.is_empty()
            && are_partners
            && assignment.replicas.len() > 2
            && assignment.gone.contains(&gone)
        {
            self.consensus.let_stand_in(&stand_ins);
            self.applied_configuration = None;
            self.apply_configuration();
        }
    }

    fn has_retiring_member(&self) -> bool {
        let mut followers = self.leader_state.iter().flat_map(|it| it.followers.values());
        self.retiring || followers.any(|follower| follower.retiring && !follower.is_lost())
    }
}
