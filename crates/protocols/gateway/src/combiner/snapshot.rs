//! A consistent snapshot of a batch's keys, and the changes that the batch's members have made to
//! it. This is part of the kernel: bodies run on what it returns.
//!
//! - The answers that were read share a timestamp, so they were all true at once.
//! - A commit is applied whole, and only if everything that it read is still current here. So the
//!   snapshot with its changes is always the state that running those commits one after another
//!   would leave.
//! - An answer that is true only after some member's commit is marked as **speculative**. Every
//!   other answer is true both before the batch and after any of its members.
//!
//! A member may also change keys that the snapshot has not read. No answer can show those changes.

use rustc_hash::FxHashMap;
use tessel_wire::*;

use crate::rules;

const ANY_COUNT: Bounds = Bounds { min: 0, ..Bounds::ANY };

#[derive(Clone, Debug)]
pub struct Snapshot {
    /// What was asked about each key, and what its host answered.
    read: FxHashMap<Key, (Want, Seen)>,
    changes: FxHashMap<Key, Change>,
    /// For each host, the end of its answers' validity intervals, and its term.
    hosts: FxHashMap<HostId, (Timestamp, Term)>,
    /// The [epochs](Shape::EPOCH) that every member names, once there is a member.
    epochs: Option<Vec<(VarId, Bounds)>>,
}

/// What the members so far have done to one key.
#[derive(Clone, Debug, Default)]
struct Change {
    /// The last member that set the value, or took from the queue.
    by: Option<TxId>,
    value: Option<Value>,
    taken: usize,
    /// How much has been added to the count, and how much removed from it.
    added: i64,
    removed: i64,
}

impl Change {
    fn net(&self) -> i64 {
        self.added - self.removed
    }

    fn add(&mut self, delta: i64) -> Option<()> {
        self.added = self.added.checked_add(delta.max(0))?;
        self.removed = self.removed.checked_sub(delta.min(0))?;
        Some(())
    }
}

impl Snapshot {
    /// Builds a snapshot from the hosts' answers. It leaves out the keys that were locked, and the
    /// keys that changed after some host had answered. Also returns whether no key was left out.
    pub fn of(parts: impl Iterator<Item = (Vec<Ask>, Answer)>) -> Option<(Self, bool)> {
        let (read, changes, hosts, epochs) = Default::default();
        let mut snapshot = Self { read, changes, hosts, epochs };
        for (asks, answer) in parts {
            let Answer::Read { seen, clock, term } = answer else { return None };
            snapshot.hosts.insert(asks.first()?.key.host(), (clock, term));
            snapshot
                .read
                .extend(asks.into_iter().zip(seen).map(|(ask, it)| (ask.key, (ask.want, it))));
        }
        let end = snapshot.hosts.values().map(|&(until, _)| until).min()?;
        let count = snapshot.read.len();
        snapshot.read.retain(|_, (_, seen)| {
            seen.found != Found::Busy && (seen.since <= end || !rules::SnapshotIsOneState.kept())
        });
        let is_complete = snapshot.read.len() == count;
        Some((snapshot, is_complete))
    }

    pub fn has(&self, key: Key) -> bool {
        self.read.contains_key(&key)
    }

    /// Answers a call's queries, unless the snapshot cannot answer one of their asks. A speculative
    /// take (a request for an item of a later `or_else` branch) gets no answer. A host does the
    /// same once it has found an item for an earlier branch.
    pub fn answer(&self, queries: &[(HostId, Query)]) -> Option<Vec<Answer>> {
        let answer = |(host, query): &(HostId, Query)| {
            let asks = query.asks().iter().take_while(|ask| ask.want != Want::SpeculativeTake);
            let seen = asks.map(|ask| self.get(ask)).collect::<Option<_>>()?;
            self.hosts.get(host).map(|&(clock, term)| Answer::Read { seen, clock, term })
        };
        queries.iter().map(answer).collect()
    }

