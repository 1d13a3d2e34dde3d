//! The flags that every scenario takes.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Result, ensure};
use rustix::thread::CpuSet;

/// The flags that every scenario takes.
#[derive(Clone, Debug, clap::Args)]
pub struct Common {
    /// Nodes in the local cluster that the run starts [default: 3, or with --hosts one for every four cores]
    #[arg(long, conflicts_with = "address")]
    pub nodes: Option<usize>,
    /// Hosts in that cluster, which all get the same data [default: one for each node]
    #[arg(long, conflicts_with = "address")]
    pub hosts: Option<usize>,
    /// Deal that cluster's nodes into this many zones, each node as a machine of its own
    #[arg(long, conflicts_with = "address")]
    pub zones: Option<usize>,
    /// Workers, on all machines together
    #[arg(long, default_value_t = 64)]
    pub workers: u32,
    /// How long to measure for
    #[arg(long, default_value_t = 10)]
    pub seconds: u32,
    /// How long to run untimed first
    #[arg(long, default_value_t = 2, value_name = "SECONDS")]
    pub warm_up: u32,
    /// Give up the calls that are still open this long after the load [default: a minute, and
    /// another for as long as the backlog is draining]
    #[arg(long, value_name = "SECONDS")]
    pub drain_limit: Option<u32>,
    /// Calls a second from all workers together, whether or not earlier ones have ended
    /// [default: each worker goes as fast as it can]
    #[arg(long)]
    pub rate: Option<f64>,
    /// Decides every call's bins, amounts and time [default: a fresh one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Print the result as one JSON object, last
    #[arg(long)]
    pub json: bool,
    /// Have the nodes serve the live page, and print its address
    #[arg(long)]
    pub page: bool,
    /// List the slow calls and the late wakeups in this file, each as a line of JSON
    #[arg(long, value_name = "FILE")]
    pub slow_calls: Option<PathBuf>,
    /// How long a call must take to be listed there
    #[arg(long, default_value_t = 500, value_name = "MS", requires = "slow_calls")]
    pub slow_ms: u32,

    /// Put several workers in each process
    #[arg(long, default_value_t = 1, value_name = "N", help_heading = "This machine")]
    pub workers_per_process: usize,
    /// Start each worker process afresh, and do not fork them all from one
    #[arg(long, help_heading = "This machine")]
    pub unrelated: bool,
    /// Where to make the nodes' data folder, which is deleted afterwards
    /// [default: the system's temporary folder]
    #[arg(long, help_heading = "This machine")]
    pub dir: Option<PathBuf>,
    /// Have the nodes listen on this port and those after it [default: any free ones]
    #[arg(long, conflicts_with = "address", help_heading = "This machine")]
    pub port: Option<u16>,
    /// Keep the nodes on these cores, such as 0-7
    #[arg(long, value_name = "CORES", conflicts_with = "address", help_heading = "This machine")]
    pub node_cores: Option<Cores>,
    /// Give each node just one of those cores
    #[arg(long, requires = "node_cores", help_heading = "This machine")]
    pub one_core_each: bool,
    /// Keep the workers on these cores, such as 8-15,24-31
    #[arg(long, value_name = "CORES", help_heading = "This machine")]
    pub worker_cores: Option<Cores>,
    /// Pin each node and each worker to a core, if there are many workers. It raises the top rate,
    /// but lengthens the tail at lower rates
    // So it is off, and is for finding the top rate. See journal/cores.md.
    #[arg(long, help_heading = "This machine")]
    pub pinned: bool,
    /// The memory that this machine's open calls may take. Later calls are held back, and counted
    /// [default: 1024, or a quarter of the machine's if that is less]
    #[arg(long, value_name = "MIB", help_heading = "This machine")]
    pub backlog_memory: Option<u64>,

    /// Drive a running cluster. With --machines, these are the nodes for this machine's workers
    #[arg(long, value_delimiter = ',', help_heading = "A running cluster")]
    pub address: Vec<String>,
    /// How many machines this same command is started on
    #[arg(long, default_value_t = 1, requires = "address", help_heading = "A running cluster")]
    pub machines: usize,
    /// This machine's index among them, from 0. Place 0 prints the result
    #[arg(long, default_value_t = 0, help_heading = "A running cluster")]
    pub place: usize,
    /// Where place 0 listens for the others [default: port 7399 on the machine of node 1]
    #[arg(long, value_name = "HOST:PORT", help_heading = "A running cluster")]
    pub meet: Option<String>,
    /// Give place 0 no workers, so that it can check the answers on a machine that is not measured
    #[arg(long, requires = "meet", help_heading = "A running cluster")]
    pub controller_apart: bool,
    /// Time bare commits beside the load too, which costs each machine 120 flushes a second
    #[arg(long, help_heading = "A running cluster")]
    pub bare_beside: bool,
}

