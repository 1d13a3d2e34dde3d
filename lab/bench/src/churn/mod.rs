//! `tessel bench churn`: references are made, passed on and dropped, while their holders fail.
//!
//! Holders are killed and paused, so this scenario starts its own processes and does not use the
//! worker pool. At the end all holders are killed, and everything that they created must be
//! reclaimed.

mod faults;
mod footprint;
pub(crate) mod holder;
pub(crate) mod ledger;
mod neighbour;

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Result, ensure};
use tessel::TBag;
use tessel_launch::Survey;
use tessel_torture::proxy::Network;
use tokio::sync::mpsc;
use tokio::time::timeout;

use self::faults::{Faults, Holders};
use self::footprint::Footprint;
use self::holder::{Assignment, Note, PARCEL, Parcel};
use self::ledger::{Ledger, PROMISED};
use self::neighbour::Neighbour;
pub use self::neighbour::Options as NeighbourOptions;
use crate::clock::{Micros, SECOND, now, until};
use crate::options::Common;
use crate::report::{Check, Event, Observer, Report, Second};
use crate::testbed::{Testbed, survey};

/// This is 20% more than a million a minute, since paused and cut-off holders create no references.
const RATE: f64 = 20_000.0;
/// How long holders have to check what they still hold, once the load has ended.
const FINISH_TIMEOUT: Micros = 120 * SECOND;

/// The flags of `tessel bench churn`. Its `--rate` is in references a second [default: 20000].
#[derive(Clone, Debug, clap::Args)]
#[group(id = "churn")]
pub struct Options {
    /// Each holder keeps a reference for 1 to this many seconds
    #[arg(long, default_value_t = 60, value_name = "SECONDS")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub hold: u32,
    /// Which faults to inject
    #[arg(long, value_enum, default_value_t = FaultSet::All)]
    pub faults: FaultSet,
    /// The flags that every scenario takes.
    #[command(flatten)]
    pub common: Common,
    /// The workload that runs beside churn, if any.
    #[command(flatten)]
    pub neighbour: NeighbourOptions,
}

/// The faults that churn injects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultSet {
    /// Holders are killed and paused, messages are lost and nodes are cut off
    All,
    /// Only holders are killed and paused
    Holders,
    /// Nothing fails
    None,
}

struct Run<'a> {
    holders: Holders,
    testbed: &'a Testbed,
    notes: mpsc::UnboundedReceiver<(u32, Note)>,
    ledger: Ledger,
    footprint: Footprint,
    survey: Survey,
    observer: Observer<'a>,
}

/// Runs the scenario. Dropping the future ends its processes.
pub async fn run(options: &Options, observer: Observer<'_>) -> Result<Report> {
    let common = &options.common;
    ensure!(common.machines == 1, "churn runs its holders on one machine");
    let (testbed, network) = match options.faults {
        FaultSet::All => Testbed::open_with_proxies(common, observer).await?,
        FaultSet::Holders | FaultSet::None => (Testbed::open(common, observer).await?, None),
    };
    ensure!(
        testbed.hosts.len() >= 3,
        "it takes three nodes for a cycle to be remote from its holder"
    );
    ensure!(common.workers as usize >= testbed.hosts.len(), "every node needs a worker");
    let Some(dispatch) = options.neighbour.on(&testbed, common) else {
        return churn(options, &testbed, network, starting(common), observer).await;
    };

    // The neighbour prints the progress line for each second.
    let observer = RefCell::new(observer);
    let all = &mut |event| observer.borrow_mut()(event);
    let stages = &mut |event| {
        if !matches!(event, Event::Second(_)) {
            observer.borrow_mut()(event);
        }
    };
    let neighbour = Neighbour::run_alone(&dispatch, all).await?;
    let start = starting(common);
    let (mut report, beside) = tokio::try_join!(
        churn(options, &testbed, network, start, stages),
        neighbour.run_beside(start)
    )?;
    report.extend(beside);
    Ok(report)
}

/// When the measurement starts, if the holders are started now.
fn starting(common: &Common) -> Micros {
    now() + Micros::from(1 + common.warm_up) * SECOND
}

