//! The host's two clocks for timers, one for delays and one for leases.
//!
//! A delay or lease ends when its clock has advanced by its length. A leader runs both clocks from its
//! machine's boot clock, and logs a reading now and then, as etcd checkpoints its leases.
//!
//! - Neither clock runs faster than time passes. A new leader goes on from the last logged reading,
//!   which was taken before it was elected. So a fault makes a timer late, and never early.
//! - The clock for leases runs only while the host is committing. It stops while there is no leader,
//!   and once no reading has become durable for [`timing::LEASE_STALL`].
//! - The clock for delays runs without a break through a term, and a term's first reading is logged
//!   with its first delay. A new leader also counts the time since that reading, as its replicas
//!   have measured it (`tessel_replica::timekeeping`). It does so before it starts any delay.
//! - A failover loses at most the time since the last logged reading. A leader logs often at first,
//!   so even leaders that keep failing make the clocks advance.
//! - A host logs no reading unless some delay or lease ends after the last one.

use std::time::Duration;

use tessel_base::{MachineTime, Time};
use tessel_state::{Deadline, Position, Readings, State, TimerClock};
use tessel_wire::jobs::Stage;
use tessel_wire::log::Mutation;
use tessel_wire::{Delivery, Format, HostTime, Schedule, Span, Term, Value, expiry};

use crate::{Step, rules, timing};

/// See the [module](self). Its times are by the boot clock.
#[derive(Clone, Debug)]
pub struct TimerClocks {
    time: HostTime,
    /// The machine's clocks when the host's showed `time`.
    machine: MachineTime,
    format: Format,
    /// Whether some delay, and some lease, ends after the last logged reading.
    has_delays: bool,
    has_leases: bool,
    /// Whether the transaction that is being applied has started either.
    has_started_span: bool,
    /// When this leader started the clocks.
    began: Option<Time>,
    /// When this leader last logged the clocks.
    logged_at: Option<Time>,
    /// Where the last reading is in the log, until it is durable.
    unflushed: Option<Position>,
    /// When the clock for leases stops, unless another reading becomes durable first.
    leases_run_until: Time,
}

impl TimerClocks {
    pub(crate) fn new(term: Term, state: &State) -> Self {
        Self {
            time: HostTime { term, ..state.time() },
            machine: MachineTime::default(),
            format: Format::OLDEST,
            has_delays: false,
            has_leases: false,
            has_started_span: false,
            began: None,
            logged_at: None,
            unflushed: None,
            leases_run_until: Time(0),
        }
    }

    /// Counts the time for which the host had no leader. Call it before the leader takes any request.
    pub fn catch_up(&mut self, estimate_us: u64) {
        self.time.delays_us = self.time.delays_us.max(estimate_us);
    }

    /// Moves the clocks on to a new reading of the machine's. `format` is the one in use.
    pub fn advance(&mut self, machine: MachineTime, format: Format) {
        let passed = match rules::SpansIgnoreWallClock.kept() {
            _ if self.began.is_none() => 0,
            true => machine.boot.0.saturating_sub(self.machine.boot.0),
            false => machine.wall.0.saturating_sub(self.machine.wall.0),
        };
        self.began.get_or_insert(machine.boot);
        (self.machine, self.format) = (machine, format);
        self.time.delays_us = self.time.delays_us.saturating_add(passed);
        if !self.has_leases {
            self.leases_run_until = machine.boot + timing::LEASE_STALL;
        } else if self.do_leases_run() {
            self.time.leases_us = self.time.leases_us.saturating_add(passed);
        }
    }

    /// What the clocks showed at the start of this turn.
    pub fn readings(&self) -> Readings {
        let HostTime { delays_us, leases_us, .. } = self.time;
        Readings { wall: self.machine.wall, delays_us, leases_us }
    }

    /// The clock for delays, while the replicas need to follow it.
    pub fn delays_us(&self) -> Option<u64> {
        self.has_delays.then_some(self.time.delays_us)
    }

    /// When a timer will need the leader, by the monotonic clock, if its own clock keeps running.
    pub(crate) fn reaches(&self, deadline: Deadline) -> Time {
        let now = self.readings();
        match deadline.at_us.saturating_sub(now.of(deadline.clock)) {
            _ if deadline.clock == TimerClock::Unassigned => Time(0),
            1.. if deadline.clock == TimerClock::Leases && !self.do_leases_run() => Time::NEVER,
            left_us => self.machine.at + Duration::from_micros(left_us),
        }
    }

    /// Logs a reading, if it is time to.
    pub(crate) fn poll(&mut self, step: &mut Step) {
        let (state, logged) = (step.state(), step.state().time());
        self.has_delays = state.awaits(TimerClock::Delays, logged.delays_us);
        self.has_leases = state.awaits(TimerClock::Leases, logged.leases_us);
        if self.next_reading() <= self.machine.boot {
            self.log(step);
        }
    }

    /// When to call [`Self::poll`], by the monotonic clock.
    pub(crate) fn next_timer(&self) -> Time {
        match self.next_reading() {
            Time::NEVER => Time::NEVER,
            next => self.machine.at + (next - self.machine.boot),
        }
    }

    /// Notes how much of the log is durable.
    pub(crate) fn settle(&mut self, durable: Position) {
        if self.unflushed.take_if(|at| *at <= durable).is_some() {
            self.leases_run_until = self.machine.boot + timing::LEASE_STALL;
        }
    }

