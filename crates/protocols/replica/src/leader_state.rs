//! What only a leader does: propose its speculative state's mutations, prove that it still leads,
//! and watch its followers. All of this state is dropped when the term ends.
//!
//! A read index round succeeds once a majority has accepted the leader's term after the round was
//! requested. That proves that no later leader existed at the time of the request. A committed
//! entry is such a proof too, so a round uses the next entry if one is about to be sent.
//!
//! An entry is committed once any majority of the voters has flushed it, with or without the
//! leader. Whatever waited for its mutations to be durable is released then, or once it is saved
//! (`saving`). The entry is applied only once it is flushed here too, so snapshots, digests, trimming and
//! changes of configuration never pass this replica's own disk. A leader that loses its unflushed
//! entries has restarted, and `rejoin` stops it from voting for any candidate that lacks them.

use std::collections::{BTreeMap, VecDeque};

use tessel_base::Time;
use tessel_state::{FULL_BATCH_BYTES, Position, SpeculativeState};
use tessel_wire::log::Configuration;
use tessel_wire::replica::Body;
use tessel_wire::{NodeId, Term};

use super::Replica;
use super::consensus::Sending;
use super::fanout::{Flow, HedgeDelay, IDLE_HEARTBEAT_TICKS};
use super::keeping_up::Pace;
use super::leader_transfer::LeaderTransfer;
use super::preload::Loads;
use super::slowness::Comparison;
use super::snapshot_transfer::Outgoing;
use super::tempo::Conductor;
use crate::rules;
use crate::timing;
use crate::timing::{ABSENCE_TICKS, STUCK_DISK_TICKS};

/// While this many entries are uncommitted, the next batch stays open and grows.
const ENTRIES_IN_FLIGHT: usize = 2;
/// A batch below this size is small. An entry costs two packets and two flushes whatever its size,
/// so a small one waits a little while an earlier entry is uncommitted.
const SMALL_BATCH_BYTES: usize = 2 << 10;
/// A full batch gains nothing by waiting, so a few more may be uncommitted.
const FULL_ENTRIES_IN_FLIGHT: usize = 4;
/// A leader proposes nothing while its own disk lacks this many committed entries, or this many
/// bytes of them. That bounds the memory that they take, and the time that the disk needs to catch
/// up.
const MAX_UNFLUSHED_ENTRIES: usize = 512;
const MAX_UNFLUSHED_BYTES: usize = 4 * FULL_BATCH_BYTES;

/// See the [module](self).
pub struct LeaderState {
    pub term: Term,
    /// Whether the entry that opened the term is applied.
    pub is_open: bool,
    /// The index of that entry.
    pub first_index: u64,
    /// The last entry that is known to be saved (see `saving`).
    pub saved: u64,
    /// Whether everything committed has been saved, at some moment since the first entry was.
    pub was_all_saved: bool,
    pub checked_round: u64,
    /// The highest read index round that has been sent, alone or with an entry.
    sent_round: u64,
    /// The last round that was sent alone. Only one such round is open at a time.
    asked_round: u64,
    asked_at: Time,
    uncommitted: VecDeque<Proposed>,
    /// The entries that are committed and wait for this replica's disk, and their size.
    unapplied: VecDeque<Proposed>,
    unapplied_bytes: usize,
    last_proposed: Time,
    pub followers: BTreeMap<NodeId, Follower>,
    /// How many voters make a majority, and how many of those must be followers.
    quorum: usize,
    pub needed: usize,
    /// Where the log ended at the last few ticks, oldest first.
    last_ends: [u64; IDLE_HEARTBEAT_TICKS],
    /// How much was committed at the ticks of the last two seconds, oldest first.
    pub past_commits: VecDeque<u64>,
    pub hedge_delay: HedgeDelay,
    /// When to send to the spares too, unless a majority answers first.
    pub hedge_at: Time,
    /// How many snapshots have been sent.
    pub streams: u64,
    pub leader_transfer: LeaderTransfer,
    pub loads: Loads,
    pub conductor: Conductor,
}

struct Proposed {
    index: u64,
    position: Position,
    round: u64,
    at: Time,
    bytes: usize,
}

#[derive(Default)]
pub struct Follower {
    pub flow: Flow,
    pub comparison: Comparison,
    pub pace: Pace,
    pub silent_ticks: usize,
    /// Whether its machine has closed or refused a connection since it was last heard.
    pub has_hung_up: bool,
    /// Whether its disk is stuck, and for how long that has been so while the leader's was not.
    pub has_stuck_disk: bool,
    pub stuck_disk_ticks: usize,
    pub snapshot_transfer: Option<Outgoing>,
    /// Whether the follower is a voter, and not only a learner.
    pub votes: bool,
    pub retiring: bool,
    /// The last read index round that the follower has answered.
    pub checked_round: u64,
    /// Whether the follower was keeping up at the last tick.
    kept_up: bool,
    /// The last entry that the follower had acknowledged at the last tick, and for how many ticks
    /// it has been stuck there while later entries existed.
    pub matched: u64,
    pub stuck_ticks: usize,
    /// The size so far of the snapshot that the follower is being sent, or is catching up from.
    pub snapshot_bytes: usize,
}

