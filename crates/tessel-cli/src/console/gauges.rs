//! The metrics that a scrape reports besides the node's status. They are gathered on the HTTP
//! thread, so they cost the event loop little or nothing.

use std::ops::ControlFlow;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{cmp::Reverse, fs};

use tessel::Kind;
use tessel_launch::Probe;
use tessel_wire::calls::Summary;
use tessel_wire::inspect::Outline;
use tessel_wire::jobs::Counts;
use tessel_wire::status::NodeStatus;
use tessel_wire::worker::{Request, Response};
use tessel_wire::{Answer, HostId, Priority, Query, Timestamp, VarId, feed};
use x509_cert::Certificate;
use x509_cert::der::Decode;

use crate::inspector::{self, Inspector};

/// How many bags and queues a node reports, since each is a series that Prometheus must keep.
const MAX_QUEUES: usize = 1000;

#[derive(Debug)]
pub struct Disk {
    /// What the data folder takes up.
    pub used_bytes: u64,
    /// What is left on its file system, and that file system's size.
    pub free_bytes: u64,
    pub size_bytes: u64,
}

impl Disk {
    pub fn of(folder: &Path) -> Option<Self> {
        let system = rustix::fs::statvfs(folder).ok()?;
        Some(Self {
            used_bytes: space_taken(folder),
            free_bytes: system.f_bavail * system.f_frsize,
            size_bytes: system.f_blocks * system.f_frsize,
        })
    }
}

/// Files come and go meanwhile, so one that cannot be examined counts for nothing.
fn space_taken(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(inner) if inner.is_dir() => space_taken(&entry.path()),
        Ok(file) => file.blocks() * 512,
        Err(_) => 0,
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}

/// When the certificates that this process has read expire, in seconds since 1970: the first of its
/// own chain to do so, and the last of the authorities that it trusts.
pub fn expiries() -> Vec<(&'static str, u64)> {
    fn expiry(der: &impl AsRef<[u8]>) -> Option<u64> {
        let certificate = Certificate::from_der(der.as_ref()).ok()?;
        Some(certificate.tbs_certificate().validity().not_after.to_unix_duration().as_secs())
    }
    let Ok(Some(identity)) = tessel_tls::identity() else { return Vec::new() };
    let own = identity.chain().iter().filter_map(expiry).min();
    let authority = identity.authorities().iter().filter_map(expiry).max();
    [("node", own), ("authority", authority)]
        .into_iter()
        .filter_map(|(which, at)| Some((which, at?)))
        .collect()
}

#[derive(Debug)]
pub struct Queue {
    pub path: String,
    pub kind: Kind,
    pub depth: u64,
    /// Its variable, which for a work queue is the bag.
    pub var: VarId,
}

/// The deepest bags and queues that can be reached from the names that `hosts` keep.
pub fn queues(probe: Probe, hosts: impl Iterator<Item = HostId>) -> Vec<Queue> {
    let Some(mut inspector) = Inspector::open(probe) else { return Vec::new() };
    let mut found = Vec::new();
    inspector.search(hosts, |reached| {
        if matches!(reached.id.kind(), Kind::Bag | Kind::BoundedBag | Kind::Queue) {
            found.push(reached.clone());
        }
        ControlFlow::Continue(())
    });
    // The search may have used up its time.
    let Some(mut inspector) = Inspector::open(probe) else { return Vec::new() };
    let asks: Vec<_> =
        found.iter().map(|it| (it.id.variable().head(), inspector::OUTLINE)).collect();
    let mut queues = Vec::new();
    for (reached, inspection) in found.into_iter().zip(inspector.inspect(&asks)) {
        if let Some(Outline::Bag { len, .. } | Outline::Queue { len, .. }) =
            inspection.map(|it| it.outline)
        {
            // A work queue's length leaves out the jobs that wait for room in their groups.
            let (kind, var) = (reached.kind, reached.id.variable());
            let depth = match kind {
                Kind::WorkQueue => inspector.count_jobs(var).map(|counts| counts.ready),
                _ => Some(len),
            };
            queues.extend(depth.map(|depth| Queue {
                path: reached.path.to_string(),
                kind,
                depth,
                var,
            }));
        }
    }
    queues.sort_by_key(|queue| Reverse(queue.depth));
    queues.truncate(MAX_QUEUES);
    queues
}

