//! A round's figures.
//!
//! A call counts towards throughput if it ended in the measured window, and towards latency if it
//! was due in it, however late it ended. Long transactions and changes of the setting have
//! their own rows, and are in no total.

use std::collections::BTreeMap;
use std::ops::Range;

use super::latency::Latency;
use super::machines::MachineTails;
use crate::clock::{Micros, SECOND, in_ms};
use crate::record::{Call, Kind, Offered, Outcome};
use crate::report::{Check, Report, Row, Second, rounded};

#[derive(Default)]
pub struct Tally {
    pub window: Range<Micros>,
    total: Counts,
    kinds: BTreeMap<Kind, Counts>,
    seconds: Vec<Slice>,
    /// For each worker, whether it committed anything in the window.
    fed: Vec<bool>,
    errors: u64,
    unfinished: u64,
    /// How many calls committed, inside or outside the window.
    ended: u64,
    /// The bystanders' calls, which are in no other figure.
    light: Latency,
    /// The maximum over the workers, except that `held_back` is their sum. `None` in a closed loop.
    offered: Option<Offered>,
    /// The time from the end of the load until no call was open and no job waited. `None` if that
    /// never happened.
    pub drained_after: Option<Micros>,
    pub(super) machines: MachineTails,
    trials: BTreeMap<(usize, String), Latency>,
    wall: Option<(Micros, usize)>,
}

#[derive(Clone, Default)]
struct Counts {
    done: u64,
    short: u64,
    attempts: u64,
    wakes: u64,
    begun: Begun,
    latency: Latency,
}

/// Figures for the calls that were due in the window, however late they ended.
#[derive(Clone, Copy, Default)]
pub struct Begun {
    pub commits: u64,
    pub max_attempts: u32,
    /// The most attempts of any call, not counting those that followed a park.
    pub max_attempts_but_wakes: u32,
    pub max_attempts_in_a_row: u32,
}

/// What happened in one second.
#[derive(Clone, Default)]
struct Slice {
    done: u64,
    picked: u64,
    /// The change in the number of queued jobs. The first second includes the warm-up.
    backlog_change: i64,
    /// The calls that fell due, minus those that ended. The first second includes the warm-up.
    waiting_change: i64,
    latency: Latency,
}

impl Tally {
    pub fn new(window: Range<Micros>, workers: u32) -> Self {
        let seconds = vec![Slice::default(); ((window.end - window.start) / SECOND) as usize];
        Self { window, seconds, fed: vec![false; workers as usize], ..Self::default() }
    }

    pub fn count(&mut self, call: &Call) {
        let (kind, ended) = (call.operation.kind(), call.timing.ended);
        self.errors += u64::from(call.timing.errors);
        // A claim is open for as long as its worker has no job, so it is no sign of a backlog.
        let waits = i64::from(kind != Kind::Claim);
        if let Some(slice) = self.slice(call.timing.due.max(self.window.start)) {
            slice.waiting_change += waits;
        }
        if call.outcome == Outcome::Never {
            self.unfinished += 1;
            return;
        }
        if kind == Kind::Transfer && self.window.contains(&call.timing.due) {
            self.trial("T-before".into(), call.timing.due, call.timing.sent - call.timing.due);
            self.trial("T-commit".into(), call.timing.due, ended - call.timing.sent);
        }
        self.ended += 1;
        if let Some(slice) = self.slice(ended.max(self.window.start)) {
            slice.waiting_change -= waits;
            slice.backlog_change +=
                i64::from(kind == Kind::Submit) - i64::from(kind == Kind::Claim);
        }
        if self.window.contains(&call.timing.due) {
            let begun = &mut self.kinds.entry(kind).or_default().begun;
            begun.commits += 1;
            begun.max_attempts = begun.max_attempts.max(call.timing.attempts);
            let but_wakes = call.timing.attempts - call.timing.wakes;
            begun.max_attempts_but_wakes = begun.max_attempts_but_wakes.max(but_wakes);
            begun.max_attempts_in_a_row =
                begun.max_attempts_in_a_row.max(call.timing.most_in_a_row);
        }
        if !self.window.contains(&ended) {
            return;
        }
        self.kinds.entry(kind).or_default().count(call);
        self.fed[call.worker as usize] = true;
        if kind.is_in_totals() {
            self.total.count(call);
            let slice = self.slice(ended).expect("it is in the window");
            slice.done += u64::from(call.outcome == Outcome::Done);
            slice.picked += u64::from(kind == Kind::Pick);
        }
    }

    pub fn time(&mut self, kind: Kind, due: Micros, took: Micros) {
        if !self.window.contains(&due) {
            return;
        }
        self.kinds.entry(kind).or_default().latency.record(took);
        self.trial(format!("{kind:?}"), due, took);
        if kind.is_in_totals() {
            self.total.latency.record(took);
            if let Some(slice) = self.slice(due + took.max(0)) {
                slice.latency.record(took);
            }
        }
    }

