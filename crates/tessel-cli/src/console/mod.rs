//! A node's HTTP side: the live page, metrics, health and readiness.
//!
//! It runs on a thread of its own, and asks nodes for their status as any operator would, so no
//! HTTP client can hold up the event loop. It keeps no history, has no timer and changes nothing.
//! With no client it does nothing.

mod access;
mod call_metrics;
mod gauges;
mod metrics;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use hyper::StatusCode;
use serde_json::json;
use tessel_launch::{Probe, Survey, Unfit};
use tessel_wire::activity::Histogram;
use tessel_wire::status::{CopyStatus, NodeStatus};
use tessel_wire::{ClusterId, NodeId};

use crate::output::listed;
use crate::status::{self, Activity, NameCache};
use crate::top::{Summaries, View};

/// How long this node has to report, before it counts as stuck.
const OWN_TIMEOUT: Duration = Duration::from_secs(2);
/// How long the other nodes have to report. The page updates no faster than this while one of them
/// is paused.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);
/// The minimum interval between surveys of the cluster, however many pages are open.
const SURVEY_EVERY: Duration = Duration::from_millis(500);
/// How often the page looks for work queues. It counts their jobs each time.
const QUEUES_EVERY: Duration = Duration::from_secs(10);

const TEXT: &str = "text/plain; charset=utf-8";
const FILES: [(&str, &str, &str); 3] = [
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/page.css", "text/css", include_str!("page/page.css")),
    ("/page.js", "text/javascript", include_str!("page/page.js")),
];

