//! P2, for every attempt: a body sees one state, even if it is then rerun.
//!
//! That state is a prefix of the serial order. A leader that is about to be deposed may add some
//! commits of its own, which are then dropped, but even those are seen whole or not at all.

use tessel_wire::{Key, Stamp};

use super::{Promise, Serial, Verdict};
use crate::history::{AttemptId, History};
use crate::model::{self, Act, Op};

/// See the [module](self).
pub fn check(history: &History, serial: &Serial) -> Verdict {
    for (id, attempt) in history.attempts() {
        if serial.place(id).is_none() && !saw_dropped_commits(history, serial, id) {
            return Promise::Consistent
                .broken(format!("no one state explains attempt {id:?}: {attempt:?}"));
        }
    }
    Ok(())
}

fn saw_dropped_commits(history: &History, serial: &Serial, id: AttemptId) -> bool {
    let ops = &history.attempt(id).ops;
    let read = model::keys(ops, Act::observes);
    let explains = |keys: &[Key], stamp: Stamp, dropped: &[&[Op]]| {
        keys.iter().all(|&key| {
            let mut all = dropped.iter().copied().chain([model::as_seen(key, ops)]);
            all.try_fold(serial.at(key, stamp).into_owned(), |thing, ops| thing.after(key, ops))
                .is_some()
        })
    };
    serial.moments(id, &read).into_iter().any(|stamp| {
        read.chunk_by(|a, b| a.host() == b.host()).all(|keys| {
            // One leader's commits are a run of these, since the next starts above its stamps.
            let dropped = dropped_commits(history, keys[0]);
            let mut runs =
                (0..=dropped.len()).flat_map(|end| (0..=end).map(move |start| start..end));
            runs.any(|run| explains(keys, stamp, &dropped[run]))
        })
    })
}

/// The one-host commits on the host of `key` that a leader showed and then lost, in order.
fn dropped_commits(history: &History, key: Key) -> Vec<&[Op]> {
    let lost = history.commits.values().filter(|c| c.stamp().is_none() && c.hosts == [key.host()]);
    let mut shown: Vec<_> =
        lost.filter_map(|commit| Some((commit.shown?, commit.attempt))).collect();
    shown.sort_unstable();
    shown.into_iter().map(|(_, id)| &history.attempt(id).ops[..]).collect()
}
