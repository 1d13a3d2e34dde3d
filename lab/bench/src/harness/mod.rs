//! The controller's side of every scenario that has worker processes. It orders rounds of load, and
//! passes each record to the **tally**, which computes figures, and to the **ledger**, which checks
//! answers.

mod latency;
mod leads;
pub mod ledger;
mod machines;
mod outage;
mod slow_calls;
mod tally;
mod usage;

use std::ops::Range;

use anyhow::{Result, bail, ensure};
use futures_util::FutureExt;
use serde_json::json;
use tessel::NodeId;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

pub use self::latency::Latency;
use self::leads::Leads;
use self::ledger::Ledger;
use self::outage::Outage;
use self::slow_calls::SlowCalls;
pub use self::tally::Tally;
use self::usage::Meter;
use crate::burst::Burst;
use crate::clock::{MILLISECOND, Micros, SECOND, in_ms, now, until};
use crate::growth::{Growth, Resize};
use crate::options::Common;
use crate::plan::{Configuration, EncodedWork, Order, Round};
use crate::pool::{Pool, relay_period};
use crate::record::{Call, HostIndex, Kind, Outcome, Record, Timing};
use crate::report::{Event, Observer, Report};
use crate::testbed::{Testbed, median};

/// How long calls and jobs get to finish after the load ends, unless a backlog is draining. Workers
/// also get this long to stop.
const DRAIN_TIMEOUT: Micros = 60 * SECOND;
/// A backlog is draining while calls end at this fraction of the offered rate, or faster. Without a
/// floor, a cluster that has collapsed to a few commits a second would keep a run going for days.
const MIN_DRAIN_SHARE: f64 = 0.01;
/// How long the machines then get to report their bare commits.
const BARE_COMMITS_TIMEOUT: Micros = 20 * SECOND;
const STARTING: Micros = 300 * SECOND;
/// Long enough for an order to reach every worker, or a worker's report to reach the controller.
const DELIVERY: Micros = 300 * MILLISECOND;

/// The parameters of a round.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load<'a> {
    pub rate: Option<f64>,
    pub seconds: u32,
    pub with_long: bool,
    /// In seconds from the end of the warm-up.
    pub kill_at: Option<f64>,
    pub restart_at: Option<f64>,
    pub restart_all_at: Option<f64>,
    pub burst: Option<Burst>,
    pub resizes: &'a [Resize],
}

impl Load<'_> {
    pub fn of(common: &Common) -> Self {
        Self { rate: common.rate, seconds: common.seconds, ..Self::default() }
    }

    /// Whether a backlog is draining, if `ended` calls ended in the last [`DRAIN_TIMEOUT`].
    fn is_draining(&self, ended: u64) -> bool {
        let per_second = ended as f64 / (DRAIN_TIMEOUT / SECOND) as f64;
        self.rate.is_some_and(|rate| per_second >= MIN_DRAIN_SHARE * rate)
    }
}

/// Something that the controller does at a set moment of a round.
enum TimedAction {
    Show(usize),
    Kill,
    Restart,
    RestartAll,
    Resize(Resize),
    /// Looks for hosts that have moved.
    Follow,
}

pub struct Harness<'a, L> {
    // The workers are dropped, and so killed, before the nodes.
    pool: Pool,
    pub testbed: Testbed,
    pub ledger: L,
    /// When the first round's warm-up began.
    pub load_began: Micros,
    /// How many workers have been killed and replaced.
    pub killed: u32,
    pub growth: Growth,
    common: &'a Common,
    observer: Observer<'a>,
    tally: Tally,
    meter: Meter,
    outage: Outage,
    pub slow_calls: SlowCalls,
    /// Ends once every host is served again, after all the nodes were restarted.
    mass_restart: Option<AbortOnDropHandle<Range<Micros>>>,
    /// How long it took for every worker to start and be ready.
    starting: Micros,
    leads: Leads,
    /// Why the workers' records are incomplete, if they did not all stop when told to.
    unstopped: Option<String>,
    is_stopping: bool,
    round_trips: Vec<Micros>,
    rounds: u32,
    /// When the most recent call ended.
    last_ended: Micros,
    /// How many workers have reported that they are ready.
    ready: u32,
    quiet: u32,
    stopped: u32,
}