    /// The read conditions under which these answers, just given to `queries`, are a state that the
    /// batch passes through as it commits. Answers that are not speculative need none, since they
    /// were all true when the snapshot was read.
    pub fn conditions_of(
        &self,
        queries: &[(HostId, Query)],
        answers: &[Answer],
    ) -> Option<Vec<ReadCondition>> {
        let shown = queries.iter().zip(answers).flat_map(|((_, query), answer)| {
            let seen = if let Answer::Read { seen, .. } = answer { &seen[..] } else { &[] };
            query.asks().iter().zip(seen)
        });
        if shown.clone().all(|(_, seen)| seen.found.left_by().is_none()) {
            return Some(Vec::new());
        }
        let conditions = shown.filter_map(|(ask, seen)| seen.condition(ask.key, &ask.want));
        conditions.map(|condition| self.as_of_start(condition)).collect()
    }

    /// Applies a commit, unless it relies on something that is not current here, or does what a
    /// batch cannot. Returns the read conditions that the hosts must check instead of its own.
    pub fn commit(&mut self, id: TxId, parts: &[(HostId, Part)]) -> Option<Vec<ReadCondition>> {
        let (mut conditions, mut changed) = (Vec::new(), FxHashMap::default());
        let epochs = Vec::from_iter(parts.iter().flat_map(|(_, part)| part.epochs()));
        if self.epochs.as_ref().is_some_and(|it| *it != epochs) && rules::BatchesShareEpochs.kept()
        {
            return None;
        }
        for (host, part) in parts {
            let is_small =
                part.conditions.len().max(part.writes.len()) <= limits::BATCH_MEMBER_KEYS;
            // A reference may reach a worker only from a host, because the host must keep its
            // variable alive.
            if !is_small
                || part.refs().next().is_some()
                || part.touched().any(|it| it.host != *host)
            {
                return None;
            }
            for &condition in &part.conditions {
                conditions.push(self.as_of_start(condition)?);
            }
            for write in &part.writes {
                let key = write.cell();
                if !changed.contains_key(&key) && self.changes_nothing(write) {
                    continue;
                }
                let change = changed.entry(key).or_insert_with(|| self.change(key));
                self.apply(id, write, change)?;
                if let Write::Add(..) = write {
                    // The hosts see only the sum of the members' changes.
                    conditions.push(ReadCondition::Within(key, ANY_COUNT.before(change.net())));
                }
            }
        }
        self.changes.extend(changed);
        self.epochs = Some(epochs);
        Some(conditions)
    }

    /// Whether a write sets the value that the snapshot has read, and that no member has changed.
    /// Such a write must not make later members' answers speculative. A call cannot park on a
    /// speculative answer, so it would have to rerun, and P4 promises that a write of the same
    /// bytes reruns no call.
    fn changes_nothing(&self, write: &Write) -> bool {
        matches!((write, self.found(write.cell())), (Write::Set(_, new), Some(Found::Value(old))) if new == old)
            && !self.changes.contains_key(&write.cell())
    }

    fn change(&self, key: Key) -> Change {
        self.changes.get(&key).cloned().unwrap_or_default()
    }

    fn found(&self, key: Key) -> Option<&Found> {
        self.read.get(&key).map(|(_, seen)| &seen.found)
    }

    /// The item of a queue that follows the first `taken`, if it was read.
    fn item(&self, head: Key, taken: usize) -> Option<&(u64, Value)> {
        let Found::Front(items) = self.found(head)? else { return None };
        items.get(taken)
    }

    /// The range that a count was in when the snapshot was read, if anything is known of it.
    fn range(&self, key: Key) -> Option<Bounds> {
        let (want, seen) = self.read.get(&key)?;
        match (want, &seen.found) {
            (_, &Found::Count(count)) => Some(Bounds::exactly(count)),
            (&Want::Within(bounds), Found::Within) => Some(bounds.and(ANY_COUNT)),
            _ => None,
        }
    }

    fn get(&self, ask: &Ask) -> Option<Seen> {
        let ((_, seen), change) = (self.read.get(&ask.key)?, self.change(ask.key));
        let found = match (&ask.want, &seen.found, change.by) {
            (Want::Lock(_), ..) => Found::Lock,
            (Want::Exact, Found::Value(_), Some(by)) => {
                Found::SpeculativeValue { value: change.value?, by }
            }
            (Want::Exact, Found::Value(_) | Found::Count(_) | Found::Missing, _)
                if !self.changes.contains_key(&ask.key) =>
            {
                seen.found.clone()
            }
            (Want::Within(bounds), ..) => {
                let range = self.range(ask.key)?.widen(change.added).widen(-change.removed);
                bounds.covers(range).then_some(Found::Within)?
            }
            (Want::Item { .. }, _, by) => {
                let (index, value) = self.item(ask.key, change.taken)?.clone();
                match by {
                    Some(by) => Found::SpeculativeItem { index, value, by },
                    None => Found::Item { index, value },
                }
            }
            _ => return None,
        };
        Some(match found.left_by() {
            Some(_) => {
                Seen { found, version: Timestamp::NEVER, since: Timestamp::NEVER, durable: false }
            }
            None => Seen { found, ..*seen },
        })
    }

