//! After every start, a replica assumes that it has forgotten votes and entries. This module gathers the answers, and
//! `verdict` says when they are enough.
//!
//! Every vote or acknowledgement that it gave went to another replica. So it asks them all for
//! their terms and the ends of their logs, and takes no part until all have answered. Then:
//!
//! - it adopts the highest term that it heard, as if it had already voted in that term;
//! - it votes for no candidate whose log is behind the furthest end that it heard, its **floor**;
//! - once its own log reaches the floor, Raft's usual voting rule implies the same, and it has
//!   rejoined.
//!
//! Those answers make its votes safe, but may not show every entry that it forgot. A leader keeps
//! counting its earlier acknowledgements until the question arrives, and may meanwhile commit an
//! entry with a follower that has already answered. If the leader then crashes before its own
//! flush, no answer includes that entry, and only one disk has it. So once all have answered, the
//! replica asks them all again. It does not count as caught up until it has those second answers.
//!
//! The floor may be an entry that was never flushed and is now lost, which no replica can ever
//! reach. So the replica keeps asking. Any answer from the second on covers all that the replica
//! forgot, so it keeps the lowest such answer from each peer. The floor can therefore fall, and
//! never rises under load.
//!
//! An old disk also has an old configuration. So each answer says which replicas the host has now,
//! and the replica waits for all those in the newest [`KnownReplicas`] that it hears of. That set
//! is the true one: if a newer configuration had been committed, some replica in the set would have
//! it in its log, and would have reported it. That fails if most of them have lost their logs, so the
//! replica then also waits for every node that an unfinished move has named.
//!
//! All of this assumes that the replica's earlier incarnations have stopped, and that each answer is
//! from its node's latest. `node/fencing.rs` makes that so. With a node dead, `skipping` makes
//! do with one answer less among five replicas, and `logging_out` takes that node out of its host.

use std::collections::{BTreeMap, BTreeSet};

use tessel_base::Time;
use tessel_wire::log::Point;
use tessel_wire::overrides::TERM_GAP;
use tessel_wire::replica::{Footing, Incarnation, KnownReplicas};
use tessel_wire::status::Role;
use tessel_wire::{NodeId, Term};

use super::logging_out::Stops;
use super::lost_terms;
use super::stop_marks::StopMarks;
use super::verdict::{Credentials, Knowledge, Shown, Verdict};
use crate::peers::Peers;
use crate::{Assignment, Replica, rules, timing};

/// Where a founded log starts.
pub const FIRST: Point = Point { term: Term(1), index: 1 };

/// See the [module](self).
pub struct Rejoin {
    phase: Phase,
    me: NodeId,
    /// It stands still once all have answered.
    known_replicas: KnownReplicas,
    /// The newest configuration that each other node last called committed, and that the map here does.
    vouched: BTreeMap<NodeId, Point>,
    /// The answer of each known replica except this one.
    answers: BTreeMap<NodeId, Answer>,
    waived: BTreeSet<NodeId>,
    /// Nodes that may have replicas, even if no known configuration names them.
    suspects: BTreeSet<NodeId>,
    /// Whether an override came before this replica had caught up.
    is_overridden: bool,
    term: Term,
    /// Nodes that have written to this replica without a link.
    callers: BTreeSet<NodeId>,
    credentials: Credentials,
    /// For how many ticks each node of `answers` has given none.
    silent_ticks: BTreeMap<NodeId, usize>,
    /// The nodes whose last answers, until all had answered, knew of fewer than five voters.
    unaware_of_five: BTreeSet<NodeId>,
    has_skipped: bool,
    /// The sender and term of the last heartbeat that came while this replica was asking, and how many of that term have.
    heartbeats: (NodeId, Term, usize),
    /// What each node's latest answer showed.
    shown: BTreeMap<NodeId, Shown>,
    /// Whether more logs were lost after this replica joined, and before it caught up, than its host can spare.
    risks_loss: bool,
    /// The nodes with a later run that some linked peer may not have been told of.
    pub(super) unannounced: BTreeSet<NodeId>,
    /// The node that the host was made for, while no run of it is known.
    pub(super) unstarted: Option<NodeId>,
    pub(super) stops: Stops,
    pub(super) stop_marks: StopMarks,
    /// See `lost_terms`.
    pub(super) has_lost_commits: bool,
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
    /// An operator has said not to wait for this replica.
    Waived,
    /// An answer that was given before all the others had answered.
    First(Point),
    End(Point),
}

