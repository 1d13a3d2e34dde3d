//! What only a leader does: propose its overlay's edits, prove that it still leads, and watch its
//! mirrors. All of it is forgotten with the term.
//!
//! A leader has proven a round once a mirror has accepted its term after the round was asked for:
//! the two are a majority, so no later leader existed when it asked. An acknowledged entry shows
//! that as well as anything, so a round rides on the next entry if there is one to come.

use std::collections::{BTreeMap, VecDeque};

use raft::eraftpb;
use tessel_wire::replica::Body;
use tessel_wire::{NodeId, Term};

use super::election::PATIENCE_TICKS;
use super::hand_back::HandBack;
use super::refill::Outgoing;
use super::{Replica, codec};
use crate::state::{Overlay, Position};

/// While this many entries are unsettled, the next batch stays open and grows.
const ENTRIES_IN_FLIGHT: usize = 2;
/// A batch this large gains nothing by growing, so a few more may be unsettled.
const FULL_BATCH_BYTES: usize = 1 << 20;
const FULL_ENTRIES_IN_FLIGHT: usize = 4;
/// Unacknowledged appends to one mirror, and the same when some of them may be large.
pub const APPENDS_IN_FLIGHT: usize = 16;
const LARGE_APPENDS_IN_FLIGHT: usize = 2;
/// A leader whose disk finishes nothing for this long, while its mirrors' do, gives way to them.
const STUCK_DISK_TICKS: usize = 20;
/// A mirror that is silent for this long has nothing more kept for it.
const ABSENCE_TICKS: usize = 60;

/// See the [module](self).
pub struct Office {
    pub term: Term,
    /// Whether the entry that opened the term is applied.
    pub serving: bool,
    pub checked_round: u64,
    /// The highest round that a check or an entry has carried.
    sent_round: u64,
    /// The round of the last check. One is out at a time.
    asked_round: u64,
    unsettled: VecDeque<Proposed>,
    pub mirrors: BTreeMap<NodeId, Mirror>,
    /// Snapshots sent so far.
    pub streams: u64,
    pub hand_back: HandBack,
}

struct Proposed {
    index: u64,
    position: Position,
    round: u64,
}

#[derive(Default)]
pub struct Mirror {
    pub silent_ticks: usize,
    pub refill: Option<Outgoing>,
}

impl Office {
    pub fn new(term: Term, mirrors: impl Iterator<Item = NodeId>) -> Self {
        Self {
            term,
            serving: false,
            checked_round: 0,
            sent_round: 0,
            asked_round: 0,
            unsettled: VecDeque::new(),
            mirrors: mirrors.map(|node| (node, Mirror::default())).collect(),
            streams: 0,
            hand_back: HandBack::default(),
        }
    }

    fn is_cut_off(&self) -> bool {
        // The first answers take a whole round trip, however long that is.
        let patience = if self.serving { PATIENCE_TICKS } else { 2 * PATIENCE_TICKS };
        let silence = self.mirrors.values().map(|mirror| mirror.silent_ticks).min();
        silence.is_some_and(|ticks| ticks >= patience)
    }

    /// This term's entry at `index` is committed, and flushed here.
    pub fn settle(&mut self, index: u64, overlay: &mut Overlay) {
        self.serving = true;
        if let Some(proposed) = self.unsettled.pop_front_if(|proposed| proposed.index == index) {
            overlay.settle(proposed.position);
            self.checked_round = self.checked_round.max(proposed.round);
        }
    }
}

impl Replica {
    pub(super) fn propose(&mut self) {
        let Some(office) = &mut self.office else { return };
        let full = self.overlay.batch_bytes() >= FULL_BATCH_BYTES;
        if office.unsettled.len() >= if full { FULL_ENTRIES_IN_FLIGHT } else { ENTRIES_IN_FLIGHT } {
            return;
        }
        let Some((data, position)) = self.overlay.take_batch() else { return };
        assert!(office.serving, "only a serving leader edits");
        let entry = eraftpb::Entry { data: data.into(), ..Default::default() };
        assert!(self.raft.append_entry(&mut [entry]), "Raft has no limit on uncommitted entries");
        let (index, round) = (self.raft.raft_log.last_index(), self.wanted_round);
        office.unsettled.push_back(Proposed { index, position, round });
        office.sent_round = round;
        self.raft.bcast_append();
    }

