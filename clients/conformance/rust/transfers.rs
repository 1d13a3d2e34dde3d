//! The Rust part of the benchmark that `clients/conformance/benchmark.py` describes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessel::{Attempt, Range, TOrderedMap, TQueue, TVar, TWorkQueue, Tessel, Tx};
use tokio::task::JoinSet;
use tokio::time::sleep;

static DONE: AtomicU64 = AtomicU64::new(0);
static STOPPING: AtomicBool = AtomicBool::new(false);

#[derive(Serialize, Deserialize)]
struct Bin {
    sku: String,
    aisle: i64,
    stock: i64,
    weight: f64,
    open: bool,
}

/// What a bin's variable holds.
trait Held: Serialize + DeserializeOwned + Send + Sync + 'static {
    fn added(self, amount: i64) -> Self;
}

impl Held for i64 {
    fn added(self, amount: i64) -> Self {
        self + amount
    }
}

impl Held for Bin {
    fn added(self, amount: i64) -> Self {
        Self { stock: self.stock + amount, ..self }
    }
}

async fn transfer<T: Held>(tx: &Tx, from: &TVar<T>, to: &TVar<T>) -> Attempt<()> {
    let mut held: Vec<T> = tx.read_many([from, to]).await?;
    from.write(tx, held.remove(0).added(-1))?;
    to.write(tx, held.remove(0).added(1))
}

async fn transfer_until_stopped<T: Held>(
    tessel: Tessel,
    bins: Arc<Vec<TVar<T>>>,
    work: String,
) -> tessel::Result<()> {
    while work == "transfers" && !STOPPING.load(Relaxed) {
        let from = fastrand::usize(..bins.len());
        let to = (from + fastrand::usize(1..bins.len())) % bins.len();
        tessel.atomically(async |tx| transfer(tx, &bins[from], &bins[to]).await).await?;
        DONE.fetch_add(1, Relaxed);
    }
    let number: TVar<i64> = tessel.lookup("transfers/number").await?;
    let queue: TQueue<String> = tessel.lookup("transfers/queue").await?;
    let turn = async |tx: &Tx| queue.push(tx, queue.pop(tx).await?).await;
    let turn_later = async |tx: &Tx| {
        let item = tx.take_later(&[&queue]).await?;
        queue.push_result(tx, &item).await.map(|()| item)
    };
    let jobs: TWorkQueue<String> = tessel.lookup("transfers/jobs").await?;
    let lots: TOrderedMap<i64, Bin> = tessel.lookup("transfers/lots").await?;
    let job = tessel.atomically(async |tx| queue.peek(tx).await).await?;
    let claim = async |tx: &Tx| tx.claim_later(&[&jobs], Duration::from_secs(60)).await;
    let scan = async |s: &Tx| {
        let mut scan = s.scan(&lots);
        while scan.next_page().await?.is_some() {}
        Ok(())
    };
    if work == "feed" {
        return follow_until_stopped(&tessel, &lots).await;
    }
    while !STOPPING.load(Relaxed) {
        match work.as_str() {
            "jobs" => {
                tessel.atomically(async |tx| jobs.put(tx, &job)).await?;
                let lease = tessel.atomically(claim).await?.get().unwrap().lease;
                tessel.atomically(async |tx| lease.finish(tx).await).await?
            }
            "range" => _ = tessel.atomically(async |tx| lots.range(tx, Range::all()).await).await?,
            "scan" => tessel.snapshot(scan).await?,
            "number" => tessel.atomically(async |tx| number.modify(tx, |it| it + 1).await).await?,
            "number-later" => {
                _ = tessel
                    .atomically(async |tx| number.add_later(tx, 1, ..).await)
                    .await?
                    .get()
                    .unwrap()
            }
            "queue" => tessel.atomically(turn).await?,
            "queue-later" => _ = tessel.atomically(turn_later).await?.get().unwrap(),
            _ => panic!("there is no work {work:?}"),
        }
        DONE.fetch_add(1, Relaxed);
    }
    Ok(())
}

async fn follow_until_stopped(tessel: &Tessel, lots: &TOrderedMap<i64, Bin>) -> tessel::Result<()> {
    let options = tessel::feed::Options { of: vec![lots.erase()], ..Default::default() };
    let feed = tessel.feed_with(options).await?;
    while !STOPPING.load(Relaxed) {
        for transaction in feed.next().await? {
            transaction.changes.iter().try_for_each(|it| it.value_as::<Bin>().map(drop))?;
            DONE.fetch_add(1, Relaxed);
        }
    }
    Ok(())
}

/// `$TOKIO_WORKER_THREADS` sets how many threads share the calls.
#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let (calls, span) = (arguments[1].parse()?, Duration::from_secs_f64(arguments[2].parse()?));
    Ok(match arguments[3].as_str() {
        "records" => run::<Bin>("transfers/records", &arguments[4], calls, span).await,
        _ => run::<i64>("transfers/numbers", &arguments[4], calls, span).await,
    }?)
}

async fn run<T: Held>(name: &str, work: &str, calls: usize, span: Duration) -> tessel::Result<()> {
    let tessel = Tessel::connect_from_env().await?;
    let bins: TVar<Vec<TVar<T>>> = tessel.lookup(name).await?;
    let bins = Arc::new(tessel.atomically(async |tx| bins.read(tx).await).await?);

    let callers: JoinSet<_> = (0..calls)
        .map(|_| transfer_until_stopped(tessel.clone(), bins.clone(), work.into()))
        .collect();
    for _ in 0..2 {
        sleep(span).await;
        println!("{}", DONE.load(Relaxed));
    }
    STOPPING.store(true, Relaxed);
    callers.join_all().await.into_iter().collect::<tessel::Result<()>>()?;
    tessel.close().await;
    Ok(())
}
