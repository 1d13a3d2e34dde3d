//! The calls that are queued for locks at their hosts and could join a batch, indexed by the keys
//! that they write.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::{FxHashMap, FxHashSet};
use tessel_wire::*;

use crate::ids::Caller;

/// The most calls in one batch.
const MAX_CALLS: usize = 256;
/// A key counts as the cluster's bottleneck if it is written by at least one in this many of the
/// waiting calls that span hosts.
const BOTTLENECK_IS_ONE_IN: usize = 4;

/// Which calls a batch takes, and which keys it waits for.
#[derive(Clone, Debug)]
pub enum Scope {
    /// One key is the cluster's bottleneck. The batch takes every call that is linked to its first
    /// call by written keys. The batch needs every key: it waits for a key that an older call has
    /// locked, and takes a lock away from a younger call.
    All,
    /// Other keys may be as hot, and have batches of their own. The batch takes only the calls that
    /// write one of these keys, which are its first call's. It drops a call that needs some other
    /// key which is locked.
    Only(Vec<Key>),
}

/// Identifies one waiting query. Entries sort in the order of the hosts' wait queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    /// The priority that the hosts know the call by.
    pub host_priority: Priority,
    /// Distinguishes this query from a later one with the same request id, which must not be
    /// answered from a snapshot that was read before it arrived.
    number: u64,
    pub caller: Caller,
}

#[derive(Clone, Debug)]
pub struct WaitingCall {
    pub priority: Priority,
    pub queries: Vec<(HostId, Query)>,
    entry: Entry,
    has_started_batch: bool,
    /// The batch that intends to take this call.
    reserved_by: Option<Priority>,
}

#[derive(Clone, Debug, Default)]
pub struct WaitingCalls {
    calls: FxHashMap<Caller, WaitingCall>,
    /// The calls that write each key. No set is empty.
    writers: FxHashMap<Key, BTreeSet<Entry>>,
    /// How many of the calls span hosts.
    spanning: usize,
    /// The key that was last found to be the bottleneck.
    bottleneck: Option<Key>,
    last_number: u64,
}

/// The asks that a batch must answer. It answers no speculative take.
pub fn asks(queries: &[(HostId, Query)]) -> impl Iterator<Item = &Ask> {
    queries.iter().flat_map(|(_, query)| query.asks()).filter(|it| it.want != Want::SpeculativeTake)
}

/// Whether a batch may answer these queries: first reads of a few keys, of which at least one is a
/// value to be written or a queue to be taken from.
pub fn is_batchable(queries: &[(HostId, Query)]) -> bool {
    let is_plain = |ask: &Ask| match &ask.want {
        Want::Item { taken } => taken.is_empty() && ask.lock == Lock::Batch,
        Want::Exact | Want::Within(_) | Want::Lock(_) | Want::SpeculativeTake => true,
        Want::Listing(_)
        | Want::IfFree
        | Want::Front(_)
        | Want::Inspect(_)
        | Want::Jobs(_)
        | Want::Following { .. } => false,
    };
    let is_first_read = |(host, query): &(HostId, Query)| {
        let Query::Read { asks, at: Timestamp::NEVER } = query else { return false };
        asks.first().is_some_and(|ask| ask.want != Want::SpeculativeTake)
            && asks.iter().all(|ask| ask.key.host() == *host && is_plain(ask))
    };
    asks(queries).any(|ask| ask.lock == Lock::Batch)
        && asks(queries).count() <= limits::BATCH_MEMBER_KEYS
        && queries.iter().all(is_first_read)
}

impl WaitingCall {
    fn may_join(&self, host_priority: Priority) -> bool {
        self.reserved_by.is_none_or(|batch| host_priority <= batch)
    }

    fn spans_hosts(&self) -> bool {
        self.queries.len() > 1
    }

    fn written(&self) -> impl Iterator<Item = Key> {
        asks(&self.queries).filter(|ask| ask.lock == Lock::Batch).map(|ask| ask.key)
    }
}

impl WaitingCalls {
    pub fn add(
        &mut self,
        caller: Caller,
        (priority, host_priority): (Priority, Priority),
        queries: Vec<(HostId, Query)>,
    ) {
        self.last_number += 1;
        let entry = Entry { host_priority, number: self.last_number, caller };
        let call =
            WaitingCall { priority, queries, entry, has_started_batch: false, reserved_by: None };
        call.written().for_each(|key| _ = self.writers.entry(key).or_default().insert(entry));
        self.spanning += usize::from(call.spans_hosts());
        self.calls.insert(caller, call);
    }

    pub fn remove(&mut self, caller: Caller) {
        let Some(call) = self.calls.remove(&caller) else { return };
        self.spanning -= usize::from(call.spans_hosts());
        for key in call.written() {
            let Some(entries) = self.writers.get_mut(&key) else { continue };
            entries.remove(&call.entry);
            if entries.is_empty() {
                self.writers.remove(&key);
            }
        }
    }

    pub fn get(&self, entry: Entry) -> Option<&WaitingCall> {
        self.calls.get(&entry.caller).filter(|call| call.entry == entry)
    }

    /// Lets a call start a batch, but only once, so that it runs alone if that batch fails.
    pub fn claim_start(&mut self, caller: Caller) -> Option<Entry> {
        let call = self.calls.get_mut(&caller)?;
        (!std::mem::replace(&mut call.has_started_batch, true)).then_some(call.entry)
    }

    /// Reserves these calls for `batch`. Returns the other batches that had reserved any of them.
    pub fn reserve(&mut self, entries: &[Entry], batch: Priority) -> BTreeSet<Priority> {
        let reserve = |entry: &Entry| self.calls.get_mut(&entry.caller)?.reserved_by.replace(batch);
        entries.iter().filter_map(reserve).filter(|&other| other != batch).collect()
    }