impl Answer {
    fn end(self) -> Point {
        if let Self::First(end) | Self::End(end) = self { end } else { Point::default() }
    }
}

impl Rejoin {
    pub fn new(me: NodeId, known_replicas: KnownReplicas) -> Self {
        let answers = known_replicas.nodes.iter().filter(|&&node| node != me);
        let answers = answers.map(|&node| (node, Answer::Awaited)).collect();
        Self {
            phase: Phase::Asking,
            me,
            known_replicas,
            vouched: BTreeMap::new(),
            answers,
            waived: BTreeSet::new(),
            suspects: BTreeSet::new(),
            is_overridden: false,
            term: Term(1),
            callers: BTreeSet::new(),
            credentials: Credentials::IN_PLACE,
            silent_ticks: BTreeMap::new(),
            unaware_of_five: BTreeSet::new(),
            has_skipped: false,
            heartbeats: Default::default(),
            shown: BTreeMap::new(),
            risks_loss: false,
            unannounced: BTreeSet::new(),
            unstarted: None,
            stops: Stops::default(),
            stop_marks: StopMarks::default(),
            has_lost_commits: false,
        }
    }

    pub fn hear_of(&mut self, from: NodeId, known_replicas: KnownReplicas) {
        self.vouched.insert(from, known_replicas.since);
        if !self.is_asking() || !rules::AskCurrentReplicas.kept() {
            return;
        }
        match known_replicas.has_five {
            true => self.unaware_of_five.remove(&from),
            false => self.unaware_of_five.insert(from),
        };
        // A node that was skipped is awaited again below, since this news may forbid skipping it.
        self.has_skipped = false;
        self.known_replicas.merge(known_replicas);
        let nodes = &self.known_replicas.nodes | &self.suspects;
        self.answers.retain(|node, _| nodes.contains(node));
        for node in nodes.into_iter().filter(|&node| node != self.me) {
            let answer = if self.waived.contains(&node) { Answer::Waived } else { Answer::Awaited };
            self.answers.entry(node).or_insert(answer);
        }
    }

    /// Whether some replica has yet to answer, and this replica still wants it to.
    pub fn is_asking(&self) -> bool {
        self.phase == Phase::Asking
    }

    pub fn has_joined(&self) -> bool {
        !self.is_asking()
    }

    /// Whether this replica may vote for a candidate, perhaps itself, whose log ends at `end`.
    pub fn may_back(&self, end: Point) -> bool {
        match self.phase {
            Phase::Asking => false,
            Phase::Behind if self.risks_loss => false,
            Phase::Behind => end >= self.floor() || !rules::BackNoOneBehind.kept(),
            Phase::CaughtUp => true,
        }
    }

    pub fn waive(&mut self, gone: NodeId) {
        self.waived.insert(gone);
        self.answers.entry(gone).and_modify(|answer| *answer = Answer::Waived);
    }

    /// What `node` has shown, in the answer that counts now.
    pub fn shown(&self, node: NodeId) -> Shown {
        match self.answers.get(&node) {
            None | Some(Answer::Awaited) => Shown::Nothing,
            Some(Answer::Waived) => Shown::Excused,
            Some(Answer::First(_) | Answer::End(_)) => self.shown[&node],
        }
    }

    pub fn footing(&self) -> Footing {
        match self.phase {
            Phase::CaughtUp => Footing::Current,
            _ if self.credentials.is_rebuilding => Footing::Rebuilding,
            _ => Footing::Unchecked,
        }
    }

    pub fn is_waived(&self, node: NodeId) -> bool {
        self.waived.contains(&node)
    }

    /// The nodes of the newest configurations that this replica heard of before it joined.
    pub fn nodes_asked(&self) -> &BTreeSet<NodeId> {
        &self.known_replicas.nodes
    }

    pub fn tick(&mut self) {
        if self.phase != Phase::CaughtUp {
            self.answers.keys().for_each(|&node| *self.silent_ticks.entry(node).or_default() += 1);
        }
    }

