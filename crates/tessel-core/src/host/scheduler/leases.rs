//! Leases, which end the locks and queue places of a transaction whose gateway has gone silent.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::{Access, Key, NodeId, Priority};

use crate::Time;
use crate::host::request::Asker;

/// How long a lease lasts after its last renewal, unless its gateway has asked for longer.
const LEASE_TIMEOUT: Duration = Duration::from_millis(90);
/// How much longer a lease lasts while one of its queries is queued here. The gateway repeats such a
/// query at least every 800 ms, and need send no other renewal.
const QUEUED_LEASE_TIMEOUT: Duration = Duration::from_millis(1200);
/// How often expired leases are looked for.
const SWEEP_INTERVAL: Duration = Duration::from_millis(10);

/// What one transaction holds at this host.
#[derive(Clone, Debug)]
pub struct Lease {
    length: Duration,
    expires: Time,
    stage: Stage,
    /// The locks that it was granted. Older transactions may have taken some of them since.
    pub locks: Vec<(Key, Access)>,
    /// Its queries that have been queued. Some may have been answered since.
    pub queued: Vec<Asker>,
    /// When it last [yielded](super::batch_locks) its locks.
    yielded_at: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Running,
    /// The transaction has a queued query, which this node sent.
    Queued(NodeId),
    /// That query has been answered, and the node has not renewed the lease since.
    Answered(NodeId),
}

impl Lease {
    fn new(now: Time) -> Self {
        let (locks, queued, yielded_at) = Default::default();
        let (length, stage) = (LEASE_TIMEOUT, Stage::Running);
        Self { length, expires: now + length, stage, locks, queued, yielded_at }
    }

    fn has_expired(&self, now: Time) -> bool {
        let is_queued = matches!(self.stage, Stage::Queued(_));
        self.expires + if is_queued { QUEUED_LEASE_TIMEOUT } else { Duration::ZERO } <= now
    }

    /// The node that was granted this lease's locks after a wait, and has said nothing since.
    fn silent_node(&self) -> Option<NodeId> {
        let Stage::Answered(node) = self.stage else { return None };
        (!self.locks.is_empty()).then_some(node)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Leases {
    leases: FxHashMap<Priority, Lease>,
    swept_at: Time,
}

impl Leases {
    /// The keys on which `priority` has been granted locks.
    pub fn locked_keys(&self, priority: Priority) -> impl Iterator<Item = Key> {
        self.leases.get(&priority).into_iter().flat_map(|lease| &lease.locks).map(|&(key, _)| key)
    }

    pub fn length(&self, priority: Priority) -> Duration {
        self.leases.get(&priority).map_or(LEASE_TIMEOUT, |lease| lease.length)
    }

    /// Records a new lock, which also renews the lease.
    pub fn add_lock(&mut self, priority: Priority, key: Key, access: Access, now: Time) {
        let lease = self.get_or_start(priority, now);
        lease.expires = now + lease.length;
        lease.locks.push((key, access));
    }

    pub fn remove_locks(&mut self, priority: Priority, key: Key) -> Vec<(Key, Access)> {
        let Some(lease) = self.leases.get_mut(&priority) else { return Vec::new() };
        lease.locks.extract_if(.., |(held, _)| *held == key).collect()
    }

    pub fn remove(&mut self, priority: Priority) -> Option<Lease> {
        self.leases.remove(&priority)
    }

    pub fn renew(&mut self, priority: Priority, now: Time) {
        let Some(lease) = self.leases.get_mut(&priority) else { return };
        lease.expires = now + lease.length;
        if let Stage::Answered(_) = lease.stage {
            lease.stage = Stage::Running;
        }
    }

    pub fn set_length(&mut self, priority: Priority, length: Duration, now: Time) {
        let lease = self.get_or_start(priority, now);
        (lease.length, lease.expires) = (length, now + length);
    }

    /// Makes a query's place in a wait queue last only as long as its transaction's lease.
    pub fn on_queued(&mut self, priority: Priority, asker: Asker, now: Time) {
        let lease = self.get_or_start(priority, now);
        if !lease.queued.contains(&asker) {
            lease.queued.push(asker);
        }
        lease.stage = Stage::Queued(asker.node);
    }

    /// Notes that a queued query has been answered, so that its gateway must renew the lease again.
    pub fn on_answered(&mut self, priority: Priority, now: Time) {
        if let Some(lease) = self.leases.get_mut(&priority)
            && let Stage::Queued(node) = lease.stage
        {
            (lease.stage, lease.expires) = (Stage::Answered(node), now + lease.length);
        }
    }

    /// Whether the transaction has locks to yield, and has not yielded any at this instant already.
    pub fn try_yield(&mut self, priority: Priority, now: Time) -> bool {
        let Some(lease) = self.leases.get_mut(&priority) else { return false };
        !lease.locks.is_empty() && lease.yielded_at.replace(now) != Some(now)
    }

    /// The leases that have run out. A silent node's queued leases expire together, so that the node
    /// delays each queue once, and not once for each of its transactions.
    pub fn expired(&mut self, now: Time) -> Vec<Priority> {
        if now < self.next_timer() {
            return Vec::new();
        }
        self.swept_at = now;
        let expired = self.leases.values().filter(|lease| lease.has_expired(now));
        let silent: BTreeSet<_> = expired.filter_map(Lease::silent_node).collect();
        let ends = |lease: &Lease| match lease.stage {
            Stage::Queued(node) if silent.contains(&node) => lease.expires <= now,
            _ => lease.has_expired(now),
        };
        self.leases.iter().filter(|(_, lease)| ends(lease)).map(|(&priority, _)| priority).collect()
    }

    pub fn next_timer(&self) -> Time {
        if self.leases.is_empty() { Time::NEVER } else { self.swept_at + SWEEP_INTERVAL }
    }

    fn get_or_start(&mut self, priority: Priority, now: Time) -> &mut Lease {
        self.leases.entry(priority).or_insert_with(|| Lease::new(now))
    }
}
