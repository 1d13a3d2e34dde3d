//! Checks P2 for every attempt: a body sees one state, even if it is then rerun.
//!
//! That state is a prefix of the serial order, with two exceptions. A leader that is about to be
//! deposed may add commits that are later dropped, and an attempt may be shown the speculative
//! values of a batch that never commits. Such commits must still be seen whole or not at all, and must follow from
//! that same state.
//!
//! A cut has no timestamp. Every attempt on one must instead have a place in the [order](super::order).

use std::collections::BTreeSet;

use tessel_wire::{HostId, Key, Timestamp, TxId};

use super::serial::Serial;
use crate::history::{Attempt, AttemptId, History};
use crate::model;
use crate::model::{Act, Op, without_reads_of_own_writes};
use crate::verdict::{Promise, Verdict};

/// See the [module](self).
pub fn check(history: &History, serial: &Serial) -> Verdict {
    for (id, attempt) in history.attempts().filter(|(_, attempt)| !attempt.is_on_cut) {
        let saw_one_state = |ops: &[Op]| {
            serial.place_of(id, ops).is_some() || saw_dropped_commits(history, serial, id, ops)
        };
        // A body has not seen what a host did for it. That is checked with the commit.
        let hosted =
            attempt.returned.filter(|_| !attempt.deferred.is_empty() && attempt.retried.is_none());
        let ops = without_reads_of_own_writes(
            &attempt.ops[..hosted.map_or(attempt.ops.len(), |it| it.1)],
        );
        let mut writers = attempt.speculative_values.iter().map(|id| &history.commits[id]);
        let was_batch_lost = writers.any(|writer| writer.timestamp().is_none());
        let is_explained = saw_one_state(&ops)
            || (was_batch_lost && saw_one_state(&after_speculative_values(history, attempt, ops)));
        if !is_explained {
            return Promise::Consistent
                .broken(format!("no one state explains attempt {id:?}: {attempt:?}"));
        }
        if let Some((before, after)) = reads_past_deferral(history, id) {
            let is_true = |ground| saw_one_state(&[before, &[ground], after].concat());
            if !attempt.deferred[0].0.grounds().into_iter().any(is_true) {
                return Promise::Consistent.broken(format!(
                    "attempt {id:?} read on past an operation that would have retried: {attempt:?}"
                ));
            }
        }
    }
    Ok(())
}

/// A body's operations before and after the first that it deferred, if it then read a key that was new
/// to it.
fn reads_past_deferral(history: &History, id: AttemptId) -> Option<(&[Op], &[Op])> {
    let attempt = history.attempt(id);
    let own = &attempt.ops[..attempt.returned.map_or(attempt.ops.len(), |it| it.1)];
    let (before, after) = own.split_at(*history.deferred_after.get(&id)?);
    // A body may read what it has created, and take what it has added to a counter, without asking a
    // host. It pops its own item only once it has read that no other is there.
    let made = model::keys(own, |act| matches!(act, Act::Create(_)));
    let read = |ops| {
        let (mut ops, mut fed) = (without_reads_of_own_writes(ops), BTreeSet::new());
        ops.retain(|op| {
            if let Op::On(key, Act::Add(_)) = op {
                fed.insert(*key);
            }
            !matches!(op, Op::On(key, Act::Take(_) | Act::Overflow(_)) if fed.contains(key))
        });
        ops.retain(
            |op| !matches!(op, Op::On(key, act) if made.contains(key) && *act != Act::NotFound),
        );
        model::keys(&ops, Act::observes)
    };
    (read(own) != read(before)).then_some((before, after))
}

/// The operations of the commits behind an attempt's speculative values, recursively, followed by
/// the attempt's `own`.
fn after_speculative_values(history: &History, attempt: &Attempt, own: Vec<Op>) -> Vec<Op> {
    let (mut writers, mut next) = (BTreeSet::new(), attempt.speculative_values.clone());
    while let Some(id) = next.pop() {
        let commit = &history.commits[&id];
        if writers.insert((history.arrivals.get(&id), commit.attempt)) {
            next.extend(&history.attempt(commit.attempt).speculative_values);
        }
    }
    let attempts = writers.into_iter().map(|(_, id)| history.attempt(id));
    attempts.flat_map(|attempt| attempt.ops.clone()).chain(own).collect()
}

fn saw_dropped_commits(history: &History, serial: &Serial, id: AttemptId, ops: &[Op]) -> bool {
    // A dropped commit is also checked at the keys where the body read only its own writes.
    let observed = model::keys(ops, Act::observes);
    let read = model::keys(&[ops, &history.attempt(id).ops].concat(), Act::observes);
    let explains = |keys: &[Key], timestamp: Timestamp, dropped: &[&[Op]]| {
        keys.iter().all(|&key| {
            let seen = observed.binary_search(&key).is_ok().then(|| model::as_seen(key, ops));
            let mut all = dropped.iter().copied().chain(seen);
            all.try_fold(serial.at(key, timestamp).into_owned(), |thing, ops| thing.after(key, ops))
                .is_some()
        })
    };
    serial.moments(id, &read).into_iter().any(|timestamp| {
        read.chunk_by(|a, b| a.host() == b.host()).all(|keys| {
            // One leader's commits are consecutive among its node's. Their timestamps may
            // interleave with another leader's.
            let is_explained = |dropped: Vec<&[Op]>| {
                let mut runs =
                    (0..=dropped.len()).flat_map(|end| (0..=end).map(move |start| start..end));
                runs.any(|run| explains(keys, timestamp, &dropped[run]))
            };
            let mut by_node =
                history.applied.values().map(|ids| dropped(history, ids, keys[0].host()));
            explains(keys, timestamp, &[]) || by_node.any(is_explained)
        })
    })
}

/// Those of the `applied` commits that were on `host` alone, and were lost.
fn dropped<'a>(history: &'a History, applied: &[TxId], host: HostId) -> Vec<&'a [Op]> {
    let commits = applied.iter().map(|id| &history.commits[id]);
    let lost = commits.filter(|commit| commit.timestamp().is_none() && commit.hosts == [host]);
    lost.map(|it| it.evaluated.as_deref().unwrap_or(&history.attempt(it.attempt).ops)).collect()
}
