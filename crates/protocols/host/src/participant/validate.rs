//! Deciding whether a transaction's part may be accepted now.
//!
//! - A part is valid only if its read conditions are true now, and stay true whichever way the
//!   undecided transactions go. Its own intents then keep them true.
//! - A part is accepted at most once: not if the host has a record of it, or may have swept its fence.
//!
//! Only a [`Valid`] can be committed or prepared, and only [`Participant::validate`] makes one.

use std::sync::Arc;

use tessel_state::State;
use tessel_wire::host::{Proposal, Reply, Vote};
use tessel_wire::{Access, Bounds, ReadCondition, Refusal, Timestamp, TxId, VarId};

use super::Participant;
use super::access::{self, KeyAccess, Preview};
use super::escrow::{self, Verdict};
use crate::Step;
use crate::request::{Asker, Commit, Wait};
use crate::room::growth::Growth;
use crate::rules;
use crate::timers::firing;

/// How the scheduler takes part in a commit. It can only hold back a part that would otherwise be
/// accepted.
pub trait CommitPolicy {
    /// Whether to refuse the whole part with `Conflict`.
    fn refuses(&self, accesses: &[KeyAccess]) -> bool;

    /// Whether the part may use one of its keys now.
    fn check(&self, access: &KeyAccess) -> Result<(), Objection>;
}

/// Why the scheduler holds a part back.
pub enum Objection {
    Conflict,
    Wait(Wait),
}

/// Why a part is not accepted now.
pub enum Obstacle {
    /// A backup has paused commits, or the [throttle](crate::room::throttle) holds this one back.
    Paused,
    Refuse(Refusal),
    /// The part may become valid later. If it cannot wait, it is refused with `Conflict`.
    Wait(Wait),
}

impl From<Refusal> for Obstacle {
    fn from(refusal: Refusal) -> Self {
        Self::Refuse(refusal)
    }
}

impl From<Objection> for Obstacle {
    fn from(objection: Objection) -> Self {
        match objection {
            Objection::Conflict => Self::Refuse(Refusal::Conflict),
            Objection::Wait(wait) => Self::Wait(wait),
        }
    }
}

/// A part that has passed validation. It must be accepted before the state changes.
pub struct Valid<'a> {
    pub(super) proposal: &'a Arc<Proposal>,
    pub(super) accesses: Vec<KeyAccess>,
    /// It is measured only during a shortage.
    pub(super) growth: Growth,
    /// See [`Commit::votes`].
    pub(super) votes: Option<Timestamp>,
    /// See [`Commit::as_of`].
    pub(super) as_of: Option<Timestamp>,
}

