//! Taking a transaction from its parts to an outcome, and then out of the hosts' memory.
//!
//! ```text
//! Held ──► Voting ──► Deciding ──► Decided ──(released by the worker)──► forgotten
//!            └──► aborted
//! Riding ─────────► Deciding, aborted or Voting, as its batch's round goes
//! ```
//!
//! A transaction is committed exactly when every participant has durably voted yes, so any gateway
//! can work out its outcome by inquiring, and all that do so agree on it. Recovery is the same
//! round, begun with inquiries instead of prepares. A **glance** is one that fences nothing out, and
//! so may come to nothing. A one-host commit ends at its vote.
//!
//! - A worker is told of a failure only if nothing was sent, or on a host's word that it will never
//!   vote yes.
//! - Hosts are told to forget a commit only once it is released, and durably decided by them all.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::activity::Stage;
use tessel_wire::host::{Decision, Proposal, Request, Vote};
use tessel_wire::peer::PeerMessage;
use tessel_wire::worker::Response;
use tessel_wire::*;

use super::activity::Glimpse;
use super::links::{LAST_CHANCE, Links, Purpose};
use super::waves::Ending;
use super::{Caller, Gateway};
use crate::Time;
use crate::rules::Rule;

const RECHECK_HELD: Duration = Duration::from_millis(10);
const FORGET_EVERY: Duration = Duration::from_millis(50);
/// How long a decided round waits for its release. A later one only costs deciding it again.
const AWAIT_RELEASE: Duration = Duration::from_secs(2);
/// A host that seems to be down is often only swamped, and every participant of every commit that it has
/// yet to vote on is asking its copies for help. One that has been asked keeps at it.
const SEEK_HELP_EVERY: Duration = Duration::from_secs(1);
/// With this many rounds, a release begins no more. A host then only remembers that commit.
const CROWDED: usize = 1 << 18;

#[derive(Clone, Debug)]
struct Round {
    hosts: Vec<HostId>,
    phase: Phase,
    callers: Vec<Caller>,
    /// If this gateway was sent the commit itself: its priority, and when.
    call: Option<(Priority, Time)>,
    /// What it has asked of the hosts in this phase.
    requests: Vec<RequestId>,
    /// If this gateway made it as a batch: its priority, and its [members](super::members).
    batch: Option<(Priority, Vec<TxId>)>,
    seek_help_at: Time,
}

impl Round {
    fn new(hosts: Vec<HostId>, phase: Phase) -> Self {
        let (callers, call, requests, batch, seek_help_at) = Default::default();
        Self { hosts, phase, callers, call, requests, batch, seek_help_at }
    }

    fn inquire(&mut self, id: TxId, links: &mut Links, now: Time) {
        self.ask_all(Request::QueryAndFence, id, links, now);
    }

    fn ask_all(&mut self, about: fn(TxId) -> Request, id: TxId, links: &mut Links, now: Time) {
        self.requests.drain(..).for_each(|request| links.cancel(request));
        let ask = |&host| links.ask(host, about(id), Purpose::Vote(id), now);
        self.requests = self.hosts.iter().map(ask).collect();
        self.phase = Phase::Voting { missing: self.hosts.len(), timestamp: Timestamp::NEVER };
    }
}

#[derive(Clone, Debug)]
enum Phase {
    /// A participant seems to be down. Nothing has been sent, so it can still fail.
    Held {
        proposals: Vec<Proposal>,
        since: Time,
    },
    /// It is aboard a batch.
    Riding,
    Voting {
        missing: usize,
        timestamp: Timestamp,
    },
    Deciding {
        missing: usize,
        timestamp: Timestamp,
        released: bool,
    },
    Decided {
        timestamp: Timestamp,
    },
}

#[derive(Clone, Debug, Default)]
pub struct Rounds {
    rounds: FxHashMap<TxId, Round>,
    held: Vec<TxId>,
    rechecked: Time,
    decided: VecDeque<(Time, TxId)>,
    forgettable: BTreeMap<HostId, Vec<TxId>>,
    forgot: Time,
}

impl Rounds {
    pub fn len(&self) -> usize {
        self.rounds.len()
    }

