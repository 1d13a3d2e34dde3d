//! A replica's side of its disk.
//!
//! A vote, a request for votes, and the answer to an append each make a claim about the disk. So
//! each waits until everything written before it is flushed. Nothing else waits: a leader's entries
//! go to its followers while its own flush runs, and Raft counts the leader only once that flush is
//! done. Two followers can therefore commit an entry without the leader.
//!
//! Snapshots are of committed states, and each is later than the one before.

use std::collections::VecDeque;

use tessel_io::Effect;
use tessel_io::disk::{DiskJob, Snapshot};
use tessel_state::TimerClock;
use tessel_wire::NodeId;
use tessel_wire::log::{Ballot, Point, Record};
use tessel_wire::replica::{Body, ElectionKind, Message};

use super::Replica;
use super::log::Log;
use crate::rules;

/// With this many answers waiting for its disk, a follower drops appends.
const HELD_LIMIT: usize = 64;

/// See the [module](self).
pub struct Writer {
    /// The records for the next append.
    records: Vec<Record>,
    /// The last term and vote that were written.
    ballot: Ballot,
    /// The number of the last append.
    issued: u64,
    /// The unflushed appends, and where each left the end of the log.
    unflushed: VecDeque<(u64, Point)>,
    /// The ticks since the disk last finished an append, while it has any to finish.
    stalled_ticks: usize,
    /// The messages that wait for the disk. Each is sent when the append with its number is
    /// flushed.
    held: VecDeque<(u64, NodeId, Message)>,
    /// The newest snapshot given to the disk, and the newest that it has saved.
    saving: Point,
    saved: Point,
}

impl Writer {
    pub fn new(ballot: Ballot, log: &Log) -> Self {
        // A crash just after a leader's snapshot was saved leaves records that disagree with it.
        // Unless they are cut off, the next start would discard whatever is logged after them.
        let bare = !log.is_blank() && log.end() == log.base();
        Self {
            records: bare.then_some(Record::Restart(log.base())).into_iter().collect(),
            ballot,
            issued: 0,
            unflushed: VecDeque::new(),
            stalled_ticks: 0,
            held: VecDeque::new(),
            saving: log.base(),
            saved: log.base(),
        }
    }

    pub fn tick(&mut self) {
        self.stalled_ticks += usize::from(!self.unflushed.is_empty());
    }

    pub fn stalled_ticks(&self) -> usize {
        self.stalled_ticks
    }

    pub fn is_swamped(&self) -> bool {
        self.held.len() >= HELD_LIMIT
    }

    /// Whether the snapshot on the disk is of the entry at `index`, and no other is on its way.
    pub fn has_saved(&self, index: u64) -> bool {
        self.saving == self.saved && self.saved.index == index
    }

    /// Notes that the log continues from the snapshot at `point`, which is saved.
    pub fn restart(&mut self, point: Point) {
        self.records.push(Record::Restart(point));
    }
}

fn speaks_for_disk(body: &Body) -> bool {
    match body {
        Body::Appended { .. } | Body::Mismatch { .. } => true,
        Body::RequestVote { kind, .. } => *kind != ElectionKind::PreVote,
        Body::Vote { binding, .. } => *binding,
        _ => false,
    }
}

impl Replica {
    /// Hands the disk whatever Raft has changed, as one append.
    pub(super) fn write(&mut self) {
        let ballot = self.consensus.ballot();
        if std::mem::replace(&mut self.writer.ballot, ballot) != ballot {
            self.writer.records.push(Record::Ballot(ballot));
        }
        let entries = self.consensus.take_unwritten();
        if !entries.is_empty() {
            self.writer.records.push(Record::Entries(entries));
        }
        self.writer.records.extend(self.timekeeper.take_record(!self.writer.records.is_empty()));
        if !self.writer.records.is_empty() {
            self.writer.issued += 1;
            let (number, records) = (self.writer.issued, std::mem::take(&mut self.writer.records));
            self.writer.unflushed.push_back((number, self.consensus.log().end()));
            self.outbox.push(Effect::Disk(DiskJob::Append { host: self.host, number, records }));
        }
        self.apply_configuration();
    }