impl<'a, L: Ledger> Harness<'a, L> {
    /// Returns once every worker is connected.
    pub async fn start(
        common: &'a Common,
        testbed: Testbed,
        work: EncodedWork,
        ledger: L,
        observer: Observer<'a>,
    ) -> Result<Self> {
        let slow_calls = SlowCalls::create(common)?;
        let pool = Pool::start(common, &testbed, work, observer).await?;
        let (tally, meter, outage, round_trips, rounds, ready, quiet, stopped) = Default::default();
        let mut this = Self {
            pool,
            testbed,
            ledger,
            load_began: Micros::MAX,
            killed: 0,
            growth: Growth::default(),
            common,
            observer,
            tally,
            meter,
            outage,
            slow_calls,
            mass_restart: None,
            starting: 0,
            leads: Leads::default(),
            unstopped: None,
            is_stopping: false,
            round_trips,
            rounds,
            last_ended: 0,
            ready,
            quiet,
            stopped,
        };
        let all_ready = this.listen(now() + STARTING, |this| this.ready == this.clients()).await?;
        ensure!(all_ready, "only {} of the workers connected", this.ready);
        this.starting = now() - this.pool.began;
        Ok(this)
    }

    pub fn configuration(&self) -> &Configuration {
        &self.pool.configuration
    }

    fn clients(&self) -> u32 {
        self.pool.configuration.clients()
    }

    pub fn stage(&mut self, stage: impl Into<String>) {
        (self.observer)(Event::Stage(stage.into()));
    }

    /// Runs a round, and waits for all that it started to end.
    pub async fn round(&mut self, load: Load<'_>) -> Result<Tally> {
        ensure!(!self.is_stopping, "the calls of an earlier round never ended");
        let begin = now() + DELIVERY;
        self.load_began = self.load_began.min(begin);
        let start = begin + Micros::from(self.common.warm_up) * SECOND;
        let end = start + Micros::from(load.seconds) * SECOND;
        self.tally = Tally::new(start..end, self.common.workers);
        self.outage = Outage::default();
        (self.quiet, self.rounds) = (0, self.rounds + 1);
        let Load { rate, with_long, .. } = load;
        let burst = load.burst.map(|burst| burst.after(self.common.warm_up));
        let round = Round { number: self.rounds, span: begin..end, rate, burst, with_long };
        self.pool.order(&Order::Run(round)).await?;
        if self.common.bare_beside {
            self.tally.machines.awaited = self.pool.time_bare_commits(start, load.seconds).await?;
        }

        self.stage(format!("warming up for {} s", self.common.warm_up));
        for (moment, action) in self.timed_actions(start, load) {
            self.listen(moment, |_| false).await?;
            self.act(action).await?;
        }
        if self.drain(end, load).await? {
            self.tally.drained_after = Some(self.last_ended.max(end) - end);
        } else {
            self.halt().await?;
            for since in self.ledger.unclaimed() {
                self.tally.time(Kind::Claim, since, self.slowest());
            }
        }
        self.listen(now() + BARE_COMMITS_TIMEOUT, |this| this.tally.machines.awaited == 0).await?;
        Ok(std::mem::take(&mut self.tally))
    }

    /// Waits for the calls and jobs that were open at the load's `end`. Returns whether they all
    /// ended.
    async fn drain(&mut self, end: Micros, load: Load<'_>) -> Result<bool> {
        let is_over = |this: &Self| this.quiet == this.clients() && this.ledger.is_settled();
        let limit = self.common.drain_limit.map(|seconds| end + Micros::from(seconds) * SECOND);
        let (limit, mut deadline) = (limit.unwrap_or(Micros::MAX), end);
        loop {
            let before = self.tally.ended();
            deadline = limit.min(deadline + DRAIN_TIMEOUT);
            if self.listen(deadline, is_over).await? {
                return Ok(true);
            }
            let ended = self.tally.ended() - before;
            let since = (deadline - end) / SECOND;
            self.stage(format!("{since} s after the load, {ended} more calls have ended"));
            if deadline == limit || !load.is_draining(ended) {
                return Ok(false);
            }
        }
    }

    fn timed_actions(&self, start: Micros, load: Load) -> Vec<(Micros, TimedAction)> {
        let moment = |seconds: f64| start + (seconds * SECOND as f64) as Micros;
        let relaying = relay_period(self.common.machines).as_micros() as Micros;
        let lag = self.pool.configuration.report_period() + relaying + DELIVERY;
        let show =
            |second| (moment(f64::from(second + 1)) + lag, TimedAction::Show(second as usize));
        let mut timed_actions: Vec<_> = (0..load.seconds).map(show).collect();
        timed_actions.extend(load.kill_at.map(|seconds| (moment(seconds), TimedAction::Kill)));
        timed_actions
            .extend(load.restart_at.map(|seconds| (moment(seconds), TimedAction::Restart)));
        timed_actions.extend(load.restart_all_at.map(|at| (moment(at), TimedAction::RestartAll)));
        let resize = |&it: &Resize| (moment(it.at.into()), TimedAction::Resize(it));
        timed_actions.extend(load.resizes.iter().map(resize));
        let quarters = load.resizes.first().into_iter().flat_map(|it| 4 * it.at..4 * load.seconds);
        timed_actions.extend(quarters.map(|it| (moment(f64::from(it) / 4.0), TimedAction::Follow)));
        timed_actions.sort_by_key(|(moment, _)| *moment);
        timed_actions
    }

