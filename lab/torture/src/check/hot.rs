//! Checks the hot variable, which counts its commits. Each commit must have seen the one before, in
//! real-time order (P2).

use crate::findings::{Findings, Promise};
use crate::journal::Job;
use crate::record::Record;

pub fn check(record: &Record, findings: &mut Findings) {
    if record.final_read.is_none() {
        return;
    }
    let mut bumps: Vec<_> =
        record.committed().filter(|call| matches!(call.job, Job::Bump { .. })).collect();
    bumps.sort_by_key(|call| call.saw().counts.first());
    let mut latest_start = 0;
    for (call, expected) in bumps.into_iter().zip(0..) {
        if call.saw().counts != [expected] {
            let what = format!(
                "commit {expected} of the hot variable, {call}, saw {:?}",
                call.saw().counts
            );
            return findings.broke(Promise::P2, what);
        }
        if call.known < latest_start {
            findings
                .broke(Promise::P2, format!("{call} saw a commit that began after it had ended"));
        }
        latest_start = call.start.max(latest_start);
    }
}
