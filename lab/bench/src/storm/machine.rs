//! The storm's worker processes on one machine of a fleet, and that machine's end of its connection
//! to place 0.

use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;
use tokio::time::{sleep, timeout};

use super::options::Options;
use super::process::{Assignment, Order, Response};
use crate::clock::now;
use crate::options::Common;
use crate::pool::meeting::GATHERING;
use crate::pool::{child, meeting, raise_file_limit, receive, receive_reply, reply, send};

/// An order wakes every process, so it is delayed this long to keep clear of the wakeups that are
/// being timed.
const RELEASE: Duration = Duration::from_millis(500);

/// What place 0 asks of another machine.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The reply says whether the machine can kill and restart the node of its last endpoint.
    Fill(Assignment),
    Obey(Order),
    /// The reply is the machine's current time.
    Time,
    Kill,
    Restart,
}

/// Dropping it kills and reaps the processes.
#[derive(Default)]
pub struct Machine {
    children: Vec<Child>,
    processes: Vec<UnixStream>,
}

impl Machine {
    pub async fn fill(&mut self, assignment: Assignment, common: &Common) -> Result<()> {
        raise_file_limit()?;
        for workers in assignment.workers.chunks(common.workers_per_process) {
            let process = self.spawn(common).context(
                "starting a worker process; --workers-per-process makes do with fewer of them",
            )?;
            send(
                process,
                &Assignment {
                    board: assignment.board.clone(),
                    workers: workers.to_vec(),
                    ..assignment
                },
            )
            .await?;
        }
        for process in &mut self.processes {
            receive_reply::<()>(process).await?;
        }
        Ok(())
    }

    fn spawn(&mut self, common: &Common) -> Result<&mut UnixStream> {
        let (process, ours) = child::start("waiter", &[])?;
        let pid = Pid::from_child(self.children.push_mut(process));
        common.worker_cores.iter().try_for_each(|cores| cores.pin_process(Some(pid)))?;
        ours.set_nonblocking(true)?;
        Ok(self.processes.push_mut(UnixStream::from_std(ours)?))
    }

    pub async fn obey(&mut self, order: &Order) -> Result<Response> {
        if let Order::Passed = order {
            sleep(RELEASE).await;
        }
        for process in &mut self.processes {
            send(process, order).await.context("a worker process has ended")?;
        }
        let mut response = Response::default();
        for process in &mut self.processes {
            response.merge(receive_reply(process).await?);
        }
        Ok(response)
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        // These fail only for a process that has ended already.
        self.children.iter_mut().for_each(|process| drop(process.kill()));
        self.children.iter_mut().for_each(|process| drop(process.wait()));
    }
}

/// Runs this machine's workers for place 0, and returns when place 0 has its result.
pub async fn lend(options: &Options) -> Result<()> {
    let common = &options.common;
    let (_, mut link) = meeting::join(common).await?;
    let silence = GATHERING + Duration::from_secs(common.seconds.into());
    let (mut machine, mut has_stopped) = (Machine::default(), false);
    while let Ok(request) = timeout(silence, receive(&mut link)).await? {
        let link = &mut link;
        match request {
            Request::Fill(assignment) => {
                let filled = machine.fill(assignment, common).await;
                reply(link, filled.map(|()| options.node_pid.is_some())).await?;
            }
            Request::Obey(order) => {
                has_stopped = matches!(order, Order::Stopped);
                reply(link, machine.obey(&order).await).await?;
            }
            Request::Time => reply(link, Ok(now())).await?,
            Request::Kill => reply(link, kill(options)).await?,
            Request::Restart => reply(link, restart(options)).await?,
        }
    }
    ensure!(has_stopped, "place 0 gave up the run; its output says why");
    Ok(())
}

fn kill(options: &Options) -> Result<()> {
    let pid = options.node_pid.and_then(Pid::from_raw).context("there is no --node-pid")?;
    kill_process(pid, Signal::KILL).context("killing the node")
}

fn restart(options: &Options) -> Result<()> {
    let command = options.restart_with.as_ref().context("there is no --restart-with")?;
    let status = Command::new("bash").args(["-c", command]).stdin(Stdio::null()).status()?;
    ensure!(status.success(), "--restart-with failed: {status}");
    Ok(())
}
