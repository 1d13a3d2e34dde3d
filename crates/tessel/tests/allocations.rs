//! How often the library allocates for a short transaction. The node's threads are not counted.

use tessel::{Attempt, Tessel, Tx};
use tokio::runtime::{Builder, Runtime};

/// The median is taken, since a heartbeat or a growing buffer adds to some calls.
fn allocations(
    (runtime, tessel): (&Runtime, &Tessel),
    body: impl AsyncFnOnce(&Tx) -> Attempt<()> + Clone,
) -> u64 {
    let call = || runtime.block_on(tessel.atomically(body.clone())).unwrap();
    let mut counts = Vec::from_iter((0..41).map(|_| allocation_counter::measure(call).count_total));
    counts.sort_unstable();
    counts[counts.len() / 2]
}

#[test]
fn short_transactions_make_few_allocations() {
    let folder = tempfile::tempdir().unwrap();
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let tessel = runtime.block_on(Tessel::open(folder.path())).unwrap();
    let create = tessel.atomically(async |tx| Ok((tx.counter(1000)?, tx.counter(0)?, tx.var(0)?)));
    let (from, to, var) = runtime.block_on(create).unwrap();
    let map = runtime.block_on(tessel.tmap::<String, u32>()).unwrap();
    let on = (&runtime, &tessel);
    let counts = [
        allocations(on, async |tx| from.deduct(tx, 1).await.and_then(|()| to.add(tx, 1))),
        allocations(on, async |tx| var.read(tx).await.map(drop)),
        allocations(on, async |tx| var.modify(tx, |count| count + 1).await),
        allocations(on, async |tx| map.insert(tx, "a key that is text", 1).await.map(drop)),
    ];
    let limits = [6, 13, 16, 28];
    assert!(counts.iter().zip(limits).all(|(&count, limit)| count <= limit), "{counts:?}");
}
