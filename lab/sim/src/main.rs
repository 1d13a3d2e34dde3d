//! Runs seeds on every core.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use clap::Parser;
use rayon::prelude::*;
use tessel_base::Rule;
use tessel_sim::check::Violation;
use tessel_sim::rules;
use tessel_sim::{Options, Probes, Report, run};

/// Runs Tessel's protocols under seeded faults, and checks every promise.
#[derive(Parser)]
struct Arguments {
    /// How many seeds to run
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    start: u64,
    /// Run this one seed instead
    #[arg(long, conflicts_with_all = ["seeds", "start"])]
    seed: Option<u64>,
    /// Print every event of that seed
    #[arg(long, requires = "seed")]
    trace: bool,
    /// Run each seed for two hours of simulated time, with faults that last up to one
    #[arg(long)]
    hours: bool,
    /// Have nodes join, drain and leave as well
    #[arg(long)]
    reshape: bool,
    /// Have the hosts' schedulers ignore locks, delay and refuse at random, and check safety only
    #[arg(long)]
    random_scheduler: bool,
    /// Take a backup amid the faults, restore it, and go on in the new cluster
    #[arg(long)]
    restore: bool,
    /// Add the largest legal values and transactions, and limit the speed of the links
    #[arg(long)]
    large: bool,
    /// Have most transactions defer takes and updates to their hosts, or feed those that do
    #[arg(long)]
    deferred: bool,
    /// Add programs that use timers and leases, and in half of the seeds wall clocks that jump
    #[arg(long, conflicts_with_all = ["restore", "hours"])]
    timers: bool,
    /// Have workers take sponsors, as they would in a large cluster
    #[arg(long)]
    sponsors: bool,
    /// Make most faults clean stops, after which nodes come back with any disk
    #[arg(long, conflicts_with = "hours")]
    stops: bool,
    /// Make most faults start a second process as a node whose first still lives
    #[arg(long, conflicts_with_all = ["hours", "stops"])]
    twins: bool,
    /// Make half of the faults break the link between just two nodes
    #[arg(long, conflicts_with = "hours")]
    links: bool,
    /// Make the only faults splits of the nodes in two, which excuse no late wakeup
    #[arg(long, conflicts_with = "hours")]
    splits: bool,
    /// Make outages long, and have gateways hand back all but a few of the requests that wait for them
    #[arg(long, conflicts_with = "hours")]
    hand_backs: bool,
    /// Have workers guess their first reads, however often they are wrong
    #[arg(long)]
    guesses: bool,
    /// Have bodies use copied variables and counter fields, and end some seeds with an override that loses data
    #[arg(long, conflicts_with = "restore")]
    kinds: bool,
    /// Make half of the faults fill a node's disk or memory
    #[arg(long, conflicts_with = "hours")]
    full: bool,
    /// Put several nodes on one machine, and have whole machines go down or be destroyed
    #[arg(long, conflicts_with_all = ["hours", "restore"])]
    machines: bool,
    /// Give hosts five replicas, or change between three and five, and restart nodes beside a silent one
    #[arg(long, conflicts_with = "hours")]
    five: bool,
    /// Make half of the faults log a silent member out, and then hit the other two
    #[arg(long, conflicts_with = "hours")]
    pairs: bool,
    /// Add snapshots, and slow bodies that only read
    #[arg(long)]
    snapshots: bool,
    /// Start in the last release's format, and finalise the upgrade amid the faults
    #[arg(long, conflicts_with = "restore")]
    upgrade: bool,
    /// Start with spare hosts, and make and move hosts as nodes come and go
    #[arg(long, conflicts_with_all = ["hours", "restore"])]
    grow: bool,
    /// Add programs on the trees that ordered maps are made of
    #[arg(long, conflicts_with_all = ["restore", "hours"])]
    trees: bool,
    /// Add a consumer of the feed, and check that replaying it gives every later backup
    #[arg(long, conflicts_with_all = ["restore", "hours"])]
    feed: bool,
    /// Spread a map and two arrays anew, while programs and snapshots use them
    #[arg(long, conflicts_with_all = ["restore", "hours"])]
    spreads: bool,
    /// Switch off a safety rule, such as VoteWaitsForDisk, to see seeds fail
    #[arg(long = "break", value_name = "RULE", value_parser = rule)]
    broken: Option<Rule>,
}

const FAILURES_SHOWN: usize = 20;
/// A seed takes milliseconds. One that computes for this long is in a loop, and may be filling memory.
const RUNAWAY: Duration = Duration::from_secs(60);

/// The seeds being run.
static RUNNING: Mutex<BTreeMap<u64, Stopwatch>> = Mutex::new(BTreeMap::new());

/// Counts one thread's time on a core, or real time if the system does not tell.
struct Stopwatch {
    began: Instant,
    statistics: PathBuf,
    used_before: Duration,
}

