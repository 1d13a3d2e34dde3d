//! What the controller tells the workers: the plan of a run, and then its orders.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::burst::Burst;
use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::record::HostIndex;
use crate::testbed::Endpoint;

/// What every worker is told first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub work: EncodedWork,
    pub seed: u64,
    pub configuration: Configuration,
}

/// Which node each worker is attached to. Workers are assigned to the endpoints in rotation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Configuration {
    pub workers: u32,
    /// Bystanders are numbered after the workers. The first uses the first worker's node, and so
    /// on.
    pub bystanders: u32,
    /// For each endpoint, the host that its node is the home of.
    pub homes: Vec<HostIndex>,
}

/// A worker process's part in the plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub workers: Vec<(u32, Endpoint)>,
    pub cores: Option<Vec<usize>>,
    pub cpu_policy: CpuPolicy,
    /// The memory that the open calls of each of these workers may use.
    pub backlog_bytes: u64,
    /// How many serials were used by the workers that this process replaces.
    pub used_serials: u32,
}

/// The scheduling policy with which a worker process yields to others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum CpuPolicy {
    /// The worker does not yield.
    Equal,
    Nice,
    /// Like `nice -n 19 chrt --batch`: a worker that wakes does not preempt the running process.
    Batch,
    /// Like `chrt --idle`: a node that wakes takes a worker's core as if it were free.
    Idle,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    Run(Round),
    /// Each host is now led from the node at this endpoint, so its workers should connect there.
    Follow(Vec<Endpoint>),
    /// Give up every open call, learn its outcome, and report.
    Stop,
}

/// A period of load.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round {
    pub number: u32,
    /// The load lasts this long, warm-up included.
    pub span: Range<Micros>,
    /// Calls a second from all workers together. Without one, the loop is closed.
    pub rate: Option<f64>,
    /// Counted from the start of `span`.
    pub burst: Option<Burst>,
    /// Whether a long transaction starts each second.
    pub with_long: bool,
}

impl Configuration {
    /// The workers and the bystanders together.
    pub fn clients(&self) -> u32 {
        self.workers + self.bystanders
    }

    pub fn endpoint_of(&self, client: u32) -> usize {
        (client % self.workers) as usize % self.homes.len()
    }

    pub fn home_of(&self, worker: u32) -> HostIndex {
        self.homes[self.endpoint_of(worker)]
    }

    /// How many workers were assigned to the same endpoint before this one.
    pub fn rank_of(&self, worker: u32) -> usize {
        worker as usize / self.homes.len()
    }

    /// How often a worker sends its records. With more workers each reports less often, so that
    /// reporting does not disturb the run.
    pub fn report_period(&self) -> Micros {
        (Micros::from(self.workers) * MILLISECOND).clamp(SECOND / 10, SECOND)
    }
}

/// The scenarios whose workers take orders of this kind.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Scenario {
    Dispatch,
    Transfer,
    Hot,
    Jobs,
    Joined,
    Orders,
    Values,
}

/// A scenario's settings, and the ids of the variables that its controller made. They are encoded,
/// so that the code which carries them need not know the scenarios.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncodedWork {
    pub scenario: Scenario,
    /// How many bystanders to start beside the workers.
    pub bystanders: u32,
    bytes: Vec<u8>,
}

impl EncodedWork {
    pub fn new(scenario: Scenario, work: &impl Serialize) -> anyhow::Result<Self> {
        Ok(Self { scenario, bystanders: 0, bytes: postcard::to_stdvec(work)? })
    }

    pub fn decode<T: serde::de::DeserializeOwned>(&self) -> anyhow::Result<T> {
        Ok(postcard::from_bytes(&self.bytes)?)
    }
}
