//! Makes the calls of one of `on_postgres.py`'s workers in Rust, with that program's statements.
//!
//! Its argument is the plan, in JSON. It prints a line once it has connected, and begins when it is sent one. The end
//! of its input says that all orders have been placed. Last it prints its calls, and when it began.

mod customers;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use deadpool_postgres::{GenericClient, Manager, Pool};
use futures_util::future::try_join_all;
use futures_util::{TryStreamExt, stream};
use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::Mutex;
use tokio::time::sleep;
use tokio_postgres::types::ToSql;
use tokio_postgres::{NoTls, Row};

use self::customers::{Customers, Request, now};

#[derive(Deserialize)]
struct Plan {
    server: String,
    worker: u64,
    in_flight: usize,
    skus: u64,
    seed: u64,
    seconds: u64,
    rate: Option<f64>,
    poll_seconds: f64,
    sql: Statements,
}

#[derive(Deserialize)]
struct Statements {
    setting: String,
    insert: String,
    lines: String,
    take: String,
    store: String,
    ready: String,
    claim: String,
    pick: String,
}

/// The kind, the order's key, when it was due, was sent and ended, and each line's SKU, lot and units.
type Call = (&'static str, String, u64, u64, u64, Vec<i32>);

struct Worker {
    plan: Plan,
    pool: Pool,
    calls: RefCell<Vec<Call>>,
    polling: Mutex<()>,
    all_placed: Cell<bool>,
    is_drained: Cell<bool>,
}

/// Runs a statement, which each connection prepares once.
async fn run(
    db: &impl GenericClient,
    sql: &str,
    values: &[&(dyn ToSql + Sync)],
) -> Result<Option<Row>> {
    Ok(db.query_opt(&db.prepare_cached(sql).await?, values).await?)
}

impl Worker {
    async fn place(&self, Request { key, mut wanted }: Request, due: u64) -> Result<()> {
        let (sql, mut db) = (&self.plan.sql, self.pool.get().await?);
        let db = db.transaction().await?;
        let max_units: i32 = run(&db, &sql.setting, &[]).await?.context("no setting")?.get(0);
        let (kind, mut lines) = match run(&db, &sql.insert, &[&key]).await? {
            Some(_) => ("submit", Vec::new()),
            None => ("look", run(&db, &sql.lines, &[&key]).await?.context("no order")?.get(0)),
        };
        if kind == "submit" {
            // Rows are locked in the order of their SKUs, or else busy ones would deadlock.
            wanted.sort_unstable();
            for (sku, units) in wanted {
                ensure!(units <= max_units, "{key} asks for too many units");
                let lot = run(&db, &sql.take, &[&sku, &i64::from(units)]).await?;
                lines.extend([sku, lot.context("no lot")?.get(0), units]);
            }
            run(&db, &sql.store, &[&key, &lines]).await?;
        }
        let sent = now();
        db.commit().await?;
        self.calls.borrow_mut().push((kind, key, due, sent, now(), lines));
        Ok(())
    }

    /// With a rate the requests are a Poisson process. Without, `in_flight` are open at all times.
    async fn place_all(&self, began: u64) -> Result<()> {
        let Plan { skus, seed, worker, seconds, rate, in_flight, .. } = self.plan;
        let (customers, end) = (Customers::new(skus, seed, worker), began + seconds * 1_000_000);
        let requests = stream::unfold((customers, began), async |(mut customers, last)| {
            let due = rate.map_or_else(now, |rate| last + customers.gap(rate));
            if due > now() {
                sleep(Duration::from_micros(due.saturating_sub(now()))).await;
            }
            (due < end).then(|| (Ok((customers.request(), due)), (customers, due)))
        });
        let limit = rate.is_none().then_some(in_flight);
        requests.try_for_each_concurrent(limit, |(request, due)| self.place(request, due)).await
    }

    async fn pick_all(&self) -> Result<()> {
        while !self.is_drained.get() {
            let Some(job) = run(&self.pool.get().await?, &self.plan.sql.claim, &[]).await? else {
                self.wait_for_job().await?;
                continue;
            };
            let (id, key, claimed): (i64, String, _) = (job.get(0), job.get(1), now());
            run(&self.pool.get().await?, &self.plan.sql.pick, &[&id]).await?;
            let call = |kind, ended| (kind, key.clone(), claimed, claimed, ended, Vec::new());
            self.calls.borrow_mut().extend([call("claim", claimed), call("pick", now())]);
        }
        Ok(())
    }

    /// The turn to poll passes on before the claim commits, so that claims can overlap.
    async fn wait_for_job(&self) -> Result<()> {
        let _turn = self.polling.lock().await;
        while !self.is_drained.get() {
            let is_last = self.all_placed.get();
            if run(&self.pool.get().await?, &self.plan.sql.ready, &[]).await?.is_some() {
                break;
            }
            self.is_drained.set(is_last);
            sleep(Duration::from_secs_f64(self.plan.poll_seconds)).await;
        }
        Ok(())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let plan: Plan = serde_json::from_str(&std::env::args().nth(1).context("it needs a plan")?)?;
    let manager = Manager::new(plan.server.parse()?, NoTls);
    let pool = Pool::builder(manager).max_size(plan.in_flight).build()?;
    try_join_all((0..plan.in_flight).map(|_| pool.get())).await?;
    let (calls, polling, all_placed, is_drained) = Default::default();
    let worker = Worker { plan, pool, calls, polling, all_placed, is_drained };

    let mut input = BufReader::new(tokio::io::stdin()).lines();
    println!("ready");
    input.next_line().await?;
    let began = now();
    if worker.plan.worker.is_multiple_of(2) {
        worker.place_all(began).await?;
    } else {
        let await_end = async { Ok(input.next_line().await.map(|_| worker.all_placed.set(true))?) };
        let pickers = try_join_all((0..worker.plan.in_flight).map(|_| worker.pick_all()));
        tokio::try_join!(await_end, pickers)?;
    }
    println!("{}", serde_json::to_string(&(worker.calls, began))?);
    Ok(())
}
