//! The nodes' CPU time and memory, from readings taken now and then.

use std::collections::BTreeMap;
use std::ops::Range;

use tessel::NodeId;

use crate::clock::Micros;
use crate::record::Usage;

#[derive(Default)]
pub struct Meter {
    readings: BTreeMap<NodeId, Vec<Usage>>,
}

impl Meter {
    pub fn enter(&mut self, usage: Usage) {
        self.readings.entry(usage.node).or_default().push(usage);
    }

    /// What all nodes used during `window`, taking use to be even between two readings.
    pub fn cpu_us(&self, window: &Range<Micros>) -> f64 {
        let between = |[before, after]: &[Usage; 2]| {
            // A reading that goes down is of a restarted process, which began at zero.
            let used = after.cpu_us.checked_sub(before.cpu_us).unwrap_or(after.cpu_us);
            let overlap = after.at.min(window.end) - before.at.max(window.start);
            used as f64 * overlap.max(0) as f64 / (after.at - before.at).max(1) as f64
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

#[cfg(test)]
mod tests {
    use super::*;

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