    fn trial(&mut self, kind: String, due: Micros, took: Micros) {
        let (offset, count) = *self.wall.get_or_insert_with(|| {
            let wall = std::time::SystemTime::now().duration_since(std::time::UNIX_EPOCH).unwrap().as_micros() as Micros;
            (wall - crate::clock::now(), std::env::var("TESSEL_KNOBS").unwrap_or_default().split(';').count())
        });
        let at = due + offset;
        if (150_000..930_000).contains(&(at % SECOND)) {
            self.trials.entry(((at / SECOND) as usize % count, kind.clone())).or_default().record(took);
            if kind == "Transfer" {
                self.trials.entry(((at / SECOND) as usize, kind)).or_default().record(took);
            }
        }
    }

    pub fn time_bystander(&mut self, due: Micros, took: Micros, has_ended: bool) {
        self.unfinished += u64::from(!has_ended);
        if self.window.contains(&due) {
            self.light.record(took);
        }
    }

    pub fn enter_offered(&mut self, worker: Offered) {
        let all = self.offered.get_or_insert_default();
        all.most_open = all.most_open.max(worker.most_open);
        all.longest_lag = all.longest_lag.max(worker.longest_lag);
        all.longest_hold = all.longest_hold.max(worker.longest_hold);
        all.held_back += worker.held_back;
    }

    /// How many calls have committed, in the window or out of it.
    pub fn ended(&self) -> u64 {
        self.ended
    }

    /// For each second, the calls that were due by its end and had not ended. A call is recorded
    /// only when it ends, so this is right only once the round is over.
    pub fn calls_waiting(&self) -> Vec<i64> {
        let sum = |waiting: &mut i64, slice: &Slice| {
            *waiting += slice.waiting_change;
            Some(*waiting)
        };
        self.seconds.iter().scan(0, sum).collect()
    }

    /// The p99 of the calls that ended in these `seconds`.
    pub fn p99_of_seconds_ms(&self, seconds: Range<usize>) -> f64 {
        let mut latency = Latency::default();
        self.seconds[seconds].iter().for_each(|slice| latency.add(&slice.latency));
        latency.quantile_ms(0.99)
    }

    fn slice(&mut self, moment: Micros) -> Option<&mut Slice> {
        self.seconds.get_mut(usize::try_from((moment - self.window.start) / SECOND).ok()?)
    }

    /// The figures of the second at `index`, so far.
    pub fn second(&self, index: usize) -> Second {
        let slice = &self.seconds[index];
        Second {
            second: index as u32 + 1,
            tps: slice.done,
            jobs: slice.picked,
            p99_ms: slice.latency.quantile_ms(0.99),
            backlog: self.seconds[..=index].iter().map(|slice| slice.backlog_change).sum(),
        }
    }

    pub fn timeline(&self) -> Vec<Second> {
        (0..self.seconds.len()).map(|index| self.second(index)).collect()
    }

    /// Useful commits in the window.
    pub fn commits(&self) -> u64 {
        self.total.done
    }

    pub fn tps(&self) -> f64 {
        self.per_second(self.total.done)
    }

    pub fn per_second(&self, count: u64) -> f64 {
        rounded(count as f64 / self.seconds.len() as f64)
    }

    /// How many workers committed nothing in the window.
    pub fn starved_workers(&self) -> usize {
        self.fed.iter().filter(|&&fed| !fed).count()
    }

    pub fn begun(&self, kind: Kind) -> Begun {
        self.kinds.get(&kind).map(|counts| counts.begun).unwrap_or_default()
    }

    pub fn max_attempts(&self) -> u32 {
        self.kinds.values().map(|counts| counts.begun.max_attempts).max().unwrap_or(0)
    }

    pub fn p99_ms(&self) -> f64 {
        self.total.latency.quantile_ms(0.99)
    }

