//! The commit kernel: a host's side of reading and of the one-round commit protocol.
//!
//! A query goes through [`read`]. A commit goes through [`access`], [`validate`] and [`commit`]. If
//! it has other participants it leaves [`intents`], and goes on to [`vote`] and [`outcome`], unless
//! this host is its [`decider`]. Every reply leaves by the [`outbox`].
//! A [`batch`] goes through the same steps as one transaction, and so does a timer's [firing](crate::timers::firing).
//!
//! The scheduler is consulted through [`ReadPolicy`], [`CommitPolicy`] and the argument of
//! [`Participant::vote`]. These invariants hold whatever it answers:
//!
//! - The clock is at least every version, and every timestamp that a read shows is at most a
//!   durable timestamp bound.
//! - Each undecided transaction has an intent on every key that it relies on or changes, and no two
//!   intents on a key conflict.
//! - Only a read's answer, or a refusal with `Conflict`, may depend on mutations that are not yet
//!   durable.

pub mod access;
mod batch;
mod clock;
mod commit;
mod decider;
mod epochs;
mod escrow;
mod evaluate;
mod extremes;
mod intents;
mod outbox;
mod outcome;
mod pause;
mod put_back;
mod read;
mod recording;
mod recovery;
mod settling;
mod validate;
mod vote;

use std::collections::{BTreeMap, VecDeque};

use tessel_base::Time;
use tessel_state::{Position, State};
use tessel_wire::host::{FromHost, Reply, Request};
use tessel_wire::log::Outcome;
use tessel_wire::{HostId, NodeId, Term, Timestamp};

pub use self::access::KeyAccess;
use self::access::Preview;
use self::batch::BatchMembers;
use self::clock::HostClock;
use self::decider::Decisions;
pub use self::evaluate::{AsOf, CANDIDATES, evaluate};
use self::extremes::Extremes;
pub use self::intents::{Intents, Prepared};
pub use self::outbox::Outbox;
pub use self::outcome::Resolved;
pub use self::pause::{Owner, Pause};
pub use self::read::{ReadPolicy, passes_unvoted};
pub use self::settling::CutClocks;
pub use self::validate::{CommitPolicy, Objection, Obstacle};
pub use self::vote::OwedVote;
use crate::Step;
use crate::freezing::Frozen;
use crate::jobs::exposed::Exposed;
use crate::jobs::rivals::Rivals;
use crate::overrides::Voiding;
use crate::reclaiming::barrier::Barrier;
use crate::reclaiming::doom::Dooms;
use crate::reclaiming::enrolment::Enrolments;
use crate::reclaiming::pin_sweep::PinSweep;
use crate::reclaiming::purge::Purger;
use crate::request::Asker;
use crate::room::shortage::Room;
use crate::room::throttle::Throttle;
use crate::timers::clocks::TimerClocks;

/// Everything that the scheduler may see of the kernel. It can change none of it.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub intents: &'a Intents,
    pub state: &'a State,
    pub now: Time,
}

/// See the [module](self).
#[derive(Clone, Debug)]
pub struct Participant {
    pub(crate) host: HostId,
    pub(crate) term: Term,
    pub(crate) clock: HostClock,
    pub timer_clocks: TimerClocks,
    /// How many transactions have committed here in this term.
    pub commits: u64,
    pub(crate) frozen: Frozen,
    pub(crate) intents: Intents,
    pub(crate) exposed: Exposed,
    pub(crate) rivals: Rivals,
    members: BatchMembers,
    decisions: Decisions,
    extremes: Extremes,
    /// The votes that are not yet durable, in log order.
    unflushed_votes: VecDeque<(Position, OwedVote)>,
    pub(crate) outbox: Outbox,
    pause: Pause,
    pub room: Room,
    pub throttle: Throttle,
    pub(crate) barrier: Barrier,
    pub(crate) dooms: Dooms,
    pub(crate) enrolments: Enrolments,
    pub(crate) purger: Purger,
    pub(crate) pin_sweep: PinSweep,
    pub(crate) voiding: Voiding,
    /// No later than the earliest time at which an undecided transaction is due for recovery.
    recover_at: Time,
    /// When to look for old fences and batch records.
    sweep_at: Time,
    /// No fence is swept before this time, so that the watermark does not rise.
    keep_fences_until: Time,
    /// Nor is a fence that is no older than this.
    oldest_expected: Option<Timestamp>,
    /// When the host's total time under a leader was last logged.
    pub(crate) led_logged_at: Time,
}

impl Participant {
    /// Takes over from whatever the log holds. Read index rounds are numbered from after `round`.
    pub fn new(host: HostId, term: Term, round: u64, step: &mut Step) -> Self {
        let mut participant = Self::with_intents(host, term, round, step);
        participant.pin_sweep.want(step);
        participant.inherit_enrolments(step);
        participant
    }

