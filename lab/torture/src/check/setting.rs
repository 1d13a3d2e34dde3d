//! Checks the setting and the copied variable, which many calls read, and which count their changes. Each change
//! saw the one before, and each commit saw a value that held at some time during its call (P2).

use crate::findings::{Findings, Promise};
use crate::journal::{Job, Saw};
use crate::record::Record;

pub fn check(record: &Record, findings: &mut Findings) {
    if record.final_read.is_some() {
        check_one(
            record,
            "setting_changes",
            |job| matches!(job, Job::Retune),
            |saw| saw.setting,
            findings,
        );
        check_one(
            record,
            "copied_changes",
            |job| matches!(job, Job::Recopy),
            |saw| saw.copied,
            findings,
        );
    }
}

fn check_one(
    record: &Record,
    figure: &'static str,
    is_change: fn(&Job) -> bool,
    value: fn(&Saw) -> Option<i64>,
    findings: &mut Findings,
) {
    let mut changes: Vec<_> = record.committed().filter(|call| is_change(&call.job)).collect();
    changes.sort_by_key(|call| value(call.saw()));
    findings.most(figure, changes.len() as u64);
    if let Some((call, nth)) =
        changes.iter().zip(0..).find(|(it, nth)| value(it.saw()) != Some(*nth))
    {
        let what = format!("change {nth} of the setting, {call}, saw {:?}", value(call.saw()));
        return findings.broke(Promise::P2, what);
    }
    for call in record.committed() {
        let Some(seen) = value(call.saw()) else { continue };
        let fits = changes.split_at_checked(seen as usize).is_some_and(|(made, to_come)| {
            made.iter().all(|change| change.start <= call.known)
                && to_come.iter().all(|change| call.start <= change.known)
        });
        if !fits {
            findings
                .broke(Promise::P2, format!("{call} saw the setting {seen}, which did not hold"));
        }
    }
}