    /// The one node that has long been silent, if the host is large enough to do without it.
    /// It may have answered before it fell silent, and so set a floor that no one reaches.
    pub fn skippable(&self) -> Option<NodeId> {
        let is_first = !self.has_skipped && self.waived.is_empty();
        if self.phase == Phase::CaughtUp || (!is_first && rules::OnlyOneIsSkipped.kept()) {
            return None;
        }
        let is_silent = |node: &NodeId| self.silent_ticks.get(node) >= Some(&timing::SKIP_TICKS);
        let awaited = self.those(|answer| answer == Answer::Awaited);
        let silent = awaited.iter().chain(self.answers.keys()).copied().find(is_silent)?;
        let heard = BTreeSet::from_iter(self.answers.keys().copied().filter(|&it| it != silent));
        let has_five = self.known_replicas.has_five && heard.is_disjoint(&self.unaware_of_five);
        let is_alone = awaited.iter().all(|&node| node == silent);
        ((has_five || !rules::SkipNeedsFiveVoters.kept())
            && (is_alone || !rules::OnlyOneIsSkipped.kept()))
        .then_some(silent)
    }

    pub fn has_long_awaited(&self, node: NodeId) -> bool {
        self.answers.get(&node) == Some(&Answer::Awaited)
            && self.silent_ticks.get(&node) >= Some(&timing::SKIP_TICKS)
    }

    /// Goes on as if `node` had never been asked.
    pub fn skip(&mut self, node: NodeId) {
        self.answers.remove(&node);
        self.has_skipped = true;
    }

    pub fn has_skipped(&self) -> bool {
        self.has_skipped
    }

    fn floor(&self) -> Point {
        // The newest configuration may be one that only a waived replica had, or one that a lone
        // replica has lost.
        let is_waived = |&answer: &Answer| answer == Answer::Waived;
        let may_be_lost = self.answers.is_empty() || self.answers.values().any(is_waived);
        self.furthest_end().max(if may_be_lost {
            Point::default()
        } else {
            // Or one machine may have committed it alone, and then lost its disks.
            self.known_replicas.since.min(self.vouched.values().copied().max().unwrap_or_default())
        })
    }

    pub fn furthest_end(&self) -> Point {
        self.answers.values().map(|answer| answer.end()).max().unwrap_or_default()
    }

    fn those(&self, test: impl Fn(Answer) -> bool) -> Vec<NodeId> {
        self.answers.iter().filter(|&(_, &answer)| test(answer)).map(|(&node, _)| node).collect()
    }
}

impl Replica {
    /// Whether all have answered this replica, so that it may have voted.
    pub fn has_joined(&self) -> bool {
        self.rejoin.has_joined()
    }

    /// Whether this replica has joined others, or would if its node's claim were confirmed.
    pub fn is_accepted(&self) -> bool {
        self.has_peers() && (self.has_joined() || self.may_take_part())
    }

    /// Uses what the node has established about its run from now on.
    pub fn set_credentials(&mut self, credentials: Credentials) {
        if std::mem::replace(&mut self.rejoin.credentials, credentials) != credentials {
            self.try_to_join();
        }
    }

    /// Whether this replica's disk has all that its node may have forgotten.
    pub fn is_rebuilt(&self) -> bool {
        self.rejoin.phase == Phase::CaughtUp
            && self.consensus.flushed() >= self.rejoin.floor().index.min(self.end().index)
    }

    /// Whether some other replica has answered this one, or it has no other.
    pub fn has_an_answer(&self) -> bool {
        let has_answered = |answer| matches!(answer, Answer::First(_) | Answer::End(_));
        self.rejoin.answers.is_empty() || !self.rejoin.those(has_answered).is_empty()
    }

    /// Whether this replica's configuration names any other.
    pub fn has_peers(&self) -> bool {
        self.configuration().nodes().any(|node| node != self.me)
    }

    /// Notes that `node` has a later run than the one that may have answered. If this replica has
    /// joined, that run has yet to ask it, and so started afterwards.
    fn forget_answer(&mut self, node: NodeId) {
        if self.rejoin.is_asking() {
            let is_waived = self.rejoin.is_waived(node);
            let answer = if is_waived { Answer::Waived } else { Answer::Awaited };
            self.rejoin.answers.entry(node).and_modify(|it| *it = answer);
            self.rejoin.stop_marks.forget_answer(node);
        }
    }

