//! The leader of a host, which makes every decision about the host's variables.
//!
//! A [`Leader`] lives for one term, and only dispatches between six parts:
//!
//! - The `participant` is the commit kernel. It decides what is true: what a read returns, whether a
//!   transaction is valid, and what is logged. It never looks at a priority, a lock or a lease.
//! - The `scheduler` decides only when. It may delay a request or a vote, refuse with `Conflict`, or
//!   choose which item of a bag a consumer gets. It cannot change the state, so safety does not
//!   depend on it.
//! - `claims` runs deferred operations, and keeps the takes that wait for an item.
//! - `watch` tells gateways when keys change.
//! - `timers` says which due timer to fire next, and `alarms` does the same for the jobs of work queues.
//! - `feed` serves the consumers of changes.
//!
//! Whatever must outlive the term goes through the [`SpeculativeState`] into the log. Locks, wait
//! queues and watches are soft state, which gateways set up again at the next leader.
//!
//! A request is attempted as a whole. If something is in its way it waits on that one key, and is
//! attempted again from the start. So there is no half-done request to resume, and an answer always
//! comes from one state.

mod claims;
mod decisions;
mod feed;
mod freezing;
mod jobs;
mod overrides;
mod participant;
mod reclaiming;
mod request;
mod room;
pub mod rules;
mod scheduler;
#[cfg(test)]
mod tests;
mod timers;
mod timing;
mod watch;

use std::collections::BTreeMap;
use std::sync::Arc;

use tessel_base::Time;
use tessel_base::detector::Detector;
use tessel_state::{SpeculativeState, State};
use tessel_wire::activity::Awaited;
use tessel_wire::deferred::Returns;
use tessel_wire::host::{Decision, FromHost, Proposal, Reply, Request, ToHost};
use tessel_wire::log::Arrival;
use tessel_wire::overrides::Overrides;
use tessel_wire::status::LeaderStatus;
use tessel_wire::{
    Answer, ClusterMap, HostId, Key, NodeId, Part, Priority, Query, Refusal, SessionId, Term,
    Timestamp, TxId, VarId,
};

use self::claims::Claims;
use self::feed::Feed;
#[cfg(feature = "sabotage")]
pub use self::feed::pages::with_page_bytes;
use self::jobs::alarms::Alarms;
pub use self::participant::{CutClocks, Owner};
use self::participant::{Obstacle, OwedVote, Participant, Pause};
pub use self::reclaiming::barrier::wake_dormant;
use self::request::{Asker, Commit, Firing, Wait, Work};
#[cfg(feature = "sabotage")]
pub use self::scheduler::random::RandomScheduler;
use self::scheduler::{Pass, Pending, Scheduler};
pub use self::timers::clocks::TimerClocks;
use self::timers::schedule::Timers;
use self::watch::Watches;

/// New work is answered `Busy` while more than this many bytes of mutations wait to be logged.
const MAX_UNLOGGED_BYTES: usize = 4 << 20;
/// New work is answered `Busy` while more than this many replies wait for the disk.
const MAX_BACKLOG: usize = 1 << 17;
/// Once this many requests are waiting in the scheduler, any further one that would have to wait is
/// answered `Busy`. The others are still served, because the waiting ones may be waiting for them.
const MAX_WAITING: usize = 1 << 17;

/// What a leader works on in one call.
pub struct Step<'a> {
    /// The host's state.
    pub speculative: &'a mut SpeculativeState,
    /// The time.
    pub now: Time,
}

impl Step<'_> {
    fn state(&self) -> &State {
        self.speculative.state()
    }
}

/// What a leader asks its node to do.
#[derive(Clone, Debug)]
pub enum Output {
    /// Send this message at once.
    Send(NodeId, FromHost),
    /// Send this message with the next packet to that node, or soon.
    SendLater(NodeId, FromHost),
    /// Ask this node's gateway to release a batch, so that its participants forget it.
    Release(TxId, Arc<Arrival>),
    /// Ask this node's gateway to bring a new host what the directory knows of the feed.
    Introduce(HostId),
    /// Pass on the overrides that the host has followed. If one `is_new`, no other node has heard of it.
    #[allow(missing_docs)]
    Followed { followed: Overrides, is_new: bool },
}

