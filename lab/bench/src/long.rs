//! `tessel bench long`: a transaction a second that reads 500 bins, among the short ones of
//! `dispatch --plain`.
//!
//! It has three rounds: a closed loop to find the top rate, half that rate, and half that rate with
//! the long transactions. The figures are the last round's.

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashSet;
use tessel::{Attempt, Tx};
use tokio::time::sleep;

use crate::clock::{Micros, SECOND, until};
use crate::crew::Round;
use crate::dispatch::{self, Dispatch};
use crate::harness::Load;
use crate::record::{Bin, Change, Deed, HostIndex, Kind, Outcome};
use crate::warehouse::{Bins, Picker};
use crate::worker::Worker;
use crate::{Common, Observer, Report};

const READS: usize = 500;

/// The flags of `tessel bench long`.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "long")]
pub struct Options {
    /// Bins, on all hosts together
    #[arg(long, default_value_t = 1_000_000)]
    pub bins: u64,
    /// The flags that every scenario takes. `rate` stands in for half the top rate.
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

/// Makes this worker's long transactions of `round`. The workers take the seconds in turn.
pub(crate) async fn play(
    worker: &Worker,
    round: &Round,
    bins: &Bins,
    picker: &Picker,
) -> Result<()> {
    if !round.with_long {
        return Ok(());
    }
    let start = async |second: u32, due: Micros| {
        sleep(until(due)).await;
        let survey = Survey { bins, picker, seed: worker.draw(|rng| rng.random()) };
        let is_chained = second % 2 == 1;
        let body = async |tx: &Tx| survey.run(tx, is_chained).await;
        let (ran, timing) = worker.call(due, body).await?;
        worker.record_call(Deed::Long(vec![survey.restock()]), ran.map(|()| Outcome::Done), timing);
        anyhow::Ok(())
    };
    let seconds = (worker.number..).step_by(worker.configuration().workers as usize);
    let dues = seconds.map(|n| (n, round.span.start + Micros::from(n) * SECOND + SECOND / 2));
    let own = dues.take_while(|(_, due)| round.span.contains(due));
    try_join_all(own.map(|(second, due)| start(second, due))).await.map(drop)
}

/// A long transaction. It goes round the hosts, reading first the busiest bin of each and then bins
/// chosen as the short transactions choose them, and adds a unit to the busiest of all.
struct Survey<'a> {
    bins: &'a Bins,
    picker: &'a Picker,
    seed: u64,
}

impl Survey<'_> {
    async fn run(&self, tx: &Tx, is_chained: bool) -> Attempt<()> {
        let mut seen = FxHashSet::default();
        if is_chained {
            let mut stock = 0;
            while seen.len() < READS {
                stock = self.bins.read(tx, &[self.next(&mut seen, stock)]).await?[0];
            }
        } else {
            let all: Vec<_> = (0..READS).map(|_| self.next(&mut seen, 0)).collect();
            self.bins.read(tx, &all).await?;
        }
        self.bins.change(tx, &[self.restock()]).await
    }

    /// The bin to read after one that held `stock`.
    fn next(&self, seen: &mut FxHashSet<Bin>, stock: i64) -> Bin {
        let step = seen.len();
        let host = (step % usize::from(self.picker.shape.hosts)) as HostIndex;
        let rng = &mut SmallRng::seed_from_u64(self.seed ^ (step as u64) << 32 ^ stock as u64);
        let mut bin = self.picker.ranked(host, 0);
        while !seen.insert(bin) {
            bin = self.picker.bin_on(host, rng);
        }
        bin
    }

    fn restock(&self) -> Change {
        Change { bin: self.picker.ranked(0, 0), units: 1 }
    }
}
