//! Mistakes in a body that would otherwise give a wrong answer and no error.

use std::collections::{BTreeMap, HashMap};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use serde::{Deserialize, Serialize};
use tessel::blocking::{self, Wait};
use tessel::{Attempt, Dynamic, Error, Failure, TCounter, TVar, Tessel, Tx};

use crate::support::*;

/// Checks that a body which adds to a counter, and then does `mistake`, applies nothing.
async fn is_refused(tessel: &Tessel, naming: &str, mistake: impl AsyncFn(&Tx) -> Attempt<()>) {
    let target = tessel.counter(0).await.unwrap();
    let result = tessel.atomically(async |tx| target.add(tx, 10).and(mistake(tx).await)).await;
    assert!(matches!(&result, Err(Error::Misuse(text)) if text.contains(naming)), "{result:?}");
    assert_eq!(count(tessel, &target).await, 0);
}

async fn count(tessel: &Tessel, counter: &TCounter) -> i64 {
    tessel.atomically(async |tx| counter.get(tx).await).await.unwrap()
}

#[tokio::test]
async fn an_operation_that_is_never_awaited_fails_the_attempt() {
    let (tessel, _folder) = alone().await;
    macro_rules! forget {
        ($tx:ident: $($name:literal => $operation:expr,)*) => {$(
            is_refused(&tessel, $name, async |$tx| Ok(drop($operation))).boxed_local().await;
        )*};
    }
    forget! { tx:
        "TCounter::take" => tx.counter(1)?.take(tx, 10),
        "TCounter::deduct" => tx.counter(1)?.deduct(tx, 10),
        "TVar::modify" => tx.var(1)?.modify(tx, |it| it + 1),
        "TBag::take" => tx.bag::<u8>()?.take(tx),
        "TQueue::push" => tx.queue::<u8>()?.push(tx, 1),
        "TMap::insert" => tx.tmap::<u8, u8>()?.insert(tx, 1, 1),
        "TMVar::put" => tx.mvar::<u8>(None)?.put(tx, 1),
        "TChan::write" => tx.chan::<u8>()?.write(tx, 1),
        "TSem::wait" => tx.sem(1)?.wait(tx, 1),
        "Tx::register" => tx.register("it", &tx.sem(1)?),
        "Tx::read_many" => tx.read_many([&tx.var(1)?]),
        "Tx::or_else" => tx.or_else(async |_| Ok(()), async |_| Ok(())),
        "Tx::catch" => tx.catch::<(), Error>(async |_| Ok(())),
    }
}

#[tokio::test]
async fn an_operation_or_a_task_that_is_left_unfinished_fails_the_attempt() {
    let (tessel, _folder) = alone().await;
    let source = tessel.counter(1).await.unwrap();
    is_refused(&tessel, "take", async |tx| source.take(tx, 10).now_or_never().unwrap_or(Ok(())))
        .await;
    is_refused(&tessel, "task", async |tx| {
        let (tx, source) = (tx.on(tx.home()), source.clone());
        tokio::spawn(async move { source.take(&tx, 10).await });
        Ok(())
    })
    .await;

    let awaited = tessel.atomically(async |tx| {
        let (tx, source) = (tx.on(tx.home()), source.clone());
        tokio::spawn(async move { source.take(&tx, 1).await }).await?
    });
    awaited.await.unwrap();
    assert_eq!(count(&tessel, &source).await, 0);
}

#[tokio::test]
async fn an_operation_may_be_dropped_only_along_with_the_writes_around_it() {
    let (tessel, _folder) = alone().await;
    let (stock, other) = (tessel.counter(5).await.unwrap(), tessel.var(0).await.unwrap());
    let retries = async |tx: &Tx| tokio::try_join!(stock.take(tx, 1), async { tx.check(false) });
    let fails = async |tx: &Tx| tokio::try_join!(stock.take(tx, 1), stock.take(tx, -1));

    tessel.atomically(async |tx| tx.or_else(retries, async |_| Ok(((), ()))).await).await.unwrap();
    let caught = tessel.atomically(async |tx| tx.catch(fails).await).await;
    assert!(matches!(caught, Ok(Err(Error::Negative(-1)))), "{caught:?}");
    assert!(matches!(tessel.atomically(fails).await, Err(Error::Negative(-1))));

    is_refused(&tessel, "take", async |tx| fails(tx).await.map(drop).or(Ok(()))).await;
    // An abandoned branch excuses neither an earlier operation nor that of a future joined with it.
    let abandoned = async |tx: &Tx| {
        tx.or_else(async |tx| tx.check(other.read(tx).await? > 0), async |_| Ok(())).await
    };
    let forget = async |tx: &Tx| drop(stock.take(tx, 1));
    is_refused(&tessel, "take", async |tx| tokio::join!(forget(tx), abandoned(tx)).1).await;
    is_refused(&tessel, "take", async |tx| tokio::join!(abandoned(tx), forget(tx)).0).await;
    assert_eq!(count(&tessel, &stock).await, 5);
}

