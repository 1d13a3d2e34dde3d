//! A histogram of latencies.

use hdrhistogram::Histogram;

use crate::clock::{Micros, in_ms};
use crate::report::Report;

/// Values are accurate to three significant figures, and are never underestimated.
#[derive(Clone)]
pub struct Latency(Histogram<u64>);

impl Default for Latency {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three figures are allowed"))
    }
}

impl Latency {
    /// A latency that spans two clocks may come out just below zero. It is recorded as zero.
    pub fn record(&mut self, took: Micros) {
        self.0.record(took.max(0) as u64).expect("the histogram grows to fit");
    }

    pub fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows to fit");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        in_ms(self.0.value_at_quantile(quantile) as Micros)
    }

    pub fn report(&self, report: &mut Report) {
        report.set("p50_ms", self.quantile_ms(0.5));
        report.set("p99_ms", self.quantile_ms(0.99));
        report.set("p999_ms", self.quantile_ms(0.999));
        report.set("max_ms", self.quantile_ms(1.0));
    }
}

impl FromIterator<Micros> for Latency {
    fn from_iter<I: IntoIterator<Item = Micros>>(waits: I) -> Self {
        let mut latency = Self::default();
        waits.into_iter().for_each(|took| latency.record(took));
        latency
    }
}
