//! The undecided transactions, and their intents.
//!
//! An intent records how a prepared transaction uses one key. It keeps conflicting commits out from
//! the moment of the prepare. A reader of a count waits for the intent only once the transaction
//! has [voted](super::vote).
//!
//! - A transaction is prepared at most once, and only a decision removes its intents.
//! - No two intents on a key conflict.
//! - Thousands of transactions may have intents on one count, so no question visits each of them.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tessel_base::Time;
use tessel_base::cache::{prefetch, prefetch_any};
use tessel_wire::host::Proposal;
use tessel_wire::jobs::JobKey;
use tessel_wire::{Access, Key, Part, Timestamp, TxId};

use super::access::KeyAccess;
use super::escrow::{Margins, Totals};
use super::recovery::Recovery;
use super::settling::Placed;
use crate::rules;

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
    /// It is set if an image is waiting to learn how the part is applied.
    pub(super) placed: Option<Placed>,
}

impl Prepared {
    pub(super) fn inherited(proposal: Arc<Proposal>, accesses: Vec<KeyAccess>, now: Time) -> Self {
        let recovery = Recovery::new(None, now);
        Self { proposal, accesses, vote: None, since: None, recovery, placed: None }
    }
}

/// The intents on one key. Each has its transaction's place in the order of prepares.
#[derive(Clone, Debug)]
enum OnKey {
    One(u64, TxId, KeyAccess),
    Many(Box<Crowd>),
}

#[derive(Clone, Debug, Default)]
struct Crowd {
    /// The transactions that use the key in each way, oldest first. None of these maps is empty.
    by_access: BTreeMap<Access, BTreeMap<u64, TxId>>,
    totals: Totals,
    voted_writers: usize,
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Intents {
    by_key: FxHashMap<Key, OnKey>,
    prepared: FxHashMap<TxId, (u64, Box<Prepared>)>,
    last_place: u64,
}

impl Intents {
    /// What escrow needs to know of the intents on `key`, if it has any.
    pub fn margins(&self, key: Key) -> Option<Margins> {
        Some(match self.by_key.get(&key)? {
            OnKey::One(.., intent) => Margins::of(intent),
            OnKey::Many(crowd) => crowd.totals.margins(),
        })
    }

    pub fn any_on(&self, key: Key) -> bool {
        self.by_key.contains_key(&key)
    }

    /// Whether an intent on `key` conflicts with `access`.
    pub fn conflict_with(&self, key: Key, access: Access) -> bool {
        self.oldest(key, |other| other.conflicts_with(access)).is_some()
    }

    /// When this leader learned of the oldest intent on `key` that conflicts with `access`.
    pub fn oldest_conflict(&self, key: Key, access: Access) -> Option<Time> {
        let id = self.oldest(key, |other| other.conflicts_with(access))?;
        Some(self.get(id)?.recovery.since)
    }

    /// The undecided transaction that would change `key`, and that was prepared first.
    pub fn oldest_writer(&self, key: Key) -> Option<&Prepared> {
        self.get(self.oldest(key, Access::is_change)?)
    }

    /// Likewise, of those that would append to it.
    pub fn oldest_appender(&self, key: Key) -> Option<&Prepared> {
        self.get(self.oldest(key, |access| access.contains(Access::APPEND))?)
    }

    /// Whether a transaction that changes `key` has voted, and so may be committed already.
    pub fn has_voted_writer(&self, key: Key) -> bool {
        match self.by_key.get(&key) {
            Some(OnKey::Many(crowd)) => crowd.voted_writers > 0,
            _ => self.oldest_writer(key).is_some_and(|writer| writer.vote.is_some()),
        }
    }

    fn oldest(&self, key: Key, matches: impl Fn(Access) -> bool) -> Option<TxId> {
        self.by_key.get(&key)?.oldest(matches)
    }

    /// Every undecided transaction, in no order.
    pub fn transactions(&self) -> impl Iterator<Item = &Prepared> {
        self.prepared.values().map(|(_, prepared)| &**prepared)
    }

    pub(super) fn transactions_mut(&mut self) -> impl Iterator<Item = &mut Prepared> {
        self.prepared.values_mut().map(|(_, prepared)| &mut **prepared)
    }

    pub(super) fn get(&self, id: TxId) -> Option<&Prepared> {
        self.prepared.get(&id).map(|(_, prepared)| &**prepared)
    }

