//! `tessel bench storm`: many workers parked on one variable, and how soon each sees it change.
//!
//! The workers are tasks of this process or, on a fleet, separate processes. Each worker records
//! its parks. The controller and the workers that take jobs record their changes. The two are
//! compared at the end, which reveals every wakeup that was late or had no cause.

mod bystander;
mod machine;
mod options;
mod pool;
mod process;
mod waiter;
mod wake_log;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tessel::{TVar, Tessel, Tx};
use tokio::time::{sleep, timeout};

use self::machine::Request;
pub(crate) use self::machine::lend;
pub use self::options::Options;
use self::pool::Pool;
pub(crate) use self::process::main as process_main;
use self::process::{Order, STEP_TIMEOUT};
use self::waiter::{Board, Calls, Job, Shared};
use self::wake_log::{Phase, WakeLog};
use crate::clock::{Micros, SECOND, in_ms, now};
use crate::options::Common;
use crate::report::{Event, Observer, Report};
use crate::testbed::{Testbed, survey};

/// Jobs a second, unless there is a `--rate`.
const JOB_RATE: f64 = 20.0;
/// This is longer than any wakeup may take, so that the next change cannot hide a missed wakeup.
const QUIET_TIME: Duration = Duration::from_millis(1500);

struct Storm<'a> {
    pool: Pool,
    testbed: Testbed,
    common: &'a Common,
    observer: Observer<'a>,
    board: TVar<Board>,
    /// Counts the controller's own calls.
    shared: Shared,
    /// The worker that each job was offered to.
    offers: Vec<u32>,
    wake_log: WakeLog,
    rng: SmallRng,
}

/// Runs the scenario. Dropping the future ends its processes.
pub async fn run(options: &Options, observer: Observer<'_>) -> Result<Report> {
    let common = &options.common;
    ensure!(!common.controller_apart, "storm makes its writes from place 0, which needs a node");
    let mut storm = Storm::start(options, observer).await?;
    let mut report = storm.testbed.describe("storm", common)?;
    if common.machines == 1 {
        report.set("workers_per_process", common.workers);
    }

    storm.isolated_write(&mut report).await?;
    storm.stream_beside_bystander(&mut report).await?;
    let host = &storm.testbed.hosts[0];
    if host.replicas > 1 && (storm.testbed.is_local() || storm.pool.controls(host.home.node)) {
        storm.failover().await?;
    } else {
        storm.stage("no kill: that takes three nodes or more, and the means to restart one");
        report.set("failover_last_rerun_ms", "not run");
    }
    storm.wake_log.merge(storm.pool.obey(Order::Stopped).await?.wake_log);
    storm.pool.report(&mut report);
    storm.wake_log.report(&mut report);
    Ok(report)
}

impl<'a> Storm<'a> {
    async fn start(options: &'a Options, observer: Observer<'a>) -> Result<Self> {
        let common = &options.common;
        let testbed = Testbed::open(common, observer).await?;
        let board = testbed.tessel.on(testbed.hosts[0].id).var(Board::default()).await?;
        observer(Event::Stage(format!("parking {} workers", common.workers)));
        let pool = Pool::park(board.id().to_string(), &testbed, options).await?;
        let (shared, offers, wake_log) = Default::default();
        let rng = SmallRng::seed_from_u64(testbed.seed);
        let mut this =
            Self { pool, testbed, common, observer, board, shared, offers, wake_log, rng };
        this.settle().await?;
        Ok(this)
    }

    fn stage(&mut self, stage: &str) {
        (self.observer)(Event::Stage(stage.into()));
    }

    async fn isolated_write(&mut self, report: &mut Report) -> Result<()> {
        self.stage("one write lets all go on");
        let before = self.host_messages().await?;
        self.open_gate(Phase::Release).await?;
        self.wait_for_all_to_pass().await?;
        sleep(QUIET_TIME).await;
        report.set("host_messages_per_change", self.host_messages().await?.checked_sub(before));
        self.park_again().await
    }

    /// The figures that every scenario has are those of this phase.
    async fn stream_beside_bystander(&mut self, report: &mut Report) -> Result<()> {
        self.stage("timing other transactions on the host, with all parked");
        let host = self.testbed.hosts[0].clone();
        let seconds = self.common.seconds;
        let quiet = bystander::time(host.clone(), seconds).await?;

        self.stage("another such write, then a stream of jobs that each suit one");
        let (began, cpu_before, before) = (now(), self.cpu_us().await?, self.calls().await?);
        let phase = async {
            self.open_gate(Phase::Stream).await?;
            self.wait_for_all_to_pass().await?;
            self.pool.obey(Order::Resumed).await?;
            self.stream(Phase::Stream, Micros::from(seconds) * SECOND).await
        };
        let (stormy, ()) = tokio::try_join!(bystander::time(host, seconds), phase)?;
        let (took, cpu_us, after) = (now() - began, self.cpu_us().await?, self.calls().await?);

        let commits = (after.commits - before.commits) as f64;
        report.set_ratio("tps", commits, in_ms(took) / 1000.0);
        report.set_ratio("attempts_per_commit", (after.attempts - before.attempts) as f64, commits);
        report.set_ratio(
            "node_cpu_us_per_commit",
            cpu_us.saturating_sub(cpu_before) as f64,
            commits,
        );
        let [quiet, stormy] = [quiet, stormy].map(|latency| latency.quantile_ms(0.99));
        report.set("bystander_quiet_p99_ms", quiet);
        report.set("bystander_p99_ms", stormy);
        report.set_ratio("bystander_p99_ratio", stormy, quiet);
        self.settle().await
    }

