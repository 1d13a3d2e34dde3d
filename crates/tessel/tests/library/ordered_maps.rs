//! Ordered maps and their indexes, beside a plain sorted map.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering};

use fastrand::Rng;
use futures_util::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tessel::{Attempt, Dynamic, Error, Range, Schema, TOrderedMap, Tessel, Tx};

use crate::support::*;

type Place = (i32, String);
type Model = BTreeMap<Place, Lot>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Lot {
    sku: u8,
    expires: Option<i64>,
    count: u64,
}

fn schema() -> Schema {
    Schema::new().index("expiry", &["expires"]).index("sku", &["sku", "expires"]).counter("count")
}

fn place(rng: &mut Rng) -> Place {
    (
        rng.i32(-300..300),
        (0..rng.usize(..3)).map(|_| rng.choice(['\0', 'a', 'é', '😀']).unwrap()).collect(),
    )
}

fn lot(rng: &mut Rng) -> Lot {
    Lot {
        sku: rng.u8(..20),
        expires: (rng.u8(..9) > 0).then(|| rng.i64(-500..500)),
        count: rng.u64(..9),
    }
}

/// Reads a random range of each order.
async fn compare(tx: &Tx, map: &TOrderedMap<Place, Lot>, model: &Model, seed: u64) -> Attempt<()> {
    let rng = &mut Rng::with_seed(seed);
    let (low, high, like) = (place(rng), place(rng), lot(rng));
    for kind in 0..6 {
        let mut entries = Vec::from_iter(model);
        let mut keep = |range, is_in: &dyn Fn(&Place, &Lot) -> bool| {
            entries.retain(|(key, lot)| is_in(key, lot));
            range
        };
        let mut range = match kind {
            0 => keep(Range::all().start(&low).before(&high), &|key, _| low <= *key && *key < high),
            1 => {
                keep(Range::all().after(&low).through(&high), &|key, _| low < *key && *key <= high)
            }
            2 => keep(Range::all().prefix((low.0,)), &|key, _| key.0 == low.0),
            3 => keep(Range::by("expiry").start(like.expires), &|_, it| it.expires >= like.expires),
            4 => keep(Range::by("expiry").equal(like.expires), &|_, it| it.expires == like.expires),
            _ => keep(Range::by("sku").prefix(like.sku), &|_, it| it.sku == like.sku),
        };
        if kind >= 3 {
            entries.sort_by_key(|(_, lot)| lot.expires);
        }
        if rng.bool() {
            range = range.reverse();
            entries.reverse();
        }
        let last = map.last(tx, range.clone()).await?;
        assert_eq!(
            last.as_ref().map(|(key, lot)| (key, lot)),
            entries.last().copied(),
            "{range:?}"
        );
        let limit = rng.choice([0, 1, 7, 100, 100, 100, 3000]).unwrap();
        entries.truncate(limit);
        let found = map.range(tx, range.clone().limit(limit)).await?;
        assert!(found.iter().map(|(key, lot)| (key, lot)).eq(entries), "{range:?} to {limit}");
    }
    Ok(())
}

async fn change(
    tx: &Tx,
    map: &TOrderedMap<Place, Lot>,
    changes: &BTreeMap<Place, Option<Lot>>,
) -> Attempt<Vec<Option<Lot>>> {
    let one = async |(key, lot): (&Place, &Option<Lot>)| match lot {
        Some(lot) => map.insert(tx, key, lot).await,
        None => map.remove(tx, key).await,
    };
    try_join_all(changes.iter().map(one)).await
}

#[tokio::test]
async fn a_map_that_grows_and_empties_agrees_with_a_sorted_map() {
    grow_and_empty(schema()).await;
}

#[tokio::test]
async fn so_does_one_that_is_partitioned() {
    grow_and_empty(schema().partition_by(1)).await;
}

/// Whether a commit of `other` has a call rerun, if it comes between that call's `read` and its commit.
async fn conflicts(
    t: &Tessel,
    read: impl AsyncFn(&Tx) -> Attempt<()>,
    other: impl AsyncFn(&Tx) -> Attempt<()>,
) -> bool {
    let (var, attempts) = (t.var(0).await.unwrap(), AtomicU32::new(0));
    let (has_read, has_committed) = (tokio::sync::Notify::new(), tokio::sync::Notify::new());
    let call = t.atomically(async |tx| {
        read(tx).await?;
        if attempts.fetch_add(1, Ordering::Relaxed) == 0 {
            has_read.notify_one();
            has_committed.notified().await;
        }
        var.write(tx, 1)
    });
    let between = async {
        has_read.notified().await;
        t.atomically(&other).await.unwrap();
        has_committed.notify_one();
    };
    in_time(async { tokio::join!(call, between) }).await.0.unwrap();
    attempts.into_inner() > 1
}

