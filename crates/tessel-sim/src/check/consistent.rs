//! P2, for every attempt: a body sees one state, even if it is then rerun.
//!
//! That state is a prefix of the serial order. A leader that is about to be deposed may add some
//! commits of its own, which are then dropped, but even those are seen whole or not at all. A
//! chain may do the same, with commits that each read one key and write it back.

use tessel_wire::{HostId, Key, Stamp, TxId};

use super::{Promise, Serial, Verdict};
use crate::history::{Attempt, AttemptId, History};
use crate::model::{self, Act, Op, Thing};

/// See the [module](self).
pub fn check(history: &History, serial: &Serial) -> Verdict {
    for (id, attempt) in history.attempts() {
        if serial.place(id).is_none()
            && !saw_dropped_commits(history, serial, id)
            && !saw_only_a_draft(history, attempt)
        {
            return Promise::Consistent
                .broken(format!("no one state explains attempt {id:?}: {attempt:?}"));
        }
    }
    Ok(())
}

/// Whether all that it saw is all that the commit before it in its chain changed. That commit's
/// own attempt is checked like any other, so the chain starts from a true state.
fn saw_only_a_draft(history: &History, attempt: &Attempt) -> bool {
    let Some(writer) = attempt.draft.and_then(|id| history.commits.get(&id)) else { return false };
    let before = &history.attempt(writer.attempt).ops;
    let [key] = model::keys(&attempt.ops, Act::observes)[..] else { return false };
    let read = model::acts(before).find_map(|(on, act)| match act {
        Act::Read(value) if on == key => Some(Thing::Value(value.clone())),
        _ => None,
    });
    let left = read.and_then(|thing| thing.after(key, before));
    writer.writes_only == Some(key) && left.is_some_and(|it| it.after(key, &attempt.ops).is_some())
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
            // One leader's commits are a run of its node's. Their stamps may mingle with another's.
            let is_explained = |dropped: Vec<&[Op]>| {
                let mut runs =
                    (0..=dropped.len()).flat_map(|end| (0..=end).map(move |start| start..end));
                runs.any(|run| explains(keys, stamp, &dropped[run]))
            };
            let mut by_node =
                history.applied.values().map(|ids| dropped(history, ids, keys[0].host()));
            explains(keys, stamp, &[]) || by_node.any(is_explained)
        })
    })
}

/// Those of the `applied` commits that were on `host` alone, and were lost.
fn dropped<'a>(history: &'a History, applied: &[TxId], host: HostId) -> Vec<&'a [Op]> {
    let commits = applied.iter().map(|id| &history.commits[id]);
    let lost = commits.filter(|commit| commit.stamp().is_none() && commit.hosts == [host]);
    lost.map(|commit| &history.attempt(commit.attempt).ops[..]).collect()
}
