//! Timers and leases. A **desk** has a work queue, a few timers and a bounded bag on one host.
//!
//! Whoever arms a timer with a new item or submits a job also adds to an `opened` counter, and whoever
//! takes that item or job for good adds to a `closed` one. So the last reading knows how much to wait for.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tessel::{
    Abort, Attempt, Error, HostId, Lease, TBoundedBag, TCounter, TTimer, TVar, TWorkQueue, Tessel,
    Tx,
};
use tokio::time::sleep;

use crate::clock::PATIENCE;
use crate::retry::persist;

pub const DESKS: usize = 3;
pub const TIMERS: usize = 2;
pub const MAX_TRIES: u32 = 3;
const CAPACITY: u64 = 4;

#[derive(Clone, Serialize, Deserialize)]
pub struct Desk {
    jobs: TWorkQueue<i64>,
    tray: TBoundedBag<i64>,
    timers: [TTimer; TIMERS],
    /// What each of the timers was last armed with.
    items: [TVar<i64>; TIMERS],
    /// One of each pair is on the desk's host, and the other on the next, to make a commit span hosts.
    pub opened: [TCounter; 2],
    closed: [TCounter; 2],
}

/// What one call does at a desk. None of these waits.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Chore {
    /// Arms a new timer, and keeps no reference to it.
    Schedule {
        item: i64,
    },
    /// Arms one of the desk's timers, if it is idle.
    Arm {
        timer: usize,
        item: i64,
    },
    Move {
        timer: usize,
    },
    Cancel {
        timer: usize,
    },
    Receive,
    Submit {
        job: i64,
    },
    Claim,
    /// These three use the lease of the task's last claim, which had this ticket.
    Extend(Ticket),
    PutBack(Ticket),
    Finish(Ticket),
    Bury,
}

/// One try of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket {
    pub job: i64,
    pub tries: u32,
}

/// What came of a chore that found something to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    Armed(i64),
    Cancelled(i64),
    Received(i64),
    Submitted(i64),
    Claimed(Ticket),
    Extended(Ticket),
    PutBack(Ticket),
    Finished(Ticket),
    Lost(Ticket),
    Buried(i64),
}

/// A chore, with how to do it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Visit {
    pub desk: usize,
    pub chore: Chore,
    pub delay: Duration,
    /// Which of the two counters to use.
    pub side: usize,
}

impl Visit {
    /// The visits that take whatever a desk has delivered. A job that is claimed comes again at once.
    pub fn clearing(desk: usize) -> [Self; 3] {
        [Chore::Receive, Chore::Claim, Chore::Bury].map(|chore| Self {
            desk,
            chore,
            delay: Duration::ZERO,
            side: 0,
        })
    }
}

impl Desk {
    pub fn create(tx: &Tx, host: HostId, next: HostId) -> Attempt<Self> {
        let (here, there) = (tx.on(host), tx.on(next));
        Ok(Self {
            jobs: here.work_queue(MAX_TRIES)?,
            tray: here.bounded_bag(CAPACITY)?,
            timers: [here.timer()?, here.timer()?],
            items: [here.var(0)?, here.var(0)?],
            opened: [here.counter(0)?, there.counter(0)?],
            closed: [here.counter(0)?, there.counter(0)?],
        })
    }

    /// Does a chore. A claim leaves its lease in `lease`, where later chores find it.
    pub async fn serve(
        &self,
        tx: &Tx,
        visit: Visit,
        lease: &mut Option<Lease>,
    ) -> Attempt<Option<Effect>> {
        let effect = tx.optional(async |tx| self.attempt(tx, visit, lease).await).await?.flatten();
        match effect {
            Some(Effect::Armed(_) | Effect::Submitted(_)) => self.opened[visit.side].add(tx, 1)?,
            Some(
                Effect::Cancelled(_)
                | Effect::Received(_)
                | Effect::Finished(_)
                | Effect::Buried(_),
            ) => self.closed[visit.side].add(tx, 1)?,
            _ => {}
        }
        Ok(effect)
    }

    async fn attempt(
        &self,
        tx: &Tx,
        Visit { chore, delay, .. }: Visit,
        lease: &mut Option<Lease>,
    ) -> Attempt<Option<Effect>> {
        Ok(Some(match chore {
            Chore::Schedule { item } => {
                self.tray.put_later(tx, item, delay).map(|_| Effect::Armed(item))?
            }
            Chore::Arm { timer, item } => {
                tx.check(self.timers[timer].due(tx).await?.is_none())?;
                self.timers[timer].arm(tx, &self.tray, item, delay)?;
                self.items[timer].write(tx, item).map(|()| Effect::Armed(item))?
            }
            Chore::Move { timer } => {
                return self.timers[timer].reschedule(tx, delay).await.map(|_| None);
            }
            Chore::Cancel { timer } => {
                tx.check(self.timers[timer].cancel(tx).await?)?;
                Effect::Cancelled(self.items[timer].read(tx).await?)
            }
            Chore::Receive => Effect::Received(self.tray.take(tx).await?),
            Chore::Submit { job } => self.jobs.put(tx, job).map(|()| Effect::Submitted(job))?,
            Chore::Claim => {
                let claim = self.jobs.claim(tx, delay).await?;
                *lease = Some(claim.lease);
                let job = claim.job.map_err(|undecodable| Abort::new(undecodable.0))?;
                Effect::Claimed(Ticket { job, tries: claim.tries })
            }
            Chore::Extend(ticket) | Chore::PutBack(ticket) | Chore::Finish(ticket) => {
                let lease = lease.as_ref().ok_or_else(|| Abort::new("the task has no lease"))?;
                let change = async |tx: &Tx| match chore {
                    Chore::Extend(_) => {
                        lease.extend(tx, delay).await.map(|()| Effect::Extended(ticket))
                    }
                    Chore::PutBack(_) => {
                        lease.put_back(tx, delay).await.map(|()| Effect::PutBack(ticket))
                    }
                    _ => lease.finish(tx).await.map(|()| Effect::Finished(ticket)),
                };
                match tx.catch(change).await? {
                    Err(Error::LeaseLost) => Effect::Lost(ticket),
                    result => result?,
                }
            }
            Chore::Bury => Effect::Buried(self.jobs.dead_letters().pop(tx).await?),
        }))
    }

    /// Repeats `clear`, which says whether it found anything, until all that was opened has been
    /// closed or patience runs out. Returns how many more were opened than closed.
    pub async fn drain(
        &self,
        tessel: &Tessel,
        clear: impl AsyncFn() -> tessel::Result<bool>,
    ) -> tessel::Result<i64> {
        let counts = async |tx: &Tx| tx.read_many(self.opened.iter().chain(&self.closed)).await;
        let mut deadline = Instant::now() + PATIENCE;
        loop {
            while clear().await? {
                deadline = Instant::now() + PATIENCE;
            }
            let counts = persist(async || tessel.atomically(counts).await).await?;
            let open = counts[0] + counts[1] - counts[2] - counts[3];
            if open <= 0 || Instant::now() > deadline {
                return Ok(open);
            }
            sleep(Duration::from_millis(50)).await;
        }
    }
}
