//! The history of what the workers did, sent and received. The promises are checked against it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tessel_base::Time;
use tessel_wire::log::Outcome;
use tessel_wire::worker::{FromWorker, Park, Parked, Reason, Request, Response, ToWorker};
use tessel_wire::*;
use tessel_worker::{Claim, Error, Later, Resolution};

use crate::clock_faults::ClockFaults;
use crate::copies::CopiedVariables;
use crate::deferred::Deferred;
use crate::model::Op;
use crate::timer_events::TimerEvent;

/// See the [module](self). Times are true times.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// Every answer that `resolve` has given, in order.
    pub resolutions: Vec<(TxId, Resolution)>,
    /// In the order they began.
    pub calls: Vec<Call>,
    /// Every commit that left a worker.
    pub commits: BTreeMap<TxId, Commit>,
    /// The commits that each node's leaders applied, in the order in which they did.
    pub applied: BTreeMap<NodeId, Vec<TxId>>,
    /// When some leader last applied a commit of each attempt.
    pub last_applied: BTreeMap<AttemptId, Time>,
    /// How many `ops` an attempt had when it first deferred an operation.
    pub deferred_after: BTreeMap<AttemptId, usize>,
    /// When an attempt's worker began to run its deferred operations itself, by asking for a read.
    pub taken_over: BTreeMap<AttemptId, Time>,
    /// The claims of jobs that attempts have deferred, each with the length of its lease.
    deferred_claims: BTreeMap<AttemptId, (Later, Duration)>,
    /// The results that the ids of commits in doubt carry, since their workers ran the operations.
    pub own_results: BTreeMap<TxId, Vec<deferred::Returned>>,
    /// What the commits of such claims came to.
    pub(crate) claim_events: BTreeMap<TxId, Vec<TimerEvent>>,
    /// Every handle that a program has kept.
    pub handles: Vec<Handle>,
    /// When each variable was deleted. No worker sees this.
    pub freed: BTreeMap<VarId, Time>,
    /// The periods in which the promises' time limits did not apply.
    pub troubles: Troubles,
    /// Those in which the only fault was a split of the nodes in two.
    pub lone_splits: Vec<std::ops::Range<Time>>,
    /// When a worker last ran.
    pub now: Time,
    /// Every priority that an attempt ran with.
    pub draws: BTreeMap<Priority, Draw>,
    /// The batch and the place of each commit that was prepared in one.
    pub members: BTreeMap<TxId, (TxId, u64)>,
    /// The pops in batches that left their queue's next item to another call.
    pub batched_pops: BTreeSet<TxId>,
    /// The order in which commits first reached a gateway. A batch applies its members in that order.
    pub arrivals: FxHashMap<TxId, usize>,
    /// When some host last had a new leader, or a node last started.
    pub elected: Time,
    /// What each attempt of the programs on timers did. The model knows nothing of those attempts.
    pub timer_events: Vec<(AttemptId, TimerEvent)>,
    /// The calls of those programs.
    pub timer_calls: BTreeSet<usize>,
    /// The order in which commits came to be accepted by all their hosts.
    pub acceptances: FxHashMap<TxId, usize>,
    /// How many hosts have prepared each transaction.
    prepares: FxHashMap<TxId, usize>,
    /// The commits on several hosts that write to no job.
    pub(crate) jobless: FxHashSet<TxId>,
    /// When each fault that could end a snapshot began or ended.
    pub upsets: Vec<Time>,
    /// Which workers' clocks have leapt ahead, when, and how far.
    pub leaps: Vec<(usize, Time, Duration)>,
    /// The wall clocks that were set while their nodes were stopped.
    pub(crate) clock_faults: ClockFaults,
    /// The nodes that have ever been short of disk or memory.
    pub filled: BTreeSet<NodeId>,
    /// Whether collections are spread anew.
    pub has_spreads: bool,
    /// What stands behind each copied variable.
    pub(crate) copied: CopiedVariables,
    /// The tables that have trees. Their own checker judges the calls on them, so only those calls' commits are noted here.
    pub(crate) trees: Vec<VarId>,
    /// In runs with trees, which workers were sent an answer by a leader that had a successor, and when.
    pub(crate) deposed_answers: Vec<(usize, Time)>,
    /// In those runs, the hosts that each worker's unanswered request reads from.
    read_from: FxHashMap<(usize, RequestId), Vec<HostId>>,
    /// The latest term in which each host has had a leader.
    terms: FxHashMap<HostId, Term>,
    /// When each worker was last sent anything.
    heard: FxHashMap<usize, Time>,
    /// The latest attempt with each priority.
    pub(crate) priorities: FxHashMap<Priority, AttemptId>,
    /// The attempts whose bodies have begun and not returned.
    running: FxHashSet<AttemptId>,
    /// The commit that each worker's unanswered request is about.
    asked: FxHashMap<(usize, RequestId), TxId>,
    /// Those of them that were last sent as the commit itself.
    sent_as_commits: FxHashSet<(usize, RequestId)>,
    /// Whether gateways keep so few stuck requests that any call may be beyond their limit. Such a call
    /// fails at once if its gateway has yet to hear that an unreachable host is back.
    pub(crate) has_few_last_chances: bool,
    /// The priority of each worker's unanswered query.
    queried: FxHashMap<(usize, RequestId), Priority>,
    /// The queries whose answers are already confirmed.
    confirmed_reads: FxHashSet<(usize, RequestId)>,
    /// Where each attempt's view started when its body returned. Its messages do not always show that.
    view_starts: FxHashMap<AttemptId, Timestamp>,
    /// The speculative values that were prefetched for attempts that have not yet begun.
    speculative_values: FxHashMap<Priority, Vec<TxId>>,
}

