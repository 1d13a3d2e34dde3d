//! `tessel bench dispatch`: the main job. Workers submit jobs to one another's queues, park until
//! they can claim one, pick the stock that it names, and meanwhile move stock and look at it.

mod bodies;
mod classic;
mod deferred;
mod dispatcher;
mod feed;
pub(crate) mod jobs;
mod late;
pub(crate) mod long_call;
mod options;
mod orders;
mod queue;
mod request;
mod setting;
mod stock_take;
mod versions;
mod work;

use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow, ensure};

use self::feed::FeedReader;
use self::jobs::Jobs;
pub use self::options::Options;
use self::orders::Orders;
use self::queue::{OVERFLOW, Queue, RUSH};
use self::setting::Setting;
pub use self::setting::SettingKind;
use self::stock_take::StockTaker;
use self::versions::Versions;
pub(crate) use self::work::Work;
use crate::body_set::BodySet;
use crate::clock::{Micros, SECOND, in_ms, now};
use crate::harness::ledger::{Ledger, Wait};
use crate::harness::{Harness, Load, Tally};
use crate::plan::{EncodedWork, Scenario};
use crate::record::{Call, Kind, OrderSeen, Park, QueueId, Serial, SettingUse};
use crate::report::{Check, Event, Observer, Report};
use crate::testbed::Testbed;
pub use crate::warehouse::Skew;
use crate::warehouse::{Bins, Picker, Records, Shape, Stock};

/// The units in each bin at the start.
pub const START: i64 = 1_000;

/// Runs the scenario. Dropping the future ends its processes.
pub async fn run(options: &Options, observer: Observer<'_>) -> Result<Report> {
    ensure!(
        options.kills_workers() || options.deaths <= 1,
        "--deaths needs --leases or --real, and cannot be used with --burst, --flood, --grow or --workers-per-process"
    );
    let options = &with_hosts_to_grow(options)?;
    let Options { kill_at, restart_at, restart_all_at, burst, ref common, .. } = *options;
    let seconds = f64::from(common.seconds);
    let is_within = restart_all_at.is_none_or(|at| (0.0..seconds).contains(&at));
    ensure!(is_within, "--restart-all-at must be within --seconds");
    if let Some(kill_at) = kill_at {
        ensure!(common.nodes() >= 3, "--kill-at needs 3 nodes, for a host to have followers");
        ensure!((0.0..seconds).contains(&kill_at), "--kill-at must be within --seconds");
        let is_in_order = restart_at.is_none_or(|at| kill_at < at && at < seconds);
        ensure!(is_in_order, "--restart-at must be after --kill-at and within --seconds");
    }
    let leaves_time = burst.is_none_or(|burst| burst.until < common.seconds);
    ensure!(leaves_time, "--burst must end before --seconds do, to leave time for the recovery");
    let mut dispatch = Dispatch::start(options, observer).await?;
    let resizes = &options.grow;
    let load = Load { kill_at, restart_at, restart_all_at, burst, resizes, ..Load::of(common) };
    let stock_taker =
        options.stock_take.then(|| StockTaker::start(&dispatch.harness.testbed, &dispatch.bins));
    let tally = dispatch.harness.round(load).await?;
    let has_faults = kill_at.or(restart_all_at).is_some() || !resizes.is_empty();
    let stock_takes = match stock_taker {
        Some(taker) => Some(taker.finish(START * options.bins as i64, has_faults).await?),
        None => None,
    };
    let mut report = dispatch.finish("dispatch", &tally, common.rate).await?;
    stock_takes.into_iter().for_each(|add_to| add_to(&mut report));
    if let Some((burst, rate)) = burst.zip(common.rate) {
        burst.report(
            rate,
            tally.p99_of_seconds_ms(0..burst.from as usize),
            &tally.calls_waiting(),
            &mut report,
        );
    }
    Ok(report)
}

/// Gives the cluster a host for each node that it is ever to have.
fn with_hosts_to_grow(options: &Options) -> Result<Options> {
    let mut options = options.clone();
    let Options { grow, common, .. } = &mut options;
    let times = grow.iter().map(|it| it.at).chain([common.seconds]);
    ensure!(times.is_sorted_by(|a, b| a < b), "--grow must be in order, and within --seconds");
    if let Some(most) = grow.iter().map(|it| it.nodes).max() {
        ensure!(common.nodes() >= 3, "--grow needs 3 nodes to start from");
        common.hosts.get_or_insert(most.max(common.nodes()));
    }
    Ok(options)
}

/// A warehouse whose workers have started.
pub(crate) struct Dispatch<'a> {
    pub harness: Harness<'a, Ledgers>,
    options: &'a Options,
    bins: Bins,
    /// These handles keep the queues and the setting from being reclaimed.
    queues: Vec<Vec<Queue>>,
    _setting: Option<Setting>,
    feed_reader: Option<FeedReader>,
    loading: Micros,
}