    /// Whether the hosts are owed nothing. A release that is yet to come can go to any gateway.
    pub fn are_done(&self) -> bool {
        let mut phases = self.rounds.values().map(|round| &round.phase);
        phases.all(|phase| matches!(phase, Phase::Decided { .. })) && self.forgettable.is_empty()
    }

    pub fn glimpses(&self) -> impl Iterator<Item = Glimpse<'_>> {
        self.rounds.values().filter_map(|Round { hosts, callers, call, .. }| {
            let ((priority, since), conn) = ((*call)?, callers.first().map(|caller| caller.conn));
            Some(Glimpse { priority, conn, since, attempt: 1, stage: Stage::Committing, hosts })
        })
    }

    pub fn next_timer(&self) -> Time {
        let recheck = (!self.held.is_empty()).then(|| self.rechecked + RECHECK_HELD);
        let tidy = !self.forgettable.is_empty() || !self.decided.is_empty();
        recheck
            .into_iter()
            .chain(tidy.then(|| self.forgot + FORGET_EVERY))
            .min()
            .unwrap_or(Time::NEVER)
    }

    fn is_riding(&self, id: TxId) -> bool {
        self.rounds.get(&id).is_some_and(|round| matches!(round.phase, Phase::Riding))
    }

    fn forget(&mut self, id: TxId, hosts: &[HostId]) {
        hosts.iter().for_each(|&host| self.forgettable.entry(host).or_default().push(id));
    }
}

impl Gateway {
    pub(super) fn commit(
        &mut self,
        caller: Caller,
        id: TxId,
        priority: Priority,
        parts: Vec<(HostId, Part)>,
        now: Time,
    ) {
        let hosts: Vec<_> = parts.iter().map(|(host, _)| *host).collect();
        if self.rounds.rounds.contains_key(&id) {
            // It was slow to arrive, and its worker has already asked after it on another connection.
            self.batches.go_on_without(priority);
            return self.resolve(Some(caller), id, hosts, now);
        }
        if self.batches.board(id, priority, &parts) {
            return self.begin_ride(caller, id, priority, &parts, now);
        }
        let (callers, call) = (vec![caller], Some((priority, now)));
        let trace = self.holds.vouch(self.conns[&caller.conn].answered);
        let priority = self.commit_rank(priority, now);
        let proposal = |(_, part)| Proposal {
            id,
            priority,
            hosts: hosts.clone(),
            part,
            trace,
            members: Vec::new(),
        };
        let phase =
            Phase::Held { proposals: parts.into_iter().map(proposal).collect(), since: now };
        self.rounds.rounds.insert(id, Round { callers, call, ..Round::new(hosts, phase) });
        self.send_unless_held(id, now);
    }

    pub(super) fn begin_ride(
        &mut self,
        caller: Caller,
        id: TxId,
        priority: Priority,
        parts: &[(HostId, Part)],
        now: Time,
    ) {
        let round = Round::new(parts.iter().map(|(host, _)| *host).collect(), Phase::Riding);
        let (callers, call) = (vec![caller], Some((priority, now)));
        self.rounds.rounds.insert(id, Round { callers, call, ..round });
    }

    pub(super) fn begin_batch_round(
        &mut self,
        id: TxId,
        hosts: Vec<HostId>,
        proposals: Vec<Proposal>,
        batch: (Priority, Vec<TxId>),
        now: Time,
    ) {
        let round = Round::new(hosts, Phase::Held { proposals, since: now });
        self.rounds.rounds.insert(id, Round { batch: Some(batch), ..round });
        self.send_unless_held(id, now);
    }

    /// Their batch will never commit. Whatever it was refused for, each is to run again.
    pub(super) fn refuse_members(&mut self, members: Vec<TxId>, now: Time) {
        for id in members {
            if self.rounds.is_riding(id) {
                self.conflicts += 1;
                self.fail(id, None, Response::Refused(Refusal::Conflict), now);
            }
        }
    }