/// The path and the counts of each work queue among `queues`.
pub fn jobs(probe: Probe, queues: &[Queue]) -> Vec<(String, Counts)> {
    let mut work_queues = queues.iter().filter(|queue| queue.kind == Kind::WorkQueue).peekable();
    let Some(mut inspector) = work_queues.peek().and_then(|_| Inspector::open(probe)) else {
        return Vec::new();
    };
    work_queues.filter_map(|it| Some((it.path.clone(), inspector.count_jobs(it.var)?))).collect()
}

/// A row of the live page's table of work queues.
pub fn jobs_to_json((path, it): &(String, Counts)) -> serde_json::Value {
    serde_json::json!({
        "variable": path,
        "ready": it.ready,
        "delayed": it.delayed,
        "leased": it.leased,
        "dead": it.dead,
        "oldest_ms": it.oldest().as_millis(),
    })
}

/// What one host keeps for one consumer of the feed.
#[derive(Debug)]
pub struct Backlog {
    pub name: String,
    pub host: HostId,
    pub consumer: feed::Consumer,
    pub lag: feed::Lag,
}

/// The consumers of the hosts that this node leads. No other host is asked, so an outage elsewhere hides none.
pub fn backlogs(probe: Probe, status: &NodeStatus) -> Vec<Backlog> {
    let (Ok(mut line), mut backlogs) = (probe.open(), Vec::new()) else { return Vec::new() };
    let mut ask = |host, stamps| {
        let request = feed::Request { at: Timestamp::NEVER, want: feed::Want::Status(stamps) };
        let queries = vec![(host, Query::Feed(request.into()))];
        let query = Request::Query { priority: Priority::default(), attempt: 1, queries };
        let Response::Answers(mut answers) = line.ask(query).ok()? else { return None };
        let Answer::Feed(reply) = answers.pop()? else { return None };
        if let feed::Found::Status(status) = reply.found { Some(status) } else { None }
    };
    for host in status.copies.iter().filter(|it| it.leader.is_some()).map(|it| it.host) {
        let Some(feed::Status { consumers, .. }) = ask(host, Vec::new()) else { break };
        if consumers.is_empty() {
            continue;
        }
        let Some(behind) = ask(host, consumers.iter().map(|it| it.1.done).collect()) else { break };
        let all = consumers.into_iter().zip(behind.lags);
        backlogs.extend(all.map(|((name, consumer), lag)| Backlog { name, host, consumer, lag }));
    }
    backlogs
}

/// How many replicas each host that has one here should have, if the cluster has enough nodes.
pub fn wanted_replicas(probe: Probe, status: &NodeStatus) -> Vec<(HostId, usize)> {
    let Ok(Response::Map(map)) = probe.open().and_then(|mut line| line.ask(Request::Map)) else {
        return Vec::new();
    };
    status.copies.iter().map(|it| (it.host, map.wanted_count(it.host))).collect()
}

/// How many packets of each kind the node has sent to other nodes.
pub fn packets(probe: Probe) -> Vec<(String, u64)> {
    match probe.open().and_then(|mut line| line.ask(Request::Packets)) {
        Ok(Response::Packets(counts)) => counts,
        _ => Vec::new(),
    }
}

/// How the calls of this node's workers have gone.
pub fn calls(probe: Probe) -> Option<Box<Summary>> {
    let response = probe.open().and_then(|mut line| line.ask(Request::Calls));
    if let Ok(Response::Calls(summary)) = response { Some(summary) } else { None }
}
