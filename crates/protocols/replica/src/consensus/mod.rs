//! The adapter for the `raft` crate, which decides who leads and what is committed. No other module
//! names that crate, and this one speaks only in Tessel's own types.
//!
//! The crate is pinned to 0.7.0, because Tessel goes beyond its contract in the places below. Each has
//! a test with its number in `tests`, so read this list and run them before any change of version.
//!
//! 1. **No `RawNode` and no `Ready`.** The adapter takes unstable entries and messages straight from
//!    `Raft`, and marks the entries stable before they are flushed. A leader must count its own disk
//!    only after [`Consensus::note_flushed`]. `writer` holds back the messages that speak for a disk.
//! 2. **A configuration is in force once it is appended,** as in Ongaro's thesis. The crate documents
//!    that for applied entries only, and hides `apply_conf_change`. It takes our configurations for
//!    ordinary entries, so `configuration` supplies the guards.
//! 3. **Raft is started and restored as its group's only member,** and is then told the real
//!    configuration, which need not name this replica.
//! 4. **Raft's timers never run,** because they use a thread's randomness. `election` writes
//!    `election_elapsed`, which Raft then reads only for a leader's lease.
//! 5. **A learner may stand.** The crate's timer forbids that, but `MsgHup` omits the check.
//! 6. **The adapter writes `vote`,** so that a replica casts no vote in a term that it has only heard
//!    of.
//! 7. **The adapter replaces a follower's `Progress`** when the follower restarts. Raft assumes that
//!    no log ever shrinks, and would never send the lost entries again.
//! 8. **The adapter ends a probe** on an answer that brings no news, which Raft does not.
//! 9. **The adapter edits Raft's outbox,** to drop messages and to queue an empty append.
//! 10. **A window of no appends holds entries back** from a spare.
//! 11. **Snapshots travel outside Raft.** The storage never has one, and the adapter moves the
//!     follower's `Progress` into and out of its snapshot state.
//! 12. **The adapter takes a vote back** from a candidate's tally, when the voter has restarted.
//!
//! Three more traps are avoided. `batch_append` is off, since replicas have been seen to commit
//! different entries with it. Raft's read index is not used, since it drops early requests silently.
//! And `protobuf`, which overflows its stack on crafted input, never parses anything (see `messages`).

mod messages;
mod storage;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use raft::eraftpb::{self, ConfChangeSingle, ConfChangeType, ConfChangeV2, MessageType};
use raft::{ProgressState, Raft, StateRole};
use tessel_wire::log::{Ballot, Configuration, Entry, Point};
use tessel_wire::replica::Body;
use tessel_wire::{NodeId, Term};

use self::messages::{id, node};
use self::storage::Store;
use super::election::LEADER_LEASE_TICKS;
use super::fanout::APPENDS_IN_FLIGHT;
use super::log::Log;

/// One replica's member of its Raft group.
pub struct Consensus {
    raft: Raft<Store>,
}

/// A replica's part in its term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stance {
    Follower,
    PreCandidate,
    Candidate,
    Leader,
}

/// What a leader knows of one replica's log.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// The last entry that the replica is known to have flushed.
    pub matched: u64,
    /// The next entry to send it.
    pub next: u64,
    pub sending: Sending,
    /// Whether Raft would send it nothing now.
    pub is_paused: bool,
}

/// How a leader is bringing a follower up to date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sending {
    /// One append at a time, until it finds where their logs agree.
    Probes,
    Entries,
    /// A snapshot that ends at this index.
    Snapshot(u64),
}

