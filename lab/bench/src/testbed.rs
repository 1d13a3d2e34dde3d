//! The cluster that a run drives, and the machine that it is driven from.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tessel::{ClusterMap, HostId, NodeId, Tessel};
use tessel_launch::{Cluster, Plan, Survey};
use tessel_torture::proxy::{Network, Proxy};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::clock::{Micros, in_ms, now};
use crate::layout::Layout;
use crate::options::Common;
use crate::report::{Event, Observer, Report};

const SETTLING: Duration = Duration::from_secs(120);
const SURVEYING: Duration = Duration::from_secs(10);
const SURVEY_PAUSE: Duration = Duration::from_millis(200);
const SEATING: Duration = Duration::from_secs(20);
const PROBES: usize = 51;

/// A node that workers attach to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Endpoint {
    pub node: NodeId,
    pub address: String,
}

impl Endpoint {
    /// A node gives its workers other addresses to fall back on. If it stalls while hundreds of
    /// processes start, some of them connect elsewhere. Those connect again, so that workers are
    /// placed as planned.
    pub async fn connect(&self) -> Result<Tessel> {
        let give_up = Instant::now() + SEATING;
        loop {
            let tessel = Tessel::connect(self.address.as_str()).await?;
            if tessel.node() == self.node {
                return Ok(tessel);
            }
            ensure!(Instant::now() < give_up, "node {} did not take its worker", self.node);
            tessel.close().await;
        }
    }
}

/// A host that holds some of the run's data.
#[derive(Clone, Debug)]
pub struct Host {
    pub id: HostId,
    pub home: Endpoint,
    pub replicas: usize,
}

pub struct Testbed {
    pub tessel: Tessel,
    /// Scenarios send the most load to the first host. That is the last node's host, so that
    /// killing the busiest node on a fleet spares the controller's machine.
    pub hosts: Vec<Host>,
    pub seed: u64,
    pub layout: Option<Layout>,
    cores: usize,
    flush: Micros,
    round_trip: Micros,
    local: Option<Local>,
}

/// The nodes are dropped, and so killed, before their folder is deleted.
struct Local {
    cluster: Cluster,
    folder: TempDir,
    zones: Option<usize>,
}

impl Testbed {
    /// Starts a local cluster, unless there is an `--address`.
    pub async fn open(common: &Common, observer: Observer<'_>) -> Result<Self> {
        Self::open_behind(None, None, common, observer).await
    }

    /// Like `open`, but also pins many worker processes and their nodes to cores.
    pub async fn open_laid_out(common: &Common, observer: Observer<'_>) -> Result<Self> {
        Self::open_behind(None, Layout::choose(common)?, common, observer).await
    }

    /// Like `open`, but the nodes of a local cluster talk through proxies that can inject faults.
    pub async fn open_with_proxies(
        common: &Common,
        observer: Observer<'_>,
    ) -> Result<(Self, Option<Network>)> {
        let network = common.address.is_empty().then(Network::default);
        Ok((Self::open_behind(network.clone(), None, common, observer).await?, network))
    }

    async fn open_behind(
        network: Option<Network>,
        layout: Option<Layout>,
        common: &Common,
        observer: Observer<'_>,
    ) -> Result<Self> {
        // The seed has 32 bits, so that every JSON reader preserves it.
        let seed = common.seed.unwrap_or_else(|| rand::random::<u32>().into());
        observer(Event::Stage(format!("seed {seed}")));
        let dir = common.parent_dir();
        let flush = flush_time(&dir).with_context(|| format!("writing in {}", dir.display()))?;

        let cores = std::thread::available_parallelism()?.get();
        layout.iter().try_for_each(Layout::make_way)?;
        let mut local = None;
        let mut addresses = common.address.clone();
        if addresses.is_empty() {
            observer(Event::Stage(format!("starting {} nodes", common.nodes())));
            let (common, layout) = (common.clone(), layout.clone());
            let started = spawn_blocking(move || Local::start(&common, network, layout)).await??;
            if let Some(page) = started.cluster.node(0).page() {
                observer(Event::Stage(format!("watch it live at {page}")));
            }
            addresses = local.insert(started).cluster.addresses();
        } else {
            wait_until_settled(&addresses).await?;
        }
        let tessel = Tessel::connect(addresses).await?;
        let hosts = hosts_of(&*tessel.map().await?);
        let round_trip = round_trip(&tessel).await?;
        Ok(Self { tessel, hosts, seed, layout, cores, flush, round_trip, local })
    }