    /// Notes that `node` has a later run, and stops talking to the earlier one.
    pub fn note_later_run(&mut self, node: NodeId) {
        self.forget_answer(node);
        self.follower(node).into_iter().for_each(|follower| follower.pace.note_restart());
        if self.configuration().names(node) || self.assignment.visited.contains(&node) {
            self.peers.forget_briefings();
        }
        if rules::LaterRunsTakeLinksDown.kept() {
            self.peers.unlink(node);
        }
        self.rejoin.stops.forget(node);
        self.rejoin
            .unstarted
            .take_if(|it| *it == node && rules::OnlyUnstartedJoinersAreSkipped.kept());
        self.discount_earlier_run(node);
        self.rejoin.unannounced.insert(node);
        self.announce_runs();
    }

    /// Becomes a new incarnation that no one has answered. The replica must not have taken part with
    /// any other.
    pub fn ask_afresh(&mut self, seed: u64, now: Time) {
        self.peers = Peers::new(seed, self.me);
        self.rejoin.those(|_| true).into_iter().for_each(|node| self.forget_answer(node));
        self.rejoin.stop_marks.forget_answers();
        self.next_tick = now;
    }

    /// Notes whether this replica's own log has caught up.
    pub(crate) fn observe_own_log(&mut self) {
        if self.rejoin.phase != Phase::Behind || self.rejoin.risks_loss {
            return;
        }
        // A replica that has since been removed may never answer again, and no longer counts.
        let is_unconfirmed =
            |node| matches!(self.rejoin.answers.get(&node), Some(Answer::First(_)));
        let is_confirmed = !self.configuration().nodes().any(is_unconfirmed);
        let end = self.end();
        if end.index > 0 && end >= self.rejoin.floor() && is_confirmed {
            self.rejoin.phase = Phase::CaughtUp;
        }
    }

    pub(crate) fn ask_around(&mut self) {
        let mut nodes = std::mem::take(&mut self.rejoin.callers);
        let acquainted = self.configuration().nodes().chain(self.wanted().iter().copied());
        nodes.extend(acquainted.filter(|&node| node != self.me && self.peers.owes_answer(node)));
        if self.rejoin.phase != Phase::CaughtUp {
            nodes.extend(self.rejoin.answers.keys());
        }
        if self.rejoin.is_asking() {
            nodes.extend(self.knowledge().unheard_outsiders());
        }
        for node in nodes {
            self.send(node, self.peers.question(node));
        }
    }

    /// Notes that `node` leads. That shows it to be current.
    pub(crate) fn note_leading(&mut self, node: NodeId, term: Term) {
        if self.rejoin.is_asking() {
            let (_, last, count) = self.rejoin.heartbeats;
            self.rejoin.heartbeats = (node, term, if term == last { count + 1 } else { 1 });
        }
        if self.rejoin.phase != Phase::CaughtUp && self.rejoin.shown(node) == Shown::Unchecked {
            self.rejoin.shown.insert(node, Shown::Current);
            self.try_to_join();
        }
    }

    /// Asks `node` too. It may be a leader that this replica has never heard of, and that knows an
    /// earlier incarnation of it.
    pub(crate) fn call_back(&mut self, node: NodeId, now: Time) {
        if self.peers.owes_answer(node) {
            self.rejoin.callers.insert(node);
            self.next_tick = self.next_tick.min(now + timing::HEARTBEAT);
        }
    }

    /// The host's replicas, according to this replica's log and its map.
    pub fn known_replicas(&self) -> KnownReplicas {
        self.assignment.known_with(self.consensus.log())
    }

    /// If `incarnation` is new, `node` may have restarted, so its earlier answers no longer count.
    pub(crate) fn meet(&mut self, node: NodeId, incarnation: Incarnation) {
        if self.peers.meet(node, incarnation) {
            let was_current = self.rejoin.shown.get_mut(&node).filter(|it| **it == Shown::Current);
            was_current.into_iter().for_each(|shown| *shown = Shown::Unchecked);
            self.consensus.retain_messages(|to| to != node);
            if rules::LeaderForgetsAcks.kept() {
                self.forget_follower(node);
            }
            self.checker.note_restart(node);
            self.doubt(node);
            self.send(node, self.peers.question(node));
        }
    }