    pub(super) fn resolve(
        &mut self,
        caller: Option<Caller>,
        id: TxId,
        hosts: Vec<HostId>,
        now: Time,
    ) {
        let round = self.rounds.rounds.entry(id).or_insert_with(|| {
            let mut round = Round::new(hosts, Phase::Riding);
            round.inquire(id, &mut self.links, now);
            round
        });
        match (caller, &round.phase) {
            (Some(caller), &(Phase::Deciding { timestamp, .. } | Phase::Decided { timestamp })) => {
                self.answer(caller, Response::Committed(timestamp), now);
            }
            (_, Phase::Held { .. }) => {
                round.callers.extend(caller);
                self.fail(id, None, Response::Refused(Refusal::Conflict), now);
            }
            _ => round.callers.extend(caller),
        }
    }

    /// Has the copies of each participant that seems to be down [recover](Self::recover) what this node
    /// is recovering. If only a link is down, they can reach it, and the marks need not outlast the fault.
    pub fn seek_help(&mut self, id: TxId, now: Time) {
        let is_due = |round: &&mut Round| round.seek_help_at <= now;
        let Some(round) = self.rounds.rounds.get_mut(&id).filter(is_due) else { return };
        for &host in &round.hosts {
            if self.links.seems_down(host, now) {
                round.seek_help_at = now + SEEK_HELP_EVERY;
                self.links.tell_copies(host, PeerMessage::Recover(id, round.hosts.clone()));
            }
        }
    }

    /// As [`Self::recover`], unless some participant has no record of it yet.
    pub fn glance(&mut self, id: TxId, hosts: Vec<HostId>, now: Time) {
        self.links.probe_copies_on(self.node, &hosts);
        self.rounds.rounds.entry(id).or_insert_with(|| {
            let mut round = Round::new(hosts, Phase::Riding);
            round.ask_all(Request::Glance, id, &mut self.links, now);
            round
        });
    }

    /// A participant has no record. A worker that has asked meanwhile needs more than that.
    pub(super) fn end_glance(&mut self, id: TxId, now: Time) {
        match self.rounds.rounds.get_mut(&id) {
            Some(round) if !round.callers.is_empty() => round.inquire(id, &mut self.links, now),
            Some(_) => self.fail(id, None, Response::Again, now),
            None => {}
        }
    }

    pub(super) fn count_vote(&mut self, id: TxId, vote: Vote, now: Time) {
        let Some(Round { phase: Phase::Voting { missing, timestamp }, .. }) =
            self.rounds.rounds.get_mut(&id)
        else {
            return;
        };
        match vote {
            Vote::Yes(proposed) => {
                (*missing, *timestamp) = (*missing - 1, proposed.max(*timestamp));
                if let (0, timestamp) = (*missing, *timestamp) {
                    self.succeed(id, timestamp, now);
                }
            }
            Vote::Committed(timestamp) => self.succeed(id, timestamp, now),
            Vote::No(refusal) => {
                self.fail(id, Some(Decision::Refused), Response::Refused(refusal), now)
            }
            Vote::Behind(trace) => {
                self.catch_up(trace, now);
                self.fail(id, Some(Decision::Refused), Response::Refused(Refusal::Conflict), now)
            }
            Vote::Absent => {
                self.fail(id, Some(Decision::Absent), Response::Refused(Refusal::Conflict), now)
            }
        }
    }

    pub(super) fn count_decided(&mut self, id: TxId, now: Time) {
        let Some(round) = self.rounds.rounds.get_mut(&id) else { return };
        let Phase::Deciding { missing, timestamp, released } = &mut round.phase else { return };
        *missing -= 1;
        let (0, timestamp, released) = (*missing, *timestamp, *released) else { return };
        let members = round.batch.take().into_iter().flat_map(|(_, members)| members);
        if released {
            self.forget_round(id);
        } else {
            round.phase = Phase::Decided { timestamp };
            self.rounds.decided.push_back((now + AWAIT_RELEASE, id));
        }
        members.for_each(|member| self.count_decided(member, now));
    }

    /// A round that has sent no prepare, and that no one waits for, has no reason to go on. The hosts
    /// start another if they need one.
    pub(super) fn leave_round(&mut self, caller: Caller, id: TxId, now: Time) {
        let Some(round) = self.rounds.rounds.get_mut(&id) else { return };
        round.callers.retain(|&other| other != caller);
        let is_idle = match round.phase {
            Phase::Held { .. } => true,
            Phase::Voting { .. } => round.call.is_none() && round.batch.is_none(),
            Phase::Riding | Phase::Deciding { .. } | Phase::Decided { .. } => false,
        };
        if is_idle && round.callers.is_empty() {
            self.fail(id, None, Response::Again, now);
        }
    }

