//! The worker processes of one machine.

use anyhow::{Context, Result};
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::task::JoinSet;

use super::brood::Brood;
use super::link::{frame, receive};
use super::monitor::{count_packets, monitor};
use super::{Assignment, Manner, Order, Plan, Post};
use crate::Common;
use crate::layout::{Layout, is_crowded};
use crate::record::Record;
use crate::site::Seat;

/// Dropping it kills and reaps the processes.
#[derive(Default)]
pub struct Team {
    broods: Vec<Brood>,
    links: Vec<OwnedWriteHalf>,
    tasks: JoinSet<()>,
}

impl Team {
    /// Starts the workers of `seats`, which stand in the configuration from `first_seat` on.
    pub async fn start(
        common: &Common,
        plan: &Plan,
        seats: &[Seat],
        first_seat: usize,
        layout: Option<&Layout>,
        post: &Post,
    ) -> Result<Self> {
        raise_file_limit()?;
        let seated = |worker| {
            let seat = seats.get(plan.configuration.seat_of(worker).checked_sub(first_seat)?)?;
            Some((worker, seat.clone()))
        };
        let workers: Vec<_> = (0..plan.configuration.workers).filter_map(seated).collect();
        let bystanders = plan.configuration.workers..plan.configuration.clients();
        let backlog_bytes = common.backlog_bytes() / workers.len().max(1) as u64;

        let processes = workers.len().div_ceil(common.workers_per_process);
        let manner = match layout {
            Some(_) => Manner::InTurn,
            None if is_crowded(processes, seats.len())? => Manner::Idle,
            None => Manner::Nice,
        };

        let mut team = Self::default();
        team.tasks.spawn(count_packets(common.place, post.clone()));
        for seat in seats {
            team.tasks.spawn(monitor(seat.clone(), post.clone()));
        }
        let assign = |(process, workers): (usize, &[_])| {
            let own = layout.map(|layout| vec![layout.core_of(process, processes)]);
            let cores = own.or(common.worker_cores.clone().map(|cores| cores.0));
            Assignment { workers: workers.to_vec(), cores, manner, backlog_bytes }
        };
        let mut assignments: Vec<_> =
            workers.chunks(common.workers_per_process).enumerate().map(assign).collect();
        // A bystander has a process to itself, and never runs below a worker's usual priority.
        assignments.extend(bystanders.filter_map(seated).map(|bystander| Assignment {
            workers: vec![bystander],
            cores: common.worker_cores.clone().map(|cores| cores.0),
            manner: Manner::Nice,
            backlog_bytes,
        }));
        let plan = frame(plan)?;
        for assignments in assignments.chunks(if common.unrelated { 1 } else { usize::MAX }) {
            team.spawn(assignments, &plan, post).await.context(
                "starting worker processes; --workers-per-process makes do with fewer of them",
            )?;
        }
        Ok(team)
    }

    async fn spawn(&mut self, assignments: &[Assignment], plan: &[u8], post: &Post) -> Result<()> {
        let brood = self.broods.push_mut(Brood::new()?);
        for assignment in assignments {
            let link = brood.add()?;
            link.set_nonblocking(true)?;
            let (from, mut to) = UnixStream::from_std(link)?.into_split();
            self.tasks.spawn(listen(from, assignment.workers.len(), post.clone()));
            to.write_all(&[&frame(assignment)?, plan].concat()).await?;
            self.links.push(to);
        }
        brood.complete()
    }

    pub async fn order(&mut self, order: &Order) -> Result<()> {
        let order = frame(order)?;
        for link in &mut self.links {
            link.write_all(&order).await.context("a worker process has ended")?;
        }
        Ok(())
    }
}

/// Passes on a process's records until all its `workers` have stopped.
async fn listen(mut from: OwnedReadHalf, mut workers: usize, post: Post) {
    while workers > 0 {
        let Ok(records) = receive::<Vec<Record>>(&mut from).await else {
            let failure = Record::Failed("a worker process ended early".into());
            return drop(post.send(vec![failure]).await);
        };
        workers -= records.iter().filter(|record| matches!(record, Record::Stopped)).count();
        if post.send(records).await.is_err() {
            return;
        }
    }
}

/// Each process takes a socket, and the usual limit is 1,024.
pub fn raise_file_limit() -> Result<()> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    Ok(setrlimit(Resource::Nofile, limit)?)
}
