//! Commits with [deferred operations](tessel_wire::deferred), and the **claims** among them: those
//! with one take, which may wait here for an item.
//!
//! A claim that finds no item **stands** in [`lines`], with no lock, and commits in the turn in which
//! an item comes. One that has other participants only awaits the item, which is then
//! [promised](promises) to it while they prepare. One that prefers another host's items is served as
//! [`guards`] describes. Ordinary [`pops`] get a place in the line too. A claim whose reads have changed
//! is [`stale`].
//!
//! - A claim that stands has had no effect. It is validated as a new commit is when its turn comes, so
//!   a fence withdraws it.
//! - No claim waits for an item while its other participants have intents.
//! - A claim stands for half a second at most. After that its worker reruns it if a source or its guard has
//!   changed, and otherwise parks it. So wakeups, idle workers and failovers need no rules of their own here.

mod guard_changes;
mod guards;
mod lines;
mod looks;
mod places;
mod pops;
mod promises;
mod stale;
mod uses;

use std::sync::Arc;
use std::time::Duration;

use tessel_base::Time;
use tessel_wire::deferred::{MAX_PATIENCE, Returned, TakeFirst, Unmet};
use tessel_wire::host::{Proposal, Reply, Vote};
use tessel_wire::{Ask, Key, NodeId, Refusal, TxId, VarId, Want};

use self::guard_changes::GuardChanges;
use self::guards::Guards;
use self::lines::{Lines, Standing, Ticket, fingerprint};
use self::looks::Looks;
use self::places::Places;
use self::promises::{Promises, len_of};
use self::uses::Uses;
use crate::participant::{AsOf, Obstacle, evaluate};
use crate::request::{Asker, Commit, Stood, Work};
use crate::{Leader, MAX_WAITING, Step, rules, timing, wake_dormant};

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Claims {
    lines: Lines,
    places: Places,
    promises: Promises,
    guards: Guards,
    guard_changes: GuardChanges,
    looks: Looks,
    pub uses: Uses,
    /// The keys whose lines may be able to move.
    stirred: Vec<Key>,
}

impl Claims {
    pub fn len(&self) -> usize {
        self.lines.len()
    }

    /// For each look that is out, a timestamp below those of the claims that it may serve.
    pub fn looks_out(&self) -> impl Iterator<Item = tessel_wire::Timestamp> {
        self.guards.checks()
    }

    /// Notes that `key` has changed, or that an item of its variable has become free.
    pub fn stir(&mut self, key: Key) {
        if self.lines.has_line(key) && self.stirred.last() != Some(&key) {
            self.stirred.push(key);
        }
        if key.index == 0 {
            self.looks.stir(key.var);
        }
    }

    /// Whether a claim, or a look at a claim's guard, waits for a change to this key.
    pub fn awaits(&self, key: Key) -> bool {
        self.lines.has_line(key) || self.looks.at(key.var).next().is_some()
    }

    /// Drops what is kept for a commit. Returns its request, if that has not been answered.
    pub fn withdraw(&mut self, id: TxId) -> Option<Asker> {
        self.promises.end(id).inspect(|var| self.stir(var.head()));
        Some(self.leave(self.lines.ticket_of(id)?).asker)
    }

    /// Drops the claims of a gateway that may have died, and returns their requests.
    pub fn drop_claims_of(&mut self, node: NodeId) -> Vec<Asker> {
        self.lines.tickets(Some(node)).into_iter().map(|ticket| self.leave(ticket).asker).collect()
    }

    pub fn next_timer(&self) -> Time {
        let stirred = if self.stirred.is_empty() { Time::NEVER } else { Time(0) };
        (self.lines.next_timer().min(self.promises.next_timer()))
            .min(self.guards.next_timer().min(self.looks.next_timer()))
            .min(self.guard_changes.next_timer().min(stirred))
    }

    fn remove(&mut self, ticket: Ticket) -> Standing {
        let claim = self.lines.remove(ticket);
        self.guards.remove(claim.take(), ticket);
        claim
    }

    /// As [`Self::remove`], for a claim that takes nothing. Others may have been waiting behind it.
    fn leave(&mut self, ticket: Ticket) -> Standing {
        let claim = self.remove(ticket);
        if claim.stale_from.is_none() {
            self.stir_sources(claim.take());
        }
        claim
    }