    pub(crate) fn handle_answer(
        &mut self,
        from: NodeId,
        term: Term,
        end: Point,
        mut known_replicas: KnownReplicas,
    ) {
        if end == Point::default() {
            self.checker.note_blank(from);
        }
        self.rejoin.silent_ticks.remove(&from);
        self.rejoin.stop_marks.note_answer(from, known_replicas.is_marked);
        // An incarnation that has led stays current, though its answers may be unable to say so.
        if self.rejoin.shown.get(&from) != Some(&Shown::Current) {
            self.rejoin.shown.insert(from, Shown::of(known_replicas.footing, end.index));
        }
        let since = known_replicas.since;
        if lost_terms::may_be_lost(self.rejoin.known_replicas.since, term) {
            known_replicas.since = since.max(self.rejoin.known_replicas.since);
        }
        self.rejoin.hear_of(from, known_replicas);
        // The peer has not vouched for a configuration that may be lost, so that must set no floor.
        self.rejoin.vouched.insert(from, since);
        let is_first = self.rejoin.is_asking() && rules::AskAgainOnceAllHaveAnswered.kept();
        let Some(answer) = self.rejoin.answers.get_mut(&from) else { return self.try_to_join() };
        *answer = match *answer {
            _ if is_first => Answer::First(end),
            Answer::Awaited | Answer::Waived | Answer::First(_) => Answer::End(end),
            Answer::End(old) if rules::AskUntilCaughtUp.kept() => Answer::End(old.min(end)),
            Answer::End(old) => Answer::End(old),
        };
        self.rejoin.term = self.rejoin.term.max(term);
        self.try_to_join();
    }

