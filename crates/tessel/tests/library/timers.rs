//! Timers, and the work queue that is built on them.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::join_all;
use tessel::{Claim, Dynamic, Error, HostId, Lease, TBag, TCounter, TWorkQueue, Tessel, Tx};
use tokio::time::sleep;

use crate::support::*;

const SOON: Duration = Duration::from_millis(20);
/// No test lasts this long.
const NEVER: Duration = Duration::from_secs(3600);

async fn claim(tessel: &Tessel, jobs: &TWorkQueue<u32>, duration: Duration) -> Claim<u32> {
    in_time(tessel.atomically(async |tx| jobs.claim(tx, duration).await)).await.unwrap()
}

async fn is_lost(tessel: &Tessel, lease: &Lease) -> bool {
    let results = [
        tessel.atomically(async |tx| lease.extend(tx, NEVER).await).await,
        tessel.atomically(async |tx| lease.put_back(tx, SOON).await).await,
        tessel.atomically(async |tx| lease.finish(tx).await).await,
    ];
    results.iter().all(|result| matches!(result, Err(Error::LeaseLost)))
}

#[tokio::test]
async fn items_come_in_the_order_of_their_times_and_not_before() {
    on_one_host_and_two(async |here, there| {
        let (queue, began) = (there.queue::<u32>().await.unwrap(), Instant::now());
        let arm = async |tx: &Tx| {
            queue.put_later(tx, 3, A_WHILE)?;
            queue.put_later(tx, 2, SOON)?;
            queue.put_later(tx, 1, SystemTime::UNIX_EPOCH)
        };
        here.atomically(arm).await.unwrap();
        for item in 1..=3 {
            assert_eq!(here.atomically(async |tx| queue.pop(tx).await).await.unwrap(), item);
        }
        assert!(began.elapsed() >= A_WHILE);
    })
    .await;
}

#[tokio::test]
async fn a_timer_is_armed_moved_and_cancelled_only_by_what_commits() {
    on_one_host_and_two(async |here, there| {
        let (bag, timer) = (there.bag::<u32>().await.unwrap(), there.timer().await.unwrap());
        let abandoned = async |tx: &Tx| {
            timer.arm(tx, &bag, 0, Duration::ZERO)?;
            bag.put_later(tx, 0, Duration::ZERO)?;
            assert!(timer.due(tx).await?.is_some());
            tx.retry::<()>()
        };
        here.atomically(async |tx| tx.optional(abandoned).await).await.unwrap();
        assert_eq!(here.atomically(async |tx| timer.due(tx).await).await.unwrap(), None);

        here.atomically(async |tx| timer.arm(tx, &bag, 1, NEVER)).await.unwrap();
        let due = here.atomically(async |tx| timer.due(tx).await).await.unwrap().unwrap();
        assert!(due.duration_since(SystemTime::now()).unwrap() > NEVER - PATIENCE);
        assert!(here.atomically(async |tx| timer.cancel(tx).await).await.unwrap());
        assert!(!here.atomically(async |tx| timer.reschedule(tx, SOON).await).await.unwrap());

        here.atomically(async |tx| timer.arm(tx, &bag, 2, NEVER)).await.unwrap();
        assert!(here.atomically(async |tx| timer.reschedule(tx, SOON).await).await.unwrap());
        // A firing wakes whoever is parked on the timer.
        here.atomically(async |tx| tx.check(timer.due(tx).await?.is_none())).await.unwrap();
        let found =
            async |tx: &Tx| Ok((timer.cancel(tx).await?, bag.take(tx).await?, bag.len(tx).await?));
        assert_eq!(here.atomically(found).await.unwrap(), (false, 2, 0));
    })
    .await;
}

#[tokio::test]
async fn a_timer_must_be_on_the_host_of_its_target() {
    let cluster = Cluster::start();
    cluster.settle().await;
    let tessel = cluster.worker(0).await;
    let (timer, bag) = (tessel.timer().await.unwrap(), tessel.on(HostId(2)).bag().await.unwrap());
    let armed = tessel.atomically(async |tx| timer.arm::<TBag<u32>>(tx, &bag, 1, SOON)).await;
    assert!(matches!(armed, Err(Error::Invalid(_))), "{armed:?}");
}

