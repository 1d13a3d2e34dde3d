//! What is special about a **pair**: a host of three whose third member, C, is logged out (`logging_out`).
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
//! Three that are left of five keep the same rule. Only two other disks know of a replacement, and both may be lost.
//!
//! # What it costs
//!
//! A survivor that is replaced, or whose machine reboots, has no proof, and waits for an operator's word
//! even if C is back. `stop_marks` has the one exception, for planned stops. If a survivor is lost for good, C cannot take its place until it has been replaced.
//!
//! A survivor that was declared gone can never be replaced. An operator's override then lets C **stand in**:
//! the other survivor counts C's vote again, and logs that once it leads. All its quorums include itself, as
//! do the pair's. What the operator accepts is that the gone node might return beside an old disk.

use std::collections::BTreeSet;

use tessel_wire::NodeId;

use crate::Replica;
use crate::rules;

impl Replica {
    /// Lets the third member stand in, if this replica's partner is `gone` and was declared so.
    pub(crate) fn replace_partner(&mut self, gone: NodeId) {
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
}
