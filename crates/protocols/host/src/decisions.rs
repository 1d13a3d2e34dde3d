//! Applying the decision on a prepared transaction, and telling whatever waits for it.

use std::sync::Arc;

use tessel_base::Time;
use tessel_base::detector::Detector;
use tessel_wire::deferred::Returns;
use tessel_wire::host::{Decision, Reply};
use tessel_wire::log::Outcome;
use tessel_wire::{Key, Timestamp, TxId, Write};

use crate::participant::{Prepared, Resolved};
use crate::request::Asker;
use crate::{Leader, Step, rules};

impl Leader {
    pub(super) fn decide(
        &mut self,
        asker: Asker,
        id: TxId,
        decision: Decision,
        returns: Option<Arc<Returns>>,
        step: &mut Step,
    ) {
        if !matches!(decision, Decision::Commit(_)) {
            self.withdraw_claim(id, asker);
            self.scheduler.cancel_prepare(id);
        }
        let before = self.versions_before_slow_decision(id, step);
        if let Some(resolved) = self.participant.decide(asker, id, decision, returns, step) {
            self.watches.foretell(before, resolved.prepared.since, step);
            self.on_resolved(resolved, step);
        }
    }

    /// Asks for the decisions that are late. One is urgent if it could wake a call, or if its own call holds locks.
    /// So is one that a request waits for, since that request's call may owe a wakeup or hold locks elsewhere.
    pub(super) fn seek_decisions(&mut self, detector: &mut Detector, now: Time) {
        let Self { participant, scheduler, watches, claims, .. } = self;
        let holds_up = |key| scheduler.awaits(key) && rules::AwaitedDecisionsAreUrgent.kept();
        let is_urgent = |prepared: &Prepared| {
            let mut keys = prepared.accesses.iter().map(|it| it.key);
            keys.any(|key| watches.is_watched(key) || claims.awaits(key) || holds_up(key))
                || scheduler.has_locks(prepared.proposal.priority)
        };
        participant.recover(is_urgent, detector, now);
    }

    /// Drops a claim that the request `by` has overtaken. That may have taken the claim's own id.
    pub(super) fn withdraw_claim(&mut self, id: TxId, by: Asker) {
        if let Some(claim) = self.claims.withdraw(id).filter(|&claim| claim != by) {
            self.reply(claim, Reply::Dropped);
        }
    }

    /// The durable versions of the keys that an undecided transaction writes, if the record of its
    /// decision would be slow to become durable.
    fn versions_before_slow_decision(
        &mut self,
        id: TxId,
        step: &Step,
    ) -> Vec<(Key, [Timestamp; 2])> {
        let Some(Outcome::Prepared(proposal)) = step.state().outcome(id) else { return Vec::new() };
        if !self.scheduler.large.would_delay(proposal) || !rules::DecisionsGoAhead.kept() {
            return Vec::new();
        }
        let keys = proposal.part.writes.iter().map(Write::cell);
        keys.filter_map(|key| self.watches.before_decision(key, step, &self.participant)).collect()
    }

    /// An aborted transaction keeps its locks, since its retry would only take them again.
    pub(super) fn on_resolved(
        &mut self,
        Resolved { prepared, changed }: Resolved,
        step: &mut Step,
    ) {
        prepared.accesses.iter().for_each(|access| self.scheduler.notify(access.key));
        self.watches.on_decided(&prepared, step);
        let Some(changed) = changed else {
            // A look may be waiting for a put to be decided.
            return prepared.accesses.iter().for_each(|access| self.claims.stir(access.key));
        };
        self.claims.uses.note_part(&prepared.proposal.part);
        self.scheduler.large.on_logged(&prepared.proposal, step.speculative.head());
        for key in changed {
            self.watches.fire(key, prepared.since, step);
            self.scheduler.notify(key);
            self.claims.stir(key);
            self.follow_timer(key, step);
        }
        self.scheduler.release(prepared.proposal.priority);
    }
}