impl Consensus {
    /// Starts as a follower. Call [`Self::set_configuration`] next.
    pub fn new(me: NodeId, ballot: Ballot, log: Log, message_bytes: usize) -> Self {
        let config = raft::Config {
            id: id(me),
            heartbeat_tick: 1,
            election_tick: LEADER_LEASE_TICKS,
            max_election_tick: LEADER_LEASE_TICKS + 1,
            pre_vote: true,
            check_quorum: true,
            // Followers learn what is committed from the next append or heartbeat.
            skip_bcast_commit: true,
            batch_append: false,
            max_size_per_msg: message_bytes as u64,
            max_inflight_msgs: APPENDS_IN_FLIGHT,
            ..raft::Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let raft = Raft::new(&config, Store { me, ballot_at_start: ballot, log }, &logger);
        Self { raft: raft.expect("the configuration is valid") }
    }

    #[cfg(test)]
    pub fn set_message_bytes(&mut self, bytes: usize) {
        self.raft.max_msg_size = bytes as u64;
    }

    /// Takes in another replica's message, unless it is none of Raft's.
    pub fn step(&mut self, from: NodeId, term: Term, body: Body) {
        if let Some(message) = messages::to_raft(from, self.raft.store().me, term, body) {
            self.raft.step(message).expect("Raft refuses only proposals");
        }
    }

    /// Empties the outbox. Each message comes with its receiver and its term.
    pub fn take_messages(&mut self) -> impl Iterator<Item = (NodeId, Term, Body)> + use<> {
        let outbox = std::mem::take(&mut self.raft.msgs).into_iter();
        outbox.map(|raw| (NodeId(raw.to as u32), Term(raw.term), messages::from_raft(&raw)))
    }

    /// Drops the messages in the outbox whose receivers are not `kept`.
    pub fn retain_messages(&mut self, kept: impl Fn(NodeId) -> bool) {
        self.raft.msgs.retain(|message| kept(NodeId(message.to as u32)));
    }

    /// Puts `configuration` in force at once.
    pub fn set_configuration(&mut self, configuration: &Configuration) {
        let tracked = self.raft.prs().iter().filter_map(|(&id, _)| node(id));
        let leavers: Vec<_> = tracked.filter(|&node| !configuration.names(node)).collect();
        for (nodes, change_type) in [
            (&configuration.voters, ConfChangeType::AddNode),
            (&configuration.learners, ConfChangeType::AddLearnerNode),
            (&leavers, ConfChangeType::RemoveNode),
        ] {
            for &node in nodes {
                let one = ConfChangeSingle { change_type, node_id: id(node), ..Default::default() };
                let change = ConfChangeV2 { changes: vec![one].into(), ..Default::default() };
                self.raft.apply_conf_change(&change).expect("a configuration has a voter");
            }
        }
    }
}

/// Elections.
impl Consensus {
    pub fn term(&self) -> Term {
        Term(self.raft.term)
    }

    pub fn ballot(&self) -> Ballot {
        Ballot { term: self.term(), vote: node(self.raft.vote) }
    }

    pub fn leader(&self) -> Option<NodeId> {
        node(self.raft.leader_id)
    }

    pub fn stance(&self) -> Stance {
        match self.raft.state {
            StateRole::Follower => Stance::Follower,
            StateRole::PreCandidate => Stance::PreCandidate,
            StateRole::Candidate => Stance::Candidate,
            StateRole::Leader => Stance::Leader,
        }
    }

    pub fn is_voter(&self) -> bool {
        self.raft.promotable()
    }

    /// The ticks since this replica last heard from a leader, voted or stood.
    pub fn silent_ticks(&self) -> usize {
        self.raft.election_elapsed
    }

    pub fn set_silent_ticks(&mut self, ticks: usize) {
        self.raft.election_elapsed = ticks;
    }

    /// Polls the others, and stands if a majority would vote for this replica.
    pub fn campaign(&mut self) {
        let hup = eraftpb::Message { msg_type: MessageType::MsgHup, ..Default::default() };
        self.raft.step(hup).expect("Raft refuses only proposals");
    }

    /// Stops counting the vote that `node` may have given this candidate.
    pub fn forget_vote(&mut self, node: NodeId) {
        let tracker = self.raft.mut_prs();
        let mut votes = tracker.votes().clone();
        votes.remove(&id(node));
        tracker.reset_votes();
        votes.into_iter().for_each(|(voter, vote)| tracker.record_vote(voter, vote));
    }

    /// Stops leading, and stays in the term.
    pub fn resign(&mut self) {
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
    }

    /// Follows no one in `term`, and casts no vote in it. The replica may have voted in that term and
    /// forgotten it. A vote for itself, in a race that it is not running, can elect no one.
    pub fn abstain(&mut self, term: Term) {
        self.raft.become_follower(term.0, raft::INVALID_ID);
        self.raft.vote = self.raft.id;
    }
}

/// This replica's own log.
impl Consensus {
    /// The entries that have been handed to the disk.
    pub fn log(&self) -> &Log {
        &self.raft.store().log
    }

    /// See [`Log::let_stand_in`]. Call [`Self::set_configuration`] next.
    pub fn let_stand_in(&mut self, nodes: &BTreeSet<NodeId>) {
        self.raft.mut_store().log.let_stand_in(nodes);
    }

    /// See [`Log::trim`].
    pub fn trim(&mut self, through: u64, bytes: usize) {
        self.raft.mut_store().log.trim(through, bytes);
    }

    /// The last entry, whether or not the disk has been handed it.
    pub fn end(&self) -> Point {
        match self.raft.raft_log.unstable_entries().last() {
            Some(last) => Point { term: Term(last.term), index: last.index },
            None => self.log().end(),
        }
    }

    /// The term of the base, or of an entry that is still in memory, flushed or not.
    pub fn term_at(&self, index: u64) -> Option<Term> {
        self.raft.raft_log.term(index).ok().filter(|&term| term > 0).map(Term)
    }

    pub fn committed(&self) -> u64 {
        self.raft.raft_log.committed
    }

