//! The claims that stand at this host, each in a line at every key that it depends on.
//!
//! Nothing here has taken effect, so dropping a claim is the same as never having received it.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::ops::Bound::{Excluded, Unbounded};

use rustc_hash::FxHashMap;
use tessel_base::{BoxedMap, Time};
use tessel_state::State;
use tessel_wire::deferred::TakeFirst;
use tessel_wire::{Key, NodeId, Part, ReadCondition, Timestamp, TxId, VarId};

use crate::request::{Asker, Commit};

/// A claim's place in its lines: when its call first stood, and then its number in the order of arrival.
pub type Ticket = (Timestamp, u64);

/// A claim that waits for an item, or for a look at its guard.
#[derive(Clone, Debug)]
pub struct Standing {
    pub asker: Asker,
    pub commit: Commit,
    /// Whether it is only to be told of an item, since its other participants have yet to prepare.
    pub only_awaits: bool,
    pub until: Time,
    /// How many looks at its guard have been of no use to it, because others had used its keys.
    pub disturbances: u32,
    /// How many more have been, because a key that it has read was about to change.
    pub waits: u32,
    /// If it is [stale](super::stale), the ticket that it had until then.
    pub stale_from: Option<Ticket>,
}

impl Standing {
    pub fn take(&self) -> &TakeFirst {
        self.commit.proposal.part.claim().expect("only a claim stands")
    }
}

/// The keys that a claim would have read, had its worker run it.
fn keys_of(part: &Part) -> impl Iterator<Item = Key> {
    let sources = part.takes().flat_map(|take| &take.sources).map(|source| source.var.head());
    let exact = part.conditions.iter().filter(|it| match it {
        ReadCondition::Within(_, bounds) => bounds.min == bounds.max,
        other => matches!(other, ReadCondition::Version(..)),
    });
    sources.chain(exact.map(|condition| condition.key()))
}

/// A number that changes whenever one of a claim's sources does, since versions only rise.
pub fn fingerprint(part: &Part, state: &State) -> u64 {
    let sources = part.takes().flat_map(|take| &take.sources);
    version_of(sources.map(|source| source.var), state)
}

/// The sum of the versions of some bags and queues.
pub fn version_of(vars: impl Iterator<Item = VarId>, state: &State) -> u64 {
    vars.fold(0, |sum, var| sum.wrapping_add(state.version(var.head()).0))
}

#[derive(Clone, Debug, Default)]
pub struct Lines {
    standing: BoxedMap<Ticket, Standing>,
    by_id: FxHashMap<TxId, Ticket>,
    by_key: FxHashMap<Key, BTreeSet<Ticket>>,
    deadlines: BTreeSet<(Time, Ticket)>,
    arrivals: u64,
}

impl Lines {
    pub fn len(&self) -> usize {
        self.standing.len()
    }

    /// The number in the latest ticket.
    pub fn arrivals(&self) -> u64 {
        self.arrivals
    }

    pub fn has_line(&self, key: Key) -> bool {
        !self.by_key.is_empty() && self.by_key.contains_key(&key)
    }

    pub fn get_mut(&mut self, ticket: Ticket) -> Option<&mut Standing> {
        self.standing.get_mut(&ticket)
    }

    pub fn ticket_of(&self, id: TxId) -> Option<Ticket> {
        self.by_id.get(&id).copied()
    }

    /// The first claim in the line at `key`, or the one behind `last`.
    pub fn next(&self, key: Key, last: Option<Ticket>) -> Option<(Ticket, &Standing)> {
        let line = self.by_key.get(&key)?;
        let &ticket = line.range((last.map_or(Unbounded, Excluded), Unbounded)).next()?;
        Some((ticket, &self.standing[&ticket]))
    }

    pub fn add(&mut self, place: Timestamp, claim: Standing) -> Ticket {
        self.arrivals += 1;
        let proposal = &claim.commit.proposal;
        let ticket = (place, self.arrivals);
        for key in keys_of(&proposal.part) {
            self.by_key.entry(key).or_default().insert(ticket);
        }
        self.by_id.insert(proposal.id, ticket);
        self.deadlines.insert((claim.until, ticket));
        self.standing.insert(ticket, claim);
        ticket
    }

    pub fn remove(&mut self, ticket: Ticket) -> Standing {
        let claim =
            *self.standing.remove(&ticket).expect("a ticket is used while its claim stands");
        for key in keys_of(&claim.commit.proposal.part) {
            if let Entry::Occupied(mut line) = self.by_key.entry(key) {
                line.get_mut().remove(&ticket);
                if line.get().is_empty() {
                    line.remove();
                }
            }
        }
        self.by_id.remove(&claim.commit.proposal.id);
        self.deadlines.remove(&(claim.until, ticket));
        claim
    }

    /// The claims that came from `node`, or from any node.
    pub fn tickets(&self, node: Option<NodeId>) -> Vec<Ticket> {
        let all = self.deadlines.iter().map(|&(_, ticket)| ticket);
        all.filter(|ticket| node.is_none_or(|it| self.standing[ticket].asker.node == it)).collect()
    }

    pub fn next_expired(&self, now: Time) -> Option<Ticket> {
        self.deadlines.first().filter(|(until, _)| *until <= now).map(|&(_, ticket)| ticket)
    }

    pub fn next_timer(&self) -> Time {
        self.deadlines.first().map_or(Time::NEVER, |&(until, _)| until)
    }
}
