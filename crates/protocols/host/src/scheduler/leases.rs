//! Leases, which end the locks and queue places of a transaction whose gateway has gone.
//!
//! A lease needs no renewal. It lasts until its transaction commits or its gateway releases it, or
//! until the failure detector suspects that gateway. In case a release was lost, the gateway is
//! reminded of each lock that is kept for long.
//!
//! A suspicion may be wrong, since a full link can stand still for a moment. A transaction that needs
//! its locks for longer than the gaps between such moments would never commit. So each time that it
//! loses them to a suspicion, its next lease gets a longer **grace**, for which it outlasts one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_base::detector::Detector;
use tessel_base::{Haste, Time};
use tessel_wire::{Access, Key, NodeId, Priority};

use crate::request::Asker;
use crate::timing;

/// What one transaction holds at this host.
#[derive(Clone, Debug, Default)]
pub struct Lease {
    /// The node that sent its last query.
    gateway: NodeId,
    /// When the transaction was last granted a lock, and when its gateway was last reminded since
    /// then.
    since: Time,
    reminded_at: Option<Time>,
    /// The locks that it was granted. Older transactions may have taken some of them since.
    pub locks: BTreeSet<(Key, Access)>,
    /// Its queries that are in locks' wait queues.
    pub queued: Vec<Asker>,
    /// When the transaction last [yielded](super::first_reads) its locks.
    yielded_at: Option<Time>,
    /// Since when its gateway has been suspected, while it has had locks.
    suspected_at: Option<Time>,
}

/// What a sweep has found.
#[derive(Default)]
pub struct Sweep {
    /// The leases whose gateways are suspected.
    pub expired: Vec<Priority>,
    /// The leases to remind each gateway of.
    pub reminders: BTreeMap<NodeId, Vec<Priority>>,
}

#[derive(Clone, Debug, Default)]
pub struct Leases {
    leases: FxHashMap<Priority, Lease>,
    /// The grace of each transaction that has lately lost locks to a suspicion, and when it did.
    graces: FxHashMap<Priority, (Duration, Time)>,
    swept_at: Time,
}

impl Leases {
    /// The keys on which `priority` has been granted locks.
    pub fn locked_keys(&self, priority: Priority) -> impl Iterator<Item = Key> {
        self.leases.get(&priority).into_iter().flat_map(|lease| &lease.locks).map(|&(key, _)| key)
    }

    /// The last few queries of `priority` that have been put in wait queues. Only a hostile worker's
    /// call has more, and it can have thousands.
    pub fn last_queued(&self, priority: Priority) -> Vec<Asker> {
        let queued = self.leases.get(&priority).into_iter().flat_map(|lease| &lease.queued);
        queued.rev().take(8).copied().collect()
    }

    pub fn has_lock(&self, priority: Priority, key: Key, access: Access) -> bool {
        self.leases.get(&priority).is_some_and(|lease| lease.locks.contains(&(key, access)))
    }

    pub fn add_lock(&mut self, priority: Priority, key: Key, access: Access, now: Time) {
        let lease = self.leases.entry(priority).or_default();
        (lease.since, lease.reminded_at) = (now, None);
        lease.locks.insert((key, access));
    }

    pub fn remove_locks(&mut self, priority: Priority, key: Key) -> Vec<(Key, Access)> {
        let Some(lease) = self.leases.get_mut(&priority) else { return Vec::new() };
        let is_on_key = |(held, _): &(Key, Access)| {
            #[cfg(test)]
            crate::tests::LOCKS_EXAMINED.with(|count| count.set(count.get() + 1));
            *held == key
        };
        lease.locks.extract_if((key, Access::empty())..=(key, Access::all()), is_on_key).collect()
    }

    /// Returns whether the lease had that lock.
    pub fn remove_lock(&mut self, priority: Priority, key: Key, access: Access) -> bool {
        self.leases.get_mut(&priority).is_some_and(|lease| lease.locks.remove(&(key, access)))
    }

    pub fn remove_other_locks(&mut self, priority: Priority, kept: Key) -> Vec<(Key, Access)> {
        let Some(lease) = self.leases.get_mut(&priority) else { return Vec::new() };
        lease.locks.extract_if(.., |(held, _)| *held != kept).collect()
    }

    pub fn remove(&mut self, priority: Priority) -> Option<Lease> {
        self.leases.remove(&priority)
    }

    /// Notes that a query has been attempted, and whether it is now in a lock's wait queue. Its
    /// place there lasts only as long as the lease.
    pub fn on_query(&mut self, priority: Priority, asker: Asker, is_queued: bool, now: Time) {
        let lease = match is_queued {
            true => Some(self.leases.entry(priority).or_insert_with(|| Lease::new(now))),
            false => self.leases.get_mut(&priority),
        };
        let Some(lease) = lease else { return };
        lease.gateway = asker.node;
        lease.queued.retain(|&other| other != asker);
        lease.queued.extend(is_queued.then_some(asker));
    }

    /// Whether the transaction has locks to yield, and has not yielded any at this instant already.
    pub fn try_yield(&mut self, priority: Priority, now: Time) -> bool {
        let Some(lease) = self.leases.get_mut(&priority) else { return false };
        !lease.locks.is_empty() && lease.yielded_at.replace(now) != Some(now)
    }

    /// All the leases of a suspected gateway expire together, so that it delays each queue once,
    /// and not once for each of its transactions. Only a lease with a grace may last longer.
    pub fn sweep(&mut self, detector: &mut Detector, now: Time) -> Sweep {
        let mut sweep = Sweep::default();
        if now < self.next_timer() {
            return sweep;
        }
        self.swept_at = now;
        self.leases.retain(|_, lease| !lease.locks.is_empty() || !lease.queued.is_empty());
        let (mut suspects, pause) = (BTreeSet::new(), 2 * detector.timeout(now));
        for (&priority, lease) in &mut self.leases {
            let suspected_at = lease.suspected_at.take();
            // A lock that is granted during a grace does not begin that grace again.
            let is_new = suspected_at.is_none() && now - lease.since < timing::MIN_TIMEOUT;
            if lease.locks.is_empty() || is_new {
                continue;
            }
            let due =
                timing::back_off(lease.since, pause, lease.reminded_at.unwrap_or(lease.since));
            if detector.suspects(lease.gateway, lease.since, Haste::Urgent, now) {
                suspects.insert(lease.gateway);
                lease.suspected_at = suspected_at.or(Some(now));
            } else if due <= now
                && (sweep.reminders.contains_key(&lease.gateway)
                    || detector.may_remind(lease.gateway, Haste::Urgent, due, now))
            {
                lease.reminded_at = Some(now);
                sweep.reminders.entry(lease.gateway).or_default().push(priority);
            }
        }
        self.graces.retain(|_, &mut (_, at)| now - at < timing::GRACE_MEMORY);
        for (&priority, lease) in self.leases.iter().filter(|it| suspects.contains(&it.1.gateway)) {
            if let Some(since) = lease.suspected_at {
                let grace = self.graces.get(&priority).map_or(Duration::ZERO, |&(grace, _)| grace);
                if now - since < grace {
                    continue;
                }
                let longer = (2 * grace).clamp(timing::FIRST_GRACE, timing::UNREACHABLE_AFTER);
                self.graces.insert(priority, (longer, now));
            }
            sweep.expired.push(priority);
        }
        sweep
    }

    pub fn next_timer(&self) -> Time {
        if self.leases.is_empty() { Time::NEVER } else { self.swept_at + timing::SWEEP_INTERVAL }
    }
}

impl Lease {
    fn new(now: Time) -> Self {
        Self { since: now, ..Self::default() }
    }
}