/// See the [module](self).
#[derive(Clone, Debug)]
pub struct Leader {
    participant: Participant,
    scheduler: Scheduler,
    claims: Claims,
    watches: Watches,
    timers: Timers,
    alarms: Alarms,
    feed: Feed,
    /// How many messages the leader has received and sent, apart from probes and their answers.
    messages: u64,
}

impl Leader {
    /// Takes over from whatever the log holds. Read index rounds are numbered from after `round`.
    pub fn new(host: HostId, term: Term, round: u64, step: &mut Step) -> Self {
        let participant = Participant::new(host, term, round, step);
        let scheduler = Scheduler::new(participant.view(step));
        let timers = Timers::new(step.state());
        watch::drop_outdated_inheritance(step);
        let watches = Watches::new(participant.view(step).intents, step);
        let (claims, alarms, feed) = Default::default();
        Self { participant, scheduler, claims, watches, timers, alarms, feed, messages: 0 }
    }

    /// The clocks by which timers fire. They must be advanced before each turn.
    pub fn clocks(&mut self) -> &mut TimerClocks {
        &mut self.participant.timer_clocks
    }

    /// The term that it leads in.
    pub fn term(&self) -> Term {
        self.participant.term()
    }

    /// Handles a gateway's request.
    pub fn handle(&mut self, from: NodeId, message: ToHost, step: &mut Step) {
        self.messages += u64::from(!matches!(message.request, Request::Probe));
        self.participant.observe_clock(message.clock, step.now);
        self.dispatch(Asker { node: from, id: message.id }, message.request, step);
        self.retry_deferred(step);
        self.retry_ready(step);
    }

    /// Starts to load what is kept of a session, for one of its commits.
    #[inline]
    pub fn prefetch_session(&self, session: SessionId) {
        self.participant.enrolments.prefetch(session);
    }

    /// Starts to load what is kept of these transactions, and passes on the part of each that is prepared here.
    pub fn prefetch_prepared(&self, ids: impl Iterator<Item = TxId>, visit: impl FnMut(&Part)) {
        self.participant.intents.prefetch(ids, visit);
    }

    /// Trial.
    pub fn on_node_lost(&mut self, now: Time) {
        if std::env::var("FO").is_ok_and(|it| it.contains('v')) {
            self.scheduler.barriers.on_node_lost(now);
        }
    }

    /// Notes that messages to or from `node` may have been lost.
    pub fn handle_broken_link(&mut self, node: NodeId, now: Time) {
        self.watches.on_broken_link(node, now);
        self.pause().on_broken_link(node, now);
        self.claims.drop_claims_of(node).into_iter().for_each(|it| self.reply(it, Reply::Dropped));
    }

    /// Runs the timers. `confirmed` is the latest read index round that has succeeded.
    pub fn poll(
        &mut self,
        confirmed: u64,
        detector: &mut Detector,
        step: &mut Step,
        out: &mut Vec<Output>,
    ) {
        while let Some(aborted) = self.participant.abort_next_confirmed(confirmed, step) {
            self.on_resolved(aborted, step);
        }
        self.drop_void_copies(step);
        self.retry_deferred(step);
        if let Some(record) = self.participant.thaw_if_lapsed(step) {
            self.on_changed(record, step);
        }
        self.scheduler.expire(detector, self.participant.view(step));
        while let Some(pending) = self.scheduler.next_due(step.now) {
            self.attempt(pending, step);
        }
        self.retry_ready(step);
        self.fire_timers(step);
        self.ring_alarms(step);
        self.poll_claims(detector.me(), step);
        for vote in self.scheduler.take_held_votes(step.now) {
            self.vote(vote, step);
        }
        self.participant.timer_clocks.poll(step);
        self.seek_decisions(detector, step.now);
        self.participant.sweep(step, out);
        self.participant.purge(step);
        self.poll_feed(step, out);
        self.watches.poll(|item| self.scheduler.is_reserved(item), detector, step);
        self.set_alarms(step);
    }

