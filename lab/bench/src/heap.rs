//! `tessel bench heap`: very many small variables that are reachable from names, and a little
//! garbage.
//!
//! It shows what a variable costs to keep, and whether garbage is reclaimed in time however large
//! the heap is. Half of the variables are in maps of short chains, and half in one list that
//! alternates between hosts. At the end the list loses its name.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use tessel::{Attempt, Error, HostId, TMap, TVar, Tessel, Tx};
use tessel_launch::Survey;
use tessel_wire::VarId;
use tokio::task::{block_in_place, spawn_blocking};
use tokio::time::sleep;

use crate::churn::ledger::gone;
use crate::clock::{Micros, SECOND, now};
use crate::harness::Latency;
use crate::options::Common;
use crate::report::{Check, Event, Observer, Report, rounded};
use crate::testbed::{Testbed, survey};

/// The five minutes that P5 allows for reclaiming.
const PROMISED: Micros = 300 * SECOND;
const CHAIN: u64 = 8;
/// How many variables one transaction makes.
const BATCH: u64 = 1024;
/// Calls a second. One in ten leaves a cycle across two hosts as garbage.
const RATE: f64 = 100.0;
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// The heap counts as fully examined once every host's last collection took less than this many
/// milliseconds.
const QUICK_MS: u64 = 1000;

/// The flags of `tessel bench heap`. Its `--seconds` is how long the idle cluster is measured for, and
/// then how long garbage is made for while nodes restart. Its `--rate` is in calls a second [default: 100].
#[derive(Clone, Debug, clap::Args)]
#[group(id = "heap")]
pub struct Options {
    /// How many variables are reachable from names
    #[arg(long, default_value_t = 1_000_000)]
    pub variables: u64,
    /// Kill and restart some node this often, once the idle cluster has been measured
    #[arg(long, value_name = "SECONDS", conflicts_with = "address")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub restart_every: Option<u32>,
    /// The flags that every scenario takes.
    #[command(flatten)]
    pub common: Common,
}

#[derive(Serialize, Deserialize)]
struct Link(u32, Option<TVar<Link>>);

type Chains = TMap<u64, TVar<Link>>;

/// What was built, and the light traffic on it.
struct Heap {
    tessel: Tessel,
    hosts: Vec<HostId>,
    name: String,
    /// The length of the list, and how many chains each host's map has.
    list_len: u64,
    chains: u64,
    /// The garbage that has not yet been seen to be deleted, with the time at which it became
    /// garbage.
    garbage: RefCell<BTreeMap<VarId, Micros>>,
    damage: RefCell<Vec<String>>,
    latency: RefCell<Latency>,
    attempts: Cell<u64>,
}

struct Run<'a> {
    testbed: Testbed,
    heap: &'a Heap,
    rng: SmallRng,
    rate: f64,
    /// How often a node restarts, and when the next does.
    restarts: Option<(Micros, Micros)>,
    restarted: u64,
    slowest: Micros,
    survey: Survey,
}

