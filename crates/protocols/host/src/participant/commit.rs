//! Accepting a valid part, and applying its writes.
//!
//! A one-host commit is applied as soon as it is accepted, and so is a [decider's](super::decider) part. A
//! prepare instead leaves intents, then [votes](super::vote), and is applied once it is [decided](super::outcome).
//!
//! - A part is accepted at most once.
//! - A key's version only rises, and only when its content changes. The clock is never behind it.

use std::sync::Arc;

use tessel_base::Rule;
use tessel_shapes::Effect;
use tessel_wire::deferred::{Returned, Returns};
use tessel_wire::feed::Edit;
use tessel_wire::host::{Proposal, Reply, Vote};
use tessel_wire::log::{Arrival, Holding, Mutation, Outcome};
use tessel_wire::{Key, Shape, Timestamp, VarId, Write};

use super::put_back;
use super::recovery::Recovery;
use super::validate::Valid;
use super::{OwedVote, Participant, Prepared, View};
use crate::Step;
use crate::jobs::writes::JobWrites;
use crate::request::Asker;
use crate::rules;

impl Participant {
    /// Commits a transaction that needs no other vote. Returns the keys that it changed.
    /// `results` are those of the deferred operations that the part has come from, if it has.
    pub fn commit(
        &mut self,
        asker: Asker,
        valid: Valid,
        results: Vec<Returned>,
        step: &mut Step,
    ) -> Vec<Key> {
        let timestamp = self.accept(&valid, step);
        let returns = (!results.is_empty()).then(|| Arc::new(Returns { timestamp, results }));
        let changed = self.apply(valid.proposal, timestamp, returns.clone(), step);
        if valid.proposal.hosts.len() > 1 {
            self.decisions.add(timestamp, step.speculative.head());
        }
        let reply = returns.map_or(Reply::Vote(Vote::Committed(timestamp)), Reply::Returned);
        self.reply_with_vote(asker, reply, step);
        changed
    }

    /// Logs a prepare and leaves its intents. Returns its vote if that is to be logged.
    pub fn prepare(
        &mut self,
        asker: Asker,
        valid: Valid,
        is_exposed: bool,
        step: &mut Step,
    ) -> Option<OwedVote> {
        let reading = self.accept(&valid, step);
        let (proposal, accesses) = (valid.proposal.clone(), valid.accesses);
        let id = proposal.id;
        assert!(proposal.hosts.len() > 1, "only a part with other participants is left undecided");
        step.speculative.begin_transaction(proposal.part.weight());
        step.mark(|| Edit::Accepted(id.seal, Some(self.acceptance(reading))));
        step.speculative.mutation(Mutation::Outcome(id, Some(Outcome::Prepared(proposal.clone()))));
        let (since, recovery) = (Some(step.now), Recovery::new(Some(asker.node), step.now));
        let prepared = Prepared { proposal, accesses, vote: None, since, recovery, placed: None };
        let needs_log = !is_exposed || valid.proposal.part.writes.iter().any(Write::may_place_job);
        if is_exposed && needs_log {
            self.exposed.add(&prepared, step.state());
        }
        self.add_prepared(prepared, step);
        self.owe_vote(OwedVote { id, asker, needs_log }, step)
    }

    /// Advances the clock for a new transaction, and returns its new reading.
    pub(crate) fn accept(&mut self, valid: &Valid, step: &mut Step) -> Timestamp {
        let id = valid.proposal.id;
        assert!(step.state().outcome(id).is_none(), "a part is accepted at most once");
        let next = self.clock.next(id.born.max(valid.votes.unwrap_or_default()), step.now);
        let timestamp = valid.as_of.unwrap_or(next);
        self.clock.raise(timestamp, step);
        self.record_commit(valid.proposal, step);
        self.room.note_accepted(valid.growth, step);
        self.throttle.note_accepted(&valid.proposal.part, step.now);
        timestamp
    }

    pub(super) fn add_prepared(&mut self, prepared: Prepared, step: &Step) {
        self.rivals.add(&prepared.proposal, step.state());
        self.members.add(&prepared.proposal);
        self.note_undecided_freeze(&prepared);
        self.recover_at = self.recover_at.min(prepared.recovery.first_check());
        self.intents.insert(prepared.into());
    }