    /// Sends the replies whose wait is over. It makes no mutation, so it may be called while the
    /// leadership is being transferred.
    pub fn release(&mut self, confirmed: u64, step: &Step, out: &mut Vec<Output>) {
        out.extend(self.participant.voiding.news.take());
        self.participant.prefetch_durable_votes(step);
        while let Some(vote) = self.participant.next_durable_vote(step) {
            let may_vote = |prepared: &_| self.scheduler.may_vote(vote, prepared, step.now);
            self.participant.send_vote(vote, step, may_vote);
        }
        for (asker, reply) in self.scheduler.take_messages() {
            self.participant.outbox().now(asker, reply);
        }
        self.participant.settle(confirmed, step);
        self.scheduler.large.on_durable(step.speculative.durable());
        self.timers.settle(step.speculative.durable());
        self.alarms.settle(step.speculative.durable());
        self.watches.send_news(step.speculative.durable(), step.now, self.participant.outbox());
        for (node, message) in self.participant.drain_replies(step.now) {
            self.messages += u64::from(!matches!(message.reply, Reply::Serving));
            // No caller waits for a bare acknowledgement, and one seldom waits for a dropped
            // request.
            let can_wait = matches!(message.reply, Reply::Done | Reply::Dropped);
            let send = if can_wait { Output::SendLater } else { Output::Send };
            out.push(send(node, message));
        }
    }

    /// Stops sending changes to the nodes that `map` has dismissed.
    pub fn drop_dismissed(&mut self, map: &ClusterMap, step: &mut Step) {
        self.watches.drop_subscribers(|node| map.has_dismissed(node), step);
    }

    /// Whether anything more than acknowledgements is waiting for the log or the read index.
    pub fn is_awaited(&self) -> bool {
        self.participant.is_awaited() || self.watches.is_awaited()
    }

    /// Starts a read index round, if a reply is waiting for one.
    pub fn start_check(&mut self) -> Option<u64> {
        self.participant.outbox().start_read_index()
    }

    /// When to call [`Self::poll`] and [`Self::release`] again.
    pub fn next_timer(&self) -> Time {
        (self.participant.next_timer())
            .min(self.scheduler.next_timer())
            .min(self.claims.next_timer())
            .min(self.feed.next_timer())
            .min(self.watches.next_timer())
            .min(self.alarms.next_timer())
            .min(self.timers.next_timer(&self.participant.timer_clocks))
    }

    /// Answers every request that the leader still holds, and tells its subscribers, now that it has lost the leadership.
    pub fn depose(mut self, step: &Step, out: &mut Vec<Output>) {
        self.dismiss_claims(step);
        self.participant.depose(self.scheduler.drain_held_votes(), self.scheduler.waiting());
        std::mem::take(&mut self.watches).tell_of_deposition(self.participant.outbox());
        self.release(0, step, out);
    }

    /// A report for an operator.
    pub fn status(&self) -> LeaderStatus {
        LeaderStatus {
            watches: (self.watches.len() + self.claims.len()) as u64,
            waiting: self.scheduler.waiting_count() as u64,
            messages: self.messages,
        }
    }

    /// The keys that requests are waiting for.
    pub fn awaited(&self, now: Time) -> impl Iterator<Item = Awaited> {
        self.scheduler.awaited(now)
    }

    /// How many transactions have committed here in this term.
    pub fn commits(&self) -> u64 {
        self.participant.commits
    }

    /// The kernel, for the calls that garbage collection makes.
    pub fn participant(&mut self) -> &mut Participant {
        &mut self.participant
    }