    /// Sends Raft's messages, or holds them until the flush. Call [`Self::write`] first.
    pub(super) fn dispatch(&mut self) {
        for (to, term, body) in self.consensus.take_messages() {
            let waits = speaks_for_disk(&body) && rules::AckWaitsForDisk.kept();
            let body = if term == self.term() { self.shorten(to, body) } else { body };
            let Some(message) = self.peers.seal(to, term, body) else { continue };
            if waits && !self.writer.unflushed.is_empty() {
                // The empty appends that queued behind a large one all get the same answer.
                let held = (self.writer.issued, to, message);
                if self.writer.held.back() != Some(&held) {
                    self.writer.held.push_back(held);
                }
            } else {
                self.send(to, message);
            }
        }
    }

    pub(super) fn handle_flushed(&mut self, number: u64) {
        self.writer.stalled_ticks = 0;
        while let Some((_, end)) = self.writer.unflushed.pop_front_if(|job| job.0 <= number) {
            self.consensus.note_flushed(end);
        }
        while let Some((_, to, message)) = self.writer.held.pop_front_if(|held| held.0 <= number) {
            self.send(to, message);
        }
    }

    /// Whether the disk has yet to finish an append.
    pub fn awaits_flush(&self) -> bool {
        !self.writer.unflushed.is_empty()
    }

    /// Logs the ballot again, which shows whether the disk works, if other replicas count on this one.
    /// Returns whether it did.
    pub fn probe_disk(&mut self) -> bool {
        let is_counted_on = self.is_rebuilt() && self.has_peers();
        self.writer.records.extend(is_counted_on.then_some(Record::Ballot(self.writer.ballot)));
        is_counted_on
    }

    /// Whether the disk has all that Raft has.
    pub(super) fn is_flushed(&self) -> bool {
        self.writer.unflushed.is_empty()
            && self.writer.records.is_empty()
            && self.writer.ballot == self.consensus.ballot()
            && !self.consensus.has_unwritten()
    }

    /// Frees this replica's entries from the oldest part of the node's log, which the disk wants to
    /// drop.
    ///
    /// A snapshot covers the entries that are applied. A stalled replica cannot apply the rest, and
    /// would keep all that the node's other replicas log meanwhile. So it logs those entries again.
    pub(super) fn free_old_log(&mut self) {
        let (saved, applied) = (self.writer.saved, self.consensus.applied());
        if self.writer.saving != saved {
            return;
        }
        if applied > saved.index {
            self.save(self.applied_snapshot());
        } else if applied == saved.index && self.stall.is_stalled() && self.is_flushed() {
            let log = self.consensus.log();
            let entries = (applied + 1..=log.end().index).map(|index| log.entry(index).clone());
            self.writer.records.push(Record::Rewrite(saved, entries.collect()));
        }
    }

    pub(super) fn save(&mut self, snapshot: Snapshot) {
        assert!(snapshot.point.index > self.writer.saving.index, "snapshots only move forward");
        self.writer.saving = snapshot.point;
        self.speculative.chores().freed_bytes = 0;
        self.outbox.push(Effect::Disk(DiskJob::Snapshot(self.host, snapshot.into())));
    }

    pub(super) fn handle_saved(&mut self, point: Point) {
        self.writer.saved = point;
        let state = self.speculative.state();
        if state.awaits(TimerClock::Delays, state.time().delays_us) {
            self.timekeeper.forget_record();
        }
        self.install_if_awaited(point);
    }

    /// The snapshot is dropped if another will follow, since that may be smaller. Otherwise it is tried again.
    pub(super) fn handle_unsaved(&mut self, point: Point) {
        if self.writer.saving == point {
            self.writer.saving = self.writer.saved;
            if self.is_installing() {
                self.give_up_snapshot();
            }
            self.awaited_snapshot().into_iter().for_each(|snapshot| self.save(snapshot));
        }
    }

    pub(super) fn applied_snapshot(&self) -> Snapshot {
        let point = self.consensus.log().point(self.consensus.applied());
        Snapshot { point, state: self.speculative.settled_state() }
    }
}