/// Runs the scenario. Dropping the future ends its processes.
pub async fn run(options: &Options, observer: Observer<'_>) -> Result<Report> {
    let common = &options.common;
    ensure!(common.machines == 1, "heap makes its calls from one machine");
    let testbed = Testbed::open(common, observer).await?;
    ensure!(testbed.hosts.len() >= 2, "it takes two nodes for a list to alternate between hosts");
    let mut stage = |stage: &str| observer(Event::Stage(stage.into()));
    let (empty, began) = (survey(&testbed.addresses()).await?, now());
    stage(&format!("making {} variables", options.variables));
    let heap = Heap::build(&testbed, options.variables).await?;
    let mut report = testbed.describe("heap", common)?;
    report.set("variables", heap.len());
    report.set("build_s", in_seconds(now() - began));
    let (rng, rate) = (SmallRng::seed_from_u64(testbed.seed), common.rate.unwrap_or(RATE));
    let (survey, window) = (empty.clone(), Micros::from(common.seconds) * SECOND);
    let mut run =
        Run { testbed, heap: &heap, rng, rate, restarts: None, restarted: 0, slowest: 0, survey };

    stage("waiting for the hosts to have examined them");
    let built = now();
    run.pass_until(true, |run| run.slowest > 0 && run.is_calm()).await?;
    report.set("examined_after_s", in_seconds(now() - built));
    stage("measuring the idle cluster");
    let (before, start) = (run.survey.clone(), now());
    drop((heap.latency.take(), heap.attempts.take()));
    run.pass_for(window).await?;
    let cpu_us = usage(&run.survey).0.saturating_sub(usage(&before).0);
    report.set_ratio("idle_cores", cpu_us as f64, (now() - start) as f64);
    let latency = heap.latency.take();
    latency.report(&mut report);
    report.set_ratio("tps", latency.count() as f64, in_seconds(now() - start));
    report.set_ratio("attempts_per_commit", heap.attempts.get() as f64, latency.count() as f64);
    report.set_ratio("node_cpu_us_per_commit", cpu_us as f64, latency.count() as f64);
    let replicas = heap.len() * run.testbed.hosts[0].replicas as u64;
    let bytes = usage(&run.survey).1.saturating_sub(usage(&empty).1);
    report.set_ratio("bytes_per_variable", bytes as f64, replicas as f64);

    stage("making garbage, and waiting for it to go");
    run.restarts = options.restart_every.map(|every| (Micros::from(every) * SECOND, now()));
    run.pass_for(window).await?;
    let kept = variables(&empty) + heap.len() + heap.hosts.len() as u64;
    let mut wrong_counts = Vec::from_iter(run.await_count(kept).await?);
    stage("the list has lost its name; waiting for it to go");
    drop(again(async || heap.tessel.unregister(&heap.name).await).await?);
    let unnamed = now();
    wrong_counts.extend(run.await_count(kept - heap.list_len).await?);
    let list_took = now() - unnamed;

    report.set("restarts", run.restarted);
    report.set("garbage_max_s", in_seconds(run.slowest));
    report.set("list_reclaim_s", in_seconds(list_took));
    report.set("reclaim_max_s", in_seconds(run.slowest.max(list_took)));
    let late = (run.slowest > PROMISED).then(|| format!("one took {} s", in_seconds(run.slowest)));
    report.checks.extend([
        Check::none_of("every chain that was read was whole", heap.damage.take()),
        Check::none_of("each cycle was deleted within 5 minutes", late),
        Check::none_of("exactly what names reach was left within 5 minutes", wrong_counts),
    ]);
    for nth in 0..heap.hosts.len() {
        again(async || heap.tessel.unregister(&heap.map_name(nth)).await).await?;
    }
    Ok(report)
}

