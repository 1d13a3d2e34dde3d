//! Keeps a lost machine's history apart from the history that follows its loss.
//!
//! A machine with a majority of a host's replicas can elect leaders and commit entries by itself. No
//! caller hears of those entries (`second_machine`), so the host may go on without them if the machine is
//! lost. But they survive in copies of its folders, which may come back as old disks. Raft assumes that no
//! term has two leaders, and that no committed entry is lost. The invariant is that **nothing which only
//! a lost machine had counts after its loss**. Three rules keep it:
//!
//! 1. A blank replica that finds another on its machine blank too **leaps** over the terms which they may
//!    have used. Any entry of the new history then differs from each lost one, and outranks it.
//! 2. A restarted replica does not trust a configuration from before a leap, if a peer has entries from after
//!    the leap and knows only an older one. It waits for the nodes of both.
//! 3. A replica is discarded once its leader has an entry from after a leap in the place of one that the
//!    replica took for committed. Raft would never replace that entry.

use tessel_wire::Term;
use tessel_wire::log::Point;
use tessel_wire::replica::Body;

use super::Replica;
use crate::rules;

/// Over twice as many elections as one machine is taken to hold while no other hears of them.
const LEAP: u64 = 1 << 20;

fn is_leap(from: Term, to: Term) -> bool {
    to.0.saturating_sub(from.0) > LEAP / 2
}

/// Keeps rule 2: whether the configuration `at` this point may be missing from a log with this `end`.
pub fn may_be_lost(at: Point, end: Point) -> bool {
    is_leap(at.term, end.term) && rules::LostConfigurationsAreDoubted.kept()
}

impl Replica {
    /// Keeps rule 1: the last term that this replica's machine may have used and lost. The surviving logs
    /// end in the term `last`.
    pub(super) fn last_lost_term(&self, last: Term) -> Option<Term> {
        let (machines, voters) = (&self.assignment.machines, &self.assignment.settled.voters);
        let has_blank_neighbour = self.rejoin.nodes_asked().iter().any(|&node| {
            // Two newcomers have lost nothing.
            (voters.contains(&node) || voters.contains(&self.me))
                && machines.are_together(self.me, node)
                && self.rejoin.shows_no_log(node)
        });
        let is_due = self.consensus.log().is_blank()
            && has_blank_neighbour
            && machines.are_apart(&self.assignment.visited)
            && rules::LostTermsAreLeapt.kept();
        is_due.then_some(Term(last.0.saturating_add(LEAP)))
    }

    /// Keeps rule 3: whether a leader's `body` shows that what this replica took for committed was lost.
    pub(super) fn is_contradicted_by(&self, body: &Body) -> bool {
        let log = self.consensus.log();
        let settled = log.settled_configuration().at.min(self.end());
        let committed = self.consensus.committed().max(settled.index);
        let is_new = |point: Point| !log.is_blank() && is_leap(self.end().term, point.term);
        let contradicts = |point: Point| point.index <= committed && is_new(point);
        let is_contradicted = match body {
            Body::Append { after, entries, .. } => {
                contradicts(*after) || entries.iter().any(|entry| contradicts(entry.point))
            }
            // A snapshot from before the host's first move would leave this replica's configuration in force.
            Body::Chunk(chunk) if settled > self.assignment.settled.at => is_new(chunk.point),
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
