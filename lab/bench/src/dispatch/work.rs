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
use tessel::{Attempt, Error, Lease, TVar, Tx};
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use super::long_call;
use super::options::Options;
use super::queue::{Job, OVERFLOW, QUEUES, Queue, RUSH, Taken};
use crate::arrivals::keep_open;
use crate::clock::{Micros, SECOND, now, until};
use crate::plan::{Configuration, Round};
use crate::record::{Bin, HostIndex, Operation, Outcome, Park, QueueId, Record, Serial};
use crate::warehouse::{Bins, Picker, share_out};
use crate::worker::Worker;

/// The credits with which each worker starts a closed loop.
pub const CREDITS: u32 = 2;
/// Requests are 60 calls in 100. The rest are claims and picks.
const REQUESTS: u32 = 60;
/// With `--rush`, one job in this many is a rush job.
const JOBS_PER_RUSH: u32 = 200;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Work {
    picker: Picker,
    bins: Vec<String>,
    ask_first: bool,
    rush: bool,
    /// The chance that a worker is killed in any one second.
    death_rate: f64,
    queues: Vec<Vec<String>>,
    flood: usize,
}

enum Request {
    Submit(QueueId, Job),
    /// A move or a transfer.
    Change(Operation),
    Look(Vec<Bin>),
}

/// A worker is killed at the worst time for its job, just after claiming it. The worker first lets
/// its requests end, so that the outcome of every call is known.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Working,
    DiesAtNextClaim,
    Dying,
}

struct Dispatcher {
    worker: Rc<Worker>,
    picker: Picker,
    bins: Bins,
    queues: Vec<Vec<Queue>>,
    /// For each host, how many of its queues have a worker.
    staffed: Vec<u8>,
    own: QueueId,
    rush: bool,
    death_rate: f64,
    fate: Cell<Fate>,
    hand: TVar<Option<Job>>,
    credits: Semaphore,
    /// How many calls the worker keeps open in addition to its share of the load.
    flood: usize,
    /// The worker's total wait for a core, as read at its last park or at the start of the round,
    /// whichever is later.
    waited_for_core: Cell<Option<Micros>>,
}

impl Work {
    pub(super) fn new(
        picker: Picker,
        bins: &Bins,
        queues: &[Vec<Queue>],
        options: &Options,
    ) -> Self {
        let Options { ask_first, rush, flood, .. } = *options;
        let queues = queues.iter().map(|queues| queues.iter().map(Queue::id).collect()).collect();
        let death_rate = if options.leases { f64::from(options.deaths) / 1000.0 } else { 0.0 };
        Self { picker, bins: bins.ids(), ask_first, rush, death_rate, queues, flood }
    }

    pub async fn run(&self, worker: &Rc<Worker>) -> Result<()> {
        let tessel = &worker.tessel;
        let open = |ids: &Vec<String>| ids.iter().map(|id| Queue::open(tessel, id)).collect();
        let dispatcher = Rc::new(Dispatcher {
            worker: worker.clone(),
            picker: self.picker,
            bins: Bins::open(tessel, &self.bins)?.asking_first(self.ask_first),
            queues: self.queues.iter().map(open).collect::<Result<_>>()?,
            staffed: staffed(worker.configuration(), self.queues.len()),
            own: queue_of(worker.configuration(), worker.number),
            rush: self.rush,
            death_rate: self.death_rate,
            fate: Cell::new(Fate::Working),
            hand: tessel.var(None).await?,
            credits: Semaphore::new(0),
            flood: if worker.number == 0 { self.flood } else { 0 },
            waited_for_core: Cell::default(),
        });
        let requests = worker.rounds(async |round| dispatcher.live(round).await);
        let serving = spawn_local(dispatcher.clone().serve());
        tokio::try_join!(Box::pin(requests), async { serving.await? }).map(drop)
    }
}

impl Request {
    fn choose(
        picker: &Picker,
        staffed: &[u8],
        serial: impl Fn() -> Serial,
        rng: &mut impl Rng,
    ) -> Self {
        let hosts = usize::from(picker.shape.hosts);
        let bins = match rng.random_range(0..REQUESTS) {
            0..20 => return Self::choose_job(picker, staffed, serial(), rng),
            20..40 => {
                let bins = picker.bins_on(picker.host(rng), 2, rng);
                return Request::Change(Operation::Move(share_out(&bins, || units(rng))));
            }
            40..55 if hosts == 1 => picker.bins_on(0, 2, rng),
            40..55 => picker.bins_apart(rng.random_range(2..=hosts.min(8)), rng),
            _ => {
                return Request::Look(picker.bins_on(
                    picker.host(rng),
                    rng.random_range(1..=4),
                    rng,
                ));
            }
        };
        Request::Change(Operation::Transfer(share_out(&bins, || units(rng))))
    }