impl Run<'_> {
    fn is_calm(&self) -> bool {
        self.survey.reclaiming_everywhere().is_some_and(|progress| progress.took_ms < QUICK_MS)
    }

    async fn pass_for(&mut self, span: Micros) -> Result<()> {
        let end = now() + span;
        while now() < end {
            self.pass_until(true, |_| now() >= end).await?;
        }
        Ok(())
    }

    /// Waits for the cluster to have `count` variables, and returns a complaint if it does not. If
    /// the run did not start the cluster, others may be using it, so it is enough that the count
    /// has not grown.
    async fn await_count(&mut self, count: u64) -> Result<Option<String>> {
        let is_done = |run: &Self| {
            let has_no_more = run.survey.is_served() && variables(&run.survey) <= count;
            has_no_more && run.heap.garbage.borrow().is_empty()
        };
        self.pass_until(false, is_done).await?;
        let left = variables(&self.survey);
        let is_right = is_done(self) && (left == count || !self.testbed.is_local());
        Ok((!is_right).then(|| format!("there were {left} variables, and not {count}")))
    }

    /// Keeps the traffic and the restarts going until `is_done`, for five minutes at most.
    async fn pass_until(&mut self, litters: bool, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        let (heap, rng) = (self.heap, SmallRng::from_rng(&mut self.rng));
        let (traffic, deadline) = (heap.traffic(rng, self.rate, litters), now() + PROMISED);
        let watch = async {
            loop {
                self.restart_if_due()?;
                sleep(LOOK_EVERY).await;
                self.look().await?;
                if is_done(self) || now() > deadline {
                    return Ok(());
                }
            }
        };
        tokio::select! {
            ended = traffic => ended,
            ended = watch => ended,
        }
    }

    async fn look(&mut self) -> Result<()> {
        self.survey = survey(&self.testbed.addresses()).await?;
        let mut watched = BTreeMap::<_, Vec<_>>::new();
        self.heap
            .garbage
            .borrow()
            .keys()
            .for_each(|&var| watched.entry(var.host).or_default().push(var));
        let survey = self.survey.clone();
        let find = move || {
            watched.into_iter().flat_map(|(host, vars)| gone(&survey, host, vars)).collect()
        };
        for var in spawn_blocking::<_, Vec<_>>(find).await? {
            let since = self.heap.garbage.borrow_mut().remove(&var);
            self.slowest = self.slowest.max(since.map_or(0, |since| now() - since));
        }
        Ok(())
    }

    fn restart_if_due(&mut self) -> Result<()> {
        if let Some((every, due)) = self.restarts.as_mut().filter(|(_, due)| *due <= now()) {
            (*due, self.restarted) = (*due + *every, self.restarted + 1);
            let node = self.rng.random_range(0..self.testbed.hosts.len());
            block_in_place(|| self.testbed.kill_and_restart(node))?;
        }
        Ok(())
    }
}

impl Heap {
    /// Each node's worker builds one map and one stretch of the list.
    async fn build(testbed: &Testbed, variables: u64) -> Result<Self> {
        let (hosts, parts) =
            (testbed.hosts.iter().map(|host| host.id).collect(), testbed.hosts.len() as u64);
        let (tessel, name) = (testbed.tessel.clone(), format!("heap-{}", testbed.seed));
        let (list_len, chains) =
            ((variables / 2 / parts).max(1) * parts, (variables / 2 / parts / CHAIN).max(1));
        let (garbage, damage, latency, attempts) = Default::default();
        let heap =
            Self { tessel, hosts, name, list_len, chains, garbage, damage, latency, attempts };
        let build_part = async |(nth, host): (usize, &crate::testbed::Host)| {
            let tessel = host.home.connect().await?;
            let (ends, ()) = tokio::try_join!(heap.stretch(&tessel), heap.fill_map(&tessel, nth))?;
            anyhow::Ok((tessel, ends))
        };
        let built = try_join_all(testbed.hosts.iter().enumerate().map(build_part)).await?;
        let join = async |tx: &Tx| {
            for pair in built.windows(2) {
                let ([_, last], [next, _]) = (&pair[0].1, &pair[1].1);
                last.write(tx, Link(0, Some(next.clone())))?;
            }
            tx.register(&heap.name, &built[0].1[0]).await
        };
        heap.tessel.atomically(join).await?;
        for (tessel, _) in built {
            tessel.close().await;
        }
        Ok(heap)
    }

    fn len(&self) -> u64 {
        self.list_len + self.chains * CHAIN * self.hosts.len() as u64
    }

    fn map_name(&self, nth: usize) -> String {
        format!("{}-map-{nth}", self.name)
    }

    /// Puts `len` links before `next`, on one host after another. Returns the first of them.
    fn links(
        &self,
        tx: &Tx,
        start: u64,
        len: u64,
        mut next: Option<TVar<Link>>,
    ) -> Attempt<TVar<Link>> {
        for place in start..start + len {
            let host = self.hosts[place as usize % self.hosts.len()];
            next = Some(tx.on(host).var(Link(0, next))?);
        }
        Ok(next.expect("there is at least one link"))
    }