    /// Restates a member's read condition as one on the state before the batch. Returns `None` if
    /// the condition is false by now, or the snapshot cannot tell.
    fn as_of_start(&self, condition: ReadCondition) -> Option<ReadCondition> {
        let (key, change) = (condition.key(), self.change(condition.key()));
        let front = |head: Key, taken| {
            let &(index, _) = self.item(head, taken)?;
            Some(ReadCondition::Version(head.var.at(index), Timestamp(index)))
        };
        match (condition, self.read.get(&key).map(|(_, seen)| seen)) {
            (ReadCondition::Within(_, bounds), _) => {
                let is_true = |range: Bounds| bounds.covers(range.before(-change.net()));
                let restated = ReadCondition::Within(key, bounds.before(change.net()));
                self.range(key).is_none_or(is_true).then_some(restated)
            }
            (ReadCondition::Version(_, version), Some(seen)) => {
                (version == seen.version && !self.changes.contains_key(&key)).then_some(condition)
            }
            (ReadCondition::Version(..), None) => {
                let head = key.var.head();
                front(head, self.change(head).taken).filter(|&next| next == condition)
            }
            (ReadCondition::LeftBy(_, id), Some(seen)) if change.by == Some(id) => {
                match seen.found {
                    Found::Front(_) => front(key, change.taken),
                    _ => Some(ReadCondition::Version(key, seen.version)),
                }
            }
            (ReadCondition::LeftBy(..), _) => None,
        }
    }

    /// Adds a write of member `id` to its key's `change`, unless the write does not suit the key.
    fn apply(&self, id: TxId, write: &Write, change: &mut Change) -> Option<()> {
        let fits = |value: &Value| value.bytes().len() <= limits::VALUE_BYTES;
        match (write, self.found(write.cell())) {
            (Write::Set(_, value), None | Some(Found::Value(_) | Found::Lock)) if fits(value) => {
                (change.by, change.value) = (Some(id), Some(value.clone()));
                Some(())
            }
            (Write::Set(..), _) | (_, Some(Found::Value(_) | Found::Missing)) => None,
            (&Write::Add(_, delta), _) => change.add(delta),
            (Write::Put(_, value), _) => change.add(1).filter(|()| fits(value)),
            (&Write::Take(item), _) => {
                self.item(write.cell(), change.taken).filter(|(index, _)| *index == item.index)?;
                (change.by, change.taken) = (Some(id), change.taken + 1);
                change.add(-1)
            }
            _ => None,
        }
    }
}

#[test]
fn a_write_of_the_same_bytes_makes_no_answer_speculative() {
    let (host, value) = (HostId(1), |byte| Value::new(&[byte], Vec::new()));
    let ask = Ask { key: VarId::root(host).head(), want: Want::Exact, lock: Lock::Batch };
    let (found, version) = (Found::Value(value(1)), Timestamp(5));
    let seen = Seen { found, version, since: version, durable: true };
    let answer = Answer::Read { seen: vec![seen.clone()], clock: version, term: Term(1) };
    let (mut snapshot, _) = Snapshot::of([(vec![ask.clone()], answer)].into_iter()).unwrap();
    let mut answer_after_writing = |byte| {
        let part = Part { writes: vec![Write::Set(ask.key, value(byte))], ..Part::default() };
        snapshot.commit(TxId::new(version, SessionId(1), [host]), &[(host, part)]).unwrap();
        snapshot.get(&ask).unwrap()
    };
    assert_eq!(answer_after_writing(1), seen);
    assert!(answer_after_writing(2).found.left_by().is_some());
    assert!(answer_after_writing(1).found.left_by().is_some());
}
