//! `dispatch` on the same cluster as churn, to see what churn costs it.
//!
//! It has three rounds: a closed loop to find its top rate, half that rate alone, and half that rate
//! for as long as churn is measured.

use anyhow::{Result, ensure};
use tokio::time::sleep;

use crate::clock::{Micros, SECOND, until};
use crate::dispatch;
use crate::dispatch::Dispatch;
use crate::harness::{Load, Tally};
use crate::options::Common;
use crate::report::{Observer, Report, rounded};
use crate::testbed::Testbed;

/// The longest that the first two rounds last, in seconds.
const TOP: u32 = 10;
const ALONE: u32 = 120;

/// The flags of `tessel bench churn` that are about its neighbour.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Beside dispatch")]
#[group(id = "neighbour")]
pub struct Options {
    /// Run dispatch with this many workers on the same cluster, first alone and then beside churn
    #[arg(long, value_name = "WORKERS", value_parser = clap::value_parser!(u32).range(1..))]
    pub beside_dispatch: Option<u32>,
    /// The number of bins for that dispatch run
    #[arg(long, default_value_t = 30_000_000, requires = "beside_dispatch")]
    pub bins: u64,
    /// The calls a second of that dispatch run [default: half of what a closed loop gives]
    #[arg(long, value_name = "RATE", requires = "beside_dispatch")]
    pub dispatch_rate: Option<f64>,
}

impl Options {
    /// The options for `tessel bench dispatch`, if there is to be a neighbour.
    pub(super) fn on(&self, testbed: &Testbed, churn: &Common) -> Option<dispatch::Options> {
        let mut options = dispatch::Options { bins: self.bins, ..Default::default() };
        options.common = Common {
            workers: self.beside_dispatch?,
            rate: self.dispatch_rate,
            warm_up: options.common.warm_up,
            seed: Some(testbed.seed),
            address: testbed.addresses(),
            ..churn.clone()
        };
        Some(options)
    }
}

pub struct Neighbour<'a> {
    dispatch: Dispatch<'a>,
    common: &'a Common,
    top_tps: Option<f64>,
    load: Load<'static>,
    alone: Tally,
    stolen_alone: Option<f64>,
}

impl<'a> Neighbour<'a> {
    /// Runs the rounds that come before churn.
    pub async fn run_alone(options: &'a dispatch::Options, observer: Observer<'a>) -> Result<Self> {
        let common = &options.common;
        common.validate()?;
        let mut dispatch = Dispatch::start(options, observer).await?;
        let (harness, mut load, mut top_tps) = (&mut dispatch.harness, Load::of(common), None);
        if load.rate.is_none() {
            harness.stage("finding dispatch's top rate");
            let top = harness.round(Load { seconds: load.seconds.min(TOP), ..load }).await?.tps();
            ensure!(top > 0.0, "nothing committed while finding the top rate");
            (top_tps, load.rate) = (Some(top), Some(top / 2.0));
        }
        harness.stage("dispatch alone");
        let round = harness.round(Load { seconds: load.seconds.min(ALONE), ..load });
        let (alone, stolen_alone) = with_stolen_percent(round).await?;
        harness.stage("dispatch beside churn");
        Ok(Self { dispatch, common, top_tps, load, alone, stolen_alone })
    }

    /// Runs the last round, and returns what is to be added to churn's report.
    ///
    /// Its measurement starts a second before `start`, so that it ends before the holders' load
    /// does. The holders then read everything that they hold, which is a check and not part of the
    /// workload.
    pub async fn run_beside(mut self, start: Micros) -> Result<Report> {
        sleep(until(start - Micros::from(1 + self.common.warm_up) * SECOND)).await;
        let (beside, stolen) = with_stolen_percent(self.dispatch.harness.round(self.load)).await?;
        let own = self.dispatch.finish("dispatch", &beside, self.load.rate).await?;

        let mut report = Report::default();
        report.set("dispatch_workers", self.common.workers);
        report.set("dispatch_top_tps", self.top_tps);
        report.set("dispatch_rate", self.load.rate);
        report.set("dispatch_tps", beside.tps());
        report.set("dispatch_p99_alone_ms", self.alone.p99_ms());
        report.set("dispatch_p99_ms", beside.p99_ms());
        report.set_ratio("dispatch_p99_ratio", beside.p99_ms(), self.alone.p99_ms());
        report.set("stolen_alone_percent", self.stolen_alone);
        report.set("stolen_percent", stolen);
        (report.timeline, report.checks) = (own.timeline, own.checks);
        Ok(report)
    }
}

/// Runs a round, and also returns the percentage of CPU time that the hypervisor stole during it. A
/// few percent of stolen time raise a p99 more than churn does.
async fn with_stolen_percent(
    round: impl Future<Output = Result<Tally>>,
) -> Result<(Tally, Option<f64>)> {
    let (before, tally, after) = (stolen_and_all_ticks(), round.await?, stolen_and_all_ticks());
    let percent = |(before, after): ([f64; 2], [f64; 2])| {
        rounded(100.0 * (after[0] - before[0]) / (after[1] - before[1]))
    };
    Ok((tally, before.zip(after).map(percent)))
}

fn stolen_and_all_ticks() -> Option<[f64; 2]> {
    let stat = std::fs::read_to_string("/proc/stat").ok()?;
    // The eighth field is the stolen time. The fields after it are included in the first two.
    let ticks: Vec<f64> = stat.split_whitespace().skip(1).take(8).flat_map(str::parse).collect();
    Some([*ticks.get(7)?, ticks.iter().sum()])
}
