//! Checks that a backup is one state of the cluster. Each transaction must be wholly in it or
//! wholly out, and all that were acknowledged before it began must be in.
//!
//! The writes to a value are applied in order, so the value in the backup shows which of them are
//! in. Changes to counters and bags commute, so a backup may hold any subset of those that were
//! under way. Those keys are compared only if none was.

use std::collections::BTreeSet;
use std::iter::once;

use tessel_wire::{Key, Timestamp};

use super::serial::Serial;
use crate::history::{AttemptId, Commit, History};
use crate::model::Thing;
use crate::verdict::{Promise, Verdict};
use crate::world::Backup;

/// See the [module](self). The outcome of each commit must be in `history`.
pub fn check(history: &History, backup: &Backup) -> Verdict {
    let (serial, things) = (Serial::replay(history)?, backup.things());
    let came_before = |commit: &Commit| commit.verdicts[0].0 < backup.began;
    let came_after = |commit: &Commit| commit.sent > backup.cut;
    let commits = || history.commits.values().filter(|commit| commit.timestamp().is_some());
    let mut inside: BTreeSet<AttemptId> =
        commits().filter(|it| came_before(it)).map(|it| it.attempt).collect();
    let mut outside: BTreeSet<AttemptId> =
        commits().filter(|it| came_after(it)).map(|it| it.attempt).collect();

    let keys: BTreeSet<Key> = serial.keys().chain(things.keys().copied()).collect();
    // The override mark is a host's own record, which no transaction writes.
    for key in keys.into_iter().filter(|&key| key != Key::override_mark(key.host())) {
        let (changes, first) = (serial.changes(key), Thing::at_first(key));
        let found = things.get(&key).unwrap_or(&first);
        let was_freed = history.freed.get(&key.var).is_some_and(|&at| at <= backup.cut);
        let commutes = matches!(found, Thing::Count(_) | Thing::Bag(_) | Thing::Queue(..));
        let is_quiet = changes.iter().all(|it| came_before(it.commit) || came_after(it.commit));
        if was_freed || (commutes && !is_quiet) {
            continue;
        }
        // Each position is a number of changes after which the key held the backup's value.
        let held = once(&first).chain(changes.iter().map(|change| &change.thing));
        let places: Vec<_> = (0..).zip(held).filter(|(_, it)| is_same(it, found)).collect();
        let (Some(&(fewest, _)), Some(&(most, _))) = (places.first(), places.last()) else {
            let last = serial.at(key, Timestamp::LIMIT);
            return Promise::Saved.broken(format!(
                "the backup has {found:?} in {key:?}, which never held that, and ended as {last:?}"
            ));
        };
        inside.extend(changes[..fewest].iter().map(|change| change.commit.attempt));
        outside.extend(changes[most..].iter().map(|change| change.commit.attempt));
    }
    match inside.intersection(&outside).next() {
        None => Ok(()),
        Some(&attempt) => Promise::Saved.broken(format!(
            "the backup from {:?} to {:?} has part of attempt {attempt:?}, lacks it though it came \
             before, or has it though it came after: {:?}",
            backup.began,
            backup.cut,
            history.attempt(attempt)
        )),
    }
}

/// A bag's items are in no order.
fn is_same(a: &Thing, b: &Thing) -> bool {
    match (a, b) {
        (Thing::Bag(a), Thing::Bag(b)) => a.len() == b.len() && a.iter().all(|it| b.contains(it)),
        _ => a == b,
    }
}
