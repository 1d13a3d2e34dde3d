//! One copy of one host: a member of its Raft group, and the state that the group's log builds.
//!
//! The `raft` crate decides who leads and what is committed. Around it:
//!
//! - `peers` pins each message to one incarnation of its sender and one of its receiver;
//! - `rejoin` keeps a restarted copy, whose disk may be old, from doing harm;
//! - `witness` does the same for one that was its host's only copy;
//! - `election` says when to stand, and `hand_back` when to give the lead to the home;
//! - `configuration` moves the copies to where the map wants them;
//! - `office` proposes a leader's mutations, and checks that it still leads;
//! - `consistency` compares the replicas' states, and keeps one that differs from serving;
//! - `unpack` reads the mutations in another leader's entries;
//! - `stall` notices a log that has stopped committing;
//! - `writer` logs and saves, and holds back whatever speaks for the disk until it is flushed;
//! - `refill` streams a snapshot to a copy that the `log` in memory no longer reaches.
//!
//! Between calls, the speculative state's durable part is the log up to the applied entry, and that entry is
//! both committed and flushed here. Only a leader that has applied its own first entry has more.

mod codec;
mod configuration;
mod consistency;
mod election;
mod hand_back;
mod log;
mod office;
mod peers;
mod refill;
mod rejoin;
mod stall;
#[cfg(test)]
mod tests;
mod unpack;
mod witness;
mod writer;

use std::collections::BTreeMap;

use raft::{Raft, StateRole};
use tessel_wire::log::{Mutation, Point};
use tessel_wire::peer::PeerMessage;
use tessel_wire::replica::{Body, Incarnation, Message};
use tessel_wire::status::{ReplicaStatus, Role};
use tessel_wire::{HostId, NodeId, Term, VarId};

pub use self::configuration::Wish;
pub use self::consistency::CheckId;
use self::consistency::Checker;
use self::log::Log;
use self::office::Office;
use self::peers::Peers;
use self::refill::Incoming;
use self::rejoin::Rejoin;
use self::stall::Stall;
use self::unpack::Unpacker;
pub use self::witness::Seeds;
use self::writer::Writer;
use crate::disk::{DiskEvent, StoredCopy};
use crate::io::Effect;
use crate::state::{Fetched, SpeculativeState};
use crate::{Time, timing};

/// Who leads, as far as this copy knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lead {
    /// This copy does, and has applied everything that earlier leaders committed.
    Serving(Term),
    /// It still does, but is handing back: it takes no new mutations, and may yet serve again.
    Draining(Term),
    /// Another copy does, or none is ready to.
    Elsewhere(Option<NodeId>),
}

/// How much a copy keeps and sends at a time.
#[derive(Clone, Copy, Debug)]
struct Sizes {
    /// Applied entries kept in memory, in case a copy turns out to lag.
    tail_bytes: usize,
    /// The most kept for a copy that is known to need them, and is catching up. A snapshot
    /// transfer [adds](Replica::kept_for_snapshots) to this.
    catch_up_bytes: usize,
    /// One append, chunk of a snapshot or spell of applying, unless one entry or mutation is larger.
    message_bytes: usize,
}

const SIZES: Sizes =
    Sizes { tail_bytes: 8 << 20, catch_up_bytes: 256 << 20, message_bytes: 256 << 10 };

/// See the [module](self).
pub struct Replica {
    host: HostId,
    me: NodeId,
    wish: Wish,
    /// The configuration that Raft was last told of.
    conformed: Option<Point>,
    retiring: bool,
    sizes: Sizes,
    raft: Raft<Log>,
    speculative: SpeculativeState,
    peers: Peers,
    rejoin: Rejoin,
    /// The epoch of the newest map that each node has said is on its disk.
    testimony: BTreeMap<NodeId, u64>,
    /// The same, of this node.
    saved_epoch: u64,
    writer: Writer,
    unpacker: Unpacker,
    checker: Checker,
    stall: Stall,
    /// The next entry to apply wakes variables that are still on the disk.
    awaits_fetch: bool,
    /// Exactly while Raft says that this copy leads.
    office: Option<Office>,
    incoming: Option<Incoming>,
    /// Elections in a row that this copy called and that came to nothing.
    lost_races: u32,
    /// For how many ticks a leader or its followers may be silent.
    patience_ticks: usize,
    /// The highest round given to [`Self::check_lead`].
    wanted_round: u64,
    awaited: bool,
    next_tick: Time,
    outbox: Vec<Effect>,
}

impl Replica {
    /// Starts from what was on disk. `seed` must be drawn afresh at every start.
    pub fn start(
        host: HostId,
        me: NodeId,
        wish: Wish,
        stored: StoredCopy,
        seed: u64,
        now: Time,
    ) -> Self {
        Self::start_with(SIZES, host, me, wish, stored, seed, now)
    }