    /// Deletes variables that were unreachable when every clock was at most `since`.
    pub fn free(&mut self, mut vars: Vec<VarId>, since: Timestamp, step: &mut Step) {
        // A program that made up a handle from its id may have armed a timer since then.
        vars.retain(|&var| {
            step.state().timers().get(var).is_none()
                || !tessel_base::rules::ArmedTimersAreRoots.kept()
        });
        // A firing that waits for room in a deleted target drops its item, which disarms its timer.
        let is_target =
            |var: &&VarId| step.state().timers().of_target(**var, None).next().is_some();
        vars.iter().filter(is_target).for_each(|target| self.scheduler.notify(target.head()));
        self.scheduler.on_deleted(&vars);
        self.participant.free(vars, since, step);
    }

    /// Lets no reader pass the undecided transactions from now on, since a cut may show them committed.
    pub fn vote_for_cut(&mut self, step: &mut Step) {
        self.participant.cast_all_votes(step.now, |proposal| self.scheduler.on_vote(proposal));
        for vote in self.scheduler.drain_held_votes() {
            self.vote(vote, step);
        }
    }

    /// When the pauses of commits expire, unless they are released sooner.
    pub fn commits_resume_by(&self) -> Time {
        self.participant.commits_resume_by()
    }

    /// The pauses that cuts have asked for. An image reads every key, at some time in its pause.
    pub fn pause(&mut self) -> &mut Pause {
        self.claims.uses.end_all();
        self.participant.pause()
    }

    /// Returns `image` with the prepared transactions that `is_in` selects committed. They commit
    /// by the clocks that come with the image.
    pub fn settle(
        host: HostId,
        image: (State, CutClocks),
        is_in: impl Fn(TxId) -> bool,
        returns: &BTreeMap<TxId, Arc<Returns>>,
    ) -> State {
        Participant::commit_prepared(host, image, is_in, returns)
    }

    fn dispatch(&mut self, asker: Asker, request: Request, step: &mut Step) {
        let Some(request) = self.participant.defer_if_batched(asker, request) else { return };
        let now = step.now;
        match request {
            Request::Query(..)
            | Request::Commit(_)
            | Request::Prepare(_)
            | Request::CommitLast(..)
                if self.is_overloaded(step) =>
            {
                self.reply(asker, Reply::Busy)
            }
            Request::Commit(_) | Request::Prepare(_) | Request::CommitLast(..)
                if self.is_newborn(step.state()) && rules::NewHostsAwaitIntroduction.kept() =>
            {
                self.reply(asker, Reply::Busy)
            }
            Request::Query(_, ref query) if let Query::Feed(request) = &**query => {
                self.serve_feed(asker, request, step)
            }
            Request::Introduced(reply) => self.on_introduced(*reply, step),
            Request::Query(priority, query) => {
                self.submit(asker, Work::Query(priority, query), step)
            }
            Request::Commit(proposal) => {
                self.submit(asker, Work::Commit(Commit::new(proposal, None)), step)
            }
            Request::Prepare(proposal) => {
                let commit = Commit { is_exposed: true, ..Commit::new(proposal, None) };
                self.submit(asker, Work::Commit(commit), step)
            }
            Request::CommitLast(proposal, votes) => {
                self.submit(asker, Work::Commit(Commit::new(proposal, Some(votes))), step)
            }
            Request::Await(proposal) => self.await_item(asker, proposal, step),
            Request::Look(look) => self.on_look(asker, look, step),
            Request::Saw(look, sight) => self.on_sight(&look, sight, step),
            Request::QueryAndFence(id) => {
                self.withdraw_claim(id, asker);
                if let Some(voted) = self.participant.query_and_fence(asker, id, step) {
                    self.scheduler.on_vote(voted);
                }
            }
            Request::Decide(id, decision) => self.decide(asker, id, decision, None, step),
            Request::DecideWith(id, returns) => {
                self.decide(asker, id, Decision::Commit(returns.timestamp), Some(returns), step)
            }
            Request::Forget(ids) => self.participant.forget(asker, ids, step),
            Request::Watch(ref keys) | Request::StandBy(ref keys)
                if !wake_dormant(keys.iter().map(|key| key.var), step) =>
            {
                self.reply(asker, Reply::Busy)
            }
            Request::Watch(keys) => {
                let is_log_slow = self.scheduler.large.is_in_log();
                self.watches.watch(asker, keys, is_log_slow, step, &mut self.participant)
            }
            Request::StandBy(keys) => {
                let is_log_slow = self.scheduler.large.is_in_log();
                self.watches.subscribe_to_items(
                    asker,
                    keys,
                    is_log_slow,
                    step,
                    &mut self.participant,
                )
            }
            Request::Unwatch(watches) => {
                self.watches.withdraw(asker.node, watches, now);
                self.reply(asker, Reply::Done);
            }
            Request::Pin(pins) => self.participant.pin(asker, &pins, step),
            Request::Heard(term, number) if term == self.term() => {
                self.watches.on_acknowledged(asker.node, number)
            }
            Request::Heard(..) | Request::Snapshot(_) => {}
            Request::Leave(priority) => self.scheduler.release(priority),
            Request::Return(priority, key) => self.scheduler.release_key(priority, key),
            Request::Probe => self.reply(asker, Reply::Serving),
        }
    }

