//! Hashing a whole state, so that replicas can compare theirs.
//!
//! Equal states have equal digests, however they were built. Replicas keep their variables and
//! outcomes in different orders, so the digest is a sum of one hash for each. The hash guards
//! against bugs and damage, not against a forger: nodes trust each other.

use std::hash::Hasher;

use tessel_wire::consistency::Digest;
use tessel_wire::log::Mutation;
use tessel_wire::{Cell, Shape, VarId, frame};
use twox_hash::XxHash64;

use super::{State, Variable};

/// A variable's encoding is hashed whenever this much of it has gathered.
const BUFFER_BYTES: usize = 16 << 10;

impl State {
    /// Reads the whole state, dormant variables included. Call it on a clone, and never on the
    /// node's own thread.
    pub fn into_digest(self) -> Digest {
        // Naming every field makes it a compile error to add one that the digest leaves out.
        let Self {
            variables,
            outcomes,
            votes,
            subscribers,
            timestamp_bound,
            watermark,
            forgotten,
            led_ms,
            holders,
            enrolled_at,
            sponsored,
            sponsors,
            horizons,
            goodbyes,
            exports,
            pins,
            purged_keys,
            inherited,
            unborn,
            dooms,
            cover_horizons,
            configuration,
            time,
            backlog,
            born,
            // The index of timers is derived from the variables.
            timers: _,
        } = self;
        let (holders, exports) = (Vec::from_iter(holders), Vec::from_iter(exports));
        let records = (
            subscribers,
            timestamp_bound,
            watermark,
            forgotten,
            led_ms,
            holders,
            Vec::from_iter(enrolled_at),
            exports,
            configuration,
        );
        let hash = |bytes: Vec<u8>| XxHash64::oneshot(0, &bytes);
        let outcomes = outcomes.into_records().map(|outcome| hash(frame::encode(&outcome)));
        let outcomes = outcomes.chain(votes.into_iter().map(|it| hash(frame::encode(&it))));
        let lists = variables.references().clone().into_lists();
        let outcomes = outcomes.chain(lists.map(|list| hash(frame::encode(&list))));
        let outcomes = outcomes.chain(sponsored.into_iter().map(|it| hash(frame::encode(&it))));
        let outcomes = outcomes.chain(sponsors.into_iter().map(|it| hash(frame::encode(&it))));
        let outcomes = outcomes.chain(horizons.into_iter().map(|it| hash(frame::encode(&it))));
        let outcomes = outcomes.chain(goodbyes.into_iter().map(|it| hash(frame::encode(&it))));
        let outcomes = outcomes.chain(pins.into_iter().map(|pin| hash(frame::encode(&pin))));
        let outcomes = outcomes.chain(unborn.into_entries().map(|it| hash(frame::encode(&it))));
        let outcomes = outcomes.chain(inherited.into_iter().map(|it| hash(frame::encode(&it))));
        let outcomes = outcomes.chain(dooms.into_mutations().map(|it| hash(frame::encode(&it))));
        let outcomes =
            outcomes.chain(cover_horizons.into_iter().map(|it| hash(frame::encode(&it))));
        let purged_keys = purged_keys.versions.into_iter();
        let outcomes = outcomes.chain(purged_keys.map(|it| hash(frame::encode(&it))));
        let time = (time != Default::default()).then(|| hash(frame::encode(&time)));
        let outcomes = outcomes.chain(time);
        let feed = backlog.into_mutations().chain(born.map(|it| Mutation::Born(Some(it))));
        let outcomes = outcomes.chain(feed.map(|it| hash(frame::encode(&it))));
        let mut buffer = Vec::new();
        let variables = variables.into_variables().map(|(var, born, residence, variable)| {
            frame::encode_into(&(var, born, residence), &mut buffer);
            hash_variable(var, variable, &mut buffer)
        });
        Digest(outcomes.chain(variables).fold(hash(frame::encode(&records)), u64::wrapping_add))
    }
}