#[tokio::test]
async fn timers_wait_for_room_and_hold_up_no_others() {
    let (tessel, _folder) = alone().await;
    let (narrow, wide) = (tessel.bounded_bag(2).await.unwrap(), tessel.bag::<u32>().await.unwrap());
    let arm = async |tx: &Tx| {
        (0..1000).try_for_each(|item: u32| narrow.put_later(tx, item, Duration::ZERO).map(drop))?;
        wide.put_later(tx, 7, SOON)
    };
    tessel.atomically(arm).await.unwrap();
    assert_eq!(in_time(tessel.atomically(async |tx| wide.take(tx).await)).await.unwrap(), 7);
    let mut taken = BTreeSet::<u32>::new();
    while taken.len() < 1000 {
        let take = async |tx: &Tx| Ok((narrow.len(tx).await?, narrow.take(tx).await?));
        let (len, item) = in_time(tessel.atomically(take)).await.unwrap();
        assert!(len <= 2 && taken.insert(item));
    }
}

#[tokio::test]
async fn timers_fire_once_across_a_failover_and_a_restart_of_every_node() {
    let mut cluster = Cluster::start();
    cluster.settle().await;
    let tessel = cluster.worker(1).await;
    let bag = tessel.on(HostId(1)).bag::<u32>().await.unwrap();
    let arm = async |tx: &Tx| {
        (0..300).try_for_each(|item| bag.put_later(tx, item, SOON * item / 2).map(drop))
    };
    tessel.atomically(arm).await.unwrap();
    cluster.stop(0);
    sleep(3 * A_WHILE).await;
    (0..3).for_each(|node| cluster.stop(node));
    (0..3).for_each(|node| cluster.restart(node));
    cluster.settle().await;

    in_time(tessel.atomically(async |tx| tx.check(bag.len(tx).await? >= 300))).await.unwrap();
    sleep(A_WHILE).await;
    let drain = async |tx: &Tx| {
        let mut items = Vec::new();
        while let Some(item) = tx.optional(async |tx| bag.take(tx).await).await? {
            items.push(item);
        }
        items.sort_unstable();
        Ok(items)
    };
    assert_eq!(tessel.atomically(drain).await.unwrap(), Vec::from_iter(0..300));
}

#[tokio::test]
async fn a_job_comes_again_until_it_has_had_its_tries() {
    on_one_host_and_two(async |here, there| {
        let jobs = there.work_queue::<u32>(3).await.unwrap();
        here.atomically(async |tx| jobs.put_later(tx, 7, SOON)).await.unwrap();
        let abandoned = claim(&here, &jobs, SOON).await;
        let put_back = claim(&here, &jobs, NEVER).await;
        assert!(is_lost(&here, &abandoned.lease).await);
        here.atomically(async |tx| put_back.lease.put_back(tx, SOON).await).await.unwrap();
        assert!(is_lost(&here, &put_back.lease).await);
        let last = claim(&here, &jobs, NEVER).await;
        here.atomically(async |tx| last.lease.extend(tx, SOON).await).await.unwrap();

        let dead = jobs.dead_letters::<u32>();
        let found = async |tx: &Tx| Ok((dead.pop(tx).await?, jobs.len(tx).await?));
        assert_eq!(here.atomically(found).await.unwrap(), (7, 0));
        let seen = [abandoned, put_back, last].map(|claim| (claim.job.unwrap(), claim.tries));
        assert_eq!(seen, [(7, 1), (7, 2), (7, 3)]);
    })
    .await;
}

#[tokio::test]
async fn a_lease_that_no_longer_exists_is_lost() {
    on_one_host_and_two(async |here, there| {
        let jobs = there.work_queue(2).await.unwrap();
        here.atomically(async |tx| jobs.put(tx, 1_u32)).await.unwrap();
        let mut id = claim(&here, &jobs, NEVER).await.lease.id().to_string();
        id.insert_str(id.rfind(':').unwrap(), "999");
        let lease = tessel::binding::adopt(&here, id.parse().unwrap()).cast::<Lease>().unwrap();
        assert!(is_lost(&here, &lease).await);
    })
    .await;
}