    /// Starts to load the undecided transactions among these, and their intents. It passes on the part of each.
    pub(crate) fn prefetch(&self, ids: impl Iterator<Item = TxId>, mut visit: impl FnMut(&Part)) {
        /// Later ones would push the first out of the cache again.
        const MAX_KEYS: usize = 8;
        let mut found = SmallVec::<[_; 32]>::new();
        for prepared in ids.filter_map(|id| self.get(id)) {
            prefetch(prepared);
            found.push(prepared);
        }
        for prepared in &found {
            prefetch(&*prepared.proposal);
            prefetch(&prepared.accesses[..]);
        }
        for prepared in &found {
            prefetch(&prepared.proposal.part.writes[..]);
            let keys = prepared.accesses.iter().take(MAX_KEYS);
            keys.for_each(|intent| prefetch_any(self.by_key.get(&intent.key)));
        }
        found.iter().for_each(|prepared| visit(&prepared.proposal.part));
    }

    /// Returns an undecided transaction's vote. If it has none yet, `propose` makes it.
    pub(super) fn vote(&mut self, id: TxId, propose: impl FnOnce() -> Timestamp) -> Timestamp {
        let (_, prepared) =
            self.prepared.get_mut(&id).expect("only an undecided transaction votes");
        *prepared.vote.get_or_insert_with(|| {
            for intent in prepared.accesses.iter().filter(|it| it.access.is_change()) {
                if let Some(OnKey::Many(crowd)) = self.by_key.get_mut(&intent.key) {
                    crowd.voted_writers += 1;
                }
            }
            propose()
        })
    }

    pub(super) fn insert(&mut self, prepared: Box<Prepared>) {
        self.last_place += 1;
        let (id, place) = (prepared.proposal.id, self.last_place);
        for intent in prepared.accesses.iter().filter(|it| leaves_intent(it)) {
            // A leader of release 0.3 prepared any number of pushes to one group of jobs.
            let may_conflict =
                prepared.since.is_none() && JobKey::of(intent.key.index) == JobKey::Group;
            let on_key = match self.by_key.entry(intent.key) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    entry.insert(OnKey::One(place, id, *intent));
                    continue;
                }
            };
            let conflicts = on_key.oldest(|other| other.conflicts_with(intent.access)).is_some();
            assert!(may_conflict || !conflicts, "intents conflict");
            if let OnKey::One(first_place, first_id, first) = *on_key {
                let mut crowd = Box::<Crowd>::default();
                crowd.add(first_place, &self.prepared[&first_id].1, &first);
                *on_key = OnKey::Many(crowd);
            }
            if let OnKey::Many(crowd) = on_key {
                crowd.add(place, &prepared, intent);
            }
        }
        let earlier = self.prepared.insert(id, (place, prepared));
        assert!(earlier.is_none(), "a transaction is prepared at most once");
    }

    pub(super) fn remove(&mut self, id: TxId) -> Option<Box<Prepared>> {
        let (place, prepared) = self.prepared.remove(&id)?;
        for intent in prepared.accesses.iter().filter(|it| leaves_intent(it)) {
            let Entry::Occupied(mut on_key) = self.by_key.entry(intent.key) else {
                unreachable!("only a decision removes an intent")
            };
            match on_key.get_mut() {
                OnKey::One(_, owner, _) => {
                    assert!(*owner == id, "a decision removes its own intents")
                }
                OnKey::Many(crowd) => {
                    crowd.remove(place, &prepared, intent);
                    if !crowd.by_access.is_empty() {
                        continue;
                    }
                }
            }
            on_key.remove();
        }
        Some(prepared)
    }
}

fn leaves_intent(access: &KeyAccess) -> bool {
    access.access != Access::READ || rules::ReadsLeaveIntents.kept()
}

impl OnKey {
    fn oldest(&self, matches: impl Fn(Access) -> bool) -> Option<TxId> {
        let matches = |access| {
            #[cfg(test)]
            crate::tests::INTENTS_EXAMINED.with(|count| count.set(count.get() + 1));
            matches(access)
        };
        match self {
            Self::One(_, id, intent) => matches(intent.access).then_some(*id),
            Self::Many(crowd) => {
                let groups = crowd.by_access.iter().filter(|(access, _)| matches(**access));
                groups.filter_map(|(_, group)| group.first_key_value()).min().map(|(_, id)| *id)
            }
        }
    }
}

impl Crowd {
    fn add(&mut self, place: u64, owner: &Prepared, intent: &KeyAccess) {
        self.by_access.entry(intent.access).or_default().insert(place, owner.proposal.id);
        self.totals.add(place, intent);
        self.voted_writers += usize::from(owner.vote.is_some() && intent.access.is_change());
    }

    fn remove(&mut self, place: u64, owner: &Prepared, intent: &KeyAccess) {
        let group = self.by_access.get_mut(&intent.access).expect("the intent was added");
        assert!(group.remove(&place).is_some(), "a decision removes its own intents");
        if group.is_empty() {
            self.by_access.remove(&intent.access);
        }
        self.totals.remove(place, intent);
        self.voted_writers -= usize::from(owner.vote.is_some() && intent.access.is_change());
    }
}