    pub fn report(&self, report: &mut Report) {
        let Counts { done, short, attempts, wakes, .. } = self.total;
        report.set("tps", self.tps());
        report.set("short_per_s", self.per_second(short));
        self.total.latency.report(report);
        report.set_ratio("attempts_per_commit", attempts as f64, (done + short) as f64);
        report.set_ratio("wakes_per_commit", wakes as f64, (done + short) as f64);
        let but_wakes = self.kinds.values().map(|counts| counts.begun.max_attempts_but_wakes);
        report.set("max_attempts_but_wakes", but_wakes.max().unwrap_or(0));
        let in_a_row = self.kinds.values().map(|counts| counts.begun.max_attempts_in_a_row);
        report.set("max_attempts_in_a_row", in_a_row.max().unwrap_or(0));
        report.set("unreachable_errors", self.errors);
        report.set("drained_after_s", self.drained_after.map(|it| rounded(in_ms(it) / 1_000.0)));
        if let Some(Offered { most_open, held_back, longest_hold, longest_lag }) = self.offered {
            report.set("most_open_calls", most_open);
            report.set("calls_held_back", held_back);
            report.set("held_back_max_ms", in_ms(longest_hold));
            report.set("offer_lag_max_ms", in_ms(longest_lag));
        }
        if self.light.count() > 0 {
            report.set("light_calls", self.light.count());
            report.set("light_p50_ms", self.light.quantile_ms(0.5));
            report.set("light_p99_ms", self.light.quantile_ms(0.99));
            report.set("light_max_ms", self.light.quantile_ms(1.0));
        }
        for ((variant, kind), it) in &self.trials {
            eprintln!("TRIAL {variant} {kind} {} {} {} {}", it.count(), it.quantile_ms(0.5), it.quantile_ms(0.9), it.quantile_ms(0.99));
        }
        self.machines.report(report);
        report.calls_waiting = self.calls_waiting();
        report.kinds = self.kinds.iter().map(|(&kind, counts)| (kind, self.row(counts))).collect();
        report.timeline = self.timeline();
        report.checks.push(self.check());
    }

    fn row(&self, counts: &Counts) -> Row {
        let commits = (counts.done + counts.short) as f64;
        Row {
            tps: self.per_second(counts.done),
            short_per_s: self.per_second(counts.short),
            attempts_per_commit: rounded(counts.attempts as f64 / commits),
            p50_ms: counts.latency.quantile_ms(0.5),
            p99_ms: counts.latency.quantile_ms(0.99),
            p999_ms: counts.latency.quantile_ms(0.999),
            max_ms: counts.latency.quantile_ms(1.0),
        }
    }

    fn check(&self) -> Check {
        let faults = [
            (self.unfinished > 0).then(|| format!("{} calls never ended", self.unfinished)),
            (self.kinds.is_empty()).then(|| "no call was made".into()),
        ];
        Check::none_of("every call ended", faults.into_iter().flatten())
    }
}

impl Counts {
    fn count(&mut self, call: &Call) {
        self.done += u64::from(call.outcome == Outcome::Done);
        self.short += u64::from(call.outcome == Outcome::Short);
        self.attempts += u64::from(call.timing.attempts);
        self.wakes += u64::from(call.timing.wakes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Operation;

    fn tally() -> Tally {
        Tally::new(SECOND..3 * SECOND, 2)
    }

    fn moved(moment: Micros, outcome: Outcome) -> Call {
        Call { outcome, ..Call::at(moment, 0, Operation::Move(Vec::new())) }
    }

    #[test]
    fn only_useful_commits_in_the_window_count() {
        let mut tally = tally();
        for moment in [SECOND - 1, SECOND, 2 * SECOND, 3 * SECOND] {
            tally.count(&moved(moment, Outcome::Done));
            tally.count(&moved(moment, Outcome::Short));
        }
        assert_eq!(tally.tps(), 1.0);
        assert_eq!(tally.starved_workers(), 1);
        assert!(tally.check().ok());
    }

    #[test]
    fn a_call_that_was_due_in_the_window_is_timed_however_late_it_ends() {
        let mut tally = tally();
        tally.time(Kind::Move, SECOND - 1, 90 * SECOND);
        tally.time(Kind::Move, 3 * SECOND - 1, 40 * SECOND);
        assert!((40_000.0..40_100.0).contains(&tally.total.latency.quantile_ms(1.0)));
    }

    #[test]
    fn a_call_waits_from_when_it_is_due_until_it_ends_if_it_ever_does() {
        let mut tally = tally();
        for (due, outcome) in [(0, Outcome::Done), (SECOND, Outcome::Done), (0, Outcome::Never)] {
            let mut call = moved(due, outcome);
            call.timing.ended = 2 * SECOND;
            tally.count(&call);
        }
        assert_eq!(tally.calls_waiting(), [3, 1]);
    }

    #[test]
    fn a_bystanders_call_that_never_ends_fails_the_run() {
        let mut tally = tally();
        tally.count(&moved(SECOND, Outcome::Done));
        tally.time_bystander(SECOND, SECOND, true);
        assert!(tally.check().ok() && tally.p99_ms() == 0.0);
        tally.time_bystander(SECOND, SECOND, false);
        assert!(!tally.check().ok());
    }

    #[test]
    fn a_call_that_never_ends_fails_the_run_and_so_does_making_none() {
        let mut tally = tally();
        assert!(!tally.check().ok());
        tally.count(&moved(SECOND, Outcome::Done));
        tally.count(&moved(SECOND, Outcome::Never));
        assert!(!tally.check().ok());
    }
}