    fn start_with(
        sizes: Sizes,
        host: HostId,
        me: NodeId,
        wish: Wish,
        stored: StoredCopy,
        seed: u64,
        now: Time,
    ) -> Self {
        let (base, state) =
            stored.snapshot.map(|saved| (saved.point, saved.state)).unwrap_or_default();
        let configuration = state.configuration().unwrap_or(&wish.settled).clone();
        let log = Log::new(me, configuration, stored.ballot, base, stored.entries);
        let mut replica = Self {
            host,
            me,
            sizes,
            speculative: SpeculativeState::new(state),
            peers: Peers::new(seed, me),
            rejoin: Rejoin::new(me, log.company()),
            testimony: BTreeMap::new(),
            saved_epoch: 0,
            writer: Writer::new(stored.ballot, &log),
            raft: election::member(me, log, sizes),
            unpacker: Unpacker::default(),
            checker: Checker::default(),
            stall: Stall::default(),
            awaits_fetch: false,
            office: None,
            incoming: None,
            lost_races: 0,
            patience_ticks: election::PATIENCE_TICKS,
            wanted_round: 0,
            awaited: true,
            next_tick: now,
            outbox: Vec::new(),
            wish: wish.clone(),
            conformed: None,
            retiring: false,
        };
        replica.checker.note_restart(me);
        replica.conform();
        replica.set_wish(wish, now);
        replica
    }

    /// Takes in another copy's message. One that makes no sense is dropped.
    pub fn handle_message(&mut self, from: NodeId, message: Message, now: Time) {
        if from == self.me || from == NodeId(0) {
            return;
        }
        match message {
            Message::Ask { incarnation, question } => self.handle_ask(from, incarnation, question),
            Message::Answer { incarnation, question, term, end, company, saved_epoch } => {
                self.meet(from, incarnation);
                if codec::is_sane(term.max(company.since.term).0)
                    && self.peers.confirm(from, question)
                {
                    self.take_testimony(from, saved_epoch);
                    self.handle_answer(from, term, end, company);
                }
            }
            Message::Linked { link, term, body } => {
                let heard = self.rejoin.has_joined() && self.peers.accepts(from, link);
                if heard && codec::is_well_formed(term, &body) && self.unpacker.can_read(&body) {
                    self.handle_linked(from, term, body);
                } else {
                    self.call_back(from, now);
                }
            }
        }
        self.keep_up();
    }

    /// Takes in news of this host from the disk.
    pub fn handle_disk(&mut self, event: DiskEvent, _now: Time) {
        match event {
            DiskEvent::Flushed(_, number) => self.handle_flushed(number),
            DiskEvent::Saved(_, point) => self.handle_saved(point),
            DiskEvent::Digested(_, check, digest) => self.handle_digested(check, digest),
            DiskEvent::WantSnapshot(_) => self.free_old_log(),
            DiskEvent::MapSaved(epoch) => self.saved_epoch = epoch,
            DiskEvent::Fetched(..) | DiskEvent::Discarded(_) => {}
        }
        self.keep_up();
    }

    /// Goes on with the entry that was waiting for these, if one was. Returns those still dormant.
    pub fn handle_fetched(&mut self, fetched: Fetched) -> Vec<VarId> {
        let mut vars = self.speculative.end_fetch(fetched);
        self.awaits_fetch = false;
        self.keep_up();
        vars.retain(|&var| self.speculative.state().heap().is_dormant(var));
        vars
    }

    /// Takes the hint that `node` has died. If it led, an election need not wait for its silence.
    pub fn handle_peer_lost(&mut self, node: NodeId, _now: Time) {
        self.doubt(node);
    }

    /// Stops waiting for `gone` to answer, or for anyone to catch up with it, until the next start.
    ///
    /// Whatever only `gone` still held is lost, and it must not return with its old disk.
    pub fn override_wait(&mut self, gone: NodeId, _now: Time) {
        self.rejoin.waive(gone);
        self.try_to_join();
        self.keep_up();
    }

