//! Snapshots, scans, and the limit on a transaction's size.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tessel::{Attempt, Collection, Error, SnapshotFailure, TVar, Tx};
use tokio::time::sleep;

use crate::support::*;

async fn all<C: Collection>(s: &Tx, collection: &C) -> Attempt<Vec<C::Item>> {
    let (mut scan, mut items) = (s.scan(collection), Vec::new());
    while let Some(page) = scan.next_page().await? {
        items.extend(page);
    }
    Ok(items)
}

fn sorted<T: Ord>(mut items: Vec<T>) -> Vec<T> {
    items.sort();
    items
}

#[tokio::test]
async fn a_scan_has_each_item_once_as_it_was_when_the_snapshot_began() {
    on_one_host_and_two(async |here, there| {
        let map = here.spread_map::<u64, String>().await.unwrap();
        let bins = here.spread_counters(100_003, 1).await.unwrap();
        let (few, none) =
            (here.spread_array(2, 'x').await.unwrap(), here.counters(0, 0).await.unwrap());
        let queue = there.queue::<u64>().await.unwrap();
        let fill = async |tx: &Tx| {
            for n in 0..4000 {
                map.insert(tx, n, n.to_string()).await?;
                queue.push(tx, n).await?;
            }
            bins.at(tx, 77_777).await?.add(tx, 5)
        };
        there.atomically(fill).await.unwrap();
        there.atomically(async |tx| map.remove(tx, 0).await).await.unwrap();
        let change = async |tx: &Tx| {
            map.remove(tx, 1).await?;
            queue.pop(tx).await?;
            bins.at(tx, 0).await?.add(tx, 1)
        };
        here.snapshot(async |s| {
            here.atomically(change).await?;
            assert!(
                sorted(all(s, &map).await?).into_iter().eq((1..4000).map(|n| (n, n.to_string())))
            );
            assert_eq!(sorted(map.entries(s).await?), sorted(all(s, &map).await?));
            let due = (0..100_003).map(|n| (n, if n == 77_777 { 6 } else { 1 }));
            assert!(sorted(all(s, &bins).await?).into_iter().eq(due));
            assert_eq!(
                (sorted(all(s, &few).await?), all(s, &none).await?),
                (vec![(0, 'x'), (1, 'x')], vec![])
            );
            assert!(all(s, &queue).await?.into_iter().eq(0..4000));
            assert_eq!(
                (queue.peek(s).await?, queue.len(s).await?, map.len(s).await?),
                (0, 4000, 3999)
            );
            Ok(())
        })
        .await
        .unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_snapshot_reads_more_than_a_transaction_which_fails_as_soon_as_it_is_too_large() {
    let (tessel, _folder) = alone().await;
    let (bins, steps) = (tessel.counters(1_000_000, 2).await.unwrap(), AtomicU64::new(0));
    let sum = async |tx: &Tx| {
        let mut sum = 0;
        for first in (0..bins.len()).step_by(10_000) {
            let cells =
                (first..first + 10_000).map(|at| bins.at(at)).collect::<Result<Vec<_>, _>>()?;
            sum += tx.read_many(&cells).await?.iter().sum::<i64>();
            steps.fetch_add(1, SeqCst);
        }
        Ok(sum)
    };
    assert!(matches!(tessel.atomically(sum).await, Err(Error::TooLarge { .. })));
    assert_eq!(steps.swap(0, SeqCst), 26);

    let (bag, text) = (tessel.bag::<String>().await.unwrap(), "x".repeat(100_000));
    let flood = async |tx: &Tx| {
        (0..1000).try_for_each(|_| bag.put(tx, &text).map(|()| _ = steps.fetch_add(1, SeqCst)))
    };
    assert!(matches!(tessel.atomically(flood).await, Err(Error::TooLarge { .. })));
    assert!((80..90).contains(&steps.load(SeqCst)));

    let var = tessel.var(String::new()).await.unwrap();
    tessel.atomically(async |tx| (0..1000).try_for_each(|_| var.write(tx, &text))).await.unwrap();
    assert_eq!(tessel.snapshot(sum).await.unwrap(), 2_000_000);
}

#[tokio::test]
async fn a_snapshot_refuses_writes_and_waits_and_ends_with_its_lifetime() {
    let (tessel, _folder) = alone().await;
    let (var, queue) = (tessel.var(1).await.unwrap(), tessel.queue::<u8>().await.unwrap());
    let after_a_write = tessel.snapshot(async |s| {
        assert!(var.write(s, 2).is_err() && s.var(0).is_err());
        Ok((var.read(s).await?, s.optional(async |s| queue.peek(s).await).await?))
    });
    assert_eq!(after_a_write.await.unwrap(), (1, None));
    assert!(matches!(tessel.snapshot(async |s| queue.peek(s).await).await, Err(Error::Misuse(_))));
    assert!(matches!(
        tessel.atomically(async |tx| all(tx, &queue).await).await,
        Err(Error::Misuse(_))
    ));
    let nested = tessel.atomically(async |_| Ok(tessel.snapshot(async |_| Ok(())).await?));
    assert!(matches!(nested.await, Err(Error::Nested)));

    let late = tessel.snapshot_for(A_WHILE, async |s| {
        var.read(s).await?;
        sleep(A_WHILE).await;
        var.read(s).await
    });
    assert!(matches!(late.await, Err(Error::Snapshot(SnapshotFailure::Expired))));
    let endless = tessel.snapshot_for(Duration::MAX, async |_| Ok(())).await;
    assert!(endless.unwrap_err().to_string().contains("an hour at most"));
}

#[tokio::test]
async fn a_handle_from_a_snapshot_reads_the_old_value_there_and_the_new_one_outside() {
    on_one_host_and_two(async |here, there| {
        let inner = there.var(1).await.unwrap();
        here.register("outer", &here.var(inner.clone()).await.unwrap()).await.unwrap();
        let found = here.snapshot(async |s| {
            set(&there, &inner, 2).await;
            let found = s.lookup::<TVar<TVar<i32>>>("outer").await?.read(s).await?;
            assert_eq!(found.read(s).await?, 1);
            Ok(found)
        });
        assert_eq!(get(&here, &found.await.unwrap()).await, 2);
    })
    .await;
}

#[tokio::test]
async fn a_snapshot_has_records_counts_and_copied_variables_as_they_were() {
    type Record = std::collections::BTreeMap<String, i64>;
    on_one_host_and_two(async |here, _| {
        let bins = here.spread_record_map::<u64, Record>(&["count"]).await.unwrap();
        let price = here.copied(1).await.unwrap();
        let record = Record::from([("count".into(), 5)]);
        here.atomically(async |tx| bins.insert(tx, 7, &record).await).await.unwrap();
        let current_price = async || here.atomically(async |tx| price.read(tx).await).await;
        let change = async |tx: &Tx| {
            bins.add(tx, 7, "count", 1).await?;
            price.write(tx, 2).await
        };
        let read = here.snapshot(async |s| {
            here.atomically(change).await?;
            assert_eq!(current_price().await?, 2);
            Ok((all(s, &bins).await?, price.read(s).await?))
        });
        assert_eq!(read.await.unwrap(), (vec![(7, record)], 1));
        assert_eq!(current_price().await.unwrap(), 2);
    })
    .await;
}

#[tokio::test]
async fn a_slow_reader_finds_a_variable_that_was_made_while_it_ran() {
    let (tessel, _folder) = alone().await;
    let (first, second) = (tessel.var(0).await.unwrap(), tessel.var(0).await.unwrap());
    let newest = std::sync::Mutex::new(tessel.var(7).await.unwrap());
    let write = async {
        for n in 1.. {
            let change = async |tx: &Tx| {
                first.write(tx, n)?;
                second.write(tx, n)?;
                tx.var(7)
            };
            let made = tessel.atomically(change).await.unwrap();
            *newest.lock().unwrap() = made;
        }
    };
    let read = tessel.atomically(async |tx| {
        let before = first.read(tx).await?;
        sleep(Duration::from_millis(300)).await;
        let made = newest.lock().unwrap().clone();
        Ok(second.read(tx).await? - before + made.read(tx).await?)
    });
    tokio::select! {
        sum = read => assert_eq!(sum.unwrap(), 7),
        () = write => unreachable!(),
    }
}

#[tokio::test]
async fn one_read_of_a_snapshot_may_be_larger_than_all_that_it_remembers() {
    let (tessel, _folder) = alone().await;
    let map = tessel.spread_map::<u64, String>().await.unwrap();
    let (var, text) = (tessel.var(1).await.unwrap(), "x".repeat(500_000));
    for n in 0..40 {
        tessel.atomically(async |tx| map.insert(tx, n, &text).await).await.unwrap();
    }
    let read = tessel.snapshot_for(Duration::from_secs(30), async |s| {
        assert!(s.optional(async |s| var.write(s, 2)).await.is_err());
        Ok(map.entries(s).await?.len())
    });
    assert_eq!(read.await.unwrap(), 40);
}
