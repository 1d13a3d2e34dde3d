//! Lets a pair come back from a planned stop with no operator, even on machines that have rebooted.
//!
//! Another boot may be a clone's, and the third member's answer alone does not shut the original out of a pair. That
//! knows only its partner, whose disk may go back (`pairing`). So a replica that stops cleanly, in a host that is or may
//! soon be a pair, leaves a **stop mark** in its folder: the next term, which is the last that its partner can reach alone.
//! A replica is **marked** for as long as its log has no entry of a later term.
//!
//! The invariant is that **a marked pair restarts as a host of three does**. Three rules keep it:
//!
//! 1. A restarted replica also waits for the members that are logged out if its partner is marked, or if it is marked
//!    itself and its partner has not kept running.
//! 2. A marked replica needs no operator's word on its earlier processes, if those members have all answered it and
//!    no voter has passed the mark.
//! 3. A replica that has joined skips past the mark at its partner's first message, so the next election ends the mark.
//!
//! Let A2 join B by rule 2, and take any other process A1 of its node. If A1 ran before the mark was made, then it has
//! ended or was shut out, since only a replica that has joined makes a mark. If A1 started from the marked folder, then
//! it is still marked, since B would have voted in any later term. So a run of B that has forgotten A2 takes no part with
//! A1 until C has answered, and C has saved A2. That leaves an A1 whose disk went back to before the mark. So rule 3 has
//! every replica that rejoins a pair skip a term, and B has passed the mark by the time that A1 has caught up.
//!
//! Among three that are left of five, only one partner need have voted. But if A1 has gone on, then A2's disk is the one that
//! may be old. So both partners' disks are sound, and A2 waits for both.
//!
//! The cost is that two of a pair that have both stopped cleanly need the third member, or an override. They cannot tell
//! whether clones have gone on without them. A crash leaves no mark, so a pair needs no third member after that.

use std::collections::BTreeSet;

use tessel_wire::{NodeId, Term};

use super::verdict::Marks;
use crate::Replica;
use crate::rules;

/// What a restarted replica knows of its own mark and of the others'.
#[derive(Default)]
pub struct StopMarks {
    own: Option<Term>,
    /// The nodes that have answered, and those of them that were marked.
    heard: BTreeSet<NodeId>,
    marked: BTreeSet<NodeId>,
    /// The last term that rule 3 skips.
    skipped: Term,
}

impl StopMarks {
    pub fn note_answer(&mut self, from: NodeId, is_marked: bool) {
        self.heard.insert(from);
        match is_marked {
            true => self.marked.insert(from),
            false => self.marked.remove(&from),
        };
    }

    pub fn forget_answer(&mut self, from: NodeId) {
        self.heard.remove(&from);
    }

    pub fn forget_answers(&mut self) {
        self.heard.clear();
    }
}

impl Replica {
    /// Takes the stop mark that this replica's folder has. Call this before the first message.
    pub fn set_stop_mark(&mut self, mark: Term) {
        self.rejoin.stop_marks.own = Some(mark);
    }

    /// The stop mark to leave in the folder, if this replica now stops for good.
    pub fn stop_mark(&self) -> Option<Term> {
        let may_mark = self.has_joined() && !self.is_ahead_of_map();
        match may_mark && self.may_become_pair() {
            true => Some(next(self.term().max(next(self.rejoin.stop_marks.skipped)))),
            false => self.rejoin.stop_marks.own.filter(|_| self.is_marked()),
        }
    }

    pub(crate) fn is_marked(&self) -> bool {
        self.rejoin.stop_marks.own.is_some_and(|mark| self.end().term <= mark)
    }

    /// What the rule for taking part needs, given the highest `term` and the newest configuration that were heard of.
    pub(crate) fn marks(&self, term: Term, is_newest_here: bool) -> Marks<'_> {
        let StopMarks { own, heard, marked, .. } = &self.rejoin.stop_marks;
        Marks {
            is_marked: self.is_marked(),
            is_passed: !is_newest_here || *own < Some(term),
            heard,
            marked,
        }
    }

    /// Chooses the terms that rule 3 skips. Call this on joining.
    pub(crate) fn plan_skip(&mut self, is_in_pair: bool) {
        let is_due = is_in_pair && rules::PairsSkipATerm.kept();
        let own = self.rejoin.stop_marks.own.filter(|_| self.is_marked());
        self.rejoin.stop_marks.skipped =
            own.max(is_due.then(|| next(self.term()))).unwrap_or_default();
    }

    /// Keeps rule 3. A message shows that its sender has joined, and so no longer needs its own mark to stand. A
    /// learner skips nothing, or the pair would pass the mark of a voter that has just stopped.
    pub(crate) fn skip_marked_terms(&mut self, from: NodeId, term: Term) {
        let skipped = self.rejoin.stop_marks.skipped;
        if term.max(self.term()) <= skipped
            && [from, self.me].iter().all(|node| self.configuration().voters.contains(node))
            && (self.is_marked() || self.is_short())
            && self.rejoin.nodes_asked().contains(&self.me)
        {
            self.consensus.abstain(next(skipped));
            self.expire_election_timer();
        }
    }
}

fn next(term: Term) -> Term {
    Term(term.0.saturating_add(1))
}