    pub fn unreserve(&mut self, entries: &[Entry], batch: Priority) {
        for entry in entries {
            if let Some(call) = self.calls.get_mut(&entry.caller) {
                call.reserved_by.take_if(|reserved_by| *reserved_by == batch);
            }
        }
    }

    pub fn scope(&mut self, starter: Entry) -> Scope {
        let call = self.get(starter).expect("the call that starts a batch is waiting");
        // Single-host calls are not counted: this node's own workers may contend for a key that few
        // other nodes want.
        let many = self.spanning.div_ceil(BOTTLENECK_IS_ONE_IN);
        let is_bottleneck = |key: &Key| {
            let entries = self.writers.get(key).into_iter().flatten();
            entries.filter(|it| self.calls[&it.caller].spans_hosts()).take(many).count() == many
        };
        let Some(key) = self
            .bottleneck
            .into_iter()
            .chain(call.written())
            .filter(is_bottleneck)
            .max_by_key(|key| self.writers.get(key).map(BTreeSet::len))
        else {
            return Scope::Only(asks(&call.queries).map(|ask| ask.key).collect());
        };
        self.bottleneck = Some(key);
        Scope::All
    }

    /// Removes from a batch's `entries` the calls that ask for a key which its snapshot lacks.
    pub fn drop_unanswerable(
        &mut self,
        entries: &mut Vec<Entry>,
        batch: Priority,
        has: impl Fn(Key) -> bool,
    ) {
        let lacks = |call: &WaitingCall| !asks(&call.queries).all(|ask| has(ask.key));
        let left: Vec<_> =
            entries.extract_if(.., |entry| self.get(*entry).is_some_and(lacks)).collect();
        self.unreserve(&left, batch);
    }

    /// The calls in `first` that are still waiting, and the calls linked to them by written keys,
    /// oldest first. A call that needs a key which a call older than `host_priority` writes is left
    /// for that older call's batch.
    pub fn candidates(
        &self,
        first: &[Entry],
        host_priority: Priority,
        scope: &Scope,
    ) -> Vec<Entry> {
        let mut found: Vec<_> = first
            .iter()
            .filter_map(|&entry| self.get(entry))
            .filter(|it| it.may_join(host_priority))
            .collect();
        let mut entries: BTreeSet<_> = found.iter().map(|call| call.entry).collect();
        let mut searched = FxHashSet::default();
        let is_free = |key| {
            self.writers
                .get(&key)
                .and_then(BTreeSet::first)
                .is_none_or(|it| it.host_priority >= host_priority)
        };
        while let Some(call) = found.pop() {
            for key in call.written().filter(|&key| searched.insert(key) && is_free(key)) {
                let others = self.writers[&key].iter().take(MAX_CALLS);
                for other in others.map(|entry| &self.calls[&entry.caller]) {
                    if entries.len() < MAX_CALLS
                        && other.may_join(host_priority)
                        && asks(&other.queries).all(|ask| is_free(ask.key))
                        && entries.insert(other.entry)
                        && matches!(scope, Scope::All)
                    {
                        found.push(other);
                    }
                }
            }
        }
        entries.into_iter().collect()
    }

    /// Every key that these calls ask for, by host. A host grants locks in order until it must
    /// wait, so the keys that most calls want come first.
    pub fn union(&self, entries: &[Entry], scope: &Scope) -> BTreeMap<HostId, Vec<Ask>> {
        let mut wanted = BTreeMap::<Key, Vec<&Ask>>::new();
        let calls = entries.iter().filter_map(|&entry| self.get(entry));
        for ask in calls.flat_map(|call| asks(&call.queries)) {
            wanted.entry(ask.key).or_default().push(ask);
        }
        let mut wanted = Vec::from_iter(wanted);
        wanted.sort_by_key(|(_, asks)| Reverse(asks.len()));
        let mut union = BTreeMap::<_, Vec<_>>::new();
        for (key, asks) in wanted {
            let lock = asks.iter().map(|ask| ask.lock).fold(Lock::None, Lock::max);
            let is_optional = matches!(scope, Scope::Only(own) if !own.contains(&key));
            let want = match merge(&asks) {
                Want::Exact | Want::Lock(Access::WRITE) if is_optional => Want::IfFree,
                want => want,
            };
            union.entry(key.host()).or_default().push(Ask { key, want, lock });
        }
        union
    }
}

/// Merges several calls' asks about one key into a single ask. Its answer must be enough to serve
/// all those calls, one after another.
fn merge(asks: &[&Ask]) -> Want {
    let (mut items, mut is_exact, mut bounds, mut locks) = (0, false, None, Access::empty());
    for ask in asks {
        match ask.want {
            Want::Item { .. } => items += 1,
            Want::Lock(access) => locks |= access,
            // A call that wants at least `min` usually takes that much, and one that wants room
            // usually adds an item.
            Want::Within(Bounds { min, max }) => {
                let sum = |so_far: Bounds| Bounds {
                    min: so_far.min.saturating_add(min.max(0)),
                    max: so_far.max.min(max).saturating_sub(i64::from(max < i64::MAX)),
                };
                bounds = Some(bounds.map_or(Bounds { min: min.max(0), max }, sum));
            }
            _ => is_exact = true,
        }
    }
    match (items, is_exact, bounds) {
        (1.., ..) => Want::Front(items),
        (_, true, _) => Want::Exact,
        (.., Some(bounds)) => Want::Within(bounds),
        _ => Want::Lock(locks),
    }
}
