//! The leader of a host: every decision about its variables is made here.
//!
//! A [`Leader`] lives for one term. What must outlive it goes through the [`SpeculativeState`] into the log;
//! the rest (lines, locks, watches) is soft, and gateways set it up again for the next leader.
//!
//! Invariants:
//! - The clock is at least every version, and every timestamp that a read shows is under a durable
//!   ceiling.
//! - Each undecided transaction has marked every key that it relies on or changes, and no two
//!   marks on a key conflict.
//! - Only a read's answer, or word of a conflict, may depend on mutations that are not yet durable.
//! - Priorities wait only for older priorities, for marks, and for bars, which wait only for marks. A prepare
//!   waits for none of these, and its vote only for the decisions of commits that set out before it.
//!   So nothing waits in a circle.
//!
//! A query goes through `read`, and a commit through `claims`, `commit`, `vote` and `outcome`.
//! Either may `wait` in the `lines`. Every reply leaves by the `outbox`. A batch
//! is one commit to all of these, but is recorded as its `members`.

mod claims;
mod clock;
mod commit;
mod escrow;
mod lend;
mod lines;
mod members;
mod offers;
mod outbox;
mod outcome;
mod pause;
mod read;
mod reclaim;
#[cfg(test)]
mod tests;
mod vote;
mod wait;
mod watch;

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tessel_wire::host::{FromHost, Reply, Request, ToHost};
use tessel_wire::log::Arrival;
use tessel_wire::status::LeaderStatus;
use tessel_wire::{ClusterMap, HostId, NodeId, RequestId, Term, TxId, VarId};

use self::clock::HostClock;
use self::escrow::History;
use self::lines::Lines;
use self::members::Members;
use self::outbox::{Outbox, Then};
use self::outcome::Undecided;
use self::pause::Pause;
pub(crate) use self::reclaim::rouse;
use self::vote::Votes;
use self::wait::{Waiting, Work};
use self::watch::Watches;
use crate::Time;
use crate::state::{SpeculativeState, State};

/// Past this much unlogged work, new work is sent back for a moment.
const BATCH_BYTES: usize = 4 << 20;
/// The same, for requests that wait in lines or for the disk.
const BACKLOG: usize = 1 << 17;

/// Where a reply goes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Asker {
    node: NodeId,
    id: RequestId,
}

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

/// What a leader asks of its node.
#[derive(Clone, Debug)]
pub enum Output {
    /// Send this.
    Send(NodeId, FromHost),
    /// Send this with the next packet to that node, or soon.
    SendLater(NodeId, FromHost),
    /// Have the gateway find out what became of a transaction, and tell its participants.
    Recover(TxId, Vec<HostId>),
    /// The same, but only if every participant has a record of it already.
    Glance(TxId, Vec<HostId>),
    /// Have the gateway see that a batch is forgotten.
    Release(TxId, Arc<Arrival>),
}

/// See the [module](self).
#[derive(Clone, Debug)]
pub struct Leader {
    host: HostId,
    term: Term,
    clock: HostClock,
    lines: Lines,
    waiting: Waiting,
    undecided: BTreeMap<TxId, Undecided>,
    members: Members,
    votes: Votes,
    history: History,
    /// For each bag with loans, an index below which no item is free.
    lent_below: FxHashMap<VarId, u64>,
    watches: Watches,
    outbox: Outbox,
    pause: Pause,
    recover_at: Time,
    sweep_at: Time,
    /// When the host's time under a leader was last logged.
    aged: Time,
    messages: u64,
}

impl Leader {
    /// Takes over from whatever the log holds. Lead checks are numbered from after `round`.
    pub fn new(host: HostId, term: Term, round: u64, step: &mut Step) -> Self {
        let mut leader = Self {
            host,
            term,
            clock: HostClock::new(step),
            lines: Lines::default(),
            waiting: Waiting::default(),
            undecided: BTreeMap::new(),
            members: Members::default(),
            votes: Votes::default(),
            history: History::default(),
            lent_below: FxHashMap::default(),
            watches: Watches::new(step),
            outbox: Outbox::new(round),
            pause: Pause::default(),
            recover_at: Time::NEVER,
            sweep_at: step.now,
            aged: step.now,
            messages: 0,
        };
        leader.inherit(step);
        leader
    }

    /// The term that it leads in.
    pub fn term(&self) -> Term {
        self.term
    }

    /// Takes in a gateway's request.
    pub fn handle(&mut self, from: NodeId, message: ToHost, step: &mut Step) {
        let asker = Asker { node: from, id: message.id };
        self.messages += 1;
        self.clock.follow(message.clock, step.now);
        self.dispatch(asker, message.request, step);
        self.serve_members(step);
        self.serve_lines(step);
    }

