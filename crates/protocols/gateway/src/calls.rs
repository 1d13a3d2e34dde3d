//! Summing up the workers' [reports](tessel_wire::calls) of their calls, for an operator.
//!
//! - However many names and keys the workers report, only so many are kept.
//! - A new window of time starts on the next use, so an idle gateway needs no timer.
//!
//! A worker cannot tell how much of a wait was spent in the gateway's queue. So the gateway adds that
//! time up for each connection, and shares it among the calls of the connection's next report.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tessel_base::{ConnId, Time};
use tessel_wire::Key;
use tessel_wire::activity::Histogram;
use tessel_wire::calls::{Ended, Figures, KeyUse, NAMES, OTHER, Phase, Report, SLOW, Summary};

use crate::timing;

/// At this many keys in a window, the half that has caused the least trouble is dropped.
const KEYS: usize = 2048;
/// The most names that are kept for one key, and the most keys that are summed up for one name.
const NAMES_PER_KEY: usize = 8;
const KEYS_PER_NAME: usize = 4;

type Name = Arc<str>;

#[derive(Clone, Debug, Default)]
struct Window {
    start: Option<Time>,
    calls: BTreeMap<Name, Figures>,
    keys: FxHashMap<Key, SmallVec<[(Name, KeyUse); 1]>>,
    flushes: Histogram,
}

/// How long a connection's requests have been queued, since its last report.
#[derive(Clone, Copy, Debug, Default)]
struct Queued {
    reads_us: u64,
    commits_us: u64,
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Calls {
    /// The figures since the start, and when each name was last reported.
    total: BTreeMap<Name, (Figures, Time)>,
    last: Window,
    current: Window,
    queued: FxHashMap<ConnId, Queued>,
}

impl Calls {
    pub fn on_admitted(&mut self, conn: ConnId, is_commit: bool, waited: Duration) {
        let Queued { reads_us, commits_us } = self.queued.entry(conn).or_default();
        *if is_commit { commits_us } else { reads_us } += waited.as_micros() as u64;
    }

    pub fn on_left(&mut self, conn: ConnId) {
        self.queued.remove(&conn);
    }

    pub fn on_flush(&mut self, took: Duration, now: Time) {
        self.turn(now);
        self.current.flushes.record(took.as_micros() as u64);
    }

    pub fn on_report(&mut self, conn: ConnId, Report(mut all): Report, now: Time) {
        self.turn(now);
        if let Some(Queued { reads_us, commits_us }) = self.queued.remove(&conn) {
            let rest_us = count_as_admission(&mut all, reads_us, Phase::Reads)
                + count_as_admission(&mut all, commits_us, Phase::Disks);
            count_as_admission(&mut all, rest_us, Phase::Locks);
        }
        for Ended { name, latencies_us, attempts, conflicts, failures, spent, keys } in all {
            let [attempts, conflicts, failures] = [attempts, conflicts, failures].map(u64::from);
            let mut figures =
                Figures { attempts, conflicts, failures, spent, ..Figures::default() };
            figures.longest_us = latencies_us.iter().max().map_or(0, |&us| us.into());
            latencies_us.into_iter().for_each(|us| figures.latency.record(us.into()));
            let name = self.admit(&name);
            let (total, heard) = self.total.entry(name.clone()).or_default();
            total.add(&figures);
            *heard = now;
            keys.into_iter().for_each(|(key, it)| self.current.note_use(&name, key, it));
            self.current.calls.entry(name).or_default().add(&figures);
        }
    }

    /// The name under which to count a call.
    fn admit(&self, name: &str) -> Name {
        if let Some((known, _)) = self.total.get_key_value(name) {
            return known.clone();
        }
        if self.total.len() >= NAMES { OTHER.into() } else { name.into() }
    }

    /// Starts a window if one is due. Names that have long been out of use then make way for new ones.
    fn turn(&mut self, now: Time) {
        if self.current.start.is_none_or(|start| now - start >= timing::CALLS_WINDOW) {
            self.last =
                mem::replace(&mut self.current, Window { start: Some(now), ..Window::default() });
            if self.total.len() >= NAMES {
                self.total.retain(|_, (_, heard)| now - *heard < timing::NAME_MEMORY);
            }
        }
    }

    fn recent(&self, now: Time) -> impl Iterator<Item = &Window> {
        let is_recent = move |start| now - start < timing::CALLS_WINDOW * 2;
        [&self.last, &self.current].into_iter().filter(move |it| it.start.is_some_and(is_recent))
    }

    /// `open` has the time at which each open read or commit arrived.
    pub fn summary(&self, open: impl Iterator<Item = Time>, now: Time) -> Summary {
        let (mut summary, mut calls) = (Summary::default(), BTreeMap::<&str, Figures>::new());
        let mut contended = BTreeMap::<&str, BTreeMap<Key, KeyUse>>::new();
        for window in self.recent(now) {
            summary.recent_us =
                summary.recent_us.max(now.0.saturating_sub(window.start.unwrap_or(now).0));
            summary.flushes.add(&window.flushes);
            window.calls.iter().for_each(|(name, it)| calls.entry(name).or_default().add(it));
            for (&key, uses) in &window.keys {
                for (name, it) in uses.iter().filter(|(_, it)| it.conflicts > 0) {
                    contended.entry(name).or_default().entry(key).or_default().add(*it);
                }
            }
        }
        for (name, keys) in contended {
            let mut keys = Vec::from_iter(keys);
            keys.sort_by_key(|(_, it)| Reverse((it.waited_us, it.conflicts)));
            let worst = keys.into_iter().take(KEYS_PER_NAME);
            summary.contended.extend(worst.map(|(key, it)| (name.to_owned(), key, it)));
        }
        for age in open.map(|since| now - since) {
            summary.overdue += u64::from(age >= SLOW);
            summary.oldest_us = summary.oldest_us.max(age.as_micros() as u64);
        }
        summary.recent = calls.into_iter().map(|(name, it)| (name.to_owned(), it)).collect();
        summary.total =
            self.total.iter().map(|(name, it)| (name.to_string(), it.0.clone())).collect();
        summary
    }

