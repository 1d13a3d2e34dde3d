//! What a model cannot show of maps, channels, delays and actions: who conflicts, who is woken, and
//! what is kept.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessel::{Attempt, Cursor, Delay, Error, Failure, NodeOptions, Reason, TVar, Tessel, Tx};
use tokio::time::sleep;
use tokio::{join, try_join};

use crate::support::*;

const BRIEFLY: Duration = Duration::from_millis(50);

#[tokio::test]
async fn a_missing_key_parks_and_no_other_key_wakes_it() {
    on_one_host_and_two(async |here, there| {
        let map = there.tmap::<u32, u32>().await.unwrap();
        let waiter = here.atomically(async |tx| Ok((map.wait_for(tx, 7).await?, tx.attempt())));
        let writer = async {
            parked(&here, 1).await;
            for key in 8..100 {
                there.atomically(async |tx| map.insert(tx, key, 0).await).await?;
                there.atomically(async |tx| map.remove(tx, key).await).await?;
            }
            sleep(A_WHILE).await;
            there.atomically(async |tx| map.insert(tx, 7, 42).await).await
        };
        assert_eq!(try_join!(waiter, writer).unwrap(), ((42, 2), None));
    })
    .await;
}

#[tokio::test]
async fn only_the_same_key_conflicts() {
    let (tessel, _folder) = alone().await;
    let map = tessel.tmap::<u32, u32>().await.unwrap();
    for (mine, theirs, attempts) in [(1, 2, 1), (3, 3, 2)] {
        let (ours, other) = (tokio::sync::Notify::new(), tokio::sync::Notify::new());
        let slow = tessel.atomically(async |tx| {
            map.insert(tx, mine, 0).await?;
            if tx.attempt() == 1 {
                other.notify_one();
                ours.notified().await;
            }
            Ok(tx.attempt())
        });
        let quick = async {
            other.notified().await;
            tessel.atomically(async |tx| map.insert(tx, theirs, 1).await).await.unwrap();
            ours.notify_one();
        };
        assert_eq!(in_time(async { join!(slow, quick) }).await.0.unwrap(), attempts);
    }
}

#[tokio::test]
async fn a_new_key_wakes_one_who_went_through_them_all() {
    let (tessel, _folder) = alone().await;
    let map = tessel.tmap::<u32, u32>().await.unwrap();
    let waiter = tessel.atomically(async |tx| {
        let entries = map.entries(tx).await?;
        tx.check(!entries.is_empty()).map(|()| entries)
    });
    let writer = async {
        parked(&tessel, 1).await;
        tessel.atomically(async |tx| map.insert(tx, 1, 2).await).await
    };
    assert_eq!(in_time(async { try_join!(waiter, writer) }).await.unwrap().0, [(1, 2)]);
}

#[tokio::test]
async fn a_map_of_many_pages_is_listed_whole_and_survives_a_restart() {
    const KEYS: u32 = 5_000;
    let (tessel, folder) = alone().await;
    let map = tessel.tmap::<u32, u32>().await.unwrap();
    tessel.register("map", &map).await.unwrap();
    let keys = async |tx: &Tx| Ok(map.entries(tx).await?.into_iter().map(|it| it.0).collect());
    let fill = async |tx: &Tx| {
        futures_util::future::try_join_all((0..KEYS).map(|key| map.insert(tx, key, key))).await
    };
    tessel.atomically(fill).await.unwrap();
    let expected: BTreeSet<_> = (0..KEYS + 100).skip(100).collect();
    let shift = async |tx: &Tx| {
        for key in 0..100 {
            try_join!(map.remove(tx, key), map.insert(tx, KEYS + key, 0))?;
        }
        keys(tx).await
    };
    let listed: Vec<u32> = tessel.atomically(shift).await.unwrap();
    assert_eq!((listed.len(), BTreeSet::from_iter(listed)), (expected.len(), expected.clone()));

    tessel.close().await;
    let tessel = Tessel::open(folder.path()).await.unwrap();
    let (mut listed, mut next) = (Vec::new(), Some(Cursor::default()));
    while let Some(cursor) = next {
        let page = tessel.atomically(async |tx| map.page(tx, cursor).await).await.unwrap();
        listed.extend(page.0.into_iter().map(|(key, _)| key));
        next = page.1;
    }
    listed.sort_unstable();
    assert_eq!(listed, Vec::from_iter(expected));
}

#[tokio::test]
async fn joined_reads_of_a_channel_get_different_items() {
    let (tessel, _folder) = alone().await;
    let chan = tessel.chan::<u8>().await.unwrap();
    tessel.atomically(async |tx| try_join!(chan.write(tx, 1), chan.write(tx, 2))).await.unwrap();
    let (a, b) =
        tessel.atomically(async |tx| try_join!(chan.read(tx), chan.read(tx))).await.unwrap();
    assert_eq!(BTreeSet::from([a, b]), BTreeSet::from([1, 2]));
}

