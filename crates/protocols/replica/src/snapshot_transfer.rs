//! Streams a snapshot to a replica that is blank, or further behind than the leader's log reaches.
//!
//! The leader reads from a clone of its state and encodes a chunk only when the window has room, so
//! commits go on meanwhile. The receiver builds a state beside its own, saves it, and only then
//! switches to it and restarts its log. It counts the last chunk as received after that, so the
//! leader's usual resending covers the whole exchange. A receiver that has no memory for both states
//! [shelves](super::shelving) its own.

use std::collections::{BTreeMap, VecDeque};
use std::iter::Peekable;

use tessel_io::disk::Snapshot;
use tessel_state::{SpeculativeState, State};
use tessel_wire::log::{Mutation, Point};
use tessel_wire::replica::{Body, Chunk};
use tessel_wire::{NodeId, Term, frame};

use super::consensus::Sending;
use super::shelving::Shelf;
use super::{Replica, codec};
use crate::timing::{LONGEST_RESEND_TICKS, RESEND_TICKS};

/// The most chunks that may be sent and not yet acknowledged.
const WINDOW: usize = 8;

/// The leader's end.
pub struct Outgoing {
    stream: u64,
    point: Point,
    mutations: Peekable<Box<dyn Iterator<Item = Mutation> + Send>>,
    /// How many chunks have been cut.
    cut: u64,
    window: VecDeque<Chunk>,
    stalled_ticks: u32,
}

impl Outgoing {
    fn new(stream: u64, Snapshot { point, state }: Snapshot) -> Self {
        let mutations: Box<dyn Iterator<Item = Mutation> + Send> = Box::new(state.into_mutations());
        Self {
            stream,
            point,
            mutations: mutations.peekable(),
            cut: 0,
            window: VecDeque::new(),
            stalled_ticks: 0,
        }
    }

    /// The next chunk, if there is one and the window has room.
    fn cut(&mut self, bytes: usize) -> Option<Chunk> {
        if self.window.len() >= WINDOW || self.mutations.peek().is_none() {
            return None;
        }
        let (mut count, mut encoded) = (0_usize, Vec::new());
        while let Some(mutation) = self.mutations.next_if(|_| encoded.len() < bytes) {
            frame::encode_into(&mutation, &mut encoded);
            count += 1;
        }
        let data = [frame::encode(&count), encoded].concat().into();
        let last = self.mutations.peek().is_none();
        let chunk = Chunk { stream: self.stream, point: self.point, number: self.cut, last, data };
        self.cut += 1;
        self.window.push_back(chunk.clone());
        Some(chunk)
    }

    /// Whether to start again for a receiver that has only so many chunks, and so has dropped some. The pause
    /// grows with the snapshot, since the next may not fit either.
    fn is_given_up(&self, chunks: u64) -> bool {
        self.window.front().is_some_and(|oldest| chunks < oldest.number)
            && u64::from(self.stalled_ticks) >= u64::from(LONGEST_RESEND_TICKS) + self.cut
    }

    /// The chunks to send again at this tick.
    fn tick(&mut self) -> Vec<Chunk> {
        self.stalled_ticks += 1;
        let gap = self.stalled_ticks.next_power_of_two().clamp(RESEND_TICKS, LONGEST_RESEND_TICKS);
        let due = self.stalled_ticks.is_multiple_of(gap);
        if due { self.window.iter().cloned().collect() } else { Vec::new() }
    }
}

/// The receiver's end.
pub struct Incoming {
    leader: NodeId,
    /// The leader's term, and its number for the stream.
    id: (Term, u64),
    point: Point,
    /// How many chunks are in `state`.
    chunks: u64,
    /// The chunks that arrived out of order.
    early: BTreeMap<u64, Chunk>,
    state: State,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Building,
    Saving,
    Done,
}

impl Incoming {
    /// Returns whether `chunk` completed the state.
    fn add(&mut self, chunk: Chunk) -> bool {
        let window = self.chunks..self.chunks + WINDOW as u64;
        if self.phase == Phase::Building && window.contains(&chunk.number) {
            self.early.insert(chunk.number, chunk);
        }
        while let Some(chunk) = self.early.remove(&self.chunks) {
            let Ok(mutations) = frame::decode::<Vec<Mutation>>(&chunk.data) else { break };
            mutations.into_iter().for_each(|it| self.state.apply_without_recount(it));
            self.chunks += 1;
            if chunk.last {
                self.early.clear();
                return true;
            }
        }
        false
    }
}

