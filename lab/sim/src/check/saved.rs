//! Checks P1 and P3: a caller is told what happened, and that outcome never changes.

use std::collections::BTreeMap;

use tessel_base::Time;
use tessel_wire::snapshot::Failure;
use tessel_wire::{Timestamp, VarId};
use tessel_worker::{Error, Items, Resolution, SNAPSHOT_LIFETIME};

use super::reclaimed;
use super::serial::Serial;
use crate::history::{End, History};
use crate::model;
use crate::model::{Act, Thing};
use crate::verdict::{Promise, Verdict};
use crate::work::Step;

/// Checks that no commit of a worker that is still `alive` was reported as forgotten.
pub fn only_the_gone_are_forgotten(history: &History, alive: &[usize]) -> Verdict {
    let is_alive = |id| history.committer(id).is_some_and(|worker| alive.contains(&worker));
    match history.resolutions.iter().find(|&&(id, it)| it == Resolution::Forgotten && is_alive(id))
    {
        Some((id, _)) => {
            Promise::Saved.broken(format!("{id:?} is forgotten, and its worker lives"))
        }
        None => Ok(()),
    }
}

/// Checks that everyone is told the same outcome of a commit, and that it matches how the call
/// ended.
pub fn outcomes_agree(history: &History) -> Verdict {
    let mut applied = BTreeMap::new();
    for (id, commit) in &history.commits {
        // A new leader votes afresh on a prepare whose vote was not logged. A one-host member is prepared too if its
        // batch spans hosts. `jobs::check_places` holds the commits that submit jobs to one timestamp.
        let was_prepared = commit.hosts.len() > 1 || history.members.contains_key(id);
        let may_differ = was_prepared && commit.sent <= history.elected;
        let agrees = |verdict: Option<Timestamp>| match may_differ {
            true => verdict.is_some() == commit.timestamp().is_some(),
            false => verdict == commit.timestamp(),
        };
        if !commit.verdicts.iter().all(|&(_, verdict)| agrees(verdict)) {
            return Promise::Saved.broken(format!("{id:?} has two outcomes: {commit:?}"));
        }
        if commit.timestamp().is_none() {
            continue;
        }
        let (number, nth) = commit.attempt;
        let call = &history.calls[number];
        let allowed = match &call.end {
            Some((_, End::Done | End::Abandoned)) | None => true,
            Some((_, End::InDoubt(doubted))) => doubted == id,
            Some((_, End::Failed | End::Error(_))) => false,
        };
        if !allowed || nth + 1 != call.attempts.len() || applied.insert(number, id).is_some() {
            return Promise::Saved
                .broken(format!("{id:?} was applied, but its call went on: {call:?}"));
        }
    }
    Ok(())
}

/// Checks that every error has a cause. The programs are correct, so few errors are possible.
pub fn errors_have_causes(history: &History, serial: &Serial) -> Verdict {
    for (number, call) in history.calls.iter().enumerate() {
        let Some((ended, End::Error(error))) = &call.end else { continue };
        let ops = call.attempts.last().map_or(&[][..], |last| &last.ops);
        let has_cause = match *error {
            Error::Timeout => true,
            Error::Full(shortage) => history.filled.contains(&shortage.node),
            Error::EmptyRetry => model::surely_read(ops).is_empty(),
            Error::Overflow(key) => {
                let overflows =
                    |at| serial.at(key, at).after(key, ops).is_some_and(|it| !it.fits());
                model::acts(ops).any(|(on, act)| on == key && matches!(act, Act::Overflow(_)))
                    || serial
                        .moments((number, call.attempts.len() - 1), &[key])
                        .into_iter()
                        .any(overflows)
            }
            Error::Unreachable(Some(_)) if history.has_few_last_chances => {
                !history.troubles.is_calm(call.worker, Time(0), *ended)
            }
            Error::Snapshot(Failure::Expired) => {
                let leaps = (history.leaps.iter())
                    .filter(|it| it.0 == call.worker && (call.began..=*ended).contains(&it.1));
                leaps.fold(*ended, |at, it| at + it.2) - call.began >= SNAPSHOT_LIFETIME
            }
            // An image has one copy, and its lease goes by one clock. So any one fault may end it.
            Error::Snapshot(Failure::Lost(_)) => {
                history.upsets.iter().any(|at| (call.began..=*ended).contains(at))
                    || !history.troubles.is_calm(call.worker, call.began, *ended)
            }
            Error::Unreachable(_) => !history.troubles.is_calm(call.worker, call.began, *ended),
            _ => false,
        };
        if !has_cause {
            return Promise::Saved.broken(format!("a call failed for no reason: {call:?}"));
        }
    }
    Ok(())
}

/// A body that reads every reachable variable that any attempt touched, and changes nothing.
pub fn audit(history: &History, serial: &Serial) -> Vec<Step> {
    let mut keys: Vec<_> =
        history.attempts().flat_map(|(_, attempt)| model::keys(&attempt.ops, |_| true)).collect();
    keys.sort_unstable();
    keys.dedup();
    let reachable = reclaimed::reachable(history, serial, Time::NEVER, Timestamp::LIMIT);
    keys.retain(|key| reachable.contains(&key.var) || key.var == VarId::root(key.host()));
    keys.retain(|key| !history.trees.contains(&key.var));
    let (mut values, mut steps) = (Vec::new(), Vec::new());
    for key in keys {
        let drain = |items, len| [vec![Step::Len(items)], vec![Step::Pop(items); len]].concat();
        match &*serial.at(key, Timestamp::LIMIT) {
            Thing::Missing => {}
            Thing::Value(_) => values.push(key),
            Thing::Count(_) => steps.push(Step::Count(key)),
            Thing::Bag(items) => steps.extend(drain(Items::Bag(key.var), items.len())),
            Thing::Queue(items, _) => steps.extend(drain(Items::Queue(key.var), items.len())),
        }
    }
    vec![Step::ReadMany(values), Step::OrElse(steps, Vec::new()), Step::Fail]
}

/// Checks that the [`audit`], which ran last as `call`, found exactly the result of all the
/// commits.
pub fn all_is_there(history: &History, serial: &Serial, call: usize) -> Verdict {
    let call = &history.calls[call];
    let (Some(found), Some((_, End::Failed))) = (call.attempts.last(), &call.end) else {
        return Promise::Saved.broken(format!("the audit could not read everything: {call:?}"));
    };
    for key in model::keys(&found.ops, |_| true) {
        let expected = serial.at(key, Timestamp::LIMIT);
        if expected.after(key, &found.ops).is_none() {
            let seen: Vec<_> =
                model::acts(&found.ops).filter(|(on, _)| *on == key).map(|(_, act)| act).collect();
            return Promise::Saved
                .broken(format!("{key:?} should hold {expected:?}, but has {seen:?}"));
        }
    }
    Ok(())
}
