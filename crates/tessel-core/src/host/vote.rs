//! When a prepare's yes leaves, and with what timestamp.
//!
//! Until its yes has left, a transaction cannot be committed anywhere, and its timestamp is not fixed:
//! the yes proposes the clock as it leaves. So a reader may pass over such a mark and come first.
//!
//! That is how a busy counter gets read. It is never without marks, so a reader of a count that
//! meets some opens a **gap**: later votes on its keys are held until those that have left are
//! decided. Nothing is refused, and the held prepares are being flushed meanwhile.
//!
//! - A yes leaves only once its prepare is durable, and proposes a timestamp above all that was shown.
//! - A vote is held only for commits that set out before it. Every host has that [order](Departure), so
//!   these waits cannot form a circle.
//! - Proposals are not logged. A new leader takes every prepare for voted, and proposes afresh. So
//!   after a failover, hosts may apply one commit at different timestamps.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::host::{Proposal, Reply, Vote};
use tessel_wire::{Access, Key, Timestamp, TxId};

use super::{Asker, Leader, Step};
use crate::Time;
use crate::rules::Rule;
use crate::state::Position;

/// A gap holds votes for as long as its reader has waited already, within these bounds. Much longer,
/// and their gateways would take them for lost.
const LEAST_GAP: Duration = Duration::from_millis(30);
const MOST_GAP: Duration = Duration::from_millis(150);
/// A mark this old that the reader found there may be waiting for a failover. Holding votes for it would
/// only spread the delay.
const STUCK_AFTER: Duration = Duration::from_millis(60);

/// When a commit left its gateway, as near as all its hosts can agree.
///
/// Its id is as old as its wait for admission, and a rerun's rank as old as its first attempt. By either
/// alone, a busy count's commits would come through every gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Departure(Timestamp, TxId);

impl Departure {
    fn of(proposal: &Proposal) -> Self {
        Self(proposal.id.born.max(proposal.priority.drawn), proposal.id)
    }
}

#[derive(Clone, Debug)]
struct Gap {
    keys: Vec<Key>,
    /// The votes of later commits are held.
    last: Departure,
    until: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Votes {
    for_disk: VecDeque<(Position, TxId, Asker)>,
    held: Vec<(TxId, Asker)>,
    gaps: FxHashMap<Asker, Gap>,
    /// The readers that have a gap on each key.
    readers: FxHashMap<Key, Vec<Asker>>,
    /// The latest whose yes has left.
    last: Option<Departure>,
    /// When a held vote may next be free.
    review_at: Option<Time>,
}

impl Votes {
    /// Has a prepare's yes leave once `position` is durable.
    pub fn push(&mut self, position: Position, id: TxId, asker: Asker) {
        self.for_disk.push_back((position, id, asker));
    }

    pub fn close_gap(&mut self, reader: Asker) {
        let Some(gap) = self.gaps.remove(&reader) else { return };
        for key in gap.keys {
            let readers = self.readers.get_mut(&key).expect("a gap is listed under its keys");
            readers.retain(|&other| other != reader);
            if readers.is_empty() {
                self.readers.remove(&key);
            }
        }
        self.review_at = self.review_at.and(Some(Time(0)));
    }

    /// Those who have a gap on `key`.
    pub fn readers(&self, key: Key) -> &[Asker] {
        self.readers.get(&key).map_or(&[], Vec::as_slice)
    }

    /// Those who are still owed a yes.
    pub fn drain(&mut self) -> impl Iterator<Item = Asker> {
        let for_disk = self.for_disk.drain(..).map(|(.., asker)| asker);
        for_disk.chain(self.held.drain(..).map(|(_, asker)| asker))
    }

    pub fn len(&self) -> usize {
        self.for_disk.len() + self.held.len()
    }

    pub fn is_awaited(&self) -> bool {
        !self.for_disk.is_empty()
    }

    pub fn next_timer(&self) -> Time {
        self.review_at.unwrap_or(Time::NEVER)
    }

    /// The end of a gap that holds this vote, if one does.
    fn held_until(
        &self,
        departure: Departure,
        keys: impl Iterator<Item = Key>,
        now: Time,
    ) -> Option<Time> {
        let mut gaps =
            keys.filter_map(|key| self.readers.get(&key)).flatten().map(|it| &self.gaps[it]);
        gaps.find(|gap| gap.last < departure && now < gap.until).map(|gap| gap.until)
    }
}

impl Leader {
    /// Whether a commit that changes `key` may be decided already.
    pub(super) fn has_voted_change(&self, key: Key) -> bool {
        self.lines.markers(key, Access::READ).any(|id| self.undecided[&id].vote.is_some())
    }

    /// Holds later votes on `keys` for a reader that is waiting at `blocked`.
    pub(super) fn open_gap(
        &mut self,
        reader: Asker,
        blocked: Key,
        mut keys: Vec<Key>,
        arrived: Time,
        now: Time,
    ) {
        let is_fresh = |id| {
            self.undecided[&id].prepared.is_some_and(|at| now - at < STUCK_AFTER || at > arrived)
        };
        let is_open = self.votes.gaps.get(&reader).is_some_and(|gap| now < gap.until);
        if is_open || !self.lines.markers(blocked, Access::READ).all(is_fresh) {
            return;
        }
        let Some(last) = self.votes.last else { return };
        self.votes.close_gap(reader);
        keys.sort();
        keys.dedup();
        keys.iter().for_each(|&key| self.votes.readers.entry(key).or_default().push(reader));
        self.votes.gaps.insert(
            reader,
            Gap { keys, last, until: now + (now - arrived).clamp(LEAST_GAP, MOST_GAP) },
        );
    }

    /// Sends each yes that is durable and that no gap holds.
    pub(super) fn release_votes(&mut self, step: &Step) {
        if self.votes.review_at.take_if(|at| *at <= step.now).is_some() {
            for (id, asker) in std::mem::take(&mut self.votes.held) {
                self.release_vote(id, asker, step.now);
            }
        }
        let is_due = |(position, ..): &mut (Position, TxId, Asker)| {
            *position <= step.speculative.durable() || !Rule::VoteWaitsForDisk.kept()
        };
        while let Some((_, id, asker)) = self.votes.for_disk.pop_front_if(is_due) {
            self.release_vote(id, asker, step.now);
        }
    }

    fn release_vote(&mut self, id: TxId, asker: Asker, now: Time) {
        // It has been decided meanwhile. A gateway that does not know how will inquire.
        let Some(undecided) = self.undecided.get(&id) else { return };
        let changes = undecided.claims.iter().filter(|claim| claim.access != Access::READ);
        let departure = Departure::of(&undecided.proposal);
        match self.votes.held_until(departure, changes.map(|claim| claim.key), now) {
            Some(until) if undecided.vote.is_none() => {
                self.votes.held.push((id, asker));
                self.votes.review_at = Some(self.votes.next_timer().min(until));
            }
            _ => {
                let timestamp = self.cast_vote(id, now);
                self.outbox.now(asker, Reply::Vote(Vote::Yes(timestamp)));
            }
        }
    }

    /// The timestamp that an undecided transaction's yes proposes. From now on readers wait for it.
    pub(super) fn cast_vote(&mut self, id: TxId, now: Time) -> Timestamp {
        let undecided = self.undecided.get_mut(&id).expect("only an undecided transaction votes");
        self.votes.last = self.votes.last.max(Some(Departure::of(&undecided.proposal)));
        *undecided.vote.get_or_insert_with(|| self.clock.next(id.born, now))
    }
}
