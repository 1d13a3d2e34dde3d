//! What a host remembers of transactions, and when it may forget.
//!
//! - A transaction with no record here is not committed, or else everyone who could ask about it
//!   has learnt that it is: gateways say `Forget` only then.
//! - Before saying so, the host makes sure that it stays true. It logs a fence, unless the
//!   transaction was born below the watermark and would be refused anyway.
//! - A deposed leader can be behind a decision that has since been forgotten everywhere else. So a
//!   leader acts on the absence of a record, its own or another host's, only after a lead check.

use std::sync::Arc;
use std::time::Duration;

use tessel_wire::host::{Decision, Proposal, Reply, Vote};
use tessel_wire::log::{Mutation, Outcome};
use tessel_wire::{Access, Timestamp, TxId};

use super::claims::{Claim, Preview};
use super::{Asker, Leader, Output, Step};
use crate::Time;
use crate::rules::Rule;

/// How long a participant waits for a decision before it has one sought.
const RECOVER_AFTER: Duration = Duration::from_millis(200);
/// How far the watermark trails the clock. A commit delayed by more than this may have to rerun.
const FENCE_LIFE: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct Undecided {
    pub proposal: Arc<Proposal>,
    pub claims: Vec<Claim>,
    /// The timestamp that this leader has proposed, if its yes has left.
    pub vote: Option<Timestamp>,
    /// Nothing if an earlier leader prepared it.
    pub prepared: Option<Time>,
    recover_at: Time,
    /// Until then its other prepares may only be slow, and recovery must not fence them out.
    spared_until: Time,
}

impl Leader {
    /// Marks again what earlier leaders prepared.
    pub(super) fn inherit(&mut self, step: &Step) {
        for (id, outcome) in step.state().outcomes() {
            if let Outcome::Fenced | Outcome::Arrived(_) = outcome {
                // It ages by this clock, which on an idle host nothing else would set.
                self.clock.follow(id.born, step.now);
            }
            if let Outcome::Prepared(proposal) = outcome {
                let claims = Preview::new(step.state(), &proposal.part).claims(&proposal.part);
                let claims = claims.expect("a prepared share stays valid");
                self.hold_undecided(proposal, claims, None, step.now);
                // The last leader's yes may have left.
                self.cast_vote(proposal.id, step.now);
            }
        }
    }

    pub(super) fn hold_undecided(
        &mut self,
        proposal: &Arc<Proposal>,
        claims: Vec<Claim>,
        prepared: Option<Time>,
        now: Time,
    ) {
        for &claim in &claims {
            if claim.access != Access::READ || Rule::ReadsAreMarked.kept() {
                self.lines.mark(proposal.id, claim);
            }
        }
        self.members.add(proposal);
        let after = |wait| prepared.map_or(now, |at| at + wait);
        let recover_at = after(RECOVER_AFTER);
        let spared_until = after(self.lines.lease_length(proposal.priority) * 2);
        self.recover_at = self.recover_at.min(recover_at);
        let (id, proposal) = (proposal.id, proposal.clone());
        self.undecided.insert(
            id,
            Undecided { proposal, claims, vote: None, prepared, recover_at, spared_until },
        );
    }

    pub(super) fn inquire(&mut self, asker: Asker, id: TxId, step: &mut Step) {
        let vote = match step.state().outcome(id) {
            Some(Outcome::Prepared(_)) => Vote::Yes(self.cast_vote(id, step.now)),
            Some(Outcome::Committed(timestamp)) => Vote::Committed(*timestamp),
            Some(Outcome::Arrived(arrival)) => Vote::Committed(arrival.timestamp),
            Some(Outcome::Fenced) => Vote::Absent,
            None => {
                if id.born >= step.state().watermark() && Rule::FenceBeforeNo.kept() {
                    step.speculative.mutation(Mutation::Outcome(id, Some(Outcome::Fenced)));
                    self.clock.follow(id.born, step.now);
                    self.sweep_later(step.now);
                }
                Vote::Absent
            }
        };
        self.reply_with_vote(asker, vote, step);
    }

