//! Judges the calls of the [tree load](crate::tree_load) against a plain sorted set.
//!
//! - The commits are replayed in the order of their timestamps, and each must have seen the set as it then was.
//! - A call that changed nothing must have seen one of those states, and missed no commit that had returned.
//! - A call that is still parked at the end must have seen the final state.
//! - A call is woken only if some commit has changed a key that it read, or one in a range that it read.
//!   A commit that had returned before the call began counts only if a deposed leader answered the call's worker.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tessel_base::Time;
use tessel_wire::Priority;
use tessel_wire::worker::Reason;
use tessel_worker::Error;

use crate::history::{Commit, History};
use crate::verdict::{Promise, Verdict};

/// The most attempts that a call may need before it commits or parks.
const MAX_ATTEMPTS: usize = 60;

#[derive(Clone, Debug)]
pub(crate) struct Query {
    pub keys: Range<u64>,
    pub is_reverse: bool,
    pub limit: usize,
}

#[derive(Debug)]
pub(crate) enum Deed {
    Found(Query, Vec<u64>),
    Set { key: u64, was_there: bool, is_there: bool },
}

#[derive(Debug)]
pub(crate) struct TreeAttempt {
    pub priority: Priority,
    pub reason: Reason,
    pub began: Time,
    pub deeds: Vec<Deed>,
    pub retried: bool,
}

pub(crate) struct TreeCall {
    worker: usize,
    began: Time,
    pub ended: Time,
    pub is_done: bool,
    /// An error that no fault explains.
    pub error: Option<Error>,
    pub attempts: Vec<TreeAttempt>,
    /// What a call that waits for a change found at first.
    pub first_found: Option<Vec<u64>>,
}

impl TreeCall {
    pub fn new(worker: usize, began: Time) -> Self {
        let (error, attempts, first_found) = Default::default();
        Self { worker, began, ended: Time::NEVER, is_done: false, error, attempts, first_found }
    }
}

impl TreeAttempt {
    fn changed_keys(&self) -> impl Iterator<Item = u64> {
        self.deeds.iter().filter_map(|deed| match *deed {
            Deed::Set { key, was_there, is_there } if was_there != is_there => Some(key),
            _ => None,
        })
    }

    /// Whether what it saw depends on `key`.
    fn has_read(&self, key: u64) -> bool {
        self.deeds.iter().any(|deed| match deed {
            Deed::Set { key: read, .. } => *read == key,
            Deed::Found(query, found) => {
                let is_reached =
                    |&last: &u64| if query.is_reverse { key >= last } else { key <= last };
                query.keys.contains(&key) && found.get(query.limit - 1).is_none_or(is_reached)
            }
        })
    }

    /// Whether it would have seen what it saw, had it run on `set`.
    fn fits(&self, set: &mut BTreeSet<u64>) -> bool {
        let mut flipped = Vec::new();
        let fits = self.deeds.iter().all(|deed| match deed {
            Deed::Found(Query { keys, is_reverse: true, limit }, found) => {
                set.range(keys.clone()).rev().take(*limit).eq(found)
            }
            Deed::Found(Query { keys, limit, .. }, found) => {
                set.range(keys.clone()).take(*limit).eq(found)
            }
            &Deed::Set { key, was_there, is_there } => {
                let fits = set.contains(&key) == was_there;
                flipped.extend((was_there != is_there).then(|| flip(set, key)));
                fits
            }
        });
        flipped.into_iter().for_each(|key| _ = flip(set, key));
        fits
    }
}

fn flip(set: &mut BTreeSet<u64>, key: u64) -> u64 {
    _ = set.remove(&key) || set.insert(key);
    key
}

/// The cluster had been calm for seconds at the time `calm`, and `workers` were running. Returns the rare paths taken.
pub(crate) fn judge(
    calls: &[TreeCall],
    history: &History,
    (calm, workers): (Time, &[usize]),
) -> Verdict<Vec<&'static str>> {
    let (mut commits, mut readers, mut parked) = (Vec::new(), Vec::new(), Vec::new());
    let applied = BTreeMap::from_iter(
        history.commits.values().filter(|it| it.timestamp().is_some()).map(|it| (it.attempt, it)),
    );
    for (call, last) in calls.iter().filter_map(|call| Some((call, call.attempts.last()?))) {
        match history.attempt_with(last.priority).and_then(|it| applied.get(&it)) {
            Some(&commit) => commits.push((commit, call, last)),
            None if call.is_done && last.changed_keys().next().is_some() => {
                return Promise::Saved.broken(format!("a call succeeded with no commit: {last:?}"));
            }
            None if call.is_done => readers.push((call, last, last.fits(&mut BTreeSet::new()))),
            None if call.ended >= calm && workers.contains(&call.worker) && last.retried => {
                parked.push(last)
            }
            None => {}
        }
    }
    commits.sort_by_key(|(commit, ..)| commit.timestamp());
    let mut set = BTreeSet::new();
    for (_, writer, attempt) in &commits {
        if !attempt.fits(&mut set) {
            return Promise::InOrder
                .broken(format!("a commit saw other keys than there were: {attempt:?}"));
        }
        attempt.changed_keys().for_each(|key| _ = flip(&mut set, key));
        for (call, read, has_fitted) in &mut readers {
            let is_owed = *has_fitted && writer.is_done && writer.ended < call.began;
            *has_fitted &= !(is_owed && attempt.changed_keys().any(|key| read.has_read(key)));
            *has_fitted = *has_fitted || read.fits(&mut set);
        }
    }
    if let Some((_, read, _)) = readers.iter().find(|(.., has_fitted)| !has_fitted) {
        return Promise::InOrder
            .broken(format!("a call saw keys that were stale, or never all there: {read:?}"));
    }
    if let Some(attempt) = parked.iter().find(|it| !it.fits(&mut set)) {
        return Promise::Woken
            .broken(format!("a call is still parked, though its keys have changed: {attempt:?}"));
    }
    if let Some(error) = calls.iter().find_map(|call| call.error.as_ref()) {
        return Promise::Consistent.broken(format!("a call on the trees failed: {error}"));
    }
    let mut paths = vec!["tree: parked to the end"; parked.len()];
    for call in calls {
        paths.extend(judge_reruns(call, &commits, &history.deposed_answers)?);
    }
    Ok(paths)
}

