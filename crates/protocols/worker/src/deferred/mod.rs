//! [Deferred operations](tessel_wire::deferred), as a body uses them.
//!
//! Each means exactly what it would if it were [run in place](in_place), by reading and then writing.
//! The body only never sees its result. So the attempt may instead presume that it succeeds, and leave it
//! for a host to run at the commit. That is a matter of speed alone.
//!
//! - A body learns nothing that could contradict what has been presumed. If it goes on to read, or uses a
//!   key that a deferred step uses, it is run again with every operation in place.
//! - So is an attempt that has deferred a step, and then retries or fails.
//! - A commit's operations all run at one host, or all in the worker. So its results are one list, in the
//!   order in which the body made them.

mod in_place;
mod later;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tessel_wire::deferred::{MAX_STEPS, Update};
use tessel_wire::jobs::{Ending, JobKey, bag_of};
use tessel_wire::{HostId, Key, VarId};

pub use self::later::Later;
use crate::attempt::Attempt;
use crate::{Error, Items, Stop, Tx, WorkQueue};

/// Where a deferred take may get its item.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Supply {
    /// A bag or a queue.
    Items(Items),
    /// A work queue, whose job is claimed for this long.
    Jobs(WorkQueue, Duration),
}

impl Supply {
    /// The bag or queue that has the items.
    pub fn var(self) -> VarId {
        match self {
            Self::Items(items) => items.var(),
            Self::Jobs(queue, _) => queue.ready(),
        }
    }
}

/// Where a result may be stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Store {
    /// A plain variable, or an element of an array.
    Cell(Key),
    /// A bag or a queue, with the capacity that it was made with.
    Items(Items, Option<i64>),
}

impl Store {
    pub(crate) fn key(self) -> Key {
        match self {
            Self::Cell(key) => key,
            Self::Items(items, _) => items.var().head(),
        }
    }
}

#[derive(Clone)]
pub(crate) enum Action {
    Take(Vec<Supply>),
    Update(Box<Update>),
    Store(Store),
}

/// An operation with its result, or a store with the result that it stores.
#[derive(Clone)]
pub(crate) struct Step {
    pub action: Action,
    pub result: Later,
    /// Whether a retry or an error in its place might not have ended the whole body.
    pub is_in_branch: bool,
}

impl Action {
    fn uses(&self, key: Key) -> bool {
        match self {
            Self::Take(supplies) => supplies.iter().any(|it| it.var().head() == key),
            Self::Update(update) => update.key == key,
            Self::Store(store) => store.key() == key,
        }
    }

    /// The host that would run it. For a take, that is the host of its last supply.
    pub fn host(&self) -> Option<HostId> {
        match self {
            Self::Take(supplies) => supplies.last().map(|it| it.var().host),
            Self::Update(update) => Some(update.key.host()),
            Self::Store(_) => None,
        }
    }

    fn may_retry(&self) -> bool {
        match self {
            Self::Update(update) => update.guard != tessel_wire::Bounds::ANY,
            Self::Store(store) => matches!(store, Store::Items(_, Some(_))),
            Self::Take(_) => true,
        }
    }

    /// How many times a take's supplies change from one host to another.
    fn crossings(&self) -> usize {
        let Self::Take(supplies) = self else { return 0 };
        supplies.array_windows().filter(|[a, b]| a.var().host != b.var().host).count()
    }
}

/// The steps that an attempt has deferred.
#[derive(Default)]
pub(crate) struct Deferred {
    pub steps: Vec<Step>,
    /// See [`Tx::stand_at_most`].
    pub patience: Option<Duration>,
    /// Whether the body has since done something that must come after them.
    is_overtaken: AtomicBool,
}

impl Deferred {
    #[inline(always)]
    pub fn clear(&mut self) {
        let Self { steps, patience, is_overtaken } = self;
        crate::small_map::clear(steps);
        (*patience, *is_overtaken) = Default::default();
    }

    /// Notes that an ordinary operation uses `key`.
    #[inline]
    pub fn note_use(&self, key: Key) {
        if self.steps.iter().any(|step| step.action.uses(key)) {
            self.is_overtaken.store(true, Relaxed);
        }
    }

    /// Notes that the body is about to learn something new from a host.
    pub fn note_ask(&self) {
        if self.steps.iter().any(|step| step.action.may_retry())
            && crate::rules::DeferredStepsComeLast.kept()
        {
            self.is_overtaken.store(true, Relaxed);
        }
    }

    /// Has the attempt run again in place, if it has deferred any step.
    pub fn abandon(&self) {
        if !self.steps.is_empty() {
            self.is_overtaken.store(true, Relaxed);
        }
    }

    pub fn is_overtaken(&self) -> bool {
        self.is_overtaken.load(Relaxed)
    }

    /// The key that each step changes. For a take, that is the head of its first supply.
    pub fn targets(&self) -> impl Iterator<Item = Key> {
        self.steps.iter().filter_map(|step| match &step.action {
            Action::Take(supplies) => Some(supplies.first()?.var().head()),
            Action::Update(update) => Some(update.key),
            Action::Store(to) => Some(to.key()),
        })
    }

