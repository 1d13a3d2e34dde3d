//! Holds each reply until no crash or failover can make it false.
//!
//! Most replies wait until the mutations before them are durable. Some replies rest on what the
//! leader has *not* seen, such as "no newer version" or "no record". A deposed leader may have
//! missed things, so those replies also wait for a read index round (Raft's check that a leader
//! still leads) that began after the reply was made.

use std::collections::VecDeque;

use tessel_state::Position;
use tessel_wire::host::{Reply, Vote};
use tessel_wire::{Refusal, TxId};

use crate::Step;
use crate::request::Asker;
use crate::rules;

type Addressed = (Asker, Reply);

#[derive(Clone, Debug, Default)]
pub struct Outbox {
    ready: Vec<Addressed>,
    for_disk: VecDeque<(Position, Addressed)>,
    for_read_index: VecDeque<(u64, Position, Addressed)>,
    aborts: VecDeque<(u64, TxId)>,
    /// The last read index round that was started.
    round: u64,
    wants_round: bool,
}

impl Outbox {
    pub(super) fn new(round: u64) -> Self {
        Self { round, ..Self::default() }
    }

    /// How many replies are held.
    pub(super) fn len(&self) -> usize {
        self.for_disk.len() + self.for_read_index.len()
    }

    /// Whether the outbox holds bare acknowledgements, and nothing else.
    pub(super) fn only_acknowledges(&self) -> bool {
        let for_disk = self.for_disk.iter().rev().map(|(_, it)| it);
        let for_read_index = self.for_read_index.iter().map(|(.., it)| it);
        let mut held = for_disk.chain(for_read_index).peekable();
        self.aborts.is_empty()
            && held.peek().is_some()
            && held.all(|(_, reply)| *reply == Reply::Done)
    }

    /// Sends a reply that no crash or failover can make false.
    pub fn now(&mut self, asker: Asker, reply: Reply) {
        assert!(
            !matches!(
                reply,
                Reply::Vote(Vote::Committed(_) | Vote::Absent | Vote::PerhapsForgotten)
            ) || !rules::VoteWaitsForDisk.kept(),
            "a vote that reports a logged outcome waits for the disk"
        );
        self.ready.push((asker, reply));
    }

    /// Sends the reply once everything logged so far is durable.
    pub fn when_durable(&mut self, asker: Asker, reply: Reply, step: &Step) {
        let head = step.speculative.head();
        assert!(
            self.for_disk.back().is_none_or(|it| it.0 <= head),
            "replies wait in the log's order"
        );
        self.for_disk.push_back((head, (asker, reply)));
    }

    /// Sends the reply once `position` is durable, and a read index round that begins after this
    /// call has succeeded.
    pub(super) fn after_read_index(&mut self, asker: Asker, reply: Reply, position: Position) {
        self.wants_round = true;
        self.for_read_index.push_back((self.round + 1, position, (asker, reply)));
    }

    pub(super) fn abort_after_read_index(&mut self, id: TxId) {
        self.wants_round = true;
        self.aborts.push_back((self.round + 1, id));
    }

    pub(super) fn take_abort(&mut self, confirmed: u64) -> Option<TxId> {
        self.aborts.pop_front_if(|(round, _)| *round <= confirmed).map(|(_, id)| id)
    }

    /// Returns the number of a new read index round, if anything is waiting for one.
    pub fn start_read_index(&mut self) -> Option<u64> {
        std::mem::take(&mut self.wants_round).then(|| {
            self.round += 1;
            self.round
        })
    }

    pub(super) fn release(&mut self, durable: Position, confirmed: u64) {
        while let Some((_, reply)) = self.for_disk.pop_front_if(|(at, _)| *at <= durable) {
            self.ready.push(reply);
        }
        let is_over =
            |(round, at, _): &mut (u64, Position, Addressed)| *round <= confirmed && *at <= durable;
        while let Some((_, _, reply)) = self.for_read_index.pop_front_if(is_over) {
            self.ready.push(reply);
        }
    }

    /// Replaces every held reply with `Unknown`, because the next leader may or may not commit the
    /// mutations that it was waiting for.
    pub(super) fn give_up(&mut self, owed_a_yes: impl Iterator<Item = Asker>) {
        let for_disk = self.for_disk.drain(..).map(|(_, (asker, _))| asker);
        let for_read_index = self.for_read_index.drain(..).map(|(.., (asker, _))| asker);
        let reply = match rules::DeposedSaysUnknown.kept() {
            true => Reply::Unknown,
            false => Reply::Vote(Vote::No(Refusal::Conflict)),
        };
        let askers = for_disk.chain(for_read_index).chain(owed_a_yes);
        self.ready.extend(askers.map(|asker| (asker, reply.clone())));
    }

    pub(super) fn drain(&mut self) -> impl Iterator<Item = Addressed> {
        self.ready.drain(..)
    }
}
