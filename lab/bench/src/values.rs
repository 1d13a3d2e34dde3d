//! `tessel bench values`: writes of values that all have one size.
//!
//! Each worker writes its own variables in rotation, so nothing conflicts. A value follows from the
//! seed and its write's serial, so anyone can make it again to check a read.

use anyhow::Result;
use futures_util::future::try_join_all;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tessel::{Bytes, TArray, TVar};
use tokio::sync::Mutex;

use crate::clock::{Micros, now};
use crate::dispatch::jobs::check_calls_waiting;
use crate::harness::ledger::{Ledger, Wait};
use crate::harness::{Harness, Load};
use crate::options::Common;
use crate::plan::{EncodedWork, Scenario};
use crate::record::{Call, Operation, Outcome, Serial};
use crate::report::{Check, Observer, Report};
use crate::testbed::Testbed;
use crate::worker::Worker;

/// How many variables each worker has.
const SLOTS: u32 = 16;
/// One write in this many is read back at once. It shares no factor with [`SLOTS`], so every
/// variable has its turn.
const AUDIT_EVERY: u32 = 17;
const WORDS: [&str; 16] = [
    "order",
    "customer",
    "warehouse",
    "shipped",
    "pending",
    "quantity",
    "address",
    "street",
    "invoice",
    "discount",
    "carrier",
    "parcel",
    "returned",
    "priority",
    "currency",
    "total",
];

/// The flags of `tessel bench values`.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "values")]
#[command(mut_arg("workers", |workers| workers.default_value("8")))]
pub struct Options {
    /// The size of a value. With its header it must fit in 1 MiB
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..=1 << 20))]
    pub bytes: u32,
    /// What a value holds
    #[arg(long, value_enum, default_value_t = Content::Text)]
    pub content: Content,
    /// The flags that every scenario takes.
    #[command(flatten)]
    pub common: Common,
}

/// What a value holds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Content {
    /// Words and numbers, which compress
    Text,
    /// Random bytes, which do not
    Random,
}

/// Makes the values of a run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Values {
    bytes: usize,
    content: Content,
    seed: u64,
}

impl Values {
    fn of(&self, Serial { worker, count }: Serial) -> Bytes {
        let mut rng =
            SmallRng::seed_from_u64(self.seed ^ (u64::from(worker) << 32 | u64::from(count)));
        let mut value = Vec::with_capacity(self.bytes + 16);
        match self.content {
            Content::Random => {
                value.resize(self.bytes, 0);
                rng.fill(&mut value[..]);
            }
            Content::Text => {
                while value.len() < self.bytes {
                    value.extend(WORDS.choose(&mut rng).expect("there are words").as_bytes());
                    value.extend([b'=', rng.random_range(b'0'..=b'9'), b' ']);
                }
                value.truncate(self.bytes);
            }
        }
        value.into()
    }
}

