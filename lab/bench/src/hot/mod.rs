//! `tessel bench hot`: every worker uses the same variable.
//!
//! On a plain variable each reads it and writes one more. On the other kinds half the workers put
//! and half take. Puts seldom conflict and can far outrun takes, so takes are also reported alone.

mod bodies;
mod classic;
mod deferred;
mod hand;
mod ledger;

use std::cell::Cell;
use std::num::NonZeroU32;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tessel::{AnyHandle, Tessel, Tx};
use tokio::time::sleep;

use self::bodies::{Bodies, Variable};
use self::classic::Classic;
use self::deferred::Deferred;
use self::hand::Hand;
use self::ledger::Contents;
use crate::body_set::BodySet;
use crate::clock::{Micros, SECOND, now, until};
use crate::harness::{Harness, Load};
use crate::options::Common;
use crate::plan::{EncodedWork, Round, Scenario};
use crate::record;
use crate::record::{Operation, Outcome, Serial};
use crate::report::{Observer, Report};
use crate::testbed::Testbed;
use crate::worker::Worker;

/// The flags of `tessel bench hot`.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "hot")]
pub struct Options {
    /// What the variable is
    #[arg(long, value_enum, default_value_t = Kind::Var)]
    pub kind: Kind,
    /// Run the bodies that look at what they take or update
    #[arg(long)]
    pub classic: bool,
    /// Run those bodies in only one of this many workers
    #[arg(long, value_name = "N")]
    pub classic_every: Option<NonZeroU32>,
    /// Have each taker also write what it took to a variable on its own host
    #[arg(long)]
    pub remote_hand: bool,
    /// The flags that every scenario takes.
    #[command(flatten)]
    pub common: Common,
}

/// What the variable is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// All read it, then write it
    Var,
    /// Half push and half pop
    Queue,
    /// Half put and half take
    Bag,
    /// Half add and half take
    Counter,
}

/// Runs the scenario. Dropping the future ends its processes.
pub async fn run(options: &Options, observer: Observer<'_>) -> Result<Report> {
    let Options { kind, classic, classic_every, remote_hand, ref common } = *options;
    let bodies = BodySet::chosen(classic);
    let has_items = matches!(kind, Kind::Queue | Kind::Bag);
    ensure!(has_items || !remote_hand, "--remote-hand needs --kind queue or --kind bag");
    ensure!(kind == Kind::Var || common.workers >= 2, "it takes two workers to put and take");
    let testbed = Testbed::open(common, observer).await?;
    let handle = create(&testbed.tessel.on(testbed.hosts[0].id), kind).await?;
    let work = Work { kind, bodies, classic_every, remote_hand, id: handle.id().to_string() };
    let work = EncodedWork::new(Scenario::Hot, &work)?;

    let mut harness = Harness::start(common, testbed, work, Contents::default(), observer).await?;
    let tally = harness.round(Load::of(common)).await?;
    harness.stop().await?;

    let mut report = harness.report("hot", &tally)?;
    report.set("kind", kind);
    report.set("bodies", bodies);
    report.set("remote_hand", remote_hand);
    report.set("starved_workers", tally.starved_workers());
    report.set("max_attempts", tally.max_attempts());
    if let Some(takes) = report.kinds.get(&record::Kind::Take) {
        report.set("takes_per_s", takes.tps);
    }
    let variable = Variable::open(&handle, kind)?;
    let size = harness.testbed.tessel.atomically(async |tx| variable.size(tx).await).await?;
    report.checks.push(harness.ledger.check_size(size));
    if has_items {
        report.checks.push(harness.ledger.check_once());
    }
    if kind == Kind::Queue {
        report.checks.push(harness.ledger.check_order(harness.clock_error()));
    }
    Ok(report)
}

async fn create(tessel: &Tessel, kind: Kind) -> Result<AnyHandle> {
    Ok(match kind {
        Kind::Var => tessel.var(0_i64).await?.erase(),
        Kind::Queue => tessel.queue::<Serial>().await?.erase(),
        Kind::Bag => tessel.bag::<Serial>().await?.erase(),
        Kind::Counter => tessel.counter(0).await?.erase(),
    })
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Work {
    kind: Kind,
    bodies: BodySet,
    classic_every: Option<NonZeroU32>,
    remote_hand: bool,
    id: String,
}

impl Work {
    pub async fn run(&self, worker: &Worker) -> Result<()> {
        let handle = tessel::binding::adopt(&worker.tessel, self.id.parse()?);
        let variable = Variable::open(&handle, self.kind)?;
        let is_mixed_in =
            self.classic_every.is_some_and(|it| (worker.number / 2).is_multiple_of(it.get()));
        match if is_mixed_in { BodySet::Classic } else { self.bodies } {
            BodySet::Deferred => self.run_with(worker, &Deferred(Classic(variable))).await,
            BodySet::Classic => self.run_with(worker, &Classic(variable)).await,
        }
    }

    async fn run_with(&self, worker: &Worker, bodies: &impl Bodies) -> Result<()> {
        let takes = self.kind != Kind::Var && is_taker(worker);
        let hand = match takes && self.remote_hand {
            true => Some(Hand::create(&worker.tessel).await?),
            false => None,
        };
        let play = async |round: &Round| match takes {
            true => take_all(worker, bodies, hand.as_ref(), round).await,
            false => worker.offer(round, 1.0, |due| put(worker, bodies, due)).await,
        };
        worker.rounds(play).await?;
        if let Some(hand) = hand {
            hand.check(&worker.tessel).await?;
        }
        Ok(())
    }
}

/// One worker of each pair takes, chosen so that every node has both putters and takers.
fn is_taker(worker: &Worker) -> bool {
    let configuration = worker.configuration();
    let flip = if configuration.homes.len().is_multiple_of(2) {
        configuration.rank_of(worker.number)
    } else {
        0
    };
    (worker.number as usize + flip) % 2 == 1
}

async fn put(worker: &Worker, bodies: &impl Bodies, due: Micros) -> Result<()> {
    let item = worker.serial();
    let (operation, timing) = worker.call(due, async |tx| bodies.put(tx, item).await).await?;
    let outcome = operation.is_some().then_some(Outcome::Done);
    worker.record_call(operation.unwrap_or(Operation::Put(item)), outcome, timing);
    Ok(())
}

/// When the putters stop, some takes may be left parked. Their worker then puts items for them.
async fn take_all<B: Bodies>(
    worker: &Worker,
    bodies: &B,
    hand: Option<&Hand>,
    round: &Round,
) -> Result<()> {
    let open = &Cell::new(0);
    let body = async |tx: &Tx| bodies.take(tx, hand).await;
    let take = async |due| {
        open.update(|count| count + 1);
        let (taken, timing) = worker.call(due, body).await?;
        let outcome = taken.is_some().then_some(Outcome::Done);
        let item = taken.map(B::item).transpose()?.flatten();
        if let (Some(hand), Some(item)) = (hand, item) {
            hand.acknowledge(item, timing.into());
        }
        open.update(|count| count - 1);
        worker.record_call(Operation::Take(item), outcome, timing);
        Ok(())
    };
    let feed = async {
        sleep(until(round.span.end + SECOND / 10)).await;
        while open.get() > 0 {
            for _ in 0..open.get() {
                put(worker, bodies, now()).await?;
            }
            sleep(until(now() + SECOND)).await;
        }
        Ok(())
    };
    tokio::try_join!(worker.offer(round, 1.0, take), feed).map(drop)
}
