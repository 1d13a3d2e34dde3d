//! The storm's workers in one process: tasks, with one connection to each of their nodes.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tessel::{NodeId, TVar, Tessel};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::waiter;
use super::waiter::{Board, Calls, Shared};
use super::wake_log::WakeLog;
use crate::pool::{child, receive, reply};
use crate::testbed::Endpoint;
use crate::worker::NICENESS;

/// Which workers are to park, and on what variable.
#[derive(Clone, Serialize, Deserialize)]
pub struct Assignment {
    pub board: String,
    /// Whether a worker that passes a gate also writes on its own host.
    pub commit: bool,
    pub workers: Vec<(u32, Endpoint)>,
}

/// An order to every process. A process answers once the stated condition holds.
#[derive(Clone, Serialize, Deserialize)]
pub enum Order {
    /// Every worker has passed the latest gate.
    Passed,
    /// The workers have been told to park again.
    Resumed,
    /// Every worker is parked, and has taken its jobs. The list has the worker of each job so far.
    Settled(Vec<u32>),
    /// No condition: the process only reports its counts.
    Counted,
    Stopped,
}

/// The answer to an order, from one process or from many together.
#[derive(Default, Serialize, Deserialize)]
pub struct Response {
    pub calls: Calls,
    /// Empty until the workers have stopped.
    pub wake_log: WakeLog,
}

impl Response {
    pub fn merge(&mut self, other: Self) {
        self.calls.add(other.calls);
        self.wake_log.merge(other.wake_log);
    }
}

pub struct Process {
    waiters: JoinSet<Result<WakeLog>>,
    /// The workers' numbers, in order.
    numbers: Vec<u32>,
    shared: Arc<Shared>,
    connections: BTreeMap<NodeId, (Tessel, TVar<Board>)>,
}

impl Process {
    pub async fn fill(Assignment { board, commit, workers }: Assignment) -> Result<Self> {
        let mut connections = BTreeMap::new();
        for (_, endpoint) in &workers {
            if let Entry::Vacant(vacant) = connections.entry(endpoint.node) {
                let tessel = endpoint.connect().await?;
                let board: TVar<Board> = tessel::binding::adopt(&tessel, board.parse()?).cast()?;
                vacant.insert((tessel, board));
            }
        }
        let (mut waiters, shared) = (JoinSet::new(), Arc::<Shared>::default());
        for (number, endpoint) in &workers {
            let (tessel, board) = connections[&endpoint.node].clone();
            waiters.spawn(waiter::run(*number, tessel, board, commit, shared.clone()));
        }
        let numbers = workers.iter().map(|(number, _)| *number).collect();
        Ok(Self { waiters, numbers, shared, connections })
    }

    /// A connection enrols at a host when its first call ends. That must not be counted as the cost
    /// of a wakeup.
    async fn warm_up(self) -> Result<Self> {
        for (tessel, board) in self.connections.values() {
            tessel.atomically(async |tx| board.read(tx).await).await?;
        }
        Ok(self)
    }

    pub async fn obey(&mut self, order: &Order) -> Result<Response> {
        let (workers, mut wake_log) = (self.numbers.len() as u32, WakeLog::default());
        match order {
            Order::Passed => {
                self.wait("pass the gate", |shared| shared.passed() == workers).await?
            }
            Order::Resumed => self.shared.resume(),
            Order::Settled(offers) => {
                let jobs =
                    offers.iter().filter(|to| self.numbers.binary_search(to).is_ok()).count();
                self.wait("take their jobs and park", |shared| shared.is_idle(workers, jobs))
                    .await?;
            }
            Order::Counted => {}
            Order::Stopped => {
                self.shared.stop.cancel();
                while let Some(other) = self.waiters.join_next().await {
                    wake_log.merge(other??);
                }
            }
        }
        Ok(Response { calls: self.shared.calls(), wake_log })
    }

    /// A process with few workers is one of hundreds on its machine, and so polls less often.
    async fn wait(&mut self, to: &str, is_done: impl Fn(&Shared) -> bool) -> Result<()> {
        let period = Duration::from_millis(if self.numbers.len() < 100 { 200 } else { 10 });
        let done = async {
            while !is_done(&self.shared) {
                if let Some(ended) = self.waiters.try_join_next() {
                    ended??;
                }
                sleep(period).await;
            }
            Ok(())
        };
        timeout(STEP_TIMEOUT, done).await.with_context(|| format!("some workers failed to {to}"))?
    }
}

/// The entry point of a separate storm process. It ends when the link on its standard input closes.
pub fn main() -> Result<()> {
    rustix::process::nice(NICENESS)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut link = child::own_link()?;
        let assignment = receive(&mut link).await?;
        let mut process = match async { Process::fill(assignment).await?.warm_up().await }.await {
            Ok(process) => process,
            Err(error) => return reply::<()>(&mut link, Err(error)).await,
        };
        reply(&mut link, Ok(())).await?;
        while let Ok(order) = receive(&mut link).await {
            reply(&mut link, process.obey(&order).await).await?;
        }
        Ok(())
    })
}

pub const STEP_TIMEOUT: Duration = Duration::from_secs(60);
