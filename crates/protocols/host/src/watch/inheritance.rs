//! What watchers need to know of the transactions that earlier leaders left undecided.
//!
//! The last leader may have applied such a transaction, and shown its write to a call that then parked.
//! This leader first has the key's older version, and then applies the write under a new one. Neither is
//! the version that the call read, and yet nothing has changed for it. So a report says if only inherited
//! transactions have changed a key since some earlier version. The log has that too, for later leaders.
//! They continue the record with the transactions that are still undecided, unless a newer one may be among those.
//!
//! The call may instead have read a write that was lost, and the decision may take as long as another host
//! is down. Others can use a counter or a collection meanwhile, so its watchers wait only for a moment.

use rustc_hash::FxHashMap;
use tessel_base::Time;
use tessel_state::State;
use tessel_wire::host::Inherited;
use tessel_wire::log::{InheritedChange, Mutation};
use tessel_wire::{Content, Key, Part, Timestamp, Write};

use crate::Step;
use crate::participant::{Intents, Prepared};
use crate::rules;
use crate::timing;

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Inheritance {
    undecided: FxHashMap<Key, Undecided>,
    /// The version that the last such transaction gave each key.
    committed: FxHashMap<Key, (Timestamp, Inherited)>,
    /// When to stop waiting for the transactions that change counts.
    counts_wait_until: Option<Time>,
}

/// A key that such transactions would still change.
#[derive(Clone, Copy, Debug)]
struct Undecided {
    transactions: usize,
    version: Timestamp,
    /// No other transaction has changed the key since this version.
    before: Timestamp,
    /// Whether its watchers still wait for the decisions.
    is_awaited: bool,
    /// See [`InheritedChange::is_followed`].
    is_followed: bool,
}

/// Drops the logged records of the keys that have changed since. So a key has a record only while, and
/// for one term after, an inherited commit is its last.
pub fn drop_outdated(step: &mut Step) {
    for (key, InheritedChange { made, .. }) in step.state().inherited().clone() {
        if !step.state().heap().is_dormant(key.var) && step.state().version(key) != made {
            step.speculative.mutation(Mutation::Inherited(key, None));
        }
    }
}

impl Inheritance {
    pub fn new(intents: &Intents, state: &State, now: Time) -> Self {
        let (mut undecided, mut continued) = (FxHashMap::default(), FxHashMap::default());
        for key in intents.transactions().flat_map(keys_to_change) {
            let version = state.version(key);
            let earlier =
                state.inherited().get(&key).filter(|it| it.made == version && !it.is_followed);
            let before = earlier.map_or(version, |it| it.before);
            continued.extend(earlier.map(|_| (key, (version, committed(key, before, state)))));
            let unchanged = Undecided {
                transactions: 0,
                version,
                before,
                is_awaited: true,
                is_followed: false,
            };
            undecided.entry(key).or_insert(unchanged).transactions += 1;
        }
        let counts_wait_until = (!undecided.is_empty()).then(|| now + timing::INHERITED_COUNT_WAIT);
        Self { undecided, committed: continued, counts_wait_until }
    }

    pub fn next_timer(&self) -> Time {
        self.counts_wait_until.unwrap_or(Time::NEVER)
    }

    /// Returns the counts whose watchers have now waited long enough.
    pub fn take_overdue(&mut self, state: &State, now: Time) -> Vec<Key> {
        if self.counts_wait_until.take_if(|at| *at <= now).is_none()
            || !rules::InheritedCountsAreAwaitedBriefly.kept()
        {
            return Vec::new();
        }
        let is_count =
            |key| state.cell(key).is_some_and(|it| matches!(it.content, Content::Count(_)));
        let mut overdue = Vec::new();
        for (&key, it) in self.undecided.iter_mut().filter(|(key, _)| is_count(**key)) {
            it.is_awaited = false;
            overdue.push(key);
        }
        overdue
    }

    /// What to report with this `version` of the key. An earlier version than the current one is reported
    /// while the current one waits for a slow log.
    pub fn of(&self, key: Key, version: Timestamp, state: &State) -> Option<Inherited> {
        let is_awaited = self.undecided.get(&key).is_some_and(|it| it.is_awaited);
        match self.committed.get(&key) {
            Some(&(made, committed)) if version == made => Some(committed),
            Some(&(made, _)) => (version < made || is_awaited).then_some(Inherited::Undecided),
            None if is_awaited => Some(Inherited::Undecided),
            None => {
                let &InheritedChange { before, made, .. } = state.inherited().get(&key)?;
                (version == made && state.version(key) == made)
                    .then(|| committed(key, before, state))
            }
        }
    }

    pub fn on_change(&mut self, key: Key, state: &State) {
        if let Some(it) = self.undecided.get_mut(&key).filter(|it| it.version != state.version(key))
        {
            (it.version, it.before) = (state.version(key), state.version(key));
        }
    }

    /// Takes in a part that this leader is about to prepare.
    pub fn on_prepare(&mut self, part: &Part, step: &mut Step) {
        if self.undecided.is_empty() && step.state().inherited().is_empty() {
            return;
        }
        for key in part.writes.iter().map(Write::cell) {
            self.undecided.entry(key).and_modify(|it| it.is_followed = true);
            if let Some(&change) = step.state().inherited().get(&key).filter(|it| !it.is_followed) {
                let is_current = change.made == step.state().version(key);
                let change = InheritedChange { is_followed: true, ..change };
                step.speculative.mutation(Mutation::Inherited(key, is_current.then_some(change)));
            }
        }
    }

    /// Takes in a transaction that has just been carried out or aborted. Returns the keys that now have no
    /// inherited transaction left.
    pub fn on_decided(&mut self, prepared: &Prepared, step: &mut Step) -> Vec<Key> {
        let mut settled = Vec::new();
        for key in keys_to_change(prepared).take_while(|_| prepared.since.is_none()) {
            let Some(it) = self.undecided.get_mut(&key) else { continue };
            if let Some(version) = step.state().cell(key).map(|cell| cell.version)
                && std::mem::replace(&mut it.version, version) != version
            {
                self.committed.insert(key, (version, committed(key, it.before, step.state())));
                if rules::InheritanceIsLogged.kept() {
                    let change = InheritedChange {
                        before: it.before,
                        made: version,
                        is_followed: it.is_followed,
                    };
                    step.speculative.mutation(Mutation::Inherited(key, Some(change)));
                }
            }
            it.transactions -= 1;
            if it.transactions == 0 {
                self.undecided.remove(&key);
                settled.push(key);
            }
        }
        settled
    }
}

fn committed(key: Key, before: Timestamp, state: &State) -> Inherited {
    let content = state.cell(key).map(|cell| &cell.content);
    let digest = content.filter(|it| is_self_contained(key, it, state)).map(Content::digest);
    // No park has this for its digest, so the worker will look at the key for itself.
    Inherited::Committed { before, digest: digest.unwrap_or(u64::MAX) }
}

/// Whether `content` is all that a reader of `key` can have seen. A collection's length is not, since a
/// write that was lost may have left as many items, but other ones.
fn is_self_contained(key: Key, content: &Content, state: &State) -> bool {
    let has_items = state.variable(key.var).is_some_and(|variable| variable.items().is_some());
    !matches!(content, Content::Count(1..)) || !(has_items || state.table(key.var).is_some())
}

fn keys_to_change(prepared: &Prepared) -> impl Iterator<Item = Key> {
    prepared.accesses.iter().filter(|it| it.access.is_change()).map(|it| it.key)
}