/// A status, a content type and a body.
type Answer = (StatusCode, &'static str, String);

pub struct Console {
    /// Where the node listens.
    address: String,
    folder: PathBuf,
    member: OnceLock<(ClusterId, NodeId)>,
    started: Instant,
    cache: Mutex<Cache>,
}

#[derive(Default)]
struct Cache {
    queues: Option<(Instant, Vec<gauges::Queue>)>,
    state: Option<(Instant, String)>,
    names: NameCache,
}

impl Console {
    /// Serves at `http`, for the node that listens at `address`, until the process ends.
    pub fn start(
        http: &str,
        insecure: bool,
        address: String,
        folder: PathBuf,
    ) -> Result<Arc<Self>> {
        let (member, cache) = Default::default();
        let console = Arc::new(Self { address, folder, member, started: Instant::now(), cache });
        access::open(http, insecure, console.clone())?;
        Ok(console)
    }

    /// Notes that the node has read its folder, and is a member.
    pub fn note_serving(&self, cluster: ClusterId, node: NodeId) {
        self.member.get_or_init(|| (cluster, node));
    }

    /// May block for a few seconds.
    fn answer(&self, path: &str) -> Answer {
        let ok = |()| (TEXT, "ok\n".to_owned());
        let answer = match path {
            // Report healthy while starting. Killing a node that is reading a large folder would
            // only make it start again.
            "/health" if self.member.get().is_none() => Ok((TEXT, "starting\n".to_owned())),
            "/health" => self.own_status().map(drop).map(ok),
            "/ready" => self.own_status().and_then(|status| check_ready(&status)).map(ok),
            "/metrics" => self.metrics().map(|text| (metrics::CONTENT_TYPE, text)),
            "/state" => self.state().map(|state| ("application/json", state)),
            _ => match FILES.iter().find(|(name, ..)| *name == path) {
                Some(&(_, kind, text)) => Ok((kind, text.to_owned())),
                None => return (StatusCode::NOT_FOUND, TEXT, "there is no such page\n".to_owned()),
            },
        };
        match answer {
            Ok((kind, body)) => (StatusCode::OK, kind, body),
            Err(why) => (StatusCode::SERVICE_UNAVAILABLE, TEXT, why + "\n"),
        }
    }

    fn member(&self) -> Result<(ClusterId, NodeId), String> {
        let why = "the node is reading its folder, or waiting to be made part of a cluster";
        self.member.get().copied().ok_or_else(|| why.to_owned())
    }

    fn own_status(&self) -> Result<NodeStatus, String> {
        let (cluster, node) = self.member()?;
        let probe = Probe { address: &self.address, cluster, node, timeout: OWN_TIMEOUT };
        probe.status().map_err(|why| format!("the node does not report: {why}"))
    }

    fn metrics(&self) -> Result<String, String> {
        let (status, (cluster, node)) = (self.own_status()?, self.member()?);
        let probe = Probe { address: &self.address, cluster, node, timeout: SURVEY_TIMEOUT };
        // Each name is kept by one host, so the nodes share the work.
        let led = status.copies.iter().filter(|it| it.leader.is_some()).map(|it| it.host);
        let (queues, disk) = (gauges::queues(probe, led), gauges::Disk::of(&self.folder));
        let jobs = gauges::jobs(probe, &queues);
        let (backlogs, expiries) = (gauges::backlogs(probe, &status), gauges::expiries());
        let (wanted, packets) = (gauges::wanted_replicas(probe, &status), gauges::packets(probe));
        let calls = gauges::calls(probe);
        Ok(metrics::Report {
            status,
            calls,
            wanted,
            packets,
            queues,
            jobs,
            backlogs,
            disk,
            expiries,
        }
        .into_text())
    }

    /// What `tessel status` and `tessel top` print as JSON, and the counters that the page draws its plots from.
    fn state(&self) -> Result<String, String> {
        let (cluster, node) = self.member()?;
        let mut cache = self.cache.lock().expect("surveying does not panic");
        if let Some((_, state)) = cache.state.as_ref().filter(|it| it.0.elapsed() < SURVEY_EVERY) {
            return Ok(state.clone());
        }
        let at = self.started.elapsed();
        let survey = Survey::take(std::slice::from_ref(&self.address), SURVEY_TIMEOUT)
            .map_err(|error| error.to_string())?;
        let activity = Activity::of(&survey);
        let summaries = Summaries::take(&survey, SURVEY_TIMEOUT);
        let keys =
            BTreeSet::from_iter([activity.keys(), View::keys(&summaries, &activity)].concat());
        let names =
            cache.names.covering(&survey, &Vec::from_iter(keys), &summaries, SURVEY_TIMEOUT);

        let mut state = status::to_json(&survey);
        activity.add_to(&mut state, names);
        state["top"] = json!(View::of(&survey, &summaries, &activity, names, SURVEY_TIMEOUT));
        let probe = Probe { address: &self.address, cluster, node, timeout: SURVEY_TIMEOUT };
        let served = survey.map.hosts.keys().copied().filter(|&it| survey.leader(it).is_some());
        cache.queues.take_if(|(found, _)| found.elapsed() > QUEUES_EVERY);
        let (_, queues) =
            cache.queues.get_or_insert_with(|| (Instant::now(), gauges::queues(probe, served)));
        queues.retain(|queue| survey.leader(queue.var.host).is_some());
        state["work_queues"] =
            gauges::jobs(probe, queues).iter().map(gauges::jobs_to_json).collect();
        state["seen_from"] = json!(node);
        state["at_ms"] = json!(at.as_millis());
        state["bounds_us"] = (0..Histogram::BOUNDS).map(Histogram::bound_us).collect();
        for report in survey.nodes.values().flatten() {
            state["counters"][report.node.to_string()] = json!({
                "commits": report.gateway.commits,
                "conflicts": report.gateway.conflicts,
                "latency": report.activity.latency.counts,
                "cpu_us": report.process.cpu_us,
                "rss_bytes": report.process.rss_bytes,
            });
        }
        Ok(cache.state.insert((Instant::now(), state.to_string())).1.clone())
    }
}

/// A ready node counts towards the majority of each of its hosts, so another may be restarted.
fn check_ready(status: &NodeStatus) -> Result<(), String> {
    let unfit = |hosted: &CopyStatus| Unfit::of(status.node, &hosted.replica);
    let Some(worst) = status.copies.iter().filter_map(unfit).min() else { return Ok(()) };
    let hosts = status.copies.iter().filter(|it| unfit(it) == Some(worst)).map(|it| it.host);
    let hosts = listed("host", hosts);
    Err(match worst {
        Unfit::Diverged => format!("the node's replica of {hosts} has diverged"),
        Unfit::Out | Unfit::Unled => format!("the node is not serving with {hosts}"),
        Unfit::Stalled => format!("the log has stopped committing for {hosts}"),
        Unfit::Lagging => format!("the node is catching up on {hosts}"),
    })
}

#[test]
fn a_node_with_a_stalled_or_lagging_log_is_not_ready() {
    use tessel_wire::status::ReplicaStatus;
    let is_ready = |(stalled, lagging)| {
        let replica =
            ReplicaStatus { leader: Some(NodeId(1)), stalled, lagging, ..Default::default() };
        let replicas = vec![CopyStatus { replica, ..Default::default() }];
        check_ready(&NodeStatus { copies: replicas, ..Default::default() }).is_ok()
    };
    assert_eq!([(false, false), (true, false), (false, true)].map(is_ready), [true, false, false]);
}