    /// Has a commit forgotten, which no worker will ask after again.
    pub fn release(&mut self, id: TxId, hosts: Vec<HostId>, timestamp: Timestamp, now: Time) {
        // No one waits for a release, so nothing else would end one that cannot be delivered.
        let is_known = hosts.iter().all(|host| self.map().hosts.contains_key(host));
        if (!is_known || self.rounds.len() >= CROWDED) && !self.rounds.rounds.contains_key(&id) {
            return;
        }
        if hosts.len() == 1 || !Rule::RememberForHosts.kept() {
            return self.rounds.forget(id, &hosts);
        }
        let phase = Phase::Voting { missing: hosts.len(), timestamp };
        let round = Round::new(hosts, phase);
        match &mut self.rounds.rounds.entry(id).or_insert(round).phase {
            Phase::Decided { .. } => self.forget_round(id),
            Phase::Deciding { released, .. } => *released = true,
            // This gateway does not know that every participant has decided, so it makes sure.
            Phase::Held { .. } | Phase::Riding | Phase::Voting { .. } => {
                self.conclude(id, timestamp, true, now)
            }
        }
    }

    pub(super) fn poll_rounds(&mut self, now: Time) {
        if now >= self.rounds.rechecked + RECHECK_HELD {
            self.rounds.rechecked = now;
            std::mem::take(&mut self.rounds.held)
                .into_iter()
                .for_each(|id| self.send_unless_held(id, now));
        }
        if now < self.rounds.forgot + FORGET_EVERY {
            return;
        }
        self.rounds.forgot = now;
        for (host, ids) in std::mem::take(&mut self.rounds.forgettable) {
            for few in ids.chunks(limits::BATCH) {
                self.links.ask(host, Request::Forget(few.into()), Purpose::Tidy, now);
            }
        }
        while let Some((_, id)) = self.rounds.decided.pop_front_if(|(at, _)| *at <= now) {
            if let Some(Round { phase: Phase::Decided { .. }, .. }) = self.rounds.rounds.get(&id) {
                self.rounds.rounds.remove(&id);
            }
        }
    }

    /// Prepares sent while a participant is down would hold marks on the others until it is back.
    fn send_unless_held(&mut self, id: TxId, now: Time) {
        let Some(round) = self.rounds.rounds.get_mut(&id) else { return };
        let Phase::Held { proposals, since } = &mut round.phase else { return };
        let down: Vec<_> =
            round.hosts.iter().filter(|&&host| !self.links.is_sound(host, now)).collect();
        if down.is_empty() {
            let send = |(proposal, &host): (Proposal, _)| {
                self.holds.note_sent(host, &proposal.part);
                self.links.ask(host, Request::Commit(Arc::new(proposal)), Purpose::Vote(id), now)
            };
            round.requests = proposals.drain(..).zip(&round.hosts).map(send).collect();
            round.phase = Phase::Voting { missing: round.hosts.len(), timestamp: Timestamp::NEVER };
            return;
        }
        match down.into_iter().find(|&&host| self.links.is_unreachable(host, now)) {
            Some(&host) if now - *since > LAST_CHANCE => {
                self.fail(id, None, Response::Unreachable(host), now)
            }
            _ => self.rounds.held.push(id),
        }
    }

    /// No worker releases a batch, so its gateway does.
    fn succeed(&mut self, id: TxId, timestamp: Timestamp, now: Time) {
        let is_batch = self.rounds.rounds[&id].batch.is_some();
        self.conclude(id, timestamp, is_batch || !Rule::RememberForWorker.kept(), now);
    }

    /// Answers the worker, which need not wait for the hosts to be told.
    fn conclude(&mut self, id: TxId, timestamp: Timestamp, released: bool, now: Time) {
        let mut round = self.announce(id, timestamp, now);
        if let Some((_, members)) = &mut round.batch {
            let mut timestamps = (timestamp.0..).map(Timestamp);
            members.retain(|&member| {
                self.arrive(member, timestamps.next().expect("it is endless"), now)
            });
        }
        if round.hosts.len() > 1 {
            for &host in &round.hosts {
                let decide = Request::Decide(id, Decision::Commit(timestamp));
                self.links.ask(host, decide, Purpose::Decide(id), now);
            }
            round.phase = Phase::Deciding { missing: round.hosts.len(), timestamp, released };
            self.rounds.rounds.insert(id, round);
        } else if released {
            self.rounds.forget(id, &round.hosts);
        }
    }

