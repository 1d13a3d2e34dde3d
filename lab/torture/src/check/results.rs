//! Checks that an operation which a host ran has one result: the one that its caller got, that
//! `resolve_with_results` gives to anyone, and that it stored (P1, P3). A handle in a result must keep
//! its variable (P5).
//!
//! Each result is then entered as if the body had seen it, so the other checks judge it as any other.

use std::collections::{HashMap, HashSet};

use crate::depot::{Got, Hand, ID_STEP};
use crate::findings::{Findings, Promise};
use crate::journal::Job;
use crate::record::{Call, Fate, Record};
use crate::timer_group::{Effect, JobTry};

fn hand_of(call: &Call) -> Option<Hand> {
    let (process, task) = (call.process, call.task);
    let (place, is_for_items) = match call.job {
        Job::TakeLater { hand, .. } | Job::Unpack { hand } => (hand, true),
        _ => (call.job.hand()?, false),
    };
    Some(Hand { process, task, place, is_for_items })
}

pub fn settle(record: &mut Record, findings: &mut Findings) {
    let mut claimed: HashSet<_> = record.committed().filter_map(claim_by).collect();
    for call in record.calls.iter_mut().filter(|call| call.job.hand().is_some()) {
        if call.fate != Fate::Ok || !call.saw().tallied {
            continue;
        }
        findings.count("results");
        // Only the connection that made a commit is sure to be told its results.
        let told = call.doubt().and_then(|doubt| record.told.get(doubt)).into_iter().flatten();
        let answers: Vec<_> = call.got.iter().chain(told).cloned().collect();
        if call.doubt().is_some() && call.got.is_some() {
            findings.count("results_resolved");
        }
        if answers.iter().any(|answer| answer.is_empty() || *answer != answers[0]) {
            findings.broke(Promise::P3, format!("{call} committed, with the results {answers:?}"));
        }
        let stored = || {
            let number = *record.final_read.as_ref()?.hands.get(&hand_of(call)?)?;
            Some(vec![Got { number, tries: None }])
        };
        call.got = answers.into_iter().next().or_else(stored);
        if call.got.is_none() && record.final_read.is_some() {
            findings.broke(Promise::P1, format!("{call} committed, and stored no result"));
        }
        enter(call, &mut claimed);
    }
    check_hands(record, findings);
    for call in &record.calls {
        for &(id, found) in call.attempts.iter().flat_map(|attempt| &attempt.saw.labels) {
            findings.count("labels_read");
            if found != id {
                findings.broke(Promise::P5, format!("{call} found {found} on the label of {id}"));
            }
        }
    }
}

fn claim_by(call: &Call) -> Option<(i64, u32)> {
    if let Some(Effect::Claimed(JobTry { job, tries })) = call.saw().effect {
        return Some((job, tries));
    }
    let got = call.got.as_ref()?.first()?;
    Some((got.number, got.tries?))
}

fn enter(call: &mut Call, claimed: &mut HashSet<(i64, u32)>) {
    let Some(got @ &[Got { number, tries }, ..]) = call.got.as_deref() else { return };
    let saw = &mut call.attempts.last_mut().expect("it has tallied").saw;
    match &call.job {
        Job::TakeLater { containers, .. } => {
            let home = containers.iter().find(|&&it| it as i64 == number % ID_STEP);
            saw.taken = Some((*home.unwrap_or(&containers[0]), number));
        }
        Job::Pour { .. } => saw.counts = got.iter().map(|it| it.number).collect(),
        _ => {
            // A hand has only the job, so a killed task is taken to have had the try that is missing.
            let tries = tries.or_else(|| (1..u32::MAX).find(|&it| claimed.insert((number, it))));
            saw.effect = tries.map(|tries| Effect::Claimed(JobTry { job: number, tries }));
        }
    }
}

/// A task learns the fate of each call that uses its hands before it makes the next.
fn check_hands(record: &Record, findings: &mut Findings) {
    let Some(final_read) = &record.final_read else { return };
    let mut hands = HashMap::new();
    for call in record.committed().filter(|call| call.saw().tallied) {
        let Some(hand) = hand_of(call) else { continue };
        let held = hands.remove(&hand);
        if matches!(call.job, Job::Unpack { .. }) && call.saw().counts.first() != held.as_ref() {
            let what = format!("{call} found {:?} in its hand, not {held:?}", call.saw().counts);
            findings.broke(Promise::P1, what);
        }
        hands.extend(call.got.iter().flatten().next().map(|got| (hand, got.number)));
    }
    for hand in hands.keys().chain(final_read.hands.keys()).collect::<HashSet<_>>() {
        let (found, held) = (final_read.hands.get(hand), hands.get(hand));
        if found != held {
            findings.broke(Promise::P1, format!("{hand:?} ended with {found:?}, not {held:?}"));
        }
    }
}
