//! What a set of transaction bodies must do for dispatch, and the variables that it has to do it.
//!
//! A body only uses variables. The [dispatcher](super::dispatcher) makes the calls, reads the
//! setting, and times and records what each call did, so every set of bodies is checked alike.

use tessel::{Attempt, HostId, Lease, TVar, Tx};

use super::queue::{Job, Queue, Taken};
use crate::record::{Bin, Change, HostIndex, JobOrder, Outcome, QueueId};
use crate::warehouse::Bins;

/// The variables that one worker uses.
pub struct Warehouse {
    pub bins: Bins,
    /// Indexed by host, and then by the queue's index.
    pub queues: Vec<Vec<Queue>>,
    pub own: QueueId,
    /// The job that the worker has claimed and not yet picked, unless a lease records that.
    pub hand: TVar<Option<Job>>,
    pub has_rush: bool,
    pub has_orders: bool,
}

impl Warehouse {
    pub fn queue(&self, QueueId { host, index }: QueueId) -> &Queue {
        &self.queues[usize::from(host)][usize::from(index)]
    }

    pub fn host_id(&self, host: HostIndex) -> HostId {
        self.queue(QueueId { host, index: 0 }).host()
    }
}

/// What a pick did.
pub struct Picked {
    pub job: Job,
    pub outcome: Outcome,
    /// What the job's order held before the pick, if the job has one.
    pub order: Option<JobOrder>,
}

pub trait Bodies: 'static {
    /// What a claim's body returns. It is converted only after the commit, so it may stand for a
    /// job that the body has not seen.
    type Claimed;
    /// Whether a claim that finds no job waits after its body has returned, and not by retrying.
    const CLAIMS_STAND: bool;

    fn warehouse(&self) -> &Warehouse;

    /// Puts `job` in a queue, waiting for room. If jobs have orders, it also creates the job's
    /// order, on the host of the job's bins.
    async fn submit(&self, tx: &Tx, to: QueueId, job: &Job) -> Attempt<()>;

    /// Takes a job from the rush queue, or else the worker's own, or else the overflow queue, and
    /// records it as claimed. Retries if there is none.
    async fn claim(&self, tx: &Tx) -> Attempt<Self::Claimed>;

    /// The job of a claim that has committed.
    fn taken(claimed: Self::Claimed) -> tessel::Result<Taken>;

    /// Clears the hand, moves the stock that its job names, and completes the job's order. Returns
    /// `None` if the hand is empty.
    async fn pick(&self, tx: &Tx) -> Attempt<Option<Picked>>;

    /// Like `pick`, for a job that is held under `lease`. Returns `None` if the lease is lost.
    async fn finish(&self, tx: &Tx, job: &Job, lease: &Lease) -> Attempt<Option<Picked>>;

    /// Makes all of `changes`, or none if a bin has too little stock.
    async fn change(&self, tx: &Tx, changes: &[Change]) -> Attempt<Outcome>;

    /// Reads the exact stock of `bins`.
    async fn look(&self, tx: &Tx, bins: &[Bin]) -> Attempt<Vec<i64>>;
}