async fn churn(
    options: &Options,
    testbed: &Testbed,
    network: Option<Network>,
    start: Micros,
    observer: Observer<'_>,
) -> Result<Report> {
    let common = &options.common;
    let mut inboxes: Vec<TBag<Parcel>> = Vec::new();
    for host in &testbed.hosts {
        inboxes.push(testbed.tessel.on(host.id).bag().await?);
    }
    let window = start..start + Micros::from(common.seconds) * SECOND;
    let assignment = Assignment {
        inboxes: inboxes.iter().map(|inbox| inbox.id().to_string()).collect(),
        addresses: testbed.addresses(),
        parcels_per_second: common.rate.unwrap_or(RATE) / PARCEL as f64 / f64::from(common.workers),
        longest_hold: Duration::from_secs(options.hold.into()),
        end: window.end,
        seed: testbed.seed,
        number: 0,
        endpoint: 0,
    };
    let (holders, notes) = Holders::start(common, assignment).await?;
    let mut faults = Faults::new(network, testbed.hosts.len(), testbed.seed, window.start);
    let (ledger, footprint) = (Ledger::new(window.clone()), Footprint::new(window.clone()));
    let survey = survey(&testbed.addresses()).await?;
    let mut run = Run { holders, testbed, notes, ledger, footprint, survey, observer };

    for second in 1..=common.seconds {
        run.pass(window.start + Micros::from(second) * SECOND).await?;
        let (tps, p99_ms) = run.ledger.last_second();
        (run.observer)(Event::Second(Second { second, tps, jobs: 0, p99_ms, backlog: 0 }));
        if options.faults != FaultSet::None && second < common.seconds {
            let events = faults.strike(&mut run.holders, &mut run.ledger).await?;
            events.into_iter().for_each(|event| run.stage(event));
        }
    }
    faults.end(&mut run.holders)?;
    run.finish_holders().await?;
    drop(inboxes);
    let leaked = run.await_reclaiming().await?;
    run.report(common, leaked, &faults)
}

impl Run<'_> {
    fn stage(&mut self, stage: impl Into<String>) {
        (self.observer)(Event::Stage(stage.into()));
    }

    /// Receives the holders' notes until `moment`, and then polls the cluster.
    async fn pass(&mut self, moment: Micros) -> Result<()> {
        while let Ok(Some((holder, note))) = timeout(until(moment), self.notes.recv()).await {
            self.ledger.enter(holder, note)?;
        }
        // If the last poll overran, these notes would otherwise wait until polling had caught up.
        while let Ok((holder, note)) = self.notes.try_recv() {
            self.ledger.enter(holder, note)?;
        }
        self.survey = survey(&self.testbed.addresses()).await?;
        self.footprint.enter(&self.survey, self.testbed.disk_bytes());
        self.ledger.look(&self.survey).await
    }

    async fn finish_holders(&mut self) -> Result<()> {
        self.stage("the holders are checking what they still hold");
        let deadline = now() + FINISH_TIMEOUT;
        while !self.holders.numbers().all(|holder| self.ledger.has_finished(holder)) {
            ensure!(now() < deadline, "some holders never finished");
            self.pass(now() + SECOND).await?;
        }
        self.holders.kill_all().into_iter().for_each(|holder| self.ledger.killed(holder));
        Ok(())
    }

    /// Returns how many variables are left at the deadline. On a cluster that others may be using,
    /// only the watched variable of each parcel can be counted.
    async fn await_reclaiming(&mut self) -> Result<u64> {
        self.stage("every holder is killed; waiting for all that they made to go");
        let deadline = now() + PROMISED;
        loop {
            self.pass(now() + SECOND).await?;
            let all = self.survey.live_variables() + self.survey.dormant_variables();
            let left = self.ledger.watched().max(if self.testbed.is_local() { all } else { 0 });
            if left == 0 && self.survey.is_served() || now() > deadline {
                return Ok(left);
            }
        }
    }

    fn report(&self, common: &Common, leaked: u64, faults: &Faults) -> Result<Report> {
        let mut report = self.testbed.describe("churn", common)?;
        self.ledger.report(&mut report);
        report.set("leaked", leaked);
        let leak =
            (leaked > 0).then(|| format!("{leaked} variables were still there after 5 minutes"));
        report
            .checks
            .push(Check::none_of("everything was deleted once its holders had gone", leak));
        self.footprint.report(&mut report, self.ledger.commits());
        faults.report(&mut report);
        Ok(report)
    }
}
