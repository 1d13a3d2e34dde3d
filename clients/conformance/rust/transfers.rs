//! The Rust part of the benchmark that `clients/conformance/transfers.py` describes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tessel::{Attempt, TVar, Tessel, Tx};
use tokio::task::JoinSet;
use tokio::time::sleep;

static DONE: AtomicU64 = AtomicU64::new(0);
static STOPPING: AtomicBool = AtomicBool::new(false);

async fn transfer(tx: &Tx, from: &TVar<i64>, to: &TVar<i64>) -> Attempt<()> {
    let stock = tx.read_many([from, to]).await?;
    from.write(tx, stock[0] - 1)?;
    to.write(tx, stock[1] + 1)
}

async fn transfer_until_stopped(tessel: Tessel, bins: Arc<Vec<TVar<i64>>>) -> tessel::Result<()> {
    while !STOPPING.load(Relaxed) {
        let from = fastrand::usize(..bins.len());
        let to = (from + fastrand::usize(1..bins.len())) % bins.len();
        tessel.atomically(async |tx| transfer(tx, &bins[from], &bins[to]).await).await?;
        DONE.fetch_add(1, Relaxed);
    }
    Ok(())
}

/// `$TOKIO_WORKER_THREADS` sets how many threads share the calls.
#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let (calls, span) = (arguments[1].parse()?, Duration::from_secs_f64(arguments[2].parse()?));
    let tessel = Tessel::connect_from_env().await?;
    let bins: TVar<Vec<TVar<i64>>> = tessel.lookup("transfers/bins").await?;
    let bins = Arc::new(tessel.atomically(async |tx| bins.read(tx).await).await?);

    let callers: JoinSet<_> =
        (0..calls).map(|_| transfer_until_stopped(tessel.clone(), bins.clone())).collect();
    sleep(span).await;
    let (before, began) = (DONE.load(Relaxed), Instant::now());
    sleep(span).await;
    println!("{}", (DONE.load(Relaxed) - before) as f64 / began.elapsed().as_secs_f64());
    STOPPING.store(true, Relaxed);
    callers.join_all().await.into_iter().collect::<tessel::Result<()>>()?;
    tessel.close().await;
    Ok(())
}
