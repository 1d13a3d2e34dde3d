//! What the programs on timers and leases record for their checker.

use std::time::Duration;

use tessel_wire::Value;
use tessel_worker::Claim;

use crate::job_events::{FIRST_JOB, JobEvent};

/// How many times a job may be claimed.
pub const MAX_TRIES: u32 = 3;

/// What one timer is armed with: an item, or a job that has been claimed `tries` times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Payload {
    /// Unique in the run.
    pub number: u64,
    /// Zero for an item.
    pub tries: u32,
}

/// Something that an attempt did or saw.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimerEvent {
    /// Put this job in the work queue.
    Submitted(u64),
    /// Armed a timer with this delay. If `may_wait`, its target is bounded.
    #[allow(missing_docs)]
    Armed { payload: Payload, delay: Duration, may_wait: bool },
    /// Found the timer armed, and gave it a new delay.
    Moved(Payload, Duration),
    /// Found the lease held, and replaced it with this delay.
    PutBack(Payload, Duration),
    /// Found the timer armed, and emptied or overwrote it. For a lease, this finishes the job.
    Cancelled(Payload),
    /// Took what the timer had delivered.
    Received(Payload),
    /// Was told that the lease was lost.
    Lost(Payload),
    /// Took this job from the dead letters.
    DeadLetter(u64),
    /// An event of the work queues whose jobs have options. Those have a checker of their own.
    Job(JobEvent),
}

impl Payload {
    /// The job that has been claimed, and which try this is.
    pub(crate) fn of_claim(claim: &Claim) -> Self {
        Self { number: number(&claim.job), tries: claim.tries }
    }
}

impl TimerEvent {
    /// A claim receives what the job's last lease delivered, if it had one, and arms the next.
    pub(crate) fn of_claim(claim: &Claim, delay: Duration) -> impl Iterator<Item = Self> {
        let payload = Payload::of_claim(claim);
        if payload.number >= FIRST_JOB {
            return None.into_iter().chain([Self::Job(JobEvent::of_claim(claim, delay))]);
        }
        let last = Payload { tries: payload.tries - 1, ..payload };
        let received = (last.tries > 0).then_some(Self::Received(last));
        received.into_iter().chain([Self::Armed { payload, delay, may_wait: false }])
    }
}

/// The number in an item.
pub(crate) fn number(value: &Value) -> u64 {
    u64::from_be_bytes(value.bytes().try_into().expect("an item is a number"))
}