    fn submit(&mut self, asker: Asker, work: Work, step: &mut Step) {
        if let Some(pending) = self.scheduler.submit(asker, work, step.now) {
            self.attempt(pending, step);
        }
    }

    /// Dispatches again the requests that were waiting for a batch to be decided.
    #[inline]
    fn retry_deferred(&mut self, step: &mut Step) {
        if let Some(deferred) = self.participant.take_deferred() {
            deferred.into_iter().for_each(|(asker, request)| self.dispatch(asker, request, step));
        }
    }

    /// Attempts again every waiting request whose key has been notified, and serves the claims that
    /// items have come for.
    fn retry_ready(&mut self, step: &mut Step) {
        let mut pass = Pass::default();
        loop {
            match self.scheduler.next_ready(&mut pass, self.participant.view(step)) {
                Some(pending) => self.attempt(pending, step),
                None if self.serve_next_line(step) => {}
                None => return,
            }
        }
    }

    /// Answers a query or a commit, or gives it back to the scheduler to wait.
    fn attempt(&mut self, pending: Pending, step: &mut Step) {
        let view = self.participant.view(step);
        let Some(pending) = self.scheduler.within_turn(pending, view) else { return };
        let Pending { asker, arrived, .. } = pending;
        let result = match &pending.work {
            work if Participant::meets_doom(work, step.state())
                || self.participant.voiding.meets(|| reclaiming::barrier::vars_of(work))
                || !reclaiming::barrier::wake_dormant_for(work, step) =>
            {
                self.scheduler.lift_barrier(asker);
                self.reply(asker, Reply::Busy);
                Ok(())
            }
            Work::Query(priority, query) => self.query(asker, *priority, query, arrived, step),
            Work::Commit(commit) => self.commit(asker, commit, arrived, step),
            &Work::Fire(Firing { target, entry: Some(index), priority, .. }) => {
                self.expire_one(target.at(index), priority, step)
            }
            Work::Fire(it) if self.alarms.is_ringing(it.timer) => self.end_stages(*it, step),
            Work::Fire(firing) => self.fire(*firing, step),
        };
        let mut wait = result.err();
        let is_full = self.scheduler.backlog() >= MAX_WAITING + self.timers.waiting();
        if is_full && pending.is_new_request() && wait.take().is_some() {
            self.scheduler.lift_barrier(asker);
            self.reply(asker, Reply::Busy);
        }
        self.scheduler.on_attempted(pending, wait, self.participant.view(step));
    }

