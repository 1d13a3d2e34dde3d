//! A worker process. It makes calls as it is ordered to, and records what each one did.
//!
//! It keeps no figures, so it stays small however long it runs. Every call that it records has a
//! known outcome: one that is in doubt when the run stops is resolved first.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::future::pending;
use std::num::NonZeroU64;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustix::process::{Signal, getpid, kill_process};
use tessel::{AnyResult, Attempt, Error, Failure, NodeId, Tessel, Tx, binding};
use tessel_torture::RunQueue;
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::runtime::{Builder, LocalOptions};
use tokio::sync::{Notify, watch};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::arrivals::{Arrivals, closed_loop, keep_open};
use crate::clock::{Micros, cpu_time, now, until};
use crate::options::Cores;
use crate::plan::{Assignment, Configuration, CpuPolicy, EncodedWork, Order, Plan, Round};
use crate::pool::{fork_each, receive, send};
use crate::record::{Call, Operation, Outcome, Record, Serial, Timing, WorkerCpu};
use crate::testbed::Endpoint;

/// How long to wait before trying an unreachable host again.
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// The timers of the workers on one core fire together, since each interrupt is expensive. A call
/// may therefore start this much after it is due. Its latency still counts from when it was due.
const CROWD_GRAIN: Micros = 500;
/// What an open call holds on the heap, beside its future. Dispatch's were measured at 2.5 KiB.
const CALL_HEAP_BYTES: u64 = 3 << 10;
const RESOLVING: Duration = Duration::from_secs(30);

/// A scenario's part in a worker process.
pub trait Workload: Sized + 'static {
    /// Decodes what the scenario's controller sent.
    fn decode(work: &EncodedWork) -> Result<Self>;

    /// Makes one worker's calls until the run stops.
    async fn run(&self, worker: &Rc<Worker>) -> Result<()>;
}

/// What the workers of one process share.
struct Process {
    seed: u64,
    configuration: Configuration,
    records: RefCell<Vec<Record>>,
    /// Signals that there are records. A worker with none sets no timer, and so costs nothing while
    /// it waits.
    written: Notify,
    /// The controller is waiting for one of the records.
    urgent: Notify,
    round: watch::Sender<Option<Round>>,
    /// Where each host is led from, once any has moved.
    seats: watch::Sender<Vec<Endpoint>>,
    stop: CancellationToken,
    run_queue: RunQueue,
    grain: Micros,
    /// The memory that the open calls of each worker may use.
    backlog_bytes: u64,
    used_serials: u32,
}

/// Thousands of runnable workers would otherwise leave a node on the same machine almost no CPU.
pub const NICENESS: i32 = 10;
const NICEST: i32 = 19;

pub fn main<W: Workload>() -> Result<()> {
    tessel::align_code();
    let Some(link) = fork_each()? else { return Ok(()) };
    let runtime = Builder::new_current_thread().enable_all().build_local(LocalOptions::default())?;
    runtime.block_on(async {
        link.set_nonblocking(true)?;
        let (mut from, to) = UnixStream::from_std(link)?.into_split();
        let assignment: Assignment = receive(&mut from).await?;
        if let Some(cores) = assignment.cores.clone() {
            Cores(cores).pin().context("--worker-cores")?;
        }
        give_way(assignment.cpu_policy).context("lowering a worker's priority")?;
        let (process, workload) = {
            let Plan { work, seed, configuration } = receive(&mut from).await?;
            (Rc::new(Process::new(seed, configuration, &assignment)), Rc::new(W::decode(&work)?))
        };
        let first = assignment.workers.first().map_or(0, |(number, _)| *number);
        for (number, endpoint) in assignment.workers {
            spawn_local(process.clone().work(workload.clone(), number, endpoint));
        }
        // Either future ends only when the controller has gone, so there is no one to report to.
        tokio::select! {
            _ = process.obey(from) => Ok(()),
            _ = process.report(to, first) => Ok(()),
        }
    })
}

#[allow(unsafe_code)]
fn give_way(cpu_policy: CpuPolicy) -> std::io::Result<()> {
    let policy = match cpu_policy {
        CpuPolicy::Equal => return Ok(()),
        CpuPolicy::Nice => return Ok(rustix::process::nice(NICENESS).map(drop)?),
        CpuPolicy::Batch => rustix::process::nice(NICEST).map(|_| libc::SCHED_BATCH)?,
        CpuPolicy::Idle => rustix::process::nice(NICENESS).map(|_| libc::SCHED_IDLE)?,
    };
    // SAFETY: the parameters are plain numbers, for which zero is right.
    match unsafe { libc::sched_setscheduler(0, policy, &std::mem::zeroed()) } {
        0 => Ok(()),
        _ => Err(std::io::Error::last_os_error()),
    }
}