    /// Takes over only the undecided transactions, which takes no longer on a large host.
    pub(crate) fn with_intents(host: HostId, term: Term, round: u64, step: &mut Step) -> Self {
        let mut participant = Self {
            host,
            term,
            clock: HostClock::new(step),
            timer_clocks: TimerClocks::new(term, step.state()),
            commits: 0,
            frozen: Frozen::of(host, step.state(), step.now),
            intents: Intents::default(),
            exposed: Exposed::default(),
            rivals: Rivals::default(),
            members: BatchMembers::default(),
            decisions: Decisions::default(),
            extremes: Extremes::default(),
            unflushed_votes: VecDeque::new(),
            outbox: Outbox::new(round),
            pause: Pause::default(),
            room: Room::default(),
            throttle: Throttle::default(),
            barrier: Barrier::default(),
            dooms: Dooms::default(),
            enrolments: Enrolments::default(),
            purger: Purger::new(),
            pin_sweep: PinSweep::default(),
            voiding: Voiding::default(),
            recover_at: Time::NEVER,
            sweep_at: step.now,
            oldest_expected: None,
            keep_fences_until: step.now,
            led_logged_at: step.now,
        };
        participant.inherit(step);
        participant
    }

    /// Restores the intents of the transactions that earlier leaders prepared.
    fn inherit(&mut self, step: &Step) {
        for (id, outcome) in step.state().outcomes() {
            match outcome {
                // These records are swept once the clock has passed them, and on an idle host
                // nothing else would advance the clock.
                Outcome::Fenced | Outcome::Arrived(_) => self.clock.observe(id.born, step.now),
                Outcome::Prepared(proposal) => {
                    let part = &proposal.part;
                    let accesses = Preview::new(step.state(), part).accesses(part);
                    let accesses = accesses.expect("a prepared part stays valid");
                    let prepared = Prepared::inherited(proposal.clone(), accesses, step.now);
                    self.exposed.add(&prepared, step.state());
                    self.exposed.on_yes(id, Time(0));
                    self.add_prepared(prepared, step);
                    self.inherit_vote(id, step);
                }
                Outcome::Committed(_) | Outcome::Returned(_) | Outcome::Holding(_) => {}
            }
        }
    }

    pub fn host(&self) -> HostId {
        self.host
    }

    /// The highest timestamp that the host has shown or given.
    pub fn last_timestamp(&self) -> Timestamp {
        self.clock.last()
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn view<'a>(&'a self, step: &'a Step) -> View<'a> {
        View { intents: &self.intents, state: step.state(), now: step.now }
    }

    pub fn outbox(&mut self) -> &mut Outbox {
        &mut self.outbox
    }

    /// Whether `version`, which is some key's current version, is durable.
    pub fn is_durable(&self, version: Timestamp) -> bool {
        self.clock.is_durable(version)
    }

    /// See [`HostClock::durable_at`].
    pub fn durable_at(&self, version: Timestamp) -> Option<Position> {
        self.clock.durable_at(version)
    }

    pub fn commits_resume_by(&self) -> Time {
        self.pause.commits_resume_by()
    }

    pub fn pause(&mut self) -> &mut Pause {
        &mut self.pause
    }

    /// Notes a reading of another node's clock.
    pub fn observe_clock(&mut self, timestamp: Timestamp, now: Time) {
        self.clock.observe(timestamp, now);
    }

    /// Keeps a request that is about a member of an undecided batch. Returns any other request.
    pub fn defer_if_batched(&mut self, asker: Asker, request: Request) -> Option<Request> {
        self.members.defer(asker, request)
    }

    /// Returns the deferred requests, if a batch has been decided since they were last tried.
    pub fn take_deferred(&mut self) -> Option<BTreeMap<Asker, Request>> {
        self.members.take_ready()
    }

    /// Notes how much of the log is durable, and the latest read index round that has succeeded.
    pub fn settle(&mut self, confirmed: u64, step: &Step) {
        let durable = step.speculative.durable();
        self.clock.settle(durable);
        self.decisions.settle(durable);
        self.purger.settle(step);
        self.timer_clocks.settle(durable);
        self.outbox.release(durable, confirmed);
    }

    /// Takes the replies that are ready to send.
    pub fn drain_replies(&mut self, now: Time) -> impl Iterator<Item = (NodeId, FromHost)> {
        let (host, term, clock) = (self.host, self.term, self.clock.cluster_time(now));
        self.outbox.drain().filter(|(asker, _)| asker.node != Asker::LEADER).map(
            move |(Asker { node, id }, reply)| (node, FromHost { host, id, term, clock, reply }),
        )
    }

    /// Answers every outstanding request, including the votes and requests that the scheduler held.
    pub fn depose(&mut self, held: Vec<OwedVote>, waiting: impl Iterator<Item = Asker>) {
        let unflushed = self.unflushed_votes.drain(..).map(|(_, vote)| vote.asker);
        self.outbox.give_up(unflushed.chain(held.into_iter().map(|vote| vote.asker)));
        for asker in waiting.chain(self.members.drain()) {
            self.outbox.now(asker, Reply::NotLeader);
        }
    }

    /// Whether anything more than acknowledgements is waiting for the log or the read index.
    pub fn is_awaited(&self) -> bool {
        !self.unflushed_votes.is_empty() || !self.outbox.only_acknowledges()
    }

    /// How many replies are waiting for the log or the read index.
    pub fn backlog(&self) -> usize {
        self.unflushed_votes.len() + self.outbox.len()
    }

    pub fn next_timer(&self) -> Time {
        let chores = self.purger.next_timer().min(self.timer_clocks.next_timer());
        let chores = chores.min(self.pin_sweep.next_timer());
        self.recover_at.min(self.sweep_at).min(chores).min(self.frozen.next_timer())
    }
}