/// A call's place in the history, and an attempt's place in the call.
pub type AttemptId = (usize, usize);

/// A reference that a program had, from the end of the call that gave it.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Handle {
    pub worker: usize,
    pub var: VarId,
    pub from: Time,
    /// When it was dropped or its worker was killed, or [`Time::NEVER`].
    pub until: Time,
}

/// The circumstances in which a priority was drawn.
#[derive(Clone, Copy, Debug)]
pub struct Draw {
    /// Its first attempt.
    pub attempt: AttemptId,
    /// When its worker had last heard from a node, and so set its clock.
    pub heard: Time,
}

/// One call of `atomically`.
#[derive(Clone, Debug)]
pub struct Call {
    /// The worker that made it.
    pub worker: usize,
    /// When it began.
    pub began: Time,
    /// Each run of its body.
    pub attempts: Vec<Attempt>,
    /// When and how it ended, if it has.
    pub end: Option<(Time, End)>,
}

/// What a caller was told.
#[derive(Clone, Debug, PartialEq)]
pub enum End {
    /// It committed.
    Done,
    /// The body's own error.
    Failed,
    /// Nothing was applied.
    Error(Error),
    /// It gave up in mid-commit.
    InDoubt(TxId),
    /// The caller was told nothing, because it was killed or dropped the call.
    Abandoned,
}

/// One run of a body.
#[derive(Clone, Debug)]
pub struct Attempt {
    /// The reason for this run that the body was given.
    pub reason: Reason,
    /// When the body began.
    pub began: Time,
    /// What the body did and saw.
    pub ops: Vec<Op>,
    /// When the body retried, if it ended so.
    pub retried: Option<Time>,
    /// The timestamp at which it asked to have its reads confirmed.
    pub confirmed: Option<Timestamp>,
    /// What it asked to park on.
    pub parked: Vec<Parked>,
    /// The commits whose speculative values its worker was sent for it.
    pub speculative_values: Vec<TxId>,
    /// The operations that it deferred. They are in `ops` only once they have been run.
    pub deferred: Vec<(Deferred, Later)>,
    /// When its body returned, and how many `ops` it had then.
    pub returned: Option<(Time, usize)>,
    /// Whether it read a cut, which was made before its body began.
    pub is_on_cut: bool,
}

