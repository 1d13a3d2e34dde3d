//! A burst is a few seconds in which calls arrive faster. This module also measures how long the
//! cluster takes to recover from it.

use std::ops::Range;
use std::str::FromStr;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::clock::{Micros, SECOND};
use crate::report::{Report, Second};

/// The rate is multiplied by `factor` between two whole seconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Burst {
    /// What the rate is multiplied by.
    pub factor: f64,
    /// The seconds before the burst begins.
    pub from: u32,
    /// The seconds before the burst ends.
    pub until: u32,
}

impl FromStr for Burst {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let [factor, from, until] = text.split(',').collect::<Vec<_>>()[..] else {
            bail!("a burst is FACTOR,FROM,UNTIL, such as 8,5,7");
        };
        let burst = Self { factor: factor.parse()?, from: from.parse()?, until: until.parse()? };
        ensure!(burst.factor.is_finite() && burst.factor > 0.0, "FACTOR must be above 0");
        ensure!(burst.from > 0, "FROM must be at least 1, to measure the latency before the burst");
        ensure!(burst.from < burst.until, "FROM must be before UNTIL");
        Ok(burst)
    }
}

impl Burst {
    /// The same burst, with its times counted from `seconds` earlier.
    pub(crate) fn after(self, seconds: u32) -> Self {
        Self { from: self.from + seconds, until: self.until + seconds, ..self }
    }

    /// Maps an arrival of a steady process to its time with the burst. Both count from the start.
    ///
    /// Compressing time turns a Poisson process into one of a higher rate, so the same seed draws
    /// the same calls with a burst as without.
    pub(crate) fn compress(self, steady: f64) -> f64 {
        let [from, until] = [self.from, self.until].map(|it| (Micros::from(it) * SECOND) as f64);
        let compressed = (until - from) * self.factor;
        match steady - from {
            ..0.0 => steady,
            into if into < compressed => from + into / self.factor,
            into => until + into - compressed,
        }
    }

    /// Reports the recovery times, in seconds after the burst's end. A figure is null if the
    /// measurement ended before the cluster recovered.
    ///
    /// `calls_waiting` has the calls that were due and had not ended, at the end of each second.
    pub(crate) fn report(self, rate: f64, p99_ms: f64, calls_waiting: &[i64], report: &mut Report) {
        let timeline = &report.timeline;
        let after: Range<usize> = self.until as usize..timeline.len();
        // A second in which nothing committed has no latency, and is not normal.
        let is_normal = |second: &Second| second.tps > 0 && second.p99_ms <= 2.0 * p99_ms;
        let normal = timeline[after.clone()].iter().rev().take_while(|it| is_normal(it)).count();
        let recovered = (normal > 0).then_some(after.len() - normal);

        // Some calls and jobs are always under way, and their number varies by chance.
        let waiting = |index: usize| calls_waiting[index] + timeline[index].backlog;
        let most_before = (0..self.from as usize).map(waiting).max().unwrap_or(0);
        let usual = (2 * most_before).max((rate / 10.0) as i64);
        let ended = (after.start - 1..after.end).position(|index| waiting(index) <= usual);

        report.set("burst", self);
        report.set("p99_before_burst_ms", p99_ms);
        report.set("recovered_after_s", recovered);
        report.set("backlog_ended_after_s", ended);
        let lag = recovered.zip(ended).map(|(recovered, ended)| recovered.saturating_sub(ended));
        report.set("recovered_after_backlog_s", lag);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BURST: Burst = Burst { factor: 4.0, from: 1, until: 2 };

    #[test]
    fn a_burst_needs_a_second_before_it() {
        assert_eq!("4,1,2".parse::<Burst>().unwrap(), BURST);
        for wrong in ["4", "4,0,2", "4,2,2", "0,1,2", "4,1,2,3"] {
            assert!(wrong.parse::<Burst>().is_err(), "{wrong}");
        }
    }

    #[test]
    fn only_the_bursts_seconds_get_more_arrivals() {
        let mut arrivals = [0; 3];
        for steady in (0..600).map(|step| f64::from(step) * 10_000.0) {
            arrivals[(BURST.compress(steady) / SECOND as f64) as usize] += 1;
        }
        assert_eq!(arrivals, [100, 400, 100]);
    }

    /// Each second is given as its commits, its p99 and the calls that are waiting at its end.
    fn recovery(seconds: &[(u64, f64, i64)]) -> [Option<f64>; 3] {
        let mut report = Report::default();
        let second = |&(tps, p99_ms, _)| Second { second: 0, tps, jobs: 0, p99_ms, backlog: 0 };
        report.timeline = seconds.iter().map(second).collect();
        let waiting: Vec<_> = seconds.iter().map(|second| second.2).collect();
        BURST.report(100.0, 5.0, &waiting, &mut report);
        ["recovered_after_s", "backlog_ended_after_s", "recovered_after_backlog_s"]
            .map(|name| report.figure(name))
    }

    #[test]
    fn recovery_is_when_every_later_second_is_normal() {
        let (normal, behind, slow) = ((100, 10.0, 1), (150, 900.0, 200), (100, 10.1, 1));
        assert_eq!(recovery(&[normal, normal, normal]), [Some(0.0); 3]);
        let late = [normal, behind, behind, slow, normal, slow, normal];
        assert_eq!(recovery(&late), [4.0, 2.0, 2.0].map(Some));
        assert_eq!(recovery(&[normal, behind, normal, slow]), [None, Some(1.0), None]);
    }

    #[test]
    fn a_cluster_that_has_stopped_has_not_recovered() {
        assert_eq!(recovery(&[(100, 5.0, 1), (0, 0.0, 400), (0, 0.0, 500)]), [None; 3]);
    }
}