    fn stir_sources(&mut self, take: &TakeFirst) {
        take.sources.iter().for_each(|source| self.stir(source.var.head()));
    }
}

fn needs_look(take: &TakeFirst) -> bool {
    !take.guard.is_empty() && !take.is_guard_prepared && rules::GuardsAreLookedAt.kept()
}

/// Whether a claim's sources have changed since it first stood.
fn has_news(commit: &Commit, step: &Step) -> bool {
    commit
        .stood
        .is_some_and(|it| it.fingerprint != fingerprint(&commit.proposal.part, step.state()))
}

impl From<Unmet> for Obstacle {
    fn from(unmet: Unmet) -> Self {
        Self::Refuse(Refusal::Unmet(unmet))
    }
}

/// Running operations.
impl Leader {
    /// Commits a part that has operations, or has it stand. Its request came at `arrived`.
    pub(crate) fn run_operations(
        &mut self,
        asker: Asker,
        commit: &Commit,
        arrived: Time,
        step: &mut Step,
    ) -> Result<(), Obstacle> {
        let claim = commit.proposal.part.claim();
        if let Some(take) = claim {
            self.claims.promises.end(commit.proposal.id);
            let patience = if commit.is_alone() { take.patience_ms } else { 0 };
            let until = commit.stood.map_or_else(|| deadline(patience, arrived), |it| it.until);
            let is_patient = step.now < until;
            let mut sources = take.sources.iter().map(|source| source.var);
            let must_stand = match sources.clone().map(|it| len_of(it, step.state())).sum() {
                None => false,
                Some(0_usize) => is_patient,
                Some(_) if needs_look(take) => true,
                Some(_) => {
                    is_patient && sources.all(|it| self.claims.promises.free(it, step.state()) == 0)
                }
            };
            if must_stand && !self.frees_own_job(commit, step) {
                return self.stand(asker, commit, false, until, step);
            }
        }
        let result = self.run_now(asker, commit, step);
        // It may have left the item that it was served for.
        if let Some(take) = claim.filter(|_| !matches!(result, Err(Obstacle::Wait(_)))) {
            self.claims.stir_sources(take);
        }
        match result {
            Err(Obstacle::Refuse(Refusal::Unmet(Unmet::Retry)))
                if has_news(commit, step) && rules::LostItemsWake.kept() =>
            {
                Err(Unmet::Woken.into())
            }
            _ => result,
        }
    }

    /// Whether a claim finishes a job, and so makes room in a group that has another for it.
    fn frees_own_job(&self, commit: &Commit, step: &Step) -> bool {
        let part = &commit.proposal.part;
        part.writes.iter().any(|write| write.job().is_some())
            && part.claim().is_some_and(|take| take.guard.is_empty())
            && self.evaluate(commit, &|_| None, step).is_ok()
    }

    fn run_now(&mut self, asker: Asker, commit: &Commit, step: &mut Step) -> Result<(), Obstacle> {
        let claim = commit.proposal.part.claim();
        let (plain, results) = self.evaluate(commit, &|_| None, step)?;
        let source = results[0].source;
        self.commit_evaluated(asker, &plain, results, step)?;
        if let (Some(TakeFirst { patience_ms: 0, .. }), Some(source), true) =
            (claim, source, commit.is_alone())
        {
            self.claims.promises.end_offer(source);
        }
        self.claims.uses.note_part(&plain.proposal.part);
        Ok(())
    }

    /// The ordinary commit that `commit` comes to now, and its results.
    fn evaluate(
        &self,
        commit: &Commit,
        as_of: AsOf,
        step: &Step,
    ) -> Result<(Commit, Vec<Returned>), Unmet> {
        let (proposal, view) = (&commit.proposal, self.participant.view(step));
        let is_free = |item| self.scheduler.is_free_item(item, view);
        let mut done = evaluate(&proposal.part, view, is_free, as_of)?;
        done.list_referrers(self.participant.host(), &proposal.hosts)?;
        let (hosts, members) = (proposal.hosts.clone(), Default::default());
        let plain = Proposal { part: done.part, hosts, members, ..**proposal };
        Ok((Commit { proposal: Arc::new(plain), ..*commit }, done.results))
    }

