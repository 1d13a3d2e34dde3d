//! The metrics of calls, by their names. A node keeps [only so many](tessel_wire::calls::NAMES) names.

use std::collections::BTreeMap;
use std::fmt;

use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use tessel_wire::calls::{Figures, OTHER, Phase, Summary};

use super::metrics::{encode_times, escaped};
use crate::output::one_line;

/// A name, its help, and how to find its value.
type Counter = (&'static str, &'static str, fn(&Figures) -> f64);

const COUNTERS: [Counter; 4] = [
    ("tessel_call_attempts", "The times that their bodies have run", |it| it.attempts as f64),
    ("tessel_call_conflicts", "The attempts that were lost to another transaction", |it| {
        it.conflicts as f64
    }),
    ("tessel_call_failures", "The calls that failed, were dropped or ended in doubt", |it| {
        it.failures as f64
    }),
    ("tessel_call_parked_seconds", "The time that they were parked", |it| {
        seconds(it.spent.of(Phase::Parked))
    }),
];

pub fn encode(summary: &Summary, out: &mut DescriptorEncoder) -> fmt::Result {
    let help = "The age of the oldest read or commit that a call is waiting for";
    out.encode_descriptor("tessel_oldest_request_seconds", help, None, MetricType::Gauge)?
        .encode_gauge(&seconds(summary.oldest_us))?;
    // So every metric has a series, even before the first call.
    let none = Figures::default();
    let mut all = BTreeMap::from([(OTHER.to_owned(), &none)]);
    all.extend(summary.total.iter().map(|(name, it)| (label(name), it)));
    let help = "Whole calls as their callers saw them, apart from time parked";
    let mut times =
        out.encode_descriptor("tessel_call_seconds", help, None, MetricType::Histogram)?;
    for (name, it) in &all {
        encode_times(&mut times.encode_family(&[("call", name.as_str())])?, &it.latency)?;
    }
    for (metric, help, value) in COUNTERS {
        let mut family = out.encode_descriptor(metric, help, None, MetricType::Counter)?;
        for (name, it) in &all {
            family
                .encode_family(&[("call", name.as_str())])?
                .encode_counter::<NoLabelSet, _, f64>(&value(it), None)?;
        }
    }
    let help = "Where their time went: admission, reads, locks, disks or body";
    let mut family =
        out.encode_descriptor("tessel_call_phase_seconds", help, None, MetricType::Counter)?;
    for ((name, it), phase) in all.iter().flat_map(|it| Phase::ACTIVE.map(|phase| (it, phase))) {
        family
            .encode_family(&[("call", name.as_str()), ("phase", phase.word())])?
            .encode_counter::<NoLabelSet, _, f64>(&seconds(it.spent.of(phase)), None)?;
    }
    Ok(())
}

/// A name's backslashes are doubled first, so that no two names get the same label.
fn label(name: &str) -> String {
    escaped(&one_line(&name.replace('\\', "\\\\")))
}

fn seconds(us: u64) -> f64 {
    us as f64 / 1e6
}