impl Attempt {
    /// What it did, if its deferred operations gave these results. The first that has none retried.
    fn ops_with(&self, results: impl IntoIterator<Item = Option<deferred::Returned>>) -> Vec<Op> {
        let mut ops = self.ops[..self.returned.map_or(self.ops.len(), |it| it.1)].to_vec();
        for ((operation, _), result) in self.deferred.iter().zip(results) {
            ops.extend(operation.ops(result.as_ref()));
            if result.is_none() {
                break;
            }
        }
        ops
    }

    /// Notes that its worker has run its deferred operations, if it has any.
    fn ran_in_place(&mut self) {
        if !self.deferred.is_empty() {
            self.ops = self.ops_with(self.deferred.iter().map(|(_, later)| later.provisional()));
        }
    }
}

/// One request to commit.
#[derive(Clone, Debug)]
pub struct Commit {
    /// The attempt whose writes it carries.
    pub attempt: AttemptId,
    /// Its participants.
    pub hosts: Vec<HostId>,
    /// When it left the worker.
    pub sent: Time,
    /// Each time that any worker was told its outcome: its timestamp, or that it will never commit.
    pub verdicts: Vec<(Time, Option<Timestamp>)>,
    /// The lowest timestamp with which some leader applied it, perhaps only ahead of its log.
    pub shown: Option<Timestamp>,
    /// All that it did, if a leader has run operations for it.
    pub evaluated: Option<Vec<Op>>,
}

impl Commit {
    /// Its position in the serial order, if a worker was told that it committed. Unless votes are logged, a new
    /// leader votes afresh, so a cross-host commit may have several timestamps. It must fit in at the lowest.
    pub fn timestamp(&self) -> Option<Timestamp> {
        self.verdicts.first()?.1?;
        self.verdicts.iter().filter_map(|(_, timestamp)| *timestamp).chain(self.shown).min()
    }

    fn show(&mut self, timestamp: Timestamp) {
        self.shown = Some(self.shown.map_or(timestamp, |earlier| earlier.min(timestamp)));
    }
}

impl Call {
    /// When it ended, or [`Time::NEVER`].
    pub fn ended(&self) -> Time {
        self.end.as_ref().map_or(Time::NEVER, |(time, _)| *time)
    }

    /// Whether it is still open, with a body that last retried.
    pub fn is_parked(&self) -> bool {
        self.end.is_none() && self.attempts.last().is_some_and(|last| last.retried.is_some())
    }
}

impl History {
    /// The attempt with this id.
    pub fn attempt(&self, (call, attempt): AttemptId) -> &Attempt {
        &self.calls[call].attempts[attempt]
    }

    /// Every attempt of every call.
    pub fn attempts(&self) -> impl Iterator<Item = (AttemptId, &Attempt)> {
        self.calls.iter().enumerate().flat_map(|(number, call)| {
            call.attempts.iter().enumerate().map(move |(nth, attempt)| ((number, nth), attempt))
        })
    }

    /// The latest attempt that has had this priority.
    pub(crate) fn attempt_with(&self, priority: Priority) -> Option<AttemptId> {
        self.priorities.get(&priority).copied()
    }

    pub(crate) fn attempt_mut(&mut self, (call, attempt): AttemptId) -> &mut Attempt {
        &mut self.calls[call].attempts[attempt]
    }

    pub(crate) fn begin_call(&mut self, worker: usize) -> usize {
        self.calls.push(Call { worker, began: self.now, attempts: Vec::new(), end: None });
        self.calls.len() - 1
    }

    pub(crate) fn begin_attempt(
        &mut self,
        call: usize,
        priority: Priority,
        reason: Reason,
    ) -> AttemptId {
        let attempts = &mut self.calls[call].attempts;
        let (ops, retried, confirmed, parked) = Default::default();
        let speculative_values = self.speculative_values.remove(&priority).unwrap_or_default();
        attempts.push(Attempt {
            reason,
            began: self.now,
            ops,
            retried,
            confirmed,
            parked,
            speculative_values,
            deferred: Vec::new(),
            returned: None,
            is_on_cut: false,
        });
        let id = (call, attempts.len() - 1);
        self.priorities.insert(priority, id);
        self.running.insert(id);
        let heard = self.heard.get(&self.calls[call].worker).copied().unwrap_or_default();
        self.draws.entry(priority).or_insert(Draw { attempt: id, heard });
        id
    }

