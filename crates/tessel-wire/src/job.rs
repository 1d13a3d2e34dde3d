//! How a work queue stores a job, and the lease that a claim takes on it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::deferred::Returned;
use crate::{Delivery, Schedule, Shape, Span, Value, VarId};

/// A job that is ready is followed by the number of times that it has been claimed.
pub const TRIES_BYTES: usize = size_of::<u32>();

/// What a claim asks for. Its lease is a new timer, which puts the job back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseTerms {
    pub timer: VarId,
    pub duration: Duration,
    /// After this many claims, the timer puts the job in the dead letters instead.
    pub max_tries: u32,
    pub dead_letters: VarId,
}

impl LeaseTerms {
    /// Returns the timer to create for an `item` that has been taken from `ready`, and the claim.
    pub fn grant(self, ready: VarId, item: &Value) -> (Shape, Returned) {
        let (job, tries) = split_tries(item);
        let tries = tries.saturating_add(1);
        let (target, item) = match tries >= self.max_tries {
            true => (self.dead_letters, job.clone()),
            false => (ready, with_tries(&job, tries)),
        };
        let schedule = Schedule::Unstarted(Span::Lease, self.duration);
        let timer = Shape::Timer(Delivery { schedule, target, item }.to_cell());
        (timer, Returned { value: job, source: Some(ready), lease: Some((self.timer, tries)) })
    }
}

/// The count goes last, so that the item still begins with a value that any tool can decode.
pub fn with_tries(job: &Value, tries: u32) -> Value {
    Value::new(&[job.bytes(), &tries.to_be_bytes()].concat(), job.refs().to_vec())
}

fn split_tries(item: &Value) -> (Value, u32) {
    let split = item.bytes().split_last_chunk::<TRIES_BYTES>();
    let (job, tries) = split.unwrap_or((item.bytes(), &[0; TRIES_BYTES]));
    (Value::new(job, item.refs().to_vec()), u32::from_be_bytes(*tries))
}

/// While a job is claimed, only its lease keeps the variables that the job refers to.
#[test]
fn a_job_keeps_its_references_from_one_try_to_the_next() {
    let job = Value::new(b"job", vec![VarId { host: crate::HostId(1), maker: 2, serial: 3 }]);
    assert_eq!(split_tries(&with_tries(&job, 7)), (job, 7));
}
