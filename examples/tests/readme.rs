//! Runs the README's Rust as it is written, but for the address, on a warehouse with one job.

use serde::{Deserialize, Serialize};
use tessel::{NodeOptions, Result, TBag, TCounter, Tessel};

#[derive(Serialize, Deserialize)]
struct Job {
    from: TCounter,
    to: TCounter,
    count: i64,
}

async fn run(readme: impl AsyncFn(&str) -> Result<()>, address: &str) -> Result<()> {
    readme(address).await
}

#[tokio::test]
async fn the_readme_claims_a_job_and_moves_its_stock() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let node = NodeOptions::new(folder.path()).listen("127.0.0.1:0").open().await?;
    let (rush, routine): (TBag<Job>, TBag<Job>) = (node.bag().await?, node.bag().await?);
    node.register("dock-7/rush", &rush).await?;
    node.register("dock-7/routine", &routine).await?;
    let job = Job { from: node.counter(10).await?, to: node.counter(0).await?, count: 3 };
    node.atomically(async |tx| routine.put(tx, &job)).await?;

    run(include!(concat!(env!("OUT_DIR"), "/readme.rs")), &node.address().unwrap()).await?;

    let stock = node.atomically(async |tx| tx.read_many([&job.from, &job.to]).await).await?;
    assert_eq!(stock, [7, 3]);
    Ok(())
}
