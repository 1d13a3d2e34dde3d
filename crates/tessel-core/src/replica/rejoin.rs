//! Coming back. A copy cannot tell from its own disk whether that disk is old, so after every start
//! it assumes that it has forgotten votes and entries.
//!
//! Whatever it promised, it promised to another copy. So it asks them all, and takes no part until
//! all have answered. Then:
//!
//! - it takes on the highest term it heard, as if it had already voted in it;
//! - it backs no one whose log is behind the furthest end it heard, its **floor**;
//! - once its own log reaches the floor, Raft's usual rule for votes says as much, and it is done.
//!
//! The floor may be an entry that was never flushed and is now lost, which no one can ever reach. So
//! the copy keeps asking. Any answer given since its start covers all that it forgot, and it keeps
//! each peer's lowest: the floor can fall, and never runs away under load.

use std::collections::BTreeMap;

use tessel_wire::log::Point;
use tessel_wire::replica::Life;
use tessel_wire::status::Role;
use tessel_wire::{NodeId, Term};

use super::{Replica, codec};
use crate::rules::Rule;

/// See the [module](self).
pub struct Rejoin {
    phase: Phase,
    answers: BTreeMap<NodeId, Answer>,
    term: Term,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Asking,
    Behind,
    CaughtUp,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Answer {
    Awaited,
    /// By an operator.
    Waived,
    End(Point),
}

impl Answer {
    fn end(self) -> Point {
        if let Self::End(end) = self { end } else { Point::default() }
    }
}

impl Rejoin {
    pub fn new(others: impl Iterator<Item = NodeId>) -> Self {
        let answers = others.map(|node| (node, Answer::Awaited)).collect();
        Self { phase: Phase::Asking, answers, term: Term(1) }
    }

    pub fn has_joined(&self) -> bool {
        self.phase != Phase::Asking
    }

    /// Whether this copy may back one whose log ends at `end`, which may be itself.
    pub fn may_back(&self, end: Point) -> bool {
        match self.phase {
            Phase::Asking => false,
            Phase::Behind => end >= self.floor() || !Rule::BackNoOneBehind.kept(),
            Phase::CaughtUp => true,
        }
    }

    /// Notes where this copy's own log now ends.
    pub fn observe(&mut self, end: Point) {
        if self.phase == Phase::Behind && end.index > 0 && end >= self.floor() {
            self.phase = Phase::CaughtUp;
        }
    }

    pub fn waive(&mut self, gone: NodeId) {
        self.answers.entry(gone).and_modify(|answer| *answer = Answer::Waived);
    }

    fn floor(&self) -> Point {
        self.answers.values().map(|answer| answer.end()).max().unwrap_or_default()
    }

    fn those(&self, test: impl Fn(Answer) -> bool) -> Vec<NodeId> {
        self.answers.iter().filter(|&(_, &answer)| test(answer)).map(|(&node, _)| node).collect()
    }
}

impl Replica {
    pub(super) fn ask_around(&mut self) {
        let curious = self.rejoin.phase == Phase::Behind;
        for node in self.peers.nodes() {
            if curious || !self.peers.is_linked(node) {
                self.send(node, self.peers.question(node));
            }
        }
    }

    /// If `life` is news, `node` may have restarted, and what it said before no longer counts.
    pub(super) fn meet(&mut self, node: NodeId, life: Life) {
        if self.peers.meet(node, life) {
            self.raft.msgs.retain(|message| message.to != codec::id(node));
            if Rule::LeaderForgetsAcks.kept() {
                self.forget_mirror(node);
            }
            self.doubt(node);
            self.send(node, self.peers.question(node));
        }
    }

    pub(super) fn handle_answer(&mut self, from: NodeId, term: Term, end: Point) {
        let Some(answer) = self.rejoin.answers.get_mut(&from) else { return };
        *answer = Answer::End(match *answer {
            Answer::Awaited | Answer::Waived => end,
            Answer::End(old) if Rule::AskUntilCaughtUp.kept() => old.min(end),
            Answer::End(old) => old,
        });
        self.rejoin.term = self.rejoin.term.max(term);
        self.try_to_join();
    }

    pub(super) fn try_to_join(&mut self) {
        let waiting = self.rejoin.answers.values().any(|&answer| answer == Answer::Awaited);
        if self.rejoin.has_joined() || (waiting && Rule::AskBeforeVoting.kept()) {
            return;
        }
        if Rule::NoVoteInLearntTerm.kept() {
            self.raft.become_follower(self.rejoin.term.max(self.term()).0, raft::INVALID_ID);
            // A vote for itself, in a race that it is not running, can elect no one.
            self.raft.vote = self.raft.id;
        }
        self.rejoin.phase = Phase::Behind;
        self.rejoin.observe(self.end());
        if self.me == self.copies[0] {
            self.lose_patience();
        }
    }

    pub(super) fn role_out_of_office(&self) -> Role {
        let end = self.end();
        match self.rejoin.phase {
            Phase::Asking => Role::Waiting(self.rejoin.those(|answer| answer == Answer::Awaited)),
            Phase::CaughtUp => Role::Mirror,
            Phase::Behind if self.leader().is_some() => Role::CatchingUp,
            Phase::Behind if self.rejoin.floor().index == 0 => Role::Blank,
            Phase::Behind => Role::Waiting(self.rejoin.those(|answer| answer.end() > end)),
        }
    }
}
