//! Admitting a transaction's part, and applying it.
//!
//! A one-host commit is applied as soon as it is admitted. A prepare instead marks its keys, and is
//! applied once it is [decided](super::outcome). Its [yes](super::vote) leaves in between.
//!
//! - A part is admitted only if its conditions are true now, and stay so whichever way the undecided
//!   commits go. Its own marks then keep them true.
//! - It is admitted at most once: not if the host has a record of it, or may have swept a fence.
//! - A one-host commit may wait in line. A prepare is refused instead, because its marks on other
//!   hosts may be what its rival is waiting for.
//! - A key's version only rises, and only when its content changes.

use std::sync::Arc;
use std::time::Duration;

use tessel_wire::host::{Proposal, Reply, Vote};
use tessel_wire::log::{Arrival, Mutation, Outcome};
use tessel_wire::*;

use super::claims::{self, Claim, Preview};
use super::escrow::{self, Verdict};
use super::lines::Wait;
use super::{Asker, Leader, Step, reclaim};
use crate::Time;
use crate::rules::Rule;
use crate::state::State;

/// How long a one-host commit waits in line before it is refused, to come back with locks.
pub const PATIENCE: Duration = Duration::from_millis(100);

fn is_prepare(proposal: &Proposal) -> bool {
    proposal.hosts.len() > 1
}

/// Why a part is not admitted now.
enum Obstacle {
    Refuse(Refusal),
    Wait(Wait),
}

impl From<Refusal> for Obstacle {
    fn from(refusal: Refusal) -> Self {
        Self::Refuse(refusal)
    }
}

impl Leader {
    pub(super) fn commit(
        &mut self,
        asker: Asker,
        proposal: &Arc<Proposal>,
        arrived: Time,
        step: &mut Step,
    ) -> Result<(), Wait> {
        if reclaim::is_behind(proposal, step) {
            self.outbox.now(asker, Reply::Vote(Vote::Behind(step.state().trace())));
            return Ok(());
        }
        if self.pause.stops_commits(step.now) {
            self.outbox.now(asker, Reply::Busy);
            return Ok(());
        }
        let patient = step.now < arrived + PATIENCE && !is_prepare(proposal);
        let no = |refusal| Reply::Vote(Vote::No(refusal));
        match self.admit(proposal, patient, step) {
            Ok(claims) => self.accept(asker, proposal, claims, step),
            Err(Obstacle::Wait(wait)) => return Err(wait),
            Err(Obstacle::Refuse(Refusal::Conflict)) => {
                self.outbox.now(asker, no(Refusal::Conflict))
            }
            // Any other refusal reaches the program as an error, so it is confirmed like a read.
            Err(Obstacle::Refuse(error)) => {
                self.outbox.when_checked(asker, no(error), step.speculative.head())
            }
        }
        Ok(())
    }

    fn admit(
        &self,
        proposal: &Proposal,
        patient: bool,
        step: &Step,
    ) -> Result<Vec<Claim>, Obstacle> {
        let (state, part) = (step.state(), &proposal.part);
        if !claims::is_well_formed(self.host, part) {
            return Err(Refusal::Malformed.into());
        }
        let mut members = proposal.members.iter().filter(|_| Rule::MembersAreFenced.kept());
        if !self.is_new(proposal.id, state)
            || !members.all(|member| self.is_new(member.id, state))
            || !claims::versions_stand(state, part)
        {
            return Err(Refusal::Conflict.into());
        }
        let preview = Preview::new(state, part);
        let claims = preview.claims(part).map_err(|refusal| self.unless_being_created(refusal))?;
        if !claims::keeps_order(state, &claims) {
            return Err(Refusal::Conflict.into());
        }
        let is_barred = |it: &Claim| self.lines.is_barred(it.key, it.access, proposal.priority);
        if is_prepare(proposal) && claims.iter().any(is_barred) {
            return Err(Refusal::Conflict.into());
        }
        for claim in &claims {
            match self.make_way(claim, proposal.priority, &preview) {
                Err(Obstacle::Wait(_)) if !patient => Err(Refusal::Conflict)?,
                other => other?,
            }
        }
        Ok(claims)
    }

    fn is_new(&self, id: TxId, state: &State) -> bool {
        let too_old = id.born < state.watermark() && Rule::WatermarkRefuses.kept();
        !too_old && state.outcome(id).is_none() && !self.members.is_undecided(id)
    }

    fn unless_being_created(&self, refusal: Refusal) -> Refusal {
        match refusal {
            Refusal::Missing(key) if self.lines.is_marked_against(key.var.head(), Access::READ) => {
                Refusal::Conflict
            }
            _ => refusal,
        }
    }