    pub fn operations(&self) -> impl Iterator<Item = &Step> {
        self.steps.iter().filter(|step| step.action.host().is_some())
    }
}

impl Attempt {
    /// Whether one host could run `action` after the steps that are deferred already.
    fn can_defer(&self, action: &Action) -> bool {
        let deferred = &self.changes.deferred;
        let is_stored = |key| {
            deferred
                .steps
                .iter()
                .any(|it| matches!(it.action, Action::Store(to) if to.key() == key))
        };
        let is_fresh = |key: Key| {
            self.view.known(key).is_none() && !self.changes.touches(key) && !is_stored(key)
        };
        // A host can allow for the jobs that a claim's own commit finishes, if the claim has no guard.
        let only_finishes = |var| {
            self.changes.job_writes(var).all(|(index, value)| {
                (JobKey::of(index), Ending::of(value)) == (JobKey::Lease, Some(Ending::Finish))
                    && action.crossings() == 0
            })
        };
        let joins = |other: &Step| {
            other.action.host() == action.host()
                && other.action.crossings() + action.crossings() == 0
        };
        deferred.steps.len() < MAX_STEPS
            && match action {
                Action::Store(store) => return self.changes.created(store.key().var).is_none(),
                Action::Update(update) => is_fresh(update.key),
                Action::Take(supplies) => {
                    (1..=MAX_STEPS).contains(&supplies.len())
                        && action.crossings() <= 1
                        && supplies
                            .iter()
                            .all(|it| is_fresh(it.var().head()) && only_finishes(it.var()))
                        && !supplies.iter().any(|it| self.changes.has_job_writes(bag_of(it.var())))
                }
            }
            && deferred.operations().all(joins)
            && self.results.iter().rev().all(|it| it.provisional().is_none())
            && !self.view.has_speculative_value()
    }
}

impl Tx {
    /// Takes an item from the first of `supplies` that has one. Retries while none has.
    pub async fn take_later(&self, supplies: Vec<Supply>) -> Result<Later, Stop> {
        if supplies.is_empty() {
            return Err(Error::Invalid("a take needs at least one source".into()).into());
        }
        self.operate(Action::Take(supplies)).await
    }

    /// Adds to a whole number, and gives the sum. Retries while that would be outside the guard.
    pub async fn update_later(&self, update: Update) -> Result<Later, Stop> {
        self.operate(Action::Update(update.into())).await
    }

    /// Stores the result of one of this attempt's operations. Retries while a bag or queue is full.
    pub async fn store_later(&self, to: Store, result: &Later) -> Result<(), Stop> {
        if !self.with(|state| Ok(state.attempt.results.iter().rev().any(|it| it == result)))? {
            return Err(
                Error::Invalid("only the attempt that made a result can store it".into()).into()
            );
        }
        self.defer_or_run(Action::Store(to), result).await
    }

    /// Whether a result is nil. If a host was to choose it, the body is run again with its operations in place.
    pub fn is_nil(&self, result: &Later) -> Result<bool, Stop> {
        self.with(|state| {
            let deferred = &mut state.attempt.changes.deferred;
            if deferred.operations().any(|it| it.result == *result) {
                deferred.abandon();
            }
            Ok(result.provisional().is_some_and(|it| it.value.bytes() == [0xc0]))
        })
    }

    /// Has the attempt's later operations run in place, since its caller must hear of any retry.
    pub fn stop_deferring(&self) {
        _ = self.with(|state| {
            state.attempt.may_defer = false;
            Ok(())
        });
    }

    /// Has the attempt's claim stand at its host for no longer than this. After that the call parks, and
    /// so can be given up with no doubt.
    pub fn stand_at_most(&self, span: Duration) {
        _ = self.with(|state| {
            state.attempt.changes.deferred.patience = Some(span);
            Ok(())
        });
    }

    async fn operate(&self, action: Action) -> Result<Later, Stop> {
        let result = Later::default();
        self.with(|state| {
            state.attempt.results.push(result.clone());
            Ok(())
        })?;
        self.defer_or_run(action, &result).await.map(|()| result)
    }

    async fn defer_or_run(&self, action: Action, result: &Later) -> Result<(), Stop> {
        let is_in_branch = self.is_in_branch();
        let to_run = self.with(|state| {
            let attempt = &mut state.attempt;
            let is_allowed = match action {
                Action::Store(_) => {
                    attempt.changes.deferred.operations().any(|it| it.result == *result)
                        && (attempt.may_defer || !action.may_retry())
                }
                _ => attempt.may_defer && (attempt.may_presume || !is_in_branch),
            };
            // A read that is under way would come back after the step.
            if is_allowed && state.rounds_open == 0 && attempt.can_defer(&action) {
                attempt.changes.defer(Step { action, result: result.clone(), is_in_branch });
                return Ok(None);
            }
            attempt.changes.deferred.abandon();
            Ok(Some(action))
        })?;
        match to_run {
            Some(action) => Box::pin(self.run_in_place(&action, result)).await,
            None => Ok(()),
        }
    }
}