impl Follower {
    /// Whether the follower has the recent entries and the configuration, and is still answering.
    pub fn is_caught_up(&self) -> bool {
        self.kept_up && self.silent_ticks <= IDLE_HEARTBEAT_TICKS + 1
    }
}

impl LeaderState {
    pub fn new(term: Term, first_index: u64, configuration: &Configuration, me: NodeId) -> Self {
        let mut leader_state = Self {
            term,
            is_open: false,
            first_index,
            saved: 0,
            was_all_saved: false,
            checked_round: 0,
            sent_round: 0,
            asked_round: 0,
            asked_at: Time(0),
            uncommitted: VecDeque::new(),
            unapplied: VecDeque::new(),
            unapplied_bytes: 0,
            last_proposed: Time(0),
            followers: BTreeMap::new(),
            quorum: 0,
            needed: 0,
            last_ends: Default::default(),
            past_commits: VecDeque::new(),
            hedge_delay: HedgeDelay::default(),
            hedge_at: Time::NEVER,
            streams: 0,
            leader_transfer: LeaderTransfer::default(),
            loads: Loads::default(),
            conductor: Conductor::default(),
        };
        leader_state.apply_configuration(configuration, me);
        leader_state
    }

    pub fn apply_configuration(&mut self, configuration: &Configuration, me: NodeId) {
        self.followers.retain(|&node, _| configuration.names(node));
        for node in configuration.nodes().filter(|&node| node != me) {
            let follower = self.followers.entry(node).or_default();
            (follower.votes, follower.kept_up) = (configuration.voters.contains(&node), false);
        }
        self.quorum = configuration.voters.len() / 2 + 1;
        self.needed = self.quorum - usize::from(configuration.voters.contains(&me));
    }

    /// Whether the others could elect a leader without this replica.
    pub fn has_successor(&self) -> bool {
        let staying = self.voters().filter(|follower| !follower.is_lost() && !follower.retiring);
        staying.count() >= self.quorum
    }

    /// The next follower after `node`. This lets a loop visit the followers while it changes the
    /// replica.
    pub fn follower_after(&self, node: NodeId) -> Option<NodeId> {
        self.followers.keys().copied().find(|&next| next > node)
    }

    /// The read index round that is waiting for answers, if there is one.
    pub fn open_check(&self) -> Option<u64> {
        (self.asked_round > self.checked_round).then_some(self.asked_round)
    }

    /// When the oldest entry or read index request that still lacks a majority was sent.
    pub fn waiting_since(&self) -> Option<Time> {
        let check = self.open_check().map(|_| self.asked_at);
        self.uncommitted.front().map(|proposed| proposed.at).into_iter().chain(check).min()
    }

    fn voters(&self) -> impl Iterator<Item = &Follower> {
        self.followers.values().filter(|follower| follower.votes)
    }

    pub fn is_cut_off(&self, timeout_ticks: usize) -> bool {
        // The first answers take a whole round trip, however long that is.
        let timeout = if self.is_open { timeout_ticks } else { 2 * timeout_ticks };
        self.voters().filter(|follower| follower.silent_ticks < timeout).count() < self.needed
    }

    /// Notes that the entries up to `index` are durable.
    pub fn note_durable(&mut self, index: u64, speculative: &mut SpeculativeState) {
        while let Some(proposed) = self.uncommitted.pop_front_if(|it| it.index <= index) {
            speculative.note_durable(proposed.position);
            self.checked_round = self.checked_round.max(proposed.round);
            if rules::SnapshotsWaitForOwnDisk.kept() {
                self.unapplied_bytes += proposed.bytes;
                self.unapplied.push_back(proposed);
            } else {
                speculative.settle(proposed.position);
            }
        }
    }

    /// Notes that this term's entry at `index` is committed, and flushed here.
    pub fn settle(&mut self, index: u64, speculative: &mut SpeculativeState) {
        self.is_open = true;
        if let Some(proposed) = self.unapplied.pop_front_if(|proposed| proposed.index == index) {
            self.unapplied_bytes -= proposed.bytes;
            speculative.settle(proposed.position);
        }
    }

    fn is_far_ahead_of_disk(&self) -> bool {
        (self.unapplied.len() >= MAX_UNFLUSHED_ENTRIES
            || self.unapplied_bytes >= MAX_UNFLUSHED_BYTES)
            && rules::LeaderStaysNearOwnDisk.kept()
    }
}

