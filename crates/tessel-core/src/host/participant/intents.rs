//! The undecided transactions, and their intents.
//!
//! An intent records how a prepared transaction uses one key. It keeps conflicting commits out from
//! the moment of the prepare. A reader of a count waits for the intent only once the transaction
//! has [voted](super::vote).
//!
//! - A transaction is prepared at most once, and only a decision removes its intents.
//! - No two intents on a key conflict.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tessel_wire::host::Proposal;
use tessel_wire::{Access, Key, Timestamp, TxId};

use super::access::KeyAccess;
use super::recovery::Recovery;
use crate::Time;
use crate::rules::Rule;

/// A transaction that is prepared here, and whose decision has not arrived.
#[derive(Clone, Debug)]
pub struct Prepared {
    pub proposal: Arc<Proposal>,
    pub accesses: Vec<KeyAccess>,
    /// The timestamp that this leader has proposed, once it has voted.
    pub vote: Option<Timestamp>,
    /// When this leader prepared the transaction, or `None` if an earlier leader did.
    pub since: Option<Time>,
    pub(super) recovery: Recovery,
}

impl Prepared {
    pub(super) fn inherited(proposal: Arc<Proposal>, accesses: Vec<KeyAccess>, now: Time) -> Self {
        Self { proposal, accesses, vote: None, since: None, recovery: Recovery::new(None, now) }
    }
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Intents {
    by_key: FxHashMap<Key, SmallVec<[(TxId, KeyAccess); 1]>>,
    prepared: BTreeMap<TxId, Prepared>,
}

impl Intents {
    /// The intents on `key`.
    pub fn on(&self, key: Key) -> impl Iterator<Item = &KeyAccess> + Clone {
        self.by_key.get(&key).into_iter().flatten().map(|(_, intent)| {
            #[cfg(test)]
            crate::host::tests::INTENTS_EXAMINED.with(|count| count.set(count.get() + 1));
            intent
        })
    }

    pub fn any_on(&self, key: Key) -> bool {
        self.by_key.contains_key(&key)
    }

    /// Whether an intent on `key` conflicts with `access`.
    pub fn conflict_with(&self, key: Key, access: Access) -> bool {
        self.on(key).any(|intent| intent.access.conflicts_with(access))
    }

    /// When this leader learned of the oldest intent on `key` that conflicts with `access`.
    pub fn oldest_conflict(&self, key: Key, access: Access) -> Option<Time> {
        let mut intents = self.by_key.get(&key)?.iter();
        let (id, _) = intents.find(|(_, intent)| intent.access.conflicts_with(access))?;
        Some(self.prepared[id].recovery.since)
    }

    /// The undecided transactions that would change `key`.
    pub fn writers(&self, key: Key) -> impl Iterator<Item = &Prepared> {
        (self.by_key.get(&key).into_iter().flatten())
            .filter(|(_, intent)| intent.access.is_change())
            .map(|(id, _)| &self.prepared[id])
    }

    /// Whether a transaction that changes `key` has voted, and so may be committed already.
    pub fn has_voted_writer(&self, key: Key) -> bool {
        self.writers(key).any(|writer| writer.vote.is_some())
    }

    /// Every undecided transaction.
    pub fn transactions(&self) -> impl Iterator<Item = &Prepared> {
        self.prepared.values()
    }

    pub(super) fn transactions_mut(&mut self) -> impl Iterator<Item = &mut Prepared> {
        self.prepared.values_mut()
    }

    pub(super) fn get(&self, id: TxId) -> Option<&Prepared> {
        self.prepared.get(&id)
    }

    pub(super) fn get_mut(&mut self, id: TxId) -> Option<&mut Prepared> {
        self.prepared.get_mut(&id)
    }

    pub(super) fn insert(&mut self, prepared: Prepared) {
        let id = prepared.proposal.id;
        for &intent in &prepared.accesses {
            if intent.access != Access::READ || Rule::ReadsLeaveIntents.kept() {
                debug_assert!(!self.conflict_with(intent.key, intent.access), "intents conflict");
                self.by_key.entry(intent.key).or_default().push((id, intent));
            }
        }
        let earlier = self.prepared.insert(id, prepared);
        assert!(earlier.is_none(), "a transaction is prepared at most once");
    }

    pub(super) fn remove(&mut self, id: TxId) -> Option<Prepared> {
        let prepared = self.prepared.remove(&id)?;
        for access in &prepared.accesses {
            let Entry::Occupied(mut intents) = self.by_key.entry(access.key) else {
                debug_assert!(!Rule::ReadsLeaveIntents.kept(), "only a decision removes an intent");
                continue;
            };
            intents.get_mut().retain(|(owner, _)| *owner != id);
            if intents.get().is_empty() {
                intents.remove();
            }
        }
        Some(prepared)
    }
}