    /// Whether the run started the cluster, and so can kill its nodes.
    pub fn is_local(&self) -> bool {
        self.local.is_some()
    }

    /// The address of each host's home.
    pub fn addresses(&self) -> Vec<String> {
        self.hosts.iter().map(|host| host.home.address.clone()).collect()
    }

    /// The total size of a local cluster's files.
    pub fn disk_bytes(&self) -> Option<u64> {
        self.local.as_ref().map(|local| size_of_folder(local.folder.path()))
    }

    /// Kills the home of the first host, as `kill -9` does, and the rest of its zone.
    pub fn kill_busiest(&mut self) -> Result<NodeId> {
        let busiest = self.hosts[0].home.node;
        let Local { cluster, zones, .. } = self.local()?;
        let zone = |node: NodeId| node.0 as usize % zones.unwrap_or(usize::MAX);
        cluster.kill_where(|node| zone(node) == zone(busiest));
        Ok(busiest)
    }

    pub fn restart_busiest(&mut self) -> Result<NodeId> {
        self.local()?.cluster.start_stopped()?;
        Ok(self.hosts[0].home.node)
    }

    /// Kills every node at once, and starts them again. The task that it returns finds when every host
    /// is served again.
    pub fn restart_all(&mut self) -> Result<AbortOnDropHandle<Range<Micros>>> {
        let (began, cluster) = (now(), &mut self.local()?.cluster);
        cluster.kill_all();
        cluster.start_stopped()?;
        let address = [cluster.node(0).address().to_owned()];
        Ok(AbortOnDropHandle::new(tokio::spawn(async move {
            while !survey(&address).await.is_ok_and(|survey| survey.is_served()) {
                sleep(SURVEY_PAUSE).await;
            }
            began..now()
        })))
    }

    /// Kills the `nth` node, as `kill -9` does, and starts it again.
    pub fn kill_and_restart(&mut self, nth: usize) -> Result<()> {
        let node = self.local()?.cluster.node_mut(nth);
        node.kill();
        Ok(node.restart()?)
    }

    /// Starts a node that joins the cluster, and does not wait for it.
    pub fn add_node(&mut self) -> Result<()> {
        let local = self.local.as_mut().context("a run can only grow a cluster that it started")?;
        Ok(local.cluster.start_joiner(&[]).map(drop)?)
    }

    fn local(&mut self) -> Result<&mut Local> {
        self.local.as_mut().context("a run can only kill a node that it started")
    }

    /// Text from which a worker can import `handle` as it starts.
    pub async fn export(&self, handle: &impl tessel::Handle) -> Result<String> {
        Ok(self.tessel.export(handle, Duration::from_secs(600)).await?)
    }

    /// Everything that `collection` holds, from one snapshot.
    pub async fn scan<C: tessel::Collection>(&self, collection: &C) -> Result<Vec<C::Item>> {
        let read = async |snapshot: &tessel::Tx| {
            let (mut scan, mut items) = (snapshot.scan(collection), Vec::new());
            while let Some(page) = scan.next_page().await? {
                items.extend(page);
            }
            Ok(items)
        };
        Ok(self.tessel.snapshot_for(Duration::from_secs(600), read).await?)
    }

    /// Starts a report with what was run, and where.
    pub fn describe(&self, scenario: &str, common: &Common) -> Result<Report> {
        let mut report = Report::default();
        report.set("scenario", scenario);
        report.set("seed", self.seed);
        report.set("nodes", BTreeSet::from_iter(self.hosts.iter().map(|it| it.home.node)).len());
        report.set("hosts", self.hosts.len());
        report.set("copies", self.hosts[0].replicas);
        report.set("workers", common.workers);
        report.set("workers_per_process", common.workers_per_process);
        report.set("seconds", common.seconds);
        report.set("rate", common.rate);
        report.set("machines", common.machines);
        report.set("cores", self.cores);
        report.set("pinned", self.layout.is_some());
        report.set("flush_ms", in_ms(self.flush));
        report.set("round_trip_ms", in_ms(self.round_trip));
        Ok(report)
    }
}

