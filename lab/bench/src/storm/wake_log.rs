//! Records each park and each change, and checks the wakeups against them.
//!
//! The board counts its own changes, so a worker knows which change it parked after. It must rerun
//! within a second of the next change, and must not rerun if there is none.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::clock::{Micros, SECOND, in_ms};
use crate::harness::Latency;
use crate::report::{Check, Report};

/// Names one value of the board.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    changes: u32,
    /// A value that was read, and then lost with its leader, may share its count with another.
    nonce: u32,
}

impl Version {
    pub fn successor(self) -> Self {
        Self { changes: self.changes + 1, nonce: rand::random() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    Release,
    Stream,
    Failover,
}

#[derive(Serialize, Deserialize)]
struct Park {
    saw: Version,
    since: Micros,
    /// When a rerun had read the board again, or the run stopped.
    until: Micros,
    found: Option<Version>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct WakeLog {
    parked: Option<(Version, Micros)>,
    parks: Vec<Park>,
    /// When each change was acknowledged.
    changes: BTreeMap<u32, Micros>,
    /// The first change of each phase.
    phases: BTreeMap<Phase, u32>,
    offered: usize,
    taken: Vec<usize>,
    /// With `--commit`: the gate, counted from 0, that each acknowledged write passed, and when.
    commits: Vec<(u32, Micros)>,
    /// The number of gates that each worker's own variable showed at the end.
    own_vars: Vec<u32>,
}

impl WakeLog {
    pub fn park(&mut self, saw: Version, at: Micros) {
        self.parked = Some((saw, at));
    }

    /// Ends the current park, and returns whether there was one.
    pub fn wake(&mut self, found: Option<Version>, at: Micros) -> bool {
        let Some((saw, since)) = self.parked.take() else { return false };
        self.parks.push(Park { saw, since, until: at, found });
        true
    }

    pub fn changed(&mut self, version: Version, at: Micros) {
        self.changes.insert(version.changes, at);
    }

    pub fn enter_phase(&mut self, phase: Phase, version: Version) {
        self.phases.entry(phase).or_insert(version.changes);
    }

    /// Numbers a new job.
    pub fn offer(&mut self) -> usize {
        self.offered += 1;
        self.offered - 1
    }

    pub fn took(&mut self, job: usize, version: Version, at: Micros) {
        self.taken.push(job);
        self.changed(version, at);
    }

    pub fn committed(&mut self, gate: u32, at: Micros) {
        self.commits.push((gate, at));
    }

    pub fn read_back(&mut self, gates: u32) {
        self.own_vars.push(gates);
    }

    /// Merges in a worker's wake log.
    pub fn merge(&mut self, other: Self) {
        self.parks.extend(other.parks);
        self.changes.extend(other.changes);
        self.taken.extend(other.taken);
        self.commits.extend(other.commits);
        self.own_vars.extend(other.own_vars);
    }

    /// Converts all times to another clock.
    pub fn move_times(&mut self, moved: impl Fn(Micros) -> Micros) {
        let parks = self.parks.iter_mut().flat_map(|park| [&mut park.since, &mut park.until]);
        let commits = self.commits.iter_mut().map(|(_, at)| at);
        parks.chain(commits).chain(self.changes.values_mut()).for_each(|time| *time = moved(*time));
    }

    /// For each park that had to rerun: the change that required it, and how long the park lasted
    /// after that change.
    fn lags(&self) -> impl Iterator<Item = (u32, Micros)> {
        self.parks.iter().filter_map(|park| {
            let change = park.saw.changes + 1;
            Some((change, park.until - park.since.max(*self.changes.get(&change)?)))
        })
    }

    fn missed(&self) -> impl Iterator<Item = String> {
        let late = self.lags().filter(|&(_, lag)| lag > SECOND);
        late.map(|(change, lag)| format!("one slept for {} ms after change {change}", in_ms(lag)))
    }

    fn spurious(&self) -> impl Iterator<Item = String> {
        let idle = self.parks.iter().filter(|park| park.found == Some(park.saw));
        idle.map(|park| format!("one reran and found nothing after change {}", park.saw.changes))
    }

    fn mistaken(&self) -> impl Iterator<Item = String> {
        let mut takes = vec![0; self.offered];
        self.taken.iter().for_each(|&job| takes[job] += 1);
        let wrong = takes.into_iter().enumerate().filter(|&(_, takes)| takes != 1);
        wrong.map(|(job, takes)| format!("job {job} was taken {takes} times"))
    }

    /// The latencies are those from a change to each rerun that it caused.
    pub fn report(&self, report: &mut Report) {
        self.lags().map(|(_, lag)| lag).collect::<Latency>().report(report);
        let last_ms = |from: u32, until: u32| {
            let lags = self.lags().filter(|(change, _)| (from..until).contains(change));
            lags.map(|(_, lag)| lag.max(0)).max().map(in_ms)
        };
        report.set("last_rerun_ms", last_ms(0, u32::MAX));
        let ends = self.phases.values().copied().skip(1).chain([u32::MAX]);
        for ((phase, &from), until) in self.phases.iter().zip(ends) {
            report.set(&format!("{phase:?}_last_rerun_ms").to_lowercase(), last_ms(from, until));
        }
        report.set("missed_wakeups", self.missed().count());
        report.set("spurious_wakeups", self.spurious().count());
        report.set("jobs", self.offered);
        report.checks.extend([
            Check::none_of("every parked worker reran within a second of a change", self.missed()),
            Check::none_of("no worker was woken by nothing", self.spurious()),
            Check::none_of("every job was taken once", self.mistaken()),
        ]);
        if !self.own_vars.is_empty() {
            self.report_commits(report);
        }
    }

    /// Each phase begins with the opening of one gate.
    fn report_commits(&self, report: &mut Report) {
        let mut last = 0;
        for (gate, (phase, opening)) in (0..).zip(&self.phases) {
            let commits = self.commits.iter().filter(|(passed, _)| *passed == gate);
            let took = commits.map(|(_, at)| at - self.changes[opening]).max();
            report.set(&format!("{phase:?}_last_commit_ms").to_lowercase(), took.map(in_ms));
            last = last.max(took.unwrap_or(0));
        }
        report.set("last_commit_ms", in_ms(last));
        let gates = self.phases.len() as u32;
        let wrong = self.own_vars.iter().filter(|&&own_var| own_var != gates);
        let faults =
            wrong.map(|own_var| format!("a worker's variable shows {own_var} of {gates} gates"));
        report.checks.push(Check::none_of("every worker's own write was kept", faults));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn failed(wake_log: &WakeLog) -> Vec<usize> {
        let mut report = Report::default();
        wake_log.report(&mut report);
        (0..3).filter(|&index| !report.checks[index].ok()).collect()
    }

    /// A worker parks at 0, and the board changes at 5 s.
    fn after_park(found: Option<u32>, until: Micros) -> WakeLog {
        let version = |changes| Version { changes, nonce: 0 };
        let mut wake_log = WakeLog::default();
        wake_log.park(version(0), 0);
        wake_log.changed(version(1), 5 * SECOND);
        wake_log.wake(found.map(version), until);
        wake_log
    }

    #[test]
    fn a_rerun_that_is_late_or_never_comes_is_a_missed_wakeup() {
        assert_eq!(failed(&after_park(Some(1), 6 * SECOND)), [0; 0]);
        assert_eq!(failed(&after_park(Some(1), 6 * SECOND + 1)), [0]);
        assert_eq!(failed(&after_park(None, 7 * SECOND)), [0]);
    }

    #[test]
    fn a_rerun_that_finds_no_change_is_a_spurious_wakeup() {
        assert_eq!(failed(&after_park(Some(0), 2 * SECOND)), [1]);
    }

    #[test]
    fn a_workers_own_write_that_is_lost_is_a_fault() {
        for (own_var, is_ok) in [(1, true), (0, false)] {
            let (mut wake_log, mut report) = (WakeLog::default(), Report::default());
            wake_log.changed(Version::default(), SECOND);
            wake_log.enter_phase(Phase::Release, Version::default());
            wake_log.committed(0, 3 * SECOND);
            wake_log.read_back(own_var);
            wake_log.report(&mut report);
            assert_eq!((report.ok(), report.figure("last_commit_ms")), (is_ok, Some(2_000.0)));
        }
    }

    #[test]
    fn a_job_must_be_taken_once() {
        let mut wake_log = WakeLog::default();
        let job = wake_log.offer();
        for expected in [&[2][..], &[], &[2]] {
            assert_eq!(failed(&wake_log), expected);
            wake_log.took(job, Version::default(), 0);
        }
    }
}