pub(crate) struct Ledgers {
    stock: Stock,
    jobs: Jobs,
    versions: Versions,
    orders: Orders,
}

/// Names the variables, so that the live page shows names and not ids.
async fn name_all(testbed: &Testbed, bins: &Bins, queues: &[Vec<Queue>]) -> Result<()> {
    for ((host, bins), queues) in testbed.hosts.iter().zip(bins.ids()).zip(queues) {
        let queues = queues.iter().enumerate().map(|(at, it)| (format!("jobs/{at}"), it.id()));
        for (name, id) in queues.chain([("bins".to_owned(), bins)]) {
            let handle = tessel::binding::adopt(&testbed.tessel, id.parse()?);
            testbed.tessel.register(&format!("hall-{}/{name}", host.id), &handle).await?;
        }
    }
    Ok(())
}

impl<'a> Dispatch<'a> {
    pub async fn start(options: &'a Options, observer: Observer<'a>) -> Result<Self> {
        let testbed = Testbed::open_laid_out(&options.common, observer).await?;
        let shape = Shape::new(options.bins, &testbed)?;
        observer(Event::Stage(format!("loading {} bins", options.bins)));
        let began = now();
        let bins = match options.has_records() {
            true => Bins::Records(Records::create(&testbed, shape, options.classic, START).await?),
            false => Bins::create(&testbed, shape, options.plain, START).await?,
        };
        let queues = Queue::create_all(&testbed, options).await?;
        let setting = match options.setting_kind() {
            Some(kind) => Some(Setting::create(&testbed, kind).await?),
            None => None,
        };
        let loading = now() - began;
        if options.common.page && testbed.is_local() {
            name_all(&testbed, &bins, &queues).await?;
        }

        let feed_reader = match options.feed {
            true => Some(FeedReader::start(&testbed, &bins, START).await?),
            false => None,
        };
        let picker = Picker { shape, skew: options.skew, seed: testbed.seed };
        let work = Work::new(picker, &bins, &queues, setting.as_ref(), options);
        let mut work = EncodedWork::new(Scenario::Dispatch, &work)?;
        work.bystanders = options.bystanders;
        let (jobs, versions, orders) = Default::default();
        let ledgers = Ledgers { stock: Stock::new(shape, START), jobs, versions, orders };
        let harness = Harness::start(&options.common, testbed, work, ledgers, observer).await?;
        Ok(Self { harness, options, bins, queues, _setting: setting, feed_reader, loading })
    }

