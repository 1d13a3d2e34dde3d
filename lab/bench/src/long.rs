//! `tessel bench long`: a transaction a second that reads 500 bins, among the short ones of
//! `dispatch --plain`.
//!
//! It has three rounds: a closed loop to find the top rate, half that rate, and half that rate with
//! the long transactions. The figures are the last round's.

use anyhow::{Result, ensure};

use crate::dispatch;
use crate::dispatch::Dispatch;
use crate::dispatch::long_call::READS;
use crate::harness::Load;
use crate::options::Common;
use crate::record::Kind;
use crate::report::{Observer, Report};

/// The flags of `tessel bench long`.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "long")]
pub struct Options {
    /// Bins, on all hosts together
    #[arg(long, default_value_t = 1_000_000)]
    pub bins: u64,
    /// The flags that every scenario takes. `rate`, if given, replaces half the top rate.
    #[command(flatten)]
    pub common: Common,
}

/// Runs the scenario. Dropping the future ends its processes.
pub async fn run(options: &Options, observer: Observer<'_>) -> Result<Report> {
    let Options { bins, ref common } = *options;
    ensure!(bins >= 10 * READS as u64, "long needs at least {} bins", 10 * READS);
    let under =
        dispatch::Options { bins, plain: true, common: common.clone(), ..Default::default() };
    let mut dispatch = Dispatch::start(&under, observer).await?;
    let harness = &mut dispatch.harness;

    let mut top_tps = None;
    if common.rate.is_none() {
        harness.stage("finding the top rate");
        top_tps = Some(harness.round(Load::of(common)).await?.tps());
    }
    let rate = common.rate.or(top_tps.map(|tps| tps / 2.0));
    ensure!(rate > Some(0.0), "nothing committed while finding the top rate");
    harness.stage("short transactions alone");
    let alone = harness.round(Load { rate, ..Load::of(common) }).await?;
    harness.stage("with a long one each second");
    let beside = harness.round(Load { rate, with_long: true, ..Load::of(common) }).await?;

    let mut report = dispatch.finish("long", &beside, rate).await?;
    report.set("rate", rate);
    report.set("top_tps", top_tps);
    let long = beside.begun(Kind::Long);
    report.set("long_commits", long.commits);
    report.set("long_max_attempts", long.max_attempts);
    report.set("long_max_ms", report.kinds.get(&Kind::Long).map(|row| row.max_ms));
    report.set_ratio("short_tps_ratio", beside.tps(), alone.tps());
    report.set("p99_alone_ms", alone.p99_ms());
    Ok(report)
}
