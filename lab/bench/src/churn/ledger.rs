//! Tracks who holds each parcel, when its last holder dropped it, and when it was first seen to be
//! deleted.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail};
use rustc_hash::{FxHashMap, FxHashSet};
use tessel_launch::{Probe, Survey};
use tessel_wire::reclaim::Residence;
use tessel_wire::{HostId, VarId};
use tokio::task::spawn_blocking;

use super::holder::{Note, PARCEL};
use crate::clock::{Micros, SECOND, now};
use crate::harness::Latency;
use crate::report::{Check, Report, rounded};

const PROBING: Duration = Duration::from_secs(5);
/// Polling makes work for the nodes. Polling seldom can only make reclaiming seem slower.
const LOOK_EVERY: Micros = 4 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Custody {
    Holder(u32),
    Inbox,
    NoOneSince(Micros),
}

#[derive(Default)]
pub struct Ledger {
    window: Range<Micros>,
    /// Each parcel has a count of how often it was passed on, since holders' notes can arrive out
    /// of order.
    parcels: FxHashMap<VarId, (u32, Custody)>,
    finished: FxHashSet<u32>,
    killed: FxHashMap<u32, Micros>,
    lost: Vec<String>,
    refs: u64,
    commits: u64,
    attempts: u64,
    latency: Latency,
    second: (u64, Latency),
    /// The time from a parcel's losing its last holder until it was seen to be deleted.
    reclaiming: Latency,
    next_look: Micros,
}

impl Ledger {
    pub fn new(window: Range<Micros>) -> Self {
        Self { window, ..Self::default() }
    }

    pub fn enter(&mut self, holder: u32, note: Note) -> Result<()> {
        match note {
            Note::Committed { due, ended, attempts } => {
                self.second.0 += 1;
                self.second.1.record(ended - due);
                if self.window.contains(&due) {
                    (self.commits, self.attempts) =
                        (self.commits + 1, self.attempts + u64::from(attempts));
                    self.latency.record(ended - due);
                }
            }
            Note::Took { parcel, hops, at } => {
                self.refs += if hops == 0 && self.window.contains(&at) { PARCEL as u64 } else { 0 };
                let custody = self
                    .killed
                    .get(&holder)
                    .map_or(Custody::Holder(holder), |&at| Custody::NoOneSince(at));
                self.parcels.insert(parcel, (hops, custody));
            }
            Note::Passed { parcel, hops } => {
                let entry = self.parcels.get_mut(&parcel).filter(|(latest, _)| *latest == hops);
                entry.into_iter().for_each(|(_, custody)| *custody = Custody::Inbox);
            }
            Note::Dropped { parcel, at } => {
                self.parcels
                    .entry(parcel)
                    .and_modify(|(_, custody)| *custody = Custody::NoOneSince(at));
            }
            Note::Lost(how) => self.lost.push(how),
            Note::Finished => drop(self.finished.insert(holder)),
            Note::Failed(why) => bail!("holder {holder}: {why}"),
        }
        Ok(())
    }

    pub fn killed(&mut self, holder: u32) {
        self.killed.insert(holder, now());
        for (_, custody) in
            self.parcels.values_mut().filter(|(_, it)| *it == Custody::Holder(holder))
        {
            *custody = Custody::NoOneSince(now());
        }
    }

    /// If a poll is due, asks the hosts' leaders which of the unheld parcels have been deleted.
    pub async fn look(&mut self, survey: &Survey) -> Result<()> {
        if now() < self.next_look {
            return Ok(());
        }
        self.next_look = now() + LOOK_EVERY;
        let mut unheld = BTreeMap::<HostId, Vec<VarId>>::new();
        for (&parcel, _) in
            self.parcels.iter().filter(|(_, (_, it))| !matches!(it, Custody::Holder(_)))
        {
            unheld.entry(parcel.host).or_default().push(parcel);
        }
        let survey = survey.clone();
        let gone = move || {
            Vec::from_iter(unheld.into_iter().flat_map(|(host, vars)| gone(&survey, host, vars)))
        };
        for parcel in spawn_blocking(gone).await? {
            self.gone(parcel, now());
        }
        Ok(())
    }

