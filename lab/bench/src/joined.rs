//! `tessel bench joined`: each body reads eight variables at once, and adds one to the first.
//!
//! The variables are chosen evenly from a spread array, so almost nothing conflicts. Each holds the
//! number of writes that it has had, which lets the ledger check every read.

use anyhow::Result;
use futures_util::future::try_join_all;
use rand::Rng;
use serde::{Deserialize, Serialize};
use tessel::{Attempt, TSpreadArray, TVar, Tx};

use crate::clock::Micros;
use crate::dispatch::jobs::check_calls_waiting;
use crate::harness::ledger::{Ledger, Wait};
use crate::harness::{Harness, Load};
use crate::options::Common;
use crate::plan::{EncodedWork, Scenario};
use crate::record::{Call, Operation, Outcome};
use crate::report::{Check, Observer, Report};
use crate::testbed::Testbed;
use crate::worker::Worker;

const READS: usize = 8;

/// The flags of `tessel bench joined`.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "joined")]
#[command(mut_arg("workers", |workers| workers.default_value("3")))]
pub struct Options {
    /// Variables, on all hosts together
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub variables: u32,
    /// The calls that each worker keeps open on its one connection, without --rate
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    pub in_flight: u32,
    /// The flags that every scenario takes.
    #[command(flatten)]
    pub common: Common,
}

/// Runs the scenario. Dropping the future ends its processes.
pub async fn run(options: &Options, observer: Observer<'_>) -> Result<Report> {
    let &Options { variables, in_flight, ref common } = options;
    let testbed = Testbed::open(common, observer).await?;
    let array = testbed.tessel.spread_array(variables.into(), 0_u32).await?;
    let work = Work { array: testbed.export(&array).await?, variables, in_flight };
    let work = EncodedWork::new(Scenario::Joined, &work)?;

    let mut harness =
        Harness::start(common, testbed, work, History::new(variables), observer).await?;
    let tally = harness.round(Load::of(common)).await?;
    harness.stop().await?;

    let mut report = harness.report("joined", &tally)?;
    report.set("variables", variables);
    report.set("in_flight", in_flight);
    harness.stage("reading every variable back");
    let (found, clock_error) = (harness.testbed.scan(&array).await?, harness.clock_error());
    report.checks.push(harness.ledger.check_ends(&found));
    report.checks.push(harness.ledger.check_reads(clock_error));
    if common.rate.is_some() {
        report.checks.push(check_calls_waiting(&tally.calls_waiting(), tally.commits()));
    }
    Ok(report)
}

/// Adds one to the first of these variables, and returns what each held.
async fn join(tx: &Tx, array: &TSpreadArray<TVar<u32>>, indexes: &[u32]) -> Attempt<Vec<u32>> {
    let vars = try_join_all(indexes.iter().map(|&index| array.at(tx, index.into()))).await?;
    let values = try_join_all(vars.iter().map(|var| var.read(tx))).await?;
    vars[0].write(tx, values[0] + 1)?;
    Ok(values)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Work {
    array: String,
    variables: u32,
    in_flight: u32,
}

impl Work {
    pub async fn run(&self, worker: &Worker) -> Result<()> {
        let array = worker.tessel.import(&self.array).await?;
        let call = async |due| {
            let indexes =
                worker.draw(|rng| [(); READS].map(|()| rng.random_range(0..self.variables)));
            let (values, timing) =
                worker.call(due, async |tx| join(tx, &array, &indexes).await).await?;
            let outcome = values.is_some().then_some(Outcome::Done);
            let reads = indexes.into_iter().zip(values.unwrap_or_default()).collect();
            worker.record_call(Operation::Join(reads), outcome, timing);
            Ok(())
        };
        worker
            .rounds(async |round| worker.offer_many(round, 1.0, self.in_flight, &call).await)
            .await
    }
}

/// The committed calls.
struct History {
    /// By the variable's index.
    writes: Vec<Writes>,
    calls: Vec<Joined>,
}

/// When each write of a variable was sent, and when each was acknowledged.
#[derive(Clone, Default)]
struct Writes {
    sent: Vec<Micros>,
    ended: Vec<Micros>,
}

struct Joined {
    due: Micros,
    ended: Micros,
    reads: Vec<(u32, u32)>,
}

impl Ledger for History {
    fn enter(&mut self, call: &Call) -> Option<Wait> {
        if let (Operation::Join(reads), Outcome::Done) = (&call.operation, call.outcome) {
            let (writes, timing) = (&mut self.writes[reads[0].0 as usize], call.timing);
            writes.sent.push(timing.sent);
            writes.ended.push(timing.ended);
            self.calls.push(Joined { due: timing.due, ended: timing.ended, reads: reads.clone() });
        }
        None
    }
}

impl History {
    fn new(variables: u32) -> Self {
        Self { writes: vec![Writes::default(); variables as usize], calls: Vec::new() }
    }

    fn check_ends(&self, found: &[(u64, u32)]) -> Check {
        let mut values = vec![None; self.writes.len()];
        found.iter().for_each(|&(index, value)| values[index as usize] = Some(value as usize));
        let faults =
            values.iter().zip(&self.writes).enumerate().filter_map(|(index, (&value, writes))| {
                let count = writes.ended.len();
                (value != Some(count))
                    .then(|| format!("variable {index} has {value:?}, and not {count}"))
            });
        Check::none_of("every variable ends at the number of its acknowledged writes", faults)
    }

    /// A read has every write that was acknowledged before its call was due, and none that was sent
    /// after its call ended.
    fn check_reads(&mut self, clock_error: Micros) -> Check {
        for writes in &mut self.writes {
            writes.sent.sort_unstable();
            writes.ended.sort_unstable();
        }
        let reads =
            self.calls.iter().flat_map(|call| call.reads.iter().map(move |read| (call, read)));
        let faults = reads.filter_map(|(call, &(index, value))| {
            let writes = &self.writes[index as usize];
            let least = writes.ended.partition_point(|&at| at + clock_error < call.due);
            let sent = writes.sent.partition_point(|&at| at <= call.ended + clock_error);
            let most = sent - usize::from(index == call.reads[0].0);
            let is_right = (least..=most).contains(&(value as usize));
            (!is_right).then(|| format!("variable {index} gave {value}, and not {least} to {most}"))
        });
        Check::none_of("every read gave a value that its variable had during the call", faults)
    }
}

#[test]
fn each_check_notices_its_fault() {
    // The first call writes variable 0. The second writes variable 1, and reads 0.
    let failures = |seen, ends: &[(u64, u32)]| {
        let mut history = History::new(2);
        history.enter(&Call::at(10, 0, Operation::Join(vec![(0, 0), (1, 0)])));
        history.enter(&Call::at(20, 0, Operation::Join(vec![(1, 0), (0, seen)])));
        [history.check_ends(ends), history.check_reads(0)].map(|check| !check.ok())
    };
    assert_eq!(failures(1, &[(0, 1), (1, 1)]), [false, false]);
    assert_eq!(failures(1, &[(0, 1), (1, 0)]), [true, false], "a write was lost");
    assert_eq!(failures(1, &[(0, 1)]), [true, false], "a variable is missing");
    assert_eq!(failures(0, &[(0, 1), (1, 1)]), [false, true], "a read was stale");
    assert_eq!(failures(2, &[(0, 1), (1, 1)]), [false, true], "a read was invented");
}
