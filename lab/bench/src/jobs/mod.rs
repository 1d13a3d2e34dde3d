//! `tessel bench jobs`: every worker claims and finishes the jobs of one work queue.
//!
//! The queue starts with a backlog. Each finish submits a new job in the same transaction, so the backlog
//! keeps its size. A job's priority and group follow from its serial, and a few groups are far larger than
//! the rest.

mod ledger;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessel::{Attempt, Claim, JobOptions, TWorkQueue, Tessel, Tx};

use self::ledger::Lives;
use crate::clock::{Micros, now};
use crate::harness::{Harness, Load};
use crate::options::Common;
use crate::plan::{EncodedWork, Round, Scenario};
use crate::record::{Kind, Operation, Outcome, Serial};
use crate::report::{Observer, Report};
use crate::testbed::Testbed;
use crate::worker::Worker;

/// No lease runs out during a run.
const LEASE: Duration = Duration::from_secs(3600);
/// The backlog is loaded by transactions of this many jobs, and this many of those at once.
const LOAD_JOBS: usize = 1000;
const LOAD_CALLS: usize = 4;

/// The flags of `tessel bench jobs`.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "jobs")]
pub struct Options {
    /// What the queue holds.
    #[command(flatten)]
    pub mix: Mix,
    /// The flags that every scenario takes.
    #[command(flatten)]
    pub common: Common,
}

/// What the queue holds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, clap::Args)]
pub struct Mix {
    /// How many jobs wait
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..))]
    backlog: u32,
    /// How many priorities they have
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    priorities: u16,
    /// How many groups they are in, or 0 for none
    #[arg(long, default_value_t = 1000)]
    groups: u32,
    /// How many jobs of a group may be out at once
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    /// Submit no new jobs. The backlog must outlast the run
    #[arg(long)]
    drain: bool,
    #[arg(skip)]
    seed: u64,
}

impl Mix {
    /// A job's priority, and its group.
    fn class_of(&self, job: Serial) -> (i32, Option<u32>) {
        let mut hasher = DefaultHasher::new();
        (self.seed, job).hash(&mut hasher);
        let (high, low) = (hasher.finish() >> 32, hasher.finish() as u32);
        let group = (((high * high) >> 32) * u64::from(self.groups)) >> 32;
        ((low % u32::from(self.priorities)) as i32, (self.groups > 0).then_some(group as u32))
    }

    async fn submit(&self, tx: &Tx, queue: &TWorkQueue<Serial>, job: Serial) -> Attempt<()> {
        let (priority, group) = self.class_of(job);
        let (limit, group) = (group.map_or(1, |_| self.limit), group.map(|it| it.to_string()));
        queue
            .submit(tx, job, &JobOptions { priority, group, limit, ..JobOptions::default() })
            .await
            .map(drop)
    }

    async fn load(&self, tessel: &Tessel, queue: &TWorkQueue<Serial>) -> Result<()> {
        let batch = async |first: u32| {
            let body = async |tx: &Tx| {
                for worker in (first..self.backlog).take(LOAD_JOBS) {
                    self.submit(tx, queue, Serial { worker, count: 0 }).await?;
                }
                Ok(())
            };
            tessel.atomically(body).await
        };
        let batches = stream::iter((0..self.backlog).step_by(LOAD_JOBS)).map(&batch);
        Ok(batches.buffer_unordered(LOAD_CALLS).try_collect().await?)
    }
}

/// Runs the scenario. Dropping the future ends its processes.
pub async fn run(Options { mix, common }: &Options, observer: Observer<'_>) -> Result<Report> {
    let testbed = Testbed::open(common, observer).await?;
    let mix = Mix { seed: testbed.seed, ..*mix };
    let queue = testbed.tessel.on(testbed.hosts[0].id).work_queue(1).await?;
    let began = now();
    mix.load(&testbed.tessel, &queue).await?;
    let loaded_per_s = f64::from(mix.backlog) * 1e6 / (now() - began) as f64;
    let work = EncodedWork::new(Scenario::Jobs, &Work { mix, id: queue.id().to_string() })?;

    let mut harness = Harness::start(common, testbed, work, Lives::new(mix), observer).await?;
    let tally = harness.round(Load::of(common)).await?;
    harness.stop().await?;

    let mut report = harness.report("jobs", &tally)?;
    report.set("backlog", mix.backlog);
    report.set("loaded_per_s", loaded_per_s.round());
    report.set("jobs_per_s", report.kinds.get(&Kind::Pick).map_or(0.0, |finishes| finishes.tps));
    let counts = harness.testbed.tessel.atomically(async |tx| queue.counts(tx).await).await?;
    let lives = &harness.ledger;
    report.checks.extend([
        lives.check_once(),
        lives.check_counts(counts),
        lives.check_limits(),
        lives.check_priorities(),
    ]);
    Ok(report)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Work {
    mix: Mix,
    id: String,
}

impl Work {
    pub async fn run(&self, worker: &Worker) -> Result<()> {
        let queue = tessel::binding::adopt(&worker.tessel, self.id.parse()?).cast()?;
        // A job is two calls.
        let play = async |round: &Round| {
            worker.offer(round, 0.5, |due| self.do_job(worker, &queue, due)).await
        };
        worker.rounds(play).await
    }

    async fn do_job(&self, worker: &Worker, queue: &TWorkQueue<Serial>, due: Micros) -> Result<()> {
        let (claim, timing) =
            worker.call(due, async |tx| tx.claim_later(&[queue], LEASE).await).await?;
        let Some(Claim { job, lease, .. }) = claim.map(|it| it.get()).transpose()? else {
            worker.record_call(Operation::Take(None), None, timing);
            return Ok(());
        };
        let job = job.map_err(|undecodable| undecodable.0)?;
        worker.record_call(Operation::Take(Some(job)), Some(Outcome::Done), timing);
        let finish = async |tx: &Tx| {
            lease.finish(tx).await?;
            match self.mix.drain {
                true => Ok(()),
                false => self.mix.submit(tx, queue, Serial { count: job.count + 1, ..job }).await,
            }
        };
        let (finished, timing) = worker.call(now(), finish).await?;
        worker.record_call(
            Operation::Pick(job, Vec::new()),
            finished.map(|()| Outcome::Done),
            timing,
        );
        Ok(())
    }
}
