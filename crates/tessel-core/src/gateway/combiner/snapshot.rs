//! A consistent snapshot of a batch's keys, and the **speculative values** that the batch's members
//! have written over it. This is part of the kernel: bodies run on what it returns.
//!
//! - The values that were read share a timestamp, so they were all current at once.
//! - A commit is applied whole, and only if everything that it read is still current here. So the
//!   snapshot with its speculative values is always the state that running those commits one after
//!   another would leave.

use rustc_hash::FxHashMap;
use tessel_wire::*;

use crate::rules::Rule;

#[derive(Clone, Debug)]
pub struct Snapshot {
    /// Each key as it was read, and its speculative value with the member that wrote it.
    cells: FxHashMap<Key, (Seen, Option<(TxId, Value)>)>,
    /// For each host, the end of its answers' validity intervals, and its term.
    hosts: FxHashMap<HostId, (Timestamp, Term)>,
}

impl Snapshot {
    /// Builds a snapshot from the hosts' answers. It leaves out the keys that were locked, and the
    /// keys that changed after some host had answered. Also returns whether no key was left out.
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
        debug_assert!(
            snapshot.common_timestamp().is_some() || !Rule::SnapshotIsOneState.kept(),
            "the values in a snapshot were all current at one timestamp"
        );
        let is_complete = snapshot.cells.len() == read;
        Some((snapshot, is_complete))
    }

    pub fn has(&self, key: Key) -> bool {
        self.cells.contains_key(&key)
    }

    /// Answers a call's queries, unless the snapshot lacks one of their keys.
    pub fn answer(&self, queries: &[(HostId, Query)]) -> Option<Vec<Answer>> {
        let answer = |(host, query): &(HostId, Query)| {
            let Query::Read { asks, .. } = query else { return None };
            let seen = asks.iter().map(|ask| self.get(ask.key)).collect::<Option<_>>()?;
            self.hosts.get(host).map(|&(clock, term)| Answer::Read { seen, clock, term })
        };
        queries.iter().map(answer).collect()
    }

    /// Applies a commit, unless it does more than replace values that it read from this snapshot.
    /// Returns the read conditions that the hosts must check instead of the commit's own.
    pub fn commit(&mut self, id: TxId, parts: &[(HostId, Part)]) -> Option<Vec<ReadCondition>> {
        if !parts.iter().all(|(host, part)| self.admits(*host, part)) {
            return None;
        }
        for write in parts.iter().flat_map(|(_, part)| &part.writes) {
            let Write::Set(key, value) = write else {
                unreachable!("a member only replaces values")
            };
            let (_, speculative) = self.cells.get_mut(key).expect("a member writes what it read");
            *speculative = Some((id, value.clone()));
        }
        let keys =
            parts.iter().flat_map(|(_, part)| &part.conditions).map(|condition| condition.key());
        Some(keys.map(|key| ReadCondition::Version(key, self.cells[&key].0.version)).collect())
    }

    /// A timestamp that lies in the validity interval of every value, if there is one.
    fn common_timestamp(&self) -> Option<Timestamp> {
        let start = self.cells.values().map(|(seen, _)| seen.since).max().unwrap_or_default();
        self.hosts.values().all(|&(until, _)| start <= until).then_some(start)
    }

    /// The key's speculative value if it has one, or else the value that was read.
    fn get(&self, key: Key) -> Option<Seen> {
        Some(match self.cells.get(&key)? {
            (seen, None) => seen.clone(),
            (_, Some((by, value))) => {
                let found = Found::SpeculativeValue { value: value.clone(), by: *by };
                Seen { found, version: Timestamp::NEVER, since: Timestamp::NEVER, durable: false }
            }
        })
    }

    /// Whether a part only replaces values that it has read, and its reads are still current.
    fn admits(&self, host: HostId, Part { conditions, creates, writes, .. }: &Part) -> bool {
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
                .all(|&condition| condition.key().host() == host && self.is_current(condition))
            && writes.iter().all(replaces)
    }

    fn is_current(&self, condition: ReadCondition) -> bool {
        match (condition, self.cells.get(&condition.key())) {
            (ReadCondition::Version(_, version), Some((seen, None))) => version == seen.version,
            (ReadCondition::LeftBy(_, id), Some((_, Some((by, _))))) => id == *by,
            _ => false,
        }
    }
}