impl Process {
    fn new(
        seed: u64,
        configuration: Configuration,
        &Assignment { cpu_policy, backlog_bytes, used_serials, .. }: &Assignment,
    ) -> Self {
        let (records, written, urgent, round, seats, stop) = Default::default();
        let grain = if matches!(cpu_policy, CpuPolicy::Batch) { CROWD_GRAIN } else { 1 };
        let run_queue = RunQueue::of_this_thread();
        Self {
            seed,
            configuration,
            records,
            written,
            urgent,
            round,
            seats,
            stop,
            run_queue,
            grain,
            backlog_bytes,
            used_serials,
        }
    }

    async fn obey(&self, mut from: OwnedReadHalf) -> Result<()> {
        loop {
            match receive(&mut from).await? {
                Order::Run(round) => drop(self.round.send_replace(Some(round))),
                Order::Follow(seats) => drop(self.seats.send_replace(seats)),
                Order::Stop => self.stop.cancel(),
            }
        }
    }

    /// Each process reports at a different point in the period, so that the reports are spread out.
    async fn report(&self, mut to: OwnedWriteHalf, first_worker: u32) -> Result<()> {
        let configuration = &self.configuration;
        let period = configuration.report_period();
        let phase = period * Micros::from(first_worker) / Micros::from(configuration.clients());
        let is_bystander = first_worker >= configuration.workers;
        let (mut reported_at, mut cpu_by_then) = (now(), cpu_time());
        loop {
            self.written.notified().await;
            let next = ((now() - phase) / period + 1) * period + phase;
            let _ = timeout(until(next), self.urgent.notified()).await;
            let mut records = self.records.take();
            if !is_bystander {
                let (from, before) = (reported_at, cpu_by_then);
                (reported_at, cpu_by_then) = (now(), cpu_time());
                let cpu = WorkerCpu { from, until: reported_at, used: cpu_by_then - before };
                records.push(Record::WorkerCpu(cpu));
            }
            send(&mut to, &records).await?;
            if records.iter().any(|record| matches!(record, Record::Dying(_))) {
                kill_process(getpid(), Signal::KILL)?;
            }
        }
    }

    async fn work(self: Rc<Self>, workload: Rc<impl Workload>, number: u32, endpoint: Endpoint) {
        let work = async {
            let worker = Rc::new(Worker::connect(self.clone(), number, &endpoint).await?);
            let following = spawn_local(worker.clone().follow_host());
            workload.run(&worker).await?;
            following.abort();
            _ = following.await;
            Rc::into_inner(worker).context("a task outlived its worker")?.tessel.close().await;
            anyhow::Ok(())
        };
        self.announce(match work.await {
            Ok(()) => Record::Stopped,
            Err(error) => Record::Failed(format!("worker {number}: {error:#}")),
        });
    }

    fn write(&self, record: Record) {
        let mut records = self.records.borrow_mut();
        if records.is_empty() {
            self.written.notify_one();
        }
        records.push(record);
    }

    fn announce(&self, record: Record) {
        self.write(record);
        self.urgent.notify_one();
    }
}

/// One worker, with a connection of its own.
pub struct Worker {
    pub number: u32,
    pub tessel: Tessel,
    /// The node that it is meant to use.
    seat: Cell<NodeId>,
    process: Rc<Process>,
    rng: RefCell<SmallRng>,
    serials: Cell<u32>,
    /// The results of the commits that were in doubt, and were applied. Their `Later`s stay empty.
    pub resolved: RefCell<Vec<AnyResult>>,
}

impl Worker {
    async fn connect(process: Rc<Process>, number: u32, endpoint: &Endpoint) -> Result<Self> {
        let tessel = endpoint.connect().await?;
        let serials = Cell::new(process.used_serials);
        let seed = (process.seed ^ u64::from(serials.get())).rotate_left(32) ^ u64::from(number);
        let rng = RefCell::new(SmallRng::seed_from_u64(seed));
        let resolved = RefCell::default();
        Ok(Self { number, tessel, seat: endpoint.node.into(), process, rng, serials, resolved })
    }

    /// Moves the worker's connection to its host's node, whenever that changes.
    async fn follow_host(self: Rc<Self>) {
        let host = usize::from(self.configuration().home_of(self.number));
        let mut seats = self.process.seats.subscribe();
        while seats.changed().await.is_ok() {
            let seat = seats.borrow_and_update()[host].clone();
            if self.seat.replace(seat.node) != seat.node {
                binding::move_to(&self.tessel, seat.address);
            }
        }
    }

    pub fn configuration(&self) -> &Configuration {
        &self.process.configuration
    }

    /// How long its process has waited for a core so far.
    pub fn waited_for_core(&self) -> Option<Micros> {
        self.process.run_queue.waited().map(|waited| waited.as_micros() as Micros)
    }

    /// Makes a random choice, by the run's seed.
    pub fn draw<T>(&self, choose: impl FnOnce(&mut SmallRng) -> T) -> T {
        choose(&mut self.rng.borrow_mut())
    }