    fn gone(&mut self, parcel: VarId, by: Micros) {
        if let Some((_, Custody::NoOneSince(since))) = self.parcels.remove(&parcel) {
            self.reclaiming.record(by - since);
        }
    }

    pub fn has_finished(&self, holder: u32) -> bool {
        self.finished.contains(&holder)
    }

    /// How many parcels have not been seen to be gone.
    pub fn watched(&self) -> u64 {
        self.parcels.len() as u64
    }

    pub fn commits(&self) -> u64 {
        self.commits
    }

    /// The number of commits since the last call, and their p99 latency.
    pub fn last_second(&mut self) -> (u64, f64) {
        let (commits, latency) = std::mem::take(&mut self.second);
        (commits, latency.quantile_ms(0.99))
    }

    pub fn report(&self, report: &mut Report) {
        let seconds = ((self.window.end - self.window.start) / SECOND) as f64;
        report.set_ratio("tps", self.commits as f64, seconds);
        self.latency.report(report);
        report.set_ratio("attempts_per_commit", self.attempts as f64, self.commits as f64);
        report.set("refs_per_minute", (self.refs as f64 * 60.0 / seconds) as u64);
        report.set("freed_in_use", self.lost.len());
        let [median, longest] =
            [0.5, 1.0].map(|at| rounded(self.reclaiming.quantile_ms(at) / 1000.0));
        report.set("reclaim_p50_s", median);
        report.set("reclaim_max_s", longest);
        let late = (longest > (PROMISED / SECOND) as f64).then(|| format!("one took {longest} s"));
        report
            .checks
            .push(Check::none_of("every variable was intact while it was held", self.lost.clone()));
        report
            .checks
            .push(Check::none_of("each was deleted within 5 minutes of its last holder", late));
    }
}

/// Those of `vars` that their host's leader says are deleted.
pub fn gone(survey: &Survey, host: HostId, vars: Vec<VarId>) -> Vec<VarId> {
    let Some(node) = survey.leader(host) else { return Vec::new() };
    let (address, cluster) = (&survey.map.members[&node].address, survey.map.cluster);
    let residences = Probe { address, cluster, node, timeout: PROBING }.residences(&vars);
    let found = vars.into_iter().zip(residences.unwrap_or_default());
    found.filter(|(_, residence)| *residence == Some(Residence::Gone)).map(|(var, _)| var).collect()
}

/// The five minutes that P5 allows for reclaiming.
pub const PROMISED: Micros = 300 * SECOND;

#[cfg(test)]
mod tests {
    use super::*;

    const PARCEL: VarId = VarId { host: HostId(1), maker: 1, serial: 1 };

    fn passes(notes: impl IntoIterator<Item = (u32, Note)>, gone_by: Micros) -> bool {
        let (mut ledger, mut report) = (Ledger::new(0..SECOND), Report::default());
        notes.into_iter().for_each(|(holder, note)| ledger.enter(holder, note).unwrap());
        ledger.gone(PARCEL, gone_by);
        ledger.report(&mut report);
        report.ok()
    }

    #[test]
    fn a_lost_variable_or_a_late_one_fails_the_run() {
        let notes = || {
            [
                (1, Note::Took { parcel: PARCEL, hops: 0, at: 0 }),
                (2, Note::Took { parcel: PARCEL, hops: 1, at: 0 }),
                (2, Note::Dropped { parcel: PARCEL, at: SECOND }),
                (1, Note::Passed { parcel: PARCEL, hops: 0 }),
            ]
        };
        assert!(passes(notes(), PROMISED));
        assert!(!passes(notes(), PROMISED + 2 * SECOND));
        assert!(!passes([(1, Note::Lost("not found".into()))], 0));
    }
}
