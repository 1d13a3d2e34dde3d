//! The data in every release's stored cluster: a variable of each kind that the release has.
//!
//! What a release has stored can never change. So a new kind gets a new pair of functions here.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use tessel::*;

/// Its fields are not in order, so the builds before 0.2 hashed it differently.
#[derive(Serialize, Deserialize)]
struct Bin {
    row: u32,
    aisle: String,
}

fn bin(row: u32) -> Bin {
    Bin { row, aisle: "north".into() }
}

type Hall = (
    (TArray<TVar<String>>, TArray<TCounter>, TMap<Bin, TVar<i64>>),
    (TBag<u32>, TQueue<TCounter>),
    (TMVar<String>, TMVar<String>, TSem, TChan<f64>),
);

/// Commit c7ac247's library ran this very function to make the data of release 0.1.
pub async fn stock_0_1(tessel: &Tessel) -> Result<()> {
    let body = async |tx: &Tx| {
        let on = |host| tx.on(HostId(host));
        let (labels, counts) =
            (on(1).array(1000, String::from("blank"))?, on(2).counters(5000, 3)?);
        labels.at(700)?.write(tx, String::from("péché"))?;
        counts.at(4999)?.add(tx, 39)?;
        let (bins, bag, queue) = (on(3).tmap()?, on(1).bag()?, on(2).bounded_queue(3)?);
        for row in 1..=3 {
            bins.insert(tx, bin(row), on(row).var(i64::from(row) * 100)?).await?;
            bag.put(tx, row)?;
            queue.push(tx, on(4 - row).counter(row.into())?).await?;
        }
        let (full, empty, chan) = (tx.mvar(Some("key".into()))?, tx.mvar(None)?, on(3).chan()?);
        chan.write(tx, 0.1).await?;
        chan.write(tx, f64::INFINITY).await?;
        let hall: Hall = ((labels, counts, bins), (bag, queue), (full, empty, tx.sem(2)?, chan));
        tx.register("hall", &tx.var(hall.clone())?).await?;
        Ok(hall)
    };
    let ((_, _, bins), ..) = tessel.atomically(body).await?;
    tessel.atomically(async |tx| bins.remove(tx, bin(2)).await).await.map(drop)
}

/// Reads everything, and takes what can be taken.
pub async fn audit_0_1(tessel: &Tessel) -> Result<()> {
    let body = async |tx: &Tx| {
        let hall = tx.lookup::<TVar<Hall>>("hall").await?.read(tx).await?;
        let ((labels, counts, bins), (bag, queue), (full, empty, sem, chan)) = hall;
        assert_eq!(tx.read_many([&labels.at(0)?, &labels.at(700)?]).await?, ["blank", "péché"]);
        assert_eq!((counts.at(0)?.get(tx).await?, counts.at(4999)?.get(tx).await?), (3, 42));
        assert!(bins.len(tx).await? == 2 && bins.get(tx, bin(2)).await?.is_none());
        assert_eq!(bins.get(tx, bin(3)).await?.unwrap().read(tx).await?, 300);
        assert_eq!((bag.len(tx).await?, queue.len(tx).await?, queue.capacity()), (3, 3, Some(3)));
        let mut sum = 0;
        for row in 1..=3 {
            sum += bag.take(tx).await?;
            assert_eq!(queue.pop(tx).await?.get(tx).await?, row);
        }
        assert_eq!((sum, sem.available(tx).await?), (6, 2));
        assert!(full.take(tx).await? == "key" && empty.is_empty(tx).await?);
        assert_eq!([chan.read(tx).await?, chan.read(tx).await?], [0.1, f64::INFINITY]);
        Ok(())
    };
    tessel.atomically(body).await
}

type Annex = (TBoundedBag<Bytes>, [TTimer; 2], TWorkQueue<String>, TSpreadMap<u32, f32>);

pub fn far_future() -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(10_000_000_000)
}

pub async fn stock_0_2(tessel: &Tessel) -> Result<()> {
    let body = async |tx: &Tx| {
        let (bag, timers) = (tx.bounded_bag(2)?, [tx.timer()?, tx.timer()?]);
        bag.put(tx, Bytes::from([0, 255])).await?;
        timers[0].arm(tx, &bag, Bytes::from([7]), far_future())?;
        let jobs = tx.on(HostId(2)).work_queue(3)?;
        jobs.put(tx, String::from("sweep"))?;
        let weights = tx.spread_map(&[1, 2, 3].map(HostId))?;
        for key in 0..10 {
            weights.insert(tx, key, key as f32 / 3.0).await?;
        }
        tx.register("annex", &tx.var::<Annex>((bag, timers, jobs, weights))?).await
    };
    tessel.atomically(body).await
}

pub async fn audit_0_2(tessel: &Tessel) -> Result<()> {
    let body = async |tx: &Tx| {
        let annex = tx.lookup::<TVar<Annex>>("annex").await?.read(tx).await?;
        let (bag, [armed, idle], jobs, weights) = annex;
        assert_eq!((bag.take(tx).await?, bag.capacity()), (Bytes::from([0, 255]), 2));
        assert_eq!([armed.due(tx).await?, idle.due(tx).await?], [Some(far_future()), None]);
        armed.reschedule(tx, Duration::ZERO).await?;
        let claim = jobs.claim(tx, Duration::from_secs(3600)).await?;
        assert_eq!((claim.job.ok(), claim.tries), (Some("sweep".into()), 1));
        assert_eq!((weights.len(tx).await?, weights.get(tx, 7).await?), (10, Some(7.0 / 3.0)));
        Ok(bag)
    };
    let bag = tessel.atomically(body).await?;
    assert_eq!(tessel.atomically(async |tx| bag.take(tx).await).await?, [7]);
    Ok(())
}
