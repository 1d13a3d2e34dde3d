//! `tessel bench transfer`: moves of stock between bins, wherever they are, and nothing else.

use anyhow::Result;
use rand::Rng;
use serde::{Deserialize, Serialize};
use tessel::Tx;

use crate::harness::{Harness, Load};
use crate::options::Common;
use crate::plan::{EncodedWork, Scenario};
use crate::record::Operation;
use crate::report::{Observer, Report};
use crate::testbed::Testbed;
use crate::warehouse::{Bins, Picker, Shape, Skew, Stock, share_out};
use crate::worker::Worker;

/// The bins start with so many units that none runs short.
const START: i64 = 1_000_000;

/// The flags of `tessel bench transfer`.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "transfer")]
pub struct Options {
    /// Bins, on all hosts together
    #[arg(long, default_value_t = 1_000_000)]
    pub bins: u64,
    /// How unevenly bins are chosen
    #[arg(long, value_enum, default_value_t = Skew::Global)]
    pub skew: Skew,
    /// Use counters, not variables that are read and then written
    #[arg(long)]
    pub counters: bool,
    /// Take from counters with `take`, which asks first whether there is enough, not with `deduct`
    #[arg(long, requires = "counters")]
    pub ask_first: bool,
    /// The flags that every scenario takes.
    #[command(flatten)]
    pub common: Common,
}

/// Runs the scenario. Dropping the future ends its processes.
pub async fn run(options: &Options, observer: Observer<'_>) -> Result<Report> {
    let common = &options.common;
    let testbed = Testbed::open(common, observer).await?;
    let shape = Shape::new(options.bins, &testbed)?;
    let bins = Bins::create(&testbed, shape, !options.counters, START).await?;
    let picker = Picker { shape, skew: options.skew, seed: testbed.seed };
    let work = EncodedWork::new(
        Scenario::Transfer,
        &Work { picker, bins: bins.ids(), ask_first: options.ask_first },
    )?;

    let mut harness =
        Harness::start(common, testbed, work, Stock::new(shape, START), observer).await?;
    let tally = harness.round(Load::of(common)).await?;
    harness.stop().await?;

    let mut report = harness.report("transfer", &tally)?;
    report.set("starved_workers", tally.starved_workers());
    report.set("bins", options.bins);
    report.set("skew", options.skew);
    report.set("variables", if options.counters { "counters" } else { "plain" });
    harness.stage("reading every bin back");
    report.checks.push(harness.ledger.check(&harness.testbed, &bins).await?);
    Ok(report)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Work {
    picker: Picker,
    bins: Vec<String>,
    ask_first: bool,
}

impl Work {
    pub async fn run(&self, worker: &Worker) -> Result<()> {
        let bins = Bins::open(&worker.tessel, &self.bins)?.asking_first(self.ask_first);
        let perform = async |due, operation: Operation| {
            let body = async |tx: &Tx| bins.try_change(tx, operation.changes()).await;
            let (outcome, timing) = worker.call(due, body).await?;
            worker.record_call(operation, outcome, timing);
            Ok(())
        };
        let transfer = |due| perform(due, worker.draw(|rng| self.choose(rng)));
        worker.rounds(async |round| worker.offer(round, 1.0, transfer).await).await
    }

    /// The first bin gives one unit to each of the others.
    fn choose(&self, rng: &mut impl Rng) -> Operation {
        let (count, operation): (_, fn(_) -> _) = match rng.random_range(0..100) {
            0..85 => (2, Operation::Move),
            _ => (rng.random_range(2..=8), Operation::Transfer),
        };
        operation(share_out(&self.picker.bins(count, rng), || 1))
    }
}