/// Hashes what is in `buffer` and then the variable. Leaves `buffer` empty.
fn hash_variable(var: VarId, variable: Variable, buffer: &mut Vec<u8>) -> u64 {
    let (mut hasher, mut fill) = (XxHash64::with_seed(0), None);
    for mutation in variable.mutations(var) {
        // A leader that takes back an element's first write leaves a copy of the fill there.
        let mut put = |index: u64, cell: &Cell| {
            if fill.as_ref() != Some(cell) {
                frame::encode_into(&(index, cell), buffer);
            }
        };
        match &mutation {
            Mutation::Cell(key, cell) => put(key.index, cell),
            Mutation::Cells(first, cells) => {
                (first.index..).zip(cells).for_each(|(index, cell)| put(index, cell))
            }
            other => frame::encode_into(other, buffer),
        }
        if let Mutation::Create(_, Shape::Array { fill: content, .. }, version) = mutation {
            fill = Some(Cell { version, content });
        }
        if buffer.len() >= BUFFER_BYTES {
            hasher.write(buffer);
            buffer.clear();
        }
    }
    hasher.write(buffer);
    buffer.clear();
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tessel_wire::log::{EarlyAdoption, Outcome};
    use tessel_wire::{Content, HostId, NodeId, SessionId, Timestamp, TxId, Value};

    use super::*;
    use crate::SpeculativeState;

    fn var(serial: u32) -> VarId {
        VarId { host: HostId(1), maker: 1, serial }
    }

    fn cell(version: u64, count: i64) -> Cell {
        Cell { version: Timestamp(version), content: Content::Count(count) }
    }

    fn fence(born: u64) -> Mutation {
        let id = TxId::new(Timestamp(born), SessionId(1), [HostId(1)]);
        Mutation::Outcome(id, Some(Outcome::Fenced))
    }

    fn built(mutations: impl IntoIterator<Item = Mutation>) -> State {
        let mut state = State::default();
        mutations.into_iter().for_each(|mutation| state.apply(mutation));
        state
    }

    /// Each of these leaves the state different from every state before it.
    fn changes() -> Vec<Mutation> {
        let array = Shape::Array { len: 1000, fill: Content::Count(0) };
        vec![
            Mutation::Create(var(1), Shape::One(Content::Count(0)), Timestamp(1)),
            Mutation::Create(var(2), array, Timestamp(1)),
            Mutation::Create(var(3), Shape::Table, Timestamp(1)),
            Mutation::Create(var(4), Shape::Bag, Timestamp(1)),
            Mutation::Cell(var(1).head(), cell(2, 0)),
            Mutation::Cell(var(1).head(), cell(2, 1)),
            Mutation::Cells(var(2).at(500), vec![cell(2, 1); 3]),
            Mutation::Cell(var(2).at(501), cell(2, 2)),
            Mutation::Cell(var(3).at(7), cell(2, 1)),
            Mutation::Cell(var(4).head(), cell(2, 1)),
            Mutation::Item(var(4).at(2), Some(Value::from(&b"a"[..]))),
            Mutation::Item(var(4).at(2), Some(Value::from(&b"b"[..]))),
            Mutation::Birth(var(1), Timestamp(5)),
            Mutation::Referrer(HostId(2), vec![var(1)]),
            Mutation::Sleep(vec![var(1), var(4)]),
            Mutation::Export(var(1), Some(9)),
            Mutation::Pin(var(3).at(8), Default::default(), Some(Timestamp(1))),
            Mutation::Unborn(var(5), Some(EarlyAdoption { last: var(6), at: Timestamp(4) })),
            Mutation::Horizon(SessionId(1), Some(Timestamp(4))),
            Mutation::Goodbye(SessionId(2), true),
            Mutation::Subscriber(NodeId(2), true),
            Mutation::TimestampBound(Timestamp(9)),
            Mutation::Watermark(Timestamp(3)),
            Mutation::Forgotten(Timestamp(3)),
            Mutation::Led(0, 6),
            Mutation::Inherited(
                var(1).head(),
                Some(tessel_wire::log::InheritedChange {
                    before: Timestamp(1),
                    made: Timestamp(2),
                    is_followed: false,
                }),
            ),
            Mutation::PurgedKey(var(3).at(9), Some(Timestamp(2))),
            Mutation::Time(tessel_wire::HostTime { leases_us: 7, ..Default::default() }),
            fence(1),
            fence(2),
        ]
    }

    #[test]
    fn every_change_to_a_state_changes_its_digest() {
        let digest = |count| built(changes().into_iter().take(count)).into_digest().0;
        let digests: BTreeSet<_> = (0..=changes().len()).map(digest).collect();
        assert_eq!(digests.len(), changes().len() + 1);
    }

    #[test]
    fn a_digest_does_not_depend_on_how_the_state_was_built() {
        let state = built(changes());
        let from_snapshot = built(state.clone().into_mutations());
        let reordered = built([fence(2)].into_iter().chain(changes()));
        let mut rolled_back = SpeculativeState::new(state.clone());
        rolled_back.mutation(Mutation::Cell(var(2).at(499), cell(3, 1)));
        rolled_back.mutation(Mutation::Cell(var(3).at(8), cell(3, 1)));
        rolled_back.mutation(Mutation::Wake(vec![var(4)]));
        let digest = state.into_digest();
        for other in [from_snapshot, reordered, rolled_back.settled_state()] {
            assert_eq!(other.into_digest(), digest);
        }
    }
}