    pub(super) fn ask_for_check(&mut self) {
        let Some(office) = self.office.as_mut().filter(|office| office.serving) else { return };
        let round = self.wanted_round;
        if office.mirrors.is_empty() {
            office.checked_round = round;
        } else if round > office.sent_round
            && office.asked_round <= office.checked_round
            && self.overlay.batch_bytes() == 0
        {
            (office.sent_round, office.asked_round) = (round, round);
            self.tell_all(&Body::Check { round });
        }
    }

    pub(super) fn handle_checked(&mut self, round: u64) {
        if let Some(office) = self.office.as_mut().filter(|office| round <= office.asked_round) {
            office.checked_round = office.checked_round.max(round);
        }
    }

    pub(super) fn tick_in_office(&mut self) {
        let Some(office) = &mut self.office else { return };
        office.mirrors.values_mut().for_each(|mirror| mirror.silent_ticks += 1);
        let outrun = self.raft.raft_log.committed > self.raft.raft_log.persisted;
        if office.is_cut_off() || (outrun && self.writer.stalled_ticks() >= STUCK_DISK_TICKS) {
            // If the mirrors can still hear it, they would otherwise wait out a timeout of their own.
            self.tell_all(&Body::Resign);
            return self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }
        if office.asked_round > office.checked_round {
            let round = office.asked_round;
            self.tell_all(&Body::Check { round });
        }
        self.raft.ping();
        for node in self.peers.nodes() {
            if self.mirror(node).is_some_and(|mirror| mirror.silent_ticks == ABSENCE_TICKS) {
                self.forget_mirror(node);
            }
            self.tick_refill(node);
        }
        self.tick_hand_back();
    }

    pub(super) fn heard_from_mirror(&mut self, node: NodeId) {
        let Some(mirror) = self.mirror(node) else { return };
        mirror.silent_ticks = 0;
        let large = self.raft.store().has_large_entry_after(self.progress(node).matched);
        let window = if large { LARGE_APPENDS_IN_FLIGHT } else { APPENDS_IN_FLIGHT };
        self.raft.adjust_max_inflight_msgs(codec::id(node), window);
        self.refill_if_needed(node);
    }

    /// Goes back to knowing nothing of `node`'s log, as at the start of the term.
    pub(super) fn forget_mirror(&mut self, node: NodeId) {
        let Some(mirror) = self.mirror(node) else { return };
        mirror.refill = None;
        let next = self.end().index + 1;
        *self.progress_mut(node) = raft::Progress::new(next, APPENDS_IN_FLIGHT);
    }

    /// The entries after this one are yet to reach some mirror that is listening.
    pub(super) fn oldest_needed(&self) -> u64 {
        let mirrors = self.office.iter().flat_map(|office| &office.mirrors);
        let present = mirrors.filter(|(_, mirror)| mirror.silent_ticks < ABSENCE_TICKS);
        let needs = present.map(|(&node, _)| {
            let progress = self.progress(node);
            match progress.state {
                raft::ProgressState::Probe => progress.next_idx - 1,
                raft::ProgressState::Replicate => progress.matched,
                raft::ProgressState::Snapshot => progress.pending_snapshot,
            }
        });
        needs.min().unwrap_or(u64::MAX)
    }

    pub(super) fn mirror(&mut self, node: NodeId) -> Option<&mut Mirror> {
        self.office.as_mut()?.mirrors.get_mut(&node)
    }

    pub(super) fn progress(&self, node: NodeId) -> &raft::Progress {
        self.raft.prs().get(codec::id(node)).expect("Raft tracks every copy")
    }

    pub(super) fn progress_mut(&mut self, node: NodeId) -> &mut raft::Progress {
        self.raft.mut_prs().get_mut(codec::id(node)).expect("Raft tracks every copy")
    }
}
