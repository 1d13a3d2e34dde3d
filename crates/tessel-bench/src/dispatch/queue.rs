//! Jobs, and the queues that they wait in.

use std::collections::VecDeque;

use anyhow::Result;
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use tessel::{Attempt, Kind, TBag, TVar, Tessel, Tx};

use crate::record::{Bin, Change, HostIndex, Serial};
use crate::site::{Host, Site};
use crate::warehouse::share_out;

/// The ordinary queues of a host.
pub const QUEUES: u8 = 16;
/// The index of the queue that all of a host's workers take from when their own is empty.
pub const OVERFLOW: u8 = QUEUES;

/// An order to move `units` between two bins of the host that it is queued on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Job {
    pub serial: Serial,
    pub from: u32,
    pub to: u32,
    pub units: i8,
}

impl Job {
    pub fn changes(&self, host: HostIndex) -> Vec<Change> {
        share_out(&[self.from, self.to].map(|index| Bin { host, index }), || self.units)
    }
}

pub enum Queue {
    Plain(TVar<VecDeque<Job>>),
    Bag(TBag<Job>),
}

impl Queue {
    /// Makes every host's queues, its overflow queue last.
    pub async fn create_all(site: &Site, plain: bool) -> Result<Vec<Vec<Self>>> {
        let create = async |host: &Host| {
            let body = async |tx: &Tx| {
                let tx = tx.on(host.id);
                let create = |_| match plain {
                    true => tx.var(VecDeque::new()).map(Self::Plain),
                    false => tx.bag().map(Self::Bag),
                };
                (0..=OVERFLOW).map(create).collect()
            };
            site.tessel.atomically(body).await
        };
        Ok(try_join_all(site.hosts.iter().map(create)).await?)
    }

    pub fn id(&self) -> String {
        match self {
            Self::Plain(jobs) => jobs.id().to_string(),
            Self::Bag(jobs) => jobs.id().to_string(),
        }
    }

    pub fn open(tessel: &Tessel, id: &str) -> Result<Self> {
        let handle = tessel.handle(id.parse()?)?;
        Ok(match handle.kind() {
            Kind::Bag => Self::Bag(handle.cast()?),
            _ => Self::Plain(handle.cast()?),
        })
    }

    pub async fn put(&self, tx: &Tx, job: Job) -> Attempt<()> {
        match self {
            Self::Bag(jobs) => jobs.put(tx, job),
            Self::Plain(jobs) => {
                let mut waiting = jobs.read(tx).await?;
                waiting.push_back(job);
                jobs.write(tx, waiting)
            }
        }
    }

    /// Retries while there is no job.
    pub async fn take(&self, tx: &Tx) -> Attempt<Job> {
        match self {
            Self::Bag(jobs) => jobs.take(tx).await,
            Self::Plain(jobs) => {
                let mut waiting = jobs.read(tx).await?;
                let Some(job) = waiting.pop_front() else { return tx.retry() };
                jobs.write(tx, waiting)?;
                Ok(job)
            }
        }
    }
}