#[tokio::test]
async fn a_range_within_a_partition_reads_no_other_part() {
    let (t, _folder) = alone().await;
    let hosts = t.hosts().await.unwrap().repeat(100);
    for items in [0, 1] {
        let schema = Schema::new().partition_by(items);
        let create = async |tx: &Tx| tx.spread_ordered_map::<(u32, u32), u32>(&hosts, &schema);
        let map = t.atomically(create).await.unwrap();
        // Each tree is one leaf, so a range conflicts with any key that comes to a part which it has read.
        for sku in 0..4 {
            let read = async |tx: &Tx| map.range(tx, Range::all().prefix((0,))).await.map(drop);
            let insert = async |tx: &Tx| map.insert(tx, (sku, 1), 0).await.map(drop);
            assert_eq!(conflicts(&t, read, insert).await, items == 0 || sku == 0, "{items} {sku}");
        }
    }
}

#[tokio::test]
async fn a_range_of_some_fields_conflicts_only_with_the_counts_that_it_has() {
    let (t, _folder) = alone().await;
    let map = t.ordered_map::<u32, Lot>(&schema()).await.unwrap();
    t.load(&map, [(1, Lot { sku: 1, expires: None, count: 9 })], drop).await.unwrap();
    for field in ["sku", "count"] {
        let read =
            async |tx: &Tx| map.only::<Dynamic>(&[field]).range(tx, Range::all()).await.map(drop);
        let take = async |tx: &Tx| map.take(tx, 1, "count", 1).await;
        assert_eq!(conflicts(&t, read, take).await, field == "count");
        let rewrite = async |tx: &Tx| {
            let lot = map.wait_for(tx, 1).await?;
            map.insert(tx, 1, Lot { sku: lot.sku + 1, count: lot.count + 1, ..lot }).await.map(drop)
        };
        assert!(conflicts(&t, read, rewrite).await);
    }
    let misspelt = async |tx: &Tx| map.only::<Dynamic>(&["expiry"]).first(tx, Range::all()).await;
    let why = t.atomically(misspelt).await.unwrap_err().to_string();
    assert!(why.contains("has no field `expiry`"), "{why}");
}

async fn grow_and_empty(schema: Schema) {
    let cluster = Cluster::start();
    cluster.settle().await;
    let workers = [cluster.worker(0).await, cluster.worker(1).await];
    let map = workers[0].spread_ordered_map::<Place, Lot>(&schema).await.unwrap();
    let (mut model, rng) = (Model::new(), &mut Rng::with_seed(1));
    for round in 0.. {
        let size = rng.choice([1, 1, 5, 300]).unwrap();
        let changes: BTreeMap<_, _> = match round {
            ..50 => (0..size).map(|_| (place(rng), (rng.u8(..8) > 0).then(|| lot(rng)))).collect(),
            _ if model.is_empty() => break,
            _ => model
                .keys()
                .skip(rng.usize(..model.len()).saturating_sub(size))
                .take(size)
                .map(|key| (key.clone(), None))
                .collect(),
        };
        let undone = BTreeMap::from_iter((0..20).map(|_| (place(rng), Some(lot(rng)))));
        let old = Vec::from_iter(changes.iter().map(|(key, lot)| match lot {
            Some(lot) => model.insert(key.clone(), lot.clone()),
            None => model.remove(key),
        }));
        let (seed, writer) = (rng.u64(..), rng.usize(..2));
        let write = async |tx: &Tx| {
            let abandoned =
                async |tx: &Tx| change(tx, &map, &undone).await.and_then(|_| tx.retry());
            assert_eq!(
                tx.or_else(abandoned, async |tx| change(tx, &map, &changes).await).await?,
                old
            );
            compare(tx, &map, &model, seed).await
        };
        in_time(workers[writer].atomically(write)).await.unwrap();
        let (reader, read) =
            (&workers[1 - writer], async |tx: &Tx| compare(tx, &map, &model, !seed).await);
        match rng.bool() {
            true => in_time(reader.atomically(read)).await.unwrap(),
            false => in_time(reader.snapshot(read)).await.unwrap(),
        }
    }
}

/// Has 32 tasks insert the numbers below `count`, which opens inboxes.
async fn append(tessel: &Tessel, log: &TOrderedMap<u32, u32>, count: u32) {
    let next = AtomicU32::new(0);
    let task = async |_| {
        while let key = next.fetch_add(1, Ordering::Relaxed)
            && key < count
        {
            tessel.atomically(async |tx| log.insert(tx, key, key).await).await.unwrap();
        }
    };
    in_time(join_all((0..32).map(task))).await;
}

#[tokio::test]
async fn bulk_calls_keep_the_indexes() {
    on_one_host_and_two(async |here, there| {
        let map = here.spread_ordered_map::<Place, Lot>(&schema()).await.unwrap();
        let rng = &mut Rng::with_seed(2);
        // Many of the keys come more than once.
        let entries = Vec::from_iter((0..9000).map(|_| (place(rng), lot(rng))));
        let (some, rest) = entries.split_at(2000);
        here.atomically(async |tx| map.insert_many(tx, some).await).await.unwrap();
        here.load(&map, rest.to_vec(), drop).await.unwrap();
        let spoiled = [some, &[(place(rng), Lot { count: u64::MAX, ..lot(rng) })]].concat();
        assert!(
            here.atomically(async |tx| Ok(map.insert_many(tx, &spoiled).await.is_err()))
                .await
                .unwrap()
        );
        let model = Model::from_iter(entries);
        for seed in 0..10 {
            there.atomically(async |tx| compare(tx, &map, &model, seed).await).await.unwrap();
        }
    })
    .await;
}

