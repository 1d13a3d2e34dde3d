//! Compares the rates of writes to ordered maps with various indexes, times a range of each index, and checks what it has.
//!
//! Usage: `index_rates LOADS RECORDS CONNECTIONS TASKS_EACH SECONDS ADDRESS...`, with an address for each node.
//! `LOADS` has some of `customer`, `state`, `scattered`, `backlog` and `updated`, between commas.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use tessel::{Range, Result, Schema, TOrderedMap, Tessel, Tx};

/// How many later orders begin before an order of the backlog is finished.
const BACKLOG: u64 = 3000;

type Orders = TOrderedMap<u64, Order>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Order {
    state: String,
    customer: u64,
    updated: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Load {
    /// Each order goes through three states, and the index is on its customer, which does not change.
    Customer,
    /// The same, with the index on its state.
    State,
    /// The same again, with keys in no order.
    Scattered,
    /// Each order waits in its first state behind many others.
    Backlog,
    /// Orders are changed at random, and the index is on the time of the last change.
    Updated,
}

impl Load {
    fn field(self) -> &'static str {
        match self {
            Self::Customer => "customer",
            Self::Updated => "updated",
            _ => "state",
        }
    }

    fn key(self, number: u64) -> u64 {
        if self == Self::Scattered { scattered(number) >> 1 } else { number }
    }

    /// The orders that one job writes, in turn, and their new states.
    fn writes(self, number: u64, records: u64) -> Vec<(u64, &'static str)> {
        match self {
            Self::Backlog => vec![(number, "held"), (number.saturating_sub(BACKLOG), "done")],
            Self::Updated => vec![(scattered(number) % records, "done")],
            _ => ["held", "paying", "done"].map(|state| (self.key(number), state)).into(),
        }
    }
}

fn scattered(number: u64) -> u64 {
    let mixed = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 31).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

fn order(key: u64, state: &str, updated: u64) -> Order {
    Order { state: state.into(), customer: scattered(key) % 20_000, updated }
}

async fn write(
    tasks: &[Tessel],
    span: Duration,
    map: &Orders,
    load: Load,
    records: u64,
) -> Result<()> {
    let (began, next) = (Instant::now(), Arc::new(AtomicU64::new(records)));
    let task = |tessel: &Tessel| {
        let (tessel, map, next) = (tessel.clone(), map.clone(), next.clone());
        tokio::spawn(async move {
            let mut calls = Vec::new();
            while began.elapsed() < span {
                let number = next.fetch_add(1, Relaxed);
                for (key, state) in load.writes(number, records) {
                    let (map, asked) = (map.clone(), Instant::now());
                    let body = async move |tx: &Tx| {
                        map.insert(tx, key, order(key, state, number)).await?;
                        Ok(tx.attempt())
                    };
                    let attempts = tessel.atomically(body).await?;
                    calls.push((asked.elapsed(), attempts));
                }
            }
            Ok(calls)
        })
    };
    let ended = try_join_all(tasks.iter().map(task)).await.expect("a task panicked");
    let mut calls = ended.into_iter().collect::<Result<Vec<_>>>()?.concat();
    let rate = calls.len() as f64 / began.elapsed().as_secs_f64();
    let each = calls.iter().map(|it| f64::from(it.1)).sum::<f64>() / calls.len() as f64;
    calls.sort();
    let p99 = calls[calls.len() * 99 / 100].0;
    print!("{rate:>7.0} writes/s, {each:.2} attempts each, p99 {p99:>7.1?}");
    Ok(())
}

/// Times the ten last entries of the index, and checks that it has each record once and in order.
async fn read(tessel: &Tessel, map: &Orders, load: Load) -> Result<()> {
    let mut times = Vec::new();
    for _ in 0..51 {
        let (began, last) = (Instant::now(), Range::by("by").reverse().limit(10));
        tessel.atomically(async |tx| map.range(tx, last.clone()).await).await?;
        times.push(began.elapsed());
    }
    times.sort();
    println!("; then a range of ten takes {:.1?}", times[25]);
    let indexed = tessel.snapshot(async |s| map.range(s, Range::by("by")).await).await?;
    let mut all = tessel.snapshot(async |s| map.entries(s).await).await?;
    match load.field() {
        "customer" => all.sort_by_key(|it| it.1.customer),
        "updated" => all.sort_by_key(|it| it.1.updated),
        _ => all.sort_by_key(|it| it.1.state.clone()),
    }
    assert!(indexed == all, "the index differs from the records");
    Ok(())
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [loads, records, connections, each, seconds, addresses @ ..] = &arguments[..] else {
        return Err(
            "usage: index_rates LOADS RECORDS CONNECTIONS TASKS_EACH SECONDS ADDRESS...".into()
        );
    };
    let (mut tasks, records) = (Vec::new(), records.parse()?);
    for address in addresses.iter().cycle().take(connections.parse()?) {
        tasks.extend(vec![Tessel::connect(address.clone()).await?; each.parse()?]);
    }
    let tessel = tasks.first().ok_or("there is no task")?;
    for name in loads.split(',') {
        let load = match name {
            "customer" => Load::Customer,
            "state" => Load::State,
            "scattered" => Load::Scattered,
            "backlog" => Load::Backlog,
            "updated" => Load::Updated,
            _ => return Err(format!("there is no load called {name}").into()),
        };
        let map = tessel.ordered_map(&Schema::new().index("by", &[load.field()])).await?;
        let record = |number| {
            let waits = load == Load::Backlog && number + BACKLOG >= records;
            (load.key(number), order(number, if waits { "held" } else { "done" }, number))
        };
        tessel.load(&map, (0..records).map(record), drop).await?;
        print!("{name:>9}:");
        write(&tasks, Duration::from_secs(seconds.parse()?), &map, load, records).await?;
        read(tessel, &map, load).await?;
    }
    Ok(())
}
