//! One replica of one host: a member of its Raft group, and the state that the group's log builds.
//!
//! Raft decides who leads and what is committed, behind the adapter in `consensus`. Around it:
//!
//! - `peers` pins each message to one incarnation of its sender and one of its receiver;
//! - `rejoin` keeps a restarted replica, whose disk may be old, from doing harm;
//! - `election` decides when to stand, and `leader_transfer` when to give the leadership to the
//!   home;
//! - `tempo` has heartbeats and the election timeout follow the host's activity;
//! - `patience` waits longer for a leader while elections keep throwing large entries away;
//! - `slowness` moves the leadership to a replica on a much quicker machine, by the `evidence` of the last seconds;
//! - `configuration` moves the replicas to where the map wants them;
//! - `leader_state` proposes a leader's mutations, and checks that it still leads;
//! - `keeping_up` judges which followers are slow or lost;
//! - `saving` has a commit wait for more than a majority, where that would be too few disks;
//! - `fanout` decides which follower is sent what, and when;
//! - `preload` sends a large commit's values ahead, so that its entries hold up no others;
//! - `consistency` compares the replicas' states, and keeps one that differs from serving;
//! - `timekeeping` counts the time for which the host has no leader;
//! - `apply` applies committed entries, and `unpack` reads the mutations in those of another leader;
//! - `stall` notices a log that has stopped committing, and `lag` a follower that is behind;
//! - `room` and `shelving` keep the log and the state within a node's memory;
//! - `writer` logs and saves, and holds back votes and acknowledgements until they are flushed;
//! - `snapshot_transfer` streams a snapshot to a replica that the `log` in memory no longer reaches.
//!
//! Between calls, the settled part of the speculative state equals the log up to the applied entry,
//! and that entry is both committed and flushed here. Only a leader that has applied its own first
//! entry has mutations beyond that.

mod apply;
mod codec;
mod configuration;
mod consensus;
mod consistency;
mod election;
mod evidence;
mod fanout;
mod keeping_up;
mod lag;
mod leader_state;
mod leader_transfer;
mod log;
mod patience;
mod peers;
mod preload;
mod rejoin;
mod room;
pub mod rules;
mod saving;
mod shelving;
mod slowness;
mod snapshot_transfer;
mod stall;
mod tempo;
#[cfg(test)]
mod tests;
mod timekeeping;
mod timing;
mod unpack;
mod writer;

use std::collections::BTreeSet;

use tessel_base::Time;
use tessel_io::Effect;
use tessel_io::disk::{DiskEvent, StoredReplica};
use tessel_state::{Fetched, SpeculativeState};
use tessel_wire::log::Point;
use tessel_wire::peer::PeerMessage;
use tessel_wire::replica::{Body, Incarnation, Message};
use tessel_wire::status::{ReplicaStatus, Role};
use tessel_wire::{Format, HostId, NodeId, Runs, Term, VarId};

use self::apply::Applying;
pub use self::configuration::Assignment;
use self::consensus::{Consensus, Stance};
use self::consistency::Checker;
pub use self::evidence::Measures;
use self::lag::Lag;
use self::leader_state::LeaderState;
use self::log::Log;
use self::patience::Patience;
use self::peers::Peers;
use self::preload::Slices;
use self::rejoin::Rejoin;
pub use self::rejoin::verdict::Credentials;
use self::room::Memory;
use self::saving::Spread;
use self::shelving::Shelf;
use self::slowness::Slowness;
use self::snapshot_transfer::Incoming;
use self::stall::Stall;
use self::tempo::Listener;
use self::timekeeping::Timekeeper;
use self::unpack::Unpacker;
use self::writer::Writer;

/// Who leads, as far as this replica knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lead {
    /// This replica leads, and has applied everything that earlier leaders committed.
    Serving(Term),
    /// This replica leads, but is transferring the leadership. It takes no new mutations, and
    /// serves again if the transfer fails.
    Draining(Term),
    /// Another replica leads, or none is ready to.
    Elsewhere(Option<NodeId>),
}

/// How much a replica keeps and sends at a time.
#[derive(Clone, Copy, Debug)]
struct Sizes {
    /// Applied entries kept in memory, in case a replica turns out to lag.
    tail_bytes: usize,
    /// The most kept for a replica that is known to need them, and is catching up. A snapshot
    /// transfer [adds](Replica::kept_for_snapshots) to this.
    catch_up_bytes: usize,
    /// The size of one append, one chunk of a snapshot or one step of applying, unless a single
    /// entry or mutation is larger.
    message_bytes: usize,
}

