//! The bodies of `dispatch --classic`. Each looks at what it takes or updates.

use tessel::{Attempt, Error, Lease, Tx};

use super::bodies::{Bodies, Picked, Warehouse};
use super::queue::{Job, OVERFLOW, Queue, RUSH, Taken};
use crate::record::{Bin, Change, JobOrder, Outcome, QueueId};

pub struct Classic(pub Warehouse);

impl Bodies for Classic {
    type Claimed = Taken;
    const CLAIMS_STAND: bool = false;

    fn warehouse(&self) -> &Warehouse {
        &self.0
    }

    async fn submit(&self, tx: &Tx, to: QueueId, job: &Job) -> Attempt<()> {
        let mut job = job.clone();
        if self.0.has_orders {
            let host = self.0.host_id(job.host_or(to.host));
            job.order = Some(tx.on(host).var(JobOrder { job: job.serial, picks: 0 })?);
        }
        self.0.queue(to).put(tx, to, job).await
    }

    async fn claim(&self, tx: &Tx) -> Attempt<Taken> {
        let Warehouse { ref hand, has_rush, .. } = self.0;
        let own = self.0.queue(self.0.own);
        let overflow = self.0.queue(QueueId { index: OVERFLOW, ..self.0.own });
        if let Queue::Plain(jobs) = own {
            // A plain variable is read before it is written. Reading both at once takes one round
            // trip.
            tokio::try_join!(hand.read(tx), jobs.read(tx))?;
        }
        let routine = async |tx: &Tx| {
            tx.or_else(async |tx| own.take(tx).await, async |tx| overflow.take(tx).await).await
        };
        let rush = async |tx: &Tx| self.0.queue(RUSH).take(tx).await;
        let taken = if has_rush { tx.or_else(rush, routine).await? } else { routine(tx).await? };
        // With leases, the lease records the claimed job, so the worker's own variable need not.
        if taken.lease.is_none() {
            hand.write(tx, Some(taken.job.clone()))?;
        }
        Ok(taken)
    }

    fn taken(claimed: Taken) -> tessel::Result<Taken> {
        Ok(claimed)
    }

    async fn pick(&self, tx: &Tx) -> Attempt<Option<Picked>> {
        let Some(job) = self.0.hand.read(tx).await? else { return Ok(None) };
        self.0.hand.write(tx, None)?;
        self.carry_out(tx, job).await.map(Some)
    }

    async fn finish(&self, tx: &Tx, job: &Job, lease: &Lease) -> Attempt<Option<Picked>> {
        match tx.catch(async |tx| lease.finish(tx).await).await? {
            Ok(()) => self.carry_out(tx, job.clone()).await.map(Some),
            Err(Error::LeaseLost) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    async fn change(&self, tx: &Tx, changes: &[Change]) -> Attempt<Outcome> {
        self.0.bins.try_change(tx, changes).await
    }

    async fn look(&self, tx: &Tx, bins: &[Bin]) -> Attempt<Vec<i64>> {
        self.0.bins.read(tx, bins).await
    }
}

impl Classic {
    async fn carry_out(&self, tx: &Tx, job: Job) -> Attempt<Picked> {
        job.room_of.into_iter().try_for_each(|queue| self.0.queue(queue).free_room(tx))?;
        let outcome = self.change(tx, &job.changes(self.0.own.host)).await?;
        let Some(variable) = &job.order else { return Ok(Picked { job, outcome, order: None }) };
        let order = variable.read(tx).await?;
        variable.write(tx, JobOrder { picks: order.picks + 1, ..order })?;
        Ok(Picked { job, outcome, order: Some(order) })
    }
}
