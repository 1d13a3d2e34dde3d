//! The commit coordinator: it takes a transaction from its parts to an outcome, and then out of the
//! hosts' memory. This is part of the kernel, on which the safety promises rest.
//!
//! ```text
//! Unsent ──► Voting ──► Deciding ──► Decided ──(released by the worker)──► forgotten
//!              └──► aborted
//! InBatch ──────────► Deciding, aborted or Voting, as its batch's round goes
//! ```
//!
//! The protocol is parallel commit, as in Sinfonia and CockroachDB. A transaction is committed
//! exactly when every participant has durably voted yes. The coordinator therefore logs nothing:
//! any gateway can work out the outcome by asking the participants ([`recovery`]), and all that do
//! so agree on it. A transaction on one host is committed by that host's vote alone.
//!
//! - A [decider] is asked at most once, and only when every other participant has voted yes.
//! - A worker is told of a failure only if no prepare was sent, or a participant has said that it
//!   will never vote yes.
//! - Hosts are told to [forget](forgetting) a commit only once it is released, and every
//!   participant has durably recorded the decision.
//!
//! The coordinator passes priorities on to the hosts, but no decision here depends on one.

mod batch;
pub mod claims;
mod decider;
mod forgetting;
mod placing;
mod recovery;
mod repeats;
mod round;

use std::collections::VecDeque;
use std::sync::Arc;

use smallvec::SmallVec;
use tessel_base::{BoxedMap, Time};
use tessel_wire::activity::{Histogram, Stage};
use tessel_wire::deferred::Returns;
use tessel_wire::host::{Decision, Proposal, Request, Vote};
use tessel_wire::worker::Response;
use tessel_wire::{HostId, Part, Priority, Refusal, Timestamp, TxId, VarId};

pub use self::batch::BatchCommit;
use self::decider::ContendedQueues;
use self::forgetting::Forgetting;
use self::placing::{Held, Unplaced, placers};
use self::round::{Callers, Origin, Phase, Round, Stand};
use super::activity::CallSummary;
use super::ids::Caller;
use super::transport::{Purpose, Transport};
use crate::rules;
use crate::timing;

const CONFLICT: Response = Response::Refused(Refusal::Conflict);

/// A worker's request to commit.
#[derive(Clone, Debug)]
pub struct Commit {
    pub caller: Caller,
    pub id: TxId,
    /// The priority that the worker gave, which identifies its call.
    pub call: Priority,
    pub parts: Vec<(HostId, Part)>,
}

/// How a transaction ended, and the requests that are waiting to hear.
#[derive(Clone, Debug)]
pub enum Outcome {
    Committed {
        callers: Callers,
        response: Response,
        /// The call that has now finished, if it sent its commit to this gateway.
        call: Option<Priority>,
        /// The participants, which release that call's locks without being asked.
        hosts: Arc<[HostId]>,
    },
    Failed {
        callers: Callers,
        response: Response,
    },
}

/// What the coordinator has to tell the rest of the gateway.
#[derive(Clone, Debug)]
pub enum Event {
    Outcome(Outcome),
    /// A participant of this unsent commit is lost, so thousands may come to wait for it. The commit
    /// stays unsent until the gateway has admitted it again and calls [`Coordinator::try_prepare`].
    Held {
        caller: Caller,
        hosts: Arc<[HostId]>,
        lost: HostId,
    },
}

/// Counts of the commits that workers sent to this gateway, for an operator.
#[derive(Clone, Debug, Default)]
pub struct Stats {
    pub commits: u64,
    pub conflicts: u64,
    pub latency: Histogram,
}

/// See the [module](self). After each call that takes the transport, drain [`Self::next_event`].
#[derive(Clone, Debug, Default)]
pub struct Coordinator {
    rounds: BoxedMap<TxId, Round>,
    /// The rounds in [`Phase::Unsent`] that are not [held](Event::Held), and when they were last checked.
    unsent: Vec<TxId>,
    unsent_checked: Time,
    /// The claims that await an item, oldest first, each with when its host is overdue.
    awaiting: VecDeque<(Time, TxId)>,
    /// The rounds that recover a transaction for a participant. Some may have ended.
    recoveries: Vec<TxId>,
    /// The commit decisions that are to be sent once their outcomes have been reported.
    decisions: VecDeque<(TxId, Request, Arc<[HostId]>)>,
    unplaced: Unplaced,
    forgetting: Forgetting,
    pub queues: ContendedQueues,
    events: VecDeque<Event>,
    stats: Stats,
}

impl Coordinator {
    pub fn len(&self) -> usize {
        self.rounds.len()
    }

    pub fn has_round(&self, id: TxId) -> bool {
        self.rounds.contains_key(&id)
    }

