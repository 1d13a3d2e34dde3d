//! Telling a variable's host of a handle, for a caller that cannot await.
//!
//! `Deserialize` has to block, and may be blocking the very runtime that serves the program's
//! connection. So each connection can start an **escort**: a second session, on a thread of its own,
//! which holds such handles.

use std::sync::mpsc::{RecvTimeoutError, SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use tessel_wire::{ClusterId, VarId};
use tessel_worker::{Hold, Worker};
use tokio::runtime;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::link::Routes;
use crate::{Error, Result, Tessel};

/// How long a caller is blocked, at most.
const PATIENCE: Duration = Duration::from_secs(10);

type Job = (VarId, SyncSender<Result<Hold>>);

/// A connection's escort. Once this is dropped, its session [lingers](crate::link::anchor) for the
/// handles that it holds.
pub(super) struct Escort {
    cluster: ClusterId,
    routes: Routes,
    /// The connection's own worker, which has heard of other nodes.
    worker: Worker,
    jobs: Mutex<Option<UnboundedSender<Job>>>,
}

impl Escort {
    /// It does nothing until it is first used.
    pub(super) fn new(cluster: ClusterId, routes: Routes, worker: &Worker) -> Self {
        Self { cluster, routes, worker: worker.clone(), jobs: Mutex::default() }
    }

    /// Blocks until the variable's host has heard of the hold that this returns.
    pub(super) fn hold(&self, var: VarId) -> Result<Hold> {
        let (reply, result) = sync_channel(1);
        let mut jobs = self.jobs.lock();
        let running = jobs.take().filter(|it| !it.is_closed());
        _ = jobs.insert(running.map_or_else(|| self.start(), Ok)?).send((var, reply));
        drop(jobs);
        match result.recv_timeout(PATIENCE) {
            Ok(result) => result,
            Err(RecvTimeoutError::Timeout) => Err(Error::Unreachable(var.host)),
            Err(RecvTimeoutError::Disconnected) => Err(Error::Disconnected),
        }
    }

    fn start(&self) -> Result<UnboundedSender<Job>> {
        let (sender, jobs) = unbounded_channel();
        let fallbacks = self.worker.welcome().map(|it| it.fallbacks.clone()).unwrap_or_default();
        let serving = serve(self.cluster, self.routes.and(&fallbacks), jobs);
        let run = move || {
            let runtime = runtime::Builder::new_current_thread().enable_all().build();
            runtime.map(|runtime| runtime.block_on(serving))
        };
        match thread::Builder::new().name("tessel-escort".into()).spawn(run) {
            Ok(_) => Ok(sender),
            Err(error) => Err(Error::Invalid(format!("could not start a thread: {error}"))),
        }
    }
}

/// If it cannot connect it drops the jobs, and the next job starts another thread.
async fn serve(cluster: ClusterId, routes: Routes, mut jobs: UnboundedReceiver<Job>) {
    let connected = Tessel::start(routes, None).await;
    let Some(tessel) = connected.ok().filter(|it| it.cluster() == cluster) else { return };
    super::holding::list_as_escort(&tessel.link().worker);
    while let Some((var, reply)) = jobs.recv().await {
        let worker = tessel.link().worker.clone();
        tokio::spawn(async move {
            let hold = worker.adopt(var);
            reply.send(worker.enrol_hold(var).await.map(|()| hold).map_err(Error::from_core))
        });
    }
    tessel.close().await;
}
