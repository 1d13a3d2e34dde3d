//! Keeping jobs in the order of their commits, when those commits use several hosts.
//!
//! A job's place in its work queue is its commit's timestamp, which the queue's host learns only from the decision.
//!
//! - No caller hears of a commit until each host at which it may have given a job a place has durably recorded the
//!   decision. So a later claim finds the job, and a later submit gets a higher timestamp, whatever the clocks say.
//! - Every participant logs its vote on a commit that may place a job. So the commit has one timestamp through any
//!   failover, and whatever depends on it has a higher one. A decider's record does as much by itself.
//!
//! A gateway cannot tell a work queue's `put` from a bag's. A host that places no job says so in its vote.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tessel_wire::{HostId, Part, TxId, Write};

use super::Outcome;
use crate::rules;

/// The participants of one transaction that may place a job, and may lack its decision.
pub type Placers = SmallVec<[HostId; 2]>;

pub fn placers<'a>(parts: impl Iterator<Item = (HostId, &'a Part)>) -> Placers {
    parts.filter(|(_, part)| part.writes.iter().any(Write::may_offer_job)).map(|it| it.0).collect()
}

/// The outcomes that wait for each transaction's placers. A batch's members wait under the batch's id.
#[derive(Clone, Debug, Default)]
pub struct Unplaced(FxHashMap<TxId, (Placers, Vec<Outcome>)>);

impl Unplaced {
    pub fn begin(&mut self, id: TxId, placers: Placers) {
        if !placers.is_empty() && rules::SubmitsAwaitDecisions.kept() {
            self.0.insert(id, (placers, Vec::new()));
        }
    }

    pub fn awaits(&self, id: TxId, host: HostId) -> bool {
        self.0.get(&id).is_some_and(|(placers, _)| placers.contains(&host))
    }

    /// Keeps an outcome if `id` has placers left, and otherwise returns it.
    pub fn hold(&mut self, id: TxId, outcome: Outcome) -> Option<Outcome> {
        let Some((_, held)) = self.0.get_mut(&id) else { return Some(outcome) };
        held.push(outcome);
        None
    }

    /// Notes that `host` has durably recorded a decision. Returns the outcomes that may now be reported.
    pub fn on_decided(&mut self, id: TxId, host: HostId) -> Vec<Outcome> {
        let Some((placers, _)) = self.0.get_mut(&id) else { return Vec::new() };
        placers.retain(|it| *it != host);
        let done = placers.is_empty().then(|| self.0.remove(&id)).flatten();
        done.map(|(_, held)| held).unwrap_or_default()
    }
}
