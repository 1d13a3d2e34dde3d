//! Replies, held until they are true whatever happens next.
//!
//! Most wait for the mutations before them to be durable. One that rests on what the leader has *not*
//! seen also waits for a lead check that began after it, since a deposed leader may have missed things.

use std::collections::VecDeque;

use tessel_wire::host::{Reply, Vote};
use tessel_wire::{Refusal, TxId};

use super::{Asker, Step};
use crate::rules::Rule;
use crate::state::Position;

#[derive(Clone, Debug)]
pub struct Then {
    pub asker: Asker,
    pub reply: Reply,
}

#[derive(Clone, Debug)]
pub struct Outbox {
    ready: Vec<Then>,
    for_disk: VecDeque<(Position, Then)>,
    for_check: VecDeque<(u64, Position, Then)>,
    aborts: VecDeque<(u64, TxId)>,
    /// The last round of the lead check that was started, and whether another is wanted.
    round: u64,
    wants_check: bool,
}

impl Outbox {
    pub fn new(round: u64) -> Self {
        let (for_disk, for_check, aborts) = Default::default();
        Self { ready: Vec::new(), for_disk, for_check, aborts, round, wants_check: false }
    }

    pub fn len(&self) -> usize {
        self.for_disk.len() + self.for_check.len()
    }

    /// Whether it holds bare acknowledgements, and nothing else.
    pub fn only_acknowledges(&self) -> bool {
        let for_disk = self.for_disk.iter().rev().map(|(_, then)| then);
        let for_check = self.for_check.iter().map(|(.., then)| then);
        let mut held = for_disk.chain(for_check).peekable();
        self.aborts.is_empty()
            && held.peek().is_some()
            && held.all(|then| then.reply == Reply::Done)
    }

    pub fn now(&mut self, asker: Asker, reply: Reply) {
        self.ready.push(Then { asker, reply });
    }

    pub fn when_durable(&mut self, asker: Asker, reply: Reply, step: &Step) {
        self.for_disk.push_back((step.speculative.head(), Then { asker, reply }));
    }

    /// As [`Self::when_durable`], for a reply that may wake a worker.
    pub fn when_shown_is_durable(&mut self, asker: Asker, reply: Reply, step: &Step) {
        match Rule::WakeWaitsForDisk.kept() {
            true => self.when_durable(asker, reply, step),
            false => self.now(asker, reply),
        }
    }

    /// Once `position` is durable and this copy is known to have led after this moment.
    pub fn when_checked(&mut self, asker: Asker, reply: Reply, position: Position) {
        self.wants_check = true;
        self.for_check.push_back((self.round + 1, position, Then { asker, reply }));
    }

    pub fn abort_when_checked(&mut self, id: TxId) {
        self.wants_check = true;
        self.aborts.push_back((self.round + 1, id));
    }

    pub fn take_abort(&mut self, checked: u64) -> Option<TxId> {
        self.aborts.pop_front_if(|(round, _)| *round <= checked).map(|(_, id)| id)
    }

    pub fn start_check(&mut self) -> Option<u64> {
        std::mem::take(&mut self.wants_check).then(|| {
            self.round += 1;
            self.round
        })
    }

    pub fn release(&mut self, durable: Position, checked: u64) {
        while let Some((_, then)) = self.for_disk.pop_front_if(|(at, _)| *at <= durable) {
            self.ready.push(then);
        }
        let is_over =
            |(round, at, _): &mut (u64, Position, Then)| *round <= checked && *at <= durable;
        while let Some((_, _, then)) = self.for_check.pop_front_if(is_over) {
            self.ready.push(then);
        }
    }

    /// The mutations that the held replies wait for may yet be committed by the next leader, or not.
    pub fn give_up(&mut self, owed_a_yes: impl Iterator<Item = Asker>) {
        let for_disk = self.for_disk.drain(..).map(|(_, then)| then.asker);
        let for_check = self.for_check.drain(..).map(|(_, _, then)| then.asker);
        let reply = match Rule::DeposedSaysUnknown.kept() {
            true => Reply::Unknown,
            false => Reply::Vote(Vote::No(Refusal::Conflict)),
        };
        let askers = for_disk.chain(for_check).chain(owed_a_yes);
        self.ready.extend(askers.map(|asker| Then { asker, reply: reply.clone() }));
    }

    pub fn drain(&mut self) -> impl Iterator<Item = Then> {
        self.ready.drain(..)
    }
}
