//! The nodes' CPU time and memory, the workers' CPU time, and the machines' packet counts, from
//! periodic readings.

use std::collections::BTreeMap;
use std::ops::Range;

use tessel::NodeId;

use crate::clock::Micros;
use crate::record::{Packets, Usage, WorkerCpu};

#[derive(Default)]
pub struct Meter {
    readings: BTreeMap<NodeId, Vec<Usage>>,
    /// Indexed by place.
    packets: BTreeMap<usize, Vec<Packets>>,
    worker_cpu: Vec<WorkerCpu>,
}

impl Meter {
    pub fn enter(&mut self, usage: Usage) {
        self.readings.entry(usage.node).or_default().push(usage);
    }

    pub fn enter_packets(&mut self, packets: Packets) {
        self.packets.entry(packets.place).or_default().push(packets);
    }

    pub fn enter_worker_cpu(&mut self, cpu: WorkerCpu) {
        self.worker_cpu.push(cpu);
    }

    /// The CPU time that all worker processes used during `window`.
    pub fn worker_cpu_us(&self, window: &Range<Micros>) -> f64 {
        self.worker_cpu.iter().map(|cpu| cpu.used as f64 * share(cpu.from..cpu.until, window)).sum()
    }

    /// The packets that all machines sent during `window`, if their kernels report it.
    pub fn packets(&self, window: &Range<Micros>) -> Option<f64> {
        let between = |[before, after]: &[Packets; 2]| {
            after.sent.saturating_sub(before.sent) as f64 * share(before.at..after.at, window)
        };
        let places = self.packets.values();
        places.flat_map(|readings| readings.array_windows().map(between)).reduce(|a, b| a + b)
    }

    /// The CPU time that all nodes used during `window`.
    pub fn cpu_us(&self, window: &Range<Micros>) -> f64 {
        let between = |[before, after]: &[Usage; 2]| {
            // A lower reading means that the process restarted, and counted again from zero.
            let used = after.cpu_us.checked_sub(before.cpu_us).unwrap_or(after.cpu_us);
            used as f64 * share(before.at..after.at, window)
        };
        self.readings.values().flat_map(|readings| readings.array_windows().map(between)).sum()
    }

    /// The sum of what each node held at its last reading before `window` ended.
    pub fn rss_bytes(&self, window: &Range<Micros>) -> u64 {
        let last = |readings: &Vec<Usage>| {
            readings.iter().rfind(|usage| usage.at < window.end).map(|usage| usage.rss_bytes)
        };
        self.readings.values().filter_map(last).sum()
    }
}

/// The fraction of the time between two readings that lies in `window`. Use is assumed to be even
/// between readings.
fn share(between: Range<Micros>, window: &Range<Micros>) -> f64 {
    let overlap = between.end.min(window.end) - between.start.max(window.start);
    overlap.max(0) as f64 / (between.end - between.start).max(1) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_are_cut_to_the_window_and_summed_over_machines() {
        let mut meter = Meter::default();
        assert_eq!(meter.packets(&(0..10)), None);
        for (place, at, sent) in [(0, 0, 0), (1, 0, 500), (0, 20, 100), (1, 10, 507)] {
            meter.enter_packets(Packets { place, at, sent });
        }
        assert_eq!(meter.packets(&(0..10)), Some(57.0));
    }

    #[test]
    fn the_cpu_time_of_workers_is_cut_to_the_window_and_summed() {
        let mut meter = Meter::default();
        for (from, until, used) in [(0, 10, 8), (10, 20, 3), (6, 8, 1), (20, 30, 9)] {
            meter.enter_worker_cpu(WorkerCpu { from, until, used });
        }
        assert_eq!(meter.worker_cpu_us(&(5..20)), 4.0 + 3.0 + 1.0);
    }

    #[test]
    fn cpu_time_is_cut_to_the_window_and_survives_a_restart() {
        let mut meter = Meter::default();
        for (at, cpu_us) in [(0, 0), (10, 100), (20, 300), (30, 50), (40, 90)] {
            meter.enter(Usage { node: NodeId(1), at, cpu_us, rss_bytes: cpu_us });
        }
        assert_eq!(meter.cpu_us(&(5..35)), 50.0 + 200.0 + 50.0 + 20.0);
        assert_eq!(meter.rss_bytes(&(5..25)), 300);
    }
}
