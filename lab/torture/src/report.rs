//! A run's result, for a person or as JSON.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::clock::MILLISECOND;
use crate::faults::Fault;
use crate::findings::{Findings, Promise, Violation};
use crate::record::{Fate, Record};

/// One cause can break a promise thousands of times. This many of each are shown.
const SHOWN: usize = 10;

#[derive(Serialize)]
pub struct Report {
    pub ok: bool,
    seed: u64,
    committed: usize,
    failed: usize,
    unknown: usize,
    faults: BTreeMap<Fault, u64>,
    /// The outside checkers that judged the history.
    checkers: Vec<&'static str>,
    figures: BTreeMap<&'static str, u64>,
    /// The waits that exceeded their limit by less than the machine had stalled.
    starved: Vec<String>,
    violations: Vec<Violation>,
}

impl Report {
    pub fn new(
        seed: u64,
        record: &Record,
        faults: BTreeMap<Fault, u64>,
        checkers: Vec<&'static str>,
        mut findings: Findings,
    ) -> Self {
        let of_workers = |fate| {
            record.calls.iter().filter(|call| call.process != 0 && call.fate == fate).count()
        };
        let [committed, failed, unknown] = [Fate::Ok, Fate::Fail, Fate::Unknown].map(of_workers);
        if committed == 0 {
            findings.broke(Promise::Run, "nothing committed".into());
        }
        // A run on someone else's cluster has no kinds of fault to fire.
        if faults.values().max() == Some(&0) {
            findings.broke(Promise::Run, "there was no fault".into());
        }
        for stall in &record.stalls {
            findings.most("longest_stall_ms", (stall.end - stall.start) / MILLISECOND);
        }
        let Findings { mut violations, mut starved, mut figures } = findings;
        figures
            .extend([("violations", violations.len() as u64), ("starved", starved.len() as u64)]);
        starved.truncate(SHOWN);
        let mut shown = BTreeMap::new();
        violations.retain(|violation| {
            let shown = shown.entry((violation.promise as u8, violation.timed)).or_insert(0);
            *shown += 1;
            *shown <= SHOWN
        });
        let ok = violations.is_empty();
        Self {
            ok,
            seed,
            committed,
            failed,
            unknown,
            faults,
            checkers,
            figures,
            starved,
            violations,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { seed, committed, failed, unknown, .. } = self;
        writeln!(f, "{committed} calls committed, {failed} failed, and {unknown} are unknown")?;
        for (fault, count) in &self.faults {
            writeln!(f, "  {:<22}{count:>8}", format!("{fault:?}"))?;
        }
        writeln!(f, "checked by {} and our own checks", self.checkers.join(", "))?;
        for (figure, value) in &self.figures {
            writeln!(f, "  {figure:<22}{value:>8}")?;
        }
        for what in &self.starved {
            writeln!(f, "not judged: {what}")?;
        }
        for Violation { promise, what, .. } in &self.violations {
            writeln!(f, "{promise:?}: {what}")?;
        }
        write!(f, "seed {seed} {}", if self.ok { "kept every promise" } else { "FAILED" })
    }
}

#[test]
fn a_run_needs_faults_and_commits() {
    use crate::journal::Job;
    use crate::record::Call;

    let passes = |fate, kills| {
        let call = Call { fate, ..Call::new(1, 0, 0, Job::Count { container: 0 }) };
        let record = Record { calls: vec![call], ..Record::default() };
        Report::new(0, &record, [(Fault::KillNode, kills)].into(), Vec::new(), Findings::default())
            .ok
    };
    assert!(passes(Fate::Ok, 1));
    assert!(!passes(Fate::Ok, 0));
    assert!(!passes(Fate::Fail, 1));
}