impl Common {
    /// How many nodes the local cluster has. Given only its hosts, it has the layout that the manual recommends.
    pub(crate) fn nodes(&self) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        self.nodes.unwrap_or_else(|| (cores / 4).min(self.hosts.unwrap_or(0)).max(3))
    }

    pub(crate) fn validate(&self) -> Result<()> {
        ensure!(self.nodes() > 0, "--nodes must be at least 1");
        ensure!(self.hosts.is_none_or(|it| it >= self.nodes()), "--hosts must be at least --nodes");
        let has_spare_zone = self.zones.is_none_or(|it| (3..=self.nodes()).contains(&it));
        ensure!(has_spare_zone, "--zones must be at least 3, and at most --nodes");
        ensure!(self.workers > 0, "--workers must be at least 1");
        ensure!(self.seconds > 0, "--seconds must be at least 1");
        ensure!(self.workers_per_process > 0, "--workers-per-process must be at least 1");
        ensure!(self.place < self.machines, "--place counts from 0, so must be below --machines");
        ensure!(!self.controller_apart || self.machines > 1, "--controller-apart needs --machines");
        ensure!(!self.bare_beside || self.machines > 1, "--bare-beside needs --machines");
        let is_sane = |rate: f64| rate.is_finite() && rate > 0.0;
        ensure!(self.rate.is_none_or(is_sane), "--rate must be a number above 0");
        Ok(())
    }

    /// The memory that the open calls of all this machine's workers may use.
    pub(crate) fn backlog_bytes(&self) -> u64 {
        let usual = || usual_backlog_bytes(crate::kernel::memory_bytes());
        self.backlog_memory.map_or_else(usual, |mib| mib << 20)
    }

    /// The folder in which data folders are made.
    pub(crate) fn parent_dir(&self) -> PathBuf {
        self.dir.clone().unwrap_or_else(std::env::temp_dir)
    }
}

/// The kernel clears each page that a growing backlog touches, on the cores that the cluster needs.
/// So a larger machine gets no larger backlog.
fn usual_backlog_bytes(memory_bytes: Option<u64>) -> u64 {
    (memory_bytes.unwrap_or(u64::MAX) / 4).min(1 << 30)
}

/// The value of `T` when no flag is given.
pub(crate) fn defaults<T: clap::Args>() -> T {
    let matches = T::augment_args(clap::Command::new("bench")).get_matches_from(["bench"]);
    T::from_arg_matches(&matches).expect("no flag is required")
}

/// A set of cores, written as for `taskset`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cores(pub Vec<usize>);

impl Cores {
    /// Confines this thread, and those it starts, to these cores.
    pub(crate) fn pin(&self) -> Result<()> {
        self.pin_process(None)
    }

    /// Confines another process to these cores. Call it before that process starts any threads.
    pub(crate) fn pin_process(&self, pid: Option<rustix::process::Pid>) -> Result<()> {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|&core| set.set(core));
        Ok(rustix::thread::sched_setaffinity(pid, &set)?)
    }
}

impl FromStr for Cores {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut cores = Vec::new();
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let (first, last): (usize, usize) = (first.parse()?, last.parse()?);
            ensure!(first <= last && last < CpuSet::MAX_CPU, "{range} is no range of cores");
            cores.extend(first..=last);
        }
        Ok(Self(cores))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_backlog_does_not_grow_with_the_machine() {
        assert_eq!(usual_backlog_bytes(Some(2 << 30)), 512 << 20);
        assert_eq!(usual_backlog_bytes(Some(128 << 30)), 1 << 30);
        assert_eq!(usual_backlog_bytes(None), 1 << 30);
    }

    #[test]
    fn cores_are_written_as_for_taskset() {
        assert_eq!("0-2,7".parse::<Cores>().unwrap(), Cores(vec![0, 1, 2, 7]));
        for wrong in ["", "3-1", "a", "0-99999"] {
            assert!(wrong.parse::<Cores>().is_err(), "{wrong}");
        }
    }
}