#[tokio::test]
async fn an_extended_lease_outlasts_its_first_duration_and_can_be_passed_on() {
    on_one_host_and_two(async |here, there| {
        let (jobs, hand) = (there.work_queue(2).await.unwrap(), here.mvar(None).await.unwrap());
        let claim = async |tx: &Tx| {
            jobs.put(tx, 1_u32)?;
            let lease: Lease = jobs.claim(tx, SOON).await?.lease;
            lease.extend(tx, NEVER).await?;
            hand.put(tx, lease).await
        };
        here.atomically(claim).await.unwrap();
        sleep(A_WHILE).await;
        let finish = async |tx: &Tx| {
            let lease: Lease = hand.take(tx).await?;
            lease.finish(tx).await.map(|()| lease)
        };
        assert!(is_lost(&there, &there.atomically(finish).await.unwrap()).await);
    })
    .await;
}

#[tokio::test]
async fn a_job_that_cannot_be_decoded_blocks_no_other_and_ends_in_the_dead_letters() {
    let (tessel, _folder) = alone().await;
    let jobs = tessel.work_queue::<u32>(2).await.unwrap();
    let untyped: TWorkQueue<Dynamic> = jobs.erase().cast().unwrap();
    let put = async |tx: &Tx| untyped.put(tx, Dynamic::from("text")).and(jobs.put(tx, 7));
    tessel.atomically(put).await.unwrap();

    let bad = claim(&tessel, &jobs, NEVER).await;
    assert!(matches!(bad.job.unwrap_err().0, Error::WrongType { .. }));
    assert_eq!(claim(&tessel, &jobs, NEVER).await.job.unwrap(), 7);
    tessel.atomically(async |tx| bad.lease.put_back(tx, Duration::ZERO).await).await.unwrap();
    assert!(claim(&tessel, &jobs, SOON).await.job.is_err());
    let dead = jobs.dead_letters::<String>();
    assert_eq!(in_time(tessel.atomically(async |tx| dead.pop(tx).await)).await.unwrap(), "text");
}

#[tokio::test]
async fn the_largest_job_that_can_be_put_can_be_claimed() {
    let (tessel, _folder) = alone().await;
    let jobs = tessel.work_queue::<String>(2).await.unwrap();
    let mut job = "x".repeat(1 << 20);
    while let Err(error) = tessel.atomically(async |tx| jobs.put(tx, &job)).await {
        assert!(matches!(error, Error::TooLarge { .. }), "{error}");
        job.pop();
    }
    let claim = tessel.atomically(async |tx| jobs.claim(tx, NEVER).await).await.unwrap();
    assert!(claim.job.unwrap() == job);
}

/// Each job names a counter on the other host, and its lease is about as long as its work.
#[tokio::test]
async fn a_jobs_effects_apply_once_when_finishing_races_with_expiry() {
    const JOBS: u64 = 200;
    on_one_host_and_two(async |here, there| {
        let jobs = there.work_queue::<TCounter>(u32::MAX).await.unwrap();
        let (done, left) =
            (here.counters(JOBS, 0).await.unwrap(), here.counter(JOBS as i64).await.unwrap());
        here.atomically(async |tx| done.iter().try_for_each(|job| jobs.put(tx, job)))
            .await
            .unwrap();
        let next = async |tx: &Tx| {
            let claim = tx.optional(async |tx| jobs.claim(tx, Duration::ZERO).await).await?;
            match &claim {
                Some(claim) => {
                    claim.lease.extend(tx, Duration::from_millis(claim.tries.into())).await?
                }
                None => tx.check(left.get(tx).await? == 0)?,
            }
            Ok(claim)
        };
        let work = async || {
            while let Some(Claim { job, lease, .. }) = here.atomically(next).await.unwrap() {
                let job = job.unwrap();
                let finish = async |tx: &Tx| {
                    lease.finish(tx).await?;
                    left.take(tx, 1).await.and(job.add(tx, 1))
                };
                assert!(matches!(here.atomically(finish).await, Ok(()) | Err(Error::LeaseLost)));
            }
        };
        join_all((0..8).map(|_| work())).await;
        let counters: Vec<_> = done.iter().collect();
        let counts = here.atomically(async |tx| tx.read_many(&counters).await).await.unwrap();
        assert_eq!(counts, [1; JOBS as usize]);
    })
    .await;
}
