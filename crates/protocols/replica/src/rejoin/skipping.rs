//! Lets a restarted replica **skip** one silent node, if its host has five voters.
//!
//! A quorum of five has two members besides the restarted replica R, so at least one of them is among
//! the three that answer R. These are the restart-rollback quorums of Dinis, Druschel and Rodrigues,
//! "RR: A Fault Model for Efficient TEE Replication" (2023). But a quorum may still be forming. The
//! skipped node S may be a candidate or a leader that counts a vote or an acknowledgement which R has
//! forgotten, or that still hears from R's earlier run. The invariant is that **a restart hears of each
//! quorum that its node was part of, or else that quorum can no longer complete**. Four rules keep it:
//!
//! 1. A replica that learns of a later run of one of its host's nodes **withholds** its messages from
//!    each peer, until that peer has answered a question which carries the run. Only heartbeats and
//!    their replies pass, since they count towards nothing.
//! 2. A leader or a candidate that learns of a later run, from anyone, discards that node's
//!    acknowledgements, read index answers and vote.
//! 3. R skips no one unless every configuration that it has heard of has five voters, and each replica
//!    that answered knew so too. Only such a replica keeps rule 1.
//! 4. A leader shrinks the host only once each voter that stays has answered its latest question.
//!
//! Take a quorum that counts R's earlier run, and a member X of it that answered R. If X gave its part
//! before its answer, the answer showed that term or entry, and `asking` goes on as ever. If X gives it
//! afterwards, then by rules 1 and 2 whoever collects it has discarded R's part. X keeps rule 1 across a
//! restart, since it saved R's run before it answered. If X loses its disk once R has caught up, three
//! of the other four answer it, and only S can be unaware of R's run. So X learns of it before it joins.
//!
//! An earlier run that is still alive can thus count only with S, which is no majority of five or of
//! four. It would be one of three. But the entry that left four voters was in no answer to R (rule 3), so
//! whoever committed it had learnt of R's run. So had every later leader, from one of its voters. By
//! rules 1 and 4, S is then told before a further voter goes.
//!
//! X's answer shows its part only if X's own disk is not old. So R skips no one unless the three that answer
//! have caught up, and have run ever since (`verdict`). It also waits five seconds for everyone first.
//!
//! # A joiner that has never started
//!
//! The followers of a joiner's new host may skip the joiner, however few they are. It can have been in no quorum
//! unless they have all answered it, and each saves its run before it answers. Answers carry the runs, and only one
//! disk is old. So if no run of the joiner is known once the others have answered, it has never taken part. As with
//! an override, it is not told of R's run, so that must be unrivalled (`node/overrides.rs`).

use std::collections::BTreeSet;

use tessel_wire::replica::{Body, KnownReplicas, Message};
use tessel_wire::{NodeId, Replication};

use crate::Replica;
use crate::rules;

impl Replica {
    /// Notes that this replica's node knows of no run of the `joiner`, for which its host was made.
    pub fn note_unstarted(&mut self, joiner: NodeId) {
        self.rejoin.unstarted = Some(joiner);
    }

    /// Keeps rule 2. Among three voters there is no need, since the later run will ask this replica.
    pub(crate) fn discount_earlier_run(&mut self, node: NodeId) {
        if self.configuration().voters.len() > Replication::Three.count() {
            if rules::LaterRunsVoidAcks.kept() {
                self.forget_follower(node);
            }
            if rules::LaterRunsVoidVotes.kept() {
                self.consensus.forget_vote(node);
            }
        }
    }

    /// Keeps rule 1. Call this on learning of a run, and before each answer.
    pub(crate) fn announce_runs(&mut self) {
        if !self.rejoin.unannounced.is_empty()
            && let KnownReplicas { has_five: true, nodes, .. } = self.known_replicas()
        {
            self.announce_runs_of(&nodes);
        }
    }

    /// Keeps rule 1 for the answers that this replica may have forgotten. The host may have begun to
    /// shrink since it gave them.
    pub(crate) fn announce_runs_on_joining(&mut self) {
        if self.rejoin.nodes_asked().len() >= Replication::Five.count() {
            self.announce_runs_of(&self.rejoin.nodes_asked().clone());
        }
    }

    fn announce_runs_of(&mut self, nodes: &BTreeSet<NodeId>) {
        if !nodes.is_disjoint(&self.rejoin.unannounced) && rules::RepliesWaitForRuns.kept() {
            self.rejoin.unannounced.clear();
            for node in self.peers.begin_withholding() {
                self.send(node, self.peers.question(node));
            }
        }
    }

    /// Keeps rule 4: whether `node`, which stays, is ready for another voter to be removed.
    pub(crate) fn is_ready_to_shrink(&self, node: NodeId, is_caught_up: bool) -> bool {
        let may_be_untold = self.assignment.may_have_five && self.peers.owes_answer(node);
        if may_be_untold { !rules::ShrinkingWaitsForRuns.kept() } else { is_caught_up }
    }

    /// Gives `message` back, unless rule 1 has it wait.
    pub(crate) fn withhold(&mut self, to: NodeId, message: Message) -> Option<Message> {
        match message {
            Message::Ask { .. }
            | Message::Answer { .. }
            | Message::Estimate(_)
            | Message::Linked { body: Body::Heartbeat { .. } | Body::Alive, .. } => Some(message),
            Message::Linked { .. } => self.peers.withhold(to, message),
        }
    }

    /// Stops waiting for the node that has long been silent, if the rules allow that.
    pub(crate) fn skip_if_due(&mut self) {
        while let Some(silent) = self.rejoin.skippable()
            && self.knowledge().can_do_without(silent)
        {
            tracing::info!(host = %self.host, node = %silent, "going on without a silent replica");
            self.rejoin.skip(silent);
        }
        if let Some(joiner) = self.rejoin.unstarted
            && self.rejoin.has_long_awaited(joiner)
            && self.knowledge().can_do_without_joiner(joiner)
        {
            tracing::info!(host = %self.host, node = %joiner, "going on without a joiner");
            self.rejoin.skip(joiner);
        }
        if self.rejoin.has_skipped() {
            self.join_if_able();
        }
    }
}
