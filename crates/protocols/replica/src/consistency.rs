//! The consistency check: replicas that have applied the same log must have the same state.
//!
//! The leader names the last entry of its log. Each replica clones its state as it applies that
//! entry, and another thread hashes the clone. The leader compares the digests and announces a
//! verdict. Nothing is logged, and applying an entry costs one more comparison. A check runs
//! periodically, and as soon as a restarted replica has caught up.
//!
//! A replica is **divergent** if a majority of the voters share another digest. If digests differ
//! and none has a majority, there is no way to tell which is right, so all those replicas are
//! divergent.
//!
//! - A divergent replica serves nothing, sends no snapshot and moves no replica, so its state
//!   reaches neither a client nor another disk.
//! - A divergent replica still votes and logs, because its log is as good as any. It may even be
//!   elected, since it may hold the end of the log. It then transfers the leadership to a sound
//!   replica.
//! - No snapshot replaces a divergent replica's state. A majority can be wrong, so an operator
//!   decides that.
//! - A replica stays divergent until it is emptied, or a later check finds that it agrees with the
//!   majority. Every replica remembers the verdict, so restarting the divergent one does not clear
//!   it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessel_io::Effect;
use tessel_io::disk::CheckId;
use tessel_io::disk::DiskJob;
use tessel_wire::NodeId;
use tessel_wire::consistency::{Digest, Message};
use tessel_wire::replica::Body;

use super::Replica;
use crate::timing;

/// A periodic check waits this many times as long as the last hashing took, so that checking a
/// node's three replicas costs 1% of a core. A check that follows a restart waits less.
const REST_FACTOR: u64 = 300;
const URGENT_REST_FACTOR: u64 = 10;

/// The number under which a follower passes on an earlier term's verdict. Checks start from 1.
const RELAYED: u64 = 0;

/// See the [module](self).
#[derive(Default)]
pub struct Checker {
    /// The ticks between checks. With `None`, this replica starts no check.
    period_ticks: Option<u64>,
    /// The ticks since the last check began, and how long this replica spent hashing for it.
    age_ticks: u64,
    hashing_ticks: u64,
    /// The newest check that this replica has been asked to take part in.
    own: Option<(CheckId, Stage)>,
    /// One clone is hashed at a time, which bounds the memory that clones keep.
    is_hashing: bool,
    /// The check that this replica leads, and the number of the last one.
    round: Option<Round>,
    last_number: u64,
    last_verdict: CheckId,
    divergent: BTreeSet<NodeId>,
    /// The replicas that have restarted since their last check, or that missed it.
    unchecked: BTreeSet<NodeId>,
    /// How many checks have found that this replica agrees with the majority.
    passed: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The entry at this index is yet to be applied.
    Awaiting(u64),
    Hashing,
    Done(Option<Digest>),
}

struct Round {
    id: CheckId,
    index: u64,
    awaited: BTreeSet<NodeId>,
    digests: BTreeMap<NodeId, Digest>,
}

impl Checker {
    /// Notes that `node` has restarted, so its state may differ from the one that was last hashed.
    pub fn note_restart(&mut self, node: NodeId) {
        self.unchecked.insert(node);
        if let Some(round) = &mut self.round {
            round.awaited.remove(&node);
            round.digests.remove(&node);
        }
    }

    /// Notes that `node` has no data, so whatever made it divergent is gone.
    pub fn note_blank(&mut self, node: NodeId) {
        self.divergent.remove(&node);
    }

    pub fn is_divergent(&self, node: NodeId) -> bool {
        self.divergent.contains(&node)
    }

    pub fn passed(&self) -> u64 {
        self.passed
    }

    fn has_rested(&self, factor: u64) -> bool {
        !self.is_hashing && self.age_ticks >= self.hashing_ticks * factor
    }

    fn is_due(&self) -> bool {
        self.period_ticks.is_some_and(|period| self.age_ticks >= period)
            && self.has_rested(REST_FACTOR)
    }

    fn record(&mut self, id: CheckId, node: NodeId, digest: Option<Digest>) {
        if let Some(round) = self.round.as_mut().filter(|round| round.id == id)
            && round.awaited.remove(&node)
        {
            round.digests.extend(digest.map(|digest| (node, digest)));
        }
    }
}

/// Returns the replicas that are sound, and those that are divergent. `known` are divergent already.
fn judge(
    digests: &BTreeMap<NodeId, Digest>,
    voters: &[NodeId],
    known: &BTreeSet<NodeId>,
) -> (Vec<NodeId>, Vec<NodeId>) {
    let votes = |digest| voters.iter().filter(|voter| digests.get(voter) == Some(digest)).count();
    if let Some(majority) = digests.values().find(|digest| 2 * votes(digest) > voters.len()) {
        return digests.keys().partition(|node| digests[node] == *majority);
    }
    // A replica that has already been outvoted casts no doubt on another.
    let trusted: Vec<_> = digests.keys().copied().filter(|node| !known.contains(node)).collect();
    let is_disputed = trusted.iter().any(|node| digests[node] != digests[&trusted[0]]);
    (Vec::new(), if is_disputed { trusted } else { Vec::new() })
}