impl Replica {
    pub(super) fn send_snapshot_if_needed(&mut self, node: NodeId) {
        let progress = self.consensus.progress(node);
        if matches!(progress.sending, Sending::Snapshot(_)) || !self.may_send_snapshot(node) {
            return;
        }
        let log = self.consensus.log();
        let out_of_reach = progress.next <= log.base().index;
        let snapshot = out_of_reach.then(|| self.applied_snapshot());
        if let Some(Snapshot { point, .. }) = &snapshot {
            tracing::info!(host = %self.host, %node, index = point.index, "sending a snapshot");
            self.consensus.begin_snapshot(node, point.index);
        }
        let Some(leader_state) = &mut self.leader_state else { return };
        let Some(follower) = leader_state.followers.get_mut(&node) else { return };
        follower.snapshot_transfer = snapshot.map(|snapshot| {
            (leader_state.streams, follower.snapshot_bytes) = (leader_state.streams + 1, 0);
            follower.pace.note_snapshot();
            Outgoing::new(leader_state.streams, snapshot)
        });
        self.fill_window(node);
    }

    pub(super) fn tick_snapshot_transfer(&mut self, node: NodeId) {
        for chunk in self.outgoing(node).map(Outgoing::tick).unwrap_or_default() {
            self.tell(node, Body::Chunk(chunk));
        }
    }

    pub(super) fn handle_received(&mut self, from: NodeId, stream: u64, chunks: u64) {
        self.heard_from_follower(from);
        let Some(snapshot_transfer) =
            self.outgoing(from).filter(|snapshot_transfer| snapshot_transfer.stream == stream)
        else {
            return;
        };
        if snapshot_transfer.is_given_up(chunks) {
            return self.forget_follower(from);
        } else if chunks == 0 && snapshot_transfer.cut > 2 * WINDOW as u64 {
            // It will be given up, so no entries are kept for it meanwhile.
            return self.follower(from).into_iter().for_each(|it| it.snapshot_bytes = 0);
        }
        let mut installed = false;
        while let Some(chunk) = snapshot_transfer.window.pop_front_if(|chunk| chunk.number < chunks)
        {
            (snapshot_transfer.stalled_ticks, installed) = (0, chunk.last);
        }
        if installed {
            self.consensus.end_snapshot(from);
            self.send_snapshot_if_needed(from);
        } else {
            self.fill_window(from);
        }
    }

    fn fill_window(&mut self, node: NodeId) {
        let bytes = self.sizes.message_bytes;
        while let Some(chunk) =
            self.outgoing(node).and_then(|snapshot_transfer| snapshot_transfer.cut(bytes))
        {
            self.follower(node).into_iter().for_each(|it| it.snapshot_bytes += chunk.data.len());
            self.tell(node, Body::Chunk(chunk));
        }
    }

    /// How much more of the log to keep in memory, for followers that will go on from a snapshot.
    ///
    /// A follower can catch up at all only if its link and its disk are each faster than the log grows.
    /// Then less than the snapshot's size is logged while it travels, and again while it is saved. Any
    /// fixed allowance would run out for some size of snapshot, and the transfer would repeat for ever.
    pub(super) fn kept_for_snapshots(&self) -> usize {
        let followers =
            self.leader_state.iter().flat_map(|leader_state| leader_state.followers.values());
        2 * followers.map(|follower| follower.snapshot_bytes).max().unwrap_or(0)
    }

    /// How many chunks of the latest snapshot this replica has taken in.
    pub(super) fn chunks_received(&self) -> u64 {
        self.incoming.as_ref().map_or(0, |incoming| incoming.chunks)
    }

    fn outgoing(&mut self, node: NodeId) -> Option<&mut Outgoing> {
        self.follower(node)?.snapshot_transfer.as_mut()
    }