    pub fn flushed(&self) -> u64 {
        self.raft.raft_log.persisted
    }

    pub fn applied(&self) -> u64 {
        self.raft.raft_log.applied
    }

    /// Whether an entry that is committed, and flushed here, is yet to be applied.
    pub fn has_backlog(&self) -> bool {
        self.raft.raft_log.has_next_entries()
    }

    pub fn has_unwritten(&self) -> bool {
        !self.raft.raft_log.unstable_entries().is_empty()
    }

    /// Moves the new entries into the [log](Self::log), and returns them for the disk.
    pub fn take_unwritten(&mut self) -> Vec<Entry> {
        let log = &mut self.raft.raft_log;
        let entries = Vec::from_iter(log.unstable_entries().iter().map(messages::entry_from_raft));
        if let Some(last) = entries.last() {
            log.stable_entries(last.point.index, last.point.term.0);
            log.store.log.append(&entries);
        }
        entries
    }

    pub fn note_flushed(&mut self, end: Point) {
        self.raft.on_persist_entries(end.index, end.term.0);
    }

    pub fn note_applied(&mut self, index: u64) {
        self.raft.commit_apply(index);
        self.raft.mut_store().log.note_applied(index);
    }

    /// Goes on from a saved snapshot at `point`, unless the log has reached it by other means. Returns
    /// whether it did, and then [`Self::set_configuration`] must be called next.
    pub fn restore(&mut self, point: Point, configuration: Option<&Configuration>) -> bool {
        let is_restored = self.raft.restore(self.raft.store().describe(point));
        if is_restored {
            self.raft.mut_store().log.restart(point, configuration);
            self.raft.raft_log.stable_snap(point.index);
            self.raft.on_persist_snap(point.index);
            self.raft.commit_apply(point.index);
        }
        is_restored
    }
}

/// A leader and its followers. Each `node` must be in the configuration.
impl Consensus {
    /// Appends an entry, and sends it to each follower whose window has room. Returns its index.
    pub fn propose(&mut self, data: Vec<u8>) -> u64 {
        let entry = eraftpb::Entry { data: data.into(), ..Default::default() };
        assert!(self.raft.append_entry(&mut [entry]), "Raft has no limit on uncommitted entries");
        self.raft.bcast_append();
        self.raft.raft_log.last_index()
    }

    pub fn progress(&self, node: NodeId) -> Progress {
        let progress = self.raft.prs().get(id(node)).expect("Raft tracks every replica");
        let sending = match progress.state {
            ProgressState::Probe => Sending::Probes,
            ProgressState::Replicate => Sending::Entries,
            ProgressState::Snapshot => Sending::Snapshot(progress.pending_snapshot),
        };
        let (matched, next) = (progress.matched, progress.next_idx);
        Progress { matched, next, sending, is_paused: progress.is_paused() }
    }

    /// Sends `node` its next entries, if its window has room.
    pub fn send_append(&mut self, node: NodeId) {
        self.raft.send_append(id(node));
    }

    /// Sends `node` an append of no entries, behind those that are still in the outbox.
    pub fn send_empty_append(&mut self, node: NodeId, after: u64) {
        let Ok(term) = self.raft.raft_log.term(after) else { return };
        let after = Point { term: Term(term), index: after };
        let empty = Body::Append { after, entries: Vec::new(), commit: self.committed() };
        self.raft.msgs.extend(messages::to_raft(self.raft.store().me, node, self.term(), empty));
    }

    /// Sets how many appends to `node` may be unacknowledged.
    pub fn set_window(&mut self, node: NodeId, appends: usize) {
        self.raft.adjust_max_inflight_msgs(id(node), appends);
    }

    /// Forgets all that is known of the log of `node`, as at the start of the term.
    pub fn forget(&mut self, node: NodeId) {
        *self.progress_mut(node) = raft::Progress::new(self.end().index + 1, APPENDS_IN_FLIGHT);
    }

    /// Stops probing `node`. The entries through `sent` count as being on their way, if it is given.
    pub fn end_probe(&mut self, node: NodeId, sent: Option<u64>) {
        let progress = self.progress_mut(node);
        progress.become_replicate();
        sent.into_iter().for_each(|index| progress.optimistic_update(index));
    }

    /// Sends `node` no entry while it is being sent a snapshot that ends at `index`.
    pub fn begin_snapshot(&mut self, node: NodeId, index: u64) {
        self.progress_mut(node).become_snapshot(index);
    }

    /// Goes on with the entries after the snapshot that `node` has installed.
    pub fn end_snapshot(&mut self, node: NodeId) {
        self.progress_mut(node).become_probe();
        self.send_append(node);
    }

    fn progress_mut(&mut self, node: NodeId) -> &mut raft::Progress {
        self.raft.mut_prs().get_mut(id(node)).expect("Raft tracks every replica")
    }
}
