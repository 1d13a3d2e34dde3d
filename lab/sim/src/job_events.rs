//! What the programs on work queues with options record for [their checker](crate::check::jobs).

use std::time::Duration;

use tessel_wire::jobs::State;
use tessel_worker::Claim;

use crate::timer_events::number;

/// These programs' jobs are numbers from this one on. An even number's queue is the first of two.
pub const FIRST_JOB: u64 = 1 << 40;
/// A delay or lease of this length outlasts any run.
pub const FOR_EVER: Duration = Duration::from_secs(1 << 30);
/// The limit of each group.
pub const LIMITS: [u32; 3] = [1, 1, 2];

/// What a transaction did to a job, or saw of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum JobEvent {
    /// If the job has a `name`, that is its id, and a multiple of 4 is remembered for ever.
    Submitted {
        job: u64,
        name: Option<u8>,
        group: Option<usize>,
        priority: i32,
        delay: Duration,
        is_new: bool,
    },
    /// Every claim tries the first queue before the second.
    Claimed {
        job: u64,
        tries: u32,
        lease: u64,
        length: Duration,
    },
    NothingToClaim,
    Stepped {
        lease: u64,
        step: LeaseStep,
        was_held: bool,
    },
    /// A job was looked up by its name or its number in a queue.
    Sought {
        queue: u64,
        id: Result<u8, u64>,
        found: Option<Seen>,
    },
    Changed {
        job: u64,
        change: JobChange,
        is_done: bool,
    },
    /// The counts of a queue. They are `is_final` once every short delay and lease is long over.
    Counted {
        queue: u64,
        counts: [u64; 4],
        is_final: bool,
    },
    /// A dead letter was taken.
    Buried(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Seen {
    pub job: u64,
    pub state: State,
    pub tries: u32,
    pub priority: i32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum LeaseStep {
    Finish,
    Extend(Duration),
    PutOff(Duration),
    Fail(Duration),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum JobChange {
    Cancel,
    Prioritise(i32),
    Reschedule(Duration),
    Revive,
}

impl JobEvent {
    /// The name of the path that it shows to have been taken, if that is counted.
    pub(crate) fn path(self) -> Option<&'static str> {
        Some(match self {
            Self::Submitted { is_new: false, .. } => "job: left out as a duplicate",
            Self::Claimed { .. } => "job: claimed",
            Self::Stepped { step: LeaseStep::PutOff(_), was_held: true, .. } => "job: put off",
            Self::Stepped { step: LeaseStep::Fail(_), was_held: true, .. } => "job: failed",
            Self::Changed { change: JobChange::Cancel, is_done: true, .. } => "job: cancelled",
            Self::Changed { change: JobChange::Revive, is_done: true, .. } => "job: revived",
            _ => return None,
        })
    }

    pub(crate) fn of_claim(claim: &Claim, length: Duration) -> Self {
        Self::Claimed {
            job: number(&claim.job),
            tries: claim.tries,
            lease: claim.lease.index,
            length,
        }
    }
}
