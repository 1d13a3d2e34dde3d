//! A picker for `warehouse.py`, in Rust. It shares its bags and bins with those in Python.

use serde::{Deserialize, Serialize};
use tessel::{Attempt, Result, TBag, TCounter, TVar, Tessel, Tx};

/// Python's dataclasses of the same names.
#[derive(Serialize, Deserialize)]
struct Job {
    number: u64,
    source: TCounter,
    target: TCounter,
    count: i64,
}

#[derive(Serialize, Deserialize)]
struct Receipt {
    job: Job,
    picker: String,
    filled: bool,
}

#[derive(Serialize, Deserialize)]
struct Dock {
    rush: TBag<Job>,
    routine: TBag<Job>,
    receipts: TBag<Receipt>,
    present: TCounter,
    open: TVar<bool>,
}

/// A rush job, or else a routine one. Parks while there is neither, unless the dock has closed.
async fn claim(tx: &Tx, dock: &Dock) -> Attempt<Option<Job>> {
    let job = async |tx: &Tx| {
        tx.or_else(async |tx| dock.rush.take(tx).await, async |tx| dock.routine.take(tx).await)
            .await
            .map(Some)
    };
    tx.or_else(job, async |tx| tx.check(!dock.open.read(tx).await?).map(|()| None)).await
}

async fn fill(tx: &Tx, job: &Job) -> Attempt<bool> {
    job.source.take(tx, job.count).await?;
    job.target.add(tx, job.count)?;
    Ok(true)
}

/// Returns whether there may be more to do.
async fn pick(tx: &Tx, dock: &Dock) -> Attempt<bool> {
    let Some(job) = claim(tx, dock).await? else { return Ok(false) };
    let filled = tx.or_else(async |tx| fill(tx, &job).await, async |_| Ok(false)).await?;
    dock.receipts.put(tx, Receipt { job, picker: "Rust".into(), filled })?;
    Ok(true)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let tessel = Tessel::connect_from_env().await?;
    let dock: TVar<Dock> = tessel.wait_for("warehouse/dock").await?;
    let dock = tessel.atomically(async |tx| dock.read(tx).await).await?;
    tessel.atomically(async |tx| dock.present.add(tx, 1)).await?;
    while tessel.atomically(async |tx| pick(tx, &dock).await).await? {}
    tessel.close().await;
    Ok(())
}
