//! Dropping the outcome records that no worker is left to release.
//!
//! A host keeps the record of a commit until the commit's worker releases it, which a killed worker
//! never does. A host's collector notices records that have lasted a whole period, asks the other
//! hosts about their sessions, and drops them under these rules:
//!
//! - A session enrols before its first commit, and stays enrolled until it is known to have ended.
//!   So a session that has a record, and that no host has enrolled, is gone.
//! - A record is dropped only if it already said "committed" before the hosts were asked, and no
//!   host had an undecided transaction of that session. Every participant had prepared the commit
//!   before it was asked. So every participant has also decided the commit, and none will ask for
//!   its outcome.
//! - The two rules above need an answer from every host, so nothing is dropped while a host is
//!   away. If a host still needs a session's records, or does not answer, the collector asks only
//!   that host about the session until its answer changes.
//! - The worker may have left the id of a commit with another process. So a host logs the time
//!   before which its records may be missing, and `resolve` then says "forgotten" where it would
//!   have said "not applied".
//! - A delayed message can enrol a session that is gone, at a host that has already said that the
//!   session is not enrolled. So an enrolment does not by itself prove that the session's records
//!   were kept. To tell the cases apart, a host moves its clock past the times at which the commits
//!   were born before it answers. An enrolment that is older than a commit was therefore present
//!   whenever the hosts were asked about that commit, and `resolve` relies only on such an
//!   enrolment.
//! - A record holds its results' variables for exactly as long as it lasts, whether a host or the
//!   worker ran the operations.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashSet;
use tessel_base::Time;
use tessel_state::{SpeculativeState, State};
use tessel_wire::log::{Mutation, Outcome};
use tessel_wire::reclaim::{Party, Reply, Request};
use tessel_wire::{ClusterMap, HostId, SessionId, Timestamp, TxId};

use super::Pace;
use super::exchange::{Exchange, Response};
use crate::rules;

/// The most sessions that one host asks about in a period. Any others wait until these are known to be gone.
const MAX_SESSIONS: usize = 1 << 16;

/// For how many periods the outcomes of a session that is gone can still be resolved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention(pub u32);

impl Default for Retention {
    /// What only a record holds must go within fifteen periods, and this leaves time for several collections.
    fn default() -> Self {
        Self(8)
    }
}

/// One host's old records. Losing this state only means that they are kept for longer.
#[derive(Default)]
pub struct Orphans {
    /// The commits that this host had records of a period ago, and whose sessions are not enrolled
    /// here.
    seen: FxHashSet<TxId>,
    sessions: BTreeMap<SessionId, Orphan>,
    /// The records that no host needs, each with the time at which the last host said so. Each waits by
    /// itself, so a session's older records do not hold up those that are noticed later.
    unneeded: BTreeMap<TxId, Time>,
    /// The epoch of the map whose hosts are being asked.
    epoch: u64,
}

struct Orphan {
    commits: Vec<TxId>,
    /// A host that needs the records, or did not answer.
    needed_by: Option<HostId>,
}

impl Orphans {
    /// Finds the old records, and asks the hosts that needed them last time whether they still do.
    pub fn review(&mut self, state: &State, exchange: &mut Exchange) {
        let records = state.outcomes().filter(|(_, it)| it.committed_at().is_some());
        let is_needed = |id: &TxId| is_enrolled(id.session, state);
        let ids: FxHashSet<_> = records.map(|(id, _)| id).filter(|id| !is_needed(id)).collect();
        let mut old = BTreeMap::<_, Vec<_>>::new();
        self.unneeded.retain(|id, _| ids.contains(id));
        for id in ids.intersection(&self.seen).filter(|id| !self.unneeded.contains_key(id)) {
            old.entry(id.session).or_default().push(*id);
        }
        let known = std::mem::take(&mut self.sessions);
        let mut questions = BTreeMap::<_, Vec<_>>::new();
        for (session, commits) in old.into_iter().take(MAX_SESSIONS) {
            if let Some(host) = known.get(&session).and_then(|orphan| orphan.needed_by) {
                questions.entry(host).or_default().push(session);
            }
            self.sessions.insert(session, Orphan { commits, needed_by: None });
        }
        self.seen = ids;
        for (host, sessions) in questions {
            exchange.ask(Party::Host(host), Request::Sessions(sessions, Timestamp::NEVER));
        }
    }

