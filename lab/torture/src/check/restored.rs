//! Checks that a restored cluster holds one consistent state of the old one (P1). It must have
//! every call that was acknowledged before the backup began, none that began after the backup
//! ended, and no partial call. It must still hold that state after a node has come back with an old
//! folder.

use std::collections::{HashMap, HashSet};

use crate::findings::{Findings, Promise};
use crate::journal::Job;
use crate::record::{Call, Fate, Record};
use crate::restore::{Contents, Restored};
use crate::world::{BRANCH_ACCOUNTS, OPENING_BALANCE};

pub fn check(record: &Record, findings: &mut Findings) {
    let Some(restored @ Restored { readings, .. }) = &record.restored else { return };
    let (_, first) = &readings[0];
    for (when, _) in readings.iter().filter(|(_, contents)| contents != first) {
        findings.broke(Promise::P1, format!("the restored cluster held other data {when}"));
    }
    for branch in first.balances.chunks(BRANCH_ACCOUNTS) {
        if branch.iter().sum::<i64>() != OPENING_BALANCE * BRANCH_ACCOUNTS as i64 {
            findings.broke(Promise::P1, format!("a branch was restored as {branch:?}"));
        }
    }
    if first.left_at_timer_groups.iter().any(|&left| left != 0) {
        let what =
            format!("restored timers lost or doubled items: {:?}", first.left_at_timer_groups);
        findings.broke(Promise::P1, what);
    }
    check_tallies(record, restored, first, findings);
    check_lists(record, restored, first, findings);
}

impl Restored {
    fn must_have(&self, call: &Call) -> bool {
        call.fate == Fate::Ok && call.known < self.span.start
    }

    fn may_have(&self, call: &Call) -> bool {
        call.fate != Fate::Fail && call.start < self.span.end
    }
}

fn check_tallies(record: &Record, restored: &Restored, found: &Contents, findings: &mut Findings) {
    let mut bounds: HashMap<_, _> = found.tallies.keys().map(|&task| (task, (0, 0))).collect();
    for call in record.calls.iter().filter(|call| call.saw().tallied) {
        let (least, most) = bounds.entry((call.process, call.task)).or_default();
        *least += i64::from(restored.must_have(call));
        *most += i64::from(restored.may_have(call));
    }
    for ((process, task), (least, most)) in bounds {
        let count = found.tallies.get(&(process, task)).copied().unwrap_or(0);
        if !(least..=most).contains(&count) {
            let who = format!("task {task} of process {process}");
            let what = format!("{count} commits of {who} were restored, not {least} to {most}");
            findings.broke(Promise::P1, what);
        }
    }
}

fn check_lists(record: &Record, restored: &Restored, found: &Contents, findings: &mut Findings) {
    let elements =
        found.lists.iter().flat_map(|(&key, list)| list.iter().map(move |&it| (key, it)));
    let mut unexplained: HashSet<_> = elements.collect();
    for call in &record.calls {
        let Job::Lists(steps) = &call.job else { continue };
        let appends = steps.iter().filter_map(|step| Some((step.key, step.append?)));
        let kept: Vec<_> = appends.map(|append| unexplained.remove(&append)).collect();
        let (some_in, some_out) = (kept.contains(&true), kept.contains(&false));
        if some_in {
            findings.count("restored_appending_calls");
        }
        if some_out && (some_in || restored.must_have(call)) {
            findings.broke(Promise::P1, format!("the backup lacks some or all of {call}"));
        } else if some_in && !restored.may_have(call) {
            findings.broke(Promise::P1, format!("the backup has {call}, which it should not"));
        }
    }
    for (key, element) in unexplained {
        findings.broke(Promise::P1, format!("{element} was restored to k{key} from nowhere"));
    }
}
