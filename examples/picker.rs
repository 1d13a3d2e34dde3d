//! A picker for `warehouse.py`, in Rust. It shares its jobs and bins with those in Python.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessel::{
    Attempt, Claim, Dynamic, Error, Lease, Result, TBag, TCounter, TVar, TWorkQueue, Tessel, Tx,
};

const LEASE: Duration = Duration::from_secs(2);

/// Python's dataclasses of the same names. Each `unknown` keeps the fields that a newer program adds.
#[derive(Clone, Serialize, Deserialize)]
struct Job {
    number: u64,
    source: TCounter,
    target: TCounter,
    count: i64,
    #[serde(flatten)]
    unknown: BTreeMap<String, Dynamic>,
}

#[derive(Serialize, Deserialize)]
struct Receipt {
    job: Job,
    picker: String,
    filled: bool,
    #[serde(flatten)]
    unknown: BTreeMap<String, Dynamic>,
}

#[derive(Serialize, Deserialize)]
struct Dock {
    jobs: TWorkQueue<Job>,
    receipts: TBag<Receipt>,
    present: TCounter,
    open: TVar<bool>,
    #[serde(flatten)]
    unknown: BTreeMap<String, Dynamic>,
}

/// Parks while there is no job, unless the dock has closed.
async fn claim(tx: &Tx, dock: &Dock) -> Attempt<Option<Claim<Job>>> {
    let next = async |tx: &Tx| dock.jobs.claim(tx, LEASE).await.map(Some);
    tx.or_else(next, async |tx| tx.check(!dock.open.read(tx).await?).map(|()| None)).await
}

async fn fill(tx: &Tx, job: &Job) -> Attempt<bool> {
    job.source.take(tx, job.count).await?;
    job.target.add(tx, job.count)?;
    Ok(true)
}

async fn pick(tx: &Tx, dock: &Dock, job: &Job, lease: &Lease) -> Attempt<()> {
    lease.finish(tx).await?;
    let filled = tx.or_else(async |tx| fill(tx, job).await, async |_| Ok(false)).await?;
    dock.receipts.put(
        tx,
        Receipt { job: job.clone(), picker: "Rust".into(), filled, unknown: BTreeMap::new() },
    )
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let tessel = Tessel::connect_from_env().await?;
    let dock: TVar<Dock> = tessel.wait_for("warehouse/dock").await?;
    let dock = tessel.atomically(async |tx| dock.read(tx).await).await?;
    tessel.atomically(async |tx| dock.present.add(tx, 1)).await?;
    while let Some(claim) = tessel.atomically(async |tx| claim(tx, &dock).await).await? {
        let Ok(job) = claim.job else { continue };
        match tessel.atomically(async |tx| pick(tx, &dock, &job, &claim.lease).await).await {
            Err(Error::LeaseLost) => {} // The job is another picker's by now.
            other => other?,
        }
    }
    tessel.close().await;
    Ok(())
}
