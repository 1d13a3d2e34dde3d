//! What a host remembers of transactions, and when it may forget.
//!
//! - A host drops the record of a committed transaction only when every participant has decided it,
//!   and its worker has learnt the outcome or is gone. So whoever may still ask can take "no
//!   record" to mean "not committed". A gateway sends `Forget` when the worker has released the
//!   commit, and the collector drops the records of workers that are gone (`reclaim/outcomes.rs`).
//!   A worker may have been declared gone by mistake, so a host says when it may have dropped one.
//! - Before answering that it has no record, the host makes sure that it will never accept the
//!   transaction. It logs a fence, unless the transaction's id is older than the watermark, below
//!   which it refuses everything.
//! - A deposed leader may have missed a decision that has since been forgotten everywhere else. So
//!   a leader acts on the absence of a record, its own or another host's, only after a read index.

use std::sync::Arc;

use tessel_base::{Rule, Time};
use tessel_wire::deferred::Returns;
use tessel_wire::feed::Edit;
use tessel_wire::host::{Decision, Proposal, Reply, Vote};
use tessel_wire::log::{Mutation, Outcome};
use tessel_wire::{Key, Recollection, Timestamp, TxId};

use super::{Participant, Prepared};
use crate::request::Asker;
use crate::rules;
use crate::timing;
use crate::{Output, Step};

/// A transaction that has just been decided, and whose intents are gone.
pub struct Resolved {
    pub prepared: Box<Prepared>,
    /// The keys that it changed if it committed, or `None` if it aborted.
    pub changed: Option<Vec<Key>>,
}

impl Participant {
    /// Answers with the transaction's status, and fences it out if it has none. If the transaction is
    /// undecided then the answer is its vote, and its proposal is returned.
    pub fn query_and_fence(
        &mut self,
        asker: Asker,
        id: TxId,
        step: &mut Step,
    ) -> Option<&Proposal> {
        let absent = match step.state().recollect(id) {
            Recollection::PerhapsForgotten if rules::ForgottenIsNotRerun.kept() => {
                Vote::PerhapsForgotten
            }
            _ => Vote::Absent,
        };
        let vote = match step.state().outcome(id) {
            Some(Outcome::Prepared(_)) => {
                let timestamp = self.log_vote(id, step);
                self.exposed.on_yes(id, step.now);
                self.yes(id, timestamp, step)
            }
            Some(outcome) if let Some(returns) = outcome.returns() => {
                self.reply_with_vote(asker, Reply::Returned(returns.clone()), step);
                return None;
            }
            Some(Outcome::Committed(timestamp)) => Vote::Committed(*timestamp),
            Some(Outcome::Returned(returns)) => Vote::Committed(returns.timestamp),
            Some(Outcome::Holding(holding)) => Vote::Committed(holding.timestamp),
            Some(Outcome::Arrived(arrival)) => Vote::Committed(arrival.timestamp),
            Some(Outcome::Fenced) => absent,
            None => {
                if id.born >= step.state().watermark() && rules::FenceBeforeNo.kept() {
                    step.speculative.mutation(Mutation::Outcome(id, Some(Outcome::Fenced)));
                    self.clock.observe(id.born, step.now);
                    self.sweep_later(step.now);
                }
                absent
            }
        };
        assert!(
            step.state().outcome(id).is_some()
                || id.born < step.state().watermark()
                || !rules::FenceBeforeNo.kept(),
            "a transaction that is reported absent is never accepted"
        );
        self.reply_with_vote(asker, Reply::Vote(vote), step);
        self.intents.get(id).map(|prepared| &*prepared.proposal)
    }

    pub fn decide(
        &mut self,
        asker: Asker,
        id: TxId,
        decision: Decision,
        returns: Option<Arc<Returns>>,
        step: &mut Step,
    ) -> Option<Resolved> {
        let needs_read_index = rules::AbsenceUsesReadIndex.kept();
        match decision {
            Decision::Absent if needs_read_index && self.intents.get(id).is_some() => {
                self.outbox.abort_after_read_index(id);
                None
            }
            Decision::Absent | Decision::Refused => self.abort(id, step),
            Decision::Commit(_) if returns.is_none() && self.needs_results(id) => {
                self.outbox.now(Asker::unprompted(asker.node), Reply::NeedsResults(id));
                self.outbox.now(asker, Reply::Busy);
                None
            }
            Decision::Commit(timestamp) => {
                self.assert_reads_hold(id, step);
                let is_awaited = self.bears_on_order(id, step);
                let resolved = self.finish(id, timestamp, returns, step);
                match step.state().outcome(id) {
                    None if needs_read_index => {
                        self.outbox.after_read_index(asker, Reply::Done, step.speculative.head())
                    }
                    _ if is_awaited => self.outbox.when_durable(asker, Reply::Placed, step),
                    _ => self.outbox.when_durable(asker, Reply::Done, step),
                }
                resolved
            }
        }
    }

    /// A worker's receipt says that a commit succeeded, but not with what results.
    fn needs_results(&self, id: TxId) -> bool {
        self.intents.get(id).is_some_and(|prepared| prepared.proposal.part.stores_results())
            && rules::DecisionsCarryResults.kept()
    }

    /// Carries out the next abort that was waiting for a read index round up to `confirmed`.
    pub fn abort_next_confirmed(&mut self, confirmed: u64, step: &mut Step) -> Option<Resolved> {
        loop {
            let id = self.outbox.take_abort(confirmed)?;
            if let Some(resolved) = self.abort(id, step) {
                return Some(resolved);
            }
        }
    }

