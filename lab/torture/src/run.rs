//! One run: load and faults, healing, the last reading, and the verdict.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::Result;
use rustix::process::Signal;
use tessel_launch::Cluster;
use tokio::runtime::Runtime;

use crate::check::{chains, fates, history, outside};
use crate::clock::{HEALED_TIMEOUT, Nanos, SECOND, now};
use crate::controller::Controller;
use crate::evictions::EvictionMeter;
use crate::faults::{Fault, Injector, NodeFaults, WorkerFaults};
use crate::findings::{Findings, Promise};
use crate::flood::{Flood, FloodRecord};
use crate::forker::FORKERS;
use crate::journal::Journal;
use crate::options::Options;
use crate::pool::Pool;
use crate::reclaim_wait::{Goal, ReclaimWait};
use crate::record::{Record, Scope};
use crate::report::Report;
use crate::restore::Backup;
use crate::stalls::Meter;
use crate::testbed::{Testbed, route};
use crate::{check, restore};

/// How long hosts get to forget finished transactions, once the load has ended.
const FORGETTING: Duration = Duration::from_secs(20);

pub struct Run<'a> {
    options: &'a Options,
    seed: u64,
    folder: &'a Path,
    runtime: &'a Runtime,
    record: Record,
    findings: Findings,
    faults: BTreeMap<Fault, u64>,
}

pub fn run(options: &Options, seed: u64, folder: &Path) -> Result<Report> {
    let runtime =
        &tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    Journal::create(folder, FORKERS)?;
    let (record, findings, faults) = Default::default();
    let mut run = Run { options, seed, folder, runtime, record, findings, faults };
    if options.address.is_empty() {
        run.under_faults()?
    } else {
        run.on_running_cluster()?
    }
    run.judge()
}