fn judge_reruns(
    call: &TreeCall,
    commits: &[(&Commit, &TreeCall, &TreeAttempt)],
    deposed_answers: &[(usize, Time)],
) -> Verdict<Option<&'static str>> {
    if call.attempts.split(|it| it.retried).any(|reruns| reruns.len() > MAX_ATTEMPTS) {
        return Promise::Progress
            .broken(format!("a call on the trees took {} attempts", call.attempts.len()));
    }
    let mut path = None;
    for [before, woken] in call.attempts.array_windows().filter(|it| it[1].reason == Reason::Woken)
    {
        let is_cause = |(commit, writer, attempt): &(&Commit, &TreeCall, &TreeAttempt)| {
            let is_timely =
                commit.sent <= woken.began && (writer.ended >= call.began || !writer.is_done);
            is_timely && attempt.changed_keys().any(|key| before.has_read(key))
        };
        // A deposed leader may have hidden a change that was made before the call began.
        let met_deposed_leader = (deposed_answers.iter())
            .any(|(worker, at)| *worker == call.worker && (call.began..=woken.began).contains(at));
        let was_overtaken = || {
            let (mut set, mut has_fitted) = (BTreeSet::new(), false);
            for (.., attempt) in commits.iter().filter(|it| it.0.sent <= woken.began) {
                has_fitted |= before.fits(&mut set);
                attempt.changed_keys().for_each(|key| _ = flip(&mut set, key));
            }
            has_fitted && !before.fits(&mut set)
        };
        let was_misled = met_deposed_leader && was_overtaken();
        if !commits.iter().any(is_cause) && !was_misled {
            return Promise::Woken.broken(format!(
                "nothing that this attempt read has changed, but it was woken: {before:?}"
            ));
        }
        path = Some("tree: woken");
    }
    Ok(path)
}

/// Key 1 is inserted, and that call returns. A later call finds its range empty, parks, and is woken.
#[test]
fn only_a_deposed_leader_excuses_a_wakeup_for_an_earlier_commit() {
    use tessel_wire::{SessionId, Timestamp};

    let priority = Priority { drawn: Timestamp(1), session: SessionId(1) };
    let attempt =
        |reason, at, deeds| TreeAttempt { priority, reason, began: Time(at), deeds, retried: true };
    let insert =
        attempt(Reason::First, 0, vec![Deed::Set { key: 1, was_there: false, is_there: true }]);
    let writer = TreeCall { ended: Time(5), is_done: true, ..TreeCall::new(0, Time(0)) };
    let (hosts, verdicts, shown, evaluated) = Default::default();
    let commit = Commit { attempt: (0, 0), hosts, sent: Time(1), verdicts, shown, evaluated };
    let nothing = Deed::Found(Query { keys: 0..9, is_reverse: false, limit: 1 }, Vec::new());
    let attempts =
        vec![attempt(Reason::First, 10, vec![nothing]), attempt(Reason::Woken, 20, Vec::new())];
    let call = TreeCall { attempts, ..TreeCall::new(1, Time(10)) };
    let passes = |answers| judge_reruns(&call, &[(&commit, &writer, &insert)], answers).is_ok();
    assert!(passes(&[(1, Time(11))]));
    assert!(!passes(&[]));
    assert!(!passes(&[(0, Time(11)), (1, Time(9)), (1, Time(21))]));
}

/// Two insertions are under way together, and a snapshot has only the one with the higher timestamp. That is a state of
/// another serial order. The fault is the checker's: see journal/bugs/seeds-that-fail-in-0.5.md.
#[test]
#[should_panic(expected = "stale, or never all there")]
fn known_issue_the_check_of_trees_accepts_a_snapshot_in_any_serial_order() {
    use tessel_wire::{SessionId, Timestamp, TxId};

    let priority = |drawn| Priority { drawn: Timestamp(drawn), session: SessionId(1) };
    let call = |drawn, deed| {
        let (priority, reason, began) = (priority(drawn), Reason::First, Time(0));
        let attempts =
            vec![TreeAttempt { priority, reason, began, deeds: vec![deed], retried: false }];
        TreeCall { ended: Time(9), is_done: true, attempts, ..TreeCall::new(0, began) }
    };
    let (mut history, mut calls) = (History::default(), Vec::new());
    for key in [1, 2] {
        let (attempt, verdicts) = ((calls.len(), 0), vec![(Time(9), Some(Timestamp(key)))]);
        let (hosts, shown, evaluated) = Default::default();
        let commit = Commit { attempt, hosts, sent: Time(1), verdicts, shown, evaluated };
        history.commits.insert(TxId::new(Timestamp(key), SessionId(1), []), commit);
        history.priorities.insert(priority(key), attempt);
        calls.push(call(key, Deed::Set { key, was_there: false, is_there: true }));
    }
    calls.push(call(3, Deed::Found(Query { keys: 0..9, is_reverse: false, limit: 9 }, vec![2])));
    judge(&calls, &history, (Time(10), &[0])).unwrap();
}
