//! Timing one call, and finding the keys that it conflicted on, for `tessel top`.
//!
//! A host does not say why it refuses a commit. So a call keeps the versions that a lost attempt
//! read, and blames the keys that its rerun finds changed. If there are none, it lost to a lock or
//! a bound. It then blames a key that has explained another of its losses, or else the keys that it was
//! changing without having read them.
//!
//! Nothing here affects what a call does.

use std::mem;
use std::time::Duration;

use tessel_base::Time;
use tessel_wire::calls::{KeyUse, Phase, Spent};
use tessel_wire::{Key, ReadCondition, Timestamp};

use crate::Worker;
use crate::attempt::Attempt;
use crate::session::Sample;

/// The most reads of a lost attempt that are compared with its rerun's.
const COMPARED_KEYS: usize = 256;
/// The most keys that are blamed for one conflict, and that one attempt is said to have changed.
const BLAMED_KEYS: usize = 4;
const WRITTEN_KEYS: usize = 8;
/// The most blamed keys that one call remembers.
const KEPT_KEYS: usize = 16;

/// Measures one call as its caller sees it, which may take several runs of the retry loop. The call is
/// counted when it succeeds, or else when this is dropped. It is small, since millions may wait for credit.
pub struct Meter<'a> {
    /// None once the call has been counted.
    worker: Option<&'a Worker>,
    name: &'static str,
    began: Time,
    /// What a run has left, unless it succeeded with no conflict.
    laps: Option<Box<Laps>>,
}

impl Worker {
    /// Starts to measure a call.
    #[inline(always)]
    pub fn meter(&self, name: &'static str) -> Meter<'_> {
        Meter { worker: Some(self), name, began: self.0.driver.now(), laps: None }
    }
}

impl Meter<'_> {
    /// The keys that the call has conflicted on.
    #[inline(always)]
    pub fn conflicts(&self) -> &[Key] {
        self.laps.as_ref().and_then(|it| it.losses.as_ref()).map_or(&[], |it| &it.blamed)
    }

    /// The call is parked from now on, though not at any node.
    pub fn park(&mut self) {
        if let (Some(worker), Some(laps)) = (self.worker, &mut self.laps) {
            laps.enter(Phase::Parked, worker.0.driver.now());
        }
    }

    /// What a run of the retry loop starts with.
    #[inline(always)]
    pub(crate) fn begin_run(&mut self) -> Laps {
        let new = || Laps { name: self.name, since: self.began, ..Laps::default() };
        self.laps.take().map_or_else(new, |it| *it)
    }

    #[inline(always)]
    pub(crate) fn end_run(&mut self, laps: &mut Laps, has_succeeded: bool) {
        if let Some(worker) = self.worker.take_if(|_| has_succeeded) {
            laps.count(worker, false);
        }
        if !has_succeeded || laps.losses.is_some() {
            crate::rarely(|| self.laps = Some(Box::new(mem::take(laps))));
        }
    }
}

impl Drop for Meter<'_> {
    fn drop(&mut self) {
        if let Some(worker) = self.worker {
            crate::rarely(|| self.begin_run().count(worker, true));
        }
    }
}

/// Where a call's time has gone so far.
#[derive(Default)]
pub(crate) struct Laps {
    name: &'static str,
    /// What the time from `since` on counts as.
    pub phase: Phase,
    since: Time,
    spent: Spent,
    pub attempts: u32,
    /// Whether its last commit could wait at its host for an item.
    pub may_have_stood: bool,
    losses: Option<Box<Losses>>,
}

/// A call's conflicts.
#[derive(Default)]
struct Losses {
    count: u16,
    /// What the last attempt read, and what else it relied on or changed, if it was lost.
    read: Vec<(Key, Timestamp)>,
    unread: Vec<Key>,
    /// A key for each conflict that is explained, or several.
    blamed: Vec<Key>,
    /// Whether those were found changed. Otherwise they are guesses.
    is_proven: bool,
}

impl Losses {
    /// Blames the last loss, if that is still unexplained, on the keys that have `changed` since.
    fn blame(&mut self, changed: Vec<Key>) {
        let (read, unread) = (mem::take(&mut self.read), mem::take(&mut self.unread));
        match (changed.is_empty(), self.is_proven) {
            _ if read.is_empty() && unread.is_empty() => {}
            (false, false) => (self.blamed, self.is_proven) = (changed, true),
            (false, true) => self.blamed.extend(changed),
            (true, true) => self.blamed.extend(self.blamed.last().copied()),
            (true, false) => self.blamed.extend(unread),
        }
        self.blamed.truncate(KEPT_KEYS);
    }