    async fn failover(&mut self) -> Result<()> {
        self.stage("the same, with the host killed right after the write");
        self.open_gate(Phase::Failover).await?;
        let node = self.testbed.hosts[0].home.node;
        match self.testbed.is_local() {
            true => drop(self.testbed.kill_busiest()?),
            false => self.pool.command(node, Request::Kill).await?,
        }
        (self.observer)(Event::Killed(node));
        self.wait_for_all_to_pass().await?;
        self.park_again().await?;
        let half = Micros::from(self.common.seconds) * SECOND / 2;
        self.stream(Phase::Failover, half).await?;
        self.settle().await?;

        // Nothing changes while the node restarts and takes back the lead, so no worker may wake.
        match self.testbed.is_local() {
            true => drop(self.testbed.restart_busiest()?),
            false => self.pool.command(node, Request::Restart).await?,
        }
        (self.observer)(Event::Restarted(node));
        let handed_back = async {
            while self.host_messages().await.is_err() {
                sleep(QUIET_TIME / 10).await;
            }
        };
        timeout(STEP_TIMEOUT, handed_back).await.context("the host was never handed back")?;
        sleep(QUIET_TIME).await;
        self.stream(Phase::Failover, half).await?;
        self.settle().await
    }

    async fn open_gate(&mut self, phase: Phase) -> Result<()> {
        self.change(phase, |board| board.gate += 1).await
    }

    /// Offers jobs for `span`, each to a worker drawn at random.
    async fn stream(&mut self, phase: Phase, span: Micros) -> Result<()> {
        let end = now() + span;
        let gap = Duration::from_secs_f64(1.0 / self.common.rate.unwrap_or(JOB_RATE));
        let mut ticks = tokio::time::interval(gap.max(Duration::from_millis(1)));
        while now() < end {
            ticks.tick().await;
            let worker = self.rng.random_range(0..self.common.workers);
            let job = Job { number: self.wake_log.offer(), worker };
            self.offers.push(worker);
            self.change(phase, move |board| board.jobs.push(job)).await?;
        }
        Ok(())
    }

    async fn change(&mut self, phase: Phase, edit: impl Fn(&mut Board)) -> Result<()> {
        let (board, began) = (&self.board, now());
        let body = async |tx: &Tx| {
            self.shared.count_attempt();
            let mut next = board.read(tx).await?.successor();
            edit(&mut next);
            board.write(tx, &next)?;
            Ok(next.version)
        };
        let version = waiter::call_until_done(&self.testbed.tessel, &self.shared, body).await?;
        let version = version.context("the run has stopped")?;
        // An isolated write is timed from before it is sent, as other systems time theirs.
        self.wake_log.changed(version, if phase == Phase::Release { began } else { now() });
        self.wake_log.enter_phase(phase, version);
        Ok(())
    }

    async fn wait_for_all_to_pass(&mut self) -> Result<()> {
        self.pool.obey(Order::Passed).await.map(drop)
    }

    async fn park_again(&mut self) -> Result<()> {
        self.pool.obey(Order::Resumed).await?;
        self.settle().await
    }

    /// Waits until every job is taken and every worker has been parked for a while.
    async fn settle(&mut self) -> Result<()> {
        self.pool.obey(Order::Settled(self.offers.clone())).await?;
        sleep(QUIET_TIME).await;
        self.pool.compare_clocks().await
    }

    async fn calls(&mut self) -> Result<Calls> {
        let mut calls = self.pool.obey(Order::Counted).await?.calls;
        calls.add(self.shared.calls());
        Ok(calls)
    }

    /// Fails unless the host is led by its home.
    async fn host_messages(&self) -> Result<u64> {
        let host = &self.testbed.hosts[0];
        let status = Tessel::connect(host.home.address.as_str()).await?.status().await?;
        let hosted = status.copies.iter().find(|hosted| hosted.host == host.id);
        Ok(hosted.and_then(|hosted| hosted.leader.as_ref()).context("the host has moved")?.messages)
    }

    async fn cpu_us(&self) -> Result<u64> {
        let addresses: Vec<_> = self.testbed.hosts.iter().map(|h| h.home.address.clone()).collect();
        let survey = survey(&addresses).await?;
        Ok(survey.nodes.values().flatten().map(|node| node.process.cpu_us).sum())
    }
}
