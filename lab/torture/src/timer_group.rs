//! Timers and leases. A **timer group** has a work queue, a few timers and a bounded bag on one host.
//!
//! A call that arms a timer with a new item, or submits a job, also adds to an `opened` counter. A
//! call that finally takes that item or job adds to a `closed` counter. So the last reading knows
//! how many to wait for.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tessel::{
    Abort, Attempt, Error, HostId, Lease, TBoundedBag, TCounter, TTimer, TVar, TWorkQueue, Tessel,
    Tx,
};
use tokio::time::sleep;

use crate::clock::HEALED_TIMEOUT;
use crate::retry::persist;

pub const TIMER_GROUPS: usize = 3;
pub const TIMERS: usize = 2;
pub const MAX_TRIES: u32 = 3;
const CAPACITY: u64 = 4;

#[derive(Clone, Serialize, Deserialize)]
pub struct TimerGroup {
    pub jobs: TWorkQueue<i64>,
    delivered: TBoundedBag<i64>,
    timers: [TTimer; TIMERS],
    /// What each of the timers was last armed with.
    items: [TVar<i64>; TIMERS],
    /// One of each pair is on the timer group's host, and the other on the next, to make a commit span hosts.
    pub opened: [TCounter; 2],
    closed: [TCounter; 2],
}

/// What one call does at a timer group. Only `ClaimLater` waits.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum TimerOp {
    /// Arms a new timer, and keeps no reference to it.
    Schedule {
        item: i64,
    },
    /// Arms one of the timer group's timers, if it is idle.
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
    /// Has a host claim a job, from the timer group `rush` if that has one, and store it in a hand.
    ClaimLater {
        rush: Option<usize>,
        hand: usize,
    },
    /// These three operations use the lease of the task's last claim, which was for this try of a
    /// job.
    Extend(JobTry),
    PutBack(JobTry),
    Finish(JobTry),
    TakeDeadLetter,
}

/// One try of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct JobTry {
    pub job: i64,
    pub tries: u32,
}

/// The effect of a timer operation that found something to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Effect {
    Armed(i64),
    Cancelled(i64),
    Received(i64),
    Submitted(i64),
    Claimed(JobTry),
    Extended(JobTry),
    PutBack(JobTry),
    Finished(JobTry),
    Lost(JobTry),
    DeadLetter(i64),
}

/// A timer operation and its parameters.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TimerCall {
    pub timer_group: usize,
    pub timer_op: TimerOp,
    pub delay: Duration,
    /// Which of the two counters to use.
    pub side: usize,
}

impl TimerCall {
    /// The timer calls that take whatever a timer group has delivered. A job that is claimed comes again at once.
    pub fn clearing(timer_group: usize) -> [Self; 3] {
        [TimerOp::Receive, TimerOp::Claim, TimerOp::TakeDeadLetter].map(|timer_op| Self {
            timer_group,
            timer_op,
            delay: Duration::ZERO,
            side: 0,
        })
    }
}

impl TimerGroup {
    pub fn create(tx: &Tx, host: HostId, next: HostId) -> Attempt<Self> {
        let (here, there) = (tx.on(host), tx.on(next));
        Ok(Self {
            jobs: here.work_queue(MAX_TRIES)?,
            delivered: here.bounded_bag(CAPACITY)?,
            timers: [here.timer()?, here.timer()?],
            items: [here.var(0)?, here.var(0)?],
            opened: [here.counter(0)?, there.counter(0)?],
            closed: [here.counter(0)?, there.counter(0)?],
        })
    }

    /// Performs a timer operation. A claim leaves its lease in `lease` for later operations.
    pub async fn serve(
        &self,
        tx: &Tx,
        timer_call: TimerCall,
        lease: &mut Option<Lease>,
    ) -> Attempt<Option<Effect>> {
        let effect =
            tx.optional(async |tx| self.attempt(tx, timer_call, lease).await).await?.flatten();
        match effect {
            Some(Effect::Armed(_) | Effect::Submitted(_)) => {
                self.opened[timer_call.side].add(tx, 1)?
            }
            Some(
                Effect::Cancelled(_)
                | Effect::Received(_)
                | Effect::Finished(_)
                | Effect::DeadLetter(_),
            ) => self.closed[timer_call.side].add(tx, 1)?,
            _ => {}
        }
        Ok(effect)
    }

    async fn attempt(
        &self,
        tx: &Tx,
        TimerCall { timer_op, delay, .. }: TimerCall,
        lease: &mut Option<Lease>,
    ) -> Attempt<Option<Effect>> {
        Ok(Some(match timer_op {
            TimerOp::Schedule { item } => {
                self.delivered.put_later(tx, item, delay).map(|_| Effect::Armed(item))?
            }
            TimerOp::Arm { timer, item } => {
                tx.check(self.timers[timer].due(tx).await?.is_none())?;
                self.timers[timer].arm(tx, &self.delivered, item, delay)?;
                self.items[timer].write(tx, item).map(|()| Effect::Armed(item))?
            }
            TimerOp::Move { timer } => {
                return self.timers[timer].reschedule(tx, delay).await.map(|_| None);
            }
            TimerOp::Cancel { timer } => {
                tx.check(self.timers[timer].cancel(tx).await?)?;
                Effect::Cancelled(self.items[timer].read(tx).await?)
            }
            TimerOp::Receive => Effect::Received(self.delivered.take(tx).await?),
            TimerOp::Submit { job } => self.jobs.put(tx, job).map(|()| Effect::Submitted(job))?,
            TimerOp::Claim => {
                let claim = self.jobs.claim(tx, delay).await?;
                *lease = Some(claim.lease);
                let job = claim.job.map_err(|undecodable| Abort::new(undecodable.0))?;
                Effect::Claimed(JobTry { job, tries: claim.tries })
            }
            TimerOp::Extend(job_try) | TimerOp::PutBack(job_try) | TimerOp::Finish(job_try) => {
                let lease = lease.as_ref().ok_or_else(|| Abort::new("the task has no lease"))?;
                let change = async |tx: &Tx| match timer_op {
                    TimerOp::Extend(_) => {
                        lease.extend(tx, delay).await.map(|()| Effect::Extended(job_try))
                    }
                    TimerOp::PutBack(_) => {
                        lease.put_back(tx, delay).await.map(|()| Effect::PutBack(job_try))
                    }
                    _ => lease.finish(tx).await.map(|()| Effect::Finished(job_try)),
                };
                match tx.catch(change).await? {
                    Err(Error::LeaseLost) => Effect::Lost(job_try),
                    result => result?,
                }
            }
            TimerOp::ClaimLater { .. } => unreachable!("it has a body of its own"),
            TimerOp::TakeDeadLetter => Effect::DeadLetter(self.jobs.dead_letters().pop(tx).await?),
        }))
    }

    /// Repeats `clear`, which returns whether it found anything, until everything that was opened
    /// has been closed or the wait times out. Returns how many more were opened than closed.
    pub async fn drain(
        &self,
        tessel: &Tessel,
        clear: impl AsyncFn() -> tessel::Result<bool>,
    ) -> tessel::Result<i64> {
        let counts = async |tx: &Tx| tx.read_many(self.opened.iter().chain(&self.closed)).await;
        let mut deadline = Instant::now() + HEALED_TIMEOUT;
        loop {
            while clear().await? {
                deadline = Instant::now() + HEALED_TIMEOUT;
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