    /// A unique name for a job or an item.
    pub fn serial(&self) -> Serial {
        Serial { worker: self.number, count: self.serials.replace(self.serials.get() + 1) }
    }

    /// Reports that the worker is ready, and then runs each round that is ordered, until the run
    /// stops.
    pub async fn rounds(&self, play: impl AsyncFn(&Round) -> Result<()>) -> Result<()> {
        let mut rounds = self.process.round.subscribe();
        // A replacement worker is sent its round at once, which may arrive before it has connected.
        if rounds.borrow().is_some() {
            rounds.mark_changed();
        }
        self.process.announce(Record::Ready);
        while self.process.stop.run_until_cancelled(rounds.changed()).await.is_some() {
            let round = rounds.borrow_and_update().clone().context("a round was ordered")?;
            play(&round).await?;
            self.process.announce(Record::Quiet);
        }
        Ok(())
    }

    /// Makes this worker's calls of `round`. All the workers together make `share` of the round's
    /// rate.
    pub async fn offer<F>(
        &self,
        round: &Round,
        share: f64,
        call: impl FnMut(Micros) -> F,
    ) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        let span = round.span.clone();
        let Some(rate) = round.rate else { return closed_loop(span, call).await };
        let per_second = rate * share / f64::from(self.configuration().workers);
        let fit = self.process.backlog_bytes / (size_of::<F>() as u64 + CALL_HEAP_BYTES);
        let (grain, max_open) = (self.process.grain, fit.max(1) as usize);
        let arrivals = Arrivals { span, per_second, burst: round.burst, grain, max_open };
        self.record(Record::Offered(arrivals.offer(self.draw(SmallRng::from_rng), call).await?));
        Ok(())
    }

    /// Like `offer`, but a closed loop keeps `in_flight` calls open.
    pub async fn offer_many<F>(
        &self,
        round: &Round,
        share: f64,
        in_flight: u32,
        call: impl FnMut(Micros) -> F,
    ) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        match round.rate {
            Some(_) => self.offer(round, share, call).await,
            None => keep_open(round.span.clone(), in_flight as usize, call).await,
        }
    }

    /// Returns once the run has been told to stop.
    pub async fn stopped(&self) {
        self.process.stop.cancelled().await;
    }

    /// Runs `body` until it commits, or the run stops and it is known that it never will.
    pub async fn call<T>(
        &self,
        due: Micros,
        body: impl AsyncFnOnce(&Tx) -> Attempt<T> + Clone,
    ) -> Result<(Option<T>, Timing)> {
        let timing = &RefCell::new(Timing { due, sent: due, ..Timing::default() });
        // The result is saved here, because a commit that was in doubt returns no value.
        let last = &Cell::new(None);
        let in_a_row = &Cell::new(0);
        let observed = async move |tx: &Tx| {
            in_a_row.set(timing.borrow_mut().count_attempt(tx.reason(), in_a_row.get()));
            last.set(Some((body(tx).await?, binding::share(tx))));
            timing.borrow_mut().sent = now();
            Ok(())
        };
        let stop = &self.process.stop;
        let committed = loop {
            if stop.is_cancelled() {
                break false;
            }
            match self.tessel.atomically_until(stop.cancelled(), observed.clone()).await {
                Ok(()) => break true,
                Err(Failure::NotApplied(Error::Cancelled)) => break false,
                Err(Failure::NotApplied(Error::Unreachable(_) | Error::Disconnected)) => {
                    timing.borrow_mut().errors += 1;
                    sleep(RETRY_PAUSE).await;
                }
                Err(Failure::NotApplied(error)) => bail!(error),
                Err(Failure::InDoubt(id)) => {
                    let outcome = timeout(RESOLVING, self.tessel.resolve_with_results(&id)).await;
                    let (outcome, results) =
                        outcome.with_context(|| format!("{id} stays in doubt"))??;
                    self.resolved.borrow_mut().extend(results);
                    anyhow::ensure!(outcome != tessel::Outcome::Forgotten, "{id} was forgotten");
                    break outcome == tessel::Outcome::Committed;
                }
            }
        };
        let (result, tx) = last.take().filter(|_| committed).unzip();
        let timestamp = tx.as_ref().and_then(binding::committed_at).and_then(NonZeroU64::new);
        Ok((result, Timing { ended: now(), timestamp, ..timing.take() }))
    }

    /// Has this worker's process killed, once its records are sent. No call may be open.
    pub async fn die(&self) -> Infallible {
        self.process.announce(Record::Dying(self.serials.get()));
        pending().await
    }

    pub fn record(&self, record: Record) {
        self.process.write(record);
    }

    /// Records a call that ended with `outcome`, or that never committed.
    pub fn record_call(&self, operation: Operation, outcome: Option<Outcome>, timing: Timing) {
        let outcome = outcome.unwrap_or(Outcome::Never);
        self.record(Record::Call(Call { worker: self.number, operation, outcome, timing }));
    }
}
