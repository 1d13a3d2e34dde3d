//! The lock table: who holds each key, and who is waiting for it.
//!
//! A key has an entry only while it is in use. No two priorities hold locks that conflict. Holders
//! and queued requests are sorted by access and then by age, so that among thousands it takes only
//! a few steps to find the oldest that conflicts.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::ops::Bound::{Excluded, Unbounded};

use rustc_hash::FxHashMap;
use tessel_wire::{Access, Key, Priority, SessionId, Timestamp};

use crate::request::{Asker, Wait};
use crate::rules;

const YOUNGEST: Priority = Priority { drawn: Timestamp(u64::MAX), session: SessionId(u64::MAX) };

/// Holders or queued requests, by access and then by age. A holder has the default [`Asker`].
#[derive(Clone, Debug, Default)]
struct ByAge(BTreeSet<(Access, Priority, Asker)>);

impl ByAge {
    /// The oldest entry with each access.
    fn fronts(&self) -> impl Iterator<Item = (Access, Priority, Asker)> {
        std::iter::successors(self.0.first(), |(access, ..)| {
            self.0.range((Excluded((*access, YOUNGEST, Asker::default())), Unbounded)).next()
        })
        .copied()
    }

    fn has_older(&self, access: Access, priority: Priority) -> bool {
        self.fronts().any(|(other, oldest, _)| oldest < priority && other.conflicts_with(access))
    }

    /// Removes the younger entries that conflict, and returns whether there were any.
    fn wound_younger(&mut self, access: Access, priority: Priority) -> bool {
        let conflicting = self.fronts().filter(|(other, ..)| other.conflicts_with(access));
        let conflicting: Vec<_> = conflicting.map(|(other, ..)| other).collect();
        let mut wounded = 0;
        for other in conflicting {
            let at = |priority| Excluded((other, priority, Asker::default()));
            wounded += self.0.extract_if((at(priority), at(YOUNGEST)), |_| true).count();
        }
        wounded > 0
    }
}

#[derive(Clone, Debug, Default)]
struct KeyEntry {
    /// Every access that has been held or queued for. Where all only read, nothing else is looked at.
    accesses: Access,
    holders: ByAge,
    /// The requests in [`Wait::Queued`].
    queue: ByAge,
    /// The requests in [`Wait::Blocked`].
    blocked: BTreeSet<Asker>,
}

/// What came of granting a lock.
pub struct Grant {
    /// Whether the priority did not hold the lock already.
    pub is_new: bool,
    /// Whether younger holders lost their locks.
    pub wounded: bool,
}

/// What [`Locks::tidy`] found.
#[derive(PartialEq, Eq)]
pub enum Tidied {
    HasWaiters,
    NoWaiters,
    Removed,
}

#[derive(Clone, Debug, Default)]
pub struct Locks {
    keys: FxHashMap<Key, KeyEntry>,
}

impl Locks {
    pub fn has_entry(&self, key: Key) -> bool {
        self.keys.contains_key(&key)
    }

    pub fn has_waiters(&self, key: Key) -> bool {
        self.keys.get(&key).is_some_and(|it| !it.queue.0.is_empty() || !it.blocked.is_empty())
    }

    /// Whether an older priority holds, or is queued for, a lock that conflicts.
    ///
    /// An older consumer [waits a moment](super::items::Patience) for the holder of a queue's front
    /// to commit. So that holder's pops pass the wait queue, or each would be waiting for the other.
    pub fn has_older(&self, key: Key, access: Access, priority: Priority) -> bool {
        let entry = self.keys.get(&key).filter(|entry| entry.accesses.conflicts_with(access));
        let Some(KeyEntry { holders, queue, .. }) = entry else { return false };
        let has_front = access.contains(Access::POP)
            && holders.0.contains(&(Access::POP, priority, Asker::default()))
            && rules::FrontHolderGoesFirst.kept();
        let yielding = if has_front { access - Access::POP } else { access };
        holders.has_older(access, priority) || queue.has_older(yielding, priority)
    }

    /// As [`Self::has_older`], for a take that passes the consumers in the wait queue.
    pub fn has_older_at_front(&self, key: Key, access: Access, priority: Priority) -> bool {
        self.keys.get(&key).is_some_and(|KeyEntry { holders, queue, .. }| {
            holders.has_older(access, priority) || queue.has_older(access - Access::POP, priority)
        })
    }

    /// The accesses of the older queued requests that conflict with this one.
    pub fn queued_ahead(&self, key: Key, access: Access, priority: Priority) -> Access {
        let fronts = self.keys.get(&key).into_iter().flat_map(|entry| entry.queue.fronts());
        let ahead =
            fronts.filter(|&(it, oldest, _)| oldest < priority && it.conflicts_with(access));
        ahead.map(|(it, ..)| it).collect()
    }