    fn query(
        &mut self,
        asker: Asker,
        priority: Priority,
        query: &Query,
        arrived: Time,
        step: &mut Step,
    ) -> Result<(), Wait> {
        let mut policy = self.scheduler.start_read(asker, priority, query, arrived, step.now)?;
        #[cfg(feature = "sabotage")]
        let mut policy = scheduler::random::RandomRead::new(&mut policy, step.now);
        if let Query::Confirm { conditions, .. } = query {
            self.participant.record_reads(priority.session, conditions, step);
        }
        if let Err(wait) = self.participant.read(asker, query, &mut policy, step) {
            let view = self.participant.view(step);
            if self.scheduler.read_may_wait(asker, query, wait, arrived, view) {
                return Err(wait);
            }
            self.reply(asker, Reply::Answer(Answer::Conflict));
        }
        let view = self.participant.view(step);
        let holds = |key, bounds| self.participant.within_since(key, bounds, view).is_some();
        self.claims.uses.note_query(query, holds);
        self.note_vain_pops(query.asks(), step);
        self.scheduler.lift_barrier(asker);
        Ok(())
    }

    fn commit(
        &mut self,
        asker: Asker,
        commit: &Commit,
        arrived: Time,
        step: &mut Step,
    ) -> Result<(), Wait> {
        let ahead = || self.participant.exposed.ahead_of(&commit.proposal.part, arrived);
        let latest = ahead().next();
        if let Some(submit) = latest.filter(|_| commit.stood.is_none()) {
            if !scheduler::gives_way(commit, ahead(), step.now - arrived) {
                return Err(Wait::Blocked(submit.key));
            }
            self.participant.refuse(asker, commit.proposal.id, Refusal::Conflict.into(), step);
            return Ok(());
        }
        let result = match commit.proposal.part.has_operations() && !commit.is_prepare() {
            true => self.run_operations(asker, commit, arrived, step),
            false => self.accept(asker, commit, step),
        };
        let policy = self.scheduler.start_commit(commit);
        #[cfg(feature = "sabotage")]
        let policy = scheduler::random::RandomCommit::new(policy, step.now);
        match result {
            Ok(()) => {}
            Err(Obstacle::Wait(wait))
                if policy.may_wait(wait, arrived, self.participant.view(step)) =>
            {
                return Err(wait);
            }
            Err(obstacle) => self.participant.refuse(asker, commit.proposal.id, obstacle, step),
        }
        Ok(())
    }

    /// Prepares or commits a part that has no deferred operations.
    fn accept(&mut self, asker: Asker, commit: &Commit, step: &mut Step) -> Result<(), Obstacle> {
        let (proposal, policy) = (&commit.proposal, self.scheduler.start_commit(commit));
        #[cfg(feature = "sabotage")]
        let policy = scheduler::random::RandomCommit::new(policy, step.now);
        let valid = self.participant.validate(commit, &policy, step)?;
        self.claims.uses.note_part(&proposal.part);
        if commit.is_prepare() {
            self.watches.inheritance.on_prepare(&proposal.part, step);
            if let Some(vote) = self.participant.prepare(asker, valid, commit.is_exposed, step) {
                self.vote(vote, step);
            }
            self.scheduler.large.on_logged(proposal, step.speculative.head());
        } else {
            let changed = self.participant.commit(asker, valid, Vec::new(), step);
            self.on_committed(proposal, changed, step);
        }
        Ok(())
    }

    /// Follows up a part that has been committed in one step.
    fn on_committed(&mut self, proposal: &Proposal, changed: Vec<Key>, step: &mut Step) {
        changed.into_iter().for_each(|key| self.on_changed(key, step));
        self.scheduler.release(proposal.priority);
        self.scheduler.large.on_logged(proposal, step.speculative.head());
    }

    fn on_changed(&mut self, key: Key, step: &mut Step) {
        self.watches.fire(key, Some(step.now), step);
        self.scheduler.on_changed(key, self.participant.view(step));
        self.claims.stir(key);
        self.follow_timer(key, step);
    }

    fn vote(&mut self, vote: OwedVote, step: &mut Step) {
        let now = step.now;
        self.participant.vote(vote, step, |prepared| self.scheduler.may_vote(vote, prepared, now));
    }

    fn reply(&mut self, asker: Asker, reply: Reply) {
        self.participant.outbox().now(asker, reply);
    }

    fn is_overloaded(&self, step: &Step) -> bool {
        step.speculative.batch_bytes() > MAX_UNLOGGED_BYTES
            || self.participant.backlog() > MAX_BACKLOG
    }
}