    pub(crate) fn defer_claim(&mut self, priority: Priority, result: Later, lease: Duration) {
        self.deferred_claims.insert(self.priorities[&priority], (result, lease));
    }

    pub(crate) fn end_body(&mut self, id: AttemptId, view_start: Timestamp) {
        self.view_starts.insert(id, view_start);
        self.running.remove(&id);
        let returned = Some((self.now, self.attempt(id).ops.len()));
        self.attempt_mut(id).returned = returned;
    }

    pub(crate) fn end_call(&mut self, call: usize, end: End) {
        if let Some(last) = self.calls[call].attempts.last().filter(|_| end == End::Done) {
            let told = last.ops_with(last.deferred.iter().map(|(_, later)| later.get()));
            assert_eq!(told, last.ops, "a caller gets the results that were committed");
        }
        // A result holds the variables that it refers to.
        for (_, later) in self.calls[call].attempts.iter_mut().flat_map(|it| &mut it.deferred) {
            *later = Later::default();
        }
        for (_, (later, _)) in self.deferred_claims.range_mut((call, 0)..(call + 1, 0)) {
            *later = Later::default();
        }
        self.calls[call].end = Some((self.now, end));
    }

    pub(crate) fn killed(&mut self, worker: usize, now: Time) {
        for handle in self.handles.iter_mut().filter(|handle| handle.worker == worker) {
            handle.until = handle.until.min(now);
        }
        for call in self.calls.iter_mut().filter(|call| call.worker == worker) {
            call.end.get_or_insert((now, End::Abandoned));
        }
    }

    /// Whether workers make calls of their own, besides those for copied variables.
    fn has_errands(&self) -> bool {
        self.has_spreads || !self.trees.is_empty()
    }

    /// The library adds a copy to a copied variable by a call of its own, which changes nothing in the
    /// model, and whose outcome no program is told.
    fn note_own_call(&mut self, worker: usize, priority: Priority) {
        if !self.priorities.contains_key(&priority) {
            let call = self.begin_call(worker);
            let attempt = self.begin_attempt(call, priority, Reason::First);
            self.end_body(attempt, Timestamp::NEVER);
            self.end_call(call, End::Abandoned);
        }
    }

    pub(crate) fn sent(&mut self, worker: usize, message: &FromWorker) {
        match &message.request {
            Request::Commit { id, priority, parts } => {
                if parts.iter().any(|(_, part)| self.copied.note_extension(part))
                    || self.has_errands()
                {
                    self.note_own_call(worker, *priority);
                }
                let mut writes = parts.iter().flat_map(|(_, part)| &part.writes);
                if parts.len() > 1 && !writes.any(|it| it.may_offer_job()) {
                    self.jobless.insert(*id);
                }
                let hosts = parts.iter().map(|(host, _)| *host).collect();
                let (attempt, sent) = (self.priorities[priority], self.now);
                let commit = Commit {
                    attempt,
                    hosts,
                    sent,
                    verdicts: Vec::new(),
                    shown: None,
                    evaluated: None,
                };
                if !parts.iter().any(|(_, part)| part.has_operations()) {
                    self.attempt_mut(attempt).ran_in_place();
                    let claim =
                        self.deferred_claims.get(&attempt).and_then(|it| it.0.provisional());
                    claim.inspect(|result| self.note_claim(attempt, *id, result));
                }
                self.commits.entry(*id).or_insert(commit);
                self.sent_as_commits.insert((worker, message.id));
                self.asked.insert((worker, message.id), *id);
            }
            // A refusal of another worker's commit may only mean that its record was dropped.
            Request::Resolve { id, .. } if self.committer(*id) == Some(worker) => {
                self.sent_as_commits.remove(&(worker, message.id));
                self.asked.insert((worker, message.id), *id);
            }
            Request::Query { priority, queries, .. } => {
                if (!self.copied.is_empty() || self.has_errands())
                    && matches!(
                        queries.first(),
                        Some((_, Query::Confirm { .. } | Query::ConfirmedRead(_)))
                    )
                {
                    self.note_own_call(worker, *priority);
                }
                self.queried.insert((worker, message.id), *priority);
                if !self.trees.is_empty() {
                    let hosts = queries.iter().map(|(host, _)| *host).collect();
                    self.read_from.insert((worker, message.id), hosts);
                }
                match queries.first() {
                    Some((_, Query::Confirm { .. })) => {
                        // A host that was extended may be asked from before the view's start.
                        let id = self.priorities[priority];
                        let asked = queries.iter().map(|(_, query)| query.at()).max();
                        let start = self.view_starts.get(&id).copied();
                        self.attempt_mut(id).confirmed = asked.max(start);
                    }
                    Some((_, Query::Read { .. })) => {
                        if let Some(&id) = self.priorities.get(priority)
                            && self.deferred_after.contains_key(&id)
                            && self.attempt(id).returned.is_some()
                        {
                            self.taken_over.entry(id).or_insert(self.now);
                        }
                    }
                    Some((_, Query::ConfirmedRead(_))) => {
                        self.confirmed_reads.insert((worker, message.id));
                    }
                    _ => {}
                }
            }
            Request::Park(Park { priority, reads, .. }) => {
                // A second look parks again under a priority that no attempt has run with.
                if let Some(&attempt) = self.priorities.get(priority) {
                    let modelled =
                        |it: &Parked| Parked { key: self.copied.modelled(it.key), ..*it };
                    let reads = reads.iter().map(modelled).collect();
                    let (now, attempt) = (self.now, self.attempt_mut(attempt));
                    if !attempt.deferred.is_empty() && attempt.retried.is_none() {
                        attempt.retried = Some(now);
                        attempt.ran_in_place();
                    }
                    attempt.parked = reads;
                }
            }
            _ => {}
        }
    }

