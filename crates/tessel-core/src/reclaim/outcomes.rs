//! Dropping the outcome records that no worker is left to release.
//!
//! A host keeps the record of a commit until the commit's worker releases it, which a worker that
//! is killed never does. Traces find such records, and hosts drop them under these rules:
//!
//! - A session enrols before its first commit, and stays enrolled until it is known to have ended.
//!   So a session that has a record, and that no host has enrolled, is gone.
//! - A record is dropped only if it said "committed" when its host froze, and no host had an
//!   undecided transaction of that session when it reported. Every participant had prepared the
//!   commit before the freeze, so every participant has decided it, and none will ask about it.
//! - Both tests need the report of every host, so nothing is dropped while one is absent.
//! - The worker may have left the id of a commit with another process. So a host logs how far it has
//!   forgotten, and `resolve` then says "forgotten" where it would have said "not applied".

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::log::{Mutation, Outcome};
use tessel_wire::reclaim::Report;
use tessel_wire::{NodeId, SessionId, TxId};

use crate::rules::Rule;
use crate::state::{SpeculativeState, State};

/// The most sessions that one node reports. Any others wait until these are forgotten.
const MAX_REPORTED: usize = 1 << 16;

/// For how many traces the outcomes of a session that is gone can still be resolved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention(pub u32);

impl Default for Retention {
    fn default() -> Self {
        Self(10)
    }
}

/// The commits that a host has a record of.
pub fn committed(state: &State) -> Vec<TxId> {
    let records = state.outcomes().filter(|(_, outcome)| matches!(outcome, Outcome::Committed(_)));
    records.map(|(id, _)| id).collect()
}

/// The sessions that made these commits, in order and each once.
pub fn sessions<'a>(commits: impl Iterator<Item = &'a TxId>) -> Vec<SessionId> {
    let all: BTreeSet<_> = commits.map(|id| id.session).collect();
    all.into_iter().take(MAX_REPORTED).collect()
}

/// The sessions that have a transaction prepared at a host, alone or as a member of a batch.
pub fn undecided(state: &State) -> impl Iterator<Item = SessionId> {
    let prepared = state.outcomes().filter_map(|(_, outcome)| match outcome {
        Outcome::Prepared(proposal) => Some(proposal),
        _ => None,
    });
    let ids = prepared.flat_map(|it| it.members.iter().map(|member| member.id).chain([it.id]));
    ids.map(|id| id.session)
}

/// Drops the record of a commit, having first logged that one so old may be missing.
pub fn forget(id: TxId, host: &mut SpeculativeState) {
    if let Some(Outcome::Committed(_)) = host.state().outcome(id) {
        host.mutation(Mutation::Forgotten(host.state().forgotten().max(id.born.next())));
        host.mutation(Mutation::Outcome(id, None));
    }
}

/// The conductor's count of the traces for which each session with records has been gone. Losing
/// it only keeps the records for longer.
#[derive(Debug)]
pub struct Departed {
    retention: Retention,
    traces: BTreeMap<SessionId, u32>,
}

impl Departed {
    pub fn new(retention: Retention) -> Self {
        Self { retention, traces: BTreeMap::new() }
    }

    /// Counts one trace's reports, which are `complete` if no host was absent. Returns the sessions
    /// whose records may now be dropped.
    pub fn count(
        &mut self,
        reports: &BTreeMap<NodeId, Report>,
        complete: bool,
    ) -> BTreeSet<SessionId> {
        if !complete && Rule::ForgettingNeedsEveryHost.kept() {
            return BTreeSet::new();
        }
        let mut needed = BTreeSet::new();
        for report in reports.values() {
            let holders = report.attached.iter().map(|it| &it.holder).chain(&report.enrolled);
            needed.extend(
                holders.map(|it| it.session).filter(|_| Rule::OnlyTheGoneAreForgotten.kept()),
            );
            needed.extend(
                report.undecided.iter().filter(|_| Rule::ForgettingWaitsForDecisions.kept()),
            );
        }
        let gone = reports.values().flat_map(|it| &it.remembered).filter(|it| !needed.contains(it));
        let age =
            |&session| (session, self.traces.get(&session).map_or(0, |it| it.saturating_add(1)));
        self.traces = gone.map(age).collect();
        let due = self.traces.iter().filter(|&(_, &traces)| traces >= self.retention.0);
        due.map(|(&session, _)| session).collect()
    }
}
