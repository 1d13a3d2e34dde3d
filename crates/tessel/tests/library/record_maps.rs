//! Records with counter fields, and copied variables, as typed programs use them.

use std::collections::BTreeMap;

use futures_util::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tessel::{Error, TCopied, TRecordMap, TVar, Tx};

use crate::support::*;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Bin {
    sku: String,
    count: u64,
    reserved: i64,
}

#[derive(Debug, Serialize, Deserialize)]
struct OlderBin {
    count: u64,
    reserved: i64,
}

const COUNTERS: &[&str] = &["count", "reserved"];

fn bin(count: u64) -> Bin {
    Bin { sku: "tea".into(), count, reserved: 0 }
}

#[tokio::test]
async fn moves_that_read_another_field_do_not_conflict() {
    let (tessel, _folder) = alone().await;
    let bins = tessel.record_map::<String, Bin>(COUNTERS).await.unwrap();
    tessel.atomically(async |tx| bins.insert(tx, "A1", bin(200)).await).await.unwrap();
    let reserve = async |tx: &Tx| {
        assert_eq!(bins.field::<String>(tx, "A1", "sku").await?, "tea");
        bins.take(tx, "A1", "count", 2).await?;
        bins.add(tx, "A1", "reserved", 2).await.map(|()| tx.attempt())
    };
    let attempts = in_time(join_all((0..100).map(|_| tessel.atomically(reserve)))).await;
    assert!(attempts.into_iter().all(|attempts| attempts.unwrap() == 1));
    let found = tessel.atomically(async |tx| bins.get(tx, "A1").await).await.unwrap();
    assert_eq!(found, Some(Bin { reserved: 200, ..bin(0) }));
}

#[tokio::test]
async fn pages_give_each_record_of_a_spread_map_once() {
    let cluster = Cluster::start();
    cluster.settle().await;
    let tessel = cluster.worker(0).await;
    let bins = tessel.spread_record_map::<u64, Bin>(COUNTERS).await.unwrap();
    let fill = async |tx: &Tx| try_join_all((0..4000).map(|n| bins.insert(tx, n, bin(n)))).await;
    in_time(tessel.atomically(fill)).await.unwrap();
    let edit_and_list = async |tx: &Tx| {
        bins.remove(tx, 0).await?;
        bins.insert(tx, 4000, bin(1)).await?;
        bins.add(tx, 4000, "count", 3999).await?;
        Ok((bins.len(tx).await?, bins.entries(tx).await?))
    };
    let (len, entries) = in_time(tessel.atomically(edit_and_list)).await.unwrap();
    assert_eq!((len, entries.len()), (4000, 4000));
    assert!(BTreeMap::from_iter(entries).into_iter().eq((1..=4000).map(|n| (n, bin(n)))));
}

#[tokio::test]
async fn an_older_type_may_move_stock_but_not_drop_a_field() {
    let (tessel, _folder) = alone().await;
    let bins = tessel.record_map::<u8, Bin>(COUNTERS).await.unwrap();
    tessel.atomically(async |tx| bins.insert(tx, 1, bin(5)).await).await.unwrap();
    let older: TRecordMap<u8, OlderBin> = bins.erase().cast().unwrap();
    let setting: TCopied<OlderBin> = tessel.copied(bin(1)).await.unwrap().erase().cast().unwrap();
    tessel.atomically(async |tx| older.deduct(tx, 1, "count", 2).await).await.unwrap();
    let empty = OlderBin { count: 0, reserved: 0 };
    let inserted = tessel.atomically(async |tx| older.insert(tx, 1, &empty).await).await;
    assert!(matches!(inserted, Err(Error::Misuse(_))), "{inserted:?}");
    let written = tessel.atomically(async |tx| setting.write(tx, &empty).await).await;
    assert!(matches!(written, Err(Error::Misuse(_))), "{written:?}");
    assert_eq!(tessel.atomically(async |tx| bins.wait_for(tx, 1).await).await.unwrap(), bin(3));
}

#[tokio::test]
async fn their_calls_can_be_spawned() {
    let (tessel, _folder) = alone().await;
    let setting: TCopied<TVar<u8>> = tessel.copied(tessel.var(7).await.unwrap()).await.unwrap();
    let bins = tessel.record_map::<u8, Bin>(COUNTERS).await.unwrap();
    let body = async move |tx: &Tx| {
        let key = setting.read(tx).await?.read(tx).await?;
        setting.write(tx, tx.var(8)?).await?;
        bins.insert(tx, key, bin(1)).await?;
        bins.add(tx, key, "count", 1).await?;
        bins.entries(tx).await
    };
    let entries = tokio::spawn(async move { tessel.atomically(body).await }).await.unwrap();
    assert_eq!(entries.unwrap(), [(7, bin(2))]);
}

/// The second key was found by inverting the hash of the first's field `count`.
#[tokio::test]
async fn a_missing_key_never_reaches_the_count_that_has_its_hash() {
    let (key, twin) = (1_u64 << 40, 103_520_315_426_743_498_u64);
    let (tessel, _folder) = alone().await;
    let bins = tessel.record_map::<u64, Bin>(COUNTERS).await.unwrap();
    tessel.atomically(async |tx| bins.insert(tx, &key, bin(10)).await).await.unwrap();
    let inserted = tessel.atomically(async |tx| bins.insert(tx, &twin, bin(1)).await).await;
    assert!(inserted.unwrap_err().to_string().contains("same hash"));
    for operation in 0..4 {
        let body = async |tx: &Tx| {
            match operation {
                0 => bins.add(tx, &twin, "count", 1).await?,
                1 => bins.deduct(tx, &twin, "count", 1).await?,
                2 => bins.take(tx, &twin, "count", 1).await?,
                _ => _ = bins.field::<u64>(tx, &twin, "count").await?,
            }
            Ok(())
        };
        let then_read = async |tx: &Tx| {
            body(tx).await?;
            assert_eq!(bins.get(tx, &key).await?, Some(bin(10)));
            Ok(())
        };
        for result in [tessel.atomically(body).await, tessel.atomically(then_read).await] {
            assert!(result.unwrap_err().to_string().contains("has no record"), "{operation}");
        }
    }
    let add = async |tx: &Tx| bins.add(tx, &key, "count", 1).await.map(|()| tx.attempt());
    assert_eq!(tessel.atomically(add).await.unwrap(), 1);
    assert_eq!(
        tessel.atomically(async |tx| bins.get(tx, &key).await).await.unwrap(),
        Some(bin(11))
    );
}
