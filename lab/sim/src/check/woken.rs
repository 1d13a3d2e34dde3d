//! Checks P4: a parked call reruns within a second of a change to what it read, and never without
//! one.

use std::time::Duration;

use tessel_base::Time;
use tessel_wire::Key;
use tessel_wire::worker::Reason;

use super::serial::{Change, Serial};
use crate::history::{Attempt, AttemptId, History};
use crate::model;
use crate::model::Act;
use crate::verdict::{Promise, Verdict};

/// How long a rerun may take while there is no fault.
pub const SECOND: Duration = Duration::from_secs(1);
/// How long a claim, or the answer to it, may take to travel then.
const IN_TRANSIT: Duration = Duration::from_millis(100);

/// The second starts when the body has retried, some worker has been told of the commit, and all
/// faults but a lone split have ended.
pub fn on_time(history: &History, serial: &Serial) -> Verdict {
    for (id @ (number, nth), attempt) in history.attempts() {
        stood_briefly(history, serial, id)?;
        missed_nothing_standing(history, serial, id)?;
        let Some(retried) = attempt.retried else { continue };
        let Some(change) = first_news(serial, id, attempt) else { continue };
        let call = &history.calls[number];
        let start = change.commit.verdicts[0].0.max(retried);
        let due = match is_only_split(history, call.worker, change, start) {
            true => start + SECOND,
            false => history.troubles.calm_by(call.worker, start, SECOND),
        };
        let reran = call.attempts.get(nth + 1).map_or(call.ended(), |next| next.began);
        if reran.min(history.now) > due {
            return Promise::Woken.broken(format!(
                "attempt {id:?} of worker {} should have rerun by {due:?}, not {reran:?}: {attempt:?} after {:?}",
                call.worker, change.commit
            ));
        }
    }
    Ok(())
}

/// Whether a split was the only fault in the second from `start`. That still excuses a change by a commit across
/// hosts that was sent before the split, since a participant may be left with no way to learn the decision.
fn is_only_split(history: &History, worker: usize, change: &Change, start: Time) -> bool {
    history.lone_splits.iter().any(|split| {
        let before = |span: Duration| Time(split.start.0.saturating_sub(span.as_micros() as u64));
        (before(SECOND) <= start && start + SECOND <= split.end)
            && history.troubles.is_calm(worker, before(SECOND), before(Duration::from_micros(1)))
            && (change.commit.hosts.len() == 1 || split.start < change.commit.sent)
    })
}

/// An attempt with deferred operations waits without having retried. Within a second of a change to
/// what it depends on it must end, or rerun, or else read the change and then park.
fn stood_briefly(history: &History, serial: &Serial, id @ (number, nth): AttemptId) -> Verdict {
    let (call, attempt) = (&history.calls[number], history.attempt(id));
    let Some((returned, own)) = attempt.returned.filter(|_| !attempt.deferred.is_empty()) else {
        return Ok(());
    };
    let reran = call.attempts.get(nth + 1).map_or(call.ended(), |next| next.began).min(history.now);
    let deferred = attempt.deferred.iter().flat_map(|(operation, _)| operation.keys());
    let stood_until = attempt.retried.unwrap_or(reran);
    let deferred = deferred.map(|key| (key, stood_until));
    let waited_until = if attempt.retried.is_some() { reran } else { stood_until };
    let read = model::surely_read(&attempt.ops[..own]).into_iter().map(|key| (key, waited_until));
    for (key, answered) in deferred.chain(read) {
        let news = serial.changes(key).iter().filter(|change| change.commit.sent > returned);
        if let Some(start) = news.map(|change| change.commit.verdicts[0].0).min()
            && answered > history.troubles.calm_by(call.worker, start, SECOND)
        {
            return Promise::Woken.broken(format!(
                "attempt {id:?} stood until {answered:?}, though {key:?} changed by {start:?}: {attempt:?}"
            ));
        }
    }
    Ok(())
}

