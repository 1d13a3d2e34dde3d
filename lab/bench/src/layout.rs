//! Who runs on which core, when a crowd of worker processes shares a large machine with its nodes.
//!
//! Left to itself the kernel has workers queue on some cores, often behind a node's event loop,
//! while others are idle. So each loop gets a core to itself, and each worker stays on one of the rest.

use std::{fs, thread};

use anyhow::Result;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::options::{Common, Cores};

/// With more worker processes than this for each core, being nice no longer leaves a node its core.
const CROWD: usize = 16;
/// With fewer cores than this for each node, or on a small machine, the nodes cannot be given all
/// that they want: a worker could wait seconds for a core.
const FAIR_CORES: usize = 4;

pub fn is_crowded(processes: usize, nodes: usize) -> Result<bool> {
    let cores = thread::available_parallelism()?.get();
    Ok(processes > CROWD * cores && cores >= FAIR_CORES * nodes.max(2))
}

#[derive(Clone, Debug)]
pub struct Layout {
    /// One for each node.
    pub loops: Vec<usize>,
    /// For the workers, the nodes' other threads and the controller.
    pub rest: Cores,
}

impl Layout {
    /// None unless it is asked for, or if there is no crowd, or other flags say where things run.
    pub fn choose(common: &Common) -> Result<Option<Self>> {
        let processes = (common.workers as usize).div_ceil(common.workers_per_process);
        let is_told = common.node_cores.is_some() || common.worker_cores.is_some();
        let is_wanted = common.pinned && !is_told && common.address.is_empty();
        if !is_wanted || !is_crowded(processes, common.nodes)? {
            return Ok(None);
        }
        let ours = sched_getaffinity(None)?;
        let mut loops: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| ours.is_set(core)).collect();
        let rest = Cores(loops.split_off(common.nodes));
        Ok(Some(Self { loops, rest }))
    }

    /// Moves this process off the loops' cores, and so the processes that it starts.
    pub fn make_way(&self) -> Result<()> {
        for task in fs::read_dir("/proc/self/task")? {
            let id = task?.file_name().to_string_lossy().parse()?;
            // A thread may just have ended.
            _ = self.rest.pin_process(Pid::from_raw(id));
        }
        Ok(())
    }

    /// Workers are dealt to the nodes in turn, and some nodes' have more to do. So each node's are
    /// dealt round all the cores, from where the last node's left off.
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