impl Run<'_> {
    fn under_faults(&mut self) -> Result<()> {
        let (nodes, seed) = (self.options.nodes.into(), self.seed);
        // One more worker stays paused from the first second until all the others have gone.
        let paused_worker = self.options.workers(nodes);
        let Testbed { mut cluster, network, shim, mut routes } = Testbed::start(
            self.runtime,
            self.folder,
            nodes,
            paused_worker + 1 + self.options.flooders(nodes),
        )?;
        let flood_routes = routes.split_off(paused_worker + 1);
        let controller = Controller::begin(
            self.runtime,
            &cluster.addresses(),
            self.folder,
            seed,
            self.options.seconds_of_work(),
            paused_worker + 1,
        )?;
        let meter = Meter::start(self.folder)?;
        let mut pool = Pool::start(controller.orders.clone(), routes, shim.env())?;
        let flood = self.start_flood(&flood_routes)?;
        let (started, length) = (now(), self.options.seconds * SECOND);
        let injector = &Injector { network, shim, started, length, log: Default::default() };
        injector.say(format_args!("is {started} in the record"));
        thread::sleep(Duration::from_secs(1));
        let asleep = now();
        pool.slots[paused_worker].pause();
        let evictions = EvictionMeter::start(self.folder, cluster.addresses());
        _ = evictions.stopped.send(pool.slots[paused_worker].process);

        let (addresses, folder) = (&cluster.addresses(), self.folder);
        let (of_nodes, of_workers, mut backups) = thread::scope(|scope| {
            let (stop_backups, stop) = mpsc::channel();
            let backups = scope.spawn(|| restore::keep_backing_up(addresses, folder, stop));
            let forks = scope.spawn(|| injector.fork_workers(folder, addresses, seed));
            let (pool, killed) = (&mut pool, &evictions.stopped);
            let workers = WorkerFaults { injector, pool, killed, slots: paused_worker, nodes };
            let workers = scope.spawn(move || workers.run(seed));
            let nodes = NodeFaults {
                injector,
                cluster: &mut cluster,
                nodes,
                raise: &|place| controller.raise(place),
                commit_largest: &|place, count| controller.commit_largest(place, count),
            };
            let of_nodes = nodes.run(seed);
            let of_both = [workers, forks].map(|deck| deck.join().expect("it does not panic"));
            drop(stop_backups);
            let backups = backups.join().expect("it does not panic");
            (of_nodes, of_both.into_iter().collect::<Result<()>>(), backups)
        });
        of_workers?;
        self.faults = injector.log().fired.clone();
        self.findings.violations.append(&mut injector.log().violations);
        if let Err(error) = of_nodes {
            self.findings.broke(Promise::P6, format!("the cluster did not recover: {error:#}"));
            return self.gather(&mut pool);
        }
        for fault in injector.unfired() {
            self.findings.broke(Promise::Run, format!("{fault:?} never took effect"));
        }

        injector.say(format_args!("healed"));
        let healed = now();
        self.findings.most("backups_amid_faults", backups.len() as u64);
        let backup =
            backups.pop().map_or_else(|| Backup::take(addresses, folder, HEALED_TIMEOUT), Ok);
        self.await_eviction(&cluster, &pool, paused_worker)?;
        self.finish_flood(flood, healed)?;
        self.record.stays = evictions.stop()?;
        pool.finish(0..paused_worker, HEALED_TIMEOUT)?;
        self.check_forgetting(&cluster)?;
        pool.slots[paused_worker].signal(Signal::CONT);
        injector.trouble(Scope::Process(pool.slots[paused_worker].process), asleep);
        // This is long enough to show whether the resumed worker's parked transactions wake.
        thread::sleep(Duration::from_millis(1_500));
        pool.finish(paused_worker..paused_worker + 1, HEALED_TIMEOUT)?;
        self.close(&controller, &mut pool)?;
        if self.record.final_read.is_some() {
            let reclaim_wait =
                ReclaimWait::run(&cluster, &chains::all_links(&self.record), Goal::Deleted)?;
            self.record.reclaim_waits.push(reclaim_wait);
        }
        self.record.stalls = meter.stop();
        let troubles = std::mem::take(&mut injector.log().troubles);
        fs::write(
            self.folder.join("troubles.json"),
            serde_json::to_vec(&(&troubles, &self.record.stalls, &self.record.stays))?,
        )?;
        self.record.troubles = Some(troubles);

        self.check_digests(&cluster)?;
        cluster.kill_all();
        let world = (controller.orders.world.as_str(), pool.processes());
        match backup.and_then(|backup| backup.restore(self.runtime, folder, nodes, world)) {
            Ok(restored) => self.record.restored = Some(restored),
            Err(why) => self.findings.broke(Promise::P1, format!("no restore was read: {why:#}")),
        }
        Ok(())
    }

    /// The replicas compare their states all through a run. A divergence that a later fault has
    /// wiped out shows only in the logs.
    fn check_digests(&mut self, cluster: &Cluster) -> Result<()> {
        for node in cluster.nodes() {
            let log = fs::read(node.log())?;
            if let Some(line) =
                String::from_utf8_lossy(&log).lines().find(|it| it.contains("DIVERGED"))
            {
                self.findings.broke(Promise::P1, format!("node {} logged: {line}", node.id()));
            }
        }
        for hosted in cluster.survey()?.nodes.values().flatten().flat_map(|node| &node.copies) {
            self.findings.most("consistency_checks_passed", hosted.replica.checks_passed);
        }
        Ok(())
    }

    fn on_running_cluster(&mut self) -> Result<()> {
        let Options { address, seconds, .. } = self.options;
        let workers = self.options.workers(address.len());
        let work = self.options.seconds_of_work();
        let controller =
            Controller::begin(self.runtime, address, self.folder, self.seed, work, workers)?;
        let routes = |count| (0..count).map(|slot| route(address, slot)).collect::<Vec<_>>();
        let mut pool = Pool::start(controller.orders.clone(), routes(workers), Vec::new())?;
        let flood = self.start_flood(&routes(self.options.flooders(address.len())))?;
        eprintln!("{workers} workers are running for {seconds} s");
        thread::sleep(Duration::from_secs(*seconds));
        eprintln!("the load has ended; every host must be served for the last reading");
        self.finish_flood(flood, 0)?;
        pool.finish(0..workers, 5 * HEALED_TIMEOUT)?;
        self.close(&controller, &mut pool)
    }

    fn start_flood(&self, routes: &[String]) -> Result<Option<Flood>> {
        self.options.overload.then(|| Flood::start(self.folder, routes, self.seed)).transpose()
    }

    fn finish_flood(&mut self, flood: Option<Flood>, healed: Nanos) -> Result<()> {
        let finished = flood.map(|flood| flood.finish(healed, &mut self.findings));
        self.record.flood = finished.transpose()?;
        Ok(())
    }

    /// Waits for the chains that no running process owns to leave memory, while the load continues
    /// and one worker is paused.
    fn await_eviction(
        &mut self,
        cluster: &Cluster,
        pool: &Pool,
        paused_worker: usize,
    ) -> Result<()> {
        let mut so_far = Record::default();
        for process in 0..pool.processes() {
            so_far.add(process, Journal::read(self.folder, process)?);
        }
        let running: Vec<_> = pool.slots[..paused_worker].iter().map(|slot| slot.process).collect();
        let links = chains::unattended(&so_far, &running);
        self.record.reclaim_waits.push(ReclaimWait::run(cluster, &links, Goal::OutOfMemory)?);
        Ok(())
    }

    fn check_forgetting(&mut self, cluster: &Cluster) -> Result<()> {
        let doubts = fs::read_to_string(self.folder.join("doubts"))?.lines().count() as u64;
        let doubts = doubts + self.record.flood.as_ref().map_or(0, FloodRecord::doubts);
        // A forker makes one commit, so it leaves at most one outcome behind, as a commit in doubt
        // does.
        let (all, forks) = (self.faults.values().sum::<u64>(), self.faults[&Fault::ForkWorker]);
        let allowed = fates::outcomes_allowed(doubts + forks, all - forks);
        let deadline = Instant::now() + FORGETTING;
        loop {
            let survey = cluster.survey()?;
            let replicas = survey.nodes.values().flatten().flat_map(|node| &node.copies);
            let kept = replicas.map(|hosted| hosted.outcomes).max().unwrap_or(0);
            if kept <= allowed || Instant::now() > deadline {
                fates::check_outcomes(kept, allowed, &mut self.findings);
                return Ok(());
            }
            thread::sleep(Duration::from_millis(200));
        }
    }

    fn close(&mut self, controller: &Controller, pool: &mut Pool) -> Result<()> {
        self.gather(pool)?;
        let doubts: Vec<_> =
            self.record.calls.iter().filter_map(|call| call.doubt()).map(String::from).collect();
        match controller.close(&doubts, pool.processes()) {
            Ok(final_read) => self.record.final_read = Some(final_read),
            Err(error) => self.findings.broke(Promise::P6, format!("{error:#}")),
        }
        // The controller's journal has grown.
        self.record.calls.retain(|call| call.process != 0);
        self.record.add(0, Journal::read(self.folder, 0)?);
        Ok(())
    }

    fn gather(&mut self, pool: &mut Pool) -> Result<()> {
        pool.slots.clear();
        self.findings.violations.append(&mut pool.violations);
        for process in (0..pool.processes()).chain([FORKERS]) {
            self.record.add(process, Journal::read(self.folder, process)?);
        }
        Ok(())
    }

    fn judge(mut self) -> Result<Report> {
        eprintln!("checking {} calls", self.record.calls.len());
        let entries = check::judge(&mut self.record, &mut self.findings);
        let path =
            self.options.history.clone().unwrap_or_else(|| self.folder.join("history.jsonl"));
        history::write(&entries, &path)?;
        let mut checkers = vec!["adya"];
        // Without the last reading, Porcupine would take the latest appends to be lost.
        let program = self.options.porcupine.clone().or_else(built_porcupine);
        if let Some(program) = program.filter(|_| self.record.final_read.is_some()) {
            outside::porcupine(&program, &path, &mut self.findings)?;
            checkers.push("porcupine");
        }
        Ok(Report::new(self.seed, &self.record, self.faults, checkers, self.findings))
    }
}

/// Where `scripts/test` leaves it, if this program is still in Cargo's target folder.
fn built_porcupine() -> Option<PathBuf> {
    Some(env::current_exe().ok()?.parent()?.parent()?.join("porcupine"))
        .filter(|path| path.is_file())
}