    pub(crate) fn arrived(&mut self, id: TxId) {
        let place = self.arrivals.len();
        self.arrivals.entry(id).or_insert(place);
    }

    /// The way in which this message hands back a commit, if it does.
    pub(crate) fn hand_back_in(&self, worker: usize, message: &ToWorker) -> Option<&'static str> {
        let request = (worker, message.id);
        match (&message.response, self.sent_as_commits.contains(&request)) {
            (Response::Stuck, true) => Some("handed back: an unsent commit"),
            (Response::Again, true) => Some("handed back: a commit that goes on"),
            (Response::Stuck, false) if self.asked.contains_key(&request) => {
                Some("handed back: a request for an outcome")
            }
            _ => None,
        }
    }

    fn note_if_deposed(&mut self, worker: usize, message: &ToWorker) {
        let Some(hosts) = self.read_from.remove(&(worker, message.id)) else { return };
        let Response::Answers(answers) = &message.response else { return };
        for (host, answer) in hosts.iter().zip(answers) {
            if matches!(answer, Answer::Read { term, .. } if Some(term) < self.terms.get(host)) {
                self.deposed_answers.push((worker, self.now));
            }
        }
    }

    pub(crate) fn got(&mut self, worker: usize, message: &ToWorker) {
        self.note_if_deposed(worker, message);
        self.heard.insert(worker, self.now);
        if let Some(priority) = self.queried.remove(&(worker, message.id))
            && let Response::Answers(answers) = &message.response
        {
            let seen = speculative_values_in(answers);
            let items = seen.iter().filter(|it| matches!(it, Found::SpeculativeItem { .. }));
            self.batched_pops.extend(items.filter_map(|found| found.left_by()));
            let writers = seen.iter().filter_map(|found| found.left_by());
            // A rerun's reads are fetched before it begins, unless the attempt before it retried.
            // No item is, but an attempt may pop one after its body has returned, for a deferred take.
            let has_item = seen.iter().any(|it| matches!(it, Found::SpeculativeItem { .. }));
            match self.priorities.get(&priority).filter(|id| has_item || self.running.contains(id))
            {
                Some(&id) => self.attempt_mut(id).speculative_values.extend(writers),
                None => _ = self.speculative_values.insert(priority, writers.collect()),
            }
            if self.confirmed_reads.remove(&(worker, message.id))
                && let [Answer::Read { seen, .. }] = &answers[..]
                && let Some(&id) = self.priorities.get(&priority)
            {
                let start = seen.iter().map(|seen| seen.since).max();
                self.attempt_mut(id).confirmed = start;
            }
        }
        let is_commit = self.sent_as_commits.remove(&(worker, message.id));
        let verdict = match &message.response {
            Response::Committed(timestamp) => Some(*timestamp),
            Response::Returned(returns) => Some(returns.timestamp),
            Response::Refused(Refusal::PerhapsForgotten) => return,
            Response::Refused(_) | Response::Unreachable(_) => None,
            Response::Stuck if is_commit => None,
            Response::Invalid(why) => panic!("a worker's request was invalid: {why}"),
            _ => return,
        };
        if let Some(id) = self.asked.remove(&(worker, message.id)) {
            if let Response::Returned(returns) = &message.response {
                self.evaluated(id, returns);
            }
            self.told(id, verdict);
        }
    }

    /// Notes what a worker was told of a commit, unless that commit never left its own worker.
    pub(crate) fn told(&mut self, id: TxId, verdict: Option<Timestamp>) {
        match self.commits.get_mut(&id) {
            Some(commit) => commit.verdicts.push((self.now, verdict)),
            None => assert!(verdict.is_none(), "a commit that was never sent has a timestamp"),
        }
        if let Some(Commit { attempt, evaluated: Some(ops), .. }) =
            verdict.and(self.commits.get(&id))
        {
            self.calls[attempt.0].attempts[attempt.1].ops.clone_from(ops);
        }
        verdict.inspect(|&timestamp| self.timestamp_batch_of(id, timestamp));
    }

    /// The worker that sent a commit, if one has.
    pub(crate) fn committer(&self, id: TxId) -> Option<usize> {
        self.commits.get(&id).map(|commit| self.calls[commit.attempt.0].worker)
    }

    pub(crate) fn resolved(&mut self, id: TxId, resolution: Resolution) {
        self.resolutions.push((id, resolution));
        let verdict = match resolution {
            Resolution::Committed(timestamp) => Some(timestamp),
            Resolution::NotApplied => None,
            // If it had committed, it has had a verdict since its record was dropped.
            Resolution::Forgotten => self.commits.get(&id).and_then(Commit::timestamp),
        };
        self.told(id, verdict);
    }

    /// A host drops the record of a commit that no one may have heard of. The replay needs it too.
    pub(crate) fn forgotten(&mut self, id: TxId, now: Time) {
        self.now = now;
        // A commit that no worker sent is a change to the cluster's map.
        self.told(id, self.commits.get(&id).and_then(|commit| commit.shown));
    }

    pub(crate) fn led(&mut self, host: HostId, term: Term, now: Time) {
        let latest = self.terms.entry(host).or_default();
        if term > *latest {
            (*latest, self.elected) = (term, now);
        }
    }

    pub(crate) fn recorded(&mut self, node: NodeId, id: TxId, outcome: &Outcome) {
        match outcome {
            &Outcome::Committed(timestamp) => self.shown(node, id, timestamp),
            Outcome::Returned(returns) => {
                self.evaluated(id, returns);
                self.shown(node, id, returns.timestamp)
            }
            Outcome::Holding(holding) => {
                holding.returns.iter().for_each(|returns| self.evaluated(id, returns));
                self.shown(node, id, holding.timestamp)
            }
            Outcome::Prepared(proposal) => {
                *self.prepares.entry(id).or_default() += 1;
                if self.prepares[&id] == proposal.hosts.len() {
                    proposal.member_ids().chain([id]).for_each(|id| self.accepted(id));
                }
                let members = proposal.members.iter().filter(|it| it.id != id);
                self.members.extend(members.map(|it| (it.id, (id, it.place.into()))));
            }
            Outcome::Arrived(_) | Outcome::Fenced => {}
        }
    }

    /// A batch is one commit to its hosts, so a timestamp for one member is a timestamp for them all.
    fn timestamp_batch_of(&mut self, member: TxId, timestamp: Timestamp) {
        let Some(&(batch, place)) = self.members.get(&member) else { return };
        for (id, &(_, other)) in self.members.iter().filter(|(_, it)| it.0 == batch) {
            let commit = self.commits.get_mut(id).expect("a batch member has left its worker");
            commit.show(Timestamp(timestamp.0 - place + other));
        }
    }

    fn accepted(&mut self, id: TxId) {
        let place = self.acceptances.len();
        self.acceptances.entry(id).or_insert(place);
    }

    fn shown(&mut self, node: NodeId, id: TxId, timestamp: Timestamp) {
        self.accepted(id);
        let Some(commit) = self.commits.get_mut(&id) else { return };
        self.applied.entry(node).or_default().push(id);
        self.last_applied.insert(commit.attempt, self.now);
        commit.show(timestamp);
        self.timestamp_batch_of(id, timestamp);
    }

    /// Notes the results that a leader has logged for a commit, or that a worker has been sent.
    fn evaluated(&mut self, id: TxId, returns: &deferred::Returns) {
        let results = &returns.results;
        let Some(Commit { attempt, evaluated, .. }) = self.commits.get_mut(&id) else { return };
        let attempt @ (call, nth) = *attempt;
        let ops = self.calls[call].attempts[nth].ops_with(results.iter().cloned().map(Some));
        assert_eq!(*evaluated.get_or_insert(ops.clone()), ops, "a commit is evaluated once");
        self.note_claim(attempt, id, &results[0]);
    }

    fn note_claim(&mut self, attempt: AttemptId, id: TxId, result: &deferred::Returned) {
        if let Some(&(_, lease)) = self.deferred_claims.get(&attempt) {
            let claim = Claim::of(result.clone()).expect("a job comes with a lease");
            self.claim_events.insert(id, TimerEvent::of_claim(&claim, lease).collect());
        }
    }
}

