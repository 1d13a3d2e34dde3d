//! A participant's part in garbage collection: what it logs for a trace, and what a sweep may delete.
//!
//! - Every variable that a request names is in memory before the request is attempted. Until then
//!   the request is answered `Busy`.
//! - Whatever an undecided transaction touches is live, and stays so.
//! - Once the host has joined a trace, it stores no reference that the trace may not have counted.

use rustc_hash::FxHashSet;
use tessel_wire::host::Proposal;
use tessel_wire::log::Mutation;
use tessel_wire::reclaim::{Holder, TraceId};
use tessel_wire::{Answer, Query, Timestamp, VarId};

use super::Participant;
use crate::host::Step;
use crate::host::request::Work;
use crate::rules::Rule;

impl Participant {
    /// Logs that the host takes part in `trace`. Returns its clock.
    pub fn join_trace(&mut self, trace: TraceId, step: &mut Step) -> Timestamp {
        step.speculative
            .mutation(Mutation::Trace(trace.max(step.state().trace()), self.led_ms(step)));
        self.led_logged_at = step.now;
        self.clock.last()
    }

    /// The variables that undecided transactions touch, create or refer to.
    pub fn in_doubt(&self) -> FxHashSet<VarId> {
        let parts = self.intents.transactions().map(|prepared| &prepared.proposal.part);
        parts.flat_map(|part| part.touched().chain(part.refs())).collect()
    }

    /// Deletes variables that were unreachable when every clock was at most `since`.
    pub fn free(&mut self, vars: Vec<VarId>, since: Timestamp, step: &mut Step) {
        self.clock.raise(since, step);
        step.speculative.mutation(Mutation::Free(vars));
    }

    pub(super) fn enrol(&mut self, holder: &Holder, step: &mut Step) -> Answer {
        let known = step.state().holders().get(&holder.session);
        if known.is_none_or(|known| known.connection < holder.connection) {
            step.speculative.mutation(Mutation::Holder(holder.session, Some(holder.clone())));
        }
        Answer::Holds { clock: self.clock.show(step), term: self.term }
    }

    pub(super) fn export(&mut self, var: VarId, life_ms: u64, step: &mut Step) -> Answer {
        // The next leader counts on from what is logged, which is never more than has passed.
        let until = self.led_ms(step).saturating_add(life_ms);
        if step.state().exports().get(&var).is_none_or(|&known| known < until) {
            step.speculative.mutation(Mutation::Export(var, Some(until)));
        }
        Answer::Holds { clock: self.clock.show(step), term: self.term }
    }

    /// An export that is in force now was a root of every trace that has frozen this host so far.
    pub(super) fn import(&mut self, var: VarId, step: &mut Step) -> Answer {
        match step.state().exports().get(&var).is_some_and(|&until| until >= self.led_ms(step)) {
            true => Answer::Holds { clock: self.clock.show(step), term: self.term },
            false => Answer::Conflict,
        }
    }

    /// For how long the host has had a leader, over all its terms.
    fn led_ms(&self, step: &Step) -> u64 {
        step.state().led_ms() + (step.now - self.led_logged_at).as_millis() as u64
    }
}

/// Whether the proposal stores a reference that the host's last trace cannot have seen, and whose root
/// that trace may not have counted.
pub(super) fn is_behind(proposal: &Proposal, step: &Step) -> bool {
    proposal.trace < step.state().trace()
        && proposal.part.refs().next().is_some()
        && Rule::LateRefsAreRefused.kept()
}

/// Loads the dormant variables that `work` names, as [`wake_dormant`] does.
pub fn wake_dormant_for(work: &Work, step: &mut Step) -> bool {
    match work {
        Work::Commit(proposal) => {
            let created = proposal.part.creates.iter().map(|(var, _)| *var);
            wake_dormant(proposal.part.touched().chain(created), step)
        }
        // A firing loads its own variables.
        Work::Fire(_) => true,
        Work::Query(_, query) => match &**query {
            Query::Read { asks, .. } | Query::ConfirmedRead(asks) => {
                wake_dormant(asks.iter().map(|ask| ask.key.var), step)
            }
            Query::Extend { conditions, .. } | Query::Confirm { conditions, .. } => {
                wake_dormant(conditions.iter().map(|condition| condition.key().var), step)
            }
            Query::Enrol(_) | Query::Export(..) | Query::Import(_) | Query::Recollect(_) => true,
        },
    }
}

/// Loads those of `vars` that are dormant (spilled to disk). Returns false if the disk has yet to read some.
pub fn wake_dormant(vars: impl Iterator<Item = VarId>, step: &mut Step) -> bool {
    let heap = step.state().heap();
    if heap.dormant_count() == 0 {
        return true;
    }
    let dormant: Vec<_> = vars.filter(|&var| heap.is_dormant(var)).collect();
    let can_wake = step.speculative.can_wake(&dormant);
    if can_wake && !dormant.is_empty() {
        step.speculative.mutation(Mutation::Wake(dormant));
    }
    can_wake
}