/// Runs the scenario. Dropping the future ends its processes.
pub async fn run(options: &Options, observer: Observer<'_>) -> Result<Report> {
    let &Options { bytes, content, ref common } = options;
    let testbed = Testbed::open(common, observer).await?;
    let values = Values { bytes: bytes as usize, content, seed: testbed.seed };
    let hosts = testbed.hosts.iter().cycle().take(common.workers as usize);
    let make =
        hosts.map(async |host| testbed.tessel.on(host.id).array(SLOTS.into(), Bytes::new()).await);
    let arrays = try_join_all(make).await?;
    let exports = try_join_all(arrays.iter().map(|array| testbed.export(array))).await?;
    let work = EncodedWork::new(Scenario::Values, &Work { values, arrays: exports })?;

    let mut harness = Harness::start(common, testbed, work, Writes::new(values), observer).await?;
    let tally = harness.round(Load::of(common)).await?;
    harness.stop().await?;

    let mut report = harness.report("values", &tally)?;
    report.set("bytes", bytes);
    report.set("content", content);
    report.set_ratio("mb_per_s", tally.tps() * f64::from(bytes), 1e6);
    harness.stage("reading every variable back");
    for (worker, array) in (0..).zip(&arrays) {
        for (slot, value) in harness.testbed.scan(array).await? {
            harness.ledger.enter_end(worker, slot as u32, &value);
        }
    }
    report.checks.extend(harness.ledger.checks());
    if common.rate.is_some() {
        report.checks.push(check_calls_waiting(&tally.calls_waiting(), tally.commits()));
    }
    Ok(report)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Work {
    values: Values,
    /// One for each worker.
    arrays: Vec<String>,
}

impl Work {
    pub async fn run(&self, worker: &Worker) -> Result<()> {
        let array: TArray<TVar<Bytes>> =
            worker.tessel.import(&self.arrays[worker.number as usize]).await?;
        // A variable has one open call at most. That orders its writes, and bounds a backlog's memory.
        let slots: Vec<_> = array.iter().map(Mutex::new).collect();
        let write = async |due| {
            let serial = worker.serial();
            let var = slots[(serial.count % SLOTS) as usize].lock().await;
            self.write(worker, &var, serial, due).await
        };
        worker.rounds(async |round| worker.offer(round, 1.0, &write).await).await
    }

    async fn write(
        &self,
        worker: &Worker,
        var: &TVar<Bytes>,
        serial: Serial,
        due: Micros,
    ) -> Result<()> {
        let began = now();
        let value = self.values.of(serial);
        // Making the value is no part of the call's latency.
        let due = due + (now() - began);
        let (written, timing) = worker.call(due, async |tx| Ok(var.write(tx, &value)?)).await?;
        worker.record_call(Operation::Write(serial), written.map(|()| Outcome::Done), timing);
        if written.is_some() && serial.count.is_multiple_of(AUDIT_EVERY) {
            let (read, timing) = worker.call(now(), async |tx| var.read(tx).await).await?;
            let audit = Operation::Audit(serial, read.as_ref() == Some(&value));
            worker.record_call(audit, read.map(|_| Outcome::Done), timing);
        }
        Ok(())
    }
}

/// The acknowledged writes, and the reads that disagreed with them.
struct Writes {
    values: Values,
    /// The last write of each worker's slots, until the slot's final value is entered.
    last: FxHashMap<(u32, u32), Serial>,
    wrong_audits: Vec<Serial>,
    wrong_ends: Vec<(u32, u32)>,
}

impl Ledger for Writes {
    fn enter(&mut self, call: &Call) -> Option<Wait> {
        match (&call.operation, call.outcome) {
            (&Operation::Write(serial), Outcome::Done) => {
                self.last.insert((serial.worker, serial.count % SLOTS), serial);
            }
            (&Operation::Audit(serial, false), Outcome::Done) => self.wrong_audits.push(serial),
            _ => {}
        }
        None
    }
}

impl Writes {
    fn new(values: Values) -> Self {
        Self {
            values,
            last: FxHashMap::default(),
            wrong_audits: Vec::new(),
            wrong_ends: Vec::new(),
        }
    }

    fn enter_end(&mut self, worker: u32, slot: u32, found: &Bytes) {
        let expected = self.last.remove(&(worker, slot)).map(|serial| self.values.of(serial));
        if expected.unwrap_or_default() != *found {
            self.wrong_ends.push((worker, slot));
        }
    }

    fn checks(&self) -> [Check; 2] {
        let audits = self.wrong_audits.iter().map(|serial| format!("write {serial} did not"));
        let ends = self.wrong_ends.iter().chain(self.last.keys());
        let ends =
            ends.map(|(worker, slot)| format!("variable {slot} of worker {worker} does not"));
        [
            Check::none_of("every write that was read back gave the same bytes", audits),
            Check::none_of("every variable ends with its last acknowledged write", ends),
        ]
    }
}

#[test]
fn each_check_notices_its_fault() {
    for content in [Content::Text, Content::Random] {
        let values = Values { bytes: 100, content, seed: 1 };
        let [first, last] = [0, SLOTS].map(|count| Serial { worker: 0, count });
        let failures = |is_same, end: Option<Serial>| {
            let mut writes = Writes::new(values);
            let calls =
                [Operation::Write(first), Operation::Audit(first, is_same), Operation::Write(last)];
            for operation in calls {
                writes.enter(&Call::at(0, 0, operation));
            }
            end.inspect(|&serial| writes.enter_end(0, 0, &values.of(serial)));
            writes.checks().map(|check| !check.ok())
        };
        assert_eq!(values.of(first).len(), 100);
        assert_eq!(failures(true, Some(last)), [false, false]);
        assert_eq!(failures(false, Some(last)), [true, false]);
        assert_eq!(failures(true, Some(first)), [false, true], "a write was lost");
        assert_eq!(failures(true, None), [false, true], "a variable is missing");
    }
}