    /// Asks every host about the sessions that no host is known to need.
    pub fn ask_every_host(&mut self, map: &ClusterMap, exchange: &mut Exchange) {
        self.epoch = map.epoch;
        let sessions: Vec<_> = self.unsettled().map(|(&session, _)| session).collect();
        let commits = self.unsettled().flat_map(|(_, orphan)| &orphan.commits);
        let born = commits.map(|id| id.born).max().unwrap_or_default();
        for &host in map.hosts.keys().filter(|_| !sessions.is_empty()) {
            exchange.ask(Party::Host(host), Request::Sessions(sessions.clone(), born));
        }
    }

    pub fn handle(&mut self, response: Response) {
        let (Party::Host(host), Request::Sessions(asked, _), reply) = response else { return };
        let needed = match reply {
            // A newer map may have a host that has not been asked.
            Some(Reply::Sessions(needed, epoch)) if epoch <= self.epoch => needed,
            _ if rules::ForgettingNeedsEveryHost.kept() => asked,
            _ => Vec::new(),
        };
        for session in needed {
            self.sessions.entry(session).and_modify(|orphan| orphan.needed_by = Some(host));
        }
    }

    /// To be called once every host has responded.
    pub fn settle(&mut self, now: Time) {
        let gone = self.sessions.extract_if(.., |_, orphan| orphan.needed_by.is_none());
        self.unneeded.extend(gone.flat_map(|(_, orphan)| orphan.commits).map(|id| (id, now)));
    }

    /// Drops the records that have been kept for long enough, having first logged that they may be
    /// missing.
    pub fn forget(&mut self, keep: Retention, pace: Pace, now: Time, host: &mut SpeculativeState) {
        let is_due = |since: Time| now - since >= pace.0.saturating_mul(keep.0);
        for (id, _) in self.unneeded.extract_if(.., |_, since| is_due(*since)) {
            if host.state().outcome(id).and_then(Outcome::committed_at).is_some() {
                host.mutation(Mutation::Forgotten(host.state().forgotten().max(id.born.next())));
                host.mutation(Mutation::Outcome(id, None));
            }
        }
    }

    fn unsettled(&self) -> impl Iterator<Item = (&SessionId, &Orphan)> {
        self.sessions.iter().filter(|(_, it)| it.needed_by.is_none())
    }
}

/// Those of `sessions` that are enrolled at a host, or have a transaction prepared there, alone or
/// as a member of a batch.
pub fn needed(mut sessions: Vec<SessionId>, state: &State) -> Vec<SessionId> {
    let prepared = state.outcomes().filter_map(|(_, outcome)| match outcome {
        Outcome::Prepared(proposal) if rules::ForgettingWaitsForDecisions.kept() => Some(proposal),
        _ => None,
    });
    let ids = prepared.flat_map(|it| it.members.iter().map(|member| member.id).chain([it.id]));
    let undecided: BTreeSet<_> = ids.map(|id| id.session).collect();
    sessions.retain(|session| undecided.contains(session) || is_enrolled(*session, state));
    sessions
}

fn is_enrolled(session: SessionId, state: &State) -> bool {
    state.holders().contains_key(&session) && rules::OnlyTheGoneAreForgotten.kept()
}

#[test]
fn a_sessions_later_record_does_not_wait_for_its_earlier_one() {
    let mut host = SpeculativeState::new(State::founding(HostId(1)));
    let (mut orphans, pace) = (Orphans::default(), Pace(std::time::Duration::from_secs(20)));
    let ids = [1, 2].map(|born| TxId::new(Timestamp(born), SessionId(1), [HostId(1)]));
    let mut kept = Vec::new();
    for period in 0..12 {
        if let Some(&id) = ids.get(period as usize) {
            host.mutation(Mutation::Outcome(id, Some(Outcome::Committed(id.born))));
        }
        let now = Time(0) + pace.0 * period;
        orphans.review(host.state(), &mut Exchange::default());
        orphans.settle(now);
        orphans.forget(Retention::default(), pace, now, &mut host);
        kept.push(host.state().outcomes().count());
    }
    assert_eq!(kept, [1, 2, 2, 2, 2, 2, 2, 2, 2, 1, 0, 0]);
}
