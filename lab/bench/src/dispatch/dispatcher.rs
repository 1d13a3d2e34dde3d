//! One worker's part in dispatch: a claim-then-pick loop, beside requests that arrive at random.
//!
//! Submits are a third of the requests, and each leads to one claim and one pick, which gives the
//! benchmark's mix. In a closed loop, submits could outrun the busiest host's pickers. So there a
//! submit costs a **credit** and a pick earns one, which bounds the backlog and keeps the mix.

use std::cell::Cell;
use std::future::pending;
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use serde::{Deserialize, Serialize};
use tessel::{Attempt, Lease, Tx};
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use super::bodies::{Bodies, Picked};
use super::long_call;
use super::orders::Sample;
use super::queue::{Job, Taken};
use super::request::{REQUESTS, Request, staffed};
use super::setting::{Reader, Setting};
use crate::arrivals::keep_open;
use crate::clock::{Micros, SECOND, now, until};
use crate::plan::Round;
use crate::record::{Bin, Operation, Outcome, Park, QueueId, Record, Serial, Timing};
use crate::warehouse::Picker;
use crate::worker::Worker;

/// The credits with which each worker starts a closed loop.
pub const CREDITS: u32 = 2;

/// What decides a worker's requests, and its deaths.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Workload {
    pub picker: Picker,
    pub rush: bool,
    /// The chance that a worker is killed in any one second.
    pub death_rate: f64,
    /// How many calls the first worker keeps open in addition to its share of the load.
    pub flood: usize,
}

/// A worker is killed at the worst time for its job, just after claiming it. The worker first lets
/// its requests end, so that the outcome of every call is known.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Working,
    DiesAtNextClaim,
    Dying,
}

pub struct Dispatcher<B> {
    worker: Rc<Worker>,
    workload: Workload,
    bodies: B,
    setting: Option<Setting>,
    /// For each host, how many of its queues have a worker.
    staffed: Vec<u8>,
    own: QueueId,
    fate: Cell<Fate>,
    credits: Semaphore,
    orders: Sample,
    /// When the worker's total wait for a core was last read, and what it was.
    waited_for_core: Cell<(Micros, Option<Micros>)>,
}

impl<B: Bodies> Dispatcher<B> {
    /// Makes `worker`'s calls until the run stops.
    pub async fn run(
        worker: &Rc<Worker>,
        workload: Workload,
        bodies: B,
        setting: Option<Setting>,
    ) -> Result<()> {
        let this = Rc::new(Self {
            worker: worker.clone(),
            workload,
            staffed: staffed(worker.configuration(), workload.picker.shape.hosts.into()),
            own: bodies.warehouse().own,
            bodies,
            setting,
            fate: Cell::new(Fate::Working),
            credits: Semaphore::new(0),
            orders: Sample::default(),
            waited_for_core: Cell::default(),
        });
        let requests = worker.rounds(async |round| this.live(round).await);
        let serving = spawn_local(this.clone().serve());
        tokio::try_join!(Box::pin(requests), async { serving.await? })?;
        this.orders.read_back(worker).await
    }

    /// Runs a round, unless the worker is killed first.
    async fn live(&self, round: &Round) -> Result<()> {
        let death_rate = self.workload.death_rate;
        if death_rate == 0.0 {
            return self.play(round).await;
        }
        let seconds = -self.worker.draw(|rng| rng.random::<f64>()).ln() / death_rate;
        let death = round.span.start.saturating_add((seconds * SECOND as f64) as Micros);
        let span = round.span.start..death.min(round.span.end);
        self.play(&Round { span, ..round.clone() }).await?;
        if death < round.span.end {
            self.fate.set(Fate::DiesAtNextClaim);
            sleep(until(round.span.end)).await;
            if self.fate.replace(Fate::Working) == Fate::Dying {
                return pending().await;
            }
        }
        Ok(())
    }