    /// Checks one claim against the others who are using its key.
    fn make_way(
        &self,
        claim: &Claim,
        priority: Priority,
        preview: &Preview,
    ) -> Result<(), Obstacle> {
        let Claim { key, access, .. } = *claim;
        let wait = |access| Err(Obstacle::Wait(Wait::InLine(key, access)));
        if self.lines.has_older(key, access, priority) {
            // What it read is about to change, so there is nothing to wait for.
            return if access.contains(Access::READ) {
                Err(Refusal::Conflict.into())
            } else {
                wait(access)
            };
        }
        if self.lines.is_marked_against(key, access) {
            return wait(access);
        }
        if claim.bounds == Bounds::ANY {
            return Ok(());
        }
        match escrow::judge(claim, preview.count(key)?, self.lines.marks(key)) {
            Verdict::Fits => Ok(()),
            // In line it would have every other change refused, even those that would settle it.
            Verdict::Unsure => Err(Obstacle::Wait(Wait::Aside(key))),
            Verdict::Outside => Err(Refusal::Conflict.into()),
            Verdict::Overflow => Err(Refusal::Overflow(key).into()),
        }
    }

    fn accept(
        &mut self,
        asker: Asker,
        proposal: &Arc<Proposal>,
        claims: Vec<Claim>,
        step: &mut Step,
    ) {
        // A prepare's timestamp is settled later, but the ceiling for it may as well share this flush.
        let timestamp = self.clock.next(proposal.id.born, step.now);
        self.clock.raise(timestamp, step);
        claims.iter().for_each(|claim| self.note_admitted(claim, step));
        if is_prepare(proposal) {
            step.speculative.mutation(Mutation::Outcome(
                proposal.id,
                Some(Outcome::Prepared(proposal.clone())),
            ));
            self.hold_undecided(proposal, claims, Some(step.now), step.now);
            self.votes.push(step.speculative.head(), proposal.id, asker);
        } else {
            self.apply(proposal, timestamp, Some(step.now), step);
            self.reply_with_vote(asker, Vote::Committed(timestamp), step);
        }
    }

    pub(super) fn reply_with_vote(&mut self, asker: Asker, vote: Vote, step: &Step) {
        match Rule::VoteWaitsForDisk.kept() {
            true => self.outbox.when_durable(asker, Reply::Vote(vote), step),
            false => self.outbox.now(asker, Reply::Vote(vote)),
        }
    }

    /// Carries out an admitted share. `began` is the earliest that it may have been committed.
    pub(super) fn apply(
        &mut self,
        proposal: &Proposal,
        timestamp: Timestamp,
        began: Option<Time>,
        step: &mut Step,
    ) {
        // An earlier leader may have shown this timestamp as the version of something else.
        let version = timestamp.max(self.clock.first());
        for (var, shape) in &proposal.part.creates {
            step.speculative.mutation(Mutation::Create(*var, shape.clone(), version));
            if proposal.trace < step.state().trace() {
                step.speculative.mutation(Mutation::Born(*var, proposal.trace));
            }
        }
        let mut changed = Vec::new();
        let mut writes = proposal.part.writes.iter();
        for member in &proposal.members {
            let timestamp = Timestamp(timestamp.0 + u64::from(member.place));
            self.clock.raise(timestamp, step);
            for write in writes.by_ref().take(member.writes as usize) {
                changed.extend(self.write(write, version.max(timestamp), step));
            }
            step.speculative
                .mutation(Mutation::Outcome(member.id, Some(Outcome::Committed(timestamp))));
        }
        changed.extend(writes.filter_map(|write| self.write(write, version, step)));
        self.record(proposal, timestamp, step);
        self.clock.note_unflushed(version, step);
        let created = proposal.part.creates.iter().map(|(var, _)| var.head());
        for key in changed.into_iter().chain(created) {
            self.watches.fire(key, began, step);
            self.lines.stir(key);
        }
        self.leave(proposal.priority);
    }

    fn record(&mut self, proposal: &Proposal, timestamp: Timestamp, step: &mut Step) {
        let outcome = if proposal.members.is_empty() {
            Outcome::Committed(timestamp)
        } else {
            self.sweep_later(step.now);
            Outcome::Arrived(Arc::new(Arrival { timestamp, hosts: proposal.hosts.clone() }))
        };
        step.speculative.mutation(Mutation::Outcome(proposal.id, Some(outcome)));
    }

    /// Returns the key whose version it changed. Writing what is already there changes none.
    fn write(&mut self, write: &Write, timestamp: Timestamp, step: &mut Step) -> Option<Key> {
        let key = write.cell();
        let delta = match *write {
            Write::Set(..) => 0,
            Write::Add(_, delta) => delta,
            Write::Put(..) => 1,
            Write::Take(_) => -1,
        };
        let old = step.state().cell(key).expect("an admitted share writes to cells that exist");
        let content = match (write, &old.content) {
            (Write::Set(_, value), _) => Content::Value(value.clone()),
            (_, Content::Count(count)) => Content::Count(count.saturating_add(delta)),
            (_, Content::Value(_)) => unreachable!("an admitted share adds only to counts"),
        };
        if content == old.content {
            return None;
        }
        // Changes to a count may be decided out of the order of their timestamps.
        let version = timestamp.max(old.version.next());
        self.clock.raise(version, step);
        step.speculative.mutation(Mutation::Cell(key, Cell { version, content }));
        match write {
            Write::Put(var, value) => {
                step.speculative.mutation(Mutation::Item(var.at(version.0), Some(value.clone())))
            }
            Write::Take(item) => step.speculative.mutation(Mutation::Item(*item, None)),
            Write::Set(..) | Write::Add(..) => {}
        }
        Some(key)
    }
}
