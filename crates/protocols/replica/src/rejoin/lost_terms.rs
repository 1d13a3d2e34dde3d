//! Keeps a lost majority's history apart from the history that follows its loss.
//!
//! A majority of a host's replicas can elect leaders and commit entries that the others never hear of. If an operator
//! accepts their loss, the host goes on without those entries. But they survive in copies of the lost folders, which may
//! come back as old disks. Raft assumes that no term has two leaders, and that no committed entry is lost. The
//! invariant is that **nothing which only a lost majority had counts after its loss**. Three rules keep it:
//!
//! 1. A replica that has lost its log, and finds that another has too, **leaps** over the terms which they may have used. Any
//!    entry of the new history then differs from each lost one, and outranks it. The map does not say where
//!    the two were before the loss, since a replacement records its own machine.
//! 2. A restarted replica does not trust a configuration from before a leap, if a peer has leapt and knows
//!    only an older one. It waits for the nodes of both.
//! 3. A replica from before a leap is discarded once a leader from after it has another entry in the place of
//!    one that the replica took for committed. Raft would never replace that entry.
//!
//! Such a recovery begins only once an operator has accepted the loss (`verdict`), so **a replica leaps only as it obeys an
//! override**. Logs that go on unasked were no quorum, or were never written. A leap would tell the next leader of an override
//! that no one gave (`host/src/overrides.rs`), and rule 3 might discard a sound log.

use tessel_wire::log::Point;
use tessel_wire::replica::{Body, Footing};
use tessel_wire::{NodeId, Term};

use super::asking::FIRST;
use super::verdict::Shown;
use crate::Replica;
use crate::rules;

/// Over twice as many elections as one machine is taken to hold while no other hears of them.
const LEAP: u64 = 1 << 20;

fn is_leap(from: Term, to: Term) -> bool {
    to.0.saturating_sub(from.0) > LEAP / 2
}

/// Keeps rule 2: whether the configuration `at` this point may be unknown to a replica in this `term`.
pub fn may_be_lost(at: Point, term: Term) -> bool {
    is_leap(at.term, term) && rules::LostConfigurationsAreDoubted.kept()
}

impl Replica {
    /// Keeps rule 1. Call this on obeying an override.
    pub(crate) fn leap_lost_terms(&mut self) {
        if self.has_lost_log_with_another() && rules::LostTermsAreLeapt.kept() {
            let last = self.rejoin.furthest_end().max(self.end()).term;
            self.consensus.abstain(Term(last.0.saturating_add(LEAP)).max(self.term()));
        }
    }

    fn has_lost_log_with_another(&self) -> bool {
        // A folder that is being rebuilt cannot tell what its node once had.
        let knowledge = self.knowledge();
        let is_trusted = |node, shown| shown == Shown::Copy && !knowledge.is_lost(node, shown);
        let is_rebuilding =
            self.rejoin.footing() == Footing::Rebuilding && !is_trusted(self.me, knowledge.own);
        let is_lost_too = |&node: &NodeId| {
            !matches!(self.rejoin.shown(node), Shown::Nothing | Shown::Unchecked | Shown::Current)
                && !is_trusted(node, self.rejoin.shown(node))
                && (is_rebuilding || [node, self.me].iter().any(|&it| self.must_have_had_log(it)))
                && !self.is_either_a_newcomer(node)
        };
        // No lost log can have had a later term than a leader that keeps its quorum.
        (is_rebuilding || self.consensus.log().is_blank())
            && !knowledge.is_done_without
            && self.rejoin.nodes_asked().iter().any(is_lost_too)
    }

    /// Whether this replica or `other` is blank only because it is new. A needless leap would have rule 3
    /// discard a sound replica. Two may also be blank because their machine's disk has gone back.
    fn is_either_a_newcomer(&self, other: NodeId) -> bool {
        let knowledge = self.knowledge();
        let both = [(self.me, knowledge.own), (other, self.rejoin.shown(other))];
        let is_new = |(node, shown)| shown == Shown::Blank && !knowledge.is_lost(node, shown);
        let may_be_old = |(node, shown)| shown == Shown::Blank && self.must_have_had_log(node);
        !self.assignment.is_on_one_machine
            && both.into_iter().any(is_new)
            && !both.into_iter().all(may_be_old)
    }

    /// Newcomers start blank, and so do the followers of a new host.
    fn must_have_had_log(&self, node: NodeId) -> bool {
        self.assignment.settled.voters.contains(&node)
            && self.rejoin.furthest_end().term > FIRST.term
    }

    /// Keeps rule 3: whether `body`, from the leader of `term`, shows that what this replica took for
    /// committed was lost.
    pub(crate) fn is_contradicted_by(&self, term: Term, body: &Body) -> bool {
        let (log, end) = (self.consensus.log(), self.end());
        if !is_leap(end.term, term) || term < self.term() || log.is_blank() {
            return false;
        }
        let settled = log.settled_configuration().at.min(end);
        let committed = self.consensus.committed().max(settled.index);
        let contradicts = |point: Point| {
            let own = self.consensus.term_at(point.index);
            point.index <= committed && own.map_or(point.term > end.term, |own| own != point.term)
        };
        let is_contradicted = match body {
            Body::Append { after, entries, .. } => {
                contradicts(*after) || entries.iter().any(|entry| contradicts(entry.point))
            }
            // A snapshot from before the host's first move would leave this replica's configuration in force.
            Body::Chunk(chunk)
                if settled > self.assignment.settled.at && chunk.point.index > committed =>
            {
                true
            }
            Body::Chunk(chunk) => contradicts(chunk.point),
            _ => false,
        };
        is_contradicted && rules::LostCommitsAreDiscarded.kept()
    }

    pub(crate) fn note_lost_commits(&mut self) {
        self.rejoin.has_lost_commits = true;
    }

    /// Whether the node must discard this replica, and start a blank one.
    pub fn has_lost_commits(&self) -> bool {
        self.rejoin.has_lost_commits
    }
}