    async fn play(&self, round: &Round) -> Result<()> {
        let (worker, Workload { picker, rush, .. }) = (&*self.worker, &self.workload);
        self.waited_for_core.set((now(), worker.waited_for_core()));
        self.credits.forget_permits(usize::MAX);
        self.credits.add_permits(CREDITS as usize);
        let requests = worker.offer(round, f64::from(REQUESTS) / 100.0, |due| {
            let request = worker.draw(|rng| {
                let request = Request::choose(picker, &self.staffed, || worker.serial(), rng);
                if *rush { request.sometimes_rushed(rng) } else { request }
            });
            self.run_request(round, due, request)
        });
        let long = long_call::play(worker, round, &self.bodies.warehouse().bins, picker);
        let changes = async {
            match &self.setting {
                Some(setting) if worker.number == 0 => setting.keep_changing(worker, round).await,
                _ => Ok(()),
            }
        };
        tokio::try_join!(requests, long, self.flood(round), changes).map(drop)
    }

    /// A flood has no submits, since the workers could never claim so many jobs.
    async fn flood(&self, round: &Round) -> Result<()> {
        let Workload { ref picker, flood, .. } = self.workload;
        if flood == 0 || self.worker.number != 0 {
            return Ok(());
        }
        let unused = || Serial { worker: self.worker.number, count: 0 };
        let draw = || self.worker.draw(|rng| Request::choose(picker, &self.staffed, unused, rng));
        let mut requests =
            std::iter::repeat_with(draw).filter(|it| !matches!(it, Request::Submit(..)));
        let call = |due| self.run_request(round, due, requests.next().expect("it never ends"));
        keep_open(round.span.clone(), flood, call).await
    }

    async fn run_request(&self, round: &Round, due: Micros, request: Request) -> Result<()> {
        match request {
            Request::Change(operation) => self.change(due, operation).await,
            Request::Look(bins) => self.look(due, &bins).await,
            Request::Submit(queue, job) if round.rate.is_some() => {
                self.submit(due, queue, job).await
            }
            Request::Submit(queue, job) => {
                let credit = timeout(until(round.span.end), self.credits.acquire()).await;
                let Ok(credit) = credit else { return Ok(()) };
                credit?.forget();
                self.submit(now(), queue, job).await
            }
        }
    }

    /// Makes a call that first reads the setting, if there is one, and then runs `body`.
    async fn call<T>(
        &self,
        due: Micros,
        body: impl AsyncFn(&Tx) -> Attempt<T>,
    ) -> Result<(Option<T>, Timing)> {
        let reader = Reader::begin(self.setting.as_ref());
        let body = async |tx: &Tx| {
            reader.read(tx).await?;
            body(tx).await
        };
        let (result, timing) = self.worker.call(due, body).await?;
        if result.is_some() {
            reader.record_commit(&self.worker);
        }
        Ok((result, timing))
    }

    async fn submit(&self, due: Micros, to: QueueId, job: Job) -> Result<()> {
        let body = async |tx: &Tx| self.bodies.submit(tx, to, &job).await;
        let (put, timing) = self.call(due, body).await?;
        let outcome = put.map(|()| Outcome::Done);
        self.worker.record_call(Operation::Submit(job.serial, to), outcome, timing);
        Ok(())
    }

    async fn change(&self, due: Micros, operation: Operation) -> Result<()> {
        let changes = operation.changes();
        let body = async |tx: &Tx| self.bodies.change(tx, changes).await;
        let (outcome, timing) = self.call(due, body).await?;
        self.worker.record_call(operation, outcome, timing);
        Ok(())
    }

    async fn look(&self, due: Micros, bins: &[Bin]) -> Result<()> {
        let body = async |tx: &Tx| self.bodies.look(tx, bins).await;
        let (seen, timing) = self.call(due, body).await?;
        ensure!(seen.iter().flatten().all(|&stock| stock >= 0), "{bins:?} held {seen:?}");
        self.worker.record_call(Operation::Look(bins[0].host), seen.map(|_| Outcome::Done), timing);
        Ok(())
    }

