//! Jobs, and the queues that they wait in.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use tessel::{
    Abort, AnyHandle, Attempt, Claim, HostId, JobCursor, JobState, Kind, Lease, TBag, TCounter,
    TQueue, TVar, TWorkQueue, Tessel, Tx,
};
use tessel_wire::jobs::PAGE_JOBS;

use super::options::Options;
use crate::record::{Bin, Change, HostIndex, JobOrder, QueueId, Serial};
use crate::testbed::{Host, Testbed};
use crate::warehouse::share_out;

/// The ordinary queues of a host.
pub const QUEUES: u8 = 16;
/// The index of the queue that all of a host's workers take from when their own is empty.
pub const OVERFLOW: u8 = QUEUES;
/// With `--rush`, the one queue that every worker of every host tries first.
pub const RUSH: QueueId = QueueId { host: 0, index: OVERFLOW + 1 };
/// With `--ordered`, the most jobs that a queue holds.
pub const CAPACITY: u64 = 256;
/// With `--leases`, how long a claim lasts, and how many a job may have.
pub const LEASE: Duration = Duration::from_secs(3);
const MAX_TRIES: u32 = 100;

/// An instruction to move `units` between two bins of one host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub serial: Serial,
    pub from: u32,
    pub to: u32,
    pub units: i8,
    /// The bins' host, for a rush job. Any other job is queued on that host.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub host: Option<HostIndex>,
    /// With `--real`, the job's [order](super::orders).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub order: Option<TVar<JobOrder>>,
    /// The queue whose room its pick gives back, if that has a counter of its room.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub room_of: Option<QueueId>,
}

impl Job {
    /// The bins' host, given the host of the worker or of the queue that has the job.
    pub fn host_or(&self, own: HostIndex) -> HostIndex {
        self.host.unwrap_or(own)
    }

    pub fn changes(&self, own: HostIndex) -> Vec<Change> {
        let host = self.host_or(own);
        share_out(&[self.from, self.to].map(|index| Bin { host, index }), || self.units)
    }
}

/// A job that a worker has claimed.
pub struct Taken {
    pub job: Job,
    /// With `--leases`, its lease and its number of tries.
    pub lease: Option<Lease>,
    pub tries: u32,
}

pub enum Queue {
    Plain(TVar<VecDeque<Job>>),
    Bag(TBag<Job>),
    Ordered(TQueue<Job>),
    /// A work queue has no capacity. So with `--ordered` a counter has its room, which a job takes until its pick.
    Leased(TWorkQueue<Job>, Option<TCounter>),
}

impl Queue {
    /// Makes every host's queues, in the order of their indexes.
    pub async fn create_all(testbed: &Testbed, options: &Options) -> Result<Vec<Vec<Self>>> {
        let create = async |host: &Host| {
            let body = async |tx: &Tx| {
                let tx = tx.on(host.id);
                let create = |_| match options {
                    _ if options.has_leases() => {
                        let room = options.is_ordered().then(|| tx.counter(CAPACITY as i64));
                        Ok(Self::Leased(tx.work_queue(MAX_TRIES)?, room.transpose()?))
                    }
                    _ if options.is_ordered() => tx.bounded_queue(CAPACITY).map(Self::Ordered),
                    Options { plain: true, .. } => tx.var(VecDeque::new()).map(Self::Plain),
                    _ => tx.bag().map(Self::Bag),
                };
                let has_rush =
                    options.has_rush() && host.id == testbed.hosts[usize::from(RUSH.host)].id;
                (0..=if has_rush { RUSH.index } else { OVERFLOW }).map(create).collect()
            };
            testbed.tessel.atomically(body).await
        };
        Ok(try_join_all(testbed.hosts.iter().map(create)).await?)
    }