    fn commit_evaluated(
        &mut self,
        asker: Asker,
        plain: &Commit,
        results: Vec<Returned>,
        step: &mut Step,
    ) -> Result<(), Obstacle> {
        let policy = self.scheduler.start_fresh(plain.proposal.priority);
        let valid = self.participant.validate(plain, &policy, step)?;
        let changed = self.participant.commit(asker, valid, results, step);
        self.on_committed(&plain.proposal, changed, step);
        Ok(())
    }
}

fn deadline(patience_ms: u16, arrived: Time) -> Time {
    arrived + Duration::from_millis(patience_ms.into()).min(MAX_PATIENCE)
}

/// Standing.
impl Leader {
    /// Tells a claim's gateway when there is an item for it, so that its other participants may prepare.
    pub(crate) fn await_item(&mut self, asker: Asker, proposal: Arc<Proposal>, step: &mut Step) {
        let (id, commit) = (proposal.id, Commit::new(proposal, None));
        let Some(take) = commit.proposal.part.claim() else {
            return self.reply(asker, Reply::Ready);
        };
        let mut sources = take.sources.iter().map(|source| source.var);
        if !wake_dormant(sources.clone(), step) {
            return self.reply(asker, Reply::Busy);
        }
        // The request is repeated after a broken link, and the repeat may come after the commit itself.
        self.withdraw_claim(id, asker);
        if self.frees_own_job(&commit, step) {
            return self.reply(asker, Reply::Ready);
        }
        let promises = &mut self.claims.promises;
        if take.patience_ms == 0 {
            sources.clone().any(|var| promises.end_offer(var));
        }
        let is_fit = sources.clone().all(|var| len_of(var, step.state()).is_some());
        let stood = match sources.find(|&var| promises.free(var, step.state()) > 0) {
            Some(source) => return self.call(asker, id, source, step.now),
            None if !is_fit => Err(Unmet::Unfit.into()),
            None if take.patience_ms == 0 => Err(Unmet::Retry.into()),
            None => self.stand(asker, &commit, true, deadline(take.patience_ms, step.now), step),
        };
        stood.unwrap_or_else(|obstacle| self.participant.refuse(asker, id, obstacle, step));
    }

    fn call(&mut self, asker: Asker, id: TxId, source: VarId, now: Time) {
        self.claims.promises.promise(source, id, now);
        self.reply(asker, Reply::Ready);
    }

    fn stand(
        &mut self,
        asker: Asker,
        commit: &Commit,
        only_awaits: bool,
        until: Time,
        step: &mut Step,
    ) -> Result<(), Obstacle> {
        let (claims, part) = (&mut self.claims, &commit.proposal.part);
        if claims.lines.len() >= MAX_WAITING {
            return Err(Unmet::Unfit.into());
        }
        if !self.participant.could_be_valid(&commit.proposal, step) {
            return Err(Refusal::Conflict.into());
        }
        let is_impatient = until <= step.now;
        let stood = commit.stood.filter(|_| rules::LostItemsWake.kept());
        let stood =
            stood.unwrap_or_else(|| Stood { until, fingerprint: fingerprint(part, step.state()) });
        let claim = Standing {
            asker,
            commit: Commit { stood: Some(stood), ..commit.clone() },
            only_awaits,
            until: if is_impatient { step.now + timing::COMMIT_WAIT_TIMEOUT } else { until },
            disturbances: 0,
            waits: 0,
            stale_from: None,
        };
        let ticket = claims.lines.add(claims.places.take(&claim, step.now), claim);
        let take = part.claim().expect("only a claim stands");
        let after = commit.proposal.id.born.max(commit.votes.unwrap_or_default());
        claims.guards.add(take, ticket, after, is_impatient);
        if !take.guard.is_empty() {
            claims.guard_changes.ask_soon(&take.guard);
        }
        for source in take.sources.iter().filter(|_| needs_look(take) && !only_awaits) {
            if len_of(source.var, step.state()) > Some(0) {
                claims.guards.note_stocked(&take.guard, source.var);
            }
        }
        Ok(())
    }