    fn choose_job(picker: &Picker, staffed: &[u8], serial: Serial, rng: &mut impl Rng) -> Self {
        let mut hosts = std::iter::repeat_with(|| picker.host(rng));
        let host = hosts.find(|&host| staffed[usize::from(host)] > 0).expect("it never ends");
        let index = match rng.random_ratio(1, 10) {
            true => OVERFLOW,
            false => rng.random_range(0..staffed[usize::from(host)]),
        };
        let bins = picker.bins_on(host, 2, rng);
        let (from, to) = (bins[0].index, bins[1].index);
        let job = Job { serial, from, to, units: units(rng), host: None };
        Request::Submit(QueueId { host, index }, job)
    }

    /// Sends a few of the jobs to the rush queue.
    fn sometimes_rushed(self, rng: &mut impl Rng) -> Self {
        match self {
            Self::Submit(QueueId { host, .. }, job) if rng.random_ratio(1, JOBS_PER_RUSH) => {
                Self::Submit(RUSH, Job { host: Some(host), ..job })
            }
            request => request,
        }
    }
}

fn units(rng: &mut impl Rng) -> i8 {
    rng.random_range(1..=10)
}

fn queue_of(configuration: &Configuration, worker: u32) -> QueueId {
    let index = (configuration.rank_of(worker) % usize::from(QUEUES)) as u8;
    QueueId { host: configuration.home_of(worker), index }
}

fn staffed(configuration: &Configuration, hosts: usize) -> Vec<u8> {
    let mut staffed = vec![0; hosts];
    for QueueId { host, index } in
        (0..configuration.workers).map(|worker| queue_of(configuration, worker))
    {
        staffed[usize::from(host)] = staffed[usize::from(host)].max(index + 1);
    }
    staffed
}

impl Dispatcher {
    fn queue(&self, host: HostIndex, index: u8) -> &Queue {
        &self.queues[usize::from(host)][usize::from(index)]
    }

    /// Runs a round, unless the worker is killed first.
    async fn live(&self, round: &Round) -> Result<()> {
        if self.death_rate == 0.0 {
            return self.play(round).await;
        }
        let seconds = -self.worker.draw(|rng| rng.random::<f64>()).ln() / self.death_rate;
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
        let (worker, picker) = (&*self.worker, &self.picker);
        self.waited_for_core.set(worker.waited_for_core());
        self.credits.forget_permits(usize::MAX);
        self.credits.add_permits(CREDITS as usize);
        let requests = worker.offer(round, f64::from(REQUESTS) / 100.0, |due| {
            let request = worker.draw(|rng| {
                let request = Request::choose(picker, &self.staffed, || worker.serial(), rng);
                if self.rush { request.sometimes_rushed(rng) } else { request }
            });
            self.run_request(round, due, request)
        });
        let long = long_call::play(worker, round, &self.bins, picker);
        tokio::try_join!(requests, long, self.flood(round)).map(drop)
    }

    /// A flood has no submits, since the workers could never claim so many jobs.
    async fn flood(&self, round: &Round) -> Result<()> {
        if self.flood == 0 {
            return Ok(());
        }
        let unused = || Serial { worker: self.worker.number, count: 0 };
        let draw =
            || self.worker.draw(|rng| Request::choose(&self.picker, &self.staffed, unused, rng));
        let mut requests =
            std::iter::repeat_with(draw).filter(|it| !matches!(it, Request::Submit(..)));
        let call = |due| self.run_request(round, due, requests.next().expect("it never ends"));
        keep_open(round.span.clone(), self.flood, call).await
    }

    async fn run_request(&self, round: &Round, due: Micros, request: Request) -> Result<()> {
        match request {
            Request::Change(operation) => self.bins.perform(&self.worker, due, operation).await,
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

    async fn submit(&self, due: Micros, to: QueueId, job: Job) -> Result<()> {
        let queue = self.queue(to.host, to.index);
        let (put, timing) = self.worker.call(due, async |tx| queue.put(tx, job).await).await?;
        self.worker.record_call(
            Operation::Submit(job.serial, to),
            put.map(|()| Outcome::Done),
            timing,
        );
        Ok(())
    }

    async fn look(&self, due: Micros, bins: &[Bin]) -> Result<()> {
        let (seen, timing) =
            self.worker.call(due, async |tx| self.bins.read(tx, bins).await).await?;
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
                Some(lease) => self.finish(job, &lease).await?,
                None => self.pick(job).await?,
            }
            self.credits.add_permits(1);
        }
        Ok(())
    }

