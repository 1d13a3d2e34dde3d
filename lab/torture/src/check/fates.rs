//! Checks that every call has one outcome, which is the one that its caller was told (P1, P3).
//!
//! Most calls that write also add one to their task's **tally**, a counter. So the tallies reveal a
//! commit that was lost, applied twice, or applied although it failed. They also show the outcome
//! of the call that a killed task had open.

use std::collections::HashMap;

use crate::findings::{Findings, Promise};
use crate::journal::{Ending, Job};
use crate::record::{Fate, Record};

/// How many outcome records one fault may leave behind: those of the commits that were in flight.
const STRANDED_BY_A_FAULT: u64 = 50;

/// Works out the fate of each call whose caller did not learn it, where the record shows it.
pub fn settle(record: &mut Record, findings: &mut Findings) {
    for call in &mut record.calls {
        if let Some((_, Ending::Broken(error))) = &call.returned {
            findings.broke(Promise::P3, format!("{call} failed for no reason: {error}"));
        }
        let Some(answers) = call.doubt().and_then(|doubt| record.resolutions.get(doubt)) else {
            continue;
        };
        let &(at, committed) = answers.iter().min().expect("an entry has an answer");
        if answers.iter().any(|&(_, answer)| answer != committed) {
            findings.broke(Promise::P3, format!("{call} was resolved both ways: {answers:?}"));
        }
        findings.count(if committed { "doubts_committed" } else { "doubts_not_applied" });
        (call.fate, call.known) = (if committed { Fate::Ok } else { Fate::Fail }, at);
    }
    check_tallies(record, findings);
}

fn check_tallies(record: &mut Record, findings: &mut Findings) {
    let Some(final_read) = &record.final_read else { return };
    let mut unexplained: HashMap<_, _> = final_read.tallies.clone();
    let before = record.calls.iter_mut().filter(|call| call.start < final_read.start);
    for call in before.filter(|call| !matches!(call.job, Job::Lists(_))) {
        let left = unexplained.entry((call.process, call.task)).or_default();
        // This was its task's last call, so all the task's other calls have been counted.
        if call.returned.is_none() {
            call.fate = if call.saw().tallied && *left == 1 { Fate::Ok } else { Fate::Fail };
        }
        *left -= i64::from(call.fate == Fate::Ok && call.saw().tallied);
    }
    for ((process, task), left) in unexplained {
        let who = format!("task {task} of process {process}");
        match left {
            0 => {}
            ..0 => findings.broke(Promise::P1, format!("{} commits of {who} were lost", -left)),
            _ => findings
                .broke(Promise::P3, format!("{who} has {left} commits more than it was told")),
        }
    }
}

/// The most outcomes that a replica may remember once the load has ended. It may keep one for each
/// commit in doubt and a few for each fault, but the number must not grow with the number of
/// commits.
pub fn outcomes_allowed(doubts: u64, faults: u64) -> u64 {
    doubts + STRANDED_BY_A_FAULT * (faults + 1)
}

pub fn check_outcomes(kept: u64, allowed: u64, findings: &mut Findings) {
    findings.most("outcomes_kept", kept);
    findings.most("outcomes_allowed", allowed);
    if kept > allowed {
        let what =
            format!("a replica kept {kept} outcomes beside a paused worker, not {allowed} at most");
        findings.broke(Promise::P3, what);
    }
}
