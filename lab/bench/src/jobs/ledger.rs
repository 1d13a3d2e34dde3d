//! The checks of `tessel bench jobs`, which go by the timestamps of the commits.

use std::collections::HashMap;

use tessel::JobCounts;

use super::Mix;
use crate::harness::ledger::{Ledger, Wait};
use crate::record::{Call, Operation, Outcome, Serial};
use crate::report::Check;

/// What has happened to each job that was claimed.
pub struct Lives {
    mix: Mix,
    jobs: HashMap<Serial, Life>,
}

/// How many claims and finishes a job has had, and their timestamps where those are known.
#[derive(Default)]
struct Life {
    claims: (u32, Option<u64>),
    finishes: (u32, Option<u64>),
}

impl Ledger for Lives {
    fn enter(&mut self, call: &Call) -> Option<Wait> {
        let step = match (&call.operation, call.outcome) {
            (&Operation::Take(Some(job)), Outcome::Done) => {
                &mut self.jobs.entry(job).or_default().claims
            }
            (&Operation::Pick(job, _), Outcome::Done) => {
                &mut self.jobs.entry(job).or_default().finishes
            }
            _ => return None,
        };
        *step = (step.0 + 1, call.timing.timestamp.map(Into::into));
        None
    }
}

impl Lives {
    pub fn new(mix: Mix) -> Self {
        Self { mix, jobs: HashMap::new() }
    }

    pub fn check_once(&self) -> Check {
        let wrong = self.jobs.iter().filter(|(_, it)| it.claims.0 != 1 || it.finishes.0 > 1);
        let faults = wrong.map(|(job, it)| {
            format!("{job} had {} claims and {} finishes", it.claims.0, it.finishes.0)
        });
        Check::none_of("no job was claimed or finished twice", faults)
    }

    pub fn check_counts(&self, counts: JobCounts) -> Check {
        let finished = self.jobs.values().map(|it| u64::from(it.finishes.0)).sum::<u64>();
        let leased = (self.jobs.len() as u64).saturating_sub(finished);
        let gone = leased + if self.mix.drain { finished } else { 0 };
        let ready = u64::from(self.mix.backlog).saturating_sub(gone);
        let expected = JobCounts { ready, leased, oldest: counts.oldest, ..JobCounts::default() };
        let fault =
            (counts != expected).then(|| format!("it has {counts:?}, and not {expected:?}"));
        Check::none_of("the queue ends with the jobs that were not finished", fault)
    }

    pub fn check_limits(&self) -> Check {
        let mut steps = Vec::new();
        for (&job, Life { claims, finishes }) in &self.jobs {
            let until = if finishes.0 == 0 { Some(u64::MAX) } else { finishes.1 };
            if let (Some(group), Some(from), Some(until)) =
                (self.mix.class_of(job).1, claims.1, until)
            {
                steps.extend([(group, from, 1), (group, until, -1)]);
            }
        }
        steps.sort_unstable();
        let mut out = 0_i64;
        let faults = steps.into_iter().filter_map(|(group, at, change)| {
            out += change;
            (out > self.mix.limit.into()).then(|| format!("group {group} had {out} out at {at}"))
        });
        Check::none_of("no group had more jobs out than its limit", faults)
    }

    /// The backlog was there before any claim, so none of it may be passed over for a lower priority.
    pub fn check_priorities(&self) -> Check {
        let mut last_claims = HashMap::<_, u64>::new();
        for job in (0..self.mix.backlog).map(|worker| Serial { worker, count: 0 }) {
            let claimed = self.jobs.get(&job).map_or(u64::MAX, |it| it.claims.1.unwrap_or(0));
            let last = last_claims.entry(self.mix.class_of(job)).or_default();
            *last = claimed.max(*last);
        }
        let faults = self.jobs.iter().filter_map(|(&job, life)| {
            let ((priority, group), at) = (self.mix.class_of(job), life.claims.1?);
            let mut higher = priority + 1..self.mix.priorities.into();
            let passed = higher.find(|&it| last_claims.get(&(it, group)) > Some(&at))?;
            Some(format!("{job} of priority {priority} went before a job of priority {passed}"))
        });
        Check::none_of(
            "no job passed a waiting job of its group that had a higher priority",
            faults,
        )
    }
}

#[test]
fn each_check_notices_its_fault() {
    let mix = Mix { backlog: 50, priorities: 2, groups: 1, limit: 1, drain: true, seed: 0 };
    let backlog = (0..50).map(|worker| Serial { worker, count: 0 });
    let (high, low): (Vec<_>, Vec<_>) = backlog.partition(|&job| mix.class_of(job).0 == 1);
    let failures = |lives: &[(Serial, u32, u64, u64)], ready| {
        let life = |&(job, claims, from, until)| {
            (job, Life { claims: (claims, Some(from)), finishes: (1, Some(until)) })
        };
        let it = Lives { mix, jobs: lives.iter().map(life).collect() };
        let counts = it.check_counts(JobCounts { ready, ..JobCounts::default() });
        [it.check_once(), counts, it.check_limits(), it.check_priorities()]
            .map(|it| it.failure.is_some())
    };
    assert_eq!(failures(&[(high[0], 1, 1, 2), (high[1], 1, 3, 4)], 48), [false; 4]);
    assert_eq!(failures(&[(high[0], 2, 1, 2)], 49), [true, false, false, false]);
    assert_eq!(failures(&[(high[0], 1, 1, 2)], 48), [false, true, false, false]);
    assert_eq!(
        failures(&[(high[0], 1, 1, 3), (high[1], 1, 2, 4)], 48),
        [false, false, true, false]
    );
    assert_eq!(failures(&[(low[0], 1, 1, 2)], 49), [false, false, false, true]);
}
