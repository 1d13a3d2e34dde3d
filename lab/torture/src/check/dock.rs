//! Checks the dock (P1, P2). No attempt sees a push without its counts. Each parcel leaves once, and
//! the order in which they leave agrees with real time, with the setting, and with every reader.

use std::collections::HashMap;

use crate::clock::Nanos;
use crate::dock::{DockCall, HANDFUL, Parcel, View, weight_of};
use crate::findings::{Findings, Promise};
use crate::journal::Job;
use crate::record::{Call, Record};

pub fn check(record: &Record, findings: &mut Findings) {
    for call in &record.calls {
        for saw in call.attempts.iter().map(|attempt| &attempt.saw) {
            let Some(view) = &saw.dock else { continue };
            findings.count("dock_views");
            if !is_one_state(view, saw.setting) {
                let what = format!("an attempt of {call} saw {view:?} under {:?}", saw.setting);
                findings.broke(Promise::P2, what);
            }
        }
    }
    // The last reading empties the queue.
    if record.final_read.is_some()
        && let Some(line) = line(record, findings)
    {
        check_order(&line, findings);
        check_views(record, &line, findings);
    }
}

fn is_one_state(view: &View, setting: Option<i64>) -> bool {
    let front = view.front.as_deref();
    let whole = front.filter(|front| front.len() < HANDFUL);
    let settings = front.into_iter().flatten().map(|parcel| parcel.setting).chain(setting);
    view.length.zip(view.count).is_none_or(|(length, count)| length as i64 == count)
        && view.length.zip(front).is_none_or(|(length, front)| length.min(HANDFUL) == front.len())
        && whole.zip(view.weight).is_none_or(|(whole, weight)| weight_of(whole) == weight)
        && settings.is_sorted()
}

/// Each committed call that saw the queue's front, with the place of the first parcel there.
fn views(record: &Record) -> impl Iterator<Item = (&Call, usize, &[Parcel])> {
    record.committed().filter_map(|call| {
        let view = call.saw().dock.as_ref()?;
        Some((call, view.unloaded?, view.front.as_deref()?))
    })
}

/// The parcels in the order in which they left, each with its push. Gives none if one is amiss.
fn line<'a>(record: &'a Record, findings: &mut Findings) -> Option<Vec<(Parcel, &'a Call)>> {
    let pushes = record.committed().filter_map(|call| match call.job {
        Job::Dock(DockCall::Ship { id }) => Some((id, call)),
        _ => None,
    });
    let mut pushes: HashMap<_, _> = pushes.collect();
    let mut unloads: Vec<_> = views(record)
        .filter(|(call, ..)| matches!(call.job, Job::Dock(DockCall::Unload)))
        .collect();
    unloads.sort_by_key(|&(_, first, _)| first);
    let mut line = Vec::new();
    for (call, first, parcels) in unloads {
        for (place, &parcel) in (first..).zip(parcels) {
            findings.count("parcels_unloaded");
            let Some(push) = pushes.remove(&parcel.id).filter(|_| place == line.len()) else {
                findings.broke(Promise::P2, format!("{call} got {parcel:?}, not there at {place}"));
                return None;
            };
            line.push((parcel, push));
        }
    }
    for push in pushes.values() {
        findings.broke(Promise::P1, format!("the parcel of {push} was lost"));
    }
    pushes.is_empty().then_some(line)
}

fn check_order(line: &[(Parcel, &Call)], findings: &mut Findings) {
    let (mut latest_start, mut latest_setting) = (0, 0);
    for (parcel, push) in line {
        if push.known < latest_start || parcel.setting < latest_setting {
            findings.broke(Promise::P2, format!("the parcel of {push} was behind a later one"));
        }
        latest_start = push.start.max(latest_start);
        latest_setting = parcel.setting.max(latest_setting);
    }
}

fn check_views(record: &Record, line: &[(Parcel, &Call)], findings: &mut Findings) {
    // For each place, when the first push from there on was acknowledged.
    let mut soonest = vec![Nanos::MAX; line.len() + 1];
    for (place, (_, push)) in line.iter().enumerate().rev() {
        soonest[place] = push.known.min(soonest[place + 1]);
    }
    for (call, first, front) in views(record) {
        let length = call.saw().dock.as_ref().and_then(|view| view.length);
        let end = first + length.unwrap_or(front.len());
        let fits = line.get(first..end).is_some_and(|there| {
            there.iter().map(|(parcel, _)| parcel).take(HANDFUL).eq(front)
                && there.iter().all(|(_, push)| push.start <= call.known)
        });
        let saw_the_end = length.is_some() || front.len() < HANDFUL;
        if !fits || (saw_the_end && soonest[end] < call.start) {
            let what = format!("{call} found the dock's parcels {first} to {end} to be {front:?}");
            findings.broke(Promise::P2, what);
        }
    }
}