const SIZES: Sizes =
    Sizes { tail_bytes: 8 << 20, catch_up_bytes: 256 << 20, message_bytes: 256 << 10 };

/// See the [module](self).
pub struct Replica {
    host: HostId,
    me: NodeId,
    assignment: Assignment,
    /// The configuration that Raft was last told of.
    applied_configuration: Option<Point>,
    spread: Spread,
    retiring: bool,
    sizes: Sizes,
    consensus: Consensus,
    speculative: SpeculativeState,
    peers: Peers,
    rejoin: Rejoin,
    /// See `keeping_up`.
    stuck_disks: BTreeSet<NodeId>,
    /// The epoch of the map on this node's disk.
    saved_epoch: u64,
    writer: Writer,
    unpacker: Unpacker,
    applying: Applying,
    slices: Slices,
    checker: Checker,
    stall: Stall,
    lag: Lag,
    slowness: Slowness,
    timekeeper: Timekeeper,
    /// Whether the next entry to apply loads dormant variables that are still on the disk.
    awaits_fetch: bool,
    /// It is `Some` exactly while Raft says that this replica leads.
    leader_state: Option<LeaderState>,
    incoming: Option<Incoming>,
    memory: Memory,
    shelf: Shelf,
    /// How many elections in a row this replica has called that chose no leader.
    failed_elections: u32,
    /// For how many ticks a leader or its followers may be silent.
    timeout_ticks: usize,
    patience: Patience,
    listener: Listener,
    /// The highest round given to [`Self::request_read_index`].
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
        assignment: Assignment,
        stored: StoredReplica,
        seed: u64,
        now: Time,
    ) -> Self {
        Self::start_with(SIZES, host, me, assignment, stored, seed, now)
    }

    fn start_with(
        sizes: Sizes,
        host: HostId,
        me: NodeId,
        assignment: Assignment,
        stored: StoredReplica,
        seed: u64,
        now: Time,
    ) -> Self {
        let (base, state) =
            stored.snapshot.map(|saved| (saved.point, saved.state)).unwrap_or_default();
        let configuration = state.configuration().unwrap_or(&assignment.settled).clone();
        let log = Log::new(me, configuration, base, stored.entries);
        let mut replica = Self {
            host,
            me,
            sizes,
            speculative: SpeculativeState::new(state),
            peers: Peers::new(seed, me),
            rejoin: Rejoin::new(me, assignment.known_with(&log)),
            stuck_disks: BTreeSet::new(),
            saved_epoch: 0,
            writer: Writer::new(stored.ballot, &log),
            consensus: Consensus::new(me, stored.ballot, log, sizes.message_bytes),
            unpacker: Unpacker::default(),
            applying: Applying::default(),
            slices: Slices::default(),
            checker: Checker::default(),
            stall: Stall::default(),
            lag: Lag::default(),
            slowness: Slowness::default(),
            timekeeper: Timekeeper::new(stored.estimate),
            awaits_fetch: false,
            leader_state: None,
            incoming: None,
            memory: Memory::default(),
            shelf: Shelf::default(),
            failed_elections: 0,
            timeout_ticks: election::ELECTION_TIMEOUT_TICKS,
            patience: Patience::default(),
            listener: Listener::default(),
            wanted_round: 0,
            awaited: true,
            next_tick: now,
            outbox: Vec::new(),
            assignment: assignment.clone(),
            applied_configuration: None,
            spread: Spread::default(),
            retiring: false,
        };
        replica.checker.note_restart(me);
        replica.apply_configuration();
        replica.set_assignment(assignment, now);
        replica
    }

    /// Takes in another replica's message. One that makes no sense is dropped.
    pub fn handle_message(&mut self, from: NodeId, message: Message, now: Time) {
        if from == self.me || from == NodeId(0) {
            return;
        }
        match message {
            Message::Ask { incarnation, question, .. } => {
                self.handle_ask(from, incarnation, question)
            }
            Message::Answer { incarnation, question, term, end, known_replicas, .. } => {
                self.meet(from, incarnation);
                if codec::is_sane(term.max(known_replicas.since.term).0)
                    && self.peers.confirm(from, question)
                {
                    self.peers.release(from).into_iter().for_each(|it| self.send(from, it));
                    self.handle_answer(from, term, end, *known_replicas);
                }
            }
            Message::Linked { link, term, body } => {
                if matches!(body, Body::Heartbeat { .. }) && self.peers.accepts(from, link) {
                    self.note_leading(from, term);
                }
                let heard = self.rejoin.has_joined() && self.peers.accepts(from, link);
                if heard
                    && let Some(body) = self.handle_preload(from, (link, term), body)
                    && codec::is_well_formed(term, &body)
                    && self.unpacker.can_read(&body)
                {
                    self.skip_marked_terms(from, term);
                    self.handle_linked(from, term, body, now);
                }
                self.call_back(from, now);
            }
            Message::Estimate(estimate) => self.handle_offered_estimate(from, estimate),
        }
        self.keep_up();
    }

    /// Takes in news of this host from the disk.
    pub fn handle_disk(&mut self, event: DiskEvent, _now: Time) {
        match event {
            DiskEvent::Flushed(_, number) => self.handle_flushed(number),
            DiskEvent::Saved(_, point) => self.handle_saved(point),
            DiskEvent::Unsaved(_, point) => self.handle_unsaved(point),
            DiskEvent::Loaded(_, snapshot) => self.handle_loaded(*snapshot),
            DiskEvent::Digested(_, check, digest) => self.handle_digested(check, digest),
            DiskEvent::WantSnapshot(_) => self.free_old_log(),
            DiskEvent::Fetched(..)
            | DiskEvent::Discarded(_)
            | DiskEvent::MapSaved(_)
            | DiskEvent::RunsSaved(_) => {}
        }
        self.keep_up();
    }

    /// Notes the epoch of the map on this node's disk.
    pub fn set_saved_epoch(&mut self, epoch: u64) {
        self.saved_epoch = epoch;
    }

    /// Takes in dormant variables from the disk, and applies the entry that was waiting for them,
    /// if any. Returns the variables that are still dormant.
    pub fn handle_fetched(&mut self, fetched: Fetched) -> Vec<VarId> {
        let mut vars = self.speculative.end_fetch(fetched);
        self.awaits_fetch = false;
        self.keep_up();
        // The node sends the variables back to the disk, unless the entry has woken them by then.
        if rules::FetchedVariablesWakeAtOnce.kept() {
            self.apply_what_was_left();
        }
        vars.retain(|&var| self.speculative.state().heap().is_dormant(var));
        vars
    }

    /// Takes the hint that `node` has died. If it led, an election need not wait for its silence.
    pub fn handle_peer_lost(&mut self, node: NodeId, _now: Time) {
        self.doubt(node);
        if let Some(follower) = self.follower(node) {
            follower.has_hung_up = true;
        }
    }

    /// Stops waiting for `gone` to answer, or for anyone to catch up with it, until the next start.
    ///
    /// Any commit that only `gone` still held is lost. That node must not return with its old disk.
    pub fn override_wait(&mut self, gone: NodeId, _now: Time) {
        if !self.rejoin.is_waived(gone) {
            self.obey_override();
        }
        self.rejoin.waive(gone);
        self.replace_partner(gone);
        self.try_to_join();
        self.keep_up();
    }

    /// Runs the timers, proposes the speculative state's batch, and appends all there is to do to `effects`.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) {
        let ticks = now >= self.next_tick;
        if ticks {
            self.tick(now);
        }
        self.listen(now);
        self.campaign_if_due();
        self.keep_up();
        self.propose_configuration(now);
        if ticks || !self.may_defer() {
            self.propose(now);
            self.ask_for_check(now);
        }
        self.fan_out(ticks, now);
        self.conduct(ticks, now);
        self.hand_over_if_drained();
        self.write();
        self.watch_for_stall(now);
        self.dispatch();
        effects.append(&mut self.outbox);
    }

    /// Sets whether a caller is waiting for the pending mutations or the read index. If none is,
    /// they go with the next entry that a caller waits for, or at the next tick, and so seldom cost
    /// a flush or a packet of their own.
    pub fn set_awaited(&mut self, awaited: bool) {
        self.awaited = awaited;
    }

    fn may_defer(&self) -> bool {
        let is_small = self.speculative.batch_bytes() < self.sizes.message_bytes;
        let will_tick = self.next_tick != Time::NEVER;
        !self.awaited && is_small && will_tick && matches!(self.lead(), Lead::Serving(_))
    }

    /// When to poll again, if nothing else happens first. It may be in the past.
    pub fn next_timer(&self) -> Time {
        let hedge_at = self.leader_state.as_ref().map_or(Time::NEVER, |it| it.hedge_at);
        let timer =
            self.next_tick.min(self.stall.next_timer()).min(hedge_at).min(self.tempo_timer());
        match (self.can_apply(), self.may_defer()) {
            (true, _) => Time::default(),
            (false, true) => timer,
            (false, false) => timer.min(self.proposal_due()),
        }
    }

    /// Who leads.
    pub fn lead(&self) -> Lead {
        match &self.leader_state {
            Some(_) if self.is_divergent() || !self.may_serve() => Lead::Elsewhere(None),
            Some(leader_state) if leader_state.leader_transfer.is_draining() => {
                Lead::Draining(leader_state.term)
            }
            Some(leader_state) if leader_state.is_open => Lead::Serving(leader_state.term),
            Some(_) => Lead::Elsewhere(None),
            None => Lead::Elsewhere(self.leader()),
        }
    }

    /// The newest term that this replica has seen.
    pub fn term(&self) -> Term {
        self.consensus.term()
    }

    /// A number that no other replica, incarnation or term has.
    pub fn name_of_term(&self) -> u64 {
        self.peers.incarnation().0.wrapping_add(self.term().0 ^ u64::from(self.host.0) << 40)
    }

    /// The format that entries and messages must keep to.
    pub fn format(&self) -> Format {
        self.assignment.format
    }

    /// The host's state.
    pub fn speculative(&self) -> &SpeculativeState {
        &self.speculative
    }

    /// The host's state. It may be changed only while this replica is [`Lead::Serving`].
    pub fn speculative_mut(&mut self) -> &mut SpeculativeState {
        &mut self.speculative
    }

    /// Asks for proof that this replica still leads. Rounds only rise, across terms too.
    pub fn request_read_index(&mut self, round: u64) {
        self.wanted_round = self.wanted_round.max(round);
    }

    /// The highest round for which this replica was proven, in its current term, to lead at some
    /// moment after [`Self::request_read_index`] was called. Zero if there is none.
    pub fn checked(&self) -> u64 {
        self.leader_state.as_ref().map_or(0, |leader_state| leader_state.checked_round)
    }

    /// A report for an operator.
    pub fn status(&self) -> ReplicaStatus {
        let role =
            if self.leader_state.is_some() { Role::Leader } else { self.role_as_non_leader() };
        ReplicaStatus {
            role,
            term: self.term(),
            leader: self.leader(),
            last_index: self.end().index,
            applied_index: self.consensus.applied(),
            voters: self.configuration().voters.clone(),
            unheard_seeds: Vec::new(),
            hindrance: None,
            divergent: self.divergent_replicas(),
            checks_passed: self.checker.passed(),
            stalled: self.stall.is_stalled() || self.stuck_disks.contains(&self.me),
            lagging: self.leader_state.is_none() && self.lag.is_lagging(),
        }
    }

    /// Advances every timeout by one tick. Several missed ticks count as one, so a replica never
    /// mistakes its own pause for another's silence.
    fn tick(&mut self, now: Time) {
        // Ticks fall on a common grid, so that a node's replicas wake together and share their
        // packets.
        let period = timing::HEARTBEAT.as_micros() as u64;
        let alone = self.configuration().is_exactly(&[self.me])
            && self.wanted() == [self.me]
            && self.rejoin.has_joined();
        self.next_tick =
            if alone { Time::NEVER } else { Time(now.0 - now.0 % period) + timing::HEARTBEAT };
        self.writer.tick();
        let has_heard = self.consensus.silent_ticks() < election::ELECTION_TIMEOUT_TICKS;
        self.patience.tick(self.leader_state.is_some() || self.leader().is_some() && has_heard);
        self.lag.tick();
        self.tick_stop();
        self.rejoin.tick();
        self.skip_if_due();
        self.ask_around();
        self.drop_abandoned_snapshot();
        self.tick_shelf();
        self.tick_slices();
        self.tick_consistency();
        if self.leader_state.is_some() {
            self.tick_as_leader();
        } else {
            self.tick_election();
        }
    }

    fn handle_ask(&mut self, from: NodeId, incarnation: Incarnation, question: u64) {
        self.meet(from, incarnation);
        self.announce_runs();
        let (incarnation, term, end) = (self.peers.incarnation(), self.term(), self.end());
        let (mut known_replicas, saved_epoch) = (self.known_replicas(), self.saved_epoch);
        known_replicas.footing = self.rejoin.footing();
        known_replicas.is_marked = self.is_marked();
        self.offer_estimate(from);
        self.send(
            from,
            Message::Answer {
                incarnation,
                question,
                term,
                end,
                known_replicas: known_replicas.into(),
                saved_epoch,
                runs: Runs::new(),
            },
        );
    }

    fn handle_linked(&mut self, from: NodeId, term: Term, body: Body, now: Time) {
        let current = term == self.term();
        if let Body::Append { entries, .. } = &body
            && term < self.term()
            && let Some(bytes) = log::largest(entries)
        {
            self.patience.note_wasted(term, bytes);
        }
        if let Body::Append { commit, .. } | Body::Heartbeat { leaders_commit: commit, .. } = body
            && term >= self.term()
        {
            self.lag.hear_of(commit);
            self.hear_leader(matches!(body, Body::Append { .. }), now);
        }
        if matches!(body, Body::TakeOver) {
            self.apply_what_was_left();
        }
        match body {
            _ if self.is_contradicted_by(term, &body) => self.note_lost_commits(),
            Body::RequestVote { kind, end } => self.handle_vote_request(from, term, kind, end),
            Body::Behind { end } if current => self.stall.hear_of(end),
            Body::Slowness { delays, probation_ticks } if current => {
                self.handle_slowness(from, delays, probation_ticks)
            }
            Body::Conditions(conditions) if current => self.handle_conditions(from, conditions),
            Body::Tempo(tempo) if current => self.handle_tempo(from, tempo, now),
            Body::Rouse if current => self.rouse(),
            Body::Time { delays_us } if current => self.handle_time(delays_us),
            Body::Estimate(estimate) if current => self.handle_estimate(from, estimate),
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
            Body::TakeOver
                if self.retiring || !self.may_campaign() || self.consensus.has_backlog() => {}
            Body::Append { .. } if self.writer.is_swamped() => {}
            Body::Append { .. } if self.is_shelved() && self.is_installing() => {}
            // Raft assumes that these messages name an entry that it has, so check that first.
            Body::Heartbeat { commit: index, .. } | Body::Appended { index }
                if term >= self.term() && index > self.end().index => {}
            Body::Alive if current => self.handle_alive(from),
            Body::Appended { index } if current => self.handle_appended(from, index),
            Body::Mismatch { .. } if current => {
                self.consensus.step(from, term, body);
                self.heard_from_follower(from);
            }
            _ => self.consensus.step(from, term, body),
        }
    }

    /// Brings the leader state and the speculative state into line with whatever Raft has just decided.
    fn keep_up(&mut self) {
        let leads = (self.consensus.stance() == Stance::Leader).then(|| self.term());
        if leads != self.leader_state.as_ref().map(|leader_state| leader_state.term) {
            tracing::info!(host = %self.host, term = self.term().0, leads = leads.is_some(), "the lead moved");
            self.speculative.roll_back();
            self.unlink_logged_out();
            if let Some(ended) = self.leader_state.take() {
                self.note_end_of_lead(ended.term, ended.leader_transfer.was_offered());
            }
            self.leader_state = leads.map(|term| {
                LeaderState::new(term, self.end().index, self.configuration(), self.me)
            });
        }
        if self.leader_state.is_some() {
            self.note_saved();
            self.lag.hear_of(self.consensus.committed());
        }
        self.lag.note_committed(self.consensus.committed());
        self.observe_own_log();
        if !self.leaves_entries() {
            self.apply_step();
        }
    }

    /// The last entry of the log, flushed or not.
    fn end(&self) -> Point {
        self.consensus.end()
    }

    fn leader(&self) -> Option<NodeId> {
        self.consensus.leader()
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
        let Some(message) = self.withhold(to, message) else { return };
        if let Message::Linked { body: Body::Alive | Body::Appended { .. }, .. } = message
            && self.leader() == Some(to)
        {
            self.report_slowness(to);
        }
        if let Message::Linked { body: Body::Vote { binding: true, granted: true }, .. } = message {
            self.send_estimate(to);
        }
        self.outbox.push(Effect::Peer(to, PeerMessage::Replica(self.host, message)));
    }
}
