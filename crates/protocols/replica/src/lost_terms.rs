//! Keeps a lost machine's history apart from the history that follows its loss.
//!
//! A machine with a majority of a host's replicas can elect leaders and commit entries by itself. No
//! caller hears of those entries (`second_machine`), so the host may go on without them if the machine is
//! lost. But they survive in copies of its folders, which may come back as old disks. Raft assumes that no
//! term has two leaders, and that no committed entry is lost. The invariant is that **nothing which only
//! a lost machine had counts after its loss**. Three rules keep it:
//!
//! 1. A blank replica that finds another blank too **leaps** over the terms which they may have used. Any
//!    entry of the new history then differs from each lost one, and outranks it. The map does not say where
//!    the two were before the loss, since a replacement records its own machine.
//! 2. A restarted replica does not trust a configuration from before a leap, if a peer has leapt and knows
//!    only an older one. It waits for the nodes of both.
//! 3. A replica from before a leap is discarded once a leader from after it has another entry in the place of
//!    one that the replica took for committed. Raft would never replace that entry.

use tessel_wire::log::Point;
use tessel_wire::replica::Body;
use tessel_wire::{NodeId, Term};

use super::Replica;
use super::rejoin::FIRST;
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
    /// Keeps rule 1: the last term that this replica's machine may have used and lost. The surviving logs
    /// end in the term `last`.
    pub(super) fn last_lost_term(&self, last: Term) -> Option<Term> {
        let (machines, voters) = (&self.assignment.machines, &self.assignment.settled.voters);
        // The followers of a new host start blank, and a leap would only cost it an election.
        let has_been_led = last > FIRST.term;
        let is_neighbour = |node| {
            machines.are_together(self.me, node) && machines.are_apart(&self.assignment.visited)
        };
        let is_lost_too = |&node: &NodeId| {
            // Two newcomers have lost nothing.
            (voters.contains(&node) || voters.contains(&self.me))
                && self.rejoin.shows_no_log(node)
                && (has_been_led || is_neighbour(node))
        };
        let is_due = self.consensus.log().is_blank()
            && self.rejoin.nodes_asked().iter().any(is_lost_too)
            && rules::LostTermsAreLeapt.kept();
        is_due.then_some(Term(last.0.saturating_add(LEAP)))
    }

    /// Keeps rule 3: whether `body`, from the leader of `term`, shows that what this replica took for
    /// committed was lost.
    pub(super) fn is_contradicted_by(&self, term: Term, body: &Body) -> bool {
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

    /// Whether the node must discard this replica, and start a blank one.
    pub fn has_lost_commits(&self) -> bool {
        self.has_lost_commits
    }
}
