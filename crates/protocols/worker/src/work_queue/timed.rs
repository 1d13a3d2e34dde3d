//! Leases as format 0.2 has them.
//!
//! A claim took a plain item, and created a timer that will put it back. That timer is the lease: it is
//! held for exactly as long as the timer is armed. Finishing empties the timer in the worker's own
//! transaction, and so conflicts with the firing. A lease like this works on after the upgrade.

use tessel_wire::jobs::{Ending, Job, Listed, bag_of, root_of};
use tessel_wire::{Delivery, Schedule, Span, VarId};

use super::WorkQueue;
use crate::{Error, Stop, Tx, rules};

/// Takes a step with the lease that is `timer`.
pub(super) async fn end(tx: &Tx, timer: VarId, ending: Ending<'_>) -> Result<(), Stop> {
    let Some(delivery) = tx.pending(timer).await? else {
        let is_waived = ending == Ending::Finish && !rules::FinishNeedsLease.kept();
        return if is_waived { Ok(()) } else { Err(Error::LeaseLost.into()) };
    };
    match ending {
        Ending::Finish => {}
        Ending::Extend(duration) => {
            let schedule = Schedule::Unstarted(Span::Lease, duration);
            return tx.arm(timer, &Delivery { schedule, ..delivery });
        }
        Ending::PutOff(_) | Ending::Fail { .. } => {
            give_record(tx, timer, &delivery, ending).await?
        }
    }
    tx.cancel(timer).await.map(drop)
}

/// Gives the job in a lease's timer the record that it has after `ending`. It keeps its id.
async fn give_record(
    tx: &Tx,
    timer: VarId,
    delivery: &Delivery,
    ending: Ending<'_>,
) -> Result<(), Stop> {
    // A bag is followed by its queue's root, which is a value. Dead letters are followed by the bag.
    let bag = match tx.read(bag_of(delivery.target).head()).await {
        Err(Stop::Error(Error::WrongKind(_))) => bag_of(delivery.target),
        other => other.map(|_| delivery.target)?,
    };
    tx.record_own_puts(bag)?;
    let (queue, id) = (WorkQueue { root: root_of(bag), max_tries: 0 }, Listed::Timer(timer).id());
    if let Some(job) = Job::of_timed_lease(bag, delivery).and_then(|job| job.after(ending)) {
        tx.run(|attempt| attempt.add_named_job(queue, Job { id: &id, ..job })).await?;
    }
    Ok(())
}