impl Replica {
    /// Makes this replica, whenever it leads, compare its state with the others' this often.
    pub fn check_consistency_every(&mut self, period: Duration) {
        self.checker.period_ticks = Some(period.div_duration_f64(timing::HEARTBEAT) as u64);
    }

    pub(super) fn is_divergent(&self) -> bool {
        self.checker.is_divergent(self.me)
    }

    /// A snapshot must neither spread a divergent state nor overwrite one.
    pub(super) fn may_send_snapshot(&self, to: NodeId) -> bool {
        !self.is_divergent() && !self.checker.is_divergent(to)
    }

    pub(super) fn divergent_replicas(&self) -> Vec<NodeId> {
        self.configuration().nodes().filter(|&node| self.checker.is_divergent(node)).collect()
    }

    pub(super) fn tick_consistency(&mut self) {
        let term = self
            .leader_state
            .as_ref()
            .filter(|leader_state| leader_state.is_open)
            .map(|leader_state| leader_state.term);
        self.checker.age_ticks += 1;
        self.checker.hashing_ticks += u64::from(self.checker.is_hashing);
        self.checker.round.take_if(|round| Some(round.id.0) != term);
        if term.is_some() {
            self.start_check_if_due();
            self.ask_for_digests();
            self.conclude_if_complete();
        }
        self.repeat_verdict();
    }

    /// Whether this replica has had the verdict of a check that the current leader ran.
    fn has_current_verdict(&self) -> bool {
        self.checker.last_verdict > (self.term(), RELAYED)
    }

    /// Spreads the last verdict. A replica that restarts, or that missed a verdict, does not know
    /// which replicas are divergent. So the followers tell a new leader until it has run a check,
    /// and from then on the leader tells them.
    fn repeat_verdict(&mut self) {
        let (me, divergent) = (self.me, self.divergent_replicas());
        let Some(leader) = self.leader().filter(|_| !divergent.is_empty()) else { return };
        // A replica that an operator has emptied says so in its answer, and can then be rebuilt.
        for &node in divergent.iter().filter(|&&node| node != me) {
            self.send(node, self.peers.question(node));
        }
        let verdict =
            |check| Body::Consistency(Message::Verdict { check, sound: Vec::new(), divergent });
        match (leader == me, self.has_current_verdict()) {
            (true, true) => self.tell_all(&verdict(self.checker.last_verdict.1)),
            (false, false) => self.tell(leader, verdict(RELAYED)),
            _ => {}
        }
    }

    fn start_check_if_due(&mut self) {
        let (checker, Some(leader_state)) = (&self.checker, &self.leader_state) else { return };
        let level = leader_state.followers.iter().filter(|(_, follower)| follower.is_caught_up());
        let awaited = || level.clone().map(|(&node, _)| node).chain([self.me]);
        // What a new leader remembers or is told may predate the verdict that cleared a replica.
        let is_stale = !checker.divergent.is_empty() && !self.has_current_verdict();
        let is_urgent = checker.period_ticks.is_some()
            && (is_stale || awaited().any(|node| checker.unchecked.contains(&node)))
            && checker.has_rested(URGENT_REST_FACTOR);
        if checker.round.is_none() && (is_urgent || checker.is_due()) && awaited().count() > 1 {
            let (id, index) = ((leader_state.term, checker.last_number + 1), self.end().index);
            let round = Round { id, index, awaited: awaited().collect(), digests: BTreeMap::new() };
            (self.checker.last_number, self.checker.round) = (id.1, Some(round));
            self.take_part(id, index);
        }
    }

    /// Asks again at every tick, until each follower has answered or is silent.
    fn ask_for_digests(&mut self) {
        let (Some(round), Some(leader_state)) = (&mut self.checker.round, &self.leader_state)
        else {
            return;
        };
        let is_present = |node| leader_state.followers.get(&node).is_some_and(|it| !it.is_silent());
        round.awaited.retain(|&node| node == self.me || is_present(node));
        let ask = Body::Consistency(Message::Ask { check: round.id.1, index: round.index });
        for node in round.awaited.clone() {
            self.tell(node, ask.clone());
        }
    }

