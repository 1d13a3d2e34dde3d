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

use crate::check::{fates, history, outside, wreaths};
use crate::clock::{Nanos, PATIENCE, SECOND, now};
use crate::conductor::Conductor;
use crate::crew::Crew;
use crate::faults::{Fault, NodeFaults, Stage, WorkerFaults};
use crate::findings::{Findings, Promise};
use crate::flood::{Flood, FloodRecord};
use crate::forker::FORKERS;
use crate::inquest::{Aim, Inquest};
use crate::journal::Journal;
use crate::options::Options;
use crate::record::{Record, Scope};
use crate::report::Report;
use crate::restore::Backup;
use crate::rig::{Rig, route};
use crate::stalls::Meter;
use crate::{check, restore};

/// How long hosts get to forget, once the load has ended.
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
        let sleeper = self.options.workers(nodes);
        let Rig { mut cluster, network, shim, mut routes } = Rig::start(
            self.runtime,
            self.folder,
            nodes,
            sleeper + 1 + self.options.flooders(nodes),
        )?;
        let flood_routes = routes.split_off(sleeper + 1);
        let conductor = Conductor::begin(
            self.runtime,
            &cluster.addresses(),
            self.folder,
            seed,
            self.options.seconds_of_work(),
            sleeper + 1,
        )?;
        let meter = Meter::start(self.folder)?;
        let mut crew = Crew::start(conductor.orders.clone(), routes, shim.env())?;
        let flood = self.start_flood(&flood_routes)?;
        let (started, length) = (now(), self.options.seconds * SECOND);
        let stage = &Stage { network, shim, started, length, log: Default::default() };
        stage.say(format_args!("is {started} in the record"));
        thread::sleep(Duration::from_secs(1));
        let asleep = now();
        crew.seats[sleeper].signal(Signal::STOP);

        let (addresses, folder) = (&cluster.addresses(), self.folder);
        let (of_nodes, of_workers, mut backups) = thread::scope(|scope| {
            let (stop_backups, stop) = mpsc::channel();
            let backups = scope.spawn(|| restore::keep_backing_up(addresses, folder, stop));
            let forks = scope.spawn(|| stage.fork_workers(folder, addresses, seed));
            let workers = WorkerFaults { stage, crew: &mut crew, seats: sleeper, nodes };
            let workers = scope.spawn(move || workers.run(seed));
            let nodes = NodeFaults {
                stage,
                cluster: &mut cluster,
                nodes,
                ring: &|place| conductor.ring(place),
                commit_largest: &|place, count| conductor.commit_largest(place, count),
            };
            let of_nodes = nodes.run(seed);
            let of_both = [workers, forks].map(|deck| deck.join().expect("it does not panic"));
            drop(stop_backups);
            let backups = backups.join().expect("it does not panic");
            (of_nodes, of_both.into_iter().collect::<Result<()>>(), backups)
        });
        of_workers?;
        self.faults = stage.log().fired.clone();
        self.findings.violations.append(&mut stage.log().violations);
        if let Err(error) = of_nodes {
            self.findings.broke(Promise::P6, format!("the cluster did not recover: {error:#}"));
            return self.gather(&mut crew);
        }
        for fault in stage.unfired() {
            self.findings.broke(Promise::Run, format!("{fault:?} never took effect"));
        }

        stage.say(format_args!("healed"));
        let healed = now();
        self.findings.most("backups_amid_faults", backups.len() as u64);
        let backup = backups.pop().map_or_else(|| Backup::take(addresses, folder, PATIENCE), Ok);
        self.await_eviction(&cluster, &crew, sleeper)?;
        self.finish_flood(flood, healed)?;
        crew.dismiss(0..sleeper, PATIENCE)?;
        self.check_forgetting(&cluster)?;
        crew.seats[sleeper].signal(Signal::CONT);
        stage.trouble(Scope::Process(crew.seats[sleeper].process), asleep);
        // Long enough to show whether its parked transactions wake.
        thread::sleep(Duration::from_millis(1_500));
        crew.dismiss(sleeper..sleeper + 1, PATIENCE)?;
        self.close(&conductor, &mut crew)?;
        if self.record.closing.is_some() {
            let inquest = Inquest::hold(&cluster, &wreaths::all_knots(&self.record), Aim::Deleted)?;
            self.record.inquests.push(inquest);
        }
        self.record.stalls = meter.stop();
        let troubles = std::mem::take(&mut stage.log().troubles);
        fs::write(
            self.folder.join("troubles.json"),
            serde_json::to_vec(&(&troubles, &self.record.stalls))?,
        )?;
        self.record.troubles = Some(troubles);

        self.check_digests(&cluster)?;
        cluster.kill_all();
        let world = (conductor.orders.world.as_str(), crew.processes());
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
        let conductor =
            Conductor::begin(self.runtime, address, self.folder, self.seed, work, workers)?;
        let routes = |count| (0..count).map(|seat| route(address, seat)).collect::<Vec<_>>();
        let mut crew = Crew::start(conductor.orders.clone(), routes(workers), Vec::new())?;
        let flood = self.start_flood(&routes(self.options.flooders(address.len())))?;
        eprintln!("{workers} workers are running for {seconds} s");
        thread::sleep(Duration::from_secs(*seconds));
        eprintln!("the load has ended; every host must be served for the last reading");
        self.finish_flood(flood, 0)?;
        crew.dismiss(0..workers, 5 * PATIENCE)?;
        self.close(&conductor, &mut crew)
    }

    fn start_flood(&self, routes: &[String]) -> Result<Option<Flood>> {
        self.options.overload.then(|| Flood::start(self.folder, routes, self.seed)).transpose()
    }

    fn finish_flood(&mut self, flood: Option<Flood>, healed: Nanos) -> Result<()> {
        let finished = flood.map(|flood| flood.finish(healed, &mut self.findings));
        self.record.flood = finished.transpose()?;
        Ok(())
    }

    /// While the load goes on and the sleeper sleeps, waits for what no running process owns.
    fn await_eviction(&mut self, cluster: &Cluster, crew: &Crew, sleeper: usize) -> Result<()> {
        let mut so_far = Record::default();
        for process in 0..crew.processes() {
            so_far.add(process, Journal::read(self.folder, process)?);
        }
        let running: Vec<_> = crew.seats[..sleeper].iter().map(|seat| seat.process).collect();
        let knots = wreaths::unattended(&so_far, &running);
        self.record.inquests.push(Inquest::hold(cluster, &knots, Aim::OutOfMemory)?);
        Ok(())
    }

    fn check_forgetting(&mut self, cluster: &Cluster) -> Result<()> {
        let doubts = fs::read_to_string(self.folder.join("doubts"))?.lines().count() as u64;
        let doubts = doubts + self.record.flood.as_ref().map_or(0, FloodRecord::doubts);
        // A forker makes one commit, so it can leave no more behind than a doubt does.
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

    fn close(&mut self, conductor: &Conductor, crew: &mut Crew) -> Result<()> {
        self.gather(crew)?;
        let doubts: Vec<_> =
            self.record.calls.iter().filter_map(|call| call.doubt()).map(String::from).collect();
        match conductor.close(&doubts, crew.processes()) {
            Ok(closing) => self.record.closing = Some(closing),
            Err(error) => self.findings.broke(Promise::P6, format!("{error:#}")),
        }
        // The conductor's journal has grown.
        self.record.calls.retain(|call| call.process != 0);
        self.record.add(0, Journal::read(self.folder, 0)?);
        Ok(())
    }

    fn gather(&mut self, crew: &mut Crew) -> Result<()> {
        crew.seats.clear();
        self.findings.violations.append(&mut crew.violations);
        for process in (0..crew.processes()).chain([FORKERS]) {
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
        // Without the last reading, it would take the latest appends for lost.
        let program = self.options.porcupine.clone().or_else(built_porcupine);
        if let Some(program) = program.filter(|_| self.record.closing.is_some()) {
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
