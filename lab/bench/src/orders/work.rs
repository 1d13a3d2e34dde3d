//! A worker of `tessel bench orders`. Even-numbered workers place orders, and the others pick them.

use std::cell::RefCell;

use anyhow::Result;
use futures_util::future::{try_join, try_join_all};
use rand::Rng;
use serde::{Deserialize, Serialize};
use tessel::Claim;

use super::catalogue::Catalogue;
use super::python;
use super::shop::{MAX_UNITS, Request, Shop};
use crate::clock::{Micros, now};
use crate::record::{Operation, Outcome};
use crate::warehouse::{Picker, Shape, Skew};
use crate::worker::Worker;

pub const MAX_LINES: u32 = 8;
/// One request in this many repeats its worker's last, which may still be open.
const REPEAT_EVERY: u32 = 50;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Work {
    pub shop: [String; 4],
    pub catalogue: Catalogue,
    pub in_flight: u32,
    /// Whether a range asks only for the days on which its lots expire.
    pub only: bool,
    /// The interpreter that makes the calls, if Rust does not.
    pub python: Option<String>,
    /// The address of each host's home.
    pub addresses: Vec<String>,
}

impl Work {
    pub async fn run(&self, worker: &Worker) -> Result<()> {
        if let Some(interpreter) = &self.python {
            return python::run(interpreter, self, worker).await;
        }
        let shop = Shop::import(&worker.tessel, &self.shop).await?;
        if !worker.number.is_multiple_of(2) {
            let pickers = try_join_all((0..self.in_flight).map(|_| pick_all(worker, &shop)));
            return try_join(pickers, worker.rounds(async |_| Ok(()))).await.map(drop);
        }
        let workers = worker.configuration().workers;
        let share = f64::from(workers) / f64::from(workers.div_ceil(2));
        let last = RefCell::new(None);
        let order = |due| {
            place(worker, (&shop, self.only), self.request(worker, &mut last.borrow_mut()), due)
        };
        worker
            .rounds(async |round| worker.offer_many(round, share, self.in_flight, order).await)
            .await
    }

    fn request(&self, worker: &Worker, last: &mut Option<Request>) -> Request {
        let Catalogue { skus, seed } = self.catalogue;
        let picker =
            Picker { shape: Shape { bins: skus.into(), hosts: 1 }, skew: Skew::Global, seed };
        worker.draw(|rng| {
            if !rng.random_ratio(1, REPEAT_EVERY) {
                *last = None;
            }
            let fresh = || {
                let skus = picker.bins(rng.random_range(1..=MAX_LINES) as usize, rng);
                let wanted = skus.iter().map(|sku| (sku.index, rng.random_range(1..=MAX_UNITS)));
                Request { id: worker.serial(), wanted: wanted.collect() }
            };
            last.get_or_insert_with(fresh).clone()
        })
    }
}

async fn place(
    worker: &Worker,
    (shop, only): (&Shop, bool),
    request: Request,
    due: Micros,
) -> Result<()> {
    let (answer, timing) =
        worker.call(due, async |tx| shop.place(tx, &request, only).await).await?;
    let outcome = answer.is_some().then_some(Outcome::Done);
    let operation = match answer {
        Some((lines, true)) => Operation::Order(request.id, lines),
        Some((lines, false)) => Operation::OrderAgain(request.id, lines),
        None => Operation::Order(request.id, Vec::new()),
    };
    worker.record_call(operation, outcome, timing);
    Ok(())
}

/// Claims and picks one job after another, until the run stops.
async fn pick_all(worker: &Worker, shop: &Shop) -> Result<()> {
    while let (Some(Claim { job, lease, .. }), timing) =
        worker.call(now(), async |tx| shop.claim(tx).await).await?
    {
        let id = job.map_err(|undecodable| undecodable.0)?;
        worker.record_call(Operation::Claim(id, 0), Some(Outcome::Done), timing);
        let (picked, timing) =
            worker.call(now(), async |tx| shop.pick(tx, id, &lease).await).await?;
        worker.record_call(Operation::Pick(id, Vec::new()), picked.map(|()| Outcome::Done), timing);
    }
    Ok(())
}