    pub(super) fn handle_chunk(&mut self, from: NodeId, chunk: Chunk) {
        if self.leader() != Some(from) || self.is_installing() {
            return;
        }
        // A chunk shows that the leader is alive as well as a heartbeat does.
        self.consensus.set_silent_ticks(0);
        let (id, point) = ((self.term(), chunk.stream), chunk.point);
        self.incoming.take_if(|incoming| incoming.id < id);
        if !self.make_room_for(point) {
            return;
        }
        let incoming = self.incoming.get_or_insert_with(|| Incoming {
            leader: from,
            id,
            point,
            chunks: 0,
            early: BTreeMap::new(),
            state: State::default(),
            phase: Phase::Building,
        });
        if (incoming.id, incoming.point) != (id, point) {
            return;
        }
        if incoming.add(chunk) {
            if point.index > self.consensus.committed() {
                incoming.phase = Phase::Saving;
                let state = incoming.state.clone();
                return self.save(Snapshot { point, state });
            }
            (incoming.phase, incoming.state) = (Phase::Done, State::default());
        }
        let chunks = incoming.chunks;
        self.tell(from, Body::Received { stream: id.1, chunks });
    }

    /// Gives a blank replica its host's founding snapshot, as if a leader had sent it.
    ///
    /// The replica is then one whose disk dates from the founding, and `rejoin` allows for old
    /// disks. So an order that comes late cannot hide data that another replica has.
    pub fn found(&mut self) {
        if self.consensus.log().is_blank() && self.incoming.is_none() {
            let snapshot = Snapshot::founding(self.host);
            self.incoming = Some(Incoming {
                leader: self.me,
                id: Default::default(),
                point: snapshot.point,
                chunks: 0,
                early: BTreeMap::new(),
                state: snapshot.state.clone(),
                phase: Phase::Saving,
            });
            self.save(snapshot);
        }
    }

    /// Frees what was built of a snapshot whose sender has lost the lead.
    pub(super) fn drop_abandoned_snapshot(&mut self) {
        let term = self.term();
        self.incoming.take_if(|incoming| incoming.id.0 < term && incoming.phase != Phase::Saving);
    }

    /// Drops a leader's snapshot that there is no room for. The leader will notice, and send a later one.
    pub(super) fn give_up_snapshot(&mut self) {
        let me = self.me;
        self.incoming.take_if(|it| it.leader != me && it.phase != Phase::Done);
    }

    pub(super) fn is_receiving_snapshot(&self) -> bool {
        self.incoming.as_ref().is_some_and(|it| it.point.index > self.end().index)
    }

    /// Whether a snapshot is being installed. The replica does not stand for election meanwhile,
    /// because Raft lets only a follower take a snapshot.
    pub(super) fn is_installing(&self) -> bool {
        self.incoming.as_ref().is_some_and(|incoming| incoming.phase == Phase::Saving)
    }

    /// The snapshot that is to be installed once it has been saved.
    pub(super) fn awaited_snapshot(&self) -> Option<Snapshot> {
        let incoming = self.incoming.as_ref().filter(|_| self.is_installing())?;
        Some(Snapshot { point: incoming.point, state: incoming.state.clone() })
    }

    /// Installs the snapshot at `point`, which has just been saved, if the replica was waiting for
    /// it.
    pub(super) fn install_if_awaited(&mut self, point: Point) {
        let awaited = |it: &&mut Incoming| it.phase == Phase::Saving && it.point == point;
        let Some(incoming) = self.incoming.as_mut().filter(awaited) else { return };
        incoming.phase = Phase::Done;
        let state = std::mem::take(&mut incoming.state);
        let (leader, (term, stream), chunks) = (incoming.leader, incoming.id, incoming.chunks);
        if self.consensus.restore(point, state.configuration().filter(|it| codec::is_sound(it))) {
            self.applied_configuration = None;
            self.apply_configuration();
            self.writer.restart(point);
            (self.shelf, self.speculative) = (Shelf::InMemory, SpeculativeState::new(state));
        }
        assert!(!self.is_shelved(), "a snapshot that replaces a shelved state is installed");
        if term == self.term() {
            self.tell(leader, Body::Received { stream, chunks });
        }
    }
}