impl Participant {
    pub fn validate<'a>(
        &self,
        commit: &'a Commit,
        policy: &impl CommitPolicy,
        step: &Step,
    ) -> Result<Valid<'a>, Obstacle> {
        let proposal = &commit.proposal;
        let (state, part) = (step.state(), &proposal.part);
        if !self.is_registered(proposal, step) {
            return Err(Refusal::NotEnrolled.into());
        }
        if self.pause.stops_commits(step.now) {
            return Err(Obstacle::Paused);
        }
        if !access::is_well_formed(self.host, part) {
            return Err(Refusal::Malformed.into());
        }
        let mut members = proposal.member_ids().filter(|_| rules::MembersAreFenced.kept());
        if !self.is_new(proposal.id, state)
            || !members.all(|id| self.is_new(id, state))
            || !access::versions_match(state, part)
            || self.voiding.meets(|| part.touched())
        {
            return Err(Refusal::Conflict.into());
        }
        self.check_freeze(part)?;
        self.check_epochs(part, state)?;
        let preview = Preview::new(state, part);
        let mut accesses = preview.accesses(part).map_err(|it| self.unless_being_created(it))?;
        if !commit.is_prepare() {
            accesses.iter_mut().for_each(|it| it.access = it.access.in_one_step());
        }
        // A firing that restarts a delay arms nothing new, and would wait for ever if it were refused.
        if proposal.id.session != firing::LEADER
            && rules::TimersNeedTargets.kept()
            && let Some(target) =
                preview.absent_targets(part).find(|&it| !self.is_being_created(it, state))
        {
            return Err(Refusal::Missing(target.head()).into());
        }
        if !access::keeps_queue_order(state, &accesses) || policy.refuses(&accesses) {
            return Err(Refusal::Conflict.into());
        }
        for access in &accesses {
            policy.check(access)?;
            if proposal.id.session != firing::LEADER || rules::FiringWaitsForIntents.kept() {
                self.check_intents(access, &preview)?;
            }
        }
        if self.throttle.holds_back(part, step.now) && proposal.id.session != firing::LEADER {
            return Err(Obstacle::Paused);
        }
        let growth = self.check_growth(proposal, step)?;
        Ok(Valid { proposal, accesses, growth, votes: commit.votes, as_of: commit.as_of })
    }

    /// Whether a proposal is new, and what it has read still seems to hold.
    pub fn could_be_valid(&self, proposal: &Proposal, step: &Step) -> bool {
        let is_within = |condition: &ReadCondition| match *condition {
            ReadCondition::Within(key, bounds) => {
                let reachable = escrow::range(key, self.view(step));
                reachable.is_none_or(|(_, it)| it.and(bounds).min <= it.and(bounds).max)
            }
            _ => true,
        };
        self.is_new(proposal.id, step.state())
            && access::versions_match(step.state(), &proposal.part)
            && proposal.part.conditions.iter().all(is_within)
    }

    /// Tells the gateway that its part was not accepted.
    pub fn refuse(&mut self, asker: Asker, id: TxId, obstacle: Obstacle, step: &Step) {
        self.allow_for_rerun(id, step);
        let no = |refusal| Reply::Vote(Vote::No(refusal));
        match obstacle {
            Obstacle::Paused => self.outbox.now(asker, Reply::Busy),
            Obstacle::Wait(_) | Obstacle::Refuse(Refusal::Conflict) => {
                self.outbox.now(asker, no(Refusal::Conflict))
            }
            // Any other refusal reaches the program as an error, so it is confirmed like a read.
            Obstacle::Refuse(error) => {
                self.outbox.after_read_index(asker, no(error), step.speculative.head())
            }
        }
    }

    fn is_new(&self, id: TxId, state: &State) -> bool {
        let too_old = id.born < state.watermark() && rules::WatermarkRefuses.kept();
        !too_old && state.outcome(id).is_none() && !self.members.is_undecided(id)
    }

    /// Whether `var` does not exist yet, and an undecided transaction would create it.
    pub(crate) fn is_being_created(&self, var: VarId, state: &State) -> bool {
        state.variable(var).is_none() && self.intents.conflict_with(var.head(), Access::READ)
    }

    /// A variable that an undecided transaction creates is a conflict, rather than missing.
    fn unless_being_created(&self, refusal: Refusal) -> Refusal {
        match refusal {
            Refusal::Missing(key) if self.intents.conflict_with(key.var.head(), Access::READ) => {
                Refusal::Conflict
            }
            _ => refusal,
        }
    }

    /// Checks one key access against the intents on its key.
    fn check_intents(&self, access: &KeyAccess, preview: &Preview) -> Result<(), Obstacle> {
        let (key, margins) = (access.key, self.intents.margins(access.key));
        if margins.is_some() && self.intents.conflict_with(key, access.access) {
            return Err(Obstacle::Wait(Wait::Queued(key, access.access)));
        }
        if access.bounds == Bounds::ANY {
            return Ok(());
        }
        match escrow::judge(access, preview.count(key)?, margins) {
            Verdict::Fits => Ok(()),
            // By waiting in the queue, the part keeps out younger transactions that only rely on
            // the count.
            Verdict::Unsure if self.intents.oldest_writer(key).is_none() => {
                Err(Obstacle::Wait(Wait::Queued(key, access.access)))
            }
            // The part waits outside the queue, where it cannot hold up the changes that could make
            // it fit.
            Verdict::Unsure => Err(Obstacle::Wait(Wait::Blocked(key))),
            Verdict::Outside => Err(Refusal::Conflict.into()),
            Verdict::Overflow => Err(Refusal::Overflow(key).into()),
        }
    }
}