    /// What to store when `cell` is written to a timer. A delay or lease starts now.
    pub(crate) fn start(&mut self, cell: &Value) -> Value {
        let Some(delivery) = Delivery::of(cell) else { return cell.clone() };
        let schedule = match delivery.schedule {
            Schedule::Unstarted(span, length) => self.start_span(span, length),
            // No library starts these two.
            Schedule::ByWallClock { length, .. } => self.start_span(Span::Delay, length),
            Schedule::At(time) | Schedule::Running { expected: time, .. } => Schedule::At(time),
        };
        Delivery { schedule, ..delivery }.to_cell()
    }

    /// As [`Self::start`], for a timer that holds `old`. A running span that is written back goes on as it was,
    /// since the write changes only the item.
    pub(crate) fn rewrite(&mut self, old: &Value, cell: &Value) -> Value {
        match Schedule::of(cell) {
            running @ Some(Schedule::Running { .. }) if running == Schedule::of(old) => {
                cell.clone()
            }
            _ => self.start(cell),
        }
    }

    /// Logs a reading in the entry of a transaction that has started a delay or lease, unless the last
    /// one is recent. After a failover, the timer is late by as much as the logged reading is behind.
    pub(crate) fn log_for_starts(&mut self, step: &mut Step) {
        let is_stale = |at| at + timing::LEASE_READING_INTERVAL <= self.machine.boot;
        if std::mem::take(&mut self.has_started_span) && self.logged_at.is_none_or(is_stale) {
            self.log(step);
        }
    }

    /// A timer's cell with what is left of its delay or lease, for [`Self::start`] to go on from.
    pub fn stop(&self, cell: &Value) -> Value {
        let Some(delivery) = Delivery::of(cell) else {
            return cell.clone();
        };
        let schedule = match delivery.schedule {
            // Leaders put these on their clocks once 0.3 was finalised. One that they missed starts again, and is only late.
            Schedule::ByWallClock { length, .. } => Schedule::Unstarted(Span::Delay, length),
            Schedule::Running { span: Span::Delay, ends_us, .. }
                if let Some(overdue_us) = self.time.delays_us.checked_sub(ends_us) =>
            {
                Schedule::overdue(self.machine.wall, overdue_us)
            }
            other => self.rest_of(other),
        };
        Delivery { schedule, ..delivery }.to_cell()
    }

    /// Starts the delay or lease of a job's stage, unless it is running already.
    pub(crate) fn start_stage(&mut self, stage: &mut Stage) {
        if let Some((end, span)) = stage.end()
            && let Schedule::Unstarted(_, length) | Schedule::ByWallClock { length, .. } = *end
        {
            *end = self.start_span(span, length);
        }
    }

    /// As [`Self::stop`], for a job's stage.
    pub fn stop_stage(&self, stage: &mut Stage) {
        if let Some((end, _)) = stage.end() {
            *end = self.rest_of(*end);
        }
    }

    /// What to store when `cell` is written to a table, if its entry expires after a delay. A delay that
    /// the cell already has, which `old` gives, goes on running.
    #[inline]
    pub(crate) fn start_expiry(
        &mut self,
        cell: &Value,
        old: impl FnOnce() -> Option<Schedule>,
    ) -> Option<Value> {
        let schedule = match expiry::of(cell)? {
            Schedule::At(_) => return None,
            Schedule::Unstarted(_, length) | Schedule::ByWallClock { length, .. } => {
                self.start_span(Span::Delay, length)
            }
            running if old() == Some(running) => return None,
            // The entry has been copied from a host that has another clock, as its map is spread anew.
            Schedule::Running { expected, .. } => Schedule::At(expected),
        };
        expiry::with(cell, Some(schedule))
    }

    /// As [`Self::stop`], for a table's cell whose entry expires.
    pub fn stop_expiry(&self, cell: &Value) -> Option<Value> {
        expiry::with(cell, Some(self.rest_of(expiry::of(cell)?)))
    }

    fn rest_of(&self, schedule: Schedule) -> Schedule {
        let Schedule::Running { span, ends_us, .. } = schedule else { return schedule };
        Schedule::Unstarted(span, Duration::from_micros(ends_us.saturating_sub(self.reading(span))))
    }

    fn start_span(&mut self, span: Span, length: Duration) -> Schedule {
        self.has_started_span = true;
        let start = if rules::DelaysStartAtCommit.kept() { self.reading(span) } else { 0 };
        let ends_us = (Time(start) + length).0;
        Schedule::Running { span, ends_us, expected: self.machine.wall + length }
    }

    /// The format that was in use at the start of this turn.
    pub fn format(&self) -> Format {
        self.format
    }

    fn reading(&self, span: Span) -> u64 {
        match span {
            Span::Delay => self.time.delays_us,
            Span::Lease => self.time.leases_us,
        }
    }

    fn do_leases_run(&self) -> bool {
        self.machine.boot <= self.leases_run_until || !rules::LeasesStopWithTheLog.kept()
    }

    fn next_reading(&self) -> Time {
        let longest = match (self.has_leases, self.has_delays) {
            _ if self.unflushed.is_some() => return Time::NEVER,
            (true, _) => timing::LEASE_READING_INTERVAL,
            (false, true) => timing::DELAY_READING_INTERVAL,
            (false, false) => return Time::NEVER,
        };
        let Some((began, last)) = self.began.zip(self.logged_at) else { return Time(0) };
        match rules::NewLeadersLogTimeOften.kept() {
            true => last + (last - began).clamp(timing::SWEEP_INTERVAL, longest),
            false => last + longest,
        }
    }

    fn log(&mut self, step: &mut Step) {
        step.speculative.mutation(Mutation::Time(self.time));
        (self.logged_at, self.unflushed) = (Some(self.machine.boot), Some(step.speculative.head()));
    }
}
