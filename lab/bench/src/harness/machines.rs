//! A round's tail on each machine, and that of the bare commits that were made beside its load.

use std::collections::BTreeMap;

use super::latency::Latency;
use crate::clock::Micros;
use crate::report::Report;

/// Each map is indexed by place.
#[derive(Default)]
pub struct MachineTails {
    /// The calls that each machine's workers made.
    calls: BTreeMap<usize, Latency>,
    bare_commits: BTreeMap<usize, Latency>,
    /// How many machines have yet to report their bare commits.
    pub awaited: usize,
}

impl MachineTails {
    pub fn enter_call(&mut self, place: usize, took: Micros) {
        self.calls.entry(place).or_default().record(took);
    }

    pub fn enter_bare_commits(&mut self, place: usize, times: Result<Vec<Micros>, String>) {
        self.awaited = self.awaited.saturating_sub(1);
        self.bare_commits.extend(times.map(|times| (place, times.into_iter().collect())));
    }

    pub fn report(&self, report: &mut Report) {
        let p99s = |machines: &BTreeMap<usize, Latency>| {
            BTreeMap::from_iter(machines.iter().map(|(&place, it)| (place, it.quantile_ms(0.99))))
        };
        if self.calls.len() > 1 {
            let p50s = self.calls.iter().map(|(&place, it)| (place, it.quantile_ms(0.5)));
            report.set("p50_ms_by_place", BTreeMap::from_iter(p50s));
            report.set("p99_ms_by_place", p99s(&self.calls));
        }
        if !self.bare_commits.is_empty() {
            let mut all = Latency::default();
            self.bare_commits.values().for_each(|it| all.add(it));
            report.set("bare_beside_p50_ms", all.quantile_ms(0.5));
            report.set("bare_beside_p99_ms", all.quantile_ms(0.99));
            report.set("bare_beside_p99_ms_by_place", p99s(&self.bare_commits));
        }
    }
}