#[tokio::test]
async fn a_delay_ends_a_park_and_a_commit_beats_a_delay() {
    let (tessel, _folder) = alone().await;
    let jobs = tessel.bag::<u8>().await.unwrap();
    let take = async |delay: Delay| {
        let body = async |tx: &Tx| {
            let job = async |tx: &Tx| jobs.take(tx).await.map(Some);
            Ok((tx.or_else(job, async |tx| delay.wait(tx).map(|()| None)).await?, tx.attempt()))
        };
        in_time(tessel.atomically(body)).await.unwrap()
    };
    let began = Instant::now();
    let (job, attempts) = take(Delay::new(A_WHILE)).await;
    assert!(job.is_none() && attempts <= 2 && began.elapsed() >= A_WHILE);
    parked(&tessel, 0).await;

    let put = async {
        parked(&tessel, 1).await;
        tessel.atomically(async |tx| jobs.put(tx, 7)).await.unwrap();
    };
    assert_eq!(join!(take(Delay::new(2 * PATIENCE)), put).0, (Some(7), 2));
}

#[tokio::test]
async fn a_delay_alone_is_enough_to_wait_for_and_a_deadline_still_counts() {
    let (tessel, _folder) = alone().await;
    let (short, long) = (Delay::new(BRIEFLY), Delay::new(2 * PATIENCE));
    let body = async |tx: &Tx| {
        tx.or_else(async |tx| long.wait(tx), async |tx| short.wait(tx)).await?;
        Ok((tx.attempt(), tx.reason()))
    };
    let last = in_time(tessel.atomically(body)).await.unwrap();
    assert!(matches!(last, (1, Reason::First) | (2, Reason::Woken)), "{last:?}");

    let late = in_time(tessel.atomically_within(BRIEFLY, async |tx| long.wait(tx))).await;
    assert!(matches!(late, Err(Failure::NotApplied(Error::Timeout))), "{late:?}");
}

#[tokio::test]
async fn actions_run_once_in_order_and_only_from_what_committed() {
    let (tessel, _folder) = alone().await;
    let (ready, done) = (tessel.var(false).await.unwrap(), Arc::new(Mutex::new(Vec::new())));
    let note = |tx: &Tx, word: &'static str| {
        let done = done.clone();
        tx.after_commit(move || done.lock().push(word));
    };
    let fail = async |tx: &Tx| -> Attempt<()> {
        note(tx, "failed");
        Err(std::fmt::Error)?
    };
    let body = async |tx: &Tx| {
        note(tx, "first");
        let abandoned = async |tx: &Tx| {
            note(tx, "abandoned");
            ready.read(tx).await.and_then(|_| tx.retry())
        };
        let beside = async { note(tx, "beside") };
        let kept = async |tx: &Tx| -> Attempt<()> {
            note(tx, "kept");
            Ok(())
        };
        join!(biased; tx.or_else(abandoned, kept), beside).0?;
        tx.catch::<_, std::fmt::Error>(fail).await?.unwrap_err();
        tx.check(ready.read(tx).await?)
    };
    let wake = async {
        parked(&tessel, 1).await;
        assert!(done.lock().is_empty());
        set(&tessel, &ready, true).await;
    };
    in_time(async { join!(tessel.atomically(body), wake) }).await.0.unwrap();
    tessel.atomically(fail).await.unwrap_err();
    // A rerun has fetched `ready` ahead, so its branch may end before the future beside it starts.
    let done = done.lock();
    assert!(
        *done == ["first", "beside", "kept"] || *done == ["first", "kept", "beside"],
        "{done:?}"
    );
}

#[tokio::test]
async fn each_kind_keeps_what_it_holds_and_is_reclaimed() {
    let folder = tempfile::tempdir().unwrap();
    let options = NodeOptions::new(folder.path()).reclaim_every(Duration::from_millis(100));
    let tessel = options.open().await.unwrap();
    let live =
        async || tessel.status().await.unwrap().copies.iter().map(|it| it.variables).sum::<u64>();
    let before = live().await;
    let becomes = async |count: u64| eventually(async || live().await == before + count).await;

    let fill = async |tx: &Tx| {
        let (map, chan) = (tx.tmap::<TVar<u8>, TVar<u8>>()?, tx.chan::<TVar<u8>>()?);
        map.insert(tx, tx.var(1)?, tx.var(2)?).await?;
        chan.write(tx, tx.var(3)?).await?;
        tx.var("garbage, whose going shows that a trace has run")?;
        Ok((map, chan, tx.mvar(Some(tx.var(4u8)?))?, tx.sem(1)?))
    };
    let (map, chan, mvar, sem) = tessel.atomically(fill).await.unwrap();
    // The channel is itself, a tail and two links.
    becomes(4 + 3 + 4).await;

    let empty = async |tx: &Tx| {
        let (key, value) = map.entries(tx).await?.remove(0);
        map.remove(tx, &key).await?;
        tx.read_many([&key, &value, &chan.read(tx).await?, &mvar.take(tx).await?]).await
    };
    assert_eq!(tessel.atomically(empty).await.unwrap(), [1, 2, 3, 4]);
    becomes(3 + 3).await;
    drop((map, chan, mvar, sem));
    becomes(0).await;
}
