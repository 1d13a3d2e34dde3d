//! Records the nodes' resource use each second, and checks that it has stopped growing.

use std::ops::Range;

use tessel_launch::Survey;

use crate::clock::{Micros, now};
use crate::report::Report;

#[derive(Clone, Copy)]
struct Sample {
    cpu_us: u64,
    rss_bytes: u64,
    disk_bytes: Option<u64>,
    live: u64,
    dormant: u64,
    collection_ms: u64,
}

pub struct Footprint {
    window: Range<Micros>,
    samples: Vec<Sample>,
}

impl Footprint {
    pub fn new(window: Range<Micros>) -> Self {
        Self { window, samples: Vec::new() }
    }

    pub fn enter(&mut self, survey: &Survey, disk_bytes: Option<u64>) {
        let processes = survey.nodes.values().flatten().map(|status| status.process);
        let is_wanted = now() <= self.window.end || self.samples.len() < 2;
        if is_wanted && processes.clone().count() == survey.nodes.len() {
            self.samples.push(Sample {
                cpu_us: processes.clone().map(|process| process.cpu_us).sum(),
                rss_bytes: processes.map(|process| process.rss_bytes).sum(),
                disk_bytes,
                live: survey.live_variables(),
                dormant: survey.dormant_variables(),
                collection_ms: survey.reclaiming().map_or(0, |progress| progress.took_ms),
            });
        }
    }

    /// Memory and disk use rise and fall with each collection, so this reports their peaks in each
    /// quarter of the run.
    pub fn report(&self, report: &mut Report, commits: u64) {
        let ([first, .., last] | [first @ last]) = self.samples[..] else { return };
        report.set_ratio(
            "node_cpu_us_per_commit",
            last.cpu_us.saturating_sub(first.cpu_us) as f64,
            commits as f64,
        );
        let peak = |samples: &[Sample], of: fn(&Sample) -> Option<u64>| {
            samples.iter().filter_map(of).max()
        };
        report.set("live_max", peak(&self.samples, |sample| Some(sample.live)));
        report.set("dormant_max", peak(&self.samples, |sample| Some(sample.dormant)));
        report.set("collection_max_ms", peak(&self.samples, |sample| Some(sample.collection_ms)));
        let quarters = || self.samples.chunks(self.samples.len().div_ceil(4));
        let by_quarter = |of| Vec::from_iter(quarters().map(|quarter| peak(quarter, of)));
        report.set("rss_mib_by_quarter", by_quarter(|sample| Some(sample.rss_bytes >> 20)));
        report.set("disk_mib_by_quarter", by_quarter(|sample| Some(sample.disk_bytes? >> 20)));
    }
}