    /// A member's batch has committed. Says whether it is left waiting for that to be decided, which
    /// decides it too.
    fn arrive(&mut self, id: TxId, timestamp: Timestamp, now: Time) -> bool {
        let round = self.rounds.is_riding(id).then(|| self.announce(id, timestamp, now));
        let Some(round) = round.filter(|round| round.hosts.len() > 1) else { return false };
        let phase = Phase::Deciding { missing: 1, timestamp, released: false };
        self.rounds.rounds.insert(id, Round { phase, ..round });
        true
    }

    /// Takes out a round that has committed, and tells whoever is waiting for it.
    fn announce(&mut self, id: TxId, timestamp: Timestamp, now: Time) -> Round {
        let mut round = self.rounds.rounds.remove(&id).expect("only a round commits");
        self.clock.observe(timestamp, now);
        round.requests.drain(..).for_each(|request| self.links.cancel(request));
        for caller in round.callers.drain(..) {
            self.answer(caller, Response::Committed(timestamp), now);
        }
        if let Some((priority, since)) = round.call.take() {
            self.commits += 1;
            self.latency.record((now - since).as_micros() as u64);
            self.end_locks(priority, &round.hosts);
            self.end_rerun(priority, Ending::Finished, now);
        }
        round
    }

    /// A host that misses the decision will ask for it, so it is sent only once.
    fn fail(&mut self, id: TxId, decision: Option<Decision>, response: Response, now: Time) {
        let round = self.rounds.rounds.remove(&id).expect("only a round fails");
        self.conflicts += u64::from(round.call.is_some() && decision.is_some());
        round.requests.into_iter().for_each(|request| self.links.cancel(request));
        round.callers.into_iter().for_each(|caller| self.answer(caller, response.clone(), now));
        if let Some(decision) = decision.filter(|_| round.hosts.len() > 1) {
            round
                .hosts
                .iter()
                .for_each(|&host| self.links.tell(host, Request::Decide(id, decision)));
        }
        let Some((priority, members)) = round.batch else { return };
        round.hosts.into_iter().for_each(|host| self.links.tell(host, Request::Leave(priority)));
        if decision == Some(Decision::Absent) && Rule::MembersOutliveBatch.kept() {
            self.ask_after_members(members, now);
        } else {
            self.refuse_members(members, now);
        }
    }

    fn ask_after_members(&mut self, members: Vec<TxId>, now: Time) {
        for id in members {
            if let Some(round @ Round { phase: Phase::Riding, .. }) =
                self.rounds.rounds.get_mut(&id)
            {
                round.inquire(id, &mut self.links, now);
            }
        }
    }

    fn forget_round(&mut self, id: TxId) {
        let round = self.rounds.rounds.remove(&id).expect("only a round is forgotten");
        self.rounds.forget(id, &round.hosts);
    }
}

#[test]
fn a_silent_hosts_copies_are_seldom_asked_for_help_with_one_commit() {
    let (hosts, copies) = (vec![HostId(1), HostId(2)], |host: &HostId| vec![NodeId(host.0)]);
    let map = ClusterMap {
        hosts: hosts.iter().map(|host| (*host, copies(host))).collect(),
        ..ClusterMap::default()
    };
    let mut gateway = Gateway::new(NodeId(1), Arc::new(map), 0);
    let (id, mut sent) = (TxId::new(Timestamp(1), SessionId(1), hosts.clone()), Vec::new());
    for now in (0..15).map(|step| Time(0) + Duration::from_millis(200) * step) {
        gateway.recover(id, hosts.clone(), now);
        gateway.seek_help(id, now);
        gateway.poll(now);
        gateway.take_outgoing(now, &mut sent);
    }
    sent.retain(|it| it.to == NodeId(2) && matches!(it.message, PeerMessage::Recover(..)));
    assert_eq!(sent.len(), 3);
}
