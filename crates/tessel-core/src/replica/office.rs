//! What only a leader does: propose its overlay's edits, prove that it still leads, and watch its
//! mirrors. All of it is forgotten with the term.
//!
//! A leader has proven a round once a majority has accepted its term after the round was asked
//! for, since no later leader existed when it asked. A committed entry shows
//! that as well as anything, so a round rides on the next entry if there is one to come.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use raft::eraftpb;
use tessel_wire::log::Roster;
use tessel_wire::replica::Body;
use tessel_wire::{NodeId, Term};

use super::election::PATIENCE_TICKS;
use super::hand_back::HandBack;
use super::refill::Outgoing;
use super::{Replica, codec};
use crate::Time;
use crate::rules::Rule;
use crate::state::{Overlay, Position};

/// While this many entries are unsettled, the next batch stays open and grows.
const ENTRIES_IN_FLIGHT: usize = 2;
/// Whatever its size, an entry costs four packets and three flushes. So a small one does not follow
/// an unsettled one more closely than this.
const SMALL_BATCH_BYTES: usize = 2 << 10;
const SMALL_BATCH_SPACING: Duration = Duration::from_millis(2);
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
    last_proposed: Time,
    pub mirrors: BTreeMap<NodeId, Mirror>,
    /// How many voters make a majority, and how many of those must be mirrors.
    quorum: usize,
    needed: usize,
    /// Where the log ended at the last tick.
    last_end: u64,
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
    /// It is not just a learner.
    pub votes: bool,
    pub retiring: bool,
    /// The last round of the lead check that it has answered.
    checked_round: u64,
    /// As of the last tick.
    kept_up: bool,
}

impl Mirror {
    /// Whether it has all that matters, the roster included, and is still answering.
    pub fn is_level(&self) -> bool {
        self.kept_up && self.silent_ticks <= 2
    }

    pub fn is_lost(&self) -> bool {
        self.silent_ticks >= 2 * PATIENCE_TICKS
    }
}

impl Office {
    pub fn new(term: Term, roster: &Roster, me: NodeId) -> Self {
        let mut office = Self {
            term,
            serving: false,
            checked_round: 0,
            sent_round: 0,
            asked_round: 0,
            unsettled: VecDeque::new(),
            last_proposed: Time(0),
            mirrors: BTreeMap::new(),
            quorum: 0,
            needed: 0,
            last_end: 0,
            streams: 0,
            hand_back: HandBack::default(),
        };
        office.conform(roster, me);
        office
    }

    pub fn conform(&mut self, roster: &Roster, me: NodeId) {
        self.mirrors.retain(|&node, _| roster.names(node));
        for node in roster.nodes().filter(|&node| node != me) {
            let mirror = self.mirrors.entry(node).or_default();
            (mirror.votes, mirror.kept_up) = (roster.voters.contains(&node), false);
        }
        self.quorum = roster.voters.len() / 2 + 1;
        self.needed = self.quorum - usize::from(roster.voters.contains(&me));
    }

    /// Whether the others could elect a leader without this copy.
    pub fn has_successor(&self) -> bool {
        let staying = self.voters().filter(|mirror| !mirror.is_lost() && !mirror.retiring);
        staying.count() >= self.quorum
    }

    fn voters(&self) -> impl Iterator<Item = &Mirror> {
        self.mirrors.values().filter(|mirror| mirror.votes)
    }

    fn is_cut_off(&self) -> bool {
        // The first answers take a whole round trip, however long that is.
        let patience = if self.serving { PATIENCE_TICKS } else { 2 * PATIENCE_TICKS };
        self.voters().filter(|mirror| mirror.silent_ticks < patience).count() < self.needed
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
    pub(super) fn propose(&mut self, now: Time) {
        if self.proposal_due() <= now
            && let Some(office) = &mut self.office
        {
            office.last_proposed = now;
            self.append_batch();
        }
    }

    /// When the open batch may be proposed, unless an entry settles first.
    pub(super) fn proposal_due(&self) -> Time {
        let Some(office) = &self.office else { return Time::NEVER };
        match (self.overlay.batch_bytes(), office.unsettled.len()) {
            (0, _) | (..FULL_BATCH_BYTES, ENTRIES_IN_FLIGHT..) | (_, FULL_ENTRIES_IN_FLIGHT..) => {
                Time::NEVER
            }
            (..SMALL_BATCH_BYTES, 1..) => office.last_proposed + SMALL_BATCH_SPACING,
            _ => Time(0),
        }
    }

    pub(super) fn append_batch(&mut self) {
        let Some(office) = &mut self.office else { return };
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
        if office.needed == 0 {
            office.checked_round = round;
        } else if round > office.sent_round
            && office.asked_round <= office.checked_round
            && self.overlay.batch_bytes() == 0
        {
            (office.sent_round, office.asked_round) = (round, round);
            self.tell_all(&Body::Check { round });
        }
    }

    pub(super) fn handle_checked(&mut self, from: NodeId, round: u64) {
        let Some(office) = self.office.as_mut().filter(|it| round <= it.asked_round) else {
            return;
        };
        let Some(mirror) = office.mirrors.get_mut(&from) else { return };
        mirror.checked_round = mirror.checked_round.max(round);
        let backers = office.voters().filter(|mirror| mirror.checked_round >= round).count();
        if backers >= office.needed || !Rule::CheckNeedsMajority.kept() {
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
        for node in self.mirror_nodes() {
            if self.mirror(node).is_some_and(|mirror| mirror.silent_ticks == ABSENCE_TICKS) {
                self.forget_mirror(node);
            }
            self.tick_refill(node);
        }
        self.note_who_keeps_up();
        self.tick_hand_back();
    }

    fn note_who_keeps_up(&mut self) {
        let (end, roster) = (self.end().index, self.roster().at.index);
        let Some(office) = &mut self.office else { return };
        // Level with the log as of the last tick, or with what is committed if round trips are long.
        let last_end = std::mem::replace(&mut office.last_end, end);
        let level = last_end.min(self.raft.raft_log.committed).max(roster).max(1);
        for (&node, mirror) in &mut office.mirrors {
            let progress = self.raft.prs().get(codec::id(node));
            mirror.kept_up = progress.is_some_and(|progress| progress.matched >= level);
        }
    }

    pub(super) fn mirror_nodes(&self) -> Vec<NodeId> {
        self.office.iter().flat_map(|office| office.mirrors.keys().copied()).collect()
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
        (mirror.refill, mirror.retiring, mirror.kept_up) = (None, false, false);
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
