//! Keeping jobs in the order of their commits, when those commits use several hosts.
//!
//! A job's place in its work queue is its commit's timestamp, which the queue's host learns only from the decision.
//!
//! - No caller hears of a commit until each host at which it may have given a job a place has durably recorded the
//!   decision. So a later claim finds the job, and a later submit gets a higher timestamp, whatever the clocks say.
//! - The other participants get the decision only after that, so the same holds for whoever reads the commit there.
//!   A decider or a second host with a job may show the commit sooner. The prepare says so, and the queue's host then
//!   keeps later jobs waiting for the decision.
//! - Every participant logs its vote on a commit that may place a job. So the commit has one timestamp through any
//!   failover, and whatever depends on it has a higher one. A decider's record does as much by itself.
//!
//! A gateway cannot tell a work queue's `put` from a bag's. A host that places no job says so in its vote.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tessel_wire::host::Request;
use tessel_wire::{HostId, Part, TxId, Write};

use super::Outcome;
use crate::ids::Caller;
use crate::rules;

/// The participants of one transaction that may place a job, and may lack its decision.
pub type Placers = SmallVec<[HostId; 2]>;

pub fn placers<'a>(parts: impl Iterator<Item = (HostId, &'a Part)>) -> Placers {
    parts.filter(|(_, part)| part.writes.iter().any(Write::may_offer_job)).map(|it| it.0).collect()
}

/// What waits for each transaction's placers. A batch's members wait under the batch's id.
#[derive(Clone, Debug, Default)]
pub struct Unplaced(FxHashMap<TxId, (Placers, Held)>);

#[derive(Clone, Debug, Default)]
pub struct Held {
    pub outcomes: Vec<Outcome>,
    /// The decision, and the other participants.
    pub decision: Option<(Request, Arc<[HostId]>)>,
}

impl Unplaced {
    pub fn begin(&mut self, id: TxId, placers: Placers) {
        if !placers.is_empty() && rules::SubmitsAwaitDecisions.kept() {
            self.0.insert(id, (placers, Held::default()));
        }
    }

    pub fn awaits(&self, id: TxId, host: HostId) -> bool {
        self.0.get(&id).is_some_and(|(placers, _)| placers.contains(&host))
    }

    /// Keeps an outcome if `id` has placers left, and otherwise returns it.
    pub fn hold(&mut self, id: TxId, outcome: Outcome) -> Option<Outcome> {
        let Some((_, held)) = self.0.get_mut(&id) else { return Some(outcome) };
        held.outcomes.push(outcome);
        None
    }

    /// Drops a caller that waits for the placers of `id`, and any outcome that then has nothing left to do.
    pub fn cancel(&mut self, id: TxId, caller: Caller) {
        let Some((_, held)) = self.0.get_mut(&id) else { return };
        held.outcomes.retain_mut(|outcome| {
            let Outcome::Committed { callers, call, .. } = outcome else { return true };
            callers.retain(|other| *other != caller);
            !callers.is_empty() || call.is_some()
        });
    }

    /// Keeps a decision from those of `hosts` that must wait for the placers. Returns the rest.
    pub fn hold_decision(
        &mut self,
        id: TxId,
        decision: &Request,
        hosts: &Arc<[HostId]>,
    ) -> Arc<[HostId]> {
        let Some((placers, held)) =
            self.0.get_mut(&id).filter(|_| rules::PlacersAreToldFirst.kept())
        else {
            return hosts.clone();
        };
        let others = hosts.iter().copied().filter(|it| !placers.contains(it));
        held.decision = Some((decision.clone(), others.collect()));
        placers[..].into()
    }

    /// Notes that `host` has durably recorded a decision. Returns what need wait no longer.
    pub fn on_decided(&mut self, id: TxId, host: HostId) -> Option<Held> {
        let (placers, _) = self.0.get_mut(&id)?;
        placers.retain(|it| *it != host);
        placers.is_empty().then(|| self.0.remove(&id)).flatten().map(|(_, held)| held)
    }
}
