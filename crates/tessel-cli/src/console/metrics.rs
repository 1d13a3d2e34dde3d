//! One node's status, as Prometheus reads it. `docs/monitoring.md` says what to alert on.

use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{
    DescriptorEncoder, EncodeLabelSet, MetricEncoder, NoLabelSet, text,
};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use tessel_wire::HostId;
use tessel_wire::activity::Histogram;
use tessel_wire::calls::Summary;
use tessel_wire::capacity::Headroom;
use tessel_wire::jobs::{Counts, State};
use tessel_wire::status::{CopyStatus, NodeStatus, Role};

use super::gauges::{Backlog, Disk, Queue};

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A name, its help, and how to find its value.
type Metric<T> = (&'static str, &'static str, fn(&T) -> u64);

const COUNTERS: [Metric<NodeStatus>; 2] = [
    ("tessel_commits", "Transactions that wrote, through this node", |it| it.gateway.commits),
    ("tessel_conflicts", "Commits that a host refused", |it| it.gateway.conflicts),
];

const GAUGES: [Metric<NodeStatus>; 9] = [
    ("tessel_node", "This node's number", |it| it.node.0.into()),
    ("tessel_ready", "Whether /ready succeeds", |it| super::check_ready(it).is_ok().into()),
    ("tessel_workers", "Connected workers", |it| it.gateway.workers),
    ("tessel_parked", "Parked transactions", |it| it.gateway.parked),
    ("tessel_calls_queued", "Reads and commits that wait for admission", |it| it.gateway.queued),
    ("tessel_calls_in_flight", "Reads and commits that wait for a host", |it| it.gateway.in_flight),
    ("tessel_watches", "Keys that transactions here are parked on", |it| it.gateway.watches),
    ("tessel_unheard_workers", "Silent workers that the hosts led here keep variables for", |it| {
        it.reclaiming.as_ref().map_or(0, |progress| progress.unheard.len() as u64)
    }),
    ("process_resident_memory_bytes", "Resident memory", |it| it.process.rss_bytes),
];

const REPLICA_GAUGES: [Metric<CopyStatus>; 12] = [
    ("tessel_copy_leads", "Whether this replica leads its host", |it| it.leader.is_some().into()),
    ("tessel_copy_takes_part", "Whether it counts towards a majority", |it| {
        matches!(it.replica.role, Role::Leader | Role::Follower).into()
    }),
    ("tessel_copy_divergent", "Replicas of its host whose states were found to differ", |it| {
        it.replica.divergent.len() as u64
    }),
    ("tessel_copy_checks_passed", "Consistency checks that it has passed since it started", |it| {
        it.replica.checks_passed
    }),
    ("tessel_copy_term", "Its Raft term, which rises with each election", |it| it.replica.term.0),
    ("tessel_copy_applied_index", "The last entry it applied", |it| it.replica.applied_index),
    ("tessel_copy_stalled", "Whether its log has stopped", |it| it.replica.stalled.into()),
    ("tessel_copy_live_variables", "Variables in memory; an array is one", |it| it.variables),
    ("tessel_copy_dormant_variables", "Variables kept only on disk", |it| it.dormant),
    ("tessel_copy_undecided", "Prepared transactions that await a decision", |it| it.undecided),
    ("tessel_copy_outcomes", "Outcomes and fences remembered", |it| it.outcomes),
    ("tessel_copy_waiting", "Requests in wait queues", |it| {
        it.leader.as_ref().map_or(0, |leader| leader.waiting)
    }),
];

const HEADROOM_GAUGES: [Metric<Headroom>; 2] = [
    ("tessel_spare_bytes", "What may be used before growth is refused", |it| it.spare_bytes()),
    ("tessel_reserve_bytes", "What the node keeps for its own work", |it| it.reserve_bytes),
];

const FEED_GAUGES: [Metric<Backlog>; 3] = [
    ("tessel_feed_kept_bytes", "The changes that a host keeps for a consumer", |it| it.lag.bytes),
    ("tessel_feed_limit_bytes", "The most that it would keep", |it| it.consumer.terms.keep_bytes),
    ("tessel_feed_lost", "Whether the consumer must start again", |it| {
        it.consumer.lapse.is_some().into()
    }),
];