    /// Each blamed key gets an equal share of the time that the call waited for locks.
    fn uses(&self, spent: &Spent) -> impl Iterator<Item = (Key, KeyUse)> {
        let waited_us = spent.of(Phase::Locks) / self.blamed.len().max(1) as u64;
        self.blamed.iter().map(move |&key| (key, KeyUse { conflicts: 1, waited_us, writes: 0 }))
    }
}

impl Laps {
    #[inline(always)]
    pub fn enter(&mut self, phase: Phase, now: Time) {
        let began = mem::replace(&mut self.since, now);
        self.spent.add(mem::replace(&mut self.phase, phase), now.0.saturating_sub(began.0));
    }

    /// Adds the call, which has ended, to its session's tally.
    #[inline(never)]
    fn count(&mut self, worker: &Worker, has_failed: bool) {
        worker.update(|session, now| {
            self.enter(self.phase, now);
            let Self { name, spent, attempts, may_have_stood, .. } = *self;
            let conflicts = self.losses.as_ref().map_or(0, |losses| {
                losses
                    .uses(&spent)
                    .for_each(|(key, it)| session.tally.note_use(name, key, it, now));
                losses.count
            });
            session.tally.note_end(
                Sample { name, spent, attempts, conflicts, has_failed, may_have_stood },
                now,
            );
        });
    }

    /// Ends a body that has `waited` for answers in this phase.
    #[inline(always)]
    pub fn end_body(&mut self, waited: Duration, phase: Phase, now: Time) {
        self.enter(phase, now);
        self.spent.shift(waited.as_micros() as u64, Phase::Body, phase);
    }

    /// Notes that an attempt has been lost to another transaction. What it was changing is reported
    /// now, since its rerun may hold locks on that for long.
    #[cold]
    pub fn note_loss(&mut self, attempt: &Attempt, worker: &Worker) {
        let losses = self.losses.get_or_insert_default();
        losses.count = losses.count.saturating_add(1);
        let conditions = || attempt.view.conditions().flat_map(|(_, all)| all);
        let version = |key| Some((key, attempt.view.known(key)?.version));
        let exact = conditions().filter(|it| matches!(it, ReadCondition::Version(..)));
        let exact = exact.map(|it| it.key()).chain(attempt.view.guessed().iter().copied());
        losses.read = exact.take(COMPARED_KEYS).filter_map(version).collect();
        let bounded = conditions().map(|it| it.key()).chain(attempt.presumed.keys().copied());
        losses.unread.clear();
        for key in bounded.chain(written(attempt)).take(COMPARED_KEYS) {
            let is_new = !losses.unread.contains(&key) && losses.read.iter().all(|it| it.0 != key);
            losses.unread.extend((is_new && losses.unread.len() < BLAMED_KEYS).then_some(key));
        }
        self.note_writes(attempt, worker);
    }

    /// Finds what the last attempt was lost to, if it was, by what this one has read.
    #[inline(always)]
    pub fn explain_loss(&mut self, rerun: &Attempt) {
        if let Some(losses) = &mut self.losses {
            crate::rarely(|| {
                let has_changed = |&(key, version): &(Key, Timestamp)| {
                    rerun.view.known(key).is_some_and(|now| now.version != version)
                };
                let changed = losses.read.iter().copied().filter(has_changed).map(|it| it.0);
                losses.blame(changed.take(BLAMED_KEYS).collect());
            });
        }
    }

    /// Notes what an attempt has committed, if it is in the sample.
    #[inline(always)]
    pub fn note_commit(&self, attempt: &Attempt, worker: &Worker) {
        if self.losses.is_some() || worker.session().tally.wants_writes(self.name) {
            self.note_writes(attempt, worker);
        }
    }

    #[cold]
    fn note_writes(&self, attempt: &Attempt, worker: &Worker) {
        let write = KeyUse { writes: 1, ..KeyUse::default() };
        // An errand has no name.
        if !self.name.is_empty() {
            worker.update(|session, now| {
                let keys = written(attempt).take(WRITTEN_KEYS);
                keys.for_each(|key| session.tally.note_use(self.name, key, write, now));
            });
        }
    }
}

/// The keys that an attempt changes, and the bags and queues that it takes from.
fn written(attempt: &Attempt) -> impl Iterator<Item = Key> {
    let changes = &attempt.changes;
    changes
        .accesses()
        .map(|(key, _)| key)
        .chain(changes.taken_from())
        .chain(changes.deferred.targets())
}