impl Stopwatch {
    fn start() -> Self {
        let statistics = fs::canonicalize("/proc/thread-self/schedstat").unwrap_or_default();
        let this = Self { began: Instant::now(), statistics, used_before: Duration::ZERO };
        Self { used_before: this.elapsed(), ..this }
    }

    fn elapsed(&self) -> Duration {
        let figures = fs::read_to_string(&self.statistics).unwrap_or_default();
        let nanos = figures.split(' ').next().and_then(|it| it.parse().ok());
        nanos.map_or(self.began.elapsed(), Duration::from_nanos).saturating_sub(self.used_before)
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let options = Options {
        broken: arguments.broken,
        trace: arguments.trace,
        hours: arguments.hours,
        reshapes: arguments.reshape,
        random_scheduler: arguments.random_scheduler,
        restores: arguments.restore,
        large: arguments.large,
        deferred: arguments.deferred,
        timers: arguments.timers,
        sponsors: arguments.sponsors,
        stops: arguments.stops,
        twins: arguments.twins,
        links: arguments.links,
        splits: arguments.splits,
        hand_backs: arguments.hand_backs,
        kinds: arguments.kinds,
        full: arguments.full,
        machines: arguments.machines,
        five: arguments.five,
        pairs: arguments.pairs,
        snapshots: arguments.snapshots,
        upgrades: arguments.upgrade,
        grows: arguments.grow,
        trees: arguments.trees,
        feed: arguments.feed,
        spreads: arguments.spreads,
        guesses: arguments.guesses,
    };
    let limit = if options.hours { 10 * RUNAWAY } else { RUNAWAY };
    std::thread::spawn(move || stop_runaways(limit));
    let passed = match arguments.seed {
        Some(seed) => run_one(seed, options),
        None => run_many(arguments.start, arguments.seeds, options),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn rule(name: &str) -> Result<Rule, String> {
    let found =
        rules::ALL.concat().into_iter().find(|rule| format!("{rule:?}").eq_ignore_ascii_case(name));
    found.ok_or_else(|| format!("the rules are {:?}", rules::ALL.concat()))
}

fn run_watched(seed: u64, options: Options) -> Report {
    let watch = Stopwatch::start();
    RUNNING.lock().unwrap().insert(seed, watch);
    let report = run(seed, options);
    RUNNING.lock().unwrap().remove(&seed);
    report
}

/// Simulated time stands still inside one step, so only real time can show that a step never ends.
fn stop_runaways(limit: Duration) {
    loop {
        std::thread::sleep(RUNAWAY / 20);
        let running = RUNNING.lock().unwrap();
        if let Some((seed, _)) = running.iter().find(|(_, watch)| watch.elapsed() > limit) {
            println!("seed {seed} failed: it is still running after {limit:?}");
            std::process::exit(1);
        }
    }
}

fn run_one(seed: u64, options: Options) -> bool {
    let report = run_watched(seed, options);
    print!("{}", report.trace);
    match &report.verdict {
        Ok(()) => println!("seed {seed} passed"),
        Err(violation) => println!("seed {seed} failed: {violation}"),
    }
    report.verdict.is_ok()
}

/// What several seeds add up to.
#[derive(Default)]
struct Totals {
    probes: Probes,
    failures: Vec<(u64, Violation)>,
    digest: u64,
}

impl Totals {
    fn of(seed: u64, Report { verdict, probes, digest, .. }: Report) -> Self {
        let failures = Vec::from_iter(verdict.err().map(|violation| (seed, violation)));
        Self { probes, failures, digest }
    }

    fn merge(mut self, other: Self) -> Self {
        self.probes.merge(other.probes);
        self.failures.extend(other.failures);
        self.digest = self.digest.wrapping_add(other.digest);
        self
    }
}

fn run_many(start: u64, count: u64, options: Options) -> bool {
    // A panic is reported with its seed. Replaying that seed shows where it was.
    std::panic::set_hook(Box::new(|_| {}));
    let began = Instant::now();
    let Totals { probes, failures, digest } = (start..start.saturating_add(count))
        .into_par_iter()
        .map(|seed| Totals::of(seed, run_watched(seed, options)))
        .reduce(Totals::default, Totals::merge);
    for (path, times) in &probes.0 {
        println!("{times:>12}  {path}");
    }
    for (seed, violation) in failures.iter().take(FAILURES_SHOWN) {
        let summary = violation.to_string();
        println!("seed {seed} failed: {:.160}", summary.lines().next().unwrap_or_default());
    }
    println!("The digest of their histories is {digest:016x}.");
    println!("{} of {count} seeds failed, in {:.1?}", failures.len(), began.elapsed());
    if !failures.is_empty() {
        println!("Replay one with --seed SEED --trace.");
    }
    failures.is_empty()
}