    /// Stops the workers, and reports the round that ran at `rate` and made `tally`.
    pub async fn finish(self, scenario: &str, tally: &Tally, rate: Option<f64>) -> Result<Report> {
        let Self { mut harness, options, .. } = self;
        let measured_from = SystemTime::now() - Duration::from_secs(options.common.seconds.into());
        let unstopped = harness.halt().await?;
        let mut report = harness.report(scenario, tally)?;
        let row = |kind| report.kinds.get(&kind).copied();
        let (claim, pick) = (row(Kind::Claim), row(Kind::Pick));
        let others = [Kind::Submit, Kind::Pick, Kind::Move, Kind::Transfer, Kind::Look];
        let worst = others.into_iter().filter_map(row).map(|row| row.p99_ms).reduce(f64::max);
        report.set("worst_kind_p99_ms", worst);
        report.set("claim_p99_ms", claim.map(|row| row.p99_ms));
        report.set("jobs_per_s", pick.map_or(0.0, |row| row.tps + row.short_per_s));
        let rss_bytes = harness.rss_bytes_per_copy(tally);
        report.set_ratio("node_rss_bytes_per_bin", rss_bytes, options.bins as f64);
        report.set("load_ms", in_ms(self.loading));
        if let Some(reader) = self.feed_reader {
            reader.finish(measured_from, &mut report).await?;
        }
        describe(options, &mut report);
        harness.growth.report(tally, &mut report);
        if options.has_leases() {
            report.set("redelivered", harness.ledger.jobs.redelivered());
            report.set("workers_killed", harness.killed);
        }
        if options.setting_kind().is_some() {
            report.set("setting_write_max_ms", harness.ledger.versions.write_max_ms(&tally.window));
        }
        if options.has_rush() {
            let latency = harness.ledger.jobs.rush_latency(&tally.window, now());
            report.set("rush_jobs", latency.count());
            report.set("rush_p50_ms", latency.quantile_ms(0.5));
            report.set("rush_p99_ms", latency.quantile_ms(0.99));
        }

        harness.stage("reading every bin back");
        let clock_error = harness.clock_error();
        let downtime = harness.take_downtime().unwrap_or_default();
        if !downtime.is_empty() {
            report.set("downtime_ms", in_ms(downtime.end - downtime.start));
        }
        harness.ledger.jobs.leave_out_of_parks(&downtime);
        let late = harness.ledger.jobs.late_wakes(clock_error);
        late::explain(&late, harness.load_began, |worker| harness.place_of(worker), &mut report);
        for wake in &late {
            let details = wake.details(harness.seat_of(wake.park.worker));
            harness.slow_calls.enter(wake.from..wake.from + wake.beside, || details)?;
        }
        let own_queues = Vec::from_iter(
            (0..options.common.workers).map(|it| request::queue_of(harness.configuration(), it)),
        );
        let Ledgers { stock, jobs, versions, orders } = harness.ledger;
        report.set("jobs", jobs.submitted());
        report
            .checks
            .push(Check::none_of("every worker reported all its calls", unstopped.clone()));
        let audit = match unstopped {
            None => stock.check(&harness.testbed, &self.bins).await,
            Some(_) => Err(anyhow!("the outcomes of some moves are unknown")),
        };
        report.checks.push(audit.unwrap_or_else(|error| Stock::unchecked(&error)));
        report.set("jobs_with_timestamps", jobs.with_timestamps());
        let left = match options.has_leases() {
            true => Queue::left_in(&self.queues, &harness.testbed.tessel).await?,
            false => Vec::new(),
        };
        report.checks.extend([jobs.check_once(&left), jobs.check_drained()]);
        if options.is_ordered() {
            let [mut order, bound] = jobs.check_queues(queue::CAPACITY, clock_error);
            if options.has_leases() {
                report.set("jobs_out_of_order", jobs.overtakers(clock_error).len());
                order = jobs
                    .check_work_queues(|queue| leeway(queue, &own_queues, options), clock_error);
            }
            report.checks.push(order);
            report.checks.push(bound);
        }
        report.checks.extend(options.has_rush().then(|| jobs.check_rush_first(clock_error)));
        report.checks.extend(options.setting_kind().map(|_| versions.check(clock_error)));
        report.checks.extend(options.real.then(|| orders.check()));
        report.checks.push(late::check(&late));
        let in_flight =
            if rate.is_none() { dispatcher::CREDITS * options.common.workers } else { 0 };
        report.checks.push(jobs::check_backlog(&report.timeline, in_flight.into()));
        // A flood's calls wait by design, and their number rises as the flood starts.
        if rate.is_some() && options.flood == 0 {
            report.checks.push(jobs::check_calls_waiting(&tally.calls_waiting(), tally.commits()));
        }
        Ok(report)
    }
}

/// See [`Jobs::check_work_queues`]. Each other worker of a queue may be using one job, and each worker may
/// leave a claim undecided when a node goes. Only a submit that has a second host is ever undecided.
fn leeway(queue: QueueId, own_queues: &[QueueId], options: &Options) -> (usize, Micros) {
    let takes_from =
        |&&own: &&QueueId| [own, QueueId { index: OVERFLOW, ..own }, RUSH].contains(&queue);
    let workers = own_queues.iter().filter(takes_from).count();
    let loses_nodes = options.kill_at.is_some() || !options.grow.is_empty();
    let has_two_hosts = queue == RUSH || options.setting_kind() == Some(SettingKind::Var);
    (
        (workers * (1 + usize::from(loses_nodes))).saturating_sub(1),
        if has_two_hosts { SECOND } else { 0 },
    )
}

/// Reports which variant was run.
fn describe(options: &Options, report: &mut Report) {
    report.set("bins", options.bins);
    report.set("flood", options.flood);
    report.set("bystanders", options.bystanders);
    report.set("skew", options.skew);
    let usual = if options.plain { "plain" } else { "counters and bags" };
    report.set("variables", if options.has_records() { "records" } else { usual });
    report.set("ordered", options.is_ordered());
    report.set("setting", options.setting_kind());
    report.set("real", options.real);
    report.set("leases", options.has_leases());
    report.set("bodies", BodySet::chosen(options.classic || options.plain));
}

impl Ledger for Ledgers {
    fn enter(&mut self, call: &Call) -> Option<Wait> {
        self.stock.enter(call);
        self.versions.enter(call);
        self.jobs.enter(call)
    }

    fn enter_park(&mut self, park: Park) {
        self.jobs.enter_park(park);
    }

    fn enter_lapse(&mut self, job: Serial) {
        self.jobs.enter_lapse(job);
    }

    fn enter_setting_use(&mut self, used: SettingUse) {
        self.versions.enter_use(used);
    }

    fn enter_order(&mut self, seen: OrderSeen) {
        self.orders.enter(seen);
    }

    fn is_settled(&self) -> bool {
        self.jobs.is_settled()
    }

    fn unclaimed(&self) -> Vec<Micros> {
        self.jobs.unclaimed()
    }
}