    /// Carries out an accepted part, and logs its outcome. Returns the keys that it changed or
    /// created.
    pub(super) fn apply(
        &mut self,
        proposal: &Proposal,
        timestamp: Timestamp,
        returns: Option<Arc<Returns>>,
        step: &mut Step,
    ) -> Vec<Key> {
        let results = returns.as_ref().map_or(&[][..], |it| &it.results);
        let changed = self.apply_part(proposal, timestamp, results, step);
        self.record(proposal, timestamp, returns, step);
        changed
    }

    /// As [`Self::apply`], but it logs no outcome for the proposal itself.
    pub(crate) fn apply_part(
        &mut self,
        proposal: &Proposal,
        timestamp: Timestamp,
        results: &[Returned],
        step: &mut Step,
    ) -> Vec<Key> {
        step.speculative.begin_transaction(proposal.part.weight());
        self.commits += proposal.members.len().max(1) as u64;
        self.begin_part(proposal, timestamp, step);
        // An earlier leader may have shown this timestamp as the version of something else.
        let version = timestamp.max(self.clock.first());
        let mut jobs = JobWrites::new(timestamp, version);
        if proposal.hosts.len() > 1 || !self.rivals.is_empty() {
            jobs.choose_records(&proposal.part.writes, &self.rivals, step.state());
        }
        for (var, shape) in &proposal.part.creates {
            if let Shape::Timer(cell) = shape {
                cell.refs().first().inspect(|&&target| jobs.note_timer(target, step));
            }
            let shape = match shape {
                Shape::Timer(cell) => Shape::Timer(self.timer_clocks.start(cell)),
                other => other.clone(),
            };
            step.speculative.mutation(Mutation::Create(*var, shape, version));
            if proposal.part.registration.is_some() {
                let born = Self::date_birth(*var, proposal.id.born, step);
                step.speculative.mutation(Mutation::Birth(*var, born));
            }
        }
        for (host, vars) in proposal.part.registration.iter().flat_map(|it| &it.referrers) {
            step.speculative.mutation(Mutation::Referrer(*host, vars.clone()));
        }
        let mut changed = Vec::with_capacity(proposal.part.writes.len());
        let mut writes = proposal.part.writes.iter();
        let unchanged = put_back::unchanged_by(proposal, results, step.state());
        let has_effect =
            |write: &&Write| unchanged.is_empty() || !unchanged.contains(&write.cell().var);
        for member in &proposal.members {
            let timestamp = Timestamp(timestamp.0 + u64::from(member.place));
            self.clock.raise(timestamp, step);
            step.mark(|| Edit::Member(member.place));
            jobs.timestamp = timestamp;
            for write in writes.by_ref().take(member.writes as usize).filter(has_effect) {
                self.apply_write(write, version.max(timestamp), &mut jobs, &mut changed, step);
            }
            if member.id != proposal.id {
                let outcome = Some(Outcome::Committed(timestamp));
                step.speculative.mutation(Mutation::Outcome(member.id, outcome));
            }
        }
        for write in writes.filter(has_effect) {
            let result = write.stored_result().map(|number| results.get(usize::from(number)));
            let stored = result
                .and_then(|it| write.storing(it.map(|it| it.value.clone()).unwrap_or_default()));
            let write = stored.as_ref().unwrap_or(write);
            self.apply_write(write, version, &mut jobs, &mut changed, step);
        }
        self.close_jobs(jobs, &mut changed, step);
        step.mark(|| Edit::End);
        self.barrier.record(results.iter().flat_map(|it| it.value.refs()).copied());
        self.timer_clocks.log_for_starts(step);
        self.clock.note_unflushed(version, step);
        self.follow_new_parts(&changed, version, step.now);
        changed.extend(proposal.part.creates.iter().map(|(var, _)| var.head()));
        changed
    }

