//! Diagnostics for late wakeups. They help to explain a failed check, and never excuse it.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};
use tessel::NodeId;

use crate::clock::{Micros, SECOND, in_ms};
use crate::record::{Park, Serial};
use crate::report::{Check, Report};

/// A park that lasted over a second while a job was available to it.
pub struct LateWake {
    pub park: Park,
    /// The job that was available for longest, from when, and for how long.
    pub job: Serial,
    pub from: Micros,
    pub beside: Micros,
}

impl LateWake {
    /// Its line among the slow calls. Its worker uses the node `seat`.
    pub fn details(&self, seat: NodeId) -> Value {
        let Park { worker, since, without_core, .. } = self.park;
        json!({"kind": "late_wake", "worker": worker, "seat": seat, "submitter": self.job.worker,
            "parked_before_ms": in_ms(self.from - since), "without_core_ms": without_core.map(in_ms)})
    }

    /// Whether the wakeup would have been in time if its worker had never waited for a core.
    fn lacked_a_core(&self) -> bool {
        self.park.without_core.is_some_and(|waited| waited > self.beside - SECOND)
    }
}

pub fn check(late: &[LateWake]) -> Check {
    let fault = |LateWake { park, job, beside, .. }: &LateWake| {
        format!("worker {} was for {} ms, by job {job}", park.worker, in_ms(*beside))
    };
    let claim = "no worker stayed parked for a second beside a job it could take";
    Check::none_of(claim, late.iter().map(fault))
}

/// Seconds count from 1, from when the load `began`. `place_of` gives a worker's machine.
pub fn explain(
    late: &[LateWake],
    began: Micros,
    place_of: impl Fn(u32) -> usize,
    report: &mut Report,
) {
    report.set("late_wakes", late.len());
    let Some(longest) = late.iter().map(|wake| wake.beside).max() else { return };
    let mut by_second = BTreeMap::<_, u64>::new();
    for wake in late {
        *by_second.entry((wake.from - began).div_euclid(SECOND) + 1).or_default() += 1;
    }
    let places: BTreeSet<_> = late.iter().map(|wake| place_of(wake.park.worker)).collect();
    let is_counted = late.iter().all(|wake| wake.park.without_core.is_some());
    let starved = late.iter().filter(|wake| wake.lacked_a_core()).count();
    report.set("late_wakes_without_core", is_counted.then_some(starved));
    report.set("late_wakes_by_second", by_second);
    report.set("late_wake_machines", places.len());
    report.set("late_wake_places", places);
    report.set("late_wake_max_ms", in_ms(longest));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::MILLISECOND;
    use crate::record::QueueId;

    /// It is 200 ms late.
    fn wake(worker: u32, from: Micros, without_core_ms: Option<Micros>) -> LateWake {
        let (queue, beside) = (QueueId { host: 0, index: 0 }, 1_200 * MILLISECOND);
        let without_core = without_core_ms.map(|ms| ms * MILLISECOND);
        let park = Park { worker, queue, since: 0, until: from + beside, without_core };
        LateWake { park, job: Serial { worker: 0, count: 0 }, from, beside }
    }

    fn explained(late: &[LateWake]) -> Value {
        let mut report = Report::default();
        explain(late, SECOND, |worker| worker as usize / 10, &mut report);
        serde_json::to_value(report).unwrap()
    }

    #[test]
    fn late_wakes_are_counted_by_second_machine_and_cause() {
        let late =
            [wake(1, SECOND, Some(201)), wake(2, SECOND, Some(200)), wake(30, 5 * SECOND, Some(0))];
        let report = explained(&late);
        assert_eq!(report["late_wakes"], 3);
        assert_eq!(report["late_wakes_without_core"], 1);
        assert_eq!(report["late_wakes_by_second"], json!({"1": 2, "5": 1}));
        assert_eq!(report["late_wake_places"], json!([0, 3]));
        assert_eq!(explained(&[wake(1, SECOND, None)])["late_wakes_without_core"], Value::Null);
    }

    #[test]
    fn a_wake_that_is_explained_is_still_a_fault() {
        assert!(!check(&[wake(1, 0, Some(5_000))]).ok());
    }
}