    async fn claim(&self) -> Result<Option<Taken>> {
        let parked = Cell::new(None);
        let wake = || {
            if let Some(since) = parked.take().filter(|since| now() - since >= SECOND) {
                self.record_park(since, now());
            }
        };
        let body = async |tx: &Tx| {
            wake();
            let park = async |tx: &Tx| {
                self.waited_for_core.set(self.worker.waited_for_core());
                parked.set(Some(now()));
                tx.retry()
            };
            tx.or_else(async |tx| self.take_in_hand(tx).await, park).await
        };
        let (taken, timing) = self.worker.call(now(), body).await?;
        wake();
        if let Some(Taken { job, tries, .. }) = &taken {
            let operation = if *tries == 1 { Operation::Claim } else { Operation::ClaimAgain };
            let claim = operation(job.serial, self.own.host);
            self.worker.record_call(claim, Some(Outcome::Done), timing);
        }
        Ok(taken)
    }

    fn record_park(&self, since: Micros, until: Micros) {
        let readings = self.worker.waited_for_core().zip(self.waited_for_core.get());
        let without_core = readings.map(|(after, before)| after - before);
        let park = Park { worker: self.worker.number, queue: self.own, since, until, without_core };
        self.worker.record(Record::Parked(park));
    }

    async fn take_in_hand(&self, tx: &Tx) -> Attempt<Taken> {
        let own = self.queue(self.own.host, self.own.index);
        let overflow = self.queue(self.own.host, OVERFLOW);
        if let Queue::Plain(jobs) = own {
            // A plain variable is read before it is written. Reading both at once takes one round
            // trip.
            tokio::try_join!(self.hand.read(tx), jobs.read(tx))?;
        }
        let routine = async |tx: &Tx| {
            tx.or_else(async |tx| own.take(tx).await, async |tx| overflow.take(tx).await).await
        };
        let rush = async |tx: &Tx| self.queue(RUSH.host, RUSH.index).take(tx).await;
        let taken = if self.rush { tx.or_else(rush, routine).await? } else { routine(tx).await? };
        // With leases, the lease records the claimed job, so the worker's own variable need not.
        if taken.lease.is_none() {
            self.hand.write(tx, Some(taken.job))?;
        }
        Ok(taken)
    }

    async fn finish(&self, job: Job, lease: &Lease) -> Result<()> {
        let changes = job.changes(self.own.host);
        let body = async |tx: &Tx| match tx.catch(async |tx| lease.finish(tx).await).await? {
            Ok(()) => self.bins.try_change(tx, &changes).await.map(Some),
            Err(Error::LeaseLost) => Ok(None),
            Err(error) => Err(error.into()),
        };
        match self.worker.call(now(), body).await? {
            (Some(None), _) => self.worker.record(Record::Lapsed(job.serial)),
            (outcome, timing) => self.worker.record_call(
                Operation::Pick(job.serial, changes),
                outcome.flatten(),
                timing,
            ),
        }
        Ok(())
    }

    async fn pick(&self, claimed: Job) -> Result<()> {
        let host = self.own.host;
        let body = async |tx: &Tx| {
            let Some(job) = self.hand.read(tx).await? else { return Ok(None) };
            self.hand.write(tx, None)?;
            Ok(Some((job, self.bins.try_change(tx, &job.changes(host)).await?)))
        };
        let (picked, timing) = self.worker.call(now(), body).await?;
        let (job, outcome) = match picked {
            Some(picked) => picked.context("the job that it claimed was not in its hand")?,
            None => (claimed, Outcome::Never),
        };
        self.worker.record_call(
            Operation::Pick(job.serial, job.changes(host)),
            Some(outcome),
            timing,
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;
    use crate::warehouse::{Shape, Skew};

    #[test]
    fn requests_keep_the_mix_and_jobs_go_only_where_a_worker_is() {
        let configuration = Configuration { workers: 3, bystanders: 0, homes: vec![5, 0] };
        let staffed = staffed(&configuration, 8);
        assert_eq!(staffed, [1, 0, 0, 0, 0, 2, 0, 0]);
        let picker = Picker { shape: Shape { bins: 800, hosts: 8 }, skew: Skew::Host, seed: 1 };
        let rng = &mut SmallRng::seed_from_u64(1);
        let mut counts = [0_i32; 5];
        for _ in 0..60_000 {
            let sort =
                match Request::choose(&picker, &staffed, || Serial { worker: 0, count: 0 }, rng) {
                    Request::Submit(QueueId { host: 0 | 5, index: OVERFLOW }, _) => 0,
                    Request::Submit(QueueId { host, index }, _) => {
                        assert!(index < staffed[usize::from(host)]);
                        1
                    }
                    Request::Change(Operation::Move(_)) => 2,
                    Request::Change(_) => 3,
                    Request::Look(_) => 4,
                };
            counts[sort] += 1;
        }
        let expected = [2_000, 18_000, 20_000, 15_000, 5_000];
        assert!(counts.iter().zip(expected).all(|(n, m)| (n - m).abs() < 400), "{counts:?}");
    }
}