    /// The names that have lately been seen to change each of `keys`, and how often.
    pub fn writers(&self, keys: &[Key], now: Time) -> Vec<(Key, String, u64)> {
        let mut writers = Vec::new();
        for (window, &key) in self.recent(now).flat_map(|it| keys.iter().map(move |key| (it, key)))
        {
            let uses = window.keys.get(&key).into_iter().flatten().filter(|(_, it)| it.writes > 0);
            writers.extend(uses.map(|(name, it)| (key, name.to_string(), it.writes)));
        }
        writers
    }
}

impl Window {
    fn note_use(&mut self, name: &Name, key: Key, new: KeyUse) {
        if self.keys.len() >= KEYS {
            let rank = |key: &Key, uses: &[(Name, KeyUse)]| {
                let mut sum = KeyUse::default();
                uses.iter().for_each(|(_, it)| sum.add(*it));
                (sum.conflicts, sum.writes, *key)
            };
            let mut ranks = Vec::from_iter(self.keys.iter().map(|(key, uses)| rank(key, uses)));
            let median = *ranks.select_nth_unstable(KEYS / 2).1;
            self.keys.retain(|key, uses| rank(key, uses) >= median);
        }
        let uses = self.keys.entry(key).or_default();
        match uses.iter().position(|(known, _)| known == name) {
            Some(at) => uses[at].1.add(new),
            None if uses.len() < NAMES_PER_KEY => uses.push((name.clone(), new)),
            None => {}
        }
    }
}

/// Takes up to `queued_us` out of one phase, from each name in proportion. Returns what is left over.
fn count_as_admission(all: &mut [Ended], queued_us: u64, phase: Phase) -> u64 {
    let whole_us = all.iter().map(|it| it.spent.of(phase)).fold(0, u64::saturating_add);
    for Ended { spent, .. } in all {
        let share =
            u128::from(spent.of(phase)) * u128::from(queued_us) / u128::from(whole_us.max(1));
        spent.shift(share as u64, phase, Phase::Admission);
    }
    queued_us.saturating_sub(whole_us)
}

#[cfg(test)]
mod tests {
    use tessel_wire::{HostId, VarId};

    use super::*;

    const CONN: ConnId = ConnId(1);

    fn one_call(name: &str, phase: Phase, us: u32) -> Ended {
        let mut ended = Ended { name: name.into(), latencies_us: vec![us], ..Ended::default() };
        ended.spent.add(phase, us.into());
        ended
    }

    fn summary(calls: &Calls, now: Time) -> Summary {
        calls.summary(std::iter::empty(), now)
    }

    #[test]
    fn names_beyond_the_limit_are_counted_together_until_others_fall_out_of_use() {
        let mut calls = Calls::default();
        let report = |name: &str| Report(vec![one_call(name, Phase::Body, 1)]);
        (0..3 * NAMES).for_each(|nth| calls.on_report(CONN, report(&nth.to_string()), Time(0)));
        let total = BTreeMap::from_iter(summary(&calls, Time(0)).total);
        assert_eq!((total.len(), total[OTHER].latency.count()), (NAMES + 1, 2 * NAMES as u64));
        let later = Time(0) + timing::NAME_MEMORY;
        assert_eq!(summary(&calls, later).recent, []);
        calls.on_report(CONN, report("new"), later);
        let Summary { total, recent, .. } = summary(&calls, later);
        assert_eq!((total.len(), &*total[0].0, &total), (1, "new", &recent));
    }

    #[test]
    fn time_in_the_queue_counts_as_admission() {
        let mut calls = Calls::default();
        calls.on_admitted(CONN, true, Duration::from_micros(200));
        let ended = [("a", Phase::Disks, 300), ("b", Phase::Disks, 100), ("c", Phase::Reads, 100)];
        let report = Report(ended.map(|(name, phase, us)| one_call(name, phase, us)).into());
        calls.on_report(CONN, report.clone(), Time(0));
        calls.on_report(CONN, report, Time(0));
        let spent = |(_, it): &(_, Figures)| (it.spent.of(Phase::Admission), it.spent.active());
        let all = Vec::from_iter(summary(&calls, Time(0)).recent.iter().map(spent));
        assert_eq!(all, [(150, 600), (50, 200), (0, 200)]);
    }

    #[test]
    fn a_contended_key_outlasts_a_flood_of_others() {
        let (mut calls, array) = (Calls::default(), VarId::root(HostId(1)));
        let mut note = |name: &str, index, conflicts, writes| {
            let keys = vec![(array.at(index), KeyUse { conflicts, waited_us: 0, writes })];
            let ended = Ended { name: name.into(), keys, ..Ended::default() };
            calls.on_report(CONN, Report(vec![ended]), Time(0));
            assert!(calls.current.keys.len() <= KEYS);
        };
        note("loser", 0, 1, 0);
        note("winner", 0, 0, 1);
        (1..10 * KEYS as u64).for_each(|index| note("flood", index, 0, 1));
        assert_eq!(calls.writers(&[array.at(0)], Time(0)), [(array.at(0), "winner".into(), 1)]);
        let [(name, key, _)] = &summary(&calls, Time(0)).contended[..] else {
            panic!("not one key")
        };
        assert_eq!((&**name, *key), ("loser", array.at(0)));
    }
}
