//! `tessel bench orders`: an order service, as a newcomer would write it from the guide.
//!
//! Half of the workers place orders. The others claim each order's job, and finish it as they mark
//! the order. [`shop`] has the bodies.

mod catalogue;
mod ledger;
mod python;
mod shop;
mod work;

use anyhow::{Result, ensure};
use serde::Serialize;

use self::catalogue::Catalogue;
use self::ledger::{Book, Contents};
use self::shop::Shop;
use self::work::MAX_LINES;
pub(crate) use self::work::Work;
use crate::dispatch::jobs::{check_backlog, check_calls_waiting};
use crate::harness::{Harness, Load};
use crate::options::Common;
use crate::plan::{EncodedWork, Scenario};
use crate::record::Kind;
use crate::report::{Observer, Report};
use crate::testbed::Testbed;

/// The flags of `tessel bench orders`.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "orders")]
#[command(mut_arg("workers", |workers| workers.default_value("16")))]
#[command(mut_arg("rate", |rate| rate.help(
    "Orders a second from all workers together [default: each worker goes as fast as it can]"
)))]
pub struct Options {
    /// How many SKUs there are
    #[arg(long, default_value_t = 100_000)]
    pub skus: u32,
    /// The calls that each worker keeps open on its one connection. With --rate, only each picker
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..))]
    pub in_flight: u32,
    /// Partition the lots by SKU, so that a SKU's range involves one host
    #[arg(long)]
    pub partition: bool,
    /// Have each range ask only for the day on which a lot expires, and not for its count
    #[arg(long)]
    pub only: bool,
    /// The language that makes the calls
    #[arg(long, value_enum, default_value_t = Client::Rust)]
    pub client: Client,
    /// The interpreter for --client python. It must have the package tessel
    #[arg(long, default_value = "python3", value_name = "PROGRAM")]
    pub python: String,
    /// The flags that every scenario takes.
    #[command(flatten)]
    pub common: Common,
}

/// The language that makes the calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Client {
    /// Rust, on one thread for each worker
    Rust,
    /// Python, on asyncio
    Python,
}

/// Runs the scenario. Dropping the future ends its processes.
pub async fn run(options: &Options, observer: Observer<'_>) -> Result<Report> {
    let &Options { skus, in_flight, partition, only, client, ref python, ref common } = options;
    ensure!(skus >= MAX_LINES, "--skus must be at least {MAX_LINES}");
    ensure!(common.workers >= 2, "--workers must be at least 2, since half of them pick");
    let testbed = Testbed::open(common, observer).await?;
    let catalogue = Catalogue { skus, seed: testbed.seed };
    observer(crate::Event::Stage(format!("loading the lots of {skus} SKUs")));
    let shop = Shop::create(&testbed.tessel, catalogue, partition).await?;
    let work = Work {
        shop: shop.export(&testbed).await?,
        catalogue,
        in_flight,
        only,
        python: (client == Client::Python).then(|| python.clone()),
        addresses: testbed.addresses(),
    };
    let work = EncodedWork::new(Scenario::Orders, &work)?;

    let mut harness = Harness::start(common, testbed, work, Book::new(catalogue), observer).await?;
    let tally = harness.round(Load::of(common)).await?;
    harness.stop().await?;

    let mut report = harness.report("orders", &tally)?;
    report.set("client", client);
    report.set("skus", skus);
    report.set("in_flight", in_flight);
    report.set("partition", partition);
    report.set("only", only);
    let figures = |kind| report.kinds.get(&kind).map_or((0.0, f64::NAN), |it| (it.tps, it.p99_ms));
    let [order, claim, pick] = [Kind::Submit, Kind::Claim, Kind::Pick].map(figures);
    // Orders that the pickers cannot keep up with do not count.
    report.set("orders_per_s", order.0.min(pick.0));
    report.set("order_p99_ms", order.1);
    report.set("claim_p99_ms", claim.1);

    harness.stage("reading every lot and order back");
    let testbed = &harness.testbed;
    let contents = Contents {
        lots: testbed.scan(&shop.lots).await?,
        orders: testbed.scan(&shop.orders).await?,
        jobs: testbed.tessel.atomically(async |tx| shop.jobs.counts(tx).await).await?,
    };
    report.checks.extend(harness.ledger.checks(contents));
    if common.rate.is_some() {
        report.checks.push(check_backlog(&tally.timeline(), 0));
        report.checks.push(check_calls_waiting(&tally.calls_waiting(), tally.commits()));
    }
    Ok(report)
}