    /// The variables that a commit's results need, besides those in the values of `returns`.
    fn held_by(&self, proposal: &Proposal, returns: Option<&Returns>) -> Vec<VarId> {
        let own_results = proposal.part.writes.iter().flat_map(|write| match write {
            Write::Hold(_, value) => value.refs(),
            _ => &[],
        });
        let leases = returns.iter().flat_map(|it| &it.results).filter_map(|it| it.lease.as_ref());
        let queues = leases.map(|it| it.lease.0).filter(|var| var.host == self.host);
        own_results.copied().chain(queues).collect()
    }

    fn record(
        &mut self,
        proposal: &Proposal,
        timestamp: Timestamp,
        returns: Option<Arc<Returns>>,
        step: &mut Step,
    ) {
        let vars = self.held_by(proposal, returns.as_deref());
        let outcome = if !vars.is_empty() {
            self.barrier.record(vars.iter().copied());
            Outcome::Holding(Arc::new(Holding { timestamp, returns, vars }))
        } else if let Some(returns) = returns {
            Outcome::Returned(returns)
        } else if proposal.members.is_empty() {
            Outcome::Committed(timestamp)
        } else {
            self.sweep_later(step.now);
            Outcome::Arrived(Arc::new(Arrival { timestamp, hosts: proposal.hosts.clone() }))
        };
        step.speculative.mutation(Mutation::Outcome(proposal.id, Some(outcome)));
    }

    #[inline]
    fn apply_write(
        &mut self,
        write: &Write,
        timestamp: Timestamp,
        jobs: &mut JobWrites,
        changed: &mut Vec<Key>,
        step: &mut Step,
    ) {
        if !self.write_job(write, jobs, changed, step) {
            changed.extend(self.write(write, timestamp, jobs, step));
            self.follow_letter(write, jobs, changed, step);
        }
    }

    /// Returns the key whose version changed. Writing what is already there changes no version.
    pub(super) fn write(
        &mut self,
        write: &Write,
        timestamp: Timestamp,
        jobs: &mut JobWrites,
        step: &mut Step,
    ) -> Option<Key> {
        let key = write.cell();
        let variable = step.state().variable(key.var).expect("a valid part's variables exist");
        let effect = match write {
            Write::Expect(..) | Write::Hold(..) => return None,
            Write::Set(_, cell) if let Some(old) = variable.timer() => variable
                .effect(&Write::Set(key, self.timer_clocks.rewrite(old, cell)), timestamp)?,
            Write::Set(_, cell)
                if variable.map().is_some()
                    && let Some(started) = self
                        .timer_clocks
                        .start_expiry(cell, || variable.map()?.expiry_at(key.index)) =>
            {
                variable.effect(&Write::Set(key, started), timestamp)?
            }
            _ => variable.effect(write, timestamp)?,
        };
        if let Write::Take(item) = write {
            let is_there = variable.version(item.index) != Timestamp::NEVER;
            assert!(is_there || !Rule::all_kept(), "an item is taken at most once");
        }
        let targets = variable.timer().map(|old| [old.refs(), effect.cell.content.refs()]);
        let targets = targets.map(|both| both.map(|refs| refs.first().copied()));
        targets.into_iter().flatten().flatten().for_each(|target| jobs.note_timer(target, step));
        self.log_effect(write, effect, step);
        if key == tessel_wire::Freeze::key(self.host) {
            self.on_freeze_written(step);
        }
        Some(key)
    }

    #[inline]
    pub(crate) fn log_effect(
        &mut self,
        write: &Write,
        Effect { cell, besides }: Effect,
        step: &mut Step,
    ) {
        let view = View { intents: &self.intents, state: step.state(), now: step.now };
        self.extremes.note(write, &cell, view);
        self.clock.raise(cell.version, step);
        step.speculative.mutation(Mutation::Cell(write.cell(), cell));
        besides.into_iter().for_each(|mutation| step.speculative.mutation(mutation));
    }

    /// Sends a vote once everything logged so far is durable.
    pub(super) fn reply_with_vote(&mut self, asker: Asker, reply: Reply, step: &Step) {
        match rules::VoteWaitsForDisk.kept() {
            true => self.outbox.when_durable(asker, reply, step),
            false => self.outbox.now(asker, reply),
        }
    }
}
