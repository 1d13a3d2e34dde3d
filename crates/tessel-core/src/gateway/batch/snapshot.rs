//! One state of a batch's keys, and what its members have made of it.
//!
//! - The answers that it keeps share a timestamp, so they were all true at once.
//! - A commit is taken whole, and only if all that it read still stands here. So the snapshot and its
//!   **drafts** are always a state that running those commits in turn would leave.

use rustc_hash::FxHashMap;
use tessel_wire::*;

use crate::rules::Rule;

#[derive(Clone, Debug)]
pub struct Snapshot {
    /// Each key as it was read, and its last writer and value since.
    cells: FxHashMap<Key, (Seen, Option<(TxId, Value)>)>,
    /// The end of each host's spans, and its term.
    hosts: FxHashMap<HostId, (Timestamp, Term)>,
}

impl Snapshot {
    /// Leaves out the keys that were busy, and those that changed after some host had answered.
    /// Says whether it left none out.
    pub fn of(parts: impl Iterator<Item = (Vec<Ask>, Answer)>) -> Option<(Self, bool)> {
        let mut snapshot = Self { cells: FxHashMap::default(), hosts: FxHashMap::default() };
        for (asks, answer) in parts {
            let Answer::Read { seen, clock, term } = answer else { return None };
            snapshot.hosts.insert(asks.first()?.key.host(), (clock, term));
            snapshot.cells.extend(asks.iter().zip(seen).map(|(ask, it)| (ask.key, (it, None))));
        }
        let end = snapshot.hosts.values().map(|&(until, _)| until).min()?;
        let read = snapshot.cells.len();
        snapshot.cells.retain(|_, (seen, _)| {
            seen.found != Found::Busy && (seen.since <= end || !Rule::SnapshotIsOneState.kept())
        });
        let is_whole = snapshot.cells.len() == read;
        Some((snapshot, is_whole))
    }

    pub fn has(&self, key: Key) -> bool {
        self.cells.contains_key(&key)
    }

    /// Nothing if it lacks a key.
    pub fn answer(&self, queries: &[(HostId, Query)]) -> Option<Vec<Answer>> {
        let answer = |(host, query): &(HostId, Query)| {
            let Query::Read { asks, .. } = query else { return None };
            let seen = asks.iter().map(|ask| self.show(ask.key)).collect::<Option<_>>()?;
            self.hosts.get(host).map(|&(clock, term)| Answer::Read { seen, clock, term })
        };
        queries.iter().map(answer).collect()
    }

    /// Applies a commit, unless it does more than replace values that it has read here. Returns
    /// what the hosts must check in place of its own conditions.
    pub fn commit(&mut self, id: TxId, parts: &[(HostId, Part)]) -> Option<Vec<ReadCondition>> {
        if !parts.iter().all(|(host, part)| self.admits(*host, part)) {
            return None;
        }
        for write in parts.iter().flat_map(|(_, part)| &part.writes) {
            if let (Write::Set(_, value), Some((_, draft))) =
                (write, self.cells.get_mut(&write.cell()))
            {
                *draft = Some((id, value.clone()));
            }
        }
        let keys =
            parts.iter().flat_map(|(_, part)| &part.conditions).map(|condition| condition.key());
        Some(keys.map(|key| ReadCondition::Version(key, self.cells[&key].0.version)).collect())
    }

    fn show(&self, key: Key) -> Option<Seen> {
        Some(match self.cells.get(&key)? {
            (seen, None) => seen.clone(),
            (_, Some((by, value))) => {
                let found = Found::Draft { value: value.clone(), by: *by };
                Seen { found, version: Timestamp::NEVER, since: Timestamp::NEVER, durable: false }
            }
        })
    }

    fn admits(&self, host: HostId, Part { conditions, creates, writes }: &Part) -> bool {
        let is_value = |key| matches!(self.cells[&key].0.found, Found::Value(_));
        // A reference may reach a worker only from a host, which then keeps its variable alive.
        let replaces = |write: &Write| match write {
            Write::Set(key, value) => {
                conditions.iter().any(|condition| condition.key() == *key)
                    && is_value(*key)
                    && value.refs().is_empty()
                    && value.bytes().len() <= limits::VALUE_BYTES
            }
            _ => false,
        };
        creates.is_empty()
            && (1..=limits::BATCH_MEMBER_KEYS).contains(&conditions.len())
            && writes.len() <= conditions.len()
            && conditions
                .iter()
                .all(|&condition| condition.key().host() == host && self.stands(condition))
            && writes.iter().all(replaces)
    }

    fn stands(&self, condition: ReadCondition) -> bool {
        match (condition, self.cells.get(&condition.key())) {
            (ReadCondition::Version(_, version), Some((seen, None))) => version == seen.version,
            (ReadCondition::LeftBy(_, id), Some((_, Some((by, _))))) => id == *by,
            _ => false,
        }
    }
}