/// The answers that result from an earlier member of a batch.
fn speculative_values_in(answers: &[Answer]) -> Vec<&Found> {
    let seen = answers.iter().flat_map(|answer| match answer {
        Answer::Read { seen, .. } => &seen[..],
        _ => &[],
    });
    seen.map(|seen| &seen.found).filter(|found| found.left_by().is_some()).collect()
}

/// The periods in which a fault affected the whole cluster (`None`) or one worker.
#[derive(Clone, Debug, Default)]
pub struct Troubles(BTreeMap<Option<usize>, Vec<(Time, Time)>>);

impl Troubles {
    /// Notes whether there is trouble from `now` on.
    pub fn set(&mut self, whose: Option<usize>, troubled: bool, now: Time) {
        let spans = self.0.entry(whose).or_default();
        match spans.last_mut().filter(|(_, end)| *end == Time::NEVER) {
            Some((_, end)) if !troubled => *end = now,
            None if troubled => spans.push((now, Time::NEVER)),
            _ => {}
        }
    }

    /// The end of the first period of `length`, from `start` on, in which no fault affects
    /// `worker`.
    pub fn calm_by(&self, worker: usize, mut start: Time, length: Duration) -> Time {
        while let Some(&(_, end)) =
            self.spans(worker).find(|(from, to)| *from <= start + length && *to > start)
        {
            start = end;
        }
        start + length
    }

    /// As [`Self::calm_by`], for calm periods that add up to `length`. The first `grace` of each does not count.
    pub fn calm_in_all_by(
        &self,
        worker: usize,
        mut start: Time,
        mut length: Duration,
        grace: Duration,
    ) -> Time {
        loop {
            start = self.calm_by(worker, start, grace);
            let next = self.spans(worker).map(|span| span.0).filter(|&from| from > start).min();
            match next.filter(|&next| next <= start + length) {
                Some(next) => (start, length) = (next, length - (next - start)),
                None => return start + length,
            }
        }
    }

    fn spans(&self, worker: usize) -> impl Iterator<Item = &(Time, Time)> {
        [None, Some(worker)].into_iter().filter_map(|whose| self.0.get(&whose)).flatten()
    }

    /// Whether no fault affected `worker` between the two times.
    pub fn is_calm(&self, worker: usize, from: Time, to: Time) -> bool {
        self.calm_by(worker, from, to - from) == to
    }
}