    pub(super) fn decide(&mut self, asker: Asker, id: TxId, decision: Decision, step: &mut Step) {
        let check = Rule::AbsenceChecksLead.kept();
        match decision {
            Decision::Absent if check && self.undecided.contains_key(&id) => {
                self.outbox.abort_when_checked(id)
            }
            Decision::Absent | Decision::Refused => self.abort(id, step),
            Decision::Commit(timestamp) => {
                self.finish(id, timestamp, step);
                match step.state().outcome(id) {
                    None if check => {
                        self.outbox.when_checked(asker, Reply::Done, step.speculative.head())
                    }
                    _ => self.outbox.when_durable(asker, Reply::Done, step),
                }
            }
        }
    }

    pub(super) fn finish(&mut self, id: TxId, timestamp: Timestamp, step: &mut Step) {
        let Some(undecided) = self.unmark(id) else { return };
        if Rule::DecisionRaisesClock.kept() {
            self.clock.raise(timestamp, step);
        }
        self.apply(&undecided.proposal, timestamp, undecided.prepared, step);
    }

    /// Its priority keeps its locks, since the rerun would only take them back.
    pub(super) fn abort(&mut self, id: TxId, step: &mut Step) {
        if self.unmark(id).is_some() {
            step.speculative.mutation(Mutation::Outcome(id, None));
        }
    }

    fn unmark(&mut self, id: TxId) -> Option<Undecided> {
        let undecided = self.undecided.remove(&id)?;
        undecided.claims.iter().for_each(|claim| self.lines.unmark(id, claim.key));
        self.members.remove(&undecided.proposal);
        Some(undecided)
    }

    pub(super) fn forget(&mut self, asker: Asker, ids: Vec<TxId>, step: &mut Step) {
        for id in ids {
            if let Some(Outcome::Committed(_) | Outcome::Arrived(_)) = step.state().outcome(id) {
                step.speculative.mutation(Mutation::Outcome(id, None));
            }
        }
        self.outbox.when_checked(asker, Reply::Done, step.speculative.head());
    }

    /// No one aborts on a timeout. A participant left waiting has the others asked.
    pub(super) fn recover(&mut self, now: Time, out: &mut Vec<Output>) {
        if now < self.recover_at {
            return;
        }
        for (&id, undecided) in self.undecided.iter_mut().filter(|(_, it)| it.recover_at <= now) {
            undecided.recover_at = now + RECOVER_AFTER;
            let seek = if now < undecided.spared_until { Output::Glance } else { Output::Recover };
            out.push(seek(id, undecided.proposal.hosts.clone()));
            // A gateway does not say when it gives a request up.
            self.members.drain().for_each(|asker| self.outbox.now(asker, Reply::Busy));
        }
        self.recover_at =
            self.undecided.values().map(|it| it.recover_at).min().unwrap_or(Time::NEVER);
    }

    pub(super) fn sweep_later(&mut self, now: Time) {
        self.sweep_at = self.sweep_at.min(now + FENCE_LIFE);
    }

    /// Sees to the old records that no worker will release. The watermark moves past such fences,
    /// which then have nothing left to keep out.
    pub(super) fn sweep(&mut self, step: &mut Step, out: &mut Vec<Output>) {
        if step.now < self.sweep_at {
            return;
        }
        self.sweep_at = Time::NEVER;
        let old =
            Timestamp(self.clock.pace(step.now).0.saturating_sub(FENCE_LIFE.as_micros() as u64));
        let mut swept = Vec::new();
        for (id, outcome) in step.state().outcomes() {
            match outcome {
                Outcome::Fenced if id.born < old => swept.push(id),
                Outcome::Arrived(arrival) if id.born < old => {
                    out.push(Output::Release(id, arrival.clone()));
                    self.sweep_later(step.now);
                }
                Outcome::Fenced | Outcome::Arrived(_) => self.sweep_later(step.now),
                Outcome::Prepared(_) | Outcome::Committed(_) => {}
            }
        }
        if let Some(last) = swept.iter().max() {
            step.speculative
                .mutation(Mutation::Watermark(last.born.next().max(step.state().watermark())));
        }
        swept.into_iter().for_each(|id| step.speculative.mutation(Mutation::Outcome(id, None)));
    }
}
