//! `tessel bench storm`: many workers parked on one variable, and how soon each sees it change.
//!
//! The workers are tasks of this process, with one connection to each node. Each writes down its
//! naps, and the conductor and the takers of jobs write down their changes. Only at the end are the
//! two compared, so that a wakeup that was late, or had no cause, cannot go unseen.

mod bystander;
mod diary;
mod sleeper;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tessel::{TVar, Tessel, Tx};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::diary::{Diary, Phase};
use self::sleeper::{Board, Job, Shared};
use crate::clock::{Micros, SECOND, in_ms, now};
use crate::site::{Site, survey};
use crate::{Common, Event, Observer, Report};

/// Jobs a second, unless there is a `--rate`.
const JOB_RATE: f64 = 20.0;
/// Longer than any wakeup may take, so that one that is missed cannot be hidden by the next change.
const HUSH: Duration = Duration::from_millis(1500);
const PATIENCE: Duration = Duration::from_secs(60);

/// The flags of `tessel bench storm`.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "storm")]
pub struct Options {
    /// The flags that every scenario takes. `seconds` and `rate` are those of each stream of jobs.
    #[command(flatten)]
    pub common: Common,
}

struct Storm<'a> {
    sleepers: JoinSet<Result<Diary>>,
    site: Site,
    common: &'a Common,
    observer: Observer<'a>,
    board: TVar<Board>,
    shared: Arc<Shared>,
    diary: Diary,
    rng: SmallRng,
}

/// Runs the scenario. Dropping the future ends its processes.
pub async fn run(options: &Options, observer: Observer<'_>) -> Result<Report> {
    let common = &options.common;
    ensure!(common.machines == 1, "storm's workers are tasks, all on one machine");
    let mut storm = Storm::start(common, observer).await?;
    let mut report = storm.site.describe("storm", common)?;
    report.set("workers_per_process", common.workers);

    storm.isolated_write(&mut report).await?;
    storm.stream_beside_bystander(&mut report).await?;
    if storm.site.is_local() && storm.site.hosts[0].copies > 1 {
        storm.failover().await?;
    } else {
        storm.stage("no kill: that takes a cluster of its own, of three nodes or more");
    }
    storm.shared.stop.cancel();
    while let Some(diary) = storm.sleepers.join_next().await {
        storm.diary.merge(diary??);
    }
    storm.diary.report(&mut report);
    Ok(report)
}

impl<'a> Storm<'a> {
    async fn start(common: &'a Common, observer: Observer<'a>) -> Result<Self> {
        let site = Site::open(common, observer).await?;
        let board = site.tessel.on(site.hosts[0].id).var(Board::default()).await?;
        observer(Event::Stage(format!("parking {} workers", common.workers)));
        let mut seats = Vec::new();
        for host in &site.hosts {
            let tessel = Tessel::connect(host.home.address.as_str()).await?;
            let board: TVar<Board> = tessel.handle(board.id())?.cast()?;
            seats.push((tessel, board));
        }
        let shared = Arc::new(Shared::default());
        let mut sleepers = JoinSet::new();
        for (number, (tessel, board)) in (0..common.workers).zip(seats.iter().cloned().cycle()) {
            sleepers.spawn(sleeper::run(number, tessel, board, shared.clone()));
        }
        let (diary, rng) = (Diary::default(), SmallRng::seed_from_u64(site.seed));
        let mut this = Self { sleepers, site, common, observer, board, shared, diary, rng };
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
        sleep(HUSH).await;
        report.set("host_messages_per_change", self.host_messages().await?.checked_sub(before));
        self.park_again().await
    }

    /// The figures that every scenario has are those of this phase.
    async fn stream_beside_bystander(&mut self, report: &mut Report) -> Result<()> {
        self.stage("timing other transactions on the host, with all parked");
        let host = self.site.hosts[0].clone();
        let seconds = self.common.seconds;
        let quiet = bystander::time(host.clone(), seconds).await?;

        self.stage("another such write, then a stream of jobs that each suit one");
        let (began, cpu_before, before) = (now(), self.cpu_us().await?, self.shared.calls());
        let phase = async {
            self.open_gate(Phase::Stream).await?;
            self.wait_for_all_to_pass().await?;
            self.shared.resume();
            self.stream(Phase::Stream, Micros::from(seconds) * SECOND).await
        };
        let (stormy, ()) = tokio::try_join!(bystander::time(host, seconds), phase)?;
        let (took, cpu_us, after) = (now() - began, self.cpu_us().await?, self.shared.calls());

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
        let killed = self.site.kill_busiest()?;
        (self.observer)(Event::Killed(killed));
        self.wait_for_all_to_pass().await?;
        self.park_again().await?;
        let half = Micros::from(self.common.seconds) * SECOND / 2;
        self.stream(Phase::Failover, half).await?;
        self.settle().await?;

        // Nothing changes while the node comes back and takes over, so no one may wake.
        let restarted = self.site.restart_busiest()?;
        (self.observer)(Event::Restarted(restarted));
        let handed_back = async {
            while self.host_messages().await.is_err() {
                sleep(HUSH / 10).await;
            }
        };
        timeout(PATIENCE, handed_back).await.context("the host was never handed back")?;
        sleep(HUSH).await;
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
            let job = Job { number: self.diary.offer(), worker };
            self.shared.offer();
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
        let version = sleeper::insist(&self.site.tessel, &self.shared, body).await?;
        let version = version.context("the run has stopped")?;
        // An isolated write is timed from before it is sent, as other systems' are.
        self.diary.changed(version, if phase == Phase::Release { began } else { now() });
        self.diary.enter_phase(phase, version);
        Ok(())
    }

    async fn wait_for_all_to_pass(&mut self) -> Result<()> {
        let workers = self.common.workers;
        self.wait("pass the gate", |shared| shared.passed() == workers).await
    }

    async fn park_again(&mut self) -> Result<()> {
        self.shared.resume();
        self.settle().await
    }

    /// Waits until every job is taken and every worker has been parked for a while.
    async fn settle(&mut self) -> Result<()> {
        let workers = self.common.workers;
        self.wait("take their jobs and park", |shared| shared.is_idle(workers)).await?;
        sleep(HUSH).await;
        Ok(())
    }

    async fn wait(&mut self, to: &str, is_done: impl Fn(&Shared) -> bool) -> Result<()> {
        let done = async {
            while !is_done(&self.shared) {
                if let Some(ended) = self.sleepers.try_join_next() {
                    ended??;
                }
                sleep(Duration::from_millis(10)).await;
            }
            Ok(())
        };
        timeout(PATIENCE, done).await.with_context(|| format!("some workers failed to {to}"))?
    }

    /// Fails unless the host is led by its home.
    async fn host_messages(&self) -> Result<u64> {
        let host = &self.site.hosts[0];
        let status = Tessel::connect(host.home.address.as_str()).await?.status().await?;
        let copy = status.copies.iter().find(|copy| copy.host == host.id);
        Ok(copy.and_then(|copy| copy.leader.as_ref()).context("the host has moved")?.messages)
    }

    async fn cpu_us(&self) -> Result<u64> {
        let addresses: Vec<_> = self.site.hosts.iter().map(|h| h.home.address.clone()).collect();
        let survey = survey(&addresses).await?;
        Ok(survey.nodes.values().flatten().map(|node| node.process.cpu_us).sum())
    }
}