    /// Whether the lock could be granted without waiting and without wounding anyone.
    pub fn is_free(&self, key: Key, access: Access, priority: Priority) -> bool {
        let conflicts = |(other, holder, _)| holder != priority && access.conflicts_with(other);
        !self.keys.get(&key).is_some_and(|entry| entry.holders.fronts().any(conflicts))
            && !self.has_older(key, access, priority)
    }

    /// Some priority that holds a lock on `key`.
    pub fn holder(&self, key: Key) -> Option<Priority> {
        #[cfg(test)]
        crate::tests::HOLDER_LOOKUPS.with(|count| count.set(count.get() + 1));
        self.keys.get(&key)?.holders.0.first().map(|&(_, priority, _)| priority)
    }

    /// As [`Self::holder`], unless the key's locks are only for reading.
    pub fn writer(&self, key: Key) -> Option<Priority> {
        let mut holders = self.keys.get(&key)?.holders.fronts();
        holders.find(|(access, ..)| access.is_change()).map(|(_, priority, _)| priority)
    }

    /// Grants a lock that no older priority is in the way of.
    pub fn grant(&mut self, key: Key, access: Access, priority: Priority) -> Grant {
        let KeyEntry { accesses, holders, .. } = self.keys.entry(key).or_default();
        debug_assert!(!holders.has_older(access, priority), "no two locks conflict");
        let wounded = accesses.conflicts_with(access) && holders.wound_younger(access, priority);
        *accesses |= access;
        Grant { wounded, is_new: holders.0.insert((access, priority, Asker::default())) }
    }

    /// Removes a lock if it is still held. Returns whether the key has an entry.
    pub fn unlock(&mut self, key: Key, access: Access, priority: Priority) -> bool {
        let Some(entry) = self.keys.get_mut(&key) else { return false };
        entry.holders.0.remove(&(access, priority, Asker::default()));
        true
    }

    pub fn add_waiter(&mut self, wait: Wait, priority: Priority, asker: Asker) {
        let entry = self.keys.entry(wait.key()).or_default();
        match wait {
            Wait::Queued(_, access) => {
                entry.accesses |= access;
                entry.queue.0.insert((access, priority, asker))
            }
            Wait::Blocked(_) => entry.blocked.insert(asker),
        };
    }

    pub fn remove_waiter(&mut self, wait: Wait, priority: Priority, asker: Asker) {
        let Some(entry) = self.keys.get_mut(&wait.key()) else { return };
        match wait {
            Wait::Queued(_, access) => entry.queue.0.remove(&(access, priority, asker)),
            Wait::Blocked(_) => entry.blocked.remove(&asker),
        };
    }

    /// The length of the key's wait queue if any request in it wants this access, or else zero.
    pub fn queue_len(&self, key: Key, access: Access) -> usize {
        let queue = self.keys.get(&key).map(|entry| &entry.queue);
        queue.filter(|it| it.fronts().any(|front| front.0 == access)).map_or(0, |it| it.0.len())
    }

    /// The oldest queued request whose access is not one of `stuck`.
    pub fn front(&self, key: Key, stuck: &[Access]) -> Option<(Access, Asker)> {
        let fronts = self.keys.get(&key)?.queue.fronts();
        let oldest =
            fronts.filter(|(access, ..)| !stuck.contains(access)).min_by_key(|front| front.1);
        oldest.map(|(access, _, asker)| (access, asker))
    }

    /// Takes the requests that are blocked on the key's intents, if `may_retry` allows that many.
    pub fn take_blocked(
        &mut self,
        key: Key,
        may_retry: impl FnOnce(usize) -> bool,
    ) -> BTreeSet<Asker> {
        let entry = self.keys.get_mut(&key).filter(|entry| may_retry(entry.blocked.len()));
        entry.map(|entry| std::mem::take(&mut entry.blocked)).unwrap_or_default()
    }

    /// Removes the key's entry if it is empty, unless `keep` says that the key is otherwise in use.
    pub fn tidy(&mut self, key: Key, keep: impl FnOnce() -> bool) -> Tidied {
        if self.keys.is_empty() {
            return Tidied::NoWaiters;
        }
        let Entry::Occupied(entry) = self.keys.entry(key) else { return Tidied::NoWaiters };
        let KeyEntry { holders, queue, blocked, .. } = entry.get();
        if !queue.0.is_empty() || !blocked.is_empty() {
            Tidied::HasWaiters
        } else if !holders.0.is_empty() || keep() {
            Tidied::NoWaiters
        } else {
            entry.remove();
            Tidied::Removed
        }
    }
}
