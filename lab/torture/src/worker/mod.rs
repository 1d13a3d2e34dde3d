//! A worker process: many tasks on one connection, each making one recorded call after another.
//!
//! The run gives orders on standard input, and closing that tells the worker to finish. Calls that
//! can park are then cancelled, and all others must end by themselves.

mod bodies;
mod call;
mod chain_task;
mod client;
mod depot_bodies;
pub mod orders;
mod roles;
mod timer_task;

use std::future::pending;
use std::io::{self, BufRead, BufReader};
use std::os::unix::process::parent_id;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{try_join_all, try_join3};
use tessel::{TVar, Tessel};
use tokio::select;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use self::chain_task::ChainTask;
pub use self::client::Client;
use self::orders::{Finish, HALT, Worker, doubts};
use self::roles::Script;
use crate::clock::{MILLISECOND, Nanos, now};
use crate::journal::{Ending, Event, Job, Journal};
use crate::retry::persist;
use crate::run_queue::RunQueue;
use crate::world::{TASKS, World};

impl Worker {
    pub fn run(&self) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let journal = Journal::create(&self.run, self.process)?;
        let (halt, halts) = mpsc::channel(1);
        let (running, finish) = watch::channel(());
        let run = parent_id();
        thread::spawn(move || {
            let orders = io::stdin().lines().map_while(Result::ok);
            orders.filter(|order| order == HALT).for_each(|_| _ = halt.try_send(()));
            drop(running);
            // If the run is gone, so is the cluster that the last calls are waiting for.
            while parent_id() == run {
                thread::sleep(Duration::from_millis(200));
            }
            std::process::exit(1);
        });
        runtime.block_on(self.work(journal, halts, &Finish(finish)))
    }

    async fn work(
        &self,
        journal: Journal,
        halts: mpsc::Receiver<()>,
        finish: &Finish,
    ) -> Result<()> {
        let (tessel, world) = select! {
            entered = self.enter() => entered?,
            () = finish.ordered() => return Ok(()),
        };
        let client = Client::new(tessel, world, journal, self.process);
        let tasks = (0..TASKS).map(|task| self.task(&client, task, finish));
        let chain_task = ChainTask::new(self, &client).run(finish);
        select! {
            ended = try_join3(try_join_all(tasks), chain_task, timer_task::run(self, &client, finish)) => ended.map(drop)?,
            failed = self.resolve_for_others(&client) => failed?,
            () = attend(&client, halts) => {}
        }
        client.tessel.close().await;
        Ok(())
    }

    async fn enter(&self) -> tessel::Result<(Tessel, World)> {
        let tessel = persist(async || Tessel::connect(&self.addresses).await).await?;
        let world = persist(async || {
            let world: TVar<World> = tessel.lookup(&self.world).await?;
            tessel.atomically(async |tx| world.read(tx).await).await
        });
        Ok((tessel.clone(), world.await?))
    }

    async fn task(&self, client: &Client, task: usize, finish: &Finish) -> Result<()> {
        let mut script = Script::new(&client.world, self.seed, self.process, task);
        while !finish.is_ordered() {
            let job = script.job();
            let deadline = script.deadline(&job);
            let stop = async {
                match (deadline, &job) {
                    (Some(limit), _) => sleep(limit).await,
                    (
                        _,
                        Job::Put { .. }
                        | Job::Take { .. }
                        | Job::Wait { .. }
                        | Job::Send { .. }
                        | Job::TakeLater { .. },
                    ) => finish.ordered().await,
                    _ => pending().await,
                }
            };
            if let (Ending::InDoubt(doubt), ..) = client.call(task, &job, stop).await {
                self.share_doubt(&doubt)?;
            }
            sleep(script.rest()).await;
        }
        Ok(())
    }

    /// Follows the shared list of doubts, and resolves some of those that other processes left.
    async fn resolve_for_others(&self, client: &Client) -> Result<()> {
        let (mut list, mut line) = (BufReader::new(doubts(&self.run)?), String::new());
        loop {
            list.read_line(&mut line)?;
            let Some((owner, doubt)) =
                line.strip_suffix('\n').and_then(|line| line.split_once(' '))
            else {
                sleep(Duration::from_millis(5)).await;
                continue;
            };
            if owner.parse() != Ok(self.process) && rand::random_ratio(1, 5) {
                persist(async || client.resolve(doubt).await).await?;
            }
            line.clear();
        }
    }
}

/// Records each node that the worker moves to and its waits for a core, and forwards orders.
async fn attend(client: &Client, mut halts: mpsc::Receiver<()>) {
    let (mut attached, run_queue) = (None, RunQueue::of_this_thread());
    let waited = || run_queue.waited().map_or(0, |waited| waited.as_nanos() as Nanos);
    let mut waited_before = waited();
    loop {
        let (at, so_far) = (now(), waited());
        let wait = so_far.saturating_sub(std::mem::replace(&mut waited_before, so_far));
        if wait >= MILLISECOND {
            client.journal.write(&Event::WithoutCore(at - wait..at));
        }
        let node = client.tessel.node();
        if attached.replace(node) != Some(node) {
            client.journal.write(&Event::Attached { at: now(), node });
        }
        if halts.try_recv().is_ok() {
            client.must_halt.set(true);
        }
        sleep(Duration::from_millis(10)).await;
    }
}
