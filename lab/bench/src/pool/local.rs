//! The worker processes of one machine.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::process::{Resource, getrlimit, setrlimit};
use tessel::NodeId;
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::Mutex;
use tokio::task::JoinSet;

use super::fork::ForkGroup;
use super::link::{frame, receive, send};
use super::monitor::{count_packets, monitor};
use crate::clock::now;
use crate::layout::{Layout, is_crowded};
use crate::options::Common;
use crate::plan::{Assignment, CpuPolicy, Order, Plan};
use crate::record::{Record, RecordSender};
use crate::testbed::Endpoint;

/// An open loop with no more workers than this cannot crowd a node out. Its workers do not yield,
/// since they would yield to every other program too, and on a busy machine would miss their rate.
const FEW_WORKERS: u32 = 16;

/// Dropping it kills and reaps the processes.
#[derive(Default)]
pub struct LocalPool {
    fork_groups: Vec<ForkGroup>,
    links: Vec<Arc<Mutex<Link>>>,
    tasks: JoinSet<()>,
    monitored: BTreeSet<NodeId>,
}

/// The link to one worker process, or to its replacement.
struct Link {
    to: OwnedWriteHalf,
    last_order: Option<Order>,
}

impl LocalPool {
    /// Starts the workers of `endpoints`, whose indexes in the configuration start at
    /// `first_endpoint`.
    pub async fn start(
        common: &Common,
        plan: &Plan,
        endpoints: &[Endpoint],
        first_endpoint: usize,
        layout: Option<&Layout>,
        sender: &RecordSender,
    ) -> Result<Self> {
        raise_file_limit()?;
        let seated = |worker| {
            let endpoint = endpoints
                .get(plan.configuration.endpoint_of(worker).checked_sub(first_endpoint)?)?;
            Some((worker, endpoint.clone()))
        };
        let workers: Vec<_> = (0..plan.configuration.workers).filter_map(seated).collect();
        let bystanders = plan.configuration.workers..plan.configuration.clients();
        let backlog_bytes = common.backlog_bytes() / workers.len().max(1) as u64;

        let processes = workers.len().div_ceil(common.workers_per_process);
        let are_few = common.rate.is_some() && plan.configuration.clients() <= FEW_WORKERS;
        let usual_policy = if are_few { CpuPolicy::Equal } else { CpuPolicy::Nice };
        let cpu_policy = match layout {
            Some(_) => CpuPolicy::Batch,
            None if is_crowded(processes, endpoints.len())? => CpuPolicy::Idle,
            None => usual_policy,
        };

        let mut local_pool = Self::default();
        local_pool.tasks.spawn(count_packets(common.place, sender.clone()));
        local_pool.monitor(endpoints, sender);
        let assign = |(process, workers): (usize, &[_])| {
            let own = layout.map(|layout| vec![layout.core_of(process, processes)]);
            let cores = own.or(common.worker_cores.clone().map(|cores| cores.0));
            Assignment {
                workers: workers.to_vec(),
                cores,
                cpu_policy,
                backlog_bytes,
                used_serials: 0,
            }
        };
        let mut assignments: Vec<_> =
            workers.chunks(common.workers_per_process).enumerate().map(assign).collect();
        // A bystander has a process to itself, and never runs below a worker's usual priority.
        assignments.extend(bystanders.filter_map(seated).map(|bystander| Assignment {
            workers: vec![bystander],
            cores: common.worker_cores.clone().map(|cores| cores.0),
            cpu_policy: usual_policy,
            backlog_bytes,
            used_serials: 0,
        }));
        let plan = Arc::from(frame(plan)?);
        for assignments in assignments.chunks(if common.unrelated { 1 } else { usize::MAX }) {
            local_pool.spawn(assignments, &plan, sender).await.context(
                "starting worker processes; --workers-per-process makes do with fewer of them",
            )?;
        }
        Ok(local_pool)
    }

    /// Starts to read the usage of those of these nodes that are new.
    pub fn monitor(&mut self, endpoints: &[Endpoint], sender: &RecordSender) {
        for endpoint in endpoints.iter().filter(|it| self.monitored.insert(it.node)) {
            self.tasks.spawn(monitor(endpoint.clone(), endpoints.len(), sender.clone()));
        }
    }

    async fn spawn(
        &mut self,
        assignments: &[Assignment],
        plan: &Arc<[u8]>,
        sender: &RecordSender,
    ) -> Result<()> {
        let fork_group = self.fork_groups.push_mut(ForkGroup::new()?);
        for assignment in assignments {
            let (from, to) = fork(fork_group, assignment, plan).await?;
            let link = self.links.push_mut(Arc::new(Mutex::new(Link { to, last_order: None })));
            let (link, assignment, plan, sender) =
                (link.clone(), assignment.clone(), plan.clone(), sender.clone());
            self.tasks.spawn(async move {
                if let Err(error) = attend(from, &link, assignment, &plan, &sender).await {
                    _ = sender.send(vec![Record::Failed(format!("{error:#}"))]).await;
                }
            });
        }
        fork_group.complete()
    }

    pub async fn order(&mut self, order: &Order) -> Result<()> {
        let framed = frame(order)?;
        for link in &self.links {
            let mut link = link.lock().await;
            link.last_order = Some(order.clone());
            // If the process has ended, `attend` replaces it or fails the run.
            _ = link.to.write_all(&framed).await;
        }
        Ok(())
    }
}

async fn fork(
    fork_group: &mut ForkGroup,
    assignment: &Assignment,
    plan: &[u8],
) -> Result<(OwnedReadHalf, OwnedWriteHalf)> {
    let link = fork_group.add()?;
    link.set_nonblocking(true)?;
    let (from, mut to) = UnixStream::from_std(link)?.into_split();
    to.write_all(&[&frame(assignment)?, plan].concat()).await?;
    Ok((from, to))
}

/// Forwards a process's records until all its workers have stopped. A process that was killed on
/// purpose is replaced, and the new one runs the rest of the round.
async fn attend(
    mut from: OwnedReadHalf,
    link: &Mutex<Link>,
    mut assignment: Assignment,
    plan: &[u8],
    sender: &RecordSender,
) -> Result<()> {
    let mut replacement = None;
    while let Some(used_serials) = listen(from, assignment.workers.len(), sender).await? {
        assignment.used_serials = used_serials;
        let (mut link, fork_group) = (link.lock().await, replacement.insert(ForkGroup::new()?));
        (from, link.to) = fork(fork_group, &assignment, plan).await?;
        fork_group.complete()?;
        if let Some(mut order) = link.last_order.clone() {
            if let Order::Run(round) = &mut order {
                round.span.start = now().min(round.span.end);
            }
            send(&mut link.to, &order).await?;
        }
    }
    Ok(())
}

/// Forwards records until all `workers` have stopped, or the process has died as it announced.
/// Returns how many serials it had used by then.
async fn listen(
    mut from: OwnedReadHalf,
    mut workers: usize,
    sender: &RecordSender,
) -> Result<Option<u32>> {
    let mut dying = None;
    while workers > 0 {
        let Ok(records) = receive::<Vec<Record>>(&mut from).await else {
            return dying.context("a worker process ended early").map(Some);
        };
        for record in &records {
            match *record {
                Record::Stopped => workers -= 1,
                Record::Dying(used_serials) => dying = Some(used_serials),
                _ => {}
            }
        }
        sender.send(records).await?;
    }
    Ok(None)
}

/// Each process takes a socket, and the usual limit is 1,024.
pub fn raise_file_limit() -> Result<()> {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    Ok(setrlimit(Resource::Nofile, limit)?)
}
