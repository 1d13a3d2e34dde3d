//! Chooses the scenario that a worker process runs.

use std::rc::Rc;

use anyhow::Result;

use crate::plan::{EncodedWork, Scenario};
use crate::worker::{Worker, Workload};
use crate::{bystander, dispatch, hot, jobs, joined, orders, transfer, values};

pub enum AnyWorkload {
    Dispatch(dispatch::Work),
    Transfer(transfer::Work),
    Hot(hot::Work),
    Jobs(jobs::Work),
    Joined(joined::Work),
    Orders(orders::Work),
    Values(values::Work),
}

impl Workload for AnyWorkload {
    fn decode(work: &EncodedWork) -> Result<Self> {
        match work.scenario {
            Scenario::Dispatch => work.decode().map(Self::Dispatch),
            Scenario::Transfer => work.decode().map(Self::Transfer),
            Scenario::Hot => work.decode().map(Self::Hot),
            Scenario::Jobs => work.decode().map(Self::Jobs),
            Scenario::Joined => work.decode().map(Self::Joined),
            Scenario::Orders => work.decode().map(Self::Orders),
            Scenario::Values => work.decode().map(Self::Values),
        }
    }

    async fn run(&self, worker: &Rc<Worker>) -> Result<()> {
        match self {
            _ if worker.number >= worker.configuration().workers => bystander::run(worker).await,
            Self::Dispatch(work) => work.run(worker).await,
            Self::Transfer(work) => work.run(worker).await,
            Self::Jobs(work) => work.run(worker).await,
            Self::Hot(work) => work.run(worker).await,
            Self::Joined(work) => work.run(worker).await,
            Self::Orders(work) => work.run(worker).await,
            Self::Values(work) => work.run(worker).await,
        }
    }
}