    fn dispatch(&mut self, asker: Asker, request: Request, step: &mut Step) {
        let from = asker.node;
        match request {
            _ if self.members.must_wait(&request) => self.members.hold(asker, request),
            Request::Query(..) | Request::Commit(_) if self.is_overloaded(step) => {
                self.outbox.now(asker, Reply::Busy);
            }
            Request::Query(priority, query) => {
                self.begin(asker, Work::Query(priority, query), step)
            }
            Request::Commit(proposal) => self.begin(asker, Work::Commit(proposal), step),
            Request::Glance(id) if step.state().outcome(id).is_none() => {
                self.outbox.now(asker, Reply::Done)
            }
            Request::QueryAndFence(id) | Request::Glance(id) => self.inquire(asker, id, step),
            Request::Decide(id, decision) => self.decide(asker, id, decision, step),
            Request::Forget(_) if self.pause.stops_forgetting(step.now) => {
                self.outbox.now(asker, Reply::Busy);
            }
            Request::Forget(ids) => self.forget(asker, ids, step),
            Request::Watch(ref keys) | Request::StandBy(ref keys)
                if !rouse(keys.iter().map(|key| key.var), step) =>
            {
                self.outbox.now(asker, Reply::Busy);
            }
            Request::Watch(keys) => {
                let versions = self.watches.set(asker, keys, step);
                self.outbox.when_shown_is_durable(asker, Reply::Versions(versions), step);
            }
            Request::StandBy(keys) => {
                let versions = self.watches.stand_by(asker, keys, step);
                self.outbox.when_shown_is_durable(asker, Reply::Versions(versions), step);
            }
            Request::Unwatch(watches) => {
                self.watches.withdraw(from, watches, step.now);
                self.outbox.now(asker, Reply::Done);
            }
            Request::Heard(term, number) if term == self.term => {
                self.watches.heard(from, number, step.now)
            }
            Request::Heard(..) => {}
            Request::Renew(priorities) => self.lines.renew(&priorities, step.now),
            Request::Prolong(priority, length) => self.lines.prolong(priority, length, step.now),
            Request::Leave(priority) => self.leave(priority),
            Request::Return(priority, key) => self.lines.end_lock(priority, key),
            Request::Probe => self.outbox.now(asker, Reply::Serving),
        }
    }

    fn serve_members(&mut self, step: &mut Step) {
        for (asker, request) in self.members.take_stirred() {
            self.dispatch(asker, request, step);
        }
    }

    /// Runs the timers. `checked` is the latest round of the lead check that has succeeded.
    pub fn poll(&mut self, checked: u64, step: &mut Step, out: &mut Vec<Output>) {
        while let Some(id) = self.outbox.take_abort(checked) {
            self.abort(id, step);
        }
        self.serve_members(step);
        self.expire(step);
        self.serve_lines(step);
        self.recover(step.now, out);
        self.sweep(step, out);
        self.watches.offer_new(&self.lines, step);
        self.watches.offer_again(&self.lines, step);
        self.watches.sweep(step);
    }

    /// Lets go the replies whose wait is over. It makes no mutation, so it may go on during a hand-back.
    pub fn release(&mut self, checked: u64, step: &Step, out: &mut Vec<Output>) {
        let durable = step.speculative.durable();
        self.clock.settle(durable);
        self.release_votes(step);
        self.outbox.release(durable, checked);
        self.watches.tell(durable, step.now, &mut self.outbox);
        let (host, term, clock) = (self.host, self.term, self.clock.pace(step.now));
        for Then { asker, reply } in self.outbox.drain() {
            self.messages += 1;
            // No one is waiting for a bare acknowledgement.
            let send = if reply == Reply::Done { Output::SendLater } else { Output::Send };
            out.push(send(asker.node, FromHost { host, id: asker.id, term, clock, reply }));
        }
    }

    /// Stops telling the nodes that `map` has dismissed of changes.
    pub fn drop_dismissed(&mut self, map: &ClusterMap, step: &mut Step) {
        self.watches.drop_subscribers(|node| map.has_dismissed(node), step);
    }

    /// Whether the log and the lead check are needed for more than acknowledgements.
    pub fn is_awaited(&self) -> bool {
        self.votes.is_awaited() || !self.outbox.only_acknowledges() || self.watches.is_awaited()
    }

    /// Starts a round of the lead check, if a reply is waiting for one.
    pub fn start_check(&mut self) -> Option<u64> {
        self.outbox.start_check()
    }

    /// When to call [`Self::poll`] and [`Self::release`] again.
    pub fn next_timer(&self) -> Time {
        (self.recover_at.min(self.sweep_at))
            .min(self.votes.next_timer())
            .min(self.lines.next_timer())
            .min(self.waiting.next_timer())
            .min(self.watches.next_timer())
    }

    /// Answers everything that it still holds, now that it cannot tell what will become of it.
    pub fn depose(mut self, step: &Step, out: &mut Vec<Output>) {
        self.outbox.give_up(self.votes.drain());
        for asker in self.waiting.askers().chain(self.members.drain()) {
            self.outbox.now(asker, Reply::NotLeader);
        }
        self.watches = Watches::default();
        self.release(0, step, out);
    }

    /// A report for an operator.
    pub fn status(&self) -> LeaderStatus {
        LeaderStatus {
            watches: self.watches.len() as u64,
            waiting: self.waiting.len() as u64,
            messages: self.messages,
        }
    }

    fn is_overloaded(&self, step: &Step) -> bool {
        step.speculative.batch_bytes() > BATCH_BYTES
            || self.waiting.len() + self.votes.len() + self.outbox.len() > BACKLOG
    }
}
