//! With `--real`, each job holds a handle on its **order**: a variable that its submit creates and
//! its pick completes. Nothing else need keep the variable from being reclaimed in between.
//!
//! Every pick must find its own job's order, not yet complete. Only a sample of the orders is read
//! again afterwards, since to keep them all would spare the cluster the work of reclaiming them.

use std::cell::{Cell, RefCell};

use anyhow::Result;
use tessel::{TVar, Tx};

use super::bodies::Picked;
use crate::record::{JobOrder, OrderSeen, Record, Serial};
use crate::report::Check;
use crate::worker::Worker;

/// The orders of a worker's first, second, fourth, eighth pick, and so on.
#[derive(Default)]
pub struct Sample {
    picks: Cell<u64>,
    kept: RefCell<Vec<(Serial, TVar<JobOrder>)>>,
}

impl Sample {
    pub fn record_pick(&self, worker: &Worker, Picked { job, order, .. }: &Picked) {
        let expected = JobOrder { job: job.serial, picks: 0 };
        worker.record(Record::OrderSeen(OrderSeen { expected, found: *order }));
        self.picks.update(|picks| picks + 1);
        if self.picks.get().is_power_of_two() {
            self.kept.borrow_mut().extend(job.order.clone().map(|order| (job.serial, order)));
        }
    }

    pub async fn read_back(&self, worker: &Worker) -> Result<()> {
        let (jobs, orders): (Vec<_>, Vec<_>) = self.kept.take().into_iter().unzip();
        if orders.is_empty() {
            return Ok(());
        }
        let found = worker.tessel.atomically(async |tx: &Tx| tx.read_many(&orders).await).await?;
        for (job, found) in jobs.into_iter().zip(found) {
            let expected = JobOrder { job, picks: 1 };
            worker.record(Record::OrderSeen(OrderSeen { expected, found: Some(found) }));
        }
        Ok(())
    }
}

/// The controller's ledger of the orders that were not as they should have been.
#[derive(Default)]
pub struct Orders {
    wrong: Vec<OrderSeen>,
}

impl Orders {
    pub fn enter(&mut self, seen: OrderSeen) {
        self.wrong.extend((seen.found != Some(seen.expected)).then_some(seen));
    }

    pub fn check(&self) -> Check {
        let fault = |OrderSeen { expected: JobOrder { job, picks }, found }: &OrderSeen| {
            format!("after {picks} picks, the order of job {job} was {found:?}")
        };
        let claim = "each job's order was open until its pick, which completed it";
        Check::none_of(claim, self.wrong.iter().map(fault))
    }
}

#[test]
fn an_order_that_is_missing_mixed_up_or_not_completed_once_is_a_fault() {
    let order = |count, picks| JobOrder { job: Serial { worker: 0, count }, picks };
    let passes = |expected, found| {
        let mut orders = Orders::default();
        orders.enter(OrderSeen { expected, found });
        orders.check().ok()
    };
    assert!(passes(order(1, 0), Some(order(1, 0))) && passes(order(1, 1), Some(order(1, 1))));
    assert!(!passes(order(1, 0), None), "the job has no order");
    assert!(!passes(order(1, 0), Some(order(2, 0))), "it is another job's");
    assert!(!passes(order(1, 0), Some(order(1, 1))), "it was complete before its pick");
    assert!(!passes(order(1, 1), Some(order(1, 0))), "the pick's write was lost");
}
