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
use super::room::{Guests, News, Wish};
use crate::clock::now;
use crate::crew::meeting::GATHERING;
use crate::crew::{child, meeting, raise_file_limit, receive, receive_reply, reply, send};
use crate::options::Common;

/// Asking wakes every process, which must not get in the way of the wakes that are being timed.
const RELEASE: Duration = Duration::from_millis(500);

/// What place 0 asks of another machine.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The reply says whether it can kill and restart the node of its last seat.
    Fill(Guests),
    Grant(Wish),
    /// The reply is its clock's reading.
    Time,
    Kill,
    Restart,
}

/// Dropping it kills and reaps the processes.
#[derive(Default)]
pub struct House {
    processes: Vec<Child>,
    rooms: Vec<UnixStream>,
}

impl House {
    pub async fn fill(&mut self, guests: Guests, common: &Common) -> Result<()> {
        raise_file_limit()?;
        for workers in guests.workers.chunks(common.workers_per_process) {
            let room = self.spawn(common).context(
                "starting a worker process; --workers-per-process makes do with fewer of them",
            )?;
            send(
                room,
                &Guests { board: guests.board.clone(), workers: workers.to_vec(), ..guests },
            )
            .await?;
        }
        for room in &mut self.rooms {
            receive_reply::<()>(room).await?;
        }
        Ok(())
    }

    fn spawn(&mut self, common: &Common) -> Result<&mut UnixStream> {
        let (process, ours) = child::start("sleeper", &[])?;
        let pid = Pid::from_child(self.processes.push_mut(process));
        common.worker_cores.iter().try_for_each(|cores| cores.pin_process(Some(pid)))?;
        ours.set_nonblocking(true)?;
        Ok(self.rooms.push_mut(UnixStream::from_std(ours)?))
    }

    pub async fn grant(&mut self, wish: &Wish) -> Result<News> {
        if let Wish::Passed = wish {
            sleep(RELEASE).await;
        }
        for room in &mut self.rooms {
            send(room, wish).await.context("a worker process has ended")?;
        }
        let mut news = News::default();
        for room in &mut self.rooms {
            news.merge(receive_reply(room).await?);
        }
        Ok(news)
    }
}

impl Drop for House {
    fn drop(&mut self) {
        // These fail only for a process that has ended already.
        self.processes.iter_mut().for_each(|process| drop(process.kill()));
        self.processes.iter_mut().for_each(|process| drop(process.wait()));
    }
}

/// Runs this machine's workers for place 0, and returns when place 0 has its result.
pub async fn lend(options: &Options) -> Result<()> {
    let common = &options.common;
    let (_, mut link) = meeting::join(common).await?;
    let silence = GATHERING + Duration::from_secs(common.seconds.into());
    let (mut house, mut has_stopped) = (House::default(), false);
    while let Ok(request) = timeout(silence, receive(&mut link)).await? {
        let link = &mut link;
        match request {
            Request::Fill(guests) => {
                let filled = house.fill(guests, common).await;
                reply(link, filled.map(|()| options.node_pid.is_some())).await?;
            }
            Request::Grant(wish) => {
                has_stopped = matches!(wish, Wish::Stopped);
                reply(link, house.grant(&wish).await).await?;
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
