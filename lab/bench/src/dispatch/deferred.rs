//! The default bodies of `dispatch`. A claim leaves the choice of its job to the host.

use tessel::{Attempt, Claim, Later, Lease, Source, Tx};

use super::bodies::{Bodies, Picked, Warehouse};
use super::classic::Classic;
use super::queue::{Job, LEASE, OVERFLOW, Queue, RUSH, Taken};
use crate::record::{Bin, Change, Outcome, QueueId};

/// It is not for `--plain`, whose queues are plain variables.
pub struct Deferred(pub Classic);

pub enum Claimed {
    InHand(Later<Job>),
    Leased(Later<Claim<Job>>),
}

impl Bodies for Deferred {
    type Claimed = Claimed;
    const CLAIMS_STAND: bool = true;

    fn warehouse(&self) -> &Warehouse {
        self.0.warehouse()
    }

    async fn submit(&self, tx: &Tx, to: QueueId, job: &Job) -> Attempt<()> {
        self.0.submit(tx, to, job).await
    }

    async fn claim(&self, tx: &Tx) -> Attempt<Claimed> {
        let warehouse @ &Warehouse { own, ref hand, has_rush, .. } = self.warehouse();
        let first = if has_rush { RUSH } else { own };
        let queues = [first, own, QueueId { index: OVERFLOW, ..own }].map(|id| warehouse.queue(id));
        let skipped = usize::from(!has_rush);
        if let [Queue::Leased(rush, _), Queue::Leased(own, _), Queue::Leased(overflow, _)] = queues
        {
            return tx
                .claim_later(&[rush, own, overflow][skipped..], LEASE)
                .await
                .map(Claimed::Leased);
        }
        let job = tx.take_later(&queues.map(source)[skipped..]).await?;
        hand.write_result(tx, &job).await?;
        Ok(Claimed::InHand(job))
    }

    fn taken(claimed: Claimed) -> tessel::Result<Taken> {
        Ok(match claimed {
            Claimed::InHand(job) => {
                Taken { job: job.get().expect("an item is a job"), lease: None, tries: 1 }
            }
            Claimed::Leased(claim) => {
                let Claim { job, tries, lease } = claim.get().expect("the claim has committed");
                Taken { job: job.map_err(|undecodable| undecodable.0)?, lease: Some(lease), tries }
            }
        })
    }

    async fn pick(&self, tx: &Tx) -> Attempt<Option<Picked>> {
        self.0.pick(tx).await
    }

    async fn finish(&self, tx: &Tx, job: &Job, lease: &Lease) -> Attempt<Option<Picked>> {
        self.0.finish(tx, job, lease).await
    }

    async fn change(&self, tx: &Tx, changes: &[Change]) -> Attempt<Outcome> {
        self.0.change(tx, changes).await
    }

    async fn look(&self, tx: &Tx, bins: &[Bin]) -> Attempt<Vec<i64>> {
        self.0.look(tx, bins).await
    }
}

fn source(queue: &Queue) -> &dyn Source<Job> {
    match queue {
        Queue::Bag(jobs) => jobs,
        Queue::Ordered(jobs) => jobs,
        Queue::Plain(_) | Queue::Leased(..) => unreachable!("those are claimed in other ways"),
    }
}