    async fn act(&mut self, action: TimedAction) -> Result<()> {
        let event = match action {
            TimedAction::Show(second) => Event::Second(self.tally.second(second)),
            TimedAction::Kill => {
                self.outage.killed(0, now());
                Event::Killed(self.testbed.kill_busiest()?)
            }
            TimedAction::Restart => Event::Restarted(self.testbed.restart_busiest()?),
            TimedAction::RestartAll => {
                self.mass_restart = Some(self.testbed.restart_all()?);
                Event::Stage("every node has been killed and started again".into())
            }
            TimedAction::Resize(resize) => {
                self.growth.resize(resize, &mut self.testbed).await?;
                Event::Stage(format!("changing to {} nodes", resize.nodes))
            }
            TimedAction::Follow => {
                let seats = self.growth.follow(&*self.testbed.tessel.map().await?)?;
                return if let Some(seats) = seats {
                    self.pool.reseat(seats).await
                } else {
                    Ok(())
                };
            }
        };
        (self.observer)(event);
        Ok(())
    }

    /// Stops the workers, and receives their last records. Fails if any records are missing.
    pub async fn stop(&mut self) -> Result<()> {
        self.halt().await?.map_or(Ok(()), |why| bail!(why))
    }

    /// Like `stop`, but if some records are missing it returns the reason, so that the rest can
    /// still be reported.
    pub async fn halt(&mut self) -> Result<Option<String>> {
        if !std::mem::replace(&mut self.is_stopping, true) {
            self.pool.order(&Order::Stop).await?;
            if !self.listen(now() + DRAIN_TIMEOUT, |this| this.stopped >= this.clients()).await? {
                let why = format!("only {} of the workers stopped when told to", self.stopped);
                self.unstopped.get_or_insert(why);
            }
        }
        Ok(self.unstopped.clone())
    }

    /// Receives records until `is_done` or until `deadline`. Returns whether it was done.
    async fn listen(&mut self, deadline: Micros, is_done: impl Fn(&Self) -> bool) -> Result<bool> {
        while !is_done(self) && now() < deadline {
            if let Ok(records) = timeout(until(deadline), self.pool.records()).await {
                records?.into_iter().try_for_each(|record| self.enter(record))?;
            }
        }
        Ok(is_done(self))
    }

    fn enter(&mut self, record: Record) -> Result<()> {
        match record {
            Record::Call(call) => self.enter_call(&call)?,
            Record::Parked(park) => self.ledger.enter_park(park),
            Record::Lapsed(job) => self.ledger.enter_lapse(job),
            Record::SettingUse(used) => self.ledger.enter_setting_use(used),
            Record::OrderSeen(seen) => self.ledger.enter_order(seen),
            Record::WorkerCpu(cpu) => self.meter.enter_worker_cpu(cpu),
            Record::Dying(_) => self.killed += 1,
            Record::Bystander { due, ended } => {
                let took = ended.map_or(self.slowest(), |ended| ended - due);
                self.tally.time_bystander(due, took, ended.is_some());
            }
            Record::Offered(offered) => self.tally.enter_offered(offered),
            Record::Packets(packets) => self.meter.enter_packets(packets),
            Record::Lead(lead) => self.leads.enter(lead),
            Record::Ready => self.ready += 1,
            Record::Quiet => self.quiet += 1,
            Record::Stopped => self.stopped += 1,
            // The other workers' last records are still wanted.
            Record::Failed(failure) if self.is_stopping => {
                self.stopped += 1;
                self.unstopped.get_or_insert(failure);
            }
            Record::Failed(failure) => bail!(failure),
            Record::Usage(usage) => self.meter.enter(usage),
            Record::RoundTrip(took) if self.rounds > 0 => self.round_trips.push(took),
            Record::RoundTrip(_) => {}
            Record::BareCommits(place, times) => {
                self.tally.machines.enter_bare_commits(place, times)
            }
            // A node that has been removed is not lost.
            Record::Lost { .. } if self.growth.has_begun() => {}
            Record::Lost { node, noticed } => {
                if let Some(host) =
                    self.testbed.hosts.iter().position(|host| host.home.node == node)
                {
                    self.outage.lost(host as HostIndex, noticed);
                }
            }
        }
        Ok(())
    }

