//! Compares the rates of a hash map and an ordered map, and checks what each then holds.
//!
//! Usage: `map_rates scattered|ascending CONNECTIONS TASKS_EACH SECONDS ADDRESS...`, with an address for each node.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use tessel::{Attempt, Range, Result, Schema, TOrderedMap, TSpreadMap, Tessel, Tx};

/// How many entries a map has before it is timed.
const PRELOADED: u64 = 200_000;

#[derive(Serialize, Deserialize)]
struct Bin {
    sku: String,
    expires: u64,
    count: u64,
}

impl Bin {
    fn new(key: u64) -> Self {
        Self { sku: format!("sku-{key}"), expires: scattered(key) % 100_000, count: key }
    }
}

#[derive(Clone)]
enum Map {
    Hashed(TSpreadMap<u64, Bin>),
    Ordered(TOrderedMap<u64, Bin>),
}

impl Map {
    async fn insert(&self, tx: &Tx, key: u64) -> Attempt<()> {
        let bin = Bin::new(key);
        let old = match self {
            Self::Hashed(map) => map.insert(tx, key, bin).await?,
            Self::Ordered(map) => map.insert(tx, key, bin).await?,
        };
        assert!(old.is_none());
        Ok(())
    }

    async fn get(&self, tx: &Tx, key: u64) -> Attempt<()> {
        let bin = match self {
            Self::Hashed(map) => map.get(tx, key).await?,
            Self::Ordered(map) => map.get(tx, key).await?,
        };
        assert_eq!(bin.map(|it| it.count), Some(key));
        Ok(())
    }

    /// An ordered map's entries are counted through its trees.
    async fn count(&self, snapshot: &Tx) -> Attempt<u64> {
        let map = match self {
            Self::Hashed(map) => return map.len(snapshot).await,
            Self::Ordered(map) => map,
        };
        let (mut count, mut rest) = (0, Some(Range::all().limit(20_000)));
        while let Some(range) = rest {
            let (page, bookmark) = map.range_page(snapshot, range.clone()).await?;
            (count, rest) = (count + page.len() as u64, bookmark.map(|it| range.resume(it)));
        }
        Ok(count)
    }
}

fn scattered(number: u64) -> u64 {
    let mixed = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

/// Has each task make calls for `span`. Returns how many there were.
async fn time(
    tasks: &[Tessel],
    span: Duration,
    map: &Map,
    key: fn(u64) -> u64,
    gets: bool,
) -> Result<u64> {
    let (began, counts) = (Instant::now(), Arc::new([0, 0].map(AtomicU64::new)));
    let task = |tessel: &Tessel| {
        let (tessel, map, counts) = (tessel.clone(), map.clone(), counts.clone());
        tokio::spawn(async move {
            while began.elapsed() < span {
                let (number, map) = (counts[0].fetch_add(1, Relaxed), map.clone());
                let body = async move |tx: &Tx| {
                    match gets {
                        true => map.get(tx, key(scattered(number) % PRELOADED)).await?,
                        false => map.insert(tx, key(PRELOADED + number)).await?,
                    }
                    Ok(tx.attempt())
                };
                counts[1].fetch_add(tessel.atomically(body).await?.into(), Relaxed);
            }
            Ok(())
        })
    };
    try_join_all(tasks.iter().map(task))
        .await
        .expect("a check failed")
        .into_iter()
        .collect::<Result<()>>()?;
    let [calls, attempts] = counts.each_ref().map(|count| count.load(Relaxed));
    let (rate, each) =
        (calls as f64 / began.elapsed().as_secs_f64(), attempts as f64 / calls as f64);
    print!("{rate:>8.0} {}/s, {each:.2} attempts each", if gets { "gets" } else { "inserts" });
    Ok(calls)
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [order, connections, each, seconds, addresses @ ..] = &arguments[..] else {
        return Err(
            "usage: map_rates scattered|ascending CONNECTIONS TASKS_EACH SECONDS ADDRESS...".into(),
        );
    };
    let (mut tasks, span) = (Vec::new(), Duration::from_secs(seconds.parse()?));
    for address in addresses.iter().cycle().take(connections.parse()?) {
        tasks.extend(vec![Tessel::connect(address.clone()).await?; each.parse()?]);
    }
    let tessel = tasks.first().ok_or("there is no task")?;
    let key = if order == "ascending" { |number| number } else { scattered };
    let indexed = Schema::new().index("expiry", &["expires"]);
    for (name, map) in [
        ("hash", Map::Hashed(tessel.spread_map().await?)),
        ("ordered", Map::Ordered(tessel.spread_ordered_map(&Schema::new()).await?)),
        ("indexed", Map::Ordered(tessel.spread_ordered_map(&indexed).await?)),
    ] {
        let entries = (0..PRELOADED).map(key).map(|key| (key, Bin::new(key)));
        match &map {
            Map::Hashed(map) => tessel.load(map, entries, drop).await?,
            Map::Ordered(map) => tessel.load(map, entries, drop).await?,
        };
        print!("{order} keys, {name:>7} map:");
        let inserted = time(&tasks, span, &map, key, false).await?;
        time(&tasks, span, &map, key, true).await?;
        println!();
        assert_eq!(tessel.snapshot(async |s| map.count(s).await).await?, PRELOADED + inserted);
    }
    Ok(())
}