impl Replica {
    pub(super) fn propose(&mut self, now: Time) {
        if self.proposal_due() <= now {
            self.append_batch(now);
        }
    }

    /// When the open batch may be proposed, unless an entry is committed or applied first.
    pub(super) fn proposal_due(&self) -> Time {
        let Some(leader_state) = &self.leader_state else { return Time::NEVER };
        match (self.speculative.batch_bytes(), leader_state.uncommitted.len()) {
            _ if leader_state.is_far_ahead_of_disk() => Time::NEVER,
            (0, _) => Time::NEVER,
            (..FULL_BATCH_BYTES, n) if n >= tessel_base::knobs::get("flight", ENTRIES_IN_FLIGHT as i64) as usize => Time::NEVER,
            (FULL_BATCH_BYTES.., FULL_ENTRIES_IN_FLIGHT..) => Time::NEVER,
            (..SMALL_BATCH_BYTES, 1..) => leader_state.last_proposed + std::time::Duration::from_micros(tessel_base::knobs::get("spacing", timing::SMALL_ENTRY_SPACING.as_micros() as i64) as u64),
            _ => Time(0),
        }
    }

    /// Proposes the oldest batch, and says whether there was one.
    pub(super) fn append_batch(&mut self, now: Time) -> bool {
        let Some(leader_state) = &mut self.leader_state else { return false };
        let Some((data, position, copied)) = self.speculative.take_batch() else { return false };
        assert!(leader_state.is_open, "a leader makes mutations only once its term is open");
        #[cfg(next_format)]
        let data = super::unpack::pack(data, self.assignment.format);
        let bytes = data.len();
        leader_state.loads.note_entry(self.consensus.end().index + 1, &data, &copied);
        leader_state.followers.values_mut().for_each(|it| it.flow.note_proposed(bytes));
        let (index, round) = (self.consensus.propose(data), self.wanted_round);
        leader_state.uncommitted.push_back(Proposed { index, position, round, at: now, bytes });
        (leader_state.sent_round, leader_state.last_proposed) = (round, now);
        true
    }

    pub(super) fn ask_for_check(&mut self, now: Time) {
        let Some(leader_state) =
            self.leader_state.as_mut().filter(|leader_state| leader_state.is_open)
        else {
            return;
        };
        let round = self.wanted_round;
        if leader_state.needed == 0 {
            leader_state.checked_round = round;
        } else if round > leader_state.sent_round
            && leader_state.asked_round <= leader_state.checked_round
            && self.speculative.batch_bytes() == 0
        {
            (leader_state.sent_round, leader_state.asked_round) = (round, round);
            leader_state.asked_at = now;
        }
    }

    pub(super) fn handle_checked(&mut self, from: NodeId, round: u64) {
        let Some(leader_state) = self.leader_state.as_mut().filter(|it| round <= it.asked_round)
        else {
            return;
        };
        let Some(follower) = leader_state.followers.get_mut(&from) else { return };
        follower.checked_round = follower.checked_round.max(round);
        let backers =
            leader_state.voters().filter(|follower| follower.checked_round >= round).count();
        if (backers >= leader_state.needed || !rules::CheckNeedsMajority.kept())
            && self.is_checked_widely(round)
            && let Some(leader_state) = &mut self.leader_state
        {
            leader_state.checked_round = leader_state.checked_round.max(round);
        }
    }

    pub(super) fn tick_as_leader(&mut self) {
        self.tick_conductor();
        let silence = usize::from(!self.is_resting());
        let Some(leader_state) = &mut self.leader_state else { return };
        leader_state.followers.values_mut().for_each(|follower| follower.silent_ticks += silence);
        let outrun = self.consensus.committed() > self.consensus.flushed();
        if leader_state.is_cut_off(self.timeout_ticks)
            || self.cannot_save()
            || (outrun && self.writer.stalled_ticks() >= STUCK_DISK_TICKS)
        {
            let (log, committed) = (self.consensus.log(), self.consensus.committed());
            let uncommitted = (committed + 1..=log.end().index).map(|index| log.entry(index));
            if let Some(bytes) = super::log::largest(uncommitted) {
                self.patience.note_wasted(self.term(), bytes);
            }
            // Tell the followers, if they can still hear this leader, so that they need not wait
            // for their own timeout.
            self.tell_all(&Body::Resign);
            return self.consensus.resign();
        }
        for node in self.follower_nodes() {
            if self.follower(node).is_some_and(|follower| follower.silent_ticks == ABSENCE_TICKS) {
                self.forget_follower(node);
            }
            self.tick_snapshot_transfer(node);
        }
        self.note_who_keeps_up();
        self.tick_loads();
        self.judge_followers();
        self.tell_laggards();
        self.note_commit();
        self.tick_slowness();
        self.tick_leader_transfer();
    }

