//! One of the storm's workers. It parks on the board until the gate opens or a job is offered to
//! it.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use tessel::{Attempt, Error, Failure, TVar, Tessel, Tx};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::wake_log::{Version, WakeLog};
use crate::clock::now;

/// The variable that all workers park on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Board {
    pub version: Version,
    /// The gate opens each time that this rises, and all workers then proceed.
    pub gate: u32,
    pub jobs: Vec<Job>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Job {
    pub number: usize,
    /// The only worker that may take the job.
    pub worker: u32,
}

impl Board {
    pub fn successor(self) -> Self {
        Self { version: self.version.successor(), ..self }
    }
}

/// The state that a process's workers share with the code that observes them.
#[derive(Default)]
pub struct Shared {
    pub stop: CancellationToken,
    /// A worker that has passed this many gates may park again.
    resumed: watch::Sender<u32>,
    passed: AtomicU32,
    parked: AtomicU32,
    taken: AtomicUsize,
    attempts: AtomicU64,
    commits: AtomicU64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Calls {
    pub attempts: u64,
    pub commits: u64,
}

impl Calls {
    pub fn add(&mut self, other: Self) {
        self.attempts += other.attempts;
        self.commits += other.commits;
    }
}

impl Shared {
    /// How many have passed the latest gate.
    pub fn passed(&self) -> u32 {
        self.passed.load(Relaxed)
    }

    /// Lets the workers that have passed the gate park again.
    pub fn resume(&self) {
        self.passed.store(0, Relaxed);
        self.resumed.send_modify(|gates| *gates += 1);
    }

    pub fn is_idle(&self, workers: u32, jobs: usize) -> bool {
        self.taken.load(Relaxed) >= jobs && self.parked.load(Relaxed) == workers
    }

    pub fn count_attempt(&self) {
        self.attempts.fetch_add(1, Relaxed);
    }

    pub fn calls(&self) -> Calls {
        Calls { attempts: self.attempts.load(Relaxed), commits: self.commits.load(Relaxed) }
    }
}

enum Progress {
    PassedGate,
    Took(Job, Version),
}

struct Waiter {
    number: u32,
    board: TVar<Board>,
    /// With `--commit`, a variable on its own host that says how many gates it has passed.
    own_var: Option<TVar<u32>>,
    shared: Arc<Shared>,
    wake_log: Mutex<WakeLog>,
}

/// Runs one worker until the run stops, and returns its wake log.
pub async fn run(
    number: u32,
    tessel: Tessel,
    board: TVar<Board>,
    commit: bool,
    shared: Arc<Shared>,
) -> Result<WakeLog> {
    let own_var = if commit { Some(tessel.var(0).await?) } else { None };
    let waiter =
        Waiter { number, board, own_var, shared: shared.clone(), wake_log: Mutex::default() };
    let mut resumed = shared.resumed.subscribe();
    let mut gates = 0;
    loop {
        let waiter = &waiter;
        match call_until_done(&tessel, &shared, async move |tx| waiter.attempt(tx, gates).await)
            .await?
        {
            Some(Progress::PassedGate) => {
                if commit {
                    waiter.wake_log().committed(gates, now());
                }
                gates += 1;
                shared.passed.fetch_add(1, Relaxed);
                resumed.wait_for(|&resumed| resumed >= gates).await?;
            }
            Some(Progress::Took(job, version)) => {
                waiter.wake_log().took(job.number, version, now());
                shared.taken.fetch_add(1, Relaxed);
            }
            None => break,
        }
    }
    let mut wake_log = std::mem::take(&mut *waiter.wake_log());
    wake_log.wake(None, now());
    if let Some(own_var) = &waiter.own_var {
        wake_log.read_back(tessel.atomically(async |tx| own_var.read(tx).await).await?);
    }
    Ok(wake_log)
}

impl Waiter {
    fn wake_log(&self) -> std::sync::MutexGuard<'_, WakeLog> {
        self.wake_log.lock().expect("no one panics with the wake log")
    }

    async fn attempt(&self, tx: &Tx, gates: u32) -> Attempt<Progress> {
        self.shared.count_attempt();
        let board = self.board.read(tx).await?;
        if self.wake_log().wake(Some(board.version), now()) {
            self.shared.parked.fetch_sub(1, Relaxed);
        }
        if board.gate > gates {
            self.own_var.iter().try_for_each(|own_var| own_var.write(tx, gates + 1))?;
            return Ok(Progress::PassedGate);
        }
        let Some(index) = board.jobs.iter().position(|job| job.worker == self.number) else {
            self.wake_log().park(board.version, now());
            self.shared.parked.fetch_add(1, Relaxed);
            return tx.retry();
        };
        let mut next = board.successor();
        let job = next.jobs.remove(index);
        self.board.write(tx, &next)?;
        Ok(Progress::Took(job, next.version))
    }
}

/// Runs `body` until it commits or the run stops, repeating it while its host is unreachable. Every
/// job is taken before the run stops, so no commit that writes can be left in doubt.
pub async fn call_until_done<T>(
    tessel: &Tessel,
    shared: &Shared,
    body: impl AsyncFnOnce(&Tx) -> Attempt<T> + Clone,
) -> Result<Option<T>> {
    // Each worker has its own token, so that they do not all wait in one list.
    let stop = shared.stop.child_token();
    loop {
        match tessel.atomically_until(stop.cancelled(), body.clone()).await {
            Ok(value) => {
                shared.commits.fetch_add(1, Relaxed);
                return Ok(Some(value));
            }
            Err(Failure::NotApplied(Error::Cancelled)) => return Ok(None),
            Err(Failure::NotApplied(Error::Unreachable(_) | Error::Disconnected)) => {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            Err(failure) => bail!(failure),
        }
    }
}
