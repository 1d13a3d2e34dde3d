//! Checks the setting, which the contended calls all read, and which counts its changes. Each change
//! saw the one before, and each commit saw a value that held at some time during its call (P2).

use crate::findings::{Findings, Promise};
use crate::journal::Job;
use crate::record::Record;

pub fn check(record: &Record, findings: &mut Findings) {
    if record.final_read.is_none() {
        return;
    }
    let mut changes: Vec<_> =
        record.committed().filter(|call| matches!(call.job, Job::Retune)).collect();
    changes.sort_by_key(|call| call.saw().setting);
    findings.most("setting_changes", changes.len() as u64);
    if let Some((call, nth)) =
        changes.iter().zip(0..).find(|(it, nth)| it.saw().setting != Some(*nth))
    {
        let what = format!("change {nth} of the setting, {call}, saw {:?}", call.saw().setting);
        return findings.broke(Promise::P2, what);
    }
    for call in record.committed() {
        let Some(seen) = call.saw().setting else { continue };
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