impl Local {
    fn start(common: &Common, network: Option<Network>, layout: Option<Layout>) -> Result<Self> {
        // The claim on each node's port takes a socket.
        crate::pool::raise_file_limit()?;
        let folder =
            tempfile::Builder::new().prefix("tessel-bench-").tempdir_in(common.parent_dir())?;
        let mut plan = Plan::new(tessel_launch::server_program()?, folder.path(), common.nodes());
        plan.cpus = common.node_cores.clone().unwrap_or_default().0;
        plan.one_cpu_each = common.one_core_each;
        plan.hosts = common.hosts;
        plan.first_port = common.port;
        plan.pages = common.page;
        let runtime = Handle::current();
        let listen = |_| runtime.block_on(TcpListener::bind("127.0.0.1:0"));
        let proxies = network.iter().flat_map(|_| 0..common.nodes()).map(listen);
        let proxies = proxies.collect::<Result<Vec<_>, _>>()?;
        for proxy in &proxies {
            plan.advertise.push(proxy.local_addr()?.to_string());
        }
        let mut cluster = plan.lay_out()?;
        for ((node, listener), target) in proxies.into_iter().enumerate().zip(cluster.addresses()) {
            let proxy = Proxy { listener, node, target, worker: None };
            runtime.spawn(network.clone().unwrap_or_default().serve(proxy));
        }
        for (node, core) in layout.iter().flat_map(|layout| &layout.loops).enumerate() {
            cluster.node_mut(node).add_flags(&["--core", &core.to_string()]);
        }
        for (node, zones) in (0..common.nodes()).filter_map(|node| Some((node, common.zones?))) {
            let (machine, zone) = (format!("machine-{node}"), format!("zone-{}", node % zones));
            cluster.node_mut(node).add_flags(&["--machine", &machine, "--zone", &zone]);
        }
        cluster.start()?;
        cluster.wait_until_settled(SETTLING)?;
        Ok(Self { cluster, folder, zones: common.zones })
    }
}

/// Asks every node of a running cluster for its status.
pub async fn survey(addresses: &[String]) -> Result<Survey> {
    let addresses = addresses.to_vec();
    Ok(spawn_blocking(move || Survey::take(&addresses, SURVEYING)).await??)
}

/// A cluster that has only just started may still be electing its leaders.
async fn wait_until_settled(addresses: &[String]) -> Result<()> {
    let began = Instant::now();
    while !survey(addresses).await?.is_settled() {
        ensure!(began.elapsed() < SETTLING, "the cluster is not well; `tessel status` says why");
        sleep(SURVEY_PAUSE).await;
    }
    Ok(())
}

/// The hosts of the permanent nodes, from the last node's to the first's.
pub fn hosts_of(map: &ClusterMap) -> Vec<Host> {
    let host = |(&id, nodes): (&HostId, &Vec<NodeId>)| {
        let node = *nodes.first()?;
        let member = map.members.get(&node).filter(|member| member.permanent)?;
        let home = Endpoint { node, address: member.address.clone() };
        (id != HostId::DIRECTORY).then_some(Host { id, home, replicas: nodes.len() })
    };
    let mut hosts: Vec<_> = map.hosts.iter().filter_map(host).collect();
    hosts.sort_by_key(|host| Reverse(host.id));
    hosts
}

/// Files are created and deleted during the scan. A deleted file counts as empty.
fn size_of_folder(folder: &Path) -> u64 {
    let size = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(file) if file.is_dir() => size_of_folder(&entry.path()),
        file => file.map_or(0, |file| file.len()),
    };
    folder.read_dir().into_iter().flatten().flatten().map(size).sum()
}

/// The median time to overwrite a page of a file in `dir` and flush it.
fn flush_time(dir: &Path) -> Result<Micros> {
    std::fs::create_dir_all(dir)?;
    let file = tempfile::tempfile_in(dir)?;
    let flush = |round| {
        let began = now();
        file.write_all_at(&[round as u8; 4096], 0)?;
        file.sync_data()?;
        Ok(now() - began)
    };
    Ok(median((0..PROBES).map(flush).collect::<Result<_>>()?))
}

/// The median time for an idle node to answer a worker.
async fn round_trip(tessel: &Tessel) -> Result<Micros> {
    let mut trips = Vec::new();
    for _ in 0..PROBES {
        let began = now();
        tessel.status().await?;
        trips.push(now() - began);
    }
    Ok(median(trips))
}

pub fn median(mut times: Vec<Micros>) -> Micros {
    times.sort_unstable();
    times.get(times.len() / 2).copied().unwrap_or_default()
}