    fn note_who_keeps_up(&mut self) {
        let (end, configuration) = (self.end().index, self.configuration().at.index);
        let Some(leader_state) = &mut self.leader_state else { return };
        // A follower keeps up if it has the log as of a spare's last batch. If round trips are
        // long, it need only have what is committed.
        let last_end = std::mem::replace(&mut leader_state.last_ends[0], end);
        leader_state.last_ends.rotate_left(1);
        let level = last_end.min(self.consensus.committed()).max(configuration).max(1);
        for (&node, follower) in &mut leader_state.followers {
            follower.kept_up = self.consensus.progress(node).matched >= level;
            if follower.kept_up {
                follower.snapshot_bytes = 0;
            }
        }
    }

    pub(super) fn follower_nodes(&self) -> Vec<NodeId> {
        self.leader_state
            .iter()
            .flat_map(|leader_state| leader_state.followers.keys().copied())
            .collect()
    }

    /// Handles a follower's answer to a heartbeat.
    ///
    /// Raft would take that answer to mean that the unanswered appends are lost, and would send
    /// them again. But heartbeats overtake large appends, so on a slow link each heartbeat would
    /// add a duplicate to the queue. The leader sends an empty append instead. That keeps its place
    /// behind the others, and the answer to it shows whether they were lost.
    pub(super) fn handle_alive(&mut self, node: NodeId) {
        let Some(is_held) = self.follower(node).map(|it| it.flow.is_held()) else { return };
        let (progress, log) = (self.consensus.progress(node), self.consensus.log());
        let last_sent = progress.next - 1;
        let lacks_entries = progress.matched < if is_held { last_sent } else { self.end().index }
            && !matches!(progress.sending, Sending::Snapshot(_))
            && last_sent >= log.base().index;
        if lacks_entries && !progress.is_paused {
            self.consensus.send_append(node);
        } else if lacks_entries {
            self.consensus.send_empty_append(node, last_sent);
        }
        self.heard_from_follower(node);
    }

    pub(super) fn handle_appended(&mut self, node: NodeId, index: u64) {
        if self.follower(node).is_none() {
            return;
        }
        let is_large = self.consensus.log().has_large_entry_after(index);
        let progress = self.consensus.progress(node);
        let is_probed = progress.sending == Sending::Probes && progress.next == index + 1;
        if is_probed && progress.is_paused && is_large && rules::ProbeIsSentOnce.kept() {
            // An empty append has overtaken the probe. Raft would send the probe's entry again, ahead of
            // all later ones. If the probe was lost after all, the next append will show that.
            self.consensus.end_probe(node, Some(index + 1));
        } else if is_probed && progress.matched == index {
            // Raft ends a probe only on news of a later entry, which an empty append does not bring.
            self.consensus.end_probe(node, None);
            self.consensus.send_append(node);
        }
        self.consensus.step(node, self.term(), Body::Appended { index });
        self.heard_from_follower(node);
    }

    pub(super) fn heard_from_follower(&mut self, node: NodeId) {
        let Some(follower) = self.follower(node) else { return };
        (follower.silent_ticks, follower.has_hung_up) = (0, false);
        follower.flow.owes_answer = false;
        self.set_window(node);
        self.send_snapshot_if_needed(node);
    }

    /// Forgets all that the leader knows of `node`'s log, as at the start of the term.
    pub(super) fn forget_follower(&mut self, node: NodeId) {
        let Some(follower) = self.follower(node) else { return };
        (follower.snapshot_transfer, follower.retiring, follower.kept_up) = (None, false, false);
        (follower.snapshot_bytes, follower.flow) = (0, Flow::default());
        (follower.comparison, follower.checked_round) = (Comparison::default(), 0);
        self.leader_state.iter_mut().for_each(|it| it.loads.forget(node));
        self.consensus.forget(node);
    }

    /// The index after which entries must be kept, because some follower that is not lost still lacks
    /// them.
    pub(super) fn oldest_needed(&self) -> u64 {
        let followers = self.leader_state.iter().flat_map(|leader_state| &leader_state.followers);
        let present = followers.filter(|(_, follower)| follower.lost_ticks() < ABSENCE_TICKS);
        let needs = present.map(|(&node, follower)| {
            let progress = self.consensus.progress(node);
            match progress.sending {
                Sending::Probes => progress.next - 1,
                Sending::Entries => progress.matched,
                Sending::Snapshot(_) if follower.snapshot_bytes == 0 => u64::MAX,
                Sending::Snapshot(index) => index,
            }
        });
        needs.min().unwrap_or(u64::MAX)
    }

    pub(super) fn follower(&mut self, node: NodeId) -> Option<&mut Follower> {
        self.leader_state.as_mut()?.followers.get_mut(&node)
    }
}
