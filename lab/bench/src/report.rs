//! What a run tells whoever started it: events as it goes, and a report at the end.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use serde_json::{Map, Value, json};
use tessel::NodeId;

use crate::record::Kind;

/// A callback that is told of a run's progress.
pub type Observer<'a> = &'a mut dyn FnMut(Event);

/// A step of a run.
#[derive(Clone, Debug)]
pub enum Event {
    /// The run has begun to do this.
    Stage(String),
    /// A measured second's records are in.
    Second(Second),
    /// The run has killed this node.
    Killed(NodeId),
    /// The run has started this node again.
    Restarted(NodeId),
}

/// The figures of one measured second.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Second {
    /// Counted from 1.
    pub second: u32,
    /// Useful transactions committed.
    pub tps: u64,
    /// Jobs picked.
    pub jobs: u64,
    /// The p99 latency of the calls that ended in this second.
    pub p99_ms: f64,
    /// Jobs submitted and not yet claimed, at its end.
    pub backlog: i64,
}

/// Something that must be true of a run.
#[derive(Clone, Debug)]
pub struct Check {
    /// What the check claims, in plain words.
    pub claim: &'static str,
    /// Why the claim was false, if it was.
    pub failure: Option<String>,
    /// Whether it is bound to fail when more is offered than the cluster can commit.
    pub is_of_backlog: bool,
}

impl Serialize for Check {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { claim, failure, is_of_backlog } = self;
        json!({"claim": claim, "ok": self.ok(), "failure": failure, "of_backlog": is_of_backlog})
            .serialize(serializer)
    }
}

impl Check {
    /// A check that passes if there are no `faults`. Otherwise it quotes one, and counts the rest.
    pub(crate) fn none_of(claim: &'static str, faults: impl IntoIterator<Item = String>) -> Self {
        let mut faults = faults.into_iter();
        let failure = faults.next().map(|first| match faults.count() {
            0 => first,
            more => format!("{first}, and {more} more"),
        });
        Self { claim, failure, is_of_backlog: false }
    }

    /// Whether the claim was true.
    pub fn ok(&self) -> bool {
        self.failure.is_none()
    }
}

/// The figures of one kind of call.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Row {
    pub tps: f64,
    pub short_per_s: f64,
    pub attempts_per_commit: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

/// A run's result. It displays as a table.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    #[serde(flatten)]
    fields: Map<String, Value>,
    pub(crate) kinds: BTreeMap<Kind, Row>,
    /// Every measured second.
    pub timeline: Vec<Second>,
    /// For each measured second, the calls that were due by its end and had not ended.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) calls_waiting: Vec<i64>,
    /// What was checked.
    pub checks: Vec<Check>,
}

impl Report {
    /// Whether every check passed.
    pub fn ok(&self) -> bool {
        self.checks.iter().all(Check::ok)
    }

    /// The field of this name, if there is one and it is a number.
    pub fn figure(&self, name: &str) -> Option<f64> {
        self.fields.get(name)?.as_f64()
    }

    /// One object on one line.
    pub fn to_json(&self) -> String {
        #[derive(Serialize)]
        struct Verdict<'a> {
            ok: bool,
            ok_but_for_backlog: bool,
            #[serde(flatten)]
            report: &'a Report,
        }
        let ok_but_for_backlog = self.checks.iter().all(|check| check.ok() || check.is_of_backlog);
        let verdict = Verdict { ok: self.ok(), ok_but_for_backlog, report: self };
        serde_json::to_string(&verdict).expect("keys are strings")
    }

    pub(crate) fn set(&mut self, name: &str, value: impl Serialize) {
        self.fields.insert(name.into(), serde_json::to_value(value).expect("keys are strings"));
    }

    /// Adds another report's fields, seconds and checks.
    pub(crate) fn extend(&mut self, other: Self) {
        self.fields.extend(other.fields);
        self.timeline.extend(other.timeline);
        self.checks.extend(other.checks);
    }

    /// Sets a field to `over / under`, or to null if `under` is 0.
    pub(crate) fn set_ratio(&mut self, name: &str, over: f64, under: f64) {
        self.set(name, rounded(over / under));
    }
}

/// Rounds to three decimal places. No figure here is more precise than that.
pub(crate) fn rounded(figure: f64) -> f64 {
    (figure * 1000.0).round() / 1000.0
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f)?;
        for (name, value) in &self.fields {
            writeln!(f, "{name:<26}{}", value.as_str().map_or(value.to_string(), String::from))?;
        }
        if !self.kinds.is_empty() {
            writeln!(
                f,
                "\nkind        a second    short  attempts    p50 ms    p99 ms  p99.9 ms    max ms"
            )?;
        }
        for (kind, row) in &self.kinds {
            let kind = format!("{kind:?}").to_lowercase();
            let Row { tps, short_per_s, attempts_per_commit, .. } = row;
            write!(f, "{kind:<10}{tps:>10.0}{short_per_s:>9.0}{attempts_per_commit:>10.2}")?;
            for ms in [row.p50_ms, row.p99_ms, row.p999_ms, row.max_ms] {
                write!(f, "{ms:>10.2}")?;
            }
            writeln!(f)?;
        }
        self.checks.iter().try_for_each(|check| write!(f, "\n{check}"))
    }
}

impl fmt::Display for Check {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.failure {
            None => write!(f, "ok      {}", self.claim),
            Some(failure) if self.is_of_backlog => write!(f, "BEHIND  {}: {failure}", self.claim),
            Some(failure) => write!(f, "FAILED  {}: {failure}", self.claim),
        }
    }
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Stage(stage) => write!(f, "{stage}"),
            Self::Killed(node) => write!(f, "killed node {node}"),
            Self::Restarted(node) => write!(f, "restarted node {node}"),
            Self::Second(Second { second, tps, jobs, p99_ms, backlog }) => {
                write!(f, "{second:>5} s {tps:>9} a second   p99 {p99_ms:>8.2} ms")?;
                if (*jobs, *backlog) != (0, 0) {
                    write!(f, " {jobs:>8} jobs picked {backlog:>6} waiting")?;
                }
                Ok(())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_growing_backlog_fails_the_run_and_hides_no_other_failure() {
        let failed = Check::none_of("this", Some("no".into()));
        let mut report = Report::default();
        report.checks.push(Check { is_of_backlog: true, ..failed.clone() });
        assert!(report.to_json().starts_with(r#"{"ok":false,"ok_but_for_backlog":true,"#));
        report.checks.push(failed);
        assert!(report.to_json().starts_with(r#"{"ok":false,"ok_but_for_backlog":false,"#));
    }

    #[test]
    fn one_failed_check_fails_the_run() {
        let mut report = Report::default();
        report.checks.push(Check::none_of("this", None));
        assert!(report.to_json().starts_with(r#"{"ok":true,"#));
        report.checks.push(Check::none_of("that", ["a", "b", "c"].map(String::from)));
        assert!(report.to_json().starts_with(r#"{"ok":false,"#));
        assert!(report.to_string().ends_with("FAILED  that: a, and 2 more"));
    }
}