    /// The jobs that are in the work queues among `queues`, each with its tries.
    pub async fn left_in(queues: &[Vec<Self>], tessel: &Tessel) -> Result<Vec<(Serial, u32)>> {
        let read = async |tx: &Tx| {
            let mut left = Vec::new();
            for queue in queues.iter().flatten() {
                let Self::Leased(jobs, _) = queue else { continue };
                for state in JobState::LISTED {
                    let mut next = Some(JobCursor::default());
                    while let Some(from) = next {
                        let page;
                        (page, next) = jobs.page(tx, state, from, PAGE_JOBS).await?;
                        left.extend(page);
                    }
                }
            }
            Ok(left)
        };
        let left = tessel.snapshot(read).await?.into_iter();
        left.map(|it| Ok((it.job.map_err(|undecodable| undecodable.0)?.serial, it.tries))).collect()
    }

    pub fn id(&self) -> String {
        match self {
            Self::Plain(jobs) => jobs.id().to_string(),
            Self::Bag(jobs) => jobs.id().to_string(),
            Self::Leased(jobs, _) => jobs.id().to_string(),
            Self::Ordered(jobs) => jobs.id().to_string(),
        }
    }

    pub fn host(&self) -> HostId {
        match self {
            Self::Plain(jobs) => jobs.host(),
            Self::Bag(jobs) => jobs.host(),
            Self::Leased(jobs, _) => jobs.host(),
            Self::Ordered(jobs) => jobs.host(),
        }
    }

    fn room(&self) -> Option<&TCounter> {
        if let Self::Leased(_, room) = self { room.as_ref() } else { None }
    }

    /// What another process needs to [`open`](Self::open) it.
    pub fn ids(&self) -> (String, Option<String>) {
        (self.id(), self.room().map(|room| room.id().to_string()))
    }

    pub fn open(
        (id, room): &(String, Option<String>),
        handle_of: impl Fn(&String) -> Result<AnyHandle>,
    ) -> Result<Self> {
        let (handle, room) = (handle_of(id)?, room.as_ref().map(handle_of).transpose()?);
        Ok(match handle.kind() {
            Kind::Bag => Self::Bag(handle.cast()?),
            Kind::WorkQueue => Self::Leased(handle.cast()?, room.map(|it| it.cast()).transpose()?),
            Kind::Queue => Self::Ordered(handle.cast()?),
            _ => Self::Plain(handle.cast()?),
        })
    }

    /// Gives back the room that a job of this queue took.
    pub fn free_room(&self, tx: &Tx) -> Attempt<()> {
        self.room().map_or(Ok(()), |room| room.add(tx, 1))
    }

    /// Puts `job` in this queue, which is the one with this `id`. Retries while an ordered queue is full.
    pub async fn put(&self, tx: &Tx, id: QueueId, job: Job) -> Attempt<()> {
        match self {
            Self::Bag(jobs) => jobs.put(tx, job),
            Self::Leased(jobs, None) => jobs.put(tx, job),
            Self::Leased(jobs, Some(room)) => {
                room.deduct(tx, 1).await?;
                jobs.put(tx, Job { room_of: Some(id), ..job })
            }
            Self::Ordered(jobs) => jobs.push(tx, job).await,
            Self::Plain(jobs) => {
                let mut waiting = jobs.read(tx).await?;
                waiting.push_back(job);
                jobs.write(tx, waiting)
            }
        }
    }

    /// Retries while there is no job.
    pub async fn take(&self, tx: &Tx) -> Attempt<Taken> {
        let job = match self {
            Self::Bag(jobs) => jobs.take(tx).await?,
            Self::Ordered(jobs) => jobs.pop(tx).await?,
            Self::Plain(jobs) => {
                let mut waiting = jobs.read(tx).await?;
                let Some(job) = waiting.pop_front() else { return tx.retry() };
                jobs.write(tx, waiting).map(|()| job)?
            }
            Self::Leased(jobs, _) => {
                let Claim { job, tries, lease } = jobs.claim(tx, LEASE).await?;
                let job = job.map_err(|undecodable| Abort::new(undecodable.0))?;
                return Ok(Taken { job, lease: Some(lease), tries });
            }
        };
        Ok(Taken { job, lease: None, tries: 1 })
    }
}