    /// Claims and picks until the run stops.
    async fn serve(self: Rc<Self>) -> Result<()> {
        while let Some(Taken { job, lease, .. }) = self.claim().await? {
            if self.fate.get() == Fate::DiesAtNextClaim {
                self.fate.set(Fate::Dying);
                self.worker.record(Record::Lapsed(job.serial));
                match self.worker.die().await {}
            }
            match lease {
                Some(lease) => self.finish(&job, &lease).await?,
                None => self.pick(&job).await?,
            }
            self.credits.add_permits(1);
        }
        Ok(())
    }

    async fn claim(&self) -> Result<Option<Taken>> {
        let reader = Reader::begin(self.setting.as_ref());
        let parked = Cell::new(None);
        let wake = || {
            if let Some(since) = parked.take().filter(|since| now() - since >= SECOND) {
                self.record_park(since, now());
            }
        };
        let body = async |tx: &Tx| {
            // The park has ended, however long the setting then takes to read.
            wake();
            reader.read(tx).await?;
            let note_park = || {
                // A reading is a system call, and only helps to explain parks of over a second.
                let at = now();
                if at - self.waited_for_core.get().0 >= SECOND {
                    self.waited_for_core.set((at, self.worker.waited_for_core()));
                }
                parked.set(Some(at));
            };
            if B::CLAIMS_STAND {
                // The body cannot tell whether its claim will wait, so it counts as parked from now on.
                return self.bodies.claim(tx).await.inspect(|_| note_park());
            }
            let park = async |tx: &Tx| {
                note_park();
                tx.retry()
            };
            tx.or_else(async |tx| self.bodies.claim(tx).await, park).await
        };
        let (claimed, timing) = self.worker.call(now(), body).await?;
        wake();
        let taken = match self.worker.resolved.borrow_mut().pop() {
            Some(result) => {
                let (lease, tries) = result.lease().unzip();
                Some(Taken { job: result.get()?, lease, tries: tries.unwrap_or(1) })
            }
            None => claimed.map(B::taken).transpose()?,
        };
        if let Some(Taken { job, tries, .. }) = &taken {
            reader.record_commit(&self.worker);
            let operation = if *tries == 1 { Operation::Claim } else { Operation::ClaimAgain };
            let claim = operation(job.serial, self.own.host);
            self.worker.record_call(claim, Some(Outcome::Done), timing);
        }
        Ok(taken)
    }

    fn record_park(&self, since: Micros, until: Micros) {
        let readings = self.worker.waited_for_core().zip(self.waited_for_core.get().1);
        let without_core = readings.map(|(after, before)| after - before);
        let park = Park { worker: self.worker.number, queue: self.own, since, until, without_core };
        self.worker.record(Record::Parked(park));
    }

    async fn finish(&self, job: &Job, lease: &Lease) -> Result<()> {
        let body = async |tx: &Tx| self.bodies.finish(tx, job, lease).await;
        match self.call(now(), body).await? {
            (Some(None), _) => self.worker.record(Record::Lapsed(job.serial)),
            (picked, timing) => self.record_pick(job, picked.flatten(), timing),
        }
        Ok(())
    }

    async fn pick(&self, job: &Job) -> Result<()> {
        let body = async |tx: &Tx| self.bodies.pick(tx).await;
        let (picked, timing) = self.call(now(), body).await?;
        let picked = picked.map(|it| it.context("the job that it claimed was not in its hand"));
        self.record_pick(job, picked.transpose()?, timing);
        Ok(())
    }

    /// `picked` is `None` if the call was given up.
    fn record_pick(&self, claimed: &Job, picked: Option<Picked>, timing: Timing) {
        let job = picked.as_ref().map_or(claimed, |picked| &picked.job);
        if let Some(picked) = picked.as_ref().filter(|_| self.bodies.warehouse().has_orders) {
            self.orders.record_pick(&self.worker, picked);
        }
        let operation = Operation::Pick(job.serial, job.changes(self.own.host));
        self.worker.record_call(operation, picked.map(|picked| picked.outcome), timing);
    }
}