    pub(crate) fn knowledge(&self) -> Knowledge<'_> {
        let (rejoin, (leader, _, heartbeats)) = (&self.rejoin, self.rejoin.heartbeats);
        let has_steady_leader = heartbeats >= timing::STEADY_LEADER_TICKS;
        Knowledge {
            me: self.me,
            own: Shown::of(rejoin.footing(), self.end().index),
            credentials: rejoin.credentials,
            known: &rejoin.known_replicas,
            assignment: &self.assignment,
            others: rejoin.answers.keys().map(|&node| (node, rejoin.shown(node))).collect(),
            waived: &rejoin.waived,
            marks: self.marks(rejoin.term, rejoin.known_replicas.since <= self.end()),
            is_done_without: has_steady_leader
                && rejoin.is_asking()
                && rejoin.shown(leader) == Shown::Current
                && rules::SteadyLeaderAdmitsLostLogs.kept(),
        }
    }

    fn may_take_part(&self) -> bool {
        self.knowledge().verdict() == Verdict::TakePart
    }

    pub(crate) fn try_to_join(&mut self) {
        self.widen_search_if_majority_is_lost();
        self.join_if_able();
        self.watch_for_loss();
    }

    /// Has a restarted replica wait for every node that may have a replica, if most of the settled
    /// replicas have no log. Those may have been the only ones to know that a move's target had a vote.
    fn widen_search_if_majority_is_lost(&mut self) {
        let Assignment { settled, visited, .. } = &self.assignment;
        let has_no_log = |&&node: &&NodeId| match self.rejoin.answers.get(&node) {
            Some(&answer) => answer != Answer::Awaited && answer.end().index == 0,
            None => node == self.me && self.consensus.log().is_blank(),
        };
        if self.rejoin.is_asking()
            && settled.voters.iter().filter(has_no_log).count() > (settled.voters.len() / 2).max(1)
            && rules::LostMajorityAsksAllVisited.kept()
        {
            self.rejoin.suspects = visited.iter().copied().collect();
            self.rejoin.hear_of(self.me, settled.into());
        }
    }

    /// A replica that has joined still depends on the others' logs until it has caught up. A leader that has
    /// kept running makes up for them all, once this log reaches its term, since it has every committed entry.
    fn watch_for_loss(&mut self) {
        let is_led = self.leader().is_some_and(|it| self.rejoin.shown(it) == Shown::Current)
            && self.end().term == self.term()
            && rules::LeaderMakesUpForLostLogs.kept();
        self.rejoin.risks_loss =
            self.rejoin.phase == Phase::Behind && !is_led && self.knowledge().risks_loss();
        if self.rejoin.risks_loss {
            // The lost folder may yet come back, and its answer must then raise the floor again.
            for answer in self.rejoin.answers.values_mut() {
                if let Answer::End(end) = *answer {
                    *answer = Answer::First(end);
                }
            }
        }
    }

    pub(crate) fn join_if_able(&mut self) {
        let is_known = self.rejoin.credentials.is_confirmed && !self.assignment.is_misplaced;
        let may_join = || self.may_take_part() && (is_known || !self.has_peers());
        if !self.rejoin.is_asking() || (!may_join() && rules::AskBeforeVoting.kept()) {
            return;
        }
        if self.rejoin.is_overridden {
            self.skip_terms();
        } else if !rules::OnlyOverridesLeap.kept() {
            self.leap_lost_terms();
        }
        self.start_after(self.rejoin.term);
        self.plan_skip(self.knowledge().is_in_pair());
        self.rejoin.phase = Phase::Behind;
        for node in self.rejoin.those(|answer| matches!(answer, Answer::First(_))) {
            self.peers.renew_question(node);
            self.send(node, self.peers.question(node));
        }
        self.announce_runs_on_joining();
        self.observe_own_log();
    }

    /// Makes sure that the host's log will show an override that this replica is about to be given
    /// (`host/src/overrides.rs`). A replica that has caught up can cost its host nothing.
    pub(crate) fn obey_override(&mut self) {
        self.rejoin.is_overridden |= self.rejoin.phase != Phase::CaughtUp;
        if self.rejoin.phase == Phase::Behind {
            self.skip_terms();
        }
    }

    /// Whether this replica has obeyed an override since it started.
    pub fn has_obeyed_override(&self) -> bool {
        self.rejoin.is_overridden
    }

    /// The next leader takes any such gap for an override, so nothing else may make one.
    fn skip_terms(&mut self) {
        if rules::OverridesSkipTerms.kept() {
            self.consensus.abstain(Term(self.term().max(self.rejoin.term).0 + TERM_GAP));
        }
        self.leap_lost_terms();
    }

    /// Begins to take part, in terms after the last in which this replica may have voted.
    fn start_after(&mut self, term: Term) {
        if rules::NoVoteInLearntTerm.kept() {
            let term = term.max(self.rejoin.known_replicas.since.term).max(self.term());
            self.consensus.abstain(term);
        }
        if self.me == self.configuration().voters[0] {
            self.expire_election_timer();
        }
    }

    pub(crate) fn role_as_non_leader(&self) -> Role {
        let (end, knowledge) = (self.end(), self.knowledge());
        // No word of an operator's could give the host a log.
        let is_blank = knowledge.risks_loss() && !knowledge.has_log();
        let has_answers = || !matches!(knowledge.verdict(), Verdict::Wait(_));
        match self.rejoin.phase {
            Phase::Asking | Phase::Behind if is_blank && has_answers() => Role::Blank,
            Phase::Asking if self.leader().is_some() => Role::CatchingUp,
            Phase::Asking => Role::Waiting(match knowledge.verdict() {
                Verdict::TakePart => Vec::new(),
                Verdict::Wait(nodes) => Vec::from_iter(nodes),
                Verdict::NeedsOperator { has_rival, risks_loss } => {
                    let words =
                        [has_rival.then_some(self.me), risks_loss.then_some(Role::OPERATOR)];
                    words.into_iter().flatten().collect()
                }
            }),
            Phase::CaughtUp if self.consensus.is_voter() => Role::Follower,
            Phase::CaughtUp => Role::CatchingUp,
            // It cannot stand, and so would never forget a leader that has died.
            Phase::Behind if self.leader().is_some() && !self.is_unattached() => Role::CatchingUp,
            Phase::Behind if self.rejoin.risks_loss => Role::Waiting(vec![Role::OPERATOR]),
            Phase::Behind
                if self.rejoin.furthest_end().max(end) < self.rejoin.floor().max(FIRST) =>
            {
                Role::Blank
            }
            Phase::Behind => Role::Waiting(
                self.rejoin.those(|it| it.end() > end || matches!(it, Answer::First(_))),
            ),
        }
    }
}