/// All that one scrape reports.
#[derive(Debug)]
pub struct Report {
    pub status: NodeStatus,
    pub calls: Option<Box<Summary>>,
    pub wanted: Vec<(HostId, usize)>,
    pub packets: Vec<(String, u64)>,
    pub queues: Vec<Queue>,
    pub jobs: Vec<(String, Counts)>,
    pub backlogs: Vec<Backlog>,
    pub disk: Option<Disk>,
    pub expiries: Vec<(&'static str, u64)>,
}

impl Report {
    pub fn into_text(self) -> String {
        let (mut registry, mut out) = (Registry::default(), String::new());
        registry.register_collector(Box::new(self));
        text::encode(&mut out, &registry).expect("a string takes every write");
        out
    }

    fn encode_load(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        let Some(load) = &self.status.load else { return Ok(()) };
        let help = "The share of a core that the event loop has lately used";
        out.encode_descriptor("tessel_busy_ratio", help, None, MetricType::Gauge)?
            .encode_gauge(&load.busy)?;
        let sizes = load.hosts.iter().map(|it| ([("host", it.host.0)], it.bytes));
        family(out, "tessel_copy_bytes", "About how large its variables are in memory", sizes)?;
        let help = "Transactions that it has committed in its term as leader";
        let mut commits =
            out.encode_descriptor("tessel_copy_commits", help, None, MetricType::Counter)?;
        for it in &load.hosts {
            commits
                .encode_family(&[("host", it.host.0)])?
                .encode_counter::<NoLabelSet, _, u64>(&it.commits, None)?;
        }
        let help = "About what share of a core it takes to lead its host";
        let mut busy =
            out.encode_descriptor("tessel_copy_busy_ratio", help, None, MetricType::Gauge)?;
        load.hosts
            .iter()
            .try_for_each(|it| busy.encode_family(&[("host", it.host.0)])?.encode_gauge(&it.busy))
    }

    fn encode_packets(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        let help = "Packets that this node has sent to other nodes, by what each was for";
        let mut packets =
            out.encode_descriptor("tessel_packets", help, None, MetricType::Counter)?;
        self.packets.iter().try_for_each(|(kind, count)| {
            packets
                .encode_family(&[("kind", escaped(kind))])?
                .encode_counter::<NoLabelSet, _, u64>(count, None)
        })
    }

    fn encode_feed(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        let labels =
            |it: &Backlog| [("consumer", escaped(&it.name)), ("host", it.host.to_string())];
        for (name, help, value) in FEED_GAUGES {
            family(out, name, help, self.backlogs.iter().map(|it| (labels(it), value(it))))?;
        }
        let help = "The age of the oldest change that a host keeps for a consumer";
        let mut lags =
            out.encode_descriptor("tessel_feed_lag_seconds", help, None, MetricType::Gauge)?;
        (self.backlogs.iter()).try_for_each(|it| {
            lags.encode_family(&labels(it))?.encode_gauge(&(it.lag.age_us as f64 / 1e6))
        })
    }