    fn enter_call(&mut self, call: &Call) -> Result<()> {
        let configuration = &self.pool.configuration;
        let node = |host: HostIndex| self.testbed.hosts[usize::from(host)].home.node;
        let seat = |worker| node(configuration.home_of(worker));
        self.tally.count(call);
        self.last_ended = self.last_ended.max(call.timing.ended);
        let kind = call.operation.kind();
        if kind != Kind::Claim {
            let took = match call.outcome {
                Outcome::Never => self.slowest(),
                _ => call.timing.ended - call.timing.due,
            };
            self.tally.time(kind, call.timing.due, took);
            if kind.is_in_totals() && self.tally.window.contains(&call.timing.due) {
                self.tally.machines.enter_call(self.pool.place_of(call.worker), took);
            }
            self.outage.enter(call, configuration.home_of(call.worker));
            let Timing { due, sent, attempts, .. } = call.timing;
            self.slow_calls.enter(due..due + took, || {
                let hosts = Vec::from_iter(call.operation.hosts().into_iter().map(node));
                json!({"kind": kind, "worker": call.worker, "seat": seat(call.worker), "hosts": hosts,
                    "sent_after_ms": in_ms(sent - due), "attempts": attempts})
            })?;
        }
        if let Some(wait) = self.ledger.enter(call) {
            self.tally.time(Kind::Claim, wait.from, wait.until - wait.from);
            self.outage.enter_wait(wait, configuration.home_of(wait.submitter));
            self.slow_calls.enter(wait.from..wait.until, || {
                json!({"kind": Kind::Claim, "seat": seat(wait.submitter), "hosts": [node(wait.host)]})
            })?;
        }
        Ok(())
    }

    /// The latency that is charged to a call that never ended. It exceeds that of any call that
    /// did.
    fn slowest(&self) -> Micros {
        now() - self.tally.window.start
    }

    /// The time from when all the nodes were killed until every host was served again, if it has been.
    pub fn take_downtime(&mut self) -> Option<Range<Micros>> {
        self.mass_restart.take()?.now_or_never()?.ok()
    }

    /// The machine that `worker` runs on.
    pub fn place_of(&self, worker: u32) -> usize {
        self.pool.place_of(worker)
    }

    /// The node that `worker` is meant to use.
    pub fn seat_of(&self, worker: u32) -> NodeId {
        self.testbed.hosts[usize::from(self.configuration().home_of(worker))].home.node
    }

    /// The largest possible error in a duration that spans two machines.
    pub fn clock_error(&self) -> Micros {
        // Each of the two clocks is within half its round trip of place 0's.
        self.round_trips.iter().copied().max().unwrap_or(0)
    }

    /// The memory of all the nodes, divided by the number of replicas of each host.
    pub fn rss_bytes_per_copy(&self, tally: &Tally) -> f64 {
        self.meter.rss_bytes(&tally.window) as f64 / self.testbed.hosts[0].replicas as f64
    }

    /// The figures and checks that every scenario has.
    pub fn report(&self, scenario: &str, tally: &Tally) -> Result<Report> {
        let mut report = self.testbed.describe(scenario, self.common)?;
        report.set("forked", !self.common.unrelated);
        report.set("workers_start_ms", in_ms(self.starting));
        if self.common.machines > 1 {
            report.set("round_trip_ms", in_ms(median(self.round_trips.clone())));
        }
        if !self.pool.bare_commits.is_empty() {
            let bare: Latency = self.pool.bare_commits.iter().copied().collect();
            report.set("bare_commit_p50_ms", bare.quantile_ms(0.5));
            report.set("bare_commit_p99_ms", bare.quantile_ms(0.99));
        }
        report.set("clock_error_ms", in_ms(self.clock_error()));
        tally.report(&mut report);
        let cpu_us = self.meter.cpu_us(&tally.window);
        report.set_ratio("node_cpu_us_per_commit", cpu_us, tally.commits() as f64);
        let cpu_us = self.meter.worker_cpu_us(&tally.window);
        report.set_ratio("worker_cpu_us_per_commit", cpu_us, tally.commits() as f64);
        let packets = self.meter.packets(&tally.window).unwrap_or(f64::NAN);
        report.set_ratio("packets_per_commit", packets, tally.commits() as f64);
        self.leads.report(self.load_began, &mut report);
        if let Some(failover) = self.outage.failover(&tally.window) {
            report.set("lost_node", self.testbed.hosts[usize::from(failover.host)].home.node);
            report.set("failover_ms", in_ms(failover.took));
            report.set("bystander_p99_ms", failover.bystanders.quantile_ms(0.99));
        }
        Ok(report)
    }
}

#[test]
fn a_backlog_gets_more_time_only_while_it_is_really_draining() {
    let open = Load { rate: Some(1_000.0), ..Load::default() };
    assert!(open.is_draining(600) && !open.is_draining(599));
    assert!(!Load::default().is_draining(u64::MAX), "a closed loop leaves no backlog");
}
