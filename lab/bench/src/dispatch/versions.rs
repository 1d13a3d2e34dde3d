//! The history of the [setting](super::setting): when each version was written, and when the last
//! call that committed with it began. The records may arrive in any order.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::clock::{Micros, in_ms};
use crate::record::{Call, Operation, SettingUse, Timing};
use crate::report::Check;

#[derive(Default)]
pub struct Versions {
    /// Each change, with the version that it wrote unless it was given up.
    changes: Vec<(Option<u32>, Timing)>,
    latest_uses: BTreeMap<u32, SettingUse>,
}

impl Versions {
    pub fn enter(&mut self, call: &Call) {
        if let Operation::Setting(version) = call.operation {
            self.changes.push((version, call.timing));
        }
    }

    pub fn enter_use(&mut self, used: SettingUse) {
        let latest = self.latest_uses.entry(used.version).or_insert(used);
        if used.began > latest.began {
            *latest = used;
        }
    }

    /// The longest of the changes that were open at any time in `window`.
    pub fn write_max_ms(&self, window: &Range<Micros>) -> Option<f64> {
        let timings = self.changes.iter().map(|(_, timing)| timing);
        let open = timings.filter(|timing| timing.due < window.end && timing.ended >= window.start);
        open.map(|timing| timing.ended - timing.due).max().map(in_ms)
    }

    fn written(&self) -> impl Iterator<Item = (u32, Micros)> {
        self.changes.iter().filter_map(|&(version, timing)| Some((version?, timing.ended)))
    }

    /// A version is out of date from when the change to a later one is acknowledged.
    pub fn check(&self, clock_error: Micros) -> Check {
        let wrong_use = |&SettingUse { worker, version, began }: &SettingUse| {
            if version > 0 && self.written().all(|(written, _)| written != version) {
                return Some(format!("worker {worker} used version {version}, which no one wrote"));
            }
            let later = self.written().filter(|&(written, _)| written > version);
            let stale_for = began - later.map(|(_, acknowledged)| acknowledged).min()?;
            (stale_for > clock_error).then(|| {
                let ms = in_ms(stale_for);
                format!("worker {worker} used version {version}, {ms} ms after it was replaced")
            })
        };
        let mut versions: Vec<_> = self.written().map(|(version, _)| version).collect();
        versions.sort_unstable();
        // A change reads the setting too. If it used an old version, it wrote another's again.
        let repeats = versions.array_windows().filter(|[first, second]| first == second);
        let repeats = repeats.map(|[version, _]| format!("two changes wrote version {version}"));
        Check::none_of(
            "no commit used a setting that was out of date when its call began",
            self.latest_uses.values().filter_map(wrong_use).chain(repeats),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn change(version: Option<u32>, due: Micros, ended: Micros) -> Call {
        let mut call = Call::at(due, 0, Operation::Setting(version));
        call.timing.ended = ended;
        call
    }

    /// Version 1 is acknowledged at 200, and version 2 at 400. A third change is given up.
    fn after(uses: &[(u32, Micros)]) -> Versions {
        let mut versions = Versions::default();
        for &(version, began) in uses {
            versions.enter_use(SettingUse { worker: 0, version, began });
        }
        for call in [change(Some(2), 350, 400), change(Some(1), 100, 200), change(None, 500, 900)] {
            versions.enter(&call);
        }
        versions
    }

    #[test]
    fn a_commit_with_a_version_that_was_replaced_before_its_call_is_a_fault() {
        assert!(after(&[(0, 200), (1, 0), (1, 400), (2, 1_000)]).check(0).ok());
        assert!(!after(&[(0, 50), (0, 201), (0, 60)]).check(0).ok());
        assert!(!after(&[(1, 401)]).check(0).ok());
        assert!(after(&[(1, 401)]).check(1).ok(), "the clocks may differ by that much");
    }

    #[test]
    fn a_version_that_was_never_written_or_was_written_twice_is_a_fault() {
        assert!(!after(&[(3, 600)]).check(0).ok());
        let mut versions = after(&[]);
        versions.enter(&change(Some(2), 1_000, 1_100));
        assert!(!versions.check(0).ok());
    }

    #[test]
    fn a_change_is_timed_if_it_was_open_in_the_window_even_if_it_never_committed() {
        let longest = |window| after(&[]).write_max_ms(&window);
        assert_eq!([150..450, 0..600, 0..100].map(longest), [Some(0.1), Some(0.4), None]);
    }
}