    fn encode_surroundings(&self, out: &mut DescriptorEncoder) -> fmt::Result {
        let build = [("version", env!("CARGO_PKG_VERSION")), ("commit", tessel_cli::COMMIT)];
        family(out, "tessel_build_info", "The release that this node runs", [(build, 1)])?;
        let queues = self.queues.iter().map(|Queue { path, kind, depth, .. }| {
            ([("queue", escaped(path)), ("kind", kind.to_string())], *depth)
        });
        family(out, "tessel_queue_depth", "Items in a bag or queue that a name leads to", queues)?;
        let jobs = self.jobs.iter().flat_map(|(path, it)| {
            let labels = |state: State| [("queue", escaped(path)), ("state", state.word().into())];
            State::LISTED.map(labels).into_iter().zip([it.ready, it.delayed, it.leased, it.dead])
        });
        family(
            out,
            "tessel_jobs",
            "The jobs in each state, in a work queue that a name leads to",
            jobs,
        )?;
        let ages =
            self.jobs.iter().map(|(path, it)| ([("queue", escaped(path))], it.oldest().as_secs()));
        family(
            out,
            "tessel_oldest_job_seconds",
            "For how long its oldest ready job has waited",
            ages,
        )?;
        let expiries = self.expiries.iter().map(|&(which, at)| ([("certificate", which)], at));
        let name = "tessel_certificate_expiry_timestamp_seconds";
        family(out, name, "When the certificate that this node has read expires", expiries)?;
        let Some(disk) = &self.disk else { return Ok(()) };
        gauge(out, "tessel_disk_used_bytes", "What the data folder takes up", disk.used_bytes)?;
        gauge(out, "tessel_disk_free_bytes", "What is left on its file system", disk.free_bytes)?;
        gauge(out, "tessel_disk_size_bytes", "The size of its file system", disk.size_bytes)
    }
}

impl Collector for Report {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        let status = &self.status;
        for (name, help, value) in COUNTERS {
            count(&mut out, name, help, value(status) as f64)?;
        }
        let cpu = status.process.cpu_us as f64 / 1e6;
        count(&mut out, "process_cpu_seconds", "User and system time", cpu)?;
        let (finished, failed) =
            status.reclaiming.as_ref().map_or((0, 0), |it| (it.finished, it.failed));
        count(&mut out, "tessel_collections_finished", "Garbage collections", finished as f64)?;
        count(
            &mut out,
            "tessel_collections_failed",
            "Collections that lost a host",
            failed as f64,
        )?;
        for (name, help, value) in GAUGES {
            gauge(&mut out, name, help, value(status))?;
        }
        for (name, help, value) in REPLICA_GAUGES {
            let replicas = status.copies.iter().map(|it| ([("host", it.host.0)], value(it)));
            family(&mut out, name, help, replicas)?;
        }
        let wanted = self.wanted.iter().map(|&(host, count)| ([("host", host.0)], count as u64));
        family(&mut out, "tessel_copy_wanted", "How many replicas its host should have", wanted)?;
        for (name, help, value) in HEADROOM_GAUGES {
            let series = |it: &Headroom| ([("resource", it.resource.to_string())], value(it));
            family(&mut out, name, help, status.headroom.iter().map(series))?;
        }
        let oldest = status.activity.oldest.first().map_or(0.0, |it| it.age_us as f64 / 1e6);
        let help = "The age of the oldest transaction that is committing or holds locks";
        out.encode_descriptor("tessel_oldest_transaction_seconds", help, None, MetricType::Gauge)?
            .encode_gauge(&oldest)?;
        let help = "From a commit's arrival at this node to its success";
        histogram(&mut out, "tessel_commit_seconds", help, &status.activity.latency)?;
        let help = "The time to write and flush one batch of the log";
        histogram(&mut out, "tessel_flush_seconds", help, &status.flushes)?;
        self.calls.iter().try_for_each(|it| super::call_metrics::encode(it, &mut out))?;
        self.encode_load(&mut out)?;
        self.encode_packets(&mut out)?;
        self.encode_feed(&mut out)?;
        self.encode_surroundings(&mut out)
    }
}

fn gauge(out: &mut DescriptorEncoder, name: &str, help: &str, value: u64) -> fmt::Result {
    out.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&(value as i64))
}

fn family(
    out: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    series: impl IntoIterator<Item = (impl EncodeLabelSet, u64)>,
) -> fmt::Result {
    let mut family = out.encode_descriptor(name, help, None, MetricType::Gauge)?;
    let mut encode = |(labels, value)| family.encode_family(&labels)?.encode_gauge(&(value as i64));
    series.into_iter().try_for_each(&mut encode)
}

/// The encoder writes a label's value as it is given. A path has no line breaks.
pub fn escaped(label: &str) -> String {
    label.replace('\\', "\\\\").replace('"', "\\\"")
}

fn count(out: &mut DescriptorEncoder, name: &str, help: &str, value: f64) -> fmt::Result {
    out.encode_descriptor(name, help, None, MetricType::Counter)?
        .encode_counter::<NoLabelSet, _, f64>(&value, None)
}

fn histogram(
    out: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    times: &Histogram,
) -> fmt::Result {
    encode_times(&mut out.encode_descriptor(name, help, None, MetricType::Histogram)?, times)
}

pub fn encode_times(out: &mut MetricEncoder, times: &Histogram) -> fmt::Result {
    let Histogram { counts, sum_us } = times;
    let bounds = (0..Histogram::BOUNDS).map(|bucket| Histogram::bound_us(bucket) as f64 / 1e6);
    let padded = counts.iter().copied().chain(std::iter::repeat(0));
    let buckets: Vec<_> = bounds.chain([f64::MAX]).zip(padded).collect();
    out.encode_histogram::<NoLabelSet>(*sum_us as f64 / 1e6, counts.iter().sum(), &buckets, None)
}
