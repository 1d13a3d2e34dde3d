//! Many transactions at once: nothing is lost, and everyone gets through.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures_util::future::join_all;
use tessel::{Tessel, Tx};
use tokio::join;

use crate::support::*;

const WORKERS: usize = 16;
const ROUNDS: usize = 25;

/// Runs `work` for every worker and round, with the workers spread over both connections.
async fn crowd<T>(sides: [&Tessel; 2], work: impl AsyncFn(&Tessel, usize) -> T) -> Vec<Vec<T>> {
    join_all((0..WORKERS).map(async |worker| {
        let mut results = Vec::new();
        for round in 0..ROUNDS {
            results.push(work(sides[worker % 2], worker * ROUNDS + round).await);
        }
        results
    }))
    .await
}

fn is_each_once(results: &[Vec<usize>]) -> bool {
    let mut all = results.concat();
    all.sort_unstable();
    all.into_iter().eq(0..WORKERS * ROUNDS)
}

#[tokio::test]
async fn no_increment_is_lost_and_no_attempt_sees_a_torn_pair() {
    on_one_host_and_two(async |here, there| {
        let (a, b) = (here.var(0).await.unwrap(), there.var(0).await.unwrap());
        let increment = async |tx: &Tx| {
            let count: usize = a.read(tx).await?;
            assert_eq!(b.read(tx).await?, count);
            a.write(tx, count + 1).and(b.write(tx, count + 1)).map(|()| count)
        };
        let seen = crowd([&here, &there], async |t, _| t.atomically(increment).await.unwrap());
        assert!(is_each_once(&seen.await));
    })
    .await;
}

#[tokio::test]
async fn a_counter_is_never_oversold() {
    on_one_host_and_two(async |here, there| {
        let (stock, sold) = (here.counter(301).await.unwrap(), there.counter(0).await.unwrap());
        let sell = async |tx: &Tx| stock.take(tx, 2).await.and(sold.add(tx, 2)).map(|()| 1);
        let sell = async |tx: &Tx| tx.or_else(sell, async |_| Ok(0)).await;
        let sales = crowd([&here, &there], async |t, _| t.atomically(sell).await.unwrap()).await;
        assert_eq!(sales.concat().iter().sum::<u32>(), 150);
        let counts = here.atomically(async |tx| tx.read_many([&stock, &sold]).await);
        assert_eq!(counts.await.unwrap(), [1, 300]);
    })
    .await;
}

#[tokio::test]
async fn each_job_in_either_bag_is_taken_once() {
    on_one_host_and_two(async |here, there| {
        let bags = [here.bag::<usize>().await.unwrap(), there.bag().await.unwrap()];
        let take = async |tx: &Tx| {
            tx.or_else(async |tx| bags[0].take(tx).await, async |tx| bags[1].take(tx).await).await
        };
        let takers = crowd([&here, &there], async |t, _| t.atomically(take).await.unwrap());
        let putters = crowd([&here, &there], async |t, job| {
            t.atomically(async |tx| bags[job % 2].put(tx, job)).await.unwrap();
        });
        assert!(is_each_once(&join!(takers, putters).0));
    })
    .await;
}

#[tokio::test]
async fn one_transaction_takes_each_item_of_a_large_bag_once() {
    const ITEMS: usize = 8000;
    let (tessel, _folder) = alone().await;
    let bag = tessel.bag::<usize>().await.unwrap();
    tessel.atomically(async |tx| (0..ITEMS).try_for_each(|job| bag.put(tx, job))).await.unwrap();
    let drain = tessel.atomically(async |tx| {
        let mut jobs = Vec::new();
        loop {
            match tx.or_else(async |tx| bag.take(tx).await.map(Some), async |_| Ok(None)).await? {
                Some(job) => jobs.push(job),
                None => return Ok(jobs),
            }
        }
    });
    let mut jobs = in_time(drain).await.unwrap();
    jobs.sort();
    assert!(jobs.into_iter().eq(0..ITEMS));
}

#[tokio::test]
async fn a_bounded_queue_keeps_each_producers_order() {
    on_one_host_and_two(async |here, there| {
        let (queue, log) = (here.bounded_queue(4).await.unwrap(), there.var(vec![]).await.unwrap());
        let consume = async |tx: &Tx| {
            let item: usize = queue.pop(tx).await?;
            log.modify(tx, |log| [log, vec![item]].concat()).await.map(|()| item)
        };
        let consumers = crowd([&here, &there], async |t, _| t.atomically(consume).await.unwrap());
        let producers = crowd([&here, &there], async |t, item| {
            t.atomically(async |tx| queue.push(tx, item).await).await.unwrap();
        });
        assert!(is_each_once(&join!(consumers, producers).0));
        let log = get(&here, &log).await;
        assert!(
            (0..WORKERS).all(|who| log.iter().filter(|&item| item / ROUNDS == who).is_sorted())
        );
    })
    .await;
}

/// The body blocks its whole runtime, so only the library's own thread can renew its lock.
#[tokio::test]
async fn a_slow_body_that_blocks_its_thread_finishes_among_quick_ones() {
    let cluster = Cluster::start();
    let (quick, address) = (cluster.worker(0).await, cluster.address(1));
    let (hot, done) = (quick.var(0_i64).await.unwrap(), AtomicBool::new(false));
    let hammer = join_all((0..4).map(async |_| {
        let mut commits = 0;
        while !done.load(SeqCst) {
            quick.atomically(async |tx| hot.modify(tx, |n| n + 1).await).await.unwrap();
            commits += 1;
        }
        commits
    }));
    let var = hot.clone();
    let slow = tokio::task::spawn_blocking(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let slow = runtime.block_on(Tessel::connect(address)).unwrap();
        runtime.block_on(slow.atomically(async |tx| {
            let seen = var.read(tx).await?;
            std::thread::sleep(Duration::from_millis(400));
            var.write(tx, seen + 1_000_000).map(|()| tx.attempt())
        }))
    });
    let slow = async { (slow.await, done.store(true, SeqCst)).0 };
    let (attempts, commits) = in_time(async { join!(slow, hammer) }).await;
    assert!(attempts.unwrap().unwrap() <= 20);
    assert_eq!(get(&quick, &hot).await, 1_000_000 + commits.iter().sum::<i64>());
}