#[tokio::test]
async fn a_handle_from_an_abandoned_branch_or_attempt_cannot_be_stored() {
    let (tessel, _folder) = alone().await;
    let holder: TVar<Option<TVar<u8>>> = tessel.var(None).await.unwrap();
    let leaked = OnceLock::new();
    let leak = async |tx: &Tx| {
        _ = leaked.set(tx.var(1)?);
        tx.retry()
    };
    let store = async |tx: &Tx| holder.write(tx, leaked.get().cloned());
    is_refused(&tessel, "abandoned", async |tx| tx.or_else(leak, store).await).await;
    is_refused(&tessel, "abandoned", store).await;
    is_refused(&tessel, "abandoned", async |tx| tx.register("it", leaked.get().unwrap()).await)
        .await;

    // This one's commit is sent, and refused.
    let (full, leaked) = (tessel.counter(i64::MAX).await.unwrap(), OnceLock::new());
    let overflow = tessel.atomically(async |tx| {
        _ = leaked.set(tx.var(1)?);
        full.add(tx, 1)
    });
    assert!(matches!(overflow.await, Err(Error::Overflow(_))));
    is_refused(&tessel, "abandoned", async |tx| tx.var(leaked.get().cloned()).map(drop)).await;
}

/// Loops on a read that sends no message, and carries on past any error that it can catch.
async fn spin(tx: &Tx, flag: &TVar<u8>) -> Attempt<()> {
    let began = Instant::now();
    loop {
        _ = tx.catch::<_, Error>(async |tx| flag.read(tx).await).await?;
        assert!(began.elapsed() < PATIENCE, "the body was never stopped");
    }
}

const LIMIT: Duration = Duration::from_millis(100);

#[tokio::test]
async fn a_body_that_loops_on_reads_can_time_out_be_cancelled_or_be_dropped() {
    let (tessel, _folder) = alone().await;
    let flag = tessel.var(0).await.unwrap();
    let body = async |tx: &Tx| spin(tx, &flag).await;
    let timed = tessel.atomically_within(LIMIT, body).await;
    assert!(matches!(timed, Err(Failure::NotApplied(Error::Timeout))), "{timed:?}");
    let cancelled = tessel.atomically_until(tokio::time::sleep(LIMIT), body).await;
    assert!(matches!(cancelled, Err(Failure::NotApplied(Error::Cancelled))), "{cancelled:?}");
    tokio::time::timeout(LIMIT, tessel.atomically(body)).await.unwrap_err();
}

#[test]
fn a_blocking_body_times_out_if_it_loops_on_reads_or_overruns() {
    let folder = tempfile::tempdir().unwrap();
    let tessel = blocking::Tessel::open(folder.path()).unwrap();
    let flag = tessel.var(0).unwrap();
    let looped = tessel.atomically_within(LIMIT, |tx| spin(tx, &flag).wait());
    assert!(matches!(looped, Err(Failure::NotApplied(Error::Timeout))), "{looped:?}");
    let overran = tessel.atomically_within(LIMIT, |tx| {
        std::thread::sleep(2 * LIMIT);
        flag.write(tx, 1)
    });
    assert!(matches!(overran, Err(Failure::NotApplied(Error::Timeout))), "{overran:?}");
}

#[tokio::test]
async fn equal_keys_find_one_entry() {
    let (tessel, _folder) = alone().await;
    let map = tessel.tmap::<Vec<HashMap<u8, f64>>, u8>().await.unwrap();
    // Each `HashMap` has an order of its own.
    let key = |zero| vec![(0..20).map(|number| (number, zero)).collect::<HashMap<_, _>>()];
    tessel.atomically(async |tx| map.insert(tx, key(0.0), 1).await).await.unwrap();
    let replace = async |tx: &Tx| Ok((map.insert(tx, key(-0.0), 2).await?, map.len(tx).await?));
    assert_eq!(tessel.atomically(replace).await.unwrap(), (Some(1), 1));
}

#[tokio::test]
async fn an_entry_that_was_stored_under_an_unsorted_key_is_still_found() {
    #[derive(Clone, Serialize, serde::Deserialize)]
    struct Place {
        y: u8,
        x: u8,
    }
    let (tessel, _folder) = alone().await;
    let (map, key) = (tessel.tmap::<Place, u8>().await.unwrap(), Place { y: 1, x: 2 });
    let index = twox_hash::XxHash64::oneshot(0, &rmp_serde::to_vec_named(&key).unwrap());
    let cell = format!("{}:{index}", map.id()).replace("map", "var").parse().unwrap();
    let cell: TVar<[(Place, u8); 1]> = tessel.handle(cell).unwrap().cast().unwrap();
    set(&tessel, &cell, [(key.clone(), 7)]).await;

    let replace = async |tx: &Tx| map.insert(tx, &key, 8).await;
    assert_eq!(tessel.atomically(replace).await.unwrap(), Some(7));
    assert_eq!(tessel.atomically(replace).await.unwrap(), Some(8));
}

/// `docs/values.md` recommends this to programs that share records with newer ones.
#[tokio::test]
async fn a_flattened_map_keeps_the_fields_of_a_newer_struct() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct New {
        id: u8,
        stock: TCounter,
    }
    #[derive(Serialize, Deserialize)]
    struct Old {
        id: u8,
        #[serde(flatten)]
        unknown: BTreeMap<String, Dynamic>,
    }
    let (tessel, _folder) = alone().await;
    let stock = tessel.counter(1).await.unwrap();
    let new = tessel.var(New { id: 7, stock: stock.clone() }).await.unwrap();
    let old: TVar<Old> = new.clone().erase().cast().unwrap();
    tessel.atomically(async |tx| old.modify(tx, |it| Old { id: 8, ..it }).await).await.unwrap();
    assert_eq!(get(&tessel, &new).await, New { id: 8, stock });
}