    /// A check waits for a slow follower only until the next one is due.
    fn conclude_if_complete(&mut self) {
        let is_overdue = self.checker.is_due();
        let is_complete = |round: &mut Round| round.awaited.is_empty() || is_overdue;
        let Some(Round { id, index, digests, .. }) = self.checker.round.take_if(is_complete) else {
            return;
        };
        let (sound, divergent) =
            judge(&digests, &self.configuration().voters, &self.checker.divergent);
        if divergent.iter().any(|&node| !self.checker.is_divergent(node)) {
            tracing::error!(host = %self.host, index, ?digests, "the replicas' digests differ");
        }
        let absent = self.configuration().nodes().filter(|node| !digests.contains_key(node));
        self.checker.unchecked = absent.collect();
        let verdict =
            Message::Verdict { check: id.1, sound: sound.clone(), divergent: divergent.clone() };
        self.tell_all(&Body::Consistency(verdict));
        self.accept_verdict(id, &sound, &divergent);
    }

    /// Takes in a message of the current term.
    pub(super) fn handle_consistency(&mut self, from: NodeId, message: Message) {
        let term = self.term();
        match message {
            Message::Ask { check, index } => self.take_part((term, check), index),
            Message::Answer { check, digest } => self.checker.record((term, check), from, digest),
            Message::Verdict { check, sound, divergent } => {
                self.accept_verdict((term, check), &sound, &divergent)
            }
        }
    }

    fn take_part(&mut self, id: CheckId, index: u64) {
        if self.checker.own.is_none_or(|(newest, _)| newest < id) {
            self.checker.age_ticks = 0;
            self.checker.own = Some((id, Stage::Awaiting(index)));
            self.hash_if_asked();
        }
        self.answer_if_done();
    }

    /// Starts to hash the state if a check names the entry that has just been applied. Call this
    /// after each entry.
    pub(super) fn hash_if_asked(&mut self) {
        let Some((id, Stage::Awaiting(index))) = self.checker.own else { return };
        let applied = self.consensus.applied();
        if applied == index && !self.checker.is_hashing && !self.is_shelved() {
            (self.checker.is_hashing, self.checker.hashing_ticks) = (true, 0);
            self.checker.own = Some((id, Stage::Hashing));
            let state = Box::new(self.speculative.settled_state());
            self.outbox.push(Effect::Disk(DiskJob::Digest(self.host, id, state)));
        } else if applied >= index {
            self.checker.own = Some((id, Stage::Done(None)));
        }
    }

    pub(super) fn handle_digested(&mut self, id: CheckId, digest: Digest) {
        self.checker.is_hashing = false;
        if self.checker.own == Some((id, Stage::Hashing)) {
            self.checker.own = Some((id, Stage::Done(Some(digest))));
            self.answer_if_done();
        }
    }

    fn answer_if_done(&mut self) {
        let Some((id @ (term, check), Stage::Done(digest))) = self.checker.own else { return };
        match self.leader().filter(|_| term == self.term()) {
            Some(leader) if leader == self.me => self.checker.record(id, leader, digest),
            Some(leader) => self.tell(leader, Body::Consistency(Message::Answer { check, digest })),
            None => {}
        }
    }

    fn accept_verdict(&mut self, id: CheckId, sound: &[NodeId], divergent: &[NodeId]) {
        if id < self.checker.last_verdict {
            return;
        }
        let (host, was_divergent, checker) = (self.host, self.is_divergent(), &mut self.checker);
        checker.last_verdict = id;
        checker.passed += u64::from(sound.contains(&self.me));
        checker.unchecked.retain(|node| !sound.contains(node));
        for node in sound.iter().filter(|node| checker.divergent.remove(node)) {
            tracing::info!(%host, %node, "this replica agrees with the majority again");
        }
        for node in divergent.iter().filter(|&&node| checker.divergent.insert(node)) {
            tracing::error!(%host, %node, "THIS REPLICA HAS DIVERGED, and will serve nothing");
        }
        if self.is_divergent() && !was_divergent {
            self.step_down(self.term());
        }
    }
}

#[test]
fn only_a_majority_of_the_voters_shows_a_replica_to_be_sound() {
    let nodes = |numbers: &[u32]| numbers.iter().copied().map(NodeId).collect::<Vec<_>>();
    let verdict = |digests: &[u64], known: &[u32]| {
        let digests = (1..).map(NodeId).zip(digests.iter().copied().map(Digest)).collect();
        judge(&digests, &nodes(&[1, 2, 3]), &nodes(known).into_iter().collect())
    };
    assert_eq!(verdict(&[7, 7], &[]), (nodes(&[1, 2]), vec![]));
    assert_eq!(verdict(&[8, 7, 7], &[2]), (nodes(&[2, 3]), nodes(&[1])));
    assert_eq!(verdict(&[7], &[]), (vec![], vec![]));
    assert_eq!(verdict(&[7, 8], &[]), (vec![], nodes(&[1, 2])));
    assert_eq!(verdict(&[7, 8], &[2]), (vec![], vec![]));
    // Node 4 is a learner, which may have been rebuilt from node 1.
    assert_eq!(verdict(&[7, 8, 9, 7], &[]), (vec![], nodes(&[1, 2, 3, 4])));
}