    /// Moves one line that has been stirred. Returns false if there is none.
    pub(crate) fn serve_next_line(&mut self, step: &mut Step) -> bool {
        let Some(key) = self.claims.stirred.pop() else { return false };
        let (mut free, mut last) = (self.claims.promises.free(key.var, step.state()), None);
        let mut stale = Vec::new();
        while let Some((ticket, claim)) = self.claims.lines.next(key, last) {
            last = Some(ticket);
            if claim.turns_stale_at(key, step.state()) {
                stale.push(ticket);
                continue;
            }
            if free == 0 {
                break;
            }
            if !claim.take().sources.iter().any(|source| source.var.head() == key) {
                continue;
            }
            let pops = &mut self.claims.promises.pops;
            if pops.are_ahead_of(key.var, ticket.0) && self.watches.has_consumers(key) {
                pops.serve(key.var, step);
                break;
            }
            free -= 1;
            if claim.stale_from.is_some() {
                self.turn_away(ticket, Unmet::Woken, step);
            } else if claim.only_awaits {
                let claim = self.claims.remove(ticket);
                self.call(claim.asker, claim.commit.proposal.id, key.var, step.now);
            } else if needs_look(claim.take()) {
                self.claims.guards.note_stocked(&claim.take().guard, key.var);
            } else {
                let Standing { asker, commit, .. } = self.claims.remove(ticket);
                self.submit(asker, Work::Commit(commit), step);
            }
        }
        self.wake_in_turn(stale, step);
        true
    }

    /// Gives a place in line to a woken pop whose prefetch, these `asks`, has found that claims left it nothing.
    pub(crate) fn note_vain_pops(&mut self, asks: &[Ask], step: &Step) {
        for Ask { key, .. } in asks.iter().rev().take_while(|it| it.want == Want::SpeculativeTake) {
            if self.claims.lines.has_line(*key)
                && len_of(key.var, step.state()) == Some(0)
                && !asks.iter().any(|it| matches!(it.want, Want::Item { .. }))
            {
                let place = self.participant.draw_priority(step.now).drawn;
                self.claims.promises.pops.join(key.var, place, step.now);
            }
        }
    }

    /// Ends the waits that are over, and asks this node, `me`, for the looks that are needed.
    pub(crate) fn poll_claims(&mut self, me: NodeId, step: &mut Step) {
        while let Some(var) = self.claims.promises.next_lapsed(step.now) {
            self.claims.stir(var.head());
        }
        while let Some(var) = self.claims.promises.pops.review_next(
            |var| self.claims.lines.has_line(var.head()) && self.watches.has_consumers(var.head()),
            step,
        ) {
            self.claims.stir(var.head());
        }
        while let Some(ticket) = self.claims.lines.next_expired(step.now) {
            let claim = self.claims.lines.get_mut(ticket).expect("it stands until it is answered");
            let has_changed = claim.stale_from.is_some()
                || self.claims.guard_changes.has_changed_for(&claim.take().guard, ticket)
                || has_news(&claim.commit, step);
            // A wakeup waits for the whole log. A worker that is told to retry reads the change at once.
            let wakes = has_changed && !self.scheduler.large.would_delay(&claim.commit.proposal);
            self.turn_away(ticket, if wakes { Unmet::Woken } else { Unmet::Retry }, step);
        }
        self.retry_ready(step);
        self.poll_looks(step);
        self.send_looks(me, step);
        self.ask_for_versions(me, step);
    }

    /// Answers all that waits here. A claim that was merely handed back would get its whole patience again.
    pub(crate) fn dismiss_claims(&mut self, step: &Step) {
        for ticket in self.claims.lines.tickets(None) {
            self.turn_away(ticket, Unmet::Retry, step);
        }
        for asker in self.claims.looks.askers() {
            self.participant.outbox().now(asker, Reply::NotLeader);
        }
    }

    fn turn_away(&mut self, ticket: Ticket, why: Unmet, step: &Step) {
        let claim = self.claims.leave(ticket);
        if why == Unmet::Woken {
            self.claims.places.keep(&claim, claim.stale_from.unwrap_or(ticket), step.now);
        }
        let (asker, no) = (claim.asker, Vote::No(Refusal::Unmet(why)));
        match why == Unmet::Woken && rules::WakeWaitsForDisk.kept() {
            true => self.participant.outbox().when_durable(asker, Reply::Vote(no), step),
            false => self.reply(asker, Reply::Vote(no)),
        }
    }
}