    /// Returns the first and last links of a stretch of the list.
    async fn stretch(&self, tessel: &Tessel) -> Result<[TVar<Link>; 2]> {
        let len = self.list_len / self.hosts.len() as u64;
        let last = tessel.atomically(async |tx| self.links(tx, 0, 1, None)).await?;
        let mut first = last.clone();
        for start in (1..len).step_by(BATCH as usize) {
            let extend =
                async |tx: &Tx| self.links(tx, start, BATCH.min(len - start), Some(first.clone()));
            first = tessel.atomically(extend).await?;
        }
        Ok([first, last])
    }

    async fn fill_map(&self, tessel: &Tessel, nth: usize) -> Result<()> {
        let map: Chains = tessel.tmap().await?;
        tessel.register(&self.map_name(nth), &map).await?;
        for start in (0..self.chains).step_by((BATCH / CHAIN) as usize) {
            let keys = start..self.chains.min(start + BATCH / CHAIN);
            let fill = async |tx: &Tx| {
                let insert =
                    async |key| map.insert(tx, key, self.links(tx, key, CHAIN, None)?).await;
                try_join_all(keys.clone().map(insert)).await.map(drop)
            };
            tessel.atomically(fill).await?;
        }
        Ok(())
    }

    /// Makes calls for as long as it is polled.
    async fn traffic(&self, mut rng: SmallRng, rate: f64, litters: bool) -> Result<()> {
        let mut ticks = tokio::time::interval(Duration::from_secs_f64(1.0 / rate));
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            let (nth, key) =
                (rng.random_range(0..self.hosts.len()), rng.random_range(0..self.chains));
            let began = now();
            if litters && rng.random_ratio(1, 10) {
                let cycle = self.call(async |tx| self.cycle(tx, key)).await?;
                self.garbage.borrow_mut().insert(cycle.id().variable(), now());
            } else {
                let found = self.call(async |tx| self.walk(tx, nth, key).await).await;
                if !matches!(found, Ok(CHAIN)) {
                    self.damage.borrow_mut().push(format!("chain {key} of map {nth}: {found:?}"));
                }
            }
            self.latency.borrow_mut().record(now() - began);
        }
    }

    async fn call<T>(&self, body: impl AsyncFn(&Tx) -> Attempt<T>) -> Result<T, Error> {
        let counted = async |tx: &Tx| {
            self.attempts.update(|attempts| attempts + 1);
            body(tx).await
        };
        again(async || self.tessel.atomically(&counted).await).await
    }

    fn cycle(&self, tx: &Tx, start: u64) -> Attempt<TVar<Link>> {
        let last = self.links(tx, start, 1, None)?;
        last.write(tx, Link(0, Some(self.links(tx, start + 1, 1, Some(last.clone()))?)))?;
        Ok(last)
    }

    /// Counts a chain's links, and adds to the number in its last.
    async fn walk(&self, tx: &Tx, nth: usize, key: u64) -> Attempt<u64> {
        let map: Chains = tx.lookup(&self.map_name(nth)).await?;
        let (mut next, mut len) = (map.get(tx, key).await?, 0);
        while let Some(link) = next {
            let Link(number, rest) = link.read(tx).await?;
            if rest.is_none() {
                link.write(tx, Link(number.wrapping_add(1), None))?;
            }
            (next, len) = (rest, len + 1);
        }
        Ok(len)
    }
}

/// Repeats a call for as long as a host cannot be reached.
async fn again<T>(call: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    loop {
        match call().await {
            Err(Error::Unreachable(_)) => {}
            result => return result,
        }
    }
}

fn variables(survey: &Survey) -> u64 {
    survey.live_variables() + survey.dormant_variables()
}

/// The CPU time in microseconds, and the memory in bytes, of all the nodes together.
fn usage(survey: &Survey) -> (u64, u64) {
    let processes = survey.nodes.values().flatten().map(|status| status.process);
    processes.fold((0, 0), |(cpu, rss), it| (cpu + it.cpu_us, rss + it.rss_bytes))
}

fn in_seconds(span: Micros) -> f64 {
    rounded(span as f64 / SECOND as f64)
}