/// A take that parks must still rerun for an item that came and went while it stood. Its hosts do not look
/// at its sources while its commit is on its way to them, or the refusal on its way back.
fn missed_nothing_standing(
    history: &History,
    serial: &Serial,
    id @ (number, nth): AttemptId,
) -> Verdict {
    let (call, attempt) = (&history.calls[number], history.attempt(id));
    if attempt.retried.is_none() || attempt.deferred.is_empty() {
        return Ok(());
    }
    let reran = call.attempts.get(nth + 1).map_or(call.ended(), |next| next.began).min(history.now);
    let keys = Vec::from_iter(attempt.deferred.iter().flat_map(|(operation, _)| operation.keys()));
    for claim in history.commits.values().filter(|commit| commit.attempt == id) {
        let Some(&(refused, _)) = claim.verdicts.first() else { continue };
        for Change { commit, .. } in keys.iter().flat_map(|&key| serial.changes(key)) {
            let known = commit.verdicts[0].0;
            if claim.sent + IN_TRANSIT < commit.sent
                && known + IN_TRANSIT < refused
                && history.troubles.is_calm(call.worker, claim.sent, refused)
                && reran > history.troubles.calm_by(call.worker, known, SECOND)
            {
                return Promise::Woken.broken(format!(
                    "attempt {id:?} stood through a change at {known:?}, and reran at {reran:?}: {attempt:?}"
                ));
            }
        }
    }
    Ok(())
}

/// The first change to be acknowledged, among those that the attempt certainly did not see.
fn first_news<'a>(serial: &'a Serial, id: AttemptId, attempt: &Attempt) -> Option<&'a Change<'a>> {
    let read = model::keys(&attempt.ops, Act::observes);
    let changes = |keys: Vec<Key>| keys.into_iter().flat_map(|key| serial.changes(key));
    let place = serial.place(id);
    let later = changes(read).filter(|change| place.is_some_and(|at| change.timestamp > at));
    let spoiler = later
        .min_by_key(|change| change.timestamp)
        .filter(|c| Some(c.commit.sent) <= attempt.retried);
    let since = changes(model::surely_read(&attempt.ops))
        .filter(|change| Some(change.commit.sent) > attempt.retried);
    since.chain(spoiler).min_by_key(|change| change.commit.verdicts[0].0)
}

/// An attempt is told that it was woken only if a commit changed what the one before it read.
pub fn never_for_nothing(history: &History, serial: &Serial) -> Verdict {
    let calls = history.calls.iter().enumerate();
    // The model knows nothing of what the programs on timers read.
    for (_, call) in calls.filter(|(number, _)| !history.timer_calls.contains(number)) {
        for [parked, next] in call.attempts.array_windows() {
            if next.reason == Reason::Woken && !had_news(history, serial, parked, next) {
                return Promise::Woken.broken(format!(
                    "worker {} was woken by nothing at {:?}, from {parked:?}",
                    call.worker, next.began
                ));
            }
        }
    }
    Ok(())
}

fn had_news(history: &History, serial: &Serial, parked: &Attempt, next: &Attempt) -> bool {
    let mut read = model::keys(&parked.ops, Act::observes);
    // By P4's small print, a call reruns when an override has a copy dropped under it.
    if read.iter().any(|&key| history.copied.was_dropped(key, parked.began..=next.began)) {
        return true;
    }
    if parked.parked.is_empty() && !parked.deferred.is_empty() {
        // It stood at a host, which may have applied a commit across hosts long after it was acknowledged.
        let is_news = |Change { commit, .. }: &Change| {
            let applied =
                history.last_applied.get(&commit.attempt).unwrap_or(&commit.verdicts[0].0);
            commit.sent < next.began && *applied >= parked.began
        };
        let mut keys = parked.deferred.iter().flat_map(|it| it.0.keys()).chain(read);
        return keys.any(|key| serial.news(key).any(is_news));
    }
    // A missing element is watched at its variable's head, and one commit creates both.
    let missing = model::keys(&parked.ops, |act| matches!(act, Act::NotFound));
    let created = missing.iter().filter(|&&key| !serial.changes(key).is_empty());
    read.extend(created.map(|key| key.var.head()));
    // These answers need not wait for an undecided commit, which may then land with an older timestamp.
    let loosely = model::keys(&parked.ops, |act| {
        matches!(act, Act::Take(_) | Act::Room(true) | Act::Pop(_) | Act::Peek(_))
    });
    parked
        .parked
        .iter()
        .filter(|seen| read.contains(&seen.key.var.head()) || read.contains(&seen.key))
        .any(|seen| {
            serial.news(seen.key).any(|change| {
                let may_be_late = loosely.contains(&seen.key) && change.commit.hosts.len() > 1;
                change.commit.sent < next.began && (change.timestamp > seen.version || may_be_late)
            })
        })
}
