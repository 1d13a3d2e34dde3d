//! The order service's data and its bodies, written as the guide teaches.
//!
//! `python/on_tessel.py` has the same bodies, so change both.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessel::{
    Attempt, Claim, Lease, Range, Schema, TCopied, TOrderedMap, TSpreadMap, TWorkQueue, Tessel, Tx,
};

use super::catalogue::{Catalogue, START};
use crate::record::{Line, Serial};
use crate::testbed::Testbed;

/// The setting: the most units that a line may have. No order asks for more.
pub const MAX_UNITS: i64 = 5;
/// No lease runs out during a run.
const LEASE: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lot {
    /// A day's number.
    pub expires: u32,
    pub count: i64,
}

#[derive(Serialize, Deserialize)]
struct Expiry {
    expires: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub lines: Vec<Line>,
    /// How many times a picker has marked it.
    pub picks: u32,
}

/// What a customer sends.
#[derive(Clone, Debug)]
pub struct Request {
    pub id: Serial,
    /// Each line's SKU and units.
    pub wanted: Vec<(u32, i64)>,
}

/// An order's idempotency key.
pub fn key_of(id: Serial) -> String {
    format!("order-{}-{}", id.worker, id.count)
}

pub struct Shop {
    max_units: TCopied<i64>,
    /// By SKU and lot.
    pub lots: TOrderedMap<(u32, u32), Lot>,
    pub orders: TSpreadMap<String, Order>,
    pub jobs: TWorkQueue<Serial>,
}

impl Shop {
    /// Stores the order and takes its stock, unless its key is taken. Returns the order's lines, and
    /// whether it is new.
    pub async fn place(
        &self,
        tx: &Tx,
        request: &Request,
        only: bool,
    ) -> Attempt<(Vec<Line>, bool)> {
        let max_units = self.max_units.read(tx).await?;
        let key = key_of(request.id);
        if let Some(order) = self.orders.get(tx, &key).await? {
            return Ok((order.lines, false));
        }
        let mut lines = Vec::new();
        for &(sku, units) in &request.wanted {
            tx.check(units <= max_units)?;
            let range = Range::all().prefix((sku,));
            let first = if only {
                let lots = self.lots.only::<Expiry>(&["expires"]).range(tx, range).await?;
                lots.iter().min_by_key(|(_, lot)| lot.expires).map(|it| it.0)
            } else {
                let lots = self.lots.range(tx, range).await?;
                lots.iter().min_by_key(|(_, lot)| lot.expires).map(|it| it.0)
            };
            let (_, lot) = first.ok_or_else(|| anyhow::anyhow!("SKU {sku} has no lots"))?;
            self.lots.take(tx, (sku, lot), "count", units).await?;
            lines.push(Line { sku, lot, units });
        }
        self.orders.insert(tx, &key, Order { lines: lines.clone(), picks: 0 }).await?;
        self.jobs.put(tx, request.id)?;
        Ok((lines, true))
    }

    pub async fn claim(&self, tx: &Tx) -> Attempt<Claim<Serial>> {
        self.jobs.claim(tx, LEASE).await
    }

    /// Finishes an order's job, and marks the order.
    pub async fn pick(&self, tx: &Tx, id: Serial, lease: &Lease) -> Attempt<()> {
        lease.finish(tx).await?;
        let key = key_of(id);
        let order = self.orders.get(tx, &key).await?;
        let order = order.ok_or_else(|| anyhow::anyhow!("{key} has a job, but is not stored"))?;
        self.orders.insert(tx, &key, Order { picks: order.picks + 1, ..order }).await?;
        Ok(())
    }

    pub async fn create(
        tessel: &Tessel,
        catalogue: Catalogue,
        partition: bool,
    ) -> anyhow::Result<Self> {
        let schema = Schema::new().counter("count").partition_by(partition.into());
        let lots = tessel.spread_ordered_map(&schema).await?;
        let entries = catalogue.lots().map(|(key, expires)| (key, Lot { expires, count: START }));
        tessel.load(&lots, entries, |_| {}).await?;
        Ok(Self {
            max_units: tessel.copied(MAX_UNITS).await?,
            lots,
            orders: tessel.spread_map().await?,
            jobs: tessel.work_queue(1).await?,
        })
    }

    /// What another process needs to [`import`](Self::import) it.
    pub async fn export(&self, testbed: &Testbed) -> anyhow::Result<[String; 4]> {
        Ok([
            testbed.export(&self.max_units).await?,
            testbed.export(&self.lots).await?,
            testbed.export(&self.orders).await?,
            testbed.export(&self.jobs).await?,
        ])
    }

    pub async fn import(
        tessel: &Tessel,
        [max_units, lots, orders, jobs]: &[String; 4],
    ) -> anyhow::Result<Self> {
        Ok(Self {
            max_units: tessel.import(max_units).await?,
            lots: tessel.import(lots).await?,
            orders: tessel.import(orders).await?,
            jobs: tessel.import(jobs).await?,
        })
    }
}