    pub fn round(&self, id: TxId) -> Option<&Round> {
        self.rounds.get(&id)
    }

    pub fn stats(&self) -> &Stats {
        &self.stats
    }

    /// Whether the coordinator has nothing left to send to any host. Releases that have not arrived
    /// do not count, since a worker can send them through any gateway.
    pub fn is_idle(&self) -> bool {
        let mut phases = self.rounds.values().map(|round| &round.phase);
        phases.all(|phase| matches!(phase, Phase::Decided { .. })) && self.forgetting.is_sent()
    }

    /// The calls whose commits are under way.
    pub fn summaries(&self) -> impl Iterator<Item = CallSummary<'_>> {
        self.rounds.values().filter_map(|Round { hosts, callers, origin, .. }| {
            let &Origin::Call { priority, since } = origin else { return None };
            let conn = callers.first().map(|caller| caller.conn);
            Some(CallSummary { priority, conn, since, attempt: 1, stage: Stage::Committing, hosts })
        })
    }

    /// Begins a commit that has no round yet. Its prepares carry `priority`.
    pub fn commit(
        &mut self,
        commit: Commit,
        priority: Priority,
        transport: &mut Transport,
        now: Time,
    ) {
        let Commit { caller, id, call, parts } = commit;
        let hosts: Arc<[_]> = parts.iter().map(|(host, _)| *host).collect();
        let operating = parts.iter().position(|(_, part)| part.has_operations());
        let decider = operating.filter(|_| parts.len() > 1).or_else(|| self.queues.decider(&parts));
        let claim = operating.and_then(|at| parts[at].1.claim());
        claim.inspect(|take| self.queues.note_claim(take));
        let stand = if claim.is_some() { Stand::Unasked } else { Stand::Never };
        let others = if parts.len() > 1 { &parts[..] } else { &[] };
        let placers = placers(others.iter().map(|it| (it.0, &it.1)));
        let (mut proposals, mut storing) = (SmallVec::with_capacity(parts.len()), SmallVec::new());
        for (_, part) in parts {
            let (hosts, members) = (hosts.to_vec(), Vec::new());
            let proposal = Arc::new(Proposal { id, priority, hosts, part, members });
            if proposal.part.may_store_refs() {
                storing.push(proposal.clone());
            }
            proposals.push(proposal);
        }
        let round = Round::of_call(caller, call, hosts, Phase::Unsent { proposals, decider }, now);
        let earlier = self.rounds.insert(id, Round { storing, stand, placers, ..round });
        assert!(earlier.is_none(), "a transaction that has a round is not prepared again");
        match operating {
            Some(_) => self.send_operations(id, transport, now),
            None => self.try_prepare(id, transport, now),
        }
    }

    /// The variables named by the parts that store references, in the commits whose outcome is not known yet.
    /// The references alone would not do, since a part may arm a timer, which makes the timer a root.
    pub fn undecided_refs(&self) -> impl Iterator<Item = VarId> {
        self.rounds.values().flat_map(|round| &round.storing).flat_map(|it| it.part.used())
    }

    /// As [`Self::on_vote`], for a participant that has committed a transaction with these results.
    pub fn on_returned(
        &mut self,
        (id, host): (TxId, HostId),
        returns: Arc<Returns>,
        transport: &mut Transport,
        now: Time,
    ) {
        if let Some(round @ Round { phase: Phase::Voting { .. }, .. }) = self.rounds.get_mut(&id) {
            round.placers.retain(|it| *it != host);
            let timestamp = round.returns.insert(returns).timestamp;
            self.succeed(id, timestamp, transport, now);
        }
    }

    /// Counts a participant's answer to a prepare or to a status query.
    pub fn on_vote(
        &mut self,
        (id, host): (TxId, HostId),
        vote: Vote,
        transport: &mut Transport,
        now: Time,
    ) {
        let Some(Round {
            phase: Phase::Voting { missing, timestamp, last },
            requests,
            placers,
            ..
        }) = self.rounds.get_mut(&id)
        else {
            if let Vote::No(refusal) = vote {
                self.on_awaited(id, Some(refusal), transport, now);
            }
            return;
        };
        if let Vote::YesWithoutJobs(_) | Vote::Committed(_) = vote {
            placers.retain(|it| *it != host);
        }
        match vote {
            Vote::Yes(proposed) | Vote::YesWithoutJobs(proposed) => {
                assert!(*missing > usize::from(last.is_some()), "a decider votes only when asked");
                (*missing, *timestamp) = (*missing - 1, proposed.max(*timestamp));
                if let Some((host, proposal)) = last.take_if(|_| *missing == 1) {
                    let request = Request::CommitLast(proposal, *timestamp);
                    requests.push(transport.ask(host, request, Purpose::Vote(id), now));
                } else if let (0, timestamp) = (*missing, *timestamp) {
                    self.succeed(id, timestamp, transport, now);
                }
            }
            Vote::Committed(timestamp) => self.succeed(id, timestamp, transport, now),
            Vote::No(refusal) => {
                self.fail(id, Some(Decision::Refused), Response::Refused(refusal), transport, now)
            }
            Vote::Absent => self.fail(id, Some(Decision::Absent), CONFLICT, transport, now),
            Vote::PerhapsForgotten => {
                let response = Response::Refused(Refusal::PerhapsForgotten);
                self.fail(id, Some(Decision::Absent), response, transport, now)
            }
        }
    }

    pub fn poll(&mut self, transport: &mut Transport, now: Time) {
        if now >= self.unsent_checked + timing::SWEEP_INTERVAL {
            self.unsent_checked = now;
            for id in std::mem::take(&mut self.unsent) {
                self.try_prepare(id, transport, now);
            }
        }
        self.poll_awaiting(transport, now);
        self.poll_forgetting(transport, now);
    }

    /// Fails a commit with `response`, unless it may have been sent. Returns whether it did.
    pub fn hand_back(
        &mut self,
        id: TxId,
        response: Response,
        transport: &mut Transport,
        now: Time,
    ) -> bool {
        let is_unsent =
            matches!(self.rounds.get(&id), Some(Round { phase: Phase::Unsent { .. }, .. }));
        if is_unsent {
            self.fail(id, None, response, transport, now);
        }
        is_unsent
    }

    pub fn next_timer(&self) -> Time {
        let check = (!self.unsent.is_empty()).then(|| self.unsent_checked + timing::SWEEP_INTERVAL);
        let overdue = self.awaiting.front().map_or(Time::NEVER, |&(at, _)| at);
        check.unwrap_or(Time::NEVER).min(overdue).min(self.forgetting.next_timer())
    }

    /// Returns the next event. Once none is left, sends the decisions of the commits just reported.
    ///
    /// The clock reaches a commit's timestamp before the commit is reported, so whatever its worker
    /// does next is ordered after it.
    #[inline]
    pub fn next_event(&mut self, transport: &mut Transport, now: Time) -> Option<Event> {
        if let Some(event) = self.events.pop_front() {
            if let Event::Outcome(Outcome::Committed { response, .. }) = &event
                && let Some(timestamp) = response.committed_at()
            {
                transport.clock.observe(timestamp, now);
            }
            return Some(event);
        }
        if !self.decisions.is_empty() {
            self.send_decisions(transport, now);
        }
        None
    }

    #[inline(never)]
    fn send_decisions(&mut self, transport: &mut Transport, now: Time) {
        while let Some((id, decide, hosts)) = self.decisions.pop_front() {
            for &host in hosts.iter() {
                let is_awaited = self.unplaced.awaits(id, host);
                let purpose = if is_awaited { Purpose::Place(id) } else { Purpose::Decide(id) };
                transport.ask(host, decide.clone(), purpose, now);
            }
        }
    }

    /// Sends an unsent round's prepares, unless a participant seems to be down. Prepares sent then
    /// would leave intents on the other participants until the missing one came back.
    pub fn try_prepare(&mut self, id: TxId, transport: &mut Transport, now: Time) {
        let Some(round) = self.rounds.get_mut(&id) else { return };
        let Phase::Unsent { .. } = round.phase else { return };
        let down: Vec<_> =
            round.hosts.iter().filter(|&&host| !transport.is_sound(host, now)).collect();
        if down.is_empty() {
            return round.send_prepares(id, transport, now);
        }
        let lost = down.into_iter().copied().find(|&host| transport.is_lost(host, now));
        let lost = lost.filter(|_| rules::HeldCommitsAwaitAdmission.kept());
        match (lost, &round.origin, &round.callers[..]) {
            (Some(lost), Origin::Call { .. }, &[caller]) => {
                self.events.push_back(Event::Held { caller, hosts: round.hosts.clone(), lost })
            }
            _ => self.unsent.push(id),
        }
    }

    /// The votes show that the transaction is committed. No worker releases a batch, so a batch
    /// counts as released from the start.
    fn succeed(&mut self, id: TxId, timestamp: Timestamp, transport: &mut Transport, now: Time) {
        let is_batch = matches!(self.rounds[&id].origin, Origin::Batch { .. });
        self.decide(id, timestamp, is_batch || !rules::RememberForWorker.kept(), transport, now);
    }

    /// Reports a commit, and queues its decision. The worker waits for the decision only if it [places a job](placing).
    fn decide(
        &mut self,
        id: TxId,
        timestamp: Timestamp,
        released: bool,
        transport: &mut Transport,
        now: Time,
    ) {
        // Once some host has shown the commit, nothing is gained by keeping it from the others.
        let is_unshown = matches!(self.rounds[&id].phase, Phase::Voting { missing: 0, .. });
        if let Some(round) = self.rounds.get_mut(&id).filter(|it| it.hosts.len() > 1) {
            self.unplaced.begin(id, std::mem::take(&mut round.placers));
        }
        let mut round = self.report_commit((id, id), timestamp, transport, now);
        if let Origin::Batch { members, .. } = &mut round.origin {
            self.commit_members((id, members), timestamp, transport, now);
        }
        if round.hosts.len() > 1 {
            let decide = match &round.returns {
                Some(returns) => Request::DecideWith(id, returns.clone()),
                None => Request::Decide(id, Decision::Commit(timestamp)),
            };
            let first = match is_unshown {
                true => self.unplaced.hold_decision(id, &decide, &round.hosts),
                false => round.hosts.clone(),
            };
            self.decisions.push_back((id, decide, first));
            round.phase = Phase::Deciding { missing: round.hosts.len(), timestamp, released };
            self.rounds.insert(id, round);
        } else if released {
            self.forgetting.add(id, &round.hosts);
        }
    }

    /// Removes the round of a committed transaction, reports its outcome, and returns the round.
    /// The hosts know it as `whole`, which is its batch if it has one.
    fn report_commit(
        &mut self,
        (id, whole): (TxId, TxId),
        timestamp: Timestamp,
        transport: &mut Transport,
        now: Time,
    ) -> Box<Round> {
        let mut round = self.rounds.remove(&id).expect("a transaction that commits has a round");
        assert!(round.phase.committed_at().is_none(), "a round commits once");
        round.cancel_requests(transport);
        round.storing.clear();
        let mut call = None;
        if let Origin::Call { priority, since } = round.origin {
            self.stats.commits += 1;
            if round.stand == Stand::Never {
                self.stats.latency.record((now - since).as_micros() as u64);
            }
            (call, round.origin) = (Some(priority), Origin::Other);
        }
        let (callers, hosts) = (std::mem::take(&mut round.callers), round.hosts.clone());
        let outcome =
            Outcome::Committed { callers, response: round.success(timestamp), call, hosts };
        round.batch = Some(whole).filter(|&it| it != id);
        self.report_once_placed(whole, outcome);
        round
    }

    /// Ends a round without committing. `decision` is set if a participant has voted against it.
    ///
    /// The decision is sent only once, because a participant that misses it asks for it.
    fn fail(
        &mut self,
        id: TxId,
        decision: Option<Decision>,
        response: Response,
        transport: &mut Transport,
        now: Time,
    ) {
        let mut round = self.rounds.remove(&id).expect("a transaction that fails has a round");
        assert!(round.phase.committed_at().is_none(), "a committed transaction never fails");
        assert!(
            decision.is_some()
                || round.callers.is_empty()
                || matches!(round.phase, Phase::Unsent { .. } | Phase::InBatch),
            "once prepares may be out, only a participant's vote fails a worker's commit"
        );
        if let Phase::Unsent { .. } = round.phase {
            round.withdraw(id, transport, now);
        }
        round.cancel_requests(transport);
        let Round { hosts, callers, origin, .. } = *round;
        let is_unmet = matches!(response, Response::Refused(Refusal::Unmet(_)));
        self.report(Outcome::Failed { callers, response });
        if let Some(decision) = decision.filter(|_| hosts.len() > 1) {
            hosts.iter().for_each(|&host| transport.tell(host, Request::Decide(id, decision)));
        }
        match origin {
            Origin::Call { .. } => {
                self.stats.conflicts += u64::from(decision.is_some() && !is_unmet)
            }
            Origin::Batch { priority, members } => {
                hosts.iter().for_each(|&host| transport.tell(host, Request::Leave(priority)));
                self.fail_batch(members, decision, transport, now);
            }
            Origin::Other => {}
        }
    }

    fn report_once_placed(&mut self, whole: TxId, outcome: Outcome) {
        self.events.extend(self.unplaced.hold(whole, outcome).map(Event::Outcome));
    }

    /// Counts a participant whose durable record of a commit its callers have been waiting for.
    pub fn on_placed(&mut self, id: TxId, host: HostId, now: Time) {
        if let Some(Held { outcomes, decision }) = self.unplaced.on_decided(id, host) {
            self.events.extend(outcomes.into_iter().map(Event::Outcome));
            self.decisions.extend(decision.map(|(request, others)| (id, request, others)));
        }
        self.on_decided(id, now);
    }

    fn report(&mut self, outcome: Outcome) {
        self.events.push_back(Event::Outcome(outcome));
    }
}