    pub(super) fn assert_reads_hold(&self, id: TxId, step: &Step) {
        let hold =
            |it: &Prepared| super::access::reads_are_current(step.state(), &it.proposal.part);
        debug_assert!(
            self.intents.get(id).is_none_or(hold) || !Rule::all_kept(),
            "a part's intents keep its read conditions true until it is decided"
        );
    }

    pub(super) fn finish(
        &mut self,
        id: TxId,
        timestamp: Timestamp,
        returns: Option<Arc<Returns>>,
        step: &mut Step,
    ) -> Option<Resolved> {
        let prepared = self.remove_prepared(id, step)?;
        if rules::DecisionRaisesClock.kept() {
            self.clock.raise(timestamp, step);
        }
        let place =
            |placed| (placed, self.placing(&prepared.proposal.part, timestamp, step.state()));
        let awaited = prepared.placed.as_ref().map(place);
        let changed = Some(self.apply(&prepared.proposal, timestamp, returns, step));
        if let Some((placed, placing)) = awaited {
            placed.get_or_init(|| (placing, step.speculative.head()));
        }
        Some(Resolved { prepared, changed })
    }

    fn abort(&mut self, id: TxId, step: &mut Step) -> Option<Resolved> {
        let prepared = self.remove_prepared(id, step)?;
        step.speculative.mutation(Mutation::Outcome(id, None));
        step.mark(|| Edit::Accepted(id.seal, None));
        Some(Resolved { prepared, changed: None })
    }

    fn remove_prepared(&mut self, id: TxId, step: &mut Step) -> Option<Box<Prepared>> {
        let prepared = self.intents.remove(id)?;
        self.exposed.on_decided(id);
        self.rivals.on_decided(id);
        assert!(
            matches!(step.state().outcome(id), Some(Outcome::Prepared(_)))
                || !rules::MembersAreFenced.kept(),
            "a transaction with intents is logged as prepared"
        );
        self.members.remove(&prepared.proposal);
        super::vote::drop_vote(id, step);
        Some(prepared)
    }

    /// Drops the records of commits that no one will ask about again, unless a backup needs them.
    pub fn forget(&mut self, asker: Asker, ids: Vec<TxId>, step: &mut Step) {
        if self.pause.stops_forgetting(step.now) {
            return self.outbox.now(asker, Reply::Busy);
        }
        if !tessel_base::is_off(2) { ids.iter().for_each(|&id| step.state().prefetch_outcome(id)); }
        for id in ids {
            if !matches!(
                step.state().outcome(id),
                None | Some(Outcome::Prepared(_) | Outcome::Fenced)
            ) {
                step.speculative.mutation(Mutation::Outcome(id, None));
            }
        }
        self.outbox.after_read_index(asker, Reply::Done, step.speculative.head());
    }

    /// If the watermark refuses this transaction, the watermark is held still for twice the
    /// transaction's age. A large commit may wait that long for a slow link, and its rerun would
    /// otherwise be too old again. A leap of any clock does not count towards that age.
    pub(super) fn allow_for_rerun(&mut self, id: TxId, step: &Step) {
        if id.born < step.state().watermark() {
            let allowance = 2 * self.clock.age(id.born, step.now);
            let until = step.now + allowance.min(timing::MAX_WATERMARK_PAUSE);
            self.keep_fences_until = self.keep_fences_until.max(until);
        }
    }

    /// Notes when the oldest commit that is being preloaded was `born`, so that the watermark does not pass it.
    pub fn expect_commit(&mut self, born: Option<Timestamp>) {
        self.oldest_expected = born;
    }

    pub(super) fn sweep_later(&mut self, now: Time) {
        self.sweep_at = self.sweep_at.min(now + timing::FENCE_LIFETIME);
    }

    /// Disposes of the old records that no worker will release. Old batches are handed to the gateway
    /// to be forgotten. Old fences are deleted, after the watermark has been raised past them.
    pub fn sweep(&mut self, step: &mut Step, out: &mut Vec<Output>) {
        self.clock.tick(step.now);
        self.extremes.sweep(step.now);
        if step.now < self.sweep_at {
            return;
        }
        self.sweep_at = Time::NEVER;
        let lifetime = timing::FENCE_LIFETIME.as_micros() as u64;
        let old = Timestamp(self.clock.cluster_time(step.now).0.saturating_sub(lifetime));
        let sweepable = self.oldest_expected.map_or(old, |born| born.min(old));
        let mut swept = Vec::new();
        for (id, outcome) in step.state().outcomes() {
            match outcome {
                Outcome::Fenced if id.born < sweepable && self.keep_fences_until <= step.now => {
                    swept.push(id)
                }
                Outcome::Arrived(arrival) if id.born < old => {
                    out.push(Output::Release(id, arrival.clone()));
                    self.sweep_later(step.now);
                }
                Outcome::Fenced | Outcome::Arrived(_) => self.sweep_later(step.now),
                Outcome::Prepared(_)
                | Outcome::Committed(_)
                | Outcome::Returned(_)
                | Outcome::Holding(_) => {}
            }
        }
        if let Some(last) = swept.iter().max() {
            step.speculative
                .mutation(Mutation::Watermark(last.born.next().max(step.state().watermark())));
        }
        for id in swept {
            assert!(id.born < step.state().watermark(), "the watermark replaces a swept fence");
            step.speculative.mutation(Mutation::Outcome(id, None));
        }
    }
}
