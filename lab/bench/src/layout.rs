//! Assigns processes to cores, when many worker processes share a large machine with the nodes.
//!
//! By default the operating system lets workers queue on some cores, often behind a node's event
//! loop, while other cores are idle. So each event loop gets a core to itself, and each worker is
//! pinned to one of the rest.

use std::{fs, thread};

use anyhow::Result;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::options::{Common, Cores};

/// With more worker processes than this per core, lowering their priority no longer leaves a node
/// its core.
const CROWD: usize = 16;
/// With fewer cores than this per node, or on a small machine, the nodes cannot be given absolute
/// priority, because a worker could wait seconds for a core.
const FAIR_CORES: usize = 4;

pub fn is_crowded(processes: usize, nodes: usize) -> Result<bool> {
    let cores = thread::available_parallelism()?.get();
    Ok(processes > CROWD * cores && cores >= FAIR_CORES * nodes.max(2))
}

#[derive(Clone, Debug)]
pub struct Layout {
    /// The core of each node's event loop.
    pub loops: Vec<usize>,
    /// The cores for the workers, the nodes' other threads and the controller.
    pub rest: Cores,
}

impl Layout {
    /// Returns `None` if no layout was asked for, if there are few workers, or if other flags
    /// assign cores.
    pub fn choose(common: &Common) -> Result<Option<Self>> {
        let processes = (common.workers as usize).div_ceil(common.workers_per_process);
        let is_told = common.node_cores.is_some() || common.worker_cores.is_some();
        let is_wanted = common.pinned && !is_told && common.address.is_empty();
        if !is_wanted || !is_crowded(processes, common.nodes())? {
            return Ok(None);
        }
        let ours = sched_getaffinity(None)?;
        let mut loops: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| ours.is_set(core)).collect();
        let rest = Cores(loops.split_off(common.nodes()));
        Ok(Some(Self { loops, rest }))
    }

    /// Moves this process, and hence the processes that it starts, off the event loops' cores.
    pub fn make_way(&self) -> Result<()> {
        for task in fs::read_dir("/proc/self/task")? {
            let id = task?.file_name().to_string_lossy().parse()?;
            // A thread may just have ended.
            _ = self.rest.pin_process(Pid::from_raw(id));
        }
        Ok(())
    }

    /// Workers are assigned to the nodes in rotation, and some nodes' workers have more to do. So
    /// each node's workers are spread over all the cores, continuing from where the previous node's
    /// ended.
    pub fn core_of(&self, process: usize, processes: usize) -> usize {
        let nodes = self.loops.len();
        let (node, rank) = (process % nodes, process / nodes);
        self.rest.0[(node * processes.div_ceil(nodes) + rank) % self.rest.0.len()]
    }
}

#[test]
fn each_core_gets_its_share_of_the_workers_and_of_each_nodes() {
    let layout = Layout { loops: (0..8).collect(), rest: Cores((8..32).collect()) };
    for core in 8..32 {
        let here: Vec<_> = (0..2400).filter(|&it| layout.core_of(it, 2400) == core).collect();
        assert_eq!(here.len(), 100);
        assert!([12, 13].contains(&here.iter().filter(|&it| it % 8 == 0).count()));
    }
}
