//! A leader's part in reclaiming: what it logs for a trace, and what it lets a sweep do.
//!
//! - Whatever a request names is awake before the request is tried. Until then it is sent back.
//! - What an undecided commit touches is live, and stays so.
//! - After a freeze, no reference is stored by a commit that the trace may not have counted.

use rustc_hash::FxHashSet;
use tessel_wire::host::Proposal;
use tessel_wire::log::Mutation;
use tessel_wire::reclaim::{Holder, TraceId};
use tessel_wire::{Answer, Query, Timestamp, VarId};

use super::wait::Work;
use super::{Leader, Step};
use crate::rules::Rule;

impl Leader {
    /// Logs that the host takes part in `trace`. Returns its clock.
    pub fn join_trace(&mut self, trace: TraceId, step: &mut Step) -> Timestamp {
        step.speculative
            .mutation(Mutation::Trace(trace.max(step.state().trace()), self.led_ms(step)));
        self.aged = step.now;
        self.clock.last()
    }

    /// What the undecided commits touch, create or refer to.
    pub fn in_doubt(&self) -> FxHashSet<VarId> {
        let parts = self.undecided.values().map(|undecided| &undecided.proposal.part);
        parts.flat_map(|part| part.touched().chain(part.refs())).collect()
    }

    /// Deletes variables that no one could reach once every clock was at most `since`.
    pub fn free(&mut self, vars: Vec<VarId>, since: Timestamp, step: &mut Step) {
        self.clock.raise(since, step);
        vars.iter().for_each(|var| _ = self.lent_below.remove(var));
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

    fn led_ms(&self, step: &Step) -> u64 {
        step.state().led_ms() + (step.now - self.aged).as_millis() as u64
    }
}

/// Whether it would store a reference that the host's last trace cannot have seen, and whose hold
/// that trace may not have counted.
pub(super) fn is_behind(proposal: &Proposal, step: &Step) -> bool {
    proposal.trace < step.state().trace()
        && proposal.part.refs().next().is_some()
        && Rule::LateRefsAreRefused.kept()
}

/// Wakes the dormant variables that `work` is about, as [`rouse`] does.
pub(super) fn rouse_for(work: &Work, step: &mut Step) -> bool {
    match work {
        Work::Commit(proposal) => {
            let created = proposal.part.creates.iter().map(|(var, _)| *var);
            rouse(proposal.part.touched().chain(created), step)
        }
        Work::Query(_, query) => match &**query {
            Query::Read { asks, .. } => rouse(asks.iter().map(|ask| ask.key.var), step),
            Query::Extend { conditions, .. } | Query::Confirm { conditions, .. } => {
                rouse(conditions.iter().map(|condition| condition.key().var), step)
            }
            Query::Enrol(_) | Query::Export(..) => true,
        },
    }
}

/// Says whether none of `vars` is dormant any more. Otherwise they wake when the disk has read them.
pub fn rouse(vars: impl Iterator<Item = VarId>, step: &mut Step) -> bool {
    let heap = step.state().heap();
    if heap.dormant_count() == 0 {
        return true;
    }
    let sleepers: Vec<_> = vars.filter(|&var| heap.is_dormant(var)).collect();
    let can_wake = step.speculative.can_wake(&sleepers);
    if can_wake && !sleepers.is_empty() {
        step.speculative.mutation(Mutation::Wake(sleepers));
    }
    can_wake
}