    /// Runs the timers, proposes the speculative state's batch, and appends all there is to do to `effects`.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) {
        let ticks = now >= self.next_tick;
        if ticks {
            self.tick(now);
        }
        self.stand_if_due();
        self.keep_up();
        self.propose_configuration();
        if ticks || !self.may_dawdle() {
            self.propose(now);
            self.ask_for_check();
        }
        self.hand_over_if_drained();
        self.write();
        self.watch_for_stall(now);
        self.dispatch();
        effects.append(&mut self.outbox);
    }

    /// Says whether anyone is waiting for the mutations and the lead check. If not, they go with the
    /// next that someone is, or with the next heartbeat, and cost no flush or packet of their own.
    pub fn set_awaited(&mut self, awaited: bool) {
        self.awaited = awaited;
    }

    fn may_dawdle(&self) -> bool {
        let is_small = self.speculative.batch_bytes() < self.sizes.message_bytes;
        let will_tick = self.next_tick != Time::NEVER;
        !self.awaited && is_small && will_tick && matches!(self.lead(), Lead::Serving(_))
    }

    /// When to poll again, if nothing else happens first. It may be in the past.
    pub fn next_timer(&self) -> Time {
        let timer = self.next_tick.min(self.stall.next_timer());
        match (self.can_apply(), self.may_dawdle()) {
            (true, _) => Time::default(),
            (false, true) => timer,
            (false, false) => timer.min(self.proposal_due()),
        }
    }

    /// Who leads.
    pub fn lead(&self) -> Lead {
        match &self.office {
            Some(_) if self.is_divergent() => Lead::Elsewhere(None),
            Some(office) if office.hand_back.is_draining() => Lead::Draining(office.term),
            Some(office) if office.serving => Lead::Serving(office.term),
            Some(_) => Lead::Elsewhere(None),
            None => Lead::Elsewhere(self.leader()),
        }
    }

    /// The newest term that this copy has seen.
    pub fn term(&self) -> Term {
        Term(self.raft.term)
    }

    /// The host's state.
    pub fn speculative(&self) -> &SpeculativeState {
        &self.speculative
    }

    /// The host's state, to be edited only while [`Lead::Serving`].
    pub fn speculative_mut(&mut self) -> &mut SpeculativeState {
        &mut self.speculative
    }

    /// Asks for proof that this copy still leads. Rounds only rise, across terms too.
    pub fn check_lead(&mut self, round: u64) {
        self.wanted_round = self.wanted_round.max(round);
    }

    /// The highest round for which this copy was proven, in its current term, to lead at some
    /// moment after [`Self::check_lead`] was called. Zero if there is none.
    pub fn checked(&self) -> u64 {
        self.office.as_ref().map_or(0, |office| office.checked_round)
    }

    /// A report for an operator.
    pub fn status(&self) -> ReplicaStatus {
        let role = if self.office.is_some() { Role::Leader } else { self.role_out_of_office() };
        ReplicaStatus {
            role,
            term: self.term(),
            leader: self.leader(),
            last_index: self.end().index,
            applied_index: self.raft.raft_log.applied,
            voters: self.configuration().voters.clone(),
            unheard_seeds: self.unheard_seeds().to_vec(),
            hindrance: self.hindrance(),
            divergent: self.divergent_replicas(),
            checks_passed: self.checker.passed(),
            stalled: self.stall.is_stalled(),
        }
    }

    /// Every timeout here counts ticks, and ticks that were missed count as one. So a replica never
    /// takes its own pause for another's silence.
    fn tick(&mut self, now: Time) {
        // On a common grid, so that a node's copies wake once and share their packets.
        let period = timing::HEARTBEAT.as_micros() as u64;
        let alone = self.configuration().is_exactly(&[self.me])
            && self.wanted() == [self.me]
            && self.rejoin.has_joined();
        self.next_tick =
            if alone { Time::NEVER } else { Time(now.0 - now.0 % period) + timing::HEARTBEAT };
        self.writer.tick();
        self.ask_around();
        self.drop_abandoned_snapshot();
        self.tick_consistency();
        if self.office.is_some() {
            self.tick_in_office();
        } else {
            self.tick_election();
        }
    }

    fn handle_ask(&mut self, from: NodeId, incarnation: Incarnation, question: u64) {
        self.meet(from, incarnation);
        let (incarnation, term, end) = (self.peers.incarnation(), self.term(), self.end());
        let (company, saved_epoch) = (self.company(), self.saved_epoch);
        self.send(from, Message::Answer { incarnation, question, term, end, company, saved_epoch });
    }

    fn handle_linked(&mut self, from: NodeId, term: Term, body: Body) {
        let current = term == self.term();
        match body {
            Body::Canvass { race, end } => self.handle_canvass(from, term, race, end),
            Body::Behind { end } if current => self.stall.hear_of(end),
            Body::Resign if current => self.doubt(from),
            Body::Check { round } if current => self.tell(from, Body::Checked { round }),
            Body::Checked { round } if current => self.handle_checked(from, round),
            Body::Retiring => self.follower(from).into_iter().for_each(|it| it.retiring = true),
            Body::Chunk(chunk) if current => self.handle_chunk(from, chunk),
            Body::Received { stream, chunks } if current => {
                self.handle_received(from, stream, chunks)
            }
            Body::Consistency(message) if current => self.handle_consistency(from, message),
            Body::TakeOver if self.is_divergent() => {}
            Body::TakeOver if self.retiring || !self.may_stand() || self.has_backlog() => {}
            Body::Append { .. } if self.writer.is_swamped() => {}
            // Raft trusts that these name an entry that it has.
            Body::Heartbeat { commit: index } | Body::Appended { index }
                if term >= self.term() && index > self.end().index => {}
            Body::Alive if current => self.handle_alive(from),
            Body::Appended { index } if current => self.handle_appended(from, index),
            Body::Mismatch { .. } if current => {
                self.step(from, term, body);
                self.heard_from_follower(from);
            }
            _ => self.step(from, term, body),
        }
    }

    fn step(&mut self, from: NodeId, term: Term, body: Body) {
        if let Some(message) = codec::to_raft(from, self.me, term, body) {
            self.raft.step(message).expect("Raft refuses only proposals");
        }
    }

    /// Brings the office and the speculative state into line with whatever Raft has just decided.
    fn keep_up(&mut self) {
        let leads = (self.raft.state == StateRole::Leader).then(|| self.term());
        if leads != self.office.as_ref().map(|office| office.term) {
            tracing::info!(host = %self.host, term = self.raft.term, leads = leads.is_some(), "the lead moved");
            self.speculative.roll_back();
            self.office = leads.map(|term| Office::new(term, self.configuration(), self.me));
        }
        self.rejoin.observe(self.end());
        if self.can_apply() {
            self.apply_some();
            self.trim_log();
        }
    }

    /// Whether an entry that is committed, and flushed here, is yet to be applied.
    fn has_backlog(&self) -> bool {
        self.raft.raft_log.has_next_entries()
    }

    fn can_apply(&self) -> bool {
        self.has_backlog() && !(self.awaits_fetch && self.speculative.awaits_fetch())
    }

    /// A restarted copy has its whole log to apply, and must not keep its node from other work.
    fn apply_some(&mut self) {
        let mut bytes = 0;
        while bytes < self.sizes.message_bytes && self.has_backlog() {
            let index = self.raft.raft_log.applied + 1;
            bytes += self.raft.store().entry(index).data.len();
            self.awaits_fetch = !self.apply(index);
            if self.awaits_fetch {
                return;
            }
            self.raft.commit_apply(index);
            self.raft.mut_store().note_applied(index);
            self.hash_if_asked();
        }
    }

    /// Says whether it could.
    fn apply(&mut self, index: u64) -> bool {
        let entry = self.raft.store().entry(index);
        match &mut self.office {
            Some(office) if entry.point.term == office.term => {
                office.settle(index, &mut self.speculative)
            }
            _ => match self.unpacker.mutations(&entry.data) {
                Ok(mutations) if !self.speculative.can_wake(&woken_by(&mutations)) => return false,
                Ok(mutations) => self.speculative.follow(mutations),
                // It was checked on arrival, so it came from the disk. To go on would split the copies.
                Err(error) => panic!("entry {index} of host {} is unreadable: {error}", self.host),
            },
        }
        true
    }

    fn trim_log(&mut self) {
        let (applied, needed) = (self.raft.raft_log.applied, self.oldest_needed());
        let most = self.sizes.catch_up_bytes + self.kept_for_snapshots();
        let log = self.raft.mut_store();
        log.trim(applied.min(needed), self.sizes.tail_bytes);
        log.trim(applied, most);
    }

    /// The last entry of the log, flushed or not.
    fn end(&self) -> Point {
        let log = &self.raft.raft_log;
        Point { term: Term(log.last_term()), index: log.last_index() }
    }

    fn leader(&self) -> Option<NodeId> {
        codec::node(self.raft.leader_id)
    }

    /// Sends `body` in the current term, if the link to `to` is up.
    fn tell(&mut self, to: NodeId, body: Body) {
        if let Some(message) = self.peers.seal(to, self.term(), body) {
            self.send(to, message);
        }
    }

    fn tell_all(&mut self, body: &Body) {
        for to in self.follower_nodes() {
            self.tell(to, body.clone());
        }
    }

    fn send(&mut self, to: NodeId, message: Message) {
        self.outbox.push(Effect::Peer(to, PeerMessage::Replica(self.host, message)));
    }
}

fn woken_by(mutations: &[Mutation]) -> Vec<VarId> {
    let woken = mutations
        .iter()
        .flat_map(|mutation| if let Mutation::Wake(vars) = mutation { &vars[..] } else { &[] });
    woken.copied().collect()
}