#[tokio::test]
async fn keys_that_ascend_from_many_tasks_are_paged_in_order() {
    let (tessel, _folder) = alone().await;
    let log = tessel.ordered_map(&Schema::new()).await.unwrap();
    append(&tessel, &log, 6000).await;
    let read = async |tx: &Tx| {
        let (mut keys, mut range) = (Vec::new(), Some(Range::all().reverse()));
        while let Some(rest) = range {
            let (page, bookmark) = log.range_page(tx, rest.clone()).await?;
            keys.extend(page.into_iter().map(|(key, _)| key));
            range = bookmark.map(|it| rest.resume(it));
        }
        Ok(keys)
    };
    assert!(tessel.atomically(read).await.unwrap().into_iter().eq((0..6000).rev()));
    assert!(tessel.snapshot(read).await.unwrap().into_iter().eq((0..6000).rev()));
}

#[tokio::test]
async fn a_range_has_no_phantoms() {
    on_one_host_and_two(async |here, there| {
        let seats = here.spread_ordered_map::<(u8, u32), ()>(&Schema::new()).await.unwrap();
        let book = async |guest: u32| {
            let body = async |tx: &Tx| {
                let is_free = seats.range(tx, Range::all().prefix((7,))).await?.len() < 5;
                Ok(is_free && seats.insert(tx, (7, guest), ()).await?.is_none())
            };
            [&here, &there][guest as usize % 2].atomically(body).await.unwrap()
        };
        assert_eq!(join_all((0..40).map(book)).await.into_iter().filter(|&it| it).count(), 5);
    })
    .await;
}

#[tokio::test]
async fn a_call_that_waits_on_a_range_is_rerun_only_for_that_range() {
    on_one_host_and_two(async |here, there| {
        let map = here.spread_ordered_map::<u32, u32>(&Schema::new()).await.unwrap();
        let insert = async |key, value| {
            there.atomically(async |tx| map.insert(tx, key, value).await).await.unwrap()
        };
        let runs = AtomicU32::new(0);
        let wait = here.atomically(async |tx| {
            let found = map.range(tx, Range::all().start(100).before(110)).await?;
            runs.fetch_add(1, Ordering::Relaxed);
            tx.check(found == [(105, 2)])
        });
        let write = async {
            for value in [1, 2] {
                eventually(async || runs.load(Ordering::Relaxed) >= value).await;
                // These split the leaves that the call has read.
                for key in (0..100).chain(110..300).filter(|key| key % 2 == value % 2) {
                    insert(key, 0).await;
                }
                assert_eq!(runs.load(Ordering::Relaxed), value);
                insert(105, value).await;
            }
        };
        tokio::join!(wait, write).0.unwrap();
        assert_eq!(runs.into_inner(), 3);
        parked(&here, 0).await;
    })
    .await;
}

#[tokio::test]
async fn what_cannot_be_sorted_is_refused_and_changes_nothing() {
    let (tessel, _folder) = alone().await;
    let map = tessel.ordered_map::<Dynamic, Dynamic>(&schema()).await.unwrap();
    let record = |sku: Dynamic, count: i64| {
        Dynamic::Map(vec![("sku".into(), sku), ("count".into(), count.into())])
    };
    let good = record(1.into(), 1);
    tessel.atomically(async |tx| map.insert(tx, Dynamic::from(1), &good).await).await.unwrap();
    for (key, value, cause) in [
        (good.clone(), good.clone(), "cannot sort by a record"),
        (map.erase().to_dynamic(), good.clone(), "cannot sort by a handle"),
        ("k".repeat(1000).into(), good.clone(), "at most 1000 bytes"),
        (1.into(), record(good.clone(), 1), "the index `sku`"),
        (1.into(), 7.into(), "no named fields"),
        (1.into(), record(2.into(), -1), "negative"),
    ] {
        let swallow =
            async |tx: &Tx| Ok(map.insert(tx, &key, &value).await.unwrap_err().to_string());
        let error = tessel.atomically(swallow).await.unwrap();
        assert!(error.contains(cause), "{error}");
        let found = tessel.atomically(async |tx| map.range(tx, Range::by("sku").prefix(1)).await);
        assert_eq!(found.await.unwrap(), [(1.into(), good.clone())]);
    }
    let unknown = tessel.atomically(async |tx| map.first(tx, Range::by("size")).await).await;
    assert!(unknown.unwrap_err().to_string().contains(r#"["expiry", "sku"]"#));
    for wrong in
        [schema().index("sku", &["a"]), schema().index("none", &[]), schema().counter("sku")]
    {
        assert!(matches!(tessel.ordered_map::<u8, u8>(&wrong).await, Err(Error::Invalid(_))));
    }
}
